//! The data path: threads that move bytes between sockets and the protocol state machine.
//!
//! Each session belongs to one [`shard::Shard`], whose thread reads its input, runs it and writes its output. The core
//! has the only shard until the load pays for workers (`journal/worker-threads.md`).

mod balancer;
mod driver;
mod lock;
mod message_batch;
mod open_requests;
mod poller;
mod protocol_thread;
mod relay_state;
mod session_cost;
mod shard;
#[cfg(test)]
mod tests;
mod turn_queue;
mod worker;
mod worker_pool;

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
    pub admin_address: String,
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
