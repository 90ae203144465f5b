//! Containers that keep the memory of a route small, and its cost independent of a peer's choices.

mod compact_list;
mod sharded;

pub(crate) use self::compact_list::CompactList;
pub(crate) use self::sharded::{ShardedMap, ShardedTable};

/// Each map has a random seed, so a peer cannot choose keys that collide. Its order of iteration
/// is therefore random too, and must not affect output.
pub(crate) type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;

/// Tables grow by an eighth, because doubling would waste up to half the memory of a route.
pub(crate) fn compute_growth(length: usize) -> usize {
    1 + length / 8
}

/// Reserves capacity for `length` items in total.
pub(crate) fn reserve_tightly<T>(items: &mut Vec<T>, length: usize) {
    if length > items.capacity() {
        items.reserve_exact((length - items.len()).max(compute_growth(items.len())));
    }
}
