//! Ordering `Synced` after the deferred `TrackStarted` events within its prefix (E5, D7).

use super::Subscriber;
use crate::Event;
use crate::Prefix;
use crate::context::Context;
use crate::store::TrackId;
use crate::subscriber::epochs::{Probe, Progress, Subscription, SwitchStart};
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;

impl Subscriber {
    pub(super) fn report_synced(&mut self, inbound_tracks: &InboundTracks, prefix: Prefix) {
        if self.deferred_starts.iter().any(|id| prefix.contains(&inbound_tracks[*id].path)) {
            self.deferred_syncs.push(prefix);
        } else {
            self.queue.events.push_back(Event::Synced { prefix });
        }
    }

    pub(super) fn report_deferred_syncs(&mut self, inbound_tracks: &InboundTracks) {
        for prefix in std::mem::take(&mut self.deferred_syncs) {
            self.report_synced(inbound_tracks, prefix);
        }
    }

    /// Removes track `id` from `deferred_starts` unless a `SEEK` is outstanding.
    pub(super) fn resolve_deferred_start(&mut self, context: &mut Context, id: TrackId) {
        let retry_at = self.subscriptions.get(&id).and_then(|subscription| match *subscription {
            Subscription { progress: Progress::Seeking { retry_at }, .. }
            | Subscription { probe: Probe::Sent { retry_at }, .. }
            | Subscription { switch_start: SwitchStart::Sent { retry_at, .. }, .. } => Some(retry_at),
            _ => None,
        });
        if let Some(retry_at) = retry_at.filter(|time| context.now < *time) {
            // A track that has lost its route repeats no `SEEK`, so nothing else would end the wait.
            context.timer_table.set_if_earlier(Timer::Track(id), retry_at);
        } else if self.deferred_starts.remove(&id) && !self.deferred_syncs.is_empty() {
            context.schedule_work(Timer::NewTracks);
        }
    }
}
