//! Which tracks each of a publisher's sessions announces: none, all, or its shares of a split (L5, L8).

use super::role::{Publisher, get_session};
use crate::collections::HashMap;
use crate::context::Context;
use crate::node::Node;
use crate::scope::Share;
use crate::slot::Slot;
use crate::store::{TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::SessionMessage;
use crate::{Path, Scope};

/// Whether it contains each share, by index.
pub(super) type ShareSet = [bool; Share::COUNT];

pub(super) const NO_SHARES: ShareSet = [false; Share::COUNT];

fn iter_tracks(store: &TrackStore, shares: ShareSet) -> impl Iterator<Item = TrackId> {
    let ids = store.get_index().iter_range(Scope::ANY, Path::root().to_range());
    ids.filter(move |id| shares[store[*id].share.index()])
}

fn subtract_shares(shares: ShareSet, excluded: ShareSet) -> ShareSet {
    std::array::from_fn(|index| shares[index] && !excluded[index])
}

impl Publisher {
    /// Gives the active session in `slot` the shares that the client has selected for it.
    pub(super) fn reconcile_shares(&mut self, node: &mut Node, slot: Slot) {
        let (split, session) = (self.client.get_split(), get_session(&mut self.sessions, slot));
        let shares = split.map_or([true; Share::COUNT], |slots| slots.map(|other| other == slot));
        let old_shares = std::mem::replace(&mut session.shares, shares);
        let (was_split, is_split) =
            (std::mem::replace(&mut session.is_split, split.is_some()), split.is_some());
        if is_split != was_split {
            node.context.send_message(slot, SessionMessage::Split(is_split));
        }
        let was_leaving = std::mem::replace(&mut session.is_leaving, self.client.is_leaving(slot));
        if session.is_leaving && !was_leaving {
            node.context.send_message(slot, SessionMessage::Handover);
        }
        if subtract_shares(old_shares, shares) != NO_SHARES {
            // Interest needs a round trip through the mesh to reach the other origin.
            let deadline = node.now() + node.timers().unusable_timeout;
            node.context.timer_table.set(Timer::ShareOverlap, deadline);
        }
        let added_shares = subtract_shares(shares, session.announced_shares);
        self.tracks.end_denials(&node.sessions[slot], session);
        if added_shares != NO_SHARES {
            self.add_shares(node, slot, added_shares, is_split || was_split);
        }
    }

    /// Announces the tracks of `shares` in `slot`. It `is_transfer` if a split begins, changes or ends.
    fn add_shares(&mut self, node: &mut Node, slot: Slot, shares: ShareSet, is_transfer: bool) {
        let store = self.tracks.get_store();
        // `acknowledged` is that of the track with the longest backlog, and a replay of all from there would add to it.
        let previous_slots = self.client.iter_active_slots().filter(|other| {
            *other != slot
                && (is_transfer || self.client.is_slow(*other))
                && node.sessions[*other].is_working()
        });
        let previous_sessions = Vec::from_iter(previous_slots.map(|slot| &self.sessions[&slot]));
        let find_next_seq = |id: TrackId| {
            let carriers =
                previous_sessions.iter().filter(|session| session.announced_shares[store[id].share.index()]);
            carriers
                .filter_map(|session| Some(session.responder[session.responder.find_cursor(id)?].next_seq))
                .max()
        };
        let start_seqs = HashMap::from_iter(
            iter_tracks(store, shares).filter_map(|id| Some((store[id].epoch, find_next_seq(id)?))),
        );
        // Its live streams pass over the records that have been evicted.
        self.has_lost_records |= start_seqs.is_empty()
            && (!is_transfer || previous_sessions.is_empty())
            && self.acknowledged.write_count < self.written.write_count
            && store.has_evicted_since(self.acknowledged.time);
        let session = get_session(&mut self.sessions, slot);
        let was_active = session.activated_at.replace(node.now()).is_some();
        session.start_seqs = start_seqs;
        session.announced_shares =
            std::array::from_fn(|index| session.announced_shares[index] || shares[index]);
        iter_tracks(store, shares)
            .for_each(|id| session.announce_track(&mut node.context, store, &self.stall_detector, id));
        self.send_tombstones(&mut node.context, slot, 0);
        if was_active {
            self.restart_flush(&mut node.context, slot);
        }
    }

    /// Handles [`Timer::ShareOverlap`]. An ended track stays until its release, because an origin would take an
    /// earlier withdrawal for its expiry (D12).
    pub(super) fn withdraw_moved_tracks(&mut self, context: &mut Context) {
        let store = self.tracks.get_store();
        for session in self.sessions.values_mut() {
            let moved_shares = subtract_shares(session.announced_shares, session.shares);
            session.announced_shares = session.shares;
            for id in iter_tracks(store, moved_shares).filter(|id| !store[*id].is_ended) {
                if let Some(entry) = session.responder.find_cursor(id) {
                    session.responder.schedule_withdrawal(context, entry, Scope::ANY);
                }
            }
        }
    }
}
