//! Sessions with `?rewind=`.

use std::time::{Duration, Instant};

use moq_tokio::moq_net::{Timestamp, group, track};
use tokio::task::JoinSet;

use super::clients::{Camera, Gateway, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, read_frame};
use crate::harness::{JsonPublisher, Relay};

const GROUP_DURATION: Duration = Duration::from_millis(100);
const REWIND: Duration = Duration::from_secs(2);

/// Writes group `n`, whose one frame is `n`, at `n` times [`GROUP_DURATION`] after `start_time`.
async fn write_groups(camera: Camera, start_time: Instant) {
    for sequence in 0.. {
        let time = GROUP_DURATION * sequence as u32;
        tokio::time::sleep_until((start_time + time).into()).await;
        let timestamp =
            Timestamp::from_scale(time.as_millis() as u64 * VIDEO_TIMESCALE / 1000, VIDEO_TIMESCALE);
        let mut group = camera.video.create_group(group::Info { sequence }).unwrap();
        group.write_frame(timestamp.unwrap(), sequence.to_string()).unwrap();
        group.finish().unwrap();
    }
}

async fn read_sequence(track: &mut track::Subscriber) -> u64 {
    let mut group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
    assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, group.sequence.to_string());
    group.sequence
}

/// Returns the gateways of a camera `cam` that has run for twice [`REWIND`], the task that writes it, and its start.
async fn start_camera(relay: &Relay, egress_flags: &[&str]) -> ([Gateway; 2], JoinSet<()>, Instant) {
    let (ingest, egress) = (Gateway::start(relay, &[]), Gateway::start(relay, egress_flags));
    let (encoder, local_viewer) = (ingest.connect_client(), ingest.connect_client());
    let (camera, start_time) = (encoder.publish_camera("cam"), Instant::now());
    let task = JoinSet::from_iter([async move {
        let _encoder = encoder;
        write_groups(camera, start_time).await
    }]);
    let mut track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let first_sequence = read_sequence(&mut track).await;
    while read_sequence(&mut track).await < first_sequence + 40 {}
    ([ingest, egress], task, start_time)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn sends_past_groups_without_a_gap_and_never_before_their_time() {
    let relay = Relay::start("r0", &[]);
    let ([_ingest, egress], _task, start_time) = start_camera(&relay, &[]).await;

    let versions = [("http", "moq-lite-05"), ("ws", "moq-lite-06"), ("http", "moq-transport-22")];
    let viewers = versions
        .map(|(scheme, version)| (egress.connect_with_version(scheme, "/?rewind=2s", version), version));

    JoinSet::from_iter(viewers.map(|(viewer, version)| async move {
        let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
        await_with_timeout("the catalog", catalog.recv_group()).await.unwrap().unwrap();
        let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
        let mut sequences = Vec::new();
        // The last ones were live when the replay began.
        while sequences.len() < 30 {
            let sequence = read_sequence(&mut track).await;
            let age = start_time.elapsed() - GROUP_DURATION * sequence as u32;
            assert!(age >= REWIND, "{version}: group {sequence} has arrived {age:?} after it was written");
            sequences.push(sequence);
        }
        sequences.sort();
        assert!(sequences[..20].windows(2).all(|pair| pair[1] == pair[0] + 1), "{version}: {sequences:?}");
    }))
    .join_all()
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_a_track_beyond_the_cache_or_without_timestamps_and_keeps_the_session() {
    let relay = Relay::start("r0", &[]);
    let ([_ingest, egress], _task, _) = start_camera(&relay, &[]).await;
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    let frame =
        r#"{"type":"frame","track":"/native/video","group_start":true,"continuous":true,"payload":"a2V5"}"#;
    publisher.process.write_stdin(format!("{frame}\n"));
    publisher.write_frame("/native/score", true, b"1-0");
    let viewer = egress.connect_url("http", "/?rewind=1h");

    for (broadcast, track) in [("cam", VIDEO_TRACK), ("native", "video")] {
        viewer.wait_for_announcement(broadcast).await;
        let error = viewer.subscribe_track(broadcast, track).await.err();
        assert!(format!("{error:?}").contains("App(12)"), "{broadcast}: {error:?}");
    }

    egress.process.wait_for_stderr("rewind_unavailable");
    super::clients::expect_group(&mut viewer.subscribe_track("native", "score").await.unwrap(), 0, "1-0")
        .await;
    egress.connect_url("http", "/?rewind=60").assert_closed("App(11)").await;
}
