//! When interest follows the selected path (R7), and when an unreachable origin is forgotten.

use std::time::Duration;

use super::metrics::Counter;
use super::neighbour::Flag;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::{Router, RoutingEvent};
use crate::{OriginId, SessionId, Timestamp};

/// Lets a neighbour that lost its path find another before interest leaves it.
pub const SETTLE_DELAY: Duration = Duration::from_millis(40);
/// How long a neighbour must have been usable before it takes interest from a working upstream.
pub const MIN_NEIGHBOUR_UPTIME: Duration = Duration::from_secs(3);
/// A neighbour that has stalled may have been overloaded, and works again because its load has left. The origins
/// return to it over the second such period, so that it lags before it has them all.
pub const STALL_RETURN_DELAY: Duration = Duration::from_secs(60);
/// How long an equal-cost upstream is kept after an outage. A move interrupts the backlog, and starts it
/// again with a small congestion window (`journal/catch-up.md`).
pub const CATCH_UP_DURATION: Duration = Duration::from_secs(5);
/// How often a move that waits for the end of the demand is tried again.
const DEMAND_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Moves away from a working upstream are spread over this many batches.
const REBALANCE_BATCH_COUNT: u64 = 8;
const REBALANCE_BATCH_INTERVAL: Duration = Duration::from_millis(125);
/// Outlasts every stale path, which could form a loop once the feasible cost is forgotten (R3).
/// `retention` applies if it is longer, because it exceeds the life of a stalled session (L4).
pub const FORGET_DELAY: Duration = Duration::from_secs(60);

/// [`super::Upstream`], with a neighbour's index instead of its session.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum UpstreamState {
    Local,
    Neighbour(NeighbourIndex),
    Pending,
    Unreachable,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum OriginTimer {
    /// Moves interest away from a usable neighbour that is no longer closer to the origin.
    Settle,
    /// Moves interest away from a working upstream.
    Rebalance,
    /// Ends the hold of a next hop.
    Hold,
    /// Declares the origin unreachable.
    Grace,
    /// Removes the origin.
    Forget,
}

impl Router {
    /// Returns whether every recent upstream of `origin` was selected at the current `seqno` and
    /// feasible cost. Interest that stays on such upstreams forms no loop (R3, R8).
    pub fn are_upstreams_loop_free(&self, now: Timestamp, origin: OriginId) -> bool {
        let changed_at =
            self.origins.find(origin).and_then(|index| self.origins[index].feasibility_changed_at);
        changed_at.is_none_or(|time| now >= time + self.timers.retention)
    }

    /// Keeps interest on working upstreams until `deadline`, where the neighbour of `session` is the next hop.
    pub fn defer_rebalance(&mut self, session: SessionId, deadline: Timestamp) {
        if let Some(neighbour) = self.neighbours.find(session) {
            self.neighbours[neighbour].saturated_until = deadline;
        }
    }

    /// Moves the upstream of a remote origin to its next hop, or starts the timer that applies.
    pub(super) fn update_upstream(&mut self, now: Timestamp, origin: OriginIndex) {
        let state = &self.origins[origin];
        let (timer, deadline) = match (state.next_hop, state.upstream) {
            (None, UpstreamState::Unreachable) if self.is_outside_filter(origin) => {
                // Only a relay that has advertised it needs to keep its feasible cost (R3).
                let stale_until =
                    self.transit.demoted_at.map(|time| time + FORGET_DELAY.max(self.timers.retention));
                (OriginTimer::Forget, stale_until.unwrap_or_default().max(now + self.timers.grace_period))
            }
            (None, UpstreamState::Unreachable) => {
                (OriginTimer::Forget, now + FORGET_DELAY.max(self.timers.retention))
            }
            // A filter that covered it again within the grace period would make its retraction a failure.
            (None, _) if self.is_outside_filter(origin) => (OriginTimer::Grace, now),
            (None, _) => (OriginTimer::Grace, now + self.timers.grace_period),
            (Some(next_hop), UpstreamState::Neighbour(current))
                if current != next_hop
                    && self.neighbours[current].is_usable
                    && !self.is_origin_unresolved(origin) =>
            {
                // Costs fall strictly along working upstreams, so keeping one forms no lasting loop.
                let path = self.neighbours[current].get_path(origin);
                let is_working = path.is_some_and(|path| path.cost < state.distance);
                if is_working && state.get_timer() != Some(OriginTimer::Settle) {
                    let start = self.compute_stable_time(origin, next_hop).max(now + SETTLE_DELAY);
                    (OriginTimer::Rebalance, start + self.compute_batch_delay(origin, next_hop))
                } else {
                    (OriginTimer::Settle, now + SETTLE_DELAY)
                }
            }
            (Some(next_hop), previous) => {
                if previous == UpstreamState::Unreachable {
                    self.check_origin_id(now, origin);
                }
                self.origins.stop_timer(origin);
                self.set_upstream(now, origin, UpstreamState::Neighbour(next_hop));
                let Some(deadline) = self.origins[origin].held_until else { return };
                (OriginTimer::Hold, deadline)
            }
        };
        self.origins.start_timer(origin, timer, deadline);
    }

    pub(super) fn set_upstream(&mut self, now: Timestamp, origin: OriginIndex, upstream: UpstreamState) {
        let state = &mut self.origins[origin];
        if std::mem::replace(&mut state.upstream, upstream) != upstream {
            state.upstream_since = now;
            self.events.push_back(RoutingEvent::UpstreamChanged { origin: state.id });
        }
    }

    pub(super) fn handle_origin_timer(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        timer: OriginTimer,
        has_demand: impl Fn(OriginId) -> bool,
    ) {
        match (timer, self.origins[origin].next_hop) {
            (OriginTimer::Forget, _) if self.is_origin_referenced(origin) => {}
            (OriginTimer::Forget, _) => return self.forget_origin(now, origin),
            (OriginTimer::Hold, _) => return self.select_path(now, origin, None),
            // The stable time moved while the timer ran.
            (OriginTimer::Rebalance, Some(next_hop)) if now < self.compute_stable_time(origin, next_hop) => {}
            (OriginTimer::Rebalance, Some(next_hop))
                if self.is_late_path(origin, next_hop) && has_demand(self.origins[origin].id) =>
            {
                return self.origins.start_timer(origin, timer, now + DEMAND_CHECK_INTERVAL);
            }
            (_, Some(next_hop)) => {
                let is_rebalance = timer == OriginTimer::Rebalance;
                self.counters.increment(if is_rebalance {
                    Counter::UpstreamRebalances
                } else {
                    Counter::UpstreamSettles
                });
                self.set_upstream(now, origin, UpstreamState::Neighbour(next_hop));
            }
            (_, None) => {
                self.counters.add(Counter::OriginsLost, (!self.is_outside_filter(origin)).into());
                self.set_upstream(now, origin, UpstreamState::Unreachable);
            }
        }
        self.update_upstream(now, origin);
    }

    /// Returns whether `next_hop` is no better than the upstream, and was only slower to advertise `origin` when that was new.
    fn is_late_path(&self, origin: OriginIndex, next_hop: NeighbourIndex) -> bool {
        let state = &self.origins[origin];
        self.neighbours[next_hop].usable_since < state.discovered_at
            && state.upstream_since < state.discovered_at + MIN_NEIGHBOUR_UPTIME
            && matches!(state.upstream, UpstreamState::Neighbour(current) if self.is_equal_cost(origin, current))
    }

    pub(super) fn compute_min_uptime_end(&self, neighbour: NeighbourIndex) -> Timestamp {
        self.neighbours[neighbour].usable_since + MIN_NEIGHBOUR_UPTIME
    }

    /// Returns when `neighbour` has been usable for long enough to take the interest in `origin`.
    pub(super) fn compute_return_time(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> Timestamp {
        if !self.neighbours[neighbour].has_stalled {
            return self.compute_min_uptime_end(neighbour);
        }
        let fraction = self.compute_tie_hash(origin, neighbour) as u16 as f64 / f64::from(u16::MAX);
        self.neighbours[neighbour].usable_since + STALL_RETURN_DELAY.mul_f64(1.0 + fraction)
    }

    pub(super) fn compute_batch_delay(&self, origin: OriginIndex, next_hop: NeighbourIndex) -> Duration {
        REBALANCE_BATCH_INTERVAL * (self.compute_tie_hash(origin, next_hop) % REBALANCE_BATCH_COUNT) as u32
    }

    /// Returns the time from which `next_hop` may take interest in `origin` from a working upstream.
    fn compute_stable_time(&self, origin: OriginIndex, next_hop: NeighbourIndex) -> Timestamp {
        let state = &self.origins[origin];
        let stable_time =
            self.compute_return_time(origin, next_hop).max(self.neighbours[next_hop].saturated_until);
        // After a restart or a publisher's failover, the backlog of one origin arrives from another.
        let may_have_backlog =
            self.last_outage_at.is_some_and(|time| state.reachable_since < time + self.timers.retention);
        if may_have_backlog
            && let UpstreamState::Neighbour(current) = state.upstream
            && self.is_equal_cost(origin, current)
        {
            return stable_time.max(state.reachable_since + CATCH_UP_DURATION);
        }
        stable_time
    }

    fn is_origin_referenced(&self, origin: OriginIndex) -> bool {
        self.origins[origin].claims_source.is_some()
            || self.origins[origin].hold_down.is_active()
            || self.neighbours.iter_related(origin).map(|index| &self.neighbours[index]).any(|neighbour| {
                neighbour.get_path(origin).is_some() || neighbour.has_flag(origin, Flag::Queued)
            })
    }

    fn forget_origin(&mut self, now: Timestamp, origin: OriginIndex) {
        self.neighbours.clear_origin(origin);
        let is_lost = !self.is_outside_filter(origin);
        let mut state = self.origins.remove(origin);
        self.transit.last_lost_origin.take_if(|id| *id == state.id);
        if is_lost {
            self.record_lost_claims(now, &state);
        }
        state.claims.clear(origin, &mut self.claim_index, 0);
        self.events.push_back(RoutingEvent::OriginForgotten { origin: state.id });
        self.counters.increment(Counter::OriginsForgotten);
    }
}
