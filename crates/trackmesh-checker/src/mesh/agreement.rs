//! Compares the two ends of each link, which different hosts may have sampled (P3).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trackmesh_trace::MILLISECOND;

use super::sampling::{RESTART_WINDOW, list_sampled_restarts};
use crate::ViolationKind::*;
use crate::checker::Oracle;
use crate::violation::Violations;

/// A hash of a session's interest sets, route counts and route digests. Ends that agree have
/// equal fingerprints.
pub(super) type Fingerprint = u32;

/// One state of a session, and the milliseconds at which it was first and last seen. It is a tuple
/// to keep a hub's partial report small.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct TimedState(pub Fingerprint, pub u64, pub u64);

/// One end of a session in the window after a restart: when it connected, and its states.
pub(super) type RestartHistory = (u64, Vec<TimedState>);

/// Observations by relay, then by peer.
type ByLinkEnd<T> = BTreeMap<usize, BTreeMap<usize, T>>;

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct LinkStates {
    /// The distinct states seen at rest. Has an entry for each relay that was sampled at rest.
    pub(super) at_rest: ByLinkEnd<Vec<Fingerprint>>,
    /// Keyed by the time of the restart in milliseconds.
    pub(super) after_restart: BTreeMap<u64, ByLinkEnd<RestartHistory>>,
}

/// How the sessions of a restarted relay recovered.
#[derive(Clone, Debug, Serialize)]
pub struct RestartSummary {
    pub relay: String,
    pub at_ms: u64,
    pub neighbour_count: usize,
    pub reconnected_count: usize,
    /// Sessions whose ends were seen in equal states after the last reconnect. Constant edits prevent that.
    pub agreed_count: usize,
    /// From the restart to the last reconnect.
    pub reconnect_ms: u64,
    /// From the last reconnect until the `agreed_count` sessions had been seen to agree. It includes
    /// up to one sampling interval, and is `None` if there are none.
    pub agreement_ms: Option<u64>,
}

impl LinkStates {
    pub fn merge(&mut self, other: Self) {
        self.at_rest.extend(other.at_rest);
        for (at_ms, ends) in other.after_restart {
            self.after_restart.entry(at_ms).or_default().extend(ends);
        }
    }

    /// Checks the sessions of each relay that was sampled at rest.
    pub fn check_agreement(&self, oracle: &Oracle, violations: &mut Violations) {
        let state = &oracle.read_outages().final_state;
        for (&relay, sessions) in &self.at_rest {
            let live_peers: BTreeSet<usize> =
                oracle.topology.list_live_edges(state, relay).map(|edge| edge.neighbour).collect();
            let mut record = |kind, peer: usize, problem| {
                violations.record(kind, || {
                    format!("{} {problem} {}", oracle.trace.relays[relay].id, oracle.trace.relays[peer].id)
                });
            };
            for &peer in live_peers.iter().filter(|peer| !sessions.contains_key(peer)) {
                record(WrongSessionState, peer, "has a working link and no session to");
            }
            for (&peer, own_states) in sessions {
                if !live_peers.contains(&peer) {
                    record(WrongSessionState, peer, "has a session and no working link to");
                } else if relay < peer
                    && let Some(peer_states) = get_link_end(&self.at_rest, peer, relay)
                    && !own_states.iter().any(|state| peer_states.contains(state))
                {
                    record(SessionDisagreement, peer, "disagrees on interest or routes with");
                }
            }
        }
    }

    /// Checks that every running relay was sampled at rest.
    pub fn check_completeness(&self, oracle: &Oracle, violations: &mut Violations) {
        let state = &oracle.read_outages().final_state;
        for (index, relay) in oracle.trace.relays.iter().enumerate() {
            if state.is_running(index) && !self.at_rest.contains_key(&index) {
                violations.record(RelayNotChecked, || format!("{} did not report its sessions", relay.id));
            }
        }
    }

    pub fn summarize_restarts(&self, oracle: &Oracle) -> Vec<RestartSummary> {
        let no_ends = ByLinkEnd::new();
        let summarize_restart = |(at, relay): (u64, usize)| {
            let at_ms = at / MILLISECOND;
            let ends = self.after_restart.get(&at_ms).unwrap_or(&no_ends);
            let sessions: Vec<_> = ends.get(&relay).into_iter().flatten().collect();
            let reconnected_ms =
                sessions.iter().map(|(_, (connected_ms, _))| *connected_ms).fold(at_ms, u64::max);
            let agreement_times: Vec<u64> = (sessions.iter())
                .filter_map(|(peer, own_end)| {
                    find_agreement_time(&own_end.1, &get_link_end(ends, **peer, relay)?.1, reconnected_ms)
                })
                .collect();
            let neighbours: BTreeSet<usize> =
                oracle.topology.edges[relay].iter().map(|edge| edge.neighbour).collect();
            RestartSummary {
                relay: oracle.trace.relays[relay].id.clone(),
                at_ms,
                neighbour_count: neighbours.len(),
                reconnected_count: sessions.len(),
                agreed_count: agreement_times.len(),
                reconnect_ms: if sessions.is_empty() {
                    RESTART_WINDOW / MILLISECOND
                } else {
                    reconnected_ms - at_ms
                },
                agreement_ms: agreement_times.iter().max().map(|time| time.saturating_sub(reconnected_ms)),
            }
        };
        list_sampled_restarts(oracle).into_iter().map(summarize_restart).collect()
    }
}

fn get_link_end<T>(ends: &ByLinkEnd<T>, relay: usize, peer: usize) -> Option<&T> {
    ends.get(&relay)?.get(&peer)
}

/// Returns when both ends had first been seen in a state that each still had at `since_ms` or later.
fn find_agreement_time(own_states: &[TimedState], peer_states: &[TimedState], since_ms: u64) -> Option<u64> {
    let pairs = own_states.iter().flat_map(|own| peer_states.iter().map(move |peer| (*own, *peer)));
    let get_time = |(TimedState(own, own_first, own_last), TimedState(peer, peer_first, peer_last))| {
        (own == peer && own_last.min(peer_last) >= since_ms).then_some(own_first.max(peer_first))
    };
    pairs.filter_map(get_time).min()
}
