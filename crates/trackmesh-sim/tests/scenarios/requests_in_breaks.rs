//! A track that is requested during a break starts at the group that was open at the request (D7, D10).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

#[test]
fn old_group_of_a_sparse_track_arrives_although_it_closes_in_the_break() {
    run_cases(iproduct!(BREAKS, [1, 3]), |simulation, &(kind, write_count)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &[])?;
        let pattern = TrackPattern { frame_interval: seconds(3_600), group_frames: 1, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        (0..40).for_each(|_| simulation.write_frame(track, true, 100));
        simulation.run_for(seconds(14))?;
        kind.inject(&mut simulation.world, chain.get_ends(Hop::Transit));
        simulation.set_interest(chain.subscriber, &["/league"]);
        for _ in 0..write_count {
            simulation.run_for(millis(1_200))?;
            simulation.write_frame(track, true, 100);
        }
        simulation.run_for(seconds(2))?;
        kind.repair(&mut simulation.world, chain.get_ends(Hop::Transit));
        finish_tracks(simulation)?;

        let reception = Reception::new(simulation, chain.subscriber, track)?;
        reception.check_transitions(&["started at 40", "finished"])?;
        reception.skip_frames_before_start().check_complete()
    });
}

#[test]
fn gap_of_a_long_break_names_no_group_before_the_request() {
    run_cases(
        iproduct!([Hop::Origin, Hop::Subscriber], [14, 90].map(seconds)),
        |simulation, &(hop, duration)| {
            let chain = Chain::start(simulation, Encoder::DEFAULT, &[])?;
            simulation.oracle.conditions.allows_loss = true;
            let pattern =
                TrackPattern { frame_interval: millis(100), group_frames: 10, ..TrackPattern::VIDEO };
            simulation.publish_track(chain.publisher, CAMERA, pattern);
            simulation.run_for(seconds(30))?;
            Break::Reset.inject(&mut simulation.world, chain.get_ends(hop));
            simulation.run_for(millis(3_700))?;
            simulation.set_interest(chain.subscriber, &["/league"]);
            simulation.run_for(duration)?;
            Break::Reset.repair(&mut simulation.world, chain.get_ends(hop));
            finish_tracks(simulation)?;

            let first_group = iter_events(simulation, chain.subscriber).find_map(|event| match event {
                trackmesh_proto::Event::Gap(gap) => Some(gap.first_group),
                _ => None,
            });
            ensure!(first_group == Some(33), "`first_group` is {first_group:?}, expected 33");
            Ok(())
        },
    );
}
