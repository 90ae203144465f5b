//! Chunks: the only message on the per-frame path.

use std::time::Duration;

use super::{Reader, Record, RecordKind, WireError, Writer};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::{Alias, Seq};

/// Set in the first byte of a chunk, and clear in that of every other message.
pub(super) const CHUNK_FLAG: u8 = 0x80;
const FIRST_SEQ_FLAG: u8 = 0x40;
const QUEUE_DELAY_FLAG: u8 = 0x20;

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
pub(crate) struct RecordTotals {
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
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) -> usize {
        debug_assert!((1..=Self::MAX_RECORD_COUNT).contains(&self.record_count));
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
        output.extend_from_slice(self.bytes);
        output.len() - start
    }

    #[inline]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        Self::decode_and_count(reader, &mut RecordTotals::default())
    }

    /// Adds the records to `totals`.
    #[inline(always)]
    pub(crate) fn decode_and_count(
        reader: &mut Reader<'a>,
        totals: &mut RecordTotals,
    ) -> Result<Self, WireError> {
        let flags = reader.read_u8()?;
        if flags & CHUNK_FLAG == 0 {
            return Err(WireError::InvalidValue { field: "chunk flags", value: flags.into() });
        }
        let (alias, record_count) = (Alias(reader.read_varint()?), flags % Self::MAX_RECORD_COUNT + 1);
        let first_seq = if flags & FIRST_SEQ_FLAG == 0 { None } else { Some(reader.read_seq("first_seq")?) };
        let queue_delay = if flags & QUEUE_DELAY_FLAG == 0 { 0 } else { reader.read_u8()? };
        let (mut records, mut byte_count) = (reader.clone(), 0);
        for _ in 0..record_count {
            totals.add_record(&Record::decode(&mut records)?);
            byte_count = reader.len() - records.len();
            if byte_count > MAX_MESSAGE_BYTES {
                return Err(WireError::MessageTooLarge {
                    byte_count: byte_count as u64,
                    max_bytes: MAX_MESSAGE_BYTES,
                });
            }
        }
        Ok(Self { alias, first_seq, queue_delay, record_count, bytes: reader.read_bytes(byte_count)? })
    }
}
