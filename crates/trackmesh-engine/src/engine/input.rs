//! Splitting input into messages, and passing each to its handler.

use std::time::Duration;

use smallvec::SmallVec;

use super::worker_input::Selection;
use super::{Engine, Role};
use crate::budget::{Work, WorkBudget};
use crate::handoff::{InputOwner, WorkerCommand};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::{InboundChunk, PREFETCH_LENGTH};
use crate::timer::Timer;
use crate::wire::TrackMessage;
use crate::wire::{Chunk, Hello, Message, Reader, SessionMessage};
use crate::{CloseReason, PeerKind, SessionEvent, SessionId, Timestamp};

/// A partial message is extended in steps that start at this size and double.
const MIN_EXTENSION_BYTES: usize = 512;
/// A silent peer whose heartbeat is this late has stalled.
const MIN_STALL_DELAY: Duration = Duration::from_millis(100);

/// Input from an unusable peer is checked after this, so that the messages which follow it count too.
const RECOVERY_CHECK_DELAY: Duration = Duration::from_millis(4);

/// Why input processing stopped.
enum Close {
    Local(CloseReason),
    Remote(CloseReason),
}

impl<E: Into<CloseReason>> From<E> for Close {
    fn from(error: E) -> Self {
        Self::Local(error.into())
    }
}

impl<R: Role> Engine<R> {
    pub fn handle_input(&mut self, now: Timestamp, id: SessionId, input: &[u8]) {
        self.advance_clock(now);
        let Some(slot) = self.node.find_slot(id) else { return };
        self.node.context.budget = WorkBudget::default();
        self.process_input(slot, input);
        if R::IS_CLIENT {
            self.run_timers_early(slot);
        }
    }

    pub fn has_input_capacity(&self, id: SessionId) -> bool {
        self.node.find_slot(id).is_none_or(|slot| self.node.sessions[slot].backlog.has_capacity())
    }

    /// Decodes the backlog and then `input`, until the work budget is spent.
    pub(super) fn process_input(&mut self, slot: Slot, input: &[u8]) {
        let Some(session) = self.node.sessions.get_mut(slot) else { return };
        // A driver may read no more until the backlog is decoded, which is not silence of the peer.
        let (now, has_input) = (self.node.context.now, !(input.is_empty() && session.backlog.is_empty()));
        let silent_since = if has_input { session.detector.handle_input(now) } else { now };
        let (id, ack_delay) = (session.id, session.get_ack_delay(now, &self.node.context.timers));
        if ack_delay > 0 {
            let excess =
                now.duration_since(silent_since + session.get_expected_interval(&self.node.context.timers));
            session.detector.record_silence(now, excess);
            if excess >= MIN_STALL_DELAY {
                self.role.handle_stall(&mut self.node, id, silent_since);
            }
            self.report_link_delays(slot, ack_delay);
        }
        match self.decode_with_backlog(id, input) {
            Ok(()) => {}
            Err(Close::Local(reason)) => self.node.pending_closes.push((id, reason)),
            Err(Close::Remote(reason)) => self.release_session(id, reason, true),
        }
        self.role.finish_input(&mut self.node.context, slot);
        self.dispatch_events();
        let (Some(session), context) = (self.node.sessions.get_mut(slot), &mut self.node.context) else {
            return;
        };
        if !R::IS_WORKER {
            session.has_spent_budget = !context.budget.has_capacity();
            let is_finished = session.backlog.is_empty() && !session.has_spent_budget;
            session.handoff.input_owner = if is_finished { InputOwner::Worker } else { InputOwner::Core };
        } else if session.handoff.input_owner == InputOwner::Worker {
            session.has_spent_budget = !context.budget.has_capacity();
        }
        if !session.is_usable {
            self.schedule_check(slot, now + RECOVERY_CHECK_DELAY);
        }
        if self.node.sessions[slot].peer.is_some() {
            self.update_heartbeat_request(slot);
            self.schedule_heartbeat(slot);
        }
    }

    pub(super) fn report_link_delays(&mut self, slot: Slot, ack_delay: u8) {
        let session = &self.node.sessions[slot];
        let (delay, progress) = (&session.link_delay, session.get_progress(self.node.now()));
        let outbound_delay = session.send_window.bound_delay(progress, Chunk::decode_delay(delay.outbound));
        self.role.handle_link_delays(
            &self.node.context,
            slot,
            delay.inbound.saturating_add(ack_delay),
            Chunk::encode_delay(outbound_delay),
        );
    }

    fn decode_with_backlog(&mut self, id: SessionId, input: &[u8]) -> Result<(), Close> {
        let slot = Slot::from(id);
        if self.is_input_left_to_core(slot) {
            self.node.sessions[slot].backlog.push_back(input);
            self.pass_input_to_core(slot);
            return Ok(());
        }
        if !R::IS_WORKER {
            self.restore_deferred_input(slot);
        }
        if self.node.sessions[slot].has_spent_budget {
            self.role.prepare_input(&mut self.node.context, slot)?;
            self.role.process_events(&mut self.node);
        }
        let remainder =
            if self.node.sessions[slot].backlog.is_empty() { self.decode_input(id, input)? } else { input };
        if let Some(session) = self.node.sessions.get_mut(slot) {
            session.backlog.push_back(remainder);
        }
        while !self.is_input_left_to_core(slot)
            && let Some(session) = self.node.sessions.get_mut(slot)
        {
            let Some(chunk) = session.backlog.pop_front() else {
                let is_finished = !session.has_unhandled_input();
                return session
                    .deferred_close
                    .take_if(|_| is_finished)
                    .map_or(Ok(()), |reason| Err(Close::Local(reason)));
            };
            let remainder = self.decode_input(id, &chunk)?;
            if !remainder.is_empty() {
                self.node.sessions[slot].backlog.push_front(chunk.slice_ref(remainder));
                if !self.is_input_left_to_core(slot) {
                    self.node.context.schedule_work(Timer::Input(slot));
                }
                break;
            }
        }
        Ok(())
    }

    /// Returns the input for which the work budget had no capacity, or that is left to the core.
    fn decode_input<'a>(&mut self, id: SessionId, input: &'a [u8]) -> Result<&'a [u8], Close> {
        let remainder =
            if self.node.context.budget.has_capacity() { self.decode_messages(id, input)? } else { input };
        self.count_decoded_bytes(id.into(), input.len() - remainder.len());
        Ok(remainder)
    }

    /// Decodes in place, and copies only a message that spans two inputs.
    fn decode_messages<'a>(&mut self, id: SessionId, mut input: &'a [u8]) -> Result<&'a [u8], Close> {
        let slot = Slot::from(id);
        if let (0, Some(first_byte)) = (self.node.sessions[slot].bytes_read, input.first())
            && self.node.sessions[slot].peer.is_none()
        {
            Message::check_first_byte(*first_byte)?;
        }
        let mut partial = std::mem::take(&mut self.node.sessions[slot].partial_input);
        while !partial.is_empty() && !input.is_empty() {
            let old_length = partial.len();
            let extension_bytes = old_length.max(MIN_EXTENSION_BYTES).min(input.len());
            partial.extend_from_slice(&input[..extension_bytes]);
            if let Some((message, length)) = Message::decode(&partial)? {
                match self.select_message(slot, &message, &partial[..length]) {
                    Selection::Accepted => self.handle_message(id, message, length)?,
                    Selection::Consumed => {}
                    Selection::Refused => {
                        partial.truncate(old_length);
                        self.node.sessions[slot].partial_input = partial;
                        return Ok(input);
                    }
                }
                (partial, input) = (Vec::new(), &input[length - old_length..]);
            } else {
                input = &input[extension_bytes..];
            }
        }
        while self.node.find_slot(id).is_some() {
            if !self.node.context.budget.has_capacity() {
                return Ok(input);
            }
            let chunk_bytes = if R::IS_WORKER {
                self.append_worker_chunks(slot, input)
            } else {
                self.handle_chunks(id, input)?
            };
            if chunk_bytes > 0 {
                input = &input[chunk_bytes..];
                continue;
            }
            let Some((message, length)) = Message::decode(input)? else {
                partial.extend_from_slice(input);
                self.node.sessions[slot].partial_input = partial;
                break;
            };
            match self.select_message(slot, &message, &input[..length]) {
                Selection::Accepted => self.handle_message(id, message, length)?,
                Selection::Consumed => {}
                Selection::Refused => return Ok(input),
            }
            input = &input[length..];
        }
        Ok(&[])
    }

    /// Handles a batch of the whole chunks at the start of `input`, and returns the bytes that it has consumed.
    #[inline]
    fn handle_chunks(&mut self, id: SessionId, input: &[u8]) -> Result<usize, Close> {
        let (slot, mut reader) = (Slot::from(id), Reader::new(input));
        let mut batch = SmallVec::<[InboundChunk<'_>; PREFETCH_LENGTH]>::new();
        InboundChunk::decode_batch(&mut reader, &mut batch);
        if batch.is_empty() {
            return Ok(0);
        }
        self.role.resolve_chunks(slot, &mut batch);
        let mut count = 0;
        while let Some(first) = batch.get(count)
            && self.node.find_slot(id).is_some()
            && self.node.context.budget.has_capacity()
        {
            let appended_count = self.role.append_chunks(&mut self.node.context, slot, &batch[count..]);
            if appended_count == 0 {
                self.role.handle_chunk(
                    &mut self.node.context,
                    slot,
                    &first.chunk,
                    first.encoded_bytes as usize,
                )?;
            }
            count += appended_count.max(1);
            self.dispatch_events();
        }
        Ok(batch[..count].iter().map(|chunk| chunk.encoded_bytes as usize).sum())
    }

    #[inline]
    fn handle_message(&mut self, id: SessionId, message: Message<'_>, length: usize) -> Result<(), Close> {
        match message {
            // Before `HELLO` there is no route, so the role rejects a chunk.
            Message::Chunk(chunk) => {
                self.role.handle_chunk(&mut self.node.context, id.into(), &chunk, length)?
            }
            message => {
                self.node.context.statistics.add(Counter::ControlBytesReceived, length as u64);
                self.node.sessions[Slot::from(id)].control_bytes_read += length as u64;
                // A failover sends thousands of these, and a join's edit may wait behind them.
                let is_resume = matches!(message, Message::Track(TrackMessage::Resume(_)));
                self.node.context.budget.spend(if is_resume { Work::Visit } else { Work::Change }, 1);
                self.handle_control(id, message)?;
            }
        }
        self.dispatch_events();
        Ok(())
    }

    fn handle_control(&mut self, id: SessionId, message: Message<'_>) -> Result<(), Close> {
        let (slot, now) = (Slot::from(id), self.node.now());
        let session = &mut self.node.sessions[slot];
        match (message, session.peer.is_some()) {
            (Message::Session(SessionMessage::Close(reason)), _) => {
                return Err(Close::Remote(reason.with_retry_after(session.retry_after)));
            }
            (Message::Session(SessionMessage::RetryAfter(delay)), true) => session.retry_after = Some(delay),
            (Message::Session(SessionMessage::Hello(hello)), false) => self.handle_hello(id, hello)?,
            (Message::Session(SessionMessage::Ack { bytes_read }), true) => {
                let interval = session.get_expected_interval(&self.node.context.timers);
                session.detector.handle_ack(now, bytes_read, interval)?;
                session.link_delay.handle_ack(bytes_read, session.detector.get_last_round_trip());
                let round_trip = session.send_window.get_round_trip();
                if session.shares.query_window.handle_ack(now, bytes_read, round_trip)
                    | session.heartbeats.try_answer_ack(now)
                    || session.send_window.is_limited()
                {
                    self.node.context.urgent.push(slot);
                }
                // A window would add a `PING` and an `ACK` to each write of a relay that reads its clients late.
                let may_limit = session.heartbeats.get_local_request().is_zero()
                    || !session.has_shortage(&self.node.context);
                let inbound_delay = Chunk::decode_delay(session.link_delay.inbound);
                session.send_window.handle_ack(session.get_progress(now), inbound_delay, may_limit);
                self.role.handle_ack(&mut self.node.context, slot, bytes_read);
                self.report_link_delays(slot, 0);
            }
            (Message::Session(SessionMessage::Clock { time_ms, delay }), true) => {
                self.correct_suspension(slot, time_ms);
                let (now, session) = (self.node.now(), &mut self.node.sessions[slot]);
                session.link_delay.handle_clock(now, session.send_window.get_round_trip(), time_ms, delay);
                self.report_link_delays(slot, 0);
            }
            (Message::Session(SessionMessage::Health(health)), true) if session.has_relay_peer() => {
                session.peer_health = health;
                if let Some(responder) = self.role.get_responder_mut(slot) {
                    responder.set_peer_shortage(health.is_short_of_cpu);
                }
            }
            (Message::Session(SessionMessage::Limits { max_entries, max_share_prefixes, max_lag }), true)
                if session.has_relay_peer() =>
            {
                let peer = session.peer.as_mut().expect("the session is established");
                (peer.max_entries, peer.max_share_prefixes) = (Some(max_entries), Some(max_share_prefixes));
                peer.max_lag = max_lag;
                self.role.handle_peer_limits(&mut self.node, id)
            }
            (Message::Session(SessionMessage::Busy), true) => session.detector.handle_busy(now),
            (Message::Session(SessionMessage::Ping), true) => {
                session.heartbeats.is_ack_due = true;
                self.node.context.urgent.push(slot);
            }
            (Message::Session(SessionMessage::HeartbeatInterval(interval)), true) => {
                session.heartbeats.peer_request = interval
            }
            (Message::Session(SessionMessage::Unknown { .. }), true) => {
                self.node.context.statistics.increment(Counter::MessagesIgnored)
            }
            (Message::Session(message), true) => {
                self.role.handle_session_message(&mut self.node, id, message)?
            }
            (Message::Track(mut message), true) => {
                match &mut message {
                    TrackMessage::Announce(announce) => {
                        session.link_delay.correct_ages(now, session.send_window.get_round_trip(), announce)
                    }
                    TrackMessage::Edit { edit, .. } => {
                        let max_lag = session.get_peer().max_lag.unwrap_or(Duration::MAX);
                        let max_lag = max_lag.min(edit.scope.get_class().get_max_lag());
                        let max_lag = max_lag.min(session.handoff.shortest_max_lag.unwrap_or(max_lag));
                        session.handoff.shortest_max_lag = Some(max_lag);
                        self.report_edit(slot, max_lag);
                    }
                    _ => {}
                }
                if !R::IS_CLIENT {
                    let session = &self.node.sessions[slot];
                    let served_spans =
                        self.role.get_responder_mut(slot).map(|responder| &mut responder.join_spans);
                    self.node.context.joins.handle_input(now, session, &message, served_spans);
                }
                self.role.handle_track_message(&mut self.node.context, slot, message)?
            }
            _ => return Err(CloseReason::violation("the first message must be HELLO").into()),
        }
        Ok(())
    }

    fn handle_hello(&mut self, id: SessionId, mut hello: Box<Hello>) -> Result<(), CloseReason> {
        if hello.kind != PeerKind::Relay && self.node.sessions[Slot::from(id)].options.is_dialler {
            return Err(CloseReason::violation(format!(
                "the dialled peer is a {}, expected a relay",
                hello.kind
            )));
        }
        self.role.accept_hello(&mut self.node, id, &hello)?;
        hello.token = Default::default();
        let admin_address = match hello.kind {
            PeerKind::Relay => hello.admin_address.clone(),
            _ => std::mem::take(&mut hello.admin_address),
        };
        self.node.events.push_back(SessionEvent::Established {
            session: id,
            peer: hello.name.clone(),
            kind: hello.kind,
            admin_address,
            token_identity: self.node.sessions[Slot::from(id)].token_identity.clone(),
        });
        self.node.context.deferred.open_session(id.into(), hello.kind == PeerKind::Relay);
        let session = &mut self.node.sessions[Slot::from(id)];
        (session.peer, session.heartbeats.is_ack_due) = (Some(hello), true);
        self.node.context.urgent.push(id.into());
        self.notify_worker(id.into(), WorkerCommand::AddSession(id.into()));
        self.role.handle_established(&mut self.node, id)
    }
}
