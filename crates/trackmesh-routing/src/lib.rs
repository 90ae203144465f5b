//! Paths to origins, their claims, and the next hop for interest (R1 to R11 in `docs/routing.md`).
//!
//! A path enters in `input`, is stored in its `neighbour`, competes in `selection`, is queued by
//! `advertisement` and leaves through `output`. `upstream` moves interest after the selection.
//! `work` slices the changes that affect many origins. Claims are derived in `local_claims`, stored in `claims` and replicated by `replication`.
//! An edge asks for origins with its `filter`, which its neighbours serve in `matching`. `transit` promotes it.

mod advertisement;
mod claims;
mod filter;
mod hold_down;
mod hops;
mod id_conflict;
mod input;
mod local_claims;
mod lost_claims;
mod matching;
mod message;
mod metrics;
mod neighbour;
mod neighbour_table;
mod origin;
mod output;
mod penalties;
mod replication;
mod rows;
mod selection;
#[cfg(test)]
mod tests;
mod transit;
mod upstream;
mod work;

pub use self::local_claims::compute_exact_claim;
pub use self::neighbour::Peer;
pub use self::transit::MIN_EDGE_TRANSIT_COST;
pub use self::upstream::FORGET_DELAY;

use std::collections::BTreeSet;
use std::collections::VecDeque;

use trackmesh_engine::*;

use self::claims::ClaimIndex;
use self::filter::Filter;
use self::hold_down::HoldDowns;
use self::hops::{HopTable, HopTag};
use self::id_conflict::IdConflictDetector;
use self::local_claims::LocalClaims;
use self::lost_claims::LostClaims;
use self::matching::Matcher;
use self::metrics::Counters;
use self::neighbour::{Flag, Neighbour};
use self::neighbour_table::{NeighbourIndex, NeighbourTable};
use self::origin::{OriginIndex, OriginTable};
use self::replication::ClaimPacer;
use self::transit::Transit;
use self::upstream::UpstreamState;
use self::work::StaleOrigins;
use crate::status::OriginStatus;

/// Where interest in an origin goes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Upstream {
    /// This relay is the origin.
    Local,
    Session(SessionId),
    /// There is no session to put interest on, and the grace period has not ended (E7).
    Pending,
    /// The grace period has ended, or the origin is unknown.
    Unreachable,
}

/// A change that the owner of a [`Router`] acts on.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum RoutingEvent {
    /// The result of [`Router::get_upstream`] changed.
    UpstreamChanged { origin: OriginId },
    /// The result of [`Router::get_claims`] changed. Unless `retained_count` is 0, claims were only appended to that many.
    ClaimsChanged { origin: OriginId, retained_count: usize },
    /// An unreachable origin was removed, together with its claims.
    OriginForgotten { origin: OriginId },
    /// `session` asks for `seqno` in order to use this relay as a secondary upstream. See [`Router::grant_seqno`].
    SeqnoRequested { origin: OriginId, session: SessionId, seqno: u32 },
    /// The result of [`Router::is_prefix_usable`] or [`Router::is_prefix_resolved`] has become true for some prefixes.
    FilterAnswered,
    /// The owner is to call [`Router::sweep_filter`].
    FilterSweepDue,
    /// The edge on `session` has added `prefix` to its filter. The marker follows.
    FilterExtended { session: SessionId, prefix: Prefix },
    /// The edge on `session` now gets `origin`, reachable or not.
    OriginMatched { session: SessionId, origin: OriginId },
    /// This edge has begun to carry transit.
    EdgePromoted,
    /// Two live relays have the same `id`. Routing is unaffected: it uses incarnations.
    RelayIdConflict { id: RelayId },
}

/// One relay's routing state.
///
/// After any change, call [`Self::run_step`] while the work budget lasts and then [`Self::reconcile_edges`], drain [`Self::poll_event`] and
/// [`Self::poll_writable`], and read [`Self::poll_timeout`]. A call that names a session that is not a neighbour does nothing.
pub struct Router {
    id: RelayId,
    tag: HopTag,
    timers: Timers,
    transit_cost: u32,
    is_transit_enabled: bool,
    started_at: Timestamp,
    is_edge: bool,
    filter: Filter,
    matcher: Matcher,
    transit: Transit,
    /// Whether [`Self::reconcile_edges`] has to visit the neighbours.
    has_edge_changes: bool,
    neighbours: NeighbourTable,
    origins: OriginTable,
    /// The remote origins that have a next hop.
    reachable_origins: BTreeSet<OriginId>,
    stale_origins: StaleOrigins,
    /// The time of the last [`Self::handle_timeout`]. After a pause, its owner has dated the outages by then (L2).
    timeout_time: Timestamp,
    hold_downs: HoldDowns,
    hop_table: HopTable,
    local_claims: LocalClaims,
    claim_index: ClaimIndex,
    claim_pacer: ClaimPacer,
    lost_claims: LostClaims,
    /// Origins with an unanswered `CLAIMS_REQUEST`.
    claims_request_count: usize,
    /// When any origin last lost or regained its next hop.
    last_outage_at: Option<Timestamp>,
    id_conflict_detector: IdConflictDetector,
    events: VecDeque<RoutingEvent>,
    /// The origins whose paths or feasibility may have changed since the last `take_changed_origins`. `None` stands for all.
    changed_origins: Option<Vec<OriginId>>,
    counters: Counters,
}

/// The capacity that a drained queue keeps. A queue grows to the table size after a failure.
const IDLE_QUEUE_CAPACITY: usize = 16;

impl Router {
    /// Creates the router of the relay process `origin`.
    pub fn new(now: Timestamp, config: &RelayConfig, origin: OriginId) -> Self {
        Self {
            id: config.id.clone(),
            tag: HopTag::new(&config.id, origin),
            timers: config.timers.clone(),
            transit_cost: config.transit_cost,
            is_transit_enabled: false,
            started_at: now,
            is_edge: config.transit_cost >= MIN_EDGE_TRANSIT_COST,
            filter: Filter::default(),
            matcher: Matcher::default(),
            transit: Transit::default(),
            has_edge_changes: config.transit_cost >= MIN_EDGE_TRANSIT_COST,
            neighbours: NeighbourTable::default(),
            origins: OriginTable::new(origin, config.id.clone()),
            reachable_origins: BTreeSet::new(),
            stale_origins: StaleOrigins::default(),
            changed_origins: None,
            timeout_time: Timestamp::ZERO,
            hold_downs: HoldDowns::default(),
            hop_table: HopTable::default(),
            local_claims: LocalClaims::new(),
            claim_index: ClaimIndex::default(),
            claim_pacer: ClaimPacer::default(),
            lost_claims: LostClaims::new(),
            claims_request_count: 0,
            last_outage_at: None,
            id_conflict_detector: IdConflictDetector::new(),
            events: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    /// Applies `transit_cost` and `timers`. Running timers keep their deadlines.
    pub fn update_config(&mut self, now: Timestamp, config: &RelayConfig) {
        self.timers = config.timers.clone();
        if self.transit_cost != config.transit_cost {
            self.transit_cost = config.transit_cost;
            self.invalidate_transit_paths();
            self.schedule_digests(now);
        }
    }

    /// Starts advertising paths to other origins (L3).
    pub fn enable_transit(&mut self, now: Timestamp) {
        if !self.is_transit_enabled {
            self.is_transit_enabled = true;
            self.invalidate_transit_paths();
            self.schedule_digests(now);
        }
    }

    /// Adds an established session with `peer`, and queues the initial table.
    pub fn add_neighbour(&mut self, now: Timestamp, session: SessionId, peer: Peer, link_cost: u32) {
        let neighbour = self.neighbours.insert(Neighbour::new(now, session, peer, link_cost));
        if self.neighbours[neighbour].is_edge {
            self.add_edge(neighbour);
        } else {
            // `output` skips those that have no path for it.
            for origin in self.origins.list_indexes() {
                self.neighbours[neighbour].push_queue(origin, Flag::PathDue);
            }
        }
        self.queue_filter(neighbour);
        self.schedule_digests(now);
        self.neighbours.queue_table_end(neighbour);
        self.check_neighbour_id(now, neighbour);
    }

    /// Discards the neighbour's paths. No upstream names `session` afterwards.
    pub fn remove_neighbour(&mut self, now: Timestamp, session: SessionId) {
        let Some(neighbour) = self.neighbours.find(session) else { return };
        self.neighbours.close(neighbour);
        self.changed_origins = None;
        self.remove_filter(neighbour);
        self.schedule_digests(now);
        self.invalidate_neighbour(neighbour);
        self.stale_origins.push_closed_neighbour(neighbour);
    }

    /// Excludes the neighbour's paths from selection, or includes them again (L1).
    pub fn set_neighbour_usable(&mut self, now: Timestamp, session: SessionId, is_usable: bool) {
        let Some(neighbour) = self.neighbours.find(session) else { return };
        if self.neighbours[neighbour].is_usable == is_usable {
            return;
        }
        self.neighbours[neighbour].is_usable = is_usable;
        self.changed_origins = None;
        if is_usable {
            self.neighbours[neighbour].usable_since = now;
            self.neighbours[neighbour].has_stalled = true;
            self.check_neighbour_id(now, neighbour);
        }
        self.invalidate_neighbour(neighbour);
        self.schedule_digests(now);
    }

    /// Records that the previous session with the neighbour of the new `session` has timed out (R7).
    pub fn mark_neighbour_stalled(&mut self, session: SessionId) {
        if let Some(neighbour) = self.neighbours.find(session) {
            self.neighbours[neighbour].has_stalled = true;
        }
    }

    /// Changes the cost of the link. A `link_cost` of 0 counts as 1 (R1).
    pub fn set_link_cost(&mut self, _now: Timestamp, session: SessionId, link_cost: u32) {
        let Some(neighbour) = self.neighbours.find(session) else { return };
        let previous_cost = std::mem::replace(&mut self.neighbours[neighbour].link_cost, link_cost);
        if previous_cost != link_cost {
            self.invalidate_neighbour(neighbour);
        }
    }

    /// Counts the neighbours whose initial table has arrived, with the claims that it refers to.
    pub fn count_synced_neighbours(&self) -> usize {
        self.neighbours.count_synced()
    }

    /// Adds one occurrence of `path` to the tracks that the local claims cover (R5). Returns whether they change.
    pub fn add_local_track(&mut self, now: Timestamp, path: &Path) -> bool {
        let change = self.local_claims.add_track(path, &self.origins[OriginIndex::LOCAL].claims);
        change.map(|change| self.change_local_claims(now, change)).is_some()
    }

    /// Removes one occurrence of `path`. Its claim expires later.
    pub fn remove_local_track(&mut self, now: Timestamp, path: &Path) {
        self.local_claims.remove_track(now, path);
    }

    /// Processes the expired timers, and leaves those of origins to [`Self::run_step`].
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.timeout_time = now;
        if let Some(change) = self.local_claims.handle_timeout(now) {
            self.change_local_claims(now, change);
        }
        self.neighbours.handle_timeout(now);
        self.handle_filter_timeout(now);
        self.handle_transit_timeout(now);
        if self.id_conflict_detector.deadline <= now {
            self.detect_id_conflicts(now);
        }
    }

    /// Returns the deadline for [`Self::handle_timeout`], or [`Timestamp::MAX`] if there is none.
    pub fn poll_timeout(&self) -> Timestamp {
        if self.has_stale_origins() || self.matcher.has_jobs() || self.has_edge_changes {
            return Timestamp::ZERO;
        }
        self.origins
            .get_next_deadline()
            .min(self.neighbours.get_batch_deadline())
            .min(self.local_claims.deadline)
            .min(self.hold_downs.get_deadline())
            .min(self.filter.get_deadline())
            .min(self.transit.get_deadline())
            .min(self.id_conflict_detector.deadline)
    }

    /// Returns the oldest unread event.
    pub fn poll_event(&mut self) -> Option<RoutingEvent> {
        let event = self.events.pop_front()?;
        if self.events.is_empty() {
            self.events.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        Some(event)
    }

    /// Returns where interest in `origin` goes, which lags behind the selected path (R7).
    pub fn get_upstream(&self, origin: OriginId) -> Upstream {
        match self.origins.find(origin).map(|origin| self.origins[origin].upstream) {
            Some(UpstreamState::Local) => Upstream::Local,
            Some(UpstreamState::Neighbour(neighbour)) if self.neighbours[neighbour].is_closed => {
                Upstream::Pending
            }
            Some(UpstreamState::Neighbour(neighbour)) => Upstream::Session(self.get_session(neighbour)),
            Some(UpstreamState::Pending) => Upstream::Pending,
            Some(UpstreamState::Unreachable) | None => Upstream::Unreachable,
        }
    }

    /// Returns whether the remote `origin` has no next hop, and is not yet unreachable (R7).
    pub fn is_in_grace_period(&self, origin: OriginId) -> bool {
        self.origins.find(origin).is_some_and(|index| self.origins[index].is_in_grace_period())
    }

    /// Returns 0 for an unknown origin.
    pub fn get_claims_version(&self, origin: OriginId) -> u64 {
        self.origins.find(origin).map_or(0, |origin| self.origins[origin].claims.get_version())
    }

    /// Returns the lowest reachable origin. Two relays that can reach each other converge on the same one (L5).
    pub fn get_partition(&self) -> Option<OriginId> {
        let local = &self.origins[OriginIndex::LOCAL];
        let local = (!local.claims.get_prefixes().is_empty()).then_some(local.id);
        self.reachable_origins.first().copied().into_iter().chain(local).min()
    }

    /// Returns whether `origin` has retracted its path because it has no claim left.
    pub fn has_dropped_claims(&self, origin: OriginId) -> bool {
        self.origins.find(origin).is_some_and(|index| {
            self.origins[index].dropped_version >= self.origins[index].claims.get_version()
        })
    }

    /// Returns whether this relay is an edge that no longer asks for the known `origin`. Its loss is then no failure.
    pub fn is_origin_released(&self, origin: OriginId) -> bool {
        self.origins.find(origin).is_some_and(|origin| self.is_outside_filter(origin))
    }

    /// Iterates over the other known origins with the relay id of `origin`.
    pub fn iter_other_incarnations(&self, origin: OriginId) -> impl Iterator<Item = OriginId> {
        let relay_id = self.origins.find(origin).and_then(|index| self.origins[index].relay_id.as_ref());
        let indexes = relay_id.into_iter().flat_map(|id| self.origins.iter_incarnations(id));
        indexes.map(|index| self.origins[index].id).filter(move |other| *other != origin)
    }

    /// Returns whether the neighbour on `session` is usable and has a path to `origin`.
    pub fn has_path_through(&self, origin: OriginId, session: SessionId) -> bool {
        let neighbour = self.neighbours.find(session).map(|index| &self.neighbours[index]);
        neighbour
            .zip(self.origins.find(origin))
            .is_some_and(|(neighbour, origin)| neighbour.is_usable && neighbour.get_path(origin).is_some())
    }

    /// Returns the claims of a known origin, in which one may contain another. The local origin is always known.
    pub fn get_claims(&self, origin: OriginId) -> Option<&[Prefix]> {
        Some(self.origins[self.origins.find(origin)?].claims.get_prefixes())
    }

    /// Returns the origins, reachable or not, with a claim that overlaps `prefix`, in ascending order.
    pub fn find_origins(&self, prefix: &Prefix) -> Vec<OriginId> {
        let indexes = self.claim_index.find_overlapping(prefix);
        let mut origins: Vec<_> = indexes.map(|origin| self.origins[origin].id).collect();
        origins.sort_unstable();
        origins.dedup();
        origins
    }

    /// Returns whether [`Self::find_origins`] has any origin but `origin`.
    pub fn has_other_origin(&self, prefix: &Prefix, origin: OriginId) -> bool {
        self.claim_index.find_overlapping(prefix).any(|index| self.origins[index].id != origin)
    }

    /// Returns a snapshot of a known origin.
    pub fn get_origin_status(&self, origin: OriginId) -> Option<OriginStatus> {
        let index = self.origins.find(origin)?;
        let (state, is_local) = (&self.origins[index], index == OriginIndex::LOCAL);
        let path = self.get_selected_path(index).map(|(_, path)| path);
        let claims: PrefixSet = state.claims.get_prefixes().iter().cloned().collect();
        Some(OriginStatus {
            origin: origin.to_string(),
            relay_id: state.relay_id.as_ref().map(RelayId::to_string).unwrap_or_default(),
            is_local,
            upstream_session: match state.upstream {
                UpstreamState::Neighbour(neighbour) => Some(self.get_session(neighbour).0),
                _ => None,
            },
            cost: (is_local || path.is_some()).then_some(state.distance),
            hop_count: path.map_or(0, |path| u64::from(self.hop_table.get(path.hops).link_count) + 1),
            claims: claims.iter().map(Prefix::to_string).collect(),
        })
    }

    fn get_session(&self, neighbour: NeighbourIndex) -> SessionId {
        self.neighbours[neighbour].session
    }
}
