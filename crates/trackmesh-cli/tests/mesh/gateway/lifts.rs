//! Which groups viewers get after a denial has been lifted.

use std::time::Duration;

use moq_tokio::moq_net::{Hop, Timestamp, group, origin, track};
use nix::sys::signal::Signal;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{ConfigDirectory, Process, Relay};

const DENIAL: &str = r#"prefixes = ["/cam"]"#;

fn load_deny_list(process: &Process, path: &str, content: &str) {
    std::fs::write(path, content).unwrap();
    process.send_signal(Signal::SIGHUP);
}

/// Writes a complete group that begins a minute after the previous one.
fn write_group(track: &track::Producer, sequence: u64, duration_s: u64, payload: &'static str) {
    let mut group = track.create_group(group::Info { sequence }).unwrap();
    for offset_s in [0, duration_s] {
        group.write_frame(Timestamp::from_secs(60 * sequence + offset_s).unwrap(), payload).unwrap();
    }
    group.finish().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn encoder_that_moves_after_a_lift_publishes_no_denied_group() {
    // That exceeds the time since any recent lift.
    check_move_after_lift(59).await;
}

/// Bug 570.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "has a denied group")]
async fn encoder_that_moves_after_a_lift_publishes_no_denied_group_of_an_idle_track() {
    check_move_after_lift(0).await;
}

async fn check_move_after_lift(group_duration_s: u64) {
    let (directory, relay) = (ConfigDirectory::create(""), Relay::start("r0", &[]));
    let deny_list = directory.get_path("deny.toml");
    std::fs::write(&deny_list, DENIAL).unwrap();
    let ingest = Gateway::start(&relay, &["--deny-list", &deny_list, "--track=score"]);
    let egress = Gateway::start(&relay, &[]);
    let route = origin::Route::default().with_hops(vec![Hop::random()].try_into().unwrap());
    let sessions = [(); 2].map(|()| ingest.connect_client());
    let cameras = sessions.each_ref().map(|session| session.create_camera("cam"));
    let tracks = cameras
        .each_ref()
        .map(|camera| [camera.video.clone(), camera.broadcast.create_track("score", None).unwrap()]);
    for track in tracks.iter().flatten() {
        write_group(track, 100, group_duration_s, "denied");
        write_group(track, 101, group_duration_s, "allowed");
    }
    load_deny_list(&ingest.process, &deny_list, "");
    ingest.process.wait_for_stderr("configuration reloaded");
    cameras[0].broadcast.announce(route.clone()).unwrap();
    for name in [VIDEO_TRACK, "score"] {
        ingest.wait_for_payload("cam", name, "allowed").await;
    }

    cameras[1].broadcast.announce(route).unwrap();
    // The relay lists an epoch of each session once the new one has found its start.
    await_with_timeout("the new session's tracks", async {
        let count_epochs =
            |suffix| relay.list_tracks().iter().filter(|track| track.path.ends_with(suffix)).count();
        while ["hd", "score"].map(count_epochs) != [2; 2] {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    tracks[1].iter().for_each(|track| write_group(track, 102, group_duration_s, "moved"));

    for name in [VIDEO_TRACK, "score"] {
        ingest.wait_for_payload("cam", name, "moved").await;
        let viewer = egress.connect_client();
        let track = viewer.viewed.routed_broadcast("cam").await.unwrap().track(name).unwrap();
        assert!(
            await_with_timeout("the fetch", track.fetch_group(100, None)).await.is_err(),
            "{name} has a denied group"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_does_not_get_the_group_in_which_a_denial_began_again() {
    let directory = ConfigDirectory::create("");
    let deny_list = directory.get_path("deny.toml");
    std::fs::write(&deny_list, "").unwrap();
    let relay = Relay::start_with_flags("r0", &[], &["--deny-list", &deny_list]);
    let gateway = Gateway::start(&relay, &[]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let open_group = camera.start_group(0, "first");
    expect_group(&mut track, 0, "first").await;

    load_deny_list(&relay.process, &deny_list, DENIAL);
    assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());
    load_deny_list(&relay.process, &deny_list, "");

    let write_next_group = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        open_group.finish().unwrap();
        camera.start_group(1, "second")
    };
    let receive_first_group = await_with_timeout("a group", async {
        loop {
            let viewer = gateway.connect_client();
            if let Ok(mut track) = viewer.subscribe_track("cam", VIDEO_TRACK).await
                && let Ok(Some(group)) = track.recv_group().await
            {
                return group.sequence;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    assert_eq!(tokio::join!(write_next_group, receive_first_group).1, 1);
}
