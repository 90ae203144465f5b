//! Finds the group that has a timestamp. Groups are of about equal duration, so it interpolates before it bisects.

/// After this many probes the durations are too uneven for interpolation.
const MAX_INTERPOLATIONS: usize = 6;
/// The oldest retained group is accepted if it begins at most this many seconds after the target.
const MAX_SHORTFALL_SECONDS: f64 = 1.0;

/// A group's sequence, and the timestamp of its first frame in seconds.
pub(super) type GroupStart = (u64, f64);

pub(super) struct TimeSearch {
    target: f64,
    /// The newest known group that begins at or before `target`.
    before: Option<GroupStart>,
    /// The oldest known group that begins after `target`.
    after: GroupStart,
    /// The lowest sequence that is still to be probed.
    min_sequence: u64,
    /// The mean duration of the groups between the last two known ones, in seconds.
    pub group_duration: Option<f64>,
    interpolation_count: usize,
}

impl TimeSearch {
    pub(super) fn new(newest: GroupStart, target: f64) -> Self {
        let before = (newest.1 <= target).then_some(newest);
        let min_sequence = before.map_or(0, |(sequence, _)| sequence);
        Self { target, before, after: newest, min_sequence, group_duration: None, interpolation_count: 0 }
    }

    /// Returns the group to fetch, or `None` once the search has ended.
    pub(super) fn get_next_probe(&self) -> Option<u64> {
        let (last, after_time) =
            (self.after.0.checked_sub(1).filter(|last| *last >= self.min_sequence)?, self.after.1);
        match self.group_duration {
            Some(duration) if self.before.is_some_and(|(_, time)| self.target - time < duration) => None,
            _ if self.interpolation_count >= MAX_INTERPOLATIONS => Some(self.min_sequence.midpoint(last)),
            Some(duration) => {
                let distance = ((after_time - self.target) / duration).ceil() as u64;
                Some(self.after.0.saturating_sub(distance).clamp(self.min_sequence, last))
            }
            None => Some(last),
        }
    }

    /// `start_time` is `None` if the mesh lacks group `sequence`.
    pub(super) fn record_probe(&mut self, sequence: u64, start_time: Option<f64>) {
        let Some(time) = start_time else {
            // It counts as expired, unless it is the group before the newest, which a break may have left incomplete.
            if self.interpolation_count > 0 {
                self.min_sequence = sequence + 1;
            }
            self.interpolation_count = MAX_INTERPOLATIONS;
            return;
        };
        self.interpolation_count += 1;
        let duration = (self.after.1 - time) / (self.after.0 - sequence) as f64;
        self.group_duration = (duration > 0.0).then_some(duration).or(self.group_duration);
        if time <= self.target {
            (self.before, self.min_sequence) = (Some((sequence, time)), sequence + 1);
        } else {
            self.after = (sequence, time);
        }
    }

    /// Returns the first group to send, or the timestamp at which the oldest retained one begins.
    pub(super) fn finish(&self) -> Result<u64, f64> {
        let (sequence, time) = self.before.unwrap_or(self.after);
        if time <= self.target + MAX_SHORTFALL_SECONDS { Ok(sequence) } else { Err(time) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEWEST: u64 = 100_000;

    /// Returns the result and the number of probes.
    fn run_search(find_start: impl Fn(u64) -> Option<f64>, rewind: f64) -> (Result<u64, f64>, usize) {
        let newest_time = find_start(NEWEST).unwrap();
        let (mut search, mut probe_count) = (TimeSearch::new((NEWEST, newest_time), newest_time - rewind), 0);
        while let Some(sequence) = search.get_next_probe() {
            search.record_probe(sequence, find_start(sequence));
            probe_count += 1;
        }
        (search.finish(), probe_count)
    }

    fn find_even_start(sequence: u64) -> Option<f64> {
        (sequence >= NEWEST - 120).then_some(sequence as f64)
    }

    #[test]
    fn finds_an_even_group_with_two_probes() {
        assert_eq!(run_search(find_even_start, 59.5), (Ok(NEWEST - 60), 2));
        assert_eq!(run_search(find_even_start, -0.5), (Ok(NEWEST), 0));
    }

    #[test]
    fn names_the_oldest_group_for_a_target_beyond_the_cache() {
        assert_eq!(run_search(find_even_start, 120.5).0, Ok(NEWEST - 120));
        for rewind in [122.0, 1e6] {
            let (result, probe_count) = run_search(find_even_start, rewind);
            assert!(
                result == Err((NEWEST - 120) as f64) && probe_count <= 20,
                "{result:?} after {probe_count} probes"
            );
        }
    }

    #[test]
    fn passes_a_gap_before_the_newest_group() {
        let find_start = |sequence| find_even_start(sequence).filter(|_| sequence != NEWEST - 1);
        assert_eq!(run_search(find_start, 59.5).0, Ok(NEWEST - 60));
    }

    #[test]
    fn finds_a_group_among_uneven_ones() {
        let find_start = |sequence| Some(-((NEWEST - sequence) as f64).powi(2) / 100.0);
        let (result, probe_count) = run_search(find_start, 100.0);
        assert!(result.is_ok_and(|sequence| (NEWEST - 105..=NEWEST - 100).contains(&sequence)), "{result:?}");
        assert!(probe_count <= 24, "{probe_count} probes");
    }
}
