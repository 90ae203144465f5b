//! Origins that clients' prefixes have only just begun to overlap, and whose listings are outstanding (S3).
//!
//! Such an origin may have an epoch that precedes one of another origin. A subscriber that got the later one first
//! would skip it, so the first announcements of tracks within its claims wait for its listing.

use std::collections::BTreeMap;

use super::inbound_state::InboundState;
use crate::context::Context;
use crate::responder::TrackProvider;
use crate::routing::Upstream;
use crate::store::TrackId;
use crate::{PrefixSet, Scope, Timestamp};

#[derive(Debug)]
pub(super) struct NewClaims {
    pub claims: PrefixSet,
    pub received_at: Timestamp,
}

pub(super) type NewClaimsByScope = BTreeMap<Scope, NewClaims>;

impl InboundState {
    /// Forgets the origins that have listed their routes, or for which announcements wait no longer.
    pub fn expire_new_claims(&mut self, context: &mut Context) {
        let mut new_claims = std::mem::take(&mut self.new_claims);
        new_claims.retain(|scope, NewClaims { received_at, .. }| match self.is_unreachable(*scope) {
            // A link that was silent delivers the claims just before it is usable again.
            true => context.now < *received_at + context.timers.unusable_timeout,
            false => {
                context.now < *received_at + context.timers.retention / 2
                    && !self.has_listed_demand(context, *scope)
            }
        });
        self.new_claims = new_claims;
    }

    fn is_unreachable(&self, scope: Scope) -> bool {
        self.upstreams.get_upstream(scope) == Upstream::Unreachable
    }

    /// Returns whether an origin with new claims may yet list another epoch of the path of track `id`, in the class of `scope`.
    pub fn awaits_new_claims(&self, id: TrackId, scope: Scope) -> bool {
        let track = &self.store[id];
        self.new_claims.iter().any(|(origin_scope, NewClaims { claims, .. })| {
            // A listing has the epochs of its own origin in order.
            let has_only_epoch =
                track.path_id.is_none() && track.origins.iter().any(|origin| origin_scope.matches(*origin));
            origin_scope.get_class() == scope.get_class()
                && !has_only_epoch
                && claims.covers(&track.path)
                && (self.is_unreachable(*origin_scope) || !self.is_synced(*origin_scope, &track.path))
        })
    }
}
