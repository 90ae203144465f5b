//! When a live path between a subscriber and a publisher was not certain to exist.

use rustc_hash::FxHashMap;
use trackmesh_trace::{Fault, Micros, Trace};

use super::topology::Change;
use super::{FaultState, Interval, Topology, append_interval};

/// The times at which the connected components of a client's relays changed. The components are in
/// the order of the client's list, with `None` for a relay that the client cannot reach.
type Locations = Vec<(Micros, Box<[Option<usize>]>)>;

/// The other end of a subscriber's path.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    /// Any of the subscriber's own relays.
    OwnRelay,
    /// Any relay of this publisher.
    Publisher(usize),
    FirstRelayOfPublisher(usize),
}

pub(crate) struct Outages {
    /// In ascending time.
    pub faults: Vec<(Micros, Fault)>,
    /// The state after all faults.
    pub final_state: FaultState,
    min_uptime: Micros,
    subscriber_locations: Vec<Locations>,
    publisher_locations: Vec<Locations>,
}

impl Outages {
    /// A relay, a link or a path that works for less than `min_uptime` does not count as working.
    pub fn new(
        trace: &Trace,
        topology: &Topology,
        mut faults: Vec<(Micros, Fault)>,
        min_uptime: Micros,
    ) -> Self {
        faults.sort_by_key(|(at, _)| *at);
        let bounds = faults.iter().flat_map(|(at, fault)| [*at, get_fault_end(*at, fault)]);
        let mut times: Vec<Micros> = bounds.chain([0]).collect();
        times.sort_unstable();
        times.dedup();

        let mut locations = vec![Locations::new(); trace.subscribers.len() + trace.publishers.len()];
        let effective_faults = remove_brief_recoveries(&faults, min_uptime);
        let (mut state, mut pending_faults) = (FaultState::new(trace), &effective_faults[..]);
        for now in times {
            state.advance(&mut pending_faults, now);
            let labels = topology.label_components(&state);
            for (client, changes) in trace.subscribers.iter().chain(&trace.publishers).zip(&mut locations) {
                let components = (client.relays.iter())
                    .map(|relay| state.is_available_to(client, *relay).then_some(labels[*relay]));
                if changes.last().is_none_or(|(_, previous)| components.clone().ne(previous.iter().copied()))
                {
                    changes.push((now, components.collect()));
                }
            }
        }
        let publisher_locations = locations.split_off(trace.subscribers.len());
        Self { faults, final_state: state, min_uptime, subscriber_locations: locations, publisher_locations }
    }

    pub fn get_last_fault_time(&self) -> Option<Micros> {
        self.faults.iter().map(|(at, fault)| get_fault_end(*at, fault)).max()
    }

    /// Returns the intervals without a certain path from any relay of `subscriber` to `target`.
    pub fn list_outages(&self, subscriber: usize, target: Target) -> Vec<Interval> {
        let own_locations = &self.subscriber_locations[subscriber];
        let (other_locations, relay_count) = match target {
            Target::OwnRelay => (own_locations, usize::MAX),
            Target::Publisher(publisher) => (&self.publisher_locations[publisher], usize::MAX),
            Target::FirstRelayOfPublisher(publisher) => (&self.publisher_locations[publisher], 1),
        };
        let ends = [own_locations, other_locations];
        let mut times: Vec<Micros> =
            ends.into_iter().flatten().map(|(at, _)| *at).chain([Micros::MAX]).collect();
        times.sort_unstable();
        times.dedup();
        let mut outages = Vec::new();
        for &[start, end] in times.array_windows() {
            let [own, other] =
                ends.map(|changes| &changes[changes.partition_point(|(at, _)| *at <= start) - 1].1);
            if !other.iter().take(relay_count).any(|component| component.is_some() && own.contains(component))
            {
                append_interval(&mut outages, start..end, self.min_uptime);
            }
        }
        outages
    }
}

/// Returns the last time at which `fault`, declared `at`, may change the topology.
pub(crate) fn get_fault_end(at: Micros, fault: &Fault) -> Micros {
    match fault {
        Fault::PowerLoss { until, .. } | Fault::Partition { until, .. } => *until,
        _ => at,
    }
}

fn remove_brief_recoveries(faults: &[(Micros, Fault)], min_uptime: Micros) -> Vec<(Micros, Fault)> {
    let (mut next_failures, mut effective_faults) = (FxHashMap::default(), Vec::new());
    for (at, fault) in faults.iter().rev() {
        match Change::from_fault(fault) {
            Some(Change::Failure(element)) => _ = next_failures.insert(element, *at),
            Some(Change::Recovery(element))
                if next_failures.get(&element).is_some_and(|failed_at| failed_at - at < min_uptime) =>
            {
                continue;
            }
            _ => {}
        }
        effective_faults.push((*at, fault.clone()));
    }
    effective_faults.reverse();
    effective_faults
}
