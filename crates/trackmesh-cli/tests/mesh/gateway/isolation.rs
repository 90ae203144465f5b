//! No client stops the gateway for the others.

use moq_tokio::moq_net::origin;
use trackmesh::{ClientOptions, Publisher, TrackOptions};

use super::clients::{Gateway, await_with_timeout, expect_group, read_frame};
use crate::harness::{ConfigDirectory, JsonPublisher, JsonSubscriber, Process, Relay, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_other_broadcasts_after_a_retraction_below_an_idle_encoder() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let _idle_broadcast = encoder.published.publish("match", origin::Route::default()).unwrap();
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    publisher.write_frame("/studio/video", true, b"key");
    let mut track = viewer.subscribe_track("studio", "video").await.unwrap();
    expect_group(&mut track, 0, "key").await;
    viewer.wait_for_announcement("match").await;
    publisher.write_frame("/match/cam/video", true, b"key");
    let mut announcements = viewer.viewed.announced();
    let mut wait_for_update = async || {
        while await_with_timeout("an update", announcements.next()).await.unwrap().prefix.as_str()
            != "match/cam"
        {}
    };
    wait_for_update().await;

    publisher.end_track("/match/cam/video");
    wait_for_update().await;

    assert!(viewer.subscribe_track("match/cam", "video").await.is_err());
    publisher.write_frame("/studio/video", true, b"key");
    expect_group(&mut track, 1, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_only_the_tracks_that_exceed_the_prefix_limit() {
    let directory = ConfigDirectory::create("[limits]\nmax_client_prefixes = 4\n");
    let relay = directory.start_relay("r0");
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    (0..5).for_each(|index| publisher.write_frame(&format!("/cam-{index}/video"), true, b"key"));
    let mut tracks = Vec::new();
    for index in 0..4 {
        let track = viewer.subscribe_track(&format!("cam-{index}"), "video").await.unwrap();
        expect_group(tracks.push_mut(track), 0, "key").await;
    }

    assert!(viewer.subscribe_track("cam-4", "video").await.is_err());

    publisher.write_frame("/cam-0/video", true, b"key");
    expect_group(&mut tracks[0], 1, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lists_a_broadcast_after_one_with_many_sources() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let publisher = Publisher::connect([&relay.address], ClientOptions::default()).await.unwrap();
    for path in (0..10_000).map(|index| format!("/fans/{index}")).chain(["/match/video".into()]) {
        let options = TrackOptions::default().with_source(Some(publisher.create_source(128)));
        let track = publisher.create_track_with(path.parse().unwrap(), options).unwrap();
        publisher.write_frame(track, true, b"key").unwrap();
    }

    let viewer = gateway.connect_client();
    expect_group(&mut viewer.subscribe_track("match", "video").await.unwrap(), 0, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn does_not_announce_a_local_encoder_outside_its_prefixes() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--prefix=/public"]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let _private_camera = encoder.publish_camera("private/cam");
    JsonSubscriber::spawn(&[&relay], &["/private"]).wait_for_event("track_started");

    let _public_camera = encoder.publish_camera("public/cam");

    let update = await_with_timeout("an announcement", viewer.viewed.announced().next()).await.unwrap();
    assert_eq!(update.prefix.as_str(), "public/cam");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn keeps_its_viewers_when_a_relay_refuses_its_edit_rate() {
    let directory = ConfigDirectory::create("[limits]\nmax_client_edit_rate = 1\n");
    let relay = directory.start_relay("r0");
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    publisher.write_frame("/steady/video", true, b"key");
    let mut steady_track = viewer.subscribe_track("steady", "video").await.unwrap();
    let mut steady_group = expect_group(&mut steady_track, 0, "key").await;
    let mut tracks = Vec::new();

    while relay.count_closes("edit_rate_exceeded") == 0 {
        let name = format!("cam-{}", tracks.len());
        publisher.write_frame(&format!("/{name}/video"), true, b"key");
        publisher.write_frame("/steady/video", false, name.as_bytes());
        expect_group(tracks.push_mut(viewer.subscribe_track(&name, "video").await.unwrap()), 0, "key").await;
        assert_eq!(read_frame(&mut steady_group).await.unwrap().unwrap().payload, name);
    }

    publisher.write_frame("/steady/video", true, b"key");
    assert!(read_frame(&mut steady_group).await.unwrap().is_none());
    expect_group(&mut steady_track, 1, "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_the_excess_tracks_when_a_relay_restarts_with_a_lower_prefix_limit() {
    let directory = ConfigDirectory::create("");
    let mut relay = directory.start_relay("r0");
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    let mut tracks = Vec::new();
    for index in 0..3 {
        publisher.write_frame(&format!("/cam-{index}/video"), true, b"key");
        let track = viewer.subscribe_track(&format!("cam-{index}"), "video").await.unwrap();
        expect_group(tracks.push_mut(track), 0, "key").await;
    }

    directory.write_settings("[limits]\nmax_client_prefixes = 2\n");
    relay.restart();

    assert!(await_with_timeout("the abort", tracks[2].recv_group()).await.is_err());
    publisher.write_frame("/cam-0/video", true, b"next");
    expect_group(&mut tracks[0], 1, "next").await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewers_leave_descriptors_for_an_encoder_and_a_reload() {
    let relay = Relay::start("r0", &[]);
    let directory = ConfigDirectory::create("");
    let deny_list = directory.get_path("deny.toml");
    std::fs::write(&deny_list, "").unwrap();
    let gateway = Gateway::start_with_descriptor_limit(&relay, 100, &["--deny-list", &deny_list]);
    let encoder = gateway.connect_client();
    gateway.wait_for_metric("gateway_sessions", 1);

    let _viewers = Vec::from_iter((0..120).map(|_| gateway.connect_url("ws", "/")));
    gateway.process.wait_for_stderr("descriptor limit of 100");

    gateway.process.send_signal(nix::sys::signal::Signal::SIGHUP);
    gateway.process.wait_for_stderr("configuration reloaded");
    let _camera = encoder.publish_camera("cam");
    JsonSubscriber::spawn(&[&relay], &["/cam"]).wait_for_event("track_started");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn encoders_leave_descriptors_for_a_reload() {
    let relay = Relay::start("r0", &[]);
    let directory = ConfigDirectory::create("");
    let deny_list = directory.get_path("deny.toml");
    std::fs::write(&deny_list, "").unwrap();
    let gateway = Gateway::start_with_spawner(&relay.address, &["--deny-list", &deny_list], |arguments| {
        // Each thread takes a descriptor too.
        let script = r#"ulimit -n 96; TOKIO_WORKER_THREADS=32 exec "$0" "$@""#;
        Process::spawn_command(
            Process::create_command("sh")
                .args(["-c", script, env!("CARGO_BIN_EXE_trackmesh")])
                .args(arguments),
        )
    });

    // A QUIC client takes a descriptor only while it requests the certificate's fingerprint.
    let encoders = Vec::from_iter((1..=96).map(|session_count| {
        let encoder = gateway.connect_client();
        gateway.wait_for_metric("gateway_sessions", session_count);
        encoder
    }));
    let indexed_encoders = encoders.iter().enumerate();
    let _cameras = Vec::from_iter(
        indexed_encoders.map(|(index, encoder)| encoder.publish_camera(&format!("cam-{index}"))),
    );

    // Each has two tracks. The first 14 take the descriptors of clients, and the next 12 reserved ones.
    wait_until("the tracks", || relay.list_tracks().len() > 2 * 14);
    gateway.process.wait_for_stderr("descriptor limit of 96");
    gateway.process.send_signal(nix::sys::signal::Signal::SIGHUP);
    gateway.process.wait_for_stderr("configuration reloaded");
}
