//! The role of a client that has an interest set: a subscriber or a watcher.

use std::collections::BTreeSet;
use std::time::Duration;

use super::feed::{Connection, Feed, FeedEvent};
use super::interest::{Interest, Request};
use crate::batch::Batch;
use crate::budget::Work;
use crate::client::Client;
use crate::context::{Channel, Context};
use crate::engine::{Engine, Role};
use crate::node::Node;
use crate::requester::Requester;
use crate::session::Session;
use crate::slot::Slot;
use crate::store::{TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::{Edit, Hello, PlaneKind, PlaneMessage, Record, SessionMessage};
use crate::{ClientConfig, CloseReason, PeerKind, Prefix, PrefixSet, SessionId, SessionOptions, Timestamp};

/// What turns a [`Feed`] into the events of an application.
pub(super) trait Consumer: Default {
    /// The plane of the interest set.
    const PLANE: PlaneKind;

    /// `request` is in force, and `interest` is the resulting set.
    fn handle_applied(
        &mut self,
        _context: &mut Context,
        _feed: &mut Feed,
        _request: &Request,
        _interest: &PrefixSet,
    ) {
    }
    /// Follows `handle_applied` before any other call, for the work that grows with the number of tracks.
    fn handle_removed(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    );
    fn handle_synced(&mut self, context: &mut Context, feed: &mut Feed, prefix: Prefix);
    fn handle_track_changed(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        interest: &PrefixSet,
    );
    fn handle_track_readable(&mut self, _context: &mut Context, _feed: &mut Feed, _id: TrackId) {}
    /// Returns whether it holds `id`, which keeps the track from being freed.
    fn refers_to(&self, _id: TrackId) -> bool {
        false
    }
    fn handle_timer(&mut self, _context: &mut Context, _feed: &mut Feed, _timer: Timer) {}
}

pub(super) struct Receiver<C> {
    client: Client,
    feed: Feed,
    interest: Interest,
    consumer: C,
    /// A request that is in force and reported, and whose tracks are still to be visited.
    unfinished_cut: Option<Request>,
    /// Added prefixes whose `Synced` event is still due.
    unsynced: BTreeSet<Prefix>,
}

impl<C: Consumer> Receiver<C> {
    pub fn build_engine(now: Timestamp, config: ClientConfig) -> Engine<Self> {
        let client = Client::new(config);
        let node = client.build_node(now);
        let feed = Feed::new(&node.context, C::PLANE);
        let (interest, consumer, unfinished_cut, unsynced) = Default::default();
        Engine::new(node, Self { client, feed, interest, consumer, unfinished_cut, unsynced })
    }

    #[inline]
    pub fn get_consumer_mut(&mut self) -> &mut C {
        &mut self.consumer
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
        self.request_edit(context, Edit::between(&self.interest.requested, prefixes))
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.client.renew_token(context, token);
    }

    /// Sends the queued requests or, without a session, applies them locally.
    fn advance_requests(&mut self, context: &mut Context) {
        if !self.client.has_session() {
            while let Some(request) = self.interest.apply_oldest_request() {
                self.start_cut(context, request);
                self.finish_cut(context);
            }
        } else if self.client.is_renewing() {
            self.client.wake_session(context);
        } else {
            self.interest.send_requests(|edit| self.feed.request_edit(context, edit));
        }
    }

    fn start_cut(&mut self, context: &mut Context, request: Request) {
        self.consumer.handle_applied(context, &mut self.feed, &request, &self.interest.applied);
        self.unfinished_cut = Some(request);
        context.schedule_work(Timer::Park(Client::get_channel(C::PLANE)));
    }

    /// Parks and ends the uncovered tracks. It precedes further input, timers and a close.
    fn finish_cut(&mut self, context: &mut Context) {
        let Some(Request { edit, .. }) = self.unfinished_cut.take() else { return };
        self.feed.park_routes(context);
        self.consumer.handle_removed(context, &mut self.feed, &edit.remove, &self.interest.applied);
        for prefix in &edit.remove {
            self.unsynced.remove(prefix);
        }
        for prefix in edit.add {
            if self.feed.is_synced(&prefix) {
                self.consumer.handle_synced(context, &mut self.feed, prefix);
            } else {
                self.unsynced.insert(prefix);
            }
        }
    }
}

impl<C: Consumer> Role for Receiver<C> {
    fn prepare_session(&mut self, node: &mut Node, options: &mut SessionOptions) {
        self.client.prepare_session(node, options);
    }

    fn handle_opened(&mut self, node: &mut Node, session: SessionId) {
        self.client.handle_opened(session);
        self.advance_requests(&mut node.context);
    }

    fn build_hello(&self, session: &Session) -> Hello {
        self.client.build_hello(PeerKind::Subscriber, session)
    }

    fn handle_established(&mut self, node: &mut Node, _session: SessionId) -> Result<(), CloseReason> {
        node.context.timer_table.stop(Timer::Reconnect);
        self.feed.set_connection(&node.context, Connection::Established);
        Ok(())
    }

    fn get_close_timeout(&self, context: &Context, _session: &Session) -> Duration {
        self.client.get_close_timeout(context)
    }

    fn handle_closed(&mut self, node: &mut Node, _session: &Session, reason: &CloseReason) {
        let context = &mut node.context;
        self.finish_cut(context);
        self.client.handle_closed(context, reason.code);
        self.interest.handle_closed();
        self.feed.remove_routes();
        if self.feed.get_connection() == Connection::Established {
            context.start_timer(Timer::Reconnect, context.timers.grace_period);
            self.feed.set_connection(context, Connection::Reconnecting);
        }
        if !reason.code.is_refusal() {
            self.advance_requests(context);
        }
    }

    fn prepare_input(&mut self, context: &mut Context, _slot: Slot) -> Result<(), CloseReason> {
        self.finish_cut(context);
        self.feed.advance_cut(context)
    }

    #[inline]
    fn prefetch_records(&self, _slot: Slot, input: &[u8]) -> usize {
        self.feed.prefetch_records(input)
    }

    #[inline]
    fn handle_record(
        &mut self,
        context: &mut Context,
        _slot: Slot,
        record: &Record<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        match C::PLANE {
            PlaneKind::Data => self.feed.handle_record(context, record, encoded_bytes),
            PlaneKind::Watch => Err(CloseReason::unexpected_message("a record")),
        }
    }

    fn handle_plane_message(
        &mut self,
        context: &mut Context,
        channel: Channel,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        self.feed.handle_message(context, channel.plane, message)
    }

    fn handle_session_message(
        &mut self,
        node: &mut Node,
        _session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let context = &mut node.context;
        let grant = self.client.handle_grant(context, message)?;
        self.feed.apply_grant(context, &grant)?;
        if let Some(request) = self.interest.restrict(context.now, &grant) {
            self.start_cut(context, request);
            self.finish_cut(context);
        }
        self.advance_requests(context);
        Ok(())
    }

    fn finish_input(&mut self, context: &mut Context, _slot: Slot) {
        self.feed.enforce_cache_limit(context);
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        let context = &mut node.context;
        while let Some(event) = self.feed.poll_event() {
            match event {
                FeedEvent::TrackReadable(id) => {
                    self.consumer.handle_track_readable(context, &mut self.feed, id)
                }
                FeedEvent::TrackChanged(id) => {
                    context.budget.spend(Work::Change, 1);
                    self.consumer.handle_track_changed(context, &mut self.feed, id, &self.interest.applied);
                }
                FeedEvent::EditApplied => {
                    // The application learns of the edit before the client visits the tracks that it uncovers.
                    context.budget.exhaust();
                    if let Some(request) = self.interest.handle_marker() {
                        self.start_cut(context, request);
                    }
                    self.advance_requests(context);
                }
                FeedEvent::Synced(prefix) => {
                    if self.unsynced.remove(&prefix) {
                        self.consumer.handle_synced(context, &mut self.feed, prefix);
                    }
                }
            }
        }
    }

    fn write_output(&mut self, node: &mut Node, _session: SessionId, batch: &mut Batch<'_>) -> bool {
        if !self.interest.has_edits_in_flight() {
            self.client.write_token(batch);
        }
        self.feed.write_requests(&mut node.context, batch);
        !batch.has_capacity()
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        let context = &mut node.context;
        self.finish_cut(context);
        match timer {
            Timer::Park(_) => {}
            Timer::Sweep(_) => self.feed.advance_sweep(context, |id| self.consumer.refers_to(id)),
            Timer::Reconnect => self.feed.set_connection(context, Connection::Lost),
            _ => self.consumer.handle_timer(context, &mut self.feed, timer),
        }
    }

    fn get_store(&self, plane: PlaneKind) -> Option<&TrackStore> {
        (plane == C::PLANE).then_some(self.feed.get_store())
    }

    fn get_requester(&self, channel: Channel) -> Option<&Requester> {
        (channel.plane == C::PLANE).then_some(self.feed.get_requester())
    }
}
