//! How long a delivered epoch keeps its successor waiting, and whether it then ends as lost (D8).

use std::collections::BTreeMap;
use std::time::Duration;

use super::breaks::SEEK_RETRY_INTERVAL;
use super::reconcile::check_deadline;
use super::{REVIEW_INTERVAL, Subscriber};
use crate::context::Context;
use crate::source::OVERLAP_TIMEOUT;
use crate::store::TrackId;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;
use crate::{Source, Timestamp};

/// For each source that has recently lost a route: the latest break start of its delivered epochs.
#[derive(Debug, Default)]
pub(super) struct BreakStarts {
    times: BTreeMap<Source, Timestamp>,
    next_expiry_at: Timestamp,
}

impl BreakStarts {
    pub fn record(&mut self, context: &Context, source: Source, break_start: Timestamp) {
        if context.now >= self.next_expiry_at {
            self.times.retain(|_, time| context.now < *time + context.timers.retention);
            self.next_expiry_at = context.now + context.timers.retention;
        }
        let time = self.times.entry(source).or_default();
        *time = break_start.max(*time);
    }
}

#[derive(Clone, Copy)]
pub(super) struct TailWait {
    /// It counts from `preempted_at`.
    pub timeout: Duration,
    /// Whether the successor may not replace the epoch's undelivered records.
    pub is_lost: bool,
    /// Whether only the answer to a probe is missing, from a publisher that is probably alive.
    pub awaits_extent: bool,
}

impl Subscriber {
    /// Returns false while an earlier epoch that has not started may get a route again before its records expire.
    /// The start of epoch `id` would skip it.
    pub(super) fn check_predecessor(
        &self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let Some(other) = self.get_epochs(inbound_tracks, id).find_unreachable_predecessor(id) else {
            return true;
        };
        let mut deadline = self.subscriptions[&other].get_tail_expiry(context, &inbound_tracks[other]);
        if let Some(max_lag) = inbound_tracks.get_max_lag() {
            deadline = deadline.min(self.subscriptions[&id].announced_at + max_lag);
        }
        self.precedes_started_epoch(inbound_tracks, other) || check_deadline(context, id, deadline)
    }

    /// An idle track shows only roughly when its break began. The wait therefore counts from the break of the source,
    /// so that all its tracks switch together. Only a track's own records show that it has lost nothing.
    pub(super) fn plan_tail_wait(
        &self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        current: TrackId,
        next: TrackId,
    ) -> TailWait {
        let (subscription, track) = (&self.subscriptions[&current], &inbound_tracks[current]);
        let next = (&self.subscriptions[&next], &inbound_tracks[next]);
        let track_break_start = subscription.get_break_start();
        let source_break_start =
            self.break_starts.times.get(&track.metadata.source).copied().unwrap_or_default();
        // An epoch that has a route waits only for the answer to its probe, which may show that it has lost nothing.
        let break_start =
            source_break_start.min(subscription.unreachable_at.unwrap_or_default()).max(track_break_start);
        let awaits_route = subscription.may_lose_records(context, break_start, track, next);
        let mut timeout = subscription.get_tail_timeout(context, track, next);
        if awaits_route {
            timeout = timeout.max(subscription.get_route_timeout(context, break_start, track, next.1));
            // The source's other tracks may be about to lose their routes.
            if subscription.preempted_at.is_none() {
                context.timer_table.set_if_earlier(Timer::Track(current), context.now + REVIEW_INTERVAL);
            }
        }
        // The successor's first frames are as late as the wait is long.
        if let Some(max_lag) = inbound_tracks.get_max_lag()
            && next.0.is_running(next.1)
            && (subscription.unreachable_at.is_some() || subscription.has_cache_miss())
        {
            timeout = timeout.min(max_lag.max(OVERLAP_TIMEOUT));
        }
        let awaits_extent = subscription.may_have_backlog(track, next);
        if awaits_extent {
            // A relay drops a probe while its upstream changes, so even the shortest `max_lag` allows a retry.
            let max_wait = inbound_tracks
                .get_max_lag()
                .map_or(Duration::MAX, |max_lag| max_lag.max(2 * SEEK_RETRY_INTERVAL));
            timeout = timeout.max(max_wait.min(context.timers.retention / 2));
        }
        TailWait {
            timeout,
            awaits_extent,
            is_lost: awaits_extent || subscription.may_lose_records(context, track_break_start, track, next),
        }
    }
}
