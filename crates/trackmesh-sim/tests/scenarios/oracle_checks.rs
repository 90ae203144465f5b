//! The oracle itself: runs that it must accept, and events that it must refuse.

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

pub fn check_violation(result: CheckResult, expected_kind: &str) -> Result<()> {
    let is_expected = result.as_ref().is_err_and(|violation| violation.kind == expected_kind);
    ensure!(is_expected, "`result` is {result:?}, expected {expected_kind:?}");
    Ok(())
}

#[test]
fn accepts_an_interruption_in_the_instant_of_a_reset() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.publish_track(
        chain.publisher,
        CAMERA,
        TrackPattern { max_frame_count: 50, ..TrackPattern::VIDEO },
    );
    simulation.run_for(seconds(10))?;
    simulation.world.reset_connections(chain.subscriber, chain.relays[2]);
    finish_tracks(simulation)
}

#[test]
fn accepts_the_skip_of_an_epoch_that_ends_in_the_instant_of_a_live_start() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    let [_, clip] = [(); 2].map(|()| simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO));
    simulation.end_track(clip);
    Ok(simulation.end_faults(RETENTION)?)
}

/// The oracle is told of a frame that the publisher never gets.
#[test]
fn refuses_a_silent_stall_beside_a_slow_link_that_a_chain_avoids() {
    run_cases([1, 2], |simulation, &link_count| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let branch = simulation.world.add_relay("branch");
        for relay in &chain.relays[..link_count] {
            simulation.world.add_link(
                branch,
                *relay,
                LinkConfig { bytes_per_second: Some(3_000), ..LinkConfig::default() },
            );
        }
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.stop_sources();
        simulation.oracle.history.append_frame(simulation.world.now(), track, false, 1);
        check_violation(simulation.run_for(seconds(4) * link_count as u32), "stall without a notice")
    });
}

#[test]
fn refuses_a_prefix_gap_after_the_restart_of_a_transit_relay() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(2))?;
    [chain.publisher, chain.relays[0]].into_iter().for_each(|node| simulation.world.crash_node(node));
    simulation.run_for(seconds(70))?;
    let event =
        iter_events(simulation, chain.subscriber).find(|event| matches!(event, Event::PrefixGap { .. }));
    let observation = Observation::Subscriber(event.context("a lost origin caused no prefix gap")?.clone());

    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(RETENTION)?;
    simulation.world.restart_node(chain.relays[1]);
    simulation.run_for(RETENTION)?;
    let result = simulation.oracle.check_observation(&simulation.world, chain.subscriber, &observation);
    check_violation(result, "needless prefix gap")
}

/// The oracle gets none of the subscriber's events for the clip.
#[test]
fn refuses_a_missed_clip_before_a_live_epoch() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    let clip = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.end_track(clip);
    collect_observations(&mut simulation.world, seconds(1));
    simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    check_violation(simulation.end_faults(RECOVERY_TIME), "required track is missed")
}
