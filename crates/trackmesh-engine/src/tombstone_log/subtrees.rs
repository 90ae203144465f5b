//! The number of tombstones within each prefix, by which a full log selects the one to evict (D12).

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as MapEntry;
use std::hash::{BuildHasher, RandomState};

use super::Entry;
use crate::collections::HashMap;
use crate::limits::MAX_TOMBSTONES;
use crate::{Path, Prefix};

/// Among sibling prefixes that have at most this many tombstones each, the oldest tombstone is evicted.
const MAX_SMALL_COUNT: usize = MAX_TOMBSTONES / 64;
/// Bounds the counters for one tombstone. Publishers whose grants differ only in a deeper segment count as one.
const MAX_DEPTH: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Subtrees {
    /// It is keyed, so that no publisher can choose a prefix that shares the counter of another.
    hasher: RandomState,
    by_hash: HashMap<u64, Subtree>,
    /// The prefixes with more than [`MAX_SMALL_COUNT`] tombstones, by depth, with their hashes.
    large_prefixes: BTreeMap<(usize, Prefix), u64>,
}

#[derive(Debug)]
struct Subtree {
    tombstone_count: usize,
    /// No tombstone within the prefix has a lower number.
    min_number: u64,
}

/// Iterates over the depth and the hash of each counted prefix of `path`.
fn iter_hashes(hasher: &RandomState, path: &Path) -> impl Iterator<Item = (usize, u64)> {
    path.ancestor_keys().enumerate().skip(1).take(MAX_DEPTH).map(|(depth, key)| (depth, hasher.hash_one(key)))
}

impl Subtrees {
    pub fn insert_path(&mut self, path: &Path, number: u64) {
        for (depth, hash) in iter_hashes(&self.hasher, path) {
            let subtree =
                self.by_hash.entry(hash).or_insert(Subtree { tombstone_count: 0, min_number: number });
            subtree.tombstone_count += 1;
            if subtree.tombstone_count == MAX_SMALL_COUNT + 1 {
                self.large_prefixes.insert((depth, path.truncate(depth)), hash);
            }
        }
    }

    pub fn remove_path(&mut self, path: &Path) {
        for (depth, hash) in iter_hashes(&self.hasher, path) {
            let MapEntry::Occupied(mut subtree) = self.by_hash.entry(hash) else {
                unreachable!("path {path} has been inserted")
            };
            subtree.get_mut().tombstone_count -= 1;
            match subtree.get().tombstone_count {
                0 => _ = subtree.remove(),
                MAX_SMALL_COUNT => _ = self.large_prefixes.remove(&(depth, path.truncate(depth))),
                _ => {}
            }
        }
    }

    /// Descends from `/` into the largest prefix, for as long as that is large. Returns the prefix that it reaches,
    /// and the number of its oldest tombstone in `entries`, which are not empty.
    pub fn select_eviction(&mut self, entries: &BTreeMap<u64, Entry>) -> (Prefix, u64) {
        let (mut prefix, mut prefix_hash) = (Prefix::root(), None);
        for depth in 1..=MAX_DEPTH {
            let children = self
                .large_prefixes
                .range((depth, prefix.clone())..)
                .take_while(|((child_depth, child), _)| *child_depth == depth && prefix.contains(child));
            let largest = children.max_by_key(|(_, hash)| self.by_hash[hash].tombstone_count);
            let Some(((_, child), hash)) = largest else { break };
            (prefix, prefix_hash) = (child.clone(), Some(hash));
        }
        let subtree = prefix_hash.and_then(|hash| self.by_hash.get_mut(hash));
        let mut candidates = entries.range(subtree.as_ref().map_or(0, |subtree| subtree.min_number)..);
        let (&number, _) =
            candidates.find(|(_, entry)| prefix.contains(&entry.path)).expect("the prefix has a tombstone");
        if let Some(subtree) = subtree {
            subtree.min_number = number;
        }
        (prefix, number)
    }
}
