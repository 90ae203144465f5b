//! Telling the clients at both ends of a full path, which may have fallback relays (L8).

use std::collections::BTreeSet;

use super::load::{IDLE_TIMEOUT, Load};
use super::sample::MIN_SAMPLED_LAG;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::ids::ANY_SOURCE_ID;
use crate::interest::Availability;
use crate::local_health::MIN_OVERLOAD_LAG;
use crate::relay::role::Relay;
use crate::responder::TrackProvider;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{Chunk, Query, QueryBody, RouteState};
use crate::{OriginId, Scope, SessionId, Timestamp};

/// Bounds the `OVERLOAD` messages that one sample sends upstream, and those that it sends to local publishers.
const MAX_PUBLISHER_REPORTS: usize = 256;

/// Bounds the tracks, and their readers, that are visited for one `OVERLOAD`.
const MAX_READER_VISITS: usize = 256;

/// Who has been told of which source.
#[derive(Default)]
struct Reports {
    subscribers: BTreeSet<(Slot, u64)>,
    sources: BTreeSet<(Option<OriginId>, u64)>,
    origins: BTreeSet<Option<OriginId>>,
    local_publisher_count: usize,
    /// Whether a track without a subscriber at this relay is reported too.
    includes_transit_tracks: bool,
}

impl Relay {
    /// Reports each source of `origins` in `load` that lags on the session in `slot`.
    pub(super) fn report_overload(
        &self,
        context: &mut Context,
        slot: Slot,
        load: &Load,
        origins: &BTreeSet<OriginId>,
    ) {
        let (inbound_state, mut reports) = (self.forwarder.get_inbound_state(), Reports::default());
        let requester = &inbound_state.fan_in[slot];
        for (inbound, _) in requester.iter_sampled_tracks() {
            context.budget.spend(Work::Visit, 1);
            let track = &inbound_state.store[inbound.id];
            if self.balancer.kept_sources.contains(context.now, slot, track.metadata.source.id) {
                continue;
            }
            // If another origin is ahead, `queue_delay` is that of its path, which is the one that subscribers get.
            let is_behind = inbound.next_seq < track.head_seq;
            // No chunk reports the lag of a track that has been silent for about as long as the session has lagged.
            let silence =
                track.log.get_last_write().map_or(load.lag, |time| context.now.duration_since(time));
            let is_silent = (MIN_OVERLOAD_LAG..load.lag + IDLE_TIMEOUT).contains(&silence);
            let has_late_chunks = Chunk::decode_delay(track.queue_delay) >= MIN_OVERLOAD_LAG;
            let iter_routes = || inbound.routes.iter_active().filter(|(scope, _)| scope.has_records());
            let is_in_load =
                |scope: Scope| scope.get_origin().is_some_and(|origin| origins.contains(&origin));
            if !((is_behind || is_silent || has_late_chunks)
                && iter_routes().any(|(scope, _)| is_in_load(scope)))
            {
                continue;
            }
            // A sample counts each chunk for only one of its track's origins.
            let is_late = |scope| has_late_chunks || is_in_load(scope);
            let is_supplied =
                is_behind || iter_routes().any(|(scope, state)| state == RouteState::Live && !is_late(scope));
            for (scope, _) in iter_routes().filter(|(scope, _)| is_late(*scope)) {
                self.report_track(context, &mut reports, inbound.id, scope, is_supplied);
            }
        }
    }

    /// Reports the known tracks within the claims of the origin of `scope`, if its listing has been overdue (E7) for
    /// another pending timeout. The request then waits on a path that is full toward the origin, which no sample shows.
    pub fn report_blocked_request(&self, context: &mut Context, scope: Scope) {
        let (inbound_state, class, mut reports) =
            (self.forwarder.get_inbound_state(), scope.get_class(), Reports::default());
        let start = context.now.saturating_sub(context.timers.get_pending_timeout());
        let is_blocked =
            inbound_state.overdue_scopes.get(&scope).is_some_and(|overdue_at| *overdue_at <= start)
                && context.local_health.is_healthy_since(start);
        let origin = scope.get_origin().filter(|_| scope.has_records() && is_blocked);
        let claims = origin.and_then(|origin| self.router.get_claims(origin)).unwrap_or_default();
        let ids = claims
            .iter()
            .flat_map(|claim| inbound_state.store.get_index().iter_range(Scope::ANY, claim.to_range()));
        for id in ids.take(SLICE_LENGTH) {
            context.budget.spend(Work::Visit, 1);
            if class.includes(inbound_state.store[id].share) && !inbound_state.store[id].has_end_record() {
                let is_supplied =
                    inbound_state.get_availability(id, Scope::ANY.with_class(class)) >= Availability::Held;
                self.report_track(context, &mut reports, id, scope, is_supplied);
            }
        }
    }

    /// Reports track `id`, whose live stream in `scope` is paused because it lagged behind another supplier (D15).
    /// The pause hides that lag from the relays downstream, so the subscribers may be theirs. It also hides a recovery, so
    /// the path is probed.
    pub fn report_paused_stream(&mut self, context: &mut Context, id: TrackId, scope: Scope) {
        let mut reports = Reports { includes_transit_tracks: true, ..Reports::default() };
        self.report_track(context, &mut reports, id, scope, true);
        let inbound_state = self.forwarder.get_inbound_state();
        if let Some((slot, origin)) = inbound_state.upstreams.get_slot(scope).zip(scope.get_origin()) {
            self.balancer.paused_paths.probe_path(context, inbound_state, slot, origin);
        }
    }

    pub fn is_upstream_lagging(&self, scope: Scope) -> bool {
        let slot = self.forwarder.get_inbound_state().find_upstream_slot(scope);
        slot.is_some_and(|slot| self.forwarder.get_samples().is_lagging(slot))
    }

    /// Returns the next hop of an `OVERLOAD` from `session` toward its publisher. If that lags too, this relay becomes the
    /// reporter. The publisher thus gets the first relay behind the bottleneck, which stays the same when subscribers move.
    pub fn route_overload(
        &self,
        context: &mut Context,
        session: SessionId,
        query: &mut Query,
    ) -> Option<Slot> {
        let (now, scope, inbound_state) = (context.now, query.scope, self.forwarder.get_inbound_state());
        let (QueryBody::Overload { source_id, relay, throughput }, Some(origin)) =
            (&mut query.body, scope.get_origin())
        else {
            return None;
        };
        let source_id = *source_id;
        let slot = match origin == self.origin {
            true => inbound_state
                .fan_in
                .iter_publishers()
                .find(|slot| inbound_state.stall_detector.has_source(*slot, source_id)),
            false => inbound_state.find_upstream_slot(scope),
        };
        let slot = slot.filter(|slot| {
            !self.balancer.kept_sources.contains(now, *slot, source_id)
                && context.reactions.try_spend(*slot, 1)
        })?;
        *throughput = self.find_upstream_throughput(now, scope).unwrap_or(u64::MAX).min(*throughput);
        if self.is_upstream_lagging(scope) {
            *relay = self.origin;
            return Some(slot);
        }
        if *relay != origin && self.has_timely_reader(context, [slot, session.into()], source_id) {
            let body = QueryBody::Overload { source_id, relay: origin, throughput: *throughput };
            context.try_send_message(slot, Query::new(0, scope, body).into());
        }
        // No other origin avoids the only link of the reporter.
        (!self.origin_tracks.leaves.is_leaf(session)).then_some(slot)
    }

    /// Returns whether another session than `reporter` reads a source from `upstream` without lag.
    fn has_timely_reader(
        &self,
        context: &mut Context,
        [upstream, reporter]: [Slot; 2],
        source_id: u64,
    ) -> bool {
        let (now, inbound_state, fan_out) =
            (context.now, self.forwarder.get_inbound_state(), self.forwarder.get_fan_out());
        let ids = inbound_state.fan_in[upstream].iter_sampled_tracks().map(|(inbound, _)| inbound.id);
        let readers = (ids.take(MAX_READER_VISITS))
            .inspect(|_| context.budget.spend(Work::Read, 1))
            .filter(|id| inbound_state.store[*id].metadata.source.id == source_id)
            .flat_map(|id| fan_out.iter_readers(id))
            .take(MAX_READER_VISITS)
            .filter(|(slot, cursor)| *slot != reporter && cursor.routes.has_live_stream());
        let mut visited = BTreeSet::new();
        (readers.filter(|(slot, _)| visited.insert(*slot))).any(|(slot, _)| {
            Chunk::encode_delay(fan_out[slot].estimate_lag(now, &inbound_state.store)) < MIN_SAMPLED_LAG
        })
    }

    /// Returns the measured throughput of the upstream of `scope`, in bytes per second.
    fn find_upstream_throughput(&self, now: Timestamp, scope: Scope) -> Option<u64> {
        let Upstream::Session(session) = self.forwarder.get_inbound_state().upstreams.get_upstream(scope)
        else {
            return None;
        };
        Some(self.balancer.capacities.get_measurement(now, session)?.capacity as u64)
    }

    /// If track `id` has subscribers, sends `OVERLOAD` toward its publisher, and to them unless it `is_supplied` otherwise.
    fn report_track(
        &self,
        context: &mut Context,
        reports: &mut Reports,
        id: TrackId,
        scope: Scope,
        is_supplied: bool,
    ) {
        let inbound_state = self.forwarder.get_inbound_state();
        let source_id = inbound_state.store[id].metadata.source.id;
        let throughput = self.find_upstream_throughput(context.now, scope).unwrap_or(0);
        let build_message = |scope, source_id| {
            Query::new(0, scope, QueryBody::Overload { source_id, relay: self.origin, throughput }).into()
        };
        for slot in self.iter_subscribers(id).take_while(|_| !is_supplied) {
            context.budget.spend(Work::Visit, 1);
            if reports.subscribers.insert((slot, source_id)) {
                // It probes the path from this origin, and `scope` may only have the backlog of a previous one.
                let live_route = (inbound_state.iter_selected_routes(id, scope.get_class()))
                    .filter(|route| route.state == RouteState::Live)
                    .max_by_key(|route| route.scope.get_origin() == scope.get_origin());
                context.try_send_message(
                    slot,
                    build_message(live_route.map_or(scope, |route| route.scope), source_id),
                );
            }
        }
        let has_readers = reports.includes_transit_tracks || self.iter_subscribers(id).next().is_some();
        if !has_readers || reports.sources.len() == MAX_PUBLISHER_REPORTS {
            return;
        }
        // A publisher that moves makes every relay list its tracks again, which adds to a shortage of CPU beyond its origin.
        let origin_session = scope.get_origin().and_then(|origin| self.neighbours.get(&origin));
        let is_origin = |slot| origin_session.is_some_and(|session| Slot::from(*session) == slot);
        let upstream_slot = inbound_state.find_upstream_slot(scope);
        let is_shortage_remote =
            upstream_slot.is_some_and(|slot| context.reactions.is_behind(slot) && !is_origin(slot));
        if reports.sources.insert((scope.get_origin(), source_id))
            && !(self.balancer.has_saturated_upstreams || is_shortage_remote)
            && let Some(slot) = upstream_slot
            && context.reactions.try_spend(slot, 1)
        {
            context.try_send_message(slot, build_message(scope, source_id));
        }
        // Any publisher of that origin may have a standby session here. The full path may delay both its
        // announcements and the report above.
        // Its move bypasses one saturated hub, but adds to the work of all others.
        if !(is_shortage_remote && self.balancer.is_shortage_widespread)
            && reports.origins.insert(scope.get_origin())
        {
            for slot in inbound_state
                .fan_in
                .iter_publishers()
                .take(MAX_PUBLISHER_REPORTS - reports.local_publisher_count)
            {
                reports.local_publisher_count += 1;
                context.try_send_message(slot, build_message(scope, ANY_SOURCE_ID));
            }
        }
    }

    /// Iterates over the clients that read the records of track `id`. A denied track has none (D14).
    fn iter_subscribers(&self, id: TrackId) -> impl Iterator<Item = Slot> {
        let (inbound_state, fan_out) = (self.forwarder.get_inbound_state(), self.forwarder.get_fan_out());
        let classes = inbound_state.upstreams.iter_classes().filter(|class| class.has_records());
        classes
            .flat_map(move |class| {
                fan_out.iter_covering_slots(Scope::ANY.with_class(class), &inbound_state.store[id].path)
            })
            .filter(move |slot| fan_out[*slot].find_cursor(id).is_some())
    }
}
