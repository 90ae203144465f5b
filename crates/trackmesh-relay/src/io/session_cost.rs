//! An estimate of the recent socket work of one session, by which sessions are selected for a move.

use trackmesh_proto::Timestamp;

/// A small read or write costs as much as encrypting and copying this many bytes.
const TRANSFER_COST_BYTES: u64 = 16 * 1024;
/// The cost halves every 2^18 µs, which is about a quarter of a second.
const HALF_LIFE_BITS: u32 = 18;

#[derive(Clone, Copy, Default)]
pub(super) struct SessionCost {
    cost: u64,
    period_index: u64,
}

impl SessionCost {
    pub fn add_transfer(&mut self, now: Timestamp, byte_count: usize) {
        let cost = self.get_cost(now) + TRANSFER_COST_BYTES + byte_count as u64;
        *self = Self { cost, period_index: get_period_index(now) };
    }

    /// It is at least 1, so that a fraction of an idle shard's cost is that fraction of its sessions.
    pub fn get_cost(self, now: Timestamp) -> u64 {
        (self.cost >> get_period_index(now).saturating_sub(self.period_index).min(63)).max(1)
    }
}

fn get_period_index(now: Timestamp) -> u64 {
    now.duration_since(Timestamp::ZERO).as_micros() as u64 >> HALF_LIFE_BITS
}
