//! Two paths that fail in turn, so that exactly one works at any time (P1).

use std::time::Duration;

use trackmesh_proto::ClientConfig;
use trackmesh_sim::scenario::Fault;

use crate::common::*;

/// Long enough for unrepaired records to expire.
const FAULT_DURATION: Duration = seconds(30);

/// A client that dials the two transit relays itself, instead of an origin or an edge relay.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Client {
    Publisher,
    Subscriber,
}

/// How the path through one transit relay fails.
#[derive(Clone, Copy, Debug)]
enum Failure {
    Pause,
    UpstreamCut,
    DownstreamCut,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    client: Option<Client>,
    failure: Failure,
    period: Duration,
    delay: Duration,
}

/// Returns the longest delay of a frame.
fn run_case(case: Case) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(case.period.as_millis() as u64);
    let world = &mut simulation.world;
    let link = LinkConfig::with_delay(case.delay);
    let transits = ["left", "right"].map(|id| world.add_relay(id));
    let config = ClientConfig { name: "client".into(), ..ClientConfig::default() };
    let (source, publisher) = if case.client == Some(Client::Publisher) {
        let publisher = world.add_node(NodeConfig::Publisher(config.clone()));
        (publisher, publisher)
    } else {
        let origin = world.add_relay("origin");
        (origin, world.add_publisher("publisher", &[origin]))
    };
    let (sink, subscriber) = if case.client == Some(Client::Subscriber) {
        let subscriber = world.add_node(NodeConfig::Subscriber(config));
        (subscriber, subscriber)
    } else {
        let edge = world.add_relay("edge");
        (edge, world.add_subscriber("subscriber", &[edge]))
    };
    for transit in transits {
        for node in [source, sink] {
            world.add_link(node, transit, LinkConfig { has_tls: !world.is_relay(node), ..link });
        }
    }
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(2))?;
    let tracks = [1, 25, 300].map(|group_frames| {
        let pattern = TrackPattern { group_frames, ..TrackPattern::VIDEO };
        simulation.publish_track(publisher, &format!("/league/match-17/{group_frames}"), pattern)
    });
    simulation.run_for(seconds(2))?;

    simulation.begin_faults();
    let period_count = FAULT_DURATION.div_duration_f64(case.period) as usize;
    for transit in transits.into_iter().cycle().take(period_count) {
        let fault = match case.failure {
            Failure::Pause => Fault::Pause(transit),
            Failure::UpstreamCut => Fault::Cut([source, transit]),
            Failure::DownstreamCut => Fault::Cut([sink, transit]),
        };
        fault.inject(&mut simulation.world, case.period);
        simulation.run_for(case.period)?;
        fault.repair(&mut simulation.world);
    }
    simulation.end_faults(RECOVERY_TIME)?;
    simulation.wait_until(millis(50), seconds(3), mesh::check_agreement)?;
    Ok(tracks
        .map(|track| get_max_delay(&simulation, subscriber, track))
        .into_iter()
        .fold(Duration::ZERO, Ord::max))
}

/// Runs periods from 0.3 to 3 s. Windows of loss are narrowest just above the liveness timeouts.
fn sweep_periods(client: Option<Client>, delay: Duration) {
    for failure in [Failure::Pause, Failure::UpstreamCut, Failure::DownstreamCut] {
        let periods =
            (300..=3_000).step_by(100).chain((730..1_000).step_by(20)).chain((2_050..2_500).step_by(100));
        let delays = periods.map(millis).map(|period| {
            let case = Case { client, failure, period, delay };
            run_case(case).unwrap_or_else(|violation| panic!("{case:?}: {violation}"))
        });
        println!("longest delay with {client:?}, {failure:?}, {delay:?}: {:?}", delays.max());
    }
}

#[test]
fn relays_lose_nothing_when_paths_fail_in_turn() {
    sweep_periods(None, millis(30));
}

#[test]
fn distant_relays_lose_nothing_when_paths_fail_in_turn() {
    sweep_periods(None, millis(125));
}

#[test]
fn publisher_loses_nothing_when_paths_fail_in_turn() {
    sweep_periods(Some(Client::Publisher), millis(30));
}

#[test]
fn subscriber_loses_nothing_when_paths_fail_in_turn() {
    sweep_periods(Some(Client::Subscriber), millis(30));
}

#[test]
fn distant_publisher_loses_nothing_when_paths_fail_in_turn() {
    sweep_periods(Some(Client::Publisher), millis(125));
}

#[test]
fn distant_subscriber_loses_nothing_when_paths_fail_in_turn() {
    sweep_periods(Some(Client::Subscriber), millis(100));
}
