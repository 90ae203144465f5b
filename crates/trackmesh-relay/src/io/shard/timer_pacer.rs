//! Keeps the timers' part of a round near its share, in real time (`journal/marker-time.md`).
//!
//! A late call gets a larger work budget. That counts steps, which can take three times their estimate, and each long
//! call makes the next one late. No socket is read meanwhile, so an edit would wait for tens of milliseconds.

use std::ops::Range;
use std::time::Duration;

use trackmesh_proto::{Endpoint, Timestamp};
use trackmesh_transport::read_clock;

/// Input and output get 1 ms each.
const CALL_DURATIONS: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(2);
/// The budget of a call that is on time, as a delay.
const DELAY_STEP: Duration = Duration::from_micros(500);
const MAX_DELAY: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(super) struct TimerPacer {
    /// The delay for which the next call may do more work.
    max_delay: Duration,
}

impl TimerPacer {
    /// Returns the time after the call.
    pub fn run_timers(&mut self, now: Timestamp, endpoint: &mut impl Endpoint) -> Timestamp {
        endpoint.handle_bounded_timeout(now, self.max_delay);
        let end = read_clock();
        self.handle_call(end.duration_since(now), endpoint.poll_timeout() <= end);
        end
    }

    fn handle_call(&mut self, duration: Duration, has_more_work: bool) {
        self.max_delay = match duration {
            _ if !has_more_work => Duration::ZERO,
            _ if duration < CALL_DURATIONS.start => (self.max_delay * 2 + DELAY_STEP).min(MAX_DELAY),
            _ if duration > CALL_DURATIONS.end => self.max_delay / 2,
            _ => self.max_delay,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_last_for_their_share_whatever_a_step_costs() {
        let mut pacer = TimerPacer::default();
        for cost_factor in [0.3, 1.0, 3.0, 0.5] {
            let mut duration = Duration::ZERO;
            for _ in 0..10 {
                duration = (DELAY_STEP + pacer.max_delay).mul_f64(cost_factor);
                pacer.handle_call(duration, true);
            }
            assert!(
                (CALL_DURATIONS.start..=CALL_DURATIONS.end).contains(&duration),
                "{cost_factor}: {duration:?}"
            );
        }
        pacer.handle_call(Duration::ZERO, false);
        assert_eq!(pacer.max_delay, Duration::ZERO);
    }
}
