//! The task that connects one client state machine to its relays.
//!
//! `reconnect` executes the dial policy, `session_set` moves the bytes of each `session`, and `shared` holds
//! the state machine behind the lock through which the application reaches it.

mod dialler;
mod reactor;
mod reconnect;
mod session;
mod session_set;
mod shared;

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use reactor::TokioReactor;
pub(crate) use reactor::{Reactor, ReactorSocket};
pub(crate) use reconnect::Reconnector;
pub(crate) use shared::{Shared, State};
use trackmesh_client_core::{ClientConfig, CloseReason, Endpoint, PrefetchList, Timestamp};

use crate::{ClientOptions, Error};

/// A client state machine, with the part of driving it that depends on the kind of client.
pub(crate) trait Role: Send + 'static {
    fn get_endpoint(&mut self) -> &mut impl Endpoint;

    /// Adds the allocations that the next input will probably access to `list`.
    fn list_hot_memory(&mut self, _list: &mut PrefetchList) {}

    /// Ends one step of the driver. Returns whether a waiting application may be able to continue.
    fn finish_step(&mut self, now: Timestamp) -> bool;

    /// Returns whether the driver must stop reading until the application catches up.
    fn is_input_paused(&self) -> bool;

    /// Records the close of an active session, after which the driver reconnects.
    fn record_close(&mut self, reason: CloseReason);
}

/// Owns a driver task. Dropping it closes the sessions and ends the task.
pub(crate) struct Driver<R: Role> {
    pub shared: Arc<Shared<R>>,
}

impl<R: Role> Driver<R> {
    /// Spawns the task, and waits until a relay has accepted the first session.
    pub async fn start(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: ClientOptions,
        create_role: impl FnOnce(Timestamp, ClientConfig) -> R,
    ) -> Result<Self, Error> {
        let mut reconnector = Reconnector::new(relays, &options, create_role, TokioReactor::new())?;
        let driver = Self { shared: reconnector.shared.clone() };
        tokio::spawn(poll_fn(move |context| reconnector.poll_driver(context)));
        driver.shared.wait_until(|state| state.has_connected.then_some(())).await?;
        Ok(driver)
    }

    /// Closes the sessions, and waits until the task has ended.
    pub async fn close(&self) {
        self.shared.request_close();
        let _ = self.shared.wait_until(|_| None::<()>).await;
    }
}

impl<R: Role> Drop for Driver<R> {
    fn drop(&mut self) {
        self.shared.request_close();
    }
}

/// Returns a seed derived from the operating system's entropy, so that hosts never share one.
pub(crate) fn generate_seed() -> u64 {
    RandomState::new().hash_one(())
}
