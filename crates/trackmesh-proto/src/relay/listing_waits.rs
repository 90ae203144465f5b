//! When a peer's prefix may get `SYNCED`: once the upstream of each of its origins is synced (E5).

use std::collections::{BTreeMap, BTreeSet};

use super::demand::Demand;
use crate::plane::Plane;
use crate::slot::Slot;
use crate::wire::Edit;
use crate::{OriginId, Prefix};

/// One prefix in one session's interest set.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct ListingKey {
    pub prefix: Prefix,
    pub slot: Slot,
    pub origin: OriginId,
}

/// Each unfinished listing waits for one origin at a time. While the relay is starting, a client's
/// waits for the local origin (L3).
#[derive(Debug, Default)]
pub(super) struct ListingWaits {
    is_enabled: bool,
    awaited_origins: BTreeMap<ListingKey, OriginId>,
    by_awaited_origin: BTreeSet<(OriginId, ListingKey)>,
}

impl ListingWaits {
    pub fn enable(&mut self, plane: &mut Plane, demand: &Demand) {
        self.is_enabled = true;
        self.release(plane, demand, plane.local_origin, &Prefix::root());
    }

    pub fn apply_edit(&mut self, plane: &mut Plane, demand: &Demand, slot: Slot, edit: Edit) {
        let to_key = |prefix| ListingKey { prefix, slot, origin: edit.origin };
        for key in edit.remove.into_iter().map(to_key) {
            if let Some(awaited_origin) = self.awaited_origins.remove(&key) {
                self.by_awaited_origin.remove(&(awaited_origin, key));
            }
        }
        for key in edit.add.into_iter().map(to_key) {
            if plane.has_listing(slot, key.origin, &key.prefix) {
                self.wait_or_finish(plane, demand, key);
            }
        }
    }

    /// Examines the listings within `prefix` that wait for `origin`.
    pub fn release(&mut self, plane: &mut Plane, demand: &Demand, origin: OriginId, prefix: &Prefix) {
        let first = (origin, ListingKey { prefix: prefix.clone(), slot: Slot(0), origin: OriginId::ANY });
        let entries = self
            .by_awaited_origin
            .range(first..)
            .take_while(|entry| entry.0 == origin && prefix.contains(&entry.1.prefix));
        for entry in entries.cloned().collect::<Vec<_>>() {
            self.by_awaited_origin.remove(&entry);
            self.awaited_origins.remove(&entry.1);
            self.wait_or_finish(plane, demand, entry.1);
        }
    }

    pub fn wait_or_finish(&mut self, plane: &mut Plane, demand: &Demand, key: ListingKey) {
        let origins =
            if key.origin == OriginId::ANY { demand.get_origins(&key.prefix) } else { &[key.origin] };
        // Edits leave in ascending order of origin, so the last origin tends to answer last.
        let unsynced_origin =
            origins.iter().copied().rfind(|origin| !plane.is_upstream_synced(*origin, &key.prefix));
        match unsynced_origin
            .or((!self.is_enabled && key.origin == OriginId::ANY).then_some(plane.local_origin))
        {
            Some(origin) => {
                self.awaited_origins.insert(key.clone(), origin);
                self.by_awaited_origin.insert((origin, key));
            }
            None => plane.allow_synced(key.slot, key.origin, key.prefix, origins),
        }
    }
}
