//! A relay that is full refuses new subscribers, and serves those that it has admitted (L9).

use trackmesh_proto::{CloseCode, Event, Limits};

use crate::common::*;

const TRACK: &str = "/league/cam";
/// 25,000 B/s, so that an edge is full with its second viewer.
const PATTERN: TrackPattern = TrackPattern::with_frame_bytes(1_000);
const EDGE_LIMIT: usize = 40_000;

/// Returns `N` edges of one origin, whose track has been running for 3 s.
fn start_edges<const N: usize>(simulation: &mut Simulation) -> CheckResult<[NodeId; N]> {
    let world = &mut simulation.world;
    let origin = world.add_relay("origin");
    let limits = Limits::default().with_max_output_bytes_per_second(EDGE_LIMIT);
    let edges =
        std::array::from_fn(|index| add_limited_relay(world, &format!("edge-{index}"), limits.clone()));
    edges.iter().for_each(|edge| world.add_link(*edge, origin, LinkConfig::default()));
    let publisher = world.add_publisher("publisher", &[origin]);
    simulation.publish_track(publisher, TRACK, PATTERN);
    simulation.run_for(seconds(3))?;
    Ok(edges)
}

/// Adds a viewer, and runs for 300 ms after its edit.
fn join_viewer(simulation: &mut Simulation, relays: &[NodeId]) -> CheckResult<NodeId> {
    let name = format!("viewer-{}", simulation.world.iter_nodes().count());
    let viewer = simulation.world.add_subscriber(&name, relays);
    simulation.run_for(millis(200))?;
    simulation.set_interest(viewer, &[TRACK]);
    simulation.run_for(millis(300))?;
    Ok(viewer)
}

fn create_simulation() -> Simulation {
    let mut simulation = Simulation::new(1);
    simulation.oracle.conditions.expected_close_codes.push(CloseCode::Overloaded);
    simulation
}

fn count_refusals(simulation: &Simulation, relay: NodeId) -> u64 {
    simulation.world.get_metrics(relay).closes["overloaded"]
}

#[test]
fn refused_subscriber_joins_at_its_fallback() -> CheckResult {
    let simulation = &mut create_simulation();
    let edges = start_edges::<2>(simulation)?;
    for expected_count in [0, 0, 1, 2] {
        let viewer = join_viewer(simulation, &edges)?;
        assert!(count_frames(simulation, viewer) > 0);
        assert_eq!(edges.map(|edge| count_refusals(simulation, edge)), [expected_count, 0]);
    }
    simulation.run_for(seconds(20))?;
    assert_eq!(edges.map(|edge| count_refusals(simulation, edge)), [2, 0]);
    Ok(())
}

#[test]
fn subscriber_without_a_fallback_retries_rarely_until_there_is_capacity() -> CheckResult {
    let simulation = &mut create_simulation();
    let edges @ [edge] = start_edges(simulation)?;
    let admitted = [join_viewer(simulation, &edges)?, join_viewer(simulation, &edges)?];
    simulation.begin_faults();
    let refused = join_viewer(simulation, &edges)?;
    simulation.run_for(seconds(5))?;
    assert_eq!((count_frames(simulation, refused), count_refusals(simulation, edge)), (0, 3));
    for viewer in admitted {
        assert!(list_gaps(simulation, viewer).is_empty() && list_close_codes(simulation, viewer).is_empty());
    }

    simulation.world.shut_down_node(admitted[0]);
    simulation.run_for(millis(2_500))?;
    assert!(count_frames(simulation, refused) > 0);
    Ok(())
}

#[test]
fn resuming_subscriber_is_refused_only_if_it_has_another_relay() -> CheckResult {
    for has_third_relay in [false, true] {
        let simulation = &mut create_simulation();
        let edges @ [first, full, _] = start_edges(simulation)?;
        let viewer = join_viewer(simulation, &edges[..2 + usize::from(has_third_relay)])?;
        for _ in 0..2 {
            join_viewer(simulation, &[full])?;
        }

        simulation.begin_faults();
        simulation.world.crash_node(first);
        simulation.run_for(seconds(15))?;

        assert_eq!(count_refusals(simulation, full), u64::from(has_third_relay));
        assert!(
            !iter_events(simulation, viewer)
                .any(|event| matches!(event, Event::Gap(_) | Event::TrackEnded { .. }))
        );
        assert!(count_frames(simulation, viewer) >= 400);
    }
    Ok(())
}

#[test]
fn refused_subscriber_returns_at_once_if_its_fallback_fails() -> CheckResult {
    let simulation = &mut create_simulation();
    let edges @ [full, fallback] = start_edges(simulation)?;
    for _ in 0..2 {
        join_viewer(simulation, &[full])?;
    }
    let viewer = join_viewer(simulation, &edges)?;
    let frame_count = count_frames(simulation, viewer);

    simulation.begin_faults();
    simulation.world.crash_node(fallback);
    simulation.run_for(millis(400))?;

    assert!(count_frames(simulation, viewer) >= frame_count + 9);
    assert_eq!(count_refusals(simulation, full), 1);
    Ok(())
}
