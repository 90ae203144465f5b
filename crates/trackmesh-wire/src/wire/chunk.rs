//! Chunks: the only message on the per-frame path.

use std::time::Duration;

use super::{Reader, Record, RecordKind, WireError, Writer};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::{Alias, Seq};

/// Set in the first byte of a chunk, and clear in that of every other message.
pub(super) const CHUNK_FLAG: u8 = 0x80;
const FIRST_SEQ_FLAG: u8 = 0x40;
const QUEUE_DELAY_FLAG: u8 = 0x20;
/// A smaller alias takes at most five bytes.
const SHORT_ALIAS_LIMIT: u64 = 1 << 35;

/// Consecutive records of one track.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Chunk<'a> {
    pub alias: Alias,
    /// `None` continues the live stream or the current repair. Otherwise the live stream skips to it.
    pub first_seq: Option<Seq>,
    /// How long the first record has waited at all hops so far, in [`Self::DELAY_UNIT`].
    pub queue_delay: u8,
    /// From 1 to [`Self::MAX_RECORD_COUNT`].
    pub record_count: u8,
    /// The encoded records.
    pub bytes: &'a [u8],
}

/// What the records of one chunk contain.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordTotals {
    pub payload_bytes: u32,
    pub record_count: u8,
    pub frame_count: u8,
    pub has_group_start: bool,
    pub has_end: bool,
}

impl RecordTotals {
    #[inline]
    pub fn add_record(&mut self, record: &Record<'_>) {
        self.payload_bytes += record.payload.len() as u32;
        self.record_count += 1;
        self.frame_count += u8::from(record.completes_frame());
        self.has_group_start |= matches!(record.kind, RecordKind::GroupStart { .. });
        self.has_end |= matches!(record.kind, RecordKind::End { .. });
    }
}

impl<'a> Chunk<'a> {
    pub const MAX_RECORD_COUNT: u8 = 32;
    /// The flags, two varints and `queue_delay`.
    pub const MAX_HEADER_BYTES: usize = 22;
    /// It exceeds the wait for a flush, so a session that keeps up sends no delay.
    pub const DELAY_UNIT: Duration = Duration::from_millis(50);

    #[inline]
    pub fn encode_delay(delay: Duration) -> u8 {
        delay.div_duration_f32(Self::DELAY_UNIT) as u8
    }

    pub fn decode_delay(delay: u8) -> Duration {
        Self::DELAY_UNIT * delay.into()
    }

    /// Returns a chunk without optional fields.
    #[inline]
    pub fn new(alias: Alias, record_count: u8, bytes: &'a [u8]) -> Self {
        Self { alias, first_seq: None, queue_delay: 0, record_count, bytes }
    }

    #[inline]
    pub fn iter_records(&self) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let mut reader = Reader::new(self.bytes);
        (0..self.record_count).map_while(move |_| Record::decode(&mut reader).ok())
    }

    /// Returns the bytes written.
    #[inline(always)]
    pub fn encode(&self, output: &mut Vec<u8>) -> usize {
        debug_assert!((1..=Self::MAX_RECORD_COUNT).contains(&self.record_count));
        let start = output.len();
        if self.first_seq.is_none() && self.alias.0 < SHORT_ALIAS_LIMIT {
            let (header, header_length) = self.encode_short_header();
            output.extend_from_slice(&header.to_le_bytes());
            output.truncate(start + header_length);
        } else {
            self.encode_header(output);
        }
        output.extend_from_slice(self.bytes);
        output.len() - start
    }

    /// Returns the bytes of [`Self::encode_header`] as a little-endian integer, and their number. It has no branch,
    /// because consecutive chunks have aliases of unpredictable lengths.
    #[inline]
    fn encode_short_header(&self) -> (u64, usize) {
        let (alias, has_delay) = (self.alias.0, self.queue_delay > 0);
        let digits = (0..5).fold(0, |digits, index| digits | (alias << index) & (0x7f << (8 * index)));
        let continued_count = (digits | 1).ilog2() / 8;
        let varint = digits | (0x80_8080_8080 & ((1 << (8 * continued_count)) - 1));
        let flags = CHUNK_FLAG | (QUEUE_DELAY_FLAG * u8::from(has_delay)) | (self.record_count - 1);
        let header =
            u64::from(flags) | varint << 8 | u64::from(self.queue_delay) << (16 + 8 * continued_count);
        (header, 2 + continued_count as usize + usize::from(has_delay))
    }

    #[cold]
    fn encode_header(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.push(CHUNK_FLAG | (self.record_count - 1));
        output.write_varint(self.alias.0);
        if let Some(seq) = self.first_seq {
            output[start] |= FIRST_SEQ_FLAG;
            output.write_varint(seq.0);
        }
        if self.queue_delay > 0 {
            output[start] |= QUEUE_DELAY_FLAG;
            output.push(self.queue_delay);
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        Self::decode_and_count(reader, &mut RecordTotals::default())
    }

    /// Adds the records to `totals`.
    #[inline(always)]
    pub fn decode_and_count(reader: &mut Reader<'a>, totals: &mut RecordTotals) -> Result<Self, WireError> {
        let chunk = Self::decode_header(reader)?;
        let (mut records, mut byte_count) = (reader.clone(), 0);
        for _ in 0..chunk.record_count {
            totals.add_record(&Record::decode(&mut records)?);
            byte_count = reader.len() - records.len();
            if byte_count > MAX_MESSAGE_BYTES {
                return Err(WireError::MessageTooLarge {
                    byte_count: byte_count as u64,
                    max_bytes: MAX_MESSAGE_BYTES,
                });
            }
        }
        Ok(Self { bytes: reader.read_bytes(byte_count)?, ..chunk })
    }

    /// Returns a chunk without `bytes`, which follow in `reader`.
    #[inline(always)]
    pub fn decode_header(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        let flags = reader.read_u8()?;
        if flags & CHUNK_FLAG == 0 {
            return Err(WireError::InvalidValue { field: "chunk flags", value: flags.into() });
        }
        let (alias, record_count) = (Alias(reader.read_varint()?), flags % Self::MAX_RECORD_COUNT + 1);
        let first_seq = if flags & FIRST_SEQ_FLAG == 0 { None } else { Some(reader.read_seq("first_seq")?) };
        let queue_delay = if flags & QUEUE_DELAY_FLAG == 0 { 0 } else { reader.read_u8()? };
        Ok(Self { alias, first_seq, queue_delay, record_count, bytes: &[] })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_header_equals_the_general_one() {
        let aliases = (0..40).flat_map(|bit| [(1 << bit) - 1, 1 << bit, 0x5a_5a5a_5a5a >> bit]);
        for (alias, queue_delay) in aliases.flat_map(|alias| [0, 1, 255].map(|delay| (Alias(alias), delay))) {
            let (chunk, mut actual, mut expected) =
                (Chunk { queue_delay, ..Chunk::new(alias, 32, &[]) }, vec![7], vec![7]);
            chunk.encode(&mut actual);
            chunk.encode_header(&mut expected);
            assert_eq!(actual, expected, "{chunk:?}");
        }
    }
}
