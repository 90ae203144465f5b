//! The MoQ library's table of broadcasts, with its cache.

use std::time::Duration;

use moq_net::cache::Pool;
use moq_net::{Hop, broadcast, origin};

/// How late an encoder's group may be before it is skipped. QUIC's backoff can double a break of one retention.
pub(crate) const MAX_RECOVERY_AGE: Duration = Duration::from_secs(20);

/// Returns an origin that caches its groups in `pool`. All origins of a gateway have the same `hop`, so
/// that none accepts an announcement of another from a client.
pub(crate) fn spawn_origin(hop: Hop, pool: Pool) -> origin::Producer {
    let mut config = origin::Config::default();
    config.hop = hop;
    // A version that carries no max age would otherwise limit the recovery from a break to 5 s.
    config.default_max_age = MAX_RECOVERY_AGE;
    config.pool = pool;
    // An updated route is another encoder here, and never a transient path through a cluster.
    config.update_hold = Duration::ZERO;
    moq_tokio::origin::spawn_config(config)
}

/// Resolves `name` to a broadcast that shares no track with the one that earlier requests have received.
pub(crate) async fn resolve_again(
    origin: &origin::Producer,
    name: &str,
) -> moq_net::Result<broadcast::Consumer> {
    // The MoQ library starts a new broadcast whenever another publisher has the best route, as a local one does.
    let hops = vec![Hop::random()].try_into().expect("one hop is a valid route");
    let placeholder = origin.publish(name, origin::Route::default().with_hops(hops))?;
    origin.consume().request_broadcast(name).await?;
    placeholder.close();
    origin.consume().request_broadcast(name).await
}
