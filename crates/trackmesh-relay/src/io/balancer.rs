//! How many workers a relay uses, and how much of the socket work each thread has (`journal/threads.md`).
//!
//! Shard 0 is the protocol thread's own. A load is the share of time in which a thread is busy.

use std::time::Duration;

use trackmesh_proto::Timestamp;

/// Workers start above this load of the protocol thread. Below it they would only add delay and wake-ups.
const START_LOAD: f64 = 0.6;
/// They stop when all threads together have less.
const STOP_LOAD: f64 = 0.45;
/// Less socket work than this costs as much to hand over as to do.
const MIN_SOCKET_LOAD: f64 = 0.1;
/// A worker is added when the mean load of the workers exceeds this.
const WORKER_LOAD: f64 = 0.6;
/// When no worker can be added, the protocol thread takes the work above this, if it has less itself.
const MAX_WORKER_LOAD: f64 = 0.75;
/// How long a worker outlasts the load that needed it.
const WORKER_HOLD_DURATION: Duration = Duration::from_secs(2);
/// The time constant of the loads. It exceeds a flush interval, within which they vary.
const SMOOTHING_DURATION: Duration = Duration::from_millis(60);
/// The time constant of the load that the state machine is told, whose own samples last 250 ms.
const MEAN_LOAD_DURATION: Duration = Duration::from_millis(150);
/// A shard that is closer to its share than this keeps its sessions.
const MIN_IMBALANCE: f64 = 0.08;

/// The busy times since the threads started.
#[derive(Clone, Default)]
pub(super) struct BusyTimes {
    /// The protocol thread's, without its shard's.
    pub protocol: Duration,
    pub shards: Vec<Duration>,
}

/// Sessions that make `fraction` of the load of shard `source` move to shard `target`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Move {
    pub source: usize,
    pub target: usize,
    pub fraction: f64,
}

#[derive(Default)]
pub(super) struct Balancer {
    pub max_worker_count: usize,
    /// Shards 1 to `worker_count` are in use.
    worker_count: usize,
    last_needed_at: Timestamp,
    last_sample: (Timestamp, BusyTimes),
    protocol_load: f64,
    shard_loads: Vec<f64>,
    /// The mean over `max_worker_count` workers, so it nears 1 only when none can be added.
    pub mean_worker_load: f64,
    placement_count: usize,
}

impl Balancer {
    pub fn new(max_worker_count: usize) -> Self {
        Self { max_worker_count, ..Self::default() }
    }

    /// Returns the shard of a new session.
    pub fn select_shard(&mut self) -> usize {
        self.placement_count = self.placement_count.wrapping_add(1);
        self.placement_count.checked_rem(self.worker_count).map_or(0, |index| index + 1)
    }

    /// Updates the loads, and returns the number of workers that must exist for [`Self::plan_move`].
    pub fn add_sample(&mut self, now: Timestamp, times: BusyTimes) -> usize {
        let (previous_time, previous) = std::mem::replace(&mut self.last_sample, (now, times));
        let (interval, times) = (now.duration_since(previous_time), &self.last_sample.1);
        let compute_weight = |time_constant| 1.0 - (-interval.div_duration_f64(time_constant)).exp();
        let weight = compute_weight(SMOOTHING_DURATION);
        let update_load = |load: &mut f64, busy_duration: Duration| {
            // `min` also replaces the NaN of an empty interval, whose weight is 0.
            *load += weight * (busy_duration.div_duration_f64(interval).min(1.0) - *load);
        };
        update_load(&mut self.protocol_load, times.protocol.saturating_sub(previous.protocol));
        self.shard_loads.resize(times.shards.len(), 0.0);
        for (index, (load, time)) in self.shard_loads.iter_mut().zip(&times.shards).enumerate() {
            update_load(load, time.saturating_sub(previous.shards.get(index).copied().unwrap_or_default()));
        }
        let mean_load = self.shard_loads[1..].iter().sum::<f64>() / self.max_worker_count.max(1) as f64;
        self.mean_worker_load += compute_weight(MEAN_LOAD_DURATION) * (mean_load - self.mean_worker_load);
        let needed_count = self.count_needed_workers();
        if needed_count >= self.worker_count || now >= self.last_needed_at + WORKER_HOLD_DURATION {
            (self.worker_count, self.last_needed_at) = (needed_count, now);
        }
        self.worker_count
    }

    fn count_needed_workers(&self) -> usize {
        let socket_load: f64 = self.shard_loads.iter().sum();
        let min_load = if self.worker_count == 0 { START_LOAD } else { STOP_LOAD };
        if self.protocol_load + socket_load < min_load || socket_load < MIN_SOCKET_LOAD {
            return 0;
        }
        ((socket_load / WORKER_LOAD).ceil() as usize).min(self.max_worker_count)
    }

    /// Returns the move that most reduces the imbalance. `session_counts` has an entry for each shard that exists.
    pub fn plan_move(&mut self, session_counts: &[usize]) -> Option<Move> {
        self.worker_count = self.worker_count.min(session_counts.len() - 1);
        self.shard_loads.resize(session_counts.len(), 0.0);
        let shares = self.compute_shares();
        let get_excess = |index: &usize| self.shard_loads[*index] - shares[*index];
        let compare_excess = |left: &usize, right: &usize| get_excess(left).total_cmp(&get_excess(right));
        let is_used = |index: &usize| match *index {
            0 => self.worker_count == 0 || shares[0] > 0.0,
            _ => *index <= self.worker_count,
        };
        let target = (0..shares.len()).filter(is_used).min_by(compare_excess)?;
        let sources = (0..shares.len()).filter(|index| session_counts[*index] > 0);
        let source = sources.clone().max_by(compare_excess)?;
        let load = get_excess(&source).min(-get_excess(&target));
        if load < MIN_IMBALANCE {
            let source = sources.into_iter().find(|index| !is_used(index))?;
            return Some(Move { source, target, fraction: 1.0 });
        }
        Some(Move { source, target, fraction: load / self.shard_loads[source] })
    }

    /// Records a move that has started, so that the smoothed loads do not cause it again.
    pub fn handle_move(&mut self, Move { source, target, fraction }: Move) {
        let load = self.shard_loads[source] * fraction;
        self.shard_loads[source] -= load;
        self.shard_loads[target] += load;
    }

    /// Returns the socket load that each shard should have.
    fn compute_shares(&self) -> Vec<f64> {
        let (socket_load, worker_count) = (self.shard_loads.iter().sum::<f64>(), self.worker_count as f64);
        let equal_load = (self.protocol_load + socket_load) / (worker_count + 1.0);
        let mut shares = vec![0.0; self.shard_loads.len()];
        shares[0] =
            (socket_load - MAX_WORKER_LOAD * worker_count).min(equal_load - self.protocol_load).max(0.0);
        let worker_share = (socket_load - shares[0]) / worker_count;
        shares[1..=self.worker_count].fill(worker_share);
        shares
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
        times: BusyTimes,
        session_counts: Vec<usize>,
    }

    impl Model {
        fn new(max_worker_count: usize) -> Self {
            let (now, times) = Default::default();
            Self {
                balancer: Balancer::new(max_worker_count),
                now,
                times,
                session_counts: vec![SESSION_COUNT],
            }
        }

        /// Returns the number of sessions that moved.
        fn run_load(&mut self, duration_ms: u128, protocol_load: f64, socket_load: f64) -> usize {
            let mut moved_count = 0;
            for _ in 0..duration_ms / SAMPLE_INTERVAL.as_millis() {
                self.now = self.now + SAMPLE_INTERVAL;
                self.times.shards.resize(self.session_counts.len(), Duration::ZERO);
                for (index, count) in self.session_counts.iter().enumerate() {
                    let load = socket_load * *count as f64 / SESSION_COUNT as f64;
                    let other_load = if index == 0 { protocol_load } else { 0.0 };
                    let scale = 1.0 / (load + other_load).max(1.0);
                    self.times.shards[index] += SAMPLE_INTERVAL.mul_f64(load * scale);
                    self.times.protocol += SAMPLE_INTERVAL.mul_f64(other_load * scale);
                }
                let shard_count = self.balancer.add_sample(self.now, self.times.clone()) + 1;
                self.session_counts.resize(shard_count.max(self.session_counts.len()), 0);
                if let Some(plan) = self.balancer.plan_move(&self.session_counts) {
                    let count = (self.session_counts[plan.source] as f64 * plan.fraction).round() as usize;
                    self.session_counts[plan.source] -= count;
                    self.session_counts[plan.target] += count;
                    self.balancer.handle_move(plan);
                    moved_count += count;
                }
            }
            moved_count
        }
    }

    #[test]
    fn light_load_and_a_single_thread_start_no_worker() {
        for (max_worker_count, protocol_load, socket_load) in [(7, 0.2, 0.35), (7, 0.9, 0.05), (0, 0.5, 3.0)]
        {
            let mut model = Model::new(max_worker_count);
            model.run_load(10_000, protocol_load, socket_load);
            assert_eq!(model.session_counts, [SESSION_COUNT]);
        }
    }

    #[test]
    fn workers_take_every_socket_under_load_and_return_them_after_it() {
        for (socket_load, expected_worker_count) in [(0.3, 1), (1.0, 2), (4.0, 7)] {
            let mut model = Model::new(7);

            model.run_load(1_000, 0.4, socket_load);

            let counts = &model.session_counts;
            assert_eq!((counts[0], counts.len() - 1), (0, expected_worker_count), "{counts:?}");
            assert!(counts.iter().all(|count| socket_load * *count as f64 <= 700.0), "{counts:?}");
            assert_eq!(model.run_load(10_000, 0.4, socket_load), 0);
            model.run_load(3_000, 0.1, 0.1);
            assert_eq!(model.session_counts[0], SESSION_COUNT);
        }
    }

    #[test]
    fn mean_worker_load_nears_one_only_when_no_worker_can_be_added() {
        for (max_worker_count, expected) in [(0, 0.0), (2, 1.0), (10, 0.4)] {
            let mut model = Model::new(max_worker_count);
            model.run_load(3_000, 0.1, 4.0);
            let load = model.balancer.mean_worker_load;
            assert!((load - expected).abs() < 0.05, "{max_worker_count} workers: {load}");
        }
    }

    #[test]
    fn protocol_thread_shares_the_sockets_when_it_has_less_work_than_the_workers() {
        let mut model = Model::new(1);
        model.run_load(1_000, 0.3, 1.5);
        assert!(model.session_counts[0].abs_diff(400) < 60, "{:?}", model.session_counts);
        assert_eq!(model.run_load(10_000, 0.3, 1.5), 0);
    }
}
