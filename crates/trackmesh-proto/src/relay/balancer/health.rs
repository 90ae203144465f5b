//! Telling peers that this relay is a bottleneck for all of them (R9).

use std::time::Duration;

use super::sample::{MIN_SAMPLED_LAG, SAMPLE_DURATION};
use crate::SessionId;
use crate::context::Context;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::session::SessionTable;
use crate::slot::Slot;
use crate::wire::{Chunk, Health, SessionMessage};

/// Returns whether the relay has been short of CPU or paused during the last sample.
pub(super) fn is_short_of_cpu(context: &Context) -> bool {
    !context.local_health.is_healthy_since(context.now.saturating_sub(SAMPLE_DURATION))
}

/// Returns whether the relay has been paused for over a quarter of the last two samples. A process that is throttled
/// by signals, or whose virtual CPU is stolen, has many short pauses and little time in the run queue.
fn is_throttled(context: &Context) -> bool {
    context.local_health.sum_pauses(context.now.saturating_sub(2 * SAMPLE_DURATION)) > SAMPLE_DURATION / 2
}

/// Returns the position of `session` in the sorted `sessions`, scaled to the range of a byte.
fn find_rank(sessions: &[SessionId], session: SessionId) -> Option<u8> {
    sessions.binary_search(&session).ok().map(|index| ((256 * index + 128) / sessions.len()) as u8)
}

impl Relay {
    /// Sends `HEALTH` to each peer for which it has changed, and records that of each neighbour.
    pub fn report_health(&mut self, Node { context, sessions, .. }: &mut Node) {
        let (lagging_readers, shared_lag) =
            self.measure_output_lag(context, self.neighbours.values().copied());
        let lagging_subscribers = self.list_lagging_subscribers(context, sessions);
        self.balancer.has_saturated_upstreams = self.has_saturated_upstreams(sessions);
        let (now, balancer) = (context.now, &mut self.balancer);
        let is_short_of_cpu = is_short_of_cpu(context) || is_throttled(context);
        for &session in self.neighbours.values() {
            let peer_health = sessions[Slot::from(session)].peer_health;
            balancer.histories.entry(session).or_default().record_peer_health(peer_health);
        }
        // Queues that skip or expire are empty for a moment, all at once.
        balancer.uplink_full_until = balancer.uplink_full_until.max(now + shared_lag);
        for session in sessions.iter_mut().filter(|session| session.peer.is_some()) {
            let full_uplink_rank = match session.has_relay_peer() {
                true => (now < balancer.uplink_full_until)
                    .then(|| find_rank(&lagging_readers, session.id).unwrap_or(u8::MAX)),
                false => find_rank(&lagging_subscribers, session.id),
            };
            let has_saturated_upstreams = balancer.has_saturated_upstreams;
            let health = Health { is_short_of_cpu, has_saturated_upstreams, full_uplink_rank };
            if std::mem::replace(&mut session.reported_health, health) != health {
                context.send_message(session.id.into(), SessionMessage::Health(health));
            }
        }
    }

    /// Lists the subscribers whose records lag, in order, if they are the majority and the cause may be the uplink (L8).
    fn list_lagging_subscribers(&self, context: &Context, sessions: &SessionTable) -> Vec<SessionId> {
        let clients = sessions.iter().filter(|session| session.peer.is_some() && !session.has_relay_peer());
        (!is_short_of_cpu(context) && !is_throttled(context))
            .then(|| {
                self.measure_output_lag(
                    context,
                    Vec::from_iter(clients.map(|session| session.id)).into_iter(),
                )
            })
            .filter(|(_, shared_lag)| !shared_lag.is_zero())
            .map_or_else(Vec::new, |(subscribers, _)| subscribers)
    }

    /// Lists the `peers` whose records lag, in order. Also returns the lag that more than half of those with interest
    /// in records have, and at least two.
    fn measure_output_lag(
        &self,
        context: &Context,
        peers: impl Iterator<Item = SessionId> + Clone,
    ) -> (Vec<SessionId>, Duration) {
        let (fan_out, store) = (self.forwarder.get_fan_out(), &self.forwarder.get_inbound_state().store);
        let responders = peers.map(|session| (session, &fan_out[session.into()]));
        let (mut sessions, mut lags): (Vec<_>, Vec<_>) = (responders.clone())
            .map(|(session, responder)| (session, responder.estimate_lag(context.now, store)))
            .filter(|(_, lag)| Chunk::encode_delay(*lag) >= MIN_SAMPLED_LAG)
            .unzip();
        let readers = responders.filter(|(_, responder)| {
            !lags.is_empty()
                && responder.get_state().get_interest().iter().any(|(scope, _)| scope.has_records())
        });
        let median_index = (readers.count() / 2).max(1);
        sessions.sort_unstable();
        lags.sort_unstable();
        (sessions, lags.into_iter().nth_back(median_index).unwrap_or_default())
    }
}
