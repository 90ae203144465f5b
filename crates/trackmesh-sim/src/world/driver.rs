//! One iteration of a node's driver, in the call order that `Endpoint` documents.

use std::mem;
use std::time::{Duration, Instant};

use trackmesh_proto::limits::{MAX_BATCH_BYTES, MAX_MESSAGE_BYTES};
use trackmesh_proto::{
    CloseCode, CloseReason, Credential, Endpoint, Event, OutputStatus, SessionEvent, SessionId,
    SessionOptions, Timestamp,
};

use super::cpu_cost::{ITERATION_COST, TRANSFER_COST, Transfer};
use super::pipe::{compute_segment_bytes, compute_transfer_time};
use super::{Core, LinkConfig, NodeConfig, NodeId, Observation, SocketId, Task, World};

/// A state machine that needs more iterations than this in one instant is in a busy loop.
const MAX_ITERATIONS: usize = 1_000_000;
/// Whether unfinished work continues after a delay, so that other input arrives between its slices.
const HAS_SLICE_DELAY: bool = cfg!(feature = "small-slices");
/// About the duration of a slice of full size.
const MAX_SLICE_DELAY_MICROS: u64 = 512;

impl World {
    pub(super) fn run_node(&mut self, node: NodeId) {
        if !self.is_running(node) {
            return;
        }
        self.add_work(node, ITERATION_COST);
        self.report_cpu_shortage(node);
        for dialler in mem::take(&mut self.get_process_mut(node).driver.due_diallers) {
            self.run_dialler(dialler);
        }
        for socket in mem::take(&mut self.get_process_mut(node).driver.backlog) {
            self.open_session(node, socket);
        }
        if self.has_host(node) {
            // Each segment that has arrived since the last iteration has added an entry.
            let readable = &mut self.get_process_mut(node).driver.readable;
            readable.sort_unstable();
            readable.dedup();
        }
        while let Some(socket) = self.get_process_mut(node).driver.readable.pop() {
            self.read_socket(node, socket);
        }
        let clock = self.read_clock(node);
        for iteration in 0.. {
            if self.get_process_mut(node).core.as_endpoint().poll_timeout() <= clock {
                assert!(iteration < MAX_ITERATIONS, "`handle_timeout` does not advance `poll_timeout`");
                let max_delay = self.max_timer_delay;
                self.call_endpoint(node, |endpoint| endpoint.handle_bounded_timeout(clock, max_delay));
            } else if iteration > 0 {
                break;
            }
            self.write_sessions(node, clock);
            let observation_count = self.observations.len();
            self.drain_events(node);
            // A subscriber ends uncovered tracks in the call after `EditApplied`. The oracle expects both at once.
            let has_applied_edit = self.observations.range(observation_count..).any(|(_, observation)| {
                matches!(observation, Observation::Subscriber(Event::EditApplied { .. }))
            });
            // On a host, input arrives between the slices of unfinished work, as in a real driver.
            if (HAS_SLICE_DELAY || self.has_host(node)) && !has_applied_edit {
                break;
            }
        }
        if self.is_drain_complete(node) {
            self.shut_down_node(node);
        } else {
            self.schedule_timer(node, clock);
        }
    }

    fn call_endpoint<T>(&mut self, node: NodeId, mut call: impl FnMut(&mut dyn Endpoint) -> T) -> T {
        let start = self.is_profiling.then(Instant::now);
        let (meter, core) = (self.call_meter, &mut self.get_process_mut(node).core);
        let take_thread_work = |core: &mut Core| match core {
            Core::Relay(threads) => threads.replace_call_meter(meter),
            _ => None,
        };
        take_thread_work(core);
        let mut result = None;
        let work = meter(&mut || result = Some(call(core.as_endpoint())));
        let work = take_thread_work(core).unwrap_or(work);
        self.nodes[node.0].max_call_work = work.max(self.nodes[node.0].max_call_work);
        let longest_call = &mut self.nodes[node.0].longest_call;
        *longest_call = start.map_or(Duration::ZERO, |start| start.elapsed()).max(*longest_call);
        result.expect("the meter makes the call")
    }

    pub(super) fn read_clock(&mut self, node: NodeId) -> Timestamp {
        let now = self.now;
        self.get_process_mut(node).read_clock(now)
    }

    fn open_session(&mut self, node: NodeId, socket: SocketId) {
        let config = if socket.is_listener { LinkConfig::default() } else { self.get_link(socket).config };
        let has_token = matches!(
            self.get_config(self.get_link(socket).nodes[0]),
            NodeConfig::Publisher(dialler) | NodeConfig::Subscriber(dialler) | NodeConfig::Watcher(dialler)
                if !dialler.token.is_empty()
        );
        let options = SessionOptions {
            is_dialler: !socket.is_listener,
            credential: if has_token { Credential::Anonymous } else { Credential::Trusted },
            link_cost: config.cost,
            max_lag: config.max_lag,
            relay_count: self.nodes[node.0].links.len(),
            relay_index: self.nodes[node.0]
                .links
                .partition_point(|link| *link < self.connections[socket.connection as usize].link),
        };
        let clock = self.read_clock(node);
        let process = self.get_process_mut(node);
        let session = process.core.as_endpoint().open_session(clock, options);
        process.driver.sockets.insert(session, socket);
        process.driver.readable.push(socket);
        self.get_socket_mut(socket).session = Some(session);
    }

    fn read_socket(&mut self, node: NodeId, socket: SocketId) {
        let (now, clock, peer) = (self.now, self.read_clock(node), socket.get_peer());
        let read_rate = self.get_process_mut(node).driver.read_rate;
        if read_rate == Some(0) || self.get_link(socket).cut_counts[peer.get_side()] > 0 {
            return;
        }
        let max_bytes = read_rate.map_or(usize::MAX, compute_segment_bytes);
        let session = self.get_socket_mut(socket).session.expect("a readable socket has a session");
        self.add_work(node, TRANSFER_COST);
        let mut remaining_bytes = self.get_transfer_limit(node);
        while self.get_socket_mut(socket).next_read_at <= now
            && let Some(segment) =
                self.get_socket_mut(peer).output.read_segment(now, max_bytes.min(remaining_bytes))
        {
            if segment.is_empty() {
                let reason = CloseReason::new(CloseCode::ConnectionLost, "end of stream");
                self.call_endpoint(node, |endpoint| endpoint.close_session(clock, session, reason.clone()));
            } else {
                self.call_endpoint(node, |endpoint| endpoint.handle_input(clock, session, &segment));
            }
            if let Some(rate) = read_rate {
                let next_read_at = now + compute_transfer_time(segment.len(), rate);
                self.get_socket_mut(socket).next_read_at = next_read_at;
                self.schedule_task(next_read_at, Task::Read(socket));
            }
            self.add_message_work(socket, Transfer::Read, &segment);
            remaining_bytes -= segment.len();
            if remaining_bytes == 0 {
                self.schedule_task(now, Task::Read(socket));
                break;
            }
        }
        self.transmit_segments(peer);
    }

    fn write_sessions(&mut self, node: NodeId, clock: Timestamp) {
        if HAS_SLICE_DELAY {
            let process = self.get_process_mut(node);
            process.collect_writable(clock);
            for session in mem::take(&mut process.driver.writable) {
                self.write_session(node, clock, session);
            }
            return self.get_process_mut(node).collect_writable(clock);
        }
        for _ in 0..MAX_ITERATIONS {
            let process = self.get_process_mut(node);
            match process.driver.writable.pop().or_else(|| process.core.as_endpoint().poll_writable(clock)) {
                Some(session) => self.write_session(node, clock, session),
                None => return,
            }
        }
        panic!("`poll_writable` does not stop returning sessions");
    }

    fn write_session(&mut self, node: NodeId, clock: Timestamp, session: SessionId) {
        let Some(&socket) = self.get_process_mut(node).driver.sockets.get(&session) else { return };
        let config = self.get_link(socket).config;
        let max_bytes = config.send_buffer_bytes.min(MAX_BATCH_BYTES).min(self.get_transfer_limit(node));
        for _ in 0..MAX_ITERATIONS {
            if self.get_socket_mut(socket).output.get_room(&config) == 0 {
                self.get_socket_mut(socket).is_blocked = true;
                return;
            }
            let mut batch = mem::take(&mut self.batch);
            let status = self
                .call_endpoint(node, |endpoint| endpoint.poll_output(clock, session, &mut batch, max_bytes));
            let core = &self.get_process_mut(node).core;
            assert!(
                batch.len() <= max_bytes + MAX_MESSAGE_BYTES || matches!(core, Core::Raw(_)),
                "`batch` has {} bytes, and `max_bytes` is {max_bytes}",
                batch.len()
            );
            self.write_bytes(socket, &batch);
            let is_full = batch.len() >= max_bytes;
            batch.clear();
            self.batch = batch;
            if status == OutputStatus::Idle {
                return;
            }
            if is_full && self.has_host(node) {
                self.get_socket_mut(socket).is_blocked = true;
                return self.schedule_task(self.now, Task::Transmit(socket));
            }
            if HAS_SLICE_DELAY && !is_full {
                return self.get_process_mut(node).driver.writable.push(session);
            }
        }
        panic!("`poll_output` returns `More` without making progress");
    }

    pub(super) fn drain_events(&mut self, node: NodeId) {
        while let Some(observation) = self.get_process_mut(node).core.poll_application_event() {
            self.record_observation(node, observation);
        }
        while let Some(mut event) = self.get_process_mut(node).core.as_endpoint().poll_session_event() {
            if let SessionEvent::Closed { session, peer, reason, is_standby, final_output, .. } = &mut event {
                let socket = self.get_process_mut(node).driver.sockets.remove(session);
                let socket = socket.expect("a session has exactly one `Closed` event");
                self.write_bytes(socket, &mem::take(final_output));
                if !socket.is_listener {
                    self.handle_dialled_close(socket, peer, reason, *is_standby);
                }
                self.close_socket(socket);
                self.wake_blocked_diallers(node);
            } else if let SessionEvent::Established { session, .. } = &event {
                let socket = self.get_process_mut(node).driver.sockets[session];
                if !socket.is_listener {
                    self.handle_dialled_session(socket);
                }
            }
            self.record_observation(node, Observation::Session(event));
        }
    }

    fn is_drain_complete(&mut self, node: NodeId) -> bool {
        let (now, process) = (self.now, self.get_process_mut(node));
        process.driver.drain_deadline.is_some_and(|deadline| match &process.core {
            _ if deadline <= now => true,
            Core::Relay(relay) => relay.core.is_drained(),
            Core::Publisher(core) => core.is_flushed(),
            _ => false,
        })
    }

    fn schedule_timer(&mut self, node: NodeId, clock: Timestamp) {
        let (now, rng) = (self.now, &mut self.rng);
        let process = self.nodes[node.0].process.as_mut().expect("the node has just run");
        let deadline = match process.core.as_endpoint().poll_timeout() {
            timeout if HAS_SLICE_DELAY && (timeout <= clock || !process.driver.writable.is_empty()) => {
                now + Duration::from_micros(rng.u64(1..=MAX_SLICE_DELAY_MICROS))
            }
            Timestamp::MAX => Timestamp::MAX,
            timeout => now + timeout.duration_since(clock),
        };
        let deadline = deadline.min(process.driver.drain_deadline.unwrap_or(Timestamp::MAX));
        if deadline < process.driver.timer.unwrap_or(Timestamp::MAX) {
            process.driver.timer = Some(deadline);
            self.schedule_task(deadline, Task::Timer(node));
        }
    }

    pub(super) fn expire_timer(&mut self, node: NodeId) {
        if let Some(process) = &mut self.nodes[node.0].process
            && process.driver.timer.take_if(|timer| *timer <= self.now).is_some()
        {
            self.wake_node(node);
        }
    }
}
