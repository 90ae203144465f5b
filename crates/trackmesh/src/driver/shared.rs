//! The state that the application and the driver task share. No I/O happens under its lock.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use tokio::sync::Notify;
use trackmesh_client_core::{Endpoint, SessionId, Timestamp};
use trackmesh_transport::read_clock;

use super::Role;
use crate::Error;

pub(crate) struct Shared<R> {
    state: Mutex<State<R>>,
    /// Wakes the application's calls of `wait_until`.
    progress: Notify,
}

pub(crate) struct State<R> {
    pub role: R,
    /// Set when the driver task ends.
    pub terminal_error: Option<Error>,
    pub has_connected: bool,
    pub(super) is_close_requested: bool,
    /// The sessions that `poll_writable` has returned, and for which `poll_output` has not yet reported `Idle`.
    pub(super) writable: Vec<SessionId>,
    /// The last step left timers due, such as that of undecoded input. They run before the next read.
    pub(super) is_timeout_due: bool,
    /// The time until which the driver sleeps.
    deadline: Timestamp,
    driver_waker: Option<Waker>,
    /// Whether a call of `wait_until` has begun to wait since `progress` was last notified.
    has_waiters: bool,
    /// That of the one task which receives events. It needs no list of waiters.
    receiver_waker: Option<Waker>,
}

impl<R: Role> State<R> {
    /// Returns the terminal error, or else lets the next progress wake the one task that receives events.
    pub fn poll_progress(&mut self, context: &Context<'_>) -> Poll<Error> {
        if let Some(error) = &self.terminal_error {
            return Poll::Ready(error.clone());
        }
        self.receiver_waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        Poll::Pending
    }

    /// Returns whether another session has become writable.
    pub(super) fn collect_writable(&mut self, now: Timestamp) -> bool {
        let old_length = self.writable.len();
        self.writable.extend(std::iter::from_fn(|| self.role.get_endpoint().poll_writable(now)));
        self.writable.len() > old_length
    }

    pub(super) fn run_timers(&mut self, now: Timestamp) {
        let endpoint = self.role.get_endpoint();
        if endpoint.poll_timeout() <= now {
            endpoint.handle_timeout(now);
        }
    }
}

impl<R: Role> Shared<R> {
    pub(super) fn new(role: R) -> Self {
        let state = State {
            role,
            terminal_error: None,
            has_connected: false,
            is_close_requested: false,
            writable: Vec::new(),
            is_timeout_due: false,
            deadline: Timestamp::ZERO,
            driver_waker: None,
            has_waiters: false,
            receiver_waker: None,
        };
        Self { state: Mutex::new(state), progress: Notify::new() }
    }

    /// Locks the state. A change to the state machine must also wake the driver.
    pub fn lock(&self) -> MutexGuard<'_, State<R>> {
        // Destructors lock too, and must not panic a second time.
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Calls `operation` with the current time, and wakes the driver only if that gave it work.
    pub fn update<T>(&self, operation: impl FnOnce(&mut State<R>, Timestamp) -> T) -> T {
        let mut state = self.lock();
        // Reading the clock under the lock keeps `now` monotonic across threads.
        let now = read_clock();
        let result = operation(&mut state, now);
        let has_new_output = state.collect_writable(now);
        if has_new_output || state.role.get_endpoint().poll_timeout() < state.deadline {
            Self::unlock_and_wake_driver(state);
        }
        result
    }

    pub fn unlock_and_wake_driver(mut state: MutexGuard<'_, State<R>>) {
        let waker = state.driver_waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Waits until `poll` returns a value, or the driver has ended. Cancel-safe.
    pub async fn wait_until<T>(&self, mut poll: impl FnMut(&mut State<R>) -> Option<T>) -> Result<T, Error> {
        loop {
            // `Notified` observes every `notify_waiters` after its creation, even before it is polled.
            let progress = {
                let mut state = self.lock();
                if let Some(result) =
                    poll(&mut state).map(Ok).or_else(|| state.terminal_error.clone().map(Err))
                {
                    return result;
                }
                state.has_waiters = true;
                self.progress.notified()
            };
            progress.await;
        }
    }

    /// Ends one step of the driver: unlocks `state` and wakes the application. Returns when the next step is due.
    pub(super) fn finish_step(
        &self,
        mut state: MutexGuard<'_, State<R>>,
        now: Timestamp,
        context: &Context<'_>,
    ) -> Timestamp {
        let has_progress = state.role.finish_step(now);
        // The driver is a spawned task or a member of a group, so its waker never changes.
        state.driver_waker.get_or_insert_with(|| context.waker().clone());
        let deadline = state.role.get_endpoint().poll_timeout();
        (state.deadline, state.is_timeout_due) = (deadline, deadline <= now);
        if has_progress {
            self.unlock_and_wake_application(state);
        }
        deadline
    }

    pub(super) fn unlock_and_wake_application(&self, mut state: MutexGuard<'_, State<R>>) {
        let (has_waiters, receiver_waker) =
            (std::mem::take(&mut state.has_waiters), state.receiver_waker.take());
        drop(state);
        if has_waiters {
            self.progress.notify_waiters();
        }
        if let Some(waker) = receiver_waker {
            waker.wake();
        }
    }

    pub fn request_close(&self) {
        let mut state = self.lock();
        state.is_close_requested = true;
        Self::unlock_and_wake_driver(state);
    }
}
