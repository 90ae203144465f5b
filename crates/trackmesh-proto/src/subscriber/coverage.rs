//! How long each path has been covered without a break (D7).

use std::collections::BTreeMap;

use crate::wire::Edit;
use crate::{Path, Prefix, PrefixSet, Timestamp};

/// Prefixes, possibly nested, each with the time at which its unbroken coverage was requested.
#[derive(Debug, Default)]
pub(super) struct Coverage(BTreeMap<Prefix, Timestamp>);

impl Coverage {
    pub fn get_start(&self, path: &Path) -> Option<Timestamp> {
        path.ancestor_keys().filter_map(|key| self.0.get(key)).min().copied()
    }

    /// Returns since when some path within `prefix` has been covered.
    pub fn get_earliest_start(&self, prefix: &Prefix) -> Option<Timestamp> {
        self.0.range(prefix.to_range()).map(|(_, start)| *start).chain(self.get_start(prefix)).min()
    }

    /// `interest` is the set after `edit`.
    pub fn apply_edit(&mut self, edit: &Edit, requested_at: Timestamp, interest: &PrefixSet) {
        for prefix in &edit.add {
            self.0.insert(prefix.clone(), self.get_start(prefix).unwrap_or(requested_at));
        }
        for range in edit.remove.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)) {
            self.0.extract_if(range, |_, _| true).for_each(drop);
        }
    }
}
