//! The measurement of one load, and its verdict.

use std::fmt;
use std::time::Duration;

use crate::statistics::Statistics;
use crate::usage::ProcessUsage;

const MAX_BLACK_SCREEN_P99_MS: f64 = 25.0;
pub const MAX_DELIVERY_P99_MS: f64 = 150.0;
/// Beyond either of these, the driver may have caused a failure.
const MAX_DRIVER_UTILIZATION: f64 = 0.85;
const MAX_DRIVER_LAG_P99_MS: f64 = 8.0;

pub struct Step {
    pub viewer_count: usize,
    pub duration: Duration,
    pub statistics: Statistics,
    pub hub: ProcessUsage,
    pub hub_resident_mib: u64,
    pub driver: ProcessUsage,
    pub driver_core_count: usize,
    pub stolen_fraction: f64,
    /// See [`crate::hub::Hub::read_lock_times`].
    pub lock_times: Option<[Duration; 3]>,
}

impl Statistics {
    /// Returns the larger ratio of a p99 to its limit, or infinity after a loss. A step passes with at most 1.
    pub fn compute_limit_ratio(&self) -> f64 {
        if self.overload_count > 0 || self.close_reason.is_some() || self.frame_count == 0 {
            return f64::INFINITY;
        }
        let black_screen_ratio = self.black_screen.get_percentile_ms(99) / MAX_BLACK_SCREEN_P99_MS;
        black_screen_ratio.max(self.delivery.get_percentile_ms(99) / MAX_DELIVERY_P99_MS)
    }
}

impl Step {
    pub fn has_passed(&self) -> bool {
        self.statistics.compute_limit_ratio() <= 1.0
    }

    pub fn is_driver_limited(&self) -> bool {
        self.is_driver_saturated() || self.statistics.driver_lag.get_percentile_ms(99) > MAX_DRIVER_LAG_P99_MS
    }

    pub fn is_driver_saturated(&self) -> bool {
        self.to_cores(self.driver.cpu_time) > MAX_DRIVER_UTILIZATION * self.driver_core_count as f64
    }

    pub fn compute_frame_rate(&self) -> f64 {
        self.statistics.frame_count as f64 / self.duration.as_secs_f64()
    }

    pub fn compute_nanos_per_frame(&self) -> f64 {
        self.hub.cpu_time.as_nanos() as f64 / self.statistics.frame_count as f64
    }

    fn to_cores(&self, time: Duration) -> f64 {
        time.div_duration_f64(self.duration)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { viewer_count, statistics, hub, driver, .. } = self;
        let to_rate = |count: u64| count as f64 / self.duration.as_secs_f64();
        let verdict = if self.has_passed() { "pass" } else { "FAIL" };
        write!(formatter, "{viewer_count:>6} viewers {verdict}")?;
        for (name, histogram) in
            [("black screen", &statistics.black_screen), ("delivery", &statistics.delivery)]
        {
            write!(
                formatter,
                " | {name} {}/{} ms",
                histogram.get_percentile_ms(50),
                histogram.get_percentile_ms(99)
            )?;
        }
        write!(
            formatter,
            " | in {:.0}k, out {:.2}M frames/s, {:.2} GB/s, {:.0} edits/s, {:.0} joins/s",
            to_rate(statistics.published_frame_count) / 1e3,
            to_rate(statistics.frame_count) / 1e6,
            to_rate(statistics.byte_count) / 1e9,
            to_rate(statistics.edit_count),
            to_rate(statistics.join_count),
        )?;
        write!(
            formatter,
            " | hub {:.2} cores (top thread {:.2}, waiting {:.2}), {:.0} ns/frame, {} MiB",
            self.to_cores(hub.cpu_time),
            self.to_cores(hub.get_busiest_thread_time()),
            self.to_cores(hub.sum_wait_time()),
            self.compute_nanos_per_frame(),
            self.hub_resident_mib,
        )?;
        if let Some([section, request, wait]) =
            self.lock_times.map(|times| times.map(|time| self.to_cores(time)))
        {
            write!(formatter, " | exclusive {section:.2}+{request:.2}, blocked {wait:.2}")?;
        }
        write!(
            formatter,
            " | driver {:.2} cores, lag {} ms{} | stolen {:.1}%",
            self.to_cores(driver.cpu_time),
            statistics.driver_lag.get_percentile_ms(99),
            if self.is_driver_limited() { ", LIMITED" } else { "" },
            100.0 * self.stolen_fraction,
        )?;
        if statistics.overload_count > 0 {
            write!(formatter, " | {} gaps, stale joins or stalled tracks", statistics.overload_count)?;
        }
        statistics.close_reason.iter().try_for_each(|reason| write!(formatter, " | closed: {reason}"))
    }
}
