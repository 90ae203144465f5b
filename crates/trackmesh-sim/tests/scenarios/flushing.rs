//! How often a relay writes the records of running tracks.

use std::time::Duration;

use crate::common::*;

const THIN: TrackPattern = TrackPattern {
    frame_interval: Duration::from_millis(2),
    frame_bytes: 100,
    group_frames: 500,
    ..TrackPattern::VIDEO
};

/// Returns the relay's writes to one of `subscriber_count` subscribers in 1 s, and the longest time between two.
fn measure_writes(subscriber_count: usize, pattern: TrackPattern) -> (usize, Duration) {
    let mut simulation = Simulation::new(1);
    let relay = simulation.world.add_relay("relay");
    let publisher = simulation.world.add_publisher("publisher", &[relay]);
    let subscribers = Vec::from_iter(
        (0..subscriber_count)
            .map(|index| simulation.world.add_subscriber(&format!("viewer-{index}"), &[relay])),
    );
    subscribers.iter().for_each(|subscriber| simulation.set_interest(*subscriber, &["/"]));
    simulation.publish_track(publisher, "/track", pattern);
    simulation.run_for(seconds(5)).unwrap();

    let mut write_times = Vec::new();
    for _ in 0..1_000 {
        let written_bytes = simulation.world.get_written_bytes(relay, subscribers[0]);
        simulation.run_for(millis(1)).unwrap();
        if simulation.world.get_written_bytes(relay, subscribers[0]) > written_bytes {
            write_times.push(simulation.world.now());
        }
    }
    (write_times.len(), write_times.windows(2).map(|pair| pair[1].duration_since(pair[0])).max().unwrap())
}

#[test]
fn relay_with_many_sessions_combines_writes_that_are_smaller_than_a_packet() {
    let (write_count, longest_gap) = measure_writes(100, THIN);
    assert!(
        write_count <= 110 && longest_gap <= millis(18),
        "{write_count} writes, up to {longest_gap:?} apart"
    );
}

#[test]
fn full_packets_and_few_sessions_are_written_at_once() {
    let cases = [(20, TrackPattern { frame_bytes: 1_400, ..THIN }), (2, THIN)];
    for (index, (subscriber_count, pattern)) in cases.into_iter().enumerate() {
        let (write_count, _) = measure_writes(subscriber_count, pattern);
        assert!(write_count >= 500, "{write_count} writes in case {index}");
    }
}
