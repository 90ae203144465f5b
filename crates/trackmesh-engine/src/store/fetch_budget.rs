//! Pacing of fetches by what the cache can hold, once it has had to evict records that a reader needed (D5).
//!
//! Each track's latest fetch reserves a share of the cache, and eviction spares the answer (`journal/cache-collapse.md`).

use std::ops::Range;
use std::time::Duration;

use super::evict::get_max_bytes;
use super::{Readers, TrackId, TrackStore};
use crate::collections::HashMap;
use crate::context::Context;
use crate::{Seq, Timestamp};

/// All reservations together take at most this fraction of the cache, apart from one record for each.
const TOTAL_SHARE_DIVISOR: usize = 2;
/// Bounds the effect of a wrong estimate of the size of the records.
const MAX_RECORD_COUNT: u64 = 256;
/// A reader that has stopped does not keep its share for longer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct FetchBudget {
    reservations: HashMap<TrackId, Reservation>,
    reserved_bytes: usize,
}

#[derive(Debug)]
struct Reservation {
    seqs: Range<Seq>,
    byte_count: usize,
    expires_at: Timestamp,
}

impl FetchBudget {
    /// Returns the records that the latest paced fetch of track `id` has requested.
    pub fn get_reserved_seqs(&self, id: TrackId) -> Range<Seq> {
        self.reservations.get(&id).map(|reservation| reservation.seqs.clone()).unwrap_or_default()
    }

    pub fn release(&mut self, id: TrackId) {
        self.reserved_bytes -= self.reservations.remove(&id).map_or(0, |reservation| reservation.byte_count);
        if self.reservations.is_empty() {
            *self = Self::default();
        }
    }
}

impl TrackStore {
    /// Returns the start of `seqs` that the next paced fetch of track `id` may request.
    pub fn limit_fetch(&self, context: &Context, id: TrackId, seqs: Range<Seq>) -> Range<Seq> {
        let FetchBudget { reservations, reserved_bytes } = &self.fetch_budget;
        let (max_bytes, own) = (get_max_bytes(&context.limits), reservations.get(&id));
        let total_bytes = max_bytes / TOTAL_SHARE_DIVISOR;
        let free_bytes = total_bytes.saturating_sub(reserved_bytes - own.map_or(0, |own| own.byte_count));
        let fair_bytes = total_bytes / (reservations.len() + usize::from(own.is_none()));
        let byte_count = free_bytes.min(fair_bytes);
        let record_count =
            ((byte_count / self[id].log.estimate_record_bytes()) as u64).clamp(1, MAX_RECORD_COUNT);
        seqs.start..seqs.end.min(seqs.start + record_count)
    }

    /// Follows a fetch of `seqs`, which are from [`Self::limit_fetch`]. It replaces the track's previous reservation.
    pub fn reserve_fetch(&mut self, now: Timestamp, id: TrackId, seqs: Range<Seq>) {
        let byte_count = (seqs.end - seqs.start) as usize * self[id].log.estimate_record_bytes();
        let FetchBudget { reservations, reserved_bytes } = &mut self.fetch_budget;
        let previous =
            reservations.insert(id, Reservation { seqs, byte_count, expires_at: now + RESERVATION_TIMEOUT });
        *reserved_bytes = *reserved_bytes + byte_count - previous.map_or(0, |previous| previous.byte_count);
    }

    /// Releases the reservation of track `id` if it has expired, or if every reader has passed its records.
    pub(super) fn expire_reservation(&mut self, now: Timestamp, readers: &impl Readers, id: TrackId) {
        let Some(reservation) = self.fetch_budget.reservations.get(&id) else { return };
        let mut read_seqs = Vec::new();
        readers.list_read_seqs(id, &self[id], &mut read_seqs);
        if now >= reservation.expires_at || read_seqs.iter().all(|seq| *seq >= reservation.seqs.end) {
            self.fetch_budget.release(id);
        }
    }
}
