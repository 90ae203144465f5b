//! Whether each source is sending (S2). A publisher judges its writes, so that a stall outlasts its sessions, and an
//! origin judges their arrivals.

use crate::Path;
use crate::Scope;
use crate::Timestamp;
use crate::budget::SLICE_LENGTH;
use crate::collections::HashMap;
use crate::context::Context;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::Track;
use crate::store::TrackId;
use crate::store::TrackStore;
use crate::timer::Timer;
use std::collections::VecDeque;
use std::ops::Range;
use std::ops::RangeInclusive;
use std::time::Duration;

/// With one frame interval and a round trip, a backup is then on screen 0.7 s after a freeze.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(450);
/// A source stalls after this many of its longest recent intervals.
const STALL_INTERVAL_COUNT: u32 = 3;
/// Records within this time are one arrival, so that a burst does not displace the recent intervals.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// A stalled source recovers with this many arrivals, which takes about 1 s at video rates.
const HISTORY_LENGTH: usize = 16;
/// Fewer intervals say nothing of a source's rate.
const MIN_HISTORY_LENGTH: usize = 4;
/// Bounds the search for each new source.
const MAX_ABSENT_SOURCES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct StallDetector {
    /// By session and source id. A publisher chooses its ids, so they count only within its session.
    sources: HashMap<(Slot, u64), Activity>,
    /// The last sources that lost their tracks while stalled, by id. One that returns must still recover.
    absent_sources: VecDeque<(u64, Activity)>,
}

#[derive(Debug)]
struct Activity {
    state: State,
    track_count: usize,
    /// Includes the paths of all its tracks.
    paths: RangeInclusive<Path>,
    last_arrival: Timestamp,
    intervals: VecDeque<Duration>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum State {
    /// It has announced tracks, and has never had a record.
    Starting,
    Sending,
    /// It `has_slowed` if only one arrival followed its last stall.
    Stalled {
        has_slowed: bool,
    },
    Recovering {
        since: Timestamp,
        arrival_count: usize,
    },
}

impl Activity {
    fn get_deadline(&self) -> Timestamp {
        let interval = self.intervals.iter().max().filter(|_| self.intervals.len() >= MIN_HISTORY_LENGTH);
        interval.map_or(Timestamp::MAX, |interval| {
            self.last_arrival + (*interval * STALL_INTERVAL_COUNT).max(MIN_STALL_TIMEOUT)
        })
    }

    /// Returns whether the last `interval_count` intervals fill the history, or are alike and as long in total.
    fn is_steady(&self, interval_count: usize) -> bool {
        let intervals = self.intervals.iter().rev().take(interval_count).copied();
        let are_alike = intervals.clone().max()
            <= intervals.clone().min().map(|interval| interval * STALL_INTERVAL_COUNT);
        interval_count >= HISTORY_LENGTH
            || (are_alike && intervals.sum::<Duration>() >= MIN_INTERVAL * HISTORY_LENGTH as u32)
    }

    /// Returns the paths of the source's tracks if their routes change.
    fn set_state(&mut self, state: State) -> Option<Range<Path>> {
        let was_sending = std::mem::replace(&mut self.state, state) == State::Sending;
        (was_sending != (state == State::Sending)).then(|| self.get_paths())
    }

    fn get_paths(&self) -> Range<Path> {
        self.paths.start().clone()..self.paths.end().to_exact_range().end
    }
}

impl StallDetector {
    pub fn is_stalled(&self, slot: Slot, track: &Track) -> bool {
        self.sources
            .get(&(slot, track.metadata.source.id))
            .is_some_and(|source| source.state != State::Sending)
    }

    /// Counts a track of the publisher in `slot`, which `has_records` if they were sent elsewhere. Like
    /// the other methods, it returns the paths in which routes change.
    pub fn insert_track(
        &mut self,
        now: Timestamp,
        slot: Slot,
        track: &Track,
        has_records: bool,
    ) -> Option<Range<Path>> {
        let (path, state) = (&track.path, if has_records { State::Sending } else { State::Starting });
        let source = self.sources.entry((slot, track.metadata.source.id)).or_insert_with(|| {
            let index = self
                .absent_sources
                .iter()
                .position(|(id, source)| *id == track.metadata.source.id && source.paths.contains(path));
            index
                .and_then(|index| self.absent_sources.remove(index))
                .map(|(_, source)| source)
                .unwrap_or_else(|| Activity {
                    state,
                    track_count: 0,
                    paths: path.clone()..=path.clone(),
                    last_arrival: now,
                    intervals: VecDeque::new(),
                })
        });
        source.track_count += 1;
        source.paths = source.paths.start().min(path).clone()..=source.paths.end().max(path).clone();
        (source.state == State::Starting).then(|| source.set_state(state))?
    }

    pub fn remove_track(&mut self, context: &mut Context, slot: Slot, track: &Track) {
        let source_id = track.metadata.source.id;
        let source = self.sources.get_mut(&(slot, source_id)).expect("the track was inserted");
        source.track_count -= 1;
        if source.track_count == 0 {
            let source = self.sources.remove(&(slot, source_id)).expect("the source was found");
            if !track.is_ended && matches!(source.state, State::Stalled { .. } | State::Recovering { .. }) {
                self.absent_sources.truncate(MAX_ABSENT_SOURCES - 1);
                self.absent_sources.push_front((
                    source_id,
                    Activity { state: State::Stalled { has_slowed: false }, ..source },
                ));
            }
            context.timer_table.stop(Timer::Stall(slot, source_id));
        }
    }

    /// Follows live records of track `id`.
    #[inline]
    pub fn handle_records(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        slot: Slot,
        id: TrackId,
    ) -> Option<Range<Path>> {
        let (now, source_id) = (context.now, store[id].metadata.source.id);
        let source = self.sources.get_mut(&(slot, source_id))?;
        if store[id].is_ended {
            // The remaining tracks may be much slower, or idle.
            source.intervals.clear();
        }
        if now < source.last_arrival + MIN_INTERVAL && source.state != State::Starting {
            return None;
        }
        let interval = now.duration_since(std::mem::replace(&mut source.last_arrival, now));
        // A stall must not lengthen the timeout for the next.
        if !matches!(source.state, State::Starting | State::Stalled { has_slowed: false }) {
            if source.intervals.len() == HISTORY_LENGTH {
                source.intervals.pop_front();
            }
            source.intervals.push_back(interval);
        }
        context.timer_table.set_if_earlier(Timer::Stall(slot, source_id), source.get_deadline());
        source.set_state(match source.state {
            State::Starting | State::Sending => State::Sending,
            State::Stalled { .. } => State::Recovering { since: now, arrival_count: 1 },
            State::Recovering { since, arrival_count } => {
                // A subscriber that returns to the source needs a group start.
                let mut tracks = store
                    .get_index()
                    .iter_range(Scope::ANY, source.get_paths())
                    .take(SLICE_LENGTH)
                    .map(|id| &store[id]);
                let continues_group = |track: &Track| {
                    track.metadata.source.id == source_id
                        && track.get_join_time(context.now) < since
                        && track.log.get_last_write() >= Some(since)
                };
                let is_recovered = source.is_steady(arrival_count)
                    && (now >= since + context.timers.retention / 4 || !tracks.any(continues_group));
                if is_recovered {
                    State::Sending
                } else {
                    State::Recovering { since, arrival_count: arrival_count + 1 }
                }
            }
        })
    }

    /// Handles [`Timer::Stall`].
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        slot: Slot,
        source_id: u64,
    ) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(slot, source_id))?;
        if context.now < source.get_deadline() {
            context.timer_table.set(Timer::Stall(slot, source_id), source.get_deadline());
            return None;
        }
        context.statistics.increment(Counter::SourcesStalled);
        source.set_state(State::Stalled {
            has_slowed: matches!(source.state, State::Recovering { arrival_count: 1, .. }),
        })
    }
}
