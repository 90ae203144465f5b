//! A listing is complete only with that of a fallback in another partition (E5, L5).

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

#[test]
fn synced_waits_for_the_fallback_of_an_isolated_relay() {
    run_cases(iproduct!([1, 100].map(millis), [false, true]), |simulation, &(delay, has_local_track)| {
        let [isolated, hub, healthy] = add_chain(&mut simulation.world, LinkConfig::default());
        let track_count = 1 + usize::from(has_local_track);
        for (index, relay) in [hub, isolated].into_iter().take(track_count).enumerate() {
            let publisher = simulation.world.add_publisher(&format!("publisher-{index}"), &[relay]);
            simulation.publish_track(publisher, &format_track_path("/league", index), TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        Break::Reset.inject(&mut simulation.world, [isolated, hub]);
        simulation.run_for(seconds(4))?;
        let subscriber = simulation.world.add_subscriber("subscriber", &[isolated]);
        simulation.world.add_link(subscriber, healthy, LinkConfig::with_delay(delay));
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;

        let events = iter_events(simulation, subscriber).collect_vec();
        let index =
            events.iter().position(|event| matches!(event, Event::Synced { .. })).context("no `Synced`")?;
        let start_count =
            events[..index].iter().filter(|event| matches!(event, Event::TrackStarted { .. })).count();
        ensure!(start_count == track_count, "{start_count} of {track_count} tracks start before `Synced`");
        Ok(())
    });
}
