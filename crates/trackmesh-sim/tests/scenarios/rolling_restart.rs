//! Interest on every link during and after a rolling restart, with unequal costs and peer rings (P3, P6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use trackmesh_proto::Timestamp;
use trackmesh_sim::oracle::is_within;

use crate::common::*;
use crate::grid::*;

/// P3's bound.
const CONVERGENCE_TIMEOUT: Duration = seconds(2);
const SAMPLE_INTERVAL: Duration = millis(100);

#[derive(Clone, Copy, Debug)]
struct Size {
    region_count: usize,
    /// Each region also has two hubs.
    edges_per_region: usize,
    match_count: usize,
    subscriber_count: usize,
    restart_count: usize,
}

#[derive(Clone, Copy, Debug)]
enum Shutdown {
    Drain,
    Crash,
}

/// One prefix in the interest set of one session.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct Request {
    requester: String,
    responder: String,
    origin: String,
    prefix: String,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Defect {
    /// No chain of requests leads from a subscriber to this one.
    Unneeded,
    /// The requester asks another neighbour for the same tracks.
    Redundant,
}

impl Request {
    fn covers(&self, other: &Self) -> bool {
        (self.origin == "*" || self.origin == other.origin) && is_within(&other.prefix, &self.prefix)
    }
}

fn list_defects(world: &World) -> BTreeSet<(Defect, Request)> {
    let (mut needed, mut by_requester) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for relay in world.iter_relays() {
        for session in world.list_sessions(relay) {
            let requests = match session.kind.as_str() {
                "client" => &mut needed,
                _ => by_requester.entry(session.peer.clone()).or_default(),
            };
            requests.extend(session.outbound.interest.into_iter().map(|interest| Request {
                requester: session.peer.clone(),
                responder: world.get_name(relay).into(),
                origin: interest.origin,
                prefix: interest.prefix,
            }));
        }
    }
    let pairs = by_requester.values().flat_map(|requests| iproduct!(requests, requests));
    let mut defects: BTreeSet<_> = pairs
        .filter(|(request, other)| request.responder != other.responder && other.covers(request))
        .map(|(request, _)| (Defect::Redundant, request.clone()))
        .collect();
    while let Some(request) = needed.pop() {
        if let Some(requests) = by_requester.get_mut(&request.responder) {
            needed.extend(requests.extract_if(.., |upstream_request| request.covers(upstream_request)));
        }
    }
    defects.extend(by_requester.into_values().flatten().map(|request| (Defect::Unneeded, request)));
    defects
}

/// The hubs form a full mesh. Each edge dials both hubs of its region, and the next edge of a ring.
/// Returns each edge with that next edge.
fn add_regions(world: &mut World, rng: &mut Rng, size: Size) -> Vec<[NodeId; 2]> {
    let mut add_link = |world: &mut World, [dialler, listener]: [NodeId; 2], costs, delays| {
        let link =
            LinkConfig { cost: Some(rng.u32(costs)), ..LinkConfig::with_delay(millis(rng.u64(delays))) };
        world.add_link(dialler, listener, link);
    };
    let hubs = (0..2 * size.region_count).map(|index| world.add_relay(&format!("hub-{index}"))).collect_vec();
    hubs.iter().copied().array_combinations().for_each(|ends| add_link(world, ends, 10..120, 1..60));
    let mut ring_links = Vec::new();
    for (region, hubs) in hubs.chunks(2).enumerate() {
        let add_edge = |index| world.add_relay(&format!("edge-{region}-{index}"));
        let edges = (0..size.edges_per_region).map(add_edge).collect_vec();
        for (edge, next_edge) in edges.into_iter().circular_tuple_windows() {
            [hubs[0], hubs[1], next_edge]
                .into_iter()
                .for_each(|peer| add_link(world, [edge, peer], 1..40, 1..6));
            ring_links.push([edge, next_edge]);
        }
    }
    ring_links
}

fn set_random_interest(simulation: &mut Simulation, rng: &mut Rng, subscriber: NodeId, match_count: usize) {
    let match_prefix = format!("/league/match-{}", rng.usize(..match_count));
    let prefix = match rng.usize(..10) {
        0 => "/league".into(),
        1..4 => match_prefix,
        _ => format!("{match_prefix}/cam-{}", rng.usize(..3)),
    };
    simulation.set_interest(subscriber, &[&prefix]);
}

/// Restarts one relay each `restart_interval`. Returns how long the most persistent defect lasted.
fn run_rolling_restart(
    simulation: &mut Simulation,
    size: Size,
    &(shutdown, restart_interval, seed): &(Shutdown, Duration, u64),
) -> Result<Duration> {
    let rng = &mut Rng::with_seed(seed);
    let relay_lists = add_regions(&mut simulation.world, rng, size);
    let mut add_clients =
        |name: &str, count: usize, add_client: fn(&mut World, &str, &[NodeId]) -> NodeId| {
            let names = (0..count).map(|index| format!("{name}-{index}"));
            names
                .map(|name| {
                    add_client(&mut simulation.world, &name, &relay_lists[rng.usize(..relay_lists.len())])
                })
                .collect_vec()
        };
    let publishers = add_clients("publisher", size.match_count, World::add_publisher);
    let subscribers = add_clients("subscriber", size.subscriber_count, World::add_subscriber);
    simulation.run_for(seconds(2))?;
    for ((index, publisher), camera) in iproduct!(publishers.into_iter().enumerate(), 0..3) {
        let pattern = TrackPattern { frame_interval: millis(200), group_frames: 5, ..TrackPattern::VIDEO };
        simulation.publish_track(publisher, &format!("/league/match-{index}/cam-{camera}/720p"), pattern);
    }
    subscribers.iter().for_each(|node| set_random_interest(simulation, rng, *node, size.match_count));
    simulation.run_for(seconds(11))?;

    simulation.begin_faults();
    let mut relays = simulation.world.iter_relays().collect_vec();
    rng.shuffle(&mut relays);
    let count_samples = |duration: Duration| duration.div_duration_f64(SAMPLE_INTERVAL).round() as usize;
    let restart_samples = count_samples(restart_interval);
    let last_edit_sample = size.restart_count * restart_samples + rng.usize(..count_samples(seconds(2)));
    let (mut first_seen, mut longest_duration) = (BTreeMap::<_, Timestamp>::new(), Duration::ZERO);
    for sample in 0..last_edit_sample + count_samples(seconds(8)) {
        if let Some(&relay) = relays[..size.restart_count].get(sample / restart_samples) {
            match (sample % restart_samples, shutdown) {
                (0, Shutdown::Drain) => simulation.world.drain_relay(relay, restart_interval / 2),
                (0, Shutdown::Crash) => simulation.world.crash_node(relay),
                _ if !simulation.world.has_process(relay) => simulation.world.restart_node(relay),
                _ => {}
            }
        }
        for subscriber in &subscribers {
            if sample <= last_edit_sample && rng.usize(..10) == 0 {
                set_random_interest(simulation, rng, *subscriber, size.match_count);
            }
        }
        simulation.run_for(SAMPLE_INTERVAL)?;

        let (now, defects) = (simulation.world.now(), list_defects(&simulation.world));
        first_seen.retain(|defect, _| defects.contains(defect));
        for defect in defects {
            // The defect began at some time since the previous sample.
            let duration =
                now.duration_since(*first_seen.entry(defect.clone()).or_insert(now)) + SAMPLE_INTERVAL;
            ensure!(duration <= CONVERGENCE_TIMEOUT, "{defect:?} has lasted {duration:?} at {now:?}");
            longest_duration = longest_duration.max(duration);
        }
        if sample + 1 >= last_edit_sample + count_samples(CONVERGENCE_TIMEOUT) {
            mesh::check_interest_is_minimal(&simulation.world)?;
        }
    }
    simulation.end_faults(Duration::ZERO)?;
    mesh::check_agreement(&simulation.world)?;
    let defects = list_defects(&simulation.world);
    ensure!(defects.is_empty(), "the mesh at rest has {defects:?}");
    Ok(longest_duration)
}

fn run_grid(size: Size, seed_count: u64) {
    let cases = iproduct!([Shutdown::Drain, Shutdown::Crash], [400, 1_000].map(millis), 0..seed_count);
    let durations = run_cases(cases, |simulation, case| run_rolling_restart(simulation, size, case));
    print_maximum("duration of an unneeded or redundant request", durations);
}

#[test]
fn interest_converges_during_a_rolling_restart() {
    run_grid(
        Size { region_count: 2, edges_per_region: 5, match_count: 4, subscriber_count: 6, restart_count: 8 },
        20,
    );
}

#[test]
#[ignore = "full size"]
fn interest_converges_during_a_rolling_restart_of_200_relays() {
    run_grid(
        Size {
            region_count: 4,
            edges_per_region: 48,
            match_count: 40,
            subscriber_count: 60,
            restart_count: 74,
        },
        3,
    );
}
