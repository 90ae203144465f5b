//! A publisher's invalid input affects no other publisher's track.

use std::sync::Arc;

use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;
use crate::raw_publisher::send_with_ack;

fn encode_record(kind: RecordKind, seq: u64) -> Vec<u8> {
    let mut record = Vec::new();
    Record { kind, has_more_fragments: false, payload: &[] }.encode(&mut record);
    encode_message(Message::Chunk(Chunk { first_seq: Some(Seq(seq)), ..Chunk::new(Alias(0), 1, &record) }))
}

/// Sends `records` after the first record of a track that is read through a second relay. Returns both relays.
fn publish_records(world: &mut World, records: Vec<u8>) -> [NodeId; 2] {
    let relays @ [origin, edge] = add_chain(world, LinkConfig::default());
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    request_interest(world, subscriber, &["/"]);
    world.run_for(seconds(2));
    let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    let marker = encode_data(TrackMessage::Marker { edit_id: EditId(1) });
    let start = [marker, encode_announce(0), encode_record(RecordKind::GroupStart { group: 0 }, 0)].concat();
    for output in [Vec::new(), start, records] {
        send_with_ack(world, publisher, output);
        world.run_for(millis(300));
    }
    relays
}

#[test]
fn record_after_the_end_closes_its_publisher() {
    let end = RecordKind::End { group_count: 1 };
    for kind in [None, Some(end), Some(RecordKind::Continuation), Some(RecordKind::GroupStart { group: 1 })] {
        let world = &mut World::new(1);
        let extra_record = kind.map(|kind| encode_record(kind, 2)).unwrap_or_default();
        let relays = publish_records(world, [encode_record(end, 1), extra_record].concat());
        let close_counts = relays.map(|relay| world.get_metrics(relay).closes["protocol_violation"]);
        assert_eq!(close_counts, [kind.is_some().into(), 0], "`kind` is {kind:?}");
    }
}

/// The work for each hole grows with the number of cached holes, each of which takes a segment.
#[test]
fn cached_holes_of_a_track_are_bounded() {
    let world = &mut World::new(1);
    let records = (1..=20_000).flat_map(|index| encode_record(RecordKind::Continuation, 2 * index));
    let [origin, _] = publish_records(world, records.collect());
    assert_at_most("cache bytes", world.get_metrics(origin).gauges["cache_bytes"], 128 << 10);
}

struct BackupAuthorizer;

impl Authorizer for BackupAuthorizer {
    fn authorize(&self, _: &str) -> Result<Grant, CloseReason> {
        Ok(Grant { max_source_priority: 10, ..Grant::unrestricted() })
    }
}

#[test]
fn epoch_of_a_higher_source_is_refused_by_a_relay_that_has_never_seen_it() {
    let now = Timestamp::ZERO;
    for (source_priority, expected_count) in [(10, 0), (11, 1), (200, 1)] {
        let mut main =
            PublisherCore::new(now, ClientConfig { source_priority, ..ClientConfig::default() }, 1);
        let epoch = main.create_track(now, parse_path("/a")).unwrap().epoch();
        let mut relay = RelayCore::new(now, RelayConfig::new("relay".parse().unwrap()), 1);
        relay.set_authorizer(Arc::new(BackupAuthorizer));
        let session = relay.open_session(now, SessionOptions::default());
        for input in [
            encode_hello(PeerKind::Publisher),
            encode_data(TrackMessage::Marker { edit_id: EditId(1) }),
            encode_data(TrackMessage::Announce(Announce::new(Scope::ANY, Alias(0), parse_path("/a"), epoch))),
        ] {
            relay.handle_input(now, session, &input);
            relay.poll_output(now, session, &mut Vec::new(), limits::MAX_BATCH_BYTES);
        }
        assert_eq!(relay.get_metrics().closes["unauthorized"], expected_count, "priority {source_priority}");
    }
}
