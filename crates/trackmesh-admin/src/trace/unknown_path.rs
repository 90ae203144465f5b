//! Explains a path that no reachable origin publishes, so that only a misspelled one gets that answer.

use std::sync::Arc;

use trackmesh_proto::status::LostOrigin;

use super::{Branch, Diagnosis, RelaySnapshot, Tracer};
use crate::client::AdminAddress;

/// Bounds the origins below a prefix that are asked for its last record.
const MAX_FOLLOWED_ORIGINS: usize = 8;

impl Tracer<'_> {
    /// Returns a better answer than `branch` if the path is a prefix of tracks, or if its origin has been lost.
    /// `start` is the relay at `address`.
    pub(super) async fn explain_unknown_path(
        &mut self,
        address: &AdminAddress,
        start: &Arc<RelaySnapshot>,
        branch: Branch,
    ) -> Branch {
        // Only a watch finds the tracks that `start` does not carry. If it fails, `branch` is still true.
        if !start.origins.is_empty()
            && let Ok(listing) = self.client.get_listing(address, self.path).await
            && listing.track_count > 0
            && !listing.example_tracks.contains(self.path.as_str())
        {
            let tracks = Vec::from_iter(listing.example_tracks);
            return Branch {
                diagnosis: Diagnosis::Prefix { track_count: listing.track_count, tracks },
                ..branch
            };
        }
        if has_cause(&branch.diagnosis) {
            return branch;
        }
        for origin in start
            .origins
            .iter()
            .filter(|origin| !start.has_restarted(&origin.origin))
            .take(MAX_FOLLOWED_ORIGINS)
        {
            let branch = self.follow_origin(start.clone(), &origin.origin).await;
            if has_cause(&branch.diagnosis) {
                return branch;
            }
        }
        let Some(LostOrigin { relay_id: origin_relay, claim, lost_ms }) = start.lost_origin.clone() else {
            return branch;
        };
        Branch {
            diagnosis: Diagnosis::OriginLost { relay: start.id.clone(), origin_relay, claim, lost_ms },
            ..branch
        }
    }
}

fn has_cause(diagnosis: &Diagnosis) -> bool {
    !matches!(diagnosis, Diagnosis::Unclaimed { .. } | Diagnosis::NotPublished { idle_ms: None, .. })
}
