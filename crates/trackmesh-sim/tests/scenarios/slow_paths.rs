//! A relay with many paths that become slow together (R9).

use std::time::Duration;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const TOTAL_RATE: usize = 1_500;

fn start_paths(simulation: &mut Simulation, path_count: u32, min_cost: u32) -> Result<ParallelPaths> {
    let costs = Vec::from_iter(min_cost..min_cost + path_count);
    let mesh = ParallelPaths::start(simulation, &costs, build_link(20, BUFFER_SIZES[0]), "/league")?;
    for index in 0..3 {
        let pattern = Encoding::Constant.build_pattern(TOTAL_RATE / 3);
        simulation.publish_track(mesh.publisher, &format!("/league/camera-{index}"), pattern);
    }
    simulation.run_for(seconds(6))?;
    Ok(mesh)
}

/// The count and the kilobit rate of the slow paths, whether their slow link is the origin's, and the lowest cost.
type Case = (u32, usize, bool, u32);

fn check_failover(
    simulation: &mut Simulation,
    &(slow_count, rate, is_far_link, min_cost): &Case,
) -> Result<Duration> {
    let mesh = start_paths(simulation, slow_count + 1, min_cost)?;
    for hub in &mesh.hubs[..slow_count as usize] {
        limit_link(simulation, [*hub, if is_far_link { mesh.origin } else { mesh.edge }], Some(rate));
    }
    let start = simulation.world.now();
    simulation.run_for(seconds(25))?;
    check_recovery(simulation, start, seconds(7))
}

/// With a `min_cost` of 10, only ten paths are loop-free at first.
#[test]
fn healthy_path_is_found_among_many_slow_ones() {
    let cases = iproduct!([8, 12, 30], [50, 200], [false, true], [10, 100]);
    let cases = cases.filter(|&(slow_count, _, is_far_link, min_cost)| !is_far_link || slow_count < min_cost);
    print_maximum("recovery time", run_cases(cases, check_failover));
}

#[test]
fn costly_healthy_path_is_found_behind_many_slow_origin_links() {
    run_cases([(12, 50, true, 10), (30, 50, true, 10)], check_failover);
}

#[test]
fn probes_of_paths_behind_one_bottleneck_cost_few_frames() {
    let results = run_cases([5, 12], |simulation, &path_count| {
        let mesh = start_paths(simulation, path_count, 10)?;
        simulation.oracle.conditions.allows_loss = true;
        let (start, rate) = (simulation.world.now(), TOTAL_RATE * 2 / 3);
        limit_uplink(simulation, mesh.origin, &mesh.hubs, rate);
        simulation.run_for(seconds(120))?;
        let frame_count = count_delivered_frames(simulation, start..simulation.world.now());
        // The uplink carries 6,000 frames in that time.
        check_at_most("frames lost to moves and probes", 6_000 - frame_count as i64, 600)
    });
    print_maximum("frames lost to moves and probes", results);
}
