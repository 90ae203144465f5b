//! Finds where the copy of a track starts: at group 0 if the track has just begun, and otherwise at its newest group.
//! After a migration it starts earlier, because viewers may not have all that the old session sent.

use std::time::Duration;

use moq_net::{Version, group, track};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{CACHE_DURATION, RECONNECTION_TIMEOUT};
use crate::lite::Draft;

/// A track that is older than this at its subscription was live before this session.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// The same in frames, for MoQ versions that carry no timestamps. It is 2 s of video.
const MAX_BACKLOG_FRAMES: u64 = 60;
/// Multiplies both for a track that did not exist at the previous request, up to 2 s ago.
const NEW_TRACK_BACKLOG_FACTOR: u32 = 4;
/// The groups that a moq-lite client has at the subscription usually begin to arrive within this time, in any order.
pub(super) const REORDER_DURATION: Duration = Duration::from_millis(100);
/// They span the backlog of a subscription, which is about 250 groups of audio.
const PROBE_OFFSETS: [u64; 8] = [1, 2, 4, 8, 16, 32, 64, 128];
/// Bounds the search on a track that begins a group in every round trip.
const MAX_PROBE_ROUNDS: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The media before the newest group that a migrated encoder sends again: the longest outage that its tracks outlast.
const OVERLAP_DURATION: Duration = RECONNECTION_TIMEOUT;
/// That of the shortest audio frames. Frames that are much closer have their arrival time as their timestamp.
const MIN_FRAME_INTERVAL: Duration = Duration::from_micros(2500);
/// Without timestamps, [`OVERLAP_DURATION`] is this many frames of video, or this many bytes of audio.
const UNTIMED_OVERLAP_FRAMES: u32 = 150;
const UNTIMED_OVERLAP_BYTES: usize = 64 << 10;
/// The longest that a frame without a timestamp is taken to last, where an earlier one may be from a denied period.
const MAX_UNTIMED_FRAME_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the fetches of that media. The old session supplies viewers meanwhile.
pub(super) const OVERLAP_FETCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct TrackStart {
    /// Lower groups are not copied. Viewers may have had them through an earlier session.
    pub sequence: u64,
    /// Groups from `sequence` on that the subscription may lack. An IETF client sends none before its newest.
    pub fetched_groups: Vec<group::Consumer>,
}

/// Returns how much media before the newest group is sure to follow a lift `lift_age` ago, or `None` if the encoder has
/// no earlier media. Only the timestamps of a track that `is_continuous` show the age of a group.
pub(super) fn get_max_start_age(lift_age: Option<Duration>, is_continuous: bool) -> Option<Duration> {
    lift_age.filter(|age| *age < CACHE_DURATION).map(|age| if is_continuous { age } else { Duration::ZERO })
}

/// `first_sequence` is that of the first group that the subscription has delivered. On IETF versions it is the newest.
/// `max_age` is from [`get_max_start_age`].
pub(super) async fn find_track_start(
    input: &track::Consumer,
    first_sequence: u64,
    version: Version,
    is_migration: bool,
    was_absent: bool,
    max_age: Option<Duration>,
) -> TrackStart {
    let backlog_factor = if was_absent { NEW_TRACK_BACKLOG_FACTOR } else { 1 };
    let max_backlog = max_age.unwrap_or(Duration::MAX).min(MAX_BACKLOG_DURATION * backlog_factor);
    let mut fetched_groups = Vec::new();
    let newest_sequence = match version.is_lite() {
        // An earlier start only adds overlap, but a probe that exceeds its timeout can lose a live group.
        true if is_migration && max_age.is_none() => {
            sleep(REORDER_DURATION).await;
            input.latest().unwrap_or(first_sequence)
        }
        true => find_newest_sequence(input, first_sequence, &mut fetched_groups).await,
        false => first_sequence,
    };
    let deadline = Instant::now() + FETCH_TIMEOUT;
    let sequence = if is_migration {
        let mut overlap_groups = Vec::new();
        let fetch = fetch_overlap(input, newest_sequence, version, max_age, &mut overlap_groups);
        drop(timeout(OVERLAP_FETCH_TIMEOUT, fetch).await);
        let start_sequence = overlap_groups.last().map_or(newest_sequence, |group| group.sequence);
        fetched_groups.extend(overlap_groups);
        start_sequence
    } else if newest_sequence == 0
        || timeout_at(deadline, is_backlog_short(input, first_sequence, newest_sequence, max_backlog)).await
            == Ok(Some(true))
    {
        let mut start_sequence = 0;
        let fetches = (0..first_sequence).rev().map(|sequence| (sequence, input.fetch_group(sequence, None)));
        for (sequence, fetch) in Vec::from_iter(fetches) {
            match timeout_at(deadline, fetch).await {
                Ok(result) => fetched_groups.extend(result.ok()),
                // An IETF subscription will not deliver the group either, so an earlier start would leave a hole.
                Err(_) if !version.is_lite() => start_sequence = start_sequence.max(sequence + 1),
                Err(_) => {}
            }
        }
        start_sequence
    } else {
        newest_sequence
    };
    fetched_groups.retain(|group| group.sequence >= sequence);
    TrackStart { sequence, fetched_groups }
}

/// Appends to `groups`, newest first, those that hold the [`OVERLAP_DURATION`] before group `end_sequence`.
/// Together they last less than `max_age`. The newest group is no longer than they are, so each ended within `max_age`.
async fn fetch_overlap(
    input: &track::Consumer,
    mut end_sequence: u64,
    version: Version,
    max_age: Option<Duration>,
    groups: &mut Vec<group::Consumer>,
) {
    let has_timestamps = Draft::from_version(version).is_some_and(Draft::has_timestamps);
    let (mut frame_count, mut byte_count, mut end_time) = (0, 0, Duration::ZERO);
    loop {
        // Each round requests as many groups as the earlier ones have received, so that large groups take few fetches.
        let group_count = groups.len();
        let sequences = end_sequence.saturating_sub(group_count.max(1) as u64)..end_sequence;
        end_sequence = sequences.start;
        for fetch in Vec::from_iter(sequences.rev().map(|sequence| input.fetch_group(sequence, None))) {
            let Ok(group) = fetch.await else { continue };
            let (mut reader, mut start_time) = (group.clone(), Duration::MAX);
            while let Ok(Some(frame)) = reader.read_frame().await {
                let time = Duration::from(frame.timestamp);
                (start_time, end_time, frame_count) =
                    (start_time.min(time), end_time.max(time), frame_count + 1);
                byte_count += frame.payload.len();
            }
            let duration = end_time.saturating_sub(start_time);
            let age = if has_timestamps { duration } else { MAX_UNTIMED_FRAME_INTERVAL * frame_count };
            if max_age.is_some_and(|max_age| age >= max_age) {
                return;
            }
            groups.push(group);
            if is_overlap_complete(duration, frame_count, byte_count) {
                return;
            }
        }
        if groups.len() == group_count {
            return;
        }
    }
}

/// `duration` is that between the timestamps of the first and the last of `frame_count` frames.
fn is_overlap_complete(duration: Duration, frame_count: u32, byte_count: usize) -> bool {
    let min_duration = MIN_FRAME_INTERVAL * frame_count;
    duration.max(min_duration) >= OVERLAP_DURATION
        || duration < min_duration / 2
            && frame_count >= UNTIMED_OVERLAP_FRAMES
            && byte_count >= UNTIMED_OVERLAP_BYTES
}

/// Asks for later groups than have arrived, because a slow link or client may deliver the newest group last.
/// Appends the answers to `groups`, because a subscription does not deliver a group that a fetch received first.
async fn find_newest_sequence(
    input: &track::Consumer,
    mut sequence: u64,
    groups: &mut Vec<group::Consumer>,
) -> u64 {
    sleep(REORDER_DURATION).await;
    let deadline = Instant::now() + FETCH_TIMEOUT;
    for _ in 0..MAX_PROBE_ROUNDS {
        sequence = sequence.max(input.latest().unwrap_or(0));
        let known_sequence = sequence;
        for fetch in PROBE_OFFSETS.map(|offset| input.fetch_group(known_sequence + offset, None)) {
            if let Ok(Ok(group)) = timeout_at(deadline, fetch).await {
                sequence = group.sequence;
                groups.push(group);
            }
        }
        if sequence == known_sequence {
            break;
        }
    }
    sequence
}

/// Returns `None` if group 0 or group `newest_sequence` cannot be read.
async fn is_backlog_short(
    input: &track::Consumer,
    first_sequence: u64,
    newest_sequence: u64,
    max_duration: Duration,
) -> Option<bool> {
    let max_frames = (MAX_BACKLOG_FRAMES as f64 * max_duration.div_duration_f64(MAX_BACKLOG_DURATION)) as u64;
    if first_sequence >= max_frames {
        return Some(false);
    }
    let mut oldest = input.fetch_group(0, None).await.ok()?;
    let mut newest = input.fetch_group(newest_sequence, None).await.ok()?;
    let duration = read_start_time(&mut newest).await?.saturating_sub(read_start_time(&mut oldest).await?);
    while first_sequence > 0 && duration < max_duration && matches!(oldest.read_frame().await, Ok(Some(_))) {}
    Some(duration < max_duration && oldest.index() * first_sequence < max_frames)
}

async fn read_start_time(group: &mut group::Consumer) -> Option<Duration> {
    Some(group.read_frame().await.ok()??.timestamp.into())
}
