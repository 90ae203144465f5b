//! What lags through each of a client's relays, and therefore which of two relays is better (L8,
//! `journal/client-moves.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::move_budget::REFILL_INTERVAL;
use super::selection::SAMPLE_INTERVAL;
use crate::{OriginId, Timestamp};

/// An overload that lasts is reported again within this time, even if the sender skips whole groups.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// A throughput must exceed another by this factor to count as higher.
const THROUGHPUT_MARGIN: f64 = 1.25;
/// Bounds the memory for one relay.
const MAX_OVERLOAD_COUNT: usize = 4096;

/// Something whose lag keeps growing.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Overload {
    /// The session itself. Its bottleneck may be one that all sessions of the client share.
    Session,
    /// At a subscriber, a track of the source with this id.
    Source(u64),
    /// At a subscriber, the listing of a prefix that an earlier session has listed.
    Listing,
    /// At a publisher, its tracks at this relay, which has subscribers for them.
    Relay(OriginId),
}

/// Relays are identified by their index in the client's list.
#[derive(Debug, Default)]
pub(super) struct Overloads(BTreeMap<usize, RelayOverloads>);

#[derive(Debug, Default)]
struct RelayOverloads {
    /// When each overload was last reported.
    reports: BTreeMap<Overload, Timestamp>,
    last_report_at: Timestamp,
    /// That of the overloaded path, in bytes per second. It is a decaying maximum, so that one low sample causes no move.
    throughput: f64,
}

impl Overloads {
    /// Records `overload` on a path that has `throughput`.
    pub fn insert(&mut self, now: Timestamp, relay: usize, overload: Overload, throughput: f64) {
        let entry = self.0.entry(relay).or_default();
        let decay = now.duration_since(entry.last_report_at).div_duration_f64(REFILL_INTERVAL);
        (entry.last_report_at, entry.throughput) =
            (now, throughput.max(entry.throughput * (1.0 - decay)).max(1.0));
        entry.reports.insert(overload, now);
        if entry.reports.len() > MAX_OVERLOAD_COUNT {
            entry.reports.pop_last();
        }
    }

    /// Restarts the lifetime of each report of `relay`.
    pub fn renew_reports(&mut self, now: Timestamp, relay: usize) {
        self.0.entry(relay).and_modify(|entry| entry.reports.values_mut().for_each(|time| *time = now));
    }

    /// Removes the reports of `relay` that are `lifetime` old.
    pub fn expire_reports(&mut self, now: Timestamp, relay: usize, lifetime: Duration) {
        self.0.entry(relay).and_modify(|entry| entry.reports.retain(|_, time| now < *time + lifetime));
    }

    pub fn has_reports(&self, relay: usize) -> bool {
        self.0.get(&relay).is_some_and(|entry| !entry.reports.is_empty())
    }

    pub fn contains(&self, relay: usize, overload: Overload) -> bool {
        self.0.get(&relay).is_some_and(|entry| entry.reports.contains_key(&overload))
    }

    /// Returns whether `relay` makes `other_relay` redundant, unless nothing lags through either.
    pub fn is_better(&self, relay: usize, other_relay: usize) -> Option<bool> {
        let [entry, other] =
            match [relay, other_relay].map(|relay| self.0.get(&relay).filter(|_| self.has_reports(relay))) {
                [Some(entry), Some(other)] => [entry, other],
                [None, None] => return None,
                [entry, _] => return Some(entry.is_none()),
            };
        // A margin for each position in the list keeps the order transitive.
        let is_faster =
            entry.throughput > other.throughput * THROUGHPUT_MARGIN.powi(relay as i32 - other_relay as i32);
        if self.contains(relay, Overload::Session) || self.contains(other_relay, Overload::Session) {
            return Some(is_faster);
        }
        let is_subset = entry.reports.keys().all(|overload| other.reports.contains_key(overload));
        // A report that has stopped may be that of a subscriber or a track that has left.
        let has_fewer = other.reports.iter().any(|(overload, time)| {
            !entry.reports.contains_key(overload) && *time + SAMPLE_INTERVAL >= other.last_report_at
        });
        Some(is_subset && (has_fewer || is_faster))
    }
}
