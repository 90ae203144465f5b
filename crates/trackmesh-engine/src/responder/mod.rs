//! The end of one session direction that serves an interest set: it applies edits, announces routes,
//! and sends records and repairs (E2 to E7, D3, D5, D11).
//!
//! A responder only reads its [`TrackProvider`]. Whatever else it needs is a [`ResponderEvent`].

mod announce;
mod backlog_trend;
mod cursor;
mod cursor_flags;
mod cut;
mod denial;
mod edit_validator;
mod expiry;
mod fetches;
mod held_fetches;
mod listings;
mod live_chunks;
mod new_records;
mod overdue;
mod pauses;
mod request_times;
mod resume_cursors;
mod rounds;
mod scheduler;
mod send;
mod snapshot;
mod transmit;

use crate::Path;
use crate::scope::ClassSet;
use crate::slot::Slot;
use crate::wire::Edit;
use crate::wire::Parameters;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, Range};
use std::time::Duration;

use smallvec::SmallVec;

pub use self::cursor::Cursor;
pub use self::denial::DenialPolicy;
use self::edit_validator::EditValidator;
use self::fetches::FetchJobs;
use self::listings::Listings;
pub use self::new_records::NewRecords;
use self::resume_cursors::ResumeCursors;
use self::scheduler::Scheduler;
pub use self::transmit::RouteChanges;
use crate::context::Context;
use crate::interest::{Availability, Cut, DirectionState, ParkingQueue};
use crate::statistics::Statistics;
use crate::store::{EntryId, PathId, Track, TrackId, TrackMap, TrackStore};
use crate::wire::{GapRange, TrackMessage};
use crate::{CloseReason, EditId, GapReason, Prefix, PrefixSet, Scope, Seq, Timestamp};

/// Holds the resume cursors of about 600,000 tracks.
const MAX_RELAY_RESUME_BYTES: usize = 64 << 20;

/// A new record of a steady cursor uses only its first two cache lines.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Responder {
    slot: Slot,
    scheduler: Scheduler,
    policy: ResponderPolicy,
    /// In [`crate::wire::Chunk::DELAY_UNIT`] (L6).
    link_delay: u8,
    is_peer_short_of_cpu: bool,
    state: DirectionState,
    edit_validator: EditValidator,
    classes: ClassSet,
    /// Whether a client has sent an edit in the class of a share. It then gets `RATE`, as a relay does (L8).
    has_used_shares: bool,
    /// Those of the latest edit.
    edit_parameters: Parameters,
    /// Tracks that had a parked route when the peer's route limit was last reached.
    parked_tracks: Vec<TrackId>,
    /// The edit that is partly applied, with the `edit_id` that is in force after it.
    cut: Option<Box<(Cut, EditId)>>,
    /// The further cuts of a renewed grant.
    grant_edits: Vec<Edit>,
    /// The slices of input that are still to yield to route changes which a cut has blocked.
    input_yield_count: usize,
    uncovered_paths: ParkingQueue,
    /// When a route last lost coverage, for the cursors that had a live stream then. Others use `changed_at`.
    park_times: BTreeMap<TrackId, Timestamp>,
    /// Markers are due for the edits after this one.
    last_marker_id: EditId,
    request_times: request_times::RequestTimes,
    pub join_spans: crate::join_timing::OpenSpans,
    resume_cursors: ResumeCursors,
    listings: Listings,
    /// The scheduled announcements of paths that have several epochs.
    scheduled_epochs: BTreeSet<(PathId, TrackId)>,
    /// The tracks that have ended or become detached while their first announcement is scheduled.
    stopped_tracks: BTreeSet<TrackId>,
    /// The routes whose stall, or whose change from held to live, is still to be announced.
    switched_routes: BTreeSet<(TrackId, Scope)>,
    cursors: TrackMap<Cursor>,
    expiry_queue: expiry::ExpiryQueue,
    /// The first skipped record of each cursor that has sent only gaps since. Only the status reads it.
    skip_starts: BTreeMap<TrackId, Seq>,
    /// The live streams that have waited for a repair since their last chunk. A flag would add 8 bytes to a cursor.
    repair_waits: BTreeMap<TrackId, cursor::RepairWait>,
    held_fetches: held_fetches::HeldFetches,
    /// The tracks whose first announcement waits for an earlier epoch. They join `stopped_tracks` afterwards,
    /// because their origin may have been lost meanwhile.
    deferred_tracks: BTreeSet<TrackId>,
    overdue_routes: overdue::OverdueRoutes,
    /// Whether the last batch left nothing unsent.
    is_drained: bool,
    fetches: FetchJobs,
    /// Those of the paused cursors. A missing one has expired.
    leases: BTreeMap<TrackId, pauses::Lease>,
    events: VecDeque<ResponderEvent>,
}

/// What the peer may request, and how it is served. The default permits nothing.
#[derive(Clone, Debug, Default)]
pub struct ResponderPolicy {
    /// Whether interest and routes name origins. Otherwise they use [`Scope::ANY`].
    pub names_origins: bool,
    /// The prefixes within which the peer may have interest.
    pub subscribe: PrefixSet,
    pub denial: Option<DenialPolicy>,
    /// Whether `DENY` precedes the withdrawal of a denied track.
    pub reports_denials: bool,
    pub max_prefixes: usize,
    /// The routes that the peer accepts (E10).
    pub max_routes: usize,
    pub max_fetches: usize,
    pub max_resume_bytes: usize,
    pub max_edit_rate: Option<u32>,
    /// The lag at which records for the peer are skipped (D11).
    pub max_lag: Duration,
    /// The largest open group that the peer can join (D1).
    pub max_group_bytes: usize,
    /// Whether the time from an edit to each first frame counts as `join_time`.
    pub measures_joins: bool,
}

impl ResponderPolicy {
    /// Returns the policy for a peer that is a relay, which is trusted with every path.
    pub fn for_relay(context: &Context, requested_max_lag: Option<Duration>) -> Self {
        Self {
            subscribe: PrefixSet::all(),
            max_prefixes: context.limits.max_relay_entries,
            max_fetches: context.limits.max_relay_entries,
            max_routes: usize::MAX,
            max_resume_bytes: MAX_RELAY_RESUME_BYTES,
            max_lag: requested_max_lag.unwrap_or(Duration::MAX).min(context.timers.get_default_max_lag()),
            max_group_bytes: context.limits.max_group_bytes,
            ..Self::default()
        }
    }
}

/// A responder's read-only view of its endpoint: the store, and which of its tracks are offered.
pub trait TrackProvider {
    fn get_store(&self) -> &TrackStore;

    /// Returns the best availability of a track among the origins that `origin` selects.
    fn get_availability(&self, id: TrackId, scope: Scope) -> Availability;

    /// Starts to load what [`Self::get_availability`] reads into the CPU cache.
    fn prefetch_availability(&self, _ids: &[TrackId]) {}

    /// Returns whether track `id`, which is gone in `scope`, is live at another origin.
    fn has_other_origin(&self, id: TrackId, scope: Scope) -> bool {
        self.get_availability(id, Scope::ANY.with_class(scope.get_class())) == Availability::Live
    }

    /// Returns the gap that starts at the first missing record, if that record cannot be obtained (D2).
    fn find_gap(&self, missing: &MissingRecords, statistics: &mut Statistics) -> Option<GapRange>;

    /// Returns whether the first announcement of track `id` waits, because an earlier epoch of its path may be unknown (S3).
    fn awaits_earlier_epoch(&self, _id: TrackId, _scope: Scope) -> bool {
        false
    }

    /// Returns whether every live route of `origin` within `prefix` is known, and scheduled where it is due (E5).
    fn is_synced(&self, _scope: Scope, _prefix: &Prefix) -> bool {
        true
    }

    /// Returns the `seq` at which a new route of `track` starts (D3).
    fn get_start_seq(&self, _context: &Context, track: &Track, _scope: Scope) -> Seq {
        track.join.seq
    }
}

/// Records that a reader needs from one of `origins`, of which the first is not cached.
#[derive(Debug)]
pub struct MissingRecords {
    pub track: TrackId,
    pub scopes: SmallVec<[Scope; 2]>,
    pub seqs: Range<Seq>,
    /// Whether the reader has yet to get its first frame.
    pub is_joining: bool,
}

#[derive(Debug)]
pub enum ResponderEvent {
    /// The prefix gets `SYNCED` only after [`Responder::allow_synced`].
    PrefixAdded { scope: Scope, prefix: Prefix },
    /// It follows the additions of its edit.
    PrefixRemoved { scope: Scope, prefix: Prefix },
    /// The routes or fetches of a track's cursor changed. It `is_active` if it needs the track's records.
    CursorChanged { track: TrackId, entry: EntryId, is_active: bool },
    /// The cursor has expired, and `entry` may be reused.
    CursorRemoved { track: TrackId, entry: EntryId },
    /// The cursor waits for [`Responder::handle_records`] or [`Responder::wake_cursor`].
    RecordsMissing(MissingRecords),
    /// [`Responder::retry_deferred_announcements`] must follow.
    AnnouncementDeferred,
    /// The peer has no capacity for a route of `path` (E10).
    RouteRefused { scope: Scope, path: Path },
    /// A gap replaced records of the live stream.
    RecordsSkipped(GapReason),
    /// A gap of the [`TrackProvider`] replaced records that have expired, or were skipped upstream.
    RecordsLost { track: TrackId, is_fetch: bool },
    /// A listing needs [`Responder::allow_synced`] again, because an origin lost its synced state first.
    ListingUnsynced { scope: Scope, prefix: Prefix },
}

impl Responder {
    pub fn new(slot: Slot) -> Self {
        let (policy, state, edit_validator, cut, uncovered_paths, last_marker_id, request_times) =
            Default::default();
        let (resume_cursors, listings, cursors, scheduler, fetches, events) = Default::default();
        Self {
            slot,
            policy,
            state,
            edit_validator,
            cut,
            classes: ClassSet::default(),
            has_used_shares: false,
            edit_parameters: Parameters::default(),
            parked_tracks: Vec::new(),
            grant_edits: Vec::new(),
            link_delay: 0,
            is_peer_short_of_cpu: false,
            leases: BTreeMap::new(),
            park_times: BTreeMap::new(),
            overdue_routes: BTreeMap::new(),
            input_yield_count: 0,
            uncovered_paths,
            last_marker_id,
            request_times,
            join_spans: Default::default(),
            resume_cursors,
            listings,
            scheduled_epochs: BTreeSet::new(),
            stopped_tracks: BTreeSet::new(),
            switched_routes: BTreeSet::new(),
            skip_starts: BTreeMap::new(),
            repair_waits: BTreeMap::new(),
            held_fetches: Default::default(),
            deferred_tracks: BTreeSet::new(),
            cursors,
            expiry_queue: Default::default(),
            is_drained: false,
            scheduler,
            fetches,
            events,
        }
    }

    pub fn set_policy(&mut self, policy: ResponderPolicy) {
        self.policy = policy;
    }

    pub fn set_link_delay(&mut self, link_delay: u8) {
        self.link_delay = link_delay;
    }

    pub fn set_peer_shortage(&mut self, is_short_of_cpu: bool) {
        self.is_peer_short_of_cpu = is_short_of_cpu;
    }

    pub fn get_state(&self) -> &DirectionState {
        &self.state
    }

    #[inline]
    pub fn find_cursor(&self, id: TrackId) -> Option<EntryId> {
        self.cursors.find(id)
    }

    /// Removes a prefix of a closed session. These include every one that was reported as added and not as removed.
    pub fn pop_prefix(&mut self) -> Option<(Scope, Prefix)> {
        let key = self
            .cut
            .as_mut()
            .and_then(|cut| cut.0.pop_removed_prefix())
            .or_else(|| self.state.pop_prefix())?;
        self.listings.remove(&key);
        Some(key)
    }

    /// Removes a cursor of a closed session.
    pub fn pop_cursor(&mut self) -> Option<(TrackId, EntryId)> {
        self.cursors.pop_entry().map(|(entry, cursor)| (cursor.track, entry))
    }

    pub fn get_edit_parameters(&self) -> &Parameters {
        &self.edit_parameters
    }

    /// Returns whether track `id` is announced, and the peer lacks no record below `end` that it has asked for.
    pub fn has_sent(&self, id: TrackId, end: Seq) -> bool {
        self.cursors
            .get(id)
            .is_some_and(|cursor| cursor.routes.has_active() && !cursor.needs_records_below(end))
    }

    pub fn count_cursors(&self) -> usize {
        self.cursors.len()
    }

    pub fn count_listings(&self) -> usize {
        self.listings.len()
    }

    pub fn count_fetches(&self) -> usize {
        self.fetches.len()
    }

    /// Returns whether the last batch left nothing unsent, and no fetch is unanswered.
    pub fn is_caught_up(&self) -> bool {
        self.is_drained && self.fetches.len() == 0 && !self.has_route_changes()
    }

    /// Returns whether records wait because the last batch was full, and not only for the next one.
    pub fn has_record_backlog(&self) -> bool {
        !self.is_drained && self.has_queued_records()
    }

    /// Returns whether no cursor or fetch lacks a record of which it has been told.
    #[inline]
    pub fn has_sent_all_records(&self) -> bool {
        !self.scheduler.has_queued_cursors()
            && self.scheduler.chunks.is_empty()
            && self.fetches.len() == 0
            && self.repair_waits.is_empty()
            && self.leases.is_empty()
    }

    pub fn has_route_changes(&self) -> bool {
        self.listings.has_output()
    }

    /// Returns the oldest unread event.
    #[inline]
    pub fn poll_event(&mut self) -> Option<ResponderEvent> {
        self.events.pop_front()
    }

    pub fn iter_events(&self) -> impl Iterator<Item = &ResponderEvent> + Clone {
        self.events.iter()
    }

    /// Handles a message of the peer's requester. An error closes the session.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        match message {
            TrackMessage::Edit { edit_id, is_last, edit } => {
                self.handle_edit(context, store, edit_id, is_last, edit)
            }
            TrackMessage::Fetch(fetch) => self.handle_fetch(context, store, fetch),
            TrackMessage::Resume(resume) => {
                if self.policy.subscribe.covers(&resume.path) {
                    self.report_resumed_denial(context, store, &resume);
                    self.resume_cursors.insert(context, resume, self.policy.max_resume_bytes);
                }
                Ok(())
            }
            _ => Err(CloseReason::unexpected_message(&message)),
        }
    }

    /// Drops the responder of a closed session.
    pub fn free(self, context: &mut Context) {
        context.free_in_slices(self.state.into_prefixes());
    }

    /// Frees spare buffer capacity, and the resume cursors if the peer has sent none for one retention.
    pub fn trim_memory(&mut self, context: &mut Context) {
        self.scheduler.shrink_queues();
        self.events.shrink_to_fit();
        self.resume_cursors.expire(context);
        self.leases.retain(|id, _| self.cursors.find(*id).is_some());
    }
}

impl Index<EntryId> for Responder {
    type Output = Cursor;

    #[inline]
    fn index(&self, entry: EntryId) -> &Cursor {
        &self.cursors[entry]
    }
}
