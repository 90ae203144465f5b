//! Removing all that refers to a closed session, in slices. Its slot is not reused until the last.
//!
//! Its responder and requester leave their tables in the first step, so no other code can read them.

use super::Forwarder;
use crate::OriginId;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::fan_in::ClosedPeer;
use crate::relay::inbound_state::InboundState;
use crate::relay::listing_waits::ListingKey;
use crate::requester::InboundTrack;
use crate::routing::Router;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;

impl Forwarder {
    /// The session must no longer be any origin's upstream. `neighbour` is its peer, if that is a relay.
    pub fn start_close(&mut self, context: &mut Context, slot: Slot, neighbour: Option<OriginId>) {
        self.handle_core_requests(context, slot);
        self.fan_out.cancel_move(context, slot);
        self.closed_responders.insert(slot, self.fan_out.get_shard_mut(slot).close_session(slot));
        self.inbound_state.upstreams.close_session(context, &self.inbound_state.demand, slot);
        self.handle_upstream_events(context);
        self.refresh_session_routes(context, slot);
        self.inbound_state.fan_in.close_session(slot, neighbour);
    }

    pub fn is_closing(&self, slot: Slot) -> bool {
        self.closed_responders.contains_key(&slot)
    }

    /// Removes routes, prefixes and cursors of a closing session, until the work budget is spent.
    pub fn advance_close(&mut self, context: &mut Context, router: &Router, slot: Slot) {
        while let Some(responder) = self.closed_responders.get_mut(&slot) {
            if !context.budget.has_capacity() {
                return context.schedule_work(Timer::Close(slot));
            }
            context.budget.spend(Work::Visit, 1);
            if let Some((peer, inbound)) = self.inbound_state.fan_in.pop_closed_track(context, slot) {
                self.take_over_track(context, slot, peer, &inbound);
            } else if let Some((scope, prefix)) = responder.pop_prefix() {
                context.budget.spend(Work::Visit, 1);
                self.remove_interest(context, ListingKey { prefix, slot, scope });
            } else if let Some((id, entry)) = responder.pop_cursor() {
                self.fan_out.get_shard_mut(slot).unindex_cursor(id, (slot, entry));
            } else if self.fan_out.remove_stale_entries(context, slot) {
                self.expand_changes(context, router, slot);
                if !self.client_demands.values().any(|demand| demand.has_changes(slot)) {
                    self.finish_close(context, slot);
                }
                return;
            }
        }
    }

    fn finish_close(&mut self, context: &mut Context, slot: Slot) {
        self.quotas.remove_session(slot);
        self.set_publisher_split(slot, false);
        self.set_publisher_handover(slot, None);
        self.client_demands.values_mut().for_each(|demand| demand.remove_session(slot));
        self.closed_responders.remove(&slot).expect("the session is closing").free(context);
    }

    /// Keeps offering the track of a publisher, or the ended track of a neighbouring origin (D6).
    fn take_over_track(
        &mut self,
        context: &mut Context,
        slot: Slot,
        peer: ClosedPeer,
        inbound: &InboundTrack,
    ) {
        let (id, is_publisher) = (inbound.id, matches!(peer, ClosedPeer::Publisher { .. }));
        self.remove_supplier(context, slot, id, is_publisher);
        let InboundState { store, local_tracks, .. } = &mut self.inbound_state;
        let Some(state) = peer.select_local_state(&store[id], inbound, local_tracks.get_stored_state(id))
        else {
            return;
        };
        if is_publisher {
            // A subscriber that changes its path can request the track only while this origin runs. The
            // grace period remains for the rest of a drain (`journal/owed-records.md`).
            local_tracks.serve_until(
                context.now + context.timers.retention.saturating_sub(context.timers.grace_period),
            );
        }
        context.statistics.increment(if is_publisher {
            Counter::TracksRetained
        } else {
            Counter::TracksInherited
        });
        self.set_local_state(context, id, state);
    }
}
