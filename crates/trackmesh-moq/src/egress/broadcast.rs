//! The tracks of one broadcast, and what its current announcement has served.
//!
//! MoQ has no epochs and no sources. Its clients retry an aborted track, and would continue a group of
//! one encoder with frames of another. An announcement is therefore bound to the first that it serves.
//!
//! Clients also resume tracks across announcements that have the same first hop. Every gateway derives it from the
//! source id, so a viewer can move from one to another.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use moq_net::Hop;
use tokio::sync::mpsc;
use trackmesh::{Epoch, Path, Prefix, Source, SourceState};
use trackmesh_proto::SourceHistory;

use super::retired_hops::RetiredHops;
use super::sources::{MAX_SOURCE, Sources};
use crate::ids::{derive_hop, is_same_broadcast};
use crate::limits::MAX_TRACKS;
use crate::names::{TrackName, get_track_name, is_catalog};

/// Bounds the time by which the listing follows a switch of the subscriber.
const MAX_LISTING_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Broadcast {
    /// The listed tracks.
    pub tracks: HashSet<Path>,
    /// The epoch that this announcement has served, for each track that is listed or has viewers, with its source unless it is native.
    pub bound_epochs: HashMap<Path, (Epoch, Option<Source>)>,
    /// The number of live epochs that each track has from each source, unless it is zero.
    live_epoch_counts: BTreeMap<(Path, Source), u32>,
    /// The number of listed epochs of each track and source that are not continuous, unless it is zero.
    sparse_epoch_counts: HashMap<(Path, Source), u32>,
    /// The sources of its catalogs. Those are the only tracks that two encoders are sure to share.
    pub sources: Sources,
    pub history: SourceHistory,
    /// The sources of its other tracks.
    track_sources: Sources,
    /// For each encoder of the broadcast on this gateway, the channel that requests a track from it.
    pub local_encoders: Vec<mpsc::Sender<TrackName>>,
    /// That of the latest local encoder.
    pub local_source_id: Option<u64>,
    /// That of the native track whose new epoch last replaced the announcement, with that time.
    pub delivered_source_id: Option<(u64, Instant)>,
    /// Whether the gateway's first listing was incomplete at the last change of a source.
    pub is_listing_partial: bool,
    /// Whether a relay has denied one of its tracks, whose groups the MoQ library may still have.
    pub has_denied_track: bool,
    bound_source: Option<Source>,
    /// The source id and the first hop of the latest announcement.
    announced: Option<(u64, Hop)>,
}

/// What the mesh has of a broadcast that an encoder announces.
#[derive(Default)]
pub(crate) struct BroadcastListing {
    /// That of the encoder's latest session or run.
    pub earlier_source: Option<Source>,
    /// For how long that has been stalled.
    pub stall_duration: Duration,
    /// Those of all sources, which a gateway's announcement may name.
    pub source_ids: Vec<u64>,
    /// The tracks of all sources that viewers may have requested by name. The encoder's catalog names its continuous ones.
    pub track_names: Vec<String>,
    /// Those of them that may be from `pub`: their source has no catalog, and is not the encoder's.
    pub foreign_track_names: Vec<String>,
}

/// A change of the state of one epoch of `track`.
pub(super) struct SourceChange {
    pub track: Path,
    pub source: Source,
    pub is_continuous: bool,
    pub previous_state: SourceState,
    pub state: SourceState,
}

/// What an announcement can do with a request for a track.
#[derive(Eq, PartialEq)]
pub(super) enum Binding {
    Serve,
    /// The mesh has yet to switch the track to the selected source.
    Wait,
    /// It needs a new announcement, because another source is selected.
    Replace,
    /// It needs a new announcement, because the track has another epoch.
    Restart,
}

impl Broadcast {
    pub(super) fn is_empty(&self) -> bool {
        self.tracks.is_empty()
            && self.local_encoders.is_empty()
            && self.sources.is_empty()
            && self.track_sources.is_empty()
    }

    pub(super) fn update_source(&mut self, change: &SourceChange) {
        let &SourceChange { ref track, source, is_continuous, previous_state, state } = change;
        if !is_continuous && !is_catalog(track) {
            let key = (track.clone(), source);
            let count = self.sparse_epoch_counts.remove(&key).unwrap_or(0)
                + u32::from(state != SourceState::Absent)
                - u32::from(previous_state != SourceState::Absent);
            self.sparse_epoch_counts.extend((count > 0).then_some((key, count)));
        }
        let sources = if is_catalog(track) { &mut self.sources } else { &mut self.track_sources };
        sources.update_track(source, previous_state, state);
        let key = (track.clone(), source);
        let count = self.live_epoch_counts.remove(&key).unwrap_or(0) + u32::from(state == SourceState::Live)
            - u32::from(previous_state == SourceState::Live);
        self.live_epoch_counts.extend((count > 0).then_some((key, count)));
    }

    /// Returns what the mesh has for a new encoder with `source_id`.
    pub(super) fn build_listing(&self, source_id: u64) -> BroadcastListing {
        let runs = [&self.sources, &self.track_sources].map(|sources| sources.find_latest_run(source_id));
        let earlier_source = runs.into_iter().flatten().max().map(|(_, source)| source);
        let stall_duration = [&self.sources, &self.track_sources]
            .into_iter()
            .filter_map(|sources| sources.get_stall_duration(earlier_source?))
            .min()
            .unwrap_or_default();
        let source_ids =
            self.sources.iter_ids().chain(self.track_sources.iter_ids()).take(MAX_TRACKS).collect();
        let mut listing =
            BroadcastListing { earlier_source, stall_duration, source_ids, ..Default::default() };
        for (track, source) in self.sparse_epoch_counts.keys().take(MAX_TRACKS) {
            let is_from_encoder =
                is_same_broadcast(source.id, source_id) || self.sources.find_source(source.id).is_some();
            listing.foreign_track_names.extend((!is_from_encoder).then(|| get_track_name(track)));
            listing.track_names.push(get_track_name(track));
        }
        listing
    }

    /// Returns whether `source` has declared `track` as video or audio.
    pub(super) fn is_continuous(&self, track: &Path, source: Source) -> bool {
        !is_catalog(track) && !self.sparse_epoch_counts.contains_key(&(track.clone(), source))
    }

    pub(super) fn is_track_live(&self, track: &Path, source: Source) -> bool {
        self.live_epoch_counts.contains_key(&(track.clone(), source))
    }

    /// Returns whether the mesh is to replace the epoch that `track` has from `source`.
    pub(super) fn has_successor(&self, track: &Path, source: Source) -> bool {
        let greatest = self.live_epoch_counts.range(..=(track.clone(), MAX_SOURCE)).next_back();
        greatest.is_some_and(|((path, greatest), _)| path == track && *greatest != source)
    }

    /// Without a catalog the tracks may have several sources, so the announced one is preferred. A gateway that starts
    /// later chooses the oldest, which is the likeliest to be the one that the others have announced.
    fn select_listed_source(&self) -> Option<Source> {
        self.sources.select_source(self.bound_source).or_else(|| {
            let sources = &self.track_sources;
            let announced = self.announced.and_then(|(id, _)| sources.find_source(id));
            let kept = announced.filter(|source| sources.is_live(*source) && !self.is_listing_partial);
            kept.or_else(|| sources.find_oldest_live_source()).or_else(|| sources.select_source(announced))
        })
    }

    /// Returns the id of the source that an announcement is to name.
    fn select_source_id(&self) -> Option<u64> {
        let delivered = self.delivered_source_id.filter(|(_, time)| time.elapsed() < MAX_LISTING_DELAY);
        delivered.map(|(id, _)| id).or_else(|| Some(self.select_listed_source()?.id)).or(self.local_source_id)
    }

    /// Returns the hops of a new announcement, or `None` until a source is known. The first differs from that of the
    /// previous announcement, and the last is the same on all gateways.
    pub(super) fn choose_hops(
        &mut self,
        prefix: &Prefix,
        retired_hops: &mut RetiredHops,
    ) -> Option<Vec<Hop>> {
        let previous_hop = self.announced.take().map(|(_, hop)| hop);
        let source_id = self.select_source_id()?;
        let seeds = [source_id].into_iter().chain((0..).map(|index| !source_id ^ index));
        let mut hops = seeds.filter_map(|seed| derive_hop(seed, prefix));
        let source_hop = hops.clone().next()?;
        let hop = hops.find(|hop| Some(*hop) != previous_hop && !retired_hops.contains_hop(*hop))?;
        self.announced = Some((source_id, hop));
        Some(if hop == source_hop { vec![hop] } else { vec![hop, source_hop] })
    }

    pub(super) fn get_first_hop(&self) -> Option<Hop> {
        self.announced.map(|(_, hop)| hop)
    }

    /// Lets the next announcement have the same first hop, because it has the same content.
    pub(super) fn forget_first_hop(&mut self) {
        self.announced = None;
    }

    pub(super) fn has_outdated_first_hop(&self) -> bool {
        self.announced.zip(self.select_source_id()).is_some_and(|((announced_id, _), id)| announced_id != id)
    }

    /// Keeps the announcement when the encoder has a second session, as after `GOAWAY`. Both carry the same groups.
    /// The first may have stalled, if viewers still have a track, whose next groups then show whether the content is the same.
    pub(super) fn follow_migration(&mut self, is_viewed: impl FnOnce() -> bool) {
        if let Some(bound) = self.bound_source
            && let Some(selected) = self.sources.select_source(Some(bound))
            && selected != bound
            && selected.id == bound.id
            && (self.sources.is_live(bound) || is_viewed())
        {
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
        let is_other_session = source.is_some_and(|source| self.is_other_session(source));
        let selected = self.sources.select_source(self.bound_source);
        if source.is_some() && selected.is_some() && source != self.bound_source && !is_other_session {
            if source != selected {
                return Binding::Wait;
            } else if self.bound_source.is_some() {
                return Binding::Replace;
            }
            self.bound_source = source;
        }
        let binding = self.bound_epochs.entry(track.clone()).or_insert((epoch, source));
        // Each session of the bound encoder has its own epoch of the same track.
        if let (Some(old), Some(new), Some(bound)) = (binding.1, source, self.bound_source)
            && old != new
            && [old.id, new.id] == [bound.id; 2]
        {
            *binding = (epoch, source);
        }
        if binding.0 == epoch { Binding::Serve } else { Binding::Restart }
    }

    /// Returns whether another source is selected and live. An idle one does not count, because a break removes the
    /// sources from the listing one at a time. A live source that `is_viewed` plays until the mesh ends one of its
    /// tracks, so that its viewers have no pause.
    pub(super) fn is_outdated(&self, is_viewed: impl FnOnce() -> bool) -> bool {
        self.bound_source.zip(self.sources.select_source(None)).is_some_and(|(bound, selected)| {
            selected != bound
                && self.sources.is_live(selected)
                && !(self.sources.is_live(bound) && is_viewed())
        })
    }

    pub(super) fn clear_bindings(&mut self) {
        (self.bound_source, self.bound_epochs) = Default::default();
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
                    broadcast.follow_migration(|| true);

                    assert!(broadcast.bind_track(&video, Epoch(2), Some(second)) != Binding::Serve);
                }
            }
        }
    }
}
