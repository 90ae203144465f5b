//! The safety of one track's events at one subscriber (P1, P4, D7, D8).

use std::ops::Range;
use std::time::Duration;

use trackmesh_proto::{EndReason, Frame, Gap, GapReason, Timestamp};

use super::loss::Loss;
use super::network::{Paths, subtract_duration};
use super::source::SourceHistory;
use super::{CheckResult, Context, Position, Publication};
use crate::{NodeId, seconds};

/// A group that starts more than this long after an edit is delivered or named in a gap.
const JOIN_TIME: Duration = seconds(1);
/// A stalled track has a frame or `TrackInterrupted` within this time, plus `path_delay`.
const NOTICE_TIMEOUT: Duration = seconds(3);

/// The latest span from `TrackStarted` to `TrackEnded` of one publication.
#[derive(Debug)]
pub(super) struct Delivery {
    pub path: String,
    pub started_at: Timestamp,
    /// The time of the epoch's first `TrackStarted` since its path was covered.
    pub first_started_at: Timestamp,
    /// Since when the subscriber has needed the records: the edit, or the selection of this source.
    pub required_since: Timestamp,
    /// The time of the last start, frame or gap.
    pub progress_at: Timestamp,
    /// The last time at which a frame arrived that was late by the subscriber's `max_lag`.
    pub lagged_at: Option<Timestamp>,
    pub start: Position,
    /// The positions that the epoch's earlier deliveries have delivered or reported.
    pub earlier_ranges: Vec<Range<Position>>,
    /// Whether the previous delivery ended as lost, and this one has had no frame yet.
    pub follows_loss: bool,
    /// Every frame before this position has been delivered, reported lost or skipped by the start.
    pub cursor: Position,
    pub interrupted_at: Option<Timestamp>,
    pub ended_at: Option<Timestamp>,
    pub end_reason: Option<EndReason>,
}

impl Delivery {
    /// Iterates over the positions that the epoch has delivered or named in a gap since its path was covered.
    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<Position>> {
        self.earlier_ranges.iter().cloned().chain(std::iter::once(self.start..self.cursor))
    }

    fn advance_cursor(&mut self, now: Timestamp, cursor: Position) {
        (self.cursor, self.progress_at, self.interrupted_at) = (cursor, now, None);
    }
}

/// One publication, as one subscriber is entitled to it.
#[derive(Clone, Copy)]
pub(super) struct Track<'a> {
    pub context: &'a Context<'a>,
    pub publication: &'a Publication,
    pub subscriber: NodeId,
    /// When the subscriber requested the edit since which the path has been covered.
    pub covered_since: Timestamp,
}

impl std::fmt::Display for Track<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {:?}", self.publication.path, self.publication.epoch)
    }
}

impl Track<'_> {
    pub fn get_source(&self) -> &SourceHistory {
        self.context.history.get_source(self.publication)
    }

    pub fn get_paths(&self) -> Paths<'_> {
        self.context.network.get_paths([self.publication.publisher, self.subscriber])
    }

    pub fn is_covered_from_start(&self) -> bool {
        self.covered_since < self.publication.created_at
    }

    /// Returns the latest group at which a subscriber that has needed the track since `time` may start.
    pub fn find_latest_join(&self, time: Timestamp) -> u64 {
        let head =
            self.publication.find_head(time + JOIN_TIME).filter(|_| time >= self.publication.created_at);
        head.map_or(0, |frame| frame.position.group)
    }

    /// Returns from where a subscriber must get an epoch that may have stopped before it could join.
    pub fn find_required_start(&self) -> Position {
        let group = self.find_latest_join(self.covered_since) + u64::from(!self.is_covered_from_start());
        Position { group, index: 0 }
    }

    /// Checks a `TrackStarted` at `start`. `previous` is the epoch's last delivery since its path was covered.
    pub fn check_start(&self, previous: Option<&Delivery>, start: Position) -> CheckResult<Delivery> {
        let now = self.context.now;
        let was_superseded =
            previous.is_some_and(|previous| previous.end_reason == Some(EndReason::Superseded));
        let was_unselected = was_superseded || self.may_be_unselected();
        if let Some(Delivery { cursor, end_reason, .. }) = previous {
            ensure!(*end_reason != Some(EndReason::Finished), "finished track restarts", "{self}");
            ensure!(start >= *cursor, "restart repeats frames", "{self} at {start:?} after {cursor:?}");
            let is_contiguous =
                self.publication.find_frame(*cursor).is_none_or(|next| start <= next.position);
            ensure!(
                is_contiguous || was_superseded,
                "lost track returns without a gap",
                "{self} at {start:?} after {cursor:?}"
            );
        } else {
            let latest_group = self.find_latest_join(self.covered_since);
            ensure!(
                start.group <= latest_group || was_unselected,
                "start skips required groups",
                "{self} starts at {start:?}, expected at most group {latest_group}"
            );
            self.check_join_is_recent(start.group)?;
        }
        if was_unselected {
            let cursor = previous.map_or(self.find_required_start(), |previous| previous.cursor);
            let next_group = Position { group: cursor.group + u64::from(cursor.index > 0), index: 0 };
            let latest_start = self.find_selected_start(next_group);
            ensure!(
                latest_start.is_none_or(|latest_start| start <= latest_start),
                "selected source starts late",
                "{self} starts at {start:?}, expected at most {latest_start:?}"
            );
        }
        if previous.is_none_or(|previous| previous.cursor != start) {
            let newest_group = self.publication.frames.last().map_or(0, |frame| frame.position.group);
            ensure!(start.index == 0, "start inside a group", "{self} starts at {start:?}");
            ensure!(start.group <= newest_group, "start at an unwritten group", "{self} starts at {start:?}");
        }
        let required_since = previous.map_or(self.covered_since, |previous| previous.required_since);
        Ok(Delivery {
            path: self.publication.path.clone(),
            started_at: now,
            first_started_at: previous.map_or(now, |previous| previous.first_started_at),
            required_since: if was_unselected { now } else { required_since },
            progress_at: now,
            lagged_at: None,
            start,
            earlier_ranges: previous.into_iter().flat_map(Delivery::iter_ranges).collect(),
            follows_loss: previous.is_some_and(|previous| previous.end_reason == Some(EndReason::Lost)),
            cursor: start,
            interrupted_at: None,
            ended_at: None,
            end_reason: None,
        })
    }

    /// A join does not start before the group that was open at its edit.
    fn check_join_is_recent(&self, group: u64) -> CheckResult {
        let time = subtract_duration(self.covered_since, self.context.conditions.propagation_bound);
        let Some(head) = self.publication.find_head(time).filter(|head| head.position.group > group) else {
            return Ok(());
        };
        // No relay knows of a group whose first frame was lost before it reached the origin.
        let start = self.publication.find_frame(Position { index: 0, ..head.position }).unwrap_or(head);
        ensure!(
            !self.get_paths().is_undisturbed(start.written_at..self.context.now),
            "start at a stale group",
            "{self} starts at group {group}, expected at least {}",
            head.position.group
        );
        Ok(())
    }

    /// A track does not wait for a written frame, or for a stopped publisher, without a notice (P4).
    pub fn check_stall_is_reported(&self, delivery: &Delivery) -> CheckResult {
        let Context { now, network, conditions, .. } = *self.context;
        let start = subtract_duration(now, NOTICE_TIMEOUT + conditions.path_delay);
        if delivery.interrupted_at.is_some() || delivery.progress_at >= start {
            return Ok(());
        }
        let next_frame = self.publication.find_frame(delivery.cursor);
        let due_at = next_frame.map(|frame| frame.written_at).or(self.publication.stopped_at);
        let Some(due_at) = due_at.filter(|time| *time < start) else { return Ok(()) };
        // Delivery may be late, and so may a notice that waits behind it, unless another chain has capacity.
        let (paths, end) = (self.get_paths(), self.get_source().stopped_at.unwrap_or(now));
        let may_be_late = paths.has_reachable_slow_link(start..now)
            && !paths.can_transfer(due_at.max(delivery.progress_at)..end, conditions.propagation_bound);
        ensure!(
            may_be_late || network.was_paused(self.subscriber, start..now),
            "stall without a notice",
            "{self} waits since {due_at:?} in {delivery:?}"
        );
        Ok(())
    }

    pub fn check_frame(&self, delivery: &mut Delivery, frame: &Frame) -> CheckResult {
        let position = Position { group: frame.group, index: frame.index };
        let cursor = delivery.cursor;
        ensure!(position >= cursor, "duplicate frame", "{self} delivers {position:?} at cursor {cursor:?}");
        let expected = self.publication.find_frame(cursor).filter(|expected| expected.position == position);
        ensure!(
            expected.is_some(),
            "frame lost silently",
            "{self} delivers {position:?} at cursor {cursor:?}"
        );
        let is_intact = expected.is_some_and(|expected| expected.payload == frame.payload);
        ensure!(is_intact, "corrupt payload", "{self} {position:?} has {} bytes", frame.payload.len());
        if let Some((expected, max_lag)) = expected.zip(self.get_max_lag())
            && self.has_reached_lag(expected.written_at.max(delivery.required_since), max_lag)
        {
            delivery.lagged_at = Some(self.context.now);
        }
        delivery.follows_loss = false;
        delivery.advance_cursor(self.context.now, Position { index: position.index + 1, ..position });
        Ok(())
    }

    pub fn check_gap(&self, delivery: &mut Delivery, gap: &Gap) -> CheckResult {
        let cursor = delivery.cursor;
        let first_lost =
            self.publication.find_frame(cursor).filter(|frame| frame.position.group <= gap.last_group);
        ensure!(first_lost.is_some(), "gap without a lost frame", "{gap:?} at cursor {cursor:?}");
        let first_lost = first_lost.expect("checked above");
        // A group is known to be complete only once the next record has arrived, so a gap may
        // include a group all of whose frames were delivered.
        let is_exact = (cursor.group..=first_lost.position.group).contains(&gap.first_group)
            && self.publication.find_frame(Position { group: gap.last_group, index: 0 }).is_some();
        ensure!(is_exact, "inexact gap", "{gap:?} at cursor {cursor:?}");
        ensure!(
            gap.reason != GapReason::GroupTooLarge || gap.first_group == delivery.start.group,
            "required group is too large",
            "{gap:?} in {delivery:?}"
        );
        let Delivery { required_since, lagged_at, .. } = *delivery;
        let loss = Loss {
            start: cursor,
            last_group: gap.last_group,
            required_since,
            lagged_at,
            gap_reason: Some(gap.reason),
        };
        // After `lost`, the gap also names the groups that another epoch has replaced.
        let start = if delivery.follows_loss { self.find_selected_start(cursor) } else { Some(cursor) };
        let position = start.and_then(|start| self.find_avoidable_loss(&Loss { start, ..loss }));
        ensure!(position.is_none(), "needless gap", "{gap:?} includes {position:?}");
        delivery.advance_cursor(self.context.now, Position { group: gap.last_group + 1, index: 0 });
        Ok(())
    }

    pub fn check_interruption(&self, delivery: &mut Delivery) -> CheckResult {
        let Context { now, conditions, .. } = *self.context;
        let start = subtract_duration(now, NOTICE_TIMEOUT + conditions.propagation_bound);
        let is_justified = conditions.stable_since.is_none() && !self.get_paths().is_undisturbed(start..now)
            || self.get_source().stopped_at.is_some();
        ensure!(is_justified, "interruption without a fault", "{self}");
        delivery.interrupted_at = Some(now);
        Ok(())
    }

    /// Only an interruption is revoked, and only if no frame is overdue.
    pub fn check_resumption(&self, delivery: &mut Delivery) -> CheckResult {
        let Context { now, conditions, .. } = *self.context;
        let next_frame = self.publication.find_frame(delivery.cursor);
        let is_idle = next_frame.is_none_or(|frame| frame.written_at + conditions.propagation_bound >= now);
        ensure!(delivery.interrupted_at.is_some() && is_idle, "false resumption", "{self} {delivery:?}");
        delivery.advance_cursor(now, delivery.cursor);
        Ok(())
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn check_end(
        &self,
        delivery: &mut Delivery,
        reason: EndReason,
        has_missed_epoch: bool,
    ) -> CheckResult {
        let now = self.context.now;
        (delivery.end_reason, delivery.ended_at) = (Some(reason), Some(now));
        match reason {
            EndReason::Finished => {
                let is_complete = self.publication.find_frame(delivery.cursor).is_none();
                ensure!(
                    self.publication.is_finished && is_complete,
                    "false end of track",
                    "{self} {delivery:?}"
                );
            }
            EndReason::Superseded if has_missed_epoch => {}
            EndReason::Superseded => self.check_superseded(delivery)?,
            EndReason::Lost => {
                ensure!(delivery.interrupted_at.is_some(), "lost without an interruption", "{self}");
                // Later groups may still arrive, after another `TrackStarted`.
                let is_justified = match self.publication.find_frame(delivery.cursor) {
                    Some(frame) => {
                        let tail = Loss::from_tail(delivery.cursor, delivery.required_since);
                        self.find_avoidable_loss(&Loss { last_group: frame.position.group, ..tail }).is_none()
                            || self.context.conditions.allows_loss && !self.was_reachable()
                    }
                    None => self.get_source().stopped_at.is_some() || !self.was_reachable(),
                };
                // An interrupted epoch that yields reports what its successor may not replace.
                ensure!(
                    is_justified || self.check_superseded(delivery).is_ok(),
                    "needless loss",
                    "{self} {delivery:?}"
                );
            }
            EndReason::Uncovered => {}
            EndReason::Denied => ensure!(false, "track is denied", "{self}"),
            _ => unreachable!("`reason` is {reason:?}, which has no match arm"),
        }
        Ok(())
    }

    /// Returns whether a live path to the publisher existed within the last retention.
    pub fn was_reachable(&self) -> bool {
        let Context { now, conditions, .. } = *self.context;
        let end = self.publication.stopped_at.map_or(now, |time| now.min(time + conditions.retention));
        self.get_paths()
            .can_transfer(subtract_duration(end, conditions.retention)..end, conditions.propagation_bound)
    }
}
