//! The backup is delivered or reported for each stall of the main source that a subscriber's break has hidden (D8).

use std::time::Duration;

use trackmesh_proto::{SessionEvent, TrackOptions};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;
use crate::source_switches::{MAIN, TwoSources, check_continuity, publish_camera};

/// Two origins with a running source each, and a viewer at the edge between them.
struct Match {
    main: NodeId,
    main_track: TrackId,
    backup_track: TrackId,
    /// The links to the edge from the main source's origin and from the backup's.
    origin_links: [[NodeId; 2]; 2],
    viewer_link: [NodeId; 2],
    viewer: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    Stall,
    End,
    Crash,
}

impl Outage {
    fn stop_source(self, simulation: &mut Simulation, publisher: NodeId, track: TrackId) {
        match self {
            Self::Stall => simulation.set_frozen(publisher, true),
            Self::End => simulation.end_track(track),
            Self::Crash => simulation.world.restart_node(publisher),
        }
    }

    fn resume_source(self, simulation: &mut Simulation, publisher: NodeId) {
        match self {
            Self::Stall => simulation.set_frozen(publisher, false),
            Self::End | Self::Crash => _ = publish_camera(simulation, publisher),
        }
    }
}

impl Match {
    fn start(simulation: &mut Simulation, backup_group_frames: usize) -> Result<Self> {
        let world = &mut simulation.world;
        let [main_origin, edge, backup_origin] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let main = MAIN.add_publisher(world, "main", main_origin);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", backup_origin);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        let main_track = publish_camera(simulation, main);
        simulation.run_for(seconds(1))?;
        let pattern = TrackPattern { group_frames: backup_group_frames, ..TrackPattern::VIDEO };
        let backup_track = simulation.publish_track(backup, CAMERA, pattern);
        simulation.run_for(seconds(3))?;
        let origin_links = [[main_origin, edge], [backup_origin, edge]];
        Ok(Self { main, main_track, backup_track, origin_links, viewer_link: [edge, viewer], viewer })
    }

    /// Stops the main source for `duration`, with 0.5 s of frames before that and 2 s after it.
    fn run_outage(&self, simulation: &mut Simulation, outage: Outage, duration: Duration) -> Result<()> {
        simulation.run_for(millis(500))?;
        outage.stop_source(simulation, self.main, self.main_track);
        simulation.run_for(duration)?;
        outage.resume_source(simulation, self.main);
        Ok(simulation.run_for(seconds(2))?)
    }
}

const OUTAGES: [Outage; 3] = [Outage::Stall, Outage::End, Outage::Crash];

#[test]
fn backup_whose_route_returns_last_replaces_the_outage_of_the_main_source() {
    let cases = iproduct!(OUTAGES, BREAKS, [300, 1_500, 3_000].map(millis), [false, true]);
    run_cases(cases, |simulation, &(outage, kind, delay, has_switched)| {
        let game = Match::start(simulation, 10)?;
        if has_switched {
            game.run_outage(simulation, Outage::Stall, seconds(2))?;
            simulation.run_for(seconds(2))?;
        }
        game.origin_links.into_iter().for_each(|link| kind.inject(&mut simulation.world, link));
        game.run_outage(simulation, outage, seconds(3))?;
        kind.repair(&mut simulation.world, game.origin_links[0]);
        simulation.run_for(delay)?;
        kind.repair(&mut simulation.world, game.origin_links[1]);
        check_continuity(simulation, game.viewer)
    });
}

#[test]
fn backup_whose_route_does_not_return_is_reported() {
    run_cases(
        iproduct!(OUTAGES, [false, true], [false, true]),
        |simulation, &(outage, has_switched, joins_late)| {
            let mut game = Match::start(simulation, 10)?;
            if joins_late {
                game.viewer = add_viewer(simulation, game.viewer_link[0], "/league");
            }
            simulation.run_for(seconds(1))?;
            if has_switched {
                game.run_outage(simulation, Outage::Stall, seconds(2))?;
                simulation.run_for(seconds(2))?;
            }
            game.origin_links.into_iter().for_each(|link| Break::Silent.inject(&mut simulation.world, link));
            game.run_outage(simulation, outage, seconds(3))?;
            Break::Silent.repair(&mut simulation.world, game.origin_links[0]);
            simulation.run_for(seconds(8))?;
            let notice = if has_switched { "lost" } else { "skipped" };
            Reception::new(simulation, game.viewer, game.backup_track)?.check_last_transition(&[notice])?;
            let time = simulation.world.now();
            simulation.run_for(millis(200))?;
            let has_frame = iter_timed_events(simulation, game.viewer).any(|event| event.0 > time);
            ensure!(
                has_frame && list_gaps(simulation, game.viewer).is_empty(),
                "the main source has not resumed"
            );
            Ok(())
        },
    );
}

#[test]
fn backup_replaces_the_stall_of_a_main_source_that_then_leaves() {
    let faults = [World::crash_node, World::power_off_node, World::pause_node];
    let cases = iproduct!(0..faults.len(), BREAKS, [200, 1_200, 2_500].map(millis));
    run_cases(cases, |simulation, &(fault_index, kind, delay)| {
        let game = Match::start(simulation, 10)?;
        kind.inject(&mut simulation.world, game.viewer_link);
        game.run_outage(simulation, Outage::Stall, seconds(3))?;
        faults[fault_index](&mut simulation.world, game.main);
        simulation.run_for(delay)?;
        kind.repair(&mut simulation.world, game.viewer_link);
        simulation.run_for(seconds(4))?;
        simulation.world.crash_node(game.main);
        check_continuity(simulation, game.viewer)
    });
}

#[test]
fn backup_replaces_an_outage_within_one_of_its_groups() {
    run_cases(iproduct!(OUTAGES, BREAKS), |simulation, &(outage, kind)| {
        let game = Match::start(simulation, 300)?;
        kind.inject(&mut simulation.world, game.viewer_link);
        game.run_outage(simulation, outage, seconds(2))?;
        kind.repair(&mut simulation.world, game.viewer_link);
        check_continuity(simulation, game.viewer)
    });
}

#[test]
fn backup_replaces_a_continuous_track_that_stops_during_a_break() {
    run_cases(
        iproduct!(BREAKS, [false, true], [false, true]),
        |simulation, &(kind, is_continuous, crashes)| {
            let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
            let options = TrackOptions::default().with_continuous(is_continuous);
            let [main_track, backup_track] = [main, backup].map(|source| {
                simulation.run_for(seconds(1)).unwrap();
                simulation.publish_track(source, "/audio", TrackPattern::VIDEO);
                simulation.publish_track_with(source, CAMERA, TrackPattern::VIDEO, options)
            });
            simulation.run_for(seconds(3))?;
            kind.inject(&mut simulation.world, [edge, viewer]);
            simulation.run_for(millis(500))?;
            let start = simulation.world.now();
            simulation.set_track_frozen(main_track, true);
            simulation.run_for(seconds(3))?;
            simulation.set_track_frozen(main_track, false);
            simulation.run_for(seconds(3))?;
            if crashes {
                simulation.world.crash_node(main);
            }
            kind.repair(&mut simulation.world, [edge, viewer]);
            finish_tracks(simulation)?;
            let reception = Reception::new(simulation, viewer, backup_track)?;
            let is_replaced = reception.check_delivered(start..start + seconds(3)).is_ok();
            ensure!(is_replaced == is_continuous, "the backup has {:?}", reception.transitions);
            Ok(())
        },
    );
}

#[test]
fn backups_replace_the_parts_of_one_stall() {
    let cases = iproduct!(OUTAGES, OUTAGES, [false, true], [Break::Silent, Break::Reset]);
    run_cases(cases, |simulation, &(outage, backup_outage, has_second_backup, kind)| {
        let game = Match::start(simulation, 10)?;
        let backup = simulation.oracle.history.get_publication(game.backup_track).publisher;
        if has_second_backup {
            let encoder = Encoder { priority: 0, ..Encoder::DEFAULT };
            let publisher =
                encoder.add_publisher(&mut simulation.world, "second-backup", game.viewer_link[0]);
            publish_camera(simulation, publisher);
            simulation.run_for(seconds(2))?;
        }
        kind.inject(&mut simulation.world, game.viewer_link);
        simulation.run_for(millis(300))?;
        outage.stop_source(simulation, game.main, game.main_track);
        simulation.run_for(millis(1_500))?;
        backup_outage.stop_source(simulation, backup, game.backup_track);
        simulation.run_for(millis(if has_second_backup { 1_800 } else { 100 }))?;
        backup_outage.resume_source(simulation, backup);
        simulation.run_for(millis(1_500))?;
        outage.resume_source(simulation, game.main);
        simulation.run_for(seconds(2))?;
        kind.repair(&mut simulation.world, game.viewer_link);
        check_continuity(simulation, game.viewer)
    });
}

#[test]
fn backup_replaces_a_stall_before_the_first_delivery_of_a_path() {
    run_cases(iproduct!(BREAKS, [false, true]), |simulation, &(kind, is_requested_late)| {
        let TwoSources { main, backup, edge, viewer, .. } = TwoSources::start(simulation, false)?;
        let start_sources =
            |simulation: &mut Simulation| [main, backup].map(|source| publish_camera(simulation, source));
        if is_requested_late {
            simulation.set_interest(viewer, &[]);
            start_sources(simulation);
            simulation.run_for(seconds(3))?;
        }
        kind.inject(&mut simulation.world, [edge, viewer]);
        if is_requested_late {
            simulation.set_interest(viewer, &["/league"])
        } else {
            _ = start_sources(simulation)
        }
        for (duration_ms, is_frozen) in [(1_500, true), (3_000, false), (2_000, false)] {
            simulation.run_for(millis(duration_ms))?;
            simulation.set_frozen(main, is_frozen);
        }
        kind.repair(&mut simulation.world, [edge, viewer]);
        check_continuity(simulation, viewer)
    });
}

#[test]
fn backup_replaces_a_stall_that_ends_during_the_recovery() {
    run_cases((0..800).step_by(25).map(millis), |simulation, &delay| {
        let game = Match::start(simulation, 10)?;
        Break::Reset.inject(&mut simulation.world, game.viewer_link);
        // The replacement of the first stall keeps the main source selected after its stalls have been listed.
        let [backup_origin, edge] = game.origin_links[1];
        simulation.world.update_link(backup_origin, edge, |link| link.delay = millis(100));
        game.run_outage(simulation, Outage::Stall, millis(1_500))?;
        simulation.set_frozen(game.main, true);
        simulation.run_for(seconds(2))?;
        Break::Reset.repair(&mut simulation.world, game.viewer_link);
        let old_count = simulation.observations.len();
        while !simulation.observations[old_count..].iter().any(|(_, node, observation)| {
            *node == game.viewer
                && matches!(observation, Observation::Session(SessionEvent::Established { .. }))
        }) {
            simulation.run_for(millis(1))?;
        }
        simulation.run_for(delay)?;
        simulation.set_frozen(game.main, false);
        check_continuity(simulation, game.viewer)
    });
}

// Bug 222 is open for a backup that the subscriber has never seen.
#[test]
#[should_panic(expected = "publication time without a frame")]
fn backup_that_begins_while_it_is_cut_off_replaces_a_stall() {
    run_cases([()], |simulation, ()| {
        let game = Match::start(simulation, 10)?;
        let backup = simulation.oracle.history.get_publication(game.backup_track).publisher;
        simulation.end_track(game.backup_track);
        simulation.run_for(seconds(1))?;
        game.origin_links.into_iter().for_each(|link| Break::Silent.inject(&mut simulation.world, link));
        publish_camera(simulation, backup);
        game.run_outage(simulation, Outage::Stall, seconds(3))?;
        for link in game.origin_links {
            Break::Silent.repair(&mut simulation.world, link);
            simulation.run_for(seconds(2))?;
        }
        check_continuity(simulation, game.viewer)
    });
}
