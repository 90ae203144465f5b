//! The signals with which an operator controls a server.

use std::io;

use nix::sys::signal::{SIGHUP, SigSet};
use tokio::signal::unix::{self, SignalKind, signal};

/// What a signal requests.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Signal {
    /// SIGHUP: read the configuration and the credentials again.
    Reload,
    /// SIGTERM: let traffic move away, then exit.
    Drain,
    /// SIGINT: exit at once.
    Stop,
}

/// Handlers for SIGHUP, SIGTERM and SIGINT. Register them before start-up, because each kills by default.
pub struct Signals {
    hangup: unix::Signal,
    terminate: unix::Signal,
    interrupt: unix::Signal,
}

impl Signals {
    /// Keeps a SIGHUP pending until this thread calls [`Self::register`]. Call it before any other thread starts.
    pub fn defer_reload() -> io::Result<()> {
        Ok(SigSet::from(SIGHUP).thread_block()?)
    }

    /// Requires a tokio runtime.
    pub fn register() -> io::Result<Self> {
        let signals = Self {
            hangup: signal(SignalKind::hangup())?,
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        };
        SigSet::from(SIGHUP).thread_unblock()?;
        Ok(signals)
    }

    /// Returns the next signal. Cancel safe.
    pub async fn receive_signal(&mut self) -> Signal {
        tokio::select! {
            _ = self.hangup.recv() => Signal::Reload,
            _ = self.terminate.recv() => Signal::Drain,
            _ = self.interrupt.recv() => Signal::Stop,
        }
    }

    /// Returns at the next SIGTERM or SIGINT, and ignores SIGHUP. Cancel safe.
    pub async fn wait_for_stop(&mut self) {
        while self.receive_signal().await == Signal::Reload {}
    }
}
