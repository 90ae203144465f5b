//! The tracks of one broadcast, and what its current announcement has served.
//!
//! MoQ has no epochs and no sources. Its clients retry an aborted track, and would continue a group of
//! one encoder with frames of another. An announcement is therefore bound to the first that it serves.

use std::collections::HashMap;

use tokio::sync::mpsc;
use trackmesh::{Epoch, Path, Source};
use trackmesh_proto::SourceHistory;

use super::sources::Sources;
use crate::names::TrackName;

#[derive(Default)]
pub(super) struct Broadcast {
    /// The listed tracks, each with the epoch that this announcement has served.
    pub tracks: HashMap<Path, Option<Epoch>>,
    /// The sources of its catalogs. Those are the only tracks that two encoders are sure to share.
    pub sources: Sources,
    pub history: SourceHistory,
    /// For each encoder of the broadcast on this gateway, the channel that requests a track from it.
    pub local_encoders: Vec<mpsc::Sender<TrackName>>,
    bound_source: Option<Source>,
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
        self.tracks.is_empty() && self.local_encoders.is_empty() && self.sources.select_source(None).is_none()
    }

    /// Returns whether it has a local encoder and no catalog.
    pub(super) fn has_unknown_tracks(&self) -> bool {
        !self.local_encoders.is_empty() && self.sources.select_source(None).is_none()
    }

    /// Binds `track` to `epoch`, and the broadcast to its `source`, which is `None` for a native track.
    pub(super) fn bind_track(&mut self, track: &Path, epoch: Epoch, source: Option<Source>) -> Binding {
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
