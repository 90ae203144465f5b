//! Starting, reconfiguring and draining a relay.

use std::time::Duration;

use super::role::Relay;
use crate::node::Node;
use crate::slot::Slot;
use crate::wire::PlaneKind;
use crate::{CloseCode, CloseReason, RelayConfig, Timestamp};

/// A relay becomes ready after this time even if a configured peer has not answered (L3). It
/// covers the four round trips of TCP, TLS, `HELLO` and claims on a 250 ms link.
pub(super) const START_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Phase {
    Starting {
        deadline: Timestamp,
    },
    Ready,
    /// `tail_deadline` is set while the last records of departed publishers may still be in transit.
    Draining {
        tail_deadline: Option<Timestamp>,
    },
}

impl Phase {
    pub fn get_deadline(self) -> Timestamp {
        match self {
            Self::Starting { deadline } | Self::Draining { tail_deadline: Some(deadline) } => deadline,
            Self::Ready | Self::Draining { tail_deadline: None } => Timestamp::MAX,
        }
    }
}

impl Relay {
    pub fn advance_phase(&mut self, node: &mut Node) {
        match self.phase {
            _ if node.now() < self.phase.get_deadline() => {}
            Phase::Starting { .. } => self.finish_start(node),
            _ => self.phase = Phase::Draining { tail_deadline: None },
        }
    }

    pub fn apply_config(&mut self, node: &mut Node) {
        for kind in PlaneKind::ALL {
            let plane = node.get_plane_mut(kind);
            (plane.timers, plane.limits) = (self.config.timers.clone(), self.config.limits.clone());
        }
        node.data.enforce_budget();
        for session in self.clients.keys().chain(self.neighbours.values()) {
            self.apply_policy(node, *session);
        }
        let transit_cost =
            if matches!(self.phase, Phase::Draining { .. }) { u32::MAX } else { self.config.transit_cost };
        self.router.update_config(node.now(), &RelayConfig { transit_cost, ..self.config.clone() });
        self.apply_routing_events(node);
    }

    pub fn start_drain(&mut self, node: &mut Node) {
        match self.phase {
            Phase::Draining { .. } => return,
            Phase::Starting { .. } => self.finish_start(node),
            Phase::Ready => {}
        }
        self.phase = Phase::Draining { tail_deadline: Some(node.now() + self.config.timers.grace_period) };
        self.apply_config(node);
        for session in self.clients.keys() {
            if node.sessions[Slot::from(*session).index()].get_peer().has_fallback {
                node.pending_closes.push((*session, self.describe_drain()));
            }
        }
    }

    pub fn describe_drain(&self) -> CloseReason {
        CloseReason::new(CloseCode::Draining, format!("relay {} is shutting down", self.config.id))
    }

    pub fn is_drained(&self, node: &Node) -> bool {
        let Phase::Draining { tail_deadline } = self.phase else { return false };
        let has_transit = self.neighbours.values().any(|session| {
            let interest = &node.data.get_channel(Slot::from(*session)).outbound.state.interest;
            interest.iter().any(|(origin, _)| origin != self.origin)
        });
        node.sessions.is_empty() || (tail_deadline.is_none() && !has_transit)
    }
}
