//! The watcher, which follows the live paths within its prefixes (E8).

use std::collections::{BTreeSet, VecDeque};

use super::event::ListingEvent;
use super::feed::Feed;
use super::role::{Consumer, Receiver};
use crate::context::Context;
use crate::engine::{Engine, implement_endpoint};
use crate::interest::Availability;
use crate::store::TrackId;
use crate::wire::PlaneKind;
use crate::{ClientConfig, Path, Prefix, PrefixSet, Timestamp};

/// The state machine of a watcher.
pub struct WatcherCore(Engine<Receiver<Watcher>>);

implement_endpoint!(WatcherCore);

impl WatcherCore {
    pub fn new(now: Timestamp, config: ClientConfig) -> Self {
        Self(Receiver::build_engine(now, config))
    }

    /// Replaces the watched prefixes.
    pub fn set_interest(&mut self, now: Timestamp, prefixes: PrefixSet) {
        self.0.update(now, |client, node| client.set_interest(&mut node.context, &prefixes));
    }

    /// Presents a new token on the current session and on later ones.
    pub fn renew_token(&mut self, now: Timestamp, token: String) {
        self.0.update(now, |client, node| client.renew_token(&mut node.context, token));
    }

    /// Returns the oldest unread event.
    pub fn poll_event(&mut self) -> Option<ListingEvent> {
        self.0.role.get_consumer_mut().events.pop_front()
    }

    /// See [`crate::SubscriberCore::set_input_paused`].
    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.0.set_input_paused(now, is_paused);
    }
}

#[derive(Debug, Default)]
struct Watcher {
    /// The paths that the application has been told are live.
    paths: BTreeSet<Path>,
    events: VecDeque<ListingEvent>,
}

impl Consumer for Watcher {
    const PLANE: PlaneKind = PlaneKind::Watch;

    fn handle_removed(
        &mut self,
        _context: &mut Context,
        _feed: &mut Feed,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    ) {
        for range in prefixes.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)) {
            self.events
                .extend(self.paths.extract_if(range, |_| true).map(|track| ListingEvent::Removed { track }));
        }
    }

    fn handle_synced(&mut self, _context: &mut Context, _feed: &mut Feed, prefix: Prefix) {
        self.events.push_back(ListingEvent::Synced { prefix });
    }

    fn handle_track_changed(
        &mut self,
        _context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        interest: &PrefixSet,
    ) {
        let path = &feed[id].path;
        if feed.get_availability(id) == Availability::Live {
            if interest.covers(path) && self.paths.insert(path.clone()) {
                self.events.push_back(ListingEvent::Added { track: path.clone() });
            }
        } else if !feed.get_store().get_index().iter_epochs_of(id).any(|id| feed.is_available(id))
            && self.paths.remove(path)
        {
            self.events.push_back(ListingEvent::Removed { track: path.clone() });
        }
    }
}
