//! The messages of moq-lite 01 to 06 that the gateway reads or writes itself. The MoQ library does not export its codec.

use std::time::Duration;

use bytes::{Buf, BufMut};
use moq_net::{Hop, Path, PathOwned, VarInt, Version, origin};

use crate::egress::NEWEST_GROUP;

const ANNOUNCE_STREAM: u64 = 1;
const SUBSCRIBE_STREAM: u64 = 2;
const FETCH_STREAM: u64 = 3;
const TRACK_STREAM: u64 = 6;

/// The number of a moq-lite draft.
#[derive(Clone, Copy)]
pub(crate) struct Draft(u64);

/// The first message of a stream that a client has opened.
#[derive(Debug, PartialEq)]
pub(super) enum Request {
    Announcements {
        prefix: PathOwned,
    },
    /// For a track's groups or properties. `start` is the group that a subscription names, with its max age.
    /// It is [`NEWEST_GROUP`] for a subscription that names none and accepts no older one.
    Track {
        broadcast: PathOwned,
        name: String,
        start: Option<(u64, Duration)>,
    },
    /// Of another type, or malformed.
    Other,
}

fn read_integer(input: &mut &[u8]) -> Option<u64> {
    VarInt::decode_quic(input).ok().map(VarInt::into_inner)
}

fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_integer(input)?.try_into().ok()?;
    input.split_off(..length)
}

fn read_string<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    str::from_utf8(read_bytes(input)?).ok()
}

fn write_integer(output: &mut Vec<u8>, value: u64) {
    // Encoding fails only if the output is full.
    let _ = VarInt::try_from(value).unwrap_or(VarInt::MAX).encode_quic(output);
}

fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(output, bytes.len() as u64);
    output.put_slice(bytes);
}

/// Returns `message_type`, if there is one, and then `body` with its length.
fn encode_message(message_type: Option<u64>, body: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    message_type.into_iter().for_each(|message_type| write_integer(&mut message, message_type));
    write_bytes(&mut message, body);
    message
}

impl Draft {
    pub(crate) fn from_version(version: Version) -> Option<Self> {
        let number = version.code().wrapping_sub(0xff0d_ad00);
        (1..=6).contains(&number).then_some(Self(number))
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

    /// Decodes the start of a stream. Returns `None` if `input` is too short.
    pub(super) fn decode_request(self, mut input: &[u8]) -> Option<Request> {
        let stream_type = read_integer(&mut input)?;
        if !matches!(stream_type, ANNOUNCE_STREAM | SUBSCRIBE_STREAM | FETCH_STREAM | TRACK_STREAM) {
            return Some(Request::Other);
        }
        Some(self.decode_body(stream_type, read_bytes(&mut input)?).unwrap_or(Request::Other))
    }

    fn decode_body(self, stream_type: u64, mut body: &[u8]) -> Option<Request> {
        if stream_type == SUBSCRIBE_STREAM {
            let _subscription_id = read_integer(&mut body)?;
        }
        let path = Path::new(read_string(&mut body)?).into_owned();
        if stream_type == ANNOUNCE_STREAM {
            return Some(Request::Announcements { prefix: path });
        }
        let (name, mut start) = (read_string(&mut body)?.into(), None);
        if stream_type == SUBSCRIBE_STREAM && self.0 >= 3 {
            let _priority = body.try_get_u8().ok()?;
            let _is_ordered = self.0 <= 5 && body.try_get_u8().ok()? != 0;
            let max_age = Duration::from_millis(read_integer(&mut body)?);
            // Zero names no group, and the drafts before 06 add 1 to the others.
            let group = Some(read_integer(&mut body)?).filter(|group| *group > 0);
            let group = group.map(|group| group - u64::from(self.0 <= 5));
            start = group.or(max_age.is_zero().then_some(NEWEST_GROUP)).map(|group| (group, max_age));
        }
        Some(Request::Track { broadcast: path, name, start })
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
        cost: origin::Cost,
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

    #[test]
    fn decodes_the_start_of_a_subscription_once_it_is_complete() {
        for (draft, fields, expected_group) in [
            (2, &[0][..], None),
            (5, &[0, 0, 50, 0, 0], None),
            (5, &[0, 0, 50, 8, 0], Some(7)),
            (6, &[0, 50, 0, 0, 0, 0], None),
            (6, &[0, 50, 8, 0, 0, 0], Some(8)),
        ] {
            let message = encode_message(Some(SUBSCRIBE_STREAM), &[b"\x09\x03cam\x02hd", fields].concat());
            let start = expected_group.map(|group| (group, Duration::from_millis(50)));
            let expected = Request::Track { broadcast: Path::new("cam"), name: "hd".into(), start };
            assert_eq!(Draft(draft).decode_request(&message), Some(expected), "draft {draft}");
            assert!(
                (0..message.len()).all(|length| Draft(draft).decode_request(&message[..length]).is_none())
            );
        }
    }

    #[test]
    fn subscription_without_a_start_and_a_max_age_starts_at_the_newest_group() {
        let message = encode_message(Some(SUBSCRIBE_STREAM), b"\x09\x03cam\x02hd\0\0\0\0\0\0");
        let start = Some((NEWEST_GROUP, Duration::ZERO));
        let expected = Request::Track { broadcast: Path::new("cam"), name: "hd".into(), start };
        assert_eq!(Draft(6).decode_request(&message), Some(expected));
    }

    #[test]
    fn leaves_other_and_malformed_requests_to_the_library() {
        for message in [&b"\x04"[..], b"\x02\x02\x00\x09", b"\x01\x02\x01\xff"] {
            assert_eq!(Draft(6).decode_request(message), Some(Request::Other), "{message:?}");
        }
    }
}
