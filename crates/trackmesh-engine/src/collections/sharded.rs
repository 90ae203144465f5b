//! Hash tables that grow in steps. Resizing one table of 300,000 entries takes over 10 ms.

use std::borrow::Borrow;
use std::hash::{BuildHasher, Hash};

use hashbrown::HashTable;
use smallvec::{SmallVec, smallvec};

/// The table gains a shard for each this many entries. The first is stored inline.
const SHARD_LENGTH: usize = 2048;

/// A [`HashTable`] that grows by linear hashing: it splits one shard at a time, in round-robin order.
#[derive(Debug)]
pub struct ShardedTable<T> {
    shards: SmallVec<[HashTable<T>; 1]>,
    length: usize,
}

impl<T> Default for ShardedTable<T> {
    fn default() -> Self {
        Self { shards: smallvec![HashTable::new()], length: 0 }
    }
}

impl<T> ShardedTable<T> {
    /// It uses bits of `hash` that a [`HashTable`] does not.
    #[inline]
    fn select_shard(&self, hash: u64) -> usize {
        let range = self.shards.len().next_power_of_two();
        let index = (hash >> 32) as usize & (range - 1);
        if index < self.shards.len() { index } else { index - range / 2 }
    }

    fn get_shard_mut(&mut self, hash: u64) -> &mut HashTable<T> {
        let index = self.select_shard(hash);
        &mut self.shards[index]
    }

    #[inline]
    pub fn find(&self, hash: u64, is_match: impl FnMut(&T) -> bool) -> Option<&T> {
        self.shards[self.select_shard(hash)].find(hash, is_match)
    }

    /// Inserts an entry that matches no other.
    pub fn insert(&mut self, entry: T, compute_hash: impl Fn(&T) -> u64) {
        if self.length == SHARD_LENGTH * self.shards.len() {
            self.shards.push(HashTable::new());
            let index = self.shards.len() - 1 - self.shards.len().next_power_of_two() / 2;
            for entry in std::mem::take(&mut self.shards[index]) {
                self.insert_into_shard(entry, &compute_hash);
            }
        }
        self.length += 1;
        self.insert_into_shard(entry, compute_hash);
    }

    fn insert_into_shard(&mut self, entry: T, compute_hash: impl Fn(&T) -> u64) {
        let hash = compute_hash(&entry);
        self.get_shard_mut(hash).insert_unique(hash, entry, compute_hash);
    }

    pub fn remove(&mut self, hash: u64, is_match: impl FnMut(&T) -> bool) -> Option<T> {
        let (entry, _) = self.get_shard_mut(hash).find_entry(hash, is_match).ok()?.remove();
        self.length -= 1;
        if self.length == 0 {
            *self = Self::default();
        }
        Some(entry)
    }
}

/// A map with a random seed, like [`super::HashMap`], for tables that a peer can make large.
#[derive(Debug)]
pub struct ShardedMap<K, V> {
    table: ShardedTable<(K, V)>,
    hasher: foldhash::fast::RandomState,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        Self { table: ShardedTable::default(), hasher: Default::default() }
    }
}

impl<K: Eq + Hash, V> ShardedMap<K, V> {
    /// Reserves capacity for `count` further entries, which must be far fewer than a shard holds.
    pub fn reserve(&mut self, count: usize) {
        self.table.shards[0].reserve(count, |entry| self.hasher.hash_one(&entry.0));
    }

    pub fn len(&self) -> usize {
        self.table.length
    }

    pub fn is_empty(&self) -> bool {
        self.table.length == 0
    }

    #[inline]
    pub fn get_entry<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> Option<&(K, V)>
    where
        K: Borrow<Q>,
    {
        self.table.find(self.hasher.hash_one(key), |entry| entry.0.borrow() == key)
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.get_entry(key).map(|entry| &entry.1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let hash = self.hasher.hash_one(key);
        self.table.get_shard_mut(hash).find_mut(hash, |entry| entry.0 == *key).map(|entry| &mut entry.1)
    }

    /// Inserts a `key` that the map does not have.
    pub fn insert(&mut self, key: K, value: V) {
        self.table.insert((key, value), |entry| self.hasher.hash_one(&entry.0));
    }

    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        K: Clone,
        V: Default,
    {
        if self.get(&key).is_none() {
            self.insert(key.clone(), V::default());
        }
        self.get_mut(&key).expect("the key has been inserted")
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.table.remove(self.hasher.hash_one(key), |entry| entry.0 == *key).map(|entry| entry.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_key_across_the_split_and_bounds_each_shard() {
        let (mut map, keys) = (ShardedMap::default(), (0..100_000_u64).map(|index| index << 40));
        keys.clone().for_each(|key| map.insert(key, key + 1));
        assert!(map.table.shards.iter().all(|shard| shard.len() < 3 * SHARD_LENGTH));
        for key in keys {
            assert_eq!((map.get(&key), map.get(&(key + 1))), (Some(&(key + 1)), None));
            map.remove(&key);
        }
        assert!(map.is_empty() && map.table.shards.len() == 1);
    }
}
