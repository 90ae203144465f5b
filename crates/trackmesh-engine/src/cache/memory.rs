//! The memory of segments: from the global allocator for a small cache, and from a pool of large blocks for a large one.
//!
//! A heap never returns the pages between long-lived objects, so a relay kept the memory of its peak. A block holds only
//! segments of one size, and is freed with its last one (`journal/cache-memory.md`).
//!
//! Invariants:
//!
//! 1. An [`Allocation`] is the only owner of `byte_count` bytes at `start`, which are aligned to [`ALIGNMENT`].
//! 2. Each slot of a block is either in its `free_slots` once, or belongs to one `Allocation`.
//! 3. A block is freed or reused only when all its slots are free, and an `Allocation` keeps its pool alive.
#![allow(unsafe_code, reason = "a block is divided among owners that outlive any borrow of it")]

use std::alloc::{self, Layout};
use std::collections::BTreeSet;
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use slab::Slab;

pub(super) const ALIGNMENT: usize = 8;
/// The slots of a pool have the powers of two from this size.
pub(super) const MIN_SLOT_BYTES: usize = 1024;
const SIZE_COUNT: usize = 7;
/// It exceeds the size from which a relay's allocator maps and unmaps pages.
const BLOCK_BYTES: usize = 1 << 20;
/// A pool keeps one empty block for this many in use, so that a cache of steady size causes no page fault.
const BLOCKS_PER_SPARE: usize = 16;

/// The smallest that a system has.
const PAGE_BYTES: usize = 4096;

static BLOCK_SOURCE: OnceLock<fn() -> Option<CacheBlock>> = OnceLock::new();

/// Memory for a large cache, which a driver may prepare on another thread. No decision depends on where it is from.
#[derive(Debug)]
pub struct CacheBlock(Allocation);

impl CacheBlock {
    /// Returns a block whose pages have all been written, so that its use causes no page fault.
    pub fn allocate_resident() -> Self {
        let memory = Allocation::new(BLOCK_BYTES);
        for offset in (0..BLOCK_BYTES).step_by(PAGE_BYTES) {
            // SAFETY: `memory` owns the byte at `offset` (1).
            unsafe { memory.start.add(offset).write_volatile(0) };
        }
        Self(memory)
    }

    /// Has every cache of the process call `take_block` before it allocates a block. Only the first call has an effect.
    pub fn set_source(take_block: fn() -> Option<Self>) {
        _ = BLOCK_SOURCE.set(take_block);
    }
}

/// Uninitialised bytes.
#[derive(Debug)]
pub(super) struct Allocation {
    start: NonNull<u8>,
    byte_count: u32,
    /// Without a `pool`, the bytes are from the global allocator.
    block_index: u32,
    pool: Option<Pool>,
}

// SAFETY: it owns plain bytes (1), and gives access to them only as a raw pointer.
unsafe impl Send for Allocation {}
// SAFETY: as above.
unsafe impl Sync for Allocation {}

/// Its lock is contended only when a reader on another thread drops the last reference to a segment.
#[derive(Clone, Debug, Default)]
pub(super) struct Pool(Arc<Mutex<PoolState>>);

#[derive(Debug, Default)]
struct PoolState {
    blocks: Slab<Block>,
    /// For each slot size, the blocks that have a free slot. The first is used first, so that the last ones drain.
    open_blocks: [BTreeSet<usize>; SIZE_COUNT],
    spare_memory: Vec<Allocation>,
}

#[derive(Debug)]
struct Block {
    memory: Allocation,
    free_slots: Vec<u16>,
}

impl Allocation {
    /// Allocates from the global allocator.
    pub fn new(byte_count: usize) -> Self {
        assert!((1..=BLOCK_BYTES).contains(&byte_count), "`byte_count` is {byte_count}");
        // SAFETY: the size of the layout is not zero.
        let start = NonNull::new(unsafe { alloc::alloc(compute_layout(byte_count)) });
        let start = start.unwrap_or_else(|| alloc::handle_alloc_error(compute_layout(byte_count)));
        Self { start, byte_count: byte_count as u32, block_index: 0, pool: None }
    }

    #[inline]
    pub fn get_start(&self) -> NonNull<u8> {
        self.start
    }

    #[inline]
    pub fn count_bytes(&self) -> usize {
        self.byte_count as usize
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        match &self.pool {
            Some(pool) => pool.lock_state().free_slot(self),
            // SAFETY: `start` was allocated with this layout, and has no other owner (1, 3).
            None => unsafe { alloc::dealloc(self.start.as_ptr(), compute_layout(self.count_bytes())) },
        }
    }
}

impl Pool {
    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }

    /// Panics unless `slot_bytes` is the size of a slot.
    pub fn allocate(&self, slot_bytes: usize) -> Allocation {
        let size_index = find_size_index(slot_bytes);
        let PoolState { blocks, open_blocks, spare_memory } = &mut *self.lock_state();
        let block_index = open_blocks[size_index].first().copied().unwrap_or_else(|| {
            let memory = spare_memory.pop().or_else(|| Some(BLOCK_SOURCE.get()?()?.0));
            let memory = memory.unwrap_or_else(|| Allocation::new(BLOCK_BYTES));
            let free_slots = Vec::from_iter((0..(BLOCK_BYTES / slot_bytes) as u16).rev());
            let index = blocks.insert(Block { memory, free_slots });
            open_blocks[size_index].insert(index);
            index
        });
        let block = &mut blocks[block_index];
        let slot = usize::from(block.free_slots.pop().expect("an open block has a free slot"));
        if block.free_slots.is_empty() {
            open_blocks[size_index].remove(&block_index);
        }
        // SAFETY: `slot` is below `BLOCK_BYTES / slot_bytes`, so it is within the block.
        let start = unsafe { block.memory.start.add(slot * slot_bytes) };
        Allocation {
            start,
            byte_count: slot_bytes as u32,
            block_index: block_index as u32,
            pool: Some(self.clone()),
        }
    }

    #[cfg(test)]
    pub fn count_bytes(&self) -> usize {
        let state = self.lock_state();
        (state.blocks.len() + state.spare_memory.len()) * BLOCK_BYTES
    }
}

impl PoolState {
    fn free_slot(&mut self, allocation: &Allocation) {
        let (block_index, slot_bytes) = (allocation.block_index as usize, allocation.count_bytes());
        let (block, open_blocks) =
            (&mut self.blocks[block_index], &mut self.open_blocks[find_size_index(slot_bytes)]);
        let offset = allocation.start.addr().get() - block.memory.start.addr().get();
        block.free_slots.push((offset / slot_bytes) as u16);
        if block.free_slots.len() == 1 {
            open_blocks.insert(block_index);
        } else if block.free_slots.len() == BLOCK_BYTES / slot_bytes {
            open_blocks.remove(&block_index);
            self.spare_memory.push(self.blocks.remove(block_index).memory);
            self.spare_memory.truncate(self.blocks.len() / BLOCKS_PER_SPARE);
        }
    }
}

fn find_size_index(slot_bytes: usize) -> usize {
    let index = (0..SIZE_COUNT).find(|index| MIN_SLOT_BYTES << index == slot_bytes);
    index.unwrap_or_else(|| panic!("`slot_bytes` is {slot_bytes}, which is not the size of a slot"))
}

fn compute_layout(byte_count: usize) -> Layout {
    Layout::from_size_align(byte_count, ALIGNMENT).expect("`byte_count` is at most `BLOCK_BYTES`")
}
