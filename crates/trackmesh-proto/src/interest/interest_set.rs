//! A prefix set for each origin.

use std::collections::BTreeMap;

use crate::{OriginFilter, Prefix, PrefixSet};

#[derive(Debug, Default)]
pub(crate) struct InterestSet {
    by_origin: BTreeMap<OriginFilter, PrefixSet>,
    prefix_count: usize,
}

impl InterestSet {
    pub fn len(&self) -> usize {
        self.prefix_count
    }

    pub fn is_empty(&self) -> bool {
        self.prefix_count == 0
    }

    pub fn get(&self, origin: impl Into<OriginFilter>) -> &PrefixSet {
        static EMPTY: PrefixSet = PrefixSet::new();
        self.by_origin.get(&origin.into()).unwrap_or(&EMPTY)
    }

    /// Iterates over the origins that have a prefix.
    pub fn iter(&self) -> impl Iterator<Item = (OriginFilter, &PrefixSet)> {
        self.by_origin.iter().map(|(origin, prefixes)| (*origin, prefixes))
    }

    /// Iterates over the origins and prefixes from `start`, in order.
    pub fn iter_from(&self, start: &(OriginFilter, Prefix)) -> impl Iterator<Item = (OriginFilter, &Prefix)> {
        self.by_origin.range(start.0..).flat_map(|(origin, prefixes)| {
            let first = if *origin == start.0 { start.1.clone() } else { Prefix::root() };
            prefixes.iter_range(&(first..Prefix::root().to_upper_bound())).map(|prefix| (*origin, prefix))
        })
    }

    pub fn into_prefixes(self) -> impl Iterator<Item = Prefix> {
        self.by_origin.into_values().flat_map(PrefixSet::into_members)
    }

    pub fn update<T>(
        &mut self,
        origin: impl Into<OriginFilter>,
        change: impl FnOnce(&mut PrefixSet) -> T,
    ) -> T {
        let origin = origin.into();
        let prefixes = self.by_origin.entry(origin).or_default();
        self.prefix_count -= prefixes.len();
        let result = change(prefixes);
        self.prefix_count += prefixes.len();
        if prefixes.is_empty() {
            self.by_origin.remove(&origin);
        }
        result
    }
}
