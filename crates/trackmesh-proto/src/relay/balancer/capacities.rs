//! How much more each upstream session that has lagged can carry (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::RETURN_DELAY;
use super::load::Load;
use super::sample::Measurement;
use crate::context::Context;
use crate::relay::supply::Supply;
use crate::{OriginId, SessionId, Timestamp};

/// How long a measurement counts. That grows fourfold whenever the session lags again soon after one has expired.
const MIN_LIFETIME: Duration = Duration::from_secs(4);
/// From this lag, an origin tries a session on which only others lag, because their bottleneck may be further away.
const MIN_TRIAL_LAG: Duration = Duration::from_millis(1500);

/// A session without a current measurement is assumed to have room.
#[derive(Debug, Default)]
pub(super) struct Capacities(BTreeMap<SessionId, Capacity>);

#[derive(Debug)]
struct Capacity {
    measurement: Measurement,
    /// In bytes per second. It is computed on demand, once for each sample of any session.
    spare_rate: Option<i64>,
    expires_at: Timestamp,
    lifetime: Duration,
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

impl Capacities {
    pub fn record_measurement(&mut self, now: Timestamp, session: SessionId, measurement: Measurement) {
        let lifetime = match self.0.get(&session) {
            Some(old) if now < old.expires_at => old.lifetime,
            Some(old) if now < old.expires_at + MIN_LIFETIME => (4 * old.lifetime).min(RETURN_DELAY),
            _ => MIN_LIFETIME,
        };
        self.0.values_mut().for_each(|capacity| capacity.spare_rate = None);
        self.0.insert(
            session,
            Capacity { measurement, spare_rate: None, expires_at: now + lifetime, lifetime },
        );
    }

    /// Returns whether `session` has no measurement, or one that expired a while ago.
    pub fn is_idle(&self, now: Timestamp, session: SessionId) -> bool {
        self.0.get(&session).is_none_or(|capacity| now >= capacity.expires_at + MIN_LIFETIME)
    }

    pub fn get_capacity(&self, session: SessionId) -> i64 {
        self.0.get(&session).map_or(0, |capacity| capacity.measurement.capacity)
    }

    pub fn remove(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    /// Returns the one of `sessions` that takes `request`: the first with room, or else the one with the most, if that
    /// leaves it less overloaded than the request's session is.
    pub fn reserve_rate(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        sessions: &[SessionId],
        request: Request,
    ) -> Option<SessionId> {
        let mut best = None;
        for &session in sessions {
            let Some(spare_rate) = self.compute_spare_rate(context, supply, session, request) else {
                return Some(session);
            };
            let remaining_rate = spare_rate - request.rate;
            best = best.max(Some((remaining_rate, session)));
            if remaining_rate > request.rate.max(request.spare_rate) {
                break;
            }
        }
        let (spare_rate, session) = best.filter(|(rate, _)| *rate > request.spare_rate + request.rate / 4)?;
        let capacity = self.0.get_mut(&session).expect("it has a spare rate");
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
        let Capacity { measurement, spare_rate, .. } =
            self.0.get_mut(&session).filter(|capacity| context.now < capacity.expires_at)?;
        let is_shared = measurement.origins.len() > 1 && request.lag < MIN_TRIAL_LAG;
        (is_shared || measurement.origins.contains(&request.origin)).then(|| {
            *spare_rate.get_or_insert_with(|| {
                Load::measure(context, supply, session.into(), measurement).get_spare_rate()
            })
        })
    }
}
