//! Random scenarios in which each relay has workers, and its sessions move between them.

use trackmesh_sim::runner::run_seeds;
use trackmesh_sim::scenario::Scenario;

fn assert_seeds_pass(seed_count: u64, generate_scenario: fn(u64) -> Scenario) {
    let add_workers = |seed| Scenario { worker_count: 1 + seed as usize % 3, ..generate_scenario(seed) };
    let report = run_seeds(0..seed_count, add_workers);
    assert!(report.failures.is_empty(), "with `--workers` set to 1 + seed % 3: {report}");
}

#[test]
fn fixed_seeds_pass_with_workers() {
    assert_seeds_pass(200, Scenario::generate);
}

#[test]
fn fixed_storm_seeds_pass_with_workers() {
    assert_seeds_pass(30, Scenario::generate_storm);
}
