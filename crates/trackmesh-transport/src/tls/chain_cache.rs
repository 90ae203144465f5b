//! Verifies a relay's certificate chain once a second, when many clients of one process dial it.

use std::sync::{Arc, Mutex, PoisonError};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

/// Bounds the relays whose chains are kept, and so the search.
const MAX_CHAIN_COUNT: usize = 64;

/// Skips only a verification whose arguments, the time in seconds included, equal those of one that has succeeded.
/// The signature of each handshake is still verified.
#[derive(Debug)]
pub(super) struct CachingVerifier {
    inner: Arc<WebPkiServerVerifier>,
    accepted_chains: Mutex<Vec<AcceptedChain>>,
}

#[derive(Debug, PartialEq)]
struct AcceptedChain {
    time: UnixTime,
    certificates: Vec<CertificateDer<'static>>,
    server_name: ServerName<'static>,
}

impl CachingVerifier {
    pub fn new(inner: Arc<WebPkiServerVerifier>) -> Self {
        Self { inner, accepted_chains: Mutex::default() }
    }
}

impl ServerCertVerifier for CachingVerifier {
    /// `inner` ignores `ocsp_response`.
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        time: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let certificates =
            [leaf].into_iter().chain(intermediates).map(|der| der.clone().into_owned()).collect();
        let chain = AcceptedChain { time, certificates, server_name: server_name.to_owned() };
        let lock_chains = || self.accepted_chains.lock().unwrap_or_else(PoisonError::into_inner);
        if lock_chains().contains(&chain) {
            return Ok(ServerCertVerified::assertion());
        }
        let proof = self.inner.verify_server_cert(leaf, intermediates, server_name, ocsp_response, time)?;
        let mut chains = lock_chains();
        chains.retain(|chain| chain.time == time);
        if chains.len() < MAX_CHAIN_COUNT {
            chains.push(chain);
        }
        Ok(proof)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::create_crypto_provider;

    #[test]
    fn accepted_chain_does_not_admit_another_chain_name_or_time() {
        let [trusted, foreign] =
            [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert);
        let mut roots = rustls::RootCertStore::empty();
        roots.add(trusted.der().clone()).unwrap();
        let inner = WebPkiServerVerifier::builder_with_provider(roots.into(), create_crypto_provider());
        let verifier = CachingVerifier::new(inner.build().unwrap());
        let is_accepted = |certificate: &rcgen::Certificate, name: &'static str, time| {
            verifier.verify_server_cert(certificate.der(), &[], &name.try_into().unwrap(), &[], time).is_ok()
        };
        let (now, after_expiry) = (UnixTime::now(), UnixTime::since_unix_epoch(Duration::from_secs(1 << 37)));

        assert!(is_accepted(&trusted, "a", now) && is_accepted(&trusted, "a", now));

        assert_eq!(verifier.accepted_chains.lock().unwrap().len(), 1);
        assert!(!is_accepted(&foreign, "a", now) && !is_accepted(&trusted, "b", now));
        assert!(!is_accepted(&trusted, "a", after_expiry));
    }
}
