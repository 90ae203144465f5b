//! The wait for a delivered epoch that has no route, and its return after `lost` (D8).

use trackmesh_proto::{Event, Timestamp};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const MAIN: Encoder = Encoder { priority: 200, ..Encoder::DEFAULT };
const CATALOG: &str = "/league/match-17/catalog";
const VIDEO: TrackPattern = TrackPattern { group_frames: 10, ..TrackPattern::VIDEO };
const IDLE: TrackPattern = TrackPattern { frame_interval: seconds(3_600), ..TrackPattern::VIDEO };

/// An edge with a viewer, between the origins of two sources.
struct Mesh {
    main: NodeId,
    backup: NodeId,
    main_origin: NodeId,
    backup_origin: NodeId,
    edge: NodeId,
    viewer: NodeId,
}

impl Mesh {
    fn start(simulation: &mut Simulation, max_lag: Option<std::time::Duration>) -> Result<Self> {
        let world = &mut simulation.world;
        let [main_origin, edge, backup_origin] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let main = MAIN.add_publisher(world, "main", main_origin);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", backup_origin);
        let viewer = add_linked_subscriber(world, edge, LinkConfig::default(), max_lag);
        simulation.set_interest(viewer, &["/league"]);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        Ok(Self { main, backup, main_origin, backup_origin, edge, viewer })
    }
}

#[test]
fn idle_track_switches_together_with_the_video_of_its_source() {
    // A negative age means that the backup starts after the break, so that both tracks wait.
    let backup_ages_ms = [3_500i64, 2_000, 1_000, 200, -2_000];
    let cases = iproduct!(BREAKS, [1, 8].map(seconds), backup_ages_ms);
    run_cases(cases, |simulation, &(kind, lead_time, backup_age_ms)| {
        let Mesh { main, backup, main_origin, edge, viewer, .. } = Mesh::start(simulation, None)?;
        let start_encoder = |simulation: &mut Simulation, publisher| {
            [(CATALOG, IDLE), (CAMERA, VIDEO)]
                .map(|(path, pattern)| simulation.publish_track(publisher, path, pattern))
        };
        start_encoder(simulation, main);
        simulation.run_for(lead_time)?;
        let early_tracks = (backup_age_ms > 0).then(|| start_encoder(simulation, backup));
        simulation.run_for(millis(backup_age_ms.max(0).unsigned_abs()))?;
        kind.inject(&mut simulation.world, [main_origin, edge]);
        simulation.world.power_off_node(main);
        simulation.run_for(millis(backup_age_ms.min(0).unsigned_abs()))?;
        let tracks = early_tracks.unwrap_or_else(|| start_encoder(simulation, backup));
        simulation.run_for(seconds(12))?;
        let [catalog_time, video_time] = tracks
            .map(|track| Reception::new(simulation, viewer, track)?.find_arrival_after(Timestamp::ZERO));
        let times = [catalog_time?, video_time?];
        let difference = times[0].max(times[1]).duration_since(times[0].min(times[1]));
        check_at_most("time between the switches of the two tracks", difference, millis(200)).map(drop)
    });
}

// Bug 706 is open for the end reason.
#[test]
#[should_panic(expected = "expected one of")]
fn idle_track_is_superseded_by_a_backup_that_began_before_the_break() {
    run_cases([Break::Reset], |simulation, &kind| {
        let Mesh { main, backup, main_origin, edge, viewer, .. } = Mesh::start(simulation, None)?;
        let catalog = simulation.publish_track(main, CATALOG, IDLE);
        simulation.publish_track(main, CAMERA, VIDEO);
        simulation.run_for(seconds(8))?;
        simulation.publish_track(backup, CATALOG, IDLE);
        simulation.publish_track(backup, CAMERA, VIDEO);
        simulation.run_for(seconds(2))?;
        kind.inject(&mut simulation.world, [main_origin, edge]);
        simulation.world.power_off_node(main);
        simulation.run_for(seconds(12))?;
        Reception::new(simulation, viewer, catalog)?.check_last_transition(&["superseded"])
    });
}

#[test]
fn max_lag_bounds_the_wait_for_an_unreachable_epoch() {
    let cases = iproduct!(BREAKS, [500, 2_000].map(millis), [false, true]);
    run_cases(cases, |simulation, &(kind, max_lag, has_unsent_tail)| {
        let Mesh { main, backup, main_origin, edge, viewer, .. } = Mesh::start(simulation, Some(max_lag))?;
        let first = simulation.publish_track(main, CAMERA, VIDEO);
        simulation.run_for(seconds(3))?;
        if has_unsent_tail {
            simulation.world.update_link(main, main_origin, |link| link.bytes_per_second = Some(125_000));
            (0..200).for_each(|index| simulation.write_frame(first, index % 10 == 0, 2_500));
            simulation.end_track(first);
            simulation.run_for(seconds(2))?;
        }
        kind.inject(&mut simulation.world, [main_origin, edge]);
        simulation.world.power_off_node(main);
        simulation.run_for(seconds(2))?;
        let second = simulation.publish_track(backup, CAMERA, VIDEO);
        simulation.run_for(seconds(12))?;
        Reception::new(simulation, viewer, first)?.check_losses_reported()?;
        check_at_most("delay", get_max_delay(simulation, viewer, second), max_lag + millis(500)).map(drop)
    });
}

/// The backup is on air until its break, in which the main source starts. That source later stalls.
#[test]
fn gap_of_a_lost_backup_omits_the_groups_that_the_main_source_has_replaced() {
    let cases = iproduct!([false, true], [4, 30].map(seconds), [1, 10, 100]);
    run_cases(cases, |simulation, &(is_paused, break_duration, group_frames)| {
        let Mesh { main, backup, backup_origin, viewer, .. } = Mesh::start(simulation, None)?;
        let backup_track = simulation.publish_track(backup, CAMERA, TrackPattern { group_frames, ..VIDEO });
        simulation.run_for(millis(3_100))?;
        simulation.set_frozen(backup, is_paused);
        Break::Silent.inject(&mut simulation.world, [backup, backup_origin]);
        simulation.run_for(seconds(3))?;
        let main_start = simulation.world.now();
        simulation.publish_track(main, CAMERA, VIDEO);
        simulation.run_for(break_duration - seconds(3))?;
        Break::Silent.repair(&mut simulation.world, [backup, backup_origin]);
        simulation.set_frozen(backup, false);
        simulation.run_for(seconds(20))?;
        simulation.set_frozen(main, true);
        simulation.run_for(seconds(3))?;
        finish_tracks(simulation)?;

        Reception::new(simulation, viewer, backup_track)?.check_losses_reported()?;
        let gaps = list_gaps(simulation, viewer);
        ensure!(gaps.is_empty() == is_paused, "`gaps` is {gaps:?}");
        let publication = simulation.oracle.history.get_publication(backup_track);
        let head = publication.find_head(main_start + millis(200)).context("the backup has no frame")?;
        ensure!(
            gaps.iter().all(|gap| gap.last_group <= head.position.group),
            "{gaps:?} exceed {:?}",
            head.position
        );
        let is_backup_frame =
            |event: &Event| matches!(event, Event::Frame(frame) if frame.epoch == publication.epoch);
        let last_frame =
            iter_events(simulation, viewer).filter(|event| matches!(event, Event::Frame(_))).last();
        ensure!(last_frame.is_some_and(is_backup_frame), "the backup has not returned");
        Ok(())
    });
}

#[test]
fn gap_of_a_lost_backup_includes_the_rest_of_the_stall_that_it_was_replacing() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let Mesh { main, backup, backup_origin, viewer, .. } = Mesh::start(simulation, None)?;
    simulation.publish_track(main, CAMERA, VIDEO);
    let backup_track = simulation.publish_track(backup, CAMERA, VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.set_frozen(main, true);
    simulation.run_for(millis(1_500))?;
    Break::Silent.inject(&mut simulation.world, [backup, backup_origin]);
    simulation.run_for(millis(6_500))?;
    let stall_end = simulation.world.now();
    simulation.set_frozen(main, false);
    simulation.run_for(seconds(1))?;
    Break::Silent.repair(&mut simulation.world, [backup, backup_origin]);
    simulation.run_for(seconds(5))?;
    simulation.set_frozen(main, true);
    simulation.run_for(seconds(3))?;

    let publication = simulation.oracle.history.get_publication(backup_track);
    let head = publication.find_head(stall_end).context("the backup has no frame")?.position;
    let gaps = list_gaps(simulation, viewer);
    ensure!(gaps.iter().any(|gap| gap.last_group + 1 >= head.group), "{gaps:?} end before {head:?}");
    Ok(())
}

/// Until the publisher resumes, the viewer's input is the same as if it had exited during the drain.
#[test]
fn tail_arrives_if_its_publisher_returns_to_a_restarted_origin_just_within_retention() {
    run_cases([2_000, 9_700].map(millis), |simulation, &break_duration| {
        let Mesh { main, backup, main_origin, viewer, .. } = Mesh::start(simulation, None)?;
        let first = simulation.publish_track(main, CAMERA, VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.world.drain_relay(main_origin, millis(1));
        simulation.run_for(millis(600))?;
        simulation.end_track(first);
        simulation.world.pause_node(main);
        simulation.world.restart_node(main_origin);
        simulation.run_for(millis(800))?;
        let second = simulation.publish_track(backup, CAMERA, VIDEO);
        simulation.run_for(break_duration - millis(1_400))?;
        simulation.world.resume_node(main);
        finish_tracks(simulation)?;
        [first, second]
            .into_iter()
            .try_for_each(|track| Reception::new(simulation, viewer, track)?.check_complete())
    });
}

// Bug 631 is open.
#[test]
#[should_panic(expected = "the new source has not started")]
fn new_source_starts_at_once_after_the_crashes_of_its_predecessor_and_of_that_origin() {
    run_cases([0, 300].map(millis), |simulation, &interval| {
        let Mesh { main, backup, main_origin, viewer, .. } = Mesh::start(simulation, None)?;
        simulation.publish_track(main, CAMERA, VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.stop_writing(main, false);
        simulation.world.crash_node(main);
        simulation.run_for(interval)?;
        simulation.world.crash_node(main_origin);
        simulation.run_for(millis(1_400))?;
        let track = simulation.publish_track(backup, CAMERA, VIDEO);
        simulation.run_for(seconds(5))?;
        check_starts(simulation, viewer, &[track], &[0])
            .map_err(|error| error.context("the new source has not started"))
    });
}

/// Writes a whole epoch of `frame_count` frames of 10 kB.
fn write_clip(simulation: &mut Simulation, publisher: NodeId, frame_count: usize) -> TrackId {
    let track = simulation.publish_track(publisher, CAMERA, IDLE);
    (0..frame_count).for_each(|index| simulation.write_frame(track, index % 10 == 0, 10_000));
    simulation.end_track(track);
    track
}

fn check_clips(simulation: &mut Simulation, viewer: NodeId, clips: &[TrackId]) -> Result<()> {
    simulation.run_for(RETENTION)?;
    finish_tracks(simulation)?;
    check_starts(simulation, viewer, clips, &Vec::from_iter(0..clips.len()))?;
    clips.iter().try_for_each(|clip| Reception::new(simulation, viewer, *clip)?.check_complete())
}

#[test]
fn clip_survives_a_break_after_the_next_clip_of_its_source_has_arrived() {
    let times_ms = [[500, 6_000], [4_800, 1_600]];
    run_cases(
        iproduct!(BREAKS, [false, true], times_ms),
        |simulation, &(kind, is_viewer_cut, [lead_ms, break_ms])| {
            let Mesh { main, main_origin, edge, viewer, .. } = Mesh::start(simulation, None)?;
            let ends = if is_viewer_cut { [edge, viewer] } else { [main_origin, edge] };
            simulation.world.update_link(ends[0], ends[1], |link| link.bytes_per_second = Some(1_000_000));
            let clips =
                [lead_ms as usize / 10 + 50, 1].map(|frame_count| write_clip(simulation, main, frame_count));
            simulation.run_for(millis(lead_ms))?;
            kind.inject(&mut simulation.world, ends);
            simulation.run_for(millis(break_ms))?;
            kind.repair(&mut simulation.world, ends);
            check_clips(simulation, viewer, &clips)
        },
    );
}

/// The first clip finishes while the second has no route.
#[test]
fn queued_clip_survives_a_break_of_its_origin() {
    run_cases(iproduct!(BREAKS, [false, true]), |simulation, &(kind, is_last_running)| {
        let Mesh { main, backup, main_origin, backup_origin, edge, viewer } = Mesh::start(simulation, None)?;
        for (origin, rate) in [(main_origin, 1_000_000), (backup_origin, 250_000)] {
            simulation.world.update_link(origin, edge, |link| link.bytes_per_second = Some(rate));
        }
        let mut clips = Vec::new();
        for (publisher, frame_count) in [(main, 400), (backup, 50)] {
            clips.push(write_clip(simulation, publisher, frame_count));
            simulation.run_for(millis(600))?;
        }
        clips.push(match is_last_running {
            true => simulation.publish_track(main, CAMERA, VIDEO),
            false => write_clip(simulation, main, 1),
        });
        simulation.run_for(millis(600))?;
        kind.inject(&mut simulation.world, [backup_origin, edge]);
        simulation.run_for(seconds(4))?;
        kind.repair(&mut simulation.world, [backup_origin, edge]);
        check_clips(simulation, viewer, &clips)
    });
}

#[test]
fn gap_of_a_lost_backup_omits_the_group_that_ended_at_its_break() {
    run_cases([Break::Silent], |simulation, kind| {
        let Mesh { main, backup, backup_origin, viewer, .. } = Mesh::start(simulation, None)?;
        simulation.publish_track(backup, CAMERA, TrackPattern { group_frames: 100, ..VIDEO });
        simulation.run_for(millis(3_980))?;
        kind.inject(&mut simulation.world, [backup, backup_origin]);
        simulation.run_for(seconds(3))?;
        simulation.publish_track(main, CAMERA, VIDEO);
        kind.repair(&mut simulation.world, [backup, backup_origin]);
        simulation.run_for(seconds(20))?;
        simulation.set_frozen(main, true);
        finish_tracks(simulation)?;
        let groups =
            list_gaps(simulation, viewer).iter().map(|gap| gap.first_group..=gap.last_group).collect_vec();
        ensure!(groups == [1..=1], "the gaps name the groups {groups:?}");
        Ok(())
    });
}
