//! Errors in making and loading credentials. No message contains key material or a token.

use std::io;
use std::path::{Path, PathBuf};

use trackmesh_engine::limits::MAX_TOKEN_BYTES;
use trackmesh_transport::RELAY_SERVER_NAME;

/// A credential that cannot be made, stored or used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AuthError {
    #[error("cannot read {}: {cause}", redact_path(path).display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} already exists, and credentials are never overwritten", path.display())]
    AlreadyExists { path: PathBuf },
    #[error("{file_name}: {cause}")]
    InvalidContent { file_name: String, cause: String },
    #[error("{file_name}: the certificate is not valid yet; check this host's clock")]
    NotYetValid { file_name: String },
    #[error("cannot get deny list {url}: {cause}")]
    DenyListUnavailable { url: String, cause: String },
    #[error("cannot save the deny list in {}: {cause}; set `auth.state_directory` (--state-dir)", path.display())]
    StateDirectory { path: PathBuf, cause: io::Error },
    #[error("a deny list URL requires `auth.state_directory` (--state-dir), because `HOME` is not set")]
    NoStateDirectory,
    #[error("host {host:?} is neither a DNS name nor an IP address")]
    InvalidHost { host: String },
    #[error("host `{RELAY_SERVER_NAME}` would let a gateway answer as a relay")]
    ReservedHost,
    #[error("lifetime is {lifetime}, the limit is 100 years")]
    LifetimeTooLong { lifetime: humantime::Duration },
    #[error("token has {byte_count} bytes, the limit is {MAX_TOKEN_BYTES}; grant fewer prefixes")]
    TokenTooLarge { byte_count: usize },
    #[error("cannot generate a key or certificate")]
    Generate(#[from] rcgen::Error),
    #[error("cannot sign the token")]
    Sign(#[from] jsonwebtoken::errors::Error),
}

impl AuthError {
    /// Returns whether a restart may succeed without a change of the configuration.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::NotYetValid { .. } | Self::DenyListUnavailable { .. })
    }
}

/// Returns `path`, or a placeholder if it is a PEM document or a JWT that was given in place of a file name.
pub fn redact_path(path: &Path) -> &Path {
    let text = path.to_string_lossy();
    // `LS0tLS1CRUdJT` is the base64 of `-----BEGIN`, and `eyJ` begins the header and the claims of a JWT.
    let is_pem = text.contains("-----BEGIN") || text.contains("LS0tLS1CRUdJT");
    let is_jwt = text.split_once("eyJ").is_some_and(|(_, rest)| rest.contains(".eyJ"));
    // A mistyped URL has the password of its user information.
    let is_url = text.starts_with("http") && text.contains(':') || text.contains("/https:");
    if is_pem || is_jwt || is_url { Path::new("<a credential in place of a file name>") } else { path }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::{Pem, Permissions, TokenSigner};

    #[test]
    fn omits_a_credential_that_is_given_as_a_path() {
        let signer = TokenSigner::generate().unwrap();
        let token = signer.issue_token(&Permissions::all_tracks(), Duration::from_secs(60)).unwrap();
        for secret in [signer.private_key.as_str(), &token] {
            let message = Pem::read_file(secret).unwrap_err().to_string();
            assert!(message.starts_with("cannot read <a credential in place of a file name>: "), "{message}");
        }
    }
}
