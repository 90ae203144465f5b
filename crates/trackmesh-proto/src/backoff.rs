//! Redial delays.

use std::time::Duration;

use crate::{CloseCode, Timers};

const INITIAL_CEILING: Duration = Duration::from_millis(20);
/// Keeps close timeout + redial + convergence below half of the default retention (L4).
pub(crate) const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A session that lasts this long resets the backoff. Its duration already limits the dial rate, and
/// a further delay would waste the time for which an intermittent path works.
const STABLE_SESSION_DURATION: Duration = Duration::from_millis(500);
/// A dial to a closed port costs its host one reset, and the relay there is probably restarting.
const CLOSED_PORT_CEILING: Duration = Duration::from_millis(200);
/// Lasts about 5 s, the longest break that loses nothing.
const MAX_CLOSED_PORT_DIALS: u32 = 40;

/// Returns how long a client dials one relay before it dials the next beside it (L1). `last_close` is why
/// its last established session closed.
///
/// The long delay respects the order of the relays. After a timeout, any relay that answers is better
/// than waiting: it may work only until the silent one recovers.
pub fn select_fallback_delay(last_close: Option<CloseCode>, timers: &Timers) -> Duration {
    if last_close.is_some_and(CloseCode::is_timeout) {
        timers.heartbeat_interval
    } else {
        timers.unusable_timeout
    }
}

/// Capped exponential backoff, with jitter from the first retry.
#[derive(Debug)]
pub struct Backoff {
    ceiling: Duration,
    closed_port_count: u32,
    rng: fastrand::Rng,
}

impl Backoff {
    pub fn new(seed: u64) -> Self {
        Self { ceiling: INITIAL_CEILING, closed_port_count: 0, rng: fastrand::Rng::with_seed(seed) }
    }

    /// Shortens the next delay, because a dial has reached a host with no listener.
    pub fn handle_closed_port(&mut self) {
        if self.closed_port_count < MAX_CLOSED_PORT_DIALS {
            self.closed_port_count += 1;
            self.ceiling = self.ceiling.min(CLOSED_PORT_CEILING);
        }
    }

    /// Returns the delay before the next dial. `session_duration` is zero after a failed dial.
    pub fn next_delay(&mut self, session_duration: Duration) -> Duration {
        if session_duration >= STABLE_SESSION_DURATION {
            (self.ceiling, self.closed_port_count) = (INITIAL_CEILING, 0);
        }
        let delay = self.ceiling.mul_f64(0.25 + 0.75 * self.rng.f64());
        self.ceiling = (self.ceiling * 2).min(MAX_REDIAL_DELAY);
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_a_closed_port_quickly_for_a_bounded_time_in_each_outage() {
        let mut backoff = Backoff::new(1);
        for _ in 0..2 {
            let delays: [_; 50] = std::array::from_fn(|_| {
                backoff.handle_closed_port();
                backoff.next_delay(Duration::ZERO)
            });
            assert!(delays[..40].iter().all(|delay| *delay <= CLOSED_PORT_CEILING), "{delays:?}");
            assert!(delays[42..].iter().all(|delay| *delay >= MAX_REDIAL_DELAY / 4), "{delays:?}");
            assert!(backoff.next_delay(STABLE_SESSION_DURATION) <= INITIAL_CEILING);
        }
    }
}
