//! Restores the connection credit that a browser's QMux library loses.
//!
//! `@moq/qmux` 0.3.3 does not count the data that crosses its `STOP_SENDING`, so its limit falls behind what was sent.
//! It raises that limit only after half of its window, so it never does once that much is lost. It also does not
//! enforce the limit for those bytes, and accepts half a window beyond what it has read at any time.

#[derive(Default)]
pub(super) struct CreditRepair {
    window: u64,
    /// The client's own limit.
    limit: u64,
    /// What the gateway sends beyond `limit`.
    extra_credit: u64,
    sent_byte_count: u64,
    /// The streams that the client has stopped, and for which no credit has been added.
    stop_count: u64,
}

impl CreditRepair {
    pub(super) fn set_window(&mut self, window: u64) {
        (self.window, self.limit) = (window, window);
    }

    /// Returns the limit that replaces the client's.
    pub(super) fn record_limit(&mut self, limit: u64) -> u64 {
        self.limit = limit;
        limit.saturating_add(self.extra_credit)
    }

    pub(super) fn record_stop(&mut self) {
        self.stop_count += 1;
    }

    pub(super) fn record_data(&mut self, byte_count: u64) {
        self.sent_byte_count += byte_count;
    }

    /// Returns whether all credit is used, and a stopped stream may be the cause.
    pub(super) fn is_stalled(&self) -> bool {
        self.stop_count > 0
            && self.window > 0
            && self.sent_byte_count >= self.limit.saturating_add(self.extra_credit)
    }

    /// Returns a higher limit if the connection is stalled.
    pub(super) fn take_new_limit(&mut self) -> Option<u64> {
        self.is_stalled().then(|| {
            self.stop_count -= 1;
            self.extra_credit += self.window / 2;
            self.record_limit(self.limit)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceeds_the_limit_only_at_a_stall_after_a_stopped_stream() {
        let mut repair = CreditRepair::default();
        repair.set_window(1000);
        repair.record_data(1000);
        assert_eq!((repair.take_new_limit(), repair.record_limit(1500)), (None, 1500));
        repair.record_stop();
        assert_eq!(repair.take_new_limit(), None);

        repair.record_data(500);

        assert_eq!((repair.take_new_limit(), repair.record_limit(1600)), (Some(2000), 2100));
        repair.record_data(600);
        assert_eq!(repair.take_new_limit(), None);
    }
}
