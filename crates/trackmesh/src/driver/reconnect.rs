//! The life of a driver task: dial the relays in order, run a session, back off, and repeat.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::time::sleep;
use trackmesh_proto::{Backoff, CloseCode, Timers, select_fallback_delay};
use trackmesh_transport::{has_closed_port, race_attempts, read_clock};

use super::dialler::{Dialler, Stream};
use super::session::Session;
use super::{Role, Shared};
use crate::{DialFailure, Error};

pub(super) struct Reconnector<R: Role> {
    shared: Arc<Shared<R>>,
    /// In the order of the next dial.
    relays: Vec<Dialler>,
    timers: Timers,
    backoff: Backoff,
    /// Why the last established session closed.
    last_close: Option<CloseCode>,
    /// The relays that have closed a session as `draining` since one was last established.
    draining_addresses: BTreeSet<String>,
}

impl<R: Role> Reconnector<R> {
    pub fn new(shared: Arc<Shared<R>>, relays: Vec<Dialler>, timers: Timers) -> Self {
        Self {
            shared,
            relays,
            timers,
            backoff: Backoff::new(super::generate_seed(), false),
            last_close: None,
            draining_addresses: BTreeSet::new(),
        }
    }

    pub async fn run(mut self) {
        let Err(error) = self.run_sessions().await;
        self.shared.lock().terminal_error = Some(error);
    }

    async fn run_sessions(&mut self) -> Result<std::convert::Infallible, Error> {
        loop {
            let session_duration = match self.run_next_session().await {
                Err(error @ Error::Unreachable(_)) if self.shared.lock().has_connected => {
                    tracing::debug!(%error, "reconnect failed");
                    Duration::ZERO
                }
                result => result?,
            };
            let delay = self.backoff.next_delay(session_duration);
            self.run_timers_during(sleep(delay)).await?;
            // A handshake cannot complete while input is paused. Taking a batch wakes this task.
            let resumed_input = poll_fn(|_| {
                if self.shared.lock().role.is_input_paused() { Poll::Pending } else { Poll::Ready(()) }
            });
            self.run_timers_during(resumed_input).await?;
        }
    }

    /// Runs a session with the first relay that accepts one. Returns how long it lasted.
    async fn run_next_session(&mut self) -> Result<Duration, Error> {
        let mut errors = Vec::new();
        // Boxing frees the dial's state for the duration of the session.
        while let Some((index, stream)) =
            Box::pin(self.run_timers_during(self.dial_relays(&mut errors))).await?
        {
            let start = read_clock();
            let address = &self.relays[index].address;
            let mut session = Session::open(&self.shared, stream, self.draining_addresses.contains(address));
            let reason = poll_fn(|context| session.poll_closed(context, &self.shared)).await;
            let is_established = session.is_established;
            tracing::debug!(relay = address, code = %reason.code, detail = reason.detail, "session closed");
            if self.shared.lock().is_close_requested {
                session.shut_down().await;
                return Err(Error::Closed);
            }
            tokio::spawn(session.shut_down());
            if reason.code.is_refusal() {
                return Err(Error::Refused(reason));
            }
            if is_established {
                self.draining_addresses.clear();
            }
            if reason.code == CloseCode::Draining {
                self.draining_addresses.insert(address.clone());
            }
            if is_established {
                self.last_close = Some(reason.code);
                self.shared.lock().role.record_close(reason);
                self.relays.rotate_left(index + 1);
                return Ok(read_clock().duration_since(start));
            }
            errors.push((index, io::Error::other(reason)));
        }
        if has_closed_port(&errors) {
            self.backoff.handle_closed_port();
        }
        let failures = errors.iter().map(|(index, error)| DialFailure {
            address: self.relays[*index].address.clone(),
            cause: error.to_string(),
        });
        Err(Error::Unreachable(failures.collect()))
    }

    /// Connects to a relay that has no entry in `errors`. Returns its index and the stream.
    async fn dial_relays(&self, errors: &mut Vec<(usize, io::Error)>) -> Option<(usize, Stream)> {
        let is_untried = |index: &usize| errors.iter().all(|(failed_index, _)| failed_index != index);
        let indexes = (0..self.relays.len()).filter(is_untried).collect();
        let fallback_delay = select_fallback_delay(self.last_close, &self.timers);
        race_attempts(indexes, fallback_delay, |index| self.relays[index].clone().open_stream(), errors).await
    }

    /// Awaits `future` while there is no session. Timers still interrupt tracks and evict records.
    async fn run_timers_during<T>(&self, future: impl Future<Output = T>) -> Result<T, Error> {
        let mut future = std::pin::pin!(future);
        let mut timer = std::pin::pin!(sleep(Duration::ZERO));
        poll_fn(|context| {
            {
                let mut state = self.shared.lock();
                if state.is_close_requested {
                    return Poll::Ready(Err(Error::Closed));
                }
                let now = read_clock();
                state.run_timers(now);
                self.shared.finish_step(state, now, context, timer.as_mut());
            }
            future.as_mut().poll(context).map(Ok)
        })
        .await
    }
}

/// Releases waiting callers however the task ends, the shutdown of its runtime included.
impl<R: Role> Drop for Reconnector<R> {
    fn drop(&mut self) {
        self.shared.lock().terminal_error.get_or_insert(Error::Closed);
        self.shared.progress.notify_waiters();
    }
}
