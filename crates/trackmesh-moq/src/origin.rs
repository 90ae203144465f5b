//! The MoQ library's table of broadcasts, with its cache.

use std::time::Duration;

use moq_net::origin;

/// Returns an origin that caches at most about `cache_bytes` of groups.
pub(crate) fn spawn_origin(cache_bytes: u64) -> origin::Producer {
    let mut config = origin::Config::default();
    config.pool.resize(cache_bytes);
    // An updated route is another encoder here, and never a transient path through a cluster.
    config.update_hold = Duration::ZERO;
    moq_tokio::origin::spawn_config(config)
}
