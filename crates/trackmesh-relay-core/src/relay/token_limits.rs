//! The `max_sessions` claim: a further session replaces a dead one of its token, and is otherwise refused.

use super::role::Relay;
use crate::node::Node;
use crate::session::Session;
use crate::slot::Slot;
use crate::{CloseCode, CloseReason, PeerKind, Rival, SessionId, SessionLimit};

/// Bounds the search for a publisher's last record.
const MAX_SAMPLED_TRACKS: usize = 256;

impl Relay {
    /// Counts session `id` for its new token, which has `limit`. `client_id` is that of its `HELLO`.
    pub fn count_token_session(
        &mut self,
        node: &mut Node,
        id: SessionId,
        limit: Option<SessionLimit>,
        client_id: u64,
    ) -> Result<(), CloseReason> {
        let Some(limit @ SessionLimit { max_sessions, .. }) = limit else {
            self.admission.token_sessions.remove_session(id);
            return Ok(());
        };
        let rivals = self.admission.token_sessions.list_rivals(limit, client_id, id);
        if !rivals.is_empty() {
            let build_reason = |state| {
                CloseReason::new(
                    CloseCode::TooManySessions,
                    format!("the token's `max_sessions` is {max_sessions}, and {state}"),
                )
            };
            let is_dead = |rival: &&Rival<SessionId>| {
                rival.is_same_client || self.is_replaceable(node, &node.sessions[Slot::from(rival.id)])
            };
            let rival = rivals.iter().find(is_dead).ok_or_else(|| build_reason("all are in use"))?;
            self.admission.token_sessions.remove_session(rival.id);
            node.pending_closes.push((rival.id, build_reason("a newer session has replaced this one")));
        }
        self.admission.token_sessions.insert_session(limit, client_id, id);
        Ok(())
    }

    /// A gateway keeps the session of an encoder that it has lost, so a publisher without records counts as dead too.
    fn is_replaceable(&self, node: &Node, session: &Session) -> bool {
        let is_stalled = || {
            let inbound_state = self.forwarder.get_inbound_state();
            let tracks = inbound_state.fan_in[Slot::from(session.id)].iter_tracks().take(MAX_SAMPLED_TRACKS);
            let last_write =
                tracks.filter_map(|track| inbound_state.store[track.id].log.get_last_write()).max();
            let active_at = last_write.map_or(session.opened_at, |time| time.max(session.opened_at));
            node.now() >= active_at + node.timers().unusable_timeout
        };
        !session.is_usable
            || session.peer.as_ref().is_some_and(|peer| peer.kind == PeerKind::Publisher) && is_stalled()
    }
}
