//! Moves bytes between one connection and the state machine, in the call order of [`Endpoint`].

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::time::{Sleep, sleep, timeout};
use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::{
    CloseCode, CloseReason, Endpoint, OutputStatus, SessionEvent, SessionId, SessionOptions, Timestamp,
};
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
#[derive(Clone, Copy, Eq, PartialEq)]
enum ReadStatus {
    Empty,
    Partial,
    Full,
}

pub(super) struct Session {
    id: SessionId,
    stream: Stream,
    bbr_supervisor: BbrSupervisor,
    timer: Pin<Box<Sleep>>,
    output: Vec<u8>,
    /// How much of `output` the stream has accepted.
    written_bytes: usize,
    pub is_established: bool,
}

impl Session {
    pub fn open<R: Role>(shared: &Shared<R>, stream: Stream, is_last_resort: bool) -> Self {
        let options = SessionOptions { is_dialler: true, is_last_resort, ..SessionOptions::default() };
        let id = shared.update(|state, now| state.role.get_endpoint().open_session(now, options));
        let timer = Box::pin(sleep(Duration::ZERO));
        let bbr_supervisor = BbrSupervisor::new(stream.get_socket());
        Self {
            id,
            stream,
            bbr_supervisor,
            timer,
            output: Vec::new(),
            written_bytes: 0,
            is_established: false,
        }
    }

    /// Either reads one batch or runs the timers, with a write before and after. Then it yields, so that
    /// the application gets the events.
    pub fn poll_closed<R: Role>(
        &mut self,
        context: &mut Context<'_>,
        shared: &Shared<R>,
    ) -> Poll<CloseReason> {
        let mut state = shared.lock();
        let should_read = !(state.role.is_input_paused() || state.is_timeout_due);
        // An edit travels to the relay while the input is processed.
        self.encode_output(&mut state, read_clock(), self.output.is_empty());
        drop(state);
        let has_capacity = self.flush_output(context);
        let read_status = if should_read { self.read_input(context, shared) } else { ReadStatus::Empty };

        let mut state = shared.lock();
        let now = read_clock();
        if read_status == ReadStatus::Empty {
            state.run_timers(now);
        }
        let close_reason = self.advance_endpoint(&mut state, now, has_capacity);
        if self.is_established && !std::mem::replace(&mut state.has_connected, true) {
            shared.progress.notify_waiters();
        }
        let has_more_output = state.is_output_due;
        let has_more_input =
            read_status == ReadStatus::Full || !(should_read || state.role.is_input_paused());
        shared.finish_step(state, now, context, self.timer.as_mut());

        if let Some(reason) = close_reason {
            return Poll::Ready(reason);
        }
        let has_capacity = has_capacity && (self.output.is_empty() || self.flush_output(context));
        if has_more_input || (has_capacity && has_more_output) {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Passes available input to the state machine.
    fn read_input<R: Role>(&mut self, context: &mut Context<'_>, shared: &Shared<R>) -> ReadStatus {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut input = ReadBuf::new(buffer);
            let mut result = self.poll_fill_buffer(context, &mut input);
            if input.filled().is_empty() && result.is_pending() {
                return ReadStatus::Empty;
            }
            if !self.is_established && input.filled().starts_with(&TLS_ALERT_PREFIX) {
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

    /// Encodes output if the stream `has_capacity`. Returns the reason of a close.
    fn advance_endpoint<R: Role>(
        &mut self,
        state: &mut State<R>,
        now: Timestamp,
        has_capacity: bool,
    ) -> Option<CloseReason> {
        self.encode_output(state, now, has_capacity);
        let endpoint = state.role.get_endpoint();
        if state.is_close_requested {
            endpoint.close_session(now, self.id, CloseReason::new(CloseCode::Shutdown, "the client closed"));
        }
        while let Some(event) = endpoint.poll_session_event() {
            match event {
                SessionEvent::Established { .. } => self.is_established = true,
                SessionEvent::Closed { reason, final_output, .. } => {
                    self.output.extend(final_output);
                    return Some(reason);
                }
                _ => {}
            }
        }
        None
    }

    fn encode_output<R: Role>(&mut self, state: &mut State<R>, now: Timestamp, has_capacity: bool) {
        let endpoint = state.role.get_endpoint();
        state.is_output_due |= endpoint.poll_writable(now).is_some();
        if state.is_output_due && has_capacity {
            let status = endpoint.poll_output(now, self.id, &mut self.output, MAX_BATCH_BYTES);
            state.is_output_due = status == OutputStatus::More || endpoint.poll_writable(now).is_some();
        }
    }

    /// Writes pending output. Returns whether the stream has capacity for more.
    ///
    /// A write error only discards the output. Reading reports the failure, after the input that
    /// preceded it, which may contain the relay's close reason.
    fn flush_output(&mut self, context: &mut Context<'_>) -> bool {
        let is_complete = self.poll_write_output(context).is_ready();
        if is_complete {
            if (1..MAX_BATCH_BYTES).contains(&self.output.len()) {
                self.bbr_supervisor.handle_drained(self.stream.get_socket());
            }
            self.output.clear();
            self.written_bytes = 0;
        } else {
            self.bbr_supervisor.handle_blocked(self.stream.get_socket());
        }
        is_complete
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
    pub async fn shut_down(mut self) {
        let shutdown = async {
            self.stream.write_all(&self.output[self.written_bytes..]).await?;
            self.stream.shutdown().await?;
            // Closing a socket with unread input resets it, which would discard unsent output.
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(SHUTDOWN_TIMEOUT, shutdown).await;
    }
}
