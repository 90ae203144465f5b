//! Spreading the move of sparse tracks over time (R7, `journal/restart-waves.md`).
//!
//! A moved route costs the new upstream as much as ten frames. If all neighbours of a crashed hub moved everything at
//! once, the running tracks and the joins would wait behind routes that have no record to send.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::budget::Work;
use crate::context::Context;
use crate::rate::Rate;
use crate::store::Track;
use crate::timer::Timer;
use crate::{Prefix, Scope, Timestamp};

/// A track is sparse if it has at most one record in this time.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(250);
/// More routes than fit in [`MAX_SPREAD_DURATION`] get less time each.
const ROUTE_INTERVAL: Duration = Duration::from_micros(60);
/// With [`RUNNING_TRACK_DURATION`], it is below the second after which a pending track is reported (D16).
const MAX_SPREAD_DURATION: Duration = Duration::from_millis(600);
/// This many sparse routes move without a delay.
const BURST_ROUTE_COUNT: u32 = 256;
/// One expiry of the timer releases the routes of this time.
const STEP_DURATION: Duration = Duration::from_millis(4);
/// An upstream whose marker takes this much longer than the round trip gets no further sparse routes.
const MAX_MARKER_DELAY: Duration = Duration::from_millis(10);
/// For this long from the start of a period, sparse routes also wait until the upstream has listed all earlier prefixes.
const RUNNING_TRACK_DURATION: Duration = Duration::from_millis(300);
/// A prefix with more tracks moves at once, which bounds the work of [`MovePacer::delay_prefix`].
const MAX_PREFIX_TRACK_COUNT: usize = 1024;
/// The periods that may end within one retention. Upstreams that fail in turn thus starve no track (P1).
const MAX_PERIOD_COUNT: usize = 3;

type ScopedPrefix = (Scope, Prefix);

/// A period starts with the first delay, and lasts for the pending timeout (E7). No prefix waits beyond its end.
#[derive(Debug, Default)]
pub(in crate::relay) struct MovePacer {
    /// The newest is the last.
    period_ends: [Option<Timestamp>; MAX_PERIOD_COUNT],
    /// The routes that have been delayed in this period.
    route_count: u32,
    /// When every route that has moved has had its interval.
    idle_at: Timestamp,
    /// The delayed prefixes, each with its routes. The front is released first.
    queue: VecDeque<(ScopedPrefix, u32)>,
    /// Whether each of those still waits. A released one leaves with its request.
    states: BTreeMap<ScopedPrefix, bool>,
}

/// How far an upstream is behind this relay's edits.
#[derive(Default)]
pub(in crate::relay) struct UpstreamBacklog {
    /// The wait of the oldest edit for its marker, less the round trip.
    pub marker_delay: Duration,
    /// Whether a marker or `SYNCED` is outstanding.
    pub is_listing: bool,
}

fn is_sparse(track: &Track, now: Timestamp) -> bool {
    track.rate < Rate::MIN_REPORTED
        && u128::from(track.head_seq.0) * MIN_SPARSE_INTERVAL.as_micros() <= track.get_age(now).as_micros()
}

/// Returns whether `track` has a record each second, and has lately missed one. After an earlier failover, a further delay
/// could leave it without a frame or a notice for too long (P4).
fn is_overdue(track: &Track, context: &Context) -> bool {
    let interval = track.get_age(context.now).checked_div(track.head_seq.0.try_into().unwrap_or(u32::MAX));
    interval
        .filter(|interval| *interval <= Duration::from_secs(1))
        .zip(track.log.get_last_write())
        .is_some_and(|(interval, time)| {
            (interval + 2 * MIN_SPARSE_INTERVAL..context.timers.retention)
                .contains(&context.now.duration_since(time))
        })
}

impl MovePacer {
    /// Returns whether the request for a prefix must wait until [`Self::pop_due_prefix`] returns it.
    /// `tracks` has each of its tracks, with whether that has a reader.
    pub fn delay_prefix<'a>(
        &mut self,
        context: &mut Context,
        key: ScopedPrefix,
        tracks: impl Iterator<Item = (&'a Track, bool)>,
    ) -> bool {
        if let Entry::Occupied(entry) = self.states.entry(key.clone()) {
            return *entry.get() || entry.remove();
        }
        let (now, mut route_count) = (context.now, 0);
        for (index, (track, has_reader)) in tracks.enumerate() {
            context.budget.spend(Work::Read, 4);
            if index == MAX_PREFIX_TRACK_COUNT
                || has_reader && (!is_sparse(track, now) || is_overdue(track, context))
            {
                return false;
            }
            route_count += u32::from(has_reader);
        }
        if route_count == 0
            || self.queue.is_empty() && self.idle_at <= now + ROUTE_INTERVAL * BURST_ROUTE_COUNT
        {
            self.idle_at = self.idle_at.max(now) + ROUTE_INTERVAL * route_count;
            return false;
        }
        // The next upstream may fail just before the period ends, which would release all routes at once.
        let period = context.timers.get_pending_timeout();
        if self.queue.is_empty()
            && now + period / 3 >= self.get_period_end()
            && self.period_ends[0].is_none_or(|end| now >= end + context.timers.retention)
        {
            (self.period_ends[0], self.route_count) = (Some(now + period), 0);
            self.period_ends.rotate_left(1);
        }
        if now >= self.get_period_end() {
            return false;
        }
        context.budget.spend(Work::Visit, 2);
        self.route_count = self.route_count.saturating_add(route_count);
        self.states.insert(key.clone(), true);
        self.queue.push_back((key, route_count));
        context.timer_table.set_if_earlier(Timer::Pacer, now + STEP_DURATION);
        true
    }

    fn get_period_end(&self) -> Timestamp {
        self.period_ends[MAX_PERIOD_COUNT - 1].unwrap_or_default()
    }

    /// Releases and returns the delayed prefixes that overlap `prefix`, because a join waits for them.
    pub fn release_overlapping(&mut self, scope: Scope, prefix: &Prefix) -> Vec<Prefix> {
        if self.queue.is_empty() {
            return Vec::new();
        }
        let candidates = self.states.range_mut(..(scope, prefix.to_upper_bound())).rev();
        let entries = candidates.take_while(|(key, _)| key.0 == scope && key.1.overlaps(prefix));
        entries.filter_map(|(key, is_waiting)| std::mem::take(is_waiting).then(|| key.1.clone())).collect()
    }

    /// Handles [`Timer::Pacer`], until it returns `None`.
    pub fn pop_due_prefix(
        &mut self,
        context: &mut Context,
        get_backlog: impl Fn(Scope) -> UpstreamBacklog,
    ) -> Option<ScopedPrefix> {
        let (now, period) = (context.now, context.timers.get_pending_timeout());
        let is_early = now + period < self.get_period_end() + RUNNING_TRACK_DURATION;
        let is_late = |scope| {
            let backlog = get_backlog(scope);
            backlog.marker_delay > MAX_MARKER_DELAY || is_early && backlog.is_listing
        };
        while let Some((key, route_count)) = self.queue.front() {
            if !context.budget.has_capacity() {
                context.schedule_work(Timer::Pacer);
                return None;
            }
            if now < self.get_period_end() && (self.idle_at > now + STEP_DURATION || is_late(key.0)) {
                context.start_timer(Timer::Pacer, STEP_DURATION);
                return None;
            }
            context.budget.spend(Work::Visit, 2);
            let duration = ROUTE_INTERVAL.min(MAX_SPREAD_DURATION / self.route_count) * *route_count;
            let (key, _) = self.queue.pop_front()?;
            if self.states.get_mut(&key).is_some_and(std::mem::take) {
                self.idle_at = (self.idle_at.max(now) + duration).min(self.get_period_end());
                return Some(key);
            }
        }
        // A released prefix stays if the demand for it has ended.
        match self.get_period_end() + period {
            deadline if now < deadline => context.timer_table.set(Timer::Pacer, deadline),
            _ => context.free_in_slices(std::mem::take(&mut self.states).into_keys()),
        }
        self.queue = VecDeque::new();
        None
    }
}
