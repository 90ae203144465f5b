//! Runs the same experiments on trackmesh, Zenoh, NATS and moq-relay, interleaved in one run.

mod driver;
mod environment;
mod experiments;
mod frames;
mod mesh;
mod recorder;
mod report;
mod systems;

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Parser, ValueEnum};

use crate::environment::Environment;
use crate::experiments::roofline::measure_roofline;
use crate::experiments::{CAPACITY_METRIC, Case, Experiment, Metrics, Timing};
use crate::report::{Sample, format_value};
use crate::systems::SystemName;

/// Compares relays that are on PATH. Tables go to stdout, and progress to stderr.
#[derive(Parser)]
struct Args {
    /// Experiments to run [default: all]
    experiments: Vec<Experiment>,
    /// Systems to run, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    systems: Vec<SystemName>,
    /// Times that each measurement is taken
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[command(flatten)]
    timing: Timing,
    /// How many of the usable cores the relays get; the driver gets the rest [default: half, at most 8]
    #[arg(long)]
    relay_cores: Option<usize>,
    /// The expected result of a search for a capacity, near which its first round starts
    #[arg(long)]
    first_capacity: Option<f64>,
    /// Write every sample to this CSV file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Read samples from this CSV file, and measure nothing
    #[arg(long, value_name = "FILE", conflicts_with_all = ["experiments", "systems", "output"])]
    input: Option<PathBuf>,
    /// Plot the sweep in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(Default)]
struct Results {
    samples: Vec<Sample>,
    failure_count: usize,
}

impl Results {
    fn find_last_capacity(&self, case: &str, system: &str) -> Option<f64> {
        let is_match = |sample: &&Sample| {
            sample.case == case && sample.system == system && sample.metric == CAPACITY_METRIC
        };
        self.samples.iter().rfind(is_match).map(|sample| sample.value)
    }

    fn record_measurement(&mut self, case: &str, system: &str, measurement: Result<Metrics>) {
        eprint!("{case} {system}:");
        match measurement {
            Ok(metrics) => {
                for (metric, value) in metrics {
                    eprint!(" {metric}={}", format_value(value));
                    self.samples.push(Sample {
                        case: case.into(),
                        system: system.into(),
                        metric: metric.into(),
                        value,
                    });
                }
            }
            Err(error) => {
                eprint!(" failed: {error:#}");
                self.failure_count += 1;
            }
        }
        eprintln!();
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut results = Results::default();
    if let Some(path) = &args.input {
        let read_samples = || csv::Reader::from_path(path)?.deserialize().collect::<csv::Result<_>>();
        results.samples = read_samples().with_context(|| format!("cannot read {path:?}"))?;
    } else {
        let writer = args.output.as_ref().map(csv::Writer::from_path).transpose()?;
        // The runtime's threads inherit the core affinity that this sets.
        let environment = Environment::create(args.relay_cores)?;
        // Every client offers the same cipher suites, AES-128-GCM first.
        let provider = environment.load_relay_tls(0)?.client_config.crypto_provider().as_ref().clone();
        provider.install_default().map_err(|_| anyhow!("a TLS provider is already installed"))?;
        tokio::runtime::Runtime::new()?.block_on(run_rounds(&args, &environment, &mut results));
        if let Some(mut writer) = writer {
            results.samples.iter().try_for_each(|sample| writer.serialize(sample))?;
            writer.flush()?;
        }
    }
    report::print_tables(&results.samples);
    if let Some(path) = &args.plot {
        report::plot_sweep(&results.samples, path)?;
    }
    ensure!(results.failure_count == 0, "{} measurements failed", results.failure_count);
    Ok(())
}

/// Runs every system on one case before the next case, so that all see the same machine.
async fn run_rounds(args: &Args, environment: &Environment, results: &mut Results) {
    for experiment in (0..args.rounds).flat_map(|_| select_values(&args.experiments)) {
        for (case_name, case) in experiment.list_cases() {
            for system in select_values(&args.systems).iter().flat_map(|name| case.list_systems(*name)) {
                let previous_capacity =
                    results.find_last_capacity(&case_name, system.get_name()).or(args.first_capacity);
                let measurement = case.measure(environment, system, args.timing, previous_capacity).await;
                results.record_measurement(&case_name, system.get_name(), measurement);
            }
            if let (Case::Load(workload), true) = (case, experiment.has_roofline()) {
                let measurement = measure_roofline(environment, workload, args.timing).await;
                results.record_measurement(&case_name, "roofline", measurement);
            }
        }
    }
}

/// Returns `selected`, or every value if it is empty.
fn select_values<T: ValueEnum>(selected: &[T]) -> &[T] {
    if selected.is_empty() { T::value_variants() } else { selected }
}
