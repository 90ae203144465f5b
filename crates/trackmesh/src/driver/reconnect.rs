//! The life of a driver task: it executes the dial policy, and runs the sessions that result.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use trackmesh_proto::SessionEvent;
use trackmesh_proto::dial::{DialPolicy, StopReason};
use trackmesh_transport::{Connector, DialEvent};

use super::dialler::{Dialler, Stream};
use super::session_set::SessionSet;
use super::{Role, Shared};
use crate::{DialFailure, Error, Timers};

pub(super) struct Reconnector<R: Role> {
    shared: Arc<Shared<R>>,
    /// Indexed by the policy's targets.
    relays: Vec<Dialler>,
    connector: Connector<Stream>,
    sessions: SessionSet,
    /// Whether an attempt waits until the client reads its input again.
    awaits_input: bool,
}

enum TaskEvent {
    Dial(DialEvent<Stream>),
    Session(usize, SessionEvent),
    InputResumed,
    Closed,
}

impl<R: Role> Reconnector<R> {
    pub fn new(shared: Arc<Shared<R>>, relays: Vec<Dialler>, timers: &Timers) -> Self {
        let connector = Connector::new(DialPolicy::for_client(relays.len(), timers, super::generate_seed()));
        Self { shared, relays, connector, sessions: SessionSet::new(), awaits_input: false }
    }

    pub async fn run(mut self) {
        let Err(error) = self.run_sessions().await;
        self.shared.lock().terminal_error = Some(error);
    }

    async fn run_sessions(&mut self) -> Result<Infallible, Error> {
        loop {
            match self.receive_event().await {
                TaskEvent::Dial(DialEvent::Connected { target, stream }) => {
                    self.sessions.open_session(&self.shared, target, stream)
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
                TaskEvent::Session(target, event) => self.handle_session_event(target, event).await,
                TaskEvent::InputResumed => {
                    self.awaits_input = false;
                    self.connector.handle_precondition_met();
                }
                TaskEvent::Closed => return Err(Error::Closed),
            }
        }
    }

    /// Runs the sessions and the timers until there is an event.
    async fn receive_event(&mut self) -> TaskEvent {
        let is_dialling = self.sessions.len() < self.relays.len();
        let mut dial_event =
            std::pin::pin!(self.connector.receive_event(|target| self.relays[target].clone().open_stream()));
        poll_fn(|context| {
            if let Poll::Ready((target, event)) = self.sessions.poll_event(context, &self.shared) {
                return Poll::Ready(TaskEvent::Session(target, event));
            }
            if !is_dialling {
                return Poll::Pending;
            }
            match self.shared.lock() {
                state if state.is_close_requested && self.sessions.len() == 0 => {
                    return Poll::Ready(TaskEvent::Closed);
                }
                // Taking a batch of events wakes this task.
                state if self.awaits_input && !state.role.is_input_paused() => {
                    return Poll::Ready(TaskEvent::InputResumed);
                }
                _ => {}
            }
            dial_event.as_mut().poll(context).map(TaskEvent::Dial)
        })
        .await
    }

    async fn handle_session_event(&mut self, target: usize, event: SessionEvent) {
        let SessionEvent::Closed { reason, is_standby, final_output, peer, .. } = event else {
            self.connector.handle_established(target);
            self.shared.lock().has_connected = true;
            return self.shared.progress.notify_waiters();
        };
        tracing::debug!(relay = self.relays[target].address, code = %reason.code, detail = reason.detail, "session closed");
        let shutdown = tokio::spawn(self.sessions.remove_session(target).shut_down(final_output));
        self.connector.handle_session_closed(target, &reason, is_standby);
        if is_standby {
            return;
        }
        if self.shared.lock().is_close_requested {
            let _ = shutdown.await;
        } else if !peer.is_empty() && !self.connector.is_stopped() {
            // The application receives a refusal as the terminal error instead.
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
        self.shared.lock().terminal_error.get_or_insert(Error::Closed);
        self.shared.progress.notify_waiters();
    }
}
