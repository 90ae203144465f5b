//! How soon a client reconnects while none of its relays answers.

use std::time::Duration;

use crate::common::*;

/// Restarts the publisher's relay after `outage`, while its fallback is powered off. Returns the longest
/// delay of a frame.
fn restart_beside_silent_fallback(outage: Duration) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(outage.as_millis() as u64);
    let world = &mut simulation.world;
    let [origin, fallback] = ["origin", "fallback"].map(|id| world.add_relay(id));
    let publisher = world.add_publisher("publisher", &[origin, fallback]);
    let subscriber = world.add_subscriber("subscriber", &[origin]);
    simulation.set_interest(subscriber, &["/"]);
    let track = simulation.publish_track(publisher, "/league/match-17/cam-4", TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;

    simulation.begin_faults();
    simulation.world.power_off_node(fallback);
    simulation.world.crash_node(origin);
    simulation.run_for(outage)?;
    simulation.world.restart_node(origin);
    simulation.end_faults(RECOVERY_TIME)?;
    Ok(get_max_delay(&simulation, subscriber, track))
}

#[test]
fn silent_fallback_does_not_delay_the_return_to_a_restarted_relay() {
    let outages = (500..=7_000).step_by(250).map(millis);
    let recovery_times = Vec::from_iter(outages.map(|outage| {
        let recovery_time = restart_beside_silent_fallback(outage).map(|delay| delay.saturating_sub(outage));
        println!("recovery after {outage:?}: {recovery_time:?}");
        recovery_time
    }));

    for recovery_time in recovery_times {
        assert!(recovery_time.unwrap() <= seconds(1));
    }
}

/// Edits follow `HELLO` at once, so a session can be active, and be the only one, before its relay has answered.
#[test]
fn subscriber_survives_a_crash_of_its_fallback_while_its_first_relay_has_not_answered()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(1);
    let [first, fallback] = ["first", "fallback"].map(|id| simulation.world.add_relay(id));
    let publisher = simulation.world.add_publisher("publisher", &[first]);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();
    simulation.world.pause_node(first);
    let subscriber = simulation.world.add_subscriber("subscriber", &[first, fallback]);
    for prefix in ["/cup", "/league"] {
        simulation.run_for(millis(200))?;
        simulation.set_interest(subscriber, &[prefix]);
    }
    simulation.run_for(millis(800))?;

    simulation.world.crash_node(fallback);
    simulation.run_for(millis(300))?;

    simulation.world.resume_node(first);
    simulation.publish_track(publisher, "/league/match-17/cam-4", TrackPattern::VIDEO);
    simulation.end_faults(RECOVERY_TIME)
}
