//! How many of an origin's cached tracks each publisher has created. A track outlives its session, so
//! the limit of a session does not bound a publisher that reconnects.

use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU32;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Plane, TrackId};
use crate::limits::MAX_EPOCHS_PER_PATH;
use crate::{CloseCode, CloseReason, Epoch, Path, PrefixSet};

/// Identifies a publisher across its sessions. A client chooses its name, but not its grant.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct PublisherKey {
    grant_hash: NonZeroU32,
    /// `None` stands for all the publishers that have the grant.
    name_hash: Option<NonZeroU32>,
}

impl PublisherKey {
    pub fn new(publish_grant: &PrefixSet, name: &str) -> Self {
        Self {
            grant_hash: compute_hash(Vec::from_iter(publish_grant.iter())),
            name_hash: Some(compute_hash(name)),
        }
    }

    fn to_grant_key(self) -> Self {
        Self { name_hash: None, ..self }
    }
}

fn compute_hash(value: impl Hash) -> NonZeroU32 {
    NonZeroU32::new(FxBuildHasher.hash_one(value) as u32).unwrap_or(NonZeroU32::MIN)
}

#[derive(Debug, Default)]
pub(super) struct Quotas {
    /// Indexed by track id: the publisher that first announced the track.
    creators: Vec<Option<PublisherKey>>,
    track_counts: FxHashMap<PublisherKey, usize>,
}

impl Quotas {
    /// Counts a track toward the limits of `publisher`, unless it is already counted.
    pub fn insert_track(&mut self, id: TrackId, publisher: PublisherKey) {
        let index = id.0 as usize;
        self.creators.resize(self.creators.len().max(index + 1), None);
        if self.creators[index].is_none() {
            self.creators[index] = Some(publisher);
            for key in [publisher, publisher.to_grant_key()] {
                *self.track_counts.entry(key).or_default() += 1;
            }
        }
    }

    pub fn remove_track(&mut self, id: TrackId) {
        let Some(publisher) = self.creators.get_mut(id.0 as usize).and_then(Option::take) else { return };
        for key in [publisher, publisher.to_grant_key()] {
            match self.count_tracks(key) - 1 {
                0 => self.track_counts.remove(&key),
                track_count => self.track_counts.insert(key, track_count),
            };
        }
    }

    fn count_tracks(&self, key: PublisherKey) -> usize {
        self.track_counts.get(&key).copied().unwrap_or(0)
    }
}

impl Plane {
    /// Refuses a new track beyond a limit. A publisher that reconnects keeps its cached tracks (D9).
    pub(super) fn check_quotas(
        &self,
        publisher: PublisherKey,
        path: &Path,
        epoch: Epoch,
    ) -> Result<(), CloseReason> {
        let (max_client_routes, max_relay_entries) =
            (self.limits.max_client_routes, self.limits.max_relay_entries);
        let max_grant_routes = max_client_routes.max(max_relay_entries / 2);
        let (limit, scope) = if self.quotas.count_tracks(publisher) >= max_client_routes {
            (max_client_routes, "tracks of one publisher (`max_client_routes`)")
        } else if self.quotas.count_tracks(publisher.to_grant_key()) >= max_grant_routes {
            (max_grant_routes, "tracks of one publish grant (its share of `max_relay_entries`)")
        } else if self.tracks.count_tracks(self.local_origin) >= max_relay_entries {
            (max_relay_entries, "tracks of this relay's publishers (`max_relay_entries`)")
        } else if self.tracks.iter_epochs(path).count() >= MAX_EPOCHS_PER_PATH {
            (MAX_EPOCHS_PER_PATH, "epochs")
        } else {
            return Ok(());
        };
        if self.tracks.find(path, epoch).is_some() {
            return Ok(());
        }
        let detail = format!("track {path} exceeds the limit of {limit} cached {scope}");
        Err(CloseReason::new(CloseCode::TooManyRoutes, detail))
    }
}
