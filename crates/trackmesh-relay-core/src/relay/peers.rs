//! Establishing a relay's sessions: their policies, duplicates, and token renewals.

use std::time::Duration;

use super::admission::check_relay;
use super::role::Relay;
use crate::context::Context;
use crate::node::Node;
use crate::requester::RequesterPolicy;
use crate::responder::ResponderPolicy;
use crate::routing::Peer;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Hello, SessionMessage};
use crate::{CloseCode, CloseReason, Limits, PeerKind, SessionId, check_source_priority};

/// Holds the resume cursors of about 20,000 tracks.
const MAX_CLIENT_RESUME_BYTES: usize = 2 << 20;

impl Relay {
    pub fn admit_peer(&mut self, node: &mut Node, id: SessionId, hello: &Hello) -> Result<(), CloseReason> {
        let (session, max_sessions) = (&node.sessions[Slot::from(id)], self.config.limits.max_sessions);
        // Clients cannot use up the sessions that links need.
        let client_count = if hello.kind == PeerKind::Relay { 0 } else { self.admission.count_clients() };
        if self.neighbours.len() + client_count >= max_sessions {
            return Err(CloseReason::new(
                CloseCode::TooManySessions,
                format!("`max_sessions` is {max_sessions}"),
            ));
        }
        if hello.kind == PeerKind::Relay {
            return check_relay(session, hello, self.origin);
        }
        let link_count = self.peak_neighbour_count.max(self.config.peer_count);
        if link_count + client_count >= self.config.session_descriptor_count {
            let detail =
                format!("the descriptor limit allows {client_count} clients beside {link_count} links");
            return Err(CloseReason::new(CloseCode::TooManySessions, detail));
        }
        self.authorize_client(node, id, &hello.token.0, hello.client_id)
    }

    fn authorize_client(
        &mut self,
        node: &mut Node,
        id: SessionId,
        token: &str,
        client_id: u64,
    ) -> Result<(), CloseReason> {
        let grant = self.admission.verify_client(&node.sessions[Slot::from(id)], token)?;
        self.count_token_session(node, id, grant.identity.session_limit, client_id)?;
        self.admission.set_grant(&mut node.context, &mut node.sessions[Slot::from(id)], grant);
        Ok(())
    }

    /// Derives an established session's policies from its grant and the configured limits.
    pub fn apply_policy(&mut self, node: &Node, id: SessionId) {
        let (slot, limits) = (Slot::from(id), &self.config.limits);
        let peer = node.sessions[slot].get_peer();
        let mut inbound = RequesterPolicy::for_relay(limits);
        let mut outbound = ResponderPolicy::for_relay(&node.context, peer.max_lag);
        let max_entries = limits.max_relay_entries.max(node.sessions[slot].max_announced_entries);
        (inbound.max_routes, outbound.max_prefixes) = (max_entries, max_entries);
        outbound.names_origins = peer.kind == PeerKind::Relay;
        outbound.denial = self.denials.build_policy(peer.kind, self.origin);
        outbound.reports_denials = true;
        outbound.measures_joins = peer.kind == PeerKind::Subscriber;
        if let Some(grant) = self.admission.get_grant(id) {
            inbound = RequesterPolicy {
                publish: grant.publish.clone(),
                max_source_priority: grant.max_source_priority,
                max_routes: limits.max_client_routes,
                omits_resume_cursors: true,
                is_client: true,
            };
            (outbound.subscribe, outbound.max_resume_bytes) =
                (grant.subscribe.clone(), MAX_CLIENT_RESUME_BYTES);
            (outbound.max_prefixes, outbound.max_fetches) =
                (limits.max_client_prefixes, limits.max_client_routes);
            outbound.max_edit_rate = Some(limits.max_client_edit_rate);
            if peer.kind == PeerKind::Publisher {
                self.forwarder.set_publisher(slot, &grant.publish, &peer.name);
            }
        }
        if let Some(max_entries) = peer.max_entries.filter(|_| peer.kind == PeerKind::Relay) {
            outbound.max_routes = max_entries as usize;
            self.forwarder.set_max_prefixes(slot, max_entries as usize);
        }
        self.forwarder.get_requester_mut(slot).set_policy(inbound);
        self.forwarder.get_responder_mut(slot).set_policy(outbound);
    }

    /// Tells the peer the current limits, unless the `HELLO` that will do so is still to be sent.
    pub fn announce_limits(&self, context: &mut Context, session: &mut Session) {
        if !session.has_sent_hello {
            return;
        }
        let Limits { max_relay_entries, max_client_prefixes, .. } = self.config.limits;
        session.max_announced_entries = session.max_announced_entries.max(max_relay_entries);
        let message = SessionMessage::Limits {
            max_entries: max_relay_entries as u64,
            max_share_prefixes: max_client_prefixes as u64,
            max_lag: session.options.max_lag,
        };
        context.send_message(session.id.into(), message);
    }

    pub fn set_max_lag(&self, node: &mut Node, id: SessionId, max_lag: Option<Duration>) {
        if let Some(slot) = node.find_slot(id)
            && std::mem::replace(&mut node.sessions[slot].options.max_lag, max_lag) != max_lag
        {
            self.announce_limits(&mut node.context, &mut node.sessions[slot]);
        }
    }

    /// Hands an established session to the router, unless a better one links the same two processes.
    pub fn add_neighbour(&mut self, node: &mut Node, id: SessionId) -> Result<(), CloseReason> {
        let (now, session) = (node.now(), &node.sessions[Slot::from(id)]);
        let peer = session.get_peer();
        let origin = peer.origin.expect("`check_relay` found an origin");
        if let Some(old_id) = self.neighbours.get(&origin).copied() {
            let old_session = &node.sessions[Slot::from(old_id)];
            let detail = format!("relays {} and {} already have a session", self.config.id, peer.name);
            let reason = CloseReason::new(CloseCode::DuplicateSession, detail);
            if old_session.is_usable && self.rank_session(old_session) > self.rank_session(session) {
                return Err(reason);
            }
            self.router.remove_neighbour(now, old_id);
            node.pending_closes.push((old_id, reason));
        }
        self.neighbours.insert(origin, id);
        self.peak_neighbour_count = self.peak_neighbour_count.max(self.neighbours.len());
        let peer = Peer {
            id: peer.name.parse().expect("`check_relay` parsed the id"),
            origin,
            is_edge: peer.is_edge,
            is_dialled: session.options.is_dialler,
        };
        self.router.add_neighbour(now, id, peer, session.get_link_cost());
        if self.hold_down_deadlines.get(&origin).is_some_and(|deadline| now < *deadline) {
            self.router.mark_neighbour_stalled(id);
        }
        self.denials.backups.handle_neighbour(&mut node.context, session);
        self.recalls.handle_neighbour(node, &self.router, id, origin);
        self.update_isolation(node);
        self.apply_routing_events(node);
        Ok(())
    }

    /// Both ends rank alike: first a session that the lower incarnation dialled, then the newer dial.
    fn rank_session(&self, session: &Session) -> (bool, u64) {
        let (peer, is_dialler) = (session.get_peer(), session.options.is_dialler);
        (
            is_dialler == (Some(self.origin) < peer.origin),
            if is_dialler { session.id.0 } else { peer.session_number },
        )
    }

    /// Follows each authorization of an established client.
    pub fn record_grant(&mut self, context: &crate::context::Context, id: SessionId) {
        let fan_in = &mut self.forwarder.get_supply_mut().fan_in;
        if let Some(grant) = self.admission.get_grant(id).filter(|_| fan_in.is_publisher(id.into())) {
            fan_in.grants.insert_grant(context, id.into(), grant.clone());
        }
    }

    pub fn close_revoked_sessions(&mut self, node: &mut Node) {
        let grants = &mut self.forwarder.get_supply_mut().fan_in.grants;
        grants.retain_grants(|identity| self.admission.check_identity(identity).is_ok());
        for session in node.sessions.iter() {
            if let Err(reason) = self.admission.check_token(session) {
                node.pending_closes.push((session.id, reason));
            }
        }
    }

    /// Replaces a client's grant, and cuts its interest to it. `GRANT` is the marker of that cut.
    pub fn renew_token(&mut self, node: &mut Node, id: SessionId, token: &str) -> Result<(), CloseReason> {
        let slot = Slot::from(id);
        self.forwarder.get_responder_mut(slot).check_edit_rate(node.now())?;
        let old_rights =
            self.admission.get_grant(id).map(|grant| (grant.publish.clone(), grant.max_source_priority));
        // A signature check, or a visit of every track, takes as long as a whole slice of other input.
        if let Err(reason) = self.authorize_client(node, id, token, node.sessions[slot].get_peer().client_id)
        {
            node.context.budget.exhaust();
            return refuse_token(node, id, reason);
        }
        self.origin_tracks.expired_publishers.remove_session(slot);
        self.apply_policy(node, id);
        let grant = self.admission.get_grant(id).expect("the client has been authorized");
        let inbound_state = self.forwarder.get_inbound_state();
        let has_new_rights = old_rights != Some((grant.publish.clone(), grant.max_source_priority));
        let iter_tracks = || {
            let tracks =
                inbound_state.fan_in[slot].iter_tracks().map(|inbound| &inbound_state.store[inbound.id]);
            tracks.take_while(|_| has_new_rights).filter(|track| !track.is_ended)
        };
        let source_priority = iter_tracks().map(|track| track.metadata.source.priority).max();
        check_source_priority(source_priority.unwrap_or(0), grant.max_source_priority)?;
        if let Some(path) =
            iter_tracks().map(|track| &track.path).filter(|path| !grant.publish.covers(path)).min()
        {
            return Err(CloseReason::new(
                CloseCode::Unauthorized,
                format!("track {path} is outside the renewed publish grant"),
            ));
        }
        let message = SessionMessage::PublishGrant(grant.publish.clone());
        if inbound_state.fan_in.is_publisher(slot)
            && message.count_body_bytes() <= crate::limits::MAX_MESSAGE_BYTES
        {
            node.context.send_message(slot, message);
        }
        self.forwarder.restrict_interest(&mut node.context, slot, &grant.subscribe)?;
        self.unsent_messages.insert(id, SessionMessage::Grant(grant.subscribe.clone()));
        self.record_grant(&node.context, id);
        node.context.budget.exhaust();
        Ok(())
    }
}

/// Answers a `TOKEN` that is not accepted. An error closes the session of a client that would keep waiting for `GRANT`.
fn refuse_token(node: &mut Node, session: SessionId, reason: CloseReason) -> Result<(), CloseReason> {
    if !node.sessions[Slot::from(session)].get_peer().accepts_token_refusal {
        return Err(reason);
    }
    node.context.statistics.increment(Counter::RenewalsRefused);
    node.context.send_message(session.into(), SessionMessage::TokenRefused(reason));
    Ok(())
}
