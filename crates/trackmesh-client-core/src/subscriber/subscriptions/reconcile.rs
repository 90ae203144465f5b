//! When a subscriber starts, interrupts, skips and ends each epoch of a path (D8, S3).

use super::{REVIEW_INTERVAL, Subscriber};
use crate::EndReason;
use crate::Event;
use crate::GapReason;
use crate::Timers;
use crate::Timestamp;
use crate::context::Context;
use crate::interest::Availability;
use crate::source::OVERLAP_TIMEOUT;
use crate::stall_detector::STALL_INTERVAL_COUNT;
use crate::store::{Track, TrackId};
use crate::subscriber::delivery::Delivery;
use crate::subscriber::delivery::HolePolicy;
use crate::subscriber::epochs::Probe;
use crate::subscriber::epochs::Progress;
use crate::subscriber::epochs::Subscription;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::subscriber::source_selector::PathEpochs;
use crate::timer::Timer;
use crate::wire::{Chunk, JoinPoint};
use std::collections::BTreeSet;
use std::time::Duration;

/// Returns whether `deadline` has passed. Otherwise track `id` is reviewed when it does.
pub(super) fn check_deadline(context: &mut Context, id: TrackId, deadline: Timestamp) -> bool {
    if context.now < deadline {
        context.timer_table.set_if_earlier(Timer::Track(id), deadline);
    }
    context.now >= deadline
}

impl Subscriber {
    /// Follows a change to one of several epochs of a path, and leaves the choice between them for later.
    pub(super) fn schedule_selection(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        self.reconcile_epoch(context, inbound_tracks, id);
        self.changed_epochs.insert(id);
        context.schedule_work(Timer::NewTracks);
    }

    pub(super) fn reconcile_changed_paths(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
    ) {
        let mut path_ids = BTreeSet::new();
        for id in std::mem::take(&mut self.changed_epochs) {
            if inbound_tracks[id].path_id.is_none_or(|path_id| path_ids.insert(path_id)) {
                self.reconcile_epochs(context, inbound_tracks, id);
            }
        }
    }

    /// Brings delivery into line with the routes and epochs of the path of track `id`.
    pub(super) fn reconcile_epochs(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        self.reconcile_epoch(context, inbound_tracks, id);
        let (mut current, mut started) = (None, BTreeSet::new());
        while self.switch_epoch(context, inbound_tracks, id) && inbound_tracks[id].path_id.is_some() {
            let previous =
                std::mem::replace(&mut current, self.get_epochs(inbound_tracks, id).find_current());
            // Two epochs that each yield to the other must not stop the subscriber.
            if let Some(current) = current.filter(|current| previous.is_none() && !started.insert(*current)) {
                return context
                    .timer_table
                    .set_if_earlier(Timer::Track(current), context.now + REVIEW_INTERVAL);
            }
        }
    }

    pub(super) fn get_epochs<'a>(
        &'a self,
        inbound_tracks: &'a InboundTracks,
        track: TrackId,
    ) -> PathEpochs<'a> {
        PathEpochs::new(inbound_tracks, &self.subscriptions, &self.selector, track)
    }

    pub(super) fn reconcile_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        if let Some(initial) = inbound_tracks[id]
            .path_id
            .and_then(|path_id| inbound_tracks.get_store().get_initial_track(path_id))
        {
            self.selector.update_track(inbound_tracks, initial, self.subscriptions.get(&initial));
        }
        let (Some(subscription), availability) =
            (self.subscriptions.get_mut(&id), inbound_tracks.get_availability(id))
        else {
            return;
        };
        let was_held = subscription.state == Availability::Held;
        // An idle track is complete up to a change of state on an unbroken route. A stall begins before its detection.
        if subscription.state == Availability::Live
            && subscription.unreachable_at.is_none()
            && matches!(availability, Availability::Stalled | Availability::Held)
            && !subscription.has_undelivered_records(&inbound_tracks[id])
            && !subscription.was_recently_overdue(context)
            && let Progress::Delivering(delivery) = &mut subscription.progress
        {
            let detection_time = match availability {
                Availability::Stalled => {
                    (delivery.get_max_interval() * STALL_INTERVAL_COUNT).max(context.timers.retention / 2)
                }
                _ => Duration::ZERO,
            };
            delivery.mark_delivered_until(context.now.saturating_sub(detection_time), &inbound_tracks[id]);
            // The origin stalls a source whose link has been silent for this long.
            let delay = context.timers.unusable_timeout + Chunk::decode_delay(inbound_tracks[id].queue_delay);
            subscription.idle_until = context.now.saturating_sub(delay);
        }
        if matches!(availability, Availability::Stalled | Availability::Detached)
            && let Progress::Delivering(delivery) = &mut subscription.progress
        {
            delivery.discount_publisher_lag(context, &inbound_tracks[id], subscription.announced_at);
        }
        let follows_break = (subscription.unreachable_at.is_some() && availability >= Availability::Stalled)
            || (!subscription.has_route && availability == Availability::Detached);
        let has_returned = follows_break
            || (subscription.state == Availability::Stalled && availability == Availability::Live);
        let is_new = !std::mem::replace(&mut subscription.is_reviewed, true);
        if is_new
            || has_returned
            || (subscription.state == Availability::Stalled && availability == Availability::Held)
        {
            self.unreplaced_stalls.include_backup(inbound_tracks, id);
        }
        // An announcement that has waited on a slow link can precede records from after the stall.
        let has_late_stall = subscription.state == Availability::Live
            && availability == Availability::Stalled
            && subscription.has_undelivered_records(&inbound_tracks[id]);
        subscription.set_state(context, availability);
        if subscription.unreachable_at.is_some() && subscription.is_delivering() {
            self.break_starts.record(
                context,
                inbound_tracks[id].metadata.source,
                subscription.get_break_start(),
            );
        }
        let needs_past_groups = match subscription.progress {
            Progress::Skipped { is_final: false } => availability >= Availability::Stalled,
            Progress::Candidate => {
                was_held
                    && matches!(availability, Availability::Stalled | Availability::Live)
                    && inbound_tracks[id].join.group > 0
            }
            _ => false,
        };
        if needs_past_groups {
            self.get_subscription(id).progress = Progress::Seeking { retry_at: context.now };
        }
        if has_returned || has_late_stall {
            self.start_stall_recovery(context, inbound_tracks, id, follows_break);
        }
        if !self.missed_stalls.is_empty() {
            self.advance_stall_recovery(context, inbound_tracks, id);
        }
        self.advance_delivery(context, inbound_tracks, id);
        if availability.to_announced_state().is_some() {
            self.reconcile_lift(context, inbound_tracks, id);
        } else if inbound_tracks[id].is_denied {
            self.handle_denial(inbound_tracks, id);
        }
        self.reconcile_delivery(context, inbound_tracks, id, availability);
        if self.subscriptions[&id].is_delivering() || self.reconcile_idle_epoch(context, inbound_tracks, id) {
            self.selector.update_track(inbound_tracks, id, self.subscriptions.get(&id));
        } else {
            self.remove_subscription(context, inbound_tracks, id, true);
        }
        if is_new && inbound_tracks[id].path_id.is_some() {
            self.list_passed_stalls(context, inbound_tracks, id);
        }
    }

    /// Reports the interruption of a delivered track, and gives up on its missing records.
    fn reconcile_delivery(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        availability: Availability,
    ) {
        let (now, subscription) =
            (context.now, self.subscriptions.get_mut(&id).expect("the caller found it"));
        let Timers { retention, grace_period, close_timeout, unusable_timeout, .. } = context.timers;
        let has_tail = subscription.has_undelivered_records(&inbound_tracks[id]);
        let Progress::Delivering(delivery) = &mut subscription.progress else { return };
        // A stalled track misses nothing while its share moves to another session (L8).
        let is_moving = availability == Availability::Pending
            && subscription.state == Availability::Stalled
            && inbound_tracks.is_moving_shares(id);
        let availability = if is_moving { Availability::Stalled } else { availability };
        // The grace period of a silent session counts from its last progress, not from its detection.
        let is_silent = availability == Availability::Pending && inbound_tracks.has_silent_link();
        let blocked_at = if is_silent { now.saturating_sub(unusable_timeout) } else { now };
        subscription.blocked_at = (has_tail
            || availability == Availability::Pending
            || (availability == Availability::Stalled && subscription.blocked_at.is_some()))
        .then(|| subscription.blocked_at.unwrap_or(blocked_at));
        let interruption_at = match (availability, subscription.blocked_at) {
            (Availability::Gone, _) | (Availability::Detached, None) => now,
            // Its origin may have been about to report the same stall.
            (Availability::Pending, _) if subscription.state == Availability::Stalled => {
                delivery.get_last_progress() + close_timeout
            }
            (_, Some(blocked_at)) => {
                let deadline = (blocked_at + grace_period).max(delivery.get_last_progress() + close_timeout);
                // Only its publisher can supply the record, and the wait for that may predate the delivery.
                match availability == Availability::Detached && delivery.has_cache_miss() {
                    true => deadline.min(subscription.state_changed_at + close_timeout),
                    false => deadline,
                }
            }
            (_, None) => return subscription.interrupted_at = None,
        };
        if subscription.interrupted_at.is_none() && check_deadline(context, id, interruption_at) {
            subscription.interrupted_at = Some(now);
            delivery.report_interruption(&inbound_tracks[id], &mut self.queue);
        }
        let Some((interrupted_at, unreachable_at)) =
            subscription.interrupted_at.zip(subscription.unreachable_at)
        else {
            return;
        };
        // A relay that is still listing may have the track, and `SYNCED` or the loss of its session follows.
        if availability == Availability::Pending
            && subscription.expires_at.is_none()
            && inbound_tracks.awaits_listing(id)
        {
            return;
        }
        // Until the records of a detached track expire, its publisher may return with those that no cache has.
        // The error of an epoch's start is the sum of the round trips on its path.
        let round_trip = Duration::from_millis(inbound_tracks[id].max_start_error_ms.into());
        let route_timeout = retention + context.timers.estimate_recovery_time(round_trip);
        let deadline = subscription
            .expires_at
            .filter(|_| has_tail)
            .unwrap_or(interrupted_at.max(unreachable_at) + route_timeout);
        if check_deadline(context, id, deadline) {
            self.abandon_delivery(context, inbound_tracks, id, EndReason::Lost);
        }
    }

    /// Ends a delivery with `reason`. An ended or detached track first delivers what is cached, with gaps. The extent
    /// of an ended one is known, from its announcement or its tombstone, so it then finishes.
    pub(super) fn abandon_delivery(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        reason: EndReason,
    ) {
        let unlisted_start =
            self.missed_stalls.remove(&id).and_then(|recovery| recovery.find_unlisted_start());
        let subscription = self.get_subscription(id);
        if let Progress::Delivering(delivery) = &mut subscription.progress {
            delivery.limit = None;
        }
        let group_count = subscription
            .final_group_count
            .filter(|_| reason == EndReason::Lost && !inbound_tracks[id].is_ended);
        let gap_reason = subscription.expires_at.map_or(GapReason::Expired, |_| GapReason::PublisherLost);
        if (inbound_tracks[id].is_ended
            || group_count.is_some()
            || subscription.expires_at.is_some_and(|time| time <= context.now))
            && let Progress::Delivering(delivery) = &mut subscription.progress
        {
            delivery.set_hole_policy(HolePolicy::SkipAll(gap_reason));
            self.advance_delivery(context, inbound_tracks, id);
        }
        if let Some(group_count) = group_count
            && let Progress::Delivering(delivery) = &mut self.get_subscription(id).progress
            && delivery.try_skip_remaining_groups(group_count, gap_reason)
        {
            return self.end_delivery(inbound_tracks, id, EndReason::Finished);
        }
        if reason == EndReason::Lost
            && !inbound_tracks[id].is_ended
            && let Some(Subscription {
                progress: Progress::Delivering(delivery), interrupted_at: None, ..
            }) = self.subscriptions.get_mut(&id)
        {
            delivery.report_interruption(&inbound_tracks[id], &mut self.queue);
        }
        let follows_later_epoch =
            self.subscriptions.contains_key(&id) && self.precedes_started_epoch(inbound_tracks, id);
        if let Some(Subscription { progress: Progress::Delivering(delivery), .. }) =
            self.subscriptions.get_mut(&id)
        {
            delivery.follows_later_epoch = follows_later_epoch;
            if inbound_tracks[id].is_ended {
                delivery
                    .mark_delivered_until(inbound_tracks[id].get_join_time(context.now), &inbound_tracks[id]);
            } else if reason == EndReason::Superseded {
                // A sparse track is complete up to the switch, apart from the time that a stall takes to show.
                if inbound_tracks.get_availability(id) == Availability::Live
                    && delivery.get_cursor() >= inbound_tracks[id].known_end
                {
                    let time = context.now.saturating_sub(context.timers.unusable_timeout);
                    delivery.mark_delivered_until(time, &inbound_tracks[id]);
                }
                delivery.skip_known_records(&inbound_tracks[id]);
                // The successor replaces any stall that the listing would have shown.
                delivery.delivered_until =
                    delivery.delivered_until.min(unlisted_start.unwrap_or(Timestamp::MAX));
            }
        }
        self.end_delivery(
            inbound_tracks,
            id,
            if inbound_tracks[id].is_ended { EndReason::Finished } else { reason },
        );
    }

    /// Skips, seeks or prefetches an epoch that is not being delivered. Returns whether its subscription is still needed.
    fn reconcile_idle_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let (track, subscription) = (&inbound_tracks[id], &self.subscriptions[&id]);
        let (state, skip_deadline) =
            (subscription.state, subscription.get_skip_deadline(&context.timers, track));
        let is_deselected =
            subscription.progress.is_waiting() && self.is_deselected(context, inbound_tracks, id);
        let may_continue_path = track.is_ended
            && state != Availability::Gone
            && matches!(self.subscriptions[&id].progress, Progress::Joinable { was_due: true })
            && self.find_switch_time(context, inbound_tracks, id).is_some();
        if may_continue_path {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        let progress = &mut self.subscriptions.get_mut(&id).expect("the caller found it").progress;
        if is_deselected {
            progress.deselect_epoch();
        }
        if progress.is_unreported() {
            let has_expired = state == Availability::Gone && check_deadline(context, id, skip_deadline);
            let may_start = if progress.is_waiting() {
                !has_expired || track.is_cached_whole()
            } else {
                !has_expired && (!track.is_ended || may_continue_path)
            };
            if !may_start {
                self.report_skip(inbound_tracks, id);
            }
        }
        let subscription = &self.subscriptions[&id];
        // The delivered epoch may yet list a stall for which this one is awaited.
        let is_cut_off = || {
            !matches!(subscription.progress, Progress::Candidate)
                && subscription.find_cutoff_time(track).is_some()
        };
        let is_needed = state != Availability::Gone
            || subscription.progress.is_unreported()
            || (self.has_unreplaced_tail(context.now, inbound_tracks, id) && {
                let deadline = self.get_insertion_deadline(context, inbound_tracks, id);
                !check_deadline(context, id, deadline + context.timers.close_timeout)
            })
            || (is_cut_off() && !check_deadline(context, id, skip_deadline + context.timers.close_timeout));
        self.advance_seek(context, inbound_tracks, id);
        self.request_loss_extent(context, inbound_tracks, id);
        // An ended epoch is fetched before its turn, because epochs may follow each other within a round trip.
        if inbound_tracks[id].is_ended && state != Availability::Gone {
            self.prefetch_records(context, inbound_tracks, id);
        }
        is_needed
    }

    pub(super) fn report_skip(&mut self, inbound_tracks: &InboundTracks, id: TrackId) {
        let Track { ref path, epoch, is_ended: is_final, .. } = inbound_tracks[id];
        self.get_subscription(id).progress = Progress::Skipped { is_final };
        self.queue.events.push_back(Event::TrackSkipped { track: path.clone(), epoch, is_final });
    }

    /// Fetches the missing records of a due epoch that waits for its turn.
    fn prefetch_records(&self, context: &mut Context, inbound_tracks: &mut InboundTracks, id: TrackId) {
        let Progress::Due(start) = self.subscriptions[&id].progress else { return };
        let holes = Vec::from_iter(inbound_tracks[id].log.iter_holes().filter(|seqs| seqs.end > start.seq));
        if !holes.is_empty() {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        if inbound_tracks.has_prefetch_capacity(context) {
            holes.into_iter().for_each(|seqs| {
                _ = inbound_tracks.resolve_missing(context, id, seqs.start.max(start.seq)..seqs.end, false)
            });
        }
    }

    /// Returns whether a waiting epoch gives up its past records, because another has been or stays selected.
    fn is_deselected(&mut self, context: &mut Context, inbound_tracks: &InboundTracks, id: TrackId) -> bool {
        let subscription = &self.subscriptions[&id];
        let was_selected_again =
            matches!(&subscription.progress, Progress::Lost(delivery) if delivery.follows_later_epoch);
        (!subscription.is_running(&inbound_tracks[id])
            && !was_selected_again
            && self.precedes_started_epoch(inbound_tracks, id))
            || (subscription.state == Availability::Held
                && self.check_overlap(context, inbound_tracks, id, subscription.state_changed_at))
    }

    /// Returns whether the delivered epoch has run beside the waiting epoch `id` after `since`. Otherwise `id` is
    /// reviewed again. Only a record shows that, because the end may be behind a silent link. Such a link is closed
    /// within half a retention, after which an epoch without records is idle.
    fn check_overlap(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        since: Timestamp,
    ) -> bool {
        let reconcile_at = (since + OVERLAP_TIMEOUT).max(context.now) + REVIEW_INTERVAL;
        let Some(current) = self.get_epochs(inbound_tracks, id).find_current() else {
            self.held_epochs.insert((inbound_tracks[id].path.clone(), id));
            return false;
        };
        let (track, subscription) = (&inbound_tracks[current], &self.subscriptions[&current]);
        let threshold = since + OVERLAP_TIMEOUT + Chunk::decode_delay(track.queue_delay);
        (subscription.is_running(track) && subscription.get_last_progress() >= threshold)
            || check_deadline(context, id, reconcile_at.min(since + context.timers.retention / 2))
    }

    /// Passes over the epoch `id`, which waits behind a running one, once the two must be concurrent.
    /// A greater one that has ended is delivered instead.
    fn deselect_concurrent_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let Subscription { announced_at, overlapped_at, .. } = self.subscriptions[&id];
        // The epochs of one source are in order even if they overlap, so only another source is passed over early.
        let current = self.get_epochs(inbound_tracks, id).find_current();
        let is_other_source = current.is_some_and(|current| {
            inbound_tracks[current].metadata.source != inbound_tracks[id].metadata.source
        });
        let overlapped_at = overlapped_at.or_else(|| {
            (is_other_source && self.check_overlap(context, inbound_tracks, id, announced_at))
                .then_some(context.now)
        });
        self.get_subscription(id).overlapped_at = overlapped_at;
        // A link that was silent delivers old records just ahead of the end, so a second record must confirm it.
        let is_concurrent = check_deadline(context, id, announced_at + context.timers.retention / 2)
            || overlapped_at.is_some_and(|time| self.check_overlap(context, inbound_tracks, id, time));
        if is_concurrent
            && let Some(current) =
                current.filter(|current| inbound_tracks[*current].get_rank() < inbound_tracks[id].get_rank())
            && inbound_tracks[id].is_ended
            && match &self.subscriptions[&id].progress {
                Progress::Lost(delivery) => {
                    inbound_tracks.get_max_lag().is_none()
                        && delivery.get_cursor() < inbound_tracks[id].join.seq
                        && context.now < self.subscriptions[&id].get_tail_expiry(context, &inbound_tracks[id])
                }
                progress => matches!(progress, Progress::Due(_)),
            }
        {
            return !self.try_defer_tail(context, inbound_tracks, current, id)
                && self.try_insert_epoch(context, inbound_tracks, Some(current), id);
        }
        if is_concurrent {
            self.get_subscription(id).progress.deselect_epoch();
            self.reconcile_epoch(context, inbound_tracks, id);
        }
        is_concurrent
    }

    /// Ends or starts one delivery on the path of track `id`. Returns whether another step may follow.
    fn switch_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        if self.get_epochs(inbound_tracks, id).find_current().is_none()
            && self.try_insert_tail(context, inbound_tracks, id)
        {
            return true;
        }
        let epochs = self.get_epochs(inbound_tracks, id);
        let Some(current) = epochs.find_current() else {
            let next = self.prefer_ended_backup(context, inbound_tracks, &epochs, epochs.select_next());
            let live = epochs.find_greatest_live();
            let has_started = next.is_some_and(|next| self.start_delivery(context, inbound_tracks, next));
            if let Some(live) = live.filter(|_| !has_started) {
                self.pin_join_point(context, inbound_tracks, live);
            }
            return has_started;
        };
        let mut successor = epochs.find_successor(current);
        if !self.subscriptions[&current].is_running(&inbound_tracks[current]) {
            successor = self.prefer_ended_backup(context, inbound_tracks, &epochs, successor);
        }
        // The start of a successor would pass its records from an unreplaced stall.
        if let Some(next) =
            successor.filter(|next| self.is_late_backup(context.now, inbound_tracks, current, *next))
        {
            self.insert_late_backups(context, inbound_tracks, current);
            context.timer_table.set_if_earlier(Timer::Track(current), context.now + REVIEW_INTERVAL);
            if !self.subscriptions[&current].is_delivering() {
                self.reconcile_epoch(context, inbound_tracks, current);
                return true;
            }
            return !self.is_late_backup(context.now, inbound_tracks, current, next);
        }
        let queued = epochs.find_first_queued().filter(|id| match successor {
            None => self.subscriptions[&current].is_running(&inbound_tracks[current]),
            Some(next) => {
                let (subscription, track) = (&self.subscriptions[&current], &inbound_tracks[current]);
                next == *id
                    && inbound_tracks[next].is_ended
                    && (subscription.is_sending_sparsely(&context.timers, track)
                        || subscription.is_stalled_since_announcement(
                            track,
                            (&self.subscriptions[&next], &inbound_tracks[next]),
                        ))
            }
        });
        for candidate in if inbound_tracks[current].is_ended { Vec::new() } else { epochs.list_candidates() }
        {
            self.get_subscription(candidate).progress = Progress::Joinable { was_due: false };
            self.selector.update_track(inbound_tracks, candidate, self.subscriptions.get(&candidate));
        }
        let yields_for_stall = self.subscriptions[&current].state == Availability::Stalled
            && successor.is_some_and(|next| self.subscriptions[&next].is_running(&inbound_tracks[next]));
        if let Progress::Delivering(delivery) = &mut self.get_subscription(current).progress {
            let join_time = inbound_tracks[current].get_join_time(context.now);
            delivery.max_delivered_until =
                yields_for_stall.then(|| delivery.max_delivered_until.unwrap_or(join_time));
        }
        let wait = successor.map(|next| self.plan_tail_wait(context, inbound_tracks, current, next));
        let (is_lost, timeout) = (wait.is_some_and(|wait| wait.is_lost), wait.map(|wait| wait.timeout));
        let awaits_extent = wait.is_some_and(|wait| wait.awaits_extent);
        if let Some(next) = successor.filter(|_| is_lost && !awaits_extent) {
            self.get_subscription(next).has_awaited_route = true;
        }
        // Only an answer tells a source that has frozen from one whose link is silent, and shows a running one's backlog.
        if is_lost && inbound_tracks.get_availability(current) >= Availability::Stalled {
            let subscription = self.get_subscription(current);
            // An answer from before the successor began does not count.
            if matches!(subscription.probe, Probe::Answered) {
                subscription.probe = Probe::Unsent;
            }
            self.probe_publisher(context, inbound_tracks, current);
        }
        // Before a new epoch, `awaits_extent` has the same purpose.
        let may_have_queued_records = successor
            .is_some_and(|next| !matches!(self.subscriptions[&next].progress, Progress::Due(start) if start == JoinPoint::default()))
            && self.probe_silent_epoch(context, inbound_tracks, current);
        let preempted_at = &mut self.get_subscription(current).preempted_at;
        *preempted_at = timeout.and(preempted_at.or(Some(context.now)));
        let is_superseded = preempted_at.zip(timeout).is_some_and(|(time, timeout)| {
            let probe_timeout =
                if may_have_queued_records { context.timers.retention / 2 } else { Duration::ZERO };
            check_deadline(context, current, time + timeout.max(probe_timeout))
        }) && successor.is_some_and(|next| {
            (inbound_tracks.get_availability(current) != Availability::Pending
                || self.check_listing(context, inbound_tracks, next))
                && self.check_publisher(context, inbound_tracks, next)
                && !self.does_recovery_delay_switch(context, inbound_tracks, current)
        });
        if is_superseded {
            let reason = if is_lost { EndReason::Lost } else { EndReason::Superseded };
            self.abandon_delivery(context, inbound_tracks, current, reason);
            self.reconcile_epoch(context, inbound_tracks, current);
        } else if let Some(next) = successor
            && match self.subscriptions[&next].state {
                Availability::Stalled => !self.precedes_started_epoch(inbound_tracks, next),
                state => state == Availability::Live,
            }
        {
            self.pin_join_point(context, inbound_tracks, next);
            self.prefetch_records(context, inbound_tracks, next);
        }
        is_superseded
            || queued.is_some_and(|id| self.deselect_concurrent_epoch(context, inbound_tracks, id))
            || (successor.is_none() && self.try_insert_tail(context, inbound_tracks, current))
    }

    /// Returns whether the live epoch `id`, which is about to yield, may have queued records that its successor's
    /// announcement has overtaken. A recent record shows its lag. Otherwise a probe's answer or a hold shows its end.
    fn probe_silent_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        if inbound_tracks.get_availability(id) != Availability::Live
            || inbound_tracks[id].is_ended
            || inbound_tracks.get_max_lag().is_some()
        {
            return false;
        }
        let subscription = self.get_subscription(id);
        if subscription.preempted_at.is_none() {
            subscription.probe = Probe::Unsent;
        }
        context.now >= subscription.get_last_progress() + OVERLAP_TIMEOUT / 2
            && !self.probe_publisher(context, inbound_tracks, id)
    }

    /// Makes a joinable epoch due, so that the groups that it begins while it waits are not skipped.
    fn pin_join_point(&mut self, context: &mut Context, inbound_tracks: &mut InboundTracks, id: TrackId) {
        let Subscription { progress, pinned_join_time, .. } = self.get_subscription(id);
        if matches!(progress, Progress::Candidate | Progress::Joinable { .. }) && !inbound_tracks[id].is_ended
        {
            (*progress, *pinned_join_time) =
                (Progress::Due(inbound_tracks[id].join), inbound_tracks[id].get_join_time(context.now));
            self.reconcile_epoch(context, inbound_tracks, id);
        }
    }

    pub(super) fn precedes_started_epoch(&self, inbound_tracks: &InboundTracks, id: TrackId) -> bool {
        let (epochs, start) = (self.get_epochs(inbound_tracks, id), inbound_tracks[id].get_epoch_start());
        let mut latest_starts =
            epochs.iter_latest_starts().chain(self.tombstones.get_latest_start(&inbound_tracks[id].path));
        latest_starts.any(|latest_start| start.precedes(latest_start))
    }

    /// Returns false while an epoch that would follow a later one awaits the answer to a probe.
    fn check_publisher(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let subscription = &self.subscriptions[&id];
        subscription.is_ended_backup(&inbound_tracks[id])
            || !(subscription.needs_liveness_probe() && self.precedes_started_epoch(inbound_tracks, id))
            || self.probe_publisher(context, inbound_tracks, id)
    }

    /// Returns false while a repeated listing may still announce an epoch that precedes track `id`.
    fn check_listing(&self, context: &mut Context, inbound_tracks: &InboundTracks, id: TrackId) -> bool {
        let deadline = self.subscriptions[&id].state_changed_at + context.timers.retention / 2;
        !(inbound_tracks.awaits_listing(id) && self.coverage.is_listed(&inbound_tracks[id].path))
            || check_deadline(context, id, deadline.min(context.now + REVIEW_INTERVAL))
    }

    /// Returns false if the start has to wait.
    fn start_delivery(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        // A later epoch may have replaced a stall since this one was last reviewed.
        if self.subscriptions[&id].progress.is_waiting() && self.is_deselected(context, inbound_tracks, id) {
            self.reconcile_epoch(context, inbound_tracks, id);
            return true;
        } else if !self.check_publisher(context, inbound_tracks, id) {
            return false;
        }
        let is_new_epoch =
            matches!(self.subscriptions[&id].progress, Progress::Due(start) if start == JoinPoint::default());
        if is_new_epoch
            && !(self.check_listing(context, inbound_tracks, id)
                && self.check_predecessor(context, inbound_tracks, id))
        {
            self.prefetch_records(context, inbound_tracks, id);
            return false;
        }
        let Some(latest_start) = self.resolve_switch_start(context, inbound_tracks, id) else { return false };
        let follows_backup = is_new_epoch && self.start_restart_recovery(context, inbound_tracks, id);
        if !is_new_epoch {
            self.start_backlog_recovery(context, inbound_tracks, id, latest_start);
        }
        let (now, track, queue) = (context.now, &inbound_tracks[id], &mut self.queue);
        let Subscription { progress, delivered_since, .. } =
            self.subscriptions.get_mut(&id).expect("it was selected");
        *delivered_since = match inbound_tracks.get_availability(id) {
            // It replaces nothing until an unknown later time.
            Availability::Stalled => Timestamp::MAX,
            _ if is_new_epoch => now.saturating_sub(track.get_age(now)),
            _ => now,
        };
        *progress = Progress::Delivering(match progress {
            Progress::Seeking { .. } => return false,
            Progress::Due(start) if follows_backup => Delivery::new(now, track, *start),
            Progress::Due(start) if start.seq <= latest_start.seq => {
                Delivery::start(now, track, *start, queue)
            }
            Progress::Lost(delivery) => std::mem::take(delivery).resume(now),
            _ => match progress.try_resume(now, track, latest_start, queue) {
                Some(delivery) => delivery,
                None if latest_start.seq < track.join.seq => Delivery::start(now, track, latest_start, queue),
                None => Delivery::join(now, track, queue),
            },
        });
        if !self.held_epochs.is_empty() {
            let keys = (track.path.clone(), TrackId::default())..=(track.path.clone(), TrackId::MAX);
            for (_, held) in self.held_epochs.extract_if(keys, |_| true) {
                context.timer_table.set_if_earlier(Timer::Track(held), now + REVIEW_INTERVAL);
            }
        }
        self.reconcile_epoch(context, inbound_tracks, id);
        true
    }
}
