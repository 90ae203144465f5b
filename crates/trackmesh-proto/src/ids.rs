//! Identifiers and small enumerations that several layers share.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use crate::limits::MAX_RELAY_ID_BYTES;

/// One session of an endpoint. An endpoint never reuses a value.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct SessionId(pub u64);

/// One publication of a path. The publisher picks it at random; it has no meaningful order (D10).
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Epoch(pub u64);

/// One relay process: a random non-zero incarnation number that it picks when it starts.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct OriginId(pub u64);

impl OriginId {
    /// The origin of an interest that applies to every origin.
    pub const ANY: Self = Self(0);

    /// Returns whether this is `other` or [`Self::ANY`].
    pub(crate) fn matches(self, other: Self) -> bool {
        self == Self::ANY || self == other
    }
}

/// A relay's configured name: ASCII letters, digits, `-`, `_` and `.`.
#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct RelayId(Arc<str>);

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("relay id {id:?} must have 1 to {MAX_RELAY_ID_BYTES} ASCII letters, digits, `-`, `_` or `.`")]
pub struct RelayIdError {
    id: String,
}

impl RelayId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for RelayId {
    type Err = RelayIdError;

    fn from_str(id: &str) -> Result<Self, RelayIdError> {
        let is_valid = (1..=MAX_RELAY_ID_BYTES).contains(&id.len())
            && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_valid { Ok(Self(id.into())) } else { Err(RelayIdError { id: id.into() }) }
    }
}

/// Why records were not delivered.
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
#[repr(u8)]
pub enum GapReason {
    /// The publisher no longer retains the records.
    Expired = 0,
    /// The publisher has gone, and its origin does not have the records.
    PublisherLost = 1,
    /// A session lagged by `max_lag` and skipped to the newest group (D11).
    Overload = 2,
    /// The open group exceeded `max_group_bytes`, so it could not be joined (D1).
    GroupTooLarge = 3,
}

impl fmt::Display for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Display for OriginId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::ANY { formatter.write_str("*") } else { write!(formatter, "{:016x}", self.0) }
    }
}

impl fmt::Display for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
