//! The order in which a subscriber prefers the epochs of a path, as far as the admin API shows it.

use std::cmp::Reverse;

use trackmesh_proto::status::TrackStatus;

/// The greatest is delivered.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Preference {
    pub is_live: bool,
    is_unended: bool,
    source_priority: u8,
    age_ms: Reverse<u64>,
}

impl From<&TrackStatus> for Preference {
    fn from(track: &TrackStatus) -> Self {
        Self {
            is_live: !track.is_ended && track.state == "live",
            is_unended: !track.is_ended,
            source_priority: track.source_priority,
            age_ms: Reverse(track.age_ms),
        }
    }
}
