//! Telling the operator that a cache holds less than one retention.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;
use trackmesh_engine::CacheShortfall;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Polls `find_shortfall`, and logs a warning once a minute while it has a value. `setting` is
/// what the operator must raise.
pub async fn monitor_cache(setting: &str, find_shortfall: impl Fn() -> Option<CacheShortfall>) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Some(CacheShortfall { cached_duration, retention, cache_bytes, .. }) = find_shortfall() {
            tracing::warn!(
                cached_ms = cached_duration.as_millis() as u64,
                retention_ms = retention.as_millis() as u64,
                cache_bytes,
                "the cache holds less than one retention, so a break can lose frames; raise `{setting}`"
            );
            sleep(WARNING_INTERVAL).await;
        }
    }
}
