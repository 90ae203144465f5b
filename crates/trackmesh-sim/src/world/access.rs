//! Reading the world's state, and calling the state machines from a script.

use std::hash::Hasher;
use std::time::Duration;

use trackmesh_proto::status::{Metrics, SessionStatus};
use trackmesh_proto::{PublisherCore, RelayCore, SessionId, SubscriberCore, Timestamp, WatcherCore};

use super::{Core, NodeConfig, NodeId, Process, RawPeer, World};

macro_rules! define_accessors {
    ($($variant:ident($core:ty): $get:ident, $update:ident;)*) => {$(
        /// Returns the state machine of `node`, which must have a process of this kind.
        pub fn $get(&self, node: NodeId) -> &$core {
            match self.get_process(node) {
                Some(Process { core: Core::$variant(core), .. }) => core,
                _ => panic!("node {} runs no `{}`", self.get_name(node), stringify!($core)),
            }
        }

        /// Calls `update` with the state machine of `node` and its clock, and wakes its driver.
        pub fn $update<R>(&mut self, node: NodeId, update: impl FnOnce(&mut $core, Timestamp) -> R) -> R {
            self.start_added_nodes();
            self.wake_node(node);
            let clock = self.read_clock(node);
            match &mut self.get_process_mut(node).core {
                Core::$variant(core) => update(core, clock),
                _ => panic!("node {} runs no `{}`", self.get_name(node), stringify!($core)),
            }
        }
    )*};
}

impl World {
    define_accessors! {
        Publisher(PublisherCore): get_publisher, update_publisher;
        Subscriber(SubscriberCore): get_subscriber, update_subscriber;
        Watcher(WatcherCore): get_watcher, update_watcher;
        Raw(RawPeer): get_raw_peer, update_raw_peer;
    }

    /// Returns the state machine of `node`, which must run a relay.
    pub fn get_relay(&self, node: NodeId) -> &RelayCore {
        match self.get_process(node) {
            Some(Process { core: Core::Relay(relay), .. }) => &relay.core,
            _ => panic!("node {} runs no `RelayCore`", self.get_name(node)),
        }
    }

    /// Calls `update` with the state machine of `node` and its clock, and wakes its driver.
    pub fn update_relay<R>(
        &mut self,
        node: NodeId,
        update: impl FnOnce(&mut RelayCore, Timestamp) -> R,
    ) -> R {
        self.start_added_nodes();
        self.wake_node(node);
        let clock = self.read_clock(node);
        match &mut self.get_process_mut(node).core {
            Core::Relay(relay) => relay.update_core(clock, |core| update(core, clock)),
            _ => panic!("node {} runs no `RelayCore`", self.get_name(node)),
        }
    }

    /// Returns the world's time, which starts at zero. Each process has a different clock.
    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Returns a hash of every byte written and every observation, and of their times.
    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Returns the wall-clock time spent running all processes of `node` while profiling.
    pub fn get_run_time(&self, node: NodeId) -> Duration {
        self.nodes[node.0].run_time
    }

    /// Returns and resets the wall-clock time of the longest call into `node` while profiling.
    pub fn take_longest_call(&mut self, node: NodeId) -> Duration {
        std::mem::take(&mut self.nodes[node.0].longest_call)
    }

    /// Returns and resets the most work that the call meter has measured in one call into `node`.
    pub fn take_max_call_work(&mut self, node: NodeId) -> u64 {
        std::mem::take(&mut self.nodes[node.0].max_call_work)
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len()).map(NodeId)
    }

    pub fn iter_relays(&self) -> impl Iterator<Item = NodeId> {
        self.iter_nodes().filter(|node| self.is_relay(*node))
    }

    pub fn get_config(&self, node: NodeId) -> &NodeConfig {
        &self.nodes[node.0].config
    }

    pub fn get_name(&self, node: NodeId) -> &str {
        self.get_config(node).get_name()
    }

    pub fn is_relay(&self, node: NodeId) -> bool {
        matches!(self.get_config(node), NodeConfig::Relay(_))
    }

    /// Returns whether `node` has a process, paused or not.
    pub fn has_process(&self, node: NodeId) -> bool {
        self.get_process(node).is_some()
    }

    /// Returns whether `node` has a process that is not paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.get_process(node).is_some_and(|process| !process.driver.is_paused)
    }

    /// Returns the metrics of `node`, which are empty for a watcher, a raw peer or a stopped node.
    pub fn get_metrics(&self, node: NodeId) -> Metrics {
        self.get_process(node).map(|process| process.core.get_metrics()).unwrap_or_default()
    }

    /// Returns the sum of the counter `name` over the relays that have a process.
    pub fn sum_relay_counter(&self, name: &str) -> u64 {
        let relays = self.iter_relays().filter(|relay| self.has_process(*relay));
        relays.map(|relay| self.get_metrics(relay).counters[name]).sum()
    }

    /// Lists the established sessions of a relay, publisher or subscriber.
    pub fn list_sessions(&self, node: NodeId) -> Vec<SessionStatus> {
        let process = self.get_process(node);
        let mut sessions = process
            .map(|process| process.core.list_sessions(process.read_clock(self.now)))
            .unwrap_or_default();
        sessions.iter_mut().for_each(|session| self.mask_route_digests(node, session));
        sessions
    }

    /// Lists the sessions of `node` with `peer`. The list is empty unless `node` is running.
    pub fn list_session_ids(&self, node: NodeId, peer: NodeId) -> Vec<SessionId> {
        let links = self.list_links(node, peer).into_iter().filter(|_| self.is_running(node));
        let list_sessions = |(link, side): (usize, usize)| {
            let connections = self.links[link].connections.iter();
            connections.filter_map(move |index| self.connections[*index as usize].sockets[side].session)
        };
        links.flat_map(list_sessions).collect()
    }

    /// Iterates over the connections with a session at both ends, the dialler's first.
    pub fn iter_connections(&self) -> impl Iterator<Item = [(NodeId, SessionId); 2]> {
        self.connections.iter().filter_map(|(_, connection)| {
            let [dialler, listener] = self.links[connection.link].nodes;
            Some([(dialler, connection.sockets[0].session?), (listener, connection.sockets[1].session?)])
        })
    }

    /// Iterates over the dialler and the listener of each link.
    pub fn iter_links(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.links.iter().map(|link| link.nodes)
    }

    /// Returns the bytes that `sender` has written to `receiver`, over all their connections.
    pub fn get_written_bytes(&self, sender: NodeId, receiver: NodeId) -> u64 {
        let links = self.list_links(sender, receiver);
        links.into_iter().map(|(link, side)| self.links[link].written_bytes[side]).sum()
    }

    /// Lists the index of each link between two nodes, with the side that `sender` is on.
    pub(super) fn list_links(&self, sender: NodeId, receiver: NodeId) -> Vec<(usize, usize)> {
        let orders = [[sender, receiver], [receiver, sender]];
        let find_side = |link: usize| orders.iter().position(|nodes| *nodes == self.links[link].nodes);
        self.nodes[sender.0].links.iter().filter_map(|link| Some((*link, find_side(*link)?))).collect()
    }

    fn get_process(&self, node: NodeId) -> Option<&Process> {
        self.nodes[node.0].process.as_ref()
    }
}
