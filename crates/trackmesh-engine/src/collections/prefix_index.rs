//! A set of (prefix, value) pairs that is searched by overlap.

use std::collections::BTreeSet;

use crate::Prefix;

/// `None` is only the lower bound of a search.
#[derive(Debug)]
pub struct PrefixIndex<T>(BTreeSet<(Prefix, Option<T>)>);

impl<T> Default for PrefixIndex<T> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<T: Copy + Ord> PrefixIndex<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn insert(&mut self, prefix: Prefix, value: T) {
        self.0.insert((prefix, Some(value)));
    }

    pub fn remove(&mut self, prefix: Prefix, value: T) {
        self.0.remove(&(prefix, Some(value)));
    }

    /// Yields the value of each pair whose prefix contains `prefix` or lies within it.
    pub fn find_overlapping(&self, prefix: &Prefix) -> impl Iterator<Item = T> {
        let iter_from = |start: &Prefix| self.0.range((start.clone(), None)..);
        let depth = if self.0.is_empty() { 0 } else { prefix.segments().count() };
        let containing = (0..depth)
            .map(|depth| prefix.truncate(depth))
            .flat_map(move |ancestor| iter_from(&ancestor).take_while(move |(key, _)| *key == ancestor));
        let within = iter_from(prefix).take_while(|(key, _)| prefix.contains(key));
        containing.chain(within).filter_map(|(_, value)| *value)
    }
}
