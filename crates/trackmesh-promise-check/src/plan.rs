//! The input of a run: a topology, a workload and a fault schedule.

use std::fmt;
use std::ops::Range;

use serde::Serialize;
use serde_json::json;

/// A duration, or a time relative to the start of the workload.
pub type Seconds = f64;

/// When subscribers request their first interest set. Nothing is scheduled earlier.
pub const INITIAL_EDIT_TIME: Seconds = -1.0;
/// The only subtree that a [`LoadClient`] may use.
pub const LOAD_PREFIX: &str = "/load";

#[derive(Debug, Default, Serialize)]
pub struct Plan {
    pub relay_count: usize,
    /// The relays with a `transit_cost` of 1,000, which learn only the origins that they request.
    pub edge_relays: Vec<usize>,
    pub publishers: Vec<Publisher>,
    /// A client's links, in order, are its relay list.
    pub links: Vec<Link>,
    pub publications: Vec<Publication>,
    pub subscribers: Vec<Subscriber>,
    pub load_clients: Vec<LoadClient>,
    /// Applied in order of time. A step that waits delays the following ones.
    pub faults: Vec<(Seconds, Fault)>,
    /// Enables TLS and tokens.
    pub is_secured: bool,
    /// TOML tables to append to every relay's configuration.
    pub relay_settings: &'static str,
    /// Delays sampling of the admin API, whose answers are a load of their own for huge interest sets.
    pub sampling_start: Seconds,
    /// Pins all relays and clients to this many cores. No other case runs meanwhile.
    pub shared_core_count: Option<usize>,
    /// The relays and clients that run `--other-binary`, also after a restart.
    pub other_binary_nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize)]
pub enum Node {
    Relay(usize),
    Publisher(usize),
    Subscriber(usize),
}

/// A proxied route from `dialler` to a relay.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Link {
    pub dialler: Node,
    pub relay: usize,
    pub round_trip: Seconds,
    /// Bits per second in each direction.
    pub bit_rate: Option<f64>,
    /// Whether a rate-limited link queues as much as the kernel lets it, which is many seconds.
    pub has_large_buffer: bool,
    pub cost: u32,
    /// From this time it must carry no frames, because a cheaper path has room for them.
    pub idle_from: Option<Seconds>,
}

#[derive(Debug, Default, Serialize)]
pub struct Publisher {
    pub source_priority: Option<u8>,
}

/// One epoch of a path, with a constant frame rate.
#[derive(Clone, Debug, Serialize)]
pub struct Publication {
    pub publisher: usize,
    pub path: String,
    pub period: Range<Seconds>,
    /// No frame is written in this part of `period`.
    pub idle_period: Range<Seconds>,
    pub format: Format,
    pub priority: Option<u8>,
    /// From this time its frames must be on time, because its priority, its size or an idle path gives it room.
    /// Other tracks then never excuse a loss of its frames.
    pub on_time_from: Option<Seconds>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Format {
    pub frame_rate: f64,
    pub group_frames: usize,
    pub frame_bytes: usize,
}

#[derive(Debug, Serialize)]
pub struct Subscriber {
    pub edits: Vec<(Seconds, Edit)>,
    pub max_lag_ms: Option<u32>,
}

/// An input line of `sub --json`.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Edit {
    Interest {
        prefixes: Vec<String>,
    },
    #[serde(rename = "raw_edit")]
    Raw {
        remove: Vec<String>,
        add: Vec<String>,
    },
}

/// A client that only generates load below [`LOAD_PREFIX`]. What it receives is not judged.
#[derive(Clone, Debug, Serialize)]
pub struct LoadClient {
    pub relay: usize,
    pub start: Seconds,
    /// The subcommand and its arguments, separated by spaces.
    pub arguments: String,
    #[serde(skip)]
    pub input: Vec<(Seconds, String)>,
}

/// A fault or its repair. Indices refer to links, relays or subscribers, as named.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Fault {
    Kill(Node),
    Pause(Node),
    Resume(Node),
    /// Sends SIGTERM and waits for the exit.
    Drain {
        relay: usize,
    },
    Start {
        relay: usize,
    },
    WaitUntilReady {
        relay: usize,
    },
    StopReading {
        subscriber: usize,
    },
    ResumeReading {
        subscriber: usize,
    },
    /// Withholds bytes and closes, without notice to either end.
    Cut {
        link: usize,
        direction: Direction,
    },
    Heal {
        link: usize,
    },
    Reset {
        link: usize,
    },
    /// Competes for the cores of `shared_core_count`. It excuses no loss.
    StartBusyLoops {
        thread_count: usize,
    },
    StopBusyLoops,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Direction {
    Both,
    FromDialler,
    ToDialler,
}

impl Plan {
    /// Adds a link with no delay and no rate limit, and returns its index.
    pub fn add_link(&mut self, dialler: Node, relay: usize) -> usize {
        self.links.push(Link {
            dialler,
            relay,
            round_trip: 0.0,
            bit_rate: None,
            has_large_buffer: false,
            cost: 10,
            idle_from: None,
        });
        self.links.len() - 1
    }

    pub fn add_publisher(&mut self, relays: &[usize]) -> usize {
        let publisher = self.publishers.len();
        self.publishers.push(Publisher::default());
        for &relay in relays {
            self.add_link(Node::Publisher(publisher), relay);
        }
        publisher
    }

    pub fn add_publication(&mut self, publisher: usize, path: &str, period: Range<Seconds>, format: Format) {
        self.publications.push(Publication {
            publisher,
            path: path.into(),
            period,
            idle_period: 0.0..0.0,
            priority: None,
            on_time_from: None,
            format,
        });
    }

    pub fn add_subscriber(&mut self, relays: &[usize], prefixes: &[&str]) -> usize {
        let subscriber = self.subscribers.len();
        self.subscribers.push(Subscriber { edits: Vec::new(), max_lag_ms: None });
        self.add_edit(subscriber, INITIAL_EDIT_TIME, Edit::from_prefixes(prefixes));
        for &relay in relays {
            self.add_link(Node::Subscriber(subscriber), relay);
        }
        subscriber
    }

    /// Appends an edit. `time` must not precede the subscriber's previous edit.
    pub fn add_edit(&mut self, subscriber: usize, time: Seconds, edit: Edit) {
        self.subscribers[subscriber].edits.push((time, edit));
    }

    pub fn add_fault(&mut self, time: Seconds, fault: Fault) {
        let index = self.faults.partition_point(|&(other_time, _)| other_time <= time);
        self.faults.insert(index, (time, fault));
    }

    /// Schedules `fault` at the start of `period` and its repair, if it has one, at the end.
    pub fn add_outage(&mut self, period: Range<Seconds>, fault: Fault) {
        self.add_fault(period.start, fault);
        if let Some(repair) = fault.get_repair() {
            self.add_fault(period.end, repair);
        }
    }

    /// Gives the other binary to a random half of the relays, of the publishers and of the subscribers.
    pub fn mix_binaries(&mut self, rng: &mut fastrand::Rng) {
        let groups: [Vec<_>; 3] = [
            (0..self.relay_count).map(Node::Relay).collect(),
            (0..self.publishers.len()).map(Node::Publisher).collect(),
            (0..self.subscribers.len()).map(Node::Subscriber).collect(),
        ];
        for mut nodes in groups {
            rng.shuffle(&mut nodes);
            nodes.truncate((nodes.len() + rng.usize(..2)) / 2);
            self.other_binary_nodes.extend(nodes);
        }
    }

    /// Lists the links that `node` dials, with their indices.
    pub fn list_links(&self, node: Node) -> impl Iterator<Item = (usize, &Link)> {
        self.links.iter().enumerate().filter(move |(_, link)| link.dialler == node)
    }
}

impl Link {
    /// Returns the ends of the link as `(sender, receiver)`, once for each direction.
    pub fn list_directions(&self) -> [(Node, Node); 2] {
        [(self.dialler, Node::Relay(self.relay)), (Node::Relay(self.relay), self.dialler)]
    }
}

impl Publication {
    pub fn list_frame_times(&self) -> impl Iterator<Item = Seconds> {
        list_ticks(self.period.clone(), self.format.frame_rate)
            .filter(|time| !self.idle_period.contains(time))
    }
}

impl Edit {
    pub fn from_prefixes(prefixes: &[&str]) -> Self {
        Self::Interest { prefixes: to_strings(prefixes) }
    }

    pub fn from_changes(remove: &[&str], add: &[&str]) -> Self {
        Self::Raw { remove: to_strings(remove), add: to_strings(add) }
    }

    pub fn to_line(&self) -> String {
        format!("{}\n", json!(self))
    }
}

impl Fault {
    /// Returns the step that ends this fault.
    pub fn get_repair(self) -> Option<Self> {
        match self {
            Self::Kill(Node::Relay(relay)) | Self::Drain { relay } => Some(Self::Start { relay }),
            Self::Pause(node) => Some(Self::Resume(node)),
            Self::StopReading { subscriber } => Some(Self::ResumeReading { subscriber }),
            Self::Cut { link, .. } => Some(Self::Heal { link }),
            Self::StartBusyLoops { .. } => Some(Self::StopBusyLoops),
            _ => None,
        }
    }
}

/// The relay id or client name of the process.
impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(index) => write!(formatter, "relay-{index}"),
            Self::Publisher(index) => write!(formatter, "publisher-{index}"),
            Self::Subscriber(index) => write!(formatter, "subscriber-{index}"),
        }
    }
}

/// Returns an input line of `pub --json`. `payload` is base64.
pub fn format_frame_line(track: &str, is_group_start: bool, payload: &str, priority: Option<u8>) -> String {
    let mut frame =
        json!({"type": "frame", "track": track, "group_start": is_group_start, "payload": payload});
    if let Some(priority) = priority {
        frame["priority"] = priority.into();
    }
    format!("{frame}\n")
}

pub fn format_end_line(track: &str) -> String {
    format!("{}\n", json!({"type": "end", "track": track}))
}

/// Lists the times in `period` at `rate` per second, beginning with its start.
pub fn list_ticks(period: Range<Seconds>, rate: f64) -> impl Iterator<Item = Seconds> {
    (0..).map(move |index| period.start + f64::from(index) / rate).take_while(move |&time| time < period.end)
}

/// Returns whether `path` equals `prefix` or lies below it, by whole segments.
pub fn is_covered(path: &str, prefix: &str) -> bool {
    prefix == "/" || path.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

fn to_strings(prefixes: &[&str]) -> Vec<String> {
    prefixes.iter().map(ToString::to_string).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn mixed_plan_has_relays_of_both_binaries_and_every_pair_of_clients() {
        let client_binaries = (0..32).map(|seed| {
            let mut plan = Plan { relay_count: 2, ..Plan::default() };
            let clients = [
                Node::Publisher(plan.add_publisher(&[0])),
                Node::Subscriber(plan.add_subscriber(&[1], &["/"])),
            ];
            plan.mix_binaries(&mut fastrand::Rng::with_seed(seed));
            let has_other_binary = |node| plan.other_binary_nodes.contains(&node);
            assert_ne!(has_other_binary(Node::Relay(0)), has_other_binary(Node::Relay(1)));
            clients.map(has_other_binary)
        });
        assert_eq!(client_binaries.collect::<HashSet<_>>().len(), 4);
    }
}
