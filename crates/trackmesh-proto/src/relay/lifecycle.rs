//! Starting, reconfiguring and draining a relay.

use std::time::Duration;

use super::drain::Drain;
use super::role::Relay;
use crate::node::Node;
use crate::timer::Timer;
use crate::wire::PlaneKind;
use crate::{CloseCode, CloseReason, RelayConfig};

/// How often a draining relay checks what its sessions still lack.
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A relay becomes ready after this time (L3). It cannot know which neighbours and publishers will
/// dial it, so it allows them the longest redial delay and a handshake.
pub(super) const START_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) enum Phase {
    Starting,
    Ready,
    Draining(Drain),
}

impl Relay {
    pub fn advance_phase(&mut self, node: &mut Node) {
        match &mut self.phase {
            Phase::Starting => self.finish_start(node),
            Phase::Ready => {}
            Phase::Draining(drain) => {
                drain.advance(node, &self.planes[PlaneKind::Data]);
                node.context.start_timer(Timer::Phase, DRAIN_CHECK_INTERVAL);
            }
        }
    }

    pub fn apply_config(&mut self, node: &mut Node) {
        (node.context.timers, node.context.limits) = (self.config.timers.clone(), self.config.limits.clone());
        self.planes[PlaneKind::Data].enforce_cache_limit(&mut node.context);
        for session in node.sessions.iter().filter(|session| session.peer.is_some()) {
            self.apply_policy(node, session.id);
        }
        let transit_cost =
            if matches!(self.phase, Phase::Draining(_)) { u32::MAX } else { self.config.transit_cost };
        self.router.update_config(node.now(), &RelayConfig { transit_cost, ..self.config.clone() });
        self.apply_routing_events(node);
    }

    pub fn start_drain(&mut self, node: &mut Node) {
        match self.phase {
            Phase::Draining(_) => return,
            Phase::Starting => self.finish_start(node),
            Phase::Ready => {}
        }
        self.phase = Phase::Draining(Drain::Serving);
        node.context.start_timer(Timer::Phase, self.config.timers.grace_period);
        self.apply_config(node);
        for session in node.sessions.iter() {
            if self.admission.is_client(session.id) && session.get_peer().has_fallback {
                node.pending_closes.push((session.id, self.describe_drain()));
            }
        }
    }

    pub fn describe_drain(&self) -> CloseReason {
        CloseReason::new(CloseCode::Draining, format!("relay {} is shutting down", self.config.id))
    }

    pub fn is_drained(&self, node: &Node) -> bool {
        matches!(&self.phase, Phase::Draining(drain) if drain.is_complete(node, &self.planes[PlaneKind::Data]))
    }
}
