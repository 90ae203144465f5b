//! The admin HTTP API of a relay, its web page, and a client that diagnoses a mesh through it.
//!
//! The API only reads. On a loopback listener it is plain HTTP and needs no credential. On any
//! other listener it is HTTPS with the relay's certificate, and needs a token with the `admin` claim.

pub mod api;
mod authentication;
pub mod client;
pub mod configuration;
mod crawl;
pub mod drift;
pub mod gateway;
mod gateway_registry;
pub mod http;
pub mod joins;
pub mod links;
mod listing;
pub mod metrics;
pub mod page;
mod preference;
mod slices;
mod targets;
pub mod top;
pub mod trace;
pub mod verify;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::routing::get;
use axum::{Extension, Router};
use tokio::net::TcpListener;
use trackmesh_auth::{RelayTls, TokenVerifier};
use trackmesh_proto::{RelayCore, RelayId, Timestamp};

use crate::client::AdminAddress;
use crate::configuration::ConfigurationStatus;
pub use crate::gateway_registry::{GatewayLink, GatewayRegistry};
use crate::links::{LinkMonitor, Outages};

/// What the admin server needs from a running relay. Each call returns the current value, so a
/// reload takes effect on the next connection or request.
pub trait Relay: Send + Sync + 'static {
    fn get_id(&self) -> RelayId;
    /// Returns the bound address on which the relay accepts relays and clients.
    fn get_listen_address(&self) -> SocketAddr;
    /// Returns the admin address that the relay reports to its neighbours.
    fn get_admin_address(&self) -> String;
    fn describe_configuration(&self) -> ConfigurationStatus;
    fn get_tls(&self) -> Option<RelayTls>;
    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>>;
    /// Returns the TCP congestion control algorithm of new sessions, if it is known.
    fn get_congestion_control(&self) -> Option<String>;
    /// Returns the addresses that the relay is configured to dial, or has selected from a name.
    fn list_peer_addresses(&self) -> Vec<String>;
    /// Returns whether the relay has not had the `min_count` links of some peer's name since its start.
    fn lacks_first_links(&self) -> bool;
    fn list_discovery_warnings(&self) -> Vec<String>;
    fn get_outages(&self) -> &Outages;
    fn get_gateways(&self) -> &GatewayRegistry;
    /// Calls `inspect` once, with the state machine locked. `inspect` only copies.
    fn inspect_core(&self, inspect: &mut dyn FnMut(&RelayCore, Timestamp));
    /// Returns the metrics of the state machine and of its threads.
    fn read_metrics(&self) -> trackmesh_proto::status::Metrics;
}

/// What protects an admin listener that is not loopback. Each call returns the current value.
pub trait Credentials: Send + Sync + 'static {
    fn get_server_config(&self) -> Option<Arc<rustls::ServerConfig>>;
    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>>;
}

struct RelayCredentials(Arc<dyn Relay>);

impl Credentials for RelayCredentials {
    fn get_server_config(&self) -> Option<Arc<rustls::ServerConfig>> {
        self.0.get_tls().map(|tls| tls.server_config)
    }

    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>> {
        self.0.get_token_verifier()
    }
}

/// Serves a relay's admin API on `listener` until the future is dropped.
pub async fn serve(listener: TcpListener, relay: Arc<dyn Relay>) {
    let address = to_dial_address(listener.local_addr().expect("`listener` is bound"));
    let own_address = AdminAddress::new(address, !is_loopback(&listener));
    let monitor = Arc::new(LinkMonitor::new(relay.clone()));
    let protected = api::build_router().layer(Extension(monitor.clone())).layer(Extension(own_address));
    let public = Router::new().route("/readyz", get(api::get_readiness));
    let [protected, public] = [protected, public].map(|router| router.with_state(relay.clone()));
    tokio::join!(
        serve_routes(listener, protected, public, Arc::new(RelayCredentials(relay))),
        monitor.run_tasks()
    );
}

/// Serves both routers until the future is dropped. Off loopback, it uses HTTPS, and `protected` needs an
/// admin token. `public` is for the probes of load balancers.
pub async fn serve_routes(
    listener: TcpListener,
    mut protected: Router,
    public: Router,
    credentials: Arc<dyn Credentials>,
) {
    let mut transport = http::Transport::Loopback;
    if !is_loopback(&listener) {
        protected =
            protected.layer(from_fn_with_state(credentials.clone(), authentication::require_admin_token));
        transport = http::Transport::Tls(Box::new(move || credentials.get_server_config()));
    }
    http::serve_router(listener, public.merge(protected), transport).await;
}

fn is_loopback(listener: &TcpListener) -> bool {
    listener.local_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback())
}

/// Returns the address at which this process reaches its own listener on `bound_address`.
fn to_dial_address(bound_address: SocketAddr) -> SocketAddr {
    let mut address = bound_address;
    address.set_ip(match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    });
    address
}
