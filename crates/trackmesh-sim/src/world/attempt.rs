//! The TCP and TLS handshakes of one connection attempt.

use std::time::Duration;

use trackmesh_proto::Timestamp;
use trackmesh_proto::dial::ConnectFailure;

use super::{Link, Node};

/// The kernel repeats an unanswered SYN after this long, and doubles the wait each time (RFC 6298).
const INITIAL_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds how often a paused listener is examined on a link with no delay.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A handshake whose result is decided at each time at which it could complete.
pub(super) struct Attempt {
    deadline: Timestamp,
    retransmission_timeout: Duration,
}

impl Attempt {
    pub fn new(now: Timestamp, link: &Link) -> Self {
        let deadline = now + link.config.compute_dial_time();
        Self { deadline, retransmission_timeout: INITIAL_RETRANSMISSION_TIMEOUT }
    }

    /// Returns when `poll_result` can next return a result.
    pub fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    pub fn poll_result(
        &mut self,
        now: Timestamp,
        link: &Link,
        listener: &Node,
    ) -> Option<Result<(), ConnectFailure>> {
        match &listener.process {
            _ if now < self.deadline => {}
            _ if link.cut_counts != [0; 2] || listener.is_powered_off => {
                self.deadline = now + self.retransmission_timeout;
                self.retransmission_timeout *= 2;
            }
            // The handshake completes within one round trip of the listener's resumption.
            Some(process) if process.driver.is_paused && link.config.has_tls => {
                self.deadline = now + (2 * link.config.delay).max(MIN_POLL_INTERVAL);
            }
            Some(_) => return Some(Ok(())),
            None => return Some(Err(ConnectFailure::ClosedPort)),
        }
        None
    }
}
