//! What each neighbour has advertised, and what is due to be sent to it.

use std::collections::VecDeque;

use super::IDLE_QUEUE_CAPACITY;
use super::hops::{HopListId, HopTag};
use super::message::MAX_COST;
use super::origin::OriginIndex;
use super::replication::PushAllowance;
use crate::{OriginId, RelayId, SessionId, Timestamp};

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
}

#[derive(Clone, Copy, Default)]
struct Row {
    path: Option<ReceivedPath>,
    /// The highest claims version that either end has named to the other.
    claims_version: u64,
}

// With its flags, a pair takes 26 bytes: 21 MB for 400 neighbours and 2,000 origins.
const _: () = assert!(size_of::<Row>() <= 24);

pub struct Neighbour {
    pub session: SessionId,
    pub id: RelayId,
    pub origin: OriginId,
    pub tag: HopTag,
    pub link_cost: u32,
    pub is_usable: bool,
    /// Its session has closed, and stale origins may still refer to it.
    pub is_closed: bool,
    pub usable_since: Timestamp,
    /// Whether the same process has been unusable before.
    pub has_stalled: bool,
    pub has_received_table: bool,
    pub push_allowance: PushAllowance,
    /// The nonces of the `PING` and `PONG` to send, and of the last `PONG` received.
    pub due_ping: Option<u64>,
    pub due_pong: Option<u64>,
    pub last_pong: Option<u64>,
    /// How many queued origins precede `TABLE_END`; `None` once it is sent.
    pub initial_origin_count: Option<usize>,
    /// `rows` and `flags` are indexed by origin, and grow on the first write.
    rows: Vec<Row>,
    flags: Vec<u16>,
    queue: VecDeque<OriginIndex>,
    /// The session is waiting to be returned by `poll_writable`.
    pub is_writable: bool,
}

impl Neighbour {
    pub fn new(now: Timestamp, session: SessionId, id: RelayId, origin: OriginId, link_cost: u32) -> Self {
        Self {
            session,
            tag: HopTag::new(&id, origin),
            id,
            origin,
            link_cost,
            is_usable: true,
            is_closed: false,
            usable_since: now,
            has_stalled: false,
            has_received_table: false,
            push_allowance: PushAllowance::default(),
            due_ping: None,
            due_pong: None,
            last_pong: None,
            initial_origin_count: None,
            rows: Vec::new(),
            flags: Vec::new(),
            queue: VecDeque::new(),
            is_writable: false,
        }
    }

    pub fn get_path(&self, origin: OriginIndex) -> Option<ReceivedPath> {
        self.rows.get(origin.to_key())?.path
    }

    pub fn set_path(&mut self, origin: OriginIndex, path: Option<ReceivedPath>) {
        get_or_extend(&mut self.rows, origin).path = path;
    }

    /// Iterates over the origins for which it may have state. Some may have been forgotten.
    pub fn iter_origins(&self) -> impl Iterator<Item = OriginIndex> {
        (0..self.rows.len()).map(OriginIndex::from_key)
    }

    /// Returns the cost of `path` together with the link to this neighbour (R1).
    pub fn compute_distance(&self, path: ReceivedPath) -> u64 {
        (path.cost + u64::from(self.link_cost.max(1))).min(MAX_COST)
    }

    pub fn get_claims_version(&self, origin: OriginIndex) -> u64 {
        self.rows.get(origin.to_key()).map_or(0, |row| row.claims_version)
    }

    pub fn set_claims_version(&mut self, origin: OriginIndex, version: u64) {
        get_or_extend(&mut self.rows, origin).claims_version = version;
    }

    pub fn raise_claims_version(&mut self, origin: OriginIndex, version: u64) {
        self.set_claims_version(origin, version.max(self.get_claims_version(origin)));
    }

    pub fn has_flag(&self, origin: OriginIndex, flag: Flag) -> bool {
        self.flags.get(origin.to_key()).is_some_and(|flags| flags & flag as u16 != 0)
    }

    /// Sets `flag` to `is_set`, and returns its previous value.
    pub fn replace_flag(&mut self, origin: OriginIndex, flag: Flag, is_set: bool) -> bool {
        let flags = get_or_extend(&mut self.flags, origin);
        let was_set = *flags & flag as u16 != 0;
        *flags = if is_set { *flags | flag as u16 } else { *flags & !(flag as u16) };
        was_set
    }

    /// Resets the state of a forgotten origin, so that its index can be reused.
    pub fn clear_origin(&mut self, origin: OriginIndex) {
        *get_or_extend(&mut self.rows, origin) = Row::default();
        *get_or_extend(&mut self.flags, origin) = 0;
    }

    /// Sets `due_flag`, and queues `origin` unless it is queued.
    pub fn push_queue(&mut self, origin: OriginIndex, due_flag: Flag) {
        self.replace_flag(origin, due_flag, true);
        if !self.replace_flag(origin, Flag::Queued, true) {
            self.queue.push_back(origin);
        }
    }

    /// Queues `TABLE_END` after the origins that are now queued.
    pub fn push_table_end(&mut self) {
        self.initial_origin_count = Some(self.queue.len());
    }

    pub fn has_output(&self) -> bool {
        !self.queue.is_empty()
            || self.initial_origin_count.is_some()
            || self.due_ping.or(self.due_pong).is_some()
    }

    pub fn peek_queue(&self) -> Option<OriginIndex> {
        self.queue.front().copied()
    }

    pub fn pop_queue(&mut self) {
        let origin = self.queue.pop_front().expect("`peek_queue` returned an origin");
        self.replace_flag(origin, Flag::Queued, false);
        self.initial_origin_count = self.initial_origin_count.map(|count| count - 1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}

fn get_or_extend<T: Clone + Default>(column: &mut Vec<T>, origin: OriginIndex) -> &mut T {
    if column.len() <= origin.to_key() {
        column.resize(origin.to_key() + 1, T::default());
    }
    &mut column[origin.to_key()]
}
