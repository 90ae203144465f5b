//! Fetches of past groups that no viewer has received.

use moq_tokio::moq_net::{self, Error, Hop, StreamError, Timestamp, group, origin};

use super::clients::{
    Camera, Gateway, MoqClient, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, expect_group, read_frame,
};
use crate::harness::{JsonPublisher, JsonSubscriber, Relay, start_chain};

/// Returns the one frame of group `sequence`.
async fn fetch_payload(viewer: &MoqClient, track: &str, sequence: u64) -> moq_net::Result<bytes::Bytes> {
    let broadcast = await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await?;
    let track = broadcast.track(track)?;
    let mut group = await_with_timeout("the group", track.fetch_group(sequence, None)).await?;
    let frame = read_frame(&mut group).await?.unwrap();
    assert!(read_frame(&mut group).await?.is_none());
    Ok(frame.payload)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn finds_groups_of_an_encoder_that_skips_numbers() {
    let relays = start_chain::<2>();
    let [ingest, egress] = relays.each_ref().map(|relay| Gateway::start(relay, &[]));
    let [encoder, local_viewer, viewer] = [&ingest, &ingest, &egress].map(Gateway::connect_client);
    let camera = encoder.publish_camera("cam");
    let mut track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let sequences = [100, 101, 102, 110, 111, 500, 501, 502, 503];
    for sequence in sequences {
        if sequence == 102 {
            // The earlier groups share mesh group 0.
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        }
        camera.start_group(sequence, &sequence.to_string()).finish().unwrap();
        expect_group(&mut track, sequence, &sequence.to_string()).await;
    }
    let mut remote_track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    expect_group(&mut remote_track, 503, "503").await;

    for sequence in sequences.into_iter().rev() {
        assert_eq!(fetch_payload(&viewer, VIDEO_TRACK, sequence).await.unwrap(), sequence.to_string());
    }
    for sequence in [0, 105, 504] {
        assert!(matches!(
            fetch_payload(&viewer, VIDEO_TRACK, sequence).await,
            Err(Error::Stream(StreamError::NotFound))
        ));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fetches_from_a_native_track_that_has_no_viewer() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    ["0-0", "1-0", "2-0"]
        .iter()
        .for_each(|score| publisher.write_frame("/cam/score", true, score.as_bytes()));
    JsonSubscriber::spawn(&[&relay], &["/"]).receive_until("the last group", |event, _| event["group"] == 2);

    assert_eq!(fetch_payload(&gateway.connect_client(), "score", 1).await.unwrap(), "1-0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn finds_groups_that_reached_the_gateway_out_of_order() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let [encoder, local_viewer, viewer] = [&ingest, &ingest, &egress].map(Gateway::connect_client);
    let camera = encoder.publish_camera("cam");
    let mut track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    // The gateway would fetch several smaller groups at once.
    let build_payload = |sequence: u64| sequence.to_string().repeat(40_000);
    for sequence in [0, 1, 5, 3, 6, 7, 2, 8, 9] {
        if sequence == 1 {
            // The earlier groups share mesh group 0.
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        }
        camera.start_group(sequence, &build_payload(sequence)).finish().unwrap();
        let mut group = expect_group(&mut track, sequence, &build_payload(sequence)).await;
        assert!(read_frame(&mut group).await.unwrap().is_none());
    }

    for sequence in [2, 5, 3, 7, 1, 6] {
        assert!(fetch_payload(&viewer, VIDEO_TRACK, sequence).await.unwrap() == build_payload(sequence));
    }
    assert!(matches!(
        fetch_payload(&viewer, VIDEO_TRACK, 4).await,
        Err(Error::Stream(StreamError::NotFound))
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn finds_the_groups_of_an_earlier_session_and_not_those_of_another_encoder() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    // Both encoders are silent where the new session starts.
    let build_payload = |label: &str, sequence| {
        if (10..=12).contains(&sequence) { "silence".into() } else { format!("{label} {sequence}") }
    };
    // Each group lasts 1 s.
    let write_group = |camera: &Camera, label: &str, sequence| {
        let mut group = camera.video.create_group(group::Info { sequence }).unwrap();
        let timestamp = Timestamp::from_scale(sequence * VIDEO_TIMESCALE, VIDEO_TIMESCALE).unwrap();
        group.write_frame(timestamp, build_payload(label, sequence)).unwrap();
        group.finish().unwrap();
    };
    let mut sessions = Vec::new();
    for (label, query, first_sequence) in [("other", "/?source_priority=1", 0), ("main", "/", 5)] {
        let (encoder, viewer) = (ingest.connect_url("http", query), ingest.connect_client());
        let camera = encoder.publish_camera_with("cam", route.clone());
        write_group(&camera, label, first_sequence);
        ingest.wait_for_payload("cam", VIDEO_TRACK, &format!("{label} {first_sequence}")).await;
        let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
        expect_group(&mut track, first_sequence, &format!("{label} {first_sequence}")).await;
        // The earlier groups share mesh group 0.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        for sequence in first_sequence + 1..=12 {
            write_group(&camera, label, sequence);
            expect_group(&mut track, sequence, &build_payload(label, sequence)).await;
        }
        sessions.push((encoder, camera, viewer, track));
    }
    let new_session = ingest.connect_client();
    let new_camera = new_session.create_camera("cam");
    (10..=13).for_each(|sequence| write_group(&new_camera, "main", sequence));
    new_camera.broadcast.announce(route).unwrap();
    expect_group(&mut sessions[1].3, 13, "main 13").await;

    let viewer = egress.connect_client();
    for sequence in [9, 5, 7] {
        assert_eq!(fetch_payload(&viewer, VIDEO_TRACK, sequence).await.unwrap(), format!("main {sequence}"));
    }
    assert!(matches!(
        fetch_payload(&viewer, VIDEO_TRACK, 4).await,
        Err(Error::Stream(StreamError::NotFound))
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn finds_the_groups_of_a_track_that_has_finished_under_a_viewer() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let [encoder, local_viewer] = [(); 2].map(|()| ingest.connect_client());
    // The gateway fetches nothing in advance for this version.
    let [viewer, fetcher] =
        [egress.connect_with_version("http", "/", "moq-transport-14"), egress.connect_client()];
    let camera = encoder.publish_camera("cam");
    let mut local_track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    for sequence in 0..4 {
        if sequence == 1 {
            // The earlier groups share mesh group 0.
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        }
        camera.start_group(sequence, &sequence.to_string()).finish().unwrap();
        expect_group(&mut local_track, sequence, &sequence.to_string()).await;
    }
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    expect_group(&mut track, 3, "3").await;

    camera.video.finish().unwrap();
    while let Ok(Some(_)) = await_with_timeout("the end", track.recv_group()).await {}

    for sequence in 0..4 {
        assert_eq!(fetch_payload(&fetcher, VIDEO_TRACK, sequence).await.unwrap(), sequence.to_string());
    }
}
