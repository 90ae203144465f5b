//! Edges that share a hub's bottleneck do not all leave it, and none moves to a hub that is short of CPU (R9).

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const EDGE_COUNT: usize = 32;
const CAMERA_RATE: usize = 1_000;

/// Starts [`EDGE_COUNT`] edges that read one track through two hubs. Returns the hubs and the edges.
fn start_region(simulation: &mut Simulation, second_cost: u32) -> Result<([NodeId; 2], Vec<NodeId>)> {
    let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
    let hubs = ["hub-0", "hub-1"].map(|id| world.add_relay(id));
    let mut edges = Vec::from_iter((0..=EDGE_COUNT).map(|index| add_edge(world, index, 1_000)));
    for edge in &edges {
        world.add_link(*edge, hubs[0], link);
        world.add_link(*edge, hubs[1], LinkConfig { cost: Some(second_cost), ..link });
    }
    let publisher = world.add_publisher("encoder", &edges.split_off(EDGE_COUNT));
    edges.iter().for_each(|edge| _ = crate::fixtures::add_viewer(simulation, *edge, "/league"));
    simulation.run_for(seconds(5))?;
    simulation.publish_track(publisher, "/league/camera", Encoding::Constant.build_pattern(CAMERA_RATE));
    simulation.run_for(seconds(3))?;
    Ok((hubs, edges))
}

fn limit_uplinks(simulation: &mut Simulation, hubs: &[NodeId], edges: &[NodeId], percentage: usize) {
    hubs.iter()
        .for_each(|hub| limit_uplink(simulation, *hub, edges, EDGE_COUNT * CAMERA_RATE * percentage / 100));
}

#[test]
fn edges_settle_on_two_hubs_whose_uplinks_each_carry_55_percent() {
    let results = run_cases(iproduct!([10, 20], 0..8), |simulation, &(second_cost, _)| {
        let (hubs, edges) = start_region(simulation, second_cost)?;
        limit_uplinks(simulation, &hubs, &edges, 55);
        let start = simulation.world.now();
        simulation.run_for(seconds(20))?;
        let change_count = count_load_changes(&simulation.world);
        simulation.run_for(seconds(15))?;
        check_at_most("later changes", count_load_changes(&simulation.world) - change_count, 0)?;
        check_recovery(simulation, start, seconds(20))
    });
    print_maximum("recovery time", results);
}

#[test]
fn edges_leave_a_full_uplink_for_an_idle_hub() {
    let results = run_cases(iproduct!([10, 50, 80], 0..3), |simulation, &(percentage, _)| {
        let (hubs, edges) = start_region(simulation, 20)?;
        limit_uplinks(simulation, &hubs[..1], &edges, percentage);
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
    print_maximum("recovery time", results);
}

#[test]
fn full_uplinks_deliver_95_percent_of_the_frames_that_they_would_without_moves() {
    let results = run_cases(iproduct!([10, 20], [25, 45]), |simulation, &(second_cost, percentage)| {
        check_cost_of_moves(simulation, |simulation, allows_moves| {
            let (hubs, edges) = start_region(simulation, second_cost)?;
            if !allows_moves {
                disable_moves(&mut simulation.world, edges.clone());
            }
            simulation.oracle.conditions.allows_loss = true;
            limit_uplinks(simulation, &hubs, &edges, percentage);
            Ok(simulation.run_for(seconds(60))?)
        })
    });
    print_maximum("frames lost to moves, in thousandths", results);
}

#[test]
fn track_moves_only_to_a_hub_that_is_not_short_of_cpu() {
    run_cases([&[10, 12][..], &[10, 12, 14]], |simulation, costs| {
        let mesh = ParallelPaths::start(simulation, costs, build_link(10, BUFFER_SIZES[0]), "/league")?;
        simulation.publish_track(
            mesh.publisher,
            "/league/camera",
            Encoding::Constant.build_pattern(CAMERA_RATE),
        );
        set_cpu_shortage(&mut simulation.world, mesh.hubs[1], true);
        simulation.run_for(seconds(5))?;
        let (mut start, byte_count) = (simulation.world.now(), mesh.list_path_bytes(&simulation.world)[1]);
        limit_link(simulation, [mesh.hubs[0], mesh.edge], Some(CAMERA_RATE / 2));
        simulation.run_for(seconds(6))?;
        check_at_most("bytes from hub-1", mesh.list_path_bytes(&simulation.world)[1] - byte_count, 2_000)?;
        if costs.len() == 2 {
            start = simulation.world.now();
            set_cpu_shortage(&mut simulation.world, mesh.hubs[1], false);
        }
        simulation.run_for(seconds(10))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

/// Only one origin lags, and the hub's link from it could carry most of its tracks.
#[test]
fn all_origins_leave_an_overloaded_hub_only_if_it_is_short_of_cpu() {
    run_cases([false, true], |simulation, &is_short_of_cpu| {
        let link = build_link(10, BUFFER_SIZES[0]);
        let mesh = ParallelPaths::start(simulation, &[10, 12], link, "/")?;
        let origin = simulation.world.add_relay("origin-1");
        mesh.hubs.iter().for_each(|hub| simulation.world.add_link(origin, *hub, link));
        let publisher = simulation.world.add_publisher("encoder-1", &[origin]);
        simulation.publish_track(publisher, "/cup/camera", Encoding::Constant.build_pattern(200));
        for index in 0..20 {
            let path = format!("/league/match-{index}/camera");
            simulation.publish_track(mesh.publisher, &path, Encoding::Constant.build_pattern(200));
        }
        simulation.run_for(seconds(6))?;
        set_cpu_shortage(&mut simulation.world, mesh.hubs[0], is_short_of_cpu);
        limit_link(simulation, [mesh.origin, mesh.hubs[0]], Some(3_000));
        simulation.run_for(SETTLING_TIME)?;
        let old_count = mesh.list_path_bytes(&simulation.world)[0];
        simulation.run_for(seconds(2))?;
        let byte_count = mesh.list_path_bytes(&simulation.world)[0] - old_count;
        ensure!((byte_count < 2_000) == is_short_of_cpu, "hub-0 has sent {byte_count} bytes in 2 s");
        Ok(())
    });
}
