//! The responder's side of the cut, and its markers (E2, E3).

use crate::PrefixSet;
use crate::wire::RouteState;
use std::ops::Range;

use smallvec::SmallVec;

use super::{Responder, ResponderEvent};
use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, Work};
use crate::cache::prefetch;
use crate::context::Context;
use crate::interest::{Cut, CutStep};
use crate::scope::Share;
use crate::statistics::Counter;
use crate::store::{EntryId, PREFETCH_LENGTH, TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::{Edit, TrackMessage};
use crate::{CloseReason, EditId, Path, Scope, Timestamp};

/// A listing is served up to twice, each time at about the cost of its prefix's cut, and a driver may
/// decode two slices of input for each batch.
const YIELDS_PER_CUT_SLICE: usize = 4;

impl Responder {
    /// Counts one edit or token renewal against the session's rate limit.
    pub fn check_edit_rate(&mut self, now: Timestamp) -> Result<(), CloseReason> {
        self.edit_validator.check_rate(now, &self.policy, 1)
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
        // An edit and its output touch most of these lines, which would otherwise miss one after another.
        prefetch(self);
        context.budget.spend(Work::Visit, part.count_prefixes());
        if let Some(edit) =
            self.edit_validator.push_part(&self.policy, &self.state, edit_id, is_last, part)?
        {
            // A split client repeats each edit in its shares (L8).
            let is_share = edit.scope.get_class().get_share().is_some();
            let part_count = if is_share { Share::COUNT as u32 } else { 1 };
            self.edit_validator.check_rate(context.now, &self.policy, part_count)?;
            if is_share && !self.policy.names_origins && !std::mem::replace(&mut self.has_used_shares, true) {
                context.budget.spend(Work::Read, self.cursors.len());
                for entry in
                    Vec::from_iter(self.cursors.iter().filter_map(|cursor| self.cursors.find(cursor.track)))
                {
                    self.modify_cursor(entry).schedule_rate();
                }
            }
            self.classes.insert(edit.scope.get_class());
            self.edit_parameters = edit.parameters.clone();
            self.start_cut(edit, edit_id);
            context.statistics.increment(Counter::EditsReceived);
        }
        self.advance_cut(context, store)
    }

    /// Starts to cut each interest set to `grant`, with no `MARKER`. [`Self::advance_cut`] must follow.
    pub fn restrict_interest(&mut self, grant: &PrefixSet) {
        self.grant_edits = self
            .state
            .get_interest()
            .iter()
            .map(|(scope, prefixes)| Edit::restrict(scope, prefixes, grant))
            .collect();
        self.start_cut(Edit::new(Scope::ANY), self.state.last_edit_id);
    }

    fn start_cut(&mut self, edit: Edit, edit_id: EditId) {
        if self.policy.measures_joins {
            self.request_times.start_edit(&edit);
        }
        self.cut = Some((Cut::new(edit), edit_id).into());
    }

    /// Returns whether an edit is partly applied. [`Self::advance_cut`] must then precede further input.
    pub fn is_cutting(&self) -> bool {
        self.cut.is_some()
    }

    /// Precedes each slice of input. A cut blocks route changes, so input yields to them after one that took
    /// several slices. Otherwise they would wait for as long as large edits keep arriving.
    #[inline]
    pub fn resume_input(&mut self, context: &mut Context, store: &TrackStore) -> Result<(), CloseReason> {
        if self.is_cutting() {
            self.input_yield_count += YIELDS_PER_CUT_SLICE;
            self.advance_cut(context, store)?;
        }
        if self.input_yield_count > 0 && !self.is_cutting() {
            if self.has_route_changes() {
                self.input_yield_count -= 1;
                context.budget.exhaust();
            } else {
                self.input_yield_count = 0;
            }
        }
        Ok(())
    }

    /// Applies the current edit, until it is finished or the work budget is spent.
    pub fn advance_cut(&mut self, context: &mut Context, store: &TrackStore) -> Result<(), CloseReason> {
        while let Some((cut, edit_id)) = self.cut.as_deref_mut() {
            if !context.budget.has_capacity() {
                context.schedule_work(Timer::Input(self.slot));
                break;
            }
            let scope = cut.get_scope();
            context.budget.spend(Work::Visit, 1);
            match self.state.advance_cut(cut)? {
                None => {}
                Some(CutStep::Uncovered(paths)) => self.uncover_paths(context, store, scope, paths),
                Some(CutStep::Added(prefix)) => {
                    self.listings.insert((scope, prefix.clone()), self.state.get_synced().get(scope));
                    if self.policy.measures_joins && scope.has_records() {
                        self.request_times.insert_prefix(context.now, scope, &prefix);
                    }
                    self.events.push_back(ResponderEvent::PrefixAdded { scope, prefix });
                    context.budget.spend(Work::Change, 1);
                }
                Some(CutStep::Removed(prefix)) => {
                    let key = (scope, prefix.clone());
                    if self.listings.contains(&key) && !self.state.get_interest().get(scope).contains(&prefix)
                    {
                        self.listings.remove_replaced(&key);
                    }
                    self.events.push_back(ResponderEvent::PrefixRemoved { scope, prefix });
                    context.budget.spend(Work::Change, 1);
                }
                Some(CutStep::Finished) => {
                    self.state.count_edit(scope, *edit_id);
                    self.cut = None;
                    if let Some(edit) = self.grant_edits.pop() {
                        self.start_cut(edit, self.state.last_edit_id);
                    }
                    if !context.deferred.try_defer_marker(self.slot) {
                        context.urgent.push(self.slot);
                    }
                }
            }
        }
        Ok(())
    }

    /// Parks a few routes at once. The marker does not wait for more.
    fn uncover_paths(&mut self, context: &mut Context, store: &TrackStore, scope: Scope, paths: Range<Path>) {
        if paths.is_empty() {
            return;
        }
        self.listings.forget_examined_paths(scope, &paths);
        self.request_times.remove_paths(scope, &paths);
        let ids = store.get_index().iter_range(scope, paths.clone()).take(SLICE_LENGTH);
        let ids = SmallVec::<[_; PREFETCH_LENGTH]>::from_iter(ids);
        if ids.len() < SLICE_LENGTH {
            return self.park_routes(context, store, scope, &ids);
        }
        self.is_drained = false;
        self.uncovered_paths.push_paths(context, store.get_index(), scope, paths);
    }

    /// Parks uncovered routes until the work budget is spent.
    #[inline]
    pub(super) fn park_uncovered_routes(&mut self, context: &mut Context, store: &TrackStore) {
        while context.budget.has_capacity()
            && let Some((scope, ids)) = self.uncovered_paths.take_slice(store.get_index())
        {
            self.park_routes(context, store, scope, &ids);
        }
    }

    /// Parks the uncovered routes of one cursor, so that it can be served before the others are parked.
    #[cold]
    pub(super) fn park_cursor_routes(&mut self, context: &mut Context, store: &TrackStore, entry: EntryId) {
        let id = self.cursors[entry].track;
        for (scope, _) in SmallVec::<[_; 2]>::from_iter(self.cursors[entry].routes.iter_active()) {
            if self.uncovered_paths.contains(scope, &store[id].path) {
                self.park_routes(context, store, scope, &[id]);
            }
        }
    }

    fn park_routes(&mut self, context: &mut Context, store: &TrackStore, scope: Scope, ids: &[TrackId]) {
        context.budget.spend(Work::Visit, ids.len());
        store.prefetch_tracks(ids);
        self.prefetch_cursors(ids);
        for id in ids {
            let Some(entry) = self.cursors.find(*id) else { continue };
            match self.cursors[entry].routes.get(scope) {
                Some(state) if state.is_active() => {
                    self.deactivate_route(context, &store[*id], entry, scope, Some(RouteState::Parked));
                    context.statistics.increment(Counter::RoutesParked);
                }
                // The park duration runs from the last coverage, even one too brief to unpark the route.
                // A track without an inbound route is exempt, or repeated edits would keep it for ever.
                Some(RouteState::Parked) if store[*id].has_inbound_route => {
                    self.restart_park_timer(context.now, entry)
                }
                _ => {}
            }
        }
    }

    pub fn write_markers(&mut self, batch: &mut Batch<'_>) {
        while self.last_marker_id < self.state.last_edit_id && batch.has_capacity() {
            self.last_marker_id += 1;
            batch.write_message(TrackMessage::Marker { edit_id: self.last_marker_id });
        }
    }
}
