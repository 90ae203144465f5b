//! Where the time went: the replay's phases, with the spread of latencies and resources over the hosts.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use trackmesh_trace::{Fault, Micros, SECOND, Trace, to_milliseconds};

use super::usage::{HostLoad, HostUsage, ProcessLoad};
use crate::checker::Oracle;
use crate::histogram::Histogram;
use crate::{Distribution, PartialReport};

/// A second has a surge if its joins exceed those of the median second by this factor.
const SURGE_JOIN_RATIO: f64 = 1.25;
/// How many seconds a fault's phase has, that of the fault included.
const FAULT_SECOND_COUNT: i64 = 2;
const MAX_SLOWEST_HOSTS: usize = 5;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PhaseKind {
    /// Before the first frame.
    Idle,
    /// Without a join.
    Quiet,
    Steady,
    Surge,
    Fault,
    /// The whole trace.
    All,
}

#[derive(
    Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProcessRole {
    /// A relay with a transit cost or, if none has one, with clients.
    Edge,
    /// A neighbour of an edge.
    Hub,
    Core,
    Replayer,
}

/// The values that half, 90% and all of the hosts or processes stay within.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p90: f64,
    pub max: f64,
}

impl FromIterator<f64> for Spread {
    fn from_iter<T: IntoIterator<Item = f64>>(values: T) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            (values.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |index| values[index])
        };
        Self {
            count: values.len(),
            p50: get_percentile(50),
            p90: get_percentile(90),
            max: get_percentile(100),
        }
    }
}

/// The processes of one role during a phase.
#[derive(Clone, Debug, Serialize)]
pub struct RoleSummary {
    pub cores: f64,
    /// The time of each process's busiest thread: on a core, and runnable without one.
    pub thread_run_percent: Spread,
    pub thread_wait_percent: Spread,
}

/// Consecutive seconds of one kind. Each spread is over the hosts.
#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub kind: PhaseKind,
    pub seconds: Range<i64>,
    pub black_screen_ms: Distribution,
    pub slowest_join_ms: Spread,
    pub slowest_frame_ms: Spread,
    pub busy_percent: Spread,
    pub stolen_percent: Spread,
    /// The mean number of the replay's threads that wait for a core, for each 100 cores.
    pub wait_percent: Spread,
    pub sent_mb_s: Spread,
    pub loopback_mb_s: Spread,
    /// Totals over all hosts. `kernel_cores` is a part of `busy_cores`.
    pub busy_cores: f64,
    pub kernel_cores: f64,
    pub stolen_cores: f64,
    pub disk_wait_cores: f64,
    pub idle_cores: f64,
    pub segments_per_s: f64,
    pub retransmissions_per_s: f64,
    pub roles: BTreeMap<ProcessRole, RoleSummary>,
}

/// A host with one of the slowest joins, in the second of that join.
#[derive(Clone, Debug, Serialize)]
pub struct SlowHost {
    pub host: usize,
    pub second: i64,
    pub slowest_join_ms: f64,
    pub subscriber_count: usize,
    pub busy_percent: f64,
    pub stolen_percent: f64,
    pub wait_percent: f64,
    /// Over the whole trace: how late its clients ran at worst, and the violations that it has found before the merge.
    pub max_schedule_lag_ms: f64,
    pub violation_count: u64,
    /// Whether the trace has a fault of one of its relays.
    pub has_fault: bool,
}

/// One host's sums over a range of seconds.
#[derive(Default)]
struct HostTotals {
    load: HostLoad,
    /// By relay. Several replayer processes count as one, with the busiest thread of each second.
    processes: BTreeMap<Option<usize>, ProcessLoad>,
}

impl HostTotals {
    fn new(usage: &HostUsage, seconds: Range<i64>) -> Self {
        let mut totals = Self::default();
        for (_, second) in usage.seconds.range(seconds) {
            let (sum, load) = (&mut totals.load, &second.load);
            sum.duration += load.duration;
            sum.busy_time += load.busy_time;
            sum.kernel_time += load.kernel_time;
            sum.stolen_time += load.stolen_time;
            sum.disk_wait_time += load.disk_wait_time;
            sum.idle_time += load.idle_time;
            sum.sent_bytes += load.sent_bytes;
            sum.loopback_bytes += load.loopback_bytes;
            sum.sent_segment_count += load.sent_segment_count;
            sum.retransmitted_segment_count += load.retransmitted_segment_count;
            let replayers = second.processes.iter().filter(|process| process.relay.is_none());
            let busiest_replayer = replayers.max_by_key(|process| process.thread_run_time);
            for process in &second.processes {
                let sum = totals.processes.entry(process.relay).or_default();
                sum.run_time += process.run_time;
                sum.wait_time += process.wait_time;
                if process.relay.is_some()
                    || busiest_replayer.is_some_and(|other| std::ptr::eq(other, process))
                {
                    sum.thread_run_time += process.thread_run_time;
                    sum.thread_wait_time += process.thread_wait_time;
                }
            }
        }
        totals
    }

    /// Converts a time to cores, or bytes to MB/s.
    fn to_rate(&self, amount: u64) -> f64 {
        amount as f64 / self.load.duration.max(1) as f64
    }

    fn to_core_percent(&self, time: Micros) -> f64 {
        let HostLoad { busy_time, stolen_time, disk_wait_time, idle_time, .. } = self.load;
        100.0 * time as f64 / (busy_time + stolen_time + disk_wait_time + idle_time).max(1) as f64
    }

    fn compute_wait_percent(&self) -> f64 {
        self.to_core_percent(self.processes.values().map(|process| process.wait_time).sum())
    }
}

/// Returns the phases in ascending time and then the whole trace, or nothing if no host has measured itself.
pub(super) fn summarize_phases(oracle: &Oracle, partial: &PartialReport) -> Vec<Phase> {
    let sampled_seconds = partial.host_usages.values().flat_map(|usage| usage.seconds.keys().copied());
    let Some(first_second) = sampled_seconds.min() else { return Vec::new() };
    let end_second = oracle.get_end_time().div_ceil(SECOND) as i64;
    let kinds = classify_seconds(oracle, partial, first_second.min(0)..end_second);
    let ranges = kinds
        .chunk_by(|left, right| left.1 == right.1)
        .map(|run| (run[0].1, run[0].0..run[run.len() - 1].0 + 1));
    let roles = list_roles(&oracle.trace);
    let ranges = ranges.chain([(PhaseKind::All, 0..end_second)]);
    ranges.map(|(kind, seconds)| summarize_phase(partial, &roles, kind, seconds)).collect()
}

fn classify_seconds(oracle: &Oracle, partial: &PartialReport, seconds: Range<i64>) -> Vec<(i64, PhaseKind)> {
    let count_joins = |second: i64| merge_join_times(partial, second..second + 1).summarize().count as f64;
    let median_count = Spread::from_iter(seconds.clone().map(count_joins).filter(|count| *count > 0.0)).p50;
    let fault_seconds =
        Vec::from_iter(oracle.read_outages().faults.iter().map(|(at, _)| (at / SECOND) as i64));
    let classify_second = |second: i64| match count_joins(second) {
        _ if second < 0 => PhaseKind::Idle,
        _ if fault_seconds.iter().any(|start| (0..FAULT_SECOND_COUNT).contains(&(second - start))) => {
            PhaseKind::Fault
        }
        0.0 => PhaseKind::Quiet,
        count if count > SURGE_JOIN_RATIO * median_count => PhaseKind::Surge,
        _ => PhaseKind::Steady,
    };
    seconds.map(|second| (second, classify_second(second))).collect()
}

fn merge_join_times(partial: &PartialReport, seconds: Range<i64>) -> Histogram {
    let mut times = Histogram::default();
    let seconds = partial.seconds.range(seconds.start.max(0) as u64..seconds.end.max(0) as u64);
    seconds.for_each(|(_, totals)| times.merge(totals.join_times.clone()));
    times
}

pub(super) fn list_roles(trace: &Trace) -> Vec<ProcessRole> {
    let get_role = |transit_cost| if transit_cost > 0 { ProcessRole::Edge } else { ProcessRole::Core };
    let mut roles = Vec::from_iter(trace.relays.iter().map(|relay| get_role(relay.transit_cost)));
    // A hub may be an origin, so clients make a relay an edge only in a trace that has no transit costs.
    if !roles.contains(&ProcessRole::Edge) {
        for &relay in trace.publishers.iter().chain(&trace.subscribers).flat_map(|client| &client.relays) {
            roles[relay] = ProcessRole::Edge;
        }
    }
    for (relay, neighbour) in trace.links.iter().flat_map(|link| [(link.from, link.to), (link.to, link.from)])
    {
        if roles[neighbour] == ProcessRole::Edge {
            roles[relay] = roles[relay].min(ProcessRole::Hub);
        }
    }
    roles
}

fn summarize_phase(
    partial: &PartialReport,
    roles: &[ProcessRole],
    kind: PhaseKind,
    seconds: Range<i64>,
) -> Phase {
    let hosts = partial.host_usages.values().map(|usage| HostTotals::new(usage, seconds.clone()));
    let hosts = Vec::from_iter(hosts.filter(|host| host.load.duration > 0));
    let compute_spread = |get_value: fn(&HostTotals) -> f64| Spread::from_iter(hosts.iter().map(get_value));
    let sum_rates = |get_amount: fn(&HostLoad) -> u64| {
        hosts.iter().fold(0.0, |sum, host| sum + host.to_rate(get_amount(&host.load)))
    };
    let [slowest_join_ms, slowest_frame_ms] = [0, 1].map(|index| {
        let times = partial.host_usages.values().filter_map(|usage| {
            usage
                .slowest_times
                .range(seconds.clone())
                .map(|(_, times)| times[index])
                .max()
                .filter(|time| *time > 0)
        });
        Spread::from_iter(times.map(to_milliseconds))
    });
    let mut role_rates = BTreeMap::<ProcessRole, Vec<[f64; 3]>>::new();
    for host in &hosts {
        for (relay, load) in &host.processes {
            let rates =
                [load.run_time, load.thread_run_time, load.thread_wait_time].map(|time| host.to_rate(time));
            role_rates
                .entry(relay.map_or(ProcessRole::Replayer, |relay| roles[relay]))
                .or_default()
                .push(rates);
        }
    }
    let summarize_role = |processes: Vec<[f64; 3]>| RoleSummary {
        cores: processes.iter().map(|rates| rates[0]).sum(),
        thread_run_percent: processes.iter().map(|rates| 100.0 * rates[1]).collect(),
        thread_wait_percent: processes.iter().map(|rates| 100.0 * rates[2]).collect(),
    };
    Phase {
        kind,
        black_screen_ms: merge_join_times(partial, seconds.clone()).summarize(),
        slowest_join_ms,
        slowest_frame_ms,
        busy_percent: compute_spread(|host| host.to_core_percent(host.load.busy_time)),
        stolen_percent: compute_spread(|host| host.to_core_percent(host.load.stolen_time)),
        wait_percent: compute_spread(HostTotals::compute_wait_percent),
        sent_mb_s: compute_spread(|host| host.to_rate(host.load.sent_bytes)),
        loopback_mb_s: compute_spread(|host| host.to_rate(host.load.loopback_bytes)),
        busy_cores: sum_rates(|load| load.busy_time),
        kernel_cores: sum_rates(|load| load.kernel_time),
        stolen_cores: sum_rates(|load| load.stolen_time),
        disk_wait_cores: sum_rates(|load| load.disk_wait_time),
        idle_cores: sum_rates(|load| load.idle_time),
        segments_per_s: sum_rates(|load| load.sent_segment_count * SECOND),
        retransmissions_per_s: sum_rates(|load| load.retransmitted_segment_count * SECOND),
        roles: role_rates.into_iter().map(|(role, rates)| (role, summarize_role(rates))).collect(),
        seconds,
    }
}

/// Returns the hosts with the slowest joins, slowest first.
pub(super) fn list_slowest_hosts(oracle: &Oracle, partial: &PartialReport) -> Vec<SlowHost> {
    let faults = &oracle.read_outages().faults;
    let has_fault = |relay: usize| {
        faults.iter().any(|(_, fault)| match fault {
            Fault::Kill { relay: other }
            | Fault::Drain { relay: other }
            | Fault::Pause { relay: other }
            | Fault::Throttle { relay: other, .. } => *other == relay,
            Fault::PowerLoss { relays, .. } | Fault::Partition { relays, .. } => relays.contains(&relay),
            _ => false,
        })
    };
    let mut hosts = Vec::from_iter(partial.host_usages.iter().filter_map(|(&host, usage)| {
        let (&second, &[join_time, _]) = usage.slowest_times.iter().max_by_key(|(_, times)| times[0])?;
        let totals = HostTotals::new(usage, second..second + 1);
        let processes = usage.seconds.values().flat_map(|second| &second.processes);
        (join_time > 0).then(|| SlowHost {
            host,
            second,
            slowest_join_ms: to_milliseconds(join_time),
            subscriber_count: usage.subscriber_count,
            busy_percent: totals.to_core_percent(totals.load.busy_time),
            stolen_percent: totals.to_core_percent(totals.load.stolen_time),
            wait_percent: totals.compute_wait_percent(),
            max_schedule_lag_ms: to_milliseconds(usage.max_schedule_lag),
            violation_count: usage.violation_count,
            has_fault: processes.filter_map(|process| process.relay).any(has_fault),
        })
    }));
    hosts.sort_by(|left, right| right.slowest_join_ms.total_cmp(&left.slowest_join_ms));
    hosts.truncate(MAX_SLOWEST_HOSTS);
    hosts
}
