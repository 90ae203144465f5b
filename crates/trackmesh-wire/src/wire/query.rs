//! Questions to an origin or a publisher, and their answers (D10, D12).

use crate::limits::MAX_RELAY_ID_BYTES;
use crate::wire::SessionMessage;
use std::time::Duration;

use super::message::MessageType;
use super::{JoinPoint, Reader, WireError, Writer};
use crate::limits::{MAX_PROBE_ROUTE_LENGTH, MAX_QUERY_HOPS, MAX_SEQ, PADDING_BYTES};
use crate::{Epoch, OriginId, Path, Prefix, Scope, Seq, SessionId};

/// Relays keep no state for one, and may drop it. Its sender repeats it until it is answered.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Query {
    /// An answer has that of its question.
    pub query_id: u64,
    pub scope: Scope,
    /// Each relay appends the session on which a question arrived, and removes it from the answer.
    pub return_path: Vec<SessionId>,
    pub body: QueryBody,
}

#[derive(Clone, Debug, Eq, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub enum QueryBody {
    /// Asks for the `seq` at which a fetch by age or by group number starts.
    Seek { path: Path, epoch: Epoch, target: SeekTarget },
    /// Answers `Seek`. Unless the target `is_retained`, `start` is the first retained group.
    /// Every record below `end_seq` exists.
    Position { path: Path, epoch: Epoch, start: JoinPoint, is_retained: bool, end_seq: Seq },
    /// Precedes a publisher's or an origin's `Position` for an age. `expired_start` is the target, if that is not retained, and
    /// `stalls` are those of the track's source since the target, oldest first.
    History { path: Path, epoch: Epoch, expired_start: Option<JoinPoint>, stalls: Vec<PastStall> },
    /// Asks for the tombstones within `prefix` that were created in the last `max_age`, from number `cursor`.
    Recall { prefix: Prefix, max_age: Duration, cursor: u64 },
    /// Tells a source's clients that `relay` has subscribers for it, and only full paths from the origin (L8).
    /// `throughput` is the lowest on its path, in bytes per second, or 0 if unknown. It is encoded in place of `query_id`.
    Overload { source_id: u64, relay: OriginId, throughput: u64 },
    /// Tells a publisher whether the mesh has supplied the subscribers of `relay` with the source of this track (D9).
    /// With `LostAtJoin`, `break_age` is the time since the subscriber's break began.
    Delivery { path: Path, epoch: Epoch, relay: OriginId, state: DeliveryState, break_age: Option<Duration> },
    /// Tells an origin that a relay which requested its records was lost `age` ago, and has not returned (D9).
    LongOutage { age: Duration },
    /// Tells an origin, and then its publisher, of subscribers that are cut off. A publisher asks with it whether they still are (D9).
    Outage(Outage),
    /// Asks the origin for `Padding`, to measure the path (R9, L8).
    Probe { is_padded: bool },
    /// Asks the relay at the end of `route` for an empty `Padding`, to measure the path from a publisher (L8). `route` is
    /// from the `return_path` of an `Overload`, and each relay removes its last session. It has the padding itself.
    UplinkProbe { route: Vec<SessionId>, is_padded: bool },
    /// Answers `Probe` and `UplinkProbe`. If it `is_padded`, it has [`PADDING_BYTES`] of zeros.
    Padding { is_padded: bool },
    /// Answers `Recall`. `next_cursor` is 0 on the last page. Tombstones older than `complete_age` have been dropped.
    Tombstones { entries: Vec<Tombstone>, next_cursor: u64, complete_age: Duration },
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SeekTarget {
    /// The newest group that is at least this old.
    Age(Duration),
    Group(u64),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::FromRepr)]
#[repr(u8)]
pub enum DeliveryState {
    /// No track is late any more.
    Complete = 0,
    /// The track is the earliest that has ended and whose records are still awaited.
    Late = 1,
    /// A subscriber has been sent a gap for the track.
    Lost = 2,
    /// A subscriber that has just returned has. Only the relays upstream can tell whether an outage of a relay was the cause.
    LostAtJoin = 3,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Outage {
    /// What the relay requested. On a publisher's session, it is the path of one of its tracks.
    pub prefix: Prefix,
    /// The relay whose link was lost. It is empty for an isolation from several.
    pub relay_id: String,
    /// Whether the origin has no link, so that it cannot know what is requested.
    pub is_isolation: bool,
    /// The time since its start, or `None` if it is over.
    pub age: Option<Duration>,
}

/// A time in which a source wrote nothing, and a backup may have replaced it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PastStall {
    /// The track's first record after the stall.
    pub next_seq: Seq,
    pub start_age: Duration,
    pub end_age: Duration,
}

/// A track that its origin no longer announces.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Tombstone {
    pub path: Path,
    pub epoch: Epoch,
    pub group_count: u64,
    /// The time since its last record.
    pub end_age: Duration,
    /// Otherwise it was only detached, and its publisher may return.
    pub is_ended: bool,
}

impl Tombstone {
    /// No subscriber has covered a path for so long, so none reports an entry with this `end_age` as a track.
    pub const EVICTION_MARKER_AGE: Duration = Duration::from_micros(MAX_SEQ - 1);

    /// Returns the entry which says that tombstones within `prefix` have been evicted.
    pub fn from_evicted_prefix(prefix: Prefix) -> Self {
        Self {
            path: prefix,
            epoch: Epoch(0),
            group_count: 0,
            end_age: Self::EVICTION_MARKER_AGE,
            is_ended: false,
        }
    }

    pub fn is_eviction_marker(&self) -> bool {
        self.end_age == Self::EVICTION_MARKER_AGE
    }
}

impl From<Query> for SessionMessage<'_> {
    fn from(query: Query) -> Self {
        Self::Query(query.into())
    }
}

impl Query {
    pub fn new(query_id: u64, scope: Scope, body: QueryBody) -> Self {
        Self { query_id, scope, return_path: Vec::new(), body }
    }

    /// Returns whether it travels toward the origin.
    pub fn is_seek_request(&self) -> bool {
        !matches!(
            self.body,
            QueryBody::Position { .. }
                | QueryBody::History { .. }
                | QueryBody::Tombstones { .. }
                | QueryBody::Padding { .. }
        )
    }

    /// Returns whether its sender repeats it until it is answered, so that it may wait or be dropped.
    pub fn is_repeated(&self) -> bool {
        matches!(
            self.body,
            QueryBody::Seek { .. }
                | QueryBody::Recall { .. }
                | QueryBody::Probe { .. }
                | QueryBody::UplinkProbe { .. }
        )
    }

    pub(super) fn encode(&self, body: &mut Vec<u8>) -> MessageType {
        body.write_varint(match self.body {
            QueryBody::Overload { throughput, .. } => throughput,
            _ => self.query_id,
        });
        body.write_u64(self.scope.0);
        write_sessions(body, &self.return_path);
        match &self.body {
            QueryBody::Seek { path, epoch, target } => {
                write_track(body, path, *epoch);
                body.push(matches!(target, SeekTarget::Group(_)).into());
                match *target {
                    SeekTarget::Age(age) => body.write_duration(age),
                    SeekTarget::Group(group) => body.write_varint(group),
                }
                MessageType::Seek
            }
            QueryBody::Position { path, epoch, start, is_retained, end_seq } => {
                write_track(body, path, *epoch);
                body.write_join_point(*start);
                body.push((*is_retained).into());
                body.write_varint(end_seq.0);
                MessageType::Position
            }
            QueryBody::History { path, epoch, expired_start, stalls } => {
                write_track(body, path, *epoch);
                body.push(expired_start.is_some().into());
                expired_start.iter().for_each(|start| body.write_join_point(*start));
                body.write_varint(stalls.len() as u64);
                for stall in stalls {
                    body.write_varint(stall.next_seq.0);
                    body.write_duration(stall.start_age);
                    body.write_duration(stall.end_age);
                }
                MessageType::History
            }
            QueryBody::Overload { source_id, relay, .. } => {
                body.write_u64(*source_id);
                body.write_u64(relay.0);
                MessageType::Overload
            }
            QueryBody::Delivery { path, epoch, relay, state, break_age } => {
                write_track(body, path, *epoch);
                body.write_u64(relay.0);
                body.push(*state as u8);
                break_age.iter().for_each(|age| body.write_duration(*age));
                MessageType::Delivery
            }
            QueryBody::LongOutage { age } => {
                body.write_duration(*age);
                MessageType::LongOutage
            }
            QueryBody::Outage(Outage { prefix, relay_id, is_isolation, age }) => {
                body.write_text(prefix.as_str());
                body.write_text(relay_id);
                body.push((*is_isolation).into());
                age.iter().for_each(|age| body.write_duration(*age));
                MessageType::Outage
            }
            QueryBody::Probe { is_padded } => {
                body.push((*is_padded).into());
                MessageType::Probe
            }
            QueryBody::UplinkProbe { route, is_padded } => {
                write_sessions(body, route);
                write_padding(body, *is_padded);
                MessageType::UplinkProbe
            }
            QueryBody::Padding { is_padded } => {
                write_padding(body, *is_padded);
                MessageType::Padding
            }
            QueryBody::Recall { prefix, max_age, cursor } => {
                body.write_text(prefix.as_str());
                body.write_duration(*max_age);
                body.write_varint(*cursor);
                MessageType::Recall
            }
            QueryBody::Tombstones { entries, next_cursor, complete_age } => {
                body.write_varint(entries.len() as u64);
                for entry in entries {
                    write_track(body, &entry.path, entry.epoch);
                    body.write_varint(entry.group_count);
                    body.write_duration(entry.end_age);
                    body.push(entry.is_ended.into());
                }
                body.write_varint(*next_cursor);
                body.write_duration(*complete_age);
                MessageType::Tombstones
            }
        }
    }

    pub(super) fn decode(message_type: MessageType, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (mut query_id, scope) = (reader.read_varint()?, reader.read_scope()?);
        let return_path = read_sessions(reader, "return_path length", MAX_QUERY_HOPS)?;
        let body = match message_type {
            MessageType::Seek => QueryBody::Seek {
                path: reader.read_path()?,
                epoch: Epoch(reader.read_u64()?),
                target: match reader.read_bool("is_group")? {
                    true => SeekTarget::Group(reader.read_bounded("group", MAX_SEQ)?),
                    false => SeekTarget::Age(reader.read_duration("age")?),
                },
            },
            MessageType::Position => QueryBody::Position {
                path: reader.read_path()?,
                epoch: Epoch(reader.read_u64()?),
                start: reader.read_join_point()?,
                is_retained: reader.read_bool("is_retained")?,
                end_seq: reader.read_seq("end_seq")?,
            },
            MessageType::History => QueryBody::History {
                path: reader.read_path()?,
                epoch: Epoch(reader.read_u64()?),
                expired_start: reader
                    .read_bool("is_expired")?
                    .then(|| reader.read_join_point())
                    .transpose()?,
                stalls: reader.read_list(read_stall)?,
            },
            MessageType::Overload => QueryBody::Overload {
                source_id: reader.read_u64()?,
                relay: OriginId(reader.read_u64()?),
                throughput: std::mem::take(&mut query_id),
            },
            MessageType::Delivery => QueryBody::Delivery {
                path: reader.read_path()?,
                epoch: Epoch(reader.read_u64()?),
                relay: OriginId(reader.read_u64()?),
                state: DeliveryState::from_repr(
                    reader.read_bounded("state", DeliveryState::LostAtJoin as u64)? as u8,
                )
                .expect("`state` is bounded"),
                break_age: (!reader.is_empty()).then(|| reader.read_duration("break_age")).transpose()?,
            },
            MessageType::LongOutage => QueryBody::LongOutage { age: reader.read_duration("age")? },
            MessageType::Outage => QueryBody::Outage(Outage {
                prefix: reader.read_path()?,
                relay_id: reader.read_text("relay id length", MAX_RELAY_ID_BYTES)?.into(),
                is_isolation: reader.read_bool("is_isolation")?,
                age: (!reader.is_empty()).then(|| reader.read_duration("age")).transpose()?,
            }),
            MessageType::Probe => QueryBody::Probe { is_padded: reader.read_bool("is_padded")? },
            MessageType::UplinkProbe => QueryBody::UplinkProbe {
                route: read_sessions(reader, "route length", MAX_PROBE_ROUTE_LENGTH)?,
                is_padded: read_padding(reader)?,
            },
            MessageType::Padding => QueryBody::Padding { is_padded: read_padding(reader)? },
            MessageType::Recall => QueryBody::Recall {
                prefix: reader.read_path()?,
                max_age: reader.read_duration("max_age")?,
                cursor: reader.read_varint()?,
            },
            _ => QueryBody::Tombstones {
                entries: reader.read_list(read_tombstone)?,
                next_cursor: reader.read_varint()?,
                complete_age: reader.read_duration("complete_age")?,
            },
        };
        Ok(Self { query_id, scope, return_path, body })
    }
}

fn write_sessions(body: &mut Vec<u8>, sessions: &[SessionId]) {
    body.write_varint(sessions.len() as u64);
    sessions.iter().for_each(|session| body.write_u64(session.0));
}

fn read_sessions(
    reader: &mut Reader<'_>,
    field: &'static str,
    max_count: usize,
) -> Result<Vec<SessionId>, WireError> {
    (0..reader.read_bounded(field, max_count as u64)?).map(|_| reader.read_u64().map(SessionId)).collect()
}

fn write_padding(body: &mut Vec<u8>, is_padded: bool) {
    body.push(is_padded.into());
    body.resize(body.len() + usize::from(is_padded) * PADDING_BYTES, 0);
}

/// Returns `is_padded`.
fn read_padding(reader: &mut Reader<'_>) -> Result<bool, WireError> {
    let is_padded = reader.read_bool("is_padded")?;
    reader.read_bytes(usize::from(is_padded) * PADDING_BYTES)?;
    Ok(is_padded)
}

fn write_track(body: &mut Vec<u8>, path: &Path, epoch: Epoch) {
    body.write_text(path.as_str());
    body.write_u64(epoch.0);
}

fn read_stall(reader: &mut Reader<'_>) -> Result<PastStall, WireError> {
    Ok(PastStall {
        next_seq: reader.read_seq("next_seq")?,
        start_age: reader.read_duration("start_age")?,
        end_age: reader.read_duration("end_age")?,
    })
}

fn read_tombstone(reader: &mut Reader<'_>) -> Result<Tombstone, WireError> {
    Ok(Tombstone {
        path: reader.read_path()?,
        epoch: Epoch(reader.read_u64()?),
        group_count: reader.read_varint()?,
        end_age: reader.read_duration("end_age")?,
        is_ended: reader.read_bool("is_ended")?,
    })
}
