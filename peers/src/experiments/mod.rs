//! The experiments, and the cases that each consists of.

mod capacity;
mod failover;
mod interest;
mod load;
mod memory;
pub mod roofline;

use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;

pub use self::capacity::CAPACITY_METRIC;
use self::capacity::Dimension;
use crate::driver::Workload;
use crate::environment::Environment;
use crate::frames::{FRAME_RATE, FrameFormat};
use crate::mesh::{CHAIN, SINGLE};
use crate::systems::{System, SystemName};

const LOAD_A: Workload = Workload {
    topology: SINGLE,
    core_count: None,
    track_count: 1_000,
    format: FrameFormat::Uniform(200),
    subscriber_count: 8,
    subscribers_per_track: None,
    is_paced: true,
};
const LOAD_B: Workload = Workload { track_count: 100, subscriber_count: 100, ..LOAD_A };
const LOAD_C: Workload =
    Workload { track_count: 20, format: FrameFormat::Uniform(12_500), subscriber_count: 20, ..LOAD_A };
const LOAD_D: Workload = Workload { track_count: 100, is_paced: false, ..LOAD_A };
const LOAD_V: Workload = Workload {
    track_count: 1,
    format: FrameFormat::Video,
    subscriber_count: 200,
    subscribers_per_track: Some(200),
    ..LOAD_A
};
const SWEEP_TRACK_COUNTS: [usize; 7] = [125, 250, 500, 1_000, 2_000, 4_000, 8_000];
/// Begins the name of a sweep case. The rest is the number of frames to deliver each second.
pub const SWEEP_PREFIX: &str = "sweep-";

/// The name and value of each figure of one measurement.
pub type Metrics = Vec<(&'static str, f64)>;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Experiment {
    /// 1,000 tracks, 200 B, 8 subscribers
    A,
    /// 100 tracks, 200 B, 100 subscribers
    B,
    /// 20 tracks, 12,500 B, 20 subscribers
    C,
    /// 100 tracks, 200 B, unpaced, 8 subscribers
    D,
    /// The most tracks of load A on one core, with no loss and a delivery p99 of 50 ms
    CapacityA,
    /// The same for the subscribers of load B
    CapacityB,
    /// The same for the tracks of load C
    CapacityC,
    /// The same for subscribers of 4.5 Mbit/s video, 200 for each track
    CapacityV,
    /// Load D with 64 subscribers, on 1 core and on 4
    Cores,
    /// The middle relay of three, with 1,000 tracks
    Hop,
    /// Load A with 125 to 8,000 tracks
    Sweep,
    /// Time to a decodable frame across two relays, cached and uncached
    Join,
    /// Loss and duplicates across 500 widening and narrowing edits
    Edit,
    /// A diamond whose active transit relay is killed, or stopped silently
    Failover,
    /// An idle relay
    Memory,
    /// Memory for 100,000 tracks, and for each subscriber that takes them (trackmesh only)
    Routes,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Timing {
    /// Untimed start of each load
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Timed part of each load
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy)]
pub enum Case {
    Load(Workload),
    Capacity(Workload, Dimension),
    Join { is_cached: bool },
    Edit,
    Failover(Signal),
    IdleMemory,
    RouteMemory,
}

impl Experiment {
    pub fn list_cases(self) -> Vec<(String, Case)> {
        let build_cores_case = |core_count| {
            Case::Load(Workload { core_count: Some(core_count), subscriber_count: 64, ..LOAD_D })
        };
        let build_sweep_case = |track_count: usize| {
            let frame_rate = FRAME_RATE as usize * track_count * LOAD_A.subscriber_count;
            (format!("{SWEEP_PREFIX}{frame_rate}"), Case::Load(Workload { track_count, ..LOAD_A }))
        };
        let cases = match self {
            Self::A => vec![("a", Case::Load(LOAD_A))],
            Self::B => vec![("b", Case::Load(LOAD_B))],
            Self::C => vec![("c", Case::Load(LOAD_C))],
            Self::D => vec![("d", Case::Load(LOAD_D))],
            Self::CapacityA => vec![("capacity-a", Case::Capacity(LOAD_A, Dimension::Tracks))],
            Self::CapacityB => vec![("capacity-b", Case::Capacity(LOAD_B, Dimension::Subscribers))],
            Self::CapacityC => vec![("capacity-c", Case::Capacity(LOAD_C, Dimension::Tracks))],
            Self::CapacityV => vec![("capacity-v", Case::Capacity(LOAD_V, Dimension::Subscribers))],
            Self::Cores => vec![("cores-1", build_cores_case(1)), ("cores-4", build_cores_case(4))],
            Self::Hop => {
                let workload =
                    Workload { topology: CHAIN, core_count: Some(1), subscriber_count: 1, ..LOAD_A };
                vec![("hop", Case::Load(workload))]
            }
            Self::Sweep => return SWEEP_TRACK_COUNTS.map(build_sweep_case).into(),
            Self::Join => vec![
                ("join-cached", Case::Join { is_cached: true }),
                ("join-uncached", Case::Join { is_cached: false }),
            ],
            Self::Edit => vec![("edit", Case::Edit)],
            Self::Failover => vec![
                ("failover-crash", Case::Failover(Signal::SIGKILL)),
                ("failover-silent", Case::Failover(Signal::SIGSTOP)),
            ],
            Self::Memory => vec![("memory", Case::IdleMemory)],
            Self::Routes => vec![("routes", Case::RouteMemory)],
        };
        cases.into_iter().map(|(name, case)| (name.into(), case)).collect()
    }

    /// Returns whether the experiment also runs on a bare TLS sender.
    pub fn has_roofline(self) -> bool {
        matches!(self, Self::A | Self::B | Self::C | Self::D)
    }
}

impl Case {
    /// Returns the configurations of the system `name` that run this case.
    pub fn list_systems(self, name: SystemName) -> Vec<&'static dyn System> {
        match self {
            Self::Failover(_) => {
                [name.get_system()].into_iter().chain(name.get_fast_failover_system()).collect()
            }
            // The other systems announce no tracks, so they have no routes to compare.
            Self::RouteMemory if name != SystemName::Trackmesh => Vec::new(),
            _ => vec![name.get_system()],
        }
    }

    pub async fn measure(
        self,
        environment: &Environment,
        system: &dyn System,
        timing: Timing,
        previous_capacity: Option<f64>,
    ) -> Result<Metrics> {
        match self {
            Self::Capacity(workload, dimension) => {
                capacity::find_capacity(environment, system, (workload, dimension), timing, previous_capacity)
                    .await
            }
            Self::Load(workload) => load::measure_load(environment, system, workload, timing).await,
            Self::Join { is_cached } => interest::measure_joins(environment, system, is_cached).await,
            Self::Edit => interest::measure_edits(environment, system).await,
            Self::Failover(signal) => failover::measure_failover(environment, system, signal).await,
            Self::IdleMemory => memory::measure_idle_memory(environment, system).await,
            Self::RouteMemory => memory::measure_route_memory(environment, system).await,
        }
    }
}
