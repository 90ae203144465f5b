//! Frames and track lifetimes, from `pub` across a link to `sub`.

use nix::sys::signal::Signal;
use serde_json::json;
use trackmesh_proto::limits::{MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES};

use crate::harness::{JsonPublisher, JsonSubscriber, Relay, spawn_synthetic_publisher, start_chain};

const TRACK: &str = "/league/match-17/cam-4/720p";

/// Returns two linked relays, and a subscriber of `prefix` on the second.
fn start_subscriber(prefix: &str) -> ([Relay; 2], JsonSubscriber) {
    let relays = start_chain();
    let mut subscriber = JsonSubscriber::spawn(&[&relays[1]], &[prefix]);
    subscriber.process.close_stdin();
    subscriber.wait_for_event("synced");
    (relays, subscriber)
}

#[test]
fn prints_the_documented_fields_of_a_short_track() {
    let (relays, mut subscriber) = start_subscriber("/league");
    let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);

    publisher.write_frame(TRACK, true, &[0, 1, 2]);
    publisher.process.close_stdin();

    assert_eq!(publisher.process.wait_for_exit().assert_success(), "");
    let events = [(); 3].map(|()| subscriber.receive_event());
    let epoch = events[0]["epoch"].as_str().unwrap();
    let expected_events = [
        json!({"event": "track_started", "track": TRACK, "epoch": epoch, "group": 0, "frame": 0}),
        json!({"event": "frame", "track": TRACK, "epoch": epoch, "group": 0, "frame": 0, "payload": "AAEC"}),
        json!({"event": "track_ended", "track": TRACK, "epoch": epoch, "reason": "finished"}),
    ];
    assert_eq!(events, expected_events);
}

#[test]
fn delivers_empty_fragmented_and_maximum_size_frames() {
    let (relays, mut subscriber) = start_subscriber("/league");
    let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);
    let mut rng = fastrand::Rng::with_seed(1);
    let sizes = [0, 1, 2, MAX_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES + 1, 150_000, 0, MAX_FRAME_BYTES, 0];
    let payloads = sizes.map(|size| (0..size).map(|_| rng.u8(..)).collect::<Vec<_>>());

    for (index, payload) in payloads.iter().enumerate() {
        publisher.write_frame(TRACK, index % 4 == 0, payload);
    }
    publisher.end_track(TRACK);

    subscriber.wait_for_event("track_ended");
    let frames = subscriber.history.list_frames(TRACK);
    assert_eq!(frames.len(), payloads.len());
    for (index, frame) in frames.iter().enumerate() {
        assert_eq!((frame.group, frame.index), (index / 4, index % 4));
        assert!(frame.payload == payloads[index], "payload {index} differs");
    }
}

#[test]
fn delivers_every_frame_of_an_unpaced_publisher() {
    let (relays, mut subscriber) = start_subscriber("/league");
    let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);

    for frame_number in 0..20_000 {
        publisher.write_frame(TRACK, frame_number % 5 == 0, format!("{frame_number:200}").as_bytes());
    }
    publisher.process.close_stdin();

    subscriber.wait_for_event("track_ended");
    subscriber.history.assert_continuous(TRACK);
    assert_eq!(subscriber.history.count_frames(TRACK), 20_000);
}

#[test]
fn starts_a_new_epoch_for_a_frame_after_the_end_of_its_track() {
    let (relays, mut subscriber) = start_subscriber("/league");
    let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);

    let ends = [b"first ", b"second"].map(|payload| {
        publisher.write_frame(TRACK, true, payload);
        publisher.end_track(TRACK);
        subscriber.wait_for_event("track_ended")
    });

    assert_ne!(ends[0]["epoch"], ends[1]["epoch"]);
    let frames = subscriber.history.list_frames(TRACK);
    assert_eq!(frames.iter().map(|frame| &frame.payload[..]).collect::<Vec<_>>(), [b"first ", b"second"]);
}

#[test]
fn ends_synthetic_tracks_after_their_duration() {
    let (relays, mut subscriber) = start_subscriber("/league");

    let mut publisher = spawn_synthetic_publisher(&[&relays[0]], &[TRACK, "--duration", "120ms"]);

    publisher.wait_for_exit().assert_success();
    assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "finished");
    assert_eq!(subscriber.history.count_frames(TRACK), 12);
}

#[test]
fn ends_tracks_on_sigint_and_sigterm_while_stdin_is_open() {
    let (relays, mut subscriber) = start_subscriber("/");
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);
        publisher.write_frame(signal.as_str(), true, b"frame");
        subscriber.wait_for_event("frame");

        publisher.process.send_signal(signal);

        publisher.process.wait_for_exit().assert_success();
        assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "finished");
    }
}

#[test]
fn matches_whole_segments_of_normalised_paths() {
    let (relays, mut subscriber) = start_subscriber("ligue/e\u{301}quipe-1/");
    let mut publisher = JsonPublisher::spawn(&[&relays[0]], &[]);
    let covered_tracks = ["/ligue/\u{e9}quipe-1", "/ligue/\u{e9}quipe-1/\"cam\\ <1>"];

    for track in ["/ligue", "/ligue/\u{e9}quipe-17/cam"].iter().chain(&covered_tracks) {
        publisher.write_frame(track, true, b"canonical path");
    }
    publisher.write_frame("ligue/e\u{301}quipe-1/", false, b"typed path");
    publisher.process.close_stdin();

    subscriber.receive_until("both tracks end", |_, history| history.list_events("track_ended").len() == 2);
    assert_eq!(covered_tracks.map(|track| subscriber.history.count_frames(track)), [2, 1]);
    assert_eq!(subscriber.history.list_events("track_started").len(), 2);
}
