//! Which records the smallest cache keeps (D1).

use trackmesh_proto::limits::MIN_CACHE_BYTES;
use trackmesh_proto::{ClientConfig, Limits};

use crate::common::*;
use crate::grid::*;

/// Returns a publisher with the smallest cache, its relay, and a subscriber of `/league`.
fn start_small_publisher(simulation: &mut Simulation) -> Result<[NodeId; 3]> {
    let (world, limits) = (&mut simulation.world, Limits::default().with_cache_bytes(MIN_CACHE_BYTES));
    let relay = world.add_relay("relay");
    let publisher = world.add_node(NodeConfig::Publisher(ClientConfig { limits, ..ClientConfig::default() }));
    world.add_link(publisher, relay, LinkConfig::default());
    let subscriber = world.add_subscriber("subscriber", &[relay]);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(3))?;
    Ok([publisher, relay, subscriber])
}

/// Stops `relay` for `duration_ms`, so that only the publisher has the records of that time. None may be lost.
fn interrupt_relay(simulation: &mut Simulation, relay: NodeId, duration_ms: u64) -> Result<()> {
    simulation.begin_faults();
    simulation.world.crash_node(relay);
    simulation.run_for(millis(duration_ms))?;
    simulation.world.restart_node(relay);
    Ok(simulation.end_faults(seconds(5))?)
}

/// A record of 16 KiB follows a segment with one of 1 B, and must not get an index for 8,192 such records.
#[test]
fn unused_capacity_of_a_segment_evicts_no_record() {
    run_cases([8_000, 8_500], |simulation, &duration_ms| {
        let [publisher, relay, _] = start_small_publisher(simulation)?;
        let pattern = TrackPattern {
            frame_interval: millis(1_700),
            group_frames: 2,
            keyframe_bytes: 16_385,
            ..TrackPattern::with_frame_bytes(17_000)
        };
        simulation.publish_track(publisher, "/league/still", pattern);
        simulation.run_for(seconds(3))?;
        interrupt_relay(simulation, relay, duration_ms)
    });
}

#[test]
fn publisher_evicts_an_open_group_that_has_lost_its_start_before_recent_groups() {
    run_cases([0, 300, 600, 900], |simulation, &phase_ms| {
        let [publisher, relay, _] = start_small_publisher(simulation)?;
        let long_groups = TrackPattern { group_frames: 10_000, ..TrackPattern::with_frame_bytes(1_000) };
        simulation.publish_track(publisher, "/cup/camera", long_groups);
        simulation.run_for(millis(20_000 + phase_ms))?;
        simulation.publish_track(
            publisher,
            "/league/score",
            TrackPattern { group_frames: 3, ..TrackPattern::with_frame_bytes(20) },
        );
        simulation.run_for(seconds(1))?;
        interrupt_relay(simulation, relay, 2_000)
    });
}

/// The open groups exceed the cache together, and the newest is a small part of it.
#[test]
fn publisher_evicts_the_oldest_open_group_first() {
    run_cases([0, 400, 800], |simulation, &phase_ms| {
        let [publisher, relay, _] = start_small_publisher(simulation)?;
        let build_pattern = |frame_bytes| TrackPattern {
            group_frames: 10_000,
            ..TrackPattern::with_frame_bytes(frame_bytes)
        };
        for index in 0..3 {
            simulation.publish_track(publisher, &format!("/cup/camera-{index}"), build_pattern(400));
        }
        simulation.run_for(millis(6_000 + phase_ms))?;
        simulation.begin_faults();
        simulation.world.cut_link(publisher, relay);
        simulation.publish_track(publisher, "/league/score", build_pattern(20));
        simulation.run_for(seconds(3))?;
        simulation.world.heal_link(publisher, relay);
        Ok(simulation.end_faults(seconds(5))?)
    });
}

/// A fetch that exceeds the cache arrives before any of it is sent.
#[test]
fn relay_keeps_the_start_of_a_fetch_that_exceeds_its_cache() {
    run_cases([5_000, 7_000], |simulation, &duration_ms| {
        let world = &mut simulation.world;
        let relay = add_limited_relay(world, "relay", Limits::default().with_cache_bytes(MIN_CACHE_BYTES));
        let (publisher, subscriber) =
            (world.add_publisher("publisher", &[]), world.add_subscriber("subscriber", &[relay]));
        world.add_link(publisher, relay, LinkConfig::with_delay(millis(105)));
        simulation.set_interest(subscriber, &["/league"]);
        let pattern = TrackPattern {
            frame_interval: millis(230),
            group_frames: 2,
            keyframe_bytes: 50_000,
            ..TrackPattern::with_frame_bytes(17_000)
        };
        simulation.publish_track(publisher, "/league/camera", pattern);
        simulation.run_for(seconds(4))?;
        interrupt_relay(simulation, relay, duration_ms)?;
        let fetch_count = simulation.world.get_metrics(relay).counters["fetches_sent"];
        // The cache holds three groups, and one was published every 460 ms.
        check_at_most("fetches", fetch_count, duration_ms / 460)
    });
}

/// The origin fetches a break of 6 s faster than it can pass it on, while live records fill its cache.
/// In the last case, it pays for its work.
#[test]
fn relays_recover_many_tracks_from_a_break_that_exceeds_their_caches() {
    const TRACK_COUNT: usize = 300;
    const FRAME_BYTES: usize = 3_000;
    const BYTES_PER_SECOND: usize = TRACK_COUNT * FRAME_BYTES * 25;
    let cases = [(2_400, 2_048, None), (800, 1_024, None), (2_400, 1_024, Some(3.0))];
    run_cases(cases, |simulation, &(cache_ms, min_bytes_per_visit, cost_factor)| {
        let world = &mut simulation.world;
        let limits = Limits::default().with_cache_bytes(BYTES_PER_SECOND * cache_ms / 1_000);
        let [origin, hub] = ["origin", "hub"].map(|name| add_limited_relay(world, name, limits.clone()));
        if let Some(cost_factor) = cost_factor {
            world.add_host(HostConfig { core_count: 1, cost_factor }, &[origin]);
        }
        let build_link = |factor| LinkConfig {
            bytes_per_second: Some(BYTES_PER_SECOND as u64 * factor),
            window_bytes: 64 << 20,
            ..LinkConfig::default()
        };
        world.add_link(hub, origin, build_link(2));
        let publisher = world.add_publisher("publisher", &[]);
        world.add_link(publisher, origin, build_link(10));
        let subscriber = world.add_subscriber("subscriber", &[hub]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(1))?;
        for index in 0..TRACK_COUNT {
            let pattern = TrackPattern { group_frames: 50, ..TrackPattern::with_frame_bytes(FRAME_BYTES) };
            simulation.publish_track(publisher, &format_track_path("/league", index), pattern);
            simulation.run_for(millis(6))?;
        }
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.world.pause_node(hub);
        simulation.run_for(seconds(6))?;
        simulation.world.resume_node(hub);
        simulation.end_faults(seconds(22))?;

        ensure!(list_gaps(simulation, subscriber).is_empty(), "the publisher had every record");
        let counters = simulation.world.get_metrics(origin).counters;
        let sent_bytes = counters["payload_bytes_sent"];
        check_at_most("received bytes", counters["payload_bytes_received"], sent_bytes * 3 / 2)?;
        check_at_most(
            "visits",
            counters["eviction_visits"],
            counters["cache_bytes_evicted"] / min_bytes_per_visit,
        )
    });
}
