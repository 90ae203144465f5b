//! The order of a path's epochs survives slow links and clock skew (S3, D7).

use std::time::Duration;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// The origin restarts, so both epochs are announced again. A batch may end between the two announcements.
#[test]
fn live_epoch_is_not_superseded_by_an_earlier_one_that_is_announced_first() {
    let slow_hops = HOPS.into_iter().array_combinations::<2>();
    run_cases(iproduct!(slow_hops, 2..5), |simulation, &(slow_hops, other_track_count)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let pattern = TrackPattern {
            frame_interval: millis(200),
            group_frames: 2,
            ..TrackPattern::with_frame_bytes(8_000)
        };
        for index in 0..other_track_count {
            simulation.publish_track(chain.publisher, &format!("/league/match-17/cam-{index}"), pattern);
        }
        let other_publisher = simulation.world.add_publisher("other-publisher", &chain.relays[1..2]);
        simulation.publish_track(other_publisher, "/league/match-18/cam-1", pattern);
        let earlier = simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(seconds(1))?;
        let later = simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(seconds(2))?;

        let set_rates = |world: &mut World, bytes_per_second| {
            for [sender, receiver] in slow_hops.map(|hop| chain.get_ends(hop)) {
                world.update_link(sender, receiver, |link| {
                    *link = LinkConfig { bytes_per_second, send_buffer_bytes: 300, ..*link }
                });
            }
        };
        simulation.world.crash_node(chain.relays[0]);
        simulation.run_for(seconds(3))?;
        set_rates(&mut simulation.world, Some(10_000));
        simulation.world.restart_node(chain.relays[0]);
        simulation.run_for(seconds(5))?;
        set_rates(&mut simulation.world, None);
        simulation.run_for(RECOVERY_TIME)?;

        check_starts(simulation, chain.subscriber, &[earlier, later], &[0, 1])
    });
}

/// Publishes one clip from each of two sources, `interval` apart.
fn publish_clips(
    simulation: &mut Simulation,
    sources: [NodeId; 2],
    interval: Duration,
) -> Result<Vec<TrackId>> {
    let publish_clip = |source| {
        let track = simulation.publish_track(source, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(millis(10))?;
        simulation.end_track(track);
        simulation.run_for(interval)?;
        Ok(track)
    };
    sources.into_iter().map(publish_clip).collect()
}

/// Adds a source to each of `origins`, which then claims the match. The clock of the first source is `skew` ahead.
fn start_sources(simulation: &mut Simulation, origins: [NodeId; 2], skew: Duration) -> Result<[NodeId; 2]> {
    let sources = [
        Encoder { skew, ..Encoder::DEFAULT }.add_publisher(&mut simulation.world, "first", origins[0]),
        Encoder::DEFAULT.add_publisher(&mut simulation.world, "second", origins[1]),
    ];
    for source in sources {
        simulation.publish_track(
            source,
            &format!("/league/match-17/score-{}", source.0),
            TrackPattern::VIDEO,
        );
    }
    simulation.run_for(seconds(5))?;
    Ok(sources)
}

#[test]
fn later_clip_of_a_distant_source_with_a_slow_clock_is_delivered() {
    let skews = [0, 40, 80, 150, 240, 400, 600].map(millis);
    let cases = iproduct!([50, 100, 250].map(millis), skews, [20, 50, 100, 200].map(millis));
    run_cases(cases, |simulation, &(link_delay, skew, interval)| {
        let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(link_delay));
        let viewer = add_viewer(simulation, relays[0], "/league");
        simulation.begin_faults();
        let sources = start_sources(simulation, relays, skew)?;
        let clips = publish_clips(simulation, sources, interval)?;
        finish_tracks(simulation)?;

        check_starts(simulation, viewer, &clips, &[0, 1])?;
        clips.iter().try_for_each(|clip| Reception::new(simulation, viewer, *clip)?.check_complete())
    });
}

#[test]
fn clips_of_two_sources_keep_their_order_after_a_break() {
    let skews = [millis(0), millis(150), millis(600), CLOCK_SKEW];
    let cases = iproduct!(BREAKS, [Hop::Origin, Hop::Subscriber], skews, [50, 300, 700].map(millis));
    run_cases(cases, |simulation, &(link_break, hop, skew, interval)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let sources = start_sources(simulation, [chain.relays[0]; 2], skew)?;
        link_break.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(3))?;
        let clips = publish_clips(simulation, sources, interval)?;
        link_break.repair(&mut simulation.world, chain.get_ends(hop));
        finish_tracks(simulation)?;

        check_starts(simulation, chain.subscriber, &clips, &[0, 1])
    });
}
