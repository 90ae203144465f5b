//! A switch between sources that write at the same times omits no frame, also if an origin pauses around it (D8).

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_proto::{Event, TrackOptions};
use trackmesh_sim::oracle::Position;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::source_switches::MAIN;

const FRAME_INTERVAL: Duration = TrackPattern::VIDEO.frame_interval;

/// Two sources with a fallback each. Their tracks start their groups at different times.
struct Venue {
    main: NodeId,
    main_origin: NodeId,
    viewer: NodeId,
}

impl Venue {
    fn start(simulation: &mut Simulation, is_origin_shared: bool, is_continuous: bool) -> Result<Self> {
        let world = &mut simulation.world;
        let [main_origin, hub, edge] = add_chain(world, LinkConfig::default());
        let fallback = world.add_relay("fallback");
        world.add_link(fallback, hub, LinkConfig::default());
        let backup_relays = if is_origin_shared { [main_origin, fallback] } else { [fallback, main_origin] };
        let main = MAIN.add_publisher(world, "main", main_origin);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", backup_relays[0]);
        world.add_link(main, fallback, LinkConfig::default());
        world.add_link(backup, backup_relays[1], LinkConfig::default());
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        let options = TrackOptions::default().with_continuous(is_continuous);
        for index in 0..TrackPattern::VIDEO.group_frames {
            for source in [main, backup] {
                simulation.publish_track_with(
                    source,
                    &format!("/league/cam-{index}"),
                    TrackPattern::VIDEO,
                    options,
                );
            }
            simulation.run_for(FRAME_INTERVAL)?;
        }
        simulation.run_for(seconds(4))?;
        Ok(Self { main, main_origin, viewer })
    }
}

/// Checks that each track has a frame of some source for each frame interval, and no gap.
fn check_every_interval(simulation: &mut Simulation, viewer: NodeId) -> Result<()> {
    finish_tracks(simulation)?;
    let history = &simulation.oracle.history;
    let find_write = |event: &Event| {
        let Event::Frame(frame) = event else { return None };
        let publication = history.iter_publications().find(|entry| entry.epoch == frame.epoch)?;
        let position = Position { group: frame.group, index: frame.index };
        Some((frame.track.to_string(), publication.find_frame(position)?.written_at))
    };
    let writes = BTreeSet::from_iter(iter_events(simulation, viewer).filter_map(find_write));
    let holes = writes.iter().tuple_windows().filter(|(first, second)| first.0 == second.0);
    let (duration, (track, start)) = holes
        .map(|(first, second)| (second.1.duration_since(first.1), first))
        .max()
        .context("no frame was delivered")?;
    ensure!(duration < 2 * FRAME_INTERVAL, "{track} has no frame for {duration:?} after {start:?}");
    ensure!(list_gaps(simulation, viewer).is_empty(), "{:?}", list_gaps(simulation, viewer));
    Ok(())
}

#[test]
fn switch_omits_no_frame_at_any_phase_of_a_group() {
    let cases =
        iproduct!([false, true], [false, true], [600, 1_500, 3_000].map(millis), [0, 10, 30].map(millis));
    run_cases(cases, |simulation, &(is_origin_shared, is_continuous, stall, phase)| {
        let venue = Venue::start(simulation, is_origin_shared, is_continuous)?;
        simulation.run_for(phase)?;
        simulation.set_frozen(venue.main, true);
        simulation.run_for(stall)?;
        simulation.set_frozen(venue.main, false);
        simulation.run_for(seconds(5))?;
        check_every_interval(simulation, venue.viewer)
    });
}

#[test]
fn backup_replaces_a_short_stall_around_a_pause_of_its_origin() {
    let stalls = [600, 720, 1_200, 1_520].map(millis);
    let pause_delays = [0, 100, 300, 500, 900, 1_300, 1_700, 2_100, 2_340, 2_600].map(millis);
    let cases = iproduct!([false, true], [false, true], stalls, pause_delays);
    run_cases(cases, |simulation, &(is_origin_shared, is_continuous, stall, pause_delay)| {
        let venue = Venue::start(simulation, is_origin_shared, is_continuous)?;
        let start = simulation.world.now();
        simulation.set_frozen(venue.main, true);
        let steps = [(stall, 0), (pause_delay, 1), (pause_delay + millis(2_500), 2)];
        for (offset, step) in steps.into_iter().sorted() {
            simulation.run_until(start + offset)?;
            match step {
                0 => simulation.set_frozen(venue.main, false),
                1 => simulation.world.pause_node(venue.main_origin),
                _ => simulation.world.resume_node(venue.main_origin),
            }
        }
        simulation.run_for(seconds(4))?;
        check_every_interval(simulation, venue.viewer)
    });
}
