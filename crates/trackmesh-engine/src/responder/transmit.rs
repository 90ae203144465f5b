//! Filling a batch with route changes and records, in the order that the scheduler selects (D11).

use std::time::Duration;

use smallvec::SmallVec;

use super::cursor::CursorState;
use super::scheduler::{Class, TurnOutput};
use super::{Responder, TrackProvider};
use crate::Timestamp;
use crate::batch::Batch;
use crate::budget::{Work, WorkBudget, record_work};
use crate::cache::prefetch;
use crate::context::Context;
use crate::store::{EntryId, PREFETCH_LENGTH, TrackStore};

/// A class, and a track within it, yields after about this many bytes.
const QUANTUM_BYTES: usize = 16 * 1024;
/// `OVERDUE` messages take at most a fifth of a batch.
const OVERDUE_SHARE_DIVISOR: usize = 5;

/// A backlog is attributed to a shortage of CPU for this long after it.
const SHORTAGE_DURATION: Duration = Duration::from_millis(500);
/// While either end is short of CPU, no more cursors than this are ranked. Short turns cost both, and the peer causes a delay.
const MAX_CHEAPLY_RANKED_CURSORS: usize = 64;

/// Whether a batch may have route changes (E9).
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RouteChanges {
    Allowed,
    Blocked,
}

impl Responder {
    /// Returns whether records wait, other than small ones for the next flush of a session that keeps up.
    #[inline]
    pub fn has_queued_records(&self) -> bool {
        self.scheduler.has_queued_cursors() || !(self.is_drained || self.scheduler.chunks.is_empty())
    }

    /// Writes records and route changes. Returns whether some are left for another call.
    #[inline]
    pub fn poll_transmit(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        self.park_uncovered_routes(context, provider.get_store());
        let is_parking = !self.uncovered_paths.is_empty();
        if is_parking {
            // Parking has spent the budget, and must not starve records or `OVERDUE`.
            context.budget = WorkBudget::default();
        }
        batch.with_limit(batch.count_free_window_bytes(), |batch| {
            self.fill_batch(context, provider, batch, route_changes)
        }) || is_parking
    }

    #[inline]
    fn fill_batch(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        if self.scheduler.has_ranked_cursors() || !self.overdue_routes.is_empty() {
            batch.with_limit(batch.count_free_bytes().div_ceil(OVERDUE_SHARE_DIVISOR), |batch| {
                self.write_overdue(context, provider.get_store(), batch)
            });
        }
        let is_parking = !self.uncovered_paths.is_empty();
        let may_write_routes = route_changes == RouteChanges::Allowed && !self.is_cutting() && !is_parking;
        let has_routes = |responder: &Self| may_write_routes && responder.has_route_changes();
        self.scheduler.update_ranking(context.now, || {
            let is_short_of_cpu =
                context.local_health.has_shortage_since(context.now.saturating_sub(SHORTAGE_DURATION));
            match self.cursors.len() > MAX_CHEAPLY_RANKED_CURSORS {
                true => is_short_of_cpu || self.is_peer_short_of_cpu,
                false => is_short_of_cpu && self.link_delay == 0,
            }
        });
        if self.scheduler.is_ranking() || is_parking {
            self.queue_chunk_cursors();
        } else if self.is_drained {
            // These records precede the route changes that have arrived after them.
            self.write_chunks(context, &provider.get_store().recent_chunks, batch);
        }
        let mut prefetched_counts = [0; 3];
        while batch.has_capacity()
            && let Some(class) =
                self.scheduler.select_class(has_routes(self) && context.budget.has_capacity())
        {
            let start = batch.len();
            batch.with_limit(QUANTUM_BYTES, |batch| match class {
                Class::Routes => self.write_routes(context, provider, batch),
                _ => {
                    self.write_queue(context, provider, class, &mut prefetched_counts[class as usize], batch)
                }
            });
            self.scheduler.charge_class(class, batch.len() - start);
            if class != Class::Routes && batch.len() == start && !context.budget.has_capacity() {
                break;
            }
        }
        let has_records = self.scheduler.select_class(false).is_some();
        self.is_drained = batch.has_capacity() && !has_records && !is_parking;
        if self.scheduler.select_class(self.has_route_changes()).is_none() {
            self.scheduler.reset_shares();
        } else if has_records {
            let totals = &self.state.totals;
            self.scheduler.mark_saturated(context.now, totals.payload_bytes + totals.frame_count);
        }
        has_records || has_routes(self) || !self.overdue_routes.is_empty()
    }

    /// Serves the cursors of one class in round-robin order, or by rank. The first `prefetched_count` cursors of its
    /// queue are in the CPU cache.
    fn write_queue(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        class: Class,
        prefetched_count: &mut usize,
        batch: &mut Batch<'_>,
    ) {
        if class == Class::Live {
            self.write_chunks(context, &provider.get_store().recent_chunks, batch);
        }
        let (store, mut should_sample_lag) = (provider.get_store(), class == Class::Live);
        while batch.has_capacity() {
            self.scheduler.rank_cursors(context.now, |entry| &store[self.cursors[entry].track]);
            if *prefetched_count == 0 && store.exceeds_cpu_cache() {
                *prefetched_count = self.prefetch_queue(context.now, store, class);
            }
            *prefetched_count = prefetched_count.saturating_sub(1);
            let Some(entry) = self.scheduler.pop(context.now, class) else { return };
            // The size of the batch bounds the turns. A ranked one changes three trees twice, and has no prefetch.
            record_work(Work::Change, self.scheduler.is_ranked_turn().into());
            if std::mem::take(&mut should_sample_lag)
                && let Some(record) = store[self.cursors[entry].track].log.get(self.cursors[entry].next_seq)
            {
                context.statistics.lag.record(context.now.duration_since(record.get_arrival()));
            }
            let start = batch.len();
            self.serve_cursor(context, provider, class, entry, batch);
            // The size of the batch bounds only the cursors that write to it.
            if batch.len() == start {
                context
                    .budget
                    .spend(if self.scheduler.is_ring_turn() { Work::Visit } else { Work::Change }, 1);
                if !context.budget.has_capacity() {
                    return;
                }
            }
        }
    }

    /// Writes one turn of a cursor that has been popped from the queue of `class`.
    #[inline(never)]
    fn serve_cursor(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        class: Class,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) {
        let store = provider.get_store();
        if !self.uncovered_paths.is_empty() {
            self.park_cursor_routes(context, store, entry);
        }
        let (now, cursor) = (context.now, &self.cursors[entry]);
        let track = &store[cursor.track];
        let get_wait =
            || track.estimate_wait(now, cursor.next_seq).min(now.duration_since(cursor.changed_at));
        let (max_bytes, start) = (self.scheduler.start_turn(now, class, track, get_wait), batch.len());
        let has_more =
            batch.with_limit(max_bytes, |batch| self.write_cursor(context, provider, entry, batch));
        let is_steady = self.is_steady(entry);
        self.scheduler.flags.set_steady(entry, is_steady);
        let has_joined = class == Class::Join && self.cursors[entry].state == CursorState::Live;
        let (class, byte_count) = (if has_joined { Class::Backlog } else { class }, batch.len() - start);
        let output = TurnOutput { byte_count, has_more, is_interrupted: has_more && byte_count < max_bytes };
        if !self.scheduler.finish_turn(now, class, entry, track, output) {
            self.dequeue_cursor(entry);
        }
    }

    /// Follows the turn of a cursor that must now wait for input.
    #[inline]
    fn dequeue_cursor(&mut self, entry: EntryId) {
        if self.scheduler.flags.clear_queued(entry) {
            self.listings.insert_changed_track(self.cursors[entry].track);
        }
    }

    /// Prefetches the next records of the first cursors in a queue, and returns how many. Each loop follows one pointer
    /// for all of them, so that their cache misses overlap.
    fn prefetch_queue(&self, now: Timestamp, store: &TrackStore, class: Class) -> usize {
        let entries = self.scheduler.list_next_turns(now, class);
        entries.iter().for_each(|entry| self.cursors.prefetch(*entry));
        let cursors = entries
            .iter()
            .map(|entry| &self.cursors[*entry])
            .filter(|cursor| cursor.routes.has_live_stream());
        let tracks = SmallVec::<[_; PREFETCH_LENGTH]>::from_iter(
            cursors.map(|cursor| (&store[cursor.track], cursor.next_seq)),
        );
        for (track, _) in &tracks {
            prefetch(&track.join);
            prefetch(&track.known_end);
            prefetch(&track.log);
        }
        tracks.iter().for_each(|(track, _)| track.log.prefetch_recent_list());
        let segments = SmallVec::<[_; PREFETCH_LENGTH]>::from_iter(
            tracks
                .iter()
                .filter_map(|(track, next_seq)| Some((track.log.prefetch_segment(*next_seq)?, *next_seq))),
        );
        segments.iter().for_each(|(segment, next_seq)| segment.prefetch_entries(*next_seq));
        let records = SmallVec::<[_; PREFETCH_LENGTH]>::from_iter(
            segments.iter().filter_map(|(segment, next_seq)| segment.get(*next_seq)),
        );
        records.iter().for_each(|record| record.prefetch_bytes());
        entries.len()
    }
}
