//! Which of a broadcast's encoders its viewers get. The mesh selects for each track, and one at a time.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use trackmesh::{Source, SourceState};

use crate::ids::{get_run_id_range, is_same_broadcast};

/// The sources that have listed tracks in one broadcast. No operation takes linear time, because each track may have its own.
#[derive(Default)]
pub(super) struct Sources {
    counts: HashMap<Source, TrackCounts>,
    /// Each source after whether it is live.
    by_rank: BTreeSet<(bool, Source)>,
    /// The same after its id.
    by_id: BTreeSet<(u64, bool, Source)>,
    /// Each live source after its start time.
    by_start_time: BTreeSet<(u64, Source)>,
}

#[derive(Default)]
struct TrackCounts {
    listed: u32,
    live: u32,
    /// When its last live track stalled.
    stall_time: Option<Instant>,
}

const MIN_SOURCE: Source = Source { priority: 0, start_time: 0, id: 0 };
pub(super) const MAX_SOURCE: Source = Source { priority: u8::MAX, start_time: u64::MAX, id: u64::MAX };

impl Sources {
    /// Follows the change of one track of `source`.
    pub(super) fn update_track(&mut self, source: Source, previous_state: SourceState, state: SourceState) {
        let mut counts = self.counts.remove(&source).unwrap_or_default();
        self.by_rank.remove(&(counts.live > 0, source));
        self.by_id.remove(&(source.id, counts.live > 0, source));
        self.by_start_time.remove(&(source.start_time, source));
        for (count, min_state) in
            [(&mut counts.listed, SourceState::Idle), (&mut counts.live, SourceState::Live)]
        {
            *count = *count + u32::from(state >= min_state) - u32::from(previous_state >= min_state);
        }
        if counts.live == 0 && previous_state == SourceState::Live {
            counts.stall_time = Some(Instant::now());
        }
        self.by_start_time.extend((counts.live > 0).then_some((source.start_time, source)));
        if counts.listed > 0 {
            self.by_rank.insert((counts.live > 0, source));
            self.by_id.insert((source.id, counts.live > 0, source));
            self.counts.insert(source, counts);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// Iterates over the ids of the sources, from the greatest live one.
    pub(super) fn iter_ids(&self) -> impl Iterator<Item = u64> {
        self.by_rank.iter().rev().map(|(_, source)| source.id)
    }

    pub(super) fn is_live(&self, source: Source) -> bool {
        self.by_rank.contains(&(true, source))
    }

    /// Returns for how long `source` has been stalled, which is unbounded if it has never been seen live.
    pub(super) fn get_stall_duration(&self, source: Source) -> Option<Duration> {
        let counts = self.counts.get(&source).filter(|counts| counts.live == 0)?;
        Some(counts.stall_time.map_or(Duration::MAX, |time| time.elapsed()))
    }

    pub(super) fn find_oldest_live_source(&self) -> Option<Source> {
        self.by_start_time.first().map(|(_, source)| *source)
    }

    /// Returns the greatest source with `id`. A live one is preferred.
    pub(super) fn find_source(&self, id: u64) -> Option<Source> {
        let (_, _, source) = self.by_id.range(..=(id, true, MAX_SOURCE)).next_back()?;
        (source.id == id).then_some(*source)
    }

    /// Returns the latest source of the encoder's broadcast with `id`, across its restarts. A live one is preferred.
    pub(super) fn find_latest_run(&self, id: u64) -> Option<(bool, Source)> {
        let (first_id, last_id) = get_run_id_range(id).into_inner();
        let sources = self.by_id.range((first_id, false, MIN_SOURCE)..=(last_id, true, MAX_SOURCE));
        sources
            .filter(|(other_id, ..)| is_same_broadcast(id, *other_id))
            .map(|(_, is_live, source)| (*is_live, *source))
            .max()
    }

    /// Returns the greatest live source. Without one, `current` stays for as long as it is listed.
    pub(super) fn select_source(&self, current: Option<Source>) -> Option<Source> {
        let Some(&(is_live, greatest)) = self.by_rank.last() else { return current };
        current.filter(|current| !is_live && self.counts.contains_key(current)).or(Some(greatest))
    }
}

#[cfg(test)]
mod tests {
    use super::SourceState::{Absent, Idle, Live};
    use super::*;

    #[test]
    fn selects_the_greatest_live_source_and_keeps_a_stalled_one() {
        let [backup, main] = [1, 2].map(|priority| Source { priority, ..Source::default() });
        let (mut sources, mut current) = (Sources::default(), None);
        for (source, previous_state, state, expected) in [
            (backup, Absent, Idle, backup),
            (main, Absent, Live, main),
            (main, Absent, Live, main),
            (backup, Idle, Live, main),
            (main, Live, Idle, main),
            (main, Live, Idle, backup),
            (backup, Live, Idle, backup),
            (backup, Idle, Absent, main),
        ] {
            sources.update_track(source, previous_state, state);
            current = sources.select_source(current);
            assert_eq!(current, Some(expected));
        }
    }
}
