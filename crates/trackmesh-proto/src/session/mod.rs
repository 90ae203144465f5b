//! One session's handshake state and byte counts.

mod backlog;
mod failure_detector;
mod link_delay;
mod link_share;
mod send_window;
mod table;

use self::backlog::Backlog;
pub(crate) use self::failure_detector::FailureDetector;
use self::link_delay::LinkDelay;
pub(crate) use self::link_share::LinkShares;
use self::send_window::{Progress, SendWindow};
pub(crate) use self::table::SessionTable;
use crate::Timers;
use crate::wire::{Chunk, Health, Hello};
use crate::{CloseReason, PeerKind, SessionId, SessionOptions, Timestamp, TokenIdentity};
use std::time::Duration;

/// The cost of a link that neither end has configured.
const DEFAULT_LINK_COST: u32 = 10;
/// Bounds how long a silent peer can keep its session.
const MAX_PEER_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Session {
    pub id: SessionId,
    pub options: SessionOptions,
    /// The peer's `HELLO` without its token, once it is accepted.
    pub peer: Option<Box<Hello>>,
    /// That of the peer's current token, on a relay.
    pub token_identity: Option<Box<TokenIdentity>>,
    pub has_sent_hello: bool,
    /// That of this end's `HELLO`. The peer relies on it after a reload too (L1).
    pub announced_heartbeat_interval: Option<Duration>,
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
    pub last_output_at: Timestamp,
    pub detector: FailureDetector,
    pub link_delay: LinkDelay,
    /// The last `LINK_LAG`, and when it arrived.
    pub reported_lag: (Duration, Timestamp),
    /// The last `HEALTH` received, and the last one sent (R9).
    pub peer_health: Health,
    pub reported_health: Health,
    pub send_window: SendWindow,
    pub shares: LinkShares,
    pub is_usable: bool,
    /// Whether a client keeps it only in case its other sessions fail (L5).
    pub is_standby: bool,
    /// Whether the peer has sent `CLOSE`.
    pub is_closed_by_peer: bool,
    pub is_ack_due: bool,
    /// Whether the driver has been told that there is output.
    pub is_writable: bool,
}

impl Session {
    pub fn new(now: Timestamp, id: SessionId, options: SessionOptions) -> Self {
        Self {
            id,
            options,
            peer: None,
            token_identity: None,
            has_sent_hello: false,
            announced_heartbeat_interval: None,
            max_announced_entries: 0,
            opened_at: now,
            partial_input: Vec::new(),
            backlog: Backlog::default(),
            deferred_close: None,
            has_spent_budget: false,
            bytes_read: 0,
            control_bytes_read: 0,
            control_bytes_sent: 0,
            last_output_at: now,
            detector: FailureDetector::new(now),
            link_delay: LinkDelay::default(),
            reported_lag: (Duration::ZERO, now),
            peer_health: Health::default(),
            reported_health: Health::default(),
            send_window: SendWindow::default(),
            shares: LinkShares::default(),
            is_usable: true,
            is_standby: false,
            is_closed_by_peer: false,
            is_ack_due: false,
            is_writable: false,
        }
    }

    /// Returns the `HELLO` of a session that is known to be established.
    pub fn get_peer(&self) -> &Hello {
        self.peer.as_ref().expect("the session is established")
    }

    /// Returns the longer of the two ends' heartbeat intervals (L1).
    pub fn get_heartbeat_interval(&self, timers: &Timers) -> Duration {
        let peer_interval = self.peer.as_ref().and_then(|peer| peer.heartbeat_interval).unwrap_or_default();
        peer_interval.min(MAX_PEER_HEARTBEAT_INTERVAL).max(timers.heartbeat_interval)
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
        let interval = self.get_heartbeat_interval(timers);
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
