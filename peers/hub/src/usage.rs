//! The division of the cores, and their use according to `/proc`.

use std::collections::BTreeMap;
use std::fs::read_to_string;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

pub struct Cores {
    pub hub: Vec<usize>,
    pub driver: Vec<usize>,
}

impl Cores {
    /// Gives the hub the first `hub_core_count` usable cores, and restricts this thread and its children to the others.
    pub fn divide(hub_core_count: Option<usize>) -> Result<Self> {
        let usable_cores = sched_getaffinity(Pid::this())?;
        let mut hub =
            Vec::from_iter((0..CpuSet::count()).filter(|core| usable_cores.is_set(*core) == Ok(true)));
        let count = hub_core_count.unwrap_or((hub.len() / 2).min(8));
        ensure!(
            (1..hub.len()).contains(&count),
            "--hub-cores is {count}, and {} cores are usable",
            hub.len()
        );
        let driver = hub.split_off(count);
        sched_setaffinity(Pid::this(), &build_cpu_set(&driver)?)?;
        Ok(Self { hub, driver })
    }

    /// Returns the time that the hypervisor has taken from these cores.
    pub fn read_stolen_time(&self) -> Result<Duration> {
        let parse_ticks = |line: &str| {
            let mut fields = line.split(' ');
            let core = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
            fields
                .nth(7)?
                .parse::<u64>()
                .ok()
                .filter(|_| self.hub.contains(&core) || self.driver.contains(&core))
        };
        Ok(Duration::from_millis(
            10 * read_to_string("/proc/stat")?.lines().filter_map(parse_ticks).sum::<u64>(),
        ))
    }
}

pub fn build_cpu_set(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|core| set.set(*core))?;
    Ok(set)
}

/// The CPU time of a process since its start, or between two readings.
#[derive(Default)]
pub struct ProcessUsage {
    pub cpu_time: Duration,
    /// By thread id: the time on a core, and the time waiting for one.
    threads: BTreeMap<u32, [Duration; 2]>,
}

impl ProcessUsage {
    pub fn read(pid: u32) -> Result<Self> {
        let cpu_time = nix::time::clock_getcpuclockid(Pid::from_raw(pid as i32))?.now()?.into();
        let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.filter_map(|entry| {
            let entry = entry.ok()?;
            let text = read_to_string(entry.path().join("schedstat")).ok()?;
            let mut times = text.split(' ').filter_map(|field| field.parse().ok()).map(Duration::from_nanos);
            Some((entry.file_name().to_str()?.parse().ok()?, [times.next()?, times.next()?]))
        });
        Ok(Self { cpu_time, threads: threads.collect() })
    }

    pub fn subtract(mut self, start: &Self) -> Self {
        self.cpu_time = self.cpu_time.saturating_sub(start.cpu_time);
        for (id, times) in &mut self.threads {
            let start_times = start.threads.get(id).copied().unwrap_or_default();
            *times = [0, 1].map(|index| times[index].saturating_sub(start_times[index]));
        }
        self
    }

    pub fn get_busiest_thread_time(&self) -> Duration {
        self.threads.values().map(|times| times[0]).max().unwrap_or_default()
    }

    pub fn sum_wait_time(&self) -> Duration {
        self.threads.values().map(|times| times[1]).sum()
    }
}

pub fn read_resident_mib(pid: u32) -> Option<u64> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()? / 1024)
}
