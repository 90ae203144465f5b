//! Telling a track's readers that its silence may be a wait upstream, and not an idle publisher (D16).

use std::time::Duration;

use smallvec::SmallVec;

use super::Forwarder;
use crate::budget::Work;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{Chunk, Overdue, RouteState};
use crate::{OriginId, Scope, Timestamp};

/// A link with this delay starts an `OVERDUE`. The links after it add theirs, however short.
const MIN_LINK_DELAY: Duration = Duration::from_millis(500);
/// This delay suffices for a link whose latest chunk had already waited for [`MIN_LINK_DELAY`] upstream.
const MIN_ADDED_DELAY: Duration = Duration::from_millis(100);

impl Forwarder {
    /// Handles `OVERDUE`, which may follow the withdrawal of its routes.
    pub fn handle_overdue(&mut self, context: &mut Context, slot: Slot, overdue: Overdue) {
        let Some(origin) = self.find_supplied_origin(slot, overdue.scope) else { return };
        context.budget.spend(Work::Visit, overdue.tracks.len());
        for (alias, delay) in overdue.tracks {
            let requester = &self.inbound_state.fan_in[slot];
            if let Ok((id, _)) = requester.resolve_alias(alias) {
                self.report_overdue(context, id, origin, delay.saturating_add(requester.get_link_delay()));
            }
        }
    }

    /// Starts an `OVERDUE` for each live stream of track `id` whose link lags. The sweep calls it once a second.
    pub(super) fn report_lagging_suppliers(&mut self, context: &mut Context, id: TrackId) {
        let mut origin_delays = SmallVec::<[_; 2]>::new();
        // The chunks that still arrive show the lag for the readers that need later records.
        let queue_delay = self.inbound_state.store[id].queue_delay;
        let chunk_delay = if queue_delay == 0 || self.is_silent(context, id) { 0 } else { queue_delay };
        for (slot, inbound) in self.inbound_state.fan_in.iter_suppliers(id) {
            let delay = chunk_delay.max(self.inbound_state.fan_in[slot].get_link_delay());
            let is_added =
                Chunk::decode_delay(self.inbound_state.fan_in[slot].get_chunk_delay()) >= MIN_LINK_DELAY;
            if Chunk::decode_delay(delay) >= if is_added { MIN_ADDED_DELAY } else { MIN_LINK_DELAY } {
                let scopes = inbound.routes.iter_live_scopes();
                let origins = scopes.filter_map(|scope| self.find_supplied_origin(slot, scope));
                origin_delays.extend(origins.map(|origin| (origin, delay)));
            }
        }
        for (origin, delay) in origin_delays {
            self.report_overdue(context, id, origin, delay);
        }
    }

    /// Starts an `OVERDUE` if track `id` has had only pending routes (E7) in two consecutive sweeps. The edit that
    /// requests it may wait in a queue toward the origin, which no inbound delay shows.
    pub(super) fn report_pending_track(&mut self, context: &mut Context, id: TrackId) {
        let (inbound_state, track) = (&self.inbound_state, &self.inbound_state.store[id]);
        let iter_classes = || {
            inbound_state
                .upstreams
                .iter_classes()
                .filter(|class| class.has_records() && class.includes(track.share))
        };
        let is_pending = iter_classes().all(|class| {
            inbound_state.iter_selected_routes(id, class).all(|route| route.state == RouteState::Detached)
        }) && iter_classes().any(|class| {
            track.origins.iter().any(|origin| inbound_state.is_route_pending(id, Scope::new(*origin, class)))
        }) && self.fan_out.iter_readers(id).next().is_some();
        // In a series of failovers, a route may be listed at every other sweep without any record.
        let has_overdue_scope = || {
            iter_classes().any(|class| {
                track
                    .origins
                    .iter()
                    .any(|origin| inbound_state.overdue_scopes.contains_key(&Scope::new(*origin, class)))
            })
        };
        if !is_pending {
            self.pending_tracks.remove(&id);
        } else if !self.pending_tracks.insert(id) || has_overdue_scope() {
            for origin in track.origins.clone().iter() {
                self.report_overdue(context, id, *origin, u8::MAX);
            }
        }
    }

    /// Returns the start of `lag_period`, unless that ended over one retention ago.
    pub(super) fn find_lag_start(&self, context: &Context) -> Option<Timestamp> {
        let period = self.lag_period.as_ref()?;
        (context.now < period.end + context.timers.retention).then_some(period.start)
    }

    fn is_silent(&self, context: &Context, id: TrackId) -> bool {
        let last_write = self.inbound_state.store[id].log.get_last_write();
        last_write.is_none_or(|time| context.now >= time + context.timers.get_pending_timeout())
    }

    /// Returns the origin of `scope` if the session in `slot` is its upstream or a publisher. Unlike previous
    /// upstreams (R8), those form no cycle.
    fn find_supplied_origin(&self, slot: Slot, scope: Scope) -> Option<OriginId> {
        match scope.get_origin() {
            None => self.inbound_state.fan_in.is_publisher(slot).then_some(self.inbound_state.local_origin),
            Some(origin) => (self.inbound_state.upstreams.get_slot(scope) == Some(slot)).then_some(origin),
        }
    }

    /// Sends `OVERDUE` with `delay` to the readers of track `id` from `origin`, unless their next records are arriving.
    pub(super) fn report_overdue(&mut self, context: &mut Context, id: TrackId, origin: OriginId, delay: u8) {
        if Chunk::decode_delay(delay) >= (context.timers.retention / 2).min(Chunk::decode_delay(u8::MAX)) {
            self.lag_period = Some(self.find_lag_start(context).unwrap_or(context.now)..context.now);
        }
        let track = &self.inbound_state.store[id];
        let is_silent = !track.has_end_record() && self.is_silent(context, id);
        let mut routes = SmallVec::<[_; 8]>::new();
        for (reader, cursor) in self.fan_out.iter_readers(id) {
            context.budget.spend(Work::Read, 1);
            if (is_silent || cursor.next_seq > track.head_seq)
                && let Some(scope) = cursor.routes.iter_live_scopes().find(|scope| scope.matches(origin))
            {
                routes.push((reader, scope));
            }
        }
        for (reader, scope) in routes {
            self.fan_out[reader].queue_overdue(context, scope, track.alias, delay);
        }
    }
}
