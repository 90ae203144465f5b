//! Moving interest away from paths that lag, and back (R9, `journal/load-aware-routing.md`).

mod capacities;
mod history;
mod lag_reports;
mod load;
mod relief;
mod reports;
mod sample;

use std::collections::BTreeMap;
use std::time::Duration;

use self::capacities::{Capacities, Policy};
use self::history::{Condition, History};
use self::relief::{PENALTY_DELAY, Relief};
pub(super) use self::sample::{Measurement, Samples};
use crate::context::Context;
use crate::node::Node;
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
/// How often an overloaded session looks for paths that have become feasible.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// For this long after a move, a bottleneck upstream may still spend capacity on the tracks that have left.
const DRAIN_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct Balancer {
    /// When each origin with a secondary upstream or a penalty takes its next step back to the cheapest path.
    return_times: BTreeMap<OriginId, Timestamp>,
    histories: BTreeMap<SessionId, History>,
    reliefs: BTreeMap<SessionId, Relief>,
    capacities: Capacities,
    rng: fastrand::Rng,
}

impl Balancer {
    pub fn new(seed: u64) -> Self {
        let (return_times, histories, reliefs, capacities) = Default::default();
        Self { return_times, histories, reliefs, capacities, rng: fastrand::Rng::with_seed(seed) }
    }

    pub fn count_detours(&self) -> usize {
        self.return_times.len()
    }

    /// Returns whether `session` has not lagged recently, although it has had the time to.
    fn is_idle(&self, now: Timestamp, session: SessionId) -> bool {
        !self.capacities.is_on_trial(now, session)
            && !self.histories.get(&session).is_some_and(|history| history.has_recent_lag(now))
    }

    fn postpone_return(&mut self, now: Timestamp, origin: OriginId) {
        self.return_times.insert(origin, now + RETURN_DELAY.mul_f64(1.0 + self.rng.f64() / 4.0));
    }
}

/// Returns whether the relay has been neither short of CPU nor paused during the last sample.
fn is_healthy(context: &Context) -> bool {
    context.local_health.is_healthy_since(context.now.saturating_sub(sample::SAMPLE_DURATION))
}

impl Relay {
    pub fn forget_session_load(&mut self, session: SessionId) {
        self.forwarder.get_samples_mut().remove(session.into());
        self.balancer.histories.remove(&session);
        self.balancer.reliefs.remove(&session);
        self.balancer.capacities.remove(session);
    }

    /// Records that a neighbour was silent from `start` until now.
    pub fn record_stall(&mut self, context: &mut Context, session: SessionId, start: Timestamp) {
        if context.local_health.is_healthy_since(start)
            && self.balancer.histories.entry(session).or_default().add_stall(start..context.now)
        {
            self.forwarder.get_samples_mut().mark_stalling(context, session.into());
        }
    }

    /// Handles [`Timer::Balance`].
    pub fn balance_load(&mut self, node: &mut Node) {
        let now = node.now();
        let due_samples = self.forwarder.get_samples().iter_deadlines().filter(|entry| entry.0 <= now);
        Vec::from_iter(due_samples).into_iter().for_each(|(_, slot)| self.finish_sample(node, slot));
        let mut reliefs = std::mem::take(&mut self.balancer.reliefs);
        reliefs.retain(|session, relief| self.relieve_session(node, *session, relief));
        self.balancer.reliefs = reliefs;
        for (origin, _) in Vec::from_iter(self.balancer.return_times.extract_if(.., |_, time| *time <= now)) {
            self.return_interest(node, origin);
        }
        let retry_time = (!self.balancer.reliefs.is_empty()).then_some(now + RETRY_INTERVAL);
        let deadlines = self.balancer.return_times.values().copied().chain(retry_time);
        let deadline =
            deadlines.chain(self.forwarder.get_samples().iter_deadlines().map(|entry| entry.0)).min();
        node.context.timer_table.set(Timer::Balance, deadline.unwrap_or(Timestamp::MAX));
        self.apply_routing_events(node);
    }

    fn finish_sample(&mut self, node: &mut Node, slot: Slot) {
        let now = node.now();
        // A closed session keeps its timers while its tables are freed in slices.
        let Some(session) = node.sessions.get(slot).map(|session| session.id) else { return };
        let (measurement, previous) =
            (self.forwarder.finish_sample(now, slot), self.balancer.reliefs.remove(&session));
        let history = self.balancer.histories.entry(session).or_default();
        // A failed session is replaced anyway.
        let Some(mut measurement) = measurement.filter(|_| node.sessions[slot].is_usable) else {
            return history.end_samples();
        };
        if !is_healthy(&node.context) {
            self.balancer.histories.remove(&session);
            self.forwarder.get_samples_mut().remove(slot);
            return self.report_lag(&mut node.context, slot, &measurement);
        }
        let is_lower_bound =
            !measurement.has_queue && !self.balancer.capacities.is_unlimited(now, session, Policy::Unlimited);
        if is_lower_bound || history.relieved_at.is_some_and(|time| now < time + DRAIN_DURATION) {
            measurement.capacity = measurement.capacity.max(self.balancer.capacities.get_capacity(session));
        }
        let load = self.balancer.capacities.measure_load(
            &mut node.context,
            self.forwarder.get_supply(),
            session,
            &measurement,
        );
        if let Some(condition) = history.add_sample(now, &load, measurement.is_stalling) {
            let started_at = previous
                .filter(|relief| relief.condition == condition)
                .map_or(now, |relief| relief.started_at);
            // By then a move to another neighbour would have ended it.
            if condition == Condition::Overloaded && now >= started_at + PENALTY_DELAY / 2 {
                self.report_overload(&mut node.context, slot, &load);
            }
            let affects_all_origins = measurement.affects_all_origins;
            self.balancer
                .reliefs
                .insert(session, Relief { condition, started_at, load, affects_all_origins });
        }
        self.report_lag(&mut node.context, slot, &measurement);
        if self.balancer.reliefs.contains_key(&session) || measurement.has_queue {
            self.balancer.capacities.record_measurement(now, session, measurement);
        }
    }

    /// Takes one step back toward the cheapest path. The penalty goes last, because it makes the other paths feasible.
    fn return_interest(&mut self, node: &mut Node, origin: OriginId) {
        let is_lagging = !is_healthy(&node.context)
            || matches!(self.router.get_upstream(origin), Upstream::Session(session) if self.forwarder.get_samples().is_lagging(session.into()));
        node.context.statistics.add(Counter::LoadReturns, (!is_lagging).into());
        if is_lagging || self.forwarder.return_share(&mut node.context, &self.router, origin) {
            self.balancer.return_times.insert(origin, node.now() + RETURN_STEP);
        } else {
            self.router.set_penalty(node.now(), origin, false);
        }
    }
}
