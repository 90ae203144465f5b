//! Which tracks a session may announce around a renewal of the token.
//!
//! A relay judges each announcement by its current token, and closes a session whose running track a new one excludes.

use super::role::{Publisher, PublisherSession, get_session};
use crate::PrefixSet;
use crate::batch::Batch;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::TrackId;

impl PublisherSession {
    /// Returns whether it has announced the revoked track `id`, or can still do so under the earlier token.
    fn may_serve(&self, id: TrackId) -> bool {
        self.responder.find_cursor(id).is_some()
            || (self.tracks_after_token.is_some() && !self.refused_tracks.contains(&id))
    }
}

impl Publisher {
    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.renewal_write_count = self.written.write_count;
        for session in self.sessions.values_mut() {
            if !session.responder.get_state().get_synced().is_empty() {
                session.tracks_after_token.get_or_insert_default();
            }
        }
        self.client.renew_token(context, token);
    }

    /// Writes a due `TOKEN` after the announcements of earlier starts and ends. Returns whether it did.
    pub(super) fn write_token(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) -> bool {
        let (session, old_length) = (get_session(&mut self.sessions, slot), batch.len());
        let is_blocked = session.tracks_after_token.is_some() && session.responder.has_route_changes();
        self.client.write_token(slot, is_blocked, batch);
        let ids = session.tracks_after_token.take_if(|_| batch.len() > old_length).unwrap_or_default();
        for id in &ids {
            session.announce_track(context, self.tracks.get_store(), &self.stall_detector, *id);
        }
        batch.len() > old_length
    }

    /// Handles `PUBLISH_GRANT`. A relay would refuse the tracks outside `grant` that had ended before the renewal, so only
    /// the sessions that have announced them keep them.
    pub(super) fn handle_publish_grant(&mut self, grant: &PrefixSet) {
        for (end, id) in &self.ended_tracks {
            if end.write_count <= self.renewal_write_count
                && !grant.covers(&self.tracks.get_store()[*id].path)
            {
                self.revoked_tracks.insert(*id);
                for session in self.sessions.values_mut() {
                    if !session.may_serve(*id) {
                        session.refused_tracks.insert(*id);
                    }
                }
            }
        }
    }

    /// Reports a loss if no active session can serve a revoked track any longer.
    pub(super) fn check_revoked_tracks(&mut self) {
        let is_announced =
            |id| self.client.iter_active_slots().any(|slot| self.sessions[&slot].may_serve(id));
        self.has_lost_records |= self.revoked_tracks.iter().any(|id| !is_announced(*id));
    }
}
