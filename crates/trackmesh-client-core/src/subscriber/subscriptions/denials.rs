//! Where a path continues after a denial: at a backup that is not denied, or at the group of the lift (D14).

use super::Subscriber;
use crate::context::Context;
use crate::store::TrackId;
use crate::subscriber::delivery::LossExtent;
use crate::subscriber::epochs::Progress;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::{EndReason, Timestamp};

impl Subscriber {
    /// Follows the withdrawal of the denied epoch `id`.
    pub(super) fn handle_denial(&mut self, inbound_tracks: &InboundTracks, id: TrackId) {
        let track = &inbound_tracks[id];
        if self.subscriptions[&id].is_delivering() {
            self.end_delivery(inbound_tracks, id, EndReason::Denied);
            // Only the epochs that are known now get this time. A later one may be from a relay that has forgotten the denial.
            let time = self.tombstones.get_delivered_until(&track.path);
            self.tombstones.remove_delivered_until(&track.path, track.epoch);
            for other in inbound_tracks.get_store().get_index().iter_epochs(&track.path) {
                if let Some(subscription) =
                    self.subscriptions.get_mut(&other).filter(|_| !inbound_tracks[other].is_denied)
                {
                    subscription.min_switch_time = time;
                }
            }
        }
        self.get_subscription(id).min_switch_time = None;
        let min_lift_seq = track.join.seq.max(track.metadata.first_allowed.seq + 1);
        self.tombstones.insert_denial(&track.path, track.epoch, min_lift_seq);
    }

    /// Follows the return of epoch `id`, if it was denied. It starts in the past only if its `first_allowed` is from the
    /// lift of that denial, because nothing else bounds that start. Otherwise a gap names the groups that it omits.
    #[inline]
    pub(super) fn reconcile_lift(&mut self, context: &Context, inbound_tracks: &InboundTracks, id: TrackId) {
        let track = &inbound_tracks[id];
        let Some(min_lift_seq) = self.tombstones.remove_denial(&track.path, track.epoch) else { return };
        if track.metadata.first_allowed.seq >= min_lift_seq {
            self.get_subscription(id).min_switch_time = Some(Timestamp::ZERO);
        } else if self.find_delivered_until(context, inbound_tracks, id).is_none()
            && let Progress::Superseded(delivery) = &mut self.get_subscription(id).progress
        {
            delivery.loss.get_or_insert(LossExtent::Unknown { retry_at: Timestamp::ZERO });
        }
    }
}
