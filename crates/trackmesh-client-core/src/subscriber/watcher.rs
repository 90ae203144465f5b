//! The watcher, which follows the live paths within its prefixes (E8).

use crate::InterestClass;
use std::collections::{BTreeSet, VecDeque};

use super::event::ListingEvent;
use super::inbound_tracks::InboundTracks;
use super::role::{Consumer, Receiver};
use super::source_states::SourceStates;
use crate::client::{TokenSizeError, check_token};
use crate::context::Context;
use crate::engine::{Engine, implement_endpoint};
use crate::interest::Availability;
use crate::store::{TrackColumn, TrackId, TrackKey, to_key_range};
use crate::{ClientConfig, Prefix, PrefixSet, Timestamp};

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

    /// Requests the part of `prefixes` that the last renewed token grants, and again after each renewal.
    pub fn set_granted_interest(&mut self, now: Timestamp, prefixes: PrefixSet) {
        self.0.update(now, |client, node| client.set_granted_interest(&mut node.context, prefixes));
    }

    /// Keeps the watched prefixes until a relay accepts a renewed token, and then watches the whole grant of each.
    pub fn follow_grants(&mut self) {
        self.0.role.follow_grants();
    }

    /// Requests [`ListingEvent::SourceChanged`]. It must precede the first edit.
    pub fn enable_source_events(&mut self) {
        self.0.role.get_consumer_mut().sources.enable_events();
    }

    /// Presents a new token on the current session and on later ones.
    pub fn renew_token(&mut self, now: Timestamp, token: String) -> Result<(), TokenSizeError> {
        check_token(&token)?;
        self.0.update(now, |client, node| client.renew_token(&mut node.context, token));
        Ok(())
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
    /// The available epochs of the paths that the application has been told are live.
    tracks: BTreeSet<TrackKey>,
    is_listed: TrackColumn<bool>,
    sources: SourceStates,
    events: VecDeque<ListingEvent>,
}

impl Watcher {
    /// Returns whether another epoch lists the path of the unlisted track `id`.
    fn is_path_listed(&self, inbound_tracks: &InboundTracks, id: TrackId) -> bool {
        let to_key = |other| (inbound_tracks[id].path.clone(), other);
        inbound_tracks[id].path_id.is_some()
            && self.tracks.range(to_key(TrackId::default())..=to_key(TrackId::MAX)).next().is_some()
    }
}

impl Consumer for Watcher {
    const CLASS: InterestClass = InterestClass::ROUTES_ONLY;

    fn handle_removed(
        &mut self,
        _context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    ) {
        for range in prefixes.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)) {
            let mut last_path = None;
            for (track, id) in self.tracks.extract_if(to_key_range(range), |_| true) {
                self.is_listed[id] = false;
                self.events.extend(self.sources.update_track(inbound_tracks, id, false));
                if last_path.replace(track.clone()).as_ref() != Some(&track) {
                    self.events.push_back(ListingEvent::Removed { track });
                }
            }
        }
    }

    fn handle_synced(&mut self, _context: &mut Context, _inbound_tracks: &mut InboundTracks, prefix: Prefix) {
        self.events.push_back(ListingEvent::Synced { prefix });
    }

    fn handle_track_changed(
        &mut self,
        _context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        interest: &PrefixSet,
    ) {
        let path = &inbound_tracks[id].path;
        if inbound_tracks.get_availability(id) > Availability::Pending {
            if !self.is_listed[id] && interest.covers(path) {
                if !self.is_path_listed(inbound_tracks, id) {
                    self.events.push_back(ListingEvent::Added { track: path.clone() });
                }
                self.is_listed[id] = true;
                self.tracks.insert((path.clone(), id));
            }
        } else if self.is_listed[id] && !inbound_tracks.is_available(id) {
            self.is_listed[id] = false;
            self.tracks.remove(&(path.clone(), id));
            if !self.is_path_listed(inbound_tracks, id) {
                self.events.push_back(ListingEvent::Removed { track: path.clone() });
            }
        }
        self.events.extend(self.sources.update_track(inbound_tracks, id, self.is_listed[id]));
    }

    fn refers_to(&self, id: TrackId) -> bool {
        self.is_listed[id]
    }
}
