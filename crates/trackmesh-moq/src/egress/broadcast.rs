//! The tracks of one broadcast, and what its current announcement has served.
//!
//! MoQ has no epochs and no sources. Its clients retry an aborted track, and would continue a group of
//! one encoder with frames of another. An announcement is therefore bound to the first that it serves.
//!
//! Clients also resume tracks across announcements that have the same first hop. Every gateway derives it from the
//! source id, so a viewer can move from one to another.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use moq_net::Hop;
use tokio::sync::mpsc;
use trackmesh::{Epoch, Path, Prefix, Source};
use trackmesh_proto::SourceHistory;

use super::sources::Sources;
use crate::ids::derive_id;
use crate::names::TrackName;

/// The web player reads a hop as a JavaScript number.
const MAX_HOP_ID: u64 = (1 << 53) - 1;
/// Bounds the time by which the listing follows a switch of the subscriber.
const MAX_LISTING_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Broadcast {
    /// The listed tracks, each with the epoch that this announcement has served.
    pub tracks: HashMap<Path, Option<Epoch>>,
    /// The sources of its catalogs. Those are the only tracks that two encoders are sure to share.
    pub sources: Sources,
    pub history: SourceHistory,
    /// The sources of its other tracks.
    pub track_sources: Sources,
    /// For each encoder of the broadcast on this gateway, the channel that requests a track from it.
    pub local_encoders: Vec<mpsc::Sender<TrackName>>,
    /// That of the latest local encoder.
    pub local_source_id: Option<u64>,
    /// That of the native track whose new epoch last replaced the announcement, with that time.
    pub delivered_source_id: Option<(u64, Instant)>,
    bound_source: Option<Source>,
    /// The source id and the first hop of the latest announcement.
    announced: Option<(u64, Hop)>,
}

/// What an announcement can do with a request for a track.
#[derive(Eq, PartialEq)]
pub(super) enum Binding {
    Serve,
    /// The mesh has yet to switch the track to the selected source.
    Wait,
    /// It needs a new announcement.
    Replace,
}

impl Broadcast {
    pub(super) fn is_empty(&self) -> bool {
        self.tracks.is_empty() && self.local_encoders.is_empty() && self.iter_sources().next().is_none()
    }

    pub(super) fn iter_sources(&self) -> impl Iterator<Item = Source> {
        self.sources.iter_sources().chain(self.track_sources.iter_sources())
    }

    /// Without a catalog the tracks may have several sources, so the announced one is preferred.
    fn select_listed_source(&self) -> Option<Source> {
        let get_preference = |source: &Source| {
            (
                self.track_sources.is_live(*source),
                self.announced.is_some_and(|(id, _)| id == source.id),
                *source,
            )
        };
        self.sources
            .select_source(self.bound_source)
            .or_else(|| self.track_sources.iter_sources().max_by_key(get_preference))
    }

    /// Returns the id of the source that an announcement is to name.
    fn select_source_id(&self) -> Option<u64> {
        let delivered = self.delivered_source_id.filter(|(_, time)| time.elapsed() < MAX_LISTING_DELAY);
        delivered.map(|(id, _)| id).or_else(|| Some(self.select_listed_source()?.id)).or(self.local_source_id)
    }

    /// Returns the first hop of a new announcement, which differs from the last, or `None` until a source is known.
    pub(super) fn choose_first_hop(&mut self, prefix: &Prefix) -> Option<Hop> {
        let previous_hop = self.announced.take().map(|(_, hop)| hop);
        let source_id = self.select_source_id()?;
        // An announcement covers the names below it, so two broadcasts of one source must not share a hop.
        let ids = [source_id, !source_id].map(|id| derive_id(id, prefix.as_str()) % MAX_HOP_ID + 1);
        let hop = ids.into_iter().flat_map(Hop::new).find(|hop| Some(*hop) != previous_hop)?;
        self.announced = Some((source_id, hop));
        Some(hop)
    }

    /// Lets the next announcement have the same first hop, because it has the same content.
    pub(super) fn forget_first_hop(&mut self) {
        self.announced = None;
    }

    pub(super) fn has_outdated_first_hop(&self) -> bool {
        self.announced.zip(self.select_source_id()).is_some_and(|((announced_id, _), id)| announced_id != id)
    }

    /// Keeps the announcement when the encoder has a second session, as after `GOAWAY`. Both carry the same groups.
    /// The first may have stalled, if viewers still have a catalog: a track for which `is_viewed_catalog` is true.
    pub(super) fn follow_migration(&mut self, is_viewed_catalog: impl Fn(&Path) -> bool) {
        if let Some(bound) = self.bound_source
            && let Some(selected) = self.sources.select_source(Some(bound))
            && selected != bound
            && selected.id == bound.id
            && (self.sources.is_live(bound) || self.tracks.keys().any(is_viewed_catalog))
        {
            self.clear_bindings();
            self.bound_source = Some(selected);
        }
    }

    /// Returns whether the announcement is bound to another live session of the encoder of `source`.
    fn is_other_session(&self, source: Source) -> bool {
        self.bound_source
            .is_some_and(|bound| bound != source && bound.id == source.id && self.sources.is_live(bound))
    }

    /// Returns whether it has a local encoder and no catalog.
    pub(super) fn has_unknown_tracks(&self) -> bool {
        !self.local_encoders.is_empty() && self.sources.select_source(None).is_none()
    }

    /// Binds `track` to `epoch`, and the broadcast to its `source`, which is `None` for a native track.
    pub(super) fn bind_track(&mut self, track: &Path, epoch: Epoch, source: Option<Source>) -> Binding {
        if source.is_some_and(|source| self.is_other_session(source)) {
            return Binding::Serve;
        }
        let selected = self.sources.select_source(self.bound_source);
        if source.is_some() && selected.is_some() && source != self.bound_source {
            if source != selected {
                return Binding::Wait;
            } else if self.bound_source.is_some() {
                return Binding::Replace;
            }
            self.bound_source = source;
        }
        let is_bound = self.tracks.get_mut(track).is_none_or(|bound| *bound.get_or_insert(epoch) == epoch);
        if is_bound { Binding::Serve } else { Binding::Replace }
    }

    /// Returns whether another source is selected. A live one plays until the mesh ends a track for
    /// which `is_viewed` is true, so that its viewers have no pause.
    pub(super) fn is_outdated(&self, is_viewed: impl Fn(&Path) -> bool) -> bool {
        self.bound_source.is_some_and(|bound| {
            self.sources.select_source(Some(bound)) != Some(bound)
                && !(self.sources.is_live(bound) && self.tracks.keys().any(is_viewed))
        })
    }

    /// Returns the tracks.
    pub(super) fn clear_bindings(&mut self) -> Vec<Path> {
        self.bound_source = None;
        self.tracks.values_mut().for_each(|epoch| *epoch = None);
        self.tracks.keys().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use trackmesh::SourceState::{Absent, Idle, Live};

    use super::*;

    #[test]
    fn announcement_serves_no_track_of_a_second_encoder() {
        let [backup, main] = [1, 2].map(|priority| Source { priority, id: priority.into(), start_time: 0 });
        let [catalog, video] = ["/cam/catalog.json", "/cam/video"].map(|path| path.parse::<Path>().unwrap());
        for (first, second) in [(main, backup), (backup, main)] {
            for first_state in [Absent, Idle, Live] {
                for second_state in [Absent, Idle, Live] {
                    let mut broadcast = Broadcast::default();
                    broadcast.sources.update_track(first, Absent, Live);
                    assert!(broadcast.bind_track(&catalog, Epoch(1), Some(first)) == Binding::Serve);

                    broadcast.sources.update_track(first, Live, first_state);
                    broadcast.sources.update_track(second, Absent, second_state);
                    broadcast.follow_migration(|_| true);

                    assert!(broadcast.bind_track(&video, Epoch(2), Some(second)) != Binding::Serve);
                }
            }
        }
    }
}
