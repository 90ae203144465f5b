//! What operators see of a gateway's viewers.

use serde_json::{Value, json};

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{Relay, run_command, wait_for_value};

const BROADCAST: &str = r#"match/"cam\1"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reports_a_viewers_subscriptions_during_and_after_its_session() {
    let relay = Relay::start("r0", &[]);
    let (ingest, egress) = (Gateway::start(&relay, &[]), Gateway::start(&relay, &[]));
    let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
    let camera = encoder.publish_camera(BROADCAST);
    let group = camera.start_group(0, "key");
    let mut catalog = viewer.subscribe_track(BROADCAST, "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let mut track = viewer.subscribe_track(BROADCAST, VIDEO_TRACK).await.unwrap();
    let _group = expect_group(&mut track, 0, "key").await;
    group.finish().unwrap();
    assert!(viewer.subscribe_track(BROADCAST, "missing\n").await.is_err());

    let admin_flag = format!("--admin={}", egress.admin_address);
    let run_trace = |arguments: &[&str]| run_command(&[&["trace", &admin_flag], arguments].concat());
    let subscriptions = wait_for_value("the complete records", || {
        let sessions: Value =
            serde_json::from_str(&run_trace(&["--viewer=1", "--json"]).assert_success()).unwrap();
        let subscriptions = sessions[0]["subscriptions"].clone();
        (subscriptions[1]["delivered_groups"] == 1 && subscriptions[2]["state"] == "failed")
            .then_some(subscriptions)
    });
    let video = &subscriptions[1];
    assert_eq!(
        [&video["broadcast"], &video["track"], &video["state"]],
        [&format!("/{BROADCAST}"), VIDEO_TRACK, "active"]
    );
    assert!(video["mesh_ms"].is_u64() && video["first_keyframe_ms"].is_u64(), "{video}");
    assert!(subscriptions[0]["catalog_ms"].is_u64(), "{subscriptions}");
    assert!(run_trace(&["--viewer=127.0.0.1"]).assert_success().contains(r#""missing\n""#));
    run_trace(&["--viewer=fan-7"]).assert_failure(1, &["no open or recent session of \"fan-7\""]);
    run_trace(&["/match/cam/hd"]).assert_failure(2, &["is a gateway"]);
    run_command(&["trace", "--admin", &relay.admin_address, "--viewer=1"]).assert_failure(2, &["is a relay"]);
    let status = run_command(&["status", &admin_flag]).assert_success();
    assert!(status.contains("active: r0") && status.contains(BROADCAST), "{status}");
    egress.wait_for_metric(r#"gateway_broadcast_viewers{broadcast="/match/\"cam\\1"}"#, 1);
    egress.wait_for_metric("gateway_join_seconds_count", 1);

    drop((catalog, track, viewer));

    egress.process.wait_for_stderr("session closed");
    let log = egress.process.get_stderr();
    let record: Value =
        serde_json::from_str(log.lines().find(|line| line.contains("session closed")).unwrap()).unwrap();
    assert_eq!(
        json!([record["session"], record["subscriptions"], record["failed_requests"]]),
        json!([1, 2, 1])
    );
    assert!(run_trace(&["--viewer=1"]).assert_success().contains("closed after"));
    assert!(!egress.request_admin("/metrics").unwrap().contains("cam"));
}

#[test]
fn clip_refuses_bad_input_and_leaves_no_file() {
    let (relay, directory) = (Relay::start("r0", &[]), tempfile::tempdir().unwrap());
    let output_path = directory.path().join("goal.mp4");
    let run_clip = |from: &str, path: &std::path::Path| {
        run_command(&[
            "clip",
            "--relay",
            &relay.address,
            "match/cam",
            "--from",
            from,
            "--output",
            path.to_str().unwrap(),
        ])
    };

    run_clip("30s", &output_path).assert_failure(2, &["such as -30s"]);
    run_clip("-30s", directory.path()).assert_failure(2, &["not a regular file"]);
    run_clip("-30s", &output_path.join("missing")).assert_failure(2, &["cannot create"]);
    run_clip("-30s", &output_path).assert_failure(1, &["/match/cam/catalog.json has no publisher"]);

    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
