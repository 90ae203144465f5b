//! The state of one session direction that both ends keep equal (P3), and the cut (E2, E3).

use super::{Cut, CutStep, InterestSet, RouteKey, Routes};
use crate::context::Context;
use crate::status::DirectionStatus;
use crate::wire::RouteState;
use crate::{EditError, EditId, Prefix, Scope};

#[derive(Debug, Default)]
pub struct DirectionState {
    interest: InterestSet,
    synced: InterestSet,
    /// For the classes with records, and for routes-only interest.
    summaries: [Summary; 2],
    parked_route_count: usize,
    /// The latest applied edit.
    pub last_edit_id: EditId,
    pub totals: Totals,
}

/// The active routes and the edits of some classes.
#[derive(Debug, Default)]
struct Summary {
    route_count: usize,
    route_digest: u64,
    route_change_count: u64,
    edit_count: u64,
}

impl Summary {
    fn to_status(&self) -> DirectionStatus {
        DirectionStatus {
            route_count: self.route_count as u64,
            route_digest: format!("{:016x}", self.route_digest),
            route_change_count: self.route_change_count,
            edit_count: self.edit_count,
            ..DirectionStatus::default()
        }
    }
}

/// Counts for [`DirectionStatus`].
#[derive(Debug, Default)]
pub struct Totals {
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

    /// Records that the edit `edit_id` of `scope` has its marker.
    pub fn count_edit(&mut self, scope: Scope, edit_id: EditId) {
        self.summaries[usize::from(!scope.has_records())].edit_count += edit_id - self.last_edit_id;
        self.last_edit_id = edit_id;
    }

    /// Counts those of the classes with records.
    pub fn count_active_routes(&self) -> usize {
        self.summaries[0].route_count
    }

    /// Counts active and parked routes.
    pub fn count_routes(&self) -> usize {
        self.summaries[0].route_count + self.summaries[1].route_count + self.parked_route_count
    }

    pub fn has_parked_routes(&self) -> bool {
        self.parked_route_count > 0
    }

    pub fn count_route_changes(&self) -> u64 {
        self.summaries[0].route_change_count + self.summaries[1].route_change_count
    }

    pub fn mark_synced(&mut self, context: &mut Context, scope: Scope, prefix: Prefix) {
        if let Some(old_set) = self.synced.update(scope, |synced| synced.insert_or_rebuild(prefix)) {
            context.free_in_slices(old_set.into_members());
        }
    }

    /// Takes one step of `cut`. The responder applies a cut where it writes the marker, and the requester
    /// where it reads the marker.
    pub fn advance_cut(&mut self, cut: &mut Cut) -> Result<Option<CutStep>, EditError> {
        cut.advance(&mut self.interest, &mut self.synced)
    }

    /// Removes a prefix from the interest set of a closed session.
    pub fn pop_prefix(&mut self) -> Option<(Scope, Prefix)> {
        let (scope, prefixes) = self.interest.iter().next()?;
        let prefix = prefixes.iter().next()?.clone();
        self.interest.update(scope, |prefixes| prefixes.remove(&prefix));
        Some((scope, prefix))
    }

    pub fn into_prefixes(self) -> impl Iterator<Item = Prefix> {
        self.interest.into_prefixes().chain(self.synced.into_prefixes())
    }

    /// Sets or removes a route, and keeps the counts and the digest current.
    pub fn set_route(&mut self, routes: &mut Routes, key: RouteKey, state: Option<RouteState>) {
        let previous = routes.replace(key.scope, state);
        self.parked_route_count += usize::from(state == Some(RouteState::Parked));
        self.parked_route_count -= usize::from(previous == Some(RouteState::Parked));
        let [was_active, is_active] = [previous, state].map(|state| state.is_some_and(RouteState::is_active));
        if is_active != was_active {
            let summary = &mut self.summaries[usize::from(!key.scope.has_records())];
            summary.route_count = summary.route_count + usize::from(is_active) - usize::from(was_active);
            summary.route_digest ^= key.compute_hash();
            summary.route_change_count += 1;
        }
    }

    /// Counts the routes and prefixes of routes-only interest.
    pub fn count_watch_entries(&self) -> usize {
        let sets = self.interest.iter().filter(|(scope, _)| !scope.has_records());
        self.summaries[1].route_count + sets.map(|(_, prefixes)| prefixes.len()).sum::<usize>()
    }

    /// Returns the status of the classes with records, without its `interest`, which may be large.
    pub fn to_status(&self, control_bytes: u64) -> DirectionStatus {
        let Totals { crossing_edit_count, frame_count, payload_bytes, header_bytes, duplicate_bytes } =
            self.totals;
        DirectionStatus {
            frame_count,
            payload_bytes,
            control_bytes,
            header_bytes,
            duplicate_bytes,
            crossing_edit_count,
            ..self.summaries[0].to_status()
        }
    }

    /// Like [`Self::to_status`], for routes-only interest.
    pub fn to_watch_status(&self) -> DirectionStatus {
        self.summaries[1].to_status()
    }
}
