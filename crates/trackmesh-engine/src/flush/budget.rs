//! How many writes a thread may make before they are due.

use std::ops::Range;
use std::time::Duration;

use crate::{CpuLoad, Timestamp};

/// In writes per second. It costs 1 to 2% of a core.
const BASE_RATE: f32 = 1_000.0;
/// Each full packet earns a further write, so that their cost stays in proportion to the traffic.
const PACKET_BYTES: f32 = 1_400.0;
/// One frame reaches this many sessions at once.
const CAPACITY: f32 = 128.0;
/// Drivers round timers up to 1 ms, and may be later.
const MIN_BURST_SECONDS: f32 = 0.004;
/// At full load, the rates and the capacity allow 2 to the power of this times fewer writes.
const MAX_HALVING_COUNT: f32 = 4.0;

/// The thread's load rises while it is runnable for more than this share of the time. The remainder is for joins.
const MAX_RUNNABLE_RATIO: f32 = 0.65;
/// The change of that load in one sample, for each doubling beyond the limit, and its bounds.
const LOAD_GAIN: f32 = 1.0;
const MAX_LOAD_DECREASE: f32 = 0.05;
const MAX_LOAD_INCREASE: f32 = 0.5;
/// A thread at full load that is runnable for more than the end of this range stretches its delays. Below the start, it reverts that.
const SATURATED_RATIOS: Range<f32> = 0.75..0.9;
const MAX_STRETCH_FACTOR: f32 = 5.0;
const STRETCH_MULTIPLIERS: Range<f32> = 0.9..1.5;
/// The host's load rises from 0 to 1 between these utilizations of its cores.
const HOST_BUSY_RATIOS: Range<f32> = 0.25..0.6;
/// The same for a relay of a large mesh, whose writes wake many relays.
const MESH_HOST_BUSY_RATIOS: Range<f32> = 0.15..0.3;
/// Between these, a host that still lacks idle cores stretches the delays of subscribers by up to this factor.
const HOST_SHORTAGE_RATIOS: Range<f32> = 0.35..0.55;
const MAX_HOST_STRETCH_FACTOR: f32 = 3.0;
/// Between these it stretches them further, as a saturated thread does.
const HOST_SATURATION_RATIOS: Range<f32> = 0.93..0.99;
/// The weight of one sample in that utilization.
const HOST_SAMPLE_WEIGHT: f32 = 0.5;

/// A token bucket that fills more slowly while the thread or its host is busy.
#[derive(Debug)]
pub(super) struct WriteBudget {
    thread_load: f32,
    host_busy_ratio: f32,
    pub is_in_large_mesh: bool,
    stretch_factor: f32,
    /// The factor that the load applies to the rates and the capacity.
    scale: f32,
    /// In tokens per second.
    rate: f32,
    tokens: f32,
    refilled_at: Timestamp,
}

impl Default for WriteBudget {
    fn default() -> Self {
        let (thread_load, host_busy_ratio, refilled_at) = Default::default();
        Self {
            thread_load,
            host_busy_ratio,
            is_in_large_mesh: false,
            stretch_factor: 1.0,
            scale: 1.0,
            rate: BASE_RATE,
            tokens: CAPACITY,
            refilled_at,
        }
    }
}

impl WriteBudget {
    /// Returns 0 if the thread and its host have CPU time to spare, and at most 1.
    pub fn get_load(&self) -> f32 {
        self.locate_host_ratio(if self.is_in_large_mesh { MESH_HOST_BUSY_RATIOS } else { HOST_BUSY_RATIOS })
            .max(self.thread_load)
    }

    /// As [`Self::get_load`] in a large mesh.
    pub fn get_mesh_load(&self) -> f32 {
        self.locate_host_ratio(MESH_HOST_BUSY_RATIOS).max(self.thread_load)
    }

    /// Returns 1, or more while the writes of full load leave the host too few idle cores for a surge of joins.
    pub fn get_host_stretch_factor(&self) -> f32 {
        1.0 + (MAX_HOST_STRETCH_FACTOR - 1.0) * self.locate_host_ratio(HOST_SHORTAGE_RATIOS)
            + (MAX_STRETCH_FACTOR - MAX_HOST_STRETCH_FACTOR) * self.locate_host_ratio(HOST_SATURATION_RATIOS)
    }

    /// Returns 0 at the start of the range, and 1 at its end.
    fn locate_host_ratio(&self, Range { start, end }: Range<f32>) -> f32 {
        ((self.host_busy_ratio - start) / (end - start)).clamp(0.0, 1.0)
    }

    /// Returns 1, or more while the thread cannot make even the writes of full load.
    pub fn get_stretch_factor(&self) -> f32 {
        self.stretch_factor
    }

    /// Sets the rate until the next call to at least `min_rate` tokens per second.
    pub fn set_min_rate(&mut self, min_rate: f32) {
        self.rate = min_rate.max(BASE_RATE * self.scale);
    }

    pub fn refill_tokens(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.refilled_at, now));
        let capacity = (CAPACITY * self.scale).max(self.rate * MIN_BURST_SECONDS);
        self.tokens = (self.tokens + self.rate * elapsed.as_secs_f32()).min(capacity);
    }

    #[inline]
    pub fn add_written_bytes(&mut self, byte_count: usize) {
        self.tokens += byte_count as f32 / PACKET_BYTES * self.scale;
    }

    /// Returns whether a refill at `now` would leave a token.
    #[inline]
    pub fn has_token(&self, now: Timestamp) -> bool {
        self.tokens + self.rate * now.duration_since(self.refilled_at).as_secs_f32() >= 1.0
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens as usize
    }

    /// Writes that were due without a token leave no debt.
    pub fn spend_tokens(&mut self, write_count: usize) {
        self.tokens = (self.tokens - write_count as f32).max(0.0);
    }

    /// Returns the time until there are `token_count` tokens, if the bucket could hold them.
    pub fn get_refill_time(&self, token_count: usize) -> Duration {
        Duration::from_micros(((token_count as f32 - self.tokens) / self.rate * 1e6) as u64 + 1)
    }

    pub fn handle_cpu_load(&mut self, sample: CpuLoad) {
        let runnable_ratio = sample.run_ratio + sample.wait_ratio;
        if runnable_ratio < SATURATED_RATIOS.start {
            self.stretch_factor = (self.stretch_factor * STRETCH_MULTIPLIERS.start).max(1.0);
        } else if runnable_ratio > SATURATED_RATIOS.end && self.thread_load == 1.0 {
            self.stretch_factor = (self.stretch_factor * STRETCH_MULTIPLIERS.end).min(MAX_STRETCH_FACTOR);
        }
        let change = LOAD_GAIN * (runnable_ratio / MAX_RUNNABLE_RATIO).log2();
        self.thread_load =
            (self.thread_load + change.clamp(-MAX_LOAD_DECREASE, MAX_LOAD_INCREASE)).clamp(0.0, 1.0);
        self.host_busy_ratio += HOST_SAMPLE_WEIGHT * (sample.host_busy_ratio - self.host_busy_ratio);
        self.scale = (-MAX_HALVING_COUNT * self.get_load()).exp2();
    }
}
