//! Telling the relays downstream about a lag that no chunk carries to them (R9).

use std::collections::BTreeSet;

use super::load::{find_sending_origin, has_backlog};
use super::sample::{Measurement, SAMPLE_DURATION};
use crate::budget::Work;
use crate::context::Context;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::wire::{Chunk, SessionMessage};

impl Relay {
    /// Sends `LAG` to the relays that read a track for which the session in `slot` may have brought them nothing.
    pub(super) fn report_lag(&self, context: &mut Context, slot: Slot, measurement: &Measurement) {
        if !context.reactions.try_spend(slot, 1) {
            return;
        }
        let (inbound_state, fan_out) = (self.forwarder.get_inbound_state(), self.forwarder.get_fan_out());
        let (requester, mut readers) = (&inbound_state.fan_in[slot], BTreeSet::new());
        for (inbound, _) in requester.iter_sampled_tracks() {
            context.budget.spend(Work::Read, 1);
            let track = &inbound_state.store[inbound.id];
            let is_silent =
                track.log.get_last_write().is_none_or(|time| context.now > time + SAMPLE_DURATION);
            if (is_silent || has_backlog(requester, inbound, track))
                && let origin @ Some(_) =
                    find_sending_origin(context.now, inbound_state, slot, inbound.id, measurement)
            {
                for (reader, cursor) in fan_out.iter_readers(inbound.id) {
                    context.budget.spend(Work::Read, 1);
                    let scopes = cursor.routes.iter_active().map(|(scope, _)| scope);
                    readers.extend(
                        scopes
                            .filter(|scope| scope.has_records() && scope.get_origin() == origin)
                            .map(|scope| (reader, scope)),
                    );
                }
            }
        }
        let delay = Chunk::encode_delay(measurement.lag);
        context.reactions.try_spend(slot, readers.len());
        for (reader, scope) in readers {
            context.try_send_message(reader, SessionMessage::Lag { scope, delay });
        }
    }
}
