//! The input, output and events of a relay's responders.

use super::{Forwarder, ForwarderEvent};
use crate::batch::Batch;
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::listing_waits::ListingKey;
use crate::responder::{ResponderEvent, RouteChanges};
use crate::slot::Slot;
use crate::wire::TrackMessage;
use crate::{CloseReason, PrefixSet};

impl Forwarder {
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        match message {
            TrackMessage::Fetch(_) => {
                self.inbound_state.local_tracks.serve_until(context.now + context.timers.grace_period)
            }
            TrackMessage::Edit { is_last: true, .. }
                if self.inbound_state.fan_in[slot].has_edits_in_flight() =>
            {
                self.fan_out[slot].count_crossing_edit()
            }
            _ => {}
        }
        let result = self.fan_out[slot].handle_message(context, &self.inbound_state.store, message);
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
        self.fan_out[slot].restrict_interest(grant);
        self.advance_outbound_cut(context, slot)
    }

    pub(super) fn advance_outbound_cut(
        &mut self,
        context: &mut Context,
        slot: Slot,
    ) -> Result<(), CloseReason> {
        self.fan_out[slot].resume_input(context, &self.inbound_state.store)?;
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
        let has_more = self.fan_out[slot].poll_transmit(context, &self.inbound_state, batch, route_changes);
        self.handle_responder_events(context, slot);
        has_more
    }

    /// Handles [`crate::timer::Timer::CursorExpiry`], which may outlive the session in `slot`.
    pub fn expire_cursors(&mut self, context: &mut Context, slot: Slot) {
        self.fan_out[slot].expire_cursors(context, &self.inbound_state.store);
        self.handle_responder_events(context, slot);
    }

    fn handle_responder_events(&mut self, context: &mut Context, slot: Slot) {
        let mut missing_records = Vec::new();
        while let Some(event) = self.fan_out[slot].poll_event() {
            match event {
                ResponderEvent::PrefixAdded { scope, prefix } => {
                    let parameters = Some(self.fan_out[slot].get_edit_parameters())
                        .filter(|parameters| !parameters.is_empty());
                    self.edit_parameters.extend(parameters.map(|parameters| {
                        (ListingKey { prefix: prefix.clone(), slot, scope }, parameters.clone())
                    }));

                    self.forward_resume_cursors(context, slot, scope);

                    self.fan_out.index_prefix(slot, scope, prefix.clone());
                    self.change_interest(context, ListingKey { prefix, slot, scope }, Change::Add);
                }
                ResponderEvent::PrefixRemoved { scope, prefix } => {
                    self.remove_interest(context, ListingKey { prefix, slot, scope })
                }
                ResponderEvent::CursorChanged { track, entry, is_active } => {
                    self.fan_out.index_cursor(track, (slot, entry), is_active)
                }
                ResponderEvent::CursorRemoved { track, entry } => {
                    self.fan_out.unindex_cursor(track, (slot, entry))
                }
                ResponderEvent::RecordsMissing(missing) => missing_records.push(missing),
                ResponderEvent::RouteRefused { scope, path } => {
                    super::refusals::send_refusal(context, slot, scope, path)
                }
                ResponderEvent::RecordsSkipped(_) => {}
                ResponderEvent::RecordsLost { track, is_fetch } => {
                    self.events.push_back(ForwarderEvent::GapForwarded { slot, track, is_fetch })
                }
                ResponderEvent::ListingUnsynced { scope, prefix } => {
                    self.examine_listing(context, ListingKey { prefix, slot, scope })
                }
            }
        }
        // A request may refresh its track, which needs the fan-out's index to be current.
        missing_records.into_iter().for_each(|missing| self.request_records(context, missing));
    }

    pub(super) fn remove_interest(&mut self, context: &mut Context, key: ListingKey) {
        // A session that closes during an edit also names prefixes that it has not reported as added.
        if !self.fan_out.unindex_prefix(key.slot, key.scope, &key.prefix) {
            return;
        }
        // An edit that has the prefix in both of its lists leaves the listing as it is.
        if !self.fan_out[key.slot].has_listing(key.scope, &key.prefix) {
            self.listing_waits.remove(&key);
        }
        self.edit_parameters.remove(&key);
        self.change_interest(context, key, Change::Remove);
    }

    /// A neighbour's change enters the demand at once, and a client's waits for its expansion.
    pub(super) fn change_interest(&mut self, context: &mut Context, key: ListingKey, change: Change) {
        let class = key.scope.get_class();
        self.add_class(context, class);
        let Some(origin) = key.scope.get_origin() else {
            return self.client_demands.entry(class).or_default().push_change(
                &self.inbound_state,
                key.slot,
                key.prefix,
                change,
            );
        };
        if origin != self.inbound_state.local_origin {
            self.inbound_state.change_demand(context, key.scope, &key.prefix, change);
        }
        if change == Change::Add {
            self.examine_listing(context, key);
        }
    }
}
