//! The listings that may not yet end with `SYNCED`, because an upstream is not synced (E5).

use std::collections::{BTreeMap, BTreeSet};

use crate::slot::Slot;
use crate::{OriginFilter, OriginId, Prefix};

/// One prefix in one session's interest set.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct ListingKey {
    pub prefix: Prefix,
    pub slot: Slot,
    pub origin: OriginFilter,
}

/// Each unfinished listing waits for one origin at a time. While the relay is starting, a client's
/// waits for the local origin (L3).
#[derive(Debug, Default)]
pub(super) struct ListingWaits {
    has_started: bool,
    awaited_origins: BTreeMap<ListingKey, OriginId>,
    by_awaited_origin: BTreeSet<(OriginId, ListingKey)>,
}

impl ListingWaits {
    pub fn is_starting(&self) -> bool {
        !self.has_started
    }

    pub fn finish_start(&mut self) {
        self.has_started = true;
    }

    pub fn insert(&mut self, key: ListingKey, awaited_origin: OriginId) {
        self.awaited_origins.insert(key.clone(), awaited_origin);
        self.by_awaited_origin.insert((awaited_origin, key));
    }

    pub fn remove(&mut self, key: ListingKey) {
        if let Some(awaited_origin) = self.awaited_origins.remove(&key) {
            self.by_awaited_origin.remove(&(awaited_origin, key));
        }
    }

    /// Removes and returns the listings within `prefix` that wait for `origin`.
    pub fn take_within(&mut self, origin: OriginId, prefix: &Prefix) -> Vec<ListingKey> {
        let to_bound = |prefix| (origin, ListingKey { prefix, slot: Slot(0), origin: OriginFilter::ANY });
        let entries = self
            .by_awaited_origin
            .extract_if(to_bound(prefix.clone())..to_bound(prefix.to_upper_bound()), |_| true);
        entries.map(|(_, key)| key).inspect(|key| _ = self.awaited_origins.remove(key)).collect()
    }
}
