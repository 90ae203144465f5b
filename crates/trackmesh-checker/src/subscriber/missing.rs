//! Which of the frames that a subscriber did not receive it was owed (P1).

use trackmesh_trace::{Micros, Publication};

use super::coverage::CoveringEdit;
use crate::EndReason;
use crate::checker::Oracle;
use crate::oracle::{Interval, OwedInterval};
use crate::tolerance::ORDER_TOLERANCE;

/// How far one publication has been delivered.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub publication: usize,
    pub epoch: u64,
    /// The first frame that is neither delivered nor inside a gap notice.
    pub next_frame: u64,
    /// When the first delivery of the publication started, and when the latest did.
    pub first_started_at: Micros,
    pub started_at: Micros,
    /// When and why the latest delivery ended.
    pub end: Option<(Micros, EndReason)>,
}

/// When missing frames were due, and the time after which their absence no longer counts.
pub(super) type OwedFrames = (Interval, Micros);

/// One publication of a covered path, and the deliveries of that path that have ended.
#[derive(Clone, Copy)]
pub(super) struct Obligation<'a> {
    pub oracle: &'a Oracle,
    pub publication: &'a Publication,
    pub edit: CoveringEdit,
    pub cursors: &'a [Cursor],
}

impl<'a> Obligation<'a> {
    pub fn find_cursor(self) -> Option<Cursor> {
        self.cursors.iter().copied().find(|cursor| cursor.publication == self.publication.index)
    }

    /// Returns the owed parts of the frames from the cursor, or from the start, to `end_frame`.
    ///
    /// A running track is owed every frame. A join is owed only whichever group is the newest when
    /// its edit reaches a relay that has the track, so a skipped group counts until the next begins.
    pub fn list_owed_frames(self, end_frame: u64) -> Vec<OwedFrames> {
        let (publication, cursor) = (self.publication, self.find_cursor());
        let first_frame = cursor.map_or(0, |cursor| cursor.next_frame);
        let mut parts = Vec::new();
        for owed in self.get_owed_intervals().iter().filter(|_| first_frame < end_frame) {
            let Interval { start, end } = owed.interval;
            let first_time = publication.get_frame_time(first_frame);
            let first_due =
                first_time.max(start).max(cursor.map_or(self.edit.requested_at, |cursor| cursor.started_at));
            let join_end = if end_frame < publication.frame_count {
                publication.get_frame_time(end_frame).min(end)
            } else {
                end
            };
            let replacement = self.find_replacement(first_due..owed.superseded_at);
            let last_due = publication.get_frame_time(end_frame - 1).min(end);
            let create_join = |due: Interval| (!due.is_empty()).then_some((due.clone(), due.end));
            if !self.is_running(owed, cursor) {
                parts.extend(create_join(first_due..join_end.min(replacement.start)));
            } else if first_time <= end && last_due >= start {
                parts.push((first_due..last_due, owed.superseded_at.min(replacement.start)));
            }
            parts.extend(create_join(replacement.end..join_end));
        }
        parts
    }

    /// Iterates over the parts of a gap, due during `due`, in which the publication was the owed
    /// epoch. Groups that were published before the edit became due with it.
    pub fn list_owed_parts(self, due: Interval) -> impl Iterator<Item = Interval> {
        // The bounds are reversed for a gap of one group.
        let (earliest, latest) = (due.start.min(due.end), due.start.max(due.end));
        let last_due = due.end.min(self.find_replacement(due.clone()).start.max(due.start));
        let owed_intervals = self.get_owed_intervals().iter().map(|owed| &owed.interval);
        owed_intervals
            .filter(move |owed| owed.start <= latest && earliest < owed.end)
            .map(move |owed| due.start.max(owed.start).max(self.edit.requested_at)..last_due.min(owed.end))
    }

    fn is_running(self, owed: &OwedInterval, cursor: Option<Cursor>) -> bool {
        let start = owed.interval.start;
        match cursor {
            None => {
                start == self.publication.start
                    && self.edit.applied_at.saturating_add(ORDER_TOLERANCE) <= start
            }
            Some(Cursor { end: Some((_, EndReason::Superseded)), started_at, .. }) => {
                start <= started_at + ORDER_TOLERANCE && owed.superseded_at < Micros::MAX
            }
            Some(_) => true,
        }
    }

    /// Returns the span of the deliveries that overlap `interval` and that rightly took the
    /// publication's place, since a subscriber gets one epoch at a time (D10). Without any, both
    /// bounds are `Micros::MAX`.
    fn find_replacement(self, interval: Interval) -> Interval {
        // The reason for which the publication ended has a check of its own.
        let end = self.find_cursor().and_then(|cursor| cursor.end);
        let has_yielded = matches!(end, Some((_, EndReason::Superseded | EndReason::Lost)));
        let is_replacement = |cursor: &&Cursor| {
            let other = &self.oracle.trace.publications[cursor.publication];
            other.index > self.publication.index
                || other.index < self.publication.index
                    && other.end > self.publication.start
                    && (has_yielded || self.oracle.catalog.can_supersede(other, self.publication))
        };
        (self.cursors.iter().filter(is_replacement))
            .map(|cursor| cursor.first_started_at..cursor.end.map_or(Micros::MAX, |(at, _)| at))
            .filter(|span| span.start < interval.end && interval.start < span.end)
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            .unwrap_or(Micros::MAX..Micros::MAX)
    }

    fn get_owed_intervals(self) -> &'a [OwedInterval] {
        &self.oracle.catalog.facts[self.publication.index].owed_intervals
    }
}
