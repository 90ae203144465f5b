//! Message encoding. No body exceeds [`MAX_MESSAGE_BYTES`]: `EDIT` and `UNPARK` are split, and text is
//! truncated. The senders of other messages bound them.

use crate::GapReason;
use std::ops::Range;

use super::message::MessageType;
use super::{Edit, Message, Resume, SessionMessage, TrackMessage, UnparkRun, Writer};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_TOKEN_BYTES};
use crate::{Alias, Prefix, Seq};

/// Holds a close description that names two paths of the maximum length.
pub(super) const MAX_DETAIL_BYTES: usize = 4096;
/// A header, a zero count and a join point.
const MAX_UNPARK_RUN_BYTES: usize = 9 + 1 + 2 * 9;
/// `edit_id`, `is_last`, `scope`, two counts and the parameters.
const MAX_EDIT_FIELD_BYTES: usize = 9 + 1 + 8 + 2 * 3 + crate::limits::MAX_PARAMETER_BYTES;

impl Message<'_> {
    /// Appends the message to `output`, as several if it is too large for one.
    ///
    /// # Panics
    ///
    /// If a message that cannot be split exceeds the limit.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Chunk(chunk) => _ = chunk.encode(output),
            Self::Session(message) => message.encode(output),
            Self::Track(message) => message.encode(output),
        }
    }
}

impl SessionMessage<'_> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_framed(|body| self.encode_body(body));
    }

    pub fn count_body_bytes(&self) -> usize {
        let mut body = Vec::new();
        self.encode_body(&mut body);
        body.len()
    }

    fn encode_body(&self, body: &mut Vec<u8>) -> u8 {
        let message_type = match self {
            Self::Hello(hello) => {
                hello.encode(body);
                MessageType::Hello
            }
            Self::Close(reason) | Self::TokenRefused(reason) => {
                body.push(reason.code as u8);
                write_truncated(body, &reason.detail, MAX_DETAIL_BYTES);
                if matches!(self, Self::Close(_)) { MessageType::Close } else { MessageType::TokenRefused }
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
            Self::PublishGrant(prefixes) => {
                write_prefixes(body, prefixes.len(), prefixes.iter());
                MessageType::PublishGrant
            }
            Self::Certificate(proof) => {
                body.extend_from_slice(proof);
                MessageType::Certificate
            }
            Self::Limits { max_entries, max_share_prefixes, max_lag } => {
                body.write_u64(*max_entries);
                body.write_u64(*max_share_prefixes);
                body.push(max_lag.is_some().into());
                max_lag.inspect(|max_lag| body.write_duration(*max_lag));
                MessageType::Limits
            }
            Self::LinkCost(cost) => {
                body.write_varint(cost.map_or(0, u64::from));
                MessageType::LinkCost
            }
            Self::Routing(bytes) => {
                body.extend_from_slice(bytes);
                MessageType::Routing
            }
            Self::GoAway { deadline } => {
                body.write_duration(*deadline);
                MessageType::GoAway
            }
            Self::Flush { flush_id } => {
                body.write_varint(*flush_id);
                MessageType::Flush
            }
            Self::Confirm { flush_id, is_complete } => {
                body.write_varint(*flush_id);
                body.push((*is_complete).into());
                MessageType::Confirm
            }
            Self::Partition(origin) => {
                body.write_u64(origin.map_or(0, |origin| origin.0));
                MessageType::Partition
            }
            Self::Deny { path, epoch, is_denied } => {
                body.write_text(path.as_str());
                body.write_u64(epoch.0);
                body.push((*is_denied).into());
                MessageType::Deny
            }
            Self::Denials { is_returned, entries } => {
                body.push((*is_returned).into());
                body.write_varint(entries.len() as u64);
                for entry in entries {
                    body.write_text(entry.prefix.as_str());
                    body.push(entry.lift_age.is_some().into());
                    entry.lift_age.inspect(|age| body.write_duration(*age));
                }
                MessageType::Denials
            }
            Self::Refuse { scope, path } => {
                body.write_u64(scope.0);
                body.write_text(path.as_str());
                MessageType::Refuse
            }
            Self::Rate { alias, rate } => {
                body.write_varint(alias.0);
                body.write_varint(rate.0.into());
                MessageType::Rate
            }
            Self::Pause(pause) => {
                body.write_text(pause.path.as_str());
                body.write_u64(pause.epoch.0);
                body.write_varint(pause.seq.0);
                body.write_duration(pause.duration);
                MessageType::Pause
            }
            Self::Paused { alias, next_seq } => {
                body.write_varint(alias.0);
                body.write_varint(next_seq.0);
                MessageType::Paused
            }
            Self::Lag { scope, delay } => {
                body.write_u64(scope.0);
                body.push(*delay);
                MessageType::Lag
            }
            Self::HeartbeatInterval(interval) => {
                body.write_duration(*interval);
                MessageType::HeartbeatInterval
            }
            Self::RetryAfter(delay) => {
                body.write_duration(*delay);
                MessageType::RetryAfter
            }
            Self::Busy => MessageType::Busy,
            Self::HasFallback => MessageType::HasFallback,
            Self::Backlog(duration) => {
                body.write_duration(*duration);
                MessageType::Backlog
            }
            Self::LinkLag(lag) => {
                body.write_duration(*lag);
                MessageType::LinkLag
            }
            Self::Batching(batching) => {
                body.write_duration(batching.interval);
                body.push(batching.has_long_link.into());
                MessageType::Batching
            }
            Self::HostLoad(load) => {
                body.write_duration(load.input_delay);
                body.extend([load.run_percent, load.is_slow.into()]);
                MessageType::HostLoad
            }
            Self::Yield { source_id } => {
                body.write_u64(*source_id);
                MessageType::Yield
            }
            Self::Handover => MessageType::Handover,
            Self::Split(is_split) => {
                body.push((*is_split).into());
                MessageType::Split
            }
            Self::Leaf(is_leaf) => {
                body.push((*is_leaf).into());
                MessageType::Leaf
            }
            Self::Overdue(overdue) => {
                body.write_u64(overdue.scope.0);
                for (alias, delay) in &overdue.tracks {
                    body.write_varint(alias.0);
                    body.push(*delay);
                }
                MessageType::Overdue
            }
            Self::Health(health) => {
                body.extend([health.is_short_of_cpu, health.has_saturated_upstreams].map(u8::from));
                body.extend(health.full_uplink_rank.map_or([0, health.shortage_distance], |rank| [1, rank]));
                MessageType::Health
            }
            Self::Clock { time_ms, delay } => {
                body.write_varint(*time_ms);
                body.push(*delay);
                MessageType::Clock
            }
            Self::Query(query) => query.encode(body),
            Self::PrefixGap { prefixes, age, reason } => {
                write_prefixes(body, prefixes.len(), prefixes.iter());
                body.write_duration(*age);
                body.push(*reason as u8);
                MessageType::PrefixGap
            }
            Self::OriginStop { origin, age } => {
                body.write_u64(origin.0);
                body.write_duration(*age);
                MessageType::OriginStop
            }
            Self::RelayCrash { origin, age } => {
                body.write_u64(origin.0);
                body.write_duration(*age);
                MessageType::RelayCrash
            }
            Self::OriginDrain(origin) => {
                body.write_u64(origin.0);
                MessageType::OriginDrain
            }
            Self::LastPartition { partition, age } => {
                body.write_u64(partition.map_or(0, |origin| origin.0));
                body.write_duration(*age);
                MessageType::LastPartition
            }
            Self::Expiry(super::Expiry { origin, prefix, claims_version, age, is_missed, lifetime }) => {
                body.write_u64(origin.0);
                body.write_text(prefix.as_str());
                body.write_varint(*claims_version);
                body.write_duration(*age);
                body.push((*is_missed).into());
                lifetime.iter().for_each(|lifetime| body.write_duration(*lifetime));
                MessageType::Expiry
            }
            Self::Unknown { message_type, body: bytes } => {
                body.extend_from_slice(bytes);
                return *message_type;
            }
        };
        message_type as u8
    }
}

impl TrackMessage {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut items = match self {
            Self::Edit { edit, .. } => 0..edit.remove.len() + edit.add.len(),
            Self::Unpark { runs, .. } => 0..runs.len(),
            _ => 0..0,
        };
        loop {
            output.write_framed(|body| self.encode_body(body, &mut items) as u8);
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
                body.write_u64(edit.scope.0);
                lists.iter().for_each(|prefixes| write_prefixes(body, prefixes.len(), prefixes.iter()));
                edit.parameters.encode(body);
                MessageType::Edit
            }
            Self::Marker { edit_id } => {
                body.write_varint(edit_id.0);
                MessageType::Marker
            }
            Self::Synced { scope, prefix } => {
                body.write_u64(scope.0);
                body.write_text(prefix.as_str());
                MessageType::Synced
            }
            Self::Resume(Resume { path, epoch, seq, is_required }) => {
                body.write_text(path.as_str());
                body.write_u64(epoch.0);
                body.write_varint(seq.0);
                body.push((*is_required).into());
                MessageType::Resume
            }
            Self::Announce(announce) => {
                announce.encode(body);
                MessageType::Announce
            }
            Self::Unpark { scope, state, runs } => {
                let max_length = body.len() + MAX_MESSAGE_BYTES;
                body.write_u64(scope.0);
                body.push(*state as u8);
                items.start += write_unpark_runs(body, &runs[items.clone()], max_length);
                MessageType::Unpark
            }
            Self::Withdraw { scope, alias } => {
                body.write_u64(scope.0);
                body.write_varint(alias.0);
                MessageType::Withdraw
            }
            Self::Fetch(fetch) => {
                body.write_varint(fetch.range.fetch_id.0);
                body.write_u64(fetch.range.scope.0);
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
                if gap.reason == GapReason::PublisherLost {
                    return MessageType::NotCached;
                }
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

pub(super) fn write_truncated(body: &mut Vec<u8>, text: &str, max_bytes: usize) {
    body.write_text(&text[..text.floor_char_boundary(max_bytes)]);
}

fn write_prefixes<'a>(body: &mut Vec<u8>, count: usize, prefixes: impl Iterator<Item = &'a Prefix>) {
    body.write_varint(count as u64);
    prefixes.for_each(|prefix| body.write_text(prefix.as_str()));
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
            body.write_join_point(join);
        } else if !is_single {
            body.write_varint(run.count);
        }
        next_alias = run.alias + run.count;
    }
    runs.len()
}
