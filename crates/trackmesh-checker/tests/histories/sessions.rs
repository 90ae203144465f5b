//! P3 and P6 from the admin API.

use serde_json::{Value, json};
use trackmesh_checker::ViolationKind::*;
use trackmesh_checker::{Checker, Endpoint, InterestMoves, MeshChecker, PartialReport, Promise, Report};
use trackmesh_trace::{MILLISECOND, SECOND};

use crate::support::*;

/// (requester, responder) pairs that carry interest in `/m`.
type Requests<'a> = &'a [(&'a str, &'a str)];

const TREE: Requests = &[("viewer", "edge"), ("edge", "left"), ("left", "origin")];

fn create_sessions(relay: &str, requests: Requests) -> Vec<Value> {
    let create_direction = |requester, responder| {
        let entry = json!({"origin": if requester == "viewer" { "*" } else { "a1" }, "prefix": "/m"});
        let interest = Vec::from_iter(requests.contains(&(requester, responder)).then_some(entry));
        json!({
            "interest": interest, "route_count": interest.len(), "route_digest": "0", "frame_count": 0,
            "payload_bytes": 0, "header_bytes": 0, "control_bytes": 0,
            "edit_count": 0, "crossing_edit_count": 0, "route_change_count": 0,
        })
    };
    let ends = LINKS.iter().flat_map(|&(from, to, _)| [(from, to), (to, from)]).chain([("edge", "viewer")]);
    let create_session = |(_, peer)| {
        json!({
            "peer": peer, "kind": if peer == "viewer" { "client" } else { "relay" }, "uptime_ms": END_MS,
            "inbound": create_direction(relay, peer), "outbound": create_direction(peer, relay),
        })
    };
    ends.filter(|(end, _)| *end == relay).map(create_session).collect()
}

fn record_sessions(mesh: &mut MeshChecker, relay: usize, at: u64, sessions: &[Value]) {
    mesh.record_sessions(relay, at, json!(sessions).to_string().as_bytes()).unwrap();
}

/// Samples each relay at rest on a host of its own, after `change_sessions` on those of `edge`.
fn check_mesh(checker: &Checker, requests: Requests, change_sessions: impl Fn(&mut Vec<Value>)) -> Report {
    let mut merged = PartialReport::default();
    for (relay, id) in RELAYS.into_iter().enumerate() {
        let (mut mesh, mut sessions) = (MeshChecker::new(checker), create_sessions(id, requests));
        if id == "edge" {
            change_sessions(&mut sessions);
        }
        record_sessions(&mut mesh, relay, checker.get_rest_time(), &sessions);
        merged.merge(serde_json::from_str(&json!(mesh.finish()).to_string()).unwrap());
    }
    checker.build_report(merged)
}

fn create_interested_checker(events: &[Value]) -> Checker {
    let edit = json!({"at_ms": 0, "type": "interest", "subscriber": "viewer", "prefixes": ["/m"]});
    create_checker(&[&[edit], events].concat()).1
}

#[test]
fn accepts_sessions_that_agree() {
    let report = check_mesh(&create_interested_checker(&[]), TREE, |_| {});
    assert_eq!([Promise::P3, Promise::P6].map(|promise| report.violations[&promise]), [0, 0]);
}

#[test]
fn rejects_disagreement_between_hosts() {
    for (field, value) in
        [("route_digest", json!("1")), ("route_count", json!(0)), ("interest/0/prefix", json!("/m/1"))]
    {
        let change = |sessions: &mut Vec<Value>| {
            *sessions[0].pointer_mut(&format!("/inbound/{field}")).unwrap() = value.clone()
        };
        let report = check_mesh(&create_interested_checker(&[]), TREE, change);
        assert_kinds(&report, &[SessionDisagreement]);
        assert_eq!(report.violations[&Promise::P3], 1);
    }
}

#[test]
fn accepts_disagreement_that_next_round_resolves() {
    let checker = create_interested_checker(&[]);
    let mut mesh = MeshChecker::new(&checker);
    for (digest, is_agreed) in [("1", false), ("0", true)] {
        for (relay, id) in RELAYS.into_iter().enumerate() {
            let mut sessions = create_sessions(id, TREE);
            sessions[0]["inbound"]["route_digest"] = json!(digest);
            record_sessions(&mut mesh, relay, checker.get_rest_time(), &sessions);
        }
        assert_eq!(mesh.is_agreed(), is_agreed);
    }
}

#[test]
fn requires_one_session_on_exactly_the_working_links() {
    let checker = create_interested_checker(&[]);
    assert_kinds(&check_mesh(&checker, TREE, |sessions| _ = sessions.remove(1)), &[WrongSessionState]);
    assert_kinds(
        &check_mesh(&checker, TREE, |sessions| sessions.push(sessions[1].clone())),
        &[WrongSessionState],
    );
    let cut = json!({"at_ms": 39_000, "type": "cut", "from": "edge", "to": "right"});
    let checker = create_interested_checker(&[cut]);
    assert_eq!(checker.get_rest_time(), 44 * SECOND);
    assert_kinds(&check_mesh(&checker, TREE, |_| {}), &[WrongSessionState]);
}

#[test]
fn rejects_interest_that_outlives_its_subscriber() {
    let (_, checker) = create_checker(&[]);
    assert_kinds(&check_mesh(&checker, &[], |_| {}), &[]);
    assert_kinds(&check_mesh(&checker, &TREE[2..], |_| {}), &[StaleInterest]);
    assert_kinds(&check_mesh(&checker, TREE, |_| {}), &[WrongInterest, StaleInterest]);
    let cycle = [("edge", "left"), ("left", "origin"), ("origin", "right"), ("right", "edge")];
    assert_kinds(&check_mesh(&checker, &cycle, |_| {}), &[StaleInterest]);
}

#[test]
fn rejects_request_to_two_upstreams() {
    let requests = [TREE, &[("edge", "right"), ("right", "origin")]].concat();
    assert_kinds(&check_mesh(&create_interested_checker(&[]), &requests, |_| {}), &[DuplicateUpstream]);
}

#[test]
fn accepts_two_upstreams_only_for_disjoint_shares() {
    let checker = create_interested_checker(&[]);
    for (other_share, expected) in
        [(Some(2), &[][..]), (Some(1), &[DuplicateUpstream]), (None, &[DuplicateUpstream])]
    {
        let mut sessions = create_sessions("edge", TREE);
        for (peer, shares) in [("left", vec![Some(0), Some(1)]), ("right", vec![other_share])] {
            let session = sessions.iter_mut().find(|session| session["peer"] == peer).unwrap();
            let entries = shares.iter().map(|share| json!({"origin": "a1", "prefix": "/m", "share": share}));
            session["inbound"]["interest"] = entries.collect();
        }
        let mut mesh = MeshChecker::new(&checker);
        record_sessions(&mut mesh, 3, checker.get_rest_time(), &sessions);
        assert_kinds(&checker.build_report(mesh.finish()), expected);
    }
}

#[test]
fn rejects_routes_and_frames_outside_interest() {
    let (_, checker) = create_checker(&[]);
    for field in ["/inbound/route_count", "/outbound/frame_count"] {
        let (mut mesh, mut sessions) = (MeshChecker::new(&checker), create_sessions("origin", &[]));
        record_sessions(&mut mesh, 0, SECOND, &sessions);
        *sessions[0].pointer_mut(field).unwrap() = json!(1);
        record_sessions(&mut mesh, 0, checker.get_rest_time(), &sessions);
        assert_kinds(&checker.build_report(mesh.finish()), &[OutsideInterest]);
    }
}

#[test]
fn extends_stop_timeout_of_relay_only_for_fault_towards_subscriber_or_upstream() {
    for (relay, expected) in [("edge", &[][..]), ("origin", &[]), ("right", &[StaleInterest])] {
        let removal = json!({"at_ms": 38_500, "type": "interest", "subscriber": "viewer", "prefixes": []});
        let checker = create_interested_checker(&[removal, create_relay_fault(38_500, "pause", relay)]);
        let mut mesh = MeshChecker::new(&checker);
        for sample in checker.list_samples() {
            if (RELAYS[sample.relay], sample.endpoint) == ("left", Endpoint::Sessions) {
                record_sessions(&mut mesh, sample.relay, sample.at, &create_sessions("left", TREE));
            }
        }
        assert_kinds(&checker.build_report(mesh.finish()), expected);
    }
}

#[test]
fn accepts_idle_session_only_of_client_with_fallback() {
    for (relays, expected) in [(&["left", "edge"][..], &[][..]), (&["edge"], &[WrongInterest])] {
        let viewer = json!({"type": "subscriber", "id": "viewer", "relays": relays});
        assert_kinds(&check_mesh(&create_interested_checker(&[viewer]), &[], |_| {}), expected);
    }
}

#[test]
fn requires_whole_interest_set_in_each_share_of_client_with_fallback() {
    for (relays, entries, expected) in [
        (&["left", "edge"][..], [("/m", Some(0)), ("/m", Some(1))], &[][..]),
        (&["left", "edge"], [("/m", Some(0)), ("/m", Some(0))], &[WrongInterest]),
        (&["left", "edge"], [("/m", Some(0)), ("/m/1", Some(1))], &[WrongInterest]),
        (&["left", "edge"], [("/m", Some(0)), ("/m", None)], &[WrongInterest]),
        (&["edge"], [("/m", Some(0)), ("/m", Some(1))], &[WrongInterest]),
    ] {
        let viewer = json!({"type": "subscriber", "id": "viewer", "relays": relays});
        let entries = entries.map(|(prefix, share)| json!({"origin": "*", "prefix": prefix, "share": share}));
        let report = check_mesh(&create_interested_checker(&[viewer]), TREE, |sessions| {
            for session in sessions.iter_mut().filter(|session| session["peer"] == "viewer") {
                session["outbound"]["interest"] = json!(entries);
            }
        });
        assert_kinds(&report, expected);
    }
}

fn create_metrics(duplicate_bytes: u64, change_count: u64) -> String {
    let counters = [
        ("frames_sent", 10),
        ("header_bytes_sent", 45),
        ("control_bytes_sent", 7),
        ("payload_bytes_received", 2_000),
        ("duplicate_bytes_received", duplicate_bytes),
        ("upstream_changes", change_count),
    ];
    counters.map(|(name, value)| format!("trackmesh_{name}_total {value}\n")).concat()
}

#[test]
fn accepts_duplicate_bytes_only_near_fault_on_path_from_publisher() {
    for (relay, second, expected) in
        [("left", 20, &[][..]), ("right", 20, &[DuplicateBytes]), ("left", 30, &[DuplicateBytes])]
    {
        let (_, checker) = create_checker(&[create_relay_fault(20_000, "kill", relay)]);
        let mut mesh = MeshChecker::new(&checker);
        let samples = checker.list_samples().into_iter().filter(|sample| sample.relay == 3);
        for at in samples.map(|sample| sample.at).chain([checker.get_rest_time()]) {
            mesh.record_metrics(3, at, &create_metrics(if at >= second * SECOND { 200 } else { 0 }, 0))
                .unwrap();
        }
        assert_kinds(&checker.build_report(mesh.finish()), expected);
    }
}

/// Throttles `left`. `relay` then receives `byte_count` duplicates in `second`, and `change` is a publisher and the second of its move.
fn check_origin_change(change: Option<(usize, u64)>, relay: usize, second: u64, byte_count: u64) -> Report {
    let checker = create_interested_checker(&[
        json!({"type": "relay", "id": "idle-edge"}),
        json!({"type": "link", "from": "idle-edge", "to": "left"}),
        create_publish(0, "backup", "/unread/cam"),
        json!({"at_ms": 10_000, "type": "throttle", "relay": "left", "run_percent": 10}),
    ]);
    let mut mesh = MeshChecker::new(&checker);
    for sample in checker.list_samples().into_iter().filter(|sample| sample.relay == relay) {
        let duplicate_bytes = if sample.at >= second * SECOND { byte_count } else { 0 };
        mesh.record_metrics(relay, sample.at, &create_metrics(duplicate_bytes, 0)).unwrap();
    }
    let mut partial = mesh.finish();
    if let Some((publisher, second)) = change {
        partial.record_origin_change(publisher, second * SECOND..(second + 1) * SECOND);
    }
    checker.build_report(partial)
}

#[test]
fn accepts_duplicate_bytes_only_near_origin_change_that_follows_throttle() {
    for (change_second, second, expected) in [
        (Some(24), 25, &[][..]),
        (None, 25, &[DuplicateBytes]),
        (Some(16), 25, &[DuplicateBytes]),
        (Some(28), 25, &[DuplicateBytes]),
        (Some(4), 5, &[DuplicateBytes]),
    ] {
        assert_kinds(&check_origin_change(change_second.map(|second| (0, second)), 3, second, 200), expected);
    }
}

#[test]
fn origin_change_explains_only_one_copy_of_its_tracks_on_their_paths() {
    for (publisher, relay, byte_count, expected) in [
        (0, 1, 200, &[][..]),
        (0, 2, 200, &[]),
        (0, 4, 200, &[DuplicateBytes]),
        (1, 3, 200, &[DuplicateBytes]),
        (0, 3, 80_000, &[]),
        (0, 3, 100_000, &[DuplicateBytes]),
    ] {
        assert_kinds(&check_origin_change(Some((publisher, 24)), relay, 25, byte_count), expected);
    }
}

#[test]
fn sums_interest_moves_of_all_hosts_for_each_round() {
    let (_, checker) = create_checker_with_link(0, json!({"mbit_s": 1}), &[]);
    let mut partial = PartialReport::default();
    for relay in [1, 3] {
        let mut mesh = MeshChecker::new(&checker);
        for sample in checker.list_samples().into_iter().filter(|sample| sample.relay == relay) {
            let [move_count, duplicate_bytes, return_count] =
                [5, 8, 30].map(|second| u64::from(sample.at >= second * SECOND));
            let text = format!(
                "{}trackmesh_load_moves_total {move_count}\ntrackmesh_load_returns_total {return_count}\n\
                 trackmesh_detours {}\n",
                create_metrics(duplicate_bytes, 0),
                move_count - return_count
            );
            for at in [sample.at, sample.at + 1] {
                mesh.record_metrics(relay, at, &text).unwrap();
            }
        }
        partial.merge(serde_json::from_str(&json!(mesh.finish()).to_string()).unwrap());
    }
    let report = checker.build_report(partial);
    let expected = (0..40).map(|second| InterestMoves {
        at_ms: second * 1_000,
        load_moves: if second == 5 { 2 } else { 0 },
        load_returns: if second == 30 { 2 } else { 0 },
        detours: if (5..30).contains(&second) { 2 } else { 0 },
        ..InterestMoves::default()
    });
    assert_eq!(report.interest_moves, Vec::from_iter(expected));
    assert_kinds(&report, &[]);
}

#[test]
fn rejects_duplicate_bytes_without_fault_or_path_change() {
    let (_, checker) = create_checker(&[create_relay_fault(20_000, "kill", "left")]);
    for (second, change_count, expected_count) in [(19, 0, 2), (19, 1, 0), (21, 0, 0)] {
        let (mut mesh, text) = (MeshChecker::new(&checker), create_metrics(200, change_count));
        assert!(mesh.record_metrics(3, 0, "").is_err());
        for peak_rss_bytes in [900, 800] {
            mesh.record_metrics(3, second * SECOND, &text).unwrap();
            mesh.record_process_exit(3, 1.5, peak_rss_bytes);
        }
        let report = checker.build_report(mesh.finish());
        assert_eq!(report.violations[&Promise::P6], expected_count);
        assert_eq!(
            (report.duplicate_byte_ratio, report.header_bytes_per_frame, report.control_bytes),
            (0.1, 4.5, 14)
        );
        assert_eq!(
            (&*report.busiest_relay.id, report.relay_cpu_s, report.relay_rss_max_bytes),
            ("edge", 3.0, 900)
        );
    }
}

#[test]
fn reports_storm_only_when_all_rates_coincide() {
    let (_, checker) = create_checker_with_link(0, json!({"monitor": true}), &[]);
    let (mut mesh, mut sessions) = (MeshChecker::new(&checker), create_sessions("origin", TREE));
    let running_totals = [
        [0, 0, 0, 0],
        [50, 1, 5_000, 700],
        [99, 2, 10_000, 800],
        [149, 2, 15_000, 900],
        [199, 3, 19_999, 999],
    ];
    for (totals, second) in running_totals.into_iter().zip(0..) {
        for (field, total) in ["edit_count", "crossing_edit_count", "route_change_count", "control_bytes"]
            .into_iter()
            .zip(totals)
        {
            sessions[0]["outbound"][field] = json!(total);
        }
        sessions[0]["inbound"]["control_bytes"] = json!(second * 300);
        sessions[0]["outbound"]["payload_bytes"] = json!(second * 2_000);
        record_sessions(&mut mesh, 0, second * SECOND, &sessions);
    }
    let link = checker.build_report(mesh.finish()).monitored_links.remove(0);
    assert_eq!((link.intervals.len(), link.storm_interval_count, link.control_bytes_per_edit), (4, 1, 20.0));
    assert_eq!(link.intervals[0].bytes, 2_700);
}

/// Returns the agreed sessions, `reconnect_ms` and `agreement_ms` of the first restart, when routes change until `rest_time`.
fn measure_restart(restart_times_ms: &[u64], rest_time: u64) -> (usize, u64, Option<u64>) {
    let restarts = restart_times_ms.iter().map(|at_ms| create_relay_fault(*at_ms, "restart", "left"));
    let checker = create_interested_checker(&Vec::from_iter(restarts));
    let mut mesh = MeshChecker::new(&checker);
    for sample in checker.list_samples().into_iter().filter(|sample| sample.endpoint == Endpoint::Sessions) {
        let mut sessions = create_sessions(RELAYS[sample.relay], TREE);
        for session in &mut sessions {
            let restart_ms =
                restart_times_ms.iter().rfind(|at_ms| **at_ms < sample.at / MILLISECOND).unwrap();
            session["uptime_ms"] = json!(sample.at / MILLISECOND - restart_ms - 100);
            session["inbound"]["route_digest"] =
                json!(if sample.at < rest_time { sample.at } else { 0 }.to_string());
        }
        record_sessions(&mut mesh, sample.relay, sample.at, &sessions);
    }
    let restart = checker.build_report(mesh.finish()).restarts.remove(0);
    (restart.agreed_count, restart.reconnect_ms, restart.agreement_ms)
}

#[test]
fn measures_agreement_from_last_reconnect() {
    assert_eq!(measure_restart(&[10_000], 11 * SECOND), (2, 100, Some(900)));
    assert_eq!(measure_restart(&[10_000], 13 * SECOND), (2, 100, Some(2_900)));
    assert_eq!(measure_restart(&[10_000], 15 * SECOND), (0, 100, None));
}

#[test]
fn ignores_sessions_of_next_process_in_crash_loop() {
    assert_eq!(measure_restart(&[10_000, 12_500], 11 * SECOND), (2, 100, Some(900)));
}
