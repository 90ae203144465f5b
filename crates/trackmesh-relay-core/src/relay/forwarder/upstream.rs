//! The input, output and events of a relay's requesters.

use crate::relay::listing_waits::ListingKey;
use crate::wire::Chunk;
use crate::wire::{Edit, Parameters};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;
use std::ops::Range;

use super::{Forwarder, ForwarderEvent};
use crate::batch::Batch;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::relay::scans::Scan;
use crate::requester::Repair;
use crate::requester::{ReceivedRecord, RequesterEvent};
use crate::responder::{MissingRecords, NewRecords};
use crate::slot::Slot;
use crate::store::{Append, InboundChunk, TrackId};
use crate::track_feed::TrackChange;
use crate::wire::{Pause, RecordKind, Resume, TrackMessage};
use crate::{Alias, CloseReason, OriginId, Path, Prefix, Rate, Scope, Seq};

impl Forwarder {
    #[inline]
    pub fn resolve_chunks(&self, slot: Slot, chunks: &mut [InboundChunk<'_>]) {
        let InboundState { store, fan_in, .. } = &self.inbound_state;
        fan_in[slot].resolve_chunks(store, chunks, |id, stage| self.fan_out.prefetch_readers(id, stage));
    }

    /// Handles the leading `chunks` that continue their tracks' live streams, and returns their number.
    #[inline]
    pub fn append_chunks(&mut self, context: &mut Context, slot: Slot, chunks: &[InboundChunk<'_>]) -> usize {
        let InboundState { store, fan_in, .. } = &self.inbound_state;
        let count = fan_in[slot].append_chunks(store.start_appends(context.now, slot), chunks);
        chunks[..count].iter().for_each(|inbound| self.commit_append(context, Some(inbound.chunk.bytes)));
        count
    }

    /// Commits the oldest append. `encoded_records` are its records, unless a worker has already copied them.
    #[inline(always)]
    pub(super) fn commit_append(&mut self, context: &mut Context, encoded_records: Option<&[u8]>) {
        let append =
            self.inbound_state.store.commit_append(context.now).expect("an append awaits its commit");
        let InboundState { store, fan_in, .. } = &mut self.inbound_state;
        let is_publisher = fan_in.is_publisher(append.slot);
        let (Append { id, slot, entry, .. }, requester) = (append, &mut fan_in[append.slot]);
        requester.commit_append(context, store, &append);
        if !is_publisher {
            self.samples.add_chunk(
                context,
                slot,
                &requester[entry],
                append.delays.lag,
                append.encoded_bytes as usize,
            );
        } else {
            if append.totals.has_group_start {
                store.index_groups(id, append.get_first_seq());
            }
            store.measure_published_rate(context.now, id);
        }
        self.offer_records(
            context,
            id,
            NewRecords { chunk: append.chunk, ..NewRecords::from_totals(append.end_seq, append.totals) },
            encoded_records,
        );
        if is_publisher {
            self.observe_published_records(context, slot, id);
        }
        self.update_pauses(context, id);
    }

    /// Passes new `records` of track `id` to its readers. See [`NewRecords::finish`].
    #[inline]
    fn offer_records(
        &mut self,
        context: &mut Context,
        id: TrackId,
        mut records: NewRecords,
        encoded_records: Option<&[u8]>,
    ) {
        let InboundState { store, feed, .. } = &mut self.inbound_state;
        if feed.is_enabled || self.fan_out.has_local_readers(id) {
            let (track, recent_chunks) = store.get_track_and_recent_chunks(id);
            records.finish(context.now, track, recent_chunks, encoded_records);
            self.fan_out.handle_records(context, id, &records);
            feed.push(id, TrackChange::Records(records));
            store.clear_new_rate(id);
        }
    }

    #[inline]
    fn observe_published_records(&mut self, context: &mut Context, slot: Slot, id: TrackId) {
        let InboundState { store, stall_detector, .. } = &mut self.inbound_state;
        let paths = stall_detector.handle_records(context, store, slot, id);
        self.refresh_local_paths(context, paths);
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        let entry = self.inbound_state.fan_in[slot].start_chunk(
            context.now,
            &mut self.inbound_state.store,
            chunk,
            encoded_bytes,
        )?;
        let (inbound, is_publisher) =
            (&self.inbound_state.fan_in[slot][entry], self.inbound_state.fan_in.is_publisher(slot));
        if is_publisher {
            // A renewed grant may exclude an ended track, and the publisher itself says which have ended.
            let (track, fan_in) = (&self.inbound_state.store[inbound.id], &self.inbound_state.fan_in);
            let is_announced_tail = || {
                (inbound.next_seq < track.known_end || fan_in[slot].is_fetching(inbound.id))
                    && fan_in.grants.covers_path(context.now, slot, &track.path)
            };
            if track.is_ended && !fan_in[slot].may_publish(&track.path) && !is_announced_tail() {
                let detail = format!("track {} is outside the renewed publish grant", track.path);
                return Err(CloseReason::new(crate::CloseCode::Unauthorized, detail));
            }
        } else {
            self.samples.add_chunk(
                context,
                slot,
                inbound,
                self.inbound_state.fan_in[slot].get_lag(chunk),
                encoded_bytes,
            );
        }
        let (id, mut records, mut new_count, mut has_live_record, mut has_ended) =
            (inbound.id, NewRecords::default(), 0, false, false);
        for record in chunk.iter_records() {
            let ReceivedRecord { seq, is_repair, is_new } = self.inbound_state.fan_in[slot].handle_record(
                context,
                &mut self.inbound_state.store,
                entry,
                &record,
            )?;
            if is_repair {
                self.handle_requester_events(context, slot);
            }
            if is_publisher {
                self.inbound_state.store.index_record(id, seq, &record);
            }
            records.push(seq, &record, is_repair);
            new_count += u8::from(is_new);
            has_live_record |= !is_repair;
            has_ended |= is_new && matches!(record.kind, RecordKind::End { .. });
        }
        if is_publisher {
            self.inbound_state.store.measure_published_rate(context.now, id);
        } else if has_ended {
            self.inbound_state.store.index_cached_groups(context, id);
        }
        if new_count > 0 {
            self.offer_records(
                context,
                id,
                records,
                (new_count == chunk.record_count).then_some(chunk.bytes),
            );
        }
        // The repairs of a track that a split has just moved delay its live records.
        if is_publisher && (has_live_record || self.inbound_state.stall_detector.is_split(slot)) {
            self.observe_published_records(context, slot, id);
        }
        if new_count > 0 {
            self.update_pauses(context, id);
        } else if has_live_record {
            let lag = self.inbound_state.fan_in[slot].get_lag(chunk);
            self.pauses.handle_duplicate(context, &self.inbound_state, id, slot, lag);
        }
        if has_ended {
            self.refresh_track(context, id);
        }
        Ok(())
    }

    #[inline]
    pub(super) fn update_pauses(&mut self, context: &mut Context, id: TrackId) {
        if !self.pauses.is_empty() {
            let scopes = self.pauses.update_track(context, &self.inbound_state, id);
            self.events.extend(scopes.into_iter().map(|scope| ForwarderEvent::StreamPaused(id, scope)));
        }
    }

    /// Follows the recovery of the path from `origin` through the session in `slot`.
    pub fn stop_pause_reports(&mut self, slot: Slot, origin: OriginId) {
        self.pauses.stop_reports(&self.inbound_state, slot, origin);
    }

    pub fn handle_pause(&mut self, context: &mut Context, slot: Slot, pause: &Pause) {
        self.fan_out[slot].handle_pause(context, &self.inbound_state.store, pause);
    }

    pub fn handle_paused(
        &mut self,
        context: &mut Context,
        slot: Slot,
        alias: Alias,
        next_seq: Seq,
    ) -> Result<(), CloseReason> {
        self.inbound_state.fan_in[slot].handle_paused(&mut self.inbound_state.store, alias, next_seq)?;
        self.handle_requester_events(context, slot);
        Ok(())
    }

    pub fn handle_rate(&mut self, slot: Slot, alias: Alias, rate: Rate) -> Result<(), CloseReason> {
        self.inbound_state.fan_in[slot].handle_rate(&mut self.inbound_state.store, alias, rate)
    }

    /// Handles `LAG`, which may have crossed the edit that removed `scope`.
    pub fn handle_lag(&mut self, context: &mut Context, slot: Slot, scope: Scope, delay: u8) {
        if let Some(origin) =
            scope.get_origin().filter(|_| self.inbound_state.upstreams.get_slot(scope) == Some(slot))
        {
            self.samples.add_report(context, slot, origin, delay, 0);
        }
    }

    #[inline]
    pub fn check_link_delay(&mut self, context: &mut Context, slot: Slot) {
        self.samples.check_link_delay(context, slot, &self.inbound_state.fan_in[slot]);
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        if let TrackMessage::Announce(announce) = &message {
            let session = (slot, &self.inbound_state.fan_in[slot]);
            self.quotas.check_announce(&context.limits, &self.inbound_state.store, session, announce)?;
        }
        let result =
            self.inbound_state.fan_in[slot].handle_message(context, &mut self.inbound_state.store, message);
        self.handle_requester_events(context, slot);
        result
    }

    pub(super) fn advance_inbound_cut(
        &mut self,
        context: &mut Context,
        slot: Slot,
    ) -> Result<(), CloseReason> {
        self.inbound_state.fan_in[slot].advance_cut(context, &self.inbound_state.store)?;
        self.handle_requester_events(context, slot);
        Ok(())
    }

    pub(super) fn handle_requester_events(&mut self, context: &mut Context, slot: Slot) {
        while let Some(event) = self.inbound_state.fan_in[slot].poll_event() {
            let InboundState { local_origin, store, fan_in, .. } = &mut self.inbound_state;
            match event {
                RequesterEvent::EditApplied { scope } => {
                    // The uncovered routes are pending downstream (E7).
                    self.advance_parking(context, slot);
                    if self.inbound_state.upstreams.get_interest(slot).has_large_changes() {
                        context.urgent.push(slot);
                    }
                    self.advance_handover(context, scope);
                }
                RequesterEvent::Synced { scope, prefix, listed_paths } => {
                    // No route is pending for a publisher's listing, and no listing waits for it.
                    if scope.get_origin().is_none() {
                        continue;
                    }
                    if self.inbound_state.upstreams.get_slot(scope) == Some(slot) {
                        self.finish_failover(context, scope);
                    }
                    listed_paths
                        .into_iter()
                        .for_each(|paths| self.start_scan(context, Scan::RefreshUnlisted, scope, paths));
                    self.release_listings(context, scope, &prefix);
                }
                RequesterEvent::SyncRestored { scope, prefix } => {
                    self.release_listings(context, scope, &prefix)
                }
                RequesterEvent::RouteActivated { track, entry, scope } => {
                    store.add_origin(track, scope.get_origin().unwrap_or(*local_origin));
                    if fan_in.insert_supplier(track, slot, entry) {
                        self.add_published_track(context, slot, track);
                    }
                    if self.inbound_state.upstreams.get_slot(scope) == Some(slot) {
                        self.progress_times.insert(scope, context.now);
                    }
                    self.refresh_track(context, track);
                }
                RequesterEvent::RouteParked { track, scope } => {
                    // A client still covers the track if the demand has ended with a claim of the origin (R6).
                    let client_scope = Scope::ANY.with_class(scope.get_class());
                    let has_client = self.fan_out.iter_readers(track).any(|(_, cursor)| {
                        client_scope.iter_enclosing().any(|scope| cursor.routes.is_active(scope))
                    });
                    if has_client {
                        self.refresh_track(context, track);
                    }
                }
                RequesterEvent::RouteWithdrawn { track, was_active, is_last } => {
                    if is_last {
                        let is_publisher = fan_in.is_publisher(slot);
                        self.remove_supplier(context, slot, track, is_publisher);
                    }
                    if was_active {
                        self.refresh_track(context, track);
                    }
                }
                RequesterEvent::RepairProgressed(track) => {
                    let change = TrackChange::build_supply(&store[track]);
                    self.publish_change(context, track, change)
                }
            }
        }
    }

    /// Fetches the records that a responder lacks (D5).
    pub(super) fn request_records(&mut self, context: &mut Context, missing: MissingRecords) {
        if let Some(Repair::Fetch(slot, scope)) = self.inbound_state.select_repair(&missing) {
            let InboundState { store, fan_in, .. } = &mut self.inbound_state;
            fan_in[slot].request_records(context, store, missing.track, scope, missing.seqs);
        }
    }

    pub fn write_edits(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) {
        let InboundState { store, fan_in, demand, upstreams, .. } = &mut self.inbound_state;
        let (now, shared_claims) = (context.now, &self.shared_claims);
        let list_shared_paths = |scope| shared_claims.get_paths(now, scope);
        // A longer backlog would expire before a path that is also slow has carried it.
        let max_lag = context.timers.get_default_max_lag() / 2;
        let is_awaited = |id| {
            let mut cursors = self.fan_out.iter_readers(id).map(|(_, cursor)| cursor);
            cursors.any(|cursor| cursor.routes.has_live_stream() && cursor.next_seq <= store[id].head_seq)
                && Chunk::decode_delay(store[id].queue_delay) < max_lag
        };
        let mut is_delayed = |context: &mut Context, scope: Scope, prefix: &Prefix| {
            scope.has_records() && !self.listing_waits.has_waits(scope) && {
                let ids = store.get_index().iter_range(scope, prefix.to_range());
                let tracks = ids.map(|id| (&store[id], self.fan_out.iter_readers(id).next().is_some()));
                self.move_pacer.delay_prefix(context, (scope, prefix.clone()), tracks)
            }
        };
        fan_in[slot].write_edits(
            context,
            store,
            batch,
            is_awaited,
            list_shared_paths,
            |context, unanswered_count| {
                let edit = upstreams.build_edit(context, demand, slot, unanswered_count, &mut is_delayed)?;
                Some(attach_parameters(edit, &self.edit_parameters))
            },
        );
    }

    /// Passes on the resume cursors that precede a neighbour's edit, for the tracks that only it
    /// requests. The upstream would otherwise send each open group from its start (D4).
    pub(super) fn forward_resume_cursors(
        &mut self,
        context: &mut Context,
        scope: Scope,
        cursors: Vec<Resume>,
    ) {
        self.add_class(context, scope.get_class());
        let Some(upstream) = self.inbound_state.upstreams.get_slot(scope) else { return };
        context.budget.spend(Work::Read, cursors.len());
        for cursor in cursors {
            if self.inbound_state.demand.get(scope).find_outermost(&cursor.path).is_none() {
                self.inbound_state.fan_in[upstream].forward_resume_cursor(cursor);
            }
        }
    }

    /// Writes unsent fetches and cancellations.
    pub fn write_fetches(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) {
        self.inbound_state.fan_in[slot].write_fetches(context, &self.inbound_state.store, batch);
        self.fan_out[slot].write_cancellations(context, batch);
    }

    pub(super) fn start_scan(&mut self, context: &mut Context, scan: Scan, scope: Scope, paths: Range<Path>) {
        self.inbound_state.scans.start(context, &self.inbound_state.store, scan, scope, paths);
    }
}

/// Moves each addition that has parameters to its own edit. One that replaces a removed prefix must stay (P2).
fn attach_parameters(mut edit: Edit, table: &BTreeMap<ListingKey, Parameters>) -> SmallVec<[Edit; 1]> {
    if table.is_empty() {
        return smallvec![edit];
    }
    let (scope, removed, mut edits) =
        (edit.scope, crate::PrefixSet::from_iter(edit.remove.iter().cloned()), SmallVec::new());
    edit.add.retain(|prefix| {
        let entries = table.range(ListingKey { prefix: prefix.clone(), slot: Slot(0), scope: Scope::ANY }..);
        let Some((_, parameters)) = entries
            .take_while(|(key, _)| key.prefix == *prefix)
            .find(|(key, _)| key.scope.get_class() == scope.get_class())
        else {
            return true;
        };
        let is_replacement = removed.find_overlapping(prefix).is_some();
        match is_replacement {
            true => edit.parameters = parameters.clone(),
            false => edits.push(Edit {
                add: vec![prefix.clone()],
                parameters: parameters.clone(),
                ..Edit::new(scope)
            }),
        }
        is_replacement
    });
    edits.insert(0, edit);
    edits
}
