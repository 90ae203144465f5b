//! What lags through each of a client's relays, and therefore which of two relays is better (L8,
//! `journal/slow-first-relay.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{OriginId, Timestamp};

const RETURN_DELAY: Duration = Duration::from_secs(120);
/// A client earns one move in this time, and can save [`MAX_SAVED_MOVES`].
const MOVE_INTERVAL: Duration = Duration::from_secs(75);
const MAX_SAVED_MOVES: u32 = 9;
/// A trial of a relay takes two moves if it fails, and a third if the client at the other end has moved too.
const TRIAL_MOVES: u32 = 3;
/// How long a report counts while its session is active, and so would repeat it.
const ACTIVE_LIFETIME: Duration = Duration::from_secs(2);
/// How long it counts otherwise, and how long a newly active session has to repeat it.
const STANDBY_LIFETIME: Duration = Duration::from_secs(4);
/// A throughput must exceed another by this factor to count as higher.
const THROUGHPUT_MARGIN: f64 = 1.25;
const THROUGHPUT_DECAY_TIME: Duration = Duration::from_secs(60);
/// Bounds the memory for one relay.
const MAX_OVERLOAD_COUNT: usize = 4096;

/// Something whose lag keeps growing.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Overload {
    /// The session itself. Its bottleneck may be one that all sessions of the client share.
    Session,
    /// At a subscriber, a track of the source with this id.
    Source(u64),
    /// At a publisher, its tracks at this relay, which has subscribers for them.
    Relay(OriginId),
}

/// Relays are identified by their index in the client's list.
#[derive(Debug, Default)]
pub(super) struct Overloads {
    relays: BTreeMap<usize, RelayOverloads>,
    return_at: Option<Timestamp>,
    /// When the client will have earned the moves that it has made.
    moves_earned_at: Timestamp,
}

#[derive(Debug, Default)]
struct RelayOverloads {
    /// When each overload was last reported.
    reports: BTreeMap<Overload, Timestamp>,
    last_report_at: Timestamp,
    /// That of the session, in bytes per second. It is a decaying maximum, so that one low sample causes no move.
    throughput: f64,
}

impl Overloads {
    /// Records `overload` on a session that has `throughput`. Returns whether it is new.
    pub fn insert(&mut self, now: Timestamp, relay: usize, overload: Overload, throughput: f64) -> bool {
        // Clients that left together return at different times, because their clocks differ.
        let jitter = fastrand::Rng::with_seed(now.as_micros()).f64() / 4.0;
        self.return_at = Some(now + RETURN_DELAY.mul_f64(1.0 + jitter));
        let entry = self.relays.entry(relay).or_default();
        let decay = now.duration_since(entry.last_report_at).div_duration_f64(THROUGHPUT_DECAY_TIME);
        (entry.last_report_at, entry.throughput) =
            (now, throughput.max(entry.throughput * (1.0 - decay)).max(1.0));
        if entry.reports.len() == MAX_OVERLOAD_COUNT {
            entry.reports.pop_last();
        }
        entry.reports.insert(overload, now).is_none()
    }

    /// Restarts the lifetime of each report of `relay`.
    pub fn renew_reports(&mut self, now: Timestamp, relay: usize) {
        self.relays.entry(relay).and_modify(|entry| entry.reports.values_mut().for_each(|time| *time = now));
    }

    /// Removes the reports that the session with `relay`, active since `activated_at`, has not repeated.
    pub fn expire_active(&mut self, now: Timestamp, relay: usize, activated_at: Timestamp) {
        if now >= activated_at + STANDBY_LIFETIME {
            self.expire_reports(now, relay, ACTIVE_LIFETIME);
        }
    }

    /// Removes the old reports of a standby `relay`, which is then tried again. Returns whether there were any.
    pub fn expire_standby(&mut self, now: Timestamp, relay: usize) -> bool {
        self.has_moves(now, TRIAL_MOVES) && self.expire_reports(now, relay, STANDBY_LIFETIME)
    }

    fn expire_reports(&mut self, now: Timestamp, relay: usize, lifetime: Duration) -> bool {
        let Some(RelayOverloads { reports, .. }) = self.relays.get_mut(&relay) else { return false };
        reports.extract_if(.., |_, time| now >= *time + lifetime).count() > 0
    }

    fn has_moves(&self, now: Timestamp, move_count: u32) -> bool {
        self.moves_earned_at <= now + (MAX_SAVED_MOVES - move_count) * MOVE_INTERVAL
    }

    /// Returns whether an overload may activate the standby session with `relay`.
    pub fn may_move(&self, now: Timestamp, relay: usize) -> bool {
        self.has_moves(now, if self.has_reports(relay) { 1 } else { TRIAL_MOVES })
    }

    pub fn count_move(&mut self, now: Timestamp) {
        self.moves_earned_at =
            (self.moves_earned_at.max(now) + MOVE_INTERVAL).min(now + MAX_SAVED_MOVES * MOVE_INTERVAL);
    }

    pub fn has_reports(&self, relay: usize) -> bool {
        self.relays.get(&relay).is_some_and(|entry| !entry.reports.is_empty())
    }

    /// Returns true once, when the client is due to return to its first relay and could leave that again.
    pub fn take_return(&mut self, now: Timestamp) -> bool {
        self.has_moves(now, 1 + TRIAL_MOVES)
            && self.return_at.take_if(|time| now >= *time).inspect(|_| self.relays.clear()).is_some()
    }

    pub fn contains(&self, relay: usize, overload: Overload) -> bool {
        self.relays.get(&relay).is_some_and(|entry| entry.reports.contains_key(&overload))
    }

    /// Returns whether `relay` makes `other_relay` redundant, unless nothing lags through either.
    pub fn is_better(&self, relay: usize, other_relay: usize) -> Option<bool> {
        let entries =
            [relay, other_relay].map(|relay| self.relays.get(&relay).filter(|_| self.has_reports(relay)));
        let [entry, other] = match entries {
            [Some(entry), Some(other)] if relay != other_relay => [entry, other],
            [None, Some(_)] => return Some(true),
            [Some(_), None] => return Some(false),
            _ => return None,
        };
        // A margin for each position in the list keeps the order transitive.
        let margin = THROUGHPUT_MARGIN.powi(relay as i32 - other_relay as i32);
        let [throughput, other_throughput] = [entry, other].map(|entry| entry.throughput);
        Some(match [relay, other_relay].map(|relay| self.contains(relay, Overload::Session)) {
            [true, true] => throughput > other_throughput * margin,
            [true, false] => throughput > other_throughput * THROUGHPUT_MARGIN,
            [false, true] => throughput * THROUGHPUT_MARGIN >= other_throughput,
            [false, false] => {
                // A report that has stopped may be that of a subscriber or a track that has left.
                let has_fewer = other.reports.iter().any(|(overload, time)| {
                    !entry.reports.contains_key(overload)
                        && *time + ACTIVE_LIFETIME / 2 >= other.last_report_at
                });
                // A publisher's throughput does not depend on the paths beyond its relay.
                let is_faster = match entry.reports.keys().next() {
                    Some(Overload::Relay(_)) => relay < other_relay,
                    _ => throughput > other_throughput * margin,
                };
                entry.reports.keys().all(|overload| other.reports.contains_key(overload))
                    && (has_fewer || is_faster)
            }
        })
    }
}
