//! Slow viewers, and viewers that find the gateway full.

use std::time::Duration;

use moq_tokio::moq_net::{Timestamp, track};

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, build_config, expect_group, read_frame};
use crate::harness::{Relay, wait_until};

/// Exceeds what the sockets and the flow control of a WebSocket session hold.
const LARGE_FRAME_BYTES: usize = 12 << 20;

/// Returns whether a viewer that updates its max age from 1 s to `max_age` gets a large group whose link fails for 4 s after a later group has begun.
async fn receives_delayed_group(max_age: Duration) -> (Gateway, bool) {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &["--track=long"]);
    let encoder = gateway.connect_client();
    let mut camera = encoder.create_camera("cam");
    // A client lowers its max age to that of the track.
    let info = track::Info::default().with_max_age(Duration::from_secs(60));
    camera.video = camera.broadcast.create_track("long", info).unwrap();
    camera.broadcast.announce(Default::default()).unwrap();
    let (viewer, link) = gateway.connect_through_proxy().await;
    let broadcast = await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();
    let preferences = track::Subscription::default().with_max_age(Duration::from_secs(1));
    let request = broadcast.track("long").unwrap().subscribe(preferences);
    let mut video = await_with_timeout("the subscription", request).await.unwrap();
    let mut group = camera.start_group(0, "key-0");
    let mut first_group = expect_group(&mut video, 0, "key-0").await;
    video.update(track::Subscription::default().with_max_age(max_age)).unwrap();
    // The client sends an update at the next read.
    assert!(tokio::time::timeout(Duration::ZERO, video.recv_group()).await.is_err());
    let other_viewer = gateway.connect_client();
    let mut other_video = other_viewer.subscribe_track("cam", "long").await.unwrap();
    expect_group(&mut other_video, 0, "key-0").await;
    // The request follows the update on the same connection.
    viewer.subscribe_track("cam", "catalog.json").await.unwrap().recv_group().await.unwrap();

    link.send_replace(false);
    group.write_frame(Timestamp::ZERO, vec![0; LARGE_FRAME_BYTES]).unwrap();
    group.finish().unwrap();
    let _next_group = camera.start_group(1, "key-1");
    expect_group(&mut other_video, 1, "key-1").await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    link.send_replace(true);

    expect_group(&mut video, 1, "key-1").await;
    (gateway, matches!(read_frame(&mut first_group).await, Ok(Some(_))))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn slow_viewer_skips_a_group_that_exceeds_its_max_age() {
    let (gateway, is_received) = receives_delayed_group(Duration::from_secs(1)).await;
    assert!(!is_received);
    assert!(!gateway.request_admin("/metrics").unwrap().contains("skipped_groups_total 0\n"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn slow_viewer_gets_a_group_within_the_max_age_of_its_update() {
    assert!(receives_delayed_group(Duration::from_secs(60)).await.1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn slow_moq_transport_viewer_skips_a_group_after_the_delivery_timeout() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let encoder = gateway.connect_client();
    let camera = encoder.publish_camera("cam");
    let mut group = camera.start_group(0, "key-0");
    let (link, mut viewers) = (tokio::sync::watch::Sender::new(true), Vec::new());
    for version in ["moq-transport-14", "moq-transport-22"] {
        let viewer =
            gateway.connect_with_links(build_config(version), link.subscribe(), link.subscribe()).await;
        let mut video = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
        viewers.push((expect_group(&mut video, 0, "key-0").await, video, viewer));
    }

    link.send_replace(false);
    group.write_frame(Timestamp::ZERO, vec![0; LARGE_FRAME_BYTES]).unwrap();
    group.finish().unwrap();
    let _next_group = camera.start_group(1, "key-1");
    gateway.wait_for_metric("gateway_skipped_groups_total", 2);
    link.send_replace(true);

    for (first_group, video, _) in &mut viewers {
        expect_group(video, 1, "key-1").await;
        assert!(!matches!(read_frame(first_group).await, Ok(Some(_))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn full_gateway_reports_it_and_redirects_viewers() {
    let relay = Relay::start("r0", &[]);
    let overflow_gateway = Gateway::start(&relay, &[]);
    let encoder = overflow_gateway.connect_client();
    let camera = encoder.publish_camera("match/cam");
    let _group = camera.start_group(0, "key");
    let overflow_flag = format!("--overflow-url=ws://{}", overflow_gateway.address);
    let gateway = Gateway::start(&relay, &["--max-sessions=1", &overflow_flag]);
    let read_load = || gateway.request_admin("/v1/load").unwrap().parse::<serde_json::Value>().unwrap();
    wait_until("room for a viewer", || gateway.request_admin("/readyz?role=viewer").is_ok());
    assert_eq!(read_load()["spare_viewers"], 1);

    let _first_viewer = gateway.connect_client();
    gateway.wait_for_metric("gateway_sessions", 1);

    assert_eq!(read_load()["accepts_viewers"], false);
    assert!(matches!(gateway.request_admin("/readyz?role=viewer"), Err(ureq::Error::StatusCode(503))));
    assert!(matches!(gateway.request_admin("/readyz?role=viewers"), Err(ureq::Error::StatusCode(400))));
    gateway.request_admin("/readyz").unwrap();
    let (viewed, url) = (moq_tokio::origin::spawn(), format!("ws://{}/match", gateway.address));
    let mut config = moq_tokio::connect::Config::default();
    config.bind = Some("127.0.0.1:0".parse().unwrap());
    let client = config.init(Default::default()).unwrap().with_subscriber(viewed.clone());
    let _connection = client.connect(url.parse::<url::Url>().unwrap());
    await_with_timeout("the broadcast", viewed.consume().routed_broadcast("cam")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_gets_an_estimate_of_its_link() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    for version in ["moq-lite-03", "moq-lite-06"] {
        let viewer = gateway.connect_with_version("http", "/", version);
        let mut estimate = viewer.connection.recv_bandwidth();
        while await_with_timeout("an estimate", estimate.changed()).await.unwrap().is_none() {}
    }
}
