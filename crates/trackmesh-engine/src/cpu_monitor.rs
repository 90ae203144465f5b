//! Whether the thread that drives an endpoint is short of CPU (`journal/client-moves.md`).

use std::time::Duration;

use crate::Timestamp;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A thread that is runnable for a greater share of a sample has no capacity for a backlog.
const MAX_RUNNABLE_RATIO: f64 = 0.8;
/// A smaller share of a sample in the run queue is wake-up latency, which can exceed an idle thread's run time.
const MIN_WAIT_RATIO: f64 = 0.1;
/// While its cores are idle for [`MIN_IDLE_RATIO`] of the time, a thread waits only during others' bursts, and keeps up
/// with its input below this share.
const MIN_BURST_WAIT_RATIO: f64 = 0.4;
const MIN_IDLE_RATIO: f64 = 0.2;
/// A thread that runs for a smaller share of a sample keeps up with its input, unless it is saturated.
const MIN_RUN_RATIO: f64 = 0.02;

/// The totals since a thread started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// The time in which it ran.
    pub run_time: Duration,
    /// The time in which it was runnable without a core, throttling by a cgroup included.
    pub wait_time: Duration,
    /// The time for which the mean core of the host has been idle, if that is known.
    pub host_idle_time: Option<Duration>,
    /// The same for the cores that the thread may use. It is unknown under an affinity mask or a quota.
    pub usable_idle_time: Option<Duration>,
}

/// One sample of a thread, for [`crate::Endpoint::set_cpu_load`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuLoad {
    /// The end of the sample.
    pub sampled_at: Timestamp,
    /// The share of the sample in which the thread ran.
    pub run_ratio: f32,
    /// The share in which it was runnable without a core.
    pub wait_ratio: f32,
    /// The share in which the mean core of the host was not idle, or 0 if that is unknown.
    pub host_busy_ratio: f32,
}

/// Computes the argument of [`crate::Endpoint::set_cpu_shortage`] for one thread.
#[derive(Debug, Default)]
pub struct CpuMonitor {
    last_sample: Option<(Timestamp, ThreadTimes)>,
    /// The result of the last sample.
    is_short_of_cpu: bool,
    is_saturated: bool,
    load: CpuLoad,
}

impl CpuMonitor {
    /// Returns whether the thread is short of CPU. It calls `read_times` at most every 250 ms.
    pub fn detect_shortage(
        &mut self,
        now: Timestamp,
        read_times: impl FnOnce() -> Option<ThreadTimes>,
    ) -> bool {
        if self.last_sample.is_none_or(|(time, _)| now >= time + SAMPLE_INTERVAL) {
            let times = read_times().unwrap_or_default();
            self.is_saturated = false;
            self.is_short_of_cpu = self.last_sample.replace((now, times)).is_some_and(|(start, previous)| {
                let to_ratio = |duration: Duration| duration.div_duration_f64(now.duration_since(start));
                let run_ratio = to_ratio(times.run_time.saturating_sub(previous.run_time));
                let wait_ratio = to_ratio(times.wait_time.saturating_sub(previous.wait_time));
                let to_idle_ratio = |end: Option<Duration>, start: Option<Duration>| {
                    Some(to_ratio(end?.saturating_sub(start?)))
                };
                let idle_ratio = to_idle_ratio(times.host_idle_time, previous.host_idle_time).unwrap_or(1.0);
                let has_idle_cores =
                    to_idle_ratio(times.usable_idle_time, previous.usable_idle_time) >= Some(MIN_IDLE_RATIO);
                let min_wait_ratio = if has_idle_cores { MIN_BURST_WAIT_RATIO } else { MIN_WAIT_RATIO };
                self.load = CpuLoad {
                    sampled_at: now,
                    run_ratio: run_ratio as f32,
                    wait_ratio: wait_ratio as f32,
                    host_busy_ratio: (1.0 - idle_ratio).max(0.0) as f32,
                };
                self.is_saturated = run_ratio + wait_ratio > MAX_RUNNABLE_RATIO;
                self.is_saturated || run_ratio > MIN_RUN_RATIO && wait_ratio > run_ratio.max(min_wait_ratio)
            });
        }
        self.is_short_of_cpu
    }

    /// Returns the last sample.
    pub fn get_load(&self) -> CpuLoad {
        self.load
    }

    /// Returns whether the thread hardly slept in the last sample. Only this is a shortage for a client, which otherwise
    /// keeps up with its input, and takes no load from others.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_timestamp(time_ms: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(time_ms)
    }

    #[test]
    fn detects_a_contended_or_saturated_thread_in_each_sample() {
        let (mut monitor, mut times) = (CpuMonitor::default(), ThreadTimes::default());
        // The first sample has the totals from before the monitor started.
        let samples = [
            (900, 2_000, false),
            (1, 3, false),
            (10, 30, true),
            (100, 60, false),
            (210, 0, true),
            (0, 0, false),
        ];
        for (index, (run_ms, wait_ms, expected)) in samples.into_iter().enumerate() {
            times.run_time += Duration::from_millis(run_ms);
            times.wait_time += Duration::from_millis(wait_ms);
            let now = to_timestamp(250 * index as u64);
            assert_eq!(monitor.detect_shortage(now, || Some(times)), expected, "sample {index}");
            let read_times = || panic!("the times were read within `SAMPLE_INTERVAL`");
            assert_eq!(monitor.detect_shortage(now + SAMPLE_INTERVAL / 2, read_times), expected);
        }
    }
}
