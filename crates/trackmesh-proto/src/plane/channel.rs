//! One session's state in one plane.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::TrackId;
use super::direction::DirectionState;
use super::edit_batch::EditBatch;
use super::listing::Listings;
use super::quota::PublisherKey;
use super::repair::{IncomingRepair, OpenFetch};
use super::request::OutgoingEdit;
use super::respond::ResumeCursors;
use super::schedule::SendQueues;
use super::stage::Stage;
use crate::path::PathRanges;
use crate::wire::Edit;
use crate::{Limits, OriginId, PeerKind, Prefix, PrefixSet, Timestamp};

#[derive(Debug, Default)]
pub(crate) struct Channel {
    pub(super) policy: Policy,
    pub inbound: Inbound,
    pub outbound: Outbound,
}

/// What the peer may do. The default permits nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Policy {
    /// The peer's kind if this endpoint is a relay, and `None` on a client.
    pub peer_kind: Option<PeerKind>,
    /// Set if the peer is a publisher: whose limits its tracks count toward.
    pub publisher: Option<PublisherKey>,
    /// The prefixes within which the peer may have interest.
    pub subscribe: PrefixSet,
    /// The prefixes within which the peer may announce routes.
    pub publish: PrefixSet,
    pub max_prefixes: usize,
    /// Bounds the peer's routes, and separately its unanswered fetches.
    pub max_routes: usize,
    pub max_edit_rate: Option<u32>,
    /// The lag at which records for the peer are skipped (D11).
    pub max_lag: Duration,
}

impl Policy {
    /// Returns the policy for a peer that is a relay, which is trusted with every path.
    pub fn for_relay(limits: &Limits, max_lag: Duration) -> Self {
        Self {
            peer_kind: None,
            publisher: None,
            subscribe: PrefixSet::all(),
            publish: PrefixSet::all(),
            max_prefixes: limits.max_relay_entries,
            max_routes: limits.max_relay_entries,
            max_edit_rate: None,
            max_lag,
        }
    }
}

impl Channel {
    /// Returns whether interest and routes name origins. Otherwise they use [`OriginId::ANY`].
    pub fn is_between_relays(&self) -> bool {
        self.policy.peer_kind == Some(PeerKind::Relay)
    }
}

/// The direction in which this endpoint is the requester.
#[derive(Debug, Default)]
pub(crate) struct Inbound {
    pub state: DirectionState,
    /// A relay's unsent changes, where `true` adds the prefix. Opposite changes cancel out.
    pub(super) unsent_changes: BTreeMap<(OriginId, Prefix), bool>,
    /// A client's unsent edits, each of which gets its own marker.
    pub(super) unsent_edits: VecDeque<Edit>,
    pub(super) outgoing_edit: Option<OutgoingEdit>,
    /// The paths whose resume cursors an earlier edit in `unsent_edits` has carried.
    pub(super) resumed_paths: PathRanges,
    /// The paths that have been cut since a route was last activated.
    pub(super) parked_paths: PathRanges,
    /// Edits that await their markers, with the time at which each was sent.
    pub(super) sent_edits: VecDeque<(Edit, Timestamp)>,
    /// The tracks that have a source on this session, by the peer's alias.
    pub(super) aliases: FxHashMap<u64, TrackId>,
    /// The tracks of unanswered fetches, by `fetch_id`.
    pub(super) fetches: FxHashMap<u64, TrackId>,
    pub(super) last_fetch_id: u64,
    pub(super) last_sent_fetch_id: u64,
    pub(super) repair: Option<IncomingRepair>,
}

impl Inbound {
    pub fn iter_tracks(&self) -> impl Iterator<Item = TrackId> {
        self.aliases.values().copied()
    }
}

/// The direction in which this endpoint is the responder.
#[derive(Debug, Default)]
pub(crate) struct Outbound {
    pub state: DirectionState,
    /// The parts received so far of an edit that spans several messages.
    pub(super) partial_edit: Option<Edit>,
    /// The applied edits of the input that is being decoded.
    pub(super) edit_batch: EditBatch,
    /// Paths that have lost coverage, and whose routes are still to be parked.
    pub(super) pending_cut: PathRanges,
    /// When `pending_cut` ceases to be done in slices.
    pub(super) cut_deadline: Timestamp,
    /// Markers are due for the edits after this one.
    pub(super) last_marker_id: u64,
    pub(super) last_edit_at: Timestamp,
    /// The time up to which the edit rate's allowance is spent.
    pub(super) edit_allowance_spent: Timestamp,
    pub(super) resume_cursors: ResumeCursors,
    pub(super) listings: Listings,
    /// The tracks that have an output on this session.
    pub(super) tracks: FxHashSet<TrackId>,
    pub(super) stage: Stage,
    pub(super) queues: SendQueues,
    pub(super) fetch_jobs: FxHashMap<TrackId, Vec<OpenFetch>>,
    pub(super) cancelled_fetch_ids: Vec<u64>,
    /// Fetch jobs and unsent cancellations.
    pub(super) fetch_count: usize,
}

impl Outbound {
    /// Returns whether the last batch left nothing unsent, and no fetch is unanswered.
    pub fn is_caught_up(&self) -> bool {
        self.stage.is_open && self.fetch_count == 0 && !self.has_route_changes()
    }

    /// Returns whether a cut is unfinished. Until then, the session gets no route change or record.
    pub fn is_cutting(&self) -> bool {
        !self.pending_cut.is_empty()
    }

    pub fn has_route_changes(&self) -> bool {
        self.listings.has_output()
    }

    /// Returns the bytes of records that have been passed to the driver.
    pub fn count_written_record_bytes(&self) -> u64 {
        self.state.record_bytes - self.stage.bytes.len() as u64
    }
}
