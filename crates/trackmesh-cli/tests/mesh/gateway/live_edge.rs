//! moq-lite viewers that have played for a while, and so share one cursor of their track.

use std::time::Duration;

use moq_tokio::moq_net::{Timestamp, track};
use tokio::time::sleep;

use super::clients::{
    Camera, Gateway, MoqClient, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, expect_group, read_frame,
};
use crate::harness::Relay;

const GROUP_COUNT: u64 = 130;

struct Stadium {
    camera: Camera,
    tracks: Vec<track::Subscriber>,
    gateway: Gateway,
    /// The encoder, and then the viewers.
    clients: Vec<MoqClient>,
    _relay: Relay,
}

/// Returns after each viewer has received [`GROUP_COUNT`] groups, which span the change to the shared cursor.
async fn start_viewers(versions: &[(&str, &str)]) -> Stadium {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (mut clients, mut tracks) = (vec![gateway.connect_client()], Vec::new());
    let camera = clients[0].publish_camera("cam");
    camera.start_group(0, "0").finish().unwrap();
    for (scheme, version) in versions {
        let viewer = gateway.connect_with_version(scheme, "/", version);
        let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
        expect_group(&mut track, 0, "0").await;
        clients.push(viewer);
        tracks.push(track);
    }
    let mut stadium = Stadium { camera, tracks, gateway, clients, _relay: relay };
    for sequence in 1..GROUP_COUNT {
        sleep(Duration::from_millis(20)).await;
        stadium.pass_group(sequence).await;
    }
    stadium
}

impl Stadium {
    /// Writes a group of two frames, and asserts that it is each viewer's next.
    async fn pass_group(&mut self, sequence: u64) {
        let (mut group, mut copies) = (self.camera.start_group(sequence, &sequence.to_string()), Vec::new());
        for track in &mut self.tracks {
            copies.push(expect_group(track, sequence, &sequence.to_string()).await);
        }
        group.write_frame(Timestamp::from_scale(sequence, VIDEO_TIMESCALE).unwrap(), vec![7; 2000]).unwrap();
        group.finish().unwrap();
        for mut copy in copies {
            assert_eq!(read_frame(&mut copy).await.unwrap().unwrap().payload, vec![7; 2000]);
            assert!(read_frame(&mut copy).await.unwrap().is_none());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_viewer_gets_each_group_once_also_a_late_one_and_then_the_end() {
    let versions =
        [("http", "moq-lite-05"), ("http", "moq-lite-06"), ("ws", "moq-lite-05"), ("ws", "moq-lite-06")];
    let mut stadium = start_viewers(&versions).await;

    for sequence in [GROUP_COUNT + 1, GROUP_COUNT] {
        stadium.pass_group(sequence).await;
    }
    stadium.camera.video.append_datagram(Timestamp::ZERO, "datagram").unwrap();
    for track in &mut stadium.tracks[..2] {
        assert_eq!(
            await_with_timeout("the datagram", track.recv_datagram()).await.unwrap().unwrap().payload,
            "datagram"
        );
    }
    stadium.pass_group(GROUP_COUNT + 3).await;
    stadium.camera.video.finish().unwrap();

    for track in &mut stadium.tracks {
        assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
    }
    // A client drops a repeated group, so only the gateway's count shows one.
    let read_counts = || {
        let answer: serde_json::Value =
            stadium.gateway.request_admin("/v1/viewers?viewer=127.0.0.1").unwrap().parse().unwrap();
        let subscriptions = answer
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|session| session["subscriptions"].as_array().unwrap());
        Vec::from_iter(subscriptions.map(|subscription| subscription["delivered_groups"].as_u64().unwrap()))
    };
    crate::harness::wait_until("the last acknowledgements", || {
        read_counts().iter().all(|count| *count >= GROUP_COUNT + 3)
    });
    assert_eq!(read_counts(), [GROUP_COUNT + 3; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn viewer_that_sets_an_end_gets_the_later_groups_once_it_removes_it() {
    let mut stadium = start_viewers(&[("ws", "moq-lite-06"), ("ws", "moq-lite-03")]).await;
    let mut track = stadium.tracks.remove(0);
    let preferences = track.subscription();
    track.update(preferences.clone().with_groups(..=GROUP_COUNT)).unwrap();
    // The client sends an update at the next read, and the request follows it on the same connection.
    assert!(tokio::time::timeout(Duration::ZERO, track.recv_group()).await.is_err());
    stadium.clients[1].subscribe_track("cam", "catalog.json").await.unwrap().recv_group().await.unwrap();

    for sequence in [GROUP_COUNT, GROUP_COUNT + 1] {
        stadium.pass_group(sequence).await;
    }

    expect_group(&mut track, GROUP_COUNT, &GROUP_COUNT.to_string()).await;
    assert!(tokio::time::timeout(Duration::from_millis(300), track.recv_group()).await.is_err());
    track.update(preferences).unwrap();
    expect_group(&mut track, GROUP_COUNT + 1, &(GROUP_COUNT + 1).to_string()).await;
}
