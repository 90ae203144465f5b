//! The phases of a random run: start, actions, recovery, final edits and teardown.

use std::time::Duration;

use super::node::Role;
use super::topology::LINK_BYTES_PER_SECOND;
use super::{Action, ActionKind, Fault, Profile, Scenario};
use crate::oracle::mesh::{self, Gauges};
use crate::oracle::{STOP_BOUND, ensure, is_within};
use crate::{CheckResult, NodeId, Simulation, millis, seconds};

/// Time for relays to connect and to close duplicate sessions.
const STARTUP_TIME: Duration = seconds(2);
/// Time from the last repair until the mesh must be stable: a close timeout, a dial timeout, a
/// redial delay, readiness and convergence.
const RECOVERY_TIME: Duration = seconds(6);
/// Exceeds the lifetime of any state: retention, claims and the distance of a lost origin.
const RELEASE_TIMEOUT: Duration = seconds(200);

impl Scenario {
    /// Runs the scenario on a new `simulation`, up to the first violation.
    pub fn run(&self, simulation: &mut Simulation) -> CheckResult {
        simulation.oracle.conditions.allows_loss = self.profile.allows_loss();
        simulation.oracle.conditions.propagation_bound = self.topology.get_propagation_bound();
        simulation.oracle.conditions.path_delay = self.topology.get_path_delay();
        simulation.oracle.conditions.sufficient_bytes_per_second = self.compute_sufficient_rate();
        if self.profile == Profile::NoFaults {
            simulation.world.enable_duplicate_detection(simulation.oracle.conditions.retention);
        }
        if let worker_count @ 1.. = self.worker_count {
            simulation.world.set_worker_config(crate::WorkerConfig {
                worker_count,
                max_wake_delay: millis(1),
                pins_sessions: false,
            });
        }
        let relay_gauges = self.start_relays(simulation)?;
        self.add_nodes(simulation, self.topology.relay_count..self.topology.nodes.len());
        simulation.oracle.set_traffic_checks(true);
        run_actions(simulation, &self.actions)?;

        simulation.world.log_line(format_args!("== recovery"));
        let is_stable = simulation.oracle.conditions.stable_since.is_some();
        simulation.end_faults(if is_stable { Duration::ZERO } else { RECOVERY_TIME })?;
        wait_for_reports(simulation)?;
        check_mesh_at_rest(simulation)?;

        simulation.world.log_line(format_args!("== final edits"));
        run_actions(simulation, &self.final_edits)?;
        simulation.run_for(STOP_BOUND)?;
        mesh::check_interest_is_minimal(&simulation.world)?;
        simulation.run_for(self.topology.get_propagation_bound().saturating_sub(millis(1500)))?;
        check_mesh_at_rest(simulation)?;

        simulation.world.log_line(format_args!("== teardown"));
        self.stop_traffic(simulation)?;
        simulation.oracle.set_traffic_checks(false);
        self.check_duplicate_bytes(simulation)?;
        self.check_state_is_released(simulation, &relay_gauges)
    }

    /// Returns the bytes per second that carry the largest frame and the announcement of every track in 30 ms.
    fn compute_sufficient_rate(&self) -> u64 {
        const CONTROL_BYTES: usize = 400;
        let byte_counts = self.actions.iter().map(|action| match action.kind {
            ActionKind::Publish { pattern, .. } => {
                pattern.frame_bytes.max(pattern.keyframe_bytes) + CONTROL_BYTES
            }
            _ => 0,
        });
        LINK_BYTES_PER_SECOND.min(33 * (byte_counts.sum::<usize>() + CONTROL_BYTES) as u64)
    }

    /// Starts the relays, and returns their gauges when they are connected and idle.
    fn start_relays(&self, simulation: &mut Simulation) -> Result<Gauges, crate::Violation> {
        simulation.world.log_line(format_args!("== seed {}, profile {}", self.seed, self.profile));
        self.add_nodes(simulation, 0..self.topology.relay_count);
        simulation.run_for(STARTUP_TIME)?;
        let gauges = mesh::read_gauges(&simulation.world, simulation.world.iter_nodes());
        if self.is_cold_start {
            simulation.begin_faults();
            simulation.world.iter_nodes().for_each(|relay| simulation.world.restart_node(relay));
        }
        Ok(gauges)
    }

    fn add_nodes(&self, simulation: &mut Simulation, indices: std::ops::Range<usize>) {
        let world = &mut simulation.world;
        for node in &self.topology.nodes[indices.clone()] {
            world.add_node(node.build_config());
            world.log_line(format_args!("{node:?}"));
        }
        for link in self.topology.links.iter().filter(|link| indices.contains(&link.nodes[0].0)) {
            world.add_link(link.nodes[0], link.nodes[1], link.config);
            let [dialler, listener] = link.nodes.map(|node| world.get_name(node));
            world.log_line(format_args!("{dialler} dials {listener} {:?}", link.config));
        }
    }

    /// Ends the tracks and removes all interest, in an order that depends on the seed.
    fn stop_traffic(&self, simulation: &mut Simulation) -> CheckResult {
        let bound = self.topology.get_propagation_bound();
        if self.seed.is_multiple_of(2) {
            simulation.stop_sources();
            simulation.run_for(bound)?;
            simulation.end_all_tracks();
            simulation.run_for(bound)?;
            wait_for_reports(simulation)?;
        }
        for client in self.topology.list_nodes(&[Role::Subscriber, Role::Watcher]) {
            simulation.set_interest(client, &[]);
        }
        simulation.run_for(STOP_BOUND)?;
        mesh::check_interest_is_minimal(&simulation.world)?;
        let frame_count = simulation.world.sum_relay_counter("frames_sent");
        simulation.run_for(millis(500))?;
        let late_count = simulation.world.sum_relay_counter("frames_sent") - frame_count;
        ensure!(late_count == 0, "sends do not stop", "relays sent {late_count} frames without a subscriber");
        simulation.end_all_tracks();
        Ok(())
    }

    /// P6.
    fn check_duplicate_bytes(&self, simulation: &Simulation) -> CheckResult {
        if self.profile == Profile::NoFaults && simulation.world.sum_relay_counter("upstream_changes") == 0 {
            let byte_count = simulation.world.get_duplicate_bytes();
            ensure!(byte_count == 0, "duplicate bytes", "relays received {byte_count} bytes twice");
        }
        Ok(())
    }

    fn check_state_is_released(&self, simulation: &mut Simulation, relay_gauges: &Gauges) -> CheckResult {
        let clients = (self.topology.relay_count..self.topology.nodes.len()).map(NodeId);
        let mut client_gauges = mesh::read_gauges(&simulation.world, clients.clone());
        for (client, gauges) in &mut client_gauges {
            let session_count =
                self.topology.links.iter().filter(|link| link.nodes[0] == *client).count() as u64;
            let is_publisher = self.topology.nodes[client.0].role == Role::Publisher;
            // An idle client has only its sessions, and a publisher the standing interest of each relay.
            for (name, value) in gauges {
                let is_per_session =
                    *name == "relay_sessions" || *name == "outbound_prefixes" && is_publisher;
                *value = if is_per_session { session_count } else { 0 };
            }
        }
        simulation
            .wait_until(seconds(5), RELEASE_TIMEOUT, |world| mesh::check_gauges(world, &client_gauges))?;
        clients.for_each(|client| simulation.world.shut_down_node(client));
        simulation.wait_until(seconds(5), RELEASE_TIMEOUT, |world| mesh::check_gauges(world, relay_gauges))
    }
}

/// Ended routes expire and upstreams move to cheaper paths for some time after the last action, so
/// a message may be in flight at any one instant. Disagreement that lasts is a violation.
fn check_mesh_at_rest(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_until(millis(50), seconds(3), mesh::check_agreement)
}

/// Keeps the interest until each stopped epoch is named (P4), and each switch has ended.
/// The oracle fails the run at the deadline for that.
fn wait_for_reports(simulation: &mut Simulation) -> CheckResult {
    while simulation.oracle.has_unreported_epochs(&simulation.world)
        || simulation.oracle.has_pending_switches()
    {
        simulation.run_for(seconds(1))?;
    }
    Ok(())
}

fn run_actions(simulation: &mut Simulation, actions: &[Action]) -> CheckResult {
    let origin_time = simulation.world.now();
    let mut steps = Vec::new();
    for (index, action) in actions.iter().enumerate() {
        steps.push((origin_time + action.start, index, false));
        steps.extend(action.duration.map(|duration| (origin_time + action.start + duration, index, true)));
    }
    steps.sort();
    let mut tracks = vec![None; actions.len()];
    // A paused publisher ends its tracks when it resumes.
    let mut ending_tracks = Vec::new();
    for (time, index, is_end) in steps {
        if time > simulation.world.now() {
            simulation.run_until(time)?;
        }
        let world = &mut simulation.world;
        world.start_added_nodes();
        if let ActionKind::Fault(_) = actions[index].kind {
            simulation.oracle.prepare_for_fault(world);
        }
        match &actions[index].kind {
            ActionKind::Fault(fault) if is_end => {
                if let Fault::FlushedExit { publisher, .. } = fault {
                    simulation.crashes_after_flush.remove(publisher);
                }
                fault.repair(world);
            }
            ActionKind::Fault(fault) => {
                world.log_line(format_args!("== {fault:?} for {:?}", actions[index].duration));
                fault.inject(world, actions[index].duration.unwrap_or_default());
                simulation.begin_faults();
                if let Fault::FlushedExit { publisher, ends_tracks, crashing_relay } = *fault
                    && simulation.world.is_running(publisher)
                {
                    simulation.stop_writing(publisher, ends_tracks);
                    simulation.crashes_after_flush.extend(crashing_relay.map(|relay| (publisher, relay)));
                }
            }
            ActionKind::Freeze { publisher } => {
                world.log_line(format_args!("== {} is frozen: {}", world.get_name(*publisher), !is_end));
                simulation.set_frozen(*publisher, !is_end);
            }
            ActionKind::Publish { publisher, .. } if is_end => {
                ending_tracks.extend(tracks[index].map(|track| (*publisher, track)));
            }
            ActionKind::Publish { publisher, path, pattern } if world.is_running(*publisher) => {
                tracks[index] = Some(simulation.publish_track(*publisher, path, *pattern));
            }
            ActionKind::Edit { client, prefixes } if world.is_running(*client) => {
                simulation.set_interest(*client, &Vec::from_iter(prefixes.iter().map(String::as_str)));
            }
            ActionKind::Switch { client, from_index, targets } if world.is_running(*client) => {
                let prefixes = simulation.oracle.get_requested_prefixes(*client);
                let from = prefixes.iter().cycle().nth(*from_index).map_or("/", String::as_str);
                let is_outside = |path: &&String| !prefixes.iter().any(|prefix| is_within(path, prefix));
                let to = targets.iter().find(is_outside).or(targets.last()).map_or("/", String::as_str);
                simulation.switch_track(*client, from, to);
            }
            ActionKind::Toggle { client, prefix } if world.is_running(*client) => {
                let mut prefixes = simulation.oracle.get_requested_prefixes(*client);
                if !prefixes.remove(prefix) {
                    prefixes.insert(prefix.clone());
                }
                simulation.set_interest(*client, &Vec::from_iter(prefixes.iter().map(String::as_str)));
            }
            ActionKind::Publish { .. }
            | ActionKind::Edit { .. }
            | ActionKind::Switch { .. }
            | ActionKind::Toggle { .. } => {}
        }
        simulation.check_observations()?;
        ending_tracks.retain(|(publisher, track)| {
            let is_running = simulation.world.is_running(*publisher);
            if is_running {
                simulation.end_track(*track);
            }
            !is_running
        });
    }
    Ok(())
}
