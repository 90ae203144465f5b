//! Interrupted tracks, lost tracks and waiting joins count, in the report and while the replay runs.

use serde_json::json;
use trackmesh_checker::{EndReason, Report};
use trackmesh_trace::MILLISECOND;

use crate::support::*;

/// When the last frame of `History::with_five_groups` arrives.
const LAST_FRAME_MS: f64 = 4_961.0;

/// Returns a history whose edge is isolated from 5 s to `heal_ms`, at its notice.
fn interrupt_until(heal_ms: u64) -> History {
    History::with_five_groups(create_checker(&isolate_relay("edge", 5_000..heal_ms)))
        .wait_until(6_000)
        .interrupt_track()
}

fn get_counts(report: &Report) -> [u64; 3] {
    [report.interrupted_track_count, report.lost_track_count, report.waiting_join_count]
}

/// Returns the interrupted tracks, the waiting joins, and the longest join since `first_second`.
fn measure_waits(history: &mut History, now_ms: u64, first_second: u64) -> (u64, u64, f64) {
    let waits = history.subscriber.measure_open_waits(now_ms * MILLISECOND);
    let (joins, _) = history.subscriber.take_report().summarize_recent_joins(first_second, &waits);
    (waits.interrupted_track_count, waits.count_waiting_joins(), joins.max)
}

#[test]
fn counts_nothing_for_complete_delivery() {
    let mut history = start_history();
    assert_eq!(measure_waits(&mut history, 5_000, 0), (0, 0, 1.0));
    let report = history.receive_remainder(5).assert_kinds(&[]);
    assert_eq!((get_counts(&report), report.longest_stall_ms), ([0; 3], 1.0));
}

#[test]
fn interruption_includes_a_pause_of_the_publisher() {
    let faults = create_encoder_faults(&[(4_990, "pause"), (15_000, "resume")]);
    let history = History::with_five_groups(create_checker(&faults)).wait_until(6_000).interrupt_track();
    let report = history.wait_until(15_000).receive_remainder(5).build_report();
    assert!(report.interruption_ms.max >= 15_000.0 - LAST_FRAME_MS, "{:?}", report.interruption_ms);
}

#[test]
fn interruption_of_a_sparse_track_starts_a_second_before_its_next_frame_is_due() {
    let mut publish = create_publish(0, "main", "/sparse/score");
    (publish["fps"], publish["group_frames"]) = (json!(0.04), json!(1));
    let history = History::new(create_checker(&[publish])).edit_interest(&["/sparse"]).start_track(1, 0);
    let history = history.receive_frames(0..1).wait_until(6_000).interrupt_track().receive_frames(1..2);
    assert_eq!(history.build_report().interruption_ms.max, 1_001.0);
}

#[test]
fn measures_interruption_to_next_frame() {
    let report =
        interrupt_until(9_000).interrupt_track().wait_until(9_500).receive_remainder(5).assert_kinds(&[]);
    assert_eq!((get_counts(&report), report.interruption_ms.max), ([1, 0, 0], 9_500.0 - LAST_FRAME_MS));
}

#[test]
fn counts_lost_track_that_never_returns() {
    let kills = ["left", "right"].map(|relay| create_relay_fault(5_000, "kill", relay));
    let history = History::with_five_groups(create_checker(&kills)).wait_until(6_000).interrupt_track();
    let mut history = history.wait_until(16_000).end_track(EndReason::Lost);
    assert_eq!(history.subscriber.measure_open_waits(20_000 * MILLISECOND).interrupted_track_count, 1);
    let report = history.assert_kinds(&[]);
    assert_eq!((report.gap_count, report.failover_stall_ms), (0, 1.0));
    assert_eq!((get_counts(&report), report.longest_stall_ms), ([1, 1, 0], END_MS as f64 - LAST_FRAME_MS));
    let expected = "1 tracks interrupted, 1 lost, 0 joins still waiting, longest stall 35039.0 ms";
    assert!(report.to_string().contains(expected), "{report}");
}

#[test]
fn ends_interruption_at_edit_without_marker() {
    let mut history = interrupt_until(END_MS).wait_until(8_000).request_edit(&[]);
    assert_eq!(measure_waits(&mut history, 9_000, 0).0, 0);
    assert_eq!(history.build_report().interruption_ms.max, 8_000.0 - LAST_FRAME_MS);
}

#[test]
fn counts_waiting_join_once_with_or_without_marker() {
    for issue_edit in [History::edit_interest, History::request_edit] {
        let history = History::new(create_checker(&isolate_relay("edge", 5_000..END_MS)));
        let mut history = issue_edit(history.wait_until(10_000), &[TRACK]);
        assert_eq!(measure_waits(&mut history, 12_000, 0), (0, 1, 2_000.0));
        assert_eq!(measure_waits(&mut history, 28_000, 20), (0, 1, 18_000.0));
        let report = history.build_report();
        assert_eq!((get_counts(&report), report.longest_stall_ms), ([0, 0, 1], 30_000.0));
        assert_eq!(report.black_screen_ms.all.count, 1);
    }
}

#[test]
fn does_not_count_join_of_ended_track_as_waiting() {
    let history = History::new(create_checker(&[create_unpublish(10_002, "main", TRACK)]));
    let report = history.wait_until(10_000).edit_interest(&[TRACK]).build_report();
    assert_eq!((report.black_screen_ms.incomplete, report.waiting_join_count), (1, 0));
}

#[test]
fn checks_stall_and_omits_later_events_after_early_end() {
    let edit = json!({"at_ms": 30_000, "type": "interest", "subscriber": "viewer", "prefixes": []});
    let setup = create_checker(&[edit, create_relay_fault(20_000, "kill", "left")]);
    let History { checker, subscriber, .. } = History::with_five_groups(setup);
    checker.end_early(10_000 * MILLISECOND);
    assert_eq!(checker.get_rest_time(), 10_000 * MILLISECOND);
    let report = checker.build_report(subscriber.finish(10_000 * MILLISECOND));
    assert_eq!((report.duration_ms, report.faults.len()), (10_000.0, 0));
    assert!(report.violation_kinds.contains_key(&trackmesh_checker::ViolationKind::SilentStall), "{report}");
}
