//! Each limit admits its largest legal input and refuses the next, and each refusal has its own code.

use std::sync::Arc;

use trackmesh_proto::CloseCode::*;
use trackmesh_proto::limits::*;
use trackmesh_proto::wire::Resume;
use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;

/// A relay that is driven directly, so that a test chooses each session's credential.
struct Listener(RelayCore);

impl Listener {
    fn new(limits: Limits) -> Self {
        let config = RelayConfig { limits, ..RelayConfig::new("relay".parse().unwrap()) };
        Self(RelayCore::new(Timestamp::ZERO, config, 1))
    }

    /// Opens a session that sends `input`. Returns the code with which that session, and no other, closes.
    fn send_input(&mut self, credential: Credential, input: &[u8]) -> Option<CloseCode> {
        let id =
            self.0.open_session(Timestamp::ZERO, SessionOptions { credential, ..SessionOptions::default() });
        self.process_input(id, input);
        let (session, code) = self.poll_close()?;
        assert_eq!((session, self.poll_close()), (id, None));
        Some(code)
    }

    /// Passes `input` to the relay, and runs the timers that decode its later slices.
    fn process_input(&mut self, id: SessionId, input: &[u8]) {
        for chunk in input.chunks(8192) {
            self.0.handle_input(Timestamp::ZERO, id, chunk);
            while self.0.poll_timeout() == Timestamp::ZERO {
                self.0.handle_timeout(Timestamp::ZERO);
            }
        }
    }

    /// Opens the session of a publisher that has answered the relay's edit.
    fn open_publisher_session(&mut self) -> SessionId {
        self.open_session_with_hello(Credential::Trusted, Hello::new(PeerKind::Publisher, "raw"))
    }

    fn open_session_with_hello(&mut self, credential: Credential, hello: Hello) -> SessionId {
        let (relay, now) = (&mut self.0, Timestamp::ZERO);
        let id = relay.open_session(now, SessionOptions { credential, ..Default::default() });
        relay.handle_input(now, id, &encode_message(Message::Session(SessionMessage::Hello(hello.into()))));
        relay.poll_output(now, id, &mut Vec::new(), MAX_BATCH_BYTES);
        relay.handle_input(now, id, &encode_data(TrackMessage::Marker { edit_id: EditId(1) }));
        id
    }

    fn poll_close(&mut self) -> Option<(SessionId, CloseCode)> {
        std::iter::from_fn(|| self.0.poll_session_event()).find_map(|event| {
            let SessionEvent::Closed { session, reason, final_output, .. } = event else { return None };
            let (code, mut output) = (reason.code, &final_output[..]);
            let expected = Message::Session(SessionMessage::Close(reason));
            assert_eq!(
                std::iter::from_fn(|| world::take_message(&mut output)).last(),
                Some(expected),
                "the peer is told the reason"
            );
            Some((session, code))
        })
    }

    /// Runs the timers until a session closes. Returns the time in milliseconds, and the code.
    fn wait_for_close(&mut self) -> (u64, CloseCode) {
        let close = (0..1_000).find_map(|_| {
            let now = self.0.poll_timeout();
            self.0.handle_timeout(now);
            while self.0.poll_writable(now).is_some() {}
            Some((now.as_micros() / 1_000, self.poll_close()?.1))
        });
        close.expect("a session closes")
    }
}

/// Grants `/league` for one second.
struct LeagueAuthorizer;

impl Authorizer for LeagueAuthorizer {
    fn authorize(&self, _: &str) -> Result<Grant, CloseReason> {
        let prefixes = parse_prefixes(&["/league"]);
        Ok(Grant {
            publish: prefixes.clone(),
            subscribe: prefixes,
            lifetime: Some(seconds(1)),
            ..Grant::unrestricted()
        })
    }
}

fn send_after_hello(limits: Limits, kind: PeerKind, input: Vec<u8>) -> Option<CloseCode> {
    Listener::new(limits).send_input(Credential::Trusted, &[encode_hello(kind), input].concat())
}

/// Asserts that the input for size `limit` is accepted, and that for `limit + 1` closes with `code`.
#[track_caller]
fn assert_limit(
    limits: Limits,
    kind: PeerKind,
    limit: usize,
    code: CloseCode,
    encode_input: impl Fn(usize) -> Vec<u8>,
) {
    let codes = [limit, limit + 1].map(|size| send_after_hello(limits.clone(), kind, encode_input(size)));
    assert_eq!(codes, [None, Some(code)]);
}

/// Encodes an edit that adds `text`, which need not be a valid path.
fn encode_unchecked_edit(text: &[u8]) -> Vec<u8> {
    let template = encode_edit(1, &[], &["/"]);
    let [message_type, _length, fields @ .., _path_length, b'/'] = &template[..] else {
        panic!("{template:?}")
    };
    let mut body = fields.to_vec();
    body.write_varint(text.len() as u64);
    body.extend(text);
    let mut message = vec![*message_type];
    message.write_varint(body.len() as u64);
    [message, body].concat()
}

#[test]
fn invalid_edits_and_messages_close_with_their_own_codes() {
    let cases = [
        (encode_edit(2, &["/cup"], &[]), UnknownPrefix),
        (encode_edit(2, &["/league/match-17"], &[]), UnknownPrefix),
        (encode_edit(2, &["/league", "/league"], &[]), UnknownPrefix),
        (encode_edit(2, &[], &["/league"]), NestedPrefix),
        (encode_edit(2, &[], &["/league/match-17"]), NestedPrefix),
        (encode_edit(2, &[], &["/"]), NestedPrefix),
        (encode_edit(2, &["/league"], &["/cup/final", "/cup"]), NestedPrefix),
        (encode_edit(1, &[], &["/cup"]), EditOutOfOrder),
        (encode_edit(3, &[], &["/cup"]), EditOutOfOrder),
        (encode_data(TrackMessage::Marker { edit_id: EditId(1) }), MarkerOutOfOrder),
        (encode_data(TrackMessage::Withdraw { scope: Scope::ANY, alias: Alias(0) }), ProtocolViolation),
        (encode_message(Message::Chunk(Chunk::new(Alias(0), 1, &[0]))), ProtocolViolation),
        (encode_message(Message::Session(SessionMessage::Routing(&[]))), ProtocolViolation),
        (encode_hello(PeerKind::Subscriber), ProtocolViolation),
        (
            encode_message(Message::Session(SessionMessage::GoAway { deadline: seconds(1) })),
            ProtocolViolation,
        ),
        (
            encode_message(Message::Session(SessionMessage::Confirm { flush_id: 1, is_complete: true })),
            ProtocolViolation,
        ),
        (
            encode_message(Message::Session(SessionMessage::Refuse {
                scope: Scope::ANY,
                path: parse_path("/league"),
            })),
            ProtocolViolation,
        ),
        (vec![FIRST_OPTIONAL_TYPE - 1], MalformedMessage),
    ];
    for (input, code) in cases {
        let input = [encode_edit(1, &[], &["/league"]), input].concat();
        assert_eq!(send_after_hello(Limits::default(), PeerKind::Subscriber, input), Some(code));
    }
}

#[test]
fn malformed_paths_and_paths_past_a_limit_are_refused() {
    for text in [&b""[..], b"/a//b", b"/a/../b", b"/a\n", b"/\xff"] {
        let code = send_after_hello(Limits::default(), PeerKind::Subscriber, encode_unchecked_edit(text));
        assert_eq!(code, Some(MalformedPath), "{}", text.escape_ascii());
    }
    assert_limit(Limits::default(), PeerKind::Subscriber, MAX_PATH_BYTES, MalformedPath, |byte_count| {
        encode_unchecked_edit(format!("/{}", "a".repeat(byte_count - 1)).as_bytes())
    });
    assert_limit(Limits::default(), PeerKind::Subscriber, MAX_PATH_DEPTH, MalformedPath, |depth| {
        encode_unchecked_edit("/a".repeat(depth).as_bytes())
    });
}

#[test]
fn prefix_count_is_limited_for_clients_and_relays() {
    let limits = Limits::default().with_max_client_prefixes(10).with_max_relay_entries(20);
    for (kind, scope, limit) in [(PeerKind::Subscriber, Scope::ANY, 10), (PeerKind::Relay, Scope(7), 20)] {
        // The parts of an edit that never ends count too.
        for is_last in [true, false] {
            let encode_addition = |index: usize| {
                let edit = Edit { add: vec![parse_path(&format!("/{index}"))], ..Edit::new(scope) };
                encode_data(TrackMessage::Edit {
                    edit_id: EditId(if is_last { index as u64 } else { 1 }),
                    is_last,
                    edit,
                })
            };
            assert_limit(limits.clone(), kind, limit, TooManyPrefixes, |count| {
                (1..=count).flat_map(encode_addition).collect()
            });
        }
    }
}

#[test]
fn edit_burst_is_limited_to_ten_seconds_of_the_rate() {
    let limits = Limits::default().with_max_client_edit_rate(10);
    assert_limit(limits, PeerKind::Subscriber, 100, EditRateExceeded, |count| {
        (1..=count as u64).flat_map(|edit_id| encode_edit(edit_id, &[], &[])).collect()
    });
}

#[test]
fn epochs_of_one_path_are_limited() {
    let mut listener = Listener::new(Limits::default());
    let id = listener.open_publisher_session();
    let input: Vec<u8> = (0..MAX_EPOCHS_PER_PATH as u64).flat_map(encode_announce).collect();
    listener.process_input(id, &input);
    assert_eq!(listener.poll_close(), None);
    listener.process_input(id, &encode_announce(MAX_EPOCHS_PER_PATH as u64));
    assert_eq!(listener.poll_close(), Some((id, TooManyRoutes)));
}

#[test]
fn withdrawn_tracks_count_toward_the_route_limit_while_they_are_cached() {
    // A publisher withdraws a track 10 s after its end, and the relay caches it for 10 s more.
    for (delay, expected_close_count) in [(seconds(15), 1), (seconds(21), 0)] {
        let world = &mut World::new(1);
        let relay = add_limited_relay(world, "relay", Limits::default().with_max_client_routes(10));
        let publisher = world.add_publisher("publisher", &[relay]);
        create_idle_tracks(world, publisher, "/league", 10);
        world.update_publisher(publisher, PublisherCore::end_all_tracks);
        world.run_for(delay);
        assert_eq!(get_session(world, relay, publisher).inbound.route_count, 0);

        create_idle_tracks(world, publisher, "/cup", 10);
        world.run_for(seconds(1));
        assert_eq!(world.get_metrics(relay).closes["too_many_routes"], expected_close_count);
    }
}

#[test]
fn tracks_of_closed_publisher_sessions_are_limited() {
    let mut listener = Listener::new(Limits::default().with_max_relay_entries(2));
    let codes = [0, 1, 2, 1].map(|alias| {
        let id = listener.open_publisher_session();
        listener.process_input(id, &encode_announce(alias));
        listener.0.close_session(Timestamp::ZERO, id, CloseReason::new(ConnectionLost, ""));
        listener.poll_close().map(|(_, code)| code)
    });
    assert_eq!(codes, [ConnectionLost, ConnectionLost, TooManyRoutes, ConnectionLost].map(Some));
}

/// Grants the prefix that the token spells.
struct PrefixAuthorizer;

impl Authorizer for PrefixAuthorizer {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        Ok(Grant { publish: parse_prefixes(&[token]), ..Grant::unrestricted() })
    }
}

#[test]
fn reconnecting_publisher_leaves_entries_for_other_publishers() {
    let mut listener = Listener::new(Limits::default().with_max_client_routes(2).with_max_relay_entries(10));
    listener.0.set_authorizer(Arc::new(PrefixAuthorizer));
    let mut is_admitted = |name: &str, grant: &str, alias| {
        let hello = Hello { token: Token(grant.into()), ..Hello::new(PeerKind::Publisher, name) };
        let id = listener.open_session_with_hello(Credential::Anonymous, hello);
        listener.process_input(id, &encode_announce(alias));
        listener.0.close_session(Timestamp::ZERO, id, CloseReason::new(ConnectionLost, ""));
        listener.poll_close() == Some((id, ConnectionLost))
    };

    assert_eq!((0..20).filter(|alias| is_admitted("faulty", "/a", *alias)).count(), 2);
    assert!(is_admitted("faulty", "/a", 0), "a cached track can be continued");
    assert!(is_admitted("healthy", "/a", 20));
    assert_eq!((30..50).filter(|alias| is_admitted(&format!("faulty-{alias}"), "/a", *alias)).count(), 2);
    assert!(is_admitted("healthy", "/", 50));
}

#[test]
fn resume_cursors_of_a_client_are_bounded_inside_its_grant_and_ignored_outside() {
    for (prefix, expected_bytes) in [("/league", 1 << 20..3 << 20), ("/cup", 0..16 << 10)] {
        let encode_resume = |index| {
            let path = parse_path(&format_track_path(prefix, index));
            encode_data(TrackMessage::Resume(Resume {
                path,
                epoch: Epoch(index as u64),
                seq: Seq(1),
                is_required: false,
            }))
        };
        let mut input = encode_hello(PeerKind::Subscriber);
        input.extend((0..200_000).flat_map(encode_resume));
        let mut listener = Listener::new(Limits::default());
        listener.0.set_authorizer(Arc::new(LeagueAuthorizer));

        let send_input = || assert_eq!(listener.send_input(Credential::Anonymous, &input), None);
        let peak_bytes = allocation_counter::measure(send_input).bytes_max;
        assert!(
            expected_bytes.contains(&peak_bytes),
            "{prefix}: {peak_bytes} bytes, expected {expected_bytes:?}"
        );
    }
}

#[test]
fn unanswered_fetches_are_limited() {
    let encode_fetch = |fetch_id| {
        let fetch = Fetch {
            path: parse_path("/a"),
            epoch: Epoch(1),
            range: FetchRange { fetch_id: FetchId(fetch_id), scope: Scope::ANY, seqs: Seq(0)..Seq(1) },
        };
        encode_data(TrackMessage::Fetch(fetch))
    };
    let limits = Limits::default().with_max_client_routes(1_000);
    assert_limit(limits, PeerKind::Subscriber, 1_000, TooManyFetches, |count| {
        (1..=count as u64).flat_map(encode_fetch).collect()
    });
}

#[test]
fn message_and_fragment_sizes_are_limited() {
    let (edit_header, chunk_header) = (vec![encode_edit(1, &[], &[])[0]], vec![0x80, 0]);
    for (header, flag_bits, limit) in
        [(edit_header, 0, MAX_MESSAGE_BYTES), (chunk_header, 3, MAX_FRAGMENT_BYTES)]
    {
        assert_limit(Limits::default(), PeerKind::Publisher, limit, MessageTooLarge, |byte_count| {
            let mut input = header.clone();
            input.write_varint((byte_count as u64) << flag_bits);
            input
        });
    }
}

#[test]
fn hello_is_checked_for_its_version_and_field_lengths() {
    let send_hello = |input: &[u8]| Listener::new(Limits::default()).send_input(Credential::Trusted, input);
    let mut input = encode_hello(PeerKind::Subscriber);
    input[2] += 1;
    assert_eq!(send_hello(&input), Some(UnsupportedVersion));
    let version_2_hello = [&b"\x01\x18\x02\x02"[..], &[0; 22]].concat();
    assert_eq!(send_hello(&version_2_hello), Some(UnsupportedVersion));
    assert_eq!(send_hello(b"GET / HTTP/1.1\r\n"), Some(MalformedMessage));
    assert_eq!(send_hello(&encode_edit(1, &[], &[])), Some(ProtocolViolation));

    let hello = Hello {
        token: Token("t".repeat(MAX_TOKEN_BYTES)),
        ..Hello::new(PeerKind::Subscriber, &"n".repeat(MAX_NAME_BYTES))
    };
    let input = encode_message(Message::Session(SessionMessage::Hello(hello.into())));
    assert_eq!(send_hello(&input), None);
    for first_byte in [b'n', b't'] {
        let mut input = input.clone();
        let last_length_byte = input.iter().position(|byte| *byte == first_byte).unwrap() - 1;
        input[last_length_byte] += 1;
        assert_eq!(send_hello(&input), Some(MalformedMessage));
    }
}

#[test]
fn sessions_are_limited_and_clients_leave_room_for_relays() {
    let mut listener = Listener::new(Limits::default().with_max_sessions(2));
    let kinds = [PeerKind::Subscriber, PeerKind::Publisher, PeerKind::Subscriber, PeerKind::Relay];
    let codes = kinds.map(|kind| listener.send_input(Credential::Trusted, &encode_hello(kind)));
    assert_eq!(codes, [None, None, Some(TooManySessions), None]);
}

#[test]
fn credentials_and_grants_are_enforced() {
    let mut listener = Listener::new(Limits::default());
    let [relay, subscriber] = [PeerKind::Relay, PeerKind::Subscriber].map(encode_hello);
    assert_eq!(listener.send_input(Credential::Anonymous, &subscriber), Some(Unauthenticated));
    listener.0.set_authorizer(Arc::new(LeagueAuthorizer));
    assert_eq!(listener.send_input(Credential::Anonymous, &relay), Some(Unauthenticated));
    assert_eq!(
        listener.send_input(Credential::Relay("other".parse().unwrap()), &relay),
        Some(IdentityMismatch)
    );
    for (prefix, code) in [("/", Some(Unauthorized)), ("/league-2", Some(Unauthorized)), ("/league/a", None)]
    {
        let input = [subscriber.clone(), encode_edit(1, &[], &[prefix])].concat();
        assert_eq!(listener.send_input(Credential::Anonymous, &input), code, "{prefix}");
    }
    assert_eq!(listener.wait_for_close(), (1_000, TokenExpired));
}

#[test]
fn silence_and_local_stalls_close_at_the_close_timeout() {
    let hello = encode_hello(PeerKind::Subscriber);
    for (input, code) in [(&hello[..5], HandshakeTimeout), (&hello[..], ReceiveTimeout)] {
        let mut listener = Listener::new(Limits::default());
        assert_eq!(listener.send_input(Credential::Trusted, input), None);
        assert_eq!(listener.wait_for_close(), (2_000, code));
    }
    let mut listener = Listener::new(Limits::default());
    listener.send_input(Credential::Trusted, &hello);
    listener.0.handle_timeout(Timestamp::ZERO + millis(2_001));
    assert!(matches!(listener.poll_close(), Some((_, LocalStall))));
}

#[test]
fn publisher_is_limited_in_routes_and_frame_size() {
    let world = &mut World::new(1);
    let relay = add_limited_relay(world, "relay", Limits::default().with_max_client_routes(10));
    let publisher = world.add_publisher("publisher", &[relay]);
    for (track_count, close_count) in [(10, 0), (1, 1)] {
        let track = create_idle_tracks(world, publisher, "/league", track_count)[0];
        let byte_count = MAX_FRAME_BYTES + 1;
        let result = world.update_publisher(publisher, |core, now| {
            core.write_frame(now, track, true, &vec![0; byte_count])
        });
        assert_eq!(result, Err(PublishError::FrameTooLarge { byte_count }));
        world.run_for(seconds(5));
        assert_eq!(world.get_metrics(relay).closes["too_many_routes"], close_count);
    }
}

#[test]
fn self_dials_mutual_dials_and_drains_each_close_one_session() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [first, second] = add_chain(&mut simulation.world, LinkConfig::default());
    simulation.world.add_link(first, second, LinkConfig::default());
    simulation.world.add_link(first, first, LinkConfig::with_delay(millis(50)));
    let client = simulation.world.add_subscriber("client", &[first, second]);
    simulation.run_for(seconds(30))?;
    assert_eq!(list_close_codes(&simulation, first), [DuplicateSession, SelfDial, SelfDial]);

    simulation.begin_faults();
    simulation.world.drain_relay(first, seconds(5));
    simulation.run_for(seconds(2))?;
    // The client closes its redundant session (L5), and the relay's exit closes the standby that replaces it.
    let closes = simulation.observations.iter().filter_map(|(_, node, observation)| match observation {
        Observation::Session(SessionEvent::Closed { reason, is_remote, is_standby, .. })
            if *node == client =>
        {
            Some((reason.code, *is_remote && *is_standby))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(closes), [(Shutdown, false), (Draining, true)]);
    assert_eq!(simulation.world.list_sessions(client)[0].peer, "r1");
    assert_eq!(simulation.world.get_metrics(client).counters["standby_sessions_activated"], 1);
    assert_eq!(list_close_codes(&simulation, second), [DuplicateSession, Draining]);
    Ok(())
}

#[test]
fn answer_that_normalisation_expands_beyond_a_message_is_refused() {
    for (entry_count, expected) in [(2_300, None), (2_500, Some(MessageTooLarge))] {
        let mut listener = Listener::new(Limits::default());
        let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
        let (id, mut input) =
            (listener.0.open_session(Timestamp::ZERO, options), encode_hello(PeerKind::Relay));
        // `TOMBSTONES`, which the relay returns to its sender. The path `a` becomes `/a`.
        input.write_framed(|body| {
            body.extend([&[0; 9][..], &[1], &id.0.to_le_bytes()].concat());
            body.write_varint(entry_count);
            (0..entry_count).for_each(|_| body.extend(b"\x01a".iter().chain(&[0; 11])));
            body.extend([0, 0]);
            0x45
        });
        listener.process_input(id, &input);
        listener.0.poll_output(Timestamp::ZERO, id, &mut Vec::new(), MAX_BATCH_BYTES);
        assert_eq!(listener.poll_close().map(|(_, code)| code), expected);
    }
}

fn encode_session(message: SessionMessage<'_>) -> Vec<u8> {
    encode_message(Message::Session(message))
}

#[test]
fn classes_of_one_client_do_not_exclude_a_viewer() {
    let world = &mut World::new(1);
    let origin = world.add_relay("origin");
    let edge = add_limited_relay(world, "edge", Limits::default().with_max_relay_entries(400));
    world.add_link(edge, origin, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    create_idle_tracks(world, publisher, "/league", 30);
    world.run_for(seconds(3));
    let mut output = encode_hello(PeerKind::Subscriber);
    for class in 1..=13 {
        let edit = Edit {
            add: vec![parse_path("/league")],
            ..Edit::new(Scope::ANY.with_class(InterestClass(class)))
        };
        output.extend(encode_data(TrackMessage::Edit { edit_id: EditId(class.into()), is_last: true, edit }));
    }
    add_raw_peer(world, edge, output);
    world.run_for(millis(200));
    let viewer = world.add_subscriber("viewer", &[edge]);
    request_interest(world, viewer, &["/league"]);
    let observations = collect_observations(world, millis(400));
    let closes = list_closed_clients(world, &observations);
    assert!(closes.iter().all(|(node, _)| *node != viewer), "{closes:?}");
}

#[test]
fn publisher_cannot_write_outside_a_renewed_grant() {
    let (now, mut output) = (Timestamp::ZERO, Vec::new());
    let mut relay = RelayCore::new(now, RelayConfig::new("relay".parse().unwrap()), 1);
    relay.set_authorizer(Arc::new(PrefixAuthorizer));
    let [publisher, viewer] = [Credential::Anonymous, Credential::Trusted]
        .map(|credential| relay.open_session(now, SessionOptions { credential, ..Default::default() }));
    let hello = Hello { token: Token("/league".into()), ..Hello::new(PeerKind::Publisher, "raw") };
    let announce =
        Announce { is_ended: true, ..Announce::new(Scope::ANY, Alias(0), parse_path("/league/a"), Epoch(1)) };
    let mut record = Vec::new();
    Record { kind: RecordKind::GroupStart { group: 0 }, has_more_fragments: false, payload: b"revoked" }
        .encode(&mut record);
    for (session, input) in [
        (viewer, [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &["/league"])].concat()),
        (publisher, encode_session(SessionMessage::Hello(hello.into()))),
        (publisher, encode_data(TrackMessage::Marker { edit_id: EditId(1) })),
        (publisher, encode_data(TrackMessage::Announce(announce))),
        (publisher, encode_session(SessionMessage::Token(Token("/other".into())))),
        (publisher, encode_message(Message::Chunk(Chunk::new(Alias(0), 1, &record)))),
    ] {
        relay.handle_input(now, session, &input);
        relay.poll_output(now, publisher, &mut Vec::new(), MAX_BATCH_BYTES);
        output.clear();
        relay.poll_output(now, viewer, &mut output, MAX_BATCH_BYTES);
    }
    assert!(!output.windows(7).any(|bytes| bytes == b"revoked"), "the record is forwarded");
}

#[test]
fn unread_confirmations_are_bounded() {
    let now = Timestamp::ZERO;
    let mut relay = RelayCore::new(now, RelayConfig::new("relay".parse().unwrap()), 1);
    let session =
        relay.open_session(now, SessionOptions { credential: Credential::Trusted, ..Default::default() });
    relay.handle_input(now, session, &encode_hello(PeerKind::Subscriber));
    let flush = encode_session(SessionMessage::Flush { flush_id: 1 });
    let allocations = allocation_counter::measure(|| {
        for _ in 0..100_000 {
            relay.handle_input(now, session, &flush);
            relay.handle_timeout(now);
        }
    });
    assert_at_most("heap bytes", allocations.bytes_current, 1 << 20);
}
