//! Runs one script with every combination of its parameters.

use std::fmt::Debug;
use std::panic::{self, AssertUnwindSafe};

pub use anyhow::{Context, Result, ensure};
pub use itertools::{Itertools, iproduct};
use rayon::prelude::*;
use trackmesh_sim::Simulation;

const MAX_REPORTED_FAILURES: usize = 40;

/// Runs `script` for each case, in a new simulation whose seed is the case's index, and returns the results.
/// If the environment variable `CASE` has an index, only that case runs, with a log.
#[track_caller]
pub fn run_cases<C: Debug + Sync, T: Send>(
    cases: impl IntoIterator<Item = C>,
    script: impl Fn(&mut Simulation, &C) -> Result<T> + Sync,
) -> Vec<T> {
    let selected_index = std::env::var("CASE").ok().map(|text| text.parse().expect("`CASE` is an index"));
    let mut cases = Vec::from_iter(cases.into_iter().enumerate());
    cases.retain(|(index, _)| selected_index.is_none_or(|selected: usize| selected == *index));
    let run_case = |(index, case): &(usize, C)| {
        let mut simulation = Simulation::new(*index as u64);
        simulation.world.set_verbose(selected_index.is_some());
        panic::catch_unwind(AssertUnwindSafe(|| script(&mut simulation, case)))
            .unwrap_or_else(|_| Err(anyhow::anyhow!("panic")))
            .map_err(|error| format!("CASE={index} {case:?}: {error:#}"))
    };
    let results: Vec<_> = cases.par_iter().map(run_case).collect();
    let (values, failures): (Vec<_>, Vec<_>) = results.into_iter().partition_result();
    println!("{} cases", cases.len());
    let examples = failures.iter().step_by(failures.len().div_ceil(MAX_REPORTED_FAILURES).max(1)).join("\n");
    assert!(failures.is_empty(), "{} of {} cases fail:\n{examples}", failures.len(), cases.len());
    values
}

/// Returns `actual`, or an error if it exceeds `bound`.
pub fn check_at_most<T: PartialOrd + Debug>(name: &str, actual: T, bound: T) -> Result<T> {
    ensure!(actual <= bound, "{name} is {actual:?}, expected at most {bound:?}");
    Ok(actual)
}

/// Prints the largest of `values`, which `--nocapture` shows.
pub fn print_maximum<T: Ord + Debug>(name: &str, values: impl IntoIterator<Item = T>) {
    values.into_iter().max().inspect(|maximum| println!("{name}: at most {maximum:?}"));
}

/// Lists the values of `is_pinned` for a test with a bound on throughput. With workers, it also runs with the random moves
/// between threads, each of which costs a write, and then omits only that bound.
pub fn list_pinning_cases() -> Vec<bool> {
    if trackmesh_sim::World::new(0).count_workers() > 0 { vec![true, false] } else { vec![true] }
}
