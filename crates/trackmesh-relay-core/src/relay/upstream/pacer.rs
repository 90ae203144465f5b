//! Spreading the failover of sparse tracks over time (R7, `journal/restart-waves.md`).
//!
//! A moved route costs the new upstream as much as ten frames. If all neighbours of a crashed hub moved everything at
//! once, the running tracks and the joins would wait behind routes that have no record to send.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::budget::Work;
use crate::context::Context;
use crate::rate::Rate;
use crate::store::Track;
use crate::timer::Timer;
use crate::{Scope, Timestamp};

/// A track is sparse if it has at most one record in this time.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(250);
/// Moves 10,000 routes within half of the default pending timeout.
const ROUTE_INTERVAL: Duration = Duration::from_micros(75);
/// This many sparse routes move without a delay.
const BURST_ROUTE_COUNT: u32 = 256;
/// A scope with more tracks moves at once, which bounds the work of [`FailoverPacer::delay_scope`].
const MAX_SCOPE_TRACK_COUNT: usize = 512;

#[derive(Debug, Default)]
pub(in crate::relay) struct FailoverPacer {
    /// The scopes whose interest has lost its upstream, and that wait before they request the next.
    deadlines: BTreeMap<Scope, Timestamp>,
    /// When every route that has been counted would have had its [`ROUTE_INTERVAL`].
    idle_at: Timestamp,
}

fn is_sparse(track: &Track, now: Timestamp) -> bool {
    track.rate < Rate::MIN_REPORTED
        && u128::from(track.head_seq.0) * MIN_SPARSE_INTERVAL.as_micros() <= track.get_age(now).as_micros()
}

impl FailoverPacer {
    /// Returns whether `scope`, which has no upstream, must wait for [`Timer::Move`] before it gets one.
    /// `tracks` has each of its tracks, with whether that has a reader.
    pub fn delay_scope<'a>(
        &mut self,
        context: &mut Context,
        scope: Scope,
        tracks: impl Iterator<Item = (&'a Track, bool)>,
    ) -> bool {
        if let Some(deadline) = self.deadlines.get(&scope) {
            return context.now < *deadline;
        }
        let mut route_count = 0;
        for (index, (track, has_reader)) in tracks.enumerate() {
            context.budget.spend(Work::Read, 4);
            if index == MAX_SCOPE_TRACK_COUNT || has_reader && !is_sparse(track, context.now) {
                return false;
            }
            route_count += u32::from(has_reader);
        }
        let backlog = self.idle_at.duration_since(context.now);
        self.idle_at = context.now + backlog + ROUTE_INTERVAL * route_count;
        let max_delay = context.timers.get_pending_timeout() / 2;
        // Further routes share the same period, so that they do not all move at its end.
        let delay = backlog.saturating_sub(ROUTE_INTERVAL * BURST_ROUTE_COUNT).as_micros();
        let delay = Duration::from_micros(delay.checked_rem(max_delay.as_micros()).unwrap_or(0) as u64);
        // The delays of upstreams that fail in turn do not add up.
        let overdue_at = context.timer_table.get(Timer::Failover(scope)).unwrap_or(Timestamp::MAX);
        let deadline = (context.now + delay).min(overdue_at.saturating_sub(max_delay));
        let is_delayed = route_count > 0 && context.now < deadline;
        if is_delayed {
            self.deadlines.insert(scope, deadline);
            context.timer_table.set(Timer::Move(scope), deadline);
        }
        is_delayed
    }

    /// Ends the delay of `scope`, if it has one, because a join waits for it.
    pub fn end_delay(&mut self, context: &mut Context, scope: Scope) {
        if let Some(deadline) = self.deadlines.get_mut(&scope) {
            *deadline = context.now;
            context.schedule_work(Timer::Move(scope));
        }
    }

    /// Follows a change of the upstream of `scope` that [`Self::delay_scope`] has not delayed.
    pub fn remove_scope(&mut self, context: &mut Context, scope: Scope) {
        if self.deadlines.remove(&scope).is_some() {
            context.timer_table.stop(Timer::Move(scope));
        }
    }
}
