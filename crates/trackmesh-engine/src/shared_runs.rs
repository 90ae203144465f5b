//! Output that stays in the cache until another thread sends it (`journal/threads.md`).

use crate::cache::SegmentSlice;

/// Copying a shorter run takes about as long as counting a reference to it.
pub(crate) const MIN_SHARED_RUN_BYTES: usize = 2048;

/// The long runs of records that [`crate::RelayCore::poll_shared_output`] has left out of one batch. They keep their
/// segments allocated.
#[derive(Default)]
pub struct SharedRuns {
    /// Each with the offset in the batch at which it belongs.
    runs: Vec<(usize, SegmentSlice)>,
    byte_count: usize,
}

impl SharedRuns {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Appends `batch` to `output`, with the runs in their positions.
    pub fn assemble_batch(&self, batch: &[u8], output: &mut Vec<u8>) {
        let mut start = 0;
        for (offset, run) in &self.runs {
            output.extend_from_slice(&batch[std::mem::replace(&mut start, *offset)..*offset]);
            output.extend_from_slice(run.as_bytes());
        }
        output.extend_from_slice(&batch[start..]);
    }

    pub fn push(&mut self, offset: usize, run: SegmentSlice) {
        self.byte_count += run.count_bytes();
        self.runs.push((offset, run));
    }
}
