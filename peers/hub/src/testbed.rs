//! One hub with its publishers and neighbours.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use trackmesh_proto::wire::{Hello, Token};
use trackmesh_proto::{OriginId, PeerKind};

use crate::Options;
use crate::catalog::{Catalog, MATCH_TRACK_COUNT};
use crate::driver::Driver;
use crate::hub::{Credentials, Hub};
use crate::neighbour::{Neighbour, NeighbourKind};
use crate::publisher::Publisher;
use crate::session::Session;
use crate::statistics::Statistics;
use crate::step::Step;
use crate::usage::{Cores, ProcessUsage, read_resident_mib};

const MAX_PUBLISHER_COUNT: usize = 24;
/// The publishers connect within this time.
const FIRST_FRAME_MICROS: u32 = 500_000;
/// A relay sends `SYNCED` 1.5 s after its start.
const STARTUP_DURATION: Duration = Duration::from_millis(1600);
/// Follows the arrival of the last viewer.
const SETTLE_DURATION: Duration = Duration::from_millis(500);
const TIMELINE_DURATION: Duration = Duration::from_secs(4);

pub struct Testbed<'a> {
    hub: Hub,
    pub driver: Driver,
    options: &'a Options,
    cores: &'a Cores,
}

impl<'a> Testbed<'a> {
    /// Returns once the hub has served `viewer_count` until the end of the warm-up.
    pub fn start(
        binary: &Path,
        options: &'a Options,
        cores: &'a Cores,
        seed: u64,
        viewer_count: usize,
    ) -> Result<Self> {
        let credentials = Credentials::generate()?;
        let mut hub = Hub::start(binary, &options.relay_arguments, &cores.hub, &credentials)?;
        let (address, start) = (hub.wait_until_listening()?, Instant::now());
        let catalog =
            Arc::new(Catalog::new(options.traffic, options.count_tracks(), FIRST_FRAME_MICROS, seed));
        let mut driver = Driver::start(&catalog, cores.driver.len() + usize::from(cores.driver.len() < 8))?;
        let connect_client = |kind| {
            let hello = Hello { token: Token(credentials.token.clone()), ..Hello::new(kind, "load") };
            Session::connect(address, &credentials.client_config, hello)
        };
        let publisher_count = catalog.count_matches().min(MAX_PUBLISHER_COUNT);
        for index in 0..publisher_count {
            let tracks = (0..catalog.tracks.len())
                .filter(|track| track / MATCH_TRACK_COUNT % publisher_count == index);
            driver.add_publisher(Publisher::new(connect_client(PeerKind::Publisher)?, tracks));
        }
        let mut generator = fastrand::Rng::with_seed(!seed);
        for index in 0..options.sessions.get() {
            let session = match options.neighbours {
                NeighbourKind::Subscribers => connect_client(PeerKind::Subscriber)?,
                NeighbourKind::Relays => {
                    let (name, origin) = (format!("edge-{index}"), Some(OriginId(fastrand::u64(1..1 << 56))));
                    let hello = Hello { origin, session_number: 1, ..Hello::new(PeerKind::Relay, &name) };
                    Session::connect(address, &*credentials.build_relay_config(&name)?, hello)?
                }
            };
            driver.add_neighbour(Neighbour::new(&catalog, session, options.neighbours, generator.u64(..)));
        }
        sleep(STARTUP_DURATION.saturating_sub(start.elapsed()));
        driver.set_viewer_count(viewer_count, options.ramp);
        sleep(options.warm_up.saturating_sub(start.elapsed()));
        Ok(Self { hub, driver, options, cores })
    }

    pub fn set_viewer_count(&self, viewer_count: usize) {
        self.driver.set_viewer_count(viewer_count, self.options.ramp);
    }

    /// Returns once the hub has had `viewer_count` for [`SETTLE_DURATION`].
    pub fn change_load(&self, viewer_count: usize) {
        self.set_viewer_count(viewer_count);
        sleep(self.options.ramp + SETTLE_DURATION);
    }

    /// Changes the load to `viewer_count`, and measures each `interval` of the next [`TIMELINE_DURATION`].
    pub fn print_timeline(&mut self, viewer_count: usize, interval: Duration) -> Result<()> {
        self.set_viewer_count(viewer_count);
        let start = Instant::now();
        while start.elapsed() < TIMELINE_DURATION {
            print!("{:.2} s", start.elapsed().as_secs_f64());
            self.measure_step(viewer_count, interval)?;
        }
        Ok(())
    }

    /// Returns the statistics since the previous call. A violation or the hub's exit is an error.
    pub fn take_statistics(&mut self) -> Result<Statistics> {
        let statistics = self.driver.take_statistics();
        self.hub.check_running()?;
        match statistics.violation {
            Some(violation) => bail!("violation: {violation}"),
            None => Ok(statistics),
        }
    }

    /// Measures and prints the current load of `viewer_count`.
    pub fn measure_step(&mut self, viewer_count: usize, duration: Duration) -> Result<Step> {
        let (hub_pid, driver_pid) = (self.hub.get_pid(), std::process::id());
        let profiler = self.options.perf_output.as_ref().map(|path| {
            let mut command = Command::new("perf");
            command.args(["record", "--quiet", "--pid", &hub_pid.to_string(), "--output"]).arg(path);
            command
                .args(&self.options.perf_arguments)
                .args(["--", "sleep", &duration.as_secs_f64().to_string()])
                .spawn()
        });
        let lock_times = self.hub.read_lock_times();
        let Statistics { close_reason, failures, .. } = self.take_statistics()?;
        let (start, stolen_time) = (Instant::now(), self.cores.read_stolen_time()?);
        let (hub, driver) = (ProcessUsage::read(hub_pid)?, ProcessUsage::read(driver_pid)?);
        sleep(duration);
        let mut statistics = self.take_statistics()?;
        statistics.close_reason = close_reason.or(statistics.close_reason);
        statistics.failures.merge(failures);
        let (duration, core_count) = (start.elapsed(), self.cores.hub.len() + self.cores.driver.len());
        let step = Step {
            viewer_count,
            duration,
            statistics,
            hub: ProcessUsage::read(hub_pid)?.subtract(&hub),
            hub_resident_mib: read_resident_mib(hub_pid).unwrap_or(0),
            driver: ProcessUsage::read(driver_pid)?.subtract(&driver),
            driver_core_count: self.cores.driver.len(),
            stolen_fraction: (self.cores.read_stolen_time()? - stolen_time).div_duration_f64(duration)
                / core_count as f64,
            lock_times: lock_times
                .zip(self.hub.read_lock_times())
                .map(|(start, end)| [0, 1, 2].map(|index| end[index] - start[index])),
        };
        if let Some(profiler) = profiler {
            profiler?.wait()?;
        }
        println!("{step}");
        Ok(step)
    }
}
