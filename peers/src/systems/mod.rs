//! One adapter for each system: how to start its relay, publish and subscribe.

mod moq;
mod nats;
mod trackmesh;
mod zenoh;

use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;

use crate::environment::Environment;
use crate::frames::{FrameHeader, Selector};
use crate::recorder::Recorder;

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum SystemName {
    Trackmesh,
    Zenoh,
    Nats,
    MoqRelay,
}

impl SystemName {
    /// Returns the system with its default failure detection.
    pub fn get_system(self) -> &'static dyn System {
        match self {
            Self::Trackmesh => &trackmesh::Trackmesh,
            Self::Zenoh => &zenoh::Zenoh { has_fast_failover: false },
            Self::Nats => &nats::Nats { has_fast_failover: false },
            Self::MoqRelay => &moq::MoqRelay { has_fast_failover: false },
        }
    }

    /// Returns a peer that is tuned to detect a silent failure in about 1 s.
    pub fn get_fast_failover_system(self) -> Option<&'static dyn System> {
        match self {
            Self::Trackmesh => None,
            Self::Zenoh => Some(&zenoh::Zenoh { has_fast_failover: true }),
            Self::Nats => Some(&nats::Nats { has_fast_failover: true }),
            Self::MoqRelay => Some(&moq::MoqRelay { has_fast_failover: true }),
        }
    }
}

#[derive(Clone)]
pub struct RelaySpec {
    pub index: usize,
    pub port: u16,
    /// The port of a second listener: the admin API of trackmesh, or the leaf nodes of NATS.
    pub secondary_port: u16,
    /// The relays that this one dials.
    pub peers: Vec<RelaySpec>,
}

/// Every connection uses TLS on loopback, and every client has a connection of its own.
#[async_trait]
pub trait System: Sync {
    fn get_name(&self) -> &'static str;

    /// Returns how many cores a relay gets unless the experiment sets the number.
    fn get_core_count(&self) -> usize {
        1
    }

    /// Returns the relay's command line, after writing any configuration file that it names.
    fn build_command(&self, environment: &Environment, relay: &RelaySpec) -> Result<Command>;

    async fn connect_publisher(
        &self,
        environment: &Environment,
        port: u16,
        track_count: usize,
    ) -> Result<Box<dyn Publisher>>;

    /// The subscriber passes every frame that it receives to `recorder`, until it is dropped.
    async fn connect_subscriber(
        &self,
        environment: &Environment,
        port: u16,
        recorder: Arc<Recorder>,
    ) -> Result<Box<dyn Subscriber>>;
}

#[async_trait]
pub trait Publisher: Send {
    /// Waits while the client library applies backpressure.
    async fn publish_frames(&mut self, frames: Vec<(FrameHeader, Bytes)>) -> Result<()>;
}

#[async_trait]
pub trait Subscriber: Send {
    /// Edits atomically if the system can, and otherwise subscribes before it unsubscribes.
    async fn edit_interest(&mut self, add: Selector, remove: Option<Selector>) -> Result<()>;
}
