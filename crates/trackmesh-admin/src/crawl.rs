//! Finds every relay that is linked with some given ones, and reads its end of each link.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use trackmesh_proto::status::SessionStatus;

use crate::client::{AdminAddress, AdminClient, AdminError};
use crate::links::LinkStatus;

const MAX_CONCURRENT_REQUESTS: usize = 64;

/// What an endpoint of the admin API says about one peer.
pub(crate) trait LinkEnd: DeserializeOwned {
    const ENDPOINT: &str;

    /// Returns the peer's id, unless it is a client.
    fn get_relay_id(&self) -> Option<&String>;
    fn get_admin_address(&self) -> Option<&String>;
}

impl LinkEnd for SessionStatus {
    const ENDPOINT: &str = "/v1/sessions";

    fn get_relay_id(&self) -> Option<&String> {
        (self.kind == "relay").then_some(&self.peer)
    }

    fn get_admin_address(&self) -> Option<&String> {
        Some(&self.admin_address)
    }
}

impl LinkEnd for LinkStatus {
    const ENDPOINT: &str = "/v1/links";

    fn get_relay_id(&self) -> Option<&String> {
        Some(&self.peer)
    }

    fn get_admin_address(&self) -> Option<&String> {
        self.admin_address.as_ref()
    }
}

pub(crate) struct Crawler<'a, T> {
    client: &'a AdminClient,
    pub relays: BTreeMap<String, RelaySnapshot<T>>,
    /// The error for each relay id or address that could not be read.
    pub unreachable: BTreeMap<String, String>,
}

pub(crate) struct RelaySnapshot<T> {
    pub address: AdminAddress,
    /// By peer.
    pub links: BTreeMap<String, T>,
}

impl<'a, T: LinkEnd> Crawler<'a, T> {
    pub async fn discover_relays(client: &'a AdminClient, addresses: &[AdminAddress]) -> Self {
        let mut crawler = Self { client, relays: BTreeMap::new(), unreachable: BTreeMap::new() };
        let requests = addresses.iter().map(async |address| {
            (address.to_string(), client.get_relay(address).await.map(|relay| (relay.id, address.clone())))
        });
        let mut frontier: BTreeMap<_, _> = crawler.send_requests(requests).await.into_values().collect();
        while !frontier.is_empty() {
            crawler.read_links(frontier.clone()).await;
            let Self { relays, unreachable, .. } = &crawler;
            let links = frontier.keys().filter_map(|id| relays.get(id)).flat_map(|relay| &relay.links);
            let new_peers: BTreeMap<String, String> = links
                .filter(|(peer, _)| !relays.contains_key(*peer) && !unreachable.contains_key(*peer))
                .filter_map(|(peer, link)| Some((peer.clone(), link.get_admin_address()?.clone())))
                .collect();
            let requests = new_peers
                .into_iter()
                .map(async |(peer, address)| (peer.clone(), client.locate_peer(&peer, &address).await));
            frontier = crawler.send_requests(requests).await;
        }
        crawler
    }

    /// Replaces the snapshot of each relay in `addresses`.
    pub async fn read_links(&mut self, addresses: BTreeMap<String, AdminAddress>) {
        let client = self.client;
        let requests = addresses.into_iter().map(async |(id, address)| {
            let links = client.get_json::<Vec<T>>(&address, T::ENDPOINT).await.map(|ends| {
                ends.into_iter().filter_map(|end| Some((end.get_relay_id()?.clone(), end))).collect()
            });
            (id, links.map(|links| RelaySnapshot { address, links }))
        });
        let snapshots = self.send_requests(requests).await;
        self.relays.extend(snapshots);
    }

    /// Returns the answers by relay, and records each relay that failed as unreachable.
    async fn send_requests<A>(
        &mut self,
        requests: impl Iterator<Item: Future<Output = (String, Result<A, AdminError>)>>,
    ) -> BTreeMap<String, A> {
        let mut results = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut answers = BTreeMap::new();
        while let Some((relay, result)) = results.next().await {
            match result {
                Ok(answer) => {
                    answers.insert(relay, answer);
                }
                Err(error) => {
                    self.relays.remove(&relay);
                    self.unreachable.insert(relay, error.to_string());
                }
            }
        }
        answers
    }
}
