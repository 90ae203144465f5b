//! How long bytes wait in the buffers between two ends, measured without a common clock (L6).

use std::time::Duration;

use crate::Timestamp;
use crate::wire::{Chunk, SessionMessage};

/// The lowest offset is kept for one to two of these, so that it follows clock drift and a longer route.
const BASE_INTERVAL: Duration = Duration::from_secs(60);
/// An idle session sends `CLOCK` this often, so that the lowest offset is current when records start.
const IDLE_CLOCK_INTERVAL: Duration = Duration::from_secs(60);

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
}

fn to_millis(time: Timestamp) -> u64 {
    time.as_micros() / 1000
}

impl LinkDelay {
    pub fn handle_clock(&mut self, now: Timestamp, time_ms: u64, outbound_delay: u8) {
        let offset = (to_millis(now) as i64).saturating_sub(time_ms as i64);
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
            SessionMessage::Clock { time_ms: to_millis(now), delay: self.inbound }
        })
    }
}
