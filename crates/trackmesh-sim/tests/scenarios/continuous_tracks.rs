//! An encoder loses one of its tracks, and keeps sending the others.

use std::time::Duration;

use trackmesh_proto::TrackOptions;

use crate::backup_sources::{Broadcast, CATALOG, Layout, TRACKS, iter_layouts};
use crate::common::*;
use crate::grid::*;
use crate::reception::*;

/// Indexes in [`TRACKS`].
const VIDEO: usize = 1;
const AUDIO: usize = 2;
/// Indexes in [`Encoders::tracks`].
const MAIN: usize = 0;
const BACKUP: usize = 1;

struct Encoders {
    broadcast: Broadcast,
    tracks: [[TrackId; 3]; 2],
}

impl Encoders {
    fn start(simulation: &mut Simulation, layout: Layout) -> Result<Self> {
        let broadcast = Broadcast::new(simulation, layout)?;
        let tracks = [run_encoder(simulation, broadcast.main)?, run_encoder(simulation, broadcast.backup)?];
        Ok(Self { broadcast, tracks })
    }

    /// Checks which encoders each viewer has started, on every track.
    fn check_starts(&self, simulation: &Simulation, expected: &[usize]) -> Result<()> {
        iproduct!(self.broadcast.viewers, 0..TRACKS.len()).try_for_each(|(viewer, index)| {
            check_starts(simulation, viewer, &self.tracks.map(|tracks| tracks[index]), expected)
        })
    }
}

fn publish_track(
    simulation: &mut Simulation,
    publisher: NodeId,
    path: &str,
    pattern: TrackPattern,
) -> TrackId {
    let options = TrackOptions::default().with_continuous(path != CATALOG);
    simulation.publish_track_with(publisher, path, pattern, options)
}

fn run_encoder(simulation: &mut Simulation, publisher: NodeId) -> Result<[TrackId; 3]> {
    let tracks = TRACKS.map(|(path, pattern)| publish_track(simulation, publisher, path, pattern));
    simulation.run_for(millis(2_700))?;
    Ok(tracks)
}

fn iter_main_first_layouts() -> impl Iterator<Item = Layout> + Clone {
    iter_layouts().filter(|layout| !layout.is_backup_first)
}

#[test]
fn backup_replaces_all_tracks_until_the_lost_track_is_steady_again() {
    let durations =
        run_cases(iproduct!(iter_main_first_layouts(), [VIDEO, AUDIO]), |simulation, &(layout, index)| {
            let encoders = Encoders::start(simulation, layout)?;
            let (lost_track, failure_time) = (encoders.tracks[MAIN][index], simulation.world.now());
            for outage in [14_000, 900, 900, 5_000].map(millis) {
                simulation.set_track_frozen(lost_track, true);
                simulation.run_for(outage)?;
                encoders.check_starts(simulation, &[MAIN, BACKUP])?;
                simulation.set_track_frozen(lost_track, false);
                simulation.run_for(millis(300))?;
            }
            simulation.run_for(seconds(4))?;
            encoders.check_starts(simulation, &[MAIN, BACKUP, MAIN])?;

            let mut failover_time = Duration::ZERO;
            for (viewer, index) in iproduct!(encoders.broadcast.viewers, [VIDEO, AUDIO]) {
                let reception = Reception::new(simulation, viewer, encoders.tracks[BACKUP][index])?;
                failover_time = failover_time
                    .max(reception.find_arrival_after(failure_time)?.duration_since(failure_time));
            }
            check_at_most("failover time", failover_time, millis(700) + layout.compute_propagation_time())
        });
    print_maximum("failover after the loss of one track", durations);
}

#[test]
fn encoder_without_a_backup_stays_live_until_one_starts() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = run_encoder(simulation, broadcast.main)?;
        simulation.set_track_frozen(main[AUDIO], true);
        simulation.run_for(seconds(14))?;
        let backup_time = simulation.world.now();
        let encoders = Encoders { tracks: [main, run_encoder(simulation, broadcast.backup)?], broadcast };

        for viewer in encoders.broadcast.viewers {
            Reception::new(simulation, viewer, main[VIDEO])?.check_delivered(..backup_time)?;
        }
        encoders.check_starts(simulation, &[MAIN, BACKUP])
    });
}

/// Both encoders lose their common audio feed, and then one of them freezes.
#[test]
fn encoder_with_a_lost_track_is_preferred_to_a_frozen_one() {
    run_cases(
        iproduct!(iter_main_first_layouts(), [MAIN, BACKUP]),
        |simulation, &(layout, running_index)| {
            let encoders = Encoders::start(simulation, layout)?;
            encoders.tracks.iter().for_each(|tracks| simulation.set_track_frozen(tracks[AUDIO], true));
            simulation.run_for(seconds(8))?;
            let mut expected = vec![MAIN];
            encoders.check_starts(simulation, &expected)?;
            expected.push(running_index);
            expected.dedup();

            let Broadcast { main, backup, viewers, .. } = encoders.broadcast;
            let freeze_time = simulation.world.now();
            simulation.set_frozen(if running_index == MAIN { backup } else { main }, true);
            simulation.run_for(seconds(16))?;

            for viewer in viewers {
                Reception::new(simulation, viewer, encoders.tracks[running_index][VIDEO])?
                    .check_delivered(freeze_time + seconds(2)..freeze_time + seconds(15))?;
            }
            encoders.check_starts(simulation, &expected)
        },
    );
}

#[test]
fn backup_replaces_an_encoder_whose_video_stops_before_it_has_a_history() {
    run_cases(iproduct!(iter_main_first_layouts(), [0, 3]), |simulation, &(layout, max_frame_count)| {
        let encoders = Encoders::start(simulation, layout)?;
        let pattern = TrackPattern { max_frame_count, ..TrackPattern::VIDEO };
        let track =
            publish_track(simulation, encoders.broadcast.main, "/league/match-17/cam-4/1080p", pattern);
        simulation.run_for(millis(200))?;
        simulation.set_track_frozen(track, true);
        simulation.run_for(seconds(4))?;

        encoders.check_starts(simulation, &[MAIN, BACKUP])
    });
}

#[test]
fn stopped_scoreboard_slow_track_and_ended_track_cause_no_switch() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let encoders = Encoders::start(simulation, layout)?;
        let Broadcast { main, backup, .. } = encoders.broadcast;
        for (publisher, max_frame_count) in [(main, 100), (backup, usize::MAX)] {
            let pattern = TrackPattern { max_frame_count, ..TrackPattern::VIDEO };
            simulation.publish_track(publisher, "/league/match-17/cam-4/clock", pattern);
        }
        let pattern = TrackPattern { frame_interval: seconds(2), group_frames: 1, ..TrackPattern::VIDEO };
        publish_track(simulation, main, "/league/match-17/cam-4/thumbnail", pattern);
        let rendition = publish_track(simulation, main, "/league/match-17/cam-4/1080p", TrackPattern::VIDEO);
        simulation.run_for(seconds(6))?;
        simulation.end_track(rendition);
        simulation.run_for(seconds(14))?;

        encoders.check_starts(simulation, &[MAIN])
    });
}

#[test]
fn main_source_does_not_yield_to_a_backup_that_has_lost_a_track() {
    run_cases(iproduct!(iter_main_first_layouts(), [VIDEO, AUDIO]), |simulation, &(layout, index)| {
        let encoders = Encoders::start(simulation, layout)?;
        simulation.set_track_frozen(encoders.tracks[BACKUP][index], true);
        simulation.run_for(seconds(3))?;
        simulation.set_track_frozen(encoders.tracks[MAIN][AUDIO], true);
        simulation.run_for(seconds(8))?;
        encoders.check_starts(simulation, &[MAIN])?;

        simulation.set_track_frozen(encoders.tracks[BACKUP][index], false);
        simulation.run_for(seconds(3))?;
        encoders.check_starts(simulation, &[MAIN, BACKUP])
    });
}

#[test]
fn main_source_does_not_yield_to_a_distant_backup_that_loses_the_same_track() {
    let layouts = iter_main_first_layouts();
    let layouts = layouts.filter(|layout| layout.backup_relay_index > 0 && layout.link_delay > millis(1));
    run_cases(layouts, |simulation, &layout| {
        let encoders = Encoders::start(simulation, layout)?;
        encoders.tracks.iter().for_each(|tracks| simulation.set_track_frozen(tracks[AUDIO], true));
        simulation.run_for(seconds(8))?;
        encoders.check_starts(simulation, &[MAIN])
    });
}

// Bug 701 is partly open.
#[test]
#[should_panic(expected = "in the order [0, 1], expected [0]")]
fn main_source_does_not_yield_to_a_backup_that_loses_the_same_track_later() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let encoders = Encoders::start(simulation, layout)?;
        simulation.set_track_frozen(encoders.tracks[MAIN][AUDIO], true);
        simulation.run_for(millis(400))?;
        simulation.set_track_frozen(encoders.tracks[BACKUP][AUDIO], true);
        simulation.run_for(seconds(8))?;
        encoders.check_starts(simulation, &[MAIN])
    });
}

/// Starts an encoder whose audio track has no frame.
fn start_encoder_without_audio(simulation: &mut Simulation, publisher: NodeId) -> [TrackId; 3] {
    let tracks = TRACKS.map(|(path, pattern)| {
        let max_frame_count = if path == TRACKS[AUDIO].0 { 0 } else { pattern.max_frame_count };
        publish_track(simulation, publisher, path, TrackPattern { max_frame_count, ..pattern })
    });
    simulation.set_track_frozen(tracks[AUDIO], true);
    tracks
}

fn check_video_starts(
    simulation: &Simulation,
    broadcast: &Broadcast,
    tracks: [[TrackId; 3]; 2],
    expected: &[usize],
) -> Result<()> {
    let videos = tracks.map(|tracks| tracks[VIDEO]);
    broadcast.viewers.into_iter().try_for_each(|viewer| check_starts(simulation, viewer, &videos, expected))
}

#[test]
fn main_source_without_audio_yields_only_to_a_young_backup_that_has_it() {
    let cases = iproduct!(iter_main_first_layouts(), [1_000, 6_500].map(millis), [false, true]);
    run_cases(cases, |simulation, &(layout, delay, has_audio)| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = start_encoder_without_audio(simulation, broadcast.main);
        simulation.run_for(delay)?;
        let backup = match has_audio {
            true => TRACKS.map(|(path, pattern)| publish_track(simulation, broadcast.backup, path, pattern)),
            false => start_encoder_without_audio(simulation, broadcast.backup),
        };
        simulation.run_for(seconds(7))?;
        check_video_starts(
            simulation,
            &broadcast,
            [main, backup],
            if has_audio { &[MAIN, BACKUP] } else { &[MAIN] },
        )
    });
}

// Bug 709 is open for a track that the main source has had.
#[test]
#[should_panic(expected = "the main source has yielded")]
fn main_source_that_has_lost_its_audio_does_not_yield_to_a_new_backup_without_audio() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = run_encoder(simulation, broadcast.main)?;
        simulation.set_track_frozen(main[AUDIO], true);
        simulation.run_for(seconds(3))?;
        let backup = start_encoder_without_audio(simulation, broadcast.backup);
        simulation.run_for(seconds(7))?;
        check_video_starts(simulation, &broadcast, [main, backup], &[MAIN])
            .map_err(|error| error.context("the main source has yielded"))
    });
}

#[test]
fn backup_with_a_lost_track_replaces_an_encoder_that_freezes_before_it_has_a_history() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let backup = run_encoder(simulation, broadcast.backup)?;
        simulation.set_track_frozen(backup[AUDIO], true);
        for (path, pattern) in TRACKS {
            publish_track(simulation, broadcast.main, path, pattern);
        }
        simulation.run_for(millis(100))?;
        simulation.set_frozen(broadcast.main, true);
        simulation.run_for(seconds(10))?;
        let time = simulation.world.now();
        simulation.run_for(seconds(1))?;
        broadcast.viewers.into_iter().try_for_each(|viewer| {
            Reception::new(simulation, viewer, backup[VIDEO])?.find_arrival_after(time).map(drop)
        })
    });
}

#[test]
fn encoder_with_long_fragments_is_selected_from_its_fourth_one() {
    run_cases(
        iproduct!(iter_main_first_layouts(), [4, 6].map(seconds)),
        |simulation, &(layout, frame_interval)| {
            let broadcast = Broadcast::new(simulation, layout)?;
            run_encoder(simulation, broadcast.backup)?;
            let pattern = TrackPattern { frame_interval, group_frames: 1, ..TrackPattern::VIDEO };
            let (path, start) = (TRACKS[VIDEO].0, simulation.world.now());
            let track = publish_track(simulation, broadcast.main, path, pattern);
            simulation.run_for(10 * frame_interval + seconds(1))?;
            broadcast.viewers.into_iter().try_for_each(|viewer| {
                Reception::new(simulation, viewer, track)?.check_delivered(start + 3 * frame_interval..)
            })
        },
    );
}

/// Starts an encoder that writes `fragment_count` fragments, each as `burst_length` frames of each track, 60 ms apart.
/// Its catalog changes just before each fragment.
fn write_fragments(
    simulation: &mut Simulation,
    publisher: NodeId,
    interval: Duration,
    (fragment_count, burst_length): (usize, u32),
) -> Result<[TrackId; 3]> {
    let pattern = TrackPattern { frame_interval: seconds(3_600), ..TrackPattern::VIDEO };
    let tracks = TRACKS.map(|(path, _)| publish_track(simulation, publisher, path, pattern));
    for _ in 1..fragment_count {
        simulation.run_for(interval - millis(100 + 60 * u64::from(burst_length)))?;
        simulation.write_frame(tracks[0], true, 100);
        simulation.run_for(millis(100))?;
        for index in 0..burst_length {
            [VIDEO, AUDIO].iter().for_each(|track| simulation.write_frame(tracks[*track], index == 0, 1_000));
            simulation.run_for(millis(60))?;
        }
    }
    Ok(tracks)
}

fn check_return_with_third_fragment(burst_length: u32) {
    run_cases(
        iproduct!(iter_main_first_layouts(), [4, 6].map(seconds)),
        |simulation, &(layout, interval)| {
            let broadcast = Broadcast::new(simulation, layout)?;
            run_encoder(simulation, broadcast.backup)?;
            let start = simulation.world.now();
            let tracks = write_fragments(simulation, broadcast.main, interval, (12, burst_length))?;
            simulation.run_for(seconds(1))?;
            iproduct!(broadcast.viewers, [VIDEO, AUDIO]).try_for_each(|(viewer, index)| {
                Reception::new(simulation, viewer, tracks[index])?.check_delivered(start + interval * 3 / 2..)
            })
        },
    );
}

#[test]
fn encoder_with_long_fragments_and_catalog_updates_is_selected_from_its_third_one() {
    [1, 2, 3].into_iter().for_each(check_return_with_third_fragment);
}

// Bug 707 is open for such bursts.
#[test]
#[should_panic(expected = "frames are missing")]
fn encoder_whose_fragments_arrive_slowly_is_selected_from_its_third_one() {
    check_return_with_third_fragment(8);
}

#[test]
fn backup_replaces_an_encoder_that_stops_after_three_long_fragments() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let backup = run_encoder(simulation, broadcast.backup)?;
        write_fragments(simulation, broadcast.main, seconds(4), (3, 1))?;
        simulation.run_for(seconds(13))?;
        let time = simulation.world.now();
        simulation.run_for(seconds(1))?;
        broadcast.viewers.into_iter().try_for_each(|viewer| {
            Reception::new(simulation, viewer, backup[VIDEO])?.find_arrival_after(time).map(drop)
        })
    });
}

#[test]
fn backup_replaces_a_track_that_stops_again_after_an_early_outage() {
    run_cases(iter_main_first_layouts(), |simulation, &layout| {
        let broadcast = Broadcast::new(simulation, layout)?;
        let main = TRACKS.map(|(path, pattern)| publish_track(simulation, broadcast.main, path, pattern));
        for (duration_ms, is_frozen) in [(100, true), (8_000, false), (600, true)] {
            simulation.run_for(millis(duration_ms))?;
            simulation.set_track_frozen(main[VIDEO], is_frozen);
        }
        let backup = run_encoder(simulation, broadcast.backup)?;
        broadcast
            .viewers
            .into_iter()
            .try_for_each(|viewer| check_starts(simulation, viewer, &[main[VIDEO], backup[VIDEO]], &[0, 1]))
    });
}
