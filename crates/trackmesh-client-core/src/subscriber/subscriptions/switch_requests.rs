//! Connects a subscriber's tracks and events to its [`SwitchFilter`].

use super::Subscriber;
use crate::subscriber::epochs::Progress;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::subscriber::track_switch::{StartedEpochs, SwitchFilter, TrackListing};
use crate::{Epoch, Event, Path, Scope};

impl TrackListing for InboundTracks {
    fn find_join_group(&self, track: &Path, epoch: Epoch) -> Option<u64> {
        let mut tracks = self.get_store().get_index().iter_epochs(track).map(|id| &self[id]);
        tracks.find(|track| track.epoch == epoch).map(|track| track.join.group)
    }

    fn has_live_epoch(&self, track: &Path) -> bool {
        let mut ids = self.get_store().get_index().iter_epochs(track);
        ids.any(|id| !self[id].is_ended && self.find_supplier(id).is_some())
    }
}

impl Subscriber {
    /// Returns the filter, after creating it if there is none. The events so far have then passed it.
    pub fn get_switch_filter(&mut self) -> &mut SwitchFilter {
        self.switch_filter.get_or_insert_with(|| {
            let mut filter = Box::<SwitchFilter>::default();
            filter.output = std::mem::take(&mut self.queue.events);
            filter
        })
    }

    /// Returns the epochs within `prefix` that have had their `TrackStarted`, and not their `TrackEnded`.
    pub fn list_started_epochs(&self, inbound_tracks: &InboundTracks, prefix: &Path) -> StartedEpochs {
        let is_started = |id: &_| {
            let progress = self.subscriptions.get(id).map(|subscription| &subscription.progress);
            matches!(progress, Some(Progress::Delivering(delivery)) if !delivery.is_start_due())
        };
        let ids = inbound_tracks.get_store().get_index().iter_range(Scope::ANY, prefix.to_range());
        ids.filter(is_started).map(|id| (inbound_tracks[id].path.clone(), inbound_tracks[id].epoch)).collect()
    }

    #[inline]
    pub fn pop_event(&mut self) -> Option<Event> {
        if let Some(filter) = &mut self.switch_filter {
            if !filter.is_idle() {
                return filter.output.pop_front();
            }
            self.switch_filter = None;
        }
        self.queue.pop_event()
    }
}
