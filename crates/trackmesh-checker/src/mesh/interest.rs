//! Checks that a relay at rest requests exactly what its neighbours need (P3, P6).

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_trace::path::{compare_paths, list_covering_prefixes};
use trackmesh_trace::{Micros, Prefixes};

use super::admin::{Direction, Interest, Session, SessionKind};
use crate::ViolationKind::{self, *};
use crate::checker::Oracle;
use crate::tolerance::{RECOVERY_TIMEOUT, RETENTION};

/// The origin of a client's interest.
const ANY_ORIGIN: &str = "*";
const UNREQUESTED: &str = "but no subscriber requests it";

pub(super) type Finding = (ViolationKind, String);

/// The subscribers' last interest sets.
pub(super) struct FinalDemand {
    pub stop_time: Micros,
    pub rest_time: Micros,
    /// By client name, with whether the client has a fallback. Omits names that a publisher also has.
    sets: FxHashMap<String, (Prefixes, bool)>,
    prefixes: FxHashSet<Arc<str>>,
}

impl FinalDemand {
    pub fn new(oracle: &Oracle) -> Self {
        let subscribers = oracle.trace.subscribers.iter().enumerate();
        let mut sets: FxHashMap<_, _> = subscribers
            .map(|(index, client)| {
                (client.id.clone(), (oracle.lock_last_edit(index).1.clone(), client.relays.len() > 1))
            })
            .collect();
        let prefixes = sets.values().flat_map(|(prefixes, _)| prefixes.iter().cloned()).collect();
        for publisher in &oracle.trace.publishers {
            sets.remove(&publisher.id);
        }
        Self { stop_time: oracle.get_stop_time(), rest_time: oracle.get_rest_time(), sets, prefixes }
    }

    /// Returns the prefixes that `relay` requests for nobody while the mesh recovers from a fault. Only a
    /// fault on the way from a former subscriber to the neighbour can hold back their removal.
    pub fn list_late_stops(
        &self,
        oracle: &Oracle,
        relay: usize,
        at: Micros,
        sessions: &[Session],
    ) -> Vec<Finding> {
        let fault_times = at.saturating_sub(RECOVERY_TIMEOUT + oracle.delay_allowance)..at;
        let has_fault =
            |relays: &[usize]| oracle.find_path_fault(&[relay], relays, fault_times.clone()).is_some();
        let mut findings = Vec::new();
        for Session { peer, inbound, .. } in
            sessions.iter().filter(|session| session.kind == SessionKind::Relay)
        {
            for entry in inbound.interest.iter().filter(|entry| !self.is_requested(&entry.prefix)) {
                let was_requested_by = |subscriber: usize| {
                    let prefixes =
                        oracle.edits.list_prefixes_during(subscriber, &(at.saturating_sub(RETENTION)..at));
                    list_covering_prefixes(&entry.prefix).any(|prefix| prefixes.contains(prefix))
                };
                let neighbour = oracle.trace.relays.iter().position(|relay| relay.id == *peer);
                let mut subscribers = oracle.trace.subscribers.iter().enumerate();
                if !has_fault(neighbour.as_slice())
                    && !subscribers
                        .any(|(index, client)| was_requested_by(index) && has_fault(&client.relays))
                {
                    findings.push((StaleInterest, describe_request(entry, peer, UNREQUESTED)));
                }
            }
        }
        findings
    }

    /// Returns what is wrong with the interest sets and routes of one relay's `sessions`.
    pub fn check_sessions(&self, oracle: &Oracle, sessions: &[Session]) -> Vec<Finding> {
        let (relay_sessions, client_sessions): (Vec<&Session>, _) =
            sessions.iter().partition(|session| session.kind == SessionKind::Relay);
        let mut findings: Vec<Finding> =
            client_sessions.into_iter().filter_map(|session| self.check_client(session)).collect();
        let downstream = EntryIndex::new(sessions.iter().map(|session| &session.outbound));
        let upstream = EntryIndex::new(relay_sessions.iter().map(|session| &session.inbound));
        for Session { peer, inbound, outbound, .. } in relay_sessions {
            let mut track_count = 0;
            for entry @ Interest { prefix, .. } in &inbound.interest {
                track_count +=
                    oracle.catalog.get_publications(oracle.catalog.find_covered_tracks(prefix)).len() as u64;
                let describe = |problem| describe_request(entry, peer, problem);
                if !downstream.has_covering_entry(entry, outbound) {
                    findings.push((StaleInterest, describe("but no other session requests it")));
                } else if !self.is_requested(prefix) {
                    findings.push((StaleInterest, describe(UNREQUESTED)));
                } else if upstream.has_covering_entry(entry, inbound) {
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

    fn is_requested(&self, prefix: &str) -> bool {
        list_covering_prefixes(prefix).any(|prefix| self.prefixes.contains(prefix))
    }

    /// A client with a fallback has standby sessions, which request nothing. It may also divide the shares between two
    /// sessions, and then requests the whole set in each share.
    fn check_client(&self, session: &Session) -> Option<Finding> {
        let ((expected, has_fallback), entries) = (self.sets.get(&session.peer)?, &session.outbound.interest);
        let list_prefixes = |is_included: &dyn Fn(&Interest) -> bool| {
            let mut prefixes: Vec<&str> =
                entries.iter().filter(|entry| is_included(entry)).map(|entry| &*entry.prefix).collect();
            prefixes.sort_by(|left, right| compare_paths(left, right));
            prefixes
        };
        let shares: Option<BTreeSet<u8>> = entries.iter().map(|entry| entry.share).collect();
        let sets = match shares.filter(|_| *has_fallback) {
            Some(shares) => {
                shares.iter().map(|share| list_prefixes(&|entry| entry.share == Some(*share))).collect()
            }
            None => vec![list_prefixes(&|_| true)],
        };
        let actual =
            sets.iter().find(|set| !set.iter().copied().eq(expected.iter().map(|prefix| &**prefix)))?;
        Some((WrongInterest, format!("has {actual:?} for {}, expected {expected:?}", session.peer)))
    }
}

fn describe_request(Interest { origin, prefix, .. }: &Interest, peer: &str, problem: &str) -> String {
    format!("requests {prefix} of origin {origin} from {peer}, {problem}")
}

/// The entries of several directions, by (origin, prefix).
struct EntryIndex<'a>(FxHashMap<(&'a str, &'a str), Vec<Request<'a>>>);

struct Request<'a> {
    direction: &'a Direction,
    share: Option<u8>,
}

impl<'a> EntryIndex<'a> {
    fn new(directions: impl Iterator<Item = &'a Direction>) -> Self {
        let mut index = Self(FxHashMap::default());
        for direction in directions {
            for Interest { origin, prefix, share } in &direction.interest {
                index.0.entry((origin, prefix)).or_default().push(Request { direction, share: *share });
            }
        }
        index
    }

    /// Returns whether a direction other than `excluded` covers the prefix of `entry`, for a share that overlaps its own.
    fn has_covering_entry(&self, entry: &'a Interest, excluded: &Direction) -> bool {
        let keys = list_covering_prefixes(&entry.prefix)
            .flat_map(|prefix| [(&*entry.origin, prefix), (ANY_ORIGIN, prefix)]);
        keys.filter_map(|key| self.0.get(&key)).flatten().any(|request| {
            !std::ptr::eq(request.direction, excluded)
                && request.share.zip(entry.share).is_none_or(|(share, own_share)| share == own_share)
        })
    }
}
