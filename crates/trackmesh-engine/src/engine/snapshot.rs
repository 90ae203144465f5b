//! Read-only views of an endpoint's sessions and tables.

use std::ops::ControlFlow;
use std::time::Duration;

use super::{Engine, Role};
use crate::budget::{Work, WorkBudget};
use crate::interest::DirectionState;
use crate::requester::Requester;
use crate::responder::Responder;
use crate::session::Session;
use crate::slot::Slot;
use crate::status::{DirectionStatus, InterestStatus, Metrics, SessionStatus};
use crate::{Path, PeerKind, Prefix, Scope, SessionId, Timestamp};

/// Returns the budget for one slice of a snapshot, which is about a millisecond.
pub fn create_snapshot_budget() -> WorkBudget {
    WorkBudget::with_delay(Duration::from_micros(500))
}

/// A list of an endpoint's established sessions, which is copied in slices. An interest set that spans
/// slices can therefore be newer than the other fields of its session.
#[derive(Debug, Default)]
pub struct SessionListing {
    /// The sessions that are still to be copied; `None` before the first slice.
    pending_ids: Option<std::vec::IntoIter<SessionId>>,
    sessions: Vec<SessionStatus>,
    /// The number of directions whose interest is complete. A session has [`DIRECTION_COUNT`].
    direction_count: usize,
    /// The next entry of the direction after those.
    start: Option<(Scope, Prefix)>,
    omits_clients: bool,
}

const DIRECTION_COUNT: usize = 2;

/// Returns the directions with records, and then those of routes-only interest.
fn list_directions(session: &mut SessionStatus) -> [&mut DirectionStatus; 2 * DIRECTION_COUNT] {
    [&mut session.inbound, &mut session.outbound, &mut session.watch_inbound, &mut session.watch_outbound]
}

impl SessionListing {
    /// Returns a listing of the sessions with relays, whose cost does not grow with an edge's viewers.
    pub fn without_clients() -> Self {
        Self { omits_clients: true, ..Self::default() }
    }

    /// Removes the interest entries that do not cover `path`.
    pub fn retain_covering(&mut self, path: &Path) {
        let ancestors = Vec::from_iter((0..=path.segments().count()).map(|depth| path.truncate(depth)));
        for direction in self.sessions.iter_mut().flat_map(list_directions) {
            direction.interest.retain(|entry| ancestors.iter().any(|prefix| prefix.as_str() == entry.prefix));
        }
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
        let mut listing = SessionListing::default();
        while self.advance_session_listing(now, &mut listing).is_continue() {}
        listing.into_sessions()
    }

    pub fn find_session_status(&self, now: Timestamp, slot: Slot) -> Option<SessionStatus> {
        self.list_sessions(now).into_iter().find(|session| Slot::from(SessionId(session.id)) == slot)
    }

    pub fn advance_session_listing(&self, now: Timestamp, listing: &mut SessionListing) -> ControlFlow<()> {
        let omits_clients = listing.omits_clients;
        let sessions = self.node.sessions.iter().filter(|session| !omits_clients || session.has_relay_peer());
        let list_ids = || Vec::from_iter(sessions.clone().map(|session| session.id)).into_iter();
        let mut budget = create_snapshot_budget();
        loop {
            budget.spend(Work::Visit, self.copy_interest(listing));
            if !budget.has_capacity() {
                return ControlFlow::Continue(());
            }
            let Some(id) = listing.pending_ids.get_or_insert_with(list_ids).next() else {
                return ControlFlow::Break(());
            };
            budget.spend(Work::Change, 1);
            let session = self.node.find_slot(id).map(|slot| &self.node.sessions[slot]);
            listing.sessions.extend(session.and_then(|session| self.get_session_status(now, session)));
        }
    }

    /// Copies the interest of the last listed session, and returns the number of entries copied. It has a
    /// whole budget of its own, so that only a large interest set spans slices.
    fn copy_interest(&self, listing: &mut SessionListing) -> usize {
        let (mut budget, mut entry_count) = (create_snapshot_budget(), 0);
        while let Some(session) = listing.sessions.get_mut(listing.direction_count / DIRECTION_COUNT) {
            let index = listing.direction_count % DIRECTION_COUNT;
            let state =
                self.node.find_slot(SessionId(session.id)).and_then(|slot| self.list_states(slot)[index]);
            let start = listing.start.take().unwrap_or((Scope::ANY, Prefix::root()));
            for (origin, prefix) in state.into_iter().flat_map(|state| state.get_interest().iter_from(&start))
            {
                if !budget.has_capacity() {
                    listing.start = Some((origin, prefix.clone()));
                    return entry_count;
                }
                budget.spend(Work::Visit, 1);
                entry_count += 1;
                list_directions(session)[index + if origin.has_records() { 0 } else { DIRECTION_COUNT }]
                    .interest
                    .push(InterestStatus {
                        origin: origin.to_string(),
                        prefix: prefix.as_str().into(),
                        share: origin.get_class().get_share().map(|share| share.index() as u8),
                    });
            }
            listing.direction_count += 1;
        }
        entry_count
    }

    /// Returns the states in the order of [`list_directions`].
    fn list_states(&self, slot: Slot) -> [Option<&DirectionState>; DIRECTION_COUNT] {
        [
            self.role.get_requester(slot).map(Requester::get_state),
            self.role.get_responder(slot).map(Responder::get_state),
        ]
    }

    fn get_session_status(&self, now: Timestamp, session: &Session) -> Option<SessionStatus> {
        let now = now + self.clock_correction.offset;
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
