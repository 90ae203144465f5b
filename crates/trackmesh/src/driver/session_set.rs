//! One step of the state machine and all its connections, in the call order of [`Endpoint`].

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Sleep, sleep};
use trackmesh_proto::{Endpoint, SessionEvent, SessionOptions};
use trackmesh_transport::read_clock;

use super::dialler::Stream;
use super::session::{ReadStatus, Session};
use super::{Role, Shared};
use crate::{CloseCode, CloseReason};

pub(super) struct SessionSet {
    /// Each with its dial target.
    sessions: Vec<(usize, Session)>,
    timer: Pin<Box<Sleep>>,
}

impl SessionSet {
    pub fn new() -> Self {
        Self { sessions: Vec::new(), timer: Box::pin(sleep(Duration::ZERO)) }
    }

    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn open_session<R: Role>(&mut self, shared: &Shared<R>, target: usize, stream: Stream) {
        let options = SessionOptions { is_dialler: true, ..SessionOptions::default() };
        let id = shared.update(|state, now| state.role.get_endpoint().open_session(now, options));
        self.sessions.push((target, Session::new(id, stream)));
    }

    pub fn remove_session(&mut self, target: usize) -> Session {
        let index =
            self.sessions.iter().position(|entry| entry.0 == target).expect("the target has a session");
        self.sessions.remove(index).1
    }

    /// Either reads one batch from each session or runs the timers, with a write before and after. Then it
    /// yields, so that the application gets the events. Returns a session event with its target.
    pub fn poll_event<R: Role>(
        &mut self,
        context: &mut Context<'_>,
        shared: &Shared<R>,
    ) -> Poll<(usize, SessionEvent)> {
        let mut state = shared.lock();
        let (should_read, now) = (!(state.role.is_input_paused() || state.is_timeout_due), read_clock());
        // An edit travels to the relay while the input is processed.
        self.sessions.iter_mut().for_each(|(_, session)| session.encode_output(&mut state, now));
        drop(state);
        let mut read_status = ReadStatus::Empty;
        for (_, session) in &mut self.sessions {
            session.flush_output(context);
            if should_read {
                read_status = read_status.max(session.read_input(context, shared));
            }
        }

        let mut state = shared.lock();
        let now = read_clock();
        if read_status == ReadStatus::Empty {
            state.run_timers(now);
        }
        for (_, session) in &mut self.sessions {
            session.encode_output(&mut state, now);
        }
        // No output follows a close, because that activates a standby session.
        if state.is_close_requested {
            for (_, session) in &self.sessions {
                let reason = CloseReason::new(CloseCode::Shutdown, "the client closed");
                state.role.get_endpoint().close_session(now, session.id, reason);
            }
        }
        let event = state.role.get_endpoint().poll_session_event();
        for (_, session) in &mut self.sessions {
            session.has_more_output = state.writable.contains(&session.id);
        }
        let mut has_more_work =
            read_status == ReadStatus::Full || !(should_read || state.role.is_input_paused());
        shared.finish_step(state, now, context, self.timer.as_mut());

        for (_, session) in &mut self.sessions {
            has_more_work |= session.flush_new_output(context);
        }
        if has_more_work {
            context.waker().wake_by_ref();
        }
        match event {
            Some(
                event @ (SessionEvent::Established { session, .. } | SessionEvent::Closed { session, .. }),
            ) => {
                shared
                    .lock()
                    .writable
                    .retain(|id| *id != session || matches!(event, SessionEvent::Established { .. }));
                Poll::Ready((
                    self.sessions.iter().find(|entry| entry.1.id == session).expect("the session is open").0,
                    event,
                ))
            }
            _ => Poll::Pending,
        }
    }
}
