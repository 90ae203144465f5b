//! The input, output and events of a plane's responders.

use super::{Forwarder, ForwarderEvent};
use crate::batch::Batch;
use crate::context::Context;
use crate::relay::listing_waits::ListingKey;
use crate::responder::{ResponderEvent, RouteChanges, TrackProvider};
use crate::routing::Router;
use crate::slot::Slot;
use crate::wire::{Edit, PlaneMessage};
use crate::{CloseReason, OriginFilter, OriginId, Prefix, PrefixSet};

impl Forwarder {
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        match message {
            PlaneMessage::Fetch(_) => {
                self.supply.local_tracks.serve_until(context.now + context.timers.grace_period)
            }
            PlaneMessage::Edit { is_last: true, .. } if self.supply.fan_in[slot].has_edits_in_flight() => {
                self.fan_out[slot].count_crossing_edit()
            }
            _ => {}
        }
        let result = self.fan_out[slot].handle_message(context, &self.supply.store, message);
        self.handle_responder_events(context, slot);
        result
    }

    /// Cuts a client's interest set to its intersection with `grant`.
    pub fn restrict_interest(
        &mut self,
        context: &mut Context,
        slot: Slot,
        grant: &PrefixSet,
    ) -> Result<(), CloseReason> {
        let interest = self.fan_out[slot].get_state().get_interest().get(OriginFilter::ANY);
        let edit = Edit::between(interest, &interest.intersect(grant));
        self.fan_out[slot].apply_cut(context, &self.supply.store, edit)?;
        self.handle_responder_events(context, slot);
        Ok(())
    }

    /// See [`crate::responder::Responder::poll_transmit`].
    #[inline]
    pub fn poll_transmit(
        &mut self,
        context: &mut Context,
        slot: Slot,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        let has_more = self.fan_out[slot].poll_transmit(context, &self.supply, batch, route_changes);
        self.handle_responder_events(context, slot);
        has_more
    }

    fn handle_responder_events(&mut self, context: &mut Context, slot: Slot) {
        let mut missing_records = Vec::new();
        while let Some(event) = self.fan_out[slot].poll_event() {
            match event {
                ResponderEvent::InterestChanged(edit) => {
                    self.fan_out.index_edit(slot, &edit);
                    self.edit_batch.push_edit(slot, edit);
                }
                ResponderEvent::CursorChanged { track, reader } => {
                    self.fan_out.index_cursor(slot, track, reader)
                }
                ResponderEvent::RecordsMissing(missing) => missing_records.push(missing),
                ResponderEvent::RecordsSkipped(_) => {}
                ResponderEvent::ListingUnsynced { origin, prefix } => self
                    .events
                    .push_back(ForwarderEvent::ListingUnsynced(ListingKey { prefix, slot, origin })),
            }
        }
        // A request may refresh its track, which needs the fan-out's index to be current.
        missing_records.into_iter().for_each(|missing| self.request_records(context, missing));
    }

    /// Reports the net effect of a session's edits since the last call. It follows each input.
    pub fn report_edits(&mut self, slot: Slot) {
        self.events.extend(
            self.edit_batch.take_edits(slot).map(|edit| ForwarderEvent::InterestChanged { slot, edit }),
        );
    }

    pub fn update_demand(&mut self, context: &mut Context, router: &Router, edit: &Edit) {
        self.demand.apply_edit(context, &mut self.supply, router, edit);
    }

    /// Makes the listings of the prefixes that `edit` adds wait for their upstreams.
    pub fn update_listings(&mut self, context: &mut Context, slot: Slot, edit: Edit) {
        let to_key = |prefix| ListingKey { prefix, slot, origin: edit.origin };
        edit.remove.into_iter().for_each(|prefix| self.listing_waits.remove(to_key(prefix)));
        for prefix in edit.add {
            if self.fan_out[slot].has_listing(edit.origin, &prefix) {
                self.examine_listing(context, to_key(prefix));
            }
        }
    }

    /// Lets clients' listings finish, because the relay has started (L3).
    pub fn enable_client_listings(&mut self, context: &mut Context) {
        self.listing_waits.finish_start();
        self.release_listings(context, self.supply.local_origin, &Prefix::root());
    }

    /// Examines the listings within `prefix` that wait for `origin`.
    pub fn release_listings(&mut self, context: &mut Context, origin: OriginId, prefix: &Prefix) {
        for key in self.listing_waits.take_within(origin, prefix) {
            self.examine_listing(context, key);
        }
    }

    /// Lets a listing finish, or makes it wait for an origin whose upstream is not synced (E5).
    pub fn examine_listing(&mut self, context: &mut Context, key: ListingKey) {
        let named_origin = key.origin.get_origin();
        let origins = if named_origin.is_some() {
            named_origin.as_slice()
        } else {
            self.demand.get_origins(&key.prefix)
        };
        // Edits leave in ascending order of origin, so the last origin tends to answer last.
        let unsynced_origin =
            origins.iter().copied().rfind(|origin| !self.supply.is_synced(*origin, &key.prefix));
        let awaits_start = self.listing_waits.is_starting() && named_origin.is_none();
        match unsynced_origin.or(awaits_start.then_some(self.supply.local_origin)) {
            Some(origin) => self.listing_waits.insert(key, origin),
            None => self.fan_out[key.slot].allow_synced(context, key.origin, key.prefix, origins),
        }
    }
}
