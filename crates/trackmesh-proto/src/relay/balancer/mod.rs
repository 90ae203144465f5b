//! Moving interest away from paths that lag, and back (R9, `journal/load-aware-routing.md`).

mod sample;

pub(super) use self::sample::Samples;

use self::sample::{CHECK_INTERVAL, Move, SAMPLE_DURATION};
use crate::OriginId;
use crate::SessionId;
use crate::Timestamp;
use crate::budget::Work;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use std::collections::BTreeMap;
use std::time::Duration;

/// A return that fails costs two moves, so at steady load an interest moves at most once a minute.
const RETURN_DELAY: Duration = Duration::from_secs(120);
/// The shares of a split origin return one at a time, so that a full path lags before all have.
const RETURN_STEP: Duration = Duration::from_secs(2);
/// How long a first measurement of a session's capacity counts. Each further one doubles that.
const MIN_CAPACITY_LIFETIME: Duration = Duration::from_secs(4);
/// Each penalty is flooded, so one sample causes few.
const MAX_PENALTIES_PER_SAMPLE: usize = 4;

#[derive(Debug)]
pub(super) struct Balancer {
    detours: BTreeMap<OriginId, Detour>,
    capacities: BTreeMap<SessionId, Capacity>,
    /// For the sessions in `capacities`: a recent time, and the bytes read by then.
    byte_counts: BTreeMap<SessionId, (Timestamp, u64)>,
    rng: fastrand::Rng,
}

/// How the interest in one origin departs from the cheapest path.
#[derive(Debug, Default)]
struct Detour {
    penalised_sessions: Vec<SessionId>,
    return_at: Timestamp,
}

/// The throughput of a session when it last lagged.
#[derive(Debug)]
struct Capacity {
    rate: f64,
    measured_at: Timestamp,
    lifetime: Duration,
}

impl Balancer {
    pub fn new(seed: u64) -> Self {
        let (detours, capacities, byte_counts) = Default::default();
        Self { detours, capacities, byte_counts, rng: fastrand::Rng::with_seed(seed) }
    }

    pub fn count_detours(&self) -> usize {
        self.detours.len()
    }

    fn start_detour(&mut self, now: Timestamp, origin: OriginId) -> &mut Detour {
        let detour = self.detours.entry(origin).or_default();
        detour.return_at = now + RETURN_DELAY.mul_f64(1.0 + self.rng.f64() / 4.0);
        detour
    }

    fn record_capacity(&mut self, now: Timestamp, session: &Session, rate: f64) {
        let lifetime = match self.capacities.get(&session.id) {
            Some(old) if now < old.measured_at + old.lifetime => old.lifetime,
            Some(old) if now < old.measured_at + 2 * RETURN_DELAY => (2 * old.lifetime).min(RETURN_DELAY),
            _ => MIN_CAPACITY_LIFETIME,
        };
        self.capacities.insert(session.id, Capacity { rate, measured_at: now, lifetime });
        self.byte_counts.insert(session.id, (now, session.bytes_read));
    }

    /// Returns the bytes per second that a session which does not lag can still take.
    fn get_spare_rate(&self, now: Timestamp, session: &Session) -> f64 {
        match (self.capacities.get(&session.id), self.byte_counts.get(&session.id)) {
            (Some(capacity), Some((time, byte_count))) if now < capacity.measured_at + capacity.lifetime => {
                let duration = now.duration_since(*time).as_secs_f64();
                if now < *time + CHECK_INTERVAL {
                    0.0
                } else {
                    capacity.rate - (session.bytes_read - byte_count) as f64 / duration
                }
            }
            _ => f64::INFINITY,
        }
    }
}

impl Relay {
    pub fn forget_session_load(&mut self, session: SessionId) {
        self.forwarder.get_samples_mut().0.remove(&session.into());
        self.balancer.capacities.remove(&session);
        self.balancer.byte_counts.remove(&session);
    }

    /// Handles [`Timer::Balance`].
    pub fn balance_load(&mut self, node: &mut Node) {
        let (now, samples) = (node.now(), &mut self.forwarder.get_samples_mut().0);
        samples.retain(|_, sample| now < sample.lagged_at + SAMPLE_DURATION);
        if samples.values().any(|sample| now < sample.started_at + CHECK_INTERVAL / 2) {
            for (session, entry) in
                self.balancer.byte_counts.iter_mut().filter(|(_, entry)| now >= entry.0 + SAMPLE_DURATION)
            {
                *entry = (now, node.sessions[Slot::from(*session)].bytes_read);
            }
        }
        let lagging_slots = Vec::from_iter(samples.keys().copied());
        for (slot, sample) in
            Vec::from_iter(samples.extract_if(.., |_, sample| now >= sample.started_at + SAMPLE_DURATION))
        {
            let moves = sample.plan_moves(now, &mut self.balancer.rng);
            if !moves.is_empty() {
                self.balancer.record_capacity(now, &node.sessions[slot], sample.get_rate(now));
                self.apply_moves(node, node.sessions[slot].id, moves, &lagging_slots);
            }
        }
        let due = self.balancer.detours.iter().filter(|(_, detour)| detour.return_at <= now);
        Vec::from_iter(due.map(|(origin, _)| *origin))
            .into_iter()
            .for_each(|origin| self.return_interest(node, origin));
        let next_check = (!self.forwarder.get_samples_mut().0.is_empty()).then_some(now + CHECK_INTERVAL);
        let deadline = self.balancer.detours.values().map(|detour| detour.return_at).chain(next_check).min();
        node.context.timer_table.set(Timer::Balance, deadline.unwrap_or(Timestamp::MAX));
        self.apply_routing_events(node);
    }

    fn apply_moves(&mut self, node: &mut Node, source: SessionId, moves: Vec<Move>, lagging_slots: &[Slot]) {
        let (now, mut penalty_count) = (node.now(), 0);
        let get_spare_rate = |session: &Session| {
            if lagging_slots.contains(&session.id.into()) {
                0.0
            } else {
                self.balancer.get_spare_rate(now, session)
            }
        };
        let mut spare_rates = Vec::from_iter(
            self.iter_neighbours(node)
                .filter(|session| session.is_usable)
                .map(|session| (session.id, get_spare_rate(session))),
        );
        for Move { origin, shares, rate } in moves {
            node.context.budget.spend(Work::Read, spare_rates.len());
            let get_distance = |index: usize| {
                Some((self.router.get_loop_free_distance(origin, spare_rates[index].0)?, index))
            };
            let candidates = Vec::from_iter((0..spare_rates.len()).filter_map(get_distance));
            let targets = candidates.iter().filter(|(_, index)| spare_rates[*index].1 > rate);
            if let Some(&(_, index)) =
                targets.min_by_key(|(distance, _)| (*distance, self.balancer.rng.u32(..)))
            {
                spare_rates[index].1 -= rate;
                if self.forwarder.move_shares(
                    &mut node.context,
                    &self.router,
                    origin,
                    &shares,
                    source,
                    spare_rates[index].0,
                ) {
                    node.context.statistics.increment(Counter::LoadMoves);
                    self.balancer.start_detour(now, origin);
                }
            } else if candidates.len() < spare_rates.len()
                && spare_rates.len() > 1
                && penalty_count < MAX_PENALTIES_PER_SAMPLE
            {
                // Another neighbour may have a path that it does not offer, or that is not yet feasible.
                let sessions = candidates.iter().map(|(_, index)| spare_rates[*index].0).chain([source]);
                for session in sessions {
                    if self
                        .balancer
                        .detours
                        .get(&origin)
                        .is_none_or(|detour| !detour.penalised_sessions.contains(&session))
                    {
                        self.balancer.start_detour(now, origin).penalised_sessions.push(session);
                        self.router.set_penalty(now, origin, session, true);
                        node.context.statistics.increment(Counter::LoadPenalties);
                        penalty_count += 1;
                    }
                }
            }
        }
    }

    /// Takes one step back toward the cheapest path. Penalties go last, because they make the other paths feasible.
    fn return_interest(&mut self, node: &mut Node, origin: OriginId) {
        let mut detour = self.balancer.detours.remove(&origin).expect("the caller found it");
        node.context.statistics.increment(Counter::LoadReturns);
        if self.forwarder.return_share(&mut node.context, &self.router, origin) {
            detour.return_at = node.now() + RETURN_STEP;
            self.balancer.detours.insert(origin, detour);
        } else {
            detour
                .penalised_sessions
                .into_iter()
                .for_each(|session| self.router.set_penalty(node.now(), origin, session, false));
        }
    }
}
