//! The admin HTTP API of a relay, its web page, and a client that diagnoses a mesh through it.
//!
//! The API only reads. On a loopback listener it is plain HTTP and needs no credential. On any
//! other listener it is HTTPS with the relay's certificate, and needs a token with the `admin` claim.

pub mod api;
mod authentication;
pub mod client;
pub mod http;
mod listing;
mod metrics;
pub mod page;
mod preference;
pub mod trace;
pub mod verify;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::routing::get;
use tokio::net::TcpListener;
use trackmesh_auth::{RelayTls, TokenVerifier};
use trackmesh_proto::{RelayCore, RelayId, Timestamp};

/// What the admin server needs from a running relay. Each call returns the current value, so a
/// reload takes effect on the next connection or request.
pub trait Relay: Send + Sync + 'static {
    fn get_id(&self) -> RelayId;
    /// Returns the bound address on which the relay accepts relays and clients.
    fn get_listen_address(&self) -> SocketAddr;
    fn get_tls(&self) -> Option<RelayTls>;
    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>>;
    /// Calls `inspect` once, with the state machine locked. `inspect` only copies.
    fn inspect_core(&self, inspect: &mut dyn FnMut(&RelayCore, Timestamp));
}

impl dyn Relay {
    fn read_core<T>(&self, mut read: impl FnMut(&RelayCore, Timestamp) -> T) -> T {
        let mut result = None;
        self.inspect_core(&mut |core, now| result = Some(read(core, now)));
        result.expect("`inspect_core` calls its argument")
    }
}

/// Serves the admin API on `listener` until the future is dropped. On a listener that is not
/// loopback, a relay without a certificate or without a token key answers no protected request.
pub async fn serve(listener: TcpListener, relay: Arc<dyn Relay>) {
    let mut router = api::build_router();
    let mut transport = http::Transport::Loopback;
    if !listener.local_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback()) {
        router = router.layer(from_fn_with_state(relay.clone(), authentication::require_admin_token));
        let relay = relay.clone();
        transport = http::Transport::Tls(Box::new(move || relay.get_tls().map(|tls| tls.server_config)));
    }
    // Load balancers probe readiness without a token.
    let router = router.route("/readyz", get(api::get_readiness));
    http::serve_router(listener, router.with_state(relay), transport).await;
}
