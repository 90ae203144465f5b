//! Whether the process runs on older content than its files have.

use std::sync::atomic::{AtomicBool, Ordering};

/// What a process reads again. Each succeeds or fails by itself.
#[derive(Clone, Copy, Debug)]
pub enum ReloadTarget {
    /// The files that are read on SIGHUP.
    Configuration,
    /// A gateway's certificate files, which it polls.
    Certificate,
    /// `--token-file`, which a client polls.
    Token,
    /// The reading of that file, whatever its content.
    TokenRead,
    /// The relays' answer to a gateway's new token.
    TokenRenewal,
}

/// Indexed by [`ReloadTarget`].
static HAS_FAILED: [AtomicBool; 5] = [const { AtomicBool::new(false) }; _];

pub fn set_reload_failed(target: ReloadTarget, has_failed: bool) {
    HAS_FAILED[target as usize].store(has_failed, Ordering::Relaxed);
}

/// Returns whether the last reload of any [`ReloadTarget`] has failed.
pub fn has_reload_failed() -> bool {
    HAS_FAILED.iter().any(|has_failed| has_failed.load(Ordering::Relaxed))
}

/// Logs the `errors` of a reload on SIGHUP, and records its outcome. Returns whether it has succeeded.
pub fn report_reload(errors: impl IntoIterator<Item = impl Into<anyhow::Error>>) -> bool {
    let errors = Vec::from_iter(errors.into_iter().map(|error| format!("{:#}", error.into())));
    set_reload_failed(ReloadTarget::Configuration, !errors.is_empty());
    for error in &errors {
        tracing::error!(error, "reload failed; keeping the last good configuration of this file");
    }
    errors.is_empty()
}
