//! Moving a session's responder to another shard, without a step for each cursor in an exclusive section
//! (`journal/section-schedule.md`).
//!
//! 1. The source serves the session. The core lists its entries of the indexes, and all later changes of them.
//! 2. The target's thread copies those into its own indexes, where the session is not open and so is skipped.
//! 3. Once the copy is current, the two shards exchange their roles. The source's thread removes its entries.

use std::collections::VecDeque;
use std::time::Duration;

use super::FanOut;
use super::shard::FanOutShard;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::slot::Slot;
use crate::store::{EntryId, PREFETCH_LENGTH, TrackId};
use crate::timer::Timer;
use crate::{Prefix, Scope, Timestamp, WorkerId};

/// The cursors, and the prefixes, that one call lists. That is about 20 times as fast as indexing them.
const LISTED_ENTRY_COUNT: usize = 16 * SLICE_LENGTH;
/// A move that its driver has not continued for this long is cancelled.
const MOVE_TIMEOUT: Duration = Duration::from_secs(2);
/// The core's sessions usually all leave within this time. Its index is then dropped as a whole.
const CORE_REMOVAL_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) enum IndexChange {
    SetCursor { id: TrackId, entry: EntryId, is_active: bool },
    RemoveCursor { id: TrackId, entry: EntryId },
    AddPrefix((Scope, Prefix)),
    RemovePrefix((Scope, Prefix)),
}

#[derive(Debug)]
pub(super) struct MoveProgress {
    target: Option<WorkerId>,
    /// The first cursor and the first prefix that have not been listed. Each is `None` once all have.
    next_entry: Option<EntryId>,
    next_prefix: Option<(Scope, Prefix)>,
    expires_at: Timestamp,
}

/// A shard's index entries of a session that it does not serve.
#[derive(Debug, Default)]
pub(super) struct IndexCopy {
    unapplied_changes: VecDeque<IndexChange>,
    /// The track of each indexed cursor, by [`EntryId`], and their number.
    tracks: Vec<Option<TrackId>>,
    cursor_count: usize,
    /// It also has those that have been removed.
    prefixes: Vec<(Scope, Prefix)>,
    /// Whether it is being removed, because the session has left or will not arrive.
    is_stale: bool,
}

impl MoveProgress {
    /// Returns false if a later listing has the result of `change`.
    fn has_listed(&self, change: &IndexChange) -> bool {
        match change {
            IndexChange::SetCursor { entry, .. } | IndexChange::RemoveCursor { entry, .. } => {
                self.next_entry.is_none_or(|next_entry| *entry < next_entry)
            }
            IndexChange::AddPrefix(key) | IndexChange::RemovePrefix(key) => {
                self.next_prefix.as_ref().is_none_or(|next_key| key < next_key)
            }
        }
    }
}

impl FanOut {
    /// Starts or continues to move an open session to the shard of `worker`, or of the core. Returns whether it has moved.
    pub fn try_move_session(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        worker: Option<WorkerId>,
    ) -> bool {
        let Some(mut progress) = self.resume_move(context, slot, worker) else { return false };
        let unapplied_count = self.get_worker_shard(worker).index_copies[&slot].unapplied_changes.len();
        let source = self.get_shard_mut(slot);
        let changes = source.sessions[slot].index_changes.replace(Vec::new()).unwrap_or_default();
        let (mut changes, unlisted_changes): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|change| progress.has_listed(change));
        context.free_in_slices(unlisted_changes.into_iter());
        if unapplied_count < LISTED_ENTRY_COUNT {
            source.list_index_entries(slot, &mut progress, &mut changes);
        }
        let is_listed = progress.next_entry.is_none() && progress.next_prefix.is_none();
        let is_current = is_listed && unapplied_count + changes.len() <= SLICE_LENGTH;
        let copy = self.get_worker_shard(worker).index_copies.get_mut(&slot).expect("the move has started");
        copy.unapplied_changes.extend(changes);
        if is_current {
            self.finish_move(context, inbound_state, slot, worker);
        } else {
            progress.expires_at = context.now + MOVE_TIMEOUT;
            let time = if worker.is_none() { context.now } else { progress.expires_at };
            context.timer_table.set_if_earlier(Timer::Move, time);
            self.moves.insert(slot, progress);
        }
        is_current
    }

    /// Returns `None` while `target` has entries from an earlier move.
    fn resume_move(
        &mut self,
        context: &mut Context,
        slot: Slot,
        target: Option<WorkerId>,
    ) -> Option<MoveProgress> {
        if self.moves.get(&slot).is_some_and(|progress| progress.target != target) {
            self.cancel_move(context, slot);
        }
        self.moves.remove(&slot).or_else(|| {
            let shard = self.get_worker_shard(target);
            shard.remove_stale_entries(context, slot).then(|| {
                shard.reserve_slot(slot);
                shard.index_copies.insert(slot, IndexCopy::default());
                MoveProgress {
                    target,
                    next_entry: Some(EntryId::from_index(0)),
                    next_prefix: Some((Scope(0), Prefix::root())),
                    expires_at: context.now,
                }
            })
        })
    }

    fn finish_move(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        worker: Option<WorkerId>,
    ) {
        let source_worker = self.owners[slot];
        for owner in [source_worker, worker].into_iter().flatten() {
            self.get_worker_shard(Some(owner)).read_feed(context, inbound_state);
        }
        let target = self.get_worker_shard(worker);
        let mut copy = target.index_copies.remove(&slot).expect("the move has started");
        while !copy.unapplied_changes.is_empty() {
            target.apply_index_changes(slot, &mut copy);
        }
        let placeholder = target.sessions.remove(slot).expect("the slot is reserved");
        let source = self.get_worker_shard(source_worker);
        let mut session = source.sessions.remove(slot).expect("the shard has the session");
        session.index_changes = None;
        source.sessions.insert(slot, placeholder);
        source.set_open(slot, false);
        let is_deferring = source.deferring_slots.remove(&slot);
        let is_small = copy.tracks.len() + copy.prefixes.len() <= SLICE_LENGTH;
        source.index_copies.insert(slot, IndexCopy { is_stale: true, ..copy });
        if !(is_small && source.remove_stale_entries(context, slot)) && source_worker.is_none() {
            context.timer_table.set_if_earlier(Timer::Move, context.now + CORE_REMOVAL_DELAY);
        }
        let target = self.get_worker_shard(worker);
        target.sessions.insert(slot, session);
        target.set_open(slot, true);
        target.deferring_slots.extend(is_deferring.then_some(slot));
        self.owners[slot] = worker;
    }

    /// Ends the move of the session in `slot`, if it has one.
    pub fn cancel_move(&mut self, context: &mut Context, slot: Slot) {
        let Some(MoveProgress { target, .. }) = self.moves.remove(&slot) else { return };
        let changes = self.get_shard_mut(slot).sessions[slot].index_changes.take().unwrap_or_default();
        let copy = self.get_worker_shard(target).index_copies.get_mut(&slot).expect("the move has started");
        context.free_in_slices(changes.into_iter().chain(std::mem::take(&mut copy.unapplied_changes)));
        copy.is_stale = true;
        context.schedule_work(Timer::Move);
    }

    /// Removes what the moves of a closed session have left, within the work budget. Returns whether it has removed all.
    pub fn remove_stale_entries(&mut self, context: &mut Context, slot: Slot) -> bool {
        self.iter_shards_mut().all(|shard| shard.remove_stale_entries(context, slot))
    }

    /// Handles the core's [`Timer::Move`].
    pub fn advance_moves(&mut self, context: &mut Context) {
        let deadlines =
            Vec::from_iter(self.moves.iter().map(|(slot, progress)| (*slot, progress.expires_at)));
        for (slot, expires_at) in deadlines {
            match context.now < expires_at {
                true => context.timer_table.set_if_earlier(Timer::Move, expires_at),
                false => self.cancel_move(context, slot),
            }
        }
        self.local.advance_index_copies(context);
    }
}

impl FanOutShard {
    /// Returns whether it has work for [`Timer::Move`].
    pub fn has_index_work(&self) -> bool {
        self.index_copies.values().any(IndexCopy::has_work)
    }

    /// Handles [`Timer::Move`].
    pub(super) fn advance_index_copies(&mut self, context: &mut Context) {
        let stale_copies = self.index_copies.values_mut().filter(|copy| copy.is_stale);
        let stale_copies = Vec::from_iter(stale_copies);
        if stale_copies.iter().map(|copy| copy.cursor_count).sum::<usize>() == self.readers.len() {
            self.readers.clear(context);
            stale_copies.into_iter().for_each(|copy| (copy.tracks, copy.cursor_count) = (Vec::new(), 0));
        }
        // A session that is about to arrive precedes those that have left.
        while let Some((&slot, copy)) =
            self.index_copies.iter().filter(|(_, copy)| copy.has_work()).min_by_key(|(_, copy)| copy.is_stale)
        {
            if !context.budget.has_capacity() {
                return context.schedule_work(Timer::Move);
            }
            if copy.is_stale {
                self.remove_stale_entries(context, slot);
            } else if let Some(mut copy) = self.index_copies.remove(&slot) {
                while context.budget.has_capacity() && !copy.unapplied_changes.is_empty() {
                    context.budget.spend(Work::Visit, self.apply_index_changes(slot, &mut copy));
                }
                self.index_copies.insert(slot, copy);
            }
        }
    }

    /// Appends the next index entries of the session in `slot` to `changes`.
    fn list_index_entries(&self, slot: Slot, progress: &mut MoveProgress, changes: &mut Vec<IndexChange>) {
        let responder = &self.sessions[slot].responder;
        if let Some(start) = progress.next_entry {
            let mut entries = self.readers.iter_entries(slot, start);
            let cursors =
                entries.by_ref().take(LISTED_ENTRY_COUNT).map(|entry| (responder[entry].track, entry));
            // In a loop of their own, the cache misses of the index overlap.
            changes.extend(Vec::from_iter(cursors).into_iter().map(|(id, entry)| IndexChange::SetCursor {
                id,
                entry,
                is_active: self.readers.is_active(id, (slot, entry)),
            }));
            progress.next_entry = entries.next();
        }
        // During a cut, the index differs from the interest set.
        if let Some(start) = progress.next_prefix.take_if(|_| !responder.is_cutting()) {
            let prefixes = responder.get_state().get_interest().iter_from(&start);
            let mut keys = prefixes.map(|(scope, prefix)| (scope, prefix.clone()));
            changes.extend(keys.by_ref().take(LISTED_ENTRY_COUNT).map(IndexChange::AddPrefix));
            progress.next_prefix = keys.next();
        }
    }

    /// Applies a batch of the changes of `copy`, and returns their number.
    fn apply_index_changes(&mut self, slot: Slot, copy: &mut IndexCopy) -> usize {
        let count = copy.unapplied_changes.len().min(PREFETCH_LENGTH);
        let cursors = copy.unapplied_changes.iter().take(count).filter_map(|change| match *change {
            IndexChange::SetCursor { id, entry, .. } => Some((id, entry)),
            _ => None,
        });
        self.readers.prefetch_cursors(slot, cursors);
        for change in copy.unapplied_changes.drain(..count) {
            match change {
                IndexChange::SetCursor { id, entry, is_active } => {
                    copy.tracks.resize(copy.tracks.len().max(entry.index() + 1), None);
                    copy.cursor_count += usize::from(copy.tracks[entry.index()].replace(id).is_none());
                    self.index_cursor(id, (slot, entry), is_active);
                }
                IndexChange::RemoveCursor { id, entry } => {
                    (copy.tracks[entry.index()], copy.cursor_count) = (None, copy.cursor_count - 1);
                    self.unindex_cursor(id, (slot, entry));
                }
                IndexChange::AddPrefix((scope, prefix)) => {
                    copy.prefixes.push((scope, prefix.clone()));
                    self.index_prefix(slot, scope, prefix);
                }
                IndexChange::RemovePrefix((scope, prefix)) => _ = self.unindex_prefix(slot, scope, &prefix),
            }
        }
        count
    }

    /// Removes the stale copy of the session in `slot`, within the work budget. Returns whether there is none left.
    fn remove_stale_entries(&mut self, context: &mut Context, slot: Slot) -> bool {
        let Some(mut copy) = self.index_copies.remove(&slot) else { return true };
        debug_assert!(copy.is_stale, "the session in {slot:?} is moving to this shard");
        while !(copy.tracks.is_empty() && copy.prefixes.is_empty()) {
            if !context.budget.has_capacity() {
                self.index_copies.insert(slot, copy);
                return false;
            }
            let start = copy.tracks.len().saturating_sub(PREFETCH_LENGTH);
            let cursors = copy.tracks[start..].iter().zip(start..);
            let cursors = cursors.filter_map(|(id, index)| Some(((*id)?, EntryId::from_index(index))));
            self.readers.prefetch_cursors(slot, cursors.clone());
            let count = cursors.map(|(id, entry)| self.unindex_cursor(id, (slot, entry))).count();
            copy.tracks.truncate(start);
            copy.cursor_count -= count;
            copy.prefixes.pop().inspect(|(scope, prefix)| _ = self.unindex_prefix(slot, *scope, prefix));
            context.budget.spend(Work::Visit, 1 + count);
        }
        self.release_slot(slot);
        true
    }
}

impl IndexCopy {
    fn has_work(&self) -> bool {
        self.is_stale || !self.unapplied_changes.is_empty()
    }
}
