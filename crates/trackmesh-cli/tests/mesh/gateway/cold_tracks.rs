//! Viewers that move to a track which another viewer has just started, at a later group.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use moq_tokio::moq_net::track;

use super::clients::{Gateway, MoqClient, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{JsonPublisher, JsonSubscriber, Relay, TIMEOUT};

async fn subscribe_from(
    viewer: &MoqClient,
    name: &str,
    start: Option<u64>,
    max_age_s: u64,
) -> track::Subscriber {
    let broadcast = await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();
    let subscription = track::Subscription::default()
        .with_max_age(Duration::from_secs(max_age_s))
        .with_start(start.map(track::Position::group));
    await_with_timeout("the subscription", broadcast.track(name).unwrap().subscribe(subscription))
        .await
        .unwrap()
}

/// Reads until `track` has had all of `expected`, and asserts that it has no other group.
async fn expect_sequences(track: &mut track::Subscriber, expected: Range<u64>, timeout: Duration) {
    let mut sequences = BTreeSet::new();
    while sequences.len() < expected.clone().count()
        && let Ok(group) = tokio::time::timeout(timeout, track.recv_group()).await
    {
        sequences.insert(group.unwrap().unwrap().sequence);
    }
    assert_eq!(sequences, BTreeSet::from_iter(expected), "the second viewer has skipped groups");
}

async fn check_second_viewer_of_a_native_track(version: &str, timeout: Duration) {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (first_viewer, second_viewer) =
        (gateway.connect_client(), gateway.connect_with_version("ws", "/", version));
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    (0..10).for_each(|_| publisher.write_frame("/cam/audio", true, b"key"));
    JsonSubscriber::spawn(&[&relay], &["/"]).receive_until("the last group", |event, _| event["group"] == 9);
    let mut first_track = subscribe_from(&first_viewer, "audio", None, 0).await;
    expect_group(&mut first_track, 9, "key").await;

    let mut track = subscribe_from(&second_viewer, "audio", Some(6), 5).await;

    expect_sequences(&mut track, 6..10, timeout).await;
    publisher.write_frame("/cam/audio", true, b"key");
    expect_group(&mut first_track, 10, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn second_viewer_of_a_native_track_starts_at_the_group_that_it_names() {
    for version in ["moq-lite-04", "moq-lite-05", "moq-lite-06"] {
        check_second_viewer_of_a_native_track(version, TIMEOUT).await;
    }
}

/// Bug 516.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the second viewer has skipped groups")]
async fn moq_transport_viewer_of_a_native_track_starts_at_the_group_that_it_names() {
    check_second_viewer_of_a_native_track("moq-transport-22", Duration::from_secs(3)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn second_viewer_starts_at_the_group_that_it_names_after_one_without_a_max_age() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let [encoder, local_viewer] = [(); 2].map(|()| ingest.connect_client());
    let (first_viewer, second_viewer) =
        (egress.connect_with_version("http", "/", "moq-transport-14"), egress.connect_url("ws", "/"));
    let camera = encoder.publish_camera("cam");
    let mut local_track = subscribe_from(&local_viewer, VIDEO_TRACK, None, 5).await;
    for sequence in 0..20 {
        if sequence == 1 {
            // The earlier groups share mesh group 0.
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        camera.start_group(sequence, "key").finish().unwrap();
        expect_group(&mut local_track, sequence, "key").await;
    }
    let mut first_track = subscribe_from(&first_viewer, VIDEO_TRACK, None, 0).await;
    expect_group(&mut first_track, 19, "key").await;

    let mut track = subscribe_from(&second_viewer, VIDEO_TRACK, Some(10), 5).await;

    expect_sequences(&mut track, 10..20, TIMEOUT).await;
}
