//! Starts and observes `trackmesh` processes. Dropping a value kills its process.

mod client;
mod client_pair;
mod credentials;
mod history;
#[cfg(target_os = "linux")]
mod hub_name;
mod list_server;
mod process;
mod relay;

use std::time::{Duration, Instant};

pub use client::{JsonPublisher, JsonSubscriber, spawn_synthetic_publisher};
pub use client_pair::{Clients, TRACKS};
pub use credentials::{ConfigDirectory, Issuer, TLS_SETTINGS};
#[cfg(target_os = "linux")]
pub use hub_name::HubName;
pub use list_server::ListServer;
pub use process::{Output, Process, run_command};
pub use relay::{Relay, ReservedAddress, reload_relay, start_chain, wait_for_agreement};

/// Bounds every wait. Only a failing test reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls `condition` until it holds. Panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

/// Polls until `poll` returns a value. Panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout after {TIMEOUT:?}: {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}
