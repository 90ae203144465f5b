//! Which groups viewers get when an encoder's session is replaced, or when they join a quiet track.

use std::time::Duration;

use moq_tokio::moq_net::{Error, Hop, SessionError, Timestamp, group, origin, track};
use nix::sys::signal::Signal;

use super::clients::{Camera, Gateway, MoqClient, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::Relay;

fn build_route() -> origin::Route {
    origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap())
}

/// Writes a complete group of one frame, which lasts 10 ms.
fn write_short_group(camera: &Camera, sequence: u64) {
    let mut group = camera.video.create_group(group::Info { sequence }).unwrap();
    group.write_frame(Timestamp::from_millis(10 * sequence).unwrap(), "key").unwrap();
    group.finish().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_continues_the_open_group_after_a_drain_has_closed_the_old_one() {
    check_open_group(|gateway, _| gateway.process.send_signal(Signal::SIGTERM)).await;
}

/// The MoQ library reports some lost connections in the same way.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_continues_the_open_group_after_an_internal_error_has_closed_the_old_one() {
    check_open_group(|_, session| session.connection.abort(Error::Session(SessionError::Internal))).await;
}

async fn check_open_group(close_session: impl FnOnce(&Gateway, &MoqClient)) {
    let relay = Relay::start("r0", &[]);
    let [old_gateway, gateway] =
        [&["--drain-timeout=100ms"][..], &[]].map(|flags| Gateway::start(&relay, flags));
    let (old_session, route) = (old_gateway.connect_client(), build_route());
    let [new_session, viewer] = [(); 2].map(|()| gateway.connect_client());
    let [old_camera, new_camera] =
        [old_session.publish_camera_with("cam", route.clone()), new_session.create_camera("cam")];
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let [_open_group, mut group] = [&old_camera, &new_camera].map(|camera| camera.start_group(100, "key"));
    let mut received = expect_group(&mut track, 100, "key").await;
    group.write_frame(Timestamp::from_millis(30).unwrap(), "delta").unwrap();
    group.finish().unwrap();

    close_session(&old_gateway, &old_session);
    drop(await_with_timeout("the close", old_session.connection.closed()).await);
    new_camera.broadcast.announce(route).unwrap();

    assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "delta");
    assert!(read_frame(&mut received).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_supplies_an_outage_of_two_seconds_in_short_groups() {
    check_outage("http", "moq-lite-06").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_supplies_an_outage_on_a_version_without_fetches() {
    check_outage("http", "moq-lite-04").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_moq_transport_session_on_websocket_supplies_an_outage() {
    let timestamps = check_outage("ws", "moq-transport-22").await;
    assert!(timestamps.is_sorted(), "{timestamps:?}");
}

/// Returns the timestamps of the groups, in their order.
async fn check_outage(encoder_scheme: &str, encoder_version: &str) -> Vec<Duration> {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [old_session, new_session] =
        [(); 2].map(|()| gateway.connect_with_version(encoder_scheme, "/", encoder_version));
    let (viewer, route) = (gateway.connect_client(), build_route());
    let [old_camera, new_camera] =
        [old_session.publish_camera_with("cam", route.clone()), new_session.create_camera("cam")];
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    write_short_group(&old_camera, 100);
    expect_group(&mut track, 100, "key").await;

    (100..=310).for_each(|sequence| write_short_group(&new_camera, sequence));
    new_camera.broadcast.announce(route).unwrap();

    let mut groups = Vec::new();
    for _ in 101..=310 {
        let mut group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
        groups
            .push((group.sequence, Duration::from(read_frame(&mut group).await.unwrap().unwrap().timestamp)));
    }
    groups.sort();
    let (sequences, timestamps): (Vec<_>, _) = groups.into_iter().unzip();
    assert_eq!(sequences, Vec::from_iter(101..=310));
    timestamps
}

/// Publishes the track `score`, and returns it once its groups have passed through the gateway. The last stays open.
async fn publish_scores(gateway: &Gateway, camera: &Camera) -> (track::Producer, group::Producer) {
    let (producer, viewer) =
        (camera.broadcast.create_track("score", None).unwrap(), gateway.connect_client());
    let mut track = viewer.subscribe_track("cam", "score").await.unwrap();
    let [first_group, last_group] = ["0-0", "1-0"].map(|payload| {
        let mut group = producer.append_group().unwrap();
        group.write_frame(Timestamp::now(), payload).map(|()| group).unwrap()
    });
    first_group.finish().unwrap();
    while await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap().sequence == 0 {}
    (producer, last_group)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn late_viewer_starts_at_the_newest_of_the_first_groups_of_a_track() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=score"]);
    let encoder = gateway.connect_client();
    let camera = encoder.publish_camera("cam");
    let (_track, last_group) = publish_scores(&gateway, &camera).await;

    last_group.finish().unwrap();

    wait_for_start_at_last_group(&relay, Duration::from_secs(5)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn late_viewer_starts_at_the_newest_of_the_first_groups_of_a_finished_track() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=score"]);
    let encoder = gateway.connect_client();
    let camera = encoder.publish_camera("cam");
    let (producer, last_group) = publish_scores(&gateway, &camera).await;

    last_group.finish().unwrap();
    producer.finish().unwrap();

    wait_for_start_at_last_group(&relay, Duration::from_secs(5)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_without_a_max_age_starts_at_the_newest_of_the_first_groups_while_that_is_open() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=score"]);
    let encoder = gateway.connect_client();
    let camera = encoder.publish_camera("cam");

    let _track_and_group = publish_scores(&gateway, &camera).await;

    wait_for_start_at_last_group(&relay, Duration::ZERO).await;
}

/// Starts gateways until the first viewer of one begins `score` at group 1. Only that viewer gets a whole mesh group.
async fn wait_for_start_at_last_group(relay: &Relay, max_age: Duration) {
    await_with_timeout("the newest group", async {
        loop {
            let gateway = Gateway::start(relay, &[]);
            let viewer = gateway.connect_client();
            let input = viewer.viewed.routed_broadcast("cam").await.unwrap().track("score").unwrap();
            let mut track =
                input.subscribe(track::Subscription::default().with_max_age(max_age)).await.unwrap();
            if track.recv_group().await.unwrap().unwrap().sequence == 1 {
                return;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    })
    .await;
}
