//! A publisher divides its tracks between two origins, if neither path carries them all (L8, P1).

use std::time::Duration;

use trackmesh_proto::TrackOptions;

use crate::common::*;
use crate::fixtures::{Encoder, add_viewer};
use crate::grid::*;
use crate::load_fixtures::*;
use crate::publisher_exit::flush_and_exit;
use crate::reception::*;
use crate::two_origins::check_duplicate_ratio;

const CAMERA_COUNT: usize = 8;
/// That of all cameras, in kbit/s.
const TOTAL_RATE: usize = 4_000;
/// The time from the start of the overload until the queues of both paths have drained.
const SPLIT_TIME: Duration = seconds(40);

#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    PublisherLinks,
    OriginUplinks,
}

const BOTTLENECKS: [Bottleneck; 2] = [Bottleneck::PublisherLinks, Bottleneck::OriginUplinks];

/// A publisher with two origins, and a viewer's edge. Each of the three relays has one link, to the hub.
struct Mesh {
    publisher: NodeId,
    origins: [NodeId; 2],
    hub: NodeId,
    edge: NodeId,
    viewer: NodeId,
    tracks: Vec<TrackId>,
}

impl Mesh {
    fn start(simulation: &mut Simulation, encoding: Encoding, camera_count: usize) -> Result<Self> {
        Self::start_with_delay(simulation, encoding, camera_count, 10)
    }

    fn start_with_delay(
        simulation: &mut Simulation,
        encoding: Encoding,
        camera_count: usize,
        link_delay_ms: u64,
    ) -> Result<Self> {
        let (world, link) = (&mut simulation.world, build_link(link_delay_ms, BUFFER_SIZES[0]));
        let [hub, edge] = ["hub", "edge"].map(|id| world.add_relay(id));
        let origins = ["origin-0", "origin-1"].map(|id| world.add_relay(id));
        [origins[0], origins[1], edge].iter().for_each(|relay| world.add_link(*relay, hub, link));
        let publisher = world.add_publisher("encoder", &[]);
        origins.iter().for_each(|origin| world.add_link(publisher, *origin, link));
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        let pattern = encoding.build_pattern(TOTAL_RATE / camera_count);
        let options = TrackOptions::default().with_continuous(true);
        let mut tracks = Vec::new();
        for index in 0..camera_count {
            let path = format!("/league/camera-{index}");
            tracks.push(simulation.publish_track_with(publisher, &path, pattern, options));
            simulation.run_for(millis(250))?;
        }
        simulation.run_for(seconds(3))?;
        Ok(Self { publisher, origins, hub, edge, viewer, tracks })
    }

    /// Returns a mesh whose publisher has divided its tracks.
    fn start_split(simulation: &mut Simulation, encoding: Encoding, bottleneck: Bottleneck) -> Result<Self> {
        let mesh = Self::start(simulation, encoding, CAMERA_COUNT)?;
        mesh.limit_paths(simulation, bottleneck, [Some(70); 2]);
        simulation.run_for(SPLIT_TIME)?;
        mesh.check_split(&simulation.world).map(|()| mesh)
    }

    /// Limits the path through each origin to its entry in `percentages` of [`TOTAL_RATE`].
    fn limit_paths(
        &self,
        simulation: &mut Simulation,
        bottleneck: Bottleneck,
        percentages: [Option<usize>; 2],
    ) {
        let peer = match bottleneck {
            Bottleneck::PublisherLinks => self.publisher,
            Bottleneck::OriginUplinks => self.hub,
        };
        for (origin, percentage) in self.origins.into_iter().zip(percentages) {
            limit_link(
                simulation,
                [origin, peer],
                percentage.map(|percentage| TOTAL_RATE * percentage / 100),
            );
        }
    }

    fn add_backup(&self, world: &mut World) -> NodeId {
        Encoder { priority: 0, ..Encoder::DEFAULT }.add_publisher(world, "backup", self.hub)
    }

    fn count_routes(&self, world: &World) -> [usize; 2] {
        self.origins.map(|origin| get_session(world, origin, self.publisher).inbound.route_count as usize)
    }

    /// Checks that both origins have tracks, and that no track has two origins.
    fn check_split(&self, world: &World) -> Result<()> {
        let counts = self.count_routes(world);
        ensure!(
            !counts.contains(&0) && counts[0] + counts[1] == self.tracks.len(),
            "the origins have {counts:?} routes, expected a division of {}",
            self.tracks.len()
        );
        Ok(())
    }

    /// Flushes the publisher, and checks that the viewer has every frame and no notice, although the origins then fail.
    fn check_finish(&self, simulation: &mut Simulation) -> Result<()> {
        simulation.end_all_tracks();
        flush_and_exit(simulation, self.publisher)?;
        self.origins.iter().for_each(|origin| simulation.world.power_off_node(*origin));
        simulation.run_for(seconds(2))?;
        self.tracks
            .iter()
            .try_for_each(|track| Reception::new(simulation, self.viewer, *track)?.check_complete())
    }

    fn check_transitions(&self, simulation: &Simulation, expected: &[&str]) -> Result<()> {
        self.tracks.iter().try_for_each(|track| {
            Reception::new(simulation, self.viewer, *track)?.check_transitions(expected)
        })
    }
}

#[test]
fn tracks_that_fit_only_on_two_paths_arrive_without_loss() {
    let cases = iproduct!(BOTTLENECKS, [[60, 60], [75, 75], [60, 75], [75, 60]], ENCODINGS);
    let durations = run_cases(cases, |simulation, &(bottleneck, percentages, encoding)| {
        let mesh = Mesh::start(simulation, encoding, CAMERA_COUNT)?;
        mesh.limit_paths(simulation, bottleneck, percentages.map(Some));
        let start = simulation.world.now();
        simulation.run_for(seconds(100))?;
        check_at_most("gaps", list_gaps(simulation, mesh.viewer).len(), 0)?;
        mesh.check_transitions(simulation, &["started at 0"])?;
        mesh.check_split(&simulation.world)?;
        check_duplicate_ratio(&simulation.world)?;
        check_recovery(simulation, start, SPLIT_TIME)
    });
    print_maximum("recovery time", durations);
}

/// The delays include each phase of the division.
#[test]
fn flush_is_confirmed_once_both_origins_have_forwarded_their_tracks() {
    run_cases(
        iproduct!(BOTTLENECKS, (4_000..16_000).step_by(700).chain([40_000])),
        |simulation, &(bottleneck, delay_ms)| {
            let mesh = Mesh::start(simulation, Encoding::Constant, CAMERA_COUNT)?;
            mesh.limit_paths(simulation, bottleneck, [Some(70); 2]);
            simulation.run_for(millis(delay_ms))?;
            mesh.check_finish(simulation)?;
            mesh.check_transitions(simulation, &["started at 0", "finished"])
        },
    );
}

/// The other origin confirms its own tracks before the publisher has noticed the failure.
#[test]
fn flush_includes_the_tracks_of_a_session_that_has_just_failed() {
    run_cases(iproduct!(BOTTLENECKS, [0, 1], [100, 600]), |simulation, &(bottleneck, index, delay_ms)| {
        let mesh = Mesh::start_split(simulation, Encoding::Constant, bottleneck)?;
        simulation.world.cut_link(mesh.publisher, mesh.origins[index]);
        simulation.run_for(millis(delay_ms))?;
        mesh.check_finish(simulation)
    });
}

#[test]
fn surviving_session_takes_every_track_at_once() {
    let cases = iproduct!(BOTTLENECKS, ENCODINGS, [0, 1], [false, true]);
    let durations = run_cases(cases, |simulation, &(bottleneck, encoding, index, is_silent)| {
        let mesh = Mesh::start_split(simulation, encoding, bottleneck)?;
        mesh.limit_paths(simulation, bottleneck, [None; 2]);
        let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
        inject_fault(&mut simulation.world, mesh.origins[index]);
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_at_most("gaps", list_gaps(simulation, mesh.viewer).len(), 0)?;
        check_recovery(simulation, start, millis(1_500))
    });
    print_maximum("recovery time", durations);
}

#[test]
fn publisher_returns_to_one_origin_only_after_the_paths_recover() {
    run_cases(iproduct!(BOTTLENECKS, [false, true]), |simulation, &(bottleneck, has_recovered)| {
        let mesh = Mesh::start_split(simulation, Encoding::Constant, bottleneck)?;
        if has_recovered {
            mesh.limit_paths(simulation, bottleneck, [None; 2]);
        }
        simulation.run_for(RETURN_TIME)?;
        check_at_most("gaps", list_gaps(simulation, mesh.viewer).len(), 0)?;
        let counts = mesh.count_routes(&simulation.world);
        ensure!(counts.contains(&0) == has_recovered, "the origins have {counts:?} routes");
        mesh.check_transitions(simulation, &["started at 0"])
    });
}

/// All but one of a second source's tracks pause, so one origin receives nothing of that source.
#[test]
fn backup_starts_only_once_the_source_is_silent_at_both_origins() {
    run_cases(BOTTLENECKS, |simulation, &bottleneck| {
        let mut mesh = Mesh::start_split(simulation, Encoding::Constant, bottleneck)?;
        let backup = mesh.add_backup(&mut simulation.world);
        let source =
            simulation.world.update_publisher(mesh.publisher, |core, now| core.create_source(now, 1));
        let options = TrackOptions::default().with_source(Some(source));
        let paths = (0..16).map(|index| format!("/league/score-{index}"));
        for path in paths.clone() {
            mesh.tracks.push(simulation.publish_track_with(
                mesh.publisher,
                &path,
                TrackPattern::with_frame_bytes(50),
                options,
            ));
        }
        simulation.run_for(seconds(2))?;
        let mut scores = Vec::from_iter(
            paths
                .zip(&mesh.tracks[CAMERA_COUNT..])
                .map(|(path, main)| [*main, simulation.publish_track(backup, &path, TrackPattern::VIDEO)]),
        );
        let [running_score, _] = scores.remove(0);
        simulation.run_for(seconds(2))?;
        scores.iter().flatten().for_each(|score| simulation.set_track_frozen(*score, true));
        simulation.run_for(seconds(6))?;
        mesh.check_split(&simulation.world)?;
        scores.iter().try_for_each(|tracks| check_starts(simulation, mesh.viewer, tracks, &[0]))?;

        simulation.set_track_frozen(running_score, true);
        simulation.run_for(seconds(1))?;
        scores.iter().try_for_each(|tracks| check_starts(simulation, mesh.viewer, tracks, &[0, 1]))
    });
}

/// The publisher moves to the second origin, and then returns some tracks to the first. That is `delay_ms` from the hub,
/// so its routes arrive later than an immediate withdrawal would.
#[test]
fn moving_tracks_do_not_start_the_backup() {
    run_cases(
        iproduct!(BOTTLENECKS, ENCODINGS, [10, 200], [10, 50]),
        |simulation, &(bottleneck, encoding, delay_ms, link_delay_ms)| {
            let mesh = Mesh::start_with_delay(simulation, encoding, CAMERA_COUNT, link_delay_ms)?;
            let backup = mesh.add_backup(&mut simulation.world);
            let backups = Vec::from_iter((0..CAMERA_COUNT).map(|index| {
                simulation.publish_track(backup, &format!("/league/camera-{index}"), TrackPattern::VIDEO)
            }));
            simulation
                .world
                .update_link(mesh.origins[0], mesh.hub, |link| *link = build_link(delay_ms, BUFFER_SIZES[0]));
            mesh.limit_paths(simulation, bottleneck, [Some(70); 2]);
            simulation.run_for(SPLIT_TIME)?;
            for (main, backup) in mesh.tracks.iter().zip(backups) {
                check_starts(simulation, mesh.viewer, &[*main, backup], &[0])?;
            }
            mesh.check_split(&simulation.world)
        },
    );
}

/// Publishes a backup of each camera, lets `run_fault` disturb the main source, and checks that no backup starts.
fn check_backup_stays_held(
    simulation: &mut Simulation,
    mesh: &Mesh,
    run_fault: impl FnOnce(&mut Simulation) -> Result<()>,
) -> Result<()> {
    let backup = mesh.add_backup(&mut simulation.world);
    let backups = Vec::from_iter((0..CAMERA_COUNT).map(|index| {
        simulation.publish_track(backup, &format!("/league/camera-{index}"), TrackPattern::VIDEO)
    }));
    simulation.run_for(seconds(2))?;
    run_fault(simulation)?;
    (mesh.tracks.iter().zip(backups))
        .try_for_each(|(main, backup)| check_starts(simulation, mesh.viewer, &[*main, backup], &[0]))
}

/// Moves the publisher to an origin whose link has a delay of `delay_ms`.
fn check_distant_move(simulation: &mut Simulation, &(encoding, delay_ms): &(Encoding, u64)) -> Result<()> {
    let mesh = Mesh::start(simulation, encoding, CAMERA_COUNT)?;
    simulation.world.update_link(mesh.origins[1], mesh.hub, |link| link.delay = millis(delay_ms));
    check_backup_stays_held(simulation, &mesh, |simulation| {
        mesh.limit_paths(simulation, Bottleneck::PublisherLinks, [Some(70), None]);
        Ok(simulation.run_for(seconds(15))?)
    })?;
    ensure!(mesh.count_routes(&simulation.world) == [0, CAMERA_COUNT], "the publisher has not moved");
    Ok(())
}

#[test]
fn move_to_a_distant_origin_does_not_start_the_backup() {
    run_cases(iproduct!(ENCODINGS, [10, 150, 300]), check_distant_move);
}

// Bug 703 is open for a round trip of 1 s or more to the new origin.
#[test]
#[should_panic(expected = "expected [0]")]
fn move_across_a_round_trip_of_a_second_does_not_start_the_backup() {
    run_cases(iproduct!(ENCODINGS, [500, 800]), check_distant_move);
}

#[test]
fn writer_that_waits_for_its_backlog_does_not_start_the_backup() {
    run_cases(ENCODINGS, |simulation, &encoding| {
        let mesh = Mesh::start(simulation, encoding, CAMERA_COUNT)?;
        check_backup_stays_held(simulation, &mesh, |simulation| {
            mesh.limit_paths(simulation, Bottleneck::PublisherLinks, [Some(150); 2]);
            iproduct!(0..100, &mesh.tracks)
                .for_each(|(_, track)| simulation.write_frame(*track, false, 1_500));
            simulation.set_frozen(mesh.publisher, true);
            simulation.run_for(millis(900))?;
            simulation.set_frozen(mesh.publisher, false);
            Ok(simulation.run_for(seconds(5))?)
        })
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortage {
    PublisherUplink,
    EdgeLink,
    OneLargeTrack,
}

/// For each shortage and percentage, the frames that arrive with each of [`ENCODINGS`] if the publisher only moves.
const UNDIVIDED_FRAME_COUNTS: [(Shortage, usize, [usize; 2]); 6] = [
    (Shortage::PublisherUplink, 60, [14_680, 14_694]),
    (Shortage::PublisherUplink, 75, [18_158, 18_184]),
    (Shortage::EdgeLink, 60, [15_180, 15_167]),
    (Shortage::EdgeLink, 75, [18_771, 18_775]),
    (Shortage::OneLargeTrack, 60, [1_801, 1_783]),
    (Shortage::OneLargeTrack, 75, [2_208, 2_230]),
];

#[test]
fn division_that_cannot_help_costs_little() {
    let cases = iproduct!(UNDIVIDED_FRAME_COUNTS, 0..ENCODINGS.len());
    let costs = run_cases(cases, |simulation, &((shortage, percentage, frame_counts), index)| {
        let camera_count = if shortage == Shortage::OneLargeTrack { 1 } else { CAMERA_COUNT };
        let mesh = Mesh::start(simulation, ENCODINGS[index], camera_count)?;
        simulation.oracle.conditions.allows_loss = true;
        let rate = TOTAL_RATE * percentage / 100;
        match shortage {
            Shortage::PublisherUplink => limit_uplink(simulation, mesh.publisher, &mesh.origins, rate),
            Shortage::EdgeLink => limit_link(simulation, [mesh.hub, mesh.edge], Some(rate)),
            Shortage::OneLargeTrack => {
                mesh.limit_paths(simulation, Bottleneck::PublisherLinks, [Some(percentage); 2])
            }
        }
        simulation.run_for(seconds(120))?;
        check_duplicate_ratio(&simulation.world)?;
        let announcement_count = simulation.world.get_metrics(mesh.publisher).counters["routes_announced"];
        check_at_most("announcements of each track", announcement_count.div_ceil(camera_count as u64), 6)?;
        let ratio = 1_000 * count_frames(simulation, mesh.viewer) / frame_counts[index];
        check_at_most("frames lost to divisions, in thousandths", 1_000_usize.saturating_sub(ratio), 50)
    });
    print_maximum("frames lost to divisions, in thousandths", costs);
}

#[test]
fn stopped_continuous_track_switches_the_tracks_of_both_origins() {
    run_cases(BOTTLENECKS, |simulation, &bottleneck| {
        let mesh = Mesh::start_split(simulation, Encoding::Constant, bottleneck)?;
        let backup = mesh.add_backup(&mut simulation.world);
        let source =
            simulation.world.update_publisher(mesh.publisher, |core, now| core.create_source(now, 1));
        let options = TrackOptions::default().with_continuous(true);
        let mut publish_tracks = |publisher, options| {
            let paths = (0..16).map(|index| format!("/league/audio-{index}"));
            let pattern = TrackPattern::with_frame_bytes(50);
            paths.map(|path| simulation.publish_track_with(publisher, &path, pattern, options)).collect_vec()
        };
        let (mains, backups) = (
            publish_tracks(mesh.publisher, options.with_source(Some(source))),
            publish_tracks(backup, options),
        );
        simulation.run_for(seconds(4))?;
        for (is_frozen, expected_index) in [(true, 1), (false, 0)] {
            simulation.set_track_frozen(mains[0], is_frozen);
            simulation.run_for(seconds(8))?;
            let start = simulation.world.now();
            simulation.run_for(seconds(4))?;
            for (main, backup) in mains.iter().zip(&backups) {
                let index = find_selected_epoch(simulation, mesh.viewer, &[*main, *backup], start)?;
                ensure!(
                    index == Some(expected_index),
                    "{main:?} has epoch {index:?}, expected {expected_index}"
                );
            }
        }
        Ok(())
    });
}
