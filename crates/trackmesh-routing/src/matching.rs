//! Serves the filters of the neighbouring edges: which origins each of them gets (R10).

use std::collections::VecDeque;

use super::filter::{MAX_FILTER_PREFIXES, iter_overlapping};
use super::neighbour::Flag;
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use super::upstream::UpstreamState;
use super::{Router, RoutingEvent};
use crate::budget::{Work, WorkBudget};
use crate::collections::{HashMap, PrefixIndex};
use crate::{CloseCode, CloseReason, OriginId, Prefix, RelayId, SessionId};

/// A step of the answer to a change of a filter. One prefix can overlap every origin.
enum Job {
    AddPrefix(Prefix),
    /// Matches these origins.
    Match(Vec<OriginIndex>),
    /// Lists the origins of the edge, of which some may no longer match.
    Review,
    /// Stops matching those of these origins that are outside the filter.
    Unmatch(Vec<OriginIndex>),
    Marker(u64),
}

#[derive(Default)]
pub struct Matcher {
    /// The filters of all edges.
    index: PrefixIndex<NeighbourIndex>,
    /// The newest edge with each id. It gets the other origins with that id, in order to detect a conflict.
    edges_by_id: HashMap<RelayId, NeighbourIndex>,
    jobs: VecDeque<(NeighbourIndex, Job)>,
    /// The lowest reachable origin, which every edge gets, so that it names its partition alike (L5).
    partition: Option<OriginId>,
}

impl Matcher {
    pub fn count_prefixes(&self) -> usize {
        self.index.len()
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }
}

impl Router {
    /// Returns whether the neighbour on `session` gets only the origins in its filter.
    pub fn is_edge_session(&self, session: SessionId) -> bool {
        self.neighbours.find(session).is_some_and(|index| self.neighbours[index].is_edge)
    }

    /// Returns whether the neighbour on `session` gets the paths to the known `origin`.
    pub fn is_origin_matched(&self, session: SessionId, origin: OriginId) -> bool {
        let indexes = self.neighbours.find(session).zip(self.origins.find(origin));
        indexes.is_some_and(|(index, origin)| self.neighbours[index].accepts_origin(origin))
    }

    /// Returns whether the filter of the edge on `session` overlaps `prefix`.
    pub fn overlaps_filter(&self, session: SessionId, prefix: &Prefix) -> bool {
        let index = self.neighbours.find(session);
        index.is_some_and(|index| iter_overlapping(&self.neighbours[index].filter, prefix).next().is_some())
    }

    pub(super) fn handle_filter(
        &mut self,
        index: NeighbourIndex,
        prefix: Prefix,
        is_added: bool,
    ) -> Result<(), CloseReason> {
        let (neighbour, matcher) = (&mut self.neighbours[index], &mut self.matcher);
        if !neighbour.is_edge {
            return Err(CloseReason::violation("`FILTER` from a relay whose `HELLO` has no `is_edge`"));
        }
        if !is_added {
            neighbour.filter.remove(&prefix);
            matcher.index.remove(prefix, index);
            // One review serves consecutive removals.
            matcher.jobs.pop_back_if(|(other, job)| *other == index && matches!(job, Job::Review));
            matcher.jobs.push_back((index, Job::Review));
        } else if neighbour.filter.len() > MAX_FILTER_PREFIXES {
            let detail =
                format!("prefix {prefix} exceeds the limit of {} in a filter", MAX_FILTER_PREFIXES + 1);
            return Err(CloseReason::new(CloseCode::TooManyPrefixes, detail));
        } else if neighbour.filter.insert(prefix.clone(), ()).is_none() {
            matcher.index.insert(prefix.clone(), index);
            matcher.jobs.push_back((index, Job::AddPrefix(prefix)));
        }
        Ok(())
    }

    pub(super) fn handle_filter_end(&mut self, index: NeighbourIndex, version: u64) {
        self.matcher.jobs.push_back((index, Job::Marker(version)));
    }

    /// Matches the origins that the new edge `index` gets with an empty filter.
    pub(super) fn add_edge(&mut self, index: NeighbourIndex) {
        self.match_partition(index);
        let id = &self.neighbours[index].id;
        self.matcher.edges_by_id.insert(id.clone(), index);
        Vec::from_iter(self.origins.iter_incarnations(id))
            .into_iter()
            .for_each(|origin| self.match_origin(index, origin));
    }

    /// Discards the filter of a closed neighbour.
    pub(super) fn remove_filter(&mut self, index: NeighbourIndex) {
        if self.matcher.edges_by_id.get(&self.neighbours[index].id) == Some(&index) {
            self.matcher.edges_by_id.remove(&self.neighbours[index].id);
        }
        self.matcher.jobs.retain(|(other, _)| *other != index);
        for prefix in std::mem::take(&mut self.neighbours[index].filter).into_keys() {
            self.matcher.index.remove(prefix, index);
        }
    }

    /// Runs one step of the oldest answer. Returns false if there is none.
    pub(super) fn run_matcher_step(&mut self, budget: &mut WorkBudget) -> bool {
        let Some((index, mut job)) = self.matcher.jobs.pop_front() else { return false };
        match &mut job {
            Job::AddPrefix(prefix) => {
                let origins = Vec::from_iter(self.claim_index.find_overlapping(prefix));
                budget.spend(Work::Read, origins.len());
                self.events.push_back(RoutingEvent::FilterExtended {
                    session: self.get_session(index),
                    prefix: prefix.clone(),
                });
                job = Job::Match(origins);
            }
            Job::Review => job = Job::Unmatch(self.neighbours[index].rows.list_origins()),
            Job::Match(origins) => {
                let Some(origin) = origins.pop() else { return true };
                if self.origins.get(origin).is_some() {
                    self.match_origin(index, origin);
                }
            }
            Job::Unmatch(origins) => {
                let Some(origin) = origins.pop() else { return true };
                self.unmatch_origin(index, origin);
            }
            Job::Marker(version) => {
                self.neighbours[index].push_marker(*version);
                self.neighbours.mark_writable(index);
                return true;
            }
        }
        self.matcher.jobs.push_front((index, job));
        true
    }

    /// Stops matching `origin` for the edge `index`, unless that requests it.
    fn unmatch_origin(&mut self, index: NeighbourIndex, origin: OriginIndex) {
        if self.neighbours[index].has_flag(origin, Flag::Matched) && !self.is_origin_requested(index, origin)
        {
            self.neighbours[index].replace_flag(origin, Flag::Matched, false);
            self.neighbours.queue_output(index, origin, Flag::PathDue, Urgency::Immediate);
        }
    }

    fn is_origin_requested(&self, index: NeighbourIndex, origin: OriginIndex) -> bool {
        let (state, neighbour) = (&self.origins[origin], &self.neighbours[index]);
        self.matcher.partition == Some(state.id)
            || state.relay_id.as_ref() == Some(&neighbour.id)
            || state
                .claims
                .get_prefixes()
                .iter()
                .any(|claim| iter_overlapping(&neighbour.filter, claim).next().is_some())
    }

    /// Matches `origin` for each edge whose filter overlaps one of its last `claim_count` claims.
    pub(super) fn match_new_claims(&mut self, origin: OriginIndex, claim_count: usize) {
        let claims = self.origins[origin].claims.get_prefixes().iter().rev().take(claim_count);
        for index in Vec::from_iter(claims.flat_map(|claim| self.matcher.index.find_overlapping(claim))) {
            self.neighbours.visit_count += 1;
            self.match_origin(index, origin);
        }
    }

    /// Matches the new `origin` for the edge with its relay id, and for those that have an earlier process with that id.
    /// It shows them that this one has stopped (D12).
    pub(super) fn match_incarnation(&mut self, origin: OriginIndex) {
        let Some(id) = &self.origins[origin].relay_id else { return };
        let others = self.origins.iter_incarnations(id).filter(|other| *other != origin);
        let edges = others.flat_map(|other| {
            let neighbours = &self.neighbours;
            neighbours
                .iter_related(other)
                .filter(move |index| neighbours[*index].has_flag(other, Flag::Matched))
        });
        for index in Vec::from_iter(edges.chain(self.matcher.edges_by_id.get(id).copied())) {
            self.match_origin(index, origin);
        }
    }

    /// Matches the lowest reachable origin for the edge `index`.
    fn match_partition(&mut self, index: NeighbourIndex) {
        if let Some(origin) = self.matcher.partition.and_then(|id| self.origins.find(id)) {
            self.match_origin(index, origin);
        }
    }

    /// Follows a change of the lowest reachable origin.
    pub(super) fn update_matched_partition(&mut self) {
        let partition = self.get_partition();
        let previous = std::mem::replace(&mut self.matcher.partition, partition);
        if previous != partition && self.neighbours.has_edges() {
            // An edge must still learn of the loss of one that has become unreachable.
            let replaced = previous.filter(|_| partition.is_some() && partition < previous);
            let replaced = replaced.and_then(|id| self.origins.find(id));
            let edges =
                self.neighbours.iter().filter(|(_, neighbour)| neighbour.is_edge && !neighbour.is_closed);
            for index in Vec::from_iter(edges.map(|(index, _)| index)) {
                self.match_partition(index);
                replaced.inspect(|origin| self.unmatch_origin(index, *origin));
            }
        }
    }

    fn match_origin(&mut self, index: NeighbourIndex, origin: OriginIndex) {
        if self.origins[origin].id == self.neighbours[index].origin {
            return;
        }
        self.neighbours.insert_row(index, origin);
        // The edge keeps no history of an origin that has failed while it was outside the filter.
        let is_lost = self.origins[origin].upstream == UpstreamState::Unreachable;
        if !self.neighbours[index].replace_flag(origin, Flag::Matched, true) || is_lost {
            self.neighbours.queue_output(index, origin, Flag::PathDue, Urgency::Immediate);
            let (session, origin) = (self.get_session(index), self.origins[origin].id);
            self.events.push_back(RoutingEvent::OriginMatched { session, origin });
        }
    }

    /// Removes the row of an edge for `origin`, unless something refers to it.
    pub(super) fn remove_unused_row(&mut self, index: NeighbourIndex, origin: OriginIndex) {
        let (state, neighbour) = (&self.origins[origin], &self.neighbours[index]);
        if neighbour.is_edge
            && neighbour.rows.get_flags(origin) & !(Flag::AwaitsSeqno as u16) == 0
            && neighbour.get_path(origin).is_none()
            && state.upstream != UpstreamState::Neighbour(index)
            && state.claims_source != Some(index)
        {
            self.neighbours.remove_row(index, origin);
        }
    }
}
