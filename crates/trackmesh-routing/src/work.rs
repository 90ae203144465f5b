//! Work that grows with the table, and is therefore done one origin at a time within the work budget.

use std::collections::VecDeque;

use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use super::upstream::UpstreamState;
use super::{IDLE_QUEUE_CAPACITY, Router};
use crate::budget::{Work, WorkBudget};
use crate::{OriginId, Timestamp};

/// The tables of a relay with more origins exceed the CPU cache.
const MAX_SMALL_TABLE_ORIGINS: usize = 2_500;

/// What a stale origin needs. Each includes the previous one.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Update {
    /// A neighbour's usability or cost has changed.
    Selection,
    /// This relay's transit has changed.
    Advertisement,
}

/// The origins whose state does not yet reflect a change that affects many. Several changes share one update.
#[derive(Default)]
pub struct StaleOrigins {
    queue: VecDeque<OriginIndex>,
    /// Indexed by origin.
    updates: Vec<Option<Update>>,
    pop_count: usize,
    /// Each with the `pop_count` from which no origin refers to it.
    closed_neighbours: VecDeque<(usize, NeighbourIndex)>,
}

impl StaleOrigins {
    pub fn contains(&self, origin: OriginIndex) -> bool {
        self.updates.get(origin.to_key()).is_some_and(Option::is_some)
    }

    pub fn insert(&mut self, origin: OriginIndex, update: Update) {
        self.updates.resize(self.updates.len().max(origin.to_key() + 1), None);
        let entry = &mut self.updates[origin.to_key()];
        self.queue.extend(entry.is_none().then_some(origin));
        *entry = Some(update).max(*entry);
    }

    /// Schedules the removal of `neighbour`, after the origins that are now stale.
    pub fn push_closed_neighbour(&mut self, neighbour: NeighbourIndex) {
        self.closed_neighbours.push_back((self.pop_count + self.queue.len(), neighbour));
    }
}

impl Router {
    pub(super) fn has_large_table(&self) -> bool {
        self.origins.len() > MAX_SMALL_TABLE_ORIGINS
    }

    /// Charges one step, and the paths that it has compared.
    pub(super) fn charge_step(&mut self, budget: &mut WorkBudget) {
        if self.has_large_table() {
            budget.limit_for_large_table();
        }
        budget.spend(Work::Change, 1);
        budget.spend(Work::Read, std::mem::take(&mut self.neighbours.visit_count));
    }

    /// Returns whether some origin may still have to follow a change of a neighbour, or of this relay's transit.
    pub fn has_stale_origins(&self) -> bool {
        !(self.stale_origins.queue.is_empty() && self.stale_origins.closed_neighbours.is_empty())
    }

    /// Runs one step of a filter's answer, updates one stale origin, or handles one expired timer of an origin.
    /// Returns false if there is no such work. `has_demand` tells whether this relay requests records of an origin.
    pub fn run_step(
        &mut self,
        now: Timestamp,
        budget: &mut WorkBudget,
        has_demand: impl Fn(OriginId) -> bool,
    ) -> bool {
        // A viewer waits for each answer.
        if self.run_matcher_step(budget) {
            budget.spend(Work::Visit, 1);
            return true;
        }
        let stale = &mut self.stale_origins;
        if let Some((_, neighbour)) = stale.closed_neighbours.pop_front_if(|entry| entry.0 <= stale.pop_count)
        {
            self.neighbours.remove(neighbour);
            self.update_synced_neighbours();
            budget.spend(Work::Read, self.neighbours.len());
        } else if let Some(origin) = stale.queue.pop_front() {
            stale.pop_count += 1;
            self.update_stale_origin(now, origin);
            budget.spend(Work::Read, self.neighbours.count_related(origin));
            if self.stale_origins.queue.is_empty() {
                self.stale_origins.queue.shrink_to(IDLE_QUEUE_CAPACITY);
                self.update_synced_neighbours();
            }
        } else if let Some((origin, timer)) = self.origins.pop_expired_timer(self.timeout_time) {
            self.handle_origin_timer(now, origin, timer, has_demand);
        } else if !self.finish_hold_down(self.timeout_time) {
            return false;
        }
        self.charge_step(budget);
        true
    }

    /// Marks each origin whose selection, upstream or claims may depend on the neighbour.
    pub(super) fn invalidate_neighbour(&mut self, index: NeighbourIndex) {
        let neighbour = &self.neighbours[index];
        for origin in neighbour.rows.list_origins() {
            let is_referenced = neighbour.get_path(origin).is_some()
                || self.origins.get(origin).is_some_and(|state| {
                    state.upstream == UpstreamState::Neighbour(index)
                        || state.claims_source == Some(index)
                        || neighbour.get_claims_version(origin) > state.claims.get_version()
                });
            if is_referenced {
                self.stale_origins.insert(origin, Update::Selection);
            }
        }
    }

    /// Marks every remote origin, after a change of this relay's transit.
    pub(super) fn invalidate_transit_paths(&mut self) {
        for origin in self.origins.list_indexes().into_iter().filter(|origin| *origin != OriginIndex::LOCAL) {
            self.stale_origins.insert(origin, Update::Advertisement);
        }
    }

    fn update_stale_origin(&mut self, now: Timestamp, origin: OriginIndex) {
        self.select_path(now, origin, None);
        if self.stale_origins.updates[origin.to_key()].take() == Some(Update::Advertisement) {
            self.advertise_path(origin, Urgency::Immediate, true);
        }
        if let UpstreamState::Neighbour(neighbour) = self.origins[origin].upstream
            && self.neighbours[neighbour].is_closed
        {
            self.set_upstream(now, origin, UpstreamState::Pending);
        }
        self.reselect_claims_source(origin);
        for path in self.neighbours.take_closed_paths(origin) {
            self.hop_table.release(path.hops);
        }
    }
}
