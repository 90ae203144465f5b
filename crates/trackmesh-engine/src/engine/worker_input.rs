//! Dividing a session's input between its worker and the core.

use smallvec::SmallVec;

use super::{Engine, Role};
use crate::Timestamp;
use crate::budget::{Work, WorkBudget};
use crate::handoff::{InputOwner, WorkerRequest};
use crate::node::Node;
use crate::session::DeferredInput;
use crate::slot::Slot;
use crate::store::{InboundChunk, PREFETCH_LENGTH};
use crate::timer::Timer;
use crate::wire::{Message, Reader, SessionMessage};

/// What a worker has done with a message.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Selection {
    /// The caller must handle it.
    Accepted,
    /// It is appended, or deferred.
    Consumed,
    /// The core decodes it, and all input that follows it.
    Refused,
}

impl<R: Role> Engine<R> {
    #[inline]
    pub(super) fn is_input_left_to_core(&self, slot: Slot) -> bool {
        R::IS_WORKER && self.node.sessions[slot].handoff.input_owner != InputOwner::Worker
    }

    /// Handles [`Timer::Input`] ahead of the other timers, for one work budget. Returns whether input may be left.
    pub fn decode_waiting_input(&mut self, now: Timestamp) -> bool {
        self.advance_clock(now);
        self.node.context.budget = WorkBudget::default();
        while self.node.context.budget.has_capacity() {
            let Node { context, mailbox, .. } = &mut self.node;
            let Some(slot) = context.timer_table.pop_input(Slot(mailbox.next_input_slot)) else {
                return false;
            };
            mailbox.next_input_slot = slot.0 + 1;
            self.process_input(slot, &[]);
            self.node.context.budget.spend(Work::Visit, 1);
        }
        true
    }

    /// Asks the core to decode the backlog of the session in `slot`.
    pub(super) fn pass_input_to_core(&mut self, slot: Slot) {
        let owner = &mut self.node.sessions[slot].handoff.input_owner;
        if let InputOwner::Worker | InputOwner::Core = owner {
            *owner = InputOwner::AwaitedCore;
            self.node.mailbox.push_urgent_request(WorkerRequest::ExpireTimer(Timer::Input(slot)));
        }
    }

    /// Decides which thread handles `message`, whose encoding is `bytes`.
    #[inline]
    pub(super) fn select_message(&mut self, slot: Slot, message: &Message<'_>, bytes: &[u8]) -> Selection {
        if !R::IS_WORKER {
            return Selection::Accepted;
        }
        let session = &self.node.sessions[slot];
        let may_overtake = || match *message {
            Message::Session(SessionMessage::Clock { time_ms, .. }) => {
                session.keeps_zero_delay(self.node.now(), self.node.timers(), time_ms)
            }
            _ => false,
        };
        if (session.handoff.deferred_input.is_none() || may_overtake())
            && self.role.accepts_message(session, message)
        {
            Selection::Accepted
        } else if self.append_worker_chunks(slot, bytes) > 0 || self.try_defer_message(slot, message, bytes) {
            Selection::Consumed
        } else {
            self.pass_input_to_core(slot);
            Selection::Refused
        }
    }

    /// Appends or defers a batch of the whole chunks at the start of `input`, and returns the bytes that it has consumed.
    #[inline]
    pub(super) fn append_worker_chunks(&mut self, slot: Slot, input: &[u8]) -> usize {
        let mut batch = SmallVec::<[_; PREFETCH_LENGTH]>::new();
        InboundChunk::decode_batch(&mut Reader::new(input), &mut batch);
        if batch.is_empty() {
            return 0;
        }
        self.role.resolve_chunks(slot, &mut batch);
        let (mut chunks, mut offset) = (&batch[..], 0);
        while let Some(first) = chunks.first() {
            let deferred_input = self.node.sessions[slot].handoff.deferred_input.as_deref();
            let is_blocked = |chunk: &InboundChunk<'_>| {
                deferred_input.is_some_and(|input| input.blocks_alias(chunk.chunk.alias))
            };
            let end = chunks.iter().position(is_blocked).unwrap_or(chunks.len());
            let count = self.role.append_chunks(&mut self.node.context, slot, &chunks[..end]);
            let first_bytes = &input[offset..][..first.encoded_bytes as usize];
            if count == 0 && !self.try_defer_message(slot, &Message::Chunk(first.chunk), first_bytes) {
                break;
            }
            let (consumed_chunks, other_chunks) = chunks.split_at(count.max(1));
            offset += consumed_chunks.iter().map(|chunk| chunk.encoded_bytes as usize).sum::<usize>();
            chunks = other_chunks;
        }
        offset
    }

    fn try_defer_message(&mut self, slot: Slot, message: &Message<'_>, bytes: &[u8]) -> bool {
        let (now, session) = (self.node.now(), &mut self.node.sessions[slot]);
        if let Some(deferred_input) = &mut session.handoff.deferred_input {
            return deferred_input.try_push_message(message, bytes);
        }
        let mut deferred_input = Box::new(DeferredInput::new(now, session.heartbeats.is_ack_due));
        let is_deferred = session.peer.is_some() && deferred_input.try_push_message(message, bytes);
        if is_deferred {
            session.handoff.deferred_input = Some(deferred_input);
            self.node.mailbox.push_urgent_request(WorkerRequest::ExpireTimer(Timer::Input(slot)));
        }
        is_deferred
    }

    /// Returns the messages that a worker has deferred to the start of the session's backlog.
    #[inline]
    pub(super) fn restore_deferred_input(&mut self, slot: Slot) {
        let session = &mut self.node.sessions[slot];
        if let Some(deferred_input) = &mut session.handoff.deferred_input
            && let input = deferred_input.take_input(&mut session.partial_input)
            && !input.is_empty()
        {
            session.backlog.push_front(input.into());
        }
    }

    /// Adds `byte_count` to `bytes_read` of an open session, once no message before those bytes is deferred.
    #[inline]
    pub(super) fn count_decoded_bytes(&mut self, slot: Slot, byte_count: usize) {
        let Some(session) = self.node.sessions.get_mut(slot) else { return };
        let Some(deferred_input) = &mut session.handoff.deferred_input else {
            session.bytes_read += byte_count as u64;
            return;
        };
        if let Some(byte_count) = deferred_input.count_decoded_bytes(byte_count) {
            if deferred_input.repeats_ack {
                session.heartbeats.is_ack_due = true;
                self.node.context.urgent.push(slot);
            }
            session.bytes_read += byte_count;
            session.handoff.deferred_input = None;
        }
    }
}
