//! Judges a history by the six promises. No rule knows which case it is judging.

mod agreement;
mod detours;
mod edits;
mod exits;
mod forwarding;
mod interest;
mod interruption;
mod intervals;
mod lag;
mod loss;
mod loss_limits;
mod network;
mod order;
mod sources;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use self::interest::{Interest, Subscription};
use self::intervals::Intervals;
use self::network::{Connectivity, Network};
use crate::history::{History, Sample};
use crate::payload::FrameId;
use crate::plan::{Node, Plan, Seconds};

/// The default `retention` of relays and publishers, which no case changes.
pub const RETENTION: Seconds = 10.0;
/// The error of a recorded time: the check sees a pipe, not the moment at which a process acts.
const SCHEDULING_TOLERANCE: Seconds = 0.3;
/// P3: an edit takes effect on every link within 2 s.
const CONVERGENCE_TIMEOUT: Seconds = 2.0 + SCHEDULING_TOLERANCE;

#[derive(Debug)]
pub struct Violation {
    pub promise: &'static str,
    pub rule: Rule,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Rule {
    UnexpectedExit,
    AlteredFrame,
    Duplicate,
    OutOfOrder,
    AvoidableLoss,
    AvoidableLag,
    DifferentSources,
    Disagreement,
    LateSend,
    StaleInterest,
    SilentLoss,
    UnnamedTrack,
    SilentInterruption,
    InvalidEditAccepted,
    UnrequestedFrame,
    DuplicateTraffic,
    NeedlessDetour,
}

/// A plan and its history, with what several rules derive from them.
struct Evidence<'a> {
    plan: &'a Plan,
    history: &'a History,
    network: Network,
    /// Indexed by subscriber.
    interests: Vec<Interest>,
    subscriptions: Vec<Subscription<'a>>,
    connectivity_cache: RefCell<HashMap<(Node, Node), Rc<Connectivity>>>,
}

/// Returns all violations, sorted by promise and rule.
pub fn judge_history(plan: &Plan, history: &History) -> Vec<Violation> {
    let evidence = Evidence::new(plan, history);
    let mut violations = Vec::new();
    for check in [
        exits::check_exits,
        order::check_order,
        loss::check_losses,
        lag::check_lags,
        sources::check_sources,
        interruption::check_interruptions,
        edits::check_edits,
        agreement::check_agreement,
        forwarding::check_sends,
        forwarding::check_duplicate_traffic,
        detours::check_detours,
    ] {
        check(&evidence, &mut violations);
    }
    violations.sort_by_key(|violation| (violation.promise, violation.rule));
    violations
}

/// Returns whether no subscriber still lacks a frame or a notice.
pub fn is_delivery_complete(plan: &Plan, history: &History) -> bool {
    let mut violations = Vec::new();
    loss::check_losses(&Evidence::new(plan, history), &mut violations);
    violations.is_empty()
}

impl Violation {
    fn new(rule: Rule, detail: String) -> Self {
        use Rule::*;
        let promise = match rule {
            UnexpectedExit | AlteredFrame | Duplicate | OutOfOrder | AvoidableLoss | AvoidableLag
            | DifferentSources => "P1",
            Disagreement | LateSend | StaleInterest => "P3",
            SilentLoss | UnnamedTrack | SilentInterruption => "P4",
            InvalidEditAccepted => "P5",
            UnrequestedFrame | DuplicateTraffic | NeedlessDetour => "P6",
        };
        Self { promise, rule, detail }
    }

    /// A loss or duplicate that begins at `time` breaks P2 if an edit then kept a running track.
    fn in_subscription(rule: Rule, subscription: &Subscription, time: Seconds, detail: &str) -> Self {
        let subscriber = Node::Subscriber(subscription.subscriber);
        let mut violation = Self::new(rule, format!("{subscriber}, {}: {detail}", subscription.path));
        if matches!(rule, Rule::AvoidableLoss | Rule::Duplicate)
            && subscription.events.first().is_some_and(|(first_time, _)| *first_time < time)
            && subscription.edit_times.iter().any(|edit_time| (edit_time - time).abs() < SCHEDULING_TOLERANCE)
        {
            violation.promise = "P2";
        }
        violation
    }
}

impl<'a> Evidence<'a> {
    fn new(plan: &'a Plan, history: &'a History) -> Self {
        let subscribers = 0..plan.subscribers.len();
        let interests: Vec<_> =
            subscribers.clone().map(|index| Interest::new(plan, history, index)).collect();
        let subscriptions =
            subscribers.flat_map(|index| interests[index].list_subscriptions(plan, history, index)).collect();
        let network = Network::new(plan, history);
        Self { plan, history, network, interests, subscriptions, connectivity_cache: RefCell::default() }
    }

    fn get_connectivity(&self, source: Node, target: Node) -> Rc<Connectivity> {
        let mut cache = self.connectivity_cache.borrow_mut();
        cache
            .entry((source, target))
            .or_insert_with(|| self.network.compute_connectivity(source, target).into())
            .clone()
    }

    fn get_publisher(&self, frame: FrameId) -> usize {
        self.plan.publications[frame.publication].publisher
    }

    /// A client has no admin API, and so no samples.
    fn get_samples(&self, node: Node) -> &[Sample] {
        if let Node::Relay(relay) = node { &self.history.samples[relay] } else { &[] }
    }

    /// Returns the times at which an edit may not have reached every relay because of a fault.
    fn compute_disrupted_times(&self) -> Intervals {
        self.network.list_disruptions().map(|period| period.start..period.end + CONVERGENCE_TIMEOUT).collect()
    }
}
