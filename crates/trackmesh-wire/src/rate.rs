//! The rate at which a track is published (R9).

use std::time::Duration;

const STEPS_PER_DOUBLING: f32 = 16.0;
const MIN_DURATION: Duration = Duration::from_millis(80);

/// 16 times the binary logarithm of the bytes per second, or 0 if that is unknown.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct Rate(pub u16);

impl Rate {
    /// 1 KiB/s. Lower rates are not worth a message, so each relay measures them itself.
    pub const MIN_REPORTED: Self = Self(160);
    /// 32 KiB/s.
    pub const TYPICAL: Self = Self(240);
    /// 4 GiB/s.
    pub const MAX: Self = Self(512);

    /// Returns the rate of `byte_count` in `duration`, or this one if they differ by less than 9%.
    pub fn update(self, (byte_count, duration): (u64, Duration)) -> Self {
        let steps = STEPS_PER_DOUBLING * (byte_count as f32 / duration.as_secs_f32()).log2();
        if duration < MIN_DURATION || (steps - f32::from(self.0)).abs() < 2.0 {
            self
        } else {
            Self(steps.round() as u16).min(Self::MAX)
        }
    }

    pub fn to_bytes_per_second(self) -> i64 {
        (f32::from(self.0) / STEPS_PER_DOUBLING).exp2() as i64
    }
}

/// Where a track's rate comes from.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RateSource {
    /// It is measured here, perhaps behind a bottleneck, and is not passed on.
    Arrivals,
    /// It is measured at this origin, and has reached [`Rate::MIN_REPORTED`].
    Publisher,
    Upstream,
}
