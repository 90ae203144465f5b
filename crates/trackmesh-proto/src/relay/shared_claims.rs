//! Where an origin may have just taken over tracks that this relay has from another origin (D4).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::context::Context;
use crate::routing::Router;
use crate::store::TrackStore;
use crate::{OriginId, Path, Scope, Timestamp};

/// The claims that other origins also have, with the time until which they count as new.
#[derive(Debug, Default)]
pub(super) struct SharedClaims(BTreeMap<OriginId, (Timestamp, Vec<Range<Path>>)>);

impl SharedClaims {
    /// Follows a change of the claims of `origin`.
    pub fn update_origin(
        &mut self,
        context: &Context,
        router: &Router,
        store: &TrackStore,
        origin: OriginId,
    ) {
        self.0.retain(|other, (deadline, _)| *other != origin && context.now < *deadline);
        let claims = router.get_claims(origin).unwrap_or_default().iter().filter(|claim| {
            store.get_index().has_tracks(Scope::ANY, &claim.to_range())
                && router.find_origins(claim).len() > 1
        });
        let paths = Vec::from_iter(claims.map(|claim| claim.to_range()));
        if !paths.is_empty() {
            self.0.insert(origin, (context.now + context.timers.grace_period, paths));
        }
    }

    /// Returns the paths within which an edit of `scope` carries resume cursors for the tracks of every origin.
    pub fn get_paths(&self, now: Timestamp, scope: Scope) -> &[Range<Path>] {
        let entry = scope.get_origin().and_then(|origin| self.0.get(&origin));
        entry.filter(|(deadline, _)| now < *deadline).map_or(&[], |(_, paths)| paths)
    }
}
