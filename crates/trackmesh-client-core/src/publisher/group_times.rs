//! A map from publication time to group number, which outlives the records (D10).

use std::collections::VecDeque;

use crate::Timestamp;

/// A run predicts the start of each of its groups to within this many microseconds.
const TOLERANCE_MICROS: u64 = 250_000;
/// Bounds a map at 2.5 KiB. A track with a constant group duration needs one run.
const MAX_RUN_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct GroupTimes(VecDeque<Run>);

/// Consecutive groups with a nearly constant duration.
#[derive(Debug)]
struct Run {
    first_group: u64,
    last_group: u64,
    started_at: Timestamp,
    /// The durations in microseconds that predict every start of the run.
    durations: (f64, f64),
}

impl GroupTimes {
    pub fn push_group(&mut self, now: Timestamp, group: u64) {
        if let Some(run) = self.0.back_mut().filter(|run| run.last_group + 1 == group) {
            let elapsed = now.duration_since(run.started_at).as_micros() as f64;
            let [min, max] = [-1.0, 1.0]
                .map(|sign| (elapsed + sign * TOLERANCE_MICROS as f64) / (group - run.first_group) as f64);
            let durations = (min.max(run.durations.0), max.min(run.durations.1));
            if durations.0 <= durations.1 {
                (run.last_group, run.durations) = (group, durations);
                return;
            }
        }
        if self.0.len() == MAX_RUN_COUNT {
            self.0.pop_front();
        }
        self.0.reserve_exact(usize::from(self.0.is_empty()));
        self.0.push_back(Run {
            first_group: group,
            last_group: group,
            started_at: now,
            durations: (0.0, f64::MAX),
        });
    }

    /// Returns a group that had begun at `time`, and that was open at most twice the tolerance before.
    pub fn find_group(&self, time: Timestamp) -> Option<u64> {
        let run = &self.0[self.0.partition_point(|run| run.started_at <= time).checked_sub(1)?];
        let elapsed = time.duration_since(run.started_at).as_micros() as f64 - TOLERANCE_MICROS as f64;
        Some(run.first_group + ((elapsed / run.durations.1) as u64).min(run.last_group - run.first_group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_no_later_group_and_at_most_a_recent_one() {
        for max_jitter in [1, 100_000, 3_000_000] {
            let (mut times, mut rng, mut starts) =
                (GroupTimes::default(), fastrand::Rng::with_seed(1), vec![0]);
            for group in 0..MAX_RUN_COUNT {
                times.push_group(Timestamp::from_micros(starts[group]), group as u64);
                starts.push(starts[group] + 200_000 + rng.u64(..max_jitter));
            }
            let find_group = |time| starts.partition_point(|start| *start <= time) as u64 - 1;
            for time in (0..starts[MAX_RUN_COUNT]).step_by(10_000) {
                let expected = find_group(time.saturating_sub(2 * TOLERANCE_MICROS + 1))..=find_group(time);
                assert!(
                    expected.contains(&times.find_group(Timestamp::from_micros(time)).unwrap()),
                    "{time}"
                );
            }
        }
    }
}
