//! A loaded mesh with long links batches running records from the publisher on (L10).

use std::time::Duration;

use crate::common::*;
use crate::fixtures::{add_viewer, finish_tracks};
use crate::grid::*;
use crate::load_fixtures::*;

/// A hub with this many has more than 80 links.
const MANY_EDGES: usize = 82;
const TRACK_COUNT: usize = 16;
const BUSY: f32 = 0.5;
const PATTERN: TrackPattern = TrackPattern {
    frame_interval: Duration::from_millis(20),
    frame_bytes: 200,
    group_frames: 50,
    ..TrackPattern::VIDEO
};

/// The publisher, its origin, a remote core, two cores, two hubs with their edges, and a viewer on the first edge.
struct Mesh {
    publisher: NodeId,
    origin: NodeId,
    hubs: [NodeId; 2],
    edges: Vec<NodeId>,
    viewer: NodeId,
}

impl Mesh {
    fn start(
        simulation: &mut Simulation,
        edge_count: usize,
        long_delay: Duration,
        busy_ratio: f32,
    ) -> Result<Self> {
        let (world, link) = (&mut simulation.world, LinkConfig::default());
        world.report_host_busy_ratio(busy_ratio);
        let [remote_core, core, first_hub, second_hub] =
            ["remote-core", "core", "hub-0", "hub-1"].map(|id| world.add_relay(id));
        let hubs = [first_hub, second_hub];
        world.add_link(core, remote_core, LinkConfig::with_delay(long_delay));
        let edges = Vec::from_iter((0..edge_count).map(|index| add_edge(world, index, 1_000)));
        for (node, hub) in iproduct!(edges.iter().chain([&core]), hubs) {
            world.add_link(*node, hub, link);
        }
        let origin = edges[edge_count - 1];
        let [publisher, remote_publisher] = [("encoder", origin), ("remote-encoder", remote_core)]
            .map(|(name, relay)| world.add_publisher(name, &[relay]));
        simulation.publish_track(remote_publisher, "/remote/match/score", PATTERN);
        for index in 0..TRACK_COUNT {
            simulation.publish_track(publisher, &format!("/league/match/cam-{index}/720p"), PATTERN);
            simulation.run_for(millis(61))?;
        }
        add_viewer(simulation, edges[1], "/remote");
        let viewer = add_viewer(simulation, edges[0], "/league");
        simulation.run_for(seconds(4))?;
        Ok(Self { publisher, origin, hubs, edges, viewer })
    }

    /// Returns the writes of the publisher, those to the viewer and those of the viewer, in the next second.
    fn count_writes(&self, simulation: &mut Simulation) -> Result<[usize; 3]> {
        let (pairs, mut counts) = (
            [(self.publisher, self.origin), (self.edges[0], self.viewer), (self.viewer, self.edges[0])],
            [0; 3],
        );
        let read_bytes =
            |world: &World| pairs.map(|(sender, receiver)| world.get_written_bytes(sender, receiver));
        for _ in 0..1_000 {
            let old_bytes = read_bytes(&simulation.world);
            simulation.run_for(millis(1))?;
            let bytes = read_bytes(&simulation.world);
            (0..3).for_each(|index| counts[index] += usize::from(bytes[index] > old_bytes[index]));
        }
        Ok(counts)
    }
}

/// Returns the header bytes that `node` sends for each frame in the next second.
fn measure_header_bytes(simulation: &mut Simulation, node: NodeId) -> Result<f64> {
    let old_counters = simulation.world.get_metrics(node).counters;
    simulation.run_for(seconds(1))?;
    let counters = simulation.world.get_metrics(node).counters;
    let [bytes, frames] =
        ["header_bytes_sent", "frames_sent"].map(|name| counters[name] - old_counters[name]);
    Ok(bytes as f64 / frames as f64)
}

fn get_cache_bytes(world: &World, relay: NodeId) -> u64 {
    world.get_metrics(relay).gauges["cache_bytes"]
}

#[test]
fn loaded_mesh_with_a_long_link_batches_until_the_load_ends() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
    let start = simulation.world.now();
    let [publisher_writes, viewer_writes, ack_count] = mesh.count_writes(simulation)?;
    check_at_most("the publisher's writes", publisher_writes, 21)?;
    check_at_most("writes to the viewer", viewer_writes, 14)?;
    check_at_most("the viewer's heartbeats", ack_count, 2)?;
    check_at_most("header bytes for each frame", measure_header_bytes(simulation, mesh.origin)?, 3.2)?;
    check_at_most("lag", measure_lag(simulation, "/league", start..start + millis(700)), millis(230))?;

    simulation.world.report_host_busy_ratio(0.05);
    simulation.run_for(seconds(8))?;
    let counts = mesh.count_writes(simulation)?;
    ensure!(counts[..2].iter().all(|count| *count > 300), "{counts:?} writes without load");
    finish_tracks(simulation)
}

#[test]
fn mesh_does_not_batch_without_load_a_large_hub_or_a_long_link() {
    let cases = [(MANY_EDGES, millis(50), 0.1), (40, millis(50), BUSY), (MANY_EDGES, millis(20), BUSY)];
    run_cases(cases, |simulation, &(edge_count, long_delay, busy_ratio)| {
        let mesh = Mesh::start(simulation, edge_count, long_delay, busy_ratio)?;
        let [publisher_writes, ..] = mesh.count_writes(simulation)?;
        ensure!(publisher_writes > 60, "the publisher made {publisher_writes} writes");
        Ok(())
    });
}

#[test]
fn join_of_a_cold_track_waits_for_no_batch() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
    simulation.set_interest(mesh.viewer, &[]);
    let viewer = simulation.world.add_subscriber("late-viewer", &[mesh.edges[2]]);
    simulation.run_for(seconds(1))?;
    simulation.set_interest(viewer, &["/league/match/cam-3"]);
    simulation.run_for(millis(25))?;
    ensure!(count_frames(simulation, viewer) > 0, "the viewer has no frame");
    finish_tracks(simulation)
}

/// The oracle checks that the viewer gets every frame, although only the origin and the publisher keep them.
#[test]
fn short_caches_of_other_relays_lose_nothing_in_a_break() {
    run_cases(iproduct!([1, 4, 8], [None, Some(0), Some(1)]), |simulation, &(break_seconds, crashed_hub)| {
        let mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
        add_viewer(simulation, mesh.edges[0], "/league");
        simulation.run_for(seconds(8))?;
        let origin_bytes = get_cache_bytes(&simulation.world, mesh.origin);
        check_at_most(
            "the edge's cache",
            get_cache_bytes(&simulation.world, mesh.edges[0]),
            origin_bytes / 2,
        )?;

        let shortfall =
            simulation.world.get_relay(mesh.edges[0]).find_cache_shortfall(simulation.world.now());
        ensure!(shortfall.is_none(), "the edge blames `cache_bytes`: {shortfall:?}");

        simulation.begin_faults();
        simulation.world.cut_link(mesh.viewer, mesh.edges[0]);
        simulation.run_for(seconds(break_seconds))?;
        crashed_hub.inspect(|index: &usize| simulation.world.crash_node(mesh.hubs[*index]));
        simulation.world.heal_link(mesh.viewer, mesh.edges[0]);
        simulation.end_faults(seconds(6))?;
        ensure!(list_gaps(simulation, mesh.viewer).is_empty(), "the viewer has a gap");
        finish_tracks(simulation)
    });
}

#[test]
fn subscriber_with_a_short_max_lag_waits_for_no_batch_at_its_relay() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mut mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
    mesh.viewer =
        add_linked_subscriber(&mut simulation.world, mesh.edges[0], LinkConfig::default(), Some(millis(150)));
    simulation.set_interest(mesh.viewer, &["/league"]);
    simulation.run_for(seconds(5))?;
    let [_, viewer_writes, _] = mesh.count_writes(simulation)?;
    ensure!(viewer_writes > 14, "{viewer_writes} writes to the viewer");
    ensure!(list_gaps(simulation, mesh.viewer).is_empty(), "the viewer has a gap");
    finish_tracks(simulation)
}

#[test]
fn edge_with_many_hubs_reads_from_few_of_them() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let hubs = Vec::from_iter((0..12).map(|index| simulation.world.add_relay(&format!("hub-{index}"))));
    let edges = Vec::from_iter((0..41).map(|index| add_edge(&mut simulation.world, index, 1_000)));
    iproduct!(&edges, &hubs)
        .for_each(|(edge, hub)| simulation.world.add_link(*edge, *hub, LinkConfig::default()));
    for (index, origin) in edges[1..].iter().enumerate() {
        let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[*origin]);
        simulation.publish_track(publisher, &format!("/league/match-{index}/score"), PATTERN);
    }
    simulation.run_for(seconds(4))?;
    add_viewer(simulation, edges[0], "/league");
    simulation.run_for(seconds(2))?;
    let is_used = |hub: &&NodeId| simulation.world.get_metrics(**hub).gauges["outbound_routes"] > 0;
    // The best of four hubs is never one of the last three.
    check_at_most("hubs with routes", hubs.iter().filter(is_used).count(), hubs.len() - 3)?;
    finish_tracks(simulation)
}

#[test]
fn publisher_that_fills_several_writes_in_an_interval_still_merges_its_records() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
    for index in 0..400 {
        simulation.publish_track(mesh.publisher, &format!("/league/other/cam-{index}/720p"), PATTERN);
    }
    let video = TrackPattern { frame_bytes: 4_000, ..PATTERN };
    simulation.publish_track(mesh.publisher, "/league/other/cam-0/1080p", video);
    simulation.run_for(seconds(1))?;
    check_at_most("header bytes for each frame", measure_header_bytes(simulation, mesh.publisher)?, 3.2)?;
    finish_tracks(simulation)
}

#[test]
fn short_cache_keeps_the_records_of_ended_tracks() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, MANY_EDGES, millis(50), BUSY)?;
    simulation.end_all_tracks();
    simulation.run_for(millis(500))?;
    let old_bytes = get_cache_bytes(&simulation.world, mesh.edges[0]);
    simulation.run_for(seconds(4))?;
    let cache_bytes = get_cache_bytes(&simulation.world, mesh.edges[0]);
    ensure!(cache_bytes >= old_bytes, "the cache has shrunk from {old_bytes} to {cache_bytes} bytes");
    Ok(())
}
