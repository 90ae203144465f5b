//! Runs seeds on many threads, groups their failures and counts what they reached.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use rayon::prelude::*;
use trackmesh_proto::{Event, SessionEvent};

use crate::scenario::{Action, ActionKind, Profile, Scenario};
use crate::{CheckResult, Observation, Simulation, Violation};

/// How many seeds a report lists for each kind of failure.
const LISTED_SEED_COUNT: usize = 12;

/// Totals by category and name, such as `("fault", "crash")` or `("relay", "edits_sent")`.
pub type Counters = BTreeMap<(&'static str, &'static str), u64>;

/// The profile and the details of each failure, by scenario size and seed.
pub type Failures = BTreeMap<(usize, u64), (Profile, String)>;

/// The result of one scenario.
#[derive(Debug, Eq, PartialEq)]
pub struct Outcome {
    pub result: CheckResult,
    pub counters: Counters,
    /// A hash of all traffic and events, and their timing.
    pub digest: u64,
}

thread_local! {
    /// The seed that this thread runs without a log, whose panic goes into the report instead.
    static SILENT_SEED: Cell<Option<(u64, Profile)>> = const { Cell::new(None) };
    static LAST_PANIC: Cell<Option<Violation>> = const { Cell::new(None) };
}

/// Runs `scenario`. A panic becomes a violation whose kind is its source location.
pub fn run_scenario(scenario: &Scenario, is_verbose: bool) -> Outcome {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_panic_hook);
    let mut simulation = Simulation::new(scenario.seed);
    simulation.world.set_verbose(is_verbose);
    SILENT_SEED.set((!is_verbose).then_some((scenario.seed, scenario.profile)));
    let result = panic::catch_unwind(AssertUnwindSafe(|| scenario.run(&mut simulation)));
    SILENT_SEED.set(None);
    let result = result.unwrap_or_else(|_| Err(LAST_PANIC.take().expect("the hook records each panic")));
    let counters = if result.is_ok() { count_coverage(scenario, &simulation) } else { Counters::new() };
    Outcome { result, counters, digest: simulation.world.get_digest() }
}

fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let location = info.location().map(ToString::to_string).unwrap_or_default();
        let detail = info.payload_as_str().unwrap_or_default().into();
        LAST_PANIC.set(Some(Violation { kind: format!("panic at {location}"), detail }));
        match SILENT_SEED.get() {
            None => default_hook(info),
            Some((seed, profile)) if cfg!(panic = "abort") => {
                eprintln!("{info}\n{}", format_replay_command(seed, profile))
            }
            Some(_) => {}
        }
    }));
}

fn count_coverage(scenario: &Scenario, simulation: &Simulation) -> Counters {
    let mut counters = Counters::new();
    let mut add_count = |category, name, count| *counters.entry((category, name)).or_default() += count;
    for action in &scenario.actions {
        if let ActionKind::Fault(fault) = &action.kind {
            add_count("fault", fault.into(), 1);
        }
    }
    for (_, _, observation) in &simulation.observations {
        match observation {
            Observation::Session(SessionEvent::Closed { reason, .. }) => {
                add_count("close", reason.code.into(), 1)
            }
            Observation::Subscriber(Event::Gap(gap)) => add_count("gap", gap.reason.into(), 1),
            Observation::Subscriber(Event::TrackEnded { reason, .. }) => add_count("end", reason.into(), 1),
            Observation::Subscriber(Event::TrackInterrupted { .. }) => add_count("event", "interrupted", 1),
            Observation::Subscriber(Event::TrackSkipped { .. }) => add_count("event", "skipped", 1),
            Observation::Subscriber(Event::PrefixGap { .. }) => add_count("event", "prefix_gap", 1),
            Observation::Subscriber(Event::TrackStarted { frame: 1.., .. }) => {
                add_count("event", "resumed_in_group", 1)
            }
            Observation::Subscriber(Event::EditApplied { .. }) => add_count("event", "edit_applied", 1),
            Observation::Subscriber(Event::Switched { .. }) => add_count("event", "switched", 1),
            Observation::Subscriber(Event::SwitchFailed { error, .. }) => {
                add_count("switch_failed", error.into(), 1)
            }
            Observation::Subscriber(Event::Frame(_)) => add_count("event", "frame", 1),
            _ => {}
        }
    }
    for (name, count) in simulation.oracle.get_excuse_counts() {
        add_count("excuse", name, count);
    }
    for relay in simulation.world.iter_relays() {
        for (name, count) in simulation.world.get_metrics(relay).counters {
            add_count("relay", name, count);
        }
    }
    counters
}

/// Removes as many actions as possible while the scenario fails with the same kind of violation.
pub fn shrink_scenario(mut scenario: Scenario) -> Scenario {
    let get_failure_kind =
        |scenario: &Scenario| run_scenario(scenario, false).result.err().map(|error| error.kind);
    let Some(kind) = get_failure_kind(&scenario) else { return scenario };
    let lists: [fn(&mut Scenario) -> &mut Vec<Action>; 2] =
        [|scenario| &mut scenario.final_edits, |scenario| &mut scenario.actions];
    for chunk_size in [64, 16, 4, 2, 1, 2, 1, 1] {
        for get_actions in lists {
            for start in (0..get_actions(&mut scenario).len()).step_by(chunk_size).rev() {
                let mut candidate = scenario.clone();
                let actions = get_actions(&mut candidate);
                actions.drain(start..actions.len().min(start + chunk_size));
                if get_failure_kind(&candidate).as_ref() == Some(&kind) {
                    scenario = candidate;
                }
            }
        }
    }
    scenario
}

/// Returns the command that replays `seed` with a log.
fn format_replay_command(seed: u64, profile: Profile) -> String {
    let dense_flag = if profile == Profile::Dense { " --dense" } else { "" };
    format!("cargo run --profile sim -p trackmesh-sim --{dense_flag} --seed {seed} --shrink --verbose")
}

/// The results of a range of seeds. `Display` lists the failures.
#[derive(Default)]
pub struct Report {
    pub seed_count: usize,
    /// Totals over the seeds that passed.
    pub counters: Counters,
    /// [`Outcome::digest`] of each seed.
    pub digests: BTreeMap<u64, u64>,
    /// The key is the kind of violation.
    pub failures: BTreeMap<String, Failures>,
}

impl Report {
    fn from_scenario(scenario: Scenario) -> Self {
        let seed = scenario.seed;
        let Outcome { result, counters, digest } = run_scenario(&scenario, false);
        let failures = result.err().map(|Violation { kind, detail }| {
            (kind, BTreeMap::from([((scenario.get_size(), seed), (scenario.profile, detail))]))
        });
        Self {
            seed_count: 1,
            counters,
            digests: [(seed, digest)].into(),
            failures: failures.into_iter().collect(),
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        self.digests.extend(other.digests);
        for (key, count) in other.counters {
            *self.counters.entry(key).or_default() += count;
        }
        for (kind, details) in other.failures {
            self.failures.entry(kind).or_default().extend(details);
        }
        self
    }
}

/// Runs `scenarios` on rayon's thread pool.
pub fn run_scenarios(scenarios: impl IntoParallelIterator<Item = Scenario>) -> Report {
    scenarios.into_par_iter().map(Report::from_scenario).reduce(Report::default, Report::merge)
}

/// Runs the result of `generate_scenario` for each of `seeds`.
pub fn run_seeds(seeds: Range<u64>, generate_scenario: impl Fn(u64) -> Scenario + Send + Sync) -> Report {
    run_scenarios(seeds.into_par_iter().map(generate_scenario))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, details) in &self.failures {
            writeln!(formatter, "{kind}: {} seeds", details.len())?;
            for (index, ((_, seed), (profile, detail))) in details.iter().take(LISTED_SEED_COUNT).enumerate()
            {
                if index == 0 {
                    writeln!(formatter, "  {}", format_replay_command(*seed, *profile))?;
                }
                writeln!(formatter, "  seed {seed} ({profile}) {detail:.240}")?;
            }
        }
        let failure_count: usize = self.failures.values().map(BTreeMap::len).sum();
        write!(formatter, "{failure_count} of {} seeds failed", self.seed_count)
    }
}
