//! A flush fails if a lost link has cost a subscriber frames, and succeeds if a relay's stop has cost none (D9).

use std::time::Duration;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::publisher_exit::{FLUSH_TIMEOUT, check_flushed, flush_and_exit, wait_for_exit};
use crate::reception::*;

#[derive(Clone, Copy, Debug)]
enum Stop {
    Crash,
    Drain,
}

impl Stop {
    fn inject(self, simulation: &mut Simulation, relay: NodeId) -> Result<()> {
        match self {
            Self::Crash => simulation.world.crash_node(relay),
            Self::Drain => simulation.world.drain_relay(relay, seconds(2)),
        }
        while simulation.world.has_process(relay) {
            simulation.run_for(millis(10))?;
        }
        Ok(())
    }
}

/// Ends `track` and flushes. Requires both the flush's success and a whole delivery to equal `is_lossless`.
pub fn check_flush_result(
    simulation: &mut Simulation,
    [publisher, subscriber]: [NodeId; 2],
    track: TrackId,
    is_lossless: bool,
) -> Result<()> {
    simulation.end_track(track);
    simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
    wait_for_exit(simulation, publisher, FLUSH_TIMEOUT)?;
    let is_flushed = check_flushed(simulation).is_ok();
    let is_complete = Reception::new(simulation, subscriber, track)?.check_complete().is_ok();
    ensure!(
        (is_flushed, is_complete) == (is_lossless, is_lossless),
        "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
    );
    Ok(())
}

#[test]
fn survivor_of_two_relays_confirms() {
    let cases = iproduct!([Stop::Crash, Stop::Drain], [0, 1], [false, true]);
    run_cases(cases, |simulation, &(stop, stopped_index, starts_after_stop)| {
        let relays: [NodeId; 2] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &relays);
        let subscriber = simulation.world.add_subscriber("subscriber", &[relays[1], relays[0]]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        if starts_after_stop {
            stop.inject(simulation, relays[stopped_index])?;
            simulation.run_for(seconds(30))?;
        }
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        stop.inject(simulation, relays[stopped_index])?;
        simulation.run_for(seconds(4))?;
        check_flush_result(simulation, [publisher, subscriber], track, true)
    });
}

#[test]
fn relay_whose_only_hub_has_stopped_confirms_nothing() {
    run_cases([Stop::Crash, Stop::Drain], |simulation, stop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        stop.inject(simulation, chain.relays[1])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        check_flush_result(simulation, [chain.publisher, chain.subscriber], track, false)
    });
}

#[test]
fn flush_fails_exactly_if_the_outage_of_a_hub_loses_frames() {
    let cases = iproduct!([4, 7, 12, 18, 30], [1, 6, 35], [false, true], [false, true]);
    run_cases(cases, |simulation, &(outage_seconds, end_second, has_idle_neighbour, is_silent)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        if has_idle_neighbour {
            let relay = simulation.world.add_relay("idle");
            simulation.world.add_link(relay, chain.relays[0], LinkConfig::default());
        }
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
        inject_fault(&mut simulation.world, chain.relays[1]);
        for second in 0..55 {
            if second == outage_seconds {
                simulation.world.restart_node(chain.relays[1]);
            } else if second == end_second {
                simulation.end_track(track);
                simulation.world.flush_publisher(chain.publisher, FLUSH_TIMEOUT);
            }
            simulation.run_for(seconds(1))?;
        }
        let is_flushed = check_flushed(simulation).is_ok();
        let is_complete = Reception::new(simulation, chain.subscriber, track)?.check_complete().is_ok();
        ensure!(is_flushed == is_complete, "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}");
        ensure!(is_flushed || outage_seconds > 10, "the flush has failed within one retention");
        Ok(())
    });
}

/// What keeps a subscriber whole after the origin's link to its hub is lost for good.
#[derive(Clone, Copy, Debug)]
enum Detour {
    OtherHub,
    PublisherFallback,
    SubscriberFallback,
}

#[test]
fn lost_link_with_a_detour_fails_no_flush() {
    let detours = [Detour::OtherHub, Detour::PublisherFallback, Detour::SubscriberFallback];
    run_cases(iproduct!(detours, BREAKS, [1, 25].map(seconds)), |simulation, &(detour, kind, end_delay)| {
        let world = &mut simulation.world;
        let [spare, origin, hub, edge] = add_chain(world, LinkConfig::default());
        let (publisher_relays, subscriber_relays) = match detour {
            Detour::OtherHub => (vec![origin], vec![edge]),
            Detour::PublisherFallback => (vec![origin, hub], vec![edge]),
            Detour::SubscriberFallback => (vec![origin], vec![edge, origin]),
        };
        let publisher = world.add_publisher("publisher", &publisher_relays);
        let subscriber = world.add_subscriber("subscriber", &subscriber_relays);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        kind.inject(&mut simulation.world, [origin, hub]);
        if let Detour::OtherHub = detour {
            simulation.world.add_link(spare, edge, LinkConfig::default());
        }
        simulation.run_for(end_delay)?;
        check_flush_result(simulation, [publisher, subscriber], track, true)
    });
}

#[test]
fn restart_of_the_only_origin_during_a_flush_loses_nothing_and_succeeds() {
    let cases = iproduct!((0..10_000).step_by(700), [1_000, 2_000], [false, true], [false, true]);
    run_cases(cases, |simulation, &(crash_ms, outage_ms, is_silent, has_break)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;
        // The subscriber lacks the last second until the origin is down.
        let has_break = has_break && crash_ms < 7_000;
        if has_break {
            Break::Reset.inject(&mut simulation.world, chain.get_ends(Hop::Transit));
        }
        simulation.run_for(seconds(1))?;
        simulation.end_track(track);
        simulation.world.flush_publisher(chain.publisher, FLUSH_TIMEOUT);
        simulation.run_for(millis(crash_ms))?;
        let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
        inject_fault(&mut simulation.world, chain.relays[0]);
        if has_break {
            Break::Reset.repair(&mut simulation.world, chain.get_ends(Hop::Transit));
        }
        simulation.run_for(Duration::from_millis(outage_ms))?;
        simulation.world.restart_node(chain.relays[0]);
        wait_for_exit(simulation, chain.publisher, FLUSH_TIMEOUT)?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()?;
        check_flushed(simulation)
    });
}

fn check_isolation(simulation: &mut Simulation, &(outage_seconds, is_lossless): &(u64, bool)) -> Result<()> {
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.crash_node(chain.relays[1]);
    simulation.run_for(seconds(20))?;
    let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(outage_seconds))?;
    simulation.world.restart_node(chain.relays[1]);
    simulation.run_for(seconds(15))?;
    check_flush_result(simulation, [chain.publisher, chain.subscriber], track, is_lossless)
}

#[test]
fn flush_fails_if_a_track_began_in_an_isolation_that_outlasted_retention() {
    // The longer outage exceeds the 14 s that a connected publisher caches by 4 s.
    run_cases([(6, true), (18, false)], check_isolation);
}

#[test]
fn flush_succeeds_after_an_isolation_that_has_lost_nothing() {
    run_cases([(12, true), (14, true)], check_isolation);
}

#[test]
fn records_that_a_crashed_origin_had_not_forwarded_outlast_its_restart() {
    run_cases(iproduct!([2, 5], [1, 4, 7, 12]), |simulation, &(cut_seconds, outage_seconds)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(seconds(cut_seconds))?;
        simulation.world.crash_node(chain.relays[0]);
        Break::Silent.repair(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(seconds(outage_seconds))?;
        simulation.world.restart_node(chain.relays[0]);
        simulation.run_for(seconds(15))?;
        check_flush_result(simulation, [chain.publisher, chain.subscriber], track, outage_seconds < 10)
    });
}

#[test]
fn hub_that_crashes_again_before_its_edge_returns_is_no_leaf() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.cut_link(chain.relays[1], chain.relays[2]);
    simulation.world.restart_node(chain.relays[1]);
    simulation.run_for(seconds(1))?;
    simulation.world.crash_node(chain.relays[1]);
    let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(1))?;
    check_flush_result(simulation, [chain.publisher, chain.subscriber], track, false)
}

/// How an origin loses its path to the subscriber, such that the last link to close is that of a relay with no other.
#[derive(Clone, Copy, Debug)]
enum Isolation {
    SilentHubThenLeaf,
    HubLosesItsEdgeFirst,
}

#[test]
fn stop_of_a_leaf_hides_no_earlier_loss_of_a_link() {
    run_cases([Isolation::SilentHubThenLeaf, Isolation::HubLosesItsEdgeFirst], |simulation, isolation| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let last_relay = match isolation {
            Isolation::SilentHubThenLeaf => {
                let leaf = simulation.world.add_relay("leaf");
                simulation.world.add_link(leaf, chain.relays[0], LinkConfig::default());
                simulation.run_for(seconds(3))?;
                Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Origin));
                leaf
            }
            Isolation::HubLosesItsEdgeFirst => {
                Break::Reset.inject(&mut simulation.world, chain.get_ends(Hop::Transit));
                chain.relays[1]
            }
        };
        simulation.run_for(millis(1_500))?;
        simulation.world.crash_node(last_relay);
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        check_flush_result(simulation, [chain.publisher, chain.subscriber], track, false)
    });
}

#[test]
fn long_silence_between_two_relays_fails_only_a_track_that_the_other_may_want() {
    run_cases([false, true], |simulation, &starts_in_outage| {
        let relays: [NodeId; 2] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &relays[..1]);
        let subscriber = add_viewer(simulation, relays[usize::from(starts_in_outage)], "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        if starts_in_outage {
            Break::Silent.inject(&mut simulation.world, relays);
        }
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(5))?;
        if !starts_in_outage {
            Break::Silent.inject(&mut simulation.world, relays);
        }
        simulation.run_for(seconds(15))?;
        Break::Silent.repair(&mut simulation.world, relays);
        simulation.run_for(seconds(4))?;
        check_flush_result(simulation, [publisher, subscriber], track, !starts_in_outage)
    });
}

#[test]
fn viewer_that_narrows_as_it_moves_fails_no_flush() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let [edge, origin, fallback] = add_chain(&mut simulation.world, LinkConfig::default());
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge, fallback]);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(3))?;
    let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();
    simulation.world.crash_node(edge);
    simulation.set_interest(subscriber, &[CAMERA]);
    simulation.run_for(seconds(3))?;
    check_flush_result(simulation, [publisher, subscriber], track, true)
}

// Bug 826 is open: the silent relay may have subscribers.
#[test]
#[should_panic(expected = "`is_flushed` is false, `is_complete` is true")]
fn survivor_of_two_relays_confirms_if_the_other_falls_silent() {
    let cases = iproduct!([0, 1], [0, 1], [1, 20].map(seconds));
    run_cases(cases, |simulation, &(silent_index, subscriber_index, end_delay)| {
        let relays: [NodeId; 2] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &relays);
        let subscriber_relays = [relays[subscriber_index], relays[1 - subscriber_index]];
        let subscriber = simulation.world.add_subscriber("subscriber", &subscriber_relays);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(5))?;
        simulation.begin_faults();
        simulation.world.power_off_node(relays[silent_index]);
        simulation.run_for(end_delay)?;
        check_flush_result(simulation, [publisher, subscriber], track, true)
    });
}

#[test]
fn flush_of_two_separated_relays_succeeds_only_if_its_publisher_reaches_both() {
    run_cases(
        iproduct!([false, true], [false, true], [1, 20]),
        |simulation, &(reaches_both, starts_in_outage, end_second)| {
            let relays: [NodeId; 2] = add_chain(&mut simulation.world, LinkConfig::default());
            let publisher =
                simulation.world.add_publisher("publisher", &relays[..=usize::from(reaches_both)]);
            simulation.run_for(seconds(3))?;
            simulation.begin_faults();
            simulation.oracle.conditions.allows_loss = true;
            let earlier_track =
                (!starts_in_outage).then(|| simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO));
            simulation.run_for(seconds(5))?;
            Break::Silent.inject(&mut simulation.world, relays);
            simulation.run_for(seconds(3))?;
            let subscriber = add_viewer(simulation, relays[1], "/league");
            simulation.run_for(seconds(2))?;
            let track = earlier_track
                .unwrap_or_else(|| simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO));
            simulation.run_for(seconds(end_second))?;
            simulation.end_track(track);
            let is_flushed = flush_and_exit(simulation, publisher).is_ok();
            let has_frames = simulation.observations.iter().any(|entry| {
                entry.1 == subscriber
                    && matches!(entry.2, Observation::Subscriber(trackmesh_proto::Event::Frame(_)))
            });
            ensure!(
                [is_flushed, has_frames] == [reaches_both; 2],
                "`is_flushed` is {is_flushed}, `has_frames` is {has_frames}"
            );
            Ok(())
        },
    );
}

#[test]
fn outage_of_the_only_origin_late_in_a_flush_fails_it_only_after_one_retention() {
    let cases = iproduct!([6_000, 8_000, 9_000], [4, 7, 12], [false, true]);
    run_cases(cases, |simulation, &(crash_ms, outage_seconds, is_silent)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;
        simulation.end_track(track);
        simulation.world.flush_publisher(chain.publisher, 3 * RETENTION);
        simulation.run_for(millis(crash_ms))?;
        let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
        inject_fault(&mut simulation.world, chain.relays[0]);
        simulation.run_for(seconds(outage_seconds))?;
        simulation.world.restart_node(chain.relays[0]);
        wait_for_exit(simulation, chain.publisher, RETENTION)?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()?;
        let is_flushed = check_flushed(simulation).is_ok();
        ensure!(is_flushed == (outage_seconds < 10), "`is_flushed` is {is_flushed}");
        Ok(())
    });
}

// Bug 826 is open: a subscriber may have been cut off until the crash.
#[test]
#[should_panic(expected = "the flush did not succeed")]
fn long_outage_of_the_only_origin_fails_no_flush_whose_frames_were_delivered() {
    run_cases([seconds(12)], |simulation, &outage| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;
        simulation.end_track(track);
        simulation.world.flush_publisher(chain.publisher, 3 * RETENTION);
        simulation.run_for(seconds(6))?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()?;
        simulation.world.crash_node(chain.relays[0]);
        simulation.run_for(outage)?;
        simulation.world.restart_node(chain.relays[0]);
        wait_for_exit(simulation, chain.publisher, RETENTION)?;
        check_flushed(simulation)
    });
}

// Bug 826 is open: a publisher knows the start of an outage only to within a heartbeat, and its end only after a delay.
#[test]
#[should_panic(expected = "`is_flushed` is false, `is_complete` is true")]
fn outage_that_ends_just_before_frames_expire_fails_no_flush() {
    run_cases((12_000..16_000).step_by(200), |simulation, &outage_ms| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.world.crash_node(chain.relays[1]);
        simulation.run_for(millis(outage_ms))?;
        simulation.world.restart_node(chain.relays[1]);
        simulation.run_for(RETENTION)?;
        simulation.end_track(track);
        let is_flushed = flush_and_exit(simulation, chain.publisher).is_ok();
        let is_complete = Reception::new(simulation, chain.subscriber, track)?.check_complete().is_ok();
        ensure!(is_flushed || !is_complete, "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}");
        Ok(())
    });
}
