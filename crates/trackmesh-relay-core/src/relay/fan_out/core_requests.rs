//! The boundary between the responders and the rest of a relay (`journal/worker-responders.md`).
//!
//! A session's input, output and timers change only its [`FanOutShard`], and read [`InboundState`]. Each of their effects on
//! relay-wide state is a [`CoreRequest`].

use super::shard::{FanOutShard, OutboundSession};
use crate::batch::Batch;
use crate::budget::WorkBudget;
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::relay::listing_waits::ListingKey;
use crate::relay::route_window::RouteWindow;
use crate::responder::{MissingRecords, Responder, ResponderEvent, RouteChanges};
use crate::session::Session;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::track_feed::TrackChange;
use crate::wire::{Parameters, Resume, SessionMessage, TrackMessage};
use crate::{CloseReason, Timestamp};

/// The requests of one session must be handled in order.
#[derive(Debug)]
pub(in crate::relay) enum CoreRequest {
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

impl FanOutShard {
    /// Handles a message of the peer's requester. An error closes the session.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        match message {
            TrackMessage::Fetch(_) => {
                self.lagging_sessions.set_caught_up_time(slot, Timestamp::ZERO);
                self.push_request(slot, CoreRequest::KeepLocalTracks)
            }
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

    /// Writes the route changes and records of `session`. Returns whether more is due.
    #[inline]
    pub fn write_tracks(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        session: &Session,
        batch: &mut Batch<'_>,
        route_changes: RouteChanges,
    ) -> bool {
        let slot = Slot::from(session.id);
        let OutboundSession { responder, route_window, .. } = &mut self.sessions[slot];
        let route_change_count = responder.get_state().count_route_changes();
        // Edits must not starve joins.
        context.budget = WorkBudget::default();
        let window_deadline =
            route_window.as_ref().and_then(|window| window.get_blocking_deadline(context.now));
        let route_changes = if window_deadline.is_none() { route_changes } else { RouteChanges::Blocked };
        let has_more =
            responder.poll_transmit(context, inbound_state, batch, route_changes) || !batch.has_capacity();
        if responder.has_sent_all_records() {
            self.lagging_sessions.set_caught_up_time(slot, context.now);
        } else if responder.get_state().count_route_changes() != route_change_count {
            self.lagging_sessions.set_caught_up_time(slot, Timestamp::ZERO);
        }
        let stream_bytes = session.detector.count_sent_bytes() + batch.len() as u64;
        if let Some(window) = route_window
            && window.try_probe(context.now, stream_bytes, responder.get_state().count_route_changes())
        {
            batch.write_session_message(SessionMessage::Ping);
        }
        if !has_more
            && responder.has_route_changes()
            && let Some(deadline) = window_deadline
        {
            context.timer_table.set(Timer::RouteWindow(slot), deadline);
        }
        self.handle_events(context, slot);
        has_more
    }

    /// Follows the establishment of a subscriber's session (E9).
    pub fn enable_route_window(&mut self, slot: Slot) {
        self.sessions[slot].route_window = Some(RouteWindow::default());
    }

    pub fn handle_ack(&mut self, context: &mut Context, slot: Slot, bytes_read: u64) {
        if let Some(window) = &mut self.sessions[slot].route_window {
            window.handle_ack(context.now, bytes_read);
        }
        self.wake_route_changes(context, slot);
    }

    /// Wakes a session whose route window may have opened (E9).
    fn wake_route_changes(&self, context: &mut Context, slot: Slot) {
        if self[slot].has_route_changes() {
            context.urgent.push(slot);
        }
    }

    /// Handles [`Timer::Move`], or a `timer` that has a [`Timer::get_responder_slot`]. That may outlive that session, and its track.
    pub fn handle_timer(&mut self, context: &mut Context, inbound_state: &InboundState, timer: Timer) {
        match timer {
            Timer::CursorExpiry(slot) => {
                self[slot].expire_cursors(context, &inbound_state.store);
                self.handle_events(context, slot);
            }
            Timer::Move => self.advance_index_copies(context),
            Timer::RouteWindow(slot) => self.wake_route_changes(context, slot),
            Timer::Pause(_, id) => self.apply_change(
                context,
                &inbound_state.store,
                id,
                &TrackChange::Supply { has_missing_records: false },
            ),
            _ => unreachable!("{timer:?} is not a responder's timer"),
        }
    }

    #[inline]
    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    fn push_request(&mut self, slot: Slot, request: CoreRequest) {
        self.requests.push_back((slot, request));
    }

    #[inline]
    pub fn pop_request(&mut self) -> Option<CoreRequest> {
        self.requests.pop_front().map(|(_, request)| request)
    }

    /// Replaces the requests from index `start`, which are all of the session in `slot`, by the results of `handle`.
    /// It omits a removal while the session has an unhandled request, which may be the addition that precedes it (P2).
    #[inline]
    pub fn handle_new_requests(
        &mut self,
        slot: Slot,
        start: usize,
        mut handle: impl FnMut(&mut Responder, CoreRequest) -> Option<CoreRequest>,
    ) {
        for (_, request) in self.requests.split_off(start) {
            let must_wait = matches!(request, CoreRequest::RemoveInterest { .. })
                && self.requests.iter().rev().any(|(other, _)| *other == slot);
            if let Some(request) = if must_wait { Some(request) } else { handle(&mut self[slot], request) } {
                self.push_request(slot, request);
            }
        }
    }

    pub(super) fn iter_requesting_slots(&self) -> impl Iterator<Item = Slot> {
        self.requests.iter().map(|(slot, _)| *slot)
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
            self.push_request(key.slot, CoreRequest::RemoveInterest { key, has_listing });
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
                    self.push_request(slot, CoreRequest::AddInterest { key, parameters, resume_cursors });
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
                    self.push_request(slot, CoreRequest::FetchRecords(missing))
                }
                ResponderEvent::RouteRefused { scope, path } => {
                    crate::relay::forwarder::send_refusal(context, slot, scope, path)
                }
                ResponderEvent::RecordsSkipped(_) => {}
                ResponderEvent::RecordsLost { track, is_fetch } => {
                    self.push_request(slot, CoreRequest::ReportGap { slot, track, is_fetch })
                }
                ResponderEvent::ListingUnsynced { scope, prefix } => {
                    self.push_request(slot, CoreRequest::ExamineListing(ListingKey { prefix, slot, scope }))
                }
            }
        }
    }
}
