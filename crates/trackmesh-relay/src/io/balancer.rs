//! How many threads a relay uses, and which sessions' work each has (`journal/worker-threads.md`).
//!
//! Worker `n` runs on thread `n`, and thread 0 is the protocol thread. A load is the share of time in which a thread is
//! busy, which includes waiting for a processor core or for the lock.

use std::ops::RangeInclusive;
use std::time::Duration;

use trackmesh_proto::Timestamp;

/// Workers start above this load of the protocol thread. Below it they would only add delay and wake-ups.
const START_LOAD: f64 = 0.6;
/// The thread must also run for this share of the time. Otherwise it waits for a core, and so would the workers.
const START_CPU_LOAD: f64 = 0.5;
/// They stop when all threads together have less.
const STOP_LOAD: f64 = 0.45;
/// The same three for a relay that batches (L10). Its load comes in bursts that may wait, and its host is busy, where
/// workers add a third to its CPU time and lengthen its joins (`journal/full-size-runs.md`).
const BATCHING_START_LOAD: f64 = 0.85;
const BATCHING_START_CPU_LOAD: f64 = 0.75;
const BATCHING_STOP_LOAD: f64 = 0.75;
/// Less output than this costs as much to hand over as to write.
const MIN_OUTPUT_LOAD: f64 = 0.1;
/// Above this mean load the threads double. One with less keeps its sessions. The flush budget aims a little lower.
const MAX_THREAD_LOAD: f64 = 0.72;
/// They halve if that leaves a mean load below this.
const MAX_HALVED_LOAD: f64 = 0.5;
/// Threads with this load in one sample have an unknown demand.
const SATURATED_LOAD: f64 = 0.9;
/// Their number then rises to at least this. A session moves cheaply only before a crowd's joins.
const SATURATED_THREAD_COUNT: usize = 8;
/// They rise no further while the protocol thread runs for less of its busy time. Each preempted thread delays a section.
const MIN_RUN_RATIO: f64 = 0.85;
/// The protocol thread gets this much less, because its delay is that of all threads.
const PROTOCOL_RESERVE: f64 = 0.05;
/// Queued output that takes this long counts as a further load of 1, which distinguishes saturated threads.
const FULL_BACKLOG_DURATION: Duration = Duration::from_millis(25);
/// How long a thread outlasts the load that needed it.
const THREAD_HOLD_DURATION: Duration = Duration::from_secs(2);
/// The time constant of the loads. It exceeds a flush interval, within which they vary.
const SMOOTHING_DURATION: Duration = Duration::from_millis(60);
/// The time constant of the load that the state machine is told, whose own samples last 250 ms.
const MEAN_LOAD_DURATION: Duration = Duration::from_millis(150);
/// The time constant of the loads by which sessions move. A move stops all threads, so it must not follow noise.
const LASTING_LOAD_DURATION: Duration = Duration::from_millis(500);
/// A move transfers at least this share of the mean load.
const MIN_MOVED_RATIO: f64 = 0.07;
/// It is urgent if its target has less than this share of its source's load.
const MAX_URGENT_RATIO: f64 = 0.4;

/// The totals since the threads started, and their present backlogs.
#[derive(Clone, Default)]
pub(super) struct LoadSample {
    /// The protocol thread's busy time that no worker could have taken.
    pub serial_duration: Duration,
    /// Its CPU time.
    pub protocol_cpu_duration: Duration,
    /// The part of the workers' busy times in which they waited for exclusive sections.
    pub lock_wait: Duration,
    pub workers: Vec<WorkerSample>,
    /// Whether some of the planned moves have yet to happen.
    pub is_moving: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct WorkerSample {
    pub busy_duration: Duration,
    pub backlog_duration: Duration,
}

/// Sessions that make `fraction` of the load of worker `source` move to worker `target`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Move {
    pub source: usize,
    pub target: usize,
    pub fraction: f64,
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct WorkerLoad {
    busy_load: f64,
    backlog_load: f64,
    /// The slow mean of their sum, with the planned moves.
    lasting_load: f64,
}

#[derive(Default)]
pub(super) struct Balancer {
    min_thread_count: usize,
    max_thread_count: usize,
    /// With one thread, no worker is in use.
    thread_count: usize,
    last_needed_at: Timestamp,
    last_sample: (Timestamp, LoadSample),
    serial_load: f64,
    lasting_serial_load: f64,
    protocol_cpu_load: f64,
    lock_wait_load: f64,
    workers: Vec<WorkerLoad>,
    /// The mean over all further threads that may start, so it nears 1 only when none can be added.
    pub mean_worker_load: f64,
    placement_count: usize,
    pub is_batching: bool,
    /// Only the core can build routing messages, although they count as output.
    pub is_routing_only: bool,
}

impl Balancer {
    pub fn new(thread_counts: RangeInclusive<usize>) -> Self {
        let (min_thread_count, max_thread_count) = thread_counts.into_inner();
        Self { min_thread_count, max_thread_count, thread_count: 1, ..Self::default() }
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    /// Returns whether the further threads that are in use hardly sleep.
    pub fn is_saturated(&self) -> bool {
        let loads = self.workers.iter().take(self.thread_count).skip(1).map(|load| load.busy_load);
        loads.sum::<f64>() > SATURATED_LOAD * (self.thread_count - 1) as f64
    }

    /// Returns whether the protocol thread often has no processor core while it is busy.
    fn is_contended(&self) -> bool {
        self.protocol_cpu_load < MIN_RUN_RATIO * (self.serial_load + self.workers[0].busy_load)
    }

    /// Follows a failure to start more than `thread_count` threads. The next sample may ask for them again.
    pub fn limit_thread_count(&mut self, thread_count: usize) {
        self.thread_count = self.thread_count.min(thread_count);
    }

    /// Returns the worker of a new session, if any is in use.
    pub fn select_worker(&mut self) -> Option<usize> {
        self.placement_count = self.placement_count.wrapping_add(1);
        self.placement_count.checked_rem(self.thread_count - 1).map(|index| index + 1)
    }

    /// Updates the loads and the number of threads. `sample` has at least worker 0.
    pub fn add_sample(&mut self, now: Timestamp, sample: LoadSample) {
        let (previous_time, previous) = std::mem::replace(&mut self.last_sample, (now, sample));
        let (interval, sample) = (now.duration_since(previous_time), &self.last_sample.1);
        let compute_weight = |time_constant| 1.0 - (-interval.div_duration_f64(time_constant)).exp();
        let weight = compute_weight(SMOOTHING_DURATION);
        // `min` also replaces the NaN of an empty interval, whose weight is 0.
        let update_load = |load: &mut f64, start: Duration, end: Duration, max_load: f64| {
            let new_load = end.saturating_sub(start).div_duration_f64(interval).min(max_load);
            *load += weight * (new_load - *load);
            new_load
        };
        update_load(
            &mut self.protocol_cpu_load,
            previous.protocol_cpu_duration,
            sample.protocol_cpu_duration,
            1.0,
        );
        let lock_wait_load = update_load(
            &mut self.lock_wait_load,
            previous.lock_wait,
            sample.lock_wait,
            sample.workers.len() as f64,
        );
        let mut total_load =
            update_load(&mut self.serial_load, previous.serial_duration, sample.serial_duration, 1.0);
        self.lasting_serial_load +=
            compute_weight(LASTING_LOAD_DURATION) * (self.serial_load - self.lasting_serial_load);
        self.workers.resize(sample.workers.len(), WorkerLoad::default());
        for (index, (load, worker)) in self.workers.iter_mut().zip(&sample.workers).enumerate() {
            let start = previous.workers.get(index).map_or(Duration::ZERO, |worker| worker.busy_duration);
            total_load += update_load(&mut load.busy_load, start, worker.busy_duration, 1.0);
            let backlog_load = worker.backlog_duration.div_duration_f64(FULL_BACKLOG_DURATION).min(1.0);
            load.backlog_load += weight * (backlog_load - load.backlog_load);
            if !sample.is_moving {
                load.lasting_load += compute_weight(LASTING_LOAD_DURATION)
                    * (load.busy_load + load.backlog_load - load.lasting_load);
            }
        }
        let loads = self.workers[1..].iter().map(|load| load.busy_load);
        let mean_load = loads.sum::<f64>() / (self.max_thread_count - 1).max(1) as f64;
        self.mean_worker_load += compute_weight(MEAN_LOAD_DURATION) * (mean_load - self.mean_worker_load);
        let is_saturated = total_load - lock_wait_load >= SATURATED_LOAD * self.thread_count as f64;
        let needed_count =
            self.count_needed_threads(is_saturated).clamp(self.min_thread_count, self.max_thread_count);
        if needed_count > self.thread_count {
            self.lasting_serial_load = self.serial_load;
            self.workers.iter_mut().for_each(|load| load.lasting_load = load.busy_load + load.backlog_load);
        }
        if needed_count >= self.thread_count || now >= self.last_needed_at + THREAD_HOLD_DURATION {
            (self.thread_count, self.last_needed_at) = (needed_count, now);
        }
    }

    fn count_needed_threads(&self, is_saturated: bool) -> usize {
        let worker_load = self.workers.iter().map(|load| load.busy_load).sum::<f64>();
        // A further worker would only wait for the same sections.
        let total_load = self.serial_load + worker_load - self.lock_wait_load;
        let [start_load, start_cpu_load, stop_load] = match self.is_batching {
            true => [BATCHING_START_LOAD, BATCHING_START_CPU_LOAD, BATCHING_STOP_LOAD],
            false => [START_LOAD, START_CPU_LOAD, STOP_LOAD],
        };
        let needs_workers = match self.thread_count {
            1 => {
                !self.is_routing_only
                    && total_load >= start_load
                    && self.protocol_cpu_load >= start_cpu_load
                    && worker_load >= MIN_OUTPUT_LOAD
            }
            _ => total_load >= stop_load,
        };
        match self.thread_count {
            _ if !needs_workers => 1,
            count
                if count >= SATURATED_THREAD_COUNT
                    && self.is_contended()
                    && total_load >= MAX_HALVED_LOAD * (count / 2) as f64 =>
            {
                count
            }
            count if is_saturated => (2 * count).max(SATURATED_THREAD_COUNT),
            count if count == 1 || total_load > MAX_THREAD_LOAD * count as f64 => 2 * count,
            count if total_load < MAX_HALVED_LOAD * (count / 2) as f64 => count.div_ceil(2).max(2),
            count => count,
        }
    }

    fn get_load(&self, index: usize) -> f64 {
        self.workers[index].lasting_load
            + if index == 0 { self.lasting_serial_load + PROTOCOL_RESERVE } else { 0.0 }
    }

    /// Returns the protocol thread's load without worker 0.
    pub fn get_serial_load(&self) -> f64 {
        self.lasting_serial_load
    }

    /// Returns the moves that reduce the imbalance, and counts them as done so that the smoothed loads do not cause them
    /// again. It needs several threads, and `session_counts` for each worker that exists.
    pub fn plan_moves(&mut self, session_counts: &[usize]) -> Vec<Move> {
        self.workers.resize(session_counts.len(), WorkerLoad::default());
        let total_load = (0..session_counts.len()).map(|index| self.get_load(index)).sum::<f64>();
        let (mean_load, mut moves) = (total_load / self.thread_count as f64, Vec::new());
        for source in (0..session_counts.len()).filter(|index| session_counts[*index] > 0) {
            let is_unused = source >= self.thread_count;
            if !is_unused && self.get_load(source) < MAX_THREAD_LOAD {
                continue;
            }
            for _ in 0..self.thread_count {
                let compare_loads =
                    |left: &usize, right: &usize| self.get_load(*left).total_cmp(&self.get_load(*right));
                let target = (0..self.thread_count).min_by(compare_loads).expect("there is a thread");
                let [source_load, target_load] = [source, target].map(|index| self.get_load(index));
                // Where one thread has the excess, each of the others is only slightly below the mean.
                let max_load = (mean_load - target_load).max(MIN_MOVED_RATIO * mean_load);
                let movable_load = self.workers[source].lasting_load;
                let load = (source_load - mean_load).min(max_load).min(movable_load);
                let fraction = match is_unused {
                    true => 1.0,
                    false if load >= MIN_MOVED_RATIO * mean_load => load / movable_load,
                    false => break,
                };
                self.workers[target].lasting_load += movable_load * fraction;
                self.workers[source].lasting_load -= movable_load * fraction;
                let is_urgent = !is_unused && target_load < MAX_URGENT_RATIO * source_load;
                moves.push(Move { source, target, fraction, is_urgent });
                if fraction >= 1.0 {
                    break;
                }
            }
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
    const SESSION_COUNT: usize = 1_000;

    /// A relay whose sessions have equal loads, and whose threads cannot be busy for over 100% of the time.
    struct Model {
        balancer: Balancer,
        now: Timestamp,
        sample: LoadSample,
        /// Those of the core count as worker 0's.
        session_counts: Vec<usize>,
        /// The share of its busy time in which the protocol thread has a processor core.
        run_ratio: f64,
    }

    impl Model {
        fn new(max_thread_count: usize) -> Self {
            let (balancer, (now, sample)) = (Balancer::new(1..=max_thread_count), Default::default());
            Self { balancer, now, sample, session_counts: vec![SESSION_COUNT], run_ratio: 1.0 }
        }

        /// Returns the number of sessions that moved.
        fn run_load(&mut self, duration_ms: u128, serial_load: f64, session_load: f64) -> usize {
            let mut moved_count = 0;
            for _ in 0..duration_ms / SAMPLE_INTERVAL.as_millis() {
                self.now = self.now + SAMPLE_INTERVAL;
                self.sample.workers.resize(self.session_counts.len(), WorkerSample::default());
                for (index, count) in self.session_counts.iter().enumerate() {
                    let load = session_load * *count as f64 / SESSION_COUNT as f64;
                    let other_load = if index == 0 { serial_load } else { 0.0 };
                    let interval = SAMPLE_INTERVAL.div_f64((load + other_load).max(1.0));
                    let worker = &mut self.sample.workers[index];
                    worker.busy_duration += interval.mul_f64(load);
                    worker.backlog_duration =
                        Duration::from_micros(if load + other_load > 1.0 { 30 * *count as u64 } else { 0 });
                    self.sample.serial_duration += interval.mul_f64(other_load);
                    if index == 0 {
                        self.sample.protocol_cpu_duration +=
                            interval.mul_f64((load + other_load) * self.run_ratio);
                    }
                }
                self.balancer.add_sample(self.now, self.sample.clone());
                let thread_count = self.balancer.get_thread_count();
                self.session_counts.resize(thread_count.max(self.session_counts.len()), 0);
                if thread_count == 1 {
                    self.session_counts.fill(0);
                    self.session_counts[0] = SESSION_COUNT;
                    continue;
                }
                for Move { source, target, fraction, .. } in self.balancer.plan_moves(&self.session_counts) {
                    let count = (self.session_counts[source] as f64 * fraction).round() as usize;
                    self.session_counts[source] -= count;
                    self.session_counts[target] += count;
                    moved_count += count;
                }
            }
            moved_count
        }
    }

    #[test]
    fn light_load_a_single_thread_and_a_wait_for_a_core_start_no_worker() {
        let cases = [
            (8, 0.2, 0.35, 1.0),
            (8, 0.9, 0.05, 1.0),
            (1, 0.5, 3.0, 1.0),
            (8, 0.3, 0.6, 0.5),
            (8, 0.3, 3.0, 0.45),
        ];
        for (max_thread_count, serial_load, session_load, run_ratio) in cases {
            let mut model = Model { run_ratio, ..Model::new(max_thread_count) };
            model.run_load(10_000, serial_load, session_load);
            assert_eq!(model.session_counts, [SESSION_COUNT]);
        }
    }

    #[test]
    fn routing_starts_no_worker_and_batches_start_them_only_at_saturation() {
        let mut model = Model::new(8);
        model.balancer.is_routing_only = true;
        model.run_load(1_000, 0.7, 0.5);
        assert_eq!(model.session_counts, [SESSION_COUNT]);

        (model.balancer.is_routing_only, model.balancer.is_batching) = (false, true);
        for (session_load, has_workers) in [(0.4, false), (1.0, true), (0.4, false)] {
            model.run_load(4_000, 0.3, session_load);
            assert_eq!(
                model.balancer.get_thread_count() > 1,
                has_workers,
                "`session_load` is {session_load}"
            );
        }
    }

    #[test]
    fn threads_share_a_load_and_stop_after_it() {
        for (session_load, expected_thread_count) in [(0.3, 2), (1.0, 4), (4.0, 8)] {
            let mut model = Model::new(8);

            model.run_load(6_000, 0.4, session_load);

            let counts = &model.session_counts;
            assert_eq!(model.balancer.get_thread_count(), expected_thread_count, "{counts:?}");
            assert!(counts[expected_thread_count..].iter().all(|count| *count == 0), "{counts:?}");
            assert!(counts.iter().all(|count| session_load * *count as f64 <= 700.0), "{counts:?}");
            assert_eq!(model.run_load(10_000, 0.4, session_load), 0);
            model.run_load(3_000, 0.1, 0.1);
            assert_eq!(model.balancer.get_thread_count(), 1);
        }
    }

    #[test]
    fn threads_that_wait_for_cores_stop_doubling() {
        for (run_ratio, expected_thread_count) in [(1.0, 32), (0.6, SATURATED_THREAD_COUNT)] {
            let mut model = Model { run_ratio, ..Model::new(32) };
            model.run_load(3_000, 0.2, 20.0);
            assert_eq!(model.balancer.get_thread_count(), expected_thread_count);
        }
    }

    #[test]
    fn workers_continue_while_the_core_has_most_of_the_load() {
        let mut model = Model::new(8);
        model.run_load(3_000, 0.35, 0.5);

        model.run_load(5_000, 0.7, 0.5);

        assert!(model.balancer.get_thread_count() > 1);
    }

    #[test]
    fn overloaded_relay_on_a_contended_host_starts_workers() {
        let mut model = Model { run_ratio: 0.7, ..Model::new(8) };
        model.run_load(200, 0.3, 3.0);
        assert_eq!(model.balancer.get_thread_count(), 8);
    }

    #[test]
    fn mean_worker_load_nears_one_only_when_no_thread_can_be_added() {
        for (max_thread_count, expected) in [(1, 0.0), (3, 1.0), (11, 0.36)] {
            let mut model = Model::new(max_thread_count);
            model.run_load(4_000, 0.1, 4.0);
            let load = model.balancer.mean_worker_load;
            assert!((load - expected).abs() < 0.05, "{max_thread_count} threads: {load}");
        }
    }

    #[test]
    fn protocol_thread_shares_the_sessions_when_it_has_less_work_than_the_workers() {
        let mut model = Model::new(2);
        model.run_load(1_000, 0.3, 1.5);
        assert!(model.session_counts[0].abs_diff(400) < 60, "{:?}", model.session_counts);
        assert_eq!(model.run_load(10_000, 0.3, 1.5), 0);
    }

    #[test]
    fn saturated_threads_are_balanced_by_their_backlogs() {
        let mut model = Model { session_counts: vec![150, 550, 150, 150], ..Model::new(4) };
        model.run_load(2_000, 0.0, 8.0);
        assert!(model.session_counts.iter().all(|count| *count < 350), "{:?}", model.session_counts);
    }
}
