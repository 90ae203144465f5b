//! The data path: threads that move bytes between sockets and the protocol state machine.
//!
//! Each socket belongs to one [`shard::Shard`], and each shard to one thread. The protocol thread has the only shard
//! until its load pays for workers (`journal/threads.md`).

mod balancer;
mod channel;
mod driver;
mod poller;
mod protocol_thread;
mod scheduler;
mod session_cost;
mod shard;
#[cfg(test)]
mod tests;
mod turn_queue;
mod worker;

pub(crate) use driver::IoDriver;
use tokio::sync::{oneshot, watch};
use trackmesh_proto::{CloseReason, PeerKind, SessionId, TokenIdentity};
pub(crate) use trackmesh_transport::Connection;

/// A session of the driver, and the notifications of its two state changes.
pub(crate) struct OpenSession {
    pub id: SessionId,
    /// The sender is dropped if the session closes first.
    pub established: oneshot::Receiver<EstablishedSession>,
    pub closed: oneshot::Receiver<(ClosedSession, Connection)>,
    /// The content of the last [`trackmesh_proto::SessionEvent::CertificateReceived`]; empty before the first.
    pub certificate_proofs: watch::Receiver<Vec<u8>>,
}

/// The content of a [`trackmesh_proto::SessionEvent::Established`].
pub(crate) struct EstablishedSession {
    pub peer: String,
    pub kind: PeerKind,
    pub token_identity: Option<Box<TokenIdentity>>,
}

/// The content of a [`trackmesh_proto::SessionEvent::Closed`].
pub(crate) struct ClosedSession {
    pub peer: String,
    pub token_identity: Option<Box<TokenIdentity>>,
    pub reason: CloseReason,
    pub is_remote: bool,
    pub final_output: Vec<u8>,
}
