//! One session's handshake state and byte counts.

mod backlog;
mod deferred_input;
mod failure_detector;
mod heartbeats;
mod link_delay;
mod link_share;
mod send_window;
mod table;

use self::backlog::Backlog;
pub use self::deferred_input::DeferredInput;
pub use self::failure_detector::FailureDetector;
pub use self::heartbeats::{HeartbeatNeed, MAX_UNCROWDED_SESSIONS, SUSPICION_DELAY};
use self::heartbeats::{Heartbeats, MAX_HEARTBEAT_INTERVAL};
use self::link_delay::LinkDelay;
pub use self::link_share::LinkShares;
use self::send_window::{Progress, SendWindow};
pub use self::table::SessionTable;
use crate::Timers;
use crate::handoff::SessionHandoff;
use crate::wire::{Chunk, Health, Hello};
use crate::{CloseReason, PeerKind, SessionId, SessionOptions, Timestamp, TokenIdentity};
use std::time::Duration;

/// The cost of a link that neither end has configured.
const DEFAULT_LINK_COST: u32 = 10;
/// A delay can outlast the shortage of CPU that caused it by this long.
const SHORTAGE_BACKLOG_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Session {
    pub id: SessionId,
    pub options: SessionOptions,
    /// The peer's `HELLO` without its token, once it is accepted.
    pub peer: Option<Box<Hello>>,
    /// That of the peer's current token, on a relay.
    pub token_identity: Option<Box<TokenIdentity>>,
    pub has_sent_hello: bool,
    pub heartbeats: Heartbeats,
    /// The highest `max_entries` that the peer has been told. Its messages may cross a lower one (E10).
    pub max_announced_entries: usize,
    pub opened_at: Timestamp,
    /// The start of a message whose end has not arrived.
    pub partial_input: Vec<u8>,
    /// It is not yet in `bytes_read`.
    pub backlog: Backlog,
    /// The failure of the transport, which takes effect once `backlog` is decoded.
    pub deferred_close: Option<CloseReason>,
    /// Whether the last slice of input spent its work budget, and so may have left a message partly handled.
    pub has_spent_budget: bool,
    pub bytes_read: u64,
    pub control_bytes_read: u64,
    pub control_bytes_sent: u64,
    pub detector: FailureDetector,
    pub link_delay: LinkDelay,
    /// The last `LINK_LAG`, or a publisher's `BACKLOG`, and when it arrived.
    pub reported_lag: (Duration, Timestamp),
    /// The last `HEALTH` received, and the last one sent (R9).
    pub peer_health: Health,
    pub reported_health: Health,
    pub send_window: SendWindow,
    pub shares: LinkShares,
    pub is_usable: bool,
    /// Whether a client keeps it only in case its other sessions fail (L5).
    pub is_standby: bool,
    /// That of a `RETRY_AFTER`, which applies to the next `CLOSE`.
    pub retry_after: Option<Duration>,
    /// Whether the peer has sent `CLOSE`.
    pub is_closed_by_peer: bool,
    /// Whether the driver has been told that there is output.
    pub is_writable: bool,
    pub handoff: SessionHandoff,
}

impl Session {
    pub fn new(now: Timestamp, id: SessionId, options: SessionOptions) -> Self {
        Self {
            id,
            heartbeats: Heartbeats::new(options.is_dialler),
            options,
            peer: None,
            token_identity: None,
            has_sent_hello: false,
            max_announced_entries: 0,
            opened_at: now,
            partial_input: Vec::new(),
            backlog: Backlog::default(),
            deferred_close: None,
            has_spent_budget: false,
            bytes_read: 0,
            control_bytes_read: 0,
            control_bytes_sent: 0,
            detector: FailureDetector::new(now),
            link_delay: LinkDelay::default(),
            reported_lag: (Duration::ZERO, now),
            peer_health: Health::default(),
            reported_health: Health::default(),
            send_window: SendWindow::default(),
            shares: LinkShares::default(),
            is_usable: true,
            is_standby: false,
            retry_after: None,
            is_closed_by_peer: false,
            is_writable: false,
            handoff: SessionHandoff::default(),
        }
    }

    /// Returns the `HELLO` of a session that is known to be established.
    pub fn get_peer(&self) -> &Hello {
        self.peer.as_ref().expect("the session is established")
    }

    /// Returns the longer of the two ends' heartbeat intervals (L1).
    pub fn get_heartbeat_interval(&self, timers: &Timers) -> Duration {
        let peer_interval = self.peer.as_ref().and_then(|peer| peer.heartbeat_interval).unwrap_or_default();
        peer_interval.min(MAX_HEARTBEAT_INTERVAL).max(timers.heartbeat_interval)
    }

    /// Returns the longest time between two `ACK`s of a working peer.
    #[inline]
    pub fn get_expected_interval(&self, timers: &Timers) -> Duration {
        self.get_heartbeat_interval(timers).max(self.heartbeats.get_local_request())
    }

    /// Returns whether either end is short of CPU, so that a delay says nothing about the link.
    #[inline]
    pub fn has_shortage(&self, context: &crate::context::Context) -> bool {
        self.peer_health.is_short_of_cpu
            || context.local_health.has_shortage_since(context.now.saturating_sub(SHORTAGE_BACKLOG_DURATION))
    }

    /// Returns whether either direction has a queue, which the peer can follow only with frequent `ACK`s (L6, L7).
    #[inline]
    pub fn has_link_delay(&self, now: Timestamp, timers: &Timers) -> bool {
        self.link_delay.has_delay() || self.get_ack_delay(now, timers) > 0
    }

    /// Returns whether the input has no delay, both before and after a `CLOCK` with `time_ms`.
    pub fn keeps_zero_delay(&self, now: Timestamp, timers: &Timers, time_ms: u64) -> bool {
        let mut link_delay = self.link_delay.clone();
        link_delay.handle_clock(now, self.send_window.get_round_trip(), time_ms, 0);
        [self.link_delay.inbound, self.get_ack_delay(now, timers), link_delay.inbound] == [0; 3]
    }

    #[inline]
    pub fn get_progress(&self, now: Timestamp) -> Progress {
        Progress {
            time: now,
            sent_bytes: self.detector.count_sent_bytes(),
            acknowledged_bytes: self.detector.count_acknowledged_bytes(),
        }
    }

    /// Returns by how much the next `ACK` is late, in [`Chunk::DELAY_UNIT`]. The bytes before it have waited that much
    /// longer than the last `CLOCK` (L6).
    #[inline]
    pub fn get_ack_delay(&self, now: Timestamp, timers: &Timers) -> u8 {
        let interval = self.get_expected_interval(timers);
        let delay = self
            .detector
            .get_ack_delay(now, interval)
            .min(now.duration_since(self.link_delay.measured_at + interval));
        if delay.is_zero() || self.peer.is_none() { 0 } else { Chunk::encode_delay(delay) }
    }

    /// Returns the bytes of the chunks that have been sent.
    pub fn count_record_bytes(&self) -> u64 {
        self.detector.count_sent_bytes() - self.control_bytes_sent
    }

    /// Returns whether whole messages may be waiting for a work budget, or for the core.
    pub fn has_unhandled_input(&self) -> bool {
        !self.backlog.is_empty() || self.handoff.deferred_input.is_some()
    }

    /// Returns whether it is established and usable.
    pub fn is_working(&self) -> bool {
        self.peer.is_some() && self.is_usable
    }

    pub fn has_relay_peer(&self) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.kind == PeerKind::Relay)
    }

    pub fn get_link_cost(&self) -> u32 {
        let peer_cost = self.peer.as_ref().and_then(|peer| peer.link_cost);
        self.options.link_cost.filter(|cost| *cost != 0).max(peer_cost).unwrap_or(DEFAULT_LINK_COST)
    }
}
