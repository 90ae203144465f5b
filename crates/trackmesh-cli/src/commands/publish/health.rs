//! Reports denied tracks, and a cache that is too small.

use std::time::Duration;

use trackmesh::{Error, Publisher};
use trackmesh_service::monitor_cache;

const DENIAL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Logs warnings. Unless the input `may_add_tracks`, returns an error once every running track is denied.
pub async fn monitor_health(publisher: &Publisher, may_add_tracks: bool) -> Error {
    tokio::select! {
        error = monitor_denials(publisher, may_add_tracks) => error,
        never = monitor_cache("--cache-bytes", || publisher.get_health().cache_shortfall) => match never {},
    }
}

async fn monitor_denials(publisher: &Publisher, may_add_tracks: bool) -> Error {
    let mut logged_track = None;
    loop {
        tokio::time::sleep(DENIAL_CHECK_INTERVAL).await;
        let health = publisher.get_health();
        match health.last_denied_track {
            Some(track) if health.are_all_tracks_denied && !may_add_tracks => {
                return Error::TrackDenied(track);
            }
            Some(track) if logged_track.as_ref() != Some(&track) => {
                tracing::warn!(track = track.as_str(), "the relay has denied a track; the others continue");
                logged_track = Some(track);
            }
            _ => {}
        }
    }
}
