//! Holds a track's live frames while the mesh groups before them are fetched.
//!
//! The mesh delivers an epoch from its newest group. A viewer that comes from another gateway, and the viewers of an
//! encoder that has moved to another session, may have stopped before that group.

use std::ops::Range;
use std::time::Duration;

use moq_net::Timescale;
use tokio::time::Instant;
use trackmesh::{Epoch, FetchError, Frame};

use super::fetch::get_read_ahead_count;
use crate::limits::MAX_OVERLAP_DURATION;
use crate::message::{Message, parse_timestamp};

/// Bounds the media that is fetched, and separately the time for which live frames are held.
pub(super) const MAX_BACKFILL_DURATION: Duration = Duration::from_secs(5);
/// The least media that is collected. Groups may be out of order, and the next viewers may have stopped earlier.
const MIN_BACKFILL_DURATION: Duration = Duration::from_secs(1);
/// What a frame of a native track counts as, because it has no timestamp.
const NATIVE_FRAME_DURATION: Duration = Duration::from_millis(20);

pub(super) struct Backfill {
    /// `None` for a native track.
    timescale: Option<Timescale>,
    /// The fetched frames, and then the live ones. All are of one epoch.
    pub frames: Vec<Frame>,
    /// The first MoQ group that viewers need, and their max age.
    target: (u64, Duration),
    is_started: bool,
    /// That of the fetch in flight.
    pub fetch_id: Option<u64>,
    /// The mesh cannot supply the groups before this one.
    oldest_group: u64,
    deadline: Instant,
}

impl Backfill {
    pub(super) fn new(timescale: Option<Timescale>) -> Self {
        let deadline = Instant::now() + MAX_BACKFILL_DURATION;
        Self {
            timescale,
            frames: Vec::new(),
            target: (u64::MAX, Duration::ZERO),
            is_started: false,
            fetch_id: None,
            oldest_group: 0,
            deadline,
        }
    }

    /// Extends the target, and starts to fetch it.
    pub(super) fn set_target(&mut self, sequence: u64, max_age: Duration) {
        self.extend_target(sequence, max_age);
        self.is_started = true;
    }

    /// Returns a backfill from MoQ group `sequence`, for the next session of an encoder that has had an outage.
    pub(super) fn resume_encoder(timescale: Option<Timescale>, sequence: u64) -> Self {
        Self { target: (sequence, MAX_OVERLAP_DURATION), is_started: true, ..Self::new(timescale) }
    }

    /// Adds the MoQ groups from `sequence` that are younger than `max_age`.
    pub(super) fn extend_target(&mut self, sequence: u64, max_age: Duration) {
        self.target = (self.target.0.min(sequence), self.target.1.max(max_age.min(MAX_BACKFILL_DURATION)));
    }

    pub(super) fn has_expired(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Starts again with the same target, when the next live frame will not follow `frames`.
    pub(super) fn discard_frames(&mut self) {
        *self = Self { target: self.target, is_started: self.is_started, ..Self::new(self.timescale) };
    }

    /// Returns whether `frames` can be written. Otherwise it may call `request_groups`, which returns a `fetch_id`.
    pub(super) fn poll_completion(&mut self, request_groups: impl FnOnce(Epoch, Range<u64>) -> u64) -> bool {
        if self.has_expired() {
            return true;
        }
        let (true, None, Some(first_frame)) = (self.is_started, self.fetch_id, self.frames.first()) else {
            return false;
        };
        let (sequence, max_age) = self.target;
        let (first_sequence, duration) = self.measure_frames();
        let has_target = first_sequence.is_some_and(|first| first <= sequence);
        if first_frame.group <= self.oldest_group
            || duration >= max_age
            || has_target && duration >= MIN_BACKFILL_DURATION
        {
            return true;
        }
        let open_index = self.frames.iter().rposition(|frame| frame.index == 0).unwrap_or(0);
        let start = first_frame.group.saturating_sub(get_read_ahead_count(&self.frames[..open_index]));
        self.fetch_id =
            Some(request_groups(first_frame.epoch, start.max(self.oldest_group)..first_frame.group));
        false
    }

    pub(super) fn handle_fetch_result(&mut self, result: Result<Vec<Frame>, FetchError>) {
        self.fetch_id = None;
        match result {
            Ok(frames) if !frames.is_empty() => drop(self.frames.splice(..0, frames)),
            Err(FetchError::Expired { oldest_group }) if oldest_group > self.oldest_group => {
                self.oldest_group = oldest_group
            }
            _ => self.oldest_group = u64::MAX,
        }
    }

    /// Returns the first MoQ group in `frames`, and the duration of their media.
    fn measure_frames(&self) -> (Option<u64>, Duration) {
        let Some(timescale) = self.timescale else {
            let duration = NATIVE_FRAME_DURATION * self.frames.len() as u32;
            return (self.frames.first().map(|frame| frame.group), duration);
        };
        let (mut first_sequence, mut first_time, mut duration) = (None, None, Duration::ZERO);
        for frame in &self.frames {
            match Message::decode(frame.payload.clone()) {
                Some(Message::GroupStart { sequence }) => _ = first_sequence.get_or_insert(sequence),
                Some(Message::Frame { timestamp, .. }) => {
                    let time = parse_timestamp(timestamp, timescale).map_or(Duration::ZERO, Duration::from);
                    duration = duration.max(time.saturating_sub(*first_time.get_or_insert(time)));
                }
                _ => {}
            }
        }
        (first_sequence, duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE_GROUP: u64 = 10_000;

    /// Returns the first group that a viewer gets of a native track, whose groups are one frame of 20 ms and 20 KB.
    fn find_first_group(sequence: u64, max_age: Duration, oldest_group: u64) -> u64 {
        let build_frame =
            |group| Frame::new("/cam/hd".parse().unwrap(), Epoch(1), group, 0, vec![0; 20_000].into());
        let (mut backfill, mut groups) = (Backfill::new(None), 0..0);
        backfill.frames.push(build_frame(LIVE_GROUP));
        backfill.set_target(sequence, max_age);
        while !backfill.poll_completion(|_, requested| {
            groups = requested;
            groups.start
        }) {
            let frames = (groups.start >= oldest_group).then(|| groups.clone().map(build_frame).collect());
            backfill.handle_fetch_result(frames.ok_or(FetchError::Expired { oldest_group }));
        }
        backfill.frames[0].group
    }

    #[tokio::test(start_paused = true)]
    async fn fetches_to_the_target_within_the_max_age_and_the_cache() {
        for (distance, max_age_s, cached_count, expected_count) in [
            (100, 5, 999, 100),
            (1, 5, 999, 49),
            (100, 0, 999, 0),
            (900, 2, 999, 99),
            (900, 60, 999, 249),
            (100, 5, 7, 7),
        ] {
            let first_group = find_first_group(
                LIVE_GROUP - distance,
                Duration::from_secs(max_age_s),
                LIVE_GROUP - cached_count,
            );
            assert_eq!(
                LIVE_GROUP - first_group,
                expected_count,
                "distance {distance}, max age {max_age_s} s"
            );
        }
    }
}
