//! The joins and interruptions that a running subscriber has not yet recorded.

use std::mem::{replace, take};

use trackmesh_trace::Micros;

use super::SubscriberChecker;
use super::coverage::{Coverage, CoveringEdit};
use super::join::Join;
use crate::PartialReport;

/// A snapshot, which the next one replaces. Snapshots of different subscribers merge.
#[derive(Clone, Debug, Default)]
pub struct OpenWaits {
    pub interrupted_track_count: u64,
    /// Each unrecorded join, with its wait so far.
    pub(crate) joins: PartialReport,
}

impl OpenWaits {
    pub fn merge(&mut self, other: Self) {
        self.interrupted_track_count += other.interrupted_track_count;
        self.joins.merge(other.joins);
    }

    /// Returns the number of joins of covered, live tracks that have had no frame.
    pub fn count_waiting_joins(&self) -> u64 {
        self.joins.waiting_join_count
    }

    pub fn find_longest_join_ms(&self) -> f64 {
        self.joins.cached_join_times.summarize().max.max(self.joins.cold_join_times.summarize().max)
    }
}

impl SubscriberChecker {
    /// Returns what [`Self::take_report`] lacks at `now`. It changes no result.
    pub fn measure_open_waits(&mut self, now: Micros) -> OpenWaits {
        self.context.now = now;
        let report = take(&mut *self.context.report);
        // A subscriber that has no relay gets no marker, but waits for the tracks of its edits.
        let mut coverage = self.coverage.clone();
        for index in 0..self.context.pending_edits.len() {
            let edit = &self.context.pending_edits[index];
            let covering_edit = self.context.locate_edit(edit, now);
            let removed = coverage.apply_edit(&edit.ranges, covering_edit);
            self.record_pending_joins(&removed, covering_edit.requested_at, true);
        }
        self.record_pending_joins(&coverage, now, false);
        let tracks = self.tracks.values().filter(|state| state.is_interrupted(&self.oracle, &self.context));
        OpenWaits {
            interrupted_track_count: tracks.count() as u64,
            joins: replace(&mut *self.context.report, report),
        }
    }

    fn record_pending_joins(&mut self, coverage: &Coverage, until: Micros, is_uncovered: bool) {
        let is_pending = |(track, edit): &(usize, CoveringEdit)| {
            !self.tracks.get(track).is_some_and(|state| state.has_joined(*edit))
        };
        for (track, edit) in coverage.list_tracks().filter(is_pending) {
            if let Some(join) = Join::find(&self.oracle, track, edit) {
                join.record_incomplete(&mut self.context, until, is_uncovered);
            }
        }
    }
}
