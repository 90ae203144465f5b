//! The messages of a session.

use std::fmt;
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use super::Record;
use crate::{
    Alias, CloseReason, EditId, Epoch, FetchId, GapReason, OriginFilter, OriginId, Path, PeerKind, Prefix,
    PrefixSet, Seq,
};

/// Set in the type byte of a message of the watch plane.
pub(super) const WATCH_FLAG: u8 = 0x40;

/// The type byte of every message except a record.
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
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Message<'a> {
    Record(Record<'a>),
    Session(SessionMessage<'a>),
    Plane(PlaneKind, PlaneMessage),
}

/// The two independent instances of interest sets and routes on a session.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum PlaneKind {
    Data,
    /// Routes without records (E8).
    Watch,
}

impl PlaneKind {
    pub const ALL: [Self; 2] = [Self::Data, Self::Watch];
}

impl<T> Index<PlaneKind> for [T; 2] {
    type Output = T;

    #[inline]
    fn index(&self, plane: PlaneKind) -> &T {
        &self[plane as usize]
    }
}

impl<T> IndexMut<PlaneKind> for [T; 2] {
    #[inline]
    fn index_mut(&mut self, plane: PlaneKind) -> &mut T {
        &mut self[plane as usize]
    }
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
    /// Requests an immediate `Ack`.
    Ping,
    /// Renews a client's token.
    Token(Token),
    /// Answers `Token`, and is a marker that cuts the client's interest sets to these prefixes.
    Grant(PrefixSet),
    LinkCost(Option<u32>),
    /// A message of [`crate::routing`].
    Routing(&'a [u8]),
}

/// A client credential. `Debug` omits the text.
#[derive(Clone, Default, Eq, PartialEq)]
pub struct Token(pub String);

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token({} bytes)", self.0.len())
    }
}

/// The first message in each direction.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Hello {
    pub kind: PeerKind,
    /// A relay's id or a client's name.
    pub name: String,
    /// A relay's incarnation; `None` for a client.
    pub origin: Option<OriginId>,
    /// Increases with each session of the sender. It decides between duplicate sessions.
    pub session_number: u64,
    pub link_cost: Option<u32>,
    pub max_lag: Option<Duration>,
    pub has_fallback: bool,
    pub admin_address: String,
    pub token: Token,
}

impl Hello {
    /// Returns a `HELLO` whose optional fields are empty.
    pub fn new(kind: PeerKind, name: &str) -> Self {
        Self {
            kind,
            name: name.into(),
            origin: None,
            session_number: 0,
            link_cost: None,
            max_lag: None,
            has_fallback: false,
            admin_address: String::new(),
            token: Token::default(),
        }
    }
}

/// A message about interest, routes or repair.
#[derive(Clone, Debug, Eq, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub enum PlaneMessage {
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
        origin: OriginFilter,
        prefix: Prefix,
    },
    /// The requester needs no live record below `seq` (D4).
    Resume {
        path: Path,
        epoch: Epoch,
        seq: Seq,
    },
    Announce(Announce),
    /// Reactivates parked routes, in ascending order of alias (E6).
    Unpark {
        origin: OriginFilter,
        runs: Vec<UnparkRun>,
    },
    /// Removes an active or parked route.
    Withdraw {
        origin: OriginFilter,
        alias: Alias,
    },
    Fetch(Fetch),
    /// The next messages are the records `seqs`, outside the live stream.
    Repair {
        fetch_id: FetchId,
        alias: Alias,
        seqs: Range<Seq>,
    },
    /// Replaces records of a fetch, or of the live stream if there is no `fetch_id`.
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

impl PlaneMessage {
    /// Returns whether a requester sends it. Otherwise a responder does.
    pub(crate) fn is_request(&self) -> bool {
        matches!(self, Self::Edit { .. } | Self::Resume { .. } | Self::Fetch(_))
    }

    /// Returns whether only the data plane has it.
    pub(crate) fn concerns_records(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::Repair { .. } | Self::Gap { .. } | Self::Cancelled { .. })
    }
}

/// A change to the interest set for one origin.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Edit {
    pub origin: OriginFilter,
    pub remove: Vec<Prefix>,
    pub add: Vec<Prefix>,
}

impl Edit {
    /// Returns an edit that changes nothing.
    pub fn new(origin: OriginFilter) -> Self {
        Self { origin, remove: Vec::new(), add: Vec::new() }
    }

    pub(crate) fn count_prefixes(&self) -> usize {
        self.remove.len() + self.add.len()
    }

    /// Returns the edit for any origin that cuts `current` to `grant`. It visits no member that stays.
    pub(crate) fn restrict(current: &PrefixSet, grant: &PrefixSet) -> Self {
        let denied_paths = grant.list_uncovered_ranges(&Prefix::root());
        let remove = Vec::from_iter(denied_paths.iter().flat_map(|paths| current.iter_range(paths)).cloned());
        let add = remove.iter().flat_map(|prefix| grant.iter_within(prefix)).cloned().collect();
        Self { origin: OriginFilter::ANY, remove, add }
    }

    /// Returns the edit for any origin that turns `current` into `target`.
    pub fn between(current: &PrefixSet, target: &PrefixSet) -> Self {
        let (remove, add) = current.compute_edit(target);
        Self { origin: OriginFilter::ANY, remove, add }
    }
}

/// The newest group start of a track, or its end record, whose `group` is the group count.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct JoinPoint {
    pub seq: Seq,
    pub group: u64,
}

/// Activates a route (D3), or changes `is_detached` of an active one.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Announce {
    pub origin: OriginFilter,
    pub alias: Alias,
    pub path: Path,
    pub epoch: Epoch,
    pub age: Duration,
    pub join: JoinPoint,
    pub is_ended: bool,
    /// Whether the publisher has left without ending the track (E7).
    pub is_detached: bool,
    /// The `seq` of the next live record.
    pub next_seq: Seq,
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
    pub(crate) fn iter_aliases(&self) -> impl Iterator<Item = Alias> {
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
    pub origin: OriginFilter,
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
