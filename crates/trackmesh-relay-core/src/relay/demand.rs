//! The prefixes that a relay's peers want from each remote origin (R6).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use super::shared_count::SharedCount;
use crate::{Path, Prefix, Scope};

#[derive(Debug, Default)]
pub(super) struct Demand {
    by_scope: BTreeMap<Scope, OriginDemand>,
    entry_count: usize,
    addition_count: u32,
    /// The prefixes of each scope that are also in the demand for each of its shares (R9).
    split_paths: BTreeMap<Scope, Range<Path>>,
}

/// For each prefix, nested ones included: how many neighbours want it, plus one if any client does,
/// and the `addition_count` at which it entered the demand.
#[derive(Debug, Default)]
pub(super) struct OriginDemand {
    counts: BTreeMap<Prefix, (SharedCount, u32)>,
    /// A bit for each number of segments that a prefix has had. An ancestor of another depth needs no search.
    depths: u64,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Change {
    Add,
    Remove,
}

impl Demand {
    /// Returns the number of distinct pairs of an origin and a prefix.
    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn get(&self, scope: Scope) -> &OriginDemand {
        self.by_scope.get(&scope).unwrap_or(OriginDemand::EMPTY)
    }

    /// Returns whether all the demand for `scope` is also in that for its shares.
    #[inline]
    pub fn is_split(&self, scope: Scope) -> bool {
        self.split_paths.get(&scope).is_some_and(|paths| *paths == Prefix::root().to_range())
    }

    #[inline]
    pub fn is_prefix_split(&self, scope: Scope, prefix: &Prefix) -> bool {
        self.split_paths.get(&scope).is_some_and(|paths| paths.contains(prefix))
    }

    /// Returns the next change to the demand for the shares of `scope`. An unfinished merge precedes a split.
    pub fn advance_split(&mut self, scope: Scope, is_split: bool) -> Option<(Prefix, Change)> {
        let (all_paths, demand) =
            (Prefix::root().to_range(), self.by_scope.get(&scope).unwrap_or(OriginDemand::EMPTY));
        if let Some(paths) =
            self.split_paths.get_mut(&scope).filter(|paths| !is_split || paths.start != all_paths.start)
        {
            if let Some(prefix) = demand.iter_range(paths).next() {
                paths.start = prefix.to_exact_range().end;
                return Some((prefix.clone(), Change::Remove));
            }
            self.split_paths.remove(&scope);
        }
        let paths =
            is_split.then(|| self.split_paths.entry(scope).or_insert(Prefix::root()..Prefix::root()))?;
        let prefix = demand.iter_range(&(paths.end.clone()..all_paths.end.clone())).next();
        paths.end = prefix.map_or(all_paths.end, |prefix| prefix.to_exact_range().end);
        Some((prefix?.clone(), Change::Add))
    }

    /// Sorts `prefixes` by when they entered the demand, oldest first.
    pub fn sort_by_age(&self, scope: Scope, prefixes: &mut [Prefix]) {
        prefixes.sort_by_cached_key(|prefix| {
            std::cmp::Reverse(
                self.get(scope).counts.get(prefix).map(|entry| self.addition_count.wrapping_sub(entry.1)),
            )
        });
    }

    /// Like [`Self::apply_change`], unless `prefix` would enter or leave the demand. Returns whether it has applied it.
    pub fn try_count_change(&self, scope: Scope, prefix: &Prefix, change: Change) -> bool {
        self.get(scope).counts.get(prefix).is_some_and(|(count, _)| count.try_apply_change(change))
    }

    /// Changes the count of `prefix`. Returns whether it has entered or left the demand.
    pub fn apply_change(&mut self, scope: Scope, prefix: &Prefix, change: Change) -> bool {
        let OriginDemand { counts, depths } = self.by_scope.entry(scope).or_default();
        *depths |= 1 << (prefix.ancestor_keys().count() - 1);
        let old_length = counts.len();
        match (counts.entry(prefix.clone()), change) {
            (entry, Change::Add) => {
                self.addition_count = self.addition_count.wrapping_add(1);
                entry.or_insert((SharedCount::default(), self.addition_count)).0.apply_change(change)
            }
            (Entry::Occupied(entry), Change::Remove) if entry.get().0.get() == 1 => _ = entry.remove(),
            (Entry::Occupied(entry), Change::Remove) => entry.get().0.apply_change(change),
            (Entry::Vacant(_), Change::Remove) => unreachable!("the removed prefix {prefix} was added"),
        }
        let length = counts.len();
        self.entry_count = self.entry_count + length - old_length;
        if length == 0 {
            self.by_scope.remove(&scope);
        }
        length != old_length
    }
}

impl OriginDemand {
    pub const EMPTY: &Self = &Self { counts: BTreeMap::new(), depths: 0 };

    pub fn len(&self) -> usize {
        self.counts.len()
    }

    /// Returns the shortest prefix that covers `path`.
    pub fn find_outermost(&self, path: &Path) -> Option<&Prefix> {
        let mut keys = path.ancestor_keys().enumerate().filter(|(depth, _)| self.depths >> depth & 1 != 0);
        keys.find_map(|(_, key)| Some(self.counts.get_key_value(key)?.0))
    }

    pub fn find_common_ancestor(&self) -> Option<Prefix> {
        Some(self.counts.first_key_value()?.0.find_common_ancestor(self.counts.last_key_value()?.0))
    }

    pub fn has_within(&self, prefix: &Prefix) -> bool {
        self.counts.range::<Path, _>(prefix..).next().is_some_and(|entry| prefix.contains(entry.0))
    }

    pub fn iter_range(&self, paths: &Range<Path>) -> impl Iterator<Item = &Prefix> + use<'_> {
        let end = paths.end.clone();
        self.counts
            .range::<Path, _>(&paths.start..)
            .map(|(prefix, _)| prefix)
            .take_while(move |prefix| **prefix < end)
    }
}
