//! P3 and P6 while faults are in force: a fault excuses only the prefixes and the relays that it affects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_proto::status::SessionStatus;
use trackmesh_proto::{Epoch, Timestamp};

use super::mesh::list_relay_sessions;
use super::network::FAILOVER_TIME;
use super::{CheckResult, Context, is_within};
use crate::{NodeId, parse_path, seconds};

/// Sends for a removed prefix stop within this time (P3).
pub const STOP_BOUND: Duration = seconds(2);

#[derive(Default)]
struct RelaySample {
    duplicate_bytes: u64,
    /// Upstream changes, unusable sessions, closed sessions, and open sessions.
    path_counts: [u64; 4],
    /// When `path_counts` last changed, one of its links was slow, or another delayed the effects of a change.
    path_changed_at: Timestamp,
    route_change_count: u64,
    routes_changed_at: Timestamp,
}

/// Compares consecutive samples of every relay's status.
#[derive(Default)]
pub(super) struct TrafficMonitor {
    sampled_at: Timestamp,
    client_prefixes: BTreeMap<NodeId, BTreeSet<String>>,
    /// When each prefix was last requested by a client, or by a session on which no edit could arrive.
    demand_times: BTreeMap<String, Timestamp>,
    /// The prefixes that healthy sessions requested in the last sample.
    requested_prefixes: BTreeSet<String>,
    relays: BTreeMap<NodeId, RelaySample>,
    /// The sessions on which each publisher, by name, last had routes: the relay, the id and the relay's start.
    origin_sessions: BTreeMap<String, Vec<(NodeId, u64, Timestamp)>>,
    /// When a publisher last had routes on another session than before.
    origin_changed_at: Option<Timestamp>,
    /// The cached bytes of each unselected backup, on each relay that its publisher does not dial.
    backup_bytes: BTreeMap<(NodeId, Epoch), u64>,
}

impl TrafficMonitor {
    pub fn record_interest(&mut self, now: Timestamp, client: NodeId, prefixes: BTreeSet<String>) {
        let old_prefixes = self.client_prefixes.insert(client, prefixes).into_iter().flatten();
        self.demand_times.extend(old_prefixes.map(|prefix| (prefix, now)));
    }

    pub fn check_sample(&mut self, context: &Context) -> CheckResult {
        let sessions = list_relay_sessions(context.world);
        self.check_interest(context, &sessions)?;
        self.record_origins(context, &sessions);
        self.check_duplicates(context, &sessions)?;
        self.check_backups(context)?;
        self.sampled_at = context.now;
        Ok(())
    }

    /// Records the sessions on which publishers have routes.
    pub fn record_origins(&mut self, context: &Context, sessions: &[(NodeId, SessionStatus)]) {
        let Context { world, network, now, .. } = *context;
        let mut origin_sessions = BTreeMap::<_, Vec<_>>::new();
        for (relay, session) in sessions {
            if session.kind == "client" && session.inbound.route_count > 0 {
                let started_at =
                    network.iter_lifetimes(*relay, now..now).next().map_or(now, |lifetime| lifetime.start);
                origin_sessions
                    .entry(session.peer.clone())
                    .or_default()
                    .push((*relay, session.id, started_at));
            }
        }
        for (publisher, keys) in origin_sessions {
            let has_changed = match self.origin_sessions.insert(publisher.clone(), keys.clone()) {
                Some(old_keys) => old_keys != keys,
                // Its first origin may have stopped before any sample.
                None => world.iter_nodes().any(|node| {
                    world.get_name(node) == publisher && network.was_impaired([node; 2], self.sampled_at..now)
                }),
            };
            if has_changed {
                self.origin_changed_at = Some(now);
            }
        }
    }

    fn check_interest(&mut self, context: &Context, sessions: &[(NodeId, SessionStatus)]) -> CheckResult {
        let Context { world, network, now, .. } = *context;
        let healthy_sessions: BTreeSet<(NodeId, u64)> = world
            .iter_connections()
            .filter(|ends| !network.was_impaired(ends.map(|(node, _)| node), self.sampled_at..now))
            .flat_map(|ends| ends.map(|(node, session)| (node, session.0)))
            .collect();
        let mut requests = BTreeMap::new();
        for (relay, session) in sessions {
            let prefixes = session.outbound.interest.iter().map(|interest| interest.prefix.clone());
            if healthy_sessions.contains(&(*relay, session.id)) {
                requests.extend(prefixes.map(|prefix| (prefix, (&session.peer, *relay))));
            } else {
                self.demand_times.extend(prefixes.map(|prefix| (prefix, now)));
            }
        }
        self.demand_times.retain(|_, time| *time + STOP_BOUND >= now);
        for (prefix, (requester, relay)) in &requests {
            let mut demand = self.client_prefixes.values().flatten().chain(self.demand_times.keys());
            // Edits that a fault has delayed arrive together, and one sample may fall between two of them.
            ensure!(
                demand.any(|entry| is_within(prefix, entry)) || !self.requested_prefixes.contains(prefix),
                "interest outlives its clients",
                "at {now:?}, {requester} asks {} for {prefix}",
                world.get_name(*relay)
            );
        }
        self.requested_prefixes = requests.into_keys().collect();
        Ok(())
    }

    /// No record of an epoch crosses a link between relays while a healthy epoch of another source outranks it.
    fn check_backups(&mut self, context: &Context) -> CheckResult {
        let Context { world, history, network, now, .. } = *context;
        let old_bytes = std::mem::take(&mut self.backup_bytes);
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for backup in history.iter_publications().filter(|publication| publication.is_live()) {
            // While one higher rank stops or stalls, the origin cannot yet see which other one replaces it.
            let mut higher_epochs = history
                .iter_epochs(&backup.path)
                .filter(|main| main.outranks(backup) && main.stopped_at.is_none_or(|time| time > horizon));
            let is_unselected = higher_epochs.clone().any(|main| main.source != backup.source)
                && higher_epochs.all(|main| context.is_healthy(main, horizon));
            let is_remote =
                |relay: &NodeId| network.iter_relays(backup.publisher).all(|origin| origin != *relay);
            for relay in world.iter_relays().filter(|_| is_unselected).filter(is_remote) {
                let tracks = world.list_relay_tracks(relay, &parse_path(&backup.path));
                let Some(track) = tracks.iter().find(|track| track.epoch == backup.epoch.to_string()) else {
                    continue;
                };
                let (key, byte_count) = ((relay, backup.epoch), track.cached_bytes);
                ensure!(
                    old_bytes.get(&key).is_none_or(|old_count| byte_count <= *old_count),
                    "unselected backup is forwarded",
                    "at {now:?}, {} receives {} {:?}",
                    world.get_name(relay),
                    backup.path,
                    backup.epoch
                );
                self.backup_bytes.insert(key, byte_count);
            }
        }
        Ok(())
    }

    fn check_duplicates(&mut self, context: &Context, sessions: &[(NodeId, SessionStatus)]) -> CheckResult {
        let Context { world, network, now, .. } = *context;
        let settling_time = FAILOVER_TIME + context.conditions.propagation_bound;
        // A former origin forwards its backlog for as long as that takes.
        if let Some(time) = self.origin_changed_at.as_mut().filter(|time| **time + settling_time >= now)
            && context
                .history
                .iter_publications()
                .any(|epoch| network.was_slow([epoch.publisher; 2], self.sampled_at..now))
        {
            *time = now;
        }
        let mut duplicates = Vec::new();
        for relay in world.iter_relays() {
            let (metrics, sample) = (world.get_metrics(relay), self.relays.entry(relay).or_default());
            let get_value =
                |name| metrics.counters.get(name).or(metrics.gauges.get(name)).copied().unwrap_or(0);
            let path_counts = [
                get_value("upstream_changes"),
                get_value("sessions_unusable"),
                metrics.closes.values().sum(),
                get_value("relay_sessions") + get_value("client_sessions"),
            ];
            let is_delayed = network.was_slow([relay; 2], self.sampled_at..now)
                || sample.path_changed_at + settling_time >= now
                    && world
                        .iter_relays()
                        .any(|other| network.get_paths([other, relay]).has_slow_link(self.sampled_at..now));
            if std::mem::replace(&mut sample.path_counts, path_counts) != path_counts || is_delayed {
                sample.path_changed_at = now;
            }
            let own_sessions = sessions.iter().filter(|(node, _)| *node == relay);
            let change_count =
                own_sessions.map(|(_, session)| session.inbound.route_change_count).sum::<u64>()
                    + get_value("routes_announced");
            if std::mem::replace(&mut sample.route_change_count, change_count) != change_count {
                sample.routes_changed_at = now;
            }
            let byte_count = get_value("duplicate_bytes_received");
            if byte_count > std::mem::replace(&mut sample.duplicate_bytes, byte_count) {
                duplicates.push(relay);
            }
        }
        for relay in duplicates {
            // A change of origin is a path change for every relay. It reaches one when that next activates a route,
            // until it has freed its copy. The route of a held backup keeps that copy.
            let (sample, history) = (&self.relays[&relay], context.history);
            let has_backup = history.iter_publications().any(|epoch| {
                history.iter_epochs(&epoch.path).any(|other| {
                    other.epoch != epoch.epoch
                        && other.created_at >= epoch.created_at
                        && epoch.stopped_at.is_none_or(|time| other.created_at < time)
                })
            });
            let origin_changed_at = self.origin_changed_at.map(|time| {
                let freed_at = if has_backup { now } else { time + 2 * context.conditions.retention };
                sample.routes_changed_at.clamp(time, freed_at)
            });
            // A held backup first uses a new upstream when it is released. The counter includes the first choice of
            // an upstream for each origin, which is no change of path.
            let origins = self.origin_sessions.values().flatten().map(|(origin, ..)| *origin);
            let origin_count = BTreeSet::from_iter(origins.filter(|origin| *origin != relay)).len() as u64;
            let [upstream_change_count, ..] = sample.path_counts;
            let released_at =
                (has_backup && upstream_change_count > origin_count).then_some(sample.routes_changed_at);
            let changed_at =
                sample.path_changed_at.max(origin_changed_at.max(released_at).unwrap_or_default());
            let is_justified = changed_at + settling_time >= self.sampled_at;
            ensure!(
                is_justified,
                "duplicate bytes without a path change",
                "at {now:?}, {}",
                world.get_name(relay)
            );
        }
        Ok(())
    }
}
