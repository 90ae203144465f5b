//! Tests that show open bugs, and are expected to fail.

use std::time::Duration;

use moq_tokio::moq_net::track;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::{JsonPublisher, JsonSubscriber, Relay, wait_until};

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

/// Bug 516.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the second viewer has skipped groups")]
async fn second_viewer_of_a_native_track_starts_at_the_group_that_it_names() {
    let relay = Relay::start("r0", &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    (0..10).for_each(|_| publisher.write_frame("/cam/audio", true, b"key"));
    JsonSubscriber::spawn(&[&relay], &["/"]).receive_until("the last group", |event, _| event["group"] == 9);
    let gateway = Gateway::start(&relay, &[]);
    let [first_viewer, second_viewer] = [(); 2].map(|()| gateway.connect_client());
    let mut first_track = first_viewer.subscribe_track("cam", "audio").await.unwrap();
    expect_group(&mut first_track, 9, "key").await;

    let broadcast =
        await_with_timeout("the broadcast", second_viewer.viewed.routed_broadcast("cam")).await.unwrap();
    let subscription = track::Subscription::default()
        .with_max_age(Duration::from_secs(5))
        .with_start(track::Position::group(8));
    let mut track = broadcast.track("audio").unwrap().subscribe(subscription).await.unwrap();
    let mut sequences = receive_sequences(&mut track, 9).await;
    publisher.write_frame("/cam/audio", true, b"key");

    sequences.extend(receive_sequences(&mut track, 10).await);
    assert!(sequences.contains(&8), "the second viewer has skipped groups");
}

/// Bug 517.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the old broadcast has a frame of the new encoder")]
async fn request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let [old_encoder, new_encoder, observer] = [(); 3].map(|()| gateway.connect_client());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = std::mem::replace(&mut gateway.address, listener.local_addr().unwrap().to_string());
    let (downlink, mut is_open) = watch::channel(true);
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut server_reader, mut server_writer) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut server_writer).await });
        let mut buffer = [0; 4096];
        while let byte_count @ 1.. = server_reader.read(&mut buffer).await? {
            drop(is_open.wait_for(|is_open| *is_open).await);
            client_writer.write_all(&buffer[..byte_count]).await?;
        }
        std::io::Result::Ok(())
    });
    // This version subscribes without asking for the track's properties first.
    let mut config = moq_tokio::connect::Config::default();
    config.version = vec!["moq-lite-04".parse().unwrap()];
    let viewer = gateway.connect_with_config("ws", "/", config);
    let _old_camera = old_encoder.publish_camera("cam");
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let old_broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    let observed_broadcast = observer.viewed.routed_broadcast("cam").await.unwrap();

    downlink.send_replace(false);
    let new_camera = new_encoder.publish_camera("cam");
    new_camera.start_group(0, "new").finish().unwrap();
    await_with_timeout("the retraction", observed_broadcast.closed()).await;
    await_with_timeout("the next announcement", observer.viewed.routed_broadcast("cam")).await.unwrap();
    let input = old_broadcast.track(VIDEO_TRACK).unwrap();
    let reader = tokio::spawn(async move {
        let mut track = input.subscribe(None).await.ok()?;
        read_frame(&mut track.recv_group().await.ok()??).await.ok()?
    });
    wait_until("the request", || {
        let mut interest = relay.list_sessions().into_iter().flat_map(|session| session.outbound.interest);
        reader.is_finished() || interest.any(|entry| entry.prefix.to_string().contains("video"))
    });
    downlink.send_replace(true);

    let frame = await_with_timeout("the answer", reader).await.unwrap();
    assert!(frame.is_none(), "the old broadcast has a frame of the new encoder");
}

/// Bug 523.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the second announcement has closed the session")]
async fn moq_lite_02_viewer_follows_a_broadcast_that_precedes_its_session() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [mut old_publisher, mut new_publisher] = [(); 2].map(|()| JsonPublisher::spawn(&[&relay], &[]));
    old_publisher.write_frame("/cam/video", true, b"old");
    gateway.connect_client().wait_for_announcement("cam").await;
    let mut config = moq_tokio::connect::Config::default();
    config.version = vec!["moq-lite-02".parse().unwrap()];
    let viewer = gateway.connect_with_config("http", "/", config);
    let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
    expect_group(&mut track, 0, "old").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();

    new_publisher.write_frame("/cam/video", true, b"new");

    await_with_timeout("the retraction", broadcast.closed()).await;
    tokio::select! {
        _ = viewer.connection.closed() => panic!("the second announcement has closed the session"),
        Ok(_) = viewer.subscribe_track("cam", "video") => {}
    }
}
