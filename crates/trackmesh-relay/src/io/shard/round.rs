//! The calls of a shard's endpoint. A round may span several holds of the lock.

use std::mem::replace;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trackmesh_proto::{
    CloseCode, CloseReason, Endpoint, OutputStatus, RelayCore, SessionId, Timestamp, WorkerTurn,
};
use trackmesh_transport::read_clock;

use super::{Input, Shard};
use crate::io::turn_queue::Priority;

/// With both saturated, input and output each get about this time in a round.
const MAX_PHASE_DURATION: Duration = Duration::from_millis(1);
/// This many small writes take about as long as decoding a round's input of small frames.
const BATCHES_PER_ROUND: usize = 64;
/// The output of one hold of the lock stays in the CPU cache until it is written.
const BATCHES_PER_CALL: usize = 32;
const OUTPUT_BYTES_PER_CALL: usize = 128 * 1024;
/// Timers wait for a barrier that is this late, so that a stalled thread does not blame the peers whose input it has
/// not read (L2).
pub const MAX_BARRIER_AGE: Duration = Duration::from_millis(100);
/// A session that has just moved stays for this long after its first turn, unless all of its shard move.
const MIN_MOVE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Phase {
    /// The round has not called the endpoint yet.
    Read,
    Input,
    Timers,
    Output,
}

/// The core or a worker.
pub trait ShardEndpoint: Endpoint {
    /// Returns false while further input should wait in the kernel.
    fn accepts_input(&self) -> bool {
        true
    }
}

impl ShardEndpoint for RelayCore {}

impl ShardEndpoint for WorkerTurn<'_> {
    fn accepts_input(&self) -> bool {
        !self.is_core_behind()
    }
}

impl Shard {
    /// Continues the round until it has built some output, or `should_yield` returns true after a step.
    pub fn run_endpoint(
        &mut self,
        endpoint: &mut impl ShardEndpoint,
        should_yield: impl Fn(Timestamp) -> bool,
    ) {
        let mut now = read_clock();
        if self.phase == Phase::Read {
            self.start_phase(Phase::Input);
            if let Some(id) = self.paused_sessions.pop_front() {
                self.paused_sessions.push_back(id);
                endpoint.handle_input(now, id, &[]);
            }
        }
        while !self.output.has_reached(BATCHES_PER_CALL, OUTPUT_BYTES_PER_CALL) {
            self.collect_writable_sessions(now, endpoint);
            match self.phase {
                Phase::Read | Phase::Input => {
                    if self.phase_duration >= MAX_PHASE_DURATION
                        || !endpoint.accepts_input()
                        || !self.pass_input(now, endpoint)
                    {
                        self.start_phase(Phase::Timers);
                        continue;
                    }
                }
                Phase::Timers => {
                    if self.may_run_timers
                        && now < self.barrier_passed_at + MAX_BARRIER_AGE
                        && endpoint.poll_timeout() <= now
                    {
                        now = self.timer_pacer.run_timers(now, endpoint);
                    }
                    self.start_phase(Phase::Output);
                }
                Phase::Output => {
                    if self.phase_duration >= MAX_PHASE_DURATION || !self.build_batch(now, endpoint) {
                        break;
                    }
                }
            }
            let start = replace(&mut now, read_clock());
            self.phase_duration += now.duration_since(start);
            if should_yield(now) {
                break;
            }
        }
        self.collect_writable_sessions(now, endpoint);
        self.resume_paused_sessions(endpoint);
        self.is_input_refused = !self.input.is_empty() && !endpoint.accepts_input();
    }

    /// Follows writes that took `duration`, and ends the round if it has no output or time left.
    pub(super) fn finish_output(&mut self, duration: Duration) {
        if self.phase != Phase::Output {
            return;
        }
        self.phase_duration += duration;
        if self.output_queue.is_empty()
            || self.phase_duration >= MAX_PHASE_DURATION
            || self.phase_batch_count >= BATCHES_PER_ROUND
        {
            self.output_duration += self.phase_duration;
            let backlog =
                self.phase_duration * self.output_queue.len() as u32 / self.phase_batch_count.max(1) as u32;
            self.handle.backlog_micros.store(backlog.as_micros() as u64, Relaxed);
            self.start_phase(if self.input.is_empty() { Phase::Read } else { Phase::Input });
        }
    }

    /// Queues a session that its endpoint has returned from `poll_writable`.
    pub fn mark_writable(&mut self, id: SessionId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.has_output = true;
            entry.schedule_output(id, &mut self.output_queue);
        }
    }

    fn start_phase(&mut self, phase: Phase) {
        (self.phase, self.phase_duration, self.phase_batch_count) = (phase, Duration::ZERO, 0);
    }

    fn collect_writable_sessions(&mut self, now: Timestamp, endpoint: &mut impl Endpoint) {
        while let Some(id) = endpoint.poll_writable(now) {
            self.mark_writable(id);
        }
    }

    /// Returns false if there is no input.
    fn pass_input(&mut self, now: Timestamp, endpoint: &mut impl Endpoint) -> bool {
        let mut session = None;
        let has_input = self.input.pop(|input, payload| match input {
            Input::Bytes(id) => endpoint.handle_input(now, *session.insert(id), payload),
            Input::Failed(id, error) => endpoint.close_session(
                now,
                id,
                CloseReason::new(CloseCode::ConnectionLost, error.to_string()),
            ),
            Input::Barrier => {
                self.barrier_passed_at = now;
                self.handle
                    .barrier_micros
                    .store(self.pending_barrier.take().unwrap_or(now).as_micros(), Relaxed);
            }
        });
        let Some(id) = session else { return has_input };
        self.collect_writable_sessions(now, endpoint);
        if let Some(entry) = self.entries.get_mut(&id) {
            if entry.is_in_output_queue && !entry.socket.is_link {
                self.output_queue.push(id, Priority::Reply);
            }
            if !endpoint.has_input_capacity(id) && !replace(&mut entry.is_input_paused, true) {
                self.paused_sessions.push_back(id);
            }
        }
        true
    }

    fn resume_paused_sessions(&mut self, endpoint: &impl Endpoint) {
        self.paused_sessions.retain(|id| {
            let Some(entry) = self.entries.get_mut(id) else { return false };
            entry.is_input_paused = !endpoint.has_input_capacity(*id);
            entry.schedule_transfer(*id, true, &mut self.transfer_queue);
            entry.is_input_paused
        });
    }

    /// Builds the batch of the next session that has output. Returns false if there is none.
    fn build_batch(&mut self, now: Timestamp, endpoint: &mut impl Endpoint) -> bool {
        let (id, entry) = loop {
            let Some(id) = self.output_queue.pop() else { return false };
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_in_output_queue) {
                break (id, entry);
            }
        };
        let (payloads, batch_bytes) = (&mut self.output.payloads, entry.socket.connection.get_batch_bytes());
        let start = payloads.len();
        entry.has_output = endpoint.poll_output(now, id, payloads, start + batch_bytes) == OutputStatus::More;
        (entry.is_in_output_queue, entry.has_backlog) = (false, entry.has_output);
        entry.has_unwritten_batch = payloads.len() > start;
        if entry.has_unwritten_batch {
            self.output.push(id);
        }
        entry.next_move_at = entry.next_move_at.min(now + MIN_MOVE_INTERVAL);
        entry.schedule_output(id, &mut self.output_queue);
        self.phase_batch_count += 1;
        true
    }
}
