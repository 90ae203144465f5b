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
mod history;
mod liveness;
pub mod mesh;
mod subscriber;
mod watcher;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_proto::{CloseCode, Event, SessionEvent, Timers, Timestamp};

use crate::{NodeId, Observation, World};
pub use coverage::{is_within, remove_nested};
pub use history::{History, Position, Publication, TrackId, WrittenFrame};
use subscriber::SubscriberModel;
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
    /// Whether a fault, an overload or a limit may justify a gap or a lost track.
    pub allows_loss: bool,
    /// When the mesh had recovered from the last fault; `None` while there are faults.
    pub stable_since: Option<Timestamp>,
    /// How long a stable mesh may take to deliver a new track or to apply an edit.
    pub propagation_bound: Duration,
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
            retention: Timers::default().retention,
            expected_close_codes: Vec::new(),
        }
    }
}

/// What a client's model needs to judge one event.
struct Context<'a> {
    now: Timestamp,
    history: &'a History,
    conditions: &'a Conditions,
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
    /// The relays that hold the records of a publisher that has flushed and stopped.
    holder_relays: BTreeSet<NodeId>,
    subscribers: BTreeMap<NodeId, SubscriberModel>,
    watchers: BTreeMap<NodeId, WatcherModel>,
}

impl Oracle {
    /// Records that `subscriber` has requested the union of `prefixes`.
    pub fn record_edit(&mut self, now: Timestamp, subscriber: NodeId, prefixes: &[impl AsRef<str>]) {
        self.subscribers
            .entry(subscriber)
            .or_default()
            .pending_edits
            .push_back((now, remove_nested(prefixes)));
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
        if !matches!(observation, Observation::Subscriber(Event::Frame(_))) {
            self.release_evicted_publications(world);
        }
        let now = world.now();
        let context = Context { now, history: &self.history, conditions: &self.conditions };
        match observation {
            Observation::Subscriber(event) => {
                self.subscribers.entry(node).or_default().check_event(&context, event)
            }
            Observation::Watcher(event) => {
                self.watchers.entry(node).or_default().check_event(&context, event)
            }
            Observation::Session(event) => self.check_session_event(event),
            Observation::Flushed(relay) => {
                self.history.transfer_publications(now, node, *relay);
                self.holder_relays.insert(*relay);
                self.release_evicted_publications(world);
                Ok(())
            }
            Observation::Stopped => {
                self.history.stop_holder(now, node, self.conditions.retention);
                self.subscribers.remove(&node);
                self.watchers.remove(&node);
                Ok(())
            }
        }
    }

    /// Checks that everything older than `propagation_bound` has arrived, if the mesh is stable.
    pub fn check_progress(&mut self, world: &World) -> CheckResult {
        self.release_evicted_publications(world);
        let context = Context { now: world.now(), history: &self.history, conditions: &self.conditions };
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for (node, model) in &self.subscribers {
            model.check_progress(&context, horizon).map_err(|error| error.add_context(world, *node))?;
        }
        for (node, model) in &self.watchers {
            model.check_listing(&context, horizon).map_err(|error| error.add_context(world, *node))?;
        }
        Ok(())
    }

    /// The cache budget always wins (D1), even over the only copy of a record. A relay therefore
    /// answers for a flushed publisher's records until it has been over budget.
    fn release_evicted_publications(&mut self, world: &World) {
        let has_evicted =
            |relay: &NodeId| world.get_metrics(*relay).counters.get("cache_bytes_evicted") > Some(&0);
        for relay in self.holder_relays.extract_if(.., has_evicted) {
            self.history.stop_holder(world.now(), relay, self.conditions.retention);
        }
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
