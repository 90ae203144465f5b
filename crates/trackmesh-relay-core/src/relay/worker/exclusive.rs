//! The start and the end of an exclusive section, in which the core has the state of every worker.

use super::{IS_DETACHED, IS_NOT_RUNNING, RelayWorker};
use crate::budget::WorkBudget;
use crate::context::Context;
use crate::engine::{Engine, Role};
use crate::handoff::WorkerRequest;
use crate::node::Node;
use crate::relay::RelayCore;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::{SessionId, Timestamp, WorkerId};

impl RelayCore {
    /// Returns a new worker, which is attached and has no session.
    pub fn add_worker(&mut self, now: Timestamp) -> RelayWorker {
        let Engine { node, role, .. } = &mut self.0;
        let (id, context) = (node.sessions.add_worker(), &node.context);
        let worker_node = Node::new(Context::new(now, context.timers.clone(), context.limits.clone()));
        node.mailbox.commands.push(Vec::new());
        role.forwarder.add_worker();
        RelayWorker { id, engine: Some(Engine::new(worker_node, ())), shard: None, commands: Vec::new() }
    }

    /// Takes the sessions and the requests of `worker`, until [`Self::detach_worker`].
    pub fn attach_worker(&mut self, worker: &mut RelayWorker) {
        let (node, worker_node) = (&mut self.0.node, &mut worker.engine.as_mut().expect(IS_NOT_RUNNING).node);
        self.0
            .role
            .forwarder
            .get_fan_out_mut()
            .attach_worker(worker.id, worker.shard.take().expect(IS_DETACHED));
        node.sessions.swap_worker_sessions(worker.id, &mut worker_node.sessions);
        node.context.statistics.move_from(&mut worker_node.context.statistics);
        node.context.joins.swap_worker_history(worker.id, &mut worker_node.context.joins);
        node.mailbox.requests.append(&mut worker_node.mailbox.requests);
        worker_node.mailbox.is_urgent = false;
    }

    /// Follows [`Self::attach_worker`] for every worker. The core is then in a state that one thread could have reached.
    pub fn handle_worker_requests(&mut self, now: Timestamp) {
        // `update` may close every session after a stall, and needs the previous time to notice one.
        let Engine { node: Node { context, .. }, role: relay, .. } = &mut self.0;
        let previous_time = context.now;
        (context.now, context.budget) = (now.max(previous_time), WorkBudget::default());
        relay.forwarder.commit_worker_appends(context);
        context.now = previous_time;
        self.0.update(now, |relay, node| {
            relay.forwarder.handle_worker_requests(&mut node.context, &relay.router)
        });
        let mut requests = std::mem::take(&mut self.0.node.mailbox.requests);
        requests.drain(..).for_each(|request| self.handle_worker_request(now, request));
        self.0.node.mailbox.requests = requests;
    }

    /// An earlier request may have closed the session of `request`, but its slot cannot have been reused.
    fn handle_worker_request(&mut self, now: Timestamp, request: WorkerRequest) {
        let Engine { node, role: relay, .. } = &mut self.0;
        match request {
            WorkerRequest::ExpireTimer(timer) => node.context.schedule_work(timer),
            WorkerRequest::StageOutput(slot) => self.0.handle_output_request(slot),
            WorkerRequest::Close(id, reason) => {
                self.0.update(now, |_, node| node.pending_closes.push((id, reason)))
            }
            WorkerRequest::ChangeUsability(slot, is_usable) => {
                if let Some(id) = node.sessions.get(slot).map(|session| session.id) {
                    self.0.update(now, |relay, node| relay.handle_usability_change(node, id, is_usable));
                }
            }
            WorkerRequest::MarkResuming(slot) => relay.load_admission.mark_resuming(slot),
            WorkerRequest::RecordAck { slot, time, bytes_read } => {
                if node.sessions.get(slot).is_some() {
                    relay.load_admission.handle_ack(time, slot, bytes_read);
                }
            }
            WorkerRequest::CheckLinkDelay(slot) => relay.forwarder.check_link_delay(&mut node.context, slot),
        }
    }

    /// Decodes one work budget of the input that workers have left to the core, and returns whether more may be left.
    /// The timers do that too, but they wait until every thread has read its sockets, and share their time.
    pub fn decode_waiting_input(&mut self, now: Timestamp) -> bool {
        self.0.decode_waiting_input(now)
    }

    /// Replaces `handle_timeout` while some thread has not read its sockets. It judges no peer, and returns whether more
    /// work may be left.
    pub fn continue_work(&mut self, now: Timestamp) -> bool {
        self.0.continue_work(now)
    }

    /// Returns its sessions to `worker`, with the commands that the section has produced.
    pub fn detach_worker(&mut self, worker: &mut RelayWorker) {
        if self.0.role.forwarder.get_fan_out().are_workers_attached() {
            self.0.wake_worker_sessions();
        }
        let (node, worker_node) = (&mut self.0.node, &mut worker.engine.as_mut().expect(IS_NOT_RUNNING).node);
        let shard = worker.shard.insert(self.0.role.forwarder.get_fan_out_mut().detach_worker(worker.id));
        if shard.has_index_work() {
            worker_node.context.timer_table.set_if_earlier(Timer::Move, node.now());
        }
        worker.commands.append(&mut node.mailbox.commands[worker.id.index()]);
        node.sessions.swap_worker_sessions(worker.id, &mut worker_node.sessions);
        node.context.joins.swap_worker_history(worker.id, &mut worker_node.context.joins);
        let (context, worker_context) = (&node.context, &mut worker_node.context);
        if (&worker_context.timers, &worker_context.limits) != (&context.timers, &context.limits) {
            (worker_context.timers, worker_context.limits) = (context.timers.clone(), context.limits.clone());
        }
        worker_context.reactions.copy_shortage(&context.reactions, Slot::LOCAL);
    }

    /// Starts or continues to move `session` to `worker`, or to the core. Returns whether it is there, or has closed.
    ///
    /// A session with hundreds of cursors needs further calls, between which its target must run. Its output is then polled
    /// on the new thread, which reports it as writable unless it already is.
    pub fn try_move_session(&mut self, now: Timestamp, session: SessionId, worker: Option<WorkerId>) -> bool {
        let has_moved = self.0.update(now, |relay, node| {
            let slot = node.find_slot(session).filter(|slot| node.sessions.find_worker(*slot) != worker)?;
            Some(relay.forwarder.try_move_session(&mut node.context, slot, worker))
        });
        if has_moved == Some(true) {
            self.0.move_session(session.into(), worker);
        }
        has_moved != Some(false)
    }

    /// Returns whether [`RelayWorker::run`] would find records or route changes that the detached `worker` has not seen.
    pub fn has_new_records(&self, worker: &RelayWorker) -> bool {
        let (shard, feed) =
            (worker.shard.as_ref().expect(IS_DETACHED), &self.0.role.forwarder.get_inbound_state().feed);
        !shard.is_empty() && feed.count_unread_entries(shard.get_feed_position()) > 0
    }
}
