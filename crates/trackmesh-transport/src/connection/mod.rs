//! A non-blocking socket with optional TLS. Reads and writes use the thread's buffers, so an idle
//! connection holds none of its own.

mod batch_size;
mod socket;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;

use self::batch_size::{BatchSize, FAST_BATCH_BYTES};
pub use self::socket::NonBlockingSocket;
use crate::socket::set_max_unsent_bytes;
use crate::tls::MAX_RECORD_BYTES;
use crate::{BbrSupervisor, CongestionControl, RecordLayer};

/// One batch of a fast link, and a partial record before it.
const READ_BYTES: usize = FAST_BATCH_BYTES + MAX_RECORD_BYTES;

thread_local! {
    /// The received bytes and their plaintext. A page is resident only once a read has reached it.
    static READ_BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::new([vec![0; READ_BYTES], vec![0; READ_BYTES]]);
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// How much of the buffer a read filled.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum ReadStatus {
    /// The socket had no data.
    Empty,
    /// The socket has no more data, but the end of the stream may still be unread.
    Partial,
    /// The socket may have more data.
    Full,
}

/// A connection after its handshake. `S` is a `TcpStream` of the standard library or of tokio.
pub struct Connection<S = std::net::TcpStream> {
    socket: S,
    state: Box<State>,
}

struct State {
    tls: Option<RecordLayer>,
    backlog: Option<Box<Backlog>>,
    batch_size: BatchSize,
    bbr_supervisor: BbrSupervisor,
}

/// What the socket has refused.
struct Backlog {
    bytes: Vec<u8>,
    written_bytes: usize,
    /// The length of the batch that was refused in part.
    batch_bytes: usize,
    /// `None` from [`Connection::handle_writable`] to the next write.
    blocked_since: Option<Instant>,
    blocked_duration: Duration,
}

impl<S: NonBlockingSocket> Connection<S> {
    /// `socket` has had [`crate::configure_socket`].
    pub fn new(socket: S, tls: Option<RecordLayer>) -> Self {
        let bbr_supervisor = BbrSupervisor::new(socket.as_socket_ref());
        Self {
            socket,
            state: Box::new(State { tls, backlog: None, batch_size: BatchSize::INITIAL, bbr_supervisor }),
        }
    }

    /// Replaces the default congestion control.
    pub fn set_congestion_control(&mut self, algorithm: &CongestionControl) -> io::Result<()> {
        algorithm.configure_socket(self.socket.as_socket_ref())?;
        self.state.bbr_supervisor = BbrSupervisor::new(self.socket.as_socket_ref());
        Ok(())
    }

    /// Returns the socket, whose readiness the caller awaits.
    pub fn get_socket(&self) -> &S {
        &self.socket
    }

    /// Lists the memory that a read accesses, other than this struct.
    pub fn list_hot_memory(&self, list: &mut trackmesh_engine::PrefetchList) {
        list.add_value(&*self.state);
    }

    /// Replaces the socket by what `convert` makes of it.
    pub fn convert_socket<T>(self, convert: impl FnOnce(S) -> io::Result<T>) -> io::Result<Connection<T>> {
        Ok(Connection { socket: convert(self.socket)?, state: self.state })
    }

    /// Returns the size of the next batch.
    pub fn get_batch_bytes(&self) -> usize {
        self.state.batch_size.get_bytes()
    }

    /// Returns whether bytes wait for room in the socket.
    pub fn is_blocked(&self) -> bool {
        self.state.backlog.is_some()
    }

    /// Returns whether [`Self::read`] may have input although the socket is not readable, as after a handshake.
    pub fn has_buffered_input(&self) -> bool {
        self.state.tls.as_ref().is_some_and(RecordLayer::has_unopened)
    }

    /// Reads the socket once, and passes any plaintext to `handle_input`, also before an error. The end of the
    /// stream is [`ErrorKind::UnexpectedEof`]. `handle_input` must not read a connection.
    ///
    /// Call it once without waiting for readiness, because the handshake may have read the first input.
    pub fn read(&mut self, handle_input: impl FnOnce(&[u8])) -> io::Result<ReadStatus> {
        self.read_with(S::try_read, handle_input)
    }

    /// Like [`Self::read`], but it also finds input of which the runtime has not yet been told.
    pub fn read_unready(&mut self, handle_input: impl FnOnce(&[u8])) -> io::Result<ReadStatus> {
        self.read_with(|socket, buffer| io::Read::read(&mut &*socket.as_socket_ref(), buffer), handle_input)
    }

    fn read_with(
        &mut self,
        read_socket: impl FnOnce(&S, &mut [u8]) -> io::Result<usize>,
        handle_input: impl FnOnce(&[u8]),
    ) -> io::Result<ReadStatus> {
        READ_BUFFERS.with_borrow_mut(|[received, plaintext]| {
            let unopened = self.state.tls.as_mut().map(RecordLayer::take_unopened).unwrap_or_default();
            received[..unopened.len()].copy_from_slice(&unopened);
            let read_result = read_socket(&self.socket, &mut received[unopened.len()..]);
            let received = &received[..unopened.len() + read_result.as_ref().unwrap_or(&0)];
            self.state
                .bbr_supervisor
                .handle_received(self.socket.as_socket_ref(), received.len() - unopened.len());
            let (input, open_result) = match &mut self.state.tls {
                Some(tls) => {
                    let (byte_count, result) = tls.open_records(received, plaintext);
                    (&plaintext[..byte_count], result)
                }
                None => (received, Ok(())),
            };
            if !input.is_empty() {
                handle_input(input);
            }
            match open_result.and(read_result) {
                Ok(1..) if received.len() == READ_BYTES => Ok(ReadStatus::Full),
                Ok(1..) => Ok(ReadStatus::Partial),
                Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(ReadStatus::Empty),
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
                _ => Err(io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection")),
            }
        })
    }

    /// Records that the socket has room again. A caller that writes only later calls this, so that its own delay
    /// does not make the link appear slow.
    pub fn handle_writable(&mut self) {
        if let Some(backlog) = &mut self.state.backlog {
            backlog.blocked_duration +=
                backlog.blocked_since.take().map_or(Duration::ZERO, |start| start.elapsed());
        }
    }

    /// Writes any unsent bytes and then `batch`, and keeps what the socket does not accept.
    /// A failure shuts the socket down, so [`Self::read`] reports it after the peer's last bytes.
    pub fn write(&mut self, batch: &[u8]) {
        self.handle_writable();
        WRITE_BUFFER.with_borrow_mut(|records| {
            let output = match &mut self.state.tls {
                Some(tls) => {
                    records.clear();
                    tls.seal_records(batch, records);
                    records
                }
                None => batch,
            };
            match self.state.backlog.take() {
                Some(backlog) => self.write_backlog(backlog, output),
                None if output.is_empty() => {}
                None => self.write_batch(output, batch.len()),
            }
        });
    }

    fn write_batch(&mut self, output: &[u8], batch_bytes: usize) {
        match &output[self.write_socket(output)..] {
            [] => self.finish_batch(batch_bytes, Duration::ZERO),
            unsent => {
                let (written_bytes, blocked_since, blocked_duration) = Default::default();
                let bytes = unsent.to_vec();
                self.keep_backlog(Box::new(Backlog {
                    bytes,
                    written_bytes,
                    batch_bytes,
                    blocked_since,
                    blocked_duration,
                }));
            }
        }
    }

    fn write_backlog(&mut self, mut backlog: Box<Backlog>, output: &[u8]) {
        backlog.bytes.extend_from_slice(output);
        backlog.written_bytes += self.write_socket(&backlog.bytes[backlog.written_bytes..]);
        if backlog.written_bytes < backlog.bytes.len() {
            return self.keep_backlog(backlog);
        }
        self.finish_batch(backlog.batch_bytes, backlog.blocked_duration);
    }

    /// Returns how many bytes the socket has accepted.
    fn write_socket(&self, output: &[u8]) -> usize {
        let mut offset = 0;
        while offset < output.len() {
            match self.socket.try_write(&output[offset..]) {
                Ok(byte_count) => offset += byte_count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => {
                    // This fails only if the connection is already closed.
                    let _ = self.socket.as_socket_ref().shutdown(Shutdown::Both);
                    return output.len();
                }
            }
        }
        offset
    }

    fn keep_backlog(&mut self, mut backlog: Box<Backlog>) {
        backlog.blocked_since = Some(Instant::now());
        self.state.backlog = Some(backlog);
        self.state.bbr_supervisor.handle_blocked(self.socket.as_socket_ref());
    }

    fn finish_batch(&mut self, byte_count: usize, blocked_duration: Duration) {
        let (State { batch_size, bbr_supervisor, .. }, socket) =
            (&mut *self.state, self.socket.as_socket_ref());
        let previous_size = *batch_size;
        batch_size.handle_write(byte_count, blocked_duration);
        if batch_size.get_max_unsent_bytes() != previous_size.get_max_unsent_bytes() {
            // A refusal leaves the previous limit, with which writes still complete.
            let _ = set_max_unsent_bytes(&socket, batch_size.get_max_unsent_bytes());
        }
        if byte_count < previous_size.get_bytes() && blocked_duration.is_zero() {
            bbr_supervisor.handle_drained(socket);
        }
    }

    /// Writes the unsent bytes and `final_output`, then discards input until the peer closes:
    /// closing with unread input would reset the connection, and could destroy `final_output`.
    pub async fn close(self, final_output: &[u8]) -> io::Result<()> {
        let State { tls, backlog, .. } = *self.state;
        let mut output =
            backlog.map_or_else(Vec::new, |mut backlog| backlog.bytes.split_off(backlog.written_bytes));
        match tls {
            Some(mut tls) => {
                tls.seal_records(final_output, &mut output);
                tls.seal_closing_alert(&mut output);
            }
            None => output.extend_from_slice(final_output),
        }
        let mut stream = self.socket.into_tokio()?;
        stream.write_all(&output).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    }
}

impl Connection {
    /// Like [`Self::write`], but may overwrite `batch`, which saves a pass through a second buffer.
    pub fn write_in_place(&mut self, batch: &mut [u8]) {
        let State { tls: Some(tls), backlog: None, .. } = &mut *self.state else { return self.write(batch) };
        let batch_bytes = batch.len();
        if batch_bytes < MAX_RECORD_BYTES {
            return self.write(batch);
        }
        let unsent = WRITE_BUFFER.with_borrow_mut(|records| {
            records.clear();
            let mut parts = tls.seal_in_place(batch, records);
            // The next write handles an error.
            let written_bytes = (&self.socket).write_vectored(&parts).unwrap_or(0);
            let (mut parts, mut unsent) = (&mut parts[..], Vec::new());
            IoSlice::advance_slices(&mut parts, written_bytes);
            parts.iter().for_each(|part| unsent.extend_from_slice(part));
            unsent
        });
        self.write_batch(&unsent, batch_bytes);
    }
}

impl Connection<tokio::net::TcpStream> {
    /// Takes the socket out of the tokio runtime.
    pub fn into_std(self) -> io::Result<Connection> {
        self.convert_socket(tokio::net::TcpStream::into_std)
    }
}
