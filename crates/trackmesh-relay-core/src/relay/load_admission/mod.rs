//! Whether the relay has the CPU time for the first tracks of another subscriber (L9, `journal/load-admission.md`).
//!
//! Demand and capacity are in bytes per second. Utilization would not do: a busy relay makes fewer and larger writes, so
//! it is full only once the bytes alone take all its time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::interest::{DirectionState, InterestSet};
use crate::slot::{Slot, SlotTable};
use crate::statistics::Counter;
use crate::store::{Track, TrackStore};
use crate::{CloseCode, CloseReason, CpuLoad, Rate, Scope, SessionId, Timestamp};

/// A write takes as long as this many further bytes.
const WRITE_COST_BYTES: u64 = 8192;
/// The share of the measured capacity that subscribers may take. The rest is for their fewest writes, and for keyframes.
const MAX_DEMAND_RATIO: f32 = 0.73;
/// The share of that limit which applies while refused subscribers return, so that noise in the capacity admits none.
const READMISSION_RATIO: f32 = 0.9;
/// Fixed costs dominate a sample below this utilization, so the capacity is at most 2.5 times its throughput.
const MIN_SAMPLE_UTILIZATION: f32 = 0.4;
/// The weight of a sample in the capacity of a relay that was already busy. Other samples can only raise it.
const SAMPLE_WEIGHT: f32 = 0.3;
/// A relay is busy from this utilization. Only then does it refuse anyone.
const BUSY_UTILIZATION: f32 = 0.7;
/// The lowest limit of a relay that is not busy: 2 Gbit/s, which one core sends with time to spare.
const MIN_IDLE_LIMIT: u64 = 250_000_000;
/// That of a busy one. Below it, other processes or other work are the cause.
const MIN_BUSY_LIMIT: u64 = 125_000_000;
/// How long a subscriber waits for the samples that show whether it fits.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// How long it waits while each sample raises the capacity by more than [`MIN_CAPACITY_GROWTH`].
const MAX_GROWTH_WAIT: Duration = Duration::from_secs(3);
const MIN_CAPACITY_GROWTH: f32 = 1.02;
/// A session's demand is its throughput in a period that has a keyframe, and that follows its join.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(1900);
/// While the relay is busy, one measurement lowers a demand by at most this part.
const BUSY_DECREASE_DIVISOR: u64 = 16;
const MAX_ESTIMATED_TRACKS: usize = 64;
/// Refused clients return at this interval, so that their handshakes take about 2% of a core.
const RETRY_SPACING: Duration = Duration::from_millis(10);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum State {
    /// A subscriber whose interest has covered no track yet.
    New {
        is_resuming: bool,
        has_fallback: bool,
    },
    Waiting,
    /// With the start of the current measurement, and the bytes that the peer had read then.
    Admitted(Option<(Timestamp, u64)>),
}

#[derive(Debug)]
struct SessionLoad {
    id: SessionId,
    state: State,
    /// It is an estimate from the rates of its tracks until it has been measured.
    demand: u64,
    /// When it began to wait, or was admitted.
    changed_at: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct LoadAdmission {
    sessions: SlotTable<SessionLoad>,
    /// It may have closed sessions.
    waiting: VecDeque<SessionId>,
    /// The sum over the admitted sessions.
    demand: u64,
    capacity: f32,
    is_busy: bool,
    /// The end of the last sample, and the cost of all writes until then, in bytes.
    sampled_at: Timestamp,
    total_cost: u64,
    /// Until when a subscriber that does not fit is refused without a wait.
    refusing_until: Timestamp,
    last_retry_at: Timestamp,
}

impl LoadAdmission {
    pub fn open_session(&mut self, now: Timestamp, id: SessionId) {
        self.sessions
            .insert(id.into(), SessionLoad { id, state: State::Admitted(None), demand: 0, changed_at: now });
    }

    /// Follows the establishment of a subscriber's session.
    pub fn require_admission(&mut self, slot: Slot) {
        self.sessions[slot].state = State::New { is_resuming: false, has_fallback: false };
    }

    pub fn close_session(&mut self, slot: Slot) {
        let session = &mut self.sessions[slot];
        if let State::Admitted(_) = std::mem::replace(&mut session.state, State::Admitted(None)) {
            self.demand -= session.demand;
        }
        session.demand = 0;
    }

    /// Handles `RESUME`.
    pub fn mark_resuming(&mut self, slot: Slot) {
        if let State::New { is_resuming, .. } = &mut self.sessions[slot].state {
            *is_resuming = true;
        }
    }

    /// Handles `HAS_FALLBACK`.
    pub fn mark_fallback(&mut self, slot: Slot) {
        if let State::New { has_fallback, .. } = &mut self.sessions[slot].state {
            *has_fallback = true;
        }
    }

    #[inline]
    pub fn is_admitted(&self, slot: Slot) -> bool {
        matches!(self.sessions[slot].state, State::Admitted(_))
    }

    /// Returns whether a session that is not admitted may be sent further `routes`. An error closes it.
    pub fn try_admit(
        &mut self,
        context: &Context,
        slot: Slot,
        store: &TrackStore,
        routes: &DirectionState,
    ) -> Result<bool, CloseReason> {
        if self.sessions[slot].state == State::Waiting {
            return Ok(false);
        }
        // It is a watcher, or its first tracks were beyond those that the estimate covers.
        if routes.count_routes() > 0 {
            self.admit_session(context.now, slot);
            return Ok(true);
        }
        estimate_demand(store, routes.get_interest())
            .map_or(Ok(true), |demand| self.request_demand(context, slot, demand))
    }

    fn request_demand(&mut self, context: &Context, slot: Slot, demand: u64) -> Result<bool, CloseReason> {
        let now = context.now;
        let is_exempt = self.sessions[slot].state == State::New { is_resuming: true, has_fallback: false };
        (self.sessions[slot].demand, self.sessions[slot].changed_at) = (demand, now);
        if is_exempt || (self.waiting.is_empty() && self.has_capacity(context)) {
            self.admit_session(now, slot);
            return Ok(true);
        }
        self.sessions[slot].state = State::Waiting;
        if (self.is_busy && now < self.refusing_until) || self.exceeds_configured_limit(context) {
            return Err(self.build_refusal(context));
        }
        self.waiting.push_back(self.sessions[slot].id);
        Ok(false)
    }

    #[inline]
    pub fn handle_ack(&mut self, now: Timestamp, slot: Slot, bytes_read: u64) {
        let session = &mut self.sessions[slot];
        let State::Admitted(measurement) = &mut session.state else { return };
        match *measurement {
            None if now >= session.changed_at + MAX_WAIT => {}
            Some((start, start_bytes)) if now >= start + MEASUREMENT_DURATION => {
                let demand =
                    ((bytes_read - start_bytes) as f32 / now.duration_since(start).as_secs_f32()) as u64;
                // A session that lags behind a busy relay gets less than it needs.
                let demand = if self.is_busy {
                    demand.max(session.demand - session.demand / BUSY_DECREASE_DIVISOR)
                } else {
                    demand
                };
                self.demand = self.demand - std::mem::replace(&mut session.demand, demand) + demand;
            }
            _ => return,
        }
        *measurement = Some((now, bytes_read));
    }

    /// Updates the capacity, then admits or refuses waiting sessions. It appends those that it refuses to `closes`.
    pub fn handle_cpu_load(
        &mut self,
        context: &mut Context,
        load: CpuLoad,
        closes: &mut Vec<(SessionId, CloseReason)>,
    ) {
        let (now, statistics) = (context.now, &context.statistics);
        let byte_count = [Counter::PayloadBytesSent, Counter::HeaderBytesSent, Counter::ControlBytesSent]
            .map(|counter| statistics.get(counter));
        let total_cost =
            byte_count.iter().sum::<u64>() + statistics.get(Counter::BatchesSent) * WRITE_COST_BYTES;
        let (cost, old_capacity) =
            (total_cost - std::mem::replace(&mut self.total_cost, total_cost), self.capacity);
        let duration = now.duration_since(std::mem::replace(&mut self.sampled_at, now));
        let throughput = cost as f32 / duration.as_secs_f32().max(1e-3);
        let utilization = load.run_ratio + load.wait_ratio;
        let estimate = throughput / utilization.max(MIN_SAMPLE_UTILIZATION);
        self.capacity = match self.is_busy && utilization >= MIN_SAMPLE_UTILIZATION {
            true => self.capacity + SAMPLE_WEIGHT * (estimate - self.capacity),
            false => self.capacity.max(estimate),
        };
        self.is_busy = utilization >= BUSY_UTILIZATION;
        let max_wait =
            if self.capacity > old_capacity * MIN_CAPACITY_GROWTH { MAX_GROWTH_WAIT } else { MAX_WAIT };

        while let Some(&id) = self.waiting.front() {
            let session = &self.sessions[id.into()];
            if session.id != id || session.state != State::Waiting {
            } else if self.has_capacity(context) {
                self.admit_session(now, id.into());
                context.urgent.push(id.into());
            } else if (self.is_busy && now >= session.changed_at + max_wait)
                || self.exceeds_configured_limit(context)
            {
                closes.push((id, self.build_refusal(context)));
            } else {
                break;
            }
            self.waiting.pop_front();
        }
    }

    fn get_limit(&self, context: &Context) -> u64 {
        let min_limit = if self.is_busy { MIN_BUSY_LIMIT } else { MIN_IDLE_LIMIT };
        let ratio = MAX_DEMAND_RATIO
            * if context.now < self.last_retry_at.max(self.refusing_until) { READMISSION_RATIO } else { 1.0 };
        ((self.capacity * ratio) as u64).max(min_limit).min(context.limits.max_output_bytes_per_second as u64)
    }

    fn exceeds_configured_limit(&self, context: &Context) -> bool {
        self.demand >= context.limits.max_output_bytes_per_second as u64
    }

    /// The new session's own demand does not count, so that no subscriber is too large for an empty relay.
    fn has_capacity(&self, context: &Context) -> bool {
        self.demand < self.get_limit(context)
    }

    fn admit_session(&mut self, now: Timestamp, slot: Slot) {
        let session = &mut self.sessions[slot];
        (session.state, session.changed_at) = (State::Admitted(None), now);
        self.demand += session.demand;
    }

    fn build_refusal(&mut self, context: &Context) -> CloseReason {
        let now = context.now;
        self.refusing_until = now + MIN_RETRY_DELAY;
        self.last_retry_at = (self.last_retry_at + RETRY_SPACING).max(now + MIN_RETRY_DELAY);
        if self.last_retry_at > now + MAX_RETRY_DELAY {
            self.last_retry_at = now + MIN_RETRY_DELAY;
        }
        let [demand, limit] = [self.demand, self.get_limit(context)].map(|rate| rate / 125_000);
        let retry_after = self.last_retry_at.duration_since(now);
        let detail =
            format!("the relay sends {demand} Mbit/s, and its limit is {limit}; retry in {retry_after:.1?}");
        CloseReason::new(CloseCode::Overloaded, detail).with_retry_after(Some(retry_after))
    }
}

/// Returns the rate of the first tracks whose records `interest` requests, or `None` if there is no such track.
fn estimate_demand(store: &TrackStore, interest: &InterestSet) -> Option<u64> {
    let prefixes =
        interest.iter().filter(|(scope, _)| scope.has_records()).flat_map(|(_, prefixes)| prefixes.iter());
    let ids = prefixes
        .take(MAX_ESTIMATED_TRACKS)
        .flat_map(|prefix| store.get_index().iter_range(Scope::ANY, prefix.to_range()));
    ids.take(MAX_ESTIMATED_TRACKS).map(|id| estimate_rate(&store[id])).reduce(|sum, rate| sum + rate)
}

fn estimate_rate(track: &Track) -> u64 {
    match track.rate == Rate::default() {
        // It has only just begun, or arrived. A keyframe is about half a second of video.
        true => 2 * track.log.count_allocated_bytes() as u64,
        false => track.rate.to_bytes_per_second() as u64,
    }
}

#[cfg(test)]
mod tests;
