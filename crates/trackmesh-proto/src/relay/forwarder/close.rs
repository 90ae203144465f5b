//! Removing all that refers to a closed session, in slices. Its slot is not reused until the last.

use super::Forwarder;
use crate::budget::Work;
use crate::context::{Channel, Context};
use crate::relay::listing_waits::ListingKey;
use crate::relay::local_tracks::LocalState;
use crate::relay::scans::Scan;
use crate::requester::{InboundTrack, Requester};
use crate::responder::Responder;
use crate::routing::Router;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{OriginId, Prefix};

impl Forwarder {
    /// The session must no longer be any origin's upstream. `neighbour` is its peer, if that is a relay.
    pub fn start_close(&mut self, context: &mut Context, slot: Slot, neighbour: Option<OriginId>) {
        self.closing_sessions.insert(slot, neighbour);
        self.supply.upstreams.close_session(context, &self.supply.demand, slot);
        self.handle_upstream_events(context);
        let interest = self.supply.fan_in[slot].get_state().get_interest();
        for origin in Vec::from_iter(interest.iter().filter_map(|(origin, _)| origin.get_origin())) {
            self.start_scan(context, Scan::Refresh, origin, Prefix::root().to_range());
        }
    }

    pub fn is_closing(&self, slot: Slot) -> bool {
        self.closing_sessions.contains_key(&slot)
    }

    /// Returns whether a closed publisher may have tracks that this relay has yet to take over.
    pub fn has_closing_publisher(&self) -> bool {
        self.closing_sessions.keys().any(|slot| self.quotas.is_publisher(*slot))
    }

    /// Removes routes, prefixes and cursors of a closing session, until the work budget is spent.
    pub fn advance_close(&mut self, context: &mut Context, router: &Router, slot: Slot) {
        let Some(neighbour) = self.closing_sessions.get(&slot).copied() else { return };
        while context.budget.has_capacity() {
            context.budget.spend(Work::Visit, 1);
            if let Some(inbound) = self.supply.fan_in[slot].pop_track() {
                self.supply.fan_in.remove_supplier(&mut self.supply.store, inbound.id, slot);
                self.take_over_track(context, slot, neighbour, &inbound);
            } else if let Some((origin, prefix)) = self.fan_out[slot].pop_prefix() {
                context.budget.spend(Work::Visit, 1);
                self.remove_interest(context, ListingKey { prefix, slot, origin });
            } else if !self.fan_out.pop_cursor(slot) {
                self.expand_changes(context, router, slot);
                if !self.client_demand.has_changes(slot) {
                    self.finish_close(context, Channel { slot, plane: self.plane });
                }
                return;
            }
        }
        context.schedule_work(Timer::Close(slot));
    }

    fn finish_close(&mut self, context: &mut Context, channel: Channel) {
        self.closing_sessions.remove(&channel.slot);
        self.quotas.remove_session(channel.slot);
        std::mem::replace(&mut self.supply.fan_in[channel.slot], Requester::new(channel)).free(context);
        std::mem::replace(&mut self.fan_out[channel.slot], Responder::new(channel)).free(context);
    }

    /// Keeps offering the track of a publisher, or the ended track of a neighbouring origin (D6).
    fn take_over_track(
        &mut self,
        context: &mut Context,
        slot: Slot,
        neighbour: Option<OriginId>,
        inbound: &InboundTrack,
    ) {
        let (id, is_complete) = (inbound.id, self.supply.store[inbound.id].has_end_record());
        if self.quotas.is_publisher(slot) {
            context.statistics.increment(Counter::TracksRetained);
            // A subscriber that changes its path can request the track only while this origin runs. The
            // grace period remains for the rest of a drain (`journal/owed-records.md`).
            self.supply.local_tracks.serve_until(
                context.now + context.timers.retention.saturating_sub(context.timers.grace_period),
            );
            self.set_local_state(
                context,
                id,
                if is_complete { LocalState::AwaitingPublisher } else { LocalState::Interrupted },
            );
        } else if is_complete
            && neighbour.is_some_and(|origin| inbound.routes.is_active(origin))
            && self.supply.local_tracks.get_state(id) == LocalState::Absent
        {
            context.statistics.increment(Counter::TracksInherited);
            self.set_local_state(context, id, LocalState::Inherited);
        }
    }
}
