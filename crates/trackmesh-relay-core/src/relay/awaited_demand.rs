//! The demand whose listing a recall waits for (D12). Edits may never stop, so it has only the paths that have been in
//! demand since the wait began.

use std::collections::BTreeMap;
use std::ops::Range;

use super::demand::OriginDemand;
use super::inbound_state::InboundState;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::{Path, Prefix, PrefixSet, Scope};

#[derive(Debug, Default)]
pub(super) struct AwaitedDemand(BTreeMap<Scope, Wait>);

#[derive(Debug)]
struct Wait {
    /// The unlisted part of one slice of the demand, which covers each member.
    prefixes: PrefixSet,
    /// The paths of the later slices.
    remaining_paths: Option<Range<Path>>,
}

impl AwaitedDemand {
    /// Replaces any wait for `scope`, which has demand.
    pub fn start_wait(&mut self, scope: Scope) {
        let remaining_paths = Some(Prefix::root().to_range());
        self.0.insert(scope, Wait { prefixes: PrefixSet::new(), remaining_paths });
    }

    /// Follows the removal of `prefix` from `demand`, which already has the prefixes that replace it (P2).
    pub fn handle_removal(
        &mut self,
        context: &mut Context,
        demand: &OriginDemand,
        scope: Scope,
        prefix: &Prefix,
    ) {
        let Some(wait) = self.0.get_mut(&scope) else { return };
        if demand.len() == 0 {
            self.0.remove(&scope);
            return;
        }
        for member in wait.prefixes.remove_within(prefix) {
            context.budget.spend(Work::Visit, 1);
            if demand.find_outermost(&member).is_some() {
                wait.prefixes.insert(member);
                continue;
            }
            for nested in demand.iter_range(&member.to_range()) {
                if wait.prefixes.len() >= SLICE_LENGTH {
                    let paths = wait.remaining_paths.get_or_insert(nested.clone()..prefix.to_upper_bound());
                    paths.start = nested.min(&paths.start).clone();
                    paths.end = prefix.to_upper_bound().max(paths.end.clone());
                    break;
                }
                wait.prefixes.insert(nested.clone());
            }
        }
    }
}

impl InboundState {
    /// Returns whether the upstream has listed the awaited demand for `scope`.
    pub fn poll_awaited_demand(&mut self, context: &mut Context, scope: Scope) -> bool {
        let Some(mut wait) = self.awaited_demand.0.remove(&scope) else { return true };
        loop {
            context.budget.spend(Work::Visit, wait.prefixes.len());
            wait.prefixes = wait
                .prefixes
                .into_members()
                .filter(|prefix| !self.has_upstream_listing(scope, prefix))
                .collect();
            let paths = match wait.remaining_paths {
                None if wait.prefixes.is_empty() => return true,
                Some(paths) if wait.prefixes.is_empty() && context.budget.has_capacity() => paths,
                _ => break,
            };
            let mut prefixes = self.demand.get(scope).iter_range(&paths).cloned();
            wait.prefixes = prefixes.by_ref().take(SLICE_LENGTH).collect();
            wait.remaining_paths = prefixes.next().map(|start| start..paths.end);
        }
        self.awaited_demand.0.insert(scope, wait);
        false
    }
}
