//! The table of where the time went.

use trackmesh_checker::{
    HostLoad, HostSecond, PartialReport, PhaseKind, ProcessLoad, ProcessRole, Report, Spread,
};
use trackmesh_trace::{MILLISECOND, SECOND};

use crate::support::*;

/// Returns the report of ten hosts of two cores, on each of which a hub uses half a core. Host `n` loses `n`% of its
/// time to the hypervisor, and the last has a join of 30 ms in second 10.
fn build_report() -> Report {
    let history = History::new(create_checker(&[create_relay_fault(20_500, "kill", "right")]));
    let history = history.wait_until(10_010).edit_interest(&[TRACK]).wait_until(10_040).start_track(0, 10);
    let checker = history.checker.clone();
    let (mut merged, mut host_report) =
        (PartialReport::default(), history.receive_remainder(10).finish_partial());
    for host in (0..10).rev() {
        let (busy_time, stolen_time) = (SECOND, 20 * MILLISECOND * host as u64);
        let load = HostLoad {
            duration: SECOND,
            busy_time,
            stolen_time,
            idle_time: 2 * SECOND - busy_time - stolen_time,
            sent_bytes: 3_000_000,
            ..HostLoad::default()
        };
        let [run_time, wait_time, thread_run_time, thread_wait_time] =
            [500, 200, 400, 100].map(|ms| ms * MILLISECOND);
        let processes =
            vec![ProcessLoad { relay: Some(1), run_time, wait_time, thread_run_time, thread_wait_time }];
        let seconds = (-2..END_MS as i64 / 1000)
            .map(|second| (second, HostSecond { load, processes: processes.clone() }));
        host_report.record_schedule_lag(host as u64 * MILLISECOND);
        host_report.record_host_usage(host, seconds.collect());
        let text = serde_json::to_string(&std::mem::take(&mut host_report)).unwrap();
        merged.merge(serde_json::from_str(&text).unwrap());
    }
    checker.build_report(merged)
}

#[test]
fn divides_the_trace_at_joins_and_faults() {
    use PhaseKind::*;
    let phases = Vec::from_iter(build_report().phases.into_iter().map(|phase| (phase.kind, phase.seconds)));
    let expected = [
        (Idle, -2..0),
        (Quiet, 0..10),
        (Steady, 10..11),
        (Quiet, 11..20),
        (Fault, 20..22),
        (Quiet, 22..40),
        (All, 0..40),
    ];
    assert_eq!(phases, expected);
}

#[test]
fn spreads_resources_over_hosts_and_sums_them_by_role() {
    let report = build_report();
    let phase = &report.phases[2];
    assert_eq!(phase.stolen_percent, Spread { count: 10, p50: 4.0, p90: 8.0, max: 9.0 });
    assert_eq!([phase.busy_percent.p50, phase.wait_percent.max, phase.sent_mb_s.p90], [50.0, 10.0, 3.0]);
    assert_eq!((phase.slowest_join_ms.count, phase.slowest_join_ms.max), (1, 30.0));
    let hubs = &phase.roles[&ProcessRole::Hub];
    assert_eq!([hubs.cores, hubs.thread_run_percent.max, hubs.thread_wait_percent.max], [5.0, 40.0, 10.0]);
    let slowest = &report.slowest_hosts[0];
    assert_eq!(
        (slowest.host, slowest.second, slowest.stolen_percent, slowest.has_fault),
        (9, 10, 9.0, false)
    );
    assert_eq!(slowest.max_schedule_lag_ms, 9.0);
    assert!(report.to_string().contains("4/8/9"), "{report}");
}

#[test]
fn hub_with_a_publisher_is_no_edge() {
    let checker = create_checker(&[
        serde_json::json!({"type": "relay", "id": "edge", "transit_cost": 1000}),
        serde_json::json!({"type": "publisher", "id": "backup", "relays": ["left"]}),
    ]);
    let relay = checker.0.relays.iter().position(|relay| relay.id == "left");
    let load = HostLoad { duration: SECOND, ..HostLoad::default() };
    let second = HostSecond { load, processes: vec![ProcessLoad { relay, ..ProcessLoad::default() }] };
    let mut partial = PartialReport::default();
    partial.record_host_usage(0, [(0, second)].into());
    assert_eq!(Vec::from_iter(checker.1.build_report(partial).phases[0].roles.keys()), [&ProcessRole::Hub]);
}
