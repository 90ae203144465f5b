//! Telling a delivered track that is idle from one that is stalled (D8, D16).

use std::time::Duration;

use super::Subscriber;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::TrackId;
use crate::subscriber::epochs::Progress;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::{Seq, Timestamp};

/// The probes of one second. Thousands would delay the records of a link that has just recovered.
const MAX_PROBE_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct ProbeAllowance {
    interval_end: Timestamp,
    probe_count: usize,
}

impl ProbeAllowance {
    fn try_spend(&mut self, now: Timestamp) -> bool {
        if now >= self.interval_end {
            *self = Self { interval_end: now + Duration::from_secs(1), probe_count: 0 };
        }
        self.probe_count += 1;
        self.probe_count <= MAX_PROBE_COUNT
    }
}

impl Subscriber {
    /// Examines track `id` once a second. If it is interrupted without a current reason, its publisher is probed.
    pub(super) fn reconcile_silence(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) {
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return };
        let Progress::Delivering(delivery) = &mut subscription.progress else { return };
        if delivery.has_slow_frame(context) {
            subscription.overdue_at = context.now;
            return delivery.report_stall(context, &inbound_tracks[id], &mut self.queue);
        }
        if subscription.unreachable_at.is_some()
            || subscription.state < Availability::Stalled
            || delivery.get_cursor() < inbound_tracks[id].known_end
        {
            return;
        }
        // A route shows a break within this time (L4).
        let time = context.now.saturating_sub(context.timers.retention / 2);
        if !delivery.is_interrupted() {
            // A route that has just returned as stalled may be that of a publisher which left long ago.
            let is_newly_stalled =
                subscription.state == Availability::Stalled && subscription.state_changed_at > time;
            if context.input_resumed_at <= time
                && !is_newly_stalled
                && !subscription.was_recently_overdue(context)
            {
                subscription.idle_until = subscription.idle_until.max(time);
            }
        } else if context.now >= subscription.overdue_at + 2 * context.timers.get_pending_timeout()
            && !inbound_tracks.has_lagging_source()
            && let Some(slot) = inbound_tracks.find_supplier(id)
            && self.probe_allowance.try_spend(context.now)
        {
            subscription.overdue_at = context.now;
            self.send_seek(context, slot, inbound_tracks, id, Duration::ZERO);
        }
    }

    /// Revokes the interruption of track `id`, if this prompt answer to its probe shows no undelivered record.
    pub(super) fn handle_idle_answer(
        &mut self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        sent_at: Timestamp,
        end_seq: Seq,
    ) {
        if let Some(subscription) = self.subscriptions.get_mut(&id)
            && let Progress::Delivering(delivery) = &mut subscription.progress
            && sent_at == subscription.overdue_at
            && context.now < sent_at + context.timers.get_pending_timeout()
            && delivery.is_interrupted()
            && delivery.get_cursor() >= end_seq.max(inbound_tracks[id].known_end)
            && subscription.interrupted_at.is_none()
        {
            delivery.report_resumption(context.now, &inbound_tracks[id], &mut self.queue);
        }
    }
}
