//! The messages of a session.

use crate::PrefixGapReason;
use crate::Rate;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use super::{Announce, Chunk, Hello, Parameters, Query, RouteState};
use crate::{
    Alias, CloseReason, EditId, Epoch, FetchId, GapReason, OriginId, Path, Prefix, PrefixSet, Scope, Seq,
};

/// A message of this type or above is ignored by a receiver that does not know it.
pub const FIRST_OPTIONAL_TYPE: u8 = 0x40;

/// The type byte of every message except a chunk.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, strum::FromRepr)]
#[repr(u8)]
pub(super) enum MessageType {
    Hello = 0x01,
    Close = 0x02,
    Ack = 0x03,
    Ping = 0x04,
    Token = 0x05,
    Grant = 0x06,
    LinkCost = 0x07,
    Routing = 0x08,
    GoAway = 0x09,
    Flush = 0x0a,
    Confirm = 0x0b,
    Edit = 0x20,
    Marker = 0x21,
    Synced = 0x22,
    Resume = 0x23,
    Announce = 0x24,
    Unpark = 0x25,
    Withdraw = 0x26,
    Fetch = 0x27,
    Repair = 0x28,
    Gap = 0x29,
    Cancelled = 0x2a,
    NotCached = 0x2b,
    Partition = 0x40,
    Refuse = 0x41,
    Seek = 0x42,
    Position = 0x43,
    Recall = 0x44,
    Tombstones = 0x45,
    PrefixGap = 0x46,
    Overload = 0x4c,
    Clock = 0x48,
    Rate = 0x49,
    OriginStop = 0x4d,
    Expiry = 0x4e,
    // Peers before 0.5.0 send 0x47, 0x55 and 0x56, which must not be reused.
    OriginDrain = 0x5c,
    RelayCrash = 0x5d,
    LastPartition = 0x57,
    Lag = 0x4a,
    Health = 0x4b,
    Deny = 0x50,
    Denials = 0x7a,
    Pause = 0x58,
    Paused = 0x59,
    LinkLag = 0x5a,
    Split = 0x5b,
    Overdue = 0x5f,
    HeartbeatInterval = 0x60,
    RetryAfter = 0x61,
    HasFallback = 0x62,
    Backlog = 0x63,
    HostLoad = 0x64,
    Busy = 0x65,
    Batching = 0x66,
    PublishGrant = 0x68,
    TokenRefused = 0x69,
    Leaf = 0x6c,
    Delivery = 0x6e,
    Outage = 0x6f,
    LongOutage = 0x7b,
    History = 0x73,
    Limits = 0x70,
    Certificate = 0x71,
    Yield = 0x74,
    Handover = 0x7c,
    Probe = 0x51,
    Padding = 0x52,
    UplinkProbe = 0x53,
}

#[derive(Clone, Debug, Eq, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each `ANNOUNCE`")]
pub enum Message<'a> {
    Chunk(Chunk<'a>),
    Session(SessionMessage<'a>),
    Track(TrackMessage),
}

/// The bottlenecks of a relay that all its neighbours share (R9).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Health {
    pub is_short_of_cpu: bool,
    /// Whether a neighbour is short of CPU, and each one toward other origins is so too, or has this flag (L8).
    pub has_saturated_upstreams: bool,
    /// Set while its output lags to most of the neighbours that read records, or many read while it is short of CPU.
    /// It is the receiver's position among those,
    /// scaled to 256, and the lowest leave first.
    pub full_uplink_rank: Option<u8>,
    /// The number of links to a relay that is short of CPU and delays much of the sender's input, or 0 if there is none
    /// (R12). It is encoded in place of an absent `full_uplink_rank`.
    pub shortage_distance: u8,
}

impl Health {
    /// Returns the number of links from the relay to a shortage of CPU that explains its lag (R12).
    pub fn find_shortage(self) -> Option<u8> {
        if self.is_short_of_cpu {
            Some(0)
        } else {
            (self.shortage_distance > 0).then_some(self.shortage_distance)
        }
    }
}

/// What decides how long the receiver may batch running records (L10).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Batching {
    /// The time between two batches that the sender asks for, or zero.
    pub interval: Duration,
    /// Whether the sender has a link with a long round trip.
    pub has_long_link: bool,
}

/// What a transit relay tells its equals, which compare themselves with it (R13).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct HostLoad {
    /// How long its input waits for lack of CPU time.
    pub input_delay: Duration,
    /// The share of the time in which its busiest thread runs.
    pub run_percent: u8,
    /// Whether it has raised its transit cost.
    pub is_slow: bool,
}

/// A message about the session as a whole.
#[derive(Clone, Debug, Eq, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub enum SessionMessage<'a> {
    Hello(Box<Hello>),
    Close(CloseReason),
    /// The heartbeat: how many bytes of the session the sender has read (L1).
    Ack {
        bytes_read: u64,
    },
    /// Follows an `Ack` that shows no progress, although input has arrived and waits for the sender's CPU (L1).
    Busy,
    /// Requests an immediate `Ack`.
    Ping,
    /// The receiver may send `Ack` this rarely. Zero is its own interval (L1).
    HeartbeatInterval(Duration),
    /// Precedes a `Close`, and is its [`CloseReason::retry_after`].
    RetryAfter(Duration),
    /// Precedes a subscriber's first edit, if it has a working session with another relay (L9).
    HasFallback,
    /// Renews a client's token.
    Token(Token),
    /// Answers `Token`, and is a marker that cuts the client's interest sets to these prefixes.
    Grant(PrefixSet),
    /// Answers `Token` in place of `Grant`. The session keeps its earlier token.
    TokenRefused(CloseReason),
    LinkCost(Option<u32>),
    /// The proof that the sender has a new certificate, which the driver checks. Only between relays.
    Certificate(Vec<u8>),
    /// Replaces these values of a relay's `HELLO`.
    Limits {
        max_entries: u64,
        max_share_prefixes: u64,
        max_lag: Option<Duration>,
    },
    /// A message of [`crate::routing`].
    Routing(&'a [u8]),
    /// The relay drains, and closes the session within `deadline` (L3).
    GoAway {
        deadline: Duration,
    },
    /// Asks the origin to confirm every earlier record (D9).
    Flush {
        flush_id: u64,
    },
    /// Answers `Flush`. Only relays before 0.5.0 clear `is_complete`, which receivers ignore.
    Confirm {
        flush_id: u64,
        is_complete: bool,
    },
    /// The lowest origin that the relay can reach, which names its partition of the mesh (L5).
    Partition(Option<OriginId>),
    /// A track is below a denied prefix. It precedes `WITHDRAW`, or tells the track's publisher.
    Deny {
        path: Path,
        epoch: Epoch,
        /// False tells a publisher that the denial is over.
        is_denied: bool,
    },
    /// A relay's denied and lifted prefixes, which the receiver keeps for the sender's next process (D14).
    Denials {
        /// Whether they are instead those of the receiver's previous process.
        is_returned: bool,
        entries: Vec<DenialEntry>,
    },
    /// A link on the way to the origin has no capacity for interest that covers `path` (E10).
    Refuse {
        scope: Scope,
        path: Path,
    },
    Query(Box<Query>),
    /// The rate at which the track of an active route is published (R9). Only between relays.
    Rate {
        alias: Alias,
        rate: Rate,
    },
    /// Only between relays.
    Pause(Pause),
    /// A paused live stream has skipped to `next_seq`. Only between relays.
    Paused {
        alias: Alias,
        next_seq: Seq,
    },
    /// The records of `scope` reach the sender `delay` late, in [`Chunk::DELAY_UNIT`] (R9). Only between relays.
    Lag {
        scope: Scope,
        delay: u8,
    },
    /// How long the sender's records wait for this link. Only between relays, and only for their status.
    LinkLag(Duration),
    /// For how long a publisher has had a short queue that was never empty. It only serves diagnosis.
    Backlog(Duration),
    /// Whether the publisher sends some of its tracks only to another origin (L8).
    Split(bool),
    /// The publisher continues its tracks at another origin, so its silence for one close timeout is no stall (L8).
    Handover,
    /// Tells a publisher that has sent `Split` that this source yields to a backup, for a stopped continuous track (S2).
    Yield {
        source_id: u64,
    },
    /// Whether the sending relay has no other link (D9).
    Leaf(bool),
    /// Precedes a publisher's `GRANT`, and has the prefixes below which it may publish.
    PublishGrant(PrefixSet),
    Overdue(Overdue),
    /// Only from a relay. It holds until the next one.
    Health(Health),
    /// Only between relays that are no edges.
    HostLoad(HostLoad),
    /// Only from a relay. It holds until the next one.
    Batching(Batching),
    /// The sender's monotonic time, and the delay that it measures in the other direction (L6).
    Clock {
        time_ms: u64,
        delay: u8,
    },
    /// Tracks within `prefixes` that stopped more than `age` ago may have been missed (D12).
    PrefixGap {
        prefixes: Vec<Prefix>,
        age: Duration,
        reason: PrefixGapReason,
    },
    /// The process of `origin` had stopped `age` ago (D12).
    OriginStop {
        origin: OriginId,
        age: Duration,
    },
    Expiry(Expiry),
    /// The origin was draining when a working link with it closed (D12).
    OriginDrain(OriginId),
    /// A subscriber lost its session with `origin` `age` ago, and that has restarted without a drain (D12).
    RelayCrash {
        origin: OriginId,
        age: Duration,
    },
    /// A subscriber's relay last reached an origin `age` ago, and last kept `partition` for one retention (D12).
    LastPartition {
        partition: Option<OriginId>,
        age: Duration,
    },
    /// An optional message of a later version.
    Unknown {
        message_type: u8,
        body: &'a [u8],
    },
}

/// A prefix that a relay denies, or has denied.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct DenialEntry {
    pub prefix: Prefix,
    /// The time since its denial was lifted, if it has been.
    pub lift_age: Option<Duration>,
}

/// Tombstones of an origin may be gone, which a relay that never knew it must report (D12).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Expiry {
    pub origin: OriginId,
    /// Contains all their paths.
    pub prefix: Prefix,
    pub claims_version: u64,
    /// The time since the last was dropped.
    pub age: Duration,
    /// Whether the sender has reported a gap for them.
    pub is_missed: bool,
    /// Set if they were lost with the origin: for how long that had been known.
    pub lifetime: Option<Duration>,
}

/// A client credential. `Debug` omits the text.
#[derive(Clone, Default, Eq, PartialEq)]
pub struct Token(pub String);

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token({} bytes)", self.0.len())
    }
}

/// A message about interest, routes or repair.
#[derive(Clone, Debug, Eq, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub enum TrackMessage {
    /// A part of an edit. The parts have one `edit_id`, and apply together at the last (E1).
    Edit {
        edit_id: EditId,
        is_last: bool,
        edit: Edit,
    },
    Marker {
        edit_id: EditId,
    },
    Synced {
        scope: Scope,
        prefix: Prefix,
    },
    /// The requester needs no live record below `seq` (D4).
    Resume(Resume),
    Announce(Announce),
    /// Reactivates parked routes, in ascending order of alias (E6).
    Unpark {
        scope: Scope,
        state: RouteState,
        runs: Vec<UnparkRun>,
    },
    /// Removes an active or parked route.
    Withdraw {
        scope: Scope,
        alias: Alias,
    },
    Fetch(Fetch),
    /// The next messages are the records `seqs`, outside the live stream.
    Repair {
        fetch_id: FetchId,
        alias: Alias,
        seqs: Range<Seq>,
    },
    /// Replaces records of a fetch, or of the live stream if there is no `fetch_id`. With the reason
    /// `publisher_lost` it is `NOT_CACHED`, which says nothing of other routes (D2).
    Gap {
        fetch_id: Option<FetchId>,
        alias: Alias,
        gap: GapRange,
    },
    /// The route of a fetch is no longer active.
    Cancelled {
        fetch_id: FetchId,
    },
}

impl TrackMessage {
    /// Returns whether a requester sends it. Otherwise a responder does.
    pub fn is_request(&self) -> bool {
        matches!(self, Self::Edit { .. } | Self::Resume(_) | Self::Fetch(_))
    }
}

/// A change to the interest set of one scope.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Edit {
    pub scope: Scope,
    pub remove: Vec<Prefix>,
    pub add: Vec<Prefix>,
    /// Relays pass them on with the edits that add the same prefixes.
    pub parameters: Parameters,
}

impl Edit {
    /// Returns an edit that changes nothing.
    pub fn new(scope: Scope) -> Self {
        Self { scope, remove: Vec::new(), add: Vec::new(), parameters: Parameters::default() }
    }

    pub fn count_prefixes(&self) -> usize {
        self.remove.len() + self.add.len()
    }

    /// Returns the edit that cuts `current` to `grant`. It visits no member that stays.
    pub fn restrict(scope: Scope, current: &PrefixSet, grant: &PrefixSet) -> Self {
        let denied_paths = grant.list_uncovered_ranges(&Prefix::root());
        let remove = Vec::from_iter(denied_paths.iter().flat_map(|paths| current.iter_range(paths)).cloned());
        let add = remove.iter().flat_map(|prefix| grant.iter_within(prefix)).cloned().collect();
        Self { remove, add, ..Self::new(scope) }
    }

    /// Returns the edit that turns `current` into `target`.
    pub fn between(scope: Scope, current: &PrefixSet, target: &PrefixSet) -> Self {
        let (remove, add) = current.compute_edit(target);
        Self { remove, add, ..Self::new(scope) }
    }
}

/// The newest group start of a track, or its end record, whose `group` is the group count.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct JoinPoint {
    pub seq: Seq,
    pub group: u64,
}

/// Consecutive aliases in `UNPARK`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct UnparkRun {
    pub alias: Alias,
    pub count: u64,
    /// A join point at or after the parked cursor, which skips to it. `count` is then 1.
    pub join: Option<JoinPoint>,
}

impl UnparkRun {
    pub fn iter_aliases(&self) -> impl Iterator<Item = Alias> {
        (0..self.count).map(|offset| self.alias + offset)
    }
}

/// Requests records that the live stream has passed (D5).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Fetch {
    pub path: Path,
    pub epoch: Epoch,
    pub range: FetchRange,
}

/// The records of a fetch, and the route that is to supply them.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct FetchRange {
    pub fetch_id: FetchId,
    pub scope: Scope,
    pub seqs: Range<Seq>,
}

/// Records that will not be sent (D2).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct GapRange {
    pub seqs: Range<Seq>,
    /// The group of the first record, or 0 if the sender does not know it.
    pub first_group: u64,
    /// The group of the last record.
    pub last_group: u64,
    pub reason: GapReason,
}

/// The next records of live routes in `scope`, if they have been published, may be waiting upstream (D16).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Overdue {
    pub scope: Scope,
    /// Each with its wait at relays and on links so far, in [`Chunk::DELAY_UNIT`].
    pub tracks: Vec<(Alias, u8)>,
}

impl Overdue {
    /// Bounds the work that one message causes.
    pub const MAX_TRACK_COUNT: usize = 128;
}

/// Stops the live stream of a track for `duration`, after which it continues at `seq` or later (D15).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Pause {
    pub path: Path,
    pub epoch: Epoch,
    pub seq: Seq,
    pub duration: Duration,
}

/// The first record of a track that the requester lacks (D4).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Resume {
    pub path: Path,
    pub epoch: Epoch,
    pub seq: Seq,
    /// Whether a reader waits at `seq`, so that the live stream is not to skip to the join point.
    pub is_required: bool,
}
