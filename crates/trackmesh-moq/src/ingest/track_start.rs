//! Finds where the copy of a track starts: at group 0 if the track has just begun, and otherwise at its newest group.
//! After a migration it starts earlier, because viewers may not have all that the old session sent.

use std::ops::Range;
use std::time::Duration;

use moq_net::{Timestamp, Version, group, kio, track};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::durations::{CACHE_DURATION, RECONNECTION_TIMEOUT};
use crate::limits::MAX_OVERLAP_DURATION;
use crate::lite::Draft;

/// A track that is older than this at its subscription was live before this session.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// The same in frames, for MoQ versions that carry no timestamps. It is 2 s of video.
const MAX_BACKLOG_FRAMES: u64 = 60;
/// Multiplies both for a track that did not exist at the previous request, up to 2 s ago.
const NEW_TRACK_BACKLOG_FACTOR: u32 = 4;
/// The groups that a moq-lite client has at the subscription usually begin to arrive within this time, in any order.
pub(super) const REORDER_DURATION: Duration = Duration::from_millis(100);
/// The groups of 10 ms audio that begin within [`REORDER_DURATION`].
const MAX_LIVE_GROUPS: u64 = 10;
/// They span the backlog of a subscription, which is about 250 groups of audio.
const PROBE_OFFSETS: [u64; 8] = [1, 2, 4, 8, 16, 32, 64, 128];
/// Bounds the search on a track that begins a group in every round trip.
const MAX_PROBE_ROUNDS: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The media before the newest group that a migrated encoder sends again, if its earlier session has not stalled.
const OVERLAP_DURATION: Duration = RECONNECTION_TIMEOUT;
/// That of the shortest audio frames. Frames that are much closer have their arrival time as their timestamp.
const MIN_FRAME_INTERVAL: Duration = Duration::from_micros(2500);
/// Without timestamps, [`OVERLAP_DURATION`] is this many frames of video, or this many bytes of audio.
const UNTIMED_OVERLAP_FRAMES: u32 = 150;
const UNTIMED_OVERLAP_BYTES: usize = 64 << 10;
/// The longest that a frame without a timestamp is taken to last, where an earlier one may be from a denied period.
const MAX_UNTIMED_FRAME_INTERVAL: Duration = Duration::from_millis(100);
/// Before moq-lite 05 a fetch only waits for the subscription, whose next group follows within a round trip, or never.
const BACKLOG_GROUP_TIMEOUT: Duration = Duration::from_millis(300);
/// Bounds the fetches of that media. The old session supplies viewers meanwhile.
pub(super) const OVERLAP_FETCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct TrackStart {
    /// Lower groups are not copied. Viewers may have had them through an earlier session.
    pub sequence: u64,
    /// Groups from `sequence` on that the subscription may lack. An IETF client sends none before its newest.
    pub fetched_groups: Vec<group::Consumer>,
    /// A group and its first timestamp, which no earlier group may exceed.
    pub timestamp_limit: Option<(u64, Timestamp)>,
}

/// Returns the media that an encoder sends again, whose earlier session has been stalled for `stall_duration`.
pub(super) fn compute_overlap_duration(stall_duration: Duration) -> Duration {
    OVERLAP_DURATION.saturating_add(stall_duration).min(MAX_OVERLAP_DURATION)
}

/// `first_sequence` is that of the first group that the subscription has delivered. On IETF versions it is the newest.
/// A migration has an `overlap_duration`. `lift_age` is the time since the gateway last lifted a denial of the track.
pub(super) async fn find_track_start(
    input: &track::Consumer,
    first_sequence: u64,
    version: Version,
    overlap_duration: Option<Duration>,
    was_absent: bool,
    lift_age: Option<Duration>,
) -> TrackStart {
    // The encoder has no older groups.
    let max_age = lift_age.filter(|age| *age < CACHE_DURATION);
    let backlog_factor = if was_absent { NEW_TRACK_BACKLOG_FACTOR } else { 1 };
    let max_backlog = max_age.unwrap_or(Duration::MAX).min(MAX_BACKLOG_DURATION * backlog_factor);
    let mut fetched_groups = Vec::new();
    let newest_sequence = match version.is_lite() {
        // An earlier start only adds overlap, but a probe that exceeds its timeout can lose a live group.
        true if overlap_duration.is_some() && max_age.is_none() => {
            wait_for_backlog(input, first_sequence).await
        }
        true => find_newest_sequence(input, first_sequence, &mut fetched_groups).await,
        false => first_sequence,
    };
    let deadline = Instant::now() + FETCH_TIMEOUT;
    let sequence = if let Some(duration) = overlap_duration {
        let mut overlap_groups = Vec::new();
        let fetch = fetch_overlap(input, newest_sequence, version, duration, max_age, &mut overlap_groups);
        drop(timeout(OVERLAP_FETCH_TIMEOUT, fetch).await);
        let start_sequence = overlap_groups.last().map_or(newest_sequence, |group| group.sequence);
        tracing::debug!(
            track = input.name(),
            start_sequence,
            newest_sequence,
            ?duration,
            "fetched the overlap"
        );
        fetched_groups.extend(overlap_groups);
        start_sequence
    } else if newest_sequence == 0
        || timeout_at(deadline, is_backlog_short(input, first_sequence, newest_sequence, max_backlog)).await
            == Ok(Some(true))
    {
        fetch_backlog(input, 0..first_sequence, version, deadline, &mut fetched_groups).await
    } else {
        newest_sequence
    };
    build_start(input, sequence, first_sequence, version, fetched_groups).await
}

/// Starts at group `sequence` of a track that the client has aborted and continued. The subscription has begun with group
/// `first_sequence`.
pub(super) async fn resume_track(
    input: &track::Consumer,
    sequence: u64,
    first_sequence: u64,
    version: Version,
) -> TrackStart {
    let mut fetched_groups = Vec::new();
    if !version.is_lite() {
        let max_count = MAX_BACKLOG_FRAMES * u64::from(NEW_TRACK_BACKLOG_FACTOR);
        let sequences = sequence.max(first_sequence.saturating_sub(max_count))..first_sequence;
        fetch_backlog(input, sequences, version, Instant::now() + FETCH_TIMEOUT, &mut fetched_groups).await;
    }
    build_start(input, sequence, first_sequence, version, fetched_groups).await
}

async fn build_start(
    input: &track::Consumer,
    sequence: u64,
    first_sequence: u64,
    version: Version,
    mut fetched_groups: Vec<group::Consumer>,
) -> TrackStart {
    fetched_groups.retain(|group| group.sequence >= sequence);
    // An IETF fetch may lack timestamps. The MoQ library then uses its clock, which would make all earlier groups stale.
    let timestamp_limit = match version.is_lite() || fetched_groups.is_empty() {
        true => None,
        false => timeout(REORDER_DURATION, read_first_timestamp(input, first_sequence)).await.ok().flatten(),
    };
    TrackStart {
        sequence,
        fetched_groups,
        timestamp_limit: timestamp_limit.map(|time| (first_sequence, time)),
    }
}

/// Appends the groups `sequences` to `groups`, and returns the first one that no hole follows.
async fn fetch_backlog(
    input: &track::Consumer,
    sequences: Range<u64>,
    version: Version,
    deadline: Instant,
    groups: &mut Vec<group::Consumer>,
) -> u64 {
    let mut start_sequence = sequences.start;
    let fetches = sequences.rev().map(|sequence| (sequence, start_fetch(input, sequence, version)));
    for (sequence, fetch) in Vec::from_iter(fetches) {
        match timeout_at(deadline, fetch).await {
            Ok(result) => groups.extend(result.ok()),
            // An IETF subscription will not deliver the group either, so an earlier start would leave a hole.
            Err(_) if !version.is_lite() => start_sequence = start_sequence.max(sequence + 1),
            Err(_) => {}
        }
    }
    start_sequence
}

async fn read_first_timestamp(input: &track::Consumer, sequence: u64) -> Option<Timestamp> {
    Some(input.fetch_group(sequence, None).await.ok()?.read_frame().await.ok()??.timestamp)
}

/// The MoQ library sends a fetch at its first poll. On moq-lite that is left to the caller, because the subscription may
/// deliver the group meanwhile.
fn start_fetch(input: &track::Consumer, sequence: u64, version: Version) -> kio::Pending<track::Fetching> {
    let fetch = input.fetch_group(sequence, None);
    if !version.is_lite() {
        // A later poll returns the same result.
        let _ = kio::Pollable::poll(&*fetch, &kio::Waiter::noop());
    }
    fetch
}

/// Appends to `groups`, newest first, those that hold the `overlap_duration` before group `end_sequence`.
/// Together they last less than `max_age`. The newest group is no longer than they are, so each ended within `max_age`.
async fn fetch_overlap(
    input: &track::Consumer,
    mut end_sequence: u64,
    version: Version,
    overlap_duration: Duration,
    max_age: Option<Duration>,
    groups: &mut Vec<group::Consumer>,
) {
    let has_timestamps = Draft::from_version(version).is_some_and(Draft::has_timestamps);
    let max_wait =
        if version.is_lite() && !has_timestamps { BACKLOG_GROUP_TIMEOUT } else { OVERLAP_FETCH_TIMEOUT };
    let (mut frame_count, mut byte_count, mut end_time) = (0, 0, Duration::ZERO);
    loop {
        // Each round requests as many groups as the earlier ones have received, so that large groups take few fetches.
        let group_count = groups.len();
        let sequences = end_sequence.saturating_sub(group_count.max(1) as u64)..end_sequence;
        end_sequence = sequences.start;
        for fetch in Vec::from_iter(sequences.rev().map(|sequence| start_fetch(input, sequence, version))) {
            let Ok(result) = timeout(max_wait, fetch).await else { return };
            let Ok(group) = result else { continue };
            let (mut reader, mut start_time) = (group.clone(), Duration::MAX);
            while let Ok(Some(frame)) = reader.read_frame().await {
                let time = Duration::from(frame.timestamp);
                (start_time, end_time, frame_count) =
                    (start_time.min(time), end_time.max(time), frame_count + 1);
                byte_count += frame.payload.len();
            }
            let (duration, age) = match has_timestamps {
                true => (end_time.saturating_sub(start_time), end_time.saturating_sub(start_time)),
                false => (Duration::ZERO, MAX_UNTIMED_FRAME_INTERVAL * frame_count),
            };
            if max_age.is_some_and(|max_age| age >= max_age) {
                return;
            }
            groups.push(group);
            if is_overlap_complete(overlap_duration, duration, frame_count, byte_count) {
                return;
            }
        }
        if groups.len() == group_count {
            return;
        }
    }
}

/// `duration` is that between the timestamps of the first and the last of `frame_count` frames.
fn is_overlap_complete(
    overlap_duration: Duration,
    duration: Duration,
    frame_count: u32,
    byte_count: usize,
) -> bool {
    let min_duration = MIN_FRAME_INTERVAL * frame_count;
    let scale = overlap_duration.div_duration_f64(OVERLAP_DURATION);
    duration.max(min_duration) >= overlap_duration
        || duration < min_duration / 2
            && f64::from(frame_count) >= f64::from(UNTIMED_OVERLAP_FRAMES) * scale
            && byte_count as f64 >= UNTIMED_OVERLAP_BYTES as f64 * scale
}

/// Returns the highest group that has arrived, once groups no longer arrive faster than live ones do.
async fn wait_for_backlog(input: &track::Consumer, mut sequence: u64) -> u64 {
    let deadline = Instant::now() + FETCH_TIMEOUT;
    loop {
        sleep(REORDER_DURATION).await;
        let previous_sequence = sequence;
        sequence = sequence.max(input.latest().unwrap_or(0));
        if sequence - previous_sequence <= MAX_LIVE_GROUPS || Instant::now() >= deadline {
            return sequence;
        }
    }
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
    let end_time = Duration::from(read_first_timestamp(input, newest_sequence).await?);
    let duration = end_time.saturating_sub(oldest.read_frame().await.ok()??.timestamp.into());
    while first_sequence > 0 && duration < max_duration && matches!(oldest.read_frame().await, Ok(Some(_))) {}
    Some(duration < max_duration && oldest.index() * first_sequence < max_frames)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Returns the start of a migrated track whose newest group is 1000, and the time that its search takes. The encoder
    /// answers each fetch after `delay`.
    async fn find_migration_start(version: &str, delay: Duration) -> (u64, Duration) {
        let origin = moq_tokio::origin::spawn();
        let broadcast = origin.create_broadcast("cam").unwrap();
        let producer = broadcast.create_track("audio", None).unwrap();
        let requests = producer.dynamic();
        tokio::spawn(async move {
            while let Ok(request) = requests.requested_group().await {
                tokio::spawn(async move {
                    sleep(delay).await;
                    let mut group = request.accept(None)?;
                    group.write_frame(Timestamp::now(), vec![0; 500]).and_then(|()| group.finish())
                });
            }
        });
        broadcast.announce(Default::default()).unwrap();
        let input = origin.consume().request_broadcast("cam").await.unwrap().track("audio").unwrap();
        let (_subscription, start_time) = (input.subscribe(None).await.unwrap(), Instant::now());
        let start =
            find_track_start(&input, 1000, version.parse().unwrap(), Some(OVERLAP_DURATION), false, None)
                .await;
        (start.sequence, start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn fetches_the_overlap_of_a_distant_ietf_encoder_in_few_round_trips() {
        let (sequence, duration) = find_migration_start("moq-transport-22", ROUND_TRIP).await;
        assert_eq!(sequence, 1000 - u64::from(UNTIMED_OVERLAP_FRAMES));
        assert!(duration < 12 * ROUND_TRIP, "{duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn does_not_outwait_the_old_session_for_a_group_that_a_subscription_lacks() {
        let (_, duration) = find_migration_start("moq-lite-04", Duration::from_secs(60)).await;
        assert!(duration < RECONNECTION_TIMEOUT / 4, "{duration:?}");
    }
}
