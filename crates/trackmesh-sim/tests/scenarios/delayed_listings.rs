//! A cursor outlives its route until the listing of an edit that crossed the withdrawal has ended (E6, P6).

use trackmesh_proto::RelayConfig;

use crate::common::*;
use crate::grid::*;

#[test]
fn listing_that_waits_for_an_upstream_or_for_its_edit_repeats_no_record() {
    run_cases(
        iproduct!([false, true], (0..1_000).step_by(125)),
        |simulation, &(is_edit_delayed, phase_ms)| {
            let world = &mut simulation.world;
            let mut config = RelayConfig::new("hub".parse()?);
            config.timers.park_duration = millis(50);
            let hub = world.add_node(NodeConfig::Relay(config));
            let [origin, edge] = ["origin", "edge"].map(|id| world.add_relay(id));
            world.add_link(origin, hub, LinkConfig::default());
            world.add_link(edge, hub, LinkConfig::default());
            let (publisher, subscriber) =
                (world.add_publisher("encoder", &[origin]), world.add_subscriber("viewer", &[edge]));
            simulation.set_interest(subscriber, &["/"]);
            let pattern = TrackPattern { max_frame_count: 5, ..TrackPattern::with_frame_bytes(1_000) };
            simulation.publish_track(publisher, "/score", pattern);
            simulation.run_for(millis(3_000 + phase_ms))?;

            simulation.set_interest(subscriber, &[]);
            simulation.run_for(millis(40))?;
            simulation.begin_faults();
            match is_edit_delayed {
                true => simulation.world.cut_direction(edge, hub),
                false => simulation.world.pause_node(origin),
            }
            simulation.set_interest(subscriber, &["/"]);
            simulation.run_for(millis(1_500))?;
            match is_edit_delayed {
                true => simulation.world.heal_direction(edge, hub),
                false => simulation.world.resume_node(origin),
            }
            simulation.run_for(seconds(2))?;
            ensure!(count_frames(simulation, subscriber) == 10);
            check_at_most(
                "duplicate bytes",
                simulation.world.get_metrics(edge).counters["duplicate_bytes_received"],
                0,
            )
        },
    );
}

#[test]
fn listing_that_waits_for_longer_than_the_retention_repeats_no_record() {
    // The edge still has the track after the two shortest of these waits, and has freed it after the others.
    run_cases((10_000..12_000).step_by(250), |simulation, &wait_ms| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = ["origin", "hub", "edge"].map(|id| world.add_relay(id));
        world.add_link(origin, hub, LinkConfig::default());
        world.add_link(edge, hub, LinkConfig::with_delay(millis(100)));
        let (publisher, subscriber) =
            (world.add_publisher("encoder", &[origin]), world.add_subscriber("viewer", &[edge]));
        let video_subscriber = world.add_subscriber("video-viewer", &[hub]);
        simulation.set_interest(subscriber, &["/score"]);
        simulation.set_interest(video_subscriber, &["/video"]);
        let pattern = TrackPattern { max_frame_count: 5, ..TrackPattern::with_frame_bytes(1_000) };
        simulation.publish_track(publisher, "/score", pattern);
        simulation.publish_track(publisher, "/video", TrackPattern::with_frame_bytes(30_000));
        simulation.run_for(seconds(3))?;

        // The video fills the send buffer of the origin, whose answer to the hub's edit waits behind it.
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();
        simulation.world.update_link(origin, hub, |link| link.bytes_per_second = Some(3_000));
        let deadline = simulation.world.now() + seconds(3);
        while simulation.world.get_metrics(hub).counters["routes_forgotten"] == 0 {
            ensure!(simulation.world.now() < deadline, "the hub has not withdrawn the parked route");
            simulation.run_for(millis(10))?;
        }
        simulation.set_interest(video_subscriber, &[]);
        simulation.set_interest(subscriber, &["/score"]);
        simulation.run_for(millis(wait_ms))?;
        check_at_most("frames before the listing", count_frames(simulation, subscriber), 5)?;
        simulation.world.update_link(origin, hub, |link| link.bytes_per_second = None);
        simulation.run_for(seconds(3))?;
        ensure!(count_frames(simulation, subscriber) == 10);
        check_at_most(
            "duplicate bytes",
            simulation.world.get_metrics(edge).counters["duplicate_bytes_received"],
            0,
        )
    });
}
