//! The timed and the sliced work of the forwarder.

use super::Forwarder;
use crate::Scope;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::interest::Availability;
use crate::relay::forwarder::ForwarderEvent;
use crate::relay::local_tracks::LocalState;
use crate::relay::scans::Scan;
use crate::responder::TrackProvider;
use crate::slot::Slot;
use crate::store::{TrackId, Usage};
use crate::timer::Timer;
use crate::{OriginId, Prefix};

/// While a relay batches, it keeps other origins' records for only this fraction of `retention`, which covers a failover.
/// A longer break is repaired from the origin (`journal/batching.md`).
const TRANSIT_RETENTION_DIVISOR: u32 = 5;

impl Forwarder {
    pub fn advance_sweep(&mut self, context: &mut Context) {
        self.fan_out.list_lagging_sessions(context.now);
        let mut step = self.inbound_state.store.advance_sweep(context);
        while let Some(id) = step.pop_track(&self.inbound_state.store) {
            self.sweep_track(context, id);
        }
    }

    pub fn finish_handover(&mut self, context: &mut Context, scope: Scope) {
        self.inbound_state.upstreams.finish_handover(context, &self.inbound_state.demand, scope);
        self.handle_upstream_events(context);
        // The new upstream may be a previous one that is still synced.
        self.release_listings(context, scope, &Prefix::root());
    }

    pub fn park_routes(&mut self, context: &mut Context, slot: Slot) {
        self.advance_parking(context, slot);
        self.handle_requester_events(context, slot);
    }

    pub(super) fn advance_parking(&mut self, context: &mut Context, slot: Slot) {
        if !self.inbound_state.fan_in[slot].park_uncovered_routes(context, &self.inbound_state.store) {
            context.schedule_work(Timer::Park(slot));
        }
    }

    pub fn expire_local_state(&mut self, context: &mut Context, id: TrackId) {
        let timeout = self.inbound_state.local_tracks.get_stored_state(id).get_timeout(&context.timers);
        self.set_local_state(context, id, timeout.expect("a state with a timer has a timeout").1);
    }

    pub fn check_previous_upstream(&mut self, context: &mut Context, scope: Scope, slot: Slot) {
        let Some(mut previous) = self.inbound_state.upstreams.start_check(scope, slot) else { return };
        let is_advancing = self.poll_move_progress(context, scope, slot);
        let result = previous.check(context, &self.inbound_state, &self.fan_out, is_advancing);
        self.inbound_state.upstreams.finish_check(context, &self.inbound_state.demand, previous, result);
        self.handle_upstream_events(context);
    }

    pub fn advance_scans(&mut self, context: &mut Context) {
        while let Some((scan, scope, ids)) =
            self.inbound_state.scans.take_slice(self.inbound_state.store.get_index())
        {
            context.budget.spend(Work::Visit, ids.len());
            for id in ids {
                if (scan == Scan::Refresh || self.inbound_state.get_upstream_track(id, scope).is_none())
                    && self.needs_refresh(id)
                {
                    self.refresh_track(context, id);
                    self.prioritise_track(context, scope, id);
                    if self.inbound_state.overdue_scopes.contains_key(&scope) {
                        self.report_pending_track(context, id);
                    }
                }
            }
            if scan == Scan::Refresh && !self.inbound_state.scans.is_pending(scan, scope, &Prefix::root()) {
                // Listings have waited for the announcements that the scan may cause (E5).
                self.release_listings(context, scope, &Prefix::root());
            }
            if !context.budget.has_capacity() {
                return context.schedule_work(Timer::Scan);
            }
        }
    }

    /// In a failover of many prefixes, requests that of a running track ahead of the others.
    fn prioritise_track(&mut self, context: &mut Context, scope: Scope, id: TrackId) {
        let demand = self.inbound_state.demand.get(scope);
        if demand.len() > SLICE_LENGTH
            && let Some(prefix) = demand.find_outermost(&self.inbound_state.store[id].path)
        {
            self.inbound_state.upstreams.mark_changed(context, &self.inbound_state.demand, scope, prefix);
        }
    }

    /// Returns false for a track that nobody offers or reads, which no change of upstream affects.
    /// One of several epochs may be the reason for a hold (S2).
    fn needs_refresh(&self, id: TrackId) -> bool {
        self.inbound_state.store[id].path_id.is_some()
            || self.inbound_state.get_local_state(id) != LocalState::Absent
            || self.inbound_state.fan_in.iter_suppliers(id).any(|(_, inbound)| inbound.routes.has_active())
            || self.fan_out.iter_readers(id).any(|(_, cursor)| cursor.routes.has_active())
    }

    fn sweep_track(&mut self, context: &mut Context, id: TrackId) {
        self.report_pending_track(context, id);
        self.report_lagging_suppliers(context, id);
        if self.inbound_state.awaits_tail(id) {
            self.events.push_back(ForwarderEvent::TailAwaited(id));
        }
        if context.deferred.is_batching()
            && context.timers.cache_duration.is_zero()
            // An ended track adds no more, and its publisher may have left.
            && !self.inbound_state.store[id].is_ended
            && self.inbound_state.get_local_state(id) == LocalState::Absent
            && !self.inbound_state.store[id].origins.contains(&self.inbound_state.local_origin)
        {
            let max_age = context.timers.retention / TRANSIT_RETENTION_DIVISOR;
            self.inbound_state.store.evict_unread_records(context, &self.fan_out, id, max_age);
        }
        self.inbound_state.store.expire_records(context, &self.fan_out, id);
        self.inbound_state.fan_in.update_suppliers(id, |requester, entry| {
            requester.expire_gaps(context, &self.fan_out, id);
            requester.update_rate_bucket(context, &self.inbound_state.store[id], entry);
        });
        if self.inbound_state.store[id].origins.len() > 1 {
            for origin in self.inbound_state.store[id].origins.clone().iter() {
                self.remove_origin_if_unused(id, *origin);
            }
        }
        let usage = match self.inbound_state.get_local_state(id).get_availability() {
            Availability::Gone => {
                Usage::from_reference(self.fan_out.has_cursors(id) || self.has_queued_announcement(id))
            }
            _ => Usage::Offered,
        };
        if self.inbound_state.store.expire_track(context, id, usage) {
            self.events.push_back(ForwarderEvent::TrackFreed(id));
            self.quotas.remove_track(id);
        }
    }

    /// Returns whether a track without an inbound route must stay, so that a slow reader learns its name (P4).
    fn has_queued_announcement(&self, id: TrackId) -> bool {
        let track = &self.inbound_state.store[id];
        let mut scopes = self.inbound_state.upstreams.iter_classes().flat_map(|class| {
            track
                .origins
                .iter()
                .map(move |origin| Scope::new(*origin, class))
                .chain([Scope::ANY.with_class(class)])
        });
        !track.has_inbound_route
            && scopes.any(|scope| {
                self.fan_out
                    .iter_covering_slots(scope, &track.path)
                    .any(|slot| self.fan_out[slot].has_queued_announcement(id))
            })
    }

    fn remove_origin_if_unused(&mut self, id: TrackId, origin: OriginId) {
        let is_unused = |scope: Scope| {
            let inbound_routes =
                self.inbound_state.fan_in.iter_suppliers(id).map(|(_, inbound)| &inbound.routes);
            let outbound_routes = self.fan_out.iter_cursors(id).map(|cursor| &cursor.routes);
            inbound_routes.chain(outbound_routes).all(|routes| routes.get(scope).is_none())
                && self.inbound_state.get_availability(id, scope) == Availability::Gone
        };
        if self.inbound_state.upstreams.iter_classes().all(|class| is_unused(Scope::new(origin, class))) {
            self.inbound_state.store.remove_origin(id, origin);
            if origin == self.inbound_state.local_origin {
                self.quotas.remove_track(id);
            }
        }
    }
}
