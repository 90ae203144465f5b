//! P1 without faults.

use serde_json::json;
use trackmesh_checker::ViolationKind::*;
use trackmesh_checker::{EndReason, Event, PartialReport, Promise};

use crate::support::*;

#[test]
fn accepts_complete_history() {
    assert!(!start_history().subscriber.is_drained());
    let history = start_history().receive_remainder(5);
    assert!(history.subscriber.is_drained());
    assert_eq!(history.assert_kinds(&[]).frames_delivered, 1_000);
}

#[test]
fn rejects_duplicate_frame() {
    let report =
        start_history().receive_frames(124..125).receive_remainder(5).assert_kinds(&[DuplicateFrame]);
    assert_eq!(report.violations[&Promise::P1], 1);
    let expected = "viewer on edge at 4961 ms: /m/1/cam has frame number 124, expected 125";
    assert_eq!(report.violation_kinds[&DuplicateFrame].examples, [expected]);
}

#[test]
fn rejects_reordered_groups() {
    let history = start_history().receive_groups(6..7).receive_groups(5..6);
    history.receive_remainder(7).assert_kinds(&[DuplicateFrame, SkippedFrames]);
}

#[test]
fn rejects_wrong_payload() {
    let changes: [fn(&mut Vec<u8>); 4] =
        [|payload| payload[199] ^= 1, |payload| payload[0] = 9, |payload| payload.push(0), Vec::clear];
    for change in changes {
        start_history().receive_changed_frame(125, change).receive_remainder(5).assert_kinds(&[WrongPayload]);
    }
}

#[test]
fn rejects_gap_without_fault() {
    let report =
        start_history().wait_until(6_000).receive_gap(5, 5).receive_remainder(6).assert_kinds(&[NeedlessGap]);
    assert_eq!((report.violations[&Promise::P1], report.gap_count), (1, 1));
}

#[test]
fn rejects_missing_last_frame() {
    start_history().receive_frames(125..999).assert_kinds(&[MissingTail, SilentStall]);
}

#[test]
fn rejects_false_end() {
    for reason in [EndReason::Finished, EndReason::Superseded, EndReason::Lost] {
        start_history().end_track(reason).assert_kinds(&[MissingTail, FalseEnd]);
    }
}

#[test]
fn rejects_events_after_end() {
    start_history().receive_remainder(5).receive_groups(39..40).assert_kinds(&[EventOutOfOrder]);
    start_history()
        .receive_remainder(5)
        .start_track(0, 39)
        .receive_remainder(39)
        .assert_kinds(&[DuplicateFrame, EventOutOfOrder]);
}

#[test]
fn requires_short_track_below_path_of_other_track() {
    let events = [
        create_publish(39_000, "main", "/m/1/cam/score"),
        create_unpublish(39_000, "main", "/m/1/cam/score"),
    ];
    let create_history = || History::with_five_groups(create_checker(&events)).receive_remainder(5);
    assert!(!create_history().subscriber.is_drained());
    create_history().assert_kinds(&[MissingTrack, UnreportedTrack]);
    create_history().start_track(1, 0).receive_remainder(0).assert_kinds(&[]);
}

#[test]
fn requires_group_zero_of_track_that_was_covered_before_it_began() {
    for (group, expected) in [(0, &[][..]), (1, &[LateStart])] {
        let history =
            History::new(create_checker(&[create_publish(1_000, "main", "/new")])).edit_interest(&["/new"]);
        history.wait_until(2_000).start_track(1, group).receive_remainder(group).assert_kinds(expected);
    }
}

#[test]
fn bounds_groups_that_join_may_skip() {
    for (group, expected) in [(10, &[][..]), (11, &[]), (13, &[LateStart])] {
        let history = History::new(create_checker(&[])).wait_until(10_900).edit_interest(&["/"]);
        history
            .wait_until(group * 1_000)
            .start_track(0, group)
            .receive_remainder(group)
            .assert_kinds(expected);
    }
}

#[test]
fn requires_start_unless_coverage_is_brief() {
    for (duration_ms, expected) in [(1_900, &[][..]), (2_100, &[MissingTrack, UnreportedTrack])] {
        let history = History::new(create_checker(&[])).wait_until(3_000).edit_interest(&[TRACK]);
        history.wait_until(3_000 + duration_ms).edit_interest(&[]).assert_kinds(expected);
    }
}

#[test]
fn accepts_initial_gap_only_for_group_above_size_limit() {
    let mut publish = create_publish(0, "main", "/large");
    (publish["group_frames"], publish["frame_bytes"]) = (json!(15_000), json!(150_000));
    for (join_ms, expected) in [(10_000, &[NeedlessGap][..]), (20_000, &[])] {
        let history =
            History::new(create_checker(&[publish.clone()])).wait_until(join_ms).edit_interest(&["/large"]);
        history
            .start_track(1, 0)
            .receive_gap(0, 0)
            .wait_until(END_MS)
            .receive_remainder(1)
            .assert_kinds(expected);
    }
}

#[test]
fn rejects_refused_or_unreported_subscriber() {
    let refusal = Event::Refused { reason: "edit_rate_exceeded" };
    History::new(create_checker(&[])).receive_event(refusal).assert_kinds(&[SubscriberRefused]);
    let report = create_checker(&[]).1.build_report(PartialReport::default());
    assert_eq!(
        [SubscriberNotChecked, RelayNotChecked].map(|kind| report.violation_kinds[&kind].count),
        [1, 4]
    );
}
