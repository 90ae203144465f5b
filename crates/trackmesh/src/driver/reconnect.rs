//! The life of a driver task: it executes the dial policy, and runs each session that results.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::time::sleep;
use trackmesh_proto::dial::{DialPolicy, StopReason};
use trackmesh_proto::{CloseReason, Timers};
use trackmesh_transport::{Connector, DialEvent, read_clock};

use super::dialler::{Dialler, Stream};
use super::session::Session;
use super::{Role, Shared};
use crate::{DialFailure, Error};

pub(super) struct Reconnector<R: Role> {
    shared: Arc<Shared<R>>,
    /// Indexed by the policy's targets.
    relays: Vec<Dialler>,
    connector: Connector<Stream>,
}

impl<R: Role> Reconnector<R> {
    pub fn new(shared: Arc<Shared<R>>, relays: Vec<Dialler>, timers: &Timers) -> Self {
        let policy = DialPolicy::for_client(relays.len(), timers, super::generate_seed());
        Self { shared, relays, connector: Connector::new(policy) }
    }

    pub async fn run(mut self) {
        let Err(error) = self.run_sessions().await;
        self.shared.lock().terminal_error = Some(error);
    }

    async fn run_sessions(&mut self) -> Result<Infallible, Error> {
        loop {
            let event = self.connector.receive_event(|target| self.relays[target].clone().open_stream());
            // Boxing frees the dial's state for the duration of the session.
            let event = Box::pin(run_timers_during(&self.shared, event)).await?;
            match event {
                DialEvent::Connected { target, stream, is_last_resort } => {
                    self.run_session(target, stream, is_last_resort).await?;
                }
                DialEvent::RoundFailed => {
                    let error = self.take_dial_error();
                    tracing::debug!(%error, "reconnect failed");
                }
                DialEvent::Await(_) => {
                    // Taking a batch of events wakes this task.
                    let resumed_input = poll_fn(|_| {
                        if self.shared.lock().role.is_input_paused() {
                            Poll::Pending
                        } else {
                            Poll::Ready(())
                        }
                    });
                    run_timers_during(&self.shared, resumed_input).await?;
                    self.connector.handle_precondition_met();
                }
                DialEvent::Stopped(StopReason::Unreachable) => return Err(self.take_dial_error()),
                DialEvent::Stopped(StopReason::Refused(reason)) => return Err(Error::Refused(reason)),
            }
        }
    }

    async fn run_session(
        &mut self,
        target: usize,
        stream: Stream,
        is_last_resort: bool,
    ) -> Result<(), Error> {
        let mut session = Session::open(&self.shared, stream, is_last_resort);
        let reason = poll_fn(|context| session.poll_closed(context, &self.shared)).await;
        let (relay, CloseReason { code, detail, .. }) = (&self.relays[target].address, &reason);
        tracing::debug!(relay, %code, detail, "session closed");
        if self.shared.lock().is_close_requested {
            session.shut_down().await;
            return Err(Error::Closed);
        }
        self.connector.handle_session_closed(target, &reason, session.is_established);
        // The application receives a refusal as the terminal error instead.
        if session.is_established && !self.connector.is_stopped() {
            self.shared.lock().role.record_close(reason);
        }
        tokio::spawn(session.shut_down());
        Ok(())
    }

    fn take_dial_error(&mut self) -> Error {
        let failures = self.connector.take_failures().into_iter().map(|(target, error)| DialFailure {
            address: self.relays[target].address.clone(),
            cause: error.to_string(),
        });
        Error::Unreachable(failures.collect())
    }
}

/// Awaits `future` while there is no session. Timers still interrupt tracks and evict records.
async fn run_timers_during<T>(
    shared: &Shared<impl Role>,
    future: impl Future<Output = T>,
) -> Result<T, Error> {
    let mut future = std::pin::pin!(future);
    let mut timer = std::pin::pin!(sleep(Duration::ZERO));
    poll_fn(|context| {
        {
            let mut state = shared.lock();
            if state.is_close_requested {
                return Poll::Ready(Err(Error::Closed));
            }
            let now = read_clock();
            state.run_timers(now);
            shared.finish_step(state, now, context, timer.as_mut());
        }
        future.as_mut().poll(context).map(Ok)
    })
    .await
}

/// Releases waiting callers however the task ends, the shutdown of its runtime included.
impl<R: Role> Drop for Reconnector<R> {
    fn drop(&mut self) {
        self.shared.lock().terminal_error.get_or_insert(Error::Closed);
        self.shared.progress.notify_waiters();
    }
}
