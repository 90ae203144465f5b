//! Delivering an ended epoch that the selection has missed, between two others or within one that is still running (D8).
//!
//! That is a clip or a lost tail of a greater source, or a tail that was published before the switch away from it.

use super::switch_start::MAX_SKIPPED_TIME;
use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::store::TrackId;
use crate::subscriber::delivery::Delivery;
use crate::subscriber::epochs::{Progress, Subscription};
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;
use crate::wire::JoinPoint;
use crate::{EndReason, Timestamp};

impl Subscriber {
    /// Returns whether epoch `id` is superseded, and had ended with undelivered frames by the time from which its
    /// successor has continued the path. They had waited on its publisher's link, where no subscriber can see them.
    pub(super) fn has_unreplaced_tail(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let track = &inbound_tracks[id];
        inbound_tracks.get_max_lag().is_none()
            && self.subscriptions[&id].find_superseded_tail(track).is_some_and(|delivery| {
                track.get_join_time(now) <= delivery.delivered_until + MAX_SKIPPED_TIME
            })
    }

    /// Returns when the missing records of the ended epoch `id` are given up.
    pub(super) fn get_insertion_deadline(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> Timestamp {
        let subscription = &self.subscriptions[&id];
        subscription
            .get_tail_expiry(context, &inbound_tracks[id])
            .max(subscription.state_changed_at + context.timers.close_timeout)
    }

    /// Delivers or starts one unreplaced tail of the path of track `id`. Returns false if there is none yet.
    /// It follows only an epoch that ran beside it.
    pub(super) fn try_insert_tail(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let (now, epochs) = (context.now, self.get_epochs(inbound_tracks, id));
        let current = epochs.find_current();
        let follows_concurrent_epoch = |tail: TrackId| {
            let ended_at = inbound_tracks[tail].get_join_time(now);
            match current {
                Some(current) => inbound_tracks[current].get_epoch_start().is_before(ended_at),
                None => (epochs
                    .iter_latest_starts()
                    .chain(self.tombstones.get_latest_start(&inbound_tracks[id].path)))
                .all(|start| start.is_before(ended_at)),
            }
        };
        let tail = epochs.iter_superseded_tails().find(|tail| {
            self.has_unreplaced_tail(now, inbound_tracks, *tail) && follows_concurrent_epoch(*tail)
        });
        tail.is_some_and(|tail| self.try_insert_epoch(context, inbound_tracks, current, tail))
    }

    /// Returns whether the tail of the lost epoch `id` waits for a new record of `current`, which then follows it.
    /// Otherwise an idle track would stop at an older state than one that it has delivered.
    pub(super) fn try_defer_tail(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        current: TrackId,
        id: TrackId,
    ) -> bool {
        let Progress::Lost(delivery) = &self.subscriptions[&id].progress else { return false };
        let (track, seqs) = (&inbound_tracks[id], delivery.get_cursor()..inbound_tracks[id].join.seq);
        let is_outdated =
            self.subscriptions[&current].get_delivered_until() > track.get_join_time(context.now);
        self.get_subscription(id).awaits_next_record = is_outdated;
        if is_outdated {
            if inbound_tracks.has_prefetch_capacity(context) {
                inbound_tracks.fetch_range(context, id, seqs);
            }
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        is_outdated
    }

    /// Precedes the delivery of the records of epoch `id` that have just arrived, and inserts a tail that waits for them.
    pub(super) fn check_waiting_tail(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        let has_live_record = self.subscriptions.get(&id).is_some_and(|subscription| {
            matches!(&subscription.progress, Progress::Delivering(delivery) if delivery.has_live_record(&inbound_tracks[id]))
        });
        if has_live_record
            && !inbound_tracks[id].is_ended
            && let Some(tail) = self.get_epochs(inbound_tracks, id).find_first_queued()
            && let Subscription { progress: Progress::Lost(_), awaits_next_record: true, .. } =
                self.subscriptions[&tail]
        {
            self.get_subscription(tail).awaits_next_record = false;
            self.try_insert_epoch(context, inbound_tracks, Some(id), tail);
        }
    }

    /// Switches from `current` to the ended epoch `id` and back, in one step. Returns false while its records are fetched.
    /// If no epoch is being delivered, or the cache may be too small for those records, `id` is only started.
    pub(super) fn try_insert_epoch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        current: Option<TrackId>,
        id: TrackId,
    ) -> bool {
        let (start, first_seq) = match &self.subscriptions[&id].progress {
            Progress::Due(start) => (*start, start.seq),
            Progress::Lost(delivery) | Progress::Superseded(delivery) => {
                (JoinPoint::default(), delivery.get_cursor())
            }
            progress => unreachable!("`progress` is {progress:?}, expected a due, lost or superseded epoch"),
        };
        let end_seq = inbound_tracks[id].known_end.max(inbound_tracks[id].join.seq);
        let is_ready = inbound_tracks.fetch_range(context, id, first_seq..end_seq)
            || context.now >= self.get_insertion_deadline(context, inbound_tracks, id);
        let starts_incomplete = inbound_tracks.get_availability(id).to_announced_state().is_some()
            && (current.is_none() || !inbound_tracks.has_prefetch_capacity(context));
        if !(is_ready || starts_incomplete)
            || current.is_some_and(|current| self.is_recovering_stalls(current))
        {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
            return false;
        }
        current.inspect(|current| self.end_delivery(inbound_tracks, *current, EndReason::Superseded));
        let (now, track, queue) = (context.now, &inbound_tracks[id], &mut self.queue);
        let progress = &mut self.subscriptions.get_mut(&id).expect("the caller found it").progress;
        let delivery = progress.try_resume(now, track, start, queue);
        *progress =
            Progress::Delivering(delivery.unwrap_or_else(|| Delivery::start(now, track, start, queue)));
        if is_ready {
            self.abandon_delivery(context, inbound_tracks, id, EndReason::Finished);
            current.inspect(|current| self.resume_delivery(now, *current));
        } else {
            current.inspect(|current| self.get_subscription(*current).progress.suspend_delivery());
        }
        self.reconcile_epoch(context, inbound_tracks, id);
        current.inspect(|current| self.reconcile_epoch(context, inbound_tracks, *current));
        true
    }
}
