//! Samples the interest on every link, and times each request that no subscriber needs (P3, P6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_proto::Timestamp;
use trackmesh_sim::oracle::is_within;

use crate::common::*;
use crate::grid::*;

/// P3's bound.
const CONVERGENCE_TIMEOUT: Duration = seconds(2);
pub const SAMPLE_INTERVAL: Duration = millis(100);

#[derive(Default)]
pub struct InterestMonitor {
    /// The time of the last sample that did not have each current defect.
    start_times: BTreeMap<(Defect, Request), Timestamp>,
    longest_duration: Duration,
}

impl InterestMonitor {
    /// Runs for `duration`, and fails if a defect lasts longer than [`CONVERGENCE_TIMEOUT`].
    pub fn run_for(&mut self, simulation: &mut Simulation, duration: Duration) -> Result<()> {
        for _ in 0..duration.as_millis().div_ceil(SAMPLE_INTERVAL.as_millis()) {
            let previous_time = simulation.world.now();
            simulation.run_for(SAMPLE_INTERVAL)?;
            let (now, defects) = (simulation.world.now(), list_defects(&simulation.world));
            self.start_times.retain(|defect, _| defects.contains(defect));
            for defect in defects {
                let age =
                    now.duration_since(*self.start_times.entry(defect.clone()).or_insert(previous_time));
                ensure!(age <= CONVERGENCE_TIMEOUT, "{defect:?} has lasted {age:?} at {now:?}");
                self.longest_duration = self.longest_duration.max(age);
            }
        }
        Ok(())
    }

    /// Checks that the mesh converges after the last edit. Returns the duration of the longest defect.
    pub fn check_convergence(mut self, simulation: &mut Simulation) -> Result<Duration> {
        self.run_for(simulation, CONVERGENCE_TIMEOUT)?;
        mesh::check_interest_is_minimal(&simulation.world)?;
        self.run_for(simulation, seconds(8))?;
        ensure!(self.start_times.is_empty(), "the mesh at rest has {:?}", self.start_times);
        mesh::check_agreement(&simulation.world)?;
        simulation.end_faults(Duration::ZERO)?;
        Ok(self.longest_duration)
    }
}

/// One prefix in the interest set of one session.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct Request {
    requester: String,
    responder: String,
    origin: String,
    prefix: String,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Defect {
    /// No chain of requests leads from a subscriber to this one.
    Unneeded,
    /// The requester asks another neighbour for the same tracks.
    Redundant,
}

impl Request {
    fn covers(&self, other: &Self) -> bool {
        (self.origin == "*" || self.origin == other.origin) && is_within(&other.prefix, &self.prefix)
    }
}

fn list_defects(world: &World) -> BTreeSet<(Defect, Request)> {
    let (mut needed, mut by_requester) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for relay in world.iter_relays() {
        for session in world.list_sessions(relay) {
            let requests = match session.kind.as_str() {
                "client" => &mut needed,
                _ => by_requester.entry(session.peer.clone()).or_default(),
            };
            requests.extend(session.outbound.interest.into_iter().map(|interest| Request {
                requester: session.peer.clone(),
                responder: world.get_name(relay).into(),
                origin: interest.origin,
                prefix: interest.prefix,
            }));
        }
    }
    let pairs = by_requester.values().flat_map(|requests| iproduct!(requests, requests));
    let mut defects: BTreeSet<_> = pairs
        .filter(|(request, other)| request.responder != other.responder && other.covers(request))
        .map(|(request, _)| (Defect::Redundant, request.clone()))
        .collect();
    while let Some(request) = needed.pop() {
        if let Some(requests) = by_requester.get_mut(&request.responder) {
            needed.extend(requests.extract_if(.., |upstream_request| request.covers(upstream_request)));
        }
    }
    defects.extend(by_requester.into_values().flatten().map(|request| (Defect::Unneeded, request)));
    defects
}
