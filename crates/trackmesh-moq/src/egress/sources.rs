//! Which of a broadcast's encoders its viewers get. The mesh selects for each track, and one at a time.

use trackmesh::{Source, SourceState};

/// The sources that have listed tracks in one broadcast.
#[derive(Default)]
pub(super) struct Sources(Vec<Entry>);

struct Entry {
    source: Source,
    track_count: u32,
    live_track_count: u32,
}

impl Sources {
    /// Follows the change of one track of `source`.
    pub(super) fn update_track(&mut self, source: Source, previous_state: SourceState, state: SourceState) {
        let index = self.0.iter().position(|entry| entry.source == source).unwrap_or_else(|| {
            self.0.push(Entry { source, track_count: 0, live_track_count: 0 });
            self.0.len() - 1
        });
        let Entry { track_count, live_track_count, .. } = &mut self.0[index];
        for (count, min_state) in [(track_count, SourceState::Idle), (live_track_count, SourceState::Live)] {
            *count = *count + u32::from(state >= min_state) - u32::from(previous_state >= min_state);
        }
        self.0.retain(|entry| entry.track_count > 0);
    }

    pub(super) fn is_live(&self, source: Source) -> bool {
        self.0.iter().any(|entry| entry.source == source && entry.live_track_count > 0)
    }

    pub(super) fn iter_sources(&self) -> impl Iterator<Item = Source> {
        self.0.iter().map(|entry| entry.source)
    }

    /// Returns the greatest live source. Without one, `current` stays for as long as it is listed.
    pub(super) fn select_source(&self, current: Option<Source>) -> Option<Source> {
        let get_preference = |entry: &&Entry| {
            let is_live = entry.live_track_count > 0;
            (is_live, !is_live && current == Some(entry.source), entry.source)
        };
        self.0.iter().max_by_key(get_preference).map(|entry| entry.source).or(current)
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
