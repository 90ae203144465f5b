//! Read-only views of an endpoint's sessions and tables.

use super::{Engine, Role};
use crate::context::Channel;
use crate::interest::DirectionState;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::session::Session;
use crate::status::{Metrics, SessionStatus};
use crate::store::TrackStore;
use crate::wire::PlaneKind;
use crate::{PeerKind, Timestamp};

impl<R: Role> Engine<R> {
    /// Lists the established sessions.
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        self.node.sessions.iter().filter_map(|session| self.get_session_status(now, session)).collect()
    }

    fn get_session_status(&self, now: Timestamp, session: &Session) -> Option<SessionStatus> {
        let peer = session.peer.as_ref()?;
        let [data, watch] = PlaneKind::ALL.map(|plane| Channel { slot: session.id.into(), plane });
        let to_status = |state: Option<&DirectionState>, control_bytes| {
            state.unwrap_or(&DirectionState::default()).to_status(control_bytes)
        };
        let get_inbound = |channel| self.role.get_requester(channel).map(Requester::get_state);
        let get_outbound = |channel| self.role.get_responder(channel).map(Responder::get_state);
        Some(SessionStatus {
            id: session.id.0,
            peer: peer.name.clone(),
            kind: if peer.kind == PeerKind::Relay { "relay" } else { "client" }.into(),
            admin_address: peer.admin_address.clone(),
            link_cost: session.get_link_cost(),
            is_usable: session.is_usable,
            uptime_ms: now.duration_since(session.opened_at).as_millis() as u64,
            unacknowledged_bytes: session.detector.count_sent_bytes()
                - session.detector.count_acknowledged_bytes(),
            inbound: to_status(get_inbound(data), session.control_bytes_read),
            outbound: to_status(get_outbound(data), session.control_bytes_sent),
            watch_inbound: to_status(get_inbound(watch), 0),
            watch_outbound: to_status(get_outbound(watch), 0),
        })
    }

    pub fn get_metrics(&self) -> Metrics {
        let mut metrics = self.node.context.statistics.to_metrics();
        let kinds = self.node.sessions.iter().filter_map(|session| Some(session.peer.as_ref()?.kind));
        let relay_count = kinds.clone().filter(|kind| *kind == PeerKind::Relay).count();
        let gauges = self.count_entries(PlaneKind::Data).into_iter().chain([
            ("relay_sessions", relay_count),
            ("client_sessions", kinds.count() - relay_count),
            ("watch_entries", self.count_entries(PlaneKind::Watch).iter().map(|(_, count)| count).sum()),
        ]);
        metrics.gauges.extend(gauges.map(|(name, count)| (name, count as u64)));
        metrics
    }

    /// Returns the sizes of a plane's tables, by gauge name.
    fn count_entries(&self, plane: PlaneKind) -> [(&'static str, usize); 9] {
        let iter_channels =
            || self.node.sessions.iter().map(|session| Channel { slot: session.id.into(), plane });
        let sum_inbound = |count: fn(&Requester) -> usize| -> usize {
            iter_channels().filter_map(|channel| self.role.get_requester(channel)).map(count).sum()
        };
        let sum_outbound = |count: fn(&Responder) -> usize| -> usize {
            iter_channels().filter_map(|channel| self.role.get_responder(channel)).map(count).sum()
        };
        let store = self.role.get_store(plane);
        [
            ("tracks", store.map_or(0, TrackStore::len)),
            ("cache_bytes", store.map_or(0, TrackStore::count_cache_bytes)),
            ("inbound_routes", sum_inbound(|requester| requester.get_state().count_active_routes())),
            ("outbound_routes", sum_outbound(|responder| responder.get_state().count_active_routes())),
            ("inbound_prefixes", sum_inbound(|requester| requester.get_state().get_interest().len())),
            ("outbound_prefixes", sum_outbound(|responder| responder.get_state().get_interest().len())),
            ("cursors", sum_outbound(Responder::count_cursors)),
            ("open_listings", sum_outbound(Responder::count_listings)),
            ("open_fetches", sum_inbound(Requester::count_fetches) + sum_outbound(Responder::count_fetches)),
        ]
    }
}
