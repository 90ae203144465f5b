//! A sparse log of one track's records.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::buffer::{prefetch, prefetch_for_write};
use super::segment::{CachedRecord, Segment, SegmentWriter, Stamp, TrackStatus};
use crate::limits::MAX_FRAGMENT_BYTES;
use crate::slot::Slot;
use crate::wire::{Chunk, JoinPoint, Record};
use crate::{Seq, Timestamp};

/// A bit rate is measured over three groups of video, but over a bounded number of segments.
const RATE_DURATION: Duration = Duration::from_secs(6);
const MAX_RATE_SEGMENTS: usize = 64;
/// The first records are a keyframe or a backlog, so a bit rate omits those that arrive within this time.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Until a second keyframe is due, the first is spread over this time, and adds at most a quarter to the rate.
const GROUP_DURATION: Duration = Duration::from_secs(2);
/// A track of small records has about this many within its retention.
const MAX_PREFETCHED_SEGMENTS: usize = 16;

/// The size of a record is estimated from this many segments, since one may hold only a keyframe.
const SIZE_SEGMENT_COUNT: usize = 4;

/// Disjoint segments in ascending order of `seq`. Holes are filled by repairs (D5).
#[derive(Debug, Default)]
#[repr(C)]
pub struct Log {
    segments: VecDeque<OwnedSegment>,
    /// The last of `segments`, so that the path of a live record does not load that list.
    newest: Option<Arc<Segment>>,
}

/// What [`Log::retain`] does with a segment.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Retention {
    Evict,
    Keep,
    /// Keeps this segment and all later ones.
    KeepRest,
}

/// A segment in a log. It is sealed when it leaves, so that no reader waits for it.
#[derive(Debug)]
struct OwnedSegment {
    /// A copy, so that a search loads no segment.
    first_seq: Seq,
    segment: Arc<Segment>,
}

impl Deref for OwnedSegment {
    type Target = Segment;

    #[inline]
    fn deref(&self) -> &Segment {
        &self.segment
    }
}

impl Drop for OwnedSegment {
    fn drop(&mut self) {
        self.segment.seal(Weak::new());
    }
}

impl Log {
    /// Returns the number of segments that start at or before `seq`.
    #[inline]
    fn count_segments_through(&self, seq: Seq) -> usize {
        match &self.newest {
            Some(newest) if newest.get_first_seq() <= seq => self.segments.len(),
            _ => self.segments.partition_point(|segment| segment.first_seq <= seq),
        }
    }

    /// Returns the last segment that starts at or before `seq`.
    #[inline]
    fn find_segment(&self, seq: Seq) -> Option<&Arc<Segment>> {
        match &self.newest {
            Some(newest) if newest.get_first_seq() <= seq => Some(newest),
            _ => Some(&self.segments[self.count_segments_through(seq).checked_sub(1)?].segment),
        }
    }

    #[inline]
    pub fn get(&self, seq: Seq) -> Option<CachedRecord<'_>> {
        self.find_segment(seq)?.get(seq)
    }

    /// Returns the lowest cached `seq` above `missing_seq`.
    pub fn find_next_cached(&self, missing_seq: Seq) -> Option<Seq> {
        self.segments.get(self.count_segments_through(missing_seq)).map(|segment| segment.first_seq)
    }

    /// Returns the lowest `seq` from `first_seq` that is not cached.
    pub fn find_next_missing(&self, first_seq: Seq) -> Seq {
        let mut seq = first_seq;
        for segment in self.segments.range(self.count_segments_through(first_seq).saturating_sub(1)..) {
            if !segment.seqs().contains(&seq) {
                break;
            }
            seq = segment.seqs().end;
        }
        seq
    }

    /// Iterates over the ranges of `seq` that are missing below the newest cached record.
    pub fn iter_holes(&self) -> impl Iterator<Item = std::ops::Range<Seq>> {
        let starts = std::iter::once(Seq::ZERO).chain(self.segments.iter().map(|segment| segment.seqs().end));
        starts
            .zip(&self.segments)
            .map(|(start, next)| start..next.seqs().start)
            .filter(|hole| !hole.is_empty())
    }

    /// Iterates over the cached group starts and the end record from `first_seq`, with their arrival times.
    pub fn iter_boundaries(&self, first_seq: Seq) -> impl Iterator<Item = (JoinPoint, Timestamp)> {
        let segments = self.segments.range(self.count_segments_through(first_seq).saturating_sub(1)..);
        segments.flat_map(move |owned| owned.segment.iter_boundaries(first_seq))
    }

    /// Returns the last of the leading boundaries for which `is_match` holds. It searches only one segment.
    pub fn find_last_boundary(
        &self,
        is_match: impl Fn(&(JoinPoint, Timestamp)) -> bool,
    ) -> Option<JoinPoint> {
        let first_boundaries =
            self.segments.iter().filter_map(|owned| owned.segment.iter_boundaries(Seq::ZERO).next());
        let (start, _) = first_boundaries.take_while(&is_match).last()?;
        self.iter_boundaries(start.seq).take_while(&is_match).last().map(|(start, _)| start)
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Stores `record`. Returns the bytes newly allocated, or `None` if `seq` is already cached.
    ///
    /// `is_head` is whether no later record was ever cached.
    #[inline]
    pub fn insert(
        &mut self,
        writer: &mut SegmentWriter,
        (now, status): (Timestamp, TrackStatus),
        (seq, is_head): (Seq, bool),
        record: &Record<'_>,
    ) -> Option<usize> {
        let index = self.count_segments_through(seq);
        // A repaired record is at least as late as the records after it (D11).
        let arrival = self.segments.get(index).map_or(now, |next| next.first_arrival());
        let (stamp, previous) = (Stamp { now, arrival, status }, self.find_segment(seq));
        match previous {
            Some(segment) if seq < segment.seqs().end => return None,
            Some(segment)
                if segment.can_append(seq, record, arrival) && !(is_head && segment.is_sealed()) =>
            {
                writer.append(segment, record, stamp);
                return Some(0);
            }
            _ => {}
        }
        let segment = writer.start_segment(seq, record, stamp, previous.map(Arc::as_ref), is_head);
        let allocated_bytes = segment.count_allocated_bytes();
        self.segments.insert(index, OwnedSegment { first_seq: seq, segment });
        self.update_newest();
        Some(allocated_bytes)
    }

    /// Appends the records of a live `chunk` that has no end record. Readers see them at once, and the log changes only
    /// through atomics. [`Self::adopt_segment`] must follow for each segment that this adds to `new_segments`.
    ///
    /// `get_status` gets the last status and the time of the last append. Returns the `seq` after the records, or
    /// `None` if the log has no segment that the live stream continues.
    #[inline]
    pub fn append_chunk(
        &self,
        (writer, new_segments): (&mut SegmentWriter, &mut VecDeque<Arc<Segment>>),
        now: Timestamp,
        chunk: &Chunk<'_>,
        get_status: impl FnOnce(TrackStatus, Timestamp) -> TrackStatus,
    ) -> Option<Seq> {
        let mut unadopted_segment;
        let mut segment = self.newest.as_deref()?;
        while segment.is_sealed() {
            unadopted_segment = segment.get_next()?;
            segment = &unadopted_segment;
        }
        let stamp =
            Stamp { now, arrival: now, status: get_status(segment.get_status(), segment.get_last_write()) };
        let mut seq = segment.seqs().end;
        for record in chunk.iter_records() {
            if segment.can_append(seq, &record, now) {
                writer.append(segment, &record, stamp);
            } else {
                new_segments.push_back(writer.start_segment(seq, &record, stamp, Some(segment), true));
                segment = new_segments.back().expect("it was just added");
            }
            seq += 1;
        }
        Some(seq)
    }

    /// Returns the one session for which [`Self::append_chunk`] may be called.
    #[inline]
    pub fn get_supplier(&self) -> Option<Slot> {
        self.newest.as_deref().map(Segment::get_supplier)
    }

    pub fn set_supplier(&mut self, slot: Slot) {
        self.newest.as_deref().inspect(|segment| segment.set_supplier(slot));
    }

    /// Makes a segment from [`Self::append_chunk`] the newest, and returns its allocated bytes.
    pub fn adopt_segment(&mut self, segment: Arc<Segment>) -> usize {
        let allocated_bytes = segment.count_allocated_bytes();
        self.newest = Some(segment.clone());
        self.segments.push_back(OwnedSegment { first_seq: segment.get_first_seq(), segment });
        allocated_bytes
    }

    #[inline]
    fn update_newest(&mut self) {
        let newest = self.segments.back().map(|owned| &owned.segment);
        if newest.map(Arc::as_ptr) != self.newest.as_ref().map(Arc::as_ptr) {
            self.newest = newest.cloned();
        }
    }

    /// Visits the segments in order until `decide` returns [`Retention::KeepRest`]. Returns the bytes freed.
    pub fn retain(&mut self, mut decide: impl FnMut(&Segment) -> Retention) -> usize {
        let (mut freed_bytes, mut kept_count, mut visited_count) = (0, 0, 0);
        while let Some(segment) = self.segments.get(visited_count) {
            match decide(segment) {
                Retention::Evict => freed_bytes += segment.count_allocated_bytes(),
                Retention::Keep => {
                    self.segments.swap(kept_count, visited_count);
                    kept_count += 1;
                }
                Retention::KeepRest => break,
            }
            visited_count += 1;
        }
        if freed_bytes > 0 {
            self.segments.drain(kept_count..visited_count);
            if self.segments.capacity() > 4 * self.segments.len() {
                self.segments.shrink_to(2 * self.segments.len());
            }
            self.update_newest();
        }
        freed_bytes
    }

    /// Replaces the segments that have much unused capacity by exact copies, and returns the bytes freed.
    pub fn trim_capacity(&mut self, writer: &mut SegmentWriter, includes_newest: bool) -> usize {
        let mut freed_bytes = 0;
        for owned in self.segments.iter_mut().rev().skip(usize::from(!includes_newest)) {
            if let Some(copy) = writer.compact(owned) {
                freed_bytes += owned.count_allocated_bytes() - copy.count_allocated_bytes();
                *owned = OwnedSegment { first_seq: owned.first_seq, segment: Arc::new(copy) };
            }
        }
        self.update_newest();
        freed_bytes
    }

    /// Returns the bytes of the newest segments, and the time in which they have arrived.
    pub fn measure_arrivals(&self, now: Timestamp) -> (u64, Duration) {
        let old_count =
            self.segments.partition_point(|segment| segment.first_arrival() + RATE_DURATION <= now);
        let segments = self
            .segments
            .range(old_count.saturating_sub(1).max(self.segments.len().saturating_sub(MAX_RATE_SEGMENTS))..);
        let start = segments.clone().next().map_or(now, |segment| segment.first_arrival());
        let count_bytes =
            |time| segments.clone().map(|segment| segment.count_bytes_since(time) as u64).sum::<u64>();
        let (mut byte_count, duration) = (count_bytes(start + BURST_DURATION), now.duration_since(start));
        if duration < GROUP_DURATION {
            let burst_bytes =
                (count_bytes(start) - byte_count) as f64 * duration.div_duration_f64(GROUP_DURATION);
            byte_count += (burst_bytes as u64).min(byte_count / 4);
        }
        (byte_count, duration)
    }

    /// Returns the age of record `seq` at the record rate of the last `window`, or zero if the log is shorter than that.
    pub fn estimate_age(&self, now: Timestamp, seq: Seq, window: Duration) -> Duration {
        let old_count = self.segments.partition_point(|segment| segment.first_arrival() + window <= now);
        let Some(first) = old_count.checked_sub(1).map(|index| &self.segments[index]) else {
            return Duration::ZERO;
        };
        let end = self.segments.back().map_or(Seq::ZERO, |segment| segment.seqs().end);
        let ratio = end.0.saturating_sub(seq.0) as f64 / (end - first.seqs().start) as f64;
        Duration::try_from_secs_f64(now.duration_since(first.first_arrival()).as_secs_f64() * ratio)
            .unwrap_or(Duration::MAX)
    }

    /// Returns the mean size of the records of the newest segments, or the largest size if there are none.
    pub fn estimate_record_bytes(&self) -> usize {
        let segments = self.segments.iter().rev().take(SIZE_SEGMENT_COUNT);
        let byte_count = segments.clone().map(|segment| segment.count_used_bytes()).sum::<usize>();
        let record_count = segments.map(|segment| segment.count_records()).sum();
        byte_count.checked_div(record_count).unwrap_or(MAX_FRAGMENT_BYTES)
    }

    pub fn count_records(&self) -> usize {
        self.segments.iter().map(|segment| (segment.seqs().end - segment.seqs().start) as usize).sum()
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.iter_segments().map(Segment::count_allocated_bytes).sum()
    }

    /// Returns the first `seq` of the first segment that was written to at or after `since`.
    pub fn find_first_written(&self, since: Timestamp) -> Option<Seq> {
        self.segments
            .iter()
            .find(|segment| segment.get_last_write() >= since)
            .map(|segment| segment.seqs().start)
    }

    /// Prefetches the newest segment, and what [`Self::prefetch_oldest`] reads.
    #[inline]
    pub fn prefetch_list(&self) {
        self.prefetch_newest();
        self.segments.front().inspect(|owned| prefetch(*owned));
    }

    /// Prefetches the newest segment, and what [`Self::prefetch_segment`] reads for a recent record.
    #[inline]
    pub fn prefetch_recent_list(&self) {
        self.prefetch_newest();
        self.segments.iter().rev().step_by(3).take(3).for_each(prefetch);
    }

    /// Prefetches the last segment that starts at or before `seq`, if that is among the recent ones.
    #[inline]
    pub fn prefetch_segment(&self, seq: Seq) -> Option<&Arc<Segment>> {
        let owned =
            self.segments.iter().rev().take(MAX_PREFETCHED_SEGMENTS).find(|owned| owned.first_seq <= seq)?;
        prefetch(&*owned.segment);
        Some(&owned.segment)
    }

    /// Prefetches what [`Self::adopt_segment`] changes.
    #[inline]
    pub fn prefetch_list_end(&self) {
        prefetch_for_write(&self.segments);
        self.segments.back().inspect(|owned| prefetch_for_write(*owned));
        self.newest.as_deref().inspect(|segment| prefetch_for_write(*segment));
    }

    /// Prefetches the segments that expiry examines.
    #[inline]
    pub fn prefetch_oldest(&self) {
        self.iter_segments().take(2).for_each(prefetch);
    }

    /// Prefetches what [`Self::prefetch_newest`] reads.
    #[inline]
    pub fn prefetch_newest_pointer(&self) {
        prefetch(&self.newest);
    }

    /// Prefetches what [`Self::prefetch_tail`] reads.
    #[inline]
    pub fn prefetch_newest(&self) {
        self.newest.as_deref().inspect(|segment| prefetch(*segment));
    }

    /// Prefetches the cache lines that an append of `byte_count` bytes writes to.
    #[inline]
    pub fn prefetch_tail(&self, byte_count: usize) {
        self.newest.as_deref().inspect(|segment| segment.prefetch_tail(byte_count));
    }

    /// Lists what appends of `byte_count` bytes access.
    #[inline]
    pub fn list_tail_memory(&self, list: &mut super::PrefetchList, byte_count: usize) {
        self.newest.as_deref().inspect(|segment| segment.list_tail_memory(list, byte_count));
    }

    pub fn iter_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().map(Deref::deref)
    }

    /// Returns when the oldest cached record arrived.
    pub fn get_first_arrival(&self) -> Option<Timestamp> {
        self.iter_segments().next().map(Segment::first_arrival)
    }

    /// Returns when the newest cached record was stored.
    #[inline]
    pub fn get_last_write(&self) -> Option<Timestamp> {
        self.newest.as_deref().map(Segment::get_last_write)
    }
}
