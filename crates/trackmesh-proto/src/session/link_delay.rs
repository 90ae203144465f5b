//! How long bytes wait in the buffers between two ends, measured without a common clock (L6).

use std::time::Duration;

use crate::Timestamp;
use crate::wire::{Announce, Chunk, SessionMessage};

/// The lowest offset is kept for one to two of these, so that it follows clock drift and a longer route.
const BASE_INTERVAL: Duration = Duration::from_secs(60);
/// An idle session sends `CLOCK` this often, so that the lowest offset is current when records start.
const IDLE_CLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// Rounding, and a drift of 100 ppm for two of [`BASE_INTERVAL`]. An age must never be too great (D7).
const MAX_DRIFT_MS: i64 = 14;

/// Delays are in [`Chunk::DELAY_UNIT`].
#[derive(Debug, Default)]
pub(crate) struct LinkDelay {
    /// The lowest difference between the two clocks, in this interval and in the one before.
    min_offsets_ms: [Option<i64>; 2],
    interval_end: Timestamp,
    /// That of the last `CLOCK` received.
    pub inbound: u8,
    /// As the peer last reported it.
    pub outbound: u8,
    /// The record bytes sent and the delay reported as of the last `CLOCK`.
    reported: (u64, u8),
    idle_clock_at: Timestamp,
    /// The last `time_ms` received in an `ANNOUNCE`.
    announce_time_ms: Option<u64>,
}

fn compute_offset(now: Timestamp, time_ms: u64) -> i64 {
    (now.as_millis() as i64).saturating_sub(time_ms as i64)
}

impl LinkDelay {
    /// Adds to the ages in `announce` the time for which it has waited in the link's buffers.
    pub fn correct_ages(&mut self, now: Timestamp, announce: &mut Announce) {
        self.announce_time_ms = announce.time_ms.or(self.announce_time_ms);
        let min_offset = self.min_offsets_ms.into_iter().flatten().min();
        let Some((time_ms, min_offset)) = self.announce_time_ms.zip(min_offset) else { return };
        let delay_ms = compute_offset(now, time_ms).saturating_sub(min_offset.saturating_add(MAX_DRIFT_MS));
        let delay = Duration::from_millis(delay_ms.clamp(0, u32::MAX.into()) as u64);
        announce.age += delay;
        announce.join_age += delay;
    }

    pub fn handle_clock(&mut self, now: Timestamp, time_ms: u64, outbound_delay: u8) {
        let offset = compute_offset(now, time_ms);
        if now >= self.interval_end {
            (self.min_offsets_ms, self.interval_end) = ([None, self.min_offsets_ms[0]], now + BASE_INTERVAL);
        }
        let [current, previous] = self.min_offsets_ms.map(|min| min.unwrap_or(offset).min(offset));
        self.min_offsets_ms[0] = Some(current);
        self.inbound = Chunk::encode_delay(Duration::from_millis(offset.abs_diff(current.min(previous))));
        self.outbound = outbound_delay;
    }

    /// Returns the `CLOCK` that follows an `ACK`, unless the session has had no record and no delay since the last.
    pub fn take_clock(&mut self, now: Timestamp, record_bytes_sent: u64) -> Option<SessionMessage<'static>> {
        let report = (record_bytes_sent, self.inbound);
        (self.reported != report || self.outbound > 0 || now >= self.idle_clock_at).then(|| {
            (self.reported, self.idle_clock_at) = (report, now + IDLE_CLOCK_INTERVAL);
            SessionMessage::Clock { time_ms: now.as_millis(), delay: self.inbound }
        })
    }
}
