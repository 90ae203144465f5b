//! The choice among the epochs of one path: only the source that is not selected may go undelivered.

use std::time::Duration;

use trackmesh_proto::{Epoch, Timestamp};

use super::delivery::{Delivery, Track};
use super::loss::Loss;
use super::network::{FAILOVER_TIME, subtract_duration};
use super::source::{MIN_PAUSE, RECOVERY_TIMEOUT};
use super::{CheckResult, Context, Position, Publication};
use crate::millis;

/// A running epoch continues for this long beside a higher rank, in case its end is in flight.
const OVERLAP_TIME: Duration = millis(500);

/// Other epochs of a path that one subscriber has started, with their latest deliveries.
pub(super) type StartedEpochs<'a> = [(&'a Publication, &'a Delivery)];

impl Context<'_> {
    /// Returns whether `publication` has had the time to replace every lower rank by `horizon`: it has
    /// frames, and its source has recovered from the last pause or fault.
    pub fn is_healthy(&self, publication: &Publication, horizon: Timestamp) -> bool {
        let times = [
            self.history.get_source(publication).find_steady_start(self.now),
            self.conditions.stable_since,
            publication.frames.first().map(|frame| frame.written_at),
        ];
        publication.is_live()
            && times.iter().all(|time| time.is_some_and(|time| time + 2 * OVERLAP_TIME < horizon))
    }
}

impl Track<'_> {
    /// Returns whether this epoch ran beside one that may have been selected instead of it.
    pub fn may_be_unselected(&self) -> bool {
        self.may_be_unselected_since(self.publication.created_at)
    }

    /// Returns `position`, or the first later group that no other epoch can have displaced.
    pub fn find_selected_start(&self, position: Position) -> Option<Position> {
        if !self.may_be_unselected() {
            return Some(position);
        }
        // A break or a slow link delays a change of selection.
        let frame = self.publication.iter_group_remainders(position).find(|frame| {
            let time = subtract_duration(frame.written_at, self.context.conditions.propagation_bound);
            frame.position.index == 0
                && self.get_paths().is_connected(time..frame.written_at)
                && !self.get_paths().has_slow_link(time..frame.written_at)
                && !self.may_be_unselected_since(time)
        });
        frame.map(|frame| frame.position)
    }

    fn may_be_unselected_since(&self, time: Timestamp) -> bool {
        let (time, end) =
            (time.max(self.publication.created_at), self.publication.stopped_at.unwrap_or(Timestamp::MAX));
        self.iter_alternatives().any(|other| {
            let is_preferred = !self.publication.outranks(other.publication)
                || self.may_end_before_selection() && other.may_appear_live(end)
                || other.publication.source != self.publication.source && self.may_appear_stalled(time);
            is_preferred
                && other.publication.starts_before_stop(self.publication)
                && other.may_appear_live(time)
        })
    }

    /// An ended epoch never follows a later one.
    pub fn check_epoch_order(&self, started_epochs: &StartedEpochs) -> CheckResult {
        let Publication { created_at, stopped_at: Some(stopped_at), source, .. } = *self.publication else {
            return Ok(());
        };
        let (now, path_delay) = (self.context.now, self.context.conditions.path_delay);
        for (other, _) in started_epochs.iter().filter(|(other, _)| stopped_at <= other.created_at) {
            // The order of two sources is known only to within the delay of their paths, and their clock skew.
            let is_known_later = if other.source == source {
                other.outranks(self.publication)
            } else {
                created_at + path_delay < other.created_at
                    && self.publication.wall_start_time < other.wall_start_time
                    && !self.may_appear_live(subtract_duration(now, path_delay))
                    && !self.get_paths().has_slow_link(created_at..now)
            };
            ensure!(!is_known_later, "ended epoch follows a later one", "{self} follows {:?}", other.epoch);
        }
        Ok(())
    }

    /// Returns whether a later epoch of another source started before this one could have arrived.
    pub fn is_overtaken(&self, started_epochs: &StartedEpochs, since: Timestamp) -> bool {
        let (Publication { created_at, source, .. }, conditions) =
            (self.publication, self.context.conditions);
        started_epochs.iter().any(|(other, delivery)| {
            other.source != *source
                && other.created_at + conditions.path_delay >= *created_at
                && !self.precedes_at_common_origin(other, delivery.first_started_at)
                && !self
                    .get_paths()
                    .can_transfer(since..delivery.first_started_at, conditions.propagation_bound)
        })
    }

    /// Returns whether this epoch reached the only origin of `other` first, and had its route there until `end`.
    fn precedes_at_common_origin(&self, other: &Publication, end: Timestamp) -> bool {
        let Context { network, conditions, .. } = *self.context;
        let Publication { publisher, created_at, .. } = *self.publication;
        let origin = network.find_first_relay(publisher, created_at..end);
        let mut relays = network.iter_relays(publisher).chain(network.iter_relays(other.publisher));
        relays.all(|relay| Some(relay) == origin)
            && !network.was_slow([publisher; 2], created_at..end)
            && created_at + conditions.path_delay < other.created_at
    }

    pub fn check_skip(&self, started_epochs: &StartedEpochs) -> CheckResult {
        if self.is_overtaken(started_epochs, self.publication.created_at.max(self.covered_since)) {
            return Ok(());
        }
        let start = self.find_selected_start(self.find_required_start());
        let position =
            start.and_then(|start| self.find_avoidable_loss(&Loss::from_tail(start, self.covered_since)));
        ensure!(position.is_none(), "needless skip", "{self} could deliver {position:?}");
        Ok(())
    }

    /// A live epoch is skipped only after one retention without a path, which is when a started one is `lost`.
    pub fn check_live_skip(&self) -> CheckResult {
        let Context { now, conditions, .. } = *self.context;
        let span = self.publication.created_at + conditions.retention..now;
        let has_break = self.get_paths().has_break(span, conditions.retention, conditions.propagation_bound);
        ensure!(has_break, "live epoch is skipped", "{self}");
        Ok(())
    }

    /// Returns whether a retained epoch has finished beside this one, and is still due: a greater one that has not
    /// started, or one whose next frame was written before its successor started. This one may yield for its delivery.
    pub fn has_missed_epoch(&self, started_epochs: &StartedEpochs, is_final: impl Fn(Epoch) -> bool) -> bool {
        let Context { now, conditions, .. } = *self.context;
        self.iter_alternatives().any(|Track { publication: other, .. }| {
            let is_due = match started_epochs.iter().find(|entry| entry.0.epoch == other.epoch) {
                Some((_, delivery)) => other
                    .find_frame(delivery.cursor)
                    .is_some_and(|frame| Some(frame.written_at) < delivery.ended_at),
                None => other.outranks(self.publication),
            };
            let is_retained = other.stopped_at.is_some_and(|time| now < time + 2 * conditions.retention);
            other.is_finished && is_due && is_retained && !is_final(other.epoch)
        })
    }

    /// Returns whether another source has an undelivered frame that a fault on its path had hidden, from a time at
    /// which no started epoch has a delivered one. This epoch may yield for its delivery, or for its gap.
    pub fn has_missed_backup(&self, started_epochs: &StartedEpochs, delivery: &Delivery) -> bool {
        let is_replaced = |time: Timestamp| {
            let (start, end) = (subtract_duration(time, MIN_PAUSE), time + MIN_PAUSE);
            started_epochs.iter().copied().chain([(self.publication, delivery)]).any(
                |(publication, delivery)| {
                    let frames = &publication.frames
                        [publication.frames.partition_point(|frame| frame.written_at < start)..];
                    let mut frames = frames.iter().take_while(|frame| frame.written_at < end);
                    frames.any(|frame| delivery.iter_ranges().any(|range| range.contains(&frame.position)))
                },
            )
        };
        self.iter_alternatives().filter(|other| other.publication.source != self.publication.source).any(
            |other| {
                let started = started_epochs.iter().find(|entry| entry.0.epoch == other.publication.epoch);
                other.publication.frames.iter().any(|frame| {
                    started.is_none_or(|(_, delivery)| frame.position >= delivery.cursor)
                        && (self.covered_since..delivery.progress_at).contains(&frame.written_at)
                        && !is_replaced(frame.written_at)
                        && !other.get_paths().is_undisturbed(frame.written_at..self.context.now)
                })
            },
        )
    }

    /// A live epoch yields only to a higher rank or because it stalls. A stopped one first delivers its tail.
    pub fn check_superseded(&self, delivery: &Delivery) -> CheckResult {
        let (context, publication) = (self.context, self.publication);
        let recent_time = subtract_duration(delivery.progress_at, context.conditions.propagation_bound);
        let end = publication.stopped_at.unwrap_or(Timestamp::MAX);
        ensure!(self.iter_alternatives().next().is_some(), "only epoch is superseded", "{self}");
        let is_unselected = self.iter_alternatives().any(|other| {
            let is_outranked = !publication.outranks(other.publication)
                && other.publication.created_at < end
                && other.may_appear_live(recent_time);
            let is_next = other.publication.created_at > publication.created_at && publication.is_live();
            let is_backup =
                other.publication.source != publication.source && other.may_appear_live(recent_time.min(end));
            is_outranked
                || (is_next || is_backup) && self.may_appear_stalled(recent_time)
                || is_backup
                    && !self
                        .get_source()
                        .has_written(subtract_duration(context.now, context.conditions.path_delay))
        });
        if is_unselected {
            return Ok(());
        }
        ensure!(!publication.is_live(), "live epoch is superseded needlessly", "{self} {delivery:?}");
        let position = self.find_avoidable_loss(&Loss::from_tail(delivery.cursor, delivery.required_since));
        ensure!(position.is_none(), "tail is superseded", "{self} could deliver {position:?}");
        Ok(())
    }

    /// On a stable mesh, this selected epoch is neither outranked by a healthy one, nor stalled beside one.
    pub fn check_selection(&self, horizon: Timestamp) -> CheckResult {
        let is_stalled = self.get_source().is_stalled(horizon);
        for Track { publication: other, .. } in self.iter_alternatives() {
            if self.context.is_healthy(other, horizon) {
                let epoch = other.epoch;
                ensure!(
                    !other.outranks(self.publication),
                    "lower rank is delivered",
                    "{self} instead of {epoch:?}"
                );
                ensure!(!is_stalled, "stalled source is delivered", "{self} instead of {epoch:?}");
            }
        }
        Ok(())
    }

    /// Returns whether the epoch was live at or after `time`, or a fault may have hidden that it had stopped.
    fn may_appear_live(&self, time: Timestamp) -> bool {
        let Some(stopped_at) = self.publication.stopped_at.filter(|stopped_at| *stopped_at <= time) else {
            return true;
        };
        let (context, source) = (self.context, self.get_source());
        let bound = context.conditions.propagation_bound;
        let notice = stopped_at..context.now.min(stopped_at + context.conditions.path_delay);
        if self.publication.is_finished && self.get_paths().is_undisturbed(notice) {
            return false;
        }
        let detected_at = stopped_at + if source.is_flushed { Duration::ZERO } else { FAILOVER_TIME };
        let may_be_offered = time < stopped_at + context.conditions.retention + bound
            || self.get_paths().has_slow_link(subtract_duration(time, bound)..time);
        may_be_offered
            && !context.network.iter_relays(self.publication.publisher).all(|relay| {
                context.network.get_paths([relay, self.subscriber]).can_transfer(detected_at..time, bound)
            })
    }

    /// Returns whether the source paused, or a fault may have delayed its records, at or after `time`.
    fn may_appear_stalled(&self, time: Timestamp) -> bool {
        let now = self.context.now;
        self.get_source().has_pause(time..self.publication.stopped_at.unwrap_or(now))
            || !self.get_paths().is_undisturbed(subtract_duration(time, RECOVERY_TIMEOUT)..now)
    }

    /// Returns whether this clip may still wait for the end of a lower rank, which a silent link can delay by half a retention.
    pub fn may_await_insertion(&self) -> bool {
        let Context { now, conditions, .. } = *self.context;
        let Publication { created_at, stopped_at: Some(stopped_at), .. } = *self.publication else {
            return false;
        };
        self.publication.is_finished
            && stopped_at < created_at + OVERLAP_TIME + conditions.path_delay
            && now < stopped_at + conditions.retention / 2 + OVERLAP_TIME + conditions.path_delay
            && self.iter_alternatives().any(|other| {
                self.publication.outranks(other.publication)
                    && other.publication.created_at <= stopped_at
                    && other.may_appear_live(stopped_at)
            })
    }

    /// A live epoch beats one whose publisher has left, or that a fault has hidden, before it could replace a lower rank.
    fn may_end_before_selection(&self) -> bool {
        let Publication { created_at, stopped_at: Some(stopped_at), .. } = *self.publication else {
            return false;
        };
        !self.publication.is_finished
            && stopped_at < created_at + OVERLAP_TIME + self.context.conditions.path_delay
            || self.may_appear_stalled(created_at)
    }

    fn iter_alternatives(&self) -> impl Iterator<Item = Track<'_>> {
        let epochs = self.context.history.iter_epochs(&self.publication.path);
        epochs
            .filter(|other| other.epoch != self.publication.epoch)
            .map(|publication| Track { publication, ..*self })
    }
}
