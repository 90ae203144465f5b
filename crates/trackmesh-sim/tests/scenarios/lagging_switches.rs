//! A subscriber that lags gets the backup for the time in which the main source was away (D8).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::hidden_stalls::OUTAGES;
use crate::load_fixtures::limit_link;
use crate::reception::*;
use crate::source_switches::{MAIN, TwoSources, check_continuity, publish_camera};

#[test]
fn backup_replaces_an_outage_that_ends_before_a_full_link_carries_its_announcement() {
    let cases = iproduct!(OUTAGES, 0..3, [24, 60, 120], [0, 300, 900].map(millis));
    run_cases(cases, |simulation, &(outage, link_index, kilobit_rate, recovery_delay)| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::with_delay(millis(5)));
        let main = MAIN.add_publisher(world, "main", origin);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", origin);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        let pattern = TrackPattern { group_frames: 10, ..TrackPattern::with_frame_bytes(20_000) };
        let [track, _] = [main, backup].map(|publisher| simulation.publish_track(publisher, CAMERA, pattern));
        simulation.run_for(seconds(5))?;
        // The queue gives the link a send window, which then stays full.
        let link = [[origin, hub], [hub, edge], [edge, viewer]][link_index];
        limit_link(simulation, link, Some(2_400));
        simulation.run_for(seconds(3))?;
        limit_link(simulation, link, Some(kilobit_rate));
        simulation.run_for(millis(300))?;

        outage.stop_source(simulation, main, track);
        simulation.run_for(millis(2_500))?;
        outage.resume_source(simulation, main);
        simulation.run_for(recovery_delay)?;
        limit_link(simulation, link, None);

        simulation.run_for(seconds(6))?;
        check_continuity(simulation, viewer)
    });
}

#[derive(Clone, Copy, Debug)]
enum Stop {
    End,
    Freeze,
    Crash,
    Never,
}

/// The main source's records wait at its publisher, so that neither an announcement nor a `queue_delay` shows them.
fn check_switch_behind_a_full_uplink(kilobit_rates: [usize; 2], stops: &[Stop]) {
    let cases = iproduct!(
        kilobit_rates,
        [3_000, 70_000],
        [false, true],
        [1, 6, 12].map(seconds),
        [3, 6, 9, 12].map(seconds),
        stops.iter().copied()
    );
    run_cases(
        cases,
        |simulation, &(kilobit_rate, keyframe_bytes, is_relay_slow, backup_delay, stop_delay, stop)| {
            let TwoSources { main, backup, main_origin, edge, viewer } =
                TwoSources::start(simulation, false)?;
            simulation.oracle.conditions.allows_loss = true;
            let pattern = TrackPattern {
                frame_interval: millis(100),
                keyframe_bytes,
                group_frames: 15,
                ..TrackPattern::with_frame_bytes(3_000)
            };
            let track = simulation.publish_track(main, CAMERA, pattern);
            simulation.run_for(seconds(3))?;
            limit_link(simulation, [main, main_origin], Some(kilobit_rate));
            limit_link(simulation, [main_origin, edge], is_relay_slow.then_some(24));
            simulation.run_for(backup_delay)?;
            publish_camera(simulation, backup);
            simulation.run_for(stop_delay)?;
            match stop {
                Stop::End => simulation.end_track(track),
                Stop::Freeze => simulation.set_frozen(main, true),
                Stop::Crash => {
                    simulation.stop_writing(main, false);
                    simulation.world.crash_node(main);
                }
                Stop::Never => {}
            }
            simulation.run_for(seconds(7))?;
            limit_link(simulation, [main_origin, edge], None);
            limit_link(simulation, [main, main_origin], None);
            simulation.run_for(seconds(5))?;
            finish_tracks(simulation)?;
            Reception::new(simulation, viewer, track)?.check_losses_reported()
        },
    );
}

#[test]
fn switch_from_an_overdue_source_behind_a_full_uplink_loses_nothing_silently() {
    check_switch_behind_a_full_uplink([16, 24], &[Stop::End, Stop::Freeze, Stop::Never]);
}

// Bug 263 is open.
#[test]
#[should_panic(expected = "switch loses frames silently")]
fn switch_from_a_lagging_source_behind_a_full_uplink_loses_nothing_silently() {
    check_switch_behind_a_full_uplink([48, 80], &[Stop::End, Stop::Crash]);
}
