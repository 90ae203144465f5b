//! Which groups of a lost epoch no other epoch has replaced, so that its return names only those in a gap (D8).

use super::Subscriber;
use super::breaks::SEEK_RETRY_INTERVAL;
use crate::Scope;
use crate::context::Context;
use crate::store::TrackId;
use crate::subscriber::delivery::LossExtent;
use crate::subscriber::epochs::{Progress, Subscription};
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;
use crate::wire::{Query, QueryBody, SeekId, SeekTarget};

impl Subscriber {
    /// Asks for the group of the lost epoch `id` that was open when the delivered epoch began to replace it.
    pub(super) fn request_loss_extent(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) {
        // An origin would answer for a detached epoch, without the records of its break.
        let Subscription {
            progress: Progress::Superseded(delivery),
            unreachable_at: None,
            expires_at: None,
            ..
        } = &self.subscriptions[&id]
        else {
            return;
        };
        let Some(LossExtent::Unknown { mut retry_at }) = delivery.loss else { return };
        let Some((slot, current)) =
            inbound_tracks.find_supplier(id).zip(self.get_epochs(inbound_tracks, id).find_current())
        else {
            return;
        };
        if context.now >= retry_at {
            retry_at = context.now + SEEK_RETRY_INTERVAL;
            let target =
                SeekTarget::Age(context.now.duration_since(self.subscriptions[&current].delivered_since));
            let body = QueryBody::Seek {
                path: inbound_tracks[id].path.clone(),
                epoch: inbound_tracks[id].epoch,
                target,
            };
            context.try_send_message(
                slot,
                Query::new(SeekId::LossExtent { sent_at: context.now }.into(), Scope::ANY, body).into(),
            );
        }
        context.timer_table.set_if_earlier(Timer::Track(id), retry_at);
        if let Progress::Superseded(delivery) = &mut self.get_subscription(id).progress {
            delivery.loss = Some(LossExtent::Unknown { retry_at });
        }
    }

    /// Handles an answer about track `id`. Returns false if its question was not for the extent of a loss.
    pub(super) fn handle_loss_answer(
        &mut self,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        answer: &Query,
    ) -> bool {
        let SeekId::LossExtent { sent_at } = answer.query_id.into() else {
            return false;
        };
        if let Some(Subscription { progress: Progress::Superseded(delivery), expires_at: None, .. }) = self.subscriptions.get_mut(&id)
            && matches!(delivery.loss, Some(LossExtent::Unknown { .. }))
            // An earlier question was about an earlier loss.
            && sent_at >= delivery.get_last_progress()
        {
            let cursor = delivery.get_cursor();
            match &answer.body {
                // Its source wrote nothing from the cursor until after the replacement had begun.
                QueryBody::History { stalls, .. } if stalls.iter().any(|stall| stall.next_seq <= cursor) => {
                    delivery.loss = Some(LossExtent::BeforeGroup(0))
                }
                // An origin's 0 says nothing of the records that are still at the publisher.
                QueryBody::Position { end_seq, .. } if *end_seq < cursor => {}
                QueryBody::Position { end_seq, .. } if *end_seq == cursor => {
                    delivery.loss = Some(LossExtent::BeforeGroup(0))
                }
                QueryBody::History { expired_start: Some(start), .. } | QueryBody::Position { start, .. } => {
                    delivery.limit_loss(*start, inbound_tracks[id].join)
                }
                _ => {}
            }
        }
        true
    }
}
