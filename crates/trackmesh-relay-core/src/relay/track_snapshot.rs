//! Read-only views of a relay's tracks, which are visited in slices.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use super::RelayCore;
use super::link_snapshot::get_reported_lag;
use crate::budget::{SLICE_LENGTH, Work, WorkBudget};
use crate::engine::create_snapshot_budget;
use crate::interest::Routes;
use crate::responder::{Cursor, TrackProvider};
use crate::session::Session;
use crate::status::{RouteStatus, TrackStatus, TrackTraffic};
use crate::store::{Track, TrackId, TrackKey, to_key_range};
use crate::wire::Chunk;
use crate::{Path, PeerKind, Prefix, Scope, Seq, Timestamp};

/// The `rate` and `queue_delay` of a track that has had no record for this long are out of date.
const QUEUE_DELAY_LIFETIME: Duration = Duration::from_secs(2);

/// The tracks that [`RelayCore::scan_tracks`] has yet to visit.
#[derive(Debug)]
pub struct TrackScan(Range<TrackKey>);

impl TrackScan {
    pub fn new(prefix: &Prefix) -> Self {
        Self(to_key_range(prefix.to_range()))
    }
}

/// One carried track. Whatever is copied from it shortens the slice.
pub struct TrackView<'a> {
    core: &'a RelayCore,
    now: Timestamp,
    id: TrackId,
    track: &'a Track,
    budget: &'a mut WorkBudget,
}

/// A track's routes on one direction of a session.
struct SessionRoutes<'a> {
    session: &'a Session,
    /// `None` for the inbound direction.
    cursor: Option<&'a Cursor>,
    routes: &'a Routes,
    next_seq: Seq,
}

impl RelayCore {
    /// Visits one slice of the carried tracks, in path order. Breaks after the last track, or when `visit` does.
    pub fn scan_tracks(
        &self,
        now: Timestamp,
        scan: &mut TrackScan,
        mut visit: impl FnMut(TrackView<'_>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (inbound_state, mut budget) =
            (self.0.role.forwarder.get_inbound_state(), create_snapshot_budget());
        for key @ &(_, id) in inbound_state.store.get_index().iter_keys(Scope::ANY, scan.0.clone()) {
            if !budget.has_capacity() {
                scan.0.start = key.clone();
                return ControlFlow::Continue(());
            }
            budget.spend(Work::Visit, 1);
            if inbound_state.is_available(id) {
                visit(TrackView {
                    core: self,
                    now,
                    id,
                    track: &inbound_state.store[id],
                    budget: &mut budget,
                })?;
            }
        }
        ControlFlow::Break(())
    }

    /// Lists, in path order and in one call, up to `max_count` carried tracks within `prefix`.
    pub fn list_tracks(&self, now: Timestamp, prefix: &Prefix, max_count: usize) -> Vec<TrackStatus> {
        let (mut scan, mut tracks) = (TrackScan::new(prefix), Vec::new());
        while self
            .scan_tracks(now, &mut scan, |track| track.append_status(&mut tracks, max_count))
            .is_continue()
        {}
        tracks
    }

    /// Returns the time since the last record at or below `path`, and whether that ended its track, if this relay
    /// still caches it or has its tombstone (D12).
    pub fn find_last_record(&self, now: Timestamp, path: &Path) -> Option<(Duration, bool)> {
        let store = &self.0.role.forwarder.get_inbound_state().store;
        let keys = store.get_index().iter_keys(Scope::ANY, to_key_range(path.to_range())).take(SLICE_LENGTH);
        let cached = keys.filter_map(|(_, id)| Some((store[*id].log.get_last_write()?, store[*id].is_ended)));
        let tombstones = self.0.role.origin_tracks.tombstones.get_log();
        let (time, is_ended) = cached.max().or_else(|| tombstones.find_last_record(path))?;
        Some((now.duration_since(time), is_ended))
    }
}

impl<'a> TrackView<'a> {
    pub fn get_path(&self) -> &Path {
        &self.track.path
    }

    /// Appends the track's status to `tracks`, or breaks if it already has `max_count` entries.
    pub fn append_status(self, tracks: &mut Vec<TrackStatus>, max_count: usize) -> ControlFlow<()> {
        if tracks.len() == max_count {
            return ControlFlow::Break(());
        }
        tracks.push(self.into_status());
        ControlFlow::Continue(())
    }

    /// Returns `None` if no link with a relay carries the track's live records.
    pub fn into_traffic(self) -> Option<TrackTraffic> {
        let (track, mut links) = (self.track, Vec::new());
        for SessionRoutes { session, cursor, routes, .. } in self.iter_routes() {
            self.budget.spend(Work::Read, 4);
            if session.get_peer().kind == PeerKind::Relay && routes.has_live_stream() {
                links.push((session.id.0, cursor.is_some()));
            }
        }
        let is_current = self.now < track.log.get_last_write()? + QUEUE_DELAY_LIFETIME;
        let (rate, queue_delay) =
            if is_current { (track.rate, track.queue_delay) } else { Default::default() };
        (!links.is_empty()).then(|| TrackTraffic {
            path: track.path.clone(),
            bytes_per_second: rate.to_bytes_per_second() as f64,
            queue_delay: Chunk::decode_delay(queue_delay),
            links,
        })
    }

    fn into_status(self) -> TrackStatus {
        let Self { now, track, .. } = self;
        let elapsed_ms = |since: Timestamp| now.duration_since(since).as_millis() as u64;
        let (mut upstreams, mut downstreams) = (Vec::new(), Vec::new());
        for SessionRoutes { session, cursor, routes, next_seq } in self.iter_routes() {
            let lag = cursor.map_or_else(
                || track.estimate_wait(now, next_seq),
                |cursor| {
                    self.core.0.role.forwarder.get_fan_out()[session.id.into()]
                        .measure_cursor_lag(now, track, cursor)
                },
            );
            let to_status = |(origin, _): (Scope, _)| RouteStatus {
                session: session.id.0,
                peer: session.get_peer().name.clone(),
                origin: origin.to_string(),
                cursor: next_seq.0,
                lag_ms: lag.as_millis() as u64,
            };
            let list = if cursor.is_some() { &mut downstreams } else { &mut upstreams };
            list.extend(routes.iter_active().filter(|(scope, _)| scope.has_records()).map(to_status));
        }
        self.budget.spend(Work::Visit, 1 + upstreams.len() + downstreams.len());
        let publisher = self.core.0.role.forwarder.get_inbound_state().find_publisher(self.id);
        let reported_backlog = publisher
            .filter(|_| !track.is_ended)
            .map_or(Duration::ZERO, |slot| get_reported_lag(now, &self.core.0.node.sessions[slot]));
        let age_ms = track.get_age(now).as_millis() as u64;
        TrackStatus {
            path: track.path.to_string(),
            epoch: track.epoch.to_string(),
            age_ms,
            is_ended: track.is_ended,
            state: self
                .core
                .0
                .role
                .forwarder
                .get_inbound_state()
                .get_availability(self.id, Scope::ANY)
                .to_string(),
            source_priority: track.metadata.source.priority,
            priority: track.metadata.priority,
            queue_delay_ms: Chunk::decode_delay(track.queue_delay.max(track.publisher_delay)).as_millis()
                as u64,
            publisher_backlog_ms: u64::from(track.publisher_backlog_ms)
                .max(reported_backlog.as_millis() as u64),
            join_seq: track.join.seq.0,
            head_seq: track.head_seq.0,
            idle_ms: track.log.get_last_write().map_or(age_ms, elapsed_ms),
            cached_bytes: track.log.count_allocated_bytes() as u64,
            upstreams,
            downstreams,
        }
    }

    fn iter_routes(&self) -> impl Iterator<Item = SessionRoutes<'a>> + use<'a> {
        let (forwarder, sessions) = (&self.core.0.role.forwarder, &self.core.0.node.sessions);
        let suppliers = forwarder.get_inbound_state().fan_in.iter_suppliers(self.id);
        let readers = forwarder.get_fan_out().iter_readers(self.id);
        let inbound = suppliers.map(|(slot, inbound)| (slot, None, &inbound.routes, inbound.next_seq));
        let outbound = readers.map(|(slot, cursor)| (slot, Some(cursor), &cursor.routes, cursor.next_seq));
        inbound.chain(outbound).filter_map(|(slot, cursor, routes, next_seq)| {
            Some(SessionRoutes { session: sessions.get(slot)?, cursor, routes, next_seq })
        })
    }
}
