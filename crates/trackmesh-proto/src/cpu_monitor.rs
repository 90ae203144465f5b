//! Whether the thread that drives an endpoint is short of CPU (`journal/client-moves.md`).

use std::time::Duration;

use crate::Timestamp;
use crate::client::MIN_OVERLOAD_LAG;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A thread that is runnable for a greater share of a sample has no capacity for a backlog.
const MAX_RUNNABLE_RATIO: f64 = 0.8;
/// A smaller share of a sample in the run queue is wake-up latency, which can exceed an idle thread's run time.
const MIN_WAIT_RATIO: f64 = 0.05;
/// A later timer shows what the run queue does not: `SIGSTOP`, a stolen virtual CPU, or a blocked runtime.
/// A shorter pause cannot look like an overload, and would block every move if it recurred.
const MAX_TIMER_DELAY: Duration = MIN_OVERLOAD_LAG;

/// The totals since a thread started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// The time in which it ran.
    pub run_time: Duration,
    /// The time in which it was runnable without a core, throttling by a cgroup included.
    pub wait_time: Duration,
}

/// Computes the argument of [`crate::Endpoint::set_cpu_shortage`] for one thread.
#[derive(Debug, Default)]
pub struct CpuMonitor {
    last_sample: Option<(Timestamp, ThreadTimes)>,
    /// The result of the last sample, or of a late timer since then.
    is_short_of_cpu: bool,
}

impl CpuMonitor {
    /// Returns whether the thread is short of CPU. `deadline` is that of the endpoint's next timer.
    /// It calls `read_times` at most every 250 ms.
    pub fn detect_shortage(
        &mut self,
        now: Timestamp,
        deadline: Timestamp,
        read_times: impl FnOnce() -> Option<ThreadTimes>,
    ) -> bool {
        if self.last_sample.is_none_or(|(time, _)| now >= time + SAMPLE_INTERVAL) {
            let times = read_times().unwrap_or_default();
            self.is_short_of_cpu = self.last_sample.replace((now, times)).is_some_and(|(start, previous)| {
                let to_ratio = |duration: Duration| duration.div_duration_f64(now.duration_since(start));
                let run_ratio = to_ratio(times.run_time.saturating_sub(previous.run_time));
                let wait_ratio = to_ratio(times.wait_time.saturating_sub(previous.wait_time));
                wait_ratio > run_ratio.max(MIN_WAIT_RATIO) || run_ratio + wait_ratio > MAX_RUNNABLE_RATIO
            });
        }
        self.is_short_of_cpu |= now.duration_since(deadline) > MAX_TIMER_DELAY;
        self.is_short_of_cpu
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
            assert_eq!(
                monitor.detect_shortage(now, Timestamp::MAX, || Some(times)),
                expected,
                "sample {index}"
            );
            let read_times = || panic!("the times were read within `SAMPLE_INTERVAL`");
            assert_eq!(
                monitor.detect_shortage(now + SAMPLE_INTERVAL / 2, Timestamp::MAX, read_times),
                expected
            );
        }
    }

    #[test]
    fn late_timer_counts_until_the_next_sample_without_thread_times() {
        let mut monitor = CpuMonitor::default();
        for (now_ms, deadline_ms, expected) in
            [(310, 10, false), (700, 320, true), (710, 800, true), (950, 950, false)]
        {
            let actual = monitor.detect_shortage(to_timestamp(now_ms), to_timestamp(deadline_ms), || None);
            assert_eq!(actual, expected, "at {now_ms} ms");
        }
    }
}
