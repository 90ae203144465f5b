//! A client whose tracks fit only on two of its relays together divides them between both (L8).

use trackmesh_proto::{Endpoint, Event, Limits, Timestamp};

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;
use crate::load_star::*;

const TRACK_COUNT: usize = 8;
/// That of all tracks, in kbit/s.
const TOTAL_RATE: usize = 4_000;
const CLIENT_LINKS: [Bottleneck; 2] = [Bottleneck::PublisherLink, Bottleneck::SubscriberLink];

fn start_star(simulation: &mut Simulation, buffer_bytes: usize, encoding: Encoding) -> Result<Star> {
    let pattern = encoding.build_pattern(TOTAL_RATE / TRACK_COUNT);
    let star = Star::start(simulation, build_link(10, buffer_bytes), pattern, None)?;
    for index in 1..TRACK_COUNT {
        simulation.publish_track(star.publisher, &format!("/league/camera-{index}"), pattern);
    }
    simulation.run_for(seconds(10))?;
    Ok(star)
}

fn set_limits(simulation: &mut Simulation, star: &Star, bottleneck: Bottleneck, percentages: [usize; 2]) {
    for (index, percentage) in percentages.into_iter().enumerate() {
        star.set_limit(simulation, bottleneck, index, Some(TOTAL_RATE * percentage / 100));
    }
}

/// Returns the client that can avoid `bottleneck`, and its relays.
fn get_client(star: &Star, bottleneck: Bottleneck) -> (NodeId, [NodeId; 2]) {
    if BOTTLENECKS[..3].contains(&bottleneck) {
        (star.publisher, star.origins)
    } else {
        (star.subscriber, star.edges)
    }
}

/// Runs for 4 s, and checks how many sessions of the client at `bottleneck` carry records.
fn check_session_count(
    simulation: &mut Simulation,
    star: &Star,
    bottleneck: Bottleneck,
    expected: usize,
) -> Result<()> {
    let (client, relays) = get_client(star, bottleneck);
    let list_byte_counts = |world: &World| {
        relays.map(|relay| world.get_written_bytes(client, relay) + world.get_written_bytes(relay, client))
    };
    let old_counts = list_byte_counts(&simulation.world);
    simulation.run_for(seconds(4))?;
    let byte_counts = list_byte_counts(&simulation.world);
    let count = (0..2).filter(|index| byte_counts[*index] - old_counts[*index] > 200_000).count();
    ensure!(count == expected, "{count} sessions carry records, expected {expected}");
    Ok(())
}

fn start_split(simulation: &mut Simulation, bottleneck: Bottleneck) -> Result<Star> {
    let star = start_star(simulation, BUFFER_SIZES[0], Encoding::Constant)?;
    set_limits(simulation, &star, bottleneck, [70, 70]);
    simulation.run_for(seconds(20))?;
    check_session_count(simulation, &star, bottleneck, 2)?;
    Ok(star)
}

/// Checks that each frame that was written in the `second_count` seconds from `start` has been delivered once.
fn check_no_loss(simulation: &Simulation, start: Timestamp, second_count: u64) -> Result<()> {
    let frame_count = count_delivered_frames(simulation, start..start + seconds(second_count));
    let expected = second_count as usize * 25 * TRACK_COUNT;
    ensure!(frame_count == expected, "{frame_count} frames are delivered, expected {expected}");
    Ok(())
}

fn count_duplicate_bytes(world: &World) -> u64 {
    world.iter_nodes().map(|node| world.get_metrics(node).counters["duplicate_bytes_received"]).sum()
}

#[test]
fn tracks_that_fit_only_on_both_relays_lose_nothing() {
    let cases = iproduct!(BOTTLENECKS, [[60, 60], [75, 75], [75, 60], [45, 75]], BUFFER_SIZES, ENCODINGS);
    let results = run_cases(cases, |simulation, &(bottleneck, percentages, buffer_bytes, encoding)| {
        let star = start_star(simulation, buffer_bytes, encoding)?;
        set_limits(simulation, &star, bottleneck, percentages);
        let start = simulation.world.now();
        simulation.run_for(seconds(60))?;
        let (byte_count, move_count) =
            (count_duplicate_bytes(&simulation.world), star.count_moves(&simulation.world));
        simulation.run_for(seconds(20))?;
        check_no_loss(simulation, start, 75)?;
        check_at_most("later moves", star.count_moves(&simulation.world) - move_count, 0)?;
        check_at_most("later duplicate bytes", count_duplicate_bytes(&simulation.world) - byte_count, 0)?;
        check_recovery(simulation, start, seconds(60))
    });
    print_maximum("recovery time", results);
}

#[test]
fn crash_of_either_relay_during_a_split_loses_nothing() {
    run_cases(iproduct!(BOTTLENECKS, 0..2), |simulation, &(bottleneck, index)| {
        let star = start_split(simulation, bottleneck)?;
        let (relay, start) = (get_client(&star, bottleneck).1[index], simulation.world.now());
        star.set_limit(simulation, bottleneck, 1 - index, None);
        simulation.world.crash_node(relay);
        simulation.run_for(seconds(15))?;
        check_no_loss(simulation, start, 14)?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

#[test]
fn edits_during_a_split_apply_on_both_sessions() {
    run_cases(iproduct!(&BOTTLENECKS[3..], [5, 300]), |simulation, &(&bottleneck, interval_ms)| {
        let star = start_split(simulation, bottleneck)?;
        let start = simulation.world.now();
        for prefixes in [&["/"][..], &["/cup", "/league"], &["/league"]].repeat(10) {
            simulation.set_interest(star.subscriber, prefixes);
            simulation.run_for(millis(interval_ms))?;
        }
        simulation.run_for(seconds(11))?;
        check_no_loss(simulation, start, 10)?;
        for prefixes in [&["/league/camera-1", "/league/camera-2"][..], &[], &["/league"]] {
            simulation.set_interest(star.subscriber, prefixes);
            simulation.run_for(millis(interval_ms))?;
        }
        let start = simulation.world.now() + seconds(1);
        simulation.run_for(seconds(30))?;
        check_no_loss(simulation, start, 25)?;
        check_session_count(simulation, &star, bottleneck, 2)
    });
}

#[test]
fn token_renewal_during_a_split_loses_nothing() {
    run_cases(&BOTTLENECKS[3..], |simulation, &&bottleneck| {
        let star = start_split(simulation, bottleneck)?;
        let start = simulation.world.now();
        simulation
            .world
            .update_subscriber(star.subscriber, |core, now| core.renew_token(now, String::new()))?;
        simulation.run_for(seconds(40))?;
        check_no_loss(simulation, start, 35)?;
        check_session_count(simulation, &star, bottleneck, 2)
    });
}

#[test]
fn split_ends_before_its_prefixes_exceed_the_limit() {
    run_cases([Bottleneck::SubscriberLink], |simulation, &bottleneck| {
        let star = start_split(simulation, bottleneck)?;
        (0..2).for_each(|index| star.set_limit(simulation, bottleneck, index, None));
        let prefixes = (0..Limits::default().max_client_prefixes / 7).map(|index| format!("/cup/{index}"));
        let (prefixes, start) = (prefixes.chain(["/league".into()]).collect_vec(), simulation.world.now());
        simulation.set_interest(star.subscriber, &prefixes.iter().map(String::as_str).collect_vec());
        simulation.run_for(seconds(3))?;
        check_session_count(simulation, &star, bottleneck, 1)?;
        check_no_loss(simulation, start, 6)
    });
}

#[test]
fn split_interrupts_no_stalled_track_and_repeats_no_tombstone() {
    run_cases([Bottleneck::SubscriberLink], |simulation, &bottleneck| {
        let star = start_star(simulation, BUFFER_SIZES[0], Encoding::Constant)?;
        let publisher = simulation.world.add_publisher("idle-encoder", &[star.hub]);
        let pattern = TrackPattern::with_frame_bytes(20);
        // Their tombstones fit in one message only once.
        let clips = Vec::from_iter((0..100).map(|index| {
            simulation.publish_track(
                publisher,
                &format!("/league/{index:060}/{index:060}/{index:060}"),
                pattern,
            )
        }));
        simulation.publish_track(
            publisher,
            "/league/score",
            TrackPattern { frame_interval: seconds(600), ..pattern },
        );
        simulation.run_for(seconds(2))?;
        clips.into_iter().for_each(|clip| simulation.end_track(clip));
        simulation.run_for(seconds(30))?;
        set_limits(simulation, &star, bottleneck, [70, 70]);
        simulation.run_for(seconds(10))?;
        let is_interruption = |event: &Event| matches!(event, Event::TrackInterrupted { .. });
        ensure!(!iter_events(simulation, star.subscriber).any(is_interruption), "a track is interrupted");
        check_session_count(simulation, &star, bottleneck, 2)
    });
}

#[test]
fn split_ends_once_one_relay_suffices() {
    run_cases(iproduct!(CLIENT_LINKS, [false, true]), |simulation, &(bottleneck, has_recovered)| {
        let star = start_split(simulation, bottleneck)?;
        let start = simulation.world.now();
        if has_recovered {
            star.set_limit(simulation, bottleneck, 0, None);
        }
        simulation.run_for(RETURN_TIME)?;
        check_session_count(simulation, &star, bottleneck, if has_recovered { 1 } else { 2 })?;
        check_no_loss(simulation, start, 180)
    });
}

#[test]
fn split_ends_when_the_interest_fits_on_one_relay() {
    run_cases([Bottleneck::SubscriberLink], |simulation, &bottleneck| {
        let star = start_split(simulation, bottleneck)?;
        let prefixes = ["/league/camera-1", "/league/camera-2", "/league/camera-5", "/league/camera-6"];
        simulation.set_interest(star.subscriber, &prefixes);
        simulation.run_for(seconds(30))?;
        check_session_count(simulation, &star, bottleneck, 1)
    });
}

#[test]
fn split_carries_its_tracks_again_after_a_surge_or_a_dip() {
    let cases = iproduct!(CLIENT_LINKS, [false, true], [8, 15]);
    run_cases(cases, |simulation, &(bottleneck, is_surge, overload_seconds)| {
        let star = start_split(simulation, bottleneck)?;
        simulation.oracle.conditions.allows_loss = true;
        let pattern = Encoding::Constant.build_pattern(2 * TOTAL_RATE / TRACK_COUNT);
        let added_tracks = Vec::from_iter((0..TRACK_COUNT * usize::from(is_surge)).map(|index| {
            simulation.publish_track(star.publisher, &format!("/league/replay-{index}"), pattern)
        }));
        set_limits(simulation, &star, bottleneck, [if is_surge { 70 } else { 30 }; 2]);
        simulation.run_for(seconds(overload_seconds))?;
        added_tracks.into_iter().for_each(|track| simulation.end_track(track));
        set_limits(simulation, &star, bottleneck, [70, 70]);
        let start = simulation.world.now() + seconds(15);
        simulation.run_for(seconds(65))?;
        check_no_loss(simulation, start, 40)
    });
}

/// Returns a subscriber with `edge_count` edges of one hub, which has 16 tracks. Also returns the hub and the edges.
fn start_edges(
    simulation: &mut Simulation,
    edge_count: usize,
    encoding: Encoding,
) -> Result<(NodeId, NodeId, Vec<NodeId>)> {
    let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
    let hub = world.add_relay("hub");
    let (publisher, subscriber) =
        (world.add_publisher("encoder", &[hub]), world.add_subscriber("viewer", &[]));
    let edges = Vec::from_iter((0..edge_count).map(|index| add_edge(world, index, 0)));
    edges.iter().for_each(|edge| world.add_link(*edge, hub, link));
    edges.iter().for_each(|edge| world.add_link(subscriber, *edge, link));
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(3))?;
    for index in 0..16 {
        simulation.publish_track(
            publisher,
            &format!("/league/camera-{index}"),
            encoding.build_pattern(TOTAL_RATE / 16),
        );
    }
    simulation.run_for(seconds(10))?;
    simulation.oracle.conditions.allows_loss = true;
    Ok((subscriber, hub, edges))
}

/// The count of edges and the percentage of the demand that each carries, whether the subscriber's own links are the
/// limit, and the encoding.
type EdgeCase = ((usize, usize), bool, Encoding);

fn check_wide_split(
    simulation: &mut Simulation,
    &((edge_count, percentage), is_own_link, encoding): &EdgeCase,
) -> Result<usize> {
    let (subscriber, hub, edges) = start_edges(simulation, edge_count, encoding)?;
    for edge in edges {
        limit_link(
            simulation,
            [edge, if is_own_link { subscriber } else { hub }],
            Some(TOTAL_RATE * percentage / 100),
        );
    }
    let start = simulation.world.now() + seconds(25);
    simulation.run_for(seconds(75))?;
    check_at_most(
        "lost frames",
        35 * 25 * 16 - count_delivered_frames(simulation, start..start + seconds(35)),
        0,
    )
}

#[test]
fn subscriber_whose_tracks_need_three_relays_settles_without_loss() {
    run_cases(iproduct!([(3, 45), (3, 50)], [false, true], ENCODINGS), check_wide_split);
}

/// Each link has a token bucket, so an idle one passes a probe at once.
#[test]
fn subscriber_splits_although_its_probes_show_false_recoveries() {
    let cases = iproduct!([(3, 45), (3, 60), (3, 75), (4, 65)], [16_000, 64_000]);
    run_cases(cases, |simulation, &((edge_count, percentage), burst_bytes): &(_, i64)| {
        let (subscriber, _, edges) = start_edges(simulation, edge_count, Encoding::Constant)?;
        let (start, rate) = (simulation.world.now(), TOTAL_RATE * percentage / 100);
        let mut buckets = Vec::from_iter(edges.iter().map(|edge| (*edge, 0)));
        for _ in 0..60 * 50 {
            let old_counts = edges.iter().map(|edge| simulation.world.get_written_bytes(*edge, subscriber));
            let old_counts = old_counts.collect_vec();
            simulation.run_for(millis(20))?;
            for ((edge, token_count), old_count) in buckets.iter_mut().zip(old_counts) {
                let byte_count = simulation.world.get_written_bytes(*edge, subscriber) - old_count;
                *token_count = burst_bytes.min(*token_count + rate as i64 * 5 / 2 - byte_count as i64);
                let limit = if *token_count <= 0 { rate } else { 2 * rate };
                limit_link(simulation, [*edge, subscriber], Some(limit));
            }
        }
        let frame_count = count_delivered_frames(simulation, start..start + seconds(45));
        check_at_most("lost frames", 45 * 25 * 16 - frame_count, 0)
    });
}

#[test]
fn subscriber_whose_tracks_need_four_relays_settles_without_loss() {
    run_cases(iproduct!([(4, 33)], [false], ENCODINGS), check_wide_split);
}

fn check_no_gap(simulation: &Simulation) -> Result<usize> {
    let observations = simulation.observations.iter();
    let gaps = observations.filter(|entry| matches!(entry.2, Observation::Subscriber(Event::Gap(_))));
    check_at_most("gaps", gaps.count(), 0)
}

fn check_lossless_split(simulation: &mut Simulation, case: &EdgeCase) -> Result<usize> {
    check_wide_split(simulation, case)?;
    check_no_gap(simulation)
}

#[test]
fn subscriber_that_needs_many_relays_loses_nothing_before_its_split() {
    run_cases(
        iproduct!([(3, 40), (3, 65), (4, 30), (4, 40)], [false, true], ENCODINGS),
        check_lossless_split,
    );
}

// Bug 613 is open where the trials of all relays outlast the backlog that a relay keeps.
#[test]
#[should_panic(expected = "gaps is")]
fn subscriber_with_many_slow_relays_loses_nothing_while_it_tries_them() {
    run_cases(iproduct!([(4, 33), (5, 25), (6, 33)], [false, true], ENCODINGS), check_lossless_split);
}

#[test]
fn subscriber_with_unequal_relays_uses_those_that_suffice() {
    let percentages: [&[usize]; 6] =
        [&[67, 7, 7, 200], &[40, 40, 40, 200], &[67, 67, 5], &[5, 67, 67], &[67, 5, 67], &[67, 15, 67]];
    run_cases(iproduct!(percentages, ENCODINGS), |simulation, &(percentages, encoding)| {
        let (subscriber, _, edges) = start_edges(simulation, percentages.len(), encoding)?;
        for (edge, percentage) in edges.into_iter().zip(percentages) {
            limit_link(simulation, [edge, subscriber], Some(TOTAL_RATE * percentage / 100));
        }
        simulation.run_for(seconds(30))?;
        simulation.set_interest(subscriber, &["/league", "/cup"]);
        simulation.run_for(seconds(30))?;
        check_no_gap(simulation)
    });
}

#[test]
fn split_of_three_relays_behind_one_bottleneck_costs_at_most_a_tenth_of_the_frames() {
    run_cases([40, 60], |simulation, &percentage| {
        let count_frames = |simulation: &mut Simulation, edge_count| -> Result<usize> {
            let (_, hub, edges) = start_edges(simulation, edge_count, Encoding::Constant)?;
            let start = simulation.world.now();
            limit_uplink(simulation, hub, &edges, TOTAL_RATE * percentage / 100);
            simulation.run_for(seconds(300))?;
            Ok(count_delivered_frames(simulation, start..simulation.world.now()))
        };
        let ratio = count_frames(simulation, 3)? * 1_000 / count_frames(&mut Simulation::new(0), 1)?;
        check_at_most("frames lost to splits, in thousandths", 1_000 - ratio as i64, 100)
    });
}

#[test]
fn subscriber_that_is_short_of_cpu_does_not_split() {
    run_cases([Bottleneck::SubscriberLink], |simulation, &bottleneck| {
        let star = start_star(simulation, BUFFER_SIZES[0], Encoding::Constant)?;
        simulation.oracle.conditions.allows_loss = true;
        set_limits(simulation, &star, bottleneck, [70, 70]);
        simulation.run_for(seconds(4))?;
        ensure!(star.count_moves(&simulation.world) == 1, "the subscriber has not tried its fallback");
        simulation.world.update_subscriber(star.subscriber, |core, now| core.set_cpu_shortage(now, true));
        simulation.run_for(seconds(10))?;
        check_session_count(simulation, &star, bottleneck, 1)
    });
}

/// What both paths of a client share.
#[derive(Clone, Copy, Debug)]
enum SharedBottleneck {
    PublisherUplink,
    HubUplink,
}

#[test]
fn splits_behind_one_bottleneck_are_rare_and_cost_at_most_a_twentieth_of_the_frames() {
    use SharedBottleneck::*;
    let cases = iproduct!([PublisherUplink, HubUplink], [60, 75]);
    let results = run_cases(cases, |simulation, &(bottleneck, percentage)| {
        let count_frames = |simulation: &mut Simulation, has_fallbacks: bool| -> Result<usize> {
            let star = start_star(simulation, BUFFER_SIZES[0], Encoding::Constant)?;
            let (start, rate) = (simulation.world.now(), TOTAL_RATE * percentage / 100);
            simulation.oracle.conditions.allows_loss = true;
            match bottleneck {
                PublisherUplink => limit_uplink(simulation, star.publisher, &star.origins, rate),
                HubUplink => limit_uplink(simulation, star.hub, &star.edges, rate),
            }
            if !has_fallbacks {
                [star.origins[1], star.edges[1]]
                    .into_iter()
                    .for_each(|relay| simulation.world.crash_node(relay));
            }
            simulation.run_for(seconds(300))?;
            check_at_most("moves in 5 minutes", star.count_moves(&simulation.world), 8)?;
            Ok(count_delivered_frames(simulation, start..simulation.world.now()))
        };
        let ratio = count_frames(simulation, true)? * 1_000 / count_frames(&mut Simulation::new(0), false)?;
        check_at_most("frames lost to splits, in thousandths", 1_000 - ratio as i64, 50)
    });
    print_maximum("frames lost to splits, in thousandths", results);
}

#[test]
fn split_does_not_wait_for_the_rates_of_the_largest_tracks() {
    run_cases(iproduct!(BUFFER_SIZES, [0, 130]), |simulation, &(buffer_bytes, interval_ms)| {
        let build_pattern = |kilobit_rate| Encoding::Keyframes.build_pattern(kilobit_rate);
        let star = Star::start(simulation, build_link(10, buffer_bytes), build_pattern(570), None)?;
        (0..2).for_each(|index| star.set_limit(simulation, Bottleneck::EdgeLink, index, Some(11_170)));
        for (index, kilobit_rate) in [4_560, 3_420, 2_280, 2_280, 1_140, 1_140, 570].into_iter().enumerate() {
            let path = format!("/league/camera-{index}");
            simulation.publish_track(star.publisher, &path, build_pattern(kilobit_rate));
            simulation.run_for(millis(interval_ms))?;
        }
        let start = simulation.world.now() + seconds(1);
        simulation.run_for(seconds(6))?;
        check_session_count(simulation, &star, Bottleneck::EdgeLink, 2)?;
        simulation.run_for(seconds(30))?;
        check_no_loss(simulation, start, 30)
    });
}
