//! Who may have a session, and what a client's token permits.

use std::time::Duration;

use super::lifecycle::Phase;
use super::role::Relay;
use crate::node::Node;
use crate::requester::RequesterPolicy;
use crate::responder::ResponderPolicy;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{Hello, PlaneKind, SessionMessage};
use crate::{CloseCode, CloseReason, Credential, PeerKind, PrefixSet, RelayId, SessionId, Timestamp};

/// Holds the resume cursors of about 20,000 tracks.
const MAX_CLIENT_RESUME_BYTES: usize = 2 << 20;

/// What a client may do.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Grant {
    pub publish: PrefixSet,
    pub subscribe: PrefixSet,
    /// Time until the session closes with `token_expired`, unless the token is renewed.
    pub lifetime: Option<Duration>,
}

impl Grant {
    /// Returns a grant of every path that never expires.
    pub fn unrestricted() -> Self {
        Self { publish: PrefixSet::all(), subscribe: PrefixSet::all(), lifetime: None }
    }
}

/// Checks the tokens of clients whose credential is [`Credential::Anonymous`].
pub trait Authorizer: Send + Sync {
    /// Returns the grant of `token`, which is empty if the client presented none.
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason>;
}

/// An admitted publisher, subscriber or watcher.
pub(super) struct Client {
    grant: Grant,
    expires_at: Timestamp,
}

impl Relay {
    pub fn admit_peer(&mut self, node: &Node, id: SessionId, hello: &Hello) -> Result<(), CloseReason> {
        let (session, max_sessions) =
            (&node.sessions[Slot::from(id).index()], self.config.limits.max_sessions);
        // Clients cannot use up the sessions that links need.
        let client_count = if hello.kind == PeerKind::Relay { 0 } else { self.clients.len() };
        if self.neighbours.len() + client_count >= max_sessions {
            return Err(CloseReason::new(
                CloseCode::TooManySessions,
                format!("`max_sessions` is {max_sessions}"),
            ));
        }
        if hello.kind == PeerKind::Relay {
            return self.check_relay(session, hello);
        }
        if hello.has_fallback && matches!(self.phase, Phase::Draining { .. }) {
            return Err(self.describe_drain());
        }
        self.authorize_client(node.now(), session, &hello.token.0)
    }

    fn check_relay(&self, session: &Session, hello: &Hello) -> Result<(), CloseReason> {
        let id = hello.name.parse::<RelayId>().map_err(|error| CloseReason::violation(error.to_string()))?;
        let (code, detail) = match &session.options.credential {
            Credential::Anonymous => {
                (CloseCode::Unauthenticated, format!("relay {id} presented no certificate"))
            }
            Credential::Relay(certified_id) if *certified_id != id => (
                CloseCode::IdentityMismatch,
                format!("relay {id} presented the certificate of {certified_id}"),
            ),
            _ if hello.origin.is_none() => {
                (CloseCode::ProtocolViolation, format!("relay {id} has `origin` 0"))
            }
            _ if hello.origin == Some(self.origin) => {
                (CloseCode::SelfDial, format!("relay {id} dialled its own address"))
            }
            _ => return Ok(()),
        };
        Err(CloseReason::new(code, detail))
    }

    fn authorize_client(
        &mut self,
        now: Timestamp,
        session: &Session,
        token: &str,
    ) -> Result<(), CloseReason> {
        let grant = match (&session.options.credential, &self.authorizer) {
            // A relay's certificate already gives access to every track.
            (Credential::Trusted | Credential::Relay(_), _) => Grant::unrestricted(),
            (Credential::Anonymous, Some(authorizer)) => authorizer.authorize(token)?,
            (Credential::Anonymous, None) => {
                return Err(CloseReason::new(CloseCode::Unauthenticated, "this relay has no token keys"));
            }
        };
        self.remove_client(session.id);
        let expires_at = grant.lifetime.map_or(Timestamp::MAX, |lifetime| now + lifetime);
        self.token_deadlines.insert((expires_at, session.id));
        self.clients.insert(session.id, Client { grant, expires_at });
        Ok(())
    }

    pub fn remove_client(&mut self, session: SessionId) {
        if let Some(client) = self.clients.remove(&session) {
            self.token_deadlines.remove(&(client.expires_at, session));
        }
    }

    /// Derives an established session's policies from its grant and the configured limits.
    pub fn apply_policy(&mut self, node: &Node, id: SessionId) {
        let (slot, limits) = (Slot::from(id), &self.config.limits);
        let peer = node.sessions[slot.index()].get_peer();
        let mut inbound = RequesterPolicy::for_relay(limits);
        let mut outbound = ResponderPolicy::for_relay(&node.context, peer.max_lag);
        outbound.names_origins = peer.kind == PeerKind::Relay;
        outbound.measures_joins = peer.kind == PeerKind::Subscriber;
        if let Some(Client { grant, .. }) = self.clients.get(&id) {
            inbound = RequesterPolicy {
                publish: grant.publish.clone(),
                max_routes: limits.max_client_routes,
                omits_resume_cursors: true,
            };
            (outbound.subscribe, outbound.max_resume_bytes) =
                (grant.subscribe.clone(), MAX_CLIENT_RESUME_BYTES);
            (outbound.max_prefixes, outbound.max_fetches) =
                (limits.max_client_prefixes, limits.max_client_routes);
            outbound.max_edit_rate = Some(limits.max_client_edit_rate);
            if peer.kind == PeerKind::Publisher {
                self.planes[PlaneKind::Data].set_publisher(slot, &grant.publish, &peer.name);
            }
        }
        for plane in &mut self.planes {
            plane.get_requester_mut(slot).set_policy(inbound.clone());
            plane.get_responder_mut(slot).set_policy(outbound.clone());
        }
    }

    /// Hands an established session to the router, unless a better one links the same two processes.
    pub fn add_neighbour(&mut self, node: &mut Node, id: SessionId) -> Result<(), CloseReason> {
        let (now, session) = (node.now(), &node.sessions[Slot::from(id).index()]);
        let peer = session.get_peer();
        let origin = peer.origin.expect("`check_relay` found an origin");
        if let Some(old_id) = self.neighbours.get(&origin).copied() {
            let old_session = &node.sessions[Slot::from(old_id).index()];
            let detail = format!("relays {} and {} already have a session", self.config.id, peer.name);
            let reason = CloseReason::new(CloseCode::DuplicateSession, detail);
            if old_session.is_usable && self.rank_session(old_session) > self.rank_session(session) {
                return Err(reason);
            }
            self.router.remove_neighbour(now, old_id);
            node.pending_closes.push((old_id, reason));
        }
        self.neighbours.insert(origin, id);
        let relay_id = peer.name.parse().expect("`check_relay` parsed the id");
        self.router.add_neighbour(now, id, relay_id, origin, session.get_link_cost());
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

    /// Replaces a client's grant, and cuts its interest to it. `GRANT` is the marker of that cut.
    pub fn renew_token(&mut self, node: &mut Node, id: SessionId, token: &str) -> Result<(), CloseReason> {
        let slot = Slot::from(id);
        self.planes[PlaneKind::Data].get_responder_mut(slot).check_edit_rate(node.now())?;
        self.authorize_client(node.now(), &node.sessions[slot.index()], token)?;
        self.apply_policy(node, id);
        let grant = &self.clients[&id].grant;
        let supply = self.planes[PlaneKind::Data].get_supply();
        let tracks = supply.fan_in[slot].iter_tracks().map(|inbound| &supply.store[inbound.id]);
        if let Some(path) = tracks
            .filter(|track| !track.is_ended && !grant.publish.covers(&track.path))
            .map(|track| &track.path)
            .min()
        {
            return Err(CloseReason::new(
                CloseCode::Unauthorized,
                format!("track {path} is outside the renewed publish grant"),
            ));
        }
        for plane in &mut self.planes {
            plane.restrict_interest(&mut node.context, slot, &grant.subscribe)?;
        }
        self.unsent_messages.insert(id, SessionMessage::Grant(grant.subscribe.clone()));
        Ok(())
    }

    pub fn expire_tokens(&mut self, node: &mut Node) {
        let expired = self.token_deadlines.iter().take_while(|(deadline, _)| *deadline <= node.context.now);
        let describe = || CloseReason::new(CloseCode::TokenExpired, "the token expired and was not renewed");
        node.pending_closes.extend(expired.map(|(_, session)| (*session, describe())));
    }
}
