//! Which cached records to drop, at retention and when the cache is over budget (D1).

use std::time::Duration;

use super::{Track, TrackId, TrackStore};
use crate::context::Context;
use crate::limits::MIN_CACHE_BYTES;
use crate::statistics::Counter;
use crate::{Seq, Timestamp};

/// Below this, the age limit becomes zero and protection starts to give way.
const MIN_AGE_LIMIT: Duration = Duration::from_millis(20);

/// The positions of a store's readers, which eviction and expiry spare. `()` has no reader.
pub(crate) trait Readers {
    /// Appends the next `seq` of each reader of `track` that lacks records, and of each open fetch.
    fn list_read_seqs(&self, _id: TrackId, _track: &Track, _seqs: &mut Vec<Seq>) {}

    /// Returns whether a reader with queued output has yet to pass `seq`.
    fn is_awaited(&self, _id: TrackId, _seq: Seq) -> bool {
        false
    }
}

impl Readers for () {}

/// The records that eviction spares whatever their age, from most to fewest.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Protection {
    /// The open group, and every record that a reader has yet to send.
    UnreadRecords,
    /// The open group, and the rest of the group that each reader is sending (D11).
    OpenAndCurrentGroups,
    /// The segment that each reader is sending, so that every fetch makes progress.
    CurrentSegments,
    /// Only the end record, which no gap can replace.
    EndRecord,
}

/// A clock hand over the tracks, with an age limit that adapts to the budget. It approximates
/// oldest-first eviction without a global order of segments.
#[derive(Debug, Default)]
pub(super) struct Evictor {
    next_index: usize,
    age_limit: Duration,
    /// Bytes freed since the hand last passed index 0.
    freed_bytes: usize,
    has_evicted_unread_records: bool,
    newest_evicted_write: Option<Timestamp>,
}

impl Evictor {
    pub fn new(retention: Duration) -> Self {
        Self { age_limit: retention, ..Self::default() }
    }

    /// Moves the age limit back towards `retention`.
    pub fn relax(&mut self, retention: Duration) {
        self.age_limit = (self.age_limit.max(MIN_AGE_LIMIT) * 5 / 4).min(retention);
        self.has_evicted_unread_records = false;
    }
}

impl TrackStore {
    /// Returns whether `cache_bytes` has recently overridden [`Protection::UnreadRecords`].
    pub fn has_evicted_unread_records(&self) -> bool {
        self.evictor.has_evicted_unread_records
    }

    /// Returns whether a record that was written at or after `time` has expired or been evicted.
    pub fn has_evicted_since(&self, time: Timestamp) -> bool {
        self.evictor.newest_evicted_write >= Some(time)
    }

    /// Evicts records until the cache is within `cache_bytes`.
    #[inline]
    pub fn enforce_cache_limit(&mut self, context: &mut Context, readers: &impl Readers) {
        let max_bytes = context.limits.cache_bytes.max(MIN_CACHE_BYTES);
        if self.cache_bytes > max_bytes {
            // The margin amortises the passes that free nothing.
            self.evict_until(context, readers, max_bytes - (max_bytes / 16).min(1 << 20), max_bytes / 32);
        }
    }

    /// A pass over all tracks that frees less than `min_pass_bytes` tightens the criteria.
    #[cold]
    fn evict_until(
        &mut self,
        context: &mut Context,
        readers: &impl Readers,
        target_bytes: usize,
        min_pass_bytes: usize,
    ) {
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
            if self.get(id).is_some() {
                let freed_bytes = self.evict_segments(context, readers, id, age_limit, protection);
                self.evictor.freed_bytes += freed_bytes;
                context.statistics.add(Counter::CacheBytesEvicted, freed_bytes as u64);
            }
        }
    }

    /// Evicts a track's unprotected segments that are at least `age_limit` old. Returns the bytes freed.
    pub(super) fn evict_segments(
        &mut self,
        context: &Context,
        readers: &impl Readers,
        id: TrackId,
        age_limit: Duration,
        protection: Protection,
    ) -> usize {
        let (track, mut cursors) = (&mut self.tracks[id.index()], Vec::new());
        if track.log.get_first_arrival().is_none_or(|arrival| context.now < arrival + age_limit) {
            return 0;
        }
        readers.list_read_seqs(id, track, &mut cursors);
        cursors.sort_unstable();
        let is_joinable = !track.is_open_group_above(context.limits.max_group_bytes);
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
                || context.now < segment.written_at + age_limit;
            if !is_kept {
                let newest_write = &mut self.evictor.newest_evicted_write;
                *newest_write = Some(segment.written_at).max(*newest_write);
            }
            is_kept
        });
        self.cache_bytes -= freed_bytes;
        freed_bytes
    }

    /// Evicts the segments that end at or before `seq`.
    pub fn evict_before(&mut self, id: TrackId, seq: Seq) {
        self.cache_bytes -= self.tracks[id.index()].log.retain(|segment| segment.seqs().end > seq);
    }
}
