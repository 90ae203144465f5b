//! What each neighbour has advertised, and what is due to be sent to it.

use std::collections::{BTreeMap, VecDeque};

use super::IDLE_QUEUE_CAPACITY;
use super::filter::SentFilter;
use super::hops::{HopListId, HopTag};
use super::message::MAX_COST;
use super::origin::OriginIndex;
use super::replication::PushAllowance;
use super::rows::Rows;
use super::transit::NeighbourTransit;
use crate::{OriginId, Prefix, RelayId, SessionId, Timestamp};

/// A path as a neighbour advertised it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ReceivedPath {
    pub cost: u64,
    pub seqno: u32,
    pub hops: HopListId,
}

/// One bit of the output state of an (origin, neighbour) pair.
#[derive(Clone, Copy)]
pub enum Flag {
    PathDue = 1,
    ClaimsDue = 2,
    SeqnoRequestDue = 4,
    ClaimsRequestDue = 8,
    /// The origin is in the neighbour's output queue.
    Queued = 16,
    /// The neighbour has a path from this relay.
    Advertised = 32,
    /// The neighbour has sent a `SEQNO_REQUEST` that is not yet satisfied.
    AwaitsSeqno = 64,
    /// The neighbour is to be asked for the seqno that makes its path feasible (R9).
    FeasibilityRequestDue = 128,
    /// The neighbour has sent a `CLAIMS_REQUEST` that is not yet answered.
    AwaitsClaims = 256,
    /// The neighbour is an edge, and gets the origin (R10).
    Matched = 512,
}

/// The relay process at the other end of a new session.
pub struct Peer {
    pub id: RelayId,
    pub origin: OriginId,
    /// That of its `HELLO`.
    pub is_edge: Option<bool>,
    /// Whether this relay has dialled it.
    pub is_dialled: bool,
}

pub struct Neighbour {
    pub session: SessionId,
    pub id: RelayId,
    pub origin: OriginId,
    pub tag: HopTag,
    pub is_edge: bool,
    /// Whether it knows R10 and R11.
    pub serves_filters: bool,
    pub is_dialled: bool,
    pub link_cost: u32,
    pub is_usable: bool,
    /// Its session has closed, and stale origins may still refer to it.
    pub is_closed: bool,
    pub usable_since: Timestamp,
    /// Whether the same process has been unusable before.
    pub has_stalled: bool,
    /// Until when it takes no interest from a working upstream, because it is short of CPU (R12).
    pub saturated_until: Timestamp,
    pub has_received_table: bool,
    pub push_allowance: PushAllowance,
    /// The nonces of the `PING` and `PONG` to send, and of the last `PONG` received.
    pub due_ping: Option<u64>,
    pub due_pong: Option<u64>,
    pub last_pong: Option<u64>,
    /// How many queued origins precede `TABLE_END`; `None` once it is sent.
    pub initial_origin_count: Option<usize>,
    /// This relay's filter at the neighbour.
    pub sent_filter: SentFilter,
    /// The prefixes of the neighbour's filter.
    pub filter: BTreeMap<Prefix, ()>,
    pub transit: NeighbourTransit,
    pub rows: Rows,
    queue: VecDeque<OriginIndex>,
    pop_count: usize,
    /// The version of each `FILTER_MARKER` that is to be sent, with the `pop_count` from which it is due.
    markers: VecDeque<(usize, u64)>,
    /// The session is waiting to be returned by `poll_writable`.
    pub is_writable: bool,
}

impl Neighbour {
    pub fn new(now: Timestamp, session: SessionId, peer: Peer, link_cost: u32) -> Self {
        let Peer { id, origin, is_edge, is_dialled } = peer;
        Self {
            session,
            tag: HopTag::new(&id, origin),
            id,
            origin,
            is_edge: is_edge == Some(true),
            serves_filters: is_edge.is_some(),
            is_dialled,
            link_cost,
            is_usable: true,
            is_closed: false,
            usable_since: now,
            has_stalled: false,
            saturated_until: Timestamp::ZERO,
            has_received_table: false,
            push_allowance: PushAllowance::default(),
            due_ping: None,
            due_pong: None,
            last_pong: None,
            initial_origin_count: None,
            sent_filter: SentFilter::default(),
            filter: BTreeMap::new(),
            transit: NeighbourTransit::default(),
            rows: Rows::new(is_edge == Some(true)),
            queue: VecDeque::new(),
            pop_count: 0,
            markers: VecDeque::new(),
            is_writable: false,
        }
    }

    pub fn get_path(&self, origin: OriginIndex) -> Option<ReceivedPath> {
        self.rows.get_row(origin)?.path
    }

    pub fn set_path(&mut self, origin: OriginIndex, path: Option<ReceivedPath>) {
        self.rows.get_row_mut(origin).expect("a path has a row").path = path;
    }

    /// Returns whether it gets paths to `origin`.
    pub fn accepts_origin(&self, origin: OriginIndex) -> bool {
        !self.is_edge || self.has_flag(origin, Flag::Matched)
    }

    /// Returns the cost of `path` together with the link to this neighbour (R1).
    pub fn compute_distance(&self, path: ReceivedPath) -> u64 {
        (path.cost + u64::from(self.link_cost.max(1))).min(MAX_COST)
    }

    pub fn get_claims_version(&self, origin: OriginIndex) -> u64 {
        self.rows.get_row(origin).map_or(0, |row| row.claims_version)
    }

    pub fn set_claims_version(&mut self, origin: OriginIndex, version: u64) {
        if let Some(row) = self.rows.get_row_mut(origin) {
            row.claims_version = version;
        }
    }

    pub fn raise_claims_version(&mut self, origin: OriginIndex, version: u64) {
        self.set_claims_version(origin, version.max(self.get_claims_version(origin)));
    }

    pub fn has_flag(&self, origin: OriginIndex, flag: Flag) -> bool {
        self.rows.get_flags(origin) & flag as u16 != 0
    }

    /// Sets `flag` to `is_set`, and returns its previous value.
    pub fn replace_flag(&mut self, origin: OriginIndex, flag: Flag, is_set: bool) -> bool {
        let Some(flags) = self.rows.get_flags_mut(origin) else { return false };
        let was_set = *flags & flag as u16 != 0;
        *flags = if is_set { *flags | flag as u16 } else { *flags & !(flag as u16) };
        was_set
    }

    /// Sets `due_flag`, and queues `origin` unless it is queued, or the neighbour is an edge without a row for it.
    pub fn push_queue(&mut self, origin: OriginIndex, due_flag: Flag) {
        let Some(flags) = self.rows.get_flags_mut(origin) else { return };
        if *flags & Flag::Queued as u16 == 0 {
            self.queue.push_back(origin);
        }
        *flags |= due_flag as u16 | Flag::Queued as u16;
    }

    /// Queues `FILTER_MARKER` after the origins that are now queued.
    pub fn push_marker(&mut self, version: u64) {
        let position = self.pop_count + self.queue.len();
        self.markers.pop_back_if(|marker| marker.0 == position);
        self.markers.push_back((position, version));
    }

    pub fn pop_marker(&mut self) -> Option<u64> {
        self.markers.pop_front_if(|marker| marker.0 <= self.pop_count).map(|(_, version)| version)
    }

    /// Queues `TABLE_END` after the origins that are now queued.
    pub fn push_table_end(&mut self) {
        self.initial_origin_count = Some(self.queue.len());
    }

    pub fn has_output(&self) -> bool {
        !self.queue.is_empty()
            || self.initial_origin_count.is_some()
            || !self.markers.is_empty()
            || self.sent_filter.has_output()
            || self.transit.due_digest.is_some()
            || self.due_ping.or(self.due_pong).is_some()
    }

    pub fn peek_queue(&self) -> Option<OriginIndex> {
        self.queue.front().copied()
    }

    pub fn pop_queue(&mut self) {
        let origin = self.queue.pop_front().expect("`peek_queue` returned an origin");
        self.replace_flag(origin, Flag::Queued, false);
        self.pop_count += 1;
        self.initial_origin_count = self.initial_origin_count.map(|count| count - 1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}
