//! A session as the main thread sees it: its log lines, and the closing of its connection.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use trackmesh_admin::links::Loss;
use trackmesh_proto::wire::{Message, SessionMessage};
use trackmesh_proto::{CloseCode, CloseReason, Endpoint, PeerKind, SessionId, SessionOptions, TokenIdentity};
use trackmesh_service::log_limited;

use crate::close_order::move_to_early_descriptor;
use crate::handshake::PeerIdentity;
use crate::io::{ClosedSession, Connection, EstablishedSession, OpenSession};
use crate::relay::Relay;

/// How long a peer has to read the last bytes of a closed session.
pub(crate) const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Session {
    relay: Arc<Relay>,
    open: OpenSession,
    address: String,
    identity: PeerIdentity,
    /// `None` until the session is established.
    peer_kind: Option<PeerKind>,
    /// That of a relay or a gateway, and otherwise empty.
    admin_address: String,
    connection_guard: watch::Receiver<()>,
}

impl Session {
    /// Passes `connection` to the I/O threads. `input` has been read from it, and `address` names it in the log.
    pub async fn open(
        relay: &Arc<Relay>,
        connection: Connection,
        input: Vec<u8>,
        identity: PeerIdentity,
        options: SessionOptions,
        address: String,
    ) -> Self {
        let is_subscriber = matches!(
            Message::decode(&input),
            Ok(Some((Message::Session(SessionMessage::Hello(hello)), _))) if hello.kind == PeerKind::Subscriber
        );
        let connection = match is_subscriber {
            true => connection,
            false => connection
                .convert_socket(move_to_early_descriptor)
                .expect("a failed move keeps the descriptor"),
        };
        let options = SessionOptions { credential: identity.credential.clone(), ..options };
        let connection_guard = relay.open_connections.subscribe();
        let open = relay.driver.open_session(connection, input, options).await;
        Self {
            relay: relay.clone(),
            open,
            address,
            identity,
            peer_kind: None,
            admin_address: String::new(),
            connection_guard,
        }
    }

    pub fn get_id(&self) -> SessionId {
        self.open.id
    }

    /// Returns once the peer's `HELLO` is accepted or the session has closed. Cancel safe.
    pub async fn wait_for_hello(&mut self) {
        if self.open.established.is_terminated() {
            return;
        }
        let OpenSession { id, established, certificate_proofs, .. } = &mut self.open;
        let established = tokio::select! {
            biased;
            never = close_on_revocation(&self.relay, *id, &mut self.identity, certificate_proofs) => match never {},
            established = established => established,
        };
        let Ok(EstablishedSession { peer, kind, token_identity, admin_address }) = established else {
            return;
        };
        self.peer_kind = Some(kind);
        let (session, address) = (self.open.id.0, &self.address);
        // Operators send their admin token to a gateway's address, so not every client may name one.
        if token_identity.as_ref().is_none_or(|identity| identity.is_gateway) {
            self.admin_address = admin_address;
        }
        if kind == PeerKind::Relay {
            let certificate_serial = self.identity.get_certificate_serial();
            log_limited!(info, 500, session, peer, address, certificate_serial, "link established");
            self.relay.neighbours.send_modify(|neighbours| _ = neighbours.insert(self.open.id, peer));
        } else {
            if !self.admin_address.is_empty() {
                self.relay.gateways.record_session(&self.admin_address);
            }
            let TokenIdentity { id: token_id, subject, .. } = *token_identity.unwrap_or_default();
            tracing::debug!(session, peer, address, token_id, subject, %kind, "client connected");
        }
    }

    /// Returns the peer's name, which is empty without a `HELLO`, and the reason once the session has closed.
    pub async fn wait_for_close(mut self) -> (String, CloseReason) {
        self.wait_for_hello().await;
        let OpenSession { id, closed, certificate_proofs, .. } = &mut self.open;
        let (closed, connection) = tokio::select! {
            never = close_on_revocation(&self.relay, *id, &mut self.identity, certificate_proofs) => match never {},
            closed = closed => closed.expect("the driver reports the close of every session"),
        };
        self.log_close(&closed);
        let ClosedSession { peer, reason, is_remote, final_output, .. } = closed;
        self.relay.neighbours.send_if_modified(|neighbours| neighbours.remove(&self.open.id).is_some());
        let is_intended = matches!(reason.code, CloseCode::Draining | CloseCode::Shutdown);
        if self.peer_kind == Some(PeerKind::Relay) {
            let is_drained = is_remote && reason.code == CloseCode::Draining;
            let loss = Loss { admin_address: self.admin_address, is_intended, is_drained };
            self.relay.outages.record_loss(&peer, &reason, loss);
        } else if !self.admin_address.is_empty() {
            self.relay.gateways.record_close(&self.admin_address, is_intended);
        }
        // A stalled handshake must release its descriptor at once.
        let is_read_expected = !final_output.is_empty() && reason.code != CloseCode::HandshakeTimeout;
        let linger_timeout = if is_read_expected { LINGER_TIMEOUT } else { Duration::ZERO };
        tokio::spawn(async move {
            // The session is already closed, so a failure changes nothing.
            let _ = timeout(linger_timeout, connection.close(&final_output)).await;
            drop(self.connection_guard);
        });
        (peer, reason)
    }

    fn log_close(&self, closed: &ClosedSession) {
        use CloseCode::{ConnectionLost, Draining, DuplicateSession, SelfDial, Shutdown};
        let ClosedSession { peer, is_remote, reason: CloseReason { code, detail, .. }, .. } = closed;
        let (session, address, reason) = (self.open.id.0, &self.address, <&str>::from(code));
        let TokenIdentity { id: token_id, subject, .. } = *closed.token_identity.clone().unwrap_or_default();
        macro_rules! log_close {
            ($level:ident, $max_count:expr, $message:literal) => {
                log_limited!(
                    $level, $max_count, session, peer, address, token_id, subject, reason, detail, is_remote,
                    $message
                )
            };
        }
        match (self.peer_kind, code) {
            (Some(PeerKind::Relay), Shutdown | Draining | DuplicateSession) => {
                log_close!(info, 500, "link closed")
            }
            (Some(PeerKind::Relay), _) => log_close!(warn, 500, "link closed"),
            (_, Shutdown | Draining | DuplicateSession | SelfDial | ConnectionLost) => {
                log_close!(debug, u32::MAX, "session closed");
            }
            (Some(_), _) => log_close!(warn, 20, "client closed"),
            (None, _) => log_close!(warn, 10, "session refused"),
        }
    }
}

async fn close_on_revocation(
    relay: &Relay,
    id: SessionId,
    identity: &mut PeerIdentity,
    proofs: &mut watch::Receiver<Vec<u8>>,
) -> Infallible {
    if let Some(certificates) = &mut identity.certificates {
        let reason = certificates.wait_for_revocation(relay, id, proofs).await;
        close_session(relay, id, reason.code, &reason.detail);
    }
    std::future::pending().await
}

pub(crate) fn close_session(relay: &Relay, id: SessionId, code: CloseCode, detail: &str) {
    relay.driver.update_core(|core, now| core.close_session(now, id, CloseReason::new(code, detail)));
}
