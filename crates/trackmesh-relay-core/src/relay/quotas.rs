//! How many of an origin's cached tracks each publisher has created. A track outlives its session, so
//! the limit of a session does not bound a publisher that reconnects.

use crate::wire::RouteState;
use std::sync::Arc;

use crate::collections::HashMap;
use crate::limits::{MAX_CACHED_EPOCHS_PER_PATH, MAX_EPOCHS_PER_PATH};
use crate::requester::Requester;
use crate::slot::Slot;
use crate::store::{TrackColumn, TrackId, TrackStore};
use crate::wire::Announce;
use crate::{CloseCode, CloseReason, Limits, Path, Prefix, PrefixSet};

/// Bounds how far each of several publishers can take a path beyond [`MAX_CACHED_EPOCHS_PER_PATH`].
const MAX_EPOCH_ALLOWANCE: usize = 128;

/// Identifies a publisher across its sessions. A client chooses its name, but not its grant.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum QuotaScope {
    /// A keyed hash of the grant and the name, so that no client can choose to share another's quota.
    Publisher(u64),
    Grant(u64),
    Relay,
}

#[derive(Debug, Default)]
pub(super) struct Quotas {
    hasher: std::hash::RandomState,
    /// For each publisher's session: the scopes in which its tracks count.
    publishers: HashMap<Slot, Arc<[QuotaScope; 3]>>,
    /// The scopes of the publisher that first announced each track.
    creators: TrackColumn<Option<Arc<[QuotaScope; 3]>>>,
    track_counts: HashMap<QuotaScope, usize>,
    /// For paths with many epochs: how many more each publisher may announce before they are counted again.
    epoch_allowances: HashMap<Slot, HashMap<Path, usize>>,
}

impl Quotas {
    pub fn set_publisher(&mut self, slot: Slot, publish_grant: &PrefixSet, name: &str) {
        use std::hash::BuildHasher;
        let grant_hash = self.hasher.hash_one(Vec::<&Prefix>::from_iter(publish_grant.iter()));
        let scopes = [
            QuotaScope::Publisher(self.hasher.hash_one((grant_hash, name))),
            QuotaScope::Grant(grant_hash),
            QuotaScope::Relay,
        ];
        self.publishers.insert(slot, scopes.into());
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.epoch_allowances.remove(&slot);
        self.publishers.remove(&slot);
    }

    /// Refuses a publisher's new track beyond a limit. One that reconnects keeps its cached tracks (D9).
    pub fn check_announce(
        &mut self,
        limits: &Limits,
        store: &TrackStore,
        (slot, requester): (Slot, &Requester),
        announce: &Announce,
    ) -> Result<(), CloseReason> {
        let (Some(scopes), path) = (self.publishers.get(&slot), &announce.path) else { return Ok(()) };
        if !matches!(announce.state, RouteState::Live | RouteState::Stalled) {
            return Err(CloseReason::violation(format!(
                "a publisher announces track {path} as {:?}",
                announce.state
            )));
        }
        let Limits { max_client_routes, max_relay_entries, .. } = *limits;
        let max_grant_routes = max_client_routes.max(max_relay_entries / 2);
        let [publisher_count, grant_count, relay_count] =
            scopes.map(|scope| self.track_counts.get(&scope).copied().unwrap_or(0));
        let (limit, scope) = if publisher_count >= max_client_routes {
            (max_client_routes, "tracks of one publisher (`max_client_routes`)")
        } else if grant_count >= max_grant_routes {
            (max_grant_routes, "tracks of one publish grant (its share of `max_relay_entries`)")
        } else if relay_count >= max_relay_entries {
            (max_relay_entries, "tracks of this relay's publishers (`max_relay_entries`)")
        } else if store.has_epochs(path, MAX_EPOCHS_PER_PATH) && store.find(path, announce.epoch).is_none() {
            return self.check_new_epoch(store, (slot, requester), path);
        } else {
            return Ok(());
        };
        if store.find(path, announce.epoch).is_some() {
            return Ok(());
        }
        let detail = format!("track {path} exceeds the limit of {limit} cached {scope}");
        Err(CloseReason::new(CloseCode::TooManyRoutes, detail))
    }

    /// Only a session's own routes cause a refusal: a publisher cannot know what its origin still caches.
    fn check_new_epoch(
        &mut self,
        store: &TrackStore,
        (slot, requester): (Slot, &Requester),
        path: &Path,
    ) -> Result<(), CloseReason> {
        let allowances = self.epoch_allowances.entry(slot).or_default();
        if let Some(allowance @ 1..) = allowances.get_mut(path) {
            *allowance -= 1;
            return Ok(());
        }
        allowances.retain(|path, _| store.has_epochs(path, MAX_EPOCHS_PER_PATH));
        let iter_epochs = || store.get_index().iter_epochs(path);
        let route_count = iter_epochs().filter(|id| requester.get_track(*id).is_some()).count();
        let cached_count = iter_epochs().filter(|id| self.creators[*id].is_some()).count();
        let (code, limit, scope) = if route_count >= MAX_EPOCHS_PER_PATH {
            (CloseCode::TooManyRoutes, MAX_EPOCHS_PER_PATH, "epochs on one session")
        } else if cached_count >= MAX_CACHED_EPOCHS_PER_PATH {
            (CloseCode::TooManyEpochs, MAX_CACHED_EPOCHS_PER_PATH, "cached epochs of all sessions")
        } else {
            let allowance =
                (MAX_EPOCHS_PER_PATH - route_count).min(MAX_CACHED_EPOCHS_PER_PATH - cached_count);
            allowances.insert(path.clone(), allowance.min(MAX_EPOCH_ALLOWANCE) - 1);
            return Ok(());
        };
        Err(CloseReason::new(code, format!("track {path} exceeds the limit of {limit} {scope}")))
    }

    /// Counts a track toward the limits of the publisher in `slot`, unless it is already counted.
    pub fn insert_track(&mut self, id: TrackId, slot: Slot) {
        if self.creators[id].is_none()
            && let Some(scopes) = self.publishers.get(&slot)
        {
            scopes.iter().for_each(|scope| *self.track_counts.entry(*scope).or_default() += 1);
            self.creators[id] = Some(scopes.clone());
        }
    }

    pub fn remove_track(&mut self, id: TrackId) {
        let Some(scopes) = self.creators[id].as_deref().copied() else { return };
        self.creators[id] = None;
        for scope in scopes {
            match self.track_counts[&scope] - 1 {
                0 => self.track_counts.remove(&scope),
                track_count => self.track_counts.insert(scope, track_count),
            };
        }
    }
}
