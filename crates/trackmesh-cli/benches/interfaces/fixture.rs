//! Relays and measurement, shared by the cases.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use trackmesh::{ClientOptions, Event, Publisher, Subscriber, TlsConfig};

use crate::harness::{ConfigDirectory, Issuer, Process, Relay};

/// A relay process with TLS and tokens.
pub struct SecureRelay {
    relay: Relay,
    directory: ConfigDirectory,
    options: ClientOptions,
}

impl SecureRelay {
    pub fn start() -> Result<Self> {
        Self::start_with_settings("origin", &Issuer::generate(), "")
    }

    /// Returns an origin and an edge that dials it.
    pub fn start_pair() -> Result<(Self, Self)> {
        let issuer = Issuer::generate();
        let origin = Self::start_with_settings("origin", &issuer, "")?;
        let peers = format!("peers = [{{ address = {:?} }}]", origin.relay.address);
        Ok((origin, Self::start_with_settings("edge", &issuer, &peers)?))
    }

    fn start_with_settings(id: &str, issuer: &Issuer, settings: &str) -> Result<Self> {
        let directory = ConfigDirectory::create_with_tls(id, issuer, settings);
        let options = ClientOptions::default()
            .with_token(std::fs::read_to_string(directory.get_path("current/client.token"))?)
            .with_tls(TlsConfig::from_ca_file(directory.get_path("current/ca.pem"))?);
        Ok(Self { relay: directory.start_relay(id), directory, options })
    }

    pub async fn connect_publisher(&self) -> Result<Publisher> {
        Ok(Publisher::connect([&self.relay.address], self.options.clone()).await?)
    }

    pub async fn connect_subscriber(&self) -> Result<Subscriber> {
        Ok(Subscriber::connect([&self.relay.address], self.options.clone()).await?)
    }

    pub fn create_client_command(&self, arguments: &[&str]) -> Command {
        let mut command = Process::create_command(env!("CARGO_BIN_EXE_trackmesh"));
        command
            .args(arguments)
            .args(["--relay", &self.relay.address])
            .args(self.directory.get_client_flags());
        command
    }
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub item_count: usize,
    pub wall_time: Duration,
    /// Of this process and of the commands that exited. Relays are still running, so they are excluded.
    pub cpu_time: Duration,
}

pub struct Stopwatch {
    start: Instant,
    start_cpu_time: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { start: Instant::now(), start_cpu_time: read_cpu_time() }
    }

    pub fn take_sample(&self, item_count: usize) -> Sample {
        Sample {
            item_count,
            wall_time: self.start.elapsed(),
            cpu_time: read_cpu_time() - self.start_cpu_time,
        }
    }
}

fn read_cpu_time() -> Duration {
    let usages = [UsageWho::RUSAGE_SELF, UsageWho::RUSAGE_CHILDREN].map(|who| getrusage(who).unwrap());
    let micros = usages.map(|usage| (usage.user_time() + usage.system_time()).num_microseconds() as u64);
    Duration::from_micros(micros.iter().sum())
}

/// Receives `frame_count` frames that equal `payload`, with no gap or interruption.
pub async fn receive_frames(
    subscriber: &mut Subscriber,
    mut frame_count: usize,
    payload: &[u8],
) -> Result<()> {
    while frame_count > 0 {
        match subscriber.receive_event().await? {
            Event::Frame(frame) if frame.payload == payload => frame_count -= 1,
            Event::EditApplied { .. } | Event::Synced { .. } | Event::TrackStarted { .. } => {}
            event => bail!("unexpected {event:?}"),
        }
    }
    Ok(())
}
