//! When a session's output is due, and the order of its parts. Output is built from state, so
//! nothing queues up behind a full socket.

use super::{Engine, Role};
use crate::batch::Batch;
use crate::budget::WorkBudget;
use crate::cache::prefetch;
use crate::handoff::InputOwner;
use crate::responder::Responder;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::Hello;
use crate::wire::SessionMessage;
use crate::{OutputStatus, SessionId, Timestamp};

impl<R: Role> Engine<R> {
    pub fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        self.advance_clock(now);
        self.flush_deferred_output();
        loop {
            let slot = self.node.context.urgent.pop()?;
            if self.node.sessions.find_worker(slot).is_some() {
                self.node.mailbox.urgent_slots.push(slot);
            } else if let Some(session) =
                self.node.sessions.get_mut(slot).filter(|session| !session.is_writable)
            {
                session.is_writable = true;
                return Some(session.id);
            }
        }
    }

    pub fn poll_output(&mut self, now: Timestamp, id: SessionId, batch: &mut Batch<'_>) -> OutputStatus {
        self.advance_clock(now);
        let (slot, sessions) = (Slot::from(id), &mut self.node.sessions);
        let session = sessions.get_local_mut(slot);
        // A flush touches most lines of both, which are cold among thousands of sessions and would miss in sequence.
        if let Some(session) = &session {
            prefetch::<Session>(session);
            self.role.get_responder(slot).inspect(|responder| prefetch(*responder));
        }
        let session = session.filter(|session| session.id == id);
        if session.is_none_or(|session| session.handoff.input_owner == InputOwner::Nobody) {
            return OutputStatus::Idle;
        }
        if !self.write_staged_output(slot, batch) {
            return OutputStatus::More;
        }
        let (_, has_more) = self.write_batch(slot, batch);
        self.node.sessions[slot].is_writable = has_more;
        self.node.context.deferred.handle_write(slot, batch.len());
        self.dispatch_events();
        if has_more { OutputStatus::More } else { OutputStatus::Idle }
    }

    /// Returns whether output is left, and whether that can follow without an `ACK`.
    /// Each step writes only while the batch has capacity, so a later part never overtakes an earlier one.
    #[inline]
    pub(super) fn write_batch(&mut self, slot: Slot, batch: &mut Batch<'_>) -> (bool, bool) {
        let (now, id) = (self.node.now(), self.node.sessions[slot].id);
        self.node.context.budget = WorkBudget::default();
        self.update_heartbeat_request(slot);
        let progress = self.node.sessions[slot].get_progress(now);
        batch.set_window(self.node.sessions[slot].send_window.get_batch_limits(progress));
        self.write_replies(slot, batch);
        let has_output = self.role.write_output(&mut self.node, id, batch) || self.has_due_messages(slot);
        // The `ACK` that opens a full window wakes the session.
        let awaits_ack = batch.count_free_window_bytes() == 0
            && batch.has_capacity()
            && self.node.context.budget.has_capacity();
        let has_more = has_output && !awaits_ack;
        let session = &mut self.node.sessions[slot];
        let record_bytes = session.count_record_bytes() + (batch.len() - batch.count_control_bytes()) as u64;
        if session.link_delay.is_after_burst(record_bytes) && session.has_relay_peer() {
            batch.write_session_message(session.link_delay.build_clock(now, record_bytes));
        }
        if self.node.sessions[slot].send_window.handle_batch(progress, batch.len()) {
            batch.write_session_message(SessionMessage::Ping);
        }

        let (session, control_bytes) = (&mut self.node.sessions[slot], batch.count_control_bytes() as u64);
        self.node.context.statistics.add(Counter::ControlBytesSent, control_bytes);
        self.node.context.statistics.add(Counter::BatchesSent, (batch.len() > 0).into());
        session.control_bytes_sent += control_bytes;
        session.detector.handle_output(now, batch.len());
        session.shares.handle_batch(batch.len());
        (has_output, has_more)
    }

    #[inline]
    fn has_due_messages(&self, slot: Slot) -> bool {
        self.node.context.get_outbox(slot).is_some_and(|outbox| {
            let has_records = self.role.get_responder(slot).is_some_and(Responder::has_queued_records);
            let session = &self.node.sessions[slot];
            session.has_sent_hello && outbox.has_due_output(&session.shares, has_records)
        })
    }

    fn write_ack(&mut self, slot: Slot, batch: &mut Batch<'_>) {
        let (now, session) = (self.node.context.now, &mut self.node.sessions[slot]);
        let is_busy = session.has_unhandled_input() && !session.heartbeats.has_progress(session.bytes_read);
        batch.write_session_message(session.heartbeats.build_ack(now, session.bytes_read));
        if is_busy && !R::IS_CLIENT && session.has_relay_peer() {
            batch.write_session_message(SessionMessage::Busy);
        }
        if let Some(clock) = session.link_delay.take_clock(now, session.count_record_bytes()) {
            batch.write_session_message(clock);
        }
        if session.link_delay.try_probe(now, session.detector.count_sent_bytes()) {
            batch.write_session_message(SessionMessage::Ping);
        }
        self.schedule_heartbeat(slot);
    }

    /// Writes `HELLO`, `ACK` and markers, where they are due.
    pub(super) fn write_replies(&mut self, slot: Slot, batch: &mut Batch<'_>) {
        let session = &mut self.node.sessions[slot];
        if !session.has_sent_hello {
            if session.peer.is_none() && !session.options.is_dialler {
                return;
            }
            session.has_sent_hello = true;
            let heartbeat_interval = Some(self.node.context.timers.heartbeat_interval);
            let hello = Hello {
                heartbeat_interval,
                accepts_heartbeat_interval: true,
                ..self.role.build_hello(session)
            };
            session.heartbeats.announced_interval = heartbeat_interval;
            session.max_announced_entries = self.node.context.limits.max_relay_entries;
            batch.write_session_message(SessionMessage::Hello(hello.into()));
        }
        if batch.has_capacity() && session.send_window.try_probe(session.get_progress(self.node.context.now))
        {
            batch.write_session_message(SessionMessage::Ping);
        }
        session.heartbeats.write_request(batch);
        if batch.has_capacity() && self.is_ack_due(slot) {
            self.write_ack(slot, batch);
        }
        let session = &mut self.node.sessions[slot];
        if let Some(responder) = self.role.get_responder_mut(slot) {
            responder.write_markers(batch);
        }
        if self.node.context.get_outbox(slot).is_some() {
            let has_records = self.role.get_responder(slot).is_some_and(Responder::has_queued_records);
            self.node.context.write_messages(slot, batch, &mut session.shares, has_records);
            let sent_bytes = session.detector.count_sent_bytes() + batch.len() as u64;
            if !session.has_relay_peer()
                && session.shares.query_window.try_close(self.node.context.now, sent_bytes)
            {
                batch.write_session_message(SessionMessage::Ping);
            }
        }
    }
}
