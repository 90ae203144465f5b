//! How much more each upstream session that has lagged can carry (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::load::Load;
use super::sample::Measurement;
use super::{DRAIN_DURATION, RETURN_DELAY};
use crate::context::Context;
use crate::relay::supply::Supply;
use crate::{OriginId, SessionId, Timestamp};

/// How long a measurement counts. That grows fourfold whenever the session lags again soon after one has expired.
const MIN_LIFETIME: Duration = Duration::from_secs(4);
/// A neighbour that cannot carry the interest that has moved to it lags within this time.
const TRIAL_DURATION: Duration = Duration::from_millis(900);
/// From this lag, an origin tries a session on which only others lag, because their bottleneck may be further away.
const MIN_TRIAL_LAG: Duration = Duration::from_millis(1500);

/// A session without a current measurement is assumed to have room.
#[derive(Debug, Default)]
pub(super) struct Capacities {
    by_session: BTreeMap<SessionId, Capacity>,
    /// When interest last moved to each session, and from which.
    last_moves: BTreeMap<SessionId, (Timestamp, SessionId)>,
}

#[derive(Debug)]
struct Capacity {
    measurement: Measurement,
    /// In bytes per second. It is computed on demand, once for each sample of any session.
    spare_rate: Option<i64>,
    expires_at: Timestamp,
    lifetime: Duration,
    saturated_at: Option<Timestamp>,
}

/// Some demand that is to leave a session.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub origin: OriginId,
    pub rate: i64,
    pub lag: Duration,
    /// The spare rate of the session that it leaves.
    pub spare_rate: i64,
}

/// What a session with a measurement needs in order to take a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Policy {
    /// It carries more than its measured capacity without lag, so it has none that is known.
    Unlimited,
    /// It is then not overloaded.
    Room,
    /// It is then less overloaded than the request's session is.
    LessOverload,
}

impl Capacities {
    pub fn record_measurement(&mut self, now: Timestamp, session: SessionId, measurement: Measurement) {
        let lifetime = match self.by_session.get(&session) {
            Some(old) if now < old.expires_at => old.lifetime,
            Some(old) if now < old.expires_at + MIN_LIFETIME => (4 * old.lifetime).min(RETURN_DELAY),
            _ => MIN_LIFETIME,
        };
        let saturated_at = measurement
            .is_saturated
            .then_some(now)
            .or(self.by_session.get(&session).and_then(|old| old.saturated_at));
        self.by_session.values_mut().for_each(|capacity| capacity.spare_rate = None);
        self.by_session.insert(
            session,
            Capacity { measurement, spare_rate: None, expires_at: now + lifetime, lifetime, saturated_at },
        );
    }

    /// Returns whether no measurement of `session` counts for `policy`.
    pub fn is_unlimited(&self, now: Timestamp, session: SessionId, policy: Policy) -> bool {
        self.by_session.get(&session).is_none_or(|capacity| {
            let was_saturated = capacity.saturated_at.is_some_and(|time| now < time + RETURN_DELAY);
            now >= capacity.expires_at && !(was_saturated && policy == Policy::Unlimited)
        })
    }

    pub fn get_capacity(&self, session: SessionId) -> i64 {
        self.by_session.get(&session).map_or(0, |capacity| capacity.measurement.capacity)
    }

    pub fn remove(&mut self, session: SessionId) {
        self.by_session.remove(&session);
        self.last_moves.retain(|target, (_, source)| ![*target, *source].contains(&session));
    }

    pub fn record_move(&mut self, now: Timestamp, source: SessionId, target: SessionId) {
        self.last_moves.insert(target, (now, source));
    }

    /// Returns whether `session` may yet lag because of interest that has moved to it.
    pub fn is_on_trial(&self, now: Timestamp, session: SessionId) -> bool {
        self.last_moves.get(&session).is_some_and(|(time, _)| now < *time + TRIAL_DURATION)
    }

    pub fn measure_load(
        &self,
        context: &mut Context,
        supply: &Supply,
        session: SessionId,
        measurement: &Measurement,
    ) -> Load {
        let last_move =
            self.last_moves.get(&session).filter(|(time, _)| context.now < *time + DRAIN_DURATION);
        Load::measure(
            context,
            supply,
            session.into(),
            last_move.map(|(_, source)| (*source).into()),
            measurement,
        )
    }

    /// Returns the one of `sessions` that takes `request`: the first with ample room, or else the one with the most.
    pub fn reserve_rate(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        sessions: &[SessionId],
        request: Request,
        policy: Policy,
    ) -> Option<SessionId> {
        let improved_rate = request.spare_rate + request.rate / 4;
        let min_spare_rate = if policy == Policy::Room { improved_rate.max(0) } else { improved_rate };
        let mut best = None;
        for &session in sessions {
            let is_limited = !self.is_unlimited(context.now, session, policy);
            let Some(spare_rate) =
                is_limited.then(|| self.compute_spare_rate(context, supply, session, request)).flatten()
            else {
                return Some(session);
            };
            match policy {
                Policy::Unlimited if spare_rate < 0 => return Some(session),
                Policy::Unlimited => continue,
                _ => {}
            }
            let remaining_rate = spare_rate - request.rate;
            best = best.max(Some((remaining_rate, session)));
            if remaining_rate > request.rate.max(min_spare_rate) {
                break;
            }
        }
        let (spare_rate, session) = best.filter(|(rate, _)| *rate > min_spare_rate)?;
        let capacity = self.by_session.get_mut(&session).expect("it has a spare rate");
        capacity.spare_rate = Some(spare_rate);
        capacity.measurement.origins.insert(request.origin);
        Some(session)
    }

    fn compute_spare_rate(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        session: SessionId,
        request: Request,
    ) -> Option<i64> {
        let Capacity { measurement, spare_rate, .. } = self.by_session.get(&session)?;
        let is_shared = measurement.origins.len() > 1 && request.lag < MIN_TRIAL_LAG;
        if !is_shared && !measurement.origins.contains(&request.origin) {
            return None;
        }
        let spare_rate = spare_rate
            .unwrap_or_else(|| self.measure_load(context, supply, session, measurement).get_spare_rate());
        Some(*self.by_session.get_mut(&session)?.spare_rate.insert(spare_rate))
    }
}
