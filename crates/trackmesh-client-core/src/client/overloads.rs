//! What lags through each of a client's relays, and therefore which of two relays is better (L8,
//! `journal/client-moves.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::RETURN_DELAY;
use super::selection::SAMPLE_INTERVAL;
use crate::context::Context;
use crate::limits::MIN_CLIENT_QUERY_RATE;
use crate::prober::{MIN_RECOVERY_RATIO, ProbePath, Prober};
use crate::slot::Slot;
use crate::wire::Query;
use crate::{OriginId, Timestamp};

/// An overload that lasts is reported again within this time, even if the sender skips whole groups.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// A client whose own link lags tries a full path again after this time, in case its tracks no longer cross that.
const PATH_TRIAL_DELAY: Duration = Duration::from_secs(30);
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
    reports: BTreeMap<Overload, Report>,
    last_report_at: Timestamp,
    /// When a publisher last learned that some readers get its tracks in time through this relay.
    had_timely_readers_at: Option<Timestamp>,
    /// What the client gets of the overloaded path, in bytes per second.
    /// It is a decaying maximum, so that one low sample causes no move.
    throughput: f64,
    /// That of the last report.
    path_throughput: f64,
    prober: Prober,
}

#[derive(Debug)]
struct Report {
    /// When the overload was last reported, or confirmed by a probe.
    time: Timestamp,
    /// `None` if no part of it beyond the client's own link is known.
    path: Option<ProbePath>,
}

impl Overloads {
    /// Records `overload` on `path`. `path_throughput` is infinite if it is unknown.
    pub fn insert(
        &mut self,
        now: Timestamp,
        relay: usize,
        overload: Overload,
        path: Option<ProbePath>,
        [session_throughput, path_throughput]: [f64; 2],
    ) {
        let (entry, throughput) = (self.0.entry(relay).or_default(), session_throughput.min(path_throughput));
        entry.path_throughput = path_throughput;
        let decay = now.duration_since(entry.last_report_at).div_duration_f64(RETURN_DELAY / 2);
        (entry.last_report_at, entry.throughput) =
            (now, throughput.max(entry.throughput * (1.0 - decay)).max(1.0));
        if overload == Overload::Session {
            entry.prober.record_capacity(throughput);
        }
        entry.prober.record_overload(now);
        let path = path.or_else(|| entry.reports.remove(&overload)?.path);
        entry.reports.insert(overload, Report { time: now, path });
        if entry.reports.len() > MAX_OVERLOAD_COUNT {
            entry.reports.pop_last();
        }
    }

    pub fn record_timely_readers(&mut self, now: Timestamp, relay: usize) {
        self.0.entry(relay).or_default().had_timely_readers_at = Some(now);
    }

    /// Returns whether a publisher's tracks lag through `relay` for only some of their readers.
    pub fn has_timely_readers(&self, relay: usize) -> bool {
        self.has_only_remote_reports(relay)
            && self.0[&relay]
                .had_timely_readers_at
                .is_some_and(|time| self.0[&relay].last_report_at < time + REPORT_LIFETIME)
    }

    /// Restarts the lifetime of each report of `relay`.
    pub fn renew_reports(&mut self, now: Timestamp, relay: usize) {
        self.0
            .entry(relay)
            .and_modify(|entry| entry.reports.values_mut().for_each(|report| report.time = now));
    }

    /// Records that the session with `relay` has become active.
    pub fn record_activation(&mut self, now: Timestamp, relay: usize) {
        // The session needs `BACKLOG_DURATION` to repeat them.
        self.renew_reports(now, relay);
        self.0.entry(relay).and_modify(|entry| entry.prober.record_use(now));
    }

    /// Removes the reports of `relay` that are `lifetime` old.
    pub fn expire_reports(&mut self, now: Timestamp, relay: usize, lifetime: Duration) {
        self.0
            .entry(relay)
            .and_modify(|entry| entry.reports.retain(|_, report| now < report.time + lifetime));
    }

    /// Probes one reported path of the standby `relay` through `slot`, if that is due. To count as recovered, it must be
    /// faster than `capacity`, in bytes per second. `link_path` is the client's own link.
    pub fn start_probe(
        &mut self,
        context: &mut Context,
        slot: Slot,
        [relay, active_relay]: [usize; 2],
        active_origin: Option<OriginId>,
        link_path: ProbePath,
        capacity: f64,
    ) {
        let (now, entry, active) = (context.now, &self.0[&relay], &self.0[&active_relay]);
        if !entry.prober.is_probe_due(now) {
            return;
        }
        // A report that `active_relay` lacks may be that of a path which no longer has a subscriber or a publisher.
        // A lag of the session itself is no sign of that, and a return to a slower path would add to its backlog.
        let is_return_risky = active.reports.contains_key(&Overload::Session)
            && entry.throughput * MIN_RECOVERY_RATIO < active.throughput
            && now < entry.last_report_at + PATH_TRIAL_DELAY;
        let paths = Vec::from_iter(entry.reports.iter().filter_map(|(overload, report)| {
            // If the path ends at `active_relay`, that is the bottleneck of both, and its subscribers leave it.
            let is_current = is_return_risky && Some(*overload) != active_origin.map(Overload::Relay);
            let active_report = active.reports.get(overload).or(is_current.then_some(report))?;
            // A source may have moved to another origin.
            let report = if matches!(overload, Overload::Source(_)) { active_report } else { report };
            report.path.as_ref()
        }));
        let path = fastrand::Rng::with_seed(now.as_micros()).choice(paths).cloned().unwrap_or(link_path);
        if entry.prober.is_path_full() {
            self.renew_reports(now, relay);
        }
        // A probe also has two empty queries.
        let max_padded_count = MIN_CLIENT_QUERY_RATE as u32 - 2;
        self.0.entry(relay).or_default().prober.start_probe(context, slot, path, capacity, max_padded_count);
    }

    /// Handles `PADDING` from `relay`. If it shows a recovery, removes the relay's reports and returns true.
    pub fn handle_answer(&mut self, context: &mut Context, slot: Slot, relay: usize, answer: &Query) -> bool {
        let entry = self.0.entry(relay).or_default();
        let has_recovered = entry.prober.handle_answer(context, slot, answer);
        if has_recovered {
            (entry.reports, entry.throughput) = Default::default();
        }
        has_recovered
    }

    /// Returns the bytes per second that the client gets through `relay` while that is overloaded.
    pub fn get_throughput(&self, relay: usize) -> f64 {
        self.0.get(&relay).map_or(0.0, |entry| entry.throughput)
    }

    /// Returns the most that the overloaded `relay` may carry. One whose upstream is behind the client's cursor sends less.
    pub fn estimate_capacity(&self, relay: usize) -> f64 {
        match self.0.get(&relay) {
            Some(entry) if !self.contains(relay, Overload::Session) => {
                entry.path_throughput.max(entry.throughput)
            }
            _ => self.get_throughput(relay),
        }
    }

    pub fn has_reports(&self, relay: usize) -> bool {
        self.0.get(&relay).is_some_and(|entry| !entry.reports.is_empty())
    }

    /// Returns whether `relay` has reports, of which one arrived after `start`.
    pub fn has_reports_since(&self, relay: usize, start: Timestamp) -> bool {
        self.has_reports(relay) && self.0[&relay].last_report_at > start
    }

    pub fn contains(&self, relay: usize, overload: Overload) -> bool {
        self.0.get(&relay).is_some_and(|entry| entry.reports.contains_key(&overload))
    }

    /// Returns whether a publisher's tracks reach `relay` in time, and lag only on their way to other relays.
    pub fn has_only_remote_reports(&self, relay: usize) -> bool {
        self.has_reports(relay)
            && self.0[&relay].reports.keys().all(|overload| matches!(overload, Overload::Relay(_)))
    }

    /// Returns whether `relay` makes `other_relay` redundant, unless nothing lags through either.
    pub fn is_better(&self, relay: usize, other_relay: usize, is_other_active: bool) -> Option<bool> {
        let [entry, other] =
            match [relay, other_relay].map(|relay| self.0.get(&relay).filter(|_| self.has_reports(relay))) {
                [Some(entry), Some(other)] => [entry, other],
                [None, None] => return None,
                [entry, _] => return Some(entry.is_none()),
            };
        // A margin for each position in the list keeps the order transitive. Only a probe shows that a later standby
        // is faster, so that varying throughputs cannot move the client back and forth.
        let is_faster = (relay < other_relay && !is_other_active)
            || entry.throughput
                > other.throughput * MIN_RECOVERY_RATIO.powi(relay as i32 - other_relay as i32);
        if self.contains(relay, Overload::Session) || self.contains(other_relay, Overload::Session) {
            // A publisher's own link delays every reader.
            return Some(
                self.has_timely_readers(relay) || is_faster && !self.has_timely_readers(other_relay),
            );
        }
        let is_subset = entry.reports.keys().all(|overload| other.reports.contains_key(overload));
        // A report that has stopped may be that of a subscriber or a track that has left.
        let has_fewer = other.reports.iter().any(|(overload, report)| {
            !entry.reports.contains_key(overload) && report.time + SAMPLE_INTERVAL >= other.last_report_at
        });
        Some(is_subset && (has_fewer || is_faster))
    }
}
