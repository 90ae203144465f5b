//! The relay as an origin: its claims (R5), holds (S2), confirmations (D9) and tombstones (D12).

mod confirmations;
mod holds;
mod local_watch;
mod tombstones;

pub(super) use self::confirmations::Confirmations;
use self::holds::Holds;
use self::local_watch::LocalWatch;
use self::tombstones::Tombstones;
use crate::Seq;
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::forwarder::Forwarder;
use crate::routing::Router;
use crate::store::TrackColumn;
use crate::store::TrackId;

#[derive(Debug, Default)]
pub(super) struct OriginTracks {
    /// For each track: whether the router counts it as a local track.
    is_claimed: TrackColumn<bool>,
    local_watch: LocalWatch,
    pub holds: Holds,
    pub confirmations: Confirmations,
    pub tombstones: Tombstones,
}

impl OriginTracks {
    /// Follows a change to a track. Returns whether it changed the router.
    pub fn update_track(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        router: &mut Router,
        id: TrackId,
    ) -> bool {
        let supply = forwarder.get_supply();
        let (was_claimed, is_local) = (self.is_claimed[id], supply.is_local(id));
        if was_claimed != is_local {
            self.is_claimed[id] = is_local;
            let (track, path) = (&supply.store[id], supply.store[id].path.clone());
            if is_local {
                if router.add_local_track(context.now, &path) {
                    self.confirmations.delay_by_round_trips(context, 1);
                }
            } else if supply.is_available(id) || track.known_end == Seq::ZERO {
                router.remove_local_track(context.now, &path);
            } else {
                self.tombstones.insert(context, router, track);
            }
            self.local_watch.count_local_track(
                context,
                forwarder,
                &path,
                if is_local { Change::Add } else { Change::Remove },
            );
        }
        self.holds.update_track(context, forwarder, id);
        was_claimed != is_local
    }
}
