//! Applying the denied prefixes to established sessions, in bounded slices (`journal/revocation.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::denial_removals::{DenialRemovals, LiftTime};
use super::deny_list_replicas::DenyListReplicas;
use super::forwarder::Forwarder;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::path::PathRanges;
use crate::responder::DenialPolicy;
use crate::routing::Router;
use crate::slot::Slot;
use crate::store::TrackStore;
use crate::wire::{DenialEntry, SessionMessage, TrackMessage};
use crate::{CloseReason, Epoch, OriginId, Path, PeerKind, Prefix, PrefixSet, Scope, Timestamp};

pub(super) struct Denials {
    prefixes: Arc<PrefixSet>,
    /// For each session, the paths whose denial it has yet to be told about.
    unreviewed_paths: BTreeMap<Slot, PathRanges>,
    pub denial_removals: DenialRemovals,
    pub backups: DenyListReplicas,
    /// The latest time at which an earlier process of this relay can have denied a prefix.
    started_at: LiftTime,
}

impl Denials {
    pub fn new(now: Timestamp, prefixes: &Arc<PrefixSet>) -> Self {
        Self {
            prefixes: prefixes.clone(),
            unreviewed_paths: BTreeMap::new(),
            denial_removals: DenialRemovals::default(),
            backups: DenyListReplicas::new(prefixes),
            started_at: LiftTime::from_age(now, Duration::ZERO),
        }
    }

    /// A neighbour still gets other origins' tracks, because its own deny list governs its clients.
    pub fn build_policy(&self, kind: PeerKind, local_origin: OriginId) -> Option<DenialPolicy> {
        let origin = (kind == PeerKind::Relay).then_some(local_origin);
        (!self.prefixes.is_empty()).then(|| DenialPolicy { prefixes: self.prefixes.clone(), origin })
    }

    /// Replaces the prefixes. Each session's policy must be rebuilt before its next output.
    /// No session is served during the call, so only the prefixes that have tracks cost more than a comparison.
    pub fn set_prefixes(&mut self, node: &mut Node, forwarder: &mut Forwarder, prefixes: &Arc<PrefixSet>) {
        let (removed, added) = self.prefixes.compute_edit(prefixes);
        self.prefixes = prefixes.clone();
        if removed.is_empty() && added.is_empty() {
            return;
        }
        let store = &forwarder.get_inbound_state().store;
        let [lifted, denied] = [&removed, &added].map(|prefixes| list_prefixes_with_tracks(store, prefixes));
        let lifted_at = LiftTime::from_age(node.now(), Duration::ZERO);
        self.denial_removals.insert_times(removed, lifted_at);
        for prefix in &lifted {
            self.denial_removals.insert_prefix(&mut node.context, forwarder, prefix, lifted_at);
        }
        self.backups.update_entries(node, &self.prefixes, &self.denial_removals);
        let changed = PrefixSet::from_iter(lifted.into_iter().chain(denied));
        if changed.is_empty() {
            return;
        }
        for slot in node.sessions.iter().map(|session| Slot::from(session.id)) {
            let is_publisher = forwarder.get_inbound_state().fan_in.is_publisher(slot);
            let interest = forwarder.get_fan_out()[slot].get_state().get_interest();
            for prefix in changed.iter() {
                if is_publisher || interest.iter().any(|(_, members)| members.covers(prefix)) {
                    self.schedule_review(&mut node.context, slot, prefix.to_range());
                } else {
                    for member in interest.iter().flat_map(|(_, members)| members.iter_within(prefix)) {
                        self.schedule_review(&mut node.context, slot, member.to_range());
                    }
                }
            }
        }
    }

    /// Handles the `DENIALS` that a neighbour returns from an earlier process of this relay.
    pub fn restore_lifts(&mut self, node: &mut Node, forwarder: &mut Forwarder, entries: &[DenialEntry]) {
        let (now, mut has_changed) = (node.now(), false);
        node.context.budget.spend(Work::Visit, entries.len());
        for DenialEntry { prefix, lift_age } in entries {
            let lifted_at =
                lift_age.map_or(self.started_at, |age| LiftTime::from_age(now, age).min(self.started_at));
            // The copies at several neighbours differ by their transit times.
            let max_known_age = lifted_at.get_age(now) + node.timers().unusable_timeout;
            let is_known = self
                .denial_removals
                .get_times()
                .get(prefix)
                .is_some_and(|time| time.get_age(now) <= max_known_age);
            if !is_known && !self.prefixes.covers(prefix) {
                self.denial_removals.insert_prefix(&mut node.context, forwarder, prefix, lifted_at);
                has_changed = true;
            }
        }
        if has_changed {
            self.backups.update_entries(node, &self.prefixes, &self.denial_removals);
        }
    }

    /// Passes `message` to `forwarder`, and applies present and lifted denials to a track that it announces.
    #[inline]
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        self.observe_message(context, forwarder, slot, &message);
        let TrackMessage::Announce(announce) = &message else {
            return forwarder.handle_message(context, slot, message);
        };
        let lift = self.denial_removals.find_time(&announce.path);
        let lift = lift.map(|lifted_at| (lifted_at, announce.path.clone(), announce.epoch));
        forwarder.handle_message(context, slot, message)?;
        if let Some((lifted_at, path, epoch)) = lift {
            self.denial_removals.handle_announce(context, forwarder, (&path, epoch), lifted_at);
        }
        Ok(())
    }

    /// Schedules `DENY` if `message` is a publisher's announcement of a denied track.
    #[inline]
    fn observe_message(
        &mut self,
        context: &mut Context,
        forwarder: &Forwarder,
        slot: Slot,
        message: &TrackMessage,
    ) {
        if let TrackMessage::Announce(announce) = message
            && forwarder.get_inbound_state().fan_in.is_publisher(slot)
            && self.prefixes.covers(&announce.path)
        {
            // One `DENY` must precede the `CONFIRM` of a flush in the same input.
            if !self.unreviewed_paths.contains_key(&slot) {
                let (path, epoch) = (announce.path.clone(), announce.epoch);
                context.send_message(slot, SessionMessage::Deny { path, epoch, is_denied: true });
            }
            self.schedule_review(context, slot, announce.path.to_exact_range());
        }
    }

    fn schedule_review(&mut self, context: &mut Context, slot: Slot, paths: Range<Path>) {
        self.unreviewed_paths
            .entry(slot)
            .or_default()
            .insert((Scope::ANY, paths.start)..(Scope::ANY, paths.end));
        context.urgent.push(slot);
    }

    /// Reviews one slice of tracks for a session whose batch has capacity. Returns whether more output is due.
    #[inline]
    pub fn reconcile_tracks(&mut self, context: &mut Context, forwarder: &mut Forwarder, slot: Slot) -> bool {
        let Some(paths) = self.unreviewed_paths.get_mut(&slot) else { return false };
        let inbound_state = forwarder.get_inbound_state();
        let Some((_, ids)) = inbound_state.store.get_index().take_slice(paths) else {
            self.remove_session(slot);
            return false;
        };
        context.budget.spend(Work::Visit, ids.len());
        if inbound_state.fan_in.is_publisher(slot) {
            let published_ids = ids.iter().filter(|id| inbound_state.fan_in[slot].get_track(**id).is_some());
            for track in published_ids.map(|id| &inbound_state.store[*id]) {
                let (path, is_denied) = (track.path.clone(), self.prefixes.covers(&track.path));
                context.send_message(slot, SessionMessage::Deny { path, epoch: track.epoch, is_denied });
            }
        }
        ids.into_iter().for_each(|id| forwarder.get_responder_mut(slot).reconcile_denial(id));
        true
    }

    pub fn has_unreviewed_paths(&self, slot: Slot) -> bool {
        self.unreviewed_paths.contains_key(&slot)
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.unreviewed_paths.remove(&slot);
    }
}

/// Lists those of `prefixes` that contain a track. They must be sorted and not nested.
fn list_prefixes_with_tracks(store: &TrackStore, mut prefixes: &[Prefix]) -> Vec<Prefix> {
    let (mut found, end) = (Vec::new(), Prefix::root().to_range().end);
    while let Some(first) = prefixes.first()
        && let Some(id) = store.get_index().iter_range(Scope::ANY, first.clone()..end.clone()).next()
    {
        let path = &store[id].path;
        let (preceding, following) = prefixes.split_at(prefixes.partition_point(|prefix| prefix <= path));
        found.extend(preceding.last().filter(|prefix| prefix.contains(path)).cloned());
        prefixes = following;
    }
    found
}

/// Passes a `DENY` from the neighbour in `sender` down the interest tree, unless a withdrawal here will.
pub(super) fn forward_denial(
    context: &mut Context,
    forwarder: &Forwarder,
    router: &Router,
    sender: Slot,
    (path, epoch): (&Path, Epoch),
) {
    let inbound_state = forwarder.get_inbound_state();
    let id = inbound_state.store.find(path, epoch);
    if id.is_some_and(|id| inbound_state.store[id].has_inbound_route) {
        return;
    }
    let scopes = (router.find_origins(path).into_iter())
        .flat_map(|origin| inbound_state.upstreams.iter_classes().map(move |class| Scope::new(origin, class)))
        .filter(|scope| inbound_state.find_upstream_slot(*scope) == Some(sender));
    let neighbours = scopes.flat_map(|scope| forwarder.get_fan_out().iter_covering_slots(scope, path));
    // A client must not learn the name of a track that this relay never announced.
    let clients = forwarder.iter_subscribers(path).filter(|_| id.is_some());
    for slot in BTreeSet::from_iter(neighbours.chain(clients).filter(|slot| *slot != sender)) {
        context.try_send_message(slot, SessionMessage::Deny { path: path.clone(), epoch, is_denied: true });
    }
}
