//! Limited links excuse a loss only if no combination of live paths has room.

use serde_json::{Value, json};
use trackmesh_checker::EndReason;
use trackmesh_checker::ViolationKind::{self, *};
use trackmesh_trace::SECOND;

use crate::support::*;

/// The `mbit_s` that one track needs, with the overhead that the checker allows.
const TRACK_MBIT_S: f64 = 0.0516;
const UNLIMITED: f64 = f64::INFINITY;
const EXCUSED: &[ViolationKind] = &[];

/// Returns a history on a diamond whose `LINKS` have room for `track_counts` tracks.
fn create_history(track_counts: [f64; 4], edit_ms: u64, events: &[Value]) -> History {
    let edit = json!({"at_ms": edit_ms, "type": "interest", "subscriber": "viewer", "prefixes": ["/m/1"]});
    let link_fields =
        track_counts.map(|count| json!({"mbit_s": count.is_finite().then_some(count * TRACK_MBIT_S)}));
    let history = History::new(create_checker_with_links(link_fields, &[&[edit], events].concat()));
    history.wait_until(edit_ms).edit_interest(&["/m/1"])
}

/// Checks a history that loses groups 20 to 24 of `TRACK`.
#[track_caller]
fn assert_loss(track_counts: [f64; 4], events: &[Value], expected: &[ViolationKind]) {
    let history = create_history(track_counts, 0, events).start_track(0, 0).receive_groups(0..20);
    history
        .interrupt_track()
        .wait_until(25_000)
        .receive_gap(20, 24)
        .receive_remainder(25)
        .assert_kinds(expected);
}

fn create_second_path_fault() -> Value {
    create_relay_fault(0, "kill", "right")
}

/// Returns a further subscriber of `relay`, which takes `prefix` from the start.
fn create_viewer(relay: &str, prefix: &str) -> Vec<Value> {
    let id = format!("{relay}-viewer");
    vec![
        json!({"type": "subscriber", "id": id, "relays": [relay]}),
        json!({"at_ms": 0, "type": "interest", "subscriber": id, "prefixes": [prefix]}),
    ]
}

/// Returns `track_count` tracks with `priority`, and a second subscriber of `relay` that takes them.
fn create_competitors(relay: &str, track_count: usize, priority: u8) -> Vec<Value> {
    let mut events = create_viewer(relay, "/other");
    for index in 0..track_count {
        events.push_mut(create_publish(0, "main", &format!("/other/{index}")))["priority"] = priority.into();
    }
    events
}

#[test]
fn rejects_loss_while_any_path_has_room() {
    assert_loss([0.4, UNLIMITED, UNLIMITED, UNLIMITED], &[], &[NeedlessGap]);
    assert_loss([UNLIMITED, 0.4, 1.1, 1.1], &[], &[NeedlessGap]);
    assert_loss([0.2, UNLIMITED, UNLIMITED, 0.2], &[], EXCUSED);
}

#[test]
fn rejects_loss_while_two_paths_together_have_room() {
    let competitors = create_competitors("edge", 19, 128);
    assert_loss([UNLIMITED, 10.0, 10.0, UNLIMITED], &competitors, &[NeedlessGap]);
    assert_loss([UNLIMITED, 5.0, 5.0, UNLIMITED], &competitors, EXCUSED);
}

#[test]
fn counts_only_capacity_of_live_paths() {
    assert_loss([0.4, UNLIMITED, UNLIMITED, UNLIMITED], &[create_second_path_fault()], EXCUSED);
}

#[test]
fn counts_capacity_of_fallback_relay() {
    let viewer = json!({"type": "subscriber", "id": "viewer", "relays": ["edge", "left"]});
    assert_loss([UNLIMITED, 0.2, UNLIMITED, 0.2], &[viewer], &[NeedlessGap]);
}

#[test]
fn counts_track_once_for_all_subscribers_behind_link() {
    let viewers = RELAYS.map(|relay| create_viewer(relay, "/m"));
    assert_loss([1.05, UNLIMITED, 0.1, UNLIMITED], &viewers.concat(), &[NeedlessGap]);
}

#[test]
fn rejects_loss_of_higher_priority_that_fits() {
    for (other_priority, expected) in [(127, &[NeedlessGap][..]), (128, EXCUSED), (129, EXCUSED)] {
        assert_loss([1.0; 4], &create_competitors("edge", 9, other_priority), expected);
    }
}

#[test]
fn rejects_loss_before_backlog_reaches_retention() {
    assert_loss([0.9; 4], &[create_second_path_fault()], &[NeedlessGap]);
}

#[test]
fn accepts_early_loss_only_for_track_above_its_fair_share() {
    for (track_count, fps, expected) in [(36, 6.25, EXCUSED), (1, 225.0, &[NeedlessGap][..])] {
        let mut events = create_competitors("edge", track_count, 128);
        events[2..].iter_mut().for_each(|publish| publish["fps"] = fps.into());
        events.push(create_second_path_fault());
        assert_loss([9.2; 4], &events, expected);
    }
}

#[test]
fn requires_tail_that_is_late_behind_slow_link() {
    let events = [create_publish(10_000, "main", TRACK), create_second_path_fault()];
    for (frame_count, reason, expected) in
        [(250, EndReason::Finished, EXCUSED), (200, EndReason::Superseded, &[SkippedFrames, MissingTail])]
    {
        let history = create_history([0.7; 4], 0, &events).start_track(0, 0).receive_frames(0..frame_count);
        history
            .interrupt_track()
            .wait_until(11_000)
            .end_track(reason)
            .start_track(1, 0)
            .receive_remainder(0)
            .assert_kinds(expected);
    }
}

#[test]
fn accepts_only_frames_that_are_still_queued_when_interest_ends() {
    for (group_count, expected) in [(35, EXCUSED), (25, &[MissingTail][..])] {
        let history = create_history([0.9; 4], 0, &[create_second_path_fault()])
            .start_track(0, 0)
            .receive_groups(0..group_count);
        history
            .interrupt_track()
            .wait_until(39_000)
            .edit_interest(&[])
            .end_track(EndReason::Uncovered)
            .assert_kinds(expected);
    }
}

#[test]
fn extends_drain_timeout_by_final_backlog() {
    let get_timeout = |track_count| {
        create_history([track_count; 4], 0, &[create_second_path_fault()]).checker.get_drain_timeout()
    };
    assert_eq!([1.1, 0.9].map(get_timeout), [6 * SECOND, 11 * SECOND]);
}

#[test]
fn accepts_gap_before_join_of_track_that_lags_by_overload() {
    let earlier_viewer = create_viewer("edge", "/m");
    let history = create_history([0.2; 4], 15_000, &earlier_viewer).start_track(0, 5).interrupt_track();
    history.receive_gap(5, 14).receive_remainder(15).assert_kinds(EXCUSED);
}
