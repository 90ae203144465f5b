//! Tells a watcher's application which sources each listed path has (S2).

use super::event::ListingEvent;
use super::inbound_tracks::InboundTracks;
use crate::interest::Availability;
use crate::store::{TrackColumn, TrackId};

/// What one source does with one of its tracks.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum SourceState {
    /// It has not begun the track, has ended it, or has left.
    #[default]
    Absent,
    /// It is stalled, or is held because a greater source is live.
    Idle,
    Live,
}

/// The last reported state of each epoch, or `None` unless the application has requested them.
#[derive(Debug, Default)]
pub(super) struct SourceStates(Option<TrackColumn<SourceState>>);

impl SourceStates {
    pub fn enable_events(&mut self) {
        self.0.get_or_insert_default();
    }

    /// Returns an event if the state of epoch `id` has changed.
    pub fn update_track(
        &mut self,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        is_listed: bool,
    ) -> Option<ListingEvent> {
        let states = self.0.as_mut()?;
        let state = match inbound_tracks.get_availability(id) {
            _ if !is_listed => SourceState::Absent,
            Availability::Pending => return None,
            Availability::Live => SourceState::Live,
            _ => SourceState::Idle,
        };
        let (track, previous_state) = (&inbound_tracks[id], std::mem::replace(&mut states[id], state));
        (state != previous_state).then(|| ListingEvent::SourceChanged {
            track: track.path.clone(),
            source: track.metadata.source,
            is_continuous: track.metadata.is_continuous,
            previous_state,
            state,
        })
    }
}
