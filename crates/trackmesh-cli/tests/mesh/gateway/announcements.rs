//! Announcements and retractions in each MoQ version, and on links that stall.

use std::time::Duration;

use moq_tokio::moq_net::announce;
use tokio::sync::watch;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, build_config, expect_group, read_frame};
use crate::harness::{JsonPublisher, Relay, wait_for_value};

const LITE_VERSIONS: [&str; 6] =
    ["moq-lite-01", "moq-lite-02", "moq-lite-03", "moq-lite-04", "moq-lite-05", "moq-lite-06"];

async fn expect_update(updates: &mut announce::Consumer, name: &str, is_active: bool) {
    let update = await_with_timeout("an update", updates.next()).await.unwrap();
    assert_eq!((update.prefix.as_str(), update.kind.is_active()), (name, is_active));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_of_each_moq_lite_version_follows_a_broadcast_that_precedes_its_session() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    for version in LITE_VERSIONS {
        let path = format!("/{version}/cam/video");
        publisher.write_frame(&path, true, b"first");
        gateway.connect_client().wait_for_announcement(&format!("{version}/cam")).await;
        let viewer = gateway.connect_with_version("http", &format!("/{version}"), version);
        let mut updates = viewer.viewed.announced();

        for payload in ["first", "second", "third"] {
            expect_update(&mut updates, "cam", true).await;
            let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
            expect_group(&mut track, 0, payload).await;
            publisher.end_track(&path);
            expect_update(&mut updates, "cam", false).await;
            publisher.write_frame(&path, true, if payload == "first" { b"second" } else { b"third" });
        }
    }
}

/// A viewer requests a track of the old encoder while its downlink holds the retraction and the next announcement.
async fn check_request_that_crosses_a_retraction(version: &str, is_uplink_held: bool) {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let [old_encoder, new_encoder, observer] = [(); 3].map(|()| gateway.connect_client());
    let [uplink, downlink] = [(); 2].map(|()| watch::Sender::new(true));
    let viewer =
        gateway.connect_with_links(build_config(version), uplink.subscribe(), downlink.subscribe()).await;
    let _old_camera = old_encoder.publish_camera("cam");
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let old_broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    let observed_broadcast = observer.viewed.routed_broadcast("cam").await.unwrap();

    downlink.send_replace(false);
    uplink.send_replace(!is_uplink_held);
    let new_camera = new_encoder.publish_camera("cam");
    new_camera.start_group(0, "new").finish().unwrap();
    await_with_timeout("the retraction", observed_broadcast.closed()).await;
    expect_group(&mut observer.subscribe_track("cam", VIDEO_TRACK).await.unwrap(), 0, "new").await;
    let input = old_broadcast.track(VIDEO_TRACK).unwrap();
    let reader = tokio::spawn(async move {
        let mut track = input.subscribe(None).await.ok()?;
        read_frame(&mut track.recv_group().await.ok()??).await.ok()?
    });
    tokio::time::sleep(Duration::from_millis(500)).await;
    uplink.send_replace(true);
    downlink.send_replace(true);

    let frame = await_with_timeout("the answer", reader).await.unwrap();
    assert!(frame.is_none(), "the old broadcast has a frame of the new encoder on {version}");
    await_with_timeout("the viewer's retraction", old_broadcast.closed()).await;
    expect_group(&mut viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap(), 0, "new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder() {
    // From 05 on, a viewer asks for the track's properties before it subscribes.
    for (version, is_uplink_held) in [("moq-lite-04", false), ("moq-lite-04", true), ("moq-lite-06", true)] {
        check_request_that_crosses_a_retraction(version, is_uplink_held).await;
    }
}

/// Bug 517.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the old broadcast has a frame of the new encoder")]
async fn moq_transport_request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder() {
    check_request_that_crosses_a_retraction("moq-transport-14", false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_whose_link_stalls_while_a_native_track_restarts_gets_the_next_epoch() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let ((viewer, link), observer) = (gateway.connect_through_proxy().await, gateway.connect_client());
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    publisher.write_frame("/cam/video", true, b"first");
    let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
    expect_group(&mut track, 0, "first").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    let observed_broadcast = observer.viewed.routed_broadcast("cam").await.unwrap();

    link.send_replace(false);
    publisher.end_track("/cam/video");
    await_with_timeout("the retraction", observed_broadcast.closed()).await;
    publisher.write_frame("/cam/video", true, b"second");
    expect_group(&mut observer.subscribe_track("cam", "video").await.unwrap(), 0, "second").await;
    link.send_replace(true);

    await_with_timeout("the viewer's retraction", broadcast.closed()).await;
    expect_group(&mut viewer.subscribe_track("cam", "video").await.unwrap(), 0, "second").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn client_that_publishes_what_it_views_is_no_encoder_of_that() {
    for version in ["moq-lite-04", "moq-lite-05", "moq-lite-06"] {
        let relay = Relay::start("r0", &[]);
        let (gateway, mut publisher) = (Gateway::start(&relay, &[]), JsonPublisher::spawn(&[&relay], &[]));
        let origin = moq_tokio::origin::spawn();
        let client = gateway.connect_with_origins("http", "/", build_config(version), origin.clone(), origin);
        publisher.write_frame("/viewed/video", true, b"key");
        expect_group(&mut client.subscribe_track("viewed", "video").await.unwrap(), 0, "key").await;

        let _camera = client.publish_camera("own");

        let sessions = wait_for_value("the client's broadcast", || {
            gateway.request_admin("/v1/sessions").ok().filter(|sessions| sessions.contains(r#""own""#))
        });
        assert!(!sessions.contains("viewed"), "{version}: {sessions}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn client_that_announces_what_it_views_at_another_gateway_is_no_encoder_of_that() {
    for version in ["moq-lite-04", "moq-lite-05", "moq-lite-06"] {
        let relay = Relay::start("r0", &[]);
        let (gateways, origin) = ([0, 1].map(|_| Gateway::start(&relay, &[])), moq_tokio::origin::spawn());
        let connect_client = |gateway: &Gateway| {
            gateway.connect_with_origins("http", "/", build_config(version), origin.clone(), origin.clone())
        };
        let encoder = gateways[0].connect_with_version("http", "/", version);
        let camera = encoder.publish_camera("viewed");
        camera.start_group(0, "key").finish().unwrap();
        let observer = gateways[1].connect_with_version("http", "/", version);
        let mut track = observer.subscribe_track("viewed", VIDEO_TRACK).await.unwrap();
        expect_group(&mut track, 0, "key").await;
        let first_client = connect_client(&gateways[0]);
        expect_group(&mut first_client.subscribe_track("viewed", VIDEO_TRACK).await.unwrap(), 0, "key").await;

        let second_client = connect_client(&gateways[1]);
        let _camera = second_client.publish_camera("own");

        wait_for_value("a session that publishes only `own`", || {
            let sessions = gateways[1].request_admin("/v1/sessions").ok();
            sessions.filter(|sessions| sessions.contains(r#""own""#) && !sessions.contains("viewed"))
        });
        camera.start_group(1, "next").finish().unwrap();
        expect_group(&mut track, 1, "next").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_moq_transport_draft_lists_a_broadcast_until_its_retraction() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let encoder = gateway.connect_client();
    let (first_camera, mut viewers) = (encoder.publish_camera("match/cam-1"), Vec::new());
    for draft in 16..=22 {
        let viewer = gateway.connect_with_version("http", "/", &format!("moq-transport-{draft}"));
        viewer.wait_for_announcement("match/cam-1").await;
        viewers.push(viewer);
    }

    let _second_camera = encoder.publish_camera("match/cam-2");
    for viewer in &viewers {
        viewer.wait_for_announcement("match/cam-2").await;
    }
    drop(first_camera);

    for viewer in &viewers {
        await_with_timeout("the retraction", async {
            while viewer.viewed.request_broadcast("match/cam-1").await.is_ok() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        })
        .await;
    }
}
