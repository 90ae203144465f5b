//! Expanding the clients' prefixes again after the claims of one origin have changed.

use std::ops::Range;

use super::{ClientDemand, Expansion, has_capacity};
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::inbound_state::InboundState;
use crate::relay::scans::Scan;
use crate::{Path, Prefix, PrefixSet, Scope};

#[derive(Debug)]
pub(super) struct ClaimUpdate {
    /// Those that have been appended, or all of a new list.
    claims: PrefixSet,
    /// The prefixes in these ranges overlap a claim. Those of the newest claim come last, and go first.
    claimed_paths: Vec<Range<Path>>,
    /// The same ranges, for an earlier pass over `ClientDemand::priority_prefixes`.
    priority_paths: Vec<Range<Path>>,
    /// The part of the origin's demand that is still to be compared with `claims`.
    unverified_paths: Range<Path>,
    change_count: usize,
}

impl ClientDemand {
    /// Starts an update for the `claims` of the origin in `scope`, oldest first. Unless `first_new_claim` is 0, they have
    /// only grown from that index. Returns whether it needs [`Self::expand_claims`].
    pub fn set_claims(
        &mut self,
        context: &mut Context,
        scope: Scope,
        claims: &[Prefix],
        first_new_claim: usize,
    ) -> bool {
        if self.prefixes.is_empty() {
            self.claim_updates.remove(&scope);
            return false;
        }
        let claims = claims.get(first_new_claim..).unwrap_or_default();
        context.budget.spend(Work::Visit, claims.len());
        let mut claimed_paths = Vec::new();
        for claim in claims {
            let ancestors = claim.ancestor_keys().filter_map(|key| self.prefixes.get_key_value(key));
            claimed_paths.extend(ancestors.map(|(prefix, _)| prefix.to_exact_range()));
            if self.prefixes.range::<Prefix, _>(claim..).next().is_some_and(|entry| claim.contains(entry.0)) {
                claimed_paths.push(claim.to_range());
            }
        }
        claimed_paths.dedup();
        let all_paths = Prefix::root().to_range();
        let update = self.claim_updates.remove(&scope).filter(|_| first_new_claim > 0);
        let mut update = update.unwrap_or_else(|| ClaimUpdate {
            claims: PrefixSet::new(),
            claimed_paths: Vec::new(),
            priority_paths: Vec::new(),
            // An appended claim removes no demand.
            unverified_paths: if first_new_claim == 0 {
                all_paths
            } else {
                all_paths.end.clone()..all_paths.end
            },
            change_count: 0,
        });
        claims.iter().for_each(|claim| _ = update.claims.insert(claim.clone()));
        update.priority_paths.extend_from_slice(&claimed_paths);
        update.claimed_paths.extend(claimed_paths);
        self.claim_updates.insert(scope, update);
        true
    }

    /// Returns an origin whose claims overlap a client's `prefix`, and whose update has not yet reached it.
    pub fn find_unexpanded_scope(&self, context: &mut Context, prefix: &Prefix) -> Option<Scope> {
        context.budget.spend(Work::Read, self.claim_updates.len());
        let updates =
            self.claim_updates.iter().filter(|(_, update)| update.claims.find_overlapping(prefix).is_some());
        updates.map(|(scope, _)| *scope).find(|scope| self.get_scopes(prefix).binary_search(scope).is_err())
    }

    /// Returns the new claims of the origin in `scope`, while their update is in progress.
    pub fn get_updated_claims(&self, scope: Scope) -> Option<&PrefixSet> {
        self.claim_updates.get(&scope).map(|update| &update.claims)
    }

    /// Calls `handle_added` with each prefix that newly overlaps a claim.
    pub fn expand_claims(
        &mut self,
        context: &mut Context,
        inbound_state: &mut InboundState,
        scope: Scope,
        mut handle_added: impl FnMut(&Prefix),
    ) -> Expansion {
        let Some(update) = self.claim_updates.get_mut(&scope) else { return Expansion::Finished };
        while context.budget.has_capacity() {
            context.budget.spend(Work::Visit, 1);
            if update.change_count >= SLICE_LENGTH && inbound_state.is_upstream_congested(scope, Change::Add)
            {
                return Expansion::Congested;
            }
            let (paths, prefix) = if let Some(paths) = update.priority_paths.last_mut() {
                let Some(prefix) = self.priority_prefixes.range::<Path, _>(&paths.start..&paths.end).next()
                else {
                    update.priority_paths.pop();
                    continue;
                };
                (paths, prefix.clone())
            } else if let Some(paths) = update.claimed_paths.last_mut() {
                let Some((prefix, _)) = self.prefixes.range::<Path, _>(&paths.start..&paths.end).next()
                else {
                    update.claimed_paths.pop();
                    continue;
                };
                (paths, prefix.clone())
            } else if let Some(prefix) =
                inbound_state.demand.get(scope).iter_range(&update.unverified_paths).next()
            {
                (&mut update.unverified_paths, prefix.clone())
            } else {
                self.claim_updates.remove(&scope);
                return Expansion::Finished;
            };
            if let Some(entry) = self.prefixes.get_mut(&prefix) {
                let change =
                    match (entry.scopes.binary_search(&scope), update.claims.find_overlapping(&prefix)) {
                        (Err(_), Some(_)) if !has_capacity(context, inbound_state, 1, false) => {
                            return Expansion::Full;
                        }
                        (Err(index), Some(_)) => {
                            entry.scopes.insert(index, scope);
                            handle_added(&prefix);
                            Some(Change::Add)
                        }
                        (Ok(index), None) => {
                            entry.scopes.remove(index);
                            Some(Change::Remove)
                        }
                        _ => None,
                    };
                if let Some(change) = change {
                    update.change_count += 1;
                    inbound_state.change_demand(context, scope, &prefix, change);
                }
                if change == Some(Change::Remove) {
                    inbound_state.scans.start(
                        context,
                        &inbound_state.store,
                        Scan::Refresh,
                        scope,
                        prefix.to_range(),
                    );
                }
            }
            paths.start = prefix.to_exact_range().end;
        }
        Expansion::BudgetSpent
    }
}
