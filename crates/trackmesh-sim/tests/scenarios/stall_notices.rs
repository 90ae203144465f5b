//! A track whose records wait at any hop gets `TrackInterrupted`, and one that is only idle does not (D16).

use std::time::Duration;

use trackmesh_proto::{Event, Timestamp};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const SCORE: &str = "/league/match-17/score";
const NOTICE_TIMEOUT: Duration = seconds(3);
/// One frame; a test writes any further ones itself.
const IDLE: TrackPattern = TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO };
/// Offsets into the period of the sweep.
const PHASES_MS: [u64; 4] = [0, 250, 500, 750];

fn throttle_hop(simulation: &mut Simulation, chain: &Chain, hop: Hop, bytes_per_second: Option<u64>) {
    let [first, second] = chain.get_ends(hop);
    simulation.world.update_link(first, second, |link| link.bytes_per_second = bytes_per_second);
}

/// Checks that `track` has had exactly one notice, within [`NOTICE_TIMEOUT`] of `due_at`.
fn check_notice(simulation: &Simulation, track: TrackId, due_at: Timestamp) -> Result<()> {
    let track_epoch = simulation.oracle.history.get_publication(track).epoch;
    let notices = simulation.observations.iter().filter(|(_, _, observation)| {
        matches!(observation, Observation::Subscriber(Event::TrackInterrupted { epoch, .. }) if *epoch == track_epoch)
    });
    let delays = Vec::from_iter(notices.map(|(time, _, _)| time.duration_since(due_at)));
    ensure!(delays.len() == 1, "the notices came after {delays:?}, expected one");
    check_at_most("the notice's delay", delays[0], NOTICE_TIMEOUT).map(drop)
}

fn check_no_notice(simulation: &Simulation, chain: &Chain, track: TrackId) -> Result<()> {
    let transitions = list_transitions(simulation, chain.subscriber, track);
    ensure!(transitions == ["started at 0"], "`transitions` is {transitions:?}, expected only the start");
    Ok(())
}

#[test]
fn frame_behind_the_queue_of_any_link_gets_a_notice() {
    run_cases(iproduct!(HOPS, PHASES_MS), |simulation, &(hop, phase_ms)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let [camera, score] =
            [CAMERA, SCORE].map(|path| simulation.publish_track(chain.publisher, path, IDLE));
        simulation.run_for(millis(1_000 + phase_ms))?;
        throttle_hop(simulation, &chain, hop, Some(3_000));
        simulation.write_frame(camera, true, 16_000);
        simulation.run_for(millis(50))?;
        let due_at = simulation.world.now();
        simulation.write_frame(score, true, 10);
        simulation.run_for(seconds(5))?;
        check_notice(simulation, score, due_at)?;
        throttle_hop(simulation, &chain, hop, None);
        finish_tracks(simulation)
    });
}

/// The delay of each link in `hops` grows by 900 ms, which only other subscribers' tracks show.
#[test]
fn delays_of_several_links_add_up() {
    run_cases([&[Hop::Origin][..], &[Hop::Transit], &[Hop::Origin, Hop::Transit]], |simulation, hops| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let score = simulation.publish_track(chain.publisher, SCORE, IDLE);
        for (index, hop) in hops.iter().enumerate() {
            let ([first, second], name) = (chain.get_ends(*hop), format!("other-{index}"));
            let publisher = Encoder::DEFAULT.add_publisher(&mut simulation.world, &name, first);
            simulation.publish_track(publisher, &format!("/{name}"), TrackPattern::VIDEO);
            add_viewer(simulation, second, &format!("/{name}"));
        }
        // A step of the delay would make the link unusable (L1).
        for delay_ms in (0..=900).step_by(50) {
            for [first, second] in hops.iter().map(|hop| chain.get_ends(*hop)) {
                simulation.world.update_link(first, second, |link| link.delay = millis(10 + delay_ms));
            }
            hops.iter().for_each(|hop| throttle_hop(simulation, &chain, *hop, Some(20_000)));
            simulation.run_for(millis(250))?;
        }
        let due_at = simulation.world.now();
        simulation.run_for(seconds(4))?;
        if hops.len() == 1 {
            check_no_notice(simulation, &chain, score)
        } else {
            check_notice(simulation, score, due_at)
        }
    });
}

/// The link's buffers are short, so only the sender knows that the tracks of low priority wait.
#[test]
fn starved_tracks_get_a_notice_and_an_idle_one_beside_them_does_not() {
    run_cases(HOPS, |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let score = simulation.publish_track(chain.publisher, SCORE, IDLE);
        let clips = Vec::from_iter((0..40).map(|index| {
            let pattern = TrackPattern { priority: 0, ..IDLE };
            simulation.publish_track(chain.publisher, &format!("/league/match-17/clip-{index}"), pattern)
        }));
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(5_000));
        simulation.run_for(seconds(1))?;
        throttle_hop(simulation, &chain, hop, Some(100_000));
        simulation.run_for(seconds(3))?;
        let due_at = simulation.world.now();
        clips.iter().for_each(|clip| simulation.write_frame(*clip, true, 2_000));
        simulation.run_for(seconds(4))?;
        let is_starved = |clip: &&TrackId| list_delays(simulation, chain.subscriber, **clip).len() == 1;
        let starved_clips = Vec::from_iter(clips.iter().filter(is_starved));
        ensure!(
            starved_clips.len() >= 10,
            "{} tracks are starved, expected at least 10",
            starved_clips.len()
        );
        starved_clips.into_iter().try_for_each(|clip| check_notice(simulation, *clip, due_at))?;
        check_no_notice(simulation, &chain, score)
    });
}

#[test]
fn subscriber_that_reads_slowly_gets_no_notice_for_its_own_backlog() {
    run_cases(PHASES_MS, |simulation, &phase_ms| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let score = simulation.publish_track(chain.publisher, SCORE, IDLE);
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(millis(1_000 + phase_ms))?;
        // The library pauses its input whenever the event queue is full.
        for bytes_per_second in [0, 2_000].repeat(10) {
            simulation.world.set_read_rate(chain.subscriber, Some(bytes_per_second));
            simulation.run_for(millis(250))?;
        }
        simulation.world.set_read_rate(chain.subscriber, None);
        simulation.run_for(seconds(3))?;
        check_no_notice(simulation, &chain, score)
    });
}

/// The old origin learns of the new one through its routes-only interest (S2). Its edit for records waits behind `bulk`.
#[test]
fn edit_that_waits_at_a_publishers_new_origin_gets_a_notice() {
    run_cases(PHASES_MS, |simulation, &phase_ms| {
        let world = &mut simulation.world;
        let relays @ [old_origin, new_origin] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &relays);
        let bulk_publisher = world.add_publisher("bulk", &[old_origin]);
        let score_publisher = world.add_publisher("score", &[new_origin]);
        add_viewer(simulation, new_origin, "/bulk");
        simulation.run_for(seconds(3))?;
        let camera = simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(20));
        let bulk = simulation.publish_track(bulk_publisher, "/bulk", IDLE);
        simulation.publish_track(score_publisher, SCORE, IDLE);
        simulation.run_for(millis(2_000 + phase_ms))?;
        simulation.begin_faults();
        simulation.world.set_read_rate(new_origin, Some(3_000));
        simulation.write_frame(bulk, true, 30_000);
        simulation.run_for(millis(100))?;
        add_viewer(simulation, old_origin, CAMERA);
        simulation.run_for(millis(500))?;
        let due_at = simulation.world.now();
        Break::Reset.inject(&mut simulation.world, [publisher, old_origin]);
        simulation.run_for(seconds(5))?;
        check_notice(simulation, camera, due_at)
    });
}

/// The sweep of these tracks has ten steps or more, and the subscriber runs only four times a second.
#[test]
fn subscriber_with_late_timers_checks_all_of_its_tracks_once_a_second() {
    const TRACK_COUNT: usize = 10_000;
    const PAUSE_DURATION: Duration = millis(240);
    run_cases([()], |simulation, ()| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        for index in 0..TRACK_COUNT {
            simulation.publish_track(chain.publisher, &format_track_path("/league/idle", index), IDLE);
        }
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(20));
        simulation.run_for(seconds(2))?;
        let [edge, subscriber] = chain.get_ends(Hop::Subscriber);
        for step in 1..=36 {
            simulation.world.update_link(edge, subscriber, |link| link.delay = millis(100 * step.min(17)));
            throttle_hop(simulation, &chain, Hop::Subscriber, Some(20_000));
            simulation.world.pause_node(subscriber);
            simulation.run_for(PAUSE_DURATION)?;
            simulation.world.resume_node(subscriber);
            simulation.run_for(millis(10))?;
        }
        let notice_times =
            Vec::from_iter(simulation.observations.iter().filter_map(|(time, _, observation)| {
                let Observation::Subscriber(Event::TrackInterrupted { track, .. }) = observation else {
                    return None;
                };
                (track.as_str() != CAMERA).then_some(*time)
            }));
        ensure!(notice_times.len() == TRACK_COUNT, "{} notices, expected {TRACK_COUNT}", notice_times.len());
        let duration = notice_times[TRACK_COUNT - 1].duration_since(notice_times[0]);
        check_at_most("the time from the first notice to the last", duration, seconds(1) + PAUSE_DURATION)
    });
}

#[test]
fn frame_whose_fragments_arrive_slowly_gets_a_notice() {
    run_cases(iproduct!(HOPS, PHASES_MS), |simulation, &(hop, phase_ms)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let camera = simulation.publish_track(chain.publisher, CAMERA, IDLE);
        simulation.run_for(millis(1_000 + phase_ms))?;
        throttle_hop(simulation, &chain, hop, Some(12_500));
        let due_at = simulation.world.now();
        simulation.write_frame(camera, true, 70_000);
        simulation.run_for(seconds(5))?;
        check_notice(simulation, camera, due_at)?;
        throttle_hop(simulation, &chain, hop, None);
        finish_tracks(simulation)
    });
}

#[test]
fn keyframes_on_a_slow_subscriber_link_cause_timely_notices() {
    // The smaller keyframes have one fragment.
    run_cases(iproduct!([20_000, 16_000, 8_000], PHASES_MS), |simulation, &(keyframe_bytes, phase_ms)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let pattern =
            TrackPattern { group_frames: 50, keyframe_bytes, ..TrackPattern::with_frame_bytes(500) };
        let paths = (0..8).map(|index| format_track_path("/league", index));
        let tracks =
            paths.map(|path| simulation.publish_track(chain.publisher, &path, pattern)).collect_vec();
        simulation.run_for(millis(5_000 + phase_ms))?;
        throttle_hop(simulation, &chain, Hop::Subscriber, Some(12_500));
        simulation.run_for(seconds(20))?;
        tracks.iter().try_for_each(|track| {
            Reception::new(simulation, chain.subscriber, *track)?.check_silence().map(drop)
        })
    });
}

/// The subscriber runs for 10 ms in every 700, so its own pauses could explain every overdue `ACK`.
#[test]
fn subscriber_that_is_short_of_cpu_notices_the_lag_of_its_session() {
    run_cases(PHASES_MS, |simulation, &phase_ms| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let tracks = [CAMERA, SCORE].map(|path| simulation.publish_track(chain.publisher, path, IDLE));
        simulation.run_for(millis(5_000 + phase_ms))?;
        throttle_hop(simulation, &chain, Hop::Subscriber, Some(12_500));
        (0..60).for_each(|_| simulation.write_frame(tracks[0], true, 1_000));
        simulation.run_for(millis(50))?;
        let due_at = simulation.world.now();
        simulation.write_frame(tracks[1], true, 10);
        for _ in 0..4 {
            simulation.world.pause_node(chain.subscriber);
            simulation.run_for(millis(690))?;
            simulation.world.resume_node(chain.subscriber);
            simulation.run_for(millis(10))?;
        }
        let epoch = simulation.oracle.history.get_publication(tracks[1]).epoch;
        let is_notice =
            |event: &Event| matches!(event, Event::TrackInterrupted { epoch: other, .. } if *other == epoch);
        let notice = iter_timed_events(simulation, chain.subscriber).find(|entry| is_notice(entry.1));
        // The pending timeout and the period of the sweep.
        check_at_most(
            "the notice's delay",
            notice.context("no notice")?.0.duration_since(due_at),
            millis(2_500),
        )
        .map(drop)
    });
}

#[test]
fn short_delays_of_many_links_add_up() {
    run_cases([()], |simulation, ()| {
        let relays: [_; 13] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = Encoder::DEFAULT.add_publisher(&mut simulation.world, "publisher", relays[0]);
        add_viewer(simulation, relays[12], "/league");
        simulation.begin_faults();
        simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        let score = simulation.publish_track(publisher, SCORE, IDLE);
        simulation.run_for(seconds(4))?;
        // The oracle takes a limited link for a fault, but not a longer delay.
        simulation.world.update_link(relays[0], relays[1], |link| link.bytes_per_second = Some(10_000_000));
        for delay_ms in (1..=300).step_by(5) {
            for ends in relays.windows(2) {
                simulation.world.update_link(ends[0], ends[1], |link| link.delay = millis(delay_ms));
            }
            simulation.run_for(millis(150))?;
        }
        let due_at = simulation.world.now();
        simulation.write_frame(score, true, 10);
        simulation.run_for(NOTICE_TIMEOUT)?;
        check_notice(simulation, score, due_at)
    });
}

#[test]
fn idle_track_is_resumed_once_its_path_has_recovered() {
    run_cases(iproduct!(HOPS, [false, true]), |simulation, &(hop, is_cut)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(1_000));
        let score = simulation.publish_track(chain.publisher, SCORE, IDLE);
        simulation.run_for(seconds(2))?;
        let ends = chain.get_ends(hop);
        if is_cut {
            Break::Silent.inject(&mut simulation.world, ends)
        } else {
            throttle_hop(simulation, &chain, hop, Some(5_000))
        }
        simulation.run_for(seconds(6))?;
        if is_cut {
            Break::Silent.repair(&mut simulation.world, ends)
        } else {
            throttle_hop(simulation, &chain, hop, None)
        }
        simulation.run_for(seconds(8))?;

        let score_epoch = simulation.oracle.history.get_publication(score).epoch;
        let notices = iter_events(simulation, chain.subscriber).filter_map(|event| match event {
            Event::TrackInterrupted { epoch, .. } if *epoch == score_epoch => Some("interrupted"),
            Event::TrackResumed { epoch, .. } if *epoch == score_epoch => Some("resumed"),
            _ => None,
        });
        let notices = notices.dedup().collect_vec();
        ensure!(notices == ["interrupted", "resumed"], "`notices` is {notices:?}");
        finish_tracks(simulation)
    });
}

/// Each `CLOCK` that shows the queue arrives behind it, and a packet arrives only twice a second.
#[test]
fn overdue_ack_causes_a_notice_between_the_packets_of_a_slow_link() {
    run_cases(PHASES_MS, |simulation, &phase_ms| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let [camera, score] =
            [CAMERA, SCORE].map(|path| simulation.publish_track(chain.publisher, path, IDLE));
        simulation.run_for(millis(5_000 + phase_ms))?;
        throttle_hop(simulation, &chain, Hop::Subscriber, Some(3_000));
        (0..75).for_each(|_| simulation.write_frame(camera, true, 200));
        simulation.run_for(millis(50))?;
        simulation.write_frame(score, true, 10);
        // The pending timeout, the period of the sweep, and the transit time.
        simulation.run_for(millis(2_550))?;
        let transitions = list_transitions(simulation, chain.subscriber, score);
        ensure!(transitions == ["started at 0", "interrupted"], "`transitions` is {transitions:?}");
        Ok(())
    });
}
