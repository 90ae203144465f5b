//! What passes through gateways, and what does not look complete.

use moq_tokio::moq_net::{Timestamp, announce, kio};
use nix::sys::signal::Signal;

use super::clients::{Gateway, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::{JsonPublisher, Relay, start_chain, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn preserves_groups_frames_and_timestamps_on_each_transport() {
    let relays = start_chain::<3>();
    let (ingest, egress) = (Gateway::start(&relays[0], &[]), Gateway::start(&relays[2], &[]));
    for scheme in ["http", "ws"] {
        let (encoder, viewer) = (ingest.connect_url(scheme, "/league"), egress.connect_url(scheme, "/"));
        let camera = encoder.publish_camera(scheme);
        let mut track = viewer.subscribe_track(&format!("league/{scheme}"), VIDEO_TRACK).await.unwrap();
        for sequence in [7, 8, 1 << 16] {
            let timestamp = Timestamp::from_scale(sequence + 3_003, VIDEO_TIMESCALE).unwrap();
            let payload = vec![sequence as u8; 100_000];
            let mut sent = camera.start_group(sequence, "key");
            sent.write_frame(timestamp, payload.clone()).unwrap();
            sent.finish().unwrap();

            let mut received = expect_group(&mut track, sequence, "key").await;
            let frame = read_frame(&mut received).await.unwrap().unwrap();
            assert_eq!((frame.timestamp, frame.payload.to_vec()), (timestamp, payload));
            assert!(read_frame(&mut received).await.unwrap().is_none());
        }
        camera.video.finish().unwrap();
        assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn aborts_a_group_that_is_abandoned_stalled_or_cut_short() {
    let relay = Relay::start("r0", &[]);
    let (mut ingest, egress) = (Gateway::start(&relay, &[]), Gateway::start(&relay, &[]));
    let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();

    let abandoned = camera.start_group(0, "abandoned");
    let mut received = expect_group(&mut track, 0, "abandoned").await;
    abandoned.abort(moq_tokio::moq_net::Error::Cancel).unwrap();
    // The moq crates report an aborted group once a newer one has begun.
    let _stalled = camera.start_group(1, "stalled");
    assert!(read_frame(&mut received).await.is_err());

    let mut received = expect_group(&mut track, 1, "stalled").await;
    let _cut_short = camera.start_group(2, "cut short");
    assert!(read_frame(&mut received).await.is_err());

    let mut received = expect_group(&mut track, 2, "cut short").await;
    ingest.process.kill();
    assert!(read_frame(&mut received).await.is_err());
    assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn forwards_a_group_that_arrives_late() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    for sequence in [0, 2] {
        camera.start_group(sequence, "on time").finish().unwrap();
        expect_group(&mut track, sequence, "on time").await;
    }
    camera.start_group(1, "late").finish().unwrap();
    camera.video.finish().unwrap();
    expect_group(&mut track, 1, "late").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn merges_viewers_into_one_interest_set() {
    let relay = Relay::start("r0", &[]);
    let (ingest, egress) = (Gateway::start(&relay, &[]), Gateway::start(&relay, &["--name=egress"]));
    let wait_for_interest = |expected: &[&str]| {
        wait_until(&format!("interest {expected:?}"), || {
            let interest = relay.list_sessions().into_iter().filter(|session| session.peer == "egress");
            let prefixes = interest.flat_map(|session| session.outbound.interest).map(|entry| entry.prefix);
            prefixes.map(|prefix| prefix.to_string()).eq(expected.iter().copied())
        });
    };
    let (encoder, first, second) =
        (ingest.connect_client(), egress.connect_client(), egress.connect_client());
    let cameras = ["cam-1", "cam-2", "cam-3"].map(|name| encoder.publish_camera(name));
    let _open_group = cameras[0].start_group(4, "key");

    let mut first_track = first.subscribe_track("cam-1", VIDEO_TRACK).await.unwrap();
    expect_group(&mut first_track, 4, "key").await;
    let mut second_tracks = [
        second.subscribe_track("cam-1", VIDEO_TRACK).await.unwrap(),
        second.subscribe_track("cam-2", VIDEO_TRACK).await.unwrap(),
    ];
    expect_group(&mut second_tracks[0], 4, "key").await;
    // The moq crates send SUBSCRIBE at the first read of a track.
    assert!(second_tracks[1].poll_recv_group(&kio::Waiter::noop()).is_pending());
    wait_for_interest(&["/cam-1/video%2Fhd", "/cam-2/video%2Fhd"]);
    let _later_group = cameras[1].start_group(0, "later");
    expect_group(&mut second_tracks[1], 0, "later").await;
    drop(second_tracks);
    wait_for_interest(&["/cam-1/video%2Fhd"]);
    drop(first_track);
    wait_for_interest(&[]);

    let third = egress.connect_client();
    expect_group(&mut third.subscribe_track("cam-1", VIDEO_TRACK).await.unwrap(), 4, "key").await;
    assert!(third.subscribe_track("cam-1", "missing").await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn announces_and_serves_native_tracks() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_client();
    let mut announcements = viewer.viewed.announced();
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    publisher.write_frame("/match/score", true, b"0-0");
    let update = await_with_timeout("the announcement", announcements.next()).await.unwrap();
    assert_eq!((update.prefix.as_str(), update.kind), ("match", announce::Kind::Announced));

    let mut track = viewer.subscribe_track("match", "score").await.unwrap();
    let mut group = expect_group(&mut track, 0, "0-0").await;
    publisher.write_frame("/match/score/home", true, b"1");
    publisher.write_frame("/match/score", true, b"1-0");
    assert!(read_frame(&mut group).await.unwrap().is_none());
    expect_group(&mut track, 1, "1-0").await;
    let update = await_with_timeout("the announcement", announcements.next()).await.unwrap();
    assert_eq!(update.prefix.as_str(), "match/score");
    // The interest in `/match/score` already covers this track.
    expect_group(&mut viewer.subscribe_track("match/score", "home").await.unwrap(), 0, "1").await;

    publisher.process.close_stdin();
    assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
    while await_with_timeout("the retraction", announcements.next()).await.unwrap().kind.is_active() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn announces_again_when_another_encoder_takes_over() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [old_encoder, new_encoder, viewer] = [(); 3].map(|()| gateway.connect_client());
    let old_camera = old_encoder.publish_camera("cam");
    let _open_group = old_camera.start_group(90, "old");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut group = expect_group(&mut track, 90, "old").await;
    let old_broadcast = viewer.viewed.request_broadcast("cam").await.unwrap();

    let new_camera = new_encoder.publish_camera("cam");
    new_camera.start_group(0, "new").finish().unwrap();
    assert!(read_frame(&mut group).await.is_err());
    await_with_timeout("the retraction", old_broadcast.closed()).await;
    expect_group(&mut viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap(), 0, "new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_a_burst_of_groups_before_the_end_of_a_track() {
    const GROUP_COUNT: usize = 100;
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    // Small groups fill the send queue, and large ones the flow control window too.
    for byte_count in [200, 30_000] {
        let (viewer, path) = (gateway.connect_url("ws", "/"), format!("/{byte_count}/video"));
        publisher.write_frame(&path, true, b"first");
        let mut track = viewer.subscribe_track(&byte_count.to_string(), "video").await.unwrap();
        expect_group(&mut track, 0, "first").await;

        (0..GROUP_COUNT).for_each(|_| publisher.write_frame(&path, true, &vec![7; byte_count]));
        publisher.end_track(&path);

        for _ in 0..GROUP_COUNT {
            let mut group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
            assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload.len(), byte_count);
        }
        assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_the_delivered_group_of_a_source_that_returns() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_client();
    let [mut main, mut backup] = ["2", "1"]
        .map(|source_priority| JsonPublisher::spawn(&[&relay], &["--source-priority", source_priority]));
    // A viewer of this track keeps its descendants covered, so the relay's frames are never repeated.
    backup.write_frame("/match/cam", true, b"ancestor");
    let mut ancestor = viewer.subscribe_track("match", "cam").await.unwrap();
    expect_group(&mut ancestor, 0, "ancestor").await;
    // The announcement of `match` covers `match/cam`, so `subscribe_track` alone would not wait for it.
    let mut announcements = viewer.viewed.announced();
    let mut subscribe_next_catalog = async || loop {
        let update = await_with_timeout("the announcement", announcements.next()).await.unwrap();
        if update.kind.is_active() && update.prefix.as_str() == "match/cam" {
            break viewer.subscribe_track("match/cam", "catalog").await.unwrap();
        }
    };
    main.write_frame("/match/cam/catalog", true, b"main");
    let mut track = subscribe_next_catalog().await;
    let mut group = expect_group(&mut track, 0, "main").await;
    backup.write_frame("/match/cam/catalog", true, b"backup");

    for (signal, expected_payload) in [(Signal::SIGSTOP, "backup"), (Signal::SIGCONT, "main")] {
        main.process.send_signal(signal);
        assert!(read_frame(&mut group).await.is_err());
        track = subscribe_next_catalog().await;
        group = expect_group(&mut track, 0, expected_payload).await;
    }

    main.write_frame("/match/cam/catalog", false, b"patch");
    assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, "patch");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_the_next_epoch_of_a_native_track_that_has_finished() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    ["/cam/1080p", "/cam/720p"].iter().for_each(|path| publisher.write_frame(path, true, b"first"));
    let mut track = viewer.subscribe_track("cam", "720p").await.unwrap();
    expect_group(&mut track, 0, "first").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    publisher.end_track("/cam/720p");
    assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());

    publisher.write_frame("/cam/720p", true, b"second");

    await_with_timeout("the retraction", broadcast.closed()).await;
    expect_group(&mut viewer.subscribe_track("cam", "720p").await.unwrap(), 0, "second").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restarted_track_does_not_interrupt_its_siblings() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    for version in ["moq-lite-06", "moq-lite-04", "moq-transport-22"] {
        let mut config = moq_tokio::connect::Config::default();
        config.version = vec![version.parse().unwrap()];
        let viewer = gateway.connect_with_config("http", "/", config);
        let [video_path, replay_path] = ["video", "replay"].map(|name| format!("/{version}/{name}"));
        let [mut camera, mut publisher] = [(); 2].map(|()| JsonPublisher::spawn(&[&relay], &[]));
        camera.write_frame(&video_path, true, b"key");
        publisher.write_frame(&replay_path, true, b"first");
        let mut video = viewer.subscribe_track(version, "video").await.unwrap();
        let mut video_group = expect_group(&mut video, 0, "key").await;
        let mut replay = viewer.subscribe_track(version, "replay").await.unwrap();
        expect_group(&mut replay, 0, "first").await;

        // The second clip follows a clean end, and the third supersedes it.
        for payload in ["second", "third"] {
            let broadcast = viewer.viewed.routed_broadcast(version).await.unwrap();
            let mut other_publisher = JsonPublisher::spawn(&[&relay], &[]);
            if payload == "second" {
                publisher.end_track(&replay_path);
                publisher.write_frame(&replay_path, true, payload.as_bytes());
            } else {
                other_publisher.write_frame(&replay_path, true, payload.as_bytes());
            }
            await_with_timeout("the retraction", broadcast.closed()).await;
            replay = viewer.subscribe_track(version, "replay").await.unwrap();
            expect_group(&mut replay, 0, payload).await;
            camera.write_frame(&video_path, false, payload.as_bytes());
            assert_eq!(read_frame(&mut video_group).await.unwrap().unwrap().payload, payload, "{version}");
        }

        camera.write_frame(&video_path, true, b"next key");
        expect_group(&mut video, 1, "next key").await;
        let new_viewer = gateway.connect_client();
        let broadcast =
            await_with_timeout("the broadcast", new_viewer.viewed.routed_broadcast(version)).await;
        let mut video = broadcast.unwrap().track("video").unwrap().subscribe(None).await.unwrap();
        expect_group(&mut video, 1, "next key").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn forwards_a_late_group_before_the_next_and_joins_at_the_newest() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, viewer) = (ingest.connect_client(), ingest.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(0, "first").finish().unwrap();
    expect_group(&mut track, 0, "first").await;
    // The groups of the first 2 s share mesh group 0.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    for (sequence, payload) in [(2, "newest"), (1, "late")] {
        camera.start_group(sequence, payload).finish().unwrap();
        expect_group(&mut track, sequence, payload).await;
    }

    let new_viewer = egress.connect_client();
    let mut track = new_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    while await_with_timeout("group 2", track.recv_group()).await.unwrap().unwrap().sequence != 2 {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn aborts_a_native_group_above_the_frame_limit_before_the_next_group() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    publisher.write_frame("/match/log", true, b"first");
    let mut track = viewer.subscribe_track("match", "log").await.unwrap();
    let mut group = expect_group(&mut track, 0, "first").await;

    (0..moq_tokio::moq_net::group::MAX_GROUP_FRAMES)
        .for_each(|_| publisher.write_frame("/match/log", false, b"entry"));

    while let Ok(frame) = read_frame(&mut group).await {
        assert!(frame.is_some(), "the truncated group has a clean end");
    }
    publisher.write_frame("/match/log", true, b"second");
    expect_group(&mut track, 1, "second").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn aborts_only_the_group_of_a_frame_that_exceeds_the_mesh_limit() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut sent = camera.start_group(0, "key");
    let mut received = expect_group(&mut track, 0, "key").await;

    let timestamp = Timestamp::from_scale(0, VIDEO_TIMESCALE).unwrap();
    sent.write_frame(timestamp, vec![0; trackmesh::limits::MAX_FRAME_BYTES - 8]).unwrap();
    gateway.process.wait_for_stderr("aborted a group");
    camera.start_group(1, "next").finish().unwrap();

    assert!(read_frame(&mut received).await.is_err());
    expect_group(&mut track, 1, "next").await;
}
