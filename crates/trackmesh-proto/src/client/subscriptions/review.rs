//! When a subscriber starts, interrupts and ends the delivery of each epoch of a path (D8, D10).

use smallvec::SmallVec;

use super::{REVIEW_INTERVAL, Subscriber};
use crate::OriginId;
use crate::client::delivery::Delivery;
use crate::client::epochs::{Progress, Subscription, select_epoch};
use crate::client::event::{EndReason, Event};
use crate::plane::{Availability, Plane, Track, TrackId};

impl Subscriber {
    /// Brings delivery into line with the routes and epochs of the path of track `id`.
    pub(super) fn review_path(&mut self, plane: &mut Plane, id: TrackId) {
        let mut ids = plane.tracks.list_epochs_of(id);
        ids.retain(|id| self.subscriptions.contains_key(id) && self.review_routes(plane, *id));
        while self.switch_epoch(plane, &ids) {
            // An epoch that has started without a route is finished or interrupted at once.
            ids.retain(|id| self.subscriptions[id].withdrawn_at.is_none() || self.review_routes(plane, *id));
        }
        ids.retain(|id| !matches!(self.subscriptions[id].progress, Progress::Finished));
        if ids.len() > 1 {
            self.schedule_review(ids[0], plane.now + REVIEW_INTERVAL);
            ids.iter().for_each(|id| self.fetch_waiting_epoch(plane, *id));
        }
    }

    /// Fetches an ended epoch before its turn, because epochs may follow each other within a round trip.
    fn fetch_waiting_epoch(&self, plane: &mut Plane, id: TrackId) {
        let (track, has_room) = (&plane.tracks[id], plane.cache_bytes < plane.limits.cache_bytes / 2);
        if has_room && track.is_ended && matches!(self.subscriptions[&id].progress, Progress::Owed) {
            for seqs in Vec::from_iter(track.log.iter_holes()) {
                plane.resolve_missing(id, &[OriginId::ANY], seqs, false);
            }
        }
    }

    /// Handles interruption and loss. Returns false if the subscription is removed.
    fn review_routes(&mut self, plane: &mut Plane, id: TrackId) -> bool {
        self.advance_delivery(plane, id);
        let (now, retention, track) = (plane.now, plane.timers.retention, &plane.tracks[id]);
        let subscription = self.subscriptions.get_mut(&id).expect("the caller found the subscription");
        subscription.sample_activity(now, track);
        let availability = plane.get_availability(id, OriginId::ANY);
        let awaits_tail = availability == Availability::Abandoned && subscription.is_owed_records(track);
        let is_waiting = track.is_ended && matches!(subscription.progress, Progress::Owed);
        subscription.withdrawn_at = match availability {
            Availability::Live | Availability::Abandoned => None,
            Availability::Gone if is_waiting => subscription.withdrawn_at.or(Some(now)),
            Availability::Gone | Availability::Held => subscription.withdrawn_at,
        };
        // The epoch before it may wait one retention for its tail, and another for a route.
        let awaits_turn =
            is_waiting && subscription.withdrawn_at.is_some_and(|time| now < time + 2 * retention);
        match availability {
            _ if awaits_tail => subscription.interrupted_at = None,
            Availability::Live => subscription.interrupted_at = None,
            Availability::Gone | Availability::Abandoned if subscription.interrupted_at.is_none() => {
                if let Progress::Delivering(delivery) = &mut subscription.progress {
                    delivery.report_gap(track, &mut self.queue);
                    // The timeouts of a run of withdrawn epochs overlap.
                    subscription.outranked_at = subscription.withdrawn_at.or(subscription.outranked_at);
                    subscription.interrupted_at = subscription.withdrawn_at.take().or(Some(now));
                    self.queue
                        .events
                        .push_back(Event::TrackInterrupted { track: track.path.clone(), epoch: track.epoch });
                }
            }
            Availability::Gone | Availability::Abandoned | Availability::Held => {}
        }
        match subscription.interrupted_at.map(|interrupted_at| interrupted_at + retention) {
            Some(deadline) if now >= deadline => {
                // The extent of an ended track is known, so its loss is an exact gap.
                let reason = if track.is_ended { EndReason::Finished } else { EndReason::Lost };
                self.end_delivery(plane, id, reason);
            }
            Some(deadline) => self.schedule_review(id, deadline),
            None => {}
        }
        if availability >= Availability::Held
            || awaits_tail
            || awaits_turn
            || self.subscriptions[&id].is_delivering()
        {
            return true;
        }
        if matches!(self.subscriptions[&id].progress, Progress::Owed) {
            self.report_skip(&plane.tracks[id]);
        }
        self.remove_subscription(plane, id, true);
        false
    }

    /// Reports an owed epoch that no longer waits for its turn (P4).
    fn report_skip(&mut self, track: &Track) {
        self.queue.events.push_back(Event::TrackSkipped { track: track.path.clone(), epoch: track.epoch });
    }

    /// Ends or starts one delivery among the epochs `ids`. Returns whether another step may follow.
    fn switch_epoch(&mut self, plane: &mut Plane, ids: &[TrackId]) -> bool {
        let epochs: SmallVec<[_; 8]> = ids.iter().map(|id| (*id, &self.subscriptions[id])).collect();
        let current =
            epochs.iter().find(|(_, subscription)| subscription.is_delivering()).map(|entry| entry.0);
        let selected = select_epoch(plane, &epochs).filter(|id| Some(*id) != current);
        drop(epochs);
        match (current, selected) {
            (None, None) => false,
            (None, Some(id)) => self.start_delivery(plane, id),
            (Some(current), None) => {
                self.get_subscription(current).outranked_at = None;
                // An epoch that has long been passed over would start with a gap and stale groups.
                let min_age = plane.tracks[current].get_age(plane.now);
                for id in ids.iter().filter(|id| {
                    !plane.tracks[current].is_ended && plane.tracks[**id].get_age(plane.now) >= min_age
                }) {
                    // A delayed `ANNOUNCE` makes `current` look younger until its end arrives, so
                    // the time counts from the announcement and not from the start of the epoch.
                    if let Subscription { progress: progress @ Progress::Owed, announced_at, .. } =
                        self.get_subscription(*id)
                        && plane.now >= *announced_at + plane.timers.retention / 2
                    {
                        *progress = Progress::Joinable;
                        self.report_skip(&plane.tracks[*id]);
                    }
                }
                false
            }
            (Some(current), Some(selected)) => {
                // An epoch that is older than the coverage should have been started in the first place.
                let has_no_tail = matches!(self.get_subscription(selected).progress, Progress::Joinable);
                let is_other_epoch_running = ids.iter().any(|id| {
                    *id != current
                        && !plane.tracks[*id].is_ended
                        && plane.get_availability(*id, OriginId::ANY) == Availability::Live
                });
                let subscription = self.get_subscription(current);
                let outranked_at = *subscription.outranked_at.get_or_insert(plane.now);
                let is_superseded = has_no_tail
                    || subscription.has_tail_timed_out(plane, current, outranked_at, is_other_epoch_running);
                if is_superseded {
                    self.end_delivery(plane, current, EndReason::Superseded);
                }
                is_superseded
            }
        }
    }

    /// Returns false if the start has to wait.
    fn start_delivery(&mut self, plane: &mut Plane, id: TrackId) -> bool {
        let (track, subscription) =
            (&plane.tracks[id], self.subscriptions.get_mut(&id).expect("it was selected"));
        let delivery = match &subscription.progress {
            Progress::Owed => Some(Delivery::start(track, None, &mut self.queue)),
            Progress::Superseded(delivery) => Some(delivery.rejoin(track, &mut self.queue)),
            Progress::Lost(delivery) => delivery.restart(plane, id, &mut self.queue),
            _ => Some(Delivery::start(track, Some(track.join), &mut self.queue)),
        };
        let Some(delivery) = delivery else { return false };
        subscription.progress = Progress::Delivering(delivery);
        self.advance_delivery(plane, id);
        true
    }
}
