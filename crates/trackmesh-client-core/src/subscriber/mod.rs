//! The clients that have an interest set: a requester, its store, and what turns them into events.

mod coverage;
mod delivery;
mod epochs;
mod event;
mod event_queue;
mod first_dials;
mod group_fetches;
mod inbound_tracks;
mod interest;
mod lost_relays;
mod recalls;
mod rewind;
mod role;
mod source_selector;
mod source_states;
mod subscriptions;
mod tombstones;
mod track_switch;
mod watcher;

pub use self::event::{EndReason, Event, Frame, Gap, ListingEvent};
pub use self::group_fetches::FetchError;
use self::role::Receiver;
pub use self::source_states::SourceState;
use self::subscriptions::Subscriber;
pub use self::track_switch::SwitchError;
use self::track_switch::SwitchFilter;
pub use self::watcher::WatcherCore;
use crate::cache::PrefetchList;
use crate::client::{TokenSizeError, check_token};
use crate::context::Context;
use crate::engine::{Engine, implement_endpoint};
use crate::status::{Metrics, SessionStatus};
use crate::wire::Edit;
use crate::{ClientConfig, Epoch, Path, Prefix, PrefixSet, Scope, Timestamp};

/// The state machine of a subscriber.
pub struct SubscriberCore(Engine<Receiver<Subscriber>>);

implement_endpoint!(SubscriberCore);

/// Calls `update` if a switch is in progress. The edits that result precede any later one.
fn update_switches(
    client: &mut Receiver<Subscriber>,
    context: &mut Context,
    update: impl FnOnce(&mut SwitchFilter),
) {
    if let Some(filter) = &mut client.get_consumer_mut().switch_filter {
        update(filter);
        client.advance_switches(context);
    }
}

impl SubscriberCore {
    pub fn new(now: Timestamp, config: ClientConfig) -> Self {
        let (rewind, mut engine) =
            (rewind::Rewind::new(config.rewind), Receiver::<Subscriber>::build_engine(now, config));
        engine.role.get_consumer_mut().rewind = rewind;
        Self(engine)
    }

    /// Replaces the interest set. Returns the `edit_id` of the matching `EditApplied`.
    pub fn set_interest(&mut self, now: Timestamp, mut prefixes: PrefixSet) -> u64 {
        self.0.update(now, |client, node| {
            update_switches(client, &mut node.context, |filter| filter.merge_interest(&mut prefixes));
            client.set_interest(&mut node.context, &prefixes)
        })
    }

    /// Replaces the prefix `from` by the track `to` when that next starts a group. Returns the `switch_id` of the
    /// matching `Switched` or `SwitchFailed`.
    pub fn switch_track(&mut self, now: Timestamp, from: Path, to: Path) -> u64 {
        self.0.update(now, |client, node| {
            update_switches(client, &mut node.context, |filter| filter.cancel_switch_from(&from));
            // A cancellation without a session has ended tracks at once.
            client.advance_switches(&mut node.context);
            let (requested, max_prefixes) =
                (client.get_requested_interest().clone(), client.client.get_max_prefixes());
            let (subscriber, inbound_tracks) = client.get_consumer_and_inbound_tracks();
            subscriber.last_switch_id += 1;
            let (switch_id, old_epochs) =
                (subscriber.last_switch_id, subscriber.list_started_epochs(inbound_tracks, &from));
            let filter = subscriber.get_switch_filter();
            filter.start_switch(
                node.context.now,
                switch_id,
                [from, to],
                old_epochs,
                (&requested, max_prefixes),
            );
            switch_id
        })
    }

    /// Requests the part of `prefixes` that the last renewed token grants, and again after each renewal.
    pub fn set_granted_interest(&mut self, now: Timestamp, prefixes: PrefixSet) {
        self.0.update(now, |client, node| {
            update_switches(client, &mut node.context, SwitchFilter::cancel_all_switches);
            client.set_granted_interest(&mut node.context, prefixes)
        });
    }

    /// Sends an edit to the relay unchecked. Returns the `edit_id` of the matching `EditApplied`.
    pub fn request_raw_edit(&mut self, now: Timestamp, remove: Vec<Prefix>, add: Vec<Prefix>) -> u64 {
        self.0.update(now, |client, node| {
            update_switches(client, &mut node.context, SwitchFilter::cancel_all_switches);
            client.request_edit(&mut node.context, Edit { remove, add, ..Edit::new(Scope::ANY) })
        })
    }

    /// Requests the complete groups among `groups` of a covered epoch. Returns the `fetch_id` of the matching `Fetched`.
    pub fn request_groups(
        &mut self,
        now: Timestamp,
        track: Path,
        epoch: Epoch,
        groups: std::ops::Range<u64>,
    ) -> u64 {
        self.request_recent_groups(now, (track, epoch), groups, None)
    }

    /// Like [`Self::request_groups`], but a group that had closed `max_age` ago counts as expired.
    pub fn request_recent_groups(
        &mut self,
        now: Timestamp,
        (track, epoch): (Path, Epoch),
        groups: std::ops::Range<u64>,
        max_age: Option<std::time::Duration>,
    ) -> u64 {
        self.0.update(now, |client, node| {
            let is_covered = client.get_requested_interest().covers(&track);
            let (Subscriber { fetches, queue, .. }, inbound_tracks) =
                client.get_consumer_and_inbound_tracks();
            fetches.start_fetch(
                &mut node.context,
                inbound_tracks,
                (track, epoch),
                (groups, max_age),
                is_covered,
                &mut queue.events,
            )
        })
    }

    /// Returns the epochs of a covered `track` whose groups can be fetched, with their sources. Ended and unselected ones count.
    pub fn list_epochs(&self, track: &Path) -> Vec<(Epoch, crate::Source)> {
        let inbound_tracks = self.0.role.get_inbound_tracks();
        let ids = inbound_tracks.get_store().get_index().iter_epochs(track);
        ids.filter(|id| inbound_tracks.find_supplier(*id).is_some())
            .map(|id| (inbound_tracks[id].epoch, inbound_tracks[id].metadata.source))
            .collect()
    }

    /// Returns the interest set after all requested edits. It also has the new track of each pending switch.
    pub fn get_requested_interest(&self) -> &PrefixSet {
        self.0.role.get_requested_interest()
    }

    /// Returns the interest set after all requested edits and all completed switches, which a further edit may modify.
    pub fn build_editable_interest(&self) -> PrefixSet {
        let mut prefixes = self.0.role.get_requested_interest().clone();
        self.0
            .role
            .get_consumer()
            .switch_filter
            .iter()
            .for_each(|filter| filter.remove_pending_tracks(&mut prefixes));
        prefixes
    }

    /// Returns the least `max_client_prefixes` of the connected relays.
    pub fn get_max_prefixes(&self) -> Option<usize> {
        self.0.role.client.get_max_prefixes()
    }

    /// Returns the previous token while some relay has refused the newest, and none has accepted it.
    pub fn get_fallback_token(&self) -> Option<&str> {
        self.0.role.client.get_fallback_token()
    }

    /// Presents a new token on the current session and on later ones.
    pub fn renew_token(&mut self, now: Timestamp, token: String) -> Result<(), TokenSizeError> {
        check_token(&token)?;
        self.0.update(now, |client, node| client.renew_token(&mut node.context, token));
        Ok(())
    }

    /// Returns the oldest unread event. It only pops a queue, so it needs no other driver step.
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.0.role.get_consumer_mut().pop_event()
    }

    /// Adds the allocations that the next input will probably access to `list`, without this struct. It changes nothing.
    pub fn list_hot_memory(&mut self, list: &mut PrefetchList) {
        let Some(slot) = self.0.role.client.get_primary() else { return };
        self.0.list_hot_memory(list, slot);
        self.0.role.client.list_hot_memory(list);
        let (subscriber, inbound_tracks) = self.0.role.get_consumer_and_inbound_tracks();
        subscriber.list_hot_memory(list);
        inbound_tracks.list_hot_memory(list);
    }

    /// Tells the state machine that the driver has stopped reading the socket because the
    /// application is slow, so that silence and lag are not blamed on the relay.
    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.0.set_input_paused(now, is_paused);
    }

    pub fn get_session_status(&self, now: Timestamp) -> Option<SessionStatus> {
        self.0.find_session_status(now, self.0.role.client.get_primary()?)
    }

    pub fn get_metrics(&self) -> Metrics {
        self.0.get_metrics()
    }
}
