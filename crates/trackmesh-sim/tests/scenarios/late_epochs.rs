//! A switch that cannot see all frames of an epoch, or their publication times, loses none that it should deliver (D8).

use std::time::Duration;

use trackmesh_proto::{ClientConfig, Event, Timestamp};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;
use crate::source_switches::{MAIN, TwoSources, check_continuity, publish_camera};

const IDLE: TrackPattern = TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO };

#[test]
fn clips_of_the_greater_source_interrupt_a_lesser_one() {
    let breaks = [None, Some(Break::Silent), Some(Break::Reset)];
    let cases = iproduct!([TrackPattern::VIDEO, IDLE], [0, 300, 1_500].map(millis), breaks, [1, 2]);
    run_cases(cases, |simulation, &(pattern, duration, kind, clip_count)| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let mut tracks = vec![simulation.publish_track(backup, CAMERA, pattern)];
        simulation.run_for(seconds(3))?;
        kind.inspect(|kind| kind.inject(&mut simulation.world, [edge, viewer]));
        for _ in 0..clip_count {
            simulation.run_for(millis(700))?;
            tracks.push(publish_camera(simulation, main));
            simulation.run_for(duration + millis(1))?;
            simulation.end_track(tracks[tracks.len() - 1]);
        }
        simulation.run_for(seconds(2))?;
        kind.inspect(|kind| kind.repair(&mut simulation.world, [edge, viewer]));
        simulation.run_for(seconds(8))?;
        for clip in &tracks[1..] {
            Reception::new(simulation, viewer, *clip)?.check_complete()?;
        }
        finish_tracks(simulation)?;
        ensure!(list_starts(simulation, viewer, &tracks)?.iter().filter(|index| **index > 0).is_sorted());
        Reception::new(simulation, viewer, tracks[0])?.check_losses_reported()
    });
}

#[test]
fn new_epoch_ends_the_running_one_of_its_source_which_arrives_whole() {
    run_cases([None, Some(Break::Silent), Some(Break::Reset)], |simulation, &kind| {
        let TwoSources { main, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let first_track = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        kind.inspect(|kind| kind.inject(&mut simulation.world, [edge, viewer]));
        simulation.run_for(seconds(2))?;
        let second_track = publish_camera(simulation, main);
        simulation.run_for(seconds(2))?;
        kind.inspect(|kind| kind.repair(&mut simulation.world, [edge, viewer]));
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, first_track)?.check_last_transition(&["finished"])?;
        [first_track, second_track]
            .into_iter()
            .try_for_each(|track| Reception::new(simulation, viewer, track)?.check_complete())
    });
}

#[test]
fn restart_of_an_idle_track_is_not_interrupted_by_its_backup() {
    run_cases([1, 2, 3], |simulation, &max_frame_count| {
        let TwoSources { main, backup, viewer, .. } = TwoSources::start(simulation, false)?;
        let pattern = TrackPattern { frame_interval: millis(1_700), max_frame_count, ..TrackPattern::VIDEO };
        simulation.publish_track(main, "/league/match-17/cam-4/audio", TrackPattern::VIDEO);
        let first_track = simulation.publish_track(main, CAMERA, pattern);
        simulation.run_for(millis(500))?;
        let backup_track = publish_camera(simulation, backup);
        simulation.run_for(seconds(7))?;
        let second_track = publish_camera(simulation, main);
        simulation.run_for(seconds(2))?;
        simulation.end_track(backup_track);
        simulation.run_for(seconds(3))?;
        check_starts(simulation, viewer, &[first_track, second_track, backup_track], &[0, 1])
    });
}

#[test]
fn backup_replaces_a_stall_that_exceeds_the_cache() {
    let cases = iproduct!([Break::Silent, Break::Reset], [2_000, 8_000, 20_000]);
    run_cases(cases, |simulation, &(kind, frame_bytes)| {
        let TwoSources { main, backup, edge, .. } = TwoSources::start(simulation, false)?;
        let mut config = ClientConfig::default();
        config.limits.cache_bytes = 256 * 1024;
        let viewer = simulation.world.add_node(NodeConfig::Subscriber(config));
        simulation.world.add_link(viewer, edge, LinkConfig::default());
        simulation.set_interest(viewer, &["/league"]);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, main);
        let pattern = TrackPattern { group_frames: 10, ..TrackPattern::with_frame_bytes(frame_bytes) };
        simulation.publish_track(backup, CAMERA, pattern);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [edge, viewer]);
        simulation.run_for(millis(500))?;
        simulation.set_frozen(main, true);
        simulation.run_for(seconds(3))?;
        simulation.set_frozen(main, false);
        simulation.run_for(seconds(2))?;
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn clip_that_exceeds_the_cache_interrupts_a_lesser_source() {
    let cases = iproduct!(
        [Break::Silent, Break::Reset],
        [None, Some(millis(500))],
        [3, 5].map(seconds),
        [false, true]
    );
    run_cases(cases, |simulation, &(kind, max_lag, duration, ends_backup)| {
        let TwoSources { main, backup, edge, .. } = TwoSources::start(simulation, false)?;
        let mut config = ClientConfig { max_lag, ..ClientConfig::default() };
        config.limits.cache_bytes = 256 * 1024;
        let viewer = simulation.world.add_node(NodeConfig::Subscriber(config));
        simulation.world.add_link(viewer, edge, LinkConfig::default());
        simulation.set_interest(viewer, &["/league"]);
        simulation.run_for(seconds(1))?;
        let track = publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [edge, viewer]);
        simulation.run_for(millis(300))?;
        let clip = simulation.publish_track(main, CAMERA, TrackPattern::with_frame_bytes(8_000));
        simulation.run_for(duration)?;
        simulation.end_track(clip);
        simulation.run_for(millis(500))?;
        kind.repair(&mut simulation.world, [edge, viewer]);
        simulation.run_for(seconds(4))?;
        if ends_backup {
            simulation.end_track(track);
        }
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, clip)?.check_complete()?;
        Reception::new(simulation, viewer, track)?.check_losses_reported()
    });
}

/// Cuts off a main source for `duration`, just after its last burst and its end. The send buffer takes the whole burst,
/// so the announcement of the end is behind it. Returns the tracks of the main source and of the backup.
fn cut_off_tail(
    simulation: &mut Simulation,
    sources: &TwoSources,
    kind: Break,
    duration: Duration,
) -> Result<[TrackId; 2]> {
    let &TwoSources { main, backup, main_origin, .. } = sources;
    let track = publish_camera(simulation, main);
    simulation.run_for(seconds(1))?;
    let backup_track = publish_camera(simulation, backup);
    simulation.run_for(seconds(3))?;
    simulation.world.update_link(main, main_origin, |link| {
        (link.bytes_per_second, link.send_buffer_bytes) = (Some(125_000), 1 << 20);
    });
    (0..60).for_each(|index| simulation.write_frame(track, index % 10 == 0, 2_500));
    simulation.run_for(millis(30))?;
    simulation.end_track(track);
    simulation.run_for(millis(900))?;
    kind.inject(&mut simulation.world, [main, main_origin]);
    simulation.run_for(duration)?;
    Ok([track, backup_track])
}

fn check_tail(simulation: &mut Simulation, kind: Break, duration: Duration, ends_backup: bool) -> Result<()> {
    let sources @ TwoSources { main, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
    let [track, backup_track] = cut_off_tail(simulation, &sources, kind, duration)?;
    if ends_backup {
        simulation.end_track(backup_track);
    }
    kind.repair(&mut simulation.world, [main, main_origin]);
    finish_tracks(simulation)?;
    Reception::new(simulation, viewer, track)?.check_complete()?;
    Reception::new(simulation, viewer, backup_track)?.skip_frames_before_start().check_complete()
}

#[test]
fn tail_that_precedes_the_switch_arrives_when_its_publisher_returns() {
    run_cases(iproduct!(BREAKS, [1_500, 4_000, 7_000].map(millis)), |simulation, &(kind, duration)| {
        check_tail(simulation, kind, duration, false)
    });
}

/// A worker defers the end record, whose age depends on the link's delay before the next `CLOCK`.
#[test]
fn tail_that_precedes_the_switch_arrives_through_workers() {
    run_cases(iproduct!(1..=4, BREAKS), |simulation, &(worker_count, kind)| {
        simulation
            .world
            .set_worker_config(trackmesh_sim::WorkerConfig { worker_count, ..Default::default() });
        check_tail(simulation, kind, millis(1_500), false)
    });
}

#[test]
fn tail_that_precedes_the_switch_arrives_after_the_end_of_the_backup() {
    run_cases(iproduct!(BREAKS, [1_500, 4_000, 7_000].map(millis)), |simulation, &(kind, duration)| {
        check_tail(simulation, kind, duration, true)
    });
}

#[test]
fn tail_that_loses_its_route_again_is_reported() {
    run_cases(iproduct!([false, true], [0, 20, 60].map(millis)), |simulation, &(ends_backup, delay)| {
        let sources @ TwoSources { main, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        let [track, backup_track] = cut_off_tail(simulation, &sources, Break::Reset, seconds(4))?;
        if ends_backup {
            simulation.end_track(backup_track);
        }
        Break::Reset.repair(&mut simulation.world, [main, main_origin]);
        let epoch = simulation.oracle.history.get_publication(track).epoch.to_string();
        let has_end = |simulation: &Simulation| {
            let tracks = simulation.world.list_relay_tracks(sources.edge, &trackmesh_sim::parse_path(CAMERA));
            tracks.iter().any(|entry| entry.epoch == epoch && entry.is_ended)
        };
        let deadline = simulation.world.now() + seconds(5);
        while !has_end(simulation) {
            ensure!(simulation.world.now() < deadline, "the edge has no announcement of the end");
            simulation.run_for(millis(1))?;
        }
        simulation.run_for(delay)?;
        [main, main_origin].into_iter().for_each(|node| simulation.world.crash_node(node));
        simulation.run_for(seconds(15))?;
        finish_tracks(simulation)?;
        let reception = Reception::new(simulation, viewer, track)?;
        reception.check_losses_reported()?;
        reception.check_last_transition(&["finished"])
    });
}

#[test]
fn tail_of_a_lost_epoch_arrives_beside_a_backup_that_was_stalled() {
    let cases = iproduct!([Break::Silent, Break::Reset], [3_000, 4_000, 5_500, 7_000].map(millis));
    run_cases(cases, |simulation, &(kind, resume_delay)| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(1))?;
        let track = publish_camera(simulation, main);
        simulation.run_for(seconds(3))?;
        simulation.set_frozen(backup, true);
        simulation.run_for(seconds(1))?;
        let cut_time = simulation.world.now();
        kind.inject(&mut simulation.world, [main, main_origin]);
        simulation.run_for(millis(2_500))?;
        simulation.end_track(track);
        for (delay, is_repair) in [(resume_delay, false), (seconds(4), true)].into_iter().sorted() {
            simulation.run_until(cut_time + delay)?;
            match is_repair {
                true => kind.repair(&mut simulation.world, [main, main_origin]),
                false => simulation.set_frozen(backup, false),
            }
        }
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, track)?.check_complete()
    });
}

#[test]
fn tail_of_a_lost_epoch_is_not_the_last_frame_after_newer_ones() {
    let cases = iproduct!([Break::Silent, Break::Reset], [2_700, 3_200].map(millis), [false, true]);
    run_cases(cases, |simulation, &(kind, resume_delay, has_next_frame)| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        simulation.publish_track(backup, "/league/audio", TrackPattern::VIDEO);
        let backup_track = publish_camera(simulation, backup);
        simulation.run_for(seconds(1))?;
        let track = publish_camera(simulation, main);
        simulation.run_for(seconds(3))?;
        simulation.set_frozen(backup, true);
        simulation.run_for(seconds(1))?;
        let cut_time = simulation.world.now();
        kind.inject(&mut simulation.world, [main, main_origin]);
        simulation.run_for(seconds(2))?;
        simulation.end_track(track);
        simulation.run_until(cut_time + resume_delay)?;
        simulation.set_frozen(backup, false);
        simulation.run_for(millis(600))?;
        simulation.set_track_frozen(backup_track, true);
        simulation.run_until(cut_time + seconds(4))?;
        kind.repair(&mut simulation.world, [main, main_origin]);
        simulation.run_for(seconds(6))?;
        simulation.set_track_frozen(backup_track, !has_next_frame);
        finish_tracks(simulation)?;

        let backup_epoch = simulation.oracle.history.get_publication(backup_track).epoch;
        let epochs = iter_events(simulation, viewer).filter_map(|event| match event {
            Event::Frame(frame) if frame.track.as_str() == CAMERA => Some(frame.epoch),
            _ => None,
        });
        ensure!(epochs.last() == Some(backup_epoch), "the last frame is from the tail");
        let reception = Reception::new(simulation, viewer, track)?;
        if has_next_frame { reception.check_complete() } else { reception.check_losses_reported() }
    });
}

// Bug 221 is open for a tail that returns after the start of an epoch that began after its end.
#[test]
#[should_panic(expected = "frames are missing")]
fn tail_that_precedes_the_switch_arrives_after_a_restart_of_the_backup() {
    run_cases([Break::Silent], |simulation, &kind| {
        let sources @ TwoSources { main, backup, main_origin, viewer, .. } =
            TwoSources::start(simulation, false)?;
        let [track, backup_track] = cut_off_tail(simulation, &sources, kind, seconds(3))?;
        simulation.end_track(backup_track);
        publish_camera(simulation, backup);
        simulation.run_for(seconds(1))?;
        kind.repair(&mut simulation.world, [main, main_origin]);
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, track)?.check_complete()
    });
}

#[test]
fn backup_continues_from_the_last_frame_that_a_failover_has_delayed() {
    let cases = iproduct!([false, true], [false, true], [50, 170, 400].map(millis));
    run_cases(cases, |simulation, &(is_origin_paused, ends, delay)| {
        let world = &mut simulation.world;
        let [origin, transit, edge] = add_chain(world, LinkConfig::default());
        let config = ClientConfig { source_priority: MAIN.priority, ..ClientConfig::default() };
        let main = world.add_node(NodeConfig::Publisher(config));
        [origin, transit].into_iter().for_each(|relay| world.add_link(main, relay, LinkConfig::default()));
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", edge);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        let pattern = TrackPattern { group_frames: 4, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(main, CAMERA, pattern);
        simulation.run_for(seconds(1))?;
        let backup_track = simulation.publish_track(backup, CAMERA, pattern);
        simulation.run_for(seconds(3))?;
        match is_origin_paused {
            true => simulation.world.pause_node(origin),
            false => simulation.world.cut_link(origin, transit),
        }
        simulation.run_for(delay)?;
        let stop_time = simulation.world.now();
        if ends {
            simulation.end_track(track)
        } else {
            simulation.set_frozen(main, true)
        }
        simulation.run_for(seconds(4))?;
        let period = stop_time + millis(100)..stop_time + seconds(3);
        Reception::new(simulation, viewer, backup_track)?.check_delivered(period)
    });
}

/// Starts or resumes a greater source `delay` after a sparse track's frame of `frame_bytes` has joined the queue of a full link.
/// Returns the sparse track and the start time.
fn preempt_queued_frame(
    simulation: &mut Simulation,
    sources: &TwoSources,
    (frame_bytes, delay, returns): (usize, Duration, bool),
) -> Result<(TrackId, Timestamp)> {
    let &TwoSources { main, backup, edge, viewer, .. } = sources;
    if returns {
        publish_camera(simulation, main);
        simulation.run_for(seconds(2))?;
        simulation.set_frozen(main, true);
    }
    let track = simulation.publish_track(backup, CAMERA, TrackPattern { priority: 0, ..IDLE });
    simulation.world.update_link(edge, viewer, |link| {
        (link.bytes_per_second, link.send_buffer_bytes) = (Some(40_000), 4_000);
    });
    let pattern = TrackPattern { priority: 255, ..TrackPattern::with_frame_bytes(1_800) };
    let load = simulation.publish_track(backup, "/league/load", pattern);
    simulation.run_for(seconds(5))?;
    (0..2).for_each(|_| simulation.write_frame(track, true, frame_bytes));
    simulation.run_for(delay)?;
    let start_time = simulation.world.now();
    if returns {
        simulation.set_frozen(main, false)
    } else {
        _ = simulation.publish_track(main, CAMERA, IDLE)
    }
    simulation.run_for(millis(1_300))?;
    simulation.end_track(load);
    Ok((track, start_time))
}

#[test]
fn switch_waits_for_the_queued_frames_of_a_sparse_track() {
    let cases =
        iproduct!([20, 3_000, 16_000, 40_000], [100, 1_200, 2_500].map(millis), [false, true], [false, true]);
    run_cases(cases, |simulation, &(frame_bytes, delay, reconnects, returns)| {
        let sources @ TwoSources { edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let (track, start_time) = preempt_queued_frame(simulation, &sources, (frame_bytes, delay, returns))?;
        if reconnects {
            simulation.world.reset_connections(viewer, edge);
        }
        simulation.run_for(seconds(8))?;
        Reception::new(simulation, viewer, track)?.check_delivered(..=start_time)
    });
}
