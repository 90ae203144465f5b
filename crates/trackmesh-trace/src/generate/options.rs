//! Generator parameters, which are also the arguments of `trackmesh bench generate`.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

use clap::{Args, ValueEnum};

use super::mesh::{MIN_TIER_SIZE, REGIONS};
use crate::RecordError;
use crate::error::check_range;
use crate::reader::{MBIT_S_RANGE, RUN_PERCENT_RANGE};

const DEFAULT_SEED: u64 = 1;
const DEFAULT_PUBLISH_RATE: u64 = 1_000_000;
const DEFAULT_VIDEO_MBIT_S: f64 = 1_000.0;

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Viewers flip cameras, goals make a whole region switch, and a hub dies in a surge.
    MatchNight,
    /// Thousands of viewers on each edge, of whom a third switch within a second of each goal.
    CupFinal,
    /// Crossing edits and bursts of route changes on one link, and a relay that dies mid-edit.
    EditStorm,
    /// A prefix with many routes is rekeyed, then flapped, 50 times a second.
    SnapshotFlood,
    /// Hubs with up to 400 neighbours are killed and restarted under match-night traffic.
    RestartCascade,
    /// The relay on the preferred of two paths fails.
    Diamond,
    /// An encoder that has a backup crashes, restarts, freezes and resumes.
    BackupEncoder,
}

/// Where the backup encoder publishes, relative to the main one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum BackupLocation {
    OtherRelay,
    SameRelay,
    None,
}

/// What fails during the second goal of a cup final, for 5 s. A site is half of a region's hubs and edges.
#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum Failure {
    None,
    HubCrash,
    HubFreeze,
    SiteCrash,
    SiteFreeze,
}

/// Equal options give equal traces.
#[derive(Args, Clone, Debug)]
pub struct Options {
    pub scenario: Scenario,
    /// Number of relays [default: 40 for match-night, 401 for restart-cascade, 6 for backup-encoder, otherwise 4]
    #[arg(long, value_name = "N")]
    pub relays: Option<usize>,
    /// Number of track paths [default: 10020 for edit-storm and snapshot-flood, 100 for diamond and backup-encoder, 500 with --video, otherwise 6000]
    #[arg(long, value_name = "N")]
    pub tracks: Option<usize>,
    /// Seed of all random choices
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SEED)]
    pub seed: u64,
    /// Number of relays that publish matches [default: a tenth of the relays]
    #[arg(long, value_name = "N")]
    pub origins: Option<usize>,
    /// Number of viewers [default: 2.5 for each relay, at most 1000; 10000 for cup-final]
    #[arg(long, visible_alias = "viewers", value_name = "N")]
    pub subscribers: Option<usize>,
    /// Largest number of regions, 1 to 8 [default: one for ten relays; 1 for restart-cascade]
    #[arg(long, value_name = "N")]
    pub regions: Option<usize>,
    /// Hubs that each edge of the largest region is linked to, and that region's cores. Other regions have fewer in proportion, except in cup-final
    #[arg(long, value_name = "N", default_value_t = MIN_TIER_SIZE)]
    pub hubs: usize,
    /// Length of the trace [default: 30s; 34s for cup-final]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Factor for every frame rate. Tracks below 25 fps have no black-screen time
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub fps_scale: f64,
    /// Budget of published frames per second. The least popular matches run at 1/25 of their rate to meet it
    #[arg(long, value_name = "N", default_value_t = DEFAULT_PUBLISH_RATE)]
    pub publish_rate: u64,
    /// Give the links between regions round trips of 20 to 250 ms
    #[arg(long)]
    pub link_delay: bool,
    /// Cost of an edge's links to every hub but its first, 1 to 500. The link to the first costs 10
    #[arg(long, value_name = "COST")]
    pub backup_hub_cost: Option<u32>,
    /// Link the edges of each region in a ring
    #[arg(long)]
    pub peer_rings: bool,
    /// Capacity of every link [default: unlimited]
    #[arg(long, value_name = "MBIT_S")]
    pub link_mbit_s: Option<f64>,
    /// Capacity of each edge's link to its first hub [default: that of --link-mbit-s]
    #[arg(long, value_name = "MBIT_S")]
    pub first_hub_mbit_s: Option<f64>,
    /// The lag at which every subscriber asks to skip to the newest group
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub max_lag: Option<Duration>,
    /// match-night: cameras have a ladder of 0.5 to 6 Mbit/s, and a viewer takes one rendition and the audio
    #[arg(long)]
    pub video: bool,
    /// With --video: limit of the published bit rate. The least popular cameras have small frames to meet it [default: 1000]
    #[arg(long, value_name = "MBIT_S")]
    pub video_mbit_s: Option<f64>,
    /// match-night: further subscribers in the largest region, which each take up to 10,000 tracks
    #[arg(long, value_name = "N")]
    pub recorders: Option<usize>,
    /// match-night: the hub is killed and restarted this many times in a third of the duration
    #[arg(long, value_name = "N")]
    pub hub_crashes: Option<u64>,
    /// match-night: instead of being killed, the hub runs for only this share of the time
    #[arg(long, value_name = "PERCENT")]
    pub slow_hub: Option<u8>,
    /// match-night: instead of killing a hub, rotate every certificate and restart every relay
    #[arg(long)]
    pub rolling_restart: bool,
    /// match-night: add an edit storm, a snapshot flood and the restart of the killed hub
    #[arg(long)]
    pub scale_failures: bool,
    /// match-night, cup-final: instead of the other faults, every hub and core and 30% of the edges crash and restart, in this many waves 1.2 s apart
    #[arg(long, value_name = "N")]
    pub restart_waves: Option<u64>,
    /// cup-final: edges in all four regions, of which each has at least two [default: 10]
    #[arg(long, value_name = "N")]
    pub edges: Option<usize>,
    /// cup-final: matches beside the final, of 7 tracks each [default: 500]
    #[arg(long, value_name = "N")]
    pub matches: Option<usize>,
    /// cup-final: what fails during the second goal [default: hub-crash]
    #[arg(long)]
    pub failure: Option<Failure>,
    /// cup-final: give the links between regions no round trips
    #[arg(long, conflicts_with = "link_delay")]
    pub no_link_delay: bool,
    /// diamond: cut the preferred path silently instead of killing its relay
    #[arg(long)]
    pub silent: bool,
    /// backup-encoder: where the backup publishes [default: other-relay]
    #[arg(long, value_name = "LOCATION")]
    pub backup: Option<BackupLocation>,
    /// backup-encoder: the main encoder never fails
    #[arg(long)]
    pub no_faults: bool,
}

impl Options {
    /// Returns the defaults for `scenario`.
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            relays: None,
            tracks: None,
            seed: DEFAULT_SEED,
            origins: None,
            subscribers: None,
            regions: None,
            hubs: MIN_TIER_SIZE,
            duration: None,
            fps_scale: 1.0,
            publish_rate: DEFAULT_PUBLISH_RATE,
            link_delay: false,
            backup_hub_cost: None,
            peer_rings: false,
            link_mbit_s: None,
            first_hub_mbit_s: None,
            max_lag: None,
            video: false,
            video_mbit_s: None,
            recorders: None,
            hub_crashes: None,
            slow_hub: None,
            rolling_restart: false,
            scale_failures: false,
            restart_waves: None,
            edges: None,
            matches: None,
            failure: None,
            no_link_delay: false,
            silent: false,
            backup: None,
            no_faults: false,
        }
    }

    /// Returns the limit of the published bit rate, or `None` without `--video`.
    pub(super) fn get_video_mbit_s(&self) -> Option<f64> {
        self.video.then(|| self.video_mbit_s.unwrap_or(DEFAULT_VIDEO_MBIT_S))
    }

    pub(super) fn get_edge_count(&self) -> usize {
        self.edges.unwrap_or(10)
    }

    pub(super) fn get_match_count(&self) -> usize {
        self.matches.unwrap_or(500)
    }

    /// Rejects a flag that has no effect in the scenario, or that conflicts with another.
    fn check_flags(&self) -> Result<(), RecordError> {
        let match_night = (self.scenario == Scenario::MatchNight, "scenario match-night");
        let backup_encoder = (self.scenario == Scenario::BackupEncoder, "scenario backup-encoder");
        let no_rolling_restart = (!self.rolling_restart, "no --rolling-restart");
        let no_hub_crashes = (self.hub_crashes.is_none(), "no --hub-crashes");
        let cup_final = (self.scenario == Scenario::CupFinal, "scenario cup-final");
        let no_cup_final = (!cup_final.0, "a scenario other than cup-final");
        let restart_waves = [
            (match_night.0 || cup_final.0, "scenario match-night or cup-final"),
            no_rolling_restart,
            no_hub_crashes,
            (self.slow_hub.is_none(), "no --slow-hub"),
            (self.failure.is_none(), "no --failure"),
        ];
        let flags: [(_, _, &[_]); _] = [
            ("--restart-waves", self.restart_waves.is_some(), &restart_waves),
            ("--edges", self.edges.is_some(), &[cup_final]),
            ("--matches", self.matches.is_some(), &[cup_final]),
            ("--failure", self.failure.is_some(), &[cup_final]),
            ("--no-link-delay", self.no_link_delay, &[cup_final]),
            ("--relays", self.relays.is_some(), &[no_cup_final]),
            ("--tracks", self.tracks.is_some(), &[no_cup_final]),
            ("--origins", self.origins.is_some(), &[no_cup_final]),
            ("--regions", self.regions.is_some(), &[no_cup_final]),
            ("--publish-rate", self.publish_rate != DEFAULT_PUBLISH_RATE, &[no_cup_final]),
            ("--backup", self.backup.is_some(), &[backup_encoder]),
            ("--no-faults", self.no_faults, &[backup_encoder]),
            ("--silent", self.silent, &[(self.scenario == Scenario::Diamond, "scenario diamond")]),
            ("--rolling-restart", self.rolling_restart, &[match_night]),
            ("--scale-failures", self.scale_failures, &[match_night, no_rolling_restart]),
            ("--hub-crashes", self.hub_crashes.is_some(), &[match_night, no_rolling_restart]),
            ("--slow-hub", self.slow_hub.is_some(), &[match_night, no_rolling_restart, no_hub_crashes]),
            ("--recorders", self.recorders.is_some(), &[match_night]),
            ("--video", self.video, &[match_night]),
            ("--video-mbit-s", self.video_mbit_s.is_some(), &[(self.video, "--video")]),
        ];
        for (flag, is_set, requirements) in flags {
            if let Some((_, expected)) = requirements.iter().find(|(is_met, _)| is_set && !is_met) {
                return Err(RecordError::from_value(flag, format_args!("set"), *expected));
            }
        }
        Ok(())
    }

    /// Checks the values that are not in [`Sizes`].
    fn check_ranges(&self) -> Result<(), RecordError> {
        check_range("--fps-scale", self.fps_scale, 0.001..=1_000.0)?;
        check_optional_range("--backup-hub-cost", self.backup_hub_cost, 1..=500)?;
        check_optional_range("--link-mbit-s", self.link_mbit_s, MBIT_S_RANGE)?;
        check_optional_range("--first-hub-mbit-s", self.first_hub_mbit_s, MBIT_S_RANGE)?;
        check_optional_range("--video-mbit-s", self.video_mbit_s, MBIT_S_RANGE)?;
        check_optional_range("--max-lag", self.max_lag, Duration::from_millis(1)..=Duration::from_hours(24))?;
        check_optional_range("--edges", self.edges, 1..=10_000)?;
        check_optional_range("--matches", self.matches, 1..=1_000_000)?;
        check_optional_range("--recorders", self.recorders, 0..=10_000)?;
        check_optional_range("--hub-crashes", self.hub_crashes, 0..=100)?;
        check_optional_range("--slow-hub", self.slow_hub.map(u32::from), RUN_PERCENT_RANGE)
    }
}

fn check_optional_range<T: Debug + PartialOrd>(
    flag: &'static str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<(), RecordError> {
    value.map_or(Ok(()), |value| check_range(flag, value, range).map(drop))
}

/// The sizes in [`Options`], validated and with their defaults applied.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    pub relay_count: usize,
    pub track_count: usize,
    pub origin_count: usize,
    pub viewer_count: usize,
    pub region_count: usize,
    pub hub_count: usize,
    pub duration_ms: u64,
}

impl Sizes {
    pub fn new(options: &Options) -> Result<Self, RecordError> {
        options.check_flags()?;
        options.check_ranges()?;
        let (default_relays, default_tracks) = match options.scenario {
            Scenario::MatchNight if options.video => (40, 500),
            Scenario::MatchNight | Scenario::CupFinal => (40, 6_000),
            Scenario::EditStorm | Scenario::SnapshotFlood => (4, 10_020),
            Scenario::RestartCascade => (401, 6_000),
            Scenario::Diamond => (4, 100),
            Scenario::BackupEncoder => (6, 100),
        };
        let relay_count = check_range("--relays", options.relays.unwrap_or(default_relays), 1..=100_000)?;
        let relays_per_region = if options.scenario == Scenario::RestartCascade { usize::MAX } else { 10 };
        let region_count =
            options.regions.unwrap_or((relay_count / relays_per_region).clamp(1, REGIONS.len()));
        let is_cup_final = options.scenario == Scenario::CupFinal;
        let default_duration_ms = if is_cup_final { super::cup_final::DURATION_MS } else { 30_000 };
        let duration = options.duration.unwrap_or(Duration::from_millis(default_duration_ms));
        let duration =
            check_range("--duration", duration, Duration::from_secs(1)..=Duration::from_hours(24))?;
        // A viewer makes one edit a second, or about four in a cup final, and the trace is built in memory.
        let (default_viewer_count, edit_count) = if is_cup_final {
            (10_000, 4)
        } else {
            ((relay_count * 5 / 2).min(1_000), duration.as_secs() as usize)
        };
        let max_viewer_count = 30_000_000 / edit_count;
        let viewer_count = options.subscribers.unwrap_or(default_viewer_count);
        Ok(Self {
            relay_count,
            track_count: check_range("--tracks", options.tracks.unwrap_or(default_tracks), 1..=10_000_000)?,
            origin_count: check_range(
                "--origins",
                options.origins.unwrap_or(relay_count.div_ceil(10)),
                1..=relay_count,
            )?,
            viewer_count: check_range("--subscribers", viewer_count, 0..=max_viewer_count)?,
            region_count: check_range("--regions", region_count, 1..=REGIONS.len())?,
            hub_count: check_range("--hubs", options.hubs, MIN_TIER_SIZE..=64)?,
            duration_ms: duration.as_millis() as u64,
        })
    }
}
