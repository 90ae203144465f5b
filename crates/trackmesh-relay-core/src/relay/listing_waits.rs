//! The listings that may not yet end with `SYNCED`, because an upstream is not synced (E5).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use crate::slot::Slot;
use crate::{Prefix, Scope};

/// One prefix in one session's interest set.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct ListingKey {
    pub prefix: Prefix,
    pub slot: Slot,
    pub scope: Scope,
}

type Wait = (Scope, ListingKey);

/// Each unfinished listing waits for one origin at a time. While the relay is starting, a client's
/// waits for the local origin (L3).
#[derive(Debug, Default)]
pub(super) struct ListingWaits {
    has_started: bool,
    awaited_scopes: BTreeMap<ListingKey, Scope>,
    by_awaited_scope: BTreeSet<Wait>,
    /// The ranges of `by_awaited_origin` that are to be examined again.
    released: Vec<(Bound<Wait>, Bound<Wait>)>,
}

impl ListingWaits {
    pub fn is_starting(&self) -> bool {
        !self.has_started
    }

    pub fn finish_start(&mut self) {
        self.has_started = true;
    }

    pub fn insert(&mut self, key: ListingKey, awaited_scope: Scope) {
        self.remove(&key);
        self.awaited_scopes.insert(key.clone(), awaited_scope);
        self.by_awaited_scope.insert((awaited_scope, key));
    }

    pub fn contains(&self, key: &ListingKey) -> bool {
        self.awaited_scopes.contains_key(key)
    }

    /// Returns whether some listing waits for `scope`.
    pub fn has_waits(&self, scope: Scope) -> bool {
        let start = (scope, ListingKey { prefix: Prefix::root(), slot: Slot(0), scope: Scope::ANY });
        self.by_awaited_scope.range(start..).next().is_some_and(|wait| wait.0 == scope)
    }

    pub fn remove(&mut self, key: &ListingKey) {
        if let Some((key, awaited_scope)) = self.awaited_scopes.remove_entry(key) {
            self.by_awaited_scope.remove(&(awaited_scope, key));
        }
    }

    /// Releases the listings within `prefix` that wait for `origin`. Returns whether there are any.
    pub fn release(&mut self, scope: Scope, prefix: &Prefix) -> bool {
        let to_bound = |prefix| (scope, ListingKey { prefix, slot: Slot(0), scope: Scope::ANY });
        let start = to_bound(prefix.clone());
        let first = self.by_awaited_scope.range(&start..).next();
        let has_listings = first.is_some_and(|first| first.0 == scope && prefix.contains(&first.1.prefix));
        if has_listings {
            self.released.push((Bound::Included(start), Bound::Excluded(to_bound(prefix.to_upper_bound()))));
        }
        has_listings
    }

    pub fn has_releases(&self) -> bool {
        !self.released.is_empty()
    }

    /// Removes a listing of the latest release, or that release if it has none left. A listing that is
    /// inserted again is not returned again.
    pub fn pop_released(&mut self) -> Option<ListingKey> {
        let (start, end) = self.released.pop()?;
        let entry = self.by_awaited_scope.range((start.as_ref(), end.as_ref())).next()?.clone();
        self.released.push((Bound::Excluded(entry.clone()), end));
        self.remove(&entry.1);
        Some(entry.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_exhausted_release_takes_its_own_step() {
        let (mut waits, scope) = (ListingWaits::default(), Scope(1));
        let key = ListingKey { prefix: Prefix::root(), slot: Slot(0), scope: Scope::ANY };
        waits.insert(key.clone(), scope);
        assert!((0..3).all(|_| waits.release(scope, &Prefix::root())));
        let steps = Vec::from_iter(std::iter::from_fn(|| waits.has_releases().then(|| waits.pop_released())));
        assert_eq!(steps, [Some(key), None, None, None]);
    }
}
