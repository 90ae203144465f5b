//! Telling the clients at both ends of a full path, which may have fallback relays (L8).

use std::collections::BTreeSet;

use super::load::{Load, iter_sampled_tracks};
use crate::Scope;
use crate::budget::Work;
use crate::client::MIN_OVERLOAD_LAG;
use crate::context::Context;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::wire::{Chunk, Query, QueryBody};

/// Bounds the `OVERLOAD` messages toward publishers for one sample.
const MAX_REPORTED_SOURCES: usize = 64;

impl Relay {
    /// Sends `OVERLOAD` for each source in `load` that lags on the session in `slot`, and has a subscriber here.
    pub(super) fn report_overload(&self, context: &mut Context, slot: Slot, load: &Load) {
        let (supply, fan_out) = (self.forwarder.get_supply(), self.forwarder.get_fan_out());
        let origins = BTreeSet::from_iter(load.list_origins());
        let (mut publishers, mut subscribers) = (BTreeSet::new(), BTreeSet::new());
        for inbound in iter_sampled_tracks(&supply.fan_in[slot]).0 {
            context.budget.spend(Work::Visit, 1);
            let track = &supply.store[inbound.id];
            // If another origin is ahead, `queue_delay` is that of its path, which is the one that subscribers get.
            let is_behind = inbound.next_seq < track.head_seq;
            let is_late = Chunk::decode_delay(track.queue_delay) >= MIN_OVERLOAD_LAG || is_behind;
            let scopes = Vec::from_iter(
                inbound
                    .routes
                    .iter_active()
                    .map(|(scope, _)| scope)
                    .filter(|scope| is_late && scope.has_records()),
            );
            if !scopes.iter().filter_map(|scope| scope.get_origin()).any(|origin| origins.contains(&origin)) {
                continue;
            }
            let source_id = track.metadata.source.id;
            let body =
                QueryBody::Overload { path: track.path.clone(), epoch: track.epoch, relay: self.origin };
            let classes = supply.upstreams.iter_classes().filter(|class| class.has_records());
            for subscriber in classes
                .flat_map(|class| fan_out.iter_covering_slots(Scope::ANY.with_class(class), &track.path))
            {
                context.budget.spend(Work::Visit, 1);
                // A denied track has no cursor, and is not named to a client (D14).
                if fan_out[subscriber].find_cursor(inbound.id).is_none() {
                    continue;
                }
                if !is_behind && subscribers.insert((subscriber, source_id)) {
                    context.try_send_message(subscriber, Query::new(0, Scope::ANY, body.clone()).into());
                }
                for scope in &scopes {
                    if publishers.len() < MAX_REPORTED_SOURCES
                        && publishers.insert((scope.get_origin(), source_id))
                    {
                        context.try_send_message(slot, Query::new(0, *scope, body.clone()).into());
                    }
                }
            }
        }
    }
}
