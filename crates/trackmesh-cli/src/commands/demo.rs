//! `trackmesh demo`: a match night on a local mesh.

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, anyhow};
use trackmesh_bench::demo::{DemoSize, run_demo};
use trackmesh_trace::generate::{Options, Scenario, generate_trace};

use super::bench::{OutputArgs, RelayArgs};
use crate::error::CliError;

/// Start a local mesh, play a match night on it, kill a relay and print the report
#[derive(clap::Args)]
pub struct Args {
    /// Length of the match night
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Number of relays [default: sized to this machine]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// Number of tracks [default: sized to this machine]
    #[arg(long, value_name = "N")]
    tracks: Option<usize>,
    /// Loopback address of the live map; port 0 picks a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    web: SocketAddr,
    #[command(flatten)]
    output: OutputArgs,
}

pub fn run(args: Args) -> Result<(), CliError> {
    if !args.web.ip().is_loopback() {
        return Err(CliError::usage(anyhow!("`--web` is {}, expected a loopback address", args.web)));
    }
    let size = DemoSize::default();
    let options = Options {
        relays: args.relays.or(Some(size.relay_count)),
        tracks: args.tracks.or(Some(size.track_count)),
        duration: Some(args.duration),
        ..Options::new(Scenario::MatchNight)
    };
    let trace = generate_trace(&options).map_err(CliError::usage)?;
    let listener = TcpListener::bind(args.web).with_context(|| format!("cannot listen on {}", args.web))?;
    tracing::info!("watch the mesh at http://{}/", listener.local_addr()?);
    args.output.print_report(|| Ok(run_demo(trace, RelayArgs::default().build_options()?, listener)?))
}
