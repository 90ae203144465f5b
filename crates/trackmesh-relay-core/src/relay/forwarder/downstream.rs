//! The input and output of a relay's responders, and the answers to their requests.

use super::{Forwarder, ForwarderEvent};
use crate::batch::Batch;
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::fan_out::CoreRequest;
use crate::relay::listing_waits::ListingKey;
use crate::responder::RouteChanges;
use crate::session::Session;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::TrackMessage;
use crate::{CloseReason, PrefixSet};

impl Forwarder {
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        let result =
            self.fan_out.get_shard_mut(slot).handle_message(context, &self.inbound_state, slot, message);
        self.handle_core_requests(context, slot);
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
        self.fan_out.get_shard_mut(slot).resume_input(context, &self.inbound_state, slot)?;
        self.handle_core_requests(context, slot);
        Ok(())
    }

    /// See [`crate::relay::fan_out::FanOutShard::write_tracks`].
    #[inline]
    pub fn write_tracks(
        &mut self,
        context: &mut Context,
        session: &Session,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        let slot = Slot::from(session.id);
        self.fan_out.read_feed(context, &self.inbound_state, slot);
        let shard = self.fan_out.get_shard_mut(slot);
        let has_more = shard.write_tracks(context, &self.inbound_state, session, batch, route_changes);
        self.handle_core_requests(context, slot);
        has_more
    }

    /// Handles a `timer` of the responder in `slot`.
    pub fn handle_responder_timer(&mut self, context: &mut Context, slot: Slot, timer: Timer) {
        self.fan_out.get_shard_mut(slot).handle_timer(context, &self.inbound_state, timer);
    }

    /// Removes a prefix of a closed session.
    pub(super) fn remove_interest(&mut self, context: &mut Context, key: ListingKey) {
        let slot = key.slot;
        self.fan_out.get_shard_mut(slot).remove_interest(key);
        self.handle_core_requests(context, slot);
    }

    /// Handles the requests of the shard that has the session in `slot`.
    #[inline]
    pub(super) fn handle_core_requests(&mut self, context: &mut Context, slot: Slot) {
        while let Some(request) = self.fan_out.get_shard_mut(slot).pop_request() {
            self.handle_core_request(context, request);
        }
    }

    fn handle_core_request(&mut self, context: &mut Context, request: CoreRequest) {
        match request {
            CoreRequest::AddInterest { key, parameters, resume_cursors } => {
                self.edit_parameters.extend((!parameters.is_empty()).then(|| (key.clone(), parameters)));
                self.forward_resume_cursors(context, key.scope, resume_cursors);
                self.change_interest(context, key, Change::Add);
            }
            CoreRequest::RemoveInterest { key, has_listing } => {
                if !has_listing {
                    self.listing_waits.remove(&key);
                }
                self.edit_parameters.remove(&key);
                self.change_interest(context, key, Change::Remove);
            }
            CoreRequest::ExamineListing(key) => self.examine_listing(context, key),
            // A commit may have followed a worker's request. It also wakes the cursor.
            CoreRequest::FetchRecords(missing)
                if self.inbound_state.store[missing.track].log.get(missing.seqs.start).is_some() => {}
            CoreRequest::FetchRecords(missing) => self.request_records(context, missing),
            CoreRequest::KeepLocalTracks => {
                self.inbound_state.local_tracks.serve_until(context.now + context.timers.grace_period)
            }
            CoreRequest::ReportGap { slot, track, is_fetch } => {
                self.events.push_back(ForwarderEvent::GapForwarded { slot, track, is_fetch })
            }
        }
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
