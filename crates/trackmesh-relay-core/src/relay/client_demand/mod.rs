//! Expanding clients' prefixes into demand for each origin whose claims overlap them (R6).
//!
//! One edit can need millions of entries. Each client therefore has its own queue, which is served
//! within the work budget, and no faster than the upstream links answer (`journal/prefix-floods.md`).

mod claims;
mod queue;

use crate::InterestClass;
use crate::collections::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use smallvec::SmallVec;

use self::claims::ClaimUpdate;
use self::queue::ChangeQueue;
use super::demand::Change;
use super::inbound_state::InboundState;
use super::scans::Scan;
use super::shared_count::SharedCount;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::routing::Router;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::{Prefix, Scope};

/// The prefixes of one class.
#[derive(Debug, Default)]
pub(super) struct ClientDemand {
    prefixes: BTreeMap<Prefix, ClientPrefix>,
    /// Those that a client with few prefixes has added. A new origin gets them first.
    priority_prefixes: BTreeSet<Prefix>,
    queues: HashMap<Slot, ChangeQueue>,
    claim_updates: BTreeMap<Scope, ClaimUpdate>,
    /// The clients whose next addition waits for the answer to the router's filter (R10), with their entries in
    /// `InboundState::unresolved_demand`.
    unresolved_clients: BTreeMap<Slot, Vec<Prefix>>,
    /// Those of `prefixes` for which some neighbour has yet to answer the filter.
    unresolved_prefixes: BTreeSet<Prefix>,
}

#[derive(Debug, Default)]
struct ClientPrefix {
    client_count: SharedCount,
    /// The remote origins whose claims overlap the prefix, sorted.
    scopes: SmallVec<[Scope; 2]>,
}

/// Why an expansion has stopped.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Expansion {
    Finished,
    BudgetSpent,
    /// An upstream has too many unanswered changes.
    Congested,
    /// The neighbours have yet to send the origins of a prefix.
    Unresolved,
    /// The demand would exceed `max_relay_entries`.
    Full,
}

impl ClientDemand {
    pub fn remove_session(&mut self, slot: Slot) {
        self.queues.remove(&slot);
        debug_assert!(!self.unresolved_clients.contains_key(&slot), "`slot` has unexpanded changes");
    }

    /// Lists the prefixes that the router's filter lacks for the client's queued additions.
    pub fn list_unrequested_prefixes(&self, router: &Router, slot: Slot) -> Vec<Prefix> {
        let mut prefixes = self.unresolved_clients.get(&slot).cloned().unwrap_or_default();
        prefixes.retain(|prefix| !router.is_prefix_requested(prefix));
        prefixes
    }

    /// Continues the expansions that have waited for the router's filter.
    pub fn handle_filter_answer(&mut self, context: &mut Context, router: &Router) {
        context.budget.spend(Work::Visit, self.unresolved_prefixes.len());
        self.unresolved_prefixes.retain(|prefix| !router.is_prefix_resolved(prefix));
        self.unresolved_clients.keys().for_each(|slot| context.schedule_work(Timer::ClientDemand(*slot)));
    }

    /// Returns whether a neighbour may yet name another origin for the expanded `prefix`.
    pub fn is_prefix_unresolved(&self, prefix: &Prefix) -> bool {
        self.unresolved_prefixes.contains(prefix)
    }

    /// Returns the first prefix of any client in `paths`.
    pub fn find_first_prefix(&self, paths: &Range<Prefix>) -> Option<&Prefix> {
        self.prefixes.range::<Prefix, _>(&paths.start..&paths.end).next().map(|(prefix, _)| prefix)
    }

    /// Returns the remote origins that a client's `prefix` expands to.
    pub fn get_scopes(&self, prefix: &Prefix) -> &[Scope] {
        self.prefixes.get(prefix).map_or(&[], |entry| &entry.scopes)
    }

    pub fn push_change(&mut self, inbound_state: &InboundState, slot: Slot, prefix: Prefix, change: Change) {
        let has_tracks = removes_tracks(inbound_state, &prefix, change);
        self.queues.entry(slot).or_default().push(prefix, change, has_tracks);
    }

    /// Applies `change` without the client's queue, if it changes only counts. Returns whether it has.
    pub fn try_count_change(&self, slot: Slot, prefix: &Prefix, change: Change) -> bool {
        let Some(queue) = self.queues.get(&slot).filter(|queue| queue.is_empty()) else { return false };
        let may_gain_priority = change == Change::Add && queue.count_prefixes() < SLICE_LENGTH;
        let is_counted = (!may_gain_priority || self.priority_prefixes.contains(prefix))
            && self.prefixes.get(prefix).is_some_and(|entry| entry.client_count.try_apply_change(change));
        if is_counted {
            queue.count_change(change);
        }
        is_counted
    }

    pub fn has_changes(&self, slot: Slot) -> bool {
        self.queues.get(&slot).is_some_and(|queue| !queue.is_empty())
            || self.unresolved_clients.contains_key(&slot)
    }

    /// Returns whether the client's next change is a removal.
    pub fn is_removing(&self, slot: Slot) -> bool {
        matches!(self.queues.get(&slot).and_then(ChangeQueue::peek), Some((_, Change::Remove)))
    }

    pub fn count_prefixes(&self, slot: Slot) -> usize {
        self.queues.get(&slot).map_or(0, ChangeQueue::count_prefixes)
    }

    /// Applies queued changes of one client, and calls `handle_added` with each prefix that it adds.
    pub fn expand_changes(
        &mut self,
        context: &mut Context,
        inbound_state: &mut InboundState,
        router: &Router,
        (slot, class): (Slot, InterestClass),
        handle_added: impl FnMut(Prefix),
    ) -> Expansion {
        let expansion = self.apply_changes(context, inbound_state, router, (slot, class), handle_added);
        if expansion != Expansion::Unresolved && !self.unresolved_clients.contains_key(&slot) {
            return expansion;
        }
        // Their cached tracks stay pending, although an earlier removal has ended the demand for them (E7).
        let (scope, prefixes) =
            (Scope::ANY.with_class(class.without_share()), self.queues[&slot].summarise_additions());
        for prefix in &prefixes {
            inbound_state.unresolved_demand.apply_change(scope, prefix, Change::Add);
        }
        let previous_prefixes = match prefixes.is_empty() {
            true => self.unresolved_clients.remove(&slot),
            false => self.unresolved_clients.insert(slot, prefixes),
        };
        for prefix in previous_prefixes.unwrap_or_default() {
            context.budget.spend(Work::Visit, 1);
            if inbound_state.unresolved_demand.apply_change(scope, &prefix, Change::Remove) {
                let InboundState { scans, store, .. } = inbound_state;
                scans.start(context, store, Scan::RefreshUnlisted, scope, prefix.to_range());
            }
        }
        expansion
    }

    fn apply_changes(
        &mut self,
        context: &mut Context,
        inbound_state: &mut InboundState,
        router: &Router,
        (slot, class): (Slot, InterestClass),
        mut handle_added: impl FnMut(Prefix),
    ) -> Expansion {
        let queue = self.queues.entry(slot).or_default();
        while let Some((prefix, change)) = queue.peek() {
            if !context.budget.has_capacity() {
                return Expansion::BudgetSpent;
            }
            let client_count = self.prefixes.get(&prefix).map_or(0, |entry| entry.client_count.get());
            let scopes = match (change, client_count) {
                (Change::Add, 0) if !router.is_prefix_usable(&prefix) => return Expansion::Unresolved,
                (Change::Add, 0) => router
                    .find_origins(&prefix)
                    .into_iter()
                    .filter(|origin| *origin != inbound_state.local_origin)
                    .map(|origin| Scope::new(origin, class))
                    .collect(),
                (Change::Remove, 1) => self.prefixes[&prefix].scopes.clone(),
                _ => SmallVec::new(),
            };
            context.budget.spend(Work::Change, 1);
            if queue.is_paced(context.now)
                && scopes.iter().any(|scope| inbound_state.is_upstream_congested(*scope, change))
                && !removes_tracks(inbound_state, &prefix, change)
            {
                return Expansion::Congested;
            }
            let is_small = queue.count_prefixes() <= SLICE_LENGTH;
            if change == Change::Add && !has_capacity(context, inbound_state, scopes.len(), is_small) {
                return Expansion::Full;
            }
            queue.remove(context.now, &prefix, change, scopes.len());
            scopes.iter().for_each(|scope| inbound_state.change_demand(context, *scope, &prefix, change));
            match (change, client_count) {
                (Change::Add, 0) => {
                    self.unresolved_prefixes
                        .extend((!router.is_prefix_resolved(&prefix)).then(|| prefix.clone()));
                    self.prefixes
                        .insert(prefix.clone(), ClientPrefix { client_count: SharedCount::new(1), scopes });
                }
                (Change::Remove, 1) => {
                    self.prefixes.remove(&prefix);
                    self.priority_prefixes.remove(&prefix);
                    self.unresolved_prefixes.remove(&prefix);
                }
                _ => self.prefixes[&prefix].client_count.apply_change(change),
            }
            if change == Change::Add {
                self.priority_prefixes
                    .extend((queue.count_prefixes() <= SLICE_LENGTH).then(|| prefix.clone()));
                handle_added(prefix);
            }
        }
        Expansion::Finished
    }
}

/// Returns whether `change` removes a `prefix` that has tracks. It then waits for no upstream (P3).
fn removes_tracks(inbound_state: &InboundState, prefix: &Prefix, change: Change) -> bool {
    change == Change::Remove && inbound_state.store.get_index().has_tracks(Scope::ANY, &prefix.to_range())
}

/// Returns whether the demand may grow by `entry_count`. The margin is for removals that are still unsent. A client
/// with few prefixes may use half of it, so that clients with many do not exclude it.
fn has_capacity(
    context: &Context,
    inbound_state: &InboundState,
    entry_count: usize,
    is_small_client: bool,
) -> bool {
    let max_entries = context.limits.max_relay_entries;
    let margin = max_entries / if is_small_client { 256 } else { 128 };
    entry_count == 0 || inbound_state.demand.len() + entry_count <= max_entries - margin
}
