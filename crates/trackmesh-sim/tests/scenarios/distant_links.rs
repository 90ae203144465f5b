//! Bulk requests over links whose round trip, and not their capacity, is the limit (P3, D10).

use trackmesh_proto::Event;

use crate::common::*;

#[test]
fn removal_of_many_prefixes_stops_sends_within_one_second() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &[edge]));
    let build_path = |index| parse_path(&format!("/league/match/cam-{index:05}"));
    for index in [0, 30_000, 59_999] {
        world.update_publisher(publisher, |core, now| core.create_track(now, build_path(index)).unwrap());
    }
    world
        .update_subscriber(viewer, |core, now| core.set_interest(now, (0..60_000).map(build_path).collect()));
    world.run_for(seconds(10));
    assert_eq!(get_session(world, origin, edge).outbound.route_count, 3);
    request_interest(world, viewer, &[]);
    world.run_for(seconds(1));
    assert_eq!(get_session(world, origin, edge).outbound.route_count, 0);
}

#[test]
fn distant_subscriber_of_many_tracks_has_no_gap() {
    let world = &mut World::new(1);
    let link = LinkConfig { send_buffer_bytes: 4 << 20, ..LinkConfig::with_delay(millis(125)) };
    let [origin, _, _, edge] = add_chain(world, link);
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), add_linked_subscriber(world, edge, link, None));
    let tracks = create_idle_tracks(world, publisher, "/league", 20_000);
    let mut event_counts = [0; 2];
    for step in 0..50 {
        if step == 9 {
            request_interest(world, viewer, &["/league"]);
        } else if step % 2 == 0 {
            world.update_publisher(publisher, |core, now| {
                tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
            });
        }
        let observations = collect_observations(world, millis(500));
        event_counts[0] +=
            count_events(&observations, viewer, |event| matches!(event, Event::TrackStarted { .. }));
        event_counts[1] += count_events(&observations, viewer, |event| matches!(event, Event::Gap(_)));
    }
    assert_eq!(event_counts, [tracks.len(), 0], "the counts of starts and gaps differ");
}
