//! Which cached records to drop, at retention and when the cache is over budget (D1).

use std::time::Duration;

use super::track::RouteState;
use super::{Plane, TrackId};
use crate::limits::MIN_CACHE_BYTES;
use crate::statistics::Counter;

/// Below this, the age limit becomes zero and protection starts to give way.
const MIN_AGE_LIMIT: Duration = Duration::from_millis(20);

/// The records that eviction spares whatever their age, from most to fewest.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Protection {
    /// The open group, and every record that a session has yet to send.
    UnreadRecords,
    /// The open group, and the rest of the group that each session is sending (D11).
    OpenAndCurrentGroups,
    /// The segment that each session is sending, so that every fetch makes progress.
    CurrentSegments,
    /// Only the end record, which no gap can replace.
    EndRecord,
}

/// A clock hand over the tracks, with an age limit that adapts to the budget. It approximates
/// oldest-first eviction without a global order of segments.
#[derive(Debug)]
pub(super) struct Evictor {
    next_index: usize,
    age_limit: Duration,
    /// Bytes freed since the hand last passed index 0.
    freed_bytes: usize,
    /// Whether the budget has recently overridden [`Protection::UnreadRecords`].
    pub has_evicted_unread_records: bool,
}

impl Evictor {
    pub fn new(retention: Duration) -> Self {
        Self { next_index: 0, age_limit: retention, freed_bytes: 0, has_evicted_unread_records: false }
    }

    /// Moves the age limit back towards `retention`.
    pub fn relax(&mut self, retention: Duration) {
        self.age_limit = (self.age_limit.max(MIN_AGE_LIMIT) * 5 / 4).min(retention);
        self.has_evicted_unread_records = false;
    }
}

impl Plane {
    /// Evicts records until the cache is within its budget.
    #[inline]
    pub fn enforce_budget(&mut self) {
        let budget = self.limits.cache_bytes.max(MIN_CACHE_BYTES);
        if self.cache_bytes > budget {
            // The margin amortises the passes that free nothing.
            self.evict_until(budget - (budget / 16).min(1 << 20), budget / 32);
        }
    }

    /// A pass over all tracks that frees less than `min_pass_bytes` tightens the criteria.
    #[cold]
    fn evict_until(&mut self, target_bytes: usize, min_pass_bytes: usize) {
        let weaker = [Protection::OpenAndCurrentGroups, Protection::CurrentSegments, Protection::EndRecord];
        let (mut protection, mut weaker) = (Protection::UnreadRecords, weaker.into_iter());
        // Tracks visited with an age limit of zero at the current protection.
        let mut visit_count = 0;
        while self.cache_bytes > target_bytes {
            let evictor = &mut self.evictor;
            if evictor.next_index >= self.tracks.capacity() {
                if evictor.freed_bytes < min_pass_bytes {
                    evictor.age_limit = Some(evictor.age_limit * 3 / 4)
                        .filter(|age| *age >= MIN_AGE_LIMIT)
                        .unwrap_or_default();
                }
                (evictor.next_index, evictor.freed_bytes) = (0, 0);
            }
            if visit_count == self.tracks.capacity() {
                let Some(next) = weaker.next() else { return };
                (protection, visit_count, evictor.has_evicted_unread_records) = (next, 0, true);
            }
            let (id, age_limit) = (TrackId(evictor.next_index as u32), evictor.age_limit);
            evictor.next_index += 1;
            visit_count += usize::from(age_limit.is_zero());
            if self.tracks.get(id).is_some() {
                let freed_bytes = self.evict_segments(id, age_limit, protection);
                self.evictor.freed_bytes += freed_bytes;
                self.statistics.add(Counter::CacheBytesEvicted, freed_bytes as u64);
            }
        }
    }

    /// Evicts a track's unprotected segments that are at least `age_limit` old. Returns the bytes freed.
    pub(super) fn evict_segments(
        &mut self,
        id: TrackId,
        age_limit: Duration,
        protection: Protection,
    ) -> usize {
        let track = &mut self.tracks[id];
        let mut cursors = Vec::new();
        for output in &track.outputs {
            if output.cursor < track.head_seq && output.routes.has_any(RouteState::Active) {
                cursors.push(output.cursor);
            }
            if output.has_fetches {
                cursors.extend(
                    self.channels[output.slot.index()].outbound.fetch_jobs[&id]
                        .iter()
                        .map(|job| job.seqs.start),
                );
            }
        }
        cursors.sort_unstable();
        let is_joinable = track.open_group_bytes as usize <= self.limits.max_group_bytes;
        let keeps_open_group = is_joinable && protection <= Protection::OpenAndCurrentGroups;
        let (mut cursors, mut is_after_cursor) = (cursors.into_iter().peekable(), false);
        let freed_bytes = track.log.retain(|segment| {
            let seqs = segment.seqs();
            let last_cursor = std::iter::from_fn(|| cursors.next_if(|cursor| *cursor < seqs.end)).last();
            let has_cursor = last_cursor.is_some_and(|cursor| cursor >= seqs.start);
            let is_needed = match protection {
                Protection::UnreadRecords => {
                    is_after_cursor |= last_cursor.is_some();
                    is_after_cursor
                }
                Protection::OpenAndCurrentGroups => {
                    let continues_group = has_cursor || (is_after_cursor && !segment.has_boundary());
                    std::mem::replace(&mut is_after_cursor, continues_group) || has_cursor
                }
                Protection::CurrentSegments => has_cursor,
                Protection::EndRecord => false,
            };
            let is_kept = is_needed
                || (keeps_open_group && seqs.end > track.join.seq)
                || (track.is_ended && seqs.contains(&track.join.seq))
                || self.now < segment.written_at + age_limit;
            if !is_kept && let Some(publisher) = &mut self.publisher {
                publisher.record_eviction(segment.written_at);
            }
            is_kept
        });
        self.cache_bytes -= freed_bytes;
        freed_bytes
    }

    /// Evicts the segments that end at or before `seq`. A subscriber keeps only the open group.
    pub fn evict_before(&mut self, id: TrackId, seq: u64) {
        self.cache_bytes -= self.tracks[id].log.retain(|segment| segment.seqs().end > seq);
    }
}
