//! When a subscriber starts, interrupts and ends the delivery of each epoch of a path (D8, D10).

use smallvec::SmallVec;

use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{Track, TrackId};
use crate::subscriber::delivery::Delivery;
use crate::subscriber::epochs::{Progress, Subscription, select_epoch};
use crate::subscriber::event::{EndReason, Event};
use crate::subscriber::feed::Feed;
use crate::timer::Timer;

impl Subscriber {
    /// Brings delivery into line with the routes and epochs of the path of track `id`.
    pub(super) fn reconcile_epochs(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        let mut ids: SmallVec<[TrackId; 8]> = feed.get_store().get_index().iter_epochs_of(id).collect();
        ids.retain(|id| self.subscriptions.contains_key(id) && self.review_routes(context, feed, *id));
        while self.switch_epoch(context, feed, &ids) {
            // An epoch that has started without a route is finished or interrupted at once.
            ids.retain(|id| {
                self.subscriptions[id].withdrawn_at.is_none() || self.review_routes(context, feed, *id)
            });
        }
        ids.retain(|id| !matches!(self.subscriptions[id].progress, Progress::Finished));
        if ids.len() > 1 {
            context.timer_table.set_if_earlier(Timer::Track(ids[0]), context.now + REVIEW_INTERVAL);
            ids.iter().for_each(|id| self.fetch_waiting_epoch(context, feed, *id));
        }
    }

    /// Fetches an ended epoch before its turn, because epochs may follow each other within a round trip.
    fn fetch_waiting_epoch(&self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        let (track, has_capacity) =
            (&feed[id], feed.get_store().count_cache_bytes() < context.limits.cache_bytes / 2);
        if has_capacity && track.is_ended && matches!(self.subscriptions[&id].progress, Progress::FromStart) {
            for seqs in Vec::from_iter(track.log.iter_holes()) {
                feed.resolve_missing(context, id, seqs, false);
            }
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
        let is_waiting = track.is_ended && matches!(subscription.progress, Progress::FromStart);
        subscription.withdrawn_at = match availability {
            Availability::Live | Availability::Detached => None,
            Availability::Gone if is_waiting => subscription.withdrawn_at.or(Some(now)),
            Availability::Gone | Availability::Held => subscription.withdrawn_at,
        };
        // The epoch before it may wait one retention for its tail, and another for a route.
        let awaits_turn =
            is_waiting && subscription.withdrawn_at.is_some_and(|time| now < time + 2 * retention);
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
        if matches!(self.subscriptions[&id].progress, Progress::FromStart) {
            self.report_skip(&feed[id]);
        }
        self.remove_subscription(context, feed, id, true);
        false
    }

    /// Reports an owed epoch that no longer waits for its turn (P4).
    fn report_skip(&mut self, track: &Track) {
        self.queue.events.push_back(Event::TrackSkipped { track: track.path.clone(), epoch: track.epoch });
    }

    /// Ends or starts one delivery among the epochs `ids`. Returns whether another step may follow.
    fn switch_epoch(&mut self, context: &mut Context, feed: &mut Feed, ids: &[TrackId]) -> bool {
        let epochs: SmallVec<[_; 8]> = ids.iter().map(|id| (*id, &self.subscriptions[id])).collect();
        let current =
            epochs.iter().find(|(_, subscription)| subscription.is_delivering()).map(|entry| entry.0);
        let selected = select_epoch(context, feed, &epochs).filter(|id| Some(*id) != current);
        drop(epochs);
        match (current, selected) {
            (None, None) => false,
            (None, Some(id)) => self.start_delivery(context, feed, id),
            (Some(current), None) => {
                self.get_subscription(current).preempted_at = None;
                // An epoch that has long been passed over would start with a gap and stale groups.
                let min_age = feed[current].get_age(context.now);
                for id in ids
                    .iter()
                    .filter(|id| !feed[current].is_ended && feed[**id].get_age(context.now) >= min_age)
                {
                    // A delayed `ANNOUNCE` makes `current` look younger until its end arrives, so
                    // the time counts from the announcement and not from the start of the epoch.
                    if let Subscription { progress: progress @ Progress::FromStart, announced_at, .. } =
                        self.get_subscription(*id)
                        && context.now >= *announced_at + context.timers.retention / 2
                    {
                        *progress = Progress::Joinable;
                        self.report_skip(&feed[*id]);
                    }
                }
                false
            }
            (Some(current), Some(selected)) => {
                // An epoch that is older than the coverage should have been started in the first place.
                let has_no_tail = matches!(self.get_subscription(selected).progress, Progress::Joinable);
                let is_other_epoch_running = ids.iter().any(|id| {
                    *id != current && !feed[*id].is_ended && feed.get_availability(*id) == Availability::Live
                });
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
        self.advance_delivery(context, feed, id);
        true
    }
}
