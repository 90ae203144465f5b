//! Child processes and temporary files that never outlive this process, even after SIGKILL.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getppid};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

const PARENT_PID_VARIABLE: &str = "TRACKMESH_PARENT_PID";

/// A child process that is killed and reaped on drop.
#[derive(Debug)]
pub(crate) struct ChildProcess(pub Child);

/// A private directory that is removed on drop, or by a helper process if this one is killed.
#[derive(Debug)]
pub(crate) struct WorkDirectory {
    directory: TempDir,
    _cleaner: ChildProcess,
}

/// In a process that the replayer started, requests SIGKILL when the replayer exits. Call it first
/// in `main`.
///
/// The child makes the request itself so that the parent can use `posix_spawn`. A `fork` of a large
/// replayer would stall its clients during every relay restart.
pub fn bind_lifetime_to_replayer() -> Result<()> {
    if let Ok(parent_pid) = std::env::var(PARENT_PID_VARIABLE) {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(getppid().to_string() == parent_pid, "parent process {parent_pid} has exited");
    }
    Ok(())
}

/// Returns a command for `executable` that ignores the user's `TRACKMESH_*` settings, except the log
/// level. The kernel kills the process when the spawning *thread* exits.
pub(crate) fn create_bound_command(executable: &Path) -> Command {
    let mut command = Command::new(executable);
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"TRACKMESH_") && name != "TRACKMESH_LOG_LEVEL" {
            command.env_remove(name);
        }
    }
    // A separate process group keeps the terminal's SIGINT away from the child.
    command.env(PARENT_PID_VARIABLE, std::process::id().to_string()).process_group(0).stdin(Stdio::null());
    command
}

/// Runs `future` on this thread. SIGINT or SIGTERM drops it, so that its destructors run.
pub(crate) fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    build_runtime()?.block_on(async {
        let mut signals = StopSignals::register()?;
        tokio::select! {
            result = future => result,
            error = signals.wait_for_signal() => Err(error),
        }
    })
}

/// Returns the runtime of a replay's main thread.
pub(crate) fn build_runtime() -> Result<tokio::runtime::Runtime> {
    raise_descriptor_limit()?;
    // The workers parse the admin API's answers, which must not delay a fault on this thread.
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?)
}

/// SIGINT and SIGTERM.
pub(crate) struct StopSignals([tokio::signal::unix::Signal; 2]);

impl StopSignals {
    pub fn register() -> Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    /// Returns an error that names the next signal.
    pub async fn wait_for_signal(&mut self) -> anyhow::Error {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => anyhow!("stopped by SIGINT"),
            _ = terminate.recv() => anyhow!("stopped by SIGTERM"),
        }
    }
}

/// Raises the soft limit on descriptors to the hard limit, which it returns. Children inherit it.
pub(crate) fn raise_descriptor_limit() -> Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

impl ChildProcess {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        command.spawn().map(Self).with_context(|| format!("cannot start {:?}", command.get_program()))
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.0.id().cast_signed())
    }

    /// Returns how the process ended, if it has. It stays unreaped, so its pid remains valid.
    pub fn peek_exit_status(&self) -> Result<Option<WaitStatus>> {
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        Ok(Some(waitid(Id::Pid(self.pid()), flags)?).filter(|status| *status != WaitStatus::StillAlive))
    }

    /// Returns the user and system time of all threads, which remains available after the exit.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        Ok(nix::time::clock_getcpuclockid(self.pid())?.now()?.into())
    }

    /// Returns the peak resident size, or 0 after the exit. `rusage` would include this process's.
    pub fn read_peak_rss_bytes(&self) -> Result<u64> {
        Ok(procfs::process::Process::new(self.pid().as_raw())?.status()?.vmhwm.unwrap_or(0) * 1024)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        kill(self.pid(), signal).with_context(|| format!("cannot send {signal} to process {}", self.pid()))
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl WorkDirectory {
    pub fn create() -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("trackmesh-replay-")
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir()
            .context("cannot create a temporary directory")?;
        // `read` returns when the kernel closes this process's end of the pipe.
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"read _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }"#])
            .arg(directory.path());
        command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { _cleaner: ChildProcess::spawn(&mut command)?, directory })
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}
