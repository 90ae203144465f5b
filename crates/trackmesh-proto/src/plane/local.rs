//! Tracks that this endpoint offers without an upstream session: a publisher's own, an origin's
//! after their publisher has gone, and an origin's entries in the watch plane.

use std::ops::Range;
use std::time::Duration;

use super::{Availability, Plane, TrackId};
use crate::statistics::Counter;
use crate::wire::{GapRange, JoinPoint, Record, RecordKind};
use crate::{Epoch, GapReason, Path, Timestamp};

impl Plane {
    /// Offers a track until [`Self::remove_local_track`].
    pub fn insert_local_track(&mut self, path: Path, epoch: Epoch, age: Duration) -> TrackId {
        let id = self.tracks.insert(self.local_origin, path, epoch);
        self.tracks[id].observe_age(self.now, age);
        if self.tracks[id].local != Availability::Live {
            self.set_local_availability(id, Availability::Live, Timestamp::MAX);
        }
        id
    }

    pub fn remove_local_track(&mut self, id: TrackId) {
        self.set_local_availability(id, Availability::Gone, Timestamp::MAX);
    }

    fn set_local_availability(&mut self, id: TrackId, availability: Availability, deadline: Timestamp) {
        let track = &mut self.tracks[id];
        self.local_deadlines.remove(&(track.deadline, id));
        if deadline != Timestamp::MAX {
            self.local_deadlines.insert((deadline, id));
        }
        (track.local, track.deadline) = (availability, deadline);
        self.refresh_track(id);
    }

    /// Takes over a track whose publisher's session has closed. An ended track stays announced for
    /// its retention (D6). Any other is held for the grace period, in case the publisher returns.
    pub(super) fn adopt_orphaned_track(&mut self, id: TrackId) {
        let track = &self.tracks[id];
        let (availability, duration) = if track.has_end_record() {
            (Availability::Live, self.timers.retention)
        } else {
            (Availability::Held, self.timers.grace_period)
        };
        self.statistics.increment(Counter::TracksOrphaned);
        self.set_local_availability(id, availability, self.now + duration);
    }

    /// Appends a record to a track that this endpoint publishes.
    #[inline]
    pub fn publish_record(
        &mut self,
        id: TrackId,
        kind: RecordKind,
        has_more_fragments: bool,
        payload: &[u8],
    ) {
        let seq = self.tracks[id].head_seq;
        if let RecordKind::GroupStart { group } = kind {
            self.group_indexes.entry(id).or_default().push(JoinPoint { seq, group });
        }
        self.insert_record(id, seq, Record { alias: 0, kind, has_more_fragments, payload }, false);
    }

    /// Returns the gap for missing records that nobody can supply, starting at `seqs.start` (D2).
    pub(super) fn declare_lost(&self, id: TrackId, seqs: Range<u64>) -> Option<GapRange> {
        let (track, start) = (&self.tracks[id], seqs.start);
        // An ended track's withdrawal waits for lagging readers, which then need the gap up to its end.
        let is_retired = !self.has_local_reader
            && track.has_end_record()
            && track.local == Availability::Gone
            && track.origins[..] == [self.local_origin];
        if !(track.local == Availability::Live || is_retired) || start >= track.head_seq {
            return None;
        }
        let Some(index) = self.group_indexes.get(&id) else {
            // The publisher may be moving to another origin, from which readers can then fetch.
            if !is_retired && self.now + self.timers.retention < track.deadline + self.timers.close_timeout {
                return None;
            }
            // An origin knows group numbers only from the records that it has.
            let next = track.log.find_next_boundary(start)?;
            let last_group = next.group.saturating_sub(1);
            return Some(GapRange {
                seqs: start..next.seq,
                first_group: 0,
                last_group,
                reason: GapReason::PublisherLost,
            });
        };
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
