//! The messages of moq-transport that the gateway reads or writes itself. The MoQ library does not export its codec.

use bytes::{Buf, BufMut};
use moq_net::{Hop, Path, PathOwned, Version};

const REQUEST_OK: u8 = 0x07;
const NAMESPACE: u8 = 0x08;
const NAMESPACE_DONE: u8 = 0x0e;
/// A parameter of the cluster extension.
const HOP_PATH: u64 = 0x40b57;
/// A parameter that also requests the names with a segment that begins with a dot. The moq crates always send it.
const HIDDEN: u64 = 0x40b5e;
/// Of the types of unidirectional streams that fit in one byte, those of subgroups have this bit.
const SUBGROUP_TYPE_BIT: u64 = 0x10;

/// The number of a moq-transport draft.
#[derive(Clone, Copy)]
pub(crate) struct Draft(u64);

/// The first message of a stream that a client has opened.
#[derive(Debug, PartialEq)]
pub(crate) enum Request {
    /// `SUBSCRIBE_NAMESPACE` with no escaped character, and no parameter but the one for hidden names.
    Namespaces {
        prefix: PathOwned,
        includes_hidden: bool,
    },
    Other,
}

/// Writes an integer of draft 17 or later, whose length is the number of leading ones. Draft 17 has none of 7 bytes.
fn write_integer(output: &mut Vec<u8>, value: u64) {
    match (1..=8).find(|length| *length != 7 && value >> (7 * length) == 0) {
        Some(length) => output
            .put_uint(value | u64::from((0xff00_u16 >> (length - 1)) as u8) << (8 * (length - 1)), length),
        None => output.extend([0xff].into_iter().chain(value.to_be_bytes())),
    }
}

fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(output, bytes.len() as u64);
    output.put_slice(bytes);
}

/// A backslash escapes a slash or a backslash within a field, as in the MoQ library.
fn write_namespace(output: &mut Vec<u8>, name: &Path) {
    let (mut fields, mut bytes) =
        (Vec::from_iter((!name.is_empty()).then(Vec::new)), name.as_str().bytes().peekable());
    while let Some((byte, field)) = bytes.next().zip(fields.last_mut()) {
        match byte {
            b'/' => fields.push(Vec::new()),
            b'\\' => field.push(bytes.next_if(|next| matches!(next, b'/' | b'\\')).unwrap_or(byte)),
            _ => field.push(byte),
        }
    }
    write_integer(output, fields.len() as u64);
    fields.iter().for_each(|field| write_bytes(output, field));
}

/// The limit on a mesh path keeps `body` below 64 KiB.
fn encode_message(message_type: u8, body: &[u8]) -> Vec<u8> {
    [&[message_type][..], &(body.len() as u16).to_be_bytes(), body].concat()
}

impl Draft {
    pub(crate) fn from_version(version: Version) -> Option<Self> {
        let number = version.code().wrapping_sub(0xff00_0000);
        (14..=22).contains(&number).then_some(Self(number))
    }

    /// Returns whether the end of the requester's side of a stream cancels its request.
    pub(crate) fn cancels_at_end(self) -> bool {
        self.0 <= 18
    }

    fn read_integer(self, input: &mut &[u8]) -> Option<u64> {
        if self.0 <= 16 {
            return crate::varint::read_integer(input);
        }
        let first_byte = input.split_off_first()?;
        let length = first_byte.leading_ones() as usize;
        let high_bits = u64::from(*first_byte) & 0x7f >> length;
        Some(input.split_off(..length)?.iter().fold(high_bits, |value, byte| value << 8 | u64::from(*byte)))
    }

    /// Returns the track alias and the group of the stream that begins with `header`, if that is a subgroup's.
    pub(crate) fn decode_group_header(self, mut header: &[u8]) -> Option<(u64, u64)> {
        self.read_integer(&mut header)
            .filter(|stream_type| *stream_type < 0x80 && stream_type & SUBGROUP_TYPE_BIT != 0)?;
        Some((self.read_integer(&mut header)?, self.read_integer(&mut header)?))
    }

    /// Decodes the start of a stream of draft 17 or later. Returns `None` if `input` is too short.
    pub(crate) fn decode_request(self, input: &mut &[u8]) -> Option<Request> {
        if self.read_integer(input)? != if self.0 == 17 { 0x11 } else { 0x50 } {
            return Some(Request::Other);
        }
        let length = input.try_get_u16().ok()?.into();
        Some(self.decode_namespace_request(input.split_off(..length)?).unwrap_or(Request::Other))
    }

    fn decode_namespace_request(self, mut body: &[u8]) -> Option<Request> {
        let _request_id = self.read_integer(&mut body)?;
        let _required_request_id_delta = if self.0 == 17 { self.read_integer(&mut body)? } else { 0 };
        let field_count = self.read_integer(&mut body).filter(|count| *count <= Path::MAX_PARTS as u64)?;
        let fields = (0..field_count).map(|_| {
            let length = self.read_integer(&mut body)?.try_into().ok()?;
            str::from_utf8(body.split_off(..length)?)
                .ok()
                .filter(|field| !field.is_empty() && !field.contains(['/', '\\']))
        });
        let prefix = fields.collect::<Option<Vec<_>>>()?.join("/");
        let _options = if self.0 == 17 { self.read_integer(&mut body)? } else { 0 };
        let includes_hidden = match [(); 3].map(|()| self.read_integer(&mut body)) {
            [Some(0), None, None] => false,
            [Some(1), Some(HIDDEN), Some(value @ 0..=1)] => value == 1,
            _ => return None,
        };
        body.is_empty()
            .then(|| Request::Namespaces { prefix: Path::new(&prefix).into_owned(), includes_hidden })
    }

    pub(crate) fn encode_request_ok() -> Vec<u8> {
        encode_message(REQUEST_OK, &[0])
    }

    /// Returns the announcement of `suffix` to a client of the cluster extension.
    pub(crate) fn encode_namespace(suffix: &Path, hops: impl Iterator<Item = Hop>) -> Vec<u8> {
        let (mut body, mut hop_path) = Default::default();
        write_namespace(&mut body, suffix);
        hops.for_each(|hop| write_integer(&mut hop_path, hop.id()));
        [1, HOP_PATH].into_iter().for_each(|value| write_integer(&mut body, value));
        write_bytes(&mut body, &hop_path);
        encode_message(NAMESPACE, &body)
    }

    pub(crate) fn encode_namespace_done(suffix: &Path) -> Vec<u8> {
        let mut body = Vec::new();
        write_namespace(&mut body, suffix);
        encode_message(NAMESPACE_DONE, &body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_integers_that_it_writes() {
        for (value, length) in
            [(0, 1), (127, 1), (128, 2), (1 << 14, 3), (1 << 41, 6), (1 << 42, 8), (1 << 56, 9)]
        {
            let mut output = Vec::new();
            write_integer(&mut output, value);
            assert_eq!((output.len(), Draft(17).read_integer(&mut &output[..])), (length, Some(value)));
        }
    }

    #[test]
    fn decodes_only_a_plain_request_for_namespaces() {
        let listing = |includes_hidden| Request::Namespaces { prefix: Path::new("a/bc"), includes_hidden };
        for (draft, message_type, body, expected) in [
            (17, 0x11, &b"\x02\0\x02\x01a\x02bc\x01\0"[..], listing(false)),
            (22, 0x50, b"\x02\x02\x01a\x02bc\0", listing(false)),
            (22, 0x50, b"\x02\x02\x01a\x02bc\x01\xc4\x0b\x5e\x01", listing(true)),
            (22, 0x50, b"\x02\x02\x01a\x02b/\0", Request::Other),
            (22, 0x50, b"\x02\0\x01\x03\0", Request::Other),
        ] {
            let message = encode_message(message_type, body);
            assert_eq!(Draft(draft).decode_request(&mut &message[..]), Some(expected), "{message:?}");
            assert_eq!(Draft(draft).decode_request(&mut &message[..message.len() - 1]), None);
        }
        assert_eq!(Draft(22).decode_request(&mut &b"\x03"[..]), Some(Request::Other));
    }

    #[test]
    fn writes_an_escaped_slash_within_its_field() {
        assert_eq!(Draft::encode_namespace_done(&Path::new(r"a\/b/c")), b"\x0e\0\x07\x02\x03a/b\x01c");
    }
}
