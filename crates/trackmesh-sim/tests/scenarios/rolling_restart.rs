//! Interest on every link during and after restarts, with unequal costs and peer rings (P3, P6).

use std::time::Duration;

use fastrand::Rng;

use crate::common::*;
use crate::grid::*;
use crate::interest_monitor::*;

const CAMERA_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Size {
    region_count: usize,
    /// Each region also has two hubs.
    edges_per_region: usize,
    match_count: usize,
    subscriber_count: usize,
}

const SMALL: Size = Size { region_count: 2, edges_per_region: 5, match_count: 2, subscriber_count: 10 };
const LARGE: Size = Size { region_count: 4, edges_per_region: 48, match_count: 40, subscriber_count: 60 };

#[derive(Clone, Copy, Debug)]
enum Shutdown {
    Drain,
    Crash,
}

const SHUTDOWNS: [Shutdown; 2] = [Shutdown::Drain, Shutdown::Crash];

struct Mesh {
    rng: Rng,
    /// The first relay of each match's publisher.
    origins: Vec<NodeId>,
    subscribers: Vec<NodeId>,
    monitor: InterestMonitor,
}

impl Mesh {
    /// Returns a mesh in which every subscriber has requested `/league` for longer than retention.
    fn new(simulation: &mut Simulation, size: Size, seed: u64) -> Result<Self> {
        let mut rng = Rng::with_seed(seed);
        let relay_lists = add_regions(&mut simulation.world, &mut rng, size);
        let (mut origins, mut subscribers) = (Vec::new(), Vec::new());
        simulation.run_for(seconds(2))?;
        for index in 0..size.match_count {
            let relays = relay_lists[rng.usize(..relay_lists.len())];
            let publisher = simulation.world.add_publisher(&format!("publisher-{index}"), &relays);
            let pattern =
                TrackPattern { frame_interval: millis(200), group_frames: 5, ..TrackPattern::VIDEO };
            for camera in 0..CAMERA_COUNT {
                simulation.publish_track(
                    publisher,
                    &format!("/league/match-{index}/cam-{camera}/720p"),
                    pattern,
                );
            }
            origins.push(relays[0]);
        }
        for index in 0..size.subscriber_count {
            let relays = relay_lists[rng.usize(..relay_lists.len())];
            subscribers.push(simulation.world.add_subscriber(&format!("subscriber-{index}"), &relays));
            simulation.set_interest(subscribers[index], &["/league"]);
        }
        simulation.run_for(seconds(11))?;
        simulation.begin_faults();
        Ok(Self { rng, origins, subscribers, monitor: InterestMonitor::default() })
    }

    /// Requests the first `segment_count` segments of a random camera's path.
    fn edit_interest(&mut self, simulation: &mut Simulation, subscriber: NodeId, segment_count: usize) {
        let (match_index, camera) = (self.rng.usize(..self.origins.len()), self.rng.usize(..CAMERA_COUNT));
        let segments = ["/league".into(), format!("/match-{match_index}"), format!("/cam-{camera}")];
        simulation.set_interest(subscriber, &[&segments[..segment_count].concat()]);
    }

    /// Stops `relay` and runs for `duration`, in which it restarts. Each subscriber has `edit_rate` edits a second.
    fn restart_relay(
        &mut self,
        simulation: &mut Simulation,
        relay: NodeId,
        (shutdown, duration): (Shutdown, Duration),
        edit_rate: f64,
    ) -> Result<()> {
        match shutdown {
            Shutdown::Drain => simulation.world.drain_relay(relay, duration / 2),
            Shutdown::Crash => simulation.world.crash_node(relay),
        }
        let deadline = simulation.world.now() + duration;
        while simulation.world.now() < deadline {
            for subscriber in self.subscribers.clone() {
                if self.rng.f64() < edit_rate * SAMPLE_INTERVAL.as_secs_f64() {
                    let segment_count = self.rng.usize(1..=3);
                    self.edit_interest(simulation, subscriber, segment_count);
                }
            }
            self.monitor.run_for(simulation, SAMPLE_INTERVAL)?;
            if !simulation.world.has_process(relay) {
                simulation.world.restart_node(relay);
            }
        }
        Ok(())
    }

    /// Narrows every subscriber to one camera. Returns the duration of the longest defect.
    fn finish_edits(mut self, simulation: &mut Simulation) -> Result<Duration> {
        for subscriber in self.subscribers.clone() {
            self.edit_interest(simulation, subscriber, 3);
        }
        self.monitor.check_convergence(simulation)
    }
}

/// The hubs form a full mesh. Each edge dials both hubs of its region, and the next edge of a ring.
/// Returns each edge with that next edge.
fn add_regions(world: &mut World, rng: &mut Rng, size: Size) -> Vec<[NodeId; 2]> {
    let mut add_link = |world: &mut World, [dialler, listener]: [NodeId; 2], costs, delays| {
        let link =
            LinkConfig { cost: Some(rng.u32(costs)), ..LinkConfig::with_delay(millis(rng.u64(delays))) };
        world.add_link(dialler, listener, link);
    };
    let hubs = (0..2 * size.region_count).map(|index| world.add_relay(&format!("hub-{index}"))).collect_vec();
    hubs.iter().copied().array_combinations().for_each(|ends| add_link(world, ends, 10..120, 1..60));
    let mut ring_links = Vec::new();
    for (region, hubs) in hubs.chunks(2).enumerate() {
        let add_edge = |index| world.add_relay(&format!("edge-{region}-{index}"));
        let edges = (0..size.edges_per_region).map(add_edge).collect_vec();
        for (edge, next_edge) in edges.into_iter().circular_tuple_windows() {
            [hubs[0], hubs[1], next_edge]
                .into_iter()
                .for_each(|peer| add_link(world, [edge, peer], 1..40, 1..6));
            ring_links.push([edge, next_edge]);
        }
    }
    ring_links
}

fn run_rolling_restarts(size: Size, restart_count: usize, seed_count: u64) {
    let cases = iproduct!(SHUTDOWNS, [400, 1_000].map(millis), 0..seed_count);
    let durations = run_cases(cases, |simulation, &(shutdown, interval, seed)| {
        let mut mesh = Mesh::new(simulation, size, seed)?;
        let mut relays = simulation.world.iter_relays().collect_vec();
        mesh.rng.shuffle(&mut relays);
        for relay in &relays[..restart_count] {
            mesh.restart_relay(simulation, *relay, (shutdown, interval), 1.0)?;
        }
        mesh.finish_edits(simulation)
    });
    print_maximum("duration of an unneeded or redundant request", durations);
}

#[test]
fn interest_converges_during_a_rolling_restart() {
    run_rolling_restarts(SMALL, 8, 10);
}

#[test]
#[ignore = "full size"]
fn interest_converges_during_a_rolling_restart_of_200_relays() {
    run_rolling_restarts(LARGE, 74, 3);
}

/// The restarted hub starts a rebalance, which the origin's restart interrupts.
#[test]
#[ignore = "full size"]
fn interest_converges_when_an_origin_restarts_just_after_a_hub() {
    let durations = run_cases(iproduct!(SHUTDOWNS, 0..1_000), |simulation, &(shutdown, seed)| {
        let size = Size { region_count: 3, edges_per_region: 6, match_count: 1, ..SMALL };
        let mut mesh = Mesh::new(simulation, size, seed)?;
        for relay in [NodeId(0), mesh.origins[0]] {
            mesh.restart_relay(simulation, relay, (shutdown, millis(400)), 0.0)?;
        }
        mesh.finish_edits(simulation)
    });
    print_maximum("duration of an unneeded or redundant request", durations);
}

/// `far` has a new link to the origin and a new seqno, but its interest is still on `near`. When the origin
/// crashes, `near` follows the stale path of `far`, so that each requests `/league` from the other. The tracks
/// continue from the publisher's fallback, and each relay then has one that the other lacks.
#[test]
fn interest_in_a_crashed_origin_does_not_sustain_itself() {
    let cases = iproduct!([5, 15, 30, 60].map(millis), [300, 1_500].map(millis), [0, 500, 1_500].map(millis));
    let durations = run_cases(cases, |simulation, &(new_link_delay, crash_delay, edit_delay)| {
        let world = &mut simulation.world;
        let [origin, fallback, near, far, hub, edge] =
            ["origin", "fallback", "near", "far", "hub", "edge"].map(|id| world.add_relay(id));
        let links = [(near, origin, 10), (far, near, 20), (hub, origin, 1), (edge, hub, 1), (edge, far, 40)];
        for (dialler, listener, cost) in links.into_iter().chain([(near, fallback, 30), (far, fallback, 30)])
        {
            world.add_link(dialler, listener, LinkConfig { cost: Some(cost), ..LinkConfig::default() });
        }
        let publisher = world.add_publisher("publisher", &[origin, fallback]);
        let subscribers = [(near, "/league/match-17/cam-0"), (far, "/league/match-17/cam-1")]
            .map(|(relay, path)| (world.add_subscriber(&format!("subscriber-{}", relay.0), &[relay]), path));
        for (subscriber, path) in subscribers {
            simulation.publish_track(publisher, path, TrackPattern::VIDEO);
            simulation.set_interest(subscriber, &["/league"]);
        }
        simulation.run_for(seconds(11))?;

        simulation.begin_faults();
        simulation.world.add_link(
            far,
            origin,
            LinkConfig { cost: Some(15), ..LinkConfig::with_delay(new_link_delay) },
        );
        simulation.run_for(millis(500))?;
        simulation.world.crash_node(hub);
        simulation.run_for(crash_delay)?;
        simulation.world.restart_node(origin);
        let mut monitor = InterestMonitor::default();
        monitor.run_for(simulation, edit_delay)?;
        subscribers.iter().for_each(|(subscriber, path)| simulation.set_interest(*subscriber, &[path]));
        monitor.check_convergence(simulation)
    });
    print_maximum("duration of an unneeded or redundant request", durations);
}
