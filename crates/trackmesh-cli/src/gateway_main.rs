//! The executable behind `trackmesh gateway` and `trackmesh clip`. It is separate so that a relay does not load the moq
//! crates: see `journal/gateway.md` for what linking them costs each relay process.

#[expect(dead_code, reason = "shared with the `trackmesh` executable")]
mod client_args;
mod clip_args;
mod clip_command;
mod error;
mod gateway_args;
mod logging;

use std::process::ExitCode;

use clap::Parser;
use trackmesh_moq::{CertificateFiles, Gateway, GatewayConfig, GatewayError, PrefetchConfig};
use trackmesh_service::{Signals, raise_descriptor_limit};
use trackmesh_transport::{compute_default_cache_bytes, read_cpu_limit, warn_if_bbr_unavailable};

use crate::client_args::convert_error;
use crate::clip_args::{CLIP_PROGRAM_NAME, ClipArgs};
use crate::error::CliError;
use crate::gateway_args::GatewayArgs;

/// The threads beside the workers. They receive the mesh's tracks, in a few tasks, and serve the admin API.
const MAX_SHARED_THREADS: usize = 3;

#[derive(Parser)]
#[command(name = "trackmesh-gateway", version)]
struct Cli {
    #[command(flatten)]
    gateway: GatewayArgs,
    #[command(flatten)]
    logging: logging::LogArgs,
    /// `trackmesh` passes on its arguments unchanged, the command name included.
    #[arg(hide = true, value_parser = ["gateway"])]
    command: Option<String>,
}

#[derive(Parser)]
struct ClipCli {
    #[command(subcommand)]
    command: ClipCommand,
    #[command(flatten)]
    logging: logging::LogArgs,
}

#[derive(clap::Subcommand)]
enum ClipCommand {
    Clip(ClipArgs),
}

fn main() -> ExitCode {
    if std::env::args_os().next().is_some_and(|name| name == CLIP_PROGRAM_NAME) {
        let ClipCli { command: ClipCommand::Clip(args), logging } = ClipCli::parse();
        logging.install_subscriber();
        return error::finish_command(clip_command::run_clip(args));
    }
    let cli = Cli::parse();
    cli.logging.install_subscriber();
    error::finish_command(run_gateway(cli.gateway))
}

fn run_gateway(args: GatewayArgs) -> Result<(), CliError> {
    let configured_count = std::env::var("TOKIO_WORKER_THREADS").ok().and_then(|count| count.parse().ok());
    let worker_count = configured_count.unwrap_or(read_cpu_limit().ceil() as usize).max(1);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(worker_count.min(MAX_SHARED_THREADS));
    builder.enable_all().build()?.block_on(serve_clients(args, worker_count))
}

async fn serve_clients(args: GatewayArgs, worker_count: usize) -> Result<(), CliError> {
    let signals = Signals::register()?;
    let descriptor_limit = raise_descriptor_limit()?;
    warn_if_bbr_unavailable();
    let client_options = args.client.build_options("gateway")?;
    let token = client_options.token.clone();
    let config = GatewayConfig {
        listen: args.listen,
        certificate: Option::zip(args.listen_cert, args.listen_key)
            .map(|(certificate_chain, private_key)| CertificateFiles { certificate_chain, private_key }),
        admin: args.admin,
        admin_advertise: args.admin_advertise,
        group: args.group,
        access: args.access,
        allowed_origins: args.allow_origin,
        max_sessions: args.max_sessions,
        overflow_url: args.overflow_url,
        worker_count,
        descriptor_limit,
        cache_bytes: args.cache_mib.map_or(compute_default_cache_bytes() as u64, |mib| u64::from(mib) << 20),
        relays: args.client.relays,
        client_options,
        prefixes: args.prefix.into_iter().collect(),
        extra_track_names: args.track,
        prefetch: args.prefetch_siblings.then(|| PrefetchConfig {
            track_names: args.prefetch_track,
            max_bytes_per_second: args.prefetch_mbit_s * 1e6 / 8.0,
        }),
    };
    let gateway = Gateway::start(config).await.map_err(|error| match error {
        GatewayError::Credentials(error) if error.is_transient() => error.into(),
        GatewayError::MissingCredentials(_) | GatewayError::Credentials(_) => CliError::usage(error),
        GatewayError::TcpListener(..) | GatewayError::QuicListener(..) => error.into(),
        GatewayError::Relay(error) => convert_error(error),
    })?;
    let renewal = args.client.credentials.follow_token_file(token, gateway.get_token_renewer());
    tokio::select! {
        result = gateway.serve_clients(signals, args.drain_timeout) => Ok(result?),
        never = renewal => match never {},
    }
}
