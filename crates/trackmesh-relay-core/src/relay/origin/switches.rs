//! Records when another source of a path goes on air. It only observes, for logs and metrics.

use std::collections::{BTreeSet, VecDeque};

use crate::collections::HashMap;
use crate::interest::Availability;
use crate::node::Node;
use crate::relay::inbound_state::InboundState;
use crate::responder::TrackProvider;
use crate::status::SourceSwitch;
use crate::store::{Rank, TrackId};
use crate::{InterestClass, Path, Scope, Seq, SourceHistory};

/// Bounds the switches that are kept for the log. The counter includes all.
const MAX_RECENT_SWITCHES: usize = 512;

#[derive(Debug, Default)]
pub(in crate::relay) struct Switches {
    /// The paths that have had several epochs.
    paths: HashMap<Path, PathState>,
    keys: HashMap<TrackId, (Path, Rank)>,
    /// The local tracks that are on air in place of a greater source.
    backups: BTreeSet<TrackId>,
    recent: VecDeque<SourceSwitch>,
}

#[derive(Debug, Default)]
struct PathState {
    epoch_count: usize,
    live_epochs: BTreeSet<(Rank, TrackId)>,
    /// The greatest of `live_epochs`.
    selected: Option<TrackId>,
    history: SourceHistory,
    /// Whether this relay was the origin of the last source in `history`.
    was_local: bool,
}

fn get_availability(inbound_state: &InboundState, id: TrackId) -> Availability {
    inbound_state.get_availability(id, Scope::ANY.with_class(InterestClass::ROUTES_ONLY))
}

impl Switches {
    pub fn count_switches(&self) -> u64 {
        self.recent.back().map_or(0, |switch| switch.index + 1)
    }

    pub fn count_backups(&self) -> usize {
        self.backups.len()
    }

    pub fn iter_recent(&self) -> impl Iterator<Item = &SourceSwitch> {
        self.recent.iter()
    }

    pub fn update_track(&mut self, node: &Node, inbound_state: &InboundState, id: TrackId) {
        let track = &inbound_state.store[id];
        if track.path_id.is_none() && !self.keys.contains_key(&id) {
            return;
        }
        let initial = track.path_id.and_then(|path_id| inbound_state.store.get_initial_track(path_id));
        initial.into_iter().chain([id]).for_each(|id| self.index_track(inbound_state, id));
        self.select_epoch(node, inbound_state, &track.path);
    }

    pub fn remove_track(&mut self, id: TrackId) {
        let Some((path, rank)) = self.keys.remove(&id) else { return };
        let state = self.paths.get_mut(&path).expect("each path in `keys` has a state");
        state.live_epochs.remove(&(rank, id));
        state.selected.take_if(|selected| *selected == id);
        state.epoch_count -= 1;
        if state.epoch_count == 0 {
            self.paths.remove(&path);
        }
        self.backups.remove(&id);
    }

    fn index_track(&mut self, inbound_state: &InboundState, id: TrackId) {
        let (track, availability) = (&inbound_state.store[id], get_availability(inbound_state, id));
        let (state, rank) = (self.paths.entry(track.path.clone()).or_default(), track.get_rank());
        state.epoch_count += usize::from(self.keys.insert(id, (track.path.clone(), rank)).is_none());
        if availability == Availability::Live {
            state.live_epochs.insert((rank, id));
            return;
        }
        state.live_epochs.remove(&(rank, id));
        // A source may have failed before the path had a second epoch.
        if state.history.is_empty() && availability != Availability::Held && track.known_end > Seq::ZERO {
            state.history.record_source(track.metadata.source);
            state.was_local = track.origins.contains(&inbound_state.local_origin);
        }
    }

    fn select_epoch(&mut self, node: &Node, inbound_state: &InboundState, path: &Path) {
        let state = self.paths.get_mut(path).expect("`index_track` has added `path`");
        // The event for another track's change may still be queued.
        let mut ids = state.live_epochs.iter().map(|(_, id)| *id);
        let selected = ids.rfind(|id| get_availability(inbound_state, *id) == Availability::Live);
        if let Some(previous) = std::mem::replace(&mut state.selected, selected) {
            self.backups.remove(&previous);
        }
        let Some(id) = selected else { return };
        let source = inbound_state.store[id].metadata.source;
        let previous_source = state.history.record_source(source);
        let publisher = inbound_state.find_publisher(id).and_then(|slot| node.sessions.get(slot));
        let was_local = std::mem::replace(&mut state.was_local, publisher.is_some());
        let is_backup = state.history.is_backup_on_air();
        if is_backup && publisher.is_some() {
            self.backups.insert(id);
        }
        if let Some(previous_source) = previous_source.filter(|_| was_local || publisher.is_some()) {
            self.recent.push_back(SourceSwitch {
                index: self.count_switches(),
                path: path.clone(),
                previous_source,
                source,
                is_backup,
                publisher: publisher.map(|session| session.get_peer().name.clone()),
                token_identity: publisher.and_then(|session| session.token_identity.clone()),
            });
            self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT_SWITCHES));
        }
    }
}
