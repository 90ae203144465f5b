//! Trace time on the monotonic clock.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use trackmesh_trace::Micros;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TraceClock {
    zero: Instant,
}

impl TraceClock {
    /// Returns the clock whose zero is `start_time`. Later steps of the wall clock do not move it.
    pub fn new(start_time: SystemTime) -> Self {
        let zero = match start_time.elapsed() {
            Ok(elapsed) => Instant::now() - elapsed,
            Err(remaining) => Instant::now() + remaining.duration(),
        };
        Self { zero }
    }

    /// Returns the trace time, which is 0 until the start.
    #[inline]
    pub fn now(self) -> Micros {
        self.zero.elapsed().as_micros() as Micros
    }

    /// Returns the Unix time of trace time 0 in microseconds, by this host's wall clock.
    pub fn compute_unix_start(self) -> i64 {
        (UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros - self.now()) as i64
    }

    pub fn to_instant(self, time: Micros) -> Instant {
        self.zero + Duration::from_micros(time)
    }

    pub async fn sleep_until(self, time: Micros) {
        wait_until(self.to_instant(time).into()).await;
    }
}

/// Unlike Tokio's `sleep_until`, does not wait for the next timer tick if `deadline` has just passed.
pub(crate) async fn wait_until(deadline: tokio::time::Instant) {
    if deadline > tokio::time::Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}
