//! Encoders and viewers that move between sessions and gateways.

use std::time::Duration;

use moq_tokio::moq_net::{Hop, Timestamp, origin};

use super::clients::{Camera, Gateway, MoqClient, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{JsonPublisher, Relay};

async fn read_first_hop(viewer: &MoqClient, name: &str) -> Hop {
    let mut announcements = viewer.viewed.announced();
    loop {
        let update = await_with_timeout("the announcement", announcements.next()).await.unwrap();
        if update.prefix.as_str() == name {
            return *update.route.hops.iter().next().unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn gateways_agree_on_the_first_hop_of_each_broadcast() {
    let relay = Relay::start("r0", &[]);
    let gateways = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, mut publisher) = (gateways[0].connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    let _camera = encoder.publish_camera("cam");
    publisher.write_frame("/native/video", true, b"key");
    let viewers = gateways.each_ref().map(Gateway::connect_client);

    for name in ["cam", "native"] {
        assert_eq!(
            read_first_hop(&viewers[0], name).await,
            read_first_hop(&viewers[1], name).await,
            "{name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn retracts_a_viewed_broadcast_when_its_encoder_leaves() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let _track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();

    drop((camera, encoder));

    await_with_timeout("the retraction", broadcast.closed()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_only_the_newest_group_of_a_track_that_is_older_than_its_session() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_client());
    let mut camera = encoder.publish_camera("cam");
    for second in 0..15 {
        camera.video.write_frame(Timestamp::from_secs(second).unwrap(), "key").unwrap();
    }

    expect_group(&mut viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap(), 14, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn announces_again_when_an_encoder_with_the_same_hop_has_lower_group_numbers() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [old_encoder, new_encoder, viewer] = [(); 3].map(|()| gateway.connect_client());
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let write_groups = |camera: Camera, first_sequence| async move {
        for sequence in first_sequence.. {
            camera.start_group(sequence, "key").finish().unwrap();
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    tokio::spawn(write_groups(old_encoder.publish_camera_with("cam", route.clone()), 1_000_000));
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    tokio::spawn(async move { while let Ok(Some(_)) = track.recv_group().await {} });

    tokio::spawn(write_groups(new_encoder.publish_camera_with("cam", route), 0));

    await_with_timeout("the retraction", broadcast.closed()).await;
}
