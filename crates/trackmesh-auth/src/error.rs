//! Errors in making and loading credentials. No message contains key material or a token.

use std::io;
use std::path::PathBuf;

use trackmesh_proto::limits::MAX_TOKEN_BYTES;
use trackmesh_transport::RELAY_SERVER_NAME;

/// A credential that cannot be made, stored or used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AuthError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} already exists, and credentials are never overwritten", path.display())]
    AlreadyExists { path: PathBuf },
    #[error("{file_name}: {cause}")]
    InvalidContent { file_name: String, cause: String },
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
