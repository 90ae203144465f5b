//! Starts tracks in the past, at a group that `SEEK` finds (D10).

use std::time::Duration;

use crate::Timestamp;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::Track;

/// It exceeds any cache, and keeps the age of a `SEEK` within the range of the wire.
const MAX_REWIND: Duration = Duration::from_secs(1 << 32);

/// How long before its coverage a track starts. Zero is its newest group.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rewind(pub Duration);

impl Rewind {
    pub fn new(duration: Duration) -> Self {
        Self(duration.min(MAX_REWIND))
    }

    /// A backup that is held, and a track that has stopped, have no past to replay.
    pub fn applies_to(self, track: &Track, availability: Availability) -> bool {
        !self.0.is_zero()
            && track.join.group > 0
            && !track.is_ended
            && matches!(availability, Availability::Live | Availability::Stalled)
    }

    /// Returns whether a track starts at its oldest retained group without a gap. It does not once
    /// groups from after `covered_since` may have expired too (P4).
    pub fn accepts_oldest_group(self, context: &Context, covered_since: Timestamp) -> bool {
        !self.0.is_zero() && context.now < covered_since + context.timers.retention / 2
    }
}
