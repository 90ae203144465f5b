//! `MARKER` and `SYNCED`, and the requester's side of the cut (E2, E3, E5).

use super::{Requester, RequesterEvent};
use crate::context::Context;
use crate::interest::RouteState;
use crate::store::{TrackId, TrackStore};
use crate::wire::Edit;
use crate::{CloseCode, CloseReason, EditId, OriginFilter, Prefix};

impl Requester {
    pub(super) fn handle_marker(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        edit_id: EditId,
    ) -> Result<(), CloseReason> {
        let (expected, outstanding_count) = (self.state.last_edit_id + 1, self.edits.count_in_flight());
        let Some((edit, sent_at)) = self.edits.pop_sent().filter(|_| edit_id == expected) else {
            let detail = format!(
                "`edit_id` is {edit_id}, expected {expected} with {outstanding_count} edits outstanding"
            );
            return Err(CloseReason::new(CloseCode::MarkerOutOfOrder, detail));
        };
        self.state.last_edit_id = edit_id;
        context.statistics.marker_time.record(context.now.duration_since(sent_at));
        self.apply_cut(store, &edit)?;
        self.events.push_back(RequesterEvent::EditApplied(edit));
        Ok(())
    }

    /// Applies `edit` to the interest set, as a marker does. [`Self::start_parking`] must follow.
    pub fn apply_cut(&mut self, store: &TrackStore, edit: &Edit) -> Result<(), CloseReason> {
        // The responder has parked the routes that it is about to activate again.
        if self.is_parking()
            && edit.add.iter().any(|prefix| self.pending_cut.overlaps(&prefix.to_origin_range(edit.origin)))
        {
            self.finish_parking(store);
        }
        Ok(self.state.apply_cut(edit)?)
    }

    /// Parks the first of the routes that the applied `edit` has uncovered. It precedes further input.
    pub fn start_parking(&mut self, store: &TrackStore, edit: &Edit) {
        let (origin, interest) = (edit.origin, self.state.get_interest().get(edit.origin));
        for gap in interest.list_unvisited_ranges(origin, &edit.remove, &self.parked_paths) {
            let (ids, slice_end) =
                store.get_index().list_slice(origin, gap.start.1.clone()..gap.end.1.clone());
            self.park_routes(store, origin, &ids);
            if slice_end < gap.end.1 {
                self.pending_cut.insert((origin, slice_end)..gap.end.clone());
                self.parked_paths.insert(gap);
            }
        }
    }

    pub fn is_parking(&self) -> bool {
        !self.pending_cut.is_empty()
    }

    /// Parks the next slice of uncovered routes, if there is one. Returns the number of tracks visited.
    pub fn park_slice(&mut self, store: &TrackStore) -> Option<usize> {
        let (origin, ids) = store.get_index().take_slice(&mut self.pending_cut)?;
        self.park_routes(store, origin, &ids);
        Some(ids.len())
    }

    pub fn finish_parking(&mut self, store: &TrackStore) {
        while self.park_slice(store).is_some() {}
    }

    fn park_routes(&mut self, store: &TrackStore, origin: OriginFilter, ids: &[TrackId]) {
        store.prefetch_tracks(ids);
        for id in ids {
            if let Some(entry) =
                self.tracks.find(*id).filter(|entry| self.tracks[*entry].routes.is_active(origin))
            {
                self.set_route(store, entry, origin, Some(RouteState::Parked));
            }
        }
    }

    pub(super) fn handle_synced(&mut self, origin: OriginFilter, prefix: Prefix) -> Result<(), CloseReason> {
        if !self.state.get_interest().get(origin).contains(&prefix) {
            return Err(CloseReason::violation(format!(
                "SYNCED names prefix {prefix}, which is not in the interest set"
            )));
        }
        let listed_paths = self.state.get_synced().get(origin).list_uncovered_ranges(&prefix);
        self.state.mark_synced(origin, prefix.clone());
        self.events.push_back(RequesterEvent::Synced { origin, prefix, listed_paths });
        Ok(())
    }
}
