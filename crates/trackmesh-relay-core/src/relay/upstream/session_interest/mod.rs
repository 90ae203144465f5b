//! The interest that one session has been asked for, and the edits that bring it into line with the demand.
//!
//! Edits are built when the socket has capacity, so changes that cancel out cost nothing. They are as
//! small as the cut allows: only a prefix and those that replace it must change together (P2).

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::interest::InterestSet;
use crate::relay::demand::{Demand, OriginDemand};
use crate::wire::Edit;
use crate::{Path, Prefix, PrefixSet, Scope};

/// Bounds the changes that a small edit waits behind on one link, to about 10 ms of work.
const WINDOW_PREFIX_COUNT: usize = 16 * SLICE_LENGTH;

/// How the interest in an origin follows its demand. Without a mode, the interest is removed.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Mode {
    Current,
    /// It shrinks with the demand, and never grows (R8).
    Previous,
}

#[derive(Debug, Default)]
pub(in crate::relay) struct SessionInterest {
    modes: BTreeMap<Scope, Mode>,
    /// The set after every edit that has been built, or is being built.
    requested: InterestSet,
    /// The prefixes within which `requested` may be outdated.
    changed_prefixes: BTreeSet<(Scope, Prefix)>,
    /// Those with too many prefixes for one slice. They wait for the others.
    large_prefixes: BTreeSet<(Scope, Prefix)>,
    large_diff: Option<Box<Diff>>,
    /// The prefixes that the peer accepts, if it has a limit (E10).
    max_prefixes: Option<usize>,
    /// The prefixes after every finished edit.
    prefix_count: usize,
    /// Additions that exceeded `max_prefixes`.
    blocked_prefixes: BTreeSet<(Scope, Prefix)>,
}

impl SessionInterest {
    pub fn get_requested(&self, scope: Scope) -> &PrefixSet {
        self.requested.get(scope)
    }

    /// Returns whether the edits that have been built leave the session any interest in `origin`.
    pub fn has_scope(&self, scope: Scope) -> bool {
        !self.requested.get(scope).is_empty()
            || self.large_diff.as_ref().is_some_and(|diff| diff.scope == scope)
    }

    /// Returns whether bulk changes must wait, if sent edits have `unanswered_count` prefixes.
    pub fn is_congested(&self, unanswered_count: usize) -> bool {
        self.changed_prefixes.len() + unanswered_count >= WINDOW_PREFIX_COUNT
    }

    pub fn has_large_changes(&self) -> bool {
        self.large_diff.is_some() || !self.large_prefixes.is_empty()
    }

    pub(super) fn set_max_prefixes(&mut self, max_prefixes: usize) {
        self.max_prefixes = Some(max_prefixes);
    }

    /// Undoes the additions of a finished `edit` that `is_omitted` selects, unless they may replace a prefix (P2).
    pub(super) fn omit_additions(
        &mut self,
        edit: &mut Edit,
        mut is_omitted: impl FnMut(Scope, &Prefix) -> bool,
    ) {
        let (scope, may_omit) = (edit.scope, edit.remove.is_empty());
        for prefix in edit.add.extract_if(.., |prefix| may_omit && is_omitted(scope, prefix)) {
            self.requested.update(scope, |requested| requested.remove(&prefix));
        }
    }

    /// Blocks the newest additions of a finished `edit` that the peer would refuse.
    pub(super) fn limit_edit(&mut self, demand: &Demand, edit: &mut Edit) {
        self.prefix_count -= edit.remove.len();
        let free_count = self
            .max_prefixes
            .map_or(usize::MAX, |max_prefixes| max_prefixes.saturating_sub(self.prefix_count));
        if edit.add.len() > free_count {
            demand.sort_by_age(edit.scope, &mut edit.add);
        }
        for prefix in edit.add.drain(free_count.min(edit.add.len())..) {
            self.requested.update(edit.scope, |requested| requested.remove(&prefix));
            self.blocked_prefixes.insert((edit.scope, prefix));
        }
        self.prefix_count += edit.add.len();
    }

    pub(super) fn has_blocked_prefixes(&self) -> bool {
        !self.blocked_prefixes.is_empty()
    }

    /// Removes one slice of them, and returns it with whether the peer's limit is reached.
    pub(super) fn take_blocked_prefixes(&mut self) -> (Vec<(Scope, Prefix)>, bool) {
        let prefixes = std::iter::from_fn(|| self.blocked_prefixes.pop_first()).take(SLICE_LENGTH).collect();
        (prefixes, Some(self.prefix_count) >= self.max_prefixes)
    }

    pub(super) fn set_mode(&mut self, scope: Scope, mode: Option<Mode>) {
        match mode {
            Some(mode) => self.modes.insert(scope, mode),
            None => self.modes.remove(&scope),
        };
    }

    /// Records a change of the `demand` for `origin` within `prefix`. Returns whether it may need an edit.
    pub(super) fn mark_changed(&mut self, demand: &OriginDemand, scope: Scope, prefix: &Prefix) -> bool {
        let key = (scope, prefix.clone());
        if demand.has_within(prefix)
            || self.requested.get(scope).iter_within(prefix).next().is_some()
            || self.is_locked(&key)
        {
            return self.changed_prefixes.insert(key);
        }
        self.changed_prefixes.remove(&key);
        false
    }

    /// Returns whether an unfinished edit affects `key`, so that no other edit may.
    fn is_locked(&self, (scope, prefix): &(Scope, Prefix)) -> bool {
        let diff = self.large_diff.as_ref().filter(|diff| diff.scope == *scope && diff.replacement.is_some());
        diff.is_some_and(|diff| *prefix < diff.paths.start && diff.edit_start < prefix.to_upper_bound())
    }

    /// Builds an edit from the small changes of one origin, until the work budget is spent. It may be empty.
    pub(super) fn build_small_edit(&mut self, context: &mut Context, demand: &Demand) -> Option<Edit> {
        let scope = self.changed_prefixes.first()?.0;
        let mut edit = Edit::new(scope);
        while context.budget.has_capacity() && self.changed_prefixes.first().is_some_and(|key| key.0 == scope)
        {
            let key = self.changed_prefixes.pop_first().expect("the set has a first key");
            if self.try_edit_one_prefix(context, demand.get(scope), &key, &mut edit) {
                continue;
            }
            let paths = key.1.to_range();
            let mut prefixes =
                demand.get(scope).iter_range(&paths).chain(self.requested.get(scope).iter_range(&paths));
            let is_large = prefixes.nth(SLICE_LENGTH).is_some();
            drop(prefixes);
            context.budget.spend(Work::Visit, 1);
            if is_large || self.is_locked(&key) {
                self.large_prefixes.insert(key);
                continue;
            }
            let mut diff = Diff::new(scope, paths, edit);
            while self.advance_diff(context, demand, &mut diff) {}
            edit = diff.edit;
        }
        Some(edit)
    }

    /// Adds or removes a prefix that replaces no other, in a third of the searches of a [`Diff`]. Returns whether it did.
    fn try_edit_one_prefix(
        &mut self,
        context: &mut Context,
        demand: &OriginDemand,
        key @ (scope, prefix): &(Scope, Prefix),
        edit: &mut Edit,
    ) -> bool {
        if self.modes.get(scope) != Some(&Mode::Current) || self.is_locked(key) {
            return false;
        }
        let (prefixes, is_changed) = match demand.find_outermost(prefix) {
            Some(outermost) if outermost == prefix => (
                &mut edit.add,
                self.requested.update(*scope, |requested| requested.add_member(prefix).is_ok()),
            ),
            None if !demand.has_within(prefix) => {
                (&mut edit.remove, self.requested.update(*scope, |requested| requested.remove(prefix)))
            }
            _ => return false,
        };
        if is_changed {
            prefixes.push(prefix.clone());
            context.budget.spend(Work::Visit, 4);
        }
        is_changed
    }

    /// Builds the next edit of a large change, until the work budget is spent. It may be empty.
    pub(super) fn build_large_edit(&mut self, context: &mut Context, demand: &Demand) -> Option<Edit> {
        let mut diff = self.large_diff.take().or_else(|| {
            let (scope, prefix) = self.large_prefixes.pop_first()?;
            Some(Diff::new(scope, prefix.to_range(), Edit::new(scope)).into())
        })?;
        // Every budget may end inside a replacement, so the length of the edit must end it too.
        while context.budget.has_capacity()
            && (diff.replacement.is_some() || diff.edit.count_prefixes() < SLICE_LENGTH)
        {
            if !self.advance_diff(context, demand, &mut diff) {
                return Some(diff.edit);
            }
        }
        let mut edit = Edit::new(diff.edit.scope);
        if diff.replacement.is_none() {
            std::mem::swap(&mut edit, &mut diff.edit);
            diff.edit_start = diff.paths.start.clone();
        }
        self.large_diff = Some(diff);
        Some(edit)
    }

    /// Returns false if `diff` is finished.
    fn advance_diff(&mut self, context: &mut Context, demand: &Demand, diff: &mut Diff) -> bool {
        context.budget.spend(Work::Visit, 2);
        let mode = self.modes.get(&diff.scope).copied();
        let demand = mode.map_or(OriginDemand::EMPTY, |_| demand.get(diff.scope));
        self.requested
            .update(diff.scope, |requested| diff.advance(requested, demand, mode == Some(Mode::Current)))
    }

    pub(super) fn free(self, context: &mut Context) {
        context.free_in_slices(self.requested.into_prefixes());
        context.free_in_slices(self.changed_prefixes.into_iter().chain(self.large_prefixes));
    }
}

/// A comparison of the requested set with the outermost prefixes of the demand, in path order.
#[derive(Debug)]
struct Diff {
    scope: Scope,
    /// What is still to be compared, after `replacement`.
    paths: Range<Path>,
    /// While there is one, `edit` would lose coverage or be invalid.
    replacement: Option<Replacement>,
    edit: Edit,
    /// No prefix of `edit` precedes this path.
    edit_start: Path,
}

#[derive(Debug)]
enum Replacement {
    /// This prefix is added once those within it are removed.
    Widen(Prefix),
    /// The demand within `removed` is being added. `next` is added once the additions within it are undone.
    Narrow { removed: Prefix, next: Option<Prefix> },
}

impl Diff {
    fn new(scope: Scope, paths: Range<Path>, edit: Edit) -> Self {
        Self { scope, edit_start: paths.start.clone(), paths, replacement: None, edit }
    }

    /// Examines one prefix. Returns false if none is left.
    fn advance(&mut self, requested: &mut PrefixSet, demand: &OriginDemand, may_grow: bool) -> bool {
        match self.replacement.take() {
            Some(Replacement::Widen(prefix)) => {
                let nested = requested.iter_within(&prefix).next().cloned();
                if let Some(nested) = nested {
                    self.remove_prefix(requested, nested);
                    self.replacement = Some(Replacement::Widen(prefix));
                } else {
                    self.add_prefix(requested, prefix);
                }
            }
            Some(Replacement::Narrow { removed, next }) => {
                if let Some(prefix) = next.or_else(|| self.find_next_addition(demand, &removed)) {
                    let next = if let Some(nested) = self.edit.add.pop_if(|added| prefix.contains(added)) {
                        requested.remove(&nested);
                        Some(prefix)
                    } else {
                        self.add_prefix(requested, prefix);
                        None
                    };
                    self.replacement = Some(Replacement::Narrow { removed, next });
                }
            }
            None => {
                let first_demanded = demand.iter_range(&self.paths).next().filter(|_| may_grow);
                let Some(prefix) =
                    requested.iter_range(&self.paths).take(1).chain(first_demanded).min().cloned()
                else {
                    return false;
                };
                self.paths.start = prefix.to_upper_bound();
                match (requested.find_covering(&prefix), demand.find_outermost(&prefix)) {
                    (None, Some(outermost)) if *outermost == prefix => {
                        self.replacement = Some(Replacement::Widen(prefix))
                    }
                    (Some(member), None) if *member == prefix => {
                        self.replacement = Some(Replacement::Narrow { removed: prefix.clone(), next: None });
                        self.remove_prefix(requested, prefix);
                    }
                    // Both have the prefix, or one has an ancestor, which is compared in its own key.
                    _ => {}
                }
            }
        }
        true
    }

    /// Returns the next prefix that replaces `removed`. It covers earlier ones if the demand has widened since.
    fn find_next_addition(&self, demand: &OriginDemand, removed: &Prefix) -> Option<Prefix> {
        let last_added = self.edit.add.last().filter(|added| removed.contains(added));
        let outermost =
            demand.find_outermost(last_added.unwrap_or(removed)).map(|prefix| prefix.max(removed));
        let paths =
            last_added.map_or_else(|| removed.clone(), Path::to_upper_bound)..self.paths.start.clone();
        outermost.filter(|_| outermost != last_added).or_else(|| demand.iter_range(&paths).next()).cloned()
    }

    fn add_prefix(&mut self, requested: &mut PrefixSet, prefix: Prefix) {
        requested.add_member(&prefix).expect("a replacement has removed the overlapping prefixes");
        self.edit.add.push(prefix);
    }

    fn remove_prefix(&mut self, requested: &mut PrefixSet, prefix: Prefix) {
        requested.remove(&prefix);
        self.edit.remove.push(prefix);
    }
}
