//! `MARKER` and `SYNCED`, and the requester's side of the cut (E2, E3, E5).

use crate::wire::RouteState;

use super::{Requester, RequesterEvent};
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::interest::{Cut, CutStep};
use crate::store::TrackStore;
use crate::timer::Timer;
use crate::wire::Edit;
use crate::{CloseCode, CloseReason, EditId, Prefix, Scope};

/// An edit whose marker has arrived, and that is partly applied.
#[derive(Debug)]
pub(super) struct InboundCut {
    cut: Cut,
    /// Whether it covers routes that are not yet parked. The responder is about to activate them again.
    awaits_parking: bool,
    /// Whether other work has run since its first step.
    is_sliced: bool,
}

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
        self.state.count_edit(edit.scope, edit_id);
        context.statistics.marker_time.record(context.now.duration_since(sent_at));
        self.start_cut(context, store, edit)
    }

    /// Starts to apply `edit` to the interest set, as a marker does.
    pub fn start_cut(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        edit: Edit,
    ) -> Result<(), CloseReason> {
        self.cut = Some(InboundCut { cut: Cut::new(edit), awaits_parking: false, is_sliced: false }.into());
        self.advance_cut(context, store)
    }

    /// Applies the current edit, until it is finished or the work budget is spent. It must precede further input.
    pub fn advance_cut(&mut self, context: &mut Context, store: &TrackStore) -> Result<(), CloseReason> {
        while let Some(InboundCut { cut, awaits_parking, is_sliced }) = self.cut.as_deref_mut() {
            if !context.budget.has_capacity() {
                *is_sliced = true;
                context.schedule_work(Timer::Input(self.slot));
                break;
            }
            let scope = cut.get_scope();
            context.budget.spend(Work::Visit, 1);
            match self.state.advance_cut(cut)? {
                None | Some(CutStep::Removed(_)) => {}
                Some(CutStep::Uncovered(paths)) => {
                    self.uncovered_paths.push_paths(context, store.get_index(), scope, paths)
                }
                Some(CutStep::Added(prefix)) => {
                    *awaits_parking |= !self.uncovered_paths.is_empty()
                        && self.uncovered_paths.overlaps(&prefix.to_scope_range(scope));
                    if *is_sliced && self.state.get_synced().get(scope).contains(&prefix) {
                        self.events.push_back(RequesterEvent::SyncRestored { scope, prefix });
                    }
                }
                Some(CutStep::Finished) => {
                    if !*awaits_parking || self.park_uncovered_routes(context, store) {
                        self.cut = None;
                        self.events.push_back(RequesterEvent::EditApplied { scope });
                    }
                }
            }
        }
        Ok(())
    }

    /// Parks uncovered routes until the work budget is spent. Returns whether all are parked.
    pub fn park_uncovered_routes(&mut self, context: &mut Context, store: &TrackStore) -> bool {
        while let Some((scope, ids)) = self.uncovered_paths.take_slice(store.get_index()) {
            store.prefetch_tracks(&ids);
            for id in &ids {
                if let Some(entry) =
                    self.tracks.find(*id).filter(|entry| self.tracks[*entry].routes.is_active(scope))
                {
                    self.set_route(store, entry, scope, Some(RouteState::Parked));
                    self.events.push_back(RequesterEvent::RouteParked { track: *id, scope });
                }
            }
            context.budget.spend(Work::Visit, 1 + ids.len());
            if !context.budget.has_capacity() {
                break;
            }
        }
        self.uncovered_paths.is_empty()
    }

    pub(super) fn handle_synced(
        &mut self,
        context: &mut Context,
        scope: Scope,
        prefix: Prefix,
    ) -> Result<(), CloseReason> {
        if !self.state.get_interest().get(scope).contains(&prefix) {
            return Err(CloseReason::violation(format!(
                "SYNCED names prefix {prefix}, which is not in the interest set"
            )));
        }
        let synced = self.state.get_synced().get(scope);
        let listed_paths = prefix.subtract_prefixes(synced.iter_within(&prefix).take(SLICE_LENGTH));
        self.state.mark_synced(context, scope, prefix.clone());
        self.events.push_back(RequesterEvent::Synced { scope, prefix, listed_paths });
        Ok(())
    }
}
