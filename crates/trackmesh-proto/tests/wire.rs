//! The exact bytes of each message in `docs/protocol.md`.

use std::time::Duration;

use trackmesh_proto::wire::*;
use trackmesh_proto::{
    Alias, CloseCode, CloseReason, EditId, Epoch, FetchId, GapReason, OriginId, Path, PeerKind, PrefixSet,
    Scope, Seq,
};

fn parse_path(text: &str) -> Path {
    text.parse().unwrap()
}

fn assert_encoding(message: Message, expected: &[u8]) {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert_eq!(bytes, expected, "{message:?}");
    for length in 0..expected.len() {
        assert_eq!(Message::decode(&expected[..length]), Ok(None), "{length} bytes of {message:?}");
    }
    assert_eq!(Message::decode(expected), Ok(Some((message, expected.len()))));
}

#[test]
fn encodes_records() {
    for (kind, has_more_fragments, payload, expected) in [
        (RecordKind::Continuation, false, &b"ab"[..], &b"\x80\xac\x02\x02ab"[..]),
        (RecordKind::GroupStart { group: 7 }, true, b"a", b"\x85\xac\x02\x07\x01a"),
        (RecordKind::End { group_count: 8 }, false, b"", b"\x82\xac\x02\x08\0"),
    ] {
        assert_encoding(
            Message::Record(Record { alias: Alias(300), kind, has_more_fragments, payload }),
            expected,
        );
    }
}

#[test]
fn encodes_session_messages() {
    let hello = Hello {
        origin: Some(OriginId(9)),
        session_number: 3,
        link_cost: Some(10),
        max_lag: Some(Duration::from_millis(1)),
        admin_address: "h:1".into(),
        ..Hello::new(PeerKind::Relay, "r1")
    };
    for (message, expected) in [
        (
            SessionMessage::Hello(hello.into()),
            &b"\x01\x1e\x02\0\x02r1\x09\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x0a\xe8\x07\0\x03h:1\0"[..],
        ),
        (SessionMessage::Close(CloseReason::new(CloseCode::NestedPrefix, "x")), b"\x02\x03\x07\x01x"),
        (SessionMessage::Ack { bytes_read: 300 }, b"\x03\x02\xac\x02"),
        (SessionMessage::Ping, b"\x04\0"),
        (SessionMessage::Token(Token("t".into())), b"\x05\x02\x01t"),
        (SessionMessage::Grant(PrefixSet::all()), b"\x06\x03\x01\x01/"),
        (SessionMessage::LinkCost(None), b"\x07\x01\0"),
        (SessionMessage::Routing(&[7; 200]), &[&b"\x08\xc8\x01"[..], &[7; 200]].concat()),
    ] {
        assert_encoding(Message::Session(message), expected);
    }
}

#[test]
fn encodes_plane_messages() {
    let (origin, path, epoch, alias) = (Scope(9), parse_path("/a"), Epoch(5), Alias(4));
    let (join, age) = (JoinPoint { seq: Seq(60), group: 2 }, Duration::from_micros(100));
    let edit = Edit { origin, remove: vec![path.clone()], add: vec![parse_path("/a/b")] };
    let announce = Announce {
        origin,
        alias,
        path: path.clone(),
        epoch,
        age,
        join,
        is_ended: false,
        is_detached: true,
        next_seq: Seq(61),
    };
    let runs = [(1, 1, None), (4, 3, None), (7, 1, Some(join))].map(|(alias, count, join)| UnparkRun {
        alias: Alias(alias),
        count,
        join,
    });
    let fetch = Fetch {
        path: path.clone(),
        epoch,
        range: FetchRange { fetch_id: FetchId(1), origin, seqs: Seq(10)..Seq(13) },
    };
    let gap = GapRange { seqs: Seq(10)..Seq(13), first_group: 1, last_group: 3, reason: GapReason::Overload };
    for (message, expected) in [
        (
            TrackMessage::Edit { edit_id: EditId(2), is_last: true, edit },
            &b"\x20\x14\x02\x01\x09\0\0\0\0\0\0\0\x01\x02/a\x01\x04/a/b"[..],
        ),
        (TrackMessage::Marker { edit_id: EditId(2) }, b"\x21\x01\x02"),
        (TrackMessage::Synced { origin, prefix: path.clone() }, b"\x22\x0b\x09\0\0\0\0\0\0\0\x02/a"),
        (TrackMessage::Resume { path, epoch, seq: Seq(61) }, b"\x23\x0c\x02/a\x05\0\0\0\0\0\0\0\x3d"),
        (
            TrackMessage::Announce(announce),
            b"\x24\x19\x09\0\0\0\0\0\0\0\x04\x02/a\x05\0\0\0\0\0\0\0\x64\x3c\x02\x02\x3d",
        ),
        (
            TrackMessage::Unpark { origin, runs: runs.into() },
            b"\x25\x0f\x09\0\0\0\0\0\0\0\x02\x05\x03\x01\0\x3c\x02",
        ),
        (TrackMessage::Withdraw { origin, alias }, b"\x26\x09\x09\0\0\0\0\0\0\0\x04"),
        (TrackMessage::Fetch(fetch), b"\x27\x16\x01\x09\0\0\0\0\0\0\0\x02/a\x05\0\0\0\0\0\0\0\x0a\x03"),
        (
            TrackMessage::Repair { fetch_id: FetchId(1), alias, seqs: Seq(10)..Seq(13) },
            b"\x28\x04\x01\x04\x0a\x03",
        ),
        (TrackMessage::Gap { fetch_id: None, alias, gap }, b"\x29\x07\0\x04\x0a\x03\x01\x03\x02"),
        (TrackMessage::Cancelled { fetch_id: FetchId(1) }, b"\x2a\x01\x01"),
    ] {
        assert_encoding(Message::Track(message), expected);
    }
    assert_encoding(Message::Track(TrackMessage::Marker { edit_id: EditId(2) }), b"\x61\x01\x02");
}

#[test]
fn names_the_cause_of_malformed_input() {
    for (input, expected) in [
        (&b"\x21\0"[..], "message ends inside a field"),
        (b"\x01\x01\x01", "protocol `version` is 1, expected 2"),
        (b"\x29\x07\x01\x04\x0a\x03\x01\x03\x03", "`gap reason` has the invalid value 3"),
        (b"\x21\x02\x01\x01", "message has 1 bytes after its last field"),
        (b"\x43", "`message type` has the invalid value 67"),
        (b"\x86\0", "`record flags` has the invalid value 134"),
        (b"\x28\x04\x01\x04\x0a\0", "`record_count` has the invalid value 0"),
        (b"\x20\x81\x80\x02", "message declares 32769 bytes, the limit is 32768"),
        (b"\x82\0\0\x02", "message declares 2 bytes, the limit is 0"),
        (&[0x80; 10], "integer exceeds 63 bits"),
    ] {
        assert_eq!(Message::decode(input).unwrap_err().to_string(), expected);
    }
}
