//! Hop lists (R2), interned because paths to many origins share one list.

use std::hash::Hasher;
use std::num::NonZeroU32;

use slab::Slab;
use smallvec::SmallVec;

use crate::collections::HashMap;
use crate::{OriginId, RelayId};

/// A list names only the nearest relays. R3 excludes longer loops, so path length has no limit.
/// Longer lists cost bytes and memory, and do not shorten convergence (`journal/routing.md`).
pub const MAX_LISTED_HOPS: usize = 2;
const INCARNATION_BITS: u32 = 24;

/// A relay process in a hop list: a 40-bit hash of its id, then 24 bits of its incarnation.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct HopTag(pub u64);

impl HopTag {
    pub fn new(id: &RelayId, origin: OriginId) -> Self {
        // The hash is part of the wire format: 64-bit FNV-1a, xor-folded to 40 bits.
        let mut hasher = fnv::FnvHasher::default();
        hasher.write(id.as_str().as_bytes());
        let hash = hasher.finish();
        let folded_hash = hash ^ (hash >> (u64::BITS - INCARNATION_BITS));
        Self((folded_hash << INCARNATION_BITS) | (origin.0 % (1 << INCARNATION_BITS)))
    }

    /// Returns whether `other` is a different process with the same relay id.
    pub fn is_other_incarnation(self, other: Self) -> bool {
        self != other && (self.0 ^ other.0) >> INCARNATION_BITS == 0
    }
}

/// The relays between the sender of a path and its origin.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct HopList {
    /// Links from the sender to the origin.
    pub link_count: u16,
    /// Nearest first, without the sender and the origin.
    pub tags: SmallVec<[HopTag; MAX_LISTED_HOPS]>,
}

impl HopList {
    /// Returns whether [`Self::prepend_hop`] has the same result for `self` and `other`.
    pub fn is_advertised_like(&self, other: &Self) -> bool {
        let [tags, other_tags] = [self, other].map(|list| list.tags.iter().take(MAX_LISTED_HOPS - 1));
        self.link_count == other.link_count && tags.eq(other_tags)
    }

    /// Returns the list to advertise after selecting this one from `sender`.
    pub fn prepend_hop(&self, sender: HopTag) -> Self {
        let transit_tag = (self.link_count > 0).then_some(sender);
        let tags = transit_tag.into_iter().chain(self.tags.iter().copied()).take(MAX_LISTED_HOPS).collect();
        Self { link_count: self.link_count.saturating_add(1), tags }
    }
}

/// A counted reference to a list in a [`HopTable`].
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct HopListId(NonZeroU32);

impl HopListId {
    fn to_key(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Default)]
pub struct HopTable {
    lists: Slab<InternedList>,
    ids: HashMap<HopList, HopListId>,
}

struct InternedList {
    list: HopList,
    reference_count: usize,
}

impl HopTable {
    pub fn len(&self) -> usize {
        self.lists.len()
    }

    pub fn get(&self, id: HopListId) -> &HopList {
        &self.lists[id.to_key()].list
    }

    /// Iterates over the tags of every list.
    pub fn iter_tags(&self) -> impl Iterator<Item = HopTag> {
        self.lists.iter().flat_map(|(_, interned)| interned.list.tags.iter().copied())
    }

    /// Returns a new reference to `list`, which the caller must release.
    pub fn intern(&mut self, list: HopList) -> HopListId {
        if let Some(&id) = self.ids.get(&list) {
            self.retain(id);
            return id;
        }
        let key = self.lists.insert(InternedList { list: list.clone(), reference_count: 1 });
        let id = HopListId(NonZeroU32::MIN.saturating_add(key as u32));
        self.ids.insert(list, id);
        id
    }

    pub fn retain(&mut self, id: HopListId) {
        self.lists[id.to_key()].reference_count += 1;
    }

    pub fn release(&mut self, id: HopListId) {
        let interned = &mut self.lists[id.to_key()];
        interned.reference_count -= 1;
        if interned.reference_count == 0 {
            self.ids.remove(&self.lists.remove(id.to_key()).list);
        }
    }
}
