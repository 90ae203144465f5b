//! The limits that several parts of the gateway apply.

use std::time::Duration;

/// Live broadcasts of one session. An encoder has one for each camera.
pub(crate) const MAX_BROADCASTS: usize = 1024;
/// Live tracks of one broadcast. A hang catalog has at most 64 renditions.
pub(crate) const MAX_TRACKS: usize = 256;
/// Bounds parsing time and memory. A catalog of 64 renditions takes about 100 KiB.
pub(crate) const MAX_CATALOG_BYTES: usize = 1 << 20;
/// The media that an encoder sends again after the longest outage that its tracks outlast: QUIC's idle timeout of 10 s,
/// and the time to reconnect.
pub(crate) const MAX_OVERLAP_DURATION: Duration = Duration::from_secs(16);
const MIN_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the time for which a viewer with `max_age` is still sent a group once a later one has begun.
pub(crate) fn clamp_delivery_timeout(max_age: Duration) -> Duration {
    max_age.clamp(MIN_DELIVERY_TIMEOUT, MAX_DELIVERY_TIMEOUT)
}
