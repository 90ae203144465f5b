//! Sets of prefixes in which no prefix contains another.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};

use crate::path::{PathRanges, ScopeRange};
use crate::{Path, Prefix, Scope};

/// Most sets are this small, and scanning them is faster than building a range.
const MAX_LINEAR_SEARCH_LENGTH: usize = 4;

/// Removing fewer members one by one takes about 0.1 ms.
const MIN_REBUILD_LENGTH: usize = 256;

/// A set of non-nested prefixes. Operations take logarithmic time plus the size of their result.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct PrefixSet(BTreeSet<Prefix>);

/// An invalid edit. The interest set is unchanged, and a responder closes the session (E4).
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum EditError {
    #[error("`remove` contains prefix {prefix}, which is not in the interest set")]
    UnknownPrefix { prefix: Prefix },
    #[error("`add` contains prefix {prefix}, which overlaps {other_prefix} in the resulting set")]
    NestedPrefix { prefix: Prefix, other_prefix: Prefix },
}

impl PrefixSet {
    pub const fn new() -> Self {
        Self(BTreeSet::new())
    }

    /// Returns the set that covers every path.
    pub fn all() -> Self {
        Self(BTreeSet::from([Prefix::root()]))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates in the order of [`Path`].
    pub fn iter(&self) -> impl Iterator<Item = &Prefix> + Clone {
        self.0.iter()
    }

    /// Returns the longest prefix that contains every member, if there is one.
    pub fn find_common_ancestor(&self) -> Option<Prefix> {
        Some(self.0.first()?.find_common_ancestor(self.0.last()?))
    }

    /// Returns whether `prefix` itself is a member.
    pub fn contains(&self, prefix: &Prefix) -> bool {
        self.0.contains(prefix)
    }

    /// Returns the member that equals or contains `path`.
    pub fn find_covering(&self, path: &Path) -> Option<&Prefix> {
        if self.len() <= MAX_LINEAR_SEARCH_LENGTH {
            return self.iter().find(|prefix| prefix.contains(path));
        }
        self.0.range::<Path, _>(..=path).next_back().filter(|prefix| prefix.contains(path))
    }

    pub fn covers(&self, path: &Path) -> bool {
        self.find_covering(path).is_some()
    }

    /// Iterates over the members that `prefix` equals or contains.
    pub fn iter_within<'a>(&'a self, prefix: &'a Prefix) -> impl Iterator<Item = &'a Prefix> {
        let members = self.0.range::<Path, _>((Bound::Included(prefix), Bound::Unbounded));
        members.take_while(|member| prefix.contains(member))
    }

    /// Returns a member that contains `prefix` or lies within it.
    pub fn find_overlapping<'a>(&'a self, prefix: &'a Prefix) -> Option<&'a Prefix> {
        self.overlaps(prefix)
            .then(|| self.find_covering(prefix).or_else(|| self.iter_within(prefix).next()))?
    }

    /// Returns whether some member contains `prefix` or lies within it. It takes one search.
    pub fn overlaps(&self, prefix: &Prefix) -> bool {
        if self.len() <= MAX_LINEAR_SEARCH_LENGTH {
            return self.iter().any(|member| member.overlaps(prefix));
        }
        self.0.range(..prefix.to_upper_bound()).next_back().is_some_and(|member| member.overlaps(prefix))
    }

    /// Adds the coverage of `prefix`, replacing members within it. Returns whether coverage grew.
    pub fn insert(&mut self, prefix: Prefix) -> bool {
        if self.overlaps(&prefix) {
            if self.covers(&prefix) {
                return false;
            }
            self.remove_within(&prefix);
        }
        self.0.insert(prefix)
    }

    /// Removes the member `prefix`. Returns whether it was a member.
    pub fn remove(&mut self, prefix: &Prefix) -> bool {
        self.0.remove(prefix)
    }

    /// Removes and returns the members that `prefix` equals or contains.
    pub fn remove_within(&mut self, prefix: &Prefix) -> Vec<Prefix> {
        if self.iter_within(prefix).next().is_none() {
            return Vec::new();
        }
        self.0.extract_if(prefix.to_range(), |_| true).collect()
    }

    /// Like [`Self::insert`], but rebuilds the set if that is less work. Returns the old set if it does.
    pub fn insert_or_rebuild(&mut self, prefix: Prefix) -> Option<Self> {
        if !self.overlaps(&prefix) {
            self.0.insert(prefix);
            return None;
        }
        let is_mostly_nested = self.len() > MIN_REBUILD_LENGTH
            && self.iter_range(&prefix.to_range()).nth(self.len() / 2).is_some();
        let others = is_mostly_nested.then(|| {
            let [before, after] =
                [self.0.range::<Path, _>(..&prefix), self.0.range(prefix.to_upper_bound()..)];
            Self(before.chain(after).cloned().collect())
        });
        let old_set = others.map(|others| std::mem::replace(self, others));
        self.insert(prefix);
        old_set
    }

    /// Applies one prefix of an edit's `remove` list.
    pub fn remove_member(&mut self, prefix: &Prefix) -> Result<(), EditError> {
        if self.remove(prefix) { Ok(()) } else { Err(EditError::UnknownPrefix { prefix: prefix.clone() }) }
    }

    /// Applies one prefix of an edit's `add` list.
    pub fn add_member(&mut self, prefix: &Prefix) -> Result<(), EditError> {
        if let Some(other_prefix) = self.find_overlapping(prefix).cloned() {
            return Err(EditError::NestedPrefix { prefix: prefix.clone(), other_prefix });
        }
        self.0.insert(prefix.clone());
        Ok(())
    }

    pub fn into_members(self) -> impl Iterator<Item = Prefix> {
        self.0.into_iter()
    }

    pub fn iter_range(&self, paths: &Range<Path>) -> impl Iterator<Item = &Prefix> + use<'_> {
        // A search for the end too would double the comparisons.
        let end = paths.end.clone();
        self.0.range::<Path, _>(&paths.start..).take_while(move |member| **member < end)
    }

    /// Removes the members in `remove`, then adds those in `add`, atomically (E1, E4).
    pub fn apply_edit(&mut self, remove: &[Prefix], add: &[Prefix]) -> Result<(), EditError> {
        let (mut removed_count, mut added_count) = (0, 0);
        let result = remove
            .iter()
            .try_for_each(|prefix| self.remove_member(prefix).map(|()| removed_count += 1))
            .and_then(|()| {
                add.iter().try_for_each(|prefix| self.add_member(prefix).map(|()| added_count += 1))
            });
        if result.is_err() {
            for prefix in &add[..added_count] {
                self.0.remove(prefix);
            }
            self.0.extend(remove[..removed_count].iter().cloned());
        }
        result
    }

    /// Returns the `(remove, add)` lists of the edit that turns this set into `target`.
    pub fn compute_edit(&self, target: &Self) -> (Vec<Prefix>, Vec<Prefix>) {
        (self.0.difference(&target.0).cloned().collect(), target.0.difference(&self.0).cloned().collect())
    }

    /// Returns the key ranges, in order, of the paths within `prefix` that this set does not cover.
    pub fn list_uncovered_ranges(&self, prefix: &Prefix) -> Vec<Range<Path>> {
        if self.covers(prefix) { Vec::new() } else { prefix.subtract_prefixes(self.iter_within(prefix)) }
    }

    /// Returns the ranges within `prefixes` that this set does not cover, and that `visited` lacks.
    pub fn list_unvisited_ranges(
        &self,
        scope: Scope,
        prefixes: &[Prefix],
        visited: &PathRanges,
    ) -> Vec<ScopeRange> {
        let mut ranges = Vec::new();
        for range in prefixes.iter().flat_map(|prefix| self.list_uncovered_ranges(prefix)) {
            ranges.extend(visited.gaps(&((scope, range.start)..(scope, range.end))));
        }
        ranges
    }

    /// Returns the set that covers exactly the paths that both sets cover.
    pub fn intersect(&self, other: &Self) -> Self {
        let own_members = self.iter().filter(|prefix| other.covers(prefix));
        own_members.chain(other.iter().filter(|prefix| self.covers(prefix))).cloned().collect()
    }
}

/// Collects the union of the prefixes: one that is nested in another is dropped.
impl FromIterator<Prefix> for PrefixSet {
    fn from_iter<I: IntoIterator<Item = Prefix>>(prefixes: I) -> Self {
        let mut members = Vec::from_iter(prefixes);
        members.sort_unstable();
        members.dedup_by(|prefix, previous| previous.contains(prefix));
        Self(members.into_iter().collect())
    }
}
