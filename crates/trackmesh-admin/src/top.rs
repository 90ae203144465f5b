//! Crawls a running mesh, and ranks its links by bit rate and by lag.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::client::{AdminAddress, AdminClient};
use crate::crawl::Crawler;
use crate::links::{LinkState, LinkStatus};

/// Each direction of a link is ranked by the `outbound` figures of its sender.
#[derive(Clone, Debug, Serialize)]
pub struct Ranking {
    pub relay_count: usize,
    /// The highest bit rates.
    pub fullest: Vec<MeshLink>,
    /// Silent links, then the longest lags. It omits links without lag.
    pub slowest: Vec<MeshLink>,
    /// Every link that is down, unless its peer was drained or has linked with other relays.
    pub down: Vec<MeshLink>,
    /// The error for each relay id or address that could not be read.
    pub unreachable: BTreeMap<String, String>,
}

/// A link as `relay` reports it.
#[derive(Clone, Debug, Serialize)]
pub struct MeshLink {
    pub relay: String,
    #[serde(flatten)]
    pub link: LinkStatus,
}

/// Reads every relay that is connected to one of `addresses`, and keeps `link_count` links in each ranking.
pub async fn rank_links(client: &AdminClient, addresses: &[AdminAddress], link_count: usize) -> Ranking {
    let Crawler { relays, unreachable, .. } = Crawler::discover_relays(client, addresses).await;
    let ids = BTreeSet::from_iter(relays.keys().cloned());
    let (mut down, mut open): (Vec<_>, Vec<_>) = relays
        .into_iter()
        .flat_map(|(id, relay)| {
            relay.links.into_values().map(move |link| MeshLink { relay: id.clone(), link })
        })
        .partition(|entry| entry.link.state == LinkState::Down);
    // If a link between two live relays should exist, the end that dials lists it.
    down.retain(|MeshLink { link, .. }| {
        !link.is_drained && (link.redial_address.is_some() || !ids.contains(&link.peer))
    });
    open.sort_by_key(|entry| Reverse(entry.link.outbound.bits_per_second));
    let fullest = open.iter().take(link_count).cloned().collect();
    open.retain(|entry| entry.link.state == LinkState::Silent || entry.link.outbound.lag_ms > 0);
    open.sort_by_key(|entry| (entry.link.state != LinkState::Silent, Reverse(entry.link.outbound.lag_ms)));
    open.truncate(link_count);
    Ranking { relay_count: ids.len(), fullest, slowest: open, down, unreachable }
}
