//! Why the gateway closes one MoQ session.

use moq_net::Error;
use trackmesh::{CloseCode, CloseReason, PathError, Prefix};

use crate::limits::{MAX_BROADCASTS, MAX_CATALOG_BYTES, MAX_TRACKS};

/// Fails one track of a replay, whose session stays open.
pub(crate) const REWIND_UNAVAILABLE: Error = Error::App(12);

/// `Display` begins with the reason's name. The client receives the code of [`Self::to_wire_error`].
#[derive(Debug, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Refusal {
    #[error(transparent)]
    Unauthorized(#[from] CloseReason),
    #[error("malformed_catalog: {0}")]
    MalformedCatalog(serde_json::Error),
    #[error("catalog_too_large: catalog has {byte_count} bytes, the limit is {MAX_CATALOG_BYTES}")]
    CatalogTooLarge { byte_count: usize },
    #[error("malformed_path: {0}")]
    MalformedPath(#[from] PathError),
    #[error("malformed_path: broadcast name {0:?} is not in Unicode NFC, so viewers would not find it")]
    #[strum(serialize = "malformed_path")]
    UnnormalizedName(String),
    #[error("too_many_tracks: broadcast {broadcast} exceeds the limit of {MAX_TRACKS} tracks")]
    TooManyTracks { broadcast: Prefix },
    #[error("too_many_broadcasts: the session exceeds the limit of {MAX_BROADCASTS} broadcasts")]
    TooManyBroadcasts,
    #[error("publish_failed: {0}")]
    PublishFailed(#[from] trackmesh::Error),
    #[error("overloaded: the gateway has no CPU for another viewer")]
    Overloaded,
    #[error("too_many_sessions: `--max-sessions` is {max_sessions}")]
    TooManySessions { max_sessions: usize },
    #[error("too_many_sessions: the descriptor limit of {descriptor_limit} allows no further TCP connection")]
    #[strum(serialize = "too_many_sessions")]
    TooManyConnections { descriptor_limit: u64 },
    #[error("token_in_use: the token's `max_sessions` is {max_sessions}")]
    TokenInUse { max_sessions: std::num::NonZeroU32 },
    #[error("draining: the gateway is shutting down")]
    Draining,
    #[error("invalid_source_priority: `source_priority` is {0:?}, and must be from 0 to 255")]
    InvalidSourcePriority(String),
    #[error("forbidden_origin: `--allow-origin` does not list the page's origin {0:?}")]
    ForbiddenOrigin(String),
    #[error("invalid_parameter: URL parameter {0}")]
    InvalidParameter(String),
}

/// Bounds a refused value for the log.
pub(crate) fn truncate_text(text: &str) -> String {
    text.chars().take(256).collect()
}

impl Refusal {
    pub(crate) fn from_close_code(code: CloseCode, detail: impl Into<String>) -> Self {
        Self::Unauthorized(CloseReason::new(code, detail))
    }

    pub(crate) fn get_name(&self) -> &'static str {
        match self {
            Self::Unauthorized(reason) => reason.code.into(),
            refusal => refusal.into(),
        }
    }

    pub(crate) fn to_wire_error(&self) -> Error {
        match self {
            Self::Unauthorized(_) | Self::ForbiddenOrigin(_) => Error::Unauthorized,
            Self::MalformedCatalog(_) => Error::App(1),
            Self::CatalogTooLarge { .. } => Error::App(2),
            Self::MalformedPath(_) | Self::UnnormalizedName(_) => Error::App(3),
            Self::TooManyTracks { .. } => Error::App(4),
            Self::TooManyBroadcasts => Error::App(5),
            Self::PublishFailed(_) => Error::App(6),
            Self::Overloaded => Error::App(7),
            Self::TooManySessions { .. } | Self::TooManyConnections { .. } => Error::App(8),
            Self::TokenInUse { .. } => Error::App(13),
            Self::Draining => Error::App(9),
            Self::InvalidSourcePriority(_) => Error::App(10),
            Self::InvalidParameter(_) => Error::App(11),
        }
    }
}
