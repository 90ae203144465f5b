//! The sweep, which visits every track once a second, and expires records and unused tracks (D1).

use crate::store::Eviction;
use std::ops::Range;
use std::time::Duration;

use super::candidates::Tier;
use super::evict::Selection;
use super::protection::Protection;
use super::{Readers, TrackId, TrackStore};
use crate::Scope;
use crate::budget::Work;
use crate::context::Context;
use crate::timer::Timer;

const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// Bounds one step of the sweep to about half a millisecond.
const SWEEP_STEP_TRACK_COUNT: usize = 1024;
/// Each stage of the prefetch of a log is this many tracks ahead of the next.
const PREFETCH_DISTANCE: usize = 6;

/// The track indexes that one step of the sweep has yet to visit.
pub struct SweepStep(Range<usize>);

impl SweepStep {
    pub fn pop_track(&mut self, store: &TrackStore) -> Option<TrackId> {
        let index = self.0.find(|index| store.tracks.contains(*index))?;
        store.tracks.get(index + 2 * PREFETCH_DISTANCE).inspect(|track| track.log.prefetch_list());
        store.tracks.get(index + PREFETCH_DISTANCE).inspect(|track| track.log.prefetch_oldest());
        Some(TrackId(index as u32))
    }
}

/// What keeps a track in its store, apart from an inbound route.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Usage {
    /// This endpoint offers it by itself.
    Offered,
    /// Some component refers to it by id.
    Referenced,
    Unused,
}

impl Usage {
    pub fn from_reference(is_referenced: bool) -> Self {
        if is_referenced { Self::Referenced } else { Self::Unused }
    }
}

impl TrackStore {
    pub(super) fn schedule_sweep(&self, context: &mut Context) {
        let step_count = self.tracks.capacity().div_ceil(SWEEP_STEP_TRACK_COUNT);
        if let Some(interval) = SWEEP_PERIOD.checked_div(step_count as u32) {
            context.start_timer(Timer::Sweep, interval);
        }
    }

    /// Handles [`Timer::Sweep`], and returns the tracks to visit. The owner expires its own state for each.
    pub fn advance_sweep(&mut self, context: &mut Context) -> SweepStep {
        let capacity = self.tracks.capacity();
        let end = capacity.min(self.sweep_index + SWEEP_STEP_TRACK_COUNT);
        let start = std::mem::replace(&mut self.sweep_index, if end == capacity { 0 } else { end });
        self.schedule_sweep(context);
        self.schedule_eviction(context);
        self.writer.get_mut().select_allocator(self.cache_bytes);
        self.recent_chunks.trim_memory(context.now);
        context.budget.spend(Work::Read, end - start);
        if end == capacity {
            self.evictor.finish_sweep(&context.limits);
        }
        SweepStep(start..end)
    }

    /// Drops the expired records and withdrawn gaps of a track.
    pub fn expire_records(&mut self, context: &mut Context, readers: &impl Readers, id: TrackId) {
        self.approach_lowered_limit(context, readers);
        self.update_tier(id);
        self.refresh_rate(context.now, id);
        self.expire_reservation(context.now, readers, id);
        // The request of a reader that returns within retention needs a redial, routes and edits to arrive.
        let recovery_time = if readers.may_serve_recovery() {
            context.timers.get_max_recovery_time()
        } else {
            Duration::ZERO
        };
        let max_age = (context.timers.retention + recovery_time).max(context.timers.cache_duration);
        let selection = Selection::OlderThan(max_age);
        if self[id].tier == Some(Tier::ClosedGroups)
            && self.evict_segments(context, readers, id, Protection::OpenAndCurrentGroups, selection) > 0
        {
            self.tracks[id.index()].eviction.get_or_insert(Eviction::Retention);
        }
        if let Some(gaps) = self.withdrawn_gaps.get_mut(&id) {
            gaps.expire(context, |seq| readers.is_awaited(id, seq));
            if gaps.is_empty() {
                self.withdrawn_gaps.remove(&id);
            }
        }
    }

    /// Drops the closed groups of a track that no reader needs and that are older than `max_age`, as `cache_bytes` would.
    pub fn evict_unread_records(
        &mut self,
        context: &Context,
        readers: &impl Readers,
        id: TrackId,
        max_age: Duration,
    ) {
        let (selection, evicted_write) = (Selection::OlderThan(max_age), self.evictor.newest_evicted_write);
        if self[id].tier == Some(Tier::ClosedGroups)
            && self.evict_segments(context, readers, id, Protection::UnreadRecords, selection) > 0
        {
            self.tracks[id.index()].eviction = Some(Eviction::Budget);
            // The cache is not too small, so this is no shortfall.
            self.evictor.newest_evicted_write = evicted_write;
        }
    }

    /// Frees an unused track one retention after it was last offered or had an inbound route. Returns whether it did.
    pub fn expire_track(&mut self, context: &Context, id: TrackId, usage: Usage) -> bool {
        if usage == Usage::Offered || self[id].has_inbound_route {
            self.cancel_expiry(id);
            return false;
        }
        let sweep_count = &mut self.tracks[id.index()].idle_sweep_count;
        let idle_count = std::mem::replace(sweep_count, sweep_count.saturating_add(1));
        let is_expired = usage == Usage::Unused
            && (idle_count == u16::MAX || SWEEP_PERIOD * idle_count.into() >= context.timers.retention);
        if is_expired {
            self.remove_track(id);
        }
        is_expired
    }

    pub fn cancel_expiry(&mut self, id: TrackId) {
        self.tracks[id.index()].idle_sweep_count = 0;
    }

    /// Frees a track to which nothing refers.
    pub fn remove_track(&mut self, id: TrackId) {
        while let Some(origin) = self[id].origins.first() {
            self.remove_origin(id, *origin);
        }
        self.remove_epoch(id);
        let track = self.tracks.remove(id.index());
        self.evictor.candidates.move_track(id, track.tier, None);
        self.carried_track_count -= usize::from(track.is_carried);
        self.cache_bytes -= track.log.count_allocated_bytes();
        self.withdrawn_gaps.remove(&id);
        self.group_indexes.remove(&id);
        self.first_allowed_to_clients.remove(&id);
        self.pending_lifts.remove(&id);
        self.sought_ends.remove(&id);
        self.fetch_budget.release(id);
        self.index.remove_key(Scope::ANY, &(track.path, id));
        if self.tracks.is_empty() {
            (self.tracks, self.index, self.epochs, self.sweep_index) = Default::default();
            (self.evictor.candidates, self.recent_metadata) = Default::default();
        }
    }
}
