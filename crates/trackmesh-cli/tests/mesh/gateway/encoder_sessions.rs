//! What an encoder's new session takes over from the sources that the mesh already has.

use std::time::Duration;

use moq_tokio::moq_net::{Hop, Timestamp, broadcast, origin, track};
use trackmesh_auth::Permissions;

use super::clients::{Gateway, MoqClient, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::{ConfigDirectory, Issuer, JsonPublisher, Relay, wait_until};

fn build_route() -> origin::Route {
    origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap())
}

/// Publishes `cam` with one track, which has a group for each of `payloads`.
fn publish_track(
    encoder: &MoqClient,
    route: &origin::Route,
    name: &str,
    payloads: &[&str],
) -> (track::Producer, broadcast::Producer) {
    let broadcast = encoder.published.create_broadcast("cam").unwrap();
    let mut track = broadcast.create_track(name, None).unwrap();
    payloads.iter().for_each(|payload| track.write_frame(Timestamp::now(), *payload).unwrap());
    broadcast.announce(route.clone()).unwrap();
    (track, broadcast)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn requests_a_viewed_track_that_no_catalog_names_from_a_later_encoder() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [backup, main] =
        [1, 2].map(|priority| gateway.connect_url("http", &format!("/?source_priority={priority}")));
    let viewer = gateway.connect_client();
    let _backup_track = publish_track(&backup, &build_route(), "data/score", &["backup"]);
    let mut track = viewer.subscribe_track("cam", "data/score").await.unwrap();
    expect_group(&mut track, 0, "backup").await;

    let _main_track = publish_track(&main, &build_route(), "data/score", &["main"]);

    gateway.wait_for_payload("cam", "data/score", "main").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn retracts_a_broadcast_whose_encoder_restarts_with_an_earlier_catalog_group() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let ([old_session, new_session, viewer], route) =
        ([(); 3].map(|()| gateway.connect_client()), build_route());
    let _old_catalog = publish_track(&old_session, &route, "catalog.json", &["{}", r#"{"run":1}"#]);
    let mut track = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    expect_group(&mut track, 1, r#"{"run":1}"#).await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();

    let _new_catalog = publish_track(&new_session, &route, "catalog.json", &[r#"{"run":2}"#]);

    await_with_timeout("the retraction", broadcast.closed()).await;
    gateway.wait_for_payload("cam", "catalog.json", r#"{"run":2}"#).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_continues_a_broadcast_that_the_old_one_has_restarted() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let ([old_session, new_session], route) = ([(); 2].map(|()| gateway.connect_client()), build_route());
    let first_run = old_session.publish_camera_with("cam", route.clone());
    first_run.start_group(0, "first").finish().unwrap();
    gateway.wait_for_payload("cam", VIDEO_TRACK, "first").await;
    drop(first_run);
    wait_until("the retraction", || {
        gateway.request_admin("/v1/sessions").is_ok_and(|sessions| !sessions.contains("cam"))
    });
    let second_run = old_session.publish_camera_with("cam", route.clone());
    second_run.start_group(0, "second").finish().unwrap();
    gateway.wait_for_payload("cam", VIDEO_TRACK, "second").await;
    let viewer = gateway.connect_client();
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    expect_group(&mut track, 0, "second").await;

    let moved_run = new_session.create_camera("cam");
    [0, 1].iter().for_each(|sequence| moved_run.start_group(*sequence, "second").finish().unwrap());
    moved_run.broadcast.announce(route).unwrap();

    expect_group(&mut track, 1, "second").await;
}

/// The earlier of two encoders moves to another session on `ingest`.
async fn check_rank_after_a_move(relay: &Relay, ingest: &Gateway, egress_flags: &[&str]) {
    let ([old_session, new_session, later_encoder], route) =
        ([(); 3].map(|()| ingest.connect_client()), build_route());
    let _old_catalog = publish_track(&old_session, &route, "catalog.json", &["{}"]);
    wait_until("the first catalog", || relay.list_tracks().len() == 1);
    let _later_catalog = publish_track(&later_encoder, &build_route(), "catalog.json", &[r#"{"later":0}"#]);
    wait_until("the later catalog", || relay.list_tracks().len() == 2);

    let _new_catalog = publish_track(&new_session, &route, "catalog.json", &["{}"]);
    wait_until("the new session's catalog", || relay.list_tracks().len() == 3);

    let egress = Gateway::start(relay, egress_flags);
    wait_until("readiness", || egress.request_admin("/readyz").is_ok());
    let viewer = egress.connect_client();
    let mut track = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    let mut group = await_with_timeout("the catalog", track.recv_group()).await.unwrap().unwrap();
    assert!(read_frame(&mut group).await.unwrap().unwrap().payload != "{}", "the move has changed the rank");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn encoder_keeps_its_rank_on_a_gateway_whose_prefix_excludes_the_broadcast() {
    let relay = Relay::start("r0", &[]);
    check_rank_after_a_move(&relay, &Gateway::start(&relay, &["--prefix=/other"]), &[]).await;
}

/// Bug 547.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the move has changed the rank")]
async fn encoder_keeps_its_rank_if_no_token_may_view_the_broadcast() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let (relay, [ca, token]) = (directory.start_relay("r0"), directory.get_client_flags());
    let subscribe = ["/other".parse().unwrap()].into_iter().collect();
    let permissions = Permissions { subscribe, ..Permissions::all_tracks() };
    let token_path = directory.get_path("ingest.jwt");
    std::fs::write(&token_path, issuer.signer.issue_token(&permissions, Duration::from_secs(600)).unwrap())
        .unwrap();
    let ingest = Gateway::start(&relay, &[&ca, "--token-file", &token_path, "--prefix=/other"]);

    check_rank_after_a_move(&relay, &ingest, &[&ca, &token]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lists_the_broadcasts_of_one_encoder_outside_its_prefix_together() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--prefix=/other"]);
    let (encoder, route) = (gateway.connect_client(), build_route());

    let cameras = Vec::from_iter(
        (0..40).map(|index| encoder.publish_camera_with(&format!("cam-{index}"), route.clone())),
    );

    wait_until("every catalog and video", || relay.list_tracks().len() == 2 * cameras.len());
    let session_count = relay.count_closes("shutdown");
    assert!(session_count < 30, "{session_count} relay sessions for listings");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn empty_track_of_an_encoder_does_not_displace_a_native_one() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let ([encoder, viewer], mut publisher) =
        ([(); 2].map(|()| gateway.connect_client()), JsonPublisher::spawn(&[&relay], &[]));
    publisher.write_frame("/cam/score", true, b"native");
    let mut track = viewer.subscribe_track("cam", "score").await.unwrap();
    expect_group(&mut track, 0, "native").await;

    let (empty_track, _broadcast) = publish_track(&encoder, &build_route(), "score", &[]);
    await_with_timeout("the gateway's request", empty_track.used()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;

    assert_eq!(relay.list_tracks().len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_session_continues_a_track_that_has_no_group_yet() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let ([old_session, new_session, viewer], route) =
        ([(); 3].map(|()| gateway.connect_client()), build_route());
    let _old_track = publish_track(&old_session, &route, "events", &[]);
    let _track = viewer.subscribe_track("cam", "events").await.unwrap();

    let _new_track = publish_track(&new_session, &route, "events", &[]);

    wait_until("the new session's track", || relay.list_tracks().len() == 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn retracts_a_broadcast_whose_native_track_restarts_after_the_encoder_has_moved() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let ([old_session, new_session, viewer], route) =
        ([(); 3].map(|()| gateway.connect_client()), build_route());
    let [mut old_publisher, mut new_publisher] = [(); 2].map(|()| JsonPublisher::spawn(&[&relay], &[]));
    let _old_catalog = publish_track(&old_session, &route, "catalog.json", &["{}"]);
    gateway.wait_for_payload("cam", "catalog.json", "{}").await;
    let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
    expect_group(&mut catalog, 0, "{}").await;
    old_publisher.write_frame("/cam/score", true, b"old");
    wait_until("the native track", || relay.list_tracks().len() == 2);
    let mut track = viewer.subscribe_track("cam", "score").await.unwrap();
    expect_group(&mut track, 0, "old").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    let _new_catalog = publish_track(&new_session, &route, "catalog.json", &["{}", r#"{"moved":1}"#]);
    expect_group(&mut catalog, 1, r#"{"moved":1}"#).await;

    new_publisher.write_frame("/cam/score", true, b"new");

    await_with_timeout("the retraction", broadcast.closed()).await;
}
