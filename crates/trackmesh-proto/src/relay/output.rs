//! The order of a relay's output to one session, after the markers.

use super::role::Relay;
use crate::SessionId;
use crate::batch::Batch;
use crate::budget::WorkBudget;
use crate::context::Context;
use crate::node::Node;
use crate::responder::RouteChanges;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::SessionMessage;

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
        let has_records = self.forwarder.get_fan_out()[slot].has_queued_records();
        node.sessions[slot].shares.control.limit_output(batch, has_records, |batch| {
            self.forwarder.write_edits(context, slot, batch);
            self.forwarder.write_fetches(context, slot, batch);
        })
    }

    /// Writes route changes and records. Returns whether more is due.
    pub fn write_tracks(&mut self, node: &mut Node, slot: Slot, batch: &mut Batch<'_>) -> bool {
        let is_admitted = self.load_admission.is_admitted(slot) || self.try_admit(node, slot);
        let (context, window) = (&mut node.context, &mut self.route_windows[slot]);
        // Edits must not starve joins.
        context.budget = WorkBudget::default();
        let window_deadline = window.as_ref().and_then(|window| window.get_blocking_deadline(context.now));
        let route_changes = if window_deadline.is_none() && is_admitted {
            RouteChanges::Allowed
        } else {
            RouteChanges::Blocked
        };
        let has_more =
            self.forwarder.poll_transmit(context, slot, batch, route_changes) || !batch.has_capacity();
        let responder = &self.forwarder.get_fan_out()[slot];
        let stream_bytes = node.sessions[slot].detector.count_sent_bytes() + batch.len() as u64;
        if let Some(window) = window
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
        has_more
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

    /// Wakes a session whose route window may have opened (E9).
    pub fn wake_route_changes(&self, context: &mut Context, slot: Slot) {
        if self.forwarder.get_fan_out()[slot].has_route_changes() {
            context.urgent.push(slot);
        }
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
