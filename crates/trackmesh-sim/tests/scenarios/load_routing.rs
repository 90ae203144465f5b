//! Interest leaves a path that lags for others that have room, and no frame is lost (R9).

use std::collections::BTreeSet;

use trackmesh_proto::{DEFAULT_PRIORITY, Timestamp};

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const CAMERA_RATE: usize = 3_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bottleneck {
    FirstLink,
    LastLink,
    /// The hub reads slowly.
    Relay,
    BothLinks,
}

impl Bottleneck {
    fn inject(self, simulation: &mut Simulation, mesh: &ParallelPaths, hub: NodeId, kilobit_rate: usize) {
        simulation.begin_faults();
        let peers = match self {
            Self::FirstLink => vec![mesh.origin],
            Self::LastLink => vec![mesh.edge],
            Self::BothLinks => vec![mesh.origin, mesh.edge],
            Self::Relay => return simulation.world.set_read_rate(hub, Some(kilobit_rate as u64 * 125)),
        };
        peers.into_iter().for_each(|peer| limit_link(simulation, [hub, peer], Some(kilobit_rate)));
    }
}

const BOTTLENECKS: [Bottleneck; 4] =
    [Bottleneck::FirstLink, Bottleneck::LastLink, Bottleneck::Relay, Bottleneck::BothLinks];

/// With a cost of 15 the idle path is feasible, with 20 it is infeasible, and with 40 it is not advertised.
#[test]
fn track_leaves_a_slow_path_for_an_idle_one() {
    let cases = iproduct!(BOTTLENECKS, [15, 20, 40], [10, 50, 80], BUFFER_SIZES, ENCODINGS, [2, 40], [0, 5]);
    let results = run_cases(
        cases,
        |simulation, &(bottleneck, cost, percentage, buffer_bytes, encoding, delay_ms, warmup)| {
            let mesh =
                ParallelPaths::start(simulation, &[10, cost], build_link(delay_ms, buffer_bytes), "/league")?;
            simulation.publish_track(mesh.publisher, "/league/camera", encoding.build_pattern(CAMERA_RATE));
            simulation.run_for(seconds(warmup))?;
            bottleneck.inject(simulation, &mesh, mesh.hubs[0], CAMERA_RATE * percentage / 100);
            let start = simulation.world.now();
            simulation.run_for(seconds(12))?;
            check_recovery(simulation, start, SETTLING_TIME)
        },
    );
    print_maximum("recovery time", results);
}

/// The hub catches up whenever it runs, so its throughput equals the demand.
#[test]
fn track_leaves_a_hub_that_keeps_stalling() {
    let results = run_cases(
        iproduct!([0, 2], [15, 20, 40], [560, 600, 680], ENCODINGS),
        |simulation, &(worker_count, cost, stall_ms, encoding)| {
            simulation
                .world
                .set_worker_config(trackmesh_sim::WorkerConfig { worker_count, ..Default::default() });
            let mesh =
                ParallelPaths::start(simulation, &[10, cost], build_link(10, BUFFER_SIZES[0]), "/league")?;
            simulation.publish_track(mesh.publisher, "/league/camera", encoding.build_pattern(CAMERA_RATE));
            simulation.run_for(seconds(8))?;
            simulation.begin_faults();
            let start = simulation.world.now();
            for _ in 0..15 {
                simulation.world.pause_node(mesh.hubs[0]);
                simulation.run_for(millis(stall_ms))?;
                simulation.world.resume_node(mesh.hubs[0]);
                simulation.run_for(millis(40))?;
            }
            check_recovery(simulation, start, SETTLING_TIME)
        },
    );
    print_maximum("recovery time", results);
}

#[test]
fn lagging_hub_is_cut_off_without_a_loss() {
    let cases = iproduct!(BOTTLENECKS, [15, 40], BUFFER_SIZES, [400, 1_000, 1_200, 1_400, 2_000, 8_000]);
    run_cases(cases, |simulation, &(bottleneck, cost, buffer_bytes, delay_ms)| {
        let mesh = ParallelPaths::start(simulation, &[10, cost], build_link(10, buffer_bytes), "/league")?;
        simulation.publish_track(
            mesh.publisher,
            "/league/camera",
            Encoding::Constant.build_pattern(CAMERA_RATE),
        );
        bottleneck.inject(simulation, &mesh, mesh.hubs[0], CAMERA_RATE / 2);
        simulation.run_for(millis(delay_ms))?;
        [mesh.origin, mesh.edge].into_iter().for_each(|peer| simulation.world.cut_link(mesh.hubs[0], peer));
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_settled(simulation, start + seconds(3))
    });
}

/// The idle path leaves a chain of five relays at `ends[0]` and rejoins it at `ends[1]`.
#[test]
fn track_takes_an_idle_path_that_branches_off_further_away() {
    let cases = iproduct!([[0, 2], [0, 3], [0, 4], [1, 3], [1, 4]], 0..4, BUFFER_SIZES);
    let cases = cases.filter(|(ends, slow_index, _)| (ends[0]..ends[1]).contains(slow_index));
    let results = run_cases(cases, |simulation, &(ends, slow_index, buffer_bytes)| {
        let (world, link) = (&mut simulation.world, build_link(10, buffer_bytes));
        let relays: [NodeId; 5] = add_chain(world, link);
        let detour =
            [relays[ends[0]], world.add_relay("detour-0"), world.add_relay("detour-1"), relays[ends[1]]];
        detour
            .windows(2)
            .for_each(|pair| world.add_link(pair[1], pair[0], LinkConfig { cost: Some(100), ..link }));
        let (publisher, subscriber) =
            (world.add_publisher("encoder", &relays[..1]), world.add_subscriber("viewer", &relays[4..]));
        simulation.set_interest(subscriber, &["/league"]);
        simulation.publish_track(publisher, "/league/camera", Encoding::Constant.build_pattern(CAMERA_RATE));
        simulation.run_for(seconds(6))?;
        limit_link(simulation, [relays[slow_index], relays[slow_index + 1]], Some(CAMERA_RATE / 2));
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
    print_maximum("recovery time", results);
}

/// 20 tracks of 200 kbit/s at one origin.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Venue {
    Matches,
    CamerasOfOneMatch,
    MixedPriorities,
    Keyframes,
}

const VENUE_RATE: usize = 4_000;

impl Venue {
    fn publish_tracks(self, simulation: &mut Simulation, publisher: NodeId) {
        for index in 0..20 {
            let path = match self {
                Self::CamerasOfOneMatch => format!("/league/match-0/cam-{index}/720p"),
                _ => format!("/league/match-{index}/camera"),
            };
            let encoding = if self == Self::Keyframes { Encoding::Keyframes } else { Encoding::Constant };
            let priority = if self == Self::MixedPriorities { index % 4 * 60 } else { DEFAULT_PRIORITY };
            simulation.publish_track(
                publisher,
                &path,
                TrackPattern { priority, ..encoding.build_pattern(VENUE_RATE / 20) },
            );
        }
    }
}

const VENUES: [Venue; 4] =
    [Venue::Matches, Venue::CamerasOfOneMatch, Venue::MixedPriorities, Venue::Keyframes];

/// Gives the paths 120% of [`VENUE_RATE`] in all.
fn limit_all_paths(simulation: &mut Simulation, mesh: &ParallelPaths, bottleneck: Bottleneck) {
    mesh.hubs
        .iter()
        .for_each(|hub| bottleneck.inject(simulation, mesh, *hub, VENUE_RATE * 6 / 5 / mesh.hubs.len()));
}

#[test]
fn excess_of_an_origin_moves_to_an_idle_path() {
    let cases = iproduct!(VENUES, BOTTLENECKS, [15, 40], [30, 60, 90], BUFFER_SIZES);
    let results = run_cases(cases, |simulation, &(venue, bottleneck, cost, percentage, buffer_bytes)| {
        let mesh = ParallelPaths::start(simulation, &[10, cost], build_link(10, buffer_bytes), "/league")?;
        venue.publish_tracks(simulation, mesh.publisher);
        simulation.run_for(seconds(5))?;
        bottleneck.inject(simulation, &mesh, mesh.hubs[0], VENUE_RATE * percentage / 100);
        let start = simulation.world.now();
        simulation.run_for(seconds(20))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
    print_maximum("recovery time", results);
}

#[test]
fn origin_is_split_between_paths_that_each_carry_a_part() {
    let costs: [&[u32]; 5] = [&[10, 10], &[10, 20], &[10, 40], &[10, 10, 10], &[10, 20, 40]];
    let cases = iproduct!(VENUES, costs, BOTTLENECKS, BUFFER_SIZES, [("/", 0), ("/league", 5)]);
    let results =
        run_cases(cases, |simulation, &(venue, costs, bottleneck, buffer_bytes, (prefix, warmup))| {
            let mesh = ParallelPaths::start(simulation, costs, build_link(10, buffer_bytes), prefix)?;
            venue.publish_tracks(simulation, mesh.publisher);
            simulation.run_for(seconds(warmup))?;
            limit_all_paths(simulation, &mesh, bottleneck);
            let start = simulation.world.now();
            simulation.run_for(seconds(30))?;
            let change_count = count_load_changes(&simulation.world);
            simulation.run_for(seconds(30))?;
            check_at_most("later changes", count_load_changes(&simulation.world) - change_count, 0)?;
            check_recovery(simulation, start, seconds(20))
        });
    print_maximum("recovery time", results);
}

#[test]
fn interest_returns_to_the_cheapest_path_once_it_has_room() {
    run_cases(
        iproduct!([15, 20, 40], [false, true], [5, 60]),
        |simulation, &(cost, is_first_link, percentage)| {
            let mesh =
                ParallelPaths::start(simulation, &[10, cost], build_link(10, BUFFER_SIZES[0]), "/league")?;
            Venue::Matches.publish_tracks(simulation, mesh.publisher);
            let ends = [mesh.hubs[0], if is_first_link { mesh.origin } else { mesh.edge }];
            limit_link(simulation, ends, Some(VENUE_RATE * percentage / 100));
            simulation.run_for(seconds(10))?;
            ensure!(count_load_changes(&simulation.world) > 0, "no interest has moved");
            limit_link(simulation, ends, None);
            let start = simulation.world.now();
            simulation.run_for(RETURN_TIME)?;
            let costly_bytes = mesh.list_path_bytes(&simulation.world)[1];
            simulation.run_for(seconds(5))?;
            check_at_most(
                "bytes on the costlier path",
                mesh.list_path_bytes(&simulation.world)[1] - costly_bytes,
                1_000,
            )?;
            check_at_most(
                "prefixes",
                get_session(&simulation.world, mesh.edge, mesh.hubs[0]).inbound.interest.len(),
                1,
            )?;
            check_settled(simulation, start)
        },
    );
}

/// A track counts as moved when the first hub starts or stops receiving it.
#[test]
fn steady_overload_moves_each_track_at_most_once_a_minute() {
    let cases = iproduct!(
        [Venue::Matches, Venue::Keyframes],
        [10, 20, 40],
        [Bottleneck::FirstLink, Bottleneck::LastLink]
    );
    let results = run_cases(cases, |simulation, &(venue, cost, bottleneck)| {
        let mesh = ParallelPaths::start(simulation, &[10, cost], build_link(10, BUFFER_SIZES[0]), "/league")?;
        venue.publish_tracks(simulation, mesh.publisher);
        limit_all_paths(simulation, &mesh, bottleneck);
        simulation.run_for(seconds(20))?;
        let mut samples = Vec::new();
        for _ in 0..1_500 {
            simulation.run_for(millis(400))?;
            let tracks = simulation
                .world
                .update_relay(mesh.hubs[0], |core, now| core.list_tracks(now, &parse_path("/"), usize::MAX));
            samples.push(BTreeSet::from_iter(tracks.into_iter().map(|track| (track.path, track.head_seq))));
        }
        let received_paths = samples
            .windows(2)
            .map(|pair| BTreeSet::from_iter(pair[1].difference(&pair[0]).map(|entry| &entry.0)));
        let moves = received_paths.tuple_windows().flat_map(|(old, new)| &old ^ &new).counts();
        let lag = measure_lag(simulation, "/", Timestamp::ZERO + seconds(25)..simulation.world.now());
        Ok((
            check_at_most("moves of one track in 10 min", moves.into_values().max().unwrap_or(0), 10)?,
            check_at_most("lag", lag, seconds(1))?,
        ))
    });
    print_maximum("moves of one track", results.iter().map(|result| result.0));
    print_maximum("lag", results.iter().map(|result| result.1));
}

/// A cycle of interest would get no record, and would outlast the subscribers.
#[test]
fn cost_changes_during_a_split_form_no_loop() {
    run_cases(0..48, |simulation, &seed| {
        let (world, mut rng) = (&mut simulation.world, fastrand::Rng::with_seed(seed));
        let relays = Vec::from_iter((0..5).map(|index| world.add_relay(&format!("r{index}"))));
        let links = Vec::from_iter(relays.iter().copied().array_combinations::<2>());
        links
            .iter()
            .for_each(|ends| world.add_link(ends[1], ends[0], build_link(rng.u64(1..40), BUFFER_SIZES[0])));
        let publisher = world.add_publisher("encoder", &relays[..1]);
        let subscribers =
            [3, 4].map(|index| world.add_subscriber(&format!("viewer-{index}"), &[relays[index]]));
        subscribers.iter().for_each(|subscriber| simulation.set_interest(*subscriber, &["/league"]));
        simulation.run_for(seconds(5))?;
        Venue::Matches.publish_tracks(simulation, publisher);
        relays[2..]
            .iter()
            .for_each(|relay| limit_link(simulation, [relays[0], *relay], Some(VENUE_RATE * 3 / 5)));
        for _ in 0..60 {
            let [relay, peer] = links[rng.usize(..links.len())];
            for session in simulation.world.list_session_ids(relay, peer) {
                simulation
                    .world
                    .update_relay(relay, |core, now| core.set_link_cost(now, session, Some(rng.u32(1..40))));
            }
            simulation.run_for(millis(40) * rng.u32(..20))?;
        }
        simulation.run_for(seconds(10))?;
        let start = simulation.world.now();
        simulation.run_for(seconds(5))?;
        check_settled(simulation, start)?;
        ensure!(simulation.world.sum_relay_counter("load_moves") > 0, "no share has moved");
        subscribers.iter().for_each(|subscriber| simulation.set_interest(*subscriber, &[]));
        simulation.run_for(oracle::STOP_BOUND)?;
        Ok(mesh::check_interest_is_minimal(&simulation.world)?)
    });
}
