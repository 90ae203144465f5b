//! The virtual network, and the drivers of the state machines on it.
//!
//! The world is event-driven: a node runs only when input arrives, a socket gains room, its timer
//! is due or a script changes it. Computation takes virtual time only on a host with limited cores.
//! With the feature `small-slices`, unfinished work continues after a random delay.

mod access;
mod attempt;
mod cpu_cost;
mod dialler;
mod driver;
mod faults;
mod host;
mod inspection;
mod later_version;
mod node;
mod pipe;
mod raw_peer;
mod relay_threads;
mod socket;
mod tap;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use rustc_hash::FxHasher;
use slab::Slab;
use trackmesh_proto::{ClientConfig, Event, RelayConfig, Timestamp, get_counted_work};

pub use cpu_cost::Transfer;
use dialler::DiallerId;
use host::{Host, ThreadId};
pub use host::{HostConfig, HostId, MessageCounts};
use node::{Core, DriverState, Node, Process};
pub use node::{NodeConfig, NodeId, Observation};
pub use pipe::LinkConfig;
pub use raw_peer::RawPeer;
pub use relay_threads::WorkerConfig;
use socket::{Connection, Link, SocketId};
use tap::DuplicateDetector;
pub use tap::take_message;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Task {
    Transmit(SocketId),
    Read(SocketId),
    Dial(DiallerId),
    Timer(NodeId),
    SliceEnd(HostId, ThreadId),
}

/// Makes one call, and returns a deterministic measure of its work.
pub type CallMeter = fn(&mut dyn FnMut()) -> u64;

fn call_without_meter(call: &mut dyn FnMut()) -> u64 {
    call();
    0
}

/// Nodes, links and a clock. The seed and the calls made determine everything that happens.
pub struct World {
    now: Timestamp,
    seed: u64,
    rng: fastrand::Rng,
    nodes: Vec<Node>,
    hosts: Vec<Host>,
    links: Vec<Link>,
    connections: Slab<Connection>,
    tasks: BinaryHeap<Reverse<(Timestamp, Task)>>,
    /// Nodes whose first process starts at the next step, when their links are known.
    unstarted: Vec<NodeId>,
    runnable: VecDeque<NodeId>,
    observations: VecDeque<(NodeId, Observation)>,
    batch: Vec<u8>,
    digest: FxHasher,
    has_permanent_cpu_shortage: bool,
    host_busy_ratio: Option<f32>,
    is_verbose: bool,
    is_profiling: bool,
    call_meter: CallMeter,
    max_timer_delay: Duration,
    duplicate_detector: Option<DuplicateDetector>,
    later_version_nodes: BTreeSet<NodeId>,
    worker_config: WorkerConfig,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Timestamp::ZERO,
            seed,
            rng: fastrand::Rng::with_seed(seed),
            nodes: Vec::new(),
            hosts: Vec::new(),
            links: Vec::new(),
            connections: Slab::new(),
            tasks: BinaryHeap::new(),
            unstarted: Vec::new(),
            runnable: VecDeque::new(),
            observations: VecDeque::new(),
            batch: Vec::new(),
            digest: FxHasher::default(),
            has_permanent_cpu_shortage: false,
            host_busy_ratio: None,
            is_verbose: false,
            is_profiling: false,
            call_meter: call_without_meter,
            max_timer_delay: Duration::MAX,
            duplicate_detector: None,
            later_version_nodes: BTreeSet::new(),
            worker_config: WorkerConfig::from_environment(),
        }
    }

    /// Sets whether faults, observations and decoded messages are printed to stdout.
    pub fn set_verbose(&mut self, is_verbose: bool) {
        self.is_verbose = is_verbose;
    }

    /// Applies to the relay processes that start later.
    pub fn set_worker_config(&mut self, config: WorkerConfig) {
        self.worker_config = config;
    }

    /// Ends the random moves between the threads of later relay processes, for a test that measures the cost of other work.
    pub fn pin_sessions(&mut self) {
        self.worker_config.pins_sessions = true;
    }

    pub fn count_workers(&self) -> usize {
        self.worker_config.worker_count
    }

    /// Starts to measure the wall-clock time of each node's driver, for [`Self::get_run_time`].
    pub fn enable_profiling(&mut self) {
        self.is_profiling = true;
    }

    /// Sets the `max_delay` of [`trackmesh_proto::Endpoint::handle_bounded_timeout`], which a real relay derives from
    /// the duration of its last call.
    pub fn set_max_timer_delay(&mut self, max_delay: Duration) {
        self.max_timer_delay = max_delay;
    }

    /// Measures each call into a state machine with `meter`, for [`Self::take_max_call_work`].
    pub fn set_call_meter(&mut self, meter: CallMeter) {
        self.call_meter = meter;
    }

    /// Prints one line of the verbose log.
    pub fn log_line(&self, text: fmt::Arguments<'_>) {
        const MAX_LINE_CHARS: usize = 320;
        if self.is_verbose {
            println!("{:11.6} {:.MAX_LINE_CHARS$}", self.now.as_micros() as f64 / 1e6, text.to_string());
        }
    }

    /// Adds a node, with ids counting from 0. Its process starts at the next step or `update_*` call.
    pub fn add_node(&mut self, config: NodeConfig) -> NodeId {
        let node = NodeId(self.nodes.len());
        self.nodes.push(Node {
            config,
            links: Vec::new(),
            uplink: None,
            thread: None,
            process: None,
            generation: 0,
            is_powered_off: false,
            is_runnable: false,
            run_time: Duration::ZERO,
            longest_call: Duration::ZERO,
            max_call_work: 0,
        });
        self.unstarted.push(node);
        node
    }

    /// Adds a relay with default settings.
    pub fn add_relay(&mut self, id: &str) -> NodeId {
        self.add_node(NodeConfig::Relay(RelayConfig::new(id.parse().expect("`id` is a valid relay id"))))
    }

    /// Adds a publisher with default settings and links. Later `relays` are fallbacks.
    pub fn add_publisher(&mut self, name: &str, relays: &[NodeId]) -> NodeId {
        self.add_client(NodeConfig::Publisher, name, relays)
    }

    /// Adds a subscriber with default settings and links. Later `relays` are fallbacks.
    pub fn add_subscriber(&mut self, name: &str, relays: &[NodeId]) -> NodeId {
        self.add_client(NodeConfig::Subscriber, name, relays)
    }

    /// Adds a watcher with default settings and links. Later `relays` are fallbacks.
    pub fn add_watcher(&mut self, name: &str, relays: &[NodeId]) -> NodeId {
        self.add_client(NodeConfig::Watcher, name, relays)
    }

    fn add_client(&mut self, role: fn(ClientConfig) -> NodeConfig, name: &str, relays: &[NodeId]) -> NodeId {
        let client = self.add_node(role(ClientConfig { name: name.into(), ..ClientConfig::default() }));
        for relay in relays {
            self.add_link(client, *relay, LinkConfig::default());
        }
        client
    }

    /// Makes `dialler` dial `listener`. A relay keeps a session on each link, and a client on one.
    /// A running client that already has a link uses the new one after its next restart.
    pub fn add_link(&mut self, dialler: NodeId, listener: NodeId, config: LinkConfig) {
        let link = self.links.len();
        self.links.push(Link::new([dialler, listener], config));
        self.nodes[dialler.0].links.push(link);
        if listener != dialler {
            self.nodes[listener.0].links.push(link);
        }
        self.start_dialling(dialler, &[link]);
    }

    /// Runs the nodes of the next instant at which anything happens. If that is after `deadline`,
    /// advances the clock to `deadline` and returns false.
    pub fn run_step(&mut self, deadline: Timestamp) -> bool {
        self.start_added_nodes();
        if self.runnable.is_empty() {
            match self.tasks.peek() {
                Some(Reverse((time, _))) if *time <= deadline => self.now = *time,
                _ => {
                    self.now = self.now.max(deadline);
                    return false;
                }
            }
        }
        while let Some(&Reverse((time, task))) = self.tasks.peek()
            && time <= self.now
        {
            self.tasks.pop();
            match task {
                Task::Transmit(socket) => self.transmit_segments(socket),
                Task::Read(socket) => self.mark_readable(socket),
                Task::Dial(dialler) => self.wake_dialler(dialler),
                Task::Timer(node) => self.expire_timer(node),
                Task::SliceEnd(host, thread) => self.finish_slice(host, thread),
            }
        }
        while let Some(node) = self.runnable.pop_front() {
            self.schedule_iteration(node);
        }
        true
    }

    fn run_iteration(&mut self, node: NodeId) {
        let start = self.is_profiling.then(Instant::now);
        let counted_work = get_counted_work();
        self.run_node(node);
        self.add_control_work(node, get_counted_work() - counted_work);
        self.nodes[node.0].run_time += start.map_or(Duration::ZERO, |start| start.elapsed());
        self.nodes[node.0].is_runnable = false;
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.run_step(deadline) {}
    }

    /// Returns the oldest unread observation. Observations accumulate until they are read.
    pub fn poll_observation(&mut self) -> Option<(NodeId, Observation)> {
        self.observations.pop_front()
    }

    fn record_observation(&mut self, node: NodeId, observation: Observation) {
        self.log_line(format_args!("{} {observation:?}", self.get_name(node)));
        self.digest.write_u64(self.now.as_micros());
        match &observation {
            // The payload is already in the digest, and formatting it would dominate a run.
            Observation::Subscriber(Event::Frame(frame)) => {
                (frame.epoch, frame.group, frame.index).hash(&mut self.digest)
            }
            _ => format!("{observation:?}").hash(&mut self.digest),
        }
        self.observations.push_back((node, observation));
    }

    fn schedule_task(&mut self, time: Timestamp, task: Task) {
        self.tasks.push(Reverse((time, task)));
    }

    fn wake_node(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.nodes[node.0].is_runnable, true) {
            self.runnable.push_back(node);
        }
    }

    pub(crate) fn start_added_nodes(&mut self) {
        for node in std::mem::take(&mut self.unstarted) {
            self.start_process(node);
        }
    }

    fn start_process(&mut self, id: NodeId) {
        let node = &mut self.nodes[id.0];
        let mut dialled_links = node.links.clone();
        dialled_links.retain(|link| self.links[*link].nodes[0] == id);
        node.config.set_dialled_link_count(dialled_links.len());
        // A clock that starts at zero cannot represent the creation time of an older track.
        let initial_clock = Timestamp::from_micros(if self.rng.bool() { 0 } else { self.rng.u64(..1 << 40) });
        let mut config = node.config.clone();
        if let NodeConfig::Publisher(config) = &mut config {
            // Wall clocks differ only by the configured offsets.
            config.clock_offset +=
                Duration::from_micros((1 << 40) - initial_clock.as_micros() + self.now.as_micros());
        }
        node.process = Some(Process {
            core: Core::new(initial_clock, config, self.worker_config, self.rng.u64(..)),
            driver: DriverState { started_at: self.now, initial_clock, ..DriverState::default() },
        });
        node.thread.iter_mut().for_each(host::Thread::reset_monitor);
        node.generation += 1;
        node.is_powered_off = false;
        self.start_dialling(id, &dialled_links);
        self.wake_node(id);
    }

    fn get_process_mut(&mut self, node: NodeId) -> &mut Process {
        let Node { config, process, .. } = &mut self.nodes[node.0];
        process.as_mut().unwrap_or_else(|| panic!("node {} has no process", config.get_name()))
    }
}
