//! A publisher's reactions to its application, its session and its timers.

use std::collections::VecDeque;
use std::time::Duration;

use super::confirmations::{Checkpoint, Confirmations};
use super::tracks::PublishedTracks;
use crate::batch::Batch;
use crate::budget::Work;
use crate::client::Client;
use crate::context::{Channel, Context};
use crate::engine::Role;
use crate::interest::RouteState;
use crate::limits::MAX_FRAGMENT_BYTES;
use crate::node::Node;
use crate::responder::{NewRecord, Responder, ResponderEvent, ResponderPolicy, RouteChanges, TrackProvider};
use crate::session::Session;
use crate::slot::Slot;
use crate::store::{TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::{Hello, PlaneKind, PlaneMessage, Record, RecordKind, SessionMessage};
use crate::{
    Alias, CloseReason, Epoch, GapReason, OriginFilter, Path, PeerKind, SessionId, SessionOptions, Timers,
};

/// How often ended tracks that the relay has not confirmed are examined again.
const RELEASE_INTERVAL: Duration = Duration::from_millis(250);
const CHANNEL: Channel = Client::get_channel(PlaneKind::Data);

pub(super) struct Publisher {
    client: Client,
    tracks: PublishedTracks,
    /// Without a session, it has no interest.
    responder: Responder,
    confirmations: Confirmations,
    rng: fastrand::Rng,
    is_flush_requested: bool,
    has_lost_records: bool,
    /// Ended tracks that are still announced, oldest first (D6).
    ended_tracks: VecDeque<(Checkpoint, TrackId)>,
    /// The `write_count` at the end of the last track that was released.
    released_write_count: u64,
}

fn get_session(node: &Node) -> Option<&Session> {
    node.sessions.get(CHANNEL.slot)
}

impl Publisher {
    pub fn new(context: &Context, client: Client, seed: u64) -> Self {
        Self {
            client,
            tracks: PublishedTracks::new(context),
            responder: Responder::new(CHANNEL),
            confirmations: Confirmations::new(context.now),
            rng: fastrand::Rng::with_seed(seed),
            is_flush_requested: false,
            has_lost_records: false,
            ended_tracks: VecDeque::new(),
            released_write_count: 0,
        }
    }

    #[inline]
    pub fn get_tracks(&self) -> &TrackStore {
        self.tracks.get_store()
    }

    pub fn create_track(&mut self, context: &mut Context, path: &Path) -> (TrackId, Epoch) {
        let epoch = Epoch(self.rng.u64(..));
        let id = self.tracks.create_track(context, path, epoch);
        if let Some(prefix) =
            self.responder.get_state().get_interest().get(OriginFilter::ANY).find_covering(path).cloned()
        {
            let track = (id, &self.tracks.get_store()[id]);
            self.responder.schedule_announcement(
                context,
                track,
                (OriginFilter::ANY, &prefix),
                RouteState::Live,
            );
        }
        (id, epoch)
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
        self.tracks.enforce_cache_limit(context, &self.responder);
        self.confirmations.add_write(context.now, payload.len().max(1));
    }

    pub fn end_track(&mut self, context: &mut Context, id: TrackId, group_count: u64) {
        self.write_record(context, id, RecordKind::End { group_count }, false, &[]);
        self.ended_tracks.push_back((self.confirmations.add_write(context.now, 0), id));
        context.timer_table.set_if_earlier(Timer::Release, context.now + context.timers.retention);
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
        let record = &Record { alias: Alias::default(), kind, has_more_fragments, payload };
        let seq = self.tracks.append_record(context.now, id, record);
        if let Some(entry) = self.responder.find_cursor(id) {
            self.responder.handle_record(
                context,
                entry,
                &NewRecord::new(&self.tracks.get_store()[id], seq, record, false),
            );
        }
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.client.renew_token(context, token);
    }

    pub fn count_unsent_bytes(&self, node: &Node) -> usize {
        self.confirmations.count_unsent_bytes(get_session(node))
    }

    pub fn request_flush(&mut self, context: &mut Context) {
        self.is_flush_requested = true;
        self.client.wake_session(context);
    }

    pub fn has_lost_records(&self) -> bool {
        self.has_lost_records
    }

    pub fn is_flushed(&self, node: &Node) -> bool {
        if self.has_lost_records && self.get_tracks().len() == 0 {
            return true;
        }
        let session = get_session(node);
        node.context.timer_table.get(Timer::Reconnect).is_none()
            && !session.is_some_and(|session| self.awaits_fetches(&node.context, session))
            && self.confirmations.get_confirmed(session).write_count == self.confirmations.count_writes()
    }

    /// The previous relay may have been cut off from the mesh while it confirmed records. A publisher
    /// that may be about to exit therefore gives the new one time to fetch them.
    fn awaits_fetches(&self, context: &Context, session: &Session) -> bool {
        let Timers { retention, close_timeout, .. } = context.timers;
        let Some((last_end, _)) = self.ended_tracks.back() else { return false };
        let deadline =
            (session.opened_at.max(last_end.time) + close_timeout).min(session.opened_at + retention);
        self.confirmations.get_confirmed(None).write_count > 0
            && (context.now < deadline || !self.responder.is_caught_up())
    }

    /// Withdraws the tracks that ended one retention ago, once a relay has had the chance to get them.
    /// They wait for that for at most half a retention, which exceeds the recovery from a break (L4).
    fn release_ended_tracks(&mut self, node: &mut Node) {
        let (now, retention) = (node.now(), node.timers().retention);
        let confirmed_count = self.confirmations.get_confirmed(get_session(node)).write_count;
        let is_session_old = get_session(node).is_some_and(|session| now >= session.opened_at + retention);
        let is_due = |(end, _): &mut (Checkpoint, TrackId)| {
            let was_offered = is_session_old || end.write_count <= confirmed_count;
            now >= end.time + retention + if was_offered { Duration::ZERO } else { retention / 2 }
        };
        while let Some((end, id)) = self.ended_tracks.pop_front_if(is_due) {
            self.tracks.release_track(id);
            self.released_write_count = end.write_count;
            match self.responder.find_cursor(id).filter(|entry| self.responder[*entry].routes.has_active()) {
                Some(entry) => {
                    self.responder.schedule_withdrawal(&mut node.context, entry, OriginFilter::ANY);
                    self.responder.wake_cursor(&mut node.context, &self.tracks.get_store()[id], entry);
                }
                None => self.has_lost_records |= end.write_count > confirmed_count,
            }
            node.context.budget.spend(Work::Visit, 1);
            if !node.context.budget.has_capacity() {
                return node.context.schedule_work(Timer::Release);
            }
        }
        if let Some((end, _)) = self.ended_tracks.front() {
            node.context.timer_table.set(Timer::Release, (end.time + retention).max(now + RELEASE_INTERVAL));
        }
    }
}

impl Role for Publisher {
    fn prepare_session(&mut self, node: &mut Node, options: &mut SessionOptions) {
        self.client.prepare_session(node, options);
    }

    fn handle_opened(&mut self, _node: &mut Node, session: SessionId) {
        self.client.handle_opened(session);
    }

    fn build_hello(&self, session: &Session) -> Hello {
        self.client.build_hello(PeerKind::Publisher, session)
    }

    fn handle_established(&mut self, node: &mut Node, _session: SessionId) -> Result<(), CloseReason> {
        let max_lag = get_session(node).and_then(|session| session.get_peer().max_lag);
        // The relay gets every group, and itself decides which are too large to join (D1).
        let policy = ResponderPolicy {
            max_group_bytes: usize::MAX,
            ..ResponderPolicy::for_relay(&node.context, max_lag)
        };
        self.responder.set_policy(policy);
        Ok(())
    }

    fn get_close_timeout(&self, context: &Context, _session: &Session) -> Duration {
        self.client.get_close_timeout(context)
    }

    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason) {
        self.client.handle_closed(&node.context, reason.code);
        self.responder = Responder::new(CHANNEL);
        self.confirmations.handle_closed(session);
        // No later session gets a released track.
        self.has_lost_records |=
            self.released_write_count > self.confirmations.get_confirmed(None).write_count;
        self.tracks.set_confirmed_time(self.confirmations.get_confirmed(None).time);
        if session.peer.is_some() && !reason.code.is_refusal() && !self.ended_tracks.is_empty() {
            // Ended tracks wait for another session, because this relay may not have forwarded them.
            node.context.start_timer(Timer::Reconnect, node.context.timers.close_timeout);
        }
    }

    fn handle_record(
        &mut self,
        _: &mut Context,
        _: Slot,
        _: &Record<'_>,
        _: usize,
    ) -> Result<(), CloseReason> {
        Err(CloseReason::unexpected_message("a record"))
    }

    fn handle_plane_message(
        &mut self,
        context: &mut Context,
        channel: Channel,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        match channel.plane {
            PlaneKind::Data => self.responder.handle_message(context, self.tracks.get_store(), message),
            PlaneKind::Watch => Err(CloseReason::unexpected_message(&message)),
        }
    }

    fn handle_session_message(
        &mut self,
        node: &mut Node,
        _session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        self.client.handle_grant(&mut node.context, message).map(drop)
    }

    fn prepare_input(&mut self, context: &mut Context, _slot: Slot) -> Result<(), CloseReason> {
        self.responder.advance_cut(context, self.tracks.get_store())
    }

    fn finish_input(&mut self, context: &mut Context, _slot: Slot) {
        self.tracks.enforce_cache_limit(context, &self.responder);
    }

    #[inline]
    fn process_events(&mut self, node: &mut Node) {
        while let Some(event) = self.responder.poll_event() {
            match event {
                // A publisher has no upstream to wait for.
                ResponderEvent::PrefixAdded { origin, prefix } => {
                    self.responder.allow_synced(&mut node.context, origin, prefix, &[])
                }
                ResponderEvent::RecordsSkipped(reason) => {
                    self.has_lost_records |=
                        reason == GapReason::Overload || self.tracks.get_store().has_evicted_unread_records()
                }
                ResponderEvent::PrefixRemoved { .. }
                | ResponderEvent::CursorChanged { .. }
                | ResponderEvent::RecordsMissing(_)
                | ResponderEvent::ListingUnsynced { .. } => {}
            }
        }
    }

    fn write_output(&mut self, node: &mut Node, _session: SessionId, batch: &mut Batch<'_>) -> bool {
        self.client.write_token(batch);
        self.responder.write_cancellations(&mut node.context, batch);
        let is_synced = |responder: &Responder| !responder.get_state().get_synced().is_empty();
        let (was_synced, old_cursor_count) = (is_synced(&self.responder), self.responder.count_cursors());
        let has_more =
            self.responder.poll_transmit(&mut node.context, &self.tracks, batch, RouteChanges::Allowed)
                || !batch.has_capacity();
        // The initial listing of a session passes over the records that have been evicted.
        let has_listed = !was_synced && self.responder.count_cursors() > old_cursor_count;
        self.has_lost_records |= has_listed && self.tracks.has_evicted_unconfirmed_records();
        if !has_more && is_synced(&self.responder) {
            let session = get_session(node).expect("output belongs to a session");
            self.confirmations.handle_idle(
                node.now(),
                session,
                session.detector.count_sent_bytes() + batch.len() as u64,
            );
            if std::mem::take(&mut self.is_flush_requested) {
                batch.write_session_message(SessionMessage::Ping);
            }
        }
        has_more
    }

    fn handle_timer(&mut self, node: &mut Node, timer: Timer) {
        match timer {
            Timer::Sweep(_) => self.tracks.advance_sweep(&mut node.context, &mut self.responder),
            Timer::Release => self.release_ended_tracks(node),
            // `is_flushed` waits while it is set.
            Timer::Reconnect => {}
            _ => unreachable!("a publisher does not set {timer:?}"),
        }
    }

    fn get_store(&self, plane: PlaneKind) -> Option<&TrackStore> {
        (plane == CHANNEL.plane).then_some(self.get_tracks())
    }

    fn get_responder(&self, channel: Channel) -> Option<&Responder> {
        (channel.plane == CHANNEL.plane).then_some(&self.responder)
    }

    fn get_responder_mut(&mut self, channel: Channel) -> Option<&mut Responder> {
        (channel.plane == CHANNEL.plane).then_some(&mut self.responder)
    }
}
