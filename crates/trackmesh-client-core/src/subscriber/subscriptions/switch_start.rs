//! The group at which an epoch continues a path that another has delivered so far (D8).

use std::time::Duration;

use super::Subscriber;
use super::breaks::SEEK_RETRY_INTERVAL;
use super::stall_seeks::estimate_interval;
use crate::Timestamp;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::TrackId;
use crate::subscriber::epochs::{Progress, Subscription, SwitchStart};
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::subscriber::source_selector::PathEpochs;
use crate::timer::Timer;
use crate::wire::JoinPoint;

/// A switch starts at a group that began at most this long after the last delivered frame, however sparse its track is.
pub(super) const MAX_SKIPPED_TIME: Duration = Duration::from_millis(80);

impl Subscriber {
    /// Returns the publication time up to which the path of track `id` is delivered or reported as lost.
    pub(super) fn find_delivered_until(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> Option<Timestamp> {
        let current = self.get_epochs(inbound_tracks, id).find_current().map(|current| {
            let (track, subscription) = (&inbound_tracks[current], &self.subscriptions[&current]);
            let is_up_to_date = inbound_tracks.get_availability(current) == Availability::Live
                && track.queue_delay == 0
                && !subscription.has_undelivered_records(track);
            if is_up_to_date { context.now } else { subscription.get_delivered_until() }
        });
        let time = current.max(self.tombstones.get_delivered_until(&inbound_tracks[id].path))?;
        Some(time.max(self.coverage.get_start(&inbound_tracks[id].path)?))
    }

    /// Returns the time up to which its path is delivered, if track `id` would start noticeably later.
    pub(super) fn find_switch_time(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> Option<Timestamp> {
        let (track, subscription) = (&inbound_tracks[id], self.subscriptions.get(&id)?);
        let (start, start_time) = match subscription.progress {
            Progress::Seeking { .. } | Progress::Lost(_) => return None,
            Progress::Due(start) => (start, subscription.pinned_join_time),
            _ if matches!(subscription.switch_start, SwitchStart::Answered(start) if track.is_ended && start.seq >= track.join.seq) =>
            {
                return None;
            }
            _ => (track.join, track.get_join_time(context.now)),
        };
        // An epoch that has stopped is not started again for its last frames.
        let tolerance = match estimate_interval(context.now, track) {
            _ if subscription.has_stopped(track) => context.timers.unusable_timeout,
            // No frame then lies between them, unless a flush has delayed the last delivered one by 1.5 intervals.
            Some(interval) => MAX_SKIPPED_TIME.min(interval / 2),
            None => MAX_SKIPPED_TIME,
        };
        let min_time = subscription
            .min_switch_time
            .and_then(|time| self.coverage.get_start(&track.path).max(Some(time)));
        self.find_delivered_until(context, inbound_tracks, id)
            .max(min_time)
            .filter(|time| start.group > track.metadata.first_allowed.group && start_time > *time + tolerance)
    }

    /// Returns an epoch that has ended unselected, if it has records that neither the delivered ones nor `next` replace.
    /// Otherwise returns `next`.
    pub(super) fn prefer_ended_backup(
        &self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        epochs: &PathEpochs<'_>,
        next: Option<TrackId>,
    ) -> Option<TrackId> {
        // A stalled epoch has no record of the time since its stall, and a lost one none of the time since its cache miss.
        let has_records = |subscription: &Subscription| {
            subscription.state != Availability::Stalled
                && !matches!(&subscription.progress, Progress::Lost(delivery) if delivery.has_cache_miss())
        };
        let get_start = |id: TrackId| context.now.saturating_sub(inbound_tracks[id].get_age(context.now));
        let next_start =
            next.filter(|id| has_records(&self.subscriptions[id])).map_or(Timestamp::MAX, get_start);
        let precedes_next = |time| time + context.timers.unusable_timeout < next_start;
        // An epoch is no backup of a later one of its own source, which has replaced it.
        let current = epochs
            .find_current()
            .filter(|id| !inbound_tracks[*id].is_ended && self.subscriptions[id].state != Availability::Gone);
        let is_replaced = |id: &TrackId| {
            current.is_some_and(|current| {
                inbound_tracks[*id].metadata.source == inbound_tracks[current].metadata.source
                    && inbound_tracks[*id].get_rank() < inbound_tracks[current].get_rank()
            }) || inbound_tracks[*id].is_ended
                // One that has been delivered may have outlived the later epoch, and gets no notice of a skip.
                && !self.subscriptions[id].progress.has_started()
                && (epochs.iter_latest_starts().chain(self.tombstones.get_latest_start(&inbound_tracks[*id].path)))
                    .any(|start| inbound_tracks[*id].get_epoch_start().precedes_in_source(start))
        };
        let mut backups =
            epochs.iter_ended_backups().filter(|id| !is_replaced(id) && get_start(*id) < next_start);
        backups
            .find(|id| self.find_switch_time(context, inbound_tracks, *id).is_some_and(precedes_next))
            .or(next)
    }

    /// Returns the latest group at which track `id` may start, or `None` while its `SEEK` is unanswered.
    pub(super) fn resolve_switch_start(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> Option<JoinPoint> {
        let (now, switch_time) = (context.now, self.find_switch_time(context, inbound_tracks, id));
        let margin = self
            .get_seek_margin(now, id)
            .max(Duration::from_millis(inbound_tracks[id].max_start_error_ms.into()));
        let switch_start = &mut self.get_subscription(id).switch_start;
        let previous = std::mem::replace(switch_start, SwitchStart::Unsent);
        let Some(switch_time) = switch_time else { return Some(inbound_tracks[id].join) };
        let (first_sent_at, mut retry_at) = match previous {
            SwitchStart::Answered(start) => {
                let start =
                    std::cmp::max_by_key(inbound_tracks[id].metadata.first_allowed, start, |point| point.seq);
                return Some(std::cmp::min_by_key(start, inbound_tracks[id].join, |point| point.seq));
            }
            SwitchStart::Sent { first_sent_at, retry_at } => (first_sent_at, retry_at),
            SwitchStart::Unsent => (now, now),
        };
        if now >= retry_at {
            let age = now.duration_since(switch_time) + margin;
            self.send_seek(context, inbound_tracks.find_supplier(id)?, inbound_tracks, id, age);
            retry_at = now + SEEK_RETRY_INTERVAL;
        }
        self.get_subscription(id).switch_start = SwitchStart::Sent { first_sent_at, retry_at };
        self.deferred_starts.insert(id);
        context.timer_table.set_if_earlier(Timer::Track(id), retry_at);
        None
    }
}
