//! What a relay can offer: whether each route is live, held, detached or gone, and who can supply a
//! missing record (E5, E7, D2).

use super::demand::{Change, Demand};
use super::fan_in::FanIn;
use super::local_tracks::{LocalState, LocalTracks};
use super::scans::{Scan, Scans};
use super::upstream::UpstreamSelector;
use crate::budget::Work;
use crate::context::Context;
use crate::interest::{Availability, RouteState};
use crate::requester::InboundTrack;
use crate::responder::{MissingRecords, TrackProvider};
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::statistics::{Counter, Statistics};
use crate::store::{TrackId, TrackStore};
use crate::wire::GapRange;
use crate::{GapReason, OriginFilter, OriginId, Prefix, Seq};

/// The components of one plane that its responders read.
#[derive(Debug)]
pub(super) struct Supply {
    /// The origin of local tracks and of publishers' routes.
    pub local_origin: OriginId,
    pub store: TrackStore,
    pub fan_in: FanIn,
    pub demand: Demand,
    pub upstreams: UpstreamSelector,
    pub local_tracks: LocalTracks,
    pub scans: Scans,
}

/// An active route from a publisher, or from its origin's upstream.
#[derive(Clone, Copy)]
pub(super) struct SelectedRoute {
    pub slot: Slot,
    /// The origin as the session names it.
    pub filter: OriginFilter,
    pub origin: OriginId,
    pub state: RouteState,
    pub next_seq: Seq,
}

impl Supply {
    pub fn change_demand(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        prefix: &Prefix,
        change: Change,
    ) {
        context.budget.spend(Work::Visit, 2);
        if self.demand.apply_change(origin, prefix, change) {
            self.upstreams.mark_changed(context, &self.demand, origin, prefix);
        }
    }

    /// Returns whether a bulk `change` must wait. An addition also waits for `SYNCED`, which reflects the
    /// queues of the whole path to the origin.
    pub fn is_upstream_congested(&self, origin: OriginId, change: Change) -> bool {
        self.upstreams.get_slot(origin).is_some_and(|slot| {
            let (requester, state) = (&self.fan_in[slot], self.fan_in[slot].get_state());
            let unsynced_count = match change {
                Change::Add => state.get_interest().len().saturating_sub(state.get_synced().len()),
                Change::Remove => 0,
            };
            self.upstreams
                .get_interest(slot)
                .is_congested(requester.count_unanswered_prefixes() + unsynced_count)
        })
    }

    /// The previous upstreams of an unreachable origin count as its upstream.
    pub fn iter_selected_routes(&self, id: TrackId) -> impl Iterator<Item = SelectedRoute> {
        self.fan_in.iter_suppliers(id).flat_map(move |(slot, inbound)| {
            let routes = inbound.routes.iter_active();
            routes
                .filter(move |route| {
                    route.0.get_origin().is_none_or(|origin| self.upstreams.is_selected(origin, slot))
                })
                .map(move |(filter, state)| {
                    let origin = filter.get_origin().unwrap_or(self.local_origin);
                    SelectedRoute { slot, filter, origin, state, next_seq: inbound.next_seq }
                })
        })
    }

    /// Returns the upstream of `origin` and a track's state there, if its route is active.
    pub fn get_upstream_track(&self, id: TrackId, origin: OriginId) -> Option<(Slot, &InboundTrack)> {
        let Upstream::Session(session) = self.upstreams.get_upstream(origin) else { return None };
        self.fan_in
            .iter_suppliers(id)
            .find(|(slot, inbound)| *slot == session.into() && inbound.routes.is_active(origin))
    }

    /// Returns the route on which to fetch the `missing` records (D5).
    pub fn select_repair_route(&self, missing: &MissingRecords) -> Option<SelectedRoute> {
        let routes = self.iter_selected_routes(missing.track).filter(|route| missing.accepts(route.origin));
        routes.max_by_key(|route| (route.state == RouteState::Live, route.next_seq))
    }

    /// Returns whether the track is live or held for any origin.
    pub fn is_available(&self, id: TrackId) -> bool {
        self.get_availability(id, OriginFilter::ANY) >= Availability::Held
    }

    fn has_upstream_listing(&self, origin: OriginId, prefix: &Prefix) -> bool {
        match self.upstreams.get_upstream(origin) {
            Upstream::Session(session) => {
                self.fan_in[session.into()].get_state().get_synced().get(origin).covers(prefix)
            }
            Upstream::Pending => false,
            Upstream::Local | Upstream::Unreachable => true,
        }
    }

    /// Returns whether the route from `origin` is in demand, and an upstream may yet supply it.
    fn is_route_held(&self, id: TrackId, origin: OriginId) -> bool {
        let path = &self.store[id].path;
        let is_previous = |(slot, inbound): (Slot, &InboundTrack)| {
            inbound.routes.is_active(origin) && self.upstreams.is_previous(origin, slot)
        };
        self.demand.get(origin).find_outermost(path).is_some()
            && (!self.has_upstream_listing(origin, path) || self.fan_in.iter_suppliers(id).any(is_previous))
            && self.iter_selected_routes(id).all(|route| route.origin != origin)
    }

    /// Returns the gap for missing records whose publisher has gone for good.
    fn declare_lost(&self, id: TrackId, start: Seq) -> Option<GapRange> {
        let track = &self.store[id];
        let has_last_copy = match self.local_tracks.get_state(id) {
            LocalState::Retained => true,
            LocalState::Released => track.origins[..] == [self.local_origin],
            _ => false,
        };
        // An origin knows group numbers only from the records that it has.
        let next = has_last_copy.then(|| track.log.find_next_boundary(start))??;
        let last_group = next.group.saturating_sub(1);
        Some(GapRange { seqs: start..next.seq, first_group: 0, last_group, reason: GapReason::PublisherLost })
    }
}

impl TrackProvider for Supply {
    #[inline]
    fn get_store(&self) -> &TrackStore {
        &self.store
    }

    fn get_availability(&self, id: TrackId, origin: OriginFilter) -> Availability {
        let (mut has_publisher, mut is_detached) = (false, false);
        for route in self.iter_selected_routes(id) {
            match (route.state, origin.matches(route.origin)) {
                (RouteState::Live, true) => return Availability::Live,
                (RouteState::Live, false) => has_publisher = true,
                (_, is_match) => is_detached |= is_match,
            }
        }
        let state = self.local_tracks.get_state(id);
        let has_local_state = match state {
            LocalState::Inherited => origin != self.local_origin.into(),
            _ => origin.matches(self.local_origin),
        };
        let local = if has_local_state { state.get_availability() } else { Availability::Gone };
        if local >= Availability::Held {
            local
        } else if self.store[id]
            .origins
            .iter()
            .any(|other| origin.matches(*other) && self.is_route_held(id, *other))
        {
            Availability::Held
        } else if (is_detached || local == Availability::Detached) && !has_publisher {
            Availability::Detached
        } else {
            Availability::Gone
        }
    }

    fn find_gap(&self, missing: &MissingRecords, statistics: &mut Statistics) -> Option<GapRange> {
        let (id, start) = (missing.track, missing.seqs.start);
        let iter_routes = || self.iter_selected_routes(id).filter(|route| missing.accepts(route.origin));
        let stored_gap = iter_routes()
            .filter_map(|route| self.fan_in[route.slot].get_gaps(id))
            .chain(self.store.get_withdrawn_gaps(id).filter(|_| !self.is_available(id)))
            .find_map(|gaps| gaps.find(start, missing.is_joining));
        statistics.add(Counter::GapsForwarded, stored_gap.is_some().into());
        let is_last_supplier = || iter_routes().next().is_none() && missing.accepts(self.local_origin);
        stored_gap.or_else(|| is_last_supplier().then(|| self.declare_lost(id, start))?)
    }

    fn is_synced(&self, origin: OriginId, prefix: &Prefix) -> bool {
        self.has_upstream_listing(origin, prefix) && !self.scans.is_pending(Scan::Refresh, origin, prefix)
    }
}
