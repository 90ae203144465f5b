//! Checks of the promises. They use only what applications and the admin API can see, and share no
//! logic with the protocol crate.

/// Returns a [`Violation`] of `kind` with a formatted detail, unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $kind:literal, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::Violation { kind: $kind.into(), detail: format!($($detail)+) });
        }
    };
}
pub(crate) use ensure;

mod coverage;
mod delivery;
mod graph;
mod history;
mod liveness;
mod loss;
pub mod mesh;
mod network;
mod prefix_gap;
mod replacement;
mod selection;
mod source;
mod subscriber;
mod track_switch;
mod traffic;
mod watcher;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_proto::{CloseCode, EndReason, Event, SessionEvent, Timers, Timestamp};

use crate::{NodeId, Observation, World};
pub use coverage::{is_within, remove_nested};
pub use history::{History, Position, Publication, TrackId, WrittenFrame};
use network::Network;
use subscriber::SubscriberModel;
pub use traffic::STOP_BOUND;
use traffic::TrafficMonitor;
use watcher::WatcherModel;

/// A broken promise. Failures with equal `kind` are reported together.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("{kind}: {detail}")]
pub struct Violation {
    pub kind: String,
    pub detail: String,
}

impl Violation {
    /// Prepends the time and the name of `node` to the detail.
    pub(crate) fn add_context(self, world: &World, node: NodeId) -> Self {
        let time = world.now().duration_since(Timestamp::ZERO);
        Self { detail: format!("at {time:?}, {}: {}", world.get_name(node), self.detail), ..self }
    }
}

pub type CheckResult<T = ()> = Result<T, Violation>;

/// What a script guarantees about its run, which determines the promises that apply.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// Whether a break, an overload or a limit may be severe enough for a loss. Each lost group still needs a cause.
    pub allows_loss: bool,
    /// When the mesh had recovered from the last fault; `None` while there are faults.
    pub stable_since: Option<Timestamp>,
    /// How long a stable mesh may take to deliver a new track or to apply an edit.
    pub propagation_bound: Duration,
    /// The longest time that a message takes from one client to another, without a fault.
    pub path_delay: Duration,
    /// A link with at least this capacity carries every track, and excuses no loss.
    pub sufficient_bytes_per_second: u64,
    /// The retention of every node.
    pub retention: Duration,
    /// Close codes that the script provokes deliberately.
    pub expected_close_codes: Vec<CloseCode>,
}

/// The strictest conditions: no fault and no loss.
impl Default for Conditions {
    fn default() -> Self {
        Self {
            allows_loss: false,
            stable_since: Some(Timestamp::ZERO),
            propagation_bound: Duration::from_millis(1500),
            path_delay: Duration::from_millis(500),
            sufficient_bytes_per_second: u64::MAX,
            retention: Timers::default().retention,
            expected_close_codes: Vec::new(),
        }
    }
}

/// What a client's model needs to judge one event.
struct Context<'a> {
    now: Timestamp,
    world: &'a World,
    history: &'a History,
    network: &'a Network,
    conditions: &'a Conditions,
    evicting_nodes: &'a BTreeSet<NodeId>,
    excuse_counts: &'a RefCell<BTreeMap<&'static str, u64>>,
}

/// Builds a [`Context`] that borrows none of the models of `$oracle`.
macro_rules! build_context {
    ($oracle:ident, $world:ident) => {
        Context {
            now: $world.now(),
            world: $world,
            history: &$oracle.history,
            network: &$oracle.network,
            conditions: &$oracle.conditions,
            evicting_nodes: &$oracle.evicting_nodes,
            excuse_counts: &$oracle.excuse_counts,
        }
    };
}

impl Context<'_> {
    /// Returns the time up to which everything must have propagated, if the mesh was stable by then.
    fn get_horizon(&self) -> Option<Timestamp> {
        let bound = self.conditions.propagation_bound;
        let horizon = Timestamp::ZERO + self.now.duration_since(Timestamp::ZERO).checked_sub(bound)?;
        (self.conditions.stable_since? <= horizon).then_some(horizon)
    }
}

/// Compares what clients observe with what publishers wrote and what the clients requested.
#[derive(Default)]
pub struct Oracle {
    pub conditions: Conditions,
    pub history: History,
    network: Network,
    /// The nodes that have evicted a record to stay within their cache budget.
    evicting_nodes: BTreeSet<NodeId>,
    excuse_counts: RefCell<BTreeMap<&'static str, u64>>,
    traffic_monitor: Option<TrafficMonitor>,
    subscribers: BTreeMap<NodeId, SubscriberModel>,
    watchers: BTreeMap<NodeId, WatcherModel>,
}

impl Oracle {
    /// Sets whether [`Self::check_traffic`] samples the relays. Every edit must then be recorded.
    pub fn set_traffic_checks(&mut self, is_enabled: bool) {
        self.traffic_monitor = is_enabled.then(TrafficMonitor::default);
    }

    pub fn has_traffic_checks(&self) -> bool {
        self.traffic_monitor.is_some()
    }

    /// Returns how many lost groups each physical limit has excused.
    pub fn get_excuse_counts(&self) -> BTreeMap<&'static str, u64> {
        self.excuse_counts.borrow().clone()
    }

    /// Records the faults and repairs since the last call, as having happened now.
    pub fn record_network(&mut self, world: &World) {
        self.network.record_state(world, &self.conditions);
    }

    /// Records that `subscriber` has requested the union of `prefixes`.
    pub fn record_edit(&mut self, now: Timestamp, subscriber: NodeId, prefixes: &[impl AsRef<str>]) {
        let model = self.subscribers.entry(subscriber).or_insert_with(|| SubscriberModel::new(subscriber));
        model.pending_edits.push_back((now, remove_nested(prefixes)));
        model.mark_contradicted_switches();
        self.record_demand(now, subscriber);
    }

    /// Records that `subscriber` has requested a switch.
    pub fn record_switch(
        &mut self,
        now: Timestamp,
        subscriber: NodeId,
        switch_id: u64,
        [from, to]: [&str; 2],
    ) {
        let model = self.subscribers.entry(subscriber).or_insert_with(|| SubscriberModel::new(subscriber));
        model.request_switch(now, switch_id, from, to);
        self.record_demand(now, subscriber);
    }

    /// Returns the set of `subscriber` after all requested edits and all completed switches.
    pub fn get_requested_prefixes(&self, subscriber: NodeId) -> BTreeSet<String> {
        self.subscribers.get(&subscriber).map(SubscriberModel::get_requested_prefixes).unwrap_or_default()
    }

    pub fn has_pending_switches(&self) -> bool {
        self.subscribers.values().any(|model| !model.switches.is_empty())
    }

    fn record_demand(&mut self, now: Timestamp, subscriber: NodeId) {
        if let Some(monitor) = &mut self.traffic_monitor {
            monitor.record_interest(now, subscriber, self.subscribers[&subscriber].build_demand());
        }
    }

    /// Records that `watcher` has requested the union of `prefixes`.
    pub fn record_watch(&mut self, now: Timestamp, watcher: NodeId, prefixes: &[impl AsRef<str>]) {
        self.watchers.entry(watcher).or_default().request_edit(now, remove_nested(prefixes));
    }

    /// Checks the safety of one observation.
    pub fn check_observation(
        &mut self,
        world: &World,
        node: NodeId,
        observation: &Observation,
    ) -> CheckResult {
        if let Observation::Subscriber(
            Event::Gap(_)
            | Event::TrackSkipped { .. }
            | Event::TrackEnded { reason: EndReason::Lost | EndReason::Superseded, .. },
        ) = observation
        {
            self.record_evictions(world);
        }
        let (now, context) = (world.now(), build_context!(self, world));
        match observation {
            Observation::Subscriber(event) => {
                let model = self.subscribers.entry(node).or_insert_with(|| SubscriberModel::new(node));
                model.check_event(&context, event)?;
                if matches!(event, Event::Switched { .. } | Event::SwitchFailed { .. }) {
                    self.record_demand(now, node);
                }
                Ok(())
            }
            Observation::Watcher(event) => {
                self.watchers.entry(node).or_default().check_event(&context, event)
            }
            Observation::Session(event) => self.check_session_event(event),
            Observation::ConnectionFailed(peer) => {
                self.network.record_reset(now, [node, *peer]);
                self.record_network(world);
                Ok(())
            }
            Observation::Flushed { .. } => {
                self.history.record_flush(node);
                Ok(())
            }
            Observation::Stopped => {
                self.history.record_stop(now, node);
                self.network.record_stop(now, node);
                self.record_network(world);
                if let Some(monitor) = &mut self.traffic_monitor {
                    monitor.record_interest(now, node, BTreeSet::new());
                }
                self.subscribers.remove(&node);
                self.watchers.remove(&node);
                Ok(())
            }
        }
    }

    /// Checks that stalls are reported and, if the mesh is stable, that everything older than
    /// `propagation_bound` has arrived.
    pub fn check_progress(&mut self, world: &World) -> CheckResult {
        self.record_evictions(world);
        let context = build_context!(self, world);
        for (node, model) in &self.subscribers {
            model.check_stalls(&context).map_err(|error| error.add_context(world, *node))?;
        }
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for (node, model) in &self.subscribers {
            model.check_progress(&context, horizon).map_err(|error| error.add_context(world, *node))?;
        }
        for (node, model) in &self.watchers {
            model.check_listing(&context, horizon).map_err(|error| error.add_context(world, *node))?;
        }
        Ok(())
    }

    /// Checks P3 and P6 for the time since the last call, if traffic checks are enabled.
    pub fn check_traffic(&mut self, world: &World) -> CheckResult {
        let context = build_context!(self, world);
        self.traffic_monitor.as_mut().map_or(Ok(()), |monitor| monitor.check_sample(&context))
    }

    /// Returns whether a subscriber still awaits the event that names a stopped epoch.
    pub fn has_unreported_epochs(&self, world: &World) -> bool {
        let context = build_context!(self, world);
        self.subscribers.values().any(|model| model.iter_unreported_tracks(&context).next().is_some())
    }

    /// Records the counters and sessions that a process takes with it when it stops.
    pub fn prepare_for_fault(&mut self, world: &World) {
        self.record_evictions(world);
        let context = build_context!(self, world);
        if let Some(monitor) = &mut self.traffic_monitor {
            monitor.record_origins(&context, &mesh::list_relay_sessions(world));
        }
    }

    fn record_evictions(&mut self, world: &World) {
        let has_evicted =
            |node: &NodeId| world.get_metrics(*node).counters.get("cache_bytes_evicted") > Some(&0);
        self.evicting_nodes.extend(
            world
                .iter_nodes()
                .filter(|node| self.history.may_exceed_cache(world.get_config(*node)))
                .filter(has_evicted),
        );
    }

    /// No legal race closes a session (E4).
    fn check_session_event(&self, event: &SessionEvent) -> CheckResult {
        use CloseCode::*;
        ensure!(!matches!(event, SessionEvent::RelayIdConflict { .. }), "false id conflict", "{event:?}");
        let SessionEvent::Closed { reason, .. } = event else { return Ok(()) };
        let is_justified = match reason.code {
            Shutdown | DuplicateSession | SelfDial => true,
            ConnectionLost | HandshakeTimeout | ReceiveTimeout | SendTimeout | LocalStall | Draining => {
                self.conditions.stable_since.is_none()
            }
            _ => false,
        };
        if is_justified || self.conditions.expected_close_codes.contains(&reason.code) {
            return Ok(());
        }
        Err(Violation { kind: format!("session closed with {}", reason.code), detail: format!("{event:?}") })
    }
}
