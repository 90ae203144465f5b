//! Byte fixtures, and one router that receives crafted messages.

use super::{from_millis, get_metric, parse_path};
use crate::budget::WorkBudget;
use crate::claims::MAX_CLAIMS;
use crate::hops::{HopList, HopTag};
use crate::message::{ClaimSuffix, Entry};
use crate::origin::MAX_ORIGINS;
use crate::wire::{Reader, Writer};
use crate::{CloseCode, OriginId, RelayConfig, SessionId, Timestamp};
use crate::{Peer, Router, Upstream};

const SESSION: SessionId = SessionId(0);
const ORIGIN: OriginId = OriginId(0x0007_0605_0403_0201);
const LOCAL_ORIGIN: OriginId = OriginId::MAX;

fn add_neighbour(router: &mut Router, now: Timestamp, session: SessionId) {
    let id = format!("peer-{session}").parse().unwrap();
    let peer = Peer { id, origin: OriginId(session.0 + 1), is_edge: Some(session.0 == 2), is_dialled: true };
    router.add_neighbour(now, session, peer, 10);
}

fn build_router() -> Router {
    let mut router = Router::new(Timestamp::ZERO, &RelayConfig::new("local".parse().unwrap()), LOCAL_ORIGIN);
    router.enable_transit(Timestamp::ZERO);
    add_neighbour(&mut router, Timestamp::ZERO, SESSION);
    router
}

fn run_timeout(router: &mut Router, now: Timestamp) {
    router.handle_timeout(now);
    while router.run_step(now, &mut WorkBudget::default(), |_| false) {}
    router.reconcile_edges(now);
}

fn encode_entries(entries: &[Entry<'_>]) -> Vec<u8> {
    let mut body = Vec::new();
    entries.iter().for_each(|entry| entry.encode(&mut body));
    body
}

fn send_entries(router: &mut Router, entries: &[Entry<'_>]) -> Result<(), CloseCode> {
    router
        .handle_message(Timestamp::ZERO, SESSION, &encode_entries(entries), &mut WorkBudget::default())
        .map_err(|reason| reason.code)
}

fn build_path(origin: OriginId, tags: &[HopTag]) -> [Entry<'static>; 2] {
    [
        Entry::Hops(HopList { link_count: tags.len() as u16 + 1, tags: tags.into() }),
        Entry::Path { origin, seqno: 3, cost: 300, hops_index: 0, claims_version: 7 },
    ]
}

fn build_claims(origin: OriginId, base: u64, start_index: u16, prefixes: &[&str]) -> Entry<'static> {
    let mut bytes = Vec::new();
    prefixes.iter().for_each(|prefix| bytes.write_text(prefix));
    let prefix_count = prefixes.len() as u16;
    let suffix =
        ClaimSuffix { relay_id: "r1", base, start_index, prefix_count, encoded_prefixes: bytes.into() };
    Entry::Claims { origin, suffix }
}

#[test]
fn entries_match_their_fixtures() {
    let [hops, path] = build_path(ORIGIN, &[HopTag(0xaabb)]);
    let fixtures: [(Entry<'_>, &[u8]); 10] = [
        (hops, &[0, 10, 2, 1, 0xbb, 0xaa, 0, 0, 0, 0, 0, 0]),
        (path, &[1, 13, 1, 2, 3, 4, 5, 6, 7, 0, 3, 0xac, 2, 0, 7]),
        (Entry::Retract { origin: ORIGIN, dropped_version: 6 }, &[2, 9, 1, 2, 3, 4, 5, 6, 7, 0, 6]),
        (
            Entry::SeqnoRequest { origin: ORIGIN, seqno: 4, is_optional: true },
            &[3, 10, 1, 2, 3, 4, 5, 6, 7, 0, 4, 1],
        ),
        (
            build_claims(ORIGIN, 4, 1, &["/a", "/b"]),
            b"\x04\x15\x01\x02\x03\x04\x05\x06\x07\0\x02r1\x04\x01\x02\x06\x02/a\x02/b",
        ),
        (Entry::ClaimsRequest { origin: ORIGIN, claims_version: 5 }, &[5, 9, 1, 2, 3, 4, 5, 6, 7, 0, 5]),
        (Entry::TableEnd, &[6, 0]),
        (Entry::Ping { nonce: 3 }, &[7, 1, 3]),
        (Entry::Pong { nonce: 3 }, &[8, 1, 3]),
        (Entry::Unknown { entry_type: 200 }, &[200, 0]),
    ];
    for (entry, bytes) in fixtures {
        let with_appended_field = [&[bytes[0], bytes[1] + 1], &bytes[2..], &[0xff]].concat();
        for mut reader in [bytes, &with_appended_field].map(Reader::new) {
            assert_eq!((Entry::decode(&mut reader).as_ref(), reader.len()), (Ok(&entry), 0));
        }
        assert_eq!(encode_entries(&[entry]), bytes);
        assert!((0..bytes.len()).all(|length| Entry::decode(&mut Reader::new(&bytes[..length])).is_err()));
    }
}

#[test]
fn seqno_request_without_the_optional_flag_is_required() {
    let entry = Entry::decode(&mut Reader::new(&[3, 9, 1, 2, 3, 4, 5, 6, 7, 0, 4]));
    assert_eq!(entry, Ok(Entry::SeqnoRequest { origin: ORIGIN, seqno: 4, is_optional: false }));
}

#[test]
fn hop_tag_matches_its_fixture() {
    // The 64-bit FNV-1a hash of "a" is 0xaf63dc_4c8601ec8c.
    assert_eq!(HopTag::new(&"a".parse().unwrap(), ORIGIN), HopTag(0x4c86_ae8f_5003_0201));
}

#[test]
fn path_through_the_receiver_withdraws_the_previous_path() {
    let mut router = build_router();
    assert_eq!(send_entries(&mut router, &build_path(ORIGIN, &[HopTag(1)])), Ok(()));
    assert_eq!(router.get_origin_status(ORIGIN).unwrap().cost, Some(310));

    let looping_path = build_path(ORIGIN, &[HopTag(1), router.tag]);
    assert_eq!(send_entries(&mut router, &looping_path), Ok(()));
    assert_eq!(router.get_origin_status(ORIGIN).unwrap().cost, None);
    let deadline = router.poll_timeout();
    run_timeout(&mut router, deadline);
    assert_eq!(router.get_upstream(ORIGIN), Upstream::Unreachable);
}

#[test]
fn entries_around_an_unknown_one_apply() {
    let (mut router, [hops, path]) = (build_router(), build_path(ORIGIN, &[]));
    assert_eq!(send_entries(&mut router, &[hops, Entry::Unknown { entry_type: 200 }, path]), Ok(()));
    assert_eq!(router.get_origin_status(ORIGIN).unwrap().cost, Some(310));
}

#[test]
fn invalid_entries_give_named_close_codes() {
    let [_, path_without_hops] = build_path(ORIGIN, &[]);
    let long_prefix = "x".repeat(1_000);
    let cases = [
        (vec![path_without_hops], CloseCode::MalformedMessage),
        (build_path(OriginId(0), &[]).into(), CloseCode::MalformedMessage),
        (build_path(OriginId(1 << 56), &[]).into(), CloseCode::MalformedMessage),
        (build_path(ORIGIN, &[HopTag(1); 3]).into(), CloseCode::MalformedMessage),
        (build_path(LOCAL_ORIGIN, &[]).into(), CloseCode::ProtocolViolation),
        (vec![build_claims(ORIGIN, 0, 0, &["/a//b"])], CloseCode::MalformedPath),
        (vec![build_claims(ORIGIN, 0, 0, &["/a"; MAX_CLAIMS + 1])], CloseCode::TooManyPrefixes),
        (
            [0, 20].map(|start| build_claims(ORIGIN, 0, start, &[&*long_prefix; 20])).into(),
            CloseCode::TooManyPrefixes,
        ),
    ];
    for (entries, expected) in cases {
        let mut router = build_router();
        send_entries(&mut router, &build_path(ORIGIN, &[])).unwrap();
        assert_eq!(send_entries(&mut router, &entries), Err(expected));
    }
}

#[test]
fn origin_table_is_bounded() {
    let mut router = build_router();
    for index in 1..MAX_ORIGINS as u64 {
        send_entries(&mut router, &build_path(OriginId(index), &[])).unwrap();
    }
    assert_eq!(send_entries(&mut router, &build_path(ORIGIN, &[])), Err(CloseCode::TooManyRoutes));
}

fn generate_entry(rng: &mut fastrand::Rng) -> Entry<'static> {
    let origin = rng.choice([OriginId(1), OriginId(2), ORIGIN, ORIGIN, ORIGIN, LOCAL_ORIGIN]).unwrap();
    let seqno = rng.choice([0, 1, 2, u32::MAX]).unwrap();
    let [cost, claims_version] = [(); 2].map(|()| rng.choice([0, 1, 2, 3, 20, (1 << 56) - 1]).unwrap());
    match rng.u8(..8) {
        0 => Entry::Retract { origin, dropped_version: claims_version },
        1 => Entry::SeqnoRequest { origin, seqno, is_optional: false },
        2 => Entry::ClaimsRequest { origin, claims_version },
        3 | 4 => {
            build_claims(origin, claims_version, rng.u16(..3), &["/a/b", "/a", "/a", "/c"][rng.usize(..5)..])
        }
        5 => Entry::TableEnd,
        _ => Entry::Path { origin, seqno, cost, hops_index: 0, claims_version },
    }
}

#[test]
fn arbitrary_input_causes_no_panic_and_leaves_no_state() {
    for seed in 0..500 {
        let (mut rng, mut router, mut now) =
            (fastrand::Rng::with_seed(seed), build_router(), Timestamp::ZERO);
        (1..3).for_each(|session| add_neighbour(&mut router, now, SessionId(session)));
        router.add_local_track(now, &parse_path("/local"));
        for _ in 0..200 {
            let session = SessionId(rng.u64(..3));
            let mut body = encode_entries(&[Entry::Hops(HopList::default()), generate_entry(&mut rng)]);
            if let Some(byte) = body.get_mut(rng.usize(..200)) {
                *byte = rng.u8(..);
            }
            if router.handle_message(now, session, &body, &mut WorkBudget::default()).is_err() {
                router.remove_neighbour(now, session);
                add_neighbour(&mut router, now, session);
            }
            router.encode_message(now, SessionId(rng.u64(..3)), &mut body);
            now = now + from_millis(rng.choice([0, 0, 10, 30_000]).unwrap());
            run_timeout(&mut router, now);
        }
        (0..3).for_each(|session| router.remove_neighbour(now, SessionId(session)));
        (1..4).for_each(|minutes| run_timeout(&mut router, now + from_millis(60_000 * minutes)));
        let gauges =
            ["origins", "claims", "claim_requests", "hop_lists"].map(|name| get_metric(&router, name));
        assert_eq!(gauges, [1, 1, 0, 0], "seed {seed}");
    }
}
