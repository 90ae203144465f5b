//! Checks of what the nodes report through their status snapshots (P3, P6, D1).

use std::collections::BTreeMap;

use trackmesh_proto::status::{DirectionStatus, SessionStatus};

use super::{CheckResult, Violation, is_within};
use crate::{NodeConfig, NodeId, World};

/// The gauges of some nodes at one time.
pub type Gauges = BTreeMap<NodeId, BTreeMap<&'static str, u64>>;

/// On a mesh at rest, checks that every link between relays has one session, and
/// that both ends of each session agree on interest and routes (P3).
pub fn check_agreement(world: &World) -> CheckResult {
    let sessions: Vec<Vec<SessionStatus>> =
        world.iter_nodes().map(|node| world.list_sessions(node)).collect();
    for [dialler, listener] in world.iter_links() {
        if dialler != listener
            && [dialler, listener].iter().all(|end| world.is_relay(*end) && world.is_running(*end))
        {
            let (name, peer) = (world.get_name(dialler), world.get_name(listener));
            let session_count = sessions[dialler.0].iter().filter(|status| status.peer == peer).count();
            ensure!(session_count == 1, "wrong session count", "{name} has {session_count} with {peer}");
        }
    }
    for ends in world.iter_connections() {
        let statuses =
            ends.map(|(node, session)| sessions[node.0].iter().find(|status| status.id == session.0));
        let [Some(first), Some(second)] = statuses else { continue };
        for (requester, responder) in [(first, second), (second, first)] {
            ensure!(
                requester.is_usable,
                "healthy session is unusable",
                "{} to {}",
                responder.peer,
                requester.peer
            );
            let directions = [
                (&requester.inbound, &responder.outbound),
                (&requester.watch_inbound, &responder.watch_outbound),
            ];
            for (inbound, outbound) in directions {
                let [inbound, outbound] = [inbound, outbound].map(get_shared_state);
                let (requester, responder) = (&responder.peer, &requester.peer);
                ensure!(
                    inbound == outbound,
                    "session ends disagree",
                    "{requester} has {inbound:?}, {responder} has {outbound:?}"
                );
            }
        }
    }
    Ok(())
}

fn get_shared_state(direction: &DirectionStatus) -> impl PartialEq + std::fmt::Debug {
    (&direction.interest, direction.route_count, &direction.route_digest)
}

pub(super) fn list_relay_sessions(world: &World) -> Vec<(NodeId, SessionStatus)> {
    let relays = world.iter_relays();
    relays
        .flat_map(|relay| world.list_sessions(relay).into_iter().map(move |status| (relay, status)))
        .collect()
}

/// Checks that no relay asks another for a prefix that no client asks for (P3, P6). This must hold
/// 2 s after the last edit. An origin may also list the routes within its own claims, to find other sources.
pub fn check_interest_is_minimal(world: &World) -> CheckResult {
    let sessions = list_relay_sessions(world);
    let claims = Vec::from_iter(world.iter_relays().flat_map(|relay| world.list_local_claims(relay)));
    let directions: [fn(&SessionStatus) -> &DirectionStatus; 2] =
        [|status| &status.outbound, |status| &status.watch_outbound];
    for (get_direction, mut demand) in directions.into_iter().zip([Vec::new(), claims]) {
        let clients = sessions.iter().filter(|(_, status)| status.kind == "client");
        let entries = clients.flat_map(|(_, status)| &get_direction(status).interest);
        demand.extend(entries.map(|entry| entry.prefix.clone()));
        for (relay, status) in &sessions {
            for interest in &get_direction(status).interest {
                let is_needed = demand.iter().any(|prefix| is_within(&interest.prefix, prefix));
                let (requester, responder) = (&status.peer, world.get_name(*relay));
                ensure!(
                    is_needed,
                    "interest outlives its clients",
                    "{requester} asks {responder} for {interest:?}"
                );
            }
        }
    }
    Ok(())
}

/// Checks that each relay's cache is within its budget (D1).
pub fn check_cache_budgets(world: &World) -> CheckResult {
    for node in world.iter_nodes().filter(|node| world.has_process(*node)) {
        if let NodeConfig::Relay(config) = world.get_config(node) {
            let (byte_count, budget) =
                (world.get_metrics(node).gauges["cache_bytes"], config.limits.cache_bytes);
            ensure!(
                byte_count <= budget as u64,
                "cache exceeds its budget",
                "{} holds {byte_count} of {budget} bytes",
                config.id
            );
        }
    }
    Ok(())
}

pub fn read_gauges(world: &World, nodes: impl IntoIterator<Item = NodeId>) -> Gauges {
    nodes.into_iter().map(|node| (node, world.get_metrics(node).gauges)).collect()
}

/// Checks that every gauge has the value that it has in `baseline`.
pub fn check_gauges(world: &World, baseline: &Gauges) -> CheckResult {
    for (node, expected) in baseline {
        let gauges = world.get_metrics(*node).gauges;
        if let Some((name, value)) = gauges.iter().find(|(name, value)| expected[*name] != **value) {
            let detail = format!("`{name}` is {value}, expected {}", expected[name]);
            return Err(Violation { kind: format!("gauge {name} leaks"), detail }.add_context(world, *node));
        }
    }
    Ok(())
}
