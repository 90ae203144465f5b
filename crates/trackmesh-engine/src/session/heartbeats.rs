//! How often each end of a session sends `ACK`, which depends on what the other needs (L1).

use std::time::Duration;

use crate::batch::Batch;
use crate::wire::SessionMessage;
use crate::{Timers, Timestamp};

/// Bounds how long a silent peer can keep its session.
pub(super) const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);
/// Reading this much causes an `ACK` as if the peer had requested no longer interval.
const MAX_UNACKNOWLEDGED_BYTES: u64 = 256 * 1024;

/// A session whose heartbeat is this late may soon fail.
pub const SUSPICION_DELAY: Duration = Duration::from_millis(50);
/// A relay with more sessions doubles the intervals that it requests.
pub const MAX_UNCROWDED_SESSIONS: usize = 1_024;

/// How soon an end must notice that its peer has stopped. The discriminant is the interval, in `heartbeat_interval`s.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum HeartbeatNeed {
    /// It would fail over.
    Failover = 1,
    /// It would only stop sending records.
    Cleanup = 4,
    /// The session carries nothing, and is checked when that changes. A half-open one closes within the 6 s in which a
    /// mesh recovers from a fault, unless its relay has over [`MAX_UNCROWDED_SESSIONS`].
    Idle = 16,
}

impl HeartbeatNeed {
    /// Returns the value for `HEARTBEAT_INTERVAL`, in which zero is the peer's own interval.
    pub fn to_interval(self, timers: &Timers) -> Duration {
        match self {
            Self::Failover => Duration::ZERO,
            _ => timers.heartbeat_interval.saturating_mul(self as u32).min(MAX_HEARTBEAT_INTERVAL),
        }
    }
}

#[derive(Debug, Default)]
pub struct Heartbeats {
    is_dialler: bool,
    /// That of this end's `HELLO`. The peer relies on it after a reload too.
    pub announced_interval: Option<Duration>,
    local_request: Duration,
    is_request_due: bool,
    is_ping_due: bool,
    /// The interval that the peer allows this end.
    pub peer_request: Duration,
    /// Whether the next batch has an `ACK`, however recent the last one is.
    pub is_ack_due: bool,
    last_ack_at: Timestamp,
    last_ack_bytes: u64,
    /// When the session is next examined, if that is scheduled.
    pub check_at: Option<Timestamp>,
    /// Whether a timeout that a late check found has been postponed, so that waiting input is read first.
    pub is_timeout_postponed: bool,
}

impl Heartbeats {
    pub fn new(is_dialler: bool) -> Self {
        Self { is_dialler, ..Self::default() }
    }

    /// Returns the interval of `HELLO`, or a shorter one from a reload.
    #[inline]
    pub fn get_base_interval(&self, timers: &Timers) -> Duration {
        self.announced_interval.unwrap_or(Duration::MAX).min(timers.heartbeat_interval)
    }

    /// Returns the latest time for the next `ACK`. With `ignores_request`, that is as early as without `peer_request`.
    #[inline]
    pub fn get_ack_deadline(&self, timers: &Timers, bytes_read: u64, ignores_request: bool) -> Timestamp {
        let ignores_request = ignores_request || bytes_read >= self.last_ack_bytes + MAX_UNACKNOWLEDGED_BYTES;
        let request =
            if ignores_request { Duration::ZERO } else { self.peer_request.min(MAX_HEARTBEAT_INTERVAL) };
        let base_interval = self.get_base_interval(timers);
        // A listener waits for the dialler's heartbeat, in order to answer it.
        let wait = if self.answers_acks() && !ignores_request { base_interval } else { Duration::ZERO };
        self.last_ack_at + base_interval.max(request) + wait
    }

    /// Follows an `ACK`, and returns whether to answer it at once. The two heartbeats of an idle session then share their
    /// wake-ups and TCP acknowledgements, and the dialler gets a recent round trip with each `CLOCK` (L6).
    pub fn try_answer_ack(&mut self, now: Timestamp) -> bool {
        let is_due = self.answers_acks() && now >= self.last_ack_at + self.peer_request / 2;
        self.is_ack_due |= is_due;
        is_due
    }

    #[inline]
    fn answers_acks(&self) -> bool {
        !self.is_dialler && !self.peer_request.is_zero() && self.peer_request == self.local_request
    }

    /// Returns whether an `ACK` with `bytes_read` would exceed the last one.
    pub fn has_progress(&self, bytes_read: u64) -> bool {
        bytes_read > self.last_ack_bytes
    }

    pub fn build_ack(&mut self, now: Timestamp, bytes_read: u64) -> SessionMessage<'static> {
        (self.is_ack_due, self.last_ack_at, self.last_ack_bytes) = (false, now, bytes_read);
        SessionMessage::Ack { bytes_read }
    }

    /// Returns the interval that this end allows the peer.
    #[inline]
    pub fn get_local_request(&self) -> Duration {
        self.local_request
    }

    /// Returns the interval to request for `need`, from an endpoint with `session_count` sessions.
    #[inline]
    pub fn select_request(&self, need: HeartbeatNeed, timers: &Timers, session_count: usize) -> Duration {
        let interval = need.to_interval(timers);
        let doubled_interval = (2 * interval).min(MAX_HEARTBEAT_INTERVAL);
        // A falling count must not cause a `PING` on every session. Equal requests let both heartbeats share a wake-up.
        let is_doubled = session_count > MAX_UNCROWDED_SESSIONS
            || self.local_request == doubled_interval
            || self.peer_request == doubled_interval;
        if is_doubled { doubled_interval } else { interval }
    }

    /// Returns whether the peer has requested a doubled interval.
    pub fn is_peer_crowded(&self, timers: &Timers) -> bool {
        [HeartbeatNeed::Cleanup, HeartbeatNeed::Idle]
            .iter()
            .any(|need| self.peer_request == 2 * need.to_interval(timers))
    }

    pub fn set_local_request(&mut self, interval: Duration) {
        self.is_ping_due |= interval < self.local_request;
        (self.local_request, self.is_request_due) = (interval, true);
    }

    /// Writes a changed request. A `PING` follows a shorter interval, so that a peer that has failed is soon noticed.
    #[inline]
    pub fn write_request(&mut self, batch: &mut Batch<'_>) {
        if batch.has_capacity() && std::mem::take(&mut self.is_request_due) {
            batch.write_session_message(SessionMessage::HeartbeatInterval(self.local_request));
            if std::mem::take(&mut self.is_ping_due) {
                batch.write_session_message(SessionMessage::Ping);
            }
        }
    }
}
