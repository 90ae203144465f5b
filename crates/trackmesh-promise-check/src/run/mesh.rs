//! The processes and proxies of a plan, and the faults that act on them.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use tokio::process::{ChildStdin, ChildStdout};
use tokio::sync::watch;

use super::admin::AdminClient;
use super::cores::SharedCores;
use super::process::{Launcher, Process};
use super::proxy::{Proxy, ReservedPort};
use super::recorder::Recorder;
use crate::plan::{Fault, Node, Plan};

const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Mesh {
    plan: Arc<Plan>,
    launcher: Arc<Launcher>,
    recorder: Recorder,
    pub relays: Vec<RelayPorts>,
    /// Indexed by link.
    pub proxies: Vec<Proxy>,
    /// Indexed by subscriber.
    pub is_reading: Vec<watch::Sender<bool>>,
    processes: HashMap<Node, Process>,
    shared_cores: Option<SharedCores>,
}

pub struct RelayPorts {
    pub listen_port: ReservedPort,
    admin_port: ReservedPort,
    pub admin: AdminClient,
}

impl Mesh {
    /// Starts all relays, and waits until they are ready and linked.
    pub async fn start(plan: Arc<Plan>, launcher: Arc<Launcher>, recorder: Recorder) -> Result<Self> {
        let mut relays = Vec::new();
        for _ in 0..plan.relay_count {
            let admin_port = ReservedPort::new()?;
            let admin = AdminClient::new(admin_port.address);
            relays.push(RelayPorts { listen_port: ReservedPort::new()?, admin_port, admin });
        }
        let proxies = plan.links.iter().map(|&link| Proxy::new(link, relays[link.relay].listen_port.address));
        let proxies = proxies.collect::<Result<_, _>>()?;
        let is_reading = plan.subscribers.iter().map(|_| watch::Sender::new(true)).collect();
        let shared_cores = plan.shared_core_count.map(SharedCores::new).transpose()?;
        let mut mesh = Self {
            plan,
            launcher,
            recorder,
            relays,
            proxies,
            is_reading,
            processes: HashMap::new(),
            shared_cores,
        };

        if mesh.plan.is_secured {
            mesh.create_credentials().await?;
        }
        for relay in 0..mesh.plan.relay_count {
            mesh.start_relay(relay).await?;
        }
        for relay in 0..mesh.plan.relay_count {
            mesh.wait_until_ready(relay).await?;
            for (_, link) in mesh.plan.list_links(Node::Relay(relay)) {
                mesh.wait_for_session(link.dialler, link.relay).await?;
            }
        }
        Ok(mesh)
    }

    /// Starts a client with `arguments`, and waits until its first relay has its session.
    pub async fn start_client(&mut self, node: Node, arguments: &str) -> Result<(ChildStdin, ChildStdout)> {
        let (addresses, relays): (Vec<_>, Vec<_>) = self
            .plan
            .list_links(node)
            .map(|(index, link)| (self.proxies[index].port.address, link.relay))
            .unzip();
        let arguments = format!("{arguments} --name {node} {}", self.format_client_flags(&addresses));
        let mut child = self.launcher.spawn_node(&self.plan, node, &arguments, Stdio::piped())?;
        let pipes = child.stdin.take().zip(child.stdout.take()).expect("stdin and stdout are piped");
        self.processes.insert(node, Process::new(child, node, self.recorder.clone()));
        self.wait_for_session(node, relays[0]).await?;
        self.pin_process(node)?;
        Ok(pipes)
    }

    pub fn format_client_flags(&self, addresses: &[SocketAddr]) -> String {
        let addresses: Vec<_> = addresses.iter().map(ToString::to_string).collect();
        let credentials = if self.plan.is_secured { "--ca ca.pem --token-file client.jwt" } else { "" };
        format!("--relay {} {credentials}", addresses.join(","))
    }

    /// Applies and records `fault`. A relay counts as started only once it listens.
    pub async fn apply_fault(&mut self, fault: Fault) -> Result<()> {
        let mut time = self.recorder.get_time();
        match fault {
            Fault::Kill(node) => self.stop_process(node, Signal::SIGKILL).await?,
            Fault::Drain { relay } => self.stop_process(Node::Relay(relay), Signal::SIGTERM).await?,
            Fault::Pause(node) => self.processes[&node].send_signal(Signal::SIGSTOP),
            Fault::Resume(node) => self.processes[&node].send_signal(Signal::SIGCONT),
            Fault::Start { relay } => {
                self.start_relay(relay).await?;
                time = self.recorder.get_time();
            }
            Fault::WaitUntilReady { relay } => return self.wait_until_ready(relay).await,
            Fault::StopReading { subscriber } => _ = self.is_reading[subscriber].send_replace(false),
            Fault::ResumeReading { subscriber } => _ = self.is_reading[subscriber].send_replace(true),
            Fault::Cut { link, direction } => self.proxies[link].set_cut(Some(direction)),
            Fault::Heal { link } => self.proxies[link].set_cut(None),
            Fault::Reset { link } => self.proxies[link].reset_connections(),
            Fault::StartBusyLoops { thread_count } => self.get_shared_cores()?.start_busy_loops(thread_count),
            Fault::StopBusyLoops => self.get_shared_cores()?.stop_busy_loops(),
        }
        self.recorder.update_history(|history, _| history.faults.push((time, fault)));
        Ok(())
    }

    async fn create_credentials(&self) -> Result<()> {
        let relay_ids: Vec<_> =
            (0..self.plan.relay_count).map(|relay| Node::Relay(relay).to_string()).collect();
        self.launcher.run_command("cert ca").await?;
        self.launcher.run_command(&format!("cert issue {}", relay_ids.join(" "))).await?;
        self.launcher.run_command("token keygen").await?;
        self.launcher.run_command("token issue --publish / --subscribe / --output client.jwt").await
    }

    fn format_relay_config(&self, relay: usize) -> Result<String> {
        let node = Node::Relay(relay);
        let (listen, admin) = (self.relays[relay].listen_port.address, self.relays[relay].admin_port.address);
        let mut config = format!("id = '{node}'\nlisten = '{listen}'\nadmin = '{admin}'\nthreads = 2\n");
        if self.plan.edge_relays.contains(&relay) {
            writeln!(config, "transit_cost = 1000")?;
        }
        for (index, link) in self.plan.list_links(node) {
            writeln!(
                config,
                "[[peers]]\naddress = '{}'\ncost = {}",
                self.proxies[index].port.address, link.cost
            )?;
        }
        if self.plan.is_secured {
            writeln!(config, "[tls]\nca = 'ca.pem'\ncert = '{node}.pem'\nkey = '{node}.key'")?;
            writeln!(config, "[auth]\ntoken_keys = ['token.pub']")?;
        }
        Ok(config + self.plan.relay_settings)
    }

    async fn start_relay(&mut self, relay: usize) -> Result<()> {
        let node = Node::Relay(relay);
        std::fs::write(
            self.launcher.output_directory.join(format!("{node}.toml")),
            self.format_relay_config(relay)?,
        )?;
        let arguments = format!("relay --config {node}.toml --log-level debug");
        let child = self.launcher.spawn_node(&self.plan, node, &arguments, Stdio::null())?;
        self.processes.insert(node, Process::new(child, node, self.recorder.clone()));
        let admin = &self.relays[relay].admin;
        wait_until(&format!("{node} listens"), async || Ok(admin.list_sessions().await?.is_some())).await?;
        self.pin_process(node)?;
        Ok(self.list_proxies_to(node).try_for_each(Proxy::open_port)?)
    }

    fn pin_process(&self, node: Node) -> Result<()> {
        self.shared_cores.iter().try_for_each(|cores| cores.pin_process(self.processes[&node].pid))
    }

    fn get_shared_cores(&mut self) -> Result<&mut SharedCores> {
        self.shared_cores.as_mut().context("busy loops need a plan with `shared_core_count`")
    }

    async fn stop_process(&mut self, node: Node, signal: Signal) -> Result<()> {
        let process = &self.processes[&node];
        process.send_signal(signal);
        wait_until(&format!("{node} exits"), async || Ok(process.exit_task.is_finished())).await?;
        for proxy in self.list_proxies_to(node) {
            proxy.close_port().await;
        }
        Ok(())
    }

    fn list_proxies_to(&mut self, node: Node) -> impl Iterator<Item = &mut Proxy> {
        let proxies = self.proxies.iter_mut().zip(&self.plan.links);
        proxies.filter(move |(_, link)| Node::Relay(link.relay) == node).map(|(proxy, _)| proxy)
    }

    async fn wait_until_ready(&self, relay: usize) -> Result<()> {
        let admin = &self.relays[relay].admin;
        wait_until(&format!("{} is ready", Node::Relay(relay)), async || Ok(admin.is_ready().await)).await
    }

    async fn wait_for_session(&self, dialler: Node, relay: usize) -> Result<()> {
        let has_session = async || {
            let sessions = self.relays[relay].admin.list_sessions().await?.unwrap_or_default();
            Ok(sessions.iter().any(|session| session.peer == dialler.to_string()))
        };
        wait_until(&format!("{dialler} is connected to {}", Node::Relay(relay)), has_session).await
    }
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await? {
        ensure!(Instant::now() < deadline, "timeout of {WAIT_TIMEOUT:?} while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}
