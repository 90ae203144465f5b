//! `ls` and `ls --watch` (E8).

use crate::harness::{
    JsonPublisher, JsonSubscriber, Process, Relay, run_command, spawn_synthetic_publisher, start_chain,
    wait_until,
};

fn list_tracks(relay: &Relay, prefix: Option<&str>) -> Vec<String> {
    let stdout =
        run_command(&[&["ls", "--relay", &relay.address], prefix.as_slice()].concat()).assert_success();
    stdout.lines().map(String::from).collect()
}

#[test]
fn lists_remote_tracks_in_order_without_pulling_frames() {
    let [origin, transit, edge] = start_chain();
    let tracks = ["/cup/final", "/league/match-1", "/league/match-1/cam-1", "/league/match-17/cam-1"];
    assert!(list_tracks(&edge, None).is_empty());

    let _publisher = spawn_synthetic_publisher(&[&origin], &tracks);

    wait_until("the edge lists every track", || list_tracks(&edge, None) == tracks);
    assert_eq!(list_tracks(&edge, Some("/league")), tracks[1..]);
    assert_eq!(list_tracks(&edge, Some("league/match-1/")), tracks[1..3]);
    assert!(list_tracks(&edge, Some("/league/match")).is_empty());
    assert_eq!(origin.wait_for_session(&transit.id).outbound.frame_count, 0);
}

#[test]
fn lists_all_of_a_listing_that_spans_many_batches_and_hides_ended_tracks() {
    let [origin, edge] = start_chain();
    let mut subscriber = JsonSubscriber::spawn(&[&edge], &["/league/ended"]);
    subscriber.wait_for_event("synced");
    let mut publisher = JsonPublisher::spawn(&[&origin], &[]);
    let tracks: Vec<_> = (0..20_000).map(|index| format!("/league/{index:05}")).collect();

    tracks.iter().for_each(|track| publisher.write_frame(track, true, b""));
    publisher.write_frame("/league/ended", true, b"");
    publisher.end_track("/league/ended");
    subscriber.wait_for_event("track_ended");
    wait_until("the origin has every track", || list_tracks(&origin, None).len() >= tracks.len());

    assert!(list_tracks(&edge, None) == tracks);
}

#[test]
fn watch_reports_tracks_that_start_and_end() {
    let [origin, edge] = start_chain();
    let mut publisher = JsonPublisher::spawn(&[&origin], &[]);
    publisher.write_frame("/league/first", true, b"");
    let watcher = Process::spawn(&["ls", "--watch", "--relay", &edge.address, "/league"]);
    assert_eq!(watcher.receive_line(), "+ /league/first");

    publisher.write_frame("/cup/final", true, b"");
    publisher.write_frame("/league/second", true, b"");
    assert_eq!(watcher.receive_line(), "+ /league/second");

    publisher.end_track("/league/first");
    assert_eq!(watcher.receive_line(), "- /league/first");
    publisher.process.kill();
    assert_eq!(watcher.receive_line(), "- /league/second");
}
