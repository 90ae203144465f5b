//! The state of one subscriber that the checks of all its tracks share.

use std::collections::VecDeque;
use std::fmt::Arguments;
use std::sync::Arc;

use trackmesh_trace::{Micros, Prefixes, to_milliseconds};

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
    pub report: PartialReport,
}

impl Context {
    pub fn get_relay(&self) -> usize {
        self.oracle.trace.subscribers[self.subscriber].relays[0]
    }

    pub fn record_violation(&mut self, kind: ViolationKind, detail: Arguments<'_>) {
        self.report
            .violations
            .record(kind, || describe_violation(&self.oracle, self.subscriber, self.now, detail));
    }

    /// Checks items from `publisher` that were due during `due` and still missing at `until`.
    /// Returns whether that is a violation.
    pub fn check_shortfall(
        &mut self,
        kind: ViolationKind,
        publisher: Option<usize>,
        due: Interval,
        until: Micros,
        detail: Arguments<'_>,
    ) -> bool {
        let shortfall = Shortfall {
            kind,
            subscriber: self.subscriber,
            publisher,
            first_due: due.start,
            last_due: due.end.min(until),
            until,
        };
        let is_violation = !self.oracle.is_excused(&shortfall);
        if is_violation {
            let describe = || describe_violation(&self.oracle, self.subscriber, self.now, detail);
            self.report.violations.record_shortfall(shortfall, describe);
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
