//! `GET /v1/targets`: the relays or the gateways of the mesh, for Prometheus's HTTP service discovery.
//!
//! A host that has failed stays a target, so that its scrapes fail and raise an alert. One that was drained does not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::api::{RelayState, check_readiness};
use crate::client::{AdminAddress, AdminClient};
use crate::configuration::ConfigurationStatus;
use crate::crawl::{Crawler, LinkEnd};
use crate::links::LinkStatus;

/// How long the result of a crawl answers further requests.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd)]
#[serde(rename_all = "lowercase")]
enum Kind {
    #[default]
    Relay,
    Gateway,
}

/// Relays and gateways have different names in their certificates, and so need separate scrape jobs.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TargetQuery {
    #[serde(default)]
    kind: Kind,
}

type Labels = BTreeMap<&'static str, String>;

#[derive(Serialize)]
pub(crate) struct TargetGroup {
    targets: [String; 1],
    labels: Labels,
}

/// The last crawl. Its lock allows one crawl at a time.
#[derive(Clone, Default)]
pub(crate) struct TargetCache(Arc<Mutex<Crawl>>);

#[derive(Default)]
struct Crawl {
    expires_at: Option<Instant>,
    token: Option<String>,
    targets: BTreeMap<(Kind, AdminAddress), Labels>,
}

/// A link without its traffic, which takes a scan of the tracks.
#[derive(Deserialize)]
struct Peer(LinkStatus);

impl LinkEnd for Peer {
    const ENDPOINT: &str = LinkStatus::ENDPOINT;
    const INCLUSION: &str = "peers";
    const IS_FOR_TARGETS: bool = true;

    fn get_relay_id(&self) -> Option<&String> {
        Some(&self.0.peer)
    }

    fn get_admin_address(&self) -> Option<&String> {
        self.0.admin_address.as_ref().or(self.0.last_admin_address.as_ref().filter(|_| !self.0.is_drained))
    }
}

/// Reads each relay with the caller's token. Prometheus keeps its targets while this fails.
pub(crate) async fn list_targets(
    State(relay): RelayState,
    Extension(own_address): Extension<AdminAddress>,
    Extension(cache): Extension<TargetCache>,
    Query(query): Query<TargetQuery>,
    headers: HeaderMap,
) -> Result<Json<Vec<TargetGroup>>, (StatusCode, String)> {
    check_readiness(&*relay)
        .map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}")))?;
    let (client, mut crawl) = (AdminClient::from_request(&*relay, &headers), cache.0.lock().await);
    if crawl.token != client.token || crawl.expires_at.is_none_or(|time| time <= Instant::now()) {
        let mut targets =
            find_targets(&client, own_address).await.map_err(|error| (StatusCode::BAD_GATEWAY, error))?;
        // A target with other labels would be another series.
        for (key, labels) in &mut targets {
            crawl.targets.remove(key).into_iter().flatten().for_each(|(name, value)| {
                labels.entry(name).or_insert(value);
            });
        }
        *crawl = Crawl { expires_at: Some(Instant::now() + CACHE_LIFETIME), token: client.token, targets };
    }
    let targets = crawl.targets.iter().filter(|((kind, _), _)| *kind == query.kind);
    let build_group = |((_, address), labels): (&(Kind, AdminAddress), &Labels)| {
        let scheme = ("__scheme__", address.get_scheme().into());
        TargetGroup {
            targets: [address.get_authority().into()],
            labels: labels.clone().into_iter().chain([scheme]).collect(),
        }
    };
    Ok(Json(targets.map(build_group).collect()))
}

async fn find_targets(
    client: &AdminClient,
    own_address: AdminAddress,
) -> Result<BTreeMap<(Kind, AdminAddress), Labels>, String> {
    let mut crawler = Crawler::<Peer>::discover_relays(client, std::slice::from_ref(&own_address)).await;
    if let Some(error) = crawler.unreachable.remove(&own_address.to_string()) {
        return Err(error);
    }
    let mut targets = BTreeMap::new();
    for relay in crawler.relays.values() {
        let peers = relay.links.iter().filter(|(id, _)| !crawler.relays.contains_key(*id));
        for (id, address) in
            peers.filter_map(|(id, peer)| Some((id, peer.get_admin_address()?.parse().ok()?)))
        {
            targets.insert((Kind::Relay, address), build_labels(Some(id), None));
        }
    }
    for (id, relay) in &crawler.relays {
        let address = relay.status.admin_address.parse().unwrap_or_else(|_| relay.address.clone());
        targets.insert((Kind::Relay, address), build_labels(Some(id), relay.status.configuration.as_ref()));
    }
    for (address, status) in crawler.read_gateways().await {
        let configuration = status.and_then(|status| status.configuration);
        targets.insert((Kind::Gateway, address), build_labels(None, configuration.as_ref()));
    }
    Ok(targets)
}

fn build_labels(id: Option<&String>, configuration: Option<&ConfigurationStatus>) -> Labels {
    let labels = [
        ("__meta_trackmesh_id", id.cloned()),
        ("__meta_trackmesh_role", configuration.map(|configuration| configuration.role.clone())),
        ("__meta_trackmesh_group", configuration.map(|configuration| configuration.get_group().into())),
    ];
    labels.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}
