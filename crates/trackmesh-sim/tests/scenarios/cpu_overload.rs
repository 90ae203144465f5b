//! When hosts are short of CPU, the mesh delivers about as much as it would without any move for lag (T16).

use std::time::Duration;

use trackmesh_proto::{EndReason, Event};

use crate::common::*;
use crate::grid::*;

const HUB_COUNT: usize = 3;
const ORIGIN_COUNT: usize = 4;
const EDGE_COUNT: usize = 23;
const MATCH_COUNT: usize = 16;
const TRACKS_PER_MATCH: usize = 25;
const MATCHES_PER_SUBSCRIBER: usize = 4;
const PATTERN: TrackPattern =
    TrackPattern { frame_interval: millis(200), group_frames: 5, ..TrackPattern::VIDEO };

/// Origins and edges that each have a link to every hub, and one client. Each client has a fallback.
struct Mesh {
    hubs: Vec<NodeId>,
    publishers: Vec<NodeId>,
    subscribers: Vec<NodeId>,
}

impl Mesh {
    fn new(world: &mut World) -> Self {
        let [hubs, origins, edges] = [("hub", HUB_COUNT), ("origin", ORIGIN_COUNT), ("edge", EDGE_COUNT)]
            .map(|(name, count)| {
                Vec::from_iter((0..count).map(|index| world.add_relay(&format!("{name}-{index}"))))
            });
        iproduct!(&origins, &hubs)
            .for_each(|(origin, hub)| world.add_link(*origin, *hub, LinkConfig::default()));
        for (edge_index, hub_index) in iproduct!(0..EDGE_COUNT, 0..HUB_COUNT) {
            let cost = Some(if edge_index % HUB_COUNT == hub_index { 10 } else { 20 });
            world.add_link(edges[edge_index], hubs[hub_index], LinkConfig { cost, ..LinkConfig::default() });
        }
        let iter_lists = |relays: Vec<NodeId>| relays.into_iter().circular_tuple_windows().enumerate();
        let publishers = iter_lists(origins)
            .map(|(index, (first, fallback))| {
                world.add_publisher(&format!("encoder-{index}"), &[first, fallback])
            })
            .collect();
        let subscribers = iter_lists(edges)
            .map(|(index, (first, fallback))| {
                world.add_subscriber(&format!("viewer-{index}"), &[first, fallback])
            })
            .collect();
        Self { hubs, publishers, subscribers }
    }

    /// Publishes the tracks, and lets the subscribers join one after another.
    fn start_traffic(&self, simulation: &mut Simulation) -> Result<()> {
        let format_prefix = |index: usize| format!("/league/match-{}", index % MATCH_COUNT);
        simulation.run_for(seconds(3))?;
        for (match_index, index) in iproduct!(0..MATCH_COUNT, 0..TRACKS_PER_MATCH) {
            let path = format!("{}/cam-{index}", format_prefix(match_index));
            simulation.publish_track(self.publishers[match_index % ORIGIN_COUNT], &path, PATTERN);
        }
        simulation.run_for(seconds(1))?;
        for (index, subscriber) in self.subscribers.iter().enumerate() {
            let prefixes: [_; MATCHES_PER_SUBSCRIBER] =
                std::array::from_fn(|offset| format_prefix(index + offset));
            simulation.set_interest(*subscriber, &prefixes.each_ref().map(String::as_str));
            simulation.run_for(millis(100))?;
        }
        Ok(simulation.run_for(seconds(1))?)
    }
}

/// What all nodes did in one period.
#[derive(Debug)]
struct Totals {
    frame_count: usize,
    lost_track_count: usize,
    /// Moves and penalties for lag.
    move_count: u64,
    duplicate_bytes: u64,
    cpu_time: Duration,
}

fn measure_period(simulation: &mut Simulation, duration: Duration) -> Result<Totals> {
    let read_counters = |world: &World| {
        let sum_counter =
            |name| -> u64 { world.iter_nodes().map(|node| world.get_metrics(node).counters[name]).sum() };
        let cpu_time: Duration = world.iter_nodes().map(|node| world.get_cpu_time(node)).sum();
        (
            sum_counter("load_moves") + sum_counter("load_penalties"),
            sum_counter("duplicate_bytes_received"),
            cpu_time,
        )
    };
    simulation.observations.clear();
    let before = read_counters(&simulation.world);
    simulation.run_for(duration)?;
    let after = read_counters(&simulation.world);
    let events = simulation.observations.iter().filter_map(|(_, _, observation)| match observation {
        Observation::Subscriber(event) => Some(event),
        _ => None,
    });
    Ok(Totals {
        frame_count: events.clone().filter(|event| matches!(event, Event::Frame(_))).count(),
        lost_track_count: events
            .filter(|event| matches!(event, Event::TrackEnded { reason: EndReason::Lost, .. }))
            .count(),
        move_count: after.0 - before.0,
        duplicate_bytes: after.1 - before.1,
        cpu_time: after.2 - before.2,
    })
}

/// Runs `script` in `simulation`, and in a baseline in which no node moves for lag. Compares the periods that it
/// returns, and returns those of `simulation`.
fn compare_with_baseline<const N: usize>(
    simulation: &mut Simulation,
    script: impl Fn(&mut Simulation) -> Result<[Totals; N]>,
) -> Result<[Totals; N]> {
    let mut baseline_simulation = Simulation::new(simulation.world.get_seed());
    baseline_simulation.world.report_permanent_cpu_shortage();
    let baseline = script(&mut baseline_simulation).context("in the baseline")?;
    check_at_most("moves in the baseline", baseline.iter().map(|totals| totals.move_count).sum(), 0)?;

    let periods = script(simulation)?;
    println!("{periods:?}\n  baseline: {baseline:?}");
    let [frame_count, baseline_frame_count] = [&periods, &baseline]
        .map(|periods| periods.iter().map(|totals| totals.frame_count as f64).sum::<f64>());
    check_at_most("ratio of missing frames", 1.0 - frame_count / baseline_frame_count, 0.05)?;
    check_at_most("lost tracks", periods.iter().map(|totals| totals.lost_track_count).sum(), 0)?;
    Ok(periods)
}

/// Without the busy loops, the cores are about 40% busy.
#[test]
fn mesh_on_two_shared_cores_recovers_from_five_seconds_of_busy_loops() {
    run_cases([(false, 10.0), (true, 8.0)], |simulation, &(hosts_clients, cost_factor)| {
        let [before, _, _, after] = compare_with_baseline(simulation, |simulation| {
            let world = &mut simulation.world;
            let mesh = Mesh::new(world);
            let nodes =
                Vec::from_iter(world.iter_nodes().filter(|node| hosts_clients || world.is_relay(*node)));
            let host = world.add_host(HostConfig { core_count: 2, cost_factor }, &nodes);
            mesh.start_traffic(simulation)?;
            let before = measure_period(simulation, seconds(2))?;
            simulation.begin_faults();
            simulation.world.set_busy_loop_count(host, 128);
            let overload = measure_period(simulation, seconds(5))?;
            simulation.world.set_busy_loop_count(host, 0);
            let recovery = measure_period(simulation, seconds(10))?;
            simulation.oracle.conditions.stable_since = Some(simulation.world.now());
            Ok([before, overload, recovery, measure_period(simulation, seconds(2))?])
        })?;
        check_at_most("CPU time after the recovery", after.cpu_time, before.cpu_time.mul_f64(1.1))?;
        check_at_most("duplicate bytes after the recovery", after.duplicate_bytes, 0)
    });
}

/// Adds hosts with `add_hosts`, and compares 30 s in which they have `cost_factor` with the baseline. Messages that
/// the overload itself causes slow the baseline too, so it also requires `min_frame_count` frames.
fn check_saturated_hosts(
    simulation: &mut Simulation,
    (cost_factor, min_frame_count): (f64, usize),
    add_hosts: fn(&mut World, &Mesh) -> Vec<HostId>,
) -> Result<()> {
    let [Totals { frame_count, .. }] = compare_with_baseline(simulation, |simulation| {
        let mesh = Mesh::new(&mut simulation.world);
        let hosts = add_hosts(&mut simulation.world, &mesh);
        mesh.start_traffic(simulation)?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        hosts.into_iter().for_each(|host| simulation.world.set_cost_factor(host, cost_factor));
        Ok([measure_period(simulation, seconds(30))?])
    })?;
    ensure!(
        frame_count >= min_frame_count,
        "`frame_count` is {frame_count}, expected at least {min_frame_count}"
    );
    Ok(())
}

/// The edges and the clients have CPU to spare, so their own health does not restrain them.
#[test]
fn saturated_hubs_on_separate_hosts_deliver_what_they_would_without_moves() {
    run_cases([(120.0, 250_000), (150.0, 150_000)], |simulation, &case| {
        check_saturated_hosts(simulation, case, |world, mesh| {
            mesh.hubs
                .iter()
                .map(|hub| world.add_host(HostConfig { core_count: 1, cost_factor: 1.0 }, &[*hub]))
                .collect()
        })
    });
}

#[test]
fn relays_on_saturated_shared_cores_deliver_what_they_would_without_moves() {
    run_cases([(32.0, 120_000)], |simulation, &case| {
        check_saturated_hosts(simulation, case, |world, _| {
            let relays = Vec::from_iter(world.iter_relays());
            vec![world.add_host(HostConfig { core_count: 2, cost_factor: 1.0 }, &relays)]
        })
    });
}
