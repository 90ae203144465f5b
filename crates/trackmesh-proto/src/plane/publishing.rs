//! The state that only a publisher's data plane has (D2, D9).

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Plane, Track, TrackId};
use crate::cache::GroupIndex;
use crate::wire::GapRange;
use crate::{GapReason, Timestamp};

/// A relay that dies may not have forwarded what it confirmed in this time, so the next relay gets it again.
/// Anything older is fetched on demand, because a resend delays every newer record (`journal/catch-up.md`).
const REPLAY_MARGIN: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct PublisherState {
    /// The group starts of each track that has a frame.
    pub group_indexes: FxHashMap<TrackId, GroupIndex>,
    /// A relay has confirmed the records written before this time.
    confirmed_at: Timestamp,
    /// When the newest evicted record was written.
    newest_evicted_write: Option<Timestamp>,
    /// Whether the live stream has passed over records that no relay confirmed.
    pub has_skipped_records: bool,
}

impl PublisherState {
    pub fn record_eviction(&mut self, written_at: Timestamp) {
        self.newest_evicted_write = self.newest_evicted_write.max(Some(written_at));
    }

    /// Returns the `seq` from which a new route resends `track`. The initial listing of a session
    /// skips the unconfirmed records that have been evicted.
    pub fn start_replay(&mut self, track: &Track, is_initial_listing: bool) -> Option<u64> {
        self.has_skipped_records |=
            is_initial_listing && self.newest_evicted_write >= Some(self.confirmed_at);
        track.log.find_first_written(self.confirmed_at.saturating_sub(REPLAY_MARGIN))
    }

    /// Returns the gap for the evicted records at the start of `seqs`.
    pub fn build_gap(&self, id: TrackId, track: &Track, seqs: Range<u64>) -> Option<GapRange> {
        let (index, start) = (self.group_indexes.get(&id)?, seqs.start);
        let end = track.log.find_next_cached(start).unwrap_or(track.head_seq).min(seqs.end);
        let (end, last_group) = match index.find_group(end - 1) {
            Some(last_group) => (end, last_group),
            None => {
                let next = track.log.find_next_boundary(start).unwrap_or(index.get_oldest());
                (next.seq, next.group - 1)
            }
        };
        let first_group = index.find_group(start).unwrap_or(0);
        Some(GapRange { seqs: start..end, first_group, last_group, reason: GapReason::Expired })
    }
}

impl Plane {
    /// Makes this a publisher's plane, whose records from before `time` a relay has confirmed.
    pub fn set_confirmed_time(&mut self, time: Timestamp) {
        self.publisher.get_or_insert_default().confirmed_at = time;
    }

    pub fn has_skipped_records(&self) -> bool {
        self.publisher.as_ref().is_some_and(|publisher| publisher.has_skipped_records)
    }
}
