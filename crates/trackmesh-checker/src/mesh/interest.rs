//! Checks that a relay at rest requests exactly what its neighbours need (P3, P6).

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_trace::Prefixes;
use trackmesh_trace::path::{compare_paths, list_covering_prefixes};

use super::admin::{Direction, Interest, Session, SessionKind};
use crate::ViolationKind::{self, *};
use crate::checker::Oracle;

/// The origin of a client's interest.
const ANY_ORIGIN: &str = "*";

pub(super) type Finding = (ViolationKind, String);

/// The subscribers' last interest sets.
pub(super) struct FinalDemand {
    /// By client name. Omits names that a publisher also has.
    sets: FxHashMap<String, Prefixes>,
    prefixes: FxHashSet<Arc<str>>,
}

impl FinalDemand {
    pub fn new(oracle: &Oracle) -> Self {
        let subscribers = oracle.trace.subscribers.iter().enumerate();
        let mut sets: FxHashMap<_, _> = subscribers
            .map(|(index, client)| (client.id.clone(), oracle.lock_last_edit(index).1.clone()))
            .collect();
        let prefixes = sets.values().flat_map(|prefixes| prefixes.iter().cloned()).collect();
        for publisher in &oracle.trace.publishers {
            sets.remove(&publisher.id);
        }
        Self { sets, prefixes }
    }

    /// Returns what is wrong with the interest sets and routes of one relay's `sessions`.
    pub fn check_sessions(&self, oracle: &Oracle, sessions: &[Session]) -> Vec<Finding> {
        let (relay_sessions, client_sessions): (Vec<&Session>, _) =
            sessions.iter().partition(|session| session.kind == SessionKind::Relay);
        let mut findings: Vec<Finding> =
            client_sessions.into_iter().filter_map(|session| self.check_client(session)).collect();
        let downstream = count_entries(sessions.iter().map(|session| &session.outbound));
        let upstream = count_entries(relay_sessions.iter().map(|session| &session.inbound));
        for Session { peer, inbound, outbound, .. } in relay_sessions {
            let reflected = count_entries([outbound].into_iter());
            let mut track_count = 0;
            for Interest { origin, prefix } in &inbound.interest {
                track_count +=
                    oracle.catalog.get_publications(oracle.catalog.find_covered_tracks(prefix)).len() as u64;
                let count_covering = |entries: &EntryCounts<'_>| -> usize {
                    let keys = list_covering_prefixes(prefix)
                        .flat_map(|prefix| [(&**origin, prefix), (ANY_ORIGIN, prefix)]);
                    keys.filter_map(|key| entries.get(&key).copied()).sum()
                };
                let describe =
                    |problem| format!("requests {prefix} of origin {origin} from {peer}, {problem}");
                if count_covering(&downstream) == count_covering(&reflected) {
                    findings.push((StaleInterest, describe("but no other session requests it")));
                } else if !list_covering_prefixes(prefix).any(|prefix| self.prefixes.contains(prefix)) {
                    findings.push((StaleInterest, describe("but no subscriber requests it")));
                } else if count_covering(&upstream) > 1 {
                    findings.push((DuplicateUpstream, describe("and also from another neighbour")));
                }
            }
            let route_count = inbound.totals.route_count;
            if route_count > track_count {
                findings.push((
                    OutsideInterest,
                    format!("has {route_count} routes from {peer}, but requests {track_count} tracks"),
                ));
            }
        }
        findings
    }

    fn check_client(&self, session: &Session) -> Option<Finding> {
        let expected = self.sets.get(&session.peer)?;
        let mut actual: Vec<&str> = session.outbound.interest.iter().map(|entry| &*entry.prefix).collect();
        actual.sort_by(|left, right| compare_paths(left, right));
        let is_equal = actual.iter().copied().eq(expected.iter().map(|prefix| &**prefix));
        (!is_equal)
            .then(|| (WrongInterest, format!("has {actual:?} for {}, expected {expected:?}", session.peer)))
    }
}

/// The number of sessions that have each (origin, prefix).
type EntryCounts<'a> = FxHashMap<(&'a str, &'a str), usize>;

fn count_entries<'a>(directions: impl Iterator<Item = &'a Direction>) -> EntryCounts<'a> {
    let mut counts = EntryCounts::default();
    for entry in directions.flat_map(|direction| &direction.interest) {
        *counts.entry((&entry.origin, &entry.prefix)).or_default() += 1;
    }
    counts
}
