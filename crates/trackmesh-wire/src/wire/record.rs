//! Records, whose encoding is the same in every cache and on every session.

use super::codec::encode_varint;
use super::{Reader, WireError};
use crate::limits::{MAX_FRAGMENT_BYTES, MAX_SEQ};

/// A record starts with its length, shifted left by this many bits, plus its flags.
const FLAG_BITS: u32 = 3;
const GROUP_START_FLAG: u8 = 0x01;
const END_FLAG: u8 = 0x02;
const MORE_FRAGMENTS_FLAG: u8 = 0x04;

/// A frame, a fragment of a frame, or the end of a track. Its `seq` is implicit.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Record<'a> {
    pub kind: RecordKind,
    /// Whether the next record continues the same frame.
    pub has_more_fragments: bool,
    pub payload: &'a [u8],
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RecordKind {
    /// Continues the open group.
    Continuation,
    GroupStart {
        group: u64,
    },
    End {
        group_count: u64,
    },
}

impl<'a> Record<'a> {
    /// The length with the flags, and a group number.
    pub const MAX_HEADER_BYTES: usize = 3 + 9;

    /// Returns whether this record is the last of a frame.
    #[inline]
    pub fn completes_frame(&self) -> bool {
        !self.has_more_fragments && !matches!(self.kind, RecordKind::End { .. })
    }

    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        let header = reader.read_varint()?;
        let (flags, byte_count) = ((header % (1 << FLAG_BITS)) as u8, header >> FLAG_BITS);
        let has_more_fragments = flags & MORE_FRAGMENTS_FLAG != 0;
        let kind = match flags & !MORE_FRAGMENTS_FLAG {
            0 => RecordKind::Continuation,
            GROUP_START_FLAG => RecordKind::GroupStart { group: reader.read_bounded("group", MAX_SEQ)? },
            END_FLAG if !has_more_fragments => {
                RecordKind::End { group_count: reader.read_bounded("group_count", MAX_SEQ)? }
            }
            _ => return Err(WireError::InvalidValue { field: "record flags", value: flags.into() }),
        };
        // An end record is never evicted, so its payload would escape `cache_bytes`.
        let max_bytes = if flags & END_FLAG == 0 { MAX_FRAGMENT_BYTES } else { 0 };
        if byte_count > max_bytes as u64 {
            return Err(WireError::MessageTooLarge { byte_count, max_bytes });
        }
        Ok(Self { kind, has_more_fragments, payload: reader.read_bytes(byte_count as usize)? })
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (header, length) = self.encode_header();
        output.extend_from_slice(&header[..length]);
        output.extend_from_slice(self.payload);
    }

    /// Returns the bytes that precede the payload, and their number.
    #[inline]
    pub fn encode_header(&self) -> ([u8; Record::MAX_HEADER_BYTES], usize) {
        assert!(self.payload.len() <= MAX_FRAGMENT_BYTES, "`payload` exceeds {MAX_FRAGMENT_BYTES} bytes");
        let (kind_flag, group) = match self.kind {
            RecordKind::Continuation => (0, None),
            RecordKind::GroupStart { group } => (GROUP_START_FLAG, Some(group)),
            RecordKind::End { group_count } => (END_FLAG, Some(group_count)),
        };
        let flags = kind_flag | if self.has_more_fragments { MORE_FRAGMENTS_FLAG } else { 0 };
        let (mut header, mut length) = ([0; Record::MAX_HEADER_BYTES], 0);
        let mut push_byte = |byte| {
            header[length] = byte;
            length += 1;
        };
        encode_varint((self.payload.len() as u64) << FLAG_BITS | u64::from(flags), &mut push_byte);
        group.inspect(|group| encode_varint(*group, &mut push_byte));
        (header, length)
    }
}
