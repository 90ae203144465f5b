//! The relay as an origin: its claims (R5), holds (S2), confirmations (D9) and tombstones (D12).

mod confirmations;
mod expired_publishers;
mod holds;
mod leaves;
mod local_watch;
mod long_outages;
mod outage_tracker;
mod switches;
mod tombstones;

pub(super) use self::confirmations::Confirmations;
use self::expired_publishers::ExpiredPublishers;
use self::holds::Holds;
use self::leaves::Leaves;
use self::local_watch::LocalWatch;
use self::long_outages::LongOutages;
use self::outage_tracker::OutageTracker;
pub(super) use self::outage_tracker::answer_outage;
use self::switches::Switches;
use self::tombstones::Tombstones;
use crate::CloseCode;
use crate::Prefix;
use crate::Seq;
use crate::SessionId;
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::forwarder::Forwarder;
use crate::relay::local_tracks::LocalState;
use crate::routing::Router;
use crate::session::Session;
use crate::source::OVERLAP_TIMEOUT;
use crate::store::TrackColumn;
use crate::store::TrackId;
use crate::tombstone_log::build_tombstone;

#[derive(Debug, Default)]
pub(super) struct OriginTracks {
    /// For each track: whether the router counts it as a local track.
    is_claimed: TrackColumn<bool>,
    /// For each claimed track: the latest session on which its publisher has announced it.
    publishers: TrackColumn<Option<SessionId>>,
    local_watch: LocalWatch,
    pub holds: Holds,
    pub confirmations: Confirmations,
    pub expired_publishers: ExpiredPublishers,
    pub leaves: Leaves,
    pub long_outages: LongOutages,
    pub outage_tracker: OutageTracker,
    pub switches: Switches,
    pub tombstones: Tombstones,
}

impl OriginTracks {
    /// Follows the close of a usable `link` with `code`, or without one its becoming unusable.
    pub fn handle_lost_link(
        &mut self,
        context: &mut Context,
        forwarder: &Forwarder,
        link: &Session,
        code: Option<CloseCode>,
    ) {
        self.leaves.record_loss(link, code);
        self.long_outages.insert_link(forwarder, link);
        // The subscribers that a leaf's drain has not moved have gone, or have no other path.
        if code != Some(CloseCode::Draining) || !self.leaves.is_leaf(link.id) {
            self.outage_tracker.insert_link(context, forwarder, link);
        }
    }

    pub fn handle_watch_synced(&mut self, context: &mut Context, prefix: &Prefix) {
        self.local_watch
            .mark_synced(prefix)
            .into_iter()
            .for_each(|id| self.holds.finish_listing(context, id));
    }

    pub fn set_publisher(&mut self, id: TrackId, session: SessionId) {
        self.publishers[id] = Some(session);
    }

    /// Follows a change to a track. Returns whether it changed the router.
    pub fn update_track(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        router: &mut Router,
        id: TrackId,
    ) -> bool {
        let inbound_state = forwarder.get_inbound_state();
        let (was_claimed, is_local) = (self.is_claimed[id], inbound_state.is_local(id));
        if was_claimed != is_local {
            self.is_claimed[id] = is_local;
            let (track, path) = (&inbound_state.store[id], inbound_state.store[id].path.clone());
            // An ended track expires at all its origins at once, so the route from another may be about to go too.
            let has_expired = track.is_ended && inbound_state.get_local_state(id) == LocalState::Absent;
            if is_local {
                if router.add_local_track(context.now, &path) {
                    self.confirmations.delay_by_round_trips(context, 1);
                }
            } else if (inbound_state.is_available(id) && !has_expired) || track.known_end == Seq::ZERO {
                router.remove_local_track(context.now, &path);
            } else {
                self.tombstones.insert(
                    context,
                    router,
                    build_tombstone(context.now, track),
                    self.publishers[id],
                );
            }
            self.local_watch.count_local_track(
                context,
                forwarder,
                router,
                &path,
                if is_local { Change::Add } else { Change::Remove },
            );
            // An older track may have subscribers, which its change of origin must not stall.
            let age = forwarder.get_inbound_state().store[id].get_age(context.now);
            if is_local && age < OVERLAP_TIMEOUT && self.local_watch.insert_waiting_track(id, &path) {
                self.holds.await_listing(context, forwarder, id, OVERLAP_TIMEOUT - age);
            }
        }
        self.holds.update_track(context, forwarder, id);
        was_claimed != is_local
    }
}
