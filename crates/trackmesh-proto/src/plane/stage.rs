//! The fast path for a session that keeps up: a small record is copied to it while the track is
//! in the CPU cache, so that the flush need not visit the track again.

use super::Plane;
use crate::Timestamp;
use crate::limits::MAX_BATCH_BYTES;
use crate::slot::Slot;

/// For a larger record, the second copy costs more than the visit that it saves.
pub(super) const MAX_STAGED_PAYLOAD_BYTES: usize = 1024;

/// Encoded records that count as sent, so they precede all other output of the session.
#[derive(Debug, Default)]
pub(super) struct Stage {
    pub bytes: Vec<u8>,
    /// Whether the session's last batch left nothing unsent.
    pub is_open: bool,
    /// When the oldest staged record arrived.
    pub first_arrival: Timestamp,
    /// The greatest length since the last [`Stage::shrink`].
    peak_bytes: usize,
}

impl Stage {
    #[inline]
    pub fn has_room(&self) -> bool {
        self.is_open && self.bytes.len() < MAX_BATCH_BYTES - 2 * MAX_STAGED_PAYLOAD_BYTES
    }

    /// Frees capacity that recent traffic has not needed.
    pub fn shrink(&mut self) {
        let peak_bytes = std::mem::take(&mut self.peak_bytes);
        if self.bytes.capacity() > 8 * peak_bytes {
            self.bytes.shrink_to(peak_bytes);
        }
    }
}

impl Plane {
    /// Moves staged bytes to `batch` until it holds `max_bytes`. It may stop inside a record.
    pub fn write_staged(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) {
        let stage = &mut self.channels[slot.index()].outbound.stage;
        if stage.bytes.is_empty() {
            return;
        }
        self.statistics.lag.record(self.now.duration_since(stage.first_arrival));
        let byte_count = stage.bytes.len().min(max_bytes.saturating_sub(batch.len()));
        stage.peak_bytes = stage.peak_bytes.max(stage.bytes.len());
        batch.extend_from_slice(stage.bytes.drain(..byte_count).as_slice());
    }
}
