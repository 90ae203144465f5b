//! A non-blocking socket with optional TLS. Reads and writes use the caller's buffers, so an idle
//! connection holds none of its own beyond 4 KiB inside rustls.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_transport::BbrSupervisor;

/// The batch size of a slow link. A marker waits 33 ms behind it at 1 Mbit/s.
const MIN_BATCH_BYTES: usize = 4 * 1024;
/// A batch that the socket takes longer to accept makes the next one smaller.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(20);

/// How much of the buffer a read filled.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum ReadStatus {
    Empty,
    /// The socket has no more data, but the end of the stream may still be unread.
    Partial,
    Full,
}

pub(crate) struct Connection {
    socket: TcpStream,
    encoding: Encoding,
    batch_bytes: usize,
    /// When the socket refused part of the latest batch; `None` once it has accepted all of it.
    blocked_since: Option<Instant>,
    bbr_supervisor: Box<BbrSupervisor>,
}

enum Encoding {
    Plaintext { unsent: Vec<u8> },
    Tls(Box<rustls::Connection>),
}

impl Connection {
    /// `socket` is non-blocking, and `tls` has completed its handshake.
    pub(crate) fn new(socket: TcpStream, tls: Option<rustls::Connection>) -> Self {
        let encoding = match tls {
            Some(mut tls) => {
                // A batch is written only after the previous one, which bounds the buffer.
                tls.set_buffer_limit(None);
                Encoding::Tls(Box::new(tls))
            }
            None => Encoding::Plaintext { unsent: Vec::new() },
        };
        Self {
            bbr_supervisor: Box::new(BbrSupervisor::new(&socket)),
            socket,
            encoding,
            batch_bytes: MAX_BATCH_BYTES,
            blocked_since: None,
        }
    }

    /// Returns the size of the next batch.
    pub(super) fn get_batch_bytes(&self) -> usize {
        self.batch_bytes
    }

    /// Returns whether bytes wait for room in the socket.
    pub(super) fn is_blocked(&self) -> bool {
        self.blocked_since.is_some()
    }

    /// Reads the socket once into `scratch`, and appends the decrypted bytes to `plaintext`, also
    /// before an error. The end of the stream is [`ErrorKind::UnexpectedEof`].
    pub(super) fn read(&mut self, scratch: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<ReadStatus> {
        let result = self.socket.read(scratch);
        let received = &scratch[..*result.as_ref().unwrap_or(&0)];
        match &mut self.encoding {
            Encoding::Plaintext { .. } => plaintext.extend_from_slice(received),
            Encoding::Tls(tls) => decrypt_records(tls, received, plaintext)?,
        }
        match result {
            Ok(0) => Err(create_end_of_stream_error()),
            Ok(byte_count) if byte_count == scratch.len() => Ok(ReadStatus::Full),
            Ok(_) => Ok(ReadStatus::Partial),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(ReadStatus::Empty),
            Err(error) => Err(error),
        }
    }

    /// Writes any unsent bytes and then `batch`, and keeps what the socket does not accept.
    /// A failure shuts the socket down, so [`Self::read`] reports it after the peer's last bytes.
    pub(super) fn write(&mut self, batch: &[u8]) {
        let result = match &mut self.encoding {
            Encoding::Plaintext { unsent } => write_plaintext(&self.socket, unsent, batch),
            Encoding::Tls(tls) => write_tls(&self.socket, tls, batch),
        };
        let is_complete = result.unwrap_or_else(|_| {
            // This fails only if the connection is already closed.
            let _ = self.socket.shutdown(Shutdown::Both);
            false
        });
        if !is_complete {
            self.blocked_since.get_or_insert_with(Instant::now);
            self.bbr_supervisor.handle_blocked(&self.socket);
        } else if self.blocked_since.take().is_some_and(|start| start.elapsed() > SLOW_WRITE_DURATION) {
            self.batch_bytes = (self.batch_bytes / 4).max(MIN_BATCH_BYTES);
        } else if batch.len() >= self.batch_bytes {
            self.batch_bytes = (self.batch_bytes + self.batch_bytes / 8).min(MAX_BATCH_BYTES);
        } else if !batch.is_empty() {
            self.bbr_supervisor.handle_drained(&self.socket);
        }
    }

    /// Writes the unsent bytes and `final_output`, then discards input until the peer closes:
    /// closing with unread input would reset the connection, and could destroy `final_output`.
    pub(crate) async fn close(self, final_output: &[u8]) -> io::Result<()> {
        let output = match self.encoding {
            Encoding::Plaintext { unsent } => [&unsent, final_output].concat(),
            Encoding::Tls(mut tls) => {
                let mut records = Vec::new();
                tls.writer().write_all(final_output)?;
                tls.send_close_notify();
                write_tls(&mut records, &mut tls, &[])?;
                records
            }
        };
        let mut stream = tokio::net::TcpStream::from_std(self.socket)?;
        stream.write_all(&output).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    }
}

impl AsRawFd for Connection {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// Appends the plaintext that `tls` already holds, and that of `received`, to `plaintext`.
fn decrypt_records(
    tls: &mut rustls::Connection,
    mut received: &[u8],
    plaintext: &mut Vec<u8>,
) -> io::Result<()> {
    loop {
        let mut reader = tls.reader();
        match reader.fill_buf() {
            Ok([]) => return Err(create_end_of_stream_error()),
            Ok(chunk) => {
                let byte_count = chunk.len();
                plaintext.extend_from_slice(chunk);
                reader.consume(byte_count);
            }
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Err(_) if received.is_empty() => return Ok(()),
            Err(_) => {
                tls.read_tls(&mut received)?;
                tls.process_new_packets().map_err(io::Error::other)?;
            }
        }
    }
}

/// Returns whether `socket` has accepted everything.
fn write_plaintext(mut socket: &TcpStream, unsent: &mut Vec<u8>, batch: &[u8]) -> io::Result<bool> {
    let output = if unsent.is_empty() {
        batch
    } else {
        unsent.extend_from_slice(batch);
        unsent.as_slice()
    };
    let mut offset = 0;
    while offset < output.len() {
        let Some(byte_count) = ignore_would_block(socket.write(&output[offset..]))? else { break };
        offset += byte_count;
    }
    *unsent = output[offset..].to_vec();
    Ok(unsent.is_empty())
}

/// Returns whether `socket` has accepted everything.
fn write_tls(mut socket: impl Write, tls: &mut rustls::Connection, batch: &[u8]) -> io::Result<bool> {
    tls.writer().write_all(batch)?;
    while tls.wants_write() && ignore_would_block(tls.write_tls(&mut socket))?.is_some() {}
    Ok(!tls.wants_write())
}

fn ignore_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

fn create_end_of_stream_error() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection")
}
