//! A transit relay on a slow host gives its interest to its equals, unless they are no better (R13).

use std::time::Duration;

use trackmesh_sim::HostId;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const ORIGIN_COUNT: usize = 4;
const EDGE_COUNT: usize = 6;
/// Each wake-up then waits for 60 ms, which is far from the lag at which R9 moves interest.
const BUSY_LOOP_COUNT: usize = 20;

/// Two regions, each with equal hubs that are peers. Each hub has a link to one of the other region.
/// The first region has the origins, and the second the edges of the viewers.
struct Mesh {
    /// Those of the first region, and then those of the second.
    hubs: Vec<NodeId>,
    hosts: Vec<HostId>,
}

impl Mesh {
    fn start(simulation: &mut Simulation, hub_count: usize) -> Result<Self> {
        let (world, link) = (&mut simulation.world, LinkConfig::default());
        let hubs = Vec::from_iter((0..2 * hub_count).map(|index| world.add_relay(&format!("hub-{index}"))));
        let host_config = HostConfig { core_count: 1, cost_factor: 1.0 };
        let hosts = hubs.iter().map(|hub| world.add_host(host_config, &[*hub])).collect();
        for (first, second) in hubs.chunks(hub_count).flat_map(|region| region.iter().tuple_combinations()) {
            world.add_link(*first, *second, link);
        }
        for (first, second) in hubs.iter().zip(&hubs[hub_count..]) {
            world.add_link(
                *first,
                *second,
                LinkConfig { cost: Some(80), ..LinkConfig::with_delay(millis(40)) },
            );
        }
        let edges = Vec::from_iter((0..ORIGIN_COUNT + EDGE_COUNT).map(|index| {
            let edge = add_edge(world, index, 1_000);
            let region = if index < ORIGIN_COUNT { &hubs[..hub_count] } else { &hubs[hub_count..] };
            region.iter().for_each(|hub| world.add_link(edge, *hub, link));
            edge
        }));
        for (index, origin) in edges[..ORIGIN_COUNT].iter().enumerate() {
            let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[*origin]);
            simulation.publish_track(publisher, &format!("/league/match-{index}/cam-1"), TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(8))?;
        edges[ORIGIN_COUNT..]
            .iter()
            .for_each(|edge| _ = crate::fixtures::add_viewer(simulation, *edge, "/league"));
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        Ok(Self { hubs, hosts })
    }

    fn count_routes(&self, world: &World, index: usize) -> u64 {
        world.get_metrics(self.hubs[index]).gauges["outbound_routes"]
    }
}

fn count_detections(world: &World) -> u64 {
    world.sum_relay_counter("slow_host_detections")
}

fn measure_next_lag(simulation: &mut Simulation) -> Result<Duration> {
    let start = simulation.world.now();
    simulation.run_for(seconds(3))?;
    Ok(measure_lag(simulation, "/league", start..start + seconds(2)))
}

/// A hub of the first region is no neighbour of the edges that must move.
#[test]
fn interest_leaves_a_starved_hub_once_and_returns_after_its_recovery() {
    run_cases([(2, 0), (2, 3), (4, 1), (4, 6)], |simulation, &(hub_count, index)| {
        let mesh = Mesh::start(simulation, hub_count)?;
        ensure!(mesh.count_routes(&simulation.world, index) > 0, "the hub has no interest");
        let normal_lag = measure_next_lag(simulation)?;
        simulation.world.set_busy_loop_count(mesh.hosts[index], BUSY_LOOP_COUNT);
        simulation.run_for(SETTLING_TIME)?;
        check_at_most("routes of the starved hub", mesh.count_routes(&simulation.world, index), 0)?;
        check_at_most("lag", measure_next_lag(simulation)?, normal_lag + millis(10))?;
        simulation.run_for(seconds(60))?;
        check_at_most("routes a minute later", mesh.count_routes(&simulation.world, index), 0)?;
        simulation.world.set_busy_loop_count(mesh.hosts[index], 0);
        simulation.run_for(RETURN_TIME)?;
        ensure!(mesh.count_routes(&simulation.world, index) > 0, "the interest has not returned");
        check_at_most("detections", count_detections(&simulation.world), 1)?;
        check_at_most("duplicate ratio", get_duplicate_ratio(&simulation.world), 0.001)?;
        Ok(simulation.end_faults(seconds(3))?)
    });
}

/// The shortage begins on the hosts within 200 ms, differs between them by up to a factor of two, and ends at once.
#[test]
fn nothing_moves_if_every_hub_is_starved() {
    run_cases(iproduct!([2, 4], [5, 10, BUSY_LOOP_COUNT]), |simulation, &(hub_count, busy_loop_count)| {
        let mesh = Mesh::start(simulation, hub_count)?;
        let change_count = simulation.world.sum_relay_counter("upstream_changes");
        for (index, host) in mesh.hosts.iter().enumerate() {
            simulation
                .world
                .set_busy_loop_count(*host, busy_loop_count + index * busy_loop_count / mesh.hosts.len());
            simulation.run_for(millis(25))?;
        }
        simulation.run_for(seconds(20))?;
        mesh.hosts.iter().for_each(|host| simulation.world.set_busy_loop_count(*host, 0));
        simulation.run_for(seconds(5))?;
        check_at_most("detections", count_detections(&simulation.world), 0)?;
        check_at_most(
            "upstream changes",
            simulation.world.sum_relay_counter("upstream_changes"),
            change_count,
        )
    });
}

#[test]
fn one_pause_moves_nothing() {
    run_cases([200, 450], |simulation, &pause_ms| {
        let mesh = Mesh::start(simulation, 2)?;
        simulation.world.pause_node(mesh.hubs[0]);
        simulation.run_for(millis(pause_ms))?;
        simulation.world.resume_node(mesh.hubs[0]);
        simulation.run_for(seconds(5))?;
        check_at_most("detections", count_detections(&simulation.world), 0)
    });
}

#[test]
fn starved_hub_keeps_its_interest_if_its_only_equal_is_busy() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, 2)?;
    simulation.world.set_cost_factor(mesh.hosts[1], 400.0);
    simulation.run_for(seconds(3))?;
    let cpu_time = simulation.world.get_cpu_time(mesh.hubs[1]);
    simulation.world.set_busy_loop_count(mesh.hosts[0], BUSY_LOOP_COUNT);
    simulation.run_for(seconds(10))?;
    let busy_time = simulation.world.get_cpu_time(mesh.hubs[1]) - cpu_time;
    ensure!(busy_time > seconds(7), "the other hub has run for only {busy_time:?}");
    check_at_most("detections", count_detections(&simulation.world), 0).map(drop)
}

#[test]
fn starved_hub_takes_interest_again_from_an_equal_that_has_become_slower() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let mesh = Mesh::start(simulation, 2)?;
    // Until then, interest does not move between equal paths (R7).
    simulation.run_for(seconds(60))?;
    ensure!(mesh.count_routes(&simulation.world, 0) > 0, "the hub has no interest");
    simulation.world.set_busy_loop_count(mesh.hosts[0], BUSY_LOOP_COUNT);
    simulation.run_for(SETTLING_TIME)?;
    check_at_most("routes of the starved hub", mesh.count_routes(&simulation.world, 0), 0)?;
    simulation.world.set_busy_loop_count(mesh.hosts[1], 2 * BUSY_LOOP_COUNT);
    simulation.run_for(SETTLING_TIME)?;
    ensure!(mesh.count_routes(&simulation.world, 0) > 0, "the interest has not returned");
    simulation.run_for(seconds(60))?;
    check_at_most("detections", count_detections(&simulation.world), 2).map(drop)
}
