//! The relay as an origin: its publishers' tracks become claims (R5) and watch entries (E8).

use super::forwarder::Forwarder;
use crate::OriginFilter;
use crate::context::Context;
use crate::interest::Availability;
use crate::node::Node;
use crate::responder::TrackProvider;
use crate::routing::Router;
use crate::store::{TrackColumn, TrackId};
use crate::wire::Edit;

#[derive(Debug, Default)]
pub(super) struct OriginTracks {
    /// For each track of the data plane: whether the router counts it as a local track.
    is_claimed: TrackColumn<bool>,
}

impl OriginTracks {
    /// Follows a change to a track of the data plane. Returns whether it changed the router.
    pub fn update_track(
        &mut self,
        node: &mut Node,
        [data, watch]: &mut [Forwarder; 2],
        router: &mut Router,
        id: TrackId,
    ) -> bool {
        let (was_claimed, is_local) =
            (self.is_claimed[id], get_local_availability(data, id) != Availability::Gone);
        if was_claimed || is_local {
            mirror_track(&mut node.context, data, watch, id);
            backfill_ended_track(node, data, id);
        }
        if was_claimed != is_local {
            self.is_claimed[id] = is_local;
            let change = if is_local { Router::add_local_track } else { Router::remove_local_track };
            change(router, node.now(), &data.get_supply().store[id].path);
        }
        was_claimed != is_local
    }

    /// Follows a change to a peer's watch.
    pub fn apply_watch_edit(context: &mut Context, [data, watch]: &mut [Forwarder; 2], edit: &Edit) {
        let (origin, index) = (data.get_supply().local_origin, data.get_supply().store.get_index());
        if edit.origin.matches(origin) {
            for prefix in edit.remove.iter().chain(&edit.add) {
                index
                    .iter_range(origin.into(), prefix.to_range())
                    .for_each(|id| mirror_track(context, data, watch, id));
            }
        }
    }
}

fn get_local_availability(data: &Forwarder, id: TrackId) -> Availability {
    data.get_supply().get_availability(id, data.get_supply().local_origin.into())
}

/// A publisher that has just moved here may exit once its track has ended, and the relay that
/// confirmed the earlier records may be gone.
fn backfill_ended_track(node: &mut Node, data: &mut Forwarder, id: TrackId) {
    let (now, track) = (node.now(), &data.get_supply().store[id]);
    let Some(slot) = track.has_end_record().then(|| data.find_publisher(id)).flatten() else { return };
    let Some(session) = node.sessions.get(slot.index()) else { return };
    if now.duration_since(session.opened_at) < track.get_age(now).min(node.timers().retention) {
        data.backfill_track(&mut node.context, slot, id);
    }
}

/// Keeps a local track in the watch plane exactly while it is live and some watch covers it.
fn mirror_track(context: &mut Context, data: &Forwarder, watch: &mut Forwarder, id: TrackId) {
    let track = &data.get_supply().store[id];
    let origins = [OriginFilter::ANY, data.get_supply().local_origin.into()];
    let is_watched = origins.into_iter().any(|origin| watch.get_fan_out().has_interest(origin, &track.path));
    if is_watched && !track.is_ended && get_local_availability(data, id) >= Availability::Held {
        watch.offer_track(context, track);
    } else {
        watch.release_track(context, track);
    }
}
