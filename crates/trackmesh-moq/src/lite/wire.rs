//! The messages of moq-lite 01 to 06 that the gateway reads or writes itself. The MoQ library does not export its codec.

use std::time::Duration;

use bytes::{Buf, BufMut};
use moq_net::track::{Position, Subscription};
use moq_net::{Datagram, Error, Hop, Path, PathOwned, StreamError, VarInt, Version, origin};

use crate::varint::{read_bytes, read_integer, read_string, write_bytes, write_integer};

const GROUP_STREAM: u64 = 0;
const ANNOUNCE_STREAM: u64 = 1;
const SUBSCRIBE_STREAM: u64 = 2;
const FETCH_STREAM: u64 = 3;
const PROBE_STREAM: u64 = 4;
const TRACK_STREAM: u64 = 6;

/// The number of a moq-lite draft.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) struct Draft(u64);

/// The first message of a stream that a client has opened.
#[derive(Debug, PartialEq)]
pub(super) enum Request {
    Announcements {
        prefix: PathOwned,
    },
    /// For a track's groups or properties.
    Track {
        broadcast: PathOwned,
        name: String,
        /// The id of a subscription, with what it asks for.
        subscription: Option<(u64, Preferences)>,
    },
    /// For estimates of the link.
    Probe,
    /// Of another type, or malformed.
    Other,
}

/// The fields of a subscription, or of its update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Preferences {
    pub priority: u8,
    pub max_age: Duration,
    pub start: Option<Position>,
    /// The last group, with the index of its last frame if only a part is requested.
    pub end: Option<(u64, Option<u64>)>,
}

impl Preferences {
    pub(super) fn to_subscription(self) -> Subscription {
        let end = self.end.and_then(|(sequence, index)| match index {
            Some(index) => Position::after(sequence, index),
            None => Position::after_group(sequence),
        });
        Subscription::default()
            .with_priority(self.priority)
            .with_max_age(self.max_age)
            .with_start(self.start)
            .with_end(end)
    }
}

/// Returns `message_type`, if there is one, and then `body` with its length.
fn encode_message(message_type: Option<u64>, body: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    message_type.into_iter().for_each(|message_type| write_integer(&mut message, message_type));
    write_bytes(&mut message, body);
    message
}

/// The same for a body of at most 7 `values`, whose length takes one byte.
fn encode_integer_message(message_type: u64, values: &[u64]) -> Vec<u8> {
    let mut message = Vec::with_capacity(64);
    write_integer(&mut message, message_type);
    message.put_u8(0);
    let body_start = message.len();
    values.iter().for_each(|value| write_integer(&mut message, *value));
    message[body_start - 1] = (message.len() - body_start) as u8;
    message
}

impl Draft {
    pub(crate) fn from_version(version: Version) -> Option<Self> {
        let number = version.code().wrapping_sub(0xff0d_ad00);
        (1..=6).contains(&number).then_some(Self(number))
    }

    pub(super) fn get_number(self) -> u64 {
        self.0
    }

    /// Returns whether a viewer that comes from another gateway names the group at which it has stopped.
    pub(crate) fn names_start(self) -> bool {
        self.0 >= 3
    }

    /// Returns whether a subscription that names no group ignores its max age at its start.
    pub(crate) fn starts_at_newest_group(self) -> bool {
        self.0 <= 5
    }

    /// Returns whether the end of a track names no last group, so that the MoQ library waits one max age for more.
    pub(crate) fn delays_track_end(self) -> bool {
        self.0 <= 4
    }

    pub(crate) fn has_timestamps(self) -> bool {
        self.0 >= 5
    }

    /// Decodes the start of a stream, and advances `input` past it. Returns `None` if `input` is too short.
    pub(super) fn decode_request(self, input: &mut &[u8]) -> Option<Request> {
        let stream_type = read_integer(input)?;
        if stream_type == PROBE_STREAM && self.0 >= 3 {
            return Some(Request::Probe);
        } else if !matches!(stream_type, ANNOUNCE_STREAM | SUBSCRIBE_STREAM | FETCH_STREAM | TRACK_STREAM) {
            return Some(Request::Other);
        }
        Some(self.decode_body(stream_type, read_bytes(input)?).unwrap_or(Request::Other))
    }

    fn decode_body(self, stream_type: u64, mut body: &[u8]) -> Option<Request> {
        let id = if stream_type == SUBSCRIBE_STREAM { Some(read_integer(&mut body)?) } else { None };
        let path = Path::new(read_string(&mut body)?).into_owned();
        if stream_type == ANNOUNCE_STREAM {
            return Some(Request::Announcements { prefix: path });
        }
        let name = read_string(&mut body)?.into();
        let subscription = match id {
            Some(id) => Some((id, self.decode_preferences(body)?)),
            None => None,
        };
        Some(Request::Track { broadcast: path, name, subscription })
    }

    fn decode_preferences(self, mut body: &[u8]) -> Option<Preferences> {
        let priority = body.try_get_u8().ok()?;
        if self.0 <= 2 {
            return body.is_empty().then_some(Preferences {
                priority,
                max_age: Duration::MAX,
                start: None,
                end: None,
            });
        }
        let _is_ordered = self.0 <= 5 && body.try_get_u8().ok()? != 0;
        let max_age = Duration::from_millis(read_integer(&mut body)?);
        // An optional field is zero, or its value plus 1. From draft 06 the start is not optional, and zero names none.
        let (start_field, last_sequence) =
            (read_integer(&mut body)?, read_integer(&mut body)?.checked_sub(1));
        let (start, last_index) = if self.0 <= 5 {
            (start_field.checked_sub(1).map(Position::group), None)
        } else {
            let start = Position { group: start_field, frame: read_integer(&mut body)? };
            (
                Some(start).filter(|start| *start != Position::group(0)),
                read_integer(&mut body)?.checked_sub(1),
            )
        };
        let end = last_sequence.map(|sequence| (sequence, last_index));
        (body.is_empty() && (end.is_some() || last_index.is_none())).then_some(Preferences {
            priority,
            max_age,
            start,
            end,
        })
    }

    /// Decodes one update of a subscription, and advances `input` past it. Returns `None` if `input` is too short.
    pub(super) fn decode_update(self, input: &mut &[u8]) -> Option<moq_net::Result<Preferences>> {
        let mut unread = *input;
        let update = self.decode_preferences(read_bytes(&mut unread)?).filter(|_| self.0 >= 3);
        *input = unread;
        Some(update.ok_or(Error::ProtocolViolation))
    }

    /// Returns the message that accepts a subscription, if this draft has one.
    pub(super) fn encode_subscription_ok(self, priority: u8) -> Option<Vec<u8>> {
        match self.0 {
            1 => Some(encode_message(None, &[priority])),
            2 => Some(encode_message(None, &[])),
            3 | 4 => Some(encode_message(Some(0), &[priority, 0, 0, 0, 0])),
            _ => None,
        }
    }

    /// Returns the message that names a subscription's lowest group, if this draft has one.
    pub(super) fn encode_subscription_start(self, sequence: u64) -> Option<Vec<u8>> {
        (self.0 >= 5).then(|| encode_integer_message(0, &[sequence]))
    }

    /// Returns the message that names the sequence after a track's last group, if this draft has one.
    pub(super) fn encode_subscription_end(self, sequence: u64) -> Option<Vec<u8>> {
        (self.0 >= 5).then(|| encode_integer_message(1, &[sequence]))
    }

    /// Zero means unknown.
    pub(super) fn encode_estimate(self, bits_per_second: u64, rtt_ms: u64) -> Vec<u8> {
        let mut body = Vec::new();
        write_integer(&mut body, bits_per_second);
        if self.0 >= 4 {
            write_integer(&mut body, rtt_ms);
        }
        encode_message(None, &body)
    }

    /// Returns `None` if this draft has no datagrams.
    pub(super) fn encode_datagram(self, subscription_id: u64, datagram: &Datagram) -> Option<Vec<u8>> {
        (self.0 >= 5).then(|| {
            let mut message = Vec::new();
            for value in [subscription_id, datagram.sequence, datagram.timestamp.value()] {
                write_integer(&mut message, value);
            }
            message.put_slice(&datagram.payload);
            message
        })
    }

    /// Returns the start of a stream that has group `sequence` from frame `first_index`.
    pub(super) fn encode_group_header(
        self,
        subscription_id: u64,
        sequence: u64,
        first_index: u64,
    ) -> Vec<u8> {
        encode_integer_message(
            GROUP_STREAM,
            &[subscription_id, sequence, first_index][..2 + usize::from(self.0 >= 6)],
        )
    }

    /// Returns what precedes a frame of `byte_count` bytes. `previous_timestamp` is 0 for the first of a group.
    pub(super) fn encode_frame_header(
        self,
        previous_timestamp: u64,
        timestamp: u64,
        byte_count: usize,
    ) -> Result<Vec<u8>, StreamError> {
        let mut output = Vec::with_capacity(16);
        if self.has_timestamps() {
            // Zigzag coding. Timestamps have 62 bits, so this does not overflow.
            let distance =
                2 * timestamp.abs_diff(previous_timestamp) - u64::from(timestamp < previous_timestamp);
            VarInt::try_from(distance).or(Err(StreamError::MalformedTrack))?;
            write_integer(&mut output, distance);
        }
        write_integer(&mut output, byte_count as u64);
        Ok(output)
    }

    /// Returns the start of a stream that requests the announcements below `prefix`.
    pub(super) fn encode_announcement_request(self, prefix: &str) -> Vec<u8> {
        let mut body = Vec::new();
        write_bytes(&mut body, prefix.as_bytes());
        if matches!(self.0, 4 | 5) {
            write_integer(&mut body, Hop::UNKNOWN.id());
        }
        encode_message(Some(ANNOUNCE_STREAM), &body)
    }

    /// Returns whether [`Self::encode_header`] announces its `suffixes` itself.
    pub(super) fn has_initial_list(self) -> bool {
        self.0 <= 2
    }

    /// Returns the first message of an announcement stream. `suffixes` are those of the current broadcasts.
    pub(super) fn encode_header<'a>(
        self,
        own_hop: Hop,
        suffixes: impl ExactSizeIterator<Item = &'a PathOwned>,
    ) -> Vec<u8> {
        let mut body = Vec::new();
        match self.0 {
            3 | 4 => return Vec::new(),
            5.. => write_integer(&mut body, own_hop.id()),
            _ => {}
        }
        write_integer(&mut body, suffixes.len() as u64);
        if self.has_initial_list() {
            suffixes.for_each(|suffix| write_bytes(&mut body, suffix.as_str().as_bytes()));
        }
        encode_message(None, &body)
    }

    /// Returns the message that announces `suffix`, or that updates announcement number `previous_id`. The latter is
    /// empty before draft 05.
    pub(super) fn encode_announcement(
        self,
        suffix: &Path,
        previous_id: Option<u64>,
        [first_hop, own_hop]: [Hop; 2],
    ) -> Vec<u8> {
        let (mut body, mut hops) = (Vec::new(), vec![first_hop]);
        match (self.0, previous_id) {
            (..=4, Some(_)) => return Vec::new(),
            (6.., Some(id)) => write_integer(&mut body, id),
            (6.., None) => write_bytes(&mut body, suffix.as_str().as_bytes()),
            _ => {
                body.put_u8(1);
                write_bytes(&mut body, suffix.as_str().as_bytes());
            }
        }
        // From draft 05, the client appends the hop of the header.
        hops.extend((self.0 <= 4).then_some(own_hop));
        self.write_hops(&mut body, &hops);
        if self.0 <= 5 {
            return encode_message(None, &body);
        }
        let cost = origin::Route::default().cost;
        write_integer(&mut body, cost.warm);
        write_integer(&mut body, cost.cold);
        encode_message(Some(if previous_id.is_some() { 2 } else { 0 }), &body)
    }

    /// Returns the message that retracts `suffix`, which was announcement number `id` of its stream.
    pub(super) fn encode_retraction(self, suffix: &Path, id: u64) -> Vec<u8> {
        let mut body = Vec::new();
        if self.0 >= 6 {
            write_integer(&mut body, id);
            return encode_message(Some(1), &body);
        }
        body.put_u8(0);
        write_bytes(&mut body, suffix.as_str().as_bytes());
        self.write_hops(&mut body, &[]);
        encode_message(None, &body)
    }

    fn write_hops(self, output: &mut Vec<u8>, hops: &[Hop]) {
        if self.0 >= 3 {
            write_integer(output, hops.len() as u64);
        }
        if self.0 >= 4 {
            hops.iter().for_each(|hop| write_integer(output, hop.id()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_AGE: Duration = Duration::from_millis(50);

    #[test]
    fn decodes_a_subscription_once_it_is_complete() {
        for (draft, fields, start, end) in [
            (2, &[3][..], None, None),
            (5, &[3, 0, 50, 0, 0], None, None),
            (5, &[3, 0, 50, 8, 10], Some(Position::group(7)), Some((9, None))),
            (6, &[3, 50, 0, 0, 0, 0], None, None),
            (6, &[3, 50, 8, 0, 0, 0], Some(Position::group(8)), None),
            (6, &[3, 50, 0, 10, 2, 5], Some(Position { group: 0, frame: 2 }), Some((9, Some(4)))),
        ] {
            let message = encode_message(Some(SUBSCRIBE_STREAM), &[b"\x09\x03cam\x02hd", fields].concat());
            let max_age = if draft <= 2 { Duration::MAX } else { MAX_AGE };
            let subscription = Some((9, Preferences { priority: 3, max_age, start, end }));
            let expected = Request::Track { broadcast: Path::new("cam"), name: "hd".into(), subscription };
            assert_eq!(Draft(draft).decode_request(&mut &message[..]), Some(expected), "draft {draft}");
            assert!(
                (0..message.len())
                    .all(|length| Draft(draft).decode_request(&mut &message[..length]).is_none())
            );
        }
    }

    #[test]
    fn decodes_each_complete_update() {
        let mut input = &b"\x06\0\x32\0\0\0\0\x06\0\x32\0\x09\0\0\x06\0\x32\0\0\0\x01\x06\0"[..];
        let updates =
            Vec::from_iter(std::iter::from_fn(|| Draft(6).decode_update(&mut input).map(Result::ok)));
        let [unbounded, bounded] = [None, Some((8, None))]
            .map(|end| Some(Preferences { priority: 0, max_age: MAX_AGE, start: None, end }));
        assert_eq!((&updates[..], input), (&[unbounded, bounded, None][..], &b"\x06\0"[..]));
    }

    #[test]
    fn names_the_first_frame_of_a_group_from_draft_06() {
        assert_eq!(Draft(5).encode_group_header(9, 7, 0), b"\0\x02\x09\x07");
        assert_eq!(Draft(6).encode_group_header(9, 64, 1), b"\0\x04\x09\x40\x40\x01");
    }

    #[test]
    fn encodes_timestamps_as_signed_differences() {
        for (draft, timestamp, expected) in [(4, 12, &[3][..]), (5, 12, &[4, 3]), (5, 8, &[3, 3])] {
            let output = Draft(draft).encode_frame_header(10, timestamp, 3).unwrap();
            assert_eq!(output, expected, "draft {draft}, timestamp {timestamp}");
        }
    }

    #[test]
    fn leaves_other_and_malformed_requests_to_the_library() {
        for message in [&b"\x05"[..], b"\x02\x02\x00\x09", b"\x01\x02\x01\xff"] {
            assert_eq!(Draft(6).decode_request(&mut &*message), Some(Request::Other), "{message:?}");
        }
    }
}
