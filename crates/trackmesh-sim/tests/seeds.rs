//! A fixed slice of the random scenarios, and the saved ones.

use strum::VariantNames;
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
    // client has standby sessions. Other tests have later versions and full links.
    let unreached_names = [
        "relay_id_clashes",
        "claim_request_retries",
        "standby_sessions_activated",
        "messages_ignored",
        "refusals_sent",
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

// Bugs 211 (the silent ones), 612 (seed 602951) and 620 are open.
#[test]
#[should_panic(expected = "scenarios of open bugs fail")]
fn scenarios_of_open_bugs_pass() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../journal/failing-scenarios");
    let names = [
        "needless-gap-602951",
        "needless-gap-721851",
        "needless-gap-722815",
        "needless-gap-727429",
        "forwarded-backup-903501",
        "silent-epoch-723347",
        "silent-stall-4005727",
    ];
    let scenarios =
        names.map(|name| Scenario::load_file(format!("{directory}/{name}.ron").as_ref()).unwrap());
    let report = run_scenarios(Vec::from(scenarios));
    assert!(report.failures.is_empty(), "scenarios of open bugs fail: {report}");
}
