//! Executes the actions of a [`DialPolicy`] on tokio.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::time::{Instant, Sleep, sleep};
use trackmesh_engine::dial::{ConnectFailure, DialAction, DialPolicy, Precondition, StopReason};
use trackmesh_engine::{CloseReason, Timestamp};

/// Runs the attempts and the timers of one [`DialPolicy`]. `S` is a connected stream.
pub struct Connector<S> {
    policy: DialPolicy,
    clock_zero: Instant,
    /// The latest attempt on each target.
    attempts: BTreeMap<usize, Attempt<S>>,
    /// Set while it waits for the policy's deadline, which it also holds.
    timer: Option<(Timestamp, Pin<Box<Sleep>>)>,
}

/// A [`DialAction`] that the owner of a [`Connector`] executes.
pub enum DialEvent<S> {
    /// Open a session, and call [`Connector::handle_session_closed`] when it closes.
    Connected {
        /// The argument of `connect`.
        target: usize,
        /// The result of `connect`.
        stream: S,
    },
    /// An attempt has failed. [`Connector::take_failures`] has the causes.
    Failed,
    /// Call [`Connector::handle_precondition_met`] once the condition holds.
    Await(Precondition),
    /// Dialling has ended.
    Stopped(StopReason),
}

type IoFuture<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

enum Attempt<S> {
    Resolving(IoFuture<IoFuture<S>>),
    Pending(IoFuture<S>),
    Connected(Box<S>),
    Failed(io::Error),
}

impl<S> Connector<S> {
    /// Starts no attempt before [`Self::receive_event`].
    pub fn new(policy: DialPolicy) -> Self {
        Self { policy, clock_zero: Instant::now(), attempts: BTreeMap::new(), timer: None }
    }

    /// Dials until the caller has to act. `connect` resolves a target, and then returns the future of its handshakes.
    /// Cancel-safe.
    pub async fn receive_event<R, F>(&mut self, connect: impl Fn(usize) -> R) -> DialEvent<S>
    where
        R: Future<Output = io::Result<F>> + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        poll_fn(|context| self.poll_event(context, &connect)).await
    }

    /// Like [`Self::receive_event`], for a caller that is not `async`.
    pub fn poll_event<R, F>(
        &mut self,
        context: &mut Context<'_>,
        connect: impl Fn(usize) -> R,
    ) -> Poll<DialEvent<S>>
    where
        R: Future<Output = io::Result<F>> + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        let event = loop {
            match self.policy.poll_action() {
                None => ready!(self.poll_progress(context)),
                Some(DialAction::Connect { target }) => {
                    let lookup = connect(target);
                    let lookup = async move { Ok(Box::pin(lookup.await?) as IoFuture<S>) };
                    self.attempts.insert(target, Attempt::Resolving(Box::pin(lookup)));
                    self.policy.handle_lookup_started(target);
                }
                Some(DialAction::TimeOut { target, timeout }) => {
                    let error =
                        io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {timeout:?}"));
                    self.attempts.insert(target, Attempt::Failed(error));
                }
                Some(DialAction::OpenSession { target }) => {
                    let Some(Attempt::Connected(stream)) = self.attempts.remove(&target) else {
                        unreachable!("`OpenSession` follows `handle_connected` for target {target}")
                    };
                    break DialEvent::Connected { target, stream: *stream };
                }
                Some(DialAction::ReportFailure) => break DialEvent::Failed,
                Some(DialAction::Await(precondition)) => break DialEvent::Await(precondition),
                Some(DialAction::Stop(reason)) => break DialEvent::Stopped(reason),
            }
        };
        self.timer = None;
        Poll::Ready(event)
    }

    /// See [`DialPolicy::handle_established`].
    pub fn handle_established(&mut self, target: usize) {
        self.policy.handle_established(self.read_clock(), target);
    }

    /// See [`DialPolicy::set_crowded`].
    pub fn set_crowded(&mut self, target: usize, is_crowded: bool) {
        self.policy.set_crowded(target, is_crowded);
    }

    /// See [`DialPolicy::handle_session_closed`].
    pub fn handle_session_closed(&mut self, target: usize, reason: &CloseReason, is_standby: bool) {
        self.attempts.insert(target, Attempt::Failed(io::Error::other(reason.clone())));
        self.policy.handle_session_closed(self.read_clock(), target, reason, is_standby);
    }

    /// See [`DialPolicy::handle_precondition_met`].
    pub fn handle_precondition_met(&mut self) {
        self.policy.handle_precondition_met(self.read_clock());
    }

    /// See [`DialPolicy::is_stopped`].
    pub fn is_stopped(&self) -> bool {
        self.policy.is_stopped()
    }

    /// Removes and returns the target and the error of each failed attempt, ordered by target.
    pub fn take_failures(&mut self) -> Vec<(usize, io::Error)> {
        let mut failures = Vec::new();
        for (target, attempt) in std::mem::take(&mut self.attempts) {
            match attempt {
                Attempt::Failed(error) => failures.push((target, error)),
                attempt => _ = self.attempts.insert(target, attempt),
            }
        }
        failures
    }

    /// Waits until an attempt has a result or the policy's deadline has passed, and tells the policy.
    fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let deadline = self.policy.poll_timeout();
        let delay = deadline.duration_since(self.read_clock());
        // A timer of zero would wait for its next tick, up to 1 ms.
        if !delay.is_zero() {
            if self.poll_attempts(context).is_ready() {
                return Poll::Ready(());
            }
            self.timer.take_if(|timer| timer.0 != deadline);
            let timer = self.timer.get_or_insert_with(|| (deadline, Box::pin(sleep(delay))));
            ready!(timer.1.as_mut().poll(context));
        }
        self.timer = None;
        self.policy.handle_timeout(self.read_clock());
        Poll::Ready(())
    }

    fn poll_attempts(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let now = self.read_clock();
        for (target, attempt) in &mut self.attempts {
            if let Attempt::Resolving(lookup) = attempt
                && let Poll::Ready(result) = lookup.as_mut().poll(context)
            {
                *attempt = Attempt::Pending(result.unwrap_or_else(|error| Box::pin(async { Err(error) })));
                self.policy.handle_lookup_finished(now, *target);
                return Poll::Ready(());
            }
            let Attempt::Pending(future) = attempt else { continue };
            let Poll::Ready(result) = future.as_mut().poll(context) else { continue };
            *attempt = match result {
                Ok(stream) => {
                    self.policy.handle_connected(now, *target);
                    Attempt::Connected(Box::new(stream))
                }
                Err(error) => {
                    let failure = match error.kind() {
                        io::ErrorKind::ConnectionRefused => ConnectFailure::ClosedPort,
                        _ => ConnectFailure::Other,
                    };
                    self.policy.handle_connect_failure(now, *target, failure);
                    Attempt::Failed(error)
                }
            };
            return Poll::Ready(());
        }
        Poll::Pending
    }

    fn read_clock(&self) -> Timestamp {
        Timestamp::ZERO + self.clock_zero.elapsed()
    }
}
