//! Monotonic clocks that are slewed, or that omit a suspension (L6, D7).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

fn publish_clip(simulation: &mut Simulation, publisher: NodeId, path: &str) -> Result<TrackId> {
    let track = simulation.publish_track(publisher, path, TrackPattern::VIDEO);
    (1..20).for_each(|index| simulation.write_frame(track, index % 5 == 0, 200));
    simulation.end_track(track);
    simulation.run_for(millis(500))?;
    Ok(track)
}

#[test]
fn slewed_clock_loses_no_clip_and_interrupts_no_idle_track() {
    run_cases(iproduct!(HOPS, [40, 200, 400]), |simulation, &(hop, step_count)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let local_publisher = simulation.world.add_publisher("local", &chain.relays[2..]);
        let pattern = TrackPattern { frame_interval: seconds(5), ..TrackPattern::VIDEO };
        let sparse_track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        for _ in 0..step_count {
            simulation.world.advance_node_clock(chain.get_ends(hop)[1], millis(5));
            simulation.run_for(millis(60))?;
        }
        simulation.run_for(seconds(2))?;
        simulation.set_interest(chain.subscriber, &["/league", "/clips"]);
        simulation.run_for(millis(150))?;
        let clips = [
            publish_clip(simulation, chain.publisher, "/clips/goal")?,
            publish_clip(simulation, local_publisher, "/league/replay")?,
            publish_clip(simulation, chain.publisher, "/league/replay")?,
        ];
        finish_tracks(simulation)?;
        clips.into_iter().chain([sparse_track]).try_for_each(|track| {
            let reception = Reception::new(simulation, chain.subscriber, track)?;
            reception.check_transitions(&["started at 0", "finished"])?;
            reception.check_complete()
        })
    });
}

#[test]
fn suspended_subscriber_gets_each_clip_or_its_skip() {
    run_cases([6, 30].map(seconds), |simulation, &duration| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = duration > RETENTION;
        let resume_time = simulation.world.now() + duration;
        simulation.world.pause_node(chain.subscriber);
        simulation.run_for(millis(2_500))?;
        let clip = publish_clip(simulation, chain.publisher, CAMERA)?;
        simulation.run_until(resume_time)?;
        simulation.world.resume_suspended_node(chain.subscriber, duration);
        finish_tracks(simulation)?;
        let reception = Reception::new(simulation, chain.subscriber, clip)?;
        if duration > RETENTION {
            reception.check_transitions(&["skipped"])
        } else {
            reception.check_complete()
        }
    });
}
