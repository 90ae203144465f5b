//! The gaps that one route has received, and those that describe the holes of a cache (D2).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::{TrackId, TrackStore};
use crate::context::Context;
use crate::wire::GapRange;
use crate::{GapReason, Seq, Timestamp};

/// A cursor that reaches a gap that was dropped fetches the range instead.
const MAX_STORED_GAPS: usize = 256;

/// Oldest first, each with its arrival time and the longest `max_lag` that it may serve.
#[derive(Debug, Default)]
pub struct Gaps(VecDeque<(Timestamp, Duration, GapRange)>);

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, now: Timestamp, max_lag: Duration, gap: GapRange) {
        if self.0.len() == MAX_STORED_GAPS {
            self.0.pop_front();
        }
        self.0.push_back((now, max_lag, gap));
    }

    /// Returns the gap for a reader at `seq`.
    ///
    /// A gap serves only a reader at its first record, for which its group numbers are exact.
    /// `group_too_large` serves only a reader that `is_joining`: its sender cannot know who needs
    /// the group, and the records still exist (D1).
    pub fn find(&self, seq: Seq, is_joining: bool, max_lag: Duration) -> Option<GapRange> {
        let mut gaps = self.0.iter().filter(|entry| max_lag <= entry.1).map(|entry| &entry.2);
        gaps.find(|gap| gap.seqs.start == seq && (is_joining || gap.reason != GapReason::GroupTooLarge))
            .cloned()
    }

    /// Drops the gaps that are older than one retention, unless `is_awaited` holds for their first `seq`.
    pub fn expire(&mut self, context: &Context, is_awaited: impl Fn(Seq) -> bool) {
        self.0.retain(|(arrival, _, gap)| {
            context.now < *arrival + context.timers.retention || is_awaited(gap.seqs.start)
        });
    }
}

impl TrackStore {
    /// Returns the gap from the missing record `seqs.start` to the next group that is cached, or else known.
    /// Beyond the track's `known_end`, one gap covers all of `seqs`.
    pub fn describe_hole(&self, id: TrackId, seqs: Range<Seq>, reason: GapReason) -> GapRange {
        let (track, start) = (&self[id], seqs.start);
        let max_end = if start < track.known_end { track.known_end } else { seqs.end };
        let next = track.log.iter_boundaries(start).next().map_or(track.join, |(next, _)| next);
        let (end, last_group) = match next.seq > start {
            true => (next.seq, next.group.saturating_sub(1)),
            // The end record belongs to no group.
            false => (
                track.log.find_next_cached(start).unwrap_or(max_end),
                next.group.saturating_sub(track.is_ended.into()),
            ),
        };
        let first_group = self.get_min_group(id, start).min(last_group);
        GapRange { seqs: start..end, first_group, last_group, reason }
    }
}
