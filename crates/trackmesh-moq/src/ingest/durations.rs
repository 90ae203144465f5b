//! The durations that several parts of ingest share.

use std::time::Duration;

use crate::lite::Draft;
use crate::origin::MAX_RECOVERY_AGE;

/// How long past groups can be fetched: the age that hang encoders declare, on which HLS playlists rely.
pub(super) const CACHE_DURATION: Duration = Duration::from_secs(30);
/// After the MoQ session has closed, bounds the copying of its last groups, and then their delivery.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long tracks outlast a lost connection, or a session that has had `GOAWAY`. A stock client dials again within 1 s.
pub(super) const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// The age of the groups that the client sends at the subscription.
pub(super) const MAX_AGE: Duration = Duration::from_secs(5);
/// Bounds the time by which the end of a track follows its retraction, apart from the MoQ library's delay.
const TRACK_END_MARGIN: Duration = Duration::from_secs(5);

/// Returns how long a track has to end once it is retracted or removed.
pub(super) fn get_drain_timeout(version: moq_net::Version) -> Duration {
    match Draft::from_version(version).is_some_and(Draft::delays_track_end) {
        true => MAX_RECOVERY_AGE + TRACK_END_MARGIN,
        false => DRAIN_TIMEOUT,
    }
}
