//! Other next hops for an origin whose paths are full (R9).

use super::Router;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::selection::PathChange;
use crate::OriginId;
use crate::SessionId;
use crate::Timestamp;

/// Exceeds any useful difference of costs, and is far below the cost of a draining relay.
const PENALTY: u64 = 1 << 16;

impl Router {
    pub(super) fn get_penalty(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> u64 {
        if self.penalties.contains(&(self.origins[origin].id, self.get_session(neighbour))) {
            PENALTY
        } else {
            0
        }
    }

    /// Raises, or restores, the distance of the path to `origin` through `session`.
    pub fn set_penalty(&mut self, now: Timestamp, origin: OriginId, session: SessionId, is_penalised: bool) {
        let has_changed = if is_penalised {
            self.penalties.insert((origin, session))
        } else {
            self.penalties.remove(&(origin, session))
        };
        if let Some((origin, neighbour)) =
            self.origins.find(origin).zip(self.neighbours.find(session)).filter(|_| has_changed)
        {
            self.select_path(
                now,
                origin,
                Some(PathChange { neighbour, is_worse: is_penalised, has_new_hops: false }),
            );
        }
    }

    /// Returns the distance to `origin` through `session`, if that path is feasible whether or not it is selected (R3).
    pub fn get_loop_free_distance(&self, origin: OriginId, session: SessionId) -> Option<u64> {
        let (origin, neighbour) =
            (self.origins.find(origin)?, &self.neighbours[self.neighbours.find(session)?]);
        let path = neighbour.get_path(origin).filter(|_| neighbour.is_usable)?;
        // A draining relay's cost is above this.
        let is_draining = path.cost >= u32::MAX.into();
        (path.seqno >= self.origins[origin].compute_feasible_seqno(path.cost) && !is_draining)
            .then(|| neighbour.compute_distance(path))
    }
}
