//! The flags of `trackmesh gateway` and of the `trackmesh-gateway` executable that it runs.

use std::net::SocketAddr;
use std::path::PathBuf;

use trackmesh::Prefix;

use crate::client_args::ClientArgs;

/// Serve Media over QUIC encoders and players, on WebTransport and WebSocket
#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(flatten)]
    pub client: ClientArgs,

    /// UDP and TCP address for MoQ clients; any but loopback needs --listen-cert and --token-key
    #[arg(long, env = "TRACKMESH_GATEWAY_LISTEN", value_name = "IP:PORT")]
    pub listen: SocketAddr,

    /// PEM certificate chain that MoQ clients trust [default: a generated one, which they pin]
    #[arg(long, env = "TRACKMESH_GATEWAY_CERT", value_name = "FILE", requires = "listen_key")]
    pub listen_cert: Option<PathBuf>,

    /// PEM private key of --listen-cert
    #[arg(long, env = "TRACKMESH_GATEWAY_KEY", value_name = "FILE", requires = "listen_cert")]
    pub listen_key: Option<PathBuf>,

    /// Public key that verifies the tokens of MoQ clients; may be repeated
    #[arg(long, env = "TRACKMESH_TOKEN_KEY", value_name = "FILE", value_delimiter = ',')]
    pub token_key: Vec<PathBuf>,

    /// Announce only the broadcasts below this prefix; may be repeated
    #[arg(long, env = "TRACKMESH_GATEWAY_PREFIX", default_value = "/")]
    pub prefix: Vec<Prefix>,

    /// Also request this track from each published broadcast, though no catalog names it; may be repeated
    #[arg(long, env = "TRACKMESH_GATEWAY_TRACK", value_name = "NAME")]
    pub track: Vec<String>,
}
