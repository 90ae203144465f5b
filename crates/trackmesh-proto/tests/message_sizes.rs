//! Whatever the encoder is given, a decoder accepts the size of what it writes.

use std::time::Duration;

use fastrand::Rng;
use trackmesh_proto::limits::*;
use trackmesh_proto::wire::*;
use trackmesh_proto::*;

const SEED_COUNT: u64 = 300;

/// Encodes `message`, and calls `visit` with each message that this yields.
fn visit_parts(message: Message<'_>, mut visit: impl FnMut(Message<'_>)) {
    // A batch may already hold other messages.
    let mut bytes = vec![0; 1_000];
    message.encode(&mut bytes);
    let mut input = &bytes[1_000..];
    while !input.is_empty() {
        let (part, length) = Message::decode(input).unwrap().expect("the message is complete");
        visit(part);
        input = &input[length..];
    }
}

/// Returns a number of at most `max_bits` bits, with each width equally likely.
fn generate_number(rng: &mut Rng, max_bits: u32) -> u64 {
    let bit_count = rng.u32(0..=max_bits);
    rng.u64(..1 << bit_count)
}

/// Returns one parameter whose encoding has `byte_count` bytes, which must exceed 130.
fn build_parameters(byte_count: usize) -> Parameters {
    Parameters::new(200, &vec![7; byte_count - 3])
}

fn build_longest_path() -> Path {
    format!("/{}", "a".repeat(MAX_PATH_BYTES - 1)).parse().unwrap()
}

/// Returns the decoder's error, or asserts that `message` decodes unchanged from one message.
fn check_round_trip(message: Message<'_>) -> Result<(), WireError> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert!(Message::decode(&bytes)? == Some((message, bytes.len())));
    Ok(())
}

#[test]
fn unknown_parameters_are_limited_in_the_largest_edit_and_announce() {
    let (scope, age) = (Scope::new(OriginId::MAX, InterestClass::MAX), Duration::from_micros(MAX_SEQ));
    let (epoch, join) = (Epoch(u64::MAX), JoinPoint { seq: Seq(MAX_SEQ), group: MAX_SEQ });
    let error = WireError::MessageTooLarge { byte_count: 257, max_bytes: MAX_PARAMETER_BYTES };
    for (byte_count, expected) in [(256, Ok(())), (257, Err(error))] {
        let parameters = build_parameters(byte_count);
        let edit =
            Edit { parameters: parameters.clone(), add: vec![build_longest_path(); 31], ..Edit::new(scope) };
        let announce = Announce {
            start_offset: MAX_SEQ,
            timing: Some(AgeTiming { time_ms: join.seq.0, max_error_ms: u16::MAX }),
            age,
            join,
            join_age: age,
            next_seq: join.seq,
            end_seq: join.seq,
            metadata: TrackMetadata {
                predecessor_runs: Box::default(),
                source: Source { priority: u8::MAX, start_time: MAX_SEQ, id: u64::MAX },
                priority: u8::MAX,
                predecessor: Some(Predecessor { epoch, end: join }),
                is_continuous: true,
                first_allowed: Default::default(),
                parameters,
            },
            ..Announce::new(scope, Alias(MAX_SEQ - 1), build_longest_path(), epoch)
        };
        for message in [
            TrackMessage::Edit { edit_id: EditId(MAX_SEQ), is_last: true, edit },
            TrackMessage::Announce(announce),
        ] {
            assert_eq!(check_round_trip(Message::Track(message)), expected);
        }
    }
}

#[test]
fn hello_holds_its_longest_fields_and_large_unknown_parameters() {
    let hello = Hello {
        admin_address: "a".repeat(MAX_NAME_BYTES),
        token: Token("t".repeat(MAX_TOKEN_BYTES)),
        parameters: build_parameters(15_000),
        ..Hello::new(PeerKind::Relay, &"n".repeat(MAX_NAME_BYTES))
    };
    assert_eq!(check_round_trip(Message::Session(SessionMessage::Hello(hello.into()))), Ok(()));
}

#[test]
fn return_path_of_a_query_is_limited() {
    let error = WireError::InvalidValue { field: "return_path length", value: MAX_QUERY_HOPS as u64 + 1 };
    for (hop_count, expected) in [(MAX_QUERY_HOPS, Ok(())), (MAX_QUERY_HOPS + 1, Err(error))] {
        let query = Query {
            query_id: MAX_SEQ,
            scope: Scope::ANY,
            return_path: vec![SessionId(u64::MAX); hop_count],
            body: QueryBody::Seek {
                path: build_longest_path(),
                epoch: Epoch(1),
                target: SeekTarget::Group(MAX_SEQ),
            },
        };
        assert_eq!(check_round_trip(Message::Session(SessionMessage::Query(query.into()))), expected);
    }
}

#[test]
fn records_of_a_chunk_are_limited_in_total() {
    let error = WireError::MessageTooLarge { byte_count: 32_769, max_bytes: MAX_MESSAGE_BYTES };
    for (byte_count, expected) in [(32_768, Ok(())), (32_769, Err(error))] {
        let (mut bytes, header_bytes) = (Vec::new(), 3);
        for length in [MAX_FRAGMENT_BYTES, byte_count - MAX_FRAGMENT_BYTES - 2 * header_bytes] {
            Record { kind: RecordKind::Continuation, has_more_fragments: false, payload: &vec![0; length] }
                .encode(&mut bytes);
        }
        assert_eq!(check_round_trip(Message::Chunk(Chunk::new(Alias(0), 2, &bytes))), expected);
    }
}

#[test]
fn duration_of_any_size_saturates() {
    let [message, expected] = [Duration::MAX, Duration::from_micros(MAX_SEQ)]
        .map(|deadline| Message::Session(SessionMessage::GoAway { deadline }));
    visit_parts(message, |part| assert_eq!(part, expected));
}

#[test]
fn unpark_of_any_size_keeps_its_runs() {
    for seed in 0..SEED_COUNT {
        let (rng, mut next_alias) = (&mut Rng::with_seed(seed), 0);
        let runs = Vec::from_iter((0..generate_number(rng, 16)).map(|_| {
            let join = JoinPoint { seq: Seq(generate_number(rng, 62)), group: generate_number(rng, 62) };
            let (alias, join) = (next_alias + generate_number(rng, 44), rng.bool().then_some(join));
            let count = if join.is_some() { 1 } else { 1 + generate_number(rng, 20) };
            next_alias = alias + count;
            UnparkRun { alias: Alias(alias), count, join }
        }));
        let (message, mut decoded) = (
            TrackMessage::Unpark { scope: Scope(7), state: RouteState::Held, runs: runs.clone() },
            Vec::new(),
        );
        visit_parts(Message::Track(message), |part| match part {
            Message::Track(TrackMessage::Unpark { scope: Scope(7), state: RouteState::Held, runs }) => {
                decoded.extend(runs)
            }
            _ => panic!("seed {seed} yields {part:?}"),
        });
        assert!(decoded == runs, "seed {seed}");
    }
}

#[test]
fn edit_of_any_size_keeps_its_prefixes_and_ends_once() {
    for seed in 0..SEED_COUNT {
        let rng = &mut Rng::with_seed(seed);
        let [remove, add] = [(); 2].map(|()| {
            let lengths = (0..generate_number(rng, 12)).map(|_| generate_number(rng, 10) as usize);
            lengths.map(|length| format!("/{}", "a".repeat(length)).parse().unwrap()).collect()
        });
        let parameters =
            if rng.bool() { build_parameters(MAX_PARAMETER_BYTES) } else { Parameters::default() };
        let (edit, is_last) =
            (Edit { scope: Scope(7), remove, add, parameters: parameters.clone() }, rng.bool());
        let message = TrackMessage::Edit { edit_id: EditId(MAX_SEQ), is_last, edit: edit.clone() };
        let (mut decoded, mut has_ended) = (Edit { parameters, ..Edit::new(edit.scope) }, false);
        visit_parts(Message::Track(message), |part| match part {
            Message::Track(TrackMessage::Edit { edit_id: EditId(MAX_SEQ), is_last, edit }) if !has_ended => {
                assert_eq!(edit.parameters, decoded.parameters, "seed {seed}");
                decoded.remove.extend(edit.remove);
                decoded.add.extend(edit.add);
                has_ended = is_last;
            }
            _ => panic!("seed {seed} yields {part:?}"),
        });
        assert!(decoded == edit && has_ended == is_last, "seed {seed}");
    }
}

#[test]
fn text_of_any_size_is_truncated_to_its_limit() {
    for seed in 0..SEED_COUNT {
        let rng = &mut Rng::with_seed(seed);
        let mut generate_text = || rng.char(..).to_string().repeat(generate_number(rng, 17) as usize);
        let hello = Hello {
            admin_address: generate_text(),
            token: Token(generate_text()),
            ..Hello::new(PeerKind::Relay, &generate_text())
        };
        for message in [
            SessionMessage::Hello(hello.into()),
            SessionMessage::Token(Token(generate_text())),
            SessionMessage::Close(CloseReason::new(CloseCode::Shutdown, generate_text())),
        ] {
            visit_parts(Message::Session(message), |_| {});
        }
    }
}

#[test]
#[should_panic(expected = "has 32769 bytes, the limit is 32768")]
fn oversized_body_is_never_framed() {
    SessionMessage::Routing(&[0; MAX_MESSAGE_BYTES + 1]).encode(&mut Vec::new());
}

#[test]
fn oversized_token_is_an_error_and_the_previous_one_stays() {
    let (now, byte_count) = (Timestamp::ZERO, MAX_TOKEN_BYTES + 1);
    let (token, expected) = ("t".repeat(byte_count), Err(TokenSizeError { byte_count }));
    assert_eq!(SubscriberCore::new(now, ClientConfig::default()).renew_token(now, token.clone()), expected);
    assert_eq!(WatcherCore::new(now, ClientConfig::default()).renew_token(now, token.clone()), expected);
    let mut publisher = PublisherCore::new(now, ClientConfig::default(), 1);
    assert_eq!(publisher.renew_token(now, "v".repeat(MAX_TOKEN_BYTES)), Ok(()));
    assert_eq!(publisher.renew_token(now, token), expected);

    let (session, mut output) =
        (publisher.open_session(now, SessionOptions { is_dialler: true, ..Default::default() }), Vec::new());
    publisher.poll_output(now, session, &mut output, MAX_BATCH_BYTES);
    let (message, _) = Message::decode(&output).unwrap().unwrap();
    assert!(
        matches!(message, Message::Session(SessionMessage::Hello(hello)) if hello.token.0.starts_with('v'))
    );
}

/// Grants the prefixes that a token lists.
struct ListAuthorizer;

impl Authorizer for ListAuthorizer {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        let subscribe = token.split_whitespace().map(|prefix| prefix.parse().unwrap()).collect();
        Ok(Grant { subscribe, ..Grant::unrestricted() })
    }
}

#[test]
fn grant_that_normalisation_expands_beyond_a_message_is_refused() {
    for (prefix_count, expected) in [(32, None), (33, Some(CloseCode::TooManyPrefixes))] {
        // This character has 4 bytes, and 12 in NFC.
        let token =
            String::from_iter((0..prefix_count).map(|index| format!("/{index}{} ", "\u{1d160}".repeat(84))));
        let (now, mut input) = (Timestamp::ZERO, Vec::new());
        SessionMessage::Hello(Hello::new(PeerKind::Subscriber, "client").into()).encode(&mut input);
        SessionMessage::Token(Token(token)).encode(&mut input);
        let mut relay = RelayCore::new(now, RelayConfig::new("relay".parse().unwrap()), 1);
        relay.set_authorizer(std::sync::Arc::new(ListAuthorizer));
        let session = relay.open_session(now, SessionOptions::default());
        relay.handle_input(now, session, &input);
        relay.poll_output(now, session, &mut Vec::new(), MAX_BATCH_BYTES);

        let code = std::iter::from_fn(|| relay.poll_session_event()).find_map(|event| match event {
            SessionEvent::Closed { reason, .. } => Some(reason.code),
            _ => None,
        });
        assert_eq!(code, expected);
    }
}
