//! Which cached records to drop, at retention and when the cache is over budget (D1).
//!
//! The order is that of [`STEPS`], and within a step the oldest segments of a sample of tracks go first, whatever
//! the size of their tracks. The first step takes nothing that a reader or a join needs.
//!
//! - A publisher has the only copy, which a recovery may need. It frees unused capacity before any record, and after the
//!   first step evicts only the excess.
//! - Any other endpoint can fetch again. In rotation, it evicts the newer half of each backlog. A lagging reader gets to the
//!   older half first, and would find every record gone if the oldest went first (`journal/cache-collapse.md`).

use crate::store::Eviction;
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::candidates::{Candidates, Tier};
use super::protection::{Protection, SegmentFilter};
use super::{Track, TrackId, TrackStore};
use crate::budget::{Work, WorkBudget};
use crate::cache::{Retention, Segment};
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
const BYTES_PER_READ: usize = 1024;
/// An eviction frees this much below the limit, if the cache is large enough.
const MIN_MARGIN_BYTES: usize = 1 << 20;
/// The margin is at most this fraction of the cache.
const MARGIN_DIVISOR: usize = 16;
/// Each track and each segment that a step examines adds this to the margin of the steps after it. That many bytes take
/// several times longer to receive, so a search costs a bounded share of the time between two evictions.
const MARGIN_BYTES_PER_TRACK: usize = 8 * 1024;
const MARGIN_BYTES_PER_SEGMENT: usize = 1024;
const MARGIN_BYTES_PER_NANOSECOND: usize = MARGIN_BYTES_PER_TRACK / Work::Visit as usize;

/// Bounds the work for one hole of a track, which grows with the number of its other holes.
const MAX_HOLE_COUNT: usize = 512;
/// The holes of a track are counted once for this many new segments.
const HOLE_CHECK_INTERVAL: usize = 64;

/// The positions of a store's readers, which eviction and expiry spare. `()` has no reader.
pub trait Readers {
    /// Appends the next `seq` of each reader of `track` that lacks records, and of each open fetch.
    fn list_read_seqs(&self, _id: TrackId, _track: &Track, _seqs: &mut Vec<Seq>) {}

    /// Like [`Self::list_read_seqs`], but it may omit the readers that need no record which was written by `time`.
    fn list_old_read_seqs(&self, id: TrackId, track: &Track, _time: Timestamp, seqs: &mut Vec<Seq>) {
        self.list_read_seqs(id, track, seqs);
    }

    /// Returns whether a reader with queued output has yet to pass `seq`.
    fn is_awaited(&self, _id: TrackId, _seq: Seq) -> bool {
        false
    }

    /// Returns whether an evicted record can be fetched again from an upstream.
    fn can_refetch_records(&self) -> bool {
        true
    }

    /// Returns whether the store is the last source of every recovery, and is connected to a relay.
    fn may_serve_recovery(&self) -> bool {
        false
    }
}

impl Readers for () {}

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
    pub max_group_bytes: usize,
    /// Where age does not decide, tracks lose records in rotation from an index, so that none starves.
    /// Each [`Protection`] has its own, or cheaper evictions would keep moving it to the same track.
    next_indexes: [u32; 6],
    has_evicted_unread_records: bool,
    /// The same for the previous sweep.
    had_evicted_unread_records: bool,
    /// What the current eviction must free to amortise its search.
    search_bytes: usize,
    /// Whether the current eviction has found a hole between a reader and its unread records.
    has_unread_hole: bool,
    pub newest_evicted_write: Option<Timestamp>,
}

impl Evictor {
    pub fn new(limits: &Limits) -> Self {
        Self { max_bytes: get_max_bytes(limits), max_group_bytes: limits.max_group_bytes, ..Self::default() }
    }

    pub fn finish_sweep(&mut self, limits: &Limits) {
        self.max_group_bytes = limits.max_group_bytes;
        self.had_evicted_unread_records = std::mem::take(&mut self.has_evicted_unread_records);
    }
}

/// Which of a track's unprotected segments to evict.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Selection {
    /// Those of at least this age.
    OlderThan(Duration),
    /// The same in order of `seq`, until this many bytes are freed.
    Oldest(Duration, usize),
    NewerHalf,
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
pub(super) fn get_max_bytes(limits: &Limits) -> usize {
    limits.cache_bytes.max(MIN_CACHE_BYTES)
}

impl TrackStore {
    /// Returns whether `cache_bytes` has recently overridden [`Protection::UnreadRecords`].
    pub fn has_evicted_unread_records(&self) -> bool {
        self.evictor.has_evicted_unread_records
    }

    /// Returns whether fetches are subject to [`Self::limit_fetch`].
    pub fn paces_fetches(&self) -> bool {
        self.evictor.has_evicted_unread_records || self.evictor.had_evicted_unread_records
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
            let is_done = self.evict_below(context, readers, max_bytes);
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
    fn evict_below(&mut self, context: &mut Context, readers: &impl Readers, max_bytes: usize) -> bool {
        (self.evictor.has_unread_hole, self.evictor.search_bytes) = (false, 0);
        // The margin amortises the steps that free too little.
        let compute_target = |search_bytes: usize| {
            max_bytes - search_bytes.max(MIN_MARGIN_BYTES).min(max_bytes / MARGIN_DIVISOR)
        };
        if !readers.can_refetch_records() && self.trim_open_groups(compute_target(0)) {
            return true;
        }
        for (tier, protection) in STEPS {
            if protection == Protection::ContiguousRecords && !self.evictor.has_unread_hole {
                continue;
            }
            self.evictor.has_evicted_unread_records |= protection > Protection::UnreadRecords;
            let target_bytes = compute_target(self.evictor.search_bytes);
            // The step may take as long again as those before it, or it would stop short of their margin. A publisher has
            // the only copy, and stops as early as it can.
            let search_bytes = if readers.can_refetch_records() { self.evictor.search_bytes } else { 0 };
            let budget = WorkBudget::with_delay(Duration::from_nanos(
                (search_bytes / MARGIN_BYTES_PER_NANOSECOND) as u64,
            ));
            let step = &mut Step { protection, target_bytes, budget, protected_count: 0 };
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
                let ids = SmallVec::<[TrackId; SAMPLE_LENGTH]>::from_slice(ids);
                if self.evict_sample(context, readers, step, &ids) {
                    return true;
                }
            }
        }
        false
    }

    /// Frees the unused capacity of the tracks that have only an open group. Returns whether that is enough for one call.
    fn trim_open_groups(&mut self, target_bytes: usize) -> bool {
        let (protection, budget) = (Protection::EndRecord, WorkBudget::default());
        let step = &mut Step { protection, target_bytes, budget, protected_count: 0 };
        for start in (0..).step_by(SAMPLE_LENGTH) {
            let ids =
                self.evictor.candidates.draw_sample(Tier::OpenGroup, start..start + SAMPLE_LENGTH).to_vec();
            if !self.trim_sample(step, &ids) || self.has_reached_target(step) {
                break;
            }
        }
        self.has_reached_target(step)
    }

    /// Returns whether enough has been evicted for one call.
    fn has_reached_target(&self, step: &Step) -> bool {
        self.cache_bytes
            <= if step.budget.has_capacity() { step.target_bytes } else { self.evictor.max_bytes }
    }

    /// Frees the unused capacity of the tracks `ids`. Returns whether so many had some that other tracks will too.
    fn trim_sample(&mut self, step: &mut Step, ids: &[TrackId]) -> bool {
        // The first step is routine for a full cache, so it spares the segments that are still being filled.
        let includes_newest = step.protection != Protection::UnreadRecords;
        let mut trimmed_count = 0;
        for id in ids {
            let freed_bytes =
                self.tracks[id.index()].log.trim_capacity(self.writer.get_mut(), includes_newest);
            self.cache_bytes -= freed_bytes;
            trimmed_count += usize::from(freed_bytes > 0);
        }
        // Each is an allocation and a copy.
        step.budget.spend(Work::Change, trimmed_count);
        trimmed_count > ids.len() / 8
    }

    /// Returns whether enough has been evicted for one call.
    fn evict_sample(
        &mut self,
        context: &mut Context,
        readers: &impl Readers,
        step: &mut Step,
        ids: &[TrackId],
    ) -> bool {
        context.statistics.add(Counter::EvictionVisits, ids.len() as u64);
        step.budget.spend(Work::Visit, ids.len() / 4);
        self.evictor.search_bytes += ids.len() * MARGIN_BYTES_PER_TRACK;
        let is_first_step = step.protection == Protection::UnreadRecords;
        let loses_records = !is_first_step && !readers.can_refetch_records();
        if !readers.can_refetch_records() && self.trim_sample(step, ids) {
            return self.has_reached_target(step);
        }
        let find_oldest_write = |id: TrackId| {
            let track = &self.tracks[id.index()];
            let mut filter = loses_records.then(|| {
                SegmentFilter::new(
                    context,
                    readers,
                    (id, track),
                    Range::default(),
                    step.protection,
                    Timestamp::MAX,
                )
            });
            let mut segments = track.log.iter_segments();
            segments
                .find(|segment| filter.as_mut().is_none_or(|filter| !filter.check_protected(segment)))
                .map(|segment| segment.get_last_write())
        };
        let mut sample: SmallVec<[_; SAMPLE_LENGTH]> =
            ids.iter().filter_map(|id| Some((find_oldest_write(*id)?, *id))).collect();
        step.protected_count += ids.len() - sample.len();
        step.budget.spend(Work::Visit, if loses_records { sample.len() } else { 0 });
        // Age gives way before protection does.
        let ignores_age = !(is_first_step || loses_records) || step.protected_count > MAX_PROTECTED_COUNT / 4;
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
            // A publisher cannot refetch, so it evicts only the excess.
            let selection = if loses_records || (ignores_age && !readers.can_refetch_records()) {
                Selection::Oldest(age_limit, self.cache_bytes.saturating_sub(step.target_bytes))
            } else if is_first_step {
                Selection::OlderThan(age_limit)
            } else {
                Selection::NewerHalf
            };
            let freed_bytes = self.evict_segments(context, readers, id, step.protection, selection);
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
            if self.has_reached_target(step) {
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

    /// Evicts the `selection` of a track's segments that lack `protection`. Returns the bytes freed.
    pub(super) fn evict_segments(
        &mut self,
        context: &Context,
        readers: &impl Readers,
        id: TrackId,
        protection: Protection,
        selection: Selection,
    ) -> usize {
        let (age_limit, mut quota_bytes) = match selection {
            Selection::OlderThan(age_limit) => (age_limit, usize::MAX),
            Selection::Oldest(age_limit, quota_bytes) => (age_limit, quota_bytes),
            Selection::NewerHalf => (Duration::ZERO, usize::MAX),
        };
        let (track, evictor) = (&mut self.tracks[id.index()], &mut self.evictor);
        if track.log.get_first_arrival().is_none_or(|arrival| context.now < arrival + age_limit) {
            return 0;
        }
        let reserved_seqs = self.fetch_budget.get_reserved_seqs(id);
        let max_write_time =
            if age_limit.is_zero() { Timestamp::MAX } else { context.now.saturating_sub(age_limit) };
        let mut filter =
            SegmentFilter::new(context, readers, (id, track), reserved_seqs, protection, max_write_time);
        let mut spared_count = 0;
        if selection == Selection::NewerHalf {
            let mut filter = filter.clone();
            spared_count =
                track.log.iter_segments().filter(|segment| !filter.check_protected(segment)).count() / 2;
        }
        let freed_bytes = track.log.retain(|segment| {
            let is_rest_protected = evictor.has_unread_hole && filter.protects_later_segments();
            if quota_bytes == 0 || is_rest_protected || context.now < segment.first_arrival() + age_limit {
                return Retention::KeepRest;
            }
            evictor.search_bytes = evictor.search_bytes.saturating_add(MARGIN_BYTES_PER_SEGMENT);
            if filter.check_protected(segment) || context.now < segment.get_last_write() + age_limit {
                return Retention::Keep;
            }
            if spared_count > 0 {
                spared_count -= 1;
                return Retention::Keep;
            }
            quota_bytes = quota_bytes.saturating_sub(segment.count_allocated_bytes());
            evictor.newest_evicted_write = Some(segment.get_last_write()).max(evictor.newest_evicted_write);
            Retention::Evict
        });
        evictor.has_unread_hole |= filter.has_unread_hole;
        self.cache_bytes -= freed_bytes;
        self.update_tier(id);
        freed_bytes
    }

    /// Follows a new segment of track `id`. Above [`MAX_HOLE_COUNT`], it evicts the records between the older holes.
    pub(super) fn limit_holes(&mut self, id: TrackId) {
        let log = &self[id].log;
        if log.count_segments().is_multiple_of(HOLE_CHECK_INTERVAL)
            && log.iter_holes().nth(MAX_HOLE_COUNT).is_some()
        {
            let hole = log.iter_holes().nth(MAX_HOLE_COUNT / 2).expect("the log has more holes");
            self.evict_before(id, hole.start);
            self.tracks[id.index()].eviction = Some(Eviction::Budget);
        }
    }

    /// Evicts the segments that end at or before `seq`.
    pub fn evict_before(&mut self, id: TrackId, seq: Seq) {
        let decide =
            |segment: &Segment| if segment.seqs().end > seq { Retention::KeepRest } else { Retention::Evict };
        self.cache_bytes -= self.tracks[id.index()].log.retain(decide);
        self.update_tier(id);
    }
}
