//! Records: the only message on the per-frame path.

use super::{Reader, WireError, Writer};
use crate::Alias;
use crate::limits::{MAX_FRAGMENT_BYTES, MAX_SEQ};

/// Set in the first byte of a record, and clear in that of every other message.
pub(super) const RECORD_FLAG: u8 = 0x80;
const GROUP_START_FLAG: u8 = 0x01;
const END_FLAG: u8 = 0x02;
const MORE_FRAGMENTS_FLAG: u8 = 0x04;

/// A frame, a fragment of a frame, or the end of a track. Its `seq` is implicit.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Record<'a> {
    pub alias: Alias,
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
    /// The flags, an alias, a group number and a length.
    pub(crate) const MAX_HEADER_BYTES: usize = 1 + 9 + 9 + 3;

    /// Returns whether this record is the last of a frame.
    pub fn completes_frame(&self) -> bool {
        !self.has_more_fragments && !matches!(self.kind, RecordKind::End { .. })
    }

    #[inline]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        let flags = reader.read_u8()?;
        let alias = Alias(reader.read_varint()?);
        let has_more_fragments = flags & MORE_FRAGMENTS_FLAG != 0;
        let kind = match (flags ^ RECORD_FLAG) & !MORE_FRAGMENTS_FLAG {
            0 => RecordKind::Continuation,
            GROUP_START_FLAG => RecordKind::GroupStart { group: reader.read_bounded("group", MAX_SEQ)? },
            END_FLAG if !has_more_fragments => {
                RecordKind::End { group_count: reader.read_bounded("group_count", MAX_SEQ)? }
            }
            _ => return Err(WireError::InvalidValue { field: "record flags", value: flags.into() }),
        };
        // An end record is never evicted, so its payload would escape `cache_bytes`.
        let max_bytes = if flags & END_FLAG == 0 { MAX_FRAGMENT_BYTES } else { 0 };
        let byte_count = reader.read_length(max_bytes)?;
        Ok(Self { alias, kind, has_more_fragments, payload: reader.read_bytes(byte_count)? })
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        assert!(self.payload.len() <= MAX_FRAGMENT_BYTES, "`payload` exceeds {MAX_FRAGMENT_BYTES} bytes");
        let (kind_flag, group) = match self.kind {
            RecordKind::Continuation => (0, None),
            RecordKind::GroupStart { group } => (GROUP_START_FLAG, Some(group)),
            RecordKind::End { group_count } => (END_FLAG, Some(group_count)),
        };
        output.push(RECORD_FLAG | kind_flag | if self.has_more_fragments { MORE_FRAGMENTS_FLAG } else { 0 });
        output.write_varint(self.alias.0);
        if let Some(group) = group {
            output.write_varint(group);
        }
        output.write_varint(self.payload.len() as u64);
        output.extend_from_slice(self.payload);
    }
}
