//! Where an origin may have just taken over tracks that this relay has from another origin (D4).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::budget::Work;
use crate::context::Context;
use crate::routing::Router;
use crate::store::TrackStore;
use crate::{OriginId, Path, Scope, Timestamp};

/// The claims that other origins also have, with the time until which they count as new.
#[derive(Debug, Default)]
pub(super) struct SharedClaims {
    entries: BTreeMap<OriginId, (Timestamp, Vec<Range<Path>>)>,
    /// When the expired entries are next removed.
    sweep_time: Timestamp,
}

impl SharedClaims {
    /// Follows a change of the claims of `origin`, from index `first_new_claim`.
    pub fn update_origin(
        &mut self,
        context: &mut Context,
        router: &Router,
        store: &TrackStore,
        origin: OriginId,
        first_new_claim: usize,
    ) {
        let deadline = context.now + context.timers.grace_period;
        if self.sweep_time <= context.now {
            self.sweep_time = deadline;
            self.entries.retain(|_, (deadline, _)| context.now < *deadline);
        }
        let claims =
            router.get_claims(origin).and_then(|claims| claims.get(first_new_claim..)).unwrap_or_default();
        context.budget.spend(Work::Visit, claims.len());
        let claims = claims.iter().filter(|claim| {
            store.get_index().has_tracks(Scope::ANY, &claim.to_range())
                && router.has_other_origin(claim, origin)
        });
        let entry = self
            .entries
            .remove(&origin)
            .filter(|(deadline, _)| first_new_claim > 0 && context.now < *deadline);
        let mut paths = entry.map(|(_, paths)| paths).unwrap_or_default();
        paths.extend(claims.map(|claim| claim.to_range()));
        self.entries.extend((!paths.is_empty()).then_some((origin, (deadline, paths))));
    }

    /// Returns the paths within which an edit of `scope` carries resume cursors for the tracks of every origin.
    pub fn get_paths(&self, now: Timestamp, scope: Scope) -> &[Range<Path>] {
        let entry = scope.get_origin().and_then(|origin| self.entries.get(&origin));
        entry.filter(|(deadline, _)| now < *deadline).map_or(&[], |(_, paths)| paths)
    }
}
