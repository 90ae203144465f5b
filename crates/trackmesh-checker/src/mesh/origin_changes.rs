//! The duplicate bytes that a publisher's move to another origin explains (P6).

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use trackmesh_trace::Publication;
use trackmesh_trace::path::list_covering_prefixes;

use crate::checker::Oracle;
use crate::oracle::{FaultState, Interval, count_bytes_due};
use crate::tolerance::{RECOVERY_TIMEOUT, RETENTION};

/// A publisher began to send to another of its relays, at some time within `times`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct OriginChange {
    pub publisher: usize,
    pub times: Interval,
}

/// A relay on the path of a moved track may get a second copy of what its publisher retained, or sent during the move.
pub(super) struct DuplicateAllowance {
    times: Interval,
    /// The bytes that remain, for each such relay.
    byte_counts: FxHashMap<usize, u64>,
}

impl DuplicateAllowance {
    pub fn new(oracle: &Oracle, OriginChange { publisher, times }: &OriginChange) -> Self {
        let period = times.start.saturating_sub(RETENTION)..times.end + RECOVERY_TIMEOUT;
        let publications = Vec::from_iter(oracle.trace.publications.iter().filter(|publication| {
            publication.publisher == *publisher
                && publication.start < period.end
                && publication.end > period.start
        }));
        let count_bytes = |publication: &&Publication| {
            count_bytes_due(publication, publication.count_frames_due(period.start), period.end) as u64
        };
        let byte_count: u64 = publications.iter().map(count_bytes).sum();
        let readers = list_reading_relays(oracle, &publications, &period);
        let relays = list_path_relays(oracle, &oracle.trace.publishers[*publisher].relays, &readers, &period);
        Self {
            times: times.clone(),
            byte_counts: relays.into_iter().map(|relay| (relay, byte_count)).collect(),
        }
    }

    /// Returns how many of the `byte_count` duplicates of `relay` it explains, if the change is within `times`.
    pub fn take_bytes(&mut self, relay: usize, times: &Interval, byte_count: u64) -> u64 {
        let is_near = self.times.start <= times.end && self.times.end >= times.start;
        let Some(remaining_count) = self.byte_counts.get_mut(&relay).filter(|_| is_near) else { return 0 };
        let taken_count = byte_count.min(*remaining_count);
        *remaining_count -= taken_count;
        taken_count
    }
}

/// Lists the relays, fallbacks included, of the subscribers that request one of `publications` in `period`.
fn list_reading_relays(oracle: &Oracle, publications: &[&Publication], period: &Interval) -> Vec<usize> {
    let prefixes = FxHashSet::from_iter(
        publications.iter().flat_map(|publication| list_covering_prefixes(&publication.track)),
    );
    (oracle.trace.subscribers.iter().enumerate())
        .filter(|(subscriber, _)| {
            !oracle.edits.list_prefixes_during(*subscriber, period).is_disjoint(&prefixes)
        })
        .flat_map(|(_, client)| client.relays.iter().copied())
        .collect()
}

/// Lists the relays on the cheapest paths from `origins` to `readers`, without faults and at both ends of `period`.
/// A throttled relay is on the first of those, and its detour on the others.
fn list_path_relays(
    oracle: &Oracle,
    origins: &[usize],
    readers: &[usize],
    period: &Interval,
) -> FxHashSet<usize> {
    let (outages, mut state) = (oracle.read_outages(), FaultState::new(&oracle.trace));
    let (mut faults, mut states) = (&outages.faults[..], vec![state.clone()]);
    for time in [period.start, period.end] {
        states.extend(state.advance(&mut faults, time).then(|| state.clone()));
    }
    // Relays also take detours around limited links.
    states.extend(state.cut_limited_links(&oracle.trace).then_some(state));
    let mut relays = FxHashSet::default();
    for (state, origin) in states.iter().flat_map(|state| origins.iter().map(move |origin| (state, *origin)))
    {
        let distances = oracle.topology.measure_distances(state, origin);
        let (mut visited, mut stack) = (FxHashSet::default(), readers.to_vec());
        while let Some(relay) = stack.pop() {
            if visited.insert(relay) {
                stack.extend(
                    oracle.topology.list_previous_hops(state, &distances, relay).map(|edge| edge.neighbour),
                );
            }
        }
        relays.extend(visited);
    }
    relays
}
