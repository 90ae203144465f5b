//! Distant relays that crash or go silent in turn, so that each path works only briefly (P1, P4).

use std::time::Duration;

use trackmesh_sim::scenario::Fault;

use crate::common::*;
use crate::fixtures::finish_tracks;
use crate::grid::*;
use crate::reception::*;

/// Long enough for unrepaired records to expire.
const FAULT_DURATION: Duration = seconds(30);

/// The nodes that have a link to each of the two transit relays.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Topology {
    /// An origin and an edge relay dial them.
    DialledDiamond,
    /// They dial an origin and an edge relay.
    DiallingDiamond,
    /// An origin and the subscriber dial them.
    Subscriber,
    /// The publisher and an edge relay dial them.
    Publisher,
}

#[derive(Clone, Copy, Debug)]
enum Failure {
    Crash,
    PowerLoss,
    Pause,
    UpstreamCut,
    DownstreamCut,
}

const DIAMONDS: [Topology; 2] = [Topology::DialledDiamond, Topology::DiallingDiamond];
const CLIENTS: [Topology; 2] = [Topology::Subscriber, Topology::Publisher];
const SILENCES: [Failure; 3] = [Failure::Pause, Failure::UpstreamCut, Failure::DownstreamCut];

/// The durations are each link's round trip, and how long each relay fails.
type Case = (Topology, Failure, Duration, Duration);

/// Returns the longest stall, and the longest time from a frame to the next event.
fn run_flapping(
    simulation: &mut Simulation,
    &(topology, failure, round_trip, period): &Case,
    allows_loss: bool,
) -> Result<[Duration; 2]> {
    let world = &mut simulation.world;
    let transits = ["left", "right"].map(|id| world.add_relay(id));
    let origin = (topology != Topology::Publisher).then(|| world.add_relay("origin"));
    let edge = (topology != Topology::Subscriber).then(|| world.add_relay("edge"));
    let publisher = world.add_publisher("publisher", origin.as_slice());
    let subscriber = world.add_subscriber("subscriber", edge.as_slice());
    let (source, sink) = (origin.unwrap_or(publisher), edge.unwrap_or(subscriber));
    for (transit, node) in iproduct!(transits, [source, sink]) {
        let ends = if topology == Topology::DiallingDiamond { [transit, node] } else { [node, transit] };
        world.add_link(
            ends[0],
            ends[1],
            LinkConfig { has_tls: true, ..LinkConfig::with_delay(round_trip / 2) },
        );
    }
    simulation.set_interest(subscriber, &["/"]);
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = allows_loss;
    simulation.run_for(seconds(3))?;
    let tracks = [1, 25, 300].map(|group_frames| {
        let pattern = TrackPattern { group_frames, ..TrackPattern::VIDEO };
        simulation.publish_track(publisher, &format!("/league/match-17/{group_frames}"), pattern)
    });
    simulation.run_for(seconds(3))?;

    for transit in transits.into_iter().cycle().take(FAULT_DURATION.div_duration_f64(period) as usize) {
        let fault = match failure {
            Failure::Crash => Fault::Crash(transit),
            Failure::PowerLoss => Fault::PowerLoss(transit),
            Failure::Pause => Fault::Pause(transit),
            Failure::UpstreamCut => Fault::Cut([source, transit]),
            Failure::DownstreamCut => Fault::Cut([sink, transit]),
        };
        fault.inject(&mut simulation.world, period);
        simulation.run_for(period)?;
        fault.repair(&mut simulation.world);
    }
    finish_tracks(simulation)?;

    let (mut stall, mut silence) = (Duration::ZERO, Duration::ZERO);
    for track in tracks {
        let reception = Reception::new(simulation, subscriber, track)?;
        if allows_loss { reception.check_losses_reported() } else { reception.check_complete() }?;
        reception.check_last_transition(&["finished"])?;
        stall = stall.max(reception.get_longest_stall());
        silence = silence.max(reception.check_silence()?);
    }
    Ok([stall, silence])
}

fn run_grid(cases: impl Iterator<Item = Case>, allows_loss: bool) {
    let results = run_cases(cases, |simulation, case| run_flapping(simulation, case, allows_loss));
    print_maximum("stall", results.iter().map(|result| result[0]));
    print_maximum("time without a frame or a notice", results.iter().map(|result| result[1]));
}

fn iter_long_periods() -> impl Iterator<Item = Duration> + Clone {
    (1_800..=3_000).step_by(100).map(millis)
}

#[test]
fn nothing_is_lost_when_transit_relays_crash_in_turn() {
    run_grid(iproduct!(DIAMONDS, [Failure::Crash], [150, 250].map(millis), iter_long_periods()), false);
}

#[test]
fn nothing_is_lost_when_the_relays_of_a_client_crash_in_turn() {
    run_grid(iproduct!(CLIENTS, [Failure::Crash], [150, 250].map(millis), iter_long_periods()), false);
}

#[test]
fn nothing_is_lost_when_the_relays_of_a_client_are_silent_in_turn() {
    run_grid(iproduct!(CLIENTS, SILENCES, [millis(250)], iter_long_periods()), false);
}

#[test]
fn nothing_is_lost_when_transit_relays_are_silent_in_turn() {
    run_grid(iproduct!(DIAMONDS, SILENCES, [millis(250)], iter_long_periods()), false);
}

#[test]
fn subscriber_is_notified_when_paths_are_too_brief_to_deliver() {
    let topologies = DIAMONDS.into_iter().chain(CLIENTS);
    let failures = [Failure::Crash, Failure::PowerLoss].into_iter().chain(SILENCES);
    let periods = [400, 600, 800, 1_000, 1_300, 2_000].map(millis);
    run_grid(iproduct!(topologies, failures, [150, 250].map(millis), periods), true);
}
