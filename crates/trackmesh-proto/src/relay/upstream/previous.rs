//! Interest that stays on a previous upstream until nothing more is needed from it (R8).

use std::time::Duration;

use crate::budget::Work;
use crate::context::{Channel, Context};
use crate::interest::RouteState;
use crate::path::PathRanges;
use crate::relay::fan_in::FanIn;
use crate::relay::fan_out::FanOut;
use crate::relay::supply::Supply;
use crate::requester::PrefixChange;
use crate::responder::{Cursor, TrackProvider};
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::{OriginId, PrefixSet, Timestamp};

/// A check may visit every track of the origin, so the interval grows with the time since the change.
pub(super) const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(in crate::relay) struct PreviousUpstream {
    origin: OriginId,
    slot: Slot,
    /// The interest on the session. It shrinks with the demand, and never grows.
    prefixes: PrefixSet,
    started_at: Timestamp,
    /// The start of the current timeout.
    renewed_at: Timestamp,
    timer: Timer,
    /// What an unfinished check has yet to visit.
    unchecked_paths: PathRanges,
    /// Whether routing excludes a cycle of previous upstreams, for as long as the origin stays unreachable.
    is_loop_free: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(in crate::relay) enum Verdict {
    Keep,
    Release,
    /// The work budget was spent first.
    Undecided,
}

impl PreviousUpstream {
    pub(super) fn new(
        context: &mut Context,
        origin: OriginId,
        channel: Channel,
        prefixes: PrefixSet,
    ) -> Self {
        let (now, slot, timer, unchecked_paths) =
            (context.now, channel.slot, Timer::PreviousUpstream(channel, origin), PathRanges::new());
        context.start_timer(timer, MIN_CHECK_INTERVAL);
        Self {
            origin,
            slot,
            prefixes,
            started_at: now,
            renewed_at: now,
            timer,
            unchecked_paths,
            is_loop_free: false,
        }
    }

    pub(super) fn get_key(&self) -> (OriginId, Slot) {
        (self.origin, self.slot)
    }

    pub(super) fn set_loop_free(&mut self, is_loop_free: bool) {
        self.is_loop_free = is_loop_free;
    }

    /// Discards what an unfinished check has found, because the origin's upstream has changed.
    pub(super) fn restart_check(&mut self) {
        self.unchecked_paths.clear();
    }

    /// Cuts the session's interest to its intersection with `demand`. Returns the old prefixes.
    pub fn restrict(&mut self, context: &mut Context, fan_in: &mut FanIn, demand: &PrefixSet) -> PrefixSet {
        let target = self.prefixes.intersect(demand);
        let (remove, add) = self.prefixes.compute_edit(&target);
        fan_in[self.slot].request_changes(context, self.origin.into(), &remove, PrefixChange::Remove);
        fan_in[self.slot].request_changes(context, self.origin.into(), &add, PrefixChange::Add);
        std::mem::replace(&mut self.prefixes, target)
    }

    /// Decides whether some track still needs the session.
    ///
    /// Such interest can form a cycle that keeps its own routes active. It therefore has a timeout,
    /// which only the arrival of records that no upstream offers renews.
    pub fn check(&mut self, context: &mut Context, supply: &Supply, fan_out: &FanOut) -> Verdict {
        let is_unreachable = supply.upstreams.get_upstream(self.origin) == Upstream::Unreachable;
        let timeout = if is_unreachable && self.is_loop_free {
            context.timers.retention
        } else {
            context.timers.close_timeout
        };
        let has_timed_out = context.now >= self.renewed_at + timeout;
        if !has_timed_out && !self.prefixes.iter().all(|prefix| supply.is_synced(self.origin, prefix)) {
            return self.schedule_check(context);
        }
        if self.unchecked_paths.is_empty() {
            self.unchecked_paths
                .extend(self.prefixes.iter().map(|prefix| prefix.to_origin_range(self.origin.into())));
        }
        while context.budget.has_capacity()
            && let Some((_, ids)) = supply.store.get_index().take_slice(&mut self.unchecked_paths)
        {
            context.budget.spend(Work::Visit, ids.len());
            let is_needed = |id: TrackId| match has_timed_out {
                true => {
                    self.is_exclusive(supply, id)
                        && supply.store[id].log.find_first_written(self.renewed_at).is_some()
                }
                false => self.is_exclusive(supply, id) || self.awaits_repair(supply, fan_out, id),
            };
            if ids.into_iter().any(is_needed) {
                if has_timed_out {
                    self.renewed_at = context.now;
                }
                return self.schedule_check(context);
            }
        }
        if self.unchecked_paths.is_empty() {
            Verdict::Release
        } else {
            context.schedule_work(self.timer);
            Verdict::Undecided
        }
    }

    fn schedule_check(&mut self, context: &mut Context) -> Verdict {
        context.start_timer(
            self.timer,
            (context.now.duration_since(self.started_at) / 8).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL),
        );
        self.restart_check();
        Verdict::Keep
    }

    /// Returns whether a track has an active route on the session, and none from a publisher or from
    /// the upstream of any origin.
    fn is_exclusive(&self, supply: &Supply, id: TrackId) -> bool {
        supply.fan_in.get_supplier(id, self.slot).is_some_and(|inbound| inbound.routes.is_active(self.origin))
            && supply.iter_selected_routes(id).all(|route| {
                supply.upstreams.get_upstream(route.origin) == Upstream::Unreachable
                    || (route.origin != self.origin && route.state == RouteState::Detached)
            })
    }

    /// Returns whether a reader lacks a record that the upstream's live stream has passed.
    fn awaits_repair(&self, supply: &Supply, fan_out: &FanOut, id: TrackId) -> bool {
        let Some((slot, inbound)) = supply.get_upstream_track(id, self.origin) else { return false };
        let is_blocked = |cursor: &Cursor| {
            cursor.routes.has_active()
                && cursor.next_seq < inbound.next_seq
                && supply.store[id].log.get(cursor.next_seq).is_none()
        };
        supply.fan_in[slot].is_fetching(id)
            || fan_out.iter_readers(id).any(|(_, cursor)| cursor.has_fetches || is_blocked(cursor))
    }
}
