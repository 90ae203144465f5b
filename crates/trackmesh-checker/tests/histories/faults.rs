//! P1 and P4: which losses the trace excuses, and that every loss is explicit.

use serde_json::{Value, json};
use trackmesh_checker::ViolationKind::*;
use trackmesh_checker::{EndReason, PartialReport, Promise};
use trackmesh_trace::{Fault, SECOND};

use crate::support::*;

/// Returns a history that loses groups 5 to `last_group`, and says so.
fn lose_groups(history: History, last_group: u64) -> History {
    history
        .interrupt_track()
        .wait_until((last_group + 1) * 1_000)
        .receive_gap(5, last_group)
        .receive_remainder(last_group + 1)
}

/// Cuts both links of `edge` from 5 s to `heal_ms`.
fn partition_edge(heal_ms: u64) -> History {
    History::with_five_groups(create_checker(&isolate_relay("edge", 5_000..heal_ms)))
}

#[test]
fn rejects_gap_while_second_path_exists() {
    for fault_type in ["kill", "pause", "drain"] {
        let create_history =
            || History::with_five_groups(create_checker(&[create_relay_fault(5_000, fault_type, "left")]));
        lose_groups(create_history(), 5).assert_kinds(&[NeedlessGap]);
        let report = create_history().wait_until(5_800).receive_remainder(5).assert_kinds(&[]);
        assert_eq!([report.failover_stall_ms, report.delivery_ms.max], [800.0; 2]);
    }
}

#[test]
fn rejects_gap_after_partition_that_retention_covers() {
    lose_groups(partition_edge(8_000), 7).assert_kinds(&[NeedlessGap]);
    lose_groups(partition_edge(13_000), 5).assert_kinds(&[NeedlessGap]);
    partition_edge(8_000).interrupt_track().wait_until(9_000).receive_remainder(5).assert_kinds(&[]);
}

#[test]
fn accepts_gap_only_for_groups_that_expire_in_partition() {
    lose_groups(partition_edge(20_000), 11).assert_kinds(&[]);
    lose_groups(partition_edge(20_000), 12).assert_kinds(&[NeedlessGap]);
    let history = History::with_five_groups(create_checker(&[create_relay_fault(10_000, "kill", "origin")]));
    lose_groups(history, 12).assert_kinds(&[NeedlessGap]);
}

#[test]
fn merges_outages_only_if_path_is_up_for_less_than_handshake_and_fetch() {
    for (uptime_ms, expected) in [(300, &[][..]), (1_000, &[NeedlessGap])] {
        let events =
            [5_000..11_000, 11_000 + uptime_ms..17_000].map(|times_ms| isolate_relay("edge", times_ms));
        lose_groups(History::with_five_groups(create_checker(&events.concat())), 7).assert_kinds(expected);
    }
}

#[test]
fn accepts_gap_only_if_alternating_paths_are_too_brief() {
    for (period_ms, expected) in [(400, &[][..]), (2_000, &[NeedlessGap])] {
        let turns = (5_000..20_000)
            .step_by(period_ms)
            .zip([["left", "right"], ["right", "left"]].into_iter().cycle());
        let create_events = |(at_ms, [up, down]): (u64, [&str; 2])| {
            [create_relay_fault(at_ms, "resume", up), create_relay_fault(at_ms, "pause", down)]
        };
        let events: Vec<Value> = turns.flat_map(create_events).collect();
        lose_groups(History::with_five_groups(create_checker(&events)), 7).assert_kinds(expected);
    }
}

#[test]
fn requires_fallback_of_client_whose_running_relay_is_isolated() {
    for (client_type, id, relay) in [("subscriber", "viewer", "edge"), ("publisher", "main", "origin")] {
        let mut events = isolate_relay(relay, 5_000..20_000);
        lose_groups(History::with_five_groups(create_checker(&events)), 9).assert_kinds(&[]);
        events.push(json!({"type": client_type, "id": id, "relays": [relay, "left"]}));
        let create_history = || History::with_five_groups(create_checker(&events));
        lose_groups(create_history(), 9).assert_kinds(&[NeedlessGap]);
        create_history().wait_until(7_500).receive_remainder(5).assert_kinds(&[]);
    }
}

#[test]
fn requires_frames_of_crashed_publisher_that_its_relay_still_has() {
    let mut events =
        [isolate_relay("edge", 5_000..9_400), create_encoder_faults(&[(8_050, "kill")])].concat();
    let create_history =
        |events: &[Value]| History::with_five_groups(create_checker(events)).interrupt_track();
    create_history(&events).assert_kinds(&[MissingTail]);
    create_history(&events).wait_until(9_500).receive_groups(5..8).interrupt_track().assert_kinds(&[]);
    events.push(create_relay_fault(9_000, "restart", "origin"));
    create_history(&events).assert_kinds(&[]);
}

#[test]
fn accepts_gap_only_beyond_lag_at_which_subscriber_asked_to_skip() {
    for (max_lag_ms, expected) in [(500, &[][..]), (3_000, &[NeedlessGap])] {
        let viewer =
            json!({"type": "subscriber", "id": "viewer", "relays": ["edge"], "max_lag_ms": max_lag_ms});
        lose_groups(History::with_five_groups(create_checker(&[viewer])), 6).assert_kinds(expected);
    }
}

#[test]
fn requires_lost_track_to_return_after_partition() {
    let create_history =
        || partition_edge(20_000).interrupt_track().wait_until(16_000).end_track(EndReason::Lost);
    create_history()
        .wait_until(21_000)
        .start_track(0, 5)
        .receive_gap(5, 11)
        .receive_remainder(12)
        .assert_kinds(&[]);
    create_history().assert_kinds(&[MissingTail]);
}

#[test]
fn rejects_loss_without_exact_notice() {
    let create_history = || partition_edge(20_000).interrupt_track().wait_until(21_000);
    let reports = [
        create_history().receive_remainder(20).assert_kinds(&[SkippedFrames]),
        create_history().receive_gap(5, 11).receive_remainder(20).assert_kinds(&[SkippedFrames]),
        create_history().receive_gap(6, 19).receive_remainder(20).assert_kinds(&[InexactGap]),
        create_history().receive_gap(4, 19).receive_remainder(20).assert_kinds(&[InexactGap]),
        create_history().receive_gap(5, u64::MAX).end_track(EndReason::Finished).assert_kinds(&[InexactGap]),
    ];
    assert!(reports.iter().all(|report| report.violations[&Promise::P4] == 1));
}

#[test]
fn requires_notice_when_only_relay_of_client_dies() {
    for relay in ["origin", "edge"] {
        let create_history =
            || History::with_five_groups(create_checker(&[create_relay_fault(5_000, "kill", relay)]));
        create_history().interrupt_track().assert_kinds(&[]);
        assert_eq!(create_history().assert_kinds(&[SilentStall]).violations[&Promise::P4], 1);
    }
}

#[test]
fn applies_fault_that_is_added_while_running() {
    let history = start_history();
    history.checker.add_fault(5 * SECOND, Fault::Kill { relay: 0 });
    assert_eq!(history.interrupt_track().finish_partial().count_violations(), 0);
}

#[test]
fn applies_fault_that_is_known_only_at_merge() {
    for (relay, expected) in [(3, &[][..]), (1, &[NeedlessGap])] {
        let partial = lose_groups(start_history(), 12).finish_partial();
        assert_eq!(partial.count_violations(), 1);
        let (_, checker) = create_checker(&[]);
        checker.add_fault(4 * SECOND, Fault::Partition { relays: [relay].into(), until: 21 * SECOND });
        assert_kinds(&checker.build_report(partial), expected);
    }
}

#[test]
fn expects_no_results_from_host_without_power() {
    let power_loss = json!({"at_ms": 5_000, "type": "power_loss", "relays": RELAYS, "until_ms": 7_000});
    assert!(!create_checker(&[power_loss]).1.build_report(PartialReport::default()).has_violations());
}
