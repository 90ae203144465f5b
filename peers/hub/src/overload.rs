//! T16: a hub is offered a multiple of its capacity for 10 s, and then 80% of it.

use std::fmt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::Options;
use crate::audience::Audience;
use crate::catalog::Catalog;
use crate::statistics::Failures;
use crate::step::MAX_DELIVERY_P99_MS;
use crate::testbed::Testbed;
use crate::usage::Cores;

const OVERLOAD_DURATION: Duration = Duration::from_secs(10);
/// The part of the overload that follows the arrivals is measured in this many steps.
const OVERLOAD_STEP_COUNT: u32 = 3;
const MIN_THROUGHPUT_RATIO: f64 = 0.95;
/// A greater multiple may have gaps.
const MAX_LOSSLESS_FACTOR: f64 = 1.5;
/// The share of the capacity that is offered after the overload.
const RECOVERY_FACTOR: f64 = 0.8;
const MAX_RECOVERY_SECONDS: u32 = 10;
/// The demand of a load is the mean of this many sessions, each for [`MODEL_MICROS`].
const MODEL_SESSION_COUNT: u64 = 8;
const MODEL_MICROS: u64 = 10_000_000;
const MAX_SESSION_VIEWERS: usize = 4096;

/// The result of one overload.
pub struct Overload {
    factor: f64,
    /// The frames that the hub has sent in a second, relative to those at its capacity.
    pub throughput_ratio: f64,
    /// The same for the lowest step.
    min_throughput_ratio: f64,
    /// The share of the sent frames that arrived after an edit had removed their track.
    removed_ratio: f64,
    failures: Failures,
    close_reason: Option<String>,
    /// The end of the first second after the overload in which delivery was within its limit.
    recovery_seconds: Option<u32>,
    is_driver_limited: bool,
}

impl Overload {
    pub fn has_passed(&self) -> bool {
        let Failures { gap_count, late_notice_count, withdrawal_count } = self.failures;
        self.throughput_ratio >= MIN_THROUGHPUT_RATIO
            && (gap_count == 0 || self.factor > MAX_LOSSLESS_FACTOR)
            && late_notice_count + withdrawal_count == 0
            && self.close_reason.is_none()
            && self.recovery_seconds.is_some()
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Failures { gap_count, late_notice_count, withdrawal_count } = self.failures;
        write!(
            formatter,
            "overload {}x {} | sent {:.0}% of the capacity, at least {:.0}%, {:.0}% too late | {gap_count} gaps, {late_notice_count} late \
             notices, {withdrawal_count} withdrawals | ",
            self.factor,
            if self.has_passed() { "pass" } else { "FAIL" },
            100.0 * self.throughput_ratio,
            100.0 * self.min_throughput_ratio,
            100.0 * self.removed_ratio,
        )?;
        match self.recovery_seconds {
            Some(seconds) => write!(formatter, "normal after {seconds} s")?,
            None => write!(formatter, "not normal after {MAX_RECOVERY_SECONDS} s")?,
        }
        if self.is_driver_limited {
            write!(formatter, " | driver LIMITED")?;
        }
        self.close_reason.iter().try_for_each(|reason| write!(formatter, " | closed: {reason}"))
    }
}

/// Starts a hub, measures its rate at its capacity of `viewer_count`, and overloads it by `factor`.
pub fn measure_overload(
    binary: &Path,
    options: &Options,
    cores: &Cores,
    seed: u64,
    viewer_count: usize,
    factor: f64,
) -> Result<Overload> {
    ensure!(options.ramp < OVERLOAD_DURATION / 2, "--ramp is {:?}, expected under 5 s", options.ramp);
    let catalog = Catalog::new(options.traffic, options.count_tracks(), 0, seed);
    let get_interval_factor = |count: usize| match options.constant_edit_rate {
        true => (count as f64 / viewer_count as f64).max(1.0),
        false => 1.0,
    };
    let session_count = options.sessions.get();
    let estimate_total = |count: usize| {
        let estimate =
            |session_viewers| estimate_demand(&catalog, session_viewers, get_interval_factor(count));
        let (quotient, remainder) = (count / session_count, count % session_count);
        estimate(quotient) * (session_count - remainder) as f64 + estimate(quotient + 1) * remainder as f64
    };
    let scale_load = |factor| scale_load(estimate_total, session_count, viewer_count, factor);
    let (peak_count, recovery_count) = (scale_load(factor)?, scale_load(RECOVERY_FACTOR)?);
    let mut testbed = Testbed::start(binary, options, cores, seed, recovery_count)?;
    testbed.change_load(viewer_count);
    let capacity = testbed.measure_step(viewer_count, options.get_step_duration())?.compute_frame_rate();

    let end = Instant::now() + OVERLOAD_DURATION;
    testbed.driver.set_edit_interval_factor(get_interval_factor(peak_count));
    testbed.set_viewer_count(peak_count);
    sleep(options.ramp);
    let (mut failures, mut close_reason, mut is_driver_limited) = (Failures::default(), None, false);
    let (mut ratios, mut frame_count, mut removed_count) = (Vec::new(), 0, 0);
    for remaining_count in (1..=OVERLOAD_STEP_COUNT).rev() {
        let step = testbed.measure_step(peak_count, (end - Instant::now()) / remaining_count)?;
        ratios.push(step.compute_frame_rate() / capacity);
        frame_count += step.statistics.frame_count;
        removed_count += step.statistics.removed_frame_count;
        is_driver_limited |= step.is_driver_saturated();
        failures.merge(step.statistics.failures);
        close_reason = close_reason.or(step.statistics.close_reason);
    }

    let (start, mut recovery_seconds) = (Instant::now(), None);
    testbed.driver.set_edit_interval_factor(1.0);
    testbed.set_viewer_count(recovery_count);
    for seconds in 1..=MAX_RECOVERY_SECONDS {
        sleep(start + Duration::from_secs(seconds.into()) - Instant::now());
        let statistics = testbed.take_statistics()?;
        failures.merge(statistics.failures);
        close_reason = close_reason.or(statistics.close_reason);
        if statistics.overload_count == 0 && statistics.delivery.get_percentile_ms(99) <= MAX_DELIVERY_P99_MS
        {
            recovery_seconds = Some(seconds);
            break;
        }
    }
    let overload = Overload {
        factor,
        throughput_ratio: ratios.iter().sum::<f64>() / ratios.len() as f64,
        min_throughput_ratio: ratios.into_iter().fold(f64::INFINITY, f64::min),
        removed_ratio: removed_count as f64 / frame_count as f64,
        failures,
        close_reason,
        recovery_seconds,
        is_driver_limited,
    };
    println!("{overload}");
    Ok(overload)
}

/// Returns the viewers that request `factor` times the frames of `viewer_count`. Those of one session share tracks.
fn scale_load(
    estimate_total: impl Fn(usize) -> f64,
    session_count: usize,
    viewer_count: usize,
    factor: f64,
) -> Result<usize> {
    let (demand, max_count) = (factor * estimate_total(viewer_count), MAX_SESSION_VIEWERS * session_count);
    let (mut low_count, mut high_count) = (0, viewer_count);
    while estimate_total(high_count) < demand {
        ensure!(
            high_count < max_count,
            "no load requests {factor} times the frames of {viewer_count} viewers"
        );
        (low_count, high_count) = (high_count, 2 * high_count);
    }
    while high_count - low_count > 1 + high_count / 100 {
        let count = low_count.midpoint(high_count);
        *if estimate_total(count) < demand { &mut low_count } else { &mut high_count } = count;
    }
    Ok(high_count)
}

/// Returns the frames that a session with `viewer_count` requests in a second, with the open groups of its joins.
fn estimate_demand(catalog: &Catalog, viewer_count: usize, interval_factor: f64) -> f64 {
    let mut frame_count = 0;
    for seed in 0..MODEL_SESSION_COUNT {
        let (mut audience, mut next_frames) = (Audience::new(catalog, seed), vec![0; catalog.tracks.len()]);
        let mut is_covered = vec![false; catalog.tracks.len()];
        audience.interval_factor = interval_factor;
        audience.set_viewer_count(0, viewer_count, 0);
        while let now = audience.get_next_edit_micros()
            && now < MODEL_MICROS
        {
            let change = audience.apply_next_edit();
            for track in change.removed_tracks {
                let end = catalog.tracks[track].count_due_frames(now);
                frame_count += u64::from(end - std::mem::replace(&mut next_frames[track], end));
                is_covered[track] = false;
            }
            for track in change.added_tracks {
                next_frames[track] = next_frames[track].max(catalog.tracks[track].get_open_group_start(now));
                is_covered[track] = true;
            }
        }
        for track in (0..catalog.tracks.len()).filter(|track| is_covered[*track]) {
            frame_count +=
                u64::from(catalog.tracks[track].count_due_frames(MODEL_MICROS) - next_frames[track]);
        }
    }
    frame_count as f64 * 1e6 / (MODEL_SESSION_COUNT * MODEL_MICROS) as f64
}
