//! How much more each upstream session that has lagged can carry (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::RETURN_DELAY;
use super::load::{Load, compute_drain_rate};
use super::sample::Measurement;
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::{OriginId, SessionId, Timestamp};

/// How long a measurement counts after its sample, or after the last move that it has prevented.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(4);
/// A neighbour that cannot carry the interest that has moved to it lags within this time.
const TRIAL_DURATION: Duration = Duration::from_millis(900);

/// A session without a current measurement is assumed to have spare capacity.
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
    measured_at: Timestamp,
    expires_at: Timestamp,
}

/// Some demand that is to leave a session.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub origin: OriginId,
    pub rate: i64,
    /// The spare rate of the session that it leaves, less the rate that its queue needs.
    pub spare_rate: i64,
    /// The part of `rate` that is excess, if the request is one share and larger than the excess.
    pub excess_ratio: Option<f64>,
}

/// What a session needs in order to take a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Policy {
    /// It has no current measurement.
    Idle,
    /// It is then not full.
    SpareCapacity,
    /// It is then less overloaded than the request's session is.
    LessOverload,
}

impl Capacities {
    pub fn record_measurement(&mut self, now: Timestamp, session: SessionId, measurement: Measurement) {
        self.by_session.values_mut().for_each(|capacity| capacity.spare_rate = None);
        let expires_at = now + MEASUREMENT_LIFETIME;
        self.by_session
            .insert(session, Capacity { measurement, spare_rate: None, measured_at: now, expires_at });
    }

    pub fn forget_measurement(&mut self, session: SessionId) {
        self.by_session.remove(&session);
    }

    /// Returns the current measurement of `session`.
    pub fn get_measurement(&self, now: Timestamp, session: SessionId) -> Option<&Measurement> {
        let capacity = self.by_session.get(&session)?;
        (now < capacity.expires_at).then_some(&capacity.measurement)
    }

    pub fn remove(&mut self, session: SessionId) {
        self.forget_measurement(session);
        self.last_moves.retain(|target, (_, source)| ![*target, *source].contains(&session));
    }

    pub fn record_move(&mut self, now: Timestamp, source: SessionId, target: SessionId) {
        self.last_moves.insert(target, (now, source));
    }

    /// Returns whether `session` may yet lag because of interest that has moved to it.
    pub fn has_recent_migration(&self, now: Timestamp, session: SessionId) -> bool {
        self.last_moves.get(&session).is_some_and(|(time, _)| now < *time + TRIAL_DURATION)
    }

    pub fn measure_load(
        &self,
        context: &mut Context,
        inbound_state: &InboundState,
        session: SessionId,
        measurement: &Measurement,
    ) -> Load {
        let last_move =
            self.last_moves.get(&session).filter(|(time, _)| context.now < *time + MEASUREMENT_LIFETIME);
        let source_slot = last_move.map(|(_, source)| (*source).into());
        Load::measure(context, inbound_state, session.into(), source_slot, measurement)
    }

    /// Returns the one of `sessions` that takes `request`: the first with ample spare capacity, or else the one with the most.
    pub fn reserve_rate(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        sessions: &[SessionId],
        request: Request,
        policy: Policy,
    ) -> Option<SessionId> {
        let improved_rate = request.spare_rate + request.rate / 4;
        let min_spare_rate = match policy {
            Policy::Idle => i64::MAX,
            Policy::SpareCapacity => improved_rate.max(0),
            Policy::LessOverload => improved_rate,
        };
        let mut best = None;
        for &session in sessions {
            let Some(spare_rate) = self.compute_spare_rate(context, inbound_state, session, request.origin)
            else {
                return Some(session);
            };
            let capacity = &self.by_session[&session];
            let lag =
                capacity.measurement.lag.saturating_sub(context.now.duration_since(capacity.measured_at));
            let remaining_rate =
                spare_rate - request.rate - compute_drain_rate(capacity.measurement.capacity, lag);
            best = best.max(Some((remaining_rate, session)));
            if remaining_rate > request.rate.max(min_spare_rate) {
                break;
            }
        }
        let (_, session) = best.filter(|(rate, _)| *rate > min_spare_rate)?;
        let capacity = self.by_session.get_mut(&session).expect("it has a spare rate");
        capacity.spare_rate = capacity.spare_rate.map(|rate| rate - request.rate);
        capacity.measurement.origins.insert(request.origin);
        Some(session)
    }

    /// Returns `None` unless a current measurement of `session` applies to `origin`. It renews that measurement, unless
    /// the session has more demand: that either lags and is measured again, or has disproved it.
    fn compute_spare_rate(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        session: SessionId,
        origin: OriginId,
    ) -> Option<i64> {
        let measurement = (self.get_measurement(context.now, session))
            .filter(|measurement| measurement.affects_all_origins || measurement.origins.contains(&origin))?;
        let spare_rate = (self.by_session[&session].spare_rate).unwrap_or_else(|| {
            self.measure_load(context, inbound_state, session, measurement).get_spare_rate()
        });
        let capacity = self.by_session.get_mut(&session)?;
        if spare_rate >= 0 && capacity.measurement.origins.contains(&origin) {
            capacity.expires_at =
                (context.now + MEASUREMENT_LIFETIME).min(capacity.measured_at + RETURN_DELAY);
        }
        Some(*capacity.spare_rate.insert(spare_rate))
    }
}
