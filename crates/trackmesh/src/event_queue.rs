//! The bounded queue that carries events from the driver task to the application, in batches.

use std::future::poll_fn;
use std::sync::MutexGuard;
use std::task::Poll;
use std::time::Duration;

use smallvec::SmallVec;
use trackmesh_client_core::{CloseReason, Endpoint, PrefetchList, Timestamp};
use trackmesh_transport::read_clock;

use crate::Error;
use crate::driver::{Driver, Role, Shared, State};

/// The driver stops reading at this size, so further backlog stays in the relay's cache.
const MAX_QUEUED_BYTES: usize = 1024 * 1024;
/// About 100 small frames share one lock, and a slow application still frees room often.
const MAX_EVENT_BATCH_BYTES: usize = 32 * 1024;
/// Holds what a viewer receives in one write.
const MIN_BATCH_LENGTH: usize = 12;

/// An event, or the close of the session that carried the events before it.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum Notification<E> {
    /// An [`crate::Event`] or a [`crate::ListingEvent`].
    Event(E),
    /// The session closed without a refusal. The client reconnects and resumes.
    SessionClosed(CloseReason),
}

/// A state machine that produces events for the application.
pub(crate) trait EventSource: Endpoint + Send + 'static {
    type Event: Send;

    fn poll_event(&mut self) -> Option<Self::Event>;
    fn set_input_paused(&mut self, now: Timestamp, is_paused: bool);
    fn list_hot_memory(&mut self, _list: &mut PrefetchList) {}
    /// Returns the heap memory that `event` holds.
    fn count_heap_bytes(event: &Self::Event) -> usize;
}

struct Batch<E> {
    notifications: Vec<Notification<E>>,
    byte_count: usize,
    created_at: Timestamp,
}

/// The driver's end of the queue, with the state machine that fills it.
pub(crate) struct EventQueue<S: EventSource> {
    pub source: S,
    /// Oldest first. An application that keeps up leaves at most one.
    batches: SmallVec<[Batch<S::Event>; 1]>,
    queued_bytes: usize,
    /// The driver also stops reading while the oldest batch is this old, so that the relay sees the lag and can skip.
    max_age: Duration,
    /// That of the last driver step.
    now: Timestamp,
    /// The last value passed to `set_input_paused`.
    is_source_paused: bool,
    /// Set for a member of a group, which takes its events from `source` after each step. Only a close makes a batch.
    is_bypassed: bool,
}

impl<S: EventSource> EventQueue<S> {
    pub fn new(source: S) -> Self {
        Self {
            source,
            batches: SmallVec::new(),
            queued_bytes: 0,
            is_source_paused: false,
            is_bypassed: false,
            max_age: Duration::MAX,
            now: Timestamp::ZERO,
        }
    }

    pub fn with_max_lag(self, max_lag: Option<Duration>) -> Self {
        Self { max_age: max_lag.map_or(Duration::MAX, |max_lag| max_lag / 2), ..self }
    }

    /// Leaves the events in `source` for [`Self::move_notifications`], and never pauses the input.
    pub fn bypass_batches(self) -> Self {
        Self { is_bypassed: true, ..self }
    }

    /// Appends all notifications to `output`.
    #[inline]
    pub fn move_notifications(&mut self, output: &mut Vec<Notification<S::Event>>) {
        if !self.batches.is_empty() {
            output.extend(self.batches.drain(..).flat_map(|batch| batch.notifications));
            self.queued_bytes = 0;
        }
        while let Some(event) = self.source.poll_event() {
            output.push(Notification::Event(event));
        }
    }

    fn queue_events(&mut self) {
        while let Some(event) = self.source.poll_event() {
            let heap_bytes = S::count_heap_bytes(&event);
            self.push_notification(Notification::Event(event), heap_bytes);
        }
    }

    fn push_notification(&mut self, notification: Notification<S::Event>, heap_bytes: usize) {
        let byte_count = size_of_val(&notification) + heap_bytes;
        self.queued_bytes += byte_count;
        match self.batches.last_mut() {
            Some(batch)
                if batch.byte_count < MAX_EVENT_BATCH_BYTES
                    && self.now.duration_since(batch.created_at) <= self.max_age / 2 =>
            {
                batch.notifications.push(notification);
                batch.byte_count += byte_count;
            }
            _ => {
                let mut notifications = Vec::with_capacity(MIN_BATCH_LENGTH);
                notifications.push(notification);
                self.batches.push(Batch { notifications, byte_count, created_at: self.now });
            }
        }
    }
}

impl<S: EventSource> Role for EventQueue<S> {
    fn get_endpoint(&mut self) -> &mut impl Endpoint {
        &mut self.source
    }

    fn list_hot_memory(&mut self, list: &mut PrefetchList) {
        self.source.list_hot_memory(list);
    }

    fn finish_step(&mut self, now: Timestamp) -> bool {
        self.now = now;
        if self.is_bypassed {
            return false;
        }
        self.queue_events();
        if self.is_source_paused != self.is_input_paused() {
            self.is_source_paused = self.is_input_paused();
            self.source.set_input_paused(now, self.is_source_paused);
        }
        !self.batches.is_empty()
    }

    fn is_input_paused(&self) -> bool {
        !self.is_bypassed
            && (self.queued_bytes >= MAX_QUEUED_BYTES
                || self.batches.first().is_some_and(|batch| self.now > batch.created_at + self.max_age))
    }

    fn record_close(&mut self, reason: CloseReason) {
        self.queue_events();
        let heap_bytes = reason.detail.len();
        self.push_notification(Notification::SessionClosed(reason), heap_bytes);
    }
}

impl<S: EventSource> Shared<EventQueue<S>> {
    /// Calls `operation` and wakes the driver, which sends its output and queues its events.
    pub fn update_source<T>(&self, operation: impl FnOnce(&mut S, Timestamp) -> T) -> T {
        let mut state = self.lock();
        let result = operation(&mut state.role.source, read_clock());
        Self::unlock_and_wake_driver(state);
        result
    }
}

/// The application's end of the queue. It takes the lock only between batches.
pub(crate) struct EventReceiver<S: EventSource> {
    pub driver: Driver<EventQueue<S>>,
    batch: std::vec::IntoIter<Notification<S::Event>>,
}

impl<S: EventSource> EventReceiver<S> {
    pub fn new(driver: Driver<EventQueue<S>>) -> Self {
        Self { driver, batch: Default::default() }
    }

    /// Returns the next notification. A terminal error follows the last queued one.
    #[inline]
    pub fn try_receive_notification(&mut self) -> Result<Option<Notification<S::Event>>, Error> {
        if self.batch.len() == 0 {
            self.take_batch()?;
        }
        Ok(self.batch.next())
    }

    fn take_batch(&mut self) -> Result<(), Error> {
        self.batch = Default::default();
        let state = self.driver.shared.lock();
        if state.role.batches.is_empty() {
            return state.terminal_error.clone().map_or(Ok(()), Err);
        }
        self.batch = pop_batch(state).into_iter();
        Ok(())
    }

    pub async fn receive_notification(&mut self) -> Result<Notification<S::Event>, Error> {
        loop {
            if let Some(notification) = self.batch.next() {
                return Ok(notification);
            }
            self.batch = Default::default();
            // Lets a driver on this thread send heartbeats while the application works through a backlog.
            tokio::task::coop::consume_budget().await;
            let shared = &self.driver.shared;
            let batch = poll_fn(|context| match shared.lock() {
                mut state if state.role.batches.is_empty() => state.poll_progress(context).map(Err),
                state => Poll::Ready(Ok(pop_batch(state))),
            });
            self.batch = batch.await?.into_iter();
        }
    }

    pub async fn receive_event(&mut self) -> Result<S::Event, Error> {
        loop {
            if let Notification::Event(event) = self.receive_notification().await? {
                return Ok(event);
            }
        }
    }

    pub fn try_receive_event(&mut self) -> Result<Option<S::Event>, Error> {
        while let Some(notification) = self.try_receive_notification()? {
            if let Notification::Event(event) = notification {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }
}

/// Removes the oldest batch, and wakes the driver if that lets it read again.
fn pop_batch<S: EventSource>(mut state: MutexGuard<'_, State<EventQueue<S>>>) -> Vec<Notification<S::Event>> {
    let batch = state.role.batches.remove(0);
    state.role.queued_bytes -= batch.byte_count;
    if state.role.is_source_paused && !state.role.is_input_paused() {
        Shared::unlock_and_wake_driver(state);
    }
    batch.notifications
}
