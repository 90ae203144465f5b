//! Which of the frames that a subscriber did not receive were required (P1).

use trackmesh_trace::{Micros, Publication};

use super::history::{Cursor, History};
use super::selection::Replacement;
use crate::ViolationKind::{self, *};
use crate::checker::Oracle;
use crate::oracle::Interval;
use crate::tolerance::{CONVERGENCE_TIME, ORDER_TOLERANCE};
use crate::violation::Shortfall;

/// One publication of a covered path, and what the subscriber has received of that path.
#[derive(Clone, Copy)]
pub(super) struct Obligation<'a> {
    pub oracle: &'a Oracle,
    pub subscriber: usize,
    pub publication: &'a Publication,
    pub history: &'a History,
    /// A source that ties with the publication's, and is assumed to rank lower.
    pub lower_tied_source: Option<usize>,
}

/// Consecutive frames that were not delivered.
struct Absence {
    kind: ViolationKind,
    /// The times of the first frame and of the last group.
    due: Interval,
    /// When the last group ceased to be the newest.
    end: Micros,
    /// Whether any group will do that is the newest within the delivery timeout.
    is_join: bool,
}

impl<'a> Obligation<'a> {
    pub fn new(
        oracle: &'a Oracle,
        subscriber: usize,
        history: &'a History,
        publication: &'a Publication,
    ) -> Self {
        Self { oracle, subscriber, publication, history, lower_tied_source: None }
    }

    /// Returns the required frames that a delivery omits by starting at `start_frame`.
    pub fn list_omitted_frames(self, start_frame: u64) -> Vec<Shortfall> {
        self.list_frames_before(LateStart, start_frame.min(self.publication.frame_count))
    }

    /// Returns the times at which a live lower source was delivered while `start_frame` waited.
    pub fn list_postponed_frames(self, start_frame: u64, started_at: Micros) -> Vec<Shortfall> {
        let get_end =
            |cursor: &Cursor| self.oracle.trace.publications[cursor.publication].end.min(started_at);
        let Some(end) = self.history.list_cursors().map(get_end).max() else { return Vec::new() };
        let due = self.publication.get_frame_time(start_frame).max(self.history.edit.requested_at)..end;
        let mut shortfalls = self.subtract_replacements(Absence { kind: LateStart, due, end, is_join: true });
        shortfalls.retain(|shortfall| shortfall.kind == WrongSource);
        shortfalls
    }

    /// Returns the required frames after the last delivery.
    pub fn list_missing_frames(self) -> Vec<Shortfall> {
        let kind =
            if self.history.find_cursor(self.publication).is_some() { MissingTail } else { MissingTrack };
        self.list_frames_before(kind, self.publication.frame_count)
    }

    /// Returns the required groups of a gap. The bounds of `due` are reversed for a gap of one group.
    pub fn list_lost_groups(self, due: Interval) -> Vec<Shortfall> {
        let due = due.start.max(self.history.edit.requested_at)..due.end;
        self.subtract_replacements(Absence {
            kind: NeedlessGap,
            end: due.start.max(due.end),
            due,
            is_join: false,
        })
    }

    /// Returns whether the path was certain to be requested when the publication began.
    pub fn is_covered_from_start(self) -> bool {
        let edit = self.history.edit;
        edit.applied_at.min(edit.requested_at + CONVERGENCE_TIME) + ORDER_TOLERANCE <= self.publication.start
    }

    pub fn create_shortfall(self, kind: ViolationKind, due: Interval) -> Shortfall {
        Shortfall::new(kind, self.subscriber, Some(self.publication.index), due)
    }

    fn list_frames_before(self, kind: ViolationKind, end_frame: u64) -> Vec<Shortfall> {
        let (publication, cursor) = (self.publication, self.history.find_cursor(self.publication));
        let first_frame = cursor.map_or(0, |cursor| cursor.next_frame);
        if first_frame >= end_frame {
            return Vec::new();
        }
        let last_group_start = publication.get_first_frame((end_frame - 1) / publication.format.group_frames);
        let [first_due, last_due] = [first_frame, last_group_start.max(first_frame)]
            .map(|frame| publication.get_frame_time(frame).max(self.history.edit.requested_at));
        let end = publication.get_frame_time(end_frame).min(publication.end);
        let is_join = cursor.is_none() && !self.is_covered_from_start();
        self.subtract_replacements(Absence { kind, due: first_due..last_due, end, is_join })
    }

    /// A live source beats an ended one, and the subscriber needs time to learn of a new one.
    fn has_ended_before_switch(self, end: Micros) -> bool {
        let switch_time =
            self.publication.start + CONVERGENCE_TIME + ORDER_TOLERANCE + self.oracle.delay_allowance;
        end.max(self.publication.end) <= switch_time
    }

    /// Returns the length of `interval`, less the pauses of the publisher.
    fn measure_uptime(self, interval: Interval) -> Micros {
        let measure_overlap =
            |other: &Interval| interval.end.min(other.end).saturating_sub(interval.start.max(other.start));
        measure_overlap(&interval) - self.publication.pauses.iter().map(measure_overlap).sum::<Micros>()
    }

    /// Returns the parts of `absence` in which the subscriber had no source, or a lower one. After
    /// another source, the publication is required as after a join.
    fn subtract_replacements(self, absence: Absence) -> Vec<Shortfall> {
        let Absence { kind, due, end, is_join } = absence;
        let (replacements, mut shortfalls, mut start) = (self.list_replacements(), Vec::new(), due.start);
        let is_return = self.history.find_cursor(self.publication).is_some_and(|cursor| {
            replacements.iter().any(|other| (cursor.started_at + 1..=due.start).contains(&other.interval.end))
        });
        let is_join = is_join || is_return && kind == LateStart;
        let mut add_part = |kind, part: Interval, switched_at| {
            let is_running = !is_join && part.start == due.start;
            if is_running
                || self.measure_uptime(part.start..part.end.min(end)) > self.oracle.get_delivery_timeout()
            {
                let due = part.start..part.end.min(due.end);
                shortfalls.push(Shortfall { switched_at, ..self.create_shortfall(kind, due) });
            }
        };
        for Replacement { interval, is_lower } in replacements {
            if start < interval.start {
                add_part(kind, start..interval.start, Some(interval.start));
            }
            if is_lower && start < interval.end && !self.has_ended_before_switch(end) {
                add_part(WrongSource, start.max(interval.start)..interval.end, Some(interval.end.min(end)));
            }
            start = start.max(interval.end);
        }
        add_part(kind, start..Micros::MAX, None);
        shortfalls
    }
}
