//! What a relay can offer: the state of each route, and who can supply a
//! missing record (E5, E7, D2).

use super::awaited_demand::AwaitedDemand;
use super::demand::{Change, Demand};
use super::fan_in::FanIn;
use super::local_tracks::{LocalState, LocalTracks};
use super::scans::{Scan, Scans};
use super::upstream::UpstreamSelector;
use crate::InterestClass;
use crate::Timestamp;
use crate::budget::SLICE_LENGTH;
use crate::budget::Work;
use crate::context::Context;
use crate::interest::Availability;
use crate::requester::{InboundTrack, Repair, select_repair};
use crate::responder::{MissingRecords, TrackProvider};
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::stall_detector::StallDetector;
use crate::statistics::{Counter, Statistics};
use crate::store::Eviction;
use crate::store::Track;
use crate::store::TrackColumn;
use crate::store::{TrackId, TrackStore};
use crate::wire::GapRange;
use crate::wire::RouteState;
use crate::{GapReason, OriginId, Prefix, Scope, Seq};
use std::collections::BTreeMap;

/// The components of a relay that its responders read.
#[derive(Debug)]
pub(super) struct InboundState {
    /// The origin of local tracks and of publishers' routes.
    pub local_origin: OriginId,
    pub store: TrackStore,
    pub feed: crate::track_feed::TrackFeed,
    pub fan_in: FanIn,
    pub demand: Demand,
    /// The clients' prefixes that wait for the router's filter, in scopes without an origin (R10).
    pub unresolved_demand: Demand,
    pub awaited_demand: AwaitedDemand,
    pub upstreams: UpstreamSelector,
    pub local_tracks: LocalTracks,
    pub scans: Scans,
    pub stall_detector: StallDetector,
    /// Whether a greater source than that of a local track is or may be live (S2).
    pub is_held: TrackColumn<bool>,
    /// Since when each scope's failover has lasted for longer than the pending timeout (E7).
    pub overdue_scopes: BTreeMap<Scope, Timestamp>,
    pub new_claims: super::new_claims::NewClaims,
}

/// An active route from a publisher, or from its origin's upstream.
#[derive(Clone, Copy)]
pub(super) struct SelectedRoute {
    pub slot: Slot,
    /// The scope as the session names it.
    pub scope: Scope,
    pub origin: OriginId,
    pub state: RouteState,
}

impl InboundState {
    pub fn change_demand(&mut self, context: &mut Context, scope: Scope, prefix: &Prefix, change: Change) {
        context.budget.spend(Work::Visit, 2);
        if self.demand.apply_change(scope, prefix, change) {
            self.upstreams.mark_changed(context, &self.demand, scope, prefix);
            if change == Change::Remove {
                self.awaited_demand.handle_removal(context, self.demand.get(scope), scope, prefix);
            }
            if self.demand.is_prefix_split(scope, prefix) {
                self.change_share_demand(context, scope, prefix, change);
            }
        }
    }

    pub fn change_share_demand(
        &mut self,
        context: &mut Context,
        scope: Scope,
        prefix: &Prefix,
        change: Change,
    ) {
        scope.iter_shares().for_each(|share| self.change_demand(context, share, prefix, change));
    }

    /// A track of a closed session has its next state at once, although its timeout starts in a later slice.
    #[inline]
    pub fn get_local_state(&self, id: TrackId) -> LocalState {
        self.fan_in.apply_closes(&self.store, id, self.local_tracks.get_stored_state(id))
    }

    /// Returns a session that leads to `origin`.
    pub fn find_upstream_slot(&self, origin: Scope) -> Option<Slot> {
        std::iter::once(origin).chain(origin.iter_shares()).find_map(|scope| self.upstreams.get_slot(scope))
    }

    /// Returns whether a bulk `change` must wait. An addition also waits for `SYNCED`, which reflects the
    /// queues of the whole path to the origin.
    pub fn is_upstream_congested(&self, scope: Scope, change: Change) -> bool {
        self.upstreams.get_slot(scope).is_some_and(|slot| {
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

    /// Returns whether the routes of `scope` on the session in `slot` count (E7).
    #[inline]
    fn is_selected(&self, scope: Scope, slot: Slot) -> bool {
        match self.upstreams.get_upstream(scope) {
            Upstream::Session(session) => Slot::from(session) == slot,
            Upstream::Unreachable => self.upstreams.is_previous(scope, slot) && self.fan_in.is_usable(slot),
            Upstream::Local | Upstream::Pending => false,
        }
    }

    /// A publisher's route serves every class.
    pub fn iter_selected_routes(
        &self,
        id: TrackId,
        class: InterestClass,
    ) -> impl Iterator<Item = SelectedRoute> {
        self.fan_in.iter_suppliers(id).flat_map(move |(slot, inbound)| {
            inbound.routes.iter_active().filter_map(move |(scope, state)| {
                let (origin, state) = match scope.get_origin() {
                    // Its publisher may have fallen silent long before the link did, so a notice is due (P4).
                    Some(_) if state == RouteState::Stalled && !self.fan_in.is_usable(slot) => return None,
                    Some(origin) if scope.get_class().serves(class) && self.is_selected(scope, slot) => {
                        (origin, state)
                    }
                    Some(_) => return None,
                    None => (self.local_origin, self.get_publisher_state(id, slot, state)),
                };
                Some(SelectedRoute { slot, scope, origin, state })
            })
        })
    }

    /// Iterates over the selected routes that a reader with routes in `scopes` may use.
    pub fn iter_accepted_routes<'a>(
        &'a self,
        id: TrackId,
        scopes: &'a [Scope],
    ) -> impl Iterator<Item = SelectedRoute> + 'a {
        scopes.iter().flat_map(move |scope| {
            self.iter_selected_routes(id, scope.get_class()).filter(|route| scope.matches(route.origin))
        })
    }

    fn get_publisher_state(&self, id: TrackId, slot: Slot, announced_state: RouteState) -> RouteState {
        let track = &self.store[id];
        if track.is_ended {
            RouteState::Live
        } else if self.is_held[id] {
            // The origin of the greater source learns from this that the backup has lost a track. A subscriber learns
            // that a silent publisher may have further records.
            if self.stall_detector.is_track_late(slot, id, track) || !self.fan_in.is_usable(slot) {
                RouteState::Stalled
            } else {
                RouteState::Held
            }
        } else if self.stall_detector.is_stalled(slot, track) || !self.fan_in.is_usable(slot) {
            RouteState::Stalled
        } else {
            announced_state
        }
    }

    /// Returns the session of a publisher that has a route of the track.
    pub fn find_publisher(&self, id: TrackId) -> Option<Slot> {
        self.fan_in.iter_suppliers(id).map(|(slot, _)| slot).find(|slot| self.fan_in.is_publisher(*slot))
    }

    /// Returns whether the track has ended, and some of its records have yet to arrive.
    pub fn awaits_tail(&self, id: TrackId) -> bool {
        let is_fetching =
            || self.fan_in.iter_suppliers(id).any(|(slot, _)| self.fan_in[slot].is_fetching(id));
        self.store[id].is_ended && (!self.store[id].has_end_record() || is_fetching())
    }

    /// Returns whether this relay announces the track as its origin.
    pub fn is_local(&self, id: TrackId) -> bool {
        self.store[id].origins.contains(&self.local_origin)
            && self.get_availability(id, self.local_origin.into()) != Availability::Gone
    }

    /// Returns the upstream of `origin` and a track's state there, if its route is active.
    pub fn get_upstream_track(&self, id: TrackId, scope: Scope) -> Option<(Slot, &InboundTrack)> {
        let Upstream::Session(session) = self.upstreams.get_upstream(scope) else { return None };
        self.fan_in
            .iter_suppliers(id)
            .find(|(slot, inbound)| *slot == session.into() && inbound.routes.is_active(scope))
    }

    /// Returns the route on which to fetch the `missing` records (D5).
    pub fn select_repair(&self, missing: &MissingRecords) -> Option<Repair<'_>> {
        let iter_routes = || self.iter_accepted_routes(missing.track, &missing.scopes);
        // A detached origin's stream ends where its publisher left, and a later origin has the rest.
        let is_detached = iter_routes().map(|route| route.state).max() == Some(RouteState::Detached);
        let scopes = missing.scopes.iter().filter(|_| is_detached);
        let other_routes =
            scopes.flat_map(|scope| self.iter_selected_routes(missing.track, scope.get_class()));
        let routes = other_routes.filter(|route| route.state == RouteState::Detached).chain(iter_routes());
        let routes = routes.map(|route| (&self.fan_in[route.slot], route.scope, route.state));
        select_repair(missing.track, missing.seqs.start, routes)
    }

    /// Returns whether the upstream is synced for the first slice of the demand for `scope`.
    pub fn has_listed_demand(&self, context: &mut Context, scope: Scope) -> bool {
        self.demand.get(scope).iter_range(&Prefix::root().to_range()).take(SLICE_LENGTH).all(|prefix| {
            context.budget.spend(Work::Visit, 1);
            self.has_upstream_listing(scope, prefix)
        })
    }

    /// Returns whether the track has a publisher, or is pending, at any origin.
    pub fn is_available(&self, id: TrackId) -> bool {
        self.get_availability(id, Scope::ANY) >= Availability::Pending
    }

    pub fn has_upstream_listing(&self, scope: Scope, prefix: &Prefix) -> bool {
        match self.upstreams.get_upstream(scope) {
            Upstream::Session(session) => {
                self.fan_in[session.into()].get_state().get_synced().get(scope).covers(prefix)
            }
            Upstream::Pending => {
                self.demand.is_split(scope) && scope.iter_shares().all(|share| self.is_synced(share, prefix))
            }
            Upstream::Local | Upstream::Unreachable => true,
        }
    }

    /// Returns whether the route in `scope` is in demand, and an upstream may yet supply it.
    pub fn is_route_pending(&self, id: TrackId, scope: Scope) -> bool {
        let path = &self.store[id].path;
        let is_previous = |(slot, inbound): (Slot, &InboundTrack)| {
            inbound.routes.is_active(scope)
                && self.upstreams.is_previous(scope, slot)
                && self.fan_in.is_usable(slot)
        };
        // Routes-only interest gets no `OVERDUE`, so its notice is the withdrawal.
        let awaits_listing = || {
            (scope.has_records() || !self.overdue_scopes.contains_key(&scope))
                && !self.has_upstream_listing(scope, path)
        };
        let client_scope = Scope::ANY.with_class(scope.get_class().without_share());
        (self.demand.get(scope).find_outermost(path))
            .or_else(|| self.unresolved_demand.get(client_scope).find_outermost(path))
            .is_some()
            && (awaits_listing() || self.fan_in.iter_suppliers(id).any(is_previous))
            && self.iter_accepted_routes(id, &[scope]).next().is_none()
    }
}

impl TrackProvider for InboundState {
    #[inline]
    fn get_store(&self) -> &TrackStore {
        &self.store
    }

    fn prefetch_availability(&self, ids: &[TrackId]) {
        ids.iter().for_each(|id| self.fan_in.prefetch_suppliers(*id));
    }

    fn get_availability(&self, id: TrackId, scope: Scope) -> Availability {
        let (track, class) = (&self.store[id], scope.get_class());
        if (track.is_ended && !class.has_records()) || !class.includes(track.share) {
            return Availability::Gone;
        }
        let is_unreachable =
            |origin| self.upstreams.get_upstream(Scope::new(origin, class)) == Upstream::Unreachable;
        // Records of another origin must not renew a cycle of previous upstreams (R8).
        if track.origins.len() > 1
            && scope.get_origin().is_some_and(is_unreachable)
            && self
                .iter_selected_routes(id, class)
                .any(|route| route.state >= RouteState::Stalled && !is_unreachable(route.origin))
        {
            return Availability::Gone;
        }
        let (mut best, mut has_other_publisher) = (Availability::Gone, false);
        for route in self.iter_selected_routes(id, class) {
            match (route.state, scope.matches(route.origin)) {
                (RouteState::Live, true) => return Availability::Live,
                (state, true) => best = best.max(state.into()),
                (state, false) => has_other_publisher |= state >= RouteState::Stalled,
            }
        }
        // Every class fills the same cache.
        has_other_publisher |= class.has_records()
            && track.origins.len() > 1
            && self.upstreams.iter_classes().filter(|other| *other != class && other.has_records()).any(
                |other| {
                    self.iter_selected_routes(id, other)
                        .any(|route| route.state >= RouteState::Stalled && !scope.matches(route.origin))
                },
            );
        let state = self.get_local_state(id);
        let has_local_state = match state {
            LocalState::Inherited => scope.get_origin() != Some(self.local_origin),
            _ => scope.matches(self.local_origin),
        };
        if has_local_state && !has_other_publisher {
            best = best.max(state.get_availability());
        }
        let is_pending = |origin: &OriginId| {
            scope.matches(*origin) && self.is_route_pending(id, Scope::new(*origin, class))
        };
        if best > Availability::Pending {
            best
        } else if track.origins.iter().any(is_pending) {
            Availability::Pending
        } else if has_other_publisher || !class.has_records() {
            // A detached route would forward the other origin's records a second time (P6).
            Availability::Gone
        } else {
            best
        }
    }

    fn find_gap(&self, missing: &MissingRecords, statistics: &mut Statistics) -> Option<GapRange> {
        let (id, start) = (missing.track, missing.seqs.start);
        let max_lag =
            missing.scopes.iter().map(|scope| scope.get_class().get_max_lag()).max().unwrap_or_default();
        let stored_gap = self
            .iter_accepted_routes(id, &missing.scopes)
            .filter_map(|route| self.fan_in[route.slot].get_gaps(id))
            .chain(self.store.get_withdrawn_gaps(id).filter(|_| !self.is_available(id)))
            .find_map(|gaps| gaps.find(start, missing.is_joining, max_lag));
        statistics.add(Counter::GapsForwarded, stored_gap.is_some().into());
        if stored_gap.is_some() {
            return stored_gap;
        }
        match self.select_repair(missing) {
            Some(Repair::Fetch(..)) => return None,
            Some(Repair::CacheMiss(gap)) => return Some(gap.clone()),
            None => {}
        }
        let track = &self.store[id];
        let has_expired = track.eviction == Some(Eviction::Retention)
            && !track.has_skipped_records
            && self.get_local_state(id) == LocalState::Detached
            && track.log.iter_holes().next().is_some_and(|hole| hole.contains(&start));
        let has_no_supplier =
            missing.scopes.iter().all(|scope| self.get_availability(id, *scope) <= Availability::Detached);
        has_no_supplier.then(|| {
            self.store.describe_hole(
                id,
                missing.seqs.clone(),
                if has_expired { GapReason::Expired } else { GapReason::PublisherLost },
            )
        })
    }

    /// A neighbour gets a new local track whole, so that a confirmation covers all its records (D9).
    fn get_start_seq(&self, context: &Context, track: &Track, scope: Scope) -> Seq {
        // A publisher's `ANNOUNCE` overtakes its records.
        let is_in_flight = || {
            let id = self.store.find(&track.path, track.epoch);
            let mut suppliers = id.into_iter().flat_map(|id| self.fan_in.iter_suppliers(id));
            suppliers.any(|(slot, inbound)| self.fan_in.is_publisher(slot) && inbound.next_seq == Seq::ZERO)
        };
        let is_whole = scope.get_origin() == Some(self.local_origin)
            && scope.has_records()
            && track.get_age(context.now) < context.timers.unusable_timeout
            && (track.log.get(Seq::ZERO).is_some() || is_in_flight());
        if is_whole { Seq::ZERO } else { track.join.seq }
    }

    #[inline]
    fn awaits_earlier_epoch(&self, id: TrackId, scope: Scope) -> bool {
        self.awaits_new_claims(id, scope) && self.get_availability(id, scope).to_announced_state().is_some()
    }

    fn is_synced(&self, scope: Scope, prefix: &Prefix) -> bool {
        self.has_upstream_listing(scope, prefix) && !self.scans.is_pending(Scan::Refresh, scope, prefix)
    }
}
