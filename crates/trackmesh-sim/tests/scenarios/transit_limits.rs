//! Clients of two edges together exceed the limit of a link beyond their hub (E10).

use std::ops::Range;

use trackmesh_proto::{CloseCode, Event, Limits, TrackHandle};

use crate::common::*;

/// `max_relay_entries` of the origin, the hub and both edges.
type EntryLimits = [usize; 3];

struct Mesh {
    world: World,
    edges: [NodeId; 2],
    publisher: NodeId,
    tracks: Vec<TrackHandle>,
    observations: Vec<(NodeId, Observation)>,
}

impl Mesh {
    fn new([origin_limit, hub_limit, edge_limit]: EntryLimits) -> Self {
        let mut world = World::new(1);
        let [origin, hub, edges @ ..] =
            [("origin", origin_limit), ("hub", hub_limit), ("left", edge_limit), ("right", edge_limit)].map(
                |(id, limit)| {
                    add_limited_relay(&mut world, id, Limits::default().with_max_relay_entries(limit))
                },
            );
        for relay in [origin, edges[0], edges[1]] {
            world.add_link(relay, hub, LinkConfig::with_delay(millis(20)));
        }
        let publisher = world.add_publisher("publisher", &[origin]);
        Self { world, edges, publisher, tracks: Vec::new(), observations: Vec::new() }
    }

    fn wait_until_settled(&mut self) {
        self.observations.extend(collect_observations(&mut self.world, seconds(5)));
    }

    fn publish_tracks(&mut self, prefix: &str, track_count: usize) {
        self.tracks.extend(create_idle_tracks(&mut self.world, self.publisher, prefix, track_count));
        self.wait_until_settled();
    }

    fn add_subscriber(&mut self, edge_index: usize, prefixes: &[impl AsRef<str>]) -> NodeId {
        let subscriber = self.world.add_subscriber("subscriber", &[self.edges[edge_index]]);
        self.set_interest(subscriber, prefixes);
        subscriber
    }

    fn set_interest(&mut self, subscriber: NodeId, prefixes: &[impl AsRef<str>]) {
        self.world
            .update_subscriber(subscriber, |core, now| core.set_interest(now, parse_prefixes(prefixes)));
        self.wait_until_settled();
    }

    /// Asserts that only the sessions of `refused` have closed, and that each of `served` receives its count of tracks.
    #[track_caller]
    fn assert_outcome(&mut self, refused: &[NodeId], served: &[(NodeId, usize)]) {
        self.world.update_publisher(self.publisher, |core, now| {
            self.tracks.iter().for_each(|track| core.write_frame(now, *track, true, b"frame").unwrap())
        });
        let start = self.observations.len();
        self.wait_until_settled();
        let expected = Vec::from_iter(refused.iter().map(|client| (*client, CloseCode::TooManyPrefixes)));
        assert_eq!(list_closed_clients(&self.world, &self.observations), expected);
        let closes = self.observations.iter().filter_map(|(_, observation)| get_close_code(observation));
        assert_eq!(closes.count(), 2 * refused.len(), "a link between relays has closed");
        for &(subscriber, track_count) in served {
            let frame_count = count_events(&self.observations[start..], subscriber, |event| {
                matches!(event, Event::Frame(_))
            });
            assert_eq!(frame_count, track_count, "{subscriber:?}");
        }
        mesh::check_agreement(&self.world).unwrap();
    }
}

fn list_track_paths(indexes: Range<usize>) -> Vec<String> {
    indexes.map(|index| format_track_path("/league", index)).collect()
}

/// Lists `count` prefixes, of which only the first has a track.
fn list_prefixes(track_index: usize, count: usize) -> Vec<String> {
    let unused = (1..count).map(|index| format!("/league/match-0/{track_index}-{index}"));
    [format_track_path("/league", track_index)].into_iter().chain(unused).collect()
}

#[test]
fn client_whose_prefixes_do_not_fit_is_refused() {
    for limits in [[100, 100, 100], [100, 60, 60], [100, 1_000, 60], [100, 60, 1_000]] {
        let mut mesh = Mesh::new(limits);
        mesh.publish_tracks("/league", 4);
        let [first, second, third, fourth] = [(0, 60), (1, 60), (2, 40), (3, 1)]
            .map(|(index, count)| mesh.add_subscriber(index.min(1), &list_prefixes(index, count)));
        mesh.assert_outcome(&[second, fourth], &[(first, 1), (third, 1)]);
    }
}

#[test]
fn client_that_exceeds_the_lower_limit_of_the_next_relay_is_refused() {
    let mut mesh = Mesh::new([100, 60, 100]);
    mesh.publish_tracks("/league", 2);
    let [first, second] =
        [(0, 61), (1, 60)].map(|(index, count)| mesh.add_subscriber(0, &list_prefixes(index, count)));
    mesh.assert_outcome(&[first], &[(second, 1)]);
}

#[test]
fn client_that_narrows_to_too_many_prefixes_is_refused_alone() {
    let mut mesh = Mesh::new([60, 100, 100]);
    mesh.publish_tracks("/league", 2);
    let viewer = mesh.add_subscriber(0, &list_prefixes(0, 1));
    let archive = mesh.add_subscriber(1, &["/league"]);
    mesh.set_interest(archive, &list_prefixes(1, 80));
    mesh.assert_outcome(&[archive], &[(viewer, 1)]);
}

#[test]
fn client_whose_routes_do_not_fit_is_refused() {
    for (limits, edge_count) in [([1_000, 100, 100], 2), ([1_000, 100, 1_000], 2), ([1_000, 1_000, 100], 1)] {
        let mut mesh = Mesh::new(limits);
        let cases = [(0, "/a", 60), (1, "/b", 60), (2, "/c", 40), (3, "/d", 1)];
        cases.iter().for_each(|(_, prefix, track_count)| mesh.publish_tracks(prefix, *track_count));
        let [first, second, third, fourth] =
            cases.map(|(index, prefix, _)| mesh.add_subscriber(index % edge_count, &[prefix]));
        mesh.assert_outcome(&[second, fourth], &[(first, 60), (third, 40)]);
    }
}

#[test]
fn wide_prefix_whose_routes_do_not_fit_spares_a_client_within_it() {
    let mut mesh = Mesh::new([1_000, 60, 100]);
    mesh.publish_tracks("/league", 100);
    let viewer = mesh.add_subscriber(0, &list_track_paths(90..100));
    let archive = mesh.add_subscriber(1, &["/"]);
    mesh.assert_outcome(&[archive], &[(viewer, 10)]);
}

/// The viewer's prefix arrives while the hub still requests `/`, so the origin sees no change in its coverage.
#[test]
fn client_that_requests_a_just_refused_route_is_served_or_refused() {
    for delay_ms in (0..200).step_by(10) {
        let mut mesh = Mesh::new([1_000, 60, 100]);
        mesh.publish_tracks("/league", 100);
        let archive = mesh.world.add_subscriber("archive", &mesh.edges[..1]);
        request_interest(&mut mesh.world, archive, &["/"]);
        mesh.world.run_for(millis(delay_ms));
        let viewer = mesh.add_subscriber(1, &["/league/match-0/cam-9"]);
        if mesh.world.list_sessions(viewer).is_empty() {
            mesh.assert_outcome(&[archive, viewer], &[]);
        } else {
            mesh.assert_outcome(&[archive], &[(viewer, 4)]);
        }
    }
}

#[test]
fn parked_routes_cause_no_refusal() {
    let mut mesh = Mesh::new([1_000, 100, 100]);
    ["/a", "/b"].iter().for_each(|prefix| mesh.publish_tracks(prefix, 60));
    let viewer = mesh.add_subscriber(0, &["/a"]);
    mesh.set_interest(viewer, &["/b"]);
    mesh.assert_outcome(&[], &[(viewer, 60)]);
}
