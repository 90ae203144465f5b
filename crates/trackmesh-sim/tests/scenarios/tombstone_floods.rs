//! Tombstones take a bounded share of a link and of a relay's memory, and each is named or reported (D11, D12).

use std::ops::Range;

use trackmesh_proto::limits::MAX_TOMBSTONES;
use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::client_limits::{encode_session, send_raw};
use crate::common::*;
use crate::message_floods::{Bystander, build_limited_link};

/// Sends a tombstone within `prefix` for each of `indices`, as a publisher does after a change of origin.
fn send_tombstones(world: &mut World, publisher: NodeId, prefix: &str, indices: Range<usize>) {
    for page in Vec::from_iter(indices).chunks(500) {
        let entries = page.iter().map(|index| Tombstone {
            path: parse_path(&format!("{prefix}/clips/highlight-{index}")),
            epoch: Epoch(*index as u64),
            group_count: 1,
            end_age: seconds(0),
            is_ended: true,
        });
        let body =
            QueryBody::Tombstones { entries: entries.collect(), next_cursor: 0, complete_age: seconds(0) };
        send_raw(world, publisher, &encode_session(Query::new(0, Scope::ANY, body).into()));
    }
}

fn iter_subscriber_events(
    observations: &[(NodeId, Observation)],
    subscriber: NodeId,
) -> impl Iterator<Item = &Event> + Clone {
    observations.iter().filter_map(move |(node, observation)| match observation {
        Observation::Subscriber(event) if *node == subscriber => Some(event),
        _ => None,
    })
}

/// Returns the numbers of `TrackSkipped` and of `PrefixGap` events.
fn count_notices<'a>(events: impl Iterator<Item = &'a Event> + Clone) -> [usize; 2] {
    [
        events.clone().filter(|event| matches!(event, Event::TrackSkipped { .. })).count(),
        events.filter(|event| matches!(event, Event::PrefixGap { .. })).count(),
    ]
}

/// Returns an origin and an edge, whose link with the viewer is limited.
fn start_chain(world: &mut World) -> ([NodeId; 2], Bystander) {
    let relays @ [origin, edge] = add_chain(world, LinkConfig::default());
    let viewer = add_linked_subscriber(world, edge, build_limited_link(), None);
    (relays, Bystander::start(world, origin, viewer, &["/live"]))
}

#[test]
fn failover_of_a_publisher_with_many_ended_tracks_does_not_delay_a_viewer() {
    const TRACK_COUNT: usize = 60_000;
    let world = &mut World::new(1);
    let ([origin, edge], mut bystander) = start_chain(world);
    let isolated_relay = world.add_relay("isolated");
    let publisher = world.add_publisher("archive", &[isolated_relay, origin]);
    world.cut_link(publisher, origin);
    world.update_publisher(publisher, |core, now| {
        for index in 0..TRACK_COUNT {
            let track = core.create_track(now, parse_path(&format_track_path("/live", index))).unwrap();
            core.write_frame(now, track, true, b"frame").unwrap();
            core.end_track(now, track).unwrap();
        }
    });
    bystander.run_for(world, seconds(15), |_| {});
    world.crash_node(isolated_relay);
    world.heal_link(publisher, origin);
    bystander.run_for(world, seconds(40), |_| {});
    bystander.assert_max_delay(millis(200));
    assert_eq!(count_notices(bystander.events.iter()), [TRACK_COUNT, 0]);
    let control_bytes = world.get_metrics(edge).counters["control_bytes_sent"];
    assert_at_most("control bytes for each tombstone", control_bytes as usize / TRACK_COUNT, 150);
}

#[test]
fn continuous_tombstones_take_bounded_memory_and_are_named_or_reported() {
    // The link has capacity for the first rate, but not for the second.
    for count_per_frame in [120, 1_000] {
        let world = &mut World::new(1);
        let ([origin, edge], mut bystander) = start_chain(world);
        let (publisher, mut sent_count) = (add_raw_peer(world, origin, encode_hello(PeerKind::Publisher)), 0);
        bystander.run_for(world, seconds(8), |world| {
            send_tombstones(world, publisher, "/live", sent_count..sent_count + count_per_frame);
            sent_count += count_per_frame;
        });
        if sent_count > MAX_TOMBSTONES {
            assert!(count_notices(bystander.events.iter())[1] > 0, "the evictions are not reported");
        } else {
            bystander.run_for(world, seconds(1), |_| {});
            assert_eq!(count_notices(bystander.events.iter()), [sent_count, 0]);
        }
        bystander.assert_max_delay(millis(200));
        assert_at_most("heap bytes of the edge", measure_heap_bytes(world, edge), 4 << 20);
    }
}

#[test]
fn tombstones_of_one_prefix_do_not_evict_those_of_another() {
    for (other_prefix, relay_index) in itertools::iproduct!(["/other", "/league/other"], 0..2) {
        let world = &mut World::new(1);
        let relays: [_; 2] = add_chain(world, LinkConfig::default());
        let [absent_viewer, viewer, _] = ["/league/live", "/league/live", other_prefix].map(|prefix| {
            let viewer = add_linked_subscriber(world, relays[relay_index], LinkConfig::default(), None);
            request_interest(world, viewer, &[prefix]);
            viewer
        });
        world.run_for(seconds(3));
        world.cut_link(absent_viewer, relays[relay_index]);
        for (prefix, count) in [("/league/live", 100), (other_prefix, MAX_TOMBSTONES)] {
            world.run_for(seconds(2));
            let publisher = add_raw_peer(world, relays[0], encode_hello(PeerKind::Publisher));
            send_tombstones(world, publisher, prefix, 0..count);
        }
        world.heal_link(absent_viewer, relays[relay_index]);
        let observations = collect_observations(world, seconds(6));
        for subscriber in [absent_viewer, viewer] {
            let events = iter_subscriber_events(&observations, subscriber);
            assert_eq!(
                count_notices(events),
                [100, 0],
                "{other_prefix}, relay {relay_index}, {subscriber:?}"
            );
        }
        assert_eq!(world.get_metrics(relays[0]).gauges["tombstones"], MAX_TOMBSTONES as u64);
    }
}

#[test]
fn tombstones_that_a_slow_viewer_has_not_had_are_reported_if_their_origin_stops() {
    let world = &mut World::new(1);
    let ([origin, _], mut bystander) = start_chain(world);
    let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    send_tombstones(world, publisher, "/live", 0..60_000);
    bystander.run_for(world, seconds(1), |_| {});
    world.restart_node(origin);
    let observations = collect_observations(world, RELEASE_TIME);
    assert_eq!(
        count_events(&observations, bystander.viewer, |event| matches!(event, Event::PrefixGap { .. })),
        1
    );
}

#[test]
fn recall_is_served_while_tombstones_arrive_faster_than_they_are_listed() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
    let [viewer, other_viewer] = ["viewer", "other"].map(|name| world.add_subscriber(name, &[edge]));
    request_interest(world, viewer, &["/live"]);
    request_interest(world, other_viewer, &["/other"]);
    world.run_for(seconds(3));
    world.cut_link(viewer, edge);
    world.run_for(seconds(3));
    let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    send_tombstones(world, publisher, "/live", 0..1);
    let mut skip_count = 0;
    for index in 0..100 {
        send_tombstones(world, publisher, "/other", 2_000 * index..2_000 * (index + 1));
        if index == 5 {
            world.heal_link(viewer, edge);
        }
        let observations = collect_observations(world, millis(100));
        skip_count +=
            count_events(&observations, viewer, |event| matches!(event, Event::TrackSkipped { .. }));
    }
    assert_eq!(skip_count, 1);
}

#[test]
fn tombstones_that_a_publisher_has_evicted_unread_are_reported() {
    let world = &mut World::new(1);
    let origin = world.add_relay("origin");
    let (publisher, viewer) =
        (world.add_publisher("archive", &[origin]), world.add_subscriber("viewer", &[origin]));
    request_interest(world, viewer, &["/live/clips/0"]);
    world.run_for(seconds(3));
    world.cut_link(publisher, origin);
    world.update_publisher(publisher, |core, now| {
        for index in 0..=2 * MAX_TOMBSTONES {
            let track = core.create_track(now, parse_path(&format!("/live/clips/{index}"))).unwrap();
            core.write_frame(now, track, true, b"frame").unwrap();
            core.end_track(now, track).unwrap();
        }
    });
    world.run_for(seconds(16));
    world.heal_link(publisher, origin);
    let observations = collect_observations(world, seconds(4));
    assert!(count_events(&observations, viewer, |event| matches!(event, Event::PrefixGap { .. })) > 0);
}

#[test]
fn subscriber_remembers_a_bounded_number_of_tombstones() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let viewer = world.add_subscriber("viewer", &[edge]);
    request_interest(world, viewer, &["/live"]);
    world.run_for(seconds(3));
    // The origin evicts only tombstones that it has listed over one retention ago.
    let count_round_notices = |world: &mut World, indices| {
        let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
        send_tombstones(world, publisher, "/live", indices);
        count_notices(iter_subscriber_events(&collect_observations(world, seconds(12)), viewer))
    };
    for start in (0..8).map(|round| round * MAX_TOMBSTONES) {
        assert_eq!(count_round_notices(world, start..start + MAX_TOMBSTONES), [MAX_TOMBSTONES, 0]);
    }
    assert_eq!(count_round_notices(world, 1_000_000..1_000_001), [0, 1]);
    world.run_for(RELEASE_TIME);
    assert_eq!(count_round_notices(world, 1_000_001..1_000_002), [1, 0]);
}

#[test]
fn tombstones_do_not_fill_a_deep_buffer_before_a_viewer() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let viewer = add_linked_subscriber(
        world,
        edge,
        LinkConfig { send_buffer_bytes: 4 << 20, ..build_limited_link() },
        None,
    );
    let mut bystander = Bystander::start(world, origin, viewer, &["/live"]);
    let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    send_tombstones(world, publisher, "/live", 0..30_000);
    bystander.run_for(world, seconds(8), |_| {});
    bystander.assert_max_delay(millis(200));
    assert_eq!(count_notices(bystander.events.iter()), [30_000, 0]);
}
