//! The replay report. `docs/replay.md` describes each field.

mod join_waits;
mod partial;
mod phase_tables;
mod phases;
mod slow_joins;
mod summary;
mod usage;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::VariantArray;
use trackmesh_trace::{Fault, Micros, SECOND, to_milliseconds};

pub use self::join_waits::{HopLoad, HopWait, RelayWaits, SampledJoin, StageWaits};
pub use self::partial::{PartialReport, SecondSummary};
pub use self::phases::{Phase, PhaseKind, ProcessRole, RoleSummary, SlowHost, Spread};
use self::phases::{list_slowest_hosts, summarize_phases};
pub(crate) use self::slow_joins::{JoinSample, JoinStages};
pub use self::slow_joins::{JoinWaits, SlowJoin, SlowJoins};
pub use self::usage::{HostLoad, HostSecond, ProcessLoad, RelayCrash};
use crate::checker::Oracle;
use crate::mesh::check_duplicates;
use crate::tolerance::{ORDER_TOLERANCE, RECOVERY_TIMEOUT};
use crate::{Checker, Distribution, InterestMoves, MonitoredLink, Promise, RestartSummary, ViolationKind};

/// A second with fewer black-screen samples has no meaningful p99.
const MIN_SAMPLES_PER_SECOND: u64 = 100;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub violations: BTreeMap<Promise, u64>,
    pub violation_kinds: BTreeMap<ViolationKind, ViolationSummary>,
    pub relay_count: usize,
    /// Counts each epoch of a path.
    pub track_count: usize,
    pub subscriber_count: usize,
    pub duration_ms: f64,
    pub frames_published: u64,
    pub frames_delivered: u64,
    pub gap_count: u64,
    pub gap_reasons: BTreeMap<String, u64>,
    pub prefix_gap_count: u64,
    /// Counts each subscriber's interruptions, those that ended as `lost` included.
    pub interrupted_track_count: u64,
    pub lost_track_count: u64,
    /// Joins of live tracks that had no frame when the replay ended.
    pub waiting_join_count: u64,
    pub interruption_ms: Distribution,
    /// The longest wait for a frame, whether it arrived or not.
    pub longest_stall_ms: f64,
    pub invalid_edit_count: u64,
    pub black_screen_ms: BlackScreen,
    pub slow_joins: SlowJoins,
    pub marker_ms: Distribution,
    pub stop_ms: Distribution,
    pub delivery_ms: Distribution,
    pub schedule_lag_ms: Distribution,
    /// The largest `stall_ms` in `faults`.
    pub failover_stall_ms: f64,
    pub backup_ms: BackupTimes,
    pub duplicate_byte_ratio: f64,
    /// Record header bytes over frames that relays sent. A large frame has several records.
    pub header_bytes_per_frame: f64,
    pub control_bytes: u64,
    pub upstream_change_count: u64,
    pub interest_moves: Vec<InterestMoves>,
    pub relay_cpu_s: f64,
    pub relay_rss_max_bytes: u64,
    /// The relay that used the most CPU time.
    pub busiest_relay: RelayUsage,
    pub faults: Vec<FaultSummary>,
    pub restarts: Vec<RestartSummary>,
    pub monitored_links: Vec<MonitoredLink>,
    pub seconds: Vec<SecondSummary>,
    /// In ascending time, and then the whole trace.
    pub phases: Vec<Phase>,
    pub slowest_hosts: Vec<SlowHost>,
    pub relay_crashes: Vec<RelayCrash>,
}

impl Report {
    pub fn has_violations(&self) -> bool {
        !self.violation_kinds.is_empty()
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ViolationSummary {
    pub promises: &'static [Promise],
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct BlackScreen {
    #[serde(flatten)]
    pub all: Distribution,
    /// Joins that were uncovered before their frame came.
    pub censored: u64,
    /// Joins whose frame had not come when the track or the replay ended.
    pub incomplete: u64,
    /// 0 if no second has 100 samples.
    pub worst_second_p99: f64,
    /// Joins of a track that the subscriber's relay already had.
    pub cached: Distribution,
    pub cold: Distribution,
    /// Cold joins, less the round trip to the origin.
    pub cold_excess: Distribution,
    /// What the round trips of the cold joins alone would give.
    pub limit: Distribution,
}

/// The time from an encoder's fault to the first frame of another source, for each subscriber and track.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BackupTimes {
    pub crash: Distribution,
    pub freeze: Distribution,
}

/// The resources of one relay, over all its processes.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct RelayUsage {
    pub id: String,
    pub cpu_s: f64,
    pub rss_max_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultSummary {
    pub at_ms: f64,
    /// The fields of the fault's trace record.
    #[serde(flatten)]
    pub record: serde_json::Value,
    /// The longest delivery time of a frame published between this fault and the next, or recovery.
    pub stall_ms: f64,
}

impl Checker {
    /// Runs the checks that span hosts on the merged results of a whole replay.
    pub fn build_report(&self, partial: PartialReport) -> Report {
        self.build_timed_report(partial, |_| Vec::new())
    }

    /// Like [`Self::build_report`]. `divide_join` returns the stages of a join, from the relays' own timing.
    pub fn build_timed_report(
        &self,
        mut partial: PartialReport,
        divide_join: impl Fn(&SampledJoin) -> Vec<HopWait>,
    ) -> Report {
        let (oracle, trace) = (&*self.0, &*self.0.trace);
        partial.violations.remove_excused(|shortfall| oracle.is_excused(shortfall));
        partial.link_states.check_agreement(oracle, &mut partial.violations);
        partial.link_states.check_completeness(oracle, &mut partial.violations);
        check_subscriber_results(oracle, &mut partial);
        check_source_agreement(oracle, &mut partial);
        check_duplicates(oracle, &partial.duplicates, &partial.origin_changes, &mut partial.violations);

        let mut violations: BTreeMap<Promise, u64> =
            Promise::VARIANTS.iter().map(|promise| (*promise, 0)).collect();
        let mut violation_kinds = BTreeMap::new();
        for (kind, total) in std::mem::take(&mut partial.violations.totals) {
            let (promises, examples) =
                (kind.get_promises(), total.examples.into_iter().map(|(text, _)| text).collect());
            promises.iter().for_each(|promise| *violations.entry(*promise).or_default() += total.count);
            violation_kinds.insert(kind, ViolationSummary { promises, count: total.count, examples });
        }
        let seconds = partial.list_seconds();
        let faults = summarize_faults(oracle, &seconds);
        let (counters, usages) = (partial.counters, &partial.relay_usages);
        let black_screen_ms = summarize_black_screen(&partial, &seconds);
        let (interruption_ms, delivery_ms) =
            (partial.interruption_times.summarize(), partial.delivery_times.summarize());
        Report {
            violations,
            violation_kinds,
            relay_count: trace.relays.len(),
            track_count: trace.publications.len(),
            subscriber_count: trace.subscribers.len(),
            duration_ms: to_milliseconds(oracle.get_end_time()),
            frames_published: partial.frames_published,
            frames_delivered: partial.frames_delivered,
            gap_count: partial.gap_counts.values().sum(),
            prefix_gap_count: partial.prefix_gap_count,
            interrupted_track_count: interruption_ms.count,
            lost_track_count: partial.lost_track_count,
            waiting_join_count: partial.waiting_join_count,
            interruption_ms,
            longest_stall_ms: interruption_ms.max.max(black_screen_ms.all.max).max(delivery_ms.max),
            invalid_edit_count: partial.invalid_edit_count,
            black_screen_ms,
            slow_joins: partial.join_breakdown.summarize(trace, divide_join),
            marker_ms: partial.marker_times.summarize(),
            stop_ms: partial.stop_times.summarize(),
            delivery_ms,
            schedule_lag_ms: partial.schedule_lags.summarize(),
            failover_stall_ms: faults.iter().map(|fault| fault.stall_ms).fold(0.0, f64::max),
            backup_ms: BackupTimes {
                crash: partial.crash_backup_times.summarize(),
                freeze: partial.freeze_backup_times.summarize(),
            },
            duplicate_byte_ratio: counters.duplicate_bytes_received as f64
                / counters.payload_bytes_received.max(1) as f64,
            header_bytes_per_frame: counters.header_bytes_sent as f64 / counters.frames_sent.max(1) as f64,
            control_bytes: counters.control_bytes_sent,
            upstream_change_count: counters.upstream_changes,
            interest_moves: partial.moves.list_rounds(),
            relay_cpu_s: usages.iter().fold(0.0, |sum, usage| sum + usage.cpu_s),
            relay_rss_max_bytes: usages.iter().map(|usage| usage.rss_max_bytes).max().unwrap_or(0),
            busiest_relay: usages
                .iter()
                .max_by(|left, right| left.cpu_s.total_cmp(&right.cpu_s))
                .cloned()
                .unwrap_or_default(),
            restarts: partial.link_states.summarize_restarts(oracle),
            phases: summarize_phases(oracle, &partial),
            slowest_hosts: list_slowest_hosts(oracle, &partial),
            relay_crashes: partial.relay_crashes,
            gap_reasons: partial.gap_counts,
            monitored_links: partial.monitored_links,
            faults,
            seconds,
        }
    }
}

fn check_subscriber_results(oracle: &Oracle, partial: &mut PartialReport) {
    let mut result_counts = vec![0; oracle.trace.subscribers.len()];
    partial.checked_subscribers.iter().for_each(|subscriber| result_counts[*subscriber] += 1);
    let state = &oracle.read_outages().final_state;
    for (client, result_count) in oracle.trace.subscribers.iter().zip(result_counts) {
        if result_count != 1 && state.power_loss_times[client.relays[0]].is_none() {
            let describe = || format!("{} has {result_count} results, expected 1", client.id);
            partial.violations.record(ViolationKind::SubscriberNotChecked, describe);
        }
    }
}

fn check_source_agreement(oracle: &Oracle, partial: &mut PartialReport) {
    let (trace, preferences) = (&oracle.trace, &partial.source_preferences);
    for &(source, other_source) in preferences {
        if source < other_source && preferences.contains(&(other_source, source)) {
            let [id, other_id] =
                [source, other_source].map(|index| &trace.publishers[trace.publications[index].publisher].id);
            let describe = || format!("{id} and {other_id} were each preferred to the other");
            partial.violations.record(ViolationKind::SourceDisagreement, describe);
        }
    }
}

fn summarize_black_screen(partial: &PartialReport, seconds: &[SecondSummary]) -> BlackScreen {
    let mut join_times = partial.cached_join_times.clone();
    join_times.merge(partial.cold_join_times.clone());
    let busy_seconds = seconds.iter().filter(|second| second.black_screen_ms.count >= MIN_SAMPLES_PER_SECOND);
    BlackScreen {
        all: join_times.summarize(),
        censored: partial.censored_join_count,
        incomplete: partial.incomplete_join_count,
        worst_second_p99: busy_seconds.map(|second| second.black_screen_ms.p99).fold(0.0, f64::max),
        cached: partial.cached_join_times.summarize(),
        cold: partial.cold_join_times.summarize(),
        cold_excess: partial.cold_excess_times.summarize(),
        limit: partial.join_limit_times.summarize(),
    }
}

fn summarize_faults(oracle: &Oracle, seconds: &[SecondSummary]) -> Vec<FaultSummary> {
    let faults = &oracle.read_outages().faults;
    // Frames that were published just before a fault are still in flight.
    let get_first_second = |at: Micros| at.saturating_sub(ORDER_TOLERANCE) / SECOND;
    let summarize_fault = |(at, fault): &(Micros, Fault)| {
        let first_second = get_first_second(*at);
        let last_second = match fault {
            Fault::PowerLoss { until, .. } | Fault::Partition { until, .. } => {
                until.saturating_add(RECOVERY_TIMEOUT) / SECOND
            }
            _ => {
                let next_fault =
                    faults.get(faults.partition_point(|(at, _)| get_first_second(*at) <= first_second));
                next_fault
                    .map_or(u64::MAX, |(at, _)| get_first_second(*at) - 1)
                    .min((at + RECOVERY_TIMEOUT) / SECOND)
            }
        };
        let affected_seconds =
            seconds.iter().filter(|summary| (first_second..=last_second).contains(&summary.second));
        let stall_ms = affected_seconds.map(|summary| summary.delivery_max_ms).fold(0.0, f64::max);
        FaultSummary { at_ms: to_milliseconds(*at), record: oracle.trace.describe_fault(fault), stall_ms }
    };
    faults.iter().map(summarize_fault).collect()
}
