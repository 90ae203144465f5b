//! Links with some of the relays of a DNS name: the driver of a [`PeerSelection`].

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trackmesh_auth::compute_hash;
use trackmesh_proto::dial::{AddressState, PeerSelection};
use trackmesh_service::log_limited;
use trackmesh_transport::read_clock;

use crate::config::{PeerConfig, RemoteAddress};
use crate::dialler::{PeerHandle, spawn_dialler};
use crate::relay::Relay;

/// The system's resolver does not report a time to live.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A silent or draining peer is noticed within the maximum. A new or closed link is noticed within the minimum.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// Moves traffic off a link before it closes.
const RETIRED_LINK_COST: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

/// The state of one name, for the admin API.
#[derive(Default)]
pub(crate) struct DiscoveryStatus {
    pub dialled_addresses: Vec<String>,
    /// Whether the relay has never had the `min_count` links that its start requires.
    pub is_starting: bool,
    pub missing_link_count: usize,
    pub warnings: Vec<String>,
}

/// The outcome of the lookups of one name.
#[derive(Clone, Default, Eq, PartialEq)]
struct Lookup {
    /// Those of the last success.
    addresses: Vec<SocketAddr>,
    error: Option<String>,
}

/// Links with `peer.count` relays of `peer.address`, until the result is dropped.
pub(crate) fn spawn_discovery(relay: &Arc<Relay>, peer: &PeerConfig, is_starting: bool) -> PeerHandle {
    let name = peer.address.0.clone();
    let is_starting = is_starting && peer.get_min_count() > 0;
    let status = watch::Sender::new(DiscoveryStatus { is_starting, ..DiscoveryStatus::default() });
    relay.discoveries.lock().push(status.subscribe());
    let (handle, mut peer) = PeerHandle::create(peer);
    let discovery = Discovery {
        selection: PeerSelection::new(compute_hash(relay.get_config().protocol.id.as_str())),
        relay: relay.clone(),
        peer: peer.clone(),
        status,
        diallers: FxHashMap::default(),
    };
    tokio::spawn(async move {
        let lookup = watch::Sender::default();
        tokio::select! {
            () = follow_name(&name, &lookup) => {}
            () = discovery.follow_links(&lookup) => {}
            _ = async { peer.wait_for(|_| false).await.map(drop) } => {}
        }
    });
    handle
}

async fn follow_name(name: &str, lookup: &watch::Sender<Lookup>) {
    loop {
        let result =
            lookup_host(name).await.map(Vec::from_iter).and_then(|addresses| match addresses.is_empty() {
                true => Err(io::Error::other("the name has no address")),
                false => Ok(addresses),
            });
        let previous = lookup.borrow().clone();
        let current = match result {
            Ok(addresses) => Lookup { addresses, error: None },
            Err(error) => Lookup { addresses: previous.addresses, error: Some(error.to_string()) },
        };
        if let Some(error) = current.error.as_ref().filter(|_| current.error != previous.error) {
            log_limited!(warn, 20, name, error, "cannot resolve a peer's name; keeping its last addresses");
        }
        let interval = if current.addresses.is_empty() { LOOKUP_RETRY_DELAY } else { LOOKUP_INTERVAL };
        lookup.send_replace(current);
        // Relays that start together do not move together.
        sleep(interval.mul_f64(1.0 - fastrand::f64() / 4.0)).await;
    }
}

struct Discovery {
    relay: Arc<Relay>,
    peer: watch::Receiver<PeerConfig>,
    selection: PeerSelection,
    status: watch::Sender<DiscoveryStatus>,
    diallers: FxHashMap<SocketAddr, PeerHandle>,
}

impl Discovery {
    async fn follow_links(mut self, lookup: &watch::Sender<Lookup>) {
        let (mut lookups, mut neighbours) = (lookup.subscribe(), self.relay.neighbours.subscribe());
        loop {
            let (Lookup { addresses, error }, peer) =
                (lookups.borrow_and_update().clone(), self.peer.borrow().clone());
            self.selection.set_addresses(addresses);
            self.selection.update_links(read_clock(), peer.get_count(), |address| {
                read_address_state(&self.relay, &address.to_string())
            });
            self.update_diallers(&peer);
            self.report_status(&peer, error);
            sleep(MIN_UPDATE_INTERVAL).await;
            let wait_for_change = async {
                tokio::select! {
                    _ = lookups.changed() => {}
                    _ = neighbours.changed() => {}
                }
            };
            let _ = timeout(MAX_UPDATE_INTERVAL - MIN_UPDATE_INTERVAL, wait_for_change).await;
        }
    }

    fn update_diallers(&mut self, peer: &PeerConfig) {
        let build_peer = |address: SocketAddr, cost| PeerConfig {
            address: RemoteAddress(address.to_string()),
            cost,
            count: None,
            min_count: None,
            ..peer.clone()
        };
        let mut previous = std::mem::take(&mut self.diallers);
        for address in self.selection.iter_dialled() {
            let peer = build_peer(address, peer.cost);
            let handle = previous.remove(&address).unwrap_or_else(|| spawn_dialler(&self.relay, &peer));
            handle.update_peer(&peer);
            self.diallers.insert(address, handle);
        }
        for (address, handle) in previous {
            handle.update_peer(&build_peer(address, Some(RETIRED_LINK_COST)));
        }
    }

    fn report_status(&self, peer: &PeerConfig, lookup_error: Option<String>) {
        let (name, link_count) = (&peer.address.0, self.selection.count_links());
        let expected_count = self.selection.count_candidates().clamp(peer.get_min_count(), peer.get_count());
        let shortage = (link_count < expected_count)
            .then(|| format!("{link_count} of the {expected_count} expected links with {name} are up"));
        let lookup_error = lookup_error.map(|error| format!("cannot resolve {name}: {error}"));
        self.status.send_modify(|status| {
            *status = DiscoveryStatus {
                dialled_addresses: self.selection.iter_dialled().map(|address| address.to_string()).collect(),
                is_starting: status.is_starting && link_count < peer.get_min_count(),
                missing_link_count: expected_count.saturating_sub(link_count),
                warnings: lookup_error.into_iter().chain(shortage).collect(),
            }
        });
    }
}

fn read_address_state(relay: &Relay, address: &str) -> AddressState {
    if relay.is_own_address(address) {
        return AddressState::Own;
    }
    let peer = relay.outages.get_peer(address);
    let peer = peer.filter(|peer| relay.driver.read_core(|core, _| core.has_lasting_link(peer)));
    peer.map_or(AddressState::Unlinked, AddressState::Linked)
}
