//! Which segments of a track one step of eviction spares (D1).

use std::iter::Peekable;
use std::ops::Range;

use super::evict::get_max_bytes;
use super::{Readers, Track, TrackId};
use crate::cache::Segment;
use crate::context::Context;
use crate::{Seq, Timestamp};

/// The records that eviction spares whatever their age, from most to fewest.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Protection {
    /// The open group, and every record that a reader has yet to send.
    UnreadRecords,
    /// Every record that a reader has yet to send.
    UnreadRecordsOnly,
    /// The open group, and the records that a reader can send without another fetch.
    ContiguousRecords,
    /// The open group, and the rest of the group that each reader is sending (D11).
    OpenAndCurrentGroups,
    /// The segment that each reader is sending, so that every fetch makes progress.
    CurrentSegments,
    /// Only the end record, which no gap can replace.
    EndRecord,
}

/// Applies a [`Protection`] to the segments of one track.
#[derive(Clone)]
pub(super) struct SegmentFilter {
    protection: Protection,
    join_seq: Seq,
    keeps_open_group: bool,
    is_ended: bool,
    /// A publisher's records from this time have not waited for longer than a working link takes.
    kept_since: Option<Timestamp>,
    /// The readers' positions after the last checked segment, in ascending order.
    cursors: Peekable<std::vec::IntoIter<Seq>>,
    is_after_cursor: bool,
    /// The answer to a paced fetch, which has its own share of the cache.
    reserved_seqs: Range<Seq>,
    /// The lowest position of any reader.
    min_cursor: Seq,
    /// The end and the size of the records that follow the last cursor without a hole.
    contiguous_end: Option<Seq>,
    contiguous_bytes: usize,
    max_contiguous_bytes: usize,
    /// Whether a hole lies between a reader and its unread records.
    pub has_unread_hole: bool,
}

impl SegmentFilter {
    /// It may miss the readers of a segment that was written after `max_write_time`.
    pub fn new(
        context: &Context,
        readers: &impl Readers,
        (id, track): (TrackId, &Track),
        reserved_seqs: Range<Seq>,
        protection: Protection,
        max_write_time: Timestamp,
    ) -> Self {
        let (limits, mut cursors) = (&context.limits, Vec::new());
        let keeps_new_records = !readers.can_refetch_records()
            && matches!(protection, Protection::ContiguousRecords | Protection::OpenAndCurrentGroups);
        readers.list_old_read_seqs(id, track, max_write_time, &mut cursors);
        cursors.sort_unstable();
        Self {
            protection,
            join_seq: track.join.seq,
            keeps_open_group: track.is_joinable(limits.max_group_bytes)
                && matches!(
                    protection,
                    Protection::UnreadRecords
                        | Protection::ContiguousRecords
                        | Protection::OpenAndCurrentGroups
                ),
            is_ended: track.is_ended,
            kept_since: keeps_new_records
                .then(|| context.now.saturating_sub(context.timers.unusable_timeout)),
            reserved_seqs: if protection == Protection::EndRecord { Range::default() } else { reserved_seqs },
            min_cursor: cursors.first().copied().unwrap_or(Seq::MAX),
            cursors: cursors.into_iter().peekable(),
            is_after_cursor: false,
            contiguous_end: None,
            contiguous_bytes: 0,
            // Of a fetch that exceeds the cache, a relay keeps the start.
            max_contiguous_bytes: if readers.can_refetch_records() {
                get_max_bytes(limits) / 2
            } else {
                usize::MAX
            },
            has_unread_hole: false,
        }
    }

    /// Returns whether every segment after the last one that was checked is protected.
    pub fn protects_later_segments(&self) -> bool {
        self.is_after_cursor
            && matches!(self.protection, Protection::UnreadRecords | Protection::UnreadRecordsOnly)
    }

    /// Returns whether `segment` is protected. It must be called for each segment in order of `seq`.
    pub fn check_protected(&mut self, segment: &Segment) -> bool {
        let seqs = segment.seqs();
        let last_cursor = std::iter::from_fn(|| self.cursors.next_if(|cursor| *cursor < seqs.end)).last();
        let has_cursor = last_cursor.is_some_and(|cursor| cursor >= seqs.start);
        self.contiguous_bytes =
            segment.count_allocated_bytes() + if has_cursor { 0 } else { self.contiguous_bytes };
        let is_contiguous =
            self.contiguous_end == Some(seqs.start) && self.contiguous_bytes <= self.max_contiguous_bytes;
        self.contiguous_end = (has_cursor || is_contiguous).then_some(seqs.end);
        let is_needed = match self.protection {
            Protection::UnreadRecords | Protection::UnreadRecordsOnly => {
                self.is_after_cursor |= last_cursor.is_some();
                self.is_after_cursor
            }
            Protection::ContiguousRecords => self.contiguous_end.is_some(),
            Protection::OpenAndCurrentGroups => {
                let continues_group = has_cursor || (self.is_after_cursor && !segment.has_boundary());
                std::mem::replace(&mut self.is_after_cursor, continues_group) || has_cursor
            }
            Protection::CurrentSegments => has_cursor,
            Protection::EndRecord => false,
        };
        self.has_unread_hole |= self.is_after_cursor && self.contiguous_end.is_none();
        is_needed
            || (seqs.start < self.reserved_seqs.end
                && seqs.end > self.reserved_seqs.start.max(self.min_cursor))
            || self.kept_since.is_some_and(|time| segment.get_last_write() > time)
            || (self.keeps_open_group && seqs.end > self.join_seq)
            || (self.is_ended && seqs.contains(&self.join_seq))
    }
}
