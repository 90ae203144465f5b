//! The responder's side of edits: validation, the cut and markers (E2 to E4).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::channel::{Channel, Outbound};
use super::schedule::Class;
use super::track::RouteState;
use super::track_table::{SLICE_TRACK_COUNT, TURN_TRACK_COUNT, sort_ids};
use super::{Plane, PlaneEvent, TrackId};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Edit, PlaneMessage};
use crate::{CloseCode, CloseReason, Epoch, OriginId, Path, Prefix, Timestamp};

/// A burst of edits may use this much of the rate's allowance.
const EDIT_BURST_DURATION: Duration = Duration::from_secs(10);
/// Bounds how long a session's records wait for cuts, on a relay so busy that turns are far apart.
const MAX_CUT_DURATION: Duration = Duration::from_millis(10);
/// Holds the resume cursors of about 600,000 tracks from one relay.
const MAX_RELAY_RESUME_BYTES: usize = 64 << 20;
/// Holds the resume cursors of about 20,000 tracks from one client.
const MAX_CLIENT_RESUME_BYTES: usize = 2 << 20;
const RESUME_ENTRY_OVERHEAD_BYTES: usize = 64;

/// The sessions that have each prefix in their outbound interest set.
#[derive(Debug, Default)]
pub(super) struct InterestIndex(FxHashMap<OriginId, FxHashMap<Prefix, SmallVec<[Slot; 4]>>>);

impl InterestIndex {
    fn apply_edit(&mut self, slot: Slot, edit: &Edit) {
        let by_prefix = self.0.entry(edit.origin).or_default();
        for prefix in &edit.remove {
            let slots = by_prefix.get_mut(prefix).expect("an applied edit removes an indexed prefix");
            slots.remove(slots.partition_point(|other| *other < slot));
            if slots.is_empty() {
                by_prefix.remove(prefix);
            }
        }
        for prefix in &edit.add {
            let slots = by_prefix.entry(prefix.clone()).or_default();
            slots.insert(slots.partition_point(|other| *other < slot), slot);
        }
        if by_prefix.is_empty() {
            self.0.remove(&edit.origin);
        }
    }

    /// Iterates over the prefixes for `origin` that cover `path`, each with its sessions.
    pub fn iter_covering<'a>(
        &'a self,
        origin: OriginId,
        path: &'a Path,
    ) -> impl Iterator<Item = (&'a Prefix, &'a [Slot])> {
        let by_prefix = self.0.get(&origin).into_iter();
        let entries = by_prefix
            .flat_map(|by_prefix| path.ancestor_keys().filter_map(|key| by_prefix.get_key_value(key)));
        entries.map(|(prefix, slots)| (prefix, slots.as_slice()))
    }
}

/// The peer's resume cursors (D4). They only save bandwidth, so dropping one is safe.
#[derive(Debug, Default)]
pub(super) struct ResumeCursors {
    cursors: BTreeMap<(Epoch, Path), u64>,
    byte_count: usize,
    pub last_insert_at: Timestamp,
}

impl ResumeCursors {
    fn insert(&mut self, now: Timestamp, path: Path, epoch: Epoch, seq: u64) {
        let entry_bytes = RESUME_ENTRY_OVERHEAD_BYTES + path.as_str().len();
        if self.cursors.insert((epoch, path), seq).is_none() {
            self.byte_count += entry_bytes;
        }
        self.last_insert_at = now;
    }

    pub fn remove(&mut self, path: &Path, epoch: Epoch) -> Option<u64> {
        if self.cursors.is_empty() {
            return None;
        }
        let seq = self.cursors.remove(&(epoch, path.clone()))?;
        self.byte_count -= RESUME_ENTRY_OVERHEAD_BYTES + path.as_str().len();
        Some(seq)
    }
}

impl Channel {
    /// Stores a resume cursor, unless its path is outside the grant. A full table is emptied first.
    pub(super) fn handle_resume(&mut self, now: Timestamp, path: Path, epoch: Epoch, seq: u64) {
        if !self.policy.subscribe.covers(&path) {
            return;
        }
        let max_bytes =
            if self.is_between_relays() { MAX_RELAY_RESUME_BYTES } else { MAX_CLIENT_RESUME_BYTES };
        let cursors = &mut self.outbound.resume_cursors;
        if cursors.byte_count >= max_bytes {
            *cursors = ResumeCursors::default();
        }
        cursors.insert(now, path, epoch, seq);
    }

    /// Checks a part against the policy, and returns it joined to the parts before it.
    fn assemble_edit(&mut self, edit_id: u64, mut part: Edit) -> Result<Edit, CloseReason> {
        let is_between_relays = self.is_between_relays();
        let (policy, outbound) = (&self.policy, &mut self.outbound);
        let expected = outbound.state.edit_count + 1;
        if edit_id != expected {
            return Err(CloseReason::new(
                CloseCode::EditOutOfOrder,
                format!("`edit_id` is {edit_id}, expected {expected}"),
            ));
        }
        if (part.origin == OriginId::ANY) == is_between_relays
            || outbound.partial_edit.as_ref().is_some_and(|edit| edit.origin != part.origin)
        {
            return Err(CloseReason::violation(format!(
                "EDIT has `origin` {}, which is invalid here",
                part.origin
            )));
        }
        if let Some(prefix) = part.add.iter().find(|prefix| !policy.subscribe.covers(prefix)) {
            let detail = format!("`add` contains prefix {prefix}, which is outside the subscribe grant");
            return Err(CloseReason::new(CloseCode::Unauthorized, detail));
        }
        if let Some(mut edit) = outbound.partial_edit.take() {
            edit.remove.append(&mut part.remove);
            edit.add.append(&mut part.add);
            part = edit;
        }
        let prefix_count = outbound.state.interest.len().saturating_sub(part.remove.len()) + part.add.len();
        let prefix_count = prefix_count.max(part.remove.len());
        // A set above a limit that was lowered while the session was open may still shrink.
        if prefix_count > policy.max_prefixes.max(outbound.state.interest.len()) {
            let detail =
                format!("the edit needs {prefix_count} prefixes, the limit is {}", policy.max_prefixes);
            return Err(CloseReason::new(CloseCode::TooManyPrefixes, detail));
        }
        Ok(part)
    }
}

impl Plane {
    /// Counts one edit or token renewal against the session's rate limit.
    pub fn check_edit_rate(&mut self, slot: Slot) -> Result<(), CloseReason> {
        let (now, channel) = (self.now, &mut self.channels[slot.index()]);
        let Some(rate) = channel.policy.max_edit_rate else { return Ok(()) };
        let spent = &mut channel.outbound.edit_allowance_spent;
        *spent = now.max(*spent) + Duration::from_secs(1) / rate.max(1);
        if *spent > now + EDIT_BURST_DURATION {
            let detail = format!("edits exceed `max_client_edit_rate` of {rate} per second");
            return Err(CloseReason::new(CloseCode::EditRateExceeded, detail));
        }
        Ok(())
    }

    pub(super) fn handle_edit(
        &mut self,
        slot: Slot,
        edit_id: u64,
        is_last: bool,
        part: Edit,
    ) -> Result<(), CloseReason> {
        let channel = &mut self.channels[slot.index()];
        let edit = channel.assemble_edit(edit_id, part)?;
        if !is_last {
            channel.outbound.partial_edit = Some(edit);
            return Ok(());
        }
        self.check_edit_rate(slot)?;
        self.cut_outbound(slot, edit)?;
        let Channel { inbound, outbound, .. } = &mut self.channels[slot.index()];
        outbound.state.edit_count = edit_id;
        outbound.state.crossing_edit_count += u64::from(!inbound.sent_edits.is_empty());
        outbound.last_edit_at = self.now;
        self.statistics.increment(Counter::EditsReceived);
        Ok(())
    }

    /// Applies the cut at the responder. The marker must precede all later output of this plane.
    pub fn cut_outbound(&mut self, slot: Slot, edit: Edit) -> Result<(), CloseReason> {
        let (outbound, origin) = (&mut self.channels[slot.index()].outbound, edit.origin);
        outbound.state.apply_cut(&edit)?;
        outbound.listings.apply_edit(&edit, outbound.state.synced.get(origin));
        self.interest_index.apply_edit(slot, &edit);
        let interest = outbound.state.interest.get(origin);
        let ranges =
            Vec::from_iter(edit.remove.iter().flat_map(|prefix| interest.list_uncovered_ranges(prefix)));
        outbound.edit_batch.push_edit(edit);
        self.urgent.push(slot);
        let iter_tracks = |range: &Range<Path>| self.tracks.iter_range(origin, range.clone());
        let ids = Vec::from_iter(ranges.iter().flat_map(iter_tracks).take(SLICE_TRACK_COUNT));
        if ids.len() < SLICE_TRACK_COUNT {
            self.park_routes(slot, origin, &ids);
            return Ok(());
        }
        if !outbound.is_cutting() {
            (outbound.cut_deadline, outbound.stage.is_open) = (self.now + MAX_CUT_DURATION, false);
        }
        let ranges = ranges.into_iter().filter(|range| iter_tracks(range).next().is_some());
        outbound.pending_cut.extend(ranges.map(|range| (origin, range.start)..(origin, range.end)));
        Ok(())
    }

    /// Parks some routes of a large cut, whose marker has not waited for them. Returns whether the
    /// cut is finished.
    pub(super) fn advance_cut(&mut self, slot: Slot) -> bool {
        let mut visit_count = 0;
        loop {
            let outbound = &mut self.channels[slot.index()].outbound;
            if visit_count >= TURN_TRACK_COUNT && self.now < outbound.cut_deadline {
                return outbound.pending_cut.is_empty();
            }
            let Some((origin, ids)) = self.tracks.take_slice(&mut outbound.pending_cut) else { return true };
            self.park_routes(slot, origin, &ids);
            visit_count += ids.len();
        }
    }

    fn park_routes(&mut self, slot: Slot, origin: OriginId, ids: &[TrackId]) {
        self.tracks.prefetch_routes(ids);
        for id in ids.iter().copied() {
            let track = &self.tracks[id];
            let Ok(index) = track.find_output(slot) else { continue };
            if track.outputs[index].routes.is_active(origin) {
                if track.outputs[index].has_fetches {
                    self.enqueue_output(id, index, Class::Backlog);
                }
                self.set_outbound_route(id, index, origin, Some(RouteState::Parked));
                self.statistics.increment(Counter::RoutesParked);
            } else if track.outputs[index].routes.get(origin).is_some() && !track.sources.is_empty() {
                // The park duration runs from the last coverage, even one too brief to unpark the route.
                // A track without a source is exempt, or repeated edits would keep it for ever.
                self.tracks[id].outputs[index].changed_at = self.now;
            }
        }
    }

    /// Returns whether some peer's interest for `origin` covers `path`.
    pub fn has_interest(&self, origin: OriginId, path: &Path) -> bool {
        self.interest_index.iter_covering(origin, path).next().is_some()
    }

    /// Reports the net effect of the cuts since the last call. It follows each input.
    pub fn report_edits(&mut self, slot: Slot) {
        let edits = self.channels[slot.index()].outbound.edit_batch.take_edits();
        self.events.extend(edits.map(|edit| PlaneEvent::InterestChanged { slot, edit }));
    }

    /// Writes the markers that are due, until `batch` holds `max_bytes`.
    pub fn write_markers(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) {
        let outbound = &mut self.channels[slot.index()].outbound;
        while outbound.last_marker_id < outbound.state.edit_count && batch.len() < max_bytes {
            outbound.last_marker_id += 1;
            PlaneMessage::Marker { edit_id: outbound.last_marker_id }.encode(self.kind, batch);
        }
    }

    pub(super) fn remove_outbound(&mut self, slot: Slot, outbound: Outbound) {
        for id in sort_ids(outbound.tracks) {
            let track = &mut self.tracks[id];
            track.outputs.remove(track.find_output(slot).expect("`Outbound::tracks` lists the outputs"));
        }
        for (origin, prefixes) in outbound.state.interest.iter() {
            let edit = Edit { origin, remove: prefixes.iter().cloned().collect(), add: Vec::new() };
            self.interest_index.apply_edit(slot, &edit);
            self.events.push_back(PlaneEvent::InterestChanged { slot, edit });
        }
    }
}
