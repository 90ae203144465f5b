//! Containers that keep the memory of a route small, and its cost independent of a peer's choices.

mod compact_list;
mod prefix_index;
mod sharded;

pub use self::compact_list::CompactList;
pub use self::prefix_index::PrefixIndex;
pub use self::sharded::{ShardedMap, ShardedTable};

/// Each map has a random seed, so a peer cannot choose keys that collide. Its order of iteration
/// is therefore random too, and must not affect output.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;

/// Large tables grow by a sixteenth, because doubling would waste up to half the memory of a route. Small ones would then
/// be reallocated at nearly every insertion.
pub fn compute_growth(length: usize) -> usize {
    1 + length / 16 + if length < 5 { 0 } else { (length / 2).min(256) }
}

/// Reserves capacity for `length` items in total.
pub fn reserve_tightly<T>(items: &mut Vec<T>, length: usize) {
    if length > items.capacity() {
        items.reserve_exact((length - items.len()).max(compute_growth(items.len())));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::hash::BuildHasher;

    use super::*;
    use crate::Alias;

    #[test]
    fn keys_that_collide_in_one_map_do_not_collide_in_others() {
        const BUCKET_COUNT: u64 = 1024;
        let get_bucket =
            |map: &HashMap<Alias, ()>, alias: &Alias| map.hasher().hash_one(alias) % BUCKET_COUNT;
        let (known_map, mut rng) = (HashMap::default(), fastrand::Rng::with_seed(1));
        let aliases = std::iter::repeat_with(|| Alias(rng.u64(..1 << 62)));
        let aliases = Vec::from_iter(aliases.filter(|alias| get_bucket(&known_map, alias) == 0).take(1_000));

        let map = HashMap::default();
        let bucket_count = BTreeSet::from_iter(aliases.iter().map(|alias| get_bucket(&map, alias))).len();
        assert!(bucket_count > 100, "1,000 aliases use {bucket_count} of {BUCKET_COUNT} buckets");
    }
}
