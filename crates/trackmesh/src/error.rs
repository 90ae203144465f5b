//! The error type of every client.

use std::fmt;

use trackmesh_client_core::{CloseReason, Path, PublishError, TokenSizeError};

/// Why a call failed. A client remains usable only after [`Error::Publish`] and [`Error::TokenSize`].
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The relay list or the [`crate::ClientOptions`] are invalid.
    #[error("{0}")]
    InvalidOptions(String),
    /// No relay accepted the first session. There is one failure for each relay.
    #[error("no relay answered: {}", .0.iter().map(ToString::to_string).collect::<Vec<_>>().join("; "))]
    Unreachable(Vec<DialFailure>),
    /// The relay refused a request or the token, and reconnecting would repeat the refusal.
    #[error("the relay refused the session: {0}")]
    Refused(CloseReason),
    /// The client was closed, or its runtime has shut down.
    #[error("the client is closed")]
    Closed,
    /// Some of a publisher's frames expired while the mesh may have been unable to fetch them.
    #[error(
        "frames expired before a relay confirmed them: no relay was reachable, linked to the mesh and fast enough within `retention`"
    )]
    FramesLost,
    /// A publisher has finished, but a relay withheld frames of this track, and possibly of others.
    #[error("track {0} was denied: it is below a prefix on the relay's deny list")]
    TrackDenied(Path),
    /// An argument of a publisher's method is invalid. The call changed nothing.
    #[error(transparent)]
    Publish(#[from] PublishError),
    /// The argument of `renew_token` is too long. The call changed nothing.
    #[error(transparent)]
    TokenSize(#[from] TokenSizeError),
}

/// Why one relay did not accept a session.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct DialFailure {
    /// The relay's address, as passed to `connect`.
    pub address: String,
    /// The resolver, TCP, TLS or handshake error.
    pub cause: String,
}

impl fmt::Display for DialFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.address, self.cause)
    }
}
