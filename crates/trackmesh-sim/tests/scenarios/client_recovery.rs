//! A client finds a relay that has recovered, and clients that share a bottleneck do not all leave it (L8).

use std::time::Duration;

use trackmesh_proto::Timestamp;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;
use crate::load_star::*;

/// The rate of the track in kbit/s, and the delay of each link in ms.
const WORKLOADS: [(usize, u64); 3] = [(1_500, 10), (1_500, 40), (15_000, 10)];
const CLIENT_COUNT: usize = 32;
const CAMERA_RATE: usize = 1_000;

fn start_star(simulation: &mut Simulation, (kilobit_rate, delay_ms): (usize, u64)) -> Result<Star> {
    let pattern = Encoding::Constant.build_pattern(kilobit_rate);
    Star::start(simulation, build_link(delay_ms, BUFFER_SIZES[0]), pattern, None)
}

#[test]
fn nothing_is_lost_once_the_unused_one_of_two_slow_relays_recovers() {
    let cases = iproduct!(BOTTLENECKS, WORKLOADS, [15, 26, 37, 60]);
    run_cases(cases, |simulation, &(bottleneck, workload, duration)| {
        let star = start_star(simulation, workload)?;
        simulation.oracle.conditions.allows_loss = true;
        (0..2).for_each(|index| star.set_limit(simulation, bottleneck, index, Some(workload.0 * 2 / 5)));
        let list_byte_counts = |world: &World| {
            [0, 1].map(|index| match bottleneck {
                Bottleneck::PublisherLink | Bottleneck::Origin | Bottleneck::OriginLink => {
                    world.get_written_bytes(star.publisher, star.origins[index])
                }
                _ => world.get_written_bytes(star.edges[index], star.subscriber),
            })
        };
        simulation.run_for(seconds(duration - 1))?;
        let old_counts = list_byte_counts(&simulation.world);
        simulation.run_for(seconds(1))?;
        let byte_counts = list_byte_counts(&simulation.world);
        let index = usize::from(byte_counts[1] - old_counts[1] < byte_counts[0] - old_counts[0]);
        star.set_limit(simulation, bottleneck, index, None);
        let start = simulation.world.now();
        simulation.run_for(seconds(20))?;
        let frame_count = count_delivered_frames(simulation, start..start + seconds(19));
        check_at_most("lost or late frames", 19 * 25 - frame_count, 0)
    });
}

#[test]
fn nothing_is_lost_through_relays_that_are_slow_in_turn() {
    let results = run_cases(iproduct!(BOTTLENECKS, WORKLOADS), |simulation, &(bottleneck, workload)| {
        let star = start_star(simulation, workload)?;
        let start = simulation.world.now();
        for index in [0, 1].repeat(8) {
            star.set_limit(simulation, bottleneck, index, Some(workload.0 / 15));
            simulation.run_for(seconds(6))?;
            star.set_limit(simulation, bottleneck, index, None);
        }
        simulation.run_for(SETTLING_TIME)?;
        let frame_count = count_delivered_frames(simulation, start..start + seconds(96));
        check_at_most("lost frames", 96 * 25 - frame_count, 0)?;
        check_at_most("lag", measure_lag(simulation, "/", start..Timestamp::MAX), SETTLING_TIME)
    });
    print_maximum("lag", results);
}

/// What the clients of one relay share.
#[derive(Clone, Copy, Debug, PartialEq)]
enum SharedBottleneck {
    /// All subscribers read one track.
    EdgeUplink,
    /// Here and in `OriginLink`, each subscriber reads the track of another publisher.
    EdgeLink,
    OriginLink,
}

const SHARED_BOTTLENECKS: [SharedBottleneck; 3] =
    [SharedBottleneck::EdgeUplink, SharedBottleneck::EdgeLink, SharedBottleneck::OriginLink];

/// [`CLIENT_COUNT`] clients that list the same two relays. Each of their counterparts has its own relay.
struct Region {
    bottleneck: SharedBottleneck,
    hub: NodeId,
    relays: [NodeId; 2],
    clients: Vec<NodeId>,
}

impl Region {
    fn start(simulation: &mut Simulation, bottleneck: SharedBottleneck) -> Result<Self> {
        let link = build_link(10, BUFFER_SIZES[0]);
        let [first, hub, second] = add_chain(&mut simulation.world, link);
        let (relays, mut clients) = ([first, second], Vec::new());
        let track_count = if bottleneck == SharedBottleneck::EdgeUplink { 1 } else { CLIENT_COUNT };
        let mut connect_client = |world: &mut World, client, is_publisher: bool| {
            if is_publisher == (bottleneck == SharedBottleneck::OriginLink) {
                relays.iter().for_each(|relay| world.add_link(client, *relay, link));
                clients.push(client);
            } else {
                let relay = world.add_relay(&format!("relay-of-{}", world.get_name(client)));
                world.add_link(relay, hub, link);
                world.add_link(client, relay, link);
            }
        };
        for index in 0..CLIENT_COUNT {
            let path = format!("/league/match-{}/camera", index % track_count);
            let subscriber = simulation.world.add_subscriber(&format!("viewer-{index}"), &[]);
            connect_client(&mut simulation.world, subscriber, false);
            simulation.set_interest(subscriber, &[&path]);
            if index < track_count {
                let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[]);
                connect_client(&mut simulation.world, publisher, true);
                simulation.publish_track(publisher, &path, Encoding::Constant.build_pattern(CAMERA_RATE));
            }
        }
        simulation.run_for(seconds(8))?;
        Ok(Self { bottleneck, hub, relays, clients })
    }

    /// Limits the bottleneck of the relay with `index` to `percentage` of what all the clients need.
    fn set_limit(&self, simulation: &mut Simulation, index: usize, percentage: usize) {
        let (relay, kilobit_rate) = (self.relays[index], CLIENT_COUNT * CAMERA_RATE * percentage / 100);
        match self.bottleneck {
            SharedBottleneck::EdgeUplink => limit_uplink(simulation, relay, &self.clients, kilobit_rate),
            _ => limit_link(simulation, [relay, self.hub], Some(kilobit_rate)),
        }
    }

    fn count_moves(&self, world: &World) -> u64 {
        self.clients.iter().map(|client| world.get_metrics(*client).counters["load_moves"]).sum()
    }
}

/// Limits both relays to `percentage`. Checks that nothing is lost, and that lag and moves end within `max_duration`.
fn check_split(
    simulation: &mut Simulation,
    bottleneck: SharedBottleneck,
    percentage: usize,
    max_duration: Duration,
) -> Result<Duration> {
    let region = Region::start(simulation, bottleneck)?;
    (0..2).for_each(|index| region.set_limit(simulation, index, percentage));
    let start = simulation.world.now();
    simulation.run_for(max_duration)?;
    let move_count = region.count_moves(&simulation.world);
    simulation.run_for(seconds(15))?;
    check_at_most("later moves", region.count_moves(&simulation.world) - move_count, 0)?;
    check_recovery(simulation, start, max_duration)
}

#[test]
fn subscribers_settle_on_two_edges_whose_uplinks_each_carry_just_over_half() {
    let results = run_cases(iproduct!([55, 60, 75], 0..4), |simulation, &(percentage, _)| {
        check_split(simulation, SharedBottleneck::EdgeUplink, percentage, seconds(20))
    });
    print_maximum("recovery time", results);
}

/// A relay reports whole sources, and drops probes while it drains its queue, so this takes more rounds.
#[test]
fn sources_settle_on_two_links_that_each_carry_just_over_half() {
    let cases = iproduct!(&SHARED_BOTTLENECKS[1..], [55, 60, 75], 0..2);
    let results = run_cases(cases, |simulation, &(&bottleneck, percentage, _)| {
        check_split(simulation, bottleneck, percentage, seconds(40))
    });
    print_maximum("recovery time", results);
}

#[test]
fn clients_leave_a_shared_bottleneck_for_an_idle_relay() {
    let cases = iproduct!(SHARED_BOTTLENECKS, [10, 50, 80]);
    let results = run_cases(cases, |simulation, &(bottleneck, percentage)| {
        let region = Region::start(simulation, bottleneck)?;
        region.set_limit(simulation, 0, percentage);
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
    print_maximum("recovery time", results);
}
