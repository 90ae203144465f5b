//! A prefix set for each scope.

use std::collections::BTreeMap;

use crate::{Prefix, PrefixSet, Scope};

#[derive(Debug, Default)]
pub struct InterestSet {
    /// The lowest scope. Most sessions have no other, and so save an allocation and a cache miss.
    first: Option<(Scope, PrefixSet)>,
    others: BTreeMap<Scope, PrefixSet>,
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
        let scope = scope.into();
        match &self.first {
            Some((first_scope, prefixes)) if *first_scope == scope => prefixes,
            _ => self.others.get(&scope).unwrap_or(&EMPTY),
        }
    }

    /// Iterates over the scopes that have a prefix.
    pub fn iter(&self) -> impl Iterator<Item = (Scope, &PrefixSet)> {
        self.iter_scopes_from(Scope(0))
    }

    fn iter_scopes_from(&self, start: Scope) -> impl Iterator<Item = (Scope, &PrefixSet)> {
        let first = self.first.iter().filter(move |entry| entry.0 >= start).map(|entry| (entry.0, &entry.1));
        first.chain(self.others.range(start..).map(|(scope, prefixes)| (*scope, prefixes)))
    }

    /// Iterates over the scopes and prefixes from `start`, in order.
    pub fn iter_from(&self, start: &(Scope, Prefix)) -> impl Iterator<Item = (Scope, &Prefix)> {
        self.iter_scopes_from(start.0).flat_map(|(scope, prefixes)| {
            let first = if scope == start.0 { start.1.clone() } else { Prefix::root() };
            prefixes.iter_range(&(first..Prefix::root().to_upper_bound())).map(move |prefix| (scope, prefix))
        })
    }

    pub fn into_prefixes(self) -> impl Iterator<Item = Prefix> {
        self.first.into_iter().chain(self.others).flat_map(|(_, prefixes)| prefixes.into_members())
    }

    pub fn update<T>(&mut self, scope: impl Into<Scope>, change: impl FnOnce(&mut PrefixSet) -> T) -> T {
        let scope = scope.into();
        if self.first.as_ref().is_none_or(|first| scope < first.0) {
            self.others.extend(self.first.replace((scope, PrefixSet::new())));
        }
        let (prefixes, is_first) = match &mut self.first {
            Some((first_scope, prefixes)) if *first_scope == scope => (prefixes, true),
            _ => (self.others.entry(scope).or_default(), false),
        };
        self.prefix_count -= prefixes.len();
        let result = change(prefixes);
        self.prefix_count += prefixes.len();
        match (prefixes.is_empty(), is_first) {
            (true, true) => self.first = self.others.pop_first(),
            (true, false) => _ = self.others.remove(&scope),
            (false, _) => {}
        }
        result
    }
}
