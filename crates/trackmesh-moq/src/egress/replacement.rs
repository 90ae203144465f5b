//! When an announcement is replaced: once another source or epoch is selected, and viewers have the tail of the old one.

use std::time::Instant;

use trackmesh::{Epoch, Path, Prefix, Source, SourceState};

use super::Egress;
use super::broadcast::{Binding, Broadcast, SourceChange};
use super::tail::{MAX_TAIL_DURATION, PAUSE_DURATION, is_within};
use super::track::EgressTrack;
use crate::limits::MAX_TRACKS;
use crate::names::{get_broadcast_prefix, is_catalog};

impl Egress {
    /// Only a broadcast of native tracks can exceed the limit, which bounds the work for each event.
    fn iter_viewed_tracks(&self, prefix: &Prefix) -> impl Iterator<Item = (&Path, &EgressTrack)> + Clone {
        let paths = self.viewed_tracks.iter_paths(prefix).take(MAX_TRACKS);
        paths.filter_map(|path| self.tracks.get_key_value(path)).filter(|(_, track)| track.has_viewers())
    }

    pub(super) fn handle_source_change(&mut self, change: SourceChange) {
        let SourceChange { track: ref path, source, state, .. } = change;
        let prefix = get_broadcast_prefix(path);
        let has_outdated_first_hop = self.directory.update_broadcast(&prefix, |entry| {
            entry.is_listing_partial = *self.unlisted_prefix_count.borrow() > 0;
            entry.update_source(&change);
            entry.follow_migration(|| {
                let mut paths = self.viewed_tracks.iter_paths(&prefix).take(MAX_TRACKS);
                paths.any(|path| self.tracks.get(path).is_some_and(EgressTrack::is_writing))
            });
            entry.has_outdated_first_hop()
        });
        if has_outdated_first_hop && self.iter_viewed_tracks(&prefix).next().is_none() {
            self.replace_announcement(&prefix);
        }
        // A break removes every source, so the next events may remove the one that now seems to be selected.
        if state == SourceState::Absent && is_catalog(path) {
            for viewed_path in self.viewed_tracks.iter_paths(&prefix).take(MAX_TRACKS) {
                if let Some(track) = self
                    .tracks
                    .get_mut(viewed_path)
                    .filter(|track| track.source == source && track.is_receiving())
                {
                    track.tail.record_stop(true);
                }
            }
        }
        self.replace_outdated_announcement(path);
    }

    /// Follows the listing's selection for the broadcast of the track `path`.
    pub(super) fn replace_outdated_announcement(&mut self, path: &Path) {
        let prefix = get_broadcast_prefix(path);
        let is_viewed = || self.iter_viewed_tracks(&prefix).any(|(_, track)| track.is_writing());
        let broadcast = self.directory.get_broadcast(path);
        if broadcast.is_some_and(|entry| entry.is_outdated(is_viewed) && !self.awaits_tail(&prefix, entry)) {
            self.replace_announcement(&prefix);
        }
    }

    /// Calls [`Broadcast::bind_track`], and replaces the announcement if that is needed and no tail is awaited.
    pub(super) fn bind_track(&mut self, path: &Path, epoch: Epoch, source: Option<Source>) -> Binding {
        let prefix = get_broadcast_prefix(path);
        let binding = self.directory.update_broadcast(&prefix, |entry| entry.bind_track(path, epoch, source));
        let (Binding::Replace | Binding::Restart, Some(broadcast)) =
            (&binding, self.directory.get_broadcast(path))
        else {
            return binding;
        };
        // A catalog describes the other tracks, so they restart with it.
        if binding == Binding::Restart && !is_catalog(path) && self.has_continuing_track(&prefix, broadcast) {
            self.restart_track(path);
        } else if !self.awaits_tail(&prefix, broadcast) {
            let delivered = source.is_none().then(|| (self.get_track(path).source.id, Instant::now()));
            self.directory.update_broadcast(&prefix, |entry| entry.delivered_source_id = delivered);
            self.replace_announcement(&prefix);
        }
        binding
    }

    /// Returns whether viewers receive a track whose epoch the mesh is not about to replace.
    fn has_continuing_track(&self, prefix: &Prefix, broadcast: &Broadcast) -> bool {
        self.iter_viewed_tracks(prefix)
            .any(|(path, track)| track.is_receiving() && !broadcast.has_successor(path, track.source))
    }

    /// Lets viewers request the next epoch of `path`, once sessions have sent the previous one.
    fn restart_track(&mut self, path: &Path) {
        if !self.get_track(path).is_ending() {
            self.directory.renew_announcement(path);
            self.get_track(path).close_track(moq_net::Error::Dropped);
        }
    }

    /// The listing overtakes frames, so it shows a switch before the subscriber has delivered what precedes it.
    fn awaits_tail(&self, prefix: &Prefix, broadcast: &Broadcast) -> bool {
        let mut tracks = self.iter_viewed_tracks(prefix);
        let last_event_time = tracks.clone().filter_map(|(_, track)| track.tail.event_time).max();
        tracks.any(|(path, track @ EgressTrack { tail, source, .. })| {
            let is_live = broadcast.is_track_live(path, *source);
            if !track.is_receiving() {
                track.is_sending_tail()
            } else if broadcast.has_successor(path, *source) {
                // The subscriber ends the epoch after its tail.
                (!is_live || tail.is_recovering()) && is_within(tail.event_time, MAX_TAIL_DURATION)
            } else {
                // No event follows the tail of a stalled epoch. An interrupted one resumes when the other tracks do.
                let event_time = if tail.is_interrupted { last_event_time } else { tail.event_time };
                !is_live
                    && (is_within(event_time, PAUSE_DURATION) && tail.is_recovering()
                        || track.is_sending_tail())
            }
        })
    }

    pub(super) fn replace_announcement(&mut self, prefix: &Prefix) {
        self.directory.replace_announcement(prefix);
        for path in Vec::from_iter(self.viewed_tracks.iter_paths(prefix).cloned()) {
            self.record_served_groups(&path);
            self.get_track(&path).abort_viewers(moq_net::Error::Dropped);
            self.viewed_tracks.update_track(&path, false);
        }
    }
}
