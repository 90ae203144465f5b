//! Finding the tracks whose next record may be queued on its path (D16).

use std::time::Duration;

use super::{FeedEvent, InboundTracks, Link};
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::subscriber::role::Consumer;
use crate::timer::Timer;
use crate::wire::{Chunk, Overdue};

/// Bounds the burst of sweep steps that follows a pause.
const MAX_COMPENSATED_DELAY: Duration = Duration::from_millis(500);

impl InboundTracks {
    /// Handles `OVERDUE`, which may follow the withdrawal of its routes.
    pub fn handle_overdue(&mut self, context: &mut Context, slot: Slot, overdue: Overdue) {
        context.budget.spend(Work::Visit, overdue.tracks.len());
        for (alias, delay) in overdue.tracks {
            if let Some(requester) = self.get_requester(slot)
                && let Ok((id, _)) = requester.resolve_alias(alias)
            {
                self.check_path_delay(context, id, delay, requester.get_link_delay());
            }
        }
    }

    /// Schedules the next step of the sweep earlier by the delay of this one, so that a busy process keeps the period.
    pub(super) fn compensate_sweep_delay(&mut self, context: &mut Context) {
        let delay =
            context.now.duration_since(self.sweep_deadline.unwrap_or(context.now)).min(MAX_COMPENSATED_DELAY);
        self.sweep_deadline = context.timer_table.get(Timer::Sweep).map(|time| time.saturating_sub(delay));
        if let Some(deadline) = self.sweep_deadline {
            context.timer_table.set(Timer::Sweep, deadline);
        }
    }

    /// Returns whether the application has made the records of track `id` wait for its `max_lag` before they are read.
    pub fn is_input_late(&self, context: &Context, id: TrackId) -> bool {
        let timers = &context.timers;
        // A record may have been written one heartbeat after the `CLOCK` that precedes it.
        let is_late = |delay| {
            self.max_lag
                .is_some_and(|max_lag| Chunk::decode_delay(delay) >= max_lag + timers.heartbeat_interval)
        };
        context.now < context.input_resumed_at + timers.get_pending_timeout()
            && self
                .iter_routes(id)
                .map(|(link, _)| link.requester.get_link_delay())
                .min()
                .is_some_and(is_late)
    }

    /// Records an `ACK` on the session in `slot`.
    pub fn handle_ack(&mut self, now: Timestamp, slot: Slot) {
        self.links.iter_mut().filter(|link| link.slot == slot).for_each(|link| link.last_ack_at = now);
    }

    /// Records that input of the session in `slot` has been read.
    pub fn handle_input(&mut self, now: Timestamp, slot: Slot) {
        self.links.iter_mut().filter(|link| link.slot == slot).for_each(|link| link.last_input_at = now);
    }

    /// Checks the delay of the subscriber's own links, whose queues no `OVERDUE` can overtake. A `CLOCK` shows a queue
    /// only once it has passed through it, so the time for which the next `ACK` is overdue counts too.
    pub(super) fn check_link_delays(&mut self, context: &Context, id: TrackId) {
        let estimate_delay = |link: &Link| {
            let due_at = link.last_ack_at + link.heartbeat_interval;
            let mut wait = context.now.duration_since(due_at);
            // After a pause the `ACK` may be the next unread message. Input that has preceded it was late in any case.
            if !wait.is_zero() && context.local_health.do_pauses_explain(context.now, wait) {
                wait = link.last_input_at.duration_since(due_at);
            }
            link.requester.get_link_delay().saturating_add(Chunk::encode_delay(wait))
        };
        if let Some(link_delay) = self.iter_routes(id).map(|(link, _)| estimate_delay(link)).min() {
            self.check_path_delay(context, id, 0, link_delay);
        }
    }

    /// Checks the lag of a recent last chunk of track `id`. The relay that delayed it may lack the CPU for `OVERDUE`.
    pub(super) fn check_last_chunk(&mut self, context: &Context, consumer: &impl Consumer, id: TrackId) {
        let (track, timeout) = (&self.store[id], context.timers.get_pending_timeout());
        // An application that does not read its events causes the lag itself.
        let min_arrival =
            (context.input_resumed_at + timeout).max(context.now.saturating_sub(timeout.saturating_mul(2)));
        if Chunk::decode_delay(track.queue_delay) >= context.timers.unusable_timeout
            && let Some(arrival) = track.log.get_last_write().filter(|time| *time >= min_arrival)
            // The cached records that follow an announcement have the lag with which they once reached the relay.
            && consumer.get_announcement_time(id).is_none_or(|time| arrival >= time + timeout)
        {
            self.record_source_lag(id, arrival);
            self.events.push_back(FeedEvent::TrackOverdue(id));
        }
    }

    /// Takes the recent lag of its source as evidence for track `id`, if it has only just become silent and its mean
    /// record interval is below the pending timeout. Its own evidence may wait in the same queues as its records.
    /// If its relay is behind (R12), the lag of any source counts. A shortage without a lag is no evidence.
    pub(super) fn check_frequent_track(&mut self, context: &Context, id: TrackId) {
        let (track, timeout) = (&self.store[id], context.timers.get_pending_timeout());
        let last_arrival = track.log.get_last_write().unwrap_or(context.now);
        let published_at = last_arrival.saturating_sub(Chunk::decode_delay(track.queue_delay));
        let interval_count = track.known_end.0.saturating_sub(1).try_into().unwrap_or(u32::MAX);
        let is_relay_behind = || self.iter_routes(id).any(|(link, _)| context.reactions.is_behind(link.slot));
        if (self.lagging_sources.contains_key(&track.metadata.source.id)
            || self.has_lagging_source() && is_relay_behind())
            && context.now < last_arrival + timeout.saturating_mul(2)
            && track.get_age(published_at) < timeout.saturating_mul(interval_count)
        {
            self.events.push_back(FeedEvent::TrackOverdue(id));
        }
    }

    pub fn has_lagging_source(&self) -> bool {
        !self.lagging_sources.is_empty()
    }

    pub(super) fn expire_lagging_sources(&mut self, context: &Context) {
        self.lagging_sources.retain(|_, time| context.now < *time + context.timers.get_pending_timeout());
    }

    fn record_source_lag(&mut self, id: TrackId, time: Timestamp) {
        let lagged_at = self.lagging_sources.entry(self.store[id].metadata.source.id).or_default();
        *lagged_at = time.max(*lagged_at);
    }

    fn check_path_delay(&mut self, context: &Context, id: TrackId, upstream_delay: u8, link_delay: u8) {
        let timeout = context.timers.get_pending_timeout();
        // An application that does not read its events causes `link_delay` itself.
        let was_paused = context.now < context.input_resumed_at + timeout;
        let delay = upstream_delay.saturating_add(if was_paused { 0 } else { link_delay });
        if Chunk::decode_delay(delay) >= context.timers.unusable_timeout {
            self.record_source_lag(id, context.now);
        }
        if Chunk::decode_delay(delay) >= timeout {
            self.events.push_back(FeedEvent::TrackOverdue(id));
        }
    }
}
