//! The order in which the epochs of a path began, without a common clock (D7, `journal/epoch-order.md`).

use super::{Track, TrackId, TrackStore};
use std::cmp::Ordering;
use std::collections::BTreeMap;

/// When an epoch began, on its publisher's clock and on the local one.
#[derive(Clone, Copy, Debug)]
pub struct EpochStart {
    publisher_micros: u64,
    local_micros: i64,
    source_id: u64,
    /// How late `local_micros` may be: the round trip to the publisher.
    max_error_ms: u16,
}

impl EpochStart {
    /// Returns whether this is known to be before `other`. That can cause a skip, so the clocks and the ages must both say so.
    pub fn precedes(self, other: Self) -> bool {
        self.compare_clocks(other).is_lt()
            && (self.source_id == other.source_id
                || self.estimate_local_micros() < other.estimate_local_micros())
    }

    /// Returns whether the epoch began before the local `time`.
    pub fn is_before(self, time: crate::Timestamp) -> bool {
        self.local_micros < time.as_micros() as i64
    }

    pub fn precedes_in_source(self, other: Self) -> bool {
        self.source_id == other.source_id && self.precedes(other)
    }

    /// Compares the two publishers' start times, corrected for their skew.
    pub fn compare_clocks(self, other: Self) -> Ordering {
        (i128::from(self.publisher_micros) - self.compute_skew(other)).cmp(&other.publisher_micros.into())
    }

    /// Returns the start on the local clock, if both directions of the path have the same delay.
    fn estimate_local_micros(self) -> i64 {
        self.local_micros.saturating_sub(i64::from(self.max_error_ms) * 1000 / 2)
    }

    /// Returns how many microseconds its publisher's clock is ahead of that of `other`, or 0 if transit time explains that.
    fn compute_skew(self, other: Self) -> i128 {
        let get_offset = |start: Self| i128::from(start.publisher_micros) - i128::from(start.local_micros);
        let skew = get_offset(self) - get_offset(other);
        let is_transit =
            (-i128::from(self.max_error_ms)..=other.max_error_ms.into()).contains(&(skew / 1000));
        if is_transit || self.source_id == other.source_id { 0 } else { skew }
    }
}

impl Track {
    pub fn get_epoch_start(&self) -> EpochStart {
        EpochStart {
            publisher_micros: self.get_start_time(),
            local_micros: self.start_micros,
            source_id: self.metadata.source.id,
            max_error_ms: self.max_start_error_ms,
        }
    }
}

impl TrackStore {
    /// Sorts `ids`, which are epochs of one path, by their starts. Each source's clock is corrected by one skew.
    pub fn sort_epochs(&self, ids: &mut [TrackId]) {
        let Some(reference) = ids.first().map(|id| self[*id].get_epoch_start()) else { return };
        let mut skews = BTreeMap::new();
        ids.sort_by_cached_key(|id| {
            let start = self[*id].get_epoch_start();
            let skew = *skews.entry(start.source_id).or_insert_with(|| start.compute_skew(reference));
            (i128::from(start.publisher_micros) - skew, self[*id].alias)
        });
    }
}
