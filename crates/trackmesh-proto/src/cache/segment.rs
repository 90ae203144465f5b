//! A buffer of consecutive encoded records.

use crate::Alias;
use crate::wire::Chunk;
use std::ops::Range;
use std::time::Duration;

use crate::wire::{JoinPoint, Reader, Record, RecordKind};
use crate::{Seq, Timestamp};

/// An offset in a segment fits in 16 bits.
pub(crate) const MAX_SEGMENT_BYTES: usize = 64 * 1024;
/// A segment is sized for this much of its track, so a track allocates about once a second.
const TARGET_DURATION: Duration = Duration::from_secs(1);
/// Bounds how far a record outlives retention, because a segment expires as a whole.
const MAX_DURATION: Duration = Duration::from_secs(2);
/// A receiver decodes a chunk once it is whole, so this bounds the wait of its first record.
const CHUNK_QUOTA_BYTES: usize = 8192;
const CACHE_LINE_BYTES: usize = 64;
/// One small record. The processor prefetches a longer copy by itself.
const PREFETCH_LINE_COUNT: usize = 4;

/// The unit of allocation and eviction. It is never empty.
#[derive(Debug)]
pub(crate) struct Segment {
    first_seq: Seq,
    first_arrival: Timestamp,
    pub written_at: Timestamp,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    offset: u16,
    /// Milliseconds after `Segment::first_arrival`.
    arrival_ms: u16,
    /// The size of the payload, and [`COMPLETES_FRAME`].
    payload_field: u16,
    /// The records of the segment up to this one that start a group or end the track. Each takes 2 bytes or more.
    boundary_count: u16,
}

const COMPLETES_FRAME: u16 = 1 << 15;
const _: () = assert!(crate::limits::MAX_FRAGMENT_BYTES < COMPLETES_FRAME as usize);

/// A position in a segment.
#[derive(Clone, Copy)]
pub(crate) struct CachedRecord<'a> {
    segment: &'a Segment,
    index: usize,
}

/// Consecutive encoded records.
#[derive(Default)]
pub(crate) struct RecordRun<'a> {
    pub bytes: &'a [u8],
    pub record_count: u64,
    pub frame_count: u64,
    pub payload_bytes: u64,
}

impl<'a> RecordRun<'a> {
    #[inline]
    pub fn to_chunk(&self, alias: Alias, queue_delay: u8) -> Chunk<'a> {
        Chunk { queue_delay, ..Chunk::new(alias, self.record_count as u8, self.bytes) }
    }
}

impl Segment {
    /// Allocates a segment with capacity for `record`, sized from the rate at which `previous` filled.
    pub(super) fn allocate(
        seq: Seq,
        record: &Record<'_>,
        arrival: Timestamp,
        previous: Option<&Self>,
        max_bytes: usize,
    ) -> Self {
        let record_bytes = Record::MAX_HEADER_BYTES + record.payload.len();
        let (byte_count, record_count, scale) = previous.map_or((record_bytes, 1, 4.0), |previous| {
            let duration = arrival.duration_since(previous.first_arrival).max(TARGET_DURATION / 4);
            (previous.bytes.len(), previous.entries.len(), TARGET_DURATION.div_duration_f32(duration))
        });
        // The end record is never evicted, so it has a minimal segment of its own.
        let scale = if matches!(record.kind, RecordKind::End { .. }) { 0.0 } else { scale };
        let expected_bytes = ((byte_count as f32 * scale) as usize).min(max_bytes);
        Self {
            first_seq: seq,
            first_arrival: arrival,
            written_at: arrival,
            bytes: Vec::with_capacity(expected_bytes.max(record_bytes)),
            entries: Vec::with_capacity(record_count * expected_bytes / byte_count + 1),
        }
    }

    #[inline]
    pub fn seqs(&self) -> Range<Seq> {
        self.first_seq..self.first_seq + self.entries.len() as u64
    }

    pub(super) fn first_arrival(&self) -> Timestamp {
        self.first_arrival
    }

    /// Iterates over the `seq` and the arrival time of each record.
    pub fn iter_arrivals(&self) -> impl Iterator<Item = (Seq, Timestamp)> {
        (0..self.entries.len())
            .map(|index| (self.first_seq + index as u64, CachedRecord { segment: self, index }.get_arrival()))
    }

    /// Returns whether any record starts a group or ends the track.
    pub fn has_boundary(&self) -> bool {
        self.count_boundaries_before(self.entries.len()) > 0
    }

    #[inline]
    fn count_boundaries_before(&self, index: usize) -> u16 {
        index.checked_sub(1).map_or(0, |index| self.entries[index].boundary_count)
    }

    /// Iterates over the group starts and the end record from `first_seq`, without visiting the other records.
    pub(super) fn iter_boundaries(&self, first_seq: Seq) -> impl Iterator<Item = (JoinPoint, Timestamp)> {
        let first_index = (first_seq.clamp(self.first_seq, self.seqs().end) - self.first_seq) as usize;
        let counts =
            self.count_boundaries_before(first_index)..self.count_boundaries_before(self.entries.len());
        counts.map(|count| {
            let index = self.entries.partition_point(|entry| entry.boundary_count <= count);
            let record = CachedRecord { segment: self, index };
            let (RecordKind::GroupStart { group } | RecordKind::End { group_count: group }) =
                record.decode().kind
            else {
                unreachable!("only a boundary increases `boundary_count`")
            };
            (JoinPoint { seq: self.first_seq + index as u64, group }, record.get_arrival())
        })
    }

    #[inline]
    pub fn count_allocated_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    /// Frees the unused capacity if that exceeds a third of the used, and returns its size.
    pub(super) fn trim_capacity(&mut self) -> usize {
        let old_bytes = self.count_allocated_bytes();
        if self.bytes.capacity() - self.bytes.len() > self.bytes.len() / 3 {
            self.bytes.shrink_to_fit();
            self.entries.shrink_to_fit();
        }
        old_bytes - self.count_allocated_bytes()
    }

    /// Counts the bytes of the records that have arrived since `time`.
    pub(super) fn count_bytes_since(&self, time: Timestamp) -> usize {
        if self.first_arrival() >= time {
            return self.bytes.len();
        }
        let age = time.duration_since(self.first_arrival);
        let index =
            self.entries.partition_point(|entry| Duration::from_millis(entry.arrival_ms.into()) < age);
        self.entries.get(index).map_or(0, |entry| self.bytes.len() - usize::from(entry.offset))
    }

    /// Loads the cache lines that the next append writes to.
    #[inline]
    pub(super) fn prefetch_tail(&self) {
        std::hint::black_box((self.bytes.last().copied(), self.entries.last().copied()));
    }

    #[inline]
    pub(super) fn can_append(&self, seq: Seq, record: &Record<'_>, arrival: Timestamp) -> bool {
        self.seqs().end == seq
            && !matches!(record.kind, RecordKind::End { .. })
            && self.bytes.len() + Record::MAX_HEADER_BYTES + record.payload.len() <= self.bytes.capacity()
            && arrival < self.first_arrival + MAX_DURATION
    }

    #[inline]
    pub(super) fn append(&mut self, now: Timestamp, record: &Record<'_>, arrival: Timestamp) {
        self.entries.push(Entry {
            offset: self.bytes.len() as u16,
            arrival_ms: (arrival.as_micros().saturating_sub(self.first_arrival.as_micros()) / 1000) as u16,
            payload_field: record.payload.len() as u16
                | (COMPLETES_FRAME * u16::from(record.completes_frame())),
            boundary_count: self.count_boundaries_before(self.entries.len())
                + u16::from(record.kind != RecordKind::Continuation),
        });
        record.encode(&mut self.bytes);
        self.written_at = now;
    }

    #[inline]
    pub(super) fn get(&self, seq: Seq) -> Option<CachedRecord<'_>> {
        self.seqs()
            .contains(&seq)
            .then(|| CachedRecord { segment: self, index: (seq - self.first_seq) as usize })
    }
}

impl<'a> CachedRecord<'a> {
    #[inline]
    pub fn decode(self) -> Record<'a> {
        let bytes = &self.segment.bytes[self.segment.entries[self.index].offset.into()..];
        Record::decode(&mut Reader::new(bytes)).expect("the segment encoded this record")
    }

    /// Loads the first cache lines from the start of this record.
    #[inline]
    pub fn prefetch_bytes(self) {
        let bytes = &self.segment.bytes[self.segment.entries[self.index].offset.into()..];
        for byte in bytes.iter().step_by(CACHE_LINE_BYTES).take(PREFETCH_LINE_COUNT) {
            std::hint::black_box(*byte);
        }
    }

    /// Returns whether the record starts a group or ends the track.
    #[inline]
    pub fn is_boundary(self) -> bool {
        self.segment.entries[self.index].boundary_count > self.segment.count_boundaries_before(self.index)
    }

    #[inline]
    pub fn get_arrival(self) -> Timestamp {
        let offset_micros = u64::from(self.segment.entries[self.index].arrival_ms) * 1000;
        Timestamp::from_micros(self.segment.first_arrival.as_micros() + offset_micros)
    }

    /// Returns this record and those after it in the same group, segment and chunk. The run ends after
    /// `max_records`, or with the record that brings it to `byte_quota`.
    #[inline]
    pub fn get_run(self, max_records: u64, byte_quota: usize) -> RecordRun<'a> {
        let Segment { bytes, entries, .. } = self.segment;
        let (max_records, byte_quota) =
            (max_records.min(Chunk::MAX_RECORD_COUNT.into()), byte_quota.min(CHUNK_QUOTA_BYTES));
        let start = usize::from(entries[self.index].offset);
        let mut run = RecordRun { bytes: &bytes[start..], record_count: 0, frame_count: 0, payload_bytes: 0 };
        for entry in &entries[self.index..] {
            let length = usize::from(entry.offset) - start;
            let is_next_group = entry.boundary_count > entries[self.index].boundary_count;
            if length > 0 && (is_next_group || length >= byte_quota || run.record_count == max_records) {
                run.bytes = &run.bytes[..length];
                break;
            }
            run.record_count += 1;
            run.frame_count += u64::from(entry.payload_field >= COMPLETES_FRAME);
            run.payload_bytes += u64::from(entry.payload_field & !COMPLETES_FRAME);
        }
        run
    }
}
