//! Moves bytes between one connection and the state machine.

use std::io::ErrorKind;
use std::task::Context;
use std::time::Duration;

use tokio::time::timeout;
use trackmesh_client_core::{CloseCode, CloseReason, Endpoint, OutputStatus, SessionId, Timestamp};
use trackmesh_transport::{Connection, ReadStatus, read_clock};

use super::reactor::ReactorSocket;
use super::shared::State;
use super::{Role, Shared};

/// Bounds the delivery of `CLOSE` to a relay that does not read.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);
/// The content type and major version with which a TLS alert record begins.
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];
/// Holds a heartbeat or a viewer's edit. A buffer that has not grown is freed after its write, so that the next client
/// on the thread reuses it while it is in the CPU cache.
const MIN_OUTPUT_BYTES: usize = 512;

pub(super) struct Session<S> {
    pub id: SessionId,
    /// The index of its relay in the dial policy.
    pub target: usize,
    pub connection: Connection<S>,
    /// A batch that is encoded and not yet written.
    output: Vec<u8>,
    /// A copy of the connection's state, which is in another allocation.
    is_blocked: bool,
    pub has_more_output: bool,
    /// The first read does not wait for readiness, because the handshake may have read input.
    has_read: bool,
    has_had_input: bool,
    /// Whether the last call of `read_input` found any.
    pub has_new_input: bool,
}

impl<S: ReactorSocket> Session<S> {
    pub fn new(id: SessionId, target: usize, connection: Connection<S>) -> Self {
        let (output, is_blocked, has_more_output, has_read, has_had_input, has_new_input) =
            Default::default();
        Self {
            id,
            target,
            connection,
            output,
            is_blocked,
            has_more_output,
            has_read,
            has_had_input,
            has_new_input,
        }
    }

    /// Passes available input to the state machine. Unless it returns `Full`, further input wakes the task.
    /// With `ignores_readiness`, it reads a socket that the runtime has not reported.
    pub fn read_input<R: Role>(
        &mut self,
        context: &mut Context<'_>,
        shared: &Shared<R>,
        ignores_readiness: bool,
    ) -> ReadStatus {
        let is_ready = !std::mem::replace(&mut self.has_read, true) || self.is_readable(context);
        self.has_new_input = false;
        if !(is_ready || ignores_readiness) {
            return ReadStatus::Empty;
        }
        let mut is_alert = false;
        let handle_input = |input: &[u8]| {
            is_alert =
                !std::mem::replace(&mut self.has_had_input, true) && input.starts_with(&TLS_ALERT_PREFIX);
            if !is_alert {
                // Reading the clock under the lock keeps it monotonic across threads.
                shared.lock().role.get_endpoint().handle_input(read_clock(), self.id, input);
                self.has_new_input = true;
            }
        };
        let result = if is_ready {
            self.connection.read(handle_input)
        } else {
            self.connection.read_unready(handle_input)
        };
        let detail = match result {
            _ if is_alert => "the relay requires TLS, and no CA is configured".into(),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                "the relay closed the connection".into()
            }
            Err(error) => error.to_string(),
            Ok(ReadStatus::Full) => return ReadStatus::Full,
            Ok(_) if self.is_readable(context) => return ReadStatus::Full,
            Ok(_) => return if self.has_new_input { ReadStatus::Partial } else { ReadStatus::Empty },
        };
        let reason = CloseReason::new(CloseCode::ConnectionLost, detail);
        shared.lock().role.get_endpoint().close_session(read_clock(), self.id, reason);
        ReadStatus::Full
    }

    /// If it returns false, readiness wakes the task.
    pub fn is_readable(&self, context: &mut Context<'_>) -> bool {
        self.connection.get_socket().is_readable(context)
    }

    /// Encodes a batch if one is due, and the socket has accepted the last.
    pub fn encode_output<R: Role>(&mut self, state: &mut State<R>, now: Timestamp) {
        if self.output.is_empty() && !self.is_blocked && state.writable.contains(&self.id) {
            self.output.reserve(MIN_OUTPUT_BYTES);
            let max_bytes = self.connection.get_batch_bytes();
            if state.role.get_endpoint().poll_output(now, self.id, &mut self.output, max_bytes)
                == OutputStatus::Idle
            {
                state.writable.retain(|id| *id != self.id);
            }
            state.collect_writable(now);
        }
    }

    /// Writes what has been encoded since `flush_output`. Returns whether another batch can follow at once.
    pub fn flush_new_output(&mut self, context: &mut Context<'_>) -> bool {
        if !self.is_blocked {
            self.flush_output(context);
        }
        !self.is_blocked && self.has_more_output
    }

    /// Writes pending output.
    ///
    /// A write error only discards the output. Reading reports the failure, after the input that
    /// preceded it, which may contain the relay's close reason.
    pub fn flush_output(&mut self, context: &mut Context<'_>) {
        if !self.output.is_empty() {
            self.connection.write(&self.output);
            self.is_blocked = self.connection.is_blocked();
            self.output.clear();
            if self.output.capacity() <= MIN_OUTPUT_BYTES {
                self.output = Vec::new();
            }
        }
        while self.is_blocked && self.connection.get_socket().is_writable(context) {
            self.connection.write(&[]);
            self.is_blocked = self.connection.is_blocked();
        }
    }

    /// Writes the final output and closes the connection. Errors no longer affect the session.
    pub async fn shut_down(mut self, final_output: Vec<u8>) {
        self.output.extend(final_output);
        let _ = timeout(SHUTDOWN_TIMEOUT, self.connection.close(&self.output)).await;
    }
}
