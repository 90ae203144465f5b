//! The data path: threads that move bytes between sockets and the protocol state machine.

mod connection;
mod driver;
mod pool;
mod scheduler;
#[cfg(test)]
mod tests;

pub(crate) use connection::Connection;
pub(crate) use driver::IoDriver;
use tokio::sync::oneshot;
use trackmesh_proto::{CloseReason, PeerKind, SessionId};

/// A session of the driver, and the notifications of its two state changes.
pub(crate) struct OpenSession {
    pub id: SessionId,
    /// The peer's name and kind. The sender is dropped if the session closes first.
    pub established: oneshot::Receiver<(String, PeerKind)>,
    pub closed: oneshot::Receiver<(ClosedSession, Connection)>,
}

/// The content of a [`trackmesh_proto::SessionEvent::Closed`].
pub(crate) struct ClosedSession {
    pub peer: String,
    pub reason: CloseReason,
    pub is_remote: bool,
    pub final_output: Vec<u8>,
}
