//! Delivering a backup for the stalls of a source that no switch has covered, and for the time before its restart (D8).
//! Any other source of the path is a backup, whatever its rank.
//!
//! The delivery pauses before the first record after a stall. Once the backup's groups of that time are cached, one
//! step switches to them and back, so that the choice between the epochs never sees the backup as selected. After a break,
//! a backup without a route is awaited until its records expire. One that is not delivered is reported as skipped or lost.
//! What no known backup replaces goes to [`super::late_backups`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::reconcile::check_deadline;
use super::stall_seeks::{
    MIN_SENDING_DURATION, Step, estimate_interval, estimate_write_time, iter_listed_stalls,
};
use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::interest::Availability;
use crate::stall_detector::MIN_PAST_STALL;
use crate::store::TrackId;
use crate::subscriber::delivery::{Delivery, HolePolicy};
use crate::subscriber::epochs::Progress;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;
use crate::wire::{JoinPoint, Query};
use crate::{EndReason, GapReason, Seq, Timestamp};

/// A shorter part of a stall gets no backup of its own.
const MIN_REMAINDER: Duration = Duration::from_millis(250);
/// One step fetches about this fraction of `cache_bytes` at most. A longer fetch would evict its own first records.
const PART_SHARE_DIVISOR: usize = 4;
/// A delivery waits this long, and two round trips, for the listing of a stall that no route has shown.
const MIN_LISTING_PAUSE: Duration = Duration::from_millis(20);
/// Bounds the search for a backup.
const MAX_SEARCHED_EPOCHS: usize = 16;

/// The recovery of one delivered epoch. Its first step lists the stalls, and each later one replaces a stall.
#[derive(Debug, Default)]
pub(super) struct MissedStalls {
    /// `None` until they are listed.
    stalls: Option<VecDeque<Stall>>,
    /// The `start_time` of a further listing, which follows the replacement of `stalls`.
    next_start_time: Option<Timestamp>,
    /// From when the delivery continues during the listing, because no backup is known to have records from its time, or
    /// because no stall is certain. Without a value, it pauses for up to half a retention.
    background_at: Option<Timestamp>,
    /// See [`Stall::awaits_routes`].
    awaits_routes: bool,
    /// The path is delivered up to this time, so that earlier stalls are not listed.
    start_time: Timestamp,
    step: Step,
}

/// A stall, or a part of one that is still to be replaced.
#[derive(Clone, Debug, Default)]
pub(super) struct Stall {
    /// The stalled epoch's first record after it, or `None` once it waits for a late backup.
    pub next_seq: Option<Seq>,
    pub period: Range<Timestamp>,
    /// Whether a backup without a route is awaited. That is so only if a break, or a restart, has hidden the stall.
    awaits_routes: bool,
    /// Whether the publisher has listed it. Otherwise `period` is only an estimate.
    is_listed: bool,
    /// That of the listing, by which `period` may be late.
    round_trip: Duration,
    /// The backups that have no records from `period`, or could not be fetched.
    pub excluded_ids: Vec<TrackId>,
}

impl Stall {
    pub fn new(next_seq: Seq, period: Range<Timestamp>) -> Self {
        Self { next_seq: Some(next_seq), period, awaits_routes: true, ..Self::default() }
    }

    /// Returns its part within `period`.
    fn clamp_period(&self, period: Range<Timestamp>) -> Self {
        Self { period: self.period.start.max(period.start)..self.period.end.min(period.end), ..self.clone() }
    }

    fn exclude_backup(mut self, id: TrackId) -> Self {
        self.excluded_ids.push(id);
        self
    }
}

impl MissedStalls {
    /// Returns the start of the listing, if the delivery has passed it without an answer.
    pub fn find_unlisted_start(&self) -> Option<Timestamp> {
        (self.stalls.is_none() && self.background_at.is_some()).then_some(self.start_time)
    }

    fn new(now: Timestamp, start_time: Timestamp) -> Self {
        Self { start_time, step: Step::new(now), ..Self::default() }
    }
}

/// Iterates over some epochs of the path of track `id` that belong to other sources.
fn iter_backups(inbound_tracks: &InboundTracks, id: TrackId) -> impl Iterator<Item = TrackId> {
    let epochs = inbound_tracks
        .get_store()
        .get_index()
        .iter_epochs(&inbound_tracks[id].path)
        .take(MAX_SEARCHED_EPOCHS);
    let source = inbound_tracks[id].metadata.source;
    epochs.filter(move |other| {
        inbound_tracks[*other].metadata.source < source
            || inbound_tracks[*other].metadata.source.id != source.id
    })
}

impl Subscriber {
    /// Follows the return of the route or the source of the delivered epoch `id`.
    pub(super) fn start_stall_recovery(
        &mut self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        awaits_routes: bool,
    ) {
        let subscription = &self.subscriptions[&id];
        // The break may have begun before the first record of this delivery.
        let switched_at = self.tombstones.get_delivered_until(&inbound_tracks[id].path).unwrap_or_default();
        let start_time = subscription.get_delivered_until().max(switched_at);
        if inbound_tracks[id].path_id.is_some()
            && inbound_tracks.get_max_lag().is_none()
            && subscription.is_delivering()
            && start_time > Timestamp::ZERO
            && context.now >= start_time + MIN_PAST_STALL
            && iter_backups(inbound_tracks, id).next().is_some()
        {
            // Its questions may have been lost.
            self.missed_stalls
                .entry(id)
                .and_modify(|recovery| recovery.step = Step::new(context.now))
                .or_insert_with(|| MissedStalls {
                    awaits_routes,
                    ..MissedStalls::new(context.now, start_time)
                });
            self.request_listing(context.now, id, start_time);
        }
    }

    /// Lists the stalls of the delivered epoch `id` since `start_time`, after those that are being replaced.
    pub(super) fn request_listing(&mut self, now: Timestamp, id: TrackId, start_time: Timestamp) {
        let recovery = self.missed_stalls.entry(id).or_insert_with(|| MissedStalls::new(now, start_time));
        recovery.background_at = None;
        if recovery.stalls.is_none() && recovery.step.retry_at == Timestamp::ZERO {
            recovery.start_time = recovery.start_time.min(start_time);
        } else {
            recovery.next_start_time = Some(start_time.min(recovery.next_start_time.unwrap_or(start_time)));
        }
    }

    /// Precedes the delivery of the records of epoch `id` that have just arrived. The first after a stall would advance
    /// `delivered_until` past that stall, long before the route shows its end.
    pub(super) fn check_stall_end(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        let (now, Some(subscription)) = (context.now, self.subscriptions.get_mut(&id)) else { return };
        let Progress::Delivering(delivery) = &subscription.progress else { return };
        let has_live_record = delivery.has_live_record(&inbound_tracks[id]);
        let has_successor = delivery.max_delivered_until.is_some();
        if subscription.detect_unannounced_stall(now, &inbound_tracks[id]) {
            let is_new = !self.missed_stalls.contains_key(&id);
            self.start_stall_recovery(context, inbound_tracks, id, false);
            // The `SEEK` may follow a route to the origin that has failed, and the silence may have been only that failure.
            if is_new && let Some(recovery) = self.missed_stalls.get_mut(&id) {
                let round_trip = Duration::from_millis(inbound_tracks[id].max_start_error_ms.into());
                recovery.background_at = Some(now + 2 * round_trip + MIN_LISTING_PAUSE);
            }
            return self.advance_stall_recovery(context, inbound_tracks, id);
        } else if subscription.state != Availability::Stalled || !has_live_record {
            return;
        }
        let previous_arrival = std::mem::replace(&mut subscription.stalled_arrival_at, now);
        // A running successor continues from `max_delivered_until`.
        if now < previous_arrival + MIN_PAST_STALL || has_successor {
            return;
        }
        if let Some(start_time) = self.find_recovery_start(context, inbound_tracks, id)
            && self.needs_listing(now, inbound_tracks, id, start_time)
        {
            // Only a backup that would otherwise be delivered late is worth a pause.
            let stall = Stall { period: start_time..now, ..Stall::default() };
            if self.missed_stalls.contains_key(&id)
                || self.has_backup(now, inbound_tracks, id, &stall, MIN_PAST_STALL)
            {
                self.request_listing(now, id, start_time);
            } else {
                self.missed_stalls.insert(
                    id,
                    MissedStalls { background_at: Some(now), ..MissedStalls::new(now, start_time) },
                );
            }
            self.advance_stall_recovery(context, inbound_tracks, id);
        }
    }

    /// Precedes the delivery of epoch `id` from no later than `start`, which may be followed by stalls.
    pub(super) fn start_backlog_recovery(
        &mut self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        start: JoinPoint,
    ) {
        let start_seq = match &self.subscriptions[&id].progress {
            Progress::Seeking { .. } => return,
            Progress::Due(due_start) => due_start.seq.min(start.seq),
            Progress::Lost(delivery) => delivery.get_cursor(),
            // Its publisher may be unreachable, and its next record starts a recovery.
            Progress::Superseded(delivery)
                if inbound_tracks.get_availability(id) == Availability::Stalled =>
            {
                delivery.get_cursor().max(start.seq)
            }
            _ => start.seq,
        };
        if let Some(time) = self.find_recovery_start(context, inbound_tracks, id)
            && inbound_tracks[id].known_end > start_seq + 1
            && self.needs_listing(context.now, inbound_tracks, id, time)
        {
            let awaits_routes = self.has_long_backlog(context.now, inbound_tracks, id, time);
            self.missed_stalls
                .insert(id, MissedStalls { awaits_routes, ..MissedStalls::new(context.now, time) });
        }
    }

    /// Returns the time from which the path of epoch `id` needs a backup for each stall.
    fn find_recovery_start(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> Option<Timestamp> {
        inbound_tracks[id].path_id.filter(|_| inbound_tracks.get_max_lag().is_none())?;
        self.find_delivered_until(context, inbound_tracks, id)
            .or_else(|| self.coverage.get_start(&inbound_tracks[id].path))
    }

    /// Returns whether epoch `id` may have stalled since `start_time`, while another source may have been sending.
    fn needs_listing(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        start_time: Timestamp,
    ) -> bool {
        let is_unfinished =
            |other| self.subscriptions.get(&other).is_some_and(|other| !other.progress.is_final());
        (self.subscriptions[&id].may_have_resumed(now, start_time)
            && iter_backups(inbound_tracks, id).any(is_unfinished))
            || self.has_long_backlog(now, inbound_tracks, id, start_time)
    }

    /// Returns whether `start_time` is too long ago for a live switch, and epoch `id` may have a backup since then.
    fn has_long_backlog(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        start_time: Timestamp,
    ) -> bool {
        self.has_backup(now, inbound_tracks, id, &Stall::new(Seq::ZERO, start_time..now), 2 * MIN_PAST_STALL)
    }

    /// Returns whether `stall` exceeds `min_duration`, and a backup of epoch `id` may have records from it.
    fn has_backup(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        stall: &Stall,
        min_duration: Duration,
    ) -> bool {
        stall.period.start + min_duration < stall.period.end
            && (self.find_backup(now, inbound_tracks, id, stall).is_some()
                || self.iter_cut_off_backups(now, inbound_tracks, id, stall).next().is_some())
    }

    /// Precedes the delivery of epoch `id` from its first record. Returns whether a backup goes first, for the time
    /// from the end of the path's delivery to that record.
    pub(super) fn start_restart_recovery(
        &mut self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let (now, started_at) =
            (context.now, context.now.saturating_sub(inbound_tracks[id].get_age(context.now)));
        let Some(delivered_until) = self.find_recovery_start(context, inbound_tracks, id) else {
            return false;
        };
        let restart = Stall {
            round_trip: Duration::from_millis(inbound_tracks[id].max_start_error_ms.into()),
            ..Stall::new(inbound_tracks[id].metadata.first_allowed.seq, delivered_until..started_at)
        };
        let start_time = delivered_until.max(started_at);
        let stalls = match self.find_delivered_until(context, inbound_tracks, id) {
            Some(_)
                if self.has_backup(now, inbound_tracks, id, &restart, context.timers.unusable_timeout) =>
            {
                Some(VecDeque::from([restart]))
            }
            Some(_) => {
                self.unreplaced_stalls.insert(context, &inbound_tracks[id].path, restart);
                None
            }
            None => None,
        };
        // The epoch may have stalled since its start.
        let may_have_stalled = self.needs_listing(now, inbound_tracks, id, start_time);
        if stalls.is_none() && !may_have_stalled {
            return false;
        }
        let next_start_time = (stalls.is_some() && may_have_stalled).then_some(start_time);
        let awaits_routes = self.has_long_backlog(now, inbound_tracks, id, start_time);
        self.missed_stalls.insert(
            id,
            MissedStalls { stalls, next_start_time, awaits_routes, ..MissedStalls::new(now, start_time) },
        );
        true
    }

    /// Handles an answer about track `id`. Returns false if its question was not that of a recovery.
    pub(super) fn handle_stall_answer(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        answer: &Query,
    ) -> bool {
        let (now, Some(current)) = (context.now, self.get_epochs(inbound_tracks, id).find_current()) else {
            return false;
        };
        match self.missed_stalls.get_mut(&current) {
            Some(recovery) if recovery.step.find_query_index(answer).is_some() => {
                if !recovery.step.handle_backup_answer(now, id, answer)
                    && id == current
                    && recovery.stalls.is_none()
                {
                    let round_trip =
                        now.duration_since(recovery.step.started_at).min(context.timers.retention / 2);
                    let stalls = iter_listed_stalls(now, answer).map(|(next_seq, period)| {
                        Stall {
                            round_trip,
                            awaits_routes: recovery.awaits_routes,
                            is_listed: true,
                            ..Stall::new(next_seq, period)
                        }
                        .clamp_period(recovery.start_time..now)
                    });
                    let stalls = VecDeque::from_iter(stalls);
                    recovery.start_time =
                        stalls.iter().fold(recovery.start_time, |time, stall| time.max(stall.period.end));
                    (recovery.stalls, recovery.step) = (Some(stalls), Step::new(now));
                }
            }
            _ if self.unreplaced_stalls.handle_answer(now, inbound_tracks, id, answer) => {}
            _ => return false,
        }
        self.reconcile_epochs(context, inbound_tracks, current);
        true
    }

    /// Takes the steps of the recovery of epoch `id` that are possible, and limits its delivery accordingly.
    pub(super) fn advance_stall_recovery(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        let Some(mut recovery) = self.missed_stalls.remove(&id) else { return };
        loop {
            if recovery.stalls.as_ref().is_some_and(VecDeque::is_empty)
                && let Some(time) = recovery.next_start_time.take()
            {
                (recovery.stalls, recovery.start_time) = (None, time.max(recovery.start_time));
            }
            let Progress::Delivering(delivery) = &mut self.get_subscription(id).progress else { return };
            let cursor = delivery.get_cursor();
            let is_overdue = context.now >= recovery.step.started_at + context.timers.retention / 2;
            let stall = recovery.stalls.as_ref().map(|stalls| stalls.front().cloned());
            delivery.limit = match &stall {
                None => (!is_overdue
                    && recovery.background_at.is_none_or(|time| !check_deadline(context, id, time)))
                .then_some(cursor),
                Some(stall) => stall.as_ref().and_then(|stall| stall.next_seq),
            };
            let Some(limit) = delivery.limit else {
                // A late answer still shows the stalls that the delivery has passed.
                if stall.is_none() && context.now < recovery.step.started_at + context.timers.retention {
                    recovery.step.send_seeks(context, inbound_tracks, id, &[recovery.start_time]);
                    context.timer_table.set_if_earlier(
                        Timer::Track(id),
                        recovery.step.retry_at.max(context.now + REVIEW_INTERVAL),
                    );
                    self.missed_stalls.insert(id, recovery);
                }
                return;
            };
            self.advance_delivery(context, inbound_tracks, id);
            // The records after the limit are fetched meanwhile, because they would expire.
            let missing_seq = inbound_tracks[id].log.find_next_missing(limit.max(cursor));
            if missing_seq < inbound_tracks[id].known_end {
                inbound_tracks.resolve_missing(context, id, missing_seq..Seq::MAX, false);
            }
            let remainders = match stall.flatten() {
                // A delivery that has passed a stall goes back for it only if much of it is unreplaced.
                Some(Stall { period, .. })
                    if limit < cursor && period.end < period.start + MIN_PAST_STALL =>
                {
                    Some(Vec::new())
                }
                // No record of this epoch would follow the backup's older ones.
                Some(stall)
                    if limit < cursor
                        && cursor >= inbound_tracks[id].known_end
                        && !inbound_tracks[id].is_ended =>
                {
                    self.unreplaced_stalls.insert(context, &inbound_tracks[id].path, stall);
                    Some(Vec::new())
                }
                Some(stall) => self.try_replace_stall(context, inbound_tracks, id, &mut recovery.step, stall),
                None => {
                    recovery.step.send_seeks(context, inbound_tracks, id, &[recovery.start_time]);
                    None
                }
            };
            let (Some(remainders), Some(stalls)) = (remainders, &mut recovery.stalls) else {
                self.missed_stalls.insert(id, recovery);
                return context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
            };
            let (remainders, unreplaced): (Vec<_>, Vec<_>) = remainders
                .into_iter()
                .partition(|stall| self.has_backup(context.now, inbound_tracks, id, stall, MIN_REMAINDER));
            unreplaced
                .into_iter()
                .for_each(|stall| self.unreplaced_stalls.insert(context, &inbound_tracks[id].path, stall));
            *stalls = remainders.into_iter().chain(stalls.drain(1..)).collect();
            recovery.step = Step::new(context.now);
        }
    }

    /// Returns whether a recovery limits the delivery of epoch `id`. A switch would remove that limit.
    pub(super) fn is_recovering_stalls(&self, id: TrackId) -> bool {
        matches!(&self.subscriptions[&id].progress, Progress::Delivering(delivery) if delivery.limit.is_some())
    }

    /// Returns whether a switch from epoch `id` waits for its recovery, because the successor would start after the stalls.
    /// A stalled source is awaited only while it is sending again, because a frozen one does not answer the listing.
    pub(super) fn does_recovery_delay_switch(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        match inbound_tracks.get_availability(id) {
            Availability::Stalled => {
                self.missed_stalls.contains_key(&id)
                    && context.now
                        < self.subscriptions[&id].stalled_arrival_at + context.timers.unusable_timeout
            }
            availability => availability >= Availability::Held && self.is_recovering_stalls(id),
        }
    }

    /// Returns the greatest backup of epoch `id` that can be fetched, and may have records from `period`.
    pub(super) fn find_backup(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        Stall { next_seq, period, excluded_ids, is_listed, .. }: &Stall,
    ) -> Option<TrackId> {
        let backups = iter_backups(inbound_tracks, id).filter(|other| {
            let (track, Some(subscription)) = (&inbound_tracks[*other], self.subscriptions.get(other)) else {
                return false;
            };
            let has_unread_records = match &subscription.progress {
                Progress::Lost(delivery) | Progress::Superseded(delivery) => {
                    delivery.get_cursor() < track.known_end
                }
                progress => !progress.is_final(),
            };
            // A greater epoch that waits for its turn delivers its past records itself.
            let is_queued = track.get_rank() > inbound_tracks[id].get_rank()
                && subscription.progress.is_waiting()
                && subscription.pinned_join_time == Timestamp::ZERO;
            let min_duration = match next_seq {
                None => MIN_SENDING_DURATION,
                // The end of its own stall will show for how long it was sending.
                _ if subscription.state == Availability::Stalled && !track.is_ended => MIN_REMAINDER,
                _ => Duration::ZERO,
            };
            // A held route does not show a stall.
            let has_long_group = subscription.is_running(track)
                && track.known_end > track.join.seq + 1
                && estimate_write_time(now, track, track.known_end)
                    .is_none_or(|time| time > period.start + min_duration);
            // A backup that stays held is not announced again, so that its extent is unknown.
            let is_outdated = *is_listed
                && subscription.state == Availability::Held
                && subscription.state_changed_at < period.start;
            (has_unread_records || is_outdated && !subscription.progress.is_final())
                && !is_queued
                && !excluded_ids.contains(other)
                && inbound_tracks.get_availability(*other).to_announced_state().is_some()
                && now.saturating_sub(track.get_age(now)) + min_duration < period.end
                && (track.get_join_time(now) > period.start + min_duration || has_long_group || is_outdated)
                && (next_seq.is_some() || self.may_deliver_late(now, inbound_tracks, id, *other))
        });
        backups.max_by_key(|other| inbound_tracks[*other].get_rank())
    }

    /// Iterates over the lesser backups of epoch `id` that may have records from `period`, each with the loss of its route.
    fn iter_cut_off_backups(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        Stall { next_seq, period, awaits_routes, excluded_ids, .. }: &Stall,
    ) -> impl Iterator<Item = (TrackId, Timestamp)> {
        iter_backups(inbound_tracks, id)
            .filter(move |other| {
                *awaits_routes
                    && next_seq.is_some()
                    && inbound_tracks[*other].metadata.source < inbound_tracks[id].metadata.source
                    && !excluded_ids.contains(other)
                    && now.saturating_sub(inbound_tracks[*other].get_age(now)) < period.end
            })
            .filter_map(|other| {
                Some((other, self.subscriptions.get(&other)?.find_cutoff_time(&inbound_tracks[other])?))
            })
    }

    /// Delivers a backup for `stall` of epoch `id`. Returns the parts that remain for others, or `None` if it has to wait.
    pub(super) fn try_replace_stall(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        step: &mut Step,
        stall: Stall,
    ) -> Option<Vec<Stall>> {
        let (now, period) = (context.now, &stall.period);
        let is_overdue = |step: &Step| now >= step.started_at + context.timers.retention / 2;
        let Some(backup) = self.find_backup(now, inbound_tracks, id, &stall) else {
            let backups = Vec::from_iter(self.iter_cut_off_backups(now, inbound_tracks, id, &stall));
            if backups.iter().any(|(_, cutoff_time)| now < *cutoff_time + context.timers.retention) {
                *step = Step::new(now);
                return None;
            }
            if !is_overdue(step) && inbound_tracks.awaits_listing(id) {
                return None;
            }
            backups
                .iter()
                .for_each(|(backup, _)| self.report_missed_backup(context, inbound_tracks, id, *backup));
            return Some(Vec::from_iter(backups.is_empty().then_some(stall)));
        };
        let get_remainder = |period| stall.clamp_period(period).exclude_backup(backup);
        let started_at = now.saturating_sub(inbound_tracks[backup].get_age(now));
        let earlier_part = get_remainder(period.start..started_at);
        if self.has_backup(now, inbound_tracks, id, &earlier_part, MIN_REMAINDER) {
            return Some(vec![earlier_part, stall.clamp_period(started_at..period.end)]);
        }
        if step.backup.replace(backup).is_some_and(|previous| previous != backup) {
            *step = Step { backup: Some(backup), ..Step::new(now) };
        }
        let is_overdue = is_overdue(step);
        let [Some(start), Some(last)] = step.bounds else {
            step.send_seeks(
                context,
                inbound_tracks,
                backup,
                &[period.start.saturating_sub(stall.round_trip), period.end],
            );
            return is_overdue.then(|| {
                self.report_missed_backup(context, inbound_tracks, id, backup);
                vec![get_remainder(period.clone())]
            });
        };
        if stall.is_listed {
            inbound_tracks.observe_known_end(backup, step.backup_end_seq);
        }
        let (track, subscription) = (&inbound_tracks[backup], &self.subscriptions[&backup]);
        let delivery = match &subscription.progress {
            Progress::Lost(delivery) | Progress::Superseded(delivery) => Some(delivery),
            _ => None,
        };
        let first_seq = delivery.map_or(start.seq, |delivery| start.seq.max(delivery.get_cursor()));
        let has_passed =
            delivery.is_some_and(|delivery| delivery.has_passed(JoinPoint { group: last.group + 1, ..last }));
        // The open group of a sparse track has the state before the stall, which must not follow a newer one.
        let is_outdated = stall.next_seq.is_none()
            && start == last
            && estimate_interval(now, track).is_some_and(|interval| interval > MIN_SENDING_DURATION);
        if is_outdated || step.is_backup_silent(first_seq, period) {
            return Some(vec![get_remainder(period.clone())]);
        }
        // The time up to which a path is delivered can be too early by a group, and the stall is then replaced already.
        let is_replaced = stall.next_seq.is_none()
            && first_seq > start.seq
            && estimate_write_time(now, track, first_seq)
                .is_some_and(|time| time + context.timers.unusable_timeout > period.end);
        if has_passed || is_replaced {
            return Some(Vec::new());
        }
        let next_group = track.log.iter_boundaries(last.seq + 1).next();
        let mut end_seq = next_group.map_or(track.known_end, |(next, _)| next.seq);
        let stopped_at = match subscription.is_running(track) {
            true if last.seq == track.join.seq => estimate_write_time(now, track, track.known_end)
                .map_or(now, |time| time + MIN_SENDING_DURATION),
            true => now,
            false => track.get_join_time(now),
        };
        let (mut remainders, mut rest) = (vec![earlier_part], get_remainder(stopped_at..period.end));
        for (next_seq, own_period) in &step.backup_stalls {
            let remainder = get_remainder(own_period.clone());
            let has_backup = self.has_backup(now, inbound_tracks, id, &remainder, MIN_REMAINDER);
            remainders.push(remainder);
            if has_backup {
                (end_seq, rest) = (end_seq.min(*next_seq), stall.clamp_period(own_period.end..period.end));
                break;
            }
        }
        remainders.push(rest);
        // Only a paused delivery allows one step for each part. Its own records would otherwise come between them.
        let part_length = context.limits.cache_bytes / PART_SHARE_DIVISOR / track.log.estimate_record_bytes();
        let part_end = first_seq + part_length.max(1) as u64;
        if stall.next_seq.is_some() && part_end < end_seq {
            (end_seq, remainders) = (part_end, vec![stall.clone()]);
        }
        let is_cached = inbound_tracks.fetch_range(context, backup, first_seq..end_seq);
        let is_at_limit = matches!(&self.subscriptions[&id].progress, Progress::Delivering(delivery) if delivery.is_at_limit());
        if (stall.next_seq.is_some() && !is_at_limit) || !(is_cached || is_overdue) {
            return None;
        }
        // A backup that ended before the stall has only its end record left.
        if first_seq < end_seq
            && !(inbound_tracks[backup].is_ended && first_seq >= inbound_tracks[backup].join.seq)
        {
            self.end_delivery(inbound_tracks, id, EndReason::Superseded);
            self.deliver_backup(context, inbound_tracks, backup, start, end_seq);
            self.resume_delivery(now, id);
        }
        Some(remainders)
    }

    /// Continues epoch `id`, which has ended as superseded for the events of another.
    pub(super) fn resume_delivery(&mut self, now: Timestamp, id: TrackId) {
        let progress = &mut self.get_subscription(id).progress;
        if let Progress::Superseded(delivery) = progress {
            let max_delivered_until = delivery.max_delivered_until;
            let mut delivery = std::mem::take(delivery).resume(now);
            delivery.max_delivered_until = max_delivered_until;
            *progress = Progress::Delivering(delivery);
        }
    }

    /// Reports that `backup` has not replaced a stall of epoch `id`, although it may have records from that time.
    fn report_missed_backup(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        backup: TrackId,
    ) {
        match &self.subscriptions[&backup].progress {
            Progress::Superseded(delivery) if delivery.loss.is_none() => {
                self.end_delivery(inbound_tracks, id, EndReason::Superseded);
                self.resume_delivery(context.now, backup);
                let subscription = self.subscriptions.get_mut(&backup).expect("the caller found it");
                if let Progress::Delivering(delivery) = &mut subscription.progress {
                    delivery.report_idle_start(&inbound_tracks[backup], &mut self.queue);
                    delivery.report_interruption(&inbound_tracks[backup], &mut self.queue);
                }
                self.end_delivery(inbound_tracks, backup, EndReason::Lost);
                self.get_subscription(backup).progress.deselect_epoch();
                self.get_subscription(id).delivered_since = context.now;
                self.resume_delivery(context.now, id);
            }
            Progress::Lost(_) | Progress::Superseded(_) | Progress::Skipped { .. } => return,
            _ => self.report_skip(inbound_tracks, backup),
        }
        self.selector.update_track(inbound_tracks, backup, self.subscriptions.get(&backup));
    }

    /// Delivers the cached records of epoch `id` from `start` to before `end_seq`, with gaps for the others.
    pub(super) fn deliver_backup(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        start: JoinPoint,
        end_seq: Seq,
    ) {
        let progress = &mut self.subscriptions.get_mut(&id).expect("the caller found it").progress;
        let mut delivery = progress
            .try_resume(context.now, &inbound_tracks[id], start, &mut self.queue)
            .unwrap_or_else(|| Delivery::start(context.now, &inbound_tracks[id], start, &mut self.queue));
        delivery.limit = Some(end_seq);
        delivery.set_hole_policy(HolePolicy::SkipAll(GapReason::Expired));
        *progress = Progress::Delivering(delivery);
        self.advance_delivery(context, inbound_tracks, id);
        self.end_delivery(inbound_tracks, id, EndReason::Superseded);
        self.selector.update_track(inbound_tracks, id, self.subscriptions.get(&id));
    }
}
