//! Telling an upstream session that cannot carry its demand from one that drains a backlog (R9).

use std::ops::Range;
use std::time::Duration;

use super::RETURN_DELAY;
use super::load::Load;
use super::shedding::STEP_INTERVAL;
use crate::Timestamp;
use crate::wire::Health;

/// A full session is overloaded from this lag. A keyframe on a link that is not full waits for less.
const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(350);
/// An overloaded session has been full for this many samples.
const MIN_FULL_COUNT: u32 = 4;
/// A sample with this lag is a peak, and so is one with half of it above the target utilisation or after an overload.
const MIN_PEAK_LAG: Duration = Duration::from_millis(500);
/// A session is late if its peaks are less than this apart, for longer than this. It exceeds a group of video.
const PEAK_INTERVAL: Duration = Duration::from_millis(2500);

/// What the samples of one session have shown.
#[derive(Debug, Default)]
pub(super) struct History {
    /// The samples in which the session was full since it began to lag, less those in which it was not.
    full_count: u32,
    /// The consecutive heartbeats at which the peer was short of CPU, up to [`MIN_FULL_COUNT`].
    peer_shortage_count: u32,
    overloaded_at: Option<Timestamp>,
    /// From the first to the last of the latest peaks.
    peaks: Option<Range<Timestamp>>,
    /// Since when the session has been overloaded or late.
    started_at: Option<Timestamp>,
    /// From when the session may take all the demand of a late one.
    pub idle_at: Timestamp,
    /// The sum of the `excess_ratio` of the moves that have been deferred since the session began to lag.
    deferred_ratio: f64,
    next_step_at: Timestamp,
}

/// Why interest leaves a session.
#[derive(Clone, Copy, Debug)]
pub(super) struct MigrationReason {
    /// The excess of its demand goes to any neighbour that has spare capacity.
    pub is_overloaded: bool,
    /// Its lag persists, whatever its capacity. All of its demand goes to idle neighbours.
    pub is_late: bool,
    /// For how long it has been either.
    pub duration: Duration,
}

impl History {
    pub fn add_sample(
        &mut self,
        now: Timestamp,
        load: &Load,
        peer_health: Health,
    ) -> Option<MigrationReason> {
        self.idle_at = self.idle_at.max(now + PEAK_INTERVAL);
        self.full_count = if load.is_full() {
            MIN_FULL_COUNT.min(self.full_count + 1)
        } else {
            self.full_count.saturating_sub(1)
        };
        // A peer that is short of CPU sends in bursts, so its throughput overstates its capacity.
        let full_count = self.full_count.max(self.peer_shortage_count);
        let mut is_overloaded = full_count == MIN_FULL_COUNT && load.lag >= MIN_OVERLOAD_LAG;
        self.overloaded_at = is_overloaded.then_some(now).or(self.overloaded_at);
        let was_overloaded = self.overloaded_at.is_some_and(|time| now < time + RETURN_DELAY / 2);
        let min_peak_lag = MIN_PEAK_LAG / if load.exceeds_target() || was_overloaded { 2 } else { 1 };
        let mut is_late = load.lag >= min_peak_lag && self.add_peak(now);
        // All the readers of a full uplink are late at once, and it can carry most of them.
        if is_late && peer_health.full_uplink_rank.is_some() && load.exceeds_target() {
            (is_overloaded, is_late) = (true, false);
        }
        self.started_at = (is_overloaded || is_late).then_some(self.started_at.unwrap_or(now));
        Some(MigrationReason { is_overloaded, is_late, duration: now.duration_since(self.started_at?) })
    }

    /// Returns whether the session is late.
    fn add_peak(&mut self, now: Timestamp) -> bool {
        let peaks = self.peaks.take().filter(|peaks| now <= peaks.end + PEAK_INTERVAL);
        let start = peaks.map_or(now, |peaks| peaks.start);
        self.peaks = Some(start..now);
        now > start + PEAK_INTERVAL
    }

    /// Returns whether to leave a move to the other readers of a shared bottleneck. `excess_ratio` of them move: those
    /// with the lowest `rank`, from 0 to 1. The samples so far then no longer count.
    ///
    /// The bottleneck may not be shared after all, so no move is deferred once the ratios add up to 1.
    pub fn try_defer_move(&mut self, rank: f64, excess_ratio: f64) -> bool {
        let total_ratio = std::mem::take(&mut self.deferred_ratio) + excess_ratio;
        let is_deferred = rank >= excess_ratio && total_ratio < 1.0;
        if is_deferred {
            (self.deferred_ratio, self.full_count, self.peaks) = (total_ratio, 0, None);
        }
        is_deferred
    }

    /// Returns whether a step of `Relay::shed_load` is due, and if so records it.
    pub fn try_start_step(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_step_at;
        if is_due {
            self.next_step_at = now + STEP_INTERVAL;
        }
        is_due
    }

    pub fn has_recent_overload(&self, now: Timestamp) -> bool {
        self.overloaded_at.is_some_and(|time| now < time + PEAK_INTERVAL)
    }

    /// Must follow each heartbeat.
    pub fn record_peer_health(&mut self, health: Health) {
        self.peer_shortage_count =
            if health.is_short_of_cpu { MIN_FULL_COUNT.min(self.peer_shortage_count + 1) } else { 0 };
    }

    /// Discards what the latest samples have shown, because this relay may have caused their lag.
    pub fn discard_samples(&mut self) {
        self.end_samples();
        self.peaks = None;
    }

    /// Records that the session no longer lags.
    pub fn end_samples(&mut self) {
        (self.full_count, self.started_at, self.deferred_ratio) = Default::default();
    }
}
