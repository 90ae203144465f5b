//! The thread that runs the core, whose memory therefore stays in one CPU cache.
//!
//! At light load the core owns every session. Under heavy load it has none, and commits what the workers have received
//! in an exclusive section every few milliseconds. Between those, the thread runs two workers.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use tokio::sync::mpsc;
use trackmesh_proto::{Endpoint, RelayCore, RelayId, Timestamp};
use trackmesh_transport::{read_clock, sample_cpu};

use super::poller::Poller;
use super::relay_state::SharedState;
use super::shard::{CORE_SHARD, Deferral, MAX_BARRIER_AGE, Shard};
use super::worker_pool::WorkerPool;

/// Each section stops the workers and then wakes them, and the wait for it delays each record. The interval grows by the
/// first value with each thread, and with the wait for the lock.
const MIN_SECTION_INTERVAL: Duration = Duration::from_micros(500);
const MAX_SECTION_INTERVAL: Duration = Duration::from_millis(4);
const INTERVAL_PER_WAIT: u32 = 40;
/// Saturated workers are behind anyway, so the interval grows further to keep the waits to a small share of their time.
const MAX_SATURATED_INTERVAL: Duration = Duration::from_millis(20);
const SATURATED_INTERVAL_PER_WAIT: u32 = 15;
/// Suppliers with a backlog get this time in each step, and worker 0 about half as much.
const MAX_SUPPLIER_DURATION: Duration = Duration::from_millis(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_micros(200);
/// While the cache evicts unsent records, busy workers get this many times a section's duration before the next
/// (`journal/cache-collapse.md`).
const FAVOURED_OUTPUT_RATIO: u32 = 6;
/// A section decodes the input that workers have left for this long, or for twice as long as their requests have taken.
/// That input answers earlier requests.
const MIN_INPUT_DURATION: Duration = Duration::from_millis(1);
/// Sealing and writing, which need no lock, are a quarter to a half of a worker's time. It therefore fills a section with
/// the writes that it has deferred for this many times as long (`journal/hub-throughput.md`).
const DEFERRAL_PER_SECTION: u32 = 4;
/// The core is busy while its input and timers take this long in the mean section. One long section must not be enough,
/// because the sweep and a preemption also cause those.
const MIN_BUSY_DURATION: Duration = Duration::from_micros(750);
const MAX_SAMPLED_DURATION: Duration = Duration::from_micros(1_500);
/// The timeout of a poll is rounded up to this.
const POLL_RESOLUTION: Duration = Duration::from_millis(1);

pub(super) struct ProtocolThread {
    pub shared: Arc<SharedState>,
    poller: Poller,
    shard: Shard,
    pub pool: WorkerPool,
    timeout: Duration,
    schedule: SectionSchedule,
    /// Since when it has waited for every worker to read its sockets, and when that last happened.
    pending_barrier: Option<Timestamp>,
    barrier_passed_at: Timestamp,
}

#[derive(Default)]
struct SectionSchedule {
    /// The earliest time of the next section, without and with a backlog.
    next_at: Timestamp,
    next_urgent_at: Timestamp,
    last_ended_at: Timestamp,
    /// Since when the lock has been unavailable.
    blocked_at: Option<Timestamp>,
    /// The time in the failed requests since then.
    failed_wait: Duration,
    mean_wait: Duration,
    mean_duration: Duration,
    /// That of the part which follows the commit and the workers' requests.
    mean_control_duration: Duration,
    /// Whether the last section has left input, work of the timers that could not run, or sessions to open.
    has_remaining_work: bool,
}

impl ProtocolThread {
    pub fn new(
        core: RelayCore,
        thread_counts: RangeInclusive<usize>,
        id_conflicts: mpsc::Sender<RelayId>,
    ) -> io::Result<Self> {
        let poller = Poller::new()?;
        let shard = Shard::new(CORE_SHARD, &poller)?;
        let shared = Arc::new(SharedState::new(core, &shard.handle, id_conflicts));
        let pool = WorkerPool::new(shard.handle.clone(), thread_counts);
        Ok(Self {
            shared,
            poller,
            shard,
            pool,
            timeout: Duration::ZERO,
            schedule: SectionSchedule::default(),
            pending_barrier: None,
            barrier_passed_at: Timestamp::ZERO,
        })
    }

    /// Waits for work, for at most `max_timeout`, and does some of it.
    pub fn run_step(&mut self, max_timeout: Duration) {
        for event in self.poller.poll_events(self.timeout.min(max_timeout)) {
            self.shard.handle_event(event);
            self.pool.local_workers.iter_mut().for_each(|worker| worker.shard.handle_event(event));
        }
        let mut timeout = self.run_suppliers();
        let start = read_clock();
        self.shard.read_input(start);
        let now = read_clock();
        self.update_barrier(now);
        let mut turn_duration = Duration::ZERO;
        if now >= self.get_section_time(now) && self.schedule.blocked_at.is_none() {
            self.pool.run_late_workers(&self.shared, self.has_backlog());
            turn_duration = read_clock().duration_since(now);
        }
        let now = now + turn_duration;
        if now >= self.get_section_time(now) {
            self.try_run_section(now);
        }
        self.shard.move_sessions(&self.shared);
        let now = read_clock();
        self.shard.handle.busy_duration.add(now.duration_since(start + turn_duration));
        self.pool.balance_load(now, &self.shared, &self.poller, self.shard.output_duration);
        if let Some(worker) = self.pool.local_workers.get_mut(1) {
            timeout = timeout.min(worker.run_step(now, &self.shared));
        }
        let now = read_clock();
        self.shared.has_core_backlog.store(self.pool.is_active() && self.has_backlog(), SeqCst);
        let section_time = self.get_section_time(now);
        self.shared.set_deferral_start(
            section_time.saturating_sub(self.schedule.mean_duration * DEFERRAL_PER_SECTION),
        );
        let deadline = section_time.min(self.shard.get_move_time(&self.shared));
        let core_timeout = deadline.duration_since(now);
        let is_urgent =
            self.has_backlog() && self.schedule.blocked_at.is_none() && core_timeout < POLL_RESOLUTION;
        self.timeout = match (is_urgent || self.shard.has_transfers(), self.shard.may_run_timers) {
            (true, _) => Duration::ZERO,
            (false, true) => timeout.min(core_timeout),
            (false, false) => timeout.min(core_timeout).min(POLL_RESOLUTION),
        };
    }

    /// Runs the worker that has the suppliers until it has no backlog. Returns how long the thread may sleep.
    fn run_suppliers(&mut self) -> Duration {
        let Some(worker) = self.pool.local_workers.first_mut() else { return Duration::MAX };
        let (start, mut now) = (read_clock(), read_clock());
        loop {
            let timeout = worker.run_step(now, &self.shared);
            now = read_clock();
            if !timeout.is_zero() || now >= start + MAX_SUPPLIER_DURATION {
                return timeout;
            }
        }
    }

    /// The core's timers judge sources and links by input that workers read, so they wait for a late worker (L2).
    fn update_barrier(&mut self, now: Timestamp) {
        if self.pool.has_read_input(*self.pending_barrier.get_or_insert(now)) {
            (self.pending_barrier, self.barrier_passed_at) = (None, now);
        }
        self.shard.may_run_timers = now < self.barrier_passed_at + MAX_BARRIER_AGE;
    }

    fn get_timer_deadline(&self) -> Timestamp {
        if self.shard.may_run_timers { self.shared.get_core_deadline() } else { Timestamp::MAX }
    }

    /// Returns whether a later section would do no more work than one now.
    fn has_backlog(&self) -> bool {
        self.shard.has_backlog()
            || self.schedule.has_remaining_work
            || self.shared.has_paused_input.load(SeqCst)
            || self.get_timer_deadline() <= self.schedule.last_ended_at
    }

    /// Returns when the next section is due, unless there is new work by then.
    fn get_section_time(&self, now: Timestamp) -> Timestamp {
        if self.schedule.blocked_at.is_some()
            && self.shared.awaits_release.load(SeqCst)
            && !self.pool.get_request_timeout(now, &self.shared).is_zero()
        {
            return Timestamp::ZERO;
        }
        if self.has_backlog() {
            let is_free = self.schedule.blocked_at.is_none() && !self.pool.has_active_worker(now);
            return if is_free { Timestamp::ZERO } else { self.schedule.next_urgent_at };
        }
        let has_work = self.shard.has_endpoint_work()
            || self.shared.has_core_work.load(SeqCst)
            || !self.shared.open_requests.is_empty();
        self.schedule.next_at.max(if has_work { Timestamp::ZERO } else { self.get_timer_deadline() })
    }

    fn try_run_section(&mut self, now: Timestamp) {
        let (shared, cpu) = (&*self.shared, sample_cpu(now).with_worker_load(self.pool.get_mean_load()));
        let state = if self.pool.is_active() {
            let due_at = *self.schedule.blocked_at.get_or_insert(now);
            let state = shared.lock.try_lock_exclusive(due_at, self.pool.get_request_timeout(now, shared));
            shared.awaits_release.store(state.is_none(), SeqCst);
            state
        } else {
            Some(shared.lock.lock_exclusive())
        };
        let start = read_clock();
        let Some(state) = state else {
            return self.schedule.handle_failure(now, start);
        };
        shared.has_core_work.store(false, SeqCst);
        shared.has_paused_input.store(false, SeqCst);
        let mut request_duration = Duration::ZERO;
        let (favours_output, has_remaining_work) = shared.run_section(state, |state, now| {
            request_duration = read_clock().duration_since(now);
            cpu.report(&mut state.core, now);
            state.writable_sessions.drain(..).for_each(|id| self.shard.mark_writable(id));
            shared.open_requests.open_sessions(now, state, || self.pool.select_shard());
            let has_input = state.has_worker_sessions()
                && decode_waiting_input(&mut state.core, MIN_INPUT_DURATION.max(2 * request_duration));
            let has_work = !self.shard.may_run_timers && state.core.continue_work(read_clock());
            self.shard.run_endpoint(&mut state.core, |_| false);
            self.pool.observe_state(state);
            shared.replace_core_deadline(state.core.poll_timeout());
            (
                state.core.is_evicting_unsent_records(),
                has_input || has_work || !shared.open_requests.is_empty(),
            )
        });
        let end = read_clock();
        match self.pool.is_active() {
            true => self.schedule.handle_section(now, start..end, &self.pool, favours_output),
            false => self.schedule = SectionSchedule { last_ended_at: end, ..SectionSchedule::default() },
        }
        let (schedule, duration) = (&mut self.schedule, end.duration_since(start + request_duration));
        schedule.has_remaining_work = has_remaining_work;
        schedule.mean_control_duration =
            (schedule.mean_control_duration * 3 + duration.min(MAX_SAMPLED_DURATION)) / 4;
        shared.is_core_busy.store(schedule.mean_control_duration > MIN_BUSY_DURATION, Relaxed);
        self.shard.write_output(Deferral::None);
    }
}

/// Returns whether input may be left after `duration`.
fn decode_waiting_input(core: &mut RelayCore, duration: Duration) -> bool {
    let mut now = read_clock();
    let deadline = now + duration;
    while core.decode_waiting_input(now) {
        now = read_clock();
        if now >= deadline {
            return true;
        }
    }
    false
}

impl SectionSchedule {
    /// The workers that have yielded get as long as the request has taken.
    fn handle_failure(&mut self, requested_at: Timestamp, now: Timestamp) {
        self.next_urgent_at = now + now.duration_since(requested_at).max(MIN_RETRY_INTERVAL);
        self.next_at = self.next_urgent_at;
        self.failed_wait += now.duration_since(requested_at);
    }

    fn handle_section(
        &mut self,
        requested_at: Timestamp,
        section: Range<Timestamp>,
        pool: &WorkerPool,
        favours_output: bool,
    ) {
        let Range { start, end } = section;
        let wait = std::mem::take(&mut self.failed_wait) + start.duration_since(requested_at);
        self.mean_wait = (self.mean_wait * 7 + wait.min(MAX_SECTION_INTERVAL)) / 8;
        let duration = end.duration_since(start).min(MAX_SECTION_INTERVAL);
        self.mean_duration = (self.mean_duration * 7 + duration) / 8;
        self.next_urgent_at =
            end + if favours_output { duration * FAVOURED_OUTPUT_RATIO } else { duration / 2 };
        let mut interval = (self.mean_wait * INTERVAL_PER_WAIT)
            .max(MIN_SECTION_INTERVAL * pool.get_thread_count() as u32)
            .min(MAX_SECTION_INTERVAL);
        if pool.is_saturated() {
            interval = (self.mean_wait * SATURATED_INTERVAL_PER_WAIT).clamp(interval, MAX_SATURATED_INTERVAL);
        }
        self.next_at = self.next_urgent_at.max(start + interval);
        (self.last_ended_at, self.blocked_at) = (end, None);
    }
}
