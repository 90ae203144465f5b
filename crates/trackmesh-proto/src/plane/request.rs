//! The requester's side of edits: sending them, and applying their markers (E1 to E3, E5, D4).

use super::channel::Inbound;
use super::direction::RouteKey;
use super::scan::Scan;
use super::track::RouteState;
use super::track_table::TURN_TRACK_COUNT;
use super::{Plane, PlaneEvent, TrackId};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_PATH_BYTES};
use crate::path::PathRanges;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Edit, PlaneMessage};
use crate::{CloseCode, CloseReason, OriginId, Prefix, PrefixSet};

/// Bounds the edits that await markers. Further changes merge until a marker arrives.
const MAX_SENT_EDITS: usize = 65_536;
/// A part of an edit is closed at this size, which leaves room for one more prefix and the fields.
const EDIT_PART_BYTES: usize = MAX_MESSAGE_BYTES - 2 * MAX_PATH_BYTES;
/// Bounds the search for resume cursors to about 1 ms for each batch.
const MAX_RESUME_VISIT_COUNT: usize = 16 * TURN_TRACK_COUNT;

/// An edit whose resume cursors and parts are being written.
#[derive(Debug)]
pub(super) struct OutgoingEdit {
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
        let mut part = Edit { origin: *origin, remove: Vec::new(), add: Vec::new() };
        let mut byte_count = 0;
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

impl Inbound {
    /// Returns whether a relay has a change for `origin` that no marker has answered yet.
    pub(super) fn awaits_marker(&self, origin: OriginId) -> bool {
        self.unsent_changes.range((origin, Prefix::root())..).next().is_some_and(|(key, _)| key.0 == origin)
            || self.outgoing_edit.as_ref().is_some_and(|outgoing| outgoing.edit.origin == origin)
            || self.sent_edits.iter().any(|(edit, _)| edit.origin == origin)
    }

    fn take_unsent_edit(&mut self) -> Option<Edit> {
        if self.sent_edits.len() >= MAX_SENT_EDITS {
            return None;
        }
        self.unsent_edits.pop_front().or_else(|| {
            let origin = self.unsent_changes.first_key_value()?.0.0;
            let mut edit = Edit { origin, remove: Vec::new(), add: Vec::new() };
            while let Some(entry) = self.unsent_changes.first_entry().filter(|entry| entry.key().0 == origin)
            {
                let ((_, prefix), is_added) = entry.remove_entry();
                if is_added { edit.add.push(prefix) } else { edit.remove.push(prefix) }
            }
            Some(edit)
        })
    }
}

impl Plane {
    /// Queues an edit that gets a marker of its own. It is not validated.
    pub fn request_edit(&mut self, slot: Slot, edit: Edit) {
        self.channels[slot.index()].inbound.unsent_edits.push_back(edit);
        self.urgent.push(slot);
    }

    /// Queues a change that merges with the other unsent changes for `origin`.
    pub(super) fn request_change(&mut self, slot: Slot, origin: OriginId, prefix: Prefix, is_added: bool) {
        let changes = &mut self.channels[slot.index()].inbound.unsent_changes;
        let key = (origin, prefix);
        if changes.remove(&key).is_none() {
            changes.insert(key, is_added);
            self.urgent.push(slot);
        }
    }

    /// Writes unsent edits, each after its resume cursors, until `batch` holds `max_bytes`.
    pub fn write_edits(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) {
        let mut visit_count = 0;
        while batch.len() < max_bytes {
            if visit_count >= MAX_RESUME_VISIT_COUNT {
                return self.urgent.push(slot);
            }
            let outgoing = self.channels[slot.index()].inbound.outgoing_edit.take();
            let Some(mut outgoing) = outgoing.or_else(|| self.prepare_edit(slot)) else { return };
            let inbound = &mut self.channels[slot.index()].inbound;
            if let Some(id) = outgoing.resumed_tracks.pop() {
                if let Some(track) = self.tracks.get(id) {
                    let resume = PlaneMessage::Resume {
                        path: track.path.clone(),
                        epoch: track.epoch,
                        seq: track.head_seq,
                    };
                    resume.encode(self.kind, batch);
                    self.statistics.increment(Counter::ResumeCursorsSent);
                }
            } else if let Some((_, ids)) = self.tracks.take_slice(&mut outgoing.unvisited_paths) {
                visit_count += ids.len();
                // An ended track starts at its end record, which is smaller than a resume cursor.
                outgoing.resumed_tracks = self.tracks.filter_tracks(&ids, |track| {
                    !track.has_end_record()
                        && track.head_seq > track.get_source(slot).map_or(0, |source| source.next_seq)
                });
            } else {
                let edit_id = inbound.state.edit_count + inbound.sent_edits.len() as u64 + 1;
                let (edit, is_last) = outgoing.take_part();
                PlaneMessage::Edit { edit_id, is_last, edit }.encode(self.kind, batch);
                if is_last {
                    inbound.sent_edits.push_back((outgoing.edit, self.now));
                    self.statistics.increment(Counter::EditsSent);
                    continue;
                }
            }
            inbound.outgoing_edit = Some(outgoing);
        }
    }

    /// Takes the next edit, and selects the newly covered paths, whose cache may be ahead of the peer's cursor.
    fn prepare_edit(&mut self, slot: Slot) -> Option<OutgoingEdit> {
        let super::Channel { policy, inbound, .. } = &mut self.channels[slot.index()];
        let edit = inbound.take_unsent_edit()?;
        let mut unvisited_paths = PathRanges::new();
        // Resume cursors would reveal other publishers' paths.
        if policy.publisher.is_none() {
            let removed: PrefixSet = edit.remove.iter().cloned().collect();
            unvisited_paths.extend(removed.list_unvisited_ranges(
                edit.origin,
                &edit.add,
                &inbound.resumed_paths,
            ));
        }
        if inbound.unsent_edits.is_empty() {
            inbound.resumed_paths.clear();
        } else {
            inbound.resumed_paths.extend(unvisited_paths.iter().cloned());
        }
        Some(OutgoingEdit { edit, unvisited_paths, resumed_tracks: Vec::new(), written_count: 0 })
    }

    pub(super) fn handle_marker(&mut self, slot: Slot, edit_id: u64) -> Result<(), CloseReason> {
        let inbound = &mut self.channels[slot.index()].inbound;
        let (expected, outstanding_count) = (inbound.state.edit_count + 1, inbound.sent_edits.len());
        let Some((edit, sent_at)) = inbound.sent_edits.pop_front().filter(|_| edit_id == expected) else {
            let detail = format!(
                "`edit_id` is {edit_id}, expected {expected} with {outstanding_count} edits outstanding"
            );
            return Err(CloseReason::new(CloseCode::MarkerOutOfOrder, detail));
        };
        inbound.state.edit_count = edit_id;
        self.statistics.marker_time.record(self.now.duration_since(sent_at));
        self.cut_inbound(slot, &edit)?;
        self.advance_handover(edit.origin);
        self.events.push_back(PlaneEvent::MarkerReceived);
        Ok(())
    }

    /// Applies the cut at the requester. A client parks the routes later, once it has reported the edit.
    pub fn cut_inbound(&mut self, slot: Slot, edit: &Edit) -> Result<(), CloseReason> {
        // The responder has parked the routes that it is about to activate again.
        if edit.add.iter().any(|prefix| self.scans.is_pending(Scan::Park(slot), edit.origin, prefix)) {
            self.finish_scan(Scan::Park(slot));
        }
        self.channels[slot.index()].inbound.state.apply_cut(edit)?;
        if self.local_origin != OriginId::ANY {
            self.park_inbound_routes(slot, edit);
        }
        Ok(())
    }

    /// Parks the routes that the applied `edit` has uncovered. They are held downstream (E7).
    pub fn park_inbound_routes(&mut self, slot: Slot, edit: &Edit) {
        let (Inbound { state, parked_paths, .. }, origin) =
            (&self.channels[slot.index()].inbound, edit.origin);
        for gap in state.interest.get(origin).list_unvisited_ranges(origin, &edit.remove, parked_paths) {
            let (ids, slice_end) = self.tracks.list_slice(origin, gap.start.1.clone()..gap.end.1.clone());
            self.park_inbound_tracks(slot, origin, &ids);
            if slice_end < gap.end.1 {
                self.start_scan(Scan::Park(slot), origin, slice_end..gap.end.1.clone());
                self.channels[slot.index()].inbound.parked_paths.insert(gap);
            }
        }
    }

    pub(super) fn park_inbound_tracks(&mut self, slot: Slot, origin: OriginId, ids: &[TrackId]) {
        let state = &mut self.channels[slot.index()].inbound.state;
        self.tracks.prefetch_tracks(ids);
        for id in ids {
            let track = &mut self.tracks[*id];
            let epoch = track.epoch;
            if let Some(source) = track.get_source_mut(slot).filter(|source| source.routes.is_active(origin))
            {
                let key = RouteKey { origin, alias: source.alias, epoch };
                state.set_route(&mut source.routes, key, Some(RouteState::Parked));
            }
        }
    }

    pub(super) fn handle_synced(
        &mut self,
        slot: Slot,
        origin: OriginId,
        prefix: Prefix,
    ) -> Result<(), CloseReason> {
        let channel = &mut self.channels[slot.index()];
        let state = &mut channel.inbound.state;
        if !state.interest.get(origin).contains(&prefix) {
            return Err(CloseReason::violation(format!(
                "SYNCED names prefix {prefix}, which is not in the interest set"
            )));
        }
        // No route is held for a publisher's listing.
        let listed_paths = match channel.policy.publisher {
            Some(_) => Vec::new(),
            None => state.synced.get(origin).list_uncovered_ranges(&prefix),
        };
        state.synced.update(origin, |synced| synced.insert(prefix.clone()));
        listed_paths.into_iter().for_each(|paths| self.start_scan(Scan::RefreshUnlisted, origin, paths));
        self.events.push_back(PlaneEvent::SyncedReceived { origin, prefix });
        Ok(())
    }
}
