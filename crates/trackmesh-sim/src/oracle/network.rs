//! When each link worked and each process ran, and therefore when a live path existed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use trackmesh_proto::Timestamp;

use super::Conditions;
use super::graph::list_chain_links;
use crate::{NodeId, World, millis, seconds};

/// From the repair of a link to the start of its handshake: a close or dial timeout, and a redial delay.
const REDIAL_TIME: Duration = seconds(3);
/// TCP, TLS and `HELLO`.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;
/// A packet that was started on the slowest link occupies it for this long, even if the link is repaired.
const SLOW_PACKET_TIME: Duration = millis(500);
/// A record takes this long on the slowest link, and its lag shows only when it arrives.
const REROUTING_TIME: Duration = millis(5_500);
/// The longest stall while traffic moves from a failed path to a live one.
pub(super) const FAILOVER_TIME: Duration = millis(2_500);

/// A span of time. It ends at [`Timestamp::MAX`] until its end is known.
pub(super) type Period = Range<Timestamp>;

/// Disjoint periods, in order.
#[derive(Default)]
struct Timeline(Vec<Period>);

impl Timeline {
    fn is_open(&self) -> bool {
        self.0.last().is_some_and(|period| period.end == Timestamp::MAX)
    }

    fn set_open(&mut self, time: Timestamp, is_open: bool) {
        match (self.is_open(), is_open) {
            (false, true) => self.0.push(time..Timestamp::MAX),
            (true, false) => self.0.last_mut().expect("a period is open").end = time,
            _ => {}
        }
    }

    fn overlaps(&self, span: Period) -> bool {
        self.iter_overlapping(span).next().is_some()
    }

    /// Iterates over the periods that share an instant with `span`, ends included, latest first.
    fn iter_overlapping(&self, span: Period) -> impl Iterator<Item = &Period> {
        let periods = self.0.iter().rev().take_while(move |period| period.end >= span.start);
        periods.filter(move |period| period.start <= span.end)
    }
}

struct LinkHistory {
    nodes: [NodeId; 2],
    is_between_relays: bool,
    max_lag: Option<Duration>,
    handshake_time: Duration,
    working: Timeline,
    /// Includes the drain of either end.
    carrying: Timeline,
    /// When the link or its reader may have had less capacity than the tracks need.
    slow: Timeline,
}

impl LinkHistory {
    /// With the same node twice in `ends`, this holds for every link of that node.
    fn has_ends(&self, ends: [NodeId; 2]) -> bool {
        ends.iter().all(|end| self.nodes.contains(end))
    }
}

/// The history of the faults. Nothing in it depends on what the protocol did.
#[derive(Default)]
pub(super) struct Network {
    links: Vec<LinkHistory>,
    processes: BTreeMap<NodeId, Timeline>,
    pauses: BTreeMap<NodeId, Timeline>,
    /// The links of each [`Paths`] since a link was last added.
    chain_links: RefCell<BTreeMap<[NodeId; 2], Rc<[usize]>>>,
}

impl Network {
    /// Records the changes since the last call.
    pub fn record_state(&mut self, world: &World, conditions: &Conditions) {
        let now = world.now();
        for node in world.iter_nodes() {
            self.processes.entry(node).or_default().set_open(now, world.has_process(node));
            self.pauses
                .entry(node)
                .or_default()
                .set_open(now, world.has_process(node) && !world.is_running(node));
        }
        for (index, state) in world.iter_link_states().enumerate() {
            if index == self.links.len() {
                self.chain_links.get_mut().clear();
                self.links.push(LinkHistory {
                    nodes: state.nodes,
                    is_between_relays: world.is_relay(state.nodes[0]),
                    max_lag: state.config.max_lag,
                    handshake_time: 2 * HANDSHAKE_ROUND_TRIPS * (state.config.delay + state.config.jitter),
                    working: Timeline::default(),
                    carrying: Timeline::default(),
                    slow: Timeline::default(),
                });
            }
            let is_throttled = state
                .config
                .bytes_per_second
                .is_some_and(|rate| rate < conditions.sufficient_bytes_per_second);
            self.links[index].working.set_open(now, state.is_working);
            self.links[index].carrying.set_open(now, state.carries_bytes);
            self.links[index].slow.set_open(now, is_throttled || state.has_slow_reader);
        }
    }

    /// Records that the process of `node` has stopped, although another may already have replaced it.
    pub fn record_stop(&mut self, now: Timestamp, node: NodeId) {
        self.processes.entry(node).or_default().set_open(now, false);
        self.record_reset(now, [node, node]);
    }

    /// Records an instantaneous failure of the links that have both `ends`.
    pub fn record_reset(&mut self, now: Timestamp, ends: [NodeId; 2]) {
        for link in self.links.iter_mut().filter(|link| link.has_ends(ends)) {
            // The links of a draining relay do not count as working, but may carry traffic until now.
            link.working.set_open(now, true);
            link.working.set_open(now, false);
        }
    }

    /// Iterates over the lifetimes of the processes that `node` had during `span`, latest first.
    pub fn iter_lifetimes(&self, node: NodeId, span: Period) -> impl Iterator<Item = &Period> {
        self.processes[&node].iter_overlapping(span)
    }

    pub fn was_paused(&self, node: NodeId, span: Period) -> bool {
        self.pauses[&node].overlaps(span)
    }

    /// Iterates over the relays in the list of `client`, in order.
    pub fn iter_relays(&self, client: NodeId) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(move |link| link.nodes[0] == client).map(|link| link.nodes[1])
    }

    /// Returns the first relay in the list of `client` whose link was usable throughout `span`.
    pub fn find_first_relay(&self, client: NodeId, span: Period) -> Option<NodeId> {
        let mut links = self.links.iter();
        links.find(|link| link.nodes[0] == client && self.is_usable(link, &span)).map(|link| link.nodes[1])
    }

    /// Returns whether a link that has both `ends` was down or slow at some time in `span`.
    pub fn was_impaired(&self, ends: [NodeId; 2], span: Period) -> bool {
        let was_down = |link: &LinkHistory| {
            let period = link.working.iter_overlapping(span.clone()).next();
            period.is_none_or(|period| period.start > span.start || period.end <= span.end)
        };
        self.iter_links(ends).any(was_down) || self.was_slow(ends, span)
    }

    pub fn was_slow(&self, ends: [NodeId; 2], span: Period) -> bool {
        self.iter_links(ends).any(|link| link.slow.overlaps(span.clone()))
    }

    fn iter_links(&self, ends: [NodeId; 2]) -> impl Iterator<Item = &LinkHistory> {
        self.links.iter().filter(move |link| link.has_ends(ends))
    }

    /// Returns the links that can carry records between `ends`.
    pub fn get_paths(&self, ends: [NodeId; 2]) -> Paths<'_> {
        let mut chain_links = self.chain_links.borrow_mut();
        let link_indices = chain_links.entry(ends).or_insert_with(|| {
            let links = self.links.iter().enumerate();
            let links = links.filter(|(_, link)| link.is_between_relays || ends.contains(&link.nodes[0]));
            list_chain_links(&Vec::from_iter(links.map(|(index, link)| (index, link.nodes))), ends).into()
        });
        Paths { network: self, ends, link_indices: link_indices.clone() }
    }

    /// Returns when `link` has had the time to establish a session in its working `period`.
    fn get_ready_time(&self, link: &LinkHistory, period: &Period) -> Timestamp {
        let mut lifetimes = self.iter_lifetimes(link.nodes[0], period.start..period.start);
        let is_first_dial = lifetimes.any(|lifetime| lifetime.start == period.start);
        period.start + link.handshake_time + if is_first_dial { Duration::ZERO } else { REDIAL_TIME }
    }

    fn is_usable(&self, link: &LinkHistory, span: &Period) -> bool {
        let mut periods = link.working.iter_overlapping(span.clone());
        periods.any(|period| self.get_ready_time(link, period) <= span.start && span.end <= period.end)
    }
}

/// Every chain of links between two nodes, cheapest or not.
pub(super) struct Paths<'a> {
    network: &'a Network,
    ends: [NodeId; 2],
    link_indices: Rc<[usize]>,
}

impl Paths<'_> {
    /// Returns whether, within `span`, one chain was usable for `transfer_time`, and also for a failover
    /// if another link failed meanwhile.
    pub fn can_transfer(&self, span: Period, transfer_time: Duration) -> bool {
        let later_starts = self.iter_links().flat_map(|link| {
            let periods = link.working.iter_overlapping(span.clone());
            let ready_times = periods.map(|period| self.network.get_ready_time(link, period));
            ready_times.chain(link.slow.iter_overlapping(span.clone()).map(|period| period.end + millis(1)))
        });
        [span.start].into_iter().chain(later_starts).filter(|start| span.contains(start)).any(|start| {
            let mut end = start + transfer_time;
            if self.has_failover(start..end) {
                end = end + FAILOVER_TIME;
            }
            if self.has_slow_link(start..end) {
                end = end + REROUTING_TIME;
                return end <= span.end && self.has_spare_capacity(start..end);
            }
            end <= span.end && self.is_connected(start..end)
        })
    }

    /// Returns whether a chain was usable throughout `span`, and no fault or repair can have delayed it.
    pub fn is_undisturbed(&self, span: Period) -> bool {
        let has_repair = self.iter_links().any(|link| {
            let mut periods = link.working.iter_overlapping(span.clone());
            periods.any(|period| self.network.get_ready_time(link, period) > span.start)
        });
        !has_repair
            && !self.has_failover(span.clone())
            && !self.has_slow_link(span.clone())
            && self.is_connected(span)
    }

    /// Returns whether any link was slow in `span`. Traffic may have been on that link until it lagged.
    pub fn has_slow_link(&self, span: Period) -> bool {
        let span = subtract_duration(span.start, SLOW_PACKET_TIME)..span.end;
        self.iter_links().any(|link| link.slow.overlaps(span.clone()))
    }

    /// Like [`Self::has_slow_link`], but not for a link that a break has separated from the second end throughout.
    pub fn has_reachable_slow_link(&self, span: Period) -> bool {
        let span = subtract_duration(span.start, SLOW_PACKET_TIME)..span.end;
        let nodes = self.list_reached_nodes(|link| link.carrying.overlaps(span.clone()));
        let mut slow_links = self.iter_links().filter(|link| link.slow.overlaps(span.clone()));
        slow_links.any(|link| link.nodes.iter().any(|node| nodes.contains(node)))
    }

    /// Returns whether no chain could transfer for a whole `duration` that ends within `span`.
    pub fn has_break(&self, span: Period, duration: Duration, transfer_time: Duration) -> bool {
        std::iter::successors(Some(span.end), |end| Some(subtract_duration(*end, millis(100))))
            .take_while(|end| *end >= span.start.max(Timestamp::ZERO + duration))
            .any(|end| !self.can_transfer(subtract_duration(end, duration)..end, transfer_time))
    }

    /// Iterates over the ends of the links that failed in `span`, its last instant included.
    pub fn iter_failed_links(&self, span: Period) -> impl Iterator<Item = [NodeId; 2]> {
        let has_failed = move |link: &&LinkHistory| {
            link.working.iter_overlapping(span.clone()).any(|period| period.end <= span.end)
        };
        self.iter_links().filter(has_failed).map(|link| link.nodes)
    }

    pub fn contains_node(&self, node: NodeId) -> bool {
        self.iter_links().any(|link| link.nodes.contains(&node))
    }

    /// Returns the smallest `max_lag` that a relay requests.
    pub fn get_min_max_lag(&self) -> Option<Duration> {
        self.iter_links().filter_map(|link| link.max_lag).min()
    }

    /// Returns whether one chain was usable throughout `span`.
    pub fn is_connected(&self, span: Period) -> bool {
        self.has_chain(|link| self.network.is_usable(link, &span))
    }

    /// Like [`Self::is_connected`], for a chain without a slow link.
    pub fn has_spare_capacity(&self, span: Period) -> bool {
        self.has_chain(|link| self.network.is_usable(link, &span) && !link.slow.overlaps(span.clone()))
    }

    fn has_chain(&self, is_selected: impl Fn(&LinkHistory) -> bool) -> bool {
        self.list_reached_nodes(is_selected).contains(&self.ends[0])
    }

    /// Lists the nodes that selected links join to the second end.
    fn list_reached_nodes(&self, is_selected: impl Fn(&LinkHistory) -> bool) -> Vec<NodeId> {
        let links = Vec::from_iter(self.iter_links().filter(|link| is_selected(link)));
        let (mut reached_nodes, mut index) = (vec![self.ends[1]], 0);
        while let Some(&node) = reached_nodes.get(index) {
            for end in links.iter().filter(|link| link.nodes.contains(&node)).flat_map(|link| link.nodes) {
                if !reached_nodes.contains(&end) {
                    reached_nodes.push(end);
                }
            }
            index += 1;
        }
        reached_nodes
    }

    fn has_failover(&self, span: Period) -> bool {
        self.iter_failed_links(subtract_duration(span.start, FAILOVER_TIME)..span.end).next().is_some()
    }

    fn iter_links(&self) -> impl Iterator<Item = &LinkHistory> {
        self.link_indices.iter().map(|index| &self.network.links[*index])
    }
}

/// Returns `time - duration`, or zero.
pub(super) fn subtract_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp::ZERO + time.duration_since(Timestamp::ZERO + duration)
}
