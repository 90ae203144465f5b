//! Whether this node can trust its own measurements of lag (R9, L8).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::{CpuLoad, Timestamp};

/// A keyframe on a link that is not full waits for less than this.
pub const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(350);
/// Bounds the recorded pauses. Each lasts at least 10 ms, so they span at least 2.5 s.
const MAX_PAUSE_COUNT: usize = 256;
/// The period over which pauses count toward a [`ThreadLoad`].
const PAUSE_WINDOW: Duration = Duration::from_millis(500);
/// The shares of its time from which a thread counts as [`ThreadState::Busy`] or [`ThreadState::Starved`].
const MIN_BUSY_PERCENT: u8 = 50;
const MIN_STARVED_PERCENT: u8 = 20;

/// The recent load of a thread.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct ThreadLoad {
    pub run_percent: u8,
    /// The share of the time in which it had work and no core, or was stopped.
    pub wait_percent: u8,
}

/// Whether a thread needs less work or more CPU time.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum ThreadState {
    Busy,
    Starved,
    Normal,
}

impl ThreadLoad {
    pub fn get_state(self) -> ThreadState {
        match (self.run_percent, self.wait_percent) {
            (MIN_BUSY_PERCENT.., _) => ThreadState::Busy,
            (_, MIN_STARVED_PERCENT..) => ThreadState::Starved,
            _ => ThreadState::Normal,
        }
    }
}

/// A node that is short of CPU, or was paused, reads its input late. That lag is no evidence against a peer.
#[derive(Default)]
pub struct LocalHealth {
    is_short_of_cpu: bool,
    /// The end of the last shortage: one of CPU, or of the application's capacity for input.
    recovered_at: Option<Timestamp>,
    /// The latest periods in which a timer was overdue, oldest first.
    pauses: VecDeque<Range<Timestamp>>,
    cpu_load: CpuLoad,
    /// The end of the last sample in which the thread was runnable for [`MIN_BUSY_PERCENT`].
    busy_at: Option<Timestamp>,
}

impl LocalHealth {
    pub fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
        if std::mem::replace(&mut self.is_short_of_cpu, is_short_of_cpu) {
            self.recovered_at = Some(now);
        }
    }

    pub fn set_cpu_load(&mut self, load: CpuLoad) {
        self.cpu_load = load;
        if 100.0 * (load.run_ratio + load.wait_ratio) >= f32::from(MIN_BUSY_PERCENT) {
            self.busy_at = Some(load.sampled_at);
        }
    }

    /// Returns whether some sample has ended since `start`, and the thread has slept for most of each.
    pub fn has_mostly_slept_since(&self, start: Timestamp) -> bool {
        self.cpu_load.sampled_at > start && self.busy_at < Some(start)
    }

    /// Combines the last sample with the recent pauses, which the kernel does not count as waiting.
    pub fn measure_load(&self, now: Timestamp) -> ThreadLoad {
        let paused_ratio = self.sum_pauses(now.saturating_sub(PAUSE_WINDOW)).div_duration_f32(PAUSE_WINDOW);
        ThreadLoad {
            run_percent: (100.0 * self.cpu_load.run_ratio) as u8,
            wait_percent: (100.0 * self.cpu_load.wait_ratio.max(paused_ratio)) as u8,
        }
    }

    /// Records that the application accepted no input until `now`.
    pub fn record_backpressure(&mut self, now: Timestamp) {
        self.recovered_at = Some(now);
    }

    /// Records that the process did not run in `period`, as after `SIGSTOP`, on a stolen virtual CPU or in a blocked runtime.
    pub fn record_pause(&mut self, period: Range<Timestamp>) {
        if self.pauses.len() == MAX_PAUSE_COUNT {
            self.pauses.pop_front();
        }
        self.pauses.push_back(period);
    }

    fn iter_pauses(&self, start: Timestamp) -> impl Iterator<Item = &Range<Timestamp>> {
        self.pauses.iter().rev().take_while(move |pause| pause.end >= start)
    }

    /// Returns for how long the node has been paused since `start`.
    pub fn sum_pauses(&self, start: Timestamp) -> Duration {
        self.iter_pauses(start).map(|pause| pause.end.duration_since(pause.start.max(start))).sum()
    }

    /// Returns whether the node has had a shortage at any time from `start` until now. That can explain any lag.
    pub fn has_shortage_since(&self, start: Timestamp) -> bool {
        self.is_short_of_cpu || self.recovered_at.is_some_and(|recovered_at| recovered_at >= start)
    }

    /// Returns whether the node's pauses account for over half of `lag`, and for all but [`MIN_OVERLOAD_LAG`] of it.
    /// The measurement may itself be that old at `now`.
    pub fn do_pauses_explain(&self, now: Timestamp, lag: Duration) -> bool {
        let paused_time = self.sum_pauses(now.saturating_sub(lag + MIN_OVERLOAD_LAG));
        lag < paused_time + paused_time.min(MIN_OVERLOAD_LAG)
    }

    /// Returns whether the node has had neither a shortage nor a pause of [`MIN_OVERLOAD_LAG`] from `start` until now.
    pub fn is_healthy_since(&self, start: Timestamp) -> bool {
        !self.has_shortage_since(start)
            && self.iter_pauses(start).all(|pause| pause.end < pause.start + MIN_OVERLOAD_LAG)
    }
}

/// Returns the part of the demand that stays behind a bottleneck which carries `carried_ratio` of it. That uses 87% of
/// the capacity after a slight overload, and 69% after a twofold one, whose longer queue must drain as soon.
pub fn compute_kept_ratio(carried_ratio: f64) -> f64 {
    0.87 * carried_ratio * carried_ratio.min(1.0).cbrt()
}
