//! Nodes, the processes that run on them, and what they report.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trackmesh_proto::status::{Metrics, SessionStatus};
use trackmesh_proto::{
    ClientConfig, Endpoint, Event, ListingEvent, PublisherCore, RelayConfig, RelayCore, SessionEvent,
    SessionId, SubscriberCore, Timestamp, WatcherCore,
};

use super::dialler::{Dialler, DiallerId};
use super::host::Thread;
use super::relay_threads::{RelayThreads, WorkerConfig};
use super::{RawPeer, SocketId};

/// A relay, client or raw peer. It stays valid when the node's process restarts.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, serde::Deserialize, serde::Serialize)]
pub struct NodeId(pub usize);

/// What runs on a node. The world derives `peer_count` from the links.
#[derive(Clone)]
pub enum NodeConfig {
    Relay(RelayConfig),
    Publisher(ClientConfig),
    Subscriber(ClientConfig),
    Watcher(ClientConfig),
    /// A [`RawPeer`] with this name.
    Raw(String),
}

impl NodeConfig {
    pub(super) fn set_dialled_link_count(&mut self, link_count: usize) {
        if let Self::Relay(config) = self {
            config.peer_count = link_count;
        }
    }

    pub fn get_name(&self) -> &str {
        match self {
            Self::Relay(config) => config.id.as_str(),
            Self::Publisher(config) | Self::Subscriber(config) | Self::Watcher(config) => &config.name,
            Self::Raw(name) => name,
        }
    }
}

/// Something that happened on a node.
#[derive(Clone, Debug, PartialEq)]
pub enum Observation {
    Session(SessionEvent),
    Subscriber(Event),
    Watcher(ListingEvent),
    /// A publisher is about to stop, and a flush of all its records has succeeded. This is its first relay.
    Flushed(NodeId),
    /// The process crashed or exited.
    Stopped,
    /// A connection to this peer has been reset or abandoned. It precedes the events that result from that.
    ConnectionFailed(NodeId),
}

pub(super) enum Core {
    Relay(Box<RelayThreads>),
    Publisher(Box<PublisherCore>),
    Subscriber(Box<SubscriberCore>),
    Watcher(Box<WatcherCore>),
    Raw(Box<RawPeer>),
}

impl Core {
    pub fn new(now: Timestamp, config: NodeConfig, workers: WorkerConfig, seed: u64) -> Self {
        match config {
            NodeConfig::Relay(config) => {
                Self::Relay(RelayThreads::new(now, RelayCore::new(now, config, seed), workers, seed).into())
            }
            NodeConfig::Publisher(config) => Self::Publisher(PublisherCore::new(now, config, seed).into()),
            NodeConfig::Subscriber(config) => Self::Subscriber(SubscriberCore::new(now, config).into()),
            NodeConfig::Watcher(config) => Self::Watcher(WatcherCore::new(now, config).into()),
            NodeConfig::Raw(_) => Self::Raw(Box::default()),
        }
    }

    pub fn as_endpoint(&mut self) -> &mut dyn Endpoint {
        match self {
            Self::Relay(relay) => relay.as_endpoint(),
            Self::Publisher(core) => &mut **core,
            Self::Subscriber(core) => &mut **core,
            Self::Watcher(core) => &mut **core,
            Self::Raw(core) => &mut **core,
        }
    }

    pub fn poll_application_event(&mut self) -> Option<Observation> {
        match self {
            Self::Subscriber(core) => core.poll_event().map(Observation::Subscriber),
            Self::Watcher(core) => core.poll_event().map(Observation::Watcher),
            _ => None,
        }
    }

    pub fn get_metrics(&self) -> Metrics {
        match self {
            Self::Relay(relay) => relay.core.get_metrics(),
            Self::Publisher(core) => core.get_metrics(),
            Self::Subscriber(core) => core.get_metrics(),
            Self::Watcher(_) | Self::Raw(_) => Metrics::default(),
        }
    }

    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        match self {
            Self::Relay(relay) => relay.core.list_sessions(now),
            Self::Publisher(core) => Vec::from_iter(core.get_session_status(now)),
            Self::Subscriber(core) => Vec::from_iter(core.get_session_status(now)),
            Self::Watcher(_) | Self::Raw(_) => Vec::new(),
        }
    }
}

pub(super) struct Node {
    pub config: NodeConfig,
    /// Indices of the links that start or end here.
    pub links: Vec<usize>,
    pub uplink: Option<super::pipe::Uplink>,
    /// `None` if the node computes in no time.
    pub thread: Option<Thread>,
    pub process: Option<Process>,
    /// Counts process starts, so that a dial of an earlier process is ignored.
    pub generation: u32,
    /// Whether dials time out instead of being refused.
    pub is_powered_off: bool,
    pub is_runnable: bool,
    pub run_time: Duration,
    pub longest_call: Duration,
    pub max_call_work: u64,
}

/// A state machine and the state of its driver.
pub(super) struct Process {
    pub core: Core,
    pub driver: DriverState,
}

#[derive(Default)]
pub(super) struct DriverState {
    pub started_at: Timestamp,
    /// The process's clock at `started_at`. No two processes share a clock (L4).
    pub initial_clock: Timestamp,
    pub diallers: Vec<Dialler>,
    pub due_diallers: BTreeSet<DiallerId>,
    /// Diallers that await a precondition.
    pub blocked_diallers: BTreeSet<DiallerId>,
    pub sockets: FxHashMap<SessionId, SocketId>,
    /// Connections that have no session yet.
    pub backlog: Vec<SocketId>,
    pub readable: Vec<SocketId>,
    pub writable: Vec<SessionId>,
    /// The time of the earliest scheduled timer event.
    pub timer: Option<Timestamp>,
    pub is_paused: bool,
    /// Bytes per second that the process reads from each socket; `None` is unlimited.
    pub read_rate: Option<u64>,
    /// When a draining relay or a flushing publisher exits at the latest.
    pub drain_deadline: Option<Timestamp>,
}

impl Process {
    pub fn collect_writable(&mut self, clock: Timestamp) {
        self.driver.writable.extend(std::iter::from_fn(|| self.core.as_endpoint().poll_writable(clock)));
    }

    /// Converts the world's time to this process's clock.
    pub fn read_clock(&self, now: Timestamp) -> Timestamp {
        self.driver.initial_clock + now.duration_since(self.driver.started_at)
    }
}
