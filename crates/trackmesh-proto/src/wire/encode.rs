//! Message encoding. No body exceeds [`MAX_MESSAGE_BYTES`]: `EDIT` and `UNPARK` are split, and text is
//! truncated. `GRANT` and `ROUTING` cannot be, so their senders bound them.

use std::ops::Range;
use std::time::Duration;

use super::message::{MessageType, WATCH_FLAG};
use super::{Edit, JoinPoint, Message, PlaneKind, PlaneMessage, SessionMessage, UnparkRun, VERSION, Writer};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_SEQ, MAX_TOKEN_BYTES};
use crate::time::to_micros;
use crate::{Alias, OriginFilter, Prefix, Seq};

/// Holds a close description that names two paths of the maximum length.
pub(super) const MAX_DETAIL_BYTES: usize = 4096;
/// A header, a zero count and a join point.
const MAX_UNPARK_RUN_BYTES: usize = 9 + 1 + 2 * 9;
/// `edit_id`, `is_last`, `origin` and two counts.
const MAX_EDIT_FIELD_BYTES: usize = 9 + 1 + 8 + 2 * 3;

impl Message<'_> {
    /// Appends the message to `output`, as several if it is too large for one.
    ///
    /// # Panics
    ///
    /// If a `GRANT`, a `ROUTING` message or the payload of a record exceeds its limit.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Record(record) => record.encode(output),
            Self::Session(message) => message.encode(output),
            Self::Plane(plane, message) => message.encode(*plane, output),
        }
    }
}

impl SessionMessage<'_> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_framed(output, 0, |body| self.encode_body(body));
    }

    pub(crate) fn count_body_bytes(&self) -> usize {
        let mut body = Vec::new();
        self.encode_body(&mut body);
        body.len()
    }

    fn encode_body(&self, body: &mut Vec<u8>) -> MessageType {
        match self {
            Self::Hello(hello) => {
                body.write_varint(VERSION);
                body.push(hello.kind as u8);
                write_truncated(body, &hello.name, MAX_NAME_BYTES);
                body.write_u64(hello.origin.map_or(OriginFilter::ANY, OriginFilter::from).0);
                body.write_u64(hello.session_number);
                body.write_varint(hello.link_cost.map_or(0, u64::from));
                write_duration(
                    body,
                    hello.max_lag.map_or(Duration::ZERO, |lag| lag.max(Duration::from_micros(1))),
                );
                body.push(hello.has_fallback.into());
                write_truncated(body, &hello.admin_address, MAX_NAME_BYTES);
                write_truncated(body, &hello.token.0, MAX_TOKEN_BYTES);
                MessageType::Hello
            }
            Self::Close(reason) => {
                body.push(reason.code as u8);
                write_truncated(body, &reason.detail, MAX_DETAIL_BYTES);
                MessageType::Close
            }
            Self::Ack { bytes_read } => {
                body.write_varint(*bytes_read);
                MessageType::Ack
            }
            Self::Ping => MessageType::Ping,
            Self::Token(token) => {
                write_truncated(body, &token.0, MAX_TOKEN_BYTES);
                MessageType::Token
            }
            Self::Grant(prefixes) => {
                write_prefixes(body, prefixes.len(), prefixes.iter());
                MessageType::Grant
            }
            Self::LinkCost(cost) => {
                body.write_varint(cost.map_or(0, u64::from));
                MessageType::LinkCost
            }
            Self::Routing(bytes) => {
                body.extend_from_slice(bytes);
                MessageType::Routing
            }
        }
    }
}

impl PlaneMessage {
    pub fn encode(&self, plane: PlaneKind, output: &mut Vec<u8>) {
        let flags = if plane == PlaneKind::Watch { WATCH_FLAG } else { 0 };
        let mut items = match self {
            Self::Edit { edit, .. } => 0..edit.remove.len() + edit.add.len(),
            Self::Unpark { runs, .. } => 0..runs.len(),
            _ => 0..0,
        };
        loop {
            write_framed(output, flags, |body| self.encode_body(body, &mut items));
            if items.is_empty() {
                return;
            }
        }
    }

    /// `items` has the indexes of the unwritten prefixes or runs, and advances past those that fit.
    fn encode_body(&self, body: &mut Vec<u8>, items: &mut Range<usize>) -> MessageType {
        match self {
            Self::Edit { edit_id, is_last, edit } => {
                let lists = take_edit_part(edit, items);
                body.write_varint(edit_id.0);
                body.push((*is_last && items.start == items.end).into());
                body.write_u64(edit.origin.0);
                lists.iter().for_each(|prefixes| write_prefixes(body, prefixes.len(), prefixes.iter()));
                MessageType::Edit
            }
            Self::Marker { edit_id } => {
                body.write_varint(edit_id.0);
                MessageType::Marker
            }
            Self::Synced { origin, prefix } => {
                body.write_u64(origin.0);
                body.write_text(prefix.as_str());
                MessageType::Synced
            }
            Self::Resume { path, epoch, seq } => {
                body.write_text(path.as_str());
                body.write_u64(epoch.0);
                body.write_varint(seq.0);
                MessageType::Resume
            }
            Self::Announce(announce) => {
                body.write_u64(announce.origin.0);
                body.write_varint(announce.alias.0);
                body.write_text(announce.path.as_str());
                body.write_u64(announce.epoch.0);
                write_duration(body, announce.age);
                write_join_point(body, announce.join);
                body.push(u8::from(announce.is_ended) | u8::from(announce.is_detached) << 1);
                body.write_varint(announce.next_seq.0);
                MessageType::Announce
            }
            Self::Unpark { origin, runs } => {
                let max_length = body.len() + MAX_MESSAGE_BYTES;
                body.write_u64(origin.0);
                items.start += write_unpark_runs(body, &runs[items.clone()], max_length);
                MessageType::Unpark
            }
            Self::Withdraw { origin, alias } => {
                body.write_u64(origin.0);
                body.write_varint(alias.0);
                MessageType::Withdraw
            }
            Self::Fetch(fetch) => {
                body.write_varint(fetch.range.fetch_id.0);
                body.write_u64(fetch.range.origin.0);
                body.write_text(fetch.path.as_str());
                body.write_u64(fetch.epoch.0);
                write_seqs(body, &fetch.range.seqs);
                MessageType::Fetch
            }
            Self::Repair { fetch_id, alias, seqs } => {
                body.write_varint(fetch_id.0);
                body.write_varint(alias.0);
                write_seqs(body, seqs);
                MessageType::Repair
            }
            Self::Gap { fetch_id, alias, gap } => {
                body.write_varint(fetch_id.unwrap_or_default().0);
                body.write_varint(alias.0);
                write_seqs(body, &gap.seqs);
                body.write_varint(gap.first_group);
                body.write_varint(gap.last_group);
                body.push(gap.reason as u8);
                MessageType::Gap
            }
            Self::Cancelled { fetch_id } => {
                body.write_varint(fetch_id.0);
                MessageType::Cancelled
            }
        }
    }
}

/// Writes a type byte, a length and the body that `encode_body` appends.
fn write_framed(output: &mut Vec<u8>, flags: u8, encode_body: impl FnOnce(&mut Vec<u8>) -> MessageType) {
    let start = output.len();
    output.extend_from_slice(&[0, 0]);
    output[start] = encode_body(output) as u8 | flags;
    let body_length = output.len() - start - 2;
    if body_length < 0x80 {
        output[start + 1] = body_length as u8;
    } else {
        assert!(
            body_length <= MAX_MESSAGE_BYTES,
            "message of type {:#04x} has {body_length} bytes, the limit is {MAX_MESSAGE_BYTES}",
            output[start]
        );
        let mut length_bytes = Vec::new();
        length_bytes.write_varint(body_length as u64);
        output.splice(start + 1..start + 2, length_bytes);
    }
}

fn write_truncated(body: &mut Vec<u8>, text: &str, max_bytes: usize) {
    body.write_text(&text[..text.floor_char_boundary(max_bytes)]);
}

fn write_duration(body: &mut Vec<u8>, duration: Duration) {
    body.write_varint(to_micros(duration).min(MAX_SEQ));
}

fn write_prefixes<'a>(body: &mut Vec<u8>, count: usize, prefixes: impl Iterator<Item = &'a Prefix>) {
    body.write_varint(count as u64);
    prefixes.for_each(|prefix| body.write_text(prefix.as_str()));
}

fn write_join_point(body: &mut Vec<u8>, join: JoinPoint) {
    body.write_varint(join.seq.0);
    body.write_varint(join.group);
}

fn write_seqs(body: &mut Vec<u8>, seqs: &Range<Seq>) {
    body.write_varint(seqs.start.0);
    body.write_varint(seqs.end - seqs.start);
}

/// Returns the next `remove` and `add` lists that fit in one message, and advances `items` past them.
fn take_edit_part<'a>(edit: &'a Edit, items: &mut Range<usize>) -> [&'a [Prefix]; 2] {
    let (start, remove_count, mut byte_count) = (items.start, edit.remove.len(), MAX_EDIT_FIELD_BYTES);
    let prefixes = edit.remove.iter().chain(&edit.add).skip(start).take_while(|prefix| {
        let length = prefix.as_str().len();
        byte_count += length + if length < 0x80 { 1 } else { 2 };
        byte_count <= MAX_MESSAGE_BYTES
    });
    let end = start + prefixes.count();
    items.start = end;
    [
        &edit.remove[start.min(remove_count)..end.min(remove_count)],
        &edit.add[start.saturating_sub(remove_count)..end.saturating_sub(remove_count)],
    ]
}

/// Writes runs while `body` is certain to stay within `max_length`, and returns how many.
fn write_unpark_runs(body: &mut Vec<u8>, runs: &[UnparkRun], max_length: usize) -> usize {
    let mut next_alias = Alias(0);
    for (index, run) in runs.iter().enumerate() {
        if body.len() + MAX_UNPARK_RUN_BYTES > max_length {
            return index;
        }
        let is_single = run.count == 1 && run.join.is_none();
        body.write_varint((run.alias - next_alias) << 1 | u64::from(!is_single));
        if let Some(join) = run.join {
            body.push(0);
            write_join_point(body, join);
        } else if !is_single {
            body.write_varint(run.count);
        }
        next_alias = run.alias + run.count;
    }
    runs.len()
}
