//! The conditions under which a publisher keeps running, but its operator must act.

use super::PublisherCore;
use crate::{CacheShortfall, Path, Scope, Timestamp};

/// What keeps the frames of a publisher from being delivered, or from surviving a break.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct PublisherHealth {
    /// The track that a relay's deny list has most recently withheld, if any ever was.
    pub last_denied_track: Option<Path>,
    /// Whether there are running tracks, and each is denied now.
    pub are_all_tracks_denied: bool,
    pub cache_shortfall: Option<CacheShortfall>,
}

impl PublisherCore {
    pub fn get_health(&self, now: Timestamp) -> PublisherHealth {
        let (publisher, store) = (&self.0.role, self.0.role.get_tracks());
        let mut ids = store.get_index().iter_range(Scope::ANY, Path::root().to_range());
        PublisherHealth {
            last_denied_track: publisher.last_denied_path.clone(),
            are_all_tracks_denied: publisher.last_denied_path.is_some()
                && publisher.running_track_count > 0
                && ids.all(|id| store[id].is_ended || store[id].is_denied),
            cache_shortfall: store.find_shortfall(&self.0.node.context, now),
        }
    }
}
