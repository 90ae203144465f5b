//! Where each origin's interest goes, and whether its routes are live, held or gone (R6, E7).

use rustc_hash::FxHashMap;

use super::direction::InterestSet;
use super::local::LocalState;
use super::scan::Scan;
use super::track::{RouteState, Source};
use super::{Availability, Plane, PlaneEvent, Track, TrackId};
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::wire::PlaneKind;
use crate::{OriginId, Prefix, PrefixSet};

#[derive(Debug, Default)]
pub(super) struct Upstreams {
    /// An origin without an entry is unreachable.
    by_origin: FxHashMap<OriginId, Upstream>,
    /// A relay's derived interest, which follows each origin's upstream. A client's is empty.
    demand: InterestSet,
}

impl Plane {
    pub fn get_upstream(&self, origin: OriginId) -> Upstream {
        self.upstreams.by_origin.get(&origin).copied().unwrap_or(Upstream::Unreachable)
    }

    /// Moves the demand for `origin` to `upstream`. Failover is this ordinary pair of edits (D4).
    pub fn set_upstream(&mut self, origin: OriginId, upstream: Upstream) {
        if self.handovers.get(&origin).is_some_and(|handover| handover.target == upstream) {
            return;
        }
        self.handovers.remove(&origin);
        if upstream == self.get_upstream(origin) {
            return;
        }
        let prefixes: Vec<Prefix> = self.get_demand(origin).iter().cloned().collect();
        match self.get_upstream(origin) {
            // `Pending` follows a session that has closed, or that a handover stops.
            Upstream::Session(old) if upstream != Upstream::Pending => self.start_standby(old.into(), origin),
            _ => {
                prefixes.iter().for_each(|prefix| self.request_upstream_change(origin, prefix.clone(), false))
            }
        }
        if let Upstream::Session(session) = upstream {
            self.promote_standby(session.into(), origin);
        }
        match upstream {
            Upstream::Unreachable => self.upstreams.by_origin.remove(&origin),
            _ => self.upstreams.by_origin.insert(origin, upstream),
        };
        prefixes.into_iter().for_each(|prefix| self.request_upstream_change(origin, prefix, true));
        self.standbys.restart_checks(origin);
        self.refresh_tracks(origin, &Prefix::root());
    }

    pub fn get_demand(&self, origin: OriginId) -> &PrefixSet {
        self.upstreams.demand.get(origin)
    }

    /// Adds the coverage of `prefix` to the demand for `origin`.
    pub fn add_demand(&mut self, origin: OriginId, prefix: &Prefix) {
        if !self.get_demand(origin).covers(prefix) {
            for nested in self.upstreams.demand.update(origin, |demand| demand.remove_within(prefix)) {
                self.request_upstream_change(origin, nested, false);
            }
            self.upstreams.demand.update(origin, |demand| demand.insert(prefix.clone()));
            self.request_upstream_change(origin, prefix.clone(), true);
        }
    }

    /// Removes `prefix` from the demand for `origin`. Returns whether it was a member.
    pub fn remove_demand(&mut self, origin: OriginId, prefix: &Prefix) -> bool {
        let was_member = self.upstreams.demand.update(origin, |demand| demand.remove(prefix));
        if was_member {
            self.request_upstream_change(origin, prefix.clone(), false);
        }
        was_member
    }

    fn request_upstream_change(&mut self, origin: OriginId, prefix: Prefix, is_added: bool) {
        if let Upstream::Session(session) = self.get_upstream(origin) {
            self.request_change(session.into(), origin, prefix, is_added);
        }
    }

    /// Returns whether every live route of `origin` within `prefix` is known, and queued for the peers that lack it (E5).
    pub fn is_upstream_synced(&self, origin: OriginId, prefix: &Prefix) -> bool {
        self.has_upstream_listing(origin, prefix) && !self.scans.is_pending(Scan::Refresh, origin, prefix)
    }

    fn has_upstream_listing(&self, origin: OriginId, prefix: &Prefix) -> bool {
        match self.get_upstream(origin) {
            Upstream::Session(session) => {
                self.get_channel(session.into()).inbound.state.synced.get(origin).covers(prefix)
            }
            Upstream::Pending => false,
            Upstream::Local | Upstream::Unreachable => true,
        }
    }

    /// Iterates over the active routes that come from a publisher or from their origin's upstream.
    /// The standbys of an unreachable origin count as its upstream.
    pub(super) fn iter_live_routes<'a>(
        &'a self,
        track: &'a Track,
    ) -> impl Iterator<Item = (&'a Source, OriginId)> {
        track.sources.iter().flat_map(move |source| {
            source.routes.iter_active().filter_map(move |origin| match self.get_upstream(origin) {
                _ if source.is_publisher => Some((source, self.local_origin)),
                Upstream::Session(session) if Slot::from(session) == source.slot => Some((source, origin)),
                Upstream::Unreachable if self.standbys.contains(source.slot, origin) => {
                    Some((source, origin))
                }
                _ => None,
            })
        })
    }

    /// Returns the availability of a track from `origin`, or the best of all for [`OriginId::ANY`].
    pub fn get_availability(&self, id: TrackId, origin: OriginId) -> Availability {
        let track = &self.tracks[id];
        let (mut has_publisher, mut is_abandoned) = (false, false);
        for (source, other) in self.iter_live_routes(track) {
            match (source.routes.is_abandoned(other), origin.matches(other)) {
                (false, true) => return Availability::Live,
                (false, false) => has_publisher = true,
                (true, is_match) => is_abandoned |= is_match,
            }
        }
        let has_local_state = match track.local {
            LocalState::Inherited => origin != self.local_origin,
            _ => origin.matches(self.local_origin),
        };
        let local = if has_local_state { track.local.get_availability() } else { Availability::Gone };
        if local >= Availability::Held {
            local
        } else if track
            .origins
            .iter()
            .any(|other| origin.matches(*other) && self.is_route_held(track, *other))
        {
            Availability::Held
        } else if (is_abandoned || local == Availability::Abandoned) && !has_publisher {
            Availability::Abandoned
        } else {
            Availability::Gone
        }
    }

    /// Returns whether the route from `origin` is in demand, and an upstream may yet supply it.
    fn is_route_held(&self, track: &Track, origin: OriginId) -> bool {
        let is_standby =
            |source: &Source| source.routes.is_active(origin) && self.standbys.contains(source.slot, origin);
        (origin == OriginId::ANY || self.get_demand(origin).covers(&track.path))
            && (!self.has_upstream_listing(origin, &track.path) || track.sources.iter().any(is_standby))
            && self.iter_live_routes(track).all(|(_, other)| other != origin)
    }

    /// Returns whether the track is live or held for any origin.
    pub fn is_available(&self, id: TrackId) -> bool {
        self.get_availability(id, OriginId::ANY) >= Availability::Held
    }

    pub fn refresh_tracks(&mut self, origin: OriginId, prefix: &Prefix) {
        self.start_scan(Scan::Refresh, origin, prefix.to_range());
    }

    /// Returns false for a track that nobody offers or reads, which no change of upstream affects.
    pub(super) fn needs_refresh(&self, track: &Track) -> bool {
        // A watcher does not mark the tracks that it reads.
        self.kind == PlaneKind::Watch
            || track.is_retained
            || track.local != LocalState::Absent
            || track.sources.iter().any(|source| source.routes.has_any(RouteState::Active))
            || track.outputs.iter().any(|output| output.routes.has_any(RouteState::Active))
    }

    /// Schedules the announcements, withdrawals and fetches that a change of availability requires.
    pub(super) fn refresh_track(&mut self, id: TrackId) {
        let mut best = Availability::Gone;
        for index in 0..self.tracks[id].origins.len() {
            let origin = self.tracks[id].origins[index];
            let availability = self.get_availability(id, origin);
            best = best.max(availability);
            if origin != OriginId::ANY {
                self.schedule_route_changes(id, origin, availability);
            }
        }
        self.schedule_route_changes(id, OriginId::ANY, best);
        self.wake_blocked_outputs(id);
        self.events.push_back(PlaneEvent::TrackChanged(id));
    }

    fn schedule_route_changes(&mut self, id: TrackId, origin: OriginId, availability: Availability) {
        let track = &self.tracks[id];
        if availability == Availability::Gone {
            for output in track.outputs.iter().filter(|output| output.routes.is_active(origin)) {
                self.channels[output.slot.index()].outbound.listings.insert_changed_track(id);
                self.urgent.push(output.slot);
            }
        } else if availability != Availability::Held {
            for (prefix, slots) in self.interest_index.iter_covering(origin, &track.path) {
                for slot in slots {
                    if track.needs_announcement(*slot, origin, availability) {
                        let outbound = &mut self.channels[slot.index()].outbound;
                        if outbound.state.synced.get(origin).covers(&track.path) {
                            outbound.listings.insert_changed_track(id);
                        } else {
                            outbound.listings.insert_listed_track(origin, prefix, id);
                        }
                        self.urgent.push(*slot);
                    }
                }
            }
        }
    }

    /// Queues the outputs that wait for a missing record, so that they look for it again (D5).
    pub(super) fn wake_blocked_outputs(&mut self, id: TrackId) {
        let known_end = self.tracks[id].get_known_end();
        for index in 0..self.tracks[id].outputs.len() {
            let output = &self.tracks[id].outputs[index];
            if output.has_fetches || (output.cursor < known_end && output.routes.has_any(RouteState::Active))
            {
                self.enqueue_output(id, index, output.get_send_class(true));
            }
        }
    }
}
