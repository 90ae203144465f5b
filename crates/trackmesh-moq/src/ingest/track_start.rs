//! Finds where the copy of a track starts: at group 0 if the track has just begun, and otherwise at its newest group.

use std::time::Duration;

use moq_net::{Version, group, track};
use tokio::time::{Instant, sleep, timeout_at};

/// A track that is older than this at its subscription was live before this session.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// The same in frames, for MoQ versions that carry no timestamps. It is 2 s of video.
const MAX_BACKLOG_FRAMES: u64 = 60;
/// The groups that a moq-lite client has at the subscription usually begin to arrive within this time, in any order.
const REORDER_DURATION: Duration = Duration::from_millis(100);
/// They span the backlog of a subscription, which is about 250 groups of audio.
const PROBE_OFFSETS: [u64; 8] = [1, 2, 4, 8, 16, 32, 64, 128];
/// Bounds the search on a track that begins a group in every round trip.
const MAX_PROBE_ROUNDS: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) enum TrackStart {
    /// The track has just begun. These are its groups before the first one received, which an IETF client never sends.
    New(Vec<group::Consumer>),
    /// Viewers may have had the groups before this one through an earlier session.
    Resumed { sequence: u64 },
}

/// `first_sequence` is that of the first group that the subscription has delivered. On IETF versions it is the newest.
pub(super) async fn find_track_start(
    input: &track::Consumer,
    first_sequence: u64,
    version: Version,
) -> TrackStart {
    let sequence =
        if version.is_lite() { find_newest_sequence(input, first_sequence).await } else { first_sequence };
    let deadline = Instant::now() + FETCH_TIMEOUT;
    if sequence > 0
        && timeout_at(deadline, is_backlog_short(input, first_sequence, sequence)).await != Ok(Some(true))
    {
        return TrackStart::Resumed { sequence };
    }
    let mut groups = Vec::new();
    for fetch in Vec::from_iter((0..first_sequence).map(|sequence| input.fetch_group(sequence, None))) {
        groups.extend(timeout_at(deadline, fetch).await.ok().and_then(Result::ok));
    }
    TrackStart::New(groups)
}

/// Asks for later groups than have arrived, because a slow link or client may deliver the newest group last.
async fn find_newest_sequence(input: &track::Consumer, mut sequence: u64) -> u64 {
    sleep(REORDER_DURATION).await;
    let deadline = Instant::now() + FETCH_TIMEOUT;
    for _ in 0..MAX_PROBE_ROUNDS {
        sequence = sequence.max(input.latest().unwrap_or(0));
        let known_sequence = sequence;
        for fetch in PROBE_OFFSETS.map(|offset| input.fetch_group(known_sequence + offset, None)) {
            if let Ok(Ok(group)) = timeout_at(deadline, fetch).await {
                sequence = group.sequence;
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
) -> Option<bool> {
    if first_sequence >= MAX_BACKLOG_FRAMES {
        return Some(false);
    }
    let mut oldest = input.fetch_group(0, None).await.ok()?;
    let mut newest = input.fetch_group(newest_sequence, None).await.ok()?;
    let duration = read_start_time(&mut newest).await?.saturating_sub(read_start_time(&mut oldest).await?);
    while first_sequence > 0
        && duration < MAX_BACKLOG_DURATION
        && matches!(oldest.read_frame().await, Ok(Some(_)))
    {}
    Some(duration < MAX_BACKLOG_DURATION && oldest.index() * first_sequence < MAX_BACKLOG_FRAMES)
}

async fn read_start_time(group: &mut group::Consumer) -> Option<Duration> {
    Some(group.read_frame().await.ok()??.timestamp.into())
}
