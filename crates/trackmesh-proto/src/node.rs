//! The state that every kind of endpoint has: sessions and the two planes.

use std::collections::VecDeque;
use std::time::Duration;

use slab::Slab;

use crate::plane::{Plane, Policy};
use crate::session::Session;
use crate::slot::{Slot, SlotQueue};
use crate::status::{Metrics, SessionStatus};
use crate::wire::PlaneKind;
use crate::{CloseReason, Limits, OriginId, PeerKind, SessionEvent, SessionId, Timers, Timestamp};

pub(crate) struct Node {
    pub sessions: Slab<Session>,
    /// It also holds the node's clock, settings and statistics.
    pub data: Plane,
    pub watch: Plane,
    /// Sessions with output that is due now, apart from that of the planes.
    pub writable: SlotQueue,
    pub events: VecDeque<SessionEvent>,
    /// Sessions that the role has asked to close.
    pub pending_closes: Vec<(SessionId, CloseReason)>,
}

impl Node {
    pub fn new(now: Timestamp, local_origin: OriginId, timers: &Timers, limits: &Limits) -> Self {
        let [data, watch] =
            PlaneKind::ALL.map(|kind| Plane::new(now, kind, local_origin, timers.clone(), limits.clone()));
        let (sessions, writable, events, pending_closes) = Default::default();
        Self { sessions, data, watch, writable, events, pending_closes }
    }

    #[inline]
    pub fn now(&self) -> Timestamp {
        self.data.now
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        &self.data.timers
    }

    pub fn get_plane_mut(&mut self, kind: PlaneKind) -> &mut Plane {
        match kind {
            PlaneKind::Data => &mut self.data,
            PlaneKind::Watch => &mut self.watch,
        }
    }

    /// Returns the slot of a session that is still open.
    #[inline]
    pub fn find_slot(&self, id: SessionId) -> Option<Slot> {
        Some(Slot::from(id))
            .filter(|slot| self.sessions.get(slot.index()).is_some_and(|session| session.id == id))
    }

    pub fn set_policy(&mut self, slot: Slot, policy: Policy) {
        self.watch.set_policy(slot, policy.clone());
        self.data.set_policy(slot, policy);
    }

    /// Returns the lag limit for a peer. It stays under retention, so that a lagging session skips
    /// whole groups before their records expire (D11).
    pub fn clamp_max_lag(&self, requested: Option<Duration>) -> Duration {
        requested.unwrap_or(Duration::MAX).min(self.timers().retention / 10 * 9)
    }

    /// Lists the established sessions.
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        self.sessions.iter().filter_map(|(_, session)| self.get_session_status(now, session)).collect()
    }

    fn get_session_status(&self, now: Timestamp, session: &Session) -> Option<SessionStatus> {
        let peer = session.peer.as_ref()?;
        let [data, watch] = [&self.data, &self.watch].map(|plane| plane.get_channel(session.id.into()));
        Some(SessionStatus {
            id: session.id.0,
            peer: peer.name.clone(),
            kind: if peer.kind == PeerKind::Relay { "relay" } else { "client" }.into(),
            admin_address: peer.admin_address.clone(),
            link_cost: session.get_link_cost(),
            is_usable: session.is_usable,
            uptime_ms: now.duration_since(session.opened_at).as_millis() as u64,
            unacknowledged_bytes: session.bytes_sent - session.bytes_acknowledged,
            inbound: data.inbound.state.to_status(
                session.bytes_read - session.partial_input.len() as u64 - data.inbound.state.record_bytes,
            ),
            outbound: data
                .outbound
                .state
                .to_status(session.bytes_sent - data.outbound.count_written_record_bytes()),
            watch_inbound: watch.inbound.state.to_status(0),
            watch_outbound: watch.outbound.state.to_status(0),
        })
    }

    pub fn get_metrics(&self) -> Metrics {
        let mut metrics = self.data.statistics.to_metrics();
        let kinds = self.sessions.iter().filter_map(|(_, session)| Some(session.peer.as_ref()?.kind));
        let relay_count = kinds.clone().filter(|kind| *kind == PeerKind::Relay).count();
        let gauges = self.data.count_entries().into_iter().chain([
            ("relay_sessions", relay_count),
            ("client_sessions", kinds.count() - relay_count),
            ("watch_entries", self.watch.count_entries().iter().map(|(_, count)| count).sum()),
        ]);
        metrics.gauges.extend(gauges.map(|(name, count)| (name, count as u64)));
        metrics
    }
}
