//! A prefix set for each scope.

use std::collections::BTreeMap;

use crate::{Prefix, PrefixSet, Scope};

#[derive(Debug, Default)]
pub(crate) struct InterestSet {
    by_scope: BTreeMap<Scope, PrefixSet>,
    prefix_count: usize,
}

impl InterestSet {
    pub fn len(&self) -> usize {
        self.prefix_count
    }

    pub fn is_empty(&self) -> bool {
        self.prefix_count == 0
    }

    pub fn get(&self, scope: impl Into<Scope>) -> &PrefixSet {
        static EMPTY: PrefixSet = PrefixSet::new();
        self.by_scope.get(&scope.into()).unwrap_or(&EMPTY)
    }

    /// Iterates over the scopes that have a prefix.
    pub fn iter(&self) -> impl Iterator<Item = (Scope, &PrefixSet)> {
        self.by_scope.iter().map(|(scope, prefixes)| (*scope, prefixes))
    }

    /// Iterates over the scopes and prefixes from `start`, in order.
    pub fn iter_from(&self, start: &(Scope, Prefix)) -> impl Iterator<Item = (Scope, &Prefix)> {
        self.by_scope.range(start.0..).flat_map(|(scope, prefixes)| {
            let first = if *scope == start.0 { start.1.clone() } else { Prefix::root() };
            prefixes.iter_range(&(first..Prefix::root().to_upper_bound())).map(|prefix| (*scope, prefix))
        })
    }

    pub fn into_prefixes(self) -> impl Iterator<Item = Prefix> {
        self.by_scope.into_values().flat_map(PrefixSet::into_members)
    }

    pub fn update<T>(&mut self, scope: impl Into<Scope>, change: impl FnOnce(&mut PrefixSet) -> T) -> T {
        let scope = scope.into();
        let prefixes = self.by_scope.entry(scope).or_default();
        self.prefix_count -= prefixes.len();
        let result = change(prefixes);
        self.prefix_count += prefixes.len();
        if prefixes.is_empty() {
            self.by_scope.remove(&scope);
        }
        result
    }
}
