//! Slow paths whose throughput does not show an overload: starved, bursty, or idle after their load has left (R7, R9).

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const CAMERA: &str = "/league/camera";
/// One record of 16 KiB takes over 5 s.
const STARVED_RATE: usize = 24;

fn start_mesh(simulation: &mut Simulation, costs: &[u32]) -> Result<ParallelPaths> {
    ParallelPaths::start(simulation, costs, build_link(10, BUFFER_SIZES[0]), "/league")
}

fn start_camera(simulation: &mut Simulation, costs: &[u32]) -> Result<ParallelPaths> {
    let mesh = start_mesh(simulation, costs)?;
    simulation.publish_track(mesh.publisher, CAMERA, Encoding::Keyframes.build_pattern(4_000));
    simulation.run_for(seconds(5))?;
    simulation.begin_faults();
    Ok(mesh)
}

#[test]
fn track_leaves_a_second_path_that_brings_no_chunk() {
    run_cases([false, true], |simulation, &is_first_link| {
        let mesh = start_camera(simulation, &[10, 12, 14])?;
        let (peer, start) = (if is_first_link { mesh.origin } else { mesh.edge }, simulation.world.now());
        limit_link(simulation, [mesh.hubs[0], peer], Some(2_000));
        limit_link(simulation, [mesh.hubs[1], peer], Some(STARVED_RATE));
        simulation.run_for(seconds(15))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

#[test]
fn ended_track_leaves_a_path_that_cannot_carry_its_backlog() {
    run_cases([false, true], |simulation, &is_first_link| {
        let mesh = start_mesh(simulation, &[10, 12])?;
        simulation.publish_track(mesh.publisher, "/league/score", TrackPattern::with_frame_bytes(10));
        simulation.run_for(seconds(5))?;
        limit_link(
            simulation,
            [mesh.hubs[0], if is_first_link { mesh.origin } else { mesh.edge }],
            Some(STARVED_RATE),
        );
        let pattern = TrackPattern { keyframe_bytes: 100_000, ..TrackPattern::with_frame_bytes(10) };
        let start = simulation.world.now();
        simulation.publish_track(mesh.publisher, "/league/clip", pattern);
        simulation.run_for(millis(60))?;
        simulation.stop_writing(mesh.publisher, true);
        simulation.run_for(seconds(40))?;
        check_at_most(
            "lag",
            measure_lag(simulation, "/league/clip", start..simulation.world.now()),
            SETTLING_TIME,
        )
    });
}

/// The hub's heartbeats are on time, and it catches up between the bursts.
#[test]
fn track_leaves_a_path_that_lags_in_bursts() {
    run_cases(iproduct!([15, 40], [1_800, 2_400]), |simulation, &(cost, period_ms)| {
        let mesh = start_camera(simulation, &[10, cost])?;
        let start = simulation.world.now();
        for (rate, duration_ms) in [(Some(200), 700), (None, period_ms - 700)].repeat(8) {
            limit_link(simulation, [mesh.hubs[0], mesh.origin], rate);
            simulation.run_for(millis(duration_ms))?;
        }
        check_recovery(simulation, start, 3 * millis(period_ms))
    });
}

/// The hub stalls for as long as it has load, like one that is short of CPU time.
#[test]
fn interest_returns_to_a_hub_that_stalls_under_load_at_most_once_a_minute() {
    run_cases([12, 20], |simulation, &cost| {
        let mesh = start_camera(simulation, &[10, cost])?;
        let (end, mut stall_count) = (simulation.world.now() + seconds(300), 0);
        while simulation.world.now() < end {
            let byte_count = mesh.list_path_bytes(&simulation.world)[0];
            simulation.run_for(millis(500))?;
            if mesh.list_path_bytes(&simulation.world)[0] > byte_count + 10_000 {
                stall_count += 1;
                simulation.world.pause_node(mesh.hubs[0]);
                simulation.run_for(millis(1_200))?;
                simulation.world.resume_node(mesh.hubs[0]);
                simulation.run_for(seconds(1))?;
            }
        }
        ensure!(stall_count > 1, "interest has not returned");
        check_at_most("stalls in 5 min", stall_count, 5)
    });
}

#[test]
fn origin_without_demand_leaves_a_slow_neighbour_with_the_others() {
    run_cases([10, 50], |simulation, &percentage| {
        let mesh = start_camera(simulation, &[10, 12])?;
        let origin = simulation.world.add_relay("origin-1");
        mesh.hubs
            .iter()
            .for_each(|hub| simulation.world.add_link(origin, *hub, build_link(10, BUFFER_SIZES[0])));
        let publisher = simulation.world.add_publisher("encoder-1", &[origin]);
        simulation.publish_track(publisher, "/cup/camera", Encoding::Constant.build_pattern(4_000));
        simulation.run_for(seconds(6))?;
        limit_link(simulation, [mesh.hubs[0], mesh.edge], Some(40 * percentage));
        simulation.run_for(seconds(10))?;
        let start = simulation.world.now();
        simulation.set_interest(mesh.subscriber, &["/cup", "/league"]);
        simulation.run_for(seconds(5))?;
        check_settled(simulation, start)
    });
}

/// Without the edge's cursor, the new hub would get the open group from its start, and fetch what precedes it.
#[test]
fn moved_track_continues_from_its_cursor() {
    run_cases([0, 500, 1_000, 1_500], |simulation, &phase_ms| {
        let mesh = start_camera(simulation, &[10, 12])?;
        simulation.run_for(millis(10_000 + phase_ms))?;
        let count_unused_bytes = |world: &World| {
            world.get_written_bytes(mesh.origin, mesh.hubs[1]) as i64 - mesh.list_path_bytes(world)[1] as i64
        };
        let world = &simulation.world;
        let (byte_count, fetch_count) = (count_unused_bytes(world), world.sum_relay_counter("fetches_sent"));
        limit_link(simulation, [mesh.hubs[0], mesh.origin], Some(1_000));
        simulation.run_for(seconds(5))?;
        check_at_most("fetches", simulation.world.sum_relay_counter("fetches_sent") - fetch_count, 0)?;
        check_at_most("unused bytes", count_unused_bytes(&simulation.world) - byte_count, 200_000)
    });
}
