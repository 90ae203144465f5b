//! Tracks that expire while the edit that requests them waits in a queue of a working session (P4, D12).

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

const CLIP: &str = "/league/match-17/clips/goal";
const BYTES_PER_SECOND: u64 = 2_000;
/// Their edits occupy a link of [`BYTES_PER_SECOND`] for over 30 s.
const PADDING_PREFIX_COUNT: usize = 1_000;

#[test]
fn tracks_that_expire_before_their_edit_arrives_are_named() {
    run_cases([Hop::Origin, Hop::Transit, Hop::Subscriber], |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/other"])?;
        let [upstream, downstream] = chain.get_ends(hop);
        simulation.oracle.conditions.allows_loss = true;
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        simulation
            .world
            .update_link(upstream, downstream, |link| link.bytes_per_second = Some(BYTES_PER_SECOND));
        let mut prefixes = Vec::new();
        for index in 0..PADDING_PREFIX_COUNT {
            prefixes.push(format!("/league/match-17/{index}-{}", "x".repeat(60)));
            if index % 10 == 9 {
                simulation
                    .set_interest(chain.subscriber, &Vec::from_iter(prefixes.iter().map(String::as_str)));
                simulation.run_for(millis(10))?;
            }
        }
        let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str).chain([CAMERA, CLIP]));
        simulation.set_interest(chain.subscriber, &prefixes);
        simulation.run_for(seconds(1))?;
        simulation.publish_track(chain.publisher, CLIP, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        simulation.end_all_tracks();
        simulation.run_for(seconds(25))?;
        simulation.world.update_link(upstream, downstream, |link| link.bytes_per_second = None);
        simulation.run_for(RECOVERY_TIME)?;

        let close_codes = list_close_codes(simulation, downstream);
        ensure!(close_codes.is_empty(), "the slow session has closed with {close_codes:?}");
        let skipped_tracks = iter_events(simulation, chain.subscriber).filter_map(|event| match event {
            Event::TrackSkipped { track, .. } => Some(track.as_str()),
            _ => None,
        });
        let skipped_tracks = Vec::from_iter(skipped_tracks.sorted());
        ensure!(skipped_tracks == [CAMERA, CLIP], "the skipped tracks are {skipped_tracks:?}");
        Ok(())
    });
}
