//! Moving interest away from paths that lag, and back (R9, `journal/load-aware-routing.md`).

mod capacities;
mod load;
mod reports;
mod sample;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use self::capacities::Capacities;
use self::load::Load;
pub(super) use self::sample::Samples;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{InterestClass, OriginId, SessionId, Timestamp};

/// A return that fails costs two moves, so at steady load an interest moves at most once a minute.
const RETURN_DELAY: Duration = Duration::from_secs(120);
/// The shares of a split origin return one at a time, so that a full path lags before all have.
const RETURN_STEP: Duration = Duration::from_secs(2);
/// How often an overloaded session looks for paths that have become feasible.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Seqno requests and penalties reach other relays, so one sample causes them for few origins.
const MAX_SEARCHED_ORIGINS: usize = 16;
/// A keyframe on a link that is not full waits for less.
const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(350);
/// The part of a full path's capacity that stays in use. The rest drains its queue.
const TARGET_UTILISATION: f64 = 0.85;
/// After a move, the lag of the rest is examined in this period. By its start, a target that is full has lagged.
const REVIEW_PERIOD: Range<Duration> = Duration::from_millis(900)..Duration::from_secs(4);
/// From this lag in that period, or at any time from the second, a path that is not full is left for an idle one.
const MAX_REVIEWED_LAG: Duration = Duration::from_millis(400);
const MAX_DRAINING_LAG: Duration = Duration::from_millis(2500);
/// A neighbour keeps stalling if its stalls are less than this apart, for longer than this.
const STALL_INTERVAL: Duration = Duration::from_millis(1100);
/// A penalty moves all the interest of the relays downstream, so they first get this long to move a part.
const PENALTY_DELAY: Duration = Duration::from_secs(1);
const MIN_PENALTY_LAG: Duration = Duration::from_millis(600);
/// Relays that take only shares are already dividing the load, so they get until this lag.
const MIN_SPLIT_PENALTY_LAG: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct Balancer {
    /// When each origin with a secondary upstream or a penalty takes its next step back to the cheapest path.
    return_times: BTreeMap<OriginId, Timestamp>,
    overloads: BTreeMap<SessionId, Overload>,
    capacities: Capacities,
    /// When interest last left each session.
    move_times: BTreeMap<SessionId, Timestamp>,
    /// The first and the last of each session's latest series of stalls.
    stall_periods: BTreeMap<SessionId, Range<Timestamp>>,
    rng: fastrand::Rng,
}

/// The load of a session that is full.
#[derive(Debug)]
struct Overload {
    load: Load,
    sample_count: u32,
    /// When a further sample confirmed it, with enough lag to act on.
    confirmed_at: Option<Timestamp>,
}

/// The neighbours to which interest may move.
#[derive(Clone, Copy, PartialEq)]
enum Targets {
    Any,
    /// `utilisation` replaces [`TARGET_UTILISATION`].
    Idle {
        utilisation: f64,
    },
}

impl Balancer {
    pub fn new(seed: u64) -> Self {
        let (return_times, overloads, capacities, move_times, stall_periods) = Default::default();
        Self {
            return_times,
            overloads,
            capacities,
            move_times,
            stall_periods,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn count_detours(&self) -> usize {
        self.return_times.len()
    }

    fn is_reviewed(&self, now: Timestamp, session: SessionId) -> bool {
        self.move_times.get(&session).is_some_and(|time| now < *time + REVIEW_PERIOD.end)
    }

    fn postpone_return(&mut self, now: Timestamp, origin: OriginId) {
        self.return_times.insert(origin, now + RETURN_DELAY.mul_f64(1.0 + self.rng.f64() / 4.0));
    }
}

impl Relay {
    pub fn forget_session_load(&mut self, session: SessionId) {
        self.forwarder.get_samples_mut().remove(session.into());
        self.balancer.overloads.remove(&session);
        self.balancer.capacities.remove(session);
        self.balancer.move_times.remove(&session);
        self.balancer.stall_periods.remove(&session);
    }

    /// Records that a neighbour was silent from `start` until now.
    pub fn record_stall(&mut self, context: &mut Context, session: SessionId, start: Timestamp) {
        let period = self.balancer.stall_periods.entry(session).or_default();
        if start > period.end + STALL_INTERVAL {
            *period = start..context.now;
            return;
        }
        period.end = context.now;
        if context.now > period.start + STALL_INTERVAL {
            self.forwarder.get_samples_mut().mark_stalling(context, session.into());
        }
    }

    /// Handles [`Timer::Balance`].
    pub fn balance_load(&mut self, node: &mut Node) {
        let now = node.now();
        let due_samples = self.forwarder.get_samples_mut().iter_deadlines().filter(|entry| entry.0 <= now);
        Vec::from_iter(due_samples).into_iter().for_each(|(_, slot)| self.finish_sample(node, slot));
        for session in Vec::from_iter(self.balancer.overloads.keys().copied()) {
            self.relieve_session(node, session);
        }
        for (origin, _) in Vec::from_iter(self.balancer.return_times.extract_if(.., |_, time| *time <= now)) {
            self.return_interest(node, origin);
        }
        let retry_time = (!self.balancer.overloads.is_empty()).then_some(now + RETRY_INTERVAL);
        let deadlines = self.balancer.return_times.values().copied().chain(retry_time);
        let deadline =
            deadlines.chain(self.forwarder.get_samples_mut().iter_deadlines().map(|entry| entry.0)).min();
        node.context.timer_table.set(Timer::Balance, deadline.unwrap_or(Timestamp::MAX));
        self.apply_routing_events(node);
    }

    fn finish_sample(&mut self, node: &mut Node, slot: Slot) {
        let (now, session) = (node.now(), node.sessions[slot].id);
        let link_delay = self.forwarder.get_supply().fan_in[slot].get_link_delay();
        let (measurement, previous) = (
            self.forwarder.get_samples_mut().finish_sample(now, slot, link_delay),
            self.balancer.overloads.remove(&session),
        );
        // A failed session is replaced anyway.
        let Some(mut measurement) = measurement.filter(|_| node.sessions[slot].is_usable) else {
            return;
        };
        if self.balancer.is_reviewed(now, session) {
            // A bottleneck upstream still spends capacity on the tracks that have left.
            measurement.capacity = measurement.capacity.max(self.balancer.capacities.get_capacity(session));
        }
        let mut load = Load::measure(&mut node.context, self.forwarder.get_supply(), slot, &measurement);
        let is_stalling = measurement.is_stalling;
        self.balancer.capacities.record_measurement(now, session, measurement);
        if is_stalling || !load.is_full() {
            self.shorten_queue(node, session, &mut load, is_stalling);
        }
        if !load.is_full() {
            return;
        }
        // A burst or a stall can make one sample look full, and so can two while an upstream catches up.
        let is_confirmed = load.lag >= MIN_OVERLOAD_LAG
            && previous.as_ref().is_some_and(|previous| {
                previous.sample_count > 1 || load.capacity <= previous.load.capacity * 9 / 8
            });
        let (sample_count, confirmed_at) =
            previous.map_or((1, None), |previous| (previous.sample_count + 1, previous.confirmed_at));
        if confirmed_at.is_some_and(|time| now >= time + PENALTY_DELAY) {
            self.report_overload(&mut node.context, slot, &load);
        }
        let confirmed_at = confirmed_at.or(is_confirmed.then_some(now));
        self.balancer.overloads.insert(session, Overload { load, sample_count, confirmed_at });
    }

    /// Moves interest from a session whose queue drains slowly, or keeps returning, to neighbours that have not lagged.
    fn shorten_queue(&mut self, node: &mut Node, source: SessionId, load: &mut Load, is_stalling: bool) {
        let (now, balancer) = (node.now(), &self.balancer);
        let is_settled = balancer.overloads.is_empty()
            && balancer.move_times.values().all(|time| now >= *time + REVIEW_PERIOD.start);
        let max_lag = if balancer.is_reviewed(now, source) { MAX_REVIEWED_LAG } else { MAX_DRAINING_LAG };
        if is_settled && (is_stalling || load.lag >= max_lag) {
            let utilisation = if is_stalling { 0.0 } else { (1.0 - load.lag.as_secs_f64()).max(0.0) };
            self.move_load(node, source, load, Targets::Idle { utilisation });
            if is_stalling {
                self.search_paths(node, load, now);
            }
        }
    }

    fn relieve_session(&mut self, node: &mut Node, session: SessionId) {
        let Some(mut overload) = self.balancer.overloads.remove(&session) else { return };
        if let Some(confirmed_at) = overload.confirmed_at {
            self.move_load(node, session, &mut overload.load, Targets::Any);
            if !overload.load.is_full() {
                return;
            }
            self.search_paths(node, &overload.load, confirmed_at);
        }
        self.balancer.overloads.insert(session, overload);
    }

    /// Moves the excess of `load` from `source` to loop-free neighbours that have room.
    fn move_load(&mut self, node: &mut Node, source: SessionId, load: &mut Load, targets: Targets) {
        let (context, mut sessions_by_origin) = (&mut node.context, BTreeMap::new());
        let utilisation =
            if let Targets::Idle { utilisation } = targets { utilisation } else { TARGET_UTILISATION };
        let moves = load.plan_moves(utilisation, |request| {
            let sessions =
                sessions_by_origin.entry(request.origin).or_insert_with(|| {
                    context.budget.spend(Work::Read, self.neighbours.len());
                    let samples = &*self.forwarder.get_samples_mut();
                    let is_idle = |session| {
                        self.balancer.capacities.is_idle(context.now, session)
                            && !samples.is_lagging(session.into())
                    };
                    let sessions = self.router.iter_loop_free_sessions(request.origin);
                    Vec::from_iter(sessions.filter(|session| {
                        *session != source && (targets == Targets::Any || is_idle(*session))
                    }))
                });
            self.balancer.capacities.reserve_rate(context, self.forwarder.get_supply(), sessions, request)
        });
        for ((origin, target), shares) in moves {
            if self.forwarder.move_shares(context, &self.router, origin, &shares, source, target) {
                context.statistics.increment(Counter::LoadMoves);
                self.balancer.postpone_return(context.now, origin);
                self.balancer.move_times.insert(source, context.now);
            }
        }
    }

    /// Makes more paths to the largest origins of `overload` feasible.
    fn search_paths(&mut self, node: &mut Node, load: &Load, confirmed_at: Timestamp) {
        if self.neighbours.len() == 1 {
            return;
        }
        for origin in load.list_origins().into_iter().take(MAX_SEARCHED_ORIGINS) {
            self.router.request_feasible_paths(origin);
            let get_min_lag =
                |class: InterestClass| class.get_share().map_or(MIN_PENALTY_LAG, |_| MIN_SPLIT_PENALTY_LAG);
            let is_due =
                self.forwarder.iter_served_classes(origin).map(get_min_lag).min().is_none_or(|min_lag| {
                    // The rates are inexact, so a lag that keeps growing outweighs a little spare capacity.
                    let max_spare_ratio = 0.02 * load.lag.saturating_sub(min_lag).as_secs_f64();
                    node.now() >= confirmed_at + PENALTY_DELAY
                        && load.lag >= min_lag
                        && load.get_spare_ratio() < max_spare_ratio
                });
            if is_due && self.router.set_penalty(node.now(), origin, true) {
                node.context.statistics.increment(Counter::LoadPenalties);
            }
            if is_due {
                self.balancer.postpone_return(node.now(), origin);
            }
        }
    }

    /// Takes one step back toward the cheapest path. The penalty goes last, because it makes the other paths feasible.
    fn return_interest(&mut self, node: &mut Node, origin: OriginId) {
        let is_lagging = matches!(self.router.get_upstream(origin), Upstream::Session(session) if self.forwarder.get_samples_mut().is_lagging(session.into()));
        node.context.statistics.add(Counter::LoadReturns, (!is_lagging).into());
        if is_lagging || self.forwarder.return_share(&mut node.context, &self.router, origin) {
            self.balancer.return_times.insert(origin, node.now() + RETURN_STEP);
        } else {
            self.router.set_penalty(node.now(), origin, false);
        }
    }
}
