//! Starts one system's relays as pinned processes, and reads their CPU time and memory.

use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use procfs::process::Process;
use tokio::process::{Child, Command};

use crate::environment::Environment;
use crate::systems::{RelaySpec, System};

/// Time for a relay to bind its listeners and dial its peers.
const START_DELAY: Duration = Duration::from_millis(250);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// For each relay, the indexes of the earlier relays that it dials.
pub type Topology = &'static [&'static [usize]];
pub const SINGLE: Topology = &[&[]];
pub const PAIR: Topology = &[&[], &[0]];
/// Relay 0 is the transit relay between relays 1 and 2.
pub const CHAIN: Topology = &[&[], &[0], &[0]];
/// Relays 0 and 1 are alternative transit relays between relays 2 and 3.
pub const DIAMOND: Topology = &[&[], &[], &[0, 1], &[0, 1]];

/// Dropping it kills the relays.
pub struct Mesh {
    pub relays: Vec<Relay>,
}

pub struct Relay {
    child: Child,
    pid: Pid,
    spec: RelaySpec,
}

pub struct Memory {
    pub peak_resident_mib: f64,
    pub resident_mib: f64,
    /// Resident anonymous memory, which no other process can share.
    pub private_mib: f64,
}

impl Mesh {
    /// Pins each relay to `core_count` cores, which are its own while enough are reserved.
    pub async fn start(
        environment: &Environment,
        system: &dyn System,
        topology: Topology,
        core_count: usize,
    ) -> Result<Self> {
        let mut relays: Vec<Relay> = Vec::new();
        let mut cores = environment.relay_cores.iter().cycle();
        for (index, peers) in topology.iter().enumerate() {
            let peers = peers.iter().map(|peer| relays[*peer].spec.clone()).collect();
            let spec = RelaySpec { index, port: find_free_port()?, secondary_port: find_free_port()?, peers };
            let core_list: Vec<String> = cores.by_ref().take(core_count).map(usize::to_string).collect();
            relays.push(Relay::start(environment, system, spec, &core_list.join(",")).await?);
        }
        Ok(Self { relays })
    }

    /// Returns the port of the relay before the last, or of the only one.
    pub fn get_publisher_port(&self) -> u16 {
        self.relays[self.relays.len().saturating_sub(2)].spec.port
    }

    /// Returns the port of the last relay.
    pub fn get_subscriber_port(&self) -> u16 {
        self.relays[self.relays.len() - 1].spec.port
    }
}

impl Relay {
    async fn start(
        environment: &Environment,
        system: &dyn System,
        spec: RelaySpec,
        cores: &str,
    ) -> Result<Self> {
        let command = system.build_command(environment, &spec)?;
        let log_path = environment.get_path(&format!("r{}.log", spec.index));
        let log = File::create(&log_path)?;
        // `setpriv` ends the relay even if the driver is killed.
        let child = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "taskset", "--cpu-list", cores])
            .arg(command.get_program())
            .args(command.get_args())
            // This variable tunes the Zenoh clients in the driver.
            .env_remove("ZENOH_RUNTIME")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .context("cannot run `setpriv`, which is part of util-linux")?;
        let pid = Pid::from_raw(child.id().context("the relay has no pid")?.try_into()?);
        let mut relay = Self { child, pid, spec };
        loop {
            let was_listening = is_port_bound(relay.spec.port)?;
            tokio::time::sleep(if was_listening { START_DELAY } else { Duration::from_millis(20) }).await;
            if let Some(status) = relay.child.try_wait()? {
                bail!("{command:?} ended with {status}:\n{}", std::fs::read_to_string(log_path)?);
            }
            if was_listening {
                return Ok(relay);
            }
        }
    }

    /// Returns the user and system time of all the relay's threads.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        Ok(nix::time::clock_getcpuclockid(self.pid)?.now()?.into())
    }

    /// Waits until the relay has used under a quarter of a core for `idle_time`.
    pub async fn wait_until_idle(&self, idle_time: Duration) -> Result<()> {
        for _ in 0..IDLE_TIMEOUT.div_duration_f64(idle_time) as u32 {
            let cpu_time = self.read_cpu_time()?;
            tokio::time::sleep(idle_time).await;
            if self.read_cpu_time()? - cpu_time < idle_time / 4 {
                return Ok(());
            }
        }
        bail!("relay {} is still busy after {IDLE_TIMEOUT:?}", self.spec.index)
    }

    pub fn read_memory(&self) -> Result<Memory> {
        let status = Process::new(self.pid.as_raw())?.status()?;
        let to_mib = |kib: Option<u64>| kib.map(|kib| kib as f64 / 1024.0).context("the relay has exited");
        Ok(Memory {
            peak_resident_mib: to_mib(status.vmhwm)?,
            resident_mib: to_mib(status.vmrss)?,
            private_mib: to_mib(status.rssanon)?,
        })
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(self.pid, signal)?)
    }
}

/// Returns a loopback port that is free for both TCP and UDP.
fn find_free_port() -> Result<u16> {
    loop {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        if UdpSocket::bind(address).is_ok() {
            return Ok(address.port());
        }
    }
}

fn is_port_bound(port: u16) -> Result<bool> {
    Ok(procfs::net::udp()?.iter().any(|socket| socket.local_address.port() == port)
        || procfs::net::tcp()?.iter().any(|socket| socket.local_address.port() == port))
}
