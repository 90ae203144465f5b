//! How long bytes wait in the buffers between two ends, measured without a common clock (L6).

use std::time::Duration;

use crate::Timestamp;
use crate::time::to_micros;
use crate::wire::{AgeTiming, Announce, Chunk, SessionMessage};

/// The lowest offset is kept for one to two of these, so that it follows clock drift and a longer route.
const BASE_INTERVAL: Duration = Duration::from_secs(60);
/// An idle session sends `CLOCK` this often, so that the lowest offset is current when records start.
const IDLE_CLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// Rounding, and a drift of 100 ppm for two of [`BASE_INTERVAL`]. An age must never be too great (D7).
const MAX_DRIFT_MS: u64 = 14;
/// A delay that is inferred from the two clocks is compared with a round trip this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const BURST_BYTES: u64 = 8 * 1024;

/// Delays are in [`Chunk::DELAY_UNIT`].
#[derive(Clone, Debug, Default)]
pub struct LinkDelay {
    /// The lowest difference between the two clocks, in this interval and in the one before.
    min_offsets_ms: [Option<i64>; 2],
    interval_end: Timestamp,
    /// That of the last `CLOCK` received.
    pub inbound: u8,
    pub measured_at: Timestamp,
    /// The sum of the unrounded delays since [`Self::take_mean_delay`], in milliseconds, and their number.
    delay_totals: (u32, u32),
    /// As the peer last reported it.
    pub outbound: u8,
    /// The record bytes sent and the delay reported as of the last `CLOCK`.
    reported: (u64, u8),
    idle_clock_at: Timestamp,
    /// The last one received in an `ANNOUNCE`.
    age_timing: Option<AgeTiming>,
    /// The peer has written all unread input after this local time.
    pub written_after: Timestamp,
    /// The stream offset and the send time of an unacknowledged `PING`.
    probe: Option<(u64, Timestamp)>,
    /// `None` until a heartbeat's round trip has shown that the clocks drift.
    next_probe_at: Option<Timestamp>,
}

fn compute_offset(now: Timestamp, time_ms: u64) -> i64 {
    (now.as_millis() as i64).saturating_sub(time_ms as i64)
}

impl LinkDelay {
    /// Returns whether a `PING` must follow the first `sent_bytes`, to verify `inbound`, and if so records it.
    pub fn try_probe(&mut self, now: Timestamp, sent_bytes: u64) -> bool {
        let is_due =
            self.inbound > 0 && self.probe.is_none() && self.next_probe_at.is_some_and(|time| now >= time);
        if is_due {
            (self.probe, self.next_probe_at) = (Some((sent_bytes, now)), Some(now + PROBE_INTERVAL));
        }
        is_due
    }

    pub fn handle_ack(&mut self, bytes_read: u64, last_round_trip: Timestamp) {
        let probe = self.probe.take_if(|probe| probe.0 < bytes_read);
        self.written_after = probe.map_or(self.written_after, |probe| probe.1).max(last_round_trip);
    }

    /// Raises each lowest offset by which the peer would have written `time_ms` before `written_after`. Then one of the
    /// clocks has changed its rate, and the growth of the offset is no delay.
    fn rebase_offsets(&mut self, now: Timestamp, round_trip: Duration, time_ms: u64) {
        let lower_bound = compute_offset(self.written_after, time_ms).saturating_sub_unsigned(MAX_DRIFT_MS);
        for offset in self.min_offsets_ms.iter_mut().flatten().filter(|offset| **offset < lower_bound) {
            *offset = compute_offset(now.min(self.written_after + round_trip), time_ms);
            self.next_probe_at.get_or_insert(now);
        }
    }

    /// Adds to the ages in `announce` the time for which it has waited in the link's buffers. The rest of its transit time
    /// is unknown, but below `round_trip`.
    pub fn correct_ages(&mut self, now: Timestamp, round_trip: Duration, announce: &mut Announce) {
        self.age_timing = announce.timing.or(self.age_timing);
        let Some(AgeTiming { time_ms, max_error_ms }) = self.age_timing else { return };
        if announce.timing.is_some() {
            self.rebase_offsets(now, round_trip, time_ms);
        }
        let offset = compute_offset(now, time_ms);
        let min_offset = self.min_offsets_ms.into_iter().flatten().fold(offset, i64::min);
        let wait_ms = offset.abs_diff(min_offset).min(u32::MAX.into());
        let margin_ms = wait_ms.min(MAX_DRIFT_MS);
        announce.age += Duration::from_millis(wait_ms - margin_ms);
        announce.join_age += Duration::from_millis(wait_ms - margin_ms);
        let error_ms = u64::from(max_error_ms) + margin_ms + to_micros(round_trip).div_ceil(1000);
        announce.timing = Some(AgeTiming { time_ms, max_error_ms: error_ms.try_into().unwrap_or(u16::MAX) });
    }

    pub fn handle_clock(&mut self, now: Timestamp, round_trip: Duration, time_ms: u64, outbound_delay: u8) {
        self.rebase_offsets(now, round_trip, time_ms);
        let offset = compute_offset(now, time_ms);
        if now >= self.interval_end {
            (self.min_offsets_ms, self.interval_end) = ([None, self.min_offsets_ms[0]], now + BASE_INTERVAL);
        }
        let [current, previous] = self.min_offsets_ms.map(|min| min.unwrap_or(offset).min(offset));
        self.min_offsets_ms[0] = Some(current);
        let (delay_ms, (sum_ms, count)) = (offset.abs_diff(current.min(previous)), self.delay_totals);
        self.inbound = Chunk::encode_delay(Duration::from_millis(delay_ms));
        self.delay_totals =
            (sum_ms.saturating_add(delay_ms.min(u16::MAX.into()) as u32), count.saturating_add(1));
        (self.outbound, self.measured_at) = (outbound_delay, now);
    }

    /// Returns the mean inbound delay of the `CLOCK`s since the last call, if there was one.
    pub fn take_mean_delay(&mut self) -> Option<Duration> {
        let (sum_ms, count) = std::mem::take(&mut self.delay_totals);
        Duration::from_millis(sum_ms.into()).checked_div(count)
    }

    /// Returns the `CLOCK` that follows an `ACK`, unless the session has had no record and no delay since the last.
    pub fn take_clock(&mut self, now: Timestamp, record_bytes_sent: u64) -> Option<SessionMessage<'static>> {
        let is_due = self.reported != (record_bytes_sent, self.inbound)
            || self.outbound > 0
            || now >= self.idle_clock_at;
        is_due.then(|| self.build_clock(now, record_bytes_sent))
    }

    /// Returns whether a delay has been measured, or is the last that either end has reported.
    #[inline]
    pub fn has_delay(&self) -> bool {
        self.inbound > 0 || self.outbound > 0 || self.reported.1 > 0
    }

    /// Returns whether a `CLOCK` is to end the batch. One that follows a heartbeat misses the peak delay of a keyframe.
    #[inline]
    pub fn is_after_burst(&self, record_bytes_sent: u64) -> bool {
        record_bytes_sent >= self.reported.0 + BURST_BYTES
    }

    pub fn build_clock(&mut self, now: Timestamp, record_bytes_sent: u64) -> SessionMessage<'static> {
        (self.reported, self.idle_clock_at) = ((record_bytes_sent, self.inbound), now + IDLE_CLOCK_INTERVAL);
        SessionMessage::Clock { time_ms: now.as_millis(), delay: self.inbound }
    }
}
