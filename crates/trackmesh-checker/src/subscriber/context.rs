//! The state of one subscriber that the checks of all its tracks share.

use std::collections::VecDeque;
use std::fmt::Arguments;
use std::ops::Range;
use std::sync::Arc;

use trackmesh_trace::{Micros, Prefixes, to_milliseconds};

use super::coverage::CoveringEdit;
use super::deliveries::DeliveryBuffer;
use crate::checker::Oracle;
use crate::oracle::{Interval, TrackRanges};
use crate::violation::Shortfall;
use crate::{PartialReport, ViolationKind};

pub(super) struct PendingEdit {
    pub requested_at: Micros,
    pub prefixes: Prefixes,
    pub ranges: TrackRanges,
}

pub(super) struct Context {
    pub oracle: Arc<Oracle>,
    pub subscriber: usize,
    /// The time of the event that is being checked.
    pub now: Micros,
    /// Edits that are requested and not yet applied, oldest first.
    pub pending_edits: VecDeque<PendingEdit>,
    pub applied_edit_count: u64,
    /// The time and the tracks of each prefix gap.
    pub prefix_gaps: Vec<(Micros, Range<usize>)>,
    /// The results that every frame changes. [`Self::take_report`] adds them to `report`, which is large.
    pub frame_count: u64,
    pub deliveries: DeliveryBuffer,
    pub report: Box<PartialReport>,
}

impl Context {
    pub fn take_report(&mut self) -> PartialReport {
        let mut report = std::mem::take(&mut *self.report);
        report.frames_delivered += std::mem::take(&mut self.frame_count);
        self.deliveries.move_samples(&mut report);
        report
    }

    pub fn get_relay(&self) -> usize {
        self.oracle.trace.subscribers[self.subscriber].relays[0]
    }

    /// Returns the position of `edit` in time and among the trace's events.
    pub fn locate_edit(&self, edit: &PendingEdit, applied_at: Micros) -> CoveringEdit {
        let (oracle, requested_at) = (&self.oracle, edit.requested_at);
        let event_index = (oracle.edits.find_event_index(self.subscriber, requested_at, &edit.prefixes))
            .unwrap_or_else(|| oracle.trace.events.partition_point(|event| event.at <= requested_at));
        CoveringEdit { requested_at, applied_at, event_index }
    }

    /// Returns the time of the first pending edit that does not cover `track`.
    pub fn find_uncovering_time(&self, track: usize) -> Option<Micros> {
        let mut issued_edits = self.pending_edits.iter().take_while(|edit| edit.requested_at < self.now);
        issued_edits.find(|edit| !edit.ranges.contains(track)).map(|edit| edit.requested_at)
    }

    pub fn record_violation(&mut self, kind: ViolationKind, detail: Arguments<'_>) {
        self.report
            .violations
            .record(kind, || describe_violation(&self.oracle, self.subscriber, self.now, detail));
    }

    pub fn has_prefix_gap(&self, track: usize, since: Micros) -> bool {
        self.prefix_gaps.iter().any(|(at, tracks)| *at >= since && tracks.contains(&track))
    }

    /// Checks something that the subscriber's own relay should have done at the start of `wait`.
    pub fn check_wait(&mut self, kind: ViolationKind, wait: Interval, detail: Arguments<'_>) {
        self.check_shortfall(
            Shortfall::new(kind, self.subscriber, None, wait.clone()).end_at(wait.end),
            detail,
        );
    }

    /// Records `shortfall` unless it is excused. Returns whether it is a violation.
    pub fn check_shortfall(&mut self, shortfall: Shortfall, detail: Arguments<'_>) -> bool {
        let is_violation = !self.oracle.is_excused(&shortfall);
        if is_violation {
            let describe = || describe_violation(&self.oracle, self.subscriber, self.now, detail);
            self.report.violations.record_shortfall(&self.oracle, shortfall, describe);
        }
        is_violation
    }
}

fn describe_violation(oracle: &Oracle, subscriber: usize, now: Micros, detail: Arguments<'_>) -> String {
    let client = &oracle.trace.subscribers[subscriber];
    format!(
        "{} on {} at {} ms: {detail}",
        client.id,
        oracle.trace.relays[client.relays[0]].id,
        to_milliseconds(now)
    )
}
