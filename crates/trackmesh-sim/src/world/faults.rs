//! Faults of processes and links. A fault on a node that has no process does nothing.

use std::time::Duration;

use trackmesh_proto::{CloseCode, CloseReason};

use super::pipe::{Failure, Uplink};
use super::{Core, LinkConfig, NodeId, Observation, Process, SocketId, World};

impl World {
    /// Kills the process. Its unsent bytes are lost, and its peers see their connections end.
    pub fn crash_node(&mut self, node: NodeId) {
        self.stop_process(node, Some(Failure::Reset));
    }

    /// Kills the process without closing its connections. Dials to it time out.
    pub fn power_off_node(&mut self, node: NodeId) {
        self.stop_process(node, Some(Failure::Silent));
    }

    /// Closes every session with the code that the real process uses, and ends the process.
    pub fn shut_down_node(&mut self, node: NodeId) {
        self.report_flush(node);
        let Some(process) = &mut self.nodes[node.0].process else { return };
        let clock = process.read_clock(self.now);
        let code = if let Core::Relay(_) = process.core { CloseCode::Draining } else { CloseCode::Shutdown };
        for session in process.driver.sockets.keys() {
            let reason = CloseReason::new(code, "process exits");
            process.core.as_endpoint().close_session(clock, *session, reason);
        }
        self.drain_events(node);
        self.stop_process(node, None);
    }

    /// Starts to drain a running relay, which shuts down once it is drained or after `timeout`.
    pub fn drain_relay(&mut self, relay: NodeId, timeout: Duration) {
        if self.is_running(relay) {
            self.log_line(format_args!("{} drains", self.get_name(relay)));
            self.update_relay(relay, |core, now| core.start_drain(now, timeout));
            let deadline = self.now + timeout;
            self.get_process_mut(relay).driver.drain_deadline.get_or_insert(deadline);
        }
    }

    /// Starts to flush a running publisher, which shuts down once it is flushed or after `timeout`.
    pub fn flush_publisher(&mut self, publisher: NodeId, timeout: Duration) {
        self.update_publisher(publisher, |core, now| core.request_flush(now));
        let deadline = self.now + timeout;
        self.get_process_mut(publisher).driver.drain_deadline.get_or_insert(deadline);
    }

    /// Starts a new process with the node's configuration, after crashing any existing one.
    pub fn restart_node(&mut self, node: NodeId) {
        self.crash_node(node);
        self.log_line(format_args!("{} starts", self.get_name(node)));
        self.start_process(node);
    }

    /// Stops scheduling the process, as SIGSTOP does. Its sockets stay open and accept bytes.
    pub fn pause_node(&mut self, node: NodeId) {
        self.update_process(node, "pauses", |process| process.driver.is_paused = true);
    }

    pub fn resume_node(&mut self, node: NodeId) {
        self.update_process(node, "resumes", |process| process.driver.is_paused = false);
    }

    /// Resumes a paused process whose clock has omitted `duration` of the pause, as after the suspension of its host.
    pub fn resume_suspended_node(&mut self, node: NodeId, duration: Duration) {
        self.update_process(node, "was suspended", |process| {
            process.driver.started_at = process.driver.started_at + duration
        });
        self.resume_node(node);
    }

    /// Adds `duration` to the process's clock. Many small steps are a slew.
    pub fn advance_node_clock(&mut self, node: NodeId, duration: Duration) {
        self.update_process(node, "gains time", |process| {
            process.driver.initial_clock = process.driver.initial_clock + duration
        });
    }

    /// Limits how fast the process reads each socket. `Some(0)` stops reading; `None` is unlimited.
    pub fn set_read_rate(&mut self, node: NodeId, bytes_per_second: Option<u64>) {
        let now = self.now;
        self.update_process(node, &format!("reads at {bytes_per_second:?} B/s"), |process| {
            let (clock, is_paused) = (process.read_clock(now), bytes_per_second == Some(0));
            match &mut process.core {
                Core::Subscriber(core) => core.set_input_paused(clock, is_paused),
                Core::Watcher(core) => core.set_input_paused(clock, is_paused),
                _ => {}
            }
            process.driver.read_rate = bytes_per_second;
            process.driver.readable.extend(process.driver.sockets.values());
        });
        self.wake_blocked_diallers(node);
    }

    /// Silently holds all bytes between two nodes, and makes dials time out. Cuts nest.
    pub fn cut_link(&mut self, first: NodeId, second: NodeId) {
        self.cut_direction(first, second);
        self.cut_direction(second, first);
    }

    /// Undoes one `cut_link`. Connections that are still open deliver the bytes that were held.
    pub fn heal_link(&mut self, first: NodeId, second: NodeId) {
        self.heal_direction(first, second);
        self.heal_direction(second, first);
    }

    /// Like `cut_link`, for the bytes that `sender` sends to `receiver` only.
    pub fn cut_direction(&mut self, sender: NodeId, receiver: NodeId) {
        for (link, side) in self.list_links(sender, receiver) {
            self.log_line(format_args!("{} -> {} is cut", self.get_name(sender), self.get_name(receiver)));
            self.links[link].cut_counts[side] += 1;
        }
    }

    /// Undoes one `cut_direction`.
    pub fn heal_direction(&mut self, sender: NodeId, receiver: NodeId) {
        for (link, side) in self.list_links(sender, receiver) {
            self.log_line(format_args!("{} -> {} heals", self.get_name(sender), self.get_name(receiver)));
            self.links[link].cut_counts[side] -= 1;
            for connection in self.links[link].connections.clone() {
                self.mark_readable(SocketId { connection, is_listener: side == 0 });
            }
        }
    }

    /// Fails the connections of a running `node` to `peer`. The peer sees them end.
    pub fn reset_connections(&mut self, node: NodeId, peer: NodeId) {
        self.fail_connections(node, peer, Failure::Reset);
    }

    /// Like `reset_connections`, but the peer is not told and keeps its silent sessions.
    pub fn abandon_connections(&mut self, node: NodeId, peer: NodeId) {
        self.fail_connections(node, peer, Failure::Silent);
    }

    fn fail_connections(&mut self, node: NodeId, peer: NodeId, failure: Failure) {
        let now = self.now;
        for session in self.list_session_ids(node, peer) {
            let socket = self.get_process_mut(node).driver.sockets[&session];
            self.get_socket_mut(socket).output.fail(failure);
            self.observations.push_back((node, Observation::ConnectionFailed(peer)));
            self.update_process(node, "loses a connection", |process| {
                let clock = process.read_clock(now);
                let reason = CloseReason::new(CloseCode::ConnectionLost, "connection reset");
                process.core.as_endpoint().close_session(clock, session, reason);
            });
        }
    }

    /// Changes the links between two nodes, for bytes that have not been transmitted yet.
    pub fn update_link(&mut self, first: NodeId, second: NodeId, update: impl Fn(&mut LinkConfig)) {
        for (link, _) in self.list_links(first, second) {
            update(&mut self.links[link].config);
        }
    }

    /// Limits the total rate at which `node` sends on all its links. `None` is unlimited.
    pub fn set_uplink_rate(&mut self, node: NodeId, bytes_per_second: Option<u64>) {
        self.nodes[node.0].uplink =
            bytes_per_second.map(|bytes_per_second| Uplink { bytes_per_second, busy_until: self.now });
    }

    fn update_process(&mut self, node: NodeId, description: &str, update: impl FnOnce(&mut Process)) {
        self.start_added_nodes();
        if let Some(process) = &mut self.nodes[node.0].process {
            update(process);
            self.log_line(format_args!("{} {description}", self.get_name(node)));
            self.wake_node(node);
        }
    }

    fn report_flush(&mut self, node: NodeId) {
        let Some(process) = &mut self.nodes[node.0].process else { return };
        let clock = process.read_clock(self.now);
        let Core::Publisher(core) = &mut process.core else { return };
        if core.is_flushed() {
            // This flush is complete at once, unless the publisher has written since the previous one.
            core.request_flush(clock);
        }
        if core.is_flushed() && !core.has_lost_records() {
            let relay = self.links[self.nodes[node.0].links[0]].nodes[1];
            self.record_observation(node, Observation::Flushed(relay));
        }
    }

    fn stop_process(&mut self, node: NodeId, failure: Option<Failure>) {
        self.start_added_nodes();
        self.report_flush(node);
        let Some(Process { driver, .. }) = self.nodes[node.0].process.take() else { return };
        self.log_line(format_args!("{} stops with failure {failure:?}", self.get_name(node)));
        self.nodes[node.0].is_powered_off = failure == Some(Failure::Silent);
        for socket in driver.sockets.into_values().chain(driver.backlog) {
            if let Some(failure) = failure {
                self.get_socket_mut(socket).output.fail(failure);
            }
            self.close_socket(socket);
        }
        self.observations.push_back((node, Observation::Stopped));
    }
}
