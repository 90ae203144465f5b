//! The backup is delivered or reported for each stall of the main source that a subscriber's break has hidden (D8).

use std::time::Duration;

use trackmesh_proto::{SessionEvent, TrackOptions};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::load_fixtures::limit_link;
use crate::reception::*;
use crate::source_switches::{MAIN, TwoSources, check_continuity, publish_camera};

/// Two origins with a running source each, and a viewer at the edge between them.
struct Match {
    main: NodeId,
    backup: NodeId,
    main_track: TrackId,
    backup_track: TrackId,
    /// The links to the edge from the main source's origin and from the backup's.
    origin_links: [[NodeId; 2]; 2],
    viewer_link: [NodeId; 2],
    viewer: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outage {
    Stall,
    End,
    Crash,
}

impl Outage {
    pub fn stop_source(self, simulation: &mut Simulation, publisher: NodeId, track: TrackId) {
        match self {
            Self::Stall => simulation.set_frozen(publisher, true),
            Self::End => simulation.end_track(track),
            Self::Crash => simulation.world.restart_node(publisher),
        }
    }

    pub fn resume_source(self, simulation: &mut Simulation, publisher: NodeId) {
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
        Ok(Self { main, backup, main_track, backup_track, origin_links, viewer_link: [edge, viewer], viewer })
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

pub const OUTAGES: [Outage; 3] = [Outage::Stall, Outage::End, Outage::Crash];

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

#[derive(Clone, Copy, Debug)]
enum RelayOutage {
    Pause,
    Restart,
    UplinkCut,
}

/// The relay releases the backup for the main source's stall while the subscriber is listing that stall.
#[test]
fn backup_replaces_a_stall_during_an_outage_of_the_only_relay() {
    let outages = [RelayOutage::Pause, RelayOutage::Restart, RelayOutage::UplinkCut];
    let backup_delays = (15..75).step_by(5).map(millis);
    let cases = iproduct!(outages, [20, 50].map(millis), backup_delays, [100, 300, 900].map(millis));
    run_cases(cases, |simulation, &(outage, main_delay, backup_delay, lead_time)| {
        let world = &mut simulation.world;
        let relay = world.add_relay("relay");
        let main = MAIN.add_publisher(world, "main", relay);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", relay);
        world.update_link(main, relay, |link| link.delay = main_delay);
        world.update_link(backup, relay, |link| link.delay = backup_delay);
        let viewer = add_viewer(simulation, relay, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        publish_camera(simulation, main);
        let backup_track = publish_camera(simulation, backup);
        simulation.run_for(seconds(4))?;

        let world = &mut simulation.world;
        match outage {
            RelayOutage::Pause => world.pause_node(relay),
            RelayOutage::Restart => world.crash_node(relay),
            RelayOutage::UplinkCut => [main, backup].into_iter().for_each(|node| world.cut_link(node, relay)),
        }
        simulation.run_for(seconds(1))?;
        simulation.set_frozen(main, true);
        simulation.run_for(seconds(5) - lead_time)?;
        simulation.set_frozen(main, false);
        simulation.run_for(lead_time)?;
        let world = &mut simulation.world;
        match outage {
            RelayOutage::Pause => world.resume_node(relay),
            RelayOutage::Restart => world.restart_node(relay),
            RelayOutage::UplinkCut => {
                [main, backup].into_iter().for_each(|node| world.heal_link(node, relay))
            }
        }
        simulation.run_for(seconds(2))?;
        // A backup whose link is the last to time out is delivered at that time, and then ends as lost.
        if list_transitions(simulation, viewer, backup_track).contains(&"lost".into()) {
            ensure!(matches!(outage, RelayOutage::UplinkCut), "the backup has ended as lost");
            return finish_tracks(simulation);
        }
        check_continuity(simulation, viewer)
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

#[test]
fn backup_replaces_a_stall_if_both_sources_are_stalled_after_the_break() {
    run_cases(
        iproduct!(BREAKS, [false, true], [10, 300]),
        |simulation, &(kind, resumes_first, group_frames)| {
            let game = Match::start(simulation, group_frames)?;
            kind.inject(&mut simulation.world, game.viewer_link);
            let mut sources = [game.main, game.backup];
            for (source, duration) in sources.into_iter().zip([millis(3_000), millis(1_700)]) {
                simulation.set_frozen(source, true);
                simulation.run_for(duration)?;
            }
            kind.repair(&mut simulation.world, game.viewer_link);
            simulation.run_for(seconds(2))?;
            sources.rotate_left(usize::from(!resumes_first));
            for source in sources {
                simulation.set_frozen(source, false);
                simulation.run_for(millis(500))?;
            }
            simulation.run_for(seconds(4))?;
            check_continuity(simulation, game.viewer)
        },
    );
}

/// Stalls one source for 3 s while the other is cut off from its origin, which lasts for a further `delay`.
fn run_stall_beside_cut(
    simulation: &mut Simulation,
    game: &Match,
    is_main_cut: bool,
    delay: Duration,
) -> Result<()> {
    game.run_outage(simulation, Outage::Stall, seconds(2))?;
    simulation.run_for(seconds(2))?;
    let [main_link, backup_link] =
        [(game.main, 0), (game.backup, 1)].map(|(source, index)| [source, game.origin_links[index][0]]);
    let (cut_link, stalled) = if is_main_cut { (main_link, game.backup) } else { (backup_link, game.main) };
    Break::Silent.inject(&mut simulation.world, cut_link);
    simulation.run_for(seconds(1))?;
    simulation.set_frozen(stalled, true);
    simulation.run_for(seconds(3))?;
    simulation.set_frozen(stalled, false);
    simulation.run_for(delay)?;
    Break::Silent.repair(&mut simulation.world, cut_link);
    Ok(simulation.run_for(seconds(6))?)
}

#[test]
fn source_that_was_cut_off_from_its_origin_replaces_a_stall_of_the_other() {
    run_cases(iproduct!([false, true], [0, 500, 3_000].map(millis)), |simulation, &(is_main_cut, delay)| {
        let game = Match::start(simulation, 10)?;
        run_stall_beside_cut(simulation, &game, is_main_cut, delay)?;
        check_continuity(simulation, game.viewer)
    });
}

#[test]
fn source_that_returns_after_its_records_of_a_stall_have_expired_has_a_gap() {
    run_cases(iproduct!([false, true], [11, 25].map(seconds)), |simulation, &(is_main_cut, delay)| {
        let game = Match::start(simulation, 10)?;
        run_stall_beside_cut(simulation, &game, is_main_cut, delay)?;
        finish_tracks(simulation)?;
        let track = if is_main_cut { game.main_track } else { game.backup_track };
        ensure!(!list_gaps(simulation, game.viewer).is_empty(), "no gap was reported");
        Reception::new(simulation, game.viewer, track)?.skip_frames_before_start().check_losses_reported()
    });
}

#[test]
fn stall_without_a_break_does_not_wait_for_a_backup_without_a_route() {
    run_cases([false, true], |simulation, &has_switched| {
        let game = Match::start(simulation, 10)?;
        if has_switched {
            game.run_outage(simulation, Outage::Stall, seconds(2))?;
        }
        simulation.world.crash_node(game.origin_links[1][0]);
        simulation.run_for(millis(500))?;
        let resumed_at = simulation.world.now() + millis(2_000);
        game.run_outage(simulation, Outage::Stall, millis(1_500))?;
        let arrival =
            Reception::new(simulation, game.viewer, game.main_track)?.find_arrival_after(resumed_at)?;
        check_at_most("the delay after the stall", arrival.duration_since(resumed_at), millis(200))?;
        let reception = Reception::new(simulation, game.viewer, game.main_track)?;
        reception.check_delivered(resumed_at..resumed_at + seconds(1))
    });
}

#[test]
fn late_backup_is_not_the_last_frame_of_an_idle_track() {
    run_cases([()], |simulation, ()| {
        let game = Match::start(simulation, 1)?;
        simulation.publish_track(game.main, "/league/audio", TrackPattern::VIDEO);
        let backup_link = [game.backup, game.origin_links[1][0]];
        Break::Silent.inject(&mut simulation.world, backup_link);
        game.run_outage(simulation, Outage::Stall, seconds(3))?;
        simulation.set_track_frozen(game.main_track, true);
        Break::Silent.repair(&mut simulation.world, backup_link);
        simulation.run_for(seconds(4))?;
        let tracks = [game.main_track, game.backup_track];
        check_starts(simulation, game.viewer, &tracks, &[0])?;
        simulation.set_track_frozen(game.main_track, false);
        simulation.run_for(seconds(1))?;
        check_starts(simulation, game.viewer, &tracks, &[0, 1, 0])?;
        finish_tracks(simulation)
    });
}

#[test]
fn stall_behind_a_slow_link_does_not_wait_for_a_backup_without_a_route() {
    run_cases(
        iproduct!([160, 400, 800], [0, 500, 1_000].map(millis)),
        |simulation, &(kilobit_rate, delay)| {
            let game = Match::start(simulation, 10)?;
            simulation.publish_track(game.main, "/league/video", TrackPattern::with_frame_bytes(8_000));
            simulation.run_for(seconds(1))?;
            limit_link(simulation, game.viewer_link, Some(kilobit_rate));
            simulation.run_for(seconds(1))?;
            simulation.world.crash_node(game.origin_links[1][0]);
            simulation.run_for(seconds(1))?;
            simulation.set_frozen(game.main, true);
            simulation.run_for(millis(1_500))?;
            simulation.set_frozen(game.main, false);
            simulation.run_for(delay)?;
            limit_link(simulation, game.viewer_link, None);
            simulation.run_for(seconds(2))?;
            let time = simulation.world.now();
            simulation.run_for(millis(200))?;
            Reception::new(simulation, game.viewer, game.main_track)?.find_arrival_after(time).map(drop)
        },
    );
}

#[test]
fn backup_that_is_first_announced_after_a_stall_is_not_the_last_frame_of_an_idle_track() {
    run_cases([()], |simulation, ()| {
        let sources = TwoSources::start(simulation, true)?;
        let main_track = publish_camera(simulation, sources.main);
        simulation.publish_track(sources.main, "/league/audio", TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let backup_link = [sources.backup, sources.edge];
        Break::Silent.inject(&mut simulation.world, backup_link);
        let tracks = [main_track, publish_camera(simulation, sources.backup)];
        simulation.run_for(millis(500))?;
        simulation.set_frozen(sources.main, true);
        simulation.run_for(seconds(3))?;
        simulation.set_frozen(sources.main, false);
        simulation.run_for(seconds(2))?;
        simulation.set_track_frozen(main_track, true);
        Break::Silent.repair(&mut simulation.world, backup_link);
        simulation.run_for(seconds(3))?;
        check_starts(simulation, sources.viewer, &tracks, &[0])?;
        simulation.set_track_frozen(main_track, false);
        simulation.run_for(seconds(1))?;
        check_starts(simulation, sources.viewer, &tracks, &[0, 1, 0])?;
        finish_tracks(simulation)
    });
}

#[test]
fn common_stall_of_both_sources_inserts_no_backup() {
    let cases = iproduct!([1_200, 3_000].map(millis), [0, 200, 5_000].map(millis), [10, 50], [false, true]);
    run_cases(cases, |simulation, &(duration, offset, group_frames, has_break)| {
        let game = Match::start(simulation, group_frames)?;
        if has_break {
            Break::Reset.inject(&mut simulation.world, game.viewer_link);
        }
        simulation.set_frozen(game.backup, true);
        simulation.run_for(millis(300))?;
        simulation.set_frozen(game.main, true);
        simulation.run_for(duration)?;
        simulation.set_frozen(game.main, false);
        simulation.run_for(millis(300) + offset)?;
        simulation.set_frozen(game.backup, false);
        simulation.run_for(seconds(2))?;
        if has_break {
            Break::Reset.repair(&mut simulation.world, game.viewer_link);
        }
        simulation.run_for(seconds(4))?;
        check_starts(simulation, game.viewer, &[game.main_track, game.backup_track], &[0])
    });
}

// Bug 238 is open for a backup that does not return.
#[test]
#[should_panic(expected = "expected one of [\"lost\"] last")]
fn backup_that_dies_while_it_is_cut_off_during_a_stall_is_reported() {
    run_cases([()], |simulation, ()| {
        let game = Match::start(simulation, 10)?;
        game.run_outage(simulation, Outage::Stall, seconds(2))?;
        Break::Silent.inject(&mut simulation.world, [game.backup, game.origin_links[1][0]]);
        game.run_outage(simulation, Outage::Stall, seconds(3))?;
        simulation.world.crash_node(game.backup);
        simulation.run_for(seconds(30))?;
        Reception::new(simulation, game.viewer, game.backup_track)?.check_last_transition(&["lost"])
    });
}

#[test]
fn backup_that_begins_while_it_is_cut_off_replaces_an_outage_without_a_break() {
    run_cases(iproduct!(OUTAGES, [0, 3].map(seconds)), |simulation, &(outage, delay)| {
        let viewer = run_outage_beside_unknown_backup(simulation, outage, delay)?;
        check_continuity(simulation, viewer)
    });
}

#[test]
fn backup_that_begins_in_a_long_cut_has_a_gap_for_an_outage() {
    run_cases(OUTAGES, |simulation, &outage| {
        let viewer = run_outage_beside_unknown_backup(simulation, outage, seconds(15))?;
        ensure!(!list_gaps(simulation, viewer).is_empty(), "no gap was reported");
        finish_tracks(simulation)
    });
}

/// The backup begins while its origin is cut off, which lasts until 2 s and `delay` after the main source's outage. Returns the viewer.
fn run_outage_beside_unknown_backup(
    simulation: &mut Simulation,
    outage: Outage,
    delay: Duration,
) -> Result<NodeId> {
    let game = Match::start(simulation, 10)?;
    simulation.end_track(game.backup_track);
    // The viewer forgets the ended epoch.
    simulation.run_for(seconds(25))?;
    Break::Silent.inject(&mut simulation.world, game.origin_links[1]);
    publish_camera(simulation, game.backup);
    game.run_outage(simulation, outage, seconds(3))?;
    simulation.run_for(delay)?;
    Break::Silent.repair(&mut simulation.world, game.origin_links[1]);
    simulation.run_for(seconds(6))?;
    Ok(game.viewer)
}

#[test]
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
