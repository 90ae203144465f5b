//! Edits from their request to their marker (E1, D4).

use crate::slot::Slot;
use std::collections::VecDeque;
use std::iter::repeat;
use std::ops::Range;

use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::limits::{MAX_MESSAGE_BYTES, MAX_PATH_BYTES};
use crate::path::PathRanges;
use crate::statistics::Counter;
use crate::store::{TrackId, TrackStore};
use crate::wire::{Edit, Resume, TrackMessage};
use crate::{EditId, Path, PrefixSet, Scope, Timestamp};

/// Bounds the edits that await markers.
const MAX_SENT_EDITS: usize = 65_536;
const MAX_FORWARDED_CURSORS: usize = 4096;
/// This many resume cursors take about 0.5 s at 1 Mbit/s.
const LARGE_CURSOR_COUNT: usize = 1024;
/// Bounds the comparison of each later edit with a suspended one.
const MAX_OVERTAKEN_PREFIXES: usize = 64;
/// A part of an edit is closed at this size, which leaves capacity for one more prefix and the fields.
const EDIT_PART_BYTES: usize = MAX_MESSAGE_BYTES - 2 * MAX_PATH_BYTES;

#[derive(Debug, Default)]
pub(super) struct EditQueue {
    unsent_edits: VecDeque<Edit>,
    /// The resume cursors of other sessions, which precede the next edit.
    forwarded_cursors: Vec<Resume>,
    outgoing: Option<OutgoingEdit>,
    /// A large edit that later edits overtake, unless they overlap it.
    suspended: Option<Box<OutgoingEdit>>,
    /// The paths whose resume cursors an earlier edit in `unsent_edits` has carried.
    resumed_paths: PathRanges,
    /// Edits that await their markers, with the time at which each was sent.
    sent_edits: VecDeque<(Edit, Timestamp)>,
    last_sent_id: EditId,
    /// The latest edit that had over [`LARGE_CURSOR_COUNT`] resume cursors.
    large_edit_id: Option<EditId>,
    /// The prefixes of all these edits.
    prefix_count: usize,
}

/// An edit whose resume cursors and parts are being written.
#[derive(Debug)]
struct OutgoingEdit {
    edit: Edit,
    /// The number of added prefixes whose paths have entered `unvisited_paths`.
    searched_count: usize,
    /// The newly covered paths that are still to be searched for `resumed_tracks`.
    unvisited_paths: PathRanges,
    resumed_tracks: Vec<TrackId>,
    /// The number of prefixes written, counting `remove` and then `add`.
    written_count: usize,
    /// The resume cursors that have been written for it.
    cursor_count: usize,
    has_required_cursor: bool,
}

impl OutgoingEdit {
    /// Returns whether this is a relay's edit with many resume cursors, for which no running reader waits. It must free
    /// none of the peer's entries, because later edits may need them (E10).
    fn may_be_overtaken(&self) -> bool {
        let Edit { scope, remove, add, .. } = &self.edit;
        self.cursor_count > SLICE_LENGTH
            && !self.has_required_cursor
            && self.written_count == 0
            && scope.get_origin().is_some()
            && (remove.len()..=MAX_OVERTAKEN_PREFIXES).contains(&add.len())
    }

    /// Returns whether `other` names some of the same paths, in any scope.
    fn overlaps(&self, other: &Edit) -> bool {
        let prefixes = PrefixSet::from_iter(self.edit.remove.iter().chain(&self.edit.add).cloned());
        other.remove.iter().chain(&other.add).any(|prefix| prefixes.find_overlapping(prefix).is_some())
    }

    /// Returns paths that include those which the next added prefix newly covers. Their cache may be ahead
    /// of the peer's cursor.
    fn take_new_paths(&mut self) -> Option<Vec<Range<Path>>> {
        let prefix = self.edit.add.get(self.searched_count).filter(|_| self.edit.scope.has_records())?;
        self.searched_count += 1;
        let (before, after) =
            self.edit.remove.split_at(self.edit.remove.partition_point(|removed| removed <= prefix));
        if before.last().is_some_and(|removed| removed.contains(prefix)) {
            return Some(Vec::new());
        }
        Some(prefix.subtract_prefixes(
            after.iter().take(SLICE_LENGTH).take_while(|removed| prefix.contains(removed)),
        ))
    }

    /// Returns the next part, and whether it is the last.
    fn take_part(&mut self) -> (Edit, bool) {
        let Edit { scope, remove, add, parameters } = &self.edit;
        let (mut part, mut byte_count) = (Edit { parameters: parameters.clone(), ..Edit::new(*scope) }, 0);
        while self.written_count < remove.len() + add.len() && byte_count < EDIT_PART_BYTES {
            let (prefixes, prefix) = match remove.get(self.written_count) {
                Some(prefix) => (&mut part.remove, prefix),
                None => (&mut part.add, &add[self.written_count - remove.len()]),
            };
            prefixes.push(prefix.clone());
            byte_count += 2 + prefix.as_str().len();
            self.written_count += 1;
        }
        (part, self.written_count == remove.len() + add.len())
    }
}

impl super::Requester {
    /// Returns whether edits wait behind many resume cursors that the peer may not have read yet.
    pub fn has_cursor_backlog(&self) -> bool {
        self.edits.large_edit_id > Some(self.state.last_edit_id)
    }

    /// Returns when the oldest edit that awaits its marker was sent.
    pub fn get_oldest_edit_time(&self) -> Option<Timestamp> {
        self.edits.sent_edits.front().map(|(_, sent_at)| *sent_at)
    }

    /// Sends `cursor` before the next edit, unless too many are waiting.
    pub fn forward_resume_cursor(&mut self, cursor: Resume) {
        if self.edits.forwarded_cursors.len() < MAX_FORWARDED_CURSORS {
            self.edits.forwarded_cursors.push(cursor);
        }
    }
}

impl EditQueue {
    pub fn push_edit(&mut self, mut edit: Edit) {
        self.prefix_count += edit.count_prefixes();
        edit.remove.sort_unstable();
        self.unsent_edits.push_back(edit);
    }

    pub fn count_prefixes(&self) -> usize {
        self.prefix_count
    }

    pub fn count_in_flight(&self) -> usize {
        self.sent_edits.len()
    }

    pub fn awaits_marker(&self, scope: Scope) -> bool {
        self.unsent_edits.iter().any(|edit| edit.scope == scope)
            || self.outgoing.as_ref().is_some_and(|outgoing| outgoing.edit.scope == scope)
            || self.suspended.as_ref().is_some_and(|suspended| suspended.edit.scope == scope)
            || self.sent_edits.iter().any(|(edit, _)| edit.scope == scope)
    }

    /// Removes the oldest edit that awaits its marker. Returns it with the time at which it was sent.
    pub fn pop_sent(&mut self) -> Option<(Edit, Timestamp)> {
        self.sent_edits.pop_front().inspect(|(edit, _)| self.prefix_count -= edit.count_prefixes())
    }

    /// Lets new edits go before the rest of a large edit's resume cursors. [`Self::resume_large_edit`] must follow.
    pub fn suspend_large_edit(&mut self) {
        if self.suspended.is_none() && self.unsent_edits.is_empty() {
            self.suspended = self.outgoing.take_if(|outgoing| outgoing.may_be_overtaken()).map(Box::new);
        }
    }

    /// Returns whether there is a suspended edit, and no other is unsent. [`Self::write`] then continues it.
    pub fn resume_large_edit(&mut self) -> bool {
        let is_resumed = self.suspended.is_some() && self.outgoing.is_none() && self.unsent_edits.is_empty();
        if is_resumed {
            self.outgoing = self.suspended.take().map(|suspended| *suspended);
        }
        is_resumed
    }

    /// `build_cursor` returns the resume cursor of a newly covered track, if it needs one. Returns whether every
    /// edit is written, and both `batch` and the work budget have capacity for another.
    pub fn write<'a>(
        &mut self,
        context: &mut Context,
        slot: Slot,
        store: &TrackStore,
        build_cursor: Option<impl Fn(TrackId) -> Option<Resume>>,
        list_shared_paths: impl Fn(Scope) -> &'a [Range<Path>],
        batch: &mut Batch<'_>,
    ) -> bool {
        while batch.has_capacity() {
            if self.outgoing.is_none() {
                self.outgoing = self.prepare_edit();
            }
            if !context.budget.has_capacity() {
                context.urgent.push(slot);
                break;
            }
            let Some(outgoing) = &mut self.outgoing else { return self.unsent_edits.is_empty() };
            if let Some(cursor) = self.forwarded_cursors.pop() {
                write_cursor(context, batch, cursor);
            } else if let Some((id, build_cursor)) = outgoing.resumed_tracks.pop().zip(build_cursor.as_ref())
            {
                if let Some(cursor) = store.get(id).and_then(|_| build_cursor(id)) {
                    outgoing.has_required_cursor |= cursor.is_required;
                    write_cursor(context, batch, cursor);
                    outgoing.cursor_count += 1;
                    if outgoing.cursor_count > LARGE_CURSOR_COUNT {
                        self.large_edit_id = Some(self.last_sent_id + 1);
                    }
                }
            } else if build_cursor.is_some()
                && let Some((_, ids)) = store.get_index().take_slice(&mut outgoing.unvisited_paths)
            {
                context.budget.spend(Work::Read, ids.len());
                store.prefetch_tracks(&ids);
                outgoing.resumed_tracks = ids;
            } else if let Some(ranges) = outgoing.take_new_paths() {
                context.budget.spend(Work::Visit, 1 + ranges.len());
                let scope = outgoing.edit.scope;
                context.budget.spend(Work::Read, ranges.len() * list_shared_paths(scope).len());
                for (paths, shared) in
                    ranges.iter().flat_map(|paths| repeat(paths).zip(list_shared_paths(scope)))
                {
                    let (start, end) = ((&paths.start).max(&shared.start), (&paths.end).min(&shared.end));
                    outgoing.unvisited_paths.extend(
                        (start < end).then(|| (Scope::ANY, start.clone())..(Scope::ANY, end.clone())),
                    );
                }
                for paths in ranges.into_iter().filter(|paths| store.get_index().has_tracks(scope, paths)) {
                    let paths = (scope, paths.start)..(scope, paths.end);
                    outgoing.unvisited_paths.extend(self.resumed_paths.gaps(&paths));
                    self.resumed_paths.extend((!self.unsent_edits.is_empty()).then_some(paths));
                }
            } else {
                if self.unsent_edits.is_empty() {
                    self.resumed_paths.clear();
                    self.forwarded_cursors.shrink_to_fit();
                }
                let ((edit, is_last), edit_id) = (outgoing.take_part(), self.last_sent_id + 1);
                batch.write_message(TrackMessage::Edit { edit_id, is_last, edit });
                if let Some(outgoing) = self.outgoing.take_if(|_| is_last) {
                    self.last_sent_id = edit_id;
                    context.joins.handle_sent_edit(context.now, slot, edit_id, &outgoing.edit);
                    self.sent_edits.push_back((outgoing.edit, context.now));
                    context.statistics.increment(Counter::EditsSent);
                }
            }
        }
        false
    }

    fn prepare_edit(&mut self) -> Option<OutgoingEdit> {
        let next_edit = self.unsent_edits.front()?;
        if let Some(suspended) = self.suspended.take_if(|suspended| suspended.overlaps(next_edit)) {
            return Some(*suspended);
        }
        let edit = self.unsent_edits.pop_front_if(|_| self.sent_edits.len() < MAX_SENT_EDITS)?;
        let (searched_count, unvisited_paths, resumed_tracks, written_count, cursor_count) =
            Default::default();
        Some(OutgoingEdit {
            edit,
            searched_count,
            unvisited_paths,
            resumed_tracks,
            written_count,
            cursor_count,
            has_required_cursor: false,
        })
    }
}

fn write_cursor(context: &mut Context, batch: &mut Batch<'_>, cursor: Resume) {
    batch.write_message(TrackMessage::Resume(cursor));
    context.statistics.increment(Counter::ResumeCursorsSent);
}
