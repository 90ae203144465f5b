//! `superseded` is no notice: another epoch must replace the frames that a switch omits (P4).

use std::time::Duration;

use trackmesh_proto::{EndReason, Timestamp};

use super::delivery::{Delivery, Track};
use super::selection::StartedEpochs;
use super::{CheckResult, Position, Publication};
use crate::seconds;

/// The longest publication time that a switch may leave without a frame or a notice.
const MAX_SWITCH_DURATION: Duration = seconds(1);

impl Track<'_> {
    /// Checks that another epoch was delivered in place of each group that `delivery` has omitted without a notice.
    /// A group is exempt if it was written after the switch, and no path could carry it.
    /// A `PrefixGap` at `prefix_gap_at` is a notice for a tail, if it follows the switch to a successor that has died unread.
    pub fn check_replacements(
        &self,
        delivery: &Delivery,
        started_epochs: &StartedEpochs,
        prefix_gap_at: Option<Timestamp>,
    ) -> CheckResult {
        let ranges = Vec::from_iter(delivery.iter_ranges());
        let is_superseded = delivery.end_reason == Some(EndReason::Superseded);
        let has_successor = started_epochs
            .iter()
            .any(|(_, other)| other.ended_at.is_none() || other.ended_at > delivery.ended_at);
        let has_dead_successor = self.context.history.iter_epochs(&self.publication.path).any(|other| {
            other.epoch != self.publication.epoch
                && started_epochs.iter().all(|(started, _)| started.epoch != other.epoch)
                && Some(other.created_at) <= delivery.ended_at
                && other.stopped_at.is_some_and(|time| Some(time) <= prefix_gap_at)
        });
        let is_reported = !has_successor && has_dead_successor && prefix_gap_at > delivery.ended_at;
        let tail = (is_superseded && !is_reported)
            .then_some(delivery.cursor..Position { group: u64::MAX, index: 0 });
        for omitted in ranges.windows(2).map(|pair| pair[0].end..pair[1].start).chain(tail) {
            let frames = self.publication.iter_group_remainders(omitted.start);
            for frame in frames.take_while(|frame| frame.position < omitted.end) {
                let is_replaced = started_epochs
                    .iter()
                    .any(|(other, delivery)| covers_time(other, delivery, frame.written_at));
                let is_exempt = || {
                    frame.position >= delivery.cursor
                        && delivery.ended_at < Some(frame.written_at)
                        && !self.was_deliverable(frame, frame.written_at)
                };
                ensure!(
                    is_replaced || is_exempt(),
                    "switch loses frames silently",
                    "{self} lacks {:?}",
                    frame.position
                );
            }
        }
        Ok(())
    }
}

/// Returns whether `delivery` has delivered or reported what `publication` had written at about `time`.
fn covers_time(publication: &Publication, delivery: &Delivery, time: Timestamp) -> bool {
    let find_time = |position| publication.find_frame(position).map(|frame| frame.written_at);
    let stopped_at = publication.stopped_at.unwrap_or(Timestamp::MAX);
    delivery.iter_ranges().any(|range| {
        let start =
            find_time(range.start).filter(|_| range.start.group > 0).unwrap_or(publication.created_at);
        let is_reported = range.end == delivery.cursor && delivery.end_reason == Some(EndReason::Lost);
        let end = match delivery.ended_at.filter(|_| is_reported) {
            Some(lost_at) => lost_at.max(stopped_at),
            None => find_time(range.end).unwrap_or(stopped_at),
        };
        start <= time + MAX_SWITCH_DURATION && time.duration_since(end) <= MAX_SWITCH_DURATION
    })
}
