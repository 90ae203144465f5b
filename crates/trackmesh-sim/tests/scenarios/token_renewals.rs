//! A renewed token reaches every session, and a refused one ends no client whose previous token is valid.

use std::sync::Arc;

use trackmesh_proto::*;

use crate::common::*;
use crate::grid::iproduct;

/// Accepts `PREFIX` and `PREFIX SECONDS`, except for the one token that it holds.
struct TextAuthorizer(&'static str);

impl Authorizer for TextAuthorizer {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        if token == self.0 {
            return Err(CloseReason::new(CloseCode::Unauthenticated, "invalid signature"));
        }
        let mut words = token.split(' ');
        let prefixes = parse_prefixes(&[words.next().unwrap()]);
        let lifetime = words.next().map(|text| seconds(text.parse().unwrap()));
        Ok(Grant { publish: prefixes.clone(), subscribe: prefixes, lifetime, ..Grant::unrestricted() })
    }
}

/// A publisher and a subscriber, each of which lists both relays.
struct Mesh {
    world: World,
    relays: [NodeId; 2],
    publisher: NodeId,
    subscriber: NodeId,
}

impl Mesh {
    fn start(token: &str, refused_tokens: [&'static str; 2]) -> Self {
        let mut world = World::new(1);
        let relays = add_chain(&mut world, LinkConfig::default());
        for (relay, token) in relays.into_iter().zip(refused_tokens) {
            world.update_relay(relay, |core, _| core.set_authorizer(Arc::new(TextAuthorizer(token))));
        }
        let build_config =
            |name: &str| ClientConfig { name: name.into(), token: token.into(), ..ClientConfig::default() };
        let configs = [
            NodeConfig::Publisher(build_config("publisher")),
            NodeConfig::Subscriber(build_config("subscriber")),
        ];
        let [publisher, subscriber] = configs.map(|config| {
            let client = world.add_node(config);
            relays.iter().for_each(|relay| world.add_link(client, *relay, LinkConfig::default()));
            client
        });
        request_interest(&mut world, subscriber, &[token.split(' ').next().unwrap()]);
        collect_observations(&mut world, seconds(3));
        Self { world, relays, publisher, subscriber }
    }

    fn renew_tokens(&mut self, token: &str) {
        self.world.update_publisher(self.publisher, |core, now| core.renew_token(now, token.into())).unwrap();
        self.world
            .update_subscriber(self.subscriber, |core, now| core.renew_token(now, token.into()))
            .unwrap();
    }

    /// Publishes a new track below `prefix` for 6 s, and asserts that all of it arrives.
    #[track_caller]
    fn assert_delivery(&mut self, prefix: &str) {
        request_interest(&mut self.world, self.subscriber, &[prefix]);
        self.world.run_for(millis(50));
        let track = create_idle_tracks(&mut self.world, self.publisher, prefix, 1)[0];
        for _ in 0..60 {
            self.world
                .update_publisher(self.publisher, |core, now| core.write_frame(now, track, true, b""))
                .unwrap();
            self.world.run_for(millis(100));
        }
        let observations = collect_observations(&mut self.world, seconds(1));
        assert_eq!(
            count_events(&observations, self.subscriber, |event| matches!(event, Event::Frame(_))),
            60
        );
    }
}

#[test]
fn renewal_closes_no_session() {
    for is_partitioned in [false, true] {
        let mut mesh = Mesh::start("/ 12", [""; 2]);
        if is_partitioned {
            mesh.world.cut_link(mesh.relays[0], mesh.relays[1]);
        }
        mesh.assert_delivery("/league");
        request_interest(&mut mesh.world, mesh.subscriber, &["/"]);
        mesh.renew_tokens("/league");
        mesh.assert_delivery("/league/final");
        for client in [mesh.publisher, mesh.subscriber] {
            assert_eq!(mesh.world.get_metrics(client).closes.values().sum::<u64>(), 0);
        }
    }
}

#[test]
fn renewal_while_the_first_relay_is_silent_reaches_the_fallback() {
    for (old_token, new_token) in [("/league", "/"), ("/cup 4", "/cup"), ("/", "/cup")] {
        let mut mesh = Mesh::start(old_token, [""; 2]);
        mesh.world.power_off_node(mesh.relays[0]);
        mesh.renew_tokens(new_token);
        mesh.assert_delivery("/cup");
    }
}

#[test]
fn ended_track_outside_a_renewed_grant_does_not_stop_a_failover() {
    for delay in [millis(0), seconds(1)] {
        let mut mesh = Mesh::start("/league", [""; 2]);
        create_idle_tracks(&mut mesh.world, mesh.publisher, "/league", 1);
        mesh.world.update_publisher(mesh.publisher, PublisherCore::end_all_tracks);
        mesh.world.run_for(seconds(1));
        mesh.renew_tokens("/cup");
        mesh.world.run_for(delay);
        mesh.world.crash_node(mesh.relays[0]);
        mesh.assert_delivery("/cup");
    }
}

#[test]
fn refused_renewal_leaves_the_previous_token_in_use_until_that_is_refused() {
    let mut mesh = Mesh::start("/league", ["truncated"; 2]);
    mesh.renew_tokens("truncated");
    mesh.assert_delivery("/league");

    struct RefusingAuthorizer;
    impl Authorizer for RefusingAuthorizer {
        fn authorize(&self, _: &str) -> Result<Grant, CloseReason> {
            Err(CloseReason::new(CloseCode::TokenExpired, ""))
        }
    }
    for relay in mesh.relays {
        mesh.world.update_relay(relay, |core, _| core.set_authorizer(Arc::new(RefusingAuthorizer)));
        mesh.world.reset_connections(relay, mesh.subscriber);
    }
    let observations = collect_observations(&mut mesh.world, seconds(5));
    let is_final_refusal = |(_, observation): &(NodeId, Observation)| {
        matches!(observation, Observation::Session(SessionEvent::Closed { reason, is_remote: true, is_standby: false, .. })
            if reason.code.is_refusal())
    };
    assert!(observations.iter().any(is_final_refusal));
}

#[test]
fn refused_renewal_closes_no_session() {
    let cases = iproduct!([["/a", "/a"], ["/a", ""], ["", "/a"]], [false, true], [1, 2]);
    for (refused_tokens, is_partitioned, renewal_count) in cases {
        let mut mesh = Mesh::start("/a 60", refused_tokens);
        if is_partitioned {
            mesh.world.cut_link(mesh.relays[0], mesh.relays[1]);
        }
        mesh.assert_delivery("/a/first");
        for _ in 0..renewal_count {
            mesh.renew_tokens("/a");
            mesh.world.run_for(millis(1));
        }
        mesh.assert_delivery("/a/second");
        mesh.renew_tokens("/");
        mesh.assert_delivery("/b");
        for client in [mesh.publisher, mesh.subscriber] {
            assert_eq!(mesh.world.get_metrics(client).closes.values().sum::<u64>(), 0);
        }
    }
}

#[test]
fn request_within_a_refused_renewal_is_final_only_if_every_relay_has_refused_that() {
    for (is_accepted, delay) in iproduct!([false, true], [0, 3, 20].map(seconds)) {
        let mut mesh = Mesh::start("/a", ["/", if is_accepted { "" } else { "/" }]);
        mesh.renew_tokens("/");
        if !delay.is_zero() {
            mesh.world.run_for(delay);
        }
        request_interest(&mut mesh.world, mesh.subscriber, &["/b"]);
        create_idle_tracks(&mut mesh.world, mesh.publisher, "/b/first", 1);
        let observations = collect_observations(&mut mesh.world, seconds(5));
        for client in [mesh.publisher, mesh.subscriber] {
            let is_final_refusal = |(node, observation): &(NodeId, Observation)| {
                matches!(observation, Observation::Session(SessionEvent::Closed { reason, is_standby: false, .. })
                    if *node == client && reason.code.is_refusal())
            };
            assert_eq!(observations.iter().any(is_final_refusal), !is_accepted, "{client:?} after {delay:?}");
        }
        if is_accepted {
            mesh.assert_delivery("/b/second");
        }
    }
}

#[test]
fn refused_token_is_presented_again_for_a_request_that_needs_it() {
    let mut mesh = Mesh::start("/a", ["/"; 2]);
    mesh.renew_tokens("/");
    mesh.world.run_for(seconds(10));
    for relay in mesh.relays {
        mesh.world.update_relay(relay, |core, _| core.set_authorizer(Arc::new(TextAuthorizer(""))));
    }
    request_interest(&mut mesh.world, mesh.subscriber, &["/b"]);
    create_idle_tracks(&mut mesh.world, mesh.publisher, "/b/first", 1);
    let is_refusal = |(_, observation): &(NodeId, Observation)| matches!(observation, Observation::Session(SessionEvent::Closed { reason, is_remote: true, .. }) if reason.code.is_refusal());
    assert!(!collect_observations(&mut mesh.world, seconds(5)).iter().any(is_refusal));
    mesh.assert_delivery("/b/second");
}

#[test]
fn publisher_ends_if_the_only_relay_that_accepts_its_renewal_stays_down() {
    let mut mesh = Mesh::start("/a", ["/", ""]);
    mesh.renew_tokens("/");
    mesh.world.run_for(seconds(1));
    mesh.world.crash_node(mesh.relays[1]);
    create_idle_tracks(&mut mesh.world, mesh.publisher, "/b", 1);
    let is_final_refusal = |(node, observation): &(NodeId, Observation)| {
        matches!(observation, Observation::Session(SessionEvent::Closed { reason, is_standby: false, .. })
            if *node == mesh.publisher && reason.code.is_refusal())
    };
    assert!(!collect_observations(&mut mesh.world, seconds(9)).iter().any(is_final_refusal));
    assert!(collect_observations(&mut mesh.world, seconds(6)).iter().any(is_final_refusal));
}

#[test]
fn relay_with_a_stale_key_does_not_undo_a_renewal() {
    for refused_tokens in [["/league", ""], ["", "/league"]] {
        let mut mesh = Mesh::start("/league 5", refused_tokens);
        mesh.renew_tokens("/league");
        mesh.assert_delivery("/league");
    }
}

#[test]
fn expiry_lets_a_publisher_flush_its_ended_tracks_and_start_no_other() {
    for (ends_track, starts_track) in [(true, false), (true, true), (false, false)] {
        let Mesh { mut world, publisher, .. } = Mesh::start("/a 8", ["", ""]);
        let track = create_idle_tracks(&mut world, publisher, "/a", 1)[0];
        world.update_publisher(publisher, |core, now| {
            core.write_frame(now, track, true, b"").unwrap();
            if ends_track {
                core.end_track(now, track).unwrap();
            }
            core.request_flush(now);
        });
        world.run_for(millis(5_010));
        if starts_track {
            create_idle_tracks(&mut world, publisher, "/a/later", 1);
        }
        let is_expiry = |observation: &(NodeId, Observation)| match observation {
            (node, Observation::Session(SessionEvent::Closed { reason, is_standby: false, .. })) => {
                *node == publisher && reason.code == CloseCode::TokenExpired
            }
            _ => false,
        };
        let is_closed = collect_observations(&mut world, seconds(6)).iter().any(is_expiry);
        assert_eq!(is_closed, starts_track || !ends_track);
        if !is_closed {
            let core = world.get_publisher(publisher);
            assert!(core.is_flushed() && !core.has_lost_records());
            assert!(collect_observations(&mut world, seconds(10)).iter().any(is_expiry));
        }
    }
}

/// Writes and ends a clip of 50 frames below `/league`.
fn write_clip(mesh: &mut Mesh) {
    let track = create_idle_tracks(&mut mesh.world, mesh.publisher, "/league", 1)[0];
    for _ in 0..50 {
        mesh.world
            .update_publisher(mesh.publisher, |core, now| core.write_frame(now, track, true, &[0; 20_000]))
            .unwrap();
        mesh.world.run_for(millis(20));
    }
    mesh.world.update_publisher(mesh.publisher, PublisherCore::end_all_tracks);
}

#[test]
fn renewal_for_another_prefix_keeps_the_tail_of_an_ended_track() {
    for is_uplink_slow in [false, true] {
        let mut mesh = Mesh::start("/", [""; 2]);
        let (publisher, subscriber) = (mesh.publisher, mesh.subscriber);
        for relay in mesh.relays {
            match is_uplink_slow {
                true => {
                    mesh.world.update_link(publisher, relay, |link| link.bytes_per_second = Some(500_000))
                }
                false => mesh.world.cut_link(subscriber, relay),
            }
        }
        write_clip(&mut mesh);
        mesh.world.update_publisher(publisher, |core, now| {
            core.renew_token(now, "/cup".into()).unwrap();
            let track = core.create_track(now, parse_path("/cup/clip")).unwrap();
            core.write_frame(now, track, true, b"").unwrap();
            core.request_flush(now);
        });
        mesh.world.run_for(seconds(if is_uplink_slow { 0 } else { 3 }));
        if !is_uplink_slow {
            mesh.relays.iter().for_each(|relay| mesh.world.heal_link(subscriber, *relay));
        }

        let observations = collect_observations(&mut mesh.world, seconds(12));
        let frame_count = count_events(&observations, subscriber, |event| matches!(event, Event::Frame(_)));
        assert_eq!(frame_count, 51, "`is_uplink_slow` is {is_uplink_slow}");
        let core = mesh.world.get_publisher(publisher);
        assert!(core.is_flushed() && !core.has_lost_records());
    }
}

#[test]
fn failover_that_cannot_announce_an_ended_track_is_a_loss() {
    let mut mesh = Mesh::start("/league", [""; 2]);
    write_clip(&mut mesh);
    mesh.renew_tokens("/cup");
    collect_observations(&mut mesh.world, seconds(1));
    assert!(!mesh.world.get_publisher(mesh.publisher).has_lost_records());
    mesh.world.crash_node(mesh.relays[0]);
    mesh.assert_delivery("/cup");
    assert!(mesh.world.get_publisher(mesh.publisher).has_lost_records());
}
