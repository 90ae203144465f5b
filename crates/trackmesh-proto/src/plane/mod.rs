//! Interest sets, routes and delivery for all the sessions of one endpoint (E1 to E7, D1 to D6).
//!
//! Relays and clients run the same code. On each session an endpoint is a *requester* for the
//! inbound direction and a *responder* for the outbound one:
//!
//! | | Requester | Responder |
//! |---|---|---|
//! | Edits | `request` | `respond` |
//! | Routes | `learn` | `announce` |
//! | Records | `ingest`, `repair` | `schedule`, `send` |

mod announce;
mod channel;
mod direction;
mod edit_batch;
mod evict;
mod expire;
mod handover;
mod ingest;
mod learn;
mod listing;
mod local;
mod prefetch;
mod publishing;
mod quota;
mod repair;
mod request;
mod respond;
mod scan;
mod schedule;
mod send;
mod stage;
mod standby;
mod track;
mod track_table;
mod upstream;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) use self::channel::{Channel, Policy};
use self::evict::Evictor;
use self::expire::Sweep;
use self::handover::Handover;
use self::publishing::PublisherState;
pub(crate) use self::quota::PublisherKey;
use self::quota::Quotas;
use self::repair::Repairs;
use self::respond::InterestIndex;
use self::scan::Scans;
use self::standby::Standbys;
pub(crate) use self::track::{Availability, Routes, Track, TrackId};
use self::track_table::TrackTable;
use self::upstream::Upstreams;
use crate::slot::{Slot, SlotQueue};
use crate::statistics::Statistics;
use crate::wire::{Edit, PlaneKind, PlaneMessage};
use crate::{CloseReason, Limits, OriginId, Prefix, Timers, Timestamp};

/// One instance of the interest protocol. An endpoint has one for data and one for watches.
pub(crate) struct Plane {
    kind: PlaneKind,
    pub now: Timestamp,
    pub timers: Timers,
    pub limits: Limits,
    /// The origin of local tracks and of publishers' routes; [`OriginId::ANY`] on a client.
    pub local_origin: OriginId,
    pub tracks: TrackTable,
    /// Indexed by slot. A vacant slot has a default channel.
    channels: Vec<Channel>,
    interest_index: InterestIndex,
    quotas: Quotas,
    upstreams: Upstreams,
    standbys: Standbys,
    handovers: BTreeMap<OriginId, Handover>,
    /// No later than the earliest deadline in `handovers`.
    handover_deadline: Timestamp,
    scans: Scans,
    sweep: Sweep,
    evictor: Evictor,
    /// Deadlines at which `Track::local` moves to its next state.
    local_deadlines: BTreeSet<(Timestamp, TrackId)>,
    /// The gaps of withdrawn routes, for the readers that have not reached them yet (D2).
    withdrawn_gaps: BTreeMap<TrackId, Repairs>,
    /// The records that the current batch has found missing.
    missing_records: Vec<(TrackId, Vec<OriginId>, std::ops::Range<u64>)>,
    /// Until when peers may need the tracks that have lost their publisher or origin.
    orphans_needed_until: Timestamp,
    /// `None` on a relay, a subscriber or a watcher.
    publisher: Option<PublisherState>,
    /// Whether to emit [`PlaneEvent::TrackReadable`].
    pub has_local_reader: bool,
    pub cache_bytes: usize,
    pub events: VecDeque<PlaneEvent>,
    /// Sessions with output that is due now.
    pub urgent: SlotQueue,
    /// Sessions with output that waits for the flush timer.
    pub deferred: SlotQueue,
    pub statistics: Statistics,
}

/// What a plane reports to the endpoint's role.
#[derive(Debug)]
pub(crate) enum PlaneEvent {
    /// A peer's interest set changed, by the edits of one input or because its session closed.
    InterestChanged {
        slot: Slot,
        edit: Edit,
    },
    /// The marker of this endpoint's oldest outstanding edit arrived.
    MarkerReceived,
    SyncedReceived {
        origin: OriginId,
        prefix: Prefix,
    },
    /// A peer's listing must wait again, because an upstream lost its synced state first.
    ListingUnsynced {
        slot: Slot,
        origin: OriginId,
        prefix: Prefix,
    },
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
    /// A record or gap of the track arrived, or a fetch for it ended.
    TrackReadable(TrackId),
}

impl Plane {
    pub fn new(
        now: Timestamp,
        kind: PlaneKind,
        local_origin: OriginId,
        timers: Timers,
        limits: Limits,
    ) -> Self {
        Self {
            kind,
            now,
            scans: Scans::default(),
            sweep: Sweep::default(),
            evictor: Evictor::new(timers.retention),
            timers,
            limits,
            local_origin,
            tracks: TrackTable::default(),
            channels: Vec::new(),
            interest_index: InterestIndex::default(),
            quotas: Quotas::default(),
            upstreams: Upstreams::default(),
            standbys: Standbys::default(),
            handovers: BTreeMap::new(),
            handover_deadline: Timestamp::MAX,
            local_deadlines: BTreeSet::new(),
            withdrawn_gaps: BTreeMap::new(),
            missing_records: Vec::new(),
            orphans_needed_until: Timestamp::ZERO,
            publisher: None,
            has_local_reader: false,
            cache_bytes: 0,
            events: VecDeque::new(),
            urgent: SlotQueue::default(),
            deferred: SlotQueue::default(),
            statistics: Statistics::default(),
        }
    }

    /// Creates the channel of a new session, with a policy that permits nothing.
    pub fn open_channel(&mut self, slot: Slot) {
        if slot.index() >= self.channels.len() {
            reserve_tightly(&mut self.channels);
            self.channels.resize_with(slot.index() + 1, Channel::default);
        }
    }

    pub fn get_channel(&self, slot: Slot) -> &Channel {
        &self.channels[slot.index()]
    }

    pub fn set_policy(&mut self, slot: Slot, policy: Policy) {
        self.channels[slot.index()].policy = policy;
    }

    /// Removes all that refers to a closed session. It must no longer be any origin's upstream.
    pub fn close_channel(&mut self, slot: Slot) {
        self.report_edits(slot);
        self.standbys.remove_session(slot);
        self.scans.remove_session(slot);
        let channel = std::mem::take(&mut self.channels[slot.index()]);
        self.remove_outbound(slot, channel.outbound);
        self.remove_inbound(slot, channel.inbound, &channel.policy);
    }

    pub fn handle_message(&mut self, slot: Slot, message: PlaneMessage) -> Result<(), CloseReason> {
        if let Some(repair) = &self.channels[slot.index()].inbound.repair {
            return Err(CloseReason::violation(format!("REPAIR lacks the records {:?}", repair.seqs)));
        }
        match message {
            PlaneMessage::Edit { edit_id, is_last, edit } => self.handle_edit(slot, edit_id, is_last, edit),
            PlaneMessage::Marker { edit_id } => self.handle_marker(slot, edit_id),
            PlaneMessage::Synced { origin, prefix } => self.handle_synced(slot, origin, prefix),
            PlaneMessage::Announce(announce) => self.handle_announce(slot, announce),
            PlaneMessage::Unpark { origin, runs } => self.handle_unpark(slot, origin, &runs),
            PlaneMessage::Withdraw { origin, alias } => self.handle_withdraw(slot, origin, alias),
            _ if self.kind == PlaneKind::Watch => Err(CloseReason::violation("a watch carries no records")),
            PlaneMessage::Fetch(fetch) => {
                self.serve_orphans_for(self.timers.grace_period);
                self.handle_fetch(slot, fetch)
            }
            PlaneMessage::Repair { fetch_id, alias, seqs } => self.handle_repair(slot, fetch_id, alias, seqs),
            PlaneMessage::Gap { fetch_id, alias, gap } => self.handle_gap(slot, fetch_id, alias, gap),
            PlaneMessage::Resume { path, epoch, seq } => {
                self.channels[slot.index()].handle_resume(self.now, path, epoch, seq);
                Ok(())
            }
            PlaneMessage::Cancelled { fetch_id } => {
                self.advance_fetch(slot, fetch_id, u64::MAX);
                Ok(())
            }
        }
    }

    /// Returns the sizes of the tables, by gauge name.
    pub fn count_entries(&self) -> [(&'static str, usize); 9] {
        let sum = |count: fn(&Channel) -> usize| self.channels.iter().map(count).sum();
        [
            ("tracks", self.tracks.len()),
            ("cache_bytes", self.cache_bytes),
            ("inbound_routes", sum(|channel| channel.inbound.state.route_count)),
            ("outbound_routes", sum(|channel| channel.outbound.state.route_count)),
            ("inbound_prefixes", sum(|channel| channel.inbound.state.interest.len())),
            ("outbound_prefixes", sum(|channel| channel.outbound.state.interest.len())),
            ("cursors", sum(|channel| channel.outbound.tracks.len())),
            ("open_listings", sum(|channel| channel.outbound.listings.len())),
            ("open_fetches", sum(|channel| channel.inbound.fetches.len() + channel.outbound.fetch_count)),
        ]
    }
}

/// Tables grow by an eighth, because doubling would waste up to half the memory of a route.
fn compute_growth(length: usize) -> usize {
    1 + length / 8
}

/// Makes room for one more item.
fn reserve_tightly<T>(items: &mut Vec<T>) {
    if items.len() == items.capacity() {
        items.reserve_exact(compute_growth(items.len()));
    }
}
