//! A scripted peer, which knows enough to get past the handshake and the sequence checks.

use arbitrary::Arbitrary;
use trackmesh_proto::limits::MAX_FRAGMENT_BYTES;
use trackmesh_proto::wire::*;
use trackmesh_proto::{Alias, Epoch, InterestClass, OriginId, Path, PeerKind, Scope, Seq};
use trackmesh_sim::world::RawPeer;

use super::session_script::ScriptedSessionMessage;
use super::track_script::{EditIds, ScriptedTrackMessage};
use super::values::*;

#[derive(Arbitrary, Clone, Debug)]
pub enum ScriptedMessage<'a> {
    Bytes(&'a [u8]),
    Ack,
    Routing(&'a [u8]),
    /// A path to an origin, with one claim.
    Advertise {
        origin: u8,
        seqno: u8,
        cost: u8,
        claims_base: u8,
        claim: ScriptedPath,
    },
    Retract {
        origin: u8,
        dropped_version: u8,
    },
    Chunk {
        alias: Number,
        first_seq: Option<Number>,
        queue_delay: u8,
        record_count: u8,
        records: [ScriptedRecord; 2],
    },
    Session(ScriptedSubject, ScriptedSessionMessage),
    Track(ScriptedSubject, ScriptedTrackMessage),
}

#[derive(Arbitrary, Clone, Debug)]
pub struct ScriptedSubject {
    /// Replaces the other fields but `origin` by those of the route that a session starts with.
    pub is_initial_route: bool,
    pub origin: u8,
    pub class: u8,
    pub path: ScriptedPath,
    pub epoch: u8,
}

#[derive(Arbitrary, Clone, Debug)]
pub struct ScriptedRecord {
    kind: u8,
    group: Number,
    has_more_fragments: bool,
    byte_count: u8,
}

impl ScriptedRecord {
    fn encode(&self, output: &mut Vec<u8>) {
        let group = self.group.to_u64();
        let kinds = [
            RecordKind::Continuation,
            RecordKind::GroupStart { group },
            RecordKind::End { group_count: group },
        ];
        // 32 records of the third size, or two of the fourth, fill a chunk.
        let byte_count =
            choose_item(&[0, 10, 1_022, MAX_FRAGMENT_BYTES - 3, MAX_FRAGMENT_BYTES], self.byte_count);
        let (kind, payload) = (choose_item(&kinds, self.kind), &vec![0; byte_count]);
        Record { kind, has_more_fragments: self.has_more_fragments, payload }.encode(output);
    }
}

#[derive(Arbitrary, Clone, Debug, Default)]
pub struct ScriptedHello {
    heartbeat_interval: Option<Number>,
    max_lag: Option<Number>,
    pub max_entries: Option<Number>,
    partition: u8,
}

pub struct Peer {
    kind: PeerKind,
    origins: [Scope; 4],
    epochs: [Epoch; 4],
    unsent_hello: Option<ScriptedHello>,
    edit_ids: EditIds,
}

impl Peer {
    pub fn new(kind: PeerKind, relay_origin: OriginId, [first_epoch, second_epoch]: [Epoch; 2]) -> Self {
        Self {
            kind,
            origins: [Scope::ANY, Scope(1), Scope(2), relay_origin.into()],
            epochs: [first_epoch, second_epoch, Epoch(1), Epoch(2)],
            unsent_hello: Some(ScriptedHello::default()),
            edit_ids: EditIds::default(),
        }
    }

    pub fn reset_session(&mut self, hello: ScriptedHello) {
        (self.unsent_hello, self.edit_ids) = (Some(hello), EditIds::default());
    }

    pub fn write_message(&mut self, raw: &mut RawPeer, message: ScriptedMessage) {
        let output = &mut raw.output;
        if let Some(hello) = self.unsent_hello.take() {
            SessionMessage::Hello(self.build_hello(hello).into()).encode(output);
        }
        match message {
            ScriptedMessage::Bytes(bytes) => {
                output.extend(bytes.iter().filter(|byte| **byte != super::RESERVED_BYTE))
            }
            ScriptedMessage::Ack => SessionMessage::Ack { bytes_read: raw.input.len() as u64 }.encode(output),
            ScriptedMessage::Routing(body) => SessionMessage::Routing(body).encode(output),
            ScriptedMessage::Advertise { origin, seqno, cost, claims_base, claim } => {
                let (origin, fields) =
                    (choose_item(&self.origins, origin), [seqno, cost, claims_base].map(|field| field % 64));
                SessionMessage::Routing(&encode_advertisement(origin, fields, &claim.to_path()))
                    .encode(output);
            }
            ScriptedMessage::Retract { origin, dropped_version } => {
                let origin = choose_item(&self.origins, origin).0.to_le_bytes();
                SessionMessage::Routing(&encode_entry(2, &[&origin, &[dropped_version % 128]]))
                    .encode(output);
            }
            ScriptedMessage::Chunk { alias, first_seq, queue_delay, record_count, records } => {
                let (mut bytes, record_count) =
                    (Vec::new(), choose_item(&[1, 2, 3, Chunk::MAX_RECORD_COUNT], record_count));
                (0..record_count).for_each(|index| records[usize::from(index > 0)].encode(&mut bytes));
                let (alias, first_seq) = (Alias(alias.to_u64()), first_seq.map(|seq| Seq(seq.to_u64())));
                Chunk { alias, first_seq, queue_delay, record_count, bytes: &bytes }.encode(output);
            }
            ScriptedMessage::Session(subject, message) => {
                message.build(self.build_subject(subject), &raw.input).encode(output)
            }
            ScriptedMessage::Track(subject, message) => {
                message.build(self.build_subject(subject), &mut self.edit_ids).encode(output)
            }
        }
    }

    fn build_hello(&self, hello: ScriptedHello) -> Hello {
        Hello {
            origin: self.origins[1].get_origin(),
            heartbeat_interval: hello.heartbeat_interval.map(Number::to_duration),
            max_lag: hello.max_lag.map(Number::to_duration),
            max_entries: hello.max_entries.map(Number::to_u64),
            partition: choose_item(&self.origins, hello.partition).get_origin(),
            ..Hello::new(self.kind, "raw")
        }
    }

    fn build_subject(&self, subject: ScriptedSubject) -> Subject {
        if subject.is_initial_route {
            let scope = if self.kind == PeerKind::Relay {
                choose_item(&self.origins, subject.origin)
            } else {
                Scope::ANY
            };
            return Subject { scope, path: ScriptedPath(3).to_path(), epoch: self.epochs[2] };
        }
        let classes = [
            InterestClass::ALL_RECORDS,
            InterestClass::ROUTES_ONLY,
            InterestClass::MAX,
            InterestClass(subject.class & !3),
        ];
        Subject {
            scope: choose_item(&self.origins, subject.origin)
                .with_class(choose_item(&classes, subject.class)),
            path: subject.path.to_path(),
            epoch: choose_item(&self.epochs, subject.epoch),
        }
    }
}

fn encode_entry(entry_type: u8, fields: &[&[u8]]) -> Vec<u8> {
    let mut entry = Vec::new();
    entry.write_framed(|body| {
        body.extend(fields.concat());
        entry_type
    });
    entry
}

/// Encodes the routing entries `HOPS`, `PATH`, `CLAIMS` and `TABLE_END`. Each of the three fields is one byte.
fn encode_advertisement(origin: Scope, [seqno, cost, claims_base]: [u8; 3], claim: &Path) -> Vec<u8> {
    let (origin, mut prefixes, mut byte_count) = (&origin.0.to_le_bytes()[..], Vec::new(), Vec::new());
    prefixes.write_text(claim.as_str());
    byte_count.write_varint(prefixes.len() as u64);
    [
        encode_entry(0, &[&[1, 0]]),
        encode_entry(1, &[origin, &[seqno, cost, 0, claims_base + 1]]),
        encode_entry(4, &[origin, &[1, b'o', claims_base, 0, 1], &byte_count, &prefixes]),
        encode_entry(6, &[]),
    ]
    .concat()
}
