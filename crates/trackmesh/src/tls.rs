//! The TLS settings with which a client verifies relays.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};

/// The DNS name in every relay certificate. A client verifies it, whichever address it dials.
pub const RELAY_SERVER_NAME: &str = "relay.trackmesh";

/// TLS 1.3 settings that trust the private CA of one mesh. Clones share their state.
#[derive(Clone)]
pub struct TlsConfig(#[allow(dead_code)] pub(crate) Arc<rustls::ClientConfig>);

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

impl TlsConfig {
    /// Trusts every certificate in `ca_pem`. A bundle of two CAs allows rotation.
    pub fn from_ca_pem(ca_pem: &[u8]) -> Result<Self, TlsError> {
        let ca_pem = ca_pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(ca_pem);
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_pem) {
            roots.add(certificate?)?;
        }
        if roots.is_empty() {
            return Err(TlsError::NoCertificate);
        }
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Arc::new(config).into())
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
