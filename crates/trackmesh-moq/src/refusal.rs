//! Why the gateway closes one MoQ session.

use moq_net::Error;
use trackmesh::{CloseCode, CloseReason, PathError, Prefix};

use crate::ingest::{MAX_BROADCASTS, MAX_CATALOG_BYTES, MAX_TRACKS};

/// `Display` begins with the reason's name. The client receives the code of [`Self::to_wire_error`].
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(transparent)]
    Unauthorized(#[from] CloseReason),
    #[error("malformed_catalog: {0}")]
    MalformedCatalog(serde_json::Error),
    #[error("catalog_too_large: catalog has {byte_count} bytes, the limit is {MAX_CATALOG_BYTES}")]
    CatalogTooLarge { byte_count: usize },
    #[error("malformed_path: {0}")]
    MalformedPath(#[from] PathError),
    #[error("too_many_tracks: broadcast {broadcast} exceeds the limit of {MAX_TRACKS} tracks")]
    TooManyTracks { broadcast: Prefix },
    #[error("too_many_broadcasts: the session exceeds the limit of {MAX_BROADCASTS} broadcasts")]
    TooManyBroadcasts,
    #[error("publish_failed: {0}")]
    PublishFailed(#[from] trackmesh::Error),
}

impl Refusal {
    pub(crate) fn from_close_code(code: CloseCode, detail: impl Into<String>) -> Self {
        Self::Unauthorized(CloseReason::new(code, detail))
    }

    pub(crate) fn to_wire_error(&self) -> Error {
        match self {
            Self::Unauthorized(_) => Error::Unauthorized,
            Self::MalformedCatalog(_) => Error::App(1),
            Self::CatalogTooLarge { .. } => Error::App(2),
            Self::MalformedPath(_) => Error::App(3),
            Self::TooManyTracks { .. } => Error::App(4),
            Self::TooManyBroadcasts => Error::App(5),
            Self::PublishFailed(_) => Error::App(6),
        }
    }
}
