//! Detects a path that loses packets and is longer than the kernel's minimum round-trip time, as after a reroute.
//!
//! The kernel keeps its minimum for 300 s, and BBR loads it at each start. Only a BBR that runs undisturbed measures the
//! new one, and loss throttles Reno.

use std::time::{Duration, Instant};

use super::RENO_EXIT_RTT_RATIO;
use super::tcp_info::TcpInfo;

/// A smaller excess over the minimum is the jitter of a short path.
const MIN_EXCESS_RTT: Duration = Duration::from_millis(10);
/// At this loss, Reno's window is 22 packets.
const MIN_LOSS_RATIO: f64 = 0.003;
/// A retransmission follows a loss by over one round trip.
const MIN_ROUND_COUNT: u32 = 4;
/// The loss is measured over up to twice this time.
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct LossyPathDetector {
    /// The samples that started the previous and the current interval. The path has been long since the first.
    interval_starts: Option<[(Instant, TcpInfo); 2]>,
}

impl LossyPathDetector {
    /// Returns whether the path is long, and either loses packets or has not been long enough to show that.
    pub fn add_sample(&mut self, now: Instant, info: TcpInfo) -> bool {
        if info.smoothed_rtt < info.min_rtt.mul_f64(RENO_EXIT_RTT_RATIO).max(info.min_rtt + MIN_EXCESS_RTT) {
            self.interval_starts = None;
            return false;
        }
        let starts = self.interval_starts.get_or_insert([(now, info); 2]);
        if now >= starts[1].0 + INTERVAL {
            *starts = [starts[1], (now, info)];
        }
        let (start, start_info) = starts[0];
        let sent_count = info.sent_segment_count.wrapping_sub(start_info.sent_segment_count);
        let lost_count = info.retransmission_count.wrapping_sub(start_info.retransmission_count);
        now < start + MIN_ROUND_COUNT * info.smoothed_rtt
            || f64::from(lost_count) > MIN_LOSS_RATIO * f64::from(sent_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_long_path_until_it_has_shown_little_loss() {
        let (mut detector, start) = (LossyPathDetector::default(), Instant::now());
        // The time, the round trip, the retransmissions so far, and the result. One segment is sent each millisecond.
        let samples = [
            (0, 25, 0, false),
            (1_000, 100, 50, true),
            (1_300, 100, 50, true),
            (1_500, 100, 50, false),
            (3_000, 100, 70, true),
            (7_000, 100, 110, true),
            (13_000, 100, 115, false),
            (14_000, 25, 200, false),
        ];
        for (time_ms, rtt_ms, retransmission_count, expected) in samples {
            let [time, smoothed_rtt, min_rtt] = [time_ms, rtt_ms, 20].map(Duration::from_millis);
            let sent_segment_count = (u32::MAX - 2_000).wrapping_add(time_ms as u32);
            let info = TcpInfo {
                smoothed_rtt,
                min_rtt,
                sent_segment_count,
                retransmission_count,
                ..TcpInfo::default()
            };
            assert_eq!(detector.add_sample(start + time, info), expected, "at {time:?}");
        }
    }
}
