//! Interest edits across relays (P2, P3, P5, P6).

use std::time::Duration;

use serde_json::json;

use crate::harness::{JsonSubscriber, Relay, spawn_synthetic_publisher, start_chain, wait_for_agreement};

const CAMERA_1: &str = "/league/match-17/cam-1/720p";
const CAMERA_2: &str = "/league/match-17/cam-2/720p";
const CAMERA_3: &str = "/league/match-17/cam-3/720p";
const OTHER_MATCH: &str = "/league/match-1/cam-1/720p";
const ALL_TRACKS: [&str; 4] = [CAMERA_1, CAMERA_2, CAMERA_3, OTHER_MATCH];

/// An interest set, and the tracks that it covers.
type Interest = (&'static [&'static str], &'static [&'static str]);
const LEAGUE: Interest = (&["/league"], &ALL_TRACKS);
const MATCH: Interest = (&["/league/match-17"], &[CAMERA_1, CAMERA_2, CAMERA_3]);
const TWO_CAMERAS: Interest = (&["/league/match-17/cam-1", "/league/match-17/cam-2"], &[CAMERA_1, CAMERA_2]);
const ONE_TRACK: Interest = (&[CAMERA_1], &[CAMERA_1]);

/// Edits the interest set of a subscriber two links away from the publisher.
fn check_edit((old_prefixes, old_tracks): Interest, (new_prefixes, new_tracks): Interest) {
    let relays = start_chain::<3>();
    let _publisher = spawn_synthetic_publisher(&[&relays[0]], &ALL_TRACKS);
    let mut subscriber = JsonSubscriber::spawn(&[&relays[2]], old_prefixes);
    subscriber.wait_for_frames(old_tracks);

    subscriber.apply_interest(new_prefixes);
    subscriber.wait_for_frames(new_tracks);

    old_tracks.iter().chain(new_tracks).for_each(|track| subscriber.history.assert_continuous(track));
    let ends = subscriber.history.list_events("track_ended");
    assert_eq!(ends.len(), old_tracks.iter().filter(|track| !new_tracks.contains(track)).count());
    assert!(ends.iter().all(|end| end["reason"] == "uncovered"), "{ends:?}");
    check_links(&relays);
}

/// Asserts agreement, and that no relay received a frame twice.
fn check_links(chain: &[Relay]) {
    chain.windows(2).for_each(|link| wait_for_agreement(&link[0], &link[1]));
    for session in chain.iter().flat_map(Relay::list_sessions) {
        assert_eq!(session.inbound.duplicate_bytes, 0, "{session:?}");
    }
}

#[test]
fn widens_without_gap_or_duplicate() {
    check_edit(ONE_TRACK, LEAGUE);
}

#[test]
fn narrows_without_gap_or_duplicate() {
    check_edit(LEAGUE, ONE_TRACK);
}

#[test]
fn splits_without_gap_or_duplicate() {
    check_edit(MATCH, TWO_CAMERAS);
}

#[test]
fn merges_without_gap_or_duplicate() {
    check_edit(TWO_CAMERAS, MATCH);
}

/// Each end of the chain publishes, and pipelines edits for the tracks of the other end.
#[test]
fn keeps_steady_tracks_while_edits_cross_in_both_directions() {
    let relays = start_chain::<3>();
    let _publishers = [(0, "/east"), (2, "/west")]
        .map(|(index, prefix)| spawn_synthetic_publisher(&[&relays[index]], &[prefix, "--count", "4"]));
    let mut subscribers = [(2, "/east"), (0, "/west")].map(|(index, prefix)| {
        let mut subscriber = JsonSubscriber::spawn(&[&relays[index]], &[prefix]);
        let steady_track = format!("{prefix}/0");
        subscriber.wait_for_frames(&[&steady_track]);
        (subscriber, steady_track, prefix)
    });

    for round in 0..100 {
        let list_sets = |steady_track: &str, prefix: &str| {
            [
                json!([steady_track]),
                json!([prefix]),
                json!([steady_track, format!("{prefix}/{}", 1 + round % 3)]),
            ]
        };
        for (subscriber, steady_track, prefix) in &mut subscribers {
            for set in list_sets(steady_track, prefix) {
                subscriber.write_record(&json!({"type": "interest", "prefixes": set}));
            }
        }
        for (subscriber, steady_track, prefix) in &mut subscribers {
            for set in list_sets(steady_track, prefix) {
                assert_eq!(subscriber.wait_for_event("edit_applied")["prefixes"], set);
            }
            subscriber.wait_for_event("frame");
        }
    }

    for (subscriber, steady_track, _) in &mut subscribers {
        subscriber.wait_for_frames(&[steady_track]);
        subscriber.history.assert_continuous(steady_track);
    }
    check_links(&relays);
}

#[test]
fn refuses_each_kind_of_invalid_edit_and_serves_other_sessions() {
    let relay = Relay::start("r0", &[]);
    let _publisher = spawn_synthetic_publisher(&[&relay], &[CAMERA_1]);
    let mut other_subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    other_subscriber.wait_for_frames(&[CAMERA_1]);
    let invalid_edits: [(&[&str], &[&str], &str); 7] = [
        (&["/cup"], &[], "unknown_prefix"),
        (&["/league/match-17/cam-1"], &[], "unknown_prefix"),
        (&["/league/match-17", "/league/match-17"], &[], "unknown_prefix"),
        (&[], &["/league/match-17"], "nested_prefix"),
        (&[], &["/league/match-17/cam-1"], "nested_prefix"),
        (&[], &["/league"], "nested_prefix"),
        (&["/league/match-17"], &["/cup", "/cup/final"], "nested_prefix"),
    ];

    for (remove, add, expected_reason) in invalid_edits {
        let mut subscriber = JsonSubscriber::spawn(&[&relay], MATCH.0);
        subscriber.write_record(&json!({"type": "raw_edit", "remove": remove, "add": add}));
        assert_eq!(subscriber.wait_for_event("session_closed")["reason"], expected_reason);
        assert_eq!(subscriber.history.list_events("edit_applied").len(), 1, "remove {remove:?}, add {add:?}");
        subscriber.process.wait_for_exit().assert_failure(1, &[expected_reason]);
    }

    other_subscriber.apply_interest(ONE_TRACK.0);
    other_subscriber.wait_for_frames(&[CAMERA_1]);
    other_subscriber.history.assert_continuous(CAMERA_1);
}

#[test]
fn reports_one_sorted_set_for_each_input_line() {
    let relay = Relay::start("r0", &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &[]);
    let steps = [
        (json!({"type": "interest", "prefixes": ["/a/b", "a-b/", "/a"]}), json!(["/a", "/a-b"])),
        (json!({"type": "interest", "prefixes": ["/a", "/a-b"]}), json!(["/a", "/a-b"])),
        (json!({"type": "raw_edit", "remove": ["/a"], "add": ["/a/b"]}), json!(["/a-b", "/a/b"])),
        (json!({"type": "raw_edit", "remove": [], "add": []}), json!(["/a-b", "/a/b"])),
        (json!({"type": "interest", "prefixes": []}), json!([])),
    ];

    steps.iter().for_each(|(record, _)| subscriber.write_record(record));

    for (_, expected_prefixes) in steps {
        assert_eq!(subscriber.wait_for_event("edit_applied")["prefixes"], expected_prefixes);
    }
}

/// P3 names the duration, so this test sleeps for it.
#[test]
fn stops_sends_on_every_link_within_two_seconds() {
    let relays = start_chain::<4>();
    let _publisher = spawn_synthetic_publisher(&[&relays[0]], &ALL_TRACKS);
    let mut subscriber = JsonSubscriber::spawn(&[&relays[3]], &["/league", "--name", "viewer"]);
    subscriber.wait_for_frames(&ALL_TRACKS);
    let list_links = || {
        let links = relays.iter().zip(["r1", "r2", "r3", "viewer"]);
        links.map(|(relay, peer)| relay.wait_for_session(peer).outbound).collect::<Vec<_>>()
    };

    subscriber.apply_interest(&[]);
    std::thread::sleep(Duration::from_secs(2));
    let links_at_deadline = list_links();
    JsonSubscriber::spawn(&[&relays[0]], &["/"]).wait_for_frames(&ALL_TRACKS);

    for (at_deadline, later) in links_at_deadline.iter().zip(list_links()) {
        assert!(at_deadline.frame_count > 0 && at_deadline.interest.is_empty(), "{at_deadline:?}");
        assert_eq!((later.frame_count, later.route_count), (at_deadline.frame_count, 0));
    }
}

#[test]
fn switches_tracks_at_a_group_boundary() {
    let [origin, edge] = crate::harness::start_chain();
    let (old, new) = ("/cam/hd", "/cam/sd");
    let mut publisher = crate::harness::JsonPublisher::spawn(&[&origin], &[]);
    [old, new].iter().for_each(|track| publisher.write_frame(track, true, b"key"));
    JsonSubscriber::spawn(&[&edge], &["/cam"]).receive_until("both tracks", |_, history| {
        [old, new].iter().all(|track| history.count_frames(track) > 0)
    });
    let mut subscriber = JsonSubscriber::spawn(&[&edge], &[old]);
    subscriber.wait_for_event("frame");

    subscriber.write_record(&json!({"type": "switch", "from": old, "to": "/cam/missing"}));
    let failure = subscriber.wait_for_event("switch_failed");
    assert_eq!((&failure["switch_id"], &failure["reason"]), (&json!(1), &json!("not_found")));

    subscriber.write_record(&json!({"type": "switch", "from": old, "to": new}));
    subscriber.request_interest(&[old, "/other"]);
    let edit = subscriber.wait_for_event("edit_applied");
    assert_eq!((&edit["edit_id"], &edit["prefixes"]), (&json!(2), &json!([old, "/other"])));
    publisher.write_frame(new, false, b"delta");
    publisher.write_frame(old, false, b"delta");
    assert_eq!(subscriber.wait_for_event("frame")["track"], old);
    // The first group may be the one that was open when the relay's request reached the publisher.
    let mut events = Vec::new();
    while events.is_empty() {
        publisher.write_frame(new, true, b"key");
        publisher.write_frame(old, false, b"delta");
        let event =
            std::iter::repeat_with(|| subscriber.receive_event()).find(|event| event["event"] != "synced");
        events.extend(event.filter(|event| event["track"] != old));
    }

    events.extend([(); 3].map(|()| subscriber.receive_event()));
    let summary = events.iter().map(|event| json!([event["event"], event["track"], event["frame"]]));
    let expected = json!([
        ["switched", null, null],
        ["track_ended", old, null],
        ["track_started", new, 0],
        ["frame", new, 0]
    ]);
    assert_eq!(serde_json::Value::from_iter(summary), expected);
    assert_eq!(events[0]["prefixes"], json!([new, "/other"]));
    assert_ne!(events[3]["group"], 0);
}
