//! Interest that stays on a previous upstream until nothing more is needed from it (R8).

use crate::wire::RouteState;
use std::ops::Range;
use std::time::Duration;

use crate::budget::Work;
use crate::context::Context;
use crate::relay::fan_out::FanOut;
use crate::relay::inbound_state::InboundState;
use crate::responder::{Cursor, TrackProvider};
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::{Path, Prefix, Scope, Timestamp};

/// A check may visit every track of the origin, so the interval grows with the time since the change.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(in crate::relay) struct PreviousUpstream {
    scope: Scope,
    slot: Slot,
    started_at: Timestamp,
    /// The start of the current timeout.
    renewed_at: Timestamp,
    timer: Timer,
    /// The upstream is synced for the session's prefixes before these paths.
    unsynced_paths: Range<Path>,
    /// The tracks that an unfinished check has yet to visit.
    unchecked_paths: Range<Path>,
    /// Whether routing excludes a cycle of previous upstreams, for as long as the origin stays unreachable.
    is_loop_free: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(in crate::relay) enum CheckResult {
    Keep,
    Release,
}

impl PreviousUpstream {
    pub(super) fn new(context: &mut Context, scope: Scope, slot: Slot) -> Self {
        let (now, slot, timer) = (context.now, slot, Timer::PreviousUpstream(slot, scope));
        context.start_timer(timer, MIN_CHECK_INTERVAL);
        let [unsynced_paths, unchecked_paths] = [(); 2].map(|()| Prefix::root().to_range());
        Self {
            scope,
            slot,
            started_at: now,
            renewed_at: now,
            timer,
            unsynced_paths,
            unchecked_paths,
            is_loop_free: false,
        }
    }

    pub(super) fn get_key(&self) -> (Scope, Slot) {
        (self.scope, self.slot)
    }

    pub(super) fn set_loop_free(&mut self, is_loop_free: bool) {
        self.is_loop_free = is_loop_free;
    }

    /// Discards what an unfinished check has found, because the origin's upstream has changed.
    pub(super) fn restart_check(&mut self) {
        (self.unsynced_paths.start, self.unchecked_paths.start) = (Prefix::root(), Prefix::root());
    }

    /// Decides whether some track still needs the session.
    ///
    /// Such interest can form a cycle that keeps its own routes active. It therefore has a timeout,
    /// which only the arrival of records that no upstream offers renews. It does not apply to the wait for
    /// the upstream's listing while `is_listing_advancing`.
    pub fn check(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        fan_out: &FanOut,
        is_listing_advancing: bool,
    ) -> CheckResult {
        let is_unreachable = inbound_state.upstreams.get_upstream(self.scope) == Upstream::Unreachable;
        let timeout = if is_unreachable && self.is_loop_free {
            context.timers.retention
        } else if is_unreachable {
            // With the grace period before it, this is within P3's 2 s.
            context.timers.unusable_timeout
        } else {
            context.timers.close_timeout
        };
        let has_timed_out = context.now >= self.renewed_at + timeout;
        let prefixes = inbound_state.upstreams.get_interest(self.slot).get_requested(self.scope);
        for prefix in
            prefixes.iter_range(&self.unsynced_paths).take_while(|_| !has_timed_out || is_listing_advancing)
        {
            self.unsynced_paths.start = prefix.clone();
            if !inbound_state.is_synced(self.scope, prefix) {
                return self.schedule_check(context);
            }
            if !context.budget.has_capacity() {
                break;
            }
            context.budget.spend(Work::Visit, 1);
        }
        while !self.unchecked_paths.is_empty() && !prefixes.is_empty() {
            if !context.budget.has_capacity() {
                context.schedule_work(self.timer);
                return CheckResult::Keep;
            }
            let start = &self.unchecked_paths.start;
            let Some(prefix) =
                prefixes.find_covering(start).or_else(|| prefixes.iter_range(&self.unchecked_paths).next())
            else {
                break;
            };
            let (ids, end) = inbound_state
                .store
                .get_index()
                .list_slice(self.scope, start.max(prefix).clone()..prefix.to_upper_bound());
            self.unchecked_paths.start = end;
            context.budget.spend(Work::Visit, 2 + ids.len());
            // A repair is stored before the newest segment.
            let get_last_write = |id: TrackId| {
                inbound_state.store[id]
                    .log
                    .iter_segments()
                    .map(|segment| segment.get_last_write())
                    .max()
                    .unwrap_or_default()
            };
            let is_needed = |id: TrackId| match has_timed_out {
                true => self.is_exclusive(inbound_state, id) && context.now < get_last_write(id) + timeout,
                false => {
                    self.is_exclusive(inbound_state, id) || self.awaits_repair(inbound_state, fan_out, id)
                }
            };
            if let Some(id) = ids.into_iter().find(|id| is_needed(*id)) {
                if has_timed_out {
                    self.renewed_at = get_last_write(id);
                }
                return self.schedule_check(context);
            }
        }
        CheckResult::Release
    }

    fn schedule_check(&mut self, context: &mut Context) -> CheckResult {
        context.start_timer(
            self.timer,
            (context.now.duration_since(self.started_at) / 8).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL),
        );
        self.unchecked_paths.start = Prefix::root();
        CheckResult::Keep
    }

    /// Returns whether a track has an active route on the session, and none from a publisher or from
    /// the upstream of any origin.
    fn is_exclusive(&self, inbound_state: &InboundState, id: TrackId) -> bool {
        inbound_state
            .fan_in
            .get_supplier(id, self.slot)
            .is_some_and(|inbound| inbound.routes.is_active(self.scope))
            && inbound_state.iter_selected_routes(id, self.scope.get_class()).all(|route| {
                inbound_state.upstreams.get_upstream(route.origin.into()) == Upstream::Unreachable
                    || (route.scope != self.scope && route.state == RouteState::Detached)
            })
    }

    /// Returns whether a reader lacks a record that the upstream's live stream has passed.
    fn awaits_repair(&self, inbound_state: &InboundState, fan_out: &FanOut, id: TrackId) -> bool {
        let Some((slot, inbound)) = inbound_state.get_upstream_track(id, self.scope) else { return false };
        let is_blocked = |cursor: &Cursor| {
            cursor.routes.has_live_stream()
                && cursor.next_seq < inbound.next_seq
                && inbound_state.store[id].log.get(cursor.next_seq).is_none()
        };
        inbound_state.fan_in[slot].is_fetching(id)
            || fan_out.iter_readers(id).any(|(_, cursor)| cursor.has_fetches || is_blocked(cursor))
    }
}
