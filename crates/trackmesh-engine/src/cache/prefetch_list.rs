//! The addresses of one client's state, which are recorded while it is in the CPU cache (`journal/subscriber-groups.md`).

use std::collections::VecDeque;

use super::buffer::prefetch_bytes;

const MAX_RANGE_COUNT: usize = 62;
const LENGTH_BITS: u32 = 14;

/// Ranges of memory that the next step of a client will probably access.
///
/// With thousands of clients on a thread, a client's state leaves the CPU cache between two reads. Following its pointers
/// would miss once for each level, whereas the misses of a list overlap. A stale address only wastes a load.
#[derive(Debug)]
pub struct PrefetchList {
    range_count: usize,
    /// Each has an address, above a length of [`LENGTH_BITS`].
    ranges: [u64; MAX_RANGE_COUNT],
}

impl Default for PrefetchList {
    fn default() -> Self {
        Self { range_count: 0, ranges: [0; MAX_RANGE_COUNT] }
    }
}

impl PrefetchList {
    /// Removes all ranges.
    #[inline]
    pub fn clear(&mut self) {
        self.range_count = 0;
    }

    /// Adds the memory of `value`, without what it points to. A full list ignores it.
    #[inline]
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        self.add_range(std::ptr::from_ref(value).addr(), size_of_val(value));
    }

    /// Adds `byte_count` bytes from `address`, which need not be valid.
    #[inline]
    pub fn add_range(&mut self, address: usize, byte_count: usize) {
        if let Some(range) = self.ranges.get_mut(self.range_count).filter(|_| byte_count > 0) {
            *range = (address as u64) << LENGTH_BITS | byte_count.min((1 << LENGTH_BITS) - 1) as u64;
            self.range_count += 1;
        }
    }

    /// Adds the items of `queue`, and the free capacity after them up to a total of `length`.
    #[inline]
    pub fn add_queue<T>(&mut self, queue: &VecDeque<T>, length: usize) {
        let items = queue.as_slices().0;
        self.add_range(items.as_ptr().addr(), items.len().max(length).min(queue.capacity()) * size_of::<T>());
    }

    /// Starts to load every range into the CPU cache, and does not wait for it.
    #[inline]
    pub fn prefetch_ranges(&self) {
        for range in &self.ranges[..self.range_count] {
            let start = std::ptr::without_provenance((range >> LENGTH_BITS) as usize);
            prefetch_bytes(start, *range as usize & ((1 << LENGTH_BITS) - 1));
        }
    }
}
