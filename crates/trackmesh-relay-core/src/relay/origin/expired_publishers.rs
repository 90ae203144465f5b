//! The publishers whose token has expired after their last track ended. Each stays until its flush completes, and
//! may send no record, announcement or request (D9).

use std::collections::BTreeSet;

use crate::context::Context;
use crate::relay::forwarder::Forwarder;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::TrackMessage;
use crate::{CloseCode, CloseReason, SessionId};

#[derive(Debug, Default)]
pub(in crate::relay) struct ExpiredPublishers(BTreeSet<Slot>);

fn create_expiry_reason() -> CloseReason {
    CloseReason::new(CloseCode::TokenExpired, "the token expired and was not renewed")
}

impl ExpiredPublishers {
    /// Handles [`Timer::Token`]. An error closes the session.
    pub fn handle_expiry(
        &mut self,
        context: &mut Context,
        forwarder: &Forwarder,
        session: SessionId,
    ) -> Result<(), CloseReason> {
        let (inbound_state, slot) = (forwarder.get_inbound_state(), Slot::from(session));
        let mut tracks = inbound_state.fan_in[slot]
            .iter_tracks()
            .map(|inbound| &inbound_state.store[inbound.id])
            .peekable();
        let has_finished = tracks.peek().is_some()
            && tracks.all(|track| track.has_end_record())
            && forwarder.get_fan_out()[slot].get_state().get_interest().is_empty();
        if !has_finished || !self.0.insert(slot) {
            return Err(create_expiry_reason());
        }
        context.start_timer(Timer::Token(session), context.timers.retention + context.timers.retention / 2);
        Ok(())
    }

    /// Follows a renewal or a close.
    pub fn remove_session(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    /// Fails if the token of `slot` has expired.
    #[inline]
    pub fn check_session(&self, slot: Slot) -> Result<(), CloseReason> {
        if self.0.contains(&slot) { Err(create_expiry_reason()) } else { Ok(()) }
    }

    /// Fails if `message` needs a valid token, and that of `slot` has expired.
    #[inline]
    pub fn check_message(&self, slot: Slot, message: &TrackMessage) -> Result<(), CloseReason> {
        use TrackMessage::{Announce, Edit, Fetch, Resume};
        match message {
            Announce(_) | Edit { .. } | Fetch(_) | Resume(_) => self.check_session(slot),
            _ => Ok(()),
        }
    }
}
