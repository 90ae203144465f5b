//! The role of a client that has an interest set: a subscriber or a watcher.

use crate::InterestClass;
use crate::Scope;
use crate::wire::{Chunk, QueryBody};
use std::collections::{BTreeSet, VecDeque};

use super::first_dials::FirstDials;
use super::inbound_tracks::{FeedEvent, InboundTracks};
use super::interest::{Interest, Request};
use super::lost_relays::LostRelays;
use super::recalls::Recalls;
use super::track_switch::{INTERNAL_EDIT_ID, SwitchFilter};
use crate::batch::Batch;
use crate::budget::Work;
use crate::client::{Client, LagSample, Overload, OverloadReport};
use crate::context::Context;
use crate::engine::{Engine, Role};
use crate::node::Node;
use crate::requester::Requester;
use crate::session::{HeartbeatNeed, Session, SessionTable};
use crate::slot::Slot;
use crate::store::InboundChunk;
use crate::store::{TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::{Edit, Hello, SessionMessage, TrackMessage};
use crate::{ClientConfig, CloseReason, GapReason, PeerKind, Prefix, PrefixSet, SessionId, Timestamp};

/// What turns a [`InboundTracks`] into the events of an application.
pub(super) trait Consumer: Default {
    /// The class of the interest set.
    const CLASS: InterestClass;

    /// Returns the filter of the switches in progress, and the events that have yet to pass it.
    #[inline]
    fn find_switch_filter(&mut self) -> Option<(&mut SwitchFilter, &mut VecDeque<crate::Event>)> {
        None
    }

    /// `request` is in force, and `interest` is the resulting set.
    fn handle_applied(
        &mut self,
        _context: &mut Context,
        _inbound_tracks: &mut InboundTracks,
        _request: &Request,
        _interest: &PrefixSet,
    ) {
    }
    /// Follows `handle_applied` before any other call, for the work that grows with the number of tracks.
    fn handle_removed(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    );
    fn handle_synced(&mut self, context: &mut Context, inbound_tracks: &mut InboundTracks, prefix: Prefix);
    fn handle_track_changed(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        interest: &PrefixSet,
    );
    fn handle_track_readable(
        &mut self,
        _context: &mut Context,
        _inbound_tracks: &mut InboundTracks,
        _id: TrackId,
    ) {
    }
    /// The sweep visits each track that [`Self::needs_records`] once a second.
    fn handle_track_swept(&mut self, _context: &mut Context, _inbound_tracks: &InboundTracks, _id: TrackId) {}
    fn handle_track_overdue(&mut self, _context: &Context, _inbound_tracks: &InboundTracks, _id: TrackId) {}
    fn handle_message(
        &mut self,
        _context: &mut Context,
        _inbound_tracks: &mut InboundTracks,
        _message: SessionMessage<'_>,
        _interest: &PrefixSet,
    ) {
    }

    /// Returns whether the cached records of the track are still to be delivered, however old they are.
    fn needs_records(&self, _id: TrackId) -> bool {
        false
    }

    /// Returns when track `id` was first announced in its current coverage, if its records are delivered.
    fn get_announcement_time(&self, _id: TrackId) -> Option<crate::Timestamp> {
        None
    }

    /// Returns whether it holds `id`, which keeps the track from being freed.
    fn refers_to(&self, _id: TrackId) -> bool {
        false
    }
    fn handle_timer(&mut self, _context: &mut Context, _inbound_tracks: &mut InboundTracks, _timer: Timer) {}
}

pub(super) struct Receiver<C> {
    pub client: Client,
    inbound_tracks: InboundTracks,
    interest: Interest,
    consumer: C,
    /// A request that is in force and reported, and whose tracks are still to be visited.
    unfinished_cut: Option<Request>,
    /// Added prefixes whose `Synced` event is still due.
    unsynced: BTreeSet<Prefix>,
    first_dials: FirstDials,
    /// Whether a complete listing is unreported, because a fallback may be in another partition.
    has_deferred_listing: bool,
    recalls: Recalls,
    lost_relays: LostRelays,
    /// Whether a relay has just refused a request, which must then not be applied.
    is_refused: bool,
}

impl<C: Consumer> Receiver<C> {
    pub fn build_engine(now: Timestamp, config: ClientConfig) -> Engine<Self> {
        let client = Client::new(PeerKind::Subscriber, config);
        let node = client.build_node(now);
        let max_lag = client
            .get_config()
            .max_lag
            .filter(|max_lag| C::CLASS.has_records() && *max_lag < node.timers().retention / 10 * 9);
        let inbound_tracks = InboundTracks::new(
            &node.context,
            Scope::ANY.with_class(max_lag.map_or(C::CLASS, InterestClass::from_max_lag)),
            max_lag,
        );
        let (interest, consumer, unfinished_cut, unsynced, recalls, lost_relays, is_refused) =
            Default::default();
        let (first_dials, has_deferred_listing) = Default::default();
        Engine::new(
            node,
            Self {
                client,
                inbound_tracks,
                first_dials,
                has_deferred_listing,
                interest,
                consumer,
                unfinished_cut,
                unsynced,
                recalls,
                lost_relays,
                is_refused,
            },
        )
    }

    pub fn get_consumer(&self) -> &C {
        &self.consumer
    }

    #[inline]
    pub fn get_consumer_mut(&mut self) -> &mut C {
        &mut self.consumer
    }

    pub fn get_inbound_tracks(&self) -> &InboundTracks {
        &self.inbound_tracks
    }

    pub fn get_consumer_and_inbound_tracks(&mut self) -> (&mut C, &mut InboundTracks) {
        (&mut self.consumer, &mut self.inbound_tracks)
    }

    /// Returns the interest set after all requested edits.
    pub fn get_requested_interest(&self) -> &PrefixSet {
        &self.interest.requested
    }

    /// Queues `edit`, and returns its `edit_id`.
    pub fn request_edit(&mut self, context: &mut Context, edit: Edit) -> u64 {
        let edit_id = self.interest.push_request(context.now, edit);
        self.advance_requests(context);
        edit_id
    }

    pub fn set_interest(&mut self, context: &mut Context, prefixes: &PrefixSet) -> u64 {
        self.interest.target = None;
        self.request_edit(context, Edit::between(Scope::ANY, &self.interest.requested, prefixes))
    }

    /// Filters the new events, and requests the edits that switches need. Returns whether there were any such edits.
    #[inline]
    pub fn advance_switches(&mut self, context: &mut Context) -> bool {
        let Some((filter, events)) = self.consumer.find_switch_filter() else { return false };
        filter.filter_events(context.now, events, &self.interest.requested, &self.inbound_tracks);
        if self.unfinished_cut.is_none() {
            filter.forget_removed_prefixes();
        }
        let mut has_edits = false;
        while let Some(edit) = filter.poll_edit(&self.interest.requested) {
            self.interest.push_numbered_request(context.now, INTERNAL_EDIT_ID, edit);
            (self.interest.target, has_edits) = (None, true);
        }
        if has_edits {
            self.advance_requests(context);
        }
        has_edits
    }

    pub fn set_granted_interest(&mut self, context: &mut Context, prefixes: PrefixSet) {
        self.interest.target = Some(prefixes);
        let edit = self.interest.build_target_edit().expect("`target` is set");
        self.request_edit(context, edit);
    }

    pub fn follow_grants(&mut self) {
        self.interest.target = Some(PrefixSet::all());
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.client.renew_token(context, token);
    }

    /// Gives each active session its shares of a split, or else all tracks.
    fn assign_shares(&mut self, context: &mut Context) {
        self.client.set_prefix_count(self.interest.requested.len().max(self.interest.applied.len()));
        // A change of shares is an edit, which must wait for `GRANT`.
        for slot in self.client.iter_active_slots().filter(|_| !self.client.is_renewing()) {
            let accepts_shares = self.client.accepts_shares(slot);
            if accepts_shares && self.client.needs_rates() {
                self.inbound_tracks.request_rates(context, slot);
            }
            let split = self.client.get_split().filter(|_| accepts_shares);
            self.inbound_tracks.assign_shares(context, slot, split, || self.interest.build_sent_set(slot));
        }
    }

    /// Sends the queued requests or, without a session, applies them locally.
    fn advance_requests(&mut self, context: &mut Context) {
        self.assign_shares(context);
        if self.client.get_primary().is_none() {
            while let Some(request) = self.interest.apply_oldest_request() {
                self.start_cut(context, request);
                self.finish_cut(context);
            }
        } else if self.client.is_renewing() {
            self.client.wake_sessions(context);
        } else {
            for slot in self.client.iter_active_slots() {
                self.interest.send_edits(slot, |edit| self.inbound_tracks.request_edit(context, slot, edit));
            }
        }
    }

    /// Returns whether `Synced` waits for a fallback that may list other tracks than the active sessions, or for a cut
    /// that may remove its prefix.
    fn try_defer_listing(&mut self, now: Timestamp) -> bool {
        let should_defer = self.first_dials.is_pending(now)
            || self.client.has_pending_activation()
            || self.unfinished_cut.is_some();
        self.has_deferred_listing |= should_defer;
        should_defer
    }

    /// Reports the added prefixes within `ancestor` whose listings are complete.
    fn report_synced(&mut self, context: &mut Context, ancestor: &Prefix) {
        self.recalls.handle_listing(context, &self.inbound_tracks, ancestor);
        self.report_listed_prefixes(context, ancestor);
    }

    fn report_listed_prefixes(&mut self, context: &mut Context, ancestor: &Prefix) {
        if self.try_defer_listing(context.now) {
            return;
        }
        for prefix in Vec::from_iter(
            self.unsynced.extract_if(ancestor.to_range(), |prefix| self.inbound_tracks.is_synced(prefix)),
        ) {
            self.consumer.handle_synced(context, &mut self.inbound_tracks, prefix);
        }
    }

    fn send_recalls(&mut self, context: &mut Context, sessions: &SessionTable) {
        self.recalls.send_recalls(context, sessions, &self.client, &self.interest, &self.inbound_tracks);
        if let Some(slot) = self.client.get_primary().filter(|slot| self.recalls.has_recalled(*slot)) {
            self.lost_relays.report_crashes(context, slot);
        }
    }

    fn handle_grant(&mut self, node: &mut Node, slot: Slot, grant: &PrefixSet) -> Result<(), CloseReason> {
        let context = &mut node.context;
        if self.client.handle_grant(context, slot)? {
            self.inbound_tracks.apply_grant(context, slot, grant)?;
            if let Some(request) = self.interest.restrict(context.now, grant) {
                self.start_cut(context, request);
                self.finish_cut(context);
            }
            self.interest.follow_grant(context.now, grant);
            self.redial_diverged_sessions(node);
        }
        self.client.mark_changed();
        Ok(())
    }

    /// The cuts differ if a session has missed a token, or if its relay ignores or refuses it.
    fn redial_diverged_sessions(&self, node: &mut Node) {
        for slot in self.client.iter_active_slots() {
            if self.client.iter_renewing_slots().all(|other| other != slot)
                && !self.inbound_tracks.has_interest(slot, &self.interest.build_sent_set(slot))
            {
                self.client.redial_for_renewal(node, slot);
            }
        }
    }

    fn start_cut(&mut self, context: &mut Context, request: Request) {
        self.consumer.handle_applied(context, &mut self.inbound_tracks, &request, &self.interest.applied);
        self.recalls.handle_applied(&request, &self.interest.applied);
        self.unfinished_cut = Some(request);
        context.schedule_work(Timer::Cut);
    }

    /// Parks and ends the uncovered tracks. It precedes further input, timers and a close.
    #[inline]
    fn sample_path_lag(&mut self, context: &mut Context, slot: Slot, chunk: &Chunk<'_>) {
        if chunk.queue_delay > 0 {
            let link_delay = self.inbound_tracks.get_requester(slot).map_or(0, Requester::get_link_delay);
            let lag = Chunk::decode_delay(chunk.queue_delay.saturating_add(link_delay));
            self.client.sample_session_lag(context, slot, LagSample::Path(lag));
        }
    }

    #[inline]
    fn finish_cut(&mut self, context: &mut Context) {
        let Some(Request { edit, .. }) = self.unfinished_cut.take() else { return };
        self.inbound_tracks.park_routes(context);
        self.consumer.handle_removed(context, &mut self.inbound_tracks, &edit.remove, &self.interest.applied);
        for prefix in &edit.remove {
            self.unsynced.remove(prefix);
        }
        for prefix in edit.add {
            // Another session may still cover the prefix, and so count as synced without announcing these tracks again.
            if self.client.iter_active_slots().nth(1).is_some() {
                for id in Vec::from_iter(
                    self.inbound_tracks.get_store().get_index().iter_range(Scope::ANY, prefix.to_range()),
                ) {
                    self.consumer.handle_track_changed(
                        context,
                        &mut self.inbound_tracks,
                        id,
                        &self.interest.applied,
                    );
                }
            }
            self.recalls.handle_listing(context, &self.inbound_tracks, &prefix);
            if self.inbound_tracks.is_synced(&prefix) && !self.try_defer_listing(context.now) {
                self.consumer.handle_synced(context, &mut self.inbound_tracks, prefix);
            } else {
                self.unsynced.insert(prefix);
            }
        }
    }
}

impl<C: Consumer> Role for Receiver<C> {
    const CORRECTS_SUSPENSIONS: bool = true;

    fn handle_opened(&mut self, node: &mut Node, session: SessionId) {
        self.client.handle_opened(node, session.into());
    }

    fn build_hello(&self, session: &Session) -> Hello {
        self.client.build_hello(session.options.relay_index)
    }

    fn reconcile_close(&mut self, node: &Node, slot: Slot, reason: CloseReason) -> CloseReason {
        self.client.reconcile_close(node, slot, reason)
    }

    fn handle_established(&mut self, node: &mut Node, session: SessionId) -> Result<(), CloseReason> {
        self.client.handle_established(node, session.into());
        if C::CLASS.has_records() {
            self.lost_relays.handle_established(&node.sessions[session.into()]);
        }
        self.first_dials.handle_established(&node.context, &node.sessions[session.into()].options);
        Ok(())
    }

    fn handle_usability_change(&mut self, _node: &mut Node, _session: SessionId, _is_usable: bool) {
        self.client.mark_changed();
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        let (context, slot) = (&mut node.context, session.id.into());
        self.finish_cut(context);
        self.recalls.handle_closed(context, session);
        self.lost_relays.handle_closed(context.now, session, self.client.is_draining(slot));
        self.is_refused = !session.is_standby && reason.code.is_refusal();
        self.first_dials.record_end(session.options.relay_index);
        self.client.handle_closed(slot);
        self.interest.handle_closed(slot);
        self.inbound_tracks.remove_link(context, slot);
    }

    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        self.finish_cut(context);
        self.inbound_tracks.advance_cut(context, slot)
    }

    #[inline]
    fn resolve_chunks(&self, slot: Slot, chunks: &mut [InboundChunk<'_>]) {
        self.inbound_tracks.resolve_chunks(slot, chunks);
    }

    #[inline]
    fn append_chunks(&mut self, context: &mut Context, slot: Slot, chunks: &[InboundChunk<'_>]) -> usize {
        self.finish_cut(context);
        // Source selection and switches observe each delivery, so their chunks are delivered before the next is stored.
        let max_count = match self.consumer.find_switch_filter() {
            None => self.inbound_tracks.count_single_epoch_chunks(chunks).max(1),
            Some(_) => 1,
        };
        let count = self.inbound_tracks.append_chunks(context, slot, &chunks[..max_count]);
        chunks[..count].iter().for_each(|chunk| self.sample_path_lag(context, slot, &chunk.chunk));
        count
    }

    #[inline]
    fn handle_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        // The cut may be that of another session.
        self.finish_cut(context);
        self.sample_path_lag(context, slot, chunk);
        self.inbound_tracks.handle_chunk(context, slot, chunk, encoded_bytes)
    }

    fn handle_track_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        self.finish_cut(context);
        if let TrackMessage::Gap { fetch_id: None, gap, .. } = &message
            && matches!(gap.reason, GapReason::Overload | GapReason::Expired)
        {
            self.client.sample_session_lag(context, slot, LagSample::Skip);
        }
        self.inbound_tracks.handle_message(context, slot, message)
    }

    fn handle_peer_limits(&mut self, node: &mut Node, session: SessionId) {
        self.client.handle_established(node, session.into());
    }

    fn handle_session_message(
        &mut self,
        node: &mut Node,
        session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        self.finish_cut(&mut node.context);
        if let SessionMessage::Query(query) = &message
            && let QueryBody::Overload { source_id, throughput, .. } = query.body
        {
            self.client.handle_source_overload(
                node,
                session.into(),
                query.scope.get_origin(),
                source_id,
                throughput,
            );
        }
        if let SessionMessage::Query(query) = &message
            && matches!(query.body, QueryBody::Tombstones { .. })
        {
            self.recalls.handle_page(session.into(), query.query_id);
        }
        match message {
            SessionMessage::Grant(grant) => self.handle_grant(node, session.into(), &grant)?,
            SessionMessage::TokenRefused(_) => {
                self.client.handle_message(node, session.into(), message)?;
                self.redial_diverged_sessions(node);
            }
            SessionMessage::Query(answer) if matches!(answer.body, QueryBody::Padding { .. }) => {
                self.client.handle_padding(&mut node.context, session.into(), &answer)
            }
            SessionMessage::Query(_) | SessionMessage::PrefixGap { .. } => self.consumer.handle_message(
                &mut node.context,
                &mut self.inbound_tracks,
                message,
                &self.interest.applied,
            ),
            SessionMessage::Rate { alias, rate } => {
                self.inbound_tracks.handle_rate(session.into(), alias, rate)?
            }
            SessionMessage::Overdue(overdue) => {
                self.inbound_tracks.handle_overdue(&mut node.context, session.into(), overdue)
            }
            SessionMessage::Deny { path, epoch, is_denied } => {
                self.inbound_tracks.observe_denial(&path, epoch, is_denied)
            }
            message => self.client.handle_message(node, session.into(), message)?,
        }
        Ok(())
    }

    fn handle_ack(&mut self, context: &mut Context, slot: Slot, _bytes_read: u64) {
        self.inbound_tracks.handle_ack(context.now, slot);
        if !self.inbound_tracks.check_listings(slot)
            && self
                .inbound_tracks
                .iter_unlisted_prefixes(slot)
                .any(|prefix| self.interest.applied.contains(prefix) && !self.unsynced.contains(prefix))
            && self.unfinished_cut.is_none()
        {
            self.client.record_overload(context, slot, Overload::Listing, OverloadReport::default());
        }
    }

    fn handle_heartbeat(&mut self, node: &mut Node) {
        self.client.check_standbys(node);
        self.client.probe_standbys(node);
    }

    #[inline]
    fn get_heartbeat_need(&self, node: &Node, session: &Session) -> HeartbeatNeed {
        let has_interest = !(self.interest.requested.is_empty() && self.interest.applied.is_empty());
        self.client.get_heartbeat_need(node, session, has_interest)
    }

    fn handle_stall(&mut self, node: &mut Node, session: SessionId, start: Timestamp) {
        self.client.sample_session_lag(&node.context, session.into(), LagSample::Stall(start));
    }

    fn handle_link_delays(&mut self, context: &Context, slot: Slot, inbound_delay: u8, _outbound_delay: u8) {
        self.inbound_tracks.set_link_delay(slot, inbound_delay);
        self.client.sample_session_lag(context, slot, LagSample::Link(Chunk::decode_delay(inbound_delay)));
    }

    fn finish_input(&mut self, context: &mut Context, slot: Slot) {
        self.inbound_tracks.handle_input(context.now, slot);
        self.inbound_tracks.enforce_cache_limit(context);
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        self.client
            .update_share_rates(node.now(), || self.inbound_tracks.iter_live_tracks(&self.interest.applied));
        if self.client.select_sessions(node) {
            self.finish_cut(&mut node.context);
            for slot in self.client.iter_active_slots() {
                self.inbound_tracks.update_link(&mut node.context, slot, node.sessions[slot].is_working());
                self.inbound_tracks
                    .set_heartbeat_interval(slot, node.sessions[slot].get_heartbeat_interval(node.timers()));
            }
            if std::mem::take(&mut self.is_refused) {
                self.assign_shares(&mut node.context);
            } else {
                self.advance_requests(&mut node.context);
            }
            self.send_recalls(&mut node.context, &node.sessions);
        }
        let context = &mut node.context;
        while let Some(event) = self.inbound_tracks.poll_event() {
            match event {
                FeedEvent::TrackReadable(id) => {
                    self.consumer.handle_track_readable(context, &mut self.inbound_tracks, id)
                }
                FeedEvent::TrackOverdue(id) => {
                    self.consumer.handle_track_overdue(context, &self.inbound_tracks, id)
                }
                FeedEvent::TrackChanged(id) => {
                    context.budget.spend(Work::Change, 1);
                    self.consumer.handle_track_changed(
                        context,
                        &mut self.inbound_tracks,
                        id,
                        &self.interest.applied,
                    );
                }
                FeedEvent::EditApplied(slot) => {
                    // The application learns of the edit before the client visits the tracks that it uncovers.
                    context.budget.exhaust();
                    match self.interest.handle_marker(slot) {
                        Some(request) => self.start_cut(context, request),
                        None => self.inbound_tracks.park_routes(context),
                    }
                    self.advance_requests(context);
                }
                FeedEvent::SharesChanged => self.inbound_tracks.park_routes(context),
                FeedEvent::Synced(prefix) => {
                    // A session that lags behind another may list an ancestor of the applied prefixes.
                    self.report_synced(context, &prefix);
                    self.send_recalls(context, &node.sessions);
                }
            }
        }
        if std::mem::take(&mut self.has_deferred_listing) {
            self.report_listed_prefixes(context, &Prefix::root());
        }
        if self.recalls.has_changes() {
            self.send_recalls(context, &node.sessions);
        }
        if self.advance_switches(context) {
            self.process_events(node);
        }
    }

    fn write_output(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool {
        let has_edits_in_flight = self.interest.has_edits_in_flight(session.into())
            || self.inbound_tracks.awaits_markers(session.into());
        self.client.write_token(session.into(), has_edits_in_flight, batch);
        self.inbound_tracks.write_requests(&mut node.context, session.into(), batch);
        !batch.has_capacity()
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        let context = &mut node.context;
        self.finish_cut(context);
        match timer {
            Timer::Cut => {}
            Timer::Sweep => self.inbound_tracks.advance_sweep(context, &mut self.consumer),
            Timer::Reconnect => self.inbound_tracks.end_grace_period(),
            Timer::Standby => self.client.mark_changed(),
            _ => self.consumer.handle_timer(context, &mut self.inbound_tracks, timer),
        }
    }

    fn get_store(&self) -> &TrackStore {
        self.inbound_tracks.get_store()
    }

    fn get_requester(&self, slot: Slot) -> Option<&Requester> {
        self.inbound_tracks.get_requester(slot)
    }
}
