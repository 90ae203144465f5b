//! Moving interest away from paths that lag, and back (R9, `journal/load-aware-routing.md`).

mod capacities;
mod health;
mod history;
mod kept_sources;
mod lag_reports;
mod load;
mod migration;
mod paused_paths;
mod probe_batch;
mod probes;
mod reports;
mod sample;
mod shedding;
mod slow_host;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::capacities::Capacities;
use self::health::is_short_of_cpu;
use self::history::History;
use self::kept_sources::KeptSources;
use self::migration::{LoadMigration, PENALTY_DELAY};
use self::paused_paths::PausedPaths;
use self::probe_batch::ProbeBatch;
pub(super) use self::sample::{Measurement, Samples};
use self::shedding::REMOTE_SHORTAGE_DELAY;
use self::slow_host::HostMonitor;
use crate::context::Context;
use crate::node::Node;
use crate::prober::Prober;
use crate::relay::role::Relay;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;

use crate::{OriginId, SessionId, Timestamp};

/// A return that fails costs two moves, so at steady load an interest moves at most once a minute.
const RETURN_DELAY: Duration = Duration::from_secs(120);
/// The shares of a split origin return one at a time, so that a full path lags before all have.
const RETURN_STEP: Duration = Duration::from_secs(2);
/// How often a migration looks for paths that have become feasible.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct Balancer {
    /// When each origin with a secondary upstream or a penalty takes its next step back to the cheapest path.
    return_times: BTreeMap<OriginId, Timestamp>,
    histories: BTreeMap<SessionId, History>,
    /// Those that wait for more paths, until their session's next sample.
    migrations: BTreeMap<SessionId, LoadMigration>,
    probers: BTreeMap<SessionId, Prober>,
    kept_sources: KeptSources,
    /// Until when this relay reports its uplink as full.
    uplink_full_until: Timestamp,
    capacities: Capacities,
    paused_paths: PausedPaths,
    probe_batch: ProbeBatch,
    /// As of the last heartbeat.
    has_saturated_upstreams: bool,
    is_shortage_widespread: bool,
    client_reports: health::ClientReports,
    /// The fraction of an origin that is still to leave an upstream which is behind.
    leaving_count: f64,
    pub host_monitor: HostMonitor,
    rng: fastrand::Rng,
}

impl Balancer {
    pub fn new(seed: u64) -> Self {
        let (return_times, histories, migrations, probers, uplink_full_until, capacities) =
            Default::default();
        Self {
            has_saturated_upstreams: false,
            is_shortage_widespread: false,
            client_reports: Default::default(),
            kept_sources: KeptSources::default(),
            return_times,
            histories,
            migrations,
            probers,
            uplink_full_until,
            capacities,
            paused_paths: PausedPaths::default(),
            probe_batch: ProbeBatch::default(),
            leaving_count: fastrand::Rng::with_seed(!seed).f64(),
            host_monitor: HostMonitor::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn count_detours(&self) -> usize {
        self.return_times.len()
    }

    /// Returns whether `session` has not lagged recently, although it has had the time to.
    fn is_idle(&self, now: Timestamp, session: SessionId) -> bool {
        !self.capacities.has_recent_migration(now, session)
            && self.histories.get(&session).is_none_or(|history| now >= history.idle_at)
    }

    fn postpone_return(&mut self, now: Timestamp, origin: OriginId) {
        self.return_times.insert(origin, now + RETURN_DELAY.mul_f64(1.0 + self.rng.f64() / 4.0));
    }
}

impl Relay {
    pub fn forget_session_load(&mut self, context: &mut Context, session: SessionId) {
        context.reactions.remove_session(session.into());
        self.forwarder.get_samples_mut().remove(session.into());
        self.balancer.histories.remove(&session);
        self.balancer.migrations.remove(&session);
        self.balancer.probers.remove(&session);
        self.balancer.host_monitor.remove_session(session);
        self.balancer.capacities.remove(session);
        self.balancer.paused_paths.remove_session(session.into());
    }

    /// Handles [`Timer::Balance`].
    pub fn balance_load(&mut self, node: &mut Node) {
        let now = node.now();
        let due_samples = self.forwarder.get_samples().iter_deadlines().filter(|entry| entry.0 <= now);
        for (_, slot) in Vec::from_iter(due_samples) {
            self.finish_sample(node, slot);
            if !node.context.budget.has_capacity() {
                break;
            }
        }
        let mut migrations = std::mem::take(&mut self.balancer.migrations);
        migrations.retain(|_, migration| self.migrate_load(node, migration));
        self.balancer.migrations = migrations;
        for (origin, _) in Vec::from_iter(self.balancer.return_times.extract_if(.., |_, time| *time <= now)) {
            self.return_interest(&mut node.context, origin);
        }
        let retry_time = (!self.balancer.migrations.is_empty()).then_some(now + RETRY_INTERVAL);
        let sample_deadlines = self.forwarder.get_samples().iter_deadlines().map(|entry| entry.0);
        let deadline =
            self.balancer.return_times.values().copied().chain(sample_deadlines).chain(retry_time).min();
        node.context.timer_table.set(Timer::Balance, deadline.unwrap_or(Timestamp::MAX));
        self.apply_routing_events(node);
    }

    fn finish_sample(&mut self, Node { context, sessions, .. }: &mut Node, slot: Slot) {
        let (now, balancer) = (context.now, &mut self.balancer);
        // A closed session keeps its timers while its tables are freed in slices.
        let Some(session) = sessions.get(slot).map(|session| session.id) else {
            return self.forwarder.get_samples_mut().remove(slot);
        };
        balancer.migrations.remove(&session);
        let history = balancer.histories.entry(session).or_default();
        // A failed session is replaced anyway.
        let Some(measurement) = self.forwarder.finish_sample(now, slot).filter(|_| sessions[slot].is_usable)
        else {
            return history.end_samples();
        };
        if is_short_of_cpu(context) {
            history.discard_samples();
            self.forwarder.get_samples_mut().remove(slot);
            return self.report_lag(context, slot, &measurement);
        }
        let load = balancer.capacities.measure_load(
            context,
            self.forwarder.get_inbound_state(),
            session,
            &measurement,
        );
        // The rest of the queue of a session that has lost its demand does not show its capacity.
        if load.is_empty() {
            history.end_samples();
            return self.forwarder.get_samples_mut().remove(slot);
        }
        let peer_health = sessions[slot].peer_health;
        let (condition, affects_all_origins) = (
            history.add_sample(now, &load, peer_health),
            measurement.affects_all_origins || peer_health.is_short_of_cpu,
        );
        context.reactions.record_shortage(now, slot, peer_health.find_shortage());
        // A shortage further upstream does not explain a queue on this link.
        let shortage_distance = context
            .reactions
            .find_shortage(slot)
            .filter(|distance| *distance == 0 || !measurement.has_link_queue);
        let is_behind = shortage_distance.is_some();
        // The relays next to a shortage go first.
        let is_step_due = condition.zip(shortage_distance).is_some_and(|(condition, distance)| {
            (distance == 0 || condition.duration >= REMOTE_SHORTAGE_DELAY) && history.try_start_step(now)
        });
        self.report_lag(context, slot, &measurement);
        if !is_behind && measurement.has_queue && load.get_spare_rate() < 0 {
            self.probe_batch_paths(context, session, &load);
        }
        if let Some(condition) = condition {
            self.balancer.probers.entry(session).or_default().record_overload(now);
            self.select_kept_sources(context, session, &load, condition);
        }
        let migration = condition.map(|condition| LoadMigration {
            source: session,
            condition,
            load,
            affects_all_origins,
        });
        if let Some(migration) = migration.as_ref().filter(|_| is_step_due) {
            self.shed_load(context, sessions, migration, &measurement);
        }
        if !is_behind && (condition.is_some() || measurement.has_queue) {
            self.balancer.capacities.record_measurement(now, session, measurement);
        }
        let Some(migration @ LoadMigration { condition, .. }) = migration else { return };
        // By then a move to another neighbour would have ended it.
        let report_delay = if is_behind { REMOTE_SHORTAGE_DELAY } else { PENALTY_DELAY / 2 };
        if condition.is_overloaded && condition.duration >= report_delay {
            // Its clients need not move for an origin that this relay can move itself.
            let mut origins = BTreeSet::from_iter(migration.load.list_origins());
            origins.retain(|origin| {
                !is_behind || self.find_other_upstream(context, sessions, *origin, session).is_none()
            });
            self.report_overload(context, slot, &migration.load, &origins);
        }
        if !is_behind {
            self.balancer.migrations.insert(session, migration);
        }
    }

    /// Takes one step back toward the cheapest path. The penalty goes last, because it makes the other paths feasible.
    fn return_interest(&mut self, context: &mut Context, origin: OriginId) {
        let is_full = |session: SessionId| {
            self.forwarder.get_samples().is_lagging(session.into())
                || context.reactions.is_behind(session.into())
        };
        let must_wait = is_short_of_cpu(context)
            || matches!(self.router.get_upstream(origin), Upstream::Session(session) if is_full(session));
        context.statistics.add(Counter::LoadReturns, (!must_wait).into());
        if must_wait || self.forwarder.return_share(context, &self.router, origin) {
            self.balancer.return_times.insert(origin, context.now + RETURN_STEP);
        } else {
            self.router.set_penalty(context.now, origin, false);
        }
    }
}
