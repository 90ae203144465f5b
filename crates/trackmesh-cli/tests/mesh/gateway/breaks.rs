//! Breaks between the viewers' gateway and its relay.

use std::collections::BTreeSet;

use nix::sys::signal::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::{JsonPublisher, JsonSubscriber, Relay, wait_until};

/// Returns a gateway that can reach `relay` only while the result is true.
async fn start_gateway_behind_proxy(relay: &Relay, flags: &[&str]) -> (Gateway, watch::Sender<bool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, relay_address) = (listener.local_addr().unwrap().to_string(), relay.address.clone());
    let (sender, is_connected) = watch::channel(true);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let Ok(mut server) = TcpStream::connect(&relay_address).await else { return };
            let mut is_connected = is_connected.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_connected.wait_for(|is_connected| !is_connected) => {}
                    _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
                }
            });
        }
    });
    (Gateway::start_with_address(&address, flags), sender)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn break_does_not_retract_a_broadcast_that_has_a_backup() {
    let relay = Relay::start("r0", &[]);
    let [mut main, mut backup] =
        ["2", "1"].map(|priority| JsonPublisher::spawn(&[&relay], &["--source-priority", priority]));
    // The order in which the listing loses catalogs depends on their names, and on which began first.
    let names = Vec::from_iter((0..8).map(|index| format!("cam-{index}")));
    for (index, name) in names.iter().enumerate() {
        let mut sources = [(&mut main, "main", 1 + index / 4), (&mut backup, "backup", 1 + index / 2 % 2)];
        sources.rotate_left(index % 2);
        for (publisher, payload, catalog_count) in sources {
            let track_count = relay.list_tracks().len() + catalog_count;
            for catalog in &["catalog", "catalog.json"][..catalog_count] {
                publisher.write_frame(&format!("/{name}/{catalog}"), true, payload.as_bytes());
            }
            wait_until("the catalogs", || relay.list_tracks().len() == track_count);
        }
    }
    let (gateway, link) = start_gateway_behind_proxy(&relay, &[]).await;
    wait_until("readiness", || gateway.request_admin("/readyz").is_ok());
    let (viewer, mut tracks) = (gateway.connect_client(), Vec::new());
    for name in &names {
        expect_group(tracks.push_mut(viewer.subscribe_track(name, "catalog").await.unwrap()), 0, "main")
            .await;
    }
    backup.write_frame("/unviewed/video", true, b"backup");
    let unviewed =
        await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("unviewed")).await.unwrap();

    link.send_replace(false);
    await_with_timeout("an empty listing", unviewed.closed()).await;
    names.iter().for_each(|name| main.write_frame(&format!("/{name}/catalog"), true, b"main"));
    link.send_replace(true);

    for track in &mut tracks {
        expect_group(track, 1, "main").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn delivers_the_tail_of_an_encoder_that_is_replaced_during_a_break() {
    let relay = Relay::start("r0", &[]);
    let (ingest, (egress, link)) =
        (Gateway::start(&relay, &[]), start_gateway_behind_proxy(&relay, &[]).await);
    let [old_encoder, new_encoder, viewer] = [&ingest, &ingest, &egress].map(Gateway::connect_client);
    let (old_camera, _other_camera) =
        (old_encoder.publish_camera("cam"), new_encoder.publish_camera("unviewed"));
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/cam/video%2Fhd"]);
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let local_viewer = ingest.connect_client();
    let mut local_track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    old_camera.start_group(0, "old").finish().unwrap();
    for track in [&mut local_track, &mut track] {
        expect_group(track, 0, "old").await;
    }
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    let unviewed =
        await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("unviewed")).await.unwrap();

    link.send_replace(false);
    await_with_timeout("an empty listing", unviewed.closed()).await;
    for sequence in 1..=20 {
        old_camera.start_group(sequence, "old").finish().unwrap();
        let mut group = expect_group(&mut local_track, sequence, "old").await;
        assert!(read_frame(&mut group).await.unwrap().is_none());
    }
    drop((old_camera, old_encoder));
    subscriber.wait_for_event("track_ended");
    let _new_camera = new_encoder.publish_camera("cam");
    subscriber.wait_for_event("track_started");
    link.send_replace(true);

    let mut sequences = BTreeSet::new();
    while let Ok(Some(mut group)) = await_with_timeout("a group", track.recv_group()).await {
        assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, "old");
        sequences.insert(group.sequence);
    }
    assert_eq!(sequences, BTreeSet::from_iter(1..=20));
    await_with_timeout("the retraction", broadcast.closed()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn drain_delivers_the_last_frames_of_an_encoder_that_has_left() {
    let relay = Relay::start("r0", &[]);
    let (mut ingest, link) = start_gateway_behind_proxy(&relay, &["--drain-timeout=1s"]).await;
    let egress = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(0, "first").finish().unwrap();
    expect_group(&mut track, 0, "first").await;

    link.send_replace(false);
    wait_until("the break", || ingest.request_admin("/readyz").is_err());
    let group = camera.start_group(1, "last");
    await_with_timeout("the start of the transfer", group.used()).await.unwrap();
    group.finish().unwrap();
    await_with_timeout("the acknowledgement", group.unused()).await.unwrap();
    ingest.process.send_signal(nix::sys::signal::Signal::SIGTERM);
    drop(await_with_timeout("the close", encoder.connection.closed()).await);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    link.send_replace(true);

    expect_group(&mut track, 1, "last").await;
    ingest.process.wait_for_exit().assert_success();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn moq_transport_viewer_gets_no_clean_end_of_a_lost_track() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, viewer) =
        (ingest.connect_client(), egress.connect_with_version("http", "/", "moq-transport-19"));
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(0, "key").finish().unwrap();
    expect_group(&mut track, 0, "key").await;

    ingest.process.send_signal(Signal::SIGINT);

    assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());
}
