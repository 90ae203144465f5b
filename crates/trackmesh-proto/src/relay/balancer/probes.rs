//! Finding out that a full path has recovered, without moving interest to it (R9).
//!
//! A relay times an empty answer from the origin, and then a few padded ones. The difference is their transfer time.

use std::time::Duration;

use super::capacities::MEASUREMENT_LIFETIME;
use super::health::is_short_of_cpu;
use crate::context::Context;
use crate::limits::PADDING_BYTES;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Query, QueryBody};
use crate::{OriginId, SessionId, Timestamp};

/// A path that has recovered is found before a full one skips the records that were published since (D11).
const PROBE_INTERVAL: Duration = Duration::from_millis(2500);
/// The transfer time of a probe at the measured capacity, so probes take 2.4% of that.
const PROBE_DURATION: Duration = Duration::from_millis(60);
/// Bounds the padded answers of one probe. A path that needs more is not probed.
const MAX_ANSWER_COUNT: u32 = 128;
/// A path has recovered if a probe shows this multiple of its measured capacity.
const MIN_RECOVERY_RATIO: f64 = 1.25;

/// The probes of the paths through one session.
#[derive(Debug, Default)]
pub(super) struct Prober {
    next_probe_at: Timestamp,
    /// That of the latest probe.
    query_id: u64,
    pending: Option<Probe>,
    /// When a probe last showed a recovery, unless the session has lagged since.
    recovered_at: Option<Timestamp>,
    /// The consecutive recoveries that were false, as behind a token bucket. Each quadruples the size of a probe.
    error_count: i32,
}

#[derive(Debug)]
struct Probe {
    sent_at: Timestamp,
    /// The shortest of the empty answers.
    round_trip: Option<Duration>,
    /// The padded answers that have not arrived.
    answer_count: u32,
    /// The longest transfer time that shows a recovery.
    max_transfer_time: Duration,
}

impl Prober {
    /// Starts a probe of the path to `origin` through `session`, if one is due. `capacity` is in bytes per second.
    fn start_probe(&mut self, context: &mut Context, session: SessionId, origin: OriginId, capacity: i64) {
        let answer_rate = capacity as f64 / PADDING_BYTES as f64;
        let answer_count =
            (answer_rate * PROBE_DURATION.as_secs_f64()).round().max(1.0) * 4_f64.powi(self.error_count);
        if context.now < self.next_probe_at || answer_count > MAX_ANSWER_COUNT.into() {
            return;
        }
        let transfer_time = Duration::from_secs_f64(answer_count / answer_rate);
        self.next_probe_at = context.now + PROBE_INTERVAL;
        self.query_id += 1;
        self.pending = Some(Probe {
            sent_at: context.now,
            round_trip: None,
            answer_count: answer_count as u32,
            max_transfer_time: transfer_time.div_f64(MIN_RECOVERY_RATIO),
        });
        context.statistics.increment(Counter::LoadProbes);
        let query = Query::new(self.query_id, origin.into(), QueryBody::Probe { is_padded: false });
        context.try_send_query(session.into(), query.into());
    }

    /// Handles `PADDING` from `session`. Returns whether it completes a probe that shows a recovery.
    fn handle_answer(&mut self, context: &mut Context, session: SessionId, answer: &Query) -> bool {
        let Some(probe) = self.pending.as_mut().filter(|_| self.query_id == answer.query_id) else {
            return false;
        };
        let Some(round_trip) = probe.round_trip else {
            (probe.round_trip, probe.sent_at) =
                (Some(context.now.duration_since(probe.sent_at)), context.now);
            // The first empty answer may have met a longer queue. This one may share a TLS record with the padding.
            for index in 0..=probe.answer_count {
                let query =
                    Query::new(answer.query_id, answer.scope, QueryBody::Probe { is_padded: index > 0 });
                context.try_send_query(session.into(), query.into());
            }
            return false;
        };
        if answer.body == (QueryBody::Padding { is_padded: false }) {
            probe.round_trip = Some(round_trip.min(context.now.duration_since(probe.sent_at)));
            return false;
        }
        probe.answer_count -= 1;
        let has_recovered = (self.pending.take_if(|probe| probe.answer_count == 0))
            .is_some_and(|probe| context.now <= probe.sent_at + round_trip + probe.max_transfer_time);
        self.recovered_at = has_recovered.then_some(context.now).or(self.recovered_at);
        has_recovered
    }

    /// Records that the session is overloaded or late.
    pub fn record_overload(&mut self, now: Timestamp) {
        if let Some(recovered_at) = self.recovered_at.take() {
            self.error_count =
                if now < recovered_at + MEASUREMENT_LIFETIME { self.error_count + 1 } else { 0 };
        }
    }
}

impl Relay {
    /// Probes the path to `origin` through `session`, whose measurement has prevented a move. Samples measure one that lags.
    pub(super) fn probe_path(&mut self, context: &mut Context, session: SessionId, origin: OriginId) {
        let balancer = &mut self.balancer;
        if !self.forwarder.get_samples().is_lagging(session.into())
            && let Some(measurement) = balancer.capacities.get_measurement(context.now, session)
        {
            balancer.probers.entry(session).or_default().start_probe(
                context,
                session,
                origin,
                measurement.capacity,
            );
        }
    }

    /// Answers `PROBE` at its origin, or returns the slot to which it goes on. It is dropped where the path is known to be full.
    pub fn route_probe(&self, context: &Context, query: &mut Query, is_padded: bool) -> Option<Slot> {
        if is_short_of_cpu(context) || context.now < self.balancer.uplink_full_until {
            return None;
        }
        if query.scope == self.origin.into() {
            query.body = QueryBody::Padding { is_padded };
        }
        let slot = self.forwarder.get_supply().find_upstream_slot(query.scope);
        slot.filter(|slot| !self.forwarder.get_samples().is_lagging(*slot))
    }

    /// Handles the answer to one of this relay's probes.
    pub fn handle_padding(&mut self, context: &mut Context, session: SessionId, answer: &Query) {
        if let Some(prober) = self.balancer.probers.get_mut(&session)
            && prober.handle_answer(context, session, answer)
        {
            self.balancer.capacities.forget_measurement(session);
        }
    }
}
