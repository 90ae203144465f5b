//! The `max_sessions` claim refuses a further client, and never locks a client out behind its own dead session.

use std::sync::Arc;

use trackmesh_proto::*;

use crate::common::*;

/// A token is a number, and allows as many sessions as its last digit.
struct LimitAuthorizer;

impl Authorizer for LimitAuthorizer {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        let session_limit = Some(SessionLimit {
            token_key: token.parse().unwrap(),
            max_sessions: token[token.len() - 1..].parse().unwrap(),
        });
        Ok(Grant { identity: TokenIdentity { session_limit, ..Default::default() }, ..Grant::unrestricted() })
    }
}

/// Two relays, and one track whose publisher has the token `91` at the first.
struct Mesh {
    world: World,
    relays: [NodeId; 2],
    publisher: NodeId,
    track: TrackHandle,
    last_client_id: u64,
}

fn add_client(world: &mut World, relays: &[NodeId], config: NodeConfig) -> NodeId {
    let client = world.add_node(config);
    relays.iter().for_each(|relay| world.add_link(client, *relay, LinkConfig::default()));
    client
}

fn build_config(token: &str, client_id: u64) -> ClientConfig {
    ClientConfig {
        name: format!("client-{client_id}"),
        token: token.into(),
        client_id,
        ..ClientConfig::default()
    }
}

impl Mesh {
    fn start() -> Self {
        let mut world = World::new(1);
        let relays = add_chain(&mut world, LinkConfig::default());
        for relay in relays {
            world.update_relay(relay, |core, _| core.set_authorizer(Arc::new(LimitAuthorizer)));
        }
        world.run_for(seconds(2));
        let publisher = add_client(&mut world, &relays[..1], NodeConfig::Publisher(build_config("91", 100)));
        let track = create_idle_tracks(&mut world, publisher, "/league", 1)[0];
        Self { world, relays, publisher, track, last_client_id: 100 }
    }

    /// The viewer has `relays[1]` as its active relay, and a standby session with the other if `has_standby`.
    fn add_viewer(&mut self, token: &str, has_standby: bool) -> NodeId {
        self.last_client_id += 100;
        let relays = &[self.relays[1], self.relays[0]][..1 + usize::from(has_standby)];
        let viewer = add_client(
            &mut self.world,
            relays,
            NodeConfig::Subscriber(build_config(token, self.last_client_id)),
        );
        request_interest(&mut self.world, viewer, &["/league"]);
        self.publish_frames(10);
        viewer
    }

    fn publish_frames(&mut self, frame_count: usize) -> Vec<(NodeId, Observation)> {
        let mut observations = Vec::new();
        for _ in 0..frame_count {
            self.world
                .update_publisher(self.publisher, |core, now| core.write_frame(now, self.track, true, b""))
                .unwrap();
            observations.extend(collect_observations(&mut self.world, millis(100)));
        }
        observations
    }

    /// Returns whether each of `viewers` gets all of the next 40 frames.
    fn check_delivery<const COUNT: usize>(&mut self, viewers: [NodeId; COUNT]) -> [bool; COUNT] {
        let observations = self.publish_frames(40);
        viewers
            .map(|viewer| count_events(&observations, viewer, |event| matches!(event, Event::Frame(_))) == 40)
    }
}

#[test]
fn refuses_a_further_client_of_one_token_until_another_has_left() {
    let mut mesh = Mesh::start();
    let viewers = ["12", "12", "12", "22"].map(|token| mesh.add_viewer(token, false));
    assert_eq!(mesh.check_delivery(viewers), [true, true, false, true]);
    mesh.world.crash_node(viewers[0]);
    let next = mesh.add_viewer("12", false);
    assert_eq!(mesh.check_delivery([viewers[1], next]), [true, true]);
}

#[test]
fn keeps_a_standby_session_for_the_failover_of_its_client() {
    let mut mesh = Mesh::start();
    let viewers = [(); 2].map(|()| mesh.add_viewer("11", true));
    mesh.world.crash_node(mesh.relays[1]);
    assert_eq!(mesh.check_delivery(viewers), [true, false]);
}

#[test]
fn replaces_the_half_open_session_of_the_same_client_at_once() {
    let mut mesh = Mesh::start();
    let viewers = [(); 2].map(|()| mesh.add_viewer("12", false));
    mesh.world.abandon_connections(viewers[1], mesh.relays[1]);
    let observations = mesh.publish_frames(40);
    for viewer in viewers {
        assert_eq!(count_events(&observations, viewer, |event| matches!(event, Event::Frame(_))), 40);
    }
    let is_refusal = |(node, observation): &(NodeId, Observation)| {
        viewers.contains(node) && get_close_code(observation) == Some(CloseCode::TooManySessions)
    };
    assert!(!observations.iter().any(is_refusal));
}

#[test]
fn replaces_a_silent_session_before_it_closes() {
    let mut mesh = Mesh::start();
    let viewers = [(); 2].map(|()| mesh.add_viewer("12", false));
    mesh.world.power_off_node(viewers[1]);
    mesh.publish_frames(10);
    let next = mesh.add_viewer("12", false);
    assert_eq!(mesh.check_delivery([viewers[0], next]), [true, true]);
}

#[test]
fn replaces_a_publisher_only_while_it_sends_no_record() {
    let mut mesh = Mesh::start();
    mesh.publish_frames(20);
    for (client_id, is_admitted) in [(1, false), (2, true)] {
        let client = add_client(
            &mut mesh.world,
            &mesh.relays[..1],
            NodeConfig::Publisher(build_config("91", client_id)),
        );
        let observations = collect_observations(&mut mesh.world, millis(700));
        let is_closed =
            observations.iter().any(|(node, event)| *node == client && get_close_code(event).is_some());
        assert_eq!(!is_closed, is_admitted);
    }
}

#[test]
fn counts_a_renewed_session_for_its_new_token() {
    let mut mesh = Mesh::start();
    let viewers = ["11", "21"].map(|token| mesh.add_viewer(token, false));
    // The first token is in use, and the second is the session's own.
    for (token, frees_previous_token) in [("11", false), ("21", false), ("31", true)] {
        mesh.world.update_subscriber(viewers[1], |core, now| core.renew_token(now, token.into())).unwrap();
        mesh.publish_frames(5);
        let next = mesh.add_viewer("21", false);
        assert_eq!(
            mesh.check_delivery([viewers[0], viewers[1], next]),
            [true, true, frees_previous_token],
            "{token}"
        );
        mesh.world.crash_node(next);
    }
}
