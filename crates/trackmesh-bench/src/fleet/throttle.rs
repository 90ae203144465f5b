//! Slows a process by stopping it for a part of every period.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Too short for a neighbour's failure detector to suspect the process.
pub(super) const FAULT_PERIOD: Duration = Duration::from_millis(50);
/// In a period of 200 ms, input then waits for 36 ms on average, as on a shared host that loses half of its CPU time.
pub(super) const STARVED_RUN_PERCENT: u8 = 40;

/// Returns 180 to 220 ms. With one period for all relays, their phases at the start would decide a whole run.
pub(super) fn compute_starved_period(relay: usize) -> Duration {
    Duration::from_millis(180 + relay as u64 * 17 % 41)
}

/// Alternates SIGSTOP and SIGCONT until it is dropped. It must be
/// dropped before the process is reaped, because the kernel may then reuse the pid.
pub(super) struct Throttle {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    pub fn start(pid: Pid, period: Duration, run_percent: u8) -> Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let run_time = period * run_percent.into() / 100;
        let phases = [(Signal::SIGSTOP, period - run_time), (Signal::SIGCONT, run_time)];
        let send_signals = move || {
            for (signal, duration) in phases.into_iter().cycle() {
                if kill(pid, signal).is_err()
                    || stop_receiver.recv_timeout(duration) != Err(RecvTimeoutError::Timeout)
                {
                    break;
                }
            }
            _ = kill(pid, Signal::SIGCONT);
        };
        let thread = (thread::Builder::new().name("throttle".into()).spawn(send_signals))
            .with_context(|| format!("cannot start the thread that throttles process {pid}"))?;
        Ok(Self { stop_sender, thread: Some(thread) })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        _ = self.thread.take().map(JoinHandle::join);
    }
}
