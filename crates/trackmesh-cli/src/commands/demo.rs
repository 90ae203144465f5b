//! `trackmesh demo`: a match night on a local mesh.

use std::io::{IsTerminal, stdout};
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, anyhow};
use trackmesh_bench::demo::{DemoSize, run_demo};
use trackmesh_trace::generate::{Options, Scenario, generate_trace};

use super::bench::{OutputArgs, RelayArgs};
use crate::error::CliError;

const SINGLE_DURATION: Duration = Duration::from_secs(20);
/// A trace is generated in advance, so its length is bounded.
const REPEATED_DURATION: Duration = Duration::from_mins(30);

/// Play a match night on a local mesh, with a live web page, and print the report
#[derive(clap::Args)]
pub struct Args {
    /// Length of the match night [default: 20s, or 30m with --repeat]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Play match nights until Ctrl-C [default: if stdout is a terminal and --duration is not set]
    #[arg(long)]
    repeat: bool,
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
    let is_repeating = args.repeat || args.duration.is_none() && stdout().is_terminal();
    let size = DemoSize::default();
    let options = Options {
        relays: args.relays.or(Some(size.relay_count)),
        tracks: args.tracks.or(Some(size.track_count)),
        duration: args.duration.or(Some(if is_repeating { REPEATED_DURATION } else { SINGLE_DURATION })),
        ..Options::new(Scenario::MatchNight)
    };
    let trace = generate_trace(&options).map_err(CliError::usage)?;
    let listener = TcpListener::bind(args.web).with_context(|| format!("cannot listen on {}", args.web))?;
    let options = RelayArgs::default().build_options()?;
    args.output.print_report(|| Ok(run_demo(trace, options, listener, is_repeating)?))
}
