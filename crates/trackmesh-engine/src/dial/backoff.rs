//! Redial delays.

use std::time::Duration;

const INITIAL_CEILING: Duration = Duration::from_millis(20);
/// Keeps close timeout + redial + convergence below half of the default retention (L4).
pub const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A session that lasts this long resets the backoff. Its duration already limits the dial rate, and
/// a further delay would waste the time for which an intermittent path works.
const STABLE_SESSION_DURATION: Duration = Duration::from_millis(500);
/// A dial to a closed port costs its host one reset, and the relay there is probably restarting.
pub const CLIENT_CLOSED_PORT_CEILING: Duration = Duration::from_millis(200);
/// Lets a restarted relay get its links before its clients' backlog fills its queues (`journal/catch-up.md`).
pub const RELAY_CLOSED_PORT_CEILING: Duration = Duration::from_millis(50);
/// How long those ceilings apply in one outage: the longest break that loses nothing.
const MAX_CLOSED_PORT_WAIT: Duration = Duration::from_secs(5);

/// The ceiling for a crowded relay while another has a session. Its clients' handshakes are spread over this time.
const CROWDED_RELAY_CEILING: Duration = Duration::from_secs(4);

/// Capped exponential backoff, with jitter from the first retry.
#[derive(Debug)]
pub struct Backoff {
    ceiling: Duration,
    closed_port_ceiling: Duration,
    /// The sum of the delays since the last stable session.
    total_delay: Duration,
    rng: fastrand::Rng,
}

impl Backoff {
    pub fn new(seed: u64, closed_port_ceiling: Duration) -> Self {
        Self {
            ceiling: INITIAL_CEILING,
            closed_port_ceiling,
            total_delay: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Shortens the next delay, because a dial has reached a host with no listener.
    pub fn handle_closed_port(&mut self) {
        if self.total_delay < MAX_CLOSED_PORT_WAIT {
            self.ceiling = self.ceiling.min(self.closed_port_ceiling);
        }
    }

    /// Lengthens the next delay to the longest.
    pub fn postpone_dial(&mut self) {
        self.ceiling = MAX_REDIAL_DELAY;
    }

    /// Returns the delay before a dial to a crowded relay that would only be a standby.
    pub fn draw_crowded_delay(&mut self) -> Duration {
        CROWDED_RELAY_CEILING.mul_f64(0.25 + 0.75 * self.rng.f64())
    }

    /// Returns the delay before the next dial. `session_duration` is zero after a failed dial.
    pub fn next_delay(&mut self, session_duration: Duration) -> Duration {
        if session_duration >= STABLE_SESSION_DURATION {
            (self.ceiling, self.total_delay) = (INITIAL_CEILING, Duration::ZERO);
        }
        let delay = self.ceiling.mul_f64(0.25 + 0.75 * self.rng.f64());
        self.ceiling = (self.ceiling * 2).min(MAX_REDIAL_DELAY);
        self.total_delay += delay;
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_a_closed_port_quickly_for_a_bounded_time_in_each_outage() {
        for ceiling in [CLIENT_CLOSED_PORT_CEILING, RELAY_CLOSED_PORT_CEILING] {
            let mut backoff = Backoff::new(1, ceiling);
            for _ in 0..2 {
                let mut elapsed = backoff.next_delay(STABLE_SESSION_DURATION);
                while elapsed < 2 * MAX_CLOSED_PORT_WAIT {
                    backoff.handle_closed_port();
                    let delay = backoff.next_delay(Duration::ZERO);
                    if elapsed < MAX_CLOSED_PORT_WAIT {
                        assert!(delay <= ceiling, "{delay:?} after {elapsed:?}");
                    } else if elapsed > MAX_CLOSED_PORT_WAIT + 2 * MAX_REDIAL_DELAY {
                        assert!(delay >= MAX_REDIAL_DELAY / 4, "{delay:?} after {elapsed:?}");
                    }
                    elapsed += delay;
                }
            }
        }
    }
}
