//! Edits from their request to their marker (E1, D4).

use std::collections::{BTreeMap, VecDeque};

use super::PrefixChange;
use crate::batch::Batch;
use crate::budget::Work;
use crate::context::{Channel, Context};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_PATH_BYTES};
use crate::path::PathRanges;
use crate::statistics::Counter;
use crate::store::{TrackId, TrackStore};
use crate::wire::{Edit, PlaneMessage};
use crate::{EditId, OriginFilter, Prefix, PrefixSet, Timestamp};

/// Bounds the edits that await markers. Further changes merge until a marker arrives.
const MAX_SENT_EDITS: usize = 65_536;
/// A part of an edit is closed at this size, which leaves capacity for one more prefix and the fields.
const EDIT_PART_BYTES: usize = MAX_MESSAGE_BYTES - 2 * MAX_PATH_BYTES;

#[derive(Debug, Default)]
pub(super) struct EditQueue {
    /// Opposite changes cancel out.
    unsent_changes: BTreeMap<(OriginFilter, Prefix), PrefixChange>,
    /// Each gets its own marker.
    unsent_edits: VecDeque<Edit>,
    outgoing: Option<OutgoingEdit>,
    /// The paths whose resume cursors an earlier edit in `unsent_edits` has carried.
    resumed_paths: PathRanges,
    /// Edits that await their markers, with the time at which each was sent.
    sent_edits: VecDeque<(Edit, Timestamp)>,
    last_sent_id: EditId,
}

/// An edit whose resume cursors and parts are being written.
#[derive(Debug)]
struct OutgoingEdit {
    edit: Edit,
    /// The newly covered paths that are still to be searched for `resumed_tracks`.
    unvisited_paths: PathRanges,
    resumed_tracks: Vec<TrackId>,
    /// The number of prefixes written, counting `remove` and then `add`.
    written_count: usize,
}

impl OutgoingEdit {
    /// Returns the next part, and whether it is the last.
    fn take_part(&mut self) -> (Edit, bool) {
        let Edit { origin, remove, add } = &self.edit;
        let (mut part, mut byte_count) = (Edit::new(*origin), 0);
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

impl EditQueue {
    pub fn push_edit(&mut self, edit: Edit) {
        self.unsent_edits.push_back(edit);
    }

    /// Returns false if `change` cancels an unsent one.
    pub fn push_change(&mut self, origin: OriginFilter, prefix: Prefix, change: PrefixChange) -> bool {
        let key = (origin, prefix);
        self.unsent_changes.remove(&key).is_none() && self.unsent_changes.insert(key, change).is_none()
    }

    pub fn count_in_flight(&self) -> usize {
        self.sent_edits.len()
    }

    pub fn awaits_marker(&self, origin: OriginFilter) -> bool {
        self.unsent_changes.range((origin, Prefix::root())..).next().is_some_and(|(key, _)| key.0 == origin)
            || self.outgoing.as_ref().is_some_and(|outgoing| outgoing.edit.origin == origin)
            || self.sent_edits.iter().any(|(edit, _)| edit.origin == origin)
    }

    /// Removes the oldest edit that awaits its marker. Returns it with the time at which it was sent.
    pub fn pop_sent(&mut self) -> Option<(Edit, Timestamp)> {
        self.sent_edits.pop_front()
    }

    /// `is_resumed` selects the newly covered tracks that get a resume cursor.
    pub fn write(
        &mut self,
        context: &mut Context,
        channel: Channel,
        store: &TrackStore,
        is_resumed: Option<impl Fn(TrackId) -> bool>,
        batch: &mut Batch<'_>,
    ) {
        while batch.has_capacity() {
            if self.outgoing.is_none() {
                self.outgoing = self.prepare_edit();
            }
            let Some(outgoing) = &mut self.outgoing else { return };
            if !context.budget.has_capacity() {
                return context.urgent.push(channel.slot);
            }
            if let Some(id) = outgoing.resumed_tracks.pop() {
                if let Some(track) = store.get(id) {
                    let (path, epoch, seq) = (track.path.clone(), track.epoch, track.head_seq);
                    batch.write_message(channel.plane, PlaneMessage::Resume { path, epoch, seq });
                    context.statistics.increment(Counter::ResumeCursorsSent);
                }
            } else if let Some(is_resumed) = &is_resumed
                && let Some((_, mut ids)) = store.get_index().take_slice(&mut outgoing.unvisited_paths)
            {
                context.budget.spend(Work::Read, ids.len());
                store.prefetch_tracks(&ids);
                ids.retain(|id| is_resumed(*id));
                outgoing.resumed_tracks = ids;
            } else {
                let ((edit, is_last), edit_id) = (outgoing.take_part(), self.last_sent_id + 1);
                batch.write_message(channel.plane, PlaneMessage::Edit { edit_id, is_last, edit });
                if let Some(outgoing) = self.outgoing.take_if(|_| is_last) {
                    self.last_sent_id = edit_id;
                    self.sent_edits.push_back((outgoing.edit, context.now));
                    context.statistics.increment(Counter::EditsSent);
                }
            }
        }
    }

    /// Takes the next edit, and selects the newly covered paths, whose cache may be ahead of the peer's cursor.
    fn prepare_edit(&mut self) -> Option<OutgoingEdit> {
        let edit = self.take_unsent_edit()?;
        let removed: PrefixSet = edit.remove.iter().cloned().collect();
        let unvisited_paths =
            PathRanges::from_iter(removed.list_unvisited_ranges(edit.origin, &edit.add, &self.resumed_paths));
        if self.unsent_edits.is_empty() {
            self.resumed_paths.clear();
        } else {
            self.resumed_paths.extend(unvisited_paths.iter().cloned());
        }
        Some(OutgoingEdit { edit, unvisited_paths, resumed_tracks: Vec::new(), written_count: 0 })
    }

    fn take_unsent_edit(&mut self) -> Option<Edit> {
        if self.sent_edits.len() >= MAX_SENT_EDITS {
            return None;
        }
        self.unsent_edits.pop_front().or_else(|| {
            let mut edit = Edit::new(self.unsent_changes.first_key_value()?.0.0);
            while let Some(entry) =
                self.unsent_changes.first_entry().filter(|entry| entry.key().0 == edit.origin)
            {
                match entry.remove_entry() {
                    ((_, prefix), PrefixChange::Add) => edit.add.push(prefix),
                    ((_, prefix), PrefixChange::Remove) => edit.remove.push(prefix),
                }
            }
            Some(edit)
        })
    }
}
