//! The life of a driver task: it executes the dial policy, and runs the sessions that result.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use trackmesh_client_core::dial::{DialPolicy, StopReason};
use trackmesh_client_core::{ClientConfig, Timestamp};
use trackmesh_transport::{Connector, DialEvent, read_clock};

use super::dialler::{Connection, Dialler};
use super::reactor::Reactor;
use super::session_set::{SessionSet, StepEvent};
use super::{Role, Shared};
use crate::{ClientOptions, CloseCode, CloseReason, DialFailure, Error};

pub(crate) struct Reconnector<R: Role, X: Reactor> {
    pub shared: Arc<Shared<R>>,
    /// Indexed by the policy's targets.
    relays: Vec<Dialler>,
    connector: Box<Connector<Connection>>,
    /// A copy of the state of `connector`, which most steps do not load.
    is_stopped: bool,
    pub sessions: SessionSet<X>,
    /// Whether an attempt waits until the client reads its input again.
    awaits_input: bool,
    /// The terminal error, while the sessions shut down.
    error: Option<Box<Error>>,
}

enum TaskEvent {
    Dial(DialEvent<Connection>),
    Step(StepEvent),
    InputResumed,
}

impl<R: Role, X: Reactor> Reconnector<R, X> {
    /// It must be called within a tokio runtime, and so must [`Self::poll_driver`].
    pub fn new(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: &ClientOptions,
        create_role: impl FnOnce(Timestamp, ClientConfig) -> R,
        reactor: X,
    ) -> Result<Self, Error> {
        let create_dialler = |address| Dialler::new(address, options.tls.clone());
        let relays = relays.into_iter().map(Into::into).map(create_dialler).collect::<Result<Vec<_>, _>>()?;
        if relays.is_empty() {
            return Err(Error::InvalidOptions("`relays` is empty".into()));
        }
        let shared = Arc::new(Shared::new(create_role(read_clock(), options.build_config()?)));
        let policy = DialPolicy::for_client(relays.len(), &options.timers, super::generate_seed());
        let (connector, sessions) = (Box::new(Connector::new(policy)), SessionSet::new(reactor));
        Ok(Self { shared, relays, connector, is_stopped: false, sessions, awaits_input: false, error: None })
    }

    /// Is ready once the client has ended, and its terminal error is set. It must then not be polled again.
    pub fn poll_driver(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.error.is_none() {
            let event = ready!(self.poll_event(context));
            self.error = self.handle_event(event).err().map(Box::new);
            self.is_stopped = self.connector.is_stopped();
            if self.error.is_some() {
                self.sessions.close_all(&self.shared);
            }
        }
        // The application may exit as soon as it has the error.
        ready!(self.sessions.poll_shutdowns(context));
        self.shared.lock().terminal_error = self.error.take().map(|error| *error);
        Poll::Ready(())
    }

    fn handle_event(&mut self, event: TaskEvent) -> Result<(), Error> {
        match event {
            TaskEvent::Dial(DialEvent::Connected { target, stream }) => {
                if let Err(error) =
                    self.sessions.open_session(&self.shared, target, self.relays.len(), stream)
                {
                    let reason = CloseReason::new(CloseCode::ConnectionLost, error.to_string());
                    self.handle_close(target, reason, false, true);
                }
            }
            TaskEvent::Dial(DialEvent::Failed) => {
                let error = self.take_dial_error();
                tracing::debug!(%error, "reconnect failed");
            }
            TaskEvent::Dial(DialEvent::Await(_)) => self.awaits_input = true,
            TaskEvent::Dial(DialEvent::Stopped(StopReason::Unreachable)) => {
                return Err(self.take_dial_error());
            }
            TaskEvent::Dial(DialEvent::Stopped(StopReason::Refused(reason))) => {
                return Err(Error::Refused(reason));
            }
            TaskEvent::Step(StepEvent::Established { target }) => {
                self.connector.handle_established(target);
                let mut state = self.shared.lock();
                state.has_connected = true;
                self.shared.unlock_and_wake_application(state);
            }
            TaskEvent::Step(StepEvent::Closed {
                target,
                reason,
                was_established,
                is_standby,
                is_peer_crowded,
            }) => {
                if was_established {
                    self.connector.set_crowded(target, is_peer_crowded);
                }
                self.handle_close(target, reason, was_established, is_standby)
            }
            TaskEvent::Step(StepEvent::CloseRequested) => return Err(Error::Closed),
            TaskEvent::InputResumed => {
                self.awaits_input = false;
                self.connector.handle_precondition_met();
            }
        }
        Ok(())
    }

    /// Runs the sessions and the timers until there is an event.
    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<TaskEvent> {
        if !self.is_stopped
            && let Poll::Ready(event) = self.sessions.poll_event(context, &self.shared)
        {
            return Poll::Ready(TaskEvent::Step(event));
        }
        // The step has registered this task's waker, so taking a batch of events wakes it.
        if self.awaits_input && !self.is_stopped && !self.shared.lock().role.is_input_paused() {
            return Poll::Ready(TaskEvent::InputResumed);
        }
        if self.sessions.len() == self.relays.len() {
            return Poll::Pending;
        }
        let connect = |target: usize| self.relays[target].clone().open_connection();
        self.connector.poll_event(context, connect).map(TaskEvent::Dial)
    }

    fn handle_close(&mut self, target: usize, reason: CloseReason, was_established: bool, is_standby: bool) {
        let (relay, CloseReason { code, detail, .. }) = (&self.relays[target].address, &reason);
        tracing::debug!(relay, %code, detail, is_standby, "session closed");
        self.connector.handle_session_closed(target, &reason, is_standby);
        if !was_established {
            self.relays[target].resolver.record_refusal();
        }
        // The application receives a refusal as the terminal error instead.
        if was_established && !is_standby && !self.connector.is_stopped() {
            self.shared.lock().role.record_close(reason);
        }
    }

    fn take_dial_error(&mut self) -> Error {
        let failures = self.connector.take_failures().into_iter().map(|(target, error)| DialFailure {
            address: self.relays[target].address.clone(),
            cause: error.to_string(),
        });
        Error::Unreachable(failures.collect())
    }
}

/// Releases waiting callers however the task ends, the shutdown of its runtime included.
impl<R: Role, X: Reactor> Drop for Reconnector<R, X> {
    fn drop(&mut self) {
        let mut state = self.shared.lock();
        state.terminal_error.get_or_insert(Error::Closed);
        self.shared.unlock_and_wake_application(state);
    }
}
