//! The relay's state, and its reactions to session, forwarder and routing events.

use crate::Scope;
use crate::relay::balancer::Balancer;
use crate::relay::queries::SeekAllowances;
use crate::relay::recalls::Recalls;
use crate::wire::Chunk;
use std::collections::BTreeMap;
use std::time::Duration;

use super::admission::Admission;
use super::delivery_reports::DeliveryReports;
use super::denials::{Denials, forward_denial};
use super::forwarder::{Forwarder, ForwarderEvent};
use super::idle_links::IdleLinks;
use super::lifecycle::{Phase, START_TIMEOUT};
use super::load_admission::LoadAdmission;
use super::origin::OriginTracks;
use crate::batch::Batch;
use crate::context::Context;
use crate::engine::Role;
use crate::node::Node;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::routing::Router;
use crate::session::{HeartbeatNeed, Session};
use crate::slot::Slot;
use crate::store::InboundChunk;
use crate::store::TrackStore;
use crate::timer::Timer;
use crate::wire::{Edit, Hello, QueryBody, SessionMessage, TrackMessage};
use crate::{
    CloseCode, CloseReason, CpuLoad, OriginId, PeerKind, PrefixSet, RelayConfig, SessionEvent, SessionId,
    Timestamp,
};

pub(super) struct Relay {
    pub config: RelayConfig,
    pub origin: OriginId,
    pub phase: Phase,
    pub is_transit_enabled: bool,
    pub router: Router,
    pub admission: Admission,
    pub load_admission: LoadAdmission,
    pub idle_links: IdleLinks,
    pub batching: super::batching::BatchingState,
    pub denials: Denials,
    /// The one session with each neighbouring relay process.
    pub neighbours: BTreeMap<OriginId, SessionId>,
    /// The greatest size that `neighbours` has had.
    pub peak_neighbour_count: usize,
    /// Until when the link to each neighbour whose session has timed out counts as intermittent.
    pub hold_down_deadlines: BTreeMap<OriginId, Timestamp>,
    /// For each session, the `GRANT` or `LINK_COST` that is still to be sent.
    pub unsent_messages: BTreeMap<SessionId, SessionMessage<'static>>,
    pub forwarder: Forwarder,
    pub origin_tracks: OriginTracks,
    pub recalls: Recalls,
    pub delivery_reports: DeliveryReports,
    pub balancer: Balancer,
    pub seek_allowances: BTreeMap<SessionId, SeekAllowances>,
    pub partial_seeks: super::partial_seeks::PartialSeeks,
    /// The value that clients have been sent (L5).
    pub partition: Option<OriginId>,
    /// Since when the relay has had no usable link.
    pub isolated_at: Option<Timestamp>,
    pub has_had_link: bool,
}

impl Relay {
    pub fn new(node: &mut Node, config: RelayConfig, origin: OriginId) -> Self {
        let mut relay = Self {
            denials: Denials::new(node.now(), &config.denied_prefixes),
            router: Router::new(node.now(), &config, origin),
            config,
            origin,
            phase: Phase::Starting,
            is_transit_enabled: false,
            admission: Admission::default(),
            load_admission: LoadAdmission::default(),
            idle_links: IdleLinks::default(),
            batching: Default::default(),
            neighbours: BTreeMap::new(),
            peak_neighbour_count: 0,
            hold_down_deadlines: BTreeMap::default(),
            unsent_messages: BTreeMap::new(),
            forwarder: Forwarder::new(&node.context, origin),
            recalls: Recalls::new(&node.context),
            delivery_reports: DeliveryReports::default(),
            seek_allowances: BTreeMap::new(),
            partial_seeks: Default::default(),
            balancer: Balancer::new(origin.0),
            partition: None,
            isolated_at: Some(node.now()),
            has_had_link: false,
            origin_tracks: OriginTracks::default(),
        };
        node.context.start_timer(Timer::Phase, START_TIMEOUT);
        relay.schedule_isolation(&mut node.context);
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

    /// Lets clients' listings finish, and paths through this relay be advertised (L3).
    pub fn finish_start(&mut self, node: &mut Node) {
        self.phase = Phase::Ready;
        self.origin_tracks.leaves.update_links(node, &self.neighbours, true);
        self.forwarder.enable_client_listings(&mut node.context);
        self.enable_transit(node);
    }

    fn handle_forwarder_event(&mut self, node: &mut Node, event: ForwarderEvent) {
        let context = &mut node.context;
        match event {
            ForwarderEvent::ClientRefused(slot) => {
                let detail = "the prefixes or routes of all peers, counted once for each origin, exceed `max_relay_entries` of a relay on the path";
                let reason = CloseReason::new(CloseCode::TooManyPrefixes, detail);
                node.pending_closes.extend(node.sessions.get(slot).map(|session| (session.id, reason)));
            }
            ForwarderEvent::TrackChanged(id) => {
                self.denials.denial_removals.handle_track_changed(context, &mut self.forwarder, id);
                let publisher = self
                    .forwarder
                    .get_inbound_state()
                    .find_publisher(id)
                    .and_then(|slot| node.sessions.get(slot));
                publisher.inspect(|session| self.origin_tracks.set_publisher(id, session.id));
                if self.origin_tracks.update_track(context, &mut self.forwarder, &mut self.router, id) {
                    self.apply_routing_events(node);
                }
                self.origin_tracks.switches.update_track(node, self.forwarder.get_inbound_state(), id);
            }
            ForwarderEvent::OriginsRequested(prefix) => {
                self.router.request_prefix(context.now, &prefix);
                self.apply_routing_events(node);
            }
            ForwarderEvent::WatchSynced(prefix) => self.origin_tracks.handle_watch_synced(context, &prefix),
            ForwarderEvent::TrackFreed(id) => {
                self.origin_tracks.holds.remove_track(context, id);
                self.origin_tracks.switches.remove_track(id);
                self.denials.denial_removals.remove_track(context, &mut self.forwarder, id);
            }
            ForwarderEvent::StreamPaused(id, scope) => self.report_paused_stream(context, id, scope),
            ForwarderEvent::GapForwarded { slot, track, is_fetch } => {
                self.delivery_reports.handle_gap(context, &self.forwarder, slot, track, is_fetch)
            }
            ForwarderEvent::TailAwaited(id) => {
                self.delivery_reports.handle_incomplete_track(context, &self.forwarder, id)
            }
            ForwarderEvent::TrackResumed => self.origin_tracks.confirmations.delay_by_round_trips(context, 2),
            ForwarderEvent::ClaimsExpanded(origin, prefix) => {
                self.recalls.recall_claims(context, origin, prefix)
            }
            ForwarderEvent::ListingDelayed(origin, duration) => self.recalls.handle_delayed_listing(
                context,
                self.forwarder.get_inbound_state(),
                origin,
                duration,
            ),
        }
    }

    /// See [`Role::get_heartbeat_need`].
    #[inline]
    pub fn compute_heartbeat_need(
        &self,
        node: &Node,
        session: &Session,
        responder: &Responder,
    ) -> HeartbeatNeed {
        let slot = Slot::from(session.id);
        match session.get_peer().kind {
            // A drain waits for each peer's `ACK`.
            _ if matches!(self.phase, Phase::Draining(..)) => HeartbeatNeed::Failover,
            PeerKind::Subscriber if responder.get_state().get_interest().is_empty() => HeartbeatNeed::Idle,
            PeerKind::Subscriber if node.sessions.is_dense() || !self.batching.interval.is_zero() => {
                HeartbeatNeed::Cleanup
            }
            PeerKind::Publisher
                if self.forwarder.get_inbound_state().fan_in[slot].get_state().count_routes() == 0 =>
            {
                HeartbeatNeed::Idle
            }
            PeerKind::Relay => self.compute_link_need(node, session, responder),
            _ => HeartbeatNeed::Failover,
        }
    }

    /// Continues the work for a session that outlasts its input: expanding its changes, and its close.
    fn advance_session(&mut self, context: &mut Context, slot: Slot) {
        self.forwarder.expand_changes(context, &self.router, slot);
        self.forwarder.advance_close(context, &self.router, slot);
    }
}

impl Role for Relay {
    const IS_CLIENT: bool = false;

    fn handle_opened(&mut self, node: &mut Node, session: SessionId) {
        self.load_admission.open_session(node.now(), session);
        self.forwarder.open_session(session.into());
    }

    fn build_hello(&self, session: &Session) -> Hello {
        let is_for_client = self.admission.is_client(session.id);
        Hello {
            origin: Some(self.origin),
            session_number: session.id.0,
            link_cost: session.options.link_cost,
            max_lag: session.options.max_lag,
            max_entries: Some(self.config.limits.max_relay_entries as u64),
            max_share_prefixes: Some(self.config.limits.max_client_prefixes as u64),
            partition: self.partition,
            reports_drains: true,
            is_edge: Some(self.router.is_edge()).filter(|_| !is_for_client),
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
        let kind = node.sessions[Slot::from(session)].get_peer().kind;
        if kind == PeerKind::Relay {
            node.context.joins.open_link(&node.sessions[Slot::from(session)]);
            self.add_neighbour(node, session)?;
        }
        self.send_goaway(&mut node.context, session);
        match kind {
            PeerKind::Relay => return Ok(()),
            PeerKind::Publisher => {
                self.record_grant(&node.context, session);
                let requester = self.forwarder.get_requester_mut(session.into());
                requester.request_edit(
                    &mut node.context,
                    Edit::between(Scope::ANY, &PrefixSet::new(), &PrefixSet::all()),
                )
            }
            PeerKind::Subscriber => {
                self.forwarder.get_shard_mut(session.into()).enable_route_window(session.into());
                self.load_admission.require_admission(session.into());
            }
        }
        Ok(())
    }

    fn handle_peer_limits(&mut self, node: &mut Node, session: SessionId) {
        self.apply_policy(node, session);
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
                let result = self.router.handle_message(now, id, body, &mut node.context.budget);
                self.apply_routing_events(node);
                return result;
            }
            (SessionMessage::Rate { alias, rate }, true) => {
                return self.forwarder.handle_rate(id.into(), alias, rate);
            }
            (SessionMessage::LinkLag(lag), true) | (SessionMessage::Backlog(lag), false) => {
                node.sessions[Slot::from(id)].reported_lag = (lag, node.now())
            }
            (SessionMessage::Split(is_split), _) if session.get_peer().kind == PeerKind::Publisher => {
                self.forwarder.set_publisher_split(id.into(), is_split)
            }
            (SessionMessage::Handover, _) if session.get_peer().kind == PeerKind::Publisher => self
                .forwarder
                .set_publisher_handover(id.into(), Some(node.now() + node.timers().close_timeout)),
            (SessionMessage::HasFallback, false) => self.load_admission.mark_fallback(id.into()),
            (SessionMessage::HostLoad(load), true) => self.balancer.host_monitor.record_report(id, load),
            (SessionMessage::Batching(batching), true) => self.handle_batching(node, id, batching),
            (SessionMessage::Leaf(is_leaf), true) => self.origin_tracks.leaves.set_leaf(id, is_leaf),
            (SessionMessage::Pause(pause), true) => {
                self.forwarder.handle_pause(&mut node.context, id.into(), &pause)
            }
            (SessionMessage::Paused { alias, next_seq }, true) => {
                return self.forwarder.handle_paused(&mut node.context, id.into(), alias, next_seq);
            }
            (SessionMessage::Overdue(overdue), _) => {
                self.forwarder.handle_overdue(&mut node.context, id.into(), overdue)
            }
            (SessionMessage::Lag { scope, delay }, true) => {
                self.forwarder.handle_lag(&mut node.context, id.into(), scope, delay)
            }
            (SessionMessage::Query(query), _)
                if matches!(
                    query.body,
                    QueryBody::Delivery { .. } | QueryBody::Outage(_) | QueryBody::LongOutage { .. }
                ) =>
            {
                return self.handle_report(node, id, query);
            }
            (SessionMessage::Query(query), is_neighbour) => {
                if !is_neighbour && let QueryBody::Recall { max_age, .. } = query.body {
                    self.delivery_reports.handle_recall(now, id.into(), max_age);
                }
                return self.handle_query(node, id, query);
            }
            (SessionMessage::OriginStop { origin, age }, true) => {
                self.recalls.handle_origin_stop(node, &self.router, Some(id), origin, age)
            }
            (SessionMessage::Expiry(expiry), true) => {
                self.recalls.handle_expiry(node, &self.router, id, expiry)
            }
            (SessionMessage::OriginDrain(origin), true) => {
                self.recalls.handle_origin_drain(node, &self.router, Some(id), origin)
            }
            (SessionMessage::RelayCrash { origin, age }, false) => {
                self.recalls.handle_relay_crash(node, &self.forwarder, id, origin, age)
            }
            (SessionMessage::LastPartition { partition, age }, false) => {
                self.recalls.handle_last_partition(&node.context, id, partition, age)
            }
            (SessionMessage::LastPartition { partition, age }, true) => {
                self.recalls.handle_edge_return(&mut node.context, &self.router, id, partition, age)
            }
            (SessionMessage::GoAway { .. }, true) => self.recalls.handle_goaway(id),
            (SessionMessage::Deny { path, epoch, is_denied }, true) => {
                self.forwarder.observe_denial(&path, epoch, is_denied);
                if is_denied {
                    forward_denial(
                        &mut node.context,
                        &self.forwarder,
                        &self.router,
                        id.into(),
                        (&path, epoch),
                    );
                }
            }
            (SessionMessage::Denials { is_returned: true, entries }, true) => {
                self.denials.restore_lifts(node, &mut self.forwarder, &entries)
            }
            (SessionMessage::Denials { is_returned: false, entries }, true) => {
                self.denials.backups.insert_backup(now, session, entries)
            }
            (SessionMessage::Refuse { scope, path }, true) => {
                self.forwarder.handle_refusal(&mut node.context, id.into(), scope, &path)
            }
            (SessionMessage::Flush { flush_id }, false) => self.origin_tracks.confirmations.handle_flush(
                &mut node.context,
                &self.forwarder,
                id.into(),
                flush_id,
            ),
            (SessionMessage::Certificate(proof), true) => {
                node.events.push_back(SessionEvent::CertificateReceived { session: id, proof })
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
    fn resolve_chunks(&self, slot: Slot, chunks: &mut [InboundChunk<'_>]) {
        self.forwarder.resolve_chunks(slot, chunks);
    }

    #[inline]
    fn append_chunks(&mut self, context: &mut Context, slot: Slot, chunks: &[InboundChunk<'_>]) -> usize {
        let is_allowed = self.origin_tracks.expired_publishers.check_session(slot).is_ok();
        if is_allowed { self.forwarder.append_chunks(context, slot, chunks) } else { 0 }
    }

    #[inline]
    fn handle_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        self.origin_tracks.expired_publishers.check_session(slot)?;
        self.forwarder.handle_chunk(context, slot, chunk, encoded_bytes)
    }

    fn handle_track_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        self.origin_tracks.expired_publishers.check_message(slot, &message)?;
        if let TrackMessage::Resume(_) = message {
            self.load_admission.mark_resuming(slot);
        }
        self.denials.handle_message(context, &mut self.forwarder, slot, message)
    }

    fn handle_ack(&mut self, context: &mut Context, slot: Slot, bytes_read: u64) {
        self.forwarder.get_shard_mut(slot).handle_ack(context, slot, bytes_read);
        self.load_admission.handle_ack(context.now, slot, bytes_read);
    }

    fn get_batch_interval(&self, _node: &Node) -> std::time::Duration {
        self.batching.interval
    }

    fn count_links(&self) -> usize {
        self.neighbours.len()
    }

    fn handle_cpu_load(&mut self, node: &mut Node, load: CpuLoad) {
        self.load_admission.handle_cpu_load(&mut node.context, load, &mut node.pending_closes);
    }

    fn handle_heartbeat(&mut self, node: &mut Node) {
        self.report_health(node);
        self.check_idle_links(node);
        self.monitor_host(node);
        self.update_batching(node);
        self.origin_tracks.long_outages.send_reports(node, self.forwarder.get_inbound_state());
        self.delivery_reports.observe_isolation(&node.context, self.isolated_at);
        self.delivery_reports.send_reports(&mut node.context, &self.forwarder);
        self.delivery_reports.send_expiry_reports(
            &mut node.context,
            self.forwarder.get_inbound_state(),
            &self.router,
        );
        if let Some(isolated_at) = self.isolated_at.filter(|_| !self.is_standalone())
            && !self.origin_tracks.leaves.have_all_leaves_stopped()
        {
            // A leaf could request the older tracks before that, so its lost interest stands for them.
            let min_start = Some(isolated_at).filter(|_| self.origin_tracks.leaves.has_lost_only_leaves());
            let OriginTracks { leaves, outage_tracker, .. } = &mut self.origin_tracks;
            let relay_id = leaves.find_only_lost_leaf().unwrap_or_default();
            outage_tracker.insert_isolation(&mut node.context, self.origin, relay_id, min_start);
        }
    }

    fn handle_link_delays(&mut self, _context: &Context, slot: Slot, inbound_delay: u8, outbound_delay: u8) {
        self.forwarder.get_requester_mut(slot).set_link_delay(inbound_delay);
        self.forwarder.get_responder_mut(slot).set_link_delay(outbound_delay);
    }

    fn reserves_slot(&self, slot: Slot) -> bool {
        self.forwarder.is_closing(slot)
    }

    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        self.forwarder.advance_cuts(context, slot)
    }

    fn finish_input(&mut self, context: &mut Context, slot: Slot) {
        self.forwarder.check_link_delay(context, slot);
        self.forwarder.expand_changes(context, &self.router, slot);
        self.forwarder.enforce_cache_limit(context);
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        while let Some(event) = self.forwarder.poll_event() {
            self.handle_forwarder_event(node, event);
        }
    }

    fn handle_usability_change(&mut self, node: &mut Node, session: SessionId, is_usable: bool) {
        let link = &node.sessions[Slot::from(session)];
        if self.is_neighbour(link) {
            if !is_usable {
                self.origin_tracks.handle_lost_link(&mut node.context, &self.forwarder, link, None);
            }
            self.router.set_neighbour_usable(node.now(), session, is_usable);
            self.apply_routing_events(node);
            self.update_isolation(node);
        }
        self.forwarder.set_usable(&mut node.context, session.into(), is_usable);
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        self.unsent_messages.remove(&session.id);
        self.admission.remove_session(&mut node.context, session.id);
        self.load_admission.close_session(session.id.into());
        self.denials.remove_session(session.id.into());
        self.forget_session_load(&mut node.context, session.id);
        self.seek_allowances.remove(&session.id);
        self.delivery_reports.remove_session(session.id.into());
        self.origin_tracks.confirmations.remove_session(session.id.into());
        self.origin_tracks.expired_publishers.remove_session(session.id.into());
        let neighbour = self.get_neighbour(session);
        if let Some(origin) = neighbour {
            self.neighbours.remove(&origin);
            if session.is_usable {
                self.origin_tracks.handle_lost_link(
                    &mut node.context,
                    &self.forwarder,
                    session,
                    Some(reason.code),
                );
            }
            self.update_isolation(node);
            if reason.code.is_timeout() {
                self.hold_down_deadlines.retain(|_, deadline| node.now() < *deadline);
                self.hold_down_deadlines.insert(origin, node.now() + node.timers().retention);
            }

            self.recalls.handle_link_close(node, &self.router, session, reason.code, origin);
            self.router.remove_neighbour(node.now(), session.id);
            self.apply_routing_events(node);
        }
        if session.has_relay_peer() && self.router.has_stale_origins() {
            self.forwarder.get_supply_mut().upstreams.insert_closed_session(session.id);
        }
        self.origin_tracks.leaves.set_leaf(session.id, false);
        self.recalls.remove_session(session.id);
        self.forwarder.start_close(&mut node.context, session.id.into(), neighbour);
        self.advance_session(&mut node.context, session.id.into());
    }

    fn handle_local_stall(&mut self, context: &Context, pause: Duration) {
        self.recalls.handle_local_stall(context, self.origin, pause);
    }

    #[inline]
    fn get_heartbeat_need(&self, node: &Node, session: &Session) -> HeartbeatNeed {
        self.compute_heartbeat_need(node, session, &self.forwarder.get_fan_out()[session.id.into()])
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
            Timer::Sweep => self.forwarder.advance_sweep(context),
            Timer::Track(id) => self.forwarder.expire_local_state(context, id),
            Timer::Handover(scope) => self.forwarder.finish_handover(context, scope),
            Timer::Pacer => self.forwarder.request_delayed_prefixes(context, &node.sessions),
            Timer::PreviousUpstream(slot, scope) => {
                self.forwarder.check_previous_upstream(context, scope, slot)
            }
            Timer::Park(slot) => self.forwarder.park_routes(context, slot),
            Timer::Move => self.forwarder.get_fan_out_mut().advance_moves(context),
            Timer::Scan => self.forwarder.advance_scans(context),
            Timer::Claims(scope) => self.forwarder.expand_claims(context, scope),
            Timer::NewClaims => self.forwarder.expire_new_claims(context),
            Timer::Listings => self.forwarder.examine_released_listings(context),
            Timer::Failover(scope) => {
                self.forwarder.check_failover(context, scope);
                self.report_blocked_request(context, scope);
            }
            Timer::Refusal(slot) => self.forwarder.refuse_blocked_prefixes(context, slot),
            Timer::Stall(slot, source_id) => self.forwarder.check_source(context, slot, source_id),
            Timer::Hold(id) => self.origin_tracks.holds.handle_timeout(context, &mut self.forwarder, id),
            Timer::Lift(id) => {
                self.denials.denial_removals.send_seek_request(context, &mut self.forwarder, id)
            }
            Timer::Confirm(slot) => {
                // Neighbours that dial a starting relay may not have arrived yet.
                let is_standalone = (self.is_standalone() && !matches!(self.phase, Phase::Starting))
                    || (self.isolated_at.is_some() && self.origin_tracks.leaves.have_all_leaves_stopped());
                let OriginTracks { leaves, confirmations, .. } = &mut self.origin_tracks;
                let silent_leaf =
                    leaves.find_only_lost_leaf().filter(|_| self.isolated_at.is_some() && !is_standalone);
                confirmations.advance(node, &mut self.forwarder, slot, is_standalone, silent_leaf);
            }
            Timer::OutageTracker => self.origin_tracks.outage_tracker.advance(node, &self.forwarder),
            // No subscriber could recall them, and their claims are the only sign of them (D12).
            Timer::Tombstones if self.isolated_at.is_some() && !self.is_standalone() => {}
            Timer::Tombstones => {
                self.origin_tracks.tombstones.expire(context, &mut self.router);
                self.apply_routing_events(node);
            }
            Timer::Recall => {
                self.recalls.report_isolation(
                    node,
                    &self.forwarder,
                    self.isolated_at.filter(|_| !self.is_standalone()),
                );
                self.recalls.advance(node, &mut self.forwarder, &self.router, &self.origin_tracks)
            }
            Timer::Balance => self.balance_load(node),
            Timer::Split(origin) => self.forwarder.advance_split(context, &self.router, origin),
            Timer::Isolation => {}
            Timer::ClientDemand(slot) | Timer::Close(slot) => {
                let was_closing = self.reserves_slot(slot);
                self.advance_session(context, slot);
                if was_closing && !self.reserves_slot(slot) {
                    node.sessions.release_slot(slot);
                }
            }
            Timer::CursorExpiry(slot) | Timer::RouteWindow(slot) | Timer::Pause(slot, _) => {
                self.forwarder.handle_responder_timer(context, slot, timer)
            }
            Timer::Phase => self.advance_phase(node),
            Timer::Token(session) if self.admission.try_defer_expiry(context, session) => {}
            Timer::Token(session) => {
                let result =
                    self.origin_tracks.expired_publishers.handle_expiry(context, &self.forwarder, session);
                node.pending_closes.extend(result.err().map(|reason| (session, reason)));
            }
            Timer::Routing => {
                self.router.handle_timeout(context.now);
                self.apply_routing_events(node);
            }
            _ => unreachable!("a relay does not set {timer:?}"),
        }
    }

    fn write_output(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool {
        // `GRANT` is the marker of a cut in each class.
        if self.forwarder.get_fan_out()[session.into()].is_cutting() && self.has_unsent_grant(session) {
            return !batch.has_capacity();
        }
        let has_requests = self.write_requests(node, session, batch);
        let has_denials = batch.has_capacity()
            && self.denials.reconcile_tracks(&mut node.context, &mut self.forwarder, session.into());
        self.write_tracks(node, session.into(), batch) || has_requests || has_denials
    }

    fn has_core_output(&self, session: &Session) -> bool {
        self.unsent_messages.contains_key(&session.id) || self.denials.has_unreviewed_paths(session.id.into())
    }

    /// A subscriber gets no routing message, edit or fetch.
    fn may_have_core_output(&self, session: &Session) -> bool {
        session.peer.as_ref().is_none_or(|peer| peer.kind != PeerKind::Subscriber)
            || session.handoff.blocks_route_changes
    }

    fn get_store(&self) -> &TrackStore {
        &self.forwarder.get_inbound_state().store
    }

    fn get_requester(&self, slot: Slot) -> Option<&Requester> {
        Some(&self.forwarder.get_inbound_state().fan_in[slot])
    }

    fn get_responder(&self, slot: Slot) -> Option<&Responder> {
        Some(&self.forwarder.get_fan_out()[slot])
    }

    fn get_responder_mut(&mut self, slot: Slot) -> Option<&mut Responder> {
        Some(self.forwarder.get_responder_mut(slot))
    }
}
