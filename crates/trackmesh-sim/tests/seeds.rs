//! A fixed slice of the random scenarios, and the saved ones.

use strum::VariantNames;
use trackmesh_sim::millis;
use trackmesh_sim::runner::{run_scenario, run_scenarios, run_seeds};
use trackmesh_sim::scenario::{Fault, Scenario};

#[test]
fn fixed_seeds_pass_and_reach_every_fault_and_rare_branch() {
    let report = run_seeds(0..1_000, Scenario::generate);
    assert!(report.failures.is_empty(), "{report}");

    let expected_names: [(&str, &[&str]); 5] = [
        ("fault", Fault::VARIANTS),
        ("event", &["frame", "edit_applied", "interrupted", "skipped", "prefix_gap"]),
        ("gap", &["expired", "overload", "group_too_large"]),
        ("end", &["finished", "uncovered", "superseded", "lost"]),
        (
            "close",
            &[
                "connection_lost",
                "receive_timeout",
                "send_timeout",
                "local_stall",
                "duplicate_session",
                "shutdown",
            ],
        ),
    ];
    let mut counters = report.counters;
    for (category, names) in expected_names {
        for name in names {
            counters.entry((category, name)).or_default();
        }
    }
    // An id conflict is a violation here. A claim request is retried in about one seed of 1,000. Only a
    // client has standby sessions. Other tests have later versions, full links, slow hosts and tokens.
    let unreached_names = [
        "relay_id_clashes",
        "claim_request_retries",
        "standby_sessions_activated",
        "messages_ignored",
        "refusals_sent",
        "renewals_refused",
        "slow_host_detections",
    ];
    counters.retain(|(_, name), count| *count == 0 && !unreached_names.contains(name));
    assert!(counters.is_empty(), "no seed reached {:?}", counters.keys());
}

#[test]
fn fixed_dense_seeds_pass() {
    let report = run_seeds(0..200, Scenario::generate_dense);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn fixed_switch_seeds_pass() {
    let report = run_seeds(0..100, Scenario::generate_switches);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn fixed_storm_seeds_pass() {
    let report = run_seeds(0..200, Scenario::generate_storm);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn seed_determines_every_byte_and_its_time() {
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..20 {
        let run_seed = move || run_scenario(&Scenario::generate(seed), false);
        let (other_thread, outcome) = (std::thread::spawn(run_seed), run_seed());
        assert_eq!(other_thread.join().unwrap(), outcome, "seed {seed}");
        assert!(digests.insert(outcome.digest), "seed {seed} repeats an earlier seed");
    }
}

#[test]
fn saved_scenarios_pass() -> anyhow::Result<()> {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved"))?;
    let scenarios = entries.map(|entry| Scenario::load_file(&entry?.path()));
    let report = run_scenarios(scenarios.collect::<anyhow::Result<Vec<_>>>()?);
    assert!(report.seed_count > 0 && report.failures.is_empty(), "{report}");
    Ok(())
}

fn load_failing_scenario(name: &str) -> Scenario {
    let path = format!("{}/../../journal/failing-scenarios/{name}.ron", env!("CARGO_MANIFEST_DIR"));
    Scenario::load_file(path.as_ref()).unwrap()
}

fn run_failing_scenarios(scenarios: Vec<Scenario>) {
    let report = run_scenarios(scenarios);
    assert!(report.failures.is_empty(), "the scenario of an open bug fails: {report}");
}

// Bug 256 showed with about one schedule of 60.
#[test]
fn scenario_late_join_731927_passes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/late-join-731927.ron");
    let scenario = Scenario::load_file(path.as_ref()).unwrap();
    let report = run_scenarios(Vec::from_iter((0..300).map(|seed| Scenario { seed, ..scenario.clone() })));
    assert!(report.failures.is_empty(), "{report}");
}

// A fetch races with the end of a hold, so the last action starts at several times.
#[test]
fn scenario_crossing_fetch_706017_passes() {
    let scenarios = (0..300).map(|index| {
        let mut scenario = Scenario { seed: index, ..load_failing_scenario("crossing-fetch-706017") };
        let start = &mut scenario.actions.last_mut().unwrap().start;
        *start = *start + millis(index) - millis(150);
        scenario
    });
    run_failing_scenarios(scenarios.collect());
}

// The race occurs with about one seed of 30.
#[test]
fn scenario_skip_over_evicted_groups_310_passes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/skip-over-evicted-groups-310.ron");
    let scenario = Scenario::load_file(path.as_ref()).unwrap();
    let report = run_scenarios(Vec::from_iter((0..200).map(|seed| Scenario { seed, ..scenario.clone() })));
    assert!(report.failures.is_empty(), "{report}");
}
