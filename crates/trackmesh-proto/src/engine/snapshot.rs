//! Read-only views of an endpoint's sessions and tables.

use std::time::Duration;

use super::{Engine, Role};
use crate::budget::{Work, WorkBudget};
use crate::interest::DirectionState;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::session::Session;
use crate::slot::Slot;
use crate::status::{DirectionStatus, InterestStatus, Metrics, SessionStatus};
use crate::{PeerKind, Prefix, Scope, SessionId, Timestamp};

/// A list of an endpoint's established sessions, which is copied in slices. The interest sets beyond the
/// first slice can therefore be newer than the other fields.
#[derive(Debug)]
pub struct SessionListing {
    sessions: Vec<SessionStatus>,
    /// The number of directions whose interest is complete. A session has [`DIRECTION_COUNT`].
    direction_count: usize,
    /// The next entry of the direction after those.
    start: Option<(Scope, Prefix)>,
}

const DIRECTION_COUNT: usize = 2;

/// Returns the directions with records, and then those of routes-only interest.
fn list_directions(session: &mut SessionStatus) -> [&mut DirectionStatus; 2 * DIRECTION_COUNT] {
    [&mut session.inbound, &mut session.outbound, &mut session.watch_inbound, &mut session.watch_outbound]
}

impl SessionListing {
    pub fn is_complete(&self) -> bool {
        self.direction_count == DIRECTION_COUNT * self.sessions.len()
    }

    pub fn into_sessions(mut self) -> Vec<SessionStatus> {
        for direction in self.sessions.iter_mut().flat_map(list_directions) {
            direction
                .interest
                .sort_by(|left, right| (&left.origin, &left.prefix).cmp(&(&right.origin, &right.prefix)));
        }
        self.sessions
    }
}

impl<R: Role> Engine<R> {
    /// Lists the established sessions in one call.
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        let mut listing = self.start_session_listing(now);
        while !listing.is_complete() {
            self.advance_session_listing(&mut listing);
        }
        listing.into_sessions()
    }

    pub fn find_session_status(&self, now: Timestamp, slot: Slot) -> Option<SessionStatus> {
        self.list_sessions(now).into_iter().find(|session| Slot::from(SessionId(session.id)) == slot)
    }

    pub fn start_session_listing(&self, now: Timestamp) -> SessionListing {
        let sessions =
            self.node.sessions.iter().filter_map(|session| self.get_session_status(now, session)).collect();
        let mut listing = SessionListing { sessions, direction_count: 0, start: None };
        self.advance_session_listing(&mut listing);
        listing
    }

    pub fn advance_session_listing(&self, listing: &mut SessionListing) {
        let mut budget = WorkBudget::with_delay(Duration::MAX);
        while let Some(session) = listing.sessions.get_mut(listing.direction_count / DIRECTION_COUNT) {
            let index = listing.direction_count % DIRECTION_COUNT;
            let state =
                self.node.find_slot(SessionId(session.id)).and_then(|slot| self.list_states(slot)[index]);
            let start = listing.start.take().unwrap_or((Scope::ANY, Prefix::root()));
            for (origin, prefix) in state.into_iter().flat_map(|state| state.get_interest().iter_from(&start))
            {
                if !budget.has_capacity() {
                    listing.start = Some((origin, prefix.clone()));
                    return;
                }
                budget.spend(Work::Visit, 1);
                list_directions(session)[index + if origin.has_records() { 0 } else { DIRECTION_COUNT }]
                    .interest
                    .push(InterestStatus { origin: origin.to_string(), prefix: prefix.as_str().into() });
            }
            listing.direction_count += 1;
        }
    }

    /// Returns the states in the order of [`list_directions`].
    fn list_states(&self, slot: Slot) -> [Option<&DirectionState>; DIRECTION_COUNT] {
        [
            self.role.get_requester(slot).map(Requester::get_state),
            self.role.get_responder(slot).map(Responder::get_state),
        ]
    }

    fn get_session_status(&self, now: Timestamp, session: &Session) -> Option<SessionStatus> {
        let peer = session.peer.as_ref()?;
        let empty_state = DirectionState::default();
        let [inbound, outbound] =
            self.list_states(session.id.into()).map(|state| state.unwrap_or(&empty_state));
        Some(SessionStatus {
            id: session.id.0,
            peer: peer.name.clone(),
            kind: if peer.kind == PeerKind::Relay { "relay" } else { "client" }.into(),
            token_id: session.token_identity.as_ref().and_then(|identity| identity.id.clone()),
            subject: session.token_identity.as_ref().and_then(|identity| identity.subject.clone()),
            admin_address: peer.admin_address.clone(),
            link_cost: session.get_link_cost(),
            is_usable: session.is_usable,
            uptime_ms: now.duration_since(session.opened_at).as_millis() as u64,
            unacknowledged_bytes: session.detector.count_sent_bytes()
                - session.detector.count_acknowledged_bytes(),
            inbound: inbound.to_status(session.control_bytes_read),
            outbound: outbound.to_status(session.control_bytes_sent),
            watch_inbound: inbound.to_watch_status(),
            watch_outbound: outbound.to_watch_status(),
        })
    }

    pub fn get_metrics(&self) -> Metrics {
        let mut metrics = self.node.context.statistics.to_metrics();
        let kinds = self.node.sessions.iter().filter_map(|session| Some(session.peer.as_ref()?.kind));
        let relay_count = kinds.clone().filter(|kind| *kind == PeerKind::Relay).count();
        let gauges = self
            .count_entries()
            .into_iter()
            .chain([("relay_sessions", relay_count), ("client_sessions", kinds.count() - relay_count)]);
        metrics.gauges.extend(gauges.map(|(name, count)| (name, count as u64)));
        metrics
    }

    /// Returns the sizes of the tables, by gauge name.
    fn count_entries(&self) -> [(&'static str, usize); 11] {
        let iter_slots = || self.node.sessions.iter().map(|session| session.id.into());
        let sum_inbound = |count: fn(&Requester) -> usize| -> usize {
            iter_slots().filter_map(|slot| self.role.get_requester(slot)).map(count).sum()
        };
        let sum_outbound = |count: fn(&Responder) -> usize| -> usize {
            iter_slots().filter_map(|slot| self.role.get_responder(slot)).map(count).sum()
        };
        let store = self.role.get_store();
        [
            ("tracks", store.count_carried_tracks()),
            ("watched_tracks", store.len() - store.count_carried_tracks()),
            ("cache_bytes", store.count_cache_bytes()),
            (
                "watch_entries",
                sum_inbound(|requester| requester.get_state().count_watch_entries())
                    + sum_outbound(|responder| responder.get_state().count_watch_entries()),
            ),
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
