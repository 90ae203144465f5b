//! Routers joined by FIFO links with a fixed delay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{from_millis, get_metric, parse_path};
use crate::budget::{Work, WorkBudget};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::transit::MIN_EDGE_TRANSIT_COST;
use crate::{OriginId, Prefix, RelayConfig, SessionId, Timestamp};
use crate::{Peer, Router, RoutingEvent, Upstream};

/// One relay process. A restart is a new node with the same relay id.
pub struct Node {
    pub router: Router,
    pub config: RelayConfig,
    pub origin: OriginId,
    pub is_alive: bool,
    /// Those of its clients.
    pub prefixes: BTreeSet<Prefix>,
    /// Whether its `HELLO` has `is_edge`.
    pub serves_filters: bool,
    next_step_at: Timestamp,
    pub events: Vec<RoutingEvent>,
    /// Each result of `get_upstream` after an `UpstreamChanged` event.
    pub upstream_history: Vec<(Timestamp, OriginId, Upstream)>,
}

/// Both ends use the link's index as its session id.
pub struct Link {
    pub nodes: [usize; 2],
    pub cost: u32,
    pub is_open: bool,
    pub is_usable: bool,
    delay: Duration,
    /// Messages sent while the link is unusable, with their receivers.
    stalled: Vec<(usize, Vec<u8>)>,
}

impl Link {
    pub fn get_peer(&self, node: usize) -> usize {
        self.nodes[usize::from(self.nodes[0] == node)]
    }
}

struct Delivery {
    node: usize,
    session: SessionId,
    /// `None` closes the session.
    body: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Network {
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    /// Limits the router's steps after each call. Its next steps then follow after 1 ms.
    pub max_step_count: Option<usize>,
    deliveries: BTreeMap<(Timestamp, u64), Delivery>,
    delivery_count: u64,
}

impl Network {
    /// Creates relays `r0`, `r1` and so on, with 1 ms links given as `(node, node, cost)`.
    pub fn with_links(links: &[(usize, usize, u32)]) -> Self {
        let node_count = links.iter().map(|&(left, right, _)| left.max(right) + 1).max().unwrap_or(1);
        Self::with_ids((0..node_count).map(|index| format!("r{index}")), links)
    }

    pub fn with_ids(ids: impl IntoIterator<Item: AsRef<str>>, links: &[(usize, usize, u32)]) -> Self {
        let mut network = Self::default();
        for id in ids {
            network.add_node(id.as_ref());
        }
        for &(left, right, cost) in links {
            network.add_link(left, right, cost, from_millis(1));
        }
        network
    }

    /// Adds a relay that does not advertise transit yet. It is an edge if `id` starts with `edge`.
    pub fn add_starting_node(&mut self, id: &str) -> usize {
        let transit_cost = if id.starts_with("edge") { MIN_EDGE_TRANSIT_COST } else { 0 };
        let config = RelayConfig { transit_cost, ..RelayConfig::new(id.parse().unwrap()) };
        let origin = OriginId(fastrand::Rng::with_seed(self.nodes.len() as u64).u64(1..=OriginId::MAX.0));
        let router = Router::new(self.now, &config, origin);
        let (events, upstream_history) = Default::default();
        self.nodes.push(Node {
            router,
            config,
            origin,
            is_alive: true,
            prefixes: BTreeSet::new(),
            serves_filters: true,
            next_step_at: self.now,
            events,
            upstream_history,
        });
        self.nodes.len() - 1
    }

    pub fn add_node(&mut self, id: &str) -> usize {
        let node = self.add_starting_node(id);
        self.update_router(node, Router::enable_transit);
        node
    }

    pub fn add_link(&mut self, left: usize, right: usize, cost: u32, delay: Duration) -> SessionId {
        let session = SessionId(self.links.len() as u64);
        self.links.push(Link {
            nodes: [left, right],
            cost,
            is_open: true,
            is_usable: true,
            delay,
            stalled: Vec::new(),
        });
        for (node, peer) in [(left, right), (right, left)] {
            let (id, origin) = (self.nodes[peer].config.id.clone(), self.nodes[peer].origin);
            let peer = Peer {
                id,
                origin,
                is_edge: Some(self.nodes[peer].router.is_edge())
                    .filter(|_| self.nodes[peer].serves_filters && self.nodes[node].serves_filters),
                is_dialled: node == left,
            };
            self.update_router(node, |router, now| router.add_neighbour(now, session, peer, cost));
        }
        session
    }

    /// Closes the link. Each end notices after the link's delay.
    pub fn close_link(&mut self, session: SessionId) {
        self.links[session.0 as usize].is_open = false;
        for node in self.links[session.0 as usize].nodes {
            self.schedule_delivery(Delivery { node, session, body: None });
        }
    }

    /// Stalls or resumes the link, and tells both ends at once.
    pub fn set_link_usable(&mut self, session: SessionId, is_usable: bool) {
        let link = &mut self.links[session.0 as usize];
        link.is_usable = is_usable;
        if is_usable && link.is_open {
            for (node, body) in std::mem::take(&mut link.stalled) {
                self.schedule_delivery(Delivery { node, session, body: Some(body) });
            }
        }
        for node in self.links[session.0 as usize].nodes {
            self.update_router(node, |router, now| router.set_neighbour_usable(now, session, is_usable));
        }
    }

    pub fn set_link_cost(&mut self, session: SessionId, cost: u32) {
        self.links[session.0 as usize].cost = cost;
        for node in self.links[session.0 as usize].nodes {
            self.update_router(node, |router, now| router.set_link_cost(now, session, cost));
        }
    }

    pub fn set_transit_cost(&mut self, node: usize, cost: u32) {
        self.nodes[node].config.transit_cost = cost;
        let config = self.nodes[node].config.clone();
        self.update_router(node, |router, now| router.update_config(now, &config));
    }

    pub fn crash_node(&mut self, node: usize) {
        self.nodes[node].is_alive = false;
        for index in 0..self.links.len() {
            if self.links[index].nodes.contains(&node) {
                self.close_link(SessionId(index as u64));
            }
        }
    }

    pub fn add_track(&mut self, node: usize, path: &str) {
        self.update_router(node, |router, now| _ = router.add_local_track(now, &parse_path(path)));
    }

    pub fn request_prefix(&mut self, node: usize, prefix: &str) {
        self.nodes[node].prefixes.insert(parse_path(prefix));
        self.update_router(node, |router, now| router.request_prefix(now, &parse_path(prefix)));
    }

    pub fn remove_track(&mut self, node: usize, path: &str) {
        self.update_router(node, |router, now| router.remove_local_track(now, &parse_path(path)));
    }

    /// Returns the upstream of `node` toward the origin `origin_node`.
    pub fn get_upstream(&self, node: usize, origin_node: usize) -> Upstream {
        self.nodes[node].router.get_upstream(self.nodes[origin_node].origin)
    }

    /// Returns the claims of `origin_node` as `node` knows them.
    pub fn list_claims(&self, node: usize, origin_node: usize) -> Vec<String> {
        self.nodes[node].router.get_origin_status(self.nodes[origin_node].origin).unwrap_or_default().claims
    }

    pub fn sum_metric(&self, name: &str) -> u64 {
        self.nodes.iter().map(|node| get_metric(&node.router, name)).sum()
    }

    /// Calls `update` on a live router, then collects its events and sends its output.
    pub fn update_router(&mut self, index: usize, update: impl FnOnce(&mut Router, Timestamp)) {
        let node = &mut self.nodes[index];
        if !node.is_alive {
            return;
        }
        update(&mut node.router, self.now);
        let mut budget = WorkBudget::with_steps(Work::Visit, self.max_step_count.unwrap_or(1 << 30));
        while budget.has_capacity() && node.router.run_step(self.now, &mut budget, |_| false) {}
        node.router.reconcile_edges(self.now);
        node.next_step_at = self.now + from_millis((!budget.has_capacity()).into());
        while let Some(event) = node.router.poll_event() {
            if let RoutingEvent::UpstreamChanged { origin } = event {
                node.upstream_history.push((self.now, origin, node.router.get_upstream(origin)));
            }
            if event == RoutingEvent::FilterSweepDue {
                node.router.sweep_filter(self.now, false, |paths| {
                    node.prefixes.range::<Prefix, _>(&paths.start..&paths.end).next().cloned()
                });
            }
            node.events.push(event);
        }
        while let Some(session) = self.nodes[index].router.poll_writable() {
            let mut body = Vec::new();
            while self.nodes[index].router.encode_message(self.now, session, &mut body) {
                assert!(body.len() <= MAX_MESSAGE_BYTES, "body has {} bytes", body.len());
                let link = &mut self.links[session.0 as usize];
                let (node, body) = (link.get_peer(index), std::mem::take(&mut body));
                if link.is_usable {
                    self.schedule_delivery(Delivery { node, session, body: Some(body) });
                } else {
                    link.stalled.push((node, body));
                }
            }
        }
    }

    /// Delivers messages and timeouts for `duration`, and checks for loops after each delivery.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let live_nodes = self.nodes.iter().enumerate().filter(|(_, node)| node.is_alive);
            let timer = live_nodes
                .map(|(index, node)| (node.router.poll_timeout().max(node.next_step_at), index))
                .min();
            let (timer_deadline, timer_node) = timer.unwrap_or((Timestamp::MAX, 0));
            let delivery =
                self.deliveries.first_entry().filter(|entry| entry.key().0 <= timer_deadline.min(end));
            if let Some(entry) = delivery {
                self.now = entry.key().0;
                let Delivery { node, session, body } = entry.remove();
                self.update_router(node, |router, now| match body {
                    Some(body) => {
                        router.handle_message(now, session, &body, &mut WorkBudget::default()).unwrap()
                    }
                    None => router.remove_neighbour(now, session),
                });
                self.assert_loop_free(node);
            } else if timer_deadline <= end {
                self.now = self.now.max(timer_deadline);
                self.update_router(timer_node, Router::handle_timeout);
            } else {
                self.now = end;
                return;
            }
        }
    }

    pub fn count_messages_in_flight(&self) -> usize {
        self.deliveries.len()
    }

    fn schedule_delivery(&mut self, delivery: Delivery) {
        self.delivery_count += 1;
        let time = self.now + self.links[delivery.session.0 as usize].delay;
        self.deliveries.insert((time, self.delivery_count), delivery);
    }
}
