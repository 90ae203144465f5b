//! Whether the thread that drives an endpoint is short of CPU (`journal/cpu-shortage-measurement.md`).

use std::cell::RefCell;
use std::fs::File;
use std::io::{Read, Seek};
use std::time::Duration;

use trackmesh_proto::{Endpoint, Timestamp};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A thread that is runnable for a greater share of a sample has no capacity for a backlog.
const MAX_RUNNABLE_RATIO: f64 = 0.8;
/// A smaller share of a sample in the run queue is wake-up latency, which can exceed an idle thread's run time.
const MIN_WAIT_RATIO: f64 = 0.05;
/// A later timer shows what the run queue does not: `SIGSTOP`, a stolen virtual CPU, or a blocked runtime.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);

thread_local! {
    /// The kernel counts for each thread, and a task may migrate between two calls. All endpoints on one thread
    /// therefore share its samples.
    static MONITOR: RefCell<(CpuMonitor, Option<File>)> =
        RefCell::new((CpuMonitor::default(), File::open("/proc/thread-self/schedstat").ok()));
}

/// Calls [`Endpoint::set_cpu_shortage`] with the state of the calling thread.
///
/// A driver calls this whenever it wakes, before it passes input or a timeout to `endpoint`. It needs no timer, and
/// reads one file at most every 250 ms. Without Linux's `/proc`, only late timers count.
pub fn report_cpu_shortage(endpoint: &mut impl Endpoint, now: Timestamp) {
    let is_short_of_cpu = detect_cpu_shortage(now, endpoint.poll_timeout());
    endpoint.set_cpu_shortage(now, is_short_of_cpu);
}

fn detect_cpu_shortage(now: Timestamp, deadline: Timestamp) -> bool {
    MONITOR.with_borrow_mut(|(monitor, file)| {
        monitor.detect_shortage(now, deadline, || read_thread_times(file.as_mut()?))
    })
}

/// The totals since a thread started.
#[derive(Clone, Copy, Debug, Default)]
struct ThreadTimes {
    run_time: Duration,
    /// The time in which it was runnable without a core, throttling by a cgroup included.
    wait_time: Duration,
}

fn read_thread_times(schedstat: &mut File) -> Option<ThreadTimes> {
    // The file has three 64-bit decimal numbers.
    let mut buffer = [0; 64];
    let length = schedstat.rewind().and_then(|()| schedstat.read(&mut buffer)).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
    let mut parse_field = || fields.next()?.parse().ok().map(Duration::from_nanos);
    Some(ThreadTimes { run_time: parse_field()?, wait_time: parse_field()? })
}

#[derive(Debug, Default)]
struct CpuMonitor {
    last_sample: Option<(Timestamp, ThreadTimes)>,
    /// The result of the last sample, or of a late timer since then.
    is_short_of_cpu: bool,
}

impl CpuMonitor {
    /// `deadline` is that of the endpoint's next timer.
    fn detect_shortage(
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
            [(10, 8, false), (110, 20, true), (120, 200, true), (260, 260, false)]
        {
            let actual = monitor.detect_shortage(to_timestamp(now_ms), to_timestamp(deadline_ms), || None);
            assert_eq!(actual, expected, "at {now_ms} ms");
        }
    }

    /// The timestamps are synthetic, so the result does not depend on the speed of the machine.
    #[cfg(target_os = "linux")]
    #[test]
    fn each_thread_has_its_own_kernel_times() {
        let sample_thread = |min_runnable_time: Duration| {
            let mut file = File::open("/proc/thread-self/schedstat").unwrap();
            let mut read_runnable_time =
                || read_thread_times(&mut file).map(|times| times.run_time + times.wait_time).unwrap();
            assert!(!detect_cpu_shortage(Timestamp::ZERO, Timestamp::MAX));
            let end_time = read_runnable_time() + min_runnable_time;
            while read_runnable_time() < end_time {}
        };
        sample_thread(SAMPLE_INTERVAL);
        assert!(detect_cpu_shortage(Timestamp::ZERO + SAMPLE_INTERVAL, Timestamp::MAX));
        std::thread::spawn(move || sample_thread(Duration::ZERO)).join().unwrap();
    }
}
