//! Decides which neighbours are told of a path, and how soon (R4).

use super::Router;
use super::message::MAX_COST;
use super::neighbour::{Flag, Neighbour};
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use crate::{OriginId, Timestamp};

/// The path that this relay advertises for one origin.
#[derive(Clone, Copy)]
pub struct Advertisement {
    origin: OriginIndex,
    origin_id: OriginId,
    next_hop: Option<NeighbourIndex>,
    /// `None` if there is no path to advertise.
    cost: Option<u64>,
}

impl Advertisement {
    /// Returns the cost to advertise to `neighbour`, or `None` if it has no use for the path (R4).
    pub fn get_cost_for(self, index: NeighbourIndex, neighbour: &Neighbour) -> Option<u64> {
        self.cost.filter(|cost| {
            self.next_hop != Some(index)
                && neighbour.origin != self.origin_id
                && neighbour.accepts_origin(self.origin)
                && neighbour.get_path(self.origin).is_none_or(|path| path.cost >= *cost)
        })
    }

    /// Returns whether `neighbour` lacks a path that it should have, or the reverse.
    fn is_inconsistent_with(self, index: NeighbourIndex, neighbour: &Neighbour) -> bool {
        self.get_cost_for(index, neighbour).is_some() != neighbour.has_flag(self.origin, Flag::Advertised)
    }
}

impl Router {
    /// Queues the changed path for each neighbour that has the previous one, or can use the new one.
    /// Unless it `has_new_cost`, only its hops have changed, which an edge does not get (R2).
    pub(super) fn advertise_path(&mut self, origin: OriginIndex, urgency: Urgency, has_new_cost: bool) {
        let advertisement = self.get_advertisement(origin);
        self.neighbours.broadcast_output(origin, Flag::PathDue, urgency, |index, neighbour| {
            advertisement.is_inconsistent_with(index, neighbour)
                || (has_new_cost || !neighbour.is_edge) && neighbour.has_flag(origin, Flag::Advertised)
        });
    }

    /// Queues a change of seqno alone, for the neighbours that requested it (R4).
    pub(super) fn advertise_seqno(&mut self, origin: OriginIndex) {
        self.neighbours.broadcast_output(origin, Flag::PathDue, Urgency::Immediate, |_, neighbour| {
            neighbour.has_flag(origin, Flag::AwaitsSeqno)
        });
    }

    /// Queues changed claims. The first claim also starts advertising the path, and the last ends it.
    pub(super) fn advertise_claims(&mut self, origin: OriginIndex, urgency: Urgency) {
        self.neighbours.broadcast_output(origin, Flag::ClaimsDue, urgency, |_, neighbour| {
            neighbour.has_flag(origin, Flag::Advertised)
        });
        self.reconcile_advertisements(origin, urgency);
    }

    /// Queues the path or its retraction for each neighbour for which R4 now gives a different result.
    pub(super) fn reconcile_advertisements(&mut self, origin: OriginIndex, urgency: Urgency) {
        let advertisement = self.get_advertisement(origin);
        self.neighbours.broadcast_output(origin, Flag::PathDue, urgency, |index, neighbour| {
            advertisement.is_inconsistent_with(index, neighbour)
        });
    }

    /// Queues the path or its retraction, if R4 now gives a different result for `neighbour`.
    pub(super) fn reconcile_advertisement(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
    ) {
        let state = &self.neighbours[neighbour];
        if self.get_advertisement(origin).is_inconsistent_with(neighbour, state) {
            let is_retraction = state.has_flag(origin, Flag::Advertised);
            let urgency = if is_retraction { Urgency::Batched { now } } else { Urgency::Immediate };
            self.neighbours.queue_output(neighbour, origin, Flag::PathDue, urgency);
        }
    }

    pub(super) fn get_advertisement(&self, origin: OriginIndex) -> Advertisement {
        let state = &self.origins[origin];
        let cost = match state.next_hop {
            _ if state.claims.is_empty() => None,
            Some(_) if self.is_transit_enabled && !self.is_stub() => {
                // `feasible_cost` is higher only until a stale origin has followed a lower `transit_cost`.
                Some((state.distance + self.get_transit_cost(origin)).max(state.feasible_cost).min(MAX_COST))
            }
            _ => (origin == OriginIndex::LOCAL).then_some(0),
        };
        Advertisement { origin, origin_id: state.id, next_hop: state.next_hop, cost }
    }
}
