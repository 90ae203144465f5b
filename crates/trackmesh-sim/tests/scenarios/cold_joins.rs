//! Many listings wait for one upstream, whose markers arrive in slices (E3, E5).

use crate::common::*;

/// Returns the edge of a chain with a long link, whose origin has `track_count` idle tracks.
fn add_distant_edge(world: &mut World, track_count: usize) -> NodeId {
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let publisher = world.add_publisher("encoder", &[origin]);
    create_idle_tracks(world, publisher, "/league", track_count);
    edge
}

fn request_tracks(world: &mut World, subscriber: NodeId, indexes: std::ops::Range<usize>) {
    let paths = Vec::from_iter(indexes.map(|index| format_track_path("/league", index)));
    request_interest(world, subscriber, &Vec::from_iter(paths.iter().map(String::as_str)));
}

#[test]
fn marker_examines_only_the_listings_that_it_affects() {
    const VIEWER_COUNT: usize = 80;
    const PREFIX_COUNT: usize = 125;
    let world = &mut World::new(1);
    let edge = add_distant_edge(world, VIEWER_COUNT * PREFIX_COUNT);
    let viewers = Vec::from_iter(
        (0..VIEWER_COUNT).map(|index| world.add_subscriber(&format!("viewer-{index}"), &[edge])),
    );
    world.run_for(seconds(3));
    for (index, viewer) in viewers.iter().enumerate() {
        request_tracks(world, *viewer, index * PREFIX_COUNT..(index + 1) * PREFIX_COUNT);
        world.run_for(millis(1));
    }
    // The answers accumulate, so that the work budget ends inside some of their cuts.
    world.pause_node(edge);
    world.run_for(millis(300));
    world.resume_node(edge);
    world.run_for(seconds(5));
    let metrics = world.get_metrics(edge);
    assert_eq!(metrics.gauges["open_listings"], 0);
    assert_eq!(metrics.gauges["outbound_routes"], (VIEWER_COUNT * PREFIX_COUNT) as u64);
    // A listing is examined when it starts, and after the upstream's `SYNCED`.
    assert_at_most("visits", metrics.counters["listing_visits"], 2 * (VIEWER_COUNT * PREFIX_COUNT) as u64);
}
