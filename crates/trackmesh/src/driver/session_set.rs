//! One step of the state machine and all its connections, in the call order of [`Endpoint`].

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use smallvec::SmallVec;
use tokio::task::JoinSet;
use trackmesh_client_core::{Endpoint, PrefetchList, SessionEvent, SessionId, SessionOptions, Timestamp};
use trackmesh_transport::{ReadStatus, is_thread_saturated, read_clock, report_cpu_saturation};

use super::dialler::Connection;
use super::reactor::Reactor;
use super::session::Session;
use super::shared::State;
use super::{Role, Shared};
use crate::{CloseCode, CloseReason};

/// Exceeds the interval of heartbeats, and is well below the silence that makes a session unusable.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(400);

pub(crate) struct SessionSet<X: Reactor> {
    /// A relay and one fallback need no allocation of their own, which each step would have to load.
    sessions: SmallVec<[Session<X::Socket>; 2]>,
    /// The connections of closed sessions, which are delivering `CLOSE`.
    shutdowns: JoinSet<()>,
    pub reactor: X,
    /// What the last step with input accessed.
    pub hot_memory: PrefetchList,
    /// When a socket was last read.
    read_at: Timestamp,
}

pub(super) enum StepEvent {
    Established {
        target: usize,
    },
    Closed {
        target: usize,
        reason: CloseReason,
        was_established: bool,
        is_standby: bool,
        is_peer_crowded: bool,
    },
    CloseRequested,
}

impl<X: Reactor> SessionSet<X> {
    pub fn new(reactor: X) -> Self {
        Self {
            sessions: SmallVec::new(),
            shutdowns: JoinSet::new(),
            reactor,
            hot_memory: PrefetchList::default(),
            read_at: Timestamp::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn iter_sockets(&self) -> impl Iterator<Item = &X::Socket> {
        self.sessions.iter().map(|session| session.connection.get_socket())
    }

    pub fn find_socket(&self, target: usize) -> Option<&X::Socket> {
        Some(self.sessions.iter().find(|session| session.target == target)?.connection.get_socket())
    }

    pub(super) fn open_session<R: Role>(
        &mut self,
        shared: &Shared<R>,
        target: usize,
        relay_count: usize,
        connection: Connection,
    ) -> io::Result<()> {
        let connection = connection.convert_socket(|socket| self.reactor.register_socket(socket, target))?;
        let options = SessionOptions {
            is_dialler: true,
            relay_index: target,
            relay_count,
            ..SessionOptions::default()
        };
        let id = shared.update(|state, now| state.role.get_endpoint().open_session(now, options));
        self.sessions.push(Session::new(id, target, connection));
        Ok(())
    }

    /// Either reads one batch from each session or runs the timers, with a write before and after. Then it
    /// yields, so that the application gets the events.
    pub(super) fn poll_event<R: Role>(
        &mut self,
        context: &mut Context<'_>,
        shared: &Shared<R>,
    ) -> Poll<StepEvent> {
        let has_input = self.sessions.iter().any(|session| session.is_readable(context));
        if has_input && !X::PREFETCHES_MEMORY {
            self.hot_memory.prefetch_ranges();
        }
        let mut state = shared.lock();
        let now = read_clock();
        report_cpu_saturation(state.role.get_endpoint(), now);
        let should_read = !(state.role.is_input_paused() || state.is_timeout_due);
        // An edit travels to the relay while the input is processed.
        self.encode_output(&mut state, now);
        drop(state);
        // A saturated runtime runs timers on time and reports sockets late, which would look like a silent relay.
        let ignores_readiness =
            !has_input && now >= self.read_at + MAX_READ_INTERVAL && is_thread_saturated();
        if has_input || ignores_readiness {
            self.read_at = now;
        }
        let mut read_status = ReadStatus::Empty;
        for session in &mut self.sessions {
            session.flush_output(context);
            if should_read {
                read_status = read_status.max(session.read_input(context, shared, ignores_readiness));
            }
        }

        let mut state = shared.lock();
        let now = read_clock();
        if read_status == ReadStatus::Empty {
            state.run_timers(now);
        }
        // A close activates a standby session. Its output waits, in case the close is a refusal.
        let event = self.take_event(&mut state).or_else(|| {
            self.encode_output(&mut state, now);
            self.take_event(&mut state).or(state.is_close_requested.then_some(StepEvent::CloseRequested))
        });
        for session in &mut self.sessions {
            session.has_more_output = state.writable.contains(&session.id);
        }
        let mut has_more_work =
            read_status == ReadStatus::Full || !(should_read || state.role.is_input_paused());
        if has_input {
            self.hot_memory.clear();
            self.hot_memory.add_value(shared);
            for session in self.sessions.iter().filter(|session| session.has_new_input) {
                session.connection.list_hot_memory(&mut self.hot_memory);
            }
            state.role.list_hot_memory(&mut self.hot_memory);
        }
        let deadline = shared.finish_step(state, now, context);
        for session in &mut self.sessions {
            has_more_work |= session.flush_new_output(context);
        }
        self.reactor.schedule_wake(context, now, if has_more_work { now } else { deadline });
        event.map_or(Poll::Pending, Poll::Ready)
    }

    /// Closes every session. [`Self::poll_shutdowns`] must follow.
    pub fn close_all<R: Role>(&mut self, shared: &Shared<R>) {
        shared.update(|state, now| {
            for session in &self.sessions {
                let reason = CloseReason::new(CloseCode::Shutdown, "the client closed");
                state.role.get_endpoint().close_session(now, session.id, reason);
            }
            while self.take_event(state).is_some() {}
        });
    }

    /// Is ready once each `CLOSE` is delivered or has timed out.
    pub fn poll_shutdowns(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while ready!(self.shutdowns.poll_join_next(context)).is_some() {}
        Poll::Ready(())
    }

    fn encode_output<R: Role>(&mut self, state: &mut State<R>, now: Timestamp) {
        state.collect_writable(now);
        self.sessions.iter_mut().for_each(|session| session.encode_output(state, now));
    }

    /// Returns the next session event. The connection of a closed session starts to shut down.
    fn take_event<R: Role>(&mut self, state: &mut State<R>) -> Option<StepEvent> {
        Some(match state.role.get_endpoint().poll_session_event()? {
            SessionEvent::Established { session, .. } => {
                StepEvent::Established { target: self.sessions[self.get_index(session)].target }
            }
            SessionEvent::Closed {
                session: id,
                peer,
                reason,
                is_standby,
                is_peer_crowded,
                final_output,
                ..
            } => {
                state.writable.retain(|writable_id| *writable_id != id);
                let session = self.sessions.remove(self.get_index(id));
                let target = session.target;
                while self.shutdowns.try_join_next().is_some() {}
                self.shutdowns.spawn(session.shut_down(final_output));
                StepEvent::Closed {
                    target,
                    reason,
                    was_established: !peer.is_empty(),
                    is_standby,
                    is_peer_crowded,
                }
            }
            SessionEvent::TokenRefused { peer, reason, .. } => {
                tracing::warn!(relay = peer, %reason, "the renewed token was refused; keeping the previous token");
                return self.take_event(state);
            }
            SessionEvent::RelayIdConflict { .. } | SessionEvent::CertificateReceived { .. } => {
                unreachable!("only a relay emits this event")
            }
        })
    }

    fn get_index(&self, id: SessionId) -> usize {
        self.sessions.iter().position(|session| session.id == id).expect("`Closed` is a session's last event")
    }
}
