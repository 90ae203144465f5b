//! The relay as an origin: its publishers' tracks become claims (R5) and watch entries (E8).

use std::collections::BTreeMap;
use std::ops::Bound;

use super::forwarder::Forwarder;
use super::listing_waits::ListingKey;
use crate::budget::Work;
use crate::context::Context;
use crate::interest::Availability;
use crate::node::Node;
use crate::path::PathRanges;
use crate::responder::TrackProvider;
use crate::routing::Router;
use crate::store::{TrackColumn, TrackId};
use crate::timer::Timer;
use crate::{OriginFilter, OriginId, Path};

#[derive(Debug, Default)]
pub(super) struct OriginTracks {
    /// For each track of the data plane: whether the router counts it as a local track.
    is_claimed: TrackColumn<bool>,
    /// For each new watch prefix: the first path that is not yet copied.
    mirrors: BTreeMap<ListingKey, Path>,
    last_served: Option<ListingKey>,
    /// Where copies may no longer be watched.
    unwatched_paths: PathRanges,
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

    /// Copies the local tracks within a peer's new watch prefix to the watch plane. Its listing waits for that.
    pub fn start_mirror(&mut self, context: &mut Context, key: ListingKey) {
        self.mirrors.insert(key.clone(), key.prefix);
        context.schedule_work(Timer::Mirror);
    }

    /// Removes the copies within a peer's removed watch prefix, unless another watch covers them.
    pub fn stop_mirror(&mut self, context: &mut Context, key: &ListingKey, local_origin: OriginId) {
        self.mirrors.remove(key);
        self.unwatched_paths.insert(key.prefix.to_origin_range(local_origin.into()));
        context.schedule_work(Timer::Mirror);
    }

    /// Serves the new watches in round-robin order, and between them the removed ones.
    pub fn advance_mirrors(&mut self, context: &mut Context, [data, watch]: &mut [Forwarder; 2]) {
        let (origin, index) = (data.get_supply().local_origin.into(), data.get_supply().store.get_index());
        while !(self.mirrors.is_empty() && self.unwatched_paths.is_empty()) {
            if !context.budget.has_capacity() {
                return context.schedule_work(Timer::Mirror);
            }
            if let Some((_, ids)) = index.take_slice(&mut self.unwatched_paths) {
                mirror_tracks(context, data, watch, ids);
            }
            let start = self.last_served.take().map_or(Bound::Unbounded, Bound::Excluded);
            let next =
                self.mirrors.range((start, Bound::Unbounded)).next().or(self.mirrors.first_key_value());
            let Some((key, start)) = next else { continue };
            let (key, end) = (self.last_served.insert(key.clone()).clone(), key.prefix.to_upper_bound());
            let (ids, slice_end) = index.list_slice(origin, start.clone()..end.clone());
            mirror_tracks(context, data, watch, ids);
            if slice_end < end {
                self.mirrors.insert(key, slice_end);
            } else {
                self.mirrors.remove(&key);
                watch.examine_listing(context, key);
            }
        }
    }
}

fn mirror_tracks(context: &mut Context, data: &Forwarder, watch: &mut Forwarder, ids: Vec<TrackId>) {
    context.budget.spend(Work::Visit, 2 + ids.len());
    ids.into_iter().for_each(|id| mirror_track(context, data, watch, id));
}

fn get_local_availability(data: &Forwarder, id: TrackId) -> Availability {
    data.get_supply().get_availability(id, data.get_supply().local_origin.into())
}

/// A publisher that has just moved here may exit once its track has ended, and the relay that
/// confirmed the earlier records may be gone.
fn backfill_ended_track(node: &mut Node, data: &mut Forwarder, id: TrackId) {
    let (now, track) = (node.now(), &data.get_supply().store[id]);
    let Some(slot) = track.has_end_record().then(|| data.find_publisher(id)).flatten() else { return };
    let Some(session) = node.sessions.get(slot) else { return };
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
