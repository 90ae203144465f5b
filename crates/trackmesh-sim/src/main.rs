//! The simulator's command line.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use trackmesh_sim::runner::{run_scenario, run_seeds, shrink_scenario};
use trackmesh_sim::scenario::Scenario;

/// Runs random scenarios on the trackmesh protocol in virtual time, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Draw many faults of a few kinds for each seed.
    #[arg(long)]
    dense: bool,
    /// Add edits that never stop during the faults.
    #[arg(long, conflicts_with = "dense")]
    storm: bool,
    /// Give each relay this many workers, between which its sessions move at random.
    #[arg(long, default_value_t = 0, conflicts_with = "load")]
    workers: usize,
    /// Add switches between tracks, at group boundaries.
    #[arg(long, conflicts_with_all = ["dense", "storm", "load"])]
    switches: bool,
    /// Run the scenario in this file instead of a seed.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seed", "dense", "storm", "count", "counters", "digests"])]
    load: Option<PathBuf>,
    /// Write the scenario to this file, after any shrinking.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["count", "counters", "digests"])]
    save: Option<PathBuf>,
    /// How many threads to use; 0 is one for each core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Print how often each fault, event and protocol branch was reached.
    #[arg(long)]
    counters: bool,
    /// Print each seed's digest of all bytes, events and their times.
    #[arg(long)]
    digests: bool,
    /// Remove the actions that the failure of one seed does not need, and print the rest.
    #[arg(long, conflicts_with_all = ["count", "counters", "digests"])]
    shrink: bool,
    /// Print the faults, events and decoded messages of one seed in time order.
    #[arg(long, short, conflicts_with_all = ["count", "counters", "digests"])]
    verbose: bool,
}

impl Arguments {
    fn generate_scenario(&self, seed: u64) -> Scenario {
        let generate = match (self.dense, self.storm) {
            (true, _) => Scenario::generate_dense,
            (_, true) => Scenario::generate_storm,
            _ if self.switches => Scenario::generate_switches,
            _ => Scenario::generate,
        };
        Scenario { worker_count: self.workers, ..generate(seed) }
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let is_replay =
        arguments.shrink || arguments.verbose || arguments.load.is_some() || arguments.save.is_some();
    let has_passed = if is_replay { replay_scenario(&arguments)? } else { run_batch(&arguments) };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay_scenario(arguments: &Arguments) -> anyhow::Result<bool> {
    let mut scenario = match &arguments.load {
        Some(path) => Scenario::load_file(path)?,
        None => arguments.generate_scenario(arguments.seed),
    };
    if arguments.shrink {
        scenario = shrink_scenario(scenario);
    }
    if let Some(path) = &arguments.save {
        scenario.save_file(path)?;
    }
    let Err(violation) = run_scenario(&scenario, arguments.verbose).result else {
        println!("seed {} passed", scenario.seed);
        return Ok(true);
    };
    if arguments.shrink {
        scenario.actions.iter().for_each(|action| println!("{action:?}"));
        scenario.final_edits.iter().for_each(|action| println!("final {action:?}"));
    }
    println!("seed {} ({}) failed: {violation}", scenario.seed, scenario.profile);
    Ok(false)
}

fn run_batch(arguments: &Arguments) -> bool {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads);
    pool.build_global().expect("the thread pool starts");
    let report = run_seeds(arguments.seed..arguments.seed.saturating_add(arguments.count), |seed| {
        arguments.generate_scenario(seed)
    });
    if arguments.counters {
        for ((category, name), count) in &report.counters {
            println!("{count:>14} {category}.{name}");
        }
    }
    if arguments.digests {
        report.digests.iter().for_each(|(seed, digest)| println!("{seed} {digest:016x}"));
    }
    println!("{report}");
    report.failures.is_empty()
}
