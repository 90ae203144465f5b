//! Which of the frames that a subscriber did not receive were required (P1).

use trackmesh_trace::{Micros, Publication};

use super::coverage::CoveringEdit;
use crate::EndReason;
use crate::checker::Oracle;
use crate::oracle::{Interval, RequiredInterval};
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
pub(super) type RequiredFrames = (Interval, Micros);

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

    /// Returns the required parts of the frames from the cursor, or from the start, to `end_frame`.
    ///
    /// A running track requires every frame. A join requires only whichever group is the newest when
    /// its edit reaches a relay that has the track, so a skipped group counts until the next begins.
    pub fn list_required_frames(self, end_frame: u64) -> Vec<RequiredFrames> {
        let (publication, cursor) = (self.publication, self.find_cursor());
        let first_frame = cursor.map_or(0, |cursor| cursor.next_frame);
        let mut parts = Vec::new();
        for required in self.get_required_intervals().iter().filter(|_| first_frame < end_frame) {
            let Interval { start, end } = required.interval;
            let first_time = publication.get_frame_time(first_frame);
            let first_due =
                first_time.max(start).max(cursor.map_or(self.edit.requested_at, |cursor| cursor.started_at));
            let join_end = if end_frame < publication.frame_count {
                publication.get_frame_time(end_frame).min(end)
            } else {
                end
            };
            let replacement = self.find_replacement(first_due..required.superseded_at);
            let last_due = publication.get_frame_time(end_frame - 1).min(end);
            let create_join = |due: Interval| (!due.is_empty()).then_some((due.clone(), due.end));
            if !self.is_running(required, cursor) {
                parts.extend(create_join(first_due..join_end.min(replacement.start)));
            } else if first_time <= end && last_due >= start {
                parts.push((first_due..last_due, required.superseded_at.min(replacement.start)));
            }
            parts.extend(create_join(replacement.end..join_end));
        }
        parts
    }

    /// Iterates over the parts of a gap, due during `due`, in which the publication was the required
    /// epoch. Groups that were published before the edit became due with it.
    pub fn list_required_parts(self, due: Interval) -> impl Iterator<Item = Interval> {
        // The bounds are reversed for a gap of one group.
        let (earliest, latest) = (due.start.min(due.end), due.start.max(due.end));
        let last_due = due.end.min(self.find_replacement(due.clone()).start.max(due.start));
        let required_intervals = self.get_required_intervals().iter().map(|required| &required.interval);
        required_intervals.filter(move |required| required.start <= latest && earliest < required.end).map(
            move |required| {
                due.start.max(required.start).max(self.edit.requested_at)..last_due.min(required.end)
            },
        )
    }

    fn is_running(self, required: &RequiredInterval, cursor: Option<Cursor>) -> bool {
        let start = required.interval.start;
        match cursor {
            None => {
                start == self.publication.start
                    && self.edit.applied_at.saturating_add(ORDER_TOLERANCE) <= start
            }
            Some(Cursor { end: Some((_, EndReason::Superseded)), started_at, .. }) => {
                start <= started_at + ORDER_TOLERANCE && required.superseded_at < Micros::MAX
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

    fn get_required_intervals(self) -> &'a [RequiredInterval] {
        &self.oracle.catalog.facts[self.publication.index].required_intervals
    }
}
