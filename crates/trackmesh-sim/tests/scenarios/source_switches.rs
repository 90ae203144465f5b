//! A change of source loses nothing that a subscriber has yet to receive (D8).

use trackmesh_proto::{Event, Timestamp};
use trackmesh_sim::oracle::Position;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

pub const MAIN: Encoder = Encoder { priority: 200, ..Encoder::DEFAULT };

/// An edge with a viewer, and two origins. That of `main` is farther away.
pub struct TwoSources {
    pub main: NodeId,
    pub backup: NodeId,
    pub main_origin: NodeId,
    pub edge: NodeId,
    pub viewer: NodeId,
}

impl TwoSources {
    pub fn start(simulation: &mut Simulation, is_backup_at_edge: bool) -> Result<Self> {
        let world = &mut simulation.world;
        let [main_origin, edge, backup_origin] = add_chain(world, LinkConfig::default());
        world.update_link(main_origin, edge, |link| link.delay = millis(20));
        let main = MAIN.add_publisher(world, "main", main_origin);
        let backup_origin = if is_backup_at_edge { edge } else { backup_origin };
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", backup_origin);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        Ok(Self { main, backup, main_origin, edge, viewer })
    }
}

pub fn publish_camera(simulation: &mut Simulation, publisher: NodeId) -> TrackId {
    simulation.publish_track(publisher, CAMERA, TrackPattern { group_frames: 10, ..TrackPattern::VIDEO })
}

/// Checks that `viewer` has no gap, and a frame of some source for each second since its first frame.
pub fn check_continuity(simulation: &mut Simulation, viewer: NodeId) -> Result<()> {
    finish_tracks(simulation)?;
    let history = &simulation.oracle.history;
    let find_write_time = |event: &Event| {
        let Event::Frame(frame) = event else { return None };
        let publication = history.iter_publications().find(|entry| entry.epoch == frame.epoch)?;
        Some(publication.find_frame(Position { group: frame.group, index: frame.index })?.written_at)
    };
    let times: Vec<Timestamp> =
        iter_events(simulation, viewer).filter_map(find_write_time).sorted().collect();
    ensure!(!times.is_empty(), "no frame was delivered");
    for frame in history.iter_publications().flat_map(|entry| &entry.frames) {
        if let Some(previous) = times[..times.partition_point(|time| *time <= frame.written_at)].last() {
            check_at_most(
                "publication time without a frame",
                frame.written_at.duration_since(*previous),
                seconds(1),
            )?;
        }
    }
    ensure!(list_gaps(simulation, viewer).is_empty(), "{:?}", list_gaps(simulation, viewer));
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    MainEnds,
    MainCrashes,
    MainFreezes,
    MainResumes,
    MainStarts,
    BackupEnds,
}

#[test]
fn source_changes_during_a_break_lose_nothing() {
    use Change::*;
    let sequences: [&[Change]; 9] = [
        &[MainEnds],
        &[MainCrashes],
        &[MainFreezes],
        &[MainResumes],
        &[MainStarts],
        &[MainEnds, BackupEnds],
        &[MainCrashes, BackupEnds],
        &[MainFreezes, BackupEnds],
        &[MainEnds, BackupEnds, MainStarts],
    ];
    run_cases(iproduct!(sequences, BREAKS, [false, true]), |simulation, &(changes, kind, joins_late)| {
        let TwoSources { main, backup, edge, mut viewer, .. } = TwoSources::start(simulation, false)?;
        let main_track = (changes[0] != MainStarts).then(|| publish_camera(simulation, main));
        simulation.run_for(seconds(1))?;
        let backup_track = publish_camera(simulation, backup);
        simulation.run_for(seconds(2))?;
        if joins_late {
            viewer = add_viewer(simulation, edge, "/league");
        }
        simulation.set_frozen(main, changes[0] == MainResumes);
        simulation.run_for(seconds(3))?;

        kind.inject(&mut simulation.world, [edge, viewer]);
        let break_end = simulation.world.now() + seconds(6);
        for change in changes {
            simulation.run_for(millis(1_700))?;
            match change {
                MainEnds => simulation.end_track(main_track.context("the main source has no track")?),
                MainCrashes => simulation.world.crash_node(main),
                MainFreezes | MainResumes => simulation.set_frozen(main, *change == MainFreezes),
                MainStarts => _ = publish_camera(simulation, main),
                BackupEnds => simulation.end_track(backup_track),
            }
        }
        simulation.run_until(break_end)?;
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn backup_at_the_edge_causes_no_loss_when_that_relay_returns() {
    run_cases([false, true], |simulation, &restarts| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, true)?;
        publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        (if restarts { World::crash_node } else { World::pause_node })(&mut simulation.world, edge);
        simulation.run_for(seconds(4))?;
        (if restarts { World::restart_node } else { World::resume_node })(&mut simulation.world, edge);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn epoch_that_ends_during_a_break_arrives_whole_before_a_nearer_successor() {
    let cases = [(Hop::Subscriber, false), (Hop::Subscriber, true), (Hop::Origin, false)];
    run_cases(iproduct!(cases, BREAKS), |simulation, &((hop, starts_in_break), kind)| {
        let TwoSources { main, backup, main_origin, edge, viewer } = TwoSources::start(simulation, false)?;
        let ends = if hop == Hop::Origin { [main_origin, edge] } else { [edge, viewer] };
        let first = (!starts_in_break).then(|| publish_camera(simulation, main));
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, ends);
        let first = first.unwrap_or_else(|| publish_camera(simulation, main));
        simulation.run_for(seconds(3))?;
        simulation.end_track(first);
        simulation.run_for(millis(500))?;
        let second = publish_camera(simulation, backup);
        simulation.run_for(millis(2_500))?;
        kind.repair(&mut simulation.world, ends);
        finish_tracks(simulation)?;
        check_starts(simulation, viewer, &[first, second], &[0, 1])?;
        [first, second]
            .into_iter()
            .try_for_each(|track| Reception::new(simulation, viewer, track)?.check_complete())
    });
}

#[test]
fn ended_epoch_waits_for_its_publisher_beside_a_running_backup() {
    run_cases([false, true], |simulation, &returns| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        simulation.world.update_link(main, main_origin, |link| link.bytes_per_second = Some(125_000));
        let track = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        let backup_track = publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        (0..200).for_each(|index| simulation.write_frame(track, index % 10 == 0, 2_500));
        simulation.end_track(track);
        simulation.run_for(seconds(2))?;
        simulation.world.cut_link(main, main_origin);
        simulation.run_for(seconds(4))?;
        if returns {
            simulation.world.update_link(main, main_origin, |link| link.bytes_per_second = None);
            simulation.world.heal_link(main, main_origin);
        } else {
            simulation.world.crash_node(main);
        }
        finish_tracks(simulation)?;
        let reception = Reception::new(simulation, viewer, track)?;
        reception.check_last_transition(&["finished"])?;
        if returns { reception.check_complete() } else { reception.check_losses_reported() }?;
        Reception::new(simulation, viewer, backup_track)?.skip_frames_before_start().check_complete()
    });
}

#[test]
fn unreachable_epoch_is_lost_before_a_later_source_starts_whole() {
    run_cases([()], |simulation, ()| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        let first = publish_camera(simulation, main);
        simulation.run_for(seconds(3))?;
        simulation.world.power_off_node(main_origin);
        simulation.run_for(seconds(3))?;
        simulation.world.crash_node(main);
        let second = publish_camera(simulation, backup);
        simulation.run_for(RETENTION)?;
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, first)?.check_last_transition(&["lost"])?;
        Reception::new(simulation, viewer, second)?.check_complete()
    });
}

#[test]
fn frozen_source_fails_over_promptly_after_it_has_ended_a_clip() {
    run_cases([1, 40], |simulation, &track_count| {
        let TwoSources { main, backup, viewer, .. } = TwoSources::start(simulation, false)?;
        let clip = simulation.publish_track(main, "/league/clip", TrackPattern::VIDEO);
        let [_, backup_tracks] = [main, backup].map(|publisher| {
            let paths = (0..track_count).map(|index| format_track_path("/league", index));
            paths.map(|path| simulation.publish_track(publisher, &path, TrackPattern::VIDEO)).collect_vec()
        });
        simulation.run_for(seconds(3))?;
        simulation.end_track(clip);
        simulation.set_frozen(main, true);
        let freeze_time = simulation.world.now();
        simulation.run_for(millis(700))?;
        backup_tracks.into_iter().try_for_each(|track| {
            Reception::new(simulation, viewer, track)?.find_arrival_after(freeze_time).map(drop)
        })
    });
}

#[test]
fn pause_of_the_backup_causes_no_return_to_a_frozen_main_source() {
    run_cases([500, 4_000].map(millis), |simulation, &burst_duration| {
        let TwoSources { main, backup, viewer, .. } = TwoSources::start(simulation, false)?;
        let main_track = publish_camera(simulation, main);
        simulation.run_for(seconds(2))?;
        let backup_track = publish_camera(simulation, backup);
        simulation.set_frozen(main, true);
        simulation.run_for(seconds(3))?;
        for _ in 0..3 {
            simulation.set_frozen(backup, true);
            simulation.run_for(millis(1_200))?;
            simulation.set_frozen(backup, false);
            simulation.run_for(burst_duration)?;
        }
        check_starts(simulation, viewer, &[main_track, backup_track], &[0, 1])
    });
}

/// The subscriber cannot tell the break from a crash, so the second source does not wait for it to end.
#[test]
fn epoch_whose_publisher_is_cut_off_loses_nothing_silently_to_a_later_source() {
    let changes = [Change::MainEnds, Change::MainCrashes, Change::MainResumes];
    let cases = iproduct!(BREAKS, [1_500, 2_000, 4_000].map(millis), changes, [0, 255]);
    run_cases(cases, |simulation, &(kind, delay, change, priority)| {
        let TwoSources { main, main_origin, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let successor = Encoder { priority, ..MAIN }.add_publisher(&mut simulation.world, "successor", edge);
        let first = publish_camera(simulation, main);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [main, main_origin]);
        simulation.run_for(delay)?;
        match change {
            Change::MainEnds => simulation.end_track(first),
            Change::MainCrashes => simulation.world.crash_node(main),
            _ => {}
        }
        let second = publish_camera(simulation, successor);
        simulation.run_for(seconds(6) - delay)?;
        kind.repair(&mut simulation.world, [main, main_origin]);
        simulation.run_for(seconds(4))?;
        simulation.end_track(second);
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, first)?.check_losses_reported()?;
        check_at_most("delay", get_max_delay(simulation, viewer, second), seconds(2))
    });
}

#[test]
fn idle_track_switches_to_its_running_backup_without_a_wait() {
    run_cases(BREAKS, |simulation, &kind| {
        let TwoSources { main, backup, main_origin, edge, viewer } = TwoSources::start(simulation, false)?;
        let pattern = TrackPattern { frame_interval: seconds(3_600), ..TrackPattern::VIDEO };
        let catalog = simulation.publish_track(main, CAMERA, pattern);
        simulation.run_for(seconds(3))?;
        let backup_catalog = simulation.publish_track(backup, CAMERA, pattern);
        simulation.run_for(seconds(7))?;
        kind.inject(&mut simulation.world, [main_origin, edge]);
        simulation.run_for(seconds(4))?;
        Reception::new(simulation, viewer, catalog)?.check_last_transition(&["superseded"])?;
        Reception::new(simulation, viewer, backup_catalog)?.check_complete()
    });
}

#[test]
fn backup_replaces_the_stalls_that_the_main_source_has_during_a_break() {
    let stall_lists: [&[u64]; 3] = [&[4_000], &[1_500], &[1_500, 2_000]];
    let cases = iproduct!(stall_lists, BREAKS, [false, true], [false, true]);
    run_cases(cases, |simulation, &(stalls_millis, kind, is_backup_at_edge, main_ends)| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, is_backup_at_edge)?;
        let main_track = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [edge, viewer]);
        let break_end = simulation.world.now() + seconds(8);
        for stall_millis in stalls_millis {
            simulation.run_for(millis(1_100))?;
            simulation.set_frozen(main, true);
            simulation.run_for(millis(*stall_millis))?;
            simulation.set_frozen(main, false);
        }
        simulation.run_until(break_end)?;
        if main_ends {
            simulation.end_track(main_track);
        }
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)?;
        Reception::new(simulation, viewer, main_track)?.check_complete()
    });
}

#[test]
fn backup_replaces_a_main_source_that_restarts_during_a_break() {
    run_cases(
        iproduct!(BREAKS, [false, true], [false, true]),
        |simulation, &(kind, is_backup_at_edge, crashes)| {
            let TwoSources { main, backup, edge, viewer, .. } =
                TwoSources::start(simulation, is_backup_at_edge)?;
            let first = publish_camera(simulation, main);
            simulation.run_for(seconds(1))?;
            let backup_track = publish_camera(simulation, backup);
            simulation.run_for(seconds(3))?;
            kind.inject(&mut simulation.world, [edge, viewer]);
            simulation.run_for(millis(500))?;
            if crashes {
                simulation.world.restart_node(main)
            } else {
                simulation.end_track(first)
            }
            simulation.run_for(seconds(4))?;
            let second = publish_camera(simulation, main);
            simulation.run_for(millis(1_500))?;
            kind.repair(&mut simulation.world, [edge, viewer]);
            check_continuity(simulation, viewer)?;
            check_starts(simulation, viewer, &[first, backup_track, second], &[0, 1, 2])?;
            Reception::new(simulation, viewer, second)?.check_complete()
        },
    );
}

#[test]
fn backup_starts_at_the_group_that_was_open_when_the_main_source_froze() {
    let score = TrackPattern { frame_interval: seconds(2), group_frames: 1, ..TrackPattern::VIDEO };
    let video = TrackPattern { group_frames: 25, ..TrackPattern::VIDEO };
    let cases = iproduct!([score, video], (0..1_000).step_by(100).map(millis));
    run_cases(cases, |simulation, &(pattern, phase)| {
        let TwoSources { main, backup, viewer, .. } = TwoSources::start(simulation, false)?;
        let [_, backup_track] =
            [main, backup].map(|source| simulation.publish_track(source, CAMERA, pattern));
        simulation.run_for(seconds(13) + phase)?;
        simulation.set_frozen(main, true);
        let freeze_time = simulation.world.now();
        simulation.run_for(seconds(8))?;
        finish_tracks(simulation)?;
        let frames = &simulation.oracle.history.get_publication(backup_track).frames;
        let frame =
            frames.iter().find(|frame| frame.written_at > freeze_time + millis(100)).context("no frame")?;
        let group_start =
            frames.iter().find(|start| start.position.group == frame.position.group).context("no start")?;
        Reception::new(simulation, viewer, backup_track)?.check_delivered(group_start.written_at..)
    });
}

#[test]
fn switch_in_a_break_has_no_gap_before_a_long_group() {
    // The start of the longer group is older than the publisher's cache.
    run_cases(iproduct!([200, 400], BREAKS), |simulation, &(group_frames, kind)| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        for source in [main, backup] {
            simulation.publish_track(source, CAMERA, TrackPattern { group_frames, ..TrackPattern::VIDEO });
        }
        simulation.run_for(millis(30_500))?;
        kind.inject(&mut simulation.world, [edge, viewer]);
        simulation.world.crash_node(main);
        simulation.run_for(seconds(6))?;
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)
    });
}

#[test]
// Bug 202 is open for a break between a publisher and its origin.
#[should_panic(expected = "frames are missing")]
fn tail_of_a_publisher_that_is_cut_off_precedes_a_later_source() {
    run_cases([Break::Silent], |simulation, &kind| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        let first = publish_camera(simulation, main);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [main, main_origin]);
        simulation.run_for(seconds(3))?;
        simulation.end_track(first);
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        kind.repair(&mut simulation.world, [main, main_origin]);
        finish_tracks(simulation)?;
        Reception::new(simulation, viewer, first)?.check_complete()
    });
}

#[test]
fn backup_replaces_a_main_source_that_restarts_while_the_edge_is_down() {
    run_cases([false, true], |simulation, &crashes| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let first = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        simulation.world.crash_node(edge);
        simulation.run_for(millis(500))?;
        if crashes {
            simulation.world.restart_node(main)
        } else {
            simulation.end_track(first)
        }
        simulation.run_for(seconds(4))?;
        publish_camera(simulation, main);
        simulation.run_for(millis(1_500))?;
        simulation.world.restart_node(edge);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn switch_loses_nothing_while_the_edge_restarts() {
    run_cases([Change::MainEnds, Change::MainCrashes, Change::MainFreezes], |simulation, &change| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let main_track = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        simulation.world.crash_node(edge);
        simulation.run_for(millis(500))?;
        match change {
            Change::MainEnds => simulation.end_track(main_track),
            Change::MainCrashes => simulation.world.crash_node(main),
            _ => simulation.set_frozen(main, true),
        }
        simulation.run_for(millis(4_500))?;
        simulation.world.restart_node(edge);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn backup_covers_the_lag_of_a_main_source_whose_uplink_then_fails() {
    run_cases(iproduct!(BREAKS, [4_000, 1 << 20]), |simulation, &(kind, send_buffer_bytes)| {
        let TwoSources { main, backup, main_origin, viewer, .. } = TwoSources::start(simulation, false)?;
        let pattern = TrackPattern { group_frames: 10, ..TrackPattern::with_frame_bytes(1_000) };
        simulation.publish_track(main, CAMERA, pattern);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        simulation.world.update_link(main, main_origin, |link| {
            (link.bytes_per_second, link.send_buffer_bytes) = (Some(10_000), send_buffer_bytes);
        });
        simulation.run_for(seconds(6))?;
        kind.inject(&mut simulation.world, [main, main_origin]);
        simulation.world.power_off_node(main);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn backup_replaces_the_stall_of_an_epoch_that_begins_during_a_break() {
    run_cases(iproduct!(BREAKS, [300, 1_500].map(millis)), |simulation, &(kind, restart_delay)| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let first = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        publish_camera(simulation, backup);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [edge, viewer]);
        simulation.end_track(first);
        simulation.run_for(restart_delay)?;
        let second = publish_camera(simulation, main);
        for (duration_ms, is_frozen) in [(1_500, true), (2_500, false), (1_500, false)] {
            simulation.run_for(millis(duration_ms))?;
            simulation.set_frozen(main, is_frozen);
        }
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)?;
        Reception::new(simulation, viewer, second)?.check_complete()
    });
}

#[test]
fn backup_that_resumes_during_the_break_of_the_main_source_does_not_replace_its_start() {
    run_cases(
        iproduct!(BREAKS, [1_500, 3_000].map(millis), [false, true]),
        |simulation, &(kind, delay, returns)| {
            let TwoSources { main, backup, main_origin, edge, viewer } =
                TwoSources::start(simulation, false)?;
            let track = publish_camera(simulation, main);
            simulation.run_for(seconds(1))?;
            publish_camera(simulation, backup);
            simulation.run_for(seconds(3))?;
            simulation.set_frozen(backup, true);
            simulation.run_for(seconds(1))?;
            kind.inject(&mut simulation.world, [main_origin, edge]);
            simulation.run_for(delay)?;
            simulation.set_frozen(backup, false);
            simulation.run_for(seconds(3))?;
            if returns {
                kind.repair(&mut simulation.world, [main_origin, edge]);
                return check_continuity(simulation, viewer);
            }
            simulation.run_for(RETENTION)?;
            Reception::new(simulation, viewer, track)?.check_last_transition(&["lost"])
        },
    );
}
