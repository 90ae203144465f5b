//! TLS 1.3 configurations. None resumes a session, so every handshake checks current certificates.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, ServerConfig};
use trackmesh_engine::{CloseCode, CloseReason, RelayId};
use trackmesh_transport::{RELAY_SERVER_NAME, build_client_config, create_crypto_provider, parse_ca_roots};

use crate::{AuthError, PeerCertificate, Pem, compute_digest, find_chain_expiry, parse_relay_id};

/// A relay's TLS material, checked as its peers will check it.
#[derive(Clone, Debug)]
pub struct RelayTls {
    /// The id that the certificate names.
    pub id: RelayId,
    /// The earliest expiry of the certificate, its intermediates and its CA.
    pub expires_at: SystemTime,
    /// Accepts clients, which present no certificate, and relays, whose certificates it verifies.
    pub server_config: Arc<ServerConfig>,
    /// Dials relays, and presents the certificate.
    pub client_config: Arc<ClientConfig>,
    pub(crate) certified_key: Arc<CertifiedKey>,
    authorities: Pem,
    certificate: Pem,
    private_key: Pem,
    /// When `certificate` was found to be valid.
    verified_at: UnixTime,
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
}

impl RelayTls {
    /// Reads the three files and calls [`Self::new`].
    pub fn load_files(ca_path: &Path, certificate_path: &Path, key_path: &Path) -> Result<Self, AuthError> {
        Self::new(&Pem::read_file(ca_path)?, &Pem::read_file(certificate_path)?, &Pem::read_file(key_path)?)
    }

    /// Fails unless `certificate` matches `private_key`, names a relay id, is valid now, and was
    /// issued by one of `authorities`.
    pub fn new(authorities: &Pem, certificate: &Pem, private_key: &Pem) -> Result<Self, AuthError> {
        Self::verify_at(authorities, certificate, private_key, UnixTime::now())
    }

    fn verify_at(
        authorities: &Pem,
        certificate: &Pem,
        private_key: &Pem,
        verified_at: UnixTime,
    ) -> Result<Self, AuthError> {
        let provider = create_crypto_provider();
        let roots = parse_ca_roots(authorities.as_str().as_bytes());
        let roots = Arc::new(roots.map_err(|error| authorities.build_error(error))?);
        let chain: Vec<CertificateDer> = certificate.parse_sections("CERTIFICATE")?;
        let expires_at = find_chain_expiry(&chain, &authorities.parse_sections("CERTIFICATE")?);
        let (id, expires_at) = parse_relay_id(&chain[0]).zip(expires_at).ok_or_else(|| {
            certificate.build_error("the certificate names no relay id; use `trackmesh cert issue`")
        })?;

        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .allow_unauthenticated()
            .build()
            .map_err(|error| authorities.build_error(error))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| authorities.build_error(error))?;
        server_verifier
            .verify_server_cert(&chain[0], &chain[1..], &get_server_name(), &[], verified_at)
            .and_then(|_| client_verifier.verify_client_cert(&chain[0], &chain[1..], verified_at))
            .map_err(|error| match error {
                rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => {
                    AuthError::NotYetValid { file_name: certificate.name().into() }
                }
                _ => certificate.build_error(describe_rejection(&error, authorities, expires_at)),
            })?;

        let certified_key = Arc::new(parse_certified_key(certificate, private_key)?);
        let resolver = Arc::new(SingleCertAndKey::from(certified_key.clone()));

        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(client_verifier.clone())
            .with_cert_resolver(resolver.clone());
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;
        let mut client_config = build_client_config(roots);
        client_config.client_auth_cert_resolver = resolver;

        let (server_config, client_config) = (server_config.into(), client_config.into());
        Ok(Self {
            id,
            expires_at,
            server_config,
            client_config,
            certified_key,
            authorities: authorities.clone(),
            verified_at,
            certificate: certificate.clone(),
            private_key: private_key.clone(),
            client_verifier,
            server_verifier,
        })
    }

    /// Returns the same certificate and key with the CAs in `ca_path`, one of which must have issued it.
    /// The certificate may have expired since it was loaded.
    pub fn reload_authorities(&self, ca_path: &Path) -> Result<Self, AuthError> {
        Self::verify_at(&Pem::read_file(ca_path)?, &self.certificate, &self.private_key, self.verified_at)
    }

    /// Returns the same CAs with the certificate and key in these files, which must be for the same id.
    pub fn reload_certificate(&self, certificate_path: &Path, key_path: &Path) -> Result<Self, AuthError> {
        let tls =
            Self::new(&self.authorities, &Pem::read_file(certificate_path)?, &Pem::read_file(key_path)?)?;
        tls.check_id(&self.id).map(|()| tls)
    }

    /// Fails if no current CA issued the certificate of an established session. Validity periods are
    /// checked at the time of its handshake, so that a reload does not cut a mesh whose certificates
    /// have expired and are being replaced.
    pub fn check_peer(&self, peer: &PeerCertificate) -> Result<(), CloseReason> {
        let (leaf, intermediates, time) = (&peer.chain[0], &peer.chain[1..], peer.verified_at);
        let result = if peer.is_server {
            self.server_verifier
                .verify_server_cert(leaf, intermediates, &get_server_name(), &[], time)
                .map(drop)
        } else {
            self.client_verifier.verify_client_cert(leaf, intermediates, time).map(drop)
        };
        result.map_err(|_| {
            let detail = format!("the CA of certificate {} is no longer trusted", peer.serial);
            CloseReason::new(CloseCode::Unauthenticated, detail)
        })
    }

    /// Returns a digest of the set of trusted CAs.
    pub fn compute_ca_digest(&self) -> String {
        let certificates: Vec<CertificateDer> =
            self.authorities.parse_sections("CERTIFICATE").unwrap_or_default();
        compute_digest(String::from_iter(BTreeSet::from_iter(certificates.iter().map(compute_digest))))
    }

    /// Fails unless the certificate names exactly `expected_id`.
    pub fn check_id(&self, expected_id: &RelayId) -> Result<(), AuthError> {
        if self.id == *expected_id {
            return Ok(());
        }
        let cause = format!("the certificate is for relay `{}`, but `id` is `{expected_id}`", self.id);
        Err(self.certificate.build_error(cause))
    }
}

/// Returns the chain in `certificate` with its signing key. Fails unless the two match.
pub fn parse_certified_key(certificate: &Pem, private_key: &Pem) -> Result<CertifiedKey, AuthError> {
    let (chain, key) = (certificate.parse_sections("CERTIFICATE")?, private_key.parse_private_key()?);
    CertifiedKey::from_der(chain, key, &create_crypto_provider()).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => {
            private_key.build_error(format!("the key does not match {}", certificate.name()))
        }
        _ => private_key.build_error(error),
    })
}

/// Returns [`RELAY_SERVER_NAME`] in the form that rustls takes.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(RELAY_SERVER_NAME).expect("`RELAY_SERVER_NAME` is a DNS name")
}

fn describe_rejection(error: &rustls::Error, authorities: &Pem, expires_at: SystemTime) -> String {
    use CertificateError::{BadSignature, ExpiredContext, UnknownIssuer};
    match error {
        rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature) => {
            format!("the certificate was not issued by a CA in {}", authorities.name())
        }
        rustls::Error::InvalidCertificate(ExpiredContext { .. }) if expires_at < SystemTime::now() => {
            format!(
                "the certificate expired at {}, the earliest expiry in its chain",
                humantime::format_rfc3339_seconds(expires_at)
            )
        }
        _ => format!("peers would reject the certificate ({error})"),
    }
}
