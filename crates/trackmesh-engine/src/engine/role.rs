//! What distinguishes one kind of endpoint from another.

use crate::Timestamp;
use crate::wire::Chunk;
use std::time::Duration;

use crate::batch::Batch;
use crate::context::Context;
use crate::node::Node;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::session::{HeartbeatNeed, Session};
use crate::slot::Slot;
use crate::store::InboundChunk;
use crate::store::TrackStore;
use crate::timer::Timer;
use crate::wire::{Hello, Message, SessionMessage, TrackMessage};
use crate::{CloseReason, CpuLoad, SessionId};

/// Callbacks of an [`super::Engine`]. An error closes the session with that reason.
pub trait Role {
    const IS_CLIENT: bool = true;
    /// Whether its clock follows those of its relays across a suspension of its host.
    const CORRECTS_SUSPENSIONS: bool = false;
    /// Whether it is a worker of a relay, which passes closes and some input and timers to the core.
    const IS_WORKER: bool = false;

    /// Returns whether a worker can handle `message`. Otherwise the core decodes it, and the input that follows it.
    fn accepts_message(&self, _session: &Session, _message: &Message<'_>) -> bool {
        true
    }

    /// Returns whether [`Self::write_output`] still has output for a worker's session, even if none is due.
    fn has_core_output(&self, _session: &Session) -> bool {
        false
    }

    /// Returns whether it may have output for a worker's session that [`Self::has_core_output`] does not cover.
    fn may_have_core_output(&self, _session: &Session) -> bool {
        false
    }

    fn handle_opened(&mut self, node: &mut Node, session: SessionId);

    fn build_hello(&self, session: &Session) -> Hello;

    /// Decides whether the peer may have a session.
    fn accept_hello(
        &mut self,
        _node: &mut Node,
        _session: SessionId,
        _hello: &Hello,
    ) -> Result<(), CloseReason> {
        Ok(())
    }

    /// Called once `Session::peer` is set.
    fn handle_established(&mut self, node: &mut Node, session: SessionId) -> Result<(), CloseReason>;

    fn handle_usability_change(&mut self, _node: &mut Node, _session: SessionId, _is_usable: bool) {}

    /// Returns how soon the silence of an established session's peer must be noticed (L1). It is asked at each input,
    /// output and heartbeat of the session, so a greater need with another cause must make the session writable.
    fn get_heartbeat_need(&self, node: &Node, session: &Session) -> HeartbeatNeed;

    /// Returns the links of the whole relay, on all its threads.
    fn count_links(&self) -> usize {
        0
    }

    /// Returns the time for which running records are to be batched, or zero (L10).
    fn get_batch_interval(&self, _node: &Node) -> Duration {
        Duration::ZERO
    }

    /// Returns whether it relies on the acknowledgement of its own heartbeats, and so sends them all.
    fn needs_round_trips(&self, _session: &Session) -> bool {
        false
    }

    /// Returns how long the peer of `session` may be silent (L1).
    fn get_close_timeout(&self, context: &Context, _session: &Session) -> Duration {
        context.timers.close_timeout
    }

    /// Returns the reason that [`Self::handle_closed`] and the driver get for the close of the session in `slot`.
    fn reconcile_close(&mut self, _node: &Node, _slot: Slot, reason: CloseReason) -> CloseReason {
        reason
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason);

    /// Follows the close of all sessions because this process has not run for `pause` (L2).
    fn handle_local_stall(&mut self, _context: &Context, _pause: Duration) {}

    /// Returns whether it still refers to the closed session in `slot`, and so releases the slot itself.
    fn reserves_slot(&self, _slot: Slot) -> bool {
        false
    }

    /// Continues the work that must precede further input. It leaves some only if the work budget is spent.
    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason>;

    /// Prepares a batch of `chunks` for [`Self::append_chunks`], and loads their state into the CPU cache.
    fn resolve_chunks(&self, _slot: Slot, _chunks: &mut [InboundChunk<'_>]) {}

    /// Handles the leading `chunks` that need no [`Self::handle_chunk`], and returns their number.
    fn append_chunks(&mut self, _context: &mut Context, _slot: Slot, _chunks: &[InboundChunk<'_>]) -> usize {
        0
    }

    fn handle_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason>;

    fn handle_track_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason>;

    /// Handles a session message that the engine does not handle itself.
    fn handle_session_message(
        &mut self,
        node: &mut Node,
        session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason>;

    /// Follows a change of the limits in the peer's `HELLO`.
    fn handle_peer_limits(&mut self, _node: &mut Node, _session: SessionId) {}

    fn handle_ack(&mut self, _context: &mut Context, _slot: Slot, _bytes_read: u64) {}

    /// Reports input from a peer that has been silent since `start`, and has missed a heartbeat (R9).
    fn handle_stall(&mut self, _node: &mut Node, _session: SessionId, _start: Timestamp) {}

    /// Reports how long bytes wait between the two ends, in [`Chunk::DELAY_UNIT`] (L6).
    fn handle_link_delays(
        &mut self,
        _context: &Context,
        _slot: Slot,
        _inbound_delay: u8,
        _outbound_delay: u8,
    ) {
    }

    /// Called once in each `heartbeat_interval`.
    fn handle_heartbeat(&mut self, _node: &mut Node) {}

    /// Called for each new sample of the driver's thread.
    fn handle_cpu_load(&mut self, _node: &mut Node, _load: CpuLoad) {}

    /// Called after each slice of input.
    fn finish_input(&mut self, context: &mut Context, slot: Slot);

    /// Acts on the events that its components have queued. It follows every other call that changes the role.
    fn process_events(&mut self, node: &mut Node);

    /// Writes all output that follows the markers. Returns whether more is due.
    fn write_output(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool;

    /// Handles a timer that the role or one of its components has set.
    fn handle_timer(&mut self, node: &mut Node, timer: Timer);

    fn get_store(&self) -> &TrackStore;

    fn get_requester(&self, _slot: Slot) -> Option<&Requester> {
        None
    }

    fn get_responder(&self, _slot: Slot) -> Option<&Responder> {
        None
    }

    fn get_responder_mut(&mut self, _slot: Slot) -> Option<&mut Responder> {
        None
    }
}
