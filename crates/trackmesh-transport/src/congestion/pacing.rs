//! Limits the pacing rate to the capacity that a backlog has shown (`journal/long-links.md`).
//!
//! A connection below its link's capacity stays in BBR's start-up phase, which sends a burst at 3 to 8 times that capacity.
//! The burst then waits in the link's queue, where nothing can overtake it, or overflows that queue.

use std::time::{Duration, Instant};

use super::tcp_info::TcpInfo;

/// On a shorter path, a burst's queue and retransmissions cost little.
const MIN_RTT: Duration = Duration::from_millis(5);
/// A round trip that exceeds the minimum by both of these shows a queue.
const QUEUE_RTT_RATIO: f64 = 1.07;
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// Two consecutive rates within this ratio count as equal.
const STEADY_RATE_RATIO: f64 = 1.05;
/// The limit, relative to the capacity. A backlog then adds 6% of a round trip to the queue in each round trip.
const LIMIT_RATIO: f64 = 1.06;
/// Two consecutive rates above this ratio of the capacity disprove it.
const EXCESS_RATIO: f64 = 1.04;
/// Samples that are further apart belong to separate backlogs.
const MAX_SAMPLE_RTTS: u32 = 4;
/// A capacity is forgotten once no backlog has confirmed it for this long.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    bytes_per_second: f64,
    has_queue: bool,
}

#[derive(Default)]
pub(super) struct PacingLimit {
    previous_sample: Option<Sample>,
    /// In bytes per second, with the time of its last confirmation.
    capacity: Option<(f64, Instant)>,
}

impl PacingLimit {
    /// Returns the value for `SO_MAX_PACING_RATE`, in bytes per second.
    pub fn get_rate(&self) -> Option<u64> {
        self.capacity.map(|(capacity, _)| (capacity * LIMIT_RATIO) as u64)
    }

    /// Takes the state of a socket that has refused output. It uses one sample for each round trip.
    pub fn add_sample(&mut self, now: Instant, info: TcpInfo) {
        if info.min_rtt < MIN_RTT
            || self.previous_sample.is_some_and(|sample| now < sample.time + info.min_rtt)
        {
            return;
        }
        let has_queue =
            info.smoothed_rtt >= info.min_rtt.mul_f64(QUEUE_RTT_RATIO).max(info.min_rtt + MIN_QUEUE_DELAY);
        let sample = Sample { time: now, bytes_per_second: info.delivery_rate as f64, has_queue };
        let previous = self.previous_sample.replace(sample);
        let Some(previous) =
            previous.filter(|previous| now < previous.time + MAX_SAMPLE_RTTS * info.smoothed_rtt)
        else {
            return;
        };
        let [rate, previous_rate] = [sample, previous].map(|sample| sample.bytes_per_second);
        let (low_rate, high_rate) = (rate.min(previous_rate), rate.max(previous_rate));
        if self.capacity.is_some_and(|(capacity, _)| low_rate > capacity * EXCESS_RATIO) {
            // The limit has made these rates steady, so they show no capacity.
            return *self = Self::default();
        }
        // A lower rate may be this connection's share beside others, so it neither lowers nor confirms the capacity.
        let capacity = self.capacity.map_or(0.0, |(capacity, _)| capacity);
        if has_queue
            && previous.has_queue
            && high_rate < low_rate * STEADY_RATE_RATIO
            && low_rate * STEADY_RATE_RATIO >= capacity
        {
            self.capacity = Some((low_rate.max(capacity), now));
        }
    }

    pub fn expire_capacity(&mut self, now: Instant) {
        self.capacity.take_if(|(_, confirmed_at)| now >= *confirmed_at + CAPACITY_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step lasts 100 ms, and gives a delivery rate, a round-trip time, and the expected limit after it.
    fn check_limits(limit: &mut PacingLimit, now: &mut Instant, steps: &[(u64, u64, Option<u64>)]) {
        for (index, &(delivery_rate, rtt_ms, expected)) in steps.iter().enumerate() {
            *now += Duration::from_millis(100);
            let [smoothed_rtt, min_rtt] = [rtt_ms, 100].map(Duration::from_millis);
            limit.add_sample(*now, TcpInfo { smoothed_rtt, min_rtt, delivery_rate, ..TcpInfo::default() });
            assert_eq!(limit.get_rate(), expected, "step {index}");
        }
    }

    #[test]
    fn steady_rate_behind_a_queue_sets_a_limit_until_the_link_carries_more() {
        let (mut limit, mut now) = (PacingLimit::default(), Instant::now());
        let ramp = [(400, 110, None), (1_000, 110, None), (1_010, 115, Some(1_060))];
        check_limits(&mut limit, &mut now, &ramp);
        let lower_share = [(500, 140, Some(1_060)), (500, 140, Some(1_060))];
        check_limits(&mut limit, &mut now, &lower_share);
        check_limits(
            &mut limit,
            &mut now,
            &[(1_060, 140, Some(1_060)), (1_060, 140, None), (1_060, 140, None)],
        );
    }

    #[test]
    fn rate_without_a_queue_sets_no_limit_and_a_limit_expires() {
        let (mut limit, mut now) = (PacingLimit::default(), Instant::now());
        let steps = [(1_000, 101, None), (1_000, 101, None), (1_000, 120, None), (1_000, 120, Some(1_060))];
        check_limits(&mut limit, &mut now, &steps);
        limit.expire_capacity(now + CAPACITY_LIFETIME / 2);
        assert!(limit.get_rate().is_some());
        limit.expire_capacity(now + CAPACITY_LIFETIME);
        assert_eq!(limit.get_rate(), None);
    }
}
