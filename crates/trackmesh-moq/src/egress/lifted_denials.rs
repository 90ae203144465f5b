//! Keeps fetches and backfills from reaching into a period in which this gateway denied a track.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;
use trackmesh::{Epoch, FetchError, Frame, Path, PrefixSet};

/// Twice the time for which a gateway caches its encoders' groups.
const WITHHOLDING_DURATION: Duration = Duration::from_secs(60);

/// One change of the deny list that allowed `prefixes` again.
struct Lift {
    time: Instant,
    prefixes: PrefixSet,
    /// The first group of each epoch that was delivered live since `time`.
    first_groups: HashMap<(Path, Epoch), u64>,
}

#[derive(Default)]
pub(super) struct LiftedDenials(Vec<Lift>);

impl LiftedDenials {
    pub(super) fn record_change(&mut self, old_prefixes: &PrefixSet, new_prefixes: &PrefixSet) {
        let prefixes = PrefixSet::from_iter(old_prefixes.compute_edit(new_prefixes).0);
        if !prefixes.is_empty() {
            self.0.push(Lift { time: Instant::now(), prefixes, first_groups: HashMap::new() });
        }
    }

    pub(super) fn record_live_frame(&mut self, frame: &Frame) {
        for lift in self.iter_lifts(&frame.track) {
            lift.first_groups.entry((frame.track.clone(), frame.epoch)).or_insert(frame.group);
        }
    }

    /// Returns the fetched `frames`, or the error of a cache that lacks the withheld ones.
    pub(super) fn check_frames(&mut self, frames: Vec<Frame>) -> Result<Vec<Frame>, FetchError> {
        let Some(first_frame) = frames.first() else { return Ok(frames) };
        let key = (first_frame.track.clone(), first_frame.epoch);
        if let Some(lift) = self.iter_lifts(&key.0).last() {
            let oldest_group = *lift.first_groups.get(&key).ok_or(FetchError::UnknownTrack)?;
            if first_frame.group < oldest_group {
                return Err(FetchError::Expired { oldest_group });
            }
        }
        Ok(frames)
    }

    fn iter_lifts(&mut self, path: &Path) -> impl Iterator<Item = &mut Lift> {
        self.0.retain(|lift| lift.time.elapsed() < WITHHOLDING_DURATION);
        self.0.iter_mut().filter(|lift| lift.prefixes.covers(path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn withholds_only_what_precedes_the_first_live_group_of_a_lifted_path() {
        let build_frame =
            |path: &str, epoch, group| Frame::new(path.parse().unwrap(), Epoch(epoch), group, 0, "".into());
        let mut denials = LiftedDenials::default();
        denials.record_change(&PrefixSet::from_iter(["/match".parse().unwrap()]), &PrefixSet::default());
        denials.record_live_frame(&build_frame("/match/hd", 1, 8));
        denials.record_live_frame(&build_frame("/match/hd", 1, 9));
        let mut find_error =
            |path, epoch, group| denials.check_frames(vec![build_frame(path, epoch, group)]).err();

        assert_eq!(find_error("/match/hd", 1, 7), Some(FetchError::Expired { oldest_group: 8 }));
        assert_eq!(find_error("/match/hd", 1, 8), None);
        assert_eq!(find_error("/match/hd", 2, 8), Some(FetchError::UnknownTrack));
        assert_eq!(find_error("/other/hd", 1, 7), None);
        tokio::time::advance(WITHHOLDING_DURATION).await;
        assert_eq!(find_error("/match/hd", 2, 8), None);
    }
}
