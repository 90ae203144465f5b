//! Meshes, traffic and measurements for the tests of overload.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use trackmesh_proto::{Endpoint, Event, RelayConfig, Timestamp};
use trackmesh_sim::oracle::Position;

use crate::common::*;
use crate::grid::*;

/// With an idle path, lag is below [`MAX_SETTLED_LAG`] this long after an overload begins.
pub const SETTLING_TIME: Duration = seconds(5);
pub const MAX_SETTLED_LAG: Duration = millis(500);
/// Exceeds the time for which interest stays away from the cheapest path.
pub const RETURN_TIME: Duration = seconds(185);
/// A socket with `TCP_NOTSENT_LOWAT`, and a proxy that buffers many seconds.
pub const BUFFER_SIZES: [usize; 2] = [32 << 10, 4 << 20];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Encoding {
    /// Frames of equal size, in groups of 1 s.
    Constant,
    /// Groups of 2 s, whose first frame is 10 times as large as the others.
    Keyframes,
}

pub const ENCODINGS: [Encoding; 2] = [Encoding::Constant, Encoding::Keyframes];

impl Encoding {
    pub fn build_pattern(self, kilobit_rate: usize) -> TrackPattern {
        let pattern = TrackPattern::with_frame_bytes(kilobit_rate * 5);
        let frame_bytes = pattern.frame_bytes * 50 / 59;
        match self {
            Self::Constant => pattern,
            Self::Keyframes => {
                TrackPattern { group_frames: 50, frame_bytes, keyframe_bytes: 10 * frame_bytes, ..pattern }
            }
        }
    }
}

/// An origin and an edge, joined by one hub for each path.
pub struct ParallelPaths {
    pub publisher: NodeId,
    pub origin: NodeId,
    pub hubs: Vec<NodeId>,
    pub edge: NodeId,
    pub subscriber: NodeId,
}

impl ParallelPaths {
    /// Both links of each path have its entry in `costs`. The subscriber requests `prefix`.
    pub fn start(simulation: &mut Simulation, costs: &[u32], link: LinkConfig, prefix: &str) -> Result<Self> {
        let world = &mut simulation.world;
        let [origin, edge] = ["origin", "edge"].map(|id| world.add_relay(id));
        let hubs = Vec::from_iter(costs.iter().enumerate().map(|(index, cost)| {
            let (hub, link) =
                (world.add_relay(&format!("hub-{index}")), LinkConfig { cost: Some(*cost), ..link });
            world.add_link(origin, hub, link);
            world.add_link(edge, hub, link);
            hub
        }));
        let (publisher, subscriber) =
            (world.add_publisher("encoder", &[origin]), world.add_subscriber("viewer", &[edge]));
        simulation.set_interest(subscriber, &[prefix]);
        simulation.run_for(seconds(5))?;
        Ok(Self { publisher, origin, hubs, edge, subscriber })
    }

    /// Lists the bytes that each hub has sent to the edge.
    pub fn list_path_bytes(&self, world: &World) -> Vec<u64> {
        self.hubs.iter().map(|hub| world.get_written_bytes(*hub, self.edge)).collect()
    }
}

pub fn build_link(delay_ms: u64, send_buffer_bytes: usize) -> LinkConfig {
    LinkConfig { send_buffer_bytes, ..LinkConfig::with_delay(millis(delay_ms)) }
}

/// Sets the capacity of a link, and announces faults to the oracle.
pub fn limit_link(simulation: &mut Simulation, [first, second]: [NodeId; 2], kilobit_rate: Option<usize>) {
    simulation.begin_faults();
    simulation.world.update_link(first, second, |link| {
        link.bytes_per_second = kilobit_rate.map(|rate| rate as u64 * 125)
    });
}

/// Sets the capacity that the links from `node` to `peers` share. The oracle sees it as the limit of each.
pub fn limit_uplink(simulation: &mut Simulation, node: NodeId, peers: &[NodeId], kilobit_rate: usize) {
    peers.iter().for_each(|peer| limit_link(simulation, [node, *peer], Some(kilobit_rate)));
    simulation.world.set_uplink_rate(node, Some(kilobit_rate as u64 * 125));
}

pub fn add_edge(world: &mut World, index: usize, transit_cost: u32) -> NodeId {
    let config = RelayConfig::new(format!("edge-{index}").parse().unwrap());
    world.add_node(NodeConfig::Relay(RelayConfig { transit_cost, ..config }))
}

/// Tells `relay` whether it is short of CPU, without slowing it.
pub fn set_cpu_shortage(world: &mut World, relay: NodeId, is_short_of_cpu: bool) {
    world.update_relay(relay, |core, now| core.set_cpu_shortage(now, is_short_of_cpu));
}

pub fn disable_moves(world: &mut World, relays: impl IntoIterator<Item = NodeId>) {
    relays.into_iter().for_each(|relay| set_cpu_shortage(world, relay, true));
}

/// Runs `script` with moves and without, as its second argument says. Checks that they cost at most 5% of the
/// delivered frames, and returns that cost in thousandths.
pub fn check_cost_of_moves(
    simulation: &mut Simulation,
    script: impl Fn(&mut Simulation, bool) -> Result<()>,
) -> Result<i64> {
    let baseline = &mut Simulation::new(0);
    script(baseline, false)?;
    check_at_most("moves and penalties of the baseline", count_load_changes(&baseline.world), 0)?;
    script(simulation, true)?;
    let [frame_count, baseline_count] =
        [simulation, baseline].map(|run| list_arrivals(run, "/").len() as i64);
    check_at_most("frames lost to moves, in thousandths", 1_000 - 1_000 * frame_count / baseline_count, 50)
}

/// Counts the delivered frames that were written in `period`.
pub fn count_delivered_frames(simulation: &Simulation, period: Range<Timestamp>) -> usize {
    let arrivals = list_arrivals(simulation, "/").into_iter();
    arrivals.filter(|(arrival, lag)| (period.start + *lag..period.end + *lag).contains(arrival)).count()
}

/// Returns the longest time from writing to delivery, for the frames below `prefix` that arrive in `period`.
pub fn measure_lag(simulation: &Simulation, prefix: &str, period: Range<Timestamp>) -> Duration {
    let arrivals =
        list_arrivals(simulation, prefix).into_iter().filter(|(arrival, _)| period.contains(arrival));
    arrivals.map(|(_, lag)| lag).max().unwrap_or(Duration::MAX)
}

/// Lists the arrival time and the lag of each delivered frame below `prefix`.
fn list_arrivals(simulation: &Simulation, prefix: &str) -> Vec<(Timestamp, Duration)> {
    let publications = simulation
        .oracle
        .history
        .iter_publications()
        .filter(|publication| publication.path.starts_with(prefix));
    let publications = BTreeMap::from_iter(publications.map(|publication| (publication.epoch, publication)));
    let lags = simulation.observations.iter().filter_map(|(time, _, observation)| match observation {
        Observation::Subscriber(Event::Frame(frame)) => {
            let written = publications
                .get(&frame.epoch)?
                .find_frame(Position { group: frame.group, index: frame.index })?;
            Some((*time, time.duration_since(written.written_at)))
        }
        _ => None,
    });
    lags.collect()
}

/// Checks that no frame since `start` has arrived later than [`MAX_SETTLED_LAG`], and that none is missing.
pub fn check_settled(simulation: &mut Simulation, start: Timestamp) -> Result<Duration> {
    simulation.oracle.conditions.stable_since = Some(start);
    simulation.run_for(Duration::ZERO)?;
    check_at_most("lag", measure_lag(simulation, "/", start..Timestamp::MAX), MAX_SETTLED_LAG)
}

/// Counts the moves and penalties that lag has caused at all relays.
pub fn count_load_changes(world: &World) -> u64 {
    world.sum_relay_counter("load_moves") + world.sum_relay_counter("load_penalties")
}

pub fn get_duplicate_ratio(world: &World) -> f64 {
    world.sum_relay_counter("duplicate_bytes_received") as f64
        / world.sum_relay_counter("payload_bytes_received") as f64
}

/// Checks that the last frame that lags by more than [`MAX_SETTLED_LAG`] arrives within `max_duration` of `start`, and
/// that no frame is missing. Returns that duration.
pub fn check_recovery(
    simulation: &mut Simulation,
    start: Timestamp,
    max_duration: Duration,
) -> Result<Duration> {
    let late_frames = list_arrivals(simulation, "/").into_iter().filter(|(_, lag)| *lag > MAX_SETTLED_LAG);
    let recovered_at = late_frames.map(|(arrival, _)| arrival).fold(start, Timestamp::max);
    let duration = check_at_most("recovery time", recovered_at.duration_since(start), max_duration)?;
    check_settled(simulation, recovered_at + millis(1))?;
    Ok(duration)
}
