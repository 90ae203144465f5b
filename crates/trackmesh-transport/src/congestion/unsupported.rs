//! Only Linux's BBR needs supervision.

use socket2::SockRef;

/// Does nothing on this platform.
pub struct BbrSupervisor;

impl BbrSupervisor {
    /// Ignores the socket.
    pub fn new<'a>(_socket: impl Into<SockRef<'a>>) -> Self {
        Self
    }

    /// Does nothing.
    pub fn handle_received<'a>(&mut self, _socket: impl Into<SockRef<'a>>, _byte_count: usize) {}

    /// Does nothing.
    pub fn handle_drained<'a>(&mut self, _socket: impl Into<SockRef<'a>>) {}

    /// Does nothing.
    pub fn handle_blocked<'a>(&mut self, _socket: impl Into<SockRef<'a>>) {}
}
