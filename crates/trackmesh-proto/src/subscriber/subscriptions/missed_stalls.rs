//! Delivering a backup for the stalls that a source had while the subscriber could not follow its state, and for
//! the time before its restart (D8).
//!
//! The delivery pauses before the first record after a stall. Once the backup's groups of that time are cached, one
//! step switches to them and back, so that the choice between the epochs never sees the backup as selected. A backup
//! without a route is awaited until its records expire. One that is not delivered is reported as skipped or lost.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::breaks::SEEK_RETRY_INTERVAL;
use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::interest::Availability;
use crate::stall_detector::MIN_PAST_STALL;
use crate::store::TrackId;
use crate::subscriber::delivery::{Delivery, HolePolicy};
use crate::subscriber::epochs::Progress;
use crate::subscriber::feed::Feed;
use crate::timer::Timer;
use crate::wire::{JoinPoint, Query, QueryBody, SeekTarget};
use crate::{EndReason, GapReason, Scope, Seq, Timestamp};

/// Distinguishes the `query_id` of these `SEEK`s from a send time.
const QUERY_ID_OFFSET: u64 = 1 << 61;
/// A shorter part of a stall gets no backup of its own.
const MIN_REMAINDER: Duration = Duration::from_millis(250);
/// Bounds the search for a backup.
const MAX_SEARCHED_EPOCHS: usize = 16;

/// The recovery of one delivered epoch. Its first step lists the stalls, and each later one replaces a stall.
#[derive(Debug, Default)]
pub(super) struct MissedStalls {
    /// `None` until they are listed.
    stalls: Option<VecDeque<Stall>>,
    /// Whether `stalls` has only the time before the epoch's first record, so that the listing is still to come.
    is_unlisted: bool,
    /// The path is delivered up to this time, so that earlier stalls are not listed.
    start_time: Timestamp,
    /// That of the listing, by which its times may be late.
    round_trip: Duration,
    step: Step,
}

/// A stall, or a part of one that is still to be replaced.
#[derive(Clone, Debug, Default)]
struct Stall {
    /// The stalled epoch's first record after it.
    next_seq: Seq,
    period: Range<Timestamp>,
    /// The backups that have no records from `period`, or could not be fetched.
    excluded_ids: Vec<TrackId>,
}

impl Stall {
    fn new(next_seq: Seq, period: Range<Timestamp>) -> Self {
        Self { next_seq, period, excluded_ids: Vec::new() }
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

#[derive(Debug, Default)]
struct Step {
    started_at: Timestamp,
    retry_at: Timestamp,
    backup: Option<TrackId>,
    /// The backup's groups that were open at the start and at the end of the stall.
    bounds: [Option<JoinPoint>; 2],
    /// The backup's own stalls since the first of them.
    backup_stalls: Vec<Stall>,
}

impl MissedStalls {
    fn new(now: Timestamp, start_time: Timestamp) -> Self {
        Self { start_time, step: Step::new(now), ..Self::default() }
    }
}

impl Step {
    fn new(now: Timestamp) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    fn get_query_id(&self, index: usize) -> u64 {
        QUERY_ID_OFFSET + 2 * self.started_at.as_micros() + index as u64
    }

    /// Seeks each of `times` in track `id`, unless it has done so recently.
    fn send_seeks(&mut self, context: &mut Context, feed: &Feed, id: TrackId, times: &[Timestamp]) {
        let Some(slot) = feed.find_supplier(id).filter(|_| context.now >= self.retry_at) else { return };
        self.retry_at = context.now + SEEK_RETRY_INTERVAL;
        for (index, time) in times.iter().enumerate() {
            let target = SeekTarget::Age(context.now.duration_since(*time));
            let body = QueryBody::Seek { path: feed[id].path.clone(), epoch: feed[id].epoch, target };
            context.try_send_message(slot, Query::new(self.get_query_id(index), Scope::ANY, body).into());
        }
    }
}

/// Iterates over some epochs of the path of track `id` that belong to lesser sources.
fn iter_backups(feed: &Feed, id: TrackId) -> impl Iterator<Item = TrackId> {
    let epochs = feed.get_store().get_index().iter_epochs(&feed[id].path).take(MAX_SEARCHED_EPOCHS);
    epochs.filter(move |other| feed[*other].metadata.source < feed[id].metadata.source)
}

/// Iterates over some earlier epochs of the source of track `id` that are still running. They share its stalls, so
/// they are its backups only for a `period` before its start.
fn iter_running_predecessors(
    now: Timestamp,
    feed: &Feed,
    id: TrackId,
    period: &Range<Timestamp>,
) -> impl Iterator<Item = TrackId> {
    let precedes_start = period.end <= now.saturating_sub(feed[id].get_age(now));
    let epochs = feed.get_store().get_index().iter_epochs(&feed[id].path).take(MAX_SEARCHED_EPOCHS);
    epochs.filter(move |other| {
        precedes_start
            && feed[*other].metadata.source == feed[id].metadata.source
            && feed[*other].get_rank() < feed[id].get_rank()
            && !feed[*other].is_ended
            && feed.get_availability(*other) >= Availability::Stalled
    })
}

impl Subscriber {
    /// Follows the return of the route or the source of the delivered epoch `id`.
    pub(super) fn start_stall_recovery(&mut self, context: &Context, feed: &Feed, id: TrackId) {
        let subscription = &self.subscriptions[&id];
        if feed[id].path_id.is_some()
            && feed.get_max_lag().is_none()
            && subscription.is_delivering()
            && subscription.get_delivered_until() > Timestamp::ZERO
            && context.now >= subscription.get_delivered_until() + MIN_PAST_STALL
            && iter_backups(feed, id).next().is_some()
        {
            self.missed_stalls.insert(id, MissedStalls::new(context.now, subscription.get_delivered_until()));
        }
    }

    /// Precedes the delivery of epoch `id` from no later than `start`, which may be followed by stalls.
    pub(super) fn start_backlog_recovery(
        &mut self,
        context: &Context,
        feed: &Feed,
        id: TrackId,
        start: JoinPoint,
    ) {
        let start_seq = match &self.subscriptions[&id].progress {
            Progress::Seeking { .. } => return,
            Progress::Due(due_start) => due_start.seq.min(start.seq),
            Progress::Lost(delivery) => delivery.get_cursor(),
            _ => start.seq,
        };
        if let Some(time) = self.find_recovery_start(context, feed, id)
            && feed[id].known_end > start_seq + 1
            && self.has_backup(
                context.now,
                feed,
                id,
                &Stall::new(start_seq, time..context.now),
                2 * MIN_PAST_STALL,
            )
        {
            self.missed_stalls.insert(id, MissedStalls::new(context.now, time));
        }
    }

    /// Returns the time from which the path of epoch `id` needs a backup for each stall.
    fn find_recovery_start(&self, context: &Context, feed: &Feed, id: TrackId) -> Option<Timestamp> {
        feed[id].path_id.filter(|_| feed.get_max_lag().is_none())?;
        self.find_delivered_until(context, feed, id).or_else(|| self.coverage.get_start(&feed[id].path))
    }

    /// Returns whether `stall` exceeds `min_duration`, and a backup of epoch `id` may have records from it.
    fn has_backup(
        &self,
        now: Timestamp,
        feed: &Feed,
        id: TrackId,
        stall: &Stall,
        min_duration: Duration,
    ) -> bool {
        stall.period.start + min_duration < stall.period.end
            && (self.find_backup(now, feed, id, stall).is_some()
                || self.iter_cut_off_backups(now, feed, id, stall).next().is_some())
    }

    /// Precedes the delivery of epoch `id` from its first record. Returns whether a backup goes first, for the time
    /// from the end of the path's delivery to that record.
    pub(super) fn start_restart_recovery(&mut self, context: &Context, feed: &Feed, id: TrackId) -> bool {
        let (now, started_at) = (context.now, context.now.saturating_sub(feed[id].get_age(context.now)));
        let Some(delivered_until) = self.find_recovery_start(context, feed, id) else { return false };
        let restart = Stall::new(feed[id].metadata.first_allowed.seq, delivered_until..started_at);
        let start_time = delivered_until.max(started_at);
        let has_predecessor = self.find_delivered_until(context, feed, id).is_some();
        let stalls = (has_predecessor
            && self.has_backup(now, feed, id, &restart, context.timers.unusable_timeout))
        .then(|| VecDeque::from([restart]));
        // The epoch may have stalled since its start.
        let may_have_stalled =
            self.has_backup(now, feed, id, &Stall::new(Seq::ZERO, start_time..now), 2 * MIN_PAST_STALL);
        if stalls.is_none() && !may_have_stalled {
            return false;
        }
        let is_unlisted = stalls.is_some() && may_have_stalled;
        let round_trip = Duration::from_millis(feed[id].max_start_error_ms.into());
        self.missed_stalls.insert(
            id,
            MissedStalls { stalls, is_unlisted, round_trip, ..MissedStalls::new(now, start_time) },
        );
        true
    }

    /// Handles an answer about track `id`. Returns false if its question was not that of a recovery.
    pub(super) fn handle_stall_answer(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        answer: &Query,
    ) -> bool {
        let (now, current) = (context.now, self.get_epochs(feed, id).find_current());
        let Some(current) = current.filter(|_| answer.query_id >= QUERY_ID_OFFSET) else { return false };
        let Some(recovery) = self.missed_stalls.get_mut(&current) else { return false };
        let Some(index) = (0..2).find(|index| recovery.step.get_query_id(*index) == answer.query_id) else {
            return false;
        };
        let stalls = if let QueryBody::History { stalls, .. } = &answer.body { &stalls[..] } else { &[] };
        let stalls = stalls.iter().map(|stall| {
            Stall::new(stall.next_seq, now.saturating_sub(stall.start_age)..now.saturating_sub(stall.end_age))
        });
        if recovery.step.backup == Some(id) {
            if index == 0 && recovery.step.backup_stalls.is_empty() {
                recovery.step.backup_stalls = stalls.collect();
            }
            if let QueryBody::History { expired_start: Some(start), .. } | QueryBody::Position { start, .. } =
                answer.body
            {
                recovery.step.bounds[index].get_or_insert(start);
            }
        } else if id == current && recovery.stalls.is_none() {
            let round_trip = now.duration_since(recovery.step.started_at);
            *recovery = MissedStalls {
                stalls: Some(stalls.map(|stall| stall.clamp_period(recovery.start_time..now)).collect()),
                round_trip,
                ..MissedStalls::new(now, recovery.start_time)
            };
        }
        self.reconcile_epochs(context, feed, current);
        true
    }

    /// Takes the steps of the recovery of epoch `id` that are possible, and limits its delivery accordingly.
    pub(super) fn advance_stall_recovery(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        let Some(mut recovery) = self.missed_stalls.remove(&id) else { return };
        while let Progress::Delivering(delivery) = &mut self.get_subscription(id).progress {
            let cursor = delivery.get_cursor();
            let is_overdue = context.now >= recovery.step.started_at + context.timers.retention / 2;
            let stall = recovery.stalls.as_ref().map(|stalls| stalls.front().cloned());
            delivery.limit = match &stall {
                None => (!is_overdue).then_some(cursor),
                Some(stall) => stall.as_ref().map(|stall| stall.next_seq),
            };
            let Some(limit) = delivery.limit else { return };
            self.advance_delivery(context, feed, id);
            // The records after the limit are fetched meanwhile, because they would expire.
            let missing_seq = feed[id].log.find_next_missing(limit.max(cursor));
            if missing_seq < feed[id].known_end {
                feed.resolve_missing(context, id, missing_seq..Seq::MAX, false);
            }
            let remainders = match stall.flatten() {
                // A delivery that has passed a stall goes back for it only if much of it is unreplaced.
                Some(Stall { period, .. })
                    if limit < cursor && period.end < period.start + MIN_PAST_STALL =>
                {
                    Some(Vec::new())
                }
                Some(stall) => self.try_replace_stall(context, feed, id, &mut recovery, stall),
                None => {
                    recovery.step.send_seeks(context, feed, id, &[recovery.start_time]);
                    None
                }
            };
            let (Some(remainders), Some(stalls)) = (remainders, &mut recovery.stalls) else {
                self.missed_stalls.insert(id, recovery);
                return context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
            };
            *stalls = remainders.into_iter().chain(stalls.drain(1..)).collect();
            recovery.stalls.take_if(|stalls| stalls.is_empty() && std::mem::take(&mut recovery.is_unlisted));
            recovery.step = Step::new(context.now);
        }
    }

    /// Returns the greatest backup of epoch `id` that can be fetched, and may have records from `period`.
    fn find_backup(
        &self,
        now: Timestamp,
        feed: &Feed,
        id: TrackId,
        Stall { period, excluded_ids, .. }: &Stall,
    ) -> Option<TrackId> {
        let backups = iter_backups(feed, id).chain(iter_running_predecessors(now, feed, id, period));
        let backups = backups.filter(|other| {
            let (track, Some(subscription)) = (&feed[*other], self.subscriptions.get(other)) else {
                return false;
            };
            let has_unread_records = match &subscription.progress {
                Progress::Lost(delivery) | Progress::Superseded(delivery) => {
                    delivery.get_cursor() < track.known_end
                }
                progress => !progress.is_final(),
            };
            let has_long_group = subscription.is_running(track) && track.known_end > track.join.seq + 1;
            has_unread_records
                && !excluded_ids.contains(other)
                && feed.get_availability(*other).to_announced_state().is_some()
                && now.saturating_sub(track.get_age(now)) < period.end
                && (track.get_join_time(now) > period.start || has_long_group)
        });
        backups.max_by_key(|other| feed[*other].get_rank())
    }

    /// Iterates over the backups of epoch `id` that may have records from `period`, each with the loss of its route.
    fn iter_cut_off_backups(
        &self,
        now: Timestamp,
        feed: &Feed,
        id: TrackId,
        Stall { period, excluded_ids, .. }: &Stall,
    ) -> impl Iterator<Item = (TrackId, Timestamp)> {
        iter_backups(feed, id)
            .filter(move |other| {
                !excluded_ids.contains(other) && now.saturating_sub(feed[*other].get_age(now)) < period.end
            })
            .filter_map(|other| {
                Some((other, self.subscriptions.get(&other)?.find_cutoff_time(&feed[other])?))
            })
    }

    /// Delivers a backup for `stall` of epoch `id`. Returns the parts that remain for others, or `None` if it has to wait.
    fn try_replace_stall(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        MissedStalls { step, round_trip, .. }: &mut MissedStalls,
        stall: Stall,
    ) -> Option<Vec<Stall>> {
        let (now, period) = (context.now, &stall.period);
        let is_overdue = now >= step.started_at + context.timers.retention / 2;
        let Some(backup) = self.find_backup(now, feed, id, &stall) else {
            let backups = Vec::from_iter(self.iter_cut_off_backups(now, feed, id, &stall));
            if backups.iter().any(|(_, cutoff_time)| now < *cutoff_time + context.timers.retention) {
                *step = Step::new(now);
                return None;
            }
            if !is_overdue && feed.awaits_listing(id) {
                return None;
            }
            backups.into_iter().for_each(|(backup, _)| self.report_missed_backup(context, feed, id, backup));
            return Some(Vec::new());
        };
        // Returns the part of `stall` within `period`, if another backup may have records from it.
        let find_remainder = |subscriber: &Self, feed: &Feed, period| {
            Some(stall.clamp_period(period).exclude_backup(backup))
                .filter(|remainder| subscriber.has_backup(now, feed, id, remainder, MIN_REMAINDER))
        };
        let started_at = now.saturating_sub(feed[backup].get_age(now));
        if let Some(remainder) = find_remainder(self, feed, period.start..started_at) {
            return Some(vec![remainder, stall.clamp_period(started_at..period.end)]);
        }
        if step.backup.replace(backup).is_some_and(|previous| previous != backup) {
            *step = Step { backup: Some(backup), ..Step::new(now) };
        }
        let [Some(start), Some(last)] = step.bounds else {
            step.send_seeks(context, feed, backup, &[period.start.saturating_sub(*round_trip), period.end]);
            return is_overdue.then(|| {
                self.report_missed_backup(context, feed, id, backup);
                Vec::from_iter(find_remainder(self, feed, period.clone()))
            });
        };
        let (track, subscription) = (&feed[backup], &self.subscriptions[&backup]);
        let first_seq = match &subscription.progress {
            Progress::Lost(delivery) | Progress::Superseded(delivery) => start.seq.max(delivery.get_cursor()),
            _ => start.seq,
        };
        let next_group = track.log.iter_boundaries(last.seq + 1).next();
        let end_seq = next_group.map_or(track.known_end, |(next, _)| next.seq);
        let own_stall = step.backup_stalls.iter().filter(|own| own.next_seq > first_seq).find_map(|own| {
            let remainder = find_remainder(self, feed, own.period.clone())?;
            let rest =
                Some(stall.clamp_period(own.period.end..period.end)).filter(|rest| !rest.period.is_empty());
            Some((own.next_seq.min(end_seq), Vec::from_iter([remainder].into_iter().chain(rest))))
        });
        let (end_seq, remainders) = own_stall.unwrap_or_else(|| {
            let stopped_at = if subscription.is_running(track) { now } else { track.get_join_time(now) };
            (end_seq, Vec::from_iter(find_remainder(self, feed, stopped_at..period.end)))
        });
        let is_cached = feed.fetch_range(context, backup, first_seq..end_seq);
        let is_at_limit = matches!(&self.subscriptions[&id].progress, Progress::Delivering(delivery) if delivery.is_at_limit());
        if !is_at_limit || !(is_cached || is_overdue) {
            return None;
        }
        // A backup that ended before the stall has only its end record left.
        if first_seq < end_seq && !(feed[backup].is_ended && first_seq >= feed[backup].join.seq) {
            self.end_delivery(feed, id, EndReason::Superseded);
            self.deliver_backup(context, feed, backup, start, end_seq);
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
    fn report_missed_backup(&mut self, context: &mut Context, feed: &Feed, id: TrackId, backup: TrackId) {
        match &self.subscriptions[&backup].progress {
            Progress::Superseded(delivery) if delivery.loss.is_none() => {
                self.end_delivery(feed, id, EndReason::Superseded);
                self.resume_delivery(context.now, backup);
                let subscription = self.subscriptions.get_mut(&backup).expect("the caller found it");
                if let Progress::Delivering(delivery) = &mut subscription.progress {
                    delivery.report_idle_start(&feed[backup], &mut self.queue);
                    delivery.report_interruption(&feed[backup], &mut self.queue);
                }
                self.end_delivery(feed, backup, EndReason::Lost);
                self.get_subscription(backup).progress.pass_over();
                self.get_subscription(id).delivered_since = context.now;
                self.resume_delivery(context.now, id);
            }
            Progress::Lost(_) | Progress::Superseded(_) | Progress::Skipped { .. } => return,
            _ => self.report_skip(feed, backup),
        }
        self.selector.update_track(feed, backup, self.subscriptions.get(&backup));
    }

    /// Delivers the cached records of epoch `id` from `start` to before `end_seq`, with gaps for the others.
    pub(super) fn deliver_backup(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        start: JoinPoint,
        end_seq: Seq,
    ) {
        let progress = &mut self.subscriptions.get_mut(&id).expect("the caller found it").progress;
        let mut delivery = progress
            .try_resume(context.now, &feed[id], start, &mut self.queue)
            .unwrap_or_else(|| Delivery::start(context.now, &feed[id], start, &mut self.queue));
        delivery.limit = Some(end_seq);
        delivery.set_hole_policy(HolePolicy::SkipAll(GapReason::Expired));
        *progress = Progress::Delivering(delivery);
        self.advance_delivery(context, feed, id);
        self.end_delivery(feed, id, EndReason::Superseded);
        self.selector.update_track(feed, id, self.subscriptions.get(&id));
    }
}
