//! Read-only views of a relay.

use super::RelayCore;
use crate::plane::{Routes, Track};
use crate::slot::Slot;
use crate::status::{Metrics, OriginStatus, RouteStatus, SessionStatus, TrackStatus};
use crate::{OriginId, Prefix, Timestamp};

impl RelayCore {
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        self.0.node.list_sessions(now)
    }

    /// Lists, in path order, up to `max_count` carried tracks within `prefix`.
    pub fn list_tracks(&self, now: Timestamp, prefix: &Prefix, max_count: usize) -> Vec<TrackStatus> {
        let plane = &self.0.node.data;
        let ids = plane.tracks.iter_within(OriginId::ANY, prefix).filter(|id| plane.is_available(*id));
        ids.take(max_count).map(|id| self.get_track_status(now, &plane.tracks[id])).collect()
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
        let mut metrics = self.0.node.get_metrics();
        self.0.role.router.add_metrics(&mut metrics);
        metrics
    }

    fn get_track_status(&self, now: Timestamp, track: &Track) -> TrackStatus {
        let elapsed_ms = |since: Timestamp| now.duration_since(since).as_millis() as u64;
        let list_routes = |slot: Slot, routes: &Routes, cursor: u64| -> Vec<RouteStatus> {
            let session = &self.0.node.sessions[slot.index()];
            let to_status = |origin: OriginId| RouteStatus {
                session: session.id.0,
                peer: session.get_peer().name.clone(),
                origin: origin.to_string(),
                cursor,
                lag_ms: track.log.get(cursor).map_or(0, |record| elapsed_ms(record.get_arrival())),
            };
            routes.iter_active().map(to_status).collect()
        };
        let age_ms = track.get_age(now).as_millis() as u64;
        TrackStatus {
            path: track.path.to_string(),
            epoch: track.epoch.to_string(),
            age_ms,
            is_ended: track.is_ended,
            join_seq: track.join.seq,
            head_seq: track.head_seq,
            idle_ms: track.log.get_last_write().map_or(age_ms, elapsed_ms),
            cached_bytes: track.log.count_allocated_bytes() as u64,
            upstreams: track
                .sources
                .iter()
                .flat_map(|source| list_routes(source.slot, &source.routes, source.next_seq))
                .collect(),
            downstreams: track
                .outputs
                .iter()
                .flat_map(|output| list_routes(output.slot, &output.routes, output.cursor))
                .collect(),
        }
    }
}
