//! An estimate of the recent work of one session, by which sessions are selected for a move.

use trackmesh_proto::Timestamp;

/// A small read or write costs as much as encrypting and copying this many bytes.
const TRANSFER_COST_BYTES: u64 = 16 * 1024;
/// About 90 KB/s.
const MIN_RECORD_BYTES: u64 = 32 * 1024;
/// The counts halve every 2^18 µs, which is about a quarter of a second.
const HALF_LIFE_BITS: u32 = 18;

#[derive(Clone, Copy, Default)]
pub(super) struct SessionCost {
    transfer_cost: u64,
    input_bytes: u64,
    output_bytes: u64,
    period_index: u64,
}

impl SessionCost {
    pub fn add_read(&mut self, now: Timestamp, byte_count: usize) {
        self.add_transfer(now);
        self.input_bytes += byte_count as u64;
    }

    pub fn add_write(&mut self, now: Timestamp, byte_count: usize) {
        self.add_transfer(now);
        self.output_bytes += byte_count as u64;
    }

    fn add_transfer(&mut self, now: Timestamp) {
        *self = self.decay_counts(now);
        self.transfer_cost += TRANSFER_COST_BYTES;
    }

    /// It is at least 1, so that a fraction of an idle shard's cost is that fraction of its sessions.
    pub fn get_cost(self, now: Timestamp) -> u64 {
        let Self { transfer_cost, input_bytes, output_bytes, .. } = self.decay_counts(now);
        (transfer_cost + input_bytes + output_bytes).max(1)
    }

    /// Returns whether the session mainly supplies records.
    pub fn is_supplier(self, now: Timestamp) -> bool {
        let Self { input_bytes, output_bytes, .. } = self.decay_counts(now);
        input_bytes > 2 * output_bytes + MIN_RECORD_BYTES
    }

    /// Returns whether the session mainly reads records.
    pub fn is_reader(self, now: Timestamp) -> bool {
        let Self { input_bytes, output_bytes, .. } = self.decay_counts(now);
        output_bytes > input_bytes + MIN_RECORD_BYTES
    }

    fn decay_counts(self, now: Timestamp) -> Self {
        let period_index = (now.as_micros() >> HALF_LIFE_BITS).max(self.period_index);
        let [transfer_cost, input_bytes, output_bytes] =
            [self.transfer_cost, self.input_bytes, self.output_bytes]
                .map(|count| count >> (period_index - self.period_index).min(63));
        Self { transfer_cost, input_bytes, output_bytes, period_index }
    }
}
