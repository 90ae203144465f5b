//! Starting, reconfiguring and draining a relay.

use std::time::Duration;

use super::role::Relay;
use crate::node::Node;
use crate::slot::Slot;
use crate::wire::PlaneKind;
use crate::{CloseCode, CloseReason, RelayConfig, Timestamp};

/// How often a draining relay checks what its sessions still lack.
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A relay becomes ready after this time (L3). It cannot know which neighbours and publishers will
/// dial it, so it allows them the longest redial delay and a handshake.
pub(super) const START_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Phase {
    Starting {
        deadline: Timestamp,
    },
    Ready,
    /// `is_flushing` once clients have had the grace period to move, and orphans are no longer needed.
    Draining {
        next_check_at: Timestamp,
        is_flushing: bool,
    },
}

impl Phase {
    pub fn get_deadline(self) -> Timestamp {
        match self {
            Self::Starting { deadline } | Self::Draining { next_check_at: deadline, .. } => deadline,
            Self::Ready => Timestamp::MAX,
        }
    }
}

impl Relay {
    pub fn advance_phase(&mut self, node: &mut Node) {
        match self.phase {
            _ if node.now() < self.phase.get_deadline() => {}
            Phase::Starting { .. } => self.finish_start(node),
            Phase::Ready => {}
            Phase::Draining { is_flushing, .. } => {
                if !is_flushing {
                    self.drain_offsets =
                        node.sessions.iter().map(|(_, session)| (session.id, None)).collect();
                }
                let is_flushing = !self.has_only_copies(node);
                self.phase =
                    Phase::Draining { next_check_at: node.now() + DRAIN_CHECK_INTERVAL, is_flushing };
                self.check_drain_offsets(node);
            }
        }
    }

    /// The records of a departed publisher exist only here, so each peer must catch up and confirm once.
    fn check_drain_offsets(&mut self, node: &Node) {
        self.drain_offsets.retain(|id, offset| {
            let Some(slot) = node.find_slot(*id) else { return false };
            let session = &node.sessions[slot.index()];
            if self.planes[PlaneKind::Data].get_fan_out()[slot].is_caught_up() {
                offset.get_or_insert(session.detector.count_sent_bytes());
            }
            session.is_usable
                && offset.is_none_or(|offset| session.detector.count_acknowledged_bytes() < offset)
        });
    }

    pub fn apply_config(&mut self, node: &mut Node) {
        (node.context.timers, node.context.limits) = (self.config.timers.clone(), self.config.limits.clone());
        self.planes[PlaneKind::Data].enforce_cache_limit(&mut node.context);
        for (_, session) in node.sessions.iter().filter(|(_, session)| session.peer.is_some()) {
            self.apply_policy(node, session.id);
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
        self.phase = Phase::Draining {
            next_check_at: node.now() + self.config.timers.grace_period,
            is_flushing: false,
        };
        self.apply_config(node);
        for session in self.clients.keys() {
            if node.sessions[Slot::from(*session).index()].get_peer().has_fallback {
                node.pending_closes.push((*session, self.describe_drain()));
            }
        }
    }

    fn has_only_copies(&self, node: &Node) -> bool {
        self.planes[PlaneKind::Data].get_supply().local_tracks.has_only_copies(&node.context)
    }

    pub fn describe_drain(&self) -> CloseReason {
        CloseReason::new(CloseCode::Draining, format!("relay {} is shutting down", self.config.id))
    }

    pub fn is_drained(&self, node: &Node) -> bool {
        let Phase::Draining { is_flushing, .. } = self.phase else { return false };
        let has_transit = self.neighbours.values().any(|session| {
            let interest =
                self.planes[PlaneKind::Data].get_fan_out()[Slot::from(*session)].get_state().get_interest();
            interest.iter().any(|(origin, _)| origin != self.origin.into())
        });
        let is_flushed = is_flushing && self.drain_offsets.is_empty() && !has_transit;
        !self.has_only_copies(node) && (node.sessions.is_empty() || is_flushed)
    }
}
