//! The faults of random scenarios: how they are drawn, injected and repaired.

use std::time::Duration;

use fastrand::Rng;

use super::node::Role;
use super::{Action, ActionKind, Profile, Topology, choose_item, draw_duration, draw_scaled_duration};
use crate::{LinkConfig, NodeId, World, millis};

/// The longest burst of [`Profile::ShortFaults`]. With a dial timeout, a redial delay and
/// convergence added, an outage stays well below the default `max_lag`.
const BURST_DURATION: Duration = millis(3_000);
/// The time between the starts of two bursts, in which delivery must catch up.
const BURST_PERIOD: Duration = millis(9_000);
/// In bytes per second.
const SLOW_RATES: [u64; 4] = [3_000, 10_000, 50_000, 150_000];
/// The kinds of [`draw_fault`] from this one on limit a rate.
pub(super) const FIRST_SLOW_KIND: u8 = 17;

#[derive(
    Clone, Debug, PartialEq, strum::IntoStaticStr, strum::VariantNames, serde::Deserialize, serde::Serialize,
)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    Crash(NodeId),
    PowerLoss(NodeId),
    Drain(NodeId),
    /// A publisher closes its session and exits.
    Exit(NodeId),
    /// A publisher stops writing, perhaps ends its tracks, and exits once it is flushed.
    FlushedExit {
        publisher: NodeId,
        ends_tracks: bool,
        /// A relay that crashes as soon as the flush succeeds.
        crashing_relay: Option<NodeId>,
    },
    TokenRenewal(NodeId),
    Pause(NodeId),
    ConnectionReset([NodeId; 2]),
    Cut([NodeId; 2]),
    OneWayCut([NodeId; 2]),
    /// Cuts all these links.
    Partition(Vec<[NodeId; 2]>),
    /// Cuts these links, which join some relays to the rest of the mesh. Clients keep their links.
    Isolation(Vec<[NodeId; 2]>),
    CostChange([NodeId; 2], u32),
    /// Limits a link to this many bytes per second.
    Throttle([NodeId; 2], u64),
    /// Limits a subscriber's reading to this many bytes per second.
    SlowReader(NodeId, u64),
    /// Limits a relay's reading of each session to this many bytes per second.
    SlowRelay(NodeId, u64),
}

impl Fault {
    /// Starts a fault that will be repaired after `duration`.
    pub fn inject(&self, world: &mut World, duration: Duration) {
        match *self {
            Self::Crash(node) => world.crash_node(node),
            Self::PowerLoss(node) => world.power_off_node(node),
            Self::Drain(relay) => world.drain_relay(relay, duration / 2),
            Self::Exit(publisher) => world.shut_down_node(publisher),
            Self::TokenRenewal(subscriber) if world.is_running(subscriber) => {
                world
                    .update_subscriber(subscriber, |core, now| core.renew_token(now, String::new()))
                    .expect("the token is empty");
            }
            Self::FlushedExit { publisher, .. } if world.is_running(publisher) => {
                world.flush_publisher(publisher, duration)
            }
            Self::TokenRenewal(_) | Self::FlushedExit { .. } => {}
            Self::Pause(node) => world.pause_node(node),
            Self::ConnectionReset([node, peer]) => world.reset_connections(node, peer),
            Self::Cut([first, second]) => world.cut_link(first, second),
            Self::OneWayCut([sender, receiver]) => world.cut_direction(sender, receiver),
            Self::Partition(ref links) | Self::Isolation(ref links) => {
                links.iter().for_each(|ends| world.cut_link(ends[0], ends[1]))
            }
            Self::CostChange([relay, peer], cost) => {
                for session in world.list_session_ids(relay, peer) {
                    world.update_relay(relay, |core, now| core.set_link_cost(now, session, Some(cost)));
                }
            }
            Self::Throttle([first, second], rate) => {
                world.update_link(first, second, |link| link.bytes_per_second = Some(rate));
            }
            Self::SlowRelay(relay, rate) => world.set_read_rate(relay, Some(rate)),
            Self::SlowReader(subscriber, rate) => {
                // A small window makes the backlog build up in the relay instead of the socket.
                set_client_window(world, subscriber, 2_000);
                world.set_read_rate(subscriber, Some(rate));
            }
        }
    }

    pub fn repair(&self, world: &mut World) {
        match *self {
            Self::Crash(node) | Self::PowerLoss(node) | Self::Drain(node) | Self::Exit(node) => {
                world.restart_node(node)
            }
            Self::FlushedExit { publisher, crashing_relay, .. } => {
                world.restart_node(publisher);
                if let Some(relay) = crashing_relay.filter(|relay| !world.has_process(*relay)) {
                    world.restart_node(relay);
                }
            }
            Self::Pause(node) => world.resume_node(node),
            Self::ConnectionReset(_) | Self::CostChange(..) | Self::TokenRenewal(_) => {}
            Self::Cut([first, second]) => world.heal_link(first, second),
            Self::OneWayCut([sender, receiver]) => world.heal_direction(sender, receiver),
            Self::Partition(ref links) | Self::Isolation(ref links) => {
                links.iter().for_each(|ends| world.heal_link(ends[0], ends[1]))
            }
            Self::Throttle([first, second], _) => {
                world.update_link(first, second, |link| link.bytes_per_second = None)
            }
            Self::SlowRelay(relay, _) => world.set_read_rate(relay, None),
            Self::SlowReader(subscriber, _) => {
                set_client_window(world, subscriber, LinkConfig::default().window_bytes);
                world.set_read_rate(subscriber, None);
            }
        }
    }
}

fn set_client_window(world: &mut World, client: NodeId, window_bytes: usize) {
    for relay in world.iter_nodes() {
        world.update_link(client, relay, |link| link.window_bytes = window_bytes);
    }
}

pub(super) fn generate_faults(
    rng: &mut Rng,
    profile: Profile,
    topology: &Topology,
    duration: Duration,
) -> Vec<Action> {
    let fault_count = if profile == Profile::NoFaults { 0 } else { choose_item(rng, &[1, 2, 4, 10]) };
    let mut actions: Vec<Action> = Vec::new();
    while actions.len() < fault_count {
        let Some(fault) = draw_fault(rng, profile, topology, None) else { continue };
        let mut start = match actions.last() {
            // A second fault often hits the recovery from the first.
            Some(previous) if rng.u8(..3) == 0 => {
                previous.start + draw_scaled_duration(rng, &[0, 100, 1_200])
            }
            _ => draw_duration(rng, duration),
        };
        let mut fault_duration = draw_scaled_duration(rng, &[20, 1_000, 3_000, 3_000, 16_000]);
        if profile == Profile::ShortFaults {
            let burst_start = BURST_PERIOD * start.div_duration_f64(BURST_PERIOD) as u32;
            if start >= burst_start + BURST_DURATION {
                start = burst_start + draw_duration(rng, BURST_DURATION);
            }
            fault_duration = fault_duration.min(burst_start + BURST_DURATION - start);
        } else if rng.u8(..if profile == Profile::Overload { 2 } else { 6 }) == 0 {
            fault_duration += millis(9_000);
        }
        // The capacity of a throttled link may change before its repair.
        if let Fault::Throttle(ends, _) = fault {
            for _ in 0..choose_item(rng, &[0, 0, 1, 3]) {
                let (delay, step) = (
                    draw_duration(rng, fault_duration),
                    Fault::Throttle(ends, choose_item(rng, &SLOW_RATES)),
                );
                actions.push(Action {
                    start: start + delay,
                    duration: Some(fault_duration - delay),
                    kind: ActionKind::Fault(step),
                });
            }
        }
        actions.push(Action { start, duration: Some(fault_duration), kind: ActionKind::Fault(fault) });
    }
    actions.sort_by_key(|action| action.start);
    actions
}

/// Draws a fault of `kind`, or of any kind. Returns `None` if `profile` does not allow it.
pub(super) fn draw_fault(
    rng: &mut Rng,
    profile: Profile,
    topology: &Topology,
    kind: Option<u8>,
) -> Option<Fault> {
    let relay = NodeId(rng.usize(..topology.relay_count));
    let node = if rng.u8(..3) == 0 { NodeId(rng.usize(..topology.nodes.len())) } else { relay };
    let publisher = choose_item(rng, &topology.list_publishers());
    let subscriber = choose_item(rng, &topology.list_nodes(&[Role::Subscriber]));
    let link = choose_item(rng, &topology.links);
    let mut ends = link.nodes;
    rng.shuffle(&mut ends);
    let may_disconnect = profile != Profile::LivePath;
    let is_node_allowed =
        |node: NodeId| may_disconnect || (topology.backbone_count..topology.relay_count).contains(&node.0);
    let is_link_allowed = may_disconnect || !link.is_backbone;
    let first_kind = if profile == Profile::Overload && rng.u8(..3) > 0 { FIRST_SLOW_KIND } else { 0 };
    match kind.unwrap_or_else(|| rng.u8(first_kind..20)) {
        0 | 1 => is_node_allowed(node).then_some(Fault::Crash(node)),
        2 => is_node_allowed(node).then_some(Fault::PowerLoss(node)),
        3 => is_node_allowed(relay).then_some(Fault::Drain(relay)),
        4 => is_node_allowed(node).then_some(Fault::Pause(node)),
        5 => is_link_allowed.then_some(Fault::ConnectionReset(ends)),
        6 | 7 => is_link_allowed.then_some(Fault::Cut(ends)),
        8 => is_link_allowed.then_some(Fault::OneWayCut(ends)),
        9 => {
            let sides: Vec<bool> = topology.nodes.iter().map(|_| rng.bool()).collect();
            let links = topology.links.iter().map(|link| link.nodes);
            may_disconnect.then(|| {
                Fault::Partition(links.filter(|ends| sides[ends[0].0] != sides[ends[1].0]).collect())
            })
        }
        10 => (link.nodes[0].0 < topology.relay_count).then(|| Fault::CostChange(ends, rng.u32(1..100))),
        11 => may_disconnect.then_some(Fault::Exit(publisher)),
        12 => Some(Fault::TokenRenewal(subscriber)),
        13 | 14 => may_disconnect.then(|| Fault::FlushedExit {
            publisher,
            ends_tracks: rng.bool(),
            crashing_relay: rng.bool().then(|| topology.get_first_relay(publisher)),
        }),
        15 | 16 => {
            let first_relay = topology.get_first_relay(choose_item(rng, &[publisher, subscriber]));
            let relays = [first_relay, if rng.bool() { first_relay } else { relay }];
            let links = topology.links.iter().map(|link| link.nodes).filter(|ends| {
                ends[0].0 < topology.relay_count && relays.contains(&ends[0]) != relays.contains(&ends[1])
            });
            relays.into_iter().all(is_node_allowed).then(|| Fault::Isolation(links.collect()))
        }
        FIRST_SLOW_KIND => {
            profile.allows_loss().then(|| Fault::Throttle(ends, choose_item(rng, &SLOW_RATES)))
        }
        18 => profile.allows_loss().then(|| Fault::SlowRelay(relay, choose_item(rng, &SLOW_RATES))),
        _ => may_disconnect.then(|| Fault::SlowReader(subscriber, choose_item(rng, &[0, 3_000, 20_000]))),
    }
}
