//! A [`trackmesh_proto::RelayWorker`] with its shard, and the thread that runs them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use trackmesh_proto::Timestamp;
use trackmesh_transport::{leave_core, read_clock, sample_cpu};

use super::poller::Poller;
use super::relay_state::{SharedState, WorkerState};
use super::shard::Shard;

const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// How often a worker tests whether it shares the protocol thread's core.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Worker {
    pub shard: Shard,
    /// The last result of `poll_timeout`.
    deadline: Timestamp,
    /// The busy share of the last [`LOAD_INTERVAL`]. Unlike the kernel's figures, it includes waits for the lock.
    load: f32,
    load_sample: (Timestamp, Duration),
}

impl Worker {
    pub fn new(shard: Shard) -> Self {
        Self { shard, deadline: Timestamp::MAX, load: 0.0, load_sample: Default::default() }
    }

    /// Starts a thread that runs until the process exits. Without sessions it rarely wakes.
    pub fn spawn(mut self, mut poller: Poller, shared: Arc<SharedState>) -> io::Result<()> {
        let run_steps = move || {
            let (mut timeout, mut next_placement_at) = (Duration::MAX, Timestamp::ZERO);
            loop {
                poller.poll_events(timeout).iter().for_each(|event| self.shard.handle_event(event));
                let now = read_clock();
                if now >= next_placement_at {
                    next_placement_at = now + PLACEMENT_INTERVAL;
                    leave_core(shared.protocol_core.load(Relaxed));
                }
                timeout = self.run_step(now, &shared);
            }
        };
        thread::Builder::new().name("trackmesh-work".into()).spawn(run_steps).map(drop)
    }

    /// Follows a poll that ended at `start`, and holds the shared lock at most once. Returns how long the thread may sleep.
    pub fn run_step(&mut self, start: Timestamp, shared: &SharedState) -> Duration {
        let shard = &mut self.shard;
        shard.read_input(start);
        if shard.handle.has_work.swap(false, Relaxed) || shard.has_endpoint_work() || start >= self.deadline {
            if shared.lock.is_available() || !shard.has_unwritten_output() {
                self.run_endpoint(shared);
            } else {
                shard.handle.has_work.store(true, Relaxed);
            }
            self.shard.write_output(shared.lock.is_available());
        }
        self.shard.move_sessions(shared);
        let (shard, now) = (&self.shard, read_clock());
        shard.handle.busy_duration.add(now.duration_since(start));
        if now >= self.load_sample.0 + LOAD_INTERVAL {
            let (time, busy_duration) =
                std::mem::replace(&mut self.load_sample, (now, shard.handle.busy_duration.get()));
            self.load = (self.load_sample.1 - busy_duration).div_duration_f32(now.duration_since(time));
        }
        match shard.has_transfers() || shard.has_endpoint_work() || shard.handle.has_work.load(Relaxed) {
            true => Duration::ZERO,
            false => self.deadline.min(shard.get_move_time(shared)).duration_since(now),
        }
    }

    fn run_endpoint(&mut self, shared: &SharedState) {
        let (shard, cpu) = (&mut self.shard, sample_cpu(read_clock()).with_worker_load(self.load));
        let state = shared.lock.lock_shared(cpu);
        let mut worker_state = state.workers[shard.index - 1].lock();
        let (WorkerState { worker, wakes_at, has_paused_sessions }, now) = (&mut *worker_state, read_clock());
        let handle = shard.handle.clone();
        let start_step = |now: Timestamp| handle.step_started_at.store(now.as_micros(), Relaxed);
        start_step(now);
        worker.run(now, &state.core, |turn| {
            cpu.report(turn, now);
            shard.run_endpoint(turn, |now| {
                start_step(now);
                shared.lock.is_requested()
            });
        });
        self.deadline = worker.poll_timeout();
        (*wakes_at, *has_paused_sessions) = (self.deadline, shard.has_paused_sessions());
        let needs_core = worker.needs_core();
        drop(worker_state);
        drop(state);
        start_step(Timestamp::ZERO);
        if needs_core {
            shared.request_section(shard.has_paused_sessions());
        }
    }
}
