//! A neighbour whose heartbeats are late for lack of CPU keeps its links, and is still left when it stops (L1).

use trackmesh_proto::Event;
use trackmesh_sim::HostId;
use trackmesh_sim::oracle::CheckResult;

use crate::common::*;
use crate::grid::*;

/// Gives `hub` a host, and a viewer on `edge` a track from `origin`. Returns the host and the viewer.
fn start_track(simulation: &mut Simulation, [origin, hub, edge]: [NodeId; 3]) -> Result<(HostId, NodeId)> {
    let world = &mut simulation.world;
    let host = world.add_host(HostConfig { core_count: 1, cost_factor: 1.0 }, &[hub]);
    let (publisher, viewer) =
        (world.add_publisher("encoder", &[origin]), world.add_subscriber("viewer", &[edge]));
    simulation.publish_track(publisher, "/league/match-1/cam-1", TrackPattern::with_frame_bytes(200));
    simulation.set_interest(viewer, &["/league"]);
    simulation.run_for(seconds(5))?;
    simulation.begin_faults();
    Ok((host, viewer))
}

/// Makes the nodes of `host` run once in each `interval_ms` for 3 s.
fn starve_host(simulation: &mut Simulation, host: HostId, interval_ms: usize) -> CheckResult {
    simulation.world.set_busy_loop_count(host, interval_ms / 3);
    simulation.run_for(seconds(3))
}

/// No failover can help, because the hub is on the only path.
#[test]
fn only_hub_keeps_its_links_while_its_host_gets_slower() {
    run_cases([()], |simulation, _| {
        let relays = add_chain(&mut simulation.world, LinkConfig::default());
        let (host, viewer) = start_track(simulation, relays)?;
        for interval_ms in [300, 600, 1_200, 2_400] {
            starve_host(simulation, host, interval_ms)?;
        }
        simulation.world.set_busy_loop_count(host, 0);
        simulation.end_faults(RECOVERY_TIME)?;
        for name in ["sessions_unusable", "origins_lost"] {
            check_at_most(name, simulation.world.sum_relay_counter(name), 0)?;
        }
        check_at_most("gaps", list_gaps(simulation, viewer).len(), 0)
    });
}

/// The hub is the only path while it is slow. Its neighbours have a second one by the time that it stops.
#[test]
fn slow_hub_that_stops_is_reported_in_time_and_left_without_loss() {
    run_cases([0, 600, 1_200], |simulation, &interval_ms| {
        let [origin, primary, backup, edge] = add_diamond(&mut simulation.world);
        let (host, viewer) = start_track(simulation, [origin, primary, edge])?;
        simulation.world.crash_node(backup);
        starve_host(simulation, host, interval_ms / 2)?;
        starve_host(simulation, host, interval_ms)?;
        simulation.world.restart_node(backup);
        simulation.world.pause_node(primary);
        simulation.observations.clear();
        simulation.run_for(millis(2_500))?;
        let is_news = |event: &&Event| matches!(event, Event::Frame(_) | Event::TrackInterrupted { .. });
        check_at_most(
            "required frames or notices",
            1,
            iter_events(simulation, viewer).filter(is_news).count(),
        )?;
        simulation.run_for(seconds(1))?;
        simulation.observations.clear();
        simulation.run_for(millis(200))?;
        check_at_most("required frames", 1, count_frames(simulation, viewer))?;
        simulation.world.resume_node(primary);
        simulation.world.set_busy_loop_count(host, 0);
        simulation.end_faults(RECOVERY_TIME)?;
        Ok(())
    });
}

/// A report of a CPU shortage does not show that any record is late.
#[test]
fn idle_track_behind_relays_that_are_short_of_cpu_is_not_interrupted() {
    run_cases([()], |simulation, _| {
        simulation.world.report_permanent_cpu_shortage();
        let [origin, _, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("encoder", &[origin]);
        let viewer = simulation.world.add_subscriber("viewer", &[edge]);
        simulation.publish_track(publisher, "/league/cam-1", TrackPattern::VIDEO);
        simulation.set_interest(viewer, &["/league"]);
        simulation.run_for(seconds(5))?;
        check_at_most("required frames", 50, count_frames(simulation, viewer))?;
        simulation.set_frozen(publisher, true);
        simulation.run_for(seconds(5))?;
        let notices =
            iter_events(simulation, viewer).filter(|event| matches!(event, Event::TrackInterrupted { .. }));
        check_at_most("interruptions", notices.count(), 0)
    });
}
