//! Consecutive encoded records, which one thread appends to while others read them.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use super::buffer::{Buffer, Contents, ENTRY_BYTES, Entry, MAX_CAPACITY, WriteToken};
use super::memory::{Allocation, MIN_SLOT_BYTES, Pool};
use crate::slot::Slot;
use crate::wire::{Chunk, JoinPoint, Reader, Record, RecordKind};
use crate::{Alias, Rate, Seq, Timestamp};

pub const MAX_SEGMENT_BYTES: usize = MAX_CAPACITY;
/// A segment is sized for this much of its track, so a track allocates about once a second.
const TARGET_DURATION: Duration = Duration::from_secs(1);
/// Bounds how far a record outlives retention, because a segment expires as a whole.
const MAX_DURATION: Duration = Duration::from_secs(2);
/// A receiver decodes a chunk once it is whole, so this bounds the wait of its first record.
const CHUNK_QUOTA_BYTES: usize = 8192;
/// The processor prefetches a longer copy by itself.
const MAX_PREFETCH_BYTES: usize = 512;
/// The partly used blocks of a pool take a few MiB, which is too much for a smaller cache (T10).
const MIN_POOLED_CACHE_BYTES: usize = 32 << 20;
const MIN_RECORDS_PER_SLOT: usize = 8;
/// The reference counts, and the segment's element in its log.
const OVERHEAD_BYTES: usize = 4 * size_of::<usize>();

const COMPLETES_FRAME: u16 = 1 << 15;
const _: () = assert!(crate::limits::MAX_FRAGMENT_BYTES < COMPLETES_FRAME as usize);

/// The unit of allocation and eviction. Once it is in a log, it is never empty.
#[derive(Debug)]
pub struct Segment {
    buffer: Buffer,
    first_seq: Seq,
    first_arrival: Timestamp,
    written_at_micros: AtomicU64,
    /// An encoded [`TrackStatus`].
    status: AtomicU32,
    /// The slot of the session that has sent the latest live record. Only the writer uses it.
    supplier: AtomicU32,
    /// Set once the live stream continues elsewhere. An append follows it to the segments that await their commit.
    next: OnceLock<Weak<Segment>>,
}

/// The state of a track that is sent with its records, as of the last append to a segment.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct TrackStatus {
    pub queue_delay: u8,
    /// `None` unless the rate is passed on (R9).
    pub reported_rate: Option<Rate>,
}

/// The one writer of a store's segments.
#[derive(Debug)]
pub struct SegmentWriter {
    token: WriteToken,
    max_segment_bytes: usize,
    /// Set while the cache is large.
    pool: Option<Pool>,
}

/// The circumstances in which records are stored.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stamp {
    pub now: Timestamp,
    /// It precedes `now` for a repair.
    pub arrival: Timestamp,
    pub status: TrackStatus,
}

/// A position in a segment.
#[derive(Clone, Copy)]
pub struct CachedRecord<'a> {
    segment: &'a Arc<Segment>,
    /// It ends with the entry of this record.
    entries: &'a [Entry],
    bytes: &'a [u8],
    is_boundary: bool,
}

/// Consecutive encoded records.
#[derive(Default)]
pub struct RecordRun<'a> {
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

impl TrackStatus {
    #[inline]
    fn encode(self) -> u32 {
        self.reported_rate.map_or(0, |rate| u32::from(rate.0) + 1) << 8 | u32::from(self.queue_delay)
    }

    #[inline]
    fn decode(bits: u32) -> Self {
        let reported_rate = (bits >> 8).checked_sub(1).map(|steps| Rate(steps as u16));
        Self { queue_delay: bits as u8, reported_rate }
    }
}

impl SegmentWriter {
    pub fn new(max_segment_bytes: usize) -> Self {
        Self { token: WriteToken::default(), max_segment_bytes, pool: None }
    }

    /// Selects the source of new segments' memory, for a cache that now has `cache_bytes`.
    pub fn select_allocator(&mut self, cache_bytes: usize) {
        if cache_bytes >= MIN_POOLED_CACHE_BYTES {
            self.pool.get_or_insert_default();
        } else if cache_bytes < MIN_POOLED_CACHE_BYTES / 2 {
            self.pool = None;
        }
    }

    fn allocate_exact(&self, min_bytes: usize) -> Buffer {
        Buffer::new(&self.token, Allocation::new(min_bytes.next_multiple_of(ENTRY_BYTES)))
    }

    /// Returns a segment that starts with `record`, and links `previous` to it. It is sealed unless the record `is_head`.
    #[inline(never)]
    pub(super) fn start_segment(
        &mut self,
        seq: Seq,
        record: &Record<'_>,
        stamp: Stamp,
        previous: Option<&Segment>,
        is_head: bool,
    ) -> Arc<Segment> {
        let segment = Arc::new(self.allocate(seq, record, stamp.arrival, previous));
        self.append(&segment, record, stamp);
        if !is_head {
            segment.seal(Weak::new());
        }
        if let Some(previous) = previous {
            segment.set_supplier(previous.get_supplier());
            previous.seal(Arc::downgrade(&segment));
        }
        segment
    }

    /// Allocates a segment with capacity for `record`, sized from the rate at which `previous` filled.
    fn allocate(
        &mut self,
        seq: Seq,
        record: &Record<'_>,
        arrival: Timestamp,
        previous: Option<&Segment>,
    ) -> Segment {
        let record_bytes = count_stored_bytes(record);
        let (byte_count, scale) = previous.map_or((record_bytes, 4.0), |previous| {
            let duration = arrival.duration_since(previous.first_arrival).max(TARGET_DURATION / 4);
            (previous.count_used_bytes(), TARGET_DURATION.div_duration_f32(duration))
        });
        // The end record is never evicted, so it has a minimal segment of its own.
        let scale = if matches!(record.kind, RecordKind::End { .. }) { 0.0 } else { scale };
        let expected_bytes = ((byte_count as f32 * scale) as usize).min(self.max_segment_bytes);
        // This is the nearest power of two. A segment that holds only a few records would waste the rest of its slot.
        let slot_bytes = (expected_bytes * 2 / 3 + 1).next_power_of_two();
        let suits_slot = (MIN_SLOT_BYTES..=self.max_segment_bytes).contains(&slot_bytes)
            && (slot_bytes == MAX_SEGMENT_BYTES || slot_bytes >= MIN_RECORDS_PER_SLOT * record_bytes);
        let buffer = match self.pool.as_ref().filter(|_| suits_slot) {
            Some(pool) => Buffer::new(&self.token, pool.allocate(slot_bytes)),
            None => self.allocate_exact(expected_bytes.max(record_bytes)),
        };
        Segment::new(buffer, seq, arrival)
    }

    /// Returns a copy of `segment` without its unused capacity, if that exceeds a third of the used.
    pub(super) fn compact(&mut self, segment: &Segment) -> Option<Segment> {
        let used_bytes = segment.count_used_bytes();
        if segment.buffer.capacity() - used_bytes <= (used_bytes / 3).max(ENTRY_BYTES) {
            return None;
        }
        let buffer = self.allocate_exact(used_bytes);
        let (contents, mut appender) = (segment.buffer.load_contents(), buffer.start_append(&mut self.token));
        appender.push_bytes(contents.bytes);
        contents.entries.iter().rev().for_each(|entry| appender.push_entry(*entry));
        appender.publish();
        let copy = Segment::new(buffer, segment.first_seq, segment.first_arrival);
        copy.store_stamp(segment.get_last_write(), segment.get_status());
        segment.next.get().inspect(|next| copy.seal(Weak::clone(next)));
        Some(copy)
    }

    #[inline]
    pub(super) fn append(&mut self, segment: &Segment, record: &Record<'_>, stamp: Stamp) {
        let newest = segment.buffer.load_contents().entries.first();
        let mut appender = segment.buffer.start_append(&mut self.token);
        appender.push_entry(Entry {
            offset: appender.get_offset() as u16,
            arrival_ms: (stamp.arrival.as_micros().saturating_sub(segment.first_arrival.as_micros()) / 1000)
                as u16,
            payload_field: record.payload.len() as u16
                | (COMPLETES_FRAME * u16::from(record.completes_frame())),
            boundary_count: newest.map_or(0, |entry| entry.boundary_count)
                + u16::from(record.kind != RecordKind::Continuation),
        });
        let (header, header_length) = record.encode_header();
        appender.push_bytes(&header[..header_length]);
        appender.push_bytes(record.payload);
        segment.store_stamp(stamp.now, stamp.status);
        appender.publish();
    }
}

/// Returns an upper bound of the capacity that `record` takes.
#[inline]
fn count_stored_bytes(record: &Record<'_>) -> usize {
    ENTRY_BYTES + Record::MAX_HEADER_BYTES + record.payload.len()
}

impl Segment {
    fn new(buffer: Buffer, first_seq: Seq, first_arrival: Timestamp) -> Self {
        let (written_at_micros, status, supplier, next) = Default::default();
        Self { buffer, first_seq, first_arrival, written_at_micros, status, supplier, next }
    }

    #[inline]
    fn store_stamp(&self, now: Timestamp, status: TrackStatus) {
        self.written_at_micros.store(now.as_micros(), Relaxed);
        self.status.store(status.encode(), Relaxed);
    }

    #[inline]
    pub(super) fn get_first_seq(&self) -> Seq {
        self.first_seq
    }

    #[inline]
    pub(super) fn count_records(&self) -> usize {
        self.buffer.load_counts().1
    }

    #[inline]
    pub fn seqs(&self) -> Range<Seq> {
        self.first_seq..self.first_seq + self.count_records() as u64
    }

    pub fn first_arrival(&self) -> Timestamp {
        self.first_arrival
    }

    #[inline]
    pub fn get_last_write(&self) -> Timestamp {
        Timestamp::from_micros(self.written_at_micros.load(Relaxed))
    }

    #[inline]
    pub(super) fn get_status(&self) -> TrackStatus {
        TrackStatus::decode(self.status.load(Relaxed))
    }

    #[inline]
    pub(super) fn get_supplier(&self) -> Slot {
        Slot(self.supplier.load(Relaxed))
    }

    pub(super) fn set_supplier(&self, slot: Slot) {
        self.supplier.store(slot.0, Relaxed);
    }

    /// Records that the live stream continues in `next`, or if that is dangling, that it cannot continue here.
    /// Only the first call has an effect.
    #[inline]
    pub(super) fn seal(&self, next: Weak<Self>) {
        if !self.is_sealed() {
            _ = self.next.set(next);
        }
    }

    #[inline]
    pub(super) fn is_sealed(&self) -> bool {
        self.next.get().is_some()
    }

    pub(super) fn get_next(&self) -> Option<Arc<Self>> {
        self.next.get()?.upgrade()
    }

    /// Iterates over the `seq` and the arrival time of each record.
    pub fn iter_arrivals(&self) -> impl Iterator<Item = (Seq, Timestamp)> {
        let entries = self.buffer.load_contents().entries.iter().rev().zip(0..);
        entries.map(|(entry, index)| (self.first_seq + index, self.get_arrival(*entry)))
    }

    #[inline]
    fn get_arrival(&self, entry: Entry) -> Timestamp {
        Timestamp::from_micros(self.first_arrival.as_micros() + u64::from(entry.arrival_ms) * 1000)
    }

    /// Returns whether any record starts a group or ends the track.
    pub fn has_boundary(&self) -> bool {
        self.buffer.load_contents().entries[0].boundary_count > 0
    }

    /// Iterates over the group starts and the end record from `first_seq`, without visiting the other records.
    pub(super) fn iter_boundaries(
        self: &Arc<Self>,
        first_seq: Seq,
    ) -> impl Iterator<Item = (JoinPoint, Timestamp)> {
        let entries = self.buffer.load_contents().entries;
        let skipped_count = (first_seq.0.saturating_sub(self.first_seq.0) as usize).min(entries.len());
        let first_count = entries.get(entries.len() - skipped_count).map_or(0, |entry| entry.boundary_count);
        (first_count..entries[0].boundary_count).map(move |count| {
            let index = entries.len() - entries.partition_point(|entry| entry.boundary_count > count);
            let record = self.get_by_index(index);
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
        OVERHEAD_BYTES + size_of::<Self>() + self.buffer.capacity()
    }

    #[inline]
    pub(super) fn count_used_bytes(&self) -> usize {
        let (byte_count, record_count) = self.buffer.load_counts();
        byte_count + record_count * ENTRY_BYTES
    }

    /// Counts the bytes of the records that have arrived since `time`.
    pub(super) fn count_bytes_since(&self, time: Timestamp) -> usize {
        let Contents { bytes, entries } = self.buffer.load_contents();
        if self.first_arrival >= time {
            return bytes.len();
        }
        let age = time.duration_since(self.first_arrival);
        let count = entries.partition_point(|entry| Duration::from_millis(entry.arrival_ms.into()) >= age);
        entries[..count].last().map_or(0, |entry| bytes.len() - usize::from(entry.offset))
    }

    /// Prefetches the cache lines that an append of `byte_count` bytes writes to.
    #[inline]
    pub(super) fn prefetch_tail(&self, byte_count: usize) {
        let (offset, index) = self.buffer.load_counts();
        self.buffer.prefetch(offset, byte_count.min(MAX_PREFETCH_BYTES), index);
    }

    /// Lists what appends of `byte_count` bytes access.
    #[inline]
    pub(super) fn list_tail_memory(&self, list: &mut super::PrefetchList, byte_count: usize) {
        let Contents { bytes, entries } = self.buffer.load_contents();
        let free_bytes = self.buffer.capacity() - self.count_used_bytes();
        list.add_value(self);
        list.add_range(bytes.as_ptr_range().end.addr(), byte_count.min(free_bytes));
        list.add_range(entries.as_ptr().addr() - 6 * ENTRY_BYTES, 7 * ENTRY_BYTES);
    }

    #[inline]
    pub(super) fn can_append(&self, seq: Seq, record: &Record<'_>, arrival: Timestamp) -> bool {
        self.seqs().end == seq
            && !matches!(record.kind, RecordKind::End { .. })
            && self.count_used_bytes() + count_stored_bytes(record) <= self.buffer.capacity()
            && arrival < self.first_arrival + MAX_DURATION
    }

    #[inline]
    pub(super) fn get_by_index<'a>(self: &'a Arc<Self>, index: usize) -> CachedRecord<'a> {
        let Contents { bytes, entries } = self.buffer.load_contents();
        let (entries, older_entries) = entries.split_at(entries.len() - index);
        let older_count = older_entries.first().map_or(0, |entry| entry.boundary_count);
        let is_boundary = entries[entries.len() - 1].boundary_count > older_count;
        CachedRecord { segment: self, entries, bytes, is_boundary }
    }

    #[inline]
    pub fn prefetch_entries(&self, seq: Seq) {
        let index = (seq - self.first_seq).min(MAX_CAPACITY as u64) as usize;
        [index.saturating_sub(1), index + 7].into_iter().for_each(|index| self.buffer.prefetch(0, 0, index));
    }

    #[inline]
    pub fn get(self: &Arc<Self>, seq: Seq) -> Option<CachedRecord<'_>> {
        self.seqs().contains(&seq).then(|| self.get_by_index((seq - self.first_seq) as usize))
    }
}

impl<'a> CachedRecord<'a> {
    #[inline]
    fn get_entry(self) -> Entry {
        self.entries[self.entries.len() - 1]
    }

    #[inline]
    pub fn decode(self) -> Record<'a> {
        let bytes = &self.bytes[self.get_entry().offset.into()..];
        Record::decode(&mut Reader::new(bytes)).expect("the segment encoded this record")
    }

    /// Prefetches the first cache lines from the start of this record.
    #[inline]
    pub fn prefetch_bytes(self) {
        // The writer is about to modify the lines after the published bytes.
        let offset = usize::from(self.get_entry().offset);
        self.segment.buffer.prefetch(offset, (self.bytes.len() - offset).min(MAX_PREFETCH_BYTES), 0);
    }

    /// Returns whether the record starts a group or ends the track.
    #[inline]
    pub fn is_boundary(self) -> bool {
        self.is_boundary
    }

    #[inline]
    pub fn get_arrival(self) -> Timestamp {
        self.segment.get_arrival(self.get_entry())
    }

    #[inline]
    pub fn get_status(self) -> TrackStatus {
        self.segment.get_status()
    }

    /// Returns this record and those after it in the same group, segment and chunk. The run ends after
    /// `max_records`, or with the record that brings it to `byte_quota`.
    #[inline]
    pub fn get_run(self, max_records: u64, byte_quota: usize) -> RecordRun<'a> {
        let (max_records, byte_quota) =
            (max_records.min(Chunk::MAX_RECORD_COUNT.into()), byte_quota.min(CHUNK_QUOTA_BYTES));
        let (first, start) = (self.get_entry(), usize::from(self.get_entry().offset));
        let mut run = RecordRun { bytes: &self.bytes[start..], ..RecordRun::default() };
        for entry in self.entries.iter().rev() {
            let length = usize::from(entry.offset) - start;
            let is_next_group = entry.boundary_count > first.boundary_count;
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
