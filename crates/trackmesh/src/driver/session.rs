//! Moves bytes between one connection and the state machine.

use std::cell::RefCell;
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::time::timeout;
use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::{CloseCode, CloseReason, Endpoint, OutputStatus, SessionId, Timestamp};
use trackmesh_transport::{BbrSupervisor, read_clock};

use super::dialler::Stream;
use super::shared::State;
use super::{Role, Shared};

/// Bounds the delivery of `CLOSE` to a relay that does not read.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);
/// The content type and major version with which a TLS alert record begins.
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];

thread_local! {
    /// Input is decoded as soon as it is read, so all sessions on a thread share one buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_BATCH_BYTES]);
}

/// How much of the buffer a read filled.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum ReadStatus {
    Empty,
    Partial,
    Full,
}

pub(super) struct Session {
    pub id: SessionId,
    /// The index of its relay in the dial policy.
    pub target: usize,
    stream: Stream,
    bbr_supervisor: BbrSupervisor,
    output: Vec<u8>,
    /// How much of `output` the stream has accepted.
    written_bytes: usize,
    is_blocked: bool,
    pub has_more_output: bool,
    has_had_input: bool,
}

impl Session {
    pub fn new(id: SessionId, target: usize, stream: Stream) -> Self {
        let bbr_supervisor = BbrSupervisor::new(stream.get_socket());
        let (output, written_bytes, is_blocked, has_more_output, has_had_input) = Default::default();
        Self {
            id,
            target,
            stream,
            bbr_supervisor,
            output,
            written_bytes,
            is_blocked,
            has_more_output,
            has_had_input,
        }
    }

    /// Passes available input to the state machine.
    pub fn read_input<R: Role>(&mut self, context: &mut Context<'_>, shared: &Shared<R>) -> ReadStatus {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut input = ReadBuf::new(buffer);
            let mut result = self.poll_fill_buffer(context, &mut input);
            if input.filled().is_empty() && result.is_pending() {
                return ReadStatus::Empty;
            }
            if !std::mem::replace(&mut self.has_had_input, true)
                && input.filled().starts_with(&TLS_ALERT_PREFIX)
            {
                input.clear();
                result =
                    Poll::Ready(Err(io::Error::other("the relay requires TLS, and no CA is configured")));
            }
            let mut state = shared.lock();
            let (endpoint, now) = (state.role.get_endpoint(), read_clock());
            endpoint.handle_input(now, self.id, input.filled());
            if let Poll::Ready(Err(error)) = &result {
                endpoint.close_session(
                    now,
                    self.id,
                    CloseReason::new(CloseCode::ConnectionLost, error.to_string()),
                );
            }
            if result.is_ready() { ReadStatus::Full } else { ReadStatus::Partial }
        })
    }

    fn poll_fill_buffer(
        &mut self,
        context: &mut Context<'_>,
        input: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while let remaining_bytes @ 1.. = input.remaining() {
            match ready!(self.stream.as_mut().poll_read(context, input)) {
                Ok(()) if input.remaining() < remaining_bytes => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Poll::Ready(Err(error)),
                _ => return Poll::Ready(Err(io::Error::other("the relay closed the connection"))),
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Encodes a batch if one is due, and the stream has accepted the last.
    pub fn encode_output<R: Role>(&mut self, state: &mut State<R>, now: Timestamp) {
        if self.output.is_empty() && state.writable.contains(&self.id) {
            if state.role.get_endpoint().poll_output(now, self.id, &mut self.output, MAX_BATCH_BYTES)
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
        if self.output.is_empty() {
            return;
        }
        let is_complete = self.poll_write_output(context).is_ready();
        if is_complete {
            if self.output.len() < MAX_BATCH_BYTES {
                self.bbr_supervisor.handle_drained(self.stream.get_socket());
            }
            self.output.clear();
            self.written_bytes = 0;
        } else {
            self.bbr_supervisor.handle_blocked(self.stream.get_socket());
        }
        self.is_blocked = !is_complete;
    }

    fn poll_write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.output.len() {
            match ready!(self.stream.as_mut().poll_write(context, &self.output[self.written_bytes..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.written_bytes += byte_count,
            }
        }
        // A TLS stream may hold encrypted bytes that the socket has not accepted.
        self.stream.as_mut().poll_flush(context)
    }

    /// Writes the final output and closes the connection. Errors no longer affect the session.
    pub async fn shut_down(mut self, final_output: Vec<u8>) {
        self.output.extend(final_output);
        let shutdown = async {
            self.stream.write_all(&self.output[self.written_bytes..]).await?;
            self.stream.shutdown().await?;
            // Closing a socket with unread input resets it, which would discard unsent output.
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(SHUTDOWN_TIMEOUT, shutdown).await;
    }
}
