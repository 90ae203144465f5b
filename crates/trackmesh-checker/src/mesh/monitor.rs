//! The traffic of monitored links, over time.

use serde::{Deserialize, Serialize};
use trackmesh_trace::{MILLISECOND, Micros};

use super::admin::DirectionTotals;

/// The reference size of a snapshot: 700 KB for 10,000 routes.
const SNAPSHOT_BYTES_PER_ROUTE: f64 = 70.0;
/// Intervals with fewer edits are dominated by heartbeats, and do not show the cost of an edit.
const MIN_EDITS_FOR_COST: u64 = 10;
/// An edit storm has these rates per second on one link, and crossing edits.
const STORM_EDIT_RATE: u64 = 50;
const STORM_ROUTE_CHANGE_RATE: u64 = 5_000;

/// One sample of what a relay sends to one peer.
#[derive(Clone, Copy)]
pub(super) struct LinkSample {
    pub at: Micros,
    pub session_id: u64,
    pub has_interest: bool,
    pub outbound: DirectionTotals,
    pub inbound_control_bytes: u64,
}

/// The traffic of one direction of a link between two samples of the sending relay.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct LinkInterval {
    pub at_ms: u64,
    pub duration_ms: u64,
    pub edits: u64,
    pub crossing_edits: u64,
    pub route_changes: u64,
    /// The sum of both directions.
    pub control_bytes: u64,
    /// Payload, header and control bytes from the sender to the receiver.
    pub bytes: u64,
    /// The route count at the end of the interval.
    pub routes: u64,
}

impl LinkInterval {
    pub(super) fn new(start: &LinkSample, end: &LinkSample) -> Self {
        let (before, after) = (start.outbound, end.outbound);
        let count_bytes =
            |totals: DirectionTotals| totals.payload_bytes + totals.header_bytes + totals.control_bytes;
        // An edit costs its requester bytes too: the prefixes and the resume cursors.
        let count_control_bytes =
            |sample: &LinkSample| sample.outbound.control_bytes + sample.inbound_control_bytes;
        Self {
            at_ms: start.at / MILLISECOND,
            duration_ms: end.at.saturating_sub(start.at) / MILLISECOND,
            edits: after.edit_count.saturating_sub(before.edit_count),
            crossing_edits: after.crossing_edit_count.saturating_sub(before.crossing_edit_count),
            route_changes: after.route_change_count.saturating_sub(before.route_change_count),
            control_bytes: count_control_bytes(end).saturating_sub(count_control_bytes(start)),
            bytes: count_bytes(after).saturating_sub(count_bytes(before)),
            routes: after.route_count,
        }
    }

    fn is_storm(&self) -> bool {
        let reaches_rate = |count, rate| count * 1000 >= rate * self.duration_ms;
        self.crossing_edits > 0
            && reaches_rate(self.edits, STORM_EDIT_RATE)
            && reaches_rate(self.route_changes, STORM_ROUTE_CHANGE_RATE)
    }
}

/// One direction of a monitored link. `receiver` sends the edits; `sender` sends routes and frames.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct MonitoredLink {
    pub sender: String,
    pub receiver: String,
    /// Intervals in which 50 edits/s, crossing edits and 5,000 route changes/s coincided.
    pub storm_interval_count: usize,
    pub max_route_count: u64,
    /// The highest average over an interval with at least ten edits.
    pub control_bytes_per_edit: f64,
    /// `control_bytes_per_edit` over the size of a snapshot of `max_route_count` routes.
    pub snapshot_ratio: f64,
    pub intervals: Vec<LinkInterval>,
}

impl MonitoredLink {
    pub(super) fn new(sender: String, receiver: String, intervals: Vec<LinkInterval>) -> Self {
        let max_route_count = intervals.iter().map(|interval| interval.routes).max().unwrap_or(0);
        let control_bytes_per_edit =
            (intervals.iter().filter(|interval| interval.edits >= MIN_EDITS_FOR_COST))
                .map(|interval| interval.control_bytes as f64 / interval.edits as f64)
                .fold(0.0, f64::max);
        let snapshot_ratio =
            control_bytes_per_edit / (max_route_count.max(1) as f64 * SNAPSHOT_BYTES_PER_ROUTE);
        let storm_interval_count = intervals.iter().filter(|interval| interval.is_storm()).count();
        Self {
            sender,
            receiver,
            storm_interval_count,
            max_route_count,
            control_bytes_per_edit,
            snapshot_ratio,
            intervals,
        }
    }
}
