//! Starting, reconfiguring and draining a relay.

use crate::SessionId;
use crate::Timestamp;
use crate::context::Context;
use crate::wire::SessionMessage;
use std::time::Duration;

use super::drain::Drain;
use super::role::Relay;
use crate::node::Node;
use crate::timer::Timer;
use crate::{Limits, RelayConfig};

/// How often a draining relay checks what its sessions still lack.
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A relay becomes ready after this time (L3). It cannot know which neighbours and publishers will
/// dial it, so it allows them the longest redial delay and a handshake.
pub(super) const START_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) enum Phase {
    Starting,
    Ready,
    /// The process exits at the latest at this time.
    Draining(Drain, Timestamp),
}

impl Relay {
    pub fn advance_phase(&mut self, node: &mut Node) {
        match &mut self.phase {
            Phase::Starting => self.finish_start(node),
            Phase::Ready => {}
            Phase::Draining(drain, _) => {
                let was_rejoining = matches!(drain, Drain::Rejoining);
                drain.advance(node, &self.forwarder);
                node.context.start_timer(Timer::Phase, DRAIN_CHECK_INTERVAL);
                if was_rejoining {
                    self.neighbours.values().for_each(|link| self.send_goaway(&mut node.context, *link));
                }
            }
        }
    }

    pub fn apply_config(&mut self, node: &mut Node) {
        let get_announced = |limits: &Limits| (limits.max_relay_entries, limits.max_client_prefixes);
        if get_announced(&node.context.limits) != get_announced(&self.config.limits) {
            node.sessions.iter_mut().for_each(|session| self.announce_limits(&mut node.context, session));
        }
        (node.context.timers, node.context.limits) = (self.config.timers.clone(), self.config.limits.clone());
        self.schedule_isolation(&mut node.context);
        self.forwarder.enforce_cache_limit(&mut node.context);
        self.denials.set_prefixes(node, &mut self.forwarder, &self.config.denied_prefixes);
        for session in node.sessions.iter().filter(|session| session.peer.is_some()) {
            self.apply_policy(node, session.id);
        }
        self.apply_transit_cost(node);
    }

    pub fn apply_transit_cost(&mut self, node: &mut Node) {
        let transit_cost = match self.phase {
            Phase::Draining(..) => u32::MAX,
            _ => self.config.transit_cost.saturating_add(self.balancer.host_monitor.get_added_cost()),
        };
        self.router.update_config(node.now(), &RelayConfig { transit_cost, ..self.config.clone() });
        self.apply_routing_events(node);
    }

    pub fn start_drain(&mut self, node: &mut Node, timeout: Duration) {
        match self.phase {
            Phase::Draining(..) => return,
            Phase::Starting => self.finish_start(node),
            Phase::Ready => {}
        }
        self.phase = Phase::Draining(Drain::Serving, node.now() + timeout);
        node.context.start_timer(Timer::Phase, self.config.timers.grace_period);
        self.apply_config(node);
        for session in node.sessions.iter().filter(|session| session.peer.is_some()) {
            self.send_goaway(&mut node.context, session.id);
        }
    }

    /// Tells a peer that this relay drains, if it does.
    pub fn send_goaway(&self, context: &mut Context, session: SessionId) {
        if let Phase::Draining(drain, deadline) = &self.phase
            && !(matches!(drain, Drain::Rejoining) && self.neighbours.values().any(|link| *link == session))
        {
            context.send_message(
                session.into(),
                SessionMessage::GoAway { deadline: deadline.duration_since(context.now) },
            );
        }
    }

    /// Must follow each change of the usable links.
    pub fn update_isolation(&mut self, node: &mut Node) {
        self.has_had_link = true;
        let is_ready = matches!(self.phase, Phase::Ready);
        self.origin_tracks.leaves.update_links(node, &self.neighbours, is_ready);
        if !self.iter_neighbours(node).any(|session| session.is_usable) {
            self.isolated_at.get_or_insert(node.now());
            self.schedule_isolation(&mut node.context);
        } else if self.isolated_at.take().is_some() {
            node.context.start_timer(Timer::Tombstones, node.context.timers.retention);
            if let Phase::Draining(drain, _) = &mut self.phase {
                *drain = Drain::Rejoining;
                node.context.start_timer(Timer::Phase, self.config.timers.grace_period);
            }
        }
    }

    /// Sets a timer, so that the clock of an idle relay passes the isolation deadline.
    pub fn schedule_isolation(&self, context: &mut Context) {
        context.timer_table.set(Timer::Isolation, self.get_isolation_deadline());
        if let Some(time) = self.isolated_at.filter(|_| !self.is_standalone()) {
            let deadline = context.now.max(time + context.timers.tombstone_duration);
            context.timer_table.set_if_earlier(Timer::Recall, deadline);
        }
    }

    fn get_isolation_deadline(&self) -> Timestamp {
        let timeout = self.config.isolation_timeout.filter(|_| !self.is_standalone());
        self.isolated_at.zip(timeout).map_or(Timestamp::MAX, |(time, timeout)| time + timeout)
    }

    /// Before the first link, `isolation_timeout` has nothing to bridge.
    pub fn is_isolated(&self, now: Timestamp) -> bool {
        let deadline = self.get_isolation_deadline();
        now >= deadline || (deadline < Timestamp::MAX && !self.has_had_link)
    }

    /// Returns whether this relay neither dials another nor has had a link.
    pub fn is_standalone(&self) -> bool {
        self.config.peer_count == 0 && !self.has_had_link
    }

    pub fn is_drained(&self, node: &Node) -> bool {
        matches!(&self.phase, Phase::Draining(drain, deadline)
            if drain.is_complete(node, &self.forwarder) && !self.is_awaiting_link(node, *deadline))
    }

    /// A stop that no neighbour observes is a crash for the mesh (D12), so a drain outlasts a break of the last link,
    /// while `deadline` leaves time to serve the neighbour that returns.
    fn is_awaiting_link(&self, node: &Node, deadline: Timestamp) -> bool {
        self.isolated_at.is_some_and(|time| node.now() < time + node.timers().retention)
            && node.now() + node.timers().close_timeout < deadline
            && self.origin_tracks.leaves.has_broken_link()
    }
}
