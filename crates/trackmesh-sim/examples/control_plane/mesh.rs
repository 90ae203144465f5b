//! A trace's relays, tracks and interest sets, in a simulated world.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_proto::{Path, PrefixSet, RelayConfig, TrackHandle};
use trackmesh_sim::{LinkConfig, NodeConfig, NodeId, World, parse_path, parse_prefixes};
use trackmesh_trace::{Action, Client, Trace};

/// The round trip of a link inside a region.
const MIN_RTT: Duration = Duration::from_millis(1);
const PROBE_BYTES: usize = 200;

/// Relays have the same index in the world as in the trace.
pub struct Mesh<'a> {
    pub world: World,
    pub has_cut_links: bool,
    /// Each byte of the latest probe frames. A join also gets earlier ones.
    pub probe_number: u8,
    trace: &'a Trace,
    publishers: Vec<NodeId>,
    subscribers: Vec<NodeId>,
    /// The interest sets that each subscriber has yet to apply, last first.
    edits: Vec<Vec<&'a [Arc<str>]>>,
    tracks: BTreeMap<Path, (NodeId, TrackHandle)>,
}

impl<'a> Mesh<'a> {
    pub fn new(trace: &'a Trace, seed: u64, tombstone_duration: Option<Duration>) -> Self {
        let mut world = World::new(seed);
        world.set_call_meter(crate::phase::measure_call);
        // A real relay gives a late call a larger budget only while its calls take under 1 ms.
        world.set_max_timer_delay(Duration::ZERO);
        world.enable_profiling();
        for relay in &trace.relays {
            let mut config = RelayConfig::new(relay.id.parse().expect("generated relay ids are valid"));
            config.timers.tombstone_duration = tombstone_duration.unwrap_or(config.timers.tombstone_duration);
            world.add_node(NodeConfig::Relay(RelayConfig { transit_cost: relay.transit_cost, ..config }));
        }
        for link in &trace.links {
            let config = LinkConfig::with_delay(Duration::from_micros(link.rtt).max(MIN_RTT) / 2);
            world.add_link(
                NodeId(link.from),
                NodeId(link.to),
                LinkConfig { cost: Some(link.cost), ..config },
            );
        }
        let mut add_clients = |clients: &[Client], add_client: fn(&mut World, &str, &[NodeId]) -> NodeId| {
            let list_relays = |client: &Client| Vec::from_iter(client.relays.iter().copied().map(NodeId));
            clients.iter().map(|client| add_client(&mut world, &client.id, &list_relays(client))).collect()
        };
        let publishers = add_clients(&trace.publishers, World::add_publisher);
        let subscribers = add_clients(&trace.subscribers, World::add_subscriber);
        let mut edits = vec![Vec::new(); trace.subscribers.len()];
        for event in trace.events.iter().rev() {
            if let Action::Interest { subscriber, prefixes } = &event.action {
                edits[*subscriber].push(&prefixes[..]);
            }
        }
        Self {
            world,
            has_cut_links: false,
            probe_number: 0,
            trace,
            publishers,
            subscribers,
            edits,
            tracks: BTreeMap::new(),
        }
    }

    /// Creates every track and sets each subscriber's first interest set, all in one instant.
    pub fn start_clients(&mut self) {
        for publication in &self.trace.publications {
            let publisher = self.publishers[publication.publisher];
            self.tracks.entry(parse_path(&publication.track)).or_insert_with_key(|path| {
                let result =
                    self.world.update_publisher(publisher, |core, now| core.create_track(now, path.clone()));
                (publisher, result.expect("generated paths are valid"))
            });
        }
        self.apply_next_edits();
    }

    /// Sets the next interest set of each subscriber that has one.
    pub fn apply_next_edits(&mut self) {
        for (node, edits) in self.subscribers.iter().zip(&mut self.edits) {
            if let Some(prefixes) = edits.pop().filter(|_| self.world.has_process(*node)) {
                let prefixes = parse_prefixes(prefixes);
                self.world.update_subscriber(*node, |core, now| core.set_interest(now, prefixes));
            }
        }
    }

    /// Writes one frame to every track of a live publisher. Returns the expected number of deliveries.
    pub fn write_probe_frames(&mut self) -> usize {
        self.probe_number += 1;
        self.tracks.retain(|_, (publisher, _)| self.world.has_process(*publisher));
        for &(publisher, track) in self.tracks.values() {
            self.world
                .update_publisher(publisher, |core, now| {
                    core.write_frame(now, track, true, &[self.probe_number; PROBE_BYTES])
                })
                .expect("no track ends");
        }
        let subscribers = self.subscribers.iter().filter(|node| self.world.has_process(**node));
        let count_tracks = |prefix: &Path| {
            self.tracks.range::<Path, _>(prefix..).take_while(|(path, _)| prefix.contains(path)).count()
        };
        subscribers.flat_map(|node| self.get_interest(*node).iter()).map(count_tracks).sum()
    }

    pub fn find_largest_hub(&self) -> NodeId {
        let mut link_counts = vec![0; self.trace.relays.len()];
        self.trace
            .links
            .iter()
            .flat_map(|link| [link.from, link.to])
            .for_each(|relay| link_counts[relay] += 1);
        self.world.iter_relays().max_by_key(|relay| link_counts[relay.0]).expect("the mesh has a relay")
    }

    /// The generator gives the most popular match to the first publisher.
    pub fn find_most_popular_origin(&self) -> NodeId {
        NodeId(self.trace.publishers[0].relays[0])
    }

    /// Lists the hubs and cores that have a link to `relay`.
    pub fn list_backbone_neighbours(&self, relay: NodeId) -> Vec<NodeId> {
        let ends = self.trace.links.iter().flat_map(|link| [(link.from, link.to), (link.to, link.from)]);
        ends.filter(|&(end, other)| end == relay.0 && self.trace.relays[other].transit_cost == 0)
            .map(|(_, other)| NodeId(other))
            .collect()
    }

    /// Lists the relays in the region of `relay`, and their clients.
    pub fn list_region_nodes(&self, relay: NodeId) -> Vec<NodeId> {
        let region = &*self.trace.relays[relay.0].region;
        let clients = self.trace.publishers.iter().chain(&self.trace.subscribers);
        let client_nodes = (clients.zip(self.publishers.iter().chain(&self.subscribers)))
            .filter(|(client, _)| self.trace.relays[client.relays[0]].region == region)
            .map(|(_, node)| *node);
        self.trace.list_region_relays(region).into_iter().map(NodeId).chain(client_nodes).collect()
    }

    fn get_interest(&self, subscriber: NodeId) -> &PrefixSet {
        self.world.get_subscriber(subscriber).get_requested_interest()
    }
}
