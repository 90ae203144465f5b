//! The exact bytes of each message in `docs/protocol.md`.

use std::time::Duration;

use trackmesh_wire::wire::*;
use trackmesh_wire::*;

const SCOPE: Scope = Scope(9).with_class(InterestClass::ROUTES_ONLY);
const JOIN: JoinPoint = JoinPoint { seq: Seq(60), group: 2 };
const AGE: Duration = Duration::from_micros(100);

fn parse_path(text: &str) -> Path {
    text.parse().unwrap()
}

#[track_caller]
fn assert_decoding(input: &[u8], expected: Message) {
    for length in 0..input.len() {
        assert_eq!(Message::decode(&input[..length]), Ok(None), "{length} bytes of {expected:?}");
    }
    assert_eq!(Message::decode(input), Ok(Some((expected, input.len()))));
}

#[track_caller]
fn assert_encoding(message: Message, expected: &[u8]) {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert_eq!(bytes, expected, "{message:?}");
    assert_decoding(expected, message);
}

#[test]
fn encodes_records_and_chunks() {
    let records = [
        (RecordKind::GroupStart { group: 7 }, true, &b"a"[..]),
        (RecordKind::Continuation, false, b"bc"),
        (RecordKind::End { group_count: 8 }, false, b""),
    ]
    .map(|(kind, has_more_fragments, payload)| Record { kind, has_more_fragments, payload });
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(&mut bytes));
    assert_eq!(bytes, b"\x0d\x07a\x10bc\x02\x08");
    let chunk = Chunk::new(Alias(300), 3, &bytes);
    assert_eq!(Vec::from_iter(chunk.iter_records()), records);

    for (first_seq, queue_delay, header) in [
        (None, 0, &b"\x82\xac\x02"[..]),
        (Some(Seq(61)), 0, b"\xc2\xac\x02\x3d"),
        (None, 255, b"\xa2\xac\x02\xff"),
        (Some(Seq(0)), 4, b"\xe2\xac\x02\0\x04"),
    ] {
        assert_encoding(
            Message::Chunk(Chunk { first_seq, queue_delay, ..chunk }),
            &[header, &bytes].concat(),
        );
    }
    let chunk = Chunk::new(Alias(0), Chunk::MAX_RECORD_COUNT, &[0; 32]);
    assert_encoding(Message::Chunk(chunk), &[&b"\x9f\0"[..], &[0; 32]].concat());
}

#[test]
fn encodes_hello_and_omits_its_absent_parameters() {
    let minimal = Hello::new(PeerKind::Relay, "r1");
    let complete = Hello {
        max_version: 4,
        origin: Some(OriginId(9)),
        session_number: 3,
        link_cost: Some(10),
        max_lag: Some(Duration::from_millis(1)),
        admin_address: "h:1".into(),
        token: Token("t".into()),
        heartbeat_interval: Some(AGE),
        max_entries: Some(60),
        partition: Some(OriginId(5)),
        parameters: Parameters::new(200, b"xy"),
        ..minimal.clone()
    };
    for (hello, expected) in [
        (minimal, &b"\x01\x06\x03\x03\0\x02r1"[..]),
        (
            complete,
            b"\x01\x46\x03\x04\0\x02r1\
              \0\x08\x09\0\0\0\0\0\0\0\
              \x01\x08\x03\0\0\0\0\0\0\0\
              \x02\x01\x0a\
              \x03\x02\xe8\x07\
              \x04\x04\x03h:1\
              \x05\x02\x01t\
              \x06\x01\x64\
              \x07\x08\x3c\0\0\0\0\0\0\0\
              \x08\x08\x05\0\0\0\0\0\0\0\
              \xc8\x02xy",
        ),
    ] {
        assert_encoding(Message::Session(SessionMessage::Hello(hello.into())), expected);
    }
}

#[test]
fn encodes_session_messages() {
    let (path, reason) = (parse_path("/a"), PrefixGapReason::OriginLost);
    for (message, expected) in [
        (SessionMessage::Close(CloseReason::new(CloseCode::NestedPrefix, "x")), &b"\x02\x03\x07\x01x"[..]),
        (SessionMessage::Ack { bytes_read: 300 }, b"\x03\x02\xac\x02"),
        (SessionMessage::Ping, b"\x04\0"),
        (SessionMessage::Token(Token("t".into())), b"\x05\x02\x01t"),
        (
            SessionMessage::TokenRefused(CloseReason::new(CloseCode::Unauthenticated, "x")),
            b"\x69\x03\x0b\x01x",
        ),
        (SessionMessage::Grant(PrefixSet::all()), b"\x06\x03\x01\x01/"),
        (SessionMessage::LinkCost(None), b"\x07\x01\0"),
        (SessionMessage::Routing(&[7; 200]), &[&b"\x08\xc8\x01"[..], &[7; 200]].concat()),
        (SessionMessage::GoAway { deadline: AGE }, b"\x09\x01\x64"),
        (SessionMessage::Flush { flush_id: 7 }, b"\x0a\x01\x07"),
        (SessionMessage::Confirm { flush_id: 7, is_complete: true }, b"\x0b\x02\x07\x01"),
        (SessionMessage::Partition(None), b"\x40\x08\0\0\0\0\0\0\0\0"),
        (SessionMessage::Partition(Some(OriginId::MAX)), b"\x40\x08\xff\xff\xff\xff\xff\xff\xff\0"),
        (SessionMessage::Refuse { scope: SCOPE, path: path.clone() }, b"\x41\x0b\x09\0\0\0\0\0\0\x02\x02/a"),
        (
            SessionMessage::Deny { path: path.clone(), epoch: Epoch(5), is_denied: true },
            b"\x50\x0c\x02/a\x05\0\0\0\0\0\0\0\x01",
        ),
        (SessionMessage::RelayCrash { origin: OriginId(9), age: AGE }, b"\x5d\x09\x09\0\0\0\0\0\0\0\x64"),
        (SessionMessage::OriginDrain(OriginId(9)), b"\x5c\x08\x09\0\0\0\0\0\0\0"),
        (
            SessionMessage::LastPartition { partition: Some(OriginId(9)), age: AGE },
            b"\x57\x09\x09\0\0\0\0\0\0\0\x64",
        ),
        (SessionMessage::OriginStop { origin: OriginId(9), age: AGE }, b"\x4d\x09\x09\0\0\0\0\0\0\0\x64"),
        (
            SessionMessage::Expiry(trackmesh_wire::wire::Expiry {
                origin: OriginId(9),
                prefix: path.clone(),
                claims_version: 7,
                age: AGE,
                is_missed: true,
                lifetime: Some(AGE),
            }),
            b"\x4e\x0f\x09\0\0\0\0\0\0\0\x02/a\x07\x64\x01\x64",
        ),
        (SessionMessage::PrefixGap { prefixes: vec![path], age: AGE, reason }, b"\x46\x06\x01\x02/a\x64\0"),
        (SessionMessage::Clock { time_ms: 300, delay: 255 }, b"\x48\x03\xac\x02\xff"),
        (SessionMessage::Lag { scope: Scope(7), delay: 9 }, b"\x4a\x09\x07\0\0\0\0\0\0\0\x09"),
        (
            SessionMessage::Overdue(Overdue { scope: Scope(7), tracks: vec![(Alias(4), 9), (Alias(5), 30)] }),
            b"\x5f\x0c\x07\0\0\0\0\0\0\0\x04\x09\x05\x1e",
        ),
        (SessionMessage::HeartbeatInterval(AGE), b"\x60\x01\x64"),
        (SessionMessage::RetryAfter(AGE), b"\x61\x01\x64"),
        (SessionMessage::HasFallback, b"\x62\0"),
        (SessionMessage::Busy, b"\x65\0"),
        (SessionMessage::Batching(Batching { interval: AGE, has_long_link: true }), b"\x66\x02\x64\x01"),
        (
            SessionMessage::HostLoad(HostLoad { input_delay: AGE, run_percent: 30, is_slow: true }),
            b"\x64\x03\x64\x1e\x01",
        ),
        (SessionMessage::LinkLag(AGE), b"\x5a\x01\x64"),
        (SessionMessage::Backlog(AGE), b"\x63\x01\x64"),
        (
            SessionMessage::Limits { max_entries: 60, max_share_prefixes: 7, max_lag: Some(AGE) },
            b"\x70\x12\x3c\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0\x01\x64",
        ),
        (SessionMessage::Certificate(b"xy".into()), b"\x71\x02xy"),
        (
            SessionMessage::Denials {
                is_returned: true,
                entries: [None, Some(AGE)]
                    .map(|lift_age| trackmesh_wire::wire::DenialEntry { prefix: parse_path("/a"), lift_age })
                    .into(),
            },
            b"\x7a\x0b\x01\x02\x02/a\0\x02/a\x01\x64",
        ),
        (SessionMessage::Handover, b"\x7c\0"),
        (SessionMessage::Yield { source_id: 5 }, b"\x74\x08\x05\0\0\0\0\0\0\0"),
        (SessionMessage::Split(true), b"\x5b\x01\x01"),
        (SessionMessage::Leaf(true), b"\x6c\x01\x01"),
        (
            SessionMessage::Health(Health {
                is_short_of_cpu: true,
                has_saturated_upstreams: false,
                full_uplink_rank: None,
                shortage_distance: 0,
            }),
            b"\x4b\x04\x01\0\0\0",
        ),
        (SessionMessage::Health(Health { shortage_distance: 3, ..Health::default() }), b"\x4b\x04\0\0\0\x03"),
        (
            SessionMessage::Health(Health {
                is_short_of_cpu: false,
                has_saturated_upstreams: true,
                full_uplink_rank: Some(9),
                shortage_distance: 0,
            }),
            b"\x4b\x04\0\x01\x01\x09",
        ),
        (SessionMessage::Rate { alias: Alias(4), rate: Rate(100) }, b"\x49\x02\x04\x64"),
        (
            SessionMessage::Pause(Pause {
                path: "/a".parse().unwrap(),
                epoch: Epoch(1),
                seq: Seq(5),
                duration: Duration::from_micros(9),
            }),
            b"\x58\x0d\x02/a\x01\0\0\0\0\0\0\0\x05\x09",
        ),
        (SessionMessage::Paused { alias: Alias(4), next_seq: Seq(5) }, b"\x59\x02\x04\x05"),
        (SessionMessage::Unknown { message_type: 0x7e, body: b"" }, b"\x7e\0"),
        (SessionMessage::Unknown { message_type: 0x7f, body: b"xy" }, b"\x7f\x02xy"),
    ] {
        assert_encoding(Message::Session(message), expected);
    }
}

#[test]
fn encodes_queries() {
    let (path, epoch) = (parse_path("/a"), Epoch(5));
    let build_seek = |target| QueryBody::Seek { path: path.clone(), epoch, target };
    let entries = vec![Tombstone { path: path.clone(), epoch, group_count: 8, end_age: AGE, is_ended: true }];
    let outage = Outage { prefix: path.clone(), relay_id: "r1".into(), is_isolation: true, age: Some(AGE) };
    for (body, header, fields) in [
        (build_seek(SeekTarget::Age(AGE)), b"\x42\x1f", &b"\x02/a\x05\0\0\0\0\0\0\0\0\x64"[..]),
        (build_seek(SeekTarget::Group(2)), b"\x42\x1f", b"\x02/a\x05\0\0\0\0\0\0\0\x01\x02"),
        (
            QueryBody::Position {
                path: path.clone(),
                epoch,
                start: JOIN,
                is_retained: true,
                end_seq: Seq(9),
            },
            b"\x43\x21",
            b"\x02/a\x05\0\0\0\0\0\0\0\x3c\x02\x01\x09",
        ),
        (
            QueryBody::History {
                path: path.clone(),
                epoch,
                expired_start: Some(JOIN),
                stalls: vec![trackmesh_wire::wire::PastStall {
                    next_seq: Seq(9),
                    start_age: AGE,
                    end_age: Duration::ZERO,
                }],
            },
            b"\x73\x24",
            b"\x02/a\x05\0\0\0\0\0\0\0\x01\x3c\x02\x01\x09\x64\0",
        ),
        (QueryBody::Recall { prefix: path.clone(), max_age: AGE, cursor: 3 }, b"\x44\x17", b"\x02/a\x64\x03"),
        (QueryBody::Probe { is_padded: true }, b"\x51\x13", b"\x01"),
        (
            QueryBody::UplinkProbe { route: vec![SessionId(4)], is_padded: false },
            b"\x53\x1c",
            b"\x01\x04\0\0\0\0\0\0\0\0",
        ),
        (QueryBody::Padding { is_padded: false }, b"\x52\x13", b"\0"),
        (
            QueryBody::Delivery {
                path: path.clone(),
                epoch,
                relay: OriginId(3),
                state: DeliveryState::Late,
                break_age: None,
            },
            b"\x6e\x26",
            b"\x02/a\x05\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x01",
        ),
        (QueryBody::Outage(Outage { age: None, ..outage.clone() }), b"\x6f\x19", b"\x02/a\x02r1\x01"),
        (
            QueryBody::Delivery {
                path: path.clone(),
                epoch,
                relay: OriginId(3),
                state: DeliveryState::LostAtJoin,
                break_age: Some(AGE),
            },
            b"\x6e\x27",
            b"\x02/a\x05\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x03\x64",
        ),
        (QueryBody::LongOutage { age: AGE }, b"\x7b\x13", b"\x64"),
        (QueryBody::Outage(outage), b"\x6f\x1a", b"\x02/a\x02r1\x01\x64"),
        (
            QueryBody::Tombstones { entries, next_cursor: 3, complete_age: 2 * AGE },
            b"\x45\x24",
            b"\x01\x02/a\x05\0\0\0\0\0\0\0\x08\x64\x01\x03\xc8\x01",
        ),
    ] {
        let query = Query { query_id: 7, scope: SCOPE, return_path: vec![SessionId(6)], body };
        let expected = [header, &b"\x07\x09\0\0\0\0\0\0\x02\x01\x06\0\0\0\0\0\0\0"[..], fields].concat();
        assert_encoding(Message::Session(SessionMessage::Query(query.into())), &expected);
    }
}

#[test]
fn encodes_the_throughput_of_overload_in_place_of_the_query_id() {
    let body = QueryBody::Overload { source_id: 5, relay: OriginId(7), throughput: 7 };
    let query = Query { query_id: 0, scope: SCOPE, return_path: vec![SessionId(6)], body };
    let expected =
        b"\x4c\x22\x07\x09\0\0\0\0\0\0\x02\x01\x06\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0";
    assert_encoding(Message::Session(SessionMessage::Query(query.into())), expected);
}

#[test]
fn announce_keeps_the_newest_group_runs_within_the_parameter_limit() {
    let build_run = |index: u64| GroupRun {
        first: JoinPoint { seq: Seq(2 * index), group: 2 * index },
        stride: 1,
        count: 2,
    };
    let build_message = |run_count| {
        let mut announce = Announce::new(SCOPE, Alias(4), parse_path("/a"), Epoch(5));
        announce.group_runs = (0..60).rev().take(run_count).map(build_run).collect();
        announce.metadata.predecessor_runs = announce.group_runs.clone();
        Message::Track(TrackMessage::Announce(announce))
    };
    let encode_message = |run_count| {
        let mut bytes = Vec::new();
        build_message(run_count).encode(&mut bytes);
        bytes
    };
    assert!(encode_message(1).ends_with(b"\x02\x04\x76\x76\0\x01\x03\x04\x76\x76\0\x01"));
    // Two parameters of 31 runs take 252 of the 256 bytes.
    assert_encoding(build_message(31), &encode_message(60));
}

#[test]
fn encodes_announce_in_each_state() {
    let announce = Announce {
        is_ended: true,
        start_offset: 7,
        timing: Some(AgeTiming { time_ms: 9, max_error_ms: 8 }),
        age: AGE,
        join: JOIN,
        join_age: AGE / 2,
        next_seq: Seq(61),
        end_seq: Seq(62),
        metadata: TrackMetadata {
            source: Source { priority: 200, start_time: 300, id: 6 },
            priority: 128,
            predecessor: Some(Predecessor { epoch: Epoch(3), end: JOIN }),
            predecessor_runs: Box::default(),
            is_continuous: true,
            first_allowed: Default::default(),
            parameters: Parameters::new(200, b"xy"),
        },
        ..Announce::new(SCOPE, Alias(4), parse_path("/a"), Epoch(5))
    };
    let states = [RouteState::Detached, RouteState::Stalled, RouteState::Held, RouteState::Live];
    for (state, state_byte) in states.into_iter().zip(1..) {
        let expected = [
            &b"\x24\x3d\x09\0\0\0\0\0\0\x02\x04\x02/a\x05\0\0\0\0\0\0\0"[..],
            &[state_byte],
            b"\x03\x07\x09\x08\x64\x3c\x02\x32\x3d\x3e",
            b"\x80\xc8\xac\x02\x06\0\0\0\0\0\0\0",
            b"\0\x0a\x03\0\0\0\0\0\0\0\x3c\x02\x01\0\xc8\x02xy",
        ];
        let message = TrackMessage::Announce(Announce { state, ..announce.clone() });
        assert_encoding(Message::Track(message), &expected.concat());
    }
}

#[test]
fn encodes_track_messages() {
    let (scope, path, epoch, alias, seqs) = (SCOPE, parse_path("/a"), Epoch(5), Alias(4), Seq(10)..Seq(13));
    let (fetch_id, parameters) = (FetchId(1), Parameters::new(0, b"xy"));
    let edit = Edit { scope, remove: vec![path.clone()], add: vec![parse_path("/a/b")], parameters };
    let runs = [(1, 1, None), (4, 3, None), (7, 1, Some(JOIN))].map(|(alias, count, join)| UnparkRun {
        alias: Alias(alias),
        count,
        join,
    });
    let fetch =
        Fetch { path: path.clone(), epoch, range: FetchRange { fetch_id, scope, seqs: seqs.clone() } };
    let build_gap = |fetch_id, reason| {
        let gap = GapRange { seqs: seqs.clone(), first_group: 1, last_group: 3, reason };
        TrackMessage::Gap { fetch_id, alias, gap }
    };
    for (message, expected) in [
        (
            TrackMessage::Edit { edit_id: EditId(2), is_last: true, edit },
            &b"\x20\x18\x02\x01\x09\0\0\0\0\0\0\x02\x01\x02/a\x01\x04/a/b\0\x02xy"[..],
        ),
        (TrackMessage::Marker { edit_id: EditId(2) }, b"\x21\x01\x02"),
        (TrackMessage::Synced { scope, prefix: path.clone() }, b"\x22\x0b\x09\0\0\0\0\0\0\x02\x02/a"),
        (
            TrackMessage::Synced { scope: Scope::ANY.with_class(InterestClass::MAX), prefix: path.clone() },
            b"\x22\x0b\0\0\0\0\0\0\0\xff\x02/a",
        ),
        (
            TrackMessage::Resume(Resume { path, epoch, seq: Seq(61), is_required: true }),
            b"\x23\x0d\x02/a\x05\0\0\0\0\0\0\0\x3d\x01",
        ),
        (
            TrackMessage::Unpark { scope, state: RouteState::Live, runs: runs.into() },
            b"\x25\x10\x09\0\0\0\0\0\0\x02\x04\x02\x05\x03\x01\0\x3c\x02",
        ),
        (TrackMessage::Withdraw { scope, alias }, b"\x26\x09\x09\0\0\0\0\0\0\x02\x04"),
        (TrackMessage::Fetch(fetch), b"\x27\x16\x01\x09\0\0\0\0\0\0\x02\x02/a\x05\0\0\0\0\0\0\0\x0a\x03"),
        (TrackMessage::Repair { fetch_id, alias, seqs: seqs.clone() }, b"\x28\x04\x01\x04\x0a\x03"),
        (build_gap(None, GapReason::Overload), b"\x29\x07\0\x04\x0a\x03\x01\x03\x02"),
        (TrackMessage::Cancelled { fetch_id }, b"\x2a\x01\x01"),
        (build_gap(Some(fetch_id), GapReason::PublisherLost), b"\x2b\x06\x01\x04\x0a\x03\x01\x03"),
    ] {
        assert_encoding(Message::Track(message), expected);
    }
}

#[test]
fn accepts_the_codes_and_version_ranges_of_other_versions() {
    let hello = Hello { max_version: 9, ..Hello::new(PeerKind::Relay, "r1") };
    for (input, expected) in [
        (&b"\x01\x06\x01\x09\0\x02r1"[..], SessionMessage::Hello(hello.into())),
        (b"\x02\x03\xff\x01x", SessionMessage::Close(CloseReason::new(CloseCode::Unknown, "x"))),
        (
            b"\x46\x03\0\x64\xff",
            SessionMessage::PrefixGap { prefixes: vec![], age: AGE, reason: PrefixGapReason::Expired },
        ),
    ] {
        assert_decoding(input, Message::Session(expected));
    }
    assert!(!CloseCode::Unknown.is_refusal(), "a client redials after an unknown close code");

    let gap = GapRange { seqs: Seq(10)..Seq(13), first_group: 1, last_group: 3, reason: GapReason::Expired };
    let expected = TrackMessage::Gap { fetch_id: None, alias: Alias(4), gap };
    assert_decoding(b"\x29\x07\0\x04\x0a\x03\x01\x03\xff", Message::Track(expected));
}

#[test]
fn refuses_a_hello_without_this_version() {
    // The second field was the peer's kind in version 2, and is now `max_version`.
    let fields = b"\x02r1\x09\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x0a\xe8\x07\0\x03h:1\0";
    for (version, second_field) in [(2, 0), (2, 1), (2, 2), (4, 5)] {
        let error =
            Message::decode(&[&[0x01, 0x1e, version, second_field], &fields[..]].concat()).unwrap_err();
        assert_eq!(error, WireError::UnsupportedVersion { version: version.into() });
        assert_eq!(CloseReason::from(error).code, CloseCode::UnsupportedVersion);
    }
}

#[test]
fn names_the_cause_of_malformed_input() {
    for (input, expected) in [
        (&b"\x21\0"[..], "message ends inside a field"),
        (b"\x01\x02\x01\x02", "the peer's protocol versions start at 1, and do not include 3"),
        (b"\x01\x07\x03\x03\0\0\xc8\x02x", "message ends inside a field"),
        (b"\x01\x08\x03\x03\0\0\x02\x02\x0a\x0a", "message has 1 bytes after its last field"),
        (b"\x29\x07\x01\x04\x0a\x03\x01\x03\x03", "`gap reason` has the invalid value 3"),
        (b"\x21\x02\x01\x01", "message has 1 bytes after its last field"),
        (b"\x3f", "`message type` has the invalid value 63"),
        (b"\x0b\x02\x07\x02", "`is_complete` has the invalid value 2"),
        (b"\x25\x09\0\0\0\0\0\0\0\0\0", "`state` has the invalid value 0"),
        (b"\x25\x09\0\0\0\0\0\0\0\0\x05", "`state` has the invalid value 5"),
        (b"\x40\x08\0\0\0\0\0\0\0\x01", "`origin` has the invalid value 72057594037927936"),
        (b"\x80\0\x06", "`record flags` has the invalid value 6"),
        (b"\x81\0\0\x03", "`record flags` has the invalid value 3"),
        (
            b"\xc0\0\x81\x80\x80\x80\x80\x80\x80\x80\x40",
            "`first_seq` has the invalid value 4611686018427387905",
        ),
        (b"\x28\x04\x01\x04\x0a\0", "`record_count` has the invalid value 0"),
        (b"\x20\x81\x80\x02", "message declares 32769 bytes, the limit is 32768"),
        (b"\x7f\x81\x80\x02", "message declares 32769 bytes, the limit is 32768"),
        (b"\x80\0\x12\0", "message declares 2 bytes, the limit is 0"),
        (&[0x80; 10], "integer exceeds 63 bits"),
    ] {
        assert_eq!(Message::decode(input).unwrap_err().to_string(), expected);
    }
}
