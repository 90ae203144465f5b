//! A subscriber's fetches and `max_lag` around a reconnect or an overload.

use trackmesh_proto::{Event, GapReason};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

const SHORT_GROUPS: TrackPattern = TrackPattern { group_frames: 5, ..TrackPattern::with_frame_bytes(5_000) };

/// Requests each of `groups` by itself, and checks that all arrive. The oracle cannot follow this.
fn check_fetches(
    simulation: &mut Simulation,
    subscriber: NodeId,
    track: TrackId,
    groups: std::ops::Range<u64>,
) -> Result<()> {
    let (epoch, world) = (simulation.oracle.history.get_publication(track).epoch, &mut simulation.world);
    for group in groups.clone() {
        world.update_subscriber(subscriber, |core, now| {
            core.request_groups(now, parse_path(CAMERA), epoch, group..group + 1)
        });
    }
    let observations = collect_observations(world, seconds(12));
    let count = count_events(&observations, subscriber, |event| {
        matches!(event, Event::Fetched { result: Ok(_), .. })
    });
    ensure!(count == groups.clone().count(), "{count} of the groups {groups:?} were fetched");
    Ok(())
}

#[test]
fn fetch_waits_for_a_route_and_for_earlier_fetches() {
    run_cases(["listing", "restart", "queue"], |simulation, &cause| {
        let Chain { publisher, relays, mut subscriber } =
            Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(publisher, CAMERA, SHORT_GROUPS);
        simulation.run_for(millis(2_100))?;
        match cause {
            "listing" => subscriber = add_viewer(simulation, relays[2], "/league"),
            "restart" => {
                simulation.world.crash_node(relays[0]);
                simulation.run_for(seconds(1))?;
                simulation.world.restart_node(relays[0]);
            }
            _ => simulation
                .world
                .update_link(relays[2], subscriber, |link| link.bytes_per_second = Some(36_000)),
        }
        check_fetches(simulation, subscriber, track, 0..10)
    });
}

/// Returns a subscriber with a `max_lag` of 500 ms, whose link has carried two thirds of `track` for 4 s.
fn start_lagging_subscriber(simulation: &mut Simulation) -> Result<([NodeId; 2], TrackId)> {
    let Chain { publisher, relays: [.., edge], .. } =
        Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    let link = LinkConfig { bytes_per_second: Some(80_000), ..LinkConfig::default() };
    let subscriber = add_linked_subscriber(&mut simulation.world, edge, link, Some(millis(500)));
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(1))?;
    let track = simulation.publish_track(publisher, CAMERA, SHORT_GROUPS);
    simulation.run_for(seconds(4))?;
    Ok(([edge, subscriber], track))
}

#[test]
fn groups_that_max_lag_has_skipped_can_be_fetched() {
    run_cases([()], |simulation, ()| {
        let ([edge, subscriber], track) = start_lagging_subscriber(simulation)?;
        simulation.stop_sources();
        for _ in 0..75 {
            simulation.write_frame(track, true, 5_000);
            simulation.run_for(millis(40))?;
        }
        simulation.world.update_link(edge, subscriber, |link| link.bytes_per_second = None);
        simulation.run_for(seconds(1))?;
        let gap = list_gaps(simulation, subscriber).pop().filter(|gap| gap.reason == GapReason::Overload);
        let group = gap.context("no group was skipped")?.first_group;
        check_fetches(simulation, subscriber, track, group..group + 2)
    });
}

#[test]
fn max_lag_bounds_the_delay_after_a_reconnect() {
    run_cases([()], |simulation, ()| {
        let (ends @ [_, subscriber], track) = start_lagging_subscriber(simulation)?;
        Break::Reset.inject(&mut simulation.world, ends);
        simulation.run_for(seconds(3))?;
        Break::Reset.repair(&mut simulation.world, ends);
        simulation.run_for(seconds(4))?;
        let earlier_count = count_frames(simulation, subscriber);
        simulation.run_for(seconds(10))?;
        let delay = list_delays(simulation, subscriber, track).into_iter().skip(earlier_count).max();
        check_at_most("delay", delay.context("no frame was delivered")?, millis(1_500))
    });
}
