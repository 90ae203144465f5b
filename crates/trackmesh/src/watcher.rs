//! The client that lists tracks.

use std::ops::Deref;
use std::sync::Arc;

use trackmesh_client_core::{Timestamp, WatcherCore};

use crate::driver::{Driver, Shared};
use crate::event_queue::{EventQueue, EventReceiver, EventSource};
use crate::{ClientOptions, Error, ListingEvent, Notification, PrefixSet};

/// Follows the live track paths below a set of prefixes, and receives no frames.
///
/// ```no_run
/// use trackmesh::{ClientOptions, ListingEvent, PrefixSet, Watcher};
///
/// # async fn run() -> Result<(), trackmesh::Error> {
/// let mut watcher = Watcher::connect(["127.0.0.1:4443"], ClientOptions::default()).await?;
/// watcher.set_interest(PrefixSet::all());
/// loop {
///     match watcher.receive_event().await? {
///         ListingEvent::Added { track, .. } => println!("+ {track}"),
///         ListingEvent::Removed { track, .. } => println!("- {track}"),
///         ListingEvent::Synced { .. } => return Ok(()),
///         _ => {}
///     }
/// }
/// # }
/// ```
pub struct Watcher {
    receiver: EventReceiver<WatcherCore>,
    handle: WatcherHandle,
}

/// Changes the prefixes and the token of a [`Watcher`] from any task or thread. Only `wait_for_close` waits.
#[derive(Clone)]
pub struct WatcherHandle {
    shared: Arc<Shared<EventQueue<WatcherCore>>>,
}

impl Watcher {
    /// Dials `relays` (`HOST:PORT`) in order, and returns once one answers. The interest set starts empty.
    pub async fn connect(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: ClientOptions,
    ) -> Result<Self, Error> {
        let create_role = |now, config| EventQueue::new(WatcherCore::new(now, config));
        let driver = Driver::start(relays, options, create_role).await?;
        Ok(Self {
            handle: WatcherHandle { shared: driver.shared.clone() },
            receiver: EventReceiver::new(driver),
        })
    }

    /// Returns a handle for other tasks. It does not keep the session open.
    pub fn handle(&self) -> WatcherHandle {
        self.handle.clone()
    }

    /// Waits for the next event. Cancel-safe. An error is terminal, and follows the last event.
    pub async fn receive_event(&mut self) -> Result<ListingEvent, Error> {
        self.receiver.receive_event().await
    }

    /// Returns the next event if one has arrived.
    pub fn try_receive_event(&mut self) -> Result<Option<ListingEvent>, Error> {
        self.receiver.try_receive_event()
    }

    /// Like [`receive_event`](Self::receive_event), and also reports the close of an active session.
    pub async fn receive_notification(&mut self) -> Result<Notification<ListingEvent>, Error> {
        self.receiver.receive_notification().await
    }

    /// Closes the sessions and waits for each close to be sent, which dropping does not.
    pub async fn close(self) {
        self.receiver.driver.close().await;
    }
}

impl Deref for Watcher {
    type Target = WatcherHandle;

    fn deref(&self) -> &WatcherHandle {
        &self.handle
    }
}

impl WatcherHandle {
    /// Replaces the set of watched prefixes.
    pub fn set_interest(&self, prefixes: PrefixSet) {
        self.shared.update_source(|core, now| core.set_interest(now, prefixes));
    }

    /// Like [`set_interest`](Self::set_interest), but follows renewals of the token: it omits what a renewed token does
    /// not grant, and requests that again when a later one does.
    pub fn set_granted_interest(&self, prefixes: PrefixSet) {
        self.shared.update_source(|core, now| core.set_granted_interest(now, prefixes));
    }

    /// Keeps the watched prefixes until a relay accepts a renewed token, and then watches the whole grant of each.
    /// A later [`set_interest`](Self::set_interest) ends that.
    pub fn follow_grants(&self) {
        self.shared.update_source(|core, _| core.follow_grants());
    }

    /// Requests [`ListingEvent::SourceChanged`]. Call it before [`set_interest`](Self::set_interest).
    pub fn enable_source_events(&self) {
        self.shared.update_source(|core, _| core.enable_source_events());
    }

    /// Waits until the watcher has been closed or dropped, and its sessions have ended.
    pub async fn wait_for_close(&self) {
        let _ = self.shared.wait_until(|_| None::<()>).await;
    }

    /// Replaces the token, on every session. A relay that refuses it gets the previous one.
    pub fn renew_token(&self, token: impl Into<String>) -> Result<(), Error> {
        Ok(self.shared.update_source(|core, now| core.renew_token(now, token.into()))?)
    }
}

impl EventSource for WatcherCore {
    type Event = ListingEvent;

    fn poll_event(&mut self) -> Option<ListingEvent> {
        self.poll_event()
    }

    fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.set_input_paused(now, is_paused);
    }

    fn count_heap_bytes(event: &ListingEvent) -> usize {
        match event {
            ListingEvent::Added { track: path, .. }
            | ListingEvent::Removed { track: path, .. }
            | ListingEvent::Synced { prefix: path, .. } => path.as_str().len(),
            _ => 0,
        }
    }
}
