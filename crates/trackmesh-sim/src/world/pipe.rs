//! One direction of a connection: a reliable byte stream with delay, capacity and flow control.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_proto::Timestamp;

/// A link of limited capacity carries this many segments per second, of at least one packet each.
const SEGMENTS_PER_SECOND: u64 = 500;
const PACKET_BYTES: u64 = 1500;

/// The properties of a link, which hold in both directions and for each connection separately.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize, serde::Serialize)]
pub struct LinkConfig {
    /// The one-way delay.
    pub delay: Duration,
    /// Whether a dial takes a second round trip, which a paused process does not answer.
    pub has_tls: bool,
    /// The largest random addition to `delay`. Bytes stay in order.
    pub jitter: Duration,
    /// The capacity; `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    /// A socket has room while it holds fewer unsent bytes than this.
    pub send_buffer_bytes: usize,
    /// The bound on bytes that are in flight, or have arrived and are unread.
    pub window_bytes: usize,
    /// The probability that a segment is split at a random offset, which causes a partial read.
    pub split_probability: f64,
    /// The dialler's `SessionOptions::link_cost`.
    pub cost: Option<u32>,
    /// The dialler's `SessionOptions::max_lag`.
    pub max_lag: Option<Duration>,
}

impl Default for LinkConfig {
    fn default() -> Self {
        Self {
            delay: Duration::from_millis(1),
            jitter: Duration::ZERO,
            bytes_per_second: None,
            send_buffer_bytes: 32 << 10,
            window_bytes: 4 << 20,
            split_probability: 0.0,
            cost: None,
            has_tls: false,
            max_lag: None,
        }
    }
}

impl LinkConfig {
    pub(super) fn compute_dial_time(&self) -> Duration {
        self.delay * if self.has_tls { 4 } else { 2 }
    }

    /// Returns the default link with the one-way delay `delay`.
    pub fn with_delay(delay: Duration) -> Self {
        Self { delay, ..Self::default() }
    }
}

/// A capacity that the output of all of one node's connections shares, one segment of each in turn.
pub(super) struct Uplink {
    pub bytes_per_second: u64,
    pub busy_until: Timestamp,
}

/// How a connection fails. Unsent bytes and later writes are discarded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Failure {
    /// The reader sees the end of the stream.
    Reset,
    Silent,
}

/// The bytes between a writer and a reader. An empty segment is the end of the stream.
#[derive(Default)]
pub(super) struct Pipe {
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// Transmitted segments with their arrival times, which never decrease.
    unread: VecDeque<(Timestamp, Bytes)>,
    unread_bytes: usize,
    /// When the link finishes serialising the last segment.
    busy_until: Timestamp,
    failure: Option<Failure>,
}

impl Pipe {
    pub fn get_room(&self, config: &LinkConfig) -> usize {
        config.send_buffer_bytes.saturating_sub(self.unsent_bytes)
    }

    pub fn write(&mut self, bytes: Bytes) {
        if self.failure.is_none_or(|failure| failure == Failure::Reset && bytes.is_empty()) {
            self.unsent_bytes += bytes.len();
            self.unsent.push_back(bytes);
        }
    }

    pub fn fail(&mut self, failure: Failure) {
        self.unsent.clear();
        self.unsent_bytes = 0;
        self.failure = Some(failure);
    }

    /// Transmits one segment if possible. Returns when the link is free again and when it arrives.
    pub fn transmit_segment(
        &mut self,
        now: Timestamp,
        config: &LinkConfig,
        uplink: Option<&mut Uplink>,
        rng: &mut fastrand::Rng,
    ) -> Option<(Timestamp, Timestamp)> {
        if self.busy_until > now || self.unread_bytes >= config.window_bytes {
            return None;
        }
        let front = self.unsent.front_mut()?;
        let mut byte_count = front.len().min(config.window_bytes - self.unread_bytes);
        if byte_count > 1 && config.split_probability > 0.0 && rng.f64() < config.split_probability {
            byte_count = rng.usize(1..byte_count);
        }
        self.busy_until = now;
        if let Some(rate) = config.bytes_per_second {
            byte_count = byte_count.min(compute_segment_bytes(rate));
            self.busy_until = now + compute_transfer_time(byte_count, rate);
        }
        if let Some(Uplink { bytes_per_second, busy_until }) = uplink {
            byte_count = byte_count.min(PACKET_BYTES as usize);
            *busy_until = now.max(*busy_until) + compute_transfer_time(byte_count, *bytes_per_second);
            // TCP would coalesce short writes, so they do not wait for one turn each.
            if byte_count == PACKET_BYTES as usize {
                self.busy_until = self.busy_until.max(*busy_until);
            }
        }
        let segment = front.split_to(byte_count);
        if front.is_empty() {
            self.unsent.pop_front();
        }
        let jitter = Duration::from_micros(rng.u64(..=config.jitter.as_micros() as u64));
        let previous_arrival = self.unread.back().map_or(now, |(arrival, _)| *arrival);
        let arrival = previous_arrival.max(self.busy_until + config.delay + jitter);
        self.unsent_bytes -= byte_count;
        self.unread_bytes += byte_count;
        self.unread.push_back((arrival, segment));
        Some((self.busy_until, arrival))
    }

    /// Returns up to `max_bytes` of the first segment, if it has arrived.
    pub fn read_segment(&mut self, now: Timestamp, max_bytes: usize) -> Option<Bytes> {
        let (_, front) = self.unread.front_mut().filter(|(arrival, _)| *arrival <= now)?;
        let segment = front.split_to(front.len().min(max_bytes));
        if front.is_empty() {
            self.unread.pop_front();
        }
        self.unread_bytes -= segment.len();
        Some(segment)
    }
}

pub(super) fn compute_segment_bytes(bytes_per_second: u64) -> usize {
    (bytes_per_second / SEGMENTS_PER_SECOND).max(PACKET_BYTES) as usize
}

pub(super) fn compute_transfer_time(byte_count: usize, bytes_per_second: u64) -> Duration {
    Duration::from_micros((byte_count as u64 * 1_000_000).div_ceil(bytes_per_second))
}
