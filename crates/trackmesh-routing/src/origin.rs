//! The table of known origins, with one timer for each.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use slab::Slab;

use super::claims::ClaimList;
use super::hold_down::HoldDownState;
use super::neighbour_table::NeighbourIndex;
use super::selection::EcmpSet;
use super::upstream::{OriginTimer, UpstreamState};
use crate::collections::HashMap;
use crate::{CloseCode, CloseReason, OriginId, RelayId, Timestamp};

/// Allows 10,000 origins to restart five times each before the first incarnations are forgotten.
pub const MAX_ORIGINS: usize = 65_536;

pub struct Origin {
    pub id: OriginId,
    /// Arrives with the first claims. See [`OriginTable::set_relay_id`].
    pub relay_id: Option<RelayId>,
    pub claims: ClaimList,
    /// The neighbour that has been asked for newer claims.
    pub claims_source: Option<NeighbourIndex>,
    /// The neighbour whose path is selected.
    pub next_hop: Option<NeighbourIndex>,
    /// The cost of the selected path, without this relay's `transit_cost`.
    pub distance: u64,
    /// The seqno that this relay advertises. It never exceeds that of the selected path.
    pub seqno: u32,
    /// The lowest cost that this relay has had at `seqno`, with its `transit_cost` (R3).
    pub feasible_cost: u64,
    /// When `seqno` or `feasible_cost` last changed, apart from the first selection.
    pub feasibility_changed_at: Option<Timestamp>,
    /// When `next_hop` last changed from `None`.
    pub reachable_since: Timestamp,
    /// When `upstream` last stopped being `Unreachable`. A failover within the grace period does not change it.
    pub discovered_at: Timestamp,
    /// The version at which the origin last had no claim left.
    pub dropped_version: u64,
    /// The neighbour with the cheapest path, feasible or not. Seqno requests go to it.
    pub cheapest: Option<NeighbourIndex>,
    /// Until when `next_hop` is kept although a neighbour that has just become usable is cheaper (R7).
    pub held_until: Option<Timestamp>,
    /// Contains `next_hop`.
    pub ecmp_set: EcmpSet,
    /// The highest seqno that a neighbour, or a probe for an id conflict, has requested.
    pub inbound_request_seqno: u32,
    /// The highest seqno that this relay has requested from `cheapest`.
    pub outbound_request_seqno: u32,
    /// Whether this relay advertises a higher cost, because its paths lag (R9).
    pub is_penalised: bool,
    /// Whether it is penalised, or its selected path has a penalty or a draining relay.
    pub is_degraded: bool,
    pub hold_down: HoldDownState,
    pub upstream: UpstreamState,
    pub upstream_since: Timestamp,
    timer: Option<OriginTimer>,
    deadline: Timestamp,
}

impl Origin {
    fn new(id: OriginId) -> Self {
        Self {
            id,
            relay_id: None,
            claims: ClaimList::default(),
            claims_source: None,
            next_hop: None,
            distance: 0,
            seqno: 0,
            feasible_cost: u64::MAX,
            feasibility_changed_at: None,
            reachable_since: Timestamp::ZERO,
            discovered_at: Timestamp::ZERO,
            dropped_version: 0,
            cheapest: None,
            held_until: None,
            ecmp_set: EcmpSet::new(),
            inbound_request_seqno: 0,
            outbound_request_seqno: 0,
            is_penalised: false,
            is_degraded: false,
            hold_down: HoldDownState::default(),
            upstream: UpstreamState::Unreachable,
            upstream_since: Timestamp::ZERO,
            timer: None,
            deadline: Timestamp::MAX,
        }
    }

    pub fn is_in_grace_period(&self) -> bool {
        self.next_hop.is_none()
            && matches!(self.upstream, UpstreamState::Neighbour(_) | UpstreamState::Pending)
    }

    pub fn get_timer(&self) -> Option<OriginTimer> {
        self.timer
    }
}

/// A key of the [`OriginTable`] and of each neighbour's columns. It is reused.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct OriginIndex(u32);

impl OriginIndex {
    /// This relay's own origin, which is also the lowest index.
    pub const LOCAL: Self = Self(0);

    pub fn from_key(key: usize) -> Self {
        Self(key as u32)
    }

    pub fn to_key(self) -> usize {
        self.0 as usize
    }
}

pub struct OriginTable {
    origins: Slab<Origin>,
    indexes: HashMap<OriginId, OriginIndex>,
    by_relay_id: BTreeSet<(RelayId, OriginIndex)>,
    deadlines: BTreeSet<(Timestamp, OriginIndex)>,
    next_deadline: Timestamp,
}

impl OriginTable {
    pub fn new(local_id: OriginId, relay_id: RelayId) -> Self {
        let local = Origin {
            relay_id: Some(relay_id.clone()),
            upstream: UpstreamState::Local,
            ..Origin::new(local_id)
        };
        Self {
            origins: Slab::from_iter([(OriginIndex::LOCAL.to_key(), local)]),
            indexes: HashMap::from_iter([(local_id, OriginIndex::LOCAL)]),
            by_relay_id: BTreeSet::from([(relay_id, OriginIndex::LOCAL)]),
            deadlines: BTreeSet::new(),
            next_deadline: Timestamp::MAX,
        }
    }

    pub fn len(&self) -> usize {
        self.origins.len()
    }

    pub fn find(&self, id: OriginId) -> Option<OriginIndex> {
        self.indexes.get(&id).copied()
    }

    pub fn get(&self, index: OriginIndex) -> Option<&Origin> {
        self.origins.get(index.to_key())
    }

    pub fn list_indexes(&self) -> Vec<OriginIndex> {
        self.origins.iter().map(|(key, _)| OriginIndex::from_key(key)).collect()
    }

    pub fn find_or_insert(&mut self, id: OriginId) -> Result<OriginIndex, CloseReason> {
        if let Some(index) = self.find(id) {
            return Ok(index);
        }
        if self.len() == MAX_ORIGINS {
            let detail = format!("origin {id} exceeds the limit of {MAX_ORIGINS} origins");
            return Err(CloseReason::new(CloseCode::TooManyRoutes, detail));
        }
        let index = OriginIndex::from_key(self.origins.insert(Origin::new(id)));
        self.indexes.insert(id, index);
        Ok(index)
    }

    pub fn set_relay_id(&mut self, index: OriginIndex, relay_id: RelayId) {
        self.by_relay_id.insert((relay_id.clone(), index));
        self[index].relay_id = Some(relay_id);
    }

    /// Iterates over the processes that have had `relay_id`.
    pub fn iter_incarnations(&self, relay_id: &RelayId) -> impl Iterator<Item = OriginIndex> {
        let entries = self.by_relay_id.range((relay_id.clone(), OriginIndex::LOCAL)..);
        entries.take_while(move |(id, _)| id == relay_id).map(|(_, index)| *index)
    }

    pub fn remove(&mut self, index: OriginIndex) -> Origin {
        self.stop_timer(index);
        let origin = self.origins.remove(index.to_key());
        self.indexes.remove(&origin.id);
        origin.relay_id.clone().map(|relay_id| self.by_relay_id.remove(&(relay_id, index)));
        origin
    }

    pub fn get_next_deadline(&self) -> Timestamp {
        self.next_deadline
    }

    /// Replaces the origin's timer. If `timer` is already running, it keeps its deadline.
    pub fn start_timer(&mut self, index: OriginIndex, timer: OriginTimer, deadline: Timestamp) {
        if self[index].timer != Some(timer) {
            self.stop_timer(index);
            (self[index].timer, self[index].deadline) = (Some(timer), deadline);
            self.deadlines.insert((deadline, index));
            self.next_deadline = self.next_deadline.min(deadline);
        }
    }

    /// Returns the timer that was running.
    pub fn stop_timer(&mut self, index: OriginIndex) -> Option<OriginTimer> {
        let timer = self[index].timer.take()?;
        self.deadlines.remove(&(self[index].deadline, index));
        self.next_deadline = self.deadlines.first().map_or(Timestamp::MAX, |(deadline, _)| *deadline);
        Some(timer)
    }

    pub fn pop_expired_timer(&mut self, now: Timestamp) -> Option<(OriginIndex, OriginTimer)> {
        let &(_, index) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?;
        Some((index, self.stop_timer(index).expect("each deadline belongs to a running timer")))
    }
}

impl Index<OriginIndex> for OriginTable {
    type Output = Origin;

    fn index(&self, index: OriginIndex) -> &Origin {
        &self.origins[index.to_key()]
    }
}

impl IndexMut<OriginIndex> for OriginTable {
    fn index_mut(&mut self, index: OriginIndex) -> &mut Origin {
        &mut self.origins[index.to_key()]
    }
}
