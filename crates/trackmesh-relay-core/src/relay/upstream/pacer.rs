//! Spreading the failover of sparse tracks over time (R7, `journal/restart-waves.md`).
//!
//! A moved route costs the new upstream as much as ten frames. If all neighbours of a crashed hub moved everything at
//! once, the running tracks and the joins would wait behind routes that have no record to send.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::budget::Work;
use crate::context::Context;
use crate::rate::Rate;
use crate::store::Track;
use crate::timer::Timer;
use crate::{Prefix, Scope, Timestamp};

/// A track is sparse if it has at most one record in this time.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(250);
/// Moves 10,000 routes within half of the default pending timeout.
const ROUTE_INTERVAL: Duration = Duration::from_micros(75);
/// This many sparse routes move without a delay.
const BURST_ROUTE_COUNT: usize = 256;
/// A prefix with more tracks moves at once, which bounds the work of [`FailoverPacer::delay_prefix`].
const MAX_PREFIX_TRACK_COUNT: usize = 1024;

type ScopedPrefix = (Scope, Prefix);

#[derive(Debug, Default)]
pub(in crate::relay) struct FailoverPacer {
    /// The ends of the last two periods, the newest last. Each period starts at the close of an upstream.
    period_ends: [Option<Timestamp>; 2],
    /// The sparse routes that have been scheduled in this period.
    route_count: usize,
    /// When each of their prefixes may be requested.
    deadlines: BTreeMap<ScopedPrefix, Timestamp>,
    /// Those that still wait.
    queue: BTreeSet<(Timestamp, ScopedPrefix)>,
}

/// It ends before any route is overdue (E7).
fn get_period(context: &Context) -> Duration {
    context.timers.get_pending_timeout() / 2
}

fn is_sparse(track: &Track, now: Timestamp) -> bool {
    track.rate < Rate::MIN_REPORTED
        && u128::from(track.head_seq.0) * MIN_SPARSE_INTERVAL.as_micros() <= track.get_age(now).as_micros()
}

impl FailoverPacer {
    /// Follows the close of a session that has supplied `route_count` routes. Only two periods end within one retention,
    /// so upstreams that fail in turn starve no track (P1).
    pub fn handle_close(&mut self, context: &mut Context, route_count: usize) {
        let [older_end, newer_end] = self.period_ends;
        if route_count > BURST_ROUTE_COUNT
            && self.deadlines.is_empty()
            && !self.is_active(context.now)
            && older_end.is_none_or(|end| context.now >= end + context.timers.retention)
        {
            (self.period_ends, self.route_count) = ([newer_end, Some(context.now + get_period(context))], 0);
        }
    }

    /// Returns false if [`Self::delay_prefix`] must not be called.
    #[inline]
    pub fn is_active(&self, now: Timestamp) -> bool {
        Some(now) < self.period_ends[1]
    }

    /// Returns whether the request for a prefix must wait until [`Self::pop_due_prefix`] returns it.
    /// `tracks` has each of its tracks, with whether that has a reader.
    pub fn delay_prefix<'a>(
        &mut self,
        context: &mut Context,
        key: ScopedPrefix,
        tracks: impl Iterator<Item = (&'a Track, bool)>,
    ) -> bool {
        context.budget.spend(Work::Visit, 2);
        if let Some(deadline) = self.deadlines.get(&key) {
            return context.now < *deadline;
        }
        let mut route_count = 0;
        for (index, (track, has_reader)) in tracks.enumerate() {
            context.budget.spend(Work::Read, 4);
            if index == MAX_PREFIX_TRACK_COUNT || has_reader && !is_sparse(track, context.now) {
                return false;
            }
            route_count += usize::from(has_reader);
        }
        let (period, earlier_count) =
            (get_period(context), self.route_count.saturating_sub(BURST_ROUTE_COUNT));
        self.route_count += route_count;
        // Further routes share the same period, so that they do not all move at its end.
        let offset = (ROUTE_INTERVAL.as_micros() * earlier_count as u128) % period.as_micros();
        let end = self.period_ends[1].expect("the pacer is active");
        let deadline = end.saturating_sub(period - Duration::from_micros(offset as u64));
        let is_delayed = route_count > 0 && context.now < deadline;
        if is_delayed {
            self.deadlines.insert(key.clone(), deadline);
            self.queue.insert((deadline, key));
            context.timer_table.set_if_earlier(Timer::Pacer, deadline);
        }
        is_delayed
    }

    /// Ends the delay of the prefixes that overlap `prefix`, because a join waits for them.
    pub fn end_delay(&mut self, context: &mut Context, scope: Scope, prefix: &Prefix) {
        if self.queue.is_empty() {
            return;
        }
        let candidates = self.deadlines.range_mut(..(scope, prefix.to_upper_bound())).rev();
        for (key, deadline) in candidates.take_while(|(key, _)| key.0 == scope && key.1.overlaps(prefix)) {
            context.budget.spend(Work::Visit, 1);
            if context.now < *deadline {
                self.queue.remove(&(std::mem::replace(deadline, context.now), key.clone()));
                self.queue.insert((context.now, key.clone()));
                context.schedule_work(Timer::Pacer);
            }
        }
    }

    /// Handles [`Timer::Pacer`], until it returns `None`.
    pub fn pop_due_prefix(&mut self, context: &mut Context) -> Option<ScopedPrefix> {
        match self.queue.first().map(|entry| entry.0) {
            Some(deadline) if deadline <= context.now && context.budget.has_capacity() => {
                context.budget.spend(Work::Visit, 2);
                return self.queue.pop_first().map(|entry| entry.1);
            }
            Some(deadline) => context.timer_table.set(Timer::Pacer, deadline.max(context.now)),
            None => match self.period_ends[1].filter(|end| context.now < *end) {
                Some(end) => context.timer_table.set(Timer::Pacer, end),
                None => context.free_in_slices(std::mem::take(&mut self.deadlines).into_iter()),
            },
        }
        None
    }
}
