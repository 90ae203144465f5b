//! Message decoding. Nothing is allocated from a count that the peer supplies.

use std::ops::Range;
use std::time::Duration;

use super::encode::MAX_DETAIL_BYTES;
use super::message::{MessageType, WATCH_FLAG};
use super::record::RECORD_FLAG;
use super::{
    Announce, Edit, Fetch, FetchRange, GapRange, Hello, JoinPoint, Message, PlaneKind, PlaneMessage, Reader,
    Record, SessionMessage, Token, UnparkRun, VERSION, WireError,
};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_SEQ, MAX_TOKEN_BYTES};
use crate::{
    Alias, CloseCode, CloseReason, EditId, Epoch, FetchId, GapReason, OriginFilter, PeerKind, Prefix, Seq,
};

impl<'a> Message<'a> {
    /// Returns the first message of `input` and its length, or `None` if `input` ends inside it.
    #[inline]
    pub fn decode(input: &'a [u8]) -> Result<Option<(Self, usize)>, WireError> {
        let mut reader = Reader::new(input);
        let result = match input.first() {
            Some(flags) if flags & RECORD_FLAG != 0 => Record::decode(&mut reader).map(Self::Record),
            _ => match read_frame(&mut reader) {
                Ok((message_type, plane, body)) => Ok(decode_body(message_type, plane, body)?),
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

fn read_frame<'a>(reader: &mut Reader<'a>) -> Result<(MessageType, PlaneKind, Reader<'a>), WireError> {
    let type_byte = reader.read_u8()?;
    let plane = if type_byte & WATCH_FLAG == 0 { PlaneKind::Data } else { PlaneKind::Watch };
    let message_type = MessageType::from_repr(type_byte & !WATCH_FLAG)
        .filter(|message_type| plane == PlaneKind::Data || *message_type >= MessageType::Edit)
        .ok_or(WireError::InvalidValue { field: "message type", value: type_byte.into() })?;
    let byte_count = reader.read_length(MAX_MESSAGE_BYTES)?;
    Ok((message_type, plane, Reader::new(reader.read_bytes(byte_count)?)))
}

fn decode_body(
    message_type: MessageType,
    plane: PlaneKind,
    mut body: Reader<'_>,
) -> Result<Message<'_>, WireError> {
    let reader = &mut body;
    let in_plane = |message| Message::Plane(plane, message);
    let message = match message_type {
        MessageType::Hello => Message::Session(SessionMessage::Hello(Box::new(read_hello(reader)?))),
        MessageType::Close => Message::Session(SessionMessage::Close(CloseReason::new(
            read_enum(reader, "close code", CloseCode::from_repr)?,
            reader.read_text("detail length", MAX_DETAIL_BYTES)?,
        ))),
        MessageType::Ack => Message::Session(SessionMessage::Ack { bytes_read: reader.read_varint()? }),
        MessageType::Ping => Message::Session(SessionMessage::Ping),
        MessageType::Token => Message::Session(SessionMessage::Token(read_token(reader)?)),
        MessageType::Grant => Message::Session(SessionMessage::Grant(read_prefixes(reader)?)),
        MessageType::LinkCost => Message::Session(SessionMessage::LinkCost(read_link_cost(reader)?)),
        MessageType::Routing => Message::Session(SessionMessage::Routing(reader.read_remaining())),
        MessageType::Edit => in_plane(PlaneMessage::Edit {
            edit_id: EditId(reader.read_varint()?),
            is_last: read_bool(reader, "is_last")?,
            edit: Edit {
                origin: read_origin(reader)?,
                remove: read_prefixes(reader)?,
                add: read_prefixes(reader)?,
            },
        }),
        MessageType::Marker => in_plane(PlaneMessage::Marker { edit_id: EditId(reader.read_varint()?) }),
        MessageType::Synced => {
            in_plane(PlaneMessage::Synced { origin: read_origin(reader)?, prefix: reader.read_path()? })
        }
        MessageType::Resume => in_plane(PlaneMessage::Resume {
            path: reader.read_path()?,
            epoch: Epoch(reader.read_u64()?),
            seq: read_seq(reader, "seq")?,
        }),
        MessageType::Announce => in_plane(PlaneMessage::Announce(read_announce(reader)?)),
        MessageType::Unpark => {
            in_plane(PlaneMessage::Unpark { origin: read_origin(reader)?, runs: read_unpark_runs(reader)? })
        }
        MessageType::Withdraw => in_plane(PlaneMessage::Withdraw {
            origin: read_origin(reader)?,
            alias: Alias(reader.read_varint()?),
        }),
        MessageType::Fetch => in_plane(PlaneMessage::Fetch(read_fetch(reader)?)),
        MessageType::Repair => in_plane(PlaneMessage::Repair {
            fetch_id: read_fetch_id(reader)?,
            alias: Alias(reader.read_varint()?),
            seqs: read_seqs(reader)?,
        }),
        MessageType::Gap => in_plane(read_gap(reader)?),
        MessageType::Cancelled => {
            in_plane(PlaneMessage::Cancelled { fetch_id: FetchId(reader.read_varint()?) })
        }
    };
    body.finish()?;
    Ok(message)
}

fn read_fetch(reader: &mut Reader<'_>) -> Result<Fetch, WireError> {
    let (fetch_id, origin) = (read_fetch_id(reader)?, read_origin(reader)?);
    let (path, epoch) = (reader.read_path()?, Epoch(reader.read_u64()?));
    Ok(Fetch { path, epoch, range: FetchRange { fetch_id, origin, seqs: read_seqs(reader)? } })
}

fn read_fetch_id(reader: &mut Reader<'_>) -> Result<FetchId, WireError> {
    read_positive(reader, "fetch_id", MAX_SEQ).map(FetchId)
}

fn read_seq(reader: &mut Reader<'_>, field: &'static str) -> Result<Seq, WireError> {
    reader.read_bounded(field, MAX_SEQ).map(Seq)
}

fn read_gap(reader: &mut Reader<'_>) -> Result<PlaneMessage, WireError> {
    let (fetch_id, alias) =
        (Some(reader.read_varint()?).filter(|id| *id != 0).map(FetchId), Alias(reader.read_varint()?));
    let gap = GapRange {
        seqs: read_seqs(reader)?,
        first_group: reader.read_bounded("first_group", MAX_SEQ)?,
        last_group: reader.read_bounded("last_group", MAX_SEQ)?,
        reason: read_enum(reader, "gap reason", GapReason::from_repr)?,
    };
    // Only the live stream skips an oversized group (D1). A reader would repeat the fetch indefinitely.
    if fetch_id.is_some() && gap.reason == GapReason::GroupTooLarge {
        return Err(WireError::InvalidValue { field: "gap reason", value: gap.reason as u64 });
    }
    Ok(PlaneMessage::Gap { fetch_id, alias, gap })
}

fn read_hello(reader: &mut Reader<'_>) -> Result<Hello, WireError> {
    let version = reader.read_varint()?;
    if version != VERSION {
        return Err(WireError::UnsupportedVersion { version });
    }
    Ok(Hello {
        kind: read_enum(reader, "peer kind", PeerKind::from_repr)?,
        name: reader.read_text("name length", MAX_NAME_BYTES)?.into(),
        origin: read_origin(reader)?.get_origin(),
        session_number: reader.read_u64()?,
        link_cost: read_link_cost(reader)?,
        max_lag: Some(Duration::from_micros(reader.read_bounded("max_lag", MAX_SEQ)?))
            .filter(|lag| !lag.is_zero()),
        has_fallback: read_bool(reader, "has_fallback")?,
        admin_address: reader.read_text("admin_address length", MAX_NAME_BYTES)?.into(),
        token: read_token(reader)?,
    })
}

fn read_enum<T>(
    reader: &mut Reader<'_>,
    field: &'static str,
    from_repr: fn(u8) -> Option<T>,
) -> Result<T, WireError> {
    let value = reader.read_u8()?;
    from_repr(value).ok_or(WireError::InvalidValue { field, value: value.into() })
}

fn read_bool(reader: &mut Reader<'_>, field: &'static str) -> Result<bool, WireError> {
    read_enum(reader, field, |value| (value <= 1).then_some(value == 1))
}

fn read_positive(reader: &mut Reader<'_>, field: &'static str, max_value: u64) -> Result<u64, WireError> {
    match reader.read_bounded(field, max_value)? {
        0 => Err(WireError::InvalidValue { field, value: 0 }),
        value => Ok(value),
    }
}

fn read_origin(reader: &mut Reader<'_>) -> Result<OriginFilter, WireError> {
    reader.read_u64().map(OriginFilter)
}

fn read_token(reader: &mut Reader<'_>) -> Result<Token, WireError> {
    Ok(Token(reader.read_text("token length", MAX_TOKEN_BYTES)?.into()))
}

fn read_link_cost(reader: &mut Reader<'_>) -> Result<Option<u32>, WireError> {
    Ok(Some(reader.read_bounded("link_cost", u32::MAX.into())? as u32).filter(|cost| *cost != 0))
}

fn read_prefixes<T: FromIterator<Prefix>>(reader: &mut Reader<'_>) -> Result<T, WireError> {
    let mut indexes = 0..reader.read_varint()?;
    std::iter::from_fn(|| indexes.next().map(|_| reader.read_path())).collect()
}

fn read_announce(reader: &mut Reader<'_>) -> Result<Announce, WireError> {
    let origin = read_origin(reader)?;
    let alias = Alias(reader.read_bounded("alias", MAX_SEQ - 1)?);
    let (path, epoch) = (reader.read_path()?, Epoch(reader.read_u64()?));
    let age = Duration::from_micros(reader.read_bounded("age", MAX_SEQ)?);
    let (join, flags) = (read_join_point(reader)?, reader.read_bounded("flags", 3)?);
    let (is_ended, is_detached) = (flags & 1 != 0, flags & 2 != 0);
    let next_seq = read_seq(reader, "next_seq")?;
    Ok(Announce { origin, alias, path, epoch, age, join, is_ended, is_detached, next_seq })
}

fn read_join_point(reader: &mut Reader<'_>) -> Result<JoinPoint, WireError> {
    Ok(JoinPoint { seq: read_seq(reader, "join_seq")?, group: reader.read_bounded("join_group", MAX_SEQ)? })
}

fn read_seqs(reader: &mut Reader<'_>) -> Result<Range<Seq>, WireError> {
    let start = read_seq(reader, "first_seq")?;
    Ok(start..start + read_positive(reader, "record_count", MAX_SEQ - start.0)?)
}

fn read_unpark_runs(reader: &mut Reader<'_>) -> Result<Vec<UnparkRun>, WireError> {
    let (mut runs, mut next_alias) = (Vec::new(), Alias(0));
    while !reader.is_empty() {
        let header = reader.read_varint()?;
        let alias = next_alias + (header >> 1);
        let run = match if header & 1 == 0 { 1 } else { reader.read_bounded("run length", MAX_SEQ)? } {
            0 => UnparkRun { alias, count: 1, join: Some(read_join_point(reader)?) },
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
