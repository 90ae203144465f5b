//! The life of a driver task: it executes the dial policy, and runs the sessions that result.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use trackmesh_client_core::dial::{DialPolicy, StopReason};
use trackmesh_transport::{Connector, DialEvent};

use super::dialler::{Connection, Dialler};
use super::session_set::{SessionSet, StepEvent};
use super::{Role, Shared};
use crate::{CloseReason, DialFailure, Error, Timers};

pub(super) struct Reconnector<R: Role> {
    shared: Arc<Shared<R>>,
    /// Indexed by the policy's targets.
    relays: Vec<Dialler>,
    connector: Connector<Connection>,
    sessions: SessionSet,
    /// Whether an attempt waits until the client reads its input again.
    awaits_input: bool,
}

enum TaskEvent {
    Dial(DialEvent<Connection>),
    Step(StepEvent),
    InputResumed,
}

impl<R: Role> Reconnector<R> {
    pub fn new(shared: Arc<Shared<R>>, relays: Vec<Dialler>, timers: &Timers) -> Self {
        let connector = Connector::new(DialPolicy::for_client(relays.len(), timers, super::generate_seed()));
        Self { shared, relays, connector, sessions: SessionSet::new(), awaits_input: false }
    }

    pub async fn run(mut self) {
        let Err(error) = self.run_sessions().await;
        // The application may exit as soon as it has the error.
        self.sessions.close_all(&self.shared).await;
        self.shared.lock().terminal_error = Some(error);
    }

    async fn run_sessions(&mut self) -> Result<Infallible, Error> {
        loop {
            match self.receive_event().await {
                TaskEvent::Dial(DialEvent::Connected { target, stream }) => {
                    self.sessions.open_session(&self.shared, target, self.relays.len(), stream)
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
                TaskEvent::Step(StepEvent::Closed { target, reason, was_established, is_standby }) => {
                    self.handle_close(target, reason, was_established, is_standby)
                }
                TaskEvent::Step(StepEvent::CloseRequested) => return Err(Error::Closed),
                TaskEvent::InputResumed => {
                    self.awaits_input = false;
                    self.connector.handle_precondition_met();
                }
            }
        }
    }

    /// Runs the sessions and the timers until there is an event.
    async fn receive_event(&mut self) -> TaskEvent {
        let (is_dialling, is_stopped) =
            (self.sessions.len() < self.relays.len(), self.connector.is_stopped());
        let mut dial_event = std::pin::pin!(
            self.connector.receive_event(|target| self.relays[target].clone().open_connection())
        );
        poll_fn(|context| {
            if !is_stopped && let Poll::Ready(event) = self.sessions.poll_event(context, &self.shared) {
                return Poll::Ready(TaskEvent::Step(event));
            }
            // The step has registered this task's waker, so taking a batch of events wakes it.
            if self.awaits_input && !is_stopped && !self.shared.lock().role.is_input_paused() {
                return Poll::Ready(TaskEvent::InputResumed);
            }
            if is_dialling { dial_event.as_mut().poll(context).map(TaskEvent::Dial) } else { Poll::Pending }
        })
        .await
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
impl<R: Role> Drop for Reconnector<R> {
    fn drop(&mut self) {
        let mut state = self.shared.lock();
        state.terminal_error.get_or_insert(Error::Closed);
        self.shared.unlock_and_wake_application(state);
    }
}
