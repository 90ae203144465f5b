//! An append-only buffer of fixed capacity, which one thread writes while others read it without a lock.
//!
//! Bytes grow from the start of one allocation, and their index entries from its end (`journal/shared-logs.md`):
//!
//! ```text
//! | published bytes | unpublished | published entries, newest first |
//! ```
//!
//! Invariants:
//!
//! 1. `memory` is aligned for [`Entry`], and its size is a multiple of that of an entry.
//! 2. The two published regions are initialised and disjoint, only grow, and are never written again.
//! 3. Only an [`Appender`] accesses the unpublished region. It borrows the one [`WriteToken`] with `writer_id` mutably,
//!    so a buffer has at most one.
//! 4. `published` is stored with `Release` after the writes that it covers, and is loaded with `Acquire` before any read.
#![allow(unsafe_code, reason = "no safe type lets readers borrow a slice while the rest of it is written")]

use std::slice;
use std::sync::atomic::{AtomicU64, Ordering};

// `tests/shared_buffer.rs` includes this file, and supplies the type of the model checker.
use super::AtomicU32;
use super::memory::{ALIGNMENT, Allocation};

/// A length in a buffer that has an entry fits in 16 bits.
pub(super) const MAX_CAPACITY: usize = 1 << 16;
pub(super) const ENTRY_BYTES: usize = size_of::<Entry>();
const CACHE_LINE_BYTES: usize = 64;
const _: () = assert!(align_of::<Entry>() <= ALIGNMENT);

/// The position and properties of one record.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[repr(C, align(8))]
pub(super) struct Entry {
    pub offset: u16,
    /// Milliseconds after the first arrival of the segment.
    pub arrival_ms: u16,
    /// The size of the payload, and a flag for the last record of a frame.
    pub payload_field: u16,
    /// The records of the segment up to this one that start a group or end the track.
    pub boundary_count: u16,
}

/// The permission to append to the buffers that were allocated with it.
#[derive(Debug)]
pub(super) struct WriteToken {
    id: u32,
}

impl Default for WriteToken {
    fn default() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = u32::try_from(NEXT_ID.fetch_add(1, Ordering::Relaxed));
        Self { id: id.expect("a process creates fewer than 2^32 stores") }
    }
}

#[derive(Debug)]
pub(super) struct Buffer {
    memory: Allocation,
    writer_id: u32,
    /// The number of entries in the high 16 bits, and of bytes in the low 16.
    published: AtomicU32,
}

/// The part of a buffer that was published at one time.
#[derive(Clone, Copy)]
pub(super) struct Contents<'a> {
    pub bytes: &'a [u8],
    /// Newest first.
    pub entries: &'a [Entry],
}

/// Writes to the unpublished region of a buffer. Readers see nothing before [`Self::publish`].
pub(super) struct Appender<'a> {
    buffer: &'a Buffer,
    _token: &'a mut WriteToken,
    byte_count: usize,
    entry_count: usize,
}

impl Buffer {
    /// Panics unless the size of `memory` is a multiple of [`ENTRY_BYTES`], up to [`MAX_CAPACITY`].
    pub fn new(token: &WriteToken, memory: Allocation) -> Self {
        let capacity = memory.count_bytes();
        assert!(
            capacity <= MAX_CAPACITY && capacity.is_multiple_of(ENTRY_BYTES),
            "`memory` has {capacity} bytes"
        );
        Self { memory, writer_id: token.id, published: AtomicU32::new(0) }
    }

    #[inline]
    pub fn capacity(&self) -> usize {
        self.memory.count_bytes()
    }

    /// Returns the numbers of published bytes and entries.
    #[inline]
    pub fn load_counts(&self) -> (usize, usize) {
        let published = self.published.load(Ordering::Acquire) as usize;
        (published & 0xffff, published >> 16)
    }

    #[inline]
    pub fn load_contents(&self) -> Contents<'_> {
        let (byte_count, entry_count) = self.load_counts();
        // SAFETY: both regions are within the allocation and aligned (1), immutable (2) and visible to this thread (4).
        unsafe {
            let entries = self.memory.get_start().add(self.capacity() - entry_count * ENTRY_BYTES).cast();
            Contents {
                bytes: slice::from_raw_parts(self.memory.get_start().as_ptr(), byte_count),
                entries: slice::from_raw_parts(entries.as_ptr(), entry_count),
            }
        }
    }

    /// Panics unless the buffer was allocated with `token`.
    #[inline]
    pub fn start_append<'a>(&'a self, token: &'a mut WriteToken) -> Appender<'a> {
        assert!(token.id == self.writer_id, "`token` belongs to another store");
        let (byte_count, entry_count) = self.load_counts();
        Appender { buffer: self, _token: token, byte_count, entry_count }
    }

    /// Prefetches `byte_count` bytes from `offset`, and the entry with `entry_index`. They need not exist.
    #[inline]
    pub fn prefetch(&self, offset: usize, byte_count: usize, entry_index: usize) {
        let data = self.memory.get_start().as_ptr().cast_const();
        prefetch_bytes(data.wrapping_add(offset), byte_count);
        prefetch_address(data.wrapping_add(self.capacity()).wrapping_sub((entry_index + 1) * ENTRY_BYTES));
    }
}

impl Appender<'_> {
    /// Returns the offset of the next byte.
    #[inline]
    pub fn get_offset(&self) -> usize {
        self.byte_count
    }

    #[inline]
    fn count_free_bytes(&self) -> usize {
        self.buffer.capacity() - self.byte_count - self.entry_count * ENTRY_BYTES
    }

    /// Panics if `bytes` exceed the free capacity.
    #[inline]
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.count_free_bytes(), "`bytes` exceed the free capacity");
        // SAFETY: the destination is in the unpublished region, which nothing else refers to (3).
        unsafe {
            self.buffer
                .memory
                .get_start()
                .add(self.byte_count)
                .as_ptr()
                .copy_from_nonoverlapping(bytes.as_ptr(), bytes.len())
        };
        self.byte_count += bytes.len();
    }

    /// Panics if `entry` exceeds the free capacity.
    #[inline]
    pub fn push_entry(&mut self, entry: Entry) {
        assert!(ENTRY_BYTES <= self.count_free_bytes(), "`entry` exceeds the free capacity");
        self.entry_count += 1;
        // SAFETY: the destination is aligned (1), and in the unpublished region (3).
        unsafe {
            self.buffer
                .memory
                .get_start()
                .add(self.buffer.capacity() - self.entry_count * ENTRY_BYTES)
                .cast()
                .write(entry)
        };
    }

    /// Panics if the buffer has no entry.
    #[inline]
    pub fn publish(self) {
        assert!(self.entry_count > 0, "only an entry keeps `byte_count` below 2^16");
        self.buffer.published.store((self.entry_count << 16 | self.byte_count) as u32, Ordering::Release);
    }
}

/// Starts to load `value` into the CPU cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast();
    // A value that is as small as its alignment is in one cache line.
    if size_of::<T>() <= align_of::<T>() {
        prefetch_address(start)
    } else {
        prefetch_bytes(start, size_of::<T>())
    }
}

/// Like [`prefetch`], for the first cache line of a `value` that other processor cores have read, and this one will change.
#[inline(always)]
#[cfg_attr(test, allow(dead_code, reason = "`tests/shared_buffer.rs` does not use it"))]
pub fn prefetch_for_write<T>(value: &T) {
    // SAFETY: a prefetch has no effect on the program's state. An x86-64 processor that lacks it runs it as a no-op.
    #[cfg(all(target_arch = "x86_64", not(miri)))]
    unsafe {
        std::arch::asm!("prefetchw [{0}]", in(reg) value, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(all(target_arch = "x86_64", not(miri))))]
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Like [`prefetch`], for all of `items`.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    prefetch_bytes(items.as_ptr().cast(), size_of_val(items));
}

#[inline(always)]
pub(super) fn prefetch_bytes(start: *const u8, byte_count: usize) {
    for line_index in 0..byte_count.div_ceil(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(line_index * CACHE_LINE_BYTES));
    }
    prefetch_address(start.wrapping_add(byte_count.saturating_sub(1)));
}

#[inline(always)]
fn prefetch_address(_address: *const u8) {
    // SAFETY: a prefetch has no effect on the program's state, whatever the address. Every x86-64 processor has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
    // SAFETY: the same holds for this instruction.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}
