//! The gateway's settings, and why it may not start with them.

use std::io;
use std::net::SocketAddr;

use trackmesh::{ClientOptions, PrefixSet};
use trackmesh_admin::configuration::ConfigurationStatus;
use trackmesh_auth::{AccessPolicy, AccessSettings, AuthError};
use trackmesh_transport::compute_default_cache_bytes;

use crate::certificate::CertificateFiles;

/// Settings of a [`crate::Gateway`].
pub struct GatewayConfig {
    /// The UDP address for QUIC and WebTransport, and the TCP address for WebSocket.
    pub listen: SocketAddr,
    /// The address of the admin API, if there is one.
    pub admin: Option<SocketAddr>,
    /// What relays list in place of the bound `admin` address.
    pub admin_advertise: Option<String>,
    /// Names the gateways whose settings `verify` compares.
    pub group: Option<String>,
    /// Without files, QUIC uses a generated certificate that clients pin, and TCP is plaintext.
    pub certificate: Option<CertificateFiles>,
    /// Checks the tokens of MoQ clients. Without a token key, they act with the gateway's own credentials.
    pub access: AccessSettings,
    /// The values of `Origin` with which web pages may connect. Empty selects the default rule.
    pub allowed_origins: Vec<String>,
    /// Relay addresses; later ones are fallbacks.
    pub relays: Vec<String>,
    /// The gateway's own credentials, which must allow subscribing to `prefixes`.
    pub client_options: ClientOptions,
    /// The part of the mesh that is announced to viewers.
    pub prefixes: PrefixSet,
    /// Tracks to request from every published broadcast, besides those that its catalog names.
    pub extra_track_names: Vec<String>,
    /// `None` requests no sibling of a watched broadcast.
    pub prefetch: Option<PrefetchConfig>,
    pub max_sessions: usize,
    /// Where a client that finds the gateway full is sent, with its own path and query.
    pub overflow_url: Option<String>,
    /// The threads that run sessions.
    pub worker_count: usize,
    /// The process's `RLIMIT_NOFILE`.
    pub descriptor_limit: u64,
    /// Bounds the groups that are kept for encoders and viewers.
    pub cache_bytes: u64,
}

/// Which tracks of the siblings of watched broadcasts the gateway receives before a viewer requests them.
#[derive(Clone)]
pub struct PrefetchConfig {
    /// The tracks besides the catalogs. Empty selects those whose names viewers have in a sibling.
    pub track_names: Vec<String>,
    /// The limit of all such tracks together.
    pub max_bytes_per_second: f64,
}

/// Why a gateway could not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("listen address {0} is not loopback, so it needs a TLS certificate and a token key")]
    MissingCredentials(SocketAddr),
    #[error(transparent)]
    Credentials(#[from] AuthError),
    #[error("cannot listen on TCP address {0}")]
    TcpListener(SocketAddr, #[source] io::Error),
    #[error("cannot listen on UDP address {0}")]
    QuicListener(SocketAddr, #[source] io::Error),
    #[error(transparent)]
    Relay(#[from] trackmesh::Error),
}

impl GatewayConfig {
    /// Omits what names one host, its files or its relays.
    pub(crate) fn build_status(&self, policy: &AccessPolicy) -> ConfigurationStatus {
        let prefetch =
            self.prefetch.as_ref().map(|config| (&config.track_names, config.max_bytes_per_second));
        let cache_bytes =
            Some(self.cache_bytes).filter(|bytes| *bytes != compute_default_cache_bytes() as u64);
        let settings = [
            ("allow_origin", Some(format!("{:?}", self.allowed_origins))),
            ("prefix", Some(Vec::from_iter(self.prefixes.iter().map(|prefix| prefix.as_str())).join(", "))),
            ("track", Some(format!("{:?}", self.extra_track_names))),
            ("prefetch", prefetch.map(|(names, rate)| format!("{names:?} at {rate} B/s"))),
            ("max_sessions", Some(self.max_sessions.to_string())),
            ("cache_bytes", cache_bytes.map(|bytes| bytes.to_string())),
        ];
        let settings = settings.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        ConfigurationStatus::new("gateway", self.group.clone(), settings.collect(), &self.access, policy)
    }

    pub(crate) fn check_addresses(&self) -> Result<(), GatewayError> {
        let has_credentials = self.certificate.is_some() && !self.access.token_keys.is_empty();
        match self.admin.into_iter().chain([self.listen]).find(|address| !address.ip().is_loopback()) {
            Some(address) if !has_credentials => Err(GatewayError::MissingCredentials(address)),
            _ => Ok(()),
        }
    }
}
