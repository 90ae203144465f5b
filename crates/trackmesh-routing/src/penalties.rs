//! Further loop-free next hops for an origin whose path lags (R9).

use super::Router;
use super::neighbour::{Flag, Neighbour, ReceivedPath};
use super::neighbour_table::Urgency;
use super::origin::{Origin, OriginIndex};
use super::selection::MIN_DRAINING_COST;
use crate::{OriginId, SessionId, Timestamp};

/// Exceeds any useful difference of costs, and is far below the cost of a draining relay.
pub const PENALTY: u64 = 1 << 16;

impl Origin {
    /// Returns whether `path` is feasible whether or not it is selected (R3).
    pub(super) fn is_strictly_feasible(&self, path: ReceivedPath) -> bool {
        path.seqno >= self.compute_feasible_seqno(path.cost)
    }
}

/// Returns the path of a neighbour that is usable, unless a relay on it is draining.
fn get_working_path(neighbour: &Neighbour, origin: OriginIndex) -> Option<ReceivedPath> {
    neighbour.get_path(origin).filter(|path| neighbour.is_usable && path.cost < MIN_DRAINING_COST)
}

impl Router {
    /// Returns what this relay adds to its distance when it advertises `origin`.
    pub(super) fn get_transit_cost(&self, origin: OriginIndex) -> u64 {
        u64::from(self.transit_cost) + PENALTY * u64::from(self.origins[origin].is_penalised)
    }

    /// Raises or restores the cost that this relay advertises for `origin`. Returns whether that is a change.
    ///
    /// Neighbours then advertise their costlier paths (R4), and those that route through this relay look for others.
    pub fn set_penalty(&mut self, now: Timestamp, origin: OriginId, is_penalised: bool) -> bool {
        let Some(origin) = self.origins.find(origin).filter(|origin| {
            *origin != OriginIndex::LOCAL && self.origins[*origin].is_penalised != is_penalised
        }) else {
            return false;
        };
        self.origins[origin].is_penalised = is_penalised;
        self.select_path(now, origin, None);
        self.advertise_path(origin, Urgency::Immediate, true);
        true
    }

    /// Asks each neighbour whose path to `origin` is infeasible for the seqno that makes it feasible.
    pub fn request_feasible_paths(&mut self, origin: OriginId) {
        let Some(origin) = self.origins.find(origin) else { return };
        let state = &self.origins[origin];
        self.neighbours.broadcast_output(
            origin,
            Flag::FeasibilityRequestDue,
            Urgency::Immediate,
            |_, neighbour| {
                get_working_path(neighbour, origin).is_some_and(|path| !state.is_strictly_feasible(path))
            },
        );
    }

    /// Accepts [`super::RoutingEvent::SeqnoRequested`]. This relay's own secondary upstreams then become infeasible.
    pub fn grant_seqno(&mut self, now: Timestamp, origin: OriginId, session: SessionId, seqno: u32) {
        if let Some((origin, neighbour)) = self.origins.find(origin).zip(self.neighbours.find(session)) {
            self.handle_seqno_request(now, origin, neighbour, seqno);
        }
    }

    /// Returns whether interest in `origin` may go to `session` although it is not the next hop.
    pub fn is_loop_free(&self, origin: OriginId, session: SessionId) -> bool {
        let indexes = self.origins.find(origin).zip(self.neighbours.find(session));
        indexes.is_some_and(|(origin, index)| {
            self.get_loop_free_distance(origin, &self.neighbours[index]).is_some()
        })
    }

    /// Returns the origins for which [`Self::is_loop_free`] may have changed since the last call, or `None` for all.
    pub fn take_changed_origins(&mut self) -> Option<Vec<OriginId>> {
        self.changed_origins.replace(Vec::new())
    }

    /// Iterates over the sessions for which [`Self::is_loop_free`] holds, cheapest first.
    pub fn iter_loop_free_sessions(&self, origin: OriginId) -> impl Iterator<Item = SessionId> {
        let origin = self.origins.find(origin);
        let indexes = origin.into_iter().flat_map(|origin| self.neighbours.iter_related(origin));
        let mut paths = Vec::from_iter(indexes.filter_map(|index| {
            let neighbour = &self.neighbours[index];
            let distance = self.get_loop_free_distance(origin?, neighbour)?;
            Some((distance, self.compute_tie_hash(origin?, index), neighbour.session))
        }));
        paths.sort_unstable();
        paths.into_iter().map(|(.., session)| session)
    }

    /// Returns whether the neighbour of `session` has been usable for long enough to take interest from a working one.
    pub fn has_min_uptime(&self, now: Timestamp, session: SessionId) -> bool {
        self.neighbours.find(session).is_some_and(|index| now >= self.compute_min_uptime_end(index))
    }

    fn get_loop_free_distance(&self, origin: OriginIndex, neighbour: &Neighbour) -> Option<u64> {
        let path = get_working_path(neighbour, origin)?;
        self.origins[origin].is_strictly_feasible(path).then(|| neighbour.compute_distance(path))
    }
}
