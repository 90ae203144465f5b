//! What the mesh receives of the broadcasts that a client announces.

use std::time::Duration;

use moq_tokio::moq_net::{Hop, Timestamp, origin, track};

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{JsonSubscriber, Relay, wait_until};

const VIDEO_PATH: &str = "/cam/video%2Fhd";

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn keeps_the_epoch_when_only_the_cost_of_a_broadcast_changes() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    let encoder = gateway.connect_client();
    let camera = encoder.publish_camera("cam");
    subscriber.receive_until("the track", |event, _| event["track"] == VIDEO_PATH);

    camera.broadcast.announce(origin::Route::default().with_cost(9)).unwrap();
    let _later_camera = encoder.publish_camera("later");
    subscriber.receive_until("the later track", |event, _| event["track"] == "/later/video%2Fhd");

    assert_eq!(relay.list_sessions().iter().map(|session| session.inbound.route_count).max(), Some(4));
}

/// To the moq crates, a route with another first hop is another broadcast.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_a_broadcast_again_when_its_first_hop_changes() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &[VIDEO_PATH]);
    let encoder = gateway.connect_client();
    let old_camera = encoder.publish_camera("cam");
    let old_epoch = subscriber.wait_for_event("track_started")["epoch"].clone();

    let new_camera = encoder.publish_camera("cam");
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    new_camera.broadcast.announce(route).unwrap();
    drop(old_camera);

    assert_ne!(subscriber.wait_for_event("track_started")["epoch"], old_epoch);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ranks_a_broadcast_by_its_own_start_and_not_by_its_session() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &[VIDEO_PATH, "/earlier/catalog.json"]);
    let (old_encoder, new_encoder) = (gateway.connect_client(), gateway.connect_client());
    let _earlier_camera = old_encoder.publish_camera("earlier");
    subscriber.wait_for_event("track_started");
    let _first_camera = new_encoder.publish_camera("cam");
    let first_epoch = subscriber.wait_for_event("track_started")["epoch"].clone();

    let _second_camera = old_encoder.publish_camera("cam");

    assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "superseded");
    assert_ne!(subscriber.wait_for_event("track_started")["epoch"], first_epoch);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_tracks_that_are_created_after_the_announcement() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    let encoder = gateway.connect_client();
    let broadcast = encoder.published.create_broadcast("cam").unwrap();
    broadcast.announce(origin::Route::default()).unwrap();
    let mut tracks = Vec::new();
    for (name, payload) in [(".catalog", r#"{"tracks":[{"initTrack":"0.mp4"}]}"#), ("0.mp4", "init")] {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let track = tracks.push_mut(broadcast.create_track(name, None).unwrap());
        track.write_frame(Timestamp::now(), payload).unwrap();
        subscriber.receive_until(name, |event, _| event["track"] == format!("/cam/{name}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_the_datagrams_of_a_track_that_only_a_viewer_names() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_client());
    let broadcast = encoder.published.create_broadcast("clock").unwrap();
    let mut producer = broadcast.create_track("now", None).unwrap();
    broadcast.announce(origin::Route::default()).unwrap();
    tokio::spawn(async move {
        while producer.append_datagram(Timestamp::now(), "tick").is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });

    let mut track = viewer.subscribe_track("clock", "now").await.unwrap();

    assert_eq!(
        await_with_timeout("a datagram", track.recv_datagram()).await.unwrap().unwrap().payload,
        "tick"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn accepts_groups_that_are_one_retention_late() {
    wait_for_max_age_above_retention("moq-lite-06");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn accepts_groups_that_are_one_retention_late_from_a_version_without_a_max_age() {
    wait_for_max_age_above_retention("moq-lite-04");
}

fn wait_for_max_age_above_retention(version: &str) {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=video"]);
    let mut config = moq_tokio::connect::Config::default();
    config.version = vec![version.parse().unwrap()];
    let encoder = gateway.connect_with_config("http", "/", config);
    let broadcast = encoder.published.create_broadcast("cam").unwrap();
    let info = track::Info::default().with_max_age(Duration::from_secs(30));
    let mut track = broadcast.create_track("video", info).unwrap();
    track.write_frame(Timestamp::now(), "key").unwrap();

    broadcast.announce(origin::Route::default()).unwrap();

    wait_until("a max age above retention", || {
        track.subscription().is_some_and(|subscription| subscription.max_age > Duration::from_secs(10))
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn gives_each_mesh_track_the_priority_of_its_moq_track() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=low", "--track=default", "--track=high"]);
    let encoder = gateway.connect_client();
    let broadcast = encoder.published.create_broadcast("cam").unwrap();
    let _tracks = [("low", Some(0)), ("default", None), ("high", Some(255))].map(|(name, priority)| {
        broadcast
            .create_track(name, priority.map(|priority| track::Info::default().with_priority(priority)))
            .unwrap()
    });

    broadcast.announce(origin::Route::default()).unwrap();

    wait_until("the tracks", || relay.list_tracks().len() == 3);
    let mut priorities = Vec::from_iter(relay.list_tracks().iter().map(|track| track.priority));
    priorities.sort();
    assert_eq!(priorities, [1, 128, 255]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_a_broadcast_again_whose_retraction_and_announcement_arrive_together() {
    let relay = Relay::start("r0", &[]);
    let mut gateway = Gateway::start(&relay, &[]);
    let (encoder, link) = gateway.connect_through_proxy().await;
    let mut camera = encoder.publish_camera("cam");
    camera.start_group(100, "first").finish().unwrap();
    gateway.wait_for_payload("cam", VIDEO_TRACK, "first").await;

    for (sequence, payload) in [(50, "second"), (0, "third")] {
        link.send_replace(false);
        drop(camera);
        tokio::time::sleep(Duration::from_millis(200)).await;
        camera = encoder.publish_camera("cam");
        camera.start_group(sequence, payload).finish().unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        link.send_replace(true);

        gateway.wait_for_payload("cam", VIDEO_TRACK, payload).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_a_broadcast_name_that_viewers_would_not_find() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [encoder, decomposing_encoder] = [(); 2].map(|()| gateway.connect_client());

    let _cameras =
        [encoder.publish_camera("m\u{e1}laga"), decomposing_encoder.publish_camera("ma\u{301}laga")];

    decomposing_encoder.assert_closed("App(3)").await;
    gateway.connect_client().subscribe_track("m\u{e1}laga", VIDEO_TRACK).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn first_viewer_gets_the_group_that_precedes_datagrams() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &["--track=score"]));
    let (encoder, viewer) = (ingest.connect_client(), ingest.connect_client());
    let broadcast = encoder.published.create_broadcast("cam").unwrap();
    let mut producer = broadcast.create_track("score", None).unwrap();
    producer.write_frame(Timestamp::now(), "snapshot").unwrap();
    broadcast.announce(origin::Route::default()).unwrap();
    let mut track = viewer.subscribe_track("cam", "score").await.unwrap();
    expect_group(&mut track, 0, "snapshot").await;
    // The messages of the first 2 s share mesh group 0.
    tokio::time::sleep(Duration::from_secs(2)).await;
    tokio::spawn(async move {
        while producer.append_datagram(Timestamp::now(), "tick").is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    for _ in 0..5 {
        await_with_timeout("a datagram", track.recv_datagram()).await.unwrap().unwrap();
    }

    egress.wait_for_payload("cam", "score", "snapshot").await;

    assert!(track.poll_recv_group(&moq_tokio::moq_net::kio::Waiter::noop()).is_pending());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn does_not_announce_an_encoder_that_no_relay_accepts() {
    let mut relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_client();
    let mut announcements = viewer.viewed.announced();
    gateway.wait_for_metric("gateway_sessions", 1);
    relay.process.kill();

    let refuse_encoders = async {
        for _ in 0..10 {
            let encoder = gateway.connect_client();
            let _camera = encoder.publish_camera("cam");
            encoder.assert_closed("App(6)").await;
        }
    };

    tokio::select! {
        update = announcements.next() => panic!("{} is announced", update.unwrap().prefix),
        () = refuse_encoders => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn finishes_the_track_of_a_retracted_broadcast_on_a_version_without_a_last_group() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) =
        (gateway.connect_with_version("http", "/", "moq-lite-04"), gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(0, "key").finish().unwrap();
    expect_group(&mut track, 0, "key").await;

    camera.video.finish().unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    camera.broadcast.unannounce();

    let end = tokio::time::timeout(3 * crate::harness::TIMEOUT, track.recv_group()).await.unwrap();
    assert!(end.unwrap().is_none());
}
