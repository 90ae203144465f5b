//! Messages whose fields come from small domains, so that they often refer to existing state.

use std::ops::Range;
use std::time::Duration;

use arbitrary::Arbitrary;
use trackmesh_proto::limits::MAX_SEQ;
use trackmesh_proto::wire::*;
use trackmesh_proto::{
    Alias, EditId, Epoch, FetchId, GapReason, OriginFilter, OriginId, Path, PeerKind, Seq,
};
use trackmesh_sim::parse_path;
use trackmesh_sim::world::RawPeer;

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct SmallPath(pub u8);

impl SmallPath {
    pub fn to_path(self) -> Path {
        parse_path(["/", "/a", "/a/a", "/a/b", "/a/a/a", "/b"][usize::from(self.0) % 6])
    }
}

/// A number near zero, or just below the limit of a `seq`.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Number(u8);

impl Number {
    fn to_u64(self) -> u64 {
        let offset = u64::from(self.0 % 8);
        if self.0 < 240 { offset } else { MAX_SEQ - offset }
    }

    fn to_range(self, length: Self) -> Range<Seq> {
        Seq(self.to_u64())..Seq(MAX_SEQ.min(self.to_u64() + 1 + length.to_u64()))
    }
}

#[derive(Arbitrary, Debug)]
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
        claim: SmallPath,
    },
    Record {
        alias: Number,
        kind: u8,
        group: Number,
        has_more_fragments: bool,
        byte_count: u8,
    },
    Plane {
        is_watch: bool,
        origin: u8,
        path: SmallPath,
        epoch: u8,
        message: ScriptedPlaneMessage,
    },
}

#[derive(Arbitrary, Debug)]
pub enum ScriptedPlaneMessage {
    Edit {
        is_last: bool,
        remove: Option<SmallPath>,
        is_added: bool,
    },
    Marker,
    Synced,
    Resume {
        seq: Number,
    },
    Announce {
        alias: Number,
        age: Number,
        join: [Number; 2],
        is_ended: bool,
        is_detached: bool,
        next_seq: Number,
    },
    Unpark {
        alias: Number,
        join: Option<[Number; 2]>,
    },
    Withdraw {
        alias: Number,
    },
    Fetch {
        fetch_id: Number,
        seqs: [Number; 2],
    },
    Repair {
        fetch_id: Number,
        alias: Number,
        seqs: [Number; 2],
    },
    Gap {
        fetch_id: Number,
        alias: Number,
        seqs: [Number; 2],
        groups: [Number; 2],
    },
    Cancelled {
        fetch_id: Number,
    },
}

impl ScriptedMessage<'_> {
    /// Returns the messages with which a peer requests `/a`, and offers `/a/b` from origin `origin`.
    pub fn list_opening(origin: u8) -> [Self; 3] {
        let zero = Number(0);
        let announce = ScriptedPlaneMessage::Announce {
            alias: zero,
            age: zero,
            join: [zero; 2],
            is_ended: false,
            is_detached: false,
            next_seq: Number(2),
        };
        let edit = ScriptedPlaneMessage::Edit { is_last: true, remove: None, is_added: true };
        let relay_origin = if origin == 0 { 0 } else { 3 };
        [(origin, 0, ScriptedPlaneMessage::Marker), (origin, 3, announce), (relay_origin, 1, edit)].map(
            |(origin, path, message)| Self::Plane {
                is_watch: false,
                origin,
                path: SmallPath(path),
                epoch: 2,
                message,
            },
        )
    }
}

/// What a scripted peer knows, which lets it get past the handshake and the sequence checks.
pub struct Peer {
    kind: PeerKind,
    origins: [OriginFilter; 4],
    epochs: [Epoch; 4],
    session: SessionState,
}

/// The counts are indexed by plane.
#[derive(Default)]
struct SessionState {
    has_sent_hello: bool,
    edit_counts: [u64; 2],
    marker_counts: [u64; 2],
}

impl Peer {
    pub fn new(kind: PeerKind, relay_origin: OriginId, [first_epoch, second_epoch]: [Epoch; 2]) -> Self {
        Self {
            kind,
            origins: [OriginFilter::ANY, OriginFilter(1), OriginFilter(2), relay_origin.into()],
            epochs: [first_epoch, second_epoch, Epoch(1), Epoch(2)],
            session: SessionState::default(),
        }
    }

    pub fn reset_session(&mut self) {
        self.session = SessionState::default();
    }

    pub fn write_message(&mut self, raw: &mut RawPeer, message: ScriptedMessage) {
        let output = &mut raw.output;
        if !std::mem::replace(&mut self.session.has_sent_hello, true) {
            SessionMessage::Hello(
                Hello { origin: self.origins[1].get_origin(), ..Hello::new(self.kind, "raw") }.into(),
            )
            .encode(output);
        }
        match message {
            ScriptedMessage::Bytes(bytes) => {
                output.extend(bytes.iter().filter(|byte| **byte != crate::RESERVED_BYTE))
            }
            ScriptedMessage::Ack => SessionMessage::Ack { bytes_read: raw.input.len() as u64 }.encode(output),
            ScriptedMessage::Routing(body) => SessionMessage::Routing(body).encode(output),
            ScriptedMessage::Advertise { origin, seqno, cost, claims_base, claim } => {
                let origin = self.origins[usize::from(origin) % 4];
                let fields = [seqno, cost, claims_base].map(|field| field % 64);
                SessionMessage::Routing(&encode_advertisement(origin, fields, &claim.to_path()))
                    .encode(output);
            }
            ScriptedMessage::Record { alias, kind, group, has_more_fragments, byte_count } => {
                let kind = match kind % 3 {
                    0 => RecordKind::Continuation,
                    1 => RecordKind::GroupStart { group: group.to_u64() },
                    _ => RecordKind::End { group_count: group.to_u64() },
                };
                let payload = &vec![0; 64 * usize::from(byte_count)];
                Record { alias: Alias(alias.to_u64()), kind, has_more_fragments, payload }.encode(output);
            }
            ScriptedMessage::Plane { is_watch, origin, path, epoch, message } => {
                let (origin, epoch) =
                    (self.origins[usize::from(origin) % 4], self.epochs[usize::from(epoch) % 4]);
                let message =
                    self.session.build_message(is_watch.into(), origin, path.to_path(), epoch, message);
                message.encode(PlaneKind::ALL[usize::from(is_watch)], output);
            }
        }
    }
}

impl SessionState {
    fn build_message(
        &mut self,
        plane: usize,
        origin: OriginFilter,
        path: Path,
        epoch: Epoch,
        message: ScriptedPlaneMessage,
    ) -> PlaneMessage {
        use ScriptedPlaneMessage as Scripted;
        let to_join = |[seq, group]: [Number; 2]| JoinPoint { seq: Seq(seq.to_u64()), group: group.to_u64() };
        match message {
            Scripted::Edit { is_last, remove, is_added } => {
                let edit_id = EditId(self.edit_counts[plane] + 1);
                self.edit_counts[plane] += u64::from(is_last);
                let [remove, add] =
                    [remove.map(SmallPath::to_path), is_added.then_some(path)].map(Vec::from_iter);
                PlaneMessage::Edit { edit_id, is_last, edit: Edit { origin, remove, add } }
            }
            Scripted::Marker => {
                self.marker_counts[plane] += 1;
                PlaneMessage::Marker { edit_id: EditId(self.marker_counts[plane]) }
            }
            Scripted::Synced => PlaneMessage::Synced { origin, prefix: path },
            Scripted::Resume { seq } => PlaneMessage::Resume { path, epoch, seq: Seq(seq.to_u64()) },
            Scripted::Announce { alias, age, join, is_ended, is_detached, next_seq } => {
                let (age, join) = (Duration::from_micros(age.to_u64()), to_join(join));
                let (alias, next_seq) = (Alias(alias.to_u64()), Seq(next_seq.to_u64()));
                PlaneMessage::Announce(Announce {
                    origin,
                    alias,
                    path,
                    epoch,
                    age,
                    join,
                    is_ended,
                    is_detached,
                    next_seq,
                })
            }
            Scripted::Unpark { alias, join } => {
                let run = UnparkRun { alias: Alias(alias.to_u64() % 8), count: 1, join: join.map(to_join) };
                PlaneMessage::Unpark { origin, runs: vec![run] }
            }
            Scripted::Withdraw { alias } => PlaneMessage::Withdraw { origin, alias: Alias(alias.to_u64()) },
            Scripted::Fetch { fetch_id, seqs: [start, length] } => PlaneMessage::Fetch(Fetch {
                path,
                epoch,
                range: FetchRange {
                    fetch_id: FetchId(fetch_id.to_u64()),
                    origin,
                    seqs: start.to_range(length),
                },
            }),
            Scripted::Repair { fetch_id, alias, seqs: [start, length] } => PlaneMessage::Repair {
                fetch_id: FetchId(fetch_id.to_u64()),
                alias: Alias(alias.to_u64()),
                seqs: start.to_range(length),
            },
            Scripted::Gap { fetch_id, alias, seqs: [start, length], groups } => {
                let [first_group, last_group] = groups.map(Number::to_u64);
                let gap = GapRange {
                    seqs: start.to_range(length),
                    first_group,
                    last_group,
                    reason: GapReason::Expired,
                };
                PlaneMessage::Gap {
                    fetch_id: Some(fetch_id.to_u64()).filter(|id| *id != 0).map(FetchId),
                    alias: Alias(alias.to_u64()),
                    gap,
                }
            }
            Scripted::Cancelled { fetch_id } => {
                PlaneMessage::Cancelled { fetch_id: FetchId(fetch_id.to_u64()) }
            }
        }
    }
}

/// Encodes the routing entries `HOPS`, `PATH`, `CLAIMS` and `TABLE_END`. Every varint is one byte.
fn encode_advertisement(origin: OriginFilter, [seqno, cost, claims_base]: [u8; 3], claim: &Path) -> Vec<u8> {
    let (origin, claim) = (&origin.0.to_le_bytes()[..], claim.as_str().as_bytes());
    let claim_header = [1, b'o', claims_base, 0, 1, claim.len() as u8 + 1, claim.len() as u8];
    [&[0, 1, 0, 1], origin, &[seqno, cost, 0, claims_base + 1, 4], origin, &claim_header, claim, &[6]]
        .concat()
}
