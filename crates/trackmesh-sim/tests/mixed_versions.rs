//! The random scenarios keep every promise while about half the nodes look like a later wire version.

use std::ops::Range;

use rayon::prelude::*;
use trackmesh_sim::scenario::Scenario;
use trackmesh_sim::{NodeId, Simulation};

/// Returns how many unknown messages the relays have ignored.
fn run_seed(seed: u64) -> Result<u64, String> {
    let (scenario, mut simulation) = (Scenario::generate(seed), Simulation::new(seed));
    let mut rng = fastrand::Rng::with_seed(seed);
    for index in (0..scenario.topology.nodes.len()).filter(|_| rng.bool()) {
        simulation.world.emulate_later_version(NodeId(index));
    }
    scenario.run(&mut simulation).map_err(|violation| format!("seed {seed}: {violation}"))?;
    Ok(simulation.world.sum_relay_counter("messages_ignored"))
}

fn assert_seeds_pass(seeds: Range<u64>) {
    let results: Vec<_> = seeds.into_par_iter().map(run_seed).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
    assert!(results.iter().flatten().filter(|count| **count > 0).count() > results.len() / 2);
}

#[test]
fn fixed_seeds_pass_with_mixed_versions() {
    assert_seeds_pass(0..300);
}

#[test]
#[ignore = "full size"]
fn many_seeds_pass_with_mixed_versions() {
    assert_seeds_pass(0..10_000);
}
