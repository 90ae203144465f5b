//! Child processes that cannot outlive the check.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;

use super::recorder::Recorder;
use crate::history::Exit;
use crate::plan::{Node, Plan};

/// The `trackmesh` executables of a run.
#[derive(Clone)]
pub struct Binaries {
    pub main: PathBuf,
    /// For [`Plan::other_binary_nodes`].
    pub other: Option<PathBuf>,
}

/// Starts `trackmesh` commands in one process group.
///
/// The group's leader is a shell that kills the group when its stdin closes. That happens when the
/// launcher is dropped, and also when the check panics or receives any fatal signal.
pub struct Launcher {
    binaries: Binaries,
    pub output_directory: PathBuf,
    group_leader: std::process::Child,
}

/// A running relay or client, whose exit is recorded.
pub struct Process {
    pub pid: Pid,
    pub exit_task: JoinHandle<()>,
}

impl Launcher {
    pub fn new(binaries: &Binaries, output_directory: &Path) -> Result<Self> {
        // An orphaned group with a stopped member receives SIGHUP, which the leader must survive.
        let group_leader = std::process::Command::new("sh")
            .args(["-c", "trap '' HUP; read -r line; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .process_group(0)
            .spawn()
            .context("cannot start `sh`")?;
        Ok(Self { binaries: binaries.clone(), output_directory: output_directory.into(), group_leader })
    }

    /// Starts the binary that `plan` gives to `node`.
    pub fn spawn_node(&self, plan: &Plan, node: Node, arguments: &str, stdout: Stdio) -> Result<Child> {
        let other_binary = self.binaries.other.as_ref().filter(|_| plan.other_binary_nodes.contains(&node));
        self.spawn_binary(other_binary.unwrap_or(&self.binaries.main), &node.to_string(), arguments, stdout)
    }

    /// Starts the main binary.
    pub fn spawn_command(&self, name: &str, arguments: &str) -> Result<Child> {
        self.spawn_binary(&self.binaries.main, name, arguments, Stdio::null())
    }

    /// Starts `binary` with space-separated `arguments`, and appends its stderr to `NAME.log`.
    fn spawn_binary(&self, binary: &Path, name: &str, arguments: &str, stdout: Stdio) -> Result<Child> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.output_directory.join(format!("{name}.log")))?;
        Command::new(binary)
            .args(arguments.split_whitespace())
            .env_clear()
            // A variable, because a relay of an earlier version refuses the setting.
            .envs(std::env::vars_os().filter(|(name, _)| name == "TRACKMESH_MIN_THREADS"))
            .current_dir(&self.output_directory)
            .process_group(self.group_leader.id() as i32)
            .stdin(Stdio::piped())
            .stdout(stdout)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start `{} {arguments}`", binary.display()))
    }

    pub async fn run_command(&self, arguments: &str) -> Result<()> {
        let status = self.spawn_command("setup", arguments)?.wait().await?;
        ensure!(status.success(), "`trackmesh {arguments}` failed: {status}");
        Ok(())
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        // `wait` closes stdin first.
        _ = self.group_leader.wait();
    }
}

impl Process {
    pub fn new(mut child: Child, node: Node, recorder: Recorder) -> Self {
        let pid = Pid::from_raw(child.id().expect("the child has not been awaited") as i32);
        let exit_task = tokio::spawn(async move {
            let code = child.wait().await.ok().and_then(|status| status.code());
            recorder.update_history(|history, time| history.exits.push(Exit { time, node, code }));
        });
        Self { pid, exit_task }
    }

    /// Does nothing after the exit, which the judge reports if it was unexpected.
    pub fn send_signal(&self, signal: Signal) {
        if !self.exit_task.is_finished() {
            _ = kill(self.pid, signal);
        }
    }
}
