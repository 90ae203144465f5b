//! When a live path between a subscriber and a publisher was not certain to exist.

use trackmesh_trace::{Fault, Micros, Trace};

use super::{FaultState, Interval, Topology, append_interval};
use crate::tolerance::RECOVERY_TIMEOUT;

/// The times at which a client's connected component changed. `None` means that the client has
/// no relay, or that the relays it may be using are in different components.
type Locations = Vec<(Micros, Option<usize>)>;

pub(crate) struct Outages {
    /// In ascending time.
    pub faults: Vec<(Micros, Fault)>,
    /// The state after all faults.
    pub final_state: FaultState,
    /// Ascending, disjoint intervals that contain every moment at which the topology may change.
    change_intervals: Vec<Interval>,
    subscriber_locations: Vec<Locations>,
    publisher_locations: Vec<Locations>,
}

impl Outages {
    pub fn new(trace: &Trace, topology: &Topology, mut faults: Vec<(Micros, Fault)>) -> Self {
        faults.sort_by_key(|(at, _)| *at);
        let (mut times, mut change_intervals) = (vec![0], Vec::new());
        for (at, fault) in &faults {
            let until = match fault {
                Fault::PowerLoss { until, .. } | Fault::Partition { until, .. } => until,
                _ => at,
            };
            times.extend([at, until]);
            append_interval(&mut change_intervals, *at..*until, 0);
        }
        times.sort_unstable();
        times.dedup();

        let mut locations = vec![Locations::new(); trace.subscribers.len() + trace.publishers.len()];
        let (mut state, mut pending_faults) = (FaultState::new(trace), &faults[..]);
        for now in times {
            state.advance(&mut pending_faults, now);
            let labels = topology.label_components(&state);
            for (client, changes) in trace.subscribers.iter().chain(&trace.publishers).zip(&mut locations) {
                let mut components = state.list_client_relays(client).map(|relay| labels[relay]);
                let location = components.next().filter(|first| components.all(|other| other == *first));
                if changes.last().is_none_or(|(_, previous)| *previous != location) {
                    changes.push((now, location));
                }
            }
        }
        let publisher_locations = locations.split_off(trace.subscribers.len());
        Self {
            faults,
            final_state: state,
            change_intervals,
            subscriber_locations: locations,
            publisher_locations,
        }
    }

    /// Returns whether the topology may have changed anywhere from `from` to `to`, inclusive.
    pub fn has_change_between(&self, from: Micros, to: Micros) -> bool {
        let index = self.change_intervals.partition_point(|interval| interval.end < from);
        self.change_intervals.get(index).is_some_and(|interval| interval.start <= to)
    }

    pub fn get_last_change_time(&self) -> Option<Micros> {
        self.change_intervals.last().map(|interval| interval.end)
    }

    /// Returns the intervals without a certain path from `subscriber` to `publisher`, or to any
    /// relay if `publisher` is `None`. A path that is too short-lived to recover on does not count.
    pub fn list_outages(&self, subscriber: usize, publisher: Option<usize>) -> Vec<Interval> {
        let own_locations = &self.subscriber_locations[subscriber];
        let ends = [
            own_locations,
            publisher.map_or(own_locations, |publisher| &self.publisher_locations[publisher]),
        ];
        let mut times: Vec<Micros> =
            ends.into_iter().flatten().map(|(at, _)| *at).chain([Micros::MAX]).collect();
        times.sort_unstable();
        times.dedup();
        let mut outages = Vec::new();
        for &[start, end] in times.array_windows() {
            let [own, other] =
                ends.map(|changes| changes[changes.partition_point(|(at, _)| *at <= start) - 1].1);
            if own.is_none() || own != other {
                append_interval(&mut outages, start..end, RECOVERY_TIMEOUT);
            }
        }
        outages
    }
}
