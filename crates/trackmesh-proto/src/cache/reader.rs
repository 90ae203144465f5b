//! A position in a log, which any thread can advance without access to the store.

use std::sync::Arc;

use super::buffer::prefetch;
use super::segment::{CachedRecord, Segment};
use crate::Seq;

/// It keeps one segment allocated, even after its eviction, so an owner that has stopped reading drops it.
#[derive(Clone, Debug)]
pub(crate) struct LogReader {
    segment: Arc<Segment>,
    /// The index of the next record in `segment`, and the offset of its bytes.
    index: u16,
    offset: u16,
}

/// Why a reader has no next record.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum ReadStop {
    /// The log has no later record yet.
    AtHead,
    /// The reader is at a hole, or the next segment was evicted or moved. Only the log can tell what follows.
    Detached,
}

impl LogReader {
    pub(super) fn new(segment: Arc<Segment>, seq: Seq) -> Self {
        let mut reader = Self { segment, index: 0, offset: 0 };
        reader.advance(seq - reader.segment.get_first_seq());
        reader
    }

    /// Returns the `seq` of the next record.
    #[inline]
    pub fn get_seq(&self) -> Seq {
        self.segment.get_first_seq() + u64::from(self.index)
    }

    /// Prefetches what [`Self::prefetch_records`] reads.
    #[inline]
    pub fn prefetch_header(&self) {
        prefetch(&*self.segment);
    }

    /// Prefetches the next records. Returns false if [`Self::poll_record`] would return [`ReadStop::AtHead`].
    #[inline]
    pub fn prefetch_records(&self) -> bool {
        self.segment.prefetch_records(self.index.into(), self.offset.into()) || self.segment.is_sealed()
    }

    /// Returns the next record, and does not advance past it.
    #[inline]
    pub fn poll_record(&mut self) -> Result<CachedRecord<'_>, ReadStop> {
        // A segment is sealed after its last live record, so the seal is tested before the count.
        let is_sealed = self.segment.is_sealed();
        if usize::from(self.index) == self.segment.count_records() {
            if !is_sealed {
                return Err(ReadStop::AtHead);
            }
            let next = self.segment.get_next().filter(|next| next.get_first_seq() == self.get_seq());
            *self = Self { segment: next.ok_or(ReadStop::Detached)?, index: 0, offset: 0 };
        }
        Ok(self.segment.get_by_index(self.index.into()))
    }

    /// Advances past `record_count` records of a run from [`Self::poll_record`].
    #[inline]
    pub fn advance(&mut self, record_count: u64) {
        self.index += record_count as u16;
        self.offset = self.segment.get_offset(self.index.into());
    }
}
