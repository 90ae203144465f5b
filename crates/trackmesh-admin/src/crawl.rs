//! Finds every relay that is linked with some given ones, and reads its end of each link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use trackmesh_proto::status::SessionStatus;

use crate::api::{RelayReport, RelayStatus};
use crate::client::{AdminAddress, AdminClient, AdminError, check_peer_id, parse_reported_address};
use crate::gateway::GatewayStatus;
use crate::links::LinkStatus;

/// A request takes three round trips, so 2,000 relays at 250 ms take two turns of 750 ms.
const MAX_CONCURRENT_REQUESTS: usize = 1024;
/// A relay crawls on the thread that also runs its handshakes, which wait behind at most this many.
const MAX_CONCURRENT_TARGET_REQUESTS: usize = 256;
/// Bounds each request of a crawl that includes lost hosts, which may never answer.
const TARGET_TIMEOUT: Duration = Duration::from_secs(3);

/// What an endpoint of the admin API says about one peer.
pub(crate) trait LinkEnd: DeserializeOwned {
    const ENDPOINT: &str;
    /// The value of `include` with which `/v1/relay` has the same.
    const INCLUSION: &str;
    /// Whether the crawl also visits lost hosts.
    const IS_FOR_TARGETS: bool = false;

    /// Returns the peer's id, unless it is a client.
    fn get_relay_id(&self) -> Option<&String>;
    fn get_admin_address(&self) -> Option<&String>;
}

impl LinkEnd for SessionStatus {
    const ENDPOINT: &str = "/v1/sessions?relays_only=true";
    const INCLUSION: &str = "sessions";

    fn get_relay_id(&self) -> Option<&String> {
        (self.kind == "relay").then_some(&self.peer)
    }

    fn get_admin_address(&self) -> Option<&String> {
        Some(&self.admin_address)
    }
}

impl LinkEnd for LinkStatus {
    const ENDPOINT: &str = "/v1/links";
    const INCLUSION: &str = "links";

    fn get_relay_id(&self) -> Option<&String> {
        Some(&self.peer)
    }

    fn get_admin_address(&self) -> Option<&String> {
        self.admin_address.as_ref()
    }
}

pub(crate) struct Crawler<'a, T> {
    client: &'a AdminClient,
    max_concurrent_requests: usize,
    pub relays: BTreeMap<String, RelaySnapshot<T>>,
    /// The error for each relay id or address that could not be read.
    pub unreachable: BTreeMap<String, String>,
    /// Every address that has been given or reported for each relay id.
    known_addresses: BTreeMap<String, BTreeSet<AdminAddress>>,
    /// The given addresses at which a gateway answers.
    listed_gateways: BTreeSet<AdminAddress>,
}

pub(crate) struct RelaySnapshot<T> {
    pub address: AdminAddress,
    pub status: RelayStatus,
    /// By peer.
    pub links: BTreeMap<String, T>,
    /// Unlike `links`, it has both of two peers that share an id.
    peer_addresses: Vec<(String, AdminAddress)>,
}

impl<'a, T: LinkEnd> Crawler<'a, T> {
    /// Each relay is asked as soon as a neighbour has named it, so that a slow one delays only those behind it.
    pub async fn discover_relays(client: &'a AdminClient, addresses: &[AdminAddress]) -> Self {
        let (relays, unreachable, known_addresses, listed_gateways) = Default::default();
        let descriptor_limit = trackmesh_service::raise_descriptor_limit().unwrap_or(0) as usize;
        let max_count =
            if T::IS_FOR_TARGETS { MAX_CONCURRENT_TARGET_REQUESTS } else { MAX_CONCURRENT_REQUESTS };
        // A relay keeps a quarter of its descriptors free of sessions.
        let max_concurrent_requests = (descriptor_limit / 8).clamp(8, max_count);
        let mut crawler =
            Self { client, max_concurrent_requests, relays, unreachable, known_addresses, listed_gateways };
        crawler.read_listed_relays(addresses).await;
        let mut seen_ids = BTreeSet::from_iter(crawler.relays.keys().cloned());
        let mut queue = VecDeque::new();
        crawler.relays.values().for_each(|relay| relay.queue_peers(&mut seen_ids, &mut queue));
        let mut requests = FuturesUnordered::new();
        loop {
            let start_count = queue.len().min(max_concurrent_requests - requests.len());
            requests
                .extend(queue.drain(..start_count).map(|(id, address)| read_peer::<T>(client, id, address)));
            match requests.next().await {
                Some((_, Ok(relay))) => {
                    relay.queue_peers(&mut seen_ids, &mut queue);
                    crawler.insert_relay(relay);
                }
                Some((id, Err(error))) => _ = crawler.unreachable.insert(id, error.to_string()),
                None => break,
            }
        }
        crawler.remove_shared_ids().await;
        crawler
    }

    async fn read_listed_relays(&mut self, addresses: &[AdminAddress]) {
        let client = self.client;
        let requests = addresses.iter().cloned().map(|address| async move {
            let answer = match read_relay::<T>(client, address.clone()).await {
                Err(error) if error.is_other_server() => {
                    client.get_gateway(&address).await.map(|_| None).or(Err(error))
                }
                result => result.map(Some),
            };
            (address.to_string(), answer.map(|relay| (address, relay)))
        });
        for (address, relay) in self.send_requests(Vec::from_iter(requests)).await.into_values() {
            match relay {
                Some(relay) => self.insert_relay(relay),
                None => _ = self.listed_gateways.insert(address),
            }
        }
    }

    fn insert_relay(&mut self, mut relay: RelaySnapshot<T>) {
        self.known_addresses.entry(relay.status.id.clone()).or_default().insert(relay.address.clone());
        for (peer, address) in std::mem::take(&mut relay.peer_addresses) {
            self.known_addresses.entry(peer).or_default().insert(address);
        }
        self.relays.insert(relay.status.id.clone(), relay);
    }

    /// Reads the gateways that were given, and those that the relays name. An unreachable one has no status.
    pub async fn read_gateways(&mut self) -> Vec<(AdminAddress, Option<GatewayStatus>)> {
        let (client, mut addresses) = (self.client, std::mem::take(&mut self.listed_gateways));
        let links = self.relays.values().flat_map(|relay| &relay.status.gateways);
        let links = links.filter(|link| link.is_connected || T::IS_FOR_TARGETS);
        addresses.extend(links.filter_map(|link| link.admin_address.parse().ok()));
        let requests = addresses.iter().cloned().map(|address| async move {
            (
                format_gateway_name(&address),
                limit_duration::<T, _>(&address, client.get_gateway(&address)).await,
            )
        });
        let mut answers = self.send_requests(Vec::from_iter(requests)).await;
        addresses
            .into_iter()
            .map(|address| (address.clone(), answers.remove(&format_gateway_name(&address))))
            .collect()
    }

    /// Records each id with which two processes answer as unreachable, because their links cannot be told apart.
    async fn remove_shared_ids(&mut self) {
        let (client, known_addresses) = (self.client, std::mem::take(&mut self.known_addresses));
        let candidates = known_addresses.into_iter().filter(|(_, addresses)| addresses.len() > 1);
        let requests = candidates.map(|(id, addresses)| async move {
            let mut requests = Vec::new();
            for address in &addresses {
                requests.push(limit_duration::<T, _>(address, client.get_relay(address)));
            }
            let answers = join_all(requests).await;
            let processes =
                BTreeMap::from_iter(answers.into_iter().zip(&addresses).filter_map(|(answer, address)| {
                    Some((answer.ok().filter(|relay| relay.id == id)?.incarnation?, address.to_string()))
                }));
            (id, Ok(Vec::from_iter(processes.into_values())))
        });
        for (id, addresses) in self.send_requests(Vec::from_iter(requests)).await {
            if addresses.len() > 1 {
                self.relays.remove(&id);
                let error = format!("the relays at {} have the same id; rename one", addresses.join(" and "));
                self.unreachable.insert(id, error);
            }
        }
    }

    /// Replaces the links of each relay in `ids`.
    pub async fn read_links(&mut self, ids: BTreeSet<&String>) {
        let client = self.client;
        let requests = ids.into_iter().map(|id| {
            let (id, address) = (id.clone(), self.relays[id].address.clone());
            async move { (id, client.get_json(&address, T::ENDPOINT).await) }
        });
        for (id, ends) in self.send_requests(Vec::from_iter(requests)).await {
            self.relays.entry(id).and_modify(|relay| relay.links = index_links(ends));
        }
    }

    /// Returns the answers by relay, and records each relay that failed as unreachable.
    async fn send_requests<A>(
        &mut self,
        requests: Vec<impl Future<Output = (String, Result<A, AdminError>)>>,
    ) -> BTreeMap<String, A> {
        let mut results = stream::iter(requests).buffer_unordered(self.max_concurrent_requests);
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

impl<T: LinkEnd> RelaySnapshot<T> {
    /// Adds the id and the reported address of each peer that is not among `seen_ids`.
    fn queue_peers(&self, seen_ids: &mut BTreeSet<String>, queue: &mut VecDeque<(String, String)>) {
        for (peer, link) in &self.links {
            if let Some(address) = link.get_admin_address().filter(|_| seen_ids.insert(peer.clone())) {
                queue.push_back((peer.clone(), address.clone()));
            }
        }
    }
}

pub(crate) fn format_gateway_name(address: &AdminAddress) -> String {
    format!("gateway {}", address.get_authority())
}

async fn read_peer<T: LinkEnd>(
    client: &AdminClient,
    id: String,
    reported_address: String,
) -> (String, Result<RelaySnapshot<T>, AdminError>) {
    let read = async {
        let relay = read_relay(client, parse_reported_address(&reported_address)?).await?;
        check_peer_id(&id, &reported_address, &relay.status.id).map(|()| relay)
    };
    let result = read.await;
    (id, result)
}

async fn read_relay<T: LinkEnd>(
    client: &AdminClient,
    address: AdminAddress,
) -> Result<RelaySnapshot<T>, AdminError> {
    let target = format!("/v1/relay?include={}", T::INCLUSION);
    let RelayReport { status, included } =
        limit_duration::<T, _>(&address, client.get_json(&address, &target)).await?;
    let ends: Vec<T> = match included {
        Some(ends) => ends,
        None => client.get_json(&address, T::ENDPOINT).await?,
    };
    let peer_addresses = ends
        .iter()
        .filter_map(|end| Some((end.get_relay_id()?.clone(), end.get_admin_address()?.parse().ok()?)));
    Ok(RelaySnapshot { address, status, peer_addresses: peer_addresses.collect(), links: index_links(ends) })
}

fn index_links<T: LinkEnd>(ends: Vec<T>) -> BTreeMap<String, T> {
    ends.into_iter().filter_map(|end| Some((end.get_relay_id()?.clone(), end))).collect()
}

async fn limit_duration<T: LinkEnd, A>(
    address: &AdminAddress,
    request: impl Future<Output = Result<A, AdminError>>,
) -> Result<A, AdminError> {
    let result = timeout(if T::IS_FOR_TARGETS { TARGET_TIMEOUT } else { Duration::MAX }, request).await;
    result.map_err(|error| AdminError::new(&address.to_string(), error))?
}
