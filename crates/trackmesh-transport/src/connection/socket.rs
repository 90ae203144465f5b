//! The non-blocking sockets of a [`super::Connection`].

use std::io::{self, Read, Write};

use socket2::SockRef;

/// A TCP stream whose calls fail with [`io::ErrorKind::WouldBlock`] in place of waiting.
pub trait NonBlockingSocket {
    /// Reads once.
    fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize>;
    /// Writes once.
    fn try_write(&self, bytes: &[u8]) -> io::Result<usize>;
    /// Returns the reference through which options are set.
    fn as_socket_ref(&self) -> SockRef<'_>;
    /// Registers the socket with the current tokio runtime, unless it already is.
    fn into_tokio(self) -> io::Result<tokio::net::TcpStream>;
}

/// The stream must be in non-blocking mode.
impl NonBlockingSocket for std::net::TcpStream {
    fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        (&mut &*self).read(buffer)
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        (&mut &*self).write(bytes)
    }

    fn as_socket_ref(&self) -> SockRef<'_> {
        self.into()
    }

    fn into_tokio(self) -> io::Result<tokio::net::TcpStream> {
        tokio::net::TcpStream::from_std(self)
    }
}

impl NonBlockingSocket for tokio::net::TcpStream {
    /// With epoll and kqueue, a short read clears the readiness, which saves the read that would block.
    fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut short_count = None;
        let result = self.try_io(tokio::io::Interest::READABLE, || {
            let byte_count = (&*self.as_socket_ref()).read(buffer)?;
            if cfg!(unix) && (1..buffer.len()).contains(&byte_count) {
                short_count = Some(byte_count);
                return Err(io::ErrorKind::WouldBlock.into());
            }
            Ok(byte_count)
        });
        short_count.map_or(result, Ok)
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        self.try_write(bytes)
    }

    fn as_socket_ref(&self) -> SockRef<'_> {
        self.into()
    }

    fn into_tokio(self) -> io::Result<Self> {
        Ok(self)
    }
}
