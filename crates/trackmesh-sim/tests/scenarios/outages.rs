//! What begins or ends during an outage, and must still arrive after it (P1).

use trackmesh_proto::{Epoch, Event, Limits, RelayConfig, Timers};

use crate::common::*;

const TRACK: &str = "/league/match-17/cam-4/720p";

/// The outage spans the start of group 1 of one track, and of group 0 of another.
#[test]
fn oversized_group_that_began_during_an_outage_is_recovered() -> CheckResult {
    for failed_index in 0..3 {
        for inject_fault in [World::crash_node, World::pause_node] {
            let mut simulation = Simulation::new(1);
            let world = &mut simulation.world;
            let limits = Limits::default().with_max_group_bytes(64 << 10);
            let relays = ["origin", "transit", "edge"].map(|id| add_limited_relay(world, id, limits.clone()));
            relays.windows(2).for_each(|pair| world.add_link(pair[1], pair[0], LinkConfig::default()));
            let publisher = world.add_publisher("publisher", &relays[..1]);
            let subscriber = world.add_subscriber("subscriber", &relays[2..]);
            let pattern = TrackPattern { group_frames: 200, ..TrackPattern::with_frame_bytes(8_000) };
            simulation.set_interest(subscriber, &["/"]);
            simulation.run_for(seconds(2))?;
            simulation.publish_track(publisher, TRACK, pattern);
            simulation.run_for(millis(7_500))?;

            simulation.begin_faults();
            inject_fault(&mut simulation.world, relays[failed_index]);
            simulation.publish_track(publisher, "/league/match-17/cam-5/720p", pattern);
            simulation.run_for(seconds(3))?;
            simulation.world.restart_node(relays[failed_index]);
            simulation.end_faults(RECOVERY_TIME)?;

            assert!(list_gaps(&simulation, subscriber).is_empty());
        }
    }
    Ok(())
}

/// One track is running when the partition begins, and the other begins during it.
#[test]
fn records_of_a_crashed_publisher_arrive_after_a_partition() -> CheckResult {
    for cut_hop in 0..3 {
        let mut simulation = Simulation::new(1);
        let [origin, transit, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let [subscriber, newcomer] =
            ["subscriber", "newcomer"].map(|name| simulation.world.add_subscriber(name, &[edge]));
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(2))?;
        let old_track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(millis(1_800))?;

        simulation.begin_faults();
        let nodes = [origin, transit, edge, subscriber];
        simulation.world.cut_link(nodes[cut_hop], nodes[cut_hop + 1]);
        let new_track =
            simulation.publish_track(publisher, "/league/match-17/cam-5/720p", TrackPattern::VIDEO);
        simulation.run_for(millis(420))?;
        simulation.world.crash_node(publisher);
        simulation.run_for(millis(4_500))?;
        simulation.world.heal_link(nodes[cut_hop], nodes[cut_hop + 1]);
        simulation.set_interest(newcomer, &["/"]);
        simulation.end_faults(seconds(15))?;

        for track in [old_track, new_track] {
            let frame_count = simulation.oracle.history.get_publication(track).frames.len();
            assert_eq!(list_delays(&simulation, subscriber, track).len(), frame_count);
            assert!(
                list_transitions(&simulation, subscriber, track)
                    .ends_with(&["interrupted".into(), "lost".into()])
            );
            assert!(list_transitions(&simulation, newcomer, track).is_empty());
        }
    }
    Ok(())
}

/// Each message is a read of its own, so the epochs of the path are withdrawn and announced one by
/// one. The run is long enough for relays to reuse the table entries of earlier epochs.
#[test]
fn successive_epochs_all_arrive_after_an_outage() -> CheckResult {
    for (seed, is_between_epochs) in (0..40).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut simulation = Simulation::new(seed);
        let world = &mut simulation.world;
        let link = LinkConfig {
            send_buffer_bytes: 1,
            bytes_per_second: Some(1_000_000),
            ..LinkConfig::with_delay(millis(10))
        };
        let [origin, edge] = add_chain(world, link);
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = add_linked_subscriber(world, edge, link, None);
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();

        let mut frame_count = 0;
        for step in 0..seed + 4 {
            let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
            simulation.run_for(millis(300))?;
            if step == seed && !is_between_epochs {
                simulation.world.cut_link(origin, edge);
            }
            simulation.run_for(millis(430))?;
            simulation.end_track(track);
            frame_count += simulation.oracle.history.get_publication(track).frames.len();
            if step == seed && is_between_epochs {
                simulation.run_for(millis(50))?;
                simulation.world.cut_link(origin, edge);
            }
        }
        simulation.publish_track(
            publisher,
            TRACK,
            TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO },
        );
        simulation.world.heal_link(origin, edge);
        simulation.end_faults(RECOVERY_TIME)?;

        assert_eq!(count_frames(&simulation, subscriber), frame_count + 1, "seed {seed}");
    }
    Ok(())
}

/// Returns a publisher, two relays and a subscriber, with a round trip of 240 ms.
fn add_distant_subscriber(simulation: &mut Simulation) -> [NodeId; 4] {
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(120)));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/"]);
    [publisher, origin, edge, subscriber]
}

/// Publishes `count` epochs of 100 ms each.
fn publish_epochs(
    simulation: &mut Simulation,
    publisher: NodeId,
    count: usize,
) -> Result<Vec<TrackId>, Violation> {
    let publish_epoch = |_| {
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(millis(100))?;
        simulation.end_track(track);
        Ok(track)
    };
    (0..count).map(publish_epoch).collect()
}

#[test]
fn epochs_shorter_than_the_round_trip_all_arrive_after_an_outage() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();

    simulation.world.cut_link(origin, edge);
    let mut tracks = publish_epochs(&mut simulation, publisher, 48)?;
    simulation.world.heal_link(origin, edge);
    tracks.extend(publish_epochs(&mut simulation, publisher, 150)?);
    simulation.end_faults(seconds(1))?;

    assert!(list_gaps(&simulation, subscriber).is_empty());
    for track in tracks {
        assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0", "finished"]);
    }
    Ok(())
}

/// The first epoch is announced as ended, so it needs a fetch, which the cut blocks. The next arrives whole.
#[test]
fn epochs_wait_for_the_fetch_of_an_ended_one_across_a_one_way_cut() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
    simulation.publish_track(publisher, "/league/match-17/cam-5/720p", TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();

    simulation.world.cut_direction(edge, origin);
    let mut tracks = vec![simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO)];
    simulation.end_track(tracks[0]);
    simulation.run_for(millis(100))?;
    tracks.extend(publish_epochs(&mut simulation, publisher, 1)?);
    simulation.run_for(seconds(3))?;
    simulation.world.heal_direction(edge, origin);
    simulation.end_faults(RECOVERY_TIME)?;

    for track in tracks {
        let frame_count = simulation.oracle.history.get_publication(track).frames.len();
        assert!(frame_count > 0);
        assert_eq!(list_delays(&simulation, subscriber, track).len(), frame_count);
    }
    Ok(())
}

/// The second outage begins between the announcements and the answers to the fetches.
#[test]
fn announced_epochs_are_delivered_or_reported_after_a_second_outage() -> CheckResult {
    for (outage_duration, lost_count) in [(seconds(2), 0), (seconds(25), 4)] {
        let mut simulation = Simulation::new(1);
        simulation.oracle.conditions.allows_loss = lost_count > 0;
        let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.world.cut_link(origin, edge);
        let tracks = publish_epochs(&mut simulation, publisher, 10)?;
        simulation.world.heal_link(origin, edge);
        while list_transitions(&simulation, subscriber, tracks[0]).is_empty() {
            simulation.run_for(millis(10))?;
        }

        simulation.world.cut_link(origin, edge);
        simulation.run_for(outage_duration)?;
        simulation.world.heal_link(origin, edge);
        simulation.end_faults(RECOVERY_TIME)?;

        // The edge has the later epochs from the live stream.
        let (lost_tracks, delivered_tracks) = tracks.split_at(lost_count);
        for &track in lost_tracks {
            let epoch = simulation.oracle.history.get_publication(track).epoch;
            let gap_count =
                list_gaps(&simulation, subscriber).iter().filter(|gap| gap.epoch == epoch).count();
            let end = list_transitions(&simulation, subscriber, track).pop();
            assert!(matches!((end.as_deref(), gap_count), (Some("finished"), 1) | (Some("skipped"), 0)));
        }
        for &track in delivered_tracks {
            assert_eq!(list_delays(&simulation, subscriber, track).len(), 3);
            assert_eq!(list_transitions(&simulation, subscriber, track).pop().as_deref(), Some("finished"));
        }
    }
    Ok(())
}

/// The stopped epoch is announced only after the outage, when a younger one is being delivered.
#[test]
fn epoch_that_expires_behind_a_running_epoch_is_reported() -> CheckResult {
    for is_ended in [true, false] {
        let mut simulation = Simulation::new(1);
        let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
        let successor = simulation.world.add_publisher("successor", &[edge]);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();

        simulation.world.cut_link(origin, edge);
        let stopped_track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let running_track = simulation.publish_track(successor, TRACK, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        if is_ended {
            simulation.end_track(stopped_track);
        } else {
            simulation.world.crash_node(publisher);
        }
        simulation.world.heal_link(origin, edge);
        simulation.end_faults(seconds(15))?;

        assert_eq!(list_transitions(&simulation, subscriber, stopped_track), ["skipped"]);
        assert_eq!(list_transitions(&simulation, subscriber, running_track), ["started at 0"]);
    }
    Ok(())
}

/// The origin of the younger epoch dies during the 500 ms that the running epoch gets for its tail.
#[test]
fn epoch_that_is_withdrawn_behind_a_running_epoch_is_reported() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let timers = Timers::default().with_grace_period(millis(100));
    let origin = world.add_relay("origin");
    let edge = world
        .add_node(NodeConfig::Relay(RelayConfig { timers, ..RelayConfig::new("edge".parse().unwrap()) }));
    world.add_link(edge, origin, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[edge]);
    let successor = world.add_publisher("successor", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(2))?;
    let running_track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();

    let withdrawn_track = simulation.publish_track(successor, TRACK, TrackPattern::VIDEO);
    simulation.run_for(millis(200))?;
    simulation.world.crash_node(origin);
    // The epoch may return within one retention.
    simulation.end_faults(Timers::default().retention)?;

    assert_eq!(list_transitions(&simulation, subscriber, withdrawn_track), ["skipped"]);
    assert_eq!(list_transitions(&simulation, subscriber, running_track), ["started at 0"]);
    Ok(())
}

#[test]
fn epochs_that_have_ended_wait_for_an_end_that_a_break_delays() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
    let successor = simulation.world.add_publisher("successor", &[edge]);
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();

    simulation.world.cut_link(edge, origin);
    simulation.run_for(millis(100))?;
    simulation.end_track(track);
    publish_epochs(&mut simulation, successor, 1)?;
    simulation.run_for(seconds(3))?;
    simulation.world.heal_link(edge, origin);
    simulation.end_faults(RECOVERY_TIME)?;

    let frame_count = simulation.oracle.history.get_publication(track).frames.len();
    assert_eq!(list_delays(&simulation, subscriber, track).len(), frame_count);
    Ok(())
}

/// For some start times, the first epoch expires between its announcement and its fetch.
#[test]
fn epochs_do_not_wait_for_one_that_expires_after_a_long_break() -> CheckResult {
    for start_millis in (3_000..9_000).step_by(100) {
        let mut simulation = Simulation::new(1);
        simulation.oracle.conditions.allows_loss = true;
        let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();

        simulation.world.cut_link(edge, origin);
        simulation.run_for(millis(start_millis))?;
        let expiring_track = publish_epochs(&mut simulation, publisher, 1)?[0];
        simulation.run_for(millis(14_000 - start_millis))?;
        let tracks = publish_epochs(&mut simulation, publisher, 1)?;
        simulation.world.heal_link(edge, origin);
        simulation.run_for(seconds(7))?;

        assert!(!list_delays(&simulation, subscriber, tracks[0]).is_empty(), "start at {start_millis} ms");
        assert!(
            !list_transitions(&simulation, subscriber, expiring_track).is_empty(),
            "start at {start_millis} ms"
        );
    }
    Ok(())
}

#[test]
fn epochs_keep_their_order_behind_a_stalled_link() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [publisher, origin, edge, subscriber] = add_distant_subscriber(&mut simulation);
    publish_epochs(&mut simulation, publisher, 1)?;
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();

    simulation.world.cut_link(edge, origin);
    let mut epochs = Vec::new();
    // Each epoch is announced at a greater age than the one before.
    for pause_millis in [0, 10, 20] {
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.world.pause_node(publisher);
        simulation.run_for(millis(pause_millis))?;
        simulation.world.resume_node(publisher);
        simulation.run_for(millis(100))?;
        simulation.end_track(track);
        epochs.push(simulation.oracle.history.get_publication(track).epoch);
    }
    simulation.run_for(millis(100))?;
    simulation.world.heal_link(edge, origin);
    simulation.end_faults(RECOVERY_TIME)?;

    assert_eq!(list_started_epochs(&simulation, subscriber)[1..], epochs);
    Ok(())
}

#[test]
fn epochs_keep_their_order_when_their_ends_arrive_out_of_order() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [publisher, _, _, subscriber] = add_distant_subscriber(&mut simulation);
    simulation.run_for(seconds(3))?;
    let first = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(1))?;
    let second = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(millis(100))?;
    let third = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    for track in [third, first, second] {
        simulation.run_for(millis(50))?;
        simulation.end_track(track);
    }
    simulation.run_for(seconds(1))?;

    let epochs = [first, second, third].map(|track| simulation.oracle.history.get_publication(track).epoch);
    assert_eq!(list_started_epochs(&simulation, subscriber), epochs);
    Ok(())
}

fn list_started_epochs(simulation: &Simulation, subscriber: NodeId) -> Vec<Epoch> {
    let get_epoch = |event: &Event| match event {
        Event::TrackStarted { epoch, .. } => Some(*epoch),
        _ => None,
    };
    iter_events(simulation, subscriber).filter_map(get_epoch).collect()
}

/// The subscriber asks for its first group while the edge is between two upstreams.
#[test]
fn late_join_during_a_failover_starts_at_the_group_of_its_edit() -> CheckResult {
    for crash_delay in (0..300).step_by(50) {
        let mut simulation = Simulation::new(1);
        let [origin, primary, backup, edge] = add_diamond(&mut simulation.world);
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
        for peer in [subscriber, backup] {
            simulation.world.update_link(peer, edge, |link| link.delay = millis(100));
        }
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(millis(20_600))?;

        simulation.begin_faults();
        simulation.world.pause_node(origin);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(millis(650))?;
        simulation.world.resume_node(origin);
        simulation.run_for(millis(crash_delay))?;
        simulation.world.crash_node(primary);
        simulation.run_for(seconds(3))?;
        assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 20"], "{crash_delay} ms");
    }
    Ok(())
}
