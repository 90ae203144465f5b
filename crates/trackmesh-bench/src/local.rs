//! A replay on one machine, in this process or in several shard processes.
//!
//! A shard process exchanges JSON lines on stdin and stdout: it reads its [`ShardRequest`], writes
//! `null` when it is ready, reads the start time, and writes its partial report.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, Lines};
use tokio::process::ChildStdout;
use trackmesh_checker::{Checker, Report};
use trackmesh_trace::Trace;

use crate::credentials::Credentials;
use crate::network::{PortReservation, RelayLocation, list_link_conditions};
use crate::observations::Observations;
use crate::placement::place_on_local_shards;
use crate::process::{
    ChildProcess, WorkDirectory, create_bound_command, raise_descriptor_limit, run_until_signal,
};
use crate::shard::{ReplayOptions, Shard};

const TRACE_FILE_NAME: &str = "trace.jsonl";
/// Time for every shard to start its clients' tasks.
const START_DELAY: Duration = Duration::from_millis(300);
/// A listener and both ends of a connection.
const PROXY_DESCRIPTORS: u64 = 3;

#[derive(Deserialize, Serialize)]
struct ShardRequest {
    index: usize,
    shard_count: usize,
    /// Holds the trace and the credentials.
    directory: PathBuf,
    locations: Vec<RelayLocation>,
    options: ReplayOptions,
}

struct ShardProcess {
    child: ChildProcess,
    output: Lines<tokio::io::BufReader<ChildStdout>>,
}

/// Replays `trace` on this machine. Without `shard_count`, it uses the fewest processes that keep
/// each at half the descriptor limit.
pub fn replay_locally(
    trace: Trace,
    options: ReplayOptions,
    shard_count: Option<NonZero<usize>>,
) -> Result<Report> {
    let descriptor_counts = count_descriptors(&trace, options.emulates_delay);
    let required_shard_count = descriptor_counts.iter().sum::<u64>().div_ceil(raise_descriptor_limit()? / 2);
    let shard_count =
        shard_count.map_or(required_shard_count as usize, NonZero::get).min(trace.relays.len()).max(1);
    let port = PortReservation::create()?;
    let locations = port.locate_relays(&place_on_local_shards(&descriptor_counts, shard_count));
    let trace = Arc::new(trace);
    if shard_count > 1 {
        let observations = run_until_signal(run_shard_processes(&trace, locations, options, shard_count))?;
        return Ok(observations.build_report(&trace, &Checker::new(trace.clone())));
    }
    let shard = Shard::new(0, trace, locations, Credentials::generate()?, options);
    Ok(run_until_signal(shard.run(choose_start_time(), None))?.build_report(&shard.trace, &shard.checker))
}

/// Runs one shard process of [`replay_locally`]. The executable calls it for `bench shard`.
pub fn serve_local_shard() -> Result<()> {
    let ShardRequest { index, shard_count, directory, locations, options } = read_parent_message()?;
    let _span = tracing::info_span!("shard", index).entered();
    let trace = Trace::read(BufReader::new(File::open(directory.join(TRACE_FILE_NAME))?))?;
    let mut shard =
        Shard::new(index, trace.into(), locations, Credentials::read_directory(&directory)?, options);
    let weighted_thread_count = shard.subscriber_thread_count * shard.count_subscribers();
    shard.subscriber_thread_count =
        weighted_thread_count.div_ceil(shard.trace.subscribers.len().max(1)).max(1);
    shard.thread_count = shard.thread_count.div_ceil(shard_count);
    let start_time = async {
        write_message(std::io::stdout(), &())?;
        tokio::task::spawn_blocking(read_parent_message).await?
    };
    write_message(std::io::stdout(), &run_until_signal(shard.run(start_time, None))?)
}

pub(crate) async fn choose_start_time() -> Result<SystemTime> {
    Ok(SystemTime::now() + START_DELAY)
}

/// Returns the descriptors that a shard needs for each relay: a sample, its clients and its proxies.
fn count_descriptors(trace: &Trace, emulates_delay: bool) -> Vec<u64> {
    let mut counts = vec![1; trace.relays.len()];
    for client in trace.publishers.iter().chain(&trace.subscribers) {
        counts[client.relays[0]] += client.relays.len() as u64;
    }
    for (link, conditions) in trace.links.iter().zip(list_link_conditions(trace, emulates_delay)) {
        counts[link.from] += conditions.map_or(0, |_| PROXY_DESCRIPTORS);
    }
    counts
}

async fn run_shard_processes(
    trace: &Trace,
    locations: Vec<RelayLocation>,
    options: ReplayOptions,
    shard_count: usize,
) -> Result<Observations> {
    let directory = WorkDirectory::create()?;
    Credentials::generate()?.write_directory(directory.path())?;
    let mut trace_file = BufWriter::new(File::create(directory.path().join(TRACE_FILE_NAME))?);
    trace.write(&mut trace_file)?;
    trace_file.flush()?;

    let mut request =
        ShardRequest { index: 0, shard_count, directory: directory.path().into(), locations, options };
    let mut shards = Vec::new();
    for index in 0..shard_count {
        request.index = index;
        shards.push(ShardProcess::spawn(&request)?);
    }
    try_join_all(shards.iter_mut().map(ShardProcess::receive_message::<()>)).await?;
    let start_time = choose_start_time().await?;
    shards.iter().try_for_each(|shard| shard.send_message(&start_time))?;
    let mut observations = Observations::default();
    for shard_observations in try_join_all(shards.iter_mut().map(ShardProcess::receive_message)).await? {
        observations.merge(shard_observations);
    }
    Ok(observations)
}

impl ShardProcess {
    fn spawn(request: &ShardRequest) -> Result<Self> {
        let mut command = create_bound_command(&request.options.executable);
        command.args(["bench", "shard"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = ChildProcess::spawn(&mut command)?;
        let stdout = ChildStdout::from_std(child.0.stdout.take().expect("stdout is piped"))?;
        let shard = Self { child, output: tokio::io::BufReader::new(stdout).lines() };
        shard.send_message(request)?;
        Ok(shard)
    }

    fn send_message(&self, message: &impl Serialize) -> Result<()> {
        write_message(self.child.0.stdin.as_ref().expect("stdin is piped"), message)
    }

    async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(serde_json::from_str(&self.output.next_line().await?.context("a shard process failed")?)?)
    }
}

/// Lets the shard reap its relays and remove its files before this process exits.
impl Drop for ShardProcess {
    fn drop(&mut self) {
        _ = self.child.send_signal(Signal::SIGTERM);
        _ = self.child.0.wait();
    }
}

fn write_message(mut output: impl Write, message: &impl Serialize) -> Result<()> {
    Ok(writeln!(output, "{}", serde_json::to_string(message)?)?)
}

fn read_parent_message<T: DeserializeOwned>() -> Result<T> {
    Ok(serde_json::from_str(&std::io::stdin().lines().next().context("stdin has ended")??)?)
}
