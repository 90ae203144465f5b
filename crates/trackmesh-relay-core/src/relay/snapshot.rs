//! Read-only views of a relay.

use std::ops::ControlFlow;

use super::RelayCore;
use crate::budget::Work;
use crate::engine::create_snapshot_budget;
use crate::join_timing::JoinSpans;
use crate::status::{LostOrigin, Metrics, OriginStatus, SessionStatus, SourceSwitch};
use crate::{OriginId, Prefix, SessionListing, Timestamp};

impl RelayCore {
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        self.0.list_sessions(now)
    }

    /// Copies one slice of the sessions into `listing`. Breaks once it is complete.
    pub fn advance_session_listing(&self, now: Timestamp, listing: &mut SessionListing) -> ControlFlow<()> {
        self.0.advance_session_listing(now, listing)
    }

    pub fn copy_join_spans(&self) -> JoinSpans {
        let (node, fan_out) = (&self.0.node, self.0.role.forwarder.get_fan_out());
        node.context
            .joins
            .copy_spans(node.sessions.iter().map(|session| &fan_out[session.id.into()].join_spans))
    }

    /// Lists the recent switches whose index is at least `first_index`.
    pub fn list_source_switches(&self, first_index: u64) -> Vec<SourceSwitch> {
        let switches = self.0.role.origin_tracks.switches.iter_recent();
        switches.filter(|switch| switch.index >= first_index).cloned().collect()
    }

    /// Returns the origin of tracks near `prefix` that was last removed as unreachable, within `tombstone_duration`.
    pub fn find_lost_origin(&self, now: Timestamp, prefix: &Prefix) -> Option<LostOrigin> {
        self.0.role.router.find_lost_origin(now, prefix)
    }

    /// Returns the origins whose claims overlap `prefix`, in ascending order.
    pub fn find_origins(&self, prefix: &Prefix) -> Vec<OriginId> {
        self.0.role.router.find_origins(prefix)
    }

    /// Returns whether [`Self::find_origins`] is complete for `prefix`. At an edge, that takes a client's request (R10).
    pub fn knows_origins(&self, prefix: &Prefix) -> bool {
        self.0.role.router.is_prefix_resolved(prefix)
    }

    /// Appends one slice of `ids` to `origins`. Breaks after the last id.
    pub fn advance_origin_listing(
        &self,
        ids: &mut impl Iterator<Item = OriginId>,
        origins: &mut Vec<OriginStatus>,
    ) -> ControlFlow<()> {
        let mut budget = create_snapshot_budget();
        for origin in ids.filter_map(|id| self.0.role.router.get_origin_status(id)) {
            budget.spend(Work::Visit, 1 + origin.claims.len());
            origins.push(origin);
            if !budget.has_capacity() {
                return ControlFlow::Continue(());
            }
        }
        ControlFlow::Break(())
    }

    /// Lists, in one call, the origins whose claims overlap `prefix`.
    pub fn list_origins(&self, prefix: &Prefix) -> Vec<OriginStatus> {
        let (mut ids, mut origins) = (self.find_origins(prefix).into_iter(), Vec::new());
        while self.advance_origin_listing(&mut ids, &mut origins).is_continue() {}
        origins
    }

    pub fn get_metrics(&self) -> Metrics {
        let mut metrics = self.0.get_metrics();
        let relay = &self.0.role;
        relay.router.add_metrics(&mut metrics);
        metrics.counters.insert("source_switches", relay.origin_tracks.switches.count_switches());
        metrics.gauges.extend([
            ("backups_on_air", relay.origin_tracks.switches.count_backups() as u64),
            ("tombstones", relay.origin_tracks.tombstones.get_log().len() as u64),
            ("detours", relay.balancer.count_detours() as u64),
            ("batch_interval_milliseconds", relay.batching.interval.as_millis() as u64),
            ("slow_host", (relay.balancer.host_monitor.get_added_cost() > 0).into()),
            ("cache_shortfall", self.find_cache_shortfall(self.0.node.context.now).is_some().into()),
            ("recalls", relay.recalls.len() as u64),
        ]);
        metrics
    }
}
