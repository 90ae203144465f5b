//! Why a session closed: one enumeration for the wire, logs, metrics and the admin API.

use std::time::Duration;

use crate::EditError;
use crate::wire::WireError;

/// The name of a close reason. `Display` gives the snake-case name, such as `nested_prefix`.
#[derive(
    Clone,
    Copy,
    Debug,
    Eq,
    Hash,
    Ord,
    PartialEq,
    PartialOrd,
    strum::Display,
    strum::FromRepr,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
#[repr(u8)]
pub enum CloseCode {
    /// The endpoint has finished with the session.
    Shutdown = 0,
    /// The transport failed or ended without `CLOSE`.
    ConnectionLost = 1,
    MalformedMessage = 2,
    /// A well-formed message that is invalid in the session's state.
    ProtocolViolation = 3,
    UnsupportedVersion = 4,
    MessageTooLarge = 5,
    UnknownPrefix = 6,
    NestedPrefix = 7,
    MalformedPath = 8,
    EditOutOfOrder = 9,
    MarkerOutOfOrder = 10,
    /// The token or certificate is missing or invalid.
    Unauthenticated = 11,
    /// A prefix or track is outside the client's grant.
    Unauthorized = 12,
    TokenExpired = 13,
    /// The peer claims a relay id that its certificate does not name.
    IdentityMismatch = 14,
    HandshakeTimeout = 15,
    /// Nothing arrived within the close timeout (L1).
    ReceiveTimeout = 16,
    /// The peer read nothing within the close timeout, with bytes outstanding (L1).
    SendTimeout = 17,
    /// This process was paused for longer than the close timeout (L2).
    LocalStall = 18,
    /// Another session links the same two relay processes. The dialler waits until that one closes.
    DuplicateSession = 19,
    /// The relay dialled its own listener.
    SelfDial = 20,
    /// The relay is shutting down.
    Draining = 21,
    TooManySessions = 22,
    TooManyPrefixes = 23,
    TooManyRoutes = 24,
    TooManyFetches = 25,
    EditRateExceeded = 26,
    /// The origin caches too many epochs of a path. The client redials.
    TooManyEpochs = 27,
    /// The peer sent a code that this version does not know.
    Unknown = 28,
    /// The relay has no CPU time for a further subscriber (L9). The client uses another, and redials later.
    Overloaded = 29,
}

impl CloseCode {
    /// Returns whether the peer made no progress (L1).
    pub fn is_timeout(self) -> bool {
        matches!(self, Self::HandshakeTimeout | Self::ReceiveTimeout | Self::SendTimeout)
    }

    /// Returns whether the client's own request caused the close, so reconnecting would repeat it.
    pub fn is_refusal(self) -> bool {
        use CloseCode::*;
        matches!(
            self,
            UnsupportedVersion
                | UnknownPrefix
                | NestedPrefix
                | MalformedPath
                | Unauthenticated
                | Unauthorized
                | TokenExpired
                | TooManyPrefixes
                | TooManyRoutes
                | EditRateExceeded
        )
    }
}

/// A close code with a description of the values involved.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("{code}: {detail}")]
#[non_exhaustive]
pub struct CloseReason {
    pub code: CloseCode,
    pub detail: String,
    /// How long the client waits before it dials the relay again, unless it loses its other session.
    pub retry_after: Option<Duration>,
}

impl CloseReason {
    pub fn new(code: CloseCode, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into(), retry_after: None }
    }

    #[must_use]
    pub fn with_retry_after(self, retry_after: Option<Duration>) -> Self {
        Self { retry_after, ..self }
    }

    #[cold]
    /// Returns the error for a message that the peer's kind may not send.
    pub fn unexpected_message(name: impl Into<&'static str>) -> Self {
        Self::violation(format!("{} is invalid on this session", name.into()))
    }

    pub fn violation(detail: impl Into<String>) -> Self {
        Self::new(CloseCode::ProtocolViolation, detail)
    }
}

impl From<EditError> for CloseReason {
    fn from(error: EditError) -> Self {
        let code = match error {
            EditError::UnknownPrefix { .. } => CloseCode::UnknownPrefix,
            EditError::NestedPrefix { .. } => CloseCode::NestedPrefix,
        };
        Self::new(code, error.to_string())
    }
}

impl From<WireError> for CloseReason {
    fn from(error: WireError) -> Self {
        let code = match error {
            WireError::Path(_) => CloseCode::MalformedPath,
            WireError::MessageTooLarge { .. } => CloseCode::MessageTooLarge,
            WireError::UnsupportedVersion { .. } => CloseCode::UnsupportedVersion,
            _ => CloseCode::MalformedMessage,
        };
        Self::new(code, error.to_string())
    }
}
