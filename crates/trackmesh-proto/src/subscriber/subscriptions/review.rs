//! When a subscriber starts, interrupts and ends the delivery of each epoch of a path (D8, D10).

use std::collections::BTreeSet;

use super::{REVIEW_INTERVAL, Subscriber};
use crate::budget::Work;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{Track, TrackId};
use crate::subscriber::delivery::Delivery;
use crate::subscriber::epochs::Progress;
use crate::subscriber::event::{EndReason, Event};
use crate::subscriber::feed::Feed;
use crate::subscriber::source_selector::PathEpochs;
use crate::timer::Timer;

impl Subscriber {
    /// Follows a change to one of several epochs of a path, and leaves the choice between them for later.
    pub(super) fn schedule_selection(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        self.review_epoch(context, feed, id);
        self.changed_epochs.insert(id);
        context.schedule_work(Timer::NewTracks);
    }

    pub(super) fn reconcile_changed_paths(&mut self, context: &mut Context, feed: &mut Feed) {
        let mut path_ids = BTreeSet::new();
        for id in std::mem::take(&mut self.changed_epochs) {
            if feed[id].path_id.is_none_or(|path_id| path_ids.insert(path_id)) {
                self.reconcile_epochs(context, feed, id);
            }
        }
    }

    /// Brings delivery into line with the routes and epochs of the path of track `id`.
    pub(super) fn reconcile_epochs(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        self.review_epoch(context, feed, id);
        if let Some(path_id) = feed[id].path_id {
            let current = self.get_epochs(context, feed, id).find_current();
            let initial = feed.get_store().get_initial_track(path_id);
            for other in [current, initial].into_iter().flatten().filter(|other| *other != id) {
                self.review_epoch(context, feed, other);
            }
        }
        while self.switch_epoch(context, feed, id) {}
    }

    fn get_epochs<'a>(&'a self, context: &'a Context, feed: &'a Feed, track: TrackId) -> PathEpochs<'a> {
        let Self { subscriptions, selector, .. } = self;
        PathEpochs { context, feed, subscriptions, selector, track, path_id: feed[track].path_id }
    }

    fn review_epoch(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        if self.subscriptions.contains_key(&id) && self.review_routes(context, feed, id) {
            self.index_epoch(context, feed, id);
        }
    }

    /// Updates the selector, the timer and the fetches of a changed subscription.
    fn index_epoch(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        if feed[id].path_id.is_none() {
            return self.selector.update_track(feed, id, None);
        }
        let (track, subscription) = (&feed[id], &self.subscriptions[&id]);
        self.selector.update_track(feed, id, Some(subscription));
        if let Some(deadline) = subscription.get_next_deadline(context, track) {
            context.timer_table.set_if_earlier(Timer::Track(id), deadline);
        }
        // An ended epoch is fetched before its turn, because epochs may follow each other within a round trip.
        let is_waiting = track.is_ended && subscription.is_from_start();
        let holes = if is_waiting { Vec::from_iter(track.log.iter_holes()) } else { Vec::new() };
        if subscription.preempted_at.is_some() || !holes.is_empty() {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        if feed.get_store().count_cache_bytes() < context.limits.cache_bytes / 2 {
            holes.into_iter().for_each(|seqs| _ = feed.resolve_missing(context, id, seqs, false));
        }
    }

    /// Handles interruption and loss. Returns false if the subscription is removed.
    fn review_routes(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) -> bool {
        self.advance_delivery(context, feed, id);
        let (now, retention, track) = (context.now, context.timers.retention, &feed[id]);
        let subscription = self.subscriptions.get_mut(&id).expect("the caller found the subscription");
        subscription.sample_activity(now, track);
        let availability = feed.get_availability(id);
        let awaits_tail =
            availability == Availability::Detached && subscription.has_undelivered_records(track);
        let is_waiting = track.is_ended && subscription.is_from_start();
        subscription.withdrawn_at = match availability {
            Availability::Live | Availability::Detached => None,
            Availability::Gone if is_waiting => subscription.withdrawn_at.or(Some(now)),
            Availability::Gone | Availability::Held => subscription.withdrawn_at,
        };
        let awaits_turn = is_waiting && Some(now) < subscription.get_turn_deadline(context);
        match availability {
            _ if awaits_tail => subscription.interrupted_at = None,
            Availability::Live => subscription.interrupted_at = None,
            Availability::Gone | Availability::Detached if subscription.interrupted_at.is_none() => {
                if let Progress::Delivering(delivery) = &mut subscription.progress {
                    delivery.report_gap(track, &mut self.queue);
                    // The timeouts of a run of withdrawn epochs overlap.
                    subscription.preempted_at = subscription.withdrawn_at.or(subscription.preempted_at);
                    subscription.interrupted_at = subscription.withdrawn_at.take().or(Some(now));
                    self.queue
                        .events
                        .push_back(Event::TrackInterrupted { track: track.path.clone(), epoch: track.epoch });
                }
            }
            Availability::Gone | Availability::Detached | Availability::Held => {}
        }
        match subscription.interrupted_at.map(|interrupted_at| interrupted_at + retention) {
            Some(deadline) if now >= deadline => {
                // The extent of an ended track is known, so its loss is an exact gap.
                let reason = if track.is_ended { EndReason::Finished } else { EndReason::Lost };
                self.end_delivery(feed, id, reason);
            }
            Some(deadline) => context.timer_table.set_if_earlier(Timer::Track(id), deadline),
            None => {}
        }
        if availability >= Availability::Held
            || awaits_tail
            || awaits_turn
            || self.subscriptions[&id].is_delivering()
        {
            return true;
        }
        if self.subscriptions[&id].is_from_start() {
            self.report_skip(&feed[id]);
        }
        self.remove_subscription(context, feed, id, true);
        false
    }

    /// Reports an epoch that was due from its start, and no longer waits to start (P4).
    fn report_skip(&mut self, track: &Track) {
        self.queue.events.push_back(Event::TrackSkipped { track: track.path.clone(), epoch: track.epoch });
    }

    /// Ends or starts one delivery on the path of track `id`. Returns whether another step may follow.
    fn switch_epoch(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) -> bool {
        let epochs = self.get_epochs(context, feed, id);
        let current = epochs.find_current();
        let selected = epochs.select_epoch(current).filter(|id| Some(*id) != current);
        match (current, selected) {
            (None, None) => false,
            (None, Some(id)) => self.start_delivery(context, feed, id),
            (Some(current), None) => {
                self.get_subscription(current).preempted_at = None;
                // An epoch that has long been passed over would start with a gap and stale groups.
                while let Some(skipped) = self.get_epochs(context, feed, id).find_skipped_epoch(current) {
                    self.get_subscription(skipped).progress = Progress::Joinable;
                    self.report_skip(&feed[skipped]);
                    self.review_epoch(context, feed, skipped);
                    context.budget.spend(Work::Change, 1);
                    if !context.budget.has_capacity() {
                        context.schedule_work(Timer::Track(current));
                        break;
                    }
                }
                false
            }
            (Some(current), Some(selected)) => {
                let is_other_epoch_running = epochs.is_other_epoch_running();
                // An epoch that is older than the coverage should have been started in the first place.
                let has_no_tail = matches!(self.get_subscription(selected).progress, Progress::Joinable);
                let subscription = self.get_subscription(current);
                let preempted_at = *subscription.preempted_at.get_or_insert(context.now);
                let is_superseded = has_no_tail
                    || subscription.has_tail_timed_out(
                        context,
                        feed,
                        current,
                        preempted_at,
                        is_other_epoch_running,
                    );
                if is_superseded {
                    self.end_delivery(feed, current, EndReason::Superseded);
                    self.review_epoch(context, feed, current);
                } else {
                    self.index_epoch(context, feed, current);
                }
                is_superseded
            }
        }
    }

    /// Returns false if the start has to wait.
    fn start_delivery(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) -> bool {
        let (track, subscription) = (&feed[id], self.subscriptions.get_mut(&id).expect("it was selected"));
        let delivery = match &subscription.progress {
            Progress::FromStart => Some(Delivery::start(track, None, &mut self.queue)),
            Progress::Superseded(delivery) => Some(delivery.rejoin(track, &mut self.queue)),
            Progress::Lost(delivery) => delivery.restart(context, feed, id, &mut self.queue),
            _ => Some(Delivery::start(track, Some(track.join), &mut self.queue)),
        };
        let Some(delivery) = delivery else { return false };
        subscription.progress = Progress::Delivering(delivery);
        if subscription.withdrawn_at.is_some() {
            // An epoch that has started without a route is finished or interrupted at once.
            self.review_epoch(context, feed, id);
        } else {
            self.advance_delivery(context, feed, id);
            self.index_epoch(context, feed, id);
        }
        true
    }
}
