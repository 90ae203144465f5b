//! The boundary between the responders and the rest of a relay (`journal/worker-responders.md`).
//!
//! A session's input, output and timers change only its [`FanOut`], and read [`InboundState`]. Each of their effects on
//! relay-wide state is a [`CoreRequest`].

use super::fan_out::FanOut;
use super::inbound_state::InboundState;
use super::listing_waits::ListingKey;
use crate::CloseReason;
use crate::batch::Batch;
use crate::context::Context;
use crate::responder::{MissingRecords, ResponderEvent, RouteChanges};
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{Parameters, Resume, TrackMessage};

/// The requests of one session must be handled in order.
#[derive(Debug)]
pub(super) enum CoreRequest {
    /// `parameters` are the unknown ones of the edit, and `resume_cursors` have preceded it.
    AddInterest {
        key: ListingKey,
        parameters: Parameters,
        resume_cursors: Vec<Resume>,
    },
    /// An edit that has the prefix in both of its lists keeps its listing.
    RemoveInterest {
        key: ListingKey,
        has_listing: bool,
    },
    /// The listing needs [`crate::responder::Responder::allow_synced`] again.
    ExamineListing(ListingKey),
    FetchRecords(MissingRecords),
    /// A peer has sent `FETCH`, so the tracks that only this relay has are still in use.
    KeepLocalTracks,
    /// See [`ResponderEvent::RecordsLost`].
    ReportGap {
        slot: Slot,
        track: TrackId,
        is_fetch: bool,
    },
}

impl FanOut {
    /// Handles a message of the peer's requester. An error closes the session.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        match message {
            TrackMessage::Fetch(_) => self.requests.push_back(CoreRequest::KeepLocalTracks),
            TrackMessage::Edit { is_last: true, .. } if inbound_state.fan_in[slot].has_edits_in_flight() => {
                self[slot].count_crossing_edit()
            }
            _ => {}
        }
        let result = self[slot].handle_message(context, &inbound_state.store, message);
        self.handle_events(context, slot);
        result
    }

    /// See [`crate::responder::Responder::resume_input`].
    pub fn resume_input(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
    ) -> Result<(), CloseReason> {
        self[slot].resume_input(context, &inbound_state.store)?;
        self.handle_events(context, slot);
        Ok(())
    }

    /// See [`crate::responder::Responder::poll_transmit`].
    #[inline]
    pub fn poll_transmit(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        let has_more = self[slot].poll_transmit(context, inbound_state, batch, route_changes);
        self.handle_events(context, slot);
        has_more
    }

    /// Handles [`crate::timer::Timer::CursorExpiry`], which may outlive the session in `slot`.
    pub fn expire_cursors(&mut self, context: &mut Context, inbound_state: &InboundState, slot: Slot) {
        self[slot].expire_cursors(context, &inbound_state.store);
        self.handle_events(context, slot);
    }

    /// Retries the announcements that have waited for an earlier epoch (S3).
    pub fn retry_deferred_announcements(&mut self, context: &mut Context, inbound_state: &InboundState) {
        for slot in std::mem::take(&mut self.deferring_slots) {
            self[slot].retry_deferred_announcements(context, &inbound_state.store);
        }
    }

    /// Follows the removal of a prefix by an edit, or by the close of its session.
    pub fn remove_interest(&mut self, key: ListingKey) {
        // A session that closes during an edit also names prefixes that it has not reported as added.
        if self.unindex_prefix(key.slot, key.scope, &key.prefix) {
            let has_listing = self[key.slot].has_listing(key.scope, &key.prefix);
            self.requests.push_back(CoreRequest::RemoveInterest { key, has_listing });
        }
    }

    /// Updates the indexes for the events of one responder, and turns the other events into requests.
    fn handle_events(&mut self, context: &mut Context, slot: Slot) {
        self.prefetch_changed_cursors(slot);
        while let Some(event) = self[slot].poll_event() {
            match event {
                ResponderEvent::PrefixAdded { scope, prefix } => {
                    self.index_prefix(slot, scope, prefix.clone());
                    let parameters = self[slot].get_edit_parameters().clone();
                    let (key, resume_cursors) =
                        (ListingKey { prefix, slot, scope }, self[slot].take_new_resume_cursors());
                    self.requests.push_back(CoreRequest::AddInterest { key, parameters, resume_cursors });
                }
                ResponderEvent::PrefixRemoved { scope, prefix } => {
                    self.remove_interest(ListingKey { prefix, slot, scope })
                }
                ResponderEvent::CursorChanged { track, entry, is_active } => {
                    self.index_cursor(track, (slot, entry), is_active)
                }
                ResponderEvent::CursorRemoved { track, entry } => self.unindex_cursor(track, (slot, entry)),
                ResponderEvent::AnnouncementDeferred => _ = self.deferring_slots.insert(slot),
                ResponderEvent::RecordsMissing(missing) => {
                    self.requests.push_back(CoreRequest::FetchRecords(missing))
                }
                ResponderEvent::RouteRefused { scope, path } => {
                    super::forwarder::send_refusal(context, slot, scope, path)
                }
                ResponderEvent::RecordsSkipped(_) => {}
                ResponderEvent::RecordsLost { track, is_fetch } => {
                    self.requests.push_back(CoreRequest::ReportGap { slot, track, is_fetch })
                }
                ResponderEvent::ListingUnsynced { scope, prefix } => {
                    self.requests.push_back(CoreRequest::ExamineListing(ListingKey { prefix, slot, scope }))
                }
            }
        }
    }
}
