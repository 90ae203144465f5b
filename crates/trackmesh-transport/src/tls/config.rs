//! The TLS settings with which a client verifies relays.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};

use super::chain_cache::CachingVerifier;
use super::x25519::X25519;

/// The DNS name in every relay certificate. A client verifies it, whichever address it dials.
pub const RELAY_SERVER_NAME: &str = "relay.trackmesh";

/// Returns the cryptography of clients and relays, with the fastest cipher suite first.
///
/// It is ring, because the first random number of aws-lc-rs takes 50 ms. Only the records' ciphers and X25519,
/// which need none, are that library's.
#[allow(deprecated, reason = "rustls deprecates ring only for its lack of post-quantum key exchange")]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    // P-384 takes longer than the rest of a handshake, and a rustls server selects it whatever the order.
    provider.kx_groups = vec![&X25519, ring::kx_group::SECP256R1];
    Arc::new(provider)
}

/// TLS 1.3 settings that trust the private CA of one mesh. Clones share their state.
#[derive(Clone)]
pub struct TlsConfig(pub(crate) Arc<rustls::ClientConfig>);

/// A CA bundle that cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum TlsError {
    /// The file is unreadable, or its content is invalid.
    #[error("cannot load CA file {path:?}")]
    File {
        /// The argument of [`TlsConfig::from_ca_file`].
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The PEM syntax is invalid.
    #[error("CA bundle is not valid PEM")]
    MalformedPem(#[from] pem::Error),
    /// A `CERTIFICATE` section is not a usable X.509 certificate.
    #[error("CA bundle contains an invalid certificate")]
    InvalidCertificate(#[from] rustls::Error),
    /// There is no `CERTIFICATE` section.
    #[error("CA bundle has no `-----BEGIN CERTIFICATE-----` line in UTF-8")]
    NoCertificate,
}

/// Puts each `BEGIN` marker of concatenated PEM files at the start of a line. The parser silently
/// skips a section that follows a byte order mark, or a file with no final newline.
pub fn normalize_pem(text: &str) -> String {
    text.replace('\u{feff}', "").replace("----------BEGIN ", "-----\n-----BEGIN ")
}

/// Parses a bundle of CA certificates.
pub fn parse_ca_roots(ca_pem: &[u8]) -> Result<RootCertStore, TlsError> {
    let ca_pem = normalize_pem(&String::from_utf8_lossy(ca_pem));
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca_pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err(TlsError::NoCertificate) } else { Ok(roots) }
}

/// Returns a TLS 1.3 configuration that trusts `roots` and has no client certificate.
pub fn build_client_config(roots: impl Into<Arc<RootCertStore>>) -> rustls::ClientConfig {
    let (roots, provider) = (roots.into(), create_crypto_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
        .with_root_certificates(roots.clone())
        .with_no_client_auth();
    // This fails only without roots, when no chain is ever accepted.
    if let Ok(verifier) = WebPkiServerVerifier::builder_with_provider(roots, provider).build() {
        config.dangerous().set_certificate_verifier(Arc::new(CachingVerifier::new(verifier)));
    }
    // All relays share one server name, so a ticket would usually reach a relay that cannot use it.
    config.resumption = rustls::client::Resumption::disabled();
    config
}

impl TlsConfig {
    /// Trusts every certificate in `ca_pem`. A bundle of two CAs allows rotation.
    pub fn from_ca_pem(ca_pem: &[u8]) -> Result<Self, TlsError> {
        Ok(Arc::new(build_client_config(parse_ca_roots(ca_pem)?)).into())
    }

    /// Trusts every certificate in the PEM file at `path`.
    pub fn from_ca_file(path: impl AsRef<Path>) -> Result<Self, TlsError> {
        let path = path.as_ref();
        std::fs::read(path)
            .and_then(|ca_pem| Self::from_ca_pem(&ca_pem).map_err(io::Error::other))
            .map_err(|source| TlsError::File { path: path.into(), source })
    }
}

/// Uses any rustls configuration, such as one with a client certificate.
impl From<Arc<rustls::ClientConfig>> for TlsConfig {
    fn from(config: Arc<rustls::ClientConfig>) -> Self {
        Self(config)
    }
}

impl fmt::Debug for TlsConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsConfig").finish_non_exhaustive()
    }
}
