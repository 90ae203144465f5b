//! `status`, `trace` and `verify`.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{
    ConfigDirectory, JsonPublisher, JsonSubscriber, Relay, ReservedAddress, run_command,
    spawn_synthetic_publisher, start_chain, wait_for_value, wait_until,
};

const TRACK: &str = "/league/match-17/cam-4/720p";

/// Traces `track` from `relay` until the diagnosis is `state`, and returns that trace.
#[track_caller]
fn wait_for_diagnosis(relay: &Relay, track: &str, state: &str) -> Value {
    wait_for_value(&format!("the diagnosis is {state}"), || {
        let output = run_command(&["trace", "--json", "--admin", &relay.admin_address, track]);
        let trace: Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(output.exit_code, Some((trace["diagnosis"]["state"] != "flowing").into()));
        (trace["diagnosis"]["state"] == state).then_some(trace)
    })
}

fn list_hop_fields(trace: &Value, pointer: &str) -> Value {
    trace["hops"].as_array().unwrap().iter().map(|hop| hop.pointer(pointer).cloned()).collect()
}

#[test]
fn trace_follows_a_track_to_its_publisher_with_or_without_interest() {
    let [origin, _hub, edge] = start_chain();
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK, "--name", "encoder"]);
    // The edge's own claim covers the track too.
    let _other_publisher = spawn_synthetic_publisher(&[&edge], &["/league/match-17/cam-4/360p"]);
    let trace = wait_for_diagnosis(&edge, TRACK, "not_requested");
    assert_eq!(list_hop_fields(&trace, "/upstream"), json!(["r1", "r0", "encoder"]));

    let mut viewer = JsonSubscriber::spawn(&[&edge], &[TRACK, "--name", "viewer"]);
    viewer.wait_for_frames(&[TRACK]);

    let trace = wait_for_diagnosis(&edge, TRACK, "flowing");
    assert_eq!(list_hop_fields(&trace, "/relay"), json!(["r2", "r1", "r0"]));
    assert_eq!(list_hop_fields(&trace, "/interest"), json!([TRACK, TRACK, "/"]));
    assert_eq!(list_hop_fields(&trace, "/downstream/peer"), json!(["viewer", "r2", "r1"]));
    assert!(
        trace["hops"][0]["downstream"]["cursor"].as_u64().unwrap()
            >= viewer.history.count_frames(TRACK) as u64
    );
}

#[test]
fn trace_follows_a_slow_join_to_the_origin() {
    let [origin, _hub, edge] = start_chain();
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    wait_for_diagnosis(&edge, TRACK, "not_requested");
    let mut viewer = JsonSubscriber::spawn(&[&edge], &[TRACK, "--name", "viewer"]);
    viewer.wait_for_frames(&[TRACK]);

    let arguments = ["trace", "--admin", &edge.admin_address, "--slow-joins", "/league", "--json"];
    let trace = wait_for_value("the join is synced", || {
        let trace: Value = serde_json::from_str(&run_command(&arguments).stdout).unwrap();
        (trace["joins"][0]["is_synced"] == true).then_some(trace)
    });
    assert_eq!((&trace["joins"][0]["client"], &trace["errors"]), (&json!("viewer"), &json!({})));
    let stages = trace["joins"][0]["stages"].as_array().unwrap();
    let duration_us: u64 = stages.iter().map(|stage| stage["duration_us"].as_u64().unwrap()).sum();
    assert_eq!(trace["joins"][0]["duration_us"], duration_us);
    assert!(stages.iter().all(|stage| stage["kind"] != "untimed"), "{trace}");
    assert!(run_command(&arguments[..5]).stdout.contains(&format!("viewer added {TRACK}: synced after")));
}

#[test]
fn trace_finds_an_origin_that_the_edge_has_not_requested() {
    let hub = Relay::start("hub", &[]);
    let [edge, venues @ ..] = ["edge", "venue-0", "venue-1"]
        .map(|id| Relay::start_with_flags(id, &[&hub], &["--transit-cost", "1000"]));
    // The edge has one of the two origins anyway, because it names the partition.
    let tracks = [TRACK, "/cup/final/cam-1/720p"];
    let _publishers = [0, 1].map(|index| spawn_synthetic_publisher(&[&venues[index]], &[tracks[index]]));
    for (track, venue) in tracks.into_iter().zip(["venue-0", "venue-1"]) {
        let trace = wait_for_diagnosis(&edge, track, "not_requested");
        assert_eq!(list_hop_fields(&trace, "/relay"), json!(["edge", "hub", venue]));
    }
}

#[test]
fn trace_names_an_unknown_idle_or_ended_track() {
    let [origin, edge] = start_chain();
    let mut publisher = JsonPublisher::spawn(&[&origin], &["--name", "encoder"]);
    publisher.write_frame(TRACK, true, b"frame");

    assert_eq!(wait_for_diagnosis(&edge, TRACK, "publisher_idle")["diagnosis"]["publisher"], "encoder");
    assert_eq!(
        wait_for_diagnosis(&edge, &format!("{TRACK}/audio"), "not_published")["diagnosis"]["relay"],
        "r0"
    );
    let output = run_command(&["trace", "--admin", &edge.admin_address, "/cup/final"]);
    output.assert_failure(1, &["/cup/final: r1 knows no origin"]);
    publisher.end_track(TRACK);
    wait_for_diagnosis(&edge, TRACK, "ended");
}

#[test]
fn trace_names_the_relay_that_has_lost_its_path() {
    let [origin, mut hub, edge] = start_chain();
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    let mut viewer = JsonSubscriber::spawn(&[&edge], &["/league"]);
    viewer.wait_for_frames(&[TRACK]);

    hub.process.kill();

    let expected = json!({"state": "origin_unreachable", "relay": "r2", "origin_relay": "r0"});
    assert_eq!(wait_for_diagnosis(&edge, TRACK, "origin_unreachable")["diagnosis"], expected);
}

#[test]
fn trace_and_verify_name_a_relay_whose_admin_api_is_unreachable() {
    let closed_port = ReservedAddress::reserve();
    let origin = Relay::start_with_flags("origin", &[], &["--admin-advertise", &closed_port.address]);
    let edge = Relay::start("edge", &[&origin]);
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);

    assert_eq!(wait_for_diagnosis(&edge, TRACK, "admin_unreachable")["diagnosis"]["relay"], "origin");
    let output = run_command(&["verify", "--admin", &edge.admin_address]);
    output.assert_failure(1, &["unreachable"]);
    assert!(output.stdout.starts_with("unreachable: origin: "), "{output:?}");
}

#[test]
fn verify_crawls_a_cyclic_mesh_that_carries_traffic() {
    let [origin, left, edge] = start_chain();
    let mut right = Relay::start("right", &[&origin, &edge]);
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    let mut viewer = JsonSubscriber::spawn(&[&edge], &["/league"]);
    viewer.wait_for_frames(&[TRACK]);
    for prefix in ["/cup", TRACK].repeat(50) {
        viewer.request_interest(&[prefix]);
    }

    let report = run_command(&["verify", "--admin", &left.admin_address]).assert_success();
    assert!(report.starts_with("relays: 4 read, 0 unreachable\nlinks: 4 agree, 0 disagree"), "{report}");

    right.process.send_signal(Signal::SIGTERM);
    right.process.wait_for_exit().assert_success();
    run_command(&["verify", "--admin", &left.admin_address, &right.admin_address])
        .assert_failure(1, &["unreachable"]);
}

#[test]
fn status_shows_sessions_and_escapes_a_client_name() {
    let [origin, edge] = start_chain();
    let _publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    let mut viewer = JsonSubscriber::spawn(&[&edge], &["/league", "/cup", "--name", "viewer\u{1b}[2J"]);
    viewer.wait_for_frames(&[TRACK]);

    let report = run_command(&["status", "--admin", &edge.admin_address]).assert_success();

    let [summary, _, _, relay_row, client_row, ..] = report.lines().collect::<Vec<_>>()[..] else {
        panic!("{report}")
    };
    assert!(summary.starts_with(&format!("relay r1 on {}: ready", edge.address)), "{report}");
    assert!(relay_row.starts_with("r0 ") && relay_row.contains(" 1/0 "), "{report}");
    assert!(client_row.contains(" /cup (+1) ") && !report.contains('\u{1b}'), "{report}");
}

#[test]
fn trace_follows_the_selected_source_and_verify_accepts_held_backups() {
    let [origin, hub, edge] = start_chain();
    let mut main =
        spawn_synthetic_publisher(&[&origin, &hub], &[TRACK, "--name=main", "--source-priority=9"]);
    wait_for_diagnosis(&edge, TRACK, "not_requested");
    let _backups = [(&origin, "1"), (&hub, "3"), (&edge, "2")].map(|(relay, source_priority)| {
        let backup = spawn_synthetic_publisher(
            &[relay],
            &[TRACK, "--name=backup", "--source-priority", source_priority],
        );
        wait_until("the backup is held", || relay.list_tracks().iter().any(|track| track.state == "held"));
        backup
    });
    let list_upstreams = |state| list_hop_fields(&wait_for_diagnosis(&edge, TRACK, state), "/upstream");
    assert_eq!(list_upstreams("not_requested"), json!(["r1", "r0", "main"]));

    let mut viewer = JsonSubscriber::spawn(&[&edge, &hub], &[TRACK]);
    viewer.wait_for_frames(&[TRACK]);
    assert_eq!(list_upstreams("flowing"), json!(["r1", "r0", "main"]));
    let report = run_command(&["verify", "--admin", &edge.admin_address]).assert_success();
    assert!(report.contains("links: 2 agree, 0 disagree"), "{report}");

    main.kill();
    wait_until("the trace ends at the highest backup", || {
        list_upstreams("flowing") == json!(["r1", "backup"])
    });
}

#[test]
fn trace_shows_an_idle_and_a_playing_source() {
    let [first_origin, second_origin, edge] = start_chain();
    let _playing =
        spawn_synthetic_publisher(&[&first_origin], &[TRACK, "--name=playing", "--source-priority=200"]);
    let mut viewer = JsonSubscriber::spawn(&[&edge], &[TRACK]);
    viewer.wait_for_frames(&[TRACK]);
    let _idle = [&first_origin, &second_origin].map(|origin| {
        let mut publisher = JsonPublisher::spawn(&[origin], &["--name=idle"]);
        publisher.write_frame(TRACK, true, b"frame");
        wait_until("the source is idle", || origin.list_tracks().iter().any(|track| track.idle_ms > 2_000));
        publisher
    });

    let sources = wait_for_value("the trace has three sources", || {
        wait_for_diagnosis(&edge, TRACK, "flowing")["sources"]
            .as_array()
            .filter(|list| list.len() == 3)
            .cloned()
    });

    let mut sources = Vec::from_iter(
        sources
            .iter()
            .map(|source| format!("{} {} {}", source["publisher"], source["relay"], source["is_selected"])),
    );
    sources[1..].sort();
    assert_eq!(sources, [r#""playing" "r0" true"#, r#""idle" "r0" false"#, r#""idle" "r1" false"#]);
    let report = run_command(&["trace", "--admin", &edge.admin_address, TRACK]).assert_success();
    let count_rows =
        |start, end| report.lines().filter(|line| line.starts_with(start) && line.ends_with(end)).count();
    assert_eq!((count_rows("playing ", "yes"), count_rows("idle ", "no")), (1, 2), "{report}");
}

#[test]
fn trace_distinguishes_a_stopped_publisher_from_a_misspelled_path() {
    let [origin, edge] = start_chain();
    let mut publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    wait_for_diagnosis(&edge, TRACK, "not_requested");
    let get_idle_ms =
        |path: &str| wait_for_diagnosis(&edge, path, "not_published")["diagnosis"]["idle_ms"].as_u64();

    publisher.kill();

    assert!(get_idle_ms(TRACK).is_some());
    assert_eq!(get_idle_ms(&format!("{TRACK}/audio")), None);
    wait_until("the track has left the cache", || origin.get_metric("tombstones") == 1);
    assert!(get_idle_ms(TRACK) > Some(9_000));
}

#[test]
fn trace_names_an_ended_track_that_has_left_the_cache() {
    let [origin, edge] = start_chain();
    let mut publisher = JsonPublisher::spawn(&[&origin], &[]);
    publisher.write_frame(TRACK, true, b"frame");
    wait_for_diagnosis(&edge, TRACK, "publisher_idle");

    publisher.end_track(TRACK);

    wait_until("the track has no route", || origin.list_tracks().is_empty());
    wait_for_diagnosis(&edge, TRACK, "ended");
    wait_until("the track has left the cache", || origin.get_metric("tombstones") == 1);
    assert!(wait_for_diagnosis(&edge, TRACK, "ended")["diagnosis"]["idle_ms"].as_u64() > Some(9_000));
}

#[test]
fn trace_ignores_the_previous_process_of_a_restarted_origin() {
    let [mut origin, _hub, edge] = start_chain();
    let mut publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    wait_for_diagnosis(&edge, TRACK, "not_requested");
    origin.process.kill();
    wait_for_diagnosis(&edge, TRACK, "origin_unreachable");
    origin.restart();
    wait_for_diagnosis(&edge, TRACK, "not_requested");

    publisher.kill();

    wait_for_diagnosis(&edge, TRACK, "not_published");
}

#[test]
fn verify_names_the_parts_of_a_split_mesh() {
    let [first, _second, mut middle, last] = start_chain();
    middle.process.kill();

    let output = wait_for_value("no relay has a session with the killed one", || {
        let output = run_command(&["verify", "--admin", &first.admin_address, &last.admin_address]);
        output.stdout.contains("3 read, 0 unreachable").then_some(output)
    });

    output.assert_failure(1, &["split into 2 parts"]);
    assert!(output.stdout.starts_with("part 1: r0, r1\npart 2: r3\n"), "{output:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn status_warns_of_a_congestion_control_other_than_bbr_and_of_a_small_cache() {
    let config = ConfigDirectory::create("congestion_control = 'reno'\nlimits.cache_bytes = '1 MiB'");
    let relay = config.start_relay("hub");
    assert_eq!(relay.get_metric("cache_shortfall"), 0);
    let _publisher = spawn_synthetic_publisher(&[&relay], &["--frame-bytes=30000", TRACK]);
    wait_until("the cache is too small", || relay.get_metric("cache_shortfall") == 1);

    let report = run_command(&["status", "--admin", &relay.admin_address]).assert_success();

    assert!(report.contains("\nwarning: congestion control is reno, not BBR"), "{report}");
    assert!(report.contains("\nwarning: `cache_bytes` is 1048576, which holds "), "{report}");
    assert!(relay.request_admin("/metrics").unwrap().1.contains(r#",congestion_control="reno"} 1"#));
}

#[test]
fn trace_of_a_prefix_lists_its_tracks_or_says_why_it_has_none() {
    let [mut origin, edge] = start_chain();
    let mut publisher = spawn_synthetic_publisher(&[&origin], &[TRACK]);
    let prefixes = ["/league", "/league/match-17/cam-4"];

    for prefix in prefixes {
        let expected = json!({"state": "prefix", "track_count": 1, "tracks": [TRACK]});
        assert_eq!(wait_for_diagnosis(&edge, prefix, "prefix")["diagnosis"], expected);
    }
    publisher.kill();
    for prefix in prefixes {
        assert!(wait_for_diagnosis(&edge, prefix, "not_published")["diagnosis"]["idle_ms"].is_u64());
    }
    origin.process.kill();
    for prefix in prefixes {
        assert_eq!(
            wait_for_diagnosis(&edge, prefix, "origin_unreachable")["diagnosis"]["origin_relay"],
            "r0"
        );
    }
}

#[test]
fn trace_names_the_relay_that_denies_a_track() {
    let origin_directory = ConfigDirectory::create("auth.deny_list = 'deny.toml'");
    std::fs::write(origin_directory.get_path("deny.toml"), format!("prefixes = [{TRACK:?}]")).unwrap();
    let origin = origin_directory.start_relay("origin");
    std::fs::write(origin_directory.get_path("edge.toml"), "prefixes = ['/cup']").unwrap();
    let edge = Relay::start_with_flags(
        "edge",
        &[&origin],
        &["--deny-list", &origin_directory.get_path("edge.toml")],
    );
    let _publisher =
        spawn_synthetic_publisher(&[&origin], &[TRACK, "/league/match-17/cam-4/360p", "/cup/final"]);

    for (relay, track, expected) in
        [(&edge, TRACK, "origin"), (&origin, TRACK, "origin"), (&edge, "/cup/final", "edge")]
    {
        assert_eq!(wait_for_diagnosis(relay, track, "denied")["diagnosis"]["relay"], expected);
    }
    wait_for_diagnosis(&origin, "/cup/final", "not_requested");
}

#[test]
fn trace_finds_the_live_epoch_among_many_ended_ones() {
    let directory = ConfigDirectory::create("timers.cache_duration = '1h'\ntimers.retention = '10m'");
    let relay = directory.start_relay("origin");
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    for _ in 0..900 {
        publisher.write_frame(TRACK, true, b"frame");
        publisher.end_track(TRACK);
    }
    publisher.write_frame(TRACK, true, b"frame");
    wait_until("the relay has every epoch", || relay.list_tracks().len() == 901);

    let output = run_command(&["trace", "--json", "--max-delay=1h", "--admin", &relay.admin_address, TRACK]);

    let trace: Value = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!(trace["diagnosis"]["state"], "not_requested");
}

#[test]
fn verify_and_status_report_a_shared_id_while_it_lasts() {
    let hub = Relay::start("hub", &[]);
    let [_first, mut second] = [(); 2].map(|()| Relay::start("twin", &[&hub]));
    let read_status = || run_command(&["status", "--admin", &hub.admin_address]).assert_success();

    wait_until("`status` warns", || read_status().contains("warning: two live relays have the same id"));
    assert_eq!(hub.get_metric("relay_id_conflicts"), 1);
    let output = run_command(&["verify", "--admin", &hub.admin_address]);
    output.assert_failure(1, &["incomplete"]);
    assert!(output.stdout.contains("have the same id") && output.stdout.contains("0 disagree"), "{output:?}");

    second.process.kill();
    wait_until("the conflict is over", || hub.get_metric("relay_id_conflicts") == 0);
}
