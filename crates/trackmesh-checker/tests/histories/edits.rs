//! P2, P5, and the parts of P3 and P6 that a subscriber sees.

use trackmesh_checker::ViolationKind::*;
use trackmesh_checker::{EndReason, Promise};
use trackmesh_trace::InvalidEdit;

use crate::support::*;

#[test]
fn accepts_continuous_track_across_widen_narrow_and_split() {
    let history = start_history()
        .edit_interest(&["/"])
        .receive_groups(5..6)
        .edit_interest(&[TRACK])
        .receive_groups(6..7);
    history.edit_interest(&["/m/2", "/m/1"]).receive_remainder(7).assert_kinds(&[]);
}

#[test]
fn rejects_discontinuity_across_edit() {
    let widen = || start_history().edit_interest(&["/m"]);
    let reports = [
        widen().receive_remainder(4).assert_kinds(&[DuplicateFrame, DiscontinuityAtEdit]),
        widen().receive_remainder(6).assert_kinds(&[SkippedFrames, DiscontinuityAtEdit]),
        widen()
            .wait_until(6_000)
            .receive_gap(5, 5)
            .receive_remainder(6)
            .assert_kinds(&[NeedlessGap, DiscontinuityAtEdit]),
        widen()
            .end_track(EndReason::Uncovered)
            .start_track(0, 4)
            .receive_remainder(4)
            .assert_kinds(&[DuplicateFrame, DiscontinuityAtEdit]),
    ];
    assert!(reports.iter().all(|report| report.violations[&Promise::P2] > 0));
}

#[test]
fn accepts_replayed_group_after_coverage_breaks() {
    let history = start_history().edit_interest(&[]).end_track(EndReason::Uncovered).edit_interest(&["/m"]);
    history.start_track(0, 4).receive_remainder(4).assert_kinds(&[]);
}

#[test]
fn rejects_frame_after_marker_that_uncovers_it() {
    // `/m/1/ca` is a text prefix of the track, but not a whole segment.
    let history = start_history().edit_interest(&["/m/1/ca"]).receive_frames(125..126);
    assert_eq!(
        history.end_track(EndReason::Uncovered).assert_kinds(&[OutsideInterest]).violations[&Promise::P6],
        1
    );
}

#[test]
fn rejects_uncovered_track_that_does_not_end() {
    start_history().edit_interest(&[]).assert_kinds(&[EventOutOfOrder]);
}

#[test]
fn rejects_stall_that_ends_with_uncovering() {
    let history = start_history().wait_until(8_000).edit_interest(&[]);
    history.end_track(EndReason::Uncovered).assert_kinds(&[MissingTail, SilentStall]);
}

#[test]
fn requires_sends_to_stop_within_two_seconds() {
    for (end_group, expected) in [(6, &[][..]), (8, &[EditNotApplied, LateStop])] {
        let history = start_history().request_edit(&[]).receive_groups(5..end_group).receive_marker(&[]);
        let report = history.end_track(EndReason::Uncovered).assert_kinds(expected);
        assert_eq!([report.stop_ms.max, report.marker_ms.max], [(end_group - 5) as f64 * 1_000.0; 2]);
    }
}

#[test]
fn extends_stop_timeout_only_for_fault_of_own_relay() {
    for (relay, expected) in [("edge", &[][..]), ("left", &[EditNotApplied, LateStop])] {
        let events = [create_relay_fault(5_000, "pause", relay), create_relay_fault(5_500, "resume", relay)];
        let history =
            History::with_five_groups(create_checker(&events)).request_edit(&[]).receive_groups(5..8);
        history.receive_marker(&[]).end_track(EndReason::Uncovered).assert_kinds(expected);
    }
}

#[test]
fn rejects_missing_or_wrong_marker() {
    start_history().request_edit(&["/m"]).receive_remainder(5).assert_kinds(&[EditNotApplied]);
    start_history()
        .request_edit(&["/m"])
        .receive_marker(&["/"])
        .receive_remainder(5)
        .assert_kinds(&[WrongInterest]);
    start_history().receive_marker(&["/m/1"]).receive_remainder(5).assert_kinds(&[WrongInterest]);
}

#[test]
fn requires_invalid_edit_to_close_session_with_its_reason() {
    let (_, checker) = create_checker(&[]);
    let unknown = InvalidEdit { relay: 0, remove: vec!["/a".into()], add: vec![] };
    let nested = InvalidEdit { relay: 0, remove: vec![], add: vec!["/a".into(), "/a/b".into()] };
    for (edit, expected_counts) in [(unknown, [1, 0, 1]), (nested, [1, 1, 0])] {
        let count_violations = |reason| {
            checker.build_report(checker.check_invalid_edit(0, &edit, reason)).violations[&Promise::P5]
        };
        assert_eq!(
            [None, Some("unknown_prefix"), Some("nested_prefix")].map(count_violations),
            expected_counts
        );
    }
}
