//! An origin's tombstones, each of which keeps the claim of its track (D12).

use std::collections::BTreeMap;

use crate::context::Context;
use crate::routing::Router;
use crate::tombstone_log::{Entry, TombstoneLog};
use crate::wire::Tombstone;
use crate::{Epoch, Path, Prefix, SessionId, Timestamp};

/// For each tombstone, the latest session of its publisher.
type Publishers = BTreeMap<(Epoch, Path), Option<SessionId>>;

#[derive(Debug, Default)]
pub(in crate::relay) struct Tombstones {
    log: TombstoneLog,
    /// A publisher lists its own tombstones again on each session. Its grant limits only their paths.
    publishers: Publishers,
}

fn release_entry(now: Timestamp, router: &mut Router, publishers: &mut Publishers, entry: Entry) {
    router.remove_local_track(now, &entry.path);
    publishers.remove(&(entry.epoch, entry.path));
}

impl Tombstones {
    pub fn get_log(&self) -> &TombstoneLog {
        &self.log
    }

    pub fn find_publisher(&self, path: &Path, epoch: Epoch) -> Option<SessionId> {
        *self.publishers.get(&(epoch, path.clone()))?
    }

    /// The router must count the track as a local one.
    pub(super) fn insert(
        &mut self,
        context: &mut Context,
        router: &mut Router,
        tombstone: Tombstone,
        publisher: Option<SessionId>,
    ) {
        self.publishers.insert((tombstone.epoch, tombstone.path.clone()), publisher);
        if let Some(entry) = self.log.insert(context, tombstone) {
            release_entry(context.now, router, &mut self.publishers, entry);
        }
    }

    /// Inserts the tombstone of a publisher. Returns false if the epoch already has one.
    pub fn import(
        &mut self,
        context: &mut Context,
        router: &mut Router,
        tombstone: Tombstone,
        publisher: SessionId,
    ) -> bool {
        let is_new =
            self.publishers.insert((tombstone.epoch, tombstone.path.clone()), Some(publisher)).is_none();
        if is_new {
            router.add_local_track(context.now, &tombstone.path);
            self.insert(context, router, tombstone, Some(publisher));
        }
        is_new
    }

    /// Records that a publisher has evicted tombstones within `prefix`, which would otherwise be imported now.
    pub fn import_eviction(&mut self, context: &mut Context, prefix: &Prefix) {
        self.log.record_eviction(context, prefix, context.now);
    }

    /// Handles [`crate::timer::Timer::Tombstones`].
    pub fn expire(&mut self, context: &mut Context, router: &mut Router) {
        let now = context.now;
        self.log.expire(context, |entry| release_entry(now, router, &mut self.publishers, entry));
    }
}
