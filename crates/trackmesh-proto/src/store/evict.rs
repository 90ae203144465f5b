//! Which cached records to drop, at retention and when the cache is over budget (D1).

use crate::store::Eviction;
use std::time::Duration;

use smallvec::SmallVec;

use super::candidates::{Candidates, Tier};
use super::{Track, TrackId, TrackStore};
use crate::budget::{Work, WorkBudget};
use crate::context::Context;
use crate::limits::MIN_CACHE_BYTES;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{Limits, Seq, Timestamp};

/// The tracks among which the oldest records are evicted. A sample needs no global order of segments.
const SAMPLE_LENGTH: usize = 64;
/// When this many tracks have had only protected records, protection gives way although others may have more.
const MAX_PROTECTED_COUNT: usize = 2048;
/// Freeing this much takes about as long as [`Work::Read`].
const BYTES_PER_READ: usize = 256;

/// The positions of a store's readers, which eviction and expiry spare. `()` has no reader.
pub(crate) trait Readers {
    /// Appends the next `seq` of each reader of `track` that lacks records, and of each open fetch.
    fn list_read_seqs(&self, _id: TrackId, _track: &Track, _seqs: &mut Vec<Seq>) {}

    /// Returns whether a reader with queued output has yet to pass `seq`.
    fn is_awaited(&self, _id: TrackId, _seq: Seq) -> bool {
        false
    }

    /// Returns whether an evicted record can be fetched again from an upstream.
    fn can_refetch_records(&self) -> bool {
        true
    }
}

impl Readers for () {}

/// The records that eviction spares whatever their age, from most to fewest.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Protection {
    /// The open group, and every record that a reader has yet to send.
    UnreadRecords,
    /// Every record that a reader has yet to send.
    UnreadRecordsOnly,
    /// The open group, and the records that a reader can send without another fetch.
    ContiguousRecords,
    /// The open group, and the rest of the group that each reader is sending (D11).
    OpenAndCurrentGroups,
    /// The segment that each reader is sending, so that every fetch makes progress.
    CurrentSegments,
    /// Only the end record, which no gap can replace.
    EndRecord,
}

/// Eviction takes each step only when the one before it frees nothing more.
const STEPS: [(Tier, Protection); 8] = [
    (Tier::ClosedGroups, Protection::UnreadRecords),
    (Tier::ClosedGroups, Protection::ContiguousRecords),
    (Tier::ClosedGroups, Protection::OpenAndCurrentGroups),
    (Tier::OpenGroup, Protection::UnreadRecordsOnly),
    (Tier::ClosedGroups, Protection::CurrentSegments),
    (Tier::OpenGroup, Protection::CurrentSegments),
    (Tier::ClosedGroups, Protection::EndRecord),
    (Tier::OpenGroup, Protection::EndRecord),
];

#[derive(Debug, Default)]
pub(super) struct Evictor {
    pub candidates: Candidates,
    /// The limit that every call enforces. It follows a lower `cache_bytes` as fast as work budgets allow.
    max_bytes: usize,
    max_group_bytes: usize,
    /// Where age does not decide, tracks lose records in rotation from an index, so that none starves.
    /// Each [`Protection`] has its own, or cheaper evictions would keep moving it to the same track.
    next_indexes: [u32; 6],
    has_evicted_unread_records: bool,
    /// Whether the current eviction has found a hole between a reader and its unread records.
    has_unread_hole: bool,
    pub newest_evicted_write: Option<Timestamp>,
}

impl Evictor {
    pub fn new(limits: &Limits) -> Self {
        Self { max_bytes: get_max_bytes(limits), max_group_bytes: limits.max_group_bytes, ..Self::default() }
    }

    pub fn finish_sweep(&mut self, limits: &Limits) {
        (self.max_group_bytes, self.has_evicted_unread_records) = (limits.max_group_bytes, false);
    }
}

/// The progress of one of [`STEPS`].
struct Step {
    protection: Protection,
    target_bytes: usize,
    /// It is not the caller's, which the input that exceeded the limit may have spent.
    budget: WorkBudget,
    protected_count: usize,
}

#[inline]
fn get_max_bytes(limits: &Limits) -> usize {
    limits.cache_bytes.max(MIN_CACHE_BYTES)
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
        let max_bytes = get_max_bytes(&context.limits);
        // The cache does not grow while it is above a lowered limit.
        self.evictor.max_bytes = self.evictor.max_bytes.min(self.cache_bytes).max(max_bytes);
        if self.cache_bytes > max_bytes {
            // The margin amortises the steps that free nothing.
            let is_done = self.evict_until(context, readers, max_bytes - (max_bytes / 16).min(1 << 20));
            self.evictor.max_bytes = if is_done { self.cache_bytes.max(max_bytes) } else { max_bytes };
            self.schedule_eviction(context);
        }
    }

    /// Makes the sweep due while the cache is above a lowered `cache_bytes`.
    pub(super) fn schedule_eviction(&self, context: &mut Context) {
        if self.evictor.max_bytes.min(self.cache_bytes) > get_max_bytes(&context.limits) {
            context.schedule_work(Timer::Sweep);
        }
    }

    /// Spends the rest of the work budget of a sweep step on reaching a lowered `cache_bytes`.
    pub(super) fn approach_lowered_limit(&mut self, context: &mut Context, readers: &impl Readers) {
        if self.evictor.max_bytes > get_max_bytes(&context.limits) && context.budget.has_capacity() {
            self.enforce_cache_limit(context, readers);
            context.budget.exhaust();
        }
    }

    /// Returns false if nothing more can be evicted.
    #[cold]
    fn evict_until(&mut self, context: &mut Context, readers: &impl Readers, target_bytes: usize) -> bool {
        self.evictor.has_unread_hole = false;
        for (tier, protection) in STEPS {
            if protection == Protection::ContiguousRecords && !self.evictor.has_unread_hole {
                continue;
            }
            self.evictor.has_evicted_unread_records |= protection > Protection::UnreadRecords;
            let step =
                &mut Step { protection, target_bytes, budget: WorkBudget::default(), protected_count: 0 };
            let (mut drawn_count, mut bytes_before_pass) = (0, self.cache_bytes);
            while step.protected_count < MAX_PROTECTED_COUNT {
                let ids = self.evictor.candidates.draw_sample(tier, drawn_count..drawn_count + SAMPLE_LENGTH);
                if ids.is_empty() {
                    if std::mem::replace(&mut bytes_before_pass, self.cache_bytes) == self.cache_bytes {
                        break;
                    }
                    drawn_count = 0;
                    continue;
                }
                drawn_count += ids.len();
                let get_oldest_write =
                    |id: TrackId| Some(self.tracks[id.index()].log.iter_segments().next()?.written_at);
                let sample = ids.iter().filter_map(|id| Some((get_oldest_write(*id)?, *id))).collect();
                if self.evict_sample(context, readers, step, sample) {
                    return true;
                }
            }
        }
        false
    }

    /// `sample` has the oldest write of each track. Returns whether enough has been evicted for one call.
    fn evict_sample(
        &mut self,
        context: &mut Context,
        readers: &impl Readers,
        step: &mut Step,
        mut sample: SmallVec<[(Timestamp, TrackId); SAMPLE_LENGTH]>,
    ) -> bool {
        context.statistics.add(Counter::EvictionVisits, sample.len() as u64);
        step.budget.spend(Work::Visit, sample.len() / 4);
        // Age gives way before protection does. Of a publisher's open groups, the oldest is the nearest to its end.
        let is_by_age = step.protection == Protection::UnreadRecords
            || (step.protection == Protection::UnreadRecordsOnly && !readers.can_refetch_records());
        let ignores_age = !is_by_age || step.protected_count > MAX_PROTECTED_COUNT / 4;
        let next_index = self.evictor.next_indexes[step.protection as usize];
        sample.sort_unstable_by_key(|(written_at, id)| {
            ((!ignores_age).then_some(*written_at), id.0.wrapping_sub(next_index))
        });
        let mut sample_age_limit = ignores_age.then_some(Duration::ZERO);
        for (written_at, id) in sample {
            // The oldest track that frees anything sets the limit for the others.
            let age = context.now.duration_since(written_at);
            let age_limit = sample_age_limit.unwrap_or(age * 7 / 8);
            if age < age_limit {
                break;
            }
            // An `age_limit` of zero evicts the track's whole backlog, which frees space for a relay's refetches.
            // A publisher cannot refetch, so it evicts only the excess.
            let quota_bytes = if ignores_age && !readers.can_refetch_records() {
                self.cache_bytes.saturating_sub(step.target_bytes)
            } else {
                usize::MAX
            };
            let freed_bytes =
                self.evict_segments(context, readers, id, age_limit, step.protection, quota_bytes);
            context.statistics.add(Counter::CacheBytesEvicted, freed_bytes as u64);
            step.budget.spend(Work::Visit, 1);
            step.budget.spend(Work::Read, freed_bytes / BYTES_PER_READ);
            if freed_bytes == 0 {
                step.protected_count += 1;
            } else {
                sample_age_limit = Some(age_limit);
                self.tracks[id.index()].eviction =
                    Some(if readers.can_refetch_records() { Eviction::Budget } else { Eviction::OnlyCopy });
                self.evictor.next_indexes[step.protection as usize] = id.0 + 1;
            }
            if self.cache_bytes
                <= if step.budget.has_capacity() { step.target_bytes } else { self.evictor.max_bytes }
            {
                return true;
            }
        }
        false
    }

    /// Must follow each change to the log or the join point of track `id`.
    #[inline]
    pub(super) fn update_tier(&mut self, id: TrackId) {
        let track = &mut self.tracks[id.index()];
        let tier = Tier::from_track(track, self.evictor.max_group_bytes);
        if tier != track.tier {
            self.evictor.candidates.move_track(id, std::mem::replace(&mut track.tier, tier), tier);
        }
    }

    /// Evicts a track's unprotected segments that are at least `age_limit` old, in order of `seq`, until
    /// `quota_bytes` are freed. Returns the bytes freed.
    pub(super) fn evict_segments(
        &mut self,
        context: &Context,
        readers: &impl Readers,
        id: TrackId,
        age_limit: Duration,
        protection: Protection,
        mut quota_bytes: usize,
    ) -> usize {
        let (track, mut cursors) = (&mut self.tracks[id.index()], Vec::new());
        if track.log.get_first_arrival().is_none_or(|arrival| context.now < arrival + age_limit) {
            return 0;
        }
        readers.list_read_seqs(id, track, &mut cursors);
        cursors.sort_unstable();
        let is_joinable = track.is_joinable(context.limits.max_group_bytes);
        let keeps_open_group = is_joinable
            && matches!(
                protection,
                Protection::UnreadRecords | Protection::ContiguousRecords | Protection::OpenAndCurrentGroups
            );
        let (mut cursors, mut is_after_cursor) = (cursors.into_iter().peekable(), false);
        let (mut contiguous_end, mut contiguous_bytes) = (None, 0);
        // Of a fetch that exceeds the cache, a relay keeps the start.
        let max_contiguous_bytes =
            if readers.can_refetch_records() { get_max_bytes(&context.limits) / 2 } else { usize::MAX };
        let freed_bytes = track.log.retain(|segment| {
            let seqs = segment.seqs();
            let last_cursor = std::iter::from_fn(|| cursors.next_if(|cursor| *cursor < seqs.end)).last();
            let has_cursor = last_cursor.is_some_and(|cursor| cursor >= seqs.start);
            contiguous_bytes =
                segment.count_allocated_bytes() + if has_cursor { 0 } else { contiguous_bytes };
            let is_contiguous =
                contiguous_end == Some(seqs.start) && contiguous_bytes <= max_contiguous_bytes;
            contiguous_end = (has_cursor || is_contiguous).then_some(seqs.end);
            let is_needed = match protection {
                Protection::UnreadRecords | Protection::UnreadRecordsOnly => {
                    is_after_cursor |= last_cursor.is_some();
                    is_after_cursor
                }
                Protection::ContiguousRecords => contiguous_end.is_some(),
                Protection::OpenAndCurrentGroups => {
                    let continues_group = has_cursor || (is_after_cursor && !segment.has_boundary());
                    std::mem::replace(&mut is_after_cursor, continues_group) || has_cursor
                }
                Protection::CurrentSegments => has_cursor,
                Protection::EndRecord => false,
            };
            self.evictor.has_unread_hole |= is_after_cursor && contiguous_end.is_none();
            let is_kept = is_needed
                || quota_bytes == 0
                || (keeps_open_group && seqs.end > track.join.seq)
                || (track.is_ended && seqs.contains(&track.join.seq))
                || context.now < segment.written_at + age_limit;
            if !is_kept {
                quota_bytes = quota_bytes.saturating_sub(segment.count_allocated_bytes());
                let newest_write = &mut self.evictor.newest_evicted_write;
                *newest_write = Some(segment.written_at).max(*newest_write);
            }
            is_kept
        });
        self.cache_bytes -= freed_bytes;
        self.update_tier(id);
        freed_bytes
    }

    /// Evicts the segments that end at or before `seq`.
    pub fn evict_before(&mut self, id: TrackId, seq: Seq) {
        self.cache_bytes -= self.tracks[id.index()].log.retain(|segment| segment.seqs().end > seq);
        self.update_tier(id);
    }
}
