//! The small chunks of the last quarter second, in order of arrival (`journal/pulled-records.md`).
//!
//! Reaching a record in its track's log takes five dependent cache misses. Here it takes one, and the records that a flush
//! sends lie in a few pages. It is only a cache: a reader that misses it uses the log.

use std::collections::VecDeque;
use std::time::Duration;

use crate::cache::{RecordRun, prefetch_slice};
use crate::wire::{Chunk, Reader};
use crate::{Alias, Seq, Timestamp};

/// A reader that is this far behind takes several records from each visit to a log, which costs no more for each.
const MAX_AGE: Duration = Duration::from_millis(250);
const BLOCK_BYTES: usize = 16 * 1024;
/// Bounds the memory at 32 MiB.
const MAX_BLOCK_COUNT: usize = 2048;
/// For a larger record, the second copy costs more than the cache misses that it saves.
const MAX_RECORD_BYTES: usize = 1024;
/// The same limit for a chunk of small records.
const MAX_CHUNK_BYTES: usize = 4096;
/// `first_seq`, `arrival` and the counts of a chunk.
const HEADER_BYTES: usize = 20;
/// The processor prefetches the rest of a longer copy by itself.
const MAX_PREFETCH_BYTES: usize = 512;
/// How far ahead of the writes a block is prefetched.
const WRITE_AHEAD_BYTES: usize = 1024;

#[derive(Debug, Default)]
pub struct RecentChunks {
    blocks: VecDeque<Block>,
    /// The number of the first block. It wraps.
    first_number: u32,
    /// A buffer whose blocks await [`Self::take_blocks`] cannot reuse them. It gets expired ones of the target.
    spare_blocks: Option<Vec<Vec<u8>>>,
}

#[derive(Debug)]
struct Block {
    /// A header for each chunk, and then the chunk as it is sent while it has not waited here.
    bytes: Vec<u8>,
    written_at: Timestamp,
}

#[derive(Clone, Copy, Debug)]
pub struct ChunkId {
    block_number: u32,
    offset: u16,
    /// It includes the header.
    byte_count: u16,
}

#[derive(Clone, Copy)]
pub struct StoredChunk<'a> {
    header: &'a [u8; HEADER_BYTES],
    pub encoded_chunk: &'a [u8],
}

/// Consecutive live records of one track.
pub struct RecentChunk<'a> {
    pub alias: Alias,
    pub first_seq: Seq,
    pub arrival: Timestamp,
    /// See [`crate::store::Track::queue_delay`].
    pub queue_delay: u8,
    pub run: RecordRun<'a>,
}

impl RecentChunks {
    /// Copies `chunk`, unless it is too large.
    #[inline]
    pub fn push(&mut self, chunk: &RecentChunk<'_>) -> Option<ChunkId> {
        let RecentChunk { alias, first_seq, arrival, queue_delay, ref run } = *chunk;
        if run.bytes.len() > (MAX_RECORD_BYTES * run.record_count as usize).min(MAX_CHUNK_BYTES) {
            return None;
        }
        let max_bytes = HEADER_BYTES + Chunk::MAX_HEADER_BYTES + run.bytes.len();
        if self.blocks.back().is_none_or(|block| block.bytes.len() + max_bytes > BLOCK_BYTES) {
            self.add_block(arrival);
        }
        let block_number = self.first_number.wrapping_add(self.blocks.len() as u32 - 1);
        let block = self.blocks.back_mut()?;
        let (offset, mut header) = (block.bytes.len() as u16, [0; HEADER_BYTES]);
        header[..8].copy_from_slice(&first_seq.0.to_le_bytes());
        header[8..16].copy_from_slice(&arrival.as_micros().to_le_bytes());
        header[16..18].copy_from_slice(&(run.payload_bytes as u16).to_le_bytes());
        (header[18], header[19]) = (run.record_count as u8, run.frame_count as u8);
        block.bytes.extend_from_slice(&header);
        let byte_count = HEADER_BYTES + run.to_chunk(alias, queue_delay).encode(&mut block.bytes);
        let id = ChunkId { block_number, offset, byte_count: byte_count as u16 };
        block.written_at = arrival;
        // The block was last used a quarter of a second ago, and a store that misses delays every later one.
        let next_bytes = block.bytes.spare_capacity_mut().get(WRITE_AHEAD_BYTES..).unwrap_or_default();
        prefetch_slice(&next_bytes[..next_bytes.len().min(byte_count)]);
        Some(id)
    }

    #[cold]
    fn add_block(&mut self, now: Timestamp) {
        let bytes = match &mut self.spare_blocks {
            Some(spare_blocks) => spare_blocks.pop(),
            None => self.pop_block(now),
        };
        let mut bytes = bytes.unwrap_or_else(|| Vec::with_capacity(BLOCK_BYTES));
        bytes.clear();
        prefetch_slice(&bytes.spare_capacity_mut()[..WRITE_AHEAD_BYTES]);
        self.blocks.push_back(Block { bytes, written_at: now });
    }

    /// Removes the oldest block if it has expired, or if no other can be added.
    fn pop_block(&mut self, now: Timestamp) -> Option<Vec<u8>> {
        let is_full = self.blocks.len() == MAX_BLOCK_COUNT;
        let block = self.blocks.pop_front_if(|block| is_full || now >= block.written_at + MAX_AGE)?;
        self.first_number = self.first_number.wrapping_add(1);
        Some(block.bytes)
    }

    /// Makes the ids of this buffer valid in `target` after [`Self::take_blocks`]. `target` must not change until then.
    #[inline]
    pub fn continue_numbers(&mut self, target: &Self) {
        self.spare_blocks.get_or_insert_default();
        self.first_number = target.first_number.wrapping_add(target.blocks.len() as u32);
    }

    /// Appends the blocks of `source`, and gives it expired ones for its next chunks.
    pub fn take_blocks(&mut self, now: Timestamp, source: &mut Self) {
        let Some(spare_blocks) = &mut source.spare_blocks else { return };
        for block in source.blocks.drain(..) {
            spare_blocks.extend(self.pop_block(now));
            self.blocks.push_back(block);
        }
    }

    /// Frees the blocks that the present traffic does not reuse.
    pub fn trim_memory(&mut self, now: Timestamp) {
        while self.pop_block(now.saturating_sub(MAX_AGE)).is_some() {}
        self.blocks.shrink_to(4 * self.blocks.len());
    }

    /// Starts to load a chunk into the CPU cache. Returns `None` once it has expired.
    #[inline]
    pub fn prefetch(&self, id: ChunkId) -> Option<StoredChunk<'_>> {
        let block = self.blocks.get(id.block_number.wrapping_sub(self.first_number) as usize)?;
        let bytes = &block.bytes[id.offset.into()..][..id.byte_count.into()];
        prefetch_slice(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
        bytes.split_first_chunk().map(|(header, encoded_chunk)| StoredChunk { header, encoded_chunk })
    }
}

impl<'a> StoredChunk<'a> {
    #[inline]
    pub fn get_first_seq(self) -> Seq {
        Seq(u64::from_le_bytes(self.header.as_chunks().0[0]))
    }

    #[inline]
    pub fn get_arrival(self) -> Timestamp {
        Timestamp::from_micros(u64::from_le_bytes(self.header.as_chunks().0[1]))
    }

    /// Returns the counts of its records, without their bytes.
    #[inline]
    pub fn get_totals(self) -> RecordRun<'static> {
        let [.., low_byte, high_byte, record_count, frame_count] = *self.header;
        RecordRun {
            bytes: &[],
            record_count: record_count.into(),
            frame_count: frame_count.into(),
            payload_bytes: u16::from_le_bytes([low_byte, high_byte]).into(),
        }
    }

    #[inline]
    pub fn decode(self) -> Chunk<'a> {
        let mut reader = Reader::new(self.encoded_chunk);
        let chunk = Chunk::decode_header(&mut reader).expect("`push` has encoded the chunk");
        Chunk { bytes: &self.encoded_chunk[self.encoded_chunk.len() - reader.len()..], ..chunk }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_each_chunk_until_it_expires_and_then_none() {
        let mut chunks = RecentChunks { first_number: u32::MAX - 3, ..RecentChunks::default() };
        let to_time = |index: u64| Timestamp::from_micros(index * 100);
        let ids = Vec::from_iter((0..10_000).map(|index| {
            let bytes = &[index as u8; 500][..index as usize % 500];
            let run = RecordRun { bytes, record_count: 32, frame_count: index % 33, payload_bytes: index };
            let (alias, first_seq, arrival) = (Alias(index), Seq(index + 1), to_time(index));
            chunks.push(&RecentChunk { alias, first_seq, arrival, queue_delay: 255, run }).unwrap()
        }));
        for (index, id) in (0..).zip(ids) {
            let Some(chunk) = chunks.prefetch(id) else {
                assert!(to_time(index) + MAX_AGE <= to_time(10_000), "chunk {index} has expired early");
                continue;
            };
            let (Chunk { alias, queue_delay, bytes, .. }, run) = (chunk.decode(), chunk.get_totals());
            let (first_seq, arrival) = (chunk.get_first_seq(), chunk.get_arrival());
            assert_eq!((alias.0, first_seq.0, arrival, queue_delay), (index, index + 1, to_time(index), 255));
            assert_eq!((run.record_count, run.frame_count, run.payload_bytes), (32, index % 33, index));
            assert!(index > 7_000 && bytes == &[index as u8; 500][..index as usize % 500]);
        }
        chunks.trim_memory(to_time(20_000));
        assert_eq!(chunks.blocks.capacity(), 0);
    }
}
