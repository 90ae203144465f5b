//! An edge learns only the origins that it requests (R10), and carries transit only where that adds a path (R11).

use std::time::Duration;

use trackmesh_proto::{Event, RelayConfig};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::load_fixtures::{Encoding, SETTLING_TIME, add_edge, build_link, check_recovery, limit_link};
use crate::prefix_gaps::{FORGET_TIME, add_camera, check_gaps};
use crate::recalls::publish_clip;

const EDGE_TRANSIT_COST: u32 = 1_000;
const EDGE_COUNT: usize = 12;
const VENUE_COUNT: usize = 8;
const LINK_DELAY: Duration = millis(2);
/// Exceeds three sweeps of a filter, and the grace period of its origins.
const SHRINK_TIME: Duration = seconds(95);
/// Exceeds `tombstone_duration`, after which an origin's history can cause a gap.
const AGEING_TIME: Duration = seconds(320);

/// Venues behind a core, two hubs that only the core joins, and edges that have both hubs.
struct Region {
    venues: Vec<NodeId>,
    core: NodeId,
    hubs: [NodeId; 2],
    edges: Vec<NodeId>,
}

impl Region {
    /// Each venue claims a match and a clock, so the ancestor of its claims is `/`.
    fn start(world: &mut World) -> Self {
        let link = build_link(LINK_DELAY.as_millis() as u64, 32 << 10);
        let [core, hubs @ ..] = ["core", "hub-0", "hub-1"].map(|id| world.add_relay(id));
        hubs.iter().for_each(|hub| world.add_link(*hub, core, link));
        let edges = Vec::from_iter((0..EDGE_COUNT).map(|index| add_edge(world, index, EDGE_TRANSIT_COST)));
        iproduct!(&edges, hubs).for_each(|(edge, hub)| world.add_link(*edge, hub, link));
        let venues = Vec::from_iter((0..VENUE_COUNT).map(|index| {
            let config = RelayConfig::new(format!("venue-{index}").parse().unwrap());
            let venue =
                world.add_node(NodeConfig::Relay(RelayConfig { transit_cost: EDGE_TRANSIT_COST, ..config }));
            world.add_link(venue, core, link);
            add_camera(world, &[venue], &format!("/league/match-{index}/cam-1/720p"));
            add_camera(world, &[venue], &format!("/clock-{index}"));
            venue
        }));
        world.run_for(seconds(3));
        Self { venues, core, hubs, edges }
    }
}

fn add_match_viewer(world: &mut World, relays: &[NodeId], index: usize) -> NodeId {
    let subscriber = world.add_subscriber("viewer", relays);
    request_interest(world, subscriber, &[&format!("/league/match-{index}")]);
    subscriber
}

fn get_gauge(world: &World, relay: NodeId, name: &str) -> u64 {
    world.get_metrics(relay).gauges[name]
}

#[test]
fn edge_has_only_the_requested_origins_and_releases_them() {
    let world = &mut World::new(1);
    let Region { hubs, edges, .. } = Region::start(world);
    // That one names the partition.
    assert_eq!(get_gauge(world, edges[0], "origins"), 1);
    let [steady, subscriber] = [0, 1].map(|index| add_match_viewer(world, &edges[..1], index));
    request_interest(world, subscriber, &["/"]);
    world.run_for(seconds(1));
    assert_eq!(get_gauge(world, edges[0], "origins"), VENUE_COUNT as u64);

    request_interest(world, subscriber, &["/league/match-1/cam-1"]);
    let observations = collect_observations(world, SHRINK_TIME + FORGET_TIME);
    assert_eq!(get_gauge(world, edges[0], "filter_prefixes"), 2);
    assert_at_most("origins", get_gauge(world, edges[0], "origins"), 3);
    assert_eq!(world.get_metrics(edges[0]).counters["origins_lost"], 0);
    for viewer in [steady, subscriber] {
        let is_notice =
            |event: &Event| matches!(event, Event::PrefixGap { .. } | Event::TrackInterrupted { .. });
        assert_eq!(count_events(&observations, viewer, is_notice), 0);
        world.shut_down_node(viewer);
    }
    world.run_for(SHRINK_TIME);
    assert_eq!(
        [(edges[0], "filter_prefixes"), (hubs[0], "served_filter_prefixes")]
            .map(|(relay, name)| get_gauge(world, relay, name)),
        [0, 0]
    );
    assert_eq!(world.sum_relay_counter("edge_promotions"), 0);
}

#[test]
fn filter_beyond_its_limit_requests_every_origin_until_it_fits_again() {
    let world = &mut World::new(1);
    let Region { edges, .. } = Region::start(world);
    let subscribers = Vec::from_iter((0..12).map(|client| {
        let subscriber = world.add_subscriber("viewer", &edges[..1]);
        let prefixes = Vec::from_iter((0..200).map(|index| format!("/cup/match-{client}-{index}")));
        request_interest(world, subscriber, &Vec::from_iter(prefixes.iter().map(String::as_str)));
        subscriber
    }));
    world.run_for(SHRINK_TIME);
    assert_at_most("prefixes", get_gauge(world, edges[0], "filter_prefixes"), 2_049);
    assert_eq!(get_gauge(world, edges[0], "origins"), VENUE_COUNT as u64);

    subscribers[1..].iter().for_each(|subscriber| world.shut_down_node(*subscriber));
    world.run_for(SHRINK_TIME * 2);
    assert_eq!(["filter_prefixes", "origins"].map(|name| get_gauge(world, edges[0], name)), [200, 1]);
}

#[test]
fn filter_adds_one_round_trip_to_the_first_join_of_a_match_and_a_frozen_hub_10_ms() {
    let world = &mut World::new(1);
    let Region { venues, hubs, edges, .. } = Region::start(world);
    add_camera(world, &venues[..1], "/league/match-0/cam-2/720p");
    let subscriber = world.add_subscriber("viewer", &edges[..1]);
    world.run_for(seconds(1));
    let measure_join = |world: &mut World, prefix: &str| {
        let start = world.now();
        request_interest(world, subscriber, &[prefix]);
        while world.run_step(start + seconds(2)) {
            let observations = Vec::from_iter(std::iter::from_fn(|| world.poll_observation()));
            if count_events(&observations, subscriber, |event| matches!(event, Event::Synced { .. })) > 0 {
                break;
            }
        }
        world.now().duration_since(start)
    };
    let [first, second] =
        ["/league/match-0/cam-1", "/league/match-0/cam-2"].map(|prefix| measure_join(world, prefix));
    assert_at_most("time of the first join", first, second + LINK_DELAY * 2 + millis(1));
    world.pause_node(hubs[0]);
    assert_at_most("time beside a frozen hub", measure_join(world, "/league/match-1"), first + millis(11));
}

/// The frozen hub's last digest lacks the newest origin, so it may reach others that its partner does not.
#[test]
fn frozen_hub_with_other_origins_delays_only_the_end_of_a_listing() {
    let world = &mut World::new(1);
    let Region { hubs, edges, .. } = Region::start(world);
    let subscriber = world.add_subscriber("viewer", &edges[..1]);
    world.run_for(seconds(1));
    world.pause_node(hubs[0]);
    add_camera(world, &hubs[1..], "/studio");
    world.run_for(millis(100));
    request_interest(world, subscriber, &["/league/match-1"]);
    let count_starts_and_syncs = |world: &mut World, duration| {
        let observations = collect_observations(world, duration);
        [
            count_events(&observations, subscriber, |event| matches!(event, Event::TrackStarted { .. })),
            count_events(&observations, subscriber, |event| matches!(event, Event::Synced { .. })),
        ]
    };
    assert_eq!(count_starts_and_syncs(world, millis(50)), [1, 0]);
    world.resume_node(hubs[0]);
    assert_eq!(count_starts_and_syncs(world, millis(50)), [0, 1]);
}

#[test]
fn late_answer_of_an_equal_hub_moves_no_origin_while_it_has_demand() {
    let world = &mut World::new(1);
    let Region { hubs, edges, .. } = Region::start(world);
    let subscriber = world.add_subscriber("viewer", &edges[..1]);
    world.run_for(seconds(5));
    let count_moves = |world: &World| world.get_metrics(edges[0]).counters["upstream_rebalances"];
    let initial_count = count_moves(world);
    world.pause_node(hubs[0]);
    request_interest(world, subscriber, &["/league"]);
    world.run_for(millis(100));
    world.resume_node(hubs[0]);
    world.run_for(SHRINK_TIME);
    assert_eq!(count_moves(world), initial_count);
    request_interest(world, subscriber, &[]);
    world.run_for(seconds(2));
    assert!(count_moves(world) > initial_count, "no origin has moved to the late hub");
}

#[test]
fn track_that_begins_around_its_request_is_delivered_from_its_first_group() {
    run_cases([0, 1, 3, 5, 8, 500, 100_000].map(millis), |simulation, &delay| {
        let Region { venues, edges, .. } = Region::start(&mut simulation.world);
        let publisher = simulation.world.add_publisher("encoder", &venues[..1]);
        let subscriber = simulation.world.add_subscriber("viewer", &edges[..1]);
        simulation.run_for(seconds(1))?;
        simulation.set_interest(subscriber, &["/cup/final"]);
        simulation.run_for(delay + millis(1))?;
        let pattern = TrackPattern { frame_interval: millis(2), group_frames: 1, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(publisher, "/cup/final/cam-1/720p", pattern);
        simulation.run_for(seconds(1))?;
        let transitions = list_transitions(simulation, subscriber, track);
        ensure!(transitions == ["started at 0"], "`transitions` is {transitions:?}");
        Ok(())
    });
}

/// The upstream's marker for the removal arrives while the filter's answer for `/cup` is outstanding.
#[test]
fn cached_track_stays_announced_while_a_wider_prefix_waits_for_the_filter() {
    run_cases([1, 2, 3].map(millis), |simulation, &delay| {
        let Region { venues, edges, .. } = Region::start(&mut simulation.world);
        let publisher = simulation.world.add_publisher("encoder", &venues[..1]);
        let subscriber = add_viewer(simulation, edges[0], "/cup/final");
        simulation.run_for(seconds(1))?;
        let track = simulation.publish_track(publisher, "/cup/final/cam-1/720p", TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.set_frozen(publisher, true);
        simulation.run_for(seconds(2))?;
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(delay)?;
        simulation.set_interest(subscriber, &["/cup"]);
        simulation.run_for(seconds(4))?;
        let transitions = list_transitions(simulation, subscriber, track);
        ensure!(!transitions.iter().any(|name| name == "interrupted"), "`transitions` is {transitions:?}");
        Ok(())
    });
}

/// Adds a track behind the core, and its viewer on a relay that has only the first hub.
fn start_stream_through_first_hub(
    simulation: &mut Simulation,
    region: &Region,
    pattern: TrackPattern,
) -> Result<(TrackId, NodeId)> {
    let world = &mut simulation.world;
    let edge = add_edge(world, EDGE_COUNT, EDGE_TRANSIT_COST);
    world.add_link(edge, region.hubs[0], LinkConfig::with_delay(LINK_DELAY));
    let publisher = world.add_publisher("encoder", &region.venues[..1]);
    let subscriber = add_viewer(simulation, edge, "/cup");
    simulation.run_for(seconds(2))?;
    let track = simulation.publish_track(publisher, "/cup/final/cam-1/720p", pattern);
    simulation.run_for(seconds(5))?;
    Ok((track, subscriber))
}

/// The case without the edges' links to the other hub is the negative control: no other path carries the track.
#[test]
fn two_edges_carry_transit_while_a_hub_has_no_other_path() {
    run_cases(iproduct!(BREAKS, [true, false]), |simulation, &(kind, has_path)| {
        let region @ Region { core, hubs, .. } = Region::start(&mut simulation.world);
        let (track, subscriber) = start_stream_through_first_hub(simulation, &region, TrackPattern::VIDEO)?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = !has_path;
        region.edges.iter().filter(|_| !has_path).for_each(|edge| simulation.world.cut_link(*edge, hubs[1]));
        kind.inject(&mut simulation.world, [hubs[0], core]);
        simulation.run_for(SHRINK_TIME)?;
        let transitions = list_transitions(simulation, subscriber, track);
        ensure!((transitions == ["started at 0"]) == has_path, "`transitions` is {transitions:?}");
        if !has_path {
            return Ok(());
        }
        check_at_most("delay", get_max_delay(simulation, subscriber, track), millis(1_000))?;
        check_at_most("promotions", simulation.world.sum_relay_counter("edge_promotions"), 2)?;

        kind.repair(&mut simulation.world, [hubs[0], core]);
        simulation.run_for(SHRINK_TIME * 3)?;
        let origin_counts = region.edges.iter().map(|edge| get_gauge(&simulation.world, *edge, "origins"));
        check_at_most("origins of an edge", origin_counts.max(), Some(1))?;
        finish_tracks(simulation)
    });
}

#[test]
fn failure_that_no_edge_can_bypass_promotes_none() {
    run_cases(
        iproduct!(0..3, [World::crash_node, World::power_off_node]),
        |simulation, &(index, stop_node)| {
            let world = &mut simulation.world;
            let Region { venues, core, hubs, .. } = Region::start(world);
            let relay = [venues[0], core, hubs[0]][index];
            stop_node(world, relay);
            world.run_for(seconds(5));
            check_at_most("promotions", world.sum_relay_counter("edge_promotions"), 0).map(drop)
        },
    );
}

#[test]
fn track_takes_a_path_through_an_edge_if_the_link_of_its_hub_is_full() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let region = Region::start(&mut simulation.world);
    start_stream_through_first_hub(simulation, &region, Encoding::Constant.build_pattern(2_000))?;
    limit_link(simulation, [region.core, region.hubs[0]], Some(1_000));
    let start = simulation.world.now();
    simulation.run_for(seconds(12))?;
    check_recovery(simulation, start, SETTLING_TIME)?;
    check_at_most("promotions", simulation.world.sum_relay_counter("edge_promotions"), 8).map(drop)
}

#[test]
fn prefix_that_is_added_in_the_outage_of_its_origin_gets_a_gap() {
    run_cases(
        iproduct!([None, Some(seconds(1)), Some(seconds(20))], 0..VENUE_COUNT),
        |simulation, &(restart_delay, index)| {
            let world = &mut simulation.world;
            let Region { venues, core, edges, .. } = Region::start(world);
            let publisher = world.add_publisher("encoder", &venues[index..=index]);
            let other = add_match_viewer(world, &edges[..1], (index + 1) % VENUE_COUNT);
            world.run_for(seconds(15));
            world.cut_link(venues[index], core);
            world.run_for(seconds(5));
            let subscriber = add_match_viewer(world, &edges[..1], index);
            world.run_for(millis(500));
            publish_clip(world, publisher, &format!("/league/match-{index}/goal"));
            if let Some(delay) = restart_delay {
                world.run_for(delay);
                world.crash_node(publisher);
                world.restart_node(venues[index]);
                world.heal_link(venues[index], core);
            }
            check_gaps(world, &[(subscriber, true), (other, false)])
        },
    );
}

#[test]
fn subscriber_that_returns_at_another_edge_gets_the_gap_of_an_origin_that_was_lost_meanwhile() {
    run_cases(iproduct!([20, 100].map(seconds), 0..VENUE_COUNT), |simulation, &(absence, index)| {
        let world = &mut simulation.world;
        let Region { venues, edges, .. } = Region::start(world);
        let subscribers =
            [index, (index + 1) % VENUE_COUNT].map(|index| add_match_viewer(world, &edges[..2], index));
        world.run_for(seconds(1));
        subscribers.iter().for_each(|subscriber| world.cut_link(*subscriber, edges[1]));
        world.run_for(seconds(15));
        subscribers.iter().for_each(|subscriber| world.cut_link(*subscriber, edges[0]));
        world.run_for(seconds(7));
        world.crash_node(venues[index]);
        world.run_for(absence);
        subscribers.iter().for_each(|subscriber| world.heal_link(*subscriber, edges[1]));
        check_gaps(world, &[(subscribers[0], true), (subscribers[1], false)])
    });
}

#[test]
fn origin_that_lives_only_in_the_isolation_of_an_edge_causes_a_gap() {
    run_cases([20, 100].map(seconds), |simulation, &duration| {
        let world = &mut simulation.world;
        let Region { venues, hubs, edges, .. } = Region::start(world);
        let [subscriber, other] = [17, 1].map(|index| add_match_viewer(world, &edges[..1], index));
        world.run_for(seconds(15));
        hubs.iter().for_each(|hub| world.cut_link(edges[0], *hub));
        world.run_for(seconds(3));
        add_camera(world, &venues[..1], CAMERA);
        world.run_for(seconds(3));
        world.crash_node(venues[0]);
        world.run_for(duration);
        hubs.iter().for_each(|hub| world.heal_link(edges[0], *hub));
        // After 60 s the edge has forgotten the other's origin.
        check_gaps(world, &[(subscriber, true), (other, duration > seconds(60))])
    });
}

#[test]
fn old_origins_outside_the_filter_cause_no_gap() {
    let faults: [fn(&mut World, &Region); 6] = [
        |world, region| world.restart_node(region.hubs[0]),
        |world, region| region.hubs.iter().for_each(|hub| world.restart_node(*hub)),
        |world, region| world.restart_node(region.edges[0]),
        |world, region| {
            world.pause_node(region.hubs[0]);
            world.run_for(AGEING_TIME);
            world.resume_node(region.hubs[0]);
        },
        |world, region| {
            region.hubs.iter().for_each(|hub| world.cut_link(region.edges[0], *hub));
            world.run_for(seconds(4));
            region.hubs.iter().for_each(|hub| world.heal_link(region.edges[0], *hub));
        },
        |world, region| world.crash_node(region.venues[VENUE_COUNT - 1]),
    ];
    run_cases(0..faults.len(), |simulation, &index| {
        let world = &mut simulation.world;
        let region = Region::start(world);
        let subscriber = add_match_viewer(world, &region.edges[..1], 0);
        world.run_for(AGEING_TIME);
        faults[index](world, &region);
        world.run_for(seconds(3));
        let newcomer = add_match_viewer(world, &region.edges[..1], 1);
        check_gaps(world, &[(subscriber, false), (newcomer, false)])
    });
}

/// The clip's tombstone and claim expire before the edge gets a path to its origin.
#[test]
fn edge_that_joins_another_partition_gets_the_gap_of_an_expired_claim() {
    run_cases([true, false], |simulation, &keeps_first_hub| {
        let world = &mut simulation.world;
        let Region { venues, core, hubs, edges } = Region::start(world);
        let publisher = world.add_publisher("encoder", &venues[..1]);
        add_camera(world, &hubs[..1], "/studio");
        let subscriber = add_match_viewer(world, &edges[..1], 17);
        world.crash_node(core);
        edges.iter().for_each(|edge| world.cut_link(*edge, hubs[1]));
        world.cut_link(hubs[0], core);
        world.run_for(AGEING_TIME * 2);
        world.restart_node(core);
        publish_clip(world, publisher, "/league/match-17/goal");
        world.run_for(AGEING_TIME * 2);
        _ = collect_observations(world, Duration::ZERO);
        if !keeps_first_hub {
            world.cut_link(edges[0], hubs[0]);
            world.run_for(seconds(3));
        }
        world.heal_link(edges[0], hubs[1]);
        check_gaps(world, &[(subscriber, true)])
    });
}

/// The subscriber's `RECALL` precedes the first link of the new process, which does not know its partition yet.
#[test]
fn restarted_edge_without_a_link_gets_a_gap_only_for_an_origin_that_has_come_and_gone() {
    run_cases([(seconds(3), false), (seconds(100), true)], |simulation, &(duration, has_origin)| {
        let world = &mut simulation.world;
        let Region { venues, hubs, edges, .. } = Region::start(world);
        let subscriber = add_match_viewer(world, &edges[..1], 17);
        world.run_for(AGEING_TIME);
        hubs.iter().for_each(|hub| world.cut_link(edges[0], *hub));
        if has_origin {
            let publisher = world.add_publisher("encoder", &venues[..1]);
            publish_clip(world, publisher, CAMERA);
            world.run_for(seconds(5));
            [publisher, venues[0]].into_iter().for_each(|node| world.crash_node(node));
            world.run_for(seconds(3));
        }
        world.restart_node(edges[0]);
        world.run_for(duration);
        hubs.iter().for_each(|hub| world.heal_link(edges[0], *hub));
        check_gaps(world, &[(subscriber, has_origin)])
    });
}
