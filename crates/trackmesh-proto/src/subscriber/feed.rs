//! The tracks that a subscriber or watcher has received, and their routes across sessions (E7, D5).

use std::collections::VecDeque;
use std::ops::Range;

use crate::batch::Batch;
use crate::budget::WorkBudget;
use crate::client::Client;
use crate::context::{Channel, Context};
use crate::interest::{Availability, RouteState};
use crate::requester::{Requester, RequesterEvent, RequesterPolicy};
use crate::statistics::Counter;
use crate::store::{TrackId, TrackStore, Usage};
use crate::wire::{Edit, GapRange, PlaneKind, PlaneMessage, Record, RecordKind};
use crate::{CloseReason, OriginFilter, Path, Prefix, PrefixSet, Seq};

/// A subscriber keeps only the open group, so small segments are reused while still in the CPU cache.
const MAX_SEGMENT_BYTES: usize = 4 * 1024;

pub(super) struct Feed {
    channel: Channel,
    store: TrackStore,
    /// Without a session, it has no routes.
    requester: Requester,
    connection: Connection,
    events: VecDeque<FeedEvent>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Connection {
    Established,
    /// The session has closed, and routes are held for the grace period.
    Reconnecting,
    Lost,
}

#[derive(Debug)]
pub(super) enum FeedEvent {
    /// The marker of the oldest outstanding edit arrived. [`Feed::park_routes`] must precede further input.
    EditApplied,
    Synced(Prefix),
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
    /// A record or gap of the track arrived, or a fetch for it ended.
    TrackReadable(TrackId),
}

impl Feed {
    pub fn new(context: &Context, plane: PlaneKind) -> Self {
        let channel = Client::get_channel(plane);
        let store = TrackStore::new(context, plane, MAX_SEGMENT_BYTES);
        Self {
            channel,
            store,
            requester: Requester::new(channel),
            connection: Connection::Lost,
            events: VecDeque::new(),
        }
    }

    #[inline]
    pub fn get_store(&self) -> &TrackStore {
        &self.store
    }

    pub fn get_requester(&self) -> &Requester {
        &self.requester
    }

    pub fn get_connection(&self) -> Connection {
        self.connection
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<FeedEvent> {
        self.events.pop_front()
    }

    #[inline]
    fn get_route(&self, id: TrackId) -> Option<RouteState> {
        self.requester.get_track(id)?.routes.get(OriginFilter::ANY)
    }

    #[inline]
    pub fn is_detached(&self, id: TrackId) -> bool {
        self.get_route(id) == Some(RouteState::Detached)
    }

    pub fn get_availability(&self, id: TrackId) -> Availability {
        match self.get_route(id) {
            Some(RouteState::Live) => Availability::Live,
            Some(RouteState::Detached) => Availability::Detached,
            _ if self.connection == Connection::Lost || self.is_synced(&self.store[id].path) => {
                Availability::Gone
            }
            _ => Availability::Held,
        }
    }

    /// Returns whether the track is live or held.
    pub fn is_available(&self, id: TrackId) -> bool {
        self.get_availability(id) >= Availability::Held
    }

    /// Returns whether the current session has listed every live route within `prefix` (E5).
    pub fn is_synced(&self, prefix: &Prefix) -> bool {
        self.requester.get_state().get_synced().get(OriginFilter::ANY).covers(prefix)
    }

    pub fn set_connection(&mut self, context: &Context, connection: Connection) {
        self.connection = connection;
        if connection == Connection::Established {
            self.requester.set_policy(RequesterPolicy::for_relay(&context.limits));
        }
        self.report_tracks(Prefix::root().to_range());
    }

    /// Reports a change of the tracks in `paths` that have no active route.
    fn report_tracks(&mut self, paths: Range<Path>) {
        for id in self.store.get_index().iter_range(OriginFilter::ANY, paths) {
            if !self.get_route(id).is_some_and(RouteState::is_active) {
                self.events.push_back(FeedEvent::TrackChanged(id));
            }
        }
    }

    /// Removes the routes of the session that has closed. [`Self::set_connection`] reports the change.
    pub fn remove_routes(&mut self) {
        let requester = std::mem::replace(&mut self.requester, Requester::new(self.channel));
        requester.iter_tracks().for_each(|inbound| self.store.clear_inbound_routes(inbound.id));
    }

    pub fn request_edit(&mut self, context: &mut Context, edit: Edit) {
        self.requester.request_edit(context, edit);
    }

    /// Cuts the interest set in force to `grant`, as the relay has done.
    pub fn apply_grant(&mut self, context: &mut Context, grant: &PrefixSet) -> Result<(), CloseReason> {
        let edit = Edit::restrict(self.requester.get_state().get_interest().get(OriginFilter::ANY), grant);
        // The application must not request an edit while the cut is partly applied.
        let budget = std::mem::replace(&mut context.budget, WorkBudget::UNLIMITED);
        let result = self.requester.start_cut(context, &self.store, edit);
        context.budget = budget;
        // The cut answers no request.
        self.requester.poll_event();
        result
    }

    pub fn advance_cut(&mut self, context: &mut Context) -> Result<(), CloseReason> {
        self.requester.advance_cut(context, &self.store)?;
        self.handle_requester_events();
        Ok(())
    }

    /// Parks the routes that applied edits have uncovered.
    pub fn park_routes(&mut self, context: &mut Context) {
        while !self.requester.park_uncovered_routes(context, &self.store) {}
    }

    #[inline]
    pub fn prefetch_records(&self, input: &[u8]) -> usize {
        if self.store.exceeds_cpu_cache() {
            self.requester.prefetch_records(&self.store, input, |_, _| {})
        } else {
            0
        }
    }

    #[inline]
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        record: &Record<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        let received = self.requester.handle_record(context, &mut self.store, record, encoded_bytes)?;
        if received.is_repair {
            self.handle_requester_events();
        }
        if received.is_new {
            self.events.push_back(FeedEvent::TrackReadable(received.track));
            if matches!(record.kind, RecordKind::End { .. }) {
                self.events.push_back(FeedEvent::TrackChanged(received.track));
            }
        }
        Ok(())
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        plane: PlaneKind,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        if plane != self.channel.plane {
            return Err(CloseReason::unexpected_message(&message));
        }
        let result = self.requester.handle_message(context, &mut self.store, message);
        self.handle_requester_events();
        result
    }

    fn handle_requester_events(&mut self) {
        while let Some(event) = self.requester.poll_event() {
            match event {
                RequesterEvent::EditApplied { .. } => self.events.push_back(FeedEvent::EditApplied),
                RequesterEvent::Synced { prefix, listed_paths, .. } => {
                    listed_paths.into_iter().for_each(|paths| self.report_tracks(paths));
                    self.events.push_back(FeedEvent::Synced(prefix));
                }
                RequesterEvent::RouteActivated { track, .. } => {
                    self.events.push_back(FeedEvent::TrackChanged(track))
                }
                RequesterEvent::RouteWithdrawn { track, was_active, .. } => {
                    self.store.clear_inbound_routes(track);
                    self.events.extend(was_active.then_some(FeedEvent::TrackChanged(track)));
                }
                RequesterEvent::RepairProgressed(track) => {
                    self.events.push_back(FeedEvent::TrackReadable(track))
                }
            }
        }
    }

    pub fn write_requests(&mut self, context: &mut Context, batch: &mut Batch<'_>) {
        self.requester.write_edits(context, &self.store, batch, |_, _| None);
        self.requester.write_fetches(context, &self.store, batch);
    }

    /// Returns the gap that starts at the first of `seqs`, which is not cached. Otherwise that record is
    /// on its way if the track has a route, fetched if necessary.
    pub fn resolve_missing(
        &mut self,
        context: &mut Context,
        id: TrackId,
        seqs: Range<Seq>,
        is_joining: bool,
    ) -> Option<GapRange> {
        let has_route = self.get_route(id).is_some_and(RouteState::is_active);
        let withdrawn_gaps = self.store.get_withdrawn_gaps(id).filter(|_| !self.is_available(id));
        let mut stored_gaps =
            self.requester.get_gaps(id).filter(|_| has_route).into_iter().chain(withdrawn_gaps);
        let gap = stored_gaps.find_map(|gaps| gaps.find(seqs.start, is_joining));
        context.statistics.add(Counter::GapsForwarded, gap.is_some().into());
        if gap.is_none() && has_route {
            self.requester.request_records(context, &self.store, id, OriginFilter::ANY, seqs);
        }
        gap
    }

    /// Drops the delivered records of a track before the group start `seq`.
    pub fn evict_before(&mut self, id: TrackId, seq: Seq) {
        self.store.evict_before(id, seq);
    }

    pub fn enforce_cache_limit(&mut self, context: &mut Context) {
        self.store.enforce_cache_limit(context, &());
    }

    pub fn advance_sweep(&mut self, context: &mut Context, is_referenced: impl Fn(TrackId) -> bool) {
        let mut step = self.store.advance_sweep(context);
        while let Some(id) = step.pop_track(&self.store) {
            self.store.expire_records(context, &(), id);
            self.requester.expire_gaps(context, &(), id);
            self.store.expire_track(context, id, Usage::from_reference(is_referenced(id)));
        }
    }
}

impl std::ops::Index<TrackId> for Feed {
    type Output = crate::store::Track;

    #[inline]
    fn index(&self, id: TrackId) -> &Self::Output {
        &self.store[id]
    }
}
