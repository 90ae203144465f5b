//! Which faults were on the path between two relays.

use std::sync::{Mutex, PoisonError};

use rustc_hash::FxHashMap;
use trackmesh_trace::{Fault, Micros};

use super::topology::{Change, Element};
use super::{FaultState, Interval, get_fault_end};
use crate::checker::Oracle;
use crate::tolerance::RETENTION;

/// By (fault index, relay): whether the fault is on the path to each other relay.
#[derive(Default)]
pub(crate) struct PathFaultCache(Mutex<FxHashMap<(usize, usize), Vec<bool>>>);

impl PathFaultCache {
    pub fn clear(&self) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clear();
    }
}

impl Oracle {
    /// Returns the time span of the first failure or recovery within `times`, bounds included, of a
    /// relay or a link on a cheapest path from one of `relays` to one of `other_relays`.
    pub fn find_path_fault(
        &self,
        relays: &[usize],
        other_relays: &[usize],
        times: Interval,
    ) -> Option<Interval> {
        let faults = &self.read_outages().faults;
        let mut cache = self.path_faults.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut is_on_path = |index, relay| {
            let is_affected = cache
                .entry((index, relay))
                .or_insert_with(|| self.mark_affected_relays(&faults[..=index], relay));
            other_relays.iter().any(|other_relay| is_affected[*other_relay])
        };
        (faults.iter().map(|(at, fault)| *at..get_fault_end(*at, fault)).zip(0..))
            .filter(|(span, _)| span.start <= times.end && times.start <= span.end)
            .find(|(_, index)| relays.iter().any(|relay| is_on_path(*index, *relay)))
            .map(|(span, _)| span)
    }

    /// Returns for each relay whether the last of `faults` is on its path from `source`. Traffic may
    /// take one retention to return to a path that has recovered, so the path that it leaves counts too.
    fn mark_affected_relays(&self, faults: &[(Micros, Fault)], source: usize) -> Vec<bool> {
        let (last @ (at, fault), earlier_faults) = faults.split_last().expect("`faults` is not empty");
        let elements = match (fault, Change::from_fault(fault)) {
            (_, Some(Change::Failure(element) | Change::Recovery(element))) => vec![element],
            (Fault::PowerLoss { relays, .. } | Fault::Partition { relays, .. }, _) => {
                relays.iter().copied().map(Element::Relay).collect()
            }
            _ => Vec::new(),
        };
        let is_recovery =
            |(_, fault): &(Micros, Fault)| matches!(Change::from_fault(fault), Some(Change::Recovery(_)));
        let mut is_affected = vec![false; self.trace.relays.len()];
        for recovery_age in [0, RETENTION] {
            let applied_faults: Vec<_> = (earlier_faults.iter())
                .filter(|earlier| !is_recovery(earlier) || earlier.0 + recovery_age <= *at)
                .chain(is_recovery(last).then_some(last))
                .cloned()
                .collect();
            let mut state = FaultState::new(&self.trace);
            state.advance(&mut &applied_faults[..], *at);
            for relay in self.topology.list_relays_behind(&state, source, &elements) {
                is_affected[relay] = true;
            }
        }
        is_affected
    }
}
