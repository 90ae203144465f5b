//! The sockets and wakers of a group's members, which report to the group's own poller and not to tokio's.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Wake};

use mio::event::Event;
use mio::{Interest, Registry, Token};
use socket2::SockRef;
use trackmesh_client_core::Timestamp;
use trackmesh_transport::NonBlockingSocket;

use crate::driver::{Reactor, ReactorSocket};

pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
/// A token has the index of a member above that of its relay.
const TARGET_BITS: u32 = usize::BITS / 4;

/// Returns the index of the member, and that of its relay.
pub(super) fn split_token(token: Token) -> (usize, usize) {
    (token.0 >> TARGET_BITS, token.0 & ((1 << TARGET_BITS) - 1))
}

/// What the members of one group share with other threads.
pub(super) struct GroupSignals {
    pub registry: Registry,
    pub waker: mio::Waker,
    pub woken: Mutex<WokenMembers>,
}

#[derive(Default)]
pub(super) struct WokenMembers {
    /// It may have duplicates, and members that have ended.
    pub indexes: Vec<usize>,
    /// Whether the group's thread may be waiting in its poller.
    pub is_polling: bool,
    /// Whether the next poll must not wait.
    pub is_notified: bool,
}

impl GroupSignals {
    pub fn lock_woken(&self) -> MutexGuard<'_, WokenMembers> {
        self.woken.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Ends the current or next poll, which then runs the member with `index`.
    pub fn wake_group(&self, index: Option<usize>) {
        let mut woken = self.lock_woken();
        woken.indexes.extend(index);
        let needs_wake = !std::mem::replace(&mut woken.is_notified, true) && woken.is_polling;
        drop(woken);
        if needs_wake {
            self.waker.wake().expect("the waker's descriptor is open");
        }
    }
}

pub(super) struct MemberWaker {
    pub signals: Arc<GroupSignals>,
    pub index: usize,
}

impl Wake for MemberWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.signals.wake_group(Some(self.index));
    }
}

pub(super) struct MemberReactor {
    pub waker: Arc<MemberWaker>,
    /// When the group must run the member again.
    pub deadline: Timestamp,
}

impl Reactor for MemberReactor {
    type Socket = MemberSocket;
    const PREFETCHES_MEMORY: bool = true;

    fn register_socket(&mut self, socket: tokio::net::TcpStream, target: usize) -> io::Result<MemberSocket> {
        if target >> TARGET_BITS > 0 {
            return Err(io::Error::other(format!("a group's subscriber has at most 2^{TARGET_BITS} relays")));
        }
        let mut stream = mio::net::TcpStream::from_std(socket.into_std()?);
        let token = Token(self.waker.index << TARGET_BITS | target);
        self.waker.signals.registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(MemberSocket {
            stream,
            is_readable: true.into(),
            is_writable: true.into(),
            is_closed: false.into(),
        })
    }

    fn schedule_wake(&mut self, _context: &mut Context<'_>, now: Timestamp, deadline: Timestamp) {
        self.deadline = if deadline <= now { Timestamp::ZERO } else { deadline };
    }
}

/// A socket and its readiness. Events are edge-triggered, and a spurious one only costs a system call.
pub(super) struct MemberSocket {
    stream: mio::net::TcpStream,
    is_readable: Cell<bool>,
    is_writable: Cell<bool>,
    /// Whether the end of the stream or an error follows the unread input, and so causes no further event.
    is_closed: Cell<bool>,
}

impl MemberSocket {
    /// Makes the next step read it, before the poller has reported any input.
    pub fn assume_readable(&self) {
        self.is_readable.set(true);
    }

    pub fn handle_event(&self, event: &Event) {
        let is_closed = event.is_read_closed() || event.is_error();
        self.is_closed.update(|was_closed| was_closed || is_closed);
        self.is_readable.update(|was_readable| was_readable || event.is_readable() || is_closed);
        self.is_writable.update(|was_writable| was_writable || event.is_writable() || event.is_error());
    }
}

fn would_block(result: &io::Result<usize>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

impl NonBlockingSocket for MemberSocket {
    /// With epoll and kqueue, a short read clears the readiness, which saves the read that would block.
    fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = (&self.stream).read(buffer);
        let is_short = result.as_ref().is_ok_and(|byte_count| (1..buffer.len()).contains(byte_count));
        self.is_readable.set(!(would_block(&result) || (cfg!(unix) && is_short && !self.is_closed.get())));
        result
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let result = (&self.stream).write(bytes);
        self.is_writable.set(!would_block(&result));
        result
    }

    fn as_socket_ref(&self) -> SockRef<'_> {
        (&self.stream).into()
    }

    /// The socket leaves the group's poller when it is closed.
    fn into_tokio(self) -> io::Result<tokio::net::TcpStream> {
        tokio::net::TcpStream::from_std(self.stream.into())
    }
}

impl ReactorSocket for MemberSocket {
    fn is_readable(&self, _context: &mut Context<'_>) -> bool {
        self.is_readable.get()
    }

    fn is_writable(&self, _context: &mut Context<'_>) -> bool {
        self.is_writable.get()
    }
}
