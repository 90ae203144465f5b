//! Finds every relay that is linked with some given ones, and reads its end of each link.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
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
    /// Every address that has been given or reported for each relay id.
    known_addresses: BTreeMap<String, BTreeSet<AdminAddress>>,
}

pub(crate) struct RelaySnapshot<T> {
    pub address: AdminAddress,
    /// By peer.
    pub links: BTreeMap<String, T>,
}

impl<'a, T: LinkEnd> Crawler<'a, T> {
    pub async fn discover_relays(client: &'a AdminClient, addresses: &[AdminAddress]) -> Self {
        let (relays, unreachable, known_addresses) = Default::default();
        let mut crawler = Self { client, relays, unreachable, known_addresses };
        let requests = addresses.iter().map(async |address| {
            (address.to_string(), client.get_relay(address).await.map(|relay| (relay.id, address.clone())))
        });
        let mut frontier = BTreeMap::new();
        for (id, address) in crawler.send_requests(requests).await.into_values() {
            crawler.known_addresses.entry(id.clone()).or_default().insert(address.clone());
            frontier.insert(id, address);
        }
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
        crawler.remove_shared_ids().await;
        crawler
    }

    /// Records each id with which two processes answer as unreachable, because their links cannot be told apart.
    async fn remove_shared_ids(&mut self) {
        let (client, known_addresses) = (self.client, std::mem::take(&mut self.known_addresses));
        let candidates = known_addresses.into_iter().filter(|(_, addresses)| addresses.len() > 1);
        let requests = candidates.map(async |(id, addresses)| {
            let answers = join_all(addresses.iter().map(|address| client.get_relay(address))).await;
            let processes =
                BTreeMap::from_iter(answers.into_iter().zip(&addresses).filter_map(|(answer, address)| {
                    Some((answer.ok().filter(|relay| relay.id == id)?.incarnation?, address.to_string()))
                }));
            (id, Ok(Vec::from_iter(processes.into_values())))
        });
        for (id, addresses) in self.send_requests(requests).await {
            if addresses.len() > 1 {
                self.relays.remove(&id);
                let error = format!("the relays at {} have the same id; rename one", addresses.join(" and "));
                self.unreachable.insert(id, error);
            }
        }
    }

    /// Replaces the snapshot of each relay in `addresses`.
    pub async fn read_links(&mut self, addresses: BTreeMap<String, AdminAddress>) {
        let client = self.client;
        let requests = addresses.into_iter().map(async |(id, address)| {
            (id, client.get_json::<Vec<T>>(&address, T::ENDPOINT).await.map(|ends| (address, ends)))
        });
        for (id, (address, ends)) in self.send_requests(requests).await {
            let mut links = BTreeMap::new();
            for (peer, end) in ends.into_iter().filter_map(|end| Some((end.get_relay_id()?.clone(), end))) {
                let peer_address: Option<AdminAddress> =
                    end.get_admin_address().and_then(|text| text.parse().ok());
                self.known_addresses.entry(peer.clone()).or_default().extend(peer_address);
                links.insert(peer, end);
            }
            self.relays.insert(id, RelaySnapshot { address, links });
        }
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
