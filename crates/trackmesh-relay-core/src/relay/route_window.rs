//! Flow control for the route changes that a relay sends to a subscriber (E9).
//!
//! Starting a track takes a subscriber longer than announcing it takes the relay, and the socket
//! buffers hold tens of thousands of route changes. A marker would wait behind them all.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Timestamp;

/// A `PING` follows the batch that brings the route changes since the last one to this count.
const PROBE_CHANGE_COUNT: u64 = 128;
/// With this many, the subscriber has one batch to work on while its answer to another travels.
const MAX_DUE_PROBES: usize = 2;
/// A probe is due this long before its earliest answer. In 1 ms, a relay can send 10 ms of work.
const PROBE_LEAD_TIME: Duration = Duration::from_millis(1);
/// A probe that is overdue for longer waits for a slow link or application, which would starve listings.
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_PROBES: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct RouteWindow {
    /// The stream offset and the send time of each unanswered `PING`.
    probes: VecDeque<(u64, Timestamp)>,
    /// The count of route changes at which a probe is due. The first measures an idle subscriber.
    next_probe_count: u64,
    /// Probes that are still travelling do not count, so the window grows with distance.
    min_round_trip: Option<Duration>,
}

impl RouteWindow {
    /// Returns `None` if route changes may be sent, and otherwise when to ask again if no `ACK` arrives.
    pub fn get_blocking_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let round_trip = self.min_round_trip?;
        let due_ages = round_trip.saturating_sub(PROBE_LEAD_TIME)..round_trip + PROBE_TIMEOUT;
        let send_times = self.probes.iter().rev().map(|(_, sent_at)| *sent_at);
        let mut due_send_times =
            send_times.filter(|sent_at| due_ages.contains(&now.duration_since(*sent_at)));
        Some(due_send_times.nth(MAX_DUE_PROBES - 1)? + due_ages.end)
    }

    /// Returns whether a `PING` is due at `offset`, after `change_count` route changes, and if so records it.
    pub fn try_probe(&mut self, now: Timestamp, offset: u64, change_count: u64) -> bool {
        let is_due = change_count >= self.next_probe_count && self.probes.len() < MAX_PROBES;
        if is_due {
            self.next_probe_count = change_count + PROBE_CHANGE_COUNT;
            self.probes.push_back((offset, now));
        }
        is_due
    }

    pub fn handle_ack(&mut self, now: Timestamp, bytes_read: u64) {
        while let Some((_, sent_at)) = self.probes.pop_front_if(|(offset, _)| *offset < bytes_read) {
            let round_trip = now.duration_since(sent_at);
            self.min_round_trip = Some(self.min_round_trip.map_or(round_trip, |min| min.min(round_trip)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_only_while_probes_are_due_and_not_timed_out() {
        let to_time = |milliseconds| Timestamp::ZERO + Duration::from_millis(milliseconds);
        let mut window = RouteWindow::default();
        for index in 1..=4 {
            assert!(window.try_probe(to_time(0), index, index * PROBE_CHANGE_COUNT));
            assert!(!window.try_probe(to_time(0), index, index * PROBE_CHANGE_COUNT + 1));
        }
        assert_eq!(window.get_blocking_deadline(to_time(99)), None);

        window.handle_ack(to_time(100), 2);
        let deadlines = [98, 99, 149, 150].map(|time| window.get_blocking_deadline(to_time(time)));
        assert_eq!(deadlines, [None, Some(to_time(150)), Some(to_time(150)), None]);
        window.handle_ack(to_time(110), 4);
        assert_eq!(window.get_blocking_deadline(to_time(110)), None);
    }
}
