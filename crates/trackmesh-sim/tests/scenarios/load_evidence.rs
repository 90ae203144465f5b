//! Lag that arose at a publisher, or in the relay that measures it, is no evidence against a path (R9).

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;
use crate::raw_publisher::publish_queue_delays;

fn start_mesh(simulation: &mut Simulation, cost: u32) -> Result<ParallelPaths> {
    let mesh = ParallelPaths::start(simulation, &[10, cost], build_link(10, BUFFER_SIZES[0]), "/")?;
    simulation.publish_track(mesh.publisher, "/league/camera", Encoding::Keyframes.build_pattern(1_000));
    simulation.run_for(seconds(5))?;
    simulation.begin_faults();
    Ok(mesh)
}

/// Runs `script`, and checks that it changes no upstream and causes no penalty.
fn check_nothing_moves(
    simulation: &mut Simulation,
    script: impl FnOnce(&mut Simulation) -> Result<()>,
) -> Result<u64> {
    let count_changes =
        |world: &World| world.sum_relay_counter("upstream_changes") + count_load_changes(world);
    let change_count = count_changes(&simulation.world);
    script(simulation)?;
    check_at_most("upstream changes, moves and penalties", count_changes(&simulation.world) - change_count, 0)
}

#[test]
fn full_uplink_of_one_publisher_moves_nothing() {
    run_cases(iproduct!([12, 40], BUFFER_SIZES, ENCODINGS), |simulation, &(cost, buffer_bytes, encoding)| {
        let mesh = start_mesh(simulation, cost)?;
        let publisher = simulation.world.add_publisher("slow-encoder", &[]);
        simulation.world.add_link(publisher, mesh.origin, build_link(10, buffer_bytes));
        limit_link(simulation, [publisher, mesh.origin], Some(1_500));
        simulation.oracle.conditions.allows_loss = true;
        simulation.publish_track(publisher, "/cup/camera", encoding.build_pattern(3_000));
        check_nothing_moves(simulation, |simulation| Ok(simulation.run_for(seconds(40))?))
    });
}

#[test]
fn queue_delay_that_a_publisher_states_moves_nothing() {
    run_cases(iproduct!([12, 40], [12, u8::MAX]), |simulation, &(cost, queue_delay)| {
        let mesh = start_mesh(simulation, cost)?;
        check_nothing_moves(simulation, |Simulation { world, .. }| {
            publish_queue_delays(world, mesh.origin, std::iter::repeat_n(queue_delay, 100))
        })
    });
}

#[test]
fn pause_of_all_relays_moves_nothing() {
    let cases =
        iproduct!([12, 40], [None, Some(1_500), Some(3_000)], [800, 1_500], [0, 120, 600, 1_000, 1_040]);
    run_cases(cases, |simulation, &(cost, link_rate, pause_ms, phase_ms)| {
        let mesh = start_mesh(simulation, cost)?;
        mesh.hubs.iter().for_each(|hub| limit_link(simulation, [*hub, mesh.edge], link_rate));
        simulation.run_for(millis(4_000 + phase_ms))?;
        let relays = [mesh.origin, mesh.hubs[0], mesh.hubs[1], mesh.edge];
        check_nothing_moves(simulation, |simulation| {
            relays.iter().for_each(|relay| simulation.world.pause_node(*relay));
            simulation.run_for(millis(pause_ms))?;
            relays.iter().for_each(|relay| simulation.world.resume_node(*relay));
            Ok(simulation.run_for(seconds(10))?)
        })
    });
}

#[test]
fn relay_leaves_a_slow_path_only_once_it_is_not_short_of_cpu() {
    run_cases([12, 40], |simulation, &cost| {
        let mesh = start_mesh(simulation, cost)?;
        set_cpu_shortage(&mut simulation.world, mesh.edge, true);
        limit_link(simulation, [mesh.hubs[0], mesh.edge], Some(500));
        check_nothing_moves(simulation, |simulation| Ok(simulation.run_for(seconds(6))?))?;
        set_cpu_shortage(&mut simulation.world, mesh.edge, false);
        let start = simulation.world.now();
        simulation.run_for(seconds(10))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

/// Both links of the hub are full, and the second more so. With CPU to spare, each hop may add `max_lag`.
#[test]
fn relay_that_is_short_of_cpu_counts_the_upstream_lag_toward_max_lag() {
    run_cases([false, true], |simulation, &is_short_of_cpu| {
        let mesh = ParallelPaths::start(simulation, &[10], build_link(1, BUFFER_SIZES[0]), "/league")?;
        simulation.publish_track(mesh.publisher, "/league/camera", Encoding::Constant.build_pattern(3_000));
        simulation.oracle.conditions.allows_loss = true;
        limit_link(simulation, [mesh.origin, mesh.hubs[0]], Some(2_200));
        limit_link(simulation, [mesh.hubs[0], mesh.edge], Some(1_200));
        set_cpu_shortage(&mut simulation.world, mesh.hubs[0], is_short_of_cpu);
        let start = simulation.world.now();
        simulation.run_for(seconds(30))?;
        let lag = measure_lag(simulation, "/", start..simulation.world.now());
        // The group in progress is finished first, which takes 2.5 s.
        ensure!((lag <= seconds(12)) == is_short_of_cpu, "the longest lag is {lag:?}");
        Ok(())
    });
}

/// The edge has no traffic, and a second hub that is idle.
#[test]
fn edge_behind_a_saturated_hub_reports_that_to_its_clients_before_it_lags() {
    use trackmesh_proto::wire::{Message, SessionMessage};

    run_cases([false, true], |simulation, &is_short_of_cpu| {
        let mesh = ParallelPaths::start(simulation, &[10, 12], build_link(1, BUFFER_SIZES[0]), "/league")?;
        simulation.publish_track(mesh.publisher, "/cup/camera", TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        let world = &mut simulation.world;
        let client = add_raw_peer(world, mesh.edge, encode_hello(trackmesh_proto::PeerKind::Subscriber));
        set_cpu_shortage(world, mesh.hubs[0], is_short_of_cpu);
        world.run_for(seconds(1));
        let mut input = &world.get_raw_peer(client).input[..];
        let has_report = std::iter::from_fn(|| world::take_message(&mut input)).any(|message| {
            matches!(message, Message::Session(SessionMessage::Health(health)) if health.shortage_distance == 1)
        });
        ensure!(has_report == is_short_of_cpu, "`has_report` is {has_report}");
        Ok(())
    });
}
