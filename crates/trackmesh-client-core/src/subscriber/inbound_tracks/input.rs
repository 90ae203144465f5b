//! Passing a session's input to its requester, and turning the results into events.

use super::{FeedEvent, InboundTracks, find_requester};
use crate::CloseReason;
use crate::PrefixSet;
use crate::Scope;
use crate::Seq;
use crate::Timestamp;
use crate::budget::WorkBudget;
use crate::context::Context;
use crate::requester::Requester;
use crate::requester::RequesterEvent;
use crate::slot::Slot;
use crate::store::InboundChunk;
use crate::store::Track;
use crate::store::TrackId;
use crate::wire::Chunk;
use crate::wire::Edit;
use crate::wire::Predecessor;
use crate::wire::RecordKind;
use crate::wire::TrackMessage;

/// The chunks of this many tracks may alternate, and each track is still visited once for all of them.
const MAX_MERGED_TRACK_COUNT: usize = 4;

impl InboundTracks {
    /// Returns how many of the leading `chunks` belong to paths with a single epoch.
    #[inline]
    pub fn count_single_epoch_chunks(&self, chunks: &[InboundChunk<'_>]) -> usize {
        let has_single_epoch = |id| self.store.get(id).is_some_and(|track| track.path_id.is_none());
        chunks.iter().take_while(|chunk| chunk.route.is_some_and(|(id, _)| has_single_epoch(id))).count()
    }

    /// Cuts the interest set in force on a session to `grant`, as its relay has done.
    pub fn apply_grant(
        &mut self,
        context: &mut Context,
        slot: Slot,
        grant: &PrefixSet,
    ) -> Result<(), CloseReason> {
        let scopes = self.links.iter().find(|link| link.slot == slot).map(|link| link.scopes.clone());
        let requester = find_requester(&mut self.links, slot)?;
        // The application must not request an edit while the cut is partly applied.
        let budget = std::mem::replace(&mut context.budget, WorkBudget::UNLIMITED);
        let result = scopes.into_iter().flatten().try_for_each(|scope| {
            let edit = Edit::restrict(scope, requester.get_state().get_interest().get(scope), grant);
            let result = requester.start_cut(context, &self.store, edit);
            // The cut answers no request.
            requester.poll_event();
            result
        });
        context.budget = budget;
        result
    }

    /// Handles `RATE`.
    pub fn handle_rate(
        &mut self,
        slot: Slot,
        alias: crate::Alias,
        rate: crate::Rate,
    ) -> Result<(), CloseReason> {
        find_requester(&mut self.links, slot)?.handle_rate(&mut self.store, alias, rate)
    }

    /// Handles `DENY`.
    pub fn observe_denial(&mut self, path: &crate::Path, epoch: crate::Epoch, is_denied: bool) {
        self.store.observe_denial(path, epoch, is_denied);
        self.events.extend(self.store.find(path, epoch).map(super::FeedEvent::TrackChanged));
    }

    pub fn advance_cut(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        let Ok(requester) = find_requester(&mut self.links, slot) else { return Ok(()) };
        requester.advance_cut(context, &self.store)?;
        self.handle_requester_events(context.now, slot);
        Ok(())
    }

    /// Parks the routes that applied edits have uncovered.
    pub fn park_routes(&mut self, context: &mut Context) {
        for link in &mut self.links {
            while !link.requester.park_uncovered_routes(context, &self.store) {}
        }
    }

    #[inline]
    pub fn resolve_chunks(&self, slot: Slot, chunks: &mut [InboundChunk<'_>]) {
        self.get_requester(slot)
            .inspect(|requester| requester.resolve_chunks(&self.store, chunks, |_, _| {}));
    }

    /// Handles the leading `chunks` that continue their tracks' live streams, and returns their number.
    #[inline]
    pub fn append_chunks(&mut self, context: &mut Context, slot: Slot, chunks: &[InboundChunk<'_>]) -> usize {
        let Ok(requester) = find_requester(&mut self.links, slot) else { return 0 };
        let count = requester.append_chunks(self.store.start_appends(context.now, slot), chunks);
        while let Some(append) = self.store.commit_append(context.now) {
            requester.commit_append(context, &self.store, &append);
            let is_reported =
                |event: &FeedEvent| matches!(event, FeedEvent::TrackReadable(id) if *id == append.id);
            if !self.events.iter().rev().take(MAX_MERGED_TRACK_COUNT).any(is_reported) {
                self.events.push_back(FeedEvent::TrackReadable(append.id));
            }
        }
        count
    }

    #[inline]
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        let requester = find_requester(&mut self.links, slot)?;
        let (entry, mut is_repair, mut has_ended) =
            (requester.start_chunk(context.now, &mut self.store, chunk, encoded_bytes)?, false, false);
        for record in chunk.iter_records() {
            let received = requester.handle_record(context, &mut self.store, entry, &record)?;
            is_repair |= received.is_repair;
            has_ended |= received.is_new && matches!(record.kind, RecordKind::End { .. });
        }
        let id = requester[entry].id;
        self.events.push_back(FeedEvent::TrackReadable(id));
        self.events.extend(has_ended.then_some(FeedEvent::TrackChanged(id)));
        if is_repair {
            self.handle_requester_events(context.now, slot);
        }
        Ok(())
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        // A stream that continues a delivery may wait for a repair upstream, of which only its `end_seq` is evidence.
        let continued_stream = match &message {
            TrackMessage::Announce(announce)
                if announce.scope.has_records() && announce.next_seq > Seq::ZERO =>
            {
                let id = self.store.find(&announce.path, announce.epoch);
                id.filter(|id| self.store[*id].head_seq == announce.next_seq).zip(Some(announce.end_seq))
            }
            _ => None,
        };
        let result = find_requester(&mut self.links, slot)?.handle_message(context, &mut self.store, message);
        if let Some((id, end_seq)) = continued_stream.filter(|_| result.is_ok()) {
            self.store.observe_inbound_route(id, end_seq);
        }
        self.handle_requester_events(context.now, slot);
        result
    }

    fn handle_requester_events(&mut self, now: Timestamp, slot: Slot) {
        self.links.iter_mut().for_each(|link| link.is_listed = false);
        while let Some(event) = find_requester(&mut self.links, slot).ok().and_then(Requester::poll_event) {
            match event {
                RequesterEvent::EditApplied { .. } => {
                    let link = self.links.iter_mut().find(|link| link.slot == slot);
                    self.events.push_back(match link.and_then(|link| link.markers.pop_front()) {
                        Some(false) => FeedEvent::SharesChanged,
                        _ => FeedEvent::EditApplied(slot),
                    });
                }
                RequesterEvent::Synced { prefix, listed_paths, .. } => {
                    let ids = listed_paths
                        .into_iter()
                        .flat_map(|paths| self.store.get_index().iter_range(Scope::ANY, paths));
                    let unlisted = Vec::from_iter(ids.filter(|id| self.iter_routes(*id).next().is_none()));
                    self.events.extend(unlisted.into_iter().map(FeedEvent::TrackChanged));
                    self.events.push_back(FeedEvent::Synced(prefix));
                }
                RequesterEvent::RouteActivated { track, .. } => {
                    self.observe_predecessor(now, track);
                    self.events.push_back(FeedEvent::TrackChanged(track));
                }
                RequesterEvent::RouteWithdrawn { track, was_active, .. } => {
                    self.recount_routes(track);
                    self.events.extend(was_active.then_some(FeedEvent::TrackChanged(track)));
                }
                RequesterEvent::RouteParked { .. } | RequesterEvent::SyncRestored { .. } => {}
                RequesterEvent::RepairProgressed(track) => {
                    self.events.push_back(FeedEvent::TrackReadable(track))
                }
            }
        }
    }

    /// Ends the epoch that track `id` names as its predecessor, whose own end may be on another path (S3).
    fn observe_predecessor(&mut self, now: Timestamp, id: TrackId) {
        let Track { path, metadata, .. } = &self.store[id];
        let Some(Predecessor { epoch, end }) = metadata.predecessor else { return };
        let has_same_source =
            |other: &TrackId| *other != id && self.store[*other].metadata.source == metadata.source;
        let Some(predecessor) = self.store.find(path, epoch).filter(has_same_source) else { return };
        let metadata = metadata.clone();
        self.store.observe_group_runs(predecessor, &metadata.predecessor_runs);
        if !self.store[predecessor].is_ended {
            self.store.observe_end(now, predecessor, end);
            self.events.push_back(FeedEvent::TrackChanged(predecessor));
        }
    }
}
