//! Delivering an ended epoch that the selection has missed, within the delivery of one that is still running (D8).
//!
//! That is a clip of a greater source, or a tail that was published before the switch away from it.

use super::switch_start::MAX_SKIPPED_TIME;
use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::store::TrackId;
use crate::subscriber::epochs::Progress;
use crate::subscriber::feed::Feed;
use crate::timer::Timer;
use crate::wire::JoinPoint;
use crate::{EndReason, Timestamp};

impl Subscriber {
    /// Returns whether epoch `id` is superseded, and had ended with undelivered frames by the time from which its
    /// successor has continued the path. They had waited on its publisher's link, where no subscriber can see them.
    fn has_unreplaced_tail(&self, now: Timestamp, feed: &Feed, id: TrackId) -> bool {
        let track = &feed[id];
        matches!(&self.subscriptions[&id].progress, Progress::Superseded(delivery)
            if delivery.loss.is_none()
                && track.is_ended
                && delivery.get_cursor() < track.join.seq
                && track.get_join_time(now) <= delivery.delivered_until + MAX_SKIPPED_TIME)
    }

    /// Delivers one unreplaced tail of an epoch that ran beside `current`. Returns false if there is none yet.
    pub(super) fn try_insert_tail(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        current: TrackId,
    ) -> bool {
        let (now, started_at) = (context.now, context.now.saturating_sub(feed[current].get_age(context.now)));
        let id = self
            .get_epochs(feed, current)
            .iter_ended_backups()
            .find(|id| started_at < feed[*id].get_join_time(now) && self.has_unreplaced_tail(now, feed, *id));
        id.is_some_and(|id| feed.get_max_lag().is_none() && self.try_insert_epoch(context, feed, current, id))
    }

    /// Switches from `current` to the ended epoch `id` and back, in one step. Returns false while its records are fetched.
    pub(super) fn try_insert_epoch(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        current: TrackId,
        id: TrackId,
    ) -> bool {
        let (subscription, end_seq) = (&self.subscriptions[&id], feed[id].known_end);
        let (start, first_seq) = match &subscription.progress {
            Progress::Due(start) => (*start, start.seq),
            Progress::Superseded(delivery) => (JoinPoint::default(), delivery.get_cursor()),
            progress => unreachable!("`progress` is {progress:?}, expected a due or superseded epoch"),
        };
        let deadline = subscription
            .get_tail_expiry(context, &feed[id])
            .max(subscription.state_changed_at + context.timers.close_timeout);
        let is_ready = feed.fetch_range(context, id, first_seq..end_seq) || context.now >= deadline;
        if !is_ready || self.missed_stalls.contains_key(&current) {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
            return false;
        }
        self.end_delivery(feed, current, EndReason::Superseded);
        self.deliver_backup(context, feed, id, start, end_seq);
        self.resume_delivery(context.now, current);
        self.review_epoch(context, feed, id);
        self.review_epoch(context, feed, current);
        true
    }
}
