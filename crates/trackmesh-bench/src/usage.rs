//! A thread that reads, once a second, how the host and this shard's processes use the cores and the network.

use std::collections::BTreeMap;
use std::fs::{read_dir, read_to_string};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use trackmesh_checker::{HostLoad, HostSecond, ProcessLoad};
use trackmesh_trace::{Micros, SECOND};

use crate::clock::TraceClock;

/// A host that is ready in time also measures the idle mesh, from this trace second.
const FIRST_SECOND: i64 = -2;

/// The process of each relay that has one.
pub(crate) type RelayPids = Arc<Mutex<BTreeMap<usize, Pid>>>;

pub(crate) struct UsageSampler {
    /// Dropping it stops the thread.
    guard: Sender<()>,
    thread: JoinHandle<BTreeMap<i64, HostSecond>>,
}

/// Counters since the host's or the thread's start. A file that cannot be read counts as zeros.
struct Snapshot {
    taken_at: Instant,
    /// The user, nice, system, idle, iowait, irq, softirq and steal times of the usable cores.
    core_times: [Micros; 8],
    sent_bytes: BTreeMap<String, u64>,
    /// Sent and retransmitted.
    segment_counts: [u64; 2],
    /// By relay and thread id: the run time and the wait for a core.
    thread_times: BTreeMap<Option<usize>, BTreeMap<u32, [Micros; 2]>>,
}

impl UsageSampler {
    /// Measures each second before trace time `end`.
    pub fn start(clock: TraceClock, end: Micros, relay_pids: RelayPids) -> Result<Self> {
        let ((guard, stop_signal), cores) = (channel(), sched_getaffinity(Pid::this())?);
        let sample = move || sample_seconds(clock, end, &relay_pids, &cores, &stop_signal);
        Ok(Self { guard, thread: std::thread::Builder::new().name("usage".into()).spawn(sample)? })
    }

    pub fn finish(self) -> BTreeMap<i64, HostSecond> {
        drop(self.guard);
        self.thread.join().expect("sampling does not panic")
    }
}

fn sample_seconds(
    clock: TraceClock,
    end: Micros,
    relay_pids: &RelayPids,
    cores: &CpuSet,
    stop_signal: &Receiver<()>,
) -> BTreeMap<i64, HostSecond> {
    let (mut seconds, mut previous) = (BTreeMap::new(), None);
    for second in FIRST_SECOND..=end.div_ceil(SECOND) as i64 {
        let (start, offset) = (clock.to_instant(0), Duration::from_secs(second.unsigned_abs()));
        let due_at = if second < 0 { start.checked_sub(offset) } else { Some(start + offset) };
        let delay = due_at.and_then(|due_at| due_at.checked_duration_since(Instant::now()));
        if second < 0 && delay.is_none() {
            continue;
        }
        if stop_signal.recv_timeout(delay.unwrap_or_default()) != Err(RecvTimeoutError::Timeout) {
            break;
        }
        let pids = relay_pids.lock().expect("no update of the pids panics").clone();
        let snapshot = Snapshot::read(&pids, cores);
        seconds.extend(previous.as_ref().map(|previous| (second - 1, snapshot.subtract(previous))));
        previous = Some(snapshot);
    }
    seconds
}

impl Snapshot {
    fn read(relay_pids: &BTreeMap<usize, Pid>, cores: &CpuSet) -> Self {
        let read_file = |path| read_to_string(path).unwrap_or_default();
        let processes =
            relay_pids.iter().map(|(relay, pid)| (Some(*relay), *pid)).chain([(None, Pid::this())]);
        Self {
            taken_at: Instant::now(),
            core_times: parse_core_times(
                &read_file("/proc/stat"),
                cores,
                SECOND / procfs::ticks_per_second(),
            ),
            sent_bytes: parse_sent_bytes(&read_file("/proc/net/dev")),
            segment_counts: parse_segment_counts(&read_file("/proc/net/snmp")),
            thread_times: processes.map(|(relay, pid)| (relay, read_thread_times(pid))).collect(),
        }
    }

    fn subtract(&self, previous: &Self) -> HostSecond {
        let [user, nice, system, idle_time, disk_wait_time, irq, softirq, stolen_time] =
            subtract_counters(self.core_times, Some(&previous.core_times));
        let [sent_segment_count, retransmitted_segment_count] =
            subtract_counters(self.segment_counts, Some(&previous.segment_counts));
        let find_max_bytes = |is_loopback: bool| {
            let interfaces = self.sent_bytes.iter().filter(|(name, _)| (*name == "lo") == is_loopback);
            let counts =
                interfaces.filter_map(|(name, count)| count.checked_sub(*previous.sent_bytes.get(name)?));
            counts.max().unwrap_or(0)
        };
        let load = HostLoad {
            duration: (self.taken_at - previous.taken_at).as_micros() as Micros,
            busy_time: user + nice + system + irq + softirq,
            kernel_time: system + irq + softirq,
            stolen_time,
            disk_wait_time,
            idle_time,
            sent_bytes: find_max_bytes(false),
            loopback_bytes: find_max_bytes(true),
            sent_segment_count,
            retransmitted_segment_count,
        };
        let processes = self.thread_times.iter().map(|(&relay, threads)| {
            let get_previous = |id| previous.thread_times.get(&relay)?.get(id);
            let times =
                Vec::from_iter(threads.iter().map(|(id, times)| subtract_counters(*times, get_previous(id))));
            let [run_time, wait_time] = [0, 1].map(|index| times.iter().map(|times| times[index]).sum());
            let [thread_run_time, thread_wait_time] = times.into_iter().max().unwrap_or_default();
            ProcessLoad { relay, run_time, wait_time, thread_run_time, thread_wait_time }
        });
        HostSecond { load, processes: processes.collect() }
    }
}

/// Without `previous`, the counters began at 0 within the interval.
fn subtract_counters<const N: usize>(counters: [u64; N], previous: Option<&[u64; N]>) -> [u64; N] {
    std::array::from_fn(|index| {
        counters[index].saturating_sub(previous.map_or(0, |previous| previous[index]))
    })
}

fn parse_numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split_whitespace().map(|field| field.parse().unwrap_or(0))
}

fn parse_core_times(stat: &str, cores: &CpuSet, tick: Micros) -> [Micros; 8] {
    let mut times = [0; 8];
    for (core, ticks) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if core.parse().is_ok_and(|core| cores.is_set(core) == Ok(true)) {
            times
                .iter_mut()
                .zip(parse_numbers(ticks))
                .for_each(|(time, tick_count)| *time += tick_count * tick);
        }
    }
    times
}

fn parse_sent_bytes(devices: &str) -> BTreeMap<String, u64> {
    let interfaces = devices.lines().filter_map(|line| line.split_once(':'));
    interfaces
        .filter_map(|(name, counters)| Some((name.trim().into(), parse_numbers(counters).nth(8)?)))
        .collect()
}

fn parse_segment_counts(snmp: &str) -> [u64; 2] {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let (names, values) = (lines.next().unwrap_or_default(), lines.next().unwrap_or_default());
    ["OutSegs", "RetransSegs"].map(|name| {
        names
            .split_whitespace()
            .zip(parse_numbers(values))
            .find(|field| field.0 == name)
            .map_or(0, |field| field.1)
    })
}

fn read_thread_times(pid: Pid) -> BTreeMap<u32, [Micros; 2]> {
    let threads = read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(|entry| {
        let text = read_to_string(entry.path().join("schedstat")).ok()?;
        let mut times = parse_numbers(&text).map(|nanos| nanos / 1000);
        Some((entry.file_name().to_str()?.parse().ok()?, [times.next()?, times.next()?]))
    });
    threads.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_times_of_the_usable_cores_only() -> Result<()> {
        let mut cores = CpuSet::new();
        [0, 2].into_iter().try_for_each(|core| cores.set(core))?;
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 9 9 9 9 9 9 9 9 0 0\ncpu2 1 0 0 0 0 0 0 1 5 5\n";
        assert_eq!(parse_core_times(stat, &cores, 10), [20, 20, 30, 40, 50, 60, 70, 90]);
        Ok(())
    }

    #[test]
    fn reads_the_transmit_counters() {
        let devices = "Inter-| Receive\n    lo: 1 2 0 0 0 0 0 0 30 4 0 0\n  eth0:5 6 0 0 0 0 0 0 70 8 0 0\n";
        assert_eq!(parse_sent_bytes(devices), [("lo".into(), 30), ("eth0".into(), 70)].into());
        let snmp = "Ip: OutSegs\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 20 3\n";
        assert_eq!(parse_segment_counts(snmp), [20, 3]);
    }
}
