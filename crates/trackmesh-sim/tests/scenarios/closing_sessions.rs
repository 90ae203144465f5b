//! Queries that arrive between the slices in which a relay removes a closed session.

use std::time::Duration;

use trackmesh_proto::wire::*;
use trackmesh_proto::*;
use trackmesh_sim::world::take_message;

use crate::common::*;

/// Removing this many tracks takes several work budgets.
const TRACK_COUNT: usize = 4_000;

/// An origin with one core, whose slow subscriber has records queued. Its neighbour has a route of every track.
struct Origin {
    publisher: NodeId,
    subscriber: NodeId,
    neighbour: NodeId,
    scope: Scope,
    tracks: Vec<TrackHandle>,
}

impl Origin {
    fn start(world: &mut World) -> Self {
        let origin = world.add_relay("origin");
        world.add_host(HostConfig { core_count: 1, cost_factor: 1.0 }, &[origin]);
        let publisher = world.add_publisher("publisher", &[origin]);
        let link = LinkConfig { bytes_per_second: Some(1 << 20), ..LinkConfig::default() };
        let subscriber = add_linked_subscriber(world, origin, link, None);
        // An `OVERLOAD` visits the oldest tracks, and a close removes the cursors of these last.
        create_idle_tracks(world, publisher, "/zone", 100);
        world.run_for(seconds(1));
        let tracks = create_idle_tracks(world, publisher, "/league", TRACK_COUNT);
        world.run_for(seconds(1));
        request_interest(world, subscriber, &["/"]);
        world.run_for(seconds(5));
        let neighbour = add_raw_peer(world, origin, encode_hello(PeerKind::Relay));
        world.run_for(millis(100));
        let scope = match take_message(&mut &world.get_raw_peer(neighbour).input[..]) {
            Some(Message::Session(SessionMessage::Hello(hello))) => hello.origin.unwrap().into(),
            message => panic!("the first message is {message:?}, expected HELLO"),
        };
        let edit = Edit { add: vec![Prefix::root()], ..Edit::new(scope) };
        let edit = encode_data(TrackMessage::Edit { edit_id: EditId(1), is_last: true, edit });
        world.update_raw_peer(neighbour, |peer, _| peer.output.extend(edit));
        world.update_publisher(publisher, |core, now| {
            tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0; 1_000]).unwrap())
        });
        world.run_for(millis(300));
        Self { publisher, subscriber, neighbour, scope, tracks }
    }

    /// Crashes `node`, while the neighbour sends the query of `body` 100 times in each millisecond.
    fn crash_during_queries(&self, world: &mut World, node: NodeId, body: QueryBody) {
        world.crash_node(node);
        let query = Query { query_id: 1, scope: self.scope, return_path: Vec::new(), body };
        let query = encode_message(Message::Session(SessionMessage::Query(query.into())));
        for _ in 0..2_000 {
            world.update_raw_peer(self.neighbour, |peer, _| peer.output.extend(&query));
            world.run_for(Duration::from_micros(10));
        }
        world.run_for(millis(200));
    }
}

#[test]
fn seek_is_answered_while_the_routes_of_a_closed_publisher_are_removed() {
    let world = &mut World::new(1);
    let origin = Origin::start(world);
    let index = TRACK_COUNT / 2;
    let (path, epoch) = (parse_path(&format_track_path("/league", index)), origin.tracks[index].epoch());
    world.update_raw_peer(origin.neighbour, |peer, _| peer.input.clear());
    let body = QueryBody::Seek { path, epoch, target: SeekTarget::Group(0) };
    origin.crash_during_queries(world, origin.publisher, body);

    let mut input = &world.get_raw_peer(origin.neighbour).input[..];
    let answers = std::iter::from_fn(|| take_message(&mut input)).filter(|message| {
        matches!(message, Message::Session(SessionMessage::Query(query)) if matches!(query.body, QueryBody::Position { .. }))
    });
    assert!(answers.count() > 1_000);
}

#[test]
fn overload_report_ignores_the_cursors_of_a_closed_subscriber() {
    let world = &mut World::new(1);
    let origin = Origin::start(world);
    let source_id = world.get_publisher(origin.publisher).get_source(origin.tracks[0]).id;
    let body = QueryBody::Overload { source_id, relay: OriginId(1), throughput: 0 };
    origin.crash_during_queries(world, origin.subscriber, body);
    assert_eq!(world.list_sessions(origin.publisher).len(), 1);
}
