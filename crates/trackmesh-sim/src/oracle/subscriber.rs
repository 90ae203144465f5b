//! The safety of a subscriber's events (P1, P2, P4, D7, D8, D10).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_proto::{EndReason, Epoch, Event, Frame, Gap, PrefixSet, Timestamp};

use super::coverage::Coverage;
use super::{CheckResult, Context, Position, Publication, is_within};

#[derive(Default)]
pub(super) struct SubscriberModel {
    /// The requested sets that await their `EditApplied`, each with the time of its request.
    pub pending_edits: VecDeque<(Timestamp, BTreeSet<String>)>,
    pub applied_edit_count: u64,
    /// The set in force. Each prefix that is not yet synced has the time at which it was added.
    pub prefixes: BTreeMap<String, Option<Timestamp>>,
    pub coverage: Coverage,
    pub deliveries: FxHashMap<Epoch, Delivery>,
    /// The epoch between `TrackStarted` and `TrackEnded`, for each path that has one.
    pub active_epochs: BTreeMap<String, Epoch>,
}

/// The latest span from `TrackStarted` to `TrackEnded` of one publication.
#[derive(Debug)]
pub(super) struct Delivery {
    path: String,
    pub started_at: Timestamp,
    /// Every frame before this position has been delivered, reported lost or skipped by the start.
    pub cursor: Position,
    pub interrupted_at: Option<Timestamp>,
    pub end_reason: Option<EndReason>,
}

impl SubscriberModel {
    pub fn check_event(&mut self, context: &Context, event: &Event) -> CheckResult {
        let (path, epoch) = match event {
            Event::EditApplied { edit_id, prefixes } => return self.check_edit(context, *edit_id, prefixes),
            Event::Synced { prefix } => return self.check_synced(context, prefix.as_str()),
            Event::TrackStarted { track, epoch, .. }
            | Event::Frame(Frame { track, epoch, .. })
            | Event::Gap(Gap { track, epoch, .. })
            | Event::TrackInterrupted { track, epoch }
            | Event::TrackEnded { track, epoch, .. } => (track.as_str(), *epoch),
        };
        let publication = context.history.find_publication(path, epoch);
        ensure!(publication.is_some(), "unpublished track", "{path} {epoch}");
        let publication = publication.expect("checked above");
        let is_uncovered_end = matches!(event, Event::TrackEnded { reason: EndReason::Uncovered, .. });
        let covered_since = self.coverage.get_start(path);
        ensure!(covered_since.is_some() || is_uncovered_end, "event outside the interest", "{path} {epoch}");
        ensure!(covered_since.is_none() || !is_uncovered_end, "covered track ends as uncovered", "{event:?}");
        let track = Track { context, publication, covered_since: covered_since.unwrap_or(Timestamp::MAX) };

        if let Event::TrackStarted { group, .. } = *event {
            let other_epoch = self.active_epochs.insert(path.into(), epoch);
            ensure!(other_epoch.is_none(), "epochs interleave", "{event:?} while {other_epoch:?} is active");
            track.check_start(self.deliveries.get(&epoch), group)?;
            let cursor = Position { group, index: 0 };
            let delivery = Delivery {
                path: path.into(),
                started_at: context.now,
                cursor,
                interrupted_at: None,
                end_reason: None,
            };
            self.deliveries.insert(epoch, delivery);
            return Ok(());
        }
        ensure!(self.active_epochs.get(path) == Some(&epoch), "event without a start", "{path} {epoch}");
        let delivery = self.deliveries.get_mut(&epoch).expect("an active epoch has a delivery");
        match event {
            Event::Frame(frame) => track.check_frame(delivery, frame),
            Event::Gap(gap) => track.check_gap(delivery, gap),
            Event::TrackEnded { reason, .. } => {
                self.active_epochs.remove(path);
                track.check_end(delivery, *reason)
            }
            _ => track.check_interruption(delivery),
        }
    }

    fn check_edit(&mut self, context: &Context, edit_id: Option<u64>, prefixes: &PrefixSet) -> CheckResult {
        self.check_uncovered_tracks_ended()?;
        self.applied_edit_count += 1;
        let prefixes: BTreeSet<String> = prefixes.iter().map(ToString::to_string).collect();
        let expected = self.pending_edits.pop_front().map(|(_, prefixes)| prefixes);
        ensure!(
            edit_id == Some(self.applied_edit_count) && expected.as_ref() == Some(&prefixes),
            "wrong edit applied",
            "edit {edit_id:?} has {prefixes:?}, expected edit {} with {expected:?}",
            self.applied_edit_count
        );
        self.coverage.replace_prefixes(context.now, &prefixes);
        self.deliveries.retain(|_, delivery| {
            delivery.end_reason.is_none() || self.coverage.get_start(&delivery.path).is_some()
        });
        self.prefixes.retain(|prefix, _| prefixes.contains(prefix));
        for prefix in prefixes {
            self.prefixes.entry(prefix).or_insert(Some(context.now));
        }
        Ok(())
    }

    pub fn check_uncovered_tracks_ended(&self) -> CheckResult {
        let path = self.active_epochs.keys().find(|path| self.coverage.get_start(path).is_none());
        ensure!(path.is_none(), "uncovered track does not end", "{path:?}");
        Ok(())
    }

    fn check_synced(&mut self, context: &Context, prefix: &str) -> CheckResult {
        let was_member = self.prefixes.insert(prefix.into(), None).is_some();
        ensure!(was_member, "synced outside the interest", "{prefix}");
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for path in context.history.iter_paths().filter(|path| is_within(path, prefix)) {
            let is_due = context.history.iter_epochs(path).any(|publication| {
                publication.is_live()
                    && !publication.is_overlapped
                    && publication.find_head(horizon).is_some()
            });
            ensure!(
                !is_due || self.active_epochs.contains_key(path),
                "synced too early",
                "{prefix} lacks {path}"
            );
        }
        Ok(())
    }
}

/// One publication, as one subscriber is entitled to it.
struct Track<'a> {
    context: &'a Context<'a>,
    publication: &'a Publication,
    covered_since: Timestamp,
}

impl std::fmt::Display for Track<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {:?}", self.publication.path, self.publication.epoch)
    }
}

impl Track<'_> {
    fn check_start(&self, previous: Option<&Delivery>, group: u64) -> CheckResult {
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
                ensure!(group == 0, "start skips owed groups", "{self} starts at group {group}");
            }
            _ => {
                ensure!(
                    group <= newest_group,
                    "start at an unwritten group",
                    "{self} starts at group {group}"
                );
                let head = self.context.get_horizon().and_then(|horizon| self.publication.find_head(horizon));
                let oldest_group = head.map_or(0, |frame| frame.position.group);
                ensure!(
                    group >= oldest_group || self.publication.is_overlapped,
                    "start at a stale group",
                    "{self} starts at group {group}, expected at least {oldest_group}"
                );
            }
        }
        Ok(())
    }

    fn check_frame(&self, delivery: &mut Delivery, frame: &Frame) -> CheckResult {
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

    fn check_gap(&self, delivery: &mut Delivery, gap: &Gap) -> CheckResult {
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
        // The group that a subscriber joins may be older than retention, and expires when it closes.
        let conditions = self.context.conditions;
        let is_expired_join = first_lost.written_at <= self.covered_since
            && first_lost.written_at + conditions.retention <= self.context.now
            && first_lost.position.group == gap.last_group;
        ensure!(
            conditions.allows_loss || self.publication.is_orphaned || is_expired_join,
            "needless gap",
            "{gap:?}"
        );
        delivery.cursor = Position { group: gap.last_group + 1, index: 0 };
        delivery.interrupted_at = None;
        Ok(())
    }

    fn check_interruption(&self, delivery: &mut Delivery) -> CheckResult {
        let is_justified = self.context.conditions.stable_since.is_none() || self.may_be_lost();
        ensure!(is_justified, "interruption without a fault", "{self}");
        delivery.interrupted_at = Some(self.context.now);
        Ok(())
    }

    fn check_end(&self, delivery: &mut Delivery, reason: EndReason) -> CheckResult {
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
                ensure!(
                    self.context.conditions.allows_loss || self.publication.is_orphaned,
                    "needless loss",
                    "{self}"
                );
            }
            EndReason::Uncovered => {}
        }
        Ok(())
    }

    /// Returns whether another epoch may have been delivered instead of this one for so long that
    /// its first groups are no longer owed (D10).
    fn may_be_passed_over(&self) -> bool {
        let Publication { is_overlapped, created_at, .. } = *self.publication;
        is_overlapped && self.context.now > created_at + self.context.conditions.retention / 2
    }

    /// Returns whether the rest of the track may have ceased to exist.
    fn may_be_lost(&self) -> bool {
        self.publication.is_orphaned || (self.publication.is_finished && self.context.conditions.allows_loss)
    }
}
