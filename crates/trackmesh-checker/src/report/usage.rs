//! What each host measures about its own resources, and the latencies that its subscribers saw.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_trace::Micros;

use crate::PartialReport;

/// The use of a host's cores and network during one second, by all processes.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct HostLoad {
    /// The measured length of the second.
    pub duration: Micros,
    pub busy_time: Micros,
    /// The part of `busy_time` in system calls and interrupts.
    pub kernel_time: Micros,
    /// Taken by the hypervisor.
    pub stolen_time: Micros,
    /// Idle, with a disk request outstanding.
    pub disk_wait_time: Micros,
    pub idle_time: Micros,
    /// On the busiest interface other than loopback.
    pub sent_bytes: u64,
    pub loopback_bytes: u64,
    pub sent_segment_count: u64,
    pub retransmitted_segment_count: u64,
}

/// The use of the cores by one process during one second.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct ProcessLoad {
    /// `None` for a replayer, with its clients and proxies.
    pub relay: Option<usize>,
    pub run_time: Micros,
    /// The time for which its threads were runnable and had no core.
    pub wait_time: Micros,
    /// The same two for the thread that ran longest.
    pub thread_run_time: Micros,
    pub thread_wait_time: Micros,
}

/// One host in one second.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct HostSecond {
    pub load: HostLoad,
    pub processes: Vec<ProcessLoad>,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct HostUsage {
    /// By trace second. Negative seconds precede the start.
    pub seconds: BTreeMap<i64, HostSecond>,
    /// The longest black-screen time and delivery time of each second, among the host's subscribers.
    pub slowest_times: BTreeMap<i64, [Micros; 2]>,
    pub subscriber_count: usize,
    /// Those that the host has found by itself, which excuses may yet remove.
    pub violation_count: u64,
    pub max_schedule_lag: Micros,
}

impl HostUsage {
    /// Adds the usage of another replayer process on the same host, which has measured the same [`HostLoad`].
    pub fn merge(&mut self, other: Self) {
        for (second, HostSecond { load, processes }) in other.seconds {
            let entry = self.seconds.entry(second).or_insert(HostSecond { load, processes: Vec::new() });
            entry.processes.extend(processes);
        }
        for (second, other_times) in other.slowest_times {
            let times = self.slowest_times.entry(second).or_default();
            *times = [0, 1].map(|index| times[index].max(other_times[index]));
        }
        self.subscriber_count += other.subscriber_count;
        self.violation_count += other.violation_count;
        self.max_schedule_lag = self.max_schedule_lag.max(other.max_schedule_lag);
    }
}

/// An exit of a relay that no fault asked for.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct RelayCrash {
    pub relay: String,
    pub at_ms: f64,
    pub status: String,
    /// From its last panic message, or else the end of its log.
    pub log: String,
}

impl PartialReport {
    /// Attributes all results so far to `host`, whose resources `seconds` has by trace second.
    pub fn record_host_usage(&mut self, host: usize, seconds: BTreeMap<i64, HostSecond>) {
        let slowest_times =
            self.seconds.iter().map(|(second, totals)| (*second as i64, totals.get_slowest_times()));
        let (slowest_times, subscriber_count) = (slowest_times.collect(), self.checked_subscribers.len());
        let (violation_count, max_schedule_lag) = (self.count_violations(), self.schedule_lags.get_max());
        self.host_usages.entry(host).or_default().merge(HostUsage {
            seconds,
            slowest_times,
            subscriber_count,
            violation_count,
            max_schedule_lag,
        });
    }

    pub fn record_relay_crash(&mut self, crash: RelayCrash) {
        let describe = || format!("{} at {} ms: {}", crash.relay, crash.at_ms, crash.status);
        self.violations.record(crate::ViolationKind::RelayCrashed, describe);
        self.relay_crashes.push(crash);
    }

    pub fn count_relay_crashes(&self) -> usize {
        self.relay_crashes.len()
    }
}
