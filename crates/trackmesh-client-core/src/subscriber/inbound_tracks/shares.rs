//! Repeating the interest set in each share that a session carries during a split (L8).

use super::{InboundTracks, Link};
use crate::client::ShareSlots;
use crate::context::Context;
use crate::interest::Availability;
use crate::slot::Slot;
use crate::store::{Track, TrackId};
use crate::wire::Edit;
use crate::{Prefix, PrefixSet, Scope};

impl Link {
    fn send_edit(&mut self, context: &mut Context, edit: Edit, is_request: bool) {
        self.markers.push_back(is_request);
        self.requester.request_edit(context, edit);
    }
}

impl InboundTracks {
    /// Sends `edit` in each scope of the session in `slot`. The first marker answers the request.
    pub fn request_edit(&mut self, context: &mut Context, slot: Slot, edit: Edit) {
        let Some(link) = self.links.iter_mut().find(|link| link.slot == slot) else { return };
        for (index, edit) in std::iter::repeat_n(edit, link.scopes.len()).enumerate() {
            link.send_edit(context, Edit { scope: link.scopes[index], ..edit }, index == 0);
        }
    }

    /// Moves the interest of the session in `slot` to its shares of `split`, or to the class for all tracks.
    /// `build_interest` returns the set after the edits that the session has been given.
    pub fn assign_shares(
        &mut self,
        context: &mut Context,
        slot: Slot,
        split: Option<ShareSlots>,
        build_interest: impl FnOnce() -> PrefixSet,
    ) {
        let Some(link) = self.links.iter_mut().find(|link| link.slot == slot) else { return };
        let scopes: smallvec::SmallVec<[Scope; 1]> = match split {
            Some(slots) => self
                .scope
                .iter_shares()
                .zip(slots)
                .filter(|entry| entry.1 == slot)
                .map(|entry| entry.0)
                .collect(),
            None => smallvec::smallvec![self.scope],
        };
        if link.scopes == scopes {
            return;
        }
        let (interest, empty) = (build_interest(), PrefixSet::new());
        let old_scopes = std::mem::take(&mut link.scopes);
        // Additions come first, so that a track which stays on the session keeps its cursor.
        for scope in scopes.iter().filter(|scope| !old_scopes.contains(scope) && !interest.is_empty()) {
            link.send_edit(context, Edit::between(*scope, &empty, &interest), false);
        }
        for scope in old_scopes.iter().filter(|scope| !scopes.contains(scope) && !interest.is_empty()) {
            link.send_edit(context, Edit::between(*scope, &interest, &empty), false);
        }
        (link.scopes, link.has_changed_scopes, link.is_listed) = (scopes, true, false);
    }

    /// Makes the relay in `slot` send `RATE`, with an empty edit in the class of a share.
    pub fn request_rates(&mut self, context: &mut Context, slot: Slot) {
        if let Some(link) = self.links.iter_mut().find(|link| link.slot == slot && !link.has_requested_rates)
            && let Some(scope) = self.scope.iter_shares().next().filter(|scope| scope.has_records())
        {
            link.has_requested_rates = true;
            link.send_edit(context, Edit::new(scope), false);
        }
    }

    pub fn awaits_markers(&self, slot: Slot) -> bool {
        self.links.iter().any(|link| link.slot == slot && !link.markers.is_empty())
    }

    /// Returns whether `prefixes` are the interest set in each scope of the session in `slot`.
    pub fn has_interest(&self, slot: Slot, prefixes: &PrefixSet) -> bool {
        self.links.iter().filter(|link| link.slot == slot).all(|link| {
            link.scopes.iter().all(|scope| link.requester.get_state().get_interest().get(*scope) == prefixes)
        })
    }

    /// Returns whether no session has failed, and track `id` awaits a listing on one whose shares have changed.
    pub fn is_moving_shares(&self, id: TrackId) -> bool {
        let is_listing =
            |link: &Link| link.has_changed_scopes && !self.is_link_synced(link, &self.store[id].path);
        !self.is_reconnecting && self.links.iter().any(is_listing)
    }

    /// Iterates over the tracks within `interest` whose live records are due.
    pub fn iter_live_tracks(&self, interest: &PrefixSet) -> impl Iterator<Item = &Track> {
        (self.store.get_index().iter_range(Scope::ANY, Prefix::root().to_range()))
            .filter(|id| matches!(self.get_availability(*id), Availability::Live | Availability::Pending))
            .map(|id| &self.store[id])
            .filter(|track| interest.covers(&track.path))
    }
}
