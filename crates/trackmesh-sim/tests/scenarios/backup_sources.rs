//! A main and a backup encoder publish the same tracks.

use std::time::Duration;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const MAIN: Encoder = Encoder { priority: 200, ..Encoder::DEFAULT };
/// Its clock makes it the later source, so only its priority keeps it unselected.
const BACKUP: Encoder = Encoder { priority: 100, skew: CLOCK_SKEW };
pub const CATALOG: &str = "/league/match-17/cam-4/catalog";
pub const TRACKS: [(&str, TrackPattern); 3] = [
    (CATALOG, TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO }),
    (
        CAMERA,
        TrackPattern { group_frames: 50, keyframe_bytes: 20_000, ..TrackPattern::with_frame_bytes(2_000) },
    ),
    ("/league/match-17/cam-4/audio", TrackPattern { frame_interval: millis(21), ..TrackPattern::VIDEO }),
];

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Failure {
    Crash,
    /// The encoder ends its tracks.
    Finish,
    PowerLoss,
    Pause,
    /// The encoder writes nothing, and its session stays healthy.
    Freeze,
    Cut,
}

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// The main encoder is on relay 0 of a chain of three.
    pub backup_relay_index: usize,
    pub is_backup_first: bool,
    pub link_delay: Duration,
}

pub fn iter_layouts() -> impl Iterator<Item = Layout> + Clone {
    iproduct!(0..3, [false, true], [1, 40].map(millis)).map(
        |(backup_relay_index, is_backup_first, link_delay)| Layout {
            backup_relay_index,
            is_backup_first,
            link_delay,
        },
    )
}

impl Layout {
    /// A notice crosses the chain, a request returns, and a frame crosses it again. Each of them passes two
    /// links between relays and two of 1 ms to clients.
    pub fn compute_propagation_time(self) -> Duration {
        3 * 2 * (self.link_delay + millis(1))
    }
}

pub struct Broadcast {
    relays: [NodeId; 3],
    /// One on each relay.
    pub viewers: [NodeId; 3],
    pub main: NodeId,
    pub backup: NodeId,
}

impl Broadcast {
    pub fn new(simulation: &mut Simulation, layout: Layout) -> Result<Self> {
        let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(layout.link_delay));
        let main = MAIN.add_publisher(&mut simulation.world, "main", relays[0]);
        let backup = BACKUP.add_publisher(&mut simulation.world, "backup", relays[layout.backup_relay_index]);
        let viewers = relays.map(|relay| add_viewer(simulation, relay, "/league"));
        simulation.run_for(seconds(2))?;
        Ok(Self { relays, viewers, main, backup })
    }

    /// Starts both encoders, and returns the tracks of the main one and of the backup.
    fn start_encoders(&self, simulation: &mut Simulation, layout: Layout) -> Result<[[TrackId; 3]; 2]> {
        let early_backup =
            layout.is_backup_first.then(|| run_encoder(simulation, self.backup, millis(2_700)));
        let main = run_encoder(simulation, self.main, millis(2_700))?;
        Ok([main, early_backup.unwrap_or_else(|| run_encoder(simulation, self.backup, millis(2_700)))?])
    }

    fn inject_failure(&self, simulation: &mut Simulation, failure: Failure) {
        simulation.begin_faults();
        match failure {
            Failure::Crash => simulation.world.crash_node(self.main),
            Failure::Finish => simulation.stop_writing(self.main, true),
            Failure::PowerLoss => simulation.world.power_off_node(self.main),
            Failure::Pause => simulation.world.pause_node(self.main),
            Failure::Freeze => simulation.set_frozen(self.main, true),
            Failure::Cut => simulation.world.cut_link(self.main, self.relays[0]),
        }
    }

    /// Returns the main encoder's new tracks, if it has to restart.
    fn repair_failure(&self, simulation: &mut Simulation, failure: Failure) -> Result<Option<[TrackId; 3]>> {
        match failure {
            Failure::Pause => simulation.world.resume_node(self.main),
            Failure::Freeze => simulation.set_frozen(self.main, false),
            Failure::Cut => simulation.world.heal_link(self.main, self.relays[0]),
            Failure::Crash | Failure::Finish | Failure::PowerLoss => {
                simulation.world.restart_node(self.main);
                simulation.check_observations()?;
                return run_encoder(simulation, self.main, Duration::ZERO).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the bytes that have crossed each link between relays, in both directions together.
    fn count_link_bytes(&self, world: &World) -> [u64; 2] {
        let transit = self.relays[1];
        [self.relays[0], self.relays[2]]
            .map(|end| world.get_written_bytes(end, transit) + world.get_written_bytes(transit, end))
    }
}

fn run_encoder(simulation: &mut Simulation, publisher: NodeId, duration: Duration) -> Result<[TrackId; 3]> {
    let tracks = TRACKS.map(|(path, pattern)| simulation.publish_track(publisher, path, pattern));
    simulation.run_for(duration)?;
    Ok(tracks)
}

/// Returns the longest time from the failure to the backup's first frame of a track.
fn run_failover(
    simulation: &mut Simulation,
    (failure, layout, failure_delay, failure_duration): (Failure, Layout, Duration, Duration),
) -> Result<Duration> {
    let broadcast = Broadcast::new(simulation, layout)?;
    let catalog_viewer = add_viewer(simulation, broadcast.relays[1], CATALOG);
    let [main, backup] = broadcast.start_encoders(simulation, layout)?;
    simulation.run_for(failure_delay)?;

    simulation.oracle.conditions.allows_loss = failure_duration > RETENTION;
    let failure_time = simulation.world.now();
    broadcast.inject_failure(simulation, failure);
    simulation.run_for(failure_duration)?;
    let repair_time = simulation.world.now();
    let restarted = broadcast.repair_failure(simulation, failure)?;
    simulation.end_faults(RECOVERY_TIME + seconds(3))?;

    let detection_bound = millis(if matches!(failure, Failure::Crash | Failure::Finish) { 300 } else { 700 });
    let bound = detection_bound + layout.compute_propagation_time();
    let expected_starts = [1, 0, 1, if restarted.is_some() { 2 } else { 0 }];
    let mut longest_failover = Duration::ZERO;
    for (viewer, track_count) in
        broadcast.viewers.map(|viewer| (viewer, TRACKS.len())).into_iter().chain([(catalog_viewer, 1)])
    {
        let mut return_times = Vec::new();
        for index in 0..track_count {
            let epochs = [main[index], backup[index], restarted.unwrap_or(main)[index]];
            check_starts(
                simulation,
                viewer,
                &epochs,
                &expected_starts[usize::from(!layout.is_backup_first)..],
            )?;

            let reception = Reception::new(simulation, viewer, backup[index])?;
            // A catalog that was delivered before is selected again without a frame.
            let is_catalog = TRACKS[index].0 == CATALOG;
            let switch_time = match is_catalog && layout.is_backup_first {
                true => reception.find_last_start()?.0,
                false => reception.find_arrival_after(failure_time)?,
            };
            longest_failover = longest_failover.max(switch_time.duration_since(failure_time));
            reception.check_delivered(failure_time + bound..repair_time)?;

            let reception = Reception::new(simulation, viewer, epochs[2])?;
            let (return_time, frame) = reception.find_last_start()?;
            ensure!(is_catalog || frame == 0, "the main encoder returns at frame {frame} of a group");
            ensure!(return_time >= repair_time, "the main encoder returns before its repair");
            return_times.push(return_time);
        }
        let (first, last) = return_times.into_iter().minmax().into_option().expect("a viewer has a track");
        check_at_most(
            "spread of the return",
            last.duration_since(first),
            millis(100) + layout.compute_propagation_time(),
        )?;
    }
    check_at_most("failover time", longest_failover, bound)
}

#[test]
fn backup_replaces_all_tracks_of_a_failed_encoder_until_it_returns() {
    use Failure::*;
    let failures = [Crash, Finish, PowerLoss, Pause, Freeze, Cut];
    let cases = iproduct!(failures, iter_layouts(), [10, 1_130].map(millis), [3, 14].map(seconds));
    let results = run_cases(cases, |simulation, case| {
        Ok(((case.0, case.1.link_delay), run_failover(simulation, *case)?))
    });
    for ((failure, link_delay), durations) in results.into_iter().into_group_map() {
        print_maximum(&format!("failover after {failure:?}, with links of {link_delay:?}"), durations);
    }
}

#[test]
fn encoder_that_fails_again_and_again_does_not_take_over() {
    run_cases(
        iproduct!([Failure::Pause, Failure::Freeze, Failure::Cut], iter_layouts()),
        |simulation, &(failure, layout)| {
            let broadcast = Broadcast::new(simulation, layout)?;
            let [main, backup] = broadcast.start_encoders(simulation, layout)?;
            for _ in 0..8 {
                broadcast.inject_failure(simulation, failure);
                simulation.run_for(millis(900))?;
                broadcast.repair_failure(simulation, failure)?;
                simulation.run_for(millis(500))?;
            }
            simulation.end_faults(RECOVERY_TIME)?;

            let expected_starts = &[1, 0, 1, 0][usize::from(!layout.is_backup_first)..];
            iproduct!(broadcast.viewers, 0..TRACKS.len()).try_for_each(|(viewer, index)| {
                check_starts(simulation, viewer, &[main[index], backup[index]], expected_starts)
            })
        },
    );
}

/// The new subscriber's relay carries no track yet, and is next to the backup's origin.
#[test]
fn new_subscriber_starts_with_the_selected_encoder() {
    let failures =
        [None, Some(Failure::Crash), Some(Failure::Finish), Some(Failure::Pause), Some(Failure::Freeze)];
    run_cases(iproduct!(failures, iter_layouts()), |simulation, &(failure, layout)| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let edge = simulation.world.add_relay("edge");
        simulation.world.add_link(edge, broadcast.relays[layout.backup_relay_index], LinkConfig::default());
        broadcast.viewers.iter().for_each(|viewer| simulation.set_interest(*viewer, &[]));
        let [main, backup] = broadcast.start_encoders(simulation, layout)?;
        failure.into_iter().for_each(|failure| broadcast.inject_failure(simulation, failure));
        simulation.run_for(seconds(1))?;

        let (join_time, viewer) = (simulation.world.now(), add_viewer(simulation, edge, "/league"));
        simulation.run_for(seconds(4))?;

        for epochs in main.into_iter().zip(backup).map(<[_; 2]>::from) {
            let selected = usize::from(failure.is_some());
            check_starts(simulation, viewer, &epochs, &[selected])?;
            let time = Reception::new(simulation, viewer, epochs[selected])?.find_arrival_after(join_time)?;
            check_at_most(
                "join time",
                time.duration_since(join_time),
                millis(50) + layout.compute_propagation_time(),
            )?;
        }
        Ok(())
    });
}

/// The measured period includes the backup's start.
#[test]
fn unselected_backup_adds_at_most_one_percent_to_each_link() {
    let ratios = run_cases(iter_layouts().filter(|layout| !layout.is_backup_first), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = run_encoder(simulation, broadcast.main, millis(2_700))?;
        let start = broadcast.count_link_bytes(&simulation.world);
        simulation.run_for(seconds(20))?;
        let middle = broadcast.count_link_bytes(&simulation.world);
        let backup = run_encoder(simulation, broadcast.backup, seconds(20))?;
        let end = broadcast.count_link_bytes(&simulation.world);
        simulation.stop_writing(broadcast.backup, true);
        finish_tracks(simulation)?;

        for (viewer, index) in iproduct!(broadcast.viewers, 0..TRACKS.len()) {
            Reception::new(simulation, viewer, main[index])?.check_complete()?;
            Reception::new(simulation, viewer, backup[index])?.check_transitions(&["skipped"])?;
        }
        let added_ppm = [0, 1].map(|link| {
            let baseline = middle[link] - start[link];
            (end[link] - middle[link]).saturating_sub(baseline) * 1_000_000 / baseline
        });
        check_at_most("added bytes per million", added_ppm[0].max(added_ppm[1]), 10_000)
    });
    print_maximum("added bytes per million", ratios);
}

/// The main encoder freezes after its first frames, or just after the end of a track has cleared its history.
#[test]
fn backup_replaces_a_source_that_freezes_without_a_history() {
    let freezes = [(millis(10), false), (millis(130), false), (seconds(4), true)];
    let durations =
        run_cases(iproduct!(iter_layouts(), freezes), |simulation, &(layout, (duration, ends_audio))| {
            let broadcast = Broadcast::new(simulation, layout)?;
            let backup_lead = if layout.is_backup_first { millis(2_700) } else { Duration::ZERO };
            let backup = run_encoder(simulation, broadcast.backup, backup_lead)?;
            let main = run_encoder(simulation, broadcast.main, duration)?;
            if ends_audio {
                simulation.end_track(main[2]);
            }
            let freeze_time = simulation.world.now();
            broadcast.inject_failure(simulation, Failure::Freeze);
            simulation.run_for(seconds(12))?;
            let mut failover_time = Duration::ZERO;
            for viewer in broadcast.viewers {
                let reception = Reception::new(simulation, viewer, backup[1])?;
                reception.check_delivered(freeze_time + seconds(8)..freeze_time + seconds(11))?;
                failover_time = failover_time.max(reception.find_last_start()?.0.duration_since(freeze_time));
            }

            broadcast.repair_failure(simulation, Failure::Freeze)?;
            let return_time = simulation.world.now() + seconds(4);
            finish_tracks(simulation)?;
            for viewer in broadcast.viewers {
                Reception::new(simulation, viewer, main[1])?.check_delivered(return_time..)?;
            }
            Ok(failover_time)
        });
    print_maximum("failover without a history", durations);
}

/// Both sources write each burst of updates, and the backup is ahead or behind.
#[test]
fn scoreboard_never_yields_to_an_equally_slow_backup() {
    let cases = iproduct!(iter_layouts(), [2, 20].map(seconds), [1, 5]);
    run_cases(cases, |simulation, &(layout, interval, burst_length)| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = simulation.publish_track(broadcast.main, CATALOG, TRACKS[0].1);
        simulation.run_for(interval)?;
        let backup = simulation.publish_track(broadcast.backup, CATALOG, TRACKS[0].1);
        let tracks = if layout.is_backup_first { [backup, main] } else { [main, backup] };
        for track in tracks.into_iter().cycle().take(12) {
            simulation.run_for(interval / 2)?;
            (0..burst_length).for_each(|_| simulation.write_frame(track, true, 200));
        }
        simulation.run_for(seconds(1))?;

        broadcast
            .viewers
            .iter()
            .try_for_each(|viewer| check_starts(simulation, *viewer, &[main, backup], &[0]))
    });
}

#[test]
fn source_stays_selected_when_only_its_slow_track_remains() {
    run_cases(iter_layouts().filter(|layout| !layout.is_backup_first), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let pattern = TrackPattern { frame_interval: seconds(1), group_frames: 1, ..TrackPattern::VIDEO };
        let audio = simulation.publish_track(broadcast.main, TRACKS[2].0, TRACKS[2].1);
        let main = simulation.publish_track(broadcast.main, CAMERA, pattern);
        simulation.run_for(millis(1_500))?;
        let backup = simulation.publish_track(broadcast.backup, CAMERA, pattern);
        simulation.run_for(millis(2_600))?;
        simulation.end_track(audio);
        simulation.run_for(RETENTION)?;

        broadcast
            .viewers
            .iter()
            .try_for_each(|viewer| check_starts(simulation, *viewer, &[main, backup], &[0]))
    });
}

#[test]
fn backup_with_one_group_replaces_a_source_that_freezes_without_a_history() {
    run_cases(iter_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let pattern = TrackPattern { group_frames: 10_000, ..TrackPattern::VIDEO };
        let [_, backup] =
            [broadcast.main, broadcast.backup].map(|node| simulation.publish_track(node, CAMERA, pattern));
        simulation.run_for(millis(10))?;
        broadcast.inject_failure(simulation, Failure::Freeze);
        let deadline = simulation.world.now() + seconds(5);
        simulation.run_for(seconds(6))?;

        for viewer in broadcast.viewers {
            Reception::new(simulation, viewer, backup)?.find_arrival_after(deadline)?;
        }
        Ok(())
    });
}

#[test]
fn only_the_greater_of_two_backups_replaces_the_main_encoder() {
    run_cases(iproduct!(iter_layouts(), 0..3), |simulation, &(layout, relay_index)| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let encoder = Encoder { priority: BACKUP.priority - 1, ..Encoder::DEFAULT };
        let lesser = encoder.add_publisher(&mut simulation.world, "lesser", broadcast.relays[relay_index]);
        let [main, backup] = broadcast.start_encoders(simulation, layout)?;
        let lesser = run_encoder(simulation, lesser, seconds(3))?;
        broadcast.inject_failure(simulation, Failure::Freeze);
        simulation.run_for(seconds(3))?;

        let expected_starts = &[1, 0, 1][usize::from(!layout.is_backup_first)..];
        broadcast.viewers.iter().try_for_each(|viewer| {
            check_starts(simulation, *viewer, &[main[1], backup[1], lesser[1]], expected_starts)
        })
    });
}

#[test]
fn new_track_arrives_whole_while_another_origin_of_its_claim_is_silent() {
    run_cases(iter_layouts().filter(|layout| layout.backup_relay_index > 0), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        simulation.publish_track(broadcast.main, CATALOG, TRACKS[0].1);
        simulation.run_for(seconds(1))?;
        simulation.begin_faults();
        simulation.world.pause_node(broadcast.relays[0]);
        let track = simulation.publish_track(broadcast.backup, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.world.resume_node(broadcast.relays[0]);
        finish_tracks(simulation)?;

        Reception::new(simulation, broadcast.viewers[2], track)?.check_complete()?;
        let delay = get_max_delay(simulation, broadcast.viewers[2], track);
        check_at_most("delay", delay, millis(500) + layout.compute_propagation_time())
    });
}
