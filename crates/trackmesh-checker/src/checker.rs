//! The state that all checks of one replay share.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, RwLock, RwLockReadGuard};

use trackmesh_trace::{Action, Fault, InvalidEdit, Micros, Prefixes, SECOND, Trace, to_milliseconds};

use crate::oracle::{Catalog, EditIndex, FaultState, Interval, Outages, Overloads, Topology};
use crate::tolerance::*;
use crate::violation::Shortfall;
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
        let catalog = Catalog::new(&trace, ORDER_TOLERANCE + longest_rtt);
        let edits = EditIndex::new(&trace);
        Self(Arc::new(Oracle {
            overloads: Overloads::new(&trace, &topology, &catalog, &edits, &faults),
            outages: RwLock::new(Outages::new(&trace, &topology, faults)),
            round_trips: vec![OnceLock::new(); trace.relays.len()],
            last_edits: (0..trace.subscribers.len())
                .map(|index| Mutex::new(edits.get_last_edit(index)))
                .collect(),
            delay_allowance: RECOVERY_ROUND_TRIPS * longest_rtt,
            trace,
            topology,
            catalog,
            edits,
        }))
    }

    /// Adds a fault that is not in the trace: before it is imposed, or before
    /// [`Self::build_report`]. It can excuse an outage, but not an overload.
    pub fn add_fault(&self, at: Micros, fault: Fault) {
        let mut outages = self.0.outages.write().unwrap_or_else(PoisonError::into_inner);
        outages.faults.push((at, fault));
        *outages = Outages::new(&self.0.trace, &self.0.topology, std::mem::take(&mut outages.faults));
    }

    /// Returns the time from which the mesh must be at rest, so that its sessions agree (P3).
    pub fn get_rest_time(&self) -> Micros {
        self.0.get_rest_time()
    }

    /// Returns how long to repeat sampling at rest while sessions disagree. Two ends are never
    /// sampled at one instant, and the routes of ended tracks keep expiring for one retention.
    pub fn get_agreement_timeout(&self) -> Micros {
        let last_unpublish =
            self.0.trace.events.iter().rfind(|event| matches!(event.action, Action::Unpublish { .. }));
        let last_expiry = last_unpublish.map_or(0, |event| event.at + RETENTION + self.0.delay_allowance);
        last_expiry.saturating_sub(self.get_rest_time()) + DELIVERY_TIMEOUT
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
    outages: RwLock<Outages>,
    overloads: Overloads,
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

    pub fn get_rest_time(&self) -> Micros {
        let edit_deadlines =
            (0..self.last_edits.len()).map(|subscriber| self.lock_last_edit(subscriber).0 + DELIVERY_TIMEOUT);
        let fault_deadline =
            self.read_outages().get_last_change_time().map(|at| at.saturating_add(RECOVERY_TIMEOUT));
        edit_deadlines
            .chain(fault_deadline)
            .max()
            .unwrap_or(0)
            .saturating_add(self.delay_allowance)
            .max(self.trace.end)
    }

    /// Exceeds every tolerance, so that whatever is then missing needs an outage or an overload.
    pub fn get_drain_timeout(&self) -> Micros {
        RECOVERY_TIMEOUT + self.delay_allowance + SECOND
    }

    pub fn get_round_trip(&self, relay: usize, other_relay: usize) -> Micros {
        if self.delay_allowance == 0 {
            return 0;
        }
        self.round_trips[relay].get_or_init(|| measure_round_trips(&self.trace, &self.topology, relay))
            [other_relay]
    }

    /// Returns whether the tolerances, an outage or an overload explain `shortfall`.
    pub fn is_excused(&self, shortfall: &Shortfall) -> bool {
        let Shortfall { kind, subscriber, publisher, first_due, last_due, until } = *shortfall;
        let delay = until.saturating_sub(first_due).saturating_sub(self.delay_allowance);
        if delay <= DELIVERY_TIMEOUT {
            return true;
        }
        let outages = self.read_outages();
        if delay <= RECOVERY_TIMEOUT
            && outages.has_change_between(first_due.saturating_sub(RECOVERY_TIMEOUT), until)
        {
            return true;
        }
        let recovery_time = RECOVERY_TIMEOUT + self.delay_allowance;
        let is_explained_by = |interval: &Interval, is_lossy: bool| {
            let last_time = if is_lossy { until.min(last_due) } else { until };
            interval.start.saturating_sub(DELIVERY_TIMEOUT + self.delay_allowance) <= first_due
                && last_time <= interval.end.saturating_add(recovery_time)
        };
        let is_explained_by_outage = |outage: &Interval| {
            is_explained_by(outage, (outage.end - outage.start).saturating_add(recovery_time) >= RETENTION)
        };
        let overloads =
            publisher.map_or(&[][..], |publisher| self.overloads.get_intervals(subscriber, publisher));
        overloads.iter().any(|overload| is_explained_by(overload, true))
            // An outage is what the subscriber should have been told about.
            || kind != ViolationKind::SilentStall && outages.list_outages(subscriber, publisher).iter().any(is_explained_by_outage)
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
