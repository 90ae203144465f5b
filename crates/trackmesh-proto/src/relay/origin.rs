//! The relay as an origin: its publishers' tracks become claims (R5) and watch entries (E8).

use crate::OriginId;
use crate::node::Node;
use crate::plane::{Availability, TrackId};
use crate::routing::Router;
use crate::wire::Edit;

#[derive(Debug, Default)]
pub(super) struct LocalOrigin {
    /// For each track of the data plane: whether the router counts it as a local track.
    is_claimed: Vec<bool>,
}

impl LocalOrigin {
    /// Follows a change to a track of the data plane. Returns whether it changed the router.
    pub fn update_track(&mut self, node: &mut Node, router: &mut Router, id: TrackId) -> bool {
        let index = id.0 as usize;
        let (was_claimed, is_local) = (self.is_claimed.get(index) == Some(&true), is_local_track(node, id));
        if was_claimed || is_local {
            mirror_track(node, id);
            backfill_ended_track(node, id);
        }
        if was_claimed != is_local {
            self.is_claimed.resize(self.is_claimed.len().max(index + 1), false);
            self.is_claimed[index] = is_local;
            let change = if is_local { Router::add_local_track } else { Router::remove_local_track };
            change(router, node.now(), &node.data.tracks[id].path);
        }
        was_claimed != is_local
    }

    /// Follows a change to a peer's watch.
    pub fn apply_watch_edit(node: &mut Node, edit: &Edit) {
        let origin = node.data.local_origin;
        if edit.origin.matches(origin) {
            let prefixes = edit.remove.iter().chain(&edit.add);
            let ids: Vec<TrackId> =
                prefixes.flat_map(|prefix| node.data.tracks.iter_within(origin, prefix)).collect();
            ids.into_iter().for_each(|id| mirror_track(node, id));
        }
    }
}

fn is_local_track(node: &Node, id: TrackId) -> bool {
    node.data.get_availability(id, node.data.local_origin) != Availability::Gone
}

/// A publisher that has just moved here may exit once its track has ended, and the relay that
/// confirmed the earlier records may be gone.
fn backfill_ended_track(node: &mut Node, id: TrackId) {
    let (now, track) = (node.now(), &node.data.tracks[id]);
    let source = track.sources.iter().find(|source| source.is_publisher && track.has_end_record());
    let Some(slot) = source.map(|source| source.slot) else { return };
    let Some(session) = node.sessions.get(slot.index()) else { return };
    if now.duration_since(session.opened_at) < track.get_age(now).min(node.timers().retention) {
        node.data.backfill_track(slot, id);
    }
}

/// Keeps a local track in the watch plane exactly while it is live and some watch covers it.
fn mirror_track(node: &mut Node, id: TrackId) {
    let track = &node.data.tracks[id];
    let is_watched = [OriginId::ANY, node.data.local_origin]
        .into_iter()
        .any(|origin| node.watch.has_interest(origin, &track.path));
    if is_watched
        && !track.is_ended
        && node.data.get_availability(id, node.data.local_origin) >= Availability::Held
    {
        node.watch.insert_local_track(track.path.clone(), track.epoch, track.get_age(node.data.now));
    } else if let Some(watch_id) = node.watch.tracks.find(&track.path, track.epoch) {
        node.watch.remove_local_track(watch_id);
    }
}
