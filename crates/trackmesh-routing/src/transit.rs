//! When an edge carries transit (R11).
//!
//! An edge whose neighbours all reach the same origins adds no path to any of them, so it is a stub: it advertises
//! only itself. Otherwise it offers transit to one neighbour, which accepts a few of its offers at a time.

use std::time::Duration;

use super::message::{Digest, Entry, Reachability};
use super::metrics::Counter;
use super::neighbour::Neighbour;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::selection::hash_words;
use super::{Router, RoutingEvent};
use crate::{OriginId, Prefix, Timestamp};

/// A relay that starts with this `transit_cost` is an edge. It exceeds the cost of any path that avoids edges.
pub const MIN_EDGE_TRANSIT_COST: u32 = 1_000;
/// A change of reachability is sent once there has been no other for this long, or after [`MAX_DIGEST_DELAY`].
const MIN_DIGEST_DELAY: Duration = Duration::from_millis(20);
const MAX_DIGEST_DELAY: Duration = Duration::from_millis(500);
const UPDATE_DELAY: Duration = Duration::from_millis(2);
/// How long an edge's neighbours must have disagreed, with no new digest, before it makes an offer.
const OFFER_DELAY: Duration = Duration::from_millis(50);
/// Further changes postpone an offer, or its acceptance, by at most this.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(1);
/// A relay that is short of CPU, or whose neighbours are, learns of origins late. An offer must then have lasted this long.
const SHORTAGE_OFFER_DELAY: Duration = Duration::from_secs(4);
/// Each promotion costs a whole table on each link of the edge, so a relay accepts only this many offers in each
/// [`ACCEPT_INTERVAL`]. Two edges survive the failure of one.
const MAX_ACCEPTED_OFFERS: usize = 2;
const ACCEPT_INTERVAL: Duration = Duration::from_millis(400);
/// The edges that a relay with a degraded path promotes, as further paths for R9. Neighbours select the same ones.
const MAX_DETOUR_EDGES: usize = 8;

/// A condition that counts once it has been stable for a while, or has lasted long enough anyway.
#[derive(Clone, Copy)]
struct Debounce {
    first_change_at: Timestamp,
    last_change_at: Timestamp,
}

impl Debounce {
    fn record_change(previous: Option<Self>, now: Timestamp) -> Self {
        Self {
            first_change_at: previous.map_or(now, |previous| previous.first_change_at),
            last_change_at: now,
        }
    }

    fn get_deadline(self, min_delay: Duration, max_delay: Duration) -> Timestamp {
        (self.last_change_at + min_delay).min(self.first_change_at + max_delay)
    }
}

/// What this relay's own table gives its neighbours.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
struct TableSummary {
    reachability: Reachability,
    has_degraded_paths: bool,
}

#[derive(Default)]
pub struct Transit {
    /// The XOR of the remote origins that have a next hop. Incarnations are random, so they need no hash.
    remote_hash: u64,
    /// The known origin that has last lost its next hop, although it has claims.
    pub last_lost_origin: Option<OriginId>,
    degraded_count: usize,
    current_summary: TableSummary,
    published_summary: TableSummary,
    summary_change: Option<Debounce>,
    summary_changed_at: Timestamp,
    /// The offers that have been accepted before `accept_interval_end`.
    accepted_count: usize,
    accept_interval_end: Timestamp,
    is_short_of_cpu: bool,

    /// The other fields are those of an edge.
    promoted_at: Option<Timestamp>,
    pub demoted_at: Option<Timestamp>,
    /// A hash of the neighbours' digests while they disagree, and when it has changed.
    mismatch: Option<(u64, Debounce)>,
    isolation: Option<Isolation>,
    /// The last partition outside an isolation.
    partition: Option<OriginId>,
    deadline: Option<Timestamp>,
}

impl Transit {
    pub fn get_deadline(&self) -> Timestamp {
        self.deadline.unwrap_or(Timestamp::MAX)
    }

    fn schedule_check(&mut self, deadline: Timestamp) {
        self.deadline = Some(self.get_deadline().min(deadline));
    }
}

/// A time in which an edge had no usable neighbour with the whole table.
#[derive(Clone, Copy, Debug)]
pub struct Isolation {
    pub started_at: Timestamp,
    ended_at: Option<Timestamp>,
    /// The edge's partition before it (L5).
    pub partition: Option<OriginId>,
}

/// The state of R11 for one neighbour.
#[derive(Default)]
pub struct NeighbourTransit {
    pub received_digest: Option<Digest>,
    /// When its process started, or the zero of this relay's clock.
    started_at: Timestamp,
    pub due_digest: Option<Digest>,
    last_digest: Option<Digest>,
    offered_at: Option<Timestamp>,
    is_offer_accepted: bool,
    /// The origins, other than its own, whose next hop it is.
    selected_count: usize,
}

impl Neighbour {
    /// Returns whether it advertises every origin that it reaches, or will once it has started.
    fn has_whole_table(&self) -> bool {
        !self.is_edge || self.transit.received_digest.is_some_and(|digest| !digest.is_stub)
    }
}

impl Router {
    /// Returns whether this relay advertises only its own origin, because it is an edge that nobody needs.
    pub fn is_stub(&self) -> bool {
        self.is_edge && self.transit.promoted_at.is_none()
    }

    /// Postpones promotions while this relay or its neighbours are short of CPU, because each adds a table to their work.
    pub fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
        if std::mem::replace(&mut self.transit.is_short_of_cpu, is_short_of_cpu) && !is_short_of_cpu {
            self.transit.schedule_check(now);
        }
    }

    /// Returns the isolation of this edge that lasts, or has ended within one retention.
    pub fn find_recent_isolation(&self, now: Timestamp) -> Option<Isolation> {
        self.transit
            .isolation
            .filter(|isolation| isolation.ended_at.is_none_or(|time| now <= time + self.timers.retention))
    }

    /// Returns the start of the oldest usable neighbour that has the whole table.
    pub fn find_oldest_table_time(&self) -> Option<Timestamp> {
        let indexes = self.neighbours.list_usable(Neighbour::has_whole_table);
        indexes.into_iter().map(|index| self.neighbours[index].transit.started_at).min()
    }

    /// Updates filters, digests and promotions after other changes. It may cause events.
    pub fn reconcile_edges(&mut self, now: Timestamp) {
        self.update_matched_partition();
        if !(self.is_edge || self.neighbours.has_edges() || self.has_edge_changes) {
            return;
        }
        let summary = self.summarise_table();
        let transit = &mut self.transit;
        if std::mem::replace(&mut transit.current_summary, summary) != summary {
            let change = Debounce::record_change(transit.summary_change, now);
            (transit.summary_change, transit.summary_changed_at) = (Some(change), now);
            transit.schedule_check(change.get_deadline(MIN_DIGEST_DELAY, MAX_DIGEST_DELAY));
        }
        if self.is_edge && self.has_edge_changes {
            self.update_answered_version(now);
        }
        if self.update_resolved_version() {
            // A later version may have its first answer.
            self.update_answered_version(now);
        }
        if std::mem::take(&mut self.has_edge_changes) {
            self.update_isolation(now);
            self.update_digests(now);
        }
        if self.is_edge && self.transit.isolation.is_none_or(|isolation| isolation.ended_at.is_some()) {
            self.transit.partition = self.get_partition();
        }
    }

    pub(super) fn handle_transit_timeout(&mut self, now: Timestamp) {
        self.has_edge_changes |= self.transit.deadline.take_if(|deadline| *deadline <= now).is_some();
    }

    pub(super) fn handle_digest(
        &mut self,
        now: Timestamp,
        index: NeighbourIndex,
        digest: Digest,
        uptime: Duration,
    ) {
        let transit = &mut self.neighbours[index].transit;
        transit.received_digest = Some(digest);
        transit.started_at = now.saturating_sub(uptime);
        transit.offered_at = digest.offers_transit.then(|| transit.offered_at.unwrap_or(now));
        self.schedule_digests(now);
    }

    /// Updates the digests after a change of one neighbour. Hundreds of edges change together, so a hub waits a moment.
    pub(super) fn schedule_digests(&mut self, now: Timestamp) {
        match self.is_edge {
            true => self.has_edge_changes = true,
            false if self.neighbours.has_edges() => self.transit.schedule_check(now + UPDATE_DELAY),
            false => {}
        }
    }

    /// Follows the selection for `origin`, whose next hop was `previous_next_hop`.
    pub(super) fn count_selection(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        previous_next_hop: Option<NeighbourIndex>,
    ) {
        let state = &mut self.origins[origin];
        let is_degraded =
            state.next_hop.is_some() && (state.is_penalised || state.distance >= super::penalties::PENALTY);
        self.transit.degraded_count += usize::from(is_degraded);
        self.transit.degraded_count -= usize::from(std::mem::replace(&mut state.is_degraded, is_degraded));
        let (id, next_hop) = (state.id, state.next_hop);
        if next_hop.is_some() != previous_next_hop.is_some() {
            self.transit.remote_hash ^= id.0;
            if next_hop.is_some() {
                self.transit.last_lost_origin.take_if(|lost_id| *lost_id == id);
            } else if !self.has_dropped_claims(id) {
                self.transit.last_lost_origin = Some(id);
            }
        }
        for (index, is_selected) in [(previous_next_hop, false), (next_hop, true)] {
            let Some(index) = index.filter(|_| next_hop != previous_next_hop) else { continue };
            let neighbour = &mut self.neighbours[index];
            if neighbour.is_edge && neighbour.origin != id {
                let count = &mut neighbour.transit.selected_count;
                *count = if is_selected { *count + 1 } else { *count - 1 };
                if *count == usize::from(is_selected) {
                    self.schedule_digests(now);
                }
            }
        }
    }

    fn summarise_table(&self) -> TableSummary {
        let local = &self.origins[OriginIndex::LOCAL];
        let local_id = (!local.claims.is_empty()).then_some(local.id);
        let origin_count = (self.reachable_origins.len() + usize::from(local_id.is_some())) as u64;
        let hash = match origin_count {
            // Two partitions without an origin may still have to exchange the history of a lost one (D12).
            0 => self.transit.last_lost_origin.map_or(0, |id| id.0),
            _ => self.transit.remote_hash ^ local_id.map_or(0, |id| id.0),
        };
        TableSummary {
            reachability: Reachability { origin_count, hash },
            has_degraded_paths: self.transit.degraded_count > 0,
        }
    }

    fn update_isolation(&mut self, now: Timestamp) {
        let is_isolated = self.is_edge && self.neighbours.list_usable(Neighbour::has_whole_table).is_empty();
        // A break that follows another closely continues it, because the edge may not have caught up in between.
        let recent_isolation = self.find_recent_isolation(now);
        if is_isolated {
            let isolation = Isolation { started_at: now, ended_at: None, partition: self.transit.partition };
            self.transit.isolation =
                Some(Isolation { ended_at: None, ..recent_isolation.unwrap_or(isolation) });
        } else if let Some(isolation) = &mut self.transit.isolation {
            isolation.ended_at.get_or_insert(now);
        }
    }

    /// Promotes this edge if that is due, and queues each digest that has changed.
    fn update_digests(&mut self, now: Timestamp) {
        let transit = &mut self.transit;
        match transit.summary_change.map(|change| change.get_deadline(MIN_DIGEST_DELAY, MAX_DIGEST_DELAY)) {
            Some(deadline) if now < deadline => transit.schedule_check(deadline),
            _ => (transit.published_summary, transit.summary_change) = (transit.current_summary, None),
        }
        if self.is_stub() && self.is_transit_required() {
            self.promote_edge(now);
        }
        // A starting relay advertises nothing, so its table says nothing about the mesh (L3).
        if !self.is_transit_enabled {
            return;
        }
        let offer_target = self.update_mismatch(now).filter(|_| self.is_stub());
        self.accept_offers(now);
        let (detour_edges, usable) = (self.select_detour_edges(), self.neighbours.list_usable(|_| true));
        let is_stub = self.is_edge && (self.is_stub() || !self.is_prefix_resolved(&Prefix::root()));
        let iter_usable = || usable.iter().map(|index| &self.neighbours[*index]);
        let tables = iter_usable().filter(|neighbour| is_stub && neighbour.has_whole_table());
        let reachability = (tables.filter_map(|neighbour| neighbour.transit.received_digest))
            .map(|digest| digest.reachability)
            .max()
            .unwrap_or(self.transit.published_summary.reachability);
        let has_only_edges = self.is_edge && iter_usable().all(|neighbour| neighbour.is_edge);
        for &index in &usable {
            let neighbour = &mut self.neighbours[index];
            let digest = Digest {
                // Only an edge compares them.
                reachability: if neighbour.is_edge { reachability } else { Reachability::default() },
                is_stub,
                is_multihomed: usable.len() > 1,
                offers_transit: offer_target == Some(index),
                requests_transit: neighbour.is_edge
                    && (neighbour.transit.is_offer_accepted
                        || neighbour.transit.selected_count > 0
                        || detour_edges.contains(&index)
                        || has_only_edges && neighbour.has_whole_table() && reachability.origin_count > 0),
            };
            if neighbour.serves_filters
                && (self.is_edge || neighbour.is_edge)
                && neighbour.transit.last_digest.replace(digest) != Some(digest)
            {
                neighbour.transit.due_digest = Some(digest);
                self.neighbours.mark_writable(index);
            }
        }
    }

    /// Returns the neighbour to offer transit to, once the neighbours of this edge have disagreed for long enough.
    fn update_mismatch(&mut self, now: Timestamp) -> Option<NeighbourIndex> {
        let neighbours = self.neighbours.iter().filter(|(_, neighbour)| self.is_edge && neighbour.is_usable);
        let digests = Vec::from_iter(neighbours.filter_map(|(index, neighbour)| {
            Some((neighbour.transit.received_digest?.reachability, neighbour.tag, index))
        }));
        let previous = self.transit.mismatch.take();
        let &(lowest, _, target) = digests.iter().min()?;
        digests.iter().find(|(reachability, ..)| *reachability != lowest)?;
        let hash = digests.iter().fold(0, |hash, (reachability, ..)| hash_words([hash, reachability.hash]));
        let change = match previous {
            Some((previous_hash, change)) if previous_hash == hash => change,
            _ => Debounce::record_change(previous.map(|(_, change)| change), now),
        };
        self.transit.mismatch = Some((hash, change));
        let deadline = change.get_deadline(OFFER_DELAY, MAX_POSTPONEMENT);
        if now < deadline {
            self.transit.schedule_check(deadline);
        }
        (deadline <= now).then_some(target)
    }

    /// Accepts the offers that the rate allows. A table that is still changing may soon agree without them.
    fn accept_offers(&mut self, now: Timestamp) {
        let indexes = self.neighbours.list_usable(|neighbour| {
            neighbour.transit.offered_at.is_some() || neighbour.transit.is_offer_accepted
        });
        let transit = &mut self.transit;
        for index in indexes {
            let state = &mut self.neighbours[index].transit;
            state.is_offer_accepted &= state.offered_at.is_some();
            let Some(offered_at) = state.offered_at.filter(|_| !state.is_offer_accepted) else { continue };
            let wait = Debounce { first_change_at: offered_at, last_change_at: transit.summary_changed_at };
            let mut deadline = wait.get_deadline(OFFER_DELAY, MAX_POSTPONEMENT);
            if transit.is_short_of_cpu {
                deadline = deadline.max(offered_at + SHORTAGE_OFFER_DELAY);
            }
            if transit.accepted_count == MAX_ACCEPTED_OFFERS {
                deadline = deadline.max(transit.accept_interval_end);
            }
            if now < deadline {
                transit.schedule_check(deadline);
                continue;
            }
            if transit.accept_interval_end <= now {
                (transit.accepted_count, transit.accept_interval_end) = (0, now + ACCEPT_INTERVAL);
            }
            (transit.accepted_count, state.is_offer_accepted) = (transit.accepted_count + 1, true);
        }
    }

    fn select_detour_edges(&self) -> Vec<NeighbourIndex> {
        if !self.transit.published_summary.has_degraded_paths || self.transit.is_short_of_cpu {
            return Vec::new();
        }
        let mut edges = self.neighbours.list_usable(|neighbour| {
            neighbour.is_edge && neighbour.transit.received_digest.is_some_and(|digest| digest.is_multihomed)
        });
        edges.sort_unstable_by_key(|index| self.neighbours[*index].tag);
        edges.truncate(MAX_DETOUR_EDGES);
        edges
    }

    /// Returns whether a neighbour or the configuration requires transit. A neighbour without R11 sends no digest.
    ///
    /// A neighbour with no other link does not wait for a disagreement. A new origin would otherwise be advertised
    /// 100 ms after this edge's own tracks, and a subscriber would skip its earlier epochs (S3).
    fn is_transit_required(&self) -> bool {
        let has_origins = self.transit.current_summary.reachability.origin_count > 0;
        let needs_transit = |digest: Digest| digest.requests_transit || has_origins && !digest.is_multihomed;
        self.transit_cost < MIN_EDGE_TRANSIT_COST
            || self.neighbours.iter().any(|(_, neighbour)| {
                !neighbour.is_closed
                    && (!neighbour.serves_filters
                        || neighbour.transit.received_digest.is_some_and(needs_transit))
            })
    }

    fn promote_edge(&mut self, now: Timestamp) {
        self.transit.promoted_at = Some(now);
        self.counters.increment(Counter::EdgePromotions);
        self.request_prefix(now, &Prefix::root());
        self.invalidate_transit_paths();
        self.events.push_back(RoutingEvent::EdgePromoted);
    }

    /// Makes this edge a stub again if nobody needs its transit. Returns whether it still carries transit.
    pub(super) fn check_demotion(&mut self, now: Timestamp, has_transit_interest: bool) -> bool {
        let Some(promoted_at) = self.transit.promoted_at else { return false };
        let is_needed = has_transit_interest
            || self.transit.mismatch.is_some()
            || now < promoted_at + self.timers.retention
            || self.is_transit_required();
        if !is_needed {
            (self.transit.promoted_at, self.transit.demoted_at, self.has_edge_changes) =
                (None, Some(now), true);
            self.invalidate_transit_paths();
        }
        is_needed
    }

    pub(super) fn encode_digest(&mut self, now: Timestamp, index: NeighbourIndex, body: &mut Vec<u8>) {
        if let Some(digest) = self.neighbours[index].transit.due_digest.take() {
            Entry::Digest { digest, uptime: now.duration_since(self.started_at) }.encode(body);
        }
    }
}
