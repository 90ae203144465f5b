//! One epoch of a path follows another, from the same source or from a second one (P1).

use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Event, RelayConfig};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// How far the clocks of the first and the second source are ahead.
const SKEWS: [[Duration; 2]; 3] =
    [[Duration::ZERO; 2], [CLOCK_SKEW, Duration::ZERO], [Duration::ZERO, CLOCK_SKEW]];

fn add_sources(world: &mut World, relays: [NodeId; 2], skews: [Duration; 2]) -> [NodeId; 2] {
    [0, 1].map(|index| {
        Encoder { skew: skews[index], ..Encoder::DEFAULT }.add_publisher(
            world,
            &format!("source-{index}"),
            relays[index],
        )
    })
}

/// The first epoch has twice the bit rate of the slow link, so it ends 3 s behind.
#[test]
fn lagging_tail_arrives_whole_before_the_next_epoch() {
    let cases = iproduct!(HOPS, [None, Some(0), Some(2)], SKEWS, [0, 300].map(millis));
    run_cases(cases, |simulation, &(slow_hop, successor_relay, skews, pause)| {
        let [first_encoder, second_encoder] = skews.map(|skew| Encoder { skew, ..Encoder::DEFAULT });
        let chain = Chain::start(simulation, first_encoder, &["/league"])?;
        let [sender, receiver] = chain.get_ends(slow_hop);
        simulation.world.update_link(sender, receiver, |link| link.bytes_per_second = Some(125_000));
        let first = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(10_000));
        simulation.run_for(seconds(3))?;

        simulation.end_track(first);
        let successor = successor_relay.map_or(chain.publisher, |index: usize| {
            simulation.world.flush_publisher(chain.publisher, RETENTION);
            second_encoder.add_publisher(&mut simulation.world, "successor", chain.relays[index])
        });
        simulation.run_for(pause)?;
        let second = simulation.publish_track(successor, CAMERA, TrackPattern::VIDEO);
        finish_tracks(simulation)?;

        for track in [first, second] {
            let reception = Reception::new(simulation, chain.subscriber, track)?;
            reception.check_complete()?;
            reception.check_transitions(&["started at 0", "finished"])?;
        }
        check_starts(simulation, chain.subscriber, &[first, second], &[0, 1])
    });
}

#[test]
fn ended_epoch_from_a_distant_origin_never_follows_a_later_one() {
    let (link_delay, earlier_duration) = (millis(250), millis(200));
    let cases = iproduct!(SKEWS, [false, true], [0, 30, 100, 300, 600].map(millis), [100, 2_000].map(millis));
    // Without a common clock, starts that are closer than the link's delay cannot be ordered.
    let cases =
        cases.filter(|(skews, _, pause, _)| skews[0] == skews[1] || earlier_duration + *pause > link_delay);
    run_cases(cases, |simulation, &(skews, has_claim, pause, later_duration)| {
        let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(link_delay));
        let sources = add_sources(&mut simulation.world, relays, skews);
        let subscriber = add_viewer(simulation, relays[1], "/league");
        simulation.begin_faults();
        if has_claim {
            simulation.publish_track(sources[0], "/league/match-17/score", TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(4))?;

        let earlier = simulation.publish_track(sources[0], CAMERA, TrackPattern::VIDEO);
        simulation.run_for(earlier_duration)?;
        simulation.end_track(earlier);
        simulation.run_for(pause)?;
        let later = simulation.publish_track(sources[1], CAMERA, TrackPattern::VIDEO);
        simulation.run_for(later_duration)?;
        simulation.end_track(later);
        simulation.end_faults(RECOVERY_TIME + RETENTION)?;

        Reception::new(simulation, subscriber, later)?.check_complete()?;
        let reception = Reception::new(simulation, subscriber, earlier)?;
        if reception.transitions == ["skipped"] {
            return check_starts(simulation, subscriber, &[earlier, later], &[1]);
        }
        reception.check_complete()?;
        check_starts(simulation, subscriber, &[earlier, later], &[0, 1])
    });
}

/// The edge learns the claim of the far origin together with a later clip of the near one, and needs a round trip to list it.
/// With a `transit_cost` of 1,000, the near relay is an edge that has to carry transit (R11).
#[test]
fn first_clip_of_a_new_origin_precedes_the_later_clips_of_another() {
    let breaks = [Break::Silent, Break::Reset].map(Some);
    let faults = iproduct!(breaks, [1_200, 4_000, 6_000].map(millis), [1, 30].map(millis), [millis(400)]);
    let cases = iproduct!(faults.chain([(None, Duration::ZERO, millis(75), millis(50))]), [2, 5], [0, 1_000]);
    run_cases(
        cases,
        |simulation, &((kind, break_duration, delay, clip_duration), clip_count, transit_cost)| {
            let [far, near, edge] = ["r0", "r1", "r2"].map(|id| {
                let config = RelayConfig { transit_cost, ..RelayConfig::new(id.parse().unwrap()) };
                simulation.world.add_node(NodeConfig::Relay(config))
            });
            simulation.world.add_link(near, far, LinkConfig::default());
            simulation.world.add_link(edge, near, LinkConfig { delay, ..LinkConfig::default() });
            let sources = Vec::from_iter((0..=clip_count).map(|index| {
                let origin = [near, far][index % 2];
                Encoder::DEFAULT.add_publisher(&mut simulation.world, &format!("source-{index}"), origin)
            }));
            let viewer = add_viewer(simulation, edge, "/league");
            simulation.run_for(seconds(3))?;
            simulation.begin_faults();
            let mut tracks = vec![simulation.publish_track(sources[0], CAMERA, TrackPattern::VIDEO)];
            simulation.run_for(seconds(2))?;
            simulation.end_track(tracks[0]);
            simulation.run_for(millis(200))?;

            kind.inspect(|kind| kind.inject(&mut simulation.world, [near, edge]));
            let repair_time = simulation.world.now() + break_duration;
            let clip_duration = clip_duration.min(break_duration.max(seconds(1)) / (2 * clip_count as u32));
            for source in &sources[1..] {
                tracks.push(simulation.publish_track(*source, CAMERA, TrackPattern::VIDEO));
                simulation.run_for(clip_duration)?;
                simulation.end_track(tracks[tracks.len() - 1]);
                simulation.run_for(clip_duration)?;
            }
            simulation.run_until(repair_time.max(simulation.world.now()))?;
            kind.inspect(|kind| kind.repair(&mut simulation.world, [near, edge]));
            finish_tracks(simulation)?;

            tracks
                .iter()
                .try_for_each(|track| Reception::new(simulation, viewer, *track)?.check_complete())?;
            check_starts(simulation, viewer, &tracks, &Vec::from_iter(0..=clip_count))
        },
    );
}

#[test]
fn track_that_waits_for_a_new_origin_is_delivered_if_its_own_origin_crashes() {
    run_cases([230, 260, 300].map(millis), |simulation, &delay| {
        let [far, edge, near] = add_chain(&mut simulation.world, LinkConfig::default());
        simulation.world.update_link(far, edge, |link| link.delay = millis(200));
        let [far_source, near_source] = [("far-source", far), ("near-source", near)]
            .map(|(name, origin)| Encoder::DEFAULT.add_publisher(&mut simulation.world, name, origin));
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(5))?;
        simulation.begin_faults();
        simulation.publish_track(near_source, "/league/match-17/score", TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;

        simulation.publish_track(far_source, "/league/match-17/audio", TrackPattern::VIDEO);
        simulation.run_for(delay)?;
        let track = simulation.publish_track(near_source, "/league/match-17/video", TrackPattern::VIDEO);
        let started_at = simulation.world.now();
        simulation.run_for(millis(200))?;
        simulation.world.crash_node(near);

        simulation.run_for(seconds(5))?;
        Reception::new(simulation, viewer, track)?.check_delivered(started_at..started_at + millis(150))
    });
}

#[test]
fn brief_second_source_causes_no_repeat_of_the_first() {
    let priorities = [DEFAULT_PRIORITY, DEFAULT_PRIORITY + 1];
    let cases = iproduct!(0..3, priorities, [200, 800, 3_000].map(millis), [50, 1_000], [false, true]);
    run_cases(cases, |simulation, &(relay_index, priority, duration, group_frames, crashes)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let encoder = Encoder { priority, ..Encoder::DEFAULT };
        let second_source =
            encoder.add_publisher(&mut simulation.world, "second-source", chain.relays[relay_index]);
        let pattern = TrackPattern { group_frames, ..TrackPattern::VIDEO };
        let first = simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(millis(2_400))?;

        let second = simulation.publish_track(second_source, CAMERA, pattern);
        simulation.run_for(duration + pattern.frame_interval / 2)?;
        if crashes {
            simulation.world.crash_node(second_source)
        } else {
            simulation.end_track(second)
        }
        let stop_time = simulation.world.now();
        // An origin, and then a subscriber, may each wait for one retention for a crashed publisher.
        simulation.run_for(2 * RETENTION)?;
        finish_tracks(simulation)?;

        let reception = Reception::new(simulation, chain.subscriber, first)?;
        reception.check_delivered(stop_time..)?;
        reception.check_losses_reported()?;
        reception.check_last_transition(&["finished"])?;
        Reception::new(simulation, chain.subscriber, second)?.check_losses_reported()?;
        list_starts(simulation, chain.subscriber, &[first, second])
    });
}

/// One link stalls for 300 ms, from just before the first source starts.
#[test]
fn subscribers_agree_on_one_of_two_racing_sources() {
    let cases = iproduct!(SKEWS, [0, 20, 200].map(millis), [[0, 2], [0, 1], [1, 1]], 0..4, [false, true]);
    run_cases(cases, |simulation, &(skews, start_delay, relay_indexes, link_index, has_claims)| {
        let relays: [_; 3] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(20)));
        let origins = relay_indexes.map(|index: usize| relays[index]);
        let sources = add_sources(&mut simulation.world, origins, skews);
        let mut viewers = relays.map(|relay| add_viewer(simulation, relay, "/league")).to_vec();
        for source in sources.into_iter().filter(|_| has_claims) {
            simulation.publish_track(
                source,
                &format!("/league/match-17/score-{}", source.0),
                TrackPattern::VIDEO,
            );
        }
        simulation.run_for(seconds(3))?;

        simulation.begin_faults();
        let links = [
            [relays[0], relays[1]],
            [relays[1], relays[2]],
            [sources[0], origins[0]],
            [sources[1], origins[1]],
        ];
        Break::Silent.inject(&mut simulation.world, links[link_index]);
        let first = simulation.publish_track(sources[0], CAMERA, TrackPattern::VIDEO);
        simulation.run_for(start_delay)?;
        let tracks = [first, simulation.publish_track(sources[1], CAMERA, TrackPattern::VIDEO)];
        simulation.run_for(millis(300) - start_delay)?;
        Break::Silent.repair(&mut simulation.world, links[link_index]);
        simulation.run_for(seconds(1))?;
        viewers.extend(relays.map(|relay| add_viewer(simulation, relay, "/league")));
        simulation.run_for(seconds(1))?;
        let settled_time = simulation.world.now();
        simulation.end_faults(RETENTION)?;

        let selections: Vec<_> = viewers
            .iter()
            .map(|viewer| find_selected_epoch(simulation, *viewer, &tracks, settled_time))
            .try_collect()?;
        ensure!(
            selections[0].is_some() && selections.iter().all_equal(),
            "the subscribers have {selections:?}"
        );
        Ok(())
    });
}

/// The later epoch ends and expires during a break, so the subscriber never receives its end.
#[test]
fn earlier_live_epoch_replaces_a_withdrawn_one_of_its_source() {
    run_cases([Hop::Origin, Hop::Transit, Hop::Subscriber], |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let earlier = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let later = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;

        simulation.world.pause_node(chain.subscriber);
        Break::Reset.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.end_track(later);
        simulation.run_for(3 * RETENTION)?;
        Break::Reset.repair(&mut simulation.world, chain.get_ends(hop));
        simulation.world.resume_node(chain.subscriber);
        let return_time = simulation.world.now() + seconds(4);
        finish_tracks(simulation)?;

        Reception::new(simulation, chain.subscriber, earlier)?.check_delivered(return_time..)
    });
}

#[test]
fn silent_publisher_is_reported_in_time_if_a_later_link_falls_silent_too() {
    let cases = iproduct!([Hop::Origin, Hop::Transit, Hop::Subscriber], (0..2_200).step_by(100).map(millis));
    run_cases(cases, |simulation, &(hop, delay)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Publisher));
        simulation.run_for(delay)?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(5))?;

        Reception::new(simulation, chain.subscriber, track)?.check_silence()
    });
}

#[test]
fn brief_greater_epoch_does_not_follow_the_one_that_outlasted_it() {
    run_cases(iproduct!(0..3, [2, 4].map(seconds)), |simulation, &(relay_index, duration)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let source =
            Encoder::DEFAULT.add_publisher(&mut simulation.world, "second-source", chain.relays[relay_index]);
        let first = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let second = simulation.publish_track(source, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(millis(300))?;
        simulation.end_track(second);
        simulation.run_for(duration)?;
        simulation.end_track(first);
        finish_tracks(simulation)?;

        Reception::new(simulation, chain.subscriber, first)?.check_complete()?;
        Reception::new(simulation, chain.subscriber, second)?.check_complete()?;
        check_starts(simulation, chain.subscriber, &[first, second], &[0, 1, 0])
    });
}

#[test]
fn new_subscriber_gets_no_crashed_epoch_after_its_successor() {
    run_cases([100, 300, 600].map(millis), |simulation, &join_delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &[])?;
        let crashed = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        simulation.world.restart_node(chain.publisher);
        simulation.check_observations()?;
        let successor = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(join_delay)?;
        simulation.set_interest(chain.subscriber, &["/league"]);
        simulation.run_for(millis(150))?;
        simulation.end_track(successor);
        simulation.end_faults(2 * RETENTION)?;

        check_starts(simulation, chain.subscriber, &[crashed, successor], &[1])
    });
}

/// The publisher also dials the subscriber's relay, which is cut off and paused while the first epoch ends.
#[test]
fn expired_tail_does_not_delay_a_live_successor() {
    run_cases(
        iproduct!([5, 7, 12].map(seconds), [false, true], [false, true]),
        |simulation, &(pause_after_heal, is_same_source, is_end_lost)| {
            let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
            let publisher = simulation.world.add_publisher("publisher", &[origin, edge]);
            let viewer = add_viewer(simulation, edge, "/league");
            simulation.run_for(seconds(5))?;
            let pattern = TrackPattern { frame_interval: seconds(1), group_frames: 1, ..TrackPattern::VIDEO };
            let first = simulation.publish_track(publisher, CAMERA, pattern);
            simulation.run_for(millis(2_400))?;

            simulation.begin_faults();
            simulation.oracle.conditions.allows_loss = true;
            let link_break = if is_end_lost { Break::Reset } else { Break::Silent };
            link_break.inject(&mut simulation.world, [origin, edge]);
            simulation.run_for(millis(1_500))?;
            simulation.world.pause_node(edge);
            if is_end_lost {
                Break::Reset.inject(&mut simulation.world, [publisher, edge]);
            }
            simulation.run_for(millis(2_150))?;
            simulation.end_track(first);
            simulation.run_for(millis(3_350))?;
            let successor = if is_same_source {
                publisher
            } else {
                simulation.world.add_publisher("successor", &[origin, edge])
            };
            let second = simulation.publish_track(successor, CAMERA, TrackPattern::VIDEO);
            simulation.run_for(millis(1_500))?;
            simulation.world.heal_link(origin, edge);
            simulation.run_for(pause_after_heal)?;
            if is_end_lost {
                Break::Reset.repair(&mut simulation.world, [publisher, edge]);
            }
            simulation.world.resume_node(edge);
            let resume_time = simulation.world.now();
            simulation.run_for(RETENTION)?;
            finish_tracks(simulation)?;

            let arrival_time = Reception::new(simulation, viewer, second)?.find_arrival_after(resume_time)?;
            check_at_most("time to the successor", arrival_time.duration_since(resume_time), millis(1_200))
        },
    );
}

#[test]
fn gap_of_a_crashed_publisher_names_no_delivered_single_frame_group() {
    run_cases([Hop::Origin, Hop::Subscriber], |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let pattern = TrackPattern { frame_interval: seconds(1), group_frames: 1, ..TrackPattern::VIDEO };
        simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(millis(1_500))?;
        Break::Reset.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(14))?;
        simulation.world.crash_node(chain.publisher);
        simulation.run_for(seconds(1))?;
        Break::Reset.repair(&mut simulation.world, chain.get_ends(hop));
        simulation.end_faults(2 * RETENTION)?;

        let first_group =
            iter_timed_events(simulation, chain.subscriber).find_map(|(_, event)| match event {
                Event::Gap(gap) => Some(gap.first_group),
                _ => None,
            });
        ensure!(first_group == Some(2), "`first_group` is {first_group:?}, expected 2");
        Ok(())
    });
}

/// The origin stays cut off, and the publisher's fallback is paused until the clip has expired.
#[test]
fn clip_that_expires_on_an_isolated_origin_is_named_before_the_prefix_gap() {
    // The publisher keeps the clip for 15 s while its origin is isolated.
    let cases = [(seconds(13), &["started at 0", "finished"][..]), (seconds(18), &["skipped"])];
    let delays = run_cases(cases, |simulation, &(pause_after_clip, transitions)| {
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &[origin, edge]);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;

        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.cut_link(origin, edge);
        simulation.run_for(seconds(1))?;
        simulation.world.pause_node(edge);
        simulation.run_for(seconds(2))?;
        let clip = simulation.publish_track(publisher, "/league/match-17/clip", TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        simulation.end_track(clip);
        simulation.run_for(pause_after_clip)?;
        simulation.world.resume_node(edge);
        let resume_time = simulation.world.now();
        simulation.run_for(RECOVERY_TIME)?;
        Reception::new(simulation, viewer, clip)?.check_transitions(transitions)?;
        simulation.run_for(seconds(400))?;

        let mut events = iter_timed_events(simulation, viewer);
        let (time, _) =
            events.find(|(_, event)| matches!(event, Event::PrefixGap { .. })).context("no `PrefixGap`")?;
        Ok(time.duration_since(resume_time))
    });
    print_maximum("time to the prefix gap", delays);
}

#[test]
fn earlier_epoch_stays_held_when_its_publisher_changes_origin() {
    run_cases([1, 20].map(millis), |simulation, &link_delay| {
        let [origin, edge, fallback] = add_chain(&mut simulation.world, LinkConfig::with_delay(link_delay));
        let publisher = simulation.world.add_publisher("publisher", &[origin, fallback]);
        let viewer = add_viewer(simulation, edge, "/league");
        let earlier = simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(20_000));
        simulation.run_for(seconds(3))?;
        let later = simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(20));
        simulation.run_for(seconds(3))?;

        simulation.begin_faults();
        simulation.world.crash_node(origin);
        simulation.run_for(seconds(3))?;

        check_at_most(
            "bytes from the new origin",
            simulation.world.get_written_bytes(fallback, edge),
            20_000,
        )?;
        check_starts(simulation, viewer, &[earlier, later], &[0, 1])
    });
}

/// Ends an epoch that lags behind its publisher's slow link, so that only the publisher has its tail.
fn end_lagging_epoch(simulation: &mut Simulation, chain: &Chain) -> Result<TrackId> {
    let [publisher, origin] = chain.get_ends(Hop::Publisher);
    simulation.world.update_link(publisher, origin, |link| link.bytes_per_second = Some(125_000));
    let track = simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(10_000));
    simulation.run_for(seconds(2))?;
    simulation.end_track(track);
    simulation.run_for(millis(700))?;
    Ok(track)
}

#[test]
fn tail_that_died_with_its_publisher_delays_another_source_only_until_it_expires() {
    run_cases(0..3, |simulation, &relay_index| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let successor = simulation.world.add_publisher("successor", &[chain.relays[relay_index]]);
        let first = end_lagging_epoch(simulation, &chain)?;
        simulation.world.crash_node(chain.publisher);
        let second = simulation.publish_track(successor, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(RETENTION)?;
        finish_tracks(simulation)?;

        Reception::new(simulation, chain.subscriber, first)?.check_losses_reported()?;
        Reception::new(simulation, chain.subscriber, second)?.check_complete()?;
        check_at_most("delay", get_max_delay(simulation, chain.subscriber, second), RETENTION)
    });
}

#[test]
fn tail_of_a_publisher_that_reconnects_precedes_another_source() {
    run_cases([100, 900].map(millis), |simulation, &break_duration| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let successor = simulation.world.add_publisher("successor", &chain.relays[2..]);
        let first = end_lagging_epoch(simulation, &chain)?;
        let ends @ [publisher, origin] = chain.get_ends(Hop::Publisher);
        Break::Reset.inject(&mut simulation.world, ends);
        simulation.world.update_link(publisher, origin, |link| link.bytes_per_second = None);
        let second = simulation.publish_track(successor, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(break_duration)?;
        Break::Reset.repair(&mut simulation.world, ends);
        finish_tracks(simulation)?;

        [first, second]
            .iter()
            .try_for_each(|track| Reception::new(simulation, chain.subscriber, *track)?.check_complete())
    });
}

/// The edge keeps the route pending until it falls silent itself.
#[test]
fn isolated_edge_that_falls_silent_is_reported_in_time() {
    run_cases((0..2_200).step_by(50).map(millis), |simulation, &delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        let local_publisher = simulation.world.add_publisher("local", &chain.relays[2..]);
        simulation.publish_track(local_publisher, "/league/match-18/cam-1", TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Transit));
        simulation.run_for(delay)?;
        simulation.world.power_off_node(chain.relays[2]);
        simulation.run_for(seconds(5))?;

        Reception::new(simulation, chain.subscriber, track)?.check_silence()
    });
}

/// Routes-only interest omits the ended epoch, so the transit link has a route of the later one first.
#[test]
fn epochs_keep_their_order_on_a_link_that_has_listed_the_later_one() {
    run_cases((1..=32).map(millis), |simulation, &link_delay| {
        let link =
            LinkConfig { jitter: millis(1), split_probability: 0.9, ..LinkConfig::with_delay(link_delay) };
        let [origin, _, other_origin, edge] = add_chain(&mut simulation.world, link);
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let other_publisher = simulation.world.add_publisher("other-publisher", &[other_origin]);
        let viewer = add_linked_subscriber(&mut simulation.world, edge, link, None);
        simulation.set_interest(viewer, &["/league"]);
        simulation.publish_track(other_publisher, "/league/match-17/score", TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;

        let first = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.end_track(first);
        let second = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;

        check_starts(simulation, viewer, &[first, second], &[0, 1])
    });
}
