//! Whether this node can trust its own measurements of lag (R9, L8).

use crate::Timestamp;

/// A node that is short of CPU, or was paused, reads its input late. That lag is no evidence against a peer.
#[derive(Default)]
pub(crate) struct LocalHealth {
    is_short_of_cpu: bool,
    /// The end of the last CPU shortage or pause.
    recovered_at: Option<Timestamp>,
}

impl LocalHealth {
    pub fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
        if std::mem::replace(&mut self.is_short_of_cpu, is_short_of_cpu) {
            self.recovered_at = Some(now);
        }
    }

    /// Records that the process did not run until `now`.
    pub fn record_pause(&mut self, now: Timestamp) {
        self.recovered_at = Some(now);
    }

    /// Returns whether the node has been neither short of CPU nor paused at any time from `start` until now.
    pub fn is_healthy_since(&self, start: Timestamp) -> bool {
        !self.is_short_of_cpu && self.recovered_at.is_none_or(|recovered_at| recovered_at < start)
    }
}
