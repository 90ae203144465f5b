//! Logging, signals and process limits that the relay, the gateway and the commands share.
//!
//! This crate has no stable interface.

mod cache_monitor;
mod log_queue;
mod rate_limit;
mod redaction;
mod reload_status;
mod signals;

use std::io;

pub use cache_monitor::monitor_cache;
pub use log_queue::{LogWriter, flush_log, get_dropped_log_line_count, write_final_line};
#[doc(hidden)]
pub use rate_limit::RateLimiter;
pub use redaction::{redact_tokens, redact_urls};
pub use reload_status::{ReloadTarget, has_reload_failed, report_reload, set_reload_failed};
pub use signals::{Signal, Signals};

/// Raises the soft `RLIMIT_NOFILE` to the hard limit, and returns it.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot raise the descriptor limit: {error}")))
}

/// Returns how many of `descriptor_limit` descriptors established sessions may take. The others are for handshakes,
/// dials, the admin API, reloads and threads.
pub fn count_session_descriptors(descriptor_limit: u64) -> usize {
    const FIXED_RESERVE: u64 = 24;
    (descriptor_limit / 4 * 3).saturating_sub(FIXED_RESERVE).max(1).try_into().unwrap_or(usize::MAX)
}
