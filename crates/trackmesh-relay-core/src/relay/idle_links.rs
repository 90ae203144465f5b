//! Which links need no frequent heartbeats (L1, `journal/heartbeat-intervals.md`).

use std::time::Duration;

use super::role::Relay;
use crate::node::Node;
use crate::responder::Responder;
use crate::session::{HeartbeatNeed, SUSPICION_DELAY, Session};
use crate::slot::Slot;
use crate::{SessionId, Timestamp};

/// A relay with more links has most of them only as alternatives. The lower value lets small simulated meshes reach that.
const MAX_WATCHED_LINKS: usize = if cfg!(feature = "small-slices") { 2 } else { 8 };
/// How long all links keep frequent heartbeats after a sign of a failure. It covers the failover.
const ALERT_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct IdleLinks {
    /// The link that has frequent heartbeats even without interest, so that the relay notices its own isolation.
    /// While it is `None`, all have.
    sentinel: Option<SessionId>,
    alert_until: Timestamp,
}

impl Relay {
    /// Returns how soon this relay must notice that the neighbour of `session` has stopped.
    pub fn compute_link_need(&self, node: &Node, session: &Session, responder: &Responder) -> HeartbeatNeed {
        if self.idle_links.sentinel.is_none_or(|sentinel| sentinel == session.id)
            || self.has_requests(session.id.into())
        {
            HeartbeatNeed::Failover
        } else if responder.get_state().get_interest().is_empty() {
            HeartbeatNeed::Idle
        } else if node.sessions.is_dense()
            && self.forwarder.get_inbound_state().fan_in.iter_publishers().next().is_none()
        {
            HeartbeatNeed::Cleanup
        } else {
            HeartbeatNeed::Failover
        }
    }

    fn has_requests(&self, slot: Slot) -> bool {
        let requester = &self.forwarder.get_inbound_state().fan_in[slot];
        requester.count_unanswered_prefixes() > 0 || !requester.get_state().get_interest().is_empty()
    }

    /// Checks all idle links at once if one may soon be needed. One at a time, each that has failed would add a timeout.
    pub fn check_idle_links(&mut self, node: &mut Node) {
        let (now, sentinel) = (node.now(), self.idle_links.sentinel);
        let is_late = |session: &Session| {
            session.detector.get_silence(now) > session.get_expected_interval(node.timers()) + SUSPICION_DELAY
        };
        let is_needed =
            |session: &Session| Some(session.id) == sentinel || self.has_requests(session.id.into());
        if self.neighbours.len() <= MAX_WATCHED_LINKS
            || sentinel.is_some_and(|sentinel| node.find_slot(sentinel).is_none())
            || self.iter_neighbours(node).any(|session| is_late(session) && is_needed(session))
        {
            self.idle_links = IdleLinks { sentinel: None, alert_until: now + ALERT_DURATION };
            for &session in self.neighbours.values() {
                if !node.sessions[Slot::from(session)].heartbeats.get_local_request().is_zero() {
                    node.context.urgent.push(session.into());
                }
            }
        } else if sentinel.is_none() && now >= self.idle_links.alert_until {
            // A link with requests has the heartbeats in any case. Otherwise the neighbours share the sentinels evenly.
            let links = self.neighbours.iter().filter(|(_, id)| node.sessions[Slot::from(**id)].is_usable);
            let best =
                links.max_by_key(|(origin, id)| (self.has_requests((**id).into()), origin.0 ^ self.origin.0));
            self.idle_links.sentinel = best.map(|(_, id)| *id);
        }
    }
}
