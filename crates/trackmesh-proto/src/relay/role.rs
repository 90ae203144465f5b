//! The relay's state, and its reactions to session, plane and routing events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::admission::{Authorizer, Client};
use super::demand::Demand;
use super::lifecycle::{Phase, START_TIMEOUT};
use super::listing_waits::{ListingKey, ListingWaits};
use super::origin::LocalOrigin;
use crate::engine::{Role, reject_message};
use crate::node::Node;
use crate::plane::PlaneEvent;
use crate::routing::{Router, RoutingEvent, Upstream};
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{Edit, Hello, PlaneKind, SessionMessage};
use crate::{
    CloseReason, OriginId, PeerKind, Prefix, PrefixSet, RelayConfig, SessionEvent, SessionId, Timers,
    Timestamp,
};

pub(super) struct Relay {
    pub config: RelayConfig,
    pub origin: OriginId,
    pub phase: Phase,
    is_transit_enabled: bool,
    /// While draining: the sessions that may still lack records, with the offset at which they have all.
    pub drain_offsets: BTreeMap<SessionId, Option<u64>>,
    pub router: Router,
    pub authorizer: Option<Arc<dyn Authorizer>>,
    /// The one session with each neighbouring relay process.
    pub neighbours: BTreeMap<OriginId, SessionId>,
    /// Until when the link to each neighbour whose session has timed out counts as intermittent.
    hold_down_deadlines: FxHashMap<OriginId, Timestamp>,
    pub clients: FxHashMap<SessionId, Client>,
    pub token_deadlines: BTreeSet<(Timestamp, SessionId)>,
    /// For each session, the `GRANT` or `LINK_COST` that is still to be sent.
    pub unsent_messages: BTreeMap<SessionId, SessionMessage<'static>>,
    /// Indexed by plane.
    demands: [Demand; 2],
    /// Indexed by plane.
    listing_waits: [ListingWaits; 2],
    local_origin: LocalOrigin,
}

impl Relay {
    pub fn new(node: &mut Node, config: RelayConfig) -> Self {
        let origin = node.data.local_origin;
        PlaneKind::ALL
            .into_iter()
            .for_each(|kind| node.get_plane_mut(kind).set_upstream(origin, Upstream::Local));
        let mut relay = Self {
            router: Router::new(node.now(), &config, origin),
            config,
            origin,
            phase: Phase::Starting { deadline: node.now() + START_TIMEOUT },
            is_transit_enabled: false,
            drain_offsets: BTreeMap::new(),
            authorizer: None,
            neighbours: BTreeMap::new(),
            hold_down_deadlines: FxHashMap::default(),
            clients: FxHashMap::default(),
            token_deadlines: BTreeSet::new(),
            unsent_messages: BTreeMap::new(),
            demands: Default::default(),
            listing_waits: Default::default(),
            local_origin: LocalOrigin::default(),
        };
        relay.apply_routing_events(node);
        relay
    }

    pub fn iter_neighbours<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Session> {
        self.neighbours.values().map(|session| &node.sessions[Slot::from(*session).index()])
    }

    fn is_neighbour(&self, session: &Session) -> bool {
        session.peer.as_ref().is_some_and(|peer| self.neighbours.get(&peer.origin) == Some(&session.id))
    }

    pub fn set_link_cost(&mut self, node: &mut Node, id: SessionId, cost: Option<u32>) {
        let Some(slot) = node.find_slot(id).filter(|_| !self.clients.contains_key(&id)) else { return };
        let session = &mut node.sessions[slot.index()];
        session.options.link_cost = cost;
        if session.has_sent_hello {
            self.unsent_messages.insert(id, SessionMessage::LinkCost(cost));
            node.writable.push(slot);
        }
        if self.is_neighbour(session) {
            self.router.set_link_cost(node.data.now, id, session.get_link_cost());
            self.apply_routing_events(node);
        }
    }

    /// Carries the router's decisions over to the planes. It follows every call that changes the router.
    pub fn apply_routing_events(&mut self, node: &mut Node) {
        while let Some(event) = self.router.poll_event() {
            let (origin, has_new_claims) = match event {
                RoutingEvent::UpstreamChanged { origin } => (origin, false),
                RoutingEvent::ClaimsChanged { origin } | RoutingEvent::OriginForgotten { origin } => {
                    (origin, true)
                }
                RoutingEvent::RelayIdClash { id } => {
                    node.events.push_back(SessionEvent::RelayIdClash { id });
                    continue;
                }
            };
            for kind in PlaneKind::ALL.into_iter().filter(|_| origin != self.origin) {
                let (plane, demand) = (node.get_plane_mut(kind), &mut self.demands[kind as usize]);
                match (kind, plane.get_upstream(origin), self.router.get_upstream(origin)) {
                    (PlaneKind::Data, Upstream::Session(old), target @ Upstream::Session(new))
                        if old != new && self.router.has_path_through(origin, old) =>
                    {
                        plane.start_handover(origin, old.into(), target)
                    }
                    (_, _, Upstream::Unreachable) => {
                        plane.set_upstream(origin, Upstream::Unreachable);
                        plane.set_standbys_loop_free(
                            origin,
                            self.router.are_upstreams_loop_free(plane.now, origin),
                        );
                    }
                    (_, _, target) => plane.set_upstream(origin, target),
                }
                if has_new_claims {
                    demand.apply_claims(plane, &self.router, origin);
                }
                self.listing_waits[kind as usize].release(plane, demand, origin, &Prefix::root());
            }
        }
        while let Some(session) = self.router.poll_writable() {
            node.writable.push(session.into());
        }
        if !self.is_transit_enabled && self.router.count_synced_neighbours() >= self.config.peer_count {
            self.enable_transit(node);
        }
    }

    fn enable_transit(&mut self, node: &mut Node) {
        if !std::mem::replace(&mut self.is_transit_enabled, true) {
            self.router.enable_transit(node.now());
            self.apply_routing_events(node);
        }
    }

    /// Lets clients' listings finish, and paths through this relay be advertised (L3).
    pub fn finish_start(&mut self, node: &mut Node) {
        self.phase = Phase::Ready;
        for kind in PlaneKind::ALL {
            self.listing_waits[kind as usize].enable(node.get_plane_mut(kind), &self.demands[kind as usize]);
        }
        self.enable_transit(node);
    }
}

impl Role for Relay {
    const IS_CLIENT: bool = false;

    fn build_hello(&self, session: &Session) -> Hello {
        let is_for_client = self.clients.contains_key(&session.id);
        Hello {
            origin: self.origin,
            session_number: session.id.0,
            link_cost: session.options.link_cost,
            max_lag: session.options.max_lag,
            admin_address: if is_for_client { String::new() } else { self.config.admin_address.clone() },
            ..Hello::new(PeerKind::Relay, self.config.id.as_str())
        }
    }

    fn accept_hello(
        &mut self,
        node: &mut Node,
        session: SessionId,
        hello: &Hello,
    ) -> Result<(), CloseReason> {
        self.admit_peer(node, session, hello)
    }

    fn handle_established(&mut self, node: &mut Node, session: SessionId) -> Result<(), CloseReason> {
        self.apply_policy(node, session);
        match node.sessions[Slot::from(session).index()].get_peer().kind {
            PeerKind::Relay => return self.add_neighbour(node, session),
            PeerKind::Publisher => {
                node.data.request_edit(session.into(), Edit::between(&PrefixSet::new(), &PrefixSet::all()))
            }
            PeerKind::Subscriber => {}
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        node: &mut Node,
        id: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let (now, session) = (node.now(), &mut node.sessions[Slot::from(id).index()]);
        match (message, self.is_neighbour(session)) {
            (SessionMessage::Token(token), false) => return self.renew_token(node, id, &token.0),
            (SessionMessage::Routing(body), true) => {
                let result = self.router.handle_message(now, id, body);
                self.apply_routing_events(node);
                return result;
            }
            (SessionMessage::LinkCost(cost), true) => {
                session.peer.as_mut().expect("a neighbour is established").link_cost = cost;
                self.router.set_link_cost(now, id, session.get_link_cost());
                self.apply_routing_events(node);
            }
            (message, _) => return Err(reject_message(&message)),
        }
        Ok(())
    }

    fn handle_plane_event(&mut self, node: &mut Node, kind: PlaneKind, event: PlaneEvent) {
        let (demand, waits) = (&mut self.demands[kind as usize], &mut self.listing_waits[kind as usize]);
        match event {
            PlaneEvent::InterestChanged { slot, edit } => {
                demand.apply_edit(node.get_plane_mut(kind), &self.router, &edit);
                if kind == PlaneKind::Watch {
                    LocalOrigin::apply_watch_edit(node, &edit);
                }
                waits.apply_edit(node.get_plane_mut(kind), demand, slot, edit);
            }
            PlaneEvent::SyncedReceived { origin, prefix } => {
                waits.release(node.get_plane_mut(kind), demand, origin, &prefix)
            }
            PlaneEvent::ListingUnsynced { slot, origin, prefix } => {
                waits.wait_or_finish(node.get_plane_mut(kind), demand, ListingKey { prefix, slot, origin });
            }
            PlaneEvent::TrackChanged(id) if kind == PlaneKind::Data => {
                if self.local_origin.update_track(node, &mut self.router, id) {
                    self.apply_routing_events(node);
                }
            }
            PlaneEvent::TrackChanged(_) | PlaneEvent::TrackReadable(_) | PlaneEvent::MarkerReceived => {}
        }
    }

    fn handle_usability_change(&mut self, node: &mut Node, session: SessionId, is_usable: bool) {
        if self.is_neighbour(&node.sessions[Slot::from(session).index()]) {
            self.router.set_neighbour_usable(node.now(), session, is_usable);
            self.apply_routing_events(node);
        }
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        self.unsent_messages.remove(&session.id);
        self.remove_client(session.id);
        if self.is_neighbour(session) {
            self.neighbours.remove(&session.get_peer().origin);
            if reason.code.is_timeout() {
                self.hold_down_deadlines.retain(|_, deadline| node.now() < *deadline);
                self.hold_down_deadlines
                    .insert(session.get_peer().origin, node.now() + node.timers().retention);
            }
            node.data.inherit_ended_tracks(session.id.into(), session.get_peer().origin);
            self.router.remove_neighbour(node.now(), session.id);
            self.apply_routing_events(node);
        }
    }

    /// An intermittent link keeps its session for longer: a new session and its repairs may need
    /// more time than the link works for between two outages.
    fn get_close_timeout(&self, now: Timestamp, session: &Session, timers: &Timers) -> Duration {
        let deadline = session.peer.as_ref().and_then(|peer| self.hold_down_deadlines.get(&peer.origin));
        timers.close_timeout * if deadline.is_some_and(|deadline| now < *deadline) { 2 } else { 1 }
    }

    fn handle_timeout(&mut self, node: &mut Node) {
        self.expire_tokens(node);
        self.advance_phase(node);
        if node.now() >= self.router.poll_timeout() {
            self.router.handle_timeout(node.now());
            self.apply_routing_events(node);
        }
    }

    fn poll_timeout(&self) -> Timestamp {
        let token_deadline = self.token_deadlines.first().map_or(Timestamp::MAX, |entry| entry.0);
        self.router.poll_timeout().min(self.phase.get_deadline()).min(token_deadline)
    }

    fn write_control(&mut self, node: &mut Node, session: SessionId, batch: &mut Vec<u8>, max_bytes: usize) {
        if let Some(message) = self.unsent_messages.remove(&session) {
            message.encode(batch);
        }
        if node.data.get_channel(session.into()).is_between_relays() {
            let mut body = Vec::new();
            while batch.len() < max_bytes && self.router.encode_message(node.now(), session, &mut body) {
                SessionMessage::Routing(&body).encode(batch);
                body.clear();
            }
        }
    }
}
