//! Withholding the tracks below denied prefixes, whatever the peer's interest.

use std::sync::Arc;

use super::{Responder, TrackProvider};
use crate::batch::Batch;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{Track, TrackId, TrackStore};
use crate::wire::{GapRange, JoinPoint, Resume, SessionMessage};
use crate::{GapReason, OriginId, Path, PrefixSet, Scope, Seq};

/// The tracks that one peer may not have.
#[derive(Clone, Debug)]
pub(crate) struct DenialPolicy {
    pub prefixes: Arc<PrefixSet>,
    /// Limits the denial to the routes of one origin.
    pub origin: Option<OriginId>,
}

impl Responder {
    #[inline]
    pub fn is_denied(&self, scope: Scope, path: &Path) -> bool {
        self.policy.denial.as_ref().is_some_and(|denial| {
            denial.origin.is_none_or(|origin| scope.matches(origin)) && denial.prefixes.covers(path)
        })
    }

    pub(super) fn get_first_allowed(&self, store: &TrackStore, id: TrackId) -> JoinPoint {
        store.get_first_allowed(id, self.policy.names_origins)
    }

    /// Returns whether track `id` is denied, or had ended when its denial was lifted.
    #[inline]
    pub fn is_withheld(&self, store: &TrackStore, id: TrackId, scope: Scope) -> bool {
        let track = &store[id];
        self.is_denied(scope, &track.path)
            || (scope.has_records() && store.is_lift_pending(id, self.policy.names_origins))
            || (track.is_ended && self.get_first_allowed(store, id).seq >= track.join.seq.max(Seq(1)))
    }

    /// Returns the gap that replaces the record `seq` of track `id`, if a lifted denial withholds it.
    pub(super) fn find_withheld_gap(&self, store: &TrackStore, id: TrackId, seq: Seq) -> Option<GapRange> {
        let start = Some(self.get_first_allowed(store, id)).filter(|start| seq < start.seq)?;
        let last_group = start.group.saturating_sub(1);
        let first_group = store.get_min_group(id, seq).min(last_group);
        Some(GapRange { seqs: seq..start.seq, first_group, last_group, reason: GapReason::Expired })
    }

    /// Schedules the announcement or withdrawal that a change of the denied prefixes requires.
    pub fn review_denial(&mut self, id: TrackId) {
        self.listings.insert_changed_track(id);
    }

    #[inline]
    pub(super) fn get_permitted_availability(
        &self,
        provider: &impl TrackProvider,
        id: TrackId,
        scope: Scope,
    ) -> Availability {
        match self.is_withheld(provider.get_store(), id, scope) {
            true => Availability::Gone,
            false => provider.get_availability(id, scope),
        }
    }

    /// Sends `DENY` for a track that was denied while its reader had no session.
    pub(super) fn report_resumed_denial(&self, context: &mut Context, store: &TrackStore, resume: &Resume) {
        let Resume { ref path, epoch, .. } = *resume;
        let denial = self.policy.denial.as_ref().filter(|denial| denial.origin.is_none());
        if self.policy.reports_denials
            && (denial.is_some_and(|denial| denial.prefixes.covers(path))
                || store.find(path, epoch).is_some_and(|id| store[id].is_denied))
        {
            context.try_send_message(
                self.slot,
                SessionMessage::Deny { path: path.clone(), epoch, is_denied: true },
            );
        }
    }

    /// Writes `DENY` to a neighbour in place of an announcement, because it may know the track from an earlier origin.
    pub(super) fn write_unannounced_denial(
        &self,
        provider: &impl TrackProvider,
        id: TrackId,
        scope: Scope,
        batch: &mut Batch<'_>,
    ) {
        let track = &provider.get_store()[id];
        if self.policy.names_origins
            && self.is_denied(scope, &track.path)
            && self.state.get_interest().get(scope).covers(&track.path)
            && provider.get_availability(id, scope) != Availability::Gone
        {
            self.write_denial(track, scope, batch);
        }
    }

    /// Precedes a `WITHDRAW`, and writes `DENY` if its cause is a denial here or upstream.
    pub(super) fn write_denial(&self, track: &Track, scope: Scope, batch: &mut Batch<'_>) {
        // A publisher's store has the flag too, but only relays send the message.
        if self.policy.reports_denials && (track.is_denied || self.is_denied(scope, &track.path)) {
            let (path, epoch) = (track.path.clone(), track.epoch);
            batch.write_session_message(SessionMessage::Deny { path, epoch, is_denied: true });
        }
    }
}
