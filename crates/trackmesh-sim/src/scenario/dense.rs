//! Dense scenarios: many faults of a few kinds, with one source for each path, default limits and no slow link.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use super::faults::{FIRST_SLOW_KIND, draw_fault};
use super::{Action, ActionKind, Fault, Profile, Scenario, Topology, choose_item, draw_duration};
use crate::millis;

/// The period in which the faults start.
pub(super) const DURATION: Duration = millis(15_000);
/// Each range surrounds a timeout of the protocol.
const FAULT_DURATION_RANGES_MS: [(u64, u64); 4] =
    [(300, 1_200), (1_500, 6_000), (8_000, 11_000), (9_000, 20_000)];

/// Draws 3 to 12 faults of 1 to 3 kinds.
pub(super) fn generate_faults(rng: &mut Rng, topology: &Topology) -> Vec<Action> {
    let kinds: Vec<u8> = (0..rng.usize(1..=3)).map(|_| rng.u8(..FIRST_SLOW_KIND)).collect();
    let ranges = [(); 2].map(|()| choose_item(rng, &FAULT_DURATION_RANGES_MS));
    let mut actions: Vec<Action> = Vec::new();
    for _ in 0..choose_item(rng, &[3, 6, 12]) {
        let kind = choose_item(rng, &kinds);
        let Some(fault) = draw_fault(rng, Profile::Dense, topology, Some(kind)) else { continue };
        let start = draw_duration(rng, DURATION);
        let (min_ms, max_ms) = choose_item(rng, &ranges);
        let duration = Some(millis(min_ms) + draw_duration(rng, millis(max_ms - min_ms)));
        actions.push(Action { start, duration, kind: ActionKind::Fault(fault) });
    }
    actions.sort_by_key(|action| action.start);
    actions
}

/// Removes the limits, freezes and second sources, each of which could excuse a loss.
pub(super) fn remove_loss_causes(scenario: &mut Scenario) {
    for node in &mut scenario.topology.nodes {
        (node.cache_bytes, node.max_group_bytes, node.max_lag) = (None, None, None);
    }
    scenario.topology.links.iter_mut().for_each(|link| link.config.max_lag = None);
    let crashes = Vec::from_iter(scenario.actions.iter().filter_map(|action| match action.kind {
        ActionKind::Fault(Fault::Crash(node) | Fault::PowerLoss(node)) => Some((node, action.start)),
        _ => None,
    }));
    let mut latest_epochs = BTreeMap::new();
    scenario.actions.retain(|action| match &action.kind {
        ActionKind::Freeze { .. } => false,
        ActionKind::Publish { publisher, path, .. } => {
            let is_successor = latest_epochs.get(path).is_none_or(|&(owner, start, end)| {
                let has_ended = Option::is_some_and(end, |end| end <= action.start)
                    || crashes
                        .iter()
                        .any(|(node, time)| *node == owner && (start..action.start).contains(time));
                owner == *publisher && has_ended
            });
            if is_successor {
                let end = action.duration.map(|duration| action.start + duration);
                latest_epochs.insert(path.clone(), (*publisher, action.start, end));
            }
            is_successor
        }
        _ => true,
    });
}
