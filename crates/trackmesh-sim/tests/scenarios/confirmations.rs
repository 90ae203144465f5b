//! A successful flush means no loss, whenever a relay crashes. A flush fails only with a cause (P1, D9).

use std::time::Duration;

use trackmesh_proto::PublisherCore;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::publisher_exit::{FLUSH_TIMEOUT, check_flushed, flush_and_exit, wait_for_exit};
use crate::recalls::CLIP;
use crate::reception::*;

const IDLE_PATTERN: TrackPattern = TrackPattern { max_frame_count: 0, ..TrackPattern::VIDEO };

/// Publishes and ends a track whose `group_count` groups each have one frame of `frame_bytes`.
fn write_clip(
    simulation: &mut Simulation,
    publisher: NodeId,
    path: &str,
    (group_count, frame_bytes): (usize, usize),
) -> TrackId {
    let track = simulation.publish_track(publisher, path, IDLE_PATTERN);
    (0..group_count).for_each(|_| simulation.write_frame(track, true, frame_bytes));
    simulation.end_track(track);
    track
}

fn limit_rate(world: &mut World, [first, second]: [NodeId; 2], bytes_per_second: u64) {
    world.update_link(first, second, |link| link.bytes_per_second = Some(bytes_per_second));
}

/// Restarts `publisher` with `relay` at the end of its list.
fn add_fallback(simulation: &mut Simulation, publisher: NodeId, relay: NodeId) -> CheckResult {
    simulation.world.add_link(publisher, relay, LinkConfig::with_delay(millis(20)));
    simulation.world.restart_node(publisher);
    simulation.check_observations()
}

/// Why the subscriber lacks the clip for some seconds.
#[derive(Clone, Copy, Debug)]
enum Lag {
    None,
    SlowLink(Hop),
    Cut(Hop),
}

#[test]
fn relay_crash_at_any_time_of_a_flush_loses_nothing() {
    let hops = [Hop::Origin, Hop::Transit, Hop::Subscriber];
    let lags = hops.into_iter().flat_map(|hop| [Lag::SlowLink(hop), Lag::Cut(hop)]).chain([Lag::None]);
    let crash_times = [0, 100, 800, 1_600, 3_000, 5_000, 7_000, 9_000, 9_600, 9_900, 10_100];
    let cases = iproduct!(lags, crash_times, 0..3, [false, true], [false, true]);
    run_cases(cases, |simulation, &(lag, crash_ms, relay_index, has_fallback, is_silent)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        if has_fallback {
            add_fallback(simulation, chain.publisher, chain.relays[1])?;
        }
        simulation.run_for(seconds(1))?;
        match lag {
            Lag::None => {}
            Lag::SlowLink(hop) => limit_rate(&mut simulation.world, chain.get_ends(hop), 250_000),
            Lag::Cut(hop) => Break::Silent.inject(&mut simulation.world, chain.get_ends(hop)),
        }
        let clip = write_clip(simulation, chain.publisher, CLIP, (40, 20_000));
        simulation.world.flush_publisher(chain.publisher, FLUSH_TIMEOUT);
        for time_ms in (0..16_000).step_by(100) {
            let (world, relay) = (&mut simulation.world, chain.relays[relay_index]);
            if time_ms == crash_ms {
                (if is_silent { World::power_off_node } else { World::crash_node })(world, relay);
            } else if time_ms == crash_ms + 500 {
                world.restart_node(relay);
            }
            if let (3_000, Lag::Cut(hop)) = (time_ms, lag) {
                Break::Silent.repair(world, chain.get_ends(hop));
            }
            simulation.run_for(millis(100))?;
        }
        Reception::new(simulation, chain.subscriber, clip)?.check_complete()?;
        check_flushed(simulation)
    });
}

#[test]
fn failover_at_any_time_of_the_flush_of_a_long_track_succeeds() {
    run_cases(iproduct!((0..10_000).step_by(330), [false, true]), |simulation, &(crash_ms, is_silent)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        add_fallback(simulation, chain.publisher, chain.relays[1])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;
        simulation.end_track(track);
        simulation.world.flush_publisher(chain.publisher, FLUSH_TIMEOUT);
        simulation.run_for(millis(crash_ms))?;
        let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
        inject_fault(&mut simulation.world, chain.relays[0]);
        wait_for_exit(simulation, chain.publisher, FLUSH_TIMEOUT)?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()?;
        check_flushed(simulation)
    });
}

#[test]
fn flush_fails_if_a_clip_that_a_crashed_origin_has_read_expires() {
    let cases = iproduct!([3, 12, 14, 30], [0, 8, 16, 40], [true, false]);
    run_cases(cases, |simulation, &(restart_second, flush_second, ends_track)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let world = &mut simulation.world;
        world.update_publisher(chain.publisher, |core, now| {
            let track = core.create_track(now, parse_path(CLIP))?;
            (0..10).try_for_each(|_| core.write_frame(now, track, true, &[0; 20_000]))?;
            if ends_track { core.end_track(now, track) } else { Ok(()) }
        })?;
        world.run_for(millis(400));
        world.crash_node(chain.relays[0]);
        for second in 0..50 {
            if second == restart_second {
                world.restart_node(chain.relays[0]);
            } else if second == flush_second {
                world.update_publisher(chain.publisher, PublisherCore::request_flush);
            }
            world.run_for(seconds(1));
        }
        let core = world.get_publisher(chain.publisher);
        ensure!(core.is_flushed() && core.has_lost_records() == (restart_second > 10));
        Ok(())
    });
}

#[test]
fn isolated_relay_confirms_nothing() {
    // The fallback is absent, a second address of the isolated relay, or a relay with a link.
    run_cases([None, Some(0), Some(1)], |simulation, &fallback_index| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = fallback_index != Some(1);
        simulation.world.cut_link(chain.relays[0], chain.relays[1]);
        simulation.run_for(seconds(15))?;
        if let Some(index) = fallback_index {
            add_fallback(simulation, chain.publisher, chain.relays[index])?;
        }
        let clip = write_clip(simulation, chain.publisher, CLIP, (3, 100));
        let is_flushed = flush_and_exit(simulation, chain.publisher).is_ok();
        ensure!(is_flushed == (fallback_index == Some(1)), "`is_flushed` is {is_flushed}");
        ensure!(simulation.world.get_metrics(chain.relays[0]).counters["flushes_confirmed"] == 0);
        ensure!(Reception::new(simulation, chain.subscriber, clip)?.check_complete().is_ok() == is_flushed);
        Ok(())
    });
}

#[test]
fn flush_fails_while_a_neighbour_still_reads_an_expired_frame() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    limit_rate(&mut simulation.world, chain.get_ends(Hop::Origin), 200_000);
    write_clip(simulation, chain.publisher, CLIP, (1, 5_000_000));
    simulation.world.run_for(seconds(3));
    write_clip(simulation, chain.publisher, "/unrequested", (1, 100));
    simulation.world.update_publisher(chain.publisher, PublisherCore::request_flush);
    simulation.world.run_for(seconds(16));
    let core = simulation.world.get_publisher(chain.publisher);
    ensure!(core.is_flushed() && core.has_lost_records());
    Ok(())
}

#[test]
fn each_flush_completes_at_its_own_deadline() {
    let cases = iproduct!([None, Some(50_000)], [false, true]);
    run_cases(cases, |simulation, &(bytes_per_second, restarts_edge)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let (world, publisher) = (&mut simulation.world, chain.publisher);
        // The neighbour's lag grows to 6 s.
        bytes_per_second.inspect(|rate| limit_rate(world, chain.get_ends(Hop::Origin), *rate));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        let mut flushes = Vec::new();
        for step in 0..700 {
            if step < 400 {
                world.update_publisher(publisher, |core, now| {
                    core.write_frame(now, track, true, &[0; 2_750])
                })?;
                flushes.push((world.update_publisher(publisher, PublisherCore::request_flush), world.now()));
            }
            if restarts_edge && step % 25 == 0 {
                world.restart_node(chain.relays[2]);
            }
            world.run_for(millis(40));
            for (flush_id, requested_at) in &flushes {
                let age = world.now().duration_since(*requested_at);
                let is_complete = world.get_publisher(publisher).is_flush_complete(*flush_id);
                ensure!(
                    age == RETENTION || is_complete == (age > RETENTION),
                    "`is_complete` is {is_complete} at {age:?}"
                );
            }
        }
        ensure!(!world.get_publisher(publisher).has_lost_records());
        Ok(())
    });
}

/// Runs until a relay has confirmed a flush of `publisher`, and then crashes that publisher.
fn crash_after_confirmation(simulation: &mut Simulation, publisher: NodeId) -> Result<()> {
    let deadline = simulation.world.now() + RETENTION;
    simulation.world.update_publisher(publisher, PublisherCore::request_flush);
    while simulation.world.sum_relay_counter("flushes_confirmed") == 0 {
        ensure!(simulation.world.now() < deadline, "no relay has confirmed the flush");
        simulation.run_for(millis(5))?;
    }
    simulation.world.crash_node(publisher);
    Ok(())
}

#[test]
fn neighbour_gets_whole_clips_whose_announcements_overtake_their_records() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.publish_track(chain.publisher, &format!("{CLIP}-index"), IDLE_PATTERN);
    simulation.run_for(seconds(12))?;
    limit_rate(&mut simulation.world, chain.get_ends(Hop::Publisher), 625_000);
    simulation.world.pause_node(chain.subscriber);
    for index in 0..10 {
        write_clip(simulation, chain.publisher, &format!("{CLIP}-{index}"), (2, 10_000));
    }
    simulation.run_for(millis(700))?;
    let frame_count = get_session(&simulation.world, chain.relays[1], chain.relays[0]).inbound.frame_count;
    ensure!(frame_count == 20, "the neighbour's `frame_count` is {frame_count}");
    Ok(())
}

#[test]
fn fallback_that_has_expired_records_of_a_track_still_backfills_it() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    let fallback = simulation.world.add_relay("fallback");
    simulation.world.add_link(chain.relays[1], fallback, LinkConfig::default());
    add_fallback(simulation, chain.publisher, fallback)?;
    let viewer = add_viewer(simulation, fallback, "/league");
    let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(20_000));
    simulation.run_for(seconds(15))?;
    simulation.set_interest(viewer, &[]);
    simulation.run_for(seconds(1))?;
    Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Subscriber));
    simulation.run_for(seconds(5))?;
    simulation.world.crash_node(chain.relays[0]);
    simulation.end_track(track);
    crash_after_confirmation(simulation, chain.publisher)?;
    Break::Silent.repair(&mut simulation.world, chain.get_ends(Hop::Subscriber));
    simulation.run_for(RECOVERY_TIME)?;
    Reception::new(simulation, chain.subscriber, track)?.check_complete()
}

#[test]
fn flush_fetches_nothing_that_has_expired_after_the_group_of_a_slow_reader() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    simulation.begin_faults();
    limit_rate(&mut simulation.world, chain.get_ends(Hop::Origin), 30_000);
    let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(20_000));
    simulation.run_for(seconds(15))?;
    simulation.end_track(track);

    simulation.world.update_publisher(chain.publisher, PublisherCore::request_flush);
    simulation.run_for(seconds(1))?;

    assert_eq!(simulation.world.get_metrics(chain.publisher).counters["fetches_received"], 0);
    Ok(())
}

#[test]
fn repairs_continue_after_the_crash_of_an_origin() {
    run_cases([Duration::ZERO, seconds(15)], |simulation, &origin_age| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        add_viewer(simulation, chain.relays[1], "/league");
        simulation.publish_track(chain.publisher, "/other", IDLE_PATTERN);
        simulation.run_for(origin_age)?;
        limit_rate(&mut simulation.world, chain.get_ends(Hop::Transit), 500_000);
        let clip = write_clip(simulation, chain.publisher, CLIP, (150, 20_000));
        crash_after_confirmation(simulation, chain.publisher)?;
        simulation.world.crash_node(chain.relays[0]);
        simulation.run_for(RETENTION)?;
        Reception::new(simulation, chain.subscriber, clip)?.check_complete()
    });
}

/// The edge's upstream is not known to be free of loops, so it is kept only while records arrive.
#[test]
fn repairs_continue_after_the_crash_of_an_origin_on_a_recently_changed_path() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, hub, edge, detour] = ["origin", "hub", "edge", "detour"].map(|id| world.add_relay(id));
    world.add_link(hub, origin, LinkConfig::with_delay(millis(40)));
    for (ends, delay_ms) in [([edge, hub], 100), ([detour, hub], 10), ([edge, detour], 40)] {
        world.add_link(ends[0], ends[1], LinkConfig::with_delay(millis(delay_ms)));
        limit_rate(world, ends, 125_000);
    }
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = add_viewer(simulation, edge, "/league");
    simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(100));
    simulation.run_for(seconds(11))?;
    simulation.begin_faults();
    simulation.world.cut_link(edge, hub);
    simulation.run_for(millis(1_500))?;
    simulation.world.heal_link(edge, hub);
    simulation.run_for(seconds(3))?;
    let clips = Vec::from_iter(
        (0..10).map(|index| write_clip(simulation, publisher, &format!("{CLIP}-{index}"), (2, 35_000))),
    );
    crash_after_confirmation(simulation, publisher)?;
    simulation.run_for(millis(500))?;
    simulation.world.crash_node(origin);
    simulation.run_for(RETENTION)?;
    clips.into_iter().try_for_each(|clip| Reception::new(simulation, subscriber, clip)?.check_complete())
}
