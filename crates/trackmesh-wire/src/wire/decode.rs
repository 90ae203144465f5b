//! Message decoding. Nothing is allocated from a count that the peer supplies.

use super::RouteState;
use crate::OriginId;
use crate::PrefixGapReason;
use crate::Rate;
use crate::wire::Chunk;
use crate::wire::FIRST_OPTIONAL_TYPE;
use crate::wire::Parameters;
use crate::wire::Query;
use std::ops::Range;

use super::chunk::CHUNK_FLAG;
use super::encode::MAX_DETAIL_BYTES;
use super::message::MessageType;
use super::{
    Announce, Edit, Fetch, FetchRange, GapRange, Hello, Message, Reader, Resume, SessionMessage, Token,
    TrackMessage, UnparkRun, WireError,
};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_SEQ, MAX_TOKEN_BYTES};
use crate::{Alias, CloseCode, CloseReason, EditId, Epoch, FetchId, GapReason, Seq};

impl<'a> Message<'a> {
    /// Refuses a session that begins with an optional message, as one of a text protocol does.
    pub fn check_first_byte(first_byte: u8) -> Result<(), WireError> {
        if (FIRST_OPTIONAL_TYPE..CHUNK_FLAG).contains(&first_byte) {
            Err(WireError::InvalidValue { field: "message type", value: first_byte.into() })
        } else {
            Ok(())
        }
    }

    /// Returns the first message of `input` and its length, or `None` if `input` ends inside it.
    #[inline]
    pub fn decode(input: &'a [u8]) -> Result<Option<(Self, usize)>, WireError> {
        let mut reader = Reader::new(input);
        let result = match input.first() {
            Some(flags) if flags & CHUNK_FLAG != 0 => Chunk::decode(&mut reader).map(Self::Chunk),
            _ => match read_frame(&mut reader) {
                Ok((type_byte, body)) => Ok(decode_body(type_byte, body)?),
                Err(error) => Err(error),
            },
        };
        match result {
            Ok(message) => Ok(Some((message, input.len() - reader.len()))),
            Err(WireError::Truncated) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn read_frame<'a>(reader: &mut Reader<'a>) -> Result<(u8, Reader<'a>), WireError> {
    let check_type =
        |value| (value >= FIRST_OPTIONAL_TYPE || MessageType::from_repr(value).is_some()).then_some(value);
    Ok((reader.read_enum("message type", check_type)?, reader.read_body()?))
}

fn decode_body(type_byte: u8, mut body: Reader<'_>) -> Result<Message<'_>, WireError> {
    let reader = &mut body;
    let Some(message_type) = MessageType::from_repr(type_byte) else {
        return Ok(Message::Session(SessionMessage::Unknown {
            message_type: type_byte,
            body: reader.read_remaining(),
        }));
    };
    let message = match message_type {
        MessageType::Hello => Message::Session(SessionMessage::Hello(Hello::decode(reader)?.into())),
        MessageType::Close => Message::Session(SessionMessage::Close(read_reason(reader)?)),
        MessageType::TokenRefused => Message::Session(SessionMessage::TokenRefused(read_reason(reader)?)),
        MessageType::GoAway => {
            Message::Session(SessionMessage::GoAway { deadline: reader.read_duration("deadline")? })
        }
        MessageType::Flush => Message::Session(SessionMessage::Flush { flush_id: reader.read_varint()? }),
        MessageType::Confirm => Message::Session(SessionMessage::Confirm {
            flush_id: reader.read_varint()?,
            is_complete: reader.read_bool("is_complete")?,
        }),
        MessageType::Rate => Message::Session(SessionMessage::Rate {
            alias: Alias(reader.read_varint()?),
            rate: Rate(reader.read_varint()?.min(Rate::MAX.0.into()) as u16),
        }),
        MessageType::Pause => Message::Session(SessionMessage::Pause(super::Pause {
            path: reader.read_path()?,
            epoch: Epoch(reader.read_u64()?),
            seq: reader.read_seq("seq")?,
            duration: reader.read_duration("duration")?,
        })),
        MessageType::Paused => Message::Session(SessionMessage::Paused {
            alias: Alias(reader.read_varint()?),
            next_seq: reader.read_seq("next_seq")?,
        }),
        MessageType::Lag => {
            Message::Session(SessionMessage::Lag { scope: reader.read_scope()?, delay: reader.read_u8()? })
        }
        MessageType::HeartbeatInterval => {
            Message::Session(SessionMessage::HeartbeatInterval(reader.read_duration("interval")?))
        }
        MessageType::RetryAfter => {
            Message::Session(SessionMessage::RetryAfter(reader.read_duration("delay")?))
        }
        MessageType::Busy => Message::Session(SessionMessage::Busy),
        MessageType::HasFallback => Message::Session(SessionMessage::HasFallback),
        MessageType::Backlog => Message::Session(SessionMessage::Backlog(reader.read_duration("duration")?)),
        MessageType::LinkLag => Message::Session(SessionMessage::LinkLag(reader.read_duration("lag")?)),
        MessageType::Handover => Message::Session(SessionMessage::Handover),
        MessageType::Yield => Message::Session(SessionMessage::Yield { source_id: reader.read_u64()? }),
        MessageType::Split => Message::Session(SessionMessage::Split(reader.read_bool("is_split")?)),
        MessageType::Leaf => Message::Session(SessionMessage::Leaf(reader.read_bool("is_leaf")?)),
        MessageType::Overdue => {
            let (scope, mut tracks) = (reader.read_scope()?, Vec::new());
            // Further tracks remain unread, which makes the message malformed.
            while !reader.is_empty() && tracks.len() < super::Overdue::MAX_TRACK_COUNT {
                tracks.push((Alias(reader.read_varint()?), reader.read_u8()?));
            }
            Message::Session(SessionMessage::Overdue(super::Overdue { scope, tracks }))
        }
        MessageType::Batching => Message::Session(SessionMessage::Batching(super::Batching {
            interval: reader.read_duration("interval")?,
            has_long_link: reader.read_bool("has_long_link")?,
        })),
        MessageType::HostLoad => Message::Session(SessionMessage::HostLoad(super::HostLoad {
            input_delay: reader.read_duration("input_delay")?,
            run_percent: reader.read_u8()?,
            is_slow: reader.read_bool("is_slow")?,
        })),
        MessageType::Health => {
            let is_short_of_cpu = reader.read_bool("is_short_of_cpu")?;
            let has_saturated_upstreams = reader.read_bool("has_saturated_upstreams")?;
            let (full_uplink_rank, shortage_distance) = match reader.read_bool("has_full_uplink")? {
                true => (Some(reader.read_u8()?), 0),
                false => (None, reader.read_u8()?),
            };
            let health = super::Health {
                is_short_of_cpu,
                has_saturated_upstreams,
                full_uplink_rank,
                shortage_distance,
            };
            Message::Session(SessionMessage::Health(health))
        }
        MessageType::Clock => Message::Session(SessionMessage::Clock {
            time_ms: reader.read_varint()?,
            delay: reader.read_u8()?,
        }),
        MessageType::Partition => Message::Session(SessionMessage::Partition(reader.read_origin()?)),
        MessageType::Deny => Message::Session(SessionMessage::Deny {
            path: reader.read_path()?,
            epoch: Epoch(reader.read_u64()?),
            is_denied: reader.read_bool("is_denied")?,
        }),
        MessageType::Denials => Message::Session(SessionMessage::Denials {
            is_returned: reader.read_bool("is_returned")?,
            entries: reader.read_list(|reader| {
                let (prefix, is_lifted) = (reader.read_path()?, reader.read_bool("is_lifted")?);
                let lift_age = is_lifted.then(|| reader.read_duration("lift_age")).transpose()?;
                Ok(super::DenialEntry { prefix, lift_age })
            })?,
        }),
        MessageType::Refuse => Message::Session(SessionMessage::Refuse {
            scope: reader.read_scope()?,
            path: reader.read_path()?,
        }),
        MessageType::Seek
        | MessageType::Position
        | MessageType::History
        | MessageType::Recall
        | MessageType::Tombstones
        | MessageType::Overload
        | MessageType::Probe
        | MessageType::UplinkProbe
        | MessageType::Padding
        | MessageType::Delivery
        | MessageType::Outage
        | MessageType::LongOutage => {
            Message::Session(SessionMessage::Query(Query::decode(message_type, reader)?.into()))
        }
        MessageType::PrefixGap => Message::Session(SessionMessage::PrefixGap {
            prefixes: reader.read_list(Reader::read_path)?,
            age: reader.read_duration("age")?,
            reason: PrefixGapReason::from_repr(reader.read_u8()?).unwrap_or(PrefixGapReason::Expired),
        }),
        MessageType::OriginStop => Message::Session(SessionMessage::OriginStop {
            origin: OriginId(reader.read_u64()?),
            age: reader.read_duration("age")?,
        }),
        MessageType::OriginDrain => {
            Message::Session(SessionMessage::OriginDrain(OriginId(reader.read_u64()?)))
        }
        MessageType::RelayCrash => Message::Session(SessionMessage::RelayCrash {
            origin: OriginId(reader.read_u64()?),
            age: reader.read_duration("age")?,
        }),
        MessageType::LastPartition => Message::Session(SessionMessage::LastPartition {
            partition: reader.read_origin()?,
            age: reader.read_duration("age")?,
        }),
        MessageType::Expiry => Message::Session(SessionMessage::Expiry(super::Expiry {
            origin: OriginId(reader.read_u64()?),
            prefix: reader.read_path()?,
            claims_version: reader.read_varint()?,
            age: reader.read_duration("age")?,
            is_missed: reader.read_bool("is_missed")?,
            lifetime: (!reader.is_empty()).then(|| reader.read_duration("lifetime")).transpose()?,
        })),
        MessageType::Ack => Message::Session(SessionMessage::Ack { bytes_read: reader.read_varint()? }),
        MessageType::Ping => Message::Session(SessionMessage::Ping),
        MessageType::Token => Message::Session(SessionMessage::Token(read_token(reader)?)),
        MessageType::PublishGrant => {
            Message::Session(SessionMessage::PublishGrant(reader.read_list(Reader::read_path)?))
        }
        MessageType::Grant => Message::Session(SessionMessage::Grant(reader.read_list(Reader::read_path)?)),
        MessageType::Certificate => {
            Message::Session(SessionMessage::Certificate(reader.read_remaining().into()))
        }
        MessageType::Limits => Message::Session(SessionMessage::Limits {
            max_entries: reader.read_u64()?,
            max_share_prefixes: reader.read_u64()?,
            max_lag: reader.read_bool("has_max_lag")?.then(|| reader.read_duration("max_lag")).transpose()?,
        }),
        MessageType::LinkCost => Message::Session(SessionMessage::LinkCost(read_link_cost(reader)?)),
        MessageType::Routing => Message::Session(SessionMessage::Routing(reader.read_remaining())),
        MessageType::Edit => Message::Track(TrackMessage::Edit {
            edit_id: EditId(reader.read_varint()?),
            is_last: reader.read_bool("is_last")?,
            edit: Edit {
                scope: reader.read_scope()?,
                remove: reader.read_list(Reader::read_path)?,
                add: reader.read_list(Reader::read_path)?,
                parameters: Parameters::decode_unknown(reader)?,
            },
        }),
        MessageType::Marker => {
            Message::Track(TrackMessage::Marker { edit_id: EditId(reader.read_varint()?) })
        }
        MessageType::Synced => {
            Message::Track(TrackMessage::Synced { scope: reader.read_scope()?, prefix: reader.read_path()? })
        }
        MessageType::Resume => Message::Track(TrackMessage::Resume(Resume {
            path: reader.read_path()?,
            epoch: Epoch(reader.read_u64()?),
            seq: reader.read_seq("seq")?,
            is_required: reader.read_bool("is_required")?,
        })),
        MessageType::Announce => Message::Track(TrackMessage::Announce(Announce::decode(reader)?)),
        MessageType::Unpark => Message::Track(TrackMessage::Unpark {
            scope: reader.read_scope()?,
            state: RouteState::decode(reader)?,
            runs: read_unpark_runs(reader)?,
        }),
        MessageType::Withdraw => Message::Track(TrackMessage::Withdraw {
            scope: reader.read_scope()?,
            alias: Alias(reader.read_varint()?),
        }),
        MessageType::Fetch => Message::Track(TrackMessage::Fetch(read_fetch(reader)?)),
        MessageType::Repair => Message::Track(TrackMessage::Repair {
            fetch_id: read_fetch_id(reader)?,
            alias: Alias(reader.read_varint()?),
            seqs: read_seqs(reader)?,
        }),
        MessageType::Gap => Message::Track(read_gap(reader, None)?),
        MessageType::NotCached => Message::Track(read_gap(reader, Some(GapReason::PublisherLost))?),
        MessageType::Cancelled => {
            Message::Track(TrackMessage::Cancelled { fetch_id: FetchId(reader.read_varint()?) })
        }
    };
    body.finish()?;
    // Normalisation can lengthen a path, and these lists cannot be split when they are encoded again.
    if let Message::Session(
        list @ (SessionMessage::Grant(_)
        | SessionMessage::PublishGrant(_)
        | SessionMessage::Query(_)
        | SessionMessage::PrefixGap { .. }),
    ) = &message
        && let byte_count = list.count_body_bytes()
        && byte_count > MAX_MESSAGE_BYTES
    {
        return Err(WireError::MessageTooLarge {
            byte_count: byte_count as u64,
            max_bytes: MAX_MESSAGE_BYTES,
        });
    }
    Ok(message)
}

fn read_fetch(reader: &mut Reader<'_>) -> Result<Fetch, WireError> {
    let (fetch_id, scope) = (read_fetch_id(reader)?, reader.read_scope()?);
    let (path, epoch) = (reader.read_path()?, Epoch(reader.read_u64()?));
    Ok(Fetch { path, epoch, range: FetchRange { fetch_id, scope, seqs: read_seqs(reader)? } })
}

fn read_fetch_id(reader: &mut Reader<'_>) -> Result<FetchId, WireError> {
    read_positive(reader, "fetch_id", MAX_SEQ).map(FetchId)
}

fn read_gap(reader: &mut Reader<'_>, implied_reason: Option<GapReason>) -> Result<TrackMessage, WireError> {
    let (fetch_id, alias) =
        (Some(reader.read_varint()?).filter(|id| *id != 0).map(FetchId), Alias(reader.read_varint()?));
    let gap = GapRange {
        seqs: read_seqs(reader)?,
        first_group: reader.read_bounded("first_group", MAX_SEQ)?,
        last_group: reader.read_bounded("last_group", MAX_SEQ)?,
        reason: match implied_reason {
            Some(reason) => reason,
            None => GapReason::from_repr(reader.read_u8()?).unwrap_or(GapReason::Expired),
        },
    };
    // Only the live stream skips an oversized group (D1). A reader would repeat the fetch indefinitely.
    if fetch_id.is_some() && gap.reason == GapReason::GroupTooLarge {
        return Err(WireError::InvalidValue { field: "gap reason", value: gap.reason as u64 });
    }
    Ok(TrackMessage::Gap { fetch_id, alias, gap })
}

fn read_positive(reader: &mut Reader<'_>, field: &'static str, max_value: u64) -> Result<u64, WireError> {
    match reader.read_bounded(field, max_value)? {
        0 => Err(WireError::InvalidValue { field, value: 0 }),
        value => Ok(value),
    }
}

fn read_reason(reader: &mut Reader<'_>) -> Result<CloseReason, WireError> {
    let code = CloseCode::from_repr(reader.read_u8()?).unwrap_or(CloseCode::Unknown);
    Ok(CloseReason::new(code, reader.read_text("detail length", MAX_DETAIL_BYTES)?))
}

pub(super) fn read_token(reader: &mut Reader<'_>) -> Result<Token, WireError> {
    Ok(Token(reader.read_text("token length", MAX_TOKEN_BYTES)?.into()))
}

pub(super) fn read_link_cost(reader: &mut Reader<'_>) -> Result<Option<u32>, WireError> {
    Ok(Some(reader.read_bounded("link_cost", u32::MAX.into())? as u32).filter(|cost| *cost != 0))
}

fn read_seqs(reader: &mut Reader<'_>) -> Result<Range<Seq>, WireError> {
    let start = reader.read_seq("first_seq")?;
    Ok(start..start + read_positive(reader, "record_count", MAX_SEQ - start.0)?)
}

fn read_unpark_runs(reader: &mut Reader<'_>) -> Result<Vec<UnparkRun>, WireError> {
    let (mut runs, mut next_alias) = (Vec::new(), Alias(0));
    while !reader.is_empty() {
        let header = reader.read_varint()?;
        let alias = next_alias + (header >> 1);
        let run = match if header & 1 == 0 { 1 } else { reader.read_bounded("run length", MAX_SEQ)? } {
            0 => UnparkRun { alias, count: 1, join: Some(reader.read_join_point()?) },
            count => UnparkRun { alias, count, join: None },
        };
        next_alias = alias + run.count;
        if next_alias.0 > MAX_SEQ {
            return Err(WireError::InvalidValue { field: "alias", value: next_alias.0 - 1 });
        }
        runs.push(run);
    }
    Ok(runs)
}
