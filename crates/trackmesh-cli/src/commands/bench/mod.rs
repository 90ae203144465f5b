//! `trackmesh bench`: generates traces, replays them and merges the reports of several hosts.

mod hosts;

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use trackmesh_bench::{ReplayOptions, replay_locally, serve_local_shard};
use trackmesh_checker::Report;
use trackmesh_trace::{Trace, generate};

use crate::error::CliError;

/// Generate workload traces, and replay them on real relay processes
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a trace to stdout
    Generate(generate::Options),
    /// Start the trace's relays on this machine, play it and check every promise
    Replay(ReplayArgs),
    /// Run this host's share of a trace that spans several hosts, and write a partial report
    ReplayHost(hosts::ReplayHostArgs),
    /// Combine the partial reports of all hosts and check every promise
    Merge(hosts::MergeArgs),
    /// Print the host index, host name, region and id of each relay
    Place(hosts::PlacementArgs),
    /// One process of a sharded `replay`
    #[command(hide = true)]
    Shard,
}

#[derive(clap::Args)]
struct ReplayArgs {
    /// The trace file, or `-` for stdin
    trace: PathBuf,
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    relays: RelayArgs,
    /// Replayer processes [default: as many as the descriptor limit requires]
    #[arg(long, value_name = "COUNT")]
    shards: Option<NonZero<usize>>,
}

#[derive(clap::Args, Default)]
pub struct RelayArgs {
    /// Do not add the links' `rtt_ms`, because the network has that delay
    #[arg(long)]
    no_emulated_delay: bool,
    /// Keep each relay's log in this directory
    #[arg(long, value_name = "DIRECTORY")]
    keep_logs: Option<PathBuf>,
    /// A relay configuration with settings for every relay, such as `threads` or `[timers]`
    #[arg(long, value_name = "FILE")]
    relay_config: Option<PathBuf>,
    /// Stop this share of the relays for about 120 ms of every 200, as a shared host does. It excuses no violation
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    starve_relays: u8,
}

#[derive(clap::Args)]
pub struct OutputArgs {
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<(), CliError> {
    match args.command {
        Command::Generate(options) => {
            let trace = generate::generate_trace(&options).map_err(CliError::usage)?;
            let mut stdout = BufWriter::new(io::stdout().lock());
            trace.write(&mut stdout).and_then(|()| stdout.flush()).map_err(CliError::from_stdout_error)
        }
        Command::Replay(ReplayArgs { trace, output, relays, shards }) => {
            let trace = read_trace(&trace)?;
            output.print_report(|| Ok(replay_locally(trace, relays.build_options()?, shards)?))
        }
        Command::ReplayHost(args) => hosts::replay_on_host(args),
        Command::Merge(args) => hosts::merge_reports(args),
        Command::Place(args) => hosts::print_placement(&args),
        Command::Shard => Ok(serve_local_shard()?),
    }
}

impl RelayArgs {
    pub fn build_options(self) -> Result<ReplayOptions, CliError> {
        let relay_settings = self.relay_config.map(|path| parse_file(&path, |text| Ok(text.parse()?)));
        let executable = std::env::current_exe()?;
        Ok(ReplayOptions {
            executable,
            emulates_delay: !self.no_emulated_delay,
            log_directory: self.keep_logs,
            relay_settings: relay_settings.transpose()?.unwrap_or_default(),
            starved_percent: self.starve_relays,
        })
    }
}

impl OutputArgs {
    /// Prints the result of `build_report`, and fails if it has a violation.
    pub fn print_report(
        &self,
        build_report: impl FnOnce() -> Result<Report, CliError>,
    ) -> Result<(), CliError> {
        self.report.as_deref().map(check_writable).transpose()?;
        let report = build_report()?;
        if let Some(path) = &self.report {
            write_file(path, serde_json::to_string_pretty(&report)?)?;
        }
        let printed = writeln!(io::stdout(), "{}", report.to_string().trim_end());
        if report.has_violations() {
            return Err(anyhow!("a promise was violated").into());
        }
        printed.map_err(CliError::from_stdout_error)
    }
}

fn read_trace(path: &Path) -> Result<Trace, CliError> {
    let read_input = || match path.to_str() {
        Some("-") => anyhow::Ok(Trace::read(io::stdin().lock())?),
        _ => Ok(Trace::read(BufReader::new(File::open(path)?))?),
    };
    read_input().with_context(|| format!("cannot read trace {path:?}")).map_err(CliError::usage)
}

/// Finds a bad report path before the replay rather than after it. It changes no file.
fn check_writable(path: &Path) -> Result<(), CliError> {
    let result = match File::create_new(path) {
        Ok(_) => std::fs::remove_file(path),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            File::options().append(true).open(path).map(drop)
        }
        Err(error) => Err(error),
    };
    result.with_context(|| format!("cannot write report {path:?}")).map_err(CliError::usage)
}

fn write_file(path: &Path, json: String) -> anyhow::Result<()> {
    std::fs::write(path, json + "\n").with_context(|| format!("cannot write report {path:?}"))
}

fn parse_file<T>(path: &Path, parse: impl FnOnce(&str) -> anyhow::Result<T>) -> Result<T, CliError> {
    let result = std::fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    result.with_context(|| format!("cannot read {path:?}")).map_err(CliError::usage)
}
