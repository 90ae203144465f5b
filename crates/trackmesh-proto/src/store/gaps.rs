//! The gaps that one route has received (D2).

use std::collections::VecDeque;

use crate::context::Context;
use crate::wire::GapRange;
use crate::{GapReason, Seq, Timestamp};

/// A cursor that reaches a gap that was dropped fetches the range instead.
const MAX_STORED_GAPS: usize = 256;

/// Oldest first, with their arrival times.
#[derive(Debug, Default)]
pub(crate) struct Gaps(VecDeque<(Timestamp, GapRange)>);

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, now: Timestamp, gap: GapRange) {
        if self.0.len() == MAX_STORED_GAPS {
            self.0.pop_front();
        }
        self.0.push_back((now, gap));
    }

    /// Returns the gap for a reader at `seq`.
    ///
    /// A gap serves only a reader at its first record, for which its group numbers are exact.
    /// `group_too_large` serves only a reader that `is_joining`: its sender cannot know who needs
    /// the group, and the records still exist (D1).
    pub fn find(&self, seq: Seq, is_joining: bool) -> Option<GapRange> {
        let mut gaps = self.0.iter().map(|(_, gap)| gap);
        gaps.find(|gap| gap.seqs.start == seq && (is_joining || gap.reason != GapReason::GroupTooLarge))
            .cloned()
    }

    /// Drops the gaps that are older than one retention, unless `is_awaited` holds for their first `seq`.
    pub fn expire(&mut self, context: &Context, is_awaited: impl Fn(Seq) -> bool) {
        self.0.retain(|(arrival, gap)| {
            context.now < *arrival + context.timers.retention || is_awaited(gap.seqs.start)
        });
    }
}
