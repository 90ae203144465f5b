//! The protocol thread's view of the workers: it starts them, and orders the moves that the [`Balancer`] plans.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use trackmesh_proto::Timestamp;
use trackmesh_service::log_limited;
use trackmesh_transport::{get_current_core, read_thread_cpu_time};

use super::balancer::{Balancer, LoadSample, Move, WorkerSample};
use super::poller::Poller;
use super::relay_state::{RECORD_STEP_TIMEOUT, RelayState, SharedState};
use super::shard::{CORE_SHARD, Command, MoveOrder, Selection, Shard, ShardHandle};
use super::worker::Worker;

/// How often the loads are sampled, while the thread is awake anyway.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// How often the shards look for sessions that have started or ceased to be suppliers.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// The protocol thread runs two workers. The first has the sessions that supply records, which must not wait behind others.
/// Their commit is also cheapest on the thread that has received them.
const SUPPLIER_SHARD: usize = 1;
/// The second is the balancer's worker 0.
const LOCAL_SHARD: usize = 2;
/// Suppliers move to the protocol thread while it has less load than this without worker 0, and leave it above this.
const SERIAL_LOADS: Range<f64> = 0.5..0.85;
/// The share of the suppliers that leave an overloaded protocol thread in one review.
const SHED_SUPPLIER_FRACTION: f64 = 0.3;

pub(super) struct WorkerPool {
    balancer: Balancer,
    /// The workers of the protocol thread. They exist once any other does.
    pub local_workers: Vec<Worker>,
    /// Those of the other threads.
    remote_workers: Vec<Arc<Mutex<Worker>>>,
    pub shards: Vec<Arc<ShardHandle>>,
    /// For each shard, as of the last section.
    session_counts: Vec<usize>,
    next_sample_at: Timestamp,
    next_review_at: Timestamp,
}

impl WorkerPool {
    /// `thread_counts` bounds the threads that serve sessions, the protocol thread included.
    pub fn new(core_shard: Arc<ShardHandle>, thread_counts: RangeInclusive<usize>) -> Self {
        let balancer = Balancer::new(thread_counts);
        let (local_workers, session_counts, next_sample_at, next_review_at) = Default::default();
        Self {
            balancer,
            local_workers,
            remote_workers: Vec::new(),
            shards: vec![core_shard],
            session_counts,
            next_sample_at,
            next_review_at,
        }
    }

    /// Returns whether workers have sessions, or are about to.
    pub fn is_active(&self) -> bool {
        self.balancer.get_thread_count() > 1
            || self.session_counts.iter().skip(SUPPLIER_SHARD).any(|count| *count > 0)
    }

    /// Returns whether a section would stop a worker that is running. One that has no processor core loses nothing.
    pub fn has_active_worker(&self, now: Timestamp) -> bool {
        let min_time = now.saturating_sub(RECORD_STEP_TIMEOUT).as_micros();
        let is_active = |shard: &Arc<ShardHandle>| {
            shard.active_at.load(SeqCst).max(shard.step_started_at.load(Relaxed)) > min_time
        };
        self.local_workers.iter().any(|worker| worker.shard.has_endpoint_work())
            || self.shards.iter().skip(LOCAL_SHARD + 1).any(is_active)
    }

    /// Runs a round of each worker that needs the lock while its thread sleeps, or waits for a processor core.
    pub fn run_late_workers(&self, shared: &SharedState, defers_writes: bool) {
        for (worker, shard) in self.remote_workers.iter().zip(self.shards.iter().skip(LOCAL_SHARD + 1)) {
            if shard.has_work.load(SeqCst)
                && worker.try_lock().map(|mut worker| worker.take_turn(shared, defers_writes)).is_some()
            {
                shard.notifier.notify();
            }
        }
    }

    /// Returns how long a request for the lock may wait. It is zero while a holder seems to have been preempted.
    pub fn get_request_timeout(&self, now: Timestamp, shared: &SharedState) -> Duration {
        let starts = self.shards.iter().map(|shard| shard.step_started_at.load(Relaxed));
        let oldest_start = starts.filter(|start| *start > 0).min().map_or(now, Timestamp::from_micros);
        shared.get_step_timeout().saturating_sub(now.duration_since(oldest_start))
    }

    /// Returns whether every worker has had the input that was readable shortly before `time`.
    pub fn has_read_input(&self, time: Timestamp) -> bool {
        let shards = self.shards.iter().zip(&self.session_counts).skip(SUPPLIER_SHARD);
        shards.filter(|(_, count)| **count > 0).all(|(shard, _)| shard.has_read_input(time))
    }

    pub fn get_thread_count(&self) -> usize {
        self.balancer.get_thread_count()
    }

    pub fn is_saturated(&self) -> bool {
        self.balancer.is_saturated()
    }

    pub fn get_mean_load(&self) -> f32 {
        self.balancer.mean_worker_load as f32
    }

    /// Returns the shard of a new session.
    pub fn select_shard(&mut self) -> usize {
        self.balancer.select_worker().map_or(CORE_SHARD, |index| LOCAL_SHARD + index)
    }

    pub fn observe_state(&mut self, state: &RelayState) {
        self.balancer.is_batching = state.core.is_batching();
        self.balancer.is_routing_only = state.core.is_routing_only();
        self.session_counts.clear();
        self.session_counts.extend(state.shards.iter().map(|shard| shard.session_count));
    }

    /// `core_output_duration` is the part of the core's busy time that a worker could have taken.
    pub fn balance_load(
        &mut self,
        now: Timestamp,
        shared: &Arc<SharedState>,
        poller: &Poller,
        core_output_duration: Duration,
    ) {
        if now < self.next_sample_at {
            return;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let mut workers = Vec::from_iter(self.shards.iter().map(|shard| WorkerSample {
            busy_duration: shard.busy_duration.get(),
            backlog_duration: Duration::from_micros(shard.backlog_micros.load(Relaxed)),
        }));
        workers.resize(workers.len().max(LOCAL_SHARD + 1), WorkerSample::default());
        let serial_duration = workers.drain(..LOCAL_SHARD).map(|shard| shard.busy_duration).sum::<Duration>();
        let serial_duration = serial_duration.saturating_sub(core_output_duration);
        workers[0].busy_duration += core_output_duration;
        let (is_moving, old_thread_count) =
            (self.shards.iter().any(|shard| shard.is_moving()), self.balancer.get_thread_count());
        let (protocol_cpu_duration, lock_wait) = (read_thread_cpu_time(), shared.lock.shared_wait.get());
        self.balancer.add_sample(
            now,
            LoadSample { serial_duration, protocol_cpu_duration, lock_wait, workers, is_moving },
        );
        if let Err(error) = self.start_workers(shared, poller) {
            log_limited!(warn, 1, %error, "cannot start a worker thread");
            self.balancer.limit_thread_count(self.shards.len().saturating_sub(LOCAL_SHARD).max(1));
        }
        if self.is_active() {
            shared.protocol_core.store(get_current_core().unwrap_or(usize::MAX), Relaxed);
            let has_new_threads = self.balancer.get_thread_count() > old_thread_count;
            if has_new_threads {
                self.shards.iter().for_each(|shard| shard.commands.push(Command::CancelMoves));
            }
            if has_new_threads || !is_moving {
                self.order_moves(now);
            }
        }
    }

    /// Starts the workers that the balancer uses.
    fn start_workers(&mut self, shared: &Arc<SharedState>, poller: &Poller) -> io::Result<()> {
        let thread_count = self.balancer.get_thread_count();
        while thread_count > 1 && self.shards.len() < LOCAL_SHARD + thread_count {
            let own_poller = (self.shards.len() > LOCAL_SHARD).then(Poller::new).transpose()?;
            let worker = Worker::new(Shard::new(self.shards.len(), own_poller.as_ref().unwrap_or(poller))?);
            let handle = worker.shard.handle.clone();
            // The new thread must not get the lock before its worker exists.
            let state = shared.lock.lock_exclusive();
            match own_poller {
                Some(poller) => self.remote_workers.push(worker.spawn(poller, shared.clone())?),
                None => self.local_workers.push(worker),
            }
            shared.run_section(state, |state, now| {
                state.add_worker(now, handle.clone());
                self.observe_state(state);
            });
            self.shards.push(handle);
        }
        Ok(())
    }

    fn order_moves(&mut self, now: Timestamp) {
        let thread_count = self.balancer.get_thread_count();
        let order_move = |source: usize, selection, targets, is_urgent| {
            self.shards[source].order_move(MoveOrder { selection, targets, is_urgent });
        };
        let used_shards =
            (0..).zip(&self.session_counts).filter(|(_, count)| **count > 0).map(|(index, _)| index);
        if thread_count == 1 {
            let used_shards = used_shards.filter(|index| *index != CORE_SHARD);
            return used_shards
                .for_each(|index| order_move(index, Selection::All, CORE_SHARD..=CORE_SHARD, true));
        }
        let other_shards = LOCAL_SHARD + 1..=LOCAL_SHARD + thread_count - 1;
        if self.session_counts[CORE_SHARD] > 0 {
            order_move(CORE_SHARD, Selection::Suppliers, SUPPLIER_SHARD..=SUPPLIER_SHARD, true);
            return order_move(CORE_SHARD, Selection::All, other_shards, true);
        }
        if now >= self.next_review_at {
            self.next_review_at = now + REVIEW_INTERVAL;
            order_move(SUPPLIER_SHARD, Selection::Readers, other_shards.clone(), false);
            // Among the edits of a saturated worker, a supplier's input would wait for seconds.
            let serial_load = if self.is_saturated() { 0.0 } else { self.balancer.get_serial_load() };
            if serial_load > SERIAL_LOADS.end {
                order_move(SUPPLIER_SHARD, Selection::Fraction(SHED_SUPPLIER_FRACTION), other_shards, false);
            } else if serial_load < SERIAL_LOADS.start {
                for index in used_shards.filter(|index| *index > SUPPLIER_SHARD) {
                    order_move(index, Selection::Suppliers, SUPPLIER_SHARD..=SUPPLIER_SHARD, false);
                }
            }
        }
        for Move { source, target, fraction, is_urgent } in
            self.balancer.plan_moves(&self.session_counts[LOCAL_SHARD..])
        {
            let selection = if fraction < 1.0 { Selection::Fraction(fraction) } else { Selection::All };
            order_move(
                LOCAL_SHARD + source,
                selection,
                LOCAL_SHARD + target..=LOCAL_SHARD + target,
                is_urgent,
            );
        }
    }
}
