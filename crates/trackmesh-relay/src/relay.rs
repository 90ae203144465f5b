//! The state that the tasks of the main thread share.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{mpsc, watch};
use trackmesh_admin::GatewayRegistry;
use trackmesh_admin::configuration::ConfigurationStatus;
use trackmesh_admin::links::Outages;
use trackmesh_auth::{RelayTls, TokenVerifier};
use trackmesh_proto::status::Metrics;
use trackmesh_proto::{
    Authorizer, CloseReason, Grant, RelayConfig, RelayCore, RelayId, SessionId, Timestamp, TokenIdentity,
};
use trackmesh_service::log_limited;
use trackmesh_transport::{read_clock, read_cpu_limit};

use crate::config::{Config, PeerConfig};
use crate::discovery::DiscoveryStatus;
use crate::handshake_pool::HandshakePool;
use crate::io::IoDriver;

const MAX_QUEUED_ID_CONFLICTS: usize = 16;

pub(crate) struct Relay {
    pub driver: Arc<IoDriver>,
    /// The peer's relay id on each established link.
    pub neighbours: watch::Sender<FxHashMap<SessionId, String>>,
    /// Has one receiver for each session's connection, until that connection is closed.
    pub open_connections: watch::Sender<()>,
    pub outages: Outages,
    pub gateways: GatewayRegistry,
    /// One for each peer with a `count`, until its sender is dropped.
    pub discoveries: Mutex<Vec<watch::Receiver<DiscoveryStatus>>>,
    pub handshake_pool: HandshakePool,
    config: Arc<CurrentConfig>,
    pub bound_listen_address: SocketAddr,
    bound_admin_address: SocketAddr,
    /// The peer addresses whose last dial has reached this relay itself. They count as no peer.
    own_addresses: Mutex<FxHashSet<String>>,
}

struct CurrentConfig(watch::Sender<Arc<Config>>);

impl Relay {
    pub fn start(
        config: Config,
        bound_listen_address: SocketAddr,
        bound_admin_address: SocketAddr,
    ) -> io::Result<Arc<Self>> {
        let max_threads = config.threads.map_or_else(|| read_cpu_limit().ceil() as usize, NonZeroUsize::get);
        let min_threads = config.min_threads.map_or(1, NonZeroUsize::get).min(max_threads);
        let protocol_config = build_protocol_config(&config, bound_admin_address);
        let config = Arc::new(CurrentConfig(watch::Sender::new(Arc::new(config))));
        let mut core = RelayCore::new(read_clock(), protocol_config, getrandom::u64()?);
        core.set_authorizer(config.clone());
        let (id_conflict_sender, id_conflicts) = mpsc::channel(MAX_QUEUED_ID_CONFLICTS);
        tokio::spawn(log_id_conflicts(id_conflicts));
        let driver = IoDriver::new(core, min_threads..=max_threads, id_conflict_sender)?;
        let (neighbours, open_connections) = Default::default();
        Ok(Arc::new(Self {
            driver,
            neighbours,
            open_connections,
            outages: Outages::default(),
            gateways: GatewayRegistry::default(),
            discoveries: Mutex::default(),
            handshake_pool: HandshakePool::new(max_threads),
            config,
            bound_listen_address,
            bound_admin_address,
            own_addresses: Mutex::default(),
        }))
    }

    pub fn get_config(&self) -> Arc<Config> {
        self.config.0.borrow().clone()
    }

    /// Returns a receiver that is notified of each later reload.
    pub fn watch_config(&self) -> watch::Receiver<Arc<Config>> {
        self.config.0.subscribe()
    }

    /// Applies `config`, which closes the sessions whose credentials it does not accept.
    pub fn set_config(&self, config: Config) {
        let previous_config = self.config.0.send_replace(Arc::new(config));
        self.update_protocol_config();
        // Otherwise the core would free the previous deny list, while no session is served.
        drop(previous_config);
    }

    /// Records whether the peer `address` leads to this relay itself. Returns whether that is a change.
    pub fn set_own_address(&self, address: &str, is_own: bool) -> bool {
        let has_changed = match is_own {
            true => self.own_addresses.lock().insert(address.into()),
            false => self.own_addresses.lock().remove(address),
        };
        if has_changed {
            self.update_protocol_config();
        }
        has_changed
    }

    pub fn is_own_address(&self, address: &str) -> bool {
        self.own_addresses.lock().contains(address)
    }

    /// Returns what `read` returns for each name that has a `count`.
    fn read_discoveries<T>(&self, read: impl Fn(&DiscoveryStatus) -> T) -> Vec<T> {
        let mut discoveries = self.discoveries.lock();
        discoveries.retain(|status| status.has_changed().is_ok());
        discoveries.iter().map(|status| read(&status.borrow())).collect()
    }

    fn update_protocol_config(&self) {
        let (config, mut own_addresses) = (self.get_config(), self.own_addresses.lock());
        let addresses = trackmesh_admin::Relay::list_peer_addresses(self);
        own_addresses.retain(|address| addresses.contains(address));
        let is_own_peer =
            |peer: &&PeerConfig| peer.count.is_none() && own_addresses.contains(&peer.address.0);
        let mut protocol_config = build_protocol_config(&config, self.bound_admin_address);
        protocol_config.peer_count -= config.peers.iter().filter(is_own_peer).count();
        self.driver.update_core(|core, now| core.update_config(now, protocol_config));
    }
}

impl trackmesh_admin::Relay for Relay {
    fn get_id(&self) -> RelayId {
        self.get_config().protocol.id.clone()
    }

    fn get_listen_address(&self) -> SocketAddr {
        self.bound_listen_address
    }

    fn get_admin_address(&self) -> String {
        build_protocol_config(&self.get_config(), self.bound_admin_address).admin_address
    }

    fn describe_configuration(&self) -> ConfigurationStatus {
        self.get_config().build_status()
    }

    fn get_tls(&self) -> Option<RelayTls> {
        self.get_config().tls.clone()
    }

    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>> {
        self.get_config().access.token_verifier.clone()
    }

    fn get_congestion_control(&self) -> Option<String> {
        self.get_config().get_congestion_control()
    }

    fn list_peer_addresses(&self) -> Vec<String> {
        let mut addresses = self.read_discoveries(|status| status.dialled_addresses.clone()).concat();
        addresses.extend(self.get_config().peers.iter().map(|peer| peer.address.0.clone()));
        addresses
    }

    fn lacks_first_links(&self) -> bool {
        self.read_discoveries(|status| status.is_starting).contains(&true)
    }

    fn list_discovery_warnings(&self) -> Vec<String> {
        self.read_discoveries(|status| status.warnings.clone()).concat()
    }

    fn get_outages(&self) -> &Outages {
        &self.outages
    }

    fn get_gateways(&self) -> &GatewayRegistry {
        &self.gateways
    }

    fn inspect_core(&self, inspect: &mut dyn FnMut(&RelayCore, Timestamp)) {
        self.driver.read_core(inspect);
    }

    fn read_metrics(&self) -> Metrics {
        let mut metrics = self.driver.read_metrics();
        let missing_counts = self.read_discoveries(|status| status.missing_link_count as u64);
        metrics.gauges.insert("missing_links", missing_counts.iter().sum());
        metrics
    }
}

impl Authorizer for CurrentConfig {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        self.0.borrow().access.authorize(token)
    }

    fn check_identity(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        self.0.borrow().access.check_identity(identity)
    }

    fn read_lifetime(&self, identity: &TokenIdentity) -> Option<Duration> {
        self.0.borrow().access.read_lifetime(identity)
    }
}

fn build_protocol_config(config: &Config, bound_admin_address: SocketAddr) -> RelayConfig {
    let mut protocol_config = config.protocol.clone();
    if protocol_config.admin_address.is_empty() {
        protocol_config.admin_address = bound_admin_address.to_string();
    }
    protocol_config
}

async fn log_id_conflicts(mut id_conflicts: mpsc::Receiver<RelayId>) {
    while let Some(id) = id_conflicts.recv().await {
        log_limited!(error, 3, id = id.as_str(), "two live relays have the same id; rename one of them");
    }
}
