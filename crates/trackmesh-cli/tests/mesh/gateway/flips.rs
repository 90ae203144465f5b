//! The tracks that a gateway receives before a viewer requests them.

use std::time::Duration;

use moq_tokio::moq_net::track::Subscription;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{Relay, wait_until};

/// Waits until the interest set of the gateway `egress` is `expected`.
fn wait_for_interest(relay: &Relay, expected: &[&str]) {
    wait_until(&format!("interest {expected:?}"), || {
        let sessions = relay.list_sessions().into_iter().filter(|session| session.peer == "egress");
        let prefixes = sessions.flat_map(|session| session.outbound.interest).map(|entry| entry.prefix);
        prefixes.map(|prefix| prefix.to_string()).eq(expected.iter().copied())
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn requests_the_media_with_the_catalog_and_releases_it_without_a_viewer() {
    let relay = Relay::start("r0", &[]);
    let (ingest, egress) = (Gateway::start(&relay, &[]), Gateway::start(&relay, &["--name=egress"]));
    let (encoder, local_viewer) = (ingest.connect_client(), ingest.connect_client());
    let camera = encoder.publish_camera("match/cam-1");
    let _open_group = camera.start_group(0, "key");
    let mut local_track = local_viewer.subscribe_track("match/cam-1", VIDEO_TRACK).await.unwrap();
    expect_group(&mut local_track, 0, "key").await;
    // The listing is ordered, so `egress` has listed the video once it announces a later broadcast.
    let (_later_camera, viewer) = (encoder.publish_camera("other/cam"), egress.connect_client());
    viewer.wait_for_announcement("other/cam").await;

    let mut catalog = viewer.subscribe_track("match/cam-1", "catalog.json").await.unwrap();
    catalog.recv_group().await.unwrap();

    wait_for_interest(&relay, &["/match/cam-1/catalog.json"]);
    // The catalog's group has 3 messages or 4, and so has the video's.
    let sessions = relay.list_sessions().into_iter().filter(|session| session.peer == "egress");
    let frame_count: u64 = sessions.map(|session| session.outbound.frame_count).sum();
    assert!(frame_count > 4, "the gateway has received only {frame_count} frames");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn prefetches_siblings_until_the_last_viewer_leaves() {
    let relay = Relay::start("r0", &[]);
    let ingest = Gateway::start(&relay, &[]);
    let egress = Gateway::start(&relay, &["--name=egress", "--prefetch-siblings"]);
    let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
    let cameras = ["match/cam-1", "match/cam-2", "other/cam-1"].map(|name| encoder.publish_camera(name));
    let _open_groups = cameras.each_ref().map(|camera| camera.start_group(0, "key"));

    let mut track = viewer.subscribe_track("match/cam-1", VIDEO_TRACK).await.unwrap();
    expect_group(&mut track, 0, "key").await;

    let expected = ["1/catalog.json", "1/video%2Fhd", "2/catalog.json", "2/video%2Fhd"]
        .map(|suffix| format!("/match/cam-{suffix}"));
    wait_for_interest(&relay, &expected.each_ref().map(String::as_str));
    let mut sibling_track = viewer.subscribe_track("match/cam-2", VIDEO_TRACK).await.unwrap();
    expect_group(&mut sibling_track, 0, "key").await;
    drop((track, sibling_track));
    wait_for_interest(&relay, &[]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fetches_the_groups_before_a_flip_only_once_a_moq_transport_viewer_arrives() {
    const FRAME_BYTES: usize = 40_000;
    let relay = Relay::start("r0", &[]);
    let (ingest, egress) = (Gateway::start(&relay, &[]), Gateway::start(&relay, &["--name=egress"]));
    let (encoder, local_viewer, payload) =
        (ingest.connect_client(), ingest.connect_client(), "x".repeat(FRAME_BYTES));
    let camera = encoder.publish_camera("cam");
    let mut local_track = None;
    // The groups of a track's first 2 s share a mesh group.
    for sequence in 0..15 {
        camera.start_group(sequence, &payload).finish().unwrap();
        if local_track.is_none() {
            local_track = Some(local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap());
        }
        expect_group(local_track.as_mut().unwrap(), sequence, &payload).await;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    let viewer = egress.connect_client();
    viewer.wait_for_announcement("cam").await;
    let request = viewer.viewed.routed_broadcast("cam").await.unwrap().track(VIDEO_TRACK).unwrap();
    let mut track =
        request.subscribe(Subscription::default().with_max_age(Duration::from_secs(2))).await.unwrap();

    expect_group(&mut track, 14, &payload).await;

    assert!(tokio::time::timeout(Duration::from_millis(500), track.recv_group()).await.is_err());
    let _other_viewer = egress.connect_with_version("http", "/", "moq-transport-22");
    assert!(await_with_timeout("an earlier group", track.recv_group()).await.unwrap().unwrap().sequence < 14);
}
