//! A validated trace. Relays, links, clients and publications are named by their index.

use std::sync::Arc;

use crate::Publication;

/// A duration, or a time since the start of the trace, in microseconds.
pub type Micros = u64;
pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// Converts `time` to fractional milliseconds.
pub fn to_milliseconds(time: Micros) -> f64 {
    time as f64 / MILLISECOND as f64
}

/// An interest set: normalised prefixes in [`crate::path::compare_paths`] order, none inside another.
pub type Prefixes = Arc<[Arc<str>]>;

/// A mesh, its clients and their workload.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trace {
    pub relays: Vec<Relay>,
    pub links: Vec<Link>,
    pub publishers: Vec<Client>,
    pub subscribers: Vec<Client>,
    /// One entry for each `publish` event, in the order of the events.
    pub publications: Vec<Publication>,
    /// Events in the order in which they are issued.
    pub events: Vec<Event>,
    /// The time of the `end` record.
    pub end: Micros,
}

impl Trace {
    /// Returns the indices of the relays in `region`.
    pub fn list_region_relays(&self, region: &str) -> Box<[usize]> {
        (0..self.relays.len()).filter(|relay| self.relays[*relay].region == region).collect()
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Relay {
    pub id: String,
    pub region: String,
    /// Added to the cost of every path through the relay.
    pub transit_cost: u32,
}

/// A connection that relay `from` dials to relay `to`. It carries traffic in both directions.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    pub from: usize,
    pub to: usize,
    pub kind: LinkKind,
    pub cost: u32,
    /// The added round-trip time.
    pub rtt: Micros,
    /// The capacity of each direction; `None` is unlimited.
    pub mbit_s: Option<f64>,
    /// Whether the report has a time series of the link's control traffic.
    pub is_monitored: bool,
}

/// A label without effect on routing.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, serde::Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    #[default]
    Upstream,
    Peer,
}

/// A publisher or a subscriber.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Client {
    pub id: String,
    /// The relay to connect to, followed by fallbacks. Never empty.
    pub relays: Vec<usize>,
    /// The lag at which a subscriber asks to skip to the newest group.
    pub max_lag: Option<Micros>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Event {
    pub at: Micros,
    pub action: Action,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub enum Action {
    /// Starts a new epoch.
    Publish { publication: usize },
    /// Ends the epoch after its last frame.
    Unpublish { publication: usize },
    /// Replaces the subscriber's interest set.
    Interest { subscriber: usize, prefixes: Prefixes },
    /// Probes P5.
    InvalidEdit(Box<InvalidEdit>),
    /// Gives the relay a new certificate and makes it reload.
    RotateCertificate { relay: usize },
    /// Changes the topology, or stops a publisher.
    Fault(Fault),
}

/// An edit that `relay` must refuse, sent on a new session whose interest set is empty.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct InvalidEdit {
    pub relay: usize,
    pub remove: Vec<Arc<str>>,
    pub add: Vec<Arc<str>>,
}

impl InvalidEdit {
    /// Returns the close reasons that apply to the edit. A valid edit has none.
    pub fn list_close_reasons(&self) -> Vec<&'static str> {
        let is_nested = crate::path::build_prefixes(self.add.clone()).len() < self.add.len();
        let unknown = (!self.remove.is_empty()).then_some("unknown_prefix");
        unknown.into_iter().chain(is_nested.then_some("nested_prefix")).collect()
    }
}

/// A failure, or the recovery from one.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub enum Fault {
    /// SIGKILL.
    Kill { relay: usize },
    /// SIGTERM: the relay moves its traffic away and exits.
    Drain { relay: usize },
    /// A new process with the id and address of a killed or drained one.
    Restart { relay: usize },
    /// SIGSTOP.
    Pause { relay: usize },
    /// The relay runs for only `run_percent` of the time, until it is resumed.
    Throttle { relay: usize, run_percent: u8 },
    /// SIGCONT.
    Resume { relay: usize },
    /// The link silently stops carrying data.
    Cut { link: usize },
    /// The link carries data again.
    Heal { link: usize },
    /// Imposed by another tool, no later than `until`: `relays`, and the clients whose first relay
    /// is among them, stop permanently.
    PowerLoss { relays: Box<[usize]>, until: Micros },
    /// Imposed by another tool, and healed no later than `until`: `relays`, and the clients whose
    /// first relay is among them, are separated from all others.
    Partition { relays: Box<[usize]>, until: Micros },
    /// A signal to the publisher's process with this [`Publication::process`] number.
    Publisher { publisher: usize, process: usize, kind: PublisherFault },
}

/// What happens to a publisher's process.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum PublisherFault {
    /// Its connections close, and its tracks get no end.
    Kill,
    /// Its connections stay open and silent.
    Pause,
    /// It writes the frames that became due during the pause, and continues.
    Resume,
}
