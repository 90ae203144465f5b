//! A client with two active sessions (L5).

use trackmesh_proto::Event;

use crate::common::*;
use crate::grid::*;

/// The relays are in different partitions, and only the nearer one has the track.
#[test]
fn removal_that_one_session_answers_first_interrupts_nothing() {
    run_cases([5, 40], |simulation, &delay_ms| {
        let world = &mut simulation.world;
        let [far_relay, near_relay] = ["far", "near"].map(|id| world.add_relay(id));
        let publisher = world.add_publisher("encoder", &[near_relay]);
        let subscriber =
            add_linked_subscriber(world, far_relay, LinkConfig::with_delay(millis(delay_ms)), None);
        world.add_link(subscriber, near_relay, LinkConfig::default());
        let stalling_pattern = TrackPattern { max_frame_count: 50, ..TrackPattern::with_frame_bytes(20) };
        let track = simulation.publish_track(publisher, "/a/score", stalling_pattern);
        simulation.set_interest(subscriber, &["/a/score"]);
        simulation.begin_faults();
        simulation.run_for(seconds(15))?;

        simulation.set_interest(subscriber, &["/a"]);
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(seconds(1))?;
        ensure!(list_transitions(simulation, subscriber, track)[1..] == ["uncovered"]);
        let edits =
            iter_events(simulation, subscriber).filter(|event| matches!(event, Event::EditApplied { .. }));
        ensure!(edits.count() == 3);
        Ok(())
    });
}

/// The new track makes the first relay an origin, and the two relays report that partition at different times.
#[test]
fn renamed_partition_does_not_reactivate_a_redundant_session() {
    run_cases([450, 550, 650], |simulation, &delay_ms| {
        let [first, second] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(15)));
        let publisher = simulation.world.add_publisher("encoder", &[first, second]);
        let subscriber = simulation.world.add_subscriber("viewer", &[second]);
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.world.cut_link(publisher, first);
        simulation.run_for(seconds(1))?;
        simulation.world.heal_link(publisher, first);
        simulation.run_for(millis(delay_ms))?;
        ensure!(simulation.world.get_metrics(publisher).counters["standby_sessions_activated"] == 1);

        simulation.publish_track(publisher, "/league/camera", TrackPattern::with_frame_bytes(1_000));
        simulation.run_for(seconds(3))?;
        ensure!(count_frames(simulation, subscriber) > 70);
        check_at_most("duplicate bytes", simulation.world.sum_relay_counter("duplicate_bytes_received"), 0)
    });
}
