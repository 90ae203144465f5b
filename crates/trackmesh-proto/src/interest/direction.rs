//! The state of one session direction that both ends keep equal (P3), and the cut (E2, E3).

use super::{Cut, CutStep, InterestSet, RouteKey, RouteState, Routes};
use crate::context::Context;
use crate::status::DirectionStatus;
use crate::{EditError, EditId, OriginFilter, Prefix};

#[derive(Debug, Default)]
pub(crate) struct DirectionState {
    interest: InterestSet,
    synced: InterestSet,
    active_route_count: usize,
    parked_route_count: usize,
    route_digest: u64,
    route_change_count: u64,
    /// The latest applied edit.
    pub last_edit_id: EditId,
    pub totals: Totals,
}

/// Counts for [`DirectionStatus`].
#[derive(Debug, Default)]
pub(crate) struct Totals {
    pub crossing_edit_count: u64,
    pub frame_count: u64,
    pub payload_bytes: u64,
    pub header_bytes: u64,
    pub duplicate_bytes: u64,
}

impl DirectionState {
    /// Returns the interest set in force.
    pub fn get_interest(&self) -> &InterestSet {
        &self.interest
    }

    /// Returns the part of the interest set whose initial listing is complete (E5).
    pub fn get_synced(&self) -> &InterestSet {
        &self.synced
    }

    pub fn count_active_routes(&self) -> usize {
        self.active_route_count
    }

    /// Counts active and parked routes.
    pub fn count_routes(&self) -> usize {
        self.active_route_count + self.parked_route_count
    }

    pub fn count_route_changes(&self) -> u64 {
        self.route_change_count
    }

    pub fn mark_synced(&mut self, context: &mut Context, origin: OriginFilter, prefix: Prefix) {
        if let Some(old_set) = self.synced.update(origin, |synced| synced.insert_or_rebuild(prefix)) {
            context.free_in_slices(old_set.into_members());
        }
    }

    /// Takes one step of `cut`. The responder applies a cut where it writes the marker, and the requester
    /// where it reads the marker.
    pub fn advance_cut(&mut self, cut: &mut Cut) -> Result<Option<CutStep>, EditError> {
        cut.advance(&mut self.interest, &mut self.synced)
    }

    /// Removes a prefix from the interest set of a closed session.
    pub fn pop_prefix(&mut self) -> Option<(OriginFilter, Prefix)> {
        let (origin, prefixes) = self.interest.iter().next()?;
        let prefix = prefixes.iter().next()?.clone();
        self.interest.update(origin, |prefixes| prefixes.remove(&prefix));
        Some((origin, prefix))
    }

    pub fn into_prefixes(self) -> impl Iterator<Item = Prefix> {
        self.interest.into_prefixes().chain(self.synced.into_prefixes())
    }

    /// Sets or removes a route, and keeps the counts and the digest current.
    pub fn set_route(&mut self, routes: &mut Routes, key: RouteKey, state: Option<RouteState>) {
        let previous = routes.replace(key.origin, state);
        self.parked_route_count += usize::from(state == Some(RouteState::Parked));
        self.parked_route_count -= usize::from(previous == Some(RouteState::Parked));
        let [was_active, is_active] = [previous, state].map(|state| state.is_some_and(RouteState::is_active));
        if is_active != was_active {
            self.active_route_count += usize::from(is_active);
            self.active_route_count -= usize::from(was_active);
            self.route_digest ^= key.compute_hash();
            self.route_change_count += 1;
        }
    }

    /// Returns the status without its `interest`, which may be large.
    pub fn to_status(&self, control_bytes: u64) -> DirectionStatus {
        let Totals { crossing_edit_count, frame_count, payload_bytes, header_bytes, duplicate_bytes } =
            self.totals;
        DirectionStatus {
            interest: Vec::new(),
            route_count: self.active_route_count as u64,
            route_digest: format!("{:016x}", self.route_digest),
            frame_count,
            payload_bytes,
            control_bytes,
            header_bytes,
            duplicate_bytes,
            edit_count: self.last_edit_id.0,
            crossing_edit_count,
            route_change_count: self.route_change_count,
        }
    }
}
