//! Interest finds a path that has recovered, and looking for one costs little while none has (R9).

use std::time::Duration;

use trackmesh_proto::Timestamp;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const TOTAL_RATE: usize = 1_500;
const FULL_PATH_RATE: usize = 600;

fn start_diamond(
    simulation: &mut Simulation,
    cost: u32,
    delay_ms: u64,
    track_count: usize,
    total_rate: usize,
) -> Result<ParallelPaths> {
    let mesh =
        ParallelPaths::start(simulation, &[10, cost], build_link(delay_ms, BUFFER_SIZES[0]), "/league")?;
    for index in 0..track_count {
        let pattern = Encoding::Constant.build_pattern(total_rate / track_count);
        simulation.publish_track(mesh.publisher, &format!("/league/match-{index}/camera"), pattern);
    }
    simulation.run_for(seconds(5))?;
    Ok(mesh)
}

/// The number of tracks, the factor of all rates, and the delay of each link in ms.
const WORKLOADS: [(usize, usize, u64); 4] = [(1, 1, 10), (1, 1, 50), (1, 10, 10), (20, 1, 10)];

/// Limits the links from `peer` to both hubs for `duration`, and then lifts the limit of the less used one.
fn overload_both_paths(
    simulation: &mut Simulation,
    mesh: &ParallelPaths,
    peer: NodeId,
    kilobit_rate: usize,
    duration: Duration,
) -> Result<()> {
    simulation.oracle.conditions.allows_loss = true;
    mesh.hubs.iter().for_each(|hub| limit_link(simulation, [*hub, peer], Some(kilobit_rate)));
    simulation.run_for(duration - seconds(1))?;
    let old_counts = mesh.list_path_bytes(&simulation.world);
    simulation.run_for(seconds(1))?;
    let byte_counts = mesh.list_path_bytes(&simulation.world);
    let index = usize::from(byte_counts[1] - old_counts[1] < byte_counts[0] - old_counts[0]);
    limit_link(simulation, [mesh.hubs[index], peer], None);
    Ok(())
}

/// Checks that every frame of the next 19 s arrives within 20 s.
fn check_later_frames(simulation: &mut Simulation, track_count: usize) -> Result<usize> {
    let start = simulation.world.now();
    simulation.run_for(seconds(20))?;
    let frame_count = count_delivered_frames(simulation, start..start + seconds(19));
    check_at_most("lost or late frames", 19 * 25 * track_count - frame_count, 0)
}

#[test]
fn nothing_is_lost_once_the_less_used_of_two_full_paths_recovers() {
    let cases = iproduct!(WORKLOADS, [15, 40], [false, true], [15, 26, 37, 60]);
    run_cases(cases, |simulation, &((track_count, factor, delay_ms), cost, is_first_link, duration)| {
        let mesh = start_diamond(simulation, cost, delay_ms, track_count, factor * TOTAL_RATE)?;
        let peer = if is_first_link { mesh.origin } else { mesh.edge };
        overload_both_paths(simulation, &mesh, peer, factor * FULL_PATH_RATE, seconds(duration))?;
        check_later_frames(simulation, track_count)
    });
}

/// At 42 Mbit/s, a probe has its maximum size.
#[test]
fn nothing_is_lost_once_a_full_path_of_high_capacity_recovers() {
    const FACTOR: usize = 70;
    run_cases(iproduct!([false, true], [15, 26]), |simulation, &(is_first_link, duration)| {
        let mesh = start_diamond(simulation, 15, 1, 1, FACTOR * TOTAL_RATE)?;
        let peer = if is_first_link { mesh.origin } else { mesh.edge };
        overload_both_paths(simulation, &mesh, peer, FACTOR * FULL_PATH_RATE, seconds(duration))?;
        check_later_frames(simulation, 1)
    });
}

/// An origin that is short of CPU answers no probe, like one of an earlier version. Trials are 4, 16 and 64 s apart.
#[test]
fn path_that_answers_no_probe_is_tried_again_with_backoff() {
    let cases = iproduct!([15, 40], [false, true], [(4, 4), (15, 16), (37, 64)]);
    run_cases(cases, |simulation, &(cost, is_first_link, (duration, max_delay))| {
        let mesh = start_diamond(simulation, cost, 10, 1, TOTAL_RATE)?;
        set_cpu_shortage(&mut simulation.world, mesh.origin, true);
        let peer = if is_first_link { mesh.origin } else { mesh.edge };
        overload_both_paths(simulation, &mesh, peer, FULL_PATH_RATE, seconds(duration))?;
        simulation.run_for(seconds(max_delay))?;
        check_later_frames(simulation, 1)
    });
}

#[test]
fn nothing_is_lost_on_paths_that_are_slow_in_turn() {
    let cases = iproduct!(WORKLOADS, [10, 15, 40], [false, true]);
    let results = run_cases(cases, |simulation, &((track_count, factor, delay_ms), cost, is_first_link)| {
        let mesh = start_diamond(simulation, cost, delay_ms, track_count, factor * TOTAL_RATE)?;
        let (peer, start) = (if is_first_link { mesh.origin } else { mesh.edge }, simulation.world.now());
        for hub in mesh.hubs.repeat(8) {
            limit_link(simulation, [hub, peer], Some(factor * 100));
            simulation.run_for(seconds(6))?;
            limit_link(simulation, [hub, peer], None);
        }
        simulation.run_for(SETTLING_TIME)?;
        let frame_count = count_delivered_frames(simulation, start..start + seconds(96));
        check_at_most("lost frames", 96 * 25 * track_count - frame_count, 0)?;
        check_at_most("lag", measure_lag(simulation, "/", start..Timestamp::MAX), SETTLING_TIME)
    });
    print_maximum("lag", results);
}

#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    FirstLinks,
    LastLinks,
    /// Both paths share it, so no move can help, and each probe takes capacity from the records.
    OriginUplink,
}

#[test]
fn full_paths_deliver_95_percent_of_the_frames_that_they_would_without_moves() {
    use Bottleneck::*;
    let cases = iproduct!([FirstLinks, LastLinks, OriginUplink], [1, 3, 20], [10, 15, 40]);
    let results = run_cases(cases, |simulation, &(bottleneck, track_count, cost)| {
        check_cost_of_moves(simulation, |simulation, allows_moves| {
            let mesh = start_diamond(simulation, cost, 10, track_count, TOTAL_RATE)?;
            if !allows_moves {
                disable_moves(&mut simulation.world, mesh.hubs.iter().copied().chain([mesh.edge]));
            }
            simulation.begin_faults();
            simulation.oracle.conditions.allows_loss = true;
            for &hub in &mesh.hubs {
                match bottleneck {
                    FirstLinks => limit_link(simulation, [hub, mesh.origin], Some(FULL_PATH_RATE)),
                    LastLinks => limit_link(simulation, [hub, mesh.edge], Some(FULL_PATH_RATE)),
                    OriginUplink => limit_uplink(simulation, mesh.origin, &mesh.hubs, FULL_PATH_RATE),
                }
            }
            Ok(simulation.run_for(seconds(180))?)
        })
    });
    print_maximum("frames lost to moves, in thousandths", results);
}

/// Each link has a token bucket, so an idle one passes a small probe at once.
#[test]
fn probes_that_fit_in_a_token_bucket_stop_causing_moves() {
    run_cases([16_000, 64_000, 300_000], |simulation, &burst_bytes: &i64| {
        let mesh = start_diamond(simulation, 15, 10, 1, TOTAL_RATE)?;
        simulation.oracle.conditions.allows_loss = true;
        let (mut token_counts, mut change_counts) = ([burst_bytes; 2], Vec::new());
        for _ in 0..2 {
            for _ in 0..50 * 25 {
                let old_counts = mesh.list_path_bytes(&simulation.world);
                simulation.run_for(millis(40))?;
                for (index, byte_count) in mesh.list_path_bytes(&simulation.world).into_iter().enumerate() {
                    let balance = 5 * FULL_PATH_RATE as i64 - (byte_count - old_counts[index]) as i64;
                    token_counts[index] = burst_bytes.min(token_counts[index] + balance);
                    limit_link(
                        simulation,
                        [mesh.hubs[index], mesh.edge],
                        (token_counts[index] <= 0).then_some(FULL_PATH_RATE),
                    );
                }
            }
            change_counts.push(count_load_changes(&simulation.world));
        }
        ensure!(change_counts[0] > 1, "no probe has caused a move");
        check_at_most("moves in the last 50 s", change_counts[1] - change_counts[0], 0)
    });
}
