//! Identifiers and small enumerations that several layers share.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;
use std::sync::Arc;

use crate::limits::MAX_RELAY_ID_BYTES;

/// One session of an endpoint. An endpoint never reuses a value.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct SessionId(pub u64);

/// One publication of a path. The publisher picks it; it has no meaningful order.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Epoch(pub u64);

/// One relay process: a random non-zero incarnation number that it picks when it starts.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct OriginId(pub u64);

impl OriginId {
    /// An origin has 56 bits, so that it shares a [`crate::Scope`] with a class.
    pub const MAX: Self = Self((1 << 56) - 1);
}

/// Defines positions in a sequence: a count can be added to one, and two differ by a count.
macro_rules! define_counters {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
        pub struct $name(pub u64);

        impl Add<u64> for $name {
            type Output = Self;

            #[inline]
            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl AddAssign<u64> for $name {
            #[inline]
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl Sub for $name {
            type Output = u64;

            #[inline]
            fn sub(self, earlier: Self) -> u64 {
                self.0 - earlier.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_counters! {
    /// A record's index in its track, from 0.
    Seq;
    /// The sender's number for a track, the same on all its sessions.
    Alias;
    /// An edit's number in its direction, from 1.
    EditId;
    /// A fetch's number in its session and direction, from 1.
    FetchId;
}

impl Seq {
    pub const ZERO: Self = Self(0);
    /// The end of a range that has no bound.
    pub const MAX: Self = Self(u64::MAX);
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
#[non_exhaustive]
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
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Display for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// The index of a track in its store. It is reused after the track is freed.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct TrackId(pub u32);

impl TrackId {
    pub const MAX: Self = Self(u32::MAX);

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Why the tracks of a break cannot be named.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, strum::Display, strum::FromRepr, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
#[repr(u8)]
pub enum PrefixGapReason {
    /// An origin has not returned from the break.
    OriginLost = 0,
    /// An origin no longer has all its tombstones of the break.
    Expired = 1,
}

/// The role that a peer declares in `HELLO`.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::Display, strum::FromRepr)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum PeerKind {
    Relay = 0,
    Publisher = 1,
    /// A subscriber or a watcher.
    Subscriber = 2,
}

/// The `source_id` of an `OVERLOAD` that a relay sends to its own publishers, which must not learn of other sources.
pub const ANY_SOURCE_ID: u64 = 0;
