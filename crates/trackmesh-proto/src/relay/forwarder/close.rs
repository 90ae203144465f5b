//! Removing all that refers to a closed session, in slices. Its slot is not reused until the last.

use super::Forwarder;
use crate::OriginId;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::listing_waits::ListingKey;
use crate::relay::local_tracks::LocalState;
use crate::requester::{InboundTrack, Requester};
use crate::responder::Responder;
use crate::routing::Router;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;

impl Forwarder {
    /// The session must no longer be any origin's upstream. `neighbour` is its peer, if that is a relay.
    pub fn start_close(&mut self, context: &mut Context, slot: Slot, neighbour: Option<OriginId>) {
        self.closing_sessions.insert(slot, neighbour);
        self.inbound_state.upstreams.close_session(context, &self.inbound_state.demand, slot);
        self.handle_upstream_events(context);
        self.refresh_session_routes(context, slot);
    }

    pub fn is_closing(&self, slot: Slot) -> bool {
        self.closing_sessions.contains_key(&slot)
    }

    /// Returns whether a closed publisher may have tracks that this relay has yet to take over.
    pub fn has_closing_publisher(&self) -> bool {
        self.closing_sessions.keys().any(|slot| self.inbound_state.fan_in.is_publisher(*slot))
    }

    /// Removes routes, prefixes and cursors of a closing session, until the work budget is spent.
    pub fn advance_close(&mut self, context: &mut Context, router: &Router, slot: Slot) {
        let Some(neighbour) = self.closing_sessions.get(&slot).copied() else { return };
        while context.budget.has_capacity() {
            context.budget.spend(Work::Visit, 1);
            if let Some(inbound) = self.inbound_state.fan_in[slot].pop_track() {
                self.remove_supplier(context, slot, inbound.id);
                self.take_over_track(context, slot, neighbour, &inbound);
            } else if let Some((scope, prefix)) = self.fan_out[slot].pop_prefix() {
                context.budget.spend(Work::Visit, 1);
                self.remove_interest(context, ListingKey { prefix, slot, scope });
            } else if !self.fan_out.pop_cursor(slot) {
                self.expand_changes(context, router, slot);
                if !self.client_demands.values().any(|demand| demand.has_changes(slot)) {
                    self.finish_close(context, slot);
                }
                return;
            }
        }
        context.schedule_work(Timer::Close(slot));
    }

    fn finish_close(&mut self, context: &mut Context, slot: Slot) {
        self.closing_sessions.remove(&slot);
        self.quotas.remove_session(slot);
        self.set_publisher_split(slot, false);
        self.set_publisher_handover(slot, None);
        self.client_demands.values_mut().for_each(|demand| demand.remove_session(slot));
        std::mem::replace(&mut self.inbound_state.fan_in[slot], Requester::new(slot)).free(context);
        std::mem::replace(&mut self.fan_out[slot], Responder::new(slot)).free(context);
    }

    /// Keeps offering the track of a publisher, or the ended track of a neighbouring origin (D6).
    fn take_over_track(
        &mut self,
        context: &mut Context,
        slot: Slot,
        neighbour: Option<OriginId>,
        inbound: &InboundTrack,
    ) {
        let (id, is_complete) = (inbound.id, self.inbound_state.store[inbound.id].has_end_record());
        if self.inbound_state.fan_in.is_publisher(slot) {
            context.statistics.increment(Counter::TracksRetained);
            // A subscriber that changes its path can request the track only while this origin runs. The
            // grace period remains for the rest of a drain (`journal/owed-records.md`).
            self.inbound_state.local_tracks.serve_until(
                context.now + context.timers.retention.saturating_sub(context.timers.grace_period),
            );
            self.set_local_state(
                context,
                id,
                // A silent publisher has already had the grace period.
                if is_complete || !self.inbound_state.fan_in.is_usable(slot) {
                    LocalState::Detached
                } else {
                    LocalState::Interrupted
                },
            );
        } else if is_complete
            && neighbour
                .is_some_and(|origin| inbound.routes.iter_active().any(|(scope, _)| scope.matches(origin)))
            && self.inbound_state.local_tracks.get_state(id) == LocalState::Absent
        {
            context.statistics.increment(Counter::TracksInherited);
            self.set_local_state(context, id, LocalState::Inherited);
        }
    }
}
