//! The part of a relay's role that needs only read access to the core. The engine leaves all else to the core.

use std::time::Duration;

use crate::batch::Batch;
use crate::context::Context;
use crate::engine::Role;
use crate::handoff::WorkerRequest;
use crate::node::Node;
use crate::relay::fan_out::FanOutShard;
use crate::relay::inbound_state::InboundState;
use crate::relay::role::Relay;
use crate::responder::{Responder, RouteChanges};
use crate::session::{HeartbeatNeed, Session};
use crate::slot::Slot;
use crate::store::{InboundChunk, TrackStore};
use crate::timer::Timer;
use crate::wire::{Chunk, Hello, Message, SessionMessage, TrackMessage};
use crate::{CloseReason, PeerKind, SessionId};

/// Beyond this many unhandled requests, a worker leaves its input to the core. That bounds the start of a section.
const MAX_REQUEST_COUNT: usize = 2048;

pub(super) struct WorkerRole<'a> {
    relay: &'a Relay,
    inbound_state: &'a InboundState,
    shard: &'a mut FanOutShard,
    /// Those that [`Role::process_events`] has yet to move to the mailbox.
    requests: Vec<WorkerRequest>,
    has_urgent_request: bool,
}

impl<'a> WorkerRole<'a> {
    pub fn new(relay: &'a Relay, shard: &'a mut FanOutShard) -> Self {
        Self {
            relay,
            inbound_state: relay.forwarder.get_inbound_state(),
            shard,
            requests: Vec::new(),
            has_urgent_request: false,
        }
    }

    pub fn read_feed(&mut self, context: &mut Context) {
        self.shard.read_feed(context, self.inbound_state);
    }

    pub fn count_requests(&self) -> usize {
        self.shard.count_requests()
    }

    fn handle_new_requests(&mut self, context: &mut Context, slot: Slot, start: usize) {
        self.shard.handle_new_requests(slot, start, |responder, request| {
            self.relay.forwarder.handle_shared_request(context, responder, request)
        });
    }
}

impl Role for WorkerRole<'_> {
    const IS_CLIENT: bool = false;
    const IS_WORKER: bool = true;

    #[inline]
    fn accepts_message(&self, session: &Session, message: &Message<'_>) -> bool {
        use SessionMessage::{Ack, Busy, Clock, HeartbeatInterval, Ping};
        session.peer.as_ref().is_some_and(|peer| match message {
            Message::Session(Ack { .. } | Busy | Clock { .. } | HeartbeatInterval(_) | Ping) => true,
            Message::Track(message) => {
                message.is_request()
                    && peer.kind != PeerKind::Publisher
                    && self.shard.count_requests() < MAX_REQUEST_COUNT
            }
            _ => false,
        })
    }

    fn handle_opened(&mut self, _node: &mut Node, _session: SessionId) {
        unreachable!("only the core opens sessions")
    }

    fn build_hello(&self, session: &Session) -> Hello {
        self.relay.build_hello(session)
    }

    fn handle_established(&mut self, _node: &mut Node, _session: SessionId) -> Result<(), CloseReason> {
        unreachable!("a worker does not accept `HELLO`")
    }

    fn handle_usability_change(&mut self, node: &mut Node, session: SessionId, is_usable: bool) {
        node.mailbox.push_urgent_request(WorkerRequest::ChangeUsability(session.into(), is_usable));
    }

    #[inline]
    fn get_heartbeat_need(&self, node: &Node, session: &Session) -> HeartbeatNeed {
        self.relay.compute_heartbeat_need(node, session, &self.shard[session.id.into()])
    }

    fn get_batch_interval(&self, node: &Node) -> Duration {
        self.relay.get_batch_interval(node)
    }

    fn count_links(&self) -> usize {
        self.relay.count_links()
    }

    fn get_close_timeout(&self, context: &Context, session: &Session) -> Duration {
        self.relay.get_close_timeout(context, session)
    }

    fn handle_closed(&mut self, _node: &mut Node, _session: &Session, _reason: &CloseReason) {
        unreachable!("only the core closes sessions")
    }

    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        let start = self.shard.count_requests();
        self.shard.resume_input(context, self.inbound_state, slot)?;
        self.handle_new_requests(context, slot, start);
        Ok(())
    }

    #[inline]
    fn resolve_chunks(&self, slot: Slot, chunks: &mut [InboundChunk<'_>]) {
        self.inbound_state.fan_in[slot].resolve_chunks(&self.inbound_state.store, chunks, |_, _| {});
    }

    #[inline]
    fn append_chunks(&mut self, context: &mut Context, slot: Slot, chunks: &[InboundChunk<'_>]) -> usize {
        let InboundState { store, fan_in, .. } = self.inbound_state;
        let is_allowed =
            !chunks.is_empty() && self.relay.origin_tracks.expired_publishers.check_session(slot).is_ok();
        let appender = is_allowed.then(|| store.try_start_worker_appends(context.now, slot)).flatten();
        let count = appender.map_or(0, |appender| fan_in[slot].append_chunks(appender, chunks));
        self.has_urgent_request |= count > 0;
        count
    }

    fn handle_chunk(&mut self, _: &mut Context, _: Slot, _: &Chunk<'_>, _: usize) -> Result<(), CloseReason> {
        unreachable!("a worker appends or defers each chunk")
    }

    fn handle_track_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        if matches!(message, TrackMessage::Resume(_)) && !self.relay.load_admission.is_admitted(slot) {
            self.requests.push(WorkerRequest::MarkResuming(slot));
        }
        let start = self.shard.count_requests();
        self.shard.handle_message(context, self.inbound_state, slot, message)?;
        self.handle_new_requests(context, slot, start);
        Ok(())
    }

    fn handle_session_message(
        &mut self,
        _node: &mut Node,
        _session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        unreachable!("a worker does not accept {message:?}")
    }

    fn handle_ack(&mut self, context: &mut Context, slot: Slot, bytes_read: u64) {
        self.shard.handle_ack(context, slot, bytes_read);
        self.requests.push(WorkerRequest::RecordAck { slot, time: context.now, bytes_read });
    }

    fn handle_link_delays(&mut self, _context: &Context, slot: Slot, inbound_delay: u8, outbound_delay: u8) {
        self.shard[slot].set_link_delay(outbound_delay);
        self.inbound_state.fan_in[slot].set_link_delay(inbound_delay);
    }

    fn finish_input(&mut self, _context: &mut Context, slot: Slot) {
        let requester = &self.inbound_state.fan_in[slot];
        if requester.get_link_delay() > 0 && !requester.get_state().get_interest().is_empty() {
            self.requests.push(WorkerRequest::CheckLinkDelay(slot));
            self.has_urgent_request = true;
        }
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        node.mailbox.requests.append(&mut self.requests);
        node.mailbox.is_urgent |= self.has_urgent_request;
    }

    fn write_output(&mut self, node: &mut Node, id: SessionId, batch: &mut Batch<'_>) -> bool {
        let (slot, context) = (Slot::from(id), &mut node.context);
        let (session, responder) = (&mut node.sessions[slot], &mut self.shard[slot]);
        if self.relay.has_unsent_grant(id) {
            return false;
        }
        let has_cancellations =
            session.shares.control.limit_output(batch, responder.has_queued_records(), |batch| {
                responder.write_cancellations(context, batch)
            });
        let is_admitted = self.relay.load_admission.is_admitted(slot);
        if !is_admitted && responder.has_route_changes() {
            node.mailbox.push_urgent_request(WorkerRequest::StageOutput(slot));
        }
        let route_changes = match is_admitted && !session.handoff.blocks_route_changes {
            true => RouteChanges::Allowed,
            false => RouteChanges::Blocked,
        };
        self.shard.write_tracks(context, self.inbound_state, session, batch, route_changes)
            || has_cancellations
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        self.shard.handle_timer(&mut node.context, self.inbound_state, timer);
    }

    fn get_store(&self) -> &TrackStore {
        &self.inbound_state.store
    }

    fn get_responder(&self, slot: Slot) -> Option<&Responder> {
        Some(&self.shard[slot])
    }

    fn get_responder_mut(&mut self, slot: Slot) -> Option<&mut Responder> {
        Some(&mut self.shard[slot])
    }
}
