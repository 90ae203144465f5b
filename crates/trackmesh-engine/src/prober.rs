//! Finding out that a full path has recovered, without moving records to it (R9, L8).
//!
//! A node times an empty round trip, and then a few padded ones. The difference is their transfer time.

use std::time::Duration;

use crate::Timestamp;
use crate::context::Context;
use crate::limits::PADDING_BYTES;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::ProbePurpose;
use crate::wire::{Query, QueryBody};
use crate::{OriginId, Scope, SessionId};

/// A path that has recovered is found before a full one skips the records that were published since (D11).
const PROBE_INTERVAL: Duration = Duration::from_millis(2500);
/// The transfer time of a probe at the measured capacity, so probes take 2.4% of that.
const PROBE_DURATION: Duration = Duration::from_millis(60);
/// A path has recovered if a probe shows this multiple of its measured capacity.
pub const MIN_RECOVERY_RATIO: f64 = 1.25;
/// A recovery was false if the path is overloaded again within this time.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(4);
/// The padded queries that fit in the congestion window of an idle TCP connection.
const INITIAL_WINDOW_COUNT: u32 = 7;
/// A growing probe doubles until its transfer time at the demand is this long, or it has [`MAX_GROWN_COUNT`] padded queries.
const GROWN_PROBE_DURATION: Duration = Duration::from_millis(500);
const MAX_GROWN_COUNT: u32 = 16 * INITIAL_WINDOW_COUNT;

/// The path that a probe measures.
#[derive(Clone, Debug)]
pub enum ProbePath {
    /// From this origin to the prober.
    FromOrigin(OriginId),
    /// From a publisher, over the `route` of an `UPLINK_PROBE`.
    Uplink(Vec<SessionId>),
}

impl ProbePath {
    fn build_query(&self, query_id: u64, is_padded: bool) -> Box<Query> {
        Box::new(match self {
            Self::FromOrigin(origin) => {
                Query::new(query_id, (*origin).into(), QueryBody::Probe { is_padded })
            }
            Self::Uplink(route) => {
                Query::new(query_id, Scope::ANY, QueryBody::UplinkProbe { route: route.clone(), is_padded })
            }
        })
    }
}

/// The probes of the paths through one peer.
#[derive(Debug, Default)]
pub struct Prober {
    next_probe_at: Timestamp,
    /// That of the latest probe.
    query_id: u64,
    pending: Option<Probe>,
    is_path_full: bool,
    /// Whether the latest small probe passed, and no larger one has. The next then needs [`MIN_RECOVERY_RATIO`] twice.
    is_unverified: bool,
    /// When a probe last showed a recovery, unless the session has lagged since.
    recovered_at: Option<Timestamp>,
    /// The throughput that this probe showed at least, in bytes per second.
    recovered_rate: f64,
    /// Whether the latest probe since `overloaded_at` has had no answer, or was too large to be sent.
    is_unanswered: bool,
    overloaded_at: Timestamp,
    /// That of the latest trial, or zero if it has succeeded.
    trial_delay: Duration,
    /// The consecutive recoveries that were false, as behind a token bucket. Each quadruples the size of a probe.
    error_count: i32,
    /// A probe that passes with fewer padded queries is followed by one of twice the size.
    min_padded_count: u32,
}

#[derive(Debug)]
struct Probe {
    path: ProbePath,
    sent_at: Timestamp,
    /// The shorter of the two empty round trips.
    round_trip: Duration,
    padded_count: u32,
    /// The answers so far. They arrive in order, and the first two are those of the empty queries.
    answer_count: u32,
    /// The longest transfer time of one padded query that shows a recovery.
    padding_time: Duration,
}

impl Prober {
    pub fn new(purpose: ProbePurpose) -> Self {
        Self { query_id: purpose as u64, ..Self::default() }
    }

    pub fn is_probe_due(&self, now: Timestamp) -> bool {
        now >= self.next_probe_at
    }

    /// Returns whether the latest probe was answered, and its padding was dropped or slower than TCP's slow start.
    pub fn is_path_full(&self) -> bool {
        self.is_path_full
    }

    /// Returns whether no query of the latest probe has been answered.
    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }

    /// Starts a probe of `path` through the session in `slot`, if one is due. `capacity` is in bytes per second.
    /// Probes stop once false recoveries would take them above `max_padded_count` padded queries.
    pub fn start_probe(
        &mut self,
        context: &mut Context,
        slot: Slot,
        path: ProbePath,
        capacity: f64,
        max_padded_count: u32,
    ) {
        if !self.is_probe_due(context.now) {
            return;
        }
        (self.next_probe_at, self.is_path_full) = (context.now + PROBE_INTERVAL, false);
        self.is_unanswered = true;
        let padding_rate = capacity / PADDING_BYTES as f64;
        let padded_count =
            (padding_rate * PROBE_DURATION.as_secs_f64()).round().clamp(1.0, max_padded_count.into())
                * 4_f64.powi(self.error_count);
        if padded_count > max_padded_count.into() {
            return;
        }
        let padding_time = Duration::from_secs_f64(1.0 / padding_rate / MIN_RECOVERY_RATIO);
        self.send_probe(context, slot, path, padded_count as u32, padding_time);
    }

    /// Like [`Self::start_probe`], but tests whether `path` sustains `demand`, in bytes per second. The probe starts with one
    /// padded query and grows while it passes, so it adds little to a slow path's queue, and empties a token bucket.
    pub fn start_growing_probe(&mut self, context: &mut Context, slot: Slot, path: ProbePath, demand: f64) {
        let padded_count = demand * GROWN_PROBE_DURATION.as_secs_f64() / PADDING_BYTES as f64;
        self.min_padded_count = MAX_GROWN_COUNT.min(padded_count as u32);
        self.start_probe(context, slot, path, demand, 1);
    }

    fn send_probe(
        &mut self,
        context: &mut Context,
        slot: Slot,
        path: ProbePath,
        padded_count: u32,
        padding_time: Duration,
    ) {
        self.query_id += 1;
        context.statistics.increment(Counter::LoadProbes);
        context.try_send_query(slot, path.build_query(self.query_id, false));
        let (sent_at, round_trip) = (context.now, Duration::MAX);
        self.pending = Some(Probe { path, sent_at, round_trip, padded_count, answer_count: 0, padding_time });
    }

    /// Handles `PADDING` from the session in `slot`. Returns whether it completes a probe that shows a recovery.
    pub fn handle_answer(&mut self, context: &mut Context, slot: Slot, answer: &Query) -> bool {
        let Some(probe) = self.pending.as_mut().filter(|_| self.query_id == answer.query_id) else {
            return false;
        };
        let duration = context.now.duration_since(probe.sent_at);
        self.is_unanswered = false;
        probe.answer_count += 1;
        probe.round_trip = probe.round_trip.min(duration);
        if probe.answer_count == 1 {
            (probe.sent_at, self.is_path_full) = (context.now, true);
            // The first empty query may have met a longer queue. This one may share a TLS record with the padding.
            for index in 0..=probe.padded_count {
                context.try_send_query(slot, probe.path.build_query(self.query_id, index > 0));
            }
        }
        let Some(probe) = self.pending.take_if(|probe| probe.answer_count == 2 + probe.padded_count) else {
            return false;
        };
        let max_transfer_time = probe.padded_count * probe.padding_time;
        let round_count = 1 + probe.padded_count.div_ceil(INITIAL_WINDOW_COUNT).ilog2();
        self.is_path_full = duration > round_count * probe.round_trip + max_transfer_time;
        let has_recovered = duration <= probe.round_trip + max_transfer_time;
        // Jitter or the size of one packet can decide a smaller probe.
        if has_recovered && probe.padded_count < INITIAL_WINDOW_COUNT {
            if !self.is_unverified
                || duration <= probe.round_trip + max_transfer_time.div_f64(MIN_RECOVERY_RATIO)
            {
                self.send_probe(context, slot, probe.path, INITIAL_WINDOW_COUNT, probe.padding_time);
            }
            (self.is_unverified, self.is_path_full) = (true, true);
            return false;
        }
        if has_recovered && probe.padded_count < self.min_padded_count {
            self.next_probe_at = context.now + PROBE_INTERVAL;
            self.send_probe(context, slot, probe.path, 2 * probe.padded_count, probe.padding_time);
            return false;
        }
        self.is_unverified &= !has_recovered && probe.padded_count >= INITIAL_WINDOW_COUNT;
        self.recovered_at = has_recovered.then_some(context.now).or(self.recovered_at);
        if has_recovered {
            self.recovered_rate = PADDING_BYTES as f64 / probe.padding_time.as_secs_f64();
        }
        has_recovered
    }

    /// Returns whether records are to try a path that probes cannot measure, as one through a relay that ignores `PROBE`.
    /// Each failed trial or false recovery quadruples the delay, which is rounded down to the start of a probe.
    pub fn try_start_trial(&mut self, now: Timestamp) -> bool {
        let delay = (4 * self.trial_delay).max(MIN_RECOVERY_DURATION.mul_f64(4_f64.powi(self.error_count)));
        let is_due =
            self.is_unanswered && self.is_probe_due(now) && now + PROBE_INTERVAL > self.overloaded_at + delay;
        if is_due {
            (self.trial_delay, self.is_unanswered) = (delay, false);
        }
        is_due
    }

    /// Records that records begin to use the path. Only then can they disprove a recovery.
    pub fn record_use(&mut self, now: Timestamp) {
        self.recovered_at = self.recovered_at.and(Some(now));
    }

    /// Precedes [`Self::record_overload`] if the full path carries `throughput`. A recovery to that rate was not false.
    pub fn record_capacity(&mut self, throughput: f64) {
        self.recovered_at.take_if(|_| throughput >= self.recovered_rate);
    }

    /// Records that the session is overloaded or late.
    pub fn record_overload(&mut self, now: Timestamp) {
        if now > self.overloaded_at + 2 * self.trial_delay + MIN_RECOVERY_DURATION {
            self.trial_delay = Duration::ZERO;
        }
        (self.overloaded_at, self.is_unanswered) = (now, false);
        if let Some(recovered_at) = self.recovered_at.take() {
            self.error_count =
                if now < recovered_at + MIN_RECOVERY_DURATION { self.error_count + 1 } else { 0 };
        }
    }
}
