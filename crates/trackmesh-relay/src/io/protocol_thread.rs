//! The loop of the thread that runs the state machine, whose memory therefore stays in one core's cache.
//!
//! A round is bounded input, the timers, and bounded output. The thread serves shard 0 itself, which has every
//! socket at light load and none under heavy load.

use std::time::Duration;

use trackmesh_proto::{Endpoint, Timestamp};
use trackmesh_service::log_limited;
use trackmesh_transport::{get_current_core, read_clock, report_cpu_shortage};

use super::balancer::{Balancer, BusyTimes, Move};
use super::channel::MessageBatch;
use super::scheduler::{Scheduler, ShardState};
use super::shard::{Command, Event, Shard};
use super::worker::Worker;

/// With both saturated, input and output each get about this time in a round.
const MAX_PHASE_DURATION: Duration = Duration::from_millis(1);
/// Far less than the large writes of a round, so that a relay does not read more video than it can forward.
const INPUT_BYTES_PER_ROUND: usize = 256 * 1024;
/// This many small writes take about as long as decoding [`INPUT_BYTES_PER_ROUND`] of small frames.
const BATCHES_PER_ROUND: usize = 64;
/// How often the loads are sampled, while the thread is awake anyway.
const BARRIER_INTERVAL: Duration = Duration::from_millis(25);
/// Timers wait for a barrier that is this late, so that a stalled thread does not blame the peers whose input it has
/// not read (L2).
const MAX_BARRIER_AGE: Duration = Duration::from_millis(100);

pub(super) struct ProtocolThread {
    pub shard: Shard,
    /// The time in the calls of `shard`.
    shard_duration: Duration,
    /// Worker `n` serves shard `n + 1`.
    workers: Vec<Worker>,
    pub balancer: Balancer,
    /// When every shard had last read its sockets.
    barrier_passed_at: Timestamp,
    is_barrier_pending: bool,
    /// The shards at which each phase continues.
    next_input_shard: usize,
    next_output_shard: usize,
    is_longest_queue_next: bool,
}

impl ProtocolThread {
    pub fn new(shard: Shard, max_worker_count: usize) -> Self {
        Self {
            shard,
            shard_duration: Duration::ZERO,
            workers: Vec::new(),
            balancer: Balancer::new(max_worker_count),
            barrier_passed_at: Timestamp::ZERO,
            is_barrier_pending: false,
            next_input_shard: 0,
            next_output_shard: 0,
            is_longest_queue_next: false,
        }
    }

    /// Waits for at most `timeout`, which [`Self::run_round`] has returned.
    pub fn poll_sockets(&mut self, timeout: Duration) {
        if !(timeout.is_zero() && self.shard.is_empty()) {
            self.shard.poll_sockets(Some(timeout));
        }
    }

    /// Returns how long the thread may sleep, unless it is notified.
    pub fn run_round(&mut self, scheduler: &mut Scheduler) -> Duration {
        let now = read_clock();
        report_cpu_shortage(&mut scheduler.core, now, self.balancer.mean_worker_load as f32);
        let favours_output = scheduler.core.is_evicting_unsent_records();
        scheduler.shards.iter_mut().for_each(|shard| shard.favours_output = favours_output);
        self.start_barrier(scheduler, now);
        self.send_commands(scheduler, 0);
        self.process_input(scheduler);
        let now = read_clock();
        self.finish_barrier(scheduler, now);
        let may_run_timers = now < self.barrier_passed_at + MAX_BARRIER_AGE;
        if may_run_timers && scheduler.core.poll_timeout() <= now {
            scheduler.core.handle_timeout(now);
        }
        scheduler.collect_core_events(now);
        self.write_output(scheduler);

        let has_input = self.shard.has_turns() || self.workers.iter().any(|worker| !worker.events.is_empty());
        let has_output =
            !scheduler.shards[0].commands.is_empty() || scheduler.shards.iter().any(ShardState::has_output);
        match (has_input || has_output || scheduler.has_paused_sessions(), may_run_timers) {
            (true, _) => Duration::ZERO,
            (false, true) => scheduler.core.poll_timeout().duration_since(read_clock()),
            (false, false) => BARRIER_INTERVAL,
        }
    }

    /// Takes one batch of events from each shard in turn.
    fn process_input(&mut self, scheduler: &mut Scheduler) {
        let (deadline, mut byte_count, mut idle_count) = (read_clock() + MAX_PHASE_DURATION, 0, 0);
        scheduler.decode_paused_session(read_clock());
        while idle_count < scheduler.shards.len() {
            let index = self.next_input_shard;
            self.next_input_shard = (index + 1) % scheduler.shards.len();
            let batch_bytes = match index {
                0 => self.shard.has_turns().then(|| self.run_shard(scheduler, |shard, _| shard.run_turns())),
                _ => self.workers[index - 1]
                    .events
                    .receive_batch(|events| handle_events(scheduler, index, events)),
            };
            idle_count = if batch_bytes.is_some() { 0 } else { idle_count + 1 };
            byte_count += batch_bytes.unwrap_or(0);
            if batch_bytes.is_some() && (byte_count >= INPUT_BYTES_PER_ROUND || read_clock() >= deadline) {
                break;
            }
        }
    }

    fn write_output(&mut self, scheduler: &mut Scheduler) {
        let (mut now, mut batch_count) = (read_clock(), 0);
        let deadline = now + MAX_PHASE_DURATION;
        while batch_count < BATCHES_PER_ROUND
            && now < deadline
            && let Some(index) = self.select_output_shard(&scheduler.shards)
        {
            while now < deadline && scheduler.write_batch(now, index) {
                (now, batch_count) = (read_clock(), batch_count + 1);
            }
            if !scheduler.shards[index].commands.is_empty() {
                self.send_commands(scheduler, index);
                now = read_clock();
            }
        }
        (0..scheduler.shards.len()).for_each(|index| self.send_commands(scheduler, index));
    }

    /// Alternates between the shards in turn, which bounds the wait of a priority, and the one with the longest queue.
    /// Equal turns would give the shards equal loads while this thread is the limit, whatever their sessions need.
    fn select_output_shard(&mut self, shards: &[ShardState]) -> Option<usize> {
        let start = self.next_output_shard;
        let indexes = (0..shards.len()).map(|offset| (start + offset) % shards.len());
        let mut indexes = indexes.filter(|index| shards[*index].has_output());
        let index = match self.is_longest_queue_next {
            true => indexes.max_by_key(|index| shards[*index].count_queued_sessions())?,
            false => indexes.next().inspect(|index| self.next_output_shard = index + 1)?,
        };
        self.is_longest_queue_next ^= true;
        Some(index)
    }

    fn send_commands(&mut self, scheduler: &mut Scheduler, index: usize) {
        match index {
            0 if scheduler.shards[0].commands.is_empty() => {}
            0 => _ = self.run_shard(scheduler, Shard::execute_commands),
            _ => self.workers[index - 1].commands.try_send(&mut scheduler.shards[index].commands),
        }
    }

    /// Calls `run` with shard 0 and its commands, and handles the events. Returns their input bytes.
    fn run_shard(
        &mut self,
        scheduler: &mut Scheduler,
        run: impl FnOnce(&mut Shard, &mut MessageBatch<Command>),
    ) -> usize {
        let start = read_clock();
        run(&mut self.shard, &mut scheduler.shards[0].commands);
        self.shard_duration += read_clock().duration_since(start);
        handle_events(scheduler, 0, &mut self.shard.events)
    }

    fn start_barrier(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        if self.is_barrier_pending || now < self.barrier_passed_at + BARRIER_INTERVAL {
            return;
        }
        self.is_barrier_pending = true;
        for (index, shard) in scheduler.shards.iter_mut().enumerate() {
            if index == 0 || shard.session_count > 0 {
                shard.is_barrier_pending = true;
                shard.commands.push(Command::Barrier);
                if index > 0
                    && let Some(core) = get_current_core()
                {
                    shard.commands.push(Command::LeaveCore(core));
                }
            }
        }
    }

    /// If every shard has passed the barrier, starts workers and moves sessions by the loads that they reported.
    fn finish_barrier(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        if !self.is_barrier_pending || scheduler.shards.iter().any(|shard| shard.is_barrier_pending) {
            return;
        }
        (self.is_barrier_pending, self.barrier_passed_at) = (false, now);
        let mut shards = Vec::from_iter(scheduler.shards.iter().map(|shard| shard.busy_duration));
        let protocol =
            std::mem::replace(&mut shards[0], self.shard_duration).saturating_sub(self.shard_duration);
        let worker_count = self.balancer.add_sample(now, BusyTimes { protocol, shards });
        self.spawn_workers(scheduler, worker_count);
        let session_counts = Vec::from_iter(scheduler.shards.iter().map(|shard| shard.session_count));
        if let Some(plan) = self.balancer.plan_move(&session_counts) {
            self.balancer.handle_move(Move { fraction: scheduler.move_sessions(now, plan), ..plan });
        }
    }

    pub fn spawn_workers(&mut self, scheduler: &mut Scheduler, worker_count: usize) {
        while self.workers.len() < worker_count {
            match Worker::spawn(&self.shard.poller.notifier) {
                Ok(worker) => self.workers.push(worker),
                Err(error) => return log_limited!(warn, 1, %error, "cannot start an I/O thread"),
            }
            scheduler.shards.push(ShardState::default());
        }
    }
}

/// Returns the bytes of input.
fn handle_events(scheduler: &mut Scheduler, shard: usize, events: &mut MessageBatch<Event>) -> usize {
    let (byte_count, mut now) = (events.payloads.len(), read_clock());
    events.drain(|event, payload| {
        scheduler.handle_event(now, shard, event, payload);
        if !payload.is_empty() {
            now = read_clock();
        }
    });
    byte_count
}
