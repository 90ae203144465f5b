//! One session's handshake state and liveness (L1).

use std::time::Duration;

use crate::route_window::RouteWindow;
use crate::wire::Hello;
use crate::{CloseCode, CloseReason, SessionId, SessionOptions, Timestamp};

/// The cost of a link that neither end has configured.
const DEFAULT_LINK_COST: u32 = 10;

/// An `ACK` may queue behind a batch for this long: 96 KiB at 26 kbit/s.
const MAX_ACK_DELAY: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Session {
    pub id: SessionId,
    pub options: SessionOptions,
    /// The peer's `HELLO` without its token, once it is accepted.
    pub peer: Option<Box<Hello>>,
    pub has_sent_hello: bool,
    pub opened_at: Timestamp,
    /// The start of a message whose end has not arrived.
    pub partial_input: Vec<u8>,
    /// Input that waits for its turn to be decoded. It is not yet in `bytes_read`.
    pub input_backlog: Vec<u8>,
    pub bytes_read: u64,
    pub bytes_sent: u64,
    /// How many of `bytes_sent` the peer has reported as read.
    pub bytes_acknowledged: u64,
    pub last_input_at: Timestamp,
    pub last_output_at: Timestamp,
    /// When `bytes_acknowledged` last grew, or last fell behind `bytes_sent`.
    last_progress_at: Timestamp,
    last_ack_at: Timestamp,
    pub route_window: RouteWindow,
    pub is_usable: bool,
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
            has_sent_hello: false,
            opened_at: now,
            partial_input: Vec::new(),
            input_backlog: Vec::new(),
            bytes_read: 0,
            bytes_sent: 0,
            bytes_acknowledged: 0,
            last_input_at: now,
            last_output_at: now,
            last_progress_at: now,
            last_ack_at: now,
            route_window: RouteWindow::default(),
            is_usable: true,
            is_ack_due: false,
            is_writable: false,
        }
    }

    /// Returns the `HELLO` of a session that is known to be established.
    pub fn get_peer(&self) -> &Hello {
        self.peer.as_ref().expect("the session is established")
    }

    pub fn get_link_cost(&self) -> u32 {
        let peer_cost = self.peer.as_ref().and_then(|peer| peer.link_cost);
        self.options.link_cost.filter(|cost| *cost != 0).max(peer_cost).unwrap_or(DEFAULT_LINK_COST)
    }

    pub fn count_output(&mut self, now: Timestamp, byte_count: usize) {
        if self.bytes_acknowledged == self.bytes_sent {
            self.last_progress_at = now;
        }
        if byte_count > 0 {
            self.last_output_at = now;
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
        (self.bytes_acknowledged, self.last_ack_at) = (bytes_read, now);
        self.route_window.handle_ack(now, bytes_read);
        Ok(())
    }

    /// Returns `last_progress_at`, advanced by the time for which the next `ACK` is overdue. On a
    /// slow link an `ACK` waits behind records, which says nothing about the peer's reading.
    fn get_send_progress(&self, now: Timestamp, heartbeat_interval: Duration) -> Timestamp {
        let overdue = now.duration_since(self.last_ack_at + heartbeat_interval);
        now.min(self.last_progress_at + overdue.min(MAX_ACK_DELAY))
    }

    /// Excludes `duration`, in which this end was not running or reading, from the peer's silence (L2).
    pub fn discount_local_stall(&mut self, now: Timestamp, duration: Duration) {
        self.last_input_at = now.min(self.last_input_at + duration);
        self.last_progress_at = now.min(self.last_progress_at + duration);
    }

    /// Returns when the peer was last known to work, and the close code if it does not recover.
    pub fn get_last_progress(&self, now: Timestamp, heartbeat_interval: Duration) -> (Timestamp, CloseCode) {
        if self.peer.is_none() {
            return (self.opened_at, CloseCode::HandshakeTimeout);
        }
        let has_outstanding_bytes = self.bytes_acknowledged < self.bytes_sent;
        let since = if has_outstanding_bytes {
            self.get_send_progress(now, heartbeat_interval).min(self.last_input_at)
        } else {
            self.last_input_at
        };
        let is_still_sending = self.last_input_at > since + 2 * heartbeat_interval;
        (since, if is_still_sending { CloseCode::SendTimeout } else { CloseCode::ReceiveTimeout })
    }
}
