//! Passing a session's input, output and timers between the core of a relay and the worker that serves it.

use std::time::Duration;

use super::{Engine, Role};
use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, WorkBudget};
use crate::handoff::{InputOwner, WorkerCommand, WorkerId, WorkerRequest};
use crate::limits::MAX_BATCH_BYTES;
use crate::node::Node;
use crate::slot::Slot;
use crate::timer::Timer;

/// One section stages output until it has reached either limit, or spent a work budget. The other sessions wait for the next, and their changes
/// coalesce meanwhile, as they do in the output queue of one thread.
const MAX_STAGED_SESSIONS: usize = SLICE_LENGTH / 2;
const MAX_STAGED_BYTES: usize = SLICE_LENGTH * 64;

/// The core's side.
impl<R: Role> Engine<R> {
    /// Moves an open session to `worker`, or to the core. Its new thread reports it as writable, unless it already is.
    pub fn move_session(&mut self, slot: Slot, worker: Option<WorkerId>) {
        self.notify_worker(slot, WorkerCommand::RemoveSession(slot));
        self.node.sessions.move_session(slot, worker);
        self.notify_worker(slot, WorkerCommand::AddSession(slot));
        let (session, context) = (&mut self.node.sessions[slot], &mut self.node.context);
        session.heartbeats.check_at = None;
        // Neither thread may discount a pause that only one of them has noticed yet (L2).
        let recent_pauses =
            context.local_health.sum_pauses(context.now.saturating_sub(context.timers.heartbeat_interval));
        session.detector.discount_local_stall(context.now, recent_pauses);
        context.urgent.push(slot);
        self.schedule_check(slot, self.node.now());
        if let Some(max_lag) = self.node.sessions[slot].handoff.shortest_max_lag {
            self.report_edit(slot, max_lag);
        }
    }

    /// Passes an edit to the flush queue of the thread that serves the session in `slot`.
    #[inline]
    pub(super) fn report_edit(&mut self, slot: Slot, max_lag: Duration) {
        if !self.notify_worker(slot, WorkerCommand::FollowEdit(slot, max_lag)) {
            self.node.context.deferred.handle_edit(slot, max_lag);
        }
    }

    /// Returns whether a worker serves the session in `slot`, and so gets `command`.
    #[inline]
    pub(super) fn notify_worker(&mut self, slot: Slot, command: WorkerCommand) -> bool {
        let worker = self.node.sessions.find_worker(slot);
        worker.inspect(|worker| self.node.mailbox.push_command(*worker, command)).is_some()
    }

    /// Passes the urgent sessions of the workers to them, behind the output that only the core can build. It ends an
    /// exclusive section, so that all changes in that share their messages.
    pub fn wake_worker_sessions(&mut self) {
        let event_count = self.node.events.len();
        self.collect_worker_sessions();
        let (mut staged_count, mut staged_bytes, mut postponed_slots) = (0, 0, Vec::new());
        let mut budget = WorkBudget::default();
        while let Some(slot) = self.node.mailbox.urgent_slots.pop() {
            let Some(session) = self.node.sessions.get(slot) else { continue };
            if self.node.sessions.find_worker(slot).is_none() {
                continue;
            }
            if self.role.may_have_core_output(session) || self.has_core_output(slot) {
                if staged_count >= MAX_STAGED_SESSIONS
                    || staged_bytes >= MAX_STAGED_BYTES
                    || !budget.has_capacity()
                {
                    self.node.sessions[slot].handoff.blocks_route_changes = true;
                    postponed_slots.push(slot);
                    continue;
                }
                let old_length = session.handoff.staged_output.len();
                self.stage_output(slot);
                budget.subtract_spent_work(&self.node.context.budget);
                let length =
                    self.node.sessions.get(slot).map_or(0, |session| session.handoff.staged_output.len());
                (staged_count, staged_bytes) =
                    (staged_count + 1, staged_bytes + length.saturating_sub(old_length));
            }
            self.notify_worker(slot, WorkerCommand::Wake(slot));
            self.collect_worker_sessions();
        }
        postponed_slots.iter().for_each(|slot| self.node.mailbox.urgent_slots.push(*slot));
        // The driver has already polled the core.
        if !(self.node.context.urgent.is_empty() && postponed_slots.is_empty())
            || self.node.events.len() > event_count
        {
            self.node.context.schedule_work(Timer::Flush);
        }
    }

    /// Moves the workers' sessions from the core's urgent queue to its mailbox.
    fn collect_worker_sessions(&mut self) {
        let Node { context, sessions, mailbox, .. } = &mut self.node;
        for _ in 0..context.urgent.len() {
            let Some(slot) = context.urgent.pop() else { return };
            let queue = if sessions.find_worker(slot).is_some() {
                &mut mailbox.urgent_slots
            } else {
                &mut context.urgent
            };
            queue.push(slot);
        }
    }

    /// Handles [`WorkerRequest::StageOutput`]. Waking the worker without progress would only repeat the request.
    pub fn handle_output_request(&mut self, slot: Slot) {
        if self.node.sessions.find_worker(slot).is_some() && self.stage_output(slot) {
            self.notify_worker(slot, WorkerCommand::Wake(slot));
        }
    }

    fn has_core_output(&self, slot: Slot) -> bool {
        self.node.context.get_outbox(slot).is_some() || self.role.has_core_output(&self.node.sessions[slot])
    }

    /// Appends a batch to the session's staged output. Returns whether its worker has anything new to do.
    fn stage_output(&mut self, slot: Slot) -> bool {
        let handoff = &self.node.sessions[slot].handoff;
        let (mut bytes, was_blocking) = (Vec::new(), handoff.blocks_route_changes);
        let max_bytes = MAX_BATCH_BYTES.saturating_sub(handoff.staged_output.len());
        let (has_output, has_more) = self.write_batch(slot, &mut Batch::new(&mut bytes, max_bytes));
        let has_output = has_output || self.has_core_output(slot);
        let handoff = &mut self.node.sessions[slot].handoff;
        handoff.staged_output.extend_from_slice(&bytes);
        handoff.has_core_output = has_output;
        self.dispatch_events();
        was_blocking || has_more || !bytes.is_empty()
    }

    /// Passes on an expired `timer` that belongs to another thread. Returns whether it has.
    #[inline]
    pub(super) fn forward_timer(&mut self, timer: Timer) -> bool {
        let slot = timer.get_responder_slot();
        if !R::IS_WORKER {
            return slot.is_some_and(|slot| self.notify_worker(slot, WorkerCommand::ExpireTimer(timer)));
        }
        let is_local = match timer {
            Timer::Heartbeat | Timer::Liveness | Timer::Flush | Timer::Free | Timer::Move => true,
            Timer::Input(slot) => self.node.sessions.get(slot).is_some(),
            _ => slot.is_some_and(|slot| self.node.sessions.get(slot).is_some()),
        };
        if !is_local {
            self.node.mailbox.push_urgent_request(WorkerRequest::ExpireTimer(timer));
        }
        !is_local
    }
}

/// The worker's side.
impl<R: Role> Engine<R> {
    pub fn execute_command(&mut self, command: WorkerCommand) {
        let context = &mut self.node.context;
        match command {
            WorkerCommand::AddSession(slot) => {
                if let Some(session) = self.node.sessions.get(slot) {
                    context.deferred.open_session(slot, session.has_relay_peer());
                    self.schedule_periodic_work();
                }
            }
            WorkerCommand::RemoveSession(slot) => {
                context.discard_messages(slot);
                context.deferred.remove(slot);
            }
            WorkerCommand::FollowEdit(slot, max_lag) => {
                self.node.sessions.get(slot).inspect(|_| context.deferred.handle_edit(slot, max_lag));
            }
            WorkerCommand::Wake(slot) => context.urgent.push(slot),
            WorkerCommand::ScheduleCheck(slot, time) => self.insert_check(slot, time),
            WorkerCommand::ExpireTimer(timer) => context.schedule_work(timer),
        }
    }

    /// Asks the core to close the sessions that this worker cannot continue.
    pub(super) fn pass_closes_to_core(&mut self) {
        while let Some((id, reason)) = self.node.pending_closes.pop() {
            if let Some(slot) = self.node.find_slot(id) {
                self.node.sessions[slot].handoff.input_owner = InputOwner::Nobody;
                self.node.mailbox.push_urgent_request(WorkerRequest::Close(id, reason));
            }
        }
    }

    /// Starts `batch` with the session's staged output. Returns whether all of that has fitted.
    #[inline]
    pub(super) fn write_staged_output(&mut self, slot: Slot, batch: &mut Batch<'_>) -> bool {
        let handoff = &mut self.node.sessions[slot].handoff;
        if !handoff.staged_output.is_empty() {
            batch.move_staged_bytes(&mut handoff.staged_output);
            if !batch.has_capacity() {
                return false;
            }
        }
        if R::IS_WORKER && std::mem::take(&mut handoff.has_core_output) {
            self.node.mailbox.push_urgent_request(WorkerRequest::StageOutput(slot));
        }
        true
    }
}
