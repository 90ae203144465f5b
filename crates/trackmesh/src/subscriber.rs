//! The client that receives tracks.

use std::ops::{Deref, Range};
use std::sync::Arc;

use trackmesh_client_core::{ClientConfig, PrefetchList, SubscriberCore, Timestamp};
use trackmesh_transport::read_clock;

use crate::driver::{Driver, Shared};
use crate::event_queue::{EventQueue, EventReceiver, EventSource};
use crate::{
    ClientOptions, Epoch, Error, Event, Metrics, Notification, Path, Prefix, PrefixSet, SessionStatus,
};

/// Receives the tracks below a set of prefixes, as one ordered stream of [`Event`]s.
///
/// It dereferences to [`SubscriberHandle`], which has the methods that edit the interest set. An
/// application that falls 1 MiB, or half of its `max_lag`, behind stops the reading of the socket.
/// It loses nothing unless it lags by `max_lag`, and then receives an [`Event::Gap`].
pub struct Subscriber {
    receiver: EventReceiver<SubscriberCore>,
    handle: SubscriberHandle,
}

/// Edits the interest set of a [`Subscriber`] from any task or thread. No method waits.
#[derive(Clone)]
pub struct SubscriberHandle {
    pub(crate) shared: Arc<Shared<EventQueue<SubscriberCore>>>,
}

impl Subscriber {
    /// Dials `relays` (`HOST:PORT`) in order, and returns once one answers. The interest set starts empty.
    pub async fn connect(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: ClientOptions,
    ) -> Result<Self, Error> {
        let create_role = |now, config: ClientConfig| {
            let max_lag = config.max_lag;
            EventQueue::new(SubscriberCore::new(now, config)).with_max_lag(max_lag)
        };
        let driver = Driver::start(relays, options, create_role).await?;
        Ok(Self {
            handle: SubscriberHandle { shared: driver.shared.clone() },
            receiver: EventReceiver::new(driver),
        })
    }

    /// Returns a handle for other tasks. It does not keep the session open.
    pub fn handle(&self) -> SubscriberHandle {
        self.handle.clone()
    }

    /// Waits for the next event. Cancel-safe. An error is terminal, and follows the last event.
    pub async fn receive_event(&mut self) -> Result<Event, Error> {
        self.receiver.receive_event().await
    }

    /// Returns the next event if one has arrived.
    pub fn try_receive_event(&mut self) -> Result<Option<Event>, Error> {
        self.receiver.try_receive_event()
    }

    /// Like [`receive_event`](Self::receive_event), and also reports the close of an active session.
    pub async fn receive_notification(&mut self) -> Result<Notification<Event>, Error> {
        self.receiver.receive_notification().await
    }

    /// Returns the next notification if one has arrived.
    pub fn try_receive_notification(&mut self) -> Result<Option<Notification<Event>>, Error> {
        self.receiver.try_receive_notification()
    }

    /// Closes the sessions and waits for each close to be sent, which dropping does not.
    pub async fn close(self) {
        self.receiver.driver.close().await;
    }
}

impl Deref for Subscriber {
    type Target = SubscriberHandle;

    fn deref(&self) -> &SubscriberHandle {
        &self.handle
    }
}

impl SubscriberHandle {
    /// Replaces the interest set. Returns the `edit_id` of the matching [`Event::EditApplied`].
    pub fn set_interest(&self, prefixes: PrefixSet) -> u64 {
        self.shared.update_source(|core, now| core.set_interest(now, prefixes))
    }

    /// Like [`set_interest`](Self::set_interest), but follows renewals of the token: it omits what a renewed token does
    /// not grant, and requests that again when a later one does.
    pub fn set_granted_interest(&self, prefixes: PrefixSet) {
        self.shared.update_source(|core, now| core.set_granted_interest(now, prefixes));
    }

    /// Adds `prefix`, which replaces the prefixes within it. Returns the `edit_id`.
    pub fn add_prefix(&self, prefix: Prefix) -> u64 {
        self.modify_interest(|prefixes| _ = prefixes.insert(prefix))
    }

    /// Removes `prefix` and the prefixes within it. A wider prefix stays. Returns the `edit_id`.
    pub fn remove_prefix(&self, prefix: &Prefix) -> u64 {
        self.modify_interest(|prefixes| _ = prefixes.remove_within(prefix))
    }

    /// Replaces the prefix `from` by the track `to` when that next starts a group, such as to change the rendition.
    /// `from` runs until then, and no cached frame of `to` is delivered. Returns the `switch_id` of the one
    /// [`Event::Switched`] or [`Event::SwitchFailed`] that answers it.
    ///
    /// An edit cancels the switch unless it keeps `from` and does not overlap `to`. A raw edit always does.
    /// Like [`set_interest`](Self::set_interest), it ends [`set_granted_interest`](Self::set_granted_interest).
    pub fn switch_track(&self, from: Prefix, to: Path) -> u64 {
        self.shared.update_source(|core, now| core.switch_track(now, from, to))
    }

    /// Sends an edit unchecked. An invalid one ends in [`Error::Refused`]. Returns the `edit_id`.
    pub fn request_raw_edit(&self, remove: Vec<Prefix>, add: Vec<Prefix>) -> u64 {
        self.shared.update_source(|core, now| core.request_raw_edit(now, remove, add))
    }

    /// Requests past `groups` of an epoch that the interest set covers, up to its open group. Live delivery
    /// continues. Returns the `fetch_id` of the one [`Event::Fetched`] that answers it.
    pub fn request_groups(&self, track: Path, epoch: Epoch, groups: Range<u64>) -> u64 {
        self.shared.update_source(|core, now| core.request_groups(now, track, epoch, groups))
    }

    /// For the gateway: a group that had closed `max_age` ago counts as expired.
    #[doc(hidden)]
    pub fn request_recent_groups(
        &self,
        track: Path,
        epoch: Epoch,
        groups: std::ops::Range<u64>,
        max_age: Option<std::time::Duration>,
    ) -> u64 {
        self.shared
            .update_source(|core, now| core.request_recent_groups(now, (track, epoch), groups, max_age))
    }

    /// Returns the epochs of a covered `track` that [`request_groups`](Self::request_groups) can name, with their sources.
    pub fn list_epochs(&self, track: &Path) -> Vec<(Epoch, crate::Source)> {
        self.shared.lock().role.source.list_epochs(track)
    }

    /// Returns the interest set after all requested edits and all completed switches.
    pub fn get_requested_interest(&self) -> PrefixSet {
        self.shared.lock().role.source.build_editable_interest()
    }

    /// Returns the least `max_client_prefixes` of the connected relays, or `None` without a session.
    /// A larger interest set ends in [`Error::Refused`].
    pub fn get_max_prefixes(&self) -> Option<usize> {
        self.shared.lock().role.source.get_max_prefixes()
    }

    /// Returns the previous token while some relay has refused the newest, and none has accepted it.
    pub fn get_fallback_token(&self) -> Option<String> {
        self.shared.lock().role.source.get_fallback_token().map(Into::into)
    }

    /// Replaces the token, on every session. A relay that refuses it gets the previous one.
    pub fn renew_token(&self, token: impl Into<String>) -> Result<(), Error> {
        Ok(self.shared.update_source(|core, now| core.renew_token(now, token.into()))?)
    }

    /// Returns this end's view of the active session, or `None` while reconnecting.
    pub fn get_session_status(&self) -> Option<SessionStatus> {
        self.shared.lock().role.source.get_session_status(read_clock())
    }

    /// Returns totals over all sessions.
    pub fn get_metrics(&self) -> Metrics {
        self.shared.lock().role.source.get_metrics()
    }

    fn modify_interest(&self, modify: impl FnOnce(&mut PrefixSet)) -> u64 {
        self.shared.update_source(|core, now| {
            let mut prefixes = core.build_editable_interest();
            modify(&mut prefixes);
            core.set_interest(now, prefixes)
        })
    }
}

impl EventSource for SubscriberCore {
    type Event = Event;

    fn poll_event(&mut self) -> Option<Event> {
        self.poll_event()
    }

    fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.set_input_paused(now, is_paused);
    }

    fn list_hot_memory(&mut self, list: &mut PrefetchList) {
        self.list_hot_memory(list);
    }

    fn count_heap_bytes(event: &Event) -> usize {
        match event {
            Event::Frame(frame) => frame.payload.len(),
            Event::Fetched { result: Ok(frames), .. } => {
                frames.iter().map(|frame| size_of_val(frame) + frame.payload.len()).sum()
            }
            Event::EditApplied { prefixes, .. } | Event::Switched { prefixes, .. } => {
                prefixes.len() * size_of::<Prefix>()
            }
            _ => 0,
        }
    }
}
