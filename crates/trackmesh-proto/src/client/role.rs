//! What all clients share: one session at a time, a token, and an interest set that survives sessions.

use std::collections::BTreeSet;
use std::time::Duration;

use super::interest::{Interest, Request};
use crate::engine::{Engine, Role, reject_message};
use crate::node::Node;
use crate::plane::{Plane, PlaneEvent, Policy, TrackId};
use crate::routing::Upstream;
use crate::session::Session;
use crate::wire::{Edit, Hello, PlaneKind, SessionMessage, Token};
use crate::{
    ClientConfig, CloseCode, CloseReason, OriginId, PeerKind, Prefix, PrefixSet, SessionId, Timers, Timestamp,
};

/// What distinguishes a publisher, a subscriber and a watcher.
pub(super) trait Application {
    const KIND: PeerKind;
    /// The plane of the client's interest set.
    const PLANE: PlaneKind;

    /// `request` is in force, and `interest` is the resulting set.
    fn handle_applied(&mut self, _plane: &mut Plane, _request: &Request, _interest: &PrefixSet) {}
    /// Follows `handle_applied` before any other call, for the work that grows with the number of tracks.
    fn handle_removed(&mut self, _plane: &mut Plane, _prefixes: &[Prefix], _interest: &PrefixSet) {}
    fn handle_synced(&mut self, _plane: &mut Plane, _prefix: Prefix) {}
    fn handle_track_changed(&mut self, _plane: &mut Plane, _id: TrackId, _interest: &PrefixSet) {}
    fn handle_track_readable(&mut self, _plane: &mut Plane, _id: TrackId) {}
    fn handle_closed(&mut self, _plane: &mut Plane, _session: &Session, _code: CloseCode) {}
    fn handle_idle(&mut self, _node: &mut Node, _stream_bytes: u64, _batch: &mut Vec<u8>) {}
    fn handle_timeout(&mut self, _node: &mut Node) {}
    fn poll_timeout(&self) -> Timestamp {
        Timestamp::MAX
    }
}

/// The progress of a token renewal. No edit is in flight while the relay cuts the interest set.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Renewal {
    Done,
    Due,
    /// `GRANT` is awaited. `is_outdated` if the application has supplied another token since.
    Sent {
        is_outdated: bool,
    },
}

pub(super) struct Client<A> {
    config: ClientConfig,
    pub interest: Interest,
    pub application: A,
    session: Option<SessionId>,
    renewal: Renewal,
    /// A request that is in force and reported, and whose tracks are still to be visited.
    unfinished_cut: Option<Request>,
    /// Added prefixes whose `Synced` event is still due.
    unsynced: BTreeSet<Prefix>,
    /// When tracks count as interrupted, unless a session is established first.
    grace_deadline: Timestamp,
    /// Until this time, a silent relay gets the whole close timeout although there is a fallback (L1).
    hold_down_deadline: Timestamp,
}

impl<A: Application> Client<A> {
    pub fn build_engine(now: Timestamp, config: ClientConfig, application: A) -> Engine<Self> {
        // A client's flush is one write, not one for each neighbour, so it can afford a shorter wait.
        let timers = Timers { flush_interval: config.timers.flush_interval / 2, ..config.timers.clone() };
        let node = Node::new(now, OriginId::ANY, &timers, &config.limits);
        let (interest, session, unsynced) = Default::default();
        Engine::new(
            node,
            Self {
                config,
                interest,
                application,
                session,
                renewal: Renewal::Done,
                unfinished_cut: None,
                unsynced,
                grace_deadline: Timestamp::MAX,
                hold_down_deadline: Timestamp::ZERO,
            },
        )
    }

    /// Queues `edit`, and returns its `edit_id`.
    pub fn request_edit(&mut self, node: &mut Node, edit: Edit) -> u64 {
        let edit_id = self.interest.push_request(node.now(), edit);
        self.advance_requests(node);
        edit_id
    }

    pub fn set_interest(&mut self, node: &mut Node, prefixes: &PrefixSet) -> u64 {
        self.request_edit(node, Edit::between(&self.interest.requested, prefixes))
    }

    pub fn renew_token(&mut self, node: &mut Node, token: String) {
        self.config.token = token;
        self.renewal = match self.renewal {
            Renewal::Done | Renewal::Due => Renewal::Due,
            Renewal::Sent { .. } => Renewal::Sent { is_outdated: true },
        };
        self.advance_requests(node);
    }

    /// Sends the queued requests or, without a session, applies them locally.
    fn advance_requests(&mut self, node: &mut Node) {
        match (self.session, self.renewal) {
            (Some(session), Renewal::Done) => {
                self.interest.send_requests(node.get_plane_mut(A::PLANE), session.into())
            }
            (Some(session), _) => node.writable.push(session.into()),
            (None, _) => {
                while let Some(request) = self.interest.apply_oldest_request() {
                    let plane = node.get_plane_mut(A::PLANE);
                    self.start_cut(plane, request);
                    self.finish_cut(plane);
                }
            }
        }
    }

    fn start_cut(&mut self, plane: &mut Plane, request: Request) {
        self.application.handle_applied(plane, &request, &self.interest.applied);
        self.unfinished_cut = Some(request);
    }

    /// Parks and ends the uncovered tracks. It precedes further input, timers and a close.
    fn finish_cut(&mut self, plane: &mut Plane) {
        let Some(request) = self.unfinished_cut.take() else { return };
        if let Some(session) = self.session {
            plane.park_inbound_routes(session.into(), &request.edit);
        }
        self.application.handle_removed(plane, &request.edit.remove, &self.interest.applied);
        for prefix in &request.edit.remove {
            self.unsynced.remove(prefix);
        }
        for prefix in request.edit.add.iter().cloned() {
            if self.session.is_some() && plane.is_upstream_synced(OriginId::ANY, &prefix) {
                self.application.handle_synced(plane, prefix);
            } else {
                self.unsynced.insert(prefix);
            }
        }
    }

    fn handle_grant(
        &mut self,
        node: &mut Node,
        session: SessionId,
        grant: &PrefixSet,
    ) -> Result<(), CloseReason> {
        let plane = node.get_plane_mut(A::PLANE);
        let in_force = plane.get_channel(session.into()).inbound.state.interest.get(OriginId::ANY);
        plane.cut_inbound(session.into(), &Edit::between(in_force, &in_force.intersect(grant)))?;
        if let Some(request) = self.interest.restrict(plane.now, grant) {
            self.start_cut(plane, request);
            self.finish_cut(plane);
        }
        self.advance_requests(node);
        Ok(())
    }
}

impl<A: Application> Role for Client<A> {
    const IS_CLIENT: bool = true;

    fn prepare_session(&mut self, node: &mut Node) {
        let reason = CloseReason::new(CloseCode::Shutdown, "a new session replaces this one");
        node.pending_closes.extend(self.session.map(|session| (session, reason)));
    }

    fn handle_opened(&mut self, node: &mut Node, session: SessionId) {
        self.session = Some(session);
        self.advance_requests(node);
    }

    fn prepare_input(&mut self, node: &mut Node) {
        self.finish_cut(node.get_plane_mut(A::PLANE));
    }

    fn build_hello(&self, session: &Session) -> Hello {
        let ClientConfig { name, token, max_lag, has_fallback, .. } = &self.config;
        Hello {
            max_lag: *max_lag,
            has_fallback: *has_fallback && !session.options.is_last_resort,
            token: Token(token.clone()),
            ..Hello::new(A::KIND, name)
        }
    }

    fn accept_hello(
        &mut self,
        node: &mut Node,
        session: SessionId,
        hello: &Hello,
    ) -> Result<(), CloseReason> {
        let mut policy = Policy::for_relay(&self.config.limits, node.clamp_max_lag(hello.max_lag));
        if A::KIND != PeerKind::Publisher {
            policy.subscribe = PrefixSet::new();
            self.grace_deadline = Timestamp::MAX;
            node.get_plane_mut(A::PLANE).set_upstream(OriginId::ANY, Upstream::Session(session));
        }
        node.set_policy(session.into(), policy);
        Ok(())
    }

    fn handle_message(
        &mut self,
        node: &mut Node,
        session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let (SessionMessage::Grant(grant), Renewal::Sent { is_outdated }) = (&message, self.renewal) else {
            return Err(reject_message(&message));
        };
        self.renewal = if is_outdated { Renewal::Due } else { Renewal::Done };
        self.handle_grant(node, session, grant)
    }

    #[inline]
    fn handle_plane_event(&mut self, node: &mut Node, _kind: PlaneKind, event: PlaneEvent) {
        let plane = node.get_plane_mut(A::PLANE);
        match event {
            PlaneEvent::TrackReadable(id) => self.application.handle_track_readable(plane, id),
            PlaneEvent::TrackChanged(id) => {
                self.application.handle_track_changed(plane, id, &self.interest.applied)
            }
            PlaneEvent::MarkerReceived => {
                if let Some(request) = self.interest.handle_marker() {
                    self.start_cut(plane, request);
                }
                self.advance_requests(node);
            }
            PlaneEvent::SyncedReceived { prefix, .. } => {
                if self.unsynced.remove(&prefix) {
                    self.application.handle_synced(plane, prefix);
                }
            }
            // A publisher has no upstream to wait for.
            PlaneEvent::InterestChanged { slot, edit } => {
                edit.add.into_iter().for_each(|prefix| plane.allow_synced(slot, edit.origin, prefix, &[]));
            }
            PlaneEvent::ListingUnsynced { .. } => {}
        }
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        self.finish_cut(node.get_plane_mut(A::PLANE));
        self.session = None;
        if reason.code.is_timeout() {
            // With one timeout, a client could reach each of two relays just as it falls silent.
            let (now, duration) = (node.now(), node.timers().retention / 2);
            self.hold_down_deadline = if now < self.hold_down_deadline { now } else { now + duration };
        }
        self.interest.handle_closed();
        self.application.handle_closed(node.get_plane_mut(A::PLANE), session, reason.code);
        if self.renewal != Renewal::Done {
            self.renewal = Renewal::Due;
        }
        let plane = node.get_plane_mut(A::PLANE);
        if plane.get_upstream(OriginId::ANY) == Upstream::Session(session.id) {
            self.grace_deadline = plane.now + plane.timers.grace_period;
            plane.set_upstream(OriginId::ANY, Upstream::Pending);
        }
        if !reason.code.is_refusal() {
            self.advance_requests(node);
        }
    }

    fn get_close_timeout(&self, now: Timestamp, _session: &Session, timers: &Timers) -> Duration {
        if self.config.has_fallback && now >= self.hold_down_deadline {
            timers.unusable_timeout
        } else {
            timers.close_timeout
        }
    }

    fn handle_timeout(&mut self, node: &mut Node) {
        self.finish_cut(node.get_plane_mut(A::PLANE));
        if node.now() >= self.grace_deadline {
            self.grace_deadline = Timestamp::MAX;
            node.get_plane_mut(A::PLANE).set_upstream(OriginId::ANY, Upstream::Unreachable);
        }
        self.application.handle_timeout(node);
    }

    fn poll_timeout(&self) -> Timestamp {
        if self.unfinished_cut.is_some() {
            return Timestamp::ZERO;
        }
        self.grace_deadline.min(self.application.poll_timeout())
    }

    fn write_control(
        &mut self,
        _node: &mut Node,
        _session: SessionId,
        batch: &mut Vec<u8>,
        _max_bytes: usize,
    ) {
        if self.renewal == Renewal::Due && !self.interest.has_edits_in_flight() {
            self.renewal = Renewal::Sent { is_outdated: false };
            SessionMessage::Token(Token(self.config.token.clone())).encode(batch);
        }
    }

    fn handle_idle(&mut self, node: &mut Node, stream_bytes: u64, batch: &mut Vec<u8>) {
        self.application.handle_idle(node, stream_bytes, batch);
    }
}
