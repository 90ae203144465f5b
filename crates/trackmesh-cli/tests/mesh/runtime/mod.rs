//! The relay process: configuration, dialling, connection floods, reload and shutdown.

mod cache;
mod config;
mod connections;
mod dialling;
mod logging;
mod reload;
mod shutdown;
mod workers;

use crate::harness::Relay;

/// Returns the `[[peers]]` tables for relays and their link costs.
fn format_peers(peers: &[(&Relay, u32)]) -> String {
    let format_peer =
        |(relay, cost): &(&Relay, u32)| format!("[[peers]]\naddress = {:?}\ncost = {cost}\n", relay.address);
    peers.iter().map(format_peer).collect()
}

/// Returns whether `relay` sends any track to `peer`.
fn is_forwarding(relay: &Relay, peer: &str) -> bool {
    relay.find_session(peer).is_some_and(|session| session.outbound.route_count > 0)
}
