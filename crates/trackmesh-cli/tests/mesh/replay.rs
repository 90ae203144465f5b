//! `bench` and `demo`: small replays of each scenario, clean-up, and replays that span hosts.

use std::fs;
use std::io::Write;
use std::time::{Duration, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::{Process, ReservedAddress, wait_until};
use crate::workspace::Workspace;

/// A diamond whose preferred path is `origin`, `left`, `edge`.
const DIAMOND: &str = r#"
{"type":"relay","id":"origin","region":"eu"}
{"type":"relay","id":"left","region":"eu"}
{"type":"relay","id":"right","region":"us"}
{"type":"relay","id":"edge","region":"us"}
{"type":"link","from":"left","to":"origin","kind":"upstream"}
{"type":"link","from":"right","to":"origin","kind":"upstream","cost":20,"rtt_ms":20,"mbit_s":10}
{"type":"link","from":"edge","to":"left","kind":"upstream"}
{"type":"link","from":"edge","to":"right","kind":"upstream"}
{"type":"publisher","id":"p1","relays":["origin"]}
{"type":"subscriber","id":"s1","relays":["edge"]}
{"at_ms":0,"type":"interest","subscriber":"s1","prefixes":["/a"]}
{"at_ms":500,"type":"publish","publisher":"p1","track":"/a/1","fps":30,"group_frames":30,"frame_bytes":200}
"#;

fn list_descendants(pid: Pid) -> Vec<Pid> {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    let children = children.split_whitespace().map(|child| Pid::from_raw(child.parse().unwrap()));
    children.flat_map(|child| [vec![child], list_descendants(child)].concat()).collect()
}

/// Returns the contents of `/proc/PID/NAME`, which are empty once the process has gone.
fn read_process_file(pid: Pid, name: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}

fn assert_scenario_is_lossless(arguments: &str) -> Value {
    let report = Workspace::with_scenario(arguments).assert_lossless("bench replay trace");
    assert_eq!(report["invalid_edit_count"], 2);
    report
}

#[test]
fn replays_a_match_night() {
    let joins =
        &assert_scenario_is_lossless("match-night --relays 10 --tracks 200 --duration 4s")["slow_joins"];
    assert_ne!(joins["relays"], json!([]), "{joins}");
}

#[test]
fn replays_a_cup_final() {
    assert_scenario_is_lossless("cup-final --viewers 40 --matches 5 --duration 6s --no-link-delay");
}

#[test]
fn replays_an_edit_storm() {
    assert_scenario_is_lossless("edit-storm --tracks 200 --duration 4s");
}

#[test]
fn replays_a_snapshot_flood() {
    assert_scenario_is_lossless("snapshot-flood --tracks 200 --duration 4s");
}

#[test]
fn replays_a_restart_cascade() {
    assert_scenario_is_lossless("restart-cascade --relays 12 --tracks 200 --duration 4s");
}

#[test]
fn replays_a_rolling_restart_with_certificate_rotation() {
    assert_scenario_is_lossless("match-night --relays 10 --tracks 200 --duration 12s --rolling-restart");
}

#[test]
fn replays_the_crash_and_the_freeze_of_an_encoder_with_a_backup() {
    let report = assert_scenario_is_lossless("backup-encoder --tracks 5 --subscribers 4 --duration 10s");
    assert_eq!(["crash", "freeze"].map(|fault| &report["backup_ms"][fault]["count"]), [20, 20], "{report}");
}

#[test]
fn runs_the_demo() {
    let report = Workspace::create().assert_lossless("demo --duration 3s --relays 10 --tracks 200");
    assert_eq!(report["faults"][0]["type"], "kill");
}

#[test]
fn imposes_silent_faults_across_shard_processes() {
    let faults = [
        json!({"at_ms": 1500, "type": "cut", "from": "edge", "to": "left"}),
        json!({"at_ms": 1500, "type": "pause", "relay": "right"}),
        json!({"at_ms": 3000, "type": "resume", "relay": "right"}),
        json!({"at_ms": 3500, "type": "heal", "from": "edge", "to": "left"}),
    ];
    let report =
        Workspace::with_records(DIAMOND, &faults, 4500).assert_lossless("bench replay trace --shards 2");
    assert_eq!(report["frames_delivered"], 120);
    assert!(report["delivery_ms"]["max"].as_f64().unwrap() > 1000.0, "{report}");
}

#[test]
fn leaves_no_process_or_file_after_a_signal() {
    let workspace =
        Workspace::with_records(DIAMOND, &[json!({"at_ms": 500, "type": "pause", "relay": "left"})], 600_000);
    for (signal, shard_count) in
        [(Signal::SIGINT, 1), (Signal::SIGTERM, 2), (Signal::SIGKILL, 1), (Signal::SIGKILL, 2)]
    {
        let mut replayer = workspace.spawn_command(&format!("bench replay trace --shards {shard_count}"));
        let is_paused = |pid: Pid| read_process_file(pid, "status").contains("(stopped)");
        wait_until("a relay is paused", || list_descendants(replayer.get_pid()).into_iter().any(is_paused));
        let descendants = list_descendants(replayer.get_pid());
        assert!(descendants.len() >= 4 && workspace.count_temporary_files() > 0);

        replayer.send_signal(signal);
        assert_eq!(replayer.wait_for_exit().exit_code, (signal != Signal::SIGKILL).then_some(1));
        let has_exited = |pid: &Pid| read_process_file(*pid, "cmdline").is_empty();
        wait_until("every process has exited", || descendants.iter().all(has_exited));
        wait_until("the temporary files are removed", || workspace.count_temporary_files() == 0);
    }
}

#[test]
fn fails_with_the_log_of_a_relay_that_exits_unexpectedly() {
    let workspace = Workspace::with_records(DIAMOND, &[], 600_000);
    let mut replayer = workspace.spawn_command("bench replay trace --keep-logs logs");
    replayer.wait_for_stderr("relays running");
    let is_target = |pid: &Pid| read_process_file(*pid, "cmdline").contains("left.toml");
    kill(list_descendants(replayer.get_pid()).into_iter().find(is_target).unwrap(), Signal::SIGKILL).unwrap();
    let output = replayer.wait_for_exit();
    let log = fs::read_to_string(workspace.0.path().join("logs/left.log")).unwrap();
    output.assert_failure(1, &["relay left", "SIGKILL", log.lines().last().unwrap()]);
}

#[test]
fn rejects_bad_input_before_it_starts_a_relay() {
    let workspace =
        Workspace::with_records(DIAMOND, &[json!({"at_ms": 600, "type": "kill", "relay": "absent"})], 1000);
    workspace.spawn_command("bench replay trace").wait_for_exit().assert_failure(2, &["line 14", "absent"]);
    let workspace = Workspace::with_records(DIAMOND, &[], 1000);
    for (arguments, expected_text) in [
        ("bench replay absent", "absent"),
        ("bench replay trace --report absent/report", "absent/report"),
        ("bench generate match-night --relays 0", "--relays"),
        ("bench place trace --hosts tmp", "tmp"),
    ] {
        workspace.spawn_command(arguments).wait_for_exit().assert_failure(2, &[expected_text]);
    }
}

/// Starts `bench replay-host` for two hosts, which write `part-0`, `part-1` and `logs`.
fn spawn_two_hosts(workspace: &Workspace, reservation: &ReservedAddress) -> [Process; 2] {
    workspace.write_file("hosts", "127.0.0.2\n127.0.0.3\n");
    workspace.run_successfully("cert ca");
    workspace.run_successfully("token keygen");
    let base_port = reservation.address.rsplit(':').next().unwrap();
    let start_time = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(7));
    [0, 1].map(|index| {
        workspace.spawn_command(&format!(
            "bench replay-host trace --hosts hosts --host-index {index} --start-at {start_time} \
             --credentials . --base-port {base_port} --report part-{index} --keep-logs logs"
        ))
    })
}

#[test]
fn keeps_the_panic_message_and_the_partial_report_when_a_relay_dies() {
    let (workspace, reservation) = (Workspace::with_records(DIAMOND, &[], 2500), ReservedAddress::reserve());
    let mut hosts = spawn_two_hosts(&workspace, &reservation);
    hosts[1].wait_for_stderr("relays running");
    let backtrace = "   at an_inner_function\n".repeat(50);
    let mut log = fs::File::options().append(true).open(workspace.0.path().join("logs/right.log")).unwrap();
    log.write_all(format!("thread 'main' panicked at src/main.rs:1:1:\ninvalid key\n{backtrace}").as_bytes())
        .unwrap();
    let is_target = |pid: &Pid| read_process_file(*pid, "cmdline").contains("right.toml");
    kill(list_descendants(hosts[1].get_pid()).into_iter().find(is_target).unwrap(), Signal::SIGKILL).unwrap();

    hosts[0].wait_for_exit().assert_success();
    hosts[1].wait_for_exit().assert_failure(1, &["1 relays exited unexpectedly", "invalid key"]);
    let mut merge = workspace.spawn_command("bench merge trace --hosts hosts part-0 part-1 --report merged");
    merge.wait_for_exit().assert_failure(1, &["a promise was violated"]);
    let report: Value =
        serde_json::from_slice(&fs::read(workspace.0.path().join("merged")).unwrap()).unwrap();
    let crash = &report["relay_crashes"][0];
    assert!(crash["relay"] == "right" && crash["log"].as_str().unwrap().contains("invalid key"), "{crash}");
    assert_eq!([&report["violation_kinds"]["relay_crashed"]["count"], &report["frames_delivered"]], [1, 60]);
}

#[test]
fn merge_divides_the_slowest_join_among_the_relays() {
    let records = [
        json!({"at_ms": 600, "type": "interest", "subscriber": "s1", "prefixes": ["/b"]}),
        json!({"at_ms": 600, "type": "publish", "publisher": "p1", "track": "/a/2", "fps": 30, "group_frames": 300, "frame_bytes": 200}),
        json!({"at_ms": 2000, "type": "interest", "subscriber": "s1", "prefixes": ["/a/2"]}),
    ];
    let (workspace, reservation) =
        (Workspace::with_records(DIAMOND, &records, 4000), ReservedAddress::reserve());
    spawn_two_hosts(&workspace, &reservation).iter_mut().for_each(|host| _ = host.wait_for_exit());
    let joins = &workspace.assert_lossless("bench merge trace --hosts hosts part-0 part-1")["slow_joins"];
    let stages = joins["stages"].as_array().unwrap();
    let total_ms: f64 = stages.iter().map(|stage| stage["mean_ms"].as_f64().unwrap()).sum();
    let waits_ms =
        ["marker_ms", "first_frame_ms", "newest_group_ms"].map(|key| joins["mean"][key].as_f64().unwrap());
    assert!((total_ms - waits_ms.iter().sum::<f64>()).abs() < 0.01, "{joins}");
    assert!(joins["relays"].as_array().unwrap().iter().any(|relay| relay["relay"] == "edge"), "{joins}");
}

#[test]
fn merges_the_partial_reports_of_two_hosts() {
    let (workspace, reservation) = (Workspace::with_records(DIAMOND, &[], 2500), ReservedAddress::reserve());
    for mut host in spawn_two_hosts(&workspace, &reservation) {
        host.wait_for_exit().assert_success();
    }

    let report = workspace.assert_lossless("bench merge trace --hosts hosts part-0 part-1");
    assert_eq!(report["frames_delivered"], 60);
    let whole_trace = report["phases"].as_array().unwrap().last().unwrap();
    assert_eq!(whole_trace["busy_percent"]["count"], 2, "{whole_trace}");
    for role in ["edge", "hub", "replayer"] {
        let summary = &whole_trace["roles"][role];
        assert!(
            summary["cores"].as_f64().unwrap() > 0.0 && summary["thread_run_percent"]["count"] == 2,
            "{whole_trace}"
        );
    }
    let merge_reports = |arguments| {
        workspace.spawn_command(&format!("bench merge trace --hosts hosts {arguments}")).wait_for_exit()
    };
    merge_reports("part-0").assert_failure(1, &["hosts [1] have no partial report"]);
    merge_reports("part-0 part-0 part-1").assert_failure(1, &["host 0 has two"]);
    merge_reports("part-0 --power-loss 1@60s..61s").assert_failure(1, &["a promise was violated"]);
}
