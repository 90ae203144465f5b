//! What a relay does between the slices of large work.

use std::sync::Arc;

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{Announce, Message, SessionMessage, TrackMessage};
use trackmesh_proto::{
    Alias, Authorizer, ClientConfig, CloseCode, CloseReason, Credential, EditId, Endpoint, Epoch, Event,
    Grant, PeerKind, RelayConfig, RelayCore, Scope, SessionId, SessionOptions, SubscriberCore, Timestamp,
};

use crate::common::*;

const NOW: Timestamp = Timestamp::ZERO;

fn open_session(relay: &mut RelayCore, kind: PeerKind) -> SessionId {
    let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
    let session = relay.open_session(NOW, options);
    relay.handle_input(NOW, session, &encode_hello(kind));
    relay.poll_output(NOW, session, &mut Vec::new(), MAX_BATCH_BYTES);
    session
}

/// Returns a relay, and the session that publishes its track `/a`.
fn create_origin() -> (RelayCore, SessionId) {
    let mut relay = RelayCore::new(NOW, RelayConfig::new("origin".parse().unwrap()), 1);
    let publisher = open_session(&mut relay, PeerKind::Publisher);
    let marker = encode_data(TrackMessage::Marker { edit_id: EditId(1) });
    relay.handle_input(NOW, publisher, &[marker, encode_announce(0)].concat());
    (relay, publisher)
}

#[test]
fn routes_are_announced_between_consecutive_large_edits() {
    let (mut relay, _) = create_origin();
    let subscriber = open_session(&mut relay, PeerKind::Subscriber);
    let mut input = encode_edit(1, &[], &["/a"]);
    for edit_id in 2..20 {
        let prefixes = Vec::from_iter((0..500).map(|index| format!("/{edit_id}/{index}")));
        input.extend(encode_edit(edit_id, &[], &Vec::from_iter(prefixes.iter().map(String::as_str))));
    }
    relay.handle_input(NOW, subscriber, &input);
    relay.poll_output(NOW, subscriber, &mut Vec::new(), MAX_BATCH_BYTES);
    while relay.get_metrics().gauges["outbound_routes"] == 0 && relay.poll_timeout() == NOW {
        relay.handle_input(NOW, subscriber, &encode_message(Message::Session(SessionMessage::Ping)));
        relay.handle_timeout(NOW);
        relay.poll_output(NOW, subscriber, &mut Vec::new(), MAX_BATCH_BYTES);
    }
    assert_at_most("edits before the announcement", relay.get_metrics().counters["edits_received"], 2);
}

/// The listings are served in the order of their prefixes, in which the join's is the last.
#[test]
fn join_is_announced_before_the_earlier_listings_of_its_session() {
    const TRACK_COUNT: usize = 4_000;
    let (mut relay, publisher) = create_origin();
    let paths = Vec::from_iter((0..TRACK_COUNT).map(|index| format!("/b/{:03}/{index}", index / 20)));
    let mut input = Vec::new();
    for (path, alias) in paths.iter().map(String::as_str).chain(["/join"]).zip(1..) {
        let announce = Announce::new(Scope::ANY, Alias(alias), parse_path(path), Epoch(alias));
        TrackMessage::Announce(announce).encode(&mut input);
    }
    let handle_input = |relay: &mut RelayCore, session, input: &[u8]| {
        relay.handle_input(NOW, session, input);
        while relay.poll_timeout() == NOW {
            relay.handle_timeout(NOW);
        }
    };
    handle_input(&mut relay, publisher, &input);
    let subscriber = open_session(&mut relay, PeerKind::Subscriber);
    let prefixes = Vec::from_iter(paths.iter().step_by(20).map(|path| &path[..6]));
    handle_input(
        &mut relay,
        subscriber,
        &[encode_edit(1, &[], &prefixes), encode_edit(2, &[], &["/join"])].concat(),
    );

    let mut output = Vec::new();
    while output.windows(5).filter(|window| window == b"/join").count() == 0 {
        let length = output.len();
        relay.poll_output(NOW, subscriber, &mut output, length + MAX_BATCH_BYTES);
        assert!(output.len() > length, "`/join` is not announced");
    }
    assert_at_most("routes", relay.get_metrics().gauges["outbound_routes"], TRACK_COUNT as u64 / 10);
}

#[test]
fn drain_waits_for_the_tracks_of_a_closing_publisher() {
    // One of these counts makes `CLOSE` spend the last of a work budget.
    for ping_count in 0..300 {
        let (mut relay, publisher) = create_origin();
        relay.start_drain(NOW, seconds(5));
        let close = SessionMessage::Close(CloseReason::new(CloseCode::Shutdown, ""));
        let [ping, close] =
            [SessionMessage::Ping, close].map(|message| encode_message(Message::Session(message)));
        relay.handle_input(NOW, publisher, &[ping.repeat(ping_count), close].concat());
        assert!(!relay.is_drained(), "`ping_count` is {ping_count}");
    }
}

#[test]
fn listing_waits_for_the_expansion_of_known_claims() {
    const PREFIX_COUNT: usize = 60_000;
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    let to_path = |index| parse_path(&format!("/league/match/cam-{index:05}"));
    let path = to_path(PREFIX_COUNT - 1);
    world.update_publisher(publisher, |core, now| {
        let track = core.create_track(now, path.clone()).unwrap();
        core.write_frame(now, track, true, b"frame").unwrap()
    });
    world.update_subscriber(subscriber, |core, now| {
        core.set_interest(now, (0..PREFIX_COUNT).map(to_path).collect())
    });

    let observations = collect_observations(world, seconds(10));
    let events = observations.iter().filter_map(|(_, observation)| match observation {
        Observation::Subscriber(Event::TrackStarted { .. }) => Some("started"),
        Observation::Subscriber(Event::Synced { prefix, .. }) if *prefix == path => Some("synced"),
        _ => None,
    });
    assert_eq!(Vec::from_iter(events), ["started", "synced"]);
}

/// Grants the prefix that the token names.
struct PrefixAuthorizer;

impl Authorizer for PrefixAuthorizer {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        Ok(Grant { subscribe: parse_prefixes(&[token]), ..Grant::unrestricted() })
    }
}

fn transfer_slice(sender: (&mut dyn Endpoint, SessionId), receiver: (&mut dyn Endpoint, SessionId)) {
    let mut batch = Vec::new();
    sender.0.handle_timeout(NOW);
    sender.0.poll_output(NOW, sender.1, &mut batch, MAX_BATCH_BYTES);
    receiver.0.handle_input(NOW, receiver.1, &batch);
}

#[test]
fn renewal_at_any_slice_of_an_edit_cuts_both_ends_alike() {
    let prefixes = (0..600).flat_map(|index| ["a", "b"].map(|name| parse_path(&format!("/{name}/{index}"))));
    for renewal_step in 0..30 {
        let (mut relay, _) = create_origin();
        relay.set_authorizer(Arc::new(PrefixAuthorizer));
        let mut client =
            SubscriberCore::new(NOW, ClientConfig { token: "/".into(), ..ClientConfig::default() });
        let relay_session = relay.open_session(NOW, SessionOptions::default());
        let client_session =
            client.open_session(NOW, SessionOptions { is_dialler: true, ..SessionOptions::default() });
        client.set_interest(NOW, prefixes.clone().collect());
        for step in 0..150 {
            transfer_slice((&mut client, client_session), (&mut relay, relay_session));
            transfer_slice((&mut relay, relay_session), (&mut client, client_session));
            if step == renewal_step {
                client.renew_token(NOW, "/a".into()).unwrap();
            } else if step == renewal_step + 1 {
                client.set_interest(NOW, prefixes.clone().chain([parse_path("/a")]).collect());
            }
        }
        let inbound = client.get_session_status(NOW).unwrap().inbound;
        let outbound = relay.list_sessions(NOW).pop().unwrap().outbound;
        for direction in [inbound, outbound] {
            let prefixes = Vec::from_iter(direction.interest.iter().map(|entry| entry.prefix.as_str()));
            assert_eq!(
                (prefixes, direction.route_count),
                (vec!["/a"], 1),
                "`renewal_step` is {renewal_step}"
            );
        }
    }
}
