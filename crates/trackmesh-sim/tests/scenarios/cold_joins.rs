//! Cold joins beside many others, or beside a large one (E3, E5, D4).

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

#[test]
fn small_join_overtakes_the_resume_cursors_of_a_large_one() {
    const TRACK_COUNT: usize = 10_000;
    let world = &mut World::new(1);
    let link =
        LinkConfig { bytes_per_second: Some(500_000), send_buffer_bytes: 8 << 10, ..LinkConfig::default() };
    let [origin, edge] = add_chain(world, link);
    let publisher = world.add_publisher("encoder", &[origin]);
    let [wide, viewer] = ["wide", "viewer"].map(|name| world.add_subscriber(name, &[edge]));
    let tracks = [("/league", TRACK_COUNT), ("/cup", 1)]
        .map(|(prefix, count)| create_idle_tracks(world, publisher, prefix, count));
    world.update_publisher(publisher, |core, now| {
        tracks.iter().flatten().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
    });
    // The edge keeps the frames for longer than the routes, so each track then needs a resume cursor.
    for (prefixes, duration) in
        [(&["/league"][..], seconds(5)), (&[], seconds(7)), (&["/league"], millis(100))]
    {
        request_interest(world, wide, prefixes);
        collect_observations(world, duration);
    }
    request_interest(world, viewer, &["/cup"]);
    let observations = collect_observations(world, millis(100));
    let is_frame = |event: &trackmesh_proto::Event| matches!(event, trackmesh_proto::Event::Frame(_));
    assert_eq!(count_events(&observations, viewer, is_frame), 1);
    assert_at_most(
        "cursors before the join",
        world.get_metrics(edge).counters["resume_cursors_sent"],
        TRACK_COUNT as u64 / 2,
    );

    // An edit that overlaps the large one must follow it.
    request_interest(world, wide, &["/league/match-1"]);
    let observations = collect_observations(world, seconds(5));
    assert_eq!(observations.iter().find_map(|(_, observation)| get_close_code(observation)), None);
    let metrics = world.get_metrics(edge);
    assert_eq!(metrics.counters["resume_cursors_sent"], TRACK_COUNT as u64);
    assert_eq!((metrics.gauges["outbound_routes"], metrics.counters["duplicate_bytes_received"]), (101, 0));
    mesh::check_agreement(world).unwrap();
}
