//! Reads the distribution tree of one track. Only the relays in the tree are asked.

use std::collections::HashMap;

use futures_util::{StreamExt, stream};
use serde::Serialize;
use trackmesh::Path;
use trackmesh_proto::status::OriginStatus;

use super::Dashboard;

const MAX_CONCURRENT_REQUESTS: usize = 32;

/// A relay that receives the track.
#[derive(Serialize)]
pub(super) struct TreeNode {
    relay: usize,
    /// The relay that sends the track here; `None` at the publisher's relay.
    parent: Option<usize>,
    subscriber_count: usize,
}

/// Descends from `origins`, one level at a time. A parent precedes its children in the result.
pub(super) async fn read_tree(
    dashboard: &Dashboard,
    track: &Path,
    origins: &[OriginStatus],
) -> Vec<TreeNode> {
    let indexes: HashMap<&str, usize> =
        dashboard.layout.relays.iter().map(|relay| &*relay.id).zip(0..).collect();
    let find_relay = |id: &str| indexes.get(id).copied();
    let mut is_in_tree = vec![false; indexes.len()];
    let mut nodes = Vec::new();
    let mut level: Vec<_> =
        origins.iter().filter_map(|origin| Some((find_relay(&origin.relay_id)?, None))).collect();
    while !level.is_empty() {
        let requests = std::mem::take(&mut level).into_iter().map(|(relay, parent)| async move {
            (relay, parent, dashboard.client.find_track(&dashboard.get_admin_address(relay), track).await)
        });
        let mut answers = stream::iter(requests).buffered(MAX_CONCURRENT_REQUESTS);
        while let Some((relay, parent, answer)) = answers.next().await {
            let Ok(Some(status)) = answer else { continue };
            // A claim may be too wide, so an origin is a root only if a client sends it the track.
            if is_in_tree[relay] || !status.upstreams.iter().any(|route| find_relay(&route.peer) == parent) {
                continue;
            }
            is_in_tree[relay] = true;
            let children: Vec<_> =
                status.downstreams.iter().filter_map(|route| find_relay(&route.peer)).collect();
            nodes.push(TreeNode {
                relay,
                parent,
                subscriber_count: status.downstreams.len() - children.len(),
            });
            level.extend(children.into_iter().map(|child| (child, Some(relay))));
        }
    }
    nodes
}
