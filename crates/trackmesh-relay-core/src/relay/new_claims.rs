//! Origins that clients' prefixes have only just begun to overlap, and whose listings are outstanding (S3).
//!
//! Such an origin may have an epoch that precedes one of another origin. A subscriber that got the later one first
//! would skip it, so the first announcements of tracks within its claims wait for its listing.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::inbound_state::InboundState;
use crate::context::Context;
use crate::responder::TrackProvider;
use crate::routing::Upstream;
use crate::store::TrackId;
use crate::{Path, Prefix, PrefixSet, Scope, Timestamp};

#[derive(Debug, Default)]
pub(super) struct NewClaims {
    /// When each scope got the first of its new claims, and those.
    by_scope: BTreeMap<Scope, (Timestamp, Vec<Prefix>)>,
    by_claim: BTreeMap<Prefix, BTreeSet<Scope>>,
}

impl NewClaims {
    pub fn is_empty(&self) -> bool {
        self.by_scope.is_empty()
    }

    pub fn contains_scope(&self, scope: Scope) -> bool {
        self.by_scope.contains_key(&scope)
    }

    pub fn insert(&mut self, now: Timestamp, scope: Scope, claims: &PrefixSet) {
        let (_, known_claims) = self.by_scope.entry(scope).or_insert((now, Vec::new()));
        let claims =
            claims.iter().filter(|claim| self.by_claim.entry((*claim).clone()).or_default().insert(scope));
        known_claims.extend(claims.cloned());
    }

    fn remove(&mut self, scope: Scope) {
        for claim in self.by_scope.remove(&scope).into_iter().flat_map(|(_, claims)| claims) {
            if let Entry::Occupied(mut scopes) = self.by_claim.entry(claim)
                && scopes.get_mut().remove(&scope)
                && scopes.get().is_empty()
            {
                scopes.remove();
            }
        }
    }

    fn iter_covering_scopes(&self, path: &Path) -> impl Iterator<Item = Scope> {
        let keys = (!self.is_empty()).then(|| path.ancestor_keys()).into_iter().flatten();
        keys.filter_map(|key| self.by_claim.get(key)).flatten().copied()
    }
}

impl InboundState {
    /// Forgets the origins that have listed their routes, or for which announcements wait no longer.
    pub fn expire_new_claims(&mut self, context: &mut Context) {
        let entries = self.new_claims.by_scope.iter().map(|(scope, (received_at, _))| (*scope, *received_at));
        for (scope, received_at) in Vec::from_iter(entries) {
            let is_awaited = match self.is_unreachable(scope) {
                // A link that was silent delivers the claims just before it is usable again.
                true => context.now < received_at + context.timers.unusable_timeout,
                false => {
                    context.now < received_at + context.timers.retention / 2
                        && !self.has_listed_demand(context, scope)
                }
            };
            if !is_awaited {
                self.new_claims.remove(scope);
            }
        }
    }

    fn is_unreachable(&self, scope: Scope) -> bool {
        self.upstreams.get_upstream(scope) == Upstream::Unreachable
    }

    /// Returns whether an origin with new claims may yet list another epoch of the path of track `id`, in the class of `scope`.
    pub fn awaits_new_claims(&self, id: TrackId, scope: Scope) -> bool {
        let track = &self.store[id];
        self.new_claims.iter_covering_scopes(&track.path).any(|origin_scope| {
            // A listing has the epochs of its own origin in order.
            let has_only_epoch =
                track.path_id.is_none() && track.origins.iter().any(|origin| origin_scope.matches(*origin));
            origin_scope.get_class() == scope.get_class()
                && !has_only_epoch
                && (self.is_unreachable(origin_scope) || !self.is_synced(origin_scope, &track.path))
        })
    }
}
