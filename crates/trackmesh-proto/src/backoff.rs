//! Redial delays.

use std::time::Duration;

use crate::{CloseCode, Timers};

const INITIAL_CEILING: Duration = Duration::from_millis(20);
/// Keeps close timeout + redial + convergence below half of the default retention (L4).
pub(crate) const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A session that lasts this long resets the backoff. Its duration already limits the dial rate, and
/// a further delay would waste the time for which an intermittent path works.
const STABLE_SESSION_DURATION: Duration = Duration::from_millis(500);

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
    rng: fastrand::Rng,
}

impl Backoff {
    pub fn new(seed: u64) -> Self {
        Self { ceiling: INITIAL_CEILING, rng: fastrand::Rng::with_seed(seed) }
    }

    /// Returns the delay before the next dial. `session_duration` is zero after a failed dial.
    pub fn next_delay(&mut self, session_duration: Duration) -> Duration {
        if session_duration >= STABLE_SESSION_DURATION {
            self.ceiling = INITIAL_CEILING;
        }
        let delay = self.ceiling.mul_f64(0.25 + 0.75 * self.rng.f64());
        self.ceiling = (self.ceiling * 2).min(MAX_REDIAL_DELAY);
        delay
    }
}
