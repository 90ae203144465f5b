//! The safety of one track's events at one subscriber (P1, P4, D7, D8).

use trackmesh_proto::{EndReason, Frame, Gap, GapReason, Timestamp};

use super::{CheckResult, Context, Position, Publication};

/// The latest span from `TrackStarted` to `TrackEnded` of one publication.
#[derive(Debug)]
pub(super) struct Delivery {
    pub path: String,
    pub started_at: Timestamp,
    pub first_group: u64,
    /// Every frame before this position has been delivered, reported lost or skipped by the start.
    pub cursor: Position,
    pub interrupted_at: Option<Timestamp>,
    pub end_reason: Option<EndReason>,
}

/// One publication, as one subscriber is entitled to it.
pub(super) struct Track<'a> {
    pub context: &'a Context<'a>,
    pub publication: &'a Publication,
    pub covered_since: Timestamp,
}

impl std::fmt::Display for Track<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {:?}", self.publication.path, self.publication.epoch)
    }
}

impl Track<'_> {
    pub fn check_start(&self, previous: Option<&Delivery>, group: u64) -> CheckResult {
        let newest_group = self.publication.frames.last().map_or(0, |frame| frame.position.group);
        match previous.filter(|previous| previous.end_reason != Some(EndReason::Uncovered)) {
            Some(previous) => {
                let Delivery { cursor, end_reason, .. } = previous;
                ensure!(*end_reason != Some(EndReason::Finished), "finished track restarts", "{self}");
                ensure!(
                    group >= cursor.group,
                    "restart repeats groups",
                    "{self} at {group} after {cursor:?}"
                );
                let next_group =
                    self.publication.find_frame(*cursor).map_or(newest_group + 1, |next| next.position.group);
                ensure!(
                    *end_reason != Some(EndReason::Lost)
                        || self.publication.is_overlapped
                        || group <= next_group,
                    "lost track returns without a gap",
                    "{self} at group {group} after {cursor:?}"
                );
            }
            _ if self.covered_since < self.publication.created_at && !self.may_be_passed_over() => {
                ensure!(group == 0, "start skips required groups", "{self} starts at group {group}");
            }
            _ => {
                ensure!(
                    group <= newest_group,
                    "start at an unwritten group",
                    "{self} starts at group {group}"
                );
                let head = self.context.get_horizon().and_then(|horizon| self.publication.find_head(horizon));
                let oldest_group = head.map_or(0, |frame| frame.position.group);
                // No relay knows of a group whose first frame was lost before it reached the origin.
                let (conditions, start) =
                    (self.context.conditions, Position { group: oldest_group, index: 0 });
                let written_at = self.publication.find_frame(start).map(|frame| frame.written_at);
                let may_be_unknown = conditions.allows_loss && written_at < conditions.stable_since;
                ensure!(
                    group >= oldest_group || may_be_unknown || self.publication.is_overlapped,
                    "start at a stale group",
                    "{self} starts at group {group}, expected at least {oldest_group}"
                );
            }
        }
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
        delivery.cursor = Position { index: position.index + 1, ..position };
        delivery.interrupted_at = None;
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
            gap.reason != GapReason::GroupTooLarge || gap.first_group == delivery.first_group,
            "required group is too large",
            "{gap:?} in {delivery:?}"
        );
        // The group that a subscriber joins may be older than retention, and expires when it closes.
        let conditions = self.context.conditions;
        let is_expired_join = first_lost.written_at <= self.covered_since
            && first_lost.written_at + conditions.retention <= self.context.now
            && first_lost.position.group == gap.last_group;
        ensure!(
            conditions.allows_loss || self.publication.is_retained || is_expired_join,
            "needless gap",
            "{gap:?}"
        );
        delivery.cursor = Position { group: gap.last_group + 1, index: 0 };
        delivery.interrupted_at = None;
        Ok(())
    }

    pub fn check_interruption(&self, delivery: &mut Delivery) -> CheckResult {
        let is_justified = self.context.conditions.stable_since.is_none() || self.may_be_lost();
        ensure!(is_justified, "interruption without a fault", "{self}");
        delivery.interrupted_at = Some(self.context.now);
        Ok(())
    }

    pub fn check_skip(&self) -> CheckResult {
        // Another publisher's epoch takes another path, so it can be announced first (D10).
        let Publication { created_at, publisher, .. } = *self.publication;
        let is_overtaken = self.context.history.iter_epochs(&self.publication.path).any(|other| {
            other.publisher != publisher
                && other.stopped_at.unwrap_or(self.context.now)
                    >= created_at + self.context.conditions.retention / 2
                && (created_at..created_at + self.context.conditions.propagation_bound)
                    .contains(&other.created_at)
        });
        let is_justified = self.publication.is_overlapped
            || is_overtaken
            || self.context.conditions.stable_since.is_none()
            || self.may_be_lost();
        ensure!(is_justified, "needless skip", "{self}");
        Ok(())
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn check_end(&self, delivery: &mut Delivery, reason: EndReason) -> CheckResult {
        delivery.end_reason = Some(reason);
        match reason {
            EndReason::Finished => {
                let is_complete = self.publication.find_frame(delivery.cursor).is_none();
                ensure!(
                    self.publication.is_finished && is_complete,
                    "false end of track",
                    "{self} {delivery:?}"
                );
            }
            EndReason::Superseded => {
                let epoch_count = self.context.history.iter_epochs(&self.publication.path).count();
                ensure!(epoch_count > 1, "only epoch is superseded", "{self}");
            }
            EndReason::Lost => {
                ensure!(delivery.interrupted_at.is_some(), "lost without an interruption", "{self}");
                let is_complete =
                    self.publication.is_detached() && self.publication.find_frame(delivery.cursor).is_none();
                ensure!(
                    self.context.conditions.allows_loss || self.publication.is_retained || is_complete,
                    "needless loss",
                    "{self}"
                );
            }
            EndReason::Uncovered => {}
            _ => unreachable!("`reason` is {reason:?}, which has no match arm"),
        }
        Ok(())
    }

    /// Returns whether another epoch may have been delivered instead of this one for so long that
    /// its first groups are no longer required (D10).
    fn may_be_passed_over(&self) -> bool {
        let Publication { is_overlapped, created_at, .. } = *self.publication;
        is_overlapped && self.context.now > created_at + self.context.conditions.retention / 2
    }

    /// Returns whether the rest of the track may have ceased to exist.
    fn may_be_lost(&self) -> bool {
        self.publication.is_retained
            || self.publication.is_detached()
            || (self.publication.is_finished && self.context.conditions.allows_loss)
    }
}
