//! Withholding the tracks below denied prefixes, whatever the peer's interest.

use std::sync::Arc;
use std::time::Duration;

use super::{Responder, TrackProvider};
use crate::batch::Batch;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{TrackId, TrackStore};
use crate::tombstone_log::build_tombstone;
use crate::wire::{GapRange, JoinPoint, Query, QueryBody, Resume, SessionMessage};
use crate::{GapReason, OriginId, Path, PrefixSet, Scope, Seq};

/// The tracks that one peer may not have.
#[derive(Clone, Debug)]
pub struct DenialPolicy {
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

    /// Returns whether track `id` had ended when its denial was lifted, and the peer is no neighbour. A neighbour gets
    /// such a route, without a frame, so that it can name the track to its clients.
    #[inline]
    fn is_withheld_after_lift(&self, store: &TrackStore, id: TrackId) -> bool {
        store[id].is_ended
            && !self.policy.names_origins
            && self.get_first_allowed(store, id).seq >= store[id].join.seq.max(Seq(1))
    }

    /// Returns whether track `id` gets no route, because of a present or a lifted denial.
    #[inline]
    pub fn is_withheld(&self, store: &TrackStore, id: TrackId, scope: Scope) -> bool {
        self.is_denied(scope, &store[id].path)
            || (scope.has_records() && store.is_lift_pending(id, self.policy.names_origins))
            || self.is_withheld_after_lift(store, id)
    }

    /// Returns the gap that replaces the record `seq` of track `id`, if a lifted denial withholds it.
    pub(super) fn find_withheld_gap(&self, store: &TrackStore, id: TrackId, seq: Seq) -> Option<GapRange> {
        let start = Some(self.get_first_allowed(store, id)).filter(|start| seq < start.seq)?;
        let last_group = start.group.saturating_sub(1);
        let first_group = store.get_min_group(id, seq).min(last_group);
        Some(GapRange { seqs: seq..start.seq, first_group, last_group, reason: GapReason::Expired })
    }

    /// Schedules the announcement or withdrawal that a change of the denied prefixes requires.
    pub fn reconcile_denial(&mut self, id: TrackId) {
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
                || store.is_epoch_denied(path, epoch))
        {
            context.try_send_message(
                self.slot,
                SessionMessage::Deny { path: path.clone(), epoch, is_denied: true },
            );
        }
    }

    /// Writes what replaces the announcement of a withheld track. A neighbour gets `DENY`, because it may know the track
    /// from an earlier origin. After the lift, a subscriber gets the tombstone of a track that had ended (P4).
    pub(super) fn write_unannounced_denial(
        &self,
        context: &Context,
        provider: &impl TrackProvider,
        id: TrackId,
        scope: Scope,
        batch: &mut Batch<'_>,
    ) {
        let (store, track) = (provider.get_store(), &provider.get_store()[id]);
        let is_requested = || {
            self.state.get_interest().get(scope).covers(&track.path)
                && provider.get_availability(id, scope) != Availability::Gone
        };
        if self.is_denied(scope, &track.path) {
            if self.policy.names_origins && is_requested() {
                self.write_denial(store, id, scope, batch);
            }
        } else if self.policy.reports_denials
            && scope.has_records()
            && self.is_withheld_after_lift(store, id)
            && is_requested()
        {
            let entries = vec![build_tombstone(context.now, track)];
            let body = QueryBody::Tombstones { entries, next_cursor: 0, complete_age: Duration::ZERO };
            batch.write_session_message(Query::new(0, Scope::ANY, body).into());
        }
    }

    /// Precedes a `WITHDRAW`, and writes `DENY` if its cause is a denial here or upstream.
    pub(super) fn write_denial(&self, store: &TrackStore, id: TrackId, scope: Scope, batch: &mut Batch<'_>) {
        let track = &store[id];
        let is_denied =
            track.is_denied || self.is_denied(scope, &track.path) || self.is_withheld_after_lift(store, id);
        // A publisher's store has the flag too, but only relays send the message.
        if self.policy.reports_denials && is_denied {
            let (path, epoch) = (track.path.clone(), track.epoch);
            batch.write_session_message(SessionMessage::Deny { path, epoch, is_denied: true });
        }
    }
}
