//! A bound on the bytes in flight of a session whose buffers hold a standing queue (L7).
//!
//! Bytes in a socket or a proxy can be neither reordered nor skipped, and markers wait behind them.

use std::time::Duration;

use crate::Timestamp;

/// The delay in buffers that a window allows, besides a quarter of the round trip.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// Throughput is measured for this long, plus one round trip.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(150);
const MIN_WINDOW_BYTES: u64 = 8 * 1024;
const PINGS_PER_WINDOW: u64 = 4;
const PACKET_BYTES: f32 = 1500.0;

/// A full window is drained this often, so that the round trip is measured again.
const DRAIN_INTERVAL: Duration = Duration::from_secs(10);
/// One stall of the peer must not permit a long queue.
const MAX_ROUND_TRIP_STEP: Duration = Duration::from_millis(300);
/// A window that has not been full for this long is removed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// A session that keeps up has no limit, and sends no `PING`.
#[derive(Debug, Default)]
pub struct SendWindow {
    round_trip: Option<Duration>,
    /// The stream offset and the send time of bytes that the peer acknowledges at once.
    probe: Option<(u64, Timestamp)>,
    round_start: Progress,
    /// Whether the last round ended before the bytes that preceded it were acknowledged.
    had_queue: bool,
    /// The throughput of the last round, in bytes per second.
    throughput: f32,
    limit: Option<Box<Limit>>,
}

/// The byte counts of a session at one time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub time: Timestamp,
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
}

#[derive(Debug)]
struct Limit {
    window_bytes: u64,
    /// The end of the last batch that the window allowed. Later messages do not count, so they cannot keep it full.
    stream_offset: u64,
    ping_offset: u64,
    full_at: Timestamp,
    drain_at: Timestamp,
    /// The largest window since the last drain.
    peak_window_bytes: u64,
}

impl Limit {
    /// A window also shrinks if the round trip has grown, which shows only without a queue.
    fn must_drain(&self, now: Timestamp) -> bool {
        now >= self.drain_at || 3 * self.window_bytes <= 2 * self.peak_window_bytes
    }

    fn count_free_bytes(&self, progress: Progress) -> u64 {
        let is_draining = progress.acknowledged_bytes < self.stream_offset && self.must_drain(progress.time);
        if is_draining {
            0
        } else {
            self.window_bytes.saturating_sub(self.stream_offset.saturating_sub(progress.acknowledged_bytes))
        }
    }
}

impl SendWindow {
    /// Returns zero before the first `ACK`.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Returns the largest size of the next batch, and the bytes after which it has no record or route change.
    #[inline]
    pub fn get_batch_limits(&self, progress: Progress) -> (usize, usize) {
        self.limit.as_ref().map_or((usize::MAX, usize::MAX), |limit| {
            ((limit.window_bytes / PINGS_PER_WINDOW) as usize, limit.count_free_bytes(progress) as usize)
        })
    }

    /// Returns whether the next batch must start with a `PING` that measures the round trip, and if so records it.
    #[inline]
    pub fn try_probe(&mut self, progress: Progress) -> bool {
        let Some(limit) = self.limit.as_mut().filter(|limit| {
            limit.must_drain(progress.time) && progress.acknowledged_bytes >= limit.stream_offset
        }) else {
            return false;
        };
        (limit.drain_at, limit.peak_window_bytes) = (progress.time + DRAIN_INTERVAL, limit.window_bytes);
        self.probe = Some((progress.sent_bytes + 1, progress.time));
        true
    }

    /// Records a batch of `byte_count` that follows `start`. Returns whether a `PING` must end it.
    #[inline]
    pub fn handle_batch(&mut self, start: Progress, byte_count: usize) -> bool {
        if start.sent_bytes == 0 {
            self.probe = Some((1, start.time));
        }
        let Some(limit) = &mut self.limit else { return false };
        if limit.count_free_bytes(start) > 0 {
            limit.stream_offset = start.sent_bytes + byte_count as u64;
        }
        let is_full = limit.count_free_bytes(start) == 0;
        if is_full {
            limit.full_at = start.time;
        }
        let is_due = limit.stream_offset - limit.ping_offset
            > if is_full { 0 } else { limit.window_bytes / PINGS_PER_WINDOW - 1 };
        if is_due {
            limit.ping_offset = limit.stream_offset;
        }
        is_due
    }

    /// Returns `reported_delay`, or less if the bytes in flight cannot take that long. A report is as old as its delay.
    pub fn bound_delay(&self, progress: Progress, reported_delay: Duration) -> Duration {
        let seconds = (progress.sent_bytes - progress.acknowledged_bytes) as f32 / self.throughput;
        Duration::try_from_secs_f32(seconds).map_or(reported_delay, |delay| delay.min(reported_delay))
    }

    /// Handles an `ACK` that has waited for `inbound_delay` behind the peer's own output. Only with `may_limit` does it start a limit.
    pub fn handle_ack(&mut self, progress: Progress, inbound_delay: Duration, may_limit: bool) {
        let (now, start) = (progress.time, self.round_start);
        if let Some((_, sent_at)) = self.probe.take_if(|probe| probe.0 <= progress.acknowledged_bytes) {
            let round_trip = now.duration_since(sent_at + inbound_delay);
            let old_round_trip = self.round_trip.unwrap_or(round_trip);
            // The `PING` is read only when the whole packet that it starts has arrived.
            let increase = round_trip.saturating_sub(old_round_trip + TARGET_DELAY);
            if increase.as_secs_f32() * self.throughput > PACKET_BYTES {
                // The delay was no queue, so the window was too small.
                (self.limit, self.had_queue) = (None, false);
            }
            self.round_trip = Some(round_trip.min(old_round_trip + MAX_ROUND_TRIP_STEP));
        }
        let round_trip = self.round_trip.unwrap_or_default() + inbound_delay;
        let duration = now.duration_since(start.time);
        let byte_count = progress.acknowledged_bytes - start.acknowledged_bytes;
        // On a very slow link, one packet takes longer than `MIN_ROUND_DURATION`.
        if duration < round_trip + MIN_ROUND_DURATION || byte_count == 0 {
            return;
        }
        self.round_start = progress;
        self.throughput = byte_count as f32 / duration.as_secs_f32();
        let window_duration = round_trip + round_trip / 4 + TARGET_DELAY;
        let window_bytes =
            MIN_WINDOW_BYTES.max((byte_count as f64 * window_duration.div_duration_f64(duration)) as u64);
        let has_queue = progress.acknowledged_bytes < start.sent_bytes;
        let had_queue = std::mem::replace(&mut self.had_queue, has_queue);
        match &mut self.limit {
            Some(limit) if now >= limit.full_at + IDLE_TIMEOUT => self.limit = None,
            Some(limit) => {
                // A drain leaves the link idle for a round trip, so it takes place between bursts if it can.
                if limit.full_at < start.time && now + DRAIN_INTERVAL / 2 >= limit.drain_at {
                    limit.drain_at = now;
                }
                // Throughput shows the capacity only if the window was full.
                let min_bytes = limit.window_bytes / if limit.full_at >= start.time { 2 } else { 1 };
                limit.window_bytes = window_bytes.max(min_bytes);
                limit.peak_window_bytes = limit.peak_window_bytes.max(limit.window_bytes);
            }
            None if may_limit
                && has_queue
                && had_queue
                && progress.sent_bytes - progress.acknowledged_bytes > window_bytes =>
            {
                self.limit = Some(Box::new(Limit {
                    window_bytes,
                    stream_offset: progress.sent_bytes,
                    ping_offset: 0,
                    full_at: now,
                    drain_at: now,
                    peak_window_bytes: window_bytes,
                }));
            }
            None => {}
        }
    }
}
