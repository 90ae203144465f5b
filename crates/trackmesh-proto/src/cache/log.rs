//! A sparse log of one track's records.

use std::collections::VecDeque;
use std::time::Duration;

use super::segment::{CachedRecord, Segment};
use crate::wire::{JoinPoint, Record};
use crate::{Seq, Timestamp};

/// A bit rate is measured over three groups of video, but over a bounded number of segments.
const RATE_DURATION: Duration = Duration::from_secs(6);
const MAX_RATE_SEGMENTS: usize = 64;
/// The first records are a keyframe or a backlog, so a bit rate omits those that arrive within this time.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Until a second keyframe is due, the first is spread over this time, and adds at most a quarter to the rate.
const GROUP_DURATION: Duration = Duration::from_secs(2);

/// Disjoint segments in ascending order of `seq`. Holes are filled by repairs (D5).
#[derive(Debug, Default)]
pub(crate) struct Log {
    segments: VecDeque<Segment>,
}

impl Log {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Returns the number of segments that start at or before `seq`.
    #[inline]
    fn count_segments_through(&self, seq: Seq) -> usize {
        match self.segments.back() {
            Some(newest) if newest.seqs().start <= seq => self.segments.len(),
            _ => self.segments.partition_point(|segment| segment.seqs().start <= seq),
        }
    }

    #[inline]
    pub fn get(&self, seq: Seq) -> Option<CachedRecord<'_>> {
        self.segments[self.count_segments_through(seq).checked_sub(1)?].get(seq)
    }

    /// Returns the lowest cached `seq` above `missing_seq`.
    pub fn find_next_cached(&self, missing_seq: Seq) -> Option<Seq> {
        self.segments.get(self.count_segments_through(missing_seq)).map(|segment| segment.seqs().start)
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
        segments.flat_map(move |segment| segment.iter_boundaries(first_seq))
    }

    /// Returns the last of the leading boundaries for which `is_match` holds. It searches only one segment.
    pub fn find_last_boundary(
        &self,
        is_match: impl Fn(&(JoinPoint, Timestamp)) -> bool,
    ) -> Option<JoinPoint> {
        let first_boundaries =
            self.segments.iter().filter_map(|segment| segment.iter_boundaries(Seq::ZERO).next());
        let (start, _) = first_boundaries.take_while(&is_match).last()?;
        self.iter_boundaries(start.seq).take_while(&is_match).last().map(|(start, _)| start)
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Stores `record`. Returns the bytes newly allocated, or `None` if `seq` is already cached.
    #[inline]
    pub fn insert(
        &mut self,
        now: Timestamp,
        seq: Seq,
        record: &Record<'_>,
        max_segment_bytes: usize,
    ) -> Option<usize> {
        let index = self.count_segments_through(seq);
        // A repaired record is at least as late as the records after it (D11).
        let arrival = self.segments.get(index).map_or(now, Segment::first_arrival);
        let previous = match index.checked_sub(1).map(|index| &mut self.segments[index]) {
            Some(segment) if seq < segment.seqs().end => return None,
            Some(segment) if segment.can_append(seq, record, arrival) => {
                let old_bytes = segment.count_allocated_bytes();
                segment.append(now, record, arrival);
                return Some(segment.count_allocated_bytes() - old_bytes);
            }
            previous => previous,
        };
        let mut segment = Segment::allocate(seq, record, arrival, previous.as_deref(), max_segment_bytes);
        segment.append(now, record, arrival);
        let allocated_bytes = segment.count_allocated_bytes();
        self.segments.insert(index, segment);
        Some(allocated_bytes)
    }

    /// Visits the segments in order, evicts those that `should_keep` rejects, and returns the bytes freed.
    pub fn retain(&mut self, mut should_keep: impl FnMut(&Segment) -> bool) -> usize {
        let mut freed_bytes = 0;
        self.segments.retain(|segment| {
            let is_kept = should_keep(segment);
            if !is_kept {
                freed_bytes += segment.count_allocated_bytes();
            }
            is_kept
        });
        if self.segments.capacity() > 4 * self.segments.len() {
            self.segments.shrink_to(2 * self.segments.len());
        }
        freed_bytes
    }

    /// Frees the unused capacity of the segments, and returns its size.
    pub fn trim_capacity(&mut self, includes_newest: bool) -> usize {
        self.segments.iter_mut().rev().skip(usize::from(!includes_newest)).map(Segment::trim_capacity).sum()
    }

    /// Returns the bytes of the newest segments, and the time in which they have arrived.
    pub fn measure_arrivals(&self, now: Timestamp) -> (u64, Duration) {
        let old_count =
            self.segments.partition_point(|segment| segment.first_arrival() + RATE_DURATION <= now);
        let segments = self
            .segments
            .range(old_count.saturating_sub(1).max(self.segments.len().saturating_sub(MAX_RATE_SEGMENTS))..);
        let start = segments.clone().next().map_or(now, Segment::first_arrival);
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

    /// Returns how many records of the size of the newest ones take `byte_count`.
    pub fn estimate_record_count(&self, byte_count: usize) -> u64 {
        self.segments.back().map_or(u64::MAX, |segment| {
            (segment.seqs().end - segment.seqs().start).saturating_mul(byte_count as u64)
                / segment.count_bytes_since(Timestamp::ZERO) as u64
        })
    }

    pub fn count_records(&self) -> usize {
        self.segments.iter().map(|segment| (segment.seqs().end - segment.seqs().start) as usize).sum()
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.segments.iter().map(Segment::count_allocated_bytes).sum()
    }

    /// Returns the first `seq` of the first segment that was written to at or after `since`.
    pub fn find_first_written(&self, since: Timestamp) -> Option<Seq> {
        self.segments.iter().find(|segment| segment.written_at >= since).map(|segment| segment.seqs().start)
    }

    #[inline]
    pub fn prefetch_tail(&self) {
        self.segments.back().inspect(|segment| segment.prefetch_tail());
    }

    pub fn iter_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter()
    }

    /// Returns when the oldest cached record arrived.
    pub fn get_first_arrival(&self) -> Option<Timestamp> {
        self.segments.front().map(Segment::first_arrival)
    }

    /// Returns when the newest cached record was stored.
    pub fn get_last_write(&self) -> Option<Timestamp> {
        self.segments.back().map(|segment| segment.written_at)
    }
}
