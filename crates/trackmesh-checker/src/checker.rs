//! The state that all checks of one replay share.

mod early_end;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, RwLock, RwLockReadGuard};

use trackmesh_trace::{Action, Fault, InvalidEdit, Micros, Prefixes, SECOND, Trace, to_milliseconds};

use crate::oracle::{Backlogs, Catalog, EditIndex, FaultState, Outages, PathFaultCache, Sources, Topology};
use crate::tolerance::*;
use crate::{PartialReport, ViolationKind};

/// What follows from a trace and from the faults added to it. Clones share their state.
#[derive(Clone)]
pub struct Checker(pub(crate) Arc<Oracle>);

impl Checker {
    pub fn new(trace: Arc<Trace>) -> Self {
        let get_fault = |event: &trackmesh_trace::Event| match &event.action {
            Action::Fault(fault) => Some((event.at, fault.clone())),
            _ => None,
        };
        let faults: Vec<_> = trace.events.iter().filter_map(get_fault).collect();
        let topology = Topology::new(&trace);
        let longest_rtt = estimate_longest_rtt(&trace, &topology);
        let longest_link_rtt = trace.links.iter().map(|link| link.rtt).max().unwrap_or(0);
        let min_uptime = CONVERGENCE_TIME + (RECOVERY_ROUND_TRIPS - 1) * longest_link_rtt + longest_rtt;
        let catalog = Catalog::new(&trace);
        let edits = EditIndex::new(&trace);
        let backlogs = Backlogs::new(&trace, &topology, &catalog, &edits, &faults);
        Self(Arc::new(Oracle {
            final_backlog: backlogs.find_drain_time().saturating_sub(trace.end),
            backlogs,
            outages: RwLock::new(Outages::new(&trace, &topology, faults, min_uptime)),
            sources: Sources::new(&trace),
            path_faults: PathFaultCache::default(),
            min_uptime,
            round_trips: vec![OnceLock::new(); trace.relays.len()],
            last_edits: (0..trace.subscribers.len())
                .map(|index| Mutex::new(edits.find_last_edit(index, trace.end)))
                .collect(),
            delay_allowance: RECOVERY_ROUND_TRIPS * longest_rtt,
            end_time: trace.end.into(),
            trace,
            topology,
            catalog,
            edits,
        }))
    }

    /// Adds a fault that is not in the trace: before it is imposed, or before
    /// [`Self::build_report`]. It can excuse an outage, but not an overload.
    pub fn add_fault(&self, at: Micros, fault: Fault) {
        self.update_faults(|faults| faults.push((at, fault)));
    }

    fn update_faults(&self, update: impl FnOnce(&mut Vec<(Micros, Fault)>)) {
        let mut outages = self.0.outages.write().unwrap_or_else(PoisonError::into_inner);
        update(&mut outages.faults);
        *outages = Outages::new(
            &self.0.trace,
            &self.0.topology,
            std::mem::take(&mut outages.faults),
            self.0.min_uptime,
        );
        self.0.path_faults.clear();
    }

    /// Returns the time from which the mesh must be at rest, so that its sessions agree (P3).
    pub fn get_rest_time(&self) -> Micros {
        self.0.get_rest_time()
    }

    /// Returns how long to repeat sampling at rest while sessions disagree. Two ends are never
    /// sampled at one instant, and the routes of ended tracks keep expiring for one retention.
    pub fn get_agreement_timeout(&self) -> Micros {
        let rest_time = self.get_rest_time();
        let last_unpublish = self.0.trace.events.iter().rfind(|event| {
            matches!(event.action, Action::Unpublish { .. } | Action::Fault(Fault::Publisher { .. }))
                && event.at <= rest_time
        });
        let last_expiry = last_unpublish.map_or(0, |event| event.at + RETENTION + self.0.delay_allowance);
        last_expiry.saturating_sub(rest_time) + DELIVERY_TIMEOUT
    }

    /// Returns how long to wait for subscribers after all tracks have ended.
    pub fn get_drain_timeout(&self) -> Micros {
        self.0.get_drain_timeout()
    }

    /// Checks P5. `close_reason` is `None` if the session stayed open.
    pub fn check_invalid_edit(
        &self,
        at: Micros,
        edit: &InvalidEdit,
        close_reason: Option<&str>,
    ) -> PartialReport {
        let mut report = PartialReport { invalid_edit_count: 1, ..PartialReport::default() };
        let expected_reasons = edit.list_close_reasons();
        if !close_reason.is_some_and(|reason| expected_reasons.contains(&reason)) {
            let (InvalidEdit { remove, add, .. }, relay) = (edit, &self.0.trace.relays[edit.relay].id);
            report.violations.record(ViolationKind::InvalidEditNotRefused, || {
                format!(
                    "{relay} at {} ms: remove {remove:?}, add {add:?}: close reason is {close_reason:?}, \
                     expected one of {expected_reasons:?}",
                    to_milliseconds(at)
                )
            });
        }
        report
    }
}

pub(crate) struct Oracle {
    pub trace: Arc<Trace>,
    pub topology: Topology,
    pub catalog: Catalog,
    pub edits: EditIndex,
    /// Added to every timeout, for link delay.
    pub delay_allowance: Micros,
    pub sources: Sources,
    pub backlogs: Backlogs,
    pub path_faults: PathFaultCache,
    outages: RwLock<Outages>,
    end_time: AtomicU64,
    /// How long limited links need after the end of the trace to send what is queued.
    final_backlog: Micros,
    /// The time for a handshake on one link and a fetch along a whole path.
    min_uptime: Micros,
    /// For each relay, the round-trip time of the cheapest fault-free path to each other relay.
    round_trips: Vec<OnceLock<Box<[Micros]>>>,
    /// Each subscriber's last edit, from the trace or added while it runs.
    last_edits: Vec<Mutex<(Micros, Prefixes)>>,
}

impl Oracle {
    pub fn read_outages(&self) -> RwLockReadGuard<'_, Outages> {
        self.outages.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_last_edit(&self, subscriber: usize) -> MutexGuard<'_, (Micros, Prefixes)> {
        self.last_edits[subscriber].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_delivery_timeout(&self) -> Micros {
        DELIVERY_TIMEOUT + self.delay_allowance
    }

    /// Returns the time, not before the end of the trace, by which every removed prefix must have stopped.
    pub fn get_stop_time(&self) -> Micros {
        let edit_times = (0..self.last_edits.len()).map(|subscriber| self.lock_last_edit(subscriber).0);
        (edit_times.max().unwrap_or(0) + self.get_delivery_timeout()).max(self.get_end_time())
    }

    /// Returns the time by which the mesh must have recovered from its last fault.
    pub fn get_recovery_time(&self) -> Option<Micros> {
        self.read_outages()
            .get_last_fault_time()
            .map(|at| at.saturating_add(RECOVERY_TIMEOUT + self.delay_allowance))
    }

    pub fn get_rest_time(&self) -> Micros {
        self.get_stop_time().max(self.get_recovery_time().unwrap_or(0))
    }

    /// Exceeds every tolerance, so that whatever is then missing needs an outage or an overload.
    pub fn get_drain_timeout(&self) -> Micros {
        self.final_backlog + RECOVERY_TIMEOUT + self.delay_allowance + SECOND
    }

    pub fn get_round_trip(&self, relay: usize, other_relay: usize) -> Micros {
        if self.delay_allowance == 0 {
            return 0;
        }
        self.round_trips[relay].get_or_init(|| measure_round_trips(&self.trace, &self.topology, relay))
            [other_relay]
    }
}

fn measure_round_trips(trace: &Trace, topology: &Topology, relay: usize) -> Box<[Micros]> {
    let distances = topology.measure_distances(&FaultState::new(trace), relay);
    distances.into_iter().map(|distance| distance.map_or(0, |(_, rtt)| rtt)).collect()
}

/// Returns the longest round trip of a link, or of a path from the relay that is farthest from
/// the first publisher. On a tree that path is the longest of all.
fn estimate_longest_rtt(trace: &Trace, topology: &Topology) -> Micros {
    let find_farthest =
        |relay| measure_round_trips(trace, topology, relay).into_iter().zip(0..).max().unwrap_or_default();
    let path_rtt =
        trace.publishers.first().map(|publisher| find_farthest(find_farthest(publisher.relays[0]).1).0);
    trace.links.iter().map(|link| link.rtt).chain(path_rtt).max().unwrap_or(0)
}
