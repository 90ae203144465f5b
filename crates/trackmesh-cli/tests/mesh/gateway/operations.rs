//! The admin API, limits and shutdown.

use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::Signal;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout};
use crate::harness::{ConfigDirectory, Process, Relay, spawn_synthetic_publisher, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lists_sessions_and_counts_refusals() {
    let mut relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--max-sessions=2"]);
    wait_until("readiness", || gateway.request_admin("/readyz").is_ok());
    let (encoder, viewer) =
        (gateway.connect_url("http", "/?source_priority=7"), gateway.connect_url("ws", "/"));
    let _camera = encoder.publish_camera("cam");
    viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();

    gateway.connect_url("http", "/?source_priority=256").assert_closed("App(10)").await;
    gateway.connect_client().assert_closed("App(8)").await;

    let sessions: Vec<serde_json::Value> =
        serde_json::from_str(&gateway.request_admin("/v1/sessions").unwrap()).unwrap();
    let fields = ["kind", "transport", "source_priority", "broadcasts"];
    let mut rows =
        Vec::from_iter(sessions.iter().map(|session| fields.map(|name| session[name].to_string()).join(" ")));
    rows.sort();
    assert_eq!(rows, [r#""publisher" "webtransport" 7 ["cam"]"#, r#""subscriber" "websocket" 128 []"#]);
    let metrics = gateway.request_admin("/metrics").unwrap();
    for series in ["viewers 1", r#"refusals_total{reason="too_many_sessions"} 1"#] {
        assert!(metrics.contains(&format!("\ntrackmesh_gateway_{series}")), "{metrics}");
    }
    relay.process.kill();
    wait_until("status 503", || {
        matches!(gateway.request_admin("/readyz"), Err(ureq::Error::StatusCode(503)))
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn closes_sessions_and_hands_over_its_port_at_sigterm() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_url("ws", "/"));
    let _camera = encoder.publish_camera("cam");
    viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();

    gateway.process.send_signal(Signal::SIGTERM);
    let successor = Process::spawn(&["gateway", "--listen", &gateway.address, "--relay", &relay.address]);

    encoder.assert_closed("App(9)").await;
    // The WebSocket client may report a close without its code.
    await_with_timeout("the close", viewer.connection.closed()).await.unwrap_err();
    gateway.process.wait_for_exit().assert_success();
    successor.wait_for_stderr("gateway is listening");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn drains_until_its_clients_have_left() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &["--drain-timeout=10m"]);
    let viewer = gateway.connect_client();
    gateway.process.wait_for_stderr("session established");

    gateway.process.send_signal(Signal::SIGTERM);

    // A client that does not reconnect ends without an error at `GOAWAY`.
    await_with_timeout("GOAWAY", viewer.connection.closed()).await.unwrap();
    gateway.process.wait_for_exit().assert_success();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reports_each_switch_of_a_broadcast_without_viewers() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let spawn_source = |priority| {
        spawn_synthetic_publisher(&[&relay], &["/cam/catalog.json", "--source-priority", priority])
    };
    let (_camera, observer) = (spawn_source("200"), gateway.connect_client());
    await_with_timeout("the broadcast", observer.viewed.routed_broadcast("cam")).await.unwrap();
    wait_until("the camera is on air", || relay.list_tracks().iter().any(|track| track.head_seq > 30));

    let mut replacement = spawn_source("255");
    gateway
        .process
        .wait_for_stderr(r#""broadcast":"/cam","source_priority":255,"previous_source_priority":200"#);
    replacement.kill();

    gateway.wait_for_metric("gateway_backups_on_air", 1);
    gateway.wait_for_metric("gateway_source_switches_total", 2);
    let _replacement = spawn_source("255");
    gateway.wait_for_metric("gateway_backups_on_air", 0);
}

#[cfg(target_os = "linux")]
#[test]
fn raises_its_descriptor_limit() {
    let relay = Relay::start("r0", &[]);
    let script = r#"ulimit -Sn 64; exec "$0" gateway --listen=127.0.0.1:0 --relay "$1""#;
    let arguments = ["-c", script, env!("CARGO_BIN_EXE_trackmesh"), &relay.address];
    let gateway = Process::spawn_command(Process::create_command("sh").args(arguments));
    gateway.wait_for_stderr("gateway is listening");

    let (mut soft_limit, mut hard_limit) = (0, 0);
    rlimit::prlimit(
        gateway.get_pid().as_raw(),
        rlimit::Resource::NOFILE,
        None,
        Some((&mut soft_limit, &mut hard_limit)),
    )
    .unwrap();
    assert_eq!(soft_limit, hard_limit);
}

/// Replaces `path` atomically with a key and its certificate, which is valid between `day_offsets` from now.
/// Returns its expiry as Unix time.
fn install_certificate(path: &str, day_offsets: [i64; 2]) -> u64 {
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let [start, end] = day_offsets.map(|day_count| now.saturating_add_signed(day_count * 86_400));
    let mut parameters = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    [parameters.not_before, parameters.not_after] =
        [start, end].map(|time| (UNIX_EPOCH + Duration::from_secs(time)).into());
    let (key, next_path) = (rcgen::KeyPair::generate().unwrap(), format!("{path}.next"));
    std::fs::write(&next_path, parameters.self_signed(&key).unwrap().pem() + &key.serialize_pem()).unwrap();
    std::fs::rename(next_path, path).unwrap();
    end
}

#[test]
fn keeps_a_valid_certificate_if_the_next_is_expired_or_not_valid_yet() {
    let (relay, directory) = (Relay::start("r0", &[]), ConfigDirectory::create(""));
    let path = directory.get_path("gateway.pem");
    install_certificate(&path, [2, 3]);
    let gateway = Gateway::start(&relay, &["--listen-cert", &path, "--listen-key", &path]);
    for (day_offsets, expected_text) in [([-2, -1], "has expired"), ([2, 3], "not valid yet")] {
        let expiry = install_certificate(&path, [-1, 1]);
        gateway.wait_for_metric("reload_failed", 0);
        gateway.wait_for_metric("certificate_expiry_timestamp_seconds", expiry);
        gateway.wait_for_metric("ready", 1);

        install_certificate(&path, day_offsets);

        gateway.wait_for_metric("reload_failed", 1);
        gateway.wait_for_metric("certificate_expiry_timestamp_seconds", expiry);
        gateway.process.wait_for_stderr(expected_text);
    }
}

#[test]
fn is_not_ready_with_a_certificate_that_is_not_valid_yet() {
    let (relay, directory) = (Relay::start("r0", &[]), ConfigDirectory::create(""));
    let path = directory.get_path("gateway.pem");
    install_certificate(&path, [2, 3]);

    let gateway = Gateway::start(&relay, &["--listen-cert", &path, "--listen-key", &path]);

    let url = format!("http://{}/readyz", gateway.admin_address);
    let request = ureq::get(url).config().proxy(None).http_status_as_error(false).build();
    let body = request.call().unwrap().body_mut().read_to_string().unwrap();
    assert_eq!(body, "not ready: the certificate is not valid yet\n");
}
