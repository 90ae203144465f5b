//! `trackmesh gateway`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use trackmesh::Prefix;
use trackmesh_auth::TokenVerifier;
use trackmesh_moq::{CertificateFiles, Gateway, GatewayConfig, GatewayError};

use crate::client_args::{ClientArgs, convert_error};
use crate::error::CliError;

/// Serve Media over QUIC encoders and players, on WebTransport and WebSocket
#[derive(clap::Args)]
pub struct Args {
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

pub fn run(args: Args) -> Result<(), CliError> {
    tokio::runtime::Runtime::new()?.block_on(serve_clients(args))
}

async fn serve_clients(args: Args) -> Result<(), CliError> {
    let client_options = args.client.build_options("gateway")?;
    let token = client_options.token.clone();
    let config = GatewayConfig {
        listen: args.listen,
        certificate: Option::zip(args.listen_cert, args.listen_key)
            .map(|(certificate_chain, private_key)| CertificateFiles { certificate_chain, private_key }),
        authorizer: match args.token_key.as_slice() {
            [] => None,
            paths => Some(Arc::new(TokenVerifier::load_files(paths).map_err(CliError::usage)?)),
        },
        relays: args.client.relays,
        client_options,
        prefixes: args.prefix.into_iter().collect(),
        extra_track_names: args.track,
    };
    let gateway = Gateway::start(config).await.map_err(|error| match error {
        GatewayError::MissingCredentials(_) | GatewayError::Certificate(_) => CliError::usage(error),
        GatewayError::TcpListener(..) | GatewayError::QuicListener(..) => error.into(),
        GatewayError::Relay(error) => convert_error(error),
    })?;
    let renewal = args.client.credentials.follow_token_file(token, gateway.get_token_renewer());
    tokio::select! {
        Err(error) = gateway.serve_clients() => Err(error.into()),
        never = renewal => match never {},
    }
}
