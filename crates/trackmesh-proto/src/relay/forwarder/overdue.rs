//! Telling a track's readers that its silence may be a wait upstream, and not an idle publisher (D16).

use std::time::Duration;

use super::Forwarder;
use crate::OriginId;
use crate::budget::Work;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{Chunk, Overdue, SessionMessage};

/// A link with this delay starts an `OVERDUE`. The links after it add theirs, however short.
const MIN_LINK_DELAY: Duration = Duration::from_millis(500);

impl Forwarder {
    /// Handles `OVERDUE`, which may follow the withdrawal of its route.
    pub fn handle_overdue(&self, context: &mut Context, slot: Slot, overdue: Overdue) {
        if let Ok((id, _)) = self.supply.fan_in[slot].resolve_alias(overdue.alias) {
            self.forward_overdue(context, id, slot, overdue);
        }
    }

    /// Starts an `OVERDUE` for each live stream of track `id` whose link lags. The sweep calls it once a second.
    pub(super) fn report_lagging_suppliers(&self, context: &mut Context, id: TrackId) {
        for (slot, inbound) in self.supply.fan_in.iter_suppliers(id) {
            let track = &self.supply.store[id];
            // The chunks that still arrive show the lag for the readers that need other records.
            let link_delay = self.supply.fan_in[slot].get_link_delay();
            let has_late_chunks = track.queue_delay > link_delay && !self.is_silent(context, id);
            let delay = if has_late_chunks { track.queue_delay - link_delay } else { 0 };
            if Chunk::decode_delay(delay + link_delay) >= MIN_LINK_DELAY {
                for scope in inbound.routes.iter_live_scopes() {
                    self.forward_overdue(context, id, slot, Overdue { scope, alias: track.alias, delay });
                }
            }
        }
    }

    fn is_silent(&self, context: &Context, id: TrackId) -> bool {
        let last_write = self.supply.store[id].log.get_last_write();
        last_write.is_none_or(|time| context.now >= time + context.timers.get_pending_timeout())
    }

    /// Adds the delay of the link in `slot` to `overdue`, and passes it on if that session is the track's upstream.
    fn forward_overdue(&self, context: &mut Context, id: TrackId, slot: Slot, overdue: Overdue) {
        let supply = &self.supply;
        // Unlike previous upstreams (R8), the upstreams of one origin form no cycle.
        let origin = match overdue.scope.get_origin() {
            None if supply.fan_in.is_publisher(slot) => supply.local_origin,
            Some(origin) if supply.upstreams.get_slot(overdue.scope) == Some(slot) => origin,
            _ => return,
        };
        let delay = overdue.delay.saturating_add(supply.fan_in[slot].get_link_delay());
        self.report_overdue(context, id, origin, delay);
    }

    /// Sends `OVERDUE` with `delay` to the readers of track `id` from `origin`, unless their next records are arriving.
    pub(super) fn report_overdue(&self, context: &mut Context, id: TrackId, origin: OriginId, delay: u8) {
        let track = &self.supply.store[id];
        let is_silent = !track.has_end_record() && self.is_silent(context, id);
        for (reader, cursor) in self.fan_out.iter_readers(id) {
            context.budget.spend(Work::Read, 1);
            if (is_silent || cursor.next_seq > track.head_seq)
                && let Some(scope) = cursor.routes.iter_live_scopes().find(|scope| scope.matches(origin))
            {
                let overdue = Overdue { scope, alias: track.alias, delay };
                context.try_send_message(reader, SessionMessage::Overdue(overdue));
            }
        }
    }
}
