//! Dialling and redialling, by the rules that the real drivers follow.

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_proto::{Backoff, CloseCode, Timers, select_fallback_delay};

use super::{Connection, Core, NodeId, SocketId, Task, World};

/// How long a dial waits for a host that does not answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a dialler checks whether the session that made its own a duplicate still exists.
const DUPLICATE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps one connection open, on one of `links` at a time.
pub(super) struct Dialler {
    /// The first is the current link.
    links: Vec<usize>,
    /// How many of `links` have failed since the last backoff. A client tries each once before the next.
    failure_count: usize,
    /// Why the last established session closed.
    last_close: Option<CloseCode>,
    /// The links that have closed a session as `draining` since one was last established.
    draining_links: BTreeSet<usize>,
    backoff: Backoff,
    /// The relay that the last session duplicated a session with.
    duplicate_peer: Option<String>,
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
    /// Adds `link` to the links that its dialler's process dials, if there is such a process.
    pub(super) fn start_dialling(&mut self, link: usize) {
        let node_id = self.links[link].nodes[0];
        let node = &mut self.nodes[node_id.0];
        let Some(process) = &mut node.process else { return };
        let (diallers, is_relay) = (&mut process.driver.diallers, matches!(process.core, Core::Relay(_)));
        if let Some(dialler) = diallers.first_mut().filter(|_| !is_relay) {
            dialler.links.push(link);
            return;
        }
        let id =
            DiallerId { node: node_id.0 as u32, generation: node.generation, index: diallers.len() as u32 };
        let backoff = Backoff::new(self.rng.u64(..), is_relay);
        diallers.push(Dialler {
            links: vec![link],
            failure_count: 0,
            last_close: None,
            draining_links: BTreeSet::new(),
            backoff,
            duplicate_peer: None,
        });
        self.schedule_dial(id, Duration::ZERO);
    }

    /// Decides the result of a dial, at the time at which it would succeed.
    pub(super) fn complete_dial(&mut self, id: DiallerId) {
        let node = &self.nodes[id.get_node().0];
        let Some(process) = node.process.as_ref().filter(|_| node.generation == id.generation) else {
            return;
        };
        let dialler = &process.driver.diallers[id.index as usize];
        if let (Some(peer), Core::Relay(relay)) = (&dialler.duplicate_peer, &process.core)
            && relay.has_neighbour(peer)
        {
            return self.schedule_dial(id, DUPLICATE_POLL_INTERVAL);
        }
        let link = &mut self.links[dialler.links[0]];
        let listener = &self.nodes[link.nodes[1].0];
        let is_paused = listener.process.as_ref().is_some_and(|process| process.driver.is_paused);
        if link.cut_counts != [0; 2] || listener.is_powered_off || (is_paused && link.config.has_tls) {
            return self.handle_failed_dial(id, true);
        }
        if listener.process.is_none() {
            self.get_dialler_mut(id).backoff.handle_closed_port();
            return self.handle_failed_dial(id, false);
        }
        let sockets = Default::default();
        let connection = Connection { link: dialler.links[0], dialler: id, opened_at: self.now, sockets };
        let connection = self.connections.insert(connection) as u32;
        link.connections.push(connection);
        for (node, is_listener) in link.nodes.into_iter().zip([false, true]) {
            self.get_process_mut(node).driver.backlog.push(SocketId { connection, is_listener });
            self.wake_node(node);
        }
    }

    /// Returns `SessionOptions::is_last_resort` for `socket`.
    pub(super) fn is_last_resort(&mut self, socket: SocketId) -> bool {
        let &Connection { dialler: id, link, .. } = self.get_connection(socket);
        !socket.is_listener && self.get_dialler_mut(id).draining_links.contains(&link)
    }

    /// Redials, unless `code` forbids it, after the session on the dialler's `socket` has closed.
    pub(super) fn handle_dialled_close(&mut self, socket: SocketId, peer: &str, code: CloseCode) {
        let &Connection { dialler: id, opened_at, link, .. } = self.get_connection(socket);
        let draining_links = &mut self.get_dialler_mut(id).draining_links;
        if !peer.is_empty() {
            draining_links.clear();
        }
        draining_links.extend((code == CloseCode::Draining).then_some(link));
        let is_final = match self.get_process_mut(id.get_node()).core {
            Core::Relay(_) => code == CloseCode::SelfDial,
            Core::Raw(_) => true,
            _ => code.is_refusal(),
        };
        if !is_final {
            self.get_dialler_mut(id).duplicate_peer =
                (code == CloseCode::DuplicateSession).then(|| peer.into());
            if peer.is_empty() && !self.is_relay(id.get_node()) {
                self.handle_failed_dial(id, false);
            } else {
                self.get_dialler_mut(id).last_close = Some(code);
                self.schedule_redial(id, Duration::ZERO, self.now.duration_since(opened_at));
            }
        }
    }

    fn handle_failed_dial(&mut self, id: DiallerId, is_silent: bool) {
        let dialler = self.get_dialler_mut(id);
        dialler.failure_count += 1;
        if dialler.failure_count >= dialler.links.len() {
            return self.schedule_redial(id, CONNECT_TIMEOUT * is_silent.into(), Duration::ZERO);
        }
        let (links, last_close) = ([dialler.links[0], dialler.links[1]], dialler.last_close);
        dialler.links.rotate_left(1);
        let [elapsed, mut remaining] = links.map(|link| self.links[link].config.compute_dial_time());
        if is_silent {
            // The next dial began beside the silent one.
            remaining =
                (select_fallback_delay(last_close, &Timers::default()) + remaining).saturating_sub(elapsed);
        }
        self.schedule_task(self.now + remaining, Task::Connect(id));
    }

    fn schedule_redial(&mut self, id: DiallerId, delay: Duration, session_duration: Duration) {
        let dialler = self.get_dialler_mut(id);
        dialler.links.rotate_left(1);
        dialler.failure_count = 0;
        let backoff_delay = dialler.backoff.next_delay(session_duration);
        self.schedule_dial(id, delay + backoff_delay);
    }

    fn schedule_dial(&mut self, id: DiallerId, delay: Duration) {
        let link = self.get_dialler_mut(id).links[0];
        self.schedule_task(self.now + delay + self.links[link].config.compute_dial_time(), Task::Connect(id));
    }

    fn get_dialler_mut(&mut self, id: DiallerId) -> &mut Dialler {
        &mut self.get_process_mut(id.get_node()).driver.diallers[id.index as usize]
    }
}
