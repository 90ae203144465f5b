//! How often relays moved interest between upstreams, over time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Action, Fault, MILLISECOND, Micros, SECOND, Trace};

use super::admin::{Counters, find_metric};

/// Bounds the rate of requests for `/metrics`, up to [`MAX_SAMPLE_INTERVAL`].
const SAMPLES_PER_SECOND: u64 = 250;
const MAX_SAMPLE_INTERVAL: Micros = 5 * SECOND;

/// The sums over all relays for one round of samples. The counts are increases since the previous round.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct InterestMoves {
    /// The start of the round, which lasts until the next.
    pub at_ms: u64,
    pub upstream_changes: u64,
    pub load_moves: u64,
    pub load_penalties: u64,
    pub load_returns: u64,
    /// The origins that relays currently take, wholly or in part, from a path other than the cheapest.
    pub detours: u64,
}

/// Rounds by their start.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct MoveSeries(BTreeMap<u64, InterestMoves>);

impl MoveSeries {
    pub fn merge(&mut self, other: Self) {
        other.0.into_values().for_each(|moves| self.add_moves(moves));
    }

    pub fn list_rounds(&self) -> Vec<InterestMoves> {
        self.0.values().copied().collect()
    }

    pub(super) fn add_moves(&mut self, moves: InterestMoves) {
        let total = self.0.entry(moves.at_ms).or_default();
        total.at_ms = moves.at_ms;
        total.upstream_changes += moves.upstream_changes;
        total.load_moves += moves.load_moves;
        total.load_penalties += moves.load_penalties;
        total.load_returns += moves.load_returns;
        total.detours += moves.detours;
    }
}

/// The totals of a relay's running process at its last sample.
#[derive(Default)]
pub(super) struct MoveSample(Option<InterestMoves>);

impl MoveSample {
    /// Replaces the sample by `metrics`, which were read in the round that began at `round_start`. Returns
    /// what they add to that round. A metric that the relay lacks counts as 0.
    pub fn update_totals(
        &mut self,
        round_start: Micros,
        counters: &Counters,
        metrics: &str,
    ) -> InterestMoves {
        let read_metric = |name| find_metric(metrics, name).unwrap_or(0);
        let totals = InterestMoves {
            at_ms: round_start / MILLISECOND,
            upstream_changes: counters.upstream_changes,
            load_moves: read_metric("trackmesh_load_moves_total"),
            load_penalties: read_metric("trackmesh_load_penalties_total"),
            load_returns: read_metric("trackmesh_load_returns_total"),
            detours: read_metric("trackmesh_detours"),
        };
        let is_same_round = self.0.is_some_and(|previous| previous.at_ms == totals.at_ms);
        let previous = self.0.replace(totals).unwrap_or_default();
        InterestMoves {
            at_ms: totals.at_ms,
            upstream_changes: totals.upstream_changes.saturating_sub(previous.upstream_changes),
            load_moves: totals.load_moves.saturating_sub(previous.load_moves),
            load_penalties: totals.load_penalties.saturating_sub(previous.load_penalties),
            load_returns: totals.load_returns.saturating_sub(previous.load_returns),
            detours: if is_same_round { 0 } else { totals.detours },
        }
    }
}

impl InterestMoves {
    pub(super) fn has_path_change(&self) -> bool {
        self.upstream_changes + self.load_moves + self.load_returns > 0
    }
}

/// Returns the length of a round, or `None` if `trace` limits no link and no relay, and so has no series.
pub(super) fn find_round_length(trace: &Trace) -> Option<Micros> {
    let has_limit = trace.links.iter().any(|link| link.mbit_s.is_some())
        || trace.events.iter().any(|event| matches!(event.action, Action::Fault(Fault::Throttle { .. })));
    has_limit
        .then(|| ((trace.relays.len() as u64).div_ceil(SAMPLES_PER_SECOND) * SECOND).min(MAX_SAMPLE_INTERVAL))
}
