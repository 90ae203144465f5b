//! The relay processes and link proxies of one shard, and the faults imposed on them.

mod files;
mod throttle;

use std::collections::BTreeMap;
use std::process::Stdio;
use std::sync::MutexGuard;
use std::time::Duration;

use anyhow::{Result, bail};
use files::RelayFiles;
use nix::sys::signal::Signal;
use nix::sys::wait::WaitStatus;
use nix::unistd::Pid;
use throttle::{FAULT_PERIOD, STARVED_RUN_PERCENT, Throttle, compute_starved_period};
use trackmesh_checker::RelayCrash;
use trackmesh_trace::{Fault, to_milliseconds};

use crate::process::{ChildProcess, create_bound_command};
use crate::proxy::LinkProxy;
use crate::shard::Shard;
use crate::usage::RelayPids;

/// Must stay on one thread, because the kernel kills a relay when its spawning thread exits.
pub(crate) struct Fleet<'a> {
    shard: &'a Shard,
    processes: BTreeMap<usize, RelayProcess>,
    proxies: Vec<Option<LinkProxy>>,
    usages: Vec<ProcessUsage>,
    pub pids: RelayPids,
    /// The exits that no fault asked for, if the shard outlives them.
    pub crashes: Vec<RelayCrash>,
    files: RelayFiles<'a>,
}

/// The resources that one relay process used.
pub(crate) struct ProcessUsage {
    pub relay: usize,
    pub cpu_time: Duration,
    pub peak_rss_bytes: u64,
}

struct RelayProcess {
    /// Precedes `child`, so that it is dropped before the process is reaped.
    throttle: Option<Throttle>,
    child: ChildProcess,
    state: ProcessState,
    /// A new process starts as soon as this one has exited and released its addresses.
    is_restart_pending: bool,
    peak_rss_bytes: u64,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum ProcessState {
    Running,
    Paused,
    Draining,
    Killed,
}

impl<'a> Fleet<'a> {
    /// Starts the shard's relays. `proxies` has an entry for each link of the trace.
    pub async fn start(shard: &'a Shard, proxies: Vec<Option<LinkProxy>>) -> Result<Self> {
        let mut peers = vec![Vec::new(); shard.locations.len()];
        for (link, proxy) in shard.trace.links.iter().zip(&proxies) {
            let address = proxy.as_ref().map_or(shard.locations[link.to].address, LinkProxy::address);
            peers[link.from].push((address, link.cost));
        }
        let files = RelayFiles::create(shard)?;
        let (processes, usages, pids, crashes) = Default::default();
        let mut fleet = Self { shard, processes, proxies, usages, pids, crashes, files };
        for relay in (0..peers.len()).filter(|relay| shard.has_relay(*relay)) {
            fleet.files.write_certificate(relay)?;
            fleet.files.write_config(relay, &peers[relay])?;
            fleet.spawn_relay(relay)?;
            // Lets a signal cancel the start of a large mesh.
            tokio::task::yield_now().await;
        }
        Ok(fleet)
    }

    /// Lists the relays that can answer a request.
    pub fn list_running_relays(&self) -> Vec<usize> {
        let running = self.processes.iter().filter(|(_, process)| process.state == ProcessState::Running);
        running.map(|(relay, _)| *relay).collect()
    }

    /// Imposes `fault` if its relay or link belongs to this shard.
    pub fn impose_fault(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill { relay } => self.change_state(relay, ProcessState::Killed)?,
            Fault::Drain { relay } => self.change_state(relay, ProcessState::Draining)?,
            Fault::Pause { relay } => self.change_state(relay, ProcessState::Paused)?,
            Fault::Throttle { relay, run_percent } => {
                self.change_state(relay, ProcessState::Paused)?;
                if let Some(process) = self.processes.get_mut(&relay) {
                    process.throttle = Some(Throttle::start(process.child.pid(), FAULT_PERIOD, run_percent)?);
                }
            }
            Fault::Resume { relay } => self.change_state(relay, ProcessState::Running)?,
            Fault::Restart { relay } => {
                self.change_state(relay, ProcessState::Killed)?;
                match self.processes.get_mut(&relay) {
                    Some(process) => process.is_restart_pending = true,
                    None if self.shard.has_relay(relay) => self.spawn_relay(relay)?,
                    None => {}
                }
            }
            Fault::Cut { link } | Fault::Heal { link } => {
                if let Some(proxy) = &self.proxies[link] {
                    proxy.set_cut(matches!(fault, Fault::Cut { .. }));
                }
            }
            Fault::PowerLoss { .. } | Fault::Partition { .. } | Fault::Publisher { .. } => {}
        }
        Ok(())
    }

    pub fn rotate_certificate(&self, relay: usize) -> Result<()> {
        let Some(process) = self.processes.get(&relay) else { return Ok(()) };
        self.files.write_certificate(relay)?;
        process.child.send_signal(Signal::SIGHUP)
    }

    /// Reaps exited relays and performs pending restarts. An exit that no fault asked for is a crash or an error.
    pub fn reap_exited_relays(&mut self) -> Result<()> {
        let mut exits = Vec::new();
        for (relay, process) in &self.processes {
            exits.extend(process.child.peek_exit_status()?.map(|status| (*relay, status)));
        }
        for (relay, status) in exits {
            let process = self.processes.remove(&relay).expect("the relay was just listed");
            self.lock_pids().remove(&relay);
            match (process.state, status) {
                (ProcessState::Killed, WaitStatus::Signaled(_, Signal::SIGKILL, _)) => {}
                (_, WaitStatus::Exited(_, 0)) if process.is_stopping() => {}
                _ if self.shard.outlives_crashes => self.record_crash(relay, status),
                _ => bail!("unexpected exit {status:?} of {}", self.describe_relay(relay)),
            }
            self.usages.push(process.read_usage(relay)?);
            if process.is_restart_pending {
                self.spawn_relay(relay)?;
            }
        }
        Ok(())
    }

    /// Returns the relay's id and the end of its log, for an error message.
    pub fn describe_relay(&self, relay: usize) -> String {
        format!(
            "relay {}, whose log ends:\n{}",
            self.shard.trace.relays[relay].id,
            self.files.read_log_tail(relay)
        )
    }

    /// Returns the usage of every process so far, those that have exited included.
    pub fn take_usages(&mut self) -> Result<Vec<ProcessUsage>> {
        self.reap_exited_relays()?;
        let live_usages = self.processes.iter().map(|(relay, process)| process.read_usage(*relay));
        self.usages.drain(..).map(Ok).chain(live_usages).collect()
    }

    fn record_crash(&mut self, relay: usize, status: WaitStatus) {
        tracing::error!("unexpected exit {status:?} of {}", self.describe_relay(relay));
        self.crashes.push(RelayCrash {
            relay: self.shard.trace.relays[relay].id.clone(),
            at_ms: self.shard.progress.lock_state().clock.map_or(0.0, |clock| to_milliseconds(clock.now())),
            status: format!("{status:?}"),
            log: self.files.read_log_tail(relay),
        });
    }

    fn lock_pids(&self) -> MutexGuard<'_, BTreeMap<usize, Pid>> {
        self.pids.lock().expect("no update of the pids panics")
    }

    fn spawn_relay(&mut self, relay: usize) -> Result<()> {
        let mut command = create_bound_command(&self.shard.options.executable);
        command.args(["relay", "--config"]).arg(self.files.get_config_path(relay));
        let child = ChildProcess::spawn(command.stdout(Stdio::null()).stderr(self.files.open_log(relay)?))?;
        self.lock_pids().insert(relay, child.pid());
        // Evenly spaced indexes give each role its share.
        let count_starved =
            |relay_count| (relay_count * usize::from(self.shard.options.starved_percent) + 90) / 100;
        let is_starved = count_starved(relay + 1) > count_starved(relay);
        let throttle = is_starved
            .then(|| Throttle::start(child.pid(), compute_starved_period(relay), STARVED_RUN_PERCENT))
            .transpose()?;
        let state = ProcessState::Running;
        self.processes.insert(
            relay,
            RelayProcess { throttle, child, state, is_restart_pending: false, peak_rss_bytes: 0 },
        );
        Ok(())
    }

    fn change_state(&mut self, relay: usize, state: ProcessState) -> Result<()> {
        let Some(process) = self.processes.get_mut(&relay) else { return Ok(()) };
        process.is_restart_pending &= state != ProcessState::Killed;
        if process.state == ProcessState::Killed {
            return Ok(());
        }
        process.peak_rss_bytes = process.read_usage(relay)?.peak_rss_bytes;
        (process.state, process.throttle) = (state, None);
        process.child.send_signal(match state {
            ProcessState::Running => Signal::SIGCONT,
            ProcessState::Paused => Signal::SIGSTOP,
            ProcessState::Draining => Signal::SIGTERM,
            ProcessState::Killed => Signal::SIGKILL,
        })
    }
}

/// Kills every relay before any is awaited, so that the survivors do not start a failover.
impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        for process in self.processes.values() {
            _ = process.child.send_signal(Signal::SIGKILL);
        }
    }
}

impl RelayProcess {
    fn is_stopping(&self) -> bool {
        matches!(self.state, ProcessState::Draining | ProcessState::Killed)
    }

    fn read_usage(&self, relay: usize) -> Result<ProcessUsage> {
        let peak_rss_bytes = self.child.read_peak_rss_bytes()?.max(self.peak_rss_bytes);
        Ok(ProcessUsage { relay, cpu_time: self.child.read_cpu_time()?, peak_rss_bytes })
    }
}
