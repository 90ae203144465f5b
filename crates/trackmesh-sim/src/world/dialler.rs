//! Executes the actions of each process's [`DialPolicy`] on the virtual network, in the world's time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use trackmesh_proto::dial::{DialAction, DialPolicy, Precondition, StopReason};
use trackmesh_proto::{CloseReason, Timestamp};

use super::attempt::Attempt;
use super::{Connection, Core, NodeConfig, NodeId, SocketId, Task, World};

/// How long a simulated application waits before it repeats a `connect` that has failed.
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Dialler {
    policy: DialPolicy,
    /// The link of each of the policy's targets.
    links: Vec<usize>,
    attempts: BTreeMap<usize, Attempt>,
    precondition: Option<Precondition>,
    /// The peer of the last session that closed.
    last_peer: String,
    /// The dialler does nothing before this time.
    start_time: Timestamp,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct DiallerId {
    node: u32,
    generation: u32,
    index: u32,
}

impl DiallerId {
    fn get_node(self) -> NodeId {
        NodeId(self.node as usize)
    }
}

impl World {
    /// Makes the process of `node`, if there is one, dial `links`. A client keeps its first list of relays.
    pub(super) fn start_dialling(&mut self, node: NodeId, links: &[usize]) {
        let Some(process) = &self.nodes[node.0].process else { return };
        if self.is_relay(node) {
            links.iter().for_each(|link| self.add_dialler(node, vec![*link]));
        } else if process.driver.diallers.is_empty() && !links.is_empty() {
            self.add_dialler(node, links.to_vec());
        }
    }

    /// Queues `id` for the next iteration of its process, unless that process has ended.
    pub(super) fn wake_dialler(&mut self, id: DiallerId) {
        let node = &mut self.nodes[id.get_node().0];
        if let Some(process) = node.process.as_mut().filter(|_| node.generation == id.generation) {
            process.driver.due_diallers.insert(id);
            self.wake_node(id.get_node());
        }
    }

    /// Wakes the diallers of `node` that await a precondition, which may now hold.
    pub(super) fn wake_blocked_diallers(&mut self, node: NodeId) {
        let Some(process) = &mut self.nodes[node.0].process else { return };
        for id in mem::take(&mut process.driver.blocked_diallers) {
            self.schedule_task(self.now, Task::Dial(id));
        }
    }

    pub(super) fn run_dialler(&mut self, id: DiallerId) {
        let now = self.now;
        if now < self.get_dialler_mut(id).start_time {
            return;
        }
        self.poll_attempts(id);
        self.get_dialler_mut(id).policy.handle_timeout(now);
        self.check_precondition(id);
        while let Some(action) = self.get_dialler_mut(id).policy.poll_action() {
            self.execute_action(id, action);
        }
        self.schedule_dialler(id);
    }

    /// Tells the policy that the session on the dialler's `socket` is established.
    pub(super) fn handle_dialled_session(&mut self, socket: SocketId) {
        let (now, &Connection { dialler: id, target, .. }) = (self.now, self.get_connection(socket));
        self.get_dialler_mut(id).policy.handle_established(now, target);
        self.schedule_task(now, Task::Dial(id));
    }

    /// Tells the policy that the session on the dialler's `socket` has closed. A raw peer never redials.
    pub(super) fn handle_dialled_close(
        &mut self,
        socket: SocketId,
        peer: &str,
        reason: &CloseReason,
        is_standby: bool,
    ) {
        let &Connection { dialler: id, target, .. } = self.get_connection(socket);
        if !matches!(self.get_config(id.get_node()), NodeConfig::Raw(_)) {
            let (now, dialler) = (self.now, self.get_dialler_mut(id));
            dialler.last_peer = peer.into();
            dialler.policy.handle_session_closed(now, target, reason, is_standby);
            self.schedule_task(now, Task::Dial(id));
        }
    }

    fn add_dialler(&mut self, node: NodeId, links: Vec<usize>) {
        let dialler = Dialler {
            policy: self.create_policy(node, links.len()),
            links,
            attempts: BTreeMap::new(),
            precondition: None,
            last_peer: String::new(),
            start_time: self.now,
        };
        let generation = self.nodes[node.0].generation;
        let diallers = &mut self.get_process_mut(node).driver.diallers;
        let id = DiallerId { node: node.0 as u32, generation, index: diallers.len() as u32 };
        diallers.push(dialler);
        self.wake_dialler(id);
    }

    fn create_policy(&mut self, node: NodeId, link_count: usize) -> DialPolicy {
        let seed = self.rng.u64(..);
        match self.get_config(node) {
            NodeConfig::Relay(_) | NodeConfig::Raw(_) => DialPolicy::for_peer(seed),
            NodeConfig::Publisher(config) | NodeConfig::Subscriber(config) | NodeConfig::Watcher(config) => {
                DialPolicy::for_client(link_count, &config.timers, seed)
            }
        }
    }

    fn poll_attempts(&mut self, id: DiallerId) {
        let now = self.now;
        for (target, mut attempt) in mem::take(&mut self.get_dialler_mut(id).attempts) {
            let link = self.get_dialler_mut(id).links[target];
            let link = &self.links[link];
            let result = attempt.poll_result(now, link, &self.nodes[link.nodes[1].0]);
            let dialler = self.get_dialler_mut(id);
            match result {
                Some(Ok(())) => dialler.policy.handle_connected(now, target),
                Some(Err(failure)) => dialler.policy.handle_connect_failure(now, target, failure),
                None => _ = dialler.attempts.insert(target, attempt),
            }
        }
    }

    fn execute_action(&mut self, id: DiallerId, action: DialAction) {
        self.log_line(format_args!("{} dialler {}: {action:?}", self.get_name(id.get_node()), id.index));
        let dialler = self.get_dialler_mut(id);
        match action {
            DialAction::Connect { target } => {
                let link = dialler.links[target];
                let attempt = Attempt::new(self.now, &self.links[link]);
                self.get_dialler_mut(id).attempts.insert(target, attempt);
            }
            DialAction::TimeOut { target, .. } => {
                dialler.attempts.remove(&target);
            }
            DialAction::OpenSession { target } => self.open_connection(id, target),
            DialAction::Await(precondition) => {
                dialler.precondition = Some(precondition);
                self.check_precondition(id);
            }
            DialAction::Stop(StopReason::Unreachable) => {
                let link_count = dialler.links.len();
                let policy = self.create_policy(id.get_node(), link_count);
                let (now, dialler) = (self.now, self.get_dialler_mut(id));
                (dialler.policy, dialler.start_time) = (policy, now + CONNECT_RETRY_DELAY);
            }
            DialAction::ReportFailure | DialAction::Stop(StopReason::Refused(_)) => {}
        }
    }

    fn check_precondition(&mut self, id: DiallerId) {
        let (now, process) = (self.now, self.get_process_mut(id.get_node()));
        let dialler = &mut process.driver.diallers[id.index as usize];
        let Some(precondition) = dialler.precondition else { return };
        let is_blocked = match (precondition, &process.core) {
            (Precondition::PeerUnlinked, Core::Relay(relay)) => relay.core.has_neighbour(&dialler.last_peer),
            (Precondition::InputResumed, Core::Subscriber(_) | Core::Watcher(_)) => {
                process.driver.read_rate == Some(0)
            }
            _ => false,
        };
        if is_blocked {
            process.driver.blocked_diallers.insert(id);
        } else {
            dialler.precondition = None;
            dialler.policy.handle_precondition_met(now);
        }
    }

    fn open_connection(&mut self, id: DiallerId, target: usize) {
        let (link, sockets) = (self.get_dialler_mut(id).links[target], Default::default());
        let connection = Connection { link, dialler: id, target, sockets };
        let connection = self.connections.insert(connection) as u32;
        self.links[link].connections.push(connection);
        for (node, is_listener) in self.links[link].nodes.into_iter().zip([false, true]) {
            self.get_process_mut(node).driver.backlog.push(SocketId { connection, is_listener });
            self.wake_node(node);
        }
    }

    fn schedule_dialler(&mut self, id: DiallerId) {
        let Dialler { policy, attempts, start_time, .. } = self.get_dialler_mut(id);
        let deadline = attempts.values().map(Attempt::get_deadline).fold(policy.poll_timeout(), Ord::min);
        if deadline < Timestamp::MAX {
            let deadline = deadline.max(*start_time);
            self.schedule_task(deadline, Task::Dial(id));
        }
    }

    fn get_dialler_mut(&mut self, id: DiallerId) -> &mut Dialler {
        &mut self.get_process_mut(id.get_node()).driver.diallers[id.index as usize]
    }
}
