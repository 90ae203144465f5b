//! Bytes that a relay received and already had (P6).

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Fault, Micros, PublisherFault, to_milliseconds};

use super::Counters;
use super::origin_changes::{DuplicateAllowance, OriginChange};
use crate::ViolationKind;
use crate::checker::Oracle;
use crate::tolerance::{ORDER_TOLERANCE, RECOVERY_TIMEOUT};
use crate::violation::Violations;

/// Duplicate bytes between two samples of a relay that did not change its upstream.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Duplicates {
    relay: usize,
    since: Micros,
    until: Micros,
    byte_count: u64,
}

/// The last sample of a relay's running process.
#[derive(Default)]
pub(super) struct CounterSample {
    at: Micros,
    pub counters: Counters,
    /// The time of the last sample that showed a change of path, which precedes the duplicates that it causes.
    changed_at: Option<Micros>,
}

impl CounterSample {
    /// Replaces the sample. Returns the new duplicates, unless a change of path explains them.
    pub fn update_counters(
        &mut self,
        relay: usize,
        at: Micros,
        counters: Counters,
        has_path_change: bool,
    ) -> Option<Duplicates> {
        let changed_at = has_path_change.then_some(at).or(self.changed_at);
        let previous = std::mem::replace(self, Self { at, counters, changed_at });
        let byte_count =
            counters.duplicate_bytes_received.saturating_sub(previous.counters.duplicate_bytes_received);
        (byte_count > 0 && changed_at.is_none_or(|changed_at| changed_at + RECOVERY_TIMEOUT <= previous.at))
            .then_some(Duplicates { relay, since: previous.at, until: at, byte_count })
    }
}

/// Returns since when the trace has limited a link or throttled a relay.
fn find_first_limit(oracle: &Oracle) -> Option<Micros> {
    if oracle.trace.links.iter().any(|link| link.mbit_s.is_some()) {
        return Some(0);
    }
    let outages = oracle.read_outages();
    outages.faults.iter().find(|(_, fault)| matches!(fault, Fault::Throttle { .. })).map(|(at, _)| *at)
}

/// Requires, for each of `duplicates`, a fault between the relay and a publisher, a publisher that resumed, or
/// `origin_changes` that explain all its bytes. Those count only after a limit, without which no publisher has a reason to move.
pub(crate) fn check_duplicates(
    oracle: &Oracle,
    duplicates: &[Duplicates],
    origin_changes: &[OriginChange],
    violations: &mut Violations,
) {
    let limited_at = find_first_limit(oracle).unwrap_or(Micros::MAX);
    let origins: Vec<usize> =
        oracle.trace.publishers.iter().flat_map(|client| &client.relays).copied().collect();
    let changes =
        origin_changes.iter().filter(|change| !duplicates.is_empty() && change.times.end >= limited_at);
    let mut allowances = Vec::from_iter(changes.map(|change| DuplicateAllowance::new(oracle, change)));
    for &Duplicates { relay, since, until, byte_count } in duplicates {
        let times = since.saturating_sub(RECOVERY_TIMEOUT + oracle.delay_allowance)..until + ORDER_TOLERANCE;
        let has_resume = oracle.read_outages().faults.iter().any(|(at, fault)| {
            times.contains(at) && matches!(fault, Fault::Publisher { kind: PublisherFault::Resume, .. })
        });
        if has_resume || oracle.find_path_fault(&[relay], &origins, times.clone()).is_some() {
            continue;
        }
        let unexplained_count = allowances
            .iter_mut()
            .fold(byte_count, |count, allowance| count - allowance.take_bytes(relay, &times, count));
        if unexplained_count > 0 {
            let (id, [since, until]) = (&oracle.trace.relays[relay].id, [since, until].map(to_milliseconds));
            let describe =
                || format!("{id} received {byte_count} duplicate bytes from {since} to {until} ms");
            violations.record(ViolationKind::DuplicateBytes, describe);
        }
    }
}
