//! The process's monotonic clock.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use trackmesh_engine::Timestamp;

static CLOCK_ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the time on the process's monotonic clock.
pub fn read_clock() -> Timestamp {
    Timestamp::ZERO + CLOCK_ZERO.elapsed()
}

/// Returns the instant at which [`read_clock`] reaches `timestamp`.
pub fn to_instant(timestamp: Timestamp) -> Instant {
    *CLOCK_ZERO + timestamp.duration_since(Timestamp::ZERO)
}

/// Returns the CPU time of the calling thread. Where the system does not tell it, all time counts.
pub fn read_thread_cpu_time() -> Duration {
    #[cfg(target_os = "linux")]
    if let Ok(time) = nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now() {
        return time.into();
    }
    CLOCK_ZERO.elapsed()
}
