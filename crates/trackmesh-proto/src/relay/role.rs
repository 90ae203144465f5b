//! The relay's state, and its reactions to session, plane and routing events.

use std::collections::BTreeMap;
use std::time::Duration;

use super::admission::Admission;
use super::forwarder::{Forwarder, ForwarderEvent};
use super::lifecycle::{Phase, START_TIMEOUT};
use super::listing_waits::ListingKey;
use super::origin_tracks::OriginTracks;
use super::route_window::RouteWindow;
use crate::batch::Batch;
use crate::context::{Channel, Context};
use crate::engine::Role;
use crate::node::Node;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::routing::{Router, RoutingEvent};
use crate::session::Session;
use crate::slot::{Slot, SlotTable};
use crate::store::TrackStore;
use crate::timer::Timer;
use crate::wire::{Edit, Hello, PlaneKind, PlaneMessage, Record, SessionMessage};
use crate::{
    CloseCode, CloseReason, OriginId, PeerKind, PrefixSet, RelayConfig, SessionEvent, SessionId, Timestamp,
};

pub(super) struct Relay {
    pub config: RelayConfig,
    pub origin: OriginId,
    pub phase: Phase,
    is_transit_enabled: bool,
    pub router: Router,
    pub admission: Admission,
    /// The one session with each neighbouring relay process.
    pub neighbours: BTreeMap<OriginId, SessionId>,
    /// Until when the link to each neighbour whose session has timed out counts as intermittent.
    hold_down_deadlines: BTreeMap<OriginId, Timestamp>,
    /// For each session, the `GRANT` or `LINK_COST` that is still to be sent.
    pub unsent_messages: BTreeMap<SessionId, SessionMessage<'static>>,
    pub planes: [Forwarder; 2],
    origin_tracks: OriginTracks,
    /// Only a subscriber's session has one.
    pub route_windows: SlotTable<Option<RouteWindow>>,
}

impl Relay {
    pub fn new(node: &mut Node, config: RelayConfig, origin: OriginId) -> Self {
        let mut relay = Self {
            router: Router::new(node.now(), &config, origin),
            config,
            origin,
            phase: Phase::Starting,
            is_transit_enabled: false,
            admission: Admission::default(),
            neighbours: BTreeMap::new(),
            hold_down_deadlines: BTreeMap::default(),
            unsent_messages: BTreeMap::new(),
            planes: PlaneKind::ALL.map(|plane| Forwarder::new(&node.context, plane, origin)),
            origin_tracks: OriginTracks::default(),
            route_windows: SlotTable::default(),
        };
        node.context.start_timer(Timer::Phase, START_TIMEOUT);
        relay.apply_routing_events(node);
        relay
    }

    pub fn iter_neighbours<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Session> {
        self.neighbours.values().map(|session| &node.sessions[Slot::from(*session)])
    }

    /// Returns the peer's incarnation, if `session` is the link with a neighbouring relay.
    fn get_neighbour(&self, session: &Session) -> Option<OriginId> {
        session.peer.as_ref()?.origin.filter(|origin| self.neighbours.get(origin) == Some(&session.id))
    }

    fn is_neighbour(&self, session: &Session) -> bool {
        self.get_neighbour(session).is_some()
    }

    pub fn set_link_cost(&mut self, node: &mut Node, id: SessionId, cost: Option<u32>) {
        let Some(slot) = node.find_slot(id).filter(|_| !self.admission.is_client(id)) else { return };
        let session = &mut node.sessions[slot];
        session.options.link_cost = cost;
        if session.has_sent_hello {
            self.unsent_messages.insert(id, SessionMessage::LinkCost(cost));
            node.context.urgent.push(slot);
        }
        if self.is_neighbour(session) {
            self.router.set_link_cost(node.context.now, id, session.get_link_cost());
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
                RoutingEvent::RelayIdConflict { id } => {
                    node.events.push_back(SessionEvent::RelayIdConflict { id });
                    continue;
                }
            };
            for plane in self.planes.iter_mut().filter(|_| origin != self.origin) {
                plane.follow_router(&mut node.context, &self.router, origin, has_new_claims);
            }
        }
        while let Some(session) = self.router.poll_writable() {
            node.context.urgent.push(session.into());
        }
        node.context.timer_table.set(Timer::Routing, self.router.poll_timeout());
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
        self.planes.iter_mut().for_each(|plane| plane.enable_client_listings(&mut node.context));
        self.enable_transit(node);
    }

    fn handle_forwarder_event(&mut self, node: &mut Node, plane: PlaneKind, event: ForwarderEvent) {
        let context = &mut node.context;
        let has_listing = |key: &ListingKey| {
            self.planes[plane].get_fan_out()[key.slot].has_listing(key.origin, &key.prefix)
        };
        let is_local_watch = |key: &ListingKey| plane == PlaneKind::Watch && key.origin.matches(self.origin);
        match event {
            // A prefix that needs no listing was covered before, and one that keeps its listing was added again.
            ForwarderEvent::PrefixAdded(key) if has_listing(&key) => match is_local_watch(&key) {
                true => self.origin_tracks.start_mirror(context, key),
                false => self.planes[plane].examine_listing(context, key),
            },
            ForwarderEvent::PrefixRemoved(key) if is_local_watch(&key) && !has_listing(&key) => {
                self.origin_tracks.stop_mirror(context, &key, self.origin)
            }
            ForwarderEvent::ClientRefused(slot) => {
                let detail = format!(
                    "the prefixes of this relay's peers, counted once for each origin, exceed `max_relay_entries` of {}",
                    context.limits.max_relay_entries
                );
                let reason = CloseReason::new(CloseCode::TooManyPrefixes, detail);
                node.pending_closes.extend(node.sessions.get(slot).map(|session| (session.id, reason)));
            }
            ForwarderEvent::TrackChanged(id) if plane == PlaneKind::Data => {
                if self.origin_tracks.update_track(node, &mut self.planes, &mut self.router, id) {
                    self.apply_routing_events(node);
                }
            }
            ForwarderEvent::PrefixAdded(_)
            | ForwarderEvent::PrefixRemoved(_)
            | ForwarderEvent::TrackChanged(_) => {}
        }
    }

    /// Continues the work for a session that outlasts its input: expanding its changes, and its close.
    fn advance_session(&mut self, context: &mut Context, slot: Slot) {
        for plane in &mut self.planes {
            plane.expand_changes(context, &self.router, slot);
            plane.advance_close(context, &self.router, slot);
        }
    }
}

impl Role for Relay {
    fn handle_opened(&mut self, _node: &mut Node, session: SessionId) {
        self.planes.iter_mut().for_each(|plane| plane.open_session(session.into()));
        self.route_windows.insert(session.into(), None);
    }

    fn build_hello(&self, session: &Session) -> Hello {
        let is_for_client = self.admission.is_client(session.id);
        Hello {
            origin: Some(self.origin),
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
        match node.sessions[Slot::from(session)].get_peer().kind {
            PeerKind::Relay => return self.add_neighbour(node, session),
            PeerKind::Publisher => {
                let requester = self.planes[PlaneKind::Data].get_requester_mut(session.into());
                requester.request_edit(&mut node.context, Edit::between(&PrefixSet::new(), &PrefixSet::all()))
            }
            PeerKind::Subscriber => self.route_windows[session.into()] = Some(RouteWindow::default()),
        }
        Ok(())
    }

    fn handle_session_message(
        &mut self,
        node: &mut Node,
        id: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let (now, session) = (node.now(), &mut node.sessions[Slot::from(id)]);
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
            (message, _) => return Err(CloseReason::unexpected_message(&message)),
        }
        Ok(())
    }

    #[inline]
    fn prefetch_records(&self, slot: Slot, input: &[u8]) -> usize {
        self.planes[PlaneKind::Data].prefetch_records(slot, input)
    }

    #[inline]
    fn handle_record(
        &mut self,
        context: &mut Context,
        slot: Slot,
        record: &Record<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        self.planes[PlaneKind::Data].handle_record(context, slot, record, encoded_bytes)
    }

    fn handle_plane_message(
        &mut self,
        context: &mut Context,
        channel: Channel,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        self.planes[channel.plane].handle_message(context, channel.slot, message)
    }

    fn handle_ack(&mut self, context: &mut Context, slot: Slot, bytes_read: u64) {
        if let Some(window) = &mut self.route_windows[slot] {
            window.handle_ack(context.now, bytes_read);
        }
        self.wake_route_changes(context, slot);
    }

    fn reserves_slot(&self, slot: Slot) -> bool {
        self.planes.iter().any(|plane| plane.is_closing(slot))
    }

    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        self.planes.iter_mut().try_for_each(|plane| plane.advance_cuts(context, slot))
    }

    fn finish_input(&mut self, context: &mut Context, slot: Slot) {
        self.planes.iter_mut().for_each(|plane| plane.expand_changes(context, &self.router, slot));
        self.planes[PlaneKind::Data].enforce_cache_limit(context);
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        while let Some((plane, event)) =
            PlaneKind::ALL.into_iter().find_map(|plane| Some((plane, self.planes[plane].poll_event()?)))
        {
            self.handle_forwarder_event(node, plane, event);
        }
    }

    fn handle_usability_change(&mut self, node: &mut Node, session: SessionId, is_usable: bool) {
        if self.is_neighbour(&node.sessions[Slot::from(session)]) {
            self.router.set_neighbour_usable(node.now(), session, is_usable);
            self.apply_routing_events(node);
        }
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        self.unsent_messages.remove(&session.id);
        self.admission.remove_session(&mut node.context, session.id);
        let neighbour = self.get_neighbour(session);
        if let Some(origin) = neighbour {
            self.neighbours.remove(&origin);
            if reason.code.is_timeout() {
                self.hold_down_deadlines.retain(|_, deadline| node.now() < *deadline);
                self.hold_down_deadlines.insert(origin, node.now() + node.timers().retention);
            }

            self.router.remove_neighbour(node.now(), session.id);
            self.apply_routing_events(node);
        }
        self.planes
            .iter_mut()
            .for_each(|plane| plane.start_close(&mut node.context, session.id.into(), neighbour));
        self.advance_session(&mut node.context, session.id.into());
    }

    /// An intermittent link keeps its session for longer: a new session and its repairs may need
    /// more time than the link works for between two outages.
    fn get_close_timeout(&self, context: &Context, session: &Session) -> Duration {
        let deadline = session.peer.as_ref().and_then(|peer| self.hold_down_deadlines.get(&peer.origin?));
        context.timers.close_timeout
            * if deadline.is_some_and(|deadline| context.now < *deadline) { 2 } else { 1 }
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        let context = &mut node.context;
        match timer {
            Timer::Sweep(plane) => self.planes[plane].advance_sweep(context),
            Timer::Track(id) => self.planes[PlaneKind::Data].expire_local_state(context, id),
            Timer::Handover(plane, origin) => self.planes[plane].finish_handover(context, origin),
            Timer::PreviousUpstream(channel, origin) => {
                self.planes[channel.plane].check_previous_upstream(context, origin, channel.slot)
            }
            Timer::Park(channel) => self.planes[channel.plane].park_routes(context, channel),
            Timer::Scan(plane) => self.planes[plane].advance_scans(context),
            Timer::Claims(plane, origin) => self.planes[plane].expand_claims(context, origin),
            Timer::Listings(plane) => self.planes[plane].examine_released_listings(context),
            Timer::Mirror => self.origin_tracks.advance_mirrors(context, &mut self.planes),
            Timer::ClientDemand(Channel { slot, .. }) | Timer::Close(slot) => {
                let was_closing = self.reserves_slot(slot);
                self.advance_session(context, slot);
                if was_closing && !self.reserves_slot(slot) {
                    node.sessions.release_slot(slot);
                }
            }
            Timer::RouteWindow(slot) => self.wake_route_changes(context, slot),
            Timer::Phase => self.advance_phase(node),
            Timer::Token(session) => node.pending_closes.push((
                session,
                CloseReason::new(CloseCode::TokenExpired, "the token expired and was not renewed"),
            )),
            Timer::Routing => {
                self.router.handle_timeout(context.now);
                self.apply_routing_events(node);
            }
            _ => unreachable!("a relay does not set {timer:?}"),
        }
    }

    fn write_output(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool {
        // `GRANT` is the marker of a cut in each plane.
        if self.planes.iter().any(|plane| plane.get_fan_out()[session.into()].is_cutting())
            && matches!(self.unsent_messages.get(&session), Some(SessionMessage::Grant(_)))
        {
            return !batch.has_capacity();
        }
        self.write_requests(node, session, batch);
        self.write_tracks(node, session.into(), batch)
    }

    fn get_store(&self, plane: PlaneKind) -> Option<&TrackStore> {
        Some(&self.planes[plane].get_supply().store)
    }

    fn get_requester(&self, channel: Channel) -> Option<&Requester> {
        Some(&self.planes[channel.plane].get_supply().fan_in[channel.slot])
    }

    fn get_responder(&self, channel: Channel) -> Option<&Responder> {
        Some(&self.planes[channel.plane].get_fan_out()[channel.slot])
    }

    fn get_responder_mut(&mut self, channel: Channel) -> Option<&mut Responder> {
        let plane = &mut self.planes[channel.plane];
        plane.has_had_request().then(|| plane.get_responder_mut(channel.slot))
    }
}
