//! Sessions with `?rewind=`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use moq_tokio::moq_net::{self, Timestamp, group, track};
use tokio::task::JoinSet;

use super::clients::{Camera, Gateway, VIDEO_TIMESCALE, VIDEO_TRACK, await_with_timeout, read_frame};
use crate::harness::{ConfigDirectory, JsonPublisher, Relay};

const GROUP_DURATION: Duration = Duration::from_millis(100);
/// A gateway fetches groups of this size one at a time.
const PADDING_BYTES: usize = 40_000;
const REWIND: Duration = Duration::from_secs(2);

/// Writes group `n`, whose first frame is `n`, at `n` times [`GROUP_DURATION`] after `start_time`.
/// It ends the broadcast after `group_count` groups.
async fn write_groups(camera: Camera, start_time: Instant, group_count: &AtomicU64, padding_bytes: usize) {
    for sequence in (0..).take_while(|sequence| *sequence < group_count.load(Relaxed)) {
        let time = GROUP_DURATION * sequence as u32;
        tokio::time::sleep_until((start_time + time).into()).await;
        let timestamp =
            Timestamp::from_scale(time.as_millis() as u64 * VIDEO_TIMESCALE / 1000, VIDEO_TIMESCALE);
        let mut group = camera.video.create_group(group::Info { sequence }).unwrap();
        let timestamp = timestamp.unwrap();
        group.write_frame(timestamp, sequence.to_string()).unwrap();
        group.write_frame(timestamp, vec![0; padding_bytes]).unwrap();
        group.finish().unwrap();
    }
    camera.video.finish().unwrap();
    camera.catalog.finish().unwrap();
    camera.broadcast.close();
}

async fn read_sequence(track: &mut track::Subscriber) -> u64 {
    let mut group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
    assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, group.sequence.to_string());
    group.sequence
}

/// Returns the gateways of a camera `cam` that has run for twice [`REWIND`], the task that writes it, and its start.
async fn start_camera(
    relay: &Relay,
    group_count: Arc<AtomicU64>,
    padding_bytes: usize,
) -> ([Gateway; 2], JoinSet<()>, Instant) {
    let (ingest, egress) = (Gateway::start(relay, &[]), Gateway::start(relay, &[]));
    let (encoder, local_viewer) = (ingest.connect_client(), ingest.connect_client());
    let (camera, start_time) = (encoder.publish_camera("cam"), Instant::now());
    let task = JoinSet::from_iter([async move {
        let _encoder = encoder;
        write_groups(camera, start_time, &group_count, padding_bytes).await;
        std::future::pending().await
    }]);
    let mut track = local_viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let first_sequence = read_sequence(&mut track).await;
    while read_sequence(&mut track).await < first_sequence + 40 {}
    ([ingest, egress], task, start_time)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn sends_past_groups_without_a_gap_and_never_before_their_time() {
    let relay = Relay::start("r0", &[]);
    let ([_ingest, egress], _task, start_time) = start_camera(&relay, Arc::new(u64::MAX.into()), 0).await;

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
    let ([_ingest, egress], _task, _) = start_camera(&relay, Arc::new(u64::MAX.into()), 0).await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn continues_to_the_end_of_a_broadcast_that_has_finished() {
    let (relay, group_count) = (Relay::start("r0", &[]), Arc::new(AtomicU64::new(u64::MAX)));
    let ([_ingest, egress], _task, start_time) = start_camera(&relay, group_count.clone(), 0).await;
    let viewer = egress.connect_url("http", "/?rewind=3s");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let first_sequence = read_sequence(&mut track).await;

    let end_sequence = (start_time.elapsed().as_millis() / GROUP_DURATION.as_millis()) as u64 + 3;
    group_count.store(end_sequence, Relaxed);

    let mut sequences = Vec::new();
    while let Some(group) = await_with_timeout("a group", track.recv_group()).await.unwrap() {
        sequences.push(group.sequence);
    }
    assert!(
        (first_sequence + 1..end_sequence).all(|sequence| sequences.contains(&sequence)),
        "{sequences:?}, end {end_sequence}"
    );
}

/// Ends the broadcast once a replay that is `rewind` behind has run for `play_duration`. Returns whether that has had
/// every group, and how it has ended.
async fn replay_until_the_end(rewind: Duration, play_duration: Duration) -> (bool, moq_net::Result<()>) {
    let directory = ConfigDirectory::create("timers.cache_duration = '2m'");
    let relay = directory.start_relay("r0");
    let group_count = Arc::new(AtomicU64::new(u64::MAX));
    let ([_ingest, egress], _task, start_time) =
        start_camera(&relay, group_count.clone(), PADDING_BYTES).await;
    tokio::time::sleep_until((start_time + rewind + REWIND).into()).await;
    let viewer = egress.connect_url("http", &format!("/?rewind={}s", rewind.as_secs()));
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let first_sequence = read_sequence(&mut track).await;
    let end_sequence =
        ((start_time.elapsed() + play_duration).as_millis() / GROUP_DURATION.as_millis()) as u64 + 3;
    group_count.store(end_sequence, Relaxed);
    let mut sequences = Vec::new();
    let end = loop {
        match await_with_timeout("a group", track.recv_group()).await {
            Ok(Some(group)) => sequences.push(group.sequence),
            result => break result.map(drop),
        }
    };
    ((first_sequence + 1..end_sequence).all(|sequence| sequences.contains(&sequence)), end)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fails_if_the_broadcast_ends_before_the_past_is_fetched() {
    for rewind_seconds in [3, 8] {
        let (is_complete, end) =
            replay_until_the_end(Duration::from_secs(rewind_seconds), Duration::ZERO).await;
        assert!(is_complete || format!("{end:?}").contains("App(12)"), "{rewind_seconds} s: {end:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "takes 140 s, because the cache keeps an unused group for 30 s"]
async fn continues_to_the_end_from_further_behind_than_the_cache_expiry() {
    let (is_complete, end) = replay_until_the_end(Duration::from_secs(45), Duration::from_secs(45)).await;
    assert!(is_complete && end.is_ok(), "complete: {is_complete}, {end:?}");
}
