//! T9: how many viewers one hub serves through 400 neighbours, on loopback with TLS.

mod audience;
mod catalog;
mod checker;
mod competitors;
mod connection;
mod driver;
mod hub;
mod neighbour;
mod overload;
mod publisher;
mod search;
mod session;
mod statistics;
mod step;
mod testbed;
mod usage;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::catalog::{MATCH_TRACK_COUNT, Traffic};
use crate::competitors::Competitors;
use crate::neighbour::NeighbourKind;
use crate::testbed::Testbed;
use crate::usage::Cores;

/// Finds how many viewers a hub serves with black-screen p99 <= 25 ms, delivery p99 <= 150 ms and no loss
///
/// Each step prints p50/p99 times, rates and CPU use. Every byte of every frame is checked; a wrong, lost or repeated
/// one, or the hub's exit, gives exit status 1.
#[derive(Parser)]
struct Options {
    /// trackmesh executables, which run alternately; ratios are relative to the first
    #[arg(required = true)]
    binaries: Vec<PathBuf>,
    #[arg(long, value_enum, default_value_t = Traffic::Small)]
    traffic: Traffic,
    #[arg(long, value_enum, default_value_t = NeighbourKind::Subscribers)]
    neighbours: NeighbourKind,
    /// Number of neighbours
    #[arg(long, default_value = "400")]
    sessions: NonZeroUsize,
    /// A multiple of 60 [default: 12000, or 240 for video]
    #[arg(long)]
    tracks: Option<usize>,
    /// How many of the usable cores the hub gets; the driver gets the rest [default: half, at most 8]
    #[arg(long)]
    hub_cores: Option<usize>,
    /// Runs these loads in turn in place of the search, and compares CPU time per delivered frame at the last
    #[arg(long, value_delimiter = ',')]
    viewers: Vec<NonZeroUsize>,
    /// Offers each of these multiples of the capacity to a new hub for 10 s, and compares the shares of the capacity that
    /// it sends at the last (T16); --viewers gives the capacity of each executable, in place of the search
    #[arg(long, value_delimiter = ',')]
    overload: Vec<f64>,
    /// Lets the viewers of an overload make only as many edits as those at the capacity
    #[arg(long, requires = "overload")]
    constant_edit_rate: bool,
    /// Runs busy loops for this share of the time on each of the hub's cores, in bursts of 3 ms
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..100))]
    busy_percent: u32,
    /// Where the search starts, for each executable; later rounds start near the previous result
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    first_viewers: Vec<NonZeroUsize>,
    #[arg(long, default_value = "1")]
    rounds: NonZeroUsize,
    /// The measured time of a step [default: 3s, or 6s with --viewers]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// The hub's age at the first step; its cache grows for the first 10 s
    #[arg(long, value_parser = humantime::parse_duration, default_value = "13s")]
    warm_up: Duration,
    /// The time within which the new viewers of a step arrive
    #[arg(long, value_parser = humantime::parse_duration, default_value = "1s")]
    ramp: Duration,
    /// With --viewers, also prints a line for each such interval in the 4 s after a change of the load
    #[arg(long, value_parser = humantime::parse_duration, requires = "viewers")]
    timeline: Option<Duration>,
    /// The seed of the first round
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Runs `perf record` on the hub during each step, and writes the last one's profile to this file
    #[arg(long)]
    perf_output: Option<PathBuf>,
    /// A further argument of `perf record`, such as -g
    #[arg(long = "perf-argument", allow_hyphen_values = true)]
    perf_arguments: Vec<String>,
    /// Further arguments of `trackmesh relay`
    #[arg(last = true)]
    relay_arguments: Vec<String>,
}

impl Options {
    fn count_tracks(&self) -> usize {
        self.tracks.unwrap_or(if self.traffic == Traffic::Video { 240 } else { 12_000 })
    }

    fn get_step_duration(&self) -> Duration {
        self.duration.unwrap_or(Duration::from_secs(if self.viewers.is_empty() { 3 } else { 6 }))
    }
}

/// A capacity, or the CPU time per frame of a fixed load, with a remark on its validity.
type Outcome = (f64, &'static str);

fn main() -> Result<()> {
    let options = Options::parse();
    let track_count = options.count_tracks();
    ensure!(
        (1..=usize::from(u16::MAX)).contains(&track_count) && track_count.is_multiple_of(MATCH_TRACK_COUNT),
        "--tracks is {track_count}, expected a positive multiple of {MATCH_TRACK_COUNT} below 65,536"
    );
    let cores = Cores::divide(options.hub_cores)?;
    let _competitors = Competitors::start(&cores.hub, options.busy_percent)?;
    let mut outcomes = vec![Vec::new(); options.binaries.len()];
    for round in 0..options.rounds.get() {
        for (index, outcomes) in outcomes.iter_mut().enumerate() {
            let (hub_count, driver_count) = (cores.hub.len(), cores.driver.len());
            let binary = options.binaries[index].display();
            println!("round {}: {binary} on {hub_count} cores, driver on {driver_count}", round + 1);
            outcomes.push(run_round(&options, &cores, index, options.seed + round as u64, outcomes.last())?);
        }
    }
    let unit = match (options.overload.is_empty(), options.viewers.is_empty()) {
        (true, true) => "viewers",
        (true, false) => "ns/frame",
        (false, _) => "% of the capacity",
    };
    for (binary, binary_outcomes) in options.binaries.iter().zip(&outcomes) {
        let rounds =
            Vec::from_iter(binary_outcomes.iter().map(|(value, remark)| format!("{value:.0}{remark}")));
        let median = compute_median(binary_outcomes);
        let ratio = median / compute_median(&outcomes[0]);
        println!(
            "{}: median {median:.0} {unit}, ratio {ratio:.2}; rounds: {}",
            binary.display(),
            rounds.join(", ")
        );
    }
    Ok(())
}

fn run_round(
    options: &Options,
    cores: &Cores,
    binary_index: usize,
    seed: u64,
    previous: Option<&Outcome>,
) -> Result<Outcome> {
    let binary = &options.binaries[binary_index];
    if !options.overload.is_empty() {
        return run_overloads(options, cores, binary_index, seed);
    }
    if let Some((first_count, other_counts)) = options.viewers.split_first() {
        let mut testbed = Testbed::start(binary, options, cores, seed, first_count.get())?;
        let mut step = testbed.measure_step(first_count.get(), options.get_step_duration())?;
        for viewer_count in other_counts {
            if let Some(interval) = options.timeline {
                testbed.print_timeline(viewer_count.get(), interval)?;
            } else {
                testbed.change_load(viewer_count.get());
            }
            step = testbed.measure_step(viewer_count.get(), options.get_step_duration())?;
        }
        return Ok((step.compute_nanos_per_frame(), if step.has_passed() { "" } else { " (failed)" }));
    }
    let first_viewer_count = match previous {
        Some(&(capacity, _)) if capacity > 0.0 => (0.75 * capacity).ceil() as usize,
        _ => options.first_viewers[binary_index.min(options.first_viewers.len() - 1)].get(),
    };
    let capacity = search::find_capacity(binary, options, cores, seed, first_viewer_count)?;
    Ok((capacity.viewer_count as f64, if capacity.is_driver_limited { " (driver-limited)" } else { "" }))
}

fn run_overloads(options: &Options, cores: &Cores, binary_index: usize, seed: u64) -> Result<Outcome> {
    let binary = &options.binaries[binary_index];
    let select_count = |counts: &[NonZeroUsize]| counts[binary_index.min(counts.len() - 1)].get();
    let capacity = match options.viewers.is_empty() {
        true => {
            search::find_capacity(binary, options, cores, seed, select_count(&options.first_viewers))?
                .viewer_count
        }
        false => select_count(&options.viewers),
    };
    ensure!(capacity > 0, "no load has passed");
    let mut outcome = (0.0, "");
    for factor in &options.overload {
        let overload = overload::measure_overload(binary, options, cores, seed, capacity, *factor)?;
        outcome =
            (100.0 * overload.throughput_ratio, if overload.has_passed() { outcome.1 } else { " (failed)" });
    }
    Ok(outcome)
}

fn compute_median(outcomes: &[Outcome]) -> f64 {
    let mut values = Vec::from_iter(outcomes.iter().map(|outcome| outcome.0));
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}
