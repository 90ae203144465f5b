//! Tests that show open bugs, and are expected to fail.

use moq_tokio::moq_net::track;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::Relay;

/// Returns the groups that arrive before group `last_sequence`.
async fn receive_sequences(track: &mut track::Subscriber, last_sequence: u64) -> Vec<u64> {
    let mut sequences = Vec::new();
    loop {
        match await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap().sequence {
            sequence if sequence == last_sequence => return sequences,
            sequence => sequences.push(sequence),
        }
    }
}

/// Bug 515.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the move has dropped group 1")]
async fn viewer_that_moves_gets_a_group_that_a_newer_one_has_overtaken() {
    let relay = Relay::start("r0", &[]);
    let mut gateways = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, origin) = (gateways[1].connect_client(), moq_tokio::origin::spawn());
    let camera = encoder.publish_camera("cam");
    let viewer = gateways[0].connect_with_origin("http", "/", Default::default(), origin.clone());
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    for sequence in [0, 2] {
        camera.start_group(sequence, "key").finish().unwrap();
        expect_group(&mut track, sequence, "key").await;
    }

    let _new_session = gateways[1].connect_with_origin("http", "/", Default::default(), origin);
    gateways[1].wait_for_metric("gateway_sessions", 2);
    let control_viewer = gateways[1].connect_client();
    let mut control_track = control_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    receive_sequences(&mut control_track, 2).await;
    gateways[0].process.send_signal(nix::sys::signal::Signal::SIGTERM);
    gateways[0].process.wait_for_exit().assert_success();
    [1, 3].iter().for_each(|sequence| camera.start_group(*sequence, "key").finish().unwrap());
    let mut sequences = receive_sequences(&mut track, 3).await;
    camera.video.finish().unwrap();

    receive_sequences(&mut control_track, 1).await;
    while let Ok(Some(group)) = await_with_timeout("the end", track.recv_group()).await {
        sequences.push(group.sequence);
    }
    assert!(sequences.contains(&1), "the move has dropped group 1");
}
