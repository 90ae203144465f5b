//! The one implementation of [`crate::Endpoint`]: framing, the handshake, liveness and flushing.
//! A [`Role`] adds what is particular to a relay, a publisher, a subscriber or a watcher.

mod flush;
mod input;
mod liveness;
mod output;
mod role;

use std::collections::BTreeSet;

use self::flush::FlushTimer;
use self::input::InputSlice;
pub(crate) use self::role::{Role, reject_message};
use crate::node::Node;
use crate::plane::PlaneEvent;
use crate::session::Session;
use crate::slot::{Slot, SlotQueue};
use crate::wire::{PlaneKind, SessionMessage};
use crate::{CloseReason, SessionEvent, SessionId, SessionOptions, Timestamp};

pub(crate) struct Engine<R> {
    pub node: Node,
    pub role: R,
    session_count: u64,
    next_heartbeat_at: Timestamp,
    next_liveness_check_at: Timestamp,
    flush_timer: FlushTimer,
    is_input_paused: bool,
    /// When to retry each session whose route changes were blocked. An `ACK` leaves its entry to expire.
    route_window_deadlines: BTreeSet<(Timestamp, Slot)>,
    input_slice: InputSlice,
    /// Sessions with input that is not yet decoded.
    backlogged: SlotQueue,
}

impl<R: Role> Engine<R> {
    pub fn new(node: Node, role: R) -> Self {
        Self {
            node,
            role,
            session_count: 0,
            next_heartbeat_at: Timestamp::MAX,
            next_liveness_check_at: Timestamp::MAX,
            flush_timer: FlushTimer::default(),
            is_input_paused: false,
            route_window_deadlines: BTreeSet::new(),
            input_slice: InputSlice::default(),
            backlogged: SlotQueue::default(),
        }
    }

    /// Runs an application's call at time `now`, then processes its consequences.
    #[inline]
    pub fn update<T>(&mut self, now: Timestamp, change: impl FnOnce(&mut R, &mut Node) -> T) -> T {
        self.advance_clock(now);
        let result = change(&mut self.role, &mut self.node);
        self.dispatch_events();
        result
    }

    pub fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        self.update(now, R::prepare_session);
        self.session_count += 1;
        let slot = Slot(self.node.sessions.vacant_key() as u32);
        let id = slot.to_session_id(self.session_count);
        let options = SessionOptions { is_dialler: options.is_dialler || R::IS_CLIENT, ..options };
        if options.is_dialler {
            self.node.writable.push(slot);
        }
        self.node.sessions.insert(Session::new(now, id, options));
        self.node.data.open_channel(slot);
        self.node.watch.open_channel(slot);
        self.next_heartbeat_at = self.next_heartbeat_at.min(now + self.node.timers().heartbeat_interval);
        self.update(now, |role, node| role.handle_opened(node, id));
        id
    }

    pub fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        self.advance_clock(now);
        if let Some(slot) = self.node.find_slot(session) {
            self.process_backlog(slot, 0);
        }
        self.update(now, |_, node| node.pending_closes.push((session, reason)));
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.advance_clock(now);
        self.check_liveness();
        self.expire_route_windows();
        self.update(now, |_, node| {
            node.data.handle_timeout();
            node.watch.handle_timeout();
        });
        self.update(now, R::handle_timeout);
        self.process_backlogs();
    }

    pub fn poll_timeout(&self) -> Timestamp {
        if !self.backlogged.is_empty() {
            return self.node.now();
        }
        let flush_at = if self.has_deferred_output() { self.flush_timer.deadline } else { Timestamp::MAX };
        let plane_deadline = self.node.data.poll_timeout().min(self.node.watch.poll_timeout());
        let liveness_deadline = self.next_heartbeat_at.min(self.next_liveness_check_at);
        let window_deadline = self.route_window_deadlines.first().map_or(Timestamp::MAX, |entry| entry.0);
        let deadline = flush_at.min(plane_deadline).min(liveness_deadline).min(window_deadline);
        deadline.min(self.role.poll_timeout()).max(self.node.now())
    }

    /// Passes plane events to the role, and closes the sessions that it asks to close.
    #[inline]
    fn dispatch_events(&mut self) {
        loop {
            if let Some(event) = self.node.data.events.pop_front() {
                self.input_slice.step_count += u64::from(matches!(event, PlaneEvent::TrackChanged(_)));
                self.role.handle_plane_event(&mut self.node, PlaneKind::Data, event);
            } else if let Some(event) = self.node.watch.events.pop_front() {
                self.role.handle_plane_event(&mut self.node, PlaneKind::Watch, event);
            } else if let Some((id, reason)) = self.node.pending_closes.pop() {
                self.release_session(id, reason, false);
            } else {
                return;
            }
        }
    }

    #[cold]
    fn release_session(&mut self, id: SessionId, reason: CloseReason, is_remote: bool) {
        let Some(slot) = self.node.find_slot(id) else { return };
        let mut final_output = Vec::new();
        if !is_remote {
            // Edits before an invalid one still get their markers.
            self.write_replies(slot, &mut final_output, 2 * crate::limits::MAX_BATCH_BYTES);
            SessionMessage::Close(reason.clone()).encode(&mut final_output);
        }
        let session = self.node.sessions.remove(slot.index());
        self.role.handle_closed(&mut self.node, &session, &reason);
        self.node.data.close_channel(slot);
        self.node.watch.close_channel(slot);
        self.node.data.statistics.count_close(reason.code);
        let peer = session.peer.map(|peer| peer.name).unwrap_or_default();
        self.node.events.push_back(SessionEvent::Closed {
            session: id,
            peer,
            reason,
            is_remote,
            final_output,
        });
    }
}

/// Implements [`crate::Endpoint`] for a newtype of [`Engine`].
macro_rules! implement_endpoint {
    ($core:ty) => {
        const _: () = {
            use $crate::{CloseReason, OutputStatus, SessionEvent, SessionId, SessionOptions, Timestamp};

            impl $crate::Endpoint for $core {
                fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
                    self.0.open_session(now, options)
                }

                fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
                    self.0.handle_input(now, session, input);
                }

                fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
                    self.0.close_session(now, session, reason);
                }

                fn handle_timeout(&mut self, now: Timestamp) {
                    self.0.handle_timeout(now);
                }

                fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
                    self.0.poll_writable(now)
                }

                fn poll_output(
                    &mut self,
                    now: Timestamp,
                    session: SessionId,
                    batch: &mut Vec<u8>,
                    max_bytes: usize,
                ) -> OutputStatus {
                    self.0.poll_output(now, session, batch, max_bytes)
                }

                fn poll_session_event(&mut self) -> Option<SessionEvent> {
                    self.0.node.events.pop_front()
                }

                fn poll_timeout(&self) -> Timestamp {
                    self.0.poll_timeout()
                }
            }
        };
    };
}
pub(crate) use implement_endpoint;
