//! The simulator's command line.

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

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed =
        if arguments.shrink || arguments.verbose { replay_seed(&arguments) } else { run_batch(&arguments) };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay_seed(arguments: &Arguments) -> bool {
    let mut scenario = Scenario::generate(arguments.seed);
    if arguments.shrink {
        scenario = shrink_scenario(scenario);
    }
    let Err(violation) = run_scenario(&scenario, arguments.verbose).result else {
        println!("seed {} passed", scenario.seed);
        return true;
    };
    if arguments.shrink {
        scenario.actions.iter().for_each(|action| println!("{action:?}"));
        scenario.final_edits.iter().for_each(|action| println!("final {action:?}"));
    }
    println!("seed {} ({}) failed: {violation}", scenario.seed, scenario.profile);
    false
}

fn run_batch(arguments: &Arguments) -> bool {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads);
    pool.build_global().expect("the thread pool starts");
    let report = run_seeds(arguments.seed..arguments.seed.saturating_add(arguments.count));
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
