//! A client leaves a relay through which its tracks lag, for a fallback that has room (L8).

use trackmesh_proto::{Event, Timestamp};

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;
use crate::load_star::*;

const CAMERA_RATE: usize = 3_000;

fn count_frames(simulation: &Simulation, start: Timestamp) -> usize {
    let observations = simulation.observations.iter().filter(|entry| entry.0 >= start);
    observations.filter(|entry| matches!(entry.2, Observation::Subscriber(Event::Frame(_)))).count()
}

#[test]
fn client_leaves_a_slow_relay_for_an_idle_fallback() {
    let cases = iproduct!(BOTTLENECKS, [10, 50, 80], BUFFER_SIZES, ENCODINGS, [2, 40]);
    let results =
        run_cases(cases, |simulation, &(bottleneck, percentage, buffer_bytes, encoding, delay_ms)| {
            let star = Star::start(
                simulation,
                build_link(delay_ms, buffer_bytes),
                encoding.build_pattern(CAMERA_RATE),
                None,
            )?;
            star.set_limit(simulation, bottleneck, 0, Some(CAMERA_RATE * percentage / 100));
            let start = simulation.world.now();
            simulation.run_for(seconds(15))?;
            check_recovery(simulation, start, SETTLING_TIME)
        });
    print_maximum("recovery time", results);
}

/// The relay catches up whenever it runs.
#[test]
fn client_leaves_a_relay_that_keeps_stalling() {
    run_cases(
        iproduct!([false, true], [560, 600, 680], ENCODINGS),
        |simulation, &(is_origin, stall_ms, encoding)| {
            let star = Star::start(
                simulation,
                build_link(10, BUFFER_SIZES[0]),
                encoding.build_pattern(CAMERA_RATE),
                None,
            )?;
            let (relay, start) =
                (if is_origin { star.origins[0] } else { star.edges[0] }, simulation.world.now());
            simulation.begin_faults();
            for _ in 0..15 {
                simulation.world.pause_node(relay);
                simulation.run_for(millis(stall_ms))?;
                simulation.world.resume_node(relay);
                simulation.run_for(millis(40))?;
            }
            check_recovery(simulation, start, SETTLING_TIME)
        },
    );
}

/// Each origin has a link to each edge, and only one of the four has room.
#[test]
fn two_clients_find_the_one_pair_of_relays_that_has_room() {
    let cases = iproduct!(0..2, 0..2, [10, 50], ENCODINGS);
    let results = run_cases(cases, |simulation, &(origin_index, edge_index, percentage, encoding)| {
        let world = &mut simulation.world;
        let [origins, edges] =
            [["origin-0", "origin-1"], ["edge-0", "edge-1"]].map(|ids| ids.map(|id| world.add_relay(id)));
        iproduct!(origins, edges)
            .for_each(|(origin, edge)| world.add_link(edge, origin, build_link(10, BUFFER_SIZES[0])));
        let (publisher, subscriber) =
            (world.add_publisher("encoder", &origins), world.add_subscriber("viewer", &edges));
        simulation.set_interest(subscriber, &["/league"]);
        simulation.publish_track(publisher, "/league/camera", encoding.build_pattern(CAMERA_RATE));
        simulation.run_for(seconds(5))?;
        for ends in
            iproduct!(origins, edges).filter(|ends| *ends != (origins[origin_index], edges[edge_index]))
        {
            limit_link(simulation, ends.into(), Some(CAMERA_RATE * percentage / 100));
        }
        let start = simulation.world.now();
        simulation.run_for(seconds(40))?;
        check_recovery(simulation, start, seconds(20))
    });
    print_maximum("recovery time", results);
}

#[test]
fn publisher_that_moves_for_a_slow_edge_delays_no_other_subscriber() {
    let results = run_cases(iproduct!([10, 40], ENCODINGS), |simulation, &(delay_ms, encoding)| {
        let star = Star::start(
            simulation,
            build_link(delay_ms, BUFFER_SIZES[0]),
            encoding.build_pattern(500),
            None,
        )?;
        let subscriber = simulation.world.add_subscriber("other-viewer", &[star.hub]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.oracle.conditions.allows_loss = true;
        (0..2).for_each(|index| star.set_limit(simulation, Bottleneck::EdgeLink, index, Some(250)));
        simulation.run_for(seconds(400))?;
        let frames = simulation.observations.iter().filter(|entry| {
            entry.1 == subscriber && matches!(entry.2, Observation::Subscriber(Event::Frame(_)))
        });
        let times = frames.map(|entry| entry.0).chain([simulation.world.now()]);
        let interval = times.tuple_windows().map(|(first, second)| second.duration_since(first)).max();
        check_at_most("frame interval", interval.context("no frame has arrived")?, millis(100))
    });
    print_maximum("frame interval", results);
}

#[test]
fn publisher_that_finishes_during_a_move_loses_nothing() {
    let cases = iproduct!(&BOTTLENECKS[..3], BUFFER_SIZES, (1_000..5_000).step_by(250));
    run_cases(cases, |simulation, &(&bottleneck, buffer_bytes, delay_ms)| {
        let star = Star::start(
            simulation,
            build_link(10, buffer_bytes),
            Encoding::Keyframes.build_pattern(CAMERA_RATE),
            None,
        )?;
        star.set_limit(simulation, bottleneck, 0, Some(CAMERA_RATE / 10));
        simulation.run_for(millis(delay_ms))?;
        simulation.end_track(star.track);
        simulation.world.flush_publisher(star.publisher, seconds(15));
        simulation.run_for(seconds(40))?;
        let observations = simulation.observations.iter().map(|entry| &entry.2);
        ensure!(
            observations.clone().any(|entry| matches!(entry, Observation::Flushed(_))),
            "the flush has failed"
        );
        check_at_most(
            "missing frames",
            (125 + delay_ms as usize / 40).saturating_sub(count_frames(simulation, Timestamp::ZERO)),
            0,
        )
    });
}

/// One record takes 5.5 s on the slow link, and neither a chunk nor a `CLOCK` passes it meanwhile.
#[test]
fn client_leaves_a_link_that_one_keyframe_blocks() {
    let results =
        run_cases(iproduct!(BOTTLENECKS, BUFFER_SIZES), |simulation, &(bottleneck, buffer_bytes)| {
            let pattern = TrackPattern {
                frame_interval: millis(1_700),
                group_frames: 2,
                keyframe_bytes: 50_000,
                ..TrackPattern::with_frame_bytes(100)
            };
            let star = Star::start(simulation, build_link(10, buffer_bytes), pattern, None)?;
            // The next keyframe follows in 10 ms.
            simulation.run_for(millis(1_790))?;
            star.set_limit(simulation, bottleneck, 0, Some(24));
            let start = simulation.world.now();
            simulation.run_for(seconds(25))?;
            check_recovery(simulation, start, SETTLING_TIME)
        });
    print_maximum("recovery time", results);
}

#[test]
fn subscriber_leaves_an_edge_whose_link_the_tracks_of_another_block() {
    run_cases([Bottleneck::EdgeLink, Bottleneck::Edge], |simulation, &bottleneck| {
        let star = Star::start(
            simulation,
            build_link(10, BUFFER_SIZES[1]),
            TrackPattern::with_frame_bytes(20),
            None,
        )?;
        let publisher = simulation.world.add_publisher("other-encoder", &[star.origins[0]]);
        let subscriber = simulation.world.add_subscriber("other-viewer", &star.edges);
        simulation.set_interest(subscriber, &["/cup"]);
        simulation.publish_track(publisher, "/cup/camera", Encoding::Constant.build_pattern(CAMERA_RATE));
        simulation.run_for(seconds(3))?;
        star.set_limit(simulation, bottleneck, 0, Some(24));
        let start = simulation.world.now();
        simulation.run_for(seconds(25))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

/// The relay between the publisher's two reads slowly, so it delays fetches as well as records.
#[test]
fn subscriber_loses_nothing_when_its_publisher_leaves_their_common_relay() {
    run_cases(iproduct!([100, 200, 1_000], [0, 1, 5]), |simulation, &(kilobit_rate, warmup)| {
        let [first, middle, last] = add_chain(&mut simulation.world, build_link(2, BUFFER_SIZES[0]));
        let publisher = simulation.world.add_publisher("encoder", &[first, last]);
        for (name, relays) in [("viewer", &[first, last][..]), ("other-viewer", &[last])] {
            let subscriber = simulation.world.add_subscriber(name, relays);
            simulation.set_interest(subscriber, &["/league"]);
        }
        simulation.run_for(seconds(3))?;
        simulation.publish_track(publisher, "/league/camera", Encoding::Constant.build_pattern(kilobit_rate));
        simulation.run_for(seconds(warmup))?;
        simulation.begin_faults();
        simulation.world.set_read_rate(middle, Some(3_000));
        let start = simulation.world.now();
        simulation.run_for(seconds(25))?;
        check_settled(simulation, start + seconds(15))
    });
}

/// The fallback could not carry both sessions, and takes seconds for the backlog.
#[test]
fn client_stays_with_a_fallback_that_has_little_room() {
    run_cases(
        iproduct!(BOTTLENECKS, BUFFER_SIZES, ENCODINGS),
        |simulation, &(bottleneck, buffer_bytes, encoding)| {
            let star = Star::start(
                simulation,
                build_link(10, buffer_bytes),
                encoding.build_pattern(CAMERA_RATE),
                None,
            )?;
            star.set_limit(simulation, bottleneck, 0, Some(CAMERA_RATE / 2));
            star.set_limit(simulation, bottleneck, 1, Some(CAMERA_RATE * 13 / 10));
            let start = simulation.world.now();
            simulation.run_for(seconds(40))?;
            check_settled(simulation, start + seconds(25))
        },
    );
}

#[test]
fn subscriber_that_skips_leaves_a_slow_relay() {
    run_cases(
        iproduct!(BOTTLENECKS, [150, 500, 2_000], ENCODINGS),
        |simulation, &(bottleneck, max_lag_ms, encoding)| {
            let link = build_link(10, BUFFER_SIZES[0]);
            let star =
                Star::start(simulation, link, encoding.build_pattern(CAMERA_RATE), Some(millis(max_lag_ms)))?;
            simulation.oracle.conditions.allows_loss = true;
            star.set_limit(simulation, bottleneck, 0, Some(CAMERA_RATE / 2));
            simulation.run_for(seconds(8))?;
            let start = simulation.world.now();
            simulation.run_for(seconds(10))?;
            check_at_most("missing frames", 250usize.saturating_sub(count_frames(simulation, start)), 1)
        },
    );
}

#[test]
fn client_returns_to_its_first_relay_once_that_has_room() {
    run_cases(BOTTLENECKS, |simulation, &bottleneck| {
        let star = Star::start(
            simulation,
            build_link(10, BUFFER_SIZES[0]),
            Encoding::Constant.build_pattern(500),
            None,
        )?;
        star.set_limit(simulation, bottleneck, 0, Some(250));
        simulation.run_for(seconds(10))?;
        let move_count = star.count_moves(&simulation.world);
        simulation.run_for(seconds(600))?;
        check_at_most("moves in 10 minutes", star.count_moves(&simulation.world) - move_count, 10)?;

        star.set_limit(simulation, bottleneck, 0, None);
        simulation.run_for(RETURN_TIME)?;
        let (start, byte_count) = (simulation.world.now(), star.count_client_bytes(&simulation.world, 1));
        simulation.run_for(seconds(10))?;
        check_at_most("fallback bytes", star.count_client_bytes(&simulation.world, 1) - byte_count, 1_000)?;
        check_settled(simulation, start)
    });
}

/// The capacities through a client's two relays, in kbit/s. Neither carries a track of 500 kbit/s.
const SLOW_RATES: [[usize; 2]; 3] = [[300, 300], [300, 100], [100, 300]];

/// Averages over 10 minutes, in kbit/s.
struct Throughput {
    /// What the publisher sends and the subscriber is sent, on all sessions.
    session_rate: f64,
    /// The frames that the subscriber delivers.
    delivered_rate: f64,
}

/// Limits `bottleneck` at both relays to `rates`, and checks that a client then moves at most once a minute.
fn measure_slow_relays(
    simulation: &mut Simulation,
    bottleneck: Bottleneck,
    rates: [usize; 2],
) -> Result<Throughput> {
    let pattern = Encoding::Constant.build_pattern(500);
    let star = Star::start(simulation, build_link(10, BUFFER_SIZES[0]), pattern, None)?;
    simulation.oracle.conditions.allows_loss = true;
    (0..2).for_each(|index| star.set_limit(simulation, bottleneck, index, Some(rates[index])));
    simulation.run_for(seconds(120))?;
    let count_bytes = |world: &World| star.count_client_bytes(world, 0) + star.count_client_bytes(world, 1);
    let world = &simulation.world;
    let (start, move_count, byte_count) = (world.now(), star.count_moves(world), count_bytes(world));
    simulation.run_for(seconds(600))?;
    check_at_most("moves in 10 minutes", star.count_moves(&simulation.world) - move_count, 10)?;
    let compute_rate = |byte_count: u64| byte_count as f64 / 125.0 / 600.0;
    Ok(Throughput {
        session_rate: compute_rate(count_bytes(&simulation.world) - byte_count),
        delivered_rate: compute_rate((count_frames(simulation, start) * pattern.frame_bytes) as u64),
    })
}

/// With equal limits, the two sessions of a client must not carry more than one shared access link could.
#[test]
fn client_whose_relays_are_all_slow_uses_one_at_a_time() {
    run_cases(iproduct!(BOTTLENECKS, SLOW_RATES), |simulation, &(bottleneck, rates)| {
        let is_upload_limited = matches!(bottleneck, Bottleneck::PublisherLink | Bottleneck::Origin);
        let max_rate = if is_upload_limited { 300.0 + 300.0 } else { 500.0 + 300.0 };
        let throughput = measure_slow_relays(simulation, bottleneck, rates)?;
        check_at_most("kbit/s", throughput.session_rate, max_rate * 1.02)
    });
}

/// Without a move, the client would get the rate of its first relay.
#[test]
fn trials_of_slow_relays_cost_at_most_a_twentieth_of_the_frames() {
    run_cases(iproduct!(BOTTLENECKS, SLOW_RATES), |simulation, &(bottleneck, rates)| {
        let throughput = measure_slow_relays(simulation, bottleneck, rates)?;
        check_at_most("ratio of missing frames", 1.0 - throughput.delivered_rate / rates[0] as f64, 0.05)
    });
}

#[test]
fn client_whose_relays_are_all_slow_uses_the_fastest() {
    run_cases(BOTTLENECKS, |simulation, &bottleneck| {
        let throughput = measure_slow_relays(simulation, bottleneck, [100, 300])?;
        check_at_most("ratio of missing frames", 1.0 - throughput.delivered_rate / 300.0, 0.05)
    });
}

/// Two relays share a slow link. One client lists both, and has a counterpart on each.
#[test]
fn client_uses_both_relays_while_each_has_tracks_that_lag_through_the_other() {
    run_cases(
        iproduct!([false, true], [10, 50], ENCODINGS),
        |simulation, &(is_publisher, percentage, encoding)| {
            let relays: [NodeId; 2] = add_chain(&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
            let (both, each) = (vec![&relays[..]], vec![&relays[..1], &relays[1..]]);
            let (publisher_lists, subscriber_lists) = if is_publisher { (both, each) } else { (each, both) };
            for (index, list) in subscriber_lists.into_iter().enumerate() {
                let subscriber = simulation.world.add_subscriber(&format!("viewer-{index}"), list);
                simulation.set_interest(subscriber, &["/league"]);
            }
            for (index, list) in publisher_lists.into_iter().enumerate() {
                let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), list);
                simulation.publish_track(
                    publisher,
                    &format!("/league/camera-{index}"),
                    encoding.build_pattern(CAMERA_RATE),
                );
            }
            simulation.run_for(seconds(5))?;
            limit_link(simulation, relays, Some(CAMERA_RATE * percentage / 100));
            let start = simulation.world.now();
            simulation.run_for(seconds(60))?;
            check_settled(simulation, start + seconds(8))?;

            limit_link(simulation, relays, None);
            simulation.run_for(seconds(12))?;
            let count_duplicates = |world: &World| -> u64 {
                world
                    .iter_nodes()
                    .map(|node| world.get_metrics(node).counters["duplicate_bytes_received"])
                    .sum()
            };
            let byte_count = count_duplicates(&simulation.world);
            simulation.run_for(seconds(5))?;
            check_at_most("duplicate bytes", count_duplicates(&simulation.world) - byte_count, 0)
        },
    );
}

#[test]
fn joins_and_keyframes_on_a_link_with_room_cause_no_move() {
    run_cases(
        iproduct!(BOTTLENECKS, BUFFER_SIZES, ENCODINGS),
        |simulation, &(bottleneck, buffer_bytes, encoding)| {
            let star = Star::start(
                simulation,
                build_link(10, buffer_bytes),
                encoding.build_pattern(CAMERA_RATE),
                None,
            )?;
            star.set_limit(simulation, bottleneck, 0, Some(CAMERA_RATE * 5 / 4));
            for _ in 0..7 {
                simulation.set_interest(star.subscriber, &[]);
                simulation.run_for(millis(4_300))?;
                simulation.set_interest(star.subscriber, &["/league"]);
                simulation.run_for(seconds(12))?;
            }
            check_at_most("moves", star.count_moves(&simulation.world), 0)
        },
    );
}

#[test]
fn slow_application_causes_no_move() {
    run_cases([100, 500, 1_500, 5_000], |simulation, &pause_ms| {
        let link = LinkConfig { window_bytes: 64 << 10, ..build_link(10, BUFFER_SIZES[0]) };
        let star = Star::start(simulation, link, Encoding::Constant.build_pattern(CAMERA_RATE), None)?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        for _ in 0..30_000 / pause_ms {
            simulation.world.set_read_rate(star.subscriber, Some(0));
            simulation.run_for(millis(pause_ms))?;
            simulation.world.set_read_rate(star.subscriber, Some(500_000));
            simulation.run_for(millis(pause_ms / 2))?;
        }
        check_at_most("moves", star.count_moves(&simulation.world), 0)
    });
}

#[test]
fn publisher_feeds_a_draining_origin_only_until_interest_has_reached_the_new_one() {
    run_cases([2, 40], |simulation, &delay_ms| {
        let pattern = Encoding::Constant.build_pattern(CAMERA_RATE);
        let star = Star::start(simulation, build_link(delay_ms, BUFFER_SIZES[0]), pattern, None)?;
        let start = simulation.world.now();
        simulation.begin_faults();
        simulation.world.drain_relay(star.origins[0], seconds(5));
        simulation.run_for(seconds(4))?;
        let byte_count = simulation.world.sum_relay_counter("duplicate_bytes_received") as usize;
        check_at_most("duplicate frames", byte_count / pattern.frame_bytes, 10)?;
        check_at_most("lag", measure_lag(simulation, "/", start..Timestamp::MAX), millis(4 * delay_ms + 20))
    });
}

/// The fallback's request for the small track waits behind the large one, which the first relay reads slowly.
#[test]
fn subscriber_returns_for_a_track_that_its_fallback_cannot_list() {
    run_cases([250, 1_000, CAMERA_RATE], |simulation, &kilobit_rate| {
        let relays: [NodeId; 2] = add_chain(&mut simulation.world, build_link(2, BUFFER_SIZES[0]));
        let subscriber = simulation.world.add_subscriber("viewer", &relays);
        simulation.set_interest(subscriber, &["/league"]);
        let patterns = [TrackPattern::with_frame_bytes(20), Encoding::Constant.build_pattern(kilobit_rate)];
        for (index, pattern) in patterns.into_iter().enumerate() {
            let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[relays[index]]);
            simulation.publish_track(publisher, &format!("/league/camera-{index}"), pattern);
        }
        simulation.run_for(seconds(5))?;
        simulation.begin_faults();
        simulation.world.set_read_rate(relays[0], Some(3_000));
        let start = simulation.world.now();
        simulation.run_for(seconds(28))?;
        check_settled(simulation, start + seconds(10))
    });
}

/// The hub merges the two origins, so the edge sees no lag while the publisher uses both.
#[test]
fn publisher_keeps_its_fallback_while_its_slow_origin_has_a_subscriber() {
    run_cases(iproduct!([10, 33, 50], ENCODINGS), |simulation, &(percentage, encoding)| {
        let star = Star::start(
            simulation,
            build_link(10, BUFFER_SIZES[0]),
            encoding.build_pattern(CAMERA_RATE),
            None,
        )?;
        let subscriber = simulation.world.add_subscriber("local-viewer", &star.origins[..1]);
        simulation.set_interest(subscriber, &["/league"]);
        star.set_limit(simulation, Bottleneck::OriginLink, 0, Some(CAMERA_RATE * percentage / 100));
        let start = simulation.world.now();
        simulation.run_for(seconds(70))?;
        check_recovery(simulation, start, seconds(20))
    });
}

#[test]
fn publisher_stays_if_the_only_links_of_the_edges_are_full() {
    run_cases(iproduct!([10, 40], ENCODINGS), |simulation, &(delay_ms, encoding)| {
        let link = build_link(delay_ms, BUFFER_SIZES[0]);
        let star = Star::start(simulation, link, encoding.build_pattern(CAMERA_RATE), None)?;
        simulation.oracle.conditions.allows_loss = true;
        for index in 0..2 {
            star.set_limit(simulation, Bottleneck::EdgeLink, index, Some(CAMERA_RATE * 7 / 10));
        }
        simulation.run_for(seconds(60))?;
        let get_counter = |node, name| simulation.world.get_metrics(node).counters[name];
        check_at_most("`load_moves`", get_counter(star.publisher, "load_moves"), 0)?;
        check_at_most("`duplicate_bytes_received`", get_counter(star.hub, "duplicate_bytes_received"), 0)
    });
}

// Bug 618 is open for edges with several links.
#[test]
#[should_panic(expected = "`load_moves` is")]
fn publisher_stays_if_all_links_of_the_edge_are_full() {
    run_cases(ENCODINGS, |simulation, &encoding| {
        let link = build_link(10, BUFFER_SIZES[0]);
        let star = Star::start(simulation, link, encoding.build_pattern(CAMERA_RATE), None)?;
        let other_hub = simulation.world.add_relay("other-hub");
        star.origins
            .iter()
            .chain(&star.edges)
            .for_each(|relay| simulation.world.add_link(*relay, other_hub, link));
        simulation.oracle.conditions.allows_loss = true;
        simulation.begin_faults();
        simulation.run_for(seconds(5))?;
        for (edge, hub) in iproduct!(star.edges, [star.hub, other_hub]) {
            limit_link(simulation, [edge, hub], Some(CAMERA_RATE * 7 / 10));
        }
        simulation.run_for(seconds(60))?;
        check_at_most("`load_moves`", simulation.world.get_metrics(star.publisher).counters["load_moves"], 0)
    });
}
