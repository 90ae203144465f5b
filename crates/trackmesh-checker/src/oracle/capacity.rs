//! When the path between a subscriber and a publisher may have lacked capacity.
//!
//! A fluid model in steps of one second: each requested track loads every link on any of its
//! cheapest paths once, and a link is overloaded while it has a backlog.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_trace::{Fault, Micros, Publication, SECOND, Trace};

use super::topology::Distance;
use super::{Catalog, EditIndex, FaultState, Interval, Topology, append_interval, count_bytes_due};
use crate::tolerance::{RECOVERY_TIMEOUT, RETENTION, USABLE_CAPACITY};

/// A link with limited capacity, and the relay that receives in the direction meant.
type Channel = (usize, usize);

/// Intervals of possible overload, by (subscriber, publisher).
#[derive(Default)]
pub(crate) struct Overloads(FxHashMap<(usize, usize), Vec<Interval>>);

impl Overloads {
    pub fn new(
        trace: &Trace,
        topology: &Topology,
        catalog: &Catalog,
        edits: &EditIndex,
        mut faults: &[(Micros, Fault)],
    ) -> Self {
        let mut overloads = Self::default();
        if trace.links.iter().all(|link| link.mbit_s.is_none()) {
            return overloads;
        }
        let mut router = Router::new(trace, topology, FaultState::new(trace));
        let mut queues = ChannelQueues::default();
        for start in (0..=trace.end).step_by(SECOND as usize) {
            let step = start..start + SECOND;
            if router.state.advance(&mut faults, start + SECOND / 2) {
                router = Router::new(trace, topology, router.state);
            }
            let (mut flows, mut client_pairs) = (FxHashSet::default(), FxHashSet::default());
            for subscriber in 0..trace.subscribers.len() {
                for prefix in edits.list_prefixes_during(subscriber, &step) {
                    for &index in catalog.get_publications(catalog.find_covered_tracks(prefix)) {
                        let Publication { publisher, start, end, .. } = trace.publications[index];
                        if start < step.end && end >= step.start {
                            client_pairs.insert((subscriber, publisher));
                            flows.extend(
                                router
                                    .list_channels(subscriber, publisher)
                                    .iter()
                                    .map(|channel| (*channel, index)),
                            );
                        }
                    }
                }
            }
            let overloaded_channels = queues.simulate_step(trace, &step, flows);
            for (subscriber, publisher) in client_pairs {
                if !router.list_channels(subscriber, publisher).is_disjoint(&overloaded_channels) {
                    let end = if step.end > trace.end { Micros::MAX } else { step.end };
                    append_interval(
                        overloads.0.entry((subscriber, publisher)).or_default(),
                        start..end,
                        RECOVERY_TIMEOUT,
                    );
                }
            }
        }
        overloads
    }

    pub fn get_intervals(&self, subscriber: usize, publisher: usize) -> &[Interval] {
        self.0.get(&(subscriber, publisher)).map_or(&[], Vec::as_slice)
    }
}

#[derive(Default)]
struct ChannelQueues {
    /// The (channel, publication) pairs of the previous step.
    previous_flows: FxHashSet<(Channel, usize)>,
    /// Each channel's unsent bytes, and the last time at which it was offered more than it carries.
    backlogs: FxHashMap<Channel, (f64, Micros)>,
}

impl ChannelQueues {
    /// Offers `flows` during `step`. Returns the channels with a backlog at its start or its end.
    fn simulate_step(
        &mut self,
        trace: &Trace,
        step: &Interval,
        flows: FxHashSet<(Channel, usize)>,
    ) -> FxHashSet<Channel> {
        let mut offered_bytes: FxHashMap<Channel, f64> =
            self.backlogs.keys().map(|channel| (*channel, 0.0)).collect();
        for flow @ (channel, index) in &flows {
            let publication = &trace.publications[*index];
            // A new flow starts with the whole open group.
            let first_frame = match self.previous_flows.contains(flow) {
                true => publication.count_frames_due(step.start),
                false => publication.get_first_frame(publication.get_newest_group(step.start)),
            };
            *offered_bytes.entry(*channel).or_default() +=
                count_bytes_due(publication, first_frame, step.end);
        }
        self.previous_flows = flows;
        let mut overloaded_channels: FxHashSet<Channel> = self.backlogs.keys().copied().collect();
        for (channel @ (link, _), byte_count) in offered_bytes {
            let excess_bytes =
                byte_count - trace.links[link].mbit_s.unwrap_or(f64::MAX) * USABLE_CAPACITY * 1e6 / 8.0;
            let (backlog_bytes, exceeded_at) = self.backlogs.remove(&channel).unwrap_or_default();
            let exceeded_at = if excess_bytes > 0.0 { step.end } else { exceeded_at };
            // A backlog that is older than retention has been skipped (D11).
            if backlog_bytes + excess_bytes > 0.0 && step.end < exceeded_at + RETENTION {
                self.backlogs.insert(channel, (backlog_bytes + excess_bytes, exceeded_at));
                overloaded_channels.insert(channel);
            }
        }
        overloaded_channels
    }
}

/// Cheapest paths in one fault state, computed on demand.
struct Router<'a> {
    trace: &'a Trace,
    topology: &'a Topology,
    state: FaultState,
    components: Vec<usize>,
    distances: FxHashMap<usize, Vec<Option<Distance>>>,
    channels: FxHashMap<(usize, usize), FxHashSet<Channel>>,
}

impl<'a> Router<'a> {
    fn new(trace: &'a Trace, topology: &'a Topology, state: FaultState) -> Self {
        let components = topology.label_components(&state);
        Self {
            trace,
            topology,
            state,
            components,
            distances: FxHashMap::default(),
            channels: FxHashMap::default(),
        }
    }

    /// Returns the channels on any cheapest path from `publisher` to `subscriber`.
    fn list_channels(&mut self, subscriber: usize, publisher: usize) -> &FxHashSet<Channel> {
        let Self { trace, topology, state, .. } = self;
        self.channels.entry((subscriber, publisher)).or_insert_with(|| {
            let mut channels = FxHashSet::default();
            let clients = [&trace.publishers[publisher], &trace.subscribers[subscriber]];
            let [first_origin, first_edge] = clients.map(|client| client.relays[0]);
            let is_separated = self.components[first_origin] != self.components[first_edge];
            // A fallback carries no traffic while the first relay has a path and has never stopped.
            let [origins, edge_relays] = clients.map(|client| {
                let count =
                    if is_separated || state.was_stopped[client.relays[0]] { client.relays.len() } else { 1 };
                Vec::from_iter(
                    client.relays[..count]
                        .iter()
                        .copied()
                        .filter(|relay| state.is_available_to(client, *relay)),
                )
            });
            for origin in origins {
                let distances =
                    self.distances.entry(origin).or_insert_with(|| topology.measure_distances(state, origin));
                let (mut stack, mut visited_relays) = (edge_relays.clone(), FxHashSet::default());
                while let Some(relay) = stack.pop() {
                    if !visited_relays.insert(relay) {
                        continue;
                    }
                    for edge in topology.list_previous_hops(state, distances, relay) {
                        channels.extend(trace.links[edge.link].mbit_s.map(|_| (edge.link, relay)));
                        stack.push(edge.neighbour);
                    }
                }
            }
            channels
        })
    }
}
