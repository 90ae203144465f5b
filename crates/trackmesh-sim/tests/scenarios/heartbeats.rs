//! Each session has the heartbeats that its ends need, and is checked when it is used (L1).

use std::time::Duration;

use trackmesh_proto::PeerKind;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::set_cpu_shortage;

const TRACK: &str = "/league/cam";

/// Returns `N` edges of one origin, and a subscriber of all of them that has been receiving a track for `duration`.
fn start_viewer<const N: usize>(
    simulation: &mut Simulation,
    duration: Duration,
) -> Result<([NodeId; N], NodeId, TrackId)> {
    let world = &mut simulation.world;
    let origin = world.add_relay("origin");
    let edges = std::array::from_fn(|index| world.add_relay(&format!("edge-{index}")));
    edges.iter().for_each(|edge| world.add_link(*edge, origin, LinkConfig::default()));
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &edges));
    simulation.set_interest(viewer, &[TRACK]);
    simulation.run_for(seconds(2))?;
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(duration)?;
    Ok((edges, viewer, track))
}

/// Returns the writes of each `[sender, receiver]` in 20 s.
fn count_writes<const N: usize>(world: &mut World, directions: [[NodeId; 2]; N]) -> [usize; N] {
    let mut counts = [0; N];
    for _ in 0..2_000 {
        let old_totals = directions.map(|[sender, receiver]| world.get_written_bytes(sender, receiver));
        world.run_for(millis(10));
        for (index, [sender, receiver]) in directions.into_iter().enumerate() {
            counts[index] += usize::from(world.get_written_bytes(sender, receiver) > old_totals[index]);
        }
    }
    counts
}

#[test]
fn unused_sessions_have_a_heartbeat_every_four_seconds() {
    let world = &mut World::new(1);
    let relays @ [first, second] = add_chain(world, LinkConfig::default());
    let [idle, viewer] = ["idle", "viewer"].map(|name| world.add_subscriber(name, &relays));
    let publisher = world.add_publisher("publisher", &relays);
    request_interest(world, viewer, &[TRACK]);
    world.run_for(seconds(3));

    for (client, relay) in [(idle, first), (idle, second), (viewer, second), (publisher, second)] {
        let counts = count_writes(world, [[client, relay], [relay, client]]);
        assert!(counts.iter().all(|count| (5..=6).contains(count)), "{counts:?}");
    }
    assert!(count_writes(world, [[viewer, first], [first, viewer]]).iter().all(|count| *count >= 80));

    // A relay with many sessions needs fewer heartbeats of its viewers too.
    (0..64).for_each(|index| _ = world.add_subscriber(&format!("idle-{index}"), &[first]));
    world.run_for(seconds(1));
    let [viewer_count, relay_count] = count_writes(world, [[viewer, first], [first, viewer]]);
    assert!(viewer_count <= 28 && relay_count >= 80, "{viewer_count} and {relay_count} writes");
    assert_eq!(world.sum_relay_counter("sessions_unusable"), 0);
}

#[test]
fn peer_of_an_earlier_version_gets_every_heartbeat_and_no_request() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let peer = add_raw_peer(world, relay, encode_hello(PeerKind::Subscriber));
    world.run_for(millis(100));
    let written_bytes = world.get_written_bytes(relay, peer);
    world.run_for(seconds(1));
    // Each `ACK` has 3 bytes.
    assert_eq!(world.get_written_bytes(relay, peer) - written_bytes, 4 * 3);
}

#[test]
fn standby_that_has_failed_with_the_active_relay_adds_no_whole_timeout() {
    run_cases((0..5_000).step_by(230), |simulation, &phase_ms| {
        let ([active, standby, _], viewer, track) = start_viewer(simulation, millis(2_000 + phase_ms))?;
        simulation.begin_faults();
        [active, standby].into_iter().for_each(|relay| simulation.world.pause_node(relay));
        simulation.run_for(seconds(3))?;
        check_at_most("the stall", get_max_delay(simulation, viewer, track), millis(1_100))
    });
}

#[test]
fn first_edit_of_an_idle_session_finds_a_silent_relay_within_the_unusable_timeout() {
    run_cases([0, 1_000, 3_000], |simulation, &silence_ms| {
        let (edges @ [silent, _], ..) = start_viewer(simulation, Duration::ZERO)?;
        let viewer = simulation.world.add_subscriber("idle", &edges);
        simulation.run_for(millis(4_300))?;
        simulation.begin_faults();
        simulation.world.pause_node(silent);
        simulation.run_for(millis(silence_ms))?;
        simulation.set_interest(viewer, &[TRACK]);
        simulation.run_for(millis(750))?;
        ensure!(count_frames(simulation, viewer) > 0, "the viewer has no frame");
        Ok(())
    });
}

#[test]
fn relay_closes_a_silent_subscriber_within_one_close_timeout_of_its_missed_heartbeat() {
    run_cases((0..5_000).step_by(700), |simulation, &phase_ms| {
        let (edges, viewer, _) = start_viewer::<2>(simulation, millis(2_000 + phase_ms))?;
        simulation.begin_faults();
        simulation.world.power_off_node(viewer);
        for (edge, duration) in edges.into_iter().zip([millis(2_010), millis(3_750)]) {
            simulation.run_for(duration)?;
            check_at_most(
                "closed sessions",
                1,
                simulation.world.get_metrics(edge).closes["receive_timeout"],
            )?;
        }
        Ok(())
    });
}

/// Returns 10 hubs of one origin, an edge of all of them, its subscriber and the origin's track. The costs of the hubs ascend.
fn start_hubs(simulation: &mut Simulation) -> Result<([NodeId; 10], NodeId, NodeId, TrackId)> {
    let world = &mut simulation.world;
    let [origin, edge] = ["origin", "edge"].map(|name| world.add_relay(name));
    let hubs = std::array::from_fn(|index| {
        let hub = world.add_relay(&format!("hub-{index}"));
        world.add_link(origin, hub, LinkConfig::default());
        world.add_link(edge, hub, LinkConfig { cost: Some(10 + index as u32), ..LinkConfig::default() });
        hub
    });
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &[edge]));
    simulation.set_interest(viewer, &[TRACK]);
    simulation.run_for(seconds(2))?;
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    Ok((hubs, edge, viewer, track))
}

#[test]
fn relay_with_many_links_needs_few_heartbeats_on_those_without_interest() {
    run_cases([()], |simulation, ()| {
        let (hubs, edge, ..) = start_hubs(simulation)?;
        let counts = count_writes(&mut simulation.world, hubs.map(|hub| [hub, edge]));
        ensure!(counts[0] >= 80 && counts.iter().filter(|count| **count <= 6).count() >= 8, "{counts:?}");
        Ok(())
    });
}

#[test]
fn idle_links_that_have_failed_with_the_upstream_add_no_whole_timeout() {
    run_cases((0..4_000).step_by(430), |simulation, &phase_ms| {
        let (hubs, _, viewer, track) = start_hubs(simulation)?;
        simulation.run_for(millis(phase_ms))?;
        simulation.begin_faults();
        hubs[..5].iter().for_each(|hub| simulation.world.pause_node(*hub));
        simulation.run_for(seconds(3))?;
        check_at_most("the stall", get_max_delay(simulation, viewer, track), millis(1_150))
    });
}

#[test]
fn relay_without_interest_notices_its_isolation_before_an_idle_heartbeat_is_due() {
    run_cases((0..4_000).step_by(430), |simulation, &phase_ms| {
        let (hubs, edge, viewer, _) = start_hubs(simulation)?;
        simulation.set_interest(viewer, &[]);
        simulation.run_for(millis(3_000 + phase_ms))?;
        simulation.begin_faults();
        hubs.iter().for_each(|hub| simulation.world.cut_link(*hub, edge));
        simulation.run_for(millis(1_100))?;
        let count = simulation.world.get_metrics(edge).counters["sessions_unusable"];
        ensure!(count == 10, "{count} links are unusable");
        Ok(())
    });
}

#[test]
fn relay_with_over_1024_sessions_halves_the_heartbeats_of_idle_ones() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let clients =
        Vec::from_iter((0..1_025).map(|index| world.add_subscriber(&format!("idle-{index}"), &[relay])));
    world.run_for(seconds(10));
    let counts = count_writes(world, [[clients[0], relay], [relay, clients[0]]]);
    assert!(counts.iter().all(|count| (2..=3).contains(count)), "{counts:?}");
    assert_eq!(world.sum_relay_counter("sessions_unusable"), 0);
}

#[test]
fn intermittent_shortage_of_a_dense_relay_is_reported_to_idle_clients_once() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let clients =
        Vec::from_iter((0..65).map(|index| world.add_subscriber(&format!("idle-{index}"), &[relay])));
    world.run_for(seconds(3));
    let count_batches = |world: &World| world.get_metrics(relay).counters["batches_sent"] as usize;
    let old_count = count_batches(world);
    for _ in 0..4 {
        for (is_short_of_cpu, duration_ms) in [(true, 300), (false, 2_700)] {
            set_cpu_shortage(world, relay, is_short_of_cpu);
            world.run_for(millis(duration_ms));
        }
    }
    // Each has three or four heartbeats.
    let count = count_batches(world) - old_count;
    assert!(count <= 5 * clients.len(), "{count} writes");
}

/// Returns two dense edges, and a subscriber of both.
fn start_dense_viewer(simulation: &mut Simulation) -> Result<([NodeId; 2], NodeId, TrackId)> {
    let (edges, viewer, track) = start_viewer(simulation, Duration::ZERO)?;
    (0..64).for_each(|index| _ = simulation.world.add_subscriber(&format!("idle-{index}"), &edges));
    simulation.run_for(seconds(2))?;
    Ok((edges, viewer, track))
}

#[test]
fn viewer_stays_on_a_late_relay_only_if_its_fallback_is_short_of_cpu_too() {
    run_cases([(1, 1), (2, 0)], |simulation, &(short_count, expected_move_count)| {
        let (edges, viewer, _) = start_dense_viewer(simulation)?;
        let count_moves = |world: &World| world.get_metrics(viewer).counters["standby_sessions_activated"];
        let old_count = count_moves(&simulation.world);
        edges[..short_count].iter().for_each(|edge| set_cpu_shortage(&mut simulation.world, *edge, true));
        simulation.run_for(seconds(1))?;
        simulation.begin_faults();
        simulation.world.pause_node(edges[0]);
        simulation.run_for(millis(1_500))?;
        let move_count = count_moves(&simulation.world) - old_count;
        ensure!(move_count == expected_move_count, "{move_count} moves");
        simulation.run_for(millis(600))?;
        ensure!(count_moves(&simulation.world) == old_count + 1, "the viewer has not moved");
        Ok(())
    });
}

#[test]
fn delay_from_a_shortage_of_cpu_adds_no_heartbeat() {
    run_cases([()], |simulation, ()| {
        let ([active, standby], viewer, _) = start_dense_viewer(simulation)?;
        [active, standby].into_iter().for_each(|edge| set_cpu_shortage(&mut simulation.world, edge, true));
        simulation.run_for(seconds(1))?;
        simulation.begin_faults();
        let world = &mut simulation.world;
        let count_batches = |world: &World| world.get_metrics(viewer).counters["batches_sent"];
        let (old_count, old_bytes) = (count_batches(world), world.get_written_bytes(standby, viewer));
        for _ in 0..20 {
            world.pause_node(active);
            world.run_for(millis(450));
            world.resume_node(active);
            world.run_for(millis(50));
        }
        let byte_count = world.get_written_bytes(standby, viewer) - old_bytes;
        ensure!(byte_count <= 40, "the standby has sent {byte_count} bytes");
        check_at_most("the viewer's writes", count_batches(world) - old_count, 18)
    });
}
