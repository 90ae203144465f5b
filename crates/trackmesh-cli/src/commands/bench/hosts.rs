//! The `bench` commands for a replay on several hosts.

use std::io::{self, Write};
use std::path::PathBuf;

use trackmesh_bench::hosts::{Credentials, Deployment, HostList, HostOptions, Outage};
use trackmesh_trace::Trace;

use super::{OutputArgs, RelayArgs, check_writable, parse_file, read_trace, write_file};
use crate::error::CliError;

#[derive(clap::Args)]
pub struct PlacementArgs {
    /// The trace file, or `-` for stdin
    trace: PathBuf,
    /// The host list: one line for each host, with its name or address and optionally its core count
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
}

#[derive(clap::Args)]
struct OutageArgs {
    /// Another tool cuts the power of these host indexes between two trace times; repeatable
    #[arg(long, value_name = "3,10-19@20s..24s")]
    power_loss: Vec<Outage>,
    /// Another tool isolates these host indexes and heals them between two trace times; repeatable
    #[arg(long, value_name = "10-19@20s..30s")]
    partition: Vec<Outage>,
}

#[derive(clap::Args)]
pub struct ReplayHostArgs {
    #[command(flatten)]
    placement: PlacementArgs,
    /// This host's position in the host list, from 0
    #[arg(long, value_name = "INDEX")]
    host_index: usize,
    /// When the trace starts, in UTC on the first host's clock, such as 2030-01-31T19:45:00Z
    #[arg(long, value_name = "TIME")]
    start_at: humantime::Timestamp,
    /// The directory with ca.pem and ca.key from `cert ca`, and token.key from `token keygen`
    #[arg(long, value_name = "DIRECTORY")]
    credentials: PathBuf,
    /// Each relay takes two TCP ports from here up; the first host also takes this UDP port
    #[arg(long, value_name = "PORT", default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The partial report, for `bench merge`
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    #[command(flatten)]
    outages: OutageArgs,
    #[command(flatten)]
    relays: RelayArgs,
}

#[derive(clap::Args)]
pub struct MergeArgs {
    #[command(flatten)]
    placement: PlacementArgs,
    /// The files that `bench replay-host` wrote
    #[arg(required = true)]
    partial_reports: Vec<PathBuf>,
    #[command(flatten)]
    outages: OutageArgs,
    #[command(flatten)]
    output: OutputArgs,
}

pub fn replay_on_host(args: ReplayHostArgs) -> Result<(), CliError> {
    let (trace, hosts) = args.placement.read_inputs()?;
    hosts.check_index(args.host_index).map_err(CliError::usage)?;
    if args.start_at.elapsed().is_ok() {
        return Err(CliError::usage(anyhow::anyhow!("`--start-at` is {}, which has passed", args.start_at)));
    }
    let credentials = Credentials::read_directory(&args.credentials).map_err(CliError::usage)?;
    check_writable(&args.report)?;
    let host = HostOptions {
        index: args.host_index,
        start_time: *args.start_at,
        base_port: args.base_port,
        credentials,
    };
    let report =
        args.outages.build_deployment(trace, hosts)?.replay_on_host(host, args.relays.build_options()?)?;
    write_file(&args.report, serde_json::to_string(&report)?)?;
    match report.count_relay_crashes() {
        0 => Ok(()),
        count => {
            Err(anyhow::anyhow!("{count} relays exited unexpectedly; {:?} has their logs", args.report)
                .into())
        }
    }
}

pub fn merge_reports(args: MergeArgs) -> Result<(), CliError> {
    let (trace, hosts) = args.placement.read_inputs()?;
    let deployment = args.outages.build_deployment(trace, hosts)?;
    let reports =
        args.partial_reports.iter().map(|path| parse_file(path, |text| Ok(serde_json::from_str(text)?)));
    args.output.print_report(|| Ok(deployment.merge_reports(reports.collect::<Result<_, _>>()?)?))
}

pub fn print_placement(args: &PlacementArgs) -> Result<(), CliError> {
    let (trace, hosts) = args.read_inputs()?;
    let names = Vec::from_iter(hosts.list_names());
    let mut rows = trace.relays.iter().zip(hosts.place_relays(&trace));
    rows.try_for_each(|(relay, host)| {
        writeln!(io::stdout(), "{host}\t{}\t{}\t{}", names[host], relay.region.escape_debug(), relay.id)
    })
    .map_err(CliError::from_stdout_error)
}

impl PlacementArgs {
    fn read_inputs(&self) -> Result<(Trace, HostList), CliError> {
        Ok((read_trace(&self.trace)?, parse_file(&self.hosts, str::parse)?))
    }
}

impl OutageArgs {
    fn build_deployment(self, trace: Trace, hosts: HostList) -> Result<Deployment, CliError> {
        Deployment::new(trace, hosts, self.power_loss, self.partition).map_err(CliError::usage)
    }
}
