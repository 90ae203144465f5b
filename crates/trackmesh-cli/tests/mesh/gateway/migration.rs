//! Encoders and viewers that move between sessions and gateways.

use std::time::Duration;

use moq_tokio::moq_net::{Hop, Timestamp, group, origin, track};

use super::clients::{
    Camera, Gateway, MoqClient, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, expect_group, read_frame,
};
use crate::harness::{JsonPublisher, JsonSubscriber, Relay, wait_until};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn first_viewer_starts_at_the_group_that_it_names_and_otherwise_at_the_newest() {
    let relay = Relay::start("r0", &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    (0..10).for_each(|group| publisher.write_frame("/cam/audio", true, format!("{group}-0").as_bytes()));
    JsonSubscriber::spawn(&[&relay], &["/"]).receive_until("the last group", |event, _| event["group"] == 9);

    for (start, expected) in [(None, &[9][..]), (Some(track::Position::group(6)), &[6, 7, 8, 9])] {
        let gateway = Gateway::start(&relay, &[]);
        let viewer = gateway.connect_client();
        let broadcast =
            await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();
        let subscription =
            track::Subscription::default().with_max_age(Duration::from_secs(5)).with_start(start);
        let mut track = broadcast.track("audio").unwrap().subscribe(subscription).await.unwrap();
        let mut sequences = Vec::new();
        while !expected.iter().all(|sequence| sequences.contains(sequence)) {
            sequences
                .push(await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap().sequence);
        }
        sequences.sort();
        assert_eq!(sequences, expected);
    }
}

async fn subscribe_video(viewer: &MoqClient, start: Option<u64>, max_age_s: u64) -> track::Subscriber {
    let broadcast = await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();
    let subscription = track::Subscription::default()
        .with_max_age(Duration::from_secs(max_age_s))
        .with_start(start.map(track::Position::group));
    let track = broadcast.track(VIDEO_TRACK).unwrap();
    await_with_timeout("the subscription", track.subscribe(subscription)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn second_viewer_starts_at_the_group_that_it_names() {
    let relay = Relay::start("r0", &[]);
    let ingest = Gateway::start(&relay, &[]);
    let [encoder, local_viewer] = [(); 2].map(|()| ingest.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut local_track = subscribe_video(&local_viewer, None, 5).await;
    // Each group lasts 500 ms.
    let mut publish_group = async |sequence: u64| {
        let mut group = camera.video.create_group(group::Info { sequence }).unwrap();
        let timestamp = Timestamp::from_scale(sequence * VIDEO_TIMESCALE / 2, VIDEO_TIMESCALE).unwrap();
        group.write_frame(timestamp, "key").unwrap();
        // The gateway would fetch several smaller groups at once.
        group.write_frame(timestamp, vec![0; 40_000]).unwrap();
        group.finish().unwrap();
        let mut received = expect_group(&mut local_track, sequence, "key").await;
        while read_frame(&mut received).await.unwrap().is_some() {}
    };
    publish_group(0).await;
    // The groups of the first 2 s share mesh group 0.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for sequence in 1..=10 {
        publish_group(sequence).await;
    }

    for (newest, first_start, first_max_age_s) in [(10, None, 0), (11, Some(11), 0), (12, Some(12), 5)] {
        let gateway = Gateway::start(&relay, &[]);
        let [first_viewer, second_viewer] = [(); 2].map(|()| gateway.connect_client());
        let mut first_track = subscribe_video(&first_viewer, first_start, first_max_age_s).await;
        expect_group(&mut first_track, newest, "key").await;

        let mut second_track = subscribe_video(&second_viewer, Some(newest - 6), 5).await;
        let mut sequences = Vec::new();
        for _ in newest - 6..=newest {
            let mut group = await_with_timeout("a group", second_track.recv_group()).await.unwrap().unwrap();
            for expected_length in [Some(3), Some(40_000), None] {
                let frame = read_frame(&mut group).await.unwrap();
                assert_eq!(frame.map(|frame| frame.payload.len()), expected_length);
            }
            sequences.push(group.sequence);
        }
        sequences.sort();
        assert_eq!(sequences, Vec::from_iter(newest - 6..=newest));

        publish_group(newest + 1).await;
        for track in [&mut first_track, &mut second_track] {
            expect_group(track, newest + 1, "key").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_of_an_encoder_supplies_what_the_old_one_has_not_sent() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [old_encoder, new_encoder, viewer] = [(); 3].map(|()| gateway.connect_client());
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let old_camera = old_encoder.publish_camera_with("cam", route.clone());
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let _open_group = old_camera.start_group(100, "key");
    let mut received = expect_group(&mut track, 100, "key").await;

    let new_camera = new_encoder.create_camera("cam");
    for sequence in 100..=102 {
        let mut group = new_camera.start_group(sequence, "key");
        group.write_frame(Timestamp::from_scale(sequence, VIDEO_TIMESCALE).unwrap(), "delta").unwrap();
        group.finish().unwrap();
    }
    new_camera.broadcast.announce(route).unwrap();

    assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "delta");
    assert!(read_frame(&mut received).await.unwrap().is_none());
    let mut sequences = [0; 2];
    for sequence in &mut sequences {
        *sequence = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap().sequence;
    }
    sequences.sort();
    assert_eq!(sequences, [101, 102]);
    gateway.wait_for_metric("gateway_source_switches_total", 0);
    for log in [&relay.process, &gateway.process].map(|process| process.get_stderr()) {
        assert!(!log.contains("source switched"), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn skips_the_groups_that_a_reconnected_encoder_sends_again() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_client();
    for (name, hop) in [("identified", Hop::random()), ("anonymous", Hop::UNKNOWN)] {
        let route = origin::Route::default().with_hops(vec![hop].try_into().unwrap());
        let old_encoder = gateway.connect_client();
        let old_camera = old_encoder.publish_camera_with(name, route.clone());
        let mut track = viewer.subscribe_track(name, VIDEO_TRACK).await.unwrap();
        for sequence in 0..3 {
            old_camera.start_group(sequence, "old").finish().unwrap();
            expect_group(&mut track, sequence, "old").await;
        }
        let broadcast = viewer.viewed.routed_broadcast(name).await.unwrap();
        old_camera.video.clone().abort(moq_tokio::moq_net::Error::Timeout).unwrap();
        assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());
        drop((old_camera, old_encoder));
        await_with_timeout("the retraction", broadcast.closed()).await;

        let new_encoder = gateway.connect_client();
        let new_camera = new_encoder.create_camera(name);
        for (sequence, payload) in (0..).zip(["old", "old", "old", "new"]) {
            new_camera.start_group(sequence, payload).finish().unwrap();
        }
        new_camera.broadcast.announce(route).unwrap();

        expect_group(&mut viewer.subscribe_track(name, VIDEO_TRACK).await.unwrap(), 3, "new").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_of_an_earlier_encoder_does_not_replace_a_later_one() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [old_session, new_session, later_encoder, viewer] = [(); 4].map(|()| gateway.connect_client());
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let publish_catalog = |client: &MoqClient, route, catalog: &str| {
        let track_count = relay.list_tracks().len();
        let broadcast = client.published.publish("cam", route).unwrap();
        let mut track = broadcast.create_track("catalog.json", None).unwrap();
        track.write_frame(Timestamp::now(), catalog).unwrap();
        wait_until("the catalog", || relay.list_tracks().len() > track_count);
        (track, broadcast)
    };
    let _old_catalog = publish_catalog(&old_session, route.clone(), "{}");
    let (mut catalog, _broadcast) =
        publish_catalog(&later_encoder, origin::Route::default(), r#"{"later":0}"#);
    // The listing is in order, so the gateway knows both sources once it has announced this.
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    publisher.write_frame("/other/video", true, b"key");
    viewer.wait_for_announcement("other").await;
    let mut track = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    expect_group(&mut track, 0, r#"{"later":0}"#).await;

    let _new_catalog = publish_catalog(&new_session, route, "{}");

    catalog.write_frame(Timestamp::now(), r#"{"later":1}"#).unwrap();
    expect_group(&mut track, 1, r#"{"later":1}"#).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn next_epoch_of_a_finished_native_track_has_another_first_hop_on_moq_transport() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_with_version("http", "/", "moq-transport-22");
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    let mut hops = Vec::new();
    for payload in ["first", "second", "third"] {
        publisher.write_frame("/cam/video", true, payload.as_bytes());
        let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
        expect_group(&mut track, 0, payload).await;
        let hop = read_first_hop(&viewer, "cam").await;
        assert!(!hops.contains(&hop), "the {payload} epoch repeats a first hop");
        hops.push(hop);
        let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
        publisher.end_track("/cam/video");
        await_with_timeout("the retraction", broadcast.closed()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn gateway_that_starts_later_has_the_same_first_hop_for_tracks_of_several_publishers() {
    let relay = Relay::start("r0", &[]);
    let old_gateway = Gateway::start(&relay, &[]);
    let old_viewer = old_gateway.connect_client();
    let mut publishers = Vec::new();
    for name in ["m", "a", "z"] {
        let publisher = publishers.push_mut(JsonPublisher::spawn(&[&relay], &[]));
        publisher.write_frame(&format!("/cam/{name}"), true, b"key");
        wait_until("the track", || relay.list_tracks().len() == publishers.len());
        old_viewer.wait_for_announcement("cam").await;
    }

    let new_gateway = Gateway::start(&relay, &[]);
    wait_until("readiness", || new_gateway.request_admin("/readyz").is_ok());

    assert_eq!(
        read_first_hop(&new_gateway.connect_client(), "cam").await,
        read_first_hop(&old_viewer, "cam").await
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn encoder_that_reconnects_after_a_reset_continues_its_open_group() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let (old_session, link) = gateway.connect_through_proxy().await;
    let [new_session, viewer] = [(); 2].map(|()| gateway.connect_client());
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let old_camera = old_session.publish_camera_with("cam", route.clone());
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    await_with_timeout("the catalog", catalog.recv_group()).await.unwrap();
    let _open_group = old_camera.start_group(100, "key");
    let mut received = expect_group(&mut track, 100, "key").await;
    let new_camera = new_session.create_camera("cam");
    let mut group = new_camera.start_group(100, "key");
    group.write_frame(Timestamp::from_scale(100, VIDEO_TIMESCALE).unwrap(), "delta").unwrap();
    group.finish().unwrap();

    drop(link);
    gateway.process.wait_for_stderr("session closed");
    new_camera.broadcast.announce(route).unwrap();

    assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "delta");
    assert!(read_frame(&mut received).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn keeps_the_first_hop_when_an_older_publisher_begins_a_sibling_track() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    wait_until("readiness", || gateway.request_admin("/readyz").is_ok());
    let (viewer, mut old_publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    old_publisher.write_frame("/earlier/score", true, b"key");
    viewer.wait_for_announcement("earlier").await;
    let mut new_publisher = JsonPublisher::spawn(&[&relay], &[]);
    new_publisher.write_frame("/match/video", true, b"key");
    let first_hop = read_first_hop(&viewer, "match").await;

    old_publisher.write_frame("/match/score", true, b"key");
    wait_until("the sibling", || relay.list_tracks().len() == 3);
    old_publisher.write_frame("/next/score", true, b"key");
    viewer.wait_for_announcement("next").await;

    assert_eq!(read_first_hop(&gateway.connect_client(), "match").await, first_hop);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn gateway_that_starts_later_has_the_same_first_hop_for_a_native_track_that_has_restarted() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    publisher.write_frame("/cam/video", true, b"first");
    let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
    expect_group(&mut track, 0, "first").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    publisher.end_track("/cam/video");
    await_with_timeout("the retraction", broadcast.closed()).await;
    publisher.write_frame("/cam/video", true, b"second");

    let new_gateway = Gateway::start(&relay, &[]);

    assert_eq!(
        read_first_hop(&new_gateway.connect_client(), "cam").await,
        read_first_hop(&viewer, "cam").await
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_encoder_that_reconnects_continues_a_track_whose_catalog_has_no_viewer() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let (old_session, link) = gateway.connect_through_proxy().await;
    let [new_session, viewer] = [(); 2].map(|()| gateway.connect_client());
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let [old_camera, new_camera] =
        [old_session.publish_camera_with("cam", route.clone()), new_session.create_camera("cam")];
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut groups = [&old_camera, &new_camera].map(|camera| camera.start_group(100, "key"));
    let mut received = expect_group(&mut track, 100, "key").await;
    let timestamp = Timestamp::from_scale(100, VIDEO_TIMESCALE).unwrap();
    // Only a source with a known frame interval can stall.
    for _ in 0..50 {
        groups.iter_mut().for_each(|group| group.write_frame(timestamp, "delta").unwrap());
        assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "delta");
        tokio::time::sleep(Duration::from_millis(30)).await;
    }

    link.send_replace(false);
    groups[1].write_frame(timestamp, "last").unwrap();
    groups[1].finish().unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    new_camera.broadcast.announce(route).unwrap();

    assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "last");
    assert!(read_frame(&mut received).await.unwrap().is_none());
}
