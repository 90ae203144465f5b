//! Filling a batch with route changes and records, in the order that the scheduler selects (D11).

use std::hint::black_box;

use super::cursor::{CursorState, QueueState};
use super::scheduler::Class;
use super::{Responder, TrackProvider};
use crate::batch::Batch;
use crate::budget::{Work, WorkBudget};
use crate::context::Context;
use crate::store::{PREFETCH_LENGTH, TrackStore};

/// A class, and a track within it, yields after about this many bytes.
const QUANTUM_BYTES: usize = 16 * 1024;
/// `OVERDUE` messages take at most a fifth of a batch.
const OVERDUE_SHARE_DIVISOR: usize = 5;

/// Whether a batch may have route changes (E9).
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum RouteChanges {
    Allowed,
    Blocked,
}

impl Responder {
    pub fn may_skip_flush(&self) -> bool {
        self.scheduler.may_skip_flush()
    }

    #[inline]
    pub fn has_queued_records(&self) -> bool {
        self.scheduler.select_class(false).is_some()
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
        while batch.has_capacity()
            && let Some(class) =
                self.scheduler.select_class(has_routes(self) && context.budget.has_capacity())
        {
            let start = batch.len();
            batch.with_limit(QUANTUM_BYTES, |batch| match class {
                Class::Routes => self.write_routes(context, provider, batch),
                _ => self.write_queue(context, provider, class, batch),
            });
            self.scheduler.charge_class(class, batch.len() - start);
            if class != Class::Routes && batch.len() == start && !context.budget.has_capacity() {
                break;
            }
        }
        let has_records = self.has_queued_records();
        self.send_buffer.set_open(batch.has_capacity() && !has_records && !is_parking);
        if self.scheduler.select_class(self.has_route_changes()).is_none() {
            self.scheduler.reset_shares();
        } else if has_records {
            let totals = &self.state.totals;
            self.scheduler.mark_saturated(context.now, totals.payload_bytes + totals.frame_count);
        }
        has_records || has_routes(self) || !self.overdue_routes.is_empty()
    }

    /// Serves the cursors of one class in round-robin order, or by rank.
    fn write_queue(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        class: Class,
        batch: &mut Batch<'_>,
    ) {
        let (store, mut should_sample_lag) = (provider.get_store(), class == Class::Live);
        let mut prefetched = 0..0;
        while batch.has_capacity() {
            self.scheduler.rank_cursors(context.now, |entry| &store[self.cursors[entry].track]);
            let Some(entry) = self.scheduler.pop(context.now, class) else { return };
            if !self.uncovered_paths.is_empty() {
                self.park_cursor_routes(context, store, entry);
            }
            if prefetched.next().is_none() && store.exceeds_cpu_cache() {
                prefetched = 1..self.prefetch_queue(store, class);
            }
            if std::mem::take(&mut should_sample_lag)
                && let Some(record) = store[self.cursors[entry].track].log.get(self.cursors[entry].next_seq)
            {
                context.statistics.lag.record(context.now.duration_since(record.get_arrival()));
            }
            let max_bytes = self.scheduler.get_quantum(class);
            let start = batch.len();
            let has_more =
                batch.with_limit(max_bytes, |batch| self.write_cursor(context, provider, entry, batch));
            let cursor = &mut self.cursors[entry];
            if has_more {
                let has_joined = class == Class::Join && cursor.state == CursorState::Live;
                self.scheduler.requeue(
                    context.now,
                    if has_joined { Class::Backlog } else { class },
                    entry,
                    batch.len() - start,
                    &store[cursor.track],
                );
            } else if std::mem::take(&mut cursor.queue_state) == QueueState::BeforeWithdrawal {
                self.listings.insert_changed_track(cursor.track);
            }
            // The size of the batch bounds only the cursors that write to it.
            if batch.len() == start {
                context.budget.spend(Work::Change, 1);
                if !context.budget.has_capacity() {
                    return;
                }
            }
        }
    }

    /// Loads the next records of the first cursors in a queue into the CPU cache, and returns how many.
    fn prefetch_queue(&self, store: &TrackStore, class: Class) -> usize {
        let cursors =
            self.scheduler.iter_queue(class).take(PREFETCH_LENGTH).map(|entry| &self.cursors[entry]);
        for track in cursors.clone().map(|cursor| &store[cursor.track]) {
            black_box((track.known_end, track.log.get_last_write()));
        }
        for record in cursors.clone().filter_map(|cursor| store[cursor.track].log.get(cursor.next_seq)) {
            record.prefetch_bytes();
        }
        cursors.count()
    }
}
