//! Logging whose volume a peer cannot drive.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(10);

/// Logs through the `tracing` macro `$level`, at most `$max_count` times in 10 s from this call site.
/// The first line after dropped ones has their number in the field `suppressed_count`.
///
/// Pass a peer's text as a `&str` field, which both log formats quote and escape.
#[macro_export]
macro_rules! log_limited {
    ($level:ident, $max_count:expr, $($fields:tt)+) => {{
        static LIMITER: $crate::RateLimiter = $crate::RateLimiter::new($max_count);
        if let Some(count) = LIMITER.admit_line(std::time::Instant::now()) {
            tracing::$level!(suppressed_count = std::num::NonZeroU64::new(count), $($fields)+);
        }
    }};
}

/// The state of one call site of [`log_limited`].
pub struct RateLimiter {
    max_count: u32,
    window: Mutex<Window>,
}

struct Window {
    end: Option<Instant>,
    admitted_count: u32,
    suppressed_count: u64,
}

impl RateLimiter {
    pub const fn new(max_count: u32) -> Self {
        Self { max_count, window: Mutex::new(Window { end: None, admitted_count: 0, suppressed_count: 0 }) }
    }

    /// Returns `None` to drop the line, or the number of lines dropped since the last admitted one.
    pub fn admit_line(&self, now: Instant) -> Option<u64> {
        let mut window = self.window.lock();
        if window.end.is_none_or(|end| end <= now) {
            window.end = Some(now + WINDOW);
            window.admitted_count = 0;
        }
        if window.admitted_count == self.max_count {
            window.suppressed_count += 1;
            return None;
        }
        window.admitted_count += 1;
        Some(std::mem::take(&mut window.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_dropped_lines_in_the_next_window() {
        let (limiter, start) = (RateLimiter::new(2), Instant::now());
        let admissions = [0, 1, 2, 9, 10, 11, 12].map(|s| limiter.admit_line(start + Duration::from_secs(s)));
        assert_eq!(admissions, [Some(0), Some(0), None, None, Some(2), Some(0), None]);
    }
}
