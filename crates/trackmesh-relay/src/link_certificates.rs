//! The certificates of an open link: their replacement, and their revocation by a reload.

use std::sync::Arc;

use tokio::sync::watch;
use trackmesh_auth::{PeerCertificate, RelayTls};
use trackmesh_proto::{CloseReason, SessionId};
use trackmesh_service::log_limited;

use crate::Config;
use crate::handshake::ConfigReceiver;
use crate::relay::Relay;

pub(crate) struct LinkCertificates {
    pub peer: PeerCertificate,
    pub configs: ConfigReceiver,
}

impl LinkCertificates {
    /// Returns once a reload has denied the peer's certificate or removed its CA. Until then, it sends this relay's
    /// certificate at each reload, and accepts the peer's from `proofs`. Cancel safe.
    pub async fn wait_for_revocation(
        &mut self,
        relay: &Relay,
        session: SessionId,
        proofs: &mut watch::Receiver<Vec<u8>>,
    ) -> CloseReason {
        loop {
            let is_reload = tokio::select! {
                Ok(()) = self.configs.changed() => true,
                Ok(()) = proofs.changed() => false,
                else => std::future::pending().await,
            };
            let config: Arc<Config> = self.configs.borrow().clone();
            let tls = config.tls.as_ref().expect("a reload cannot remove TLS");
            // A reload may add the CA of a proof that has failed before.
            let proof = proofs.borrow().clone();
            self.accept_proof(tls, session, &proof);
            if let Err(reason) =
                config.access.deny_list.check_certificate(&self.peer).and(tls.check_peer(&self.peer))
            {
                return reason;
            }
            if is_reload && let Some(proof) = tls.build_proof(&self.peer) {
                relay.driver.update_core(|core, now| core.send_certificate(now, session, proof));
            }
        }
    }

    fn accept_proof(&mut self, tls: &RelayTls, session: SessionId, proof: &[u8]) {
        if let Some(certificate) = tls.verify_proof(&self.peer, proof) {
            let (session, certificate_serial) = (session.0, certificate.serial.as_str());
            let peer = certificate.relay_id.as_ref().map(|id| id.as_str());
            log_limited!(info, 500, session, peer, certificate_serial, "link certificate replaced");
            self.peer = certificate;
        }
    }
}
