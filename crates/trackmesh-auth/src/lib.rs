//! Identity for trackmesh: certificates for relays, and signed tokens for clients and operators.
//!
//! ```
//! use std::time::Duration;
//! use trackmesh_auth::{CertificateAuthority, Permissions, RelayTls, TokenSigner, TokenVerifier};
//! use trackmesh_engine::Authorizer;
//!
//! let lifetime = Duration::from_secs(3600);
//! let authority = CertificateAuthority::generate(lifetime)?;
//! let issued = authority.issue_relay_certificate(&"eu-1".parse()?, &[], lifetime)?;
//! let tls = RelayTls::new(&authority.pem.certificate, &issued.certificate, &issued.private_key)?;
//! assert_eq!(tls.id.as_str(), "eu-1");
//!
//! let signer = TokenSigner::generate()?;
//! let token = signer.issue_token(&Permissions::all_tracks(), lifetime)?;
//! let grant = TokenVerifier::new(&[signer.public_key.clone()])?.authorize(&token)?;
//! assert!(grant.subscribe.covers(&"/league/match-17".parse()?));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod access;
mod certificate;
mod certificate_proof;
mod chain;
mod deny_list;
mod deny_list_feed;
mod deny_list_recovery;
mod error;
mod file;
mod pem;
mod tls;
mod token;

use std::time::{Duration, SystemTime};

pub use access::{AccessPolicy, AccessSettings, DenyListStatus};
pub use certificate::{CertificateAuthority, CertificatePair, parse_relay_id};
pub use chain::{PeerCertificate, find_chain_expiry, parse_validity_start};
pub use deny_list::DenyList;
pub use deny_list_feed::is_url;
pub use error::{AuthError, redact_path};
pub use pem::Pem;
pub use tls::{RelayTls, get_server_name, parse_certified_key};
pub use token::{
    Permissions, TokenLabels, TokenSigner, TokenVerifier, VerifiedToken, compute_default_source_priority,
    has_complete_signature, parse_unverified_expiry, parse_unverified_permissions, trim_token,
};

/// Bounds the lifetime of a certificate or token at 100 years, so that its expiry is a valid date.
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 31_557_600);

/// Returns the wall-clock time that is `lifetime` from now.
fn compute_expiry(lifetime: Duration) -> Result<SystemTime, AuthError> {
    if lifetime > MAX_LIFETIME {
        return Err(AuthError::LifetimeTooLong { lifetime: lifetime.into() });
    }
    Ok(SystemTime::now() + lifetime)
}

/// Returns the first 64 bits of the SHA-256 of `content`, in hexadecimal. It detects differences, and is no signature.
pub fn compute_digest(content: impl AsRef<[u8]>) -> String {
    format!("{:016x}", compute_hash(content))
}

/// Returns [`compute_digest`] as a number.
pub fn compute_hash(content: impl AsRef<[u8]>) -> u64 {
    let digest = ring::digest::digest(&ring::digest::SHA256, content.as_ref());
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
