//! The responder's side of the cut, and its markers (E2, E3).

use std::ops::Range;

use super::{Responder, ResponderEvent};
use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::interest::RouteState;
use crate::statistics::Counter;
use crate::store::{TrackId, TrackStore};
use crate::wire::{Edit, PlaneMessage};
use crate::{CloseReason, EditId, OriginFilter, Path, Timestamp};

impl Responder {
    /// Counts one edit or token renewal against the session's rate limit.
    pub fn check_edit_rate(&mut self, now: Timestamp) -> Result<(), CloseReason> {
        self.edit_validator.check_rate(now, &self.policy)
    }

    /// Counts an edit that arrived while one of the opposite direction awaited its marker.
    pub fn count_crossing_edit(&mut self) {
        self.state.totals.crossing_edit_count += 1;
    }

    pub(super) fn handle_edit(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        edit_id: EditId,
        is_last: bool,
        part: Edit,
    ) -> Result<(), CloseReason> {
        if let Some(edit) =
            self.edit_validator.push_part(&self.policy, &self.state, edit_id, is_last, part)?
        {
            self.check_edit_rate(context.now)?;
            self.apply_cut(context, store, edit)?;
            (self.state.last_edit_id, self.last_edit_at) = (edit_id, context.now);
            context.statistics.increment(Counter::EditsReceived);
        }
        Ok(())
    }

    /// Applies `edit` to the interest set. Its marker must precede all later output of this plane.
    pub fn apply_cut(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        edit: Edit,
    ) -> Result<(), CloseReason> {
        let origin = edit.origin;
        self.state.apply_cut(&edit)?;
        self.listings.apply_edit(&edit, self.state.get_synced().get(origin));
        let interest = self.state.get_interest().get(origin);
        let ranges =
            Vec::from_iter(edit.remove.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)));
        self.events.push_back(ResponderEvent::InterestChanged(edit));
        context.urgent.push(self.channel.slot);
        let iter_tracks = |range: &Range<Path>| store.get_index().iter_range(origin, range.clone());
        let ids = Vec::from_iter(ranges.iter().flat_map(iter_tracks).take(SLICE_LENGTH));
        if ids.len() < SLICE_LENGTH {
            self.park_routes(context, store, origin, &ids);
            return Ok(());
        }
        self.send_buffer.set_open(false);
        let ranges = ranges.into_iter().filter(|range| store.get_index().has_tracks(origin, range));
        self.pending_cut.extend(ranges.map(|range| (origin, range.start)..(origin, range.end)));
        Ok(())
    }

    /// Returns whether a cut is unfinished. Until then, the session gets no route change or record.
    pub(super) fn is_cutting(&self) -> bool {
        !self.pending_cut.is_empty()
    }

    /// Parks some routes of a large cut, whose marker has not waited for them.
    pub(super) fn advance_cut(&mut self, context: &mut Context, store: &TrackStore) {
        while context.budget.has_capacity()
            && let Some((origin, ids)) = store.get_index().take_slice(&mut self.pending_cut)
        {
            self.park_routes(context, store, origin, &ids);
            context.budget.spend(Work::Visit, ids.len());
        }
    }

    fn park_routes(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        origin: OriginFilter,
        ids: &[TrackId],
    ) {
        store.prefetch_tracks(ids);
        for id in ids {
            let Some(entry) = self.cursors.find(*id) else { continue };
            match self.cursors[entry].routes.get(origin) {
                Some(RouteState::Live | RouteState::Detached) => {
                    self.deactivate_route(context, &store[*id], entry, origin, Some(RouteState::Parked));
                    context.statistics.increment(Counter::RoutesParked);
                }
                // The park duration runs from the last coverage, even one too brief to unpark the route.
                // A track without an inbound route is exempt, or repeated edits would keep it for ever.
                Some(RouteState::Parked) if store[*id].has_inbound_route => {
                    self.cursors[entry].changed_at = context.now
                }
                Some(RouteState::Parked) | None => {}
            }
        }
    }

    pub fn write_markers(&mut self, batch: &mut Batch<'_>) {
        while self.last_marker_id < self.state.last_edit_id && batch.has_capacity() {
            self.last_marker_id += 1;
            batch.write_message(self.channel.plane, PlaneMessage::Marker { edit_id: self.last_marker_id });
        }
    }
}
