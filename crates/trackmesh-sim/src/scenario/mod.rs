//! A whole run as data, drawn from one seed.

mod dense;
mod execution;
mod faults;
mod file;
mod node;
mod topology;
mod workload;

use std::time::Duration;

use fastrand::Rng;

use crate::{NodeId, TrackPattern, millis};
pub use faults::Fault;
pub use topology::Topology;

/// The class of faults in a scenario.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::Display, serde::Deserialize, serde::Serialize)]
#[strum(serialize_all = "snake_case")]
pub enum Profile {
    NoFaults,
    /// Faults of any length that spare a connected backbone, which every node can reach.
    LivePath,
    /// Any faults, in bursts that end well within retention.
    ShortFaults,
    /// Any faults of any length, and tight limits.
    LongFaults,
    /// Like `LongFaults`, with high bitrates and mostly slow links and slow readers.
    Overload,
    /// Many faults of a few kinds, and few causes that excuse a loss. No seed draws this profile.
    Dense,
}

impl Profile {
    fn allows_loss(self) -> bool {
        matches!(self, Self::LongFaults | Self::Overload | Self::Dense)
    }
}

#[derive(Clone, Debug, PartialEq, serde::Deserialize, serde::Serialize)]
pub enum ActionKind {
    Publish {
        publisher: NodeId,
        path: String,
        pattern: TrackPattern,
    },
    Edit {
        client: NodeId,
        prefixes: Vec<String>,
    },
    /// Switches from the prefix at `from_index`, modulo their number, of the requested set. The new track is the first
    /// of `targets` outside that set, or else the last.
    Switch {
        client: NodeId,
        from_index: usize,
        targets: Vec<String>,
    },
    /// Removes `prefix` from the requested set if it is there, and otherwise adds it.
    Toggle {
        client: NodeId,
        prefix: String,
    },
    /// An encoder stops writing, and keeps its sessions.
    Freeze {
        publisher: NodeId,
    },
    Fault(Fault),
}

#[derive(Clone, Debug, PartialEq, serde::Deserialize, serde::Serialize)]
pub struct Action {
    /// The time from the start of the clients.
    pub start: Duration,
    /// The time until the track ends, the encoder resumes or the fault is repaired. `None` is the end of the run.
    pub duration: Option<Duration>,
    pub kind: ActionKind,
}

/// Any subset of the actions is also a valid scenario, which is what shrinking relies on.
#[derive(Clone, serde::Deserialize, serde::Serialize)]
pub struct Scenario {
    pub seed: u64,
    pub profile: Profile,
    pub topology: Topology,
    /// Whether the relays start together with the clients.
    pub is_cold_start: bool,
    pub actions: Vec<Action>,
    /// Edits made after the mesh has recovered.
    pub final_edits: Vec<Action>,
    /// That of each relay. It changes the schedule, but no action.
    #[serde(default)]
    pub worker_count: usize,
}

impl Scenario {
    /// Draws a scenario and its profile.
    pub fn generate(seed: u64) -> Self {
        Self::draw_scenario(seed, false)
    }

    /// Draws a scenario of [`Profile::Dense`].
    pub fn generate_dense(seed: u64) -> Self {
        let mut scenario = Self::draw_scenario(seed, true);
        dense::remove_loss_causes(&mut scenario);
        scenario
    }

    /// Returns the scenario of [`Self::generate`], with edits that never stop during its faults.
    pub fn generate_storm(seed: u64) -> Self {
        let mut scenario = Self::generate(seed);
        let storms =
            workload::generate_edit_storms(&mut Rng::with_seed(!seed), &scenario.topology, &scenario.actions);
        scenario.actions.extend(storms);
        scenario.actions.sort_by_key(|action| action.start);
        scenario
    }

    /// Returns the scenario of [`Self::generate`], whose subscribers also switch between tracks.
    pub fn generate_switches(seed: u64) -> Self {
        let mut scenario = Self::generate(seed);
        let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 1).fork();
        let switches = workload::generate_switches(rng, &scenario.topology, &scenario.actions);
        scenario.actions.extend(switches);
        scenario.actions.sort_by_key(|action| action.start);
        scenario
    }

    fn draw_scenario(seed: u64, is_dense: bool) -> Self {
        use Profile::*;
        let rng = &mut Rng::with_seed(seed).fork();
        let profile = choose_item(
            rng,
            &[NoFaults, LivePath, LivePath, ShortFaults, ShortFaults, LongFaults, LongFaults, Overload],
        );
        let duration = millis(choose_item(rng, &[2_000, 5_000, 12_000, 25_000]));
        let (profile, duration) = if is_dense { (Dense, dense::DURATION) } else { (profile, duration) };
        let topology = Topology::generate(rng, profile);
        let mut actions = if is_dense {
            dense::generate_faults(rng, &topology)
        } else {
            faults::generate_faults(rng, profile, &topology, duration)
        };
        let tracks = workload::generate_tracks(rng, profile, &topology, duration, &actions);
        actions.extend(tracks);
        actions.extend(workload::generate_backups(rng, &topology, duration, &actions));
        actions.extend(workload::generate_freezes(rng, &topology, duration, &actions));
        actions.extend(workload::generate_edits(rng, &topology, duration, &actions));
        actions.sort_by_key(|action| action.start);
        let final_edits = workload::generate_edits(rng, &topology, millis(300), &[]);
        Self {
            seed,
            profile,
            topology,
            is_cold_start: rng.u8(..4) == 0,
            actions,
            final_edits,
            worker_count: 0,
        }
    }

    /// Returns a measure by which the failure that is easiest to read sorts first.
    pub fn get_size(&self) -> usize {
        self.topology.links.len() * (self.actions.len() + self.final_edits.len())
    }
}

fn choose_item<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

/// Returns a uniformly distributed duration of at most `max`.
fn draw_duration(rng: &mut Rng, max: Duration) -> Duration {
    Duration::from_micros(rng.u64(..=max.as_micros() as u64))
}

/// Returns a duration of at most one of `max_millis`, so that each order of magnitude is likely.
fn draw_scaled_duration(rng: &mut Rng, max_millis: &[u64]) -> Duration {
    let max = millis(choose_item(rng, max_millis));
    draw_duration(rng, max)
}
