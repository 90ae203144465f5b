//! Which admin endpoints to read while the trace plays. Each request costs the relay time, so the
//! schedule is sparse.

use std::cmp::Reverse;

use trackmesh_trace::{Fault, MILLISECOND, Micros, SECOND};

use super::moves::find_round_length;
use crate::Checker;
use crate::checker::Oracle;
use crate::oracle::Interval;

/// How long, and how often, the sessions around a restarted relay are sampled.
pub(super) const RESTART_WINDOW: Micros = 4 * SECOND;
const RESTART_SAMPLE_INTERVAL: Micros = 250 * MILLISECOND;
/// Bounds the sampling load during a rolling restart.
const MAX_SAMPLED_RESTARTS: usize = 3;
/// A process's counters are read this long before it is stopped.
const EXIT_SAMPLE_LEAD: Micros = 100 * MILLISECOND;
/// A relay remembers its joins for 45 s. The replayer reads them once more at the end.
const JOIN_SAMPLE_INTERVAL: Micros = 40 * SECOND;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Endpoint {
    /// `GET /v1/sessions`, for [`crate::MeshChecker::record_sessions`].
    Sessions,
    /// `GET /metrics`, for [`crate::MeshChecker::record_metrics`].
    Metrics,
    /// `GET /v1/joins`, for [`Checker::build_timed_report`].
    Joins,
}

/// One request to a relay's admin API.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Sample {
    pub at: Micros,
    pub relay: usize,
    pub endpoint: Endpoint,
}

impl Checker {
    /// Returns the requests to make before the mesh is at rest, in ascending time. A request to a
    /// relay that is not running may fail.
    pub fn list_samples(&self) -> Vec<Sample> {
        let (oracle, trace) = (&*self.0, &*self.0.trace);
        let mut samples = Vec::new();
        for link in trace.links.iter().filter(|link| link.is_monitored) {
            for at in (0..trace.end).step_by(SECOND as usize) {
                samples.extend([link.from, link.to].map(|relay| Sample {
                    at,
                    relay,
                    endpoint: Endpoint::Sessions,
                }));
            }
        }
        for (restarted_at, restarted_relay) in list_sampled_restarts(oracle) {
            for relay in oracle.topology.edges[restarted_relay]
                .iter()
                .map(|edge| edge.neighbour)
                .chain([restarted_relay])
            {
                let times =
                    (restarted_at..restarted_at + RESTART_WINDOW).step_by(RESTART_SAMPLE_INTERVAL as usize);
                samples.extend(times.skip(1).map(|at| Sample { at, relay, endpoint: Endpoint::Sessions }));
            }
        }
        let stop_time = oracle.get_stop_time();
        if stop_time < oracle.get_rest_time() {
            samples.extend((0..trace.relays.len()).map(|relay| Sample {
                at: stop_time,
                relay,
                endpoint: Endpoint::Sessions,
            }));
        }
        let recovery_time = oracle.get_recovery_time().filter(|at| at + SECOND < trace.end);
        let outages = oracle.read_outages();
        // Duplicates before the first fault and after the last recovery violate P6. The requests are
        // spread over one second.
        let fault_free_time = outages.faults.first().and_then(|(at, _)| at.checked_sub(3 * SECOND / 2));
        let fault_rounds = fault_free_time.into_iter().chain(recovery_time).map(|start| (start, SECOND));
        // The last tenth of a round is free, so that a late response still counts in its own round.
        let move_rounds = find_round_length(trace).into_iter().flat_map(|length| {
            (0..trace.end).step_by(length as usize).map(move |start| (start, length * 9 / 10))
        });
        for (start, span) in fault_rounds.chain(move_rounds) {
            let get_time = |relay| start + relay as u64 * span / trace.relays.len() as u64;
            samples.extend((0..trace.relays.len()).map(|relay| Sample {
                at: get_time(relay),
                relay,
                endpoint: Endpoint::Metrics,
            }));
        }
        for (at, fault) in &outages.faults {
            if let Fault::Kill { relay }
            | Fault::Drain { relay }
            | Fault::Pause { relay }
            | Fault::Throttle { relay, .. } = *fault
            {
                samples.push(Sample {
                    at: at.saturating_sub(EXIT_SAMPLE_LEAD),
                    relay,
                    endpoint: Endpoint::Metrics,
                });
            }
        }
        for (at, fault) in &outages.faults {
            if let Fault::Kill { relay } | Fault::Drain { relay } = *fault {
                samples.push(Sample {
                    at: at.saturating_sub(EXIT_SAMPLE_LEAD),
                    relay,
                    endpoint: Endpoint::Joins,
                });
            }
        }
        let join_sample_times =
            (JOIN_SAMPLE_INTERVAL..oracle.get_end_time()).step_by(JOIN_SAMPLE_INTERVAL as usize);
        for at in join_sample_times {
            samples.extend((0..trace.relays.len()).map(|relay| Sample {
                at,
                relay,
                endpoint: Endpoint::Joins,
            }));
        }
        samples.sort_unstable();
        samples.dedup();
        samples
    }
}

pub(super) fn has_restart_during(oracle: &Oracle, relay: usize, times: Interval) -> bool {
    oracle
        .read_outages()
        .faults
        .iter()
        .any(|(at, fault)| times.contains(at) && *fault == Fault::Restart { relay })
}

/// Returns the time and the relay of the restarts with the most neighbours.
pub(super) fn list_sampled_restarts(oracle: &Oracle) -> Vec<(Micros, usize)> {
    let get_restart = |(at, fault): &(Micros, Fault)| match fault {
        Fault::Restart { relay } => Some((*at, *relay)),
        _ => None,
    };
    let mut restarts: Vec<_> = oracle.read_outages().faults.iter().filter_map(get_restart).collect();
    restarts.sort_by_key(|(_, relay)| Reverse(oracle.topology.edges[*relay].len()));
    restarts.truncate(MAX_SAMPLED_RESTARTS);
    restarts.sort_unstable();
    restarts
}
