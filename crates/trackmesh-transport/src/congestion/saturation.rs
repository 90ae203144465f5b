//! Detects that a connection has filled its link, so that the queue on its path is its own.

use std::time::{Duration, Instant};

use super::tcp_info::TcpInfo;

/// A shorter interval would measure bursts of acknowledgements.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(40);
/// Two consecutive rates within this ratio count as equal.
const STEADY_RATE_RATIO: f64 = 1.1;
/// A rate beyond this ratio of the capacity disproves it.
const CAPACITY_RATIO: f64 = 1.4;

#[derive(Default)]
pub(super) struct SaturationDetector {
    /// The socket has had a backlog since this time and count of acknowledged bytes.
    interval_start: Option<(Instant, u64)>,
    /// In bytes per second, as is `capacity`.
    previous_rate: f64,
    previous_rtt: Duration,
    /// Whether the window has grown since the previous interval.
    pub has_window_grown: bool,
    capacity: Option<f64>,
}

impl SaturationDetector {
    /// Discards the current interval, in which the sender had too little output to fill the link.
    pub fn handle_drained(&mut self) {
        self.interval_start = None;
    }

    /// Returns whether a sample would start or end an interval.
    pub fn is_sample_due(&self, now: Instant) -> bool {
        self.interval_start.is_none_or(|(start, _)| now >= start + MIN_RATE_INTERVAL)
    }

    /// At the end of an interval, returns whether its rate is one at which a larger window only
    /// lengthened the queue.
    pub fn add_sample(&mut self, now: Instant, info: TcpInfo) -> Option<bool> {
        let (start, start_bytes) = self.interval_start.replace((now, info.acknowledged_bytes))?;
        let rate = (info.acknowledged_bytes - start_bytes) as f64 / (now - start).as_secs_f64();
        let is_within = |ratio: f64, other: f64| (other / ratio..other * ratio).contains(&rate);
        if std::mem::take(&mut self.has_window_grown)
            && info.smoothed_rtt > self.previous_rtt
            && is_within(STEADY_RATE_RATIO, self.previous_rate)
        {
            self.capacity = Some(rate);
        }
        self.capacity.take_if(|capacity| !is_within(CAPACITY_RATIO, *capacity));
        (self.previous_rate, self.previous_rtt) = (rate, info.smoothed_rtt);
        Some(self.capacity.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step lasts 50 ms, and gives the bytes acknowledged in it and the round-trip time after it.
    fn detect_saturation<const COUNT: usize>(
        is_window_growing: bool,
        steps: [(u64, u64); COUNT],
    ) -> [bool; COUNT] {
        let (mut detector, mut now, mut acknowledged_bytes) =
            (SaturationDetector::default(), Instant::now(), 0);
        steps.map(|(byte_count, rtt_ms)| {
            now += Duration::from_millis(50);
            acknowledged_bytes += byte_count;
            let [smoothed_rtt, min_rtt] = [rtt_ms, 2].map(Duration::from_millis);
            detector.has_window_grown = is_window_growing;
            detector
                .add_sample(now, TcpInfo { smoothed_rtt, min_rtt, acknowledged_bytes, ..TcpInfo::default() })
                == Some(true)
        })
    }

    #[test]
    fn steady_rate_under_a_growing_window_is_saturation_until_the_rate_changes() {
        let steps = [(0, 10), (100, 40), (102, 80), (90, 20), (50, 60)];
        assert_eq!(detect_saturation(true, steps), [false, false, true, true, false]);
        assert_eq!(detect_saturation(false, steps), [false; 5]);
    }

    #[test]
    fn rate_that_grows_with_the_window_is_not_saturation() {
        assert_eq!(detect_saturation(true, [(0, 40), (100, 45), (190, 50), (350, 55)]), [false; 4]);
    }
}
