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
