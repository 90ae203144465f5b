//! Passes the kernel's scheduler statistics of each driver thread to a [`CpuMonitor`].

use std::cell::RefCell;
use std::fs::{File, read_to_string};
use std::io::{Read, Seek};
use std::sync::LazyLock;
use std::time::Duration;

use trackmesh_engine::{CpuLoad, CpuMonitor, Endpoint, ThreadTimes, Timestamp};

/// It includes the cores that the affinity mask excludes.
static HOST_CORE_COUNT: LazyLock<usize> = LazyLock::new(count_host_cores);
static MAY_USE_ALL_CORES: LazyLock<bool> =
    LazyLock::new(|| crate::read_cpu_limit() >= *HOST_CORE_COUNT as f64);

/// Workers that are busier have no capacity for a backlog.
const MAX_WORKER_LOAD: f32 = 0.9;
const MIN_CONTENDED_WAIT_RATIO: f32 = 0.1;

thread_local! {
    /// The kernel counts for each thread, and a task may migrate between two calls. All endpoints on one thread
    /// therefore share its samples.
    static MONITOR: RefCell<(CpuMonitor, Option<File>)> =
        RefCell::new((CpuMonitor::default(), File::open("/proc/thread-self/schedstat").ok()));
}

/// The state of one thread, for its endpoint.
#[derive(Clone, Copy, Debug)]
pub struct CpuSample {
    is_short_of_cpu: bool,
    load: CpuLoad,
}

impl CpuSample {
    /// Returns whether other threads compete for this one's core.
    pub fn is_contended(self) -> bool {
        self.load.wait_ratio > MIN_CONTENDED_WAIT_RATIO
    }

    /// `worker_load` is the busy share of all the workers that the thread may start, and replaces its own if it is higher.
    pub fn with_worker_load(self, worker_load: f32) -> Self {
        let run_ratio = self.load.run_ratio.max(worker_load - self.load.wait_ratio);
        let is_short_of_cpu = self.is_short_of_cpu || worker_load > MAX_WORKER_LOAD;
        Self { is_short_of_cpu, load: CpuLoad { run_ratio, ..self.load } }
    }

    /// Calls [`Endpoint::set_cpu_shortage`] and [`Endpoint::set_cpu_load`].
    pub fn report(self, endpoint: &mut impl Endpoint, now: Timestamp) {
        endpoint.set_cpu_shortage(now, self.is_short_of_cpu);
        endpoint.set_cpu_load(self.load);
    }
}

/// Returns the state of the calling thread.
///
/// A driver reports it whenever it wakes, before it passes input or a timeout to its endpoint. This needs no timer, and
/// reads two files at most every 250 ms. Without Linux's `/proc`, the endpoint notices only its late timers.
pub fn sample_cpu(now: Timestamp) -> CpuSample {
    let is_short_of_cpu = detect_cpu_shortage(now);
    CpuSample { is_short_of_cpu, load: MONITOR.with_borrow(|(monitor, _)| monitor.get_load()) }
}

/// Reports [`sample_cpu`] to a client, whose only shortage is [`CpuMonitor::is_saturated`].
pub fn report_cpu_saturation(endpoint: &mut impl Endpoint, now: Timestamp) {
    let mut sample = sample_cpu(now);
    sample.is_short_of_cpu &= MONITOR.with_borrow(|(monitor, _)| monitor.is_saturated());
    sample.report(endpoint, now);
}

fn detect_cpu_shortage(now: Timestamp) -> bool {
    MONITOR
        .with_borrow_mut(|(monitor, file)| monitor.detect_shortage(now, || read_thread_times(file.as_mut()?)))
}

/// Returns whether the calling thread hardly slept in its last sample.
pub fn is_thread_saturated() -> bool {
    MONITOR.with_borrow(|(monitor, _)| monitor.is_saturated())
}

fn read_thread_times(schedstat: &mut File) -> Option<ThreadTimes> {
    // The file has three 64-bit decimal numbers.
    let mut buffer = [0; 64];
    let length = schedstat.rewind().and_then(|()| schedstat.read(&mut buffer)).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
    let mut parse_field = || fields.next()?.parse().ok().map(Duration::from_nanos);
    let host_idle_time = read_host_idle_time();
    Some(ThreadTimes {
        run_time: parse_field()?,
        wait_time: parse_field()?,
        host_idle_time,
        usable_idle_time: host_idle_time.filter(|_| *MAY_USE_ALL_CORES),
    })
}

/// `/proc/stat` has the same sum of idle times, but takes time in proportion to the cores and interrupts.
fn read_host_idle_time() -> Option<Duration> {
    let uptime = read_to_string("/proc/uptime").ok()?;
    let idle_seconds = uptime.split_ascii_whitespace().nth(1)?.parse::<f64>().ok()?;
    Duration::try_from_secs_f64(idle_seconds / *HOST_CORE_COUNT as f64).ok()
}

fn count_host_cores() -> usize {
    let statistics = read_to_string("/proc/stat").unwrap_or_default();
    statistics.lines().skip(1).take_while(|line| line.starts_with("cpu")).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The timestamps are synthetic, so the result does not depend on the speed of the machine.
    #[cfg(target_os = "linux")]
    #[test]
    fn each_thread_has_its_own_kernel_times() {
        let sample_thread = |min_runnable_time: Duration| {
            let mut file = File::open("/proc/thread-self/schedstat").unwrap();
            let mut read_runnable_time =
                || read_thread_times(&mut file).map(|times| times.run_time + times.wait_time).unwrap();
            assert!(!detect_cpu_shortage(Timestamp::ZERO));
            let end_time = read_runnable_time() + min_runnable_time;
            while read_runnable_time() < end_time {}
        };
        let sample_duration = Duration::from_millis(250);
        sample_thread(sample_duration);
        assert!(detect_cpu_shortage(Timestamp::ZERO + sample_duration));
        std::thread::spawn(move || sample_thread(Duration::ZERO)).join().unwrap();
    }
}
