//! The order of a relay's output to one session, after the markers.

use super::role::Relay;
use crate::batch::Batch;
use crate::limits::MAX_BATCH_BYTES;
use crate::node::Node;
use crate::responder::RouteChanges;
use crate::slot::Slot;
use crate::wire::SessionMessage;
use crate::{PeerKind, SessionId};

/// The rest of a worker's staged output is kept for `ROUTING`, which blocks route changes while it waits.
const MAX_STAGED_REQUEST_BYTES: usize = MAX_BATCH_BYTES / 2;

impl Relay {
    /// Writes session messages, routing messages, edits and fetches. Returns whether more may be due.
    pub fn write_requests(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool {
        let (slot, context) = (Slot::from(session), &mut node.context);
        if batch.has_capacity()
            && let Some(message) = self.unsent_messages.remove(&session)
        {
            batch.write_session_message(message);
        }
        if node.sessions[slot].has_relay_peer() {
            let mut body = Vec::new();
            while batch.has_capacity() && self.router.encode_message(context.now, session, &mut body) {
                batch.write_session_message(SessionMessage::Routing(&body));
                body.clear();
            }
        }
        // `GRANT` and `ROUTING` are outside the share, because a route change must not overtake them.
        let (has_records, is_local) = (
            self.forwarder.get_fan_out()[slot].has_record_backlog(),
            node.sessions.find_worker(slot).is_none(),
        );
        let session = &mut node.sessions[slot];
        session.handoff.blocks_route_changes = !is_local && !batch.has_capacity();
        let max_bytes = match is_local {
            true => usize::MAX,
            false => MAX_STAGED_REQUEST_BYTES.saturating_sub(session.handoff.staged_output.len()),
        };
        let is_subscriber = session.peer.as_ref().is_some_and(|peer| peer.kind == PeerKind::Subscriber);
        batch.with_limit(max_bytes, |batch| {
            session.shares.control.limit_output(batch, has_records, |batch| {
                if is_subscriber {
                    return self.forwarder.get_responder_mut(slot).write_cancellations(context, batch);
                }
                self.forwarder.write_edits(context, slot, batch);
                self.forwarder.write_fetches(context, slot, batch);
            })
        })
    }

    #[inline]
    pub fn has_unsent_grant(&self, session: SessionId) -> bool {
        matches!(self.unsent_messages.get(&session), Some(SessionMessage::Grant(_)))
    }

    /// Writes route changes and records, unless a worker can. Returns whether more is due.
    pub fn write_tracks(&mut self, node: &mut Node, slot: Slot, batch: &mut Batch<'_>) -> bool {
        let is_admitted = self.load_admission.is_admitted(slot);
        if is_admitted && node.sessions.find_worker(slot).is_some() {
            return false;
        }
        let route_changes = if is_admitted || self.try_admit(node, slot) {
            RouteChanges::Allowed
        } else {
            RouteChanges::Blocked
        };
        self.forwarder.write_tracks(&mut node.context, &node.sessions[slot], batch, route_changes)
    }

    /// Returns whether a subscriber that has had no track may be sent routes (L9).
    fn try_admit(&mut self, node: &mut Node, slot: Slot) -> bool {
        let (responder, store) =
            (&self.forwarder.get_fan_out()[slot], &self.forwarder.get_inbound_state().store);
        !responder.has_route_changes()
            || self
                .load_admission
                .try_admit(&node.context, slot, store, responder.get_state())
                .unwrap_or_else(|reason| {
                    node.pending_closes.push((node.sessions[slot].id, reason));
                    false
                })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbox::MAX_OUTBOX_BYTES;
    use crate::{CloseCode, Endpoint, RelayConfig, RelayCore, SessionEvent, SessionOptions, Timestamp};

    #[test]
    fn session_is_closed_only_if_messages_that_cannot_be_dropped_overflow() {
        let mut relay = RelayCore::new(Timestamp::ZERO, RelayConfig::new("relay".parse().unwrap()), 1);
        let [kept, closed] = [(); 2].map(|()| relay.open_session(Timestamp::ZERO, SessionOptions::default()));
        let (context, message) =
            (&mut relay.0.node.context, SessionMessage::Unknown { message_type: 0x7f, body: &[0; 1024] });
        for _ in 0..MAX_OUTBOX_BYTES / 1024 {
            context.try_send_message(kept.into(), message.clone());
            context.send_message(closed.into(), message.clone());
        }
        let now = Timestamp::ZERO + context.timers.heartbeat_interval;
        relay.handle_timeout(now);
        let closes = std::iter::from_fn(|| relay.poll_session_event()).filter_map(|event| match event {
            SessionEvent::Closed { session, reason, .. } => Some((session, reason.code)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(closes), [(closed, CloseCode::SendTimeout)]);
    }
}
