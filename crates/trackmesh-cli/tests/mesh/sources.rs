//! Main and backup publishers of one path, and track priorities.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{
    JsonPublisher, JsonSubscriber, Process, Relay, spawn_synthetic_publisher, start_chain, wait_for_value,
    wait_until,
};

const TRACK: &str = "/league/match-17/cam-4/720p";
const MAIN_PRIORITY: u8 = 200;
const BACKUP_PRIORITY: u8 = 100;

/// A subscriber on the relay between the origins of a main source and of a backup, which starts later.
struct Sources {
    main: Process,
    _backup: Process,
    subscriber: JsonSubscriber,
    relays: [Relay; 3],
    main_epoch: String,
    backup_epoch: String,
}

fn spawn_source(relay: &Relay, source_priority: u8) -> Process {
    spawn_synthetic_publisher(&[relay], &[TRACK, "--source-priority", &source_priority.to_string()])
}

#[track_caller]
fn wait_for_epoch(relay: &Relay, source_priority: u8, state: &str) -> String {
    wait_for_value(&format!("the source with priority {source_priority} is {state}"), || {
        let mut tracks = relay.list_tracks().into_iter();
        tracks.find(|track| track.source_priority == source_priority && track.state == state)
    })
    .epoch
}

impl Sources {
    fn start() -> Self {
        let relays = start_chain();
        let main = spawn_source(&relays[0], MAIN_PRIORITY);
        let mut subscriber = JsonSubscriber::spawn(&[&relays[1]], &["/league"]);
        subscriber.wait_for_frames(&[TRACK]);
        let _backup = spawn_source(&relays[2], BACKUP_PRIORITY);
        let main_epoch = wait_for_epoch(&relays[1], MAIN_PRIORITY, "live");
        let backup_epoch = wait_for_epoch(&relays[1], BACKUP_PRIORITY, "held");
        Self { main, _backup, subscriber, relays, main_epoch, backup_epoch }
    }

    /// Asserts that the next change of source is from `old_epoch`, and returns the new epoch.
    #[track_caller]
    fn wait_for_switch(&mut self, old_epoch: String) -> String {
        let end = self.subscriber.wait_for_event("track_ended");
        assert_eq!([&end["epoch"], &end["reason"]], [&*old_epoch, "superseded"]);
        let start = self.subscriber.wait_for_event("track_started");
        self.subscriber.wait_for_frames(&[TRACK]);
        assert_eq!(self.subscriber.history.list_events("gap").len(), 0);
        start["epoch"].as_str().unwrap().into()
    }
}

#[test]
fn held_backup_sends_no_frame_over_a_link() {
    let mut sources = Sources::start();
    let count_backup_frames = || sources.relays[1].wait_for_session("r2").inbound.frame_count;
    let get_backup_head = || sources.relays[2].list_tracks()[0].head_seq;
    let (frame_count, head_seq) = (count_backup_frames(), get_backup_head());

    wait_until("the backup has published 100 more frames", || get_backup_head() >= head_seq + 100);

    sources.subscriber.apply_interest(&["/league"]);
    assert_eq!(count_backup_frames(), frame_count);
    sources.subscriber.history.assert_continuous(TRACK);
    assert_eq!(sources.subscriber.history.list_events("track_skipped").len(), 0);
}

#[test]
fn backup_replaces_a_crashed_main_source_until_it_restarts() {
    let mut sources = Sources::start();

    sources.main.kill();
    assert_eq!(sources.wait_for_switch(sources.main_epoch.clone()), sources.backup_epoch);
    sources.main = spawn_source(&sources.relays[0], MAIN_PRIORITY);

    let new_epoch = sources.wait_for_switch(sources.backup_epoch.clone());
    assert_eq!(new_epoch, wait_for_epoch(&sources.relays[0], MAIN_PRIORITY, "live"));
}

#[test]
fn backup_replaces_a_paused_main_source_until_it_resumes() {
    let mut sources = Sources::start();

    for should_close_session in [false, true] {
        sources.main.send_signal(Signal::SIGSTOP);
        assert_eq!(sources.wait_for_switch(sources.main_epoch.clone()), sources.backup_epoch);
        if should_close_session {
            wait_until("the silent session closes", || sources.relays[0].get_metric("client_sessions") == 0);
        }
        sources.main.send_signal(Signal::SIGCONT);

        assert_eq!(sources.wait_for_switch(sources.backup_epoch.clone()), sources.main_epoch);
        assert_eq!(wait_for_epoch(&sources.relays[1], BACKUP_PRIORITY, "held"), sources.backup_epoch);
    }
}

#[test]
fn track_priority_of_the_flag_or_the_first_frame_reaches_other_relays() {
    let [origin, edge] = start_chain();
    let _subscriber = JsonSubscriber::spawn(&[&edge], &["/"]);
    let _default_publisher = spawn_synthetic_publisher(&[&origin], &["/default"]);
    let _flag_publisher = spawn_synthetic_publisher(&[&origin], &["/flag", "--priority", "0"]);
    let mut publisher = JsonPublisher::spawn(&[&origin], &["--priority", "7"]);
    for priority in [255, 1] {
        let frame = json!({
            "type": "frame", "track": "/json/field", "group_start": true, "priority": priority, "payload": "",
        });
        publisher.process.write_stdin(format!("{frame}\n"));
    }
    publisher.write_frame("/json/flag", true, b"");

    let tracks =
        wait_for_value("four tracks", || Some(edge.list_tracks()).filter(|tracks| tracks.len() == 4));

    let priorities: Vec<_> = tracks.iter().map(|track| (&*track.path, track.priority)).collect();
    assert_eq!(priorities, [("/default", 128), ("/flag", 0), ("/json/field", 255), ("/json/flag", 7)]);
    assert!(tracks.iter().all(|track| track.source_priority == 128));
}
