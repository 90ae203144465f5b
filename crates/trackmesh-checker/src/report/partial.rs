//! Results of a part of a replay, which merge in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Micros, SECOND, to_milliseconds};

use super::slow_joins::JoinBreakdown;
use super::usage::{HostUsage, RelayCrash};
use crate::histogram::Histogram;
use crate::mesh::{Counters, Duplicates, LinkStates, MoveSeries, OriginChange};
use crate::violation::Violations;
use crate::{Distribution, MonitoredLink, OpenWaits, RelayUsage, SampledJoin};

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct SecondTotals {
    /// Black-screen times of the edits of this second.
    pub join_times: Histogram,
    /// The number of samples of delivery time for frames of this second, and the largest.
    frame_count: u64,
    max_delay: Micros,
}

impl SecondTotals {
    pub fn add_frames(&mut self, frame_count: u64, max_delay: Micros) {
        self.frame_count += frame_count;
        self.max_delay = self.max_delay.max(max_delay);
    }

    /// Returns the longest black-screen time and delivery time.
    pub fn get_slowest_times(&self) -> [Micros; 2] {
        [self.join_times.get_max(), self.max_delay]
    }
}

/// The edits that were requested, and the frames that were published, in one second of the trace.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SecondSummary {
    pub second: u64,
    pub black_screen_ms: Distribution,
    /// Excludes frames that were published before their track started for the subscriber.
    pub live_frames_delivered: u64,
    pub delivery_max_ms: f64,
}

/// The results of one subscriber, one host or any other part of a replay.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct PartialReport {
    pub frames_published: u64,
    pub frames_delivered: u64,
    pub lost_track_count: u64,
    pub(crate) waiting_join_count: u64,
    pub(crate) invalid_edit_count: u64,
    pub(crate) censored_join_count: u64,
    pub(crate) incomplete_join_count: u64,
    pub(crate) prefix_gap_count: u64,
    pub(crate) violations: Violations,
    pub(crate) gap_counts: BTreeMap<String, u64>,
    pub(crate) cached_join_times: Histogram,
    pub(crate) cold_join_times: Histogram,
    pub(crate) cold_excess_times: Histogram,
    /// The round trip to the origin for each cold join, and 0 for each cached one.
    pub(crate) join_limit_times: Histogram,
    pub(crate) join_breakdown: JoinBreakdown,
    pub(crate) marker_times: Histogram,
    pub(crate) stop_times: Histogram,
    pub(crate) delivery_times: Histogram,
    pub(crate) interruption_times: Histogram,
    pub(crate) crash_backup_times: Histogram,
    pub(crate) freeze_backup_times: Histogram,
    pub(crate) schedule_lags: Histogram,
    pub(crate) seconds: BTreeMap<u64, SecondTotals>,
    pub(crate) checked_subscribers: Vec<usize>,
    pub(crate) counters: Counters,
    pub(crate) moves: MoveSeries,
    pub(crate) relay_usages: Vec<RelayUsage>,
    pub(crate) duplicates: Vec<Duplicates>,
    #[serde(default)]
    pub(crate) origin_changes: Vec<OriginChange>,
    /// Pairs of tied sources of which a subscriber preferred the first.
    pub(crate) source_preferences: BTreeSet<(usize, usize)>,
    pub(crate) link_states: LinkStates,
    pub(crate) monitored_links: Vec<MonitoredLink>,
    /// By host index.
    pub(crate) host_usages: BTreeMap<usize, HostUsage>,
    pub(crate) relay_crashes: Vec<RelayCrash>,
}

impl PartialReport {
    pub fn merge(&mut self, other: Self) {
        self.frames_published += other.frames_published;
        self.frames_delivered += other.frames_delivered;
        self.lost_track_count += other.lost_track_count;
        self.waiting_join_count += other.waiting_join_count;
        self.invalid_edit_count += other.invalid_edit_count;
        self.censored_join_count += other.censored_join_count;
        self.incomplete_join_count += other.incomplete_join_count;
        self.prefix_gap_count += other.prefix_gap_count;
        self.violations.merge(other.violations);
        for (reason, count) in other.gap_counts {
            *self.gap_counts.entry(reason).or_default() += count;
        }
        self.cached_join_times.merge(other.cached_join_times);
        self.cold_join_times.merge(other.cold_join_times);
        self.cold_excess_times.merge(other.cold_excess_times);
        self.join_limit_times.merge(other.join_limit_times);
        self.join_breakdown.merge(other.join_breakdown);
        self.marker_times.merge(other.marker_times);
        self.stop_times.merge(other.stop_times);
        self.delivery_times.merge(other.delivery_times);
        self.interruption_times.merge(other.interruption_times);
        self.crash_backup_times.merge(other.crash_backup_times);
        self.freeze_backup_times.merge(other.freeze_backup_times);
        self.schedule_lags.merge(other.schedule_lags);
        for (second, other_totals) in other.seconds {
            let totals = self.seconds.entry(second).or_default();
            totals.join_times.merge(other_totals.join_times);
            totals.add_frames(other_totals.frame_count, other_totals.max_delay);
        }
        self.checked_subscribers.extend(other.checked_subscribers);
        self.counters.merge(other.counters);
        self.moves.merge(other.moves);
        self.relay_usages.extend(other.relay_usages);
        self.duplicates.extend(other.duplicates);
        self.origin_changes.extend(other.origin_changes);
        self.source_preferences.extend(other.source_preferences);
        self.link_states.merge(other.link_states);
        self.monitored_links.extend(other.monitored_links);
        for (host, usage) in other.host_usages {
            self.host_usages.entry(host).or_default().merge(usage);
        }
        self.relay_crashes.extend(other.relay_crashes);
    }

    /// Records that `publisher` activated a standby session at some time within `times`.
    pub fn record_origin_change(&mut self, publisher: usize, times: Range<Micros>) {
        self.origin_changes.push(OriginChange { publisher, times });
    }

    /// Records how late the replayer issued one of its own events.
    pub fn record_schedule_lag(&mut self, lag: Micros) {
        self.schedule_lags.record(lag);
    }

    pub fn record_published_frames(&mut self, frame_count: u64) {
        self.frames_published += frame_count;
    }

    /// Returns the number of violations so far, without those that only the full report can find.
    pub fn count_violations(&self) -> u64 {
        self.violations.totals.values().map(|total| total.count).sum()
    }

    /// Iterates over the joins that [`crate::Checker::build_timed_report`] may divide.
    pub fn iter_sampled_joins(&self) -> impl Iterator<Item = SampledJoin> {
        self.join_breakdown.iter_samples()
    }

    /// Returns the seconds that have a join or a delivery, in ascending order.
    pub fn list_seconds(&self) -> Vec<SecondSummary> {
        let summarize = |(&second, totals): (&u64, &SecondTotals)| SecondSummary {
            second,
            black_screen_ms: totals.join_times.summarize(),
            live_frames_delivered: totals.frame_count,
            delivery_max_ms: to_milliseconds(totals.max_delay),
        };
        self.seconds.iter().map(summarize).collect()
    }

    /// Returns the black-screen times of the edits since `first_second` and of `waits`: together, and for
    /// each second since `first_second` that has a join.
    pub fn summarize_recent_joins(
        &self,
        first_second: u64,
        waits: &OpenWaits,
    ) -> (Distribution, Vec<(u64, Distribution)>) {
        let (mut all_times, mut times_by_second) = (Histogram::default(), BTreeMap::<u64, Histogram>::new());
        for (second, totals) in self.seconds.range(first_second..).chain(&waits.joins.seconds) {
            all_times.merge(totals.join_times.clone());
            times_by_second.entry(*second).or_default().merge(totals.join_times.clone());
        }
        let seconds =
            times_by_second.range(first_second..).map(|(second, times)| (*second, times.summarize()));
        (all_times.summarize(), seconds.filter(|(_, times)| times.count > 0).collect())
    }

    pub(crate) fn get_second(&mut self, time: Micros) -> &mut SecondTotals {
        self.seconds.entry(time / SECOND).or_default()
    }
}
