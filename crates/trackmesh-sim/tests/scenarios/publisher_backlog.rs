//! A publisher bounds its backlog, and after a failover sends only what no relay has read (D9).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::publisher_exit::flush_and_exit;
use crate::reception::*;

fn limit_uplink(world: &mut World, chain: &Chain, bytes_per_second: u64) {
    world
        .update_link(chain.publisher, chain.relays[0], |link| link.bytes_per_second = Some(bytes_per_second));
}

/// Restarts the origin, and returns the frames that it reads from the publisher in the next `second_count` seconds.
fn count_frames_after_restart(simulation: &mut Simulation, chain: &Chain, second_count: u64) -> Result<u64> {
    simulation.world.restart_node(chain.relays[0]);
    simulation.run_for(seconds(second_count))?;
    Ok(get_session(&simulation.world, chain.relays[0], chain.publisher).inbound.frame_count)
}

fn build_pattern(group_frames: usize) -> TrackPattern {
    TrackPattern {
        frame_interval: millis(40),
        frame_bytes: 2_000,
        keyframe_bytes: 2_000,
        group_frames,
        ..TrackPattern::VIDEO
    }
}

#[test]
fn failover_does_not_resend_the_acknowledged_part_of_an_open_group() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    limit_uplink(&mut simulation.world, &chain, 110_000);
    let track = simulation.publish_track(chain.publisher, CAMERA, build_pattern(2_000));
    simulation.run_for(seconds(38))?;

    check_at_most("`frame_count`", count_frames_after_restart(simulation, &chain, 8)?, 25 * 10)?;
    let late_viewer = add_viewer(simulation, chain.relays[0], "/league");
    simulation.run_for(seconds(35))?;
    simulation.end_track(track);
    flush_and_exit(simulation, chain.publisher)?;
    Reception::new(simulation, late_viewer, track)?.check_complete()?;
    Reception::new(simulation, chain.subscriber, track)?.check_complete()
}

#[test]
fn failover_in_a_standing_backlog_resends_only_that_and_succeeds() {
    run_cases([false, true], |simulation, &has_clip| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let pattern = TrackPattern { frame_bytes: 20_000, keyframe_bytes: 20_000, ..build_pattern(25) };
        let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        limit_uplink(&mut simulation.world, &chain, 250_000);
        simulation.run_for(seconds(4))?;
        limit_uplink(&mut simulation.world, &chain, 502_000);
        if has_clip {
            let clip = simulation.publish_track(chain.publisher, "/league/clip", build_pattern(25));
            simulation.run_for(millis(200))?;
            simulation.end_track(clip);
        }
        simulation.run_for(seconds(20))?;
        limit_uplink(&mut simulation.world, &chain, 5_000_000);

        check_at_most("`frame_count`", count_frames_after_restart(simulation, &chain, 5)?, 25 * 9)?;
        simulation.end_track(track);
        flush_and_exit(simulation, chain.publisher)?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()
    });
}

#[test]
fn writer_that_waits_for_capacity_loses_no_small_frame() {
    run_cases([0, 1, 8], |simulation, &frame_bytes| {
        let world = &mut simulation.world;
        let relay = world.add_relay("relay");
        let publisher = world.add_publisher("publisher", &[relay]);
        world.update_link(publisher, relay, |link| link.bytes_per_second = Some(62_500));
        world.run_for(seconds(2));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        for _ in 0..600 {
            while world.get_publisher(publisher).get_unsent_bytes() < 256 * 1024 {
                world.update_publisher(publisher, |core, now| {
                    (0..100).try_for_each(|_| core.write_frame(now, track, true, &[0; 8][..frame_bytes]))
                })?;
            }
            world.run_for(millis(50));
        }
        ensure!(!world.get_publisher(publisher).has_lost_records());
        Ok(())
    });
}
