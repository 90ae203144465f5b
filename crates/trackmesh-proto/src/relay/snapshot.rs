//! Read-only views of a relay.

use super::RelayCore;
use crate::interest::Routes;
use crate::responder::TrackProvider;
use crate::slot::Slot;
use crate::status::{Metrics, OriginStatus, RouteStatus, SessionStatus, TrackStatus};
use crate::store::TrackId;
use crate::wire::Chunk;
use crate::{Prefix, Scope, Seq, SessionListing, Timestamp};

impl RelayCore {
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        self.0.list_sessions(now)
    }

    /// Like [`Self::list_sessions`], but copies a bounded number of prefixes.
    pub fn start_session_listing(&self, now: Timestamp) -> SessionListing {
        self.0.start_session_listing(now)
    }

    /// Copies more prefixes into an incomplete `listing`.
    pub fn advance_session_listing(&self, listing: &mut SessionListing) {
        self.0.advance_session_listing(listing);
    }

    /// Lists, in path order, up to `max_count` carried tracks within `prefix`.
    pub fn list_tracks(&self, now: Timestamp, prefix: &Prefix, max_count: usize) -> Vec<TrackStatus> {
        let supply = self.0.role.forwarder.get_supply();
        let ids = supply.store.get_index().iter_range(Scope::ANY, prefix.to_range());
        ids.filter(|id| supply.is_available(*id))
            .take(max_count)
            .map(|id| self.get_track_status(now, id))
            .collect()
    }

    /// Lists the origins whose claims overlap `prefix`.
    pub fn list_origins(&self, prefix: &Prefix) -> Vec<OriginStatus> {
        let router = &self.0.role.router;
        router
            .find_origins(prefix)
            .into_iter()
            .filter_map(|origin| router.get_origin_status(origin))
            .collect()
    }

    pub fn get_metrics(&self) -> Metrics {
        let mut metrics = self.0.get_metrics();
        let relay = &self.0.role;
        relay.router.add_metrics(&mut metrics);
        metrics.gauges.extend([
            ("tombstones", relay.origin_tracks.tombstones.len() as u64),
            ("detours", relay.balancer.count_detours() as u64),
            ("recalls", relay.recalls.len() as u64),
        ]);
        metrics
    }

    fn get_track_status(&self, now: Timestamp, id: TrackId) -> TrackStatus {
        let forwarder = &self.0.role.forwarder;
        let track = &forwarder.get_supply().store[id];
        let (suppliers, readers) =
            (forwarder.get_supply().fan_in.iter_suppliers(id), forwarder.get_fan_out().iter_readers(id));
        let elapsed_ms = |since: Timestamp| now.duration_since(since).as_millis() as u64;
        let list_routes = |slot: Slot, routes: &Routes, cursor: Seq| -> Vec<RouteStatus> {
            let Some(session) = self.0.node.sessions.get(slot) else { return Vec::new() };
            let to_status = |(origin, _): (Scope, _)| RouteStatus {
                session: session.id.0,
                peer: session.get_peer().name.clone(),
                origin: origin.to_string(),
                cursor: cursor.0,
                lag_ms: track.log.get(cursor).map_or(0, |record| elapsed_ms(record.get_arrival())),
            };
            routes.iter_active().filter(|(scope, _)| scope.has_records()).map(to_status).collect()
        };
        let age_ms = track.get_age(now).as_millis() as u64;
        TrackStatus {
            path: track.path.to_string(),
            epoch: track.epoch.to_string(),
            age_ms,
            is_ended: track.is_ended,
            state: forwarder.get_supply().get_availability(id, Scope::ANY).to_string(),
            source_priority: track.metadata.source.priority,
            priority: track.metadata.priority,
            queue_delay_ms: Chunk::decode_delay(track.queue_delay).as_millis() as u64,
            join_seq: track.join.seq.0,
            head_seq: track.head_seq.0,
            idle_ms: track.log.get_last_write().map_or(age_ms, elapsed_ms),
            cached_bytes: track.log.count_allocated_bytes() as u64,
            upstreams: suppliers
                .flat_map(|(slot, inbound)| list_routes(slot, &inbound.routes, inbound.next_seq))
                .collect(),
            downstreams: readers
                .flat_map(|(slot, cursor)| list_routes(slot, &cursor.routes, cursor.next_seq))
                .collect(),
        }
    }
}
