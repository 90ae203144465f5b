//! The process's monotonic clock.

use std::sync::LazyLock;
use std::time::Instant;

use trackmesh_proto::Timestamp;

static CLOCK_ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the time on the process's monotonic clock.
pub fn read_clock() -> Timestamp {
    Timestamp::ZERO + CLOCK_ZERO.elapsed()
}

/// Returns the instant at which [`read_clock`] reaches `timestamp`.
pub fn to_instant(timestamp: Timestamp) -> Instant {
    *CLOCK_ZERO + timestamp.duration_since(Timestamp::ZERO)
}
