//! The protocol thread's view of the workers: it starts them, and orders the moves that the [`Balancer`] plans.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trackmesh_proto::Timestamp;
use trackmesh_service::log_limited;
use trackmesh_transport::{get_current_core, read_thread_cpu_time};

use super::balancer::{Balancer, LoadSample, Move, WorkerSample};
use super::poller::Poller;
use super::relay_state::{RelayState, SharedState};
use super::shard::{CORE_SHARD, MoveOrder, Selection, Shard, ShardHandle};
use super::worker::Worker;

/// How often the loads are sampled, while the thread is awake anyway.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// How often the shards look for [`Selection::Suppliers`].
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Few steps take this long unless their thread has been preempted.
const STALLED_STEP_MICROS: u64 = 800;
/// That of worker 0.
const LOCAL_SHARD: usize = 1;

pub(super) struct WorkerPool {
    balancer: Balancer,
    /// Worker 0. It exists once any other does.
    pub local_worker: Option<Worker>,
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
        let (local_worker, session_counts, next_sample_at, next_review_at) = Default::default();
        Self {
            balancer,
            local_worker,
            shards: vec![core_shard],
            session_counts,
            next_sample_at,
            next_review_at,
        }
    }

    /// Returns whether workers have sessions, or are about to.
    pub fn is_active(&self) -> bool {
        self.balancer.get_thread_count() > 1
            || self.session_counts.iter().skip(LOCAL_SHARD).any(|count| *count > 0)
    }

    /// Returns whether a section would delay no worker.
    pub fn is_idle(&self) -> bool {
        self.local_worker.as_ref().is_none_or(|worker| !worker.shard.has_endpoint_work())
            && self.shards.iter().skip(LOCAL_SHARD + 1).all(|shard| shard.notifier.is_sleeping())
    }

    /// Returns whether a worker holds the lock in a step that is long, or that has been preempted.
    pub fn has_stalled_worker(&self, now: Timestamp) -> bool {
        let min_start = now.as_micros().saturating_sub(STALLED_STEP_MICROS);
        self.shards.iter().any(|shard| (1..min_start).contains(&shard.step_started_at.load(Relaxed)))
    }

    pub fn get_thread_count(&self) -> usize {
        self.balancer.get_thread_count()
    }

    pub fn get_mean_load(&self) -> f32 {
        self.balancer.mean_worker_load as f32
    }

    /// Returns the shard of a new session.
    pub fn select_shard(&mut self) -> usize {
        self.balancer.select_worker().map_or(CORE_SHARD, |index| LOCAL_SHARD + index)
    }

    pub fn count_sessions(&mut self, state: &RelayState) {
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
        let serial_duration = workers.remove(CORE_SHARD).busy_duration.saturating_sub(core_output_duration);
        workers.resize(workers.len().max(1), WorkerSample::default());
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
            self.balancer.limit_thread_count((self.shards.len() - LOCAL_SHARD).max(1));
        }
        if self.is_active() {
            shared.protocol_core.store(get_current_core().unwrap_or(usize::MAX), Relaxed);
            if !is_moving || self.balancer.get_thread_count() > old_thread_count {
                self.order_moves(now);
            }
        }
    }

    /// Starts the workers that the balancer uses.
    fn start_workers(&mut self, shared: &Arc<SharedState>, poller: &Poller) -> io::Result<()> {
        let thread_count = self.balancer.get_thread_count();
        while thread_count > 1 && self.shards.len() < LOCAL_SHARD + thread_count {
            let own_poller = self.local_worker.as_ref().map(|_| Poller::new()).transpose()?;
            let worker = Worker::new(Shard::new(self.shards.len(), own_poller.as_ref().unwrap_or(poller))?);
            let handle = worker.shard.handle.clone();
            match own_poller {
                Some(poller) => worker.spawn(poller, shared.clone())?,
                None => self.local_worker = Some(worker),
            }
            shared.run_section(shared.lock.lock_exclusive(), |state, now| {
                state.add_worker(now, handle.clone());
                self.count_sessions(state);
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
                .for_each(|index| order_move(index, Selection::All, CORE_SHARD..=CORE_SHARD, false));
        }
        // The commit of a record is cheapest on the thread that has received it.
        if self.session_counts[CORE_SHARD] > 0 {
            order_move(CORE_SHARD, Selection::Suppliers, LOCAL_SHARD..=LOCAL_SHARD, true);
            return order_move(CORE_SHARD, Selection::All, LOCAL_SHARD + 1..=thread_count, true);
        }
        if now >= self.next_review_at && self.balancer.has_protocol_capacity() {
            self.next_review_at = now + REVIEW_INTERVAL;
            let used_shards = used_shards.filter(|index| *index > LOCAL_SHARD);
            used_shards
                .for_each(|index| order_move(index, Selection::Suppliers, LOCAL_SHARD..=LOCAL_SHARD, false));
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
