//! How long each path has been covered without a break (D7).

use std::collections::{BTreeMap, BTreeSet};

use crate::wire::Edit;
use crate::{Path, Prefix, PrefixSet, Timestamp};

#[derive(Debug, Default)]
pub(super) struct Coverage {
    /// Prefixes, possibly nested, each with the time at which its unbroken coverage was requested.
    starts: BTreeMap<Prefix, Timestamp>,
    /// The keys of `starts` whose first listing is complete (E5).
    listed_prefixes: BTreeSet<Prefix>,
}

impl Coverage {
    /// Returns whether a listing of `path` has completed since its coverage began, on any session.
    pub fn is_listed(&self, path: &Path) -> bool {
        path.ancestor_keys().any(|key| self.listed_prefixes.contains(key))
    }

    pub fn mark_listed(&mut self, prefix: &Prefix) {
        self.listed_prefixes.extend(self.starts.contains_key(prefix).then(|| prefix.clone()));
    }

    pub fn get_start(&self, path: &Path) -> Option<Timestamp> {
        path.ancestor_keys().filter_map(|key| self.starts.get(key)).min().copied()
    }

    /// Returns since when some path within `prefix` has been covered.
    pub fn get_earliest_start(&self, prefix: &Prefix) -> Option<Timestamp> {
        self.starts.range(prefix.to_range()).map(|(_, start)| *start).chain(self.get_start(prefix)).min()
    }

    /// `interest` is the set after `edit`.
    pub fn apply_edit(&mut self, edit: &Edit, requested_at: Timestamp, interest: &PrefixSet) {
        for prefix in &edit.add {
            self.starts.insert(prefix.clone(), self.get_start(prefix).unwrap_or(requested_at));
            if self.is_listed(prefix) {
                self.mark_listed(prefix);
            }
        }
        for range in edit.remove.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)) {
            self.starts
                .extract_if(range, |_, _| true)
                .for_each(|(prefix, _)| _ = self.listed_prefixes.remove(&prefix));
        }
    }
}
