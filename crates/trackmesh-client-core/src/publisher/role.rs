//! A publisher's reactions to its application, its sessions and its timers.

use super::backlog::{compute_frame_bytes, count_sent_bytes};
use super::confirmations::{Checkpoint, Confirmations, SentOffset};
use super::deliveries::Deliveries;
use super::flushes::Flushes;
use super::outages::Outages;
use super::shares::{NO_SHARES, ShareSet};
use super::tracks::{PublishedTracks, SessionTracks};
use crate::CloseReason;
use crate::Epoch;
use crate::GapReason;
use crate::Path;
use crate::Scope;
use crate::Seq;
use crate::SessionId;
use crate::Timestamp;
use crate::TrackOptions;
use crate::batch::Batch;
use crate::budget::SLICE_LENGTH;
use crate::client::{Client, LagSample};
use crate::collections::HashMap;
use crate::context::Context;
use crate::engine::Role;
use crate::ids::ANY_SOURCE_ID;
use crate::limits::MAX_FRAGMENT_BYTES;
use crate::node::Node;
use crate::publisher::tracks::get_route_state;
use crate::responder::Responder;
use crate::responder::ResponderEvent;
use crate::responder::ResponderPolicy;
use crate::responder::RouteChanges;
use crate::scope::Share;
use crate::session::{HeartbeatNeed, Session};
use crate::slot::Slot;
use crate::stall_detector::StallDetector;
use crate::store::Readers;
use crate::store::Track;
use crate::store::TrackId;
use crate::store::TrackStore;
use crate::timer::Timer;
use crate::tombstone_log::TombstoneLog;
use crate::wire::Chunk;
use crate::wire::Hello;
use crate::wire::QueryBody;
use crate::wire::Record;
use crate::wire::RecordKind;
use crate::wire::SessionMessage;
use crate::wire::TrackMessage;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::ops::Range;

pub(super) struct Publisher {
    pub client: Client,
    pub tracks: PublishedTracks,
    pub sessions: BTreeMap<Slot, PublisherSession>,
    pub stall_detector: StallDetector,
    /// The point after the latest write.
    pub written: Checkpoint,
    /// For each share, the bytes written since a session that carries it last had nothing to send.
    pub queued_bytes: [u64; Share::COUNT],
    /// For each share, the latest point that some relay has read.
    acknowledged_by_share: [Checkpoint; Share::COUNT],
    /// The earliest of `acknowledged_by_share`.
    pub acknowledged: Checkpoint,
    pub flushes: Flushes,
    pub outages: Outages,
    pub deliveries: Deliveries,
    pub has_lost_records: bool,
    pub last_denied_path: Option<Path>,
    /// The `write_count` at the latest renewal of the token.
    pub renewal_write_count: u64,
    /// The ended tracks that the current token does not cover.
    pub revoked_tracks: BTreeSet<TrackId>,
    pub running_track_count: usize,
    /// Ended tracks that are still announced, oldest first (D6).
    pub ended_tracks: VecDeque<(Checkpoint, TrackId)>,
    /// The tracks that have been released (D12).
    pub tombstones: TombstoneLog,
}

pub(super) struct PublisherSession {
    pub responder: Responder,
    pub confirmations: Confirmations,
    /// When it last gained shares. A standby session has none (L5).
    pub activated_at: Option<Timestamp>,
    pub shares: ShareSet,
    /// Includes `shares`, and until [`Timer::ShareOverlap`] those that have moved to another session.
    pub announced_shares: ShareSet,
    /// That of the last `BATCHING` (L10).
    pub batch_interval: std::time::Duration,
    /// The value of the last `SPLIT`.
    pub is_split: bool,
    /// Whether it is being left, and has had `HANDOVER`.
    pub is_leaving: bool,
    /// The revoked tracks that it had not announced, and now must not.
    pub refused_tracks: BTreeSet<TrackId>,
    /// While its `TOKEN` is unsent, the tracks that have been created since the renewal.
    pub tracks_after_token: Option<BTreeSet<TrackId>>,
    /// The cursors of the session that it replaces, until its own routes are announced (L8).
    pub start_seqs: HashMap<Epoch, Seq>,
}

impl PublisherSession {
    pub fn announce_track(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        stall_detector: &StallDetector,
        id: TrackId,
    ) {
        let interest = self.responder.get_state().get_interest().get(Scope::ANY);
        if self.announced_shares[store[id].share.index()]
            && self.tracks_after_token.as_ref().is_none_or(|ids| !ids.contains(&id))
            && let Some(prefix) = interest.find_covering(&store[id].path).cloned()
        {
            self.responder.schedule_announcement(
                context,
                (id, &store[id]),
                (Scope::ANY, &prefix),
                get_route_state(stall_detector, &store[id]),
            );
        }
    }
}

/// The sessions of a publisher, as readers of its store.
pub(super) struct SessionReaders<'a>(pub &'a BTreeMap<Slot, PublisherSession>);

impl Readers for SessionReaders<'_> {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        self.0.values().for_each(|session| session.responder.list_read_seqs(id, track, seqs));
        // No record of a track has been sent before its announcement.
        if self.0.values().any(|session| session.activated_at.is_some())
            && self.0.values().all(|session| session.responder.find_cursor(id).is_none())
        {
            seqs.push(Seq::ZERO);
        }
    }

    fn can_refetch_records(&self) -> bool {
        false
    }

    fn may_serve_recovery(&self) -> bool {
        self.0.values().any(|session| session.activated_at.is_some())
    }
}

impl Publisher {
    pub fn new(context: &Context, client: Client, seed: u64) -> Self {
        let tracks = PublishedTracks::new(context, client.get_config(), seed);
        let (sessions, written, acknowledged, flushes) = Default::default();
        let (queued_bytes, acknowledged_by_share) = Default::default();
        let (has_lost_records, running_track_count, ended_tracks) = Default::default();
        Self {
            client,
            tracks,
            sessions,
            stall_detector: StallDetector::default(),
            written,
            queued_bytes,
            acknowledged_by_share,
            acknowledged,
            flushes,
            outages: Outages::default(),
            deliveries: Deliveries::default(),
            has_lost_records,
            last_denied_path: None,
            renewal_write_count: 0,
            revoked_tracks: BTreeSet::new(),
            running_track_count,
            ended_tracks,
            tombstones: TombstoneLog::default(),
        }
    }

    #[inline]
    pub fn get_tracks(&self) -> &TrackStore {
        self.tracks.get_store()
    }

    pub fn create_track(&mut self, context: &mut Context, path: Path, options: TrackOptions) -> TrackId {
        let id = self.tracks.create_track(context, path, options);
        self.running_track_count += 1;
        for ids in self.sessions.values_mut().filter_map(|session| session.tracks_after_token.as_mut()) {
            ids.insert(id);
        }
        self.stall_detector.insert_track(context.now, Slot::LOCAL, &self.tracks.get_store()[id], true);
        self.announce_track(context, id);
        id
    }

    fn announce_track(&mut self, context: &mut Context, id: TrackId) {
        self.sessions.values_mut().for_each(|session| {
            session.announce_track(context, self.tracks.get_store(), &self.stall_detector, id)
        });
    }

    /// Announces the tracks in `paths` whose source has stalled or recovered.
    #[inline]
    fn announce_states(&mut self, context: &mut Context, paths: Option<Range<Path>>) {
        let Some(paths) = paths else { return };
        for id in Vec::from_iter(self.get_tracks().get_index().iter_range(Scope::ANY, paths)) {
            self.announce_track(context, id);
        }
    }

    /// Appends a frame, in fragments if it is large. `kind` is that of its first record.
    #[inline]
    pub fn write_frame(&mut self, context: &mut Context, id: TrackId, mut kind: RecordKind, payload: &[u8]) {
        let mut remainder = payload;
        while remainder.len() > MAX_FRAGMENT_BYTES {
            self.write_record(context, id, kind, true, &remainder[..MAX_FRAGMENT_BYTES]);
            (kind, remainder) = (RecordKind::Continuation, &remainder[MAX_FRAGMENT_BYTES..]);
        }
        self.write_record(context, id, kind, false, remainder);
        let paths = self.stall_detector.handle_records(context, self.tracks.get_store(), Slot::LOCAL, id);
        self.announce_states(context, paths);
        self.tracks.enforce_cache_limit(context, &SessionReaders(&self.sessions));
        self.count_write(context.now);
        let share = self.get_tracks()[id].share;
        self.queued_bytes[share.index()] += compute_frame_bytes(1, payload.len() as u64);
    }

    pub fn end_track(&mut self, context: &mut Context, id: TrackId, group_count: u64) {
        self.write_record(context, id, RecordKind::End { group_count }, false, &[]);
        self.count_write(context.now);
        self.running_track_count -= 1;
        let paths = self.stall_detector.handle_records(context, self.tracks.get_store(), Slot::LOCAL, id);
        self.announce_states(context, paths);
        self.stall_detector.remove_track(context, self.tracks.get_store(), Slot::LOCAL, id);
        self.ended_tracks.push_back((self.written, id));
        self.announce_track(context, id);
        context.timer_table.set_if_earlier(Timer::Release, context.now + context.timers.retention);
    }

    #[inline]
    fn count_write(&mut self, now: Timestamp) {
        self.written.write_count += 1;
        self.written.time = now;
    }

    #[inline]
    fn write_record(
        &mut self,
        context: &mut Context,
        id: TrackId,
        kind: RecordKind,
        has_more_fragments: bool,
        payload: &[u8],
    ) {
        let record = &Record { kind, has_more_fragments, payload };
        let records = self.tracks.append_record(context, id, record);
        for PublisherSession { responder, .. } in self.sessions.values_mut() {
            if let Some(entry) = responder.find_cursor(id) {
                responder.handle_records(context, entry, &records);
            }
        }
    }

    /// Returns whether a track of the source with `source_id` is running, or has ended and is still announced.
    fn has_tracks_of(&self, source_id: u64) -> bool {
        let mut ended_source_ids =
            self.ended_tracks.iter().rev().map(|(_, id)| self.get_tracks()[*id].metadata.source.id);
        match source_id {
            ANY_SOURCE_ID => self.running_track_count > 0 || ended_source_ids.next().is_some(),
            _ => {
                self.stall_detector.has_source(Slot::LOCAL, source_id)
                    || ended_source_ids.take(SLICE_LENGTH).any(|id| id == source_id)
            }
        }
    }
}

pub(super) fn get_session(
    sessions: &mut BTreeMap<Slot, PublisherSession>,
    slot: Slot,
) -> &mut PublisherSession {
    sessions.get_mut(&slot).expect("the session is open")
}

impl Role for Publisher {
    fn handle_opened(&mut self, node: &mut Node, session: SessionId) {
        let (slot, confirmations) = (session.into(), Confirmations::default());
        self.client.handle_opened(node, slot);
        self.sessions.insert(
            slot,
            PublisherSession {
                batch_interval: Default::default(),
                responder: Responder::new(slot),
                confirmations,
                activated_at: None,
                shares: NO_SHARES,
                announced_shares: NO_SHARES,
                is_split: false,
                is_leaving: false,
                refused_tracks: self.revoked_tracks.clone(),
                tracks_after_token: None,
                start_seqs: HashMap::default(),
            },
        );
    }

    fn build_hello(&self, session: &Session) -> Hello {
        self.client.build_hello(session.options.relay_index)
    }

    fn reconcile_close(&mut self, node: &Node, slot: Slot, reason: CloseReason) -> CloseReason {
        self.client.reconcile_close(node, slot, reason)
    }

    fn handle_established(&mut self, node: &mut Node, session: SessionId) -> Result<(), CloseReason> {
        let max_lag = node.sessions[session.into()].get_peer().max_lag;
        // The relay gets every group, and itself decides which are too large to join (D1).
        let policy = ResponderPolicy {
            max_group_bytes: usize::MAX,
            ..ResponderPolicy::for_relay(&node.context, max_lag)
        };
        let state = get_session(&mut self.sessions, session.into());
        state.responder.set_policy(policy);
        self.tracks.end_denials(&node.sessions[session.into()], state);
        self.client.mark_changed();
        Ok(())
    }

    fn handle_usability_change(&mut self, _node: &mut Node, _session: SessionId, _is_usable: bool) {
        self.client.mark_changed();
    }

    fn get_batch_interval(&self, node: &Node) -> std::time::Duration {
        let sessions = self.sessions.iter().filter(|(slot, _)| !node.sessions[**slot].is_standby);
        let interval = sessions.map(|(_, session)| session.batch_interval).min().unwrap_or_default();
        interval.min(node.timers().get_max_batch_interval())
    }

    fn handle_closed(&mut self, _node: &mut Node, session: &Session, _reason: &CloseReason) {
        self.client.handle_closed(session.id.into());
        self.sessions.remove(&session.id.into());
    }

    fn handle_chunk(&mut self, _: &mut Context, _: Slot, _: &Chunk<'_>, _: usize) -> Result<(), CloseReason> {
        Err(CloseReason::unexpected_message("a record"))
    }

    fn handle_track_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        get_session(&mut self.sessions, slot).responder.handle_message(
            context,
            self.tracks.get_store(),
            message,
        )
    }

    fn handle_session_message(
        &mut self,
        node: &mut Node,
        session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let (slot, store) = (session.into(), self.tracks.get_store());
        match message {
            SessionMessage::Grant(_) => _ = self.client.handle_grant(&mut node.context, slot)?,
            SessionMessage::PublishGrant(grant) => self.handle_publish_grant(&grant),
            SessionMessage::Confirm { flush_id, .. } => {
                let confirmations = &mut get_session(&mut self.sessions, slot).confirmations;
                confirmations.confirmed_id = flush_id.min(confirmations.flush_id);
                self.check_flushes(node);
            }
            SessionMessage::Batching(batching) => {
                get_session(&mut self.sessions, slot).batch_interval = batching.interval
            }
            SessionMessage::Yield { source_id } => {
                let paths = self.stall_detector.handle_yield(&mut node.context, source_id);
                self.announce_states(&mut node.context, paths);
            }
            SessionMessage::Deny { path, epoch, is_denied } => {
                self.tracks.observe_denial(&node.sessions[slot], &path, epoch, is_denied);
                self.last_denied_path = is_denied.then_some(path).or(self.last_denied_path.take());
            }
            SessionMessage::Query(query) => {
                if let QueryBody::Overload { source_id, relay, throughput } = query.body
                    && self.has_tracks_of(source_id)
                {
                    self.client.handle_remote_overload(
                        node,
                        query.scope.get_origin(),
                        relay,
                        throughput,
                        &query.return_path,
                    );
                }
                if let QueryBody::Seek { path, epoch, target } = &query.body
                    && let Some(id) = store.find(path, *epoch)
                {
                    let target = *target;
                    self.answer_seek(&mut node.context, slot, query, id, target);
                } else if let QueryBody::Recall { cursor, .. } = query.body {
                    self.send_tombstones(&mut node.context, slot, cursor);
                } else if let QueryBody::Padding { .. } = query.body {
                    self.client.handle_padding(&mut node.context, slot, &query);
                } else if let QueryBody::Delivery { path, epoch, relay, state, .. } = &query.body {
                    self.handle_delivery(node.now(), (path, *epoch), *relay, *state);
                } else if let QueryBody::Outage(outage) = query.body {
                    self.handle_outage(node, slot, outage);
                }
            }
            message => self.client.handle_message(node, slot, message)?,
        }
        Ok(())
    }

    fn handle_ack(&mut self, context: &mut Context, slot: Slot, bytes_read: u64) {
        let confirmations = &mut get_session(&mut self.sessions, slot).confirmations;
        confirmations.handle_ack(context.now, bytes_read, &mut self.acknowledged_by_share);
        self.acknowledged =
            self.acknowledged_by_share.into_iter().reduce(Checkpoint::min).unwrap_or_default();
    }

    #[inline]
    fn get_heartbeat_need(&self, node: &Node, session: &Session) -> HeartbeatNeed {
        self.client.get_heartbeat_need(node, session, true)
    }

    fn needs_round_trips(&self, session: &Session) -> bool {
        !session.is_standby
    }

    fn handle_heartbeat(&mut self, node: &mut Node) {
        self.client.check_standbys(node);
        self.client.probe_standbys(node);
        self.record_backlog_checkpoints(node);
        self.check_outages(node);
        self.check_flushes(node);
    }

    fn handle_stall(&mut self, node: &mut Node, session: SessionId, start: Timestamp) {
        self.client.sample_session_lag(&node.context, session.into(), LagSample::Stall(start));
    }

    fn handle_link_delays(&mut self, context: &Context, slot: Slot, _inbound_delay: u8, outbound_delay: u8) {
        let now = context.now;
        let PublisherSession { responder, confirmations, .. } = get_session(&mut self.sessions, slot);
        responder.set_link_delay(outbound_delay);
        // A `CLOCK` shows a queue only once it has passed through it.
        let unread_time = confirmations
            .get_oldest_unread_time()
            .map(|time| now.duration_since(time + self.client.get_config().timers.unusable_timeout));
        let lag = responder.estimate_lag(now, self.tracks.get_store()).max(unread_time.unwrap_or_default());
        self.client.sample_session_lag(context, slot, LagSample::Link(lag));
    }

    fn prepare_input(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        get_session(&mut self.sessions, slot).responder.advance_cut(context, self.tracks.get_store())
    }

    fn finish_input(&mut self, context: &mut Context, _slot: Slot) {
        self.tracks.enforce_cache_limit(context, &SessionReaders(&self.sessions));
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        self.client.update_share_rates(node.now(), || {
            let store = self.tracks.get_store();
            let ids = store.get_index().iter_range(crate::Scope::ANY, Path::root().to_range());
            ids.filter(|id| {
                self.sessions.values().any(|session| session.responder.find_cursor(*id).is_some())
            })
            .map(|id| &store[id])
        });
        while self.client.select_sessions(node) {
            for slot in Vec::from_iter(self.client.iter_active_slots()) {
                self.reconcile_shares(node, slot);
            }
            self.check_flushes(node);
        }
        for (slot, PublisherSession { responder, .. }) in &mut self.sessions {
            while let Some(event) = responder.poll_event() {
                match event {
                    // A publisher has no upstream to wait for.
                    ResponderEvent::PrefixAdded { scope, prefix } => {
                        responder.allow_synced(&mut node.context, scope, prefix, &[])
                    }
                    ResponderEvent::RecordsSkipped(reason) => {
                        self.client.sample_session_lag(&node.context, *slot, LagSample::Skip);
                        self.has_lost_records |= reason == GapReason::Overload
                            || self.tracks.get_store().has_evicted_unread_records()
                    }
                    _ => {}
                }
            }
        }
    }

    fn write_output(&mut self, node: &mut Node, session: SessionId, batch: &mut Batch<'_>) -> bool {
        let (slot, context) = (Slot::from(session), &mut node.context);
        self.write_token(context, slot, batch);
        let PublisherSession {
            responder,
            confirmations,
            activated_at,
            announced_shares,
            start_seqs,
            refused_tracks,
            tracks_after_token,
            ..
        } = get_session(&mut self.sessions, slot);
        responder.write_cancellations(context, batch);
        if !self.client.may_send_records(context.now, slot) {
            return !batch.has_capacity();
        }
        let tracks = SessionTracks {
            stall_detector: &self.stall_detector,
            tracks: &self.tracks,
            shares: *announced_shares,
            acknowledged_at: self.acknowledged.time,
            start_seqs,
            refused_tracks,
            tracks_after_token: tracks_after_token.as_ref(),
        };
        let (was_synced, old_cursor_count) =
            (!responder.get_state().get_synced().is_empty(), responder.count_cursors());
        // A listing may contain ended tracks that the new token no longer covers.
        let awaits_grant = responder.count_cursors() == 0
            && tracks_after_token.is_none()
            && self.client.iter_renewing_slots().any(|other| other == slot);
        let route_changes = if awaits_grant { RouteChanges::Blocked } else { RouteChanges::Allowed };
        let has_more =
            responder.poll_transmit(context, &tracks, batch, route_changes) || !batch.has_capacity();
        let has_listed = !was_synced && responder.count_cursors() > old_cursor_count;
        self.has_lost_records |=
            has_listed && self.tracks.get_store().has_evicted_since(self.acknowledged.time);
        if !has_more
            && activated_at.is_some()
            && tracks_after_token.is_none()
            && !responder.get_state().get_synced().is_empty()
        {
            *start_seqs = HashMap::default();
            for (byte_count, is_sent) in self.queued_bytes.iter_mut().zip(*announced_shares) {
                *byte_count = if is_sent { 0 } else { *byte_count };
            }
            confirmations.insert_offset(SentOffset {
                offset: node.sessions[slot].detector.count_sent_bytes() + batch.len() as u64,
                sent_at: context.now,
                checkpoint: Checkpoint { time: context.now, ..self.written },
                shares: *announced_shares,
            });
            (confirmations.idle_at, confirmations.idle_sent_bytes) =
                (context.now, count_sent_bytes(responder));
            if let Some(flush_id) = self.flushes.get_pending_id().filter(|id| *id > confirmations.flush_id) {
                confirmations.flush_id = flush_id;
                batch.write_session_message(SessionMessage::Flush { flush_id });
            }
        }
        self.write_token(context, slot, batch) || has_more
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        match timer {
            Timer::Sweep => {
                self.update_cache_duration(node);
                self.tracks.advance_sweep(&mut node.context, &self.sessions);
            }
            Timer::CursorExpiry(slot) => {
                if let Some(session) = self.sessions.get_mut(&slot) {
                    session.responder.expire_cursors(&mut node.context, self.tracks.get_store());
                }
            }
            Timer::Release => {
                self.release_ended_tracks(node);
                self.check_flushes(node);
            }
            // Its writer may be waiting for capacity, and its origins still receive its records.
            Timer::Stall(_, source_id) if self.has_backlog(node, source_id) => {
                node.context.start_timer(timer, super::backlog::BACKLOG_CHECK_INTERVAL)
            }
            Timer::Stall(slot, source_id) => {
                let paths = self.stall_detector.handle_timeout(&mut node.context, slot, source_id);
                self.announce_states(&mut node.context, paths);
            }
            Timer::Tombstones => self.tombstones.expire(&mut node.context, drop),
            Timer::ShareOverlap => self.withdraw_moved_tracks(&mut node.context),
            Timer::Standby => self.client.mark_changed(),
            _ => unreachable!("a publisher does not set {timer:?}"),
        }
    }

    fn get_store(&self) -> &TrackStore {
        self.get_tracks()
    }

    fn get_responder(&self, slot: Slot) -> Option<&Responder> {
        self.sessions.get(&slot).map(|session| &session.responder)
    }

    fn get_responder_mut(&mut self, slot: Slot) -> Option<&mut Responder> {
        self.sessions.get_mut(&slot).map(|session| &mut session.responder)
    }
}
