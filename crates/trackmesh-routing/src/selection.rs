//! Path selection, the feasibility condition and seqno requests (R1, R3).

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::Router;
use super::metrics::Counter;
use super::neighbour::{Flag, ReceivedPath};
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::{Origin, OriginIndex};
use super::upstream::{MIN_NEIGHBOUR_UPTIME, UpstreamState};
use crate::Timestamp;

/// All relays divide an origin between the same few of their equal-cost neighbours. With more, each of
/// them pulls its own copy; with fewer, a popular origin overloads one (`journal/equal-cost-paths.md`).
const MAX_NEXT_HOPS_PER_ORIGIN: usize = 4;
/// An edge with more neighbours prefers them in one order for all origins, so that fewer links carry its records and each
/// write has more. The orders of different edges still spread the load (`journal/batching.md`).
const MAX_SPREAD_NEIGHBOURS: usize = 2 * MAX_NEXT_HOPS_PER_ORIGIN;
/// A path through a draining relay costs at least this much.
pub(super) const MIN_DRAINING_COST: u64 = u32::MAX as u64;

/// The equal-cost multipath (ECMP) set: the neighbours among which the next hop toward one origin is selected.
pub type EcmpSet = SmallVec<[NeighbourIndex; MAX_NEXT_HOPS_PER_ORIGIN]>;
/// Holds an [`EcmpSet`], the cheapest neighbour and a changed one without an allocation.
type Candidates = SmallVec<[Candidate; MAX_NEXT_HOPS_PER_ORIGIN + 2]>;

/// How one neighbour's path to one origin changed.
#[derive(Clone, Copy)]
pub struct PathChange {
    pub neighbour: NeighbourIndex,
    /// The path is gone, unusable or more expensive.
    pub is_worse: bool,
    pub has_new_hops: bool,
}

#[derive(Clone, Copy)]
struct Candidate {
    neighbour: NeighbourIndex,
    path: ReceivedPath,
    distance: u64,
    is_feasible: bool,
}

/// The candidates with the lowest distance, of the feasible ones and of the others.
#[derive(Default)]
struct BestCandidates {
    feasible: Candidates,
    infeasible: Candidates,
    /// The number of paths that have been compared.
    visit_count: usize,
}

impl FromIterator<Candidate> for BestCandidates {
    fn from_iter<I: IntoIterator<Item = Candidate>>(candidates: I) -> Self {
        let mut best = Self::default();
        candidates.into_iter().for_each(|candidate| {
            best.visit_count += 1;
            let ties = if candidate.is_feasible { &mut best.feasible } else { &mut best.infeasible };
            match ties.first().map(|tie| candidate.distance.cmp(&tie.distance)) {
                Some(Ordering::Greater) => return,
                Some(Ordering::Less) => ties.clear(),
                _ => {}
            }
            ties.push(candidate);
        });
        best
    }
}

impl Origin {
    /// Returns the lowest seqno at which a path with the advertised `cost` is feasible (R3).
    pub(super) fn compute_feasible_seqno(&self, cost: u64) -> u32 {
        self.seqno.saturating_add((cost >= self.feasible_cost).into())
    }
}

impl Router {
    /// Selects the path to a remote origin, and updates everything that depends on it.
    pub(super) fn select_path(&mut self, now: Timestamp, origin: OriginIndex, change: Option<PathChange>) {
        if let Some(origins) = &mut self.changed_origins {
            origins.push(self.origins[origin].id);
        }
        // A hold ignores the cheaper paths, and a stale origin has other changes, so `change` does not suffice to rank them.
        let candidates =
            match self.origins[origin].held_until.is_some() || self.stale_origins.contains(origin) {
                true => self.list_all_candidates(origin),
                false => self.list_candidates(origin, change),
            };
        self.neighbours.visit_count += candidates.visit_count;
        let BestCandidates { feasible, mut infeasible, .. } = candidates;
        let mut ecmp_set = self.build_ecmp_set(origin, feasible);
        let hold = self.break_tie(origin, &ecmp_set).and_then(|best| self.find_hold(now, origin, best));
        self.origins[origin].held_until = hold.map(|(_, deadline)| deadline);
        if let Some((current, _)) = hold {
            (ecmp_set, infeasible) = (Candidates::from_iter([current]), Candidates::new());
        }
        let selected = self.break_tie(origin, &ecmp_set);
        let best_infeasible = self.break_tie(origin, &self.build_ecmp_set(origin, infeasible));
        // At equal distances, the first is the minimum.
        let cheapest = selected.into_iter().chain(best_infeasible).min_by_key(|candidate| candidate.distance);

        let transit_cost = self.get_transit_cost(origin);
        let state = &mut self.origins[origin];
        state.ecmp_set = ecmp_set.iter().map(|candidate| candidate.neighbour).collect();
        let (previous_next_hop, previous_seqno) = (state.next_hop, state.seqno);
        let previous_distance = state.next_hop.map(|_| state.distance);
        state.next_hop = selected.map(|candidate| candidate.neighbour);
        match (previous_next_hop, state.next_hop) {
            (None, Some(_)) => _ = self.reachable_origins.insert(state.id),
            (Some(_), None) => _ = self.reachable_origins.remove(&state.id),
            _ => {}
        }
        if state.next_hop.is_some() != previous_next_hop.is_some() && state.feasible_cost != u64::MAX {
            self.last_outage_at = Some(now);
        }
        if let Some(Candidate { path, distance, .. }) = selected {
            if previous_next_hop.is_none() {
                state.reachable_since = now;
            }
            if state.upstream == UpstreamState::Unreachable {
                state.discovered_at = now;
            }
            let (cost, previous_cost) = (distance + transit_cost, state.feasible_cost);
            // A newer seqno makes backups that have the older one infeasible, so it is adopted on demand.
            // A relay's first path must be feasible for neighbours that already have the origin's seqno.
            let needs_seqno = state.inbound_request_seqno > state.seqno
                || cost > state.feasible_cost
                || previous_cost == u64::MAX;
            if path.seqno > state.seqno && needs_seqno {
                (state.seqno, state.feasible_cost) = (path.seqno, cost);
            }
            state.feasible_cost = state.feasible_cost.min(cost);
            state.distance = distance;
            if previous_cost != u64::MAX
                && (state.seqno, state.feasible_cost) != (previous_seqno, previous_cost)
            {
                state.feasibility_changed_at = Some(now);
            }
        }
        let has_new_hops =
            change.is_some_and(|change| change.has_new_hops && Some(change.neighbour) == state.next_hop);
        let has_new_seqno = previous_seqno != state.seqno;
        let distance = selected.map(|candidate| candidate.distance);
        let has_changed =
            has_new_hops || (previous_next_hop, previous_distance) != (state.next_hop, distance);
        self.count_selection(now, origin, previous_next_hop);
        let is_failover = change.is_none_or(|change| change.is_worse)
            && previous_distance.is_some()
            && distance >= previous_distance;
        if has_changed && is_failover && self.has_hold_down(origin) {
            self.delay_advertisement(now, origin, previous_distance != distance);
        } else if has_changed {
            let is_no_worse = distance.is_some() && distance <= previous_distance;
            let urgency = if is_no_worse { Urgency::Batched { now } } else { Urgency::Immediate };
            self.advertise_path(origin, urgency, previous_distance != distance);
        }
        if has_new_seqno {
            self.advertise_seqno(origin);
        }
        self.update_seqno_request(origin, cheapest);
        self.update_upstream(now, origin);
    }

    /// Starts raising this relay's seqno for `origin` to `seqno`.
    pub(super) fn require_seqno(&mut self, now: Timestamp, origin: OriginIndex, seqno: u32) {
        let state = &mut self.origins[origin];
        state.inbound_request_seqno = state.inbound_request_seqno.max(seqno);
        if origin != OriginIndex::LOCAL {
            self.select_path(now, origin, None);
        } else if seqno > state.seqno {
            state.seqno += 1;
            self.counters.increment(Counter::SeqnoIncrements);
        }
    }

    /// Answers a neighbour's `SEQNO_REQUEST`, or forwards it toward the origin.
    pub(super) fn handle_seqno_request(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        seqno: u32,
    ) {
        self.require_seqno(now, origin, seqno);
        if self.origins[origin].seqno >= seqno {
            self.neighbours.queue_output(neighbour, origin, Flag::PathDue, Urgency::Immediate);
        } else {
            self.neighbours[neighbour].replace_flag(origin, Flag::AwaitsSeqno, true);
        }
    }

    /// Returns the next hop toward `origin`, and the path that it advertised.
    pub(super) fn get_selected_path(&self, origin: OriginIndex) -> Option<(NeighbourIndex, ReceivedPath)> {
        let next_hop = self.origins[origin].next_hop?;
        Some((next_hop, self.neighbours[next_hop].get_path(origin).expect("the next hop has a path")))
    }

    /// Returns a hash of (origin, this relay, neighbour), which spreads equal-cost choices (R1).
    pub(super) fn compute_tie_hash(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> u64 {
        hash_words([self.origins[origin].id.0, self.tag.0, self.neighbours[neighbour].tag.0])
    }

    /// Returns the current path and the time until which it is kept, if `best` is through a new neighbour and
    /// so much cheaper that its selection would move the interest at once (R7).
    fn find_hold(
        &self,
        now: Timestamp,
        origin: OriginIndex,
        best: Candidate,
    ) -> Option<(Candidate, Timestamp)> {
        let state = &self.origins[origin];
        let current = self.get_candidate(origin, state.next_hop?)?;
        let deadline = self.compute_return_time(origin, best.neighbour)
            + self.compute_batch_delay(origin, best.neighbour);
        let is_stable = current.distance <= state.distance
            && current.path.cost < MIN_DRAINING_COST
            && (self.neighbours[best.neighbour].has_stalled
                || self
                    .compute_min_uptime_end(current.neighbour)
                    .max(state.discovered_at + MIN_NEIGHBOUR_UPTIME)
                    <= now);
        (is_stable && best.distance <= current.path.cost && now < deadline).then_some((current, deadline))
    }

    fn list_all_candidates(&self, origin: OriginIndex) -> BestCandidates {
        self.neighbours.iter_related(origin).filter_map(|index| self.get_candidate(origin, index)).collect()
    }

    /// Returns the paths that can be the best feasible one, or the cheapest, after `change`.
    fn list_candidates(&self, origin: OriginIndex, change: Option<PathChange>) -> BestCandidates {
        let state = &self.origins[origin];
        let get_candidate = |neighbour| self.get_candidate(origin, neighbour);
        let changed = change.map(|change| change.neighbour);
        // Every other path ranks below these two, so it matters only if one of them became worse.
        if change.is_some_and(|change| change.is_worse) && [state.next_hop, state.cheapest].contains(&changed)
        {
            return self.list_all_candidates(origin);
        }
        let others = [state.cheapest, changed.filter(|_| changed != state.cheapest)];
        let others = others.into_iter().flatten().filter(|neighbour| !state.ecmp_set.contains(neighbour));
        state.ecmp_set.iter().copied().chain(others).filter_map(get_candidate).collect()
    }

    /// Of too many equal `candidates`, every relay keeps the same.
    fn build_ecmp_set(&self, origin: OriginIndex, mut candidates: Candidates) -> Candidates {
        if candidates.len() > MAX_NEXT_HOPS_PER_ORIGIN {
            let id = self.origins[origin].id;
            candidates.sort_unstable_by_key(|tie| hash_words([id.0, self.neighbours[tie.neighbour].tag.0]));
            candidates.truncate(MAX_NEXT_HOPS_PER_ORIGIN);
        }
        candidates
    }

    fn break_tie(&self, origin: OriginIndex, ties: &[Candidate]) -> Option<Candidate> {
        let has_many_hubs = self.is_edge && self.neighbours.len() > MAX_SPREAD_NEIGHBOURS;
        let compute_hash = |neighbour| match has_many_hubs {
            true => hash_words([self.tag.0, self.neighbours[neighbour].tag.0]),
            false => self.compute_tie_hash(origin, neighbour),
        };
        ties.iter().copied().min_by_key(|tie| (compute_hash(tie.neighbour), tie.neighbour))
    }

    /// Returns whether the path through `neighbour` costs as much as the selected one.
    pub(super) fn is_equal_cost(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> bool {
        self.get_candidate(origin, neighbour)
            .is_some_and(|path| path.distance == self.origins[origin].distance)
    }

    fn get_candidate(&self, origin: OriginIndex, index: NeighbourIndex) -> Option<Candidate> {
        let (state, neighbour) = (&self.origins[origin], &self.neighbours[index]);
        let path = neighbour.get_path(origin).filter(|_| neighbour.is_usable)?;
        // Only a change of next hop can close a loop, so the current one is feasible at any cost.
        let is_feasible = state.next_hop == Some(index) || state.is_strictly_feasible(path);
        Some(Candidate { neighbour: index, path, distance: neighbour.compute_distance(path), is_feasible })
    }

    /// Asks the cheapest neighbour for the seqno that makes its path feasible and satisfies requests.
    fn update_seqno_request(&mut self, origin: OriginIndex, cheapest: Option<Candidate>) {
        let state = &mut self.origins[origin];
        let target = cheapest.map(|candidate| candidate.neighbour);
        if state.cheapest != target {
            (state.cheapest, state.outbound_request_seqno) = (target, 0);
        }
        let Some(Candidate { neighbour, path, is_feasible, .. }) = cheapest else { return };
        let feasible_seqno = if is_feasible { 0 } else { state.compute_feasible_seqno(path.cost) };
        let seqno = feasible_seqno.max(state.inbound_request_seqno);
        if seqno > path.seqno.max(state.outbound_request_seqno) {
            state.outbound_request_seqno = seqno;
            self.neighbours.queue_output(neighbour, origin, Flag::SeqnoRequestDue, Urgency::Immediate);
        }
    }
}

pub(super) fn hash_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
    words.into_iter().fold(0, |hash, word| fastrand::Rng::with_seed(hash ^ word).u64(..))
}
