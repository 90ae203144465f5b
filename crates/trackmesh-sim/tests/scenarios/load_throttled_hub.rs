//! Every relay leaves a hub whose process runs for only a small part of the time (R9).

use std::time::Duration;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const EDGE_COUNT: usize = 8;
const TRACK_COUNT: usize = 60;
/// No single pause of this length counts as a shortage of CPU.
const THROTTLE_PERIOD: Duration = millis(200);

/// Runs the simulation for `duration`, and `hub` for only `run_time` of each [`THROTTLE_PERIOD`].
fn throttle_hub(
    simulation: &mut Simulation,
    hub: NodeId,
    run_time: Duration,
    duration: Duration,
) -> Result<()> {
    for _ in 0..duration.as_millis() / THROTTLE_PERIOD.as_millis() {
        simulation.world.pause_node(hub);
        simulation.run_for(THROTTLE_PERIOD - run_time)?;
        simulation.world.resume_node(hub);
        simulation.run_for(run_time)?;
    }
    Ok(())
}

/// With a `peer_cost` of 5, the backup hub's own path to each origin crosses the throttled hub.
#[test]
fn relays_leave_a_throttled_hub_with_one_move_for_each_origin() {
    let cases = iproduct!([5, 15], [3.0, 4.0, 6.0], [0, 130]);
    let results = run_cases(cases, |simulation, &(peer_cost, cost_factor, phase_ms)| {
        let (world, link) = (&mut simulation.world, build_link(1, BUFFER_SIZES[1]));
        let hubs = ["hub-0", "hub-1"].map(|id| world.add_relay(id));
        world.add_host(HostConfig { core_count: 1, cost_factor }, &hubs[..1]);
        world.add_link(hubs[1], hubs[0], LinkConfig { cost: Some(peer_cost), ..link });
        let edges = Vec::from_iter((0..EDGE_COUNT).map(|index| add_edge(world, index, 1_000)));
        for edge in &edges {
            world.add_link(*edge, hubs[0], LinkConfig { cost: Some(10), ..link });
            world.add_link(*edge, hubs[1], LinkConfig { cost: Some(20), ..link });
        }
        let publishers =
            [0, 1].map(|index| world.add_publisher(&format!("encoder-{index}"), &edges[2 * index..][..2]));
        for (index, edge) in edges.iter().enumerate() {
            crate::fixtures::add_viewer(
                simulation,
                *edge,
                ["/league", "/league/match-0", "/league/match-1/cam-0"][index % 3],
            );
        }
        simulation.run_for(seconds(5))?;
        for ((match_index, publisher), index) in
            iproduct!(publishers.into_iter().enumerate(), 0..TRACK_COUNT / 2)
        {
            let path = format!("/league/match-{match_index}/cam-{index}");
            simulation.publish_track(publisher, &path, Encoding::Constant.build_pattern(40));
        }
        simulation.run_for(millis(3_000 + phase_ms))?;
        simulation.begin_faults();
        let start = simulation.world.now();
        throttle_hub(simulation, hubs[0], millis(1), seconds(12))?;
        let move_count = count_load_changes(&simulation.world);
        check_at_most("moves and penalties", move_count, (publishers.len() * EDGE_COUNT) as u64)?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
    print_maximum("recovery time", results);
}

/// Other processes use the edge's core for a quarter of the time, so it waits for longer than it runs.
#[test]
fn edge_on_a_busy_host_with_idle_time_leaves_a_throttled_hub() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let world = &mut simulation.world;
    let ([origin, edge], hubs) =
        ([0, 1].map(|index| add_edge(world, index, 1_000)), ["hub-0", "hub-1"].map(|id| world.add_relay(id)));
    let host = world.add_host(HostConfig { core_count: 1, cost_factor: 10.0 }, &[edge]);
    world.add_host(HostConfig { core_count: 1, cost_factor: 20.0 }, &hubs[..1]);
    for (relay, (hub, cost)) in iproduct!([origin, edge], hubs.into_iter().zip([10, 20])) {
        world.add_link(relay, hub, LinkConfig { cost: Some(cost), ..build_link(1, BUFFER_SIZES[0]) });
    }
    let publishers = [("remote", origin), ("local", edge)]
        .map(|(name, relay)| (name, world.add_publisher(name, &[relay])));
    crate::fixtures::add_viewer(simulation, edge, "/league");
    simulation.run_for(seconds(5))?;
    for ((name, publisher), index) in iproduct!(publishers, 0..10) {
        simulation.publish_track(
            publisher,
            &format!("/league/{name}/cam-{index}"),
            Encoding::Constant.build_pattern(400),
        );
        simulation.run_for(millis(3))?;
    }
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();
    let start = simulation.world.now();
    for _ in 0..60 {
        simulation.world.pause_node(hubs[0]);
        simulation.world.set_busy_loop_count(host, 8);
        simulation.run_for(THROTTLE_PERIOD / 5)?;
        simulation.world.set_busy_loop_count(host, 0);
        simulation.run_for(THROTTLE_PERIOD * 4 / 5 - millis(1))?;
        simulation.world.resume_node(hubs[0]);
        simulation.run_for(millis(1))?;
    }
    check_recovery(simulation, start, SETTLING_TIME).map(drop)
}

/// The hub that has restarted is the cheaper one. It also supplies edges that have no other.
#[test]
fn interest_returns_to_a_restarted_hub_only_once_that_is_not_saturated() {
    run_cases([false, true], |simulation, &is_saturated| {
        let mesh = ParallelPaths::start(simulation, &[10, 12], build_link(1, BUFFER_SIZES[0]), "/league")?;
        for index in 1..=4 {
            let edge = add_edge(&mut simulation.world, index, 1_000);
            simulation.world.add_link(edge, mesh.hubs[0], LinkConfig::default());
            crate::fixtures::add_viewer(simulation, edge, "/league");
        }
        simulation.publish_track(mesh.publisher, "/league/camera", Encoding::Constant.build_pattern(200));
        simulation.run_for(seconds(5))?;
        simulation.begin_faults();
        simulation.world.restart_node(mesh.hubs[0]);
        let mut has_returned = |is_short_of_cpu| -> Result<bool> {
            set_cpu_shortage(&mut simulation.world, mesh.hubs[0], is_short_of_cpu);
            simulation.run_for(seconds(7))?;
            let old_count = mesh.list_path_bytes(&simulation.world)[0];
            simulation.run_for(seconds(1))?;
            Ok(mesh.list_path_bytes(&simulation.world)[0] - old_count > 20_000)
        };
        ensure!(has_returned(is_saturated)? != is_saturated, "the interest is on the wrong hub");
        ensure!(has_returned(false)?, "the interest has not returned");
        Ok(())
    });
}
