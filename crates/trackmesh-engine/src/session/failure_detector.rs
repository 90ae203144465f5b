//! When a peer was last known to work (L1, L2).

use std::time::Duration;

use crate::{CloseCode, CloseReason, Timestamp};

/// An `ACK` may queue behind a batch for this long: 96 KiB at 26 kbit/s.
const MAX_ACK_DELAY: Duration = Duration::from_secs(30);
/// A silence counts toward [`FailureDetector::get_longest_silence`] for this long.
const SILENCE_MEMORY: Duration = Duration::from_secs(10);

/// A peer makes progress while it sends, and acknowledges what it is sent.
#[derive(Debug)]
pub struct FailureDetector {
    bytes_sent: u64,
    bytes_acknowledged: u64,
    last_input_at: Timestamp,
    /// When `bytes_acknowledged` last grew, or last fell behind `bytes_sent`.
    last_progress_at: Timestamp,
    last_ack_at: Timestamp,
    /// A value of `bytes_sent`, and when it had that value.
    probe: (u64, Timestamp),
    /// The same before the last output.
    last_output: (u64, Timestamp),
    last_round_trip_at: Timestamp,
    /// Earlier silence does not count, because the peer was allowed a longer interval.
    silence_start: Timestamp,
    /// The excess over its heartbeat interval of a silence that the peer has ended, and when it did.
    longest_silence: (Duration, Timestamp),
}

impl FailureDetector {
    pub fn new(now: Timestamp) -> Self {
        Self {
            bytes_sent: 0,
            bytes_acknowledged: 0,
            last_input_at: now,
            last_progress_at: now,
            last_ack_at: now,
            probe: (0, now),
            last_output: (0, now),
            last_round_trip_at: now,
            silence_start: now,
            longest_silence: (Duration::ZERO, now),
        }
    }

    pub fn count_sent_bytes(&self) -> u64 {
        self.bytes_sent
    }

    /// Returns how many of the sent bytes the peer has reported as read.
    pub fn count_acknowledged_bytes(&self) -> u64 {
        self.bytes_acknowledged
    }

    /// Returns a time such that all that the peer wrote before it has been read. Stale input does not advance it.
    pub fn get_last_round_trip(&self) -> Timestamp {
        self.last_round_trip_at
    }

    /// Returns the time of the previous input.
    pub fn handle_input(&mut self, now: Timestamp) -> Timestamp {
        std::mem::replace(&mut self.last_input_at, now)
    }

    /// Records that the peer has ended a silence, or a period without progress, that exceeded its heartbeat interval by
    /// `excess`.
    pub fn record_silence(&mut self, now: Timestamp, excess: Duration) {
        if excess >= self.get_longest_silence(now) {
            self.longest_silence = (excess, now);
        }
    }

    /// Returns the greatest recent argument of [`Self::record_silence`].
    pub fn get_longest_silence(&self, now: Timestamp) -> Duration {
        let (excess, time) = self.longest_silence;
        if now < time + SILENCE_MEMORY { excess } else { Duration::ZERO }
    }

    /// Handles `BUSY`. The output has arrived, so the connection works in both directions.
    pub fn handle_busy(&mut self, now: Timestamp) {
        self.last_progress_at = now;
    }

    pub fn handle_output(&mut self, now: Timestamp, byte_count: usize) {
        if self.bytes_acknowledged == self.bytes_sent {
            self.last_progress_at = now;
        }
        if byte_count > 0 {
            self.last_output = (self.bytes_sent, now);
        }
        self.bytes_sent += byte_count as u64;
    }

    pub fn handle_ack(
        &mut self,
        now: Timestamp,
        bytes_read: u64,
        heartbeat_interval: Duration,
    ) -> Result<(), CloseReason> {
        let expected = self.bytes_acknowledged..=self.bytes_sent;
        if !expected.contains(&bytes_read) {
            return Err(CloseReason::violation(format!(
                "ACK has `bytes_read` {bytes_read}, expected {expected:?}"
            )));
        }
        self.last_progress_at = if bytes_read > self.bytes_acknowledged {
            now
        } else {
            self.get_send_progress(now, heartbeat_interval)
        };
        if bytes_read > self.probe.0 {
            let (_, sent_after) = std::mem::replace(&mut self.probe, (self.bytes_sent, now));
            self.last_round_trip_at = self.last_round_trip_at.max(sent_after);
        }
        if bytes_read > self.last_output.0 {
            self.last_round_trip_at = self.last_round_trip_at.max(self.last_output.1);
        }
        (self.bytes_acknowledged, self.last_ack_at) = (bytes_read, now);
        Ok(())
    }

    /// Returns the time for which the next `ACK` is overdue.
    #[inline]
    pub fn get_ack_delay(&self, now: Timestamp, heartbeat_interval: Duration) -> Duration {
        now.duration_since(self.last_ack_at.max(self.silence_start) + heartbeat_interval)
    }

    /// Returns `last_progress_at`, advanced by the time for which the next `ACK` is overdue. On a
    /// slow link an `ACK` waits behind records, which says nothing about the peer's reading.
    fn get_send_progress(&self, now: Timestamp, heartbeat_interval: Duration) -> Timestamp {
        let overdue = self.get_ack_delay(now, heartbeat_interval);
        now.min(self.last_progress_at + overdue.min(MAX_ACK_DELAY))
    }

    /// Follows a request for an interval that is shorter by `reduction`. The peer counts as last heard at `time`, unless
    /// that would postpone a timeout.
    pub fn expect_ack(&mut self, time: Timestamp, reduction: Duration) {
        self.silence_start = time.min(self.last_ack_at.max(self.silence_start) + reduction);
        self.last_progress_at = self.last_progress_at.max(self.silence_start);
    }

    /// Returns the time since the last input.
    pub fn get_silence(&self, now: Timestamp) -> Duration {
        now.duration_since(self.last_input_at.max(self.silence_start))
    }

    /// Excludes `duration`, in which this end was not running or reading, from the peer's silence (L2).
    pub fn discount_local_stall(&mut self, now: Timestamp, duration: Duration) {
        self.last_input_at = now.min(self.last_input_at.max(self.silence_start) + duration);
        self.last_progress_at = now.min(self.last_progress_at.max(self.silence_start) + duration);
    }

    /// Returns when the peer was last known to work, and the close code if it does not recover.
    pub fn get_last_progress(&self, now: Timestamp, heartbeat_interval: Duration) -> (Timestamp, CloseCode) {
        let has_outstanding_bytes = self.bytes_acknowledged < self.bytes_sent;
        let since = if has_outstanding_bytes {
            self.get_send_progress(now, heartbeat_interval).min(self.last_input_at)
        } else {
            self.last_input_at
        };
        let since = since.max(self.silence_start);
        let is_still_sending = self.last_input_at > since + 2 * heartbeat_interval;
        (since, if is_still_sending { CloseCode::SendTimeout } else { CloseCode::ReceiveTimeout })
    }
}
