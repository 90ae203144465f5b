//! A link with capacity for the live rate of its tracks loses nothing to a backlog (P1, P2, D11).

use trackmesh_proto::{ClientConfig, DEFAULT_PRIORITY, Event, RelayConfig, Timers, Timestamp};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::load_fixtures::*;

/// The count, priority and kilobit rate of some tracks.
type TrackSet = (usize, u8, usize);

const MIXED_PRIORITIES: [TrackSet; 2] = [(6, 200, 400), (2, DEFAULT_PRIORITY, 400)];
const MIXED_SIZES: [TrackSet; 2] = [(12, DEFAULT_PRIORITY, 200), (1, DEFAULT_PRIORITY, 800)];

fn check_no_gap(simulation: &Simulation, subscriber: NodeId) -> Result<()> {
    let gaps = list_gaps(simulation, subscriber);
    ensure!(gaps.is_empty(), "there are {} gaps, from {:?}", gaps.len(), gaps[0]);
    Ok(())
}

#[test]
fn backlog_of_a_break_arrives_whatever_the_priority_or_size() {
    let cases = iproduct!(
        [MIXED_PRIORITIES, MIXED_SIZES],
        [Hop::Publisher, Hop::Origin, Hop::Subscriber],
        [(5, 4_000), (7, 4_800)],
        ENCODINGS
    );
    run_cases(cases, |simulation, &(track_sets, hop, (break_seconds, link_rate), encoding)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let ends = chain.get_ends(hop);
        simulation.oracle.conditions.allows_loss = true;
        limit_link(simulation, ends, Some(link_rate));
        for (count, priority, rate) in track_sets {
            for index in 0..count {
                let pattern = TrackPattern { priority, ..encoding.build_pattern(rate) };
                simulation.publish_track(
                    chain.publisher,
                    &format!("/league/{priority}-{rate}-{index}"),
                    pattern,
                );
            }
        }
        simulation.run_for(seconds(12))?;
        Break::Silent.inject(&mut simulation.world, ends);
        simulation.run_for(seconds(break_seconds))?;
        Break::Silent.repair(&mut simulation.world, ends);
        simulation.run_for(seconds(35))?;
        check_no_gap(simulation, chain.subscriber)
    });
}

#[test]
fn open_groups_of_a_widen_take_nothing_from_a_covered_track() {
    let added_sets = [(9, 200, 400), (36, DEFAULT_PRIORITY, 100)];
    run_cases(
        iproduct!(added_sets, [Hop::Origin, Hop::Subscriber]),
        |simulation, &((count, priority, rate), hop)| {
            let chain = Chain::start(simulation, Encoder::DEFAULT, &[CAMERA])?;
            simulation.oracle.conditions.allows_loss = true;
            limit_link(simulation, chain.get_ends(hop), Some(4_600));
            let build_pattern =
                |rate| TrackPattern { group_frames: 100, ..Encoding::Constant.build_pattern(rate) };
            simulation.publish_track(chain.publisher, CAMERA, build_pattern(400));
            for index in 0..count {
                let pattern = TrackPattern { priority, ..build_pattern(rate) };
                simulation.publish_track(chain.publisher, &format!("/league/added-{index}"), pattern);
            }
            simulation.run_for(millis(7_700))?;
            simulation.set_interest(chain.subscriber, &["/league"]);
            simulation.run_for(seconds(35))?;
            check_no_gap(simulation, chain.subscriber)?;
            check_at_most("lag", measure_lag(simulation, CAMERA, Timestamp::ZERO..Timestamp::MAX), seconds(3))
        },
    );
}

#[test]
fn rewind_takes_nothing_from_a_live_viewer_of_the_same_link() {
    const TRACK_COUNT: usize = 4;
    const FRAME_RATE: usize = 25;
    // How long before the rewind the live viewer joins, and the lag that it may have, in seconds.
    run_cases([(20, 1), (1, 8)], |simulation, &(viewing_seconds, max_lag_seconds)| {
        let (world, timers) = (&mut simulation.world, Timers::default().with_cache_duration(seconds(60)));
        let config = RelayConfig { timers, ..RelayConfig::new("origin".parse()?) };
        let [origin, edge] = [world.add_node(NodeConfig::Relay(config)), world.add_relay("edge")];
        world.add_link(edge, origin, LinkConfig { bytes_per_second: Some(300_000), ..LinkConfig::default() });
        let (publisher, viewer) =
            (world.add_publisher("encoder", &[origin]), world.add_subscriber("viewer", &[edge]));
        let config = ClientConfig { name: "replay".into(), rewind: seconds(30), ..ClientConfig::default() };
        let replay = world.add_node(NodeConfig::Subscriber(config));
        world.add_link(replay, edge, LinkConfig::default());
        let tracks = create_idle_tracks(world, publisher, "/league", TRACK_COUNT);
        let (rewind_second, mut frame_counts) = (35_usize, [0; 2]);
        for (second, index) in iproduct!(0..75, 0..FRAME_RATE) {
            world.update_publisher(publisher, |core, now| {
                tracks.iter().try_for_each(|track| core.write_frame(now, *track, index == 0, &[0; 2_000]))
            })?;
            for (node, join_second) in [(viewer, rewind_second - viewing_seconds), (replay, rewind_second)] {
                if (second, index) == (join_second, 1) {
                    request_interest(world, node, &["/league"]);
                }
            }
            let observations = collect_observations(world, millis(40));
            ensure!(
                count_events(&observations, viewer, |event| matches!(event, Event::Gap(_))) == 0,
                "there is a gap"
            );
            for (count, node) in frame_counts.iter_mut().zip([viewer, replay]) {
                *count += count_events(&observations, node, |event| matches!(event, Event::Frame(_)));
            }
            let due_seconds = (second + viewing_seconds).saturating_sub(rewind_second + max_lag_seconds);
            check_at_most("due frames", due_seconds * FRAME_RATE * TRACK_COUNT, frame_counts[0])?;
        }
        check_at_most("due frames of the rewind", 1_000, frame_counts[1])
    });
}

#[test]
fn bursts_of_a_low_priority_track_do_not_suspend_priorities() {
    run_cases(
        iproduct!([2, 4], [700, 800], [600, 1_000]),
        |simulation, &(interval_seconds, high_rate, low_rate)| {
            let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
            simulation.oracle.conditions.allows_loss = true;
            limit_link(simulation, chain.get_ends(Hop::Origin), Some(1_000));
            let pattern = TrackPattern { priority: 200, ..Encoding::Constant.build_pattern(high_rate) };
            simulation.publish_track(chain.publisher, CAMERA, pattern);
            let pattern = TrackPattern::with_frame_bytes(low_rate * 125 * interval_seconds);
            let frame_interval = seconds(interval_seconds as u64);
            let pattern = TrackPattern { priority: 10, frame_interval, group_frames: 1, ..pattern };
            simulation.publish_track(chain.publisher, "/league/segments", pattern);
            let start = simulation.world.now() + seconds(5);
            simulation.run_for(seconds(60))?;
            check_at_most("lag", measure_lag(simulation, CAMERA, start..Timestamp::MAX), seconds(2))
        },
    );
}

#[test]
fn returning_viewer_recovers_beside_a_live_viewer_of_the_same_link() {
    run_cases([1_150, 1_250, 1_500], |simulation, &link_rate| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        limit_link(simulation, chain.get_ends(Hop::Transit), Some(link_rate));
        simulation.publish_track(chain.publisher, CAMERA, Encoding::Constant.build_pattern(1_000));
        simulation.run_for(seconds(12))?;
        Break::Reset.inject(&mut simulation.world, chain.get_ends(Hop::Subscriber));
        simulation.run_for(seconds(3))?;
        let viewer = add_viewer(simulation, chain.relays[2], "/league");
        simulation.run_for(millis(5_500))?;
        Break::Reset.repair(&mut simulation.world, chain.get_ends(Hop::Subscriber));
        simulation.run_for(seconds(30))?;
        [chain.subscriber, viewer].into_iter().try_for_each(|node| check_no_gap(simulation, node))
    });
}

/// The live stream of a reader that has begun with a rewind is useless to it until its later fetches have arrived.
#[test]
fn lone_rewinder_keeps_the_precedence_of_its_later_fetches() {
    let durations = run_cases([false, true], |simulation, &begins_with_rewind| {
        let (world, timers) = (&mut simulation.world, Timers::default().with_cache_duration(seconds(60)));
        let origin =
            world.add_node(NodeConfig::Relay(RelayConfig { timers, ..RelayConfig::new("origin".parse()?) }));
        let publisher = world.add_publisher("encoder", &[origin]);
        let link = LinkConfig { bytes_per_second: Some(200_000), ..LinkConfig::default() };
        let reader = add_linked_subscriber(world, origin, link, None);
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        let request_groups = |world: &mut World, groups| {
            let path = parse_path(&format_track_path("/league", 0));
            world.update_subscriber(reader, |core, now| core.request_groups(now, path, track.epoch(), groups))
        };
        let (mut fetch_id, mut requested_at) = (None, world.now());
        for index in 0..1_500 {
            world.update_publisher(publisher, |core, now| {
                core.write_frame(now, track, index % 5 == 0, &[0; 6_000])
            })?;
            match index {
                750 => request_interest(world, reader, &["/league"]),
                760 if begins_with_rewind => _ = request_groups(world, 0..1),
                925 => (fetch_id, requested_at) = (Some(request_groups(world, 10..35)), world.now()),
                _ => {}
            }
            let has_answer = collect_observations(world, millis(40)).iter().any(|(_, observation)| {
                matches!(observation, Observation::Subscriber(Event::Fetched { fetch_id: id, result: Ok(_), .. })
                    if Some(*id) == fetch_id)
            });
            if has_answer {
                return Ok(world.now().duration_since(requested_at));
            }
        }
        anyhow::bail!("the fetch has no answer")
    });
    assert!(durations[1] < durations[0] * 3 / 4, "`durations` is {durations:?}");
}
