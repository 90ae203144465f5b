//! The backup is delivered or reported for each stall of the main source that a subscriber's break has hidden (D8).

use std::time::Duration;

use trackmesh_proto::TrackOptions;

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
        match outage {
            Outage::Stall => simulation.set_frozen(self.main, true),
            Outage::End => simulation.end_track(self.main_track),
            Outage::Crash => simulation.world.restart_node(self.main),
        }
        simulation.run_for(duration)?;
        match outage {
            Outage::Stall => simulation.set_frozen(self.main, false),
            Outage::End | Outage::Crash => _ = publish_camera(simulation, self.main),
        }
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
