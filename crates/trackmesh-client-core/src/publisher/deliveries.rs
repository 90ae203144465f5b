//! What relays have reported of the records that subscribers still lack (D9).
//!
//! The publisher keeps these reports, because an outage can outlast the origin that has seen its start.

use std::collections::BTreeMap;
use std::time::Duration;

use super::role::Publisher;
use crate::node::Node;
use crate::slot::Slot;
use crate::wire::{DeliveryState, Outage, Query, QueryBody};
use crate::{Epoch, OriginId, Path, Scope, Timers, Timestamp};

/// Bounds the outages of a publisher, each of which costs a message at every heartbeat.
const MAX_OUTAGE_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    /// For each relay and source, the end of the earliest track whose records that relay awaits.
    late_relays: BTreeMap<(OriginId, u64), Timestamp>,
    /// By [`Outage::relay_id`] and [`Outage::is_isolation`].
    outages: BTreeMap<(String, bool), OpenOutage>,
    /// The earliest start of the outages that have recently ended, and when their fetches will have arrived.
    recovery: Option<(Timestamp, Timestamp)>,
}

#[derive(Debug)]
struct OpenOutage {
    /// A track that is not served.
    path: Path,
    /// The arrival of the first record that is not served.
    started_at: Timestamp,
    reported_at: Timestamp,
    reporter: Option<OriginId>,
}

impl Deliveries {
    /// Returns whether some relay still awaits a record that was written at or before `time`.
    pub fn is_awaited(&self, timers: &Timers, time: Timestamp) -> bool {
        let outage_starts = self.outages.values().map(|outage| outage.started_at);
        outage_starts
            .chain(self.late_relays.values().copied())
            .any(|start| includes_write(timers, start, time))
    }

    /// Returns until when the records from `time` are kept for the fetches that follow an outage.
    pub fn get_recovery_end(&self, timers: &Timers, time: Timestamp) -> Timestamp {
        self.recovery.filter(|(start, _)| includes_write(timers, *start, time)).unwrap_or_default().1
    }
}

/// Returns whether a write at `time` may have reached its origin at `start` or later.
fn includes_write(timers: &Timers, start: Timestamp, time: Timestamp) -> bool {
    start <= time + timers.unusable_timeout
}

impl Publisher {
    /// Handles `DELIVERY`.
    pub(super) fn handle_delivery(
        &mut self,
        now: Timestamp,
        (path, epoch): (&Path, Epoch),
        relay: OriginId,
        state: DeliveryState,
    ) {
        // Its origin has found this session by the track, or by its tombstone.
        self.has_lost_records |= state == DeliveryState::Lost;
        let store = self.tracks.get_store();
        let Some(id) = store.find(path, epoch) else { return };
        let (late_relays, key) = (&mut self.deliveries.late_relays, (relay, store[id].metadata.source.id));
        if state == DeliveryState::Late && self.tracks.is_offered(id) {
            late_relays.insert(key, store[id].get_join_time(now));
        } else {
            late_relays.remove(&key);
        }
    }

    /// Handles `OUTAGE`.
    pub(super) fn handle_outage(&mut self, node: &mut Node, slot: Slot, outage: Outage) {
        let (now, deliveries) = (node.now(), &mut self.deliveries);
        let key = (outage.relay_id, outage.is_isolation);
        if let Some(age) = outage.age {
            if deliveries.outages.len() < MAX_OUTAGE_COUNT && !deliveries.outages.contains_key(&key) {
                let (started_at, reporter) =
                    (now.saturating_sub(age).min(self.written.time), node.sessions[slot].get_peer().origin);
                let outage = OpenOutage { path: outage.prefix, started_at, reported_at: now, reporter };
                deliveries.outages.insert(key, outage);
                self.check_outages(node);
            }
        } else if let Some(OpenOutage { started_at, reported_at, .. }) = deliveries.outages.remove(&key) {
            // An outage that another origin has bridged ends within a round trip of its report.
            let end = now + now.duration_since(reported_at).min(node.timers().retention / 4);
            let earlier = deliveries.recovery.filter(|(_, end)| now < *end).unwrap_or((started_at, end));
            deliveries.recovery = Some((started_at.min(earlier.0), end.max(earlier.1)));
        }
    }

    /// Reports a loss if records have expired in an outage, and asks each origin whether it ends the outage.
    pub(super) fn check_outages(&mut self, node: &mut Node) {
        if self.deliveries.outages.is_empty() {
            return;
        }
        let (now, retention) = (node.now(), node.timers().retention);
        let slots =
            Vec::from_iter(self.client.iter_active_slots().filter(|slot| node.sessions[*slot].is_working()));
        self.deliveries.outages.retain(|(relay_id, is_isolation), outage| {
            // An origin that bridges the outage has had time to answer, even if the cache is small.
            let is_expired = now >= (outage.started_at + retention).max(outage.reported_at + retention / 5)
                && self.tracks.get_store().has_evicted_since(outage.started_at);
            self.has_lost_records |= is_expired;
            for &slot in &slots {
                // The earlier subscribers of another origin may be those that the reporter has lost.
                let is_reporter = node.sessions[slot].get_peer().origin == outage.reporter;
                let age =
                    Some(if is_reporter { now.duration_since(outage.started_at) } else { Duration::MAX });
                let (prefix, relay_id) = (outage.path.clone(), relay_id.clone());
                let body = QueryBody::Outage(Outage { prefix, relay_id, is_isolation: *is_isolation, age });
                node.context.try_send_message(slot, Query::new(0, Scope::ANY, body).into());
            }
            !is_expired
        });
    }

    /// Follows the timeout of a wait for the records from `time`. The reports of those are then void.
    pub(super) fn expire_deliveries(&mut self, timers: &Timers, time: Timestamp) {
        self.has_lost_records |= self.deliveries.is_awaited(timers, time);
        self.deliveries.outages.retain(|_, outage| !includes_write(timers, outage.started_at, time));
        self.deliveries.late_relays.retain(|_, ended_at| !includes_write(timers, *ended_at, time));
    }
}
