//! The flags of `trackmesh gateway` and of the `trackmesh-gateway` executable that it runs.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use trackmesh::Prefix;
use trackmesh_auth::AccessSettings;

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

    /// Address of /readyz, /metrics, /v1/load and /v1/sessions; any but loopback is HTTPS and needs an admin token
    #[arg(long, env = "TRACKMESH_GATEWAY_ADMIN", value_name = "IP:PORT")]
    pub admin: Option<SocketAddr>,

    /// Where `verify` and Prometheus reach --admin; its host must be a name in --listen-cert [default: the bound address]
    #[arg(long, env = "TRACKMESH_GATEWAY_ADMIN_ADVERTISE", value_name = "HOST:PORT", requires = "admin")]
    #[arg(value_parser = crate::client_args::parse_address)]
    pub admin_advertise: Option<String>,

    /// Name of the gateways that share these settings, which `verify` compares [default: gateway]
    #[arg(long, env = "TRACKMESH_GATEWAY_GROUP", value_name = "NAME")]
    #[arg(value_parser = trackmesh_admin::configuration::parse_group)]
    pub group: Option<String>,

    /// Accept web pages only from this origin, such as https://watch.example.net; may be repeated
    #[arg(long, env = "TRACKMESH_GATEWAY_ALLOW_ORIGIN", value_name = "ORIGIN", value_delimiter = ',')]
    pub allow_origin: Vec<String>,

    /// How long clients have, after SIGTERM, to move to another gateway
    #[arg(long, env = "TRACKMESH_GATEWAY_DRAIN_TIMEOUT", value_name = "DURATION", default_value = "0s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub drain_timeout: Duration,

    /// The most sessions; viewers are refused earlier if the CPU is busy
    #[arg(long, env = "TRACKMESH_GATEWAY_MAX_SESSIONS", value_name = "N", default_value_t = 16_384)]
    pub max_sessions: usize,

    /// Send clients that find this gateway full to the one at this URL, such as https://gateway-2.example.net
    #[arg(long, env = "TRACKMESH_GATEWAY_OVERFLOW_URL", value_name = "URL", value_parser = parse_overflow_url)]
    pub overflow_url: Option<String>,

    /// MiB of groups kept for encoders and viewers [default: a quarter of the memory limit]
    #[arg(long, env = "TRACKMESH_GATEWAY_CACHE_MIB", value_name = "N", value_parser = clap::value_parser!(u32).range(16..))]
    pub cache_mib: Option<u32>,

    /// Announce only the broadcasts below this prefix; may be repeated
    #[arg(long, env = "TRACKMESH_GATEWAY_PREFIX", default_value = "/")]
    pub prefix: Vec<Prefix>,

    /// Also request this track from each published broadcast, though no catalog names it; may be repeated
    #[arg(long, env = "TRACKMESH_GATEWAY_TRACK", value_name = "NAME")]
    pub track: Vec<String>,

    /// Also receive the broadcasts beside a watched one, such as the other cameras of a match
    // It saves a flip one round trip to the encoder's region. It is off because the links then carry tracks that nobody
    // watches. Turn it on where viewers flip between few siblings. See `journal/camera-flips.md`.
    #[arg(long, env = "TRACKMESH_GATEWAY_PREFETCH_SIBLINGS")]
    pub prefetch_siblings: bool,

    /// Prefetch this track of each sibling, beside its catalogs; may be repeated [default: the names that viewers have]
    #[arg(
        long,
        env = "TRACKMESH_GATEWAY_PREFETCH_TRACK",
        value_name = "NAME",
        requires = "prefetch_siblings"
    )]
    #[arg(value_delimiter = ',', value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub prefetch_track: Vec<String>,

    /// Mbit/s of all prefetched tracks together
    #[arg(long, env = "TRACKMESH_GATEWAY_PREFETCH_MBIT_S", value_name = "RATE", default_value = "100")]
    #[arg(requires = "prefetch_siblings", value_parser = parse_rate)]
    pub prefetch_mbit_s: f64,

    #[command(flatten)]
    pub access: AccessSettings,
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|rate| (0.001..=1e6).contains(rate))
        .ok_or("expected a number from 0.001 to 1000000")
}

fn parse_overflow_url(url: &str) -> Result<String, &'static str> {
    let authority = url.split_once("://").map(|(_, rest)| rest.trim_end_matches('/'));
    match authority.is_some_and(|authority| !authority.is_empty() && !authority.contains(['/', '?', '#'])) {
        true => Ok(url.into()),
        false => Err("expected SCHEME://HOST[:PORT], to which each client's path and query are appended"),
    }
}
