//! The claims of forgotten origins, which only explain to an operator why a path has no route.

use std::collections::VecDeque;

use super::Router;
use super::claims::MAX_CLAIMS;
use super::origin::Origin;
use super::upstream::FORGET_DELAY;
use crate::status::LostOrigin;
use crate::{Prefix, RelayId, Timestamp};

/// Bounds one search to about 0.1 ms.
const MAX_LOST_CLAIMS: usize = 8 * MAX_CLAIMS;

/// Each with its origin and the time at which that became unreachable, oldest first.
pub(super) type LostClaims = VecDeque<(Prefix, RelayId, Timestamp)>;

impl Router {
    pub(super) fn record_lost_claims(&mut self, now: Timestamp, origin: &Origin) {
        let Some(relay_id) = &origin.relay_id else { return };
        let lost_at = now.saturating_sub(FORGET_DELAY.max(self.timers.retention));
        let claims = &mut self.lost_claims;
        claims.extend(
            origin.claims.get_prefixes().iter().map(|claim| (claim.clone(), relay_id.clone(), lost_at)),
        );
        let expired_count =
            claims.partition_point(|(.., time)| *time + self.timers.tombstone_duration <= now);
        claims.drain(..expired_count.max(claims.len().saturating_sub(MAX_LOST_CLAIMS)));
    }

    /// Returns the last forgotten origin with a claim that overlaps `prefix`, if it was lost within `tombstone_duration`.
    pub fn find_lost_origin(&self, now: Timestamp, prefix: &Prefix) -> Option<LostOrigin> {
        let (claim, relay_id, lost_at) =
            self.lost_claims.iter().rfind(|(claim, ..)| claim.overlaps(prefix))?;
        (now < *lost_at + self.timers.tombstone_duration).then(|| LostOrigin {
            relay_id: relay_id.to_string(),
            claim: claim.to_string(),
            lost_ms: now.duration_since(*lost_at).as_millis() as u64,
        })
    }
}
