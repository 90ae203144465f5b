//! Where on their paths the slowest joins waited. The relays have timed that, so it is no evidence for a check.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use trackmesh_trace::{MILLISECOND, Micros, Trace, to_milliseconds};

use super::phases::{ProcessRole, list_roles};

const MAX_RELAY_COUNT: usize = 8;

/// A join that may be among the slowest.
#[derive(Clone, Debug)]
pub struct SampledJoin {
    pub subscriber: usize,
    pub publication: usize,
    /// From the edit to the track's first frame.
    pub times: Range<Micros>,
    /// From there to the start of the newest group.
    pub newest_group_wait: Micros,
}

/// One stage of a [`SampledJoin`].
#[derive(Clone, Debug)]
pub struct HopWait {
    pub stage: &'static str,
    /// `None` if no one relay is the cause.
    pub relay: Option<usize>,
    pub load: Option<HopLoad>,
    pub duration: Micros,
}

/// The relay's thread at the time of a [`HopWait`].
#[derive(Clone, Copy, Debug)]
pub struct HopLoad {
    pub run_percent: u8,
    pub wait_percent: u8,
    pub is_busy: bool,
    pub is_starved: bool,
}

/// What one stage at the relays of one role adds to the mean join.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StageWaits {
    pub role: Option<ProcessRole>,
    pub stage: &'static str,
    pub mean_ms: f64,
    /// The parts of `mean_ms` at relays that ran for most of the time, and at others that waited for a core.
    pub busy_ms: f64,
    pub starved_ms: f64,
}

/// What one relay adds to the mean join.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RelayWaits {
    pub relay: String,
    pub mean_ms: f64,
    /// The load of its thread, weighted by those waits.
    pub run_percent: f64,
    pub wait_percent: f64,
}

#[derive(Default)]
struct WaitSums {
    duration: f64,
    busy_duration: f64,
    starved_duration: f64,
    /// The part of `duration` whose load is known, and its products with the two percentages.
    measured_duration: f64,
    percent_sums: [f64; 2],
}

pub(super) struct WaitTotals<'a> {
    trace: &'a Trace,
    roles: Vec<ProcessRole>,
    join_count: f64,
    stages: BTreeMap<(Option<ProcessRole>, &'static str), WaitSums>,
    relays: BTreeMap<usize, WaitSums>,
}

impl HopWait {
    /// Returns `None` for a wait below 1 ms.
    pub(super) fn describe(&self, trace: &Trace) -> Option<String> {
        let relay = self.relay.map(|relay| format!(" at {}", trace.relays[relay].id)).unwrap_or_default();
        let load = self.load.map(|load| format!(" (run {}%, wait {}%)", load.run_percent, load.wait_percent));
        let (stage, load) = (self.stage, load.unwrap_or_default());
        (self.duration >= MILLISECOND)
            .then(|| format!("{stage} {:.1} ms{relay}{load}", to_milliseconds(self.duration)))
    }
}

impl WaitSums {
    fn add_wait(&mut self, wait: &HopWait, weight: f64) {
        let duration = weight * to_milliseconds(wait.duration);
        self.duration += duration;
        if let Some(load) = wait.load {
            self.busy_duration += duration * f64::from(load.is_busy);
            self.starved_duration += duration * f64::from(load.is_starved);
            self.measured_duration += duration;
            self.percent_sums[0] += duration * f64::from(load.run_percent);
            self.percent_sums[1] += duration * f64::from(load.wait_percent);
        }
    }
}

impl<'a> WaitTotals<'a> {
    pub fn new(trace: &'a Trace) -> Self {
        Self {
            trace,
            roles: list_roles(trace),
            join_count: 0.0,
            stages: BTreeMap::new(),
            relays: BTreeMap::new(),
        }
    }

    /// Adds a sample that stands for `weight` joins.
    pub fn add_join(&mut self, waits: Vec<HopWait>, weight: f64) {
        self.join_count += weight;
        for wait in waits.iter().filter(|wait| wait.duration > 0) {
            let role = wait.relay.map(|relay| self.roles[relay]);
            self.stages.entry((role, wait.stage)).or_default().add_wait(wait, weight);
            if let Some(relay) = wait.relay {
                self.relays.entry(relay).or_default().add_wait(wait, weight);
            }
        }
    }

    pub fn list_stages(&self) -> Vec<StageWaits> {
        let mut stages = Vec::from_iter(self.stages.iter().map(|(&(role, stage), sums)| StageWaits {
            role,
            stage,
            mean_ms: sums.duration / self.join_count,
            busy_ms: sums.busy_duration / self.join_count,
            starved_ms: sums.starved_duration / self.join_count,
        }));
        stages.sort_by(|left, right| right.mean_ms.total_cmp(&left.mean_ms));
        stages
    }

    pub fn list_relays(&self) -> Vec<RelayWaits> {
        let mut relays = Vec::from_iter(self.relays.iter().map(|(&relay, sums)| {
            let [run_percent, wait_percent] =
                sums.percent_sums.map(|sum| sum / sums.measured_duration.max(f64::EPSILON));
            let (relay, mean_ms) = (self.trace.relays[relay].id.clone(), sums.duration / self.join_count);
            RelayWaits { relay, mean_ms, run_percent, wait_percent }
        }));
        relays.sort_by(|left, right| right.mean_ms.total_cmp(&left.mean_ms));
        relays.truncate(MAX_RELAY_COUNT);
        relays
    }
}
